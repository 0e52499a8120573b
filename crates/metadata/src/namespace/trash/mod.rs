//! The trash: files that have lost their last name, and can get one again.
//!
//! A removal writes a [`TrashRecord`]. A regular file then stays an orphan until nobody has it open. After that its
//! inode is only in the record, so that no request reaches the file and no quota counts it.

mod accounts;
mod changes;
mod eviction;
mod history;
mod queries;

use std::time::Duration;

pub(crate) use accounts::{
    Account, AccountKey, ENTRY_BYTES, QueuedFile, Resource, list_accounts, select_evictions, sum_accounts,
};
pub(crate) use changes::{TrashedOrphan, discard_files, trash_orphans, undelete_files, unpack_regular_file};
pub(super) use changes::{delete_orphan_record, record_removal, store_inode};
pub(crate) use eviction::{EvictionReason, evict_files, evict_without_reason, list_expired_files};
pub(crate) use history::{DirectoryHistory, Loss};
pub(super) use history::{record_cause, record_lost_link};
pub(crate) use queries::list_trash;
use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, View};
use stripefs_layout::{BootTime, FileId, Timestamp};
use stripefs_protocol::metadata::{Name, User};

use super::Inode;
use super::permissions::is_root;
use crate::failure::Result;
use crate::state::service_clock::get_service_time;
use crate::state::tables::{TRASH, TRASH_INDEX, TRASH_KEYS};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TrashRecord {
    /// The trash key of the directory that had the name.
    parent_key: FileId,
    name: Name,
    remover_uid: u32,
    removal_time: Timestamp,
    /// The service time of the removal.
    service_time: Duration,
    /// `None` while the file is an orphan.
    inode: Option<Inode>,
    /// Its row in the queue of each account of its owner that it is charged to.
    queue_keys: Vec<(AccountKey, u64)>,
}

impl TrashRecord {
    /// Returns what the files that had this name in this directory have in common.
    fn compute_name_key(&self) -> (FileId, u32) {
        (self.parent_key, stripefs_protocol::compute_checksum(&self.name.0))
    }
}

/// The owner and the remover, who are `uids`, knew of a file. Anybody else might only have gained access to its
/// directory since.
fn is_known_to(user: &User, uids: [u32; 2]) -> bool {
    is_root(user) || uids.contains(&user.uid)
}

/// Returns the ID under which the files that were removed from `directory` are indexed.
fn get_trash_key(view: &dyn View, directory: FileId) -> Result<FileId, StoreError> {
    Ok(TRASH_KEYS.get_row(view, &directory)?.unwrap_or(directory))
}

/// Returns the inode of `file` with its ACL, if the trash holds it.
pub(crate) fn find_trashed_inode(view: &dyn View, file: FileId) -> Result<Option<Inode>, StoreError> {
    TRASH.get_row(view, &file)?.and_then(|record| record.inode).map(|inode| inode.load_acl(view)).transpose()
}

/// Returns the value that [`evict_files`] compares, if the trash holds the inode of `file`.
fn find_removal_time(view: &dyn View, file: FileId) -> Result<Option<Timestamp>, StoreError> {
    Ok(TRASH.get_row(view, &file)?.filter(|record| record.inode.is_some()).map(|record| record.removal_time))
}

/// Returns those of `files` whose inode the trash holds, with their removal times.
pub(crate) fn list_removal_times(
    view: &dyn View,
    files: impl IntoIterator<Item = FileId>,
) -> Result<Vec<(FileId, Timestamp)>> {
    let mut candidates = Vec::new();
    for file in files {
        candidates.extend(find_removal_time(view, file)?.map(|time| (file, time)));
    }
    Ok(candidates)
}

/// Returns the service time of the removal of `file`, if it can be undeleted.
pub(crate) fn find_removal_service_time(view: &dyn View, file: FileId) -> Result<Option<Duration>> {
    Ok(TRASH.get_row(view, &file)?.map(|record| record.service_time))
}

pub(crate) fn find_removal_age(
    view: &dyn View,
    file: FileId,
    boot_time: BootTime,
) -> Result<Option<Duration>> {
    let now = get_service_time(view, boot_time)?;
    Ok(find_removal_service_time(view, file)?.map(|time| now.saturating_sub(time)))
}

/// Returns whether `file` is a directory with more trash than `get_count` returns for its trash key.
fn has_more_trash(
    view: &dyn View,
    file: FileId,
    record: &TrashRecord,
    get_count: impl FnOnce(FileId) -> usize,
) -> Result<bool, StoreError> {
    if !record.inode.as_ref().is_some_and(Inode::is_directory) {
        return Ok(false);
    }
    let key = get_trash_key(view, file)?;
    let count = get_count(key);
    Ok(TRASH_INDEX.scan_rows(view, &key, None, count + 1)?.len() > count)
}

/// Returns false while `file` is an orphan, which a program may still use.
pub(crate) fn is_in_trash(view: &dyn View, file: FileId) -> Result<bool, StoreError> {
    Ok(find_removal_time(view, file)?.is_some())
}
