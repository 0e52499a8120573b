//! Reads, writes and other calls on a file's content.

use std::ops::Range;

use fuser::{Errno, FallocateFlags, FileHandle, Whence, WriteFlags};
use stripefs_client::Bytes;

use super::append::{Placement, append_data, find_placement};
use super::{FileSystem, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;
use crate::request::Caller;

/// The memory of one `copy_file_range` call. A chunk spans several stripe units, which are copied in parallel.
const COPY_CHUNK_SIZE: u64 = 32 << 20;

pub(crate) struct WriteRequest {
    pub(crate) handle: FileHandle,
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
    pub(crate) flags: WriteFlags,
    /// The descriptor has `O_APPEND` now, which `fcntl` can change.
    pub(crate) appends: bool,
}

impl FileSystem {
    pub(crate) async fn read(
        &self,
        caller: &Caller,
        handle: FileHandle,
        offset: u64,
        length: usize,
        fills_page_cache: bool,
    ) -> Result<Bytes> {
        let open_file = self.files.get(handle)?;
        if fills_page_cache {
            return self.read_pages(caller, &open_file, offset, length).await;
        }
        open_file.inode.record_request(caller.thread_id);
        let range = offset..offset.saturating_add(length as u64);
        if open_file.short_reads.is_repetition(caller.thread_id, &range).await {
            // `io_uring` then completes the read with the bytes that it has.
            return Err(Errno::EINTR);
        }
        let data = open_file.file.read_at(offset, length).await.map_err(to_errno)?;
        open_file.short_reads.record_read(caller.thread_id, range, data.len() as u64).await;
        Ok(data)
    }

    pub(crate) async fn write(&self, caller: &Caller, request: WriteRequest) -> Result<()> {
        let WriteRequest { handle, offset, data, flags, appends } = request;
        let open_file = self.files.get(handle)?;
        if flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            return write_back_pages(&open_file, offset, data).await;
        }
        if flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID) {
            self.clear_privileges(caller, &open_file).await?;
        }
        let end = offset.saturating_add(data.len() as u64);
        match find_placement(caller, &open_file.inode, offset, appends).await {
            Placement::AtOffset => {}
            Placement::AtEnd => return append_data(&open_file, end, data).await,
            Placement::Ambiguous => {
                if Box::pin(self.try_ambiguous_write(caller, &open_file, offset, &data)).await? {
                    return Ok(());
                }
            }
        }
        let pending_write = open_file.inode.begin_write((handle, caller.thread_id), offset..end).await;
        open_file.file.write_at(offset, data).await.map_err(to_errno)?;
        pending_write.complete_write(end);
        Ok(())
    }

    /// Every write is durable when it returns, so this only reports earlier failures.
    pub(crate) async fn sync(&self, handle: FileHandle) -> Result<()> {
        self.files.get(handle)?.file.sync_data().await.map_err(to_errno)
    }

    pub(crate) async fn allocate(
        &self,
        caller: &Caller,
        handle: FileHandle,
        range: Range<u64>,
        mode: FallocateFlags,
    ) -> Result<()> {
        let open_file = self.files.get(handle)?;
        open_file.inode.truncate_origin.record_cached_probe(caller.thread_id);
        if caller.uid != 0 {
            self.clear_privileges(caller, &open_file).await?;
        }
        if !mode.contains(FallocateFlags::FALLOC_FL_PUNCH_HOLE) {
            let extends = !mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE);
            open_file.file.allocate_range(range.clone(), extends).await.map_err(to_errno)?;
            if extends {
                open_file.inode.record_extension(range.end);
            }
        }
        if mode.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE) {
            open_file.file.punch_hole(range).await.map_err(to_errno)?;
        }
        Ok(())
    }

    pub(crate) async fn seek(&self, handle: FileHandle, offset: u64, whence: Whence) -> Result<u64> {
        let open_file = self.files.get(handle)?;
        let result = match whence {
            Whence::Data => open_file.file.seek_data(offset).await,
            Whence::Hole => open_file.file.seek_hole(offset).await,
        };
        result.map_err(to_errno)?.ok_or(Errno::ENXIO)
    }

    /// Returns the number of bytes copied. The kernel's own fallback would copy through its page cache.
    pub(crate) async fn copy_range(
        &self,
        caller: &Caller,
        (source, source_offset): (FileHandle, u64),
        (destination, destination_offset): (FileHandle, u64),
        length: u64,
    ) -> Result<u64> {
        let (source, destination) = (self.files.get(source)?, self.files.get(destination)?);
        destination.inode.truncate_origin.record_cached_probe(caller.thread_id);
        if caller.uid != 0 {
            self.clear_privileges(caller, &destination).await?;
        }
        // An append can leave the descriptor's position at an inflated size.
        let appends = destination.inode.is_inflated_offset(destination_offset);
        let mut copied_length = 0;
        while copied_length < length {
            let chunk_length = (length - copied_length).min(COPY_CHUNK_SIZE);
            let copy_chunk = async {
                let data = source.file.read_at(source_offset + copied_length, chunk_length as usize).await?;
                let length = data.len() as u64;
                if length > 0 {
                    let mut offset = destination_offset + copied_length;
                    if appends {
                        offset = destination.file.append_data(data).await?;
                    } else {
                        destination.file.write_at(offset, data).await?;
                    }
                    destination.inode.record_extension(offset + length);
                }
                Ok(length)
            };
            match copy_chunk.await.map_err(to_errno) {
                Ok(length) if length == chunk_length => copied_length += length,
                Ok(length) => return Ok(copied_length + length),
                Err(errno) if copied_length == 0 => return Err(errno),
                Err(_) => return Ok(copied_length),
            }
        }
        // The kernel has cut `length` at its size, where it would end the next call without a request.
        let file = source.file.get_id();
        if file != destination.file.get_id()
            && let Ok(size) = source.file.get_size().await
            && size > source_offset + length
        {
            self.get_descriptor_owner(caller).raise_size(file, &source.inode, size).await;
        }
        Ok(copied_length)
    }
}

/// Writes the dirty pages of a mapping. The kernel sends them up to its own size, which may be inflated or
/// predate another client's truncate, but a mapping never extends a file.
async fn write_back_pages(open_file: &OpenFile, offset: u64, mut data: Bytes) -> Result<()> {
    let size = open_file.file.get_size().await.map_err(to_errno)?;
    data.truncate(usize::try_from(size.saturating_sub(offset)).unwrap_or(usize::MAX));
    if data.is_empty() {
        return Ok(());
    }
    open_file.file.write_at(offset, data).await.map_err(to_errno)
}
