//! Measures how fast a disk serves its reads or its writes, so that the controller can compare it with others.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_layout::{BootTime, KIB, MIB};
use stripefs_protocol::metadata::DiskSpeed;

/// What a request costs in addition to its file data.
const REQUEST_OVERHEAD_BYTES: u64 = 16 * KIB;
/// What a hard disk transfers in the time of one seek: 8 ms at 250 MiB/s.
const SEEK_BYTES: u64 = 2 * MIB;
/// The weight of earlier ticks in the rate. Their half-life is three ticks.
const DECAY_PER_TICK: f64 = 0.8;
/// A disk is backlogged once a request was overdue at this many ticks.
const BACKLOG_TICK_COUNT: u32 = 9;
/// That count restarts after this many consecutive ticks without one. Callers that wait for a slow disk send
/// their next requests together, which are then not overdue for a while.
const RECOVERY_TICK_COUNT: u32 = 5;
/// Low, because one call can wait for several writes in turn: an activation, a generation and its data.
pub(crate) const WRITE_DELAY_THRESHOLD: Duration = Duration::from_millis(300);
pub(crate) const READ_DELAY_THRESHOLD: Duration = Duration::from_millis(600);

#[derive(Default)]
struct State {
    /// The start of each request from `first_number` on, or `None` if it has finished.
    start_times: VecDeque<Option<BootTime>>,
    first_number: u64,
    /// `busy_duration` counts up to this time.
    last_update: BootTime,
    /// Since the last tick.
    busy_duration: Duration,
    finished_bytes: u64,
    seek_count: u64,
    /// Since the start.
    served_bytes: u64,
    /// Sums over all ticks, with exponential decay.
    decayed_seconds: f64,
    decayed_bytes: f64,
    decayed_seek_count: f64,
    overdue_tick_count: u32,
    timely_tick_count: u32,
}

impl State {
    fn advance_time(&mut self, now: BootTime) {
        if !self.start_times.is_empty() {
            self.busy_duration += now - self.last_update;
        }
        self.last_update = self.last_update.max(now);
    }
}

pub(crate) struct DiskMeter {
    /// A request that is older is overdue.
    delay_threshold: Duration,
    state: Mutex<State>,
}

impl DiskMeter {
    pub fn new(delay_threshold: Duration) -> Self {
        Self { delay_threshold, state: Mutex::default() }
    }

    /// Returns the number to pass to [`Self::finish_request`].
    pub fn start_request(&self, now: BootTime) -> u64 {
        let mut state = self.state.lock();
        state.advance_time(now);
        state.start_times.push_back(Some(now));
        state.first_number + state.start_times.len() as u64 - 1
    }

    pub fn finish_request(&self, number: u64, size: u64, now: BootTime) {
        let state = &mut *self.state.lock();
        state.advance_time(now);
        state.finished_bytes += size + REQUEST_OVERHEAD_BYTES;
        state.served_bytes += size + REQUEST_OVERHEAD_BYTES;
        state.start_times[(number - state.first_number) as usize] = None;
        while state.start_times.pop_front_if(|start_time| start_time.is_none()).is_some() {
            state.first_number += 1;
        }
    }

    pub fn record_seeks(&self, seek_count: u64) {
        self.state.lock().seek_count += seek_count;
    }

    pub fn handle_tick(&self, now: BootTime) {
        let state = &mut *self.state.lock();
        state.advance_time(now);
        let (duration, size) =
            (std::mem::take(&mut state.busy_duration), std::mem::take(&mut state.finished_bytes));
        let seek_count = std::mem::take(&mut state.seek_count);
        // An idle disk keeps its rate, because calls that wait for a slow disk leave the others idle.
        if !duration.is_zero() {
            state.decayed_seconds = state.decayed_seconds * DECAY_PER_TICK + duration.as_secs_f64();
            state.decayed_bytes = state.decayed_bytes * DECAY_PER_TICK + size as f64;
            state.decayed_seek_count = state.decayed_seek_count * DECAY_PER_TICK + seek_count as f64;
        }
        let oldest_start = state.start_times.front().copied().flatten();
        let is_overdue = oldest_start.is_some_and(|start_time| now - start_time >= self.delay_threshold);
        state.timely_tick_count = if is_overdue { 0 } else { state.timely_tick_count.saturating_add(1) };
        state.overdue_tick_count = if state.timely_tick_count < RECOVERY_TICK_COUNT {
            state.overdue_tick_count.saturating_add(is_overdue.into())
        } else {
            0
        };
    }

    pub fn get_served_bytes(&self) -> u64 {
        self.state.lock().served_bytes
    }

    pub fn get_speed(&self) -> DiskSpeed {
        let state = self.state.lock();
        let is_backlogged = state.overdue_tick_count >= BACKLOG_TICK_COUNT;
        // Seeks can explain a backlog. Flash and the page cache need none, so they must not raise the pool's median.
        let seek_bytes = if is_backlogged { state.decayed_seek_count * SEEK_BYTES as f64 } else { 0.0 };
        let size = state.decayed_bytes + seek_bytes;
        DiskSpeed {
            rate: (state.decayed_seconds > 0.0).then(|| (size / state.decayed_seconds) as u64),
            is_backlogged,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(milliseconds: u64) -> BootTime {
        BootTime::default() + Duration::from_millis(milliseconds)
    }

    #[test]
    fn the_rate_counts_only_busy_time_and_outlasts_an_idle_period() {
        let meter = DiskMeter::new(WRITE_DELAY_THRESHOLD);
        assert_eq!(meter.get_speed().rate, None);
        let numbers = [0, 5].map(|time| meter.start_request(get_time(time)));
        for number in numbers.into_iter().rev() {
            meter.finish_request(number, 500_000 - REQUEST_OVERHEAD_BYTES, get_time(10));
        }
        (1..10_000).for_each(|tick| meter.handle_tick(get_time(100 * tick)));
        assert_eq!(meter.get_speed(), DiskSpeed { rate: Some(100_000_000), is_backlogged: false });
    }

    #[test]
    fn one_overdue_request_among_fast_ones_is_a_backlog() {
        let meter = DiskMeter::new(WRITE_DELAY_THRESHOLD);
        let overdue_number = meter.start_request(get_time(0));
        for time in (100..=1100).step_by(100) {
            assert!(!meter.get_speed().is_backlogged);
            meter.finish_request(meter.start_request(get_time(time)), 0, get_time(time));
            meter.handle_tick(get_time(time));
        }
        assert!(meter.get_speed().is_backlogged);
        meter.finish_request(overdue_number, 0, get_time(1150));
        (12..=16).for_each(|tick| meter.handle_tick(get_time(100 * tick)));
        assert!(!meter.get_speed().is_backlogged);
    }

    #[test]
    fn seeks_count_toward_the_rate_only_during_a_backlog() {
        let meter = DiskMeter::new(READ_DELAY_THRESHOLD);
        meter.start_request(get_time(0));
        for time in (100..=2000).step_by(100) {
            meter.record_seeks(10);
            meter.finish_request(
                meter.start_request(get_time(time)),
                MIB - REQUEST_OVERHEAD_BYTES,
                get_time(time),
            );
            meter.handle_tick(get_time(time));
            let DiskSpeed { rate, is_backlogged } = meter.get_speed();
            assert!(rate.unwrap().abs_diff(if is_backlogged { 210 * MIB } else { 10 * MIB }) < KIB);
        }
        assert!(meter.get_speed().is_backlogged);
    }

    #[test]
    fn consecutive_slow_requests_are_a_backlog() {
        let meter = DiskMeter::new(WRITE_DELAY_THRESHOLD);
        for start_time in [0, 600, 1200] {
            let number = meter.start_request(get_time(start_time));
            (0..6).for_each(|tick| meter.handle_tick(get_time(start_time + 100 * tick)));
            meter.finish_request(number, 0, get_time(start_time + 600));
        }
        assert!(meter.get_speed().is_backlogged);
    }
}
