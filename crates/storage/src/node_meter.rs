//! Measures how fast the whole server is, so that a slow link or CPU can be compared like a slow disk.
//!
//! Requests that wait for either have not reached a disk's queue, but they delay the heartbeats too. A link that
//! drops packets in place of queueing them delays only the file data.

use std::time::Duration;

use rustc_hash::FxHashMap;
use stripefs_flow::BacklogThreshold;
use stripefs_layout::{BootTime, MIB};
use stripefs_protocol::metadata::{LeaderDelay, Speed};

/// The delay is low, because one call can wait for several writes in turn: an activation, a generation and its data.
pub(crate) const WRITE_BACKLOG_THRESHOLD: BacklogThreshold =
    BacklogThreshold { delay: Duration::from_millis(300), duration: Duration::from_millis(800) };
pub(crate) const READ_BACKLOG_THRESHOLD: BacklogThreshold =
    BacklogThreshold { delay: Duration::from_millis(600), ..WRITE_BACKLOG_THRESHOLD };
/// What any server is assumed to carry until it has shown more, or less. In bytes per second.
const INITIAL_RATE: u64 = 16 * MIB;
/// For each heartbeat, which gives a half-life of 2 s. A queue that drains shows low rates for up to a second.
const CAPACITY_DECAY_DIVISOR: u64 = 12;
/// An election or a retransmission delays fewer consecutive heartbeats.
const BACKLOG_HEARTBEAT_COUNT: u32 = 3;
const BACKLOG_DURATION: Duration = Duration::from_millis(900);
/// TCP shares a lossy link unevenly, so most senders need only show the short delay, and one the long delay.
const SHORT_TRANSIT_DELAY: Duration = Duration::from_millis(50);
const LONG_TRANSIT_DELAY: Duration = Duration::from_millis(300);
/// File data that waits for this long, on a link or for a CPU, has met a queue.
const QUEUEING_TRANSIT_DELAY: Duration = Duration::from_millis(20);
/// The same for a heartbeat, beyond the fastest one. It passes the queues of its server's sockets and CPUs.
const QUEUEING_HEARTBEAT_DELAY: Duration = Duration::from_millis(5);
/// A leader that has delayed the last 8 heartbeats by this much in total does so frequently.
const FREQUENT_LEADER_DELAY: Duration = Duration::from_millis(450);
/// A sender on a congested link completes few packets.
const SENDER_TTL: Duration = Duration::from_secs(1);

/// The machines that have recently sent file data to this server.
#[derive(Default)]
pub(crate) struct SenderTable {
    /// By host key, the time of the last sample and of the last late one.
    senders: FxHashMap<u64, (BootTime, Option<BootTime>)>,
    long_delay_time: Option<BootTime>,
    /// Since the last call of `take_congestion`, so that one pause of this process counts once.
    has_late_sample: bool,
    /// Since the last call of `take_queueing`, the samples that have met a queue less the others.
    queued_sample_excess: i64,
}

impl SenderTable {
    pub fn record_delay(&mut self, host_key: u64, delay: Duration, now: BootTime) {
        let (sender, is_late) = (self.senders.entry(host_key).or_default(), delay >= SHORT_TRANSIT_DELAY);
        // The later a packet is, the longer the next one may take.
        let time = now + delay.min(SENDER_TTL);
        *sender = (time, is_late.then_some(time).or(sender.1));
        self.long_delay_time = (delay >= LONG_TRANSIT_DELAY).then_some(now).or(self.long_delay_time);
        self.has_late_sample |= is_late;
        self.queued_sample_excess += if delay >= QUEUEING_TRANSIT_DELAY { 1 } else { -1 };
    }

    /// Returns whether most file data since the last call has met a queue, which may be at its senders.
    pub fn take_queueing(&mut self) -> bool {
        std::mem::take(&mut self.queued_sample_excess) > 0
    }

    /// Returns how this server's link has delayed file data since the last call. A single late sender may be slow itself.
    pub fn take_link_state(&mut self, now: BootTime) -> LinkState {
        let is_recent = |time: BootTime| now - time <= SENDER_TTL;
        self.senders.retain(|_, (time, _)| is_recent(*time));
        let late_count = self.senders.values().filter(|(_, time)| time.is_some_and(is_recent)).count();
        if !std::mem::take(&mut self.has_late_sample)
            || late_count < 2
            || 4 * late_count < 3 * self.senders.len()
        {
            LinkState::Idle
        } else if self.long_delay_time.is_some_and(is_recent) {
            LinkState::Congested
        } else {
            LinkState::Saturated
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkState {
    Idle,
    /// Its queue is short, but the current rate is its capacity.
    Saturated,
    Congested,
}

/// Whose link or CPU has delayed a heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DelayCause {
    ThisServer,
    Leader,
}

#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub time: BootTime,
    /// Of the writes and of the reads, each summed over all disks since the start.
    pub served_bytes: [u64; 2],
}

impl Progress {
    fn compute_rates_since(self, earlier: Self) -> [u64; 2] {
        let seconds = (self.time - earlier.time).as_secs_f64();
        [0, 1].map(|index| ((self.served_bytes[index] - earlier.served_bytes[index]) as f64 / seconds) as u64)
    }
}

fn update_average(average: u64, sample: u64) -> u64 {
    (average.saturating_mul(2) / 3).saturating_add(sample / 3)
}

pub(crate) struct NodeMeter {
    latest: Progress,
    /// The cause of the last `heartbeat_count` heartbeats, which began at `series_start`.
    delay_cause: Option<DelayCause>,
    heartbeat_count: u32,
    series_start: Progress,
    /// The moving averages of writes and of reads.
    current_rates: [u64; 2],
    /// The highest averages of writes and of reads, which can be several times as fast. Each decays during saturation.
    capacities: [u64; 2],
    backlog_rate: Option<u64>,
    /// How long the leader has delayed each of the last heartbeats.
    leader_delays: [Duration; 8],
    /// Of the last heartbeats, which span about a second.
    round_trips: [Duration; 4],
    lowest_round_trip: Duration,
}

impl NodeMeter {
    pub fn new(start: Progress) -> Self {
        Self {
            latest: start,
            delay_cause: None,
            heartbeat_count: 0,
            series_start: start,
            current_rates: [0; 2],
            capacities: [INITIAL_RATE; 2],
            backlog_rate: None,
            leader_delays: Default::default(),
            lowest_round_trip: Duration::MAX,
            round_trips: Default::default(),
        }
    }

    fn get_capacity_index(&self) -> usize {
        usize::from(self.current_rates[1] > self.current_rates[0])
    }

    pub fn record_heartbeat(
        &mut self,
        progress: Progress,
        delay_cause: Option<DelayCause>,
        is_saturated: bool,
    ) {
        let previous = std::mem::replace(&mut self.latest, progress);
        if std::mem::replace(&mut self.delay_cause, delay_cause) != delay_cause {
            (self.heartbeat_count, self.series_start) = (0, previous);
        }
        self.heartbeat_count = self.heartbeat_count.saturating_add(1);
        let rates = progress.compute_rates_since(previous);
        self.current_rates = [0, 1].map(|index| update_average(self.current_rates[index], rates[index]));
        let index = self.get_capacity_index();
        let is_backlogged = self.is_delayed_by(DelayCause::ThisServer);
        let capacity = &mut self.capacities[index];
        if is_saturated || is_backlogged {
            *capacity -= *capacity / CAPACITY_DECAY_DIVISOR;
        }
        *capacity = self.current_rates[index].max(*capacity);
        self.backlog_rate = is_backlogged.then(|| match self.backlog_rate {
            Some(rate) => rate.midpoint(rates.iter().sum()),
            None => progress.compute_rates_since(self.series_start).iter().sum(),
        });
    }

    /// Records a heartbeat that took `duration`, or that got no reply if `cause` is `None`.
    pub fn record_round_trip(&mut self, duration: Duration, cause: Option<DelayCause>) {
        for (durations, expected_cause) in [
            (&mut self.round_trips[..], DelayCause::ThisServer),
            (&mut self.leader_delays[..], DelayCause::Leader),
        ] {
            durations.rotate_right(1);
            durations[0] = if cause == Some(expected_cause) { duration } else { Duration::ZERO };
        }
        if cause.is_some() {
            self.lowest_round_trip = self.lowest_round_trip.min(duration);
        }
    }

    /// Returns whether the last heartbeat has met a queue, which may be at the leader.
    pub fn has_queued_heartbeat(&self) -> bool {
        self.round_trips[0].saturating_sub(self.lowest_round_trip) >= QUEUEING_HEARTBEAT_DELAY
    }

    pub fn get_min_round_trip(&self) -> Duration {
        self.round_trips.into_iter().min().unwrap_or_default()
    }

    pub fn get_leader_delay(&self) -> LeaderDelay {
        if self.is_delayed_by(DelayCause::Leader) {
            LeaderDelay::Constant
        } else if self.leader_delays.iter().sum::<Duration>() >= FREQUENT_LEADER_DELAY {
            LeaderDelay::Frequent
        } else {
            LeaderDelay::Rare
        }
    }

    fn is_delayed_by(&self, cause: DelayCause) -> bool {
        self.delay_cause == Some(cause)
            && self.heartbeat_count >= BACKLOG_HEARTBEAT_COUNT
            && self.latest.time - self.series_start.time >= BACKLOG_DURATION
    }

    pub fn get_speed(&self) -> Speed {
        let rate = self.backlog_rate.unwrap_or(self.capacities[self.get_capacity_index()]);
        Speed { rate: Some(rate), is_backlogged: self.backlog_rate.is_some() }
    }
}

#[cfg(test)]
mod tests {
    use stripefs_protocol::timing::HEARTBEAT_INTERVAL;

    use super::*;

    #[test]
    fn a_link_is_congested_only_while_most_of_several_senders_are_late() {
        for (late_count, sender_count, expected) in
            [(1, 1, false), (2, 2, true), (2, 3, false), (6, 8, true), (5, 8, false)]
        {
            let (mut table, now) = (SenderTable::default(), BootTime::default() + 2 * SENDER_TTL);
            table.record_delay(100, Duration::ZERO, BootTime::default());
            for key in 0..sender_count {
                table.record_delay(key, SHORT_TRANSIT_DELAY * u32::from(key < late_count), now);
            }
            assert_eq!(
                table.take_link_state(now),
                if expected { LinkState::Saturated } else { LinkState::Idle }
            );
            table.record_delay(0, LONG_TRANSIT_DELAY, now);
            assert_eq!(
                [(); 2].map(|()| table.take_link_state(now) == LinkState::Congested),
                [expected, false]
            );
        }
    }

    /// `rates` are those of writes and reads in MiB/s. Returns the speed, with its rate in MiB/s.
    fn run_heartbeats(
        meter: &mut NodeMeter,
        count: u32,
        rates: [u64; 2],
        cause: Option<DelayCause>,
        is_saturated: bool,
    ) -> (u64, bool) {
        for _ in 0..count {
            let Progress { time, served_bytes } = meter.latest;
            let served_bytes = [0, 1].map(|index| served_bytes[index] + rates[index] * MIB / 4);
            meter.record_heartbeat(
                Progress { time: time + HEARTBEAT_INTERVAL, served_bytes },
                cause,
                is_saturated,
            );
        }
        let Speed { rate, is_backlogged } = meter.get_speed();
        ((rate.unwrap() + MIB / 2) / MIB, is_backlogged)
    }

    fn create_meter() -> NodeMeter {
        NodeMeter::new(Progress { time: BootTime::default(), served_bytes: [0; 2] })
    }

    #[test]
    fn the_rate_is_the_peak_until_consecutive_heartbeats_are_late() {
        let (meter, late) = (&mut create_meter(), Some(DelayCause::ThisServer));
        for (heartbeat_count, rate, cause, expected) in [
            (20, 200, None, (200, false)),
            (50, 0, None, (200, false)),
            (50, 0, Some(DelayCause::Leader), (200, false)),
            (3, 2, late, (200, false)),
            (1, 2, None, (200, false)),
            (4, 2, late, (2, true)),
            (60, 2, late, (2, true)),
            (50, 0, None, (2, false)),
            (4, 180, late, (180, true)),
        ] {
            assert_eq!(run_heartbeats(meter, heartbeat_count, [rate, 0], cause, false), expected);
        }
    }

    #[test]
    fn a_leader_is_reported_after_one_long_delay_or_several_short_ones() {
        for (delay_ms, expected_count) in [(600, 1), (150, 3)] {
            let mut meter = create_meter();
            let delay_count = (1..10).find(|_| {
                meter.record_round_trip(Duration::from_millis(delay_ms), Some(DelayCause::Leader));
                meter.record_round_trip(Duration::ZERO, Some(DelayCause::ThisServer));
                meter.get_leader_delay() == LeaderDelay::Frequent
            });
            assert_eq!(delay_count, Some(expected_count));
        }
    }

    #[test]
    fn neither_fast_reads_nor_an_old_peak_set_the_rate_of_a_saturated_writer() {
        let meter = &mut create_meter();
        for (rates, is_saturated, expected_rate) in
            [([0, 100], false, 100), ([60, 0], false, 60), ([35, 0], true, 35)]
        {
            assert_eq!(run_heartbeats(meter, 20, rates, None, is_saturated), (expected_rate, false));
        }
    }
}
