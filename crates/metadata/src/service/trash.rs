//! Keeps the trash within its limits, and answers the requests that change it.

mod disk_limit;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stripefs_consensus::{StoreError, View};
use stripefs_controller::Controller;
use stripefs_controller_state::record::tables::DAMAGED_FILES;
use stripefs_layout::{BootTime, FileId, Timestamp};
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::{DiscardTrash, ListTrash, MetadataError, RemovalPage, Undelete};

use super::Leader;
use super::orphans::MAX_DEFERRAL;
use crate::failure::Result;
use crate::namespace::trash::{
    Account, AccountKey, EvictionReason, QueuedFile, Resource, find_removal_service_time, list_accounts,
    list_expired_files, list_trash, select_evictions,
};
use crate::state::Change;
use crate::state::service_clock::get_service_time;
use crate::state::tables::{ORPHANS, get_counters};
use crate::{MetadataOptions, TrashDefect};

const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
const EVICTION_BATCH_SIZE: usize = 512;
/// The trash may hold this many entries, or a twentieth of the number of all files if that is more.
const MIN_ENTRY_LIMIT: u64 = 10_000_000;
const ENTRY_LIMIT_DIVISOR: u64 = 20;

/// Files with their removal times.
type Candidates = Vec<(FileId, Timestamp)>;

#[derive(Default)]
pub(super) struct Trash {
    pub configured_retention: Duration,
    defect: Option<TrashDefect>,
    pub retention: Mutex<Option<Duration>>,
    /// The entries for which the replicas' disks have space.
    disk_entry_limit: Mutex<Option<u64>>,
    /// Orphans that could be neither moved to the trash nor deleted, by the time of their next attempt.
    pub deferred_orphans: Mutex<BTreeSet<(BootTime, FileId)>>,
    /// Held from a read of the accounts until the controller has their sums.
    publication_lock: tokio::sync::Mutex<()>,
}

impl Trash {
    pub fn new(options: &MetadataOptions) -> Self {
        let defect = options.trash_defect.filter(|_| cfg!(feature = "fault-injection"));
        Self { configured_retention: options.get_trash_retention(), defect, ..Self::default() }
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

fn group_by_resource(accounts: &[(AccountKey, Account)]) -> impl Iterator<Item = &[(AccountKey, Account)]> {
    accounts.chunk_by(|(first, _), (second, _)| first.0 == second.0)
}

fn convert_to_candidates(files: impl IntoIterator<Item = QueuedFile>) -> Candidates {
    files.into_iter().map(|queued| (queued.file, queued.removal_time)).collect()
}

/// Returns the next files that have expired, or else that exceed a limit. Expired files may end that excess.
fn find_eviction(
    view: &dyn View,
    controller: &Controller,
    retention: Option<Duration>,
    disk_entry_limit: u64,
    boot_time: BootTime,
) -> Result<Option<(EvictionReason, Candidates)>> {
    let (accounts, now) = (list_accounts(view)?, get_service_time(view, boot_time)?);
    if let Some(retention) = retention.filter(|&retention| retention <= now) {
        let files = list_expired_files(view, &accounts, now - retention, EVICTION_BATCH_SIZE)?;
        if !files.is_empty() {
            return Ok(Some((EvictionReason::Expired(retention), convert_to_candidates(files))));
        }
    }
    for accounts in group_by_resource(&accounts) {
        let resource = &accounts[0].1.resource;
        let limit = match resource {
            Resource::Entries => MIN_ENTRY_LIMIT
                .max(get_counters(view)?.file_count / ENTRY_LIMIT_DIVISOR)
                .min(disk_entry_limit),
            Resource::Pool(pool) => controller.get_trash_limit(pool, 0),
        };
        let files = select_evictions(view, accounts, limit, EVICTION_BATCH_SIZE)?;
        if !files.is_empty() {
            return Ok(Some((EvictionReason::Limit(resource.clone(), limit), convert_to_candidates(files))));
        }
    }
    Ok(None)
}

fn select_for_shortages(view: &dyn View, controller: &Controller) -> Result<Candidates> {
    let mut accounts = list_accounts(view)?;
    accounts.retain(|(_, account)| account.resource != Resource::Entries);
    let list_files = |count| {
        let (mut files, mut listed_files) = (Vec::new(), BTreeSet::new());
        for accounts in group_by_resource(&accounts) {
            let queue = select_evictions(view, accounts, 0, count)?.into_iter();
            files.extend(
                queue
                    .filter(|queued| listed_files.insert(queued.file))
                    .map(|queued| (queued.file, queued.amount)),
            );
        }
        Ok(files)
    };
    crate::namespace::trash::list_removal_times(
        view,
        controller.select_trash_for_shortages(view, &list_files)?,
    )
}

/// Returns the files that `defect` evicts without a valid reason.
fn list_wrong_evictions(
    view: &dyn View,
    defect: TrashDefect,
    own_retention: Duration,
    retention: Option<Duration>,
    boot_time: BootTime,
) -> Result<Candidates> {
    let (now, mut files) = (get_service_time(view, boot_time)?, Vec::new());
    for (key, account) in list_accounts(view)? {
        account.visit_files(view, key, |queued| {
            let age = now.saturating_sub(queued.queue_time);
            let is_evicted = match defect {
                TrashDefect::UseOwnRetention => age >= own_retention && Some(own_retention) != retention,
                TrashDefect::ExpireNonEmptyDirectory => retention.is_some_and(|retention| age >= retention),
                TrashDefect::EvictDamagedFile => DAMAGED_FILES.get_row(view, &queued.file)?.is_some(),
            };
            files.extend((is_evicted && account.resource == Resource::Entries).then_some(queued));
            Ok(true)
        })?;
    }
    Ok(convert_to_candidates(files))
}

impl Leader {
    pub async fn publish_trash_bytes(&self) {
        let _guard = self.trash.publication_lock.lock().await;
        let publish = || {
            let controller = self.controller.clone();
            self.read_applied_state(move |view| Ok(publish_pool_bytes(view, &controller)?))
        };
        self.retry_until_success("trash account", publish).await;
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

    async fn evict_files(&self, reason: EvictionReason, candidates: Candidates) -> Result<()> {
        let change = match self.controller.get_cluster_version().is_current() {
            true => Change::EvictFiles(reason, candidates),
            false => Change::EvictTrash(candidates),
        };
        self.commit_trash_deletion(change).await
    }

    /// Returns whether it has evicted any file for its age or a limit.
    async fn evict_next_files(&self) -> Result<bool> {
        if self.controller.has_trash_requests() {
            let controller = self.controller.clone();
            let candidates =
                self.read_applied_state(move |view| select_for_shortages(view, &controller)).await?;
            for batch in candidates.chunks(EVICTION_BATCH_SIZE) {
                self.evict_files(EvictionReason::Shortage, batch.to_vec()).await?;
            }
        }
        let (controller, retention) = (self.controller.clone(), self.get_trash_retention());
        let boot_time = self.runtime.get_boot_time();
        if let Some(defect) = self.trash.defect {
            let own_retention = self.trash.configured_retention;
            let read = move |view: &dyn View| {
                list_wrong_evictions(view, defect, own_retention, retention, boot_time)
            };
            self.commit_trash_deletion(Change::EvictTrash(self.read_applied_state(read).await?)).await?;
        }
        let disk_limit = self.trash.disk_entry_limit.lock().unwrap_or(u64::MAX);
        let read = move |view: &dyn View| find_eviction(view, &controller, retention, disk_limit, boot_time);
        let Some((reason, candidates)) = self.read_applied_state(read).await? else { return Ok(false) };
        self.evict_files(reason, candidates).await.map(|()| true)
    }

    /// Runs until it is dropped.
    pub async fn maintain_trash(&self) {
        loop {
            _ = self.runtime.run_with_timeout(REVIEW_INTERVAL, self.controller.wait_for_trash_change()).await;
            // A leader whose state may be rolled back must delete nothing.
            if self.controller.check_verification().await.is_ok() {
                while self.retry_until_success("trash eviction", || self.evict_next_files()).await {}
            }
        }
    }

    /// The record of a file that was written just before its removal has no size yet, so its objects are asked.
    pub async fn list_trash(&self, request: ListTrash) -> Result<RemovalPage> {
        let boot_time = self.runtime.get_boot_time();
        let read = self.read_applied_state(move |view| list_trash(view, &request, boot_time));
        let (mut reply, unsealed_indexes) = self.run_with_confirmation(read).await?;
        let page = &mut reply.page;
        let queries =
            unsealed_indexes.iter().map(|&index| self.controller.query_file_totals(page.entries[index].file));
        for (&index, totals) in unsealed_indexes.iter().zip(join_all(queries).await) {
            let entry = &mut page.entries[index];
            entry.size = totals.map_or(entry.size, |totals| totals.size);
            reply.data_change_times[index] = totals.map(|totals| totals.change_time);
        }
        Ok(reply)
    }

    /// Skips the files that were removed after the service time `listing_time`.
    pub async fn discard_trash(
        &self,
        mut request: DiscardTrash,
        listing_time: Option<Duration>,
    ) -> Result<()> {
        let change = match listing_time {
            Some(time) if self.controller.get_cluster_version().is_current() => {
                Change::DiscardListedTrash(request, time)
            }
            Some(time) => {
                let filter_files = move |view: &dyn View| {
                    for file in std::mem::take(&mut request.files) {
                        let is_listed =
                            find_removal_service_time(view, file)?.is_some_and(|removal| removal <= time);
                        request.files.extend(is_listed.then_some(file));
                    }
                    Ok(request)
                };
                Change::DiscardTrash(self.read_applied_state(filter_files).await?)
            }
            None => Change::DiscardTrash(request),
        };
        self.commit_trash_deletion(change).await?;
        self.queue_deferred_orphans(MAX_DEFERRAL);
        Ok(())
    }

    pub async fn undelete_files(&self, request: Undelete) -> Result<()> {
        self.prepare_undelete(&request).await?;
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
