//! The token buckets and the counters of one user's job on this client.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use stripefs_flow::TokenBucket;
use stripefs_handover::{Persistent, Record, RecordKind};
use stripefs_layout::BootTime;
use stripefs_protocol::metadata::{
    CallKind, DelayCause, JobAllotment, JobOwner, JobShare, JobStatistics, JobUsage,
};
use stripefs_runtime::Runtime;
use tokio::sync::Notify;

use crate::slow_calls::Wait;

const BURST_DURATION: Duration = Duration::from_millis(250);
/// The first waiting call notices a new rate within this time.
const RATE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Of the bytes or of the calls.
#[derive(Default)]
struct Limiter {
    /// 0 without a limit.
    rate: u64,
    bucket: TokenBucket,
    /// Since the last report.
    used_amount: u64,
    empty_time: Duration,
}

/// The statistics of one series, which a successor continues.
#[derive(Serialize, Deserialize)]
pub(crate) struct JobRecord {
    pub(super) owner: JobOwner,
    /// Differs from that of each other state of any client.
    pub(super) series: u64,
    pub(super) statistics: JobStatistics,
}

impl Persistent for JobRecord {
    const KIND: RecordKind = RecordKind::JobStatistics;
}

struct Counters {
    limiters: [Limiter; 2],
    totals: JobRecord,
    /// A worker can be killed at any time, so each change of `totals` is stored.
    record: Option<Record<JobRecord>>,
    /// Of the last report with calls.
    activity_time: BootTime,
    report_time: BootTime,
    /// Of the leader that has the current `statistics`.
    reported_term: Option<u64>,
}

impl Counters {
    fn change_statistics(&mut self, change: impl FnOnce(&mut JobStatistics)) {
        change(&mut self.totals.statistics);
        self.record.iter_mut().for_each(|record| record.update(&self.totals));
    }
}

pub(crate) struct JobState {
    owner: JobOwner,
    share: RwLock<Option<JobShare>>,
    is_limited: AtomicBool,
    /// It has made a call since the last report.
    is_active: AtomicBool,
    /// The last report had no call.
    is_idle: AtomicBool,
    activated: Arc<Notify>,
    counters: Mutex<Counters>,
    /// Only the holder polls the buckets.
    queue: tokio::sync::Mutex<()>,
}

impl JobState {
    pub(super) fn new(
        totals: JobRecord,
        record: Option<Record<JobRecord>>,
        activity_time: BootTime,
        activated: Arc<Notify>,
    ) -> Self {
        let (share, is_limited, is_active, queue) = Default::default();
        let (owner, (limiters, report_time, reported_term)) = (totals.owner, Default::default());
        let counters =
            Mutex::new(Counters { limiters, totals, record, activity_time, report_time, reported_term });
        Self { owner, share, is_limited, is_active, is_idle: true.into(), activated, counters, queue }
    }

    pub(super) fn get_share(&self) -> Option<JobShare> {
        *self.share.read()
    }

    pub(crate) fn is_limited(&self) -> bool {
        self.is_limited.load(Relaxed)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.is_idle.load(SeqCst)
    }

    pub(crate) fn mark_active(&self) {
        if !self.is_active.load(SeqCst) && !self.is_active.swap(true, SeqCst) && self.is_idle() {
            self.activated.notify_one();
        }
    }

    pub(crate) fn record_call(&self, kind: CallKind, size: u64, latency: Duration) {
        if self.owner.job.is_some() {
            self.counters.lock().change_statistics(|statistics| statistics.record_call(kind, size, latency));
        }
        self.mark_active();
    }

    /// Waits until the limits permit a call, and charges it with `size` bytes.
    pub(crate) async fn wait_for_limits(&self, runtime: &Runtime, size: u64) {
        let (_wait, start_time) = (Wait::begin(DelayCause::Queue), runtime.get_boot_time());
        let _turn = self.queue.lock().await;
        while let Some(delay) = self.charge_call(size, start_time, runtime.get_boot_time()) {
            self.mark_active();
            runtime.sleep(delay).await;
        }
    }

    /// Returns the time until the next attempt if a bucket is empty.
    fn charge_call(&self, size: u64, start_time: BootTime, now: BootTime) -> Option<Duration> {
        let mut counters = self.counters.lock();
        let limiters = &mut counters.limiters;
        let amounts = [size, 1];
        for (limiter, amount) in limiters.iter_mut().zip(amounts) {
            let delay = (limiter.bucket.get_ready_time() - now).min(RATE_POLL_INTERVAL);
            if amount > 0 && !delay.is_zero() {
                limiter.empty_time += delay;
                return Some(delay);
            }
        }
        for (limiter, amount) in limiters.iter_mut().zip(amounts).filter(|(limiter, _)| limiter.rate > 0) {
            limiter.bucket.charge_bytes(amount, limiter.rate, now, BURST_DURATION);
            limiter.used_amount += amount;
        }
        counters.change_statistics(|statistics| statistics.throttled_time += now - start_time);
        None
    }

    /// Returns `None` if the leader of `term` lacks nothing.
    pub(super) fn take_usage(&self, term: u64, now: BootTime) -> Option<JobUsage> {
        let counters = &mut *self.counters.lock();
        let is_active = self.is_active.swap(false, SeqCst);
        let was_idle = self.is_idle.swap(!is_active, SeqCst);
        if is_active {
            (counters.activity_time, counters.reported_term) = (now, None);
        } else if self.owner.job.is_none()
            || counters.activity_time == BootTime::default()
            || counters.reported_term >= Some(term)
        {
            return None;
        }
        let duration = now - std::mem::replace(&mut counters.report_time, now);
        let demand = counters.limiters.each_mut().map(|limiter| {
            let (amount, empty_time) =
                (std::mem::take(&mut limiter.used_amount), std::mem::take(&mut limiter.empty_time));
            match is_active {
                false => 0,
                true if was_idle || limiter.rate == 0 || 2 * empty_time >= duration => u64::MAX,
                true => (amount as f64 / duration.as_secs_f64()) as u64,
            }
        });
        Some(JobUsage {
            owner: self.owner,
            series: counters.totals.series,
            demand,
            statistics: self.owner.job.map(|_| Box::new(counters.totals.statistics.clone())),
        })
    }

    pub(super) fn get_activity_time(&self) -> BootTime {
        self.counters.lock().activity_time
    }

    /// Follows the reply of the leader of `term`, or of a later one. Without a reply, the last allotment stays.
    pub(super) fn apply_allotment(
        &self,
        JobAllotment { share, rates }: JobAllotment,
        term: u64,
        now: BootTime,
    ) {
        let mut counters = self.counters.lock();
        counters.reported_term = Some(term);
        for (limiter, rate) in counters.limiters.iter_mut().zip(rates) {
            match (std::mem::replace(&mut limiter.rate, rate), rate) {
                (0, _) | (_, 0) => limiter.bucket = TokenBucket::default(),
                (old_rate, _) => limiter.bucket.change_rate(old_rate, rate, now),
            }
        }
        *self.share.write() = share;
        self.is_limited.store(rates != [0; 2], Relaxed);
    }
}
