//! Ends the reads of read-only write sets on a server that the leader may have removed.
//!
//! Such a write set has no other member that could refuse its epoch, and a removal waives its fence.

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use stripefs_layout::{BootTime, Epoch, ReplicaId};
use stripefs_protocol::storage::Configure;
use stripefs_protocol::timing::READ_ONLY_LEASE;

#[derive(Default)]
pub(crate) struct ReadOnlyLease {
    end: RwLock<BootTime>,
    /// The last read-only epoch of each primary. It outlasts the unloading of the replica.
    epochs: RwLock<FxHashMap<ReplicaId, Epoch>>,
}

impl ReadOnlyLease {
    pub fn record_heartbeat(&self, start_time: BootTime) {
        *self.end.write() = start_time + READ_ONLY_LEASE;
    }

    pub fn record_configuration(&self, replica: ReplicaId, configure: &Configure) {
        if configure.is_read_only {
            let mut epochs = self.epochs.write();
            let epoch = epochs.entry(replica).or_default();
            *epoch = configure.configuration.epoch.max(*epoch);
        }
    }

    pub fn forget_replica(&self, replica: ReplicaId) {
        self.epochs.write().remove(&replica);
    }

    pub fn is_read_only(&self, replica: ReplicaId, epoch: Epoch) -> bool {
        self.epochs.read().get(&replica) == Some(&epoch)
    }

    pub fn has_expired(&self, replica: ReplicaId, epoch: Epoch, now: BootTime) -> bool {
        now > *self.end.read() && self.is_read_only(replica, epoch)
    }
}
