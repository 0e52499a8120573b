//! What a client knows about one storage server, across all files.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use stripefs_layout::BootTime;

use crate::clock::ClockEstimate;

/// Abandoned calls prove nothing, so a suspicion needs a new timeout after this long.
const SUSPICION_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct ServerView {
    pub(crate) clock: ClockEstimate,
    /// The [`BootTime`] until which the server is suspect, or 0.
    suspicion_end: AtomicU64,
}

impl ServerView {
    pub(crate) fn record_silence(&self, now: BootTime) {
        self.suspicion_end.store((now + SUSPICION_DURATION).0, Ordering::Relaxed);
    }

    pub(crate) fn record_reply(&self) {
        // All threads share this cache line.
        if self.suspicion_end.load(Ordering::Relaxed) != 0 {
            self.suspicion_end.store(0, Ordering::Relaxed);
        }
    }

    /// Returns whether a call has timed out recently, and none has been answered since.
    pub(crate) fn is_suspect(&self, now: BootTime) -> bool {
        now.0 < self.suspicion_end.load(Ordering::Relaxed)
    }
}
