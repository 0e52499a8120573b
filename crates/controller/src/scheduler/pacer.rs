//! Limits how many migrations begin each second while clients use the metadata service.
//!
//! A migration costs a fixed number of commands, so this bounds their share of the log. Limiting the later
//! commands instead would delay the clients of the files that are moving.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_layout::BootTime;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Fewer requests in one interval, as from a monitor that polls, do not slow migrations down.
const MIN_BUSY_REQUEST_COUNT: u64 = 4;

/// Queueing a migration is one command, whereas running it takes at least this many.
const QUEUEING_RATE_FACTOR: u32 = 4;

#[derive(Default)]
struct Schedule {
    sample_time: BootTime,
    is_busy: bool,
    next_admission: BootTime,
    next_queueing: BootTime,
}

pub struct Pacer {
    interval: Duration,
    request_count: AtomicU64,
    schedule: Mutex<Schedule>,
}

impl Pacer {
    pub fn new(migrations_per_second: u32) -> Self {
        let interval = Duration::from_secs(1) / migrations_per_second.max(1);
        Self { interval, request_count: AtomicU64::new(0), schedule: Mutex::default() }
    }

    pub fn count_client_request(&self) {
        self.request_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns how long the next migration must wait.
    pub fn reserve_admission(&self, now: BootTime) -> Duration {
        self.reserve_time(now, self.interval, |schedule| &mut schedule.next_admission)
    }

    /// Returns how long the next request to queue a migration must wait.
    pub fn reserve_queueing(&self, now: BootTime) -> Duration {
        self.reserve_time(now, self.interval / QUEUEING_RATE_FACTOR, |schedule| &mut schedule.next_queueing)
    }

    fn reserve_time(
        &self,
        now: BootTime,
        interval: Duration,
        select_time: fn(&mut Schedule) -> &mut BootTime,
    ) -> Duration {
        let mut schedule = self.schedule.lock();
        let elapsed = now - schedule.sample_time;
        if elapsed >= SAMPLE_INTERVAL {
            let request_count = self.request_count.swap(0, Ordering::Relaxed) as f64;
            schedule.is_busy =
                request_count / elapsed.div_duration_f64(SAMPLE_INTERVAL) >= MIN_BUSY_REQUEST_COUNT as f64;
            schedule.sample_time = now;
        }
        if !schedule.is_busy {
            return Duration::ZERO;
        }
        let next_time = select_time(&mut schedule);
        let time = now.max(*next_time);
        *next_time = time + interval;
        time - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admissions_are_spaced_only_while_clients_send_requests() {
        let pacer = Pacer::new(100);
        let reserve_three = |seconds| {
            [(); 3].map(|()| pacer.reserve_admission(BootTime(0) + Duration::from_secs(seconds)).as_millis())
        };
        assert_eq!(reserve_three(1), [0, 0, 0]);
        (0..100).for_each(|_| pacer.count_client_request());
        assert_eq!(reserve_three(2), [0, 10, 20]);
        let now = BootTime(0) + Duration::from_secs(2);
        assert_eq!([(); 3].map(|()| pacer.reserve_queueing(now).as_micros()), [0, 2500, 5000]);
        assert_eq!(reserve_three(3), [0, 0, 0]);
    }
}
