//! Moves files into the trash, and out of it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{Transaction, View, encode_value};
use stripefs_controller_state::record::tables::FILES;
use stripefs_controller_state::{cancel_file_migrations, get_cluster_version};
use stripefs_layout::{FileId, Timestamp};
use stripefs_protocol::compute_checksum;
use stripefs_protocol::metadata::{DiscardTrash, FileError, LossReason, Name, Undelete, User};

use super::accounts::{charge_account, discharge_accounts};
use super::history::{delete_name, insert_name, record_eviction, record_recovery};
use super::queries::VisibilityCheck;
use super::{ENTRY_BYTES, QueuedFile, Resource, TrashRecord, get_trash_key, has_more_trash};
use crate::failure::{Result, require_condition};
use crate::namespace::create::{allocate_inode, get_parent_of_new_name};
use crate::namespace::directory::insert_entry;
use crate::namespace::extended_attributes::{delete_extended_attributes, move_extended_attributes};
use crate::namespace::lost_files::remove_privileges;
use crate::namespace::permissions::{EXECUTE, WRITE};
use crate::namespace::{Inode, get_inode};
use crate::state::service_clock::get_command_time;
use crate::state::tables::{
    INODES, ORPHAN_PARENTS, ORPHANS, TRASH, TRASH_CAUSES, TRASH_HISTORIES, TRASH_INDEX, TRASH_KEYS,
    TRASH_RETENTION, update_counters,
};

/// Estimates the key of an extended attribute, and the index rows of an object's replicas.
const ROW_OVERHEAD_BYTES: u64 = 32;

/// An orphan that nobody has open, and its bytes in each pool.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TrashedOrphan {
    pub file: FileId,
    pub pool_bytes: Vec<(Option<String>, u64)>,
}

/// Records that `user` has removed the last name of `file`. Returns `None` before version 5.
pub(in crate::namespace) fn record_removal(
    transaction: &mut dyn Transaction,
    file: FileId,
    (parent, name): (FileId, &Name),
    user: &User,
    now: Timestamp,
) -> Result<Option<TrashRecord>> {
    if get_cluster_version(transaction)? < stripefs_layout::ClusterVersion(5) {
        return Ok(None);
    }
    let record = TrashRecord {
        parent_key: get_trash_key(transaction, parent)?,
        name: name.clone(),
        remover_uid: user.uid,
        removal_time: now,
        service_time: get_command_time(transaction)?,
        inode: None,
        queue_keys: Vec::new(),
    };
    TRASH_INDEX.put_row(transaction, &(record.parent_key, file), &compute_checksum(&name.0));
    TRASH.put_row(transaction, &file, &record);
    insert_name(transaction, file, &record)?;
    Ok(Some(record))
}

/// Returns what the file of `record` and `inode` is charged of [`Resource::Entries`]. Version 5 counts each file as 1.
fn count_entries(view: &dyn View, record: &TrashRecord, inode: &Inode) -> Result<u64> {
    if !get_cluster_version(view)?.is_current() {
        return Ok(1);
    }
    let file_record = if inode.is_regular() { FILES.get_row(view, &inode.file)? } else { None };
    let object_count = file_record.as_ref().map_or(0, |file_record| file_record.objects.len() as u64);
    let bytes = encode_value(&(record, inode, file_record)).len() as u64
        + u64::from(inode.extended_attribute_bytes)
        + (object_count + u64::from(inode.extended_attribute_count)) * ROW_OVERHEAD_BYTES;
    Ok((bytes / ENTRY_BYTES).max(1))
}

/// Moves `inode` into its record, and starts its retention.
pub(in crate::namespace) fn store_inode(
    transaction: &mut dyn Transaction,
    mut record: TrashRecord,
    inode: Inode,
    pool_bytes: Vec<(Option<String>, u64)>,
) -> Result<()> {
    let (file, removal_time, queue_time) = (inode.file, record.removal_time, get_command_time(transaction)?);
    let pools = pool_bytes.into_iter().map(|(pool, bytes)| (Resource::Pool(pool), bytes));
    let entry_count = count_entries(transaction, &record, &inode)?;
    for (resource, amount) in pools.chain([(Resource::Entries, entry_count)]) {
        let queued = QueuedFile { file, removal_time, queue_time, amount };
        record.queue_keys.push(charge_account(transaction, resource, inode.uid, queued)?);
    }
    INODES.delete_row(transaction, &file);
    update_counters(transaction, |counters| counters.file_count -= 1)?;
    TRASH.put_row(transaction, &file, &TrashRecord { inode: Some(inode), ..record });
    Ok(())
}

/// Returns the files that stay orphans, because their owner has discarded them meanwhile.
pub(crate) fn trash_orphans(
    transaction: &mut dyn Transaction,
    orphans: Vec<TrashedOrphan>,
    now: Timestamp,
) -> Result<Vec<FileId>> {
    let mut remaining_files = Vec::new();
    for TrashedOrphan { file, pool_bytes } in orphans {
        match TRASH.get_row(transaction, &file)? {
            Some(record) if record.inode.is_none() => {
                ORPHANS.delete_row(transaction, &file);
                ORPHAN_PARENTS.delete_row(transaction, &file);
                let inode = get_inode(transaction, file)?;
                store_inode(transaction, record, inode, pool_bytes)?;
                cancel_file_migrations(transaction, file, now)?;
            }
            Some(_) => {}
            None => remaining_files.push(file),
        }
    }
    Ok(remaining_files)
}

/// Deletes the records that exist of `files`, and returns the inodes that they held.
fn delete_records(transaction: &mut dyn Transaction, files: &[FileId]) -> Result<Vec<Inode>> {
    let (mut inodes, mut queue_keys) = (Vec::new(), Vec::new());
    for &file in files {
        if let Some(record) = TRASH.get_row(transaction, &file)? {
            TRASH.delete_row(transaction, &file);
            TRASH_CAUSES.delete_row(transaction, &file);
            TRASH_INDEX.delete_row(transaction, &(record.parent_key, file));
            delete_name(transaction, file, &record)?;
            queue_keys.extend(record.queue_keys);
            inodes.extend(record.inode);
        }
    }
    discharge_accounts(transaction, queue_keys)?;
    Ok(inodes)
}

/// Precedes the deletion of an orphan that has not entered the trash.
pub(in crate::namespace) fn delete_orphan_record(
    transaction: &mut dyn Transaction,
    inode: &Inode,
) -> Result<()> {
    if let Some(record) = TRASH.get_row(transaction, &inode.file)?
        && TRASH_RETENTION.get_row(transaction, &())? != Some(Duration::ZERO)
    {
        record_eviction(transaction, (inode.file, &record), inode.uid, LossReason::Space)?;
    }
    delete_records(transaction, &[inode.file]).map(drop)
}

/// Returns the regular files that have become orphans. They have no inode, and only await the deletion of their data.
pub(super) fn delete_files(transaction: &mut dyn Transaction, files: &[FileId]) -> Result<Vec<FileId>> {
    let mut orphans = Vec::new();
    for inode in delete_records(transaction, files)? {
        delete_extended_attributes(transaction, &inode)?;
        if inode.is_regular() {
            ORPHANS.put_row(transaction, &inode.file, &());
            orphans.push(inode.file);
        } else if inode.is_directory() {
            let key = get_trash_key(transaction, inode.file)?;
            TRASH_HISTORIES.delete_row(transaction, &key);
            TRASH_KEYS.delete_row(transaction, &inode.file);
        }
    }
    Ok(orphans)
}

/// Skips a file that was removed after `listing_time`, since it was undeleted after its listing. Returns the new orphans.
pub(crate) fn discard_files(
    transaction: &mut dyn Transaction,
    request: &DiscardTrash,
    listing_time: Duration,
) -> Result<Vec<FileId>> {
    let mut files = Vec::new();
    for &file in &request.files {
        let Some(record) = TRASH.get_row(transaction, &file)? else { continue };
        // Other users reach their files through such a directory.
        if record.service_time > listing_time || has_more_trash(transaction, file, &record, |_| 0)? {
            continue;
        }
        let inode = record.inode.map_or_else(|| get_inode(transaction, file), Ok)?;
        files.extend(inode.is_controlled_by(&request.user).then_some(file));
    }
    delete_files(transaction, &files)
}

/// Returns `inode`, which has left its record, as an inode without a name that the caller saves.
fn reinstate_inode(transaction: &mut dyn Transaction, inode: Inode, now: Timestamp) -> Result<Inode> {
    if !inode.is_directory() {
        update_counters(transaction, |counters| counters.file_count += 1)?;
        return Ok(inode);
    }
    // The kernel never revives a removed directory that a process still has as its working directory.
    let Inode { file, link_count, .. } = allocate_inode(transaction, inode.content.clone(), (0, 0), 0, now)?;
    let key = get_trash_key(transaction, inode.file)?;
    TRASH_KEYS.delete_row(transaction, &inode.file);
    TRASH_KEYS.put_row(transaction, &file, &key);
    move_extended_attributes(transaction, &inode, file)?;
    Ok(Inode { file, link_count, ..inode })
}

pub(crate) fn undelete_files(
    transaction: &mut dyn Transaction,
    request: &Undelete,
    now: Timestamp,
) -> Result<()> {
    let Undelete { user, directory, entries, .. } = request;
    let parent_key = get_trash_key(transaction, *directory)?;
    for (file, name) in entries {
        let parent = get_parent_of_new_name(transaction, user, *directory, name)?;
        if !parent.is_controlled_by(user) {
            parent.check_permission(user, WRITE | EXECUTE)?;
        }
        let record = TRASH.get_row(transaction, file)?.filter(|record| record.parent_key == parent_key);
        let mut record = record.ok_or(FileError::NotFound)?;
        require_condition(
            VisibilityCheck::new(transaction, user).is_visible(*file, &record)?,
            FileError::NotFound,
        )?;
        record_recovery(transaction, *file, &record)?;
        let mut inode = match record.inode.take() {
            Some(inode) => reinstate_inode(transaction, inode, now)?,
            None => {
                ORPHANS.delete_row(transaction, file);
                ORPHAN_PARENTS.delete_row(transaction, file);
                get_inode(transaction, *file)?
            }
        };
        delete_records(transaction, &[*file])?;
        insert_entry(transaction, *directory, name, &mut inode, now)?;
        inode.save_inode(transaction);
        // No search for set-ID programs has seen it in the trash.
        if inode.is_regular() && !inode.is_controlled_by(user) {
            remove_privileges(transaction, *file)?;
        }
    }
    Ok(())
}

/// Makes `file` an inode without a name if it is in the trash, and returns whether it was.
pub(crate) fn unpack_regular_file(
    transaction: &mut dyn Transaction,
    file: FileId,
    now: Timestamp,
) -> Result<bool> {
    if TRASH.get_row(transaction, &file)?.is_none() {
        return Ok(false);
    }
    ORPHANS.delete_row(transaction, &file);
    ORPHAN_PARENTS.delete_row(transaction, &file);
    if let Some(inode) = delete_records(transaction, &[file])?.pop() {
        reinstate_inode(transaction, inode, now)?.save_inode(transaction);
    }
    Ok(true)
}
