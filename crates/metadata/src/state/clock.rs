//! The committed state of the cluster clock, and the reset of file times that are in its future.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_consensus::Transaction;
use stripefs_controller_state::{
    fence_writers, get_file_summary, queue_manifest_update, reset_change_time, set_modification_time,
};
use stripefs_layout::Timestamp;
use stripefs_protocol::metadata::ResetTimes;

use super::tables::CLOCK;
use crate::failure::Result;
use crate::namespace::get_inode;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClockRecord {
    pub time: Timestamp,
    /// The clock has stepped back to this time, and unsealed files may still have times from before the step.
    pub step_time: Option<Timestamp>,
}

/// The longest interval between a leader's records.
pub(crate) const RECORD_INTERVAL: Duration = Duration::from_secs(10);

/// Makes the next leader continue after `time`, even if no client remains to report it. The record exists only after
/// the finalization of version 5.
pub(super) fn advance_record(transaction: &mut dyn Transaction, time: Timestamp) -> Result<()> {
    if let Some(record) = CLOCK.get_row(transaction, &())?.filter(|record| record.time < time) {
        CLOCK.put_row(transaction, &(), &ClockRecord { time, ..record });
    }
    Ok(())
}

/// A regular file has the latest of the times of its inode, its record and its objects, so this replaces all three.
pub(super) fn reset_times(
    transaction: &mut dyn Transaction,
    request: ResetTimes,
    now: Timestamp,
) -> Result<()> {
    let ResetTimes { file, generation, write_time, .. } = request;
    // A later generation may have a modification time that a program has set.
    if get_file_summary(transaction, file)?.is_none_or(|summary| summary.generation != generation) {
        return Ok(());
    }
    if write_time.is_some_and(|time| time.is_in_future(now)) {
        // The objects cannot tell whether that time has hidden a write, so this assumes one.
        set_modification_time(transaction, file, now, now)?;
    } else {
        reset_change_time(transaction, file, now)?;
        // Clients keep the record's change time with a generation's layout.
        fence_writers(transaction, file)?;
    }
    let mut inode = get_inode(transaction, file)?;
    inode.mark_changed(now);
    inode.save_inode(transaction);
    queue_manifest_update(transaction, file, false)?;
    Ok(())
}
