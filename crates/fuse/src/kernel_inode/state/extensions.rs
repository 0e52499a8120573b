//! The sizes that this mount's writes, allocations and copies give the kernel.
//!
//! A caller raises the size to its end once for each call, at any time after its last reply, and not at all after an
//! error. So such a reply only widens the bounds, and the mount raises the size itself before it.

use std::time::Instant;

use super::{Bounds, CacheState, INFLATED_SIZE, SizeCheck, Step, Version};

/// Stands for all calls with a reply since the inode lock was last held exclusively by another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct UnappliedExtension {
    /// The highest end.
    end: u64,
    /// The thread of all those calls, or 0.
    thread_id: u32,
    /// A refresh has lowered the size below `end`, and must be repeated after the evidence.
    is_overtaken: bool,
    pub(super) is_unconfirmable: bool,
}

impl UnappliedExtension {
    pub(super) fn is_of_thread(&self, thread_id: u32) -> bool {
        thread_id != 0 && self.thread_id == thread_id
    }
}

/// A notification that raises the size before a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct EarlyRaise {
    /// The lowest size that the kernel may have had before.
    pub(crate) old_size: u64,
    pub(crate) size: u64,
    check: SizeCheck,
    /// The version from before the change.
    start_version: Version,
}

impl CacheState {
    /// Follows the commit of a change that ends at `size`. Returns `None` if the kernel has that size.
    pub(crate) fn begin_early_raise(&mut self, size: u64, start_version: Version) -> Option<EarlyRaise> {
        if let Some(update) = &mut self.update {
            update.local_end = update.local_end.max(size);
        }
        let is_inflated = self.is_inflated && self.update.is_none();
        if size == 0 || is_inflated || self.get_min_size() >= Some(size) {
            return None;
        }
        Some(self.create_early_raise(self.size.min, size, start_version))
    }

    /// Precedes the reply to a truncate or a page read that finds `old_size` in the kernel.
    pub(crate) fn begin_truncate_raise(&mut self, old_size: u64, size: u64) -> EarlyRaise {
        self.create_early_raise(old_size, size, self.requested_version)
    }

    fn create_early_raise(&mut self, old_size: u64, size: u64, start_version: Version) -> EarlyRaise {
        self.widen_max_size(size);
        EarlyRaise { old_size, size, check: self.begin_size_check(size), start_version }
    }

    /// Returns whether a reply since the start of `raise` may have lowered the size again.
    pub(crate) fn is_raise_undone(&self, raise: EarlyRaise) -> bool {
        self.get_size_limit(raise.check) < raise.size
    }

    /// `has_succeeded` means that the notification has returned, or that `statx` has shown its size.
    pub(crate) fn end_early_raise(&mut self, raise: EarlyRaise, has_succeeded: bool) {
        let min_size = self.end_size_check(raise.check, if has_succeeded { raise.size } else { 0 });
        self.size.min = self.size.min.max(min_size);
        if self.may_get_forced_size() || self.update.is_some_and(|update| update.local_end < raise.size) {
            self.record_overtaken_step(raise.size);
        } else if min_size < raise.size || raise.start_version != self.requested_version {
            // Another mount's truncate may have followed the change.
            self.request_update();
        }
    }

    /// Precedes a reply after which the thread may raise the size to `end`.
    pub(super) fn record_extension(&mut self, end: u64, thread_id: u32) {
        self.record_unapplied_end(end, thread_id);
        if self.is_inflated {
            self.size = Bounds { min: self.size.min.max(end), max: self.size.max.max(end) };
        } else if end > self.size.min {
            self.excess_count += 1;
            self.widen_max_size(end);
            self.request_update();
        }
    }

    /// Precedes the reply to a change at an inflated offset, which raises the size past the inflated one.
    pub(crate) fn record_inflated_extension(&mut self, thread_id: u32) {
        self.record_unapplied_end(INFLATED_SIZE, thread_id);
        self.record_unknown_size();
    }

    fn record_unapplied_end(&mut self, end: u64, thread_id: u32) {
        let first = UnappliedExtension { end, thread_id, is_overtaken: false, is_unconfirmable: false };
        let extension = self.unapplied_extension.get_or_insert(first);
        extension.end = extension.end.max(end);
        if extension.thread_id != thread_id {
            extension.thread_id = 0;
        }
    }

    /// Records a write at `offset` whose caller holds the inode lock exclusively. It may continue the latest call.
    pub(super) fn record_exclusive_write(&mut self, offset: u64, thread_id: u32) {
        // That size stands for every end past it.
        let offset = offset.min(INFLATED_SIZE);
        let may_continue_call = self.unapplied_extension.is_some_and(|extension| extension.end == offset);
        self.record_applied_reply();
        self.record_applied_extension();
        if may_continue_call {
            self.record_unapplied_end(offset, thread_id);
        }
    }

    pub(super) fn record_applied_extension(&mut self) {
        let Some(UnappliedExtension { end, is_overtaken, .. }) = self.unapplied_extension.take() else {
            return;
        };
        // A call of a running refresh may have read the size before that caller has raised it.
        let has_calls = self.is_refreshing() && self.update.is_some_and(|update| update.has_calls);
        if !is_overtaken && (!has_calls || end <= self.size.min) {
            return;
        }
        if end < INFLATED_SIZE {
            self.widen_max_size(end);
            self.repair_size();
        } else {
            self.record_unknown_size();
            self.repair_version = self.requested_version;
        }
    }

    pub(super) fn get_unapplied_end(&self) -> u64 {
        self.unapplied_extension.map_or(0, |extension| extension.end)
    }

    /// Returns the size that the kernel may yet get from an extension, although a refresh has not waited for it.
    pub(crate) fn get_overtaken_extension_end(&self) -> u64 {
        self.unapplied_extension
            .filter(|extension| extension.is_overtaken)
            .map_or(0, |extension| extension.end)
    }

    /// Returns a wait if an extension could undo a refresh to `size`. Its caller may be waiting for a page read that
    /// waits for that refresh, so from `deadline` on only the acknowledgement waits.
    pub(super) fn wait_for_extension(&mut self, size: u64, deadline: Instant, now: Instant) -> Option<Step> {
        let extension = self.unapplied_extension.as_mut().filter(|extension| extension.end > size)?;
        self.needs_lock |= !extension.is_unconfirmable;
        extension.is_overtaken |= deadline <= now;
        (!extension.is_overtaken).then_some(Step::Wait(deadline))
    }

    /// Follows a refresh to `size`.
    pub(super) fn mark_overtaken_extension(&mut self, size: u64) {
        if let Some(extension) = self.unapplied_extension.as_mut().filter(|extension| extension.end > size) {
            extension.is_overtaken = true;
            self.needs_lock |= !extension.is_unconfirmable;
        }
    }

    /// Returns whether the recall that has requested `version` may be acknowledged.
    ///
    /// An overtaken extension would show the zeros in the last page as content. But acknowledgements are cumulative,
    /// and the lock call waits for a running write, which may be waiting for the mount that sends the recall.
    pub(crate) fn can_acknowledge(&self, version: Version) -> bool {
        let awaits_extension = (self.has_readable_handles() || self.has_pages())
            && self.writes.is_empty()
            && self
                .unapplied_extension
                .is_some_and(|extension| extension.is_overtaken && !extension.is_unconfirmable);
        !self.has_handles() || self.is_acknowledged(version.max(self.repair_version)) && !awaits_extension
    }
}
