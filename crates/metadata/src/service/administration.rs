//! Answers the requests of administrators, each after a confirmation of the term.

use std::time::SystemTime;

use stripefs_consensus::View;
use stripefs_layout::MigrationId;
use stripefs_protocol::Frame;
use stripefs_protocol::backup::{ReadBackupPart, RecordExistingBackups, StoreBackup};
use stripefs_protocol::import::{
    BeginImport, ListImports, PublishImport, PublishRestoredImport, RemoveImport, UpdateImport,
    UpdateImportEntries,
};
use stripefs_protocol::metadata::*;
use stripefs_protocol::verification::{ListSharedSlices, ListTargetReports, ReportTargets, VerifyCodewords};

use super::Leader;
use super::dispatch::encode_response;
use super::pending_work::find_pending_work;
use crate::failure::Result;
use crate::namespace;
use crate::namespace::imports::list_imports;
use crate::state::tables::get_counters;
use crate::state::{Change, job_limits};

impl Leader {
    pub async fn answer_administration_request(&self, request: AdministrationRequest) -> Result<Frame> {
        use AdministrationRequest as Request;
        let controller = &self.controller;
        self.confirm_term().await?;
        Ok(match request {
            Request::GetStatus(_) => encode_response::<GetStatus>(self.get_status().await?),
            Request::FindPendingWork(_) => {
                encode_response::<FindPendingWork>(self.read_applied_state(find_pending_work).await?)
            }
            Request::ListUnreadableFiles(request) => {
                encode_response::<ListUnreadableFiles>(controller.list_unreadable_files(request).await?)
            }
            Request::SetJobLimits(request) => {
                encode_response::<SetJobLimits>(self.commit_change(Change::SetJobLimits(request)).await?)
            }
            Request::ListJobLimits(_) => {
                encode_response::<ListJobLimits>(self.read_applied_state(job_limits::list_limits).await?)
            }
            Request::AddPolicy(request) => {
                encode_response::<AddPolicy>(self.change_policies(Change::AddPolicy(request.into())).await?)
            }
            Request::RemovePolicy(request) => {
                encode_response::<RemovePolicy>(self.change_policies(Change::RemovePolicy(request)).await?)
            }
            Request::RunPolicy(request) => {
                encode_response::<RunPolicy>(self.commit_change(Change::RunPolicy(request)).await?)
            }
            Request::ListPolicies(_) => encode_response::<ListPolicies>(self.list_policies().await?),
            Request::PreviewPolicy(request) => {
                encode_response::<PreviewPolicy>(self.preview_policy(request).await?)
            }
            Request::SetQuota(request) => encode_response::<SetQuota>(self.set_quota(request).await?),
            Request::ListQuotas(ListQuotas { subject }) => {
                encode_response::<ListQuotas>(self.report_quotas(subject.map(|subject| vec![subject])).await?)
            }
            Request::GetPaths(GetPaths { files }) => {
                let read = move |view: &dyn View| {
                    files
                        .iter()
                        .map(|&file| namespace::get_path_suffix(view, file, GetPaths::LENGTH_LIMIT))
                        .collect()
                };
                encode_response::<GetPaths>(self.read_applied_state(read).await?)
            }
            Request::StartMigration(request) => {
                encode_response::<StartMigration>(self.start_migration(request).await?)
            }
            Request::GetMigrations(request) => {
                encode_response::<GetMigrations>(controller.get_migrations(&request).await?)
            }
            Request::GetLayoutLocks(GetLayoutLocks { file }) => {
                let (now, wall_time) =
                    (self.runtime.get_boot_time(), SystemTime::from(self.runtime.get_wall_time()));
                let convert_time = |time| (wall_time - (now - time)).into();
                encode_response::<GetLayoutLocks>(
                    self.with_sessions(|table| table.locks.summarize_locks(file, convert_time)),
                )
            }
            Request::CancelMigration(request) => {
                encode_response::<CancelMigration>(controller.cancel_migration(request.id).await?)
            }
            Request::PauseMigrations(request) => {
                self.commit_change::<()>(Change::PauseMigrations(request)).await?;
                controller.notify_pause_changed();
                encode_response::<PauseMigrations>(())
            }
            Request::PlanRebalance(request) => {
                encode_response::<PlanRebalance>(controller.plan_rebalance(&request)?)
            }
            Request::StartRebalance(request) => {
                encode_response::<StartRebalance>(controller.start_rebalance(&request.0).await?)
            }
            Request::GetRebalance(_) => encode_response::<GetRebalance>(controller.get_rebalance()?),
            Request::CancelRebalance(request) => {
                encode_response::<CancelRebalance>(controller.cancel_rebalance(request.number).await?)
            }
            Request::SetCopyCount(request) => {
                let (file, copy_count) = (request.file, request.copy_count);
                let commit = self.commit_change(Change::SetCopyCount(request));
                controller.admit_copy_count(file, copy_count, commit).await?;
                controller.notify_file_changed(file);
                encode_response::<SetCopyCount>(())
            }
            Request::VerifyReplica(request) => {
                encode_response::<VerifyReplica>(controller.verify_replica(request).await?)
            }
            Request::ListSharedSlices(request) => {
                encode_response::<ListSharedSlices>(controller.list_shared_slices(request, None).await?)
            }
            Request::ListTargetReports(_) => encode_response::<ListTargetReports>(self.list_target_reports()),
            Request::VerifyCodewords(request) => {
                encode_response::<VerifyCodewords>(controller.verify_codewords(request).await?)
            }
            Request::CheckServerStop(request) => {
                encode_response::<CheckServerStop>(controller.check_server_stop(request).await?)
            }
            Request::ListReferringPrimaries(request) => {
                encode_response::<ListReferringPrimaries>(controller.list_referring_primaries(request).await?)
            }
            Request::GetRestoreRetention(_) => encode_response::<GetRestoreRetention>(
                self.read_applied_state(|view| Ok(stripefs_controller_state::restore::get_retention(view)?))
                    .await?,
            ),
            Request::EndRestoreRetention(_) => {
                encode_response::<EndRestoreRetention>(controller.end_restore_retention().await?)
            }
            Request::CheckTarget(request) => {
                encode_response::<CheckTarget>(controller.check_target(request).await?)
            }
            Request::SetSlowdownBudget(request) => {
                encode_response::<SetSlowdownBudget>(controller.set_slowdown_budget(request).await?)
            }
            Request::DeclareTargetLost(request) => {
                encode_response::<DeclareTargetLost>(controller.declare_target_lost(request.target).await?)
            }
            Request::SetServerState(request) => {
                encode_response::<SetServerState>(controller.set_server_state(request).await?)
            }
            Request::StartArchiveAction(request) => {
                controller.check_default_tier()?;
                let file = request.file;
                let migration = self.commit_change(Change::StartArchiveAction(request)).await?;
                controller.notify_file_changed(file);
                encode_response::<StartArchiveAction>(migration)
            }
            Request::GetActivity(request) => encode_response::<GetActivity>(self.get_activity(request).await),
            Request::GetSlowCalls(GetSlowCalls { limit }) => encode_response::<GetSlowCalls>(
                self.reports.lock().list_slow_calls(limit.into(), self.runtime.get_boot_time()),
            ),
            Request::ListNodes(_) => {
                encode_response::<ListNodes>(self.reports.lock().list_nodes(self.runtime.get_boot_time()))
            }
            Request::ListClients(request) => {
                encode_response::<ListClients>(self.list_clients(request).await?)
            }
            Request::ListLocks(request) => encode_response::<ListLocks>(self.list_locks(request).await?),
            Request::EvictSession(request) => {
                encode_response::<EvictSession>(self.evict_session(request).await?)
            }
            Request::ListMigrations(request) => {
                encode_response::<ListMigrations>(controller.list_migrations(request).await?)
            }
            Request::ConfigureTier(request) => {
                encode_response::<ConfigureTier>(controller.configure_tier(request).await?)
            }
            Request::ReadBackupPart(request) => {
                encode_response::<ReadBackupPart>(self.read_backup_part(request).await?)
            }
            Request::StoreBackup(request) => {
                encode_response::<StoreBackup>(controller.store_backup(request.0).await?)
            }
            Request::RecordExistingBackups(request) => {
                encode_response::<RecordExistingBackups>(self.record_existing_backups(request).await?)
            }
            Request::SetRevocation(request) => {
                encode_response::<SetRevocation>(self.set_revocation(request).await?)
            }
            Request::ListRevokedNames(_) | Request::ListAppliedRevocations(_) => {
                encode_response::<ListRevokedNames>(
                    self.read_applied_state(|view| Ok(stripefs_controller_state::list_revoked_names(view)?))
                        .await?,
                )
            }
            Request::BeginImport(request) => {
                encode_response::<BeginImport>(self.begin_import(request).await?)
            }
            Request::UpdateImport(request) => {
                encode_response::<UpdateImport>(self.update_import(request).await?)
            }
            Request::PublishImport(request) => {
                encode_response::<PublishImport>(self.publish_import(request).await?)
            }
            Request::UpdateImportEntries(UpdateImportEntries { update }) => {
                encode_response::<UpdateImportEntries>(self.update_import_entries(update).await?)
            }
            Request::PublishRestoredImport(PublishRestoredImport { import }) => {
                encode_response::<PublishRestoredImport>(self.publish_restored_import(import).await?)
            }
            Request::RemoveImport(RemoveImport { import }) => {
                encode_response::<RemoveImport>(self.remove_import(import).await?)
            }
            Request::ListImports(_) => {
                encode_response::<ListImports>(self.read_applied_state(list_imports).await?)
            }
            Request::GetCredentialName(_) => {
                return Err(
                    MetadataError::InvalidRequest("GetCredentialName cannot be relayed".into()).into()
                );
            }
            Request::ChangeMetadataMembership(change) => {
                encode_response::<ChangeMetadataMembership>(self.change_membership(change).await?)
            }
        })
    }

    async fn start_migration(&self, request: StartMigration) -> Result<MigrationId> {
        let file = request.file;
        self.controller.wait_for_queueing().await;
        let migration = self.commit_change(Change::StartMigration(request)).await?;
        self.controller.notify_file_changed(file);
        Ok(migration)
    }

    pub async fn get_status(&self) -> Result<ClusterStatus> {
        self.controller.wait_for_discovery().await;
        let data = self.controller.get_data_status().await?;
        let (controller, metadata_replicas) = (self.controller.clone(), self.store.list_replicas());
        let read = move |view: &dyn View| {
            let counters = get_counters(view)?;
            Ok(ClusterStatus {
                metadata_replicas,
                servers: controller.list_servers()?,
                data,
                file_count: counters.file_count,
                session_count: counters.session_count,
                tier: controller.get_tier_status(view)?,
            })
        };
        self.read_applied_state(read).await
    }

    pub fn list_target_reports(&self) -> Vec<ReportTargets> {
        self.reports.lock().list_targets(self.runtime.get_boot_time())
    }
}
