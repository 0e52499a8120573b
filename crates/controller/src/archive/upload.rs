//! Has the storage servers upload and verify a file's chunks, and records the progress.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use stripefs_controller_state::command::archive::JobChange;
use stripefs_controller_state::record::archive::Upload;
use stripefs_controller_state::record::tables::UPLOADED_CHUNKS;
use stripefs_protocol::archive::{
    AccessTier, ArchiveCopy, ChunkRun, FileDescription, TierAction, UploadChunk, UploadOutcome,
};
use stripefs_protocol::metadata::LayoutGrant;
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::CallError;

use super::job::{
    CHANGED_DURING_UPLOAD, Job, JobError, JobResult, RECORD_INTERVAL, get_data_length, separate_damage,
};

/// How often one object may fail its verification.
const MAX_REWRITE_COUNT: u32 = 4;
/// Keeps a manifest within one message. It takes at least 4 TiB of file with holes in every chunk.
const MAX_RUN_COUNT: usize = 1 << 18;

/// A chunk if it has data, and the index of the next one that may have.
type ChunkResult = (Option<ChunkRun>, u64);

impl Job {
    fn load_upload(&self) -> JobResult<Upload> {
        self.load_record()?.archive.upload.ok_or_else(|| JobError::Aborted(CHANGED_DURING_UPLOAD.into()))
    }

    /// Succeeds only if the file has not changed since the upload of `copy` began.
    fn check_upload(&self, copy: ArchiveCopy) -> JobResult {
        if self.load_upload()?.copy == copy {
            Ok(())
        } else {
            Err(JobError::Transient("the upload was restarted".into()))
        }
    }

    pub(super) async fn upload_file(&self, description: FileDescription) -> JobResult {
        let Upload { copy, next_index, .. } = self.load_upload()?;
        self.upload_chunks(copy, next_index).await?;
        let rows = self
            .controller
            .read_state(|view, _| UPLOADED_CHUNKS.scan_rows(view, &copy.id, None, usize::MAX))?;
        let mut chunks = Vec::new();
        rows.into_iter().flat_map(|(_, runs)| runs).for_each(|run| run.append_to(&mut chunks));
        if chunks.len() > MAX_RUN_COUNT {
            return Err(JobError::Aborted(format!(
                "the file has more than {MAX_RUN_COUNT} chunks with holes"
            )));
        }
        let rewrite_count = AtomicU32::new(0);
        self.retry_step(|| async {
            let label = self.load_record()?.build_copy_label(false);
            let mut description =
                FileDescription { modification_time: label.modification_time, ..description.clone() };
            if let Some((owner, mode, _)) =
                self.controller.read_state(|view, _| (self.controller.get_owner)(view, self.file))?
            {
                (description.uid, description.gid, description.mode) = (owner.uid, owner.gid, mode);
            }
            let action = TierAction::WriteManifest(copy, description, Box::new(label), chunks.clone());
            let (server, revision) =
                (self.controller.choose_server(None), self.controller.get_tier_revision());
            // The rows above are complete, and the label is true, only if the upload still exists.
            self.check_upload(copy)?;
            self.controller.call_tier(server, |tier_revision| AccessTier { tier_revision, action }).await?;
            let build_call =
                |tier_revision| AccessTier { tier_revision, action: TierAction::CheckCopy(copy.id) };
            let result = self.controller.call_tier(self.controller.choose_server(server), build_call).await;
            self.check_read_back(result, &rewrite_count)?;
            self.apply_verified_change(revision, JobChange::FinishUpload(copy.id)).await
        })
        .await
    }

    async fn upload_chunks(&self, copy: ArchiveCopy, mut first_index: u64) -> JobResult {
        let runtime = &self.controller.runtime;
        let chunk_count = copy.size.div_ceil(copy.chunk_size.into());
        let window = self.get_chunk_window()?;
        let (mut running, mut unstarted_index, mut next_index) =
            (FuturesOrdered::new(), first_index, first_index);
        let (mut chunks, mut data_bytes) = (Vec::new(), 0);
        let mut record_time = runtime.get_boot_time();
        loop {
            while running.len() < window && unstarted_index < chunk_count {
                running.push_back(self.upload_chunk(copy, unstarted_index));
                unstarted_index += 1;
            }
            let Some(result) = running.next().await else { return Ok(()) };
            if let Ok((chunk, end_index)) = result {
                if let Some(chunk) = chunk {
                    chunk.append_to(&mut chunks);
                    data_bytes += get_data_length(copy, chunk);
                }
                next_index = next_index.max(end_index);
                unstarted_index = unstarted_index.max(next_index);
            }
            let is_last = result.is_err() || next_index >= chunk_count;
            if next_index > first_index
                && (is_last || runtime.get_boot_time() - record_time >= RECORD_INTERVAL)
            {
                let (chunks, data_bytes) = (std::mem::take(&mut chunks), std::mem::take(&mut data_bytes));
                let change =
                    JobChange::RecordChunks { copy: copy.id, first_index, next_index, chunks, data_bytes };
                if let Err(error) = self.apply_change(change).await {
                    return self.load_upload().and(Err(error));
                }
                (first_index, record_time) = (next_index, runtime.get_boot_time());
            }
            if is_last {
                return result.map(drop);
            }
        }
    }

    async fn upload_chunk(&self, copy: ArchiveCopy, index: u64) -> JobResult<ChunkResult> {
        let (runtime, rewrite_count, attempt_count) =
            (&self.controller.runtime, AtomicU32::new(0), AtomicU32::new(0));
        let start_time = runtime.get_boot_time();
        let attempt = || {
            self.try_chunk(copy, index, attempt_count.fetch_add(1, Ordering::Relaxed) == 0, &rewrite_count)
        };
        let result = self.retry_step(attempt).await?;
        if let Some(chunk) = result.0 {
            self.wait_for_bandwidth(start_time, get_data_length(copy, chunk)).await;
        }
        Ok(result)
    }

    async fn try_chunk(
        &self,
        copy: ArchiveCopy,
        index: u64,
        is_first_attempt: bool,
        rewrite_count: &AtomicU32,
    ) -> JobResult<ChunkResult> {
        let chunk_size = u64::from(copy.chunk_size);
        let range = index * chunk_size..copy.size.min((index + 1) * chunk_size);
        let (mut grant, mut transfer) = (self.fetch_grant(Vec::new()).await?, None);
        // An attempt that only waits for the timeout of a source would block the uploads of other files.
        if self.are_sources_reachable(&grant, range.clone()) {
            let uploads = &self.controller.tier_load.uploads;
            transfer = Some(self.admit_transfer(uploads, range.end - range.start).await);
            // The routes may have changed during the wait.
            grant = self.fetch_grant(Vec::new()).await?;
            transfer.take_if(|_| !self.are_sources_reachable(&grant, range));
        }
        // The upload has outlived the grant's creation, so the grant's generation has the copy's content.
        self.check_upload(copy)?;
        // A primary of the chunk saves part of the network transfer. Chunks start at the same stripes, so the
        // choice varies within the chunk.
        let offset = index * chunk_size + self.controller.runtime.get_random() % chunk_size;
        let object = grant.layout.get_unit(offset).and_then(|unit| unit.object).filter(|_| is_first_attempt);
        let primary =
            grant.routes.iter().find(|route| Some(route.object) == object).map(|route| route.primary.address);
        let server = primary
            .filter(|&primary| !self.controller.is_tier_hung(primary))
            .or_else(|| self.controller.choose_server(None));
        let build_call = |tier_revision| UploadChunk { tier_revision, copy, index, grant: grant.clone() };
        match self.controller.call_tier(server, build_call).await? {
            UploadOutcome::Stored(chunk) => {
                if let Some(transfer) = transfer {
                    transfer.complete_transfer(get_data_length(copy, chunk));
                }
                self.check_read_back(self.read_chunk(copy, chunk, server).await, rewrite_count)?;
                Ok((Some(chunk), index + 1))
            }
            UploadOutcome::Hole { end } if end >= copy.size => Ok((None, copy.size.div_ceil(chunk_size))),
            UploadOutcome::Hole { end } => Ok((None, (end / chunk_size).max(index + 1))),
            UploadOutcome::SourceFailed { object, error } => {
                drop(transfer);
                Err(self.handle_refusal(&grant, object, error).await)
            }
        }
    }

    /// Returns whether the primaries of all objects in `range` are expected to answer.
    fn are_sources_reachable(&self, grant: &LayoutGrant, range: Range<u64>) -> bool {
        let objects = BTreeSet::from_iter(grant.layout.split_range(range).filter_map(|piece| piece.object));
        let mut routes = grant.routes.iter().filter(|route| objects.contains(&route.object));
        let cluster = self.controller.cluster.read();
        routes.all(|route| cluster.is_reachable(route.primary.target))
    }

    /// `result` is from another server than the writer, so that no cache or private directory of that one can pass.
    fn check_read_back(
        &self,
        result: Result<(), CallError<StorageError>>,
        rewrite_count: &AtomicU32,
    ) -> JobResult {
        match separate_damage(result)? {
            Ok(()) => Ok(()),
            Err(error) if rewrite_count.fetch_add(1, Ordering::Relaxed) < MAX_REWRITE_COUNT => {
                tracing::warn!(file = %self.file, %error, "writing an archive object again");
                Err(JobError::Transient(error.to_string()))
            }
            Err(error) => {
                Err(JobError::Aborted(format!("the tier does not return what was written: {error}")))
            }
        }
    }
}
