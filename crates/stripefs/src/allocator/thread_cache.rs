//! Keeps each thread's last freed small blocks for its next allocations.
//!
//! mimalloc reuses a block only after the rest of its page, and returns it to the thread that has allocated it. File data
//! has evicted it from the CPU's cache by then. See `journal/data-path.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::NonNull;

use mimalloc::MiMalloc;

/// The alignment of all blocks, and the difference between the sizes of two classes.
const GRANULARITY: usize = 16;
const CLASS_COUNT: usize = 64;
/// Limits a thread's cache to 512 KiB.
const MAX_CLASS_BYTES: usize = 8 << 10;

/// A stack of blocks, each of which starts with the address of the next.
struct FreeList {
    head: Cell<Link>,
    size: Cell<usize>,
}

type Link = Option<NonNull<u8>>;

struct ThreadCache([FreeList; CLASS_COUNT]);

thread_local! {
    static CACHE: ThreadCache =
        const { ThreadCache([const { FreeList { head: Cell::new(None), size: Cell::new(0) } }; CLASS_COUNT]) };
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct SizeClass(usize);

impl SizeClass {
    pub fn find(layout: Layout) -> Option<Self> {
        let index = layout.size().wrapping_sub(1) / GRANULARITY;
        (index < CLASS_COUNT && layout.align() <= GRANULARITY).then_some(Self(index))
    }

    pub fn get_layout(self) -> Layout {
        // SAFETY: the size is small, and the alignment is a power of two.
        unsafe { Layout::from_size_align_unchecked((self.0 + 1) * GRANULARITY, GRANULARITY) }
    }

    pub fn allocate_block(self) -> *mut u8 {
        match CACHE.try_with(|cache| cache.pop_block(self)) {
            Ok(Some(block)) => block.as_ptr(),
            // SAFETY: the size is not zero.
            _ => unsafe { MiMalloc.alloc(self.get_layout()) },
        }
    }

    /// # Safety
    ///
    /// mimalloc has allocated `block` with this class's layout, and the caller does not use it again.
    pub unsafe fn free_block(self, block: *mut u8) {
        let layout = self.get_layout();
        let push_block = |cache: &ThreadCache| {
            let list = &cache.0[self.0];
            let has_space = list.size.get() + layout.size() <= MAX_CLASS_BYTES;
            if has_space {
                // SAFETY: the block is aligned, unused and larger than a link.
                unsafe { block.cast::<Link>().write(list.head.replace(NonNull::new(block))) };
                list.size.set(list.size.get() + layout.size());
            }
            has_space
        };
        if CACHE.try_with(push_block) != Ok(true) {
            // SAFETY: the caller's guarantees are the same.
            unsafe { MiMalloc.dealloc(block, layout) }
        }
    }
}

impl ThreadCache {
    fn pop_block(&self, class: SizeClass) -> Link {
        let list = &self.0[class.0];
        let block = list.head.get()?;
        // SAFETY: `free_block` has written the link.
        list.head.set(unsafe { block.cast::<Link>().read() });
        list.size.set(list.size.get() - class.get_layout().size());
        Some(block)
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for class in (0..CLASS_COUNT).map(SizeClass) {
            while let Some(block) = self.pop_block(class) {
                // SAFETY: the cache has owned the block.
                unsafe { MiMalloc.dealloc(block.as_ptr(), class.get_layout()) }
            }
        }
    }
}
