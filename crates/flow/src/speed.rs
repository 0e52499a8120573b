//! The one meter and the one rule for slow disks, links and CPUs. Servers measure their disks for the controller, and
//! clients measure their transfers.
//!
//! A long queue alone proves nothing: under saturation, nearly all requests wait at the resource that is a few percent
//! slower than the rest. So a slow one must also serve far fewer bytes per second of busy time than its peers.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_layout::{BootTime, KIB, MIB};
use stripefs_protocol::metadata::Speed;

/// What a request costs in addition to its file data.
const REQUEST_OVERHEAD_BYTES: u64 = 16 * KIB;
/// What a hard disk transfers in the time of one seek: 8 ms at 250 MiB/s.
const SEEK_BYTES: u64 = 2 * MIB;
const DECAY_INTERVAL: Duration = Duration::from_millis(100);
/// The weight of the history after each interval with a request. Its half-life is three intervals.
const DECAY_FACTOR: f64 = 0.8;
/// A backlog survives this long without an overdue request. Callers that wait for a slow resource send their next
/// requests together, which are then not overdue for a while.
const RECOVERY_DURATION: Duration = Duration::from_millis(500);
const PAUSE_MEMORY: Duration = Duration::from_secs(2);
/// Replaces the median while no peer has had a request. In bytes per second.
const DEFAULT_REFERENCE_RATE: u64 = 4 * MIB;

/// Of a backlogged resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Slowdown {
    /// Under half of the reference rate, so a queue takes over twice as long as at a peer.
    Moderate,
    /// Under a quarter, which saturation alone never causes.
    Severe,
}

pub fn find_slowdown(speed: Speed, reference_rate: u64) -> Option<Slowdown> {
    let rate = speed.is_backlogged.then(|| speed.rate.unwrap_or(0))?;
    let limits = [(reference_rate / 4, Slowdown::Severe), (reference_rate / 2, Slowdown::Moderate)];
    limits.into_iter().find_map(|(limit, slowdown)| (rate < limit).then_some(slowdown))
}

/// Returns the speed for a caller that waits for each reply. An idle resource's latency is exact, whereas its rate is only a
/// lower bound.
pub fn convert_latency(latency: Duration, backlog_latency: Duration) -> Speed {
    let seconds = latency.max(Duration::from_micros(1)).as_secs_f64();
    Speed { rate: Some((MIB as f64 / seconds) as u64), is_backlogged: latency > backlog_latency }
}

/// Returns the upper median, so that of two resources the faster one is the reference.
pub fn compute_reference_rate(rates: impl Iterator<Item = u64>) -> u64 {
    let mut rates = Vec::from_iter(rates);
    let index = rates.len() / 2;
    if index == 0 { DEFAULT_REFERENCE_RATE } else { *rates.select_nth_unstable(index).1 }
}

/// The recent periods in which a process did not run. One such pause is an accident, whereas a process that lacks CPU
/// time has one after the other, and answers promptly between them.
#[derive(Clone, Debug, Default)]
pub struct PauseHistory {
    /// The last two, on any clock, the older first.
    pauses: [Option<Range<Duration>>; 2],
}

impl PauseHistory {
    /// `pause` may extend the last one.
    pub fn record_pause(&mut self, pause: Range<Duration>) {
        if self.pauses[1].as_ref().is_none_or(|last| last.start != pause.start) {
            self.pauses.swap(0, 1);
        }
        self.pauses[1] = Some(pause);
    }

    /// Returns the shorter of the last two pauses, or zero unless both are recent.
    pub fn get_repeated_pause(&self, now: Duration) -> Duration {
        let get_duration = |pause: &Option<Range<Duration>>| {
            let recent = pause.as_ref().filter(|pause| now.saturating_sub(pause.end) < PAUSE_MEMORY);
            recent.map_or(Duration::ZERO, |pause| pause.end - pause.start)
        };
        get_duration(&self.pauses[0]).min(get_duration(&self.pauses[1]))
    }
}

#[derive(Clone, Copy)]
pub struct BacklogThreshold {
    /// An older request is overdue.
    pub delay: Duration,
    /// For how long requests must have been overdue.
    pub duration: Duration,
}

#[derive(Default)]
struct State {
    /// The start of each request from `first_number` on, or `None` if it has finished.
    start_times: VecDeque<Option<BootTime>>,
    first_number: u64,
    last_update: BootTime,
    next_decay_time: BootTime,
    served_bytes: u64,
    /// Sums with exponential decay.
    busy_seconds: f64,
    finished_bytes: f64,
    seek_count: f64,
    /// From the first to the last overdue request of the latest backlog.
    overdue_period: Option<Range<BootTime>>,
}

impl State {
    fn advance_time(&mut self, now: BootTime, threshold: BacklogThreshold) {
        let now = now.max(self.last_update);
        let elapsed = now - std::mem::replace(&mut self.last_update, now);
        // An idle resource keeps its rate, because calls that wait for a slow one leave the others idle.
        let Some(&Some(oldest_start)) = self.start_times.front() else { return };
        if now >= self.next_decay_time {
            self.next_decay_time = now + DECAY_INTERVAL;
            for sum in [&mut self.busy_seconds, &mut self.finished_bytes, &mut self.seek_count] {
                *sum *= DECAY_FACTOR;
            }
        }
        self.busy_seconds += elapsed.as_secs_f64();
        let due_time = oldest_start + threshold.delay;
        if now >= due_time {
            let recent =
                self.overdue_period.take().filter(|period| due_time - period.end < RECOVERY_DURATION);
            self.overdue_period = Some(recent.map_or(due_time, |period| period.start)..now);
        }
    }
}

pub struct SpeedMeter {
    threshold: BacklogThreshold,
    state: Mutex<State>,
}

impl SpeedMeter {
    pub fn new(threshold: BacklogThreshold) -> Self {
        Self { threshold, state: Mutex::default() }
    }

    /// Returns the number to pass to [`Self::finish_request`].
    pub fn start_request(&self, now: BootTime) -> u64 {
        let mut state = self.state.lock();
        state.advance_time(now, self.threshold);
        state.start_times.push_back(Some(now));
        state.first_number + state.start_times.len() as u64 - 1
    }

    pub fn finish_request(&self, number: u64, size: u64, now: BootTime) {
        let state = &mut *self.state.lock();
        state.advance_time(now, self.threshold);
        state.finished_bytes += (size + REQUEST_OVERHEAD_BYTES) as f64;
        state.served_bytes += size + REQUEST_OVERHEAD_BYTES;
        state.start_times[(number - state.first_number) as usize] = None;
        while state.start_times.pop_front_if(|start_time| start_time.is_none()).is_some() {
            state.first_number += 1;
        }
    }

    pub fn record_seeks(&self, seek_count: u64) {
        self.state.lock().seek_count += seek_count as f64;
    }

    /// Notes what the disk has done for other callers. The requests that have waited for it say nothing against its speed.
    pub fn record_competing_work(&self, seek_count: u64, size: u64) {
        let mut state = self.state.lock();
        if !state.start_times.is_empty() {
            state.seek_count += seek_count as f64 + size as f64 / SEEK_BYTES as f64;
        }
    }

    /// Returns how long the oldest unfinished request has waited.
    pub fn get_queue_age(&self, now: BootTime) -> Duration {
        self.state
            .lock()
            .start_times
            .front()
            .copied()
            .flatten()
            .map_or(Duration::ZERO, |start_time| now - start_time)
    }

    pub fn get_served_bytes(&self) -> u64 {
        self.state.lock().served_bytes
    }

    pub fn get_speed(&self, now: BootTime) -> Speed {
        let mut state = self.state.lock();
        state.advance_time(now, self.threshold);
        let is_backlogged = state.overdue_period.as_ref().is_some_and(|period| {
            period.end - period.start >= self.threshold.duration && now - period.end < RECOVERY_DURATION
        });
        // Seeks can explain a backlog. Flash and the page cache need none, so they must not raise the peers' median.
        let seek_bytes = if is_backlogged { state.seek_count * SEEK_BYTES as f64 } else { 0.0 };
        let size = state.finished_bytes + seek_bytes;
        Speed { rate: (state.busy_seconds > 0.0).then(|| (size / state.busy_seconds) as u64), is_backlogged }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const THRESHOLD: BacklogThreshold =
        BacklogThreshold { delay: Duration::from_millis(300), duration: Duration::from_millis(800) };

    fn get_time(milliseconds: u64) -> BootTime {
        BootTime::default() + Duration::from_millis(milliseconds)
    }

    #[test]
    fn small_writes_that_wait_for_reads_make_only_a_slow_disk_seem_slow() {
        let find_result = |read_bytes_per_step| {
            let meter = SpeedMeter::new(THRESHOLD);
            let mut number = meter.start_request(get_time(0));
            for step in 1..=40 {
                meter.record_competing_work(1, read_bytes_per_step);
                meter.get_speed(get_time(100 * step));
                if step % 5 == 0 {
                    let next = meter.start_request(get_time(100 * step));
                    meter.finish_request(std::mem::replace(&mut number, next), 0, get_time(100 * step));
                }
            }
            find_slowdown(meter.get_speed(get_time(4000)), 200 * MIB)
        };
        assert_eq!([16 * MIB, MIB].map(find_result), [None, Some(Slowdown::Severe)]);
    }

    #[test]
    fn the_rate_counts_only_busy_time_and_outlasts_an_idle_period() {
        let meter = SpeedMeter::new(THRESHOLD);
        assert_eq!(meter.get_speed(get_time(0)).rate, None);
        let numbers = [0, 5].map(|time| meter.start_request(get_time(time)));
        for number in numbers.into_iter().rev() {
            meter.finish_request(number, 500_000 - REQUEST_OVERHEAD_BYTES, get_time(10));
        }
        for time in (100..1_000_000).step_by(100) {
            assert_eq!(
                meter.get_speed(get_time(time)),
                Speed { rate: Some(100_000_000), is_backlogged: false }
            );
        }
    }

    #[test]
    fn one_overdue_request_among_fast_ones_is_a_backlog() {
        let meter = SpeedMeter::new(THRESHOLD);
        let overdue_number = meter.start_request(get_time(0));
        for time in (100..=1100).step_by(100) {
            meter.finish_request(meter.start_request(get_time(time)), 0, get_time(time));
            assert_eq!(meter.get_speed(get_time(time)).is_backlogged, time == 1100);
        }
        meter.finish_request(overdue_number, 0, get_time(1100));
        assert!(!meter.get_speed(get_time(1600)).is_backlogged);
    }

    #[test]
    fn seeks_count_toward_the_rate_only_during_a_backlog() {
        let meter = SpeedMeter::new(THRESHOLD);
        meter.start_request(get_time(0));
        for time in (100..=2000).step_by(100).map(get_time) {
            meter.finish_request(meter.start_request(time), MIB - REQUEST_OVERHEAD_BYTES, time);
            meter.record_seeks(10);
            let Speed { rate, is_backlogged } = meter.get_speed(time);
            assert!(rate.unwrap().abs_diff(if is_backlogged { 210 * MIB } else { 10 * MIB }) < KIB);
        }
        assert!(meter.get_speed(get_time(2000)).is_backlogged);
    }

    #[test]
    fn consecutive_slow_requests_are_a_backlog() {
        let meter = SpeedMeter::new(THRESHOLD);
        for start_time in [0, 600, 1200] {
            meter.finish_request(meter.start_request(get_time(start_time)), 0, get_time(start_time + 600));
        }
        assert!(meter.get_speed(get_time(1800)).is_backlogged);
    }
}
