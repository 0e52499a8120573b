//! Moves the orphans that nobody has open into the trash, or deletes them. `docs/internals/trash.md` has the states.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use futures::future::join;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use stripefs_consensus::View;
use stripefs_controller_state::record::tables::FILES;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::MetadataError;

use super::Leader;
use super::trash::is_orphan;
use crate::failure::{Failure, Result};
use crate::namespace::trash::{TrashedOrphan, find_removal_age, list_removal_times};
use crate::state::Change;
use crate::state::tables::ORPHANS;

const TICK_INTERVAL: Duration = Duration::from_millis(250);
const TIER_RETRY_DELAY: Duration = Duration::from_secs(1);
const ORPHAN_PAGE_SIZE: usize = 4096;
const DELETION_BATCH_SIZE: usize = 256;
/// Each replica or shard costs two rows in the serial apply, and one file can have thousands.
const MAX_DELETED_REPLICA_COUNT: usize = 4096;
/// A deferred orphan is tried again after this part of the time since its removal, within these bounds.
const DEFERRAL_DIVISOR: u32 = 8;
const MIN_DEFERRAL: Duration = Duration::from_secs(1);
pub(super) const MAX_DEFERRAL: Duration = Duration::from_secs(60);

/// A record that is absent or unreadable counts as empty.
fn count_replicas(view: &dyn View, file: FileId) -> usize {
    FILES.get_row(view, &file).ok().flatten().map_or(0, |record| {
        record.objects.iter().map(|object| object.replicas.len()).sum::<usize>()
            + record.list_shards().count()
    })
}

/// Ends each batch with the file that reaches [`MAX_DELETED_REPLICA_COUNT`].
fn split_deletions(files: &[FileId], count_replicas: impl Fn(FileId) -> usize) -> Vec<&[FileId]> {
    let mut replica_count = 0;
    Vec::from_iter(files.split_inclusive(|&file| {
        replica_count += count_replicas(file);
        let is_full = replica_count >= MAX_DELETED_REPLICA_COUNT;
        if is_full {
            replica_count = 0;
        }
        is_full
    }))
}

impl Leader {
    async fn load_orphans(&self) {
        let mut after = None;
        loop {
            let read_page = || {
                self.read_applied_state(move |view| {
                    Ok(ORPHANS.scan_rows(view, &(), after.as_ref(), ORPHAN_PAGE_SIZE)?)
                })
            };
            let page = self.retry_until_success("orphan scan", read_page).await;
            let Some(&(last_file, ())) = page.last() else { return };
            after = Some(last_file);
            page.iter().for_each(|&(file, ())| self.controller.notify_file_unlinked(file));
            self.with_sessions(|table| page.into_iter().for_each(|(file, ())| table.locks.add_orphan(file)));
        }
    }

    /// Runs until it is dropped.
    pub async fn delete_orphans(&self) {
        self.load_orphans().await;
        // These files have their own loop, so that an outage of the tier delays no other deletion.
        let tier_queue = Mutex::default();
        join(self.delete_closed_orphans(&tier_queue), self.delete_orphans_with_stale_copies(&tier_queue))
            .await;
    }

    /// Leaves `file` an orphan that can be undeleted, and selects it again after `delay`.
    fn defer_orphan(&self, file: FileId, delay: Duration) {
        self.with_sessions(|table| table.locks.end_deletion(&[file]));
        self.trash.deferred_orphans.lock().insert((self.runtime.get_boot_time() + delay, file));
    }

    /// Queues the deferred orphans that are due within `margin`.
    pub fn queue_deferred_orphans(&self, margin: Duration) {
        let end = (self.runtime.get_boot_time() + margin, FileId(u64::MAX));
        let files = Vec::from_iter(self.trash.deferred_orphans.lock().extract_if(..=end, |_| true));
        self.with_sessions(|table| files.into_iter().for_each(|(_, file)| table.locks.add_orphan(file)));
    }

    /// Commits a command for `files`. One file that is refused must not stop the others, so it is deferred. Returns the
    /// other files, and the responses.
    async fn commit_for_orphans<T: DeserializeOwned>(
        &self,
        task: &str,
        files: &[FileId],
        build_change: impl Fn(&[FileId]) -> Change,
    ) -> (Vec<FileId>, Vec<T>) {
        let (mut batches, mut accepted_files, mut responses) = (vec![files], Vec::new(), Vec::new());
        while let Some(batch) = batches.pop().filter(|batch| !batch.is_empty()) {
            let commit = || async {
                match self.commit_change::<T>(build_change(batch)).await {
                    Err(Failure::Refused(error)) if !matches!(error, MetadataError::NotLeader { .. }) => {
                        Ok(Err(error))
                    }
                    result => result.map(Ok),
                }
            };
            match (self.retry_until_success(task, commit).await, batch) {
                (Ok(response), _) => {
                    accepted_files.extend(batch);
                    responses.push(response);
                }
                (Err(error), &[file]) => {
                    tracing::error!(task, %file, %error, "a command for a removed file was refused");
                    self.defer_orphan(file, MAX_DEFERRAL);
                }
                (Err(_), _) => batches.extend(<[_; 2]>::from(batch.split_at(batch.len() / 2))),
            }
        }
        (accepted_files, responses)
    }

    async fn commit_orphan_deletion(&self, files: &[FileId]) {
        self.controller.prepare_deletions(files).await;
        let build_change = |files: &[FileId]| Change::DeleteOrphans(files.to_vec());
        for batch in split_deletions(files, |file| count_replicas(&*self.store.get_view(), file)) {
            let (files, _) = self.commit_for_orphans::<()>("orphan deletion", batch, build_change).await;
            self.with_sessions(|table| table.locks.end_deletion(&files));
            files.iter().for_each(|&file| self.controller.notify_file_changed(file));
        }
    }

    /// Keeps every later leader from opening or undeleting the orphans `files`.
    async fn delete_inodes(&self, files: &[FileId]) -> Result<()> {
        if self.controller.get_cluster_version().is_current() {
            return self.commit_change(Change::DeleteOrphanInodes(files.to_vec())).await;
        }
        // Version 5 deletes an inode before its data only on the way out of the trash.
        let orphans = files.iter().map(|&file| TrashedOrphan { file, pool_bytes: Vec::new() }).collect();
        self.commit_change::<Vec<FileId>>(Change::TrashOrphans(orphans)).await?;
        let files = files.to_vec();
        let candidates = self.read_applied_state(move |view| list_removal_times(view, files)).await?;
        self.commit_change::<Vec<FileId>>(Change::EvictTrash(candidates)).await.map(drop)
    }

    async fn delete_orphans_with_stale_copies(&self, tier_queue: &Mutex<VecDeque<FileId>>) {
        loop {
            let files = Vec::from_iter((0..DELETION_BATCH_SIZE).map_while(|_| tier_queue.lock().pop_front()));
            if files.is_empty() {
                self.runtime.sleep(TICK_INTERVAL).await;
                continue;
            }
            // Only the current leader knows that no session reads the backing of one of `files`.
            self.retry_until_success("stale copy deletion", || self.confirm_term()).await;
            let ready_files = self.controller.delete_stale_copies(&files).await;
            self.commit_orphan_deletion(&ready_files).await;
            tier_queue.lock().extend(files.iter().filter(|file| !ready_files.contains(file)));
            if ready_files.is_empty() {
                self.runtime.sleep(TIER_RETRY_DELAY).await;
            }
        }
    }

    /// Returns the next orphans that nobody has open, and that nobody can open or undelete from now on.
    fn begin_orphan_deletion(&self) -> Vec<FileId> {
        let (files, undeleted_files): (Vec<_>, Vec<_>) = self.with_sessions(|table| {
            if !table.can_delete_orphans() {
                return Default::default();
            }
            // An undelete holds a lock until it is applied, so this view has each one that `begin_deletion` could miss.
            let view = self.store.get_view();
            let files = table.locks.begin_deletion(DELETION_BATCH_SIZE);
            let (files, undeleted_files): (_, Vec<_>) =
                files.into_iter().partition(|&file| is_orphan(&*view, file));
            table.locks.end_deletion(&undeleted_files);
            (files, undeleted_files)
        });
        undeleted_files.into_iter().for_each(|file| self.controller.forget_unlinked_file(file));
        files
    }

    /// Moves those of `files` into the trash that it takes. Returns those that are to be deleted.
    async fn trash_closed_orphans(&self, files: &[FileId]) -> Vec<FileId> {
        let retention = self.get_trash_retention().unwrap_or(Duration::MAX);
        if files.is_empty() || retention.is_zero() {
            return files.to_vec();
        }
        let read_ages = || {
            let (files, boot_time) = (files.to_vec(), self.runtime.get_boot_time());
            self.read_applied_state(move |view: &dyn View| {
                files
                    .into_iter()
                    .map(|file| find_removal_age(view, file, boot_time))
                    .collect::<Result<Vec<_>>>()
            })
        };
        let ages = self.retry_until_success("trash selection", read_ages).await;
        let (candidates, ages): (Vec<FileId>, Vec<_>) =
            files.iter().zip(ages).filter_map(|(&file, age)| Some((file, age?))).unzip();
        let charges = self.controller.measure_trash_candidates(&candidates).await;
        let (mut kept_files, mut pool_bytes) = (BTreeSet::new(), std::collections::BTreeMap::new());
        for ((file, age), charge) in candidates.into_iter().zip(ages).zip(charges) {
            if charge.exceeds_limit {
                continue;
            } else if charge.is_measured || age >= retention {
                pool_bytes.insert(file, charge.pool_bytes);
            } else {
                // No limit and no shortage would free the bytes that the accounts lack.
                self.defer_orphan(file, (age / DEFERRAL_DIVISOR).clamp(MIN_DEFERRAL, MAX_DEFERRAL));
            }
            kept_files.insert(file);
        }
        let build_change = |files: &[FileId]| {
            let build_orphan = |&file: &FileId| TrashedOrphan { file, pool_bytes: pool_bytes[&file].clone() };
            Change::TrashOrphans(files.iter().map(build_orphan).collect())
        };
        let orphans = Vec::from_iter(pool_bytes.keys().copied());
        let (mut trashed_files, discarded_files) =
            self.commit_for_orphans::<Vec<FileId>>("move to the trash", &orphans, build_change).await;
        discarded_files.iter().flatten().for_each(|file| _ = kept_files.remove(file));
        trashed_files.retain(|file| kept_files.contains(file));
        if !trashed_files.is_empty() {
            // A write that lacks space must find the bytes in one of the two accounts.
            self.publish_trash_bytes().await;
            trashed_files.iter().for_each(|&file| self.controller.notify_file_trashed(file));
            self.with_sessions(|table| table.locks.end_deletion(&trashed_files));
        }
        files.iter().copied().filter(|file| !kept_files.contains(file)).collect()
    }

    async fn delete_closed_orphans(&self, tier_queue: &Mutex<VecDeque<FileId>>) {
        loop {
            self.end_retentions();
            self.queue_deferred_orphans(Duration::ZERO);
            let files = self.begin_orphan_deletion();
            let (waiting_files, ready_files): (Vec<FileId>, Vec<FileId>) = self
                .trash_closed_orphans(&files)
                .await
                .into_iter()
                .partition(|&file| self.controller.has_stale_copies(file));
            self.commit_orphan_deletion(&ready_files).await;
            if !waiting_files.is_empty() {
                // A stale copy can be the backing, without which the file is unreadable.
                self.retry_until_success("inode deletion", || self.delete_inodes(&waiting_files)).await;
                tier_queue.lock().extend(waiting_files);
            }
            if files.len() < DELETION_BATCH_SIZE {
                self.runtime.sleep(TICK_INTERVAL).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wide_files_are_deleted_in_smaller_batches() {
        let files = Vec::from_iter((0..256).map(FileId));
        for (replica_count, batch_length) in [(2, 256), (1024, 4), (1500, 3), (10_000, 1)] {
            assert_eq!(
                split_deletions(&files, |_| replica_count),
                Vec::from_iter(files.chunks(batch_length))
            );
        }
    }
}
