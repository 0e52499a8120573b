//! Has the storage servers read a stored copy completely.

use futures::{StreamExt, stream};
use stripefs_controller_state::command::archive::JobChange;
use stripefs_protocol::archive::{ArchiveCopy, ArchiveError, ChunkRun, ListChunks};

use super::job::{Job, JobError, JobResult, RECORD_INTERVAL, get_data_length, separate_damage};

impl Job {
    /// Checks the manifest and every block. If one is missing or corrupt, the copy becomes dirty and the error is
    /// returned. The job aborts instead if the copy may still be of use.
    ///
    /// A job that is interrupted starts again at the first chunk, because an old result proves nothing.
    pub(super) async fn verify_copy(&self, copy: ArchiveCopy) -> JobResult<Option<ArchiveError>> {
        let Err(error) = self.verify_chunks(copy).await? else { return Ok(None) };
        if matches!(error, ArchiveError::ColdStorage { .. })
            || self.load_record()?.get_backing_copy() == Some(copy.id)
        {
            return Err(JobError::Aborted(error.to_string()));
        }
        self.apply_change(JobChange::InvalidateCopy(copy.id)).await?;
        Ok(Some(error))
    }

    async fn verify_chunks(&self, copy: ArchiveCopy) -> JobResult<Result<(), ArchiveError>> {
        let (controller, runtime) = (&self.controller, &self.controller.runtime);
        let list_chunks = || async {
            let build_call = |tier_revision| ListChunks { tier_revision, copy };
            separate_damage(controller.call_tier(controller.choose_server(None), build_call).await)
        };
        let runs = match self.retry_step(list_chunks).await? {
            Ok(runs) => runs,
            Err(error) => return Ok(Err(error)),
        };
        #[cfg(feature = "fault-injection")]
        if controller.options.skips_chunk_verification {
            return Ok(Ok(()));
        }
        let chunks = runs.into_iter().flat_map(|run| {
            (run.first..run.first + run.count).map(move |first| ChunkRun { first, count: 1, ..run })
        });
        let results = stream::iter(chunks).map(|chunk| self.verify_chunk(copy, chunk));
        let mut results = results.buffer_unordered(self.get_chunk_window()?).boxed();
        let (mut verified_bytes, mut record_time) = (0, runtime.get_boot_time());
        while let Some(result) = results.next().await {
            match result? {
                Ok(data_length) => verified_bytes += data_length,
                Err(error) => return Ok(Err(error)),
            }
            if runtime.get_boot_time() - record_time >= RECORD_INTERVAL {
                if self.load_record()?.get_clean_copy() != Some(copy) {
                    return Err(JobError::Aborted(
                        "the file has changed while its archive copy was being verified".into(),
                    ));
                }
                self.apply_change(JobChange::RecordVerification { verified_bytes }).await?;
                record_time = runtime.get_boot_time();
            }
        }
        Ok(Ok(()))
    }

    /// Returns the length of the chunk's data.
    async fn verify_chunk(&self, copy: ArchiveCopy, chunk: ChunkRun) -> JobResult<Result<u64, ArchiveError>> {
        let (controller, data_length) = (&self.controller, get_data_length(copy, chunk));
        let start_time = controller.runtime.get_boot_time();
        let attempt = || async { separate_damage(self.read_chunk(copy, chunk, None).await) };
        let result = self.retry_step(attempt).await?;
        if result.is_ok() {
            self.wait_for_bandwidth(start_time, data_length).await;
        }
        Ok(result.map(|()| data_length))
    }
}
