//! The boundaries of quota trees, and the count of the files that precede a quota.

use std::collections::BTreeMap;

use stripefs_consensus::{Transaction, View};
use stripefs_controller_state::get_cluster_version;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{FileError, QuotaSubject};

use super::charge::{list_entry_trees, update_charges, update_orphan_charges};
use super::record::{QuotaRecord, has_limits, is_counting};
use crate::failure::{Result, require_condition};
use crate::namespace::depth::is_too_deep;
use crate::namespace::directory::list_entries;
use crate::namespace::get_inode;
use crate::state::tables::{ORPHAN_PARENTS, UNCOUNTED_DIRECTORIES};

/// Bounds the delay of the commands behind one step of a count.
const COUNTED_ENTRIES_PER_STEP: usize = 512;

/// Returns the trees that contain `file` or start there. Unlike its charge, this is right during a count.
pub(crate) fn list_trees(view: &dyn View, mut file: FileId) -> Result<Vec<QuotaSubject>> {
    let mut trees = Vec::new();
    loop {
        let record = QuotaRecord::load_record(view, QuotaSubject::Tree(file))?;
        trees.extend(record.has_limit().then_some(record.subject));
        if file == FileId::ROOT {
            return Ok(trees);
        }
        file = get_inode(view, file)?.get_parent();
    }
}

/// Precedes a hard link, or the move of a directory, from one directory to another. A file has one charge, and the
/// usage below a directory is unknown.
pub(crate) fn check_same_trees(view: &dyn View, source: FileId, destination: FileId) -> Result<()> {
    if source == destination || !has_limits(view)? {
        return Ok(());
    }
    let mut stored_trees = None;
    if get_cluster_version(view)?.is_current() {
        if !is_counting(view)? {
            stored_trees = list_entry_trees(view, source)?.zip(list_entry_trees(view, destination)?);
        }
        for directory in [source, destination].into_iter().filter(|_| stored_trees.is_none()) {
            require_condition(!is_too_deep(view, directory, FileId::ROOT)?, FileError::NameTooLong)?;
        }
    }
    let is_same = match stored_trees {
        Some((source_trees, destination_trees)) => source_trees == destination_trees,
        None => list_trees(view, source)? == list_trees(view, destination)?,
    };
    require_condition(is_same, FileError::CrossesQuotaTrees)
}

/// Returns whether [`list_trees`] has a result. `known_results` spares later calls the same ancestors.
fn is_in_tree(
    view: &dyn View,
    mut directory: FileId,
    known_results: &mut BTreeMap<FileId, bool>,
) -> Result<bool> {
    let mut descendants = Vec::new();
    let result = loop {
        if let Some(&result) = known_results.get(&directory) {
            break result;
        }
        descendants.push(directory);
        let has_limit = QuotaRecord::load_record(view, QuotaSubject::Tree(directory))?.has_limit();
        if has_limit || directory == FileId::ROOT {
            break has_limit;
        }
        directory = get_inode(view, directory)?.get_parent();
    };
    known_results.extend(descendants.into_iter().map(|descendant| (descendant, result)));
    Ok(result)
}

/// Updates the charges of some entries of the uncounted directories above `after`, which queues their subdirectories.
/// Returns the next value of `after`, or `None` at the end. It spares each step the rows that earlier ones deleted.
pub(crate) fn count_entries(
    transaction: &mut dyn Transaction,
    mut after: FileId,
    promotes_links: bool,
) -> Result<Option<FileId>> {
    let (mut remaining_count, mut known_results) = (COUNTED_ENTRIES_PER_STEP, BTreeMap::new());
    while remaining_count > 0 {
        let Some((directory, cookie)) =
            UNCOUNTED_DIRECTORIES.scan_rows(transaction, &(), Some(&after), 1)?.pop()
        else {
            return Ok(None);
        };
        let entries = list_entries(transaction, directory, cookie, remaining_count)?;
        if promotes_links && list_entry_trees(transaction, directory)?.is_some_and(|trees| !trees.is_empty())
        {
            for entry in &entries {
                promote_charged_link(transaction, entry.file, (directory, entry.cookie), &mut known_results)?;
            }
        }
        update_charges(transaction, entries.iter().map(|entry| entry.file))?;
        if let Some(last_entry) = entries.get(remaining_count - 1) {
            UNCOUNTED_DIRECTORIES.put_row(transaction, &directory, &last_entry.cookie);
        } else {
            UNCOUNTED_DIRECTORIES.delete_row(transaction, &directory);
            after = directory;
        }
        remaining_count -= entries.len().max(1);
    }
    Ok(Some(after))
}

/// The first link decides a charge. If that is outside all trees, the link at `position` in a tree replaces it.
fn promote_charged_link(
    transaction: &mut dyn Transaction,
    file: FileId,
    position: (FileId, u64),
    known_results: &mut BTreeMap<FileId, bool>,
) -> Result<()> {
    let mut inode = get_inode(transaction, file)?;
    if inode.get_parent() != position.0 && !is_in_tree(transaction, inode.get_parent(), known_results)? {
        inode.promote_link(transaction, position);
        inode.save_inode(transaction);
    }
    Ok(())
}

/// Charges some orphans above `after` to the trees of their last directories, once those are counted. Returns the
/// next value of `after`, or `None` at the end.
pub(crate) fn count_orphans(transaction: &mut dyn Transaction, after: FileId) -> Result<Option<FileId>> {
    let orphans = ORPHAN_PARENTS.scan_rows(transaction, &(), Some(&after), COUNTED_ENTRIES_PER_STEP)?;
    update_orphan_charges(transaction, &orphans)?;
    Ok(orphans.get(COUNTED_ENTRIES_PER_STEP - 1).map(|&(file, _)| file))
}
