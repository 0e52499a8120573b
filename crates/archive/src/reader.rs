//! Reads ranges of one copy.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::chunk::{Chunk, ChunkExtent};
use crate::manifest::create_corruption_error;
use crate::{Archive, Manifest, Result};

const MAX_CACHED_TABLE_COUNT: usize = 16;
/// Bounds the requests and the time of one call of [`CopyReader::map_data`].
const MAX_MAPPED_TABLE_COUNT: usize = 4;
const MAX_MAPPED_CHUNK_COUNT: usize = 4096;

pub struct CopyReader {
    archive: Archive,
    manifest: Manifest,
    /// The extents of the last chunks with holes that were read, by the chunk's start.
    tables: Mutex<VecDeque<(u64, Arc<[ChunkExtent]>)>>,
}

/// Returns the parts of `extents` within `range`.
fn clip_extents(extents: &[ChunkExtent], range: Range<u64>) -> impl Iterator<Item = ChunkExtent> {
    let following = &extents[extents.partition_point(|extent| extent.range.end <= range.start)..];
    following.iter().take_while(move |extent| extent.range.start < range.end).map(move |extent| {
        let start = extent.range.start.max(range.start);
        let content_offset = extent.content_offset + (start - extent.range.start);
        ChunkExtent { range: start..extent.range.end.min(range.end), content_offset }
    })
}

impl CopyReader {
    pub(crate) fn new(archive: Archive, manifest: Manifest) -> Self {
        Self { archive, manifest, tables: Mutex::default() }
    }

    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns the chunks with data that overlap `range`.
    pub(crate) fn list_chunks(&self, range: Range<u64>) -> impl Iterator<Item = Chunk> + Send {
        let Manifest { copy, chunks, .. } = &self.manifest;
        let chunk_size = u64::from(copy.chunk_size);
        let first = range.start / chunk_size;
        let end = if range.is_empty() { first } else { range.end.div_ceil(chunk_size) };
        let directory = self.archive.get_directory(copy.id);
        chunks[chunks.partition_point(|run| run.first + run.count <= first)..]
            .iter()
            .flat_map(move |run| {
                (run.first.max(first)..run.first + run.count).map(|index| (index, run.table))
            })
            .take_while(move |(index, _)| *index < end)
            .map(move |(index, table)| Chunk::new(&directory, *copy, index, table))
    }

    /// Returns the file offsets of each chunk that has data.
    pub fn list_chunk_ranges(&self) -> impl Iterator<Item = Range<u64>> + Send {
        self.list_chunks(0..u64::MAX).map(|chunk| chunk.range)
    }

    async fn load_extents(&self, chunk: &Chunk) -> Result<Arc<[ChunkExtent]>> {
        if chunk.table.is_none() {
            return Ok([ChunkExtent { range: chunk.range.clone(), content_offset: 0 }].into());
        }
        if let Some((_, extents)) = self.tables.lock().iter().find(|(start, _)| *start == chunk.range.start) {
            return Ok(extents.clone());
        }
        let table = self.archive.read_content(chunk, 0..chunk.get_table_length()).await?;
        let extents: Arc<[_]> = chunk
            .decode_table(&table)
            .ok_or_else(|| create_corruption_error(&chunk.key, "its extent table is out of range"))?
            .into();
        let mut tables = self.tables.lock();
        tables.push_front((chunk.range.start, extents.clone()));
        tables.truncate(MAX_CACHED_TABLE_COUNT);
        Ok(extents)
    }

    /// Returns the first ranges with data in `range`, at most `max_count` (above 0), and the offset up to which
    /// the list is complete.
    pub async fn map_data(&self, range: Range<u64>, max_count: usize) -> Result<(Vec<Range<u64>>, u64)> {
        let mut data_ranges: Vec<Range<u64>> = Vec::new();
        let mut table_count = 0;
        for (chunk_count, chunk) in self.list_chunks(range.clone()).enumerate() {
            table_count += usize::from(chunk.table.is_some());
            if table_count > MAX_MAPPED_TABLE_COUNT || chunk_count == MAX_MAPPED_CHUNK_COUNT {
                return Ok((data_ranges, chunk.range.start));
            }
            let extents = match self.load_extents(&chunk).await {
                // The caller may not need this chunk.
                Err(_) if chunk.range.start > range.start => return Ok((data_ranges, chunk.range.start)),
                result => result?,
            };
            for ChunkExtent { range, .. } in clip_extents(&extents, range.clone()) {
                if let Some(last) = data_ranges.last_mut().filter(|last| last.end == range.start) {
                    last.end = range.end;
                } else if data_ranges.len() == max_count {
                    return Ok((data_ranges, range.start));
                } else {
                    data_ranges.push(range);
                }
            }
        }
        Ok((data_ranges, range.end))
    }

    /// Returns the verified data in `range` by file offset, in ascending order and without the holes.
    pub async fn read_data(&self, range: Range<u64>) -> Result<Vec<(u64, Bytes)>> {
        let chunks: Vec<_> = self.list_chunks(range.clone()).collect();
        let parts = try_join_all(chunks.iter().map(|chunk| self.read_chunk(chunk, range.clone()))).await?;
        Ok(parts.into_iter().flatten().collect())
    }

    async fn read_chunk(&self, chunk: &Chunk, range: Range<u64>) -> Result<Vec<(u64, Bytes)>> {
        let extents: Vec<_> = clip_extents(&self.load_extents(chunk).await?, range).collect();
        let Some(start) = extents.first().map(|extent| extent.content_offset) else { return Ok(Vec::new()) };
        let get_length = |extent: &ChunkExtent| extent.range.end - extent.range.start;
        let end = start + extents.iter().map(get_length).sum::<u64>();
        let mut data = self.archive.read_content(chunk, start..end).await?;
        Ok(extents
            .iter()
            .map(|extent| (extent.range.start, data.split_to(get_length(extent) as usize)))
            .collect())
    }
}
