//! How much of a pool the trash may take.

use super::{ClusterMap, USAGE_DELAY_TICKS};

/// The trash takes at most one part in this many of what a pool offers.
const CAPACITY_DIVISOR: u64 = 20;
/// And of the space that files leave free. It so shrinks ahead of the writers, whose budgets follow the free space.
const FREE_SPACE_DIVISOR: u64 = 4;

impl ClusterMap {
    pub fn get_trash_bytes(&self, pool: &Option<String>) -> u64 {
        self.trash_bytes.get(pool).copied().unwrap_or(0)
    }

    /// Returns the bytes that files leave free in the pool `name`, and those that it offers. While a target has not
    /// reported to this leader, the pool only seems small, and this returns `None`.
    pub fn get_free_and_offered_bytes(&self, name: &Option<String>) -> Option<(u64, u64)> {
        let (pool, targets) = self.pools.get(name).zip(self.pool_targets.get(name))?;
        let is_known = |&target: &_| self.get_target(target).usage.capacity_bytes > 0 || self.is_lost(target);
        let free_bytes = [self.get_trash_bytes(name), pool.pending_free_bytes]
            .into_iter()
            .fold(pool.space.get_spare_bytes(), u64::saturating_add);
        let offered_bytes = pool.space.capacity_bytes.saturating_sub(pool.space.headroom_bytes);
        (self.tick >= USAGE_DELAY_TICKS && targets.iter().all(is_known))
            .then_some((free_bytes, offered_bytes))
    }

    /// Returns the most that the trash may keep in the pool `name`, where `unlinked_bytes` are about to join it.
    pub fn get_trash_limit(&self, name: &Option<String>, unlinked_bytes: u64) -> u64 {
        self.get_free_and_offered_bytes(name).map_or(u64::MAX, |(free_bytes, offered_bytes)| {
            (offered_bytes / CAPACITY_DIVISOR)
                .min(free_bytes.saturating_add(unlinked_bytes) / FREE_SPACE_DIVISOR)
        })
    }
}
