//! When a file was last used. A time that the cluster has not recorded counts as the latest one that is possible.

use std::collections::BTreeMap;

use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_controller_state::get_cluster_version;
use stripefs_controller_state::record::FileRecord;
use stripefs_layout::{FileId, Timestamp};
use stripefs_protocol::metadata::PolicyAction;

use super::Policy;
use crate::failure::Result;
use crate::namespace::access_times::{compute_max_lag, compute_resolution, get_tracking_start};
use crate::namespace::{Inode, get_inode};
use crate::state::tables::{INODES, MAX_RECORDED_ACCESS, MOVE_TIMES, MOVE_TRACKING_START};

/// In seconds of the cluster clock.
#[derive(Clone, Copy)]
pub(super) struct LastUse {
    /// Orders the releases.
    pub recorded_seconds: i64,
    /// Includes the reads that may have left no trace. The rule's age counts from it.
    pub max_seconds: i64,
}

pub(super) struct UseHistory<'a> {
    policy: &'a Policy,
    access_tracking_start: i64,
    move_tracking_start: i64,
    /// No read has set a later access time.
    max_read_seconds: i64,
    /// The results of [`Self::find_arrival_seconds`].
    arrival_seconds: BTreeMap<FileId, Option<i64>>,
}

/// Returns the time in seconds before which moves, and reads of a file with a future access time, left no trace.
fn get_move_tracking_start(view: &dyn View) -> Result<i64, StoreError> {
    let default = if get_cluster_version(view)?.is_current() { i64::MIN } else { i64::MAX };
    Ok(MOVE_TRACKING_START.get_row(view, &())?.map_or(default, |time| time.seconds))
}

/// Records the rename of a directory, or the request to migrate a regular file to a pool.
pub(crate) fn record_move(
    transaction: &mut dyn Transaction,
    file: FileId,
    now: Timestamp,
) -> Result<(), StoreError> {
    if get_cluster_version(transaction)?.is_current() {
        MOVE_TIMES.put_row(transaction, &file, &now);
    }
    Ok(())
}

/// Precedes a purge in `directory`, whose change time may be the only bound of its last rename.
pub(super) fn preserve_move_bound(transaction: &mut dyn Transaction, directory: FileId) -> Result<()> {
    let change_time = get_inode(transaction, directory)?.change_time;
    if change_time.seconds < get_move_tracking_start(transaction)?
        && MOVE_TIMES.get_row(transaction, &directory)?.is_none()
    {
        record_move(transaction, directory, change_time)?;
    }
    Ok(())
}

impl<'a> UseHistory<'a> {
    pub fn new(view: &dyn View, policy: &'a Policy, now: Timestamp) -> Result<Self> {
        Ok(Self {
            policy,
            access_tracking_start: get_tracking_start(view)?,
            move_tracking_start: get_move_tracking_start(view)?,
            max_read_seconds: MAX_RECORDED_ACCESS.get_row(view, &())?.unwrap_or(now).max(now).seconds,
            arrival_seconds: BTreeMap::from([(policy.rule.directory, Some(i64::MIN))]),
        })
    }

    fn get_rename_seconds(&self, view: &dyn View, directory: &Inode) -> Result<i64> {
        Ok(match MOVE_TIMES.get_row(view, &directory.file)? {
            Some(time) => time.seconds,
            // A release or migration that waited for this bound would let a pool fill.
            None if self.policy.rule.action != PolicyAction::Purge => i64::MIN,
            None => directory.change_time.seconds.min(self.move_tracking_start),
        })
    }

    /// Returns the last rename of `directory` or of an ancestor below the rule's directory, or `None` outside that tree.
    pub fn find_arrival_seconds(&mut self, view: &dyn View, mut directory: FileId) -> Result<Option<i64>> {
        let mut descendants = Vec::new();
        let mut result = loop {
            if let Some(&result) = self.arrival_seconds.get(&directory) {
                break result;
            }
            let inode = INODES.get_row(view, &directory)?;
            let Some(inode @ Inode { first_link: Some((parent, _)), .. }) = inode else { break None };
            descendants.push((directory, self.get_rename_seconds(view, &inode)?));
            directory = parent;
        };
        for (descendant, rename_seconds) in descendants.into_iter().rev() {
            result = result.map(|seconds| seconds.max(rename_seconds));
            self.arrival_seconds.insert(descendant, result);
        }
        Ok(result)
    }

    /// Returns the latest time at which a read may have left `access_seconds` unchanged. From `rule_start` on, the
    /// rule's resolution has applied, and before it possibly that of a day.
    fn add_lag(&self, access_seconds: i64, rule_start: i64) -> i64 {
        let add_lag = |resolution| access_seconds.saturating_add(compute_max_lag(resolution).into());
        add_lag(compute_resolution(None)).min(rule_start).max(add_lag(self.policy.get_resolution_seconds()))
    }

    /// Ignores the modification time, which users can set. Each write and each `utimensat` advances a change time.
    pub fn compute_last_use(
        &self,
        view: &dyn View,
        (inode, record): (&Inode, &FileRecord),
        arrival_seconds: i64,
    ) -> Result<LastUse> {
        let (action, change_seconds) =
            (&self.policy.rule.action, record.change_time.max(inode.change_time).seconds);
        let move_seconds = match action {
            PolicyAction::Archive => {
                return Ok(LastUse { recorded_seconds: change_seconds, max_seconds: change_seconds });
            }
            PolicyAction::Migrate { .. } => MOVE_TIMES.get_row(view, &inode.file)?.map(|time| time.seconds),
            _ => None,
        };
        let mut access_seconds = inode.access_time.seconds;
        if access_seconds > self.max_read_seconds {
            // A user has set it, and the next read replaces it.
            access_seconds = change_seconds.max(self.move_tracking_start);
        }
        let access_seconds = access_seconds.max(self.access_tracking_start);
        let recorded_seconds =
            change_seconds.max(access_seconds).max(arrival_seconds).max(move_seconds.unwrap_or(i64::MIN));
        // In version 5, only a purge lowered the resolution.
        let earliest_start = if *action == PolicyAction::Purge { i64::MIN } else { self.move_tracking_start };
        let rule_start = self.policy.creation_time.seconds.max(earliest_start);
        Ok(LastUse {
            recorded_seconds,
            max_seconds: recorded_seconds.max(self.add_lag(access_seconds, rule_start)),
        })
    }

    /// Returns what the commands of version 5 take as the last use.
    pub fn compute_version_5_last_use(&self, inode: &Inode, record: &FileRecord) -> LastUse {
        let change_seconds = record.modification_time.max(record.change_time).max(inode.change_time).seconds;
        let access_seconds = inode.access_time.seconds.max(self.access_tracking_start);
        let seconds = change_seconds.max(match self.policy.rule.action {
            PolicyAction::Archive => i64::MIN,
            PolicyAction::Purge => self.add_lag(access_seconds, self.policy.creation_time.seconds),
            _ => access_seconds,
        });
        LastUse { recorded_seconds: seconds, max_seconds: seconds }
    }
}
