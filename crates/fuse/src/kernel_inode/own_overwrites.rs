//! Keeps this mount's writes from committing under a writable page.
//!
//! That page would be stale until the write's reply. A store of its old value would equal its copy and be omitted, and a
//! late write-back would take the write for another client's and discard its stores.

use std::ops::Range;

use stripefs_client::PageLease;
use stripefs_layout::intersect_ranges;
use stripefs_protocol::timing::PAGE_LEASE_DURATION;

use super::KernelInode;
use super::page_copies::get_last_serial_number;
use super::pages::{ListedRange, Pages};

fn has_overlap(ranges: &[Range<u64>], range: &Range<u64>) -> bool {
    ranges.iter().any(|other| !intersect_ranges(other, range).is_empty())
}

impl Pages {
    /// Returns whether a fill of `range` must wait for a write.
    pub(super) fn is_overwriting(&self, range: &Range<u64>) -> bool {
        self.has_writable_mapping() && has_overlap(&self.overwritten_ranges, range)
    }
}

impl KernelInode {
    /// Writes back and drops the writable pages of `range`. None is filled until the result is dropped.
    pub(crate) async fn begin_overwrite(&self, range: Range<u64>) -> ListedRange<'_> {
        let is_reserved = |pages: &Pages| has_overlap(&pages.reserved_ranges, &range);
        if is_reserved(&self.pages.lock()) {
            // Boxed to keep the future of a write small.
            Box::pin(self.run_unless_queue_is_full(self.wait_for_pages(|pages| !is_reserved(pages)))).await;
        }
        let overwritten_range = self.list_range(|pages| &mut pages.overwritten_ranges, range.clone());
        let page_range = range.start - range.start % rustix::param::page_size() as u64..range.end;
        let (may_have_page, serial_number) = {
            let pages = self.pages.lock();
            let may_have_page = pages.has_writable_mapping()
                && (pages.copies.may_have_page(page_range.clone())
                    || has_overlap(&pages.locked_ranges, &range));
            (may_have_page, get_last_serial_number())
        };
        if may_have_page
            && Box::pin(self.run_unless_queue_is_full(self.invalidate_pages(range))).await.is_some()
        {
            self.pages.lock().copies.record_dropped_pages(page_range, serial_number);
        }
        overwritten_range
    }

    /// Parks a page read until the running writes of `range` have ended. Returns false if one may be blocked.
    pub(super) async fn wait_for_own_overwrites(&self, lease: &PageLease, range: &Range<u64>) -> bool {
        let _reserved_range = self.list_range(|pages| &mut pages.reserved_ranges, range.clone());
        let _parked_range = self.park_range(range.clone());
        let end = self.wait_for_pages(|pages| !pages.is_overwriting(range));
        tokio::select! {
            biased;
            result = tokio::time::timeout(PAGE_LEASE_DURATION, end) => result.is_ok(),
            () = lease.wait_for_blocked_recall() => false,
        }
    }
}
