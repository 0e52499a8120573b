//! Chooses the replicas that a migration moves, their destinations, and the primaries after its swap.

use std::cell::Cell;

use stripefs_controller_state::migration::begin::Move;
use stripefs_controller_state::migration::swap::{ObjectSwap, is_moving, list_final_members};
use stripefs_controller_state::record::{FileRecord, MigrationIntent, MigrationKind, ObjectRecord, Replica};
use stripefs_layout::{MIB, TargetId};

use crate::cluster::{ClusterMap, LINK_FAILURE_TTL_TICKS};
pub use crate::move_plan::MovePlan;
use crate::move_plan::is_misplaced;
use crate::object_sizes::ObjectSizes;
use crate::placement::{Candidates, Load};
use crate::shard_moves::{ShardPlanner, must_join_migration};

const SMALL_FILE_BYTES: u64 = 4 * MIB;

/// Returns whether the file is sealed, and copying it costs round trips rather than bandwidth.
pub fn is_small_file(record: &FileRecord) -> bool {
    record.is_immutable() && record.stored_bytes <= SMALL_FILE_BYTES
}

fn lacks_destination(
    cluster: &ClusterMap,
    intent: &MigrationIntent,
    object: &ObjectRecord,
    copy: &Replica,
) -> bool {
    (copy.is_leaving() || is_misplaced(cluster, intent, copy.target))
        && object.find_destination(copy.id).is_none()
}

/// Returns whether the running migration has lost a replica's destination, or must also move data that is newer than it.
pub fn has_missing_moves(cluster: &ClusterMap, record: &FileRecord, intent: &MigrationIntent) -> bool {
    record
        .objects
        .iter()
        .any(|object| object.list_copies().any(|copy| lacks_destination(cluster, intent, object, copy)))
        || record.list_live_shards().any(|(group, shard)| must_join_migration(cluster, intent, group, shard))
}

/// Plans the moves of a new migration, or the missing destinations of the running one. Takes one of `slow_targets`
/// only if no other target is suitable.
pub fn plan_moves(
    cluster: &ClusterMap,
    record: &FileRecord,
    intent: &MigrationIntent,
    sizes: &ObjectSizes,
    seed: u64,
    slow_targets: &[TargetId],
) -> MovePlan {
    let placement = intent.get_placement().cloned().unwrap_or_else(|| record.get_placement());
    let is_drain = intent.kind == MigrationKind::Drain;
    let find_planned = |id| intent.get_planned_moves().iter().find(|planned| planned.source == id);
    // `Some(true)` must move; `Some(false)` moves if it can.
    let classify_replica = |object: &ObjectRecord, replica: &Replica| match record.migration {
        Some(_) => lacks_destination(cluster, intent, object, replica).then_some(true),
        None if is_drain => cluster.is_draining(replica.target).then_some(true),
        None if matches!(intent.kind, MigrationKind::Return(_)) => {
            is_misplaced(cluster, intent, replica.target).then_some(true)
        }
        None if !intent.get_planned_moves().is_empty() => find_planned(replica.id).map(|_| false),
        None => Some(is_misplaced(cluster, intent, replica.target)),
    };
    let list_staying = |object| {
        let copies = ObjectRecord::list_copies(object);
        let staying = copies
            .filter(move |replica| !replica.is_leaving() && classify_replica(object, replica).is_none());
        staying.chain(object.list_destinations()).map(|replica| replica.target)
    };
    let mut load = Load::new(cluster, record.objects.iter().flat_map(list_staying));
    let old_load = Load::new(
        cluster,
        record.objects.iter().flat_map(|object| object.list_copies().map(|replica| replica.target)),
    );
    let candidates = Candidates::new(cluster, &placement, 0, false);
    // What the plan moves into pools that get no space back from it.
    let mut incoming_bytes = 0_u64;

    let mut plan = MovePlan::default();
    for (object_index, object) in record.objects.iter().enumerate() {
        let required_bytes = sizes.get_required_bytes(record, object);
        let get_final_target = |copy: &Replica| object.find_destination(copy.id).unwrap_or(copy).target;
        let mut final_targets: Vec<_> = object.list_copies().map(get_final_target).collect();
        let mut sources: Vec<_> = object
            .list_copies()
            .enumerate()
            .filter_map(|(index, replica)| Some((classify_replica(object, replica)?, index, replica)))
            .collect();
        sources.sort_by_key(|&(must_move, ..)| !must_move);
        for (must_move, index, source) in sources {
            let mut peers = final_targets.clone();
            peers.remove(index);
            let planned = find_planned(source.id).map(|planned| planned.destination);
            // A read-only write set keeps no destination, but its failover may use a running migration's placement.
            let regains_writes = record.migration.is_none() && is_misplaced(cluster, intent, source.target);
            let awaits_space = Cell::new(false);
            let destination = candidates.choose_target(&peers, seed, |target| {
                if !must_move && planned.is_some_and(|planned| planned != target) {
                    return None;
                }
                let server = cluster.get_server_id(target);
                // A rebalance may move a replica to another target of its own server.
                let stays_on_server = planned == Some(target) && target != source.target;
                let is_in_use = object.list_members().chain(object.list_destinations()).any(|replica| {
                    (cluster.get_server_id(replica.target) == server
                        && !(stays_on_server && replica.id == source.id))
                        || cluster.has_link_failed(replica.target, target, LINK_FAILURE_TTL_TICKS)
                });
                let is_first = (object_index, index) == (0, 0) && placement.first_server == Some(server);
                let (server_count, target_count) = load.get_counts(cluster, target);
                let is_used_by_file = old_load.get_counts(cluster, target).0 > 0;
                let is_suitable = !is_in_use
                    && (!object.write_set.is_read_only() || regains_writes)
                    && (is_drain || candidates.is_listed(target))
                    && !is_misplaced(cluster, intent, target);
                let has_free_space = load.has_free_space(cluster, target, required_bytes)
                    && (cluster.is_same_pool(source.target, target)
                        || cluster.has_spare_bytes(target, incoming_bytes.saturating_add(required_bytes)));
                if is_suitable && !has_free_space && cluster.has_pending_release(target) {
                    awaits_space.set(true);
                }
                (is_suitable && has_free_space).then_some((
                    slow_targets.contains(&target),
                    !is_first,
                    server_count,
                    is_used_by_file,
                    target_count,
                ))
            });
            load.add_target(cluster, destination.unwrap_or(source.target));
            plan.awaits_space |= destination.is_none() && awaits_space.get();
            match destination {
                Some(destination) => {
                    load.reserve_space(destination, required_bytes);
                    if !cluster.is_same_pool(source.target, destination) {
                        incoming_bytes = incoming_bytes.saturating_add(required_bytes);
                    }
                    final_targets[index] = destination;
                    plan.moves.push(Move { object: object.id, source: source.id, destination });
                }
                None if must_move => plan.blocked_targets.push(source.target),
                None => {}
            }
        }
    }
    if !record.striping.groups.is_empty() {
        ShardPlanner::new(cluster, record, sizes, &placement, seed).add_moves(
            intent,
            load,
            incoming_bytes,
            &mut plan,
        );
    }
    plan
}

/// Gives each object whose primary leaves the new member whose server has the fewest of the file's primaries.
pub fn plan_swap(cluster: &ClusterMap, record: &FileRecord) -> Vec<ObjectSwap> {
    let staying_primaries =
        record.objects.iter().map(ObjectRecord::get_primary).filter(|primary| !primary.is_leaving());
    let mut load = Load::new(cluster, staying_primaries.map(|primary| primary.target));
    let plan_object = |object: &ObjectRecord| {
        let mut primary = object.get_primary();
        if primary.is_leaving() {
            let members = list_final_members(object);
            primary = members.min_by_key(|member| {
                (!member.is_complete && !member.is_destination(), load.get_counts(cluster, member.target))
            })?;
            load.add_target(cluster, primary.target);
        }
        Some(ObjectSwap { object: object.id, epoch: object.get_epoch(), primary: primary.id })
    };
    record.objects.iter().filter(|object| is_moving(object)).filter_map(plan_object).collect()
}
