//! The trash: files that have lost their last name, and can get one again.
//!
//! A removal writes a [`TrashRecord`]. A regular file then stays an orphan until nobody has it open. After that its
//! inode is only in the record, so that no request reaches the file and no quota counts it.

mod accounts;
mod changes;
mod queries;

use std::time::Duration;

pub(crate) use accounts::{Account, AccountKey, QueuedFile, Resource, list_accounts, select_evictions};
pub(crate) use changes::{
    TrashedOrphan, discard_files, evict_files, trash_orphans, undelete_files, unpack_regular_file,
};
pub(super) use changes::{delete_record, record_removal, store_inode};
pub(crate) use queries::list_trash;
use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, View};
use stripefs_layout::{FileId, Timestamp};
use stripefs_protocol::metadata::{Name, User};

use super::Inode;
use super::permissions::is_root;
use crate::state::tables::{TRASH, TRASH_KEYS};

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
    /// The owner and the remover knew of the file. Anybody else might only have gained access to its directory since.
    fn is_visible_to(&self, user: &User, inode: &Inode) -> bool {
        is_root(user) || user.uid == self.remover_uid || user.uid == inode.uid
    }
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
pub(crate) fn find_removal_time(view: &dyn View, file: FileId) -> Result<Option<Timestamp>, StoreError> {
    Ok(TRASH.get_row(view, &file)?.filter(|record| record.inode.is_some()).map(|record| record.removal_time))
}
