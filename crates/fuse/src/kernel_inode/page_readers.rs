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
    pub(crate) fn remove_page_reader(self: &Arc<Self>, handle: &Arc<OpenFile>) {
        let mut readers = self.page_readers.lock();
        let Some(index) = readers.iter().position(|reader| reader.as_ptr() == Arc::as_ptr(handle)) else {
            return;
        };
        readers.remove(index);
        self.pages.lock().last_reader = readers.last().cloned().unwrap_or_default();
        if readers.is_empty()
            && let Some(read_count) = self.state.lock().find_idle_page_read_count()
        {
            tokio::spawn(self.clone().drop_unused_pages(read_count));
        }
    }

    /// Lets the size be inflated again. An invalidation would also drop pages that another handle has mapped and pinned.
    async fn drop_unused_pages(self: Arc<Self>, read_count: u64) {
        let Ok(call) = self.build_passive_call().await else { return };
        if matches!(self.context.connection.drop_unused_pages(call).await, Ok(0))
            && !self.has_deferred_pages()
        {
            self.change_state(|state| state.record_empty_cache(read_count));
        }
    }
}
