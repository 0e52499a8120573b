//! POSIX access control lists, in the encoding of Linux's extended attributes.

use bytes::Bytes;
use stripefs_protocol::metadata::FileError;

const VERSION: [u8; 4] = 2u32.to_le_bytes();
const ENTRY_SIZE: usize = 8;
/// The kernel reads the ACL of a FUSE file into one page.
const MAX_ENCODED_SIZE: usize = 4096;
const UNDEFINED_ID: u32 = u32::MAX;

/// In the order in which an ACL lists its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd)]
enum Tag {
    Owner = 1,
    User = 2,
    OwningGroup = 4,
    Group = 8,
    Mask = 16,
    Other = 32,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    tag: Tag,
    permissions: u8,
    id: u32,
}

impl Entry {
    fn decode_entry(bytes: &[u8; ENTRY_SIZE]) -> Option<Self> {
        let [code, 0, permissions @ 0..8, 0, id @ ..] = *bytes else { return None };
        let tags = [Tag::Owner, Tag::User, Tag::OwningGroup, Tag::Group, Tag::Mask, Tag::Other];
        let tag = tags.into_iter().find(|tag| *tag as u8 == code)?;
        let id = match tag {
            Tag::User | Tag::Group => Some(u32::from_le_bytes(id)).filter(|id| *id != UNDEFINED_ID)?,
            _ => UNDEFINED_ID,
        };
        Some(Self { tag, permissions, id })
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Acl(Vec<Entry>);

impl Acl {
    /// Returns `None` for a value without entries, which removes an ACL.
    pub fn decode_acl(value: &[u8]) -> Result<Option<Self>, FileError> {
        if value.is_empty() || value == VERSION {
            return Ok(None);
        } else if value.len() > MAX_ENCODED_SIZE {
            return Err(FileError::AttributeTooLarge);
        }
        let Some((entries, [])) = value.strip_prefix(&VERSION).map(<[u8]>::as_chunks) else {
            return Err(FileError::InvalidArgument);
        };
        let acl = entries.iter().map(Entry::decode_entry).collect::<Option<_>>().map(Self);
        acl.map(Some).ok_or(FileError::InvalidArgument)
    }

    pub fn encode_acl(&self) -> Bytes {
        let encode_entry =
            |entry: &Entry| [[entry.tag as u8, 0, entry.permissions, 0], entry.id.to_le_bytes()];
        VERSION.into_iter().chain(self.0.iter().flat_map(encode_entry).flatten()).collect()
    }

    fn list_entries(&self, tag: Tag) -> impl Iterator<Item = &Entry> {
        self.0.iter().filter(move |entry| entry.tag == tag)
    }

    pub fn is_valid(&self) -> bool {
        let has_one_entry = |tag| self.list_entries(tag).count() == 1;
        self.0.is_sorted_by_key(|entry| entry.tag)
            && [Tag::Owner, Tag::OwningGroup, Tag::Other].into_iter().all(has_one_entry)
            && (!self.is_extended() || has_one_entry(Tag::Mask))
    }

    /// Returns false if the mode bits express the whole ACL.
    pub fn is_extended(&self) -> bool {
        self.0.len() > 3
    }

    /// Returns the position of the mode bits that correspond to the entry with `tag`.
    fn get_mode_shift(&self, tag: Tag) -> Option<u32> {
        match tag {
            Tag::Owner => Some(6),
            Tag::OwningGroup if !self.is_extended() => Some(3),
            Tag::Mask => Some(3),
            Tag::Other => Some(0),
            _ => None,
        }
    }

    pub fn get_mode(&self) -> u16 {
        let get_bits = |entry: &Entry| Some(u16::from(entry.permissions) << self.get_mode_shift(entry.tag)?);
        self.0.iter().filter_map(get_bits).sum()
    }

    pub fn with_mode(&self, mode: u16) -> Self {
        let update_entry = |entry: &Entry| match self.get_mode_shift(entry.tag) {
            Some(shift) => Entry { permissions: (mode >> shift & 7) as u8, ..*entry },
            None => *entry,
        };
        Self(self.0.iter().map(update_entry).collect())
    }

    /// Decides for a user who does not own the file. One entry must have all `requested` bits.
    pub fn permits_access(
        &self,
        uid: u32,
        is_in_group: impl Fn(u32) -> bool,
        owning_gid: u32,
        requested: u8,
    ) -> bool {
        let is_sufficient = |entry: &Entry| requested & !entry.permissions == 0;
        let is_unmasked = self.list_entries(Tag::Mask).all(is_sufficient);
        if let Some(entry) = self.list_entries(Tag::User).find(|entry| entry.id == uid) {
            return is_unmasked && is_sufficient(entry);
        }
        let mut groups = (self.list_entries(Tag::OwningGroup).filter(|_| is_in_group(owning_gid)))
            .chain(self.list_entries(Tag::Group).filter(|entry| is_in_group(entry.id)))
            .peekable();
        match groups.peek() {
            Some(_) => is_unmasked && groups.any(is_sufficient),
            None => self.list_entries(Tag::Other).all(is_sufficient),
        }
    }
}
