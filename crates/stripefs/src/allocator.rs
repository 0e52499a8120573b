//! The program's memory allocator.

use std::alloc::{GlobalAlloc, Layout};

use mimalloc::MiMalloc;

/// fuser's request buffers are larger.
const MIN_ALIGNED_SIZE: usize = 16 << 20;
const MAX_PAGE_SIZE: usize = 64 << 10;

/// Starts each large zeroed allocation at a page, so that a mount's worker can share the first page of a request buffer.
pub struct PageAligningAllocator;

fn align_layout(layout: Layout) -> Layout {
    if layout.size() < MIN_ALIGNED_SIZE { layout } else { layout.align_to(MAX_PAGE_SIZE).unwrap_or(layout) }
}

// SAFETY: a larger alignment satisfies the layout, and mimalloc finds a block from its address alone.
unsafe impl GlobalAlloc for PageAligningAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees are the same.
        unsafe { MiMalloc.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe { MiMalloc.alloc_zeroed(align_layout(layout)) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: as above.
        unsafe { MiMalloc.realloc(pointer, layout, new_size) }
    }
}
