//! Conversions between the types of FUSE and of the client library.

use fuser::{Errno, FileAttr, FileType, INodeNo, LockType, Mode, SetAttr, TimeOrNow};
use stripefs_client::{
    AttributeChanges, Attributes, CreationMode, Error, FileId, FileKind, LockKind, TimeChange,
};

/// Reported as `st_blksize`, from which stdio, netCDF and `cp` size their buffers.
pub(crate) const PREFERRED_IO_SIZE: u32 = 1 << 20;
/// The unit of `st_blocks`.
const SECTOR_SIZE: u64 = 512;

/// File IDs are never reused, so they serve as node IDs and the mount counts no lookups.
pub(crate) fn to_file_id(node: INodeNo) -> FileId {
    FileId(node.0)
}

/// Logs the cause unless the errno tells all of it.
pub(crate) fn to_errno(error: Error) -> Errno {
    if !matches!(error, Error::File(_) | Error::Cancelled) {
        tracing::warn!(errno = error.get_errno(), "a request failed: {error}");
    }
    Errno::from_i32(error.get_errno())
}

pub(crate) fn to_file_type(kind: FileKind) -> FileType {
    match kind {
        FileKind::Regular => FileType::RegularFile,
        FileKind::Directory => FileType::Directory,
        FileKind::SymbolicLink => FileType::Symlink,
        FileKind::Fifo => FileType::NamedPipe,
        FileKind::Socket => FileType::Socket,
        FileKind::CharacterDevice => FileType::CharDevice,
        FileKind::BlockDevice => FileType::BlockDevice,
    }
}

pub(crate) fn to_file_kind(file_type: FileType) -> FileKind {
    match file_type {
        FileType::RegularFile => FileKind::Regular,
        FileType::Directory => FileKind::Directory,
        FileType::Symlink => FileKind::SymbolicLink,
        FileType::NamedPipe => FileKind::Fifo,
        FileType::Socket => FileKind::Socket,
        FileType::CharDevice => FileKind::CharacterDevice,
        FileType::BlockDevice => FileKind::BlockDevice,
    }
}

pub(crate) fn to_fuse_attributes(attributes: &Attributes) -> FileAttr {
    // `tar --sparse` archives zeros for a file without blocks, and does not read it.
    let min_block_count = u64::from(attributes.kind == FileKind::Regular && attributes.size > 0);
    FileAttr {
        ino: INodeNo(attributes.file.0),
        size: attributes.size,
        blocks: attributes.stored_bytes.div_ceil(SECTOR_SIZE).max(min_block_count),
        atime: attributes.access_time.into(),
        mtime: attributes.modification_time.into(),
        ctime: attributes.change_time.into(),
        crtime: attributes.creation_time.into(),
        kind: to_file_type(attributes.kind),
        perm: attributes.mode,
        nlink: attributes.link_count,
        uid: attributes.uid,
        gid: attributes.gid,
        rdev: attributes.device,
        blksize: PREFERRED_IO_SIZE,
        flags: 0,
    }
}

pub(crate) fn to_creation_mode(mode: Mode, umask: Mode) -> CreationMode {
    CreationMode::new(mode.bits(), umask.bits())
}

pub(crate) fn to_attribute_changes(changes: SetAttr, clears_privileges: bool) -> AttributeChanges {
    let to_time_change = |time| match time {
        TimeOrNow::Now => TimeChange::Now,
        TimeOrNow::SpecificTime(time) => TimeChange::At(time.into()),
    };
    AttributeChanges {
        mode: changes.mode.map(|mode| mode.bits()),
        uid: changes.uid,
        gid: changes.gid,
        size: changes.size,
        access_time: changes.atime.map(to_time_change),
        modification_time: changes.mtime.map(to_time_change),
        clears_privileges,
    }
}

pub(crate) fn to_lock_kind(lock_type: LockType) -> LockKind {
    match lock_type {
        LockType::Read => LockKind::Shared,
        LockType::Write => LockKind::Exclusive,
        LockType::Unlock => LockKind::Unlock,
    }
}

pub(crate) fn to_lock_type(kind: LockKind) -> LockType {
    match kind {
        LockKind::Shared => LockType::Read,
        LockKind::Exclusive => LockType::Write,
        LockKind::Unlock => LockType::Unlock,
    }
}
