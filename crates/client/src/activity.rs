//! Counts calls by user, Slurm job and file, and reports them to the metadata leader for `stripefs top`.
//!
//! A call only adds to the counters of its own [`Account`]. The account's first call after a collection also
//! lists it with the [`Meter`], so an idle account costs nothing.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefs_layout::{BootTime, FileId, SessionId};
use stripefs_protocol::metadata::{
    Activity, ActivitySource, CallKind, JobOwner, REPORT_INTERVAL, ReportActivity, ReportSlowCalls,
    SessionReports,
};
use stripefs_runtime::Runtime;

use crate::context::Context;
use crate::job::{JobState, JobTable, LimitCharge};
use crate::session::is_report_due;

/// Bounds the memory between two reports.
const MAX_PENDING_COUNT: usize = 2048;
/// A report has this many rows with a file, as many without one, and one for the remainder.
const MAX_DETAILED_ROW_COUNT: usize = ReportActivity::MAX_ROW_COUNT / 2;

type Row = (ActivitySource, Activity);

struct AccountState {
    meter: Weak<Meter>,
    uid: u32,
    file: Option<FileId>,
    job: OnceLock<u32>,
    /// Supplies the job, which may become known after the file is opened.
    opener: OnceLock<Account>,
    /// In the order of [`Activity::to_array`].
    counters: [AtomicU64; 5],
    is_listed: AtomicBool,
    /// Before and after the job is known.
    job_states: [OnceLock<Arc<JobState>>; 2],
}

/// The calls of one user and job. A service that acts for others creates one for each of its callers.
#[derive(Clone)]
#[doc(hidden)]
pub struct Account(Arc<AccountState>);

pub(crate) struct WeakAccount(Weak<AccountState>);

impl WeakAccount {
    pub(crate) fn upgrade(&self) -> Option<Account> {
        self.0.upgrade().map(Account)
    }

    pub(crate) fn is_alive(&self) -> bool {
        self.0.strong_count() > 0
    }
}

impl Account {
    pub(crate) fn new(meter: &Arc<Meter>, uid: u32, job: Option<u32>, file: Option<FileId>) -> Self {
        let (opener, counters, is_listed, job_states) = Default::default();
        let job = job.map(OnceLock::from).unwrap_or_default();
        Self(Arc::new(AccountState {
            meter: Arc::downgrade(meter),
            uid,
            file,
            job,
            opener,
            counters,
            is_listed,
            job_states,
        }))
    }

    pub(crate) fn downgrade(&self) -> WeakAccount {
        WeakAccount(Arc::downgrade(&self.0))
    }

    fn get_job(&self) -> Option<u32> {
        self.0.opener.get().unwrap_or(self).0.job.get().copied()
    }

    pub(crate) fn get_job_state(&self) -> &Arc<JobState> {
        let owner = JobOwner { uid: self.0.uid, job: self.get_job() };
        self.0.job_states[usize::from(owner.job.is_some())]
            .get_or_init(|| self.0.meter.upgrade().unwrap_or_default().jobs.get_state(owner))
    }

    /// Returns whether its job or its user has a rate limit.
    pub fn is_limited(&self) -> bool {
        self.get_job_state().is_limited()
    }

    pub(crate) async fn wait_for_limits(
        &self,
        runtime: &Runtime,
        size: u64,
        exemption: impl Future<Output = ()>,
    ) -> LimitCharge {
        if !self.is_limited() {
            return LimitCharge::default();
        }
        Box::pin(self.get_job_state().wait_for_limits(runtime, size, exemption)).await
    }

    /// Attributes all calls that are not yet reported, and all later ones, to the Slurm job with the ID `job`.
    pub fn set_job(&self, job: u32) {
        _ = self.0.job.set(job);
        self.get_job_state().mark_active();
    }

    pub(crate) fn set_opener(&self, opener: &Account) {
        _ = self.0.opener.set(opener.clone());
    }

    /// Counts a call other than a read or a write, which a [`crate::File`] counts itself.
    pub fn record_metadata_call(&self) {
        self.record_activity(Activity { metadata_count: 1, ..Activity::default() });
    }

    /// Follows the end of a call that [`Self::record_metadata_call`] has counted.
    pub fn record_metadata_latency(&self, latency: Duration) {
        self.get_job_state().record_call(CallKind::Metadata, 0, latency);
    }

    pub(crate) fn record_read(&self, length: usize, latency: Duration) {
        self.get_job_state().record_call(CallKind::Read, length as u64, latency);
        self.record_activity(Activity { read_bytes: length as u64, read_count: 1, ..Activity::default() });
    }

    pub(crate) fn record_write(&self, length: usize, latency: Duration) {
        self.get_job_state().record_call(CallKind::Write, length as u64, latency);
        self.record_activity(Activity {
            written_bytes: length as u64,
            write_count: 1,
            ..Activity::default()
        });
    }

    #[inline]
    fn record_activity(&self, activity: Activity) {
        // With sequential consistency, a collection either sees these counts or has cleared `is_listed`.
        for (counter, value) in self.0.counters.iter().zip(activity.to_array()) {
            if value > 0 {
                counter.fetch_add(value, Ordering::SeqCst);
            }
        }
        if !self.0.is_listed.load(Ordering::SeqCst)
            && !self.0.is_listed.swap(true, Ordering::SeqCst)
            && let Some(meter) = self.0.meter.upgrade()
        {
            self.0.file.inspect(|file| meter.jobs.set_file_account(*file, self));
            meter.list_account(self.clone());
        }
    }

    fn take_row(&self) -> Row {
        let state = &*self.0;
        state.is_listed.store(false, Ordering::SeqCst);
        let job = self.get_job();
        let counts = state.counters.each_ref().map(|counter| counter.swap(0, Ordering::SeqCst));
        (ActivitySource { uid: Some(state.uid), job, file: state.file }, Activity::from_array(counts))
    }
}

#[derive(Default)]
struct MeterState {
    accounts: Vec<Account>,
    rows: FxHashMap<ActivitySource, Activity>,
    total: Activity,
}

#[derive(Default)]
pub(crate) struct Meter {
    state: Mutex<MeterState>,
    pub(crate) jobs: JobTable,
}

/// Keeps `count` rows, half for their bytes and half for their calls, and returns the others.
fn split_off_least_active(rows: &mut Vec<Row>, count: usize) -> Vec<Row> {
    if rows.len() <= count {
        return Vec::new();
    }
    rows.select_nth_unstable_by_key(count / 2, |(source, row)| (Reverse(row.get_total_bytes()), *source));
    rows[count / 2..].sort_unstable_by_key(|(source, row)| (Reverse(row.get_call_count()), *source));
    rows.split_off(count)
}

impl MeterState {
    fn collect_accounts(&mut self) {
        for (source, activity) in self.accounts.drain(..).map(|account| account.take_row()) {
            self.total += activity;
            *self.rows.entry(source).or_default() += activity;
        }
        if self.rows.len() > MAX_PENDING_COUNT {
            self.rows = self.take_rows(MAX_PENDING_COUNT / 4).into_iter().collect();
        }
    }

    /// Returns at most `2 * count + 1` rows with the same sum. The least active ones lose their file first,
    /// and then their user and job.
    fn take_rows(&mut self, count: usize) -> Vec<Row> {
        let mut rows: Vec<Row> = self.rows.extract_if(|source, _| source.file.is_some()).collect();
        for (source, activity) in split_off_least_active(&mut rows, count) {
            *self.rows.entry(ActivitySource { file: None, ..source }).or_default() += activity;
        }
        let mut remainder = self.rows.remove(&ActivitySource::default()).unwrap_or_default();
        let mut user_rows: Vec<Row> = self.rows.drain().collect();
        split_off_least_active(&mut user_rows, count).into_iter().for_each(|(_, row)| remainder += row);
        rows.extend(user_rows.into_iter().chain([(ActivitySource::default(), remainder)]));
        rows.retain(|(_, activity)| activity.get_call_count() > 0 || activity.get_total_bytes() > 0);
        rows
    }
}

impl Meter {
    fn list_account(&self, account: Account) {
        let mut state = self.state.lock();
        state.accounts.push(account);
        if state.accounts.len() >= MAX_PENDING_COUNT {
            state.collect_accounts();
        }
    }

    fn take_report_rows(&self) -> Vec<Row> {
        let mut state = self.state.lock();
        state.collect_accounts();
        state.take_rows(MAX_DETAILED_ROW_COUNT)
    }

    pub(crate) fn get_total(&self) -> Activity {
        let mut state = self.state.lock();
        state.collect_accounts();
        state.total
    }
}

/// Decides which of a session's polls carry reports. An idle client sends none.
pub(crate) struct ActivityReporter {
    start_time: BootTime,
    was_idle: bool,
}

impl ActivityReporter {
    pub(crate) fn new(now: BootTime) -> Self {
        Self { start_time: now, was_idle: true }
    }

    /// The next call may follow only after `hold`.
    pub(crate) fn take_due_reports(
        &mut self,
        context: &Context,
        session: SessionId,
        hold: Duration,
    ) -> SessionReports {
        let now = context.runtime.get_boot_time();
        let duration = now - self.start_time;
        if !is_report_due(REPORT_INTERVAL, duration, hold) {
            return SessionReports::default();
        }
        self.start_time = now;
        let (calls, rows) = (context.tracer.take_slowest_calls(), context.meter.take_report_rows());
        let is_unchanged = std::mem::replace(&mut self.was_idle, rows.is_empty()) && rows.is_empty();
        SessionReports {
            activity: (!is_unchanged).then_some(ReportActivity { session, duration, rows }),
            slow_calls: (!calls.is_empty()).then_some(ReportSlowCalls { session, calls }),
            jobs: None,
        }
    }
}

impl Context {
    /// Serves only a leader of the previous release.
    pub(crate) async fn send_activity_reports(&self, reports: SessionReports) {
        if let Some(report) = reports.slow_calls
            && let Err(error) = self.metadata.call(report, Some(REPORT_INTERVAL / 2)).await
        {
            tracing::debug!(%error, "cannot report the slow calls");
        }
        if let Some(report) = reports.activity
            && let Err(error) = self.metadata.call(report, Some(REPORT_INTERVAL / 2)).await
        {
            tracing::debug!(%error, "cannot report the activity");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_files_and_users_keep_the_sum_the_busiest_rows_and_the_memory_bound() {
        let meter = Arc::<Meter>::default();
        let (large_writer, frequent_caller) =
            (Account::new(&meter, 1, Some(7), Some(FileId(1))), Account::new(&meter, 2, None, None));
        for index in 0..100_000 {
            large_writer.record_write(1000, Duration::ZERO);
            frequent_caller.record_metadata_call();
            Account::new(&meter, 10 + index % 5000, None, Some(FileId(10 + u64::from(index))))
                .record_read(10, Duration::ZERO);
            let state = meter.state.lock();
            assert!(state.accounts.len().max(state.rows.len()) <= MAX_PENDING_COUNT);
        }
        let rows = meter.take_report_rows();
        assert_eq!(rows.len(), ReportActivity::MAX_ROW_COUNT);
        let mut sum = Activity::default();
        rows.iter().for_each(|(_, activity)| sum += *activity);
        assert_eq!(sum.to_array(), [1_000_000, 100_000_000, 100_000, 100_000, 100_000]);
        assert_eq!(meter.get_total(), sum);
        let find_row = |uid| rows.iter().find(|(source, _)| source.uid == Some(uid)).unwrap();
        assert_eq!(find_row(1).0, ActivitySource { uid: Some(1), job: Some(7), file: Some(FileId(1)) });
        assert_eq!((find_row(1).1.written_bytes, find_row(2).1.metadata_count), (100_000_000, 100_000));
        assert!(meter.take_report_rows().is_empty());
    }

    #[test]
    fn a_job_that_becomes_known_late_covers_the_earlier_calls_of_its_files() {
        let meter = Arc::<Meter>::default();
        let [caller, file] = [None, Some(FileId(2))].map(|file| Account::new(&meter, 1, None, file));
        file.set_opener(&caller);
        file.record_write(5, Duration::ZERO);
        caller.set_job(9);
        assert_eq!(meter.take_report_rows()[0].0.job, Some(9));
    }
}
