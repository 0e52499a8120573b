//! Makes written batches durable.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::batch::write_watermark;
use super::segment_file::SegmentFile;
use super::writer::WrittenBatch;
use crate::disk::Engine;

impl Engine {
    /// Must not run concurrently with itself.
    pub fn flush_segments(&self, files: &[Arc<SegmentFile>], has_new_file: bool) -> io::Result<()> {
        // All data goes first, so that the first flush and its commit of the file system's journal cover all files.
        files.iter().try_for_each(|file| file.write_buffered_data())?;
        files.iter().try_for_each(|file| file.flush_data())?;
        if has_new_file { self.directory.flush_names() } else { Ok(()) }
    }

    fn publish_durable_counter(&self, counter: u64) {
        if let Some(observe_flush) = self.flush_observer.get() {
            observe_flush(counter);
        }
        self.durable_counter.store(counter, Ordering::Release);
    }

    pub fn flush_batches(&self, batches: &[&WrittenBatch]) -> io::Result<()> {
        let Some(counter) = batches.last().map(|last| last.batch.header.counter) else { return Ok(()) };
        let mut files: Vec<_> = batches.iter().map(|batch| batch.file.clone()).collect();
        files.dedup_by(|left, right| Arc::ptr_eq(left, right));
        self.flush_segments(&files, batches.iter().any(|batch| batch.is_file_new))?;
        self.publish_durable_counter(counter);
        write_watermark(&*self.watermark, self.nonce, counter)
    }
}
