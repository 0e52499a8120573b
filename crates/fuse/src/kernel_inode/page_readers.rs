//! Tracks the handles that read pages, and delays their reads until the kernel has the extensions of an outage.

use std::sync::Arc;

use stripefs_client::Bytes;
use tokio::time::timeout;

use super::invalidation::LOCKED_PAGE_TIMEOUT;
use super::{KernelInode, Result};
use crate::handles::OpenFile;
use crate::inspection::Thread;

impl KernelInode {
    /// Answers a page read. The kernel would drop a store after its size, so it first gets the size of a lost lease.
    pub(crate) async fn answer_page_read(
        self: &Arc<Self>,
        caller: Thread,
        handle: &Arc<OpenFile>,
        offset: u64,
        length: usize,
    ) -> Result<Bytes> {
        self.add_page_reader(handle);
        loop {
            let data = self.read_pages(caller, handle, offset, length).await?;
            let (range, end) = (offset..offset.saturating_add(length as u64), offset + data.len() as u64);
            if !self.state.lock().may_lack_extension(end) {
                return Ok(data);
            }
            let _ranges = (self.lock_range(range.clone()), self.park_range(range));
            loop {
                let update = self.wait_until(|state| !state.may_lack_extension(end));
                if let Ok(result) = timeout(LOCKED_PAGE_TIMEOUT, update).await {
                    break result?;
                }
                // A mount that cannot call itself assumes that a running raise has set the size by now.
                let cached_size = self.query_cached_size().await.unwrap_or(u64::MAX);
                self.change_state(|state| state.record_cached_size(cached_size));
            }
        }
    }

    fn add_page_reader(&self, handle: &Arc<OpenFile>) {
        let mut readers = self.page_readers.lock();
        if readers.iter().all(|reader| reader.as_ptr() != Arc::as_ptr(handle)) {
            readers.push(Arc::downgrade(handle));
        }
    }

    /// Leaves an open handle for `last_page`, if another one has read pages.
    pub(crate) fn remove_page_reader(&self, handle: &Arc<OpenFile>) {
        let mut readers = self.page_readers.lock();
        readers.retain(|reader| reader.as_ptr() != Arc::as_ptr(handle));
        self.pages.lock().last_reader = readers.last().cloned().unwrap_or_default();
    }
}
