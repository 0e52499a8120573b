//! The space that a truncate frees, which joins the pools' pending frees.

use std::sync::Arc;

use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_layout::{FileId, TargetId};
use stripefs_planning::object_sizes::ObjectSizes;

use crate::Controller;

impl Controller {
    /// Returns the least that a truncate of `file` to `size` frees on each target. It is empty unless a pool is nearly full.
    pub async fn estimate_truncate(self: &Arc<Self>, file: FileId, size: u64) -> Vec<(TargetId, u64)> {
        if !self.cluster.read().pools.values().any(|pool| pool.space.is_nearly_full()) {
            return Vec::new();
        }
        let Some(mut record) = self.load_file(file).ok().filter(|record| !record.is_released()) else {
            return Vec::new();
        };
        if !record.is_immutable()
            && let Some(totals) = self.query_file_totals(file).await
        {
            (record.size, record.stored_bytes) = (totals.size, totals.stored_bytes);
        }
        let erased_bytes = record.stored_bytes.saturating_sub(size);
        let release = ObjectSizes::default().compute_release(&record);
        let frees = release.list_reservations().map(|(target, part)| {
            (target, scale_bytes(part.releasable_bytes, erased_bytes, record.stored_bytes))
        });
        frees.collect()
    }

    /// Call with the result of [`Self::estimate_truncate`], once the truncate is in effect.
    pub fn record_truncate(&self, frees: Vec<(TargetId, u64)>) {
        frees.into_iter().for_each(|(target, bytes)| self.cluster.write().add_retired_bytes(target, bytes));
    }
}
