//! Keeps the kernel's cached size and pages current, for the calls that bypass direct I/O.

use std::sync::{Arc, Weak};

use fuser::{FileAttr, FileHandle};
use stripefs_client::{Bytes, FileId};
use stripefs_layout::MAX_FILE_SIZE;

use super::{FileSystem, Result};
use crate::convert::{to_errno, to_fuse_attributes};
use crate::descriptor::Descriptor;
use crate::freshness::REFRESH_INTERVAL;
use crate::handles::OpenFile;
use crate::request::Caller;

impl FileSystem {
    /// Runs `refresh` on the caller's descriptor of `file`, and returns whether it succeeded.
    async fn refresh_through_descriptor(
        &self,
        caller: &Caller,
        file: FileId,
        refresh: fn(&Descriptor) -> Option<()>,
    ) -> bool {
        let (thread_id, device) = (caller.thread_id, *self.device.wait());
        let task = tokio::task::spawn_blocking(move || refresh(&Descriptor::find(thread_id, device, file)?));
        matches!(task.await, Ok(Some(())))
    }

    /// Answers the attribute request of `lseek(SEEK_END)`, the only one with a handle. That call returns the
    /// kernel's cached size, which a concurrent reply can keep at an older value.
    pub(crate) async fn get_attributes_for_seek(
        &self,
        caller: &Caller,
        handle: FileHandle,
    ) -> Result<FileAttr> {
        let OpenFile { file, inode, .. } = &*self.files.get(handle)?;
        let mut attributes = file.get_attributes().await.map_err(to_errno)?;
        if inode.freshness.record_seek(attributes.size, inode.get_size() == attributes.size)
            && self.refresh_through_descriptor(caller, file.get_id(), Descriptor::refresh_size).await
        {
            // The kernel has applied a later reply, so it discards this one.
            attributes.size = inode.get_size();
        }
        inode.record_size_and_mode(&attributes);
        Ok(to_fuse_attributes(&attributes))
    }

    /// Reads into the page cache. The kernel fills a short page with zeros, and returns those up to its size.
    pub(super) async fn read_pages(
        &self,
        caller: &Caller,
        open_file: &OpenFile,
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        let OpenFile { file, inode, .. } = open_file;
        if inode.begin_cached_read().await {
            let deflate = |descriptor: &Descriptor| descriptor.refresh_size_until_below(MAX_FILE_SIZE);
            if self.refresh_through_descriptor(caller, file.get_id(), deflate).await {
                inode.record_deflation();
            }
        }
        let data = loop {
            let previous_size = inode.get_size();
            let data = file.read_at(offset, length).await.map_err(to_errno)?;
            // If the kernel's size has grown past the data meanwhile, the zeros would be part of the file.
            if data.len() == length || inode.get_size() <= previous_size.max(offset + data.len() as u64) {
                break data;
            }
        };
        if inode.record_cached_read(length, data.len()).await { Err(fuser::Errno::EIO) } else { Ok(data) }
    }
}

/// Drops the cached pages, and raises the cached size to `size`.
pub(super) async fn refresh_kernel_cache(open_file: &OpenFile, size: u64) -> stripefs_client::Result<()> {
    let OpenFile { file, inode, .. } = open_file;
    inode.invalidate_pages().await;
    if inode.get_size() < size
        && let Some(last_byte) = file.read_at(size - 1, 1).await?.first()
    {
        inode.push_size(size, *last_byte).await;
    }
    Ok(())
}

/// Pushes other mounts' changes into the kernel's cache for as long as the handle exists.
pub(super) async fn poll_for_changes(open_file: Weak<OpenFile>) {
    loop {
        tokio::time::sleep(REFRESH_INTERVAL).await;
        let Some(open_file) = open_file.upgrade() else { return };
        if let Err(error) = poll_once(&open_file).await {
            tracing::debug!(file = %open_file.file.get_id(), "cannot refresh the kernel's cache: {error}");
        }
    }
}

async fn poll_once(open_file: &Arc<OpenFile>) -> stripefs_client::Result<()> {
    let OpenFile { file, inode, is_writable, .. } = &**open_file;
    // The writers of a checkpoint would query all its objects from every node, for a cache that they never use.
    let is_used = !is_writable || inode.has_cache_dependent_readers();
    // A notification could make `lseek` keep an inflated size.
    if !is_used || inode.may_be_inflated() || !inode.freshness.begin_poll() {
        return Ok(());
    }
    let content_version = file.poll_size_and_modification_time().await?;
    if !inode.freshness.is_current(content_version) {
        refresh_kernel_cache(open_file, content_version.0).await?;
        inode.freshness.record_refresh(content_version);
    }
    Ok(())
}
