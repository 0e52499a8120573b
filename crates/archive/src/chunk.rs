//! A chunk's content: an extent table if it has holes, and then its data without the holes.

use std::ops::Range;

use bytes::Bytes;
use stripefs_protocol::archive::{ArchiveCopy, ExtentTable};
use stripefs_protocol::compute_checksum;

pub const MAX_CHUNK_SIZE: u32 = 64 << 20;
const TABLE_ENTRY_SIZE: usize = 2 * size_of::<u32>();

/// Returns the file offsets that chunk `index` covers. The range is empty past the end of the file.
pub fn get_chunk_range(copy: ArchiveCopy, index: u64) -> Range<u64> {
    let get_start = |index: u64| index.saturating_mul(copy.chunk_size.into()).min(copy.size);
    get_start(index)..get_start(index.saturating_add(1))
}

/// One chunk that has data.
#[derive(Clone, Debug)]
pub struct Chunk {
    pub key: String,
    /// File offsets.
    pub range: Range<u64>,
    pub table: Option<ExtentTable>,
}

/// A range of the file that has data, and where that starts in the chunk's content.
#[derive(Clone, Debug)]
pub struct ChunkExtent {
    pub range: Range<u64>,
    pub content_offset: u64,
}

impl Chunk {
    /// The name includes the table's checksum. Two uploads of one copy's chunk then never write different
    /// bytes to one key, even if their sources reported different holes, so a delayed one is harmless.
    pub fn new(directory: &str, copy: ArchiveCopy, index: u64, table: Option<ExtentTable>) -> Self {
        let suffix = table.map_or_else(String::new, |table| format!(".{:08x}", table.checksum));
        Self { key: format!("{directory}/{index}{suffix}"), range: get_chunk_range(copy, index), table }
    }

    pub fn get_table_length(&self) -> u64 {
        self.table.map_or(0, |table| u64::from(table.extent_count) * TABLE_ENTRY_SIZE as u64)
    }

    pub fn get_content_length(&self) -> u64 {
        self.get_table_length()
            + self.table.map_or(self.range.end - self.range.start, |table| table.data_length.into())
    }

    /// Returns `None` unless `table` lists ascending extents within the chunk that add up to its data.
    pub fn decode_table(&self, table: &[u8]) -> Option<Vec<ChunkExtent>> {
        let (mut previous_end, mut content_offset) = (self.range.start, self.get_table_length());
        let mut extents = Vec::new();
        for entry in table.as_chunks::<4>().0.as_chunks::<2>().0 {
            let [offset, length] = entry.map(|field| u64::from(u32::from_le_bytes(field)));
            let range = self.range.start + offset..self.range.start + offset + length;
            if range.is_empty() || range.start < std::mem::replace(&mut previous_end, range.end) {
                return None;
            }
            extents.push(ChunkExtent { range, content_offset });
            content_offset += length;
        }
        (previous_end <= self.range.end && content_offset == self.get_content_length()).then_some(extents)
    }
}

/// Returns the content of the chunk at `range`. `parts` are its data by file offset: ascending, not empty and
/// without overlap.
pub fn encode_content(range: &Range<u64>, parts: &[(u64, Bytes)]) -> (Option<ExtentTable>, Vec<u8>) {
    let mut extents: Vec<[u32; 2]> = Vec::new();
    for (offset, data) in parts {
        let (offset, length) = ((offset - range.start) as u32, data.len() as u32);
        match extents.last_mut() {
            Some([last_offset, last_length]) if *last_offset + *last_length == offset => {
                *last_length += length
            }
            _ => extents.push([offset, length]),
        }
    }
    let data_length: u32 = extents.iter().map(|[_, length]| length).sum();
    let mut content = Vec::with_capacity(extents.len() * TABLE_ENTRY_SIZE + data_length as usize);
    let table = (u64::from(data_length) < range.end - range.start).then(|| {
        content.extend(extents.as_flattened().iter().flat_map(|field| field.to_le_bytes()));
        ExtentTable { extent_count: extents.len() as u32, data_length, checksum: compute_checksum(&content) }
    });
    parts.iter().for_each(|(_, data)| content.extend_from_slice(data));
    (table, content)
}
