//! The program's allocator: mimalloc, behind stacks of recently freed large buffers.
//!
//! mimalloc gives each buffer above 80 KiB a page of its own, which it finds in a bitmap and may have returned to the
//! kernel. The buffer that was freed last is also the likeliest to be in a CPU's cache.

use std::alloc::{GlobalAlloc, Layout};
use std::ptr;
use std::sync::Mutex;

use mimalloc::MiMalloc;

const CLASS_BYTES: usize = 64 << 10;
const MIN_CACHED_BYTES: usize = 80 << 10;
/// Includes a request of 1 MiB with some spare capacity.
const CLASS_COUNT: usize = 18;
const STACK_CAPACITY: usize = 64;
const ALIGNMENT: usize = 16;

struct BufferStack {
    buffers: [*mut u8; STACK_CAPACITY],
    count: usize,
}

// SAFETY: the stack owns its buffers, and mimalloc frees them on any thread.
unsafe impl Send for BufferStack {}

/// By size in units of [`CLASS_BYTES`]. They are only ever tried, so no thread waits for another, even after `fork`.
static STACKS: [Mutex<BufferStack>; CLASS_COUNT] =
    [const { Mutex::new(BufferStack { buffers: [ptr::null_mut(); STACK_CAPACITY], count: 0 }) }; CLASS_COUNT];

#[inline]
fn find_class(layout: Layout) -> Option<usize> {
    let class = layout.size().div_ceil(CLASS_BYTES);
    (layout.size() > MIN_CACHED_BYTES && class < CLASS_COUNT && layout.align() <= ALIGNMENT).then_some(class)
}

fn get_class_layout(class: usize) -> Layout {
    Layout::from_size_align(class * CLASS_BYTES, ALIGNMENT).expect("the size is small")
}

pub struct Allocator;

// SAFETY: a buffer of a class is always allocated with the layout of that class, which fits each of its layouts.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = find_class(layout);
        if let Some(mut stack) = class.and_then(|class| STACKS[class].try_lock().ok())
            && stack.count > 0
        {
            stack.count -= 1;
            return stack.buffers[stack.count];
        }
        // SAFETY: neither size is zero.
        unsafe { MiMalloc.alloc(class.map_or(layout, get_class_layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, buffer: *mut u8, layout: Layout) {
        let class = find_class(layout);
        if let Some(mut stack) = class.and_then(|class| STACKS[class].try_lock().ok())
            && let count @ ..STACK_CAPACITY = stack.count
            && stripefs_layout::read_variant!("X_POOL", 0) == 1
        {
            (stack.buffers[count], stack.count) = (buffer, count + 1);
            return;
        }
        // SAFETY: `buffer` was allocated with this layout.
        unsafe { MiMalloc.dealloc(buffer, class.map_or(layout, get_class_layout)) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's guarantees are those of `alloc`, and the buffer has `layout.size()` bytes.
        unsafe {
            if find_class(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let buffer = self.alloc(layout);
            if !buffer.is_null() {
                buffer.write_bytes(0, layout.size());
            }
            buffer
        }
    }
}
