//! Raises the kernel's size before the reply to an extending truncate.
//!
//! A truncate that finds a smaller size zeroes the old last page after it, at an unknown time after the reply. A
//! write-back would not tell those zeros from a program's. With an unchanged size the kernel zeroes and drops nothing,
//! so the mount drops that page itself.

use std::ops::Range;
use std::sync::Arc;

use stripefs_client::Bytes;

use super::KernelInode;
use super::state::LOCK_TIMEOUT;

#[derive(Default)]
pub(super) struct TruncateGrowth {
    /// No read may fill a page meanwhile.
    is_raising: bool,
    /// The running invalidations of old last pages. Recalls of the size wait for them.
    invalidation_count: usize,
    /// The old sizes, with the bytes after them in pages that have not been filled since. A write-back that began
    /// before the raise has zeroed those. Their writer still waits for the page's invalidation.
    exposed_bytes: Vec<(u64, Bytes)>,
}

impl TruncateGrowth {
    pub(super) fn record_fill(&mut self, range: &Range<u64>) {
        self.exposed_bytes.retain(|(offset, _)| !range.contains(offset));
    }

    /// Returns the `data` of a write-back at `offset` with the exposed bytes in place of zeros.
    pub(super) fn restore_exposed_bytes(&self, offset: u64, mut data: Bytes) -> Bytes {
        for (old_size, original) in &self.exposed_bytes {
            let Some(start) = old_size.checked_sub(offset).filter(|start| *start < data.len() as u64) else {
                continue;
            };
            let mut restored = data.to_vec();
            let pairs = restored[start as usize..].iter_mut().zip(original);
            pairs.filter(|(byte, _)| **byte == 0).for_each(|(byte, original)| *byte = *original);
            data = restored.into();
        }
        data
    }
}

impl KernelInode {
    /// Follows the record of a truncate's reply with `size`. The kernel has `old_size`.
    pub(super) async fn raise_for_truncate(self: Arc<Self>, old_size: u64, size: u64) {
        self.pages.lock().truncate_growth.is_raising = true;
        // The notification sets the size, and may then wait for a page until after the reply.
        let mut notification = Box::pin(self.send_size(size));
        let has_ended = tokio::select! {
            biased;
            _ = &mut notification => true,
            () = async {
                tokio::time::sleep(super::growth::SIZE_POLL_INTERVAL).await;
                self.wait_for_cached_size(size).await
            } => false,
        };
        if !has_ended {
            self.detach_raise(size, notification);
        }
        let cached_size = self.query_cached_size().await;
        let may_have_dirty_pages = self.change_state(|state| {
            state.record_size_before_forced_reply(cached_size.or(Some(old_size)));
            let mut pages = self.pages.lock();
            let original = pages.copies.read_page_end(old_size);
            let growth = &mut pages.truncate_growth;
            growth.exposed_bytes.extend((!original.is_empty()).then_some((old_size, original)));
            (growth.is_raising, growth.invalidation_count) = (false, growth.invalidation_count + 1);
            pages.may_have_dirty_pages()
        });
        self.state_change.notify_waiters();
        let invalidation = tokio::spawn(async move {
            self.invalidate_pages(old_size..u64::MAX).await;
            self.pages.lock().truncate_growth.invalidation_count -= 1;
            self.state_change.notify_waiters();
        });
        // The kernel sends no write-back before the reply.
        if !may_have_dirty_pages {
            _ = tokio::time::timeout(LOCK_TIMEOUT, invalidation).await;
        }
    }

    /// Precedes the reply to a page read. Returns whether it has waited.
    pub(super) async fn wait_for_truncate_raise(&self) -> bool {
        let is_raising = self.pages.lock().truncate_growth.is_raising;
        if is_raising {
            self.wait_for_pages(|pages| !pages.truncate_growth.is_raising).await;
        }
        is_raising
    }

    /// Precedes the acknowledgement of a new size, which would expose the zeros of an old last page.
    pub(super) async fn wait_for_truncate_invalidations(&self) {
        self.wait_for_pages(|pages| pages.truncate_growth.invalidation_count == 0).await;
    }
}
