//! Reads, writes and other calls on a file's content.

use std::ops::Range;
use std::pin::pin;
use std::time::{Duration, Instant};

use fuser::{Errno, FallocateFlags, FileHandle, Whence, WriteFlags};
use futures::TryFutureExt;
use stripefs_client::{ByteChain, Bytes, Journal};
use tokio::time::timeout;

use super::append::{Placement, find_placement, try_ambiguous_write};
use super::{FileSystem, Result};
use crate::convert::to_errno;
use crate::handles::OpenFile;
use crate::inspection::Direction;
use crate::kernel_inode::{ChangeExtent, HandleUse, LockHolder, find_distance_from_end};
use crate::request::Caller;
use crate::ring_position::POSITION_QUERY_OFFSET;

/// The memory of one `copy_file_range` call. A chunk spans several stripe units, which are copied in parallel.
const COPY_CHUNK_SIZE: u64 = 32 << 20;
/// A longer call returns a short count, because it holds the inode lock and delays each refresh of the attributes.
const MAX_COPY_DURATION: Duration = Duration::from_secs(1);
/// The same holds for a copy's wait for its limits. The kernel then copies by writes, which delay no refresh.
const COPY_LIMIT_TIMEOUT: Duration = Duration::from_millis(250);

pub(crate) struct WriteRequest {
    pub(crate) handle: FileHandle,
    pub(crate) offset: u64,
    pub(crate) data: Bytes,
    pub(crate) flags: WriteFlags,
    /// The descriptor has `O_APPEND` now, which `fcntl` can change.
    pub(crate) appends: bool,
    /// The same for `O_DIRECT`.
    pub(crate) is_direct: bool,
}

/// If the file's end is unknown, a read across the last known byte is short, and the next one fails.
async fn read_known_bytes(
    file: &stripefs_client::File,
    offset: u64,
    length: usize,
) -> stripefs_client::Result<ByteChain> {
    let result = file.read_vectored_at(offset, length).await;
    let known_length = result.as_ref().err().and_then(|_| file.get_size_lower_bound()?.checked_sub(offset));
    match known_length.filter(|known_length| (1..length as u64).contains(known_length)) {
        Some(known_length) => Box::pin(file.read_vectored_at(offset, known_length as usize)).await,
        None => result,
    }
}

/// Does what the kernel omits for an allocation up to `end` if its size is inflated.
async fn check_size_limit(caller: &Caller, open_file: &OpenFile, end: u64) -> Result<()> {
    let thread = caller.get_thread();
    if thread.find_file_size_limit().is_some_and(|limit| limit < end)
        && open_file.file.get_size().await.map_err(to_errno)? < end
    {
        thread.send_signal(libc::SIGXFSZ);
        return Err(Errno::EFBIG);
    }
    Ok(())
}

impl FileSystem {
    pub(crate) async fn read(
        &self,
        caller: &Caller,
        handle: FileHandle,
        offset: u64,
        length: usize,
        fills_page_cache: bool,
        is_direct: bool,
    ) -> Result<ByteChain> {
        let open_file = self.files.get(handle)?;
        if fills_page_cache {
            // This fails until the lost object returns. A page read would fail too, but would also end the inflation.
            if open_file.file.get_size_lower_bound().is_some() {
                Box::pin(open_file.file.get_size()).await.map_err(to_errno)?;
            }
            return Box::pin(open_file.inode.answer_page_read(
                caller.get_thread(),
                &open_file,
                offset,
                length,
            ))
            .await
            .map(ByteChain::from);
        }
        let transfer = open_file.describe_transfer(Direction::Read, offset, length as u64);
        let location = self.locate_transfer(caller, &open_file, transfer, is_direct).await?;
        let charge = self.wait_for_read_limits(caller, &open_file, length as u64).await;
        open_file
            .inode
            .wait_for_deferred_pages(location.offset..location.offset.saturating_add(length as u64))
            .await;
        let result = read_known_bytes(&open_file.file, location.offset, length).await;
        charge.refund_bytes((length - result.as_ref().map_or(0, ByteChain::len)) as u64);
        let data = result.map_err(to_errno)?;
        if !data.is_empty() {
            open_file.inode.prepare_read_reply(location.offset + data.len() as u64).await?;
            open_file.inode.invalidate_stale_pages(location.offset, &data).await;
            open_file.inode.fill_mapped_buffers(caller.get_thread(), transfer, &data).await?;
        }
        location.complete_transfer(&open_file, data.len() as u64).await?;
        Ok(data)
    }

    pub(crate) async fn write(&self, caller: &Caller, request: WriteRequest) -> Result<()> {
        let WriteRequest { handle, offset, data, flags, appends, is_direct } = request;
        let open_file = self.files.get(handle)?;
        let OpenFile { file, inode, .. } = &*open_file;
        if flags.contains(WriteFlags::FUSE_WRITE_CACHE) {
            Box::pin(inode.write_back_pages(offset, data)).await;
            return Ok(());
        }
        let length = data.len() as u64;
        let mut write = inode.begin_write(
            caller.to_writer(handle),
            caller.request_id,
            offset..offset.saturating_add(length),
        );
        let lacks_capability = flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID);
        self.clear_privileges(caller, &open_file, lacks_capability).await?;
        // `write` outlives this wait, because no recall may wait for a lock call behind it.
        let finish_write = async || self.clear_privileges(caller, &open_file, lacks_capability).await;
        let transfer = open_file.describe_transfer(Direction::Write, offset, length);
        let mut placement = find_placement(caller, transfer, &mut write, appends, is_direct).await?;
        match Journal::is_repeated_append(file.get_id()) {
            Some(true) if placement != Placement::Ambiguous => placement = Placement::AtEnd,
            Some(false) => placement = Placement::AtOffset,
            _ => {}
        }
        if placement == Placement::AtEnd {
            if open_file.usage != HandleUse::Append {
                write.record_unannounced_append();
            }
            self.wait_for_write_limits(caller, &open_file, length).await;
            let append = Box::pin(file.append_data(data).map_err(to_errno));
            let start = inode.run_change(ChangeExtent::Append, append).await?;
            write.complete_write(start..start + length).await;
            return finish_write().await;
        }
        let location = self.locate_transfer(caller, &open_file, transfer, is_direct).await?;
        let start = location.offset;
        if start == offset && placement == Placement::AtOffset {
            // Until this record, appends would wait with the write for its limits.
            write.record_positional_write();
        }
        self.wait_for_write_limits(caller, &open_file, length).await;
        let range = start..start.saturating_add(length);
        let write_data = async {
            let _overwritten_range = inode.begin_overwrite(range.clone()).await;
            if start != offset || placement == Placement::AtOffset {
                file.write_at(start, data).await.map_err(to_errno)?;
            } else if !Box::pin(try_ambiguous_write(file, offset, &data)).await? {
                write.record_positional_write();
                file.write_at(offset, data).await.map_err(to_errno)?;
            }
            Ok::<_, Errno>(())
        };
        inode.run_change(ChangeExtent::Range(range.clone()), pin!(write_data)).await?;
        write.complete_write(start..start + length).await;
        location.complete_transfer(&open_file, length).await?;
        finish_write().await
    }

    /// Every write is durable when it returns, so this only waits until other mounts have dropped the pages that
    /// write-backs have changed, and reports earlier failures.
    pub(crate) async fn sync(&self, caller: &Caller, handle: FileHandle) -> Result<()> {
        let open_file = self.files.get(handle)?;
        let _request = open_file.inode.begin_locked_request(LockHolder::Other, caller.to_call());
        open_file.inode.wait_for_own_syncs().await;
        open_file.inode.sync_write_backs(caller, &open_file.file).await?;
        open_file.inode.take_deferred_failure(caller)
    }

    pub(crate) async fn allocate(
        &self,
        caller: &Caller,
        handle: FileHandle,
        range: Range<u64>,
        mode: FallocateFlags,
    ) -> Result<()> {
        let open_file = self.files.get(handle)?;
        let request = open_file.inode.begin_locked_request(LockHolder::Allocation, caller.to_call());
        self.clear_privileges(caller, &open_file, false).await?;
        let extends = !mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE);
        if extends && open_file.inode.has_been_inflated() {
            check_size_limit(caller, &open_file, range.end).await?;
        }
        let punches =
            mode.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE);
        if punches {
            request.begin_punch(range.clone());
            open_file.inode.request_early_evidence();
        }
        let change_range = async {
            if !mode.contains(FallocateFlags::FALLOC_FL_PUNCH_HOLE) {
                open_file.file.allocate_range(range.clone(), extends).await?;
            }
            if punches {
                open_file.file.punch_hole(range.clone()).await?;
            }
            Ok(())
        };
        let change_range = Box::pin(change_range.map_err(to_errno));
        request.begin_size_change();
        open_file.inode.run_change(ChangeExtent::Range(range.clone()), change_range).await?;
        request.complete_change(range, extends).await;
        Ok(())
    }

    pub(crate) async fn seek(&self, handle: FileHandle, offset: u64, whence: Whence) -> Result<u64> {
        let open_file = self.files.get(handle)?;
        if offset == POSITION_QUERY_OFFSET {
            return open_file.position.answer_query().await.ok_or(Errno::ENXIO);
        }
        // Unlike a read, this request follows no write-back by the kernel.
        open_file.inode.write_back_stores(offset..u64::MAX).await;
        let result = match whence {
            Whence::Data => open_file.file.seek_data(offset).await,
            Whence::Hole => open_file.file.seek_hole(offset).await,
        };
        result.map_err(to_errno)?.ok_or(Errno::ENXIO)
    }

    /// Returns the number of bytes copied. After `EOPNOTSUPP` the kernel copies through its page cache.
    pub(crate) async fn copy_range(
        &self,
        caller: &Caller,
        (source, source_offset): (FileHandle, u64),
        (destination, destination_offset): (FileHandle, u64),
        length: u64,
    ) -> Result<u64> {
        let (source, destination) = (self.files.get(source)?, self.files.get(destination)?);
        source.inode.wait_for_deferred_pages(source_offset..source_offset.saturating_add(length)).await;
        let length = self
            .copy_chunks(caller, (&source, source_offset), (&destination, destination_offset), length)
            .await?;
        // The kernel has no page at an inflated size.
        if find_distance_from_end(destination_offset).is_none() {
            destination
                .inode
                .prepare_copy_reply(destination_offset..destination_offset + length, caller.to_call())?;
        }
        Ok(length)
    }

    async fn copy_chunks(
        &self,
        caller: &Caller,
        (source, source_offset): (&OpenFile, u64),
        (destination, destination_offset): (&OpenFile, u64),
        length: u64,
    ) -> Result<u64> {
        let request = destination.inode.begin_locked_request(LockHolder::Allocation, caller.to_call());
        self.clear_privileges(caller, destination, false).await?;
        // An append can leave the descriptor's position at an inflated size.
        let appends = find_distance_from_end(destination_offset).is_some();
        if appends {
            request.record_inflated_extension();
        }
        let (mut copied_length, start_time) = (0, Instant::now());
        while copied_length < length && (copied_length == 0 || start_time.elapsed() < MAX_COPY_DURATION) {
            let chunk_length = (length - copied_length).min(COPY_CHUNK_SIZE);
            let copy_chunk = async {
                // Each byte is read and written.
                let wait = self.wait_for_read_limits(caller, destination, 2 * chunk_length);
                let charge = timeout(COPY_LIMIT_TIMEOUT, wait).await.map_err(|_| Errno::EOPNOTSUPP)?;
                let result = source.file.read_at(source_offset + copied_length, chunk_length as usize).await;
                charge.refund_bytes(2 * (chunk_length - result.as_ref().map_or(0, Bytes::len) as u64));
                let data = result.map_err(to_errno)?;
                let length = data.len() as u64;
                if length > 0 {
                    let mut offset = destination_offset + copied_length;
                    if appends {
                        request.begin_size_change();
                        let append = Box::pin(destination.file.append_data(data).map_err(to_errno));
                        offset = destination.inode.run_change(ChangeExtent::Append, append).await?;
                    } else {
                        destination.inode.check_copy(offset..offset + length)?;
                        request.begin_size_change();
                        let write = Box::pin(destination.file.write_at(offset, data).map_err(to_errno));
                        destination
                            .inode
                            .run_change(ChangeExtent::Range(offset..offset + length), write)
                            .await?;
                    }
                    request.complete_change(offset..offset + length, true).await;
                }
                Ok(length)
            };
            match copy_chunk.await {
                Ok(length) if length == chunk_length => copied_length += length,
                Ok(length) => return Ok(copied_length + length),
                Err(errno) if copied_length == 0 => return Err(errno),
                Err(_) => return Ok(copied_length),
            }
        }
        Ok(copied_length)
    }
}
