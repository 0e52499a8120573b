//! Detects failures, and persists what heartbeats report.

use std::sync::Arc;

use stripefs_controller_state::command::Command;
use stripefs_controller_state::record::tables::TARGET_OUTAGES;
use stripefs_flow::PauseHistory;
use stripefs_planning::cluster::TICK_INTERVAL;
use stripefs_protocol::metadata::LeaderDelay;
use stripefs_protocol::timing::{HEARTBEAT_DELAY_THRESHOLD, HEARTBEAT_INTERVAL, SILENCE_TIMEOUT};
use stripefs_runtime::Runtime;

use super::load_history::LoadHistory;
use super::{PAGE_SIZE, log_failure};
use crate::Controller;
use crate::scheduler::pacer::SAMPLE_INTERVAL;

async fn wait_for_tick(runtime: &Runtime) {
    runtime.sleep(TICK_INTERVAL).await;
    // The wake-up from another thread queues behind the heartbeats that have arrived, whereas a timer
    // overtakes them. So a leader with a backlog of requests counts fewer ticks.
    runtime.run_blocking(|| ()).await;
}

pub async fn run_ticks(controller: Arc<Controller>) {
    loop {
        wait_for_tick(&controller.runtime).await;
        controller.cluster.write().advance_tick();
        controller.announce_topology_change();
    }
}

/// The controller must send to the storage servers, which a follower does not relay.
pub async fn leave_isolation(controller: Arc<Controller>) {
    loop {
        controller.runtime.sleep(TICK_INTERVAL).await;
        if controller.cluster.read().is_leader_isolated() {
            tracing::warn!(
                "most storage servers reach only other metadata replicas; transferring leadership"
            );
            controller.store.transfer_leadership().await;
            controller.runtime.sleep(SILENCE_TIMEOUT).await;
        }
    }
}

/// Hands over if this leader's link is slow, or it gets little CPU time. An overloaded leader stays, because its load would follow.
pub async fn transfer_slow_leadership(controller: Arc<Controller>) {
    let runtime = &controller.runtime;
    let (mut last_overload_time, mut pauses) = (runtime.get_boot_time(), PauseHistory::default());
    let mut load = LoadHistory::new(last_overload_time, runtime.get_cpu_time());
    // Until then the reports include heartbeats to the previous leader.
    let own_reports_time = last_overload_time + 2 * SILENCE_TIMEOUT;
    loop {
        let (start_time, start_cpu_time) = (runtime.get_boot_time(), runtime.get_cpu_time());
        wait_for_tick(runtime).await;
        let now = runtime.get_boot_time();
        if now - start_time > TICK_INTERVAL + HEARTBEAT_DELAY_THRESHOLD / 2 {
            // A late timer in a process that has used under half of a core is not due to its load.
            if runtime.get_cpu_time().saturating_sub(start_cpu_time) >= (now - start_time) / 2 {
                last_overload_time = now;
            } else if now > own_reports_time {
                pauses.record_pause(start_time - own_reports_time..now - own_reports_time);
            }
        }
        if load.detect_overload(now, runtime.get_cpu_time(), *controller.backlog_time.lock()) {
            last_overload_time = now;
        }
        let is_starved = !pauses.get_repeated_pause(now - own_reports_time).is_zero();
        let min_delay = if is_starved { LeaderDelay::Frequent } else { LeaderDelay::Constant };
        if now - last_overload_time > SILENCE_TIMEOUT && controller.cluster.read().is_leader_slow(min_delay) {
            tracing::warn!(
                "most storage servers reach other metadata replicas far sooner; transferring leadership"
            );
            controller.store.transfer_leadership().await;
            runtime.sleep(SILENCE_TIMEOUT).await;
        }
    }
}

/// While clients are active, tells the pacer how long they wait for a quorum round.
pub async fn measure_quorum_rounds(controller: Arc<Controller>) {
    let Controller { runtime, pacer, .. } = &*controller;
    loop {
        runtime.sleep(SAMPLE_INTERVAL).await;
        let start_time = runtime.get_boot_time();
        if pacer.is_busy(start_time) && controller.confirm_leadership().await.is_ok() {
            pacer.record_round_latency(runtime.get_boot_time() - start_time);
        }
    }
}

/// An idle cluster needs no command. One for all targets of a large cluster would delay the commands of clients.
pub async fn record_heartbeats(controller: Arc<Controller>) {
    loop {
        controller.runtime.sleep(HEARTBEAT_INTERVAL).await;
        let samples = controller.cluster.write().take_heartbeat_samples();
        for page in samples.chunks(PAGE_SIZE) {
            log_failure(
                "record heartbeats",
                controller.propose_command(&Command::RecordHeartbeats(page.to_vec())).await,
            );
        }
    }
}

/// Without this record, leaders that change often would never reach the end of a repair's grace period.
pub async fn record_outages(controller: Arc<Controller>) {
    let row = controller.read_state(|view, _| TARGET_OUTAGES.get_row(view, &()));
    let mut recorded = log_failure("load the outages", row).flatten().unwrap_or_default();
    controller.cluster.write().continue_outages(&recorded);
    loop {
        controller.runtime.sleep(HEARTBEAT_INTERVAL).await;
        let outages = controller.cluster.read().list_outages();
        if outages != recorded {
            let result = controller.propose_command(&Command::RecordOutages(outages.clone())).await;
            if log_failure("record the outages", result).is_some() {
                recorded = outages;
            }
        }
    }
}

impl Controller {
    /// Records that requests have waited behind many others.
    pub fn record_backlog(&self) {
        *self.backlog_time.lock() = Some(self.runtime.get_boot_time());
    }

    /// Wakes the reconcilers and the scans if the cluster has changed. Files in use thus fail over at once,
    /// while idle ones wait for their next use or for repair.
    pub(crate) fn announce_topology_change(&self) {
        log_failure("load the membership", self.read_state(|_, _| Ok(())));
        let reconciler_count = self.mailboxes.lock().len();
        if self.cluster.write().begin_announcement(reconciler_count) {
            self.mailboxes.lock().values().for_each(|mailbox| mailbox.wake_signal.notify_one());
            self.topology_change.notify_waiters();
        }
    }
}
