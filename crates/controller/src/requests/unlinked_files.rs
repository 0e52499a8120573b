//! The space of files that have lost their last name. It joins the pools' pending frees at their deletion.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stripefs_layout::{BootTime, FileId};
use stripefs_planning::object_sizes::ObjectSizes;
use stripefs_planning::space::Reservations;

use crate::Controller;

/// Programs often close a file just after its unlink, so until then an open file is expected to be deleted too.
const EXPECTED_CLOSE_DELAY: Duration = Duration::from_secs(2);
/// The kernel tells a mount of a close only after `close` has returned.
const RELEASE_DELAY: Duration = Duration::from_millis(100);
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(1);
/// Bounds the work of one request.
const MAX_ESTIMATE_COUNT: usize = 1024;

#[derive(Default)]
pub(crate) struct UnlinkedFile {
    expected_close_time: BootTime,
    /// What its deletion releases. It is estimated only when that is needed.
    release: Reservations,
    estimate_expiry: BootTime,
}

impl Controller {
    /// Call after `file` has lost its last name, and in a new term for each such file.
    pub fn notify_file_unlinked(&self, file: FileId) {
        let expected_close_time = self.runtime.get_boot_time() + EXPECTED_CLOSE_DELAY;
        self.unlinked_files
            .lock()
            .insert(file, UnlinkedFile { expected_close_time, ..UnlinkedFile::default() });
    }

    /// Call after `file` has left the trash to be deleted. Nobody has it open.
    pub fn notify_file_discarded(&self, file: FileId) {
        self.unlinked_files.lock().insert(file, UnlinkedFile::default());
    }

    /// Returns files that have left the trash, and whose bytes are no pending frees yet.
    pub(super) fn list_discarded_files(&self) -> Vec<FileId> {
        let files = self.unlinked_files.lock();
        let discarded = files.iter().filter(|(_, file)| file.expected_close_time == BootTime::default());
        discarded.map(|(&file, _)| file).take(MAX_ESTIMATE_COUNT).collect()
    }

    /// Call after `file` has entered the trash, or got a name again.
    pub fn forget_unlinked_file(&self, file: FileId) {
        self.unlinked_files.lock().remove(&file);
    }

    /// Must precede the deletion of `files`, which removes their records.
    pub async fn prepare_deletions(self: &Arc<Self>, files: &[FileId]) {
        let measures_objects = self.cluster.read().pools.values().any(|pool| pool.space.is_nearly_full());
        join_all(files.iter().map(|&file| self.estimate_release(file, measures_objects))).await;
    }

    pub(super) fn record_file_deletion(&self, file: FileId) {
        let mut unlinked_files = self.unlinked_files.lock();
        for (target, part) in
            unlinked_files.remove(&file).iter().flat_map(|file| file.release.list_reservations())
        {
            self.cluster.write().add_retired_bytes(target, part.releasable_bytes);
        }
    }

    /// Returns those of `files` whose close is neither done nor expected, so that waiting for their space is in vain.
    pub async fn list_held_files(&self, mut files: Vec<FileId>) -> Vec<FileId> {
        self.runtime.sleep(RELEASE_DELAY).await;
        {
            let (unlinked_files, now) = (self.unlinked_files.lock(), self.runtime.get_boot_time());
            files.retain(|file| unlinked_files.get(file).is_none_or(|file| file.expected_close_time <= now));
        }
        self.locks.confirm_open_files(files).await
    }

    /// Returns whether pending frees and unlinked files will make room in one of `pools` for a write to `written_file`.
    pub(super) async fn expects_space(
        self: &Arc<Self>,
        written_file: FileId,
        pools: &BTreeSet<Option<String>>,
    ) -> bool {
        let (files, outdated_files): (Vec<_>, Vec<_>) = {
            let (unlinked_files, now) = (self.unlinked_files.lock(), self.runtime.get_boot_time());
            let files = Vec::from_iter(unlinked_files.keys().copied().filter(|&file| file != written_file));
            let outdated_files =
                files.iter().copied().filter(|file| unlinked_files[file].estimate_expiry <= now).collect();
            (files, outdated_files)
        };
        let estimates =
            outdated_files.iter().take(MAX_ESTIMATE_COUNT).map(|&file| self.estimate_release(file, true));
        join_all(estimates).await;
        let mut files = BTreeSet::from_iter(files);
        if outdated_files.len() <= MAX_ESTIMATE_COUNT && !self.covers_deficit(&files, pools) {
            return false;
        }
        let held_files = self.list_held_files(Vec::from_iter(files.iter().copied())).await;
        held_files.iter().for_each(|file| _ = files.remove(file));
        outdated_files.iter().skip(MAX_ESTIMATE_COUNT).any(|file| files.contains(file))
            || self.covers_deficit(&files, pools)
    }

    fn covers_deficit(&self, files: &BTreeSet<FileId>, pools: &BTreeSet<Option<String>>) -> bool {
        let mut release = Reservations::default();
        let unlinked_files = self.unlinked_files.lock();
        files
            .iter()
            .filter_map(|file| unlinked_files.get(file))
            .for_each(|file| release.add_reservations(&file.release));
        let cluster = self.cluster.read();
        let sums = cluster.sum_by_pool(&release);
        let get_released_bytes = |name| sums.get(name).map_or(0, |sum| sum.releasable_bytes);
        pools.iter().any(|name| {
            cluster.pools.get(name).is_some_and(|pool| pool.expects_space(get_released_bytes(name)))
        })
    }

    /// Returns `None` if `file` is deleted. The flag is false if the size of an unsealed file was not measured.
    pub(super) async fn estimate_release(
        self: &Arc<Self>,
        file: FileId,
        measures_objects: bool,
    ) -> Option<(Reservations, bool)> {
        let mut record = self.load_file(file).ok()?;
        let (mut estimate_expiry, mut is_measured) = (BootTime(u64::MAX), record.is_immutable());
        if !record.is_immutable() {
            if measures_objects && let Some(stored_bytes) = self.measure_stored_bytes(file).await {
                // A deletion during the measurement makes it zero.
                record.stored_bytes = record.stored_bytes.max(stored_bytes);
                record.size = record.size.max(stored_bytes);
                is_measured = true;
            }
            estimate_expiry = self.runtime.get_boot_time() + MEASUREMENT_LIFETIME;
        }
        let release = ObjectSizes::default().compute_release(&record);
        if let Some(unlinked) = self.unlinked_files.lock().get_mut(&file) {
            (unlinked.release, unlinked.estimate_expiry) = (release.clone(), estimate_expiry);
        }
        Some((release, is_measured))
    }
}
