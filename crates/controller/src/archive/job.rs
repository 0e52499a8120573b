//! Runs an archive or release job. It starts from the record alone, so it resumes after any interruption.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::archive::{AdvanceJob, JobChange};
use stripefs_controller_state::record::archive::ArchiveJob;
use stripefs_controller_state::record::tables::{FILE_UNREFERENCED_COPIES, RETIRED_COPIES, TIER};
use stripefs_controller_state::record::{FileRecord, SealState};
use stripefs_flow::Backoff;
use stripefs_layout::{BootTime, FileId, MigrationId, ObjectId};
use stripefs_protocol::AccessMode;
use stripefs_protocol::archive::{
    AccessTier, ArchiveCopy, ArchiveError, ChunkRun, FileDescription, TierAction,
};
use stripefs_protocol::metadata::{
    GetLayout, LayoutGrant, MetadataError, MigrationPhase, Route, RouteFailure,
};
use stripefs_protocol::storage::{ObjectAccess, StatObject, StorageError};
use stripefs_protocol::timing::{SESSION_POLL_INTERVAL, UNREACHABLE_TIMEOUT};
use stripefs_rpc::{CallError, Lane};

use super::transfers::{Transfer, TransferWindow};
use crate::Controller;

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_secs(2));
/// The delays add up to 2.5 s.
const MAX_ATTEMPT_COUNT: u32 = 9;
const MIN_RUNNING_CHUNK_COUNT: usize = 4;
const MAX_RUNNING_CHUNK_COUNT: usize = 32;
/// A job records its progress at this interval. An interruption repeats about this much of an upload.
pub(super) const RECORD_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const CHANGED_DURING_UPLOAD: &str =
    "the file was written or truncated while it was being archived";

#[derive(Debug)]
pub(super) enum JobError {
    /// A later attempt may succeed.
    Transient(String),
    Aborted(String),
}

impl From<MetadataError> for JobError {
    fn from(error: MetadataError) -> Self {
        Self::Transient(error.to_string())
    }
}

impl From<CallError<StorageError>> for JobError {
    fn from(error: CallError<StorageError>) -> Self {
        Self::Transient(error.to_string())
    }
}

pub(super) type JobResult<T = ()> = Result<T, JobError>;

pub struct Job {
    pub controller: Arc<Controller>,
    pub file: FileId,
    pub migration: MigrationId,
    pub bandwidth_limit: Option<u64>,
}

/// Returns an inner error if repeating the call cannot help: the copy is missing, corrupt or in cold storage.
pub(super) fn separate_damage<T>(
    result: Result<T, CallError<StorageError>>,
) -> JobResult<Result<T, ArchiveError>> {
    match result {
        Err(CallError::Service(StorageError::Archive(error)))
            if !matches!(error, ArchiveError::Unavailable(_)) =>
        {
            Ok(Err(error))
        }
        result => Ok(Ok(result?)),
    }
}

pub(super) fn get_data_length(copy: ArchiveCopy, chunk: ChunkRun) -> u64 {
    let chunk_size = u64::from(copy.chunk_size);
    chunk.table.map_or(chunk_size.min(copy.size - chunk.first * chunk_size), |table| table.data_length.into())
}

impl Job {
    /// Ends the migration, or returns why it must wait.
    pub async fn run_job(self, job: ArchiveJob) -> Result<(), String> {
        let result = match job {
            ArchiveJob::Archive(description) => self.archive_file(*description).await,
            ArchiveJob::Release => self.release_file().await,
        };
        let result = match result {
            Err(JobError::Aborted(reason)) => {
                self.apply_change(JobChange::End(MigrationPhase::Aborted { reason })).await
            }
            result => result,
        };
        self.controller.migration_end.notify_waiters();
        result.map_err(|(JobError::Transient(reason) | JobError::Aborted(reason))| reason)
    }

    pub(super) async fn retry_step<T, F: Future<Output = JobResult<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> JobResult<T> {
        for attempt_index in 0..MAX_ATTEMPT_COUNT - 1 {
            match attempt().await {
                Err(JobError::Transient(_)) => {
                    self.controller.runtime.sleep(RETRY_BACKOFF.get_delay(attempt_index)).await
                }
                result => return result,
            }
        }
        attempt().await
    }

    pub(super) fn load_record(&self) -> JobResult<FileRecord> {
        Ok(self.controller.load_file(self.file)?)
    }

    /// Returns how many chunks may be transferred, or wait for the tier's windows, at once.
    pub(super) fn get_chunk_window(&self) -> JobResult<usize> {
        let window = 2 * self.load_record()?.objects.len();
        Ok(match self.bandwidth_limit {
            Some(_) => 1,
            None => window.clamp(MIN_RUNNING_CHUNK_COUNT, MAX_RUNNING_CHUNK_COUNT),
        })
    }

    pub(super) async fn admit_transfer<'a>(&'a self, window: &'a TransferWindow, size: u64) -> Transfer<'a> {
        let controller = &self.controller;
        window.admit_transfer(&controller.runtime, self.file, size, controller.get_max_transfer_count()).await
    }

    /// Has a server other than `avoided` read `chunk`, and check each block.
    pub(super) async fn read_chunk(
        &self,
        copy: ArchiveCopy,
        chunk: ChunkRun,
        avoided: Option<SocketAddr>,
    ) -> Result<(), CallError<StorageError>> {
        let (controller, size) = (&self.controller, get_data_length(copy, chunk));
        let transfer = self.admit_transfer(&controller.tier_load.downloads, size).await;
        let build_call =
            |tier_revision| AccessTier { tier_revision, action: TierAction::VerifyChunk(copy, chunk) };
        controller.call_tier(controller.choose_server(avoided), build_call).await?;
        transfer.complete_transfer(size);
        Ok(())
    }

    /// Waits until the bandwidth limit permits the `length` bytes whose transfer began at `start_time`.
    pub(super) async fn wait_for_bandwidth(&self, start_time: BootTime, length: u64) {
        if let Some(limit) = self.bandwidth_limit {
            let (runtime, duration) =
                (&self.controller.runtime, Duration::from_secs_f64(length as f64 / limit as f64));
            runtime.sleep(start_time + duration - runtime.get_boot_time()).await;
        }
    }

    pub(super) async fn apply_change(&self, change: JobChange) -> JobResult {
        let (file, migration, now) = (self.file, self.migration, self.controller.runtime.get_wall_time());
        Ok(self
            .controller
            .propose_command(&Command::AdvanceJob(AdvanceJob { file, migration, now, change }))
            .await?)
    }

    /// Applies a `change` that relies on what was read from the tier since it had `tier_revision`.
    pub(super) async fn apply_verified_change(
        &self,
        tier_revision: Option<u64>,
        change: JobChange,
    ) -> JobResult {
        let _guard = self.controller.tier_load.change_lock.read().await;
        let tier = self.controller.read_state(|view, _| TIER.get_row(view, &()))?;
        if tier.map(|tier| tier.configuration.revision) != tier_revision {
            return Err(JobError::Transient(
                "the tier was configured anew, so the copy is verified again".into(),
            ));
        }
        self.apply_change(change).await
    }

    pub(super) async fn fetch_grant(&self, failures: Vec<RouteFailure>) -> JobResult<LayoutGrant> {
        let request =
            GetLayout { session: None, file: self.file, mode: AccessMode::Read, write_range: None, failures };
        Ok(self.controller.get_layout(&request).await?)
    }

    /// Reports a primary that has refused a request, as a client would.
    pub(super) async fn handle_refusal(
        &self,
        grant: &LayoutGrant,
        object: ObjectId,
        error: StorageError,
    ) -> JobError {
        let reason = format!("object {object}: {error}");
        let route = grant.routes.iter().find(|route| route.object == object);
        match (error, route) {
            (StorageError::BackingLost { .. }, _)
            | (StorageError::DataLost(_), Some(Route { is_damaged: true, .. })) => {
                return JobError::Aborted(reason);
            }
            (
                StorageError::NotPrimary { .. }
                | StorageError::MissingReplica(_)
                | StorageError::EpochTooOld(_),
                Some(&Route { epoch, primary, .. }),
            ) => {
                _ = self
                    .fetch_grant(vec![RouteFailure {
                        object,
                        epoch,
                        target: primary.target,
                        is_unreachable: false,
                    }])
                    .await
            }
            _ => {}
        }
        JobError::Transient(reason)
    }

    async fn archive_file(&self, description: FileDescription) -> JobResult {
        let (record, tier_revision) = (self.load_record()?, self.controller.get_tier_revision());
        if let Some(copy) = record.get_clean_copy()
            && self.verify_copy(copy).await?.is_none()
        {
            self.controller.update_or_queue_manifest(self.file, Some(description)).await?;
            return self.apply_verified_change(tier_revision, JobChange::End(MigrationPhase::Finished)).await;
        }
        if record.is_released() {
            // It was truncated. The upload reads through the restore.
            self.retry_step(|| async { Ok(self.controller.start_restore(self.file, None).await?) }).await?;
        }
        if record.archive.upload.is_none() {
            if record.seal_state == SealState::Unsealed {
                self.apply_change(JobChange::Seal).await?;
                self.controller.notify_file_changed(self.file);
            }
            self.retry_step(|| self.begin_upload()).await?;
        }
        self.upload_file(description).await
    }

    async fn begin_upload(&self) -> JobResult {
        self.controller.verify_tier().await?;
        self.controller.enable_manifest_queue().await?;
        if !self.fetch_grant(Vec::new()).await?.is_sealed {
            return Err(JobError::Aborted(CHANGED_DURING_UPLOAD.into()));
        }
        self.apply_change(JobChange::BeginUpload { chunk_size: self.controller.options.archive_chunk_size })
            .await
    }

    async fn release_file(&self) -> JobResult {
        let Some(copy) = self.find_releasable_copy()? else {
            return self.apply_change(JobChange::End(MigrationPhase::Finished)).await;
        };
        self.wait_for_replaced_copies().await?;
        let tier_revision = self.controller.get_tier_revision();
        if let Some(error) = self.verify_copy(copy).await? {
            return Err(JobError::Aborted(format!("{error}; archive the file again")));
        }
        // The release deletes the objects' labels. The update also shows a restore that the copy was complete.
        self.controller.update_or_queue_manifest(self.file, None).await?;
        self.retry_step(|| async {
            self.find_releasable_copy()?;
            let mut grant = self.fetch_grant(Vec::new()).await?;
            self.check_lost_objects(&grant).await?;
            self.check_silent_holders(&grant).await?;
            let lost_objects =
                Vec::from_iter(grant.routes.extract_if(.., |route| route.is_lost).map(|route| route.object));
            self.check_appends(&grant, copy.size).await?;
            self.apply_verified_change(
                tier_revision,
                match lost_objects[..] {
                    _ if self.load_record()?.are_frozen_objects_read() => {
                        JobChange::ReleaseDuringRestripe(copy.id, lost_objects)
                    }
                    [] => JobChange::Release(copy.id),
                    _ => JobChange::ReleaseLostObjects(copy.id, lost_objects),
                },
            )
            .await
        })
        .await
    }

    /// A metadata restore that cannot read the new copy would take a replaced one for the released file's content.
    async fn wait_for_replaced_copies(&self) -> JobResult {
        let has_retired_copy = || {
            self.controller.read_state(|view, _| {
                let mut has_copy = false;
                for ((_, copy), ()) in
                    FILE_UNREFERENCED_COPIES.scan_rows(view, &self.file, None, usize::MAX)?
                {
                    has_copy |= RETIRED_COPIES.get_row(view, &copy)?.is_some();
                }
                Ok(has_copy)
            })
        };
        self.retry_step(|| async {
            match has_retired_copy()? {
                true => {
                    Err(JobError::Transient("the file's replaced archive copy is not deleted yet".into()))
                }
                false => Ok(()),
            }
        })
        .await
    }

    /// Fails if removed servers still serve a lost object. It cannot be frozen, so its readers would miss later writes.
    async fn check_lost_objects(&self, grant: &LayoutGrant) -> JobResult {
        let is_abandoned =
            |route: &&Route| route.is_lost && self.controller.cluster.read().is_lost(route.primary.target);
        let calls = grant.routes.iter().filter(is_abandoned).map(|&Route { epoch, primary, .. }| {
            let access = ObjectAccess {
                target: primary.target,
                replica: primary.replica,
                epoch,
                capability: grant.capability,
            };
            let reply = self.controller.call_storage(primary.address, Lane::Control, StatObject { access });
            async move { reply.await.ok().map(|_| primary.address) }
        });
        match futures::future::join_all(Vec::from_iter(calls)).await.into_iter().flatten().next() {
            Some(address) => Err(JobError::Aborted(format!(
                "the removed storage server at {address} still serves the file; stop it first"
            ))),
            None => Ok(()),
        }
    }

    /// Fails if a client that cannot learn of the release may still read a lost object, from removed servers that this
    /// leader cannot reach either. To them a partition is an outage of the metadata service, in which reads continue.
    async fn check_silent_holders(&self, grant: &LayoutGrant) -> JobResult {
        let Controller { cluster, locks, runtime, .. } = &*self.controller;
        let may_be_served = |route: &Route| {
            route.is_lost && cluster.read().get_server(route.primary.target).superseded_process_tick.is_some()
        };
        if !grant.routes.iter().any(may_be_served) {
            return Ok(());
        }
        let start_time = runtime.get_boot_time();
        while let Some(session) = locks.find_silent_holder(self.file, start_time) {
            if runtime.get_boot_time() - start_time > UNREACHABLE_TIMEOUT {
                return Err(JobError::Aborted(format!(
                    "session {session} has the file open and does not answer, so it may still read from the removed \
                     storage servers; reconnect its client, or stop that and run `client evict {session}` until \
                     `client list` lacks it"
                )));
            }
            runtime.sleep(SESSION_POLL_INTERVAL / 4).await;
        }
        Ok(())
    }

    /// Returns `None` if the file has no objects to free.
    fn find_releasable_copy(&self) -> JobResult<Option<ArchiveCopy>> {
        let record = self.load_record()?;
        if record.is_released() {
            return Ok(None);
        }
        let copy = record.get_clean_copy().ok_or_else(|| {
            JobError::Aborted(match record.archive.stored {
                Some(_) => {
                    "the file has changed since it was archived, or its copy is damaged; archive it again"
                        .into()
                }
                None => "the file has no archive copy; archive it first".into(),
            })
        })?;
        Ok(Some(copy).filter(|_| !record.objects.is_empty()))
    }

    /// An append's uncopied overflow is not in the copy, but its client may yet report success.
    async fn check_appends(&self, grant: &LayoutGrant, size: u64) -> JobResult {
        let check_object = async |&Route { object, epoch, primary, .. }: &Route| {
            let access = ObjectAccess {
                target: primary.target,
                replica: primary.replica,
                epoch,
                capability: grant.capability,
            };
            match self.controller.call_storage(primary.address, Lane::Control, StatObject { access }).await {
                Ok(stat) if stat.attributes.append_end <= size => Ok(()),
                Ok(_) => Err(JobError::Aborted(
                    "the last append to the file is incomplete; append to it or truncate it to its size"
                        .into(),
                )),
                Err(CallError::Service(error)) => Err(self.handle_refusal(grant, object, error).await),
                Err(error) => Err(error.into()),
            }
        };
        let routes = grant
            .routes
            .iter()
            .filter(|route| grant.layout.list_objects().any(|object| object == route.object));
        try_join_all(routes.map(check_object).collect::<Vec<_>>()).await.map(drop)
    }
}
