//! Tells clients and storage servers where a file's objects and shards are.

use stripefs_controller_state::record::{
    FileRecord, GroupRecord, ObjectHealth, ObjectRecord, SealState, ShardLocation, ShardRecord,
};
use stripefs_layout::SessionId;
use stripefs_planning::cluster::ClusterMap;
use stripefs_planning::failover::is_object_lost;
use stripefs_protocol::coding::{CodingGroup, ShardRoute};
use stripefs_protocol::metadata::Route;
use stripefs_protocol::object::ReplicaLocation;

/// With this damaged range, cluster version 4 marks an object that is lost or whose primary has found no source.
pub const VERSION_4_UNREADABLE_RANGE: std::ops::Range<u64> = 0..1;

/// Returns whether only incomplete replicas remain, and have found that they cannot complete each other.
pub fn is_history_lost(cluster: &ClusterMap, object: &ObjectRecord) -> bool {
    let mut remaining = object.replicas.iter().filter(|replica| !cluster.is_lost(replica.target));
    let is_marked = object.damage.ranges.contains(&VERSION_4_UNREADABLE_RANGE);
    if object.damage.health == ObjectHealth::Partial {
        return remaining.all(|replica| !replica.is_complete);
    }
    (object.is_lost() || is_marked)
        && (object.is_activated || is_object_lost(cluster, object))
        && remaining.all(|replica| {
            !replica.is_complete
                && cluster.is_reachable(replica.target)
                && (replica.is_replacement || replica.is_destination() || object.is_member(replica.id))
        })
}

pub fn build_route(cluster: &ClusterMap, object: &ObjectRecord) -> Route {
    let (is_object_lost, is_history_lost) =
        (is_object_lost(cluster, object), is_history_lost(cluster, object));
    Route {
        object: object.id,
        epoch: object.get_epoch(),
        primary: cluster.get_location(object.get_primary()),
        is_damaged: !object.damage.is_empty(),
        is_lost: is_object_lost || is_history_lost,
        has_partial_copy: is_history_lost && !is_object_lost,
        is_full: false,
        is_read_only: object.write_set.is_read_only(),
    }
}

/// Returns `None` for the primary.
pub fn choose_read_source(
    cluster: &ClusterMap,
    record: &FileRecord,
    session: SessionId,
) -> Option<ReplicaLocation> {
    let ([object], SealState::Sealed) = (&record.objects[..], record.seal_state) else { return None };
    // A backup defers the leased reads of references that a recode may have replaced.
    if record.get_recode().is_some() {
        return None;
    }
    let index = session.0.checked_rem(object.write_set.members.len() as u64).filter(|index| *index > 0)?;
    let backup = object.list_members().nth(index as usize)?;
    cluster.is_available(backup.target).then(|| cluster.get_location(backup))
}

pub fn describe_group(cluster: &ClusterMap, record: &FileRecord, group: &GroupRecord) -> CodingGroup {
    let locate = |ShardLocation { replica, target }| ReplicaLocation {
        replica,
        target,
        address: cluster.get_server(target).record.address,
    };
    let describe_shard = |shard: &ShardRecord| {
        // Nobody should wait for an answer from a disk that is gone.
        let sources = shard.sources.iter().copied().filter(|source| !cluster.is_lost(source.target));
        ShardRoute {
            shard: shard.id,
            location: locate(shard.location),
            sources: sources.map(locate).collect(),
            fence: shard.fence,
            is_avoided: !cluster.is_available(shard.location.target),
            has_avoided_source: shard
                .list_needed_locations()
                .skip(1)
                .any(|source| !cluster.is_available(source.target) && !cluster.is_lost(source.target)),
            is_lost: shard.list_locations().all(|location| cluster.is_lost(location.target)),
        }
    };
    let primaries = record.list_current_objects().map(|object| object.get_primary().target);
    let mut targets = primaries.chain(group.shards.iter().map(|shard| shard.location.target));
    let first_target = targets.next().filter(|_| cluster.pools.len() > 1);
    CodingGroup {
        geometry: group.geometry,
        shards: group.shards.iter().map(describe_shard).collect(),
        min_fragment_length: cluster.coding.min_fragment_length,
        is_frozen: !group.is_open(),
        spans_pools: first_target
            .is_some_and(|first| targets.any(|other| !cluster.is_same_pool(first, other))),
    }
}

pub fn describe_groups(cluster: &ClusterMap, record: &FileRecord) -> Vec<CodingGroup> {
    record.striping.groups.iter().map(|group| describe_group(cluster, record, group)).collect()
}
