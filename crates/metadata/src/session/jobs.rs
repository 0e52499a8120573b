//! Divides each rate limit between the clients of its job or user, and sums the statistics of jobs.
//!
//! Both are in the leader's memory only. Clients send them again to a new leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use stripefs_layout::BootTime;
use stripefs_protocol::metadata::*;

/// Beyond this, the statistics that were reported least recently are dropped. Each takes about 1 KiB.
const MAX_SERIES_COUNT: usize = 131_072;
const DEMAND_LIFETIME: Duration = LIMITED_REPORT_INTERVAL.saturating_mul(3);
/// A division is repeated once one in this many of its clients has reported, so a report takes logarithmic time.
const DIVISION_REPORT_DIVISOR: usize = 16;

/// Returns the rate up to which each of `demands` is met, such that they use `limit` together.
fn compute_fair_rate(limit: u64, mut demands: Vec<u64>) -> u64 {
    demands.sort_unstable();
    let mut remaining = limit;
    for (index, &demand) in demands.iter().enumerate() {
        let equal_rate = remaining / (demands.len() - index) as u64;
        if demand >= equal_rate {
            return equal_rate.max(1);
        }
        remaining -= demand;
    }
    // The clients with the highest demands are those that could use the rest.
    let max_demand = demands.last().copied().unwrap_or(0);
    max_demand + remaining / demands.iter().filter(|demand| **demand >= max_demand / 2).count().max(1) as u64
}

#[derive(Default)]
struct Division {
    /// By series, with the time of the report.
    demands: FxHashMap<u64, (JobRates, BootTime)>,
    limits: JobRates,
    client_rates: JobRates,
    /// Since `client_rates` was computed.
    report_count: usize,
    time: BootTime,
}

impl Division {
    fn record_demand(&mut self, limits: JobRates, series: u64, demand: JobRates, now: BootTime) -> JobRates {
        self.demands.insert(series, (demand, now));
        self.report_count += 1;
        if self.report_count * DIVISION_REPORT_DIVISOR >= self.demands.len()
            || limits != self.limits
            || now - self.time >= LIMITED_REPORT_INTERVAL
        {
            self.demands.retain(|_, (_, time)| now - *time < DEMAND_LIFETIME);
            self.client_rates = std::array::from_fn(|index| match limits[index] {
                0 => 0,
                limit => {
                    compute_fair_rate(limit, self.demands.values().map(|(rates, _)| rates[index]).collect())
                }
            });
            (self.limits, self.report_count, self.time) = (limits, 0, now);
        }
        self.client_rates
    }
}

/// The job, the user and the series.
type SeriesKey = (u32, u32, u64);

#[derive(Default)]
pub(crate) struct JobTable {
    divisions: FxHashMap<JobSubject, Division>,
    next_cleanup_time: BootTime,
    statistics: BTreeMap<SeriesKey, (Box<JobStatistics>, BootTime)>,
    report_order: BTreeSet<(BootTime, SeriesKey)>,
}

impl JobTable {
    /// `limits` are those of the row's job and of its user.
    pub fn record_usage(&mut self, row: JobUsage, limits: [JobLimits; 2], now: BootTime) -> JobAllotment {
        let JobUsage { owner: JobOwner { uid, job }, series, mut demand, statistics } = row;
        if let Some((job, statistics)) = job.zip(statistics) {
            self.record_statistics((job, uid, series), statistics, now);
        }
        if now >= self.next_cleanup_time {
            self.next_cleanup_time = now + DEMAND_LIFETIME;
            self.divisions.retain(|_, division| now - division.time < 2 * DEMAND_LIFETIME);
        }
        let (subjects, mut rates) = ([job.map(JobSubject::Job), Some(JobSubject::User(uid))], [0; 2]);
        for (subject, limits) in subjects.into_iter().zip(limits) {
            let Some(subject) = subject.filter(|_| limits.rates != [0; 2]) else { continue };
            let parts =
                self.divisions.entry(subject).or_default().record_demand(limits.rates, series, demand, now);
            for (index, part) in parts.into_iter().enumerate().filter(|(_, part)| *part > 0) {
                // What the job's limit denies is left to the user's other jobs.
                demand[index] = demand[index].min(part);
                rates[index] = if rates[index] == 0 { part } else { rates[index].min(part) };
            }
        }
        let weight = limits.into_iter().map(|limits| limits.weight).find(|weight| *weight > 0);
        let subject = subjects[0].or(weight.and(subjects[1]));
        let weight = weight.unwrap_or(JobShare::DEFAULT_WEIGHT);
        JobAllotment { share: subject.map(|subject| JobShare { subject, weight }), rates }
    }

    fn record_statistics(&mut self, key: SeriesKey, statistics: Box<JobStatistics>, now: BootTime) {
        // A series only grows, and a separate report can overtake the one in a poll.
        let count_calls = |statistics: &JobStatistics| {
            statistics.latencies.iter().map(Distribution::get_count).fold(0, u64::saturating_add)
        };
        if self.statistics.get(&key).is_some_and(|(known, _)| count_calls(known) > count_calls(&statistics)) {
            return;
        }
        if let Some((_, time)) = self.statistics.insert(key, (statistics, now)) {
            self.report_order.remove(&(time, key));
        }
        self.report_order.insert((now, key));
        if self.statistics.len() > MAX_SERIES_COUNT
            && let Some((_, oldest_key)) = self.report_order.pop_first()
        {
            self.statistics.remove(&oldest_key);
        }
    }

    /// Returns a report without limits, and the job's users that it covers.
    pub fn summarize_job(&self, &GetJob { job, uid }: &GetJob) -> (JobReport, BTreeSet<u32>) {
        let (mut report, mut uids) = (JobReport::default(), BTreeSet::new());
        let last_uid = if uid == 0 { u32::MAX } else { uid };
        for (&(_, uid, _), (statistics, _)) in
            self.statistics.range((job, uid, 0)..=(job, last_uid, u64::MAX))
        {
            report.client_count += 1;
            *report.statistics += statistics;
            uids.insert(uid);
        }
        (report, uids)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_goes_to_the_clients_that_can_use_it() {
        assert_eq!(compute_fair_rate(100, vec![u64::MAX, 10, u64::MAX, 0]), 45);
        assert_eq!(compute_fair_rate(100, vec![30, 1, 29]), 50);
        assert_eq!(compute_fair_rate(100, vec![0]), 100);
        assert_eq!(compute_fair_rate(2, vec![u64::MAX; 3]), 1);
    }

    #[test]
    fn a_thousand_clients_share_a_limit_until_their_reports_end() {
        let mut table = JobTable::default();
        let limits =
            [JobLimits { weight: 0, rates: [1_000_000, 0] }, JobLimits { weight: 7, rates: [0, 5000] }];
        let mut report_usage = |series, now| {
            let owner = JobOwner { uid: 5, job: Some(9) };
            table.record_usage(
                JobUsage { owner, series, demand: [u64::MAX; 2], statistics: None },
                limits,
                now,
            )
        };
        (0..2000).for_each(|index| _ = report_usage(index % 1000, BootTime(0)));
        let share = Some(JobShare { subject: JobSubject::Job(9), weight: 7 });
        assert_eq!(report_usage(0, BootTime(0)), JobAllotment { share, rates: [1000, 5] });
        assert_eq!(report_usage(0, BootTime(0) + DEMAND_LIFETIME).rates, [1_000_000, 5000]);
    }
}
