//! The program's memory allocator.

mod thread_cache;

use std::alloc::{GlobalAlloc, Layout};

use mimalloc::MiMalloc;
use thread_cache::SizeClass;

/// fuser's request buffers are larger.
const MIN_ALIGNED_SIZE: usize = 16 << 20;
const MAX_PAGE_SIZE: usize = 64 << 10;

/// Starts each large zeroed allocation at a page, so that a mount's worker can share the first page of a request buffer.
pub struct PageAligningAllocator;

fn align_layout(layout: Layout) -> Layout {
    if layout.size() < MIN_ALIGNED_SIZE { layout } else { layout.align_to(MAX_PAGE_SIZE).unwrap_or(layout) }
}

// SAFETY: a larger size or alignment satisfies the layout, and mimalloc finds a block from its address alone. Every
// block whose layout has a class is allocated with that class's layout.
unsafe impl GlobalAlloc for PageAligningAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match SizeClass::find(layout) {
            Some(class) => class.allocate_block(),
            // SAFETY: the caller's guarantees are the same.
            None => unsafe { MiMalloc.alloc(layout) },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let layout = SizeClass::find(layout).map_or(align_layout(layout), SizeClass::get_layout);
        // SAFETY: as above.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        match SizeClass::find(layout) {
            // SAFETY: as above.
            Some(class) => unsafe { class.free_block(pointer) },
            // SAFETY: as above.
            None => unsafe { MiMalloc.dealloc(pointer, layout) },
        }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` gives a valid layout. Only the bytes of both blocks are copied.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (SizeClass::find(layout), SizeClass::find(new_layout)) {
                (None, None) => MiMalloc.realloc(pointer, layout, new_size),
                (class, new_class) if class == new_class => pointer,
                _ => {
                    let new_pointer = self.alloc(new_layout);
                    if !new_pointer.is_null() {
                        new_pointer.copy_from_nonoverlapping(pointer, layout.size().min(new_size));
                        self.dealloc(pointer, layout);
                    }
                    new_pointer
                }
            }
        }
    }
}
