//! Keeps a sealed file sealed while one of its objects cannot commit a generation.
//!
//! A committed barrier cannot be undone. If that object never returns, the file would lose its exact size and its clean
//! archive copy, although the call that began the barrier has failed.

use stripefs_controller_state::record::{FileRecord, ObjectRecord, SealState};
use stripefs_layout::FileId;
use stripefs_planning::cluster::ClusterMap;
use stripefs_planning::failover::{is_object_lost, list_unfenced_write_sets};
use stripefs_protocol::metadata::MetadataError;

use crate::Controller;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BarrierCause {
    Write,
    Truncate { size: u64 },
    TimeChange,
}

pub(crate) fn is_object_unreachable(cluster: &ClusterMap, object: &ObjectRecord) -> bool {
    list_unfenced_write_sets(cluster, object)
        .any(|write_set| !object.list_replicas(write_set).any(|member| cluster.is_reachable(member.target)))
}

/// Returns whether `object` is unreachable, or no server of its write set has been heard recently. Such servers can count
/// as up for seconds. If their disks return rolled back, only a seal that has lasted proves that they have every write.
fn is_object_silent(cluster: &ClusterMap, object: &ObjectRecord) -> bool {
    is_object_unreachable(cluster, object)
        || (!object.write_set.is_read_only()
            && object.list_members().all(|member| cluster.is_suspect(cluster.get_server(member.target))))
}

/// Returns whether a rewrite must not end the seal of `record` now.
pub(crate) fn must_stay_sealed(cluster: &ClusterMap, record: &FileRecord) -> bool {
    record.seal_state == SealState::Sealed
        && record
            .objects
            .iter()
            .any(|object| !is_object_lost(cluster, object) && is_object_silent(cluster, object))
}

/// Fails with `ObjectLost` or `Unavailable` if the barrier would wait for an object that has no reachable copy.
pub(crate) fn check_barrier(
    cluster: &ClusterMap,
    file: FileId,
    record: &FileRecord,
    cause: BarrierCause,
) -> Result<(), MetadataError> {
    let has_clean_copy = record.get_clean_copy().is_some();
    if !has_clean_copy && record.seal_state != SealState::Sealed {
        // The record would have to keep each truncate for the return of that object.
        // Routes report a loss before it is committed.
        let lost =
            record.list_current_objects().find(|object| object.is_lost() || is_object_lost(cluster, object));
        return match (lost, cause) {
            (Some(object), BarrierCause::Truncate { .. }) => {
                Err(MetadataError::ObjectLost { file, object: object.id })
            }
            _ => Ok(()),
        };
    }
    // Lost frozen objects are freed after their fill, which a truncate to 0 ends.
    let needs_frozen_objects =
        record.are_frozen_objects_read() && cause != BarrierCause::Truncate { size: 0 };
    // `KeepTotals` ends the barrier of a time change without the lost objects.
    let omits_lost_objects = has_clean_copy && cause == BarrierCause::TimeChange;
    let objects = record.objects.iter().filter(|object| needs_frozen_objects || object.freeze.is_none());
    let mut objects = objects.filter(|object| !(omits_lost_objects && is_object_lost(cluster, object)));
    if let Some(object) = objects.clone().find(|object| is_object_lost(cluster, object)) {
        Err(MetadataError::ObjectLost { file, object: object.id })
    } else if let Some(object) = objects.find(|object| is_object_silent(cluster, object)) {
        Err(MetadataError::Unavailable(format!("object {} has no reachable copy", object.id)))
    } else {
        Ok(())
    }
}

impl Controller {
    /// Call before the proposal of a command that starts a barrier. Accepts a `file` without a record.
    pub fn check_barrier(&self, file: FileId, cause: BarrierCause) -> Result<(), MetadataError> {
        let Ok(record) = self.load_file(file) else { return Ok(()) };
        check_barrier(&self.cluster.read(), file, &record, cause)
    }
}
