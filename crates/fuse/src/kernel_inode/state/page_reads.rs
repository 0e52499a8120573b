//! Decides whether a page read may end the file.

use std::ops::Range;
use std::time::Instant;

use super::{CacheState, EarlyRaise, LOCK_TIMEOUT, PARK_TIMEOUT, ReplyKind};

/// Why a parked read continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Release {
    /// An update has ended.
    CurrentSize,
    /// No update has ended, but the kernel had `cached_size`, which the file had reached afterwards.
    SizeWithinFile { cached_size: u64, excess_count: u64 },
    /// A call that keeps the kernel's size too large may be waiting for the read's page.
    BlockedCaller,
}

impl Release {
    /// Returns whether a read may have its reply although the size may be too large. `end` is `None` unless it is short.
    pub(crate) fn covers_read(self, end: Option<u64>, current_excess_count: u64) -> bool {
        matches!(self, Self::SizeWithinFile { cached_size, excess_count }
            if excess_count == current_excess_count && end.is_none_or(|end| cached_size <= end))
    }
}

/// What a parked read has found, in the reverse order of the fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct SizeMeasurement {
    pub(crate) file_size: u64,
    /// The kernel's size, unless the mount cannot call itself.
    pub(crate) cached_size: Option<u64>,
    pub(crate) excess_count: u64,
}

/// A size change that has its reply. Its caller drops the changed pages, and waits for those that are locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct AnsweredSizeChange {
    reply_time: Instant,
    /// When the kernel first discarded a refresh, which made the mount request the inode lock.
    refusal_time: Option<Instant>,
}

impl AnsweredSizeChange {
    pub(super) fn record_refusal(&mut self, now: Instant) {
        self.refusal_time.get_or_insert(now);
    }
}

impl CacheState {
    pub(super) fn record_answered_size_change(&mut self, reply_time: Instant) {
        self.answered_size_change = Some(AnsweredSizeChange { reply_time, refusal_time: None });
    }

    pub(crate) fn record_pages(&mut self) {
        self.users.has_pages = true;
    }

    pub(crate) fn begin_page_read(&mut self, now: Instant) {
        self.record_pages();
        self.page_read_times.push(now);
        self.page_read_count += 1;
    }

    /// Returns the number of page reads so far, if their pages serialize concurrent writers and no read is running.
    pub(crate) fn find_idle_page_read_count(&self) -> Option<u64> {
        (self.has_pages() && self.users.has_concurrent_writers && self.page_read_times.is_empty())
            .then_some(self.page_read_count)
    }

    /// Records that the kernel had no page at some time after `read_count` page reads.
    pub(crate) fn record_empty_cache(&mut self, read_count: u64) {
        self.users.has_pages &= self.page_read_count != read_count;
    }

    pub(crate) fn end_page_read(&mut self, start_time: Instant) {
        self.page_read_times.extract_if(.., |time| *time == start_time).next();
    }

    pub(crate) fn may_be_too_large(&self) -> bool {
        self.may_be_inflated() || self.has_deferred_size()
    }

    /// Returns the largest size that the kernel may have or get from a recorded reply. The file has had that size.
    pub(crate) fn get_max_size(&self) -> Option<u64> {
        (!self.may_be_too_large()).then_some(self.size.max)
    }

    /// Returns the range to drop before the size rises to `end`, because the zeros in the last page would become content.
    pub(crate) fn find_exposed_range(&self, end: u64) -> Option<Range<u64>> {
        (self.has_pages() && self.size.min < end).then_some(self.size.min..end)
    }

    /// A result of [`Self::stays_within_file`] is valid until this count changes.
    pub(crate) fn get_excess_count(&self) -> u64 {
        self.excess_count
    }

    /// Returns whether a kernel that had `cached_size` shows no size past `file_size`, which is from a later query.
    pub(crate) fn stays_within_file(&self, cached_size: u64, file_size: u64) -> bool {
        !self.is_inflated
            && cached_size <= file_size
            && self
                .unapplied_reply
                .and_then(|reply| reply.find_pending_size())
                .is_none_or(|size| size <= file_size)
            && self.get_unapplied_end().max(self.get_raised_size()) <= file_size
    }

    /// Returns `None` if a read that has first parked at `park_time` must continue to wait.
    pub(crate) fn find_release(
        &self,
        SizeMeasurement { file_size, cached_size, excess_count }: SizeMeasurement,
        park_time: Instant,
        now: Instant,
    ) -> Option<Release> {
        if let Some(cached_size) = cached_size.filter(|size| self.stays_within_file(*size, file_size)) {
            return Some(Release::SizeWithinFile { cached_size, excess_count });
        }
        (self.find_blocking_size_change()?.max(park_time) + PARK_TIMEOUT <= now)
            .then_some(Release::BlockedCaller)
    }

    /// Returns whether a read whose data ends at `end` must wait for a raise despite `release`. While the size is
    /// unknown, the kernel can lack an extension that has returned, and would omit the stores to it from a write-back.
    pub(crate) fn would_omit_stores(&self, release: Release, end: u64) -> bool {
        matches!(release, Release::SizeWithinFile { cached_size, .. } if cached_size < end)
            && self.users.mappable_count > 0
            && self.may_be_inflated()
            // Those callers wait for the page, and the size cannot rise before their return.
            && !self.may_truncate_pages()
            && !self.has_truncation_before(end)
    }

    /// Returns a raise from a measured `old_size` to `size`, which the file has had since `excess_count`.
    pub(crate) fn begin_measured_raise(
        &mut self,
        old_size: u64,
        size: u64,
        excess_count: u64,
    ) -> Option<EarlyRaise> {
        let can_raise = excess_count == self.excess_count
            && self.get_raised_size() < size
            && !self.is_frozen
            && !self.awaits_marker()
            && !self.may_truncate_pages()
            && !self.has_truncation_before(size);
        can_raise.then(|| {
            // The running refresh must not lower the size again.
            self.update.iter_mut().for_each(|update| update.local_end = update.local_end.max(size));
            self.begin_truncate_raise(old_size, size)
        })
    }

    /// Returns whether a write-back may have the kernel's zeros after `offset`, which a fill has found exposed.
    ///
    /// A program's zeros there would not count either. So a forced reply justifies that only if the size was changed
    /// beside it, and a truncate only until a refresh, which the kernel accepts once its caller has returned.
    pub(crate) fn may_send_zeros_after(&self, offset: u64) -> bool {
        let is_pending = |is_truncate: bool| !is_truncate || self.may_be_inflated();
        self.truncations.iter().any(|(_, size)| *size == offset)
            || self.unapplied_reply.is_some_and(|reply| {
                reply.is_overtaken
                    && matches!(reply.kind, ReplyKind::Forced { is_truncate, .. } if is_pending(is_truncate))
            })
    }

    /// Makes the mount take the inode lock, which proves that the calls with a reply have returned.
    pub(crate) fn request_inode_lock(&mut self) {
        self.needs_lock = true;
    }

    /// Returns whether the kernel has `size` already, so that a reply with it touches no page.
    pub(crate) fn has_applied_size(&self, size: u64) -> bool {
        self.has_size(size) && !self.may_get_forced_size() && self.get_overtaken_extension_end() == 0
    }

    /// Returns since when the kernel has refused a lower size, if a size change that has its reply may be the cause.
    pub(crate) fn find_blocking_size_change(&self) -> Option<Instant> {
        self.answered_size_change?.refusal_time
    }

    /// Such a size change would keep an inflated size in the kernel for as long as the page read waits for the true one.
    pub(super) fn may_size_change_wait_for_page(&self, now: Instant) -> bool {
        let start_time = self.page_read_times.iter().copied().fold(now, Instant::min);
        self.has_pages()
            && self.answered_size_change.is_some_and(|change| {
                change.refusal_time.is_some() || start_time < change.reply_time + LOCK_TIMEOUT
            })
    }
}
