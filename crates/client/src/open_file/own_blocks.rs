//! Small reads of a file that only this client writes.
//!
//! netCDF reads each page before it writes it, mostly past the end of the file. While the client's lease shows that
//! nobody else has written, a handle remembers that end and its latest blocks, and applies its own writes to them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use stripefs_coding::ByteChain;

use super::{LockEpoch, OpenFile};
use crate::Result;
use crate::cache::OwnVersion;

const BLOCK_SIZE: u64 = 64 << 10;
const MAX_BLOCK_COUNT: usize = 8;

/// What one handle knows of one version of the file.
#[derive(Default)]
pub(crate) struct OwnBlocks(Mutex<State>);

#[derive(Default)]
struct State {
    version: Option<OwnVersion>,
    max_size: Option<u64>,
    /// Each with its offset, oldest first. A short block has the end of the file.
    blocks: VecDeque<(u64, Vec<u8>)>,
    /// Of the latest reads. A program that moves data alternates between two regions.
    read_offsets: [u64; 4],
}

fn get_block_start(offset: u64) -> u64 {
    offset - offset % BLOCK_SIZE
}

/// Returns the indexes of `range` in `length` bytes that begin at `offset`.
fn get_indexes(range: &Range<u64>, offset: u64, length: usize) -> Range<usize> {
    let to_index = |position: u64| position.saturating_sub(offset).min(length as u64) as usize;
    to_index(range.start)..to_index(range.end)
}

impl State {
    fn set_version(&mut self, version: Option<OwnVersion>) {
        if self.version != version {
            *self = Self { version, read_offsets: self.read_offsets, ..Self::default() };
        }
    }

    fn find_data(&self, range: &Range<u64>) -> Option<Bytes> {
        let (mut data, end) = (Vec::new(), range.end.min(self.max_size.unwrap_or(u64::MAX)));
        for start in
            (get_block_start(range.start)..end).step_by(BLOCK_SIZE as usize).filter(|_| range.start < end)
        {
            let (_, block) = self.blocks.iter().find(|(offset, _)| *offset == start)?;
            data.extend_from_slice(&block[get_indexes(range, start, block.len())]);
        }
        Some(data.into())
    }

    /// `data` is the result of a read of whole blocks from `offset`.
    fn insert_blocks(&mut self, offset: u64, data: &[u8]) {
        for (start, block) in (offset..).step_by(BLOCK_SIZE as usize).zip(data.chunks(BLOCK_SIZE as usize)) {
            self.blocks.retain(|(offset, _)| *offset != start);
            self.blocks.drain(..(self.blocks.len() + 1).saturating_sub(MAX_BLOCK_COUNT));
            self.blocks.push_back((start, block.to_vec()));
        }
    }

    fn apply_write(&mut self, offset: u64, data: &[u8]) {
        let range = offset..offset + data.len() as u64;
        self.max_size = self.max_size.map(|size| size.max(range.end));
        for (start, block) in &mut self.blocks {
            let indexes = get_indexes(&range, *start, BLOCK_SIZE as usize);
            block.resize(block.len().max(indexes.end), 0);
            block[indexes]
                .copy_from_slice(&data[get_indexes(&(*start..*start + BLOCK_SIZE), offset, data.len())]);
        }
    }
}

impl OpenFile {
    /// Like [`Self::read_at`].
    pub(crate) async fn read_through_blocks(
        self: &Arc<Self>,
        range: Range<u64>,
        blocks: &OwnBlocks,
    ) -> Result<ByteChain> {
        let version = self.context.find_own_version(self.id);
        let mut reads_blocks = {
            let mut state = blocks.0.lock();
            state.set_version(version);
            let is_near = state.read_offsets.iter().any(|offset| offset.abs_diff(range.start) <= BLOCK_SIZE);
            state.read_offsets.rotate_right(1);
            state.read_offsets[0] = range.start;
            if let Some(data) = state.find_data(&range) {
                return Ok(data.into());
            }
            version.is_some() && is_near && range.end - range.start < BLOCK_SIZE
        };
        loop {
            let block_range = get_block_start(range.start)..range.end.next_multiple_of(BLOCK_SIZE);
            let Range { start, end } = if reads_blocks { block_range } else { range.clone() };
            let data = match self.read_at(start..end).await {
                // The error may concern only bytes outside `range`.
                Err(error) if !error.is_retryable() && std::mem::take(&mut reads_blocks) => continue,
                result => result?,
            };
            if version.is_some() && self.context.find_own_version(self.id) == version {
                let mut state = blocks.0.lock();
                state.set_version(version);
                let data_end = Some(start + data.len() as u64).filter(|data_end| *data_end < end);
                state.max_size = state.max_size.into_iter().chain(data_end).min();
                if reads_blocks {
                    state.insert_blocks(start, &data.clone().into_bytes());
                }
            }
            let mut result = ByteChain::default();
            result.append_range(&data, get_indexes(&range, start, data.len()));
            return Ok(result);
        }
    }

    /// Like [`Self::write_at`].
    pub(crate) async fn write_through_blocks(
        self: &Arc<Self>,
        (offset, data): (u64, Bytes),
        lock_epoch: LockEpoch,
        blocks: &OwnBlocks,
    ) -> Result<()> {
        let old_version = blocks.0.lock().version;
        self.write_at(offset, data.clone(), lock_epoch).await?;
        let Some(version) = old_version.map(OwnVersion::get_successor) else { return Ok(()) };
        // Otherwise this write was not the only mutation since.
        if self.context.find_own_version(self.id) == Some(version) {
            let mut state = blocks.0.lock();
            if state.version == old_version {
                state.version = Some(version);
                state.apply_write(offset, &data);
            }
        }
        Ok(())
    }
}
