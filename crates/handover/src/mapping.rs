//! A shared mapping of a part of the memory file.

use std::io;
use std::os::fd::AsFd;
use std::ptr::{NonNull, null_mut};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, munmap};

pub(crate) struct Mapping {
    start: NonNull<u8>,
    length: usize,
}

// SAFETY: the mapping is only an address range. Its users synchronize their accesses.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub(crate) fn new(file: impl AsFd, offset: u64, length: usize) -> io::Result<Self> {
        // SAFETY: the kernel picks an unused address range.
        let start = unsafe {
            mmap(null_mut(), length, ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED, file, offset)?
        };
        Ok(Self { start: NonNull::new(start.cast()).ok_or(io::ErrorKind::AddrNotAvailable)?, length })
    }

    pub(crate) fn get_start(&self) -> NonNull<u8> {
        self.start
    }

    /// Returns the pages to the kernel. They then read as zeros.
    ///
    /// # Safety
    ///
    /// No reference into the mapping exists.
    pub(crate) unsafe fn discard_pages(&self) -> io::Result<()> {
        // SAFETY: the range is this mapping, which the caller does not use.
        Ok(unsafe { madvise(self.start.as_ptr().cast(), self.length, Advice::LinuxRemove) }?)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: the range is this mapping, and every reference into it borrows its owner.
        let _ = unsafe { munmap(self.start.as_ptr().cast(), self.length) };
    }
}
