//! Directories, names and attributes.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_layout::{ClientId, FileId, Geometry, SessionId, Striping, Timestamp};

use super::{
    DiscardListedTrash, DiscardTrash, FindFiles, FindFilesExtended, FoundEntry, GetQuotas, LayoutGrant,
    ListRemovals, ListTrash, MetadataError, MetadataRequest, RemoveEntry, Undelete,
};
use crate::{AccessMode, OpenPermit, define_requests};

pub const MAX_NAME_LENGTH: usize = 255;
pub const MAX_SYMBOLIC_LINK_LENGTH: usize = 4095;
pub const MAX_EXTENDED_ATTRIBUTE_SIZE: usize = 65_536;
/// The extended attributes that hold POSIX access control lists, in the encoding of Linux.
pub const ACCESS_ACL_ATTRIBUTE: &[u8] = b"system.posix_acl_access";
pub const DEFAULT_ACL_ATTRIBUTE: &[u8] = b"system.posix_acl_default";
/// SELinux labels a FUSE mount as a whole. After one refusal `ls -l` stops asking for each entry's label.
const LABEL_ATTRIBUTE: &[u8] = b"security.selinux";

/// Returns whether a mount stores and returns the extended attribute `name`.
pub fn is_stored_attribute(name: &[u8]) -> bool {
    let has_stored_prefix =
        [&b"user."[..], b"trusted.", b"security."].iter().any(|prefix| name.starts_with(prefix));
    has_stored_prefix && name != LABEL_ATTRIBUTE
        || matches!(name, ACCESS_ACL_ATTRIBUTE | DEFAULT_ACL_ATTRIBUTE)
}

define_requests! {
    NamespaceRequest within MetadataRequest::Namespace, MetadataError {
        Lookup => Attributes,
        GetAttributes => Attributes,
        SetAttributes => Attributes,
        CheckAccess => (),
        Create => Created,
        Open => Opened,
        Link => Attributes,
        Unlink => (),
        Rename => (),
        ReadLink => Bytes,
        ReadDirectory => DirectoryPage,
        GetExtendedAttribute => Bytes,
        ListExtendedAttributes => Vec<Name>,
        SetExtendedAttribute => (),
        GetCapacity => Capacity,
        FindFiles => Vec<FoundEntry>,
        GetQuotas => super::QuotaReport,
        GetPrivileges => Privileges,
        RemoveDirectory => (),
        ReplaceDirectory => (),
        ListAncestors => Vec<(FileId, Name)>,
        DescribePrivileges => PrivilegeDetails,
        ListTrash => super::TrashPage,
        Undelete => (),
        DiscardTrash => (),
        FindFilesExtended => Vec<FoundEntry>,
        GetFileCapacity => Capacity,
        RemoveEntry => (),
        ListRemovals => super::RemovalPage,
        DiscardListedTrash => (),
        CompareEntries => bool,
    }
}

/// A file name or attribute name: bytes that need not be UTF-8.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Name(pub Bytes);

impl From<&[u8]> for Name {
    fn from(name: &[u8]) -> Self {
        Self(Bytes::copy_from_slice(name))
    }
}

/// Quotes the name and escapes control characters, so that it is safe in a log or on a terminal.
impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        <std::ffi::OsStr as std::os::unix::ffi::OsStrExt>::from_bytes(&self.0).fmt(formatter)
    }
}

/// The identity of the calling process, which the client node is trusted to report. It has no default,
/// which would be root.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct User {
    pub uid: u32,
    pub gid: u32,
    pub supplementary_groups: Vec<u32>,
}

/// Makes a retried metadata change take effect once, and return its first result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestId {
    pub client: ClientId,
    pub number: u64,
    /// The client retries no request with a lower number.
    pub watermark: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FileKind {
    Regular,
    Directory,
    SymbolicLink,
    Fifo,
    Socket,
    CharacterDevice,
    BlockDevice,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    pub file: FileId,
    pub kind: FileKind,
    /// Permission, set-ID and sticky bits.
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    pub link_count: u32,
    pub device: u32,
    pub size: u64,
    pub stored_bytes: u64,
    pub access_time: Timestamp,
    pub modification_time: Timestamp,
    pub change_time: Timestamp,
    pub creation_time: Timestamp,
    /// If false, the file may have writers: its size and its modification and change times are lower
    /// bounds, and its objects have the rest. The client library returns only exact attributes.
    pub is_exact: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup {
    pub user: User,
    pub parent: FileId,
    /// May be `.` or `..`.
    pub name: Name,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetAttributes {
    pub file: FileId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimeChange {
    Now,
    At(Timestamp),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributeChanges {
    pub mode: Option<u16>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub access_time: Option<TimeChange>,
    pub modification_time: Option<TimeChange>,
    /// Clears the set-ID bits, as a write by an unprivileged user does.
    pub clears_privileges: bool,
}

/// Answered once a new size or modification time is in effect on all objects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetAttributes {
    pub id: RequestId,
    pub user: User,
    pub file: FileId,
    pub changes: AttributeChanges,
    /// The caller has the file open for writing, so a new size needs no write permission.
    pub has_write_handle: bool,
    /// The session whose file locks protect a new size. The change is refused once that session has ended.
    pub lock_session: Option<SessionId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPrivileges {
    pub user: User,
    pub file: FileId,
}

/// Returns the nearest ancestors of a directory, the parent first, each with the name of its child. Like `getcwd`, it
/// needs no permission on them. `user` must be able to search `directory`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListAncestors {
    pub user: User,
    pub directory: FileId,
}

/// Returns whether both entries, each a parent and a name, have the same file at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompareEntries {
    pub user: User,
    pub entries: [(FileId, Name); 2],
}

/// What a user's write does to a file's set-ID bits and capabilities.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Privileges {
    Absent,
    Kept,
    Cleared,
}

/// Extends [`GetPrivileges`] since version 5.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DescribePrivileges {
    pub user: User,
    pub file: FileId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrivilegeDetails {
    pub privileges: Privileges,
    pub set_group_id: Option<SetGroupId>,
}

/// A set-group-ID bit. Without group execute permission, only a write from outside the group clears it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetGroupId {
    pub gid: u32,
    /// The request's user is in the group, or is root and not squashed.
    pub is_user_exempt: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckAccess {
    pub user: User,
    pub file: FileId,
    /// The bits of `access(2)`: 4 read, 2 write, 1 execute.
    pub mask: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NewFile {
    /// `None` takes the parent directory's default.
    Regular {
        striping: Option<Striping>,
    },
    Directory,
    SymbolicLink {
        target: Bytes,
    },
    Special {
        kind: FileKind,
        device: u32,
    },
}

/// The permissions of a new file. Encodes like `mode` alone if `umask` is 0, as in the logs of versions 1 and 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreationMode(u32);

impl CreationMode {
    /// `umask` applies only in a directory without a default ACL.
    pub fn new(mode: u16, umask: u16) -> Self {
        Self(u32::from(mode) | u32::from(umask) << u16::BITS)
    }

    pub fn get_mode(self) -> u16 {
        self.0 as u16
    }

    pub fn get_umask(self) -> u16 {
        (self.0 >> u16::BITS) as u16 & 0o777
    }
}

impl From<u16> for CreationMode {
    fn from(mode: u16) -> Self {
        Self::new(mode, 0)
    }
}

/// Fails if the name exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Create {
    pub id: RequestId,
    pub user: User,
    pub parent: FileId,
    pub name: Name,
    pub mode: CreationMode,
    pub new_file: NewFile,
    /// Also opens a regular file, whatever `mode` permits.
    pub open: Option<(SessionId, AccessMode)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Created {
    pub attributes: Attributes,
    pub grant: Option<LayoutGrant>,
}

/// In the mask of an [`Open`], it stands for `O_NOATIME`. A leader of 0.5.0 refuses it with `InvalidArgument`.
pub const NO_ACCESS_TIME_FLAG: u8 = 8;

/// Checks the permissions of a regular file and takes a layout lock on it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Open {
    pub user: User,
    pub session: SessionId,
    pub file: FileId,
    /// As in [`CheckAccess`], and optionally [`NO_ACCESS_TIME_FLAG`].
    pub mask: u8,
    /// Has an unexpired lease on the file when the call begins. An open for reading then needs no quorum.
    pub holder: Option<super::LeaseHolder>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opened {
    pub attributes: Attributes,
    pub grant: LayoutGrant,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Link {
    pub id: RequestId,
    pub user: User,
    pub file: FileId,
    pub parent: FileId,
    pub name: Name,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unlink {
    pub id: RequestId,
    pub user: User,
    pub parent: FileId,
    pub name: Name,
    /// Selects `rmdir` rather than `unlink`.
    pub is_directory: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RenameMode {
    Replace,
    NoReplace,
    Exchange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rename {
    pub id: RequestId,
    pub user: User,
    pub old_parent: FileId,
    pub old_name: Name,
    pub new_parent: FileId,
    pub new_name: Name,
    pub mode: RenameMode,
}

/// An [`Unlink`] that fails with `StaleHandle` if the directory with this ID would still exist afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveDirectory(pub Unlink, pub FileId);

/// A [`Rename`] with the condition of [`RemoveDirectory`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplaceDirectory(pub Rename, pub FileId);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLink {
    pub file: FileId,
}

/// Returns the entries whose cookie is above `after`. `.` and `..` are not listed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadDirectory {
    pub user: User,
    pub directory: FileId,
    pub after: u64,
    pub max_entry_count: u32,
    /// Needs search permission too; without it the entries have no attributes.
    pub includes_attributes: bool,
    /// That of an earlier page. It replaces the read permission.
    pub permit: Option<OpenPermit>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryEntry {
    pub name: Name,
    pub file: FileId,
    pub kind: FileKind,
    /// In `3..2^63`, and stable while the entry exists.
    pub cookie: u64,
    pub attributes: Option<Attributes>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryPage {
    pub parent: FileId,
    pub entries: Vec<DirectoryEntry>,
    pub is_last: bool,
    #[doc(hidden)]
    pub permit: Option<OpenPermit>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetExtendedAttribute {
    pub user: User,
    pub file: FileId,
    pub name: Name,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListExtendedAttributes {
    pub user: User,
    pub file: FileId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExtendedAttributeChange {
    Set(Bytes),
    Create(Bytes),
    Replace(Bytes),
    Remove,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetExtendedAttribute {
    pub id: RequestId,
    pub user: User,
    pub file: FileId,
    pub name: Name,
    pub change: ExtendedAttributeChange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCapacity;

/// Like [`GetCapacity`], for the pool of a regular file or of a directory's default striping, if that names one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetFileCapacity {
    pub file: FileId,
}

/// Space for the data of large writes, at each pool's default code.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Capacity {
    pub total_bytes: u64,
    pub available_bytes: u64,
    pub file_count: u64,
    pub pools: Vec<PoolCapacity>,
}

/// One pool's part of a [`Capacity`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PoolCapacity {
    pub pool: Option<String>,
    pub available_bytes: u64,
    /// What fits of small files and small writes instead, which have `copy_count` copies.
    pub inline_available_bytes: u64,
    /// Kept free for the loss of a failure domain, with every copy counted.
    pub headroom_bytes: u64,
    /// The default code, or `None` for whole copies.
    pub geometry: Option<Geometry>,
    pub copy_count: u8,
}
