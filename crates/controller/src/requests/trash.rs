//! The space of the trash, which counts as free. The metadata service owns its files, and evicts them.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stripefs_consensus::{StoreError, Table, View};
use stripefs_layout::FileId;
use stripefs_planning::restripe::plan_fill;
use stripefs_planning::space::Reservations;
use tokio::sync::Notify;

use super::trash_shortages::Shortages;
use crate::{Controller, TrashLookup};

/// What the trash would be charged for an orphan.
pub struct TrashCharge {
    pub pool_bytes: Vec<(Option<String>, u64)>,
    /// False if its objects have not answered, so that `pool_bytes` are a lower bound.
    pub is_measured: bool,
    /// The file alone exceeds the limit of a pool's trash.
    pub exceeds_limit: bool,
}

#[derive(Default)]
pub(crate) struct TrashDemands {
    /// Lock it after the cluster map.
    pub(super) shortages: Mutex<Shortages>,
    pub(super) change: Notify,
}

/// Returns up to `limit` rows of `table`. It omits the files in the trash, whose damage needs nobody's attention.
pub(crate) fn scan_outside_trash<V: Serialize + DeserializeOwned>(
    view: &dyn View,
    is_in_trash: TrashLookup,
    table: Table<FileId, V>,
    mut after: Option<FileId>,
    limit: usize,
) -> Result<Vec<(FileId, V)>, StoreError> {
    let mut rows = Vec::new();
    while rows.len() < limit {
        let page = table.scan_rows(view, &(), after.as_ref(), crate::background::PAGE_SIZE)?;
        let Some(&(last_file, _)) = page.last() else { break };
        after = Some(last_file);
        for row in page {
            if rows.len() < limit && !is_in_trash(view, row.0)? {
                rows.push(row);
            }
        }
    }
    Ok(rows)
}

impl Controller {
    /// Returns what the report that `file` blocks a drain or a repair adds if the file has no path.
    pub(crate) fn describe_trash_remedy(&self, file: FileId) -> &'static str {
        match self.read_state(|view, _| (self.is_in_trash)(view, file)) {
            Ok(true) => {
                "; the file is in the trash, which `stripefs trash empty stripefs:/` deletes for good"
            }
            _ => "",
        }
    }

    pub fn set_trash_bytes(&self, bytes: BTreeMap<Option<String>, u64>) {
        self.cluster.write().set_trash_bytes(bytes);
    }

    /// Returns the most that the trash may keep in `pool`, where `unlinked_bytes` are about to join it.
    pub fn get_trash_limit(&self, pool: &Option<String>, unlinked_bytes: u64) -> u64 {
        self.cluster.read().get_trash_limit(pool, unlinked_bytes)
    }

    /// Returns what the deletion of `file` will release once it is filled, and whether that is known. Returns `None`
    /// unless its import has yet to start that fill.
    fn estimate_import_fill(&self, file: FileId) -> Option<(Reservations, bool)> {
        let record = self.load_file(file).ok()?;
        record.get_imported_source().filter(|_| record.is_released())?;
        let sizes = (record.backing.as_ref()?.length, record.get_backed_bytes());
        let plan = plan_fill(&self.cluster.read(), (&record.get_striping(), None), sizes, 1, file.0);
        let mut release = Reservations::default();
        for (target, bytes) in plan.iter().flat_map(|plan| plan.reservations.list_unwritten_bytes()) {
            release.add_releasable_bytes(target, bytes);
        }
        Some((release, plan.is_ok()))
    }

    /// Returns the charge of each of the orphans `files`.
    pub async fn measure_trash_candidates(self: &Arc<Self>, files: &[FileId]) -> Vec<TrashCharge> {
        let measure_file = async |&file: &FileId| {
            let (release, is_measured) = match self.estimate_import_fill(file) {
                None => self.estimate_release(file, true).await.unwrap_or_default(),
                Some(estimate) => estimate,
            };
            let sums = self.cluster.read().sum_by_pool(&release);
            let pool_bytes = Vec::from_iter(sums.into_iter().map(|(pool, sum)| (pool, sum.releasable_bytes)));
            let exceeds_limit =
                pool_bytes.iter().any(|(pool, bytes)| *bytes > self.get_trash_limit(pool, *bytes));
            TrashCharge { pool_bytes, is_measured, exceeds_limit }
        };
        join_all(files.iter().map(measure_file)).await
    }

    /// Call after [`Self::set_trash_bytes`] has included `file`.
    pub fn notify_file_trashed(self: &Arc<Self>, file: FileId) {
        self.forget_unlinked_file(file);
        self.notify_file_changed(file);
        self.trash.change.notify_one();
    }

    /// Returns once the trash may have exceeded a limit, or work has requested its space.
    pub async fn wait_for_trash_change(&self) {
        self.trash.change.notified().await;
    }
}
