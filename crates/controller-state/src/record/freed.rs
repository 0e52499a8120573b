//! What is kept of the objects that a restripe or a release has replaced and freed.
//!
//! A client's layout lock keeps such objects until its writes to them have answers. If its session expires
//! first, only this record can tell it whether a write was applied. So the records of a file with such an absent
//! holder stay until that returns or is evicted, or the file is deleted.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_layout::{FileId, ObjectId, SessionId, Timestamp, intersect_ranges};
use stripefs_protocol::history::{WriteId, WriteStatus, WriteTable};
use stripefs_protocol::metadata::{Erasures, FreedErasures, FreedWrite};

use super::tables::{ABSENT_HOLDERS, FILES, FREED_OBJECT_TIMES, FREED_OBJECTS};

/// As long as the results of metadata changes are kept.
const RETENTION_SECONDS: u64 = 24 * 3600;
/// Each new record deletes up to this many expired ones.
const DELETION_COUNT: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FreedObject {
    pub writes: WriteTable,
    pub erasures: Erasures,
}

pub(crate) fn record_freed_object(
    transaction: &mut dyn Transaction,
    key: (FileId, ObjectId),
    record: &FreedObject,
    now: Timestamp,
) -> Result<(), StoreError> {
    let now = u64::try_from(now.seconds).unwrap_or_default();
    for (time_key @ (time, old_key), ()) in
        FREED_OBJECT_TIMES.scan_rows(transaction, &(), None, DELETION_COUNT)?
    {
        if now.saturating_sub(time) > RETENTION_SECONDS {
            FREED_OBJECT_TIMES.delete_row(transaction, &time_key);
            if has_absent_holder(transaction, old_key.0)? {
                FREED_OBJECT_TIMES.put_row(transaction, &(now, old_key), &());
            } else {
                FREED_OBJECTS.delete_row(transaction, &old_key);
            }
        }
    }
    FREED_OBJECTS.put_row(transaction, &key, record);
    FREED_OBJECT_TIMES.put_row(transaction, &(now, key), &());
    Ok(())
}

pub fn has_absent_holder(view: &dyn View, file: FileId) -> Result<bool, StoreError> {
    Ok(ABSENT_HOLDERS.get_row(view, &file)?.is_some())
}

/// Records that `session` has expired with `file` open.
pub fn add_absent_holder(
    transaction: &mut dyn Transaction,
    file: FileId,
    session: SessionId,
) -> Result<(), StoreError> {
    if crate::get_cluster_version(transaction)? >= stripefs_layout::ClusterVersion(5)
        && FILES.get_row(transaction, &file)?.is_some()
    {
        let mut sessions = ABSENT_HOLDERS.get_row(transaction, &file)?.unwrap_or_default();
        sessions.insert(session);
        ABSENT_HOLDERS.put_row(transaction, &file, &sessions);
    }
    Ok(())
}

pub fn remove_absent_holders(
    transaction: &mut dyn Transaction,
    file: FileId,
    is_removed: impl Fn(SessionId) -> bool,
) -> Result<(), StoreError> {
    let Some(mut sessions) = ABSENT_HOLDERS.get_row(transaction, &file)? else { return Ok(()) };
    sessions.retain(|session| !is_removed(*session));
    if sessions.is_empty() {
        ABSENT_HOLDERS.delete_row(transaction, &file);
    } else {
        ABSENT_HOLDERS.put_row(transaction, &file, &sessions);
    }
    Ok(())
}

pub fn find_freed_write(
    view: &dyn View,
    key: (FileId, ObjectId),
    id: WriteId,
) -> Result<FreedWrite, StoreError> {
    let Some(FreedObject { writes, .. }) = FREED_OBJECTS.get_row(view, &key)? else {
        return Ok(FreedWrite::Forgotten);
    };
    Ok(match writes.get_status(id) {
        WriteStatus::Applied(write) => FreedWrite::Applied { offset: write.offset },
        WriteStatus::Unknown if !writes.may_have_forgotten(Default::default()) => FreedWrite::NotApplied,
        WriteStatus::Unknown | WriteStatus::Obsolete => FreedWrite::Forgotten,
    })
}

/// Returns the truncates of the file's freed objects, and their holes that overlap `range`.
pub fn list_freed_erasures(
    view: &dyn View,
    file: FileId,
    range: &Range<u64>,
) -> Result<FreedErasures, StoreError> {
    let rows = FREED_OBJECTS.scan_rows(view, &file, None, usize::MAX)?;
    let select_holes = |((_, object), FreedObject { mut erasures, .. })| {
        erasures.holes.ranges.retain(|(hole, _)| !intersect_ranges(hole, range).is_empty());
        (object, erasures)
    };
    Ok(rows.into_iter().map(select_holes).collect())
}

#[cfg(test)]
mod tests {
    use stripefs_consensus::{MemoryView, StateMachine};

    use super::*;

    /// The command `[hour]` frees the object with that ID at that hour.
    struct ObjectFreer;

    impl StateMachine for ObjectFreer {
        fn apply_command(
            &self,
            transaction: &mut dyn Transaction,
            command: &[u8],
        ) -> Result<Vec<u8>, StoreError> {
            let (freeze_generation, last_frozen_object, truncates, holes) = Default::default();
            let erasures = Erasures { freeze_generation, last_frozen_object, truncates, holes };
            let record = FreedObject { writes: WriteTable::default(), erasures };
            let now = Timestamp { seconds: 3600 * i64::from(command[0]), nanoseconds: 0 };
            record_freed_object(transaction, (FileId(2), ObjectId(command[0].into())), &record, now)
                .map(|()| Vec::new())
        }
    }

    #[test]
    fn the_outcome_of_a_write_is_known_for_a_day_and_then_not_guessed() {
        let (mut view, id) =
            (MemoryView::default(), WriteId { client: Default::default(), number: 1, watermark: 1 });
        let is_forgotten = [0, 24, 25].map(|hour| {
            view.apply_command(&ObjectFreer, &[hour]).unwrap();
            matches!(find_freed_write(&view, (FileId(2), ObjectId(0)), id), Ok(FreedWrite::Forgotten))
        });
        assert_eq!(is_forgotten, [false, false, true]);
    }
}
