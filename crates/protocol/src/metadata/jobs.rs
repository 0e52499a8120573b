//! The shares, limits and statistics of Slurm jobs and of users. All requests need version 5.

use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_layout::SessionId;

use super::RequestId;

/// The interval between a client's reports while it has an active job with a rate limit.
pub const LIMITED_REPORT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum JobSubject {
    Job(u32),
    /// All processes of a user, in any job or in none.
    User(u32),
}

/// The member of a fair queue that a request belongs to. It follows the encoding of a storage request, if there is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JobShare {
    pub subject: JobSubject,
    pub weight: u16,
}

impl JobShare {
    pub const DEFAULT_WEIGHT: u16 = 100;
    pub const MAX_WEIGHT: u16 = 10_000;
}

/// Bytes per second, and calls per second.
pub type JobRates = [u64; 2];

/// Each field is 0 if it is not set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobLimits {
    pub weight: u16,
    pub rates: JobRates,
}

/// `None` keeps a value, and 0 removes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetJobLimits {
    pub id: RequestId,
    pub subject: JobSubject,
    pub weight: Option<u16>,
    pub rates: [Option<u64>; 2],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListJobLimits;

/// Bucket `index` counts the values above `2^(index - 1)` and up to `2^index`. The last one has no upper bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Distribution {
    pub counts: [u64; 24],
    pub sum: u64,
    pub max: u64,
}

impl Distribution {
    pub fn record_value(&mut self, value: u64) {
        let index = (u64::BITS - value.saturating_sub(1).leading_zeros()) as usize;
        self.counts[index.min(self.counts.len() - 1)] += 1;
        (self.sum, self.max) = (self.sum.saturating_add(value), self.max.max(value));
    }

    pub fn get_count(&self) -> u64 {
        self.counts.into_iter().fold(0, u64::saturating_add)
    }

    /// Returns the upper bound and the count of each bucket that is not empty.
    pub fn list_buckets(&self) -> impl Iterator<Item = (u64, u64)> {
        let get_bound = |index: usize| {
            if index + 1 < self.counts.len() { self.max.min(1_u64 << index) } else { self.max }
        };
        let buckets = self.counts.into_iter().enumerate().filter(|(_, count)| *count > 0);
        buckets.map(move |(index, count)| (get_bound(index), count))
    }

    /// Returns an upper bound of the value that `percentage` of the values do not exceed.
    pub fn get_percentile(&self, percentage: u8) -> u64 {
        let mut remaining_count = (u128::from(self.get_count()) * u128::from(percentage)).div_ceil(100);
        let mut buckets = self.list_buckets();
        let bucket = buckets.find(|(_, count)| {
            remaining_count = remaining_count.saturating_sub((*count).into());
            remaining_count == 0
        });
        bucket.map_or(0, |(bound, _)| bound)
    }
}

impl AddAssign<&Self> for Distribution {
    fn add_assign(&mut self, other: &Self) {
        self.counts = std::array::from_fn(|index| self.counts[index].saturating_add(other.counts[index]));
        (self.sum, self.max) = (self.sum.saturating_add(other.sum), self.max.max(other.max));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallKind {
    Read,
    Write,
    Metadata,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobStatistics {
    /// In bytes, of the reads and of the writes.
    pub sizes: [Distribution; 2],
    /// In microseconds, by [`CallKind`].
    pub latencies: [Distribution; 3],
    /// The sum of the times that calls have waited for a limit.
    pub throttled_time: Duration,
}

impl JobStatistics {
    pub fn record_call(&mut self, kind: CallKind, size: u64, latency: Duration) {
        self.sizes.get_mut(kind as usize).into_iter().for_each(|sizes| sizes.record_value(size));
        self.latencies[kind as usize].record_value(latency.as_micros() as u64);
    }
}

impl AddAssign<&Self> for JobStatistics {
    fn add_assign(&mut self, other: &Self) {
        let sums = self.sizes.iter_mut().chain(&mut self.latencies);
        sums.zip(other.sizes.iter().chain(&other.latencies)).for_each(|(sum, part)| *sum += part);
        self.throttled_time = self.throttled_time.saturating_add(other.throttled_time);
    }
}

/// The processes of one user in one Slurm job, or in none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobOwner {
    pub uid: u32,
    pub job: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobUsage {
    pub owner: JobOwner,
    /// Identifies one client's counters for `owner`, across its sessions.
    pub series: u64,
    /// What the client would use. `u64::MAX` is all that it can get.
    pub demand: JobRates,
    /// The totals of `series`, if `owner` has a job.
    pub statistics: Option<Box<JobStatistics>>,
}

/// Returns an allotment for each row. A repetition changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportJobs {
    pub session: SessionId,
    pub rows: Vec<JobUsage>,
}

impl ReportJobs {
    pub const MAX_ROW_COUNT: usize = 32;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobAllotment {
    /// Without one, the client is a member of the servers' queues by itself.
    pub share: Option<JobShare>,
    /// This client's part of the limits, or 0 without one.
    pub rates: JobRates,
}

/// Returns what the processes of `uid` have done in `job`, or those of all users if `uid` is 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetJob {
    pub job: u32,
    pub uid: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobReport {
    /// A client counts once for each user. 0 if the job is unknown.
    pub client_count: u64,
    pub statistics: Box<JobStatistics>,
    /// Those of the job and of its users.
    pub limits: Vec<(JobSubject, JobLimits)>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_upper_bounds_that_never_exceed_the_maximum() {
        let mut distribution = Distribution::default();
        assert_eq!(distribution.get_percentile(50), 0);
        [0, 4096, 4096, 4097].into_iter().for_each(|value| distribution.record_value(value));
        assert_eq!(Vec::from_iter(distribution.list_buckets()), [(1, 1), (4096, 2), (4097, 1)]);
        assert_eq!([25, 50, 75, 99].map(|share| distribution.get_percentile(share)), [1, 4096, 4096, 4097]);
        distribution.record_value(u64::MAX);
        assert_eq!([80, 100].map(|share| distribution.get_percentile(share)), [8192, u64::MAX]);
    }
}
