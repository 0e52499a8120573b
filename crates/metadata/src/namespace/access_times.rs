//! Coarse access times, which the leader records some time after an open.

use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_controller_state::get_cluster_version;
use stripefs_layout::{FileId, Timestamp};

use crate::state::tables::{ACCESS_TRACKING_START, INODES, MAX_RECORDED_ACCESS};

const MAX_RESOLUTION_SECONDS: u32 = 86_400;
const MAX_SWEEP_INTERVAL_SECONDS: u32 = 3600;
/// The interval of the leader's batches, and the rounding of two times.
const BATCH_DELAY_SECONDS: u32 = 3;

/// Returns how old an access time must be for an open to replace it, given the shortest age of any rule that counts reads.
pub(crate) fn compute_resolution(age_seconds: Option<u32>) -> u32 {
    age_seconds.map_or(MAX_RESOLUTION_SECONDS, |age| (age / 4).clamp(1, MAX_RESOLUTION_SECONDS))
}

/// Returns how often a file that stays open counts as opened again.
pub(crate) fn compute_sweep_interval(resolution_seconds: u32) -> u32 {
    resolution_seconds.min(MAX_SWEEP_INTERVAL_SECONDS)
}

/// Returns how long after its access time a file may have been read.
pub(super) fn compute_max_lag(resolution_seconds: u32) -> u32 {
    resolution_seconds + compute_sweep_interval(resolution_seconds) + BATCH_DELAY_SECONDS
}

/// Returns the time in seconds before which any file may have been read without a trace.
pub(super) fn get_tracking_start(view: &dyn View) -> Result<i64, StoreError> {
    Ok(ACCESS_TRACKING_START.get_row(view, &())?.map_or(i64::MIN, |time| time.seconds))
}

/// Sets the access time of each file that still has the one beside it, so that a later `utimensat` wins.
pub(crate) fn record_access_times(
    transaction: &mut dyn Transaction,
    files: &[(FileId, Timestamp)],
    now: Timestamp,
) -> Result<(), StoreError> {
    if get_cluster_version(transaction)?.is_current()
        && MAX_RECORDED_ACCESS.get_row(transaction, &())? < Some(now)
    {
        MAX_RECORDED_ACCESS.put_row(transaction, &(), &now);
    }
    for (file, previous_time) in files {
        if let Some(mut inode) =
            INODES.get_row(transaction, file)?.filter(|inode| inode.access_time == *previous_time)
        {
            inode.access_time = now;
            inode.save_inode(transaction);
        }
    }
    Ok(())
}
