//! The stored attributes of a file.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_layout::{FileId, Striping, Timestamp};
use stripefs_protocol::metadata::{ACCESS_ACL_ATTRIBUTE, FileError, FileKind};

use super::acl::Acl;
use crate::failure::Result;
use crate::state::tables::{EXTENDED_ATTRIBUTES, EXTRA_LINKS, INODES};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Content {
    /// The controller stores the layout, the size and the modification time.
    Regular,
    Directory {
        entry_count: u64,
        default_striping: Option<Striping>,
    },
    SymbolicLink {
        target: Bytes,
    },
    Special {
        kind: FileKind,
        device: u32,
    },
}

/// Identifies a directory entry by its directory and cookie.
pub(crate) type EntryPosition = (FileId, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Inode {
    pub file: FileId,
    pub content: Content,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    pub link_count: u32,
    /// One entry that names the file; the others are in `EXTRA_LINKS`. `None` for the root and for orphans.
    pub first_link: Option<EntryPosition>,
    pub access_time: Timestamp,
    pub modification_time: Timestamp,
    pub change_time: Timestamp,
    pub creation_time: Timestamp,
    pub extended_attribute_count: u32,
    pub extended_attribute_bytes: u32,
    /// Stored as an extended attribute, and loaded by [`get_inode`].
    #[serde(skip)]
    pub access_acl: Option<Acl>,
}

pub(crate) fn get_inode(view: &dyn View, file: FileId) -> Result<Inode> {
    Ok(find_inode(view, file)?.ok_or(FileError::StaleHandle)?)
}

pub(crate) fn find_inode(view: &dyn View, file: FileId) -> Result<Option<Inode>, StoreError> {
    INODES.get_row(view, &file)?.map(|inode| inode.load_acl(view)).transpose()
}

impl Inode {
    pub fn save_inode(&self, transaction: &mut dyn Transaction) {
        INODES.put_row(transaction, &self.file, self);
    }

    pub(super) fn load_acl(self, view: &dyn View) -> Result<Self, StoreError> {
        Ok(Self { access_acl: self.read_acl(view, ACCESS_ACL_ATTRIBUTE)?, ..self })
    }

    pub(super) fn read_acl(&self, view: &dyn View, name: &'static [u8]) -> Result<Option<Acl>, StoreError> {
        if self.extended_attribute_count == 0 {
            return Ok(None);
        }
        let value = EXTENDED_ATTRIBUTES.get_row(view, &(self.file, Bytes::from_static(name)))?;
        Acl::decode_acl(&value.unwrap_or_default())
            .map_err(|error| StoreError(format!("cannot decode an ACL of file {}: {error}", self.file)))
    }

    pub fn encode_access_acl(&self) -> Option<Bytes> {
        self.access_acl.as_ref().map(Acl::encode_acl)
    }

    /// Without the ACL, the mask would admit users whom the ACL denies.
    pub fn get_mode_without_acl(&self) -> u16 {
        if self.access_acl.is_some() { self.mode & !0o077 } else { self.mode }
    }

    pub fn get_kind(&self) -> FileKind {
        match self.content {
            Content::Regular => FileKind::Regular,
            Content::Directory { .. } => FileKind::Directory,
            Content::SymbolicLink { .. } => FileKind::SymbolicLink,
            Content::Special { kind, .. } => kind,
        }
    }

    pub fn is_directory(&self) -> bool {
        self.get_kind() == FileKind::Directory
    }

    pub fn is_regular(&self) -> bool {
        self.get_kind() == FileKind::Regular
    }

    pub fn has_entries(&self) -> bool {
        matches!(self.content, Content::Directory { entry_count: 1.., .. })
    }

    pub fn get_default_striping(&self) -> Option<Striping> {
        match &self.content {
            Content::Directory { default_striping, .. } => default_striping.clone(),
            _ => None,
        }
    }

    /// Returns the directory that `..` names.
    pub fn get_parent(&self) -> FileId {
        self.first_link.map_or(FileId::ROOT, |(parent, _)| parent)
    }

    /// Sets the change time. Concurrent commands commit slightly out of the order of their times, which
    /// must not move it backwards; a larger step back is a corrected clock.
    pub fn mark_changed(&mut self, now: Timestamp) {
        if self.change_time < now || self.change_time.is_in_future(now) {
            self.change_time = now;
        }
    }

    /// Records that the entry at `position` names this file.
    pub fn add_link(&mut self, transaction: &mut dyn Transaction, position: EntryPosition) {
        if self.first_link.is_none() {
            self.first_link = Some(position);
        } else {
            EXTRA_LINKS.put_row(transaction, &(self.file, position), &());
        }
        self.link_count += 1;
    }

    /// Makes the extra link at `position` the first one.
    pub fn promote_link(&mut self, transaction: &mut dyn Transaction, position: EntryPosition) {
        if let Some(previous) = self.first_link.replace(position) {
            EXTRA_LINKS.put_row(transaction, &(self.file, previous), &());
        }
        EXTRA_LINKS.delete_row(transaction, &(self.file, position));
    }

    pub fn remove_link(
        &mut self,
        transaction: &mut dyn Transaction,
        position: EntryPosition,
    ) -> Result<(), StoreError> {
        self.link_count -= 1;
        let mut extra_link = Some(position);
        if self.first_link == Some(position) {
            extra_link = None;
            if !self.is_directory() && self.link_count > 0 {
                let mut rows = EXTRA_LINKS.scan_rows(transaction, &self.file, None, 1)?;
                extra_link = rows.pop().map(|((_, position), ())| position);
            }
            self.first_link = extra_link;
        }
        if let Some(position) = extra_link {
            EXTRA_LINKS.delete_row(transaction, &(self.file, position));
        }
        Ok(())
    }
}
