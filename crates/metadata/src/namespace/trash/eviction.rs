//! Selects the files that leave the trash by themselves, and rechecks the reason when they do.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_layout::{FileId, Timestamp};
use stripefs_protocol::metadata::LossReason;

use super::accounts::{find_queued_file, sum_accounts};
use super::changes::delete_files;
use super::history::record_eviction;
use super::{Account, AccountKey, QueuedFile, Resource, TrashRecord, find_removal_time, has_more_trash};
use crate::failure::Result;
use crate::state::service_clock::get_command_time;
use crate::state::tables::{TRASH, TRASH_RETENTION};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum EvictionReason {
    /// The files have been in the trash for this retention.
    Expired(Duration),
    /// The trash has more than this amount of the resource.
    Limit(Resource, u64),
    /// Work lacks space, and fits without these files. Only the leader knows the usage of the targets.
    Shortage,
}

/// The number of files in one eviction, by the trash key of their directory.
#[derive(Default)]
struct EvictedCounts(BTreeMap<FileId, usize>);

impl EvictedCounts {
    /// Returns false for a directory with other trash than the files that were added before, which is reached through it.
    fn try_add_file(
        &mut self,
        view: &dyn View,
        file: FileId,
        record: &TrashRecord,
    ) -> Result<bool, StoreError> {
        let get_evicted_count = |key| self.0.get(&key).copied().unwrap_or(0);
        if has_more_trash(view, file, record, get_evicted_count)? {
            return Ok(false);
        }
        *self.0.entry(record.parent_key).or_default() += 1;
        Ok(true)
    }
}

/// Returns up to `max_count` files that entered the trash at or before the service time `cutoff`.
pub(crate) fn list_expired_files(
    view: &dyn View,
    accounts: &[(AccountKey, Account)],
    cutoff: Duration,
    max_count: usize,
) -> Result<Vec<QueuedFile>> {
    let (mut files, mut counts) = (Vec::new(), EvictedCounts::default());
    for (key, account) in accounts {
        if account.resource == Resource::Entries && account.first_time <= cutoff && files.len() < max_count {
            account.visit_files(view, *key, |queued| {
                if queued.queue_time <= cutoff
                    && let Some(record) = TRASH.get_row(view, &queued.file)?
                    && counts.try_add_file(view, queued.file, &record)?
                {
                    files.push(queued);
                }
                Ok(queued.queue_time <= cutoff && files.len() < max_count)
            })?;
        }
    }
    Ok(files)
}

/// Skips a file whose removal time differs, since it was undeleted after its selection, and a file for which `reason`
/// no longer holds. Returns the new orphans.
pub(crate) fn evict_files(
    transaction: &mut dyn Transaction,
    reason: &EvictionReason,
    candidates: &[(FileId, Timestamp)],
) -> Result<Vec<FileId>> {
    let (now, stored_retention) =
        (get_command_time(transaction)?, TRASH_RETENTION.get_row(transaction, &())?);
    let mut excess = match reason {
        EvictionReason::Limit(resource, limit) => sum_accounts(transaction, resource)?.saturating_sub(*limit),
        _ => 0,
    };
    let (mut files, mut counts) = (Vec::new(), EvictedCounts::default());
    for &(file, removal_time) in candidates {
        let record = TRASH.get_row(transaction, &file)?.filter(|record| record.removal_time == removal_time);
        let Some((record, uid)) =
            record.and_then(|record| record.inode.as_ref().map(|inode| inode.uid).map(|uid| (record, uid)))
        else {
            continue;
        };
        let find_row = |resource| find_queued_file(transaction, &record.queue_keys, resource);
        let (amount, loss_reason) = match reason {
            EvictionReason::Expired(retention) => {
                let retention = stored_retention.unwrap_or_default().max(*retention);
                let has_expired = |queued: &QueuedFile| now.saturating_sub(queued.queue_time) >= retention;
                (find_row(&Resource::Entries)?.filter(has_expired).map(|_| 0), LossReason::Expired)
            }
            EvictionReason::Limit(resource, _) => {
                (find_row(resource)?.filter(|_| excess > 0).map(|queued| queued.amount), LossReason::Space)
            }
            EvictionReason::Shortage => (Some(0), LossReason::Space),
        };
        if let Some(amount) = amount
            && counts.try_add_file(transaction, file, &record)?
        {
            excess = excess.saturating_sub(amount);
            record_eviction(transaction, (file, &record), uid, loss_reason)?;
            files.push(file);
        }
    }
    delete_files(transaction, &files)
}

/// The eviction of version 5, which rechecks only the removal times.
pub(crate) fn evict_without_reason(
    transaction: &mut dyn Transaction,
    candidates: &[(FileId, Timestamp)],
) -> Result<Vec<FileId>> {
    let mut files = Vec::new();
    for &(file, removal_time) in candidates {
        files.extend((find_removal_time(transaction, file)? == Some(removal_time)).then_some(file));
    }
    delete_files(transaction, &files)
}
