//! Keeps the buffers into which the kernel copies requests free of page faults, and their start in shared memory.
//!
//! A fatal signal ends a page fault. If the worker is killed during such a copy, the kernel fails the request with
//! `EIO` instead of keeping it for the next worker (`fuse_dev_do_read`).
//!
//! The kernel closes a file even if it aborts the request. So the next worker reads each thread's last request.
//!
//! The same pages show a release that one session thread has read, while another one handles a later request.

use std::cell::Cell;
use std::io;
use std::ptr::NonNull;
use std::sync::Barrier;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use fuser::{FileHandle, LockOwner, Request};
use stripefs_handover::Store;

use crate::device::RequestHeader;
use crate::dispatch::MAX_REQUEST_SIZE;
use crate::inspection::Thread;

const FORGET_OPCODE: u32 = 2;
const WRITE_OPCODE: u32 = 16;
const RELEASE_OPCODE: u32 = 18;
const FLUSH_OPCODE: u32 = 25;
const RELEASEDIR_OPCODE: u32 = 29;
/// The default of `fs.fuse.max_pages_limit`, and the limit before Linux 6.13.
const DEFAULT_MAX_PAGE_COUNT: usize = 256;
/// fuser's buffers have the largest request's data, and 4 KiB for its headers.
const MAX_POPULATED_SIZE: usize = MAX_REQUEST_SIZE as usize + (4 << 10);
const MPOL_LOCAL: libc::c_long = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

thread_local! {
    /// The request page of a session thread.
    static PAGE_INDEX: Cell<Option<usize>> = const { Cell::new(None) };
}

/// A request that a session thread of an earlier worker has read last. It may have been performed.
pub(crate) enum LastRequest {
    Write(FileHandle),
    Flush(FileHandle, LockOwner),
    Release(FileHandle),
    ReleaseDirectory(FileHandle),
}

fn decode_request((bytes, recorded_id): (&[u8; 64], &AtomicU64)) -> Option<LastRequest> {
    // `fuse_in_header` has 40 bytes, and the arguments begin with the handle.
    let get_field = |index: usize| u64::from_ne_bytes(bytes.as_chunks().0[index]);
    let (handle, is_recorded) =
        (FileHandle(get_field(5)), get_field(1) == recorded_id.load(Ordering::SeqCst));
    match u32::from_ne_bytes(bytes.as_chunks().0[1]) {
        WRITE_OPCODE if !is_recorded => Some(LastRequest::Write(handle)),
        FLUSH_OPCODE if !is_recorded => Some(LastRequest::Flush(handle, LockOwner(get_field(7)))),
        RELEASE_OPCODE => Some(LastRequest::Release(handle)),
        RELEASEDIR_OPCODE => Some(LastRequest::ReleaseDirectory(handle)),
        _ => None,
    }
}

pub(crate) fn list_last_requests(store: &Store) -> io::Result<Vec<LastRequest>> {
    Ok(store
        .read_request_pages()?
        .iter()
        .zip(&store.get_header().recorded_request_ids)
        .filter_map(decode_request)
        .collect())
}

/// Follows the recovery. This worker may have fewer session threads, and so leave some pages unchanged.
pub(crate) fn mark_requests_recorded(store: &Store) -> io::Result<()> {
    for (bytes, recorded_id) in
        store.read_request_pages::<16>()?.iter().zip(&store.get_header().recorded_request_ids)
    {
        recorded_id.store(u64::from_ne_bytes(bytes.as_chunks().0[1]), Ordering::SeqCst);
    }
    Ok(())
}

/// fuser does not expose its buffers, but a request points into one. So each session thread first gets a `FORGET`
/// with the ID 0, which the kernel never uses.
pub(crate) struct RequestBuffers {
    thread_count: usize,
    barrier: Barrier,
    store: Store,
    shared_page_count: AtomicUsize,
    /// Of the thread of each request page, or 0.
    thread_ids: Vec<AtomicU32>,
}

impl RequestBuffers {
    pub(crate) fn new(thread_count: usize, store: Store) -> Self {
        Self {
            thread_count,
            barrier: Barrier::new(thread_count),
            store,
            shared_page_count: AtomicUsize::new(0),
            thread_ids: Vec::from_iter((0..thread_count).map(|_| AtomicU32::new(0))),
        }
    }

    /// Returns the requests that the session must read first.
    pub(crate) fn list_initial_requests(&self) -> Vec<Vec<u8>> {
        let header = RequestHeader { node: fuser::INodeNo::ROOT.0, ..RequestHeader::default() };
        vec![header.encode_request(FORGET_OPCODE, &0u64.to_ne_bytes()); self.thread_count]
    }

    fn share_first_page(&self, buffer: NonNull<u8>) -> io::Result<()> {
        if !buffer.addr().get().is_multiple_of(rustix::param::page_size()) {
            return Err(io::Error::other(format!(
                "the request buffer at {buffer:p} does not start at a page"
            )));
        }
        let index = self.shared_page_count.fetch_add(1, Ordering::Relaxed);
        // SAFETY: the buffer is longer than a page, and only this thread uses it.
        unsafe { self.store.map_request_page(index, buffer) }?;
        PAGE_INDEX.set(Some(index));
        self.thread_ids[index].store(rustix::thread::gettid().as_raw_pid().unsigned_abs(), Ordering::SeqCst);
        Ok(())
    }

    /// Hides the calling thread's `FLUSH` or `WRITE` from the next worker, which could otherwise release later locks
    /// or report a completed write as aborted. A `RELEASE` needs it once it is registered with its inode.
    pub(crate) fn mark_recorded(&self, request: &Request) {
        if let Some(index) = PAGE_INDEX.get() {
            self.store.get_header().recorded_request_ids[index]
                .store(request.request_id().0, Ordering::SeqCst);
        }
    }

    /// Returns the ID of the request in page `index`, and whether that is an unregistered release.
    fn read_header(&self, index: usize) -> Option<(u64, bool)> {
        let bytes = self.store.read_request_page::<16>(index).ok()?;
        let id = u64::from_ne_bytes(bytes.as_chunks().0[1]);
        let is_recorded = id == self.store.get_header().recorded_request_ids[index].load(Ordering::SeqCst);
        Some((id, u32::from_ne_bytes(bytes.as_chunks().0[1]) == RELEASE_OPCODE && !is_recorded))
    }

    /// Returns once each release that a session thread has taken from the kernel so far is registered with its inode.
    pub(crate) async fn wait_for_read_releases(&self) {
        for (index, thread_id) in self.thread_ids.iter().enumerate() {
            let thread = Thread(thread_id.load(Ordering::SeqCst));
            let first_header = self.read_header(index);
            // The kernel may still be copying a request into the page of a running thread.
            while thread.is_running() == Some(true) && self.read_header(index) == first_header {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let release = self.read_header(index).filter(|&(_, is_release)| is_release && thread.0 != 0);
            while release.is_some() && self.read_header(index) == release {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }

    pub(crate) fn handle_forget(&self, request: &Request) {
        if request.request_id().0 == 0 {
            let buffer = NonNull::from(request).cast();
            if let Err(error) = self.share_first_page(buffer) {
                tracing::warn!("a crash of the worker can leave the locks of a closed file: {error}");
            }
            populate_buffer(buffer.addr().get());
            // No thread takes two of the requests.
            self.barrier.wait();
        }
    }
}

/// It is only a precaution, so failures are ignored. Linux 5.14 has introduced `MADV_POPULATE_WRITE`.
fn populate_buffer(address: usize) {
    let limit = std::fs::read_to_string("/proc/sys/fs/fuse/max_pages_limit").ok();
    let page_count = limit.and_then(|text| text.trim().parse().ok()).unwrap_or(DEFAULT_MAX_PAGE_COUNT);
    let page_size = rustix::param::page_size();
    // The headers and the buffer's alignment add two pages.
    let (start, length) =
        (address - address % page_size, ((page_count + 2) * page_size).min(MAX_POPULATED_SIZE));
    // SAFETY: no call changes the content of any memory.
    unsafe {
        // NUMA balancing makes pages fault, unless they have a policy.
        libc::syscall(libc::SYS_mbind, start, length, MPOL_LOCAL, 0usize, 0usize, 0usize);
        libc::syscall(libc::SYS_madvise, start, length, libc::MADV_POPULATE_WRITE as libc::c_long);
        // Pages that were swapped out fault too.
        libc::syscall(libc::SYS_mlock, start, length);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unrecorded_write_is_recovered() {
        let arguments = [7u64, 0, 0].map(u64::to_ne_bytes);
        let request = RequestHeader::default().encode_request(WRITE_OPCODE, arguments.as_flattened());
        let decode_page =
            |recorded_id| decode_request((request.first_chunk().unwrap(), &AtomicU64::new(recorded_id)));
        assert!(matches!(decode_page(2), Some(LastRequest::Write(FileHandle(7)))));
        assert!(decode_page(0).is_none());
    }
}
