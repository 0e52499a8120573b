//! What a target reports about its journal on flash.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FlashState {
    /// The journal is being created.
    #[default]
    Starting,
    Active,
    /// The target writes to its disk alone, and retries.
    Failed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlashStatus {
    pub state: FlashState,
    /// The size of the journal.
    pub capacity_bytes: u64,
    /// The part of it that the disk has not flushed yet.
    pub pending_bytes: u64,
    /// The bytes of the log that were confirmed from flash since the start.
    pub written_bytes: u64,
    /// Those that waited for the disk although the journal was active.
    pub bypassed_bytes: u64,
}
