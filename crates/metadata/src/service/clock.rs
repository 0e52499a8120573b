//! The cluster clock, which is the source of all file times. `docs/internals/protocol.md` has its guarantees.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join4;
use parking_lot::Mutex;
use stripefs_consensus::ReplicatedStore;
use stripefs_layout::{BootTime, Timestamp};
use stripefs_protocol::timing::{CLOCK_STEP_DURATION, CLOCK_TOLERANCE};
use stripefs_runtime::Runtime;
use tokio::sync::Notify;

use super::Leader;
use crate::state::Change;
use crate::state::clock::{ClockRecord, RECORD_INTERVAL};
use crate::state::tables::CLOCK;

/// While the clock is ahead of the wall clock, it runs slower than the boot clock by this fraction. Clients extrapolate
/// at the full rate, so a higher value makes their times less exact.
const SLEW_RATE: f64 = 0.005;
/// A clock that is further ahead of the wall clock steps back. Slewing would never correct a wrong year.
const MAX_SLEWED_OFFSET: Duration = Duration::from_secs(20);
/// The offset must last this long before a step. Meanwhile the clients report the files that they had closed before.
const STEP_DELAY: Duration = Duration::from_secs(3);
/// The kernel reports no steps of the wall clock to a `Runtime`, and the store no commits to a follower.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The expected limit of the time between the proposal of a record and its observation by a follower.
const OBSERVATION_DELAY: Duration = POLL_INTERVAL.saturating_mul(2);
const ACKNOWLEDGEMENT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A value of the cluster clock at a local boot time.
#[derive(Clone, Copy)]
struct Reading {
    time: Timestamp,
    boot_time: BootTime,
}

impl Reading {
    /// Returns the least value that the clock has at `now`, unless it has stepped back.
    fn extrapolate_time(self, now: BootTime) -> Timestamp {
        self.time + (now - self.boot_time).mul_f64(1.0 - SLEW_RATE)
    }
}

/// Every replica follows the committed clock, so that its term also counts the time since the last record.
#[derive(Default)]
pub(super) struct ClockObserver(Mutex<Option<(ClockRecord, BootTime)>>);

impl ClockObserver {
    async fn observe_record(&self, runtime: &Runtime, store: &Arc<dyn ReplicatedStore>) {
        let store = store.clone();
        // A failed read stops the replica.
        if let Ok(Some(record)) = runtime.run_blocking(move || CLOCK.get_row(&*store.get_view(), &())).await {
            let mut observed = self.0.lock();
            observed.take_if(|(last_record, _)| *last_record != record);
            observed.get_or_insert((record, runtime.get_boot_time()));
        }
    }

    /// Runs until it is dropped.
    pub async fn follow_clock(&self, runtime: &Runtime, store: &Arc<dyn ReplicatedStore>) {
        loop {
            self.observe_record(runtime, store).await;
            runtime.sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the clock for a term. `store` must have applied all earlier terms.
    pub async fn continue_clock(&self, runtime: &Runtime, store: &Arc<dyn ReplicatedStore>) -> ClusterClock {
        self.observe_record(runtime, store).await;
        let (wall_time, boot_time, observed) =
            (runtime.get_wall_time(), runtime.get_boot_time(), *self.0.lock());
        let min_time = observed.map(|(ClockRecord { time, .. }, seen)| {
            Reading { time, boot_time: seen }.extrapolate_time(boot_time)
        });
        // The margin would put a correct wall clock's times into the future after every election.
        let time =
            min_time.filter(|&time| time > wall_time).map_or(wall_time, |time| time + OBSERVATION_DELAY);
        let step_time = observed.and_then(|(record, _)| record.step_time);
        ClusterClock {
            runtime: runtime.clone(),
            reading: Mutex::new(Reading { time, boot_time }),
            pending_steps: Mutex::new(step_time.map(|time| PendingSteps { time, count: 1 })),
            step_signal: Notify::new(),
            unannounced_step_count: AtomicU64::new(0),
            announcement_signal: Notify::new(),
            announcement_lock: Default::default(),
        }
    }
}

/// The steps back since the times of all unsealed files were last reset.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct PendingSteps {
    /// The earliest time to which one of them has set the clock.
    pub time: Timestamp,
    count: u64,
}

/// Equals the leader's wall clock, except that it slows down instead of following a small step back.
pub(super) struct ClusterClock {
    runtime: Runtime,
    reading: Mutex<Reading>,
    pub pending_steps: Mutex<Option<PendingSteps>>,
    pub step_signal: Notify,
    /// The steps in either direction that a client may not know yet.
    unannounced_step_count: AtomicU64,
    announcement_signal: Notify,
    announcement_lock: tokio::sync::Mutex<()>,
}

impl ClusterClock {
    pub fn get_time(&self) -> Timestamp {
        self.advance_time(Timestamp::default())
    }

    /// Returns the time, after a step forward to `reported_time` if that is later. Ignores a `reported_time` from which
    /// the clock would step back again.
    pub fn advance_time(&self, reported_time: Timestamp) -> Timestamp {
        let mut reading = self.reading.lock();
        let (wall_time, boot_time) = (self.runtime.get_wall_time(), self.runtime.get_boot_time());
        let is_plausible = reported_time <= wall_time + MAX_SLEWED_OFFSET;
        let time = if is_plausible { wall_time.max(reported_time) } else { wall_time };
        let min_time = reading.extrapolate_time(boot_time);
        if time > min_time {
            *reading = Reading { time, boot_time };
        }
        if time - min_time > CLOCK_TOLERANCE {
            self.request_announcement();
        }
        time.max(min_time)
    }

    fn request_announcement(&self) {
        self.unannounced_step_count.fetch_add(1, SeqCst);
        self.announcement_signal.notify_one();
    }

    pub fn has_unannounced_step(&self) -> bool {
        self.unannounced_step_count.load(SeqCst) > 0
    }

    fn get_step_time(&self) -> Option<Timestamp> {
        self.pending_steps.lock().map(|steps| steps.time)
    }

    fn step_back(&self) {
        let mut reading = self.reading.lock();
        *reading = Reading { time: self.runtime.get_wall_time(), boot_time: self.runtime.get_boot_time() };
        let mut pending_steps = self.pending_steps.lock();
        let steps = pending_steps.get_or_insert(PendingSteps { time: reading.time, count: 0 });
        *steps = PendingSteps { time: steps.time.min(reading.time), count: steps.count + 1 };
        self.step_signal.notify_one();
        self.request_announcement();
    }
}

impl Leader {
    /// Runs until it is dropped.
    pub async fn maintain_clock(&self) {
        let announcements = async {
            loop {
                self.clock.announcement_signal.notified().await;
                self.announce_steps().await;
            }
        };
        join4(
            self.correct_large_offsets(),
            self.record_clock(),
            self.reset_times_after_steps(),
            announcements,
        )
        .await;
    }

    /// Returns once each client has the time after the last step, or its estimate has expired. After a step forward, a
    /// change would hide the writes of a client that has the earlier time. After a step back, that client's `stat` would
    /// not detect the future time that hides the change.
    pub async fn announce_steps(&self) {
        let _guard = self.clock.announcement_lock.lock().await;
        let step_count = self.clock.unannounced_step_count.load(SeqCst);
        if step_count == 0 {
            return;
        }
        let deadline = self.runtime.get_boot_time() + CLOCK_STEP_DURATION;
        let requests = self.with_sessions(|table| table.request_all_renewals());
        while !self.with_sessions(|table| table.have_renewed(&requests))
            && self.runtime.get_boot_time() < deadline
        {
            self.runtime.sleep(ACKNOWLEDGEMENT_POLL_INTERVAL).await;
        }
        self.clock.unannounced_step_count.fetch_sub(step_count, SeqCst);
    }

    async fn correct_large_offsets(&self) {
        let mut offset_start = None;
        loop {
            self.runtime.sleep(POLL_INTERVAL).await;
            let (offset, now) =
                (self.clock.get_time() - self.runtime.get_wall_time(), self.runtime.get_boot_time());
            if offset <= MAX_SLEWED_OFFSET {
                offset_start = None;
            } else if now - *offset_start.get_or_insert(now) >= STEP_DELAY {
                tracing::warn!(?offset, "stepping the cluster clock back to this leader's wall clock");
                self.clock.step_back();
                offset_start = None;
            }
        }
    }

    /// Commits the clock periodically, and after each step in either direction.
    async fn record_clock(&self) {
        self.runtime.sleep(POLL_INTERVAL).await;
        loop {
            let commit_record = || async {
                let (time, boot_time) = (self.clock.get_time(), self.runtime.get_boot_time());
                let step_time = self.clock.get_step_time();
                let record = ClockRecord { time, step_time };
                self.commit_change::<()>(Change::RecordClock(record)).await?;
                Ok((Reading { time, boot_time }, step_time))
            };
            let (recorded, step_time) = self.retry_until_success("clock record", commit_record).await;
            let is_record_current = || {
                let (time, now) = (self.clock.get_time(), self.runtime.get_boot_time());
                let expected_time = recorded.time + (now - recorded.boot_time);
                now - recorded.boot_time < RECORD_INTERVAL
                    && (time - expected_time).max(expected_time - time) < POLL_INTERVAL
                    && step_time == self.clock.get_step_time()
            };
            while is_record_current() {
                self.runtime.sleep(POLL_INTERVAL).await;
            }
        }
    }
}
