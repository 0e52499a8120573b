//! Keeps the buffers into which the kernel copies requests free of page faults.
//!
//! A fatal signal ends a page fault. If the worker is killed during such a copy, the kernel fails the request with
//! `EIO` instead of keeping it for the next worker (`fuse_dev_do_read`).

use std::sync::Barrier;

use fuser::Request;

use crate::device::RequestHeader;

const FORGET_OPCODE: u32 = 2;
/// The default of `fs.fuse.max_pages_limit`, and the limit before Linux 6.13.
const DEFAULT_MAX_PAGE_COUNT: usize = 256;
/// fuser's buffers are larger.
const MAX_POPULATED_SIZE: usize = 9 << 20;
const MPOL_LOCAL: libc::c_long = 4;

/// fuser does not expose its buffers, but a request points into one. So each session thread first gets a `FORGET`
/// with the ID 0, which the kernel never uses.
pub(crate) struct RequestBuffers {
    thread_count: usize,
    barrier: Barrier,
}

impl RequestBuffers {
    pub(crate) fn new(thread_count: usize) -> Self {
        Self { thread_count, barrier: Barrier::new(thread_count) }
    }

    /// Returns the requests that the session must read first.
    pub(crate) fn list_initial_requests(&self) -> Vec<Vec<u8>> {
        let header = RequestHeader { node: fuser::INodeNo::ROOT.0, ..RequestHeader::default() };
        vec![header.encode_request(FORGET_OPCODE, &0u64.to_ne_bytes()); self.thread_count]
    }

    pub(crate) fn handle_forget(&self, request: &Request) {
        if request.request_id().0 == 0 {
            populate_buffer(std::ptr::from_ref(request).addr());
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
    // SAFETY: neither call changes the content of any memory.
    unsafe {
        // NUMA balancing makes pages fault, unless they have a policy.
        libc::syscall(libc::SYS_mbind, start, length, MPOL_LOCAL, 0usize, 0usize, 0usize);
        libc::syscall(libc::SYS_madvise, start, length, libc::MADV_POPULATE_WRITE as libc::c_long);
    }
}
