//! Keeps this mount's writes from committing under a writable page.
//!
//! That page would be stale until the write's reply. A store of its old value would equal its copy and be omitted, and a
//! late write-back would take the write for another client's and discard its stores.

use std::ops::Range;
use std::time::Instant;

use stripefs_client::PageLease;
use stripefs_layout::intersect_ranges;
use stripefs_protocol::timing::{PAGE_LEASE_DURATION, SILENCE_TIMEOUT};
use tokio::time::{timeout, timeout_at};

use super::KernelInode;
use super::page_copies::get_last_serial_number;
use super::pages::Pages;

/// A range, and the start of its write or wait.
pub(super) type TimedRange = (Range<u64>, Instant);

/// Returns the start times of those of `ranges` that overlap `range`.
fn list_start_times(ranges: &[TimedRange], range: &Range<u64>) -> impl Iterator<Item = Instant> {
    ranges.iter().filter(|(other, _)| !intersect_ranges(other, range).is_empty()).map(|(_, time)| *time)
}

impl Pages {
    /// Returns until when a fill of `range` waits for writes. An older write cannot commit, and must not block reads.
    fn find_overwrite_expiry(&self, range: &Range<u64>) -> Option<Instant> {
        let expiry = list_start_times(&self.overwritten_ranges, range).max()? + PAGE_LEASE_DURATION;
        (self.has_writable_mapping() && Instant::now() < expiry).then_some(expiry)
    }

    /// Returns whether a fill of `range` must wait for a write.
    pub(super) fn is_overwriting(&self, range: &Range<u64>) -> bool {
        self.find_overwrite_expiry(range).is_some()
    }
}

/// Keeps a [`TimedRange`] in one of the lists of [`Pages`].
pub(crate) struct ListedTimedRange<'a> {
    inode: &'a KernelInode,
    get_list: fn(&mut Pages) -> &mut Vec<TimedRange>,
    entry: TimedRange,
}

impl Drop for ListedTimedRange<'_> {
    fn drop(&mut self) {
        (self.get_list)(&mut self.inode.pages.lock()).extract_if(.., |entry| *entry == self.entry).next();
        self.inode.state_change.notify_waiters();
    }
}

impl KernelInode {
    fn list_timed_range(
        &self,
        get_list: fn(&mut Pages) -> &mut Vec<TimedRange>,
        range: Range<u64>,
    ) -> ListedTimedRange<'_> {
        let entry = (range, Instant::now());
        get_list(&mut self.pages.lock()).push(entry.clone());
        ListedTimedRange { inode: self, get_list, entry }
    }

    /// Writes back and drops the writable pages of `range`. None is filled until the result is dropped.
    pub(crate) async fn begin_overwrite(&self, range: Range<u64>) -> ListedTimedRange<'_> {
        // Later reservations do not count, so that they do not starve the write.
        let last_time = list_start_times(&self.pages.lock().reserved_ranges, &range).max();
        if let Some(last_time) = last_time {
            let is_free =
                |pages: &Pages| list_start_times(&pages.reserved_ranges, &range).all(|time| last_time < time);
            // Boxed to keep the future of a write small.
            Box::pin(self.run_unless_queue_is_full(timeout(SILENCE_TIMEOUT, self.wait_for_pages(is_free))))
                .await;
        }
        let overwritten_range = self.list_timed_range(|pages| &mut pages.overwritten_ranges, range.clone());
        let page_range = range.start - range.start % rustix::param::page_size() as u64..range.end;
        let (may_have_page, serial_number) = {
            let pages = self.pages.lock();
            let may_have_page = pages.has_writable_mapping()
                && (pages.copies.may_have_page(page_range.clone())
                    || pages.locked_ranges.iter().any(|locked| !intersect_ranges(locked, &range).is_empty()));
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
        let expiry = self.pages.lock().find_overwrite_expiry(range);
        let Some(expiry) = expiry else { return true };
        let _reserved_range = self.list_timed_range(|pages| &mut pages.reserved_ranges, range.clone());
        let _parked_range = self.park_range(range.clone());
        let end = self.wait_for_pages(|pages| !pages.is_overwriting(range));
        tokio::select! {
            biased;
            result = timeout_at(expiry.into(), end) => result.is_ok(),
            () = lease.wait_for_blocked_recall() => false,
        }
    }
}
