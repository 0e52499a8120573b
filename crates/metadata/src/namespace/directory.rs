//! Directory entries, keyed by the hash of their name.
//!
//! One row thus serves both lookup and listing. An entry's cookie is the hash followed by a slot number
//! that separates colliding names, so it does not depend on other entries, and a name that is removed and
//! added during a listing cannot make that listing endless.

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_layout::{FileId, Timestamp};
use stripefs_protocol::metadata::{FileError, FileKind, Name, User};

use super::inode::{Content, EntryPosition};
use super::permissions::EXECUTE;
use super::{Inode, get_inode};
use crate::failure::{Result, require_condition};
use crate::state::tables::ENTRIES;

pub(crate) const SLOT_BITS: u32 = 4;
const SLOT_COUNT: u64 = 1 << SLOT_BITS;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredEntry {
    pub name: Name,
    pub file: FileId,
    pub kind: FileKind,
    pub cookie: u64,
}

/// Returns a hash whose cookies are in `SLOT_COUNT..2^63`. It is cryptographic, so that no user can fill
/// the slots of another user's name.
pub(crate) fn compute_hash(name: &Name) -> u64 {
    let mut bytes = [0; 8];
    bytes.copy_from_slice(&blake3::hash(&name.0).as_bytes()[..8]);
    (u64::from_le_bytes(bytes) >> (SLOT_BITS + 1)).max(1)
}

pub(super) fn is_dot_name(name: &Name) -> bool {
    matches!(&*name.0, b"." | b"..")
}

/// Returns a directory in which `user` may look up names.
pub(super) fn get_searchable_directory(view: &dyn View, user: &User, directory: FileId) -> Result<Inode> {
    let inode = get_inode(view, directory)?;
    require_condition(inode.is_directory(), FileError::NotDirectory)?;
    inode.check_permission(user, EXECUTE)?;
    Ok(inode)
}

fn get_bucket(view: &dyn View, directory: FileId, hash: u64) -> Result<Vec<StoredEntry>, StoreError> {
    Ok(ENTRIES.get_row(view, &(directory, hash))?.unwrap_or_default())
}

/// Validates `name` and returns its entry.
pub(crate) fn find_entry(view: &dyn View, directory: FileId, name: &Name) -> Result<Option<StoredEntry>> {
    require_condition(!name.0.is_empty(), FileError::NotFound)?;
    require_condition(!name.0.contains(&b'/') && !name.0.contains(&0), FileError::InvalidArgument)?;
    Ok(get_bucket(view, directory, compute_hash(name))?.into_iter().find(|entry| entry.name == *name))
}

pub(super) fn get_entry_at(view: &dyn View, (directory, cookie): EntryPosition) -> Result<StoredEntry> {
    let bucket = get_bucket(view, directory, cookie >> SLOT_BITS)?;
    let missing = || StoreError(format!("directory {directory} has no entry with cookie {cookie}"));
    Ok(bucket.into_iter().find(|entry| entry.cookie == cookie).ok_or_else(missing)?)
}

/// Returns the first `limit` entries whose cookie is above `after`.
pub(crate) fn list_entries(
    view: &dyn View,
    directory: FileId,
    after: u64,
    limit: usize,
) -> Result<Vec<StoredEntry>> {
    // The row that contains `after` may contribute nothing, and every later row contributes an entry.
    let previous_key = (directory, (after >> SLOT_BITS).saturating_sub(1));
    let rows = ENTRIES.scan_rows(view, &directory, Some(&previous_key), limit + 1)?;
    let entries = rows.into_iter().flat_map(|(_, bucket)| bucket);
    Ok(entries.filter(|entry| entry.cookie > after).take(limit).collect())
}

/// Adds an entry for `child`, and updates both inodes. The caller saves `child`.
pub(super) fn insert_entry(
    transaction: &mut dyn Transaction,
    directory: FileId,
    name: &Name,
    child: &mut Inode,
    now: Timestamp,
) -> Result<()> {
    let hash = compute_hash(name);
    let mut bucket = get_bucket(transaction, directory, hash)?;
    let first_cookie = hash << SLOT_BITS;
    let index =
        bucket.iter().zip(first_cookie..).take_while(|(entry, cookie)| entry.cookie == *cookie).count();
    require_condition((index as u64) < SLOT_COUNT, FileError::NoSpace)?;
    let cookie = first_cookie + index as u64;
    bucket
        .insert(index, StoredEntry { name: name.clone(), file: child.file, kind: child.get_kind(), cookie });
    ENTRIES.put_row(transaction, &(directory, hash), &bucket);
    child.add_link(transaction, (directory, cookie));
    child.mark_changed(now);
    update_directory(transaction, directory, child, 1, now)
}

/// Removes the entry of `child`, and updates both inodes. The caller saves `child`.
pub(super) fn remove_entry(
    transaction: &mut dyn Transaction,
    (directory, cookie): EntryPosition,
    child: &mut Inode,
    now: Timestamp,
) -> Result<()> {
    let hash = cookie >> SLOT_BITS;
    let mut bucket = get_bucket(transaction, directory, hash)?;
    bucket.retain(|entry| entry.cookie != cookie);
    if bucket.is_empty() {
        ENTRIES.delete_row(transaction, &(directory, hash));
    } else {
        ENTRIES.put_row(transaction, &(directory, hash), &bucket);
    }
    child.remove_link(transaction, (directory, cookie))?;
    child.mark_changed(now);
    update_directory(transaction, directory, child, -1, now)
}

fn update_directory(
    transaction: &mut dyn Transaction,
    directory: FileId,
    child: &Inode,
    count_change: i32,
    now: Timestamp,
) -> Result<()> {
    let mut inode = get_inode(transaction, directory)?;
    if let Content::Directory { entry_count, .. } = &mut inode.content {
        *entry_count = entry_count.saturating_add_signed(count_change.into());
    }
    if child.is_directory() {
        inode.link_count =
            inode.link_count.checked_add_signed(count_change).ok_or(FileError::TooManyLinks)?;
    }
    inode.mark_changed(now);
    inode.modification_time = inode.change_time;
    inode.save_inode(transaction);
    Ok(())
}

pub(crate) fn find_named_files(view: &dyn View, names: &[(FileId, Name)]) -> Result<Vec<FileId>> {
    let mut files = Vec::new();
    for (parent, name) in names {
        match find_entry(view, *parent, name) {
            Ok(entry) => files.extend(entry.map(|entry| entry.file)),
            // The command refuses an invalid name itself.
            Err(crate::failure::Failure::Refused(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(files)
}
