//! Runs an archive or release job. It starts from the record alone, so it resumes after any interruption.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::archive::{AdvanceJob, JobChange};
use stripefs_controller_state::record::archive::ArchiveJob;
use stripefs_controller_state::record::{FileRecord, SealState};
use stripefs_layout::{ArchiveCopyId, FileId, MigrationId, ObjectId};
use stripefs_protocol::AccessMode;
use stripefs_protocol::archive::{AccessTier, ArchiveError, FileDescription, TierAction};
use stripefs_protocol::metadata::{
    GetLayout, LayoutGrant, MetadataError, MigrationPhase, Route, RouteFailure,
};
use stripefs_protocol::storage::{ObjectAccess, StatObject, StorageError};
use stripefs_rpc::{CallError, Lane};

use crate::Controller;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
/// The delays add up to 2.5 s.
const MAX_ATTEMPT_COUNT: u32 = 9;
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

/// Returns the error if it says that the copy is missing or corrupt.
pub(super) fn separate_damage(
    result: Result<(), CallError<StorageError>>,
) -> JobResult<Option<ArchiveError>> {
    match result {
        Err(CallError::Service(StorageError::Archive(error)))
            if !matches!(error, ArchiveError::Unavailable(_)) =>
        {
            Ok(Some(error))
        }
        result => Ok(result.map(|()| None)?),
    }
}

impl Job {
    /// Ends the migration, or returns why it must wait.
    pub async fn run_job(self, job: ArchiveJob) -> Result<(), String> {
        let result = match job {
            ArchiveJob::Archive(description) => self.archive_file(*description).await,
            ArchiveJob::Release => self.retry_step(|| self.release_file()).await,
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
                    self.controller.runtime.sleep(MIN_RETRY_DELAY * (1 << attempt_index)).await
                }
                result => return result,
            }
        }
        attempt().await
    }

    pub(super) fn load_record(&self) -> JobResult<FileRecord> {
        Ok(self.controller.load_file(self.file)?)
    }

    pub(super) async fn apply_change(&self, change: JobChange) -> JobResult {
        let (file, migration, now) = (self.file, self.migration, self.controller.runtime.get_wall_time());
        Ok(self
            .controller
            .propose_command(&Command::AdvanceJob(AdvanceJob { file, migration, now, change }))
            .await?)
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

    /// Returns what is wrong with the copy's manifest, or with the presence or size of a chunk.
    async fn find_damage(&self, copy: ArchiveCopyId) -> JobResult<Option<ArchiveError>> {
        let build_call = |tier_revision| AccessTier { tier_revision, action: TierAction::CheckCopy(copy) };
        separate_damage(self.controller.call_tier(self.controller.choose_server(None), build_call).await)
    }

    async fn archive_file(&self, description: FileDescription) -> JobResult {
        let record = self.load_record()?;
        if let Some(copy) = record.get_clean_copy() {
            match self.retry_step(|| self.find_damage(copy.id)).await? {
                None => return self.apply_change(JobChange::End(MigrationPhase::Finished)).await,
                Some(error) if record.get_backing_copy().is_some() => {
                    return Err(JobError::Aborted(error.to_string()));
                }
                Some(_) => self.apply_change(JobChange::DiscardCopy(copy.id)).await?,
            }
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
        if !self.fetch_grant(Vec::new()).await?.is_sealed {
            return Err(JobError::Aborted(CHANGED_DURING_UPLOAD.into()));
        }
        self.apply_change(JobChange::BeginUpload { chunk_size: self.controller.options.archive_chunk_size })
            .await
    }

    async fn release_file(&self) -> JobResult {
        let record = self.load_record()?;
        if record.is_released() {
            return self.apply_change(JobChange::End(MigrationPhase::Finished)).await;
        }
        let copy = record.get_clean_copy().ok_or_else(|| {
            JobError::Aborted(match record.archive.stored {
                Some(_) => "the file has changed since it was archived; archive it again".into(),
                None => "the file has no archive copy; archive it first".into(),
            })
        })?;
        if record.objects.is_empty() {
            return self.apply_change(JobChange::End(MigrationPhase::Finished)).await;
        }
        if let Some(error) = self.find_damage(copy.id).await? {
            self.apply_change(JobChange::DiscardCopy(copy.id)).await?;
            return Err(JobError::Aborted(format!("{error}; archive the file again")));
        }
        self.check_appends(copy.size).await?;
        self.apply_change(JobChange::Release(copy.id)).await
    }

    /// An append's uncopied overflow is not in the copy, but its client may yet report success.
    async fn check_appends(&self, size: u64) -> JobResult {
        let grant = &self.fetch_grant(Vec::new()).await?;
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
