//! A regular file has the latest of the times of its inode, its record and its objects. After a step back of the clock,
//! those from before the step would hide later changes.

use stripefs_consensus::Transaction;
use stripefs_controller_state::{
    fence_writers, get_file_summary, queue_manifest_update, reset_change_time, set_modification_time,
};
use stripefs_layout::Timestamp;
use stripefs_protocol::metadata::ResetTimes;

use super::get_inode;
use crate::failure::Result;

pub(crate) fn reset_times(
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
