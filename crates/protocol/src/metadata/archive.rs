//! Requests about the archive tier and the files in it.

use serde::{Deserialize, Serialize};

use crate::archive::{ArchiveId, TierLocation};

/// Sets the cluster's tier, once every storage server that is up has read the archive's marker there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfigureTier {
    pub location: TierLocation,
    /// Accepts a location without the cluster's archive although copies exist, which are then missing.
    pub abandons_copies: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TierStatus {
    pub location: String,
    pub archive: ArchiveId,
}
