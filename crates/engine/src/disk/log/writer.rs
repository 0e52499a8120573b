//! Encodes batches and appends them to the head segment.

use std::io::{self, IoSlice};
use std::sync::Arc;

use stripefs_protocol::compute_checksum;

use super::batch::{BATCH_ALIGNMENT, Batch, BatchHeader, HEADER_BYTES, Operations};
use super::blob::{BlobData, compute_blob_size};
use super::segments::LogPosition;
use crate::disk::Engine;
use crate::disk::files::File;

static PADDING: [u8; BATCH_ALIGNMENT as usize] = [0; BATCH_ALIGNMENT as usize];

struct HeadSegment {
    file: Arc<dyn File>,
    end: LogPosition,
    /// The part of the file that earlier batches have reported as allocated.
    allocated_bytes: u64,
    file_length: u64,
}

pub struct WrittenBatch {
    pub batch: Batch,
    pub file: Arc<dyn File>,
    /// The directory must be flushed together with `file`.
    pub is_file_new: bool,
}

pub struct LogWriter {
    /// Chosen at random each time that the store is opened.
    nonce: u64,
    counter: u64,
    head: Option<HeadSegment>,
}

impl LogWriter {
    pub fn new(nonce: u64, counter: u64) -> Self {
        Self { nonce, counter, head: None }
    }

    /// Makes the next batch start a new segment.
    pub fn seal_segment(&mut self) {
        self.head = None;
    }

    pub fn write_batch(
        &mut self,
        engine: &Engine,
        operations: Operations<BlobData>,
    ) -> io::Result<WrittenBatch> {
        let mut is_file_new = false;
        let head = match self.head.take().filter(|head| head.end.offset < engine.limits.segment_bytes) {
            Some(head) => head,
            None => {
                let (segment, file, is_recycled) = engine.pool.open_next_segment()?;
                is_file_new = !is_recycled;
                let file_length = file.get_length()?;
                engine.space.lock().pool_bytes -= file_length as i64;
                HeadSegment { file, end: LogPosition { segment, offset: 0 }, allocated_bytes: 0, file_length }
            }
        };
        let head = self.head.insert(head);

        let mut contents = Vec::new();
        let mut extract_data = |data: BlobData| {
            let length = data.bytes.len() as u64;
            contents.push(data);
            length
        };
        let operations: Operations<u64> = operations
            .into_iter()
            .map(|(replica, operation)| (replica, operation.map_data(&mut extract_data)))
            .collect();
        let encoded_operations = postcard::to_stdvec(&operations).map_err(io::Error::other)?;
        let blob_bytes: u64 = contents.iter().map(|data| compute_blob_size(data.bytes.len() as u64)).sum();
        let unpadded_length = (HEADER_BYTES + encoded_operations.len()) as u64 + blob_bytes;
        let length = unpadded_length.next_multiple_of(BATCH_ALIGNMENT);
        let file_length = head.file_length.max(head.end.offset + length);

        self.counter += 1;
        let header = BatchHeader {
            counter: self.counter,
            durable_counter: engine.get_durable_counter(),
            length,
            allocated_bytes: file_length - head.allocated_bytes,
            operations_length: encoded_operations.len() as u64,
            operations_checksum: compute_checksum(&encoded_operations),
        };
        let (batch, blobs) = Batch::locate_blobs(header, self.nonce, head.end, operations);
        let encoded_header = header.encode(self.nonce, head.end);
        let tables: Vec<_> =
            contents.iter().zip(blobs).map(|(data, blob)| data.encode_checksums(blob.tag)).collect();
        let mut slices = vec![IoSlice::new(&encoded_header), IoSlice::new(&encoded_operations)];
        for (table, data) in tables.iter().zip(&contents) {
            slices.extend([IoSlice::new(table), IoSlice::new(&data.bytes)]);
        }
        slices.push(IoSlice::new(&PADDING[..(length - unpadded_length) as usize]));
        head.file.write_slices(head.end.offset, &mut slices)?;

        engine.page_cache.record_transfer(head.end.segment, length);
        engine.space.lock().record_allocation(header.allocated_bytes, file_length - head.file_length);
        (head.end, head.allocated_bytes, head.file_length) = (batch.get_end(), file_length, file_length);
        Ok(WrittenBatch { batch, file: head.file.clone(), is_file_new })
    }
}
