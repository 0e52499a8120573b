//! Decides whether rewriting a file in order frees enough space.

use stripefs_controller_state::record::{
    FileRecord, MigrationIntent, MigrationKind, RepackCause, compute_coded_size,
};
use stripefs_layout::{ClusterVersion, Placement};

use crate::cluster::ClusterMap;
use crate::groups::{choose_geometry, get_group_threshold};
use crate::object_sizes::ObjectSizes;
use crate::recode::{compute_min_round_bytes, compute_round_space, is_recoded_in_place, plan_recode};
use crate::restripe::plan_restripe;
use crate::space::Reservations;

/// A file is repacked at once if it stores more than this many times its expected bytes.
const MAX_GARBAGE_FACTOR: u64 = 2;
/// An old file is repacked if it stores this much more than its large codewords would.
const MAX_EXCESS_PERCENT: u64 = 10;
/// In a nearly full pool, overwrites may leave a file larger than its large codewords by one part in this many.
const EXPANSION_DIVISOR: u64 = 32;

/// Returns the bytes on all disks of the file's shards, and of `inline_bytes` in its replicas.
fn count_disk_bytes(record: &FileRecord, inline_bytes: u64) -> (u64, u64) {
    let shards = record.list_groups(false).flat_map(|group| &group.shards);
    (
        shards.map(|shard| shard.stored_bytes).fold(0, u64::saturating_add),
        inline_bytes.saturating_mul(record.get_copy_count().into()),
    )
}

/// Returns whether a swept file stores too much for its `data_bytes`, of which references hold `coded_bytes`. A sweep
/// cannot free a codeword of which one byte is live.
pub fn has_excess_garbage(
    record: &FileRecord,
    (data_bytes, coded_bytes): (u64, u64),
    min_saved_bytes: u64,
) -> bool {
    let Some(geometry) = record.striping.geometry.filter(|_| !record.striping.is_packed) else {
        return false;
    };
    let (shard_bytes, replica_bytes) = count_disk_bytes(record, data_bytes.saturating_sub(coded_bytes));
    let live_shard_bytes = compute_coded_size(geometry, coded_bytes);
    let garbage_bytes = shard_bytes.saturating_sub(live_shard_bytes);
    let expected_bytes = live_shard_bytes.saturating_add(replica_bytes);
    garbage_bytes >= min_saved_bytes && garbage_bytes > expected_bytes.saturating_mul(MAX_GARBAGE_FACTOR - 1)
}

/// Like [`has_excess_garbage`], for a file whose overwrites would otherwise keep a part of the headroom.
pub fn has_excess_expansion(record: &FileRecord, (data_bytes, coded_bytes): (u64, u64)) -> bool {
    let (shard_bytes, replica_bytes) = count_disk_bytes(record, data_bytes.saturating_sub(coded_bytes));
    record.striping.geometry.is_some_and(|geometry| {
        let packed_bytes = compute_coded_size(geometry, data_bytes);
        shard_bytes.saturating_add(replica_bytes).saturating_sub(packed_bytes)
            > packed_bytes / EXPANSION_DIVISOR
    })
}

/// Returns whether an idle, sealed file would take much less space in large codewords, with no less protection.
pub fn is_loosely_packed(
    cluster: &ClusterMap,
    record: &FileRecord,
    min_saved_bytes: u64,
    version: ClusterVersion,
) -> bool {
    let inline_bytes = record.stored_bytes.saturating_sub(record.striping.coded_bytes);
    let (shard_bytes, replica_bytes) = count_disk_bytes(record, inline_bytes);
    let disk_bytes = shard_bytes.saturating_add(replica_bytes);
    if disk_bytes < min_saved_bytes
        || record.backing.is_some()
        || record.has_outstanding_work()
        || record.is_damaged()
        || !record.queued_migrations.is_empty()
    {
        return false;
    }
    let (striping, has_groups) = (record.get_striping(), !record.striping.groups.is_empty());
    let Some(geometry) = choose_geometry(cluster, striping.get_coding(), &striping.placement, has_groups)
    else {
        return false;
    };
    let mut repacked = FileRecord::new(&striping, record.change_time);
    repacked.set_geometry(Some(geometry));
    let packed_bytes = compute_coded_size(geometry, record.stored_bytes);
    // In version 5 a fill marks its file as packed too. Without short extents, that fill had too few usable shards.
    let codeword_bytes = u64::from(geometry.data_count) * u64::from(cluster.coding.min_fragment_length);
    let has_short_extents = record.stored_bytes < record.size
        || striping.components.iter().any(|component| {
            component.stripe_size < codeword_bytes || !component.stripe_size.is_power_of_two()
        });
    let is_packed = (version.is_current() || has_short_extents)
        && record.striping.is_packed
        && record.striping.geometry == Some(geometry);
    !is_packed
        && get_group_threshold(cluster, &repacked)
            .is_some_and(|threshold| threshold.is_reached_by(&(0..record.size)))
        && record.striping.geometry.is_none_or(|current| current.parity_count <= geometry.parity_count)
        && disk_bytes.saturating_sub(packed_bytes)
            > min_saved_bytes.max(packed_bytes / 100 * MAX_EXCESS_PERCENT)
}

/// Returns whether a sealed file has shards in a nearly full pool, and its repack fits now.
pub fn can_relieve_pool(cluster: &ClusterMap, record: &FileRecord, min_copies: u8) -> bool {
    let mut targets = record.list_shards().map(|(_, shard)| shard.location.target);
    // What the last repack has left would otherwise be repacked at every scan.
    if record.striping.is_packed || !targets.any(|target| cluster.get_pool(target).space.is_near_limit()) {
        return false;
    }
    let (cause, file) = (RepackCause::Age, (record, &ObjectSizes::default()));
    if is_recoded_in_place(cluster, record, cause) {
        let has_round_space = || {
            compute_round_space(cluster, record, cause, &Reservations::default()).max_bytes
                >= compute_min_round_bytes(cluster, record, record.striping.coded_bytes)
        };
        return plan_recode(cluster, file, cause, record.size, record.revision)
            .is_ok_and(|plan| plan.groups.is_some() || has_round_space());
    }
    let intent = MigrationIntent::new(MigrationKind::Repack { cause, placement: Placement::default() }, None);
    plan_restripe(cluster, file, &intent, (record.size, record.stored_bytes), min_copies, record.revision)
        .is_ok()
}
