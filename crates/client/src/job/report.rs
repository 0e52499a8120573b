//! Reports the demands and statistics of this client's jobs, and applies the leader's allotments.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use stripefs_layout::{BootTime, SessionId};
use stripefs_protocol::metadata::{
    GetJob, JobAllotment, JobReport, JobUsage, LIMITED_REPORT_INTERVAL, REPORT_INTERVAL, ReportJobs,
};

use super::{JobState, JobTable};
use crate::context::Context;
use crate::session::{Session, is_report_due};
use crate::{Client, Result};

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// The statistics of a job without calls are kept for a new leader for this long.
const RETENTION_DURATION: Duration = Duration::from_secs(24 * 3600);
const MAX_RETAINED_JOB_COUNT: usize = 1024;

impl JobTable {
    fn remove_unused_entries(&self, now: BootTime) {
        self.file_accounts.write().retain(|_, account| account.is_alive());
        let mut states = self.states.lock();
        let unused = states.iter().filter(|(_, state)| state.is_idle() && Arc::strong_count(state) == 1);
        let mut unused =
            Vec::from_iter(unused.map(|(owner, state)| (now - state.get_activity_time(), *owner)));
        unused.sort_unstable();
        for (index, (age, owner)) in unused.into_iter().enumerate() {
            if index >= MAX_RETAINED_JOB_COUNT || age >= RETENTION_DURATION {
                states.remove(&owner);
            }
        }
    }
}

/// The rows of one report, which are for the leader of `term` or a later one.
pub(crate) struct JobRows {
    term: u64,
    rows: Vec<(Arc<JobState>, JobUsage)>,
}

impl JobRows {
    pub(crate) fn build_report(&self, session: SessionId) -> ReportJobs {
        ReportJobs { session, rows: self.rows.iter().map(|(_, row)| row.clone()).collect() }
    }
}

impl Context {
    pub(crate) fn get_job_report_interval(&self) -> Duration {
        let states = self.meter.jobs.states.lock();
        let is_limited = states.values().any(|state| state.is_limited() && !state.is_idle());
        if is_limited { LIMITED_REPORT_INTERVAL } else { REPORT_INTERVAL }
    }

    /// An idle client has none, except once for a new leader.
    fn take_job_reports(&self) -> Vec<JobRows> {
        let (table, term) = (&self.meter.jobs, self.sessions.get_quota_revision().leader_term);
        let now = self.runtime.get_boot_time();
        *table.report_time.lock() = now;
        table.remove_unused_entries(now);
        let states = Vec::from_iter(table.states.lock().values().cloned());
        let take_row = |state: Arc<JobState>| state.take_usage(term, now).map(|row| (state, row));
        let rows = Vec::from_iter(states.into_iter().filter_map(take_row));
        rows.chunks(ReportJobs::MAX_ROW_COUNT).map(|rows| JobRows { term, rows: rows.to_vec() }).collect()
    }

    /// Returns the report for a poll that the leader may hold for `hold`, and sends the rows that exceed it.
    pub(crate) fn take_due_job_report(
        self: &Arc<Self>,
        session: SessionId,
        hold: Duration,
    ) -> Option<JobRows> {
        let elapsed = self.runtime.get_boot_time() - *self.meter.jobs.report_time.lock();
        if !is_report_due(self.get_job_report_interval(), elapsed, hold) {
            return None;
        }
        let mut reports = self.take_job_reports();
        let last = reports.pop();
        if !reports.is_empty() {
            let context = self.clone();
            self.runtime.spawn(async move { context.send_job_reports(session, reports).await });
        }
        last
    }

    pub(crate) fn apply_allotments(&self, report: &JobRows, allotments: Vec<JobAllotment>) {
        for ((state, _), allotment) in report.rows.iter().zip(allotments) {
            state.apply_allotment(allotment, report.term, self.runtime.get_boot_time());
            self.meter.jobs.has_shares.fetch_or(allotment.share.is_some(), Ordering::Relaxed);
        }
    }

    pub(crate) async fn send_job_reports(&self, session: SessionId, reports: Vec<JobRows>) {
        for report in reports {
            match self.metadata.call(report.build_report(session), Some(REPORT_INTERVAL / 2)).await {
                Ok(allotments) => self.apply_allotments(&report, allotments),
                Err(error) => return tracing::debug!(%error, "cannot report the jobs"),
            }
        }
    }

    /// Sends the statistics that would otherwise end with this client.
    pub(crate) async fn send_last_job_report(&self, session: &Session) {
        let has_job = self.meter.jobs.states.lock().keys().any(|owner| owner.job.is_some());
        if has_job {
            self.send_job_reports(session.id, self.take_job_reports()).await;
        }
    }

    /// A job that was idle must learn its limits sooner than a poll returns.
    pub(crate) async fn report_activated_jobs(&self, session: &Session) -> ! {
        loop {
            self.meter.jobs.job_activated.notified().await;
            self.runtime.sleep(MIN_REPORT_INTERVAL).await;
            self.send_job_reports(session.id, self.take_job_reports()).await;
        }
    }
}

impl Client {
    /// Returns what the processes of `uid` have done in the Slurm job `job`, or those of all users if `uid` is 0.
    /// Each client reports that every 2 s.
    #[doc(hidden)]
    pub async fn get_job(&self, job: u32, uid: u32) -> Result<JobReport> {
        self.context.call_metadata(GetJob { job, uid }).await
    }
}
