//! Chooses the replicas that move and their destinations, and records them.

use serde::{Deserialize, Serialize};
use stripefs_layout::{MIB, MigrationId, ObjectId, Placement, ReplicaId, TargetId};
use stripefs_protocol::storage::CopyPriority;

use super::{dequeue_migration, get_unswapped_migration, queue, update_report};
use crate::UpdateError;
use crate::cluster::{ClusterMap, LINK_MEMORY_TICKS};
use crate::command::check_condition;
use crate::command::file::place_replica;
use crate::planning::placement::{Candidates, Load};
use crate::state::tables::RUNNING_MIGRATIONS;
use crate::state::{FileRecord, FileUpdate, MigrationIntent, ObjectRecord, Replica, RunningMigration};

const SMALL_FILE_BYTES: u64 = 4 * MIB;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub object: ObjectId,
    pub source: ReplicaId,
    pub destination: TargetId,
}

#[derive(Clone, Debug, Default)]
pub struct MovePlan {
    pub moves: Vec<Move>,
    /// The targets of the replicas that must move and have no destination.
    pub blocked_targets: Vec<TargetId>,
}

pub fn create_drain_intent() -> MigrationIntent {
    MigrationIntent::new(CopyPriority::Drain)
}

/// Returns whether the file is sealed, and copying it costs round trips rather than bandwidth.
pub fn is_small_file(record: &FileRecord) -> bool {
    record.is_immutable() && record.stored_bytes <= SMALL_FILE_BYTES
}

/// Plans the moves of a new migration, or the missing destinations of the running one.
pub fn plan_moves(
    cluster: &ClusterMap,
    record: &FileRecord,
    intent: &MigrationIntent,
    seed: u64,
) -> MovePlan {
    plan_moves_avoiding(cluster, record, intent, seed, &[])
}

/// Like [`plan_moves`], but takes one of `slow_targets` only if no other target is suitable.
pub fn plan_moves_avoiding(
    cluster: &ClusterMap,
    record: &FileRecord,
    intent: &MigrationIntent,
    seed: u64,
    slow_targets: &[TargetId],
) -> MovePlan {
    let is_explicit = intent.placement != Placement::default();
    let placement = if is_explicit { intent.placement.clone() } else { record.get_placement() };
    let is_drain = intent.priority == CopyPriority::Drain;
    let is_misplaced = |target| {
        let is_listed =
            placement.servers.is_empty() || placement.servers.contains(&cluster.get_server_id(target));
        let is_in_pool = placement.pool.is_none() || placement.pool == cluster.get_server(target).record.pool;
        is_explicit && !(is_listed && is_in_pool)
    };
    let find_planned = |id| intent.moves.iter().find(|planned| planned.source == id);
    // `Some(true)` must move; `Some(false)` moves if it can.
    let classify_replica = |object: &ObjectRecord, replica: &Replica| match record.migration {
        Some(_) => (replica.is_leaving && object.find_destination(replica.id).is_none()).then_some(true),
        None if is_drain => cluster.is_draining(replica.target).then_some(true),
        None if !intent.moves.is_empty() => find_planned(replica.id).map(|_| false),
        None => Some(is_misplaced(replica.target)),
    };
    let list_staying = |object| {
        let copies = ObjectRecord::list_copies(object);
        let staying =
            copies.filter(move |replica| !replica.is_leaving && classify_replica(object, replica).is_none());
        staying.chain(object.list_destinations()).map(|replica| replica.target)
    };
    let mut load = Load::new(cluster, record.objects.iter().flat_map(list_staying));
    let old_load = Load::new(
        cluster,
        record.objects.iter().flat_map(|object| object.list_copies().map(|replica| replica.target)),
    );
    let required_bytes = record.stored_bytes / record.objects.len().max(1) as u64;
    let candidates = Candidates::new(cluster, &placement, required_bytes, false);

    let mut plan = MovePlan::default();
    for (object_index, object) in record.objects.iter().enumerate() {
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
                        || cluster.has_link_failed(replica.target, target, LINK_MEMORY_TICKS)
                });
                let is_first = (object_index, index) == (0, 0) && placement.first_server == Some(server);
                let (server_count, target_count) = load.get_counts(cluster, target);
                let is_used_by_file = old_load.get_counts(cluster, target).0 > 0;
                (!is_in_use && !object.write_set.is_read_only && (is_drain || candidates.is_listed(target)))
                    .then_some((
                        slow_targets.contains(&target),
                        !is_first,
                        server_count,
                        is_used_by_file,
                        target_count,
                    ))
            });
            load.add_target(cluster, destination.unwrap_or(source.target));
            match destination {
                Some(destination) => {
                    final_targets[index] = destination;
                    plan.moves.push(Move { object: object.id, source: source.id, destination });
                }
                None if must_move => plan.blocked_targets.push(source.target),
                None => {}
            }
        }
    }
    plan
}

pub(super) fn begin_migration(
    update: &mut FileUpdate,
    queued: Option<MigrationId>,
    moves: &[Move],
) -> Result<(), UpdateError> {
    check_condition(update.record.migration.is_none(), "the file has a running migration")?;
    let id = match queued {
        Some(id) => {
            check_condition(dequeue_migration(update, id)?, "the migration is not queued")?;
            id
        }
        None => queue::create_migration(update, create_drain_intent()),
    };
    let generation = update.record.generation;
    let intent = update_report(update, id, |report| report.old_generation = generation)?.intent;

    update.record.migration = Some(RunningMigration { id, intent, retry_count: 0, swap_generation: None });
    RUNNING_MIGRATIONS.put_row(update.transaction, &id, &update.file);
    update.counters.running_migration_count += 1;
    add_destinations(update, moves)
}

pub(super) fn replace_destinations(update: &mut FileUpdate, moves: &[Move]) -> Result<(), UpdateError> {
    get_unswapped_migration(&mut update.record)?.retry_count += 1;
    add_destinations(update, moves)
}

fn add_destinations(update: &mut FileUpdate, moves: &[Move]) -> Result<(), UpdateError> {
    for &Move { object, source, destination } in moves {
        let destination = Replica { replaces: Some(source), ..place_replica(update, destination, false)? };
        let object = update.record.find_object_mut(object).filter(|object| {
            object.list_copies().any(|copy| copy.id == source) && object.find_destination(source).is_none()
        });
        let object =
            object.ok_or_else(|| UpdateError::from_conflict("a source is not a member, or already moves"))?;
        object.replicas.iter_mut().for_each(|replica| replica.is_leaving |= replica.id == source);
        object.replicas.push(destination);
    }
    Ok(())
}
