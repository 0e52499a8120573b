//! Requests about servers, capacity and migrations.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::record::tables::DAMAGED_FILES;
use stripefs_controller_state::record::tables::{
    Counters, DRAIN_SIZES, FILES, MIGRATIONS, QUEUED_MIGRATIONS, RUNNING_MIGRATIONS, TargetCounts,
};
use stripefs_layout::MigrationId;
use stripefs_planning::cluster::Pool;
use stripefs_protocol::metadata::{
    Capacity, DamageState, DiskHealth, DrainProgress, GetMigrations, ListMigrations, MetadataError,
    MigrationPhase, MigrationReport, PoolCapacity, ServerState, ServerStatus, SetRevocation, SetServerState,
    TargetStatus, WaitReason,
};

use crate::Controller;
use crate::conditions::Condition;

const MAX_REQUESTED_MIGRATION_COUNT: usize = 100_000;
const MIGRATION_WAIT: Duration = Duration::from_secs(1);

impl Controller {
    /// Sums the pools that a file of `requested_pool` may use. Leaves `file_count` zero. The trash counts as free.
    pub fn get_capacity(&self, requested_pool: &Option<String>) -> Result<Capacity, MetadataError> {
        let cluster = self.cluster.read();
        let mut capacity = Capacity::default();
        let requested_pool = cluster.resolve_pool(requested_pool);
        let pools =
            cluster.pools.iter().filter(|(name, _)| requested_pool.is_none() || *name == requested_pool);
        for (name, pool @ Pool { space, coding, .. }) in pools {
            let (trash_bytes, headroom_bytes) = (cluster.get_trash_bytes(name), space.headroom_bytes);
            let available_bytes = coding
                .convert_free_bytes(space.get_available_bytes())
                .saturating_add(coding.convert_capacity(trash_bytes));
            capacity.total_bytes =
                capacity.total_bytes.saturating_add(pool.get_total_bytes().max(available_bytes));
            capacity.available_bytes = capacity.available_bytes.saturating_add(available_bytes);
            capacity.pools.push(PoolCapacity {
                pool: name.clone(),
                available_bytes,
                inline_available_bytes: space.get_available_bytes().saturating_add(trash_bytes)
                    / u64::from(coding.get_copy_count()),
                headroom_bytes,
                geometry: coding.geometry,
                copy_count: coding.get_copy_count(),
            });
        }
        Ok(capacity)
    }

    pub fn list_servers(&self) -> Result<Vec<ServerStatus>, MetadataError> {
        let now = self.runtime.get_boot_time();
        self.read_state(|view, counters| {
            let cluster = self.get_confirmed_cluster();
            let mut targets = BTreeMap::<_, Vec<_>>::new();
            let is_damage_in_trash =
                cluster.targets.values().any(|target| target.damage == DamageState::Unrepairable)
                    && !DAMAGED_FILES.scan_rows(view, &(), None, 1)?.is_empty()
                    && super::trash::scan_outside_trash(view, self.is_in_trash, DAMAGED_FILES, None, 1)?
                        .is_empty();
            for (&id, target) in &cluster.targets {
                let referenced_replica_count = TargetCounts::load(view, id)?.referenced_replica_count;
                if !target.record.is_lost || referenced_replica_count > 0 {
                    let health = if target.record.is_lost {
                        DiskHealth::Failed
                    } else if cluster.is_omitted(id) && !cluster.is_lost(id) {
                        DiskHealth::Stalled
                    } else {
                        target.health
                    };
                    let has_damage = health != DiskHealth::Failed
                        && (target.damage == DamageState::Damaged
                            || (target.damage == DamageState::Unrepairable && !is_damage_in_trash));
                    let status = TargetStatus {
                        id,
                        health,
                        slow_cause: target.speed.find_slow_cause().filter(|_| cluster.is_reachable(id)),
                        has_damage,
                        has_repairable_damage: has_damage && target.damage == DamageState::Damaged,
                        usage: target.usage,
                        referenced_replica_count,
                    };
                    targets.entry(target.record.server).or_default().push(status);
                }
            }
            let meters = self.drain_meters.lock();
            let servers = cluster.servers.iter().map(|(&id, server)| {
                let targets = targets.remove(&id).unwrap_or_default();
                let is_draining = server.record.state == ServerState::Draining
                    && targets.iter().any(|target| target.referenced_replica_count > 0);
                let drain_progress = match meters.get(&id).filter(|_| is_draining) {
                    _ if server.record.state != ServerState::Draining => None,
                    Some(meter) => meter.get_progress(),
                    None => DRAIN_SIZES.get_row(view, &id)?.map(|total_bytes| {
                        let stored_bytes = targets.iter().map(|target| target.usage.stored_bytes).sum();
                        let remaining_bytes = if is_draining { total_bytes.min(stored_bytes) } else { 0 };
                        DrainProgress { total_bytes, remaining_bytes, bytes_per_second: 0 }
                    }),
                };
                Ok(ServerStatus {
                    id,
                    name: server.record.name.clone(),
                    address: server.record.address,
                    failure_domain: server.record.failure_domain.clone(),
                    pool: server.record.pool.clone(),
                    state: server.record.state,
                    is_up: server.is_up,
                    targets,
                    omitted_targets: server.record.omitted_targets.clone(),
                    drain_blocker: if is_draining && counters.are_migrations_paused {
                        Some(WaitReason::AllPaused.to_string())
                    } else {
                        self.conditions.get_reason(&Condition::DrainBlocked(id), now).filter(|_| is_draining)
                    },
                    drain_progress,
                })
            });
            servers.collect()
        })
    }

    pub async fn set_server_state(&self, request: SetServerState) -> Result<(), MetadataError> {
        self.propose_command(&Command::SetServerState(request.clone())).await?;
        tracing::info!(servers = ?request.servers, state = ?request.state, "changed the state of storage servers");
        self.conditions.remove_drain_blockers();
        self.announce_topology_change();
        Ok(())
    }

    /// Fails with `Unavailable` while a lease on a replica of the failed target may last.
    pub async fn declare_target_lost(&self, target: stripefs_layout::TargetId) -> Result<(), MetadataError> {
        let registration = self.read_state(|_, _| {
            let cluster = self.cluster.read();
            Ok(match cluster.targets.get(&target) {
                None => Err(MetadataError::InvalidRequest(format!("no target has the ID {target}"))),
                Some(_) if cluster.is_omitted(target) || cluster.has_stopped_serving(target) => {
                    Ok(cluster.get_registration(target))
                }
                Some(state) if state.health == DiskHealth::Failed => {
                    Err(MetadataError::Unavailable(format!("the leases on target {target} have not ended")))
                }
                Some(_) => Err(MetadataError::InvalidRequest(format!(
                    "the server of target {target} may still serve it; only a target that has failed, or that its server \
                     has started without, can be declared lost"
                ))),
            })
        })??;
        self.propose_command(&Command::DeclareTargetLost { target, registration }).await?;
        tracing::warn!(%target, "declared a target lost");
        // Loads the new record into the cluster map.
        self.read_state(|_, _| Ok(()))?;
        self.announce_topology_change();
        Ok(())
    }

    pub async fn set_revocation(&self, request: SetRevocation) -> Result<(), MetadataError> {
        self.propose_command(&Command::SetRevocation(request)).await
    }

    pub async fn get_migrations(
        self: &Arc<Self>,
        request: &GetMigrations,
    ) -> Result<Vec<MigrationReport>, MetadataError> {
        let id_count = request.ids.len();
        if id_count > MAX_REQUESTED_MIGRATION_COUNT {
            let reason =
                format!("{id_count} migration IDs exceed the limit of {MAX_REQUESTED_MIGRATION_COUNT}");
            return Err(MetadataError::InvalidRequest(reason));
        }
        if let Some(&first) = request.ids.first().filter(|_| request.waits) {
            let wait = self.runtime.run_with_timeout(MIGRATION_WAIT, self.wait_for_migration(first));
            self.run_until_stopped(wait).await?.ok();
        }
        if request.ids.is_empty() {
            let limit = GetMigrations::MAX_LISTED_COUNT as u16;
            return self.list_migrations(ListMigrations { offset: 0, limit }).await;
        }
        let ids = request.ids.clone();
        self.build_migration_reports(move |_| Ok(ids)).await
    }

    pub async fn list_migrations(
        self: &Arc<Self>,
        request: ListMigrations,
    ) -> Result<Vec<MigrationReport>, MetadataError> {
        let (offset, end) = (request.offset as usize, request.offset as usize + usize::from(request.limit));
        let list_ids = move |view: &dyn View| {
            let running = RUNNING_MIGRATIONS.scan_rows(view, &(), None, end)?;
            let queued = QUEUED_MIGRATIONS.scan_rows(view, &(), None, end - running.len())?;
            let ids = running.into_iter().map(|(id, _)| id).chain(queued.into_iter().map(|((_, id), _)| id));
            Ok(ids.skip(offset).collect())
        };
        self.build_migration_reports(list_ids).await
    }

    async fn build_migration_reports(
        self: &Arc<Self>,
        list_ids: impl FnOnce(&dyn View) -> Result<Vec<MigrationId>, StoreError> + Send + 'static,
    ) -> Result<Vec<MigrationReport>, MetadataError> {
        let controller = self.clone();
        let reports = self.read_state_in_background(move |view, counters| {
            list_ids(view)?
                .into_iter()
                .map(|id| controller.build_migration_report(view, &counters, id))
                .collect()
        });
        Vec::into_iter(reports.await?).collect()
    }

    async fn wait_for_migration(&self, id: MigrationId) {
        loop {
            let signal = self.migration_end.notified();
            match self.read_state(|view, _| MIGRATIONS.get_row(view, &id)) {
                Ok(Some(record)) if !record.phase.has_ended() => signal.await,
                _ => return,
            }
        }
    }

    fn build_migration_report(
        &self,
        view: &dyn View,
        counters: &Counters,
        id: MigrationId,
    ) -> Result<Result<MigrationReport, MetadataError>, StoreError> {
        let Some(record) = MIGRATIONS.get_row(view, &id)? else {
            return Ok(Err(MetadataError::UnknownMigration(id)));
        };
        let wait_reason = self.find_wait_reason(view, counters, id, &record)?;
        let (copied_bytes, total_bytes, time_left) = match record.phase {
            MigrationPhase::Copying if record.intent.get_archive_job().is_some() => {
                let total_bytes = FILES.get_row(view, &record.file)?.map_or(0, |file| file.stored_bytes);
                (record.moved_bytes, total_bytes.max(record.moved_bytes), None)
            }
            MigrationPhase::Copying
            | MigrationPhase::Mirroring
            | MigrationPhase::Filling
            | MigrationPhase::Reverting { .. } => {
                let meter = self.mailboxes.lock().get(&record.file).map(|mailbox| match record.phase {
                    MigrationPhase::Filling => {
                        let status = mailbox.status.lock();
                        status
                            .recode_progress
                            .filter(|(recode, _)| *recode == id)
                            .map_or(status.fill_progress, |(_, meter)| meter)
                    }
                    _ => mailbox.status.lock().migration_progress,
                });
                let meter = meter.unwrap_or_default();
                (
                    meter.copied_bytes,
                    meter.total_bytes.max(record.moved_bytes),
                    meter.estimate_time_left().filter(|_| wait_reason.is_none()),
                )
            }
            _ => (record.moved_bytes, record.moved_bytes, None),
        };
        Ok(Ok(MigrationReport {
            id,
            file: record.file,
            priority: record.intent.get_priority(),
            cause: record.intent.get_cause(),
            phase: record.phase,
            copied_bytes,
            total_bytes,
            old_generation: record.old_generation,
            new_generation: record.new_generation,
            swap_time: record.swap_time,
            end_time: record.end_time,
            wait_reason,
            archive_action: record.intent.get_archive_job().map(|job| job.get_action()),
            time_left,
        }))
    }

    /// Aborts a migration unless its swap has won, and returns the outcome.
    pub async fn cancel_migration(
        self: &Arc<Self>,
        id: MigrationId,
    ) -> Result<MigrationReport, MetadataError> {
        self.propose_command(&Command::CancelMigration { id, now: self.runtime.get_wall_time() }).await?;
        let report = self.read_state(|view, counters| self.build_migration_report(view, &counters, id))??;
        self.notify_file_changed(report.file);
        self.migration_end.notify_waiters();
        Ok(report)
    }
}
