//! One page of the listing of a directory's trash.

use stripefs_consensus::View;
use stripefs_controller_state::{get_cluster_version, get_file_summary};
use stripefs_layout::{BootTime, FileId};
use stripefs_protocol::metadata::{FileError, ListTrash, RemovalPage, TrashEntry, TrashPage, User};

use super::history::get_removal;
use super::{TrashRecord, get_trash_key, is_known_to};
use crate::failure::Result;
use crate::namespace::directory::get_searchable_directory;
use crate::namespace::permissions::{EXECUTE, READ, WRITE};
use crate::namespace::{find_entry, get_inode};
use crate::state::service_clock::get_service_time;
use crate::state::tables::{TRASH, TRASH_HISTORIES, TRASH_INDEX, TRASH_NAME_LOSSES, TRASH_NAMES};

/// Bounds the time for which a request occupies a thread.
const MAX_VISITED_COUNT: usize = 2048;
/// A search for one name reads only the index.
const MAX_FILTERED_COUNT: usize = 16_384;
/// A mount returns the reply as an extended attribute of at most 64 KiB, which also has the lost files.
const MAX_REPLY_BYTES: usize = 56_000;
/// Bounds the encoding of an entry without its name.
const ENTRY_OVERHEAD_BYTES: usize = 96;

/// Decides which files of the trash `user` may list and undelete.
pub(super) struct VisibilityCheck<'a> {
    view: &'a dyn View,
    user: &'a User,
    /// The records that it has read below other users' directories.
    visited_count: usize,
}

impl<'a> VisibilityCheck<'a> {
    pub fn new(view: &'a dyn View, user: &'a User) -> Self {
        Self { view, user, visited_count: 0 }
    }

    fn is_known(&self, file: FileId, record: &TrashRecord) -> Result<bool> {
        let owner_uid = match &record.inode {
            Some(inode) => inode.uid,
            None => get_inode(self.view, file)?.uid,
        };
        Ok(is_known_to(self.user, [owner_uid, record.remover_uid]))
    }

    fn is_permitted_directory(&self, record: &TrashRecord, mask: u8) -> Result<bool> {
        let Some(inode) = record.inode.clone().filter(|inode| inode.is_directory()) else { return Ok(false) };
        let inode = inode.load_acl(self.view)?;
        Ok([mask, EXECUTE].into_iter().all(|mask| inode.check_permission(self.user, mask).is_ok()))
    }

    /// Another user's directory is visible if it leads to a file that the user knows. In a tree that is too large to
    /// search, it suffices that the user may write to one of its directories.
    pub fn is_visible(&mut self, file: FileId, record: &TrashRecord) -> Result<bool> {
        if self.is_known(file, record)? {
            return Ok(true);
        } else if !self.is_permitted_directory(record, READ)? || !get_cluster_version(self.view)?.is_current()
        {
            return Ok(false);
        }
        let (mut directories, mut is_writable) = (vec![file], self.is_permitted_directory(record, WRITE)?);
        let end_count = self.visited_count + MAX_VISITED_COUNT;
        while let Some(directory) = directories.pop() {
            let key = get_trash_key(self.view, directory)?;
            for ((_, file), _) in
                TRASH_INDEX.scan_rows(self.view, &key, None, end_count - self.visited_count)?
            {
                self.visited_count += 1;
                let Some(record) = TRASH.get_row(self.view, &file)? else { continue };
                if self.is_known(file, &record)? {
                    return Ok(true);
                } else if self.is_permitted_directory(&record, READ)? {
                    is_writable |= self.is_permitted_directory(&record, WRITE)?;
                    directories.push(file);
                }
            }
            if self.visited_count == end_count {
                return Ok(is_writable);
            }
        }
        Ok(false)
    }
}

/// Also returns the indexes of the entries whose size is only a lower bound.
pub(crate) fn list_trash(
    view: &dyn View,
    ListTrash { user, directory, query }: &ListTrash,
    boot_time: BootTime,
) -> Result<(RemovalPage, Vec<usize>)> {
    let mut check = VisibilityCheck::new(view, user);
    let directory = match query.removed_directory {
        None => get_searchable_directory(view, user, *directory)?,
        Some(file) => {
            let record = TRASH.get_row(view, &file)?.ok_or(FileError::NotFound)?;
            let is_visible = check.is_visible(file, &record)?;
            record.inode.filter(|_| is_visible).ok_or(FileError::NotFound)?.load_acl(view)?
        }
    };
    // The owner could change the mode, unless the directory is in the trash.
    if !directory.is_controlled_by(user) {
        [READ, EXECUTE].into_iter().try_for_each(|mask| directory.check_permission(user, mask))?;
    }
    let key = get_trash_key(view, directory.file)?;
    let limit = if query.name_checksum.is_some() { MAX_FILTERED_COUNT } else { MAX_VISITED_COUNT };
    let rows = TRASH_INDEX.scan_rows(view, &key, query.after.map(|file| (key, file)).as_ref(), limit)?;
    let mut page = TrashPage {
        entries: Vec::new(),
        next: rows.get(limit - 1).map(|&((_, file), _)| file),
        service_time: get_service_time(view, boot_time)?,
    };
    let (mut reply_bytes, mut unsealed_indexes, mut causes) = (0, Vec::new(), Vec::new());
    let (mut max_file_ids, mut data_change_times) = (Vec::new(), Vec::new());
    for ((_, file), checksum) in rows {
        if query.name_checksum.is_some_and(|expected| expected != checksum) {
            continue;
        }
        let Some(mut record) = TRASH.get_row(view, &file)? else { continue };
        if !check.is_visible(file, &record)? {
            if check.visited_count >= MAX_FILTERED_COUNT {
                page.next = Some(file);
                break;
            }
            continue;
        }
        causes.push(get_removal(view, file, &record)?.cause);
        max_file_ids.push(TRASH_NAMES.get_row(view, &((key, checksum), file))?);
        let inode = record.inode.take().map_or_else(|| get_inode(view, file), Ok)?;
        reply_bytes += record.name.0.len() + ENTRY_OVERHEAD_BYTES;
        let summary = get_file_summary(view, file)?;
        unsealed_indexes
            .extend(summary.as_ref().filter(|summary| !summary.is_exact).map(|_| page.entries.len()));
        data_change_times
            .push(summary.as_ref().filter(|summary| summary.is_exact).map(|summary| summary.change_time));
        page.entries.push(TrashEntry {
            file,
            kind: inode.get_kind(),
            uid: inode.uid,
            size: summary.map_or(0, |summary| summary.size),
            removal_time: record.removal_time,
            service_time: record.service_time,
            is_name_in_use: find_entry(view, directory.file, &record.name)?.is_some(),
            name: record.name,
        });
        if reply_bytes >= MAX_REPLY_BYTES || check.visited_count >= MAX_FILTERED_COUNT {
            page.next = Some(file);
            break;
        }
    }
    let history = TRASH_HISTORIES.get_row(view, &key)?.filter(|_| query.after.is_none()).unwrap_or_default();
    let name_loss = match query.name_checksum.filter(|_| query.after.is_none()) {
        Some(checksum) => TRASH_NAME_LOSSES.get_row(view, &(key, checksum))?,
        None => None,
    };
    let (recovered_removal, lost_files) =
        (history.recovered_removal, history.list_lost_files(user, name_loss));
    Ok((
        RemovalPage { page, causes, recovered_removal, lost_files, max_file_ids, data_change_times },
        unsealed_indexes,
    ))
}
