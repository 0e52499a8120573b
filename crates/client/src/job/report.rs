//! Reports the demands and statistics of this client's jobs, and applies the leader's allotments.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use stripefs_layout::BootTime;
use stripefs_protocol::metadata::{GetJob, JobReport, LIMITED_REPORT_INTERVAL, REPORT_INTERVAL, ReportJobs};

use super::JobTable;
use crate::context::Context;
use crate::session::Session;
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

impl Context {
    /// Returns whether an active job has a rate limit.
    async fn send_job_reports(&self, session: &Session) -> bool {
        let (table, term) = (&self.meter.jobs, self.sessions.get_quota_revision().leader_term);
        let states = Vec::from_iter(table.states.lock().values().cloned());
        let rows = states
            .iter()
            .filter_map(|state| Some((state, state.take_usage(term, self.runtime.get_boot_time())?)));
        for chunk in Vec::from_iter(rows).chunks(ReportJobs::MAX_ROW_COUNT) {
            let report =
                ReportJobs { session: session.id, rows: chunk.iter().map(|(_, row)| row.clone()).collect() };
            match self.metadata.call(report, Some(REPORT_INTERVAL / 2)).await {
                Ok(allotments) => chunk.iter().zip(allotments).for_each(|((state, _), allotment)| {
                    state.apply_allotment(allotment, term, self.runtime.get_boot_time());
                    table.has_shares.fetch_or(allotment.share.is_some(), Ordering::Relaxed);
                }),
                Err(error) => {
                    tracing::debug!(%error, "cannot report the jobs");
                    break;
                }
            }
        }
        states.iter().any(|state| state.is_limited() && !state.is_idle())
    }

    /// Sends the statistics that would otherwise end with this client.
    pub(crate) async fn send_last_job_report(&self, session: &Session) {
        let has_job = self.meter.jobs.states.lock().keys().any(|owner| owner.job.is_some());
        if has_job {
            self.send_job_reports(session).await;
        }
    }

    /// An idle client sends nothing, except once to a new leader.
    pub(crate) async fn report_jobs(&self, session: &Session) -> ! {
        let table = &self.meter.jobs;
        loop {
            self.runtime.sleep(MIN_REPORT_INTERVAL).await;
            let is_limited = self.send_job_reports(session).await;
            table.remove_unused_entries(self.runtime.get_boot_time());
            let interval = if is_limited { LIMITED_REPORT_INTERVAL } else { REPORT_INTERVAL };
            _ = self
                .runtime
                .run_with_timeout(interval - MIN_REPORT_INTERVAL, table.job_activated.notified())
                .await;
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
