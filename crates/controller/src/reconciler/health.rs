//! Commits each object's health. A generation takes effect without a lost object, which gets it with its next epoch.

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::object::ObjectChange;
use stripefs_controller_state::command::shard::ShardChange;
use stripefs_controller_state::record::{ObjectHealth, ObjectRecord, Replica};
use stripefs_planning::cluster::ClusterMap;

use super::catch_up::CopyState;
use super::{ObjectTracker, Reconciler, Step};
use crate::routes::VERSION_4_UNREADABLE_RANGE;

fn assess_health(cluster: &ClusterMap, object: &ObjectRecord, tracker: &ObjectTracker) -> ObjectHealth {
    if tracker.survivors.is_history_lost {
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

impl Reconciler {
    pub(super) fn plan_health_changes(&mut self, step: &mut Step) {
        for object in &step.record.objects {
            let health = assess_health(step.cluster, object, self.get_tracker(object));
            if health != object.damage.health {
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

/// A moving shard keeps its sources until the swap, so a replaced disk would stay in use until then.
pub(super) fn plan_source_drops(step: &mut Step) {
    let (cluster, record) = (step.cluster, step.record);
    let shards = record.list_moving_shards().map(|(shard, _)| shard).filter(|shard| {
        shard.sync.is_none()
            && cluster.is_available(shard.location.target)
            && cluster.get_registration(shard.location.target) <= shard.epoch
            && shard.sources.iter().any(|source| cluster.is_lost(source.target))
    });
    step.changes.extend(shards.map(|shard| FileChange::Shards(ShardChange::DropLostSources(shard.id))));
}
