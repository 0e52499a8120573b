//! Pages into which the kernel itself copies the start of each request, so that no crash can lose one that was read.

use std::io;
use std::ptr::NonNull;

use rustix::mm::{MapFlags, ProtFlags, mmap};
use rustix::param::page_size;

use crate::Store;

/// The pages follow the header in the first segment.
pub(crate) const REQUEST_PAGE_COUNT: usize = 16;

fn get_page_offset(index: usize) -> u64 {
    assert!(index < REQUEST_PAGE_COUNT);
    ((1 + index) * page_size()) as u64
}

impl Store {
    /// Moves the memory at `page` to the request page `index`, for the rest of the process's life.
    ///
    /// # Safety
    ///
    /// The caller owns the whole page, and nothing changes it during the call.
    pub unsafe fn map_request_page(&self, index: usize, page: NonNull<u8>) -> io::Result<()> {
        let (protection, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::FIXED);
        // SAFETY: see above.
        let content = unsafe { std::slice::from_raw_parts(page.as_ptr(), page_size()) };
        rustix::io::pwrite(&self.0.memory, content, get_page_offset(index))?;
        // SAFETY: the new page has the same content.
        unsafe {
            mmap(page.as_ptr().cast(), page_size(), protection, flags, &self.0.memory, get_page_offset(index))
        }?;
        Ok(())
    }

    /// Returns the first `N` bytes of request page `index`.
    pub fn read_request_page<const N: usize>(&self, index: usize) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        rustix::io::pread(&self.0.memory, &mut bytes, get_page_offset(index))?;
        Ok(bytes)
    }

    /// Returns the first `N` bytes of each request page.
    pub fn read_request_pages<const N: usize>(&self) -> io::Result<Vec<[u8; N]>> {
        (0..REQUEST_PAGE_COUNT).map(|index| self.read_request_page(index)).collect()
    }
}
