//! Removes and undeletes files during the faults.

use std::sync::atomic::Ordering::Relaxed;

use stripefs_client::{AccessMode, Bytes, Client, Error, FileError, FileId, TrashQuery};
use stripefs_protocol::timing::MAX_CLOCK_RATE_ERROR;

use crate::Violation;
use crate::workload::{READ_MASK, ROOT_USER, Workload};

const DATA_LENGTH: usize = 100_000;

pub(crate) struct RecoverableFile {
    id: FileId,
    name: &'static [u8],
    /// Without data, no lack of space and no drain excuses an eviction.
    data: Bytes,
}

fn describe_error(error: Error) -> Violation {
    Violation::UnexpectedError(format!("a call on a recoverable file: {error:?}"))
}

impl RecoverableFile {
    pub async fn create_files(client: &Client) -> Result<Vec<Self>, Error> {
        let mut files = Vec::new();
        for (name, length) in [(&b"recoverable-empty"[..], 0), (b"recoverable", DATA_LENGTH)] {
            let creation =
                client.create_file(&ROOT_USER, FileId::ROOT, name, 0o644, None, AccessMode::ReadWrite);
            let (handle, data) =
                (creation.await?.0, Bytes::from_iter((0..length).map(|index| (index % 251) as u8)));
            handle.write_at(0, data.clone()).await?;
            handle.close().await?;
            files.push(Self { id: handle.get_id(), name, data });
        }
        Ok(files)
    }

    /// Leaves the file removed. `client` must wait forever, so that each change has a known result.
    pub async fn run_cycles(&self, workload: &Workload, client: &Client) -> Result<(), Violation> {
        let (cluster, retention) = (&workload.cluster, workload.cluster.get_trash_retention());
        loop {
            let start = cluster.executor.get_time();
            client.unlink_file(&ROOT_USER, FileId::ROOT, self.name).await.map_err(describe_error)?;
            if workload.is_stopping.load(Relaxed) {
                return Ok(());
            }
            // Spans the move of the orphan into the trash, and the shorter retentions.
            cluster.sleep_randomly(1.0..3000.0).await;
            match client.undelete_files(&ROOT_USER, FileId::ROOT, vec![(self.id, self.name.into())]).await {
                Err(Error::File(FileError::NotFound)) => {
                    cluster.recorder.count_event("trash", format_args!("Evicted"));
                    let age = cluster.executor.get_time() - start;
                    let has_expired = age.mul_f64(1.0 + MAX_CLOCK_RATE_ERROR) >= retention;
                    if self.data.is_empty() && !has_expired {
                        return Err(Violation::WrongTrash(format!("file {} is gone after {age:?}", self.id)));
                    }
                    return Ok(());
                }
                result => result.map_err(describe_error)?,
            }
            cluster.recorder.count_event("trash", format_args!("Undeleted"));
            cluster.sleep_randomly(1.0..1000.0).await;
            self.check_file(workload, client).await?;
        }
    }

    async fn check_file(&self, workload: &Workload, client: &Client) -> Result<(), Violation> {
        let page = client.list_trash(&ROOT_USER, FileId::ROOT, TrashQuery::default()).await;
        if page.map_err(describe_error)?.entries.iter().any(|entry| entry.file == self.id) {
            return Err(Violation::WrongTrash(format!("file {} is listed after its undelete", self.id)));
        }
        // The data must be intact once the disks are readable again.
        let data = loop {
            match self.read_file(client).await {
                Err(error) if workload.is_caused_by_hidden_disks(&error) => {
                    workload.cluster.sleep_randomly(100.0..1000.0).await;
                }
                result => break result.map_err(describe_error)?,
            }
        };
        if data[..] != self.data[..] {
            return Err(Violation::WrongTrash(format!("file {} has other data after its undelete", self.id)));
        }
        Ok(())
    }

    async fn read_file(&self, client: &Client) -> Result<Bytes, Error> {
        let handle = client.open_file(&ROOT_USER, self.id, READ_MASK).await?;
        let result = handle.read_at(0, 2 * DATA_LENGTH).await;
        handle.close().await.and(result)
    }
}
