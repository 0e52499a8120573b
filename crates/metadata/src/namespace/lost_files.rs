//! `lost+found`, in which a restore gives each owner a private directory.

use std::collections::BTreeMap;

use stripefs_consensus::Transaction;
use stripefs_controller_state::record::FileOwner;
use stripefs_layout::{FileId, Striping, Timestamp};
use stripefs_protocol::metadata::Name;

use super::create::allocate_inode;
use super::directory::{find_entry, insert_entry, remove_entry};
use super::extended_attributes::remove_file_capabilities;
use super::inode::Content;
use super::permissions::{SET_GID, SET_UID};
use super::unlink::{delete_orphan, unlink_entry};
use super::{Inode, get_inode};
use crate::failure::Result;

const DIRECTORY_NAME: &str = "lost+found";

/// The directories are created when they are first needed.
#[derive(Default)]
pub(crate) struct LostAndFound {
    directory: Option<FileId>,
    user_directories: BTreeMap<u32, FileId>,
}

fn create_directory(
    transaction: &mut dyn Transaction,
    (parent, name): (FileId, String),
    owner: &Inode,
    mode: u16,
    now: Timestamp,
) -> Result<FileId> {
    let content = Content::Directory { entry_count: 0, default_striping: None };
    let mut inode = allocate_inode(transaction, content, (owner.uid, owner.gid), mode, now)?;
    insert_entry(transaction, parent, &Name(name.into()), &mut inode, now)?;
    inode.save_inode(transaction);
    Ok(inode.file)
}

impl LostAndFound {
    /// Never uses an existing directory, which a user may have created to get at other users' files.
    fn get_directory(&mut self, transaction: &mut dyn Transaction, now: Timestamp) -> Result<FileId> {
        if let Some(directory) = self.directory {
            return Ok(directory);
        }
        let (root, mut name, mut suffix) =
            (get_inode(transaction, FileId::ROOT)?, DIRECTORY_NAME.to_owned(), 0);
        while find_entry(transaction, FileId::ROOT, &Name(name.clone().into()))?.is_some() {
            suffix += 1_u64;
            name = format!("{DIRECTORY_NAME}.{suffix}");
        }
        Ok(*self.directory.insert(create_directory(transaction, (FileId::ROOT, name), &root, 0o755, now)?))
    }

    /// Replaces all names of `file` by `lost+found/UID/FILE`, followed by `suffix`.
    pub fn move_file(
        &mut self,
        transaction: &mut dyn Transaction,
        file: FileId,
        suffix: &str,
        now: Timestamp,
    ) -> Result<()> {
        let mut inode = get_inode(transaction, file)?;
        while let Some(position) = inode.first_link {
            remove_entry(transaction, position, &mut inode, now)?;
        }
        let directory = match self.user_directories.get(&inode.uid) {
            Some(directory) => *directory,
            None => {
                let parent = self.get_directory(transaction, now)?;
                create_directory(transaction, (parent, inode.uid.to_string()), &inode, 0o700, now)?
            }
        };
        self.user_directories.insert(inode.uid, directory);
        insert_entry(transaction, directory, &Name(format!("{file}{suffix}").into()), &mut inode, now)?;
        inode.save_inode(transaction);
        Ok(())
    }
}

/// Creates the empty regular file `file` without a name.
pub(crate) fn create_unnamed_file(
    transaction: &mut dyn Transaction,
    file: FileId,
    owner: FileOwner,
    now: Timestamp,
) -> Result<()> {
    let inode = allocate_inode(transaction, Content::Regular, (owner.uid, owner.gid), 0o600, now)?;
    Inode { file, ..inode }.save_inode(transaction);
    Ok(stripefs_controller_state::create_file(transaction, file, &Striping::default(), now)?)
}

/// Removes what a write to `file` since the backup would have removed.
pub(crate) fn remove_privileges(transaction: &mut dyn Transaction, file: FileId) -> Result<()> {
    let mut inode = get_inode(transaction, file)?;
    if remove_file_capabilities(transaction, &mut inode)? || inode.mode & (SET_UID | SET_GID) != 0 {
        inode.mode &= !(SET_UID | SET_GID);
        inode.save_inode(transaction);
    }
    Ok(())
}

/// Deletes a regular file with all of its names.
pub(crate) fn delete_file(transaction: &mut dyn Transaction, file: FileId, now: Timestamp) -> Result<()> {
    while let Some(inode) = super::find_inode(transaction, file)?
        && let Some(position) = inode.first_link
    {
        unlink_entry(transaction, position, inode, None, now)?;
    }
    crate::state::tables::ORPHANS.put_row(transaction, &file, &());
    delete_orphan(transaction, file, now)
}
