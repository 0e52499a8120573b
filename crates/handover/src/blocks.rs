//! Divides the memory file into segments, and each segment into blocks of one size.
//!
//! Segment 0 holds only the file's header and the request pages. Free lists are not stored, but rebuilt from the blocks' headers.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::mem::offset_of;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::FileExt;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use crate::StoreError;
use crate::mapping::Mapping;

pub(crate) const SEGMENT_SIZE: usize = 16 << 20;
pub const MAX_RECORD_SIZE: usize = 12 << 20;
/// Block sizes are multiples of a cache line, and so is the offset of a segment's first block.
const BLOCK_ALIGNMENT: usize = 64;
/// An empty segment keeps up to this much memory, so that a steady load makes no system call.
const MAX_RETAINED_SIZE: usize = 1 << 20;
const FREE_KIND: u32 = 0;

#[repr(C)]
struct SegmentHeader {
    block_size: AtomicU32,
    /// The blocks after these were never used. Zero in an unassigned segment.
    block_count: AtomicU32,
}

#[repr(C)]
struct BlockHeader {
    kind: AtomicU32,
    length: AtomicU32,
    /// During an update, the file offset of the block with the record's old value. Otherwise zero.
    replaced_offset: AtomicU64,
}

/// Exclusive access to one allocated block. It must not outlive its [`Allocator`].
pub(crate) struct Block {
    start: NonNull<u8>,
    /// In the memory file.
    offset: usize,
}

// SAFETY: no other `Block` refers to the same memory, and the payload changes only through `&mut self`.
unsafe impl Send for Block {}
// SAFETY: as above.
unsafe impl Sync for Block {}

impl Block {
    fn get_header(&self) -> &BlockHeader {
        // SAFETY: the block is aligned and starts with a header, whose fields are all atomic.
        unsafe { self.start.cast().as_ref() }
    }

    pub(crate) fn get_kind(&self) -> u32 {
        self.get_header().kind.load(Ordering::Acquire)
    }

    fn locate_payload(&self) -> NonNull<[u8]> {
        let length = self.get_header().length.load(Ordering::Relaxed) as usize;
        // SAFETY: every block is larger than its header.
        NonNull::slice_from_raw_parts(unsafe { self.start.add(size_of::<BlockHeader>()) }, length)
    }

    pub(crate) fn get_payload(&self) -> &[u8] {
        // SAFETY: the allocator has checked that the length fits in the block.
        unsafe { self.locate_payload().as_ref() }
    }

    pub(crate) fn get_payload_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above, and the access is exclusive.
        unsafe { self.locate_payload().as_mut() }
    }

    /// Makes the payload visible to a successor, and in the same step hides that of `replaced`.
    pub(crate) fn commit(&self, kind: u32, replaced: Option<&Self>) {
        let header = self.get_header();
        header.replaced_offset.store(replaced.map_or(0, |block| block.offset as u64), Ordering::Release);
        header.kind.store(kind, Ordering::Release);
        if let Some(replaced) = replaced {
            replaced.get_header().kind.store(FREE_KIND, Ordering::Release);
            header.replaced_offset.store(0, Ordering::Release);
        }
    }
}

struct Segment {
    mapping: Mapping,
    /// In the memory file.
    offset: usize,
    free_indices: Vec<usize>,
}

impl Segment {
    fn new(file: BorrowedFd, offset: usize) -> io::Result<Self> {
        Ok(Self {
            mapping: Mapping::new(file, offset as u64, SEGMENT_SIZE)?,
            offset,
            free_indices: Vec::new(),
        })
    }

    fn get_header(&self) -> &SegmentHeader {
        // SAFETY: the mapping is aligned and starts with a header, whose fields are all atomic.
        unsafe { self.mapping.get_start().cast().as_ref() }
    }

    fn get_block_size(&self) -> usize {
        self.get_header().block_size.load(Ordering::Acquire) as usize
    }

    fn get_block_count(&self) -> usize {
        self.get_header().block_count.load(Ordering::Acquire) as usize
    }

    fn get_used_size(&self) -> usize {
        BLOCK_ALIGNMENT + self.get_block_count() * self.get_block_size()
    }

    fn is_full(&self) -> bool {
        self.free_indices.is_empty() && self.get_used_size() + self.get_block_size() > SEGMENT_SIZE
    }

    fn get_block(&self, index: usize) -> Block {
        let offset = BLOCK_ALIGNMENT + index * self.get_block_size();
        assert!(offset + self.get_block_size() <= SEGMENT_SIZE);
        // SAFETY: the offset lies within the mapping.
        Block { start: unsafe { self.mapping.get_start().add(offset) }, offset: self.offset + offset }
    }

    /// Returns the committed blocks, and adds the others to the free list.
    fn recover_blocks(&mut self) -> Result<Vec<Block>, StoreError> {
        let (block_size, block_count) = (self.get_block_size(), self.get_block_count());
        let create_error = || {
            StoreError::Malformed(format!("a segment has {block_count} invalid blocks of {block_size} bytes"))
        };
        let is_valid_size = block_size > 0 && block_size.is_multiple_of(BLOCK_ALIGNMENT);
        if block_count > 0 && (!is_valid_size || self.get_used_size() > SEGMENT_SIZE) {
            return Err(create_error());
        }
        let mut blocks = Vec::new();
        for index in 0..block_count {
            let block = self.get_block(index);
            if block.get_kind() == FREE_KIND {
                self.free_indices.push(index);
            } else if size_of::<BlockHeader>() + block.locate_payload().len() <= block_size {
                blocks.push(block);
            } else {
                return Err(create_error());
            }
        }
        Ok(blocks)
    }
}

/// Rounds up by at most an eighth, or to the alignment.
fn compute_block_size(payload_length: usize) -> usize {
    let size = size_of::<BlockHeader>() + payload_length;
    size.next_multiple_of((size.next_power_of_two() / 16).max(BLOCK_ALIGNMENT))
}

/// Copies the blocks of `kind` that hold at most `max_length` bytes, without their headers. It maps nothing.
pub(crate) fn read_payloads(file: &File, kind: u32, max_length: usize) -> io::Result<Vec<Vec<u8>>> {
    let mut payloads = Vec::new();
    for start in (SEGMENT_SIZE as u64..file.metadata()?.len()).step_by(SEGMENT_SIZE) {
        let read_field = |offset: usize| {
            let mut bytes = [0; 4];
            file.read_exact_at(&mut bytes, start + offset as u64).map(|()| u32::from_ne_bytes(bytes) as usize)
        };
        let block_size = read_field(offset_of!(SegmentHeader, block_size))?;
        if !(BLOCK_ALIGNMENT..=compute_block_size(max_length)).contains(&block_size) {
            continue;
        }
        let length = block_size * read_field(offset_of!(SegmentHeader, block_count))?;
        let mut blocks = vec![0; length.min(SEGMENT_SIZE - BLOCK_ALIGNMENT)];
        file.read_exact_at(&mut blocks, start + BLOCK_ALIGNMENT as u64)?;
        let has_kind =
            |block: &&[u8]| block[offset_of!(BlockHeader, kind)..].starts_with(&kind.to_ne_bytes());
        payloads.extend(
            blocks
                .chunks_exact(block_size)
                .filter(has_kind)
                .map(|block| block[size_of::<BlockHeader>()..].to_vec()),
        );
    }
    Ok(payloads)
}

#[derive(Default)]
pub(crate) struct Allocator {
    /// Element 0 is the file's segment 1.
    segments: Vec<Segment>,
    /// The indices of the segments that are not full, by their block size.
    available_indices: BTreeMap<usize, BTreeSet<usize>>,
    unassigned_indices: Vec<usize>,
    can_delete: bool,
    deferred_deletions: Vec<Block>,
}

impl Allocator {
    /// Also returns the block of each record.
    pub(crate) fn recover(file: BorrowedFd) -> Result<(Self, Vec<Block>), StoreError> {
        let (mut allocator, mut blocks) = (Self::default(), Vec::new());
        let file_size = rustix::fs::fstat(file).map_err(io::Error::from)?.st_size as usize;
        for index in 0..(file_size / SEGMENT_SIZE).saturating_sub(1) {
            let mut segment = Segment::new(file, (index + 1) * SEGMENT_SIZE)?;
            blocks.extend(segment.recover_blocks()?);
            if segment.get_block_count() == 0 {
                // SAFETY: the segment has no blocks.
                unsafe { segment.mapping.discard_pages() }?;
                allocator.unassigned_indices.push(index);
            } else if !segment.is_full() {
                allocator.available_indices.entry(segment.get_block_size()).or_default().insert(index);
            }
            allocator.segments.push(segment);
        }
        // Complete the updates that the predecessor had committed.
        let get_replaced_offset = |block: &Block| block.get_header().replaced_offset.load(Ordering::Acquire);
        let replaced_offsets: BTreeSet<_> =
            blocks.iter().map(get_replaced_offset).filter(|&offset| offset != 0).collect();
        for block in blocks.extract_if(.., |block| replaced_offsets.contains(&(block.offset as u64))) {
            allocator.free_block(&block);
        }
        blocks.iter().for_each(|block| block.get_header().replaced_offset.store(0, Ordering::Release));
        Ok((allocator, blocks))
    }

    /// Returns an uncommitted block whose payload has `length` bytes.
    pub(crate) fn allocate_block(&mut self, file: BorrowedFd, length: usize) -> io::Result<Block> {
        assert!(length <= MAX_RECORD_SIZE, "a record of {length} bytes exceeds {MAX_RECORD_SIZE} bytes");
        let block_size = compute_block_size(length);
        let segment_index = match self.available_indices.get(&block_size).and_then(BTreeSet::first) {
            Some(&index) => index,
            None => self.assign_segment(file, block_size)?,
        };
        let segment = &mut self.segments[segment_index];
        let block_index = match segment.free_indices.pop() {
            Some(index) => index,
            None => segment.get_header().block_count.fetch_add(1, Ordering::AcqRel) as usize,
        };
        if segment.is_full() {
            self.available_indices.entry(block_size).or_default().remove(&segment_index);
        }
        let block = segment.get_block(block_index);
        block.get_header().length.store(length as u32, Ordering::Relaxed);
        Ok(block)
    }

    fn assign_segment(&mut self, file: BorrowedFd, block_size: usize) -> io::Result<usize> {
        let index = self.unassigned_indices.pop().unwrap_or(self.segments.len());
        if index == self.segments.len() {
            let offset = (index + 1) * SEGMENT_SIZE;
            rustix::fs::ftruncate(file, (offset + SEGMENT_SIZE) as u64)?;
            self.segments.push(Segment::new(file, offset)?);
        }
        self.segments[index].get_header().block_size.store(block_size as u32, Ordering::Release);
        self.available_indices.entry(block_size).or_default().insert(index);
        Ok(index)
    }

    pub(crate) fn enable_deletion(&mut self) {
        self.can_delete = true;
        std::mem::take(&mut self.deferred_deletions).iter().for_each(|block| self.free_block(block));
    }

    /// Like [`Self::free_block`], but not before [`Self::enable_deletion`].
    pub(crate) fn delete_block(&mut self, block: &Block) {
        if self.can_delete {
            self.free_block(block);
        } else {
            self.deferred_deletions.push(Block { ..*block });
        }
    }

    /// The caller does not use `block` again.
    pub(crate) fn free_block(&mut self, block: &Block) {
        block.get_header().kind.store(FREE_KIND, Ordering::Release);
        let segment_index = block.offset / SEGMENT_SIZE - 1;
        let segment = &mut self.segments[segment_index];
        let (block_size, was_full) = (segment.get_block_size(), segment.is_full());
        segment.free_indices.push((block.offset - segment.offset - BLOCK_ALIGNMENT) / block_size);
        let is_empty = segment.free_indices.len() == segment.get_block_count();
        if is_empty
            && segment.get_used_size() > MAX_RETAINED_SIZE
            // SAFETY: all blocks of the segment are free.
            && unsafe { segment.mapping.discard_pages() }.is_ok()
        {
            segment.free_indices = Vec::new();
            self.available_indices.entry(block_size).or_default().remove(&segment_index);
            self.unassigned_indices.push(segment_index);
        } else if was_full {
            self.available_indices.entry(block_size).or_default().insert(segment_index);
        }
    }
}
