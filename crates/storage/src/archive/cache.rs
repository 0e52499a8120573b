//! The tier's configuration, which arrives with heartbeats, and what has been opened with it.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_archive::{Archive, CopyReader};
use stripefs_layout::ArchiveCopyId;
use stripefs_protocol::archive::{ArchiveError, TierConfiguration, TierIdentity};
use tokio::sync::{Notify, OnceCell, OwnedSemaphorePermit, Semaphore};

use super::relay::TierRoute;
use crate::node::Node;

const MAX_READER_COUNT: usize = 256;
/// Below the number of requests that a tier runs at once, so that a reader's never waits for the leader's.
const MAX_BACKGROUND_CALL_COUNT: usize = 48;

type ReaderCell = Arc<OnceCell<Arc<CopyReader>>>;

pub(super) struct Revision {
    configuration: TierConfiguration,
    archive: OnceCell<Archive>,
    pub route: TierRoute,
    background_slots: Arc<Semaphore>,
    /// The most recently used first.
    readers: Mutex<VecDeque<(ArchiveCopyId, ReaderCell)>>,
}

#[derive(Default)]
pub(crate) struct ArchiveCache(Mutex<Option<Arc<Revision>>>, Notify);

impl ArchiveCache {
    pub fn get_revision(&self) -> u64 {
        self.0.lock().as_ref().map_or(0, |current| current.configuration.revision)
    }

    pub fn get_identity(&self) -> Option<TierIdentity> {
        self.0.lock().as_ref().map(|current| current.configuration.get_identity())
    }

    pub fn update_configuration(&self, configuration: TierConfiguration) {
        tracing::info!(location = ?configuration.location.to_string(), "using the archive tier");
        let revision = Revision {
            configuration,
            archive: OnceCell::new(),
            route: TierRoute::default(),
            background_slots: Arc::new(Semaphore::new(MAX_BACKGROUND_CALL_COUNT)),
            readers: Mutex::default(),
        };
        *self.0.lock() = Some(Arc::new(revision));
        self.1.notify_waiters();
    }

    /// Abandons `request` when the tier is configured anew, because the old location may never answer.
    pub async fn run_until_reconfigured<T, E: From<ArchiveError>>(
        &self,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        tokio::select! {
            biased;
            () = self.1.notified() => Err(ArchiveError::Unavailable("it has just been configured anew".into()).into()),
            result = request => result,
        }
    }

    /// Makes the next reader of `copy` send its own request, if the one for the manifest is unanswered.
    pub fn forget_pending_reader(&self, copy: ArchiveCopyId) {
        if let Ok(current) = self.get_current(0) {
            current.readers.lock().retain(|(id, cell)| *id != copy || cell.initialized());
        }
    }

    pub(super) async fn acquire_background_slot(&self) -> Option<OwnedSemaphorePermit> {
        self.get_current(0).ok()?.background_slots.clone().acquire_owned().await.ok()
    }

    pub(super) fn get_current(&self, min_revision: u64) -> Result<Arc<Revision>, ArchiveError> {
        let current = self.0.lock().clone().filter(|current| current.configuration.revision >= min_revision);
        current.ok_or_else(|| ArchiveError::Unavailable("the storage server lacks its configuration".into()))
    }
}

impl Node {
    pub(super) async fn open_archive(
        &self,
        configuration: TierConfiguration,
    ) -> Result<Archive, ArchiveError> {
        let opener = self.options.tier_opener.clone();
        let tier = self.runtime.run_blocking(move || opener.open_tier(&configuration.location)).await?;
        Ok(Archive::new(tier, configuration.archive))
    }

    pub(super) async fn get_archive(&self, min_revision: u64) -> Result<Archive, ArchiveError> {
        let current = self.archive.get_current(min_revision)?;
        current.archive.get_or_try_init(|| self.open_archive(current.configuration.clone())).await.cloned()
    }

    /// Reads each manifest once for all of this server's objects.
    pub(crate) async fn get_copy_reader(
        &self,
        min_revision: u64,
        copy: ArchiveCopyId,
    ) -> Result<Arc<CopyReader>, ArchiveError> {
        let cell = {
            let current = self.archive.get_current(min_revision)?;
            let mut readers = current.readers.lock();
            let index = readers.iter().position(|(id, _)| *id == copy);
            let (_, cell) = index.and_then(|index| readers.remove(index)).unwrap_or_default();
            readers.push_front((copy, cell.clone()));
            readers.truncate(MAX_READER_COUNT);
            cell
        };
        let open_copy = || async { Ok(Arc::new(self.get_archive(0).await?.open_copy(copy).await?)) };
        cell.get_or_try_init(open_copy).await.cloned()
    }
}
