//! Bounds the commands that read all ancestors of a directory. Apply is serial, and a tree can have any depth, since a
//! rename cannot know the height of what it moves.

use stripefs_consensus::View;
use stripefs_controller_state::get_cluster_version;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::FileError;

use crate::failure::{Result, require_condition};
use crate::state::tables::INODES;

/// Twice the components of the longest path that a system call accepts.
pub(crate) const MAX_WALK_DEPTH: usize = 4096;

/// The commands of version 5 have no limit.
pub(crate) fn check_depth(view: &dyn View, depth: usize) -> Result<()> {
    let is_permitted = depth <= MAX_WALK_DEPTH || !get_cluster_version(view)?.is_current();
    require_condition(is_permitted, FileError::NameTooLong)
}

/// Returns whether `directory` has more than [`MAX_WALK_DEPTH`] ancestors, not counting those of `root`.
pub(crate) fn is_too_deep(view: &dyn View, mut directory: FileId, root: FileId) -> Result<bool> {
    for _ in 0..=MAX_WALK_DEPTH {
        match INODES.get_row(view, &directory)?.and_then(|inode| inode.first_link) {
            Some((parent, _)) if directory != root => directory = parent,
            _ => return Ok(false),
        }
    }
    Ok(true)
}

#[cfg(test)]
mod tests;
