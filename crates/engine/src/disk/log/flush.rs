//! Makes written batches durable.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::segment_file::SegmentFile;
use super::writer::WrittenBatch;
use crate::disk::Engine;

impl Engine {
    /// Must not run concurrently with itself.
    pub fn flush_segments(&self, files: &[Arc<SegmentFile>], has_new_file: bool) -> io::Result<()> {
        // All data goes first, so that the first flush and its commit of the file system's journal cover all files.
        files.iter().try_for_each(|file| file.write_buffered_data())?;
        files.iter().filter(|_| files.len() > 1).try_for_each(|file| file.write_back_pages())?;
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
        if !self.journal_batches(batches, counter)? {
            self.destager.add_batches(batches, 0);
            self.destage_batches(counter)?;
        }
        self.publish_durable_counter(counter);
        Ok(())
    }
}
