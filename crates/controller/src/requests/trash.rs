//! The space of the trash, which counts as free. The metadata service owns its files, and evicts them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stripefs_layout::{BootTime, FileId};
use stripefs_planning::restripe::plan_fill;
use stripefs_planning::space::Reservations;
use tokio::sync::Notify;

use crate::Controller;

/// A pool keeps no trash for this long after something has lacked space in it. By then its bytes are pending frees.
const SHORTAGE_DURATION: Duration = Duration::from_secs(3);
/// A drain reports further files again in its next pass.
const MAX_UNMOVABLE_COUNT: usize = 4096;

type PoolBytes = Vec<(Option<String>, u64)>;

#[derive(Default)]
pub(crate) struct TrashDemands {
    /// Lock it after the cluster map.
    shortage_ends: Mutex<BTreeMap<Option<String>, BootTime>>,
    unmovable_files: Mutex<BTreeSet<FileId>>,
    change: Notify,
}

impl Controller {
    pub fn set_trash_bytes(&self, mut bytes: BTreeMap<Option<String>, u64>) {
        let mut cluster = self.cluster.write();
        self.trash.shortage_ends.lock().keys().for_each(|pool| _ = bytes.entry(pool.clone()).or_default());
        cluster.trash_bytes = bytes;
    }

    /// Call periodically.
    pub fn end_trash_shortages(&self) {
        let (mut cluster, now) = (self.cluster.write(), self.runtime.get_boot_time());
        let mut ends = self.trash.shortage_ends.lock();
        ends.retain(|_, end| now < *end);
        cluster.trash_bytes.retain(|pool, bytes| *bytes > 0 || ends.contains_key(pool));
    }

    /// Returns the most that the trash may keep in `pool`, where `unlinked_bytes` are about to join it.
    pub fn get_trash_limit(&self, pool: &Option<String>, unlinked_bytes: u64) -> u64 {
        if self.trash.shortage_ends.lock().contains_key(pool) {
            return 0;
        }
        self.cluster.read().get_trash_limit(pool, unlinked_bytes)
    }

    /// Returns what the deletion of `file` will release once it is filled, if its import has yet to start that fill.
    fn estimate_import_fill(&self, file: FileId) -> Option<Reservations> {
        let record = self.load_file(file).ok()?;
        record.get_imported_source().filter(|_| record.is_released())?;
        let sizes = (record.backing.as_ref()?.length, record.get_backed_bytes());
        let plan = plan_fill(&self.cluster.read(), (&record.get_striping(), None), sizes, 1, file.0).ok()?;
        let mut release = Reservations::default();
        for (target, bytes) in plan.reservations.list_unwritten_bytes() {
            release.add_releasable_bytes(target, bytes);
        }
        Some(release)
    }

    /// Returns those of the orphans `files` that are within the limit of the trash by themselves.
    pub async fn measure_trash_candidates(self: &Arc<Self>, files: &[FileId]) -> Vec<(FileId, PoolBytes)> {
        let estimate_release = async |&file: &FileId| match self.estimate_import_fill(file) {
            None => self.estimate_release(file, true).await,
            release => release,
        };
        let releases = join_all(files.iter().map(estimate_release)).await;
        let measure_file = |(&file, release): (&FileId, Option<_>)| {
            let sums = self.cluster.read().sum_by_pool(&release?);
            let pool_bytes = Vec::from_iter(sums.into_iter().map(|(pool, sum)| (pool, sum.releasable_bytes)));
            let is_within_limit =
                pool_bytes.iter().all(|(pool, bytes)| *bytes <= self.get_trash_limit(pool, *bytes));
            is_within_limit.then_some((file, pool_bytes))
        };
        files.iter().zip(releases).filter_map(measure_file).collect()
    }

    /// Call after [`Self::set_trash_bytes`] has included `file`.
    pub fn notify_file_trashed(self: &Arc<Self>, file: FileId) {
        self.forget_unlinked_file(file);
        self.notify_file_changed(file);
        self.trash.change.notify_one();
    }

    pub(super) fn has_trash(&self, pools: &BTreeSet<Option<String>>) -> bool {
        let cluster = self.cluster.read();
        pools.iter().any(|pool| cluster.get_trash_bytes(pool) > 0)
    }

    /// Makes the trash give up its space in `pool`, or with `None` in all pools.
    pub(crate) fn request_trash_space(&self, pool: Option<&String>) {
        let (cluster, end) = (self.cluster.read(), self.runtime.get_boot_time() + SHORTAGE_DURATION);
        let pools = cluster.trash_bytes.iter().filter(|(_, bytes)| **bytes > 0).map(|(name, _)| name);
        for name in pools.filter(|name| pool.is_none() || name.as_ref() == pool) {
            self.trash.shortage_ends.lock().insert(name.clone(), end);
            self.trash.change.notify_one();
        }
    }

    /// Call if a drain finds no destination for `file`. It has no effect during an outage, which may be the cause.
    pub(crate) fn report_unmovable_file(&self, file: FileId) {
        let cluster = self.cluster.read();
        let may_return = |&target: &_| {
            !cluster.is_reachable(target) && !cluster.is_lost(target) && !cluster.is_draining(target)
        };
        if cluster.targets.keys().any(may_return) {
            return;
        }
        let mut files = self.trash.unmovable_files.lock();
        if files.len() < MAX_UNMOVABLE_COUNT {
            files.insert(file);
        }
    }

    /// Returns the files that have blocked a drain since the last call.
    pub fn take_unmovable_files(&self) -> Vec<FileId> {
        std::mem::take(&mut *self.trash.unmovable_files.lock()).into_iter().collect()
    }

    /// Returns once the trash may have exceeded a limit.
    pub async fn wait_for_trash_change(&self) {
        self.trash.change.notified().await;
    }
}
