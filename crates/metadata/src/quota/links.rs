//! Keeps a file in its quota tree when it loses the link that decides its charge.
//!
//! Links that are older than a quota can lie in different trees, and any of them may become the first one.

use stripefs_consensus::Transaction;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::Name;

use super::charge::list_entry_trees;
use super::record::has_limits;
use crate::failure::Result;
use crate::namespace::directory::find_named_files;
use crate::namespace::get_inode;
use crate::state::tables::{EXTRA_LINKS, INODES};

/// Runs `change`, which may remove the entries `names`.
pub(crate) fn keep_charged_links<T>(
    transaction: &mut dyn Transaction,
    names: &[(FileId, Name)],
    change: impl FnOnce(&mut dyn Transaction) -> Result<T>,
) -> Result<T> {
    let mut linked_files = Vec::new();
    if !names.is_empty() && has_limits(transaction)? {
        for file in find_named_files(transaction, names)? {
            let inode = get_inode(transaction, file)?;
            linked_files
                .extend((!inode.is_directory() && inode.link_count > 1).then(|| (file, inode.get_parent())));
        }
    }
    let response = change(transaction)?;
    for (file, old_parent) in linked_files {
        select_first_link(transaction, file, old_parent, names)?;
    }
    Ok(response)
}

/// Prefers a link in the trees of `old_parent`, and then one in any tree.
fn select_first_link(
    transaction: &mut dyn Transaction,
    file: FileId,
    old_parent: FileId,
    names: &[(FileId, Name)],
) -> Result<()> {
    let Some(mut inode) = INODES.get_row(transaction, &file)? else { return Ok(()) };
    let old_trees = list_entry_trees(transaction, old_parent)?.unwrap_or_default();
    let rank_directory = |directory| -> Result<_> {
        let trees = list_entry_trees(transaction, directory)?.unwrap_or_default();
        Ok((trees == old_trees, !trees.is_empty()))
    };
    let (mut best_rank, mut best_position) = (rank_directory(inode.get_parent())?, None);
    // A rename's new link is in a directory of `names`, so it needs no scan of all links.
    for directory in names.iter().map(|(directory, _)| Some(*directory)).chain([None]) {
        if best_rank.0 || old_trees.is_empty() {
            break;
        }
        let rows = match directory {
            Some(directory) => EXTRA_LINKS.scan_rows(transaction, &(file, directory), None, 1)?,
            None => EXTRA_LINKS.scan_rows(transaction, &file, None, usize::MAX)?,
        };
        for ((_, position), ()) in rows {
            let rank = rank_directory(position.0)?;
            if rank > best_rank {
                (best_rank, best_position) = (rank, Some(position));
            }
        }
    }
    if let Some(position) = best_position {
        inode.promote_link(transaction, position);
        inode.save_inode(transaction);
    }
    Ok(())
}
