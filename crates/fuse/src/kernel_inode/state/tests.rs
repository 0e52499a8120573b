use stripefs_client::FileId;

use super::steps::{LEASE_BACKOFF_DURATION, MAX_SLOW_QUERY_DURATION};
use super::*;

const PERMISSIONS: Permissions = Permissions { mode: 0o644, uid: 1, gid: 1, link_count: 1 };
const WRITER: Writer = Writer::Thread(1);
const CALL: Call = Call { request_id: 10, thread_id: 1 };
/// The request ID of a write that follows [`CALL`].
const WRITE_ID: u64 = 12;

/// Runs the steps against a kernel that applies them all.
struct Driver {
    state: CacheState,
    now: Instant,
    file_size: u64,
    query_duration: Duration,
}

impl Driver {
    fn new(state: CacheState, file_size: u64) -> Self {
        Self { state, now: Instant::now(), file_size, query_duration: Duration::ZERO }
    }

    fn open(usage: HandleUse, file_size: u64) -> Self {
        let state = CacheState::new(Some(Bounds::new(file_size)), Some(PERMISSIONS));
        let mut driver = Self::new(state, file_size);
        driver.state.add_handle(usage, WRITER);
        assert_eq!(driver.run_steps(), [Step::Query]);
        driver
    }

    fn open_inflated() -> Self {
        let mut driver = Self::open(HandleUse::Write, 4);
        driver.state.add_handle(HandleUse::Write, Writer::Thread(2));
        assert_eq!(driver.run_steps(), [Step::Inflate]);
        driver
    }

    /// Returns the steps before the first wait.
    fn run_steps(&mut self) -> Vec<Step> {
        let (mut steps, size) = (Vec::new(), self.file_size);
        while let Some(step) = self.state.begin_step(self.now) {
            match step {
                Step::Query => {
                    self.state.record_lease(self.now);
                    self.now += self.query_duration;
                    self.state.record_query(size, self.now)
                }
                Step::Raise { size, .. } => self.state.record_raise(size, self.now),
                Step::Refresh => {
                    self.state.take_stale_calls();
                    assert!(self.state.record_refresh((size, PERMISSIONS), (size, true), self.now))
                }
                Step::Inflate => self.state.record_inflation(true),
                Step::Confirm | Step::Wait(_) => break,
            }
            steps.push(step);
        }
        steps
    }

    fn change_remotely(&mut self, file_size: u64) -> Version {
        self.file_size = file_size;
        self.state.record_recall(false)
    }

    /// Returns the steps that run while the mount holds the inode lock, which the state must have asked for.
    fn pass_inode_lock(&mut self) -> Vec<Step> {
        assert!(self.state.take_lock_request());
        self.state.add_lock_holder(LockHolder::Other, CALL.request_id);
        let steps = self.run_steps();
        self.state.remove_lock_holder(LockHolder::Other, self.now);
        steps
    }

    /// Raises the size after the wait for the inode lock has timed out.
    fn raise_without_lock(&mut self, file_size: u64) -> Version {
        let version = self.change_remotely(file_size);
        assert_eq!(self.run_steps(), [Step::Query]);
        self.now += LOCK_TIMEOUT;
        assert!(matches!(self.run_steps()[..], [Step::Raise { .. }]));
        version
    }

    fn reply_to_truncate(&mut self, size: u64) {
        self.file_size = size;
        self.state.freeze();
        self.state.record_forced_reply((size, PERMISSIONS), self.state.get_version(), CALL, self.now);
        self.state.remove_lock_holder(LockHolder::Truncate, self.now);
    }

    /// Returns once the write has its reply, which its thread has not applied.
    fn reply_to_write(&mut self, range: Range<u64>) {
        let (id, _) = self.state.begin_write(WRITER, WRITE_ID, range.clone());
        self.state.record_positional_write(id);
        self.file_size = self.file_size.max(range.end);
        if let Some(raise) = self.state.prepare_write_reply(id, range.end) {
            self.state.end_early_raise(raise, true);
        }
        self.state.record_stored_write(id, range.end);
        self.state.end_write(id, false);
    }

    fn find_position(&mut self, offset: u64) -> WritePosition {
        self.state.begin_write(WRITER, WRITE_ID, offset..offset + 1).1
    }
}

#[test]
fn recall_is_acknowledged_only_when_the_kernel_has_the_size() {
    let mut driver = Driver::open(HandleUse::Read, 4);
    for (size, step) in [(8, Step::Raise { old_size: 4, size: 8 }), (2, Step::Refresh)] {
        let version = driver.change_remotely(size);
        assert!(!driver.state.is_acknowledged(version));
        assert_eq!(driver.run_steps(), [Step::Query, step]);
        assert!(driver.state.is_applied(version) && driver.state.has_size(size));
    }
}

#[test]
fn open_refreshes_a_size_that_is_unknown() {
    let mut driver = Driver::new(CacheState::new(None, None), 4);
    driver.state.add_handle(HandleUse::Read, WRITER);
    assert_eq!(driver.run_steps(), [Step::Query, Step::Refresh]);
}

#[test]
fn reply_waits_for_a_change_that_it_reveals() {
    let mut driver = Driver::open(HandleUse::Read, 4);
    assert_eq!(driver.state.prepare_reply(4, PERMISSIONS), ReplyCondition::None);
    assert_eq!([4, 5].map(|end| driver.state.prepare_read_reply(end).is_some()), [false, true]);
    assert!(matches!(driver.state.prepare_reply(8, PERMISSIONS), ReplyCondition::Update(_)));
    let condition = driver.state.prepare_reply(4, Permissions { mode: 0o600, ..PERMISSIONS });
    assert!(matches!(condition, ReplyCondition::Update(_)));
    assert_eq!(driver.run_steps(), [Step::Query, Step::Refresh]);
}

#[test]
fn previous_size_is_an_append_offset_until_the_inode_lock_is_passed() {
    let mut driver = Driver::open(HandleUse::Write, 4);
    let version = driver.raise_without_lock(8);
    assert!(driver.state.may_be_kernel_size(4) && !driver.state.is_acknowledged(version));
    driver.pass_inode_lock();
    assert!(driver.state.is_acknowledged(version));
    let positions = [4, 8, 9].map(|offset| driver.find_position(offset));
    assert_eq!(positions, [WritePosition::Inside, WritePosition::AtEnd, WritePosition::PastEnd]);
}

#[test]
fn update_waits_for_a_forced_reply_for_any_time() {
    let mut driver = Driver::open(HandleUse::Read, 4);
    driver.state.add_lock_holder(LockHolder::Truncate, CALL.request_id);
    driver.reply_to_truncate(0);
    let version = driver.change_remotely(8);
    driver.now += 100 * LOCK_TIMEOUT;
    assert_eq!(driver.state.begin_step(driver.now), Some(Step::Confirm));
    driver.state.record_marker(Some(CALL.get_marker() + 1));
    assert!(driver.run_steps().is_empty() && !driver.state.can_acknowledge(version));
    assert_eq!(driver.pass_inode_lock(), [Step::Query, Step::Raise { old_size: 0, size: 8 }]);
}

#[test]
fn marker_permits_a_raise_only_if_the_truncate_has_kept_the_size() {
    for (size, step) in [(4, Step::Raise { old_size: 4, size: 8 }), (2, Step::Refresh)] {
        let mut driver = Driver::open(HandleUse::Read, 4);
        driver.state.add_lock_holder(LockHolder::Truncate, CALL.request_id);
        driver.reply_to_truncate(size);
        driver.change_remotely(8);
        driver.state.record_marker(Some(CALL.get_marker()));
        assert_eq!(driver.run_steps(), [Step::Query, step]);
    }
}

#[test]
fn only_a_write_with_a_later_request_shows_that_a_truncate_has_returned() {
    for (request_id, has_returned) in [(CALL.request_id - 2, false), (WRITE_ID, true)] {
        let mut driver = Driver::open(HandleUse::Write, 4);
        driver.state.add_lock_holder(LockHolder::Truncate, CALL.request_id);
        driver.reply_to_truncate(0);
        driver.state.begin_write(Writer::Thread(2), request_id, 2..8);
        assert_eq!(driver.state.has_forced_reply(), !has_returned);
    }
}

#[test]
fn forced_reply_of_a_closed_file_delays_its_open_also_in_the_next_worker() {
    let (mut state, now) = (CacheState::new(Some(Bounds::new(4)), Some(PERMISSIONS)), Instant::now());
    state.record_forced_reply((4, PERMISSIONS), state.get_version(), CALL, now);
    let mut next_state = CacheState::new(None, None);
    next_state.restore_reply(state.get_reply_record(FileId(2)).unwrap(), now);
    for mut state in [state, next_state] {
        state.record_request(CALL.thread_id + 1);
        assert!(state.delays_first_handle());
        state.record_request(CALL.thread_id);
        assert!(!state.delays_first_handle() && state.get_reply_record(FileId(2)).is_none());
    }
}

#[test]
fn size_rises_only_with_a_completed_raise() {
    for has_succeeded in [false, true] {
        let mut driver = Driver::open(HandleUse::Write, 4);
        let (id, _) = driver.state.begin_write(WRITER, WRITE_ID, 4..8);
        let raise = driver.state.prepare_write_reply(id, 8).unwrap();
        assert_eq!(driver.state.get_size(), Some(Bounds { min: 4, max: 8 }));
        driver.state.end_early_raise(raise, has_succeeded);
        driver.state.record_stored_write(id, 8);
        assert_eq!([driver.state.has_size(8), !driver.state.has_steps()], [has_succeeded; 2]);
    }
}

#[test]
fn truncate_is_acknowledged_after_an_overtaken_write_has_returned_unless_another_is_running() {
    let mut driver = Driver::open(HandleUse::Write, 4);
    driver.state.add_mappable_handle();
    driver.reply_to_write(4..8);
    let version = driver.change_remotely(2);
    assert_eq!(driver.run_steps(), [Step::Query]);
    driver.now += LOCK_TIMEOUT;
    assert_eq!(driver.run_steps(), [Step::Refresh]);
    assert!(!driver.state.can_acknowledge(version));
    let mut busy_state = driver.state.clone();
    busy_state.begin_write(Writer::Thread(2), WRITE_ID, 0..1);
    assert!(busy_state.can_acknowledge(version));
    assert_eq!(driver.pass_inode_lock(), [Step::Query, Step::Refresh]);
    assert!(driver.state.can_acknowledge(version));
}

#[test]
fn punch_delays_the_recalls_of_its_range_and_drops_the_pages_that_were_filled() {
    let Driver { mut state, now, .. } = Driver::open(HandleUse::Write, 8);
    state.record_pages();
    state.add_lock_holder(LockHolder::Allocation, CALL.request_id);
    state.begin_punch(2..4);
    state.record_punch_reply(CALL, now);
    state.remove_lock_holder(LockHolder::Allocation, now);
    assert_eq!([3..5, 4..5].map(|range| state.has_answered_punch_in(&[range])), [true, false]);
    assert_eq!(state.prepare_fill(0..8).zeroed_range, Some(2..4));
    state.record_request(CALL.thread_id);
    assert_eq!((state.take_stale_ranges().pop(), state.prepare_fill(0..8).zeroed_range), (Some(2..4), None));
}

#[test]
fn concurrent_truncates_delay_stat_and_not_each_other() {
    let mut driver = Driver::open(HandleUse::Write, 4);
    driver.state.add_lock_holder(LockHolder::Truncate, CALL.request_id);
    let version = driver.change_remotely(2);
    assert_eq!(driver.run_steps(), [Step::Query]);
    assert!(driver.state.is_acknowledged(version) && driver.state.has_deferred_size());
    driver.reply_to_truncate(1);
    assert!(!driver.state.is_applied(version));
    driver.state.add_lock_holder(LockHolder::Truncate, CALL.request_id);
    assert!(driver.state.is_applied(version) && driver.state.has_size(1));
}

#[test]
fn write_that_overlaps_a_remote_truncate_is_followed_by_an_update() {
    let mut driver = Driver::open(HandleUse::Write, 4);
    driver.state.add_handle(HandleUse::Append, WRITER);
    let (id, _) = driver.state.begin_write(WRITER, WRITE_ID, 10..20);
    driver.state.record_positional_write(id);
    driver.change_remotely(4);
    driver.run_steps();
    driver.state.record_stored_write(id, 20);
    driver.state.end_write(id, false);
    assert_eq!(driver.run_steps(), [Step::Query]);
    assert_eq!(driver.pass_inode_lock(), [Step::Refresh]);
    assert!(driver.state.has_size(4));
}

#[test]
fn recall_during_a_positional_write_inflates() {
    for (is_positional, expected) in [(true, Step::Inflate), (false, Step::Query)] {
        let mut driver = Driver::open(HandleUse::Write, 4);
        let (id, _) = driver.state.begin_write(WRITER, WRITE_ID, 4..8);
        if is_positional {
            driver.state.record_positional_write(id);
        }
        let version = driver.change_remotely(12);
        assert_eq!(driver.run_steps()[0], expected);
        assert!(driver.state.is_acknowledged(version));
    }
}

#[test]
fn lost_lease_inflates_the_size_for_readers_until_the_next_update() {
    let mut driver = Driver::open(HandleUse::Read, 4);
    assert!(driver.state.begin_unleased_period(false, driver.now));
    assert_eq!(driver.run_steps(), [Step::Query, Step::Refresh]);
    driver.state.add_handle(HandleUse::Append, WRITER);
    driver.state.add_lock_holder(LockHolder::Other, CALL.request_id);
    assert!(driver.state.begin_unleased_period(false, driver.now));
}

#[test]
fn every_user_of_the_size_ends_an_inflation() {
    let events: [fn(&mut CacheState); 4] = [
        |state| state.add_handle(HandleUse::Append, WRITER),
        |state| state.begin_page_read(Instant::now()),
        |state| state.add_lock_holder(LockHolder::SizeUser, CALL.request_id),
        |state| state.begin_probe(),
    ];
    for event in events {
        let mut driver = Driver::open_inflated();
        assert_eq!(driver.state.prepare_reply(9, PERMISSIONS), ReplyCondition::Displace);
        event(&mut driver.state);
        assert_eq!(driver.run_steps(), [Step::Query, Step::Refresh]);
        assert!(driver.state.has_size(4));
    }
}

#[test]
fn inflation_resumes_only_after_a_seek_has_returned() {
    let mut driver = Driver::open_inflated();
    driver.state.add_lock_holder(LockHolder::SizeUser, CALL.request_id);
    driver.run_steps();
    driver.state.record_reply(ReplyKind::Seek, CALL, driver.now);
    driver.state.remove_lock_holder(LockHolder::SizeUser, driver.now);
    driver.now += 10 * LOCK_TIMEOUT;
    assert_eq!(driver.run_steps(), []);
    assert_eq!(driver.pass_inode_lock(), [Step::Inflate]);
}

#[test]
fn inflation_resumes_after_a_probe_that_no_size_change_follows() {
    let mut driver = Driver::open_inflated();
    driver.state.begin_probe();
    driver.now += 2 * PROBE_TIMEOUT;
    assert_eq!(driver.run_steps(), [Step::Query, Step::Refresh]);
    driver.state.end_probe(driver.now);
    assert_eq!(driver.run_steps(), []);
    driver.now += PROBE_TIMEOUT;
    assert_eq!(driver.run_steps().last(), Some(&Step::Inflate));
}

#[test]
fn next_worker_keeps_the_append_offsets_until_it_passes_the_inode_lock() {
    let mut old_driver = Driver::open(HandleUse::Write, 4);
    old_driver.raise_without_lock(6);

    let mut driver = Driver::new(CacheState::new(None, None), 8);
    driver.state.restore_append_offsets(old_driver.state.get_append_record(FileId(2)).unwrap());
    driver.state.forget_kernel_state(driver.now);
    driver.state.add_handle(HandleUse::Write, WRITER);
    assert_eq!(driver.run_steps(), [Step::Query, Step::Refresh]);
    assert_eq!([3, 4, 6, 8].map(|size| driver.state.may_be_kernel_size(size)), [false, true, true, true]);
    // The kernel may have applied a reply of the previous worker after that refresh.
    assert_eq!(driver.pass_inode_lock(), [Step::Query, Step::Refresh]);
    assert_eq!([4, 6, 8].map(|size| driver.state.may_be_kernel_size(size)), [false, false, true]);
}

#[test]
fn page_read_of_a_new_worker_waits_only_for_a_size_that_is_too_large() {
    let mut state = CacheState::new(None, None);
    state.forget_kernel_state(Instant::now());
    assert_eq!([4, 8, 9].map(|cached_size| state.stays_within_file(cached_size, 8)), [true, true, false]);
}

#[test]
fn size_rises_under_the_inode_lock_or_makes_the_old_one_ambiguous() {
    let mut driver = Driver::open(HandleUse::Write, 4);
    driver.state.record_unannounced_append();
    driver.change_remotely(8);
    assert_eq!(driver.run_steps(), [Step::Query]);
    assert_eq!(driver.pass_inode_lock(), [Step::Raise { old_size: 4, size: 8 }]);
    driver.raise_without_lock(12);
    assert_eq!([4, 8, 12].map(|offset| driver.state.may_be_overtaken_append(offset)), [false, true, false]);
}

#[test]
fn overwrite_retires_no_append_offset_because_it_may_be_asynchronous() {
    let mut driver = Driver::open(HandleUse::Write, 4);
    driver.raise_without_lock(8);
    let (id, _) = driver.state.begin_write(WRITER, WRITE_ID, 0..1);
    driver.state.end_write(id, false);
    assert_eq!(driver.find_position(4), WritePosition::AtEnd);
}

#[test]
fn append_that_waits_for_an_update_replaces_the_inode_lock() {
    for is_partial in [false, true] {
        let mut driver = Driver::open(HandleUse::Append, 4);
        let (id, _) = driver.state.begin_write(WRITER, WRITE_ID, 4..6);
        driver.state.record_append(id, is_partial);
        driver.file_size = 20;
        let version = driver.state.record_stored_write(id, 20).unwrap();
        driver.run_steps();
        assert!(driver.state.is_applied(version));
        driver.state.end_write(id, false);
        // The third request of a long asynchronous append can follow the reply to its first.
        assert_eq!([driver.state.may_be_kernel_size(8), driver.state.take_lock_request()], [is_partial; 2]);
    }
}

#[test]
fn lost_lease_inflates_no_size_while_a_truncate_may_wait_for_a_page_read() {
    let mut driver = Driver::open(HandleUse::Write, 4);
    let start_time = driver.now;
    driver.state.begin_page_read(start_time);
    driver.state.add_lock_holder(LockHolder::Truncate, CALL.request_id);
    driver.reply_to_truncate(2);
    driver.now += PROBE_TIMEOUT;
    assert!(!driver.state.begin_unleased_period(true, driver.now));
    driver.state.end_page_read(start_time);
    driver.state.begin_page_read(driver.now);
    assert!(driver.state.begin_unleased_period(true, driver.now));
}

#[test]
fn page_read_ignores_a_deferred_size_that_is_within_the_file() {
    let mut driver = Driver::open(HandleUse::Write, 4);
    driver.state.add_lock_holder(LockHolder::Truncate, CALL.request_id);
    driver.change_remotely(2);
    driver.run_steps();
    assert!(driver.state.may_be_too_large() && driver.state.find_blocking_size_change().is_none());
    assert!(driver.state.stays_within_file(4, 8) && !driver.state.stays_within_file(4, 2));
    let excess_count = driver.state.get_excess_count();
    driver.change_remotely(1);
    driver.run_steps();
    assert_ne!(driver.state.get_excess_count(), excess_count);
}

#[test]
fn open_beside_many_remote_writers_takes_no_lease_and_inflates_after_its_creation() {
    let state = CacheState::new(Some(Bounds::new(0)), Some(PERMISSIONS));
    let mut driver = Driver::new(state, 0);
    driver.state.record_creation(0, false, CALL, driver.now);
    driver.state.add_handle(HandleUse::Write, WRITER);
    driver.state.record_remote_writers();
    driver.now += 100 * LOCK_TIMEOUT;
    assert_eq!(driver.run_steps(), []);
    driver.state.record_request(CALL.thread_id);
    assert_eq!(driver.run_steps(), [Step::Inflate]);
    assert!(driver.state.is_applied(driver.state.get_version()));
}

#[test]
fn forced_reply_does_not_replace_the_query_that_restores_a_lost_lease() {
    let mut driver = Driver::open(HandleUse::Append, 4);
    let version = driver.state.record_recall(true);
    driver.state.add_lock_holder(LockHolder::Truncate, CALL.request_id);
    driver.reply_to_truncate(2);
    driver.state.record_request(1);
    assert!(!driver.state.is_applied(version));
    assert_eq!(driver.run_steps(), [Step::Query]);
    assert!(driver.state.has_lease());
}

#[test]
fn lost_lease_inflates_the_size_of_an_appended_file_only_if_it_is_readable() {
    let mut driver = Driver::open(HandleUse::Append, 4);
    assert!(!driver.state.begin_unleased_period(false, driver.now));
    assert!(driver.state.begin_unleased_period(true, driver.now));
}

#[test]
fn consecutive_slow_queries_suspend_the_lease() {
    let mut driver = Driver::open(HandleUse::Read, 4);
    let slow_duration = 10 * MAX_SLOW_QUERY_DURATION;
    for (size, duration) in (5..).zip([slow_duration, Duration::ZERO, slow_duration, slow_duration]) {
        assert!(driver.state.has_lease() && !driver.state.may_be_inflated());
        driver.query_duration = duration;
        let version = driver.change_remotely(size);
        driver.run_steps();
        assert!(driver.state.is_acknowledged(version));
    }
    assert!(!driver.state.has_lease() && driver.state.may_be_inflated());
    (driver.now, driver.query_duration) = (driver.now + LEASE_BACKOFF_DURATION, Duration::ZERO);
    assert_eq!(driver.run_steps(), [Step::Query, Step::Refresh]);
    assert!(driver.state.has_lease() && driver.state.has_size(8));
}

#[test]
fn earlier_forced_reply_does_not_hide_the_inflation_of_a_lost_lease() {
    let mut driver = Driver::open(HandleUse::Write, 4);
    driver.state.add_lock_holder(LockHolder::Truncate, CALL.request_id);
    driver.reply_to_truncate(2);
    assert!(driver.state.begin_unleased_period(true, driver.now));
    driver.state.record_request(1);
    assert!(driver.state.may_be_inflated());
    assert_eq!(driver.run_steps(), [Step::Query, Step::Refresh]);
}

#[test]
fn extension_that_a_refresh_has_overtaken_still_bounds_the_size() {
    let mut driver = Driver::open(HandleUse::Append, 4);
    driver.state.record_pages();
    assert_eq!(driver.state.find_exposed_range(8), Some(4..8));
    driver.state.record_allocation(8, CALL.thread_id);
    driver.change_remotely(2);
    driver.run_steps();
    driver.now += LOCK_TIMEOUT;
    assert_eq!(driver.run_steps(), [Step::Refresh]);
    assert_eq!((driver.state.get_max_size(), driver.state.get_overtaken_extension_end()), (Some(2), 8));
    driver.state.add_lock_holder(LockHolder::Other, CALL.request_id);
    assert_eq!((driver.state.get_max_size(), driver.state.get_overtaken_extension_end()), (Some(8), 0));
}

#[test]
fn truncate_keeps_the_end_of_a_later_write_of_another_thread() {
    let mut driver = Driver::open(HandleUse::Write, 6);
    driver.state.add_lock_holder(LockHolder::Truncate, CALL.request_id);
    driver.reply_to_truncate(0);
    let (id, _) = driver.state.begin_write(Writer::Thread(2), WRITE_ID, 0..1);
    driver.state.record_stored_write(id, 1);
    driver.state.end_write(id, false);
    driver.state.add_lock_holder(LockHolder::Other, CALL.request_id);
    driver.state.remove_lock_holder(LockHolder::Other, driver.now);
    assert!(driver.find_position(1) == WritePosition::AtEnd);
}

#[test]
fn refresh_discards_a_status_from_before_an_overtaken_extension() {
    let apply_extensions: [fn(&mut CacheState); 2] = [
        |state| state.add_lock_holder(LockHolder::Other, CALL.request_id),
        |state| state.record_overtaken_step(8),
    ];
    for apply_extension in apply_extensions {
        let mut driver = Driver::open(HandleUse::Append, 4);
        driver.state.record_pages();
        driver.state.record_allocation(8, CALL.thread_id);
        driver.change_remotely(2);
        driver.run_steps();
        driver.now += LOCK_TIMEOUT;
        assert_eq!(driver.state.begin_step(driver.now), Some(Step::Refresh));
        driver.state.take_stale_calls();
        apply_extension(&mut driver.state);
        assert!(!driver.state.record_refresh((2, PERMISSIONS), (2, true), driver.now));
        assert_eq!(driver.state.get_max_size(), Some(8));
        assert!(driver.state.take_stale_calls());
        assert!(driver.state.record_refresh((2, PERMISSIONS), (2, true), driver.now));
    }
}

#[test]
fn page_read_waits_for_the_raise_after_a_lost_lease() {
    let mut driver = Driver::open(HandleUse::Append, 4);
    driver.state.record_recall(true);
    assert!(driver.state.may_lack_extension(8) && !driver.state.may_lack_extension(4));
    assert_eq!(driver.state.begin_step(driver.now), Some(Step::Query));
    driver.state.record_query(8, driver.now);
    driver.state.record_cached_size(4);
    assert!(driver.state.may_lack_extension(8));
    driver.state.record_cached_size(8);
    assert!(!driver.state.may_lack_extension(12));
}

#[test]
fn measurement_reveals_an_append_at_a_size_that_the_state_has_missed() {
    let mut driver = Driver::open(HandleUse::Write, 8);
    let (id, position) = driver.state.begin_write(WRITER, WRITE_ID, 4..6);
    assert!(position == WritePosition::Inside && !driver.state.is_below_measured_size(4));
    let check = driver.state.begin_measurement();
    assert!(!driver.state.record_measurement(check, Some(4)));
    assert_eq!(driver.state.review_write_position(id, 4).0, WritePosition::AtEnd);
    assert_eq!(driver.run_steps(), [Step::Query, Step::Refresh]);
}

#[test]
fn measured_size_falls_to_each_size_that_leaves_the_mount() {
    let replies: [fn(&mut CacheState); 3] = [
        |state| state.record_end_of_file(4),
        |state| _ = state.record_creation(4, true, CALL, Instant::now()),
        |state| state.record_forced_reply((4, PERMISSIONS), state.get_version(), CALL, Instant::now()),
    ];
    for (send_reply, is_during_measurement) in
        replies.into_iter().flat_map(|reply| [(reply, false), (reply, true)])
    {
        let state = &mut Driver::open(HandleUse::Write, 8).state;
        let check = state.begin_measurement();
        if is_during_measurement {
            send_reply(state);
        }
        assert!(state.record_measurement(check, Some(8)));
        if !is_during_measurement {
            assert!(state.is_below_measured_size(7));
            send_reply(state);
        }
        assert!(!state.is_below_measured_size(4));
    }
}

#[test]
fn stores_of_zeros_count_after_a_refresh_has_followed_a_truncate() {
    for has_lost_lease in [false, true] {
        let mut driver = Driver::open(HandleUse::Write, 4);
        driver.state.add_lock_holder(LockHolder::Truncate, CALL.request_id);
        driver.reply_to_truncate(2);
        if has_lost_lease {
            assert!(driver.state.begin_unleased_period(true, driver.now));
            assert!(driver.state.may_send_zeros_after(2));
        }
        driver.change_remotely(8);
        driver.state.record_marker(Some(CALL.get_marker()));
        assert_eq!(driver.run_steps(), [Step::Query, Step::Refresh]);
        assert!(driver.state.has_forced_reply() && !driver.state.may_send_zeros_after(2));
    }
}

#[test]
fn next_worker_waits_only_one_lease_for_a_marker_that_may_never_have_been_sent() {
    let mut old_driver = Driver::open(HandleUse::Write, 4);
    old_driver.state.add_lock_holder(LockHolder::Truncate, CALL.request_id);
    old_driver.reply_to_truncate(4);
    let mut driver = Driver::new(CacheState::new(None, None), 4);
    driver.state.restore_reply(old_driver.state.get_reply_record(FileId(2)).unwrap(), driver.now);
    driver.state.forget_kernel_state(driver.now);
    driver.state.add_handle(HandleUse::Write, WRITER);
    assert_eq!(driver.run_steps(), []);
    driver.now += stripefs_protocol::timing::PAGE_LEASE_DURATION;
    driver.state.check_caller(|thread_id| thread_id == CALL.thread_id);
    assert_eq!(driver.run_steps(), []);
    driver.state.check_caller(|_| false);
    assert_eq!(driver.run_steps(), [Step::Query, Step::Refresh]);
    assert_eq!(driver.pass_inode_lock(), [Step::Query, Step::Refresh]);
}

#[test]
fn lost_lease_inflates_the_size_only_after_the_reply_to_a_chmod_or_create_is_applied() {
    let replies: [fn(&mut CacheState); 2] = [
        |state| state.record_forced_reply((4, PERMISSIONS), state.get_version(), CALL, Instant::now()),
        |state| _ = state.record_creation(4, false, CALL, Instant::now()),
    ];
    for send_reply in replies {
        let Driver { mut state, now, .. } = Driver::open(HandleUse::Read, 4);
        send_reply(&mut state);
        assert!(!state.begin_unleased_period(true, now));
        state.record_marker(Some(CALL.get_marker()));
        assert!(state.begin_unleased_period(true, now));
    }
}

#[test]
fn mappable_open_waits_for_a_chmod_that_discards_pages() {
    let Driver { mut state, now, .. } = Driver::open_inflated();
    state.freeze();
    state.record_forced_reply((4, PERMISSIONS), state.get_version(), CALL, now);
    state.add_mappable_handle();
    state.record_marker(Some(CALL.get_marker()));
    assert!(state.delays_open_reply());
    state.record_request(CALL.thread_id);
    assert!(!state.delays_open_reply());
}

#[test]
fn overwrite_in_a_new_worker_adds_no_append_offset_below_the_size() {
    let mut old_driver = Driver::open(HandleUse::Write, 8);
    old_driver.state.record_unannounced_append();
    old_driver.reply_to_write(8..12);
    old_driver.state.retire_append_offsets();
    let events: [fn(&mut Driver); 3] = [
        |driver| driver.state.add_lock_holder(LockHolder::Other, CALL.request_id),
        |driver| driver.reply_to_write(0..4),
        |driver| driver.state.record_overtaken_step(4),
    ];
    for event in events {
        let mut driver = Driver::new(CacheState::new(None, None), 12);
        driver.state.restore_append_offsets(old_driver.state.get_append_record(FileId(2)).unwrap());
        driver.state.forget_kernel_state(driver.now);
        driver.state.add_handle(HandleUse::Write, WRITER);
        event(&mut driver);
        assert_eq!([0, 4, 12].map(|size| driver.state.may_be_kernel_size(size)), [false, false, true]);
    }
}

#[test]
fn page_read_of_a_new_worker_raises_a_size_that_would_omit_its_stores() {
    let (mut state, now) = (CacheState::new(None, None), Instant::now());
    state.forget_kernel_state(now);
    state.add_handle(HandleUse::Write, WRITER);
    let measurement =
        SizeMeasurement { file_size: 8, cached_size: Some(4), excess_count: state.get_excess_count() };
    let release = state.find_release(measurement, now, now).unwrap();
    assert!(!state.would_omit_stores(release, 8));
    state.add_mappable_handle();
    assert_eq!([4, 8].map(|end| state.would_omit_stores(release, end)), [false, true]);
    let mut chmod_state = state.clone();
    chmod_state.record_forced_reply((0, PERMISSIONS), state.get_version(), CALL, now);
    assert_eq!(chmod_state.begin_measured_raise(4, 8, chmod_state.get_excess_count()), None);
    assert!(state.begin_measured_raise(4, 8, measurement.excess_count).is_some());
}

#[test]
fn refresh_does_not_undo_the_raise_for_a_page_read() {
    let (mut state, now) = (CacheState::new(None, None), Instant::now());
    state.add_handle(HandleUse::Write, WRITER);
    assert_eq!(state.begin_step(now), Some(Step::Query));
    state.record_query(6, now);
    assert!(state.begin_measured_raise(4, 8, state.get_excess_count()).is_some());
    assert_eq!(state.get_refresh_size(6), Some(8));
}
