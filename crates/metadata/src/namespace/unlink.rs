//! Removing names and files.

use stripefs_consensus::Transaction;
use stripefs_layout::{FileId, Timestamp};
use stripefs_protocol::metadata::{FileError, Name, RemovalCause, Unlink, User};

use super::directory::{find_entry, get_searchable_directory, is_dot_name, remove_entry};
use super::extended_attributes::delete_extended_attributes;
use super::inode::EntryPosition;
use super::{Inode, find_inode, get_inode, policy, trash};
use crate::failure::{Result, require_condition};
use crate::state::tables::{INODES, ORPHAN_PARENTS, ORPHANS, update_counters};

/// Returns the file if it became an orphan.
pub(crate) fn unlink_file(
    transaction: &mut dyn Transaction,
    request: &Unlink,
    cause: RemovalCause,
    now: Timestamp,
) -> Result<Option<FileId>> {
    let Unlink { user, name, is_directory, .. } = request;
    let parent = get_searchable_directory(transaction, user, request.parent)?;
    if is_dot_name(name) {
        let error = match (is_directory, &*name.0) {
            (false, _) => FileError::IsDirectory,
            (true, b".") => FileError::InvalidArgument,
            (true, _) => FileError::NotEmpty,
        };
        return Err(error.into());
    }
    let entry = find_entry(transaction, parent.file, name)?.ok_or(FileError::NotFound)?;
    let inode = get_inode(transaction, entry.file)?;
    parent.check_removal(user, &inode, *is_directory)?;
    let owner_uid = inode.uid;
    let orphan = unlink_entry(transaction, (parent.file, entry.cookie), inode, Some((user, name)), now)?;
    if !trash::record_cause(transaction, entry.file, cause)? {
        trash::record_lost_link(transaction, (parent.file, name), user, cause, owner_uid)?;
    }
    Ok(orphan)
}

/// Removes one name of `inode`. Returns the file if it became an orphan. Without `removal`, which has the user and that
/// name, the file bypasses the trash.
pub(super) fn unlink_entry(
    transaction: &mut dyn Transaction,
    position: EntryPosition,
    mut inode: Inode,
    removal: Option<(&User, &Name)>,
    now: Timestamp,
) -> Result<Option<FileId>> {
    require_condition(!inode.has_entries(), FileError::NotEmpty)?;
    remove_entry(transaction, position, &mut inode, now)?;
    let has_name = inode.first_link.is_some();
    if !has_name {
        policy::forget_file(transaction, inode.file)?;
    }
    let record = match removal.filter(|_| !has_name) {
        Some((user, name)) => trash::record_removal(transaction, inode.file, (position.0, name), user, now)?,
        None => None,
    };
    if !has_name && !inode.is_regular() {
        match record {
            Some(record) => trash::store_inode(transaction, record, inode, Vec::new())?,
            None => delete_inode(transaction, &inode)?,
        }
        return Ok(None);
    }
    inode.save_inode(transaction);
    if !has_name {
        ORPHANS.put_row(transaction, &inode.file, &());
        ORPHAN_PARENTS.put_row(transaction, &inode.file, &position.0);
    }
    Ok((!has_name).then_some(inode.file))
}

pub(super) fn delete_inode(transaction: &mut dyn Transaction, inode: &Inode) -> Result<()> {
    delete_extended_attributes(transaction, inode)?;
    INODES.delete_row(transaction, &inode.file);
    update_counters(transaction, |counters| counters.file_count -= 1)?;
    Ok(())
}

/// Returns false if `file` is no orphan.
pub(crate) fn delete_orphan_inode(transaction: &mut dyn Transaction, file: FileId) -> Result<bool> {
    let is_orphan = ORPHANS.get_row(transaction, &file)?.is_some();
    if is_orphan {
        ORPHAN_PARENTS.delete_row(transaction, &file);
        // A file that has left the trash has neither an inode nor a record.
        if let Some(inode) = find_inode(transaction, file)? {
            trash::delete_orphan_record(transaction, &inode)?;
            delete_inode(transaction, &inode)?;
        }
    }
    Ok(is_orphan)
}

/// Does nothing if `file` is deleted already.
pub(crate) fn delete_orphan(transaction: &mut dyn Transaction, file: FileId, now: Timestamp) -> Result<()> {
    if delete_orphan_inode(transaction, file)? {
        ORPHANS.delete_row(transaction, &file);
        policy::forget_file(transaction, file)?;
        stripefs_controller_state::delete_file(transaction, file, now)?;
    }
    Ok(())
}
