//! Commits each object's health, and tells the barriers which objects to omit.

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::object::{MAX_DAMAGED_RANGE_COUNT, ObjectChange};
use stripefs_controller_state::command::shard::ShardChange;
use stripefs_controller_state::record::{ObjectHealth, ObjectRecord, Replica};
use stripefs_planning::cluster::ClusterMap;
use stripefs_planning::failover::is_object_lost;

use super::catch_up::CopyState;
use super::{ObjectTracker, Reconciler, Step};
use crate::routes::VERSION_4_UNREADABLE_RANGE;

fn assess_health(cluster: &ClusterMap, object: &ObjectRecord, tracker: &ObjectTracker) -> ObjectHealth {
    if is_object_lost(cluster, object) {
        return ObjectHealth::Lost;
    }
    let primary = object.get_primary();
    let has_all_sources = object
        .replicas
        .iter()
        .all(|replica| cluster.is_reachable(replica.target) || cluster.is_lost(replica.target));
    let has_copied_everything = |member: &Replica| {
        let copy = tracker.copies.get(&member.id);
        let is_exhausted =
            if primary.is_complete { CopyState::has_copied_damage } else { CopyState::has_exhausted_sources };
        // The result stands under a new leader, and while a source is down, until a pass copies something.
        (has_all_sources && copy.is_some_and(is_exhausted))
            || (object.damage.health == ObjectHealth::Partial
                && !copy.is_some_and(|copy| copy.is_progressing))
    };
    let is_partial = if primary.is_complete {
        let mut incomplete = object.list_copies().filter(|member| !member.is_complete).peekable();
        !object.damage.ranges.is_empty()
            && incomplete.peek().is_some()
            && incomplete.all(has_copied_everything)
    } else {
        has_copied_everything(primary)
    };
    if is_partial { ObjectHealth::Partial } else { ObjectHealth::Intact }
}

/// Cluster version 4 cannot store the health, and has one damaged range for both kinds of loss.
fn plan_version_4_health(step: &mut Step, object: &ObjectRecord, health: ObjectHealth) {
    let ranges = &object.damage.ranges;
    let is_unreadable = health == ObjectHealth::Lost
        || (health == ObjectHealth::Partial && !object.get_primary().is_complete);
    if is_unreadable && !ranges.contains(&VERSION_4_UNREADABLE_RANGE) {
        if let Some(last) = ranges.get(MAX_DAMAGED_RANGE_COUNT - 1) {
            step.change_object(object, ObjectChange::ClearDamage(last.clone()));
        }
        step.change_object(object, ObjectChange::AddDamage(VERSION_4_UNREADABLE_RANGE));
    }
}

impl Reconciler {
    pub(super) fn plan_health_changes(&mut self, step: &mut Step) {
        for object in &step.record.objects {
            let health = assess_health(step.cluster, object, self.get_tracker(object));
            if !step.is_version_current {
                plan_version_4_health(step, object, health);
            } else if health != object.damage.health {
                tracing::warn!(file = %step.file, object = %object.id, ?health, "an object's health has changed");
                step.change_object(object, ObjectChange::SetHealth(health));
            }
            // The primary of the new epoch has yet to try its sources.
            if health == ObjectHealth::Intact
                && !object.is_activated
                && object.damage.ranges.contains(&VERSION_4_UNREADABLE_RANGE)
            {
                step.change_object(object, ObjectChange::ClearDamage(VERSION_4_UNREADABLE_RANGE));
            }
        }
    }
}

impl Step<'_> {
    /// Returns whether a generation takes effect without `object`. It gets that generation with its next epoch.
    pub(super) fn omits_object(&self, object: &ObjectRecord) -> bool {
        if self.is_version_current {
            object.damage.health == ObjectHealth::Lost
        } else {
            self.record.can_omit_lost_objects() && is_object_lost(self.cluster, object)
        }
    }
}

/// A moving shard keeps its sources until the swap, so a replaced disk would stay in use until then.
pub(super) fn plan_source_drops(step: &mut Step) {
    let (cluster, record) = (step.cluster, step.record);
    let shards = record.list_moving_shards().map(|(shard, _)| shard).filter(|shard| {
        step.is_version_current
            && shard.sync.is_none()
            && cluster.is_available(shard.location.target)
            && cluster.get_registration(shard.location.target) <= shard.epoch
            && shard.sources.iter().any(|source| cluster.is_lost(source.target))
    });
    step.changes.extend(shards.map(|shard| FileChange::Shards(ShardChange::DropLostSources(shard.id))));
}
