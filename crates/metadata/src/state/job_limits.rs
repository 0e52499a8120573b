//! The weights and rate limits of jobs and users.

use stripefs_consensus::{Transaction, View};
use stripefs_protocol::metadata::{JobLimits, JobSubject, SetJobLimits};

use super::tables::JOB_LIMITS;
use crate::failure::Result;

fn get_key(subject: JobSubject) -> (u8, u64) {
    match subject {
        JobSubject::Job(job) => (0, job.into()),
        JobSubject::User(uid) => (1, uid.into()),
    }
}

pub(crate) fn get_limits(view: &dyn View, subject: JobSubject) -> Result<JobLimits> {
    Ok(JOB_LIMITS.get_row(view, &get_key(subject))?.map(|(_, limits)| limits).unwrap_or_default())
}

pub(crate) fn list_limits(view: &dyn View) -> Result<Vec<(JobSubject, JobLimits)>> {
    Ok(JOB_LIMITS.scan_rows(view, &(), None, usize::MAX)?.into_iter().map(|(_, row)| row).collect())
}

pub(super) fn set_limits(transaction: &mut dyn Transaction, request: &SetJobLimits) -> Result<()> {
    let (key, old_limits) = (get_key(request.subject), get_limits(transaction, request.subject)?);
    let limits = JobLimits {
        weight: request.weight.unwrap_or(old_limits.weight),
        rates: std::array::from_fn(|index| request.rates[index].unwrap_or(old_limits.rates[index])),
    };
    if limits == JobLimits::default() {
        JOB_LIMITS.delete_row(transaction, &key);
    } else {
        JOB_LIMITS.put_row(transaction, &key, &(request.subject, limits));
    }
    Ok(())
}
