//! Selects the implementation of a tier.

use std::fmt;
use std::sync::Arc;

use stripefs_protocol::archive::TierLocation;

use super::{Tier, store};
use crate::Result;

type OpenFunction = dyn Fn(&TierLocation) -> Result<Arc<dyn Tier>> + Send + Sync;

/// Decides which implementation serves a location. The default is [`crate::open_tier`].
#[derive(Clone)]
pub struct TierOpener(Arc<OpenFunction>);

impl TierOpener {
    /// Returns an opener that uses `tier` for every location.
    #[cfg(any(test, feature = "testing"))]
    pub fn from_tier(tier: Arc<dyn Tier>) -> Self {
        Self::from_function(move |_| tier.clone())
    }

    #[cfg(any(test, feature = "testing"))]
    pub fn from_function(
        select_tier: impl Fn(&TierLocation) -> Arc<dyn Tier> + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(move |location| Ok(select_tier(location))))
    }

    /// May block on a disk.
    pub fn open_tier(&self, location: &TierLocation) -> Result<Arc<dyn Tier>> {
        (self.0)(location)
    }
}

impl Default for TierOpener {
    fn default() -> Self {
        Self(Arc::new(store::open_tier))
    }
}

impl fmt::Debug for TierOpener {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("TierOpener")
    }
}
