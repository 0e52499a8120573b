//! Recognizes and performs appends.
//!
//! The kernel sends an `RWF_APPEND` write as a plain write at its cached size, which lacks other mounts' writes.
//! So for a write at that size, the mount reads the flag from the caller's system call.

use fuser::Errno;
use stripefs_client::Bytes;

use super::{FileSystem, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;
use crate::kernel_inode::KernelInode;
use crate::request::Caller;
use crate::system_call::SystemCall;

/// Where a direct write belongs.
pub(super) enum Placement {
    AtOffset,
    AtEnd,
    /// An asynchronous write at the kernel's size, whose flags are unknown.
    Ambiguous,
}

/// `has_append_flag` tells whether the descriptor has `O_APPEND`.
pub(super) async fn find_placement(
    caller: &Caller,
    inode: &KernelInode,
    offset: u64,
    has_append_flag: bool,
) -> Placement {
    if inode.is_inflated_offset(offset) {
        return Placement::AtEnd;
    }
    if !has_append_flag && !inode.may_be_append_offset(offset) {
        return Placement::AtOffset;
    }
    // Boxed to keep the future of a parallel write small.
    let is_overridden = Box::pin(async {
        let Some(call) = SystemCall::read(caller.thread_id).await else { return Some(false) };
        call.has_write_flag(if has_append_flag { libc::RWF_NOAPPEND } else { libc::RWF_APPEND }).await
    });
    match (has_append_flag, is_overridden.await) {
        (false, Some(false)) | (true, Some(true)) => Placement::AtOffset,
        (false, Some(true)) | (true, _) => Placement::AtEnd,
        (false, None) => Placement::Ambiguous,
    }
}

impl FileSystem {
    /// Writes `data` and returns true if `offset` is the end of the file, where both meanings agree.
    ///
    /// It fails if the write, were it an append, would overwrite another mount's bytes. The kernel's size has then
    /// changed, so the offset of a repetition shows what it is.
    pub(super) async fn try_ambiguous_write(
        &self,
        caller: &Caller,
        open_file: &OpenFile,
        offset: u64,
        data: &Bytes,
    ) -> Result<bool> {
        let OpenFile { file, inode, .. } = open_file;
        let (owner, end) = (self.get_descriptor_owner(caller), offset + data.len() as u64);
        let cached_size = owner.find_cached_size(file.get_id()).await.unwrap_or_else(|| inode.get_size());
        inode.record_asynchronous_write();
        if cached_size != offset {
            return Ok(false);
        }
        if file.append_data_at(offset, data.clone()).await.map_err(to_errno)? {
            inode.record_append(end, end);
            return Ok(true);
        }
        if file.seek_data(offset).await.map_err(to_errno)?.is_none_or(|start| start >= end) {
            return Ok(false);
        }
        owner.raise_size(file.get_id(), inode, file.get_size().await.map_err(to_errno)?).await;
        Err(Errno::EAGAIN)
    }
}

/// Appends atomically across clients. `kernel_end` is where the kernel expects the record to end.
pub(super) async fn append_data(open_file: &OpenFile, kernel_end: u64, data: Bytes) -> Result<()> {
    let OpenFile { file, inode, .. } = open_file;
    let Some(&last_byte) = data.last() else { return Ok(()) };
    let length = data.len() as u64;
    let end = file.append_data(data).await.map_err(to_errno)? + length;
    if end > kernel_end {
        // Other clients have extended the file. The appender holds the inode lock, so no truncate can race.
        inode.push_size(end, last_byte).await;
    }
    inode.record_append(end, kernel_end);
    Ok(())
}
