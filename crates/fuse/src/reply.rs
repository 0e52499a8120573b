//! Sends the result of an operation as a FUSE reply.

use std::io::IoSlice;
use std::time::Duration;

use fuser::*;
use stripefs_client::{ByteChain, Bytes, Capacity, FileLock};
use stripefs_protocol::metadata::MAX_NAME_LENGTH;

use crate::convert::{PREFERRED_IO_SIZE, to_lock_type};
use crate::operations::{Listing, to_fuse_lock_range};

/// The kernel caches no name and no attribute, because another client may change either at any time.
const CACHE_TIMEOUT: Duration = Duration::ZERO;
/// Node IDs are never reused.
const NODE_GENERATION: Generation = Generation(0);
/// The kernel ignores these for a directory.
const FILE_OPEN_FLAGS: FopenFlags =
    FopenFlags::FOPEN_DIRECT_IO.union(FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES);
/// The unit of the block counts of `statfs`.
const FRAGMENT_SIZE: u32 = 4096;
/// Files are not preallocated, so `statfs` reports a constant that no program takes for scarce.
const FREE_FILE_COUNT: u64 = 1 << 30;

pub(crate) struct NewHandle {
    pub(crate) handle: FileHandle,
    /// Otherwise the kernel writes back and drops all pages of the file.
    pub(crate) keeps_pages: bool,
}

impl NewHandle {
    /// For the mount's own open. No request has this ID, so its release changes nothing.
    pub(crate) const OWN: Self = Self { handle: FileHandle(0), keeps_pages: true };

    fn get_flags(&self) -> FopenFlags {
        let mut flags = FILE_OPEN_FLAGS;
        flags.set(FopenFlags::FOPEN_KEEP_CACHE, self.keeps_pages);
        flags.set(FopenFlags::FOPEN_NOFLUSH, self.handle == Self::OWN.handle);
        flags
    }
}

pub(crate) trait Respond: Send + 'static {
    type Value: Send;

    fn respond(self, result: Result<Self::Value, Errno>);
}

macro_rules! implement_respond {
    ($($reply_type:ty: |$reply:ident, $value:tt: $value_type:ty| $send:expr;)*) => {$(
        impl Respond for $reply_type {
            type Value = $value_type;

            fn respond(self, result: Result<Self::Value, Errno>) {
                let $reply = self;
                match result {
                    Ok($value) => $send,
                    Err(errno) => $reply.error(errno),
                }
            }
        }
    )*};
}

implement_respond! {
    ReplyEmpty: |reply, (): ()| reply.ok();
    ReplyData: |reply, data: ByteChain| {
        reply.data_vectored(&Vec::from_iter(data.list_buffers().map(|buffer| IoSlice::new(buffer))))
    };
    ReplyWrite: |reply, length: u32| reply.written(length);
    ReplyLseek: |reply, offset: u64| reply.offset(offset);
    ReplyCopyFileRange: |reply, length: u64| reply.copied(length);
    ReplyEntry: |reply, attributes: FileAttr| reply.entry(&CACHE_TIMEOUT, &attributes, NODE_GENERATION);
    ReplyAttr: |reply, attributes: FileAttr| reply.attr(&CACHE_TIMEOUT, &attributes);
    ReplyStatx: |reply, attributes: FileAttr| {
        reply.statx(&CACHE_TIMEOUT, &StatxAttr { btime: Some(attributes.crtime), ..attributes.into() })
    };
    ReplyOpen: |reply, new: NewHandle| reply.opened(new.handle, new.get_flags());
    ReplyCreate: |reply, (attributes, new): (FileAttr, NewHandle)| {
        reply.created(&CACHE_TIMEOUT, &attributes, NODE_GENERATION, new.handle, new.get_flags())
    };
    ReplyDirectory: |reply, listing: Listing| send_listing(reply, &listing);
    ReplyStatfs: |reply, capacity: Capacity| send_capacity(reply, &capacity);
    ReplyLock: |reply, conflict: Option<FileLock>| send_conflict(reply, conflict);
}

fn send_listing(mut reply: ReplyDirectory, listing: &Listing) {
    for (node, cookie, file_type, name) in listing.list_entries() {
        let is_full = reply.add(node, cookie, file_type, name);
        if is_full {
            break;
        }
    }
    reply.ok();
}

fn send_capacity(reply: ReplyStatfs, capacity: &Capacity) {
    let [total, available] =
        [capacity.total_bytes, capacity.available_bytes].map(|bytes| bytes / u64::from(FRAGMENT_SIZE));
    reply.statfs(
        total,
        available,
        available,
        capacity.file_count + FREE_FILE_COUNT,
        FREE_FILE_COUNT,
        PREFERRED_IO_SIZE,
        MAX_NAME_LENGTH as u32,
        FRAGMENT_SIZE,
    );
}

fn send_conflict(reply: ReplyLock, conflict: Option<FileLock>) {
    let Some(lock) = conflict else { return reply.locked(0, 0, LockType::Unlock, 0) };
    let (first_offset, last_offset) = to_fuse_lock_range(&lock.range);
    reply.locked(first_offset, last_offset, to_lock_type(lock.kind), lock.pid);
}

/// The reply to `getxattr` or `listxattr`. A `buffer_size` of 0 asks for the length.
pub(crate) struct ExtendedAttributeReply {
    pub(crate) reply: ReplyXattr,
    pub(crate) buffer_size: u32,
}

impl Respond for ExtendedAttributeReply {
    type Value = Bytes;

    fn respond(self, result: Result<Bytes, Errno>) {
        match result {
            Ok(value) if self.buffer_size == 0 => self.reply.size(value.len() as u32),
            Ok(value) if value.len() > self.buffer_size as usize => self.reply.error(Errno::ERANGE),
            Ok(value) => self.reply.data(&value),
            Err(errno) => self.reply.error(errno),
        }
    }
}
