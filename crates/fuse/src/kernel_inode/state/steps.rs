//! Chooses the steps of an update, and records their results.

use std::time::{Duration, Instant};

use super::{Bounds, CacheState, LOCK_TIMEOUT, LockHolder, PARK_TIMEOUT, Permissions, Version};

/// The end of the wait in the queue changes the state, so this is only an upper bound.
const QUEUE_POLL_INTERVAL: Duration = Duration::from_secs(60);
/// Each append of another mount waits for one query, and the kernel queues that mount's appends behind each other.
const SLOW_QUERY_DURATION: Duration = Duration::from_millis(100);
/// The total duration of consecutive slow queries after which the mount gives up its lease. Each counts for at most half.
pub(super) const MAX_SLOW_QUERY_DURATION: Duration = Duration::from_secs(1);
pub(super) const LEASE_BACKOFF_DURATION: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Step {
    /// Hold a lease on the size, and pass the size to [`CacheState::record_query`].
    Query,
    /// Drop the pages from `old_size` on, whose zeros would become visible, and raise the size.
    Raise { old_size: u64, size: u64 },
    /// Make the kernel request attributes, until [`CacheState::record_refresh`] accepts the cached ones.
    Refresh,
    /// Raise the size to [`super::INFLATED_SIZE`], and return the lease.
    Inflate,
    /// Pass the marker in the kernel's attributes to [`CacheState::record_marker`].
    Confirm,
    /// Wait for a change of the state, or for this time.
    Wait(Instant),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Querying,
    Raising {
        size: u64,
        needs_refresh: bool,
        /// Ends the wait for the inode lock.
        deadline: Instant,
    },
    Refreshing,
    /// The kernel is current, but an append may have read its previous size.
    RetiringOffsets {
        deadline: Instant,
    },
}

/// One pass from a query of the size to a kernel that has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Update {
    version: Version,
    phase: Phase,
    old_max_size: u64,
    /// The result of its query, and when its wait for a higher extension ends.
    query: Option<(u64, Instant)>,
    /// The end of this mount's writes that have completed since the query began.
    pub(super) local_end: u64,
    /// An overtaken reply or step may have changed the kernel's size after the running calls of the refresh have read it.
    pub(super) has_stale_calls: bool,
    /// The refresh has started a call.
    pub(super) has_calls: bool,
}

impl CacheState {
    pub(super) fn wants_inflation(&self) -> bool {
        self.can_inflate
            && self.users.permit_inflation()
            && !self.needs_refresh
            && self.probes.is_none()
            && self.pending_probe_count == 0
            && self.lock_holders.iter().all(|holder| *holder == LockHolder::Other)
    }

    pub(crate) fn has_steps(&self) -> bool {
        self.has_handles()
            && (self.requested_version > self.applied_version
                || self.is_inflated != self.wants_inflation()
                || self.is_size_unknown && !self.is_inflated
                || self.is_inflated && self.users.lease_backoff_deadline.is_some()
                || self.probes.is_some() && self.can_inflate && self.users.permit_inflation())
    }

    /// Returns false if the running step has become obsolete.
    pub(crate) fn has_update(&self) -> bool {
        self.update.is_some()
    }

    /// Returns whether the kernel may have a size that `size` does not include yet.
    pub(crate) fn is_refreshing(&self) -> bool {
        self.update.is_some_and(|update| update.phase == Phase::Refreshing)
    }

    /// Returns the kernel's size and its version, if that size is known and no step is changing it.
    pub(crate) fn find_stable_size(&self) -> Option<(u64, Version)> {
        let is_stable = self.find_raise().is_none()
            && !self.is_refreshing()
            && self.get_raised_size().max(self.step_raise_size) == 0;
        let is_known = self.has_size(self.size.min) || !self.has_steps() && !self.may_be_inflated();
        (is_stable && is_known).then_some((self.size.min, self.applied_version))
    }

    /// Returns the version of an update that is raising the size.
    pub(super) fn find_raise(&self) -> Option<Version> {
        self.update
            .filter(|update| matches!(update.phase, Phase::Raising { .. }))
            .map(|update| update.version)
    }

    /// Returns whether a page read whose data ends at `end` must wait for the update after a lost lease.
    pub(crate) fn may_lack_extension(&self, end: u64) -> bool {
        // The call of a refresh can wait for that page.
        !self.is_acknowledged(self.lost_version)
            && self.get_min_size().is_some_and(|size| size < end)
            && !self.is_refreshing()
            && !self.has_truncation_before(end)
    }

    /// Records the kernel's size during a raise, whose notification can wait for a page after it has set that size.
    pub(crate) fn record_cached_size(&mut self, cached_size: u64) {
        if let Some(Update { version, phase: Phase::Raising { size, .. }, .. }) = self.update
            && version >= self.lost_version
            && cached_size >= size
        {
            self.lost_version = Version::default();
        }
    }

    /// Ends the running update without a result, so that the next one queries the size again.
    pub(crate) fn restart_update(&mut self) {
        self.update = None;
    }

    /// Returns whether the mount should take the inode lock, and report that with [`Self::add_lock_holder`].
    pub(crate) fn take_lock_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_lock)
    }

    pub(super) fn complete_version(&mut self, version: Version) {
        self.allocation_conflict_time = None;
        self.applied_version = self.applied_version.max(version);
        self.acknowledged_version = self.acknowledged_version.max(version);
    }

    /// Returns the next step, once the previous one has ended.
    pub(crate) fn begin_step(&mut self, now: Instant) -> Option<Step> {
        self.step_raise_size = 0;
        self.probes = self.probes.filter(|(_, expiry)| *expiry > now);
        self.users.lease_backoff_deadline.take_if(|deadline| *deadline <= now);
        if !self.has_steps() {
            return None;
        }
        if self.is_update_queued {
            return Some(Step::Wait(now + QUEUE_POLL_INTERVAL));
        }
        let idle_wait = Step::Wait(now + LOCK_TIMEOUT);
        if self.is_frozen {
            return Some(idle_wait);
        }
        let awaits_creation =
            self.wants_inflation() || self.creation.is_some_and(|creation| creation.is_overtaken);
        if let Some(step) = self.wait_for_creation(now).filter(|_| awaits_creation) {
            return Some(step);
        }
        if self.wants_inflation() {
            if self.is_inflated {
                self.complete_version(self.requested_version);
                return self.users.lease_backoff_deadline.map(Step::Wait);
            }
            if self.has_size_user_reply() {
                self.needs_lock = true;
            } else if self.is_probe_cached {
                self.needs_refresh = true;
                self.request_update();
            } else {
                (self.is_inflated, self.has_been_inflated, self.is_size_unknown) = (true, true, false);
                self.unleased_version = Some(self.requested_version);
                self.update = Some(self.create_update());
                return Some(Step::Inflate);
            }
        } else if std::mem::take(&mut self.is_inflated)
            || self.is_size_unknown && self.is_applied(self.requested_version)
        {
            self.is_size_unknown = true;
            self.request_update();
        }
        if let Some(update) = self.update {
            return self.continue_update(update, now).or_else(|| self.begin_step(now));
        }
        let is_deferred = self.is_acknowledged(self.requested_version) && self.has_size_change();
        if self.is_applied(self.requested_version) || is_deferred {
            return Some(idle_wait);
        }
        self.wait_for_forced_size(now).or_else(|| {
            self.update = Some(self.create_update());
            Some(Step::Query)
        })
    }

    fn create_update(&self) -> Update {
        let (version, old_max_size) = (self.requested_version, self.size.max);
        Update {
            version,
            phase: Phase::Querying,
            old_max_size,
            query: None,
            local_end: 0,
            has_stale_calls: false,
            has_calls: false,
        }
    }

    /// Returns `None` if the update has ended.
    fn continue_update(&mut self, update: Update, now: Instant) -> Option<Step> {
        match update.phase {
            Phase::Querying => return Some(Step::Query),
            Phase::Raising { .. } | Phase::Refreshing if self.creation.is_some() => {
                return self.wait_for_creation(now);
            }
            Phase::Raising { deadline, .. } if now < deadline && self.may_raise_during_append() => {
                self.needs_lock = true;
                return Some(Step::Wait(deadline));
            }
            Phase::Raising { size, .. } => {
                let old_size = self.size.min;
                (self.size.max, self.step_raise_size) = (self.size.max.max(size), size);
                self.include_append_offsets(self.size);
                return Some(Step::Raise { old_size, size });
            }
            // The truncate that has ruled out a raise has returned, and only a lower size may be deferred.
            Phase::Refreshing
                if self.has_size_change()
                    && !self.may_truncate_pages()
                    && self
                        .get_min_size()
                        .zip(update.query)
                        .is_some_and(|(min_size, (size, _))| min_size < size) => {}
            // The change may be waiting for the mount that waits for this update. `stat` waits in its place.
            Phase::Refreshing if self.has_size_change() => {
                // An allocation could then wait for a page read that waits for the size, so it gets time to end.
                if self.lock_holders.contains(&LockHolder::Allocation) {
                    let deadline = *self.allocation_conflict_time.get_or_insert(now) + PARK_TIMEOUT;
                    if now < deadline {
                        self.needs_lock = true;
                        return Some(Step::Wait(deadline));
                    }
                }
                self.acknowledged_version = self.acknowledged_version.max(update.version);
                self.deferred_version = update.version;
                self.excess_count += 1;
                self.needs_lock = true;
            }
            Phase::Refreshing => {
                let wait_for_extension = |(size, deadline): (u64, _)| {
                    self.wait_for_extension(size.max(update.local_end), deadline, now)
                };
                return update.query.and_then(wait_for_extension).or(Some(Step::Refresh));
            }
            Phase::RetiringOffsets { deadline } => {
                if !self.has_descriptors()
                    || !self.lock_holders.is_empty()
                    || !self.users.has_writable_handles()
                {
                    self.retire_append_offsets();
                } else if self.has_old_append_offsets() && !self.has_locking_write() {
                    self.needs_lock = true;
                    // A write may be waiting for the mount that waits for this update.
                    if self.writes.is_empty() && now < deadline {
                        return Some(Step::Wait(deadline));
                    }
                }
                self.complete_version(update.version);
            }
        }
        self.update = None;
        None
    }

    /// Follows the acquisition of the lease in [`Step::Query`].
    pub(crate) fn record_lease(&mut self, now: Instant) {
        self.query_start_time = Some(now);
        self.unleased_version.take_if(|version| self.update.is_some_and(|update| *version <= update.version));
    }

    /// Records that a lost object prevents the lease, and returns whether the next step inflates the size instead.
    /// Only that object knows the file's end, so any other size could end an asynchronous read without a request.
    pub(crate) fn record_lost_object(&mut self, now: Instant) -> bool {
        if self.has_update() {
            self.users.lease_backoff_deadline = Some(now + LEASE_BACKOFF_DURATION);
        }
        self.wants_inflation()
    }

    fn record_query_duration(&mut self, now: Instant) {
        let duration = self.query_start_time.take().map_or(Duration::ZERO, |time| now - time);
        self.slow_query_duration = if duration < SLOW_QUERY_DURATION {
            Duration::ZERO
        } else {
            self.slow_query_duration + duration.min(MAX_SLOW_QUERY_DURATION / 2)
        };
        if self.slow_query_duration >= MAX_SLOW_QUERY_DURATION {
            self.users.lease_backoff_deadline = Some(now + LEASE_BACKOFF_DURATION);
        }
    }

    pub(crate) fn record_query(&mut self, size: u64, now: Instant) {
        if self.has_update() {
            self.record_query_duration(now);
        }
        let cannot_raise = self.is_size_unknown || self.may_truncate_pages() && size > self.size.min;
        let Some(update) = &mut self.update else { return };
        let needs_refresh = self.needs_refresh || size < update.old_max_size;
        update.query = Some((size, now + LOCK_TIMEOUT));
        update.phase = if cannot_raise || needs_refresh && size <= self.size.min {
            Phase::Refreshing
        } else if size <= self.size.min {
            Phase::RetiringOffsets { deadline: now + LOCK_TIMEOUT }
        } else {
            Phase::Raising { size, needs_refresh, deadline: now + LOCK_TIMEOUT }
        };
    }

    pub(crate) fn record_raise(&mut self, raised_size: u64, now: Instant) {
        match &mut self.update {
            Some(Update { phase, .. }) => {
                self.size.min = self.size.min.max(raised_size);
                *phase = match phase {
                    Phase::Raising { needs_refresh: true, .. } => Phase::Refreshing,
                    _ => Phase::RetiringOffsets { deadline: now + LOCK_TIMEOUT },
                };
            }
            None => self.record_overtaken_step(raised_size),
        }
    }

    /// Records that a step may have raised the kernel's size to `size` after a forced reply or a later update.
    pub(crate) fn record_overtaken_step(&mut self, size: u64) {
        self.widen_max_size(size);
        self.mark_stale_calls();
        self.mark_overtaken_reply();
        if self
            .unapplied_reply
            .and_then(|reply| reply.find_pending_size())
            .is_some_and(|pending| pending < size)
        {
            self.record_size_difference();
        }
        self.request_update();
    }

    /// Records that the kernel may have got another size after a reply to a refresh.
    pub(super) fn mark_stale_calls(&mut self) {
        self.update.iter_mut().for_each(|update| update.has_stale_calls = true);
    }

    /// Precedes each call of a refresh. Returns whether the results of the earlier ones must be discarded.
    pub(crate) fn take_stale_calls(&mut self) -> bool {
        self.update.as_mut().is_some_and(|update| {
            update.has_calls = true;
            std::mem::take(&mut update.has_stale_calls)
        })
    }

    /// Returns the size for the reply of a refresh that has queried `size`, or `None` if the refresh is obsolete.
    pub(crate) fn get_refresh_size(&mut self, size: u64) -> Option<u64> {
        let update =
            self.update.filter(|update| update.phase == Phase::Refreshing && !self.has_size_change())?;
        let size = size.max(update.local_end);
        self.include_append_offsets(Bounds::new(size));
        Some(size)
    }

    /// Returns whether the refresh has ended. `cached` is the kernel's size, and whether it has `permissions`.
    pub(crate) fn record_refresh(
        &mut self,
        (size, permissions): (u64, Permissions),
        (cached_size, has_permissions): (u64, bool),
        now: Instant,
    ) -> bool {
        let Some(max_size) = self.get_refresh_size(size) else { return true };
        if self.update.is_some_and(|update| update.has_stale_calls) {
            return false;
        }
        if !has_permissions || !(size..=max_size).contains(&cached_size) {
            // Each write that completes displaces a reply, and the lock stops them.
            self.needs_lock = true;
            self.answered_size_change.iter_mut().for_each(|change| change.record_refusal(now));
            return false;
        }
        self.size = Bounds { min: cached_size, max: max_size.max(self.get_raised_size()) };
        self.permissions = Some(permissions);
        self.mark_overtaken_extension(self.size.max);
        if self.size.max > size {
            // Only a query tells whether this mount's write or a truncate took effect last.
            self.repair_version = self.request_update();
        }
        (self.is_size_unknown, self.needs_refresh, self.is_probe_cached) = (false, false, false);
        self.deferred_version = Version::default();
        if let Some(update) = &mut self.update {
            update.phase = Phase::RetiringOffsets { deadline: now + LOCK_TIMEOUT };
        }
        true
    }

    /// Requires that the update has not ended since [`Step::Inflate`].
    pub(crate) fn record_inflation(&mut self, has_succeeded: bool) {
        self.can_inflate = has_succeeded;
        // A caller that needs the true size may have arrived meanwhile, with a later version.
        if let Some(update) = self.update.take().filter(|_| has_succeeded) {
            self.complete_version(update.version);
            self.needs_lock |= self.has_old_append_offsets() && !self.has_locking_write();
        }
    }
}
