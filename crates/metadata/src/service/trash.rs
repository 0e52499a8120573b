//! Puts closed orphans into the trash, keeps the trash within its limits, and answers the requests that change it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stripefs_consensus::{StoreError, View};
use stripefs_controller::Controller;
use stripefs_controller_state::record::tables::{DAMAGED_FILES, FAILED_RESTORES, FILES};
use stripefs_layout::{BootTime, FileId, Timestamp};
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{DiscardTrash, ListTrash, MetadataError, TrashPage, Undelete};

use super::Leader;
use crate::failure::Result;
use crate::namespace::trash::{
    Account, Resource, TrashedOrphan, find_removal_time, list_accounts, list_trash, select_evictions,
};
use crate::state::Change;
use crate::state::service_clock::get_service_time;
use crate::state::tables::{ORPHANS, TRASH, get_counters};

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
const EVICTION_BATCH_SIZE: usize = 512;
/// The trash may hold this many files, or a twentieth of the number of all files if that is more.
const MIN_ENTRY_LIMIT: u64 = 10_000_000;
const ENTRY_LIMIT_DIVISOR: u64 = 20;

pub(super) struct Trash {
    retention: Duration,
    /// Held from a read of the accounts until the controller has their sums.
    publication_lock: tokio::sync::Mutex<()>,
}

impl Trash {
    pub fn new(retention: Duration) -> Self {
        Self { retention, publication_lock: Default::default() }
    }
}

pub(super) fn is_orphan(view: &dyn View, file: FileId) -> bool {
    // A command checks this again.
    !matches!(ORPHANS.get_row(view, &file), Ok(None))
}

/// Tells `controller` how many bytes the trash has in each pool.
pub(super) fn publish_pool_bytes(view: &dyn View, controller: &Controller) -> Result<(), StoreError> {
    let mut sums = BTreeMap::<_, u64>::new();
    for (_, Account { resource, amount, .. }) in list_accounts(view)? {
        if let Resource::Pool(pool) = resource {
            let sum = sums.entry(pool).or_default();
            *sum = sum.saturating_add(amount);
        }
    }
    controller.set_trash_bytes(sums);
    Ok(())
}

/// `status` and `fsck` would report such a file, although nobody can name it. An import's fill also fails while its
/// source is unmounted, which loses nothing.
fn is_unreadable(view: &dyn View, file: FileId) -> Result<bool> {
    let is_reported =
        DAMAGED_FILES.get_row(view, &file)?.is_some() || FAILED_RESTORES.get_row(view, &file)?.is_some();
    Ok(is_reported
        && FILES.get_row(view, &file)?.is_some_and(|record| record.get_imported_source().is_none()))
}

/// The next files to evict.
struct EvictionSearch {
    controller: Arc<Controller>,
    retention: Duration,
    boot_time: BootTime,
    /// Files that are evicted if they are in the trash.
    named_files: Vec<FileId>,
}

impl EvictionSearch {
    fn list_candidates(&self, view: &dyn View) -> Result<Vec<(FileId, Timestamp)>> {
        let mut queued_files = Vec::new();
        let (accounts, now) = (list_accounts(view)?, get_service_time(view, self.boot_time)?);
        let has_expired = |queue_time| now.saturating_sub(queue_time) >= self.retention;
        for (key, account) in &accounts {
            let limit = EVICTION_BATCH_SIZE - queued_files.len();
            if account.resource == Resource::Entries && limit > 0 && has_expired(account.first_time) {
                let files = account.list_files(view, *key, limit)?;
                queued_files.extend(files.into_iter().take_while(|queued| has_expired(queued.queue_time)));
            }
        }
        for accounts in accounts.chunk_by(|(first, _), (second, _)| first.0 == second.0) {
            let limit = match &accounts[0].1.resource {
                Resource::Entries => {
                    MIN_ENTRY_LIMIT.max(get_counters(view)?.file_count / ENTRY_LIMIT_DIVISOR)
                }
                Resource::Pool(pool) => self.controller.get_trash_limit(pool, 0),
            };
            // Expired files may end the excess.
            if queued_files.is_empty() {
                queued_files = select_evictions(view, accounts, limit, EVICTION_BATCH_SIZE)?;
            }
        }
        let mut candidates =
            Vec::from_iter(queued_files.iter().map(|queued| (queued.file, queued.removal_time)));
        for &file in self.named_files.iter().filter(|_| !accounts.is_empty()) {
            candidates.extend(find_removal_time(view, file)?.map(|time| (file, time)));
        }
        Ok(candidates)
    }
}

impl Leader {
    async fn publish_trash_bytes(&self) {
        let _guard = self.trash.publication_lock.lock().await;
        let publish = || {
            let controller = self.controller.clone();
            self.read_applied_state(move |view| Ok(publish_pool_bytes(view, &controller)?))
        };
        self.retry_until_success("trash account", publish).await;
    }

    /// Moves those of `files` into the trash that it takes, and returns the others. Nobody may be able to open them.
    pub async fn trash_closed_orphans(&self, files: &[FileId]) -> Vec<FileId> {
        if files.is_empty() || self.trash.retention.is_zero() {
            return files.to_vec();
        }
        let list_candidates = || {
            let files = files.to_vec();
            self.read_applied_state(move |view| {
                let mut candidates = Vec::new();
                for file in files {
                    let is_kept = TRASH.get_row(view, &file)?.is_some() && !is_unreadable(view, file)?;
                    candidates.extend(is_kept.then_some(file));
                }
                Ok(candidates)
            })
        };
        let candidates = self.retry_until_success("trash selection", list_candidates).await;
        let fitting_files = self.controller.measure_trash_candidates(&candidates).await;
        let orphans = Vec::from_iter(
            fitting_files.into_iter().map(|(file, pool_bytes)| TrashedOrphan { file, pool_bytes }),
        );
        let mut trashed_files =
            std::collections::BTreeSet::from_iter(orphans.iter().map(|orphan| orphan.file));
        if !orphans.is_empty() {
            let commit = || self.commit_change::<Vec<FileId>>(Change::TrashOrphans(orphans.clone()));
            for file in self.retry_until_success("move to the trash", commit).await {
                trashed_files.remove(&file);
            }
            // A write that lacks space must find the bytes in one of the two accounts.
            self.publish_trash_bytes().await;
            let trashed_files = Vec::from_iter(trashed_files.iter().copied());
            trashed_files.iter().for_each(|&file| self.controller.notify_file_trashed(file));
            self.with_sessions(|table| table.locks.end_deletion(&trashed_files));
        }
        files.iter().copied().filter(|file| !trashed_files.contains(file)).collect()
    }

    /// Commits `change`, which deletes files from the trash, and queues the deletion of their data.
    async fn commit_trash_deletion(&self, change: Change) -> Result<()> {
        let _guard = self.trash.publication_lock.lock().await;
        let orphans: Vec<FileId> = self.commit_change(change).await?;
        for &file in &orphans {
            self.controller.notify_file_discarded(file);
        }
        self.with_sessions(|table| orphans.into_iter().for_each(|file| table.locks.add_orphan(file)));
        let controller = self.controller.clone();
        self.read_applied_state(move |view| Ok(publish_pool_bytes(view, &controller)?)).await
    }

    /// Returns whether it has evicted any file. `cursors` continue the scans for unreadable files.
    async fn evict_next_files(&self, cursors: &parking_lot::Mutex<[Option<FileId>; 2]>) -> Result<bool> {
        let mut search = EvictionSearch {
            controller: self.controller.clone(),
            retention: self.trash.retention,
            boot_time: self.runtime.get_boot_time(),
            named_files: self.controller.take_unmovable_files(),
        };
        let [last_damaged, last_failed] = *cursors.lock();
        let read = move |view: &dyn View| {
            let damaged = DAMAGED_FILES.scan_rows(view, &(), last_damaged.as_ref(), EVICTION_BATCH_SIZE)?;
            let failed = FAILED_RESTORES.scan_rows(view, &(), last_failed.as_ref(), EVICTION_BATCH_SIZE)?;
            let pages: [Vec<_>; 2] =
                [damaged.iter().map(|row| row.0).collect(), failed.iter().map(|row| row.0).collect()];
            for &file in pages.iter().flatten() {
                if find_removal_time(view, file)?.is_some() && is_unreadable(view, file)? {
                    search.named_files.push(file);
                }
            }
            Ok((search.list_candidates(view)?, pages.map(|page| page.get(EVICTION_BATCH_SIZE - 1).copied())))
        };
        let (candidates, next_cursors) = self.read_applied_state(read).await?;
        *cursors.lock() = next_cursors;
        if candidates.is_empty() {
            return Ok(false);
        }
        self.commit_trash_deletion(Change::EvictTrash(candidates)).await.map(|()| true)
    }

    /// Runs until it is dropped.
    pub async fn maintain_trash(&self) {
        let cursors = Default::default();
        loop {
            _ = self.runtime.run_with_timeout(REVIEW_INTERVAL, self.controller.wait_for_trash_change()).await;
            self.controller.end_trash_shortages();
            // A leader whose state may be rolled back must delete nothing.
            if self.controller.check_verification().await.is_ok() {
                while self.retry_until_success("trash eviction", || self.evict_next_files(&cursors)).await {}
            }
        }
    }

    /// The record of a file that was written just before its removal has no size yet, so its objects are asked.
    pub async fn list_trash(&self, request: ListTrash) -> Result<TrashPage> {
        let boot_time = self.runtime.get_boot_time();
        let read = self.read_applied_state(move |view| list_trash(view, &request, boot_time));
        let (mut page, unsealed_indexes) = self.run_with_confirmation(read).await?;
        let queries =
            unsealed_indexes.iter().map(|&index| self.controller.query_file_totals(page.entries[index].file));
        for (&index, totals) in unsealed_indexes.iter().zip(join_all(queries).await) {
            let entry = &mut page.entries[index];
            entry.size = totals.map_or(entry.size, |totals| totals.size);
        }
        Ok(page)
    }

    pub async fn discard_trash(&self, request: DiscardTrash) -> Result<()> {
        self.commit_trash_deletion(Change::DiscardTrash(request)).await
    }

    pub async fn undelete_files(&self, request: Undelete) -> Result<()> {
        let files = Vec::from_iter(request.entries.iter().map(|&(file, _)| file));
        // These locks keep an orphan from being selected for its deletion until the command is applied.
        let grants = self.with_sessions(|table| {
            Vec::from_iter(files.iter().map(|&file| table.locks.begin_grant(file, AccessMode::Read).ok()))
        });
        let result = if grants.contains(&None) {
            Err(MetadataError::Unavailable("a file is being moved to the trash, or deleted".into()).into())
        } else {
            self.commit_change::<()>(Change::Undelete(request)).await
        };
        self.with_sessions(|table| {
            for (&file, grant) in files.iter().zip(grants) {
                grant.into_iter().for_each(|grant| table.locks.end_grant(file, grant));
            }
        });
        result?;
        let view = self.store.get_view();
        for file in files.into_iter().filter(|&file| !is_orphan(&*view, file)) {
            self.controller.forget_unlinked_file(file);
        }
        self.publish_trash_bytes().await;
        Ok(())
    }
}
