//! Summarizes which servers exist and hold data. Each disk stores that for a restore of the metadata.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::record::tables::{SERVERS, TARGET_COUNTS, TARGETS};
use stripefs_controller_state::record::{ServerRecord, TargetRecord};
use stripefs_layout::{Epoch, ServerId, TargetId};
use stripefs_protocol::inventory::{MembershipSummary, ServerContent};
use stripefs_protocol::metadata::{DiskHealth, ServerState};
use stripefs_protocol::timing::HEARTBEAT_INTERVAL;

use super::log_failure;
use crate::Controller;

/// The rows of one `membership_revision`, apart from what heartbeats change.
struct Membership {
    revision: u64,
    servers: Vec<(ServerId, ServerRecord)>,
    targets: Vec<(TargetId, TargetRecord)>,
}

impl Membership {
    fn load(view: &dyn View, revision: u64) -> Result<Self, StoreError> {
        let servers = SERVERS.scan_rows(view, &(), None, usize::MAX)?;
        Ok(Self { revision, servers, targets: TARGETS.scan_rows(view, &(), None, usize::MAX)? })
    }
}

fn build_summary(
    view: &dyn View,
    Membership { servers, targets, .. }: &Membership,
    epoch: Epoch,
    failed_targets: &BTreeSet<TargetId>,
) -> Result<MembershipSummary, StoreError> {
    let counts = TARGET_COUNTS.scan_rows(view, &(), None, usize::MAX)?.into_iter();
    let used_targets = counts.filter(|(_, counts)| counts.referenced_replica_count > 0).map(|(id, _)| id);
    let used_targets = Vec::from_iter(used_targets);
    let mut contents = vec![ServerContent::Empty; servers.len().min(MembershipSummary::MAX_SERVER_COUNT)];
    let mut rebuilt_targets = vec![0; targets.len().div_ceil(8)];
    for (index, (id, target)) in targets.iter().enumerate() {
        let server_index = target.server.0 as usize;
        if servers.get(server_index).is_some_and(|(_, server)| server.is_placeholder()) {
            // It has never had data.
            rebuilt_targets[index / 8] |= 1 << (index % 8);
        } else if used_targets.binary_search(id).is_err() {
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
    for (content, (_, server)) in contents.iter_mut().zip(servers) {
        if server.is_placeholder() {
            *content = ServerContent::Placeholder;
        } else if server.state == ServerState::Removed && *content == ServerContent::Referenced {
            *content = ServerContent::Lost;
        }
    }
    let server_count = servers.iter().filter(|(_, server)| !server.is_placeholder()).count() as u32;
    let mut first_ids = BTreeMap::new();
    let domains = (0..=u16::MAX)
        .zip(servers)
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
    let (mut summarized_version, mut membership) = (None, None::<Membership>);
    loop {
        let (failed_targets, known) = (list_failed_targets(&controller), membership.take());
        let update = controller.read_state_in_background(move |view, counters| {
            // A replica is added with a new ID, and retired with a new epoch.
            let version = Some((counters.last_epoch, counters.last_replica, counters.membership_revision));
            let membership = match known.filter(|known| known.revision == counters.membership_revision) {
                Some(known) => known,
                None => Membership::load(view, counters.membership_revision)?,
            };
            let summary = (version != summarized_version)
                .then(|| build_summary(view, &membership, counters.last_epoch, &failed_targets));
            Ok((version, summary.transpose()?, membership))
        });
        if let Some((version, summary, loaded)) = log_failure("summarize the membership", update.await) {
            (summarized_version, membership) = (version, Some(loaded));
            if summary.is_some() {
                *controller.membership_summary.lock() = summary;
            }
        }
        controller.runtime.sleep(HEARTBEAT_INTERVAL).await;
    }
}
