//! Copies the rows that a create leaves, so that a benchmark can build a large state quickly.

use stripefs_consensus::{StoreError, Transaction};

pub use stripefs_controller_state::synthetic::*;
use stripefs_layout::{ClientId, ClusterVersion, FileId, Timestamp};
use stripefs_protocol::CapabilityKey;
use stripefs_protocol::metadata::{Create, FileKind, MetadataError, Name, NewFile, RequestId, User};

use crate::RootDirectory;
use crate::namespace::directory::{SLOT_BITS, compute_hash};
use crate::namespace::inode::Content;
use crate::namespace::{self, Inode, StoredEntry, get_inode};
use crate::state::begin_term;
use crate::state::tables::{ENTRIES, update_counters};

pub fn create_root(
    transaction: &mut dyn Transaction,
    key: CapabilityKey,
    now: Timestamp,
) -> Result<(), MetadataError> {
    let root = RootDirectory { mode: 0o777, ..RootDirectory::default() };
    Ok(begin_term(transaction, ClusterVersion::CURRENT, root, key, now).map(drop)?)
}

fn create_in_root(
    transaction: &mut dyn Transaction,
    name: Name,
    new_file: NewFile,
    now: Timestamp,
) -> Result<Inode, MetadataError> {
    let id = RequestId { client: ClientId(0), number: 0, watermark: 0 };
    let user = User { uid: 1000, gid: 1000, supplementary_groups: Vec::new() };
    let request = Create { id, user, parent: FileId::ROOT, name, mode: 0o755.into(), new_file, open: None };
    let file = namespace::create_file(transaction, &request, now)?.file;
    Ok(get_inode(transaction, file)?)
}

/// Creates a directory in the root, which gets `entry_count` entries from [`InodeTemplate::put_copies`].
pub fn create_directory(
    transaction: &mut dyn Transaction,
    name: Name,
    entry_count: u64,
    now: Timestamp,
) -> Result<(), MetadataError> {
    let inode = create_in_root(transaction, name, NewFile::Directory, now)?;
    Inode { content: Content::Directory { entry_count, default_striping: None }, ..inode }
        .save_inode(transaction);
    Ok(())
}

/// The inode of a regular file.
pub struct InodeTemplate(Inode);

impl InodeTemplate {
    pub fn create_file(
        transaction: &mut dyn Transaction,
        name: Name,
    ) -> Result<(Self, FileId), MetadataError> {
        let inode =
            create_in_root(transaction, name, NewFile::Regular { striping: None }, Timestamp::default())?;
        Ok((Self(inode.clone()), inode.file))
    }

    /// Puts the inodes and entries of all `files` of `directory`. Their names have distinct hashes.
    pub fn put_copies(
        &self,
        transaction: &mut dyn Transaction,
        directory: FileId,
        files: impl Iterator<Item = (FileId, Name, Timestamp)>,
    ) {
        let mut inode = self.0.clone();
        for (file, name, time) in files {
            let cookie = compute_hash(&name) << SLOT_BITS;
            (inode.file, inode.first_link) = (file, Some((directory, cookie)));
            (inode.access_time, inode.modification_time, inode.change_time, inode.creation_time) =
                (time, time, time, time);
            inode.save_inode(transaction);
            let entry = StoredEntry { name, file, kind: FileKind::Regular, cookie };
            ENTRIES.put_row(transaction, &(directory, cookie >> SLOT_BITS), &vec![entry]);
        }
    }
}

/// Declares that the files with IDs up to `last_file` exist.
pub fn set_last_file(transaction: &mut dyn Transaction, last_file: FileId) -> Result<(), StoreError> {
    update_counters(transaction, |counters| {
        (counters.last_file, counters.file_count) = (last_file, last_file.0)
    })
    .map(drop)
}
