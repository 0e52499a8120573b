//! What happens to the files between two restores. Each file has one writer, so its model is exact.

use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_client::{AccessMode, Client, Error, FileError, FileId};
use stripefs_layout::{ComponentStriping, KIB, Placement, StripeCount, Striping, StripingChange};
use stripefs_protocol::metadata::{ArchiveAction, GetMigrations, MetadataError};

use super::model::ModelFile;
use crate::cluster::Cluster;
use crate::history::STRIPE_SIZE;
use crate::workload::{READ_WRITE_MASK, ROOT_USER};

const MAX_OFFSET: usize = 4 * STRIPE_SIZE as usize;

#[derive(Clone, Copy, Debug)]
enum Change {
    Write,
    /// Concurrent small writes, which share codewords.
    WriteBurst,
    Truncate,
    Read,
    Migrate,
    Convert,
    Archive,
    Release,
    Unlink,
}

const CHANGE_WEIGHTS: [(Change, u32); 9] = [
    (Change::Write, 30),
    (Change::WriteBurst, 4),
    (Change::Truncate, 8),
    (Change::Read, 4),
    (Change::Migrate, 6),
    (Change::Convert, 8),
    (Change::Archive, 5),
    (Change::Release, 14),
    (Change::Unlink, 1),
];

pub(super) type SharedFile = Arc<Mutex<ModelFile>>;

pub(super) async fn create_file(cluster: &Cluster, client: &Client) -> Result<SharedFile, Error> {
    let random = cluster.get_random();
    let draw_stripe_count = || StripeCount::AtMost(random.draw_number(1..=3));
    let mut striping = Striping::new(STRIPE_SIZE, draw_stripe_count());
    if random.draw_bool(0.3) {
        let component = ComponentStriping {
            end: 3 * STRIPE_SIZE,
            stripe_size: STRIPE_SIZE,
            stripe_count: draw_stripe_count(),
        };
        striping.components.insert(0, component);
    }
    let name = format!("file-{:x}", random.draw_number(0..u64::MAX));
    let (handle, _) = cluster.create_protected_file(client, &name, striping, AccessMode::Read).await?;
    handle.close().await?;
    Ok(Arc::new(Mutex::new(ModelFile { id: handle.get_id(), name, ..ModelFile::default() })))
}

pub(super) async fn read_file(client: &Client, file: FileId) -> Result<Vec<u8>, Error> {
    let handle = client.open_file(&ROOT_USER, file, crate::workload::READ_MASK).await?;
    let content = handle.read_at(0, 4 * MAX_OFFSET).await?;
    handle.close().await.map(|()| content.into())
}

pub(super) async fn unlink_path(client: &Client, path: &[u8]) -> Result<(), Error> {
    let (mut parent, mut names) =
        (FileId::ROOT, path.split(|byte| *byte == b'/').filter(|name| !name.is_empty()));
    let last_name = names.next_back().unwrap_or_default();
    for name in names {
        parent = client.look_up_name(&ROOT_USER, parent, name).await?.file;
    }
    client.unlink_file(&ROOT_USER, parent, last_name).await
}

pub(super) async fn run_archive_action(
    client: &Client,
    id: FileId,
    action: ArchiveAction,
) -> Result<(), Error> {
    let administration = client.get_administration();
    let ids = vec![administration.start_archive_action(id, action, None).await?];
    for _ in 0..4 {
        administration.call(GetMigrations { ids: ids.clone(), waits: true }).await?;
    }
    Ok(())
}

pub(super) struct Writer {
    pub cluster: Arc<Cluster>,
    pub client: Arc<Client>,
    pub file: SharedFile,
}

impl Writer {
    /// Returns once the file is unlinked.
    pub async fn change_file(&self) -> Result<(), Error> {
        let (random, id) = (self.cluster.get_random(), self.file.lock().id);
        let (weights, max_delay_milliseconds) =
            (random.choose_subset(&CHANGE_WEIGHTS), *random.choose_item(&[300.0, 5000.0, 30_000.0]));
        while !self.file.lock().is_unlinked {
            self.cluster.sleep_randomly(20.0..max_delay_milliseconds).await;
            let change = random.choose_weighted(&weights);
            tracing::warn!("{change:?} of file {id}");
            self.cluster.recorder.count_event("change", change);
            match self.apply_change(id, change).await {
                // The file has too many queued migrations, or too few failure domains are up.
                Err(Error::Metadata(MetadataError::InvalidRequest(_))) => {}
                result => result?,
            }
        }
        Ok(())
    }

    async fn apply_change(&self, id: FileId, change: Change) -> Result<(), Error> {
        let (random, administration) = (self.cluster.get_random(), self.client.get_administration());
        let bandwidth_limit = random.draw_bool(0.3).then(|| random.draw_number(64..1024) * KIB);
        match change {
            Change::Write => self.write_ranges(id, 1, random.draw_number(1..=MAX_OFFSET / 2)).await,
            Change::WriteBurst => self.write_ranges(id, 24, STRIPE_SIZE as usize / 8).await,
            Change::Truncate => {
                self.truncate_file(id, random.draw_number(0..=MAX_OFFSET) * random.draw_number(0..4).min(1))
                    .await
            }
            Change::Read => read_file(&self.client, id).await.map(drop),
            Change::Migrate => {
                administration.start_migration(id, Placement::default(), bandwidth_limit).await.map(drop)
            }
            Change::Convert => {
                let (coding, copy_count) = self.cluster.draw_protection();
                let change =
                    StripingChange { components: None, coding: Some(coding), copy_count: Some(copy_count) };
                administration
                    .start_conversion(id, change, Placement::default(), bandwidth_limit)
                    .await
                    .map(drop)
            }
            Change::Archive => run_archive_action(&self.client, id, ArchiveAction::Archive).await,
            Change::Release => {
                run_archive_action(&self.client, id, ArchiveAction::Archive).await?;
                run_archive_action(&self.client, id, ArchiveAction::Release).await
            }
            Change::Unlink => {
                let name = self.file.lock().name.clone();
                self.file.lock().is_unlinked = true;
                match self.client.unlink_file(&ROOT_USER, FileId::ROOT, name.as_bytes()).await {
                    // A restore has moved it to `lost+found`.
                    Err(Error::File(FileError::NotFound)) => self.file.lock().is_unlinked = false,
                    result => result?,
                }
                Ok(())
            }
        }
    }

    /// Writes `count` adjacent ranges of `length` bytes at once.
    async fn write_ranges(&self, id: FileId, count: usize, length: usize) -> Result<(), Error> {
        let random = self.cluster.get_random();
        let (start, byte) = (random.draw_number(0..MAX_OFFSET), random.draw_number(1..=u8::MAX));
        let (mut content, end) = (self.file.lock().content.clone(), start + count * length);
        content.resize(content.len().max(end), 0);
        content[start..end].fill(byte);
        self.file.lock().pending_content = Some(content.clone());
        let handle = self.client.open_file(&ROOT_USER, id, READ_WRITE_MASK).await?;
        let writes = (start..end)
            .step_by(length)
            .map(|offset| handle.write_at(offset as u64, vec![byte; length].into()));
        futures::future::try_join_all(writes).await?;
        {
            let file = &mut *self.file.lock();
            (file.content, file.pending_content, file.is_written) = (content, None, true);
            file.earlier_contents.clear();
        }
        handle.close().await
    }

    async fn truncate_file(&self, id: FileId, size: usize) -> Result<(), Error> {
        let mut content = self.file.lock().content.clone();
        content.resize(size, 0);
        self.file.lock().pending_content = Some(content.clone());
        let handle = self.client.open_file(&ROOT_USER, id, READ_WRITE_MASK).await?;
        handle.set_size(size as u64).await?;
        {
            let file = &mut *self.file.lock();
            let earlier_content = std::mem::replace(&mut file.content, content);
            file.pending_content = None;
            if self.cluster.list_file_records()[&id].list_current_objects().next().is_none() {
                file.earlier_contents.push(earlier_content);
            }
        }
        handle.close().await
    }
}
