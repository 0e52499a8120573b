//! Adds the destinations to the write sets, so that no later write is acknowledged without them.

use stripefs_layout::ReplicaId;

use super::get_unswapped_migration;
use crate::UpdateError;
use crate::command::object::start_epoch;
use crate::record::{AccessMode, FileRecord, FileUpdate, WriteSet};

/// Returns the destinations that are outside their write sets.
pub fn list_unmirrored_destinations(record: &FileRecord) -> impl Iterator<Item = ReplicaId> + '_ {
    record.objects.iter().flat_map(|object| {
        object.list_destinations().map(|destination| destination.id).filter(|&id| !object.is_member(id))
    })
}

pub(super) fn mirror_destinations(
    update: &mut FileUpdate,
    existing: &[ReplicaId],
) -> Result<(), UpdateError> {
    get_unswapped_migration(&mut update.record)?;
    for replica in update.record.objects.iter_mut().flat_map(|object| &mut object.replicas) {
        replica.is_new &= !(replica.is_destination() && existing.contains(&replica.id));
    }

    let epoch = update.counters.allocate_epoch();
    for object in &mut update.record.objects {
        let mut members = object.write_set.members.clone();
        members
            .extend(object.list_destinations().map(|replica| replica.id).filter(|&id| !object.is_member(id)));
        if members != object.write_set.members {
            start_epoch(
                update.transaction,
                object,
                WriteSet { epoch, members, mode: AccessMode::ReadWrite },
            )?;
        }
    }
    Ok(())
}

pub(super) fn leave_mirror(update: &mut FileUpdate) -> Result<(), UpdateError> {
    get_unswapped_migration(&mut update.record)?;
    let epoch = update.counters.allocate_epoch();
    for object in &mut update.record.objects {
        let members: Vec<_> = object.list_copies().map(|copy| copy.id).collect();
        if members != object.write_set.members {
            start_epoch(
                update.transaction,
                object,
                WriteSet { epoch, members, mode: AccessMode::ReadWrite },
            )?;
        }
    }
    Ok(())
}
