//! What a storage server tells the controller: heartbeats and problems.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use stripefs_layout::{Epoch, ServerId};
use stripefs_protocol::metadata::{Heartbeat, Problem, ProblemReport, ReportProblems, TargetHeartbeat};
use stripefs_protocol::object::ObjectIdentity;
use stripefs_protocol::timing::{HEARTBEAT_DELAY_THRESHOLD, HEARTBEAT_INTERVAL, SILENCE_TIMEOUT};
use stripefs_rpc::MetadataClient;
use tokio::sync::Notify;

use crate::node::Node;
use crate::node_meter::{DelayCause, LinkState, NodeMeter, Progress};
use crate::target::Target;

/// Reports beyond this are dropped. A replica repeats its report while the problem lasts.
const MAX_REPORT_COUNT: usize = 4096;

#[derive(Default)]
pub(crate) struct ProblemQueue {
    reports: Mutex<FxHashSet<(ObjectIdentity, Epoch, Problem)>>,
    wakeup: Notify,
}

impl ProblemQueue {
    pub fn add_report(&self, identity: ObjectIdentity, epoch: Epoch, problem: Problem) {
        let mut reports = self.reports.lock();
        if reports.len() < MAX_REPORT_COUNT {
            reports.insert((identity, epoch, problem));
            self.wakeup.notify_one();
        }
    }

    pub async fn send_reports(&self, metadata: &MetadataClient) {
        loop {
            self.wakeup.notified().await;
            let reports = std::mem::take(&mut *self.reports.lock()).into_iter();
            let reports: Vec<_> = reports
                .map(|(identity, epoch, problem)| ProblemReport { identity, epoch, problem })
                .collect();
            // The timeout keeps a report about a peer from arriving long after the peer has recovered.
            if !reports.is_empty()
                && let Err(error) = metadata
                    .call(ReportProblems { padding: Vec::new(), reports }, Some(SILENCE_TIMEOUT))
                    .await
            {
                tracing::debug!(%error, "cannot report problems to the controller");
            }
        }
    }
}

/// Returns when the controller no longer accepts this registration.
pub(crate) async fn send_heartbeats(
    node: &Node,
    metadata: &MetadataClient,
    server: ServerId,
    targets: &[Arc<Target>],
) {
    let mut is_connected = true;
    let get_progress = || Progress {
        time: node.runtime.get_boot_time(),
        served_bytes: [
            targets.iter().map(|target| target.write_meter.get_served_bytes()).sum(),
            targets.iter().map(|target| target.read_meter.get_served_bytes()).sum(),
        ],
    };
    let mut meter = NodeMeter::new(get_progress());
    loop {
        let (start_time, interval) = (node.runtime.get_boot_time(), node.runtime.sleep(HEARTBEAT_INTERVAL));
        targets.iter().for_each(|target| target.adapt_write_window());
        let create_heartbeat = |target: &Arc<Target>| TargetHeartbeat {
            target: target.id,
            durable_counter: target.store.get_identity().durable_counter,
            usage: target.store.get_usage(),
            health: target.store.get_health(),
            damage: target.damage.get_state(),
            write_speed: target.write_meter.get_speed(start_time),
            read_speed: target.read_meter.get_speed(start_time),
        };
        let reports = targets.iter().map(create_heartbeat).collect();
        let tier_revision = node.archive.get_revision();
        let heartbeat = Heartbeat {
            server,
            registration: node.registration,
            targets: reports,
            node_speed: meter.get_speed(),
            round_trip: meter.get_min_round_trip(),
            leader_delay: meter.get_leader_delay(),
            tier_revision,
            evidence: node.seen_metadata.get_evidence(),
        };
        let mut is_follower_fast = false;
        let probe = async {
            node.runtime.sleep(HEARTBEAT_DELAY_THRESHOLD / 2).await;
            is_follower_fast = metadata.probe_followers(HEARTBEAT_DELAY_THRESHOLD / 2).await;
            std::future::pending().await
        };
        let result = tokio::select! {
            biased;
            result = metadata.call(heartbeat, Some(SILENCE_TIMEOUT * 2)) => result,
            never = probe => never,
        };
        let (round_trip, has_reply) = (node.runtime.get_boot_time() - start_time, result.is_ok());
        match &result {
            Ok(response) if !response.is_registered => return,
            Ok(_) if !is_connected => tracing::info!("the metadata service answers heartbeats again"),
            Err(error) if is_connected => {
                tracing::warn!(%error, "the metadata service does not answer heartbeats")
            }
            _ => {}
        }
        is_connected = result.is_ok();
        if is_connected {
            node.read_only_lease.record_heartbeat(start_time);
        }
        if let Some(position) = result.as_ref().ok().and_then(|response| response.position) {
            node.seen_metadata.record_position(position);
        }
        if let Some(membership) = result.as_ref().ok().and_then(|response| response.membership.as_ref()) {
            node.seen_metadata.record_membership(membership);
        }
        // Writes continue during an outage of the metadata service, up to each target's own limit.
        let budgets = result.as_ref().map(|response| response.budgets.clone()).unwrap_or_default();
        targets.iter().for_each(|target| target.budgets.set_budgets(budgets.clone()));
        if let Some(tier) = result.ok().and_then(|response| response.tier) {
            node.archive.update_configuration(tier);
        }
        interval.await;
        let progress = get_progress();
        let timer_delay = (progress.time - start_time).saturating_sub(round_trip.max(HEARTBEAT_INTERVAL));
        let is_late = has_reply && round_trip + timer_delay >= HEARTBEAT_DELAY_THRESHOLD;
        let cause = match is_follower_fast && round_trip >= HEARTBEAT_DELAY_THRESHOLD {
            true => DelayCause::Leader,
            false => DelayCause::ThisServer,
        };
        let link_state = node.senders.lock().take_link_state(progress.time);
        let is_congested = node.link.take_congestion() || link_state == LinkState::Congested;
        let congestion = is_congested.then_some(DelayCause::ThisServer);
        meter.record_round_trip(round_trip + timer_delay, has_reply.then_some(cause));
        // The path from the senders and that to the leader share only this server's link and CPUs.
        let has_queued_data = node.senders.lock().take_queueing();
        node.link.pacer.record_saturation(has_queued_data && meter.has_queued_heartbeat());
        meter.record_heartbeat(
            progress,
            is_late.then_some(cause).or(congestion),
            link_state != LinkState::Idle,
        );
    }
}
