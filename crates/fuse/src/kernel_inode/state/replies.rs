//! The latest reply under the exclusive inode lock, until there is evidence that its caller has applied it.
//!
//! The caller's thread changes the kernel's size and pages when it wakes, which can take any time. The evidence is:
//!
//! - A later request under the exclusive inode lock, such as the mount's own lock call.
//! - A write with a higher request ID, because the kernel assigns that ID under the inode lock.
//! - A later `GETATTR` or `FLUSH` of the same thread, the last release, or the inode's eviction.
//! - For the size alone, the reply's [marker](Call::get_marker) in the kernel's attributes. The lock call can wait
//!   behind a caller that waits for an update, so an update needs no more than that.

use std::ops::Range;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use stripefs_client::FileId;
use stripefs_handover::{Persistent, RecordKind};
use stripefs_layout::intersect_ranges;
use stripefs_protocol::timing::PAGE_LEASE_DURATION;

use super::{Bounds, CacheState, Permissions, Step, Version};

/// Most callers have given other evidence by then.
const MARKER_CHECK_DELAY: Duration = Duration::from_millis(2);
const NANOSECOND_COUNT: u64 = 1_000_000_000;
/// It is coprime to [`NANOSECOND_COUNT`], and keeps the markers away from the round times that programs set.
const MARKER_FACTOR: u64 = 387_420_489;

/// A request and its thread, whose ID is 0 outside the mount's PID namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Call {
    pub(crate) request_id: u64,
    pub(crate) thread_id: u32,
}

impl Call {
    /// Returns the nanoseconds of the access time in a forced reply. The kernel sets that time together with the size.
    /// No `stat` reports it, because each sends a request.
    pub(crate) fn get_marker(self) -> u32 {
        (self.request_id % NANOSECOND_COUNT * MARKER_FACTOR % NANOSECOND_COUNT) as u32
    }

    pub(super) fn is_thread(self, thread_id: u32) -> bool {
        thread_id != 0 && self.thread_id == thread_id
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum ReplyKind {
    /// The caller has yet to read the size.
    Seek,
    /// Any reply of the previous worker.
    Unknown,
    /// The caller discards the pages that it has touched, even if they are dirty.
    Copy,
    /// The caller zeroes this range in the cached pages.
    Punch { start: u64, end: u64 },
    /// The caller sets `size`. If that `changes_size`, it then zeroes and discards the pages after it.
    Forced { size: u64, is_truncate: bool, changes_size: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct UnappliedReply {
    pub(super) kind: ReplyKind,
    call: Call,
    /// The version that the size of a forced reply covers.
    version: Version,
    time: Instant,
    /// The kernel has shown the marker, so only the steps on pages remain.
    pub(super) is_size_applied: bool,
    /// Something else may have changed the size before or after it, so an update must follow the evidence.
    pub(super) is_overtaken: bool,
    /// The mount cannot call itself, so nothing waits for the evidence.
    is_unconfirmable: bool,
    /// Another reply may have replaced the marker, or the previous worker may not have sent this one.
    pub(super) may_lack_marker: bool,
    /// The thread was runnable at the latest check, and so may not have run since the reply.
    is_caller_runnable: bool,
    /// A read has filled a page that the caller may yet change.
    has_fill: bool,
}

impl UnappliedReply {
    /// Returns the size that the kernel has yet to get from this reply.
    pub(super) fn find_pending_size(&self) -> Option<u64> {
        match self.kind {
            ReplyKind::Forced { size, .. } if !self.is_size_applied => Some(size),
            _ => None,
        }
    }

    /// Returns the bytes that the caller may zero in a page that stays cached.
    fn find_zeroed_range(&self) -> Option<Range<u64>> {
        match self.kind {
            ReplyKind::Punch { start, end } => Some(start..end),
            ReplyKind::Forced { size, changes_size: true, .. } => Some(size..size + 1),
            _ => None,
        }
    }
}

/// It is persistent because a caller outlives the worker that has answered it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ReplyRecord {
    pub(crate) file: FileId,
    kind: ReplyKind,
    call: Call,
    is_size_applied: bool,
}

impl Persistent for ReplyRecord {
    const KIND: RecordKind = RecordKind::UnappliedReply;
}

/// What the mount must do with the data of a page read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct FillCondition {
    /// Send zeros in this range, so that those of a punch differ from no copy.
    pub(crate) zeroed_range: Option<Range<u64>>,
    /// The kernel may zero the rest of a page from each of these offsets, and such zeros are no stores.
    pub(crate) exposed_offsets: Vec<u64>,
}

/// Returns the step that waits for the marker of a reply from `reply_time`.
pub(super) fn choose_confirmation_step(reply_time: Instant, now: Instant) -> Step {
    let check_time = reply_time + MARKER_CHECK_DELAY;
    if now < check_time { Step::Wait(check_time) } else { Step::Confirm }
}

fn has_overlap(first: &Range<u64>, second: &Range<u64>) -> bool {
    !intersect_ranges(first, second).is_empty()
}

impl CacheState {
    /// Precedes a reply whose caller holds the inode lock exclusively.
    pub(crate) fn record_reply(&mut self, kind: ReplyKind, call: Call, now: Instant) {
        self.unapplied_reply = Some(UnappliedReply {
            kind,
            call,
            version: Version::default(),
            time: now,
            is_size_applied: false,
            is_overtaken: false,
            is_unconfirmable: false,
            may_lack_marker: false,
            is_caller_runnable: true,
            has_fill: false,
        });
    }

    /// `version` is the one from before the query of the attributes.
    pub(crate) fn record_forced_reply(
        &mut self,
        (size, permissions): (u64, Permissions),
        version: Version,
        call: Call,
        now: Instant,
    ) {
        // This reply replaces the creation's marker.
        self.abandon_creation();
        let kind =
            ReplyKind::Forced { size, is_truncate: self.has_truncate(), changes_size: !self.has_size(size) };
        (self.permissions, self.has_unrecorded_change) = (Some(permissions), false);
        self.record_sent_size(size);
        self.widen_size(size);
        self.record_reply(kind, call, now);
        self.unapplied_reply.iter_mut().for_each(|reply| reply.version = version);
    }

    /// Returns what the next worker must find.
    pub(crate) fn get_reply_record(&self, file: FileId) -> Option<ReplyRecord> {
        let UnappliedReply { kind, call, is_size_applied, .. } = self.get_awaited_reply()?;
        (!matches!(kind, ReplyKind::Seek | ReplyKind::Unknown)).then_some(ReplyRecord {
            file,
            kind,
            call,
            is_size_applied,
        })
    }

    /// Must precede [`Self::forget_kernel_state`].
    pub(crate) fn restore_reply(&mut self, record: ReplyRecord, now: Instant) {
        self.record_reply(record.kind, record.call, now);
        if let Some(reply) = &mut self.unapplied_reply {
            reply.may_lack_marker = true;
            (reply.is_size_applied, reply.is_overtaken, reply.has_fill) =
                (record.is_size_applied, true, true);
        }
    }

    pub(super) fn mark_overtaken_reply(&mut self) {
        self.unapplied_reply.iter_mut().for_each(|reply| reply.is_overtaken = true);
        self.creation.iter_mut().for_each(|creation| creation.is_overtaken = true);
    }

    /// Records that the caller of a forced reply may find another size than the one at the time of that reply.
    pub(super) fn record_size_difference(&mut self) {
        if let Some(UnappliedReply {
            kind: ReplyKind::Forced { changes_size, .. },
            is_size_applied: false,
            ..
        }) = &mut self.unapplied_reply
        {
            *changes_size = true;
        }
    }

    fn get_awaited_reply(&self) -> Option<UnappliedReply> {
        self.unapplied_reply.filter(|reply| !reply.is_unconfirmable)
    }

    // Evidence.

    /// Records a request of a thread whose previous call has returned.
    pub(crate) fn record_request(&mut self, thread_id: u32) {
        if self.unapplied_reply.is_some_and(|reply| reply.call.is_thread(thread_id)) {
            self.record_applied_reply();
        }
        if self.unapplied_extension.is_some_and(|extension| extension.is_of_thread(thread_id)) {
            self.record_applied_extension();
        }
        if self.creation.is_some_and(|creation| creation.call.is_thread(thread_id)) {
            self.record_applied_creation();
        }
    }

    /// Records a write. An asynchronous one can arrive after the reply to a request that it has preceded.
    pub(super) fn record_write_request(&mut self, request_id: u64) {
        if self.unapplied_reply.is_some_and(|reply| reply.call.request_id < request_id) {
            self.record_applied_reply();
        }
    }

    /// Records that no caller is between a reply and its return.
    pub(crate) fn record_applied_replies(&mut self) {
        self.record_applied_reply();
        self.record_applied_extension();
    }

    pub(super) fn record_applied_reply(&mut self) {
        let Some(reply) = self.unapplied_reply.take() else { return };
        self.stale_ranges.extend(reply.find_zeroed_range().filter(|_| reply.has_fill));
        if !reply.is_size_applied {
            self.record_applied_size(reply);
        }
    }

    fn record_applied_size(&mut self, reply: UnappliedReply) {
        if reply.is_overtaken {
            reply.find_pending_size().into_iter().for_each(|size| self.widen_size(size));
            self.repair_size();
        } else if let Some(size) = reply.find_pending_size() {
            // A running notification may follow the reply.
            self.size = Bounds { min: size, max: size.max(self.get_raised_size()).max(self.step_raise_size) };
            (self.is_size_unknown, self.is_probe_cached) = (false, false);
            if self.has_lease() || !self.has_handles() {
                self.complete_version(reply.version);
            } else {
                // The size is true now, but only a query takes the lease that keeps it so.
                self.request_update();
            }
        }
    }

    /// Returns false if [`Step::Confirm`] has become obsolete.
    pub(crate) fn awaits_marker(&self) -> bool {
        self.creation.is_some()
            || self.get_awaited_reply().is_some_and(|reply| reply.find_pending_size().is_some())
    }

    /// Precedes each read of the marker. `is_runnable` gets the ID of the thread whose marker may be lost.
    pub(crate) fn check_caller(&mut self, is_runnable: impl FnOnce(u32) -> bool) {
        if let Some(reply) = self.unapplied_reply.as_mut().filter(|reply| reply.may_lack_marker) {
            reply.is_caller_runnable = is_runnable(reply.call.thread_id);
        }
    }

    /// Records the result of [`Step::Confirm`], which is `None` if the mount cannot call itself.
    pub(crate) fn record_marker(&mut self, marker: Option<u32>) {
        match (self.creation, marker) {
            (Some(creation), Some(marker)) if creation.call.get_marker() == marker => {
                self.record_applied_creation()
            }
            (_, None) => self.abandon_creation(),
            _ => {}
        }
        let Some(reply) = self.unapplied_reply.filter(|reply| reply.find_pending_size().is_some()) else {
            return;
        };
        if marker.is_none() {
            self.abandon_reply();
        } else if marker == Some(reply.call.get_marker()) {
            let has_page_steps = reply.is_overtaken || reply.find_zeroed_range().is_some();
            self.unapplied_reply =
                has_page_steps.then_some(UnappliedReply { is_size_applied: true, ..reply });
            self.record_applied_size(reply);
        }
    }

    /// Records that the mount cannot take the inode lock, as if its own file system is read-only or unreachable.
    pub(crate) fn record_failed_lock_call(&mut self) {
        self.can_inflate = false;
        // Old offsets would fail the overwrites of uninspectable callers.
        self.retire_append_offsets();
        self.unapplied_extension.iter_mut().for_each(|extension| extension.is_unconfirmable = true);
        let has_marker = self.has_handles()
            && self.unapplied_reply.is_some_and(|reply| reply.find_pending_size().is_some());
        if !has_marker {
            self.abandon_reply();
        }
    }

    /// Ends the waits for the reply. An update still follows its evidence.
    fn abandon_reply(&mut self) {
        let Some(reply) = &mut self.unapplied_reply else { return };
        reply.is_unconfirmable = true;
        reply.is_overtaken |= reply.find_pending_size().is_some();
        self.stale_ranges.extend(reply.find_zeroed_range().filter(|_| std::mem::take(&mut reply.has_fill)));
    }

    /// Returns the pages that the mount must drop, because a caller may have changed them after their fill.
    pub(crate) fn take_stale_ranges(&mut self) -> Vec<Range<u64>> {
        std::mem::take(&mut self.stale_ranges)
    }

    // The work that conflicts with a reply.

    /// Returns a wait if a forced reply could undo an update.
    pub(super) fn wait_for_forced_size(&mut self, now: Instant) -> Option<Step> {
        // The lock call can wait behind a caller that waits for this update, so nothing else would end that cycle.
        // A thread does not sleep between its reply and the marker.
        let is_marker_lost = |reply: UnappliedReply| {
            reply.may_lack_marker && !reply.is_caller_runnable && reply.time + PAGE_LEASE_DURATION <= now
        };
        if self
            .get_awaited_reply()
            .is_some_and(|reply| reply.find_pending_size().is_some() && is_marker_lost(reply))
        {
            self.abandon_reply();
            self.needs_lock = true;
        }
        let reply = self.get_awaited_reply()?;
        self.needs_lock |= reply.is_overtaken || matches!(reply.kind, ReplyKind::Forced { .. });
        reply.find_pending_size().map(|_| choose_confirmation_step(reply.time, now))
    }

    /// Returns whether a truncate may yet discard the pages after its size. Until it has, the kernel refuses a refresh,
    /// but would accept a raise.
    pub(crate) fn may_truncate_pages(&self) -> bool {
        self.get_awaited_reply().is_some_and(|reply| {
            matches!(reply.kind, ReplyKind::Forced { is_truncate: true, .. })
                && (reply.is_overtaken || reply.find_zeroed_range().is_some())
        })
    }

    /// Returns whether an inflation could make a caller discard the pages after the size of its reply. Except during a
    /// truncate, the kernel would meanwhile accept a larger size, and stores to those pages.
    pub(crate) fn forbids_inflation(&self) -> bool {
        self.creation.is_some()
            || self.get_awaited_reply().is_some_and(|reply| {
                matches!(reply.kind, ReplyKind::Forced { is_truncate: false, .. }) && !reply.is_size_applied
            })
    }

    /// Returns whether a caller may yet read or replace the size, so that it must not be inflated.
    pub(super) fn has_size_user_reply(&self) -> bool {
        self.unapplied_reply
            .is_some_and(|reply| !matches!(reply.kind, ReplyKind::Copy | ReplyKind::Punch { .. }))
    }

    pub(super) fn may_get_forced_size(&self) -> bool {
        let is_forced =
            |reply: UnappliedReply| reply.find_pending_size().is_some() || reply.kind == ReplyKind::Unknown;
        self.creation.is_some() || self.unapplied_reply.is_some_and(is_forced)
    }

    /// Returns whether `lseek(SEEK_END)` has its reply, and may not have read the size yet.
    pub(crate) fn is_seeking(&self) -> bool {
        self.get_awaited_reply().is_some_and(|reply| reply.kind == ReplyKind::Seek)
    }

    /// Returns whether the state must outlive the file's handles.
    pub(crate) fn has_forced_reply(&self) -> bool {
        self.unapplied_reply.is_some_and(|reply| matches!(reply.kind, ReplyKind::Forced { .. }))
    }

    /// Returns whether the first handle must wait. A closed file's replies are not displaced, so they replace the marker.
    pub(crate) fn delays_first_handle(&self) -> bool {
        !self.has_handles() && self.has_forced_reply() && self.get_awaited_reply().is_some()
    }

    /// Returns whether an open must wait after the addition of its handle, because a caller would discard its stores.
    pub(crate) fn delays_open_reply(&self) -> bool {
        let discards_pages = |reply: UnappliedReply| {
            matches!(
                reply.kind,
                ReplyKind::Copy | ReplyKind::Forced { is_truncate: false, changes_size: true, .. }
            )
        };
        self.users.mappable_count > 0 && self.get_awaited_reply().is_some_and(discards_pages)
    }

    /// Returns the range of a punch that has its reply.
    pub(crate) fn find_answered_punch(&self) -> Option<Range<u64>> {
        self.get_awaited_reply()
            .filter(|reply| matches!(reply.kind, ReplyKind::Punch { .. }))?
            .find_zeroed_range()
    }

    /// Returns whether a recall of `ranges` must wait, because a punch could zero the recalled change in a page.
    pub(crate) fn has_answered_punch_in(&self, ranges: &[Range<u64>]) -> bool {
        self.is_punch_in(self.find_answered_punch(), ranges)
    }

    /// The same for a punch without a reply. It may be waiting for the mount that sends the recall.
    pub(crate) fn has_running_punch_in(&self, ranges: &[Range<u64>]) -> bool {
        self.is_punch_in(self.running_punch.clone(), ranges)
    }

    fn is_punch_in(&self, punch: Option<Range<u64>>, ranges: &[Range<u64>]) -> bool {
        self.has_pages() && punch.is_some_and(|punch| ranges.iter().any(|range| has_overlap(range, &punch)))
    }

    /// Follows the addition of a punch as the lock's holder.
    pub(crate) fn begin_punch(&mut self, range: Range<u64>) {
        self.running_punch = Some(range);
    }

    /// Precedes the invalidation of the punched range. No page with other bytes than zeros in it is filled afterwards.
    pub(crate) fn record_punch_reply(&mut self, call: Call, now: Instant) {
        if let Some(Range { start, end }) = self.running_punch.take() {
            self.record_reply(ReplyKind::Punch { start, end }, call, now);
        }
    }

    /// Precedes the reply to a page read whose data covers `range`.
    pub(crate) fn prepare_fill(&mut self, range: Range<u64>) -> FillCondition {
        let sizes = self.truncations.iter().map(|(_, size)| *size);
        let mut condition = FillCondition {
            zeroed_range: None,
            exposed_offsets: sizes.filter(|size| range.contains(size)).collect(),
        };
        let Some(reply) = self.unapplied_reply.as_mut().filter(|reply| !reply.is_unconfirmable) else {
            return condition;
        };
        if let Some(zeroed_range) = reply.find_zeroed_range().filter(|zeroed| has_overlap(zeroed, &range)) {
            (reply.has_fill, self.needs_lock) = (true, true);
            match reply.kind {
                ReplyKind::Punch { .. } => {
                    condition.zeroed_range = Some(intersect_ranges(&zeroed_range, &range))
                }
                _ => condition.exposed_offsets.push(zeroed_range.start),
            }
        }
        condition
    }
}
