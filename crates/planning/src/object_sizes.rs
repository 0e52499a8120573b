//! The space that one replica of each of a file's objects needs, and each of its shards.

use std::collections::BTreeMap;

use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_controller_state::record::{
    FileRecord, GroupRecord, ObjectRecord, ShardRecord, compute_coded_size,
};
use stripefs_layout::ObjectId;
use stripefs_protocol::storage::ObjectStatus;

/// What replicas have reported. A file's record has only totals, which are from its last seal.
#[derive(Clone, Debug, Default)]
pub struct ObjectSizes {
    /// The inline data.
    pub measured_bytes: BTreeMap<ObjectId, u64>,
    /// The data that references hold.
    coded_bytes: BTreeMap<ObjectId, u64>,
}

impl ObjectSizes {
    /// `status` must be from a complete primary.
    pub fn record_status(&mut self, object: ObjectId, status: &ObjectStatus) {
        self.measured_bytes.insert(object, status.stored_bytes.saturating_sub(status.coded_bytes));
        self.coded_bytes.insert(object, status.coded_bytes);
    }

    /// Includes what a running fill has yet to store.
    pub fn get_required_bytes(&self, record: &FileRecord, object: &ObjectRecord) -> u64 {
        let inline_bytes = record.stored_bytes.saturating_sub(record.striping.coded_bytes);
        let is_filled_inline = record.list_groups(false).next().is_none();
        estimate_bytes(record, object, &self.measured_bytes, inline_bytes, is_filled_inline)
    }

    /// Includes what a running fill has yet to store. Only a sync measures a shard, so one that was written since gets
    /// an equal share of the file's fragments.
    pub fn get_shard_bytes(&self, record: &FileRecord, group: &GroupRecord, shard: &ShardRecord) -> u64 {
        if group.is_swept(shard) {
            return shard.stored_bytes;
        }
        let objects = record.list_referring_objects(group);
        let data_bytes = objects.map(|object| {
            estimate_bytes(record, object, &self.coded_bytes, record.striping.coded_bytes, true)
        });
        let coded_size = compute_coded_size(group.geometry, data_bytes.fold(0, u64::saturating_add));
        let shard_count: usize = record.list_groups(group.is_frozen).map(|group| group.shards.len()).sum();
        shard.stored_bytes.max(coded_size / shard_count.max(1) as u64)
    }
}

/// Returns the object's bytes of one kind, inline or coded, of which the file had `sealed_bytes` at its last seal.
fn estimate_bytes(
    record: &FileRecord,
    object: &ObjectRecord,
    measurements: &BTreeMap<ObjectId, u64>,
    sealed_bytes: u64,
    includes_fill: bool,
) -> u64 {
    let estimate_share =
        |stored_bytes, size| scale_bytes(stored_bytes, object.stripe.estimate_owned_bytes(size), size);
    let measured_bytes = measurements.get(&object.id).copied();
    match record.backing.as_ref().filter(|_| object.freeze.is_none()) {
        Some(backing) if includes_fill => {
            estimate_share(record.get_backed_bytes(), backing.length).max(measured_bytes.unwrap_or(0))
        }
        Some(_) => measured_bytes.unwrap_or(0),
        None => measured_bytes.unwrap_or_else(|| estimate_share(sealed_bytes, record.size)),
    }
}
