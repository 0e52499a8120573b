//! Decides when a destination outside the write set is close enough to its source to be mirrored.

use stripefs_layout::MIB;
use stripefs_protocol::storage::CatchUpStatus;

/// After a pass this short, the versions that it skipped are few.
const SHORT_PASS_BYTES: u64 = 8 * MIB;
/// A destination that absorbs the writes only just is mirrored after this many passes, and then misses no
/// more. One that cannot absorb them gets a verdict from the hot-file policy.
const MAX_PASS_COUNT: u32 = 4;

#[derive(Clone, Debug, Default)]
pub struct CopyProgress {
    pass_count: u32,
    /// Bytes that were written but not forwarded during the current pass.
    skipped_bytes: u64,
    /// The destination has answered, so it exists.
    has_status: bool,
    pub is_ready: bool,
    pub copied_bytes: u64,
    pub total_bytes: u64,
}

impl CopyProgress {
    /// Leaves the rest of the lag to the mirror phase.
    pub fn end_passes(&mut self) {
        self.is_ready = self.has_status;
    }

    /// For a copy that stops: nothing is forwarded until it resumes, so its current pass will not suffice.
    pub fn restart_passes(&mut self) {
        (self.pass_count, self.skipped_bytes, self.is_ready) = (0, u64::MAX, false);
    }

    pub fn record_status(&mut self, status: &CatchUpStatus, has_bandwidth_limit: bool) {
        self.total_bytes = status.source_stored_bytes.max(status.stored_bytes);
        self.has_status = true;
        self.copied_bytes = status.stored_bytes;
        self.skipped_bytes = self.skipped_bytes.saturating_add(status.skipped_bytes);
        if status.has_finished_pass {
            self.pass_count = self.pass_count.saturating_add(1);
            // A pass that halves the lag shows that the destination absorbs the writes. The mirror phase
            // copies the rest without missing more, but also without a bandwidth limit.
            let allowed_bytes = if has_bandwidth_limit { 0 } else { status.pass_bytes / 2 };
            self.is_ready |= std::mem::take(&mut self.skipped_bytes) <= allowed_bytes
                || status.pass_bytes <= SHORT_PASS_BYTES
                || self.pass_count >= MAX_PASS_COUNT;
        }
    }
}
