//! The checks that follow a target's registration.

use std::collections::BTreeSet;
use std::sync::Arc;

use stripefs_consensus::View;
use stripefs_controller_state::command::Command;
use stripefs_controller_state::record::tables::{PENDING_FILES, TARGET_REPLICAS};
use stripefs_controller_state::record::{FileRecord, TargetCheck};
use stripefs_layout::{FileId, ServerId, TargetId};
use stripefs_planning::cluster::ClusterMap;
use stripefs_planning::shards::{find_restart_reason, list_needed_targets, shares_domain};
use stripefs_planning::trust::{awaits_comparison, find_domain_conflict};
use stripefs_protocol::metadata::MetadataError;
use stripefs_protocol::storage::FindOutdatedReplicas;
use stripefs_rpc::Lane;

use super::PAGE_SIZE;
use super::scan::Scanner;
use crate::Controller;

/// Starts the reconciler of each file that fails `check`, and ends the check once there is none.
pub async fn run_target_check(
    controller: &Arc<Controller>,
    target: TargetId,
    check: TargetCheck,
) -> Result<(), MetadataError> {
    let registration = controller.cluster.read().get_registration(target);
    let fails_check = |cluster: &ClusterMap, record: &FileRecord, target, check| {
        let fails_for_shard = record.list_live_shards().any(|(group, shard)| match check {
            TargetCheck::Restart | TargetCheck::Generations => {
                find_restart_reason(cluster, group, shard).is_some()
            }
            TargetCheck::FailureDomain => {
                list_needed_targets(shard).any(|needed| needed == target)
                    && shares_domain(cluster, group, shard)
            }
        });
        fails_for_shard
            || record.objects.iter().any(|object| match check {
                TargetCheck::Restart | TargetCheck::Generations => awaits_comparison(cluster, object, target),
                TargetCheck::FailureDomain => {
                    object.list_copies().any(|copy| copy.target == target)
                        && find_domain_conflict(cluster, object).is_some()
                }
            })
    };
    let reader = controller.clone();
    let select_file = move |view: &dyn View, file: FileId| {
        let record = reader.find_usable_record(view, file)?;
        Ok(record.filter(|record| fails_check(&reader.cluster.read(), record, target, check)).map(|_| file))
    };
    let scanner = Scanner::new(controller.clone());
    let file_count = match check {
        // The other files are immutable, and a copy proves by its generation that it has all of their changes.
        TargetCheck::Restart => {
            scanner
                .visit_files(PENDING_FILES, (), &mut None, move |view, file, ()| select_file(view, *file))
                .await?
        }
        TargetCheck::Generations => visit_outdated_files(controller, &scanner, target).await?,
        TargetCheck::FailureDomain => {
            let mut cursor = None;
            let scan = scanner.visit_files(TARGET_REPLICAS, target, &mut cursor, move |view, key, ()| {
                select_file(view, key.1.0)
            });
            let file_count = scan.await?;
            controller.domain_conflicts.lock().insert(target, file_count);
            file_count
        }
    };
    if file_count == 0 {
        controller.propose_command(&Command::FinishTargetCheck { target, registration, check }).await?;
        controller.announce_topology_change();
    }
    Ok(())
}

/// Visits the files whose replica on `target` counts as complete, but lacks a change. Returns their count.
async fn visit_outdated_files(
    controller: &Arc<Controller>,
    scanner: &Scanner,
    target: TargetId,
) -> Result<u64, MetadataError> {
    let (mut cursor, mut file_count) = (None, 0);
    while !controller.cluster.read().is_lost(target) {
        let reader = controller.clone();
        let page = controller.read_state_in_background(move |view, _| {
            let rows = TARGET_REPLICAS.scan_rows(view, &target, cursor.as_ref(), PAGE_SIZE)?;
            let mut candidates = Vec::new();
            for &((_, (file, replica)), ()) in &rows {
                let Some(record) = reader.find_usable_record(view, file)? else { continue };
                let is_unproven = record.objects.iter().any(|object| {
                    object.list_members().any(|member| member.id == replica && member.is_complete)
                        && awaits_comparison(&reader.cluster.read(), object, target)
                });
                candidates.extend(is_unproven.then_some((file, (replica, record.generation))));
            }
            Ok((candidates, rows.get(PAGE_SIZE - 1).map(|(key, ())| *key)))
        });
        let (candidates, next_cursor) = page.await?;
        if !candidates.is_empty() {
            let address = controller.cluster.read().get_server(target).record.address;
            let replicas = candidates.iter().map(|(_, replica)| *replica).collect();
            let reply =
                controller.call_storage(address, Lane::Background, FindOutdatedReplicas { target, replicas });
            let outdated = reply.await.map_err(|error| MetadataError::Unavailable(error.to_string()))?;
            for (file, (replica, _)) in candidates {
                if outdated.contains(&replica) {
                    scanner.visit_file(file).await;
                    file_count += 1;
                }
            }
        }
        cursor = next_cursor;
        if cursor.is_none() {
            break;
        }
    }
    Ok(file_count)
}

impl Controller {
    pub(crate) fn has_pending_domain_check(&self) -> bool {
        let cluster = self.cluster.read();
        cluster.targets.values().any(|target| target.lineage.needs_check(TargetCheck::FailureDomain))
    }

    pub(crate) fn list_shared_domain_servers(&self) -> Vec<ServerId> {
        let (cluster, conflicts) = (self.cluster.read(), self.domain_conflicts.lock());
        let targets = conflicts.iter().filter(|(_, file_count)| **file_count > 0);
        let servers: BTreeSet<_> = targets.map(|(target, _)| cluster.get_server_id(*target)).collect();
        servers.into_iter().collect()
    }
}
