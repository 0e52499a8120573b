//! How much of a pool the trash may take, and which work may wait for its space.

use std::collections::BTreeMap;
use std::time::Duration;

use stripefs_layout::FileId;
use stripefs_protocol::metadata::ServerState;

use super::{ClusterMap, USAGE_DELAY_TICKS, count_ticks};

/// The trash takes at most one part in this many of what a pool offers.
const CAPACITY_DIVISOR: u64 = 20;
/// And of the space that files leave free. It so shrinks ahead of the writers, whose budgets follow the free space.
const FREE_SPACE_DIVISOR: u64 = 4;

/// By then the bytes of evicted files are pending frees.
const EVICTION_TICKS: u64 = count_ticks(Duration::from_secs(3));
/// By then a file that has left the trash is deleted, unless it waits for the tier.
const DELETION_TICKS: u64 = count_ticks(Duration::from_secs(1));
/// Work that waits for space plans again several times within this.
const REFUSAL_TICKS: u64 = count_ticks(Duration::from_secs(5));
/// A disk that is absent for longer was probably replaced.
const MAX_ABSENCE_TICKS: u64 = count_ticks(Duration::from_secs(24 * 3600));

#[derive(Clone, Debug, Default)]
pub(super) struct TrashSpace {
    /// Omits the pools without trash.
    pool_bytes: BTreeMap<Option<String>, u64>,
    /// When which pool's trash has shrunk by how many bytes, which are no pending frees yet.
    recent_decreases: Vec<(u64, Option<String>, u64)>,
    /// The last eviction for a shortage.
    eviction_tick: Option<u64>,
    /// When it was found that no eviction helps the work on a file, or with `true` a write to it.
    refusal_ticks: BTreeMap<(FileId, bool), u64>,
}

impl ClusterMap {
    pub fn get_trash_bytes(&self, pool: &Option<String>) -> u64 {
        self.trash.pool_bytes.get(pool).copied().unwrap_or(0)
    }

    pub fn set_trash_bytes(&mut self, pool_bytes: BTreeMap<Option<String>, u64>) {
        if pool_bytes.iter().any(|(pool, bytes)| *bytes > self.get_trash_bytes(pool)) {
            self.trash.refusal_ticks.retain(|&(_, is_write), _| !is_write);
        }
        self.trash.recent_decreases.retain(|(tick, ..)| self.tick - tick < DELETION_TICKS);
        for (pool, old_bytes) in std::mem::replace(&mut self.trash.pool_bytes, pool_bytes) {
            let bytes = old_bytes.saturating_sub(self.get_trash_bytes(&pool));
            self.trash.recent_decreases.extend((bytes > 0).then_some((self.tick, pool, bytes)));
        }
    }

    pub fn record_eviction(&mut self) {
        self.trash.eviction_tick = Some(self.tick);
    }

    pub fn has_recent_eviction(&self) -> bool {
        self.trash.eviction_tick.is_some_and(|tick| self.tick - tick < EVICTION_TICKS)
    }

    pub fn refuse_trash_request(&mut self, file: FileId, is_write: bool) {
        self.trash.refusal_ticks.retain(|_, tick| self.tick - *tick < REFUSAL_TICKS);
        self.trash.refusal_ticks.insert((file, is_write), self.tick);
    }

    /// Returns whether work on `file` that lacks space should request that of the trash, and wait for the answer.
    pub fn may_evict_trash_for(&self, file: FileId, is_write: bool) -> bool {
        let refusal_tick = self.trash.refusal_ticks.get(&(file, is_write));
        (!self.trash.pool_bytes.is_empty() || self.has_recent_eviction())
            && refusal_tick.is_none_or(|tick| self.tick - tick >= REFUSAL_TICKS)
    }

    /// Returns the capacity of the disks without which the servers of the pool `name` have started. They may return.
    fn sum_absent_bytes(&self, name: &Option<String>) -> u64 {
        let absent_targets = self.targets.iter().filter(|&(&id, target)| {
            let server = &self.get_server(id).record;
            target.record.is_lost
                && (&server.pool, server.state) == (name, ServerState::Active)
                && target.outage_tick.is_none_or(|tick| self.tick - tick < MAX_ABSENCE_TICKS)
        });
        let capacities = absent_targets
            .map(|(_, target)| target.usage.capacity_bytes.max(target.record.usage.capacity_bytes));
        capacities.fold(0, u64::saturating_add)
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
            let absent_bytes = self.sum_absent_bytes(name);
            // Otherwise each eviction would lower the limit, and cause the next.
            let decreases = self.trash.recent_decreases.iter();
            let decreases =
                decreases.filter(|(tick, pool, _)| pool == name && self.tick - tick < DELETION_TICKS);
            let free_bytes = decreases
                .map(|&(.., bytes)| bytes)
                .chain([unlinked_bytes, absent_bytes])
                .fold(free_bytes, u64::saturating_add);
            (offered_bytes.saturating_add(absent_bytes) / CAPACITY_DIVISOR)
                .min(free_bytes / FREE_SPACE_DIVISOR)
        })
    }
}
