//! What each owner's trash takes of each resource, and the order in which it is evicted.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, View, encode_value};
use stripefs_layout::{FileId, Timestamp};
use stripefs_protocol::metadata::Name;

use super::has_more_trash;
use crate::namespace::directory::compute_hash;
use crate::state::tables::{TRASH, TRASH_ACCOUNTS, TRASH_QUEUES};

type Result<T> = std::result::Result<T, StoreError>;

const QUEUE_PAGE_SIZE: usize = 256;
pub(crate) const ENTRY_BYTES: u64 = 512;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Resource {
    /// The metadata's disks. A file counts as 1 for each whole [`ENTRY_BYTES`] of its rows, and as at least 1.
    Entries,
    /// The bytes on the pool's targets, with every copy counted.
    Pool(Option<String>),
}

/// The hash of a resource, and a user ID.
pub(crate) type AccountKey = (u64, u32);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Account {
    pub resource: Resource,
    pub amount: u64,
    /// The number and the time of the first row of the queue. A scan from there passes no tombstones of evicted files.
    first_number: u64,
    pub first_time: Duration,
    next_number: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct QueuedFile {
    pub file: FileId,
    pub removal_time: Timestamp,
    /// The service time at which its retention began: at the removal, or for an open file at its last close.
    pub queue_time: Duration,
    pub amount: u64,
}

impl Account {
    /// Calls `visit` on each file, the oldest first, until it returns false.
    pub fn visit_files(
        &self,
        view: &dyn View,
        key: AccountKey,
        mut visit: impl FnMut(QueuedFile) -> Result<bool>,
    ) -> Result<()> {
        let mut after = (key, self.first_number - 1);
        loop {
            let rows = TRASH_QUEUES.scan_rows(view, &key, Some(&after), QUEUE_PAGE_SIZE)?;
            for &(_, queued) in &rows {
                if !visit(queued)? {
                    return Ok(());
                }
            }
            let Some((last_key, _)) = rows.get(QUEUE_PAGE_SIZE - 1) else { return Ok(()) };
            after = *last_key;
        }
    }

    /// Returns the oldest `limit` files, without the directories that have trash.
    fn list_evictable_files(
        &self,
        view: &dyn View,
        key: AccountKey,
        limit: usize,
    ) -> Result<VecDeque<QueuedFile>> {
        let mut files = VecDeque::new();
        self.visit_files(view, key, |queued| {
            let record = match self.resource {
                Resource::Entries => TRASH.get_row(view, &queued.file)?,
                Resource::Pool(_) => None,
            };
            if !record.map_or(Ok(false), |record| has_more_trash(view, queued.file, &record, |_| 0))? {
                files.push_back(queued);
            }
            Ok(files.len() < limit)
        })?;
        Ok(files)
    }
}

impl Resource {
    fn compute_hash(&self) -> u64 {
        compute_hash(&Name(encode_value(self).into()))
    }
}

pub(crate) fn sum_accounts(view: &dyn View, resource: &Resource) -> Result<u64> {
    let accounts = TRASH_ACCOUNTS.scan_rows(view, &resource.compute_hash(), None, usize::MAX)?;
    Ok(accounts.iter().map(|(_, account)| account.amount).fold(0, u64::saturating_add))
}

/// Returns the one of the rows at `queue_keys` that is charged to `resource`.
pub(super) fn find_queued_file(
    view: &dyn View,
    queue_keys: &[(AccountKey, u64)],
    resource: &Resource,
) -> Result<Option<QueuedFile>> {
    let hash = resource.compute_hash();
    queue_keys.iter().find(|(key, _)| key.0 == hash).map_or(Ok(None), |key| TRASH_QUEUES.get_row(view, key))
}

/// Appends `queued` to the queue of `uid` for `resource`, and returns its key there.
pub(super) fn charge_account(
    transaction: &mut dyn Transaction,
    resource: Resource,
    uid: u32,
    queued: QueuedFile,
) -> Result<(AccountKey, u64)> {
    let key = (resource.compute_hash(), uid);
    let mut account = TRASH_ACCOUNTS.get_row(transaction, &key)?.unwrap_or(Account {
        resource,
        amount: 0,
        first_number: 1,
        first_time: queued.queue_time,
        next_number: 1,
    });
    let queue_key = (key, account.next_number);
    if account.amount == 0 {
        (account.first_number, account.first_time) = (account.next_number, queued.queue_time);
    }
    account.next_number += 1;
    account.amount = account.amount.saturating_add(queued.amount);
    TRASH_ACCOUNTS.put_row(transaction, &key, &account);
    TRASH_QUEUES.put_row(transaction, &queue_key, &queued);
    Ok(queue_key)
}

/// Removes rows from their queues. An empty account keeps its row, so that its numbers stay ahead of the tombstones.
pub(super) fn discharge_accounts(
    transaction: &mut dyn Transaction,
    queue_keys: impl IntoIterator<Item = (AccountKey, u64)>,
) -> Result<()> {
    let mut sums = BTreeMap::<_, u64>::new();
    for queue_key in queue_keys {
        let amount = TRASH_QUEUES.get_row(transaction, &queue_key)?.map_or(0, |queued| queued.amount);
        TRASH_QUEUES.delete_row(transaction, &queue_key);
        let sum = sums.entry(queue_key.0).or_default();
        *sum = sum.saturating_add(amount);
    }
    for (key, sum) in sums {
        let Some(mut account) = TRASH_ACCOUNTS.get_row(transaction, &key)? else { continue };
        account.amount = account.amount.saturating_sub(sum);
        let after = (key, account.first_number - 1);
        if let Some(((_, number), queued)) = TRASH_QUEUES.scan_rows(transaction, &key, Some(&after), 1)?.pop()
        {
            (account.first_number, account.first_time) = (number, queued.queue_time);
        }
        TRASH_ACCOUNTS.put_row(transaction, &key, &account);
    }
    Ok(())
}

/// Returns the accounts that are not empty.
pub(crate) fn list_accounts(view: &dyn View) -> Result<Vec<(AccountKey, Account)>> {
    let mut accounts = TRASH_ACCOUNTS.scan_rows(view, &(), None, usize::MAX)?;
    accounts.retain(|(_, account)| account.amount > 0);
    Ok(accounts)
}

/// Returns up to `max_count` files whose eviction brings `accounts`, which are of one resource, toward `limit`. Each is
/// the oldest of the user who has the most at that point.
pub(crate) fn select_evictions(
    view: &dyn View,
    accounts: &[(AccountKey, Account)],
    limit: u64,
    max_count: usize,
) -> Result<Vec<QueuedFile>> {
    let mut amounts =
        BinaryHeap::from_iter(accounts.iter().map(|(_, account)| account.amount).zip(0_usize..));
    let total = accounts.iter().map(|(_, account)| account.amount).fold(0, u64::saturating_add);
    let (mut excess, mut queues, mut files) = (total.saturating_sub(limit), BTreeMap::new(), Vec::new());
    while excess > 0
        && files.len() < max_count
        && let Some((amount, index)) = amounts.pop()
    {
        let (key, account) = &accounts[index];
        let queue = match queues.entry(index) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(account.list_evictable_files(view, *key, max_count)?),
        };
        if let Some(queued) = queue.pop_front() {
            excess = excess.saturating_sub(queued.amount);
            amounts.push((amount.saturating_sub(queued.amount), index));
            files.push(queued);
        }
    }
    Ok(files)
}
