//! The space that one replica of each of a file's objects needs.

use std::collections::BTreeMap;

use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_controller_state::record::{FileRecord, ObjectRecord};
use stripefs_layout::ObjectId;

/// What replicas have reported. A file's record has only a total, which is from its last seal.
#[derive(Clone, Debug, Default)]
pub struct ObjectSizes {
    pub measured_bytes: BTreeMap<ObjectId, u64>,
}

impl ObjectSizes {
    /// Includes what a running fill has yet to store.
    pub fn get_required_bytes(&self, record: &FileRecord, object: &ObjectRecord) -> u64 {
        let estimate_share =
            |stored_bytes, size| scale_bytes(stored_bytes, object.stripe.estimate_owned_bytes(size), size);
        let measured_bytes = self.measured_bytes.get(&object.id).copied();
        match record.backing.as_ref().filter(|_| object.freeze.is_none()) {
            Some(backing) => {
                estimate_share(record.get_backed_bytes(), backing.length).max(measured_bytes.unwrap_or(0))
            }
            None => measured_bytes.unwrap_or_else(|| estimate_share(record.stored_bytes, record.size)),
        }
    }
}
