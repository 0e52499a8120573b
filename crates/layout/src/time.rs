//! The two kinds of time: wall time for file attributes, boot time for leases and deadlines.

use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

const NANOSECONDS_PER_SECOND: i128 = 1_000_000_000;

/// Wall time since the Unix epoch. Correctness never depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp {
    pub seconds: i64,
    pub nanoseconds: u32,
}

impl Timestamp {
    pub const MAX: Self = Self { seconds: i64::MAX, nanoseconds: 0 };

    fn count_nanoseconds(self) -> i128 {
        i128::from(self.seconds) * NANOSECONDS_PER_SECOND + i128::from(self.nanoseconds)
    }

    fn from_nanoseconds(total: i128) -> Self {
        Self {
            seconds: i64::try_from(total.div_euclid(NANOSECONDS_PER_SECOND)).unwrap_or(i64::MAX),
            nanoseconds: total.rem_euclid(NANOSECONDS_PER_SECOND) as u32,
        }
    }

    /// Returns whether this time is from before a step back of the clock that now shows `now`. Concurrent changes
    /// take effect slightly out of the order of their times, so a time within the next whole second is not.
    pub fn is_in_future(self, now: Self) -> bool {
        self.seconds.saturating_sub(now.seconds) > 1
    }

    /// Returns this time if it is later than `previous`, and otherwise 1 ns after `previous`.
    pub fn advance_past(self, previous: Self) -> Self {
        self.max(match previous.nanoseconds {
            nanoseconds @ ..999_999_999 => Self { nanoseconds: nanoseconds + 1, ..previous },
            _ => Self { seconds: previous.seconds.saturating_add(1), nanoseconds: 0 },
        })
    }
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        let total = match time.duration_since(SystemTime::UNIX_EPOCH) {
            Ok(duration) => duration.as_nanos() as i128,
            Err(error) => -(error.duration().as_nanos() as i128),
        };
        Self::from_nanoseconds(total)
    }
}

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self::from_nanoseconds(self.count_nanoseconds() + duration.as_nanos() as i128)
    }
}

impl Sub for Timestamp {
    type Output = Duration;

    /// Returns zero if `earlier` is the later time, and at most 584 years.
    fn sub(self, earlier: Self) -> Duration {
        let difference = self.count_nanoseconds() - earlier.count_nanoseconds();
        Duration::from_nanos(difference.clamp(0, u64::MAX.into()) as u64)
    }
}

impl From<Timestamp> for SystemTime {
    fn from(time: Timestamp) -> Self {
        let seconds = Duration::from_secs(time.seconds.unsigned_abs());
        let whole = if time.seconds < 0 {
            Self::UNIX_EPOCH.checked_sub(seconds)
        } else {
            Self::UNIX_EPOCH.checked_add(seconds)
        };
        whole
            .and_then(|whole| whole.checked_add(Duration::from_nanos(time.nanoseconds.into())))
            .unwrap_or(Self::UNIX_EPOCH)
    }
}

/// A reading of one node's `CLOCK_BOOTTIME`, in nanoseconds. Readings of different nodes are unrelated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BootTime(pub u64);

impl Add<Duration> for BootTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for BootTime {
    type Output = Duration;

    /// Returns zero if `earlier` is the later reading.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_advances_past_any_previous_one() {
        let create_time = |(seconds, nanoseconds)| Timestamp { seconds, nanoseconds };
        for (previous, expected) in [
            ((5, 6), (5, 7)),
            ((5, 7), (5, 8)),
            ((8, 999_999_999), (9, 0)),
            ((i64::MAX, u32::MAX), (i64::MAX, 0)),
        ] {
            assert_eq!(create_time((5, 7)).advance_past(create_time(previous)), create_time(expected));
        }
    }

    #[test]
    fn timestamps_round_trip_on_both_sides_of_1970() {
        for seconds in [-86_400, -1, 0, 1 << 40] {
            let timestamp = Timestamp { seconds, nanoseconds: 999_999_999 };
            assert_eq!(Timestamp::from(SystemTime::from(timestamp)), timestamp);
        }
    }
}
