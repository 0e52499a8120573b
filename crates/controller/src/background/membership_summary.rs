//! Summarizes which servers exist and hold data. Each disk stores that for a restore of the metadata.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::record::tables::{SERVERS, TARGETS, TargetCounts};
use stripefs_layout::{Epoch, TargetId};
use stripefs_protocol::inventory::{MembershipSummary, ServerContent};
use stripefs_protocol::metadata::{DiskHealth, ServerState};
use stripefs_protocol::timing::HEARTBEAT_INTERVAL;

use super::log_failure;
use crate::Controller;

fn build_summary(
    view: &dyn View,
    epoch: Epoch,
    failed_targets: &BTreeSet<TargetId>,
) -> Result<MembershipSummary, StoreError> {
    let servers = SERVERS.scan_rows(view, &(), None, usize::MAX)?;
    let targets = TARGETS.scan_rows(view, &(), None, usize::MAX)?;
    let mut contents = vec![ServerContent::Empty; servers.len().min(MembershipSummary::MAX_SERVER_COUNT)];
    let mut rebuilt_targets = vec![0; targets.len().div_ceil(8)];
    for (index, (id, target)) in targets.iter().enumerate() {
        let server_index = target.server.0 as usize;
        if servers.get(server_index).is_some_and(|(_, server)| server.is_placeholder()) {
            // It has never had data.
            rebuilt_targets[index / 8] |= 1 << (index % 8);
        } else if TargetCounts::load(view, *id)?.referenced_replica_count == 0 {
            let is_removed =
                servers.get(server_index).is_some_and(|(_, server)| server.state == ServerState::Removed);
            // A restore clears the ID of an absent disk, and drops its references without a rebuild.
            let is_rebuilt =
                target.disk != 0 && (target.is_lost || is_removed || failed_targets.contains(id));
            rebuilt_targets[index / 8] |= u8::from(is_rebuilt) << (index % 8);
        } else if let Some(known) = contents.get_mut(server_index) {
            let content = if target.is_lost { ServerContent::Lost } else { ServerContent::Referenced };
            *known = content.max(*known);
        }
    }
    for (content, (_, server)) in contents.iter_mut().zip(&servers) {
        if server.is_placeholder() {
            *content = ServerContent::Placeholder;
        } else if server.state == ServerState::Removed && *content == ServerContent::Referenced {
            *content = ServerContent::Lost;
        }
    }
    let server_count = servers.iter().filter(|(_, server)| !server.is_placeholder()).count() as u32;
    let mut first_ids = BTreeMap::new();
    let domains = (0..=u16::MAX)
        .zip(&servers)
        .map(|(id, (_, server))| *first_ids.entry(&server.failure_domain).or_insert(id));
    let (domains, target_count) = (domains.collect(), targets.len() as u32);
    let mut summary =
        MembershipSummary { epoch, server_count, target_count, servers: contents, domains, rebuilt_targets };
    summary.truncate_lists();
    Ok(summary)
}

fn list_failed_targets(controller: &Controller) -> BTreeSet<TargetId> {
    let cluster = controller.cluster.read();
    cluster
        .targets
        .iter()
        .filter(|(_, target)| target.health == DiskHealth::Failed)
        .map(|(id, _)| *id)
        .collect()
}

pub async fn maintain_summary(controller: Arc<Controller>) {
    let mut summarized_version = None;
    loop {
        let failed_targets = list_failed_targets(&controller);
        let update = controller.read_state_in_background(move |view, counters| {
            // A replica is added with a new ID, and retired with a new epoch.
            let version = Some((counters.last_epoch, counters.last_replica, counters.membership_revision));
            let summary = (version != summarized_version)
                .then(|| build_summary(view, counters.last_epoch, &failed_targets));
            Ok((version, summary.transpose()?))
        });
        if let Some((version, Some(summary))) = log_failure("summarize the membership", update.await) {
            summarized_version = version;
            *controller.membership_summary.lock() = Some(summary);
        }
        controller.runtime.sleep(HEARTBEAT_INTERVAL).await;
    }
}
