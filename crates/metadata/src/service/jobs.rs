//! Answers the reports of jobs, and the queries of their statistics.

use stripefs_consensus::View;
use stripefs_protocol::metadata::*;

use super::Leader;
use crate::failure::Result;
use crate::state::job_limits::get_limits;

impl Leader {
    /// Needs no quorum, because the next report corrects an outdated allotment.
    pub async fn record_job_usage(&self, ReportJobs { rows, .. }: ReportJobs) -> Result<Vec<JobAllotment>> {
        let owners = Vec::from_iter(rows.iter().map(|row| row.owner));
        let read_limits = move |view: &dyn View| {
            let get_owner_limits = |JobOwner { uid, job }| {
                let job_limits = job.map(|job| get_limits(view, JobSubject::Job(job))).transpose()?;
                Ok([job_limits.unwrap_or_default(), get_limits(view, JobSubject::User(uid))?])
            };
            owners.into_iter().map(get_owner_limits).collect()
        };
        let limits: Vec<_> = self.read_applied_rows(read_limits).await?;
        let (now, mut table) = (self.runtime.get_boot_time(), self.jobs.lock());
        Ok(rows.into_iter().zip(limits).map(|(row, limits)| table.record_usage(row, limits, now)).collect())
    }

    pub async fn get_job(&self, request: GetJob) -> Result<JobReport> {
        let (mut report, uids) = self.jobs.lock().summarize_job(&request);
        self.read_state(move |view| {
            let job = (report.client_count > 0).then_some(JobSubject::Job(request.job));
            for subject in job.into_iter().chain(uids.into_iter().map(JobSubject::User)) {
                let limits = get_limits(view, subject)?;
                report.limits.extend((limits != JobLimits::default()).then_some((subject, limits)));
            }
            Ok(report)
        })
        .await
    }
}
