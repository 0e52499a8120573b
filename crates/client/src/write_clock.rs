//! The times of writes. A file has the latest of them, so one wall clock that is ahead would hide all later writes.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_layout::{Generation, Timestamp};

const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;

fn count_nanoseconds(time: Timestamp) -> i64 {
    time.seconds.saturating_mul(NANOSECONDS_PER_SECOND).saturating_add(time.nanoseconds.into())
}

/// The local wall clock, corrected as far as it is known to differ from the metadata leader's.
#[derive(Default)]
pub(crate) struct WriteClock {
    offset_nanoseconds: AtomicI64,
}

impl WriteClock {
    /// The leader has read `leader_time` at most `max_age` before `local_time`.
    pub(crate) fn record_sample(&self, local_time: Timestamp, leader_time: Timestamp, max_age: Duration) {
        let min_offset = count_nanoseconds(leader_time).saturating_sub(count_nanoseconds(local_time));
        let max_offset = min_offset.saturating_add_unsigned(max_age.as_nanos() as u64);
        self.offset_nanoseconds
            .store(self.offset_nanoseconds.load(Relaxed).clamp(min_offset, max_offset), Relaxed);
    }

    pub(crate) fn convert_time(&self, local_time: Timestamp) -> Timestamp {
        let total = count_nanoseconds(local_time).saturating_add(self.offset_nanoseconds.load(Relaxed));
        Timestamp {
            seconds: total.div_euclid(NANOSECONDS_PER_SECOND),
            nanoseconds: total.rem_euclid(NANOSECONDS_PER_SECOND) as u32,
        }
    }
}

/// The time of this client's latest write to a file. After a step back of the clock, it would hide the next writes to
/// the file's other objects.
#[derive(Default)]
pub(crate) struct LastWriteTime(Mutex<(Generation, Timestamp)>);

impl LastWriteTime {
    /// Returns the time for a write in `generation`. An earlier generation's time is void, because it may have been reset.
    pub(crate) fn assign_time(&self, generation: Generation, now: Timestamp) -> Timestamp {
        let mut last = self.0.lock();
        let (last_generation, last_time) = *last;
        let time = if generation == last_generation { now.advance_past(last_time) } else { now };
        *last = (generation, time).max(*last);
        time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_is_corrected_only_by_its_proven_error() {
        let create_time = |seconds| Timestamp { seconds, nanoseconds: 7 };
        for (local_seconds, expected_seconds) in [(5000, 102), (101, 101), (-3, 100)] {
            let clock = WriteClock::default();
            clock.record_sample(create_time(local_seconds), create_time(100), Duration::from_secs(2));
            assert_eq!(
                clock.convert_time(create_time(local_seconds + 10)),
                create_time(expected_seconds + 10)
            );
        }
    }
}
