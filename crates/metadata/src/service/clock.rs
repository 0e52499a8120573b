//! The cluster clock, which is the source of all file times. `docs/internals/protocol.md` has its guarantees.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join3;
use parking_lot::Mutex;
use stripefs_consensus::ReplicatedStore;
use stripefs_layout::{BootTime, Timestamp};
use stripefs_runtime::Runtime;
use tokio::sync::Notify;

use super::Leader;
use crate::state::Change;
use crate::state::clock::ClockRecord;
use crate::state::tables::CLOCK;

/// While the clock is ahead of the wall clock, it runs slower than the boot clock by this fraction. Clients extrapolate
/// at the full rate, so a higher value makes their times less exact.
const SLEW_RATE: f64 = 0.005;
/// A clock that is further ahead of the wall clock steps back. Slewing would never correct a wrong year.
const MAX_SLEWED_OFFSET: Duration = Duration::from_secs(20);
/// The offset must last this long before a step. Meanwhile the clients report the files that they had closed before.
const STEP_DELAY: Duration = Duration::from_secs(3);
const RECORD_INTERVAL: Duration = Duration::from_secs(10);
/// The kernel reports no steps of the wall clock to a `Runtime`, and the store no commits to a follower.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The expected limit of the time between the proposal of a record and its observation by a follower.
const OBSERVATION_DELAY: Duration = POLL_INTERVAL.saturating_mul(2);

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
        let has_pending_resets = observed.is_some_and(|(record, _)| record.has_pending_resets);
        ClusterClock {
            runtime: runtime.clone(),
            reading: Mutex::new(Reading { time, boot_time }),
            pending_step_count: Mutex::new(has_pending_resets.into()),
            step_signal: Notify::new(),
        }
    }
}

/// Equals the leader's wall clock, except that it slows down instead of following a small step back.
pub(super) struct ClusterClock {
    runtime: Runtime,
    reading: Mutex<Reading>,
    /// The steps back since the times of all unsealed files were last reset.
    pub pending_step_count: Mutex<u64>,
    pub step_signal: Notify,
}

impl ClusterClock {
    pub fn get_time(&self) -> Timestamp {
        let mut reading = self.reading.lock();
        let (time, boot_time) = (self.runtime.get_wall_time(), self.runtime.get_boot_time());
        let min_time = reading.extrapolate_time(boot_time);
        if time > min_time {
            *reading = Reading { time, boot_time };
        }
        time.max(min_time)
    }

    fn step_back(&self) {
        let mut reading = self.reading.lock();
        *reading = Reading { time: self.runtime.get_wall_time(), boot_time: self.runtime.get_boot_time() };
        *self.pending_step_count.lock() += 1;
        self.step_signal.notify_one();
    }
}

impl Leader {
    /// Runs until it is dropped.
    pub async fn maintain_clock(&self) {
        join3(self.correct_large_offsets(), self.record_clock(), self.reset_times_after_steps()).await;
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

    /// From the finalization of version 5 on, commits the clock periodically, and after each step in either direction.
    async fn record_clock(&self) {
        self.runtime.sleep(POLL_INTERVAL).await;
        while !self.controller.get_cluster_version().is_current() {
            self.runtime.sleep(POLL_INTERVAL).await;
        }
        loop {
            let commit_record = || async {
                let (time, boot_time) = (self.clock.get_time(), self.runtime.get_boot_time());
                let has_pending_resets = *self.clock.pending_step_count.lock() > 0;
                let record = ClockRecord { time, has_pending_resets };
                self.commit_change::<()>(Change::RecordClock(record)).await?;
                Ok((Reading { time, boot_time }, has_pending_resets))
            };
            let (recorded, has_pending_resets) =
                self.retry_until_success("clock record", commit_record).await;
            let is_record_current = || {
                let (time, now) = (self.clock.get_time(), self.runtime.get_boot_time());
                let expected_time = recorded.time + (now - recorded.boot_time);
                now - recorded.boot_time < RECORD_INTERVAL
                    && (time - expected_time).max(expected_time - time) < POLL_INTERVAL
                    && has_pending_resets == (*self.clock.pending_step_count.lock() > 0)
            };
            while is_record_current() {
                self.runtime.sleep(POLL_INTERVAL).await;
            }
        }
    }
}
