//! Relates the copy of a moving shard to the writes that the shard takes meanwhile.
//!
//! Where CPUs or links are the limit, no fair queue applies, and the copy's share would follow its bytes in flight. That
//! is far too much beside few writers, and too little beside many. `journal/shard-syncs.md` has the measurements.

use std::time::Duration;

use stripefs_layout::BootTime;

/// The copy of a growing file should end well before its writers do.
const COPIED_BYTES_PER_NEW_BYTE: i64 = 4;
/// Overwrites move the data by themselves.
const OVERWRITTEN_BYTES_PER_COPIED_BYTE: i64 = 4;
/// Programs count as writing for this long after a fragment.
const WRITE_ACTIVITY_DURATION: Duration = Duration::from_millis(250);

pub(super) struct CopyPace {
    /// What the writes allow, less what was fetched.
    lag_bytes: i64,
    /// Bounds `lag_bytes` in both directions.
    max_lag_bytes: i64,
    write_activity_end: BootTime,
}

impl CopyPace {
    pub fn new(window_bytes: u64) -> Self {
        let max_lag_bytes = window_bytes as i64;
        Self { lag_bytes: 0, max_lag_bytes, write_activity_end: BootTime::default() }
    }

    /// Returns by how many bytes the copy lags behind the writes.
    pub fn record_write(&mut self, size: u64, is_overwrite: bool, now: BootTime) -> u64 {
        let size = size as i64;
        let allowed_bytes = if is_overwrite {
            size / OVERWRITTEN_BYTES_PER_COPIED_BYTE
        } else {
            size * COPIED_BYTES_PER_NEW_BYTE
        };
        self.write_activity_end = now + WRITE_ACTIVITY_DURATION;
        self.lag_bytes = (self.lag_bytes + allowed_bytes).min(self.max_lag_bytes);
        self.lag_bytes.max(0) as u64
    }

    /// Returns whether this transfer puts the copy ahead of the writes.
    pub fn record_transfer(&mut self, size: u64, now: BootTime) -> bool {
        if now >= self.write_activity_end {
            return false;
        }
        self.lag_bytes = (self.lag_bytes - size as i64).max(-self.max_lag_bytes);
        self.lag_bytes < 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_allows_more_transfers_than_overwrites_and_an_idle_shard_allows_all() {
        let count_transfers = |is_overwrite, delay| {
            let (mut pace, now) = (CopyPace::new(10_000), BootTime(1));
            pace.record_write(400, is_overwrite, now);
            (0..1000).take_while(|_| !pace.record_transfer(100, now + delay)).count()
        };
        assert_eq!([true, false].map(|is_overwrite| count_transfers(is_overwrite, Duration::ZERO)), [1, 16]);
        assert_eq!(count_transfers(true, WRITE_ACTIVITY_DURATION), 1000);
    }
}
