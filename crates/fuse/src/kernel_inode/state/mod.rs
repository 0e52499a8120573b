//! What the kernel has cached for one open file, and the next [`Step`] that makes it current. It does no I/O.
//!
//! These facts of `fs/fuse` shape it:
//!
//! - A notification raises the size at once, but only an attribute reply lowers it.
//! - The kernel discards the reply to `GETATTR` or `LOOKUP` if the inode changed during the request, or if a size
//!   change (`truncate`, `fallocate`, `copy_file_range`) is running. `stat` reports the reply even then, except that
//!   Linux 7.3 reports the cached size during a size change.
//! - A reply that changes the size zeroes the last page after that size, once that page is unlocked.
//! - The reply to `SETATTR` or `LINK` is *forced*: it always replaces the size.
//! - An asynchronous write that is within the size at its submission outlives its lock, and never raises the size.
//! - The caller's thread applies a reply when it wakes, and then releases the inode lock. `replies` has the evidence for that.
//!
//! `journal/unapplied-replies.md` has the invariants.

mod append_offsets;
mod extensions;
mod opens;
mod page_reads;
mod replies;
mod size_checks;
mod steps;
mod writes;

use std::ops::Range;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use stripefs_client::Attributes;

use self::append_offsets::AppendOffsets;
pub(crate) use self::append_offsets::AppendRecord;
pub(super) use self::extensions::EarlyRaise;
use self::extensions::UnappliedExtension;
use self::opens::Creation;
use self::page_reads::AnsweredSizeChange;
pub(super) use self::page_reads::{Release, SizeMeasurement};
pub(super) use self::replies::ReplyKind;
use self::replies::UnappliedReply;
pub(crate) use self::replies::{Call, ReplyRecord};
pub(super) use self::size_checks::SizeCheck;
use self::size_checks::SizeChecks;
pub(super) use self::steps::Step;
use self::steps::Update;
use self::writes::Write;
pub(crate) use self::writes::WritePosition;
use super::users::{HandleUse, Users, Writer};

/// Far past the largest file size. `FIONREAD` truncates it to -1, and no program locks bytes near it.
pub(crate) const INFLATED_SIZE: u64 = (0x4aaa << 48) - 1;
/// Bounds each wait that only avoids a retry or a delay, because its event may be waiting for this mount or for another.
pub(super) const LOCK_TIMEOUT: Duration = Duration::from_millis(100);
/// After this time, a size change that has not returned is assumed to wait for this mount.
pub(super) const PARK_TIMEOUT: Duration = Duration::from_millis(500);
/// Bounds the time between a capability probe and its size change. `getcap` probes too.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// Counts the reasons to update the kernel. An update covers those from before its query.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[cfg_attr(not(test), derive(Hash))]
pub(super) struct Version(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Bounds {
    min: u64,
    max: u64,
}

impl Bounds {
    pub(super) fn new(value: u64) -> Self {
        Self { min: value, max: value }
    }

    fn contains(self, value: u64) -> bool {
        (self.min..=self.max).contains(&value)
    }

    pub(super) fn include(self, other: Self) -> Self {
        Self { min: self.min.min(other.min), max: self.max.max(other.max) }
    }
}

/// The attributes that the kernel checks itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Permissions {
    mode: u16,
    uid: u32,
    gid: u32,
    link_count: u32,
}

impl From<&Attributes> for Permissions {
    fn from(&Attributes { mode, uid, gid, link_count, .. }: &Attributes) -> Self {
        Self { mode, uid, gid, link_count }
    }
}

/// A request whose caller holds the inode lock exclusively.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum LockHolder {
    Truncate,
    /// `fallocate` or `copy_file_range`: a size change whose reply cannot lower the size.
    Allocation,
    /// `lseek(SEEK_END)`, `chmod`, `link` and the like, which read or replace the size.
    SizeUser,
    Other,
}

impl LockHolder {
    fn is_size_change(self) -> bool {
        matches!(self, Self::Truncate | Self::Allocation)
    }
}

/// What the mount must do before an attribute reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum ReplyCondition {
    None,
    /// Make the kernel discard the reply, which would replace the inflated size, or zero the bytes of a later write.
    Displace,
    /// The reply reveals a change that the kernel lacks. Wait for this version, and then displace the reply.
    Update(Version),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct CacheState {
    users: Users,
    /// Contains the kernel's size whichever replies it has applied, unless that is inflated or unknown. Only an overtaken
    /// extension can exceed it.
    size: Bounds,
    permissions: Option<Permissions>,
    is_inflated: bool,
    /// The kernel may have computed an offset from an inflated size, at any time since the file was opened.
    pub(super) has_been_inflated: bool,
    can_inflate: bool,
    /// The kernel's size may be anything, until a refresh or a forced reply.
    is_size_unknown: bool,
    needs_refresh: bool,
    append_offsets: AppendOffsets,
    /// The offsets are persistent from the first writable handle to the last.
    has_append_record: bool,
    size_checks: SizeChecks,
    /// Programs have descriptors before the first update, because the previous worker has opened them.
    has_restored_handles: bool,
    /// The version whose query acquires the lease, while other mounts' changes send no recall.
    unleased_version: Option<Version>,
    /// The version of the latest loss of the lease. Until its update, the kernel may lack extensions that have returned.
    lost_version: Version,
    requested_version: Version,
    /// Other mounts need not wait for it, although this mount's size change may delay its update.
    acknowledged_version: Version,
    applied_version: Version,
    /// The version of the latest update that corrects the size after a late reply. Each acknowledgement waits for it.
    repair_version: Version,
    creation: Option<Creation>,
    /// A version that was acknowledged without lowering the kernel's size.
    deferred_version: Version,
    /// Counts the events after which the kernel's size may exceed the file's.
    excess_count: u64,
    /// When an allocation first delayed the refresh that is due.
    allocation_conflict_time: Option<Instant>,
    /// The latest size change, from its reply until it is known to have returned.
    answered_size_change: Option<AnsweredSizeChange>,
    /// When each page read began that awaits its reply.
    page_read_times: Vec<Instant>,
    page_read_count: u64,
    update: Option<Update>,
    /// The size of the running [`Step::Raise`], or 0. It can outlast its update.
    step_raise_size: u64,
    /// When the running query had its lease.
    query_start_time: Option<Instant>,
    /// The total duration of the latest consecutive slow queries.
    slow_query_duration: Duration,
    /// The size of a refresh that waits for a page read, while the kernel has at least that size.
    pub(super) blocked_refresh_size: Option<u64>,
    /// No step begins until `update_queue` clears this.
    pub(super) is_update_queued: bool,
    writes: Vec<(u64, Write)>,
    write_count: u64,
    lock_holders: Vec<LockHolder>,
    /// The lock's holder may have changed the file's size, and has not recorded the result.
    has_unrecorded_change: bool,
    /// A forced reply is being prepared, which would undo an update.
    is_frozen: bool,
    unapplied_reply: Option<UnappliedReply>,
    unapplied_extension: Option<UnappliedExtension>,
    /// The range of a punch that has no reply yet.
    running_punch: Option<Range<u64>>,
    stale_ranges: Vec<Range<u64>>,
    /// The IDs of the latest request under the exclusive inode lock, and of the latest that has used the size.
    last_lock_ids: (u64, u64),
    pending_probe_count: usize,
    /// The number of announced size changes, and when the latest announcement expires.
    probes: Option<(usize, Instant)>,
    /// The kernel caches the probe of `fallocate` and `copy_file_range` until it applies attributes.
    is_probe_cached: bool,
    needs_lock: bool,
    /// The ID and the size of each call of a refresh that has its reply, and may yet zero the pages after that size.
    truncations: Vec<(u64, u64)>,
}

impl CacheState {
    /// `size` is `None` unless the replies before the first open are known.
    pub(super) fn new(size: Option<Bounds>, permissions: Option<Permissions>) -> Self {
        Self {
            users: Users::default(),
            size: size.unwrap_or(Bounds::new(0)),
            permissions,
            is_inflated: false,
            has_been_inflated: false,
            can_inflate: true,
            is_size_unknown: size.is_none(),
            needs_refresh: false,
            append_offsets: AppendOffsets::default(),
            has_append_record: false,
            size_checks: SizeChecks::default(),
            has_restored_handles: false,
            unleased_version: Some(Version::default()),
            lost_version: Version::default(),
            requested_version: Version::default(),
            acknowledged_version: Version::default(),
            applied_version: Version::default(),
            deferred_version: Version::default(),
            excess_count: 0,
            repair_version: Version::default(),
            creation: None,
            allocation_conflict_time: None,
            answered_size_change: None,
            page_read_times: Vec::new(),
            page_read_count: 0,
            update: None,
            step_raise_size: 0,
            query_start_time: None,
            slow_query_duration: Duration::ZERO,
            blocked_refresh_size: None,
            is_update_queued: false,
            writes: Vec::new(),
            write_count: 0,
            lock_holders: Vec::new(),
            has_unrecorded_change: false,
            is_frozen: false,
            unapplied_reply: None,
            unapplied_extension: None,
            running_punch: None,
            stale_ranges: Vec::new(),
            last_lock_ids: (0, 0),
            pending_probe_count: 0,
            probes: None,
            is_probe_cached: false,
            needs_lock: false,
            truncations: Vec::new(),
        }
    }

    /// Assumes the worst about what another process has told the kernel.
    pub(super) fn forget_kernel_state(&mut self, now: Instant) {
        self.record_answered_size_change(now);
        (self.is_size_unknown, self.is_probe_cached, self.has_restored_handles) = (true, true, true);
        self.has_been_inflated = true;
        // Version 1 of the mount's state has no such record.
        if !self.has_append_record {
            self.include_append_offsets(Bounds { min: 0, max: u64::MAX });
        }
        if self.unapplied_reply.is_none() {
            self.record_reply(ReplyKind::Unknown, Call { request_id: u64::MAX, thread_id: 0 }, now);
        }
        self.mark_overtaken_reply();
        self.request_update();
    }

    pub(super) fn get_size(&self) -> Option<Bounds> {
        (!self.may_be_inflated()).then_some(self.size)
    }

    pub(super) fn get_min_size(&self) -> Option<u64> {
        self.get_size().map(|size| size.min)
    }

    pub(super) fn get_exact_size(&self) -> Option<u64> {
        self.get_min_size().filter(|size| self.has_size(*size))
    }

    pub(super) fn has_size(&self, size: u64) -> bool {
        self.get_size() == Some(Bounds::new(size))
    }

    pub(super) fn may_be_inflated(&self) -> bool {
        self.is_inflated || self.is_size_unknown
    }

    pub(super) fn has_handles(&self) -> bool {
        self.users.has_handles()
    }

    pub(super) fn has_pages(&self) -> bool {
        self.users.has_pages
    }

    pub(super) fn get_version(&self) -> Version {
        self.requested_version
    }

    pub(super) fn has_lease(&self) -> bool {
        self.unleased_version.is_none()
    }

    /// Returns a version that stays current only while no other mount changes the size. None does without a lease.
    pub(super) fn get_leased_version(&self) -> Version {
        if self.has_lease() { self.requested_version } else { Version::default() }
    }

    /// No open returns before the first update.
    pub(super) fn is_first_update(&self) -> bool {
        self.applied_version == Version::default()
    }

    pub(super) fn is_acknowledged(&self, version: Version) -> bool {
        self.acknowledged_version >= version
    }

    pub(super) fn is_applied(&self, version: Version) -> bool {
        self.applied_version >= version
    }

    pub(super) fn request_update(&mut self) -> Version {
        self.requested_version.0 += 1;
        self.requested_version
    }

    pub(super) fn add_handle(&mut self, usage: HandleUse, opener: Writer) {
        let is_first = !self.has_handles();
        self.users.add_handle(usage);
        self.has_append_record |= usage != HandleUse::Read;
        if usage == HandleUse::Write {
            self.users.record_write_open(opener);
        }
        if is_first || self.is_inflated != self.wants_inflation() {
            self.request_update();
        }
    }

    /// Follows the addition of an `O_RDWR` handle.
    pub(super) fn add_mappable_handle(&mut self) {
        self.users.mappable_count += 1;
    }

    pub(super) fn remove_mappable_handle(&mut self) {
        self.users.mappable_count -= 1;
    }

    /// Returns whether a read or a write-back can lock a page.
    pub(super) fn has_readable_handles(&self) -> bool {
        self.users.has_readable_handles()
    }

    pub(super) fn remove_handle(&mut self, usage: HandleUse) {
        self.users.remove_handle(usage);
        self.has_append_record &= self.users.has_writable_handles();
        if !self.has_handles() {
            self.record_sent_size(0);
            // A call through a handle delays its release. A forced reply needs no handle.
            self.record_applied_extension();
            self.record_applied_creation();
            if !self.has_forced_reply() {
                self.record_applied_reply();
            }
            // The attribute replies of a closed file are not displaced, so they may replace an inflated size.
            self.is_size_unknown |= std::mem::take(&mut self.is_inflated);
            (self.update, self.unleased_version) = (None, Some(self.requested_version));
            self.complete_version(self.requested_version);
        }
    }

    /// Records that another mount has changed the size, or that the lease is lost.
    pub(super) fn record_recall(&mut self, is_lost: bool) -> Version {
        self.users.has_recall_during_write |=
            !is_lost && self.writes.iter().any(|(_, write)| write.is_positional && !write.is_stored);
        let version = self.request_update();
        if is_lost {
            (self.unleased_version, self.lost_version) = (Some(version), version);
        }
        version
    }

    /// Returns whether to raise the size to [`INFLATED_SIZE`] now that other mounts no longer wait for this one.
    /// Reads then send a request, which waits for the cluster. An append's position shows that size, but a size that
    /// is too small would end reads silently.
    pub(super) fn begin_unleased_period(&mut self, has_writable_mapping: bool, now: Instant) -> bool {
        let inflates = (has_writable_mapping || self.users.has_readers())
            && !self.is_inflated
            && !self.forbids_inflation()
            && !self.may_size_change_wait_for_page(now);
        if inflates {
            // The kernel may apply that reply before or after the inflation.
            self.mark_overtaken_reply();
            self.record_size_difference();
            self.record_excess();
        }
        inflates
    }

    /// Records that the kernel's size may exceed the file's until the next refresh.
    pub(super) fn record_excess(&mut self) {
        self.excess_count += 1;
        (self.is_size_unknown, self.update) = (true, None);
        self.request_update();
    }

    /// Records a change whose effect on the kernel's size is unknown.
    pub(super) fn record_unknown_size(&mut self) {
        self.is_inflated = false;
        self.record_excess();
    }

    /// Records that a late reply may have given the kernel a size within the bounds after an update.
    fn repair_size(&mut self) {
        self.mark_stale_calls();
        self.needs_refresh = true;
        self.repair_version = self.request_update();
    }

    /// Returns whether a remote truncate has returned that this mount's size change keeps from the kernel.
    pub(super) fn has_deferred_size(&self) -> bool {
        self.deferred_version > self.applied_version
    }

    pub(super) fn has_size_change(&self) -> bool {
        self.lock_holders.iter().any(|holder| holder.is_size_change())
    }

    pub(super) fn has_truncate(&self) -> bool {
        self.lock_holders.contains(&LockHolder::Truncate)
    }

    pub(super) fn needs_refresh(&self) -> bool {
        self.needs_refresh
    }

    /// Records a short read into the page cache, with which the kernel may lower its size.
    pub(super) fn record_end_of_file(&mut self, offset: u64) {
        self.record_sent_size(offset);
        if offset < self.size.min {
            self.widen_size(offset);
        }
    }

    fn widen_size(&mut self, size: u64) {
        self.excess_count += u64::from(size > self.size.max);
        self.size = self.size.include(Bounds::new(size));
        // An unknown size has no bounds.
        self.include_append_offsets(if self.is_size_unknown { Bounds::new(size) } else { self.size });
    }

    /// Records that the kernel's size may rise to `end`. That gives no append a lower offset than before.
    fn widen_max_size(&mut self, end: u64) {
        let min_offset =
            self.append_offsets.sizes.filter(|_| self.is_size_unknown).map_or(0, |sizes| sizes.min);
        self.widen_size(end.max(self.size.min).max(min_offset));
    }

    // Attribute replies.

    pub(super) fn prepare_reply(&mut self, size: u64, permissions: Permissions) -> ReplyCondition {
        let has_new_permissions = self.permissions.replace(permissions).is_some_and(|old| old != permissions);
        if !self.has_handles() {
            if self.unapplied_reply.is_some_and(|reply| reply.find_pending_size() != Some(size)) {
                self.mark_overtaken_reply();
            }
            self.widen_size(size);
            return ReplyCondition::None;
        }
        self.needs_refresh |= has_new_permissions;
        // `CREATE` cannot wait for the first update, so the attribute request that follows it does.
        if self.needs_refresh || self.is_first_update() {
            ReplyCondition::Update(self.request_update())
        } else if self.is_inflated && self.wants_inflation() {
            ReplyCondition::Displace
        } else if !self.has_size(size) {
            ReplyCondition::Update(self.request_update())
        } else if !self.has_applied_size(size) {
            // The kernel may have another size, or a marker.
            ReplyCondition::Displace
        } else {
            self.record_sent_size(size);
            ReplyCondition::None
        }
    }

    /// Returns whether a reply may report `size`, for which it has requested `version`. A refresh can wait for the
    /// archive tier, but a kernel without pages and with a larger size contradicts no reply.
    pub(super) fn can_report_size(&self, size: u64, version: Version) -> bool {
        let is_covered = self.blocked_refresh_size >= Some(size) && self.may_be_inflated();
        self.is_applied(version)
            || !self.has_handles()
            || is_covered && !self.needs_refresh && self.lock_holders.is_empty()
    }

    /// Returns the version to wait for, if a read that ends at `end` reveals an extension that the kernel lacks.
    pub(super) fn prepare_read_reply(&mut self, end: u64) -> Option<Version> {
        (end > self.size.min && !self.is_inflated).then(|| self.request_update())
    }

    /// Precedes the reply to a call of the refresh that has queried `size`. Returns the size for that reply, or `None`
    /// if it must be displaced.
    pub(super) fn prepare_refresh_reply(&mut self, call_id: u64, size: u64) -> Option<u64> {
        let size = self.get_refresh_size(size)?;
        self.record_sent_size(size);
        if !self.has_applied_size(size) {
            self.record_truncation(call_id, size);
        }
        // An unknown size has no bounds, and the append offsets have `size` already.
        if self.is_size_unknown {
            self.size.min = self.size.min.min(size);
        } else {
            self.widen_size(size);
        }
        Some(size)
    }

    pub(super) fn record_truncation(&mut self, call_id: u64, size: u64) {
        self.truncations.push((call_id, size));
    }

    pub(super) fn find_truncation(&self, call_id: u64) -> Option<u64> {
        self.truncations.iter().filter(|(id, _)| *id == call_id).map(|(_, size)| *size).min()
    }

    pub(super) fn end_truncation(&mut self, call_id: u64) {
        self.truncations.retain(|(id, _)| *id != call_id);
    }

    pub(super) fn has_truncation_before(&self, end: u64) -> bool {
        self.truncations.iter().any(|(_, size)| *size < end)
    }

    /// Stops updates until the forced reply. Attributes from before `get_version` changed are too old for it.
    pub(super) fn freeze(&mut self) {
        (self.is_frozen, self.update) = (true, None);
        self.is_size_unknown |= std::mem::take(&mut self.is_inflated);
    }

    pub(super) fn unfreeze(&mut self) {
        self.is_frozen = false;
    }

    // Requests under the inode lock.

    /// Records the probe of a file's capabilities, with which the kernel begins a size change. The probe must
    /// wait while [`Self::may_be_inflated`], because `stat` can report the cached size from then on.
    pub(super) fn begin_probe(&mut self) {
        self.pending_probe_count += 1;
    }

    pub(super) fn end_probe(&mut self, now: Instant) {
        self.pending_probe_count -= 1;
        self.probes = Some((self.probes.map_or(0, |(count, _)| count) + 1, now + PROBE_TIMEOUT));
    }

    pub(super) fn add_lock_holder(&mut self, holder: LockHolder, request_id: u64) {
        self.record_applied_replies();
        self.last_lock_ids =
            (request_id, if holder == LockHolder::Other { self.last_lock_ids.1 } else { request_id });
        self.answered_size_change = None;
        self.lock_holders.push(holder);
        self.mark_overtaken_writes();
        self.set_append_continuation(None);
        self.needs_lock = false;
        if holder.is_size_change() {
            self.probes = self.probes.map(|(count, time)| (count - 1, time)).filter(|(count, _)| *count > 0);
        }
    }

    /// Precedes a truncate, an allocation or a chunk of a copy. Its request can fail or be cancelled after the commit.
    pub(super) fn begin_size_change(&mut self) {
        self.has_unrecorded_change = true;
    }

    pub(super) fn remove_lock_holder(&mut self, holder: LockHolder, now: Instant) {
        if holder.is_size_change() {
            self.record_answered_size_change(now);
            if std::mem::take(&mut self.has_unrecorded_change) {
                self.record_unknown_size();
            }
        }
        if let Some(index) = self.lock_holders.iter().position(|other| *other == holder) {
            self.lock_holders.swap_remove(index);
        }
        (self.is_frozen, self.running_punch) = (false, None);
        self.retire_append_offsets();
    }

    /// Precedes the reply to `fallocate` or `copy_file_range`, whose thread may raise the size to `end`.
    pub(super) fn record_allocation(&mut self, end: u64, thread_id: u32) {
        (self.is_probe_cached, self.has_unrecorded_change) = (true, false);
        self.record_extension(end, thread_id);
    }
}

#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;
