//! Admits new bytes to the pool in which they are stored: those of copies by their plan, and those of writes by budgets.

use std::collections::BTreeMap;

use stripefs_layout::{GIB, TargetId};
use stripefs_protocol::metadata::{BackupBudget, SpaceBudgets};

use super::{ClusterMap, Pool};
use crate::space::{Reservation, Reservations};

/// The sizes of replicas and shards are rounded, so a plan may exceed what it releases by one part in this many.
const ROUNDING_DIVISOR: u64 = 1024;
/// More than a target can store before the next heartbeats report it.
const MAX_UNREPORTED_BYTES: u64 = 8 * GIB;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum HeadroomUse {
    #[default]
    Forbidden,
    /// A repair or a drain may take the headroom of the pools in which it releases data.
    OwnPools,
}

impl ClusterMap {
    pub fn sum_by_pool(&self, reservations: &Reservations) -> BTreeMap<Option<String>, Reservation> {
        let mut sums = BTreeMap::<_, Reservation>::new();
        for (target, part) in
            reservations.list_reservations().filter(|(target, _)| self.targets.contains_key(target))
        {
            let sum = sums.entry(self.get_server(target).record.pool.clone()).or_default();
            sum.unwritten_bytes = sum.unwritten_bytes.saturating_add(part.unwritten_bytes);
            sum.releasable_bytes = sum.releasable_bytes.saturating_add(part.releasable_bytes);
        }
        sums
    }

    /// Returns whether the pool of `target` can store `added_bytes` more without its headroom.
    pub fn has_spare_bytes(&self, target: TargetId, added_bytes: u64) -> bool {
        let pool = self.get_pool(target);
        added_bytes <= pool.space.get_available_bytes().saturating_sub(pool.get_unreported_bytes())
    }

    /// Returns a target of `planned` whose pool lacks the spare bytes for what the plan adds to it in the end.
    pub fn find_pool_shortage(&self, planned: &Reservations, headroom_use: HeadroomUse) -> Option<TargetId> {
        let sums = self.sum_by_pool(planned);
        planned.list_unwritten_bytes().map(|(target, _)| target).find(|&target| {
            let Reservation { unwritten_bytes, releasable_bytes } =
                sums[&self.get_server(target).record.pool];
            let added_bytes = unwritten_bytes.saturating_sub(releasable_bytes);
            added_bytes > releasable_bytes / ROUNDING_DIVISOR
                && (headroom_use == HeadroomUse::Forbidden || releasable_bytes == 0)
                && !self.has_spare_bytes(target, added_bytes)
        })
    }

    /// Makes all plans on this map avoid `target`.
    pub(crate) fn exclude_target(&mut self, target: TargetId) {
        self.targets[&target].usage.available_bytes = 0;
    }

    pub(crate) fn exclude_pool(&mut self, target: TargetId) {
        let members = self.pool_targets.get(&self.get_server(target).record.pool).cloned();
        members.into_iter().flatten().for_each(|member| self.exclude_target(member));
    }

    /// Returns the budgets of each target in the pool `name`.
    pub fn compute_budgets(&self, name: &Option<String>) -> SpaceBudgets {
        let Some(Pool { space, coding, .. }) = self.pools.get(name) else { return SpaceBudgets::default() };
        let list_other_pools = || self.pools.iter().filter(|(other, _)| *other != name);
        let compute_backup_budget = |(other, pool): (_, &Pool)| {
            let targets = &self.pool_targets[other];
            let primary_count = self.pool_targets.values().map(Vec::len).sum::<usize>() - targets.len();
            let bytes = pool.space.get_round_budget()? / primary_count as u64;
            // This keeps the lists of targets out of most heartbeat replies.
            (pool.space.get_spare_bytes() / MAX_UNREPORTED_BYTES < targets.len() as u64)
                .then(|| BackupBudget { targets: targets.clone(), bytes })
        };
        let convert_to_data = |bytes| bytes / u64::from(coding.get_copy_count());
        // Without another pool below its limit, the primaries take only overwrites, which must keep their code.
        let has_alternative = list_other_pools().any(|(_, pool)| pool.space.get_available_bytes() > 0);
        SpaceBudgets {
            growth_bytes: space.get_growth_budget().map(convert_to_data),
            expansion_bytes: space.get_expansion_budget().map(convert_to_data),
            fragment_bytes: space.get_growth_budget().filter(|_| has_alternative),
            backups: list_other_pools().filter_map(compute_backup_budget).collect(),
        }
    }
}
