//! Mutates valid encodings, so that the mutants get past the first bytes of a decoder.
//!
//! `STRIPEFS_FUZZ_SEEDS=START..END` replaces the few seeds that `cargo test` runs.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

/// Exceeds the largest frame.
const MAX_ALLOCATION_SIZE: usize = 256 << 20;
const BOUNDARY_VALUES: [u64; 12] =
    [0, 1, 2, 255, 65_535, 1 << 26, 1 << 31, u32::MAX as u64, 1 << 40, 1 << 60, 1 << 63, u64::MAX];

/// Aborts the process on an allocation above `MAX_ALLOCATION_SIZE`, which the kernel would grant lazily.
pub struct LimitedAllocator;

// SAFETY: every block comes from `System` and returns to it.
unsafe impl GlobalAlloc for LimitedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > MAX_ALLOCATION_SIZE {
            std::ptr::null_mut()
        } else {
            // SAFETY: the caller's guarantees are those of `System`.
            unsafe { System.alloc(layout) }
        }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

pub fn get_seeds(default_count: u64) -> Range<u64> {
    let Ok(text) = std::env::var("STRIPEFS_FUZZ_SEEDS") else { return 0..default_count };
    let parse_range =
        || text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    parse_range().unwrap_or_else(|| panic!("STRIPEFS_FUZZ_SEEDS={text}: expected START..END"))
}

fn encode_varint(mut value: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
    bytes
}

pub struct Mutator(SmallRng);

impl Mutator {
    pub fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    pub fn choose_index(&mut self, count: usize) -> usize {
        self.0.random_range(0..count)
    }

    /// Returns `original` with one to three changes.
    pub fn mutate_bytes(&mut self, original: &[u8]) -> Vec<u8> {
        let mut bytes = original.to_vec();
        for _ in 0..[1, 1, 2, 3][self.choose_index(4)] {
            self.apply_change(&mut bytes);
        }
        bytes
    }

    fn apply_change(&mut self, bytes: &mut Vec<u8>) {
        if bytes.is_empty() {
            return bytes.push(self.0.random());
        }
        // Files are mostly padding, so the change starts at the next byte that is not zero, if there is one.
        let mut index = self.choose_index(bytes.len());
        if bytes.len() > 4096 {
            index = (index..bytes.len()).chain(0..index).find(|index| bytes[*index] != 0).unwrap_or(index);
            index = (index + self.choose_index(64)).min(bytes.len() - 1);
        }
        let value =
            BOUNDARY_VALUES[self.choose_index(BOUNDARY_VALUES.len())].wrapping_sub(self.0.random_range(0..2));
        match self.choose_index(10) {
            0 => bytes[index] ^= 1 << self.choose_index(8),
            1 => bytes[index] = bytes[index].wrapping_add(1),
            2 => bytes[index] = bytes[index].wrapping_sub(1),
            3 => bytes[index] = self.0.random_range(0..32),
            4 => bytes.truncate(index),
            5 => {
                let fixed = if self.0.random() { value.to_le_bytes() } else { value.to_be_bytes() };
                bytes[index..].iter_mut().zip(fixed).for_each(|(byte, new)| *byte = new);
            }
            // Replaces one of postcard's integers, which keeps the rest of the message decodable.
            _ => {
                let last = (index..bytes.len()).find(|index| bytes[*index] < 0x80).unwrap_or(index);
                bytes.splice(index..=last, encode_varint(value));
            }
        }
    }
}
