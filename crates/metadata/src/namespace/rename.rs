//! `rename`, with `RENAME_NOREPLACE` and `RENAME_EXCHANGE`.

use stripefs_consensus::{Transaction, View};
use stripefs_layout::{FileId, Timestamp};
use stripefs_protocol::metadata::{FileError, Rename, RenameMode};

use super::depth::check_depth;
use super::directory::{find_entry, get_searchable_directory, insert_entry, is_dot_name, remove_entry};
use super::permissions::{EXECUTE, WRITE};
use super::policy::record_move;
use super::unlink::unlink_entry;
use super::{Inode, get_inode};
use crate::failure::{Result, require_condition};
use crate::quota::check_same_trees;

/// Returns whether `ancestor` is `directory` or contains it.
fn is_ancestor(view: &dyn View, ancestor: &Inode, mut directory: FileId) -> Result<bool> {
    let mut depth = 0;
    while ancestor.has_entries() && directory != ancestor.file && directory != FileId::ROOT {
        depth += 1;
        check_depth(view, depth)?;
        directory = get_inode(view, directory)?.get_parent();
    }
    Ok(directory == ancestor.file)
}

/// Returns the replaced file if it became an orphan.
pub(crate) fn rename_file(
    transaction: &mut dyn Transaction,
    request: &Rename,
    now: Timestamp,
) -> Result<Option<FileId>> {
    let Rename { user, old_name, new_name, mode, .. } = request;
    let old_parent = get_searchable_directory(transaction, user, request.old_parent)?;
    let new_parent = get_searchable_directory(transaction, user, request.new_parent)?;
    require_condition(!is_dot_name(old_name) && !is_dot_name(new_name), FileError::InvalidArgument)?;
    let old_entry = find_entry(transaction, old_parent.file, old_name)?.ok_or(FileError::NotFound)?;
    let mut source = get_inode(transaction, old_entry.file)?;
    let target = match find_entry(transaction, new_parent.file, new_name)? {
        Some(entry) => Some((get_inode(transaction, entry.file)?, (new_parent.file, entry.cookie))),
        None => None,
    };
    let is_exchange = *mode == RenameMode::Exchange;
    require_condition(*mode != RenameMode::NoReplace || target.is_none(), FileError::AlreadyExists)?;
    require_condition(!is_exchange || target.is_some(), FileError::NotFound)?;

    let changes_parent = old_parent.file != new_parent.file;
    if changes_parent && is_ancestor(transaction, &source, new_parent.file)? {
        return Err(FileError::InvalidArgument.into());
    }
    if let Some((target, _)) = &target {
        if changes_parent && is_ancestor(transaction, target, old_parent.file)? {
            return Err(if is_exchange { FileError::InvalidArgument } else { FileError::NotEmpty }.into());
        }
        if target.file == source.file {
            return Ok(None);
        }
    }

    old_parent.check_removal(user, &source, source.is_directory())?;
    match &target {
        None => new_parent.check_permission(user, WRITE | EXECUTE)?,
        Some((target, _)) => {
            let expects_directory = if is_exchange { target } else { &source }.is_directory();
            new_parent.check_removal(user, target, expects_directory)?;
        }
    }
    // Moving a directory rewrites its `..` entry.
    let exchanged = target.as_ref().map(|(target, _)| target).filter(|_| is_exchange);
    for moved in [Some(&source), exchanged].into_iter().flatten() {
        if changes_parent && moved.is_directory() {
            moved.check_permission(user, WRITE)?;
        }
        if moved.is_directory() || moved.link_count > 1 {
            check_same_trees(transaction, old_parent.file, new_parent.file)?;
        }
    }

    for moved in [Some(&source), exchanged].into_iter().flatten().filter(|moved| moved.is_directory()) {
        record_move(transaction, moved.file, now)?;
    }
    remove_entry(transaction, (old_parent.file, old_entry.cookie), &mut source, now)?;
    let mut orphan = None;
    match target {
        Some((mut target, position)) if is_exchange => {
            remove_entry(transaction, position, &mut target, now)?;
            insert_entry(transaction, old_parent.file, old_name, &mut target, now)?;
            target.save_inode(transaction);
        }
        Some((target, position)) => {
            let replaced_file = target.file;
            orphan = unlink_entry(transaction, position, target, Some((user, new_name)), now)?;
            super::trash::record_cause(
                transaction,
                replaced_file,
                stripefs_protocol::metadata::RemovalCause::Rename,
            )?;
        }
        None => {}
    }
    insert_entry(transaction, new_parent.file, new_name, &mut source, now)?;
    source.save_inode(transaction);
    Ok(orphan)
}
