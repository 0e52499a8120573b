//! Times the outage of each target, across changes of the leader and short returns of its server.

use std::time::Duration;

use stripefs_layout::{Epoch, TargetId};
use stripefs_protocol::metadata::DiskHealth;

use super::{ClusterMap, LEASE_END_TICKS, STABLE_TICKS, TICK_INTERVAL, Target, count_ticks};

/// An outage is recorded in this many steps of the grace period, and a new leader loses less than one.
const RECORDED_STEP_COUNT: u64 = 100;
/// A server that fails again within this time continues its outage, so that a crash loop ends in a rebuild.
const RECOVERY_TICKS: u64 = 300;

impl Target {
    pub(super) fn count_outage_ticks(&self, tick: u64) -> Option<u64> {
        self.outage_tick.map(|start| (tick - start).saturating_add(self.earlier_outage_ticks))
    }
}

impl ClusterMap {
    pub(super) fn update_outages(&mut self) {
        let tick = self.tick;
        for target in self.targets.values_mut() {
            let server = &self.servers[&target.record.server];
            let is_available =
                target.is_reachable(server) && !target.is_stalled_alone && !target.speed.is_slow;
            // A new leader takes every target for available until it has heard otherwise.
            let has_recovered =
                server.heartbeat_count > 0 && tick - server.regular_since_tick >= RECOVERY_TICKS;
            if is_available && has_recovered && target.health == DiskHealth::Healthy {
                target.earlier_outage_ticks = 0;
            } else if is_available && let Some(outage_ticks) = target.count_outage_ticks(tick) {
                target.earlier_outage_ticks = outage_ticks;
            }
            target.outage_tick = (!is_available).then(|| target.outage_tick.unwrap_or(tick));
            let remaining_ticks = self.grace_ticks.saturating_sub(target.earlier_outage_ticks);
            let has_expired = target.outage_tick.is_some_and(|start| tick - start == remaining_ticks);
            let has_become_stable = tick - server.regular_since_tick == STABLE_TICKS;
            target.failure_tick =
                target.failure_tick.or((target.health == DiskHealth::Failed).then_some(tick));
            let has_stopped_serving =
                target.failure_tick.is_some_and(|start| tick - start == LEASE_END_TICKS);
            self.has_unannounced_change |= has_expired || has_become_stable || has_stopped_serving;
        }
    }

    /// Returns what the next leader passes to [`Self::continue_outages`]. It changes only once per step.
    pub fn list_outages(&self) -> Vec<(TargetId, Epoch, Duration)> {
        let step_ticks = (self.grace_ticks / RECORDED_STEP_COUNT).max(STABLE_TICKS);
        let outages = self.targets.iter().filter_map(|(&id, target)| {
            let ticks = target.count_outage_ticks(self.tick).unwrap_or(target.earlier_outage_ticks);
            let ticks = (ticks - ticks % step_ticks).min(self.grace_ticks);
            let duration = TICK_INTERVAL * u32::try_from(ticks).unwrap_or(u32::MAX);
            (ticks > 0 && !self.is_lost(id)).then(|| (id, self.get_registration(id), duration))
        });
        outages.collect()
    }

    pub fn continue_outages(&mut self, outages: &[(TargetId, Epoch, Duration)]) {
        for &(id, registration, duration) in outages {
            if self.targets.contains_key(&id) && self.get_registration(id) == registration {
                self.targets[&id].earlier_outage_ticks = count_ticks(duration);
                self.has_unannounced_change = true;
            }
        }
    }

    /// Returns whether a target that can return is not stable, and has been unavailable for less than `duration`.
    pub fn has_recent_outage(&self, duration: Duration) -> bool {
        self.targets.iter().any(|(&id, target)| {
            !self.is_lost(id)
                && !self.is_stable(id)
                && target.outage_tick.is_none_or(|start| self.tick - start < count_ticks(duration))
        })
    }

    /// Returns whether a target has returned within [`RECOVERY_TICKS`] from an outage that outlasted the grace period.
    pub fn has_returning_target(&self) -> bool {
        self.targets.values().any(|target| {
            target.outage_tick.is_none() && target.earlier_outage_ticks >= self.grace_ticks.max(1)
        })
    }

    /// Returns whether the target's server has reported its failure, and every lease on its replicas has ended since.
    pub fn has_stopped_serving(&self, id: TargetId) -> bool {
        self.get_target(id).failure_tick.is_some_and(|start| self.tick - start >= LEASE_END_TICKS)
    }

    /// Returns whether the target's replicas are to be rebuilt without waiting for its return.
    pub fn needs_repair(&self, id: TargetId) -> bool {
        let target = self.get_target(id);
        self.is_lost(id)
            || target.health == DiskHealth::Failed
            || (target.count_outage_ticks(self.tick) >= Some(self.grace_ticks) && !self.is_available(id))
    }
}
