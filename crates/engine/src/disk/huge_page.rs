//! Memory for direct I/O. A disk transfers one contiguous page faster than 512 scattered ones.

use std::ops::{Deref, DerefMut};
use std::{io, mem, ptr, slice};

use rustix::mm::{self, Advice, MapFlags, ProtFlags};

pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Contains an aligned page wherever the kernel maps it. The rest is never touched.
const MAPPING_BYTES: usize = 2 * HUGE_PAGE_BYTES;

/// A mapping of its own, because the allocator's memory consists of small pages.
pub struct HugePage {
    mapping: &'static mut [u8],
    start: usize,
}

impl HugePage {
    pub fn map_memory() -> io::Result<Self> {
        // SAFETY: the mapping is new and filled with zeros, and this value owns it until it is dropped.
        unsafe {
            let pointer = mm::mmap_anonymous(
                ptr::null_mut(),
                MAPPING_BYTES,
                ProtFlags::READ | ProtFlags::WRITE,
                MapFlags::PRIVATE,
            )?;
            let start = pointer.addr().next_multiple_of(HUGE_PAGE_BYTES) - pointer.addr();
            _ = mm::madvise(pointer.byte_add(start), HUGE_PAGE_BYTES, Advice::LinuxHugepage);
            Ok(Self { mapping: slice::from_raw_parts_mut(pointer.cast(), MAPPING_BYTES), start })
        }
    }
}

impl Deref for HugePage {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.mapping[self.start..][..HUGE_PAGE_BYTES]
    }
}

impl DerefMut for HugePage {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.mapping[self.start..][..HUGE_PAGE_BYTES]
    }
}

impl Drop for HugePage {
    fn drop(&mut self) {
        // SAFETY: no reference to the mapping outlives this value.
        _ = unsafe { mm::munmap(mem::take(&mut self.mapping).as_mut_ptr().cast(), MAPPING_BYTES) };
    }
}
