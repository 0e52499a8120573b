//! Requests that pause migrations, rebalance, change and verify copies, and check servers before a stop.

use std::collections::BTreeSet;
use std::sync::Arc;

use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::pause::find_pause;
use stripefs_controller_state::command::rebalance::{RebalanceChange, load_status};
use stripefs_controller_state::record::rebalance::Quotas;
use stripefs_controller_state::record::tables::{Counters, FILES, TARGET_REPLICAS};
use stripefs_controller_state::record::{FileRecord, MigrationKind, MigrationRecord, ObjectRecord, Replica};
use stripefs_layout::{MigrationId, Placement, ReplicaId, TargetId};
use stripefs_planning::availability::is_offline;
use stripefs_planning::balance::plan_balance;
use stripefs_planning::cluster::ClusterMap;
use stripefs_planning::failover::list_unfenced_write_sets;
use stripefs_planning::object_sizes::ObjectSizes;
use stripefs_planning::placement::Candidates;
use stripefs_planning::trust::{awaits_comparison, can_fence_write_set};
use stripefs_protocol::metadata::*;
use stripefs_protocol::storage::CompareReplicas;
use stripefs_rpc::Lane;

use super::consistency::KnownDamage;
use crate::Controller;

const STOP_CHECK_PAGE_SIZE: usize = 4096;

impl Controller {
    /// Counts a client's request to the metadata service. Migrations begin more slowly while there are any.
    pub fn count_client_request(&self) {
        self.pacer.count_client_request();
    }

    /// Precedes the command that queues a migration, so that a burst of those delays no client's commands.
    pub async fn wait_for_queueing(&self) {
        self.pacer.wait_for_queueing(&self.runtime).await;
    }

    /// Call after [`crate::pause_migrations`] has committed.
    pub fn notify_pause_changed(&self) {
        self.drain_blockers.lock().clear();
        self.cluster.write().has_unannounced_change = true;
        self.announce_topology_change();
    }

    /// Running migrations find the budget in their next round of measurements.
    pub async fn set_slowdown_budget(&self, request: SetSlowdownBudget) -> Result<(), MetadataError> {
        self.propose_command(&Command::SetSlowdownBudget(request)).await
    }

    pub(super) fn find_wait_reason(
        &self,
        view: &dyn View,
        counters: &Counters,
        id: MigrationId,
        report: &MigrationRecord,
    ) -> Result<Option<WaitReason>, StoreError> {
        let get_published = || {
            let mailbox = self.mailboxes.lock().get(&report.file)?.clone();
            match report.intent.kind {
                MigrationKind::Job(_) => mailbox.job_wait_reason.lock().clone(),
                MigrationKind::Restore => mailbox.restore_wait_reason.lock().clone(),
                _ => mailbox.wait_reason.lock().clone(),
            }
        };
        let pause = find_pause(&report.intent, counters.are_migrations_paused);
        Ok(match report.phase {
            MigrationPhase::Queued | MigrationPhase::Copying | MigrationPhase::Filling if pause.is_some() => {
                pause
            }
            MigrationPhase::Queued => {
                let first = FILES.get_row(view, &report.file)?.and_then(|record| {
                    record
                        .get_fill()
                        .or(record.migration.as_ref())
                        .filter(|_| report.intent.get_archive_job().is_none())
                        .map(|running| running.id)
                        .or(record.queued_migrations.first().copied())
                });
                let earlier = first.filter(|&first| first != id).map(WaitReason::EarlierMigration);
                earlier.or_else(get_published).or(Some(WaitReason::Queue))
            }
            _ if report.phase.has_ended() => None,
            _ => get_published(),
        })
    }

    pub fn plan_rebalance(&self, request: &PlanRebalance) -> Result<Vec<TargetPlan>, MetadataError> {
        let cluster = self.cluster.read();
        if let Some(pool) = &request.pool
            && !cluster.servers.values().any(|server| server.record.pool == request.pool)
        {
            return Err(MetadataError::InvalidRequest(format!("no storage server is in pool {pool:?}")));
        }
        Ok(plan_balance(&cluster, request))
    }

    pub fn get_rebalance(&self) -> Result<RebalanceStatus, MetadataError> {
        self.read_state(|view, _| load_status(view))
    }

    pub async fn start_rebalance(&self, request: &PlanRebalance) -> Result<RebalanceStatus, MetadataError> {
        let previous_number = self.get_rebalance()?.number;
        let quotas = Quotas::new(&self.plan_rebalance(request)?);
        self.change_rebalance(RebalanceChange::Start { previous_number, quotas, is_automatic: false })
            .await?;
        self.get_rebalance()
    }

    pub async fn cancel_rebalance(&self, number: u64) -> Result<RebalanceStatus, MetadataError> {
        self.change_rebalance(RebalanceChange::Cancel { number }).await?;
        self.get_rebalance()
    }

    /// Returns `None` if the replica is the primary, or no longer a member.
    pub async fn verify_replica(&self, request: VerifyReplica) -> Result<Option<Comparison>, MetadataError> {
        let record = self.load_file(request.file)?;
        let call = record.find_object(request.object).and_then(|object| {
            let (cluster, other) = (
                self.cluster.read(),
                object.list_members().skip(1).find(|member| member.id == request.replica)?,
            );
            let (local, remote) = (cluster.get_location(object.get_primary()), cluster.get_location(other));
            Some(CompareReplicas { local, remote, offset: request.offset })
        });
        let Some(call) = call else { return Ok(None) };
        let result = self.call_storage(call.local.address, Lane::Control, call).await;
        result.map(Some).map_err(|error| MetadataError::Unavailable(error.to_string()))
    }

    pub async fn check_server_stop(
        self: &Arc<Self>,
        request: CheckServerStop,
    ) -> Result<StopCheck, MetadataError> {
        let stopped: BTreeSet<_> = {
            let cluster = self.cluster.read();
            if let Some(&unknown) =
                request.servers.iter().find(|&server| !cluster.servers.contains_key(server))
            {
                return Err(MetadataError::UnknownServer(unknown));
            }
            let targets = cluster.targets.keys().copied();
            targets.filter(|&target| request.servers.contains(&cluster.get_server_id(target))).collect()
        };
        self.wait_for_discovery().await;
        let (controller, damage) = (self.clone(), self.collect_known_damage().await);
        self.read_state_in_background(move |view, _| {
            let cluster = controller.get_confirmed_cluster();
            let after = request.after.map(|(target, file)| (target, (file, ReplicaId(u64::MAX))));
            let mut check = StopCheck::default();
            for target in stopped.range(after.map_or(TargetId(0), |key| key.0)..) {
                let after = after.filter(|key| key.0 == *target);
                for ((_, (file, _)), ()) in
                    TARGET_REPLICAS.scan_rows(view, target, after.as_ref(), STOP_CHECK_PAGE_SIZE)?
                {
                    if check.next.replace((*target, file)) != Some((*target, file))
                        && let Some(record) = FILES.get_row(view, &file)?
                    {
                        let min_copies = controller.options.min_copies;
                        let blocker = find_stop_blocker(&cluster, &record, &stopped, &damage, min_copies);
                        check.blockers.extend(blocker.map(|blocker| (file, blocker)));
                    }
                }
                if check.next.is_some() {
                    break;
                }
            }
            Ok(check)
        })
        .await
    }
}

pub(crate) fn find_stop_blocker(
    cluster: &ClusterMap,
    record: &FileRecord,
    stopped: &BTreeSet<TargetId>,
    damage: &KnownDamage,
    min_copies: u8,
) -> Option<StopBlocker> {
    let survives =
        |replica: &Replica| !stopped.contains(&replica.target) && cluster.is_available(replica.target);
    let can_fail_over = |object: &ObjectRecord| {
        // Bytes that have no intact copy anywhere keep every copy damaged, and no stop makes that worse.
        let is_intact = |member: &Replica| {
            !damage.may_include(member.target, member.id) || !object.damaged_ranges.is_empty()
        };
        let may_be_outdated = |member: &Replica| {
            is_offline(cluster, member.target) && awaits_comparison(cluster, object, member.target)
        };
        object
            .list_members()
            .filter(|member| !may_be_outdated(member))
            .any(|member| survives(member) && cluster.is_complete(object, member) && is_intact(member))
            && list_unfenced_write_sets(cluster, object)
                .all(|write_set| can_fence_write_set(cluster, record, object, write_set, survives))
    };
    let mut affected = record
        .objects
        .iter()
        .filter(|object| object.replicas.iter().any(|replica| stopped.contains(&replica.target)));
    if !affected.all(can_fail_over) {
        return Some(StopBlocker::LastCopy);
    }
    let placement = Placement { pool: record.get_placement().pool, ..Placement::default() };
    let candidates = Candidates::new(cluster, &placement, 0, true);
    let spare = candidates.list_targets(0).filter(|target| !stopped.contains(target));
    let spare: Vec<_> = spare.collect();
    let domains: BTreeSet<_> = spare.iter().map(|&target| cluster.get_domain(target)).collect();
    if domains.len() < min_copies.into() {
        return Some(StopBlocker::TooFewDomains);
    }
    (!can_replace_members(cluster, record, stopped, &spare, min_copies)).then_some(StopBlocker::NoSpace)
}

/// Returns whether `spare` has room for all data of the `stopped` targets, and for each replacement that the writes of
/// `record` need.
fn can_replace_members(
    cluster: &ClusterMap,
    record: &FileRecord,
    stopped: &BTreeSet<TargetId>,
    spare: &[TargetId],
    min_copies: u8,
) -> bool {
    let pool = record.get_placement().pool;
    let in_pool =
        stopped.iter().filter(|&&target| pool.is_none() || pool == cluster.get_server(target).record.pool);
    let stopped_bytes =
        in_pool.map(|&target| cluster.get_space(target).usage.stored_bytes).fold(0, u64::saturating_add);
    let spare_bytes = spare.iter().map(|&target| cluster.get_space(target).get_unreserved_bytes());
    let has_total_room = stopped_bytes <= spare_bytes.fold(0, u64::saturating_add);
    record.objects.iter().all(|object| {
        let (leaving, staying): (Vec<&Replica>, _) =
            object.list_copies().partition(|copy| stopped.contains(&copy.target));
        let Some(source) = leaving.first().filter(|_| staying.len() < min_copies.into()) else { return true };
        let mut required_bytes = ObjectSizes::default().get_required_bytes(record, object);
        if !record.is_immutable() {
            // The record has no current size, so the mean of the target's replicas stands in for it.
            let usage = cluster.get_space(source.target).usage;
            required_bytes = required_bytes.max(usage.stored_bytes / usage.replica_count.max(1));
        }
        has_total_room
            && spare.iter().any(|&target| {
                staying.iter().all(|copy| cluster.get_domain(copy.target) != cluster.get_domain(target))
                    && cluster.get_space(target).has_room(required_bytes)
            })
    })
}
