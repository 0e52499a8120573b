//! Removes and undeletes files during the faults. A file must stay in the trash until one of the reasons in
//! `docs/internals/trash.md` holds.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stripefs_client::{AccessMode, Bytes, Client, Error, FileError, FileId, NewFile, TrashQuery};
use stripefs_protocol::timing::MAX_CLOCK_RATE_ERROR;

use crate::Violation;
use crate::cluster::Cluster;
use crate::workload::{READ_MASK, ROOT_USER, Workload};

const DATA_LENGTH: usize = 100_000;
const TREE_NAME: &[u8] = b"recoverable-tree";

pub(crate) struct RecoverableFile {
    id: FileId,
    name: &'static [u8],
    data: Bytes,
}

fn describe_error(error: Error) -> Violation {
    Violation::UnexpectedError(format!("a call on a recoverable file: {error:?}"))
}

impl RecoverableFile {
    async fn create(
        client: &Client,
        directory: FileId,
        name: &'static [u8],
        length: usize,
    ) -> Result<Self, Error> {
        let creation = client.create_file(&ROOT_USER, directory, name, 0o644, None, AccessMode::ReadWrite);
        let (handle, data) =
            (creation.await?.0, Bytes::from_iter((0..length).map(|index| (index % 251) as u8)));
        handle.write_at(0, data.clone()).await?;
        handle.close().await?;
        Ok(Self { id: handle.get_id(), name, data })
    }

    pub async fn create_files(client: &Client) -> Result<Vec<Self>, Error> {
        let mut files = Vec::new();
        for (name, length) in [(&b"recoverable-empty"[..], 0), (b"recoverable", DATA_LENGTH)] {
            files.push(Self::create(client, FileId::ROOT, name, length).await?);
        }
        Ok(files)
    }

    /// Fails unless the file, whose retention began no earlier than `start`, has a reason to have left the trash.
    fn check_eviction(&self, cluster: &Cluster, start: Duration) -> Result<(), Violation> {
        let age = cluster.executor.get_time() - start;
        let reason = if age.mul_f64(1.0 + MAX_CLOCK_RATE_ERROR) >= cluster.get_trash_retention() {
            "Expired"
        } else if !self.data.is_empty() && cluster.has_had_full_disk.load(Relaxed) {
            "Evicted"
        } else {
            return Err(Violation::WrongTrash(format!("file {} is gone after {age:?}", self.id)));
        };
        cluster.recorder.count_event("trash", format_args!("{reason}"));
        Ok(())
    }

    /// Leaves the file removed. `client` must wait forever, so that each change has a known result.
    pub async fn run_cycles(&self, workload: &Workload, client: &Client) -> Result<(), Violation> {
        let cluster = &workload.cluster;
        loop {
            let start = cluster.executor.get_time();
            client.unlink_file(&ROOT_USER, FileId::ROOT, self.name).await.map_err(describe_error)?;
            if workload.is_stopping.load(Relaxed) {
                return Ok(());
            }
            // Spans the move of the orphan into the trash, and the shorter retentions.
            cluster.sleep_randomly(1.0..3000.0).await;
            match client.undelete_files(&ROOT_USER, FileId::ROOT, vec![(self.id, self.name.into())]).await {
                Err(Error::File(FileError::NotFound)) => return self.check_eviction(cluster, start),
                result => result.map_err(describe_error)?,
            }
            cluster.recorder.count_event("trash", format_args!("Undeleted"));
            cluster.sleep_randomly(1.0..1000.0).await;
            self.check_file(workload, client, FileId::ROOT).await?;
        }
    }

    async fn check_file(
        &self,
        workload: &Workload,
        client: &Client,
        directory: FileId,
    ) -> Result<(), Violation> {
        let page = client.list_trash(&ROOT_USER, directory, TrashQuery::default()).await;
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

/// A directory that is removed with its files while the first of them is open.
pub(crate) struct RemovedTree {
    directory: FileId,
    files: Vec<RecoverableFile>,
}

impl RemovedTree {
    pub async fn create(client: &Client) -> Result<Self, Error> {
        let directory =
            client.create_entry(&ROOT_USER, FileId::ROOT, TREE_NAME, 0o755, NewFile::Directory).await?.file;
        let mut files = Vec::new();
        for (name, length) in
            [(&b"open"[..], 0), (b"first", 1000), (b"second", 1000), (b"third", DATA_LENGTH)]
        {
            files.push(RecoverableFile::create(client, directory, name, length).await?);
        }
        Ok(Self { directory, files })
    }

    /// Drops the files that no listing reaches any more. `starts` bounds the retention of the open file and of the others.
    async fn check_listing(
        &mut self,
        cluster: &Cluster,
        client: &Client,
        open_file: FileId,
        starts: [Option<Duration>; 2],
    ) -> Result<(), Violation> {
        let query = TrashQuery { removed_directory: Some(self.directory), ..TrashQuery::default() };
        let entries = match client.list_trash(&ROOT_USER, FileId::ROOT, query).await {
            Err(Error::File(FileError::NotFound)) => Vec::new(),
            result => result.map_err(describe_error)?.entries,
        };
        if let Some(entry) = entries.iter().find(|entry| self.files.iter().all(|file| file.id != entry.file))
        {
            return Err(Violation::WrongTrash(format!("file {} has returned to the trash", entry.file)));
        }
        for file in self.files.extract_if(.., |file| entries.iter().all(|entry| entry.file != file.id)) {
            let start = starts[usize::from(file.id != open_file)];
            file.check_eviction(cluster, start.unwrap_or(cluster.executor.get_time()))?;
        }
        Ok(())
    }

    /// Leaves the tree removed. `client` must wait forever.
    pub async fn run_cycles(mut self, workload: &Workload, client: &Client) -> Result<(), Violation> {
        let (cluster, open_file) = (&workload.cluster, self.files[0].id);
        let (retention, random) =
            (cluster.get_trash_retention().as_secs_f64() * 1000.0, cluster.get_random());
        while !self.files.is_empty() {
            let mut handle = match self.files[0].id == open_file {
                true => {
                    Some(client.open_file(&ROOT_USER, open_file, READ_MASK).await.map_err(describe_error)?)
                }
                false => None,
            };
            let removal_time = cluster.executor.get_time();
            for file in &self.files {
                client.unlink_file(&ROOT_USER, self.directory, file.name).await.map_err(describe_error)?;
            }
            client.remove_directory(&ROOT_USER, FileId::ROOT, TREE_NAME).await.map_err(describe_error)?;
            let mut starts = [None, Some(removal_time)];
            // It is open for the first period, and closed for the second.
            for _ in 0..2 {
                let end = cluster.executor.get_time() + random.draw_duration(1.0..1.3 * retention);
                while cluster.executor.get_time() < end && !workload.is_stopping.load(Relaxed) {
                    cluster.sleep_randomly(100.0..1000.0).await;
                    self.check_listing(cluster, client, open_file, starts).await?;
                }
                if let Some(handle) = handle.take() {
                    starts[0] = Some(cluster.executor.get_time());
                    handle.close().await.map_err(describe_error)?;
                }
            }
            if workload.is_stopping.load(Relaxed) {
                return Ok(());
            }
            match client
                .undelete_files(&ROOT_USER, FileId::ROOT, vec![(self.directory, TREE_NAME.into())])
                .await
            {
                Err(Error::File(FileError::NotFound)) => {
                    return self.check_listing(cluster, client, open_file, starts).await;
                }
                result => result.map_err(describe_error)?,
            }
            self.directory =
                client.look_up_name(&ROOT_USER, FileId::ROOT, TREE_NAME).await.map_err(describe_error)?.file;
            for file in std::mem::take(&mut self.files) {
                match client
                    .undelete_files(&ROOT_USER, self.directory, vec![(file.id, file.name.into())])
                    .await
                {
                    Err(Error::File(FileError::NotFound)) => file.check_eviction(
                        cluster,
                        starts[usize::from(file.id != open_file)].unwrap_or(removal_time),
                    )?,
                    result => {
                        result.map_err(describe_error)?;
                        cluster.recorder.count_event("trash", format_args!("UndeletedFromTree"));
                        file.check_file(workload, client, self.directory).await?;
                        self.files.push(file);
                    }
                }
            }
        }
        client.remove_directory(&ROOT_USER, FileId::ROOT, TREE_NAME).await.map_err(describe_error)
    }
}
