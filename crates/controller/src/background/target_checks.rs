//! The checks that follow a target's registration.

use std::collections::BTreeSet;
use std::sync::Arc;

use stripefs_consensus::View;
use stripefs_controller_state::command::Command;
use stripefs_controller_state::record::tables::{FILES, PENDING_FILES, TARGET_REPLICAS};
use stripefs_controller_state::record::{FileRecord, TargetCheck};
use stripefs_layout::{FileId, ServerId, TargetId};
use stripefs_planning::cluster::ClusterMap;
use stripefs_planning::trust::{awaits_comparison, find_domain_conflict};
use stripefs_protocol::metadata::MetadataError;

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
        record.objects.iter().any(|object| match check {
            TargetCheck::Restart => awaits_comparison(cluster, object, target),
            TargetCheck::FailureDomain => {
                object.list_copies().any(|copy| copy.target == target)
                    && find_domain_conflict(cluster, object).is_some()
            }
        })
    };
    let reader = controller.clone();
    let select_file = move |view: &dyn View, file: FileId| {
        let record = FILES.get_row(view, &file)?;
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

impl Controller {
    pub(crate) fn list_shared_domain_servers(&self) -> Vec<ServerId> {
        let (cluster, conflicts) = (self.cluster.read(), self.domain_conflicts.lock());
        let targets = conflicts.iter().filter(|(_, file_count)| **file_count > 0);
        let servers: BTreeSet<_> = targets.map(|(target, _)| cluster.get_server_id(*target)).collect();
        servers.into_iter().collect()
    }
}
