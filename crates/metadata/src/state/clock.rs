//! The committed state of the cluster clock.

use serde::{Deserialize, Serialize};
use stripefs_layout::Timestamp;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClockRecord {
    pub time: Timestamp,
    /// The clock has stepped back, and unsealed files may still have times from before the step.
    pub has_pending_resets: bool,
}
