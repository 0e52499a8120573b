//! One page of the listing of a directory's trash.

use stripefs_consensus::View;
use stripefs_controller_state::get_file_summary;
use stripefs_layout::BootTime;
use stripefs_protocol::metadata::{FileError, ListTrash, TrashEntry, TrashPage};

use super::get_trash_key;
use crate::failure::Result;
use crate::namespace::directory::get_searchable_directory;
use crate::namespace::permissions::{EXECUTE, READ};
use crate::namespace::{find_entry, get_inode};
use crate::state::service_clock::get_service_time;
use crate::state::tables::{TRASH, TRASH_INDEX};

/// Bounds the time for which a request occupies a thread.
const MAX_VISITED_COUNT: usize = 2048;
/// A search for one name reads only the index.
const MAX_FILTERED_COUNT: usize = 16_384;
/// A mount returns the reply as an extended attribute of at most 64 KiB.
const MAX_REPLY_BYTES: usize = 60_000;
/// Bounds the encoding of an entry without its name.
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// Also returns the indexes of the entries whose size is only a lower bound.
pub(crate) fn list_trash(
    view: &dyn View,
    ListTrash { user, directory, query }: &ListTrash,
    boot_time: BootTime,
) -> Result<(TrashPage, Vec<usize>)> {
    let directory = match query.removed_directory {
        None => get_searchable_directory(view, user, *directory)?,
        Some(file) => {
            let get_visible_inode = |record: super::TrashRecord| {
                record.inode.clone().filter(|inode| record.is_visible_to(user, inode))
            };
            let inode = TRASH.get_row(view, &file)?.and_then(get_visible_inode);
            inode.ok_or(FileError::NotFound)?.load_acl(view)?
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
    let (mut reply_bytes, mut unsealed_indexes) = (0, Vec::new());
    for ((_, file), checksum) in rows {
        if query.name_checksum.is_some_and(|expected| expected != checksum) {
            continue;
        }
        let Some(mut record) = TRASH.get_row(view, &file)? else { continue };
        let inode = record.inode.take().map_or_else(|| get_inode(view, file), Ok)?;
        if !record.is_visible_to(user, &inode) {
            continue;
        }
        reply_bytes += record.name.0.len() + ENTRY_OVERHEAD_BYTES;
        let summary = get_file_summary(view, file)?;
        unsealed_indexes
            .extend(summary.as_ref().filter(|summary| !summary.is_exact).map(|_| page.entries.len()));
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
        if reply_bytes >= MAX_REPLY_BYTES {
            page.next = Some(file);
            break;
        }
    }
    Ok((page, unsealed_indexes))
}
