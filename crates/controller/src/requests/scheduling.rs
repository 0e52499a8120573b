//! Requests that pause migrations, rebalance, and change and verify copies.

use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::pause::find_pause;
use stripefs_controller_state::command::rebalance::{RebalanceChange, load_status};
use stripefs_controller_state::record::rebalance::Quotas;
use stripefs_controller_state::record::tables::{Counters, FILES};
use stripefs_controller_state::record::{MigrationKind, MigrationRecord};
use stripefs_layout::MigrationId;
use stripefs_planning::balance::plan_balance;
use stripefs_protocol::metadata::*;
use stripefs_protocol::storage::CompareReplicas;
use stripefs_rpc::Lane;

use crate::Controller;
use crate::reconciler::WorkKind;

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
        self.conditions.remove_drain_blockers();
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
            let kind = match report.intent.kind {
                MigrationKind::Job(_) => WorkKind::Job,
                MigrationKind::Restore | MigrationKind::Import => WorkKind::Restore,
                _ => WorkKind::Migration,
            };
            let reasons = &mailbox.status.lock().wait_reasons;
            let is_repack = matches!(report.intent.kind, MigrationKind::Repack { .. });
            reasons.get(&WorkKind::Recode).filter(|_| is_repack).or(reasons.get(&kind)).cloned()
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
                        .or(record.get_recode())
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
}
