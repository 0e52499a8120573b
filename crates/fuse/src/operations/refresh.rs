//! Keeps the kernel's cached size and pages current, for the calls that bypass direct I/O.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::{FileAttr, FileHandle, OpenAccMode};
use stripefs_client::{Bytes, File, FileId, LeaseListener};
use stripefs_layout::MAX_FILE_SIZE;

use super::{FileSystem, Result};
use crate::convert::{to_errno, to_fuse_attributes};
use crate::descriptor::{Descriptor, Device};
use crate::freshness::REFRESH_INTERVAL;
use crate::handles::OpenFile;
use crate::kernel_inode::KernelInode;
use crate::request::Caller;

/// Ends a deadlock between copies in opposite directions, each of which delays `stat` of its destination.
const SIZE_RAISE_TIMEOUT: Duration = Duration::from_secs(1);

/// A lease that may end before the next poll counts as lost.
const MIN_LEASE_DURATION: Duration = REFRESH_INTERVAL.saturating_add(Duration::from_millis(100));

/// A thread that has a descriptor of a file in this mount.
#[derive(Clone, Copy)]
pub(super) struct DescriptorOwner {
    thread_id: u32,
    device: Device,
}

impl DescriptorOwner {
    /// Runs `refresh` on the thread's descriptor of `file`, and returns whether it succeeded.
    async fn run_refresh(
        self,
        file: FileId,
        refresh: impl FnOnce(&Descriptor) -> Option<()> + Send + 'static,
    ) -> bool {
        let Self { thread_id, device } = self;
        let task = tokio::task::spawn_blocking(move || refresh(&Descriptor::find(thread_id, device, file)?));
        matches!(task.await, Ok(Some(())))
    }

    /// Returns `None` if the thread has no descriptor of `file`.
    pub(super) async fn find_cached_size(self, file: FileId) -> Option<u64> {
        let find_size = move || Descriptor::find(self.thread_id, self.device, file)?.get_cached_size();
        tokio::task::spawn_blocking(find_size).await.ok()?
    }

    /// Makes the kernel's size at least `size`, which the file has had. Calls that end at the kernel's size
    /// send no request.
    pub(super) async fn raise_size(self, file: FileId, inode: &KernelInode, size: u64) {
        if inode.is_inflated() || size <= inode.get_size() && inode.find_size_displacer().is_none() {
            return;
        }
        let Some(cached_size) = self.find_cached_size(file).await else { return };
        if cached_size < size {
            // Each write that completes during a `stat` makes the kernel discard its reply.
            let _guard = inode.exclude_writes().await;
            let refresh = self.run_refresh(file, move |descriptor| descriptor.raise_size(size));
            if tokio::time::timeout(SIZE_RAISE_TIMEOUT, refresh).await != Ok(true) {
                return;
            }
        }
        inode.confirm_size(size);
    }
}

impl FileSystem {
    pub(super) fn get_descriptor_owner(&self, caller: &Caller) -> DescriptorOwner {
        self.get_thread_descriptor_owner(caller.thread_id)
    }

    pub(super) fn get_thread_descriptor_owner(&self, thread_id: u32) -> DescriptorOwner {
        DescriptorOwner { thread_id, device: *self.device.wait() }
    }

    /// Gives the kernel the size that it has requested for an `open`, if this mount's writes have displaced it.
    pub(super) async fn confirm_size_for_open(&self, file: FileId, inode: &KernelInode) {
        // The opener has no descriptor yet.
        if let Some(thread_id) = inode.find_size_displacer() {
            DescriptorOwner { thread_id, device: *self.device.wait() }
                .raise_size(file, inode, inode.get_size())
                .await;
        }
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
        let follows_inflation = inode.begin_seek(caller.thread_id);
        if (inode.freshness.record_seek(attributes.size, inode.get_size() == attributes.size)
            || follows_inflation)
            && self.get_descriptor_owner(caller).run_refresh(file.get_id(), Descriptor::refresh_size).await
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
            if self.get_descriptor_owner(caller).run_refresh(file.get_id(), deflate).await {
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
        if inode.record_cached_read(offset, length, data.len()).await {
            Err(fuser::Errno::EIO)
        } else {
            Ok(data)
        }
    }
}

/// Drops the cached pages, and refreshes a cached size that is not `size`.
///
/// Storing the last byte would raise the size too, but could overwrite a concurrent store through a mapping.
pub(super) async fn refresh_kernel_cache(open_file: &OpenFile, size: u64, owner: DescriptorOwner) {
    let OpenFile { file, inode, .. } = open_file;
    inode.invalidate_pages().await;
    if inode.get_size() != size {
        let refresh =
            if inode.is_inflated() { Descriptor::query_attributes } else { Descriptor::refresh_size };
        owner.run_refresh(file.get_id(), refresh).await;
    }
}

/// Inflates the size for readers when the file's lease ends, or now if it has none that outlasts the next poll.
pub(super) fn watch_lease(file: &File, inode: &Arc<KernelInode>) {
    let listener = Arc::downgrade(inode);
    if file.set_lease_listener(listener).is_none_or(|duration| duration < MIN_LEASE_DURATION) {
        inode.handle_lease_end();
    }
}

/// Pushes other mounts' changes into the kernel's cache for as long as the handle exists.
pub(super) async fn poll_for_changes(open_file: Weak<OpenFile>, opener: DescriptorOwner) {
    loop {
        tokio::time::sleep(REFRESH_INTERVAL).await;
        let Some(open_file) = open_file.upgrade() else { return };
        let OpenFile { file, inode, .. } = &*open_file;
        watch_lease(file, inode);
        if let Some(time) = inode.find_suspension()
            && opener.run_refresh(file.get_id(), Descriptor::query_attributes).await
        {
            inode.end_suspension(time);
        }
        if let Err(error) = poll_once(&open_file, opener).await {
            tracing::debug!(file = %file.get_id(), "cannot refresh the kernel's cache: {error}");
        }
    }
}

async fn poll_once(open_file: &Arc<OpenFile>, opener: DescriptorOwner) -> stripefs_client::Result<()> {
    let OpenFile { file, inode, access_mode, .. } = &**open_file;
    // The writers of a checkpoint would query all its objects from every node, for a cache that they never use.
    let is_used = match access_mode {
        OpenAccMode::O_RDONLY => true,
        OpenAccMode::O_RDWR => !inode.has_had_writes(),
        OpenAccMode::O_WRONLY => false,
    } || inode.has_cache_dependent_readers();
    // A notification could make `lseek` keep an inflated size.
    if !is_used || inode.is_inflated_for_writers() || !inode.freshness.begin_poll() {
        return Ok(());
    }
    let content_version = file.poll_size_and_modification_time().await?;
    if !inode.freshness.is_current(content_version) {
        refresh_kernel_cache(open_file, content_version.0, opener).await;
        inode.freshness.record_refresh(content_version);
    }
    Ok(())
}
