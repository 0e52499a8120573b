//! The space that one replica of each of a file's objects needs, and each of its shards.

use std::collections::BTreeMap;

use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_controller_state::record::{
    FileRecord, GroupRecord, ObjectRecord, ShardRecord, compute_coded_size,
};
use stripefs_layout::ObjectId;

use crate::space::Reservations;

/// What replicas have reported. A file's record has only totals, which are from its last seal.
#[derive(Clone, Debug, Default)]
pub struct ObjectSizes {
    /// The inline data.
    pub measured_bytes: BTreeMap<ObjectId, u64>,
    /// The data that references hold.
    coded_bytes: BTreeMap<ObjectId, u64>,
}

#[derive(Clone, Copy)]
struct DataSizes {
    inline_bytes: u64,
    coded_bytes: u64,
}

impl ObjectSizes {
    /// The values must be from a complete primary. `stored_bytes` includes `coded_bytes`.
    pub fn record_measurement(&mut self, object: ObjectId, stored_bytes: u64, coded_bytes: u64) {
        self.measured_bytes.insert(object, stored_bytes.saturating_sub(coded_bytes));
        self.coded_bytes.insert(object, coded_bytes);
    }

    pub fn forget_freed_objects(&mut self, record: &FileRecord) {
        for measurements in [&mut self.measured_bytes, &mut self.coded_bytes] {
            measurements.retain(|&id, _| record.find_object(id).is_some());
        }
    }

    /// Includes what a running fill has yet to store.
    pub fn get_required_bytes(&self, record: &FileRecord, object: &ObjectRecord) -> u64 {
        self.estimate_sizes(record, object).inline_bytes
    }

    /// Returns the data that the references of `object` hold now.
    pub fn get_coded_bytes(&self, record: &FileRecord, object: &ObjectRecord) -> u64 {
        match record.backing {
            Some(_) => self.coded_bytes.get(&object.id).copied().unwrap_or(0),
            None => self.estimate_sizes(record, object).coded_bytes,
        }
    }

    /// Includes what a running fill has yet to store. Only a sync measures a shard, so one that was written since gets
    /// an equal share of the file's fragments.
    pub fn get_shard_bytes(&self, record: &FileRecord, group: &GroupRecord, shard: &ShardRecord) -> u64 {
        if group.is_swept(shard) {
            return shard.stored_bytes;
        }
        shard
            .stored_bytes
            .max(compute_shard_share(record, group, |object| self.estimate_sizes(record, object).coded_bytes))
    }

    /// Returns what a running fill has yet to store on each shard of `group`.
    pub fn get_unfilled_shard_bytes(&self, record: &FileRecord, group: &GroupRecord) -> u64 {
        if !group.is_open() || record.get_fill().is_none() {
            return 0;
        }
        compute_shard_share(record, group, |object| {
            let filled_bytes = self.coded_bytes.get(&object.id).copied().unwrap_or(0);
            self.estimate_sizes(record, object).coded_bytes - filled_bytes
        })
    }

    /// Returns what a restripe of the file releases.
    pub fn compute_release(&self, record: &FileRecord) -> Reservations {
        let mut release = Reservations::default();
        for object in &record.objects {
            let required_bytes = self.get_required_bytes(record, object);
            object.list_copies().for_each(|copy| release.add_releasable_bytes(copy.target, required_bytes));
        }
        for (group, shard) in record.list_live_shards() {
            release.add_releasable_bytes(shard.location.target, self.get_shard_bytes(record, group, shard));
        }
        release
    }

    fn estimate_sizes(&self, record: &FileRecord, object: &ObjectRecord) -> DataSizes {
        let estimate_share = |bytes, size| scale_bytes(bytes, object.stripe.estimate_owned_bytes(size), size);
        let [inline_bytes, coded_bytes] =
            [&self.measured_bytes, &self.coded_bytes].map(|sizes| sizes.get(&object.id).copied());
        let Some(backing) = record.backing.as_ref().filter(|_| object.freeze.is_none()) else {
            let sealed_inline_bytes = record.stored_bytes.saturating_sub(record.striping.coded_bytes);
            return DataSizes {
                inline_bytes: inline_bytes
                    .unwrap_or_else(|| estimate_share(sealed_inline_bytes, record.size)),
                coded_bytes: coded_bytes
                    .unwrap_or_else(|| estimate_share(record.striping.coded_bytes, record.size)),
            };
        };
        let (inline_bytes, coded_bytes) = (inline_bytes.unwrap_or(0), coded_bytes.unwrap_or(0));
        let unfilled_bytes = estimate_share(record.estimate_fill_bytes(), backing.length)
            .saturating_sub(inline_bytes.saturating_add(coded_bytes));
        // Short extents stay inline, which only the fill's progress shows.
        if record.list_open_groups().next().is_none() || inline_bytes > coded_bytes {
            DataSizes { inline_bytes: inline_bytes + unfilled_bytes, coded_bytes }
        } else {
            DataSizes { inline_bytes, coded_bytes: coded_bytes + unfilled_bytes }
        }
    }
}

/// Returns one shard's part of the fragments for each object's `get_data_bytes`.
fn compute_shard_share(
    record: &FileRecord,
    group: &GroupRecord,
    get_data_bytes: impl Fn(&ObjectRecord) -> u64,
) -> u64 {
    let data_bytes = record.list_referring_objects(group).map(get_data_bytes).fold(0, u64::saturating_add);
    let peers = record.list_groups(group.is_frozen).filter(|other| other.is_retired == group.is_retired);
    let shard_count: usize = peers.map(|group| group.shards.len()).sum();
    compute_coded_size(group.geometry, data_bytes) / shard_count.max(1) as u64
}
