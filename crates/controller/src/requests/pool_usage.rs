//! The figures for the watermarks of a release policy. Each counts every copy, and `None` stands for all pools.

use stripefs_controller_state::record::FileRecord;
use stripefs_planning::object_sizes::ObjectSizes;

use crate::Controller;

impl Controller {
    /// Returns the bytes that files need, and those that are offered, unless a target has not reported yet.
    pub fn get_pool_usage(&self, pool: Option<&String>) -> Option<(u64, u64)> {
        let cluster = self.cluster.read();
        let mut names = cluster.pools.keys().filter(|name| pool.is_none() || name.as_ref() == pool);
        names.try_fold((0, 0), |(used_sum, offered_sum): (u64, u64), name| {
            let (free_bytes, offered_bytes) = cluster.get_free_and_offered_bytes(name)?;
            let used_bytes = offered_bytes.saturating_sub(free_bytes);
            Some((used_sum.saturating_add(used_bytes), offered_sum.saturating_add(offered_bytes)))
        })
    }

    pub fn count_pool_bytes(&self, record: &FileRecord, pool: Option<&String>) -> u64 {
        let sums = self.cluster.read().sum_by_pool(&ObjectSizes::default().compute_release(record));
        let sums = sums.iter().filter(|(name, _)| pool.is_none() || name.as_ref() == pool);
        sums.map(|(_, sum)| sum.releasable_bytes).fold(0, u64::saturating_add)
    }
}
