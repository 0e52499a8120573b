//! Summarizes which servers exist and hold data. Each disk stores that for a restore of the metadata.

use std::sync::Arc;

use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::record::tables::{SERVERS, TARGETS, TargetCounts};
use stripefs_layout::Epoch;
use stripefs_protocol::inventory::{MembershipSummary, ServerContent};
use stripefs_protocol::metadata::ServerState;
use stripefs_protocol::timing::HEARTBEAT_INTERVAL;

use super::log_failure;
use crate::Controller;

fn build_summary(view: &dyn View, epoch: Epoch) -> Result<MembershipSummary, StoreError> {
    let servers = SERVERS.scan_rows(view, &(), None, usize::MAX)?;
    let targets = TARGETS.scan_rows(view, &(), None, usize::MAX)?;
    let mut contents = vec![ServerContent::Empty; servers.len().min(MembershipSummary::MAX_SERVER_COUNT)];
    for (id, target) in &targets {
        let content = if target.is_lost { ServerContent::Lost } else { ServerContent::Referenced };
        if let Some(known) = contents.get_mut(target.server.0 as usize).filter(|known| **known < content)
            && TargetCounts::load(view, *id)?.referenced_replica_count > 0
        {
            *known = content;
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
    Ok(MembershipSummary { epoch, server_count, target_count: targets.len() as u32, servers: contents })
}

pub async fn maintain_summary(controller: Arc<Controller>) {
    let mut summarized_version = None;
    loop {
        let update = controller.read_state_in_background(move |view, counters| {
            // A replica is added with a new ID, and retired with a new epoch.
            let version = Some((counters.last_epoch, counters.last_replica, counters.membership_revision));
            let summary = (version != summarized_version).then(|| build_summary(view, counters.last_epoch));
            Ok((version, summary.transpose()?))
        });
        if let Some((version, Some(summary))) = log_failure("summarize the membership", update.await) {
            summarized_version = version;
            *controller.membership_summary.lock() = Some(summary);
        }
        controller.runtime.sleep(HEARTBEAT_INTERVAL).await;
    }
}
