//! The token buckets and the counters of one user's job on this client.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use futures::FutureExt;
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
/// The indexes of the limiters.
const BYTES: usize = 0;
const CALLS: usize = 1;

/// Of the bytes or of the calls.
#[derive(Default)]
struct Limiter {
    /// 0 without a limit.
    rate: u64,
    bucket: TokenBucket,
    /// Since the last report.
    used_amount: u64,
    empty_time: Duration,
    /// Since the job was last idle.
    charged_amount: u64,
}

impl Limiter {
    fn charge_amount(&mut self, amount: u64, now: BootTime) {
        if self.rate > 0 && amount > 0 {
            self.bucket.charge_bytes(amount, self.rate, now, BURST_DURATION);
            self.used_amount += amount;
            self.charged_amount += amount;
        }
    }

    /// Returns the unpaid part of the charges since the last call. The bucket keeps it.
    fn take_new_debt(&mut self, now: BootTime) -> u64 {
        let debt = (self.bucket.get_ready_time() - now).as_secs_f64() * self.rate as f64;
        std::mem::take(&mut self.charged_amount).min(debt as u64)
    }
}

/// Names the state that a transfer's bytes were charged to, if any.
#[derive(Default)]
#[doc(hidden)]
pub struct LimitCharge(Option<Arc<JobState>>);

impl LimitCharge {
    /// Follows a transfer that was `size` bytes shorter than its charge.
    pub fn refund_bytes(self, size: u64) {
        let Some(state) = self.0 else { return };
        let limiter = &mut state.counters.lock().limiters[BYTES];
        limiter.bucket.refund_bytes(size, limiter.rate);
        limiter.used_amount = limiter.used_amount.saturating_sub(size);
    }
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
    /// Of a job, the state of its user's calls outside of jobs. It applies the user's limits from one job to the next.
    user: Option<Arc<JobState>>,
    has_allotment: AtomicBool,
    share: RwLock<Option<JobShare>>,
    is_limited: AtomicBool,
    /// It has made a call since the last report.
    is_active: AtomicBool,
    /// The last report had no call.
    is_idle: AtomicBool,
    activated: Arc<Notify>,
    counters: Mutex<Counters>,
    /// Only the holder polls that limiter's bucket.
    queues: [tokio::sync::Mutex<()>; 2],
}

impl JobState {
    pub(super) fn new(
        totals: JobRecord,
        record: Option<Record<JobRecord>>,
        activity_time: BootTime,
        activated: Arc<Notify>,
        user: Option<Arc<JobState>>,
    ) -> Self {
        let (has_allotment, share, is_limited, is_active, queues) = Default::default();
        let (owner, (limiters, report_time, reported_term)) = (totals.owner, Default::default());
        let counters =
            Mutex::new(Counters { limiters, totals, record, activity_time, report_time, reported_term });
        let is_idle = true.into();
        Self {
            owner,
            user,
            has_allotment,
            share,
            is_limited,
            is_active,
            is_idle,
            activated,
            counters,
            queues,
        }
    }

    pub(super) fn get_share(&self) -> Option<JobShare> {
        *self.share.read()
    }

    /// Returns the state whose limits apply. A new job lacks its own until its first report is answered.
    fn get_charged_state(self: &Arc<Self>) -> &Arc<Self> {
        self.user.as_ref().filter(|_| !self.has_allotment.load(SeqCst)).unwrap_or(self)
    }

    pub(crate) fn is_limited(self: &Arc<Self>) -> bool {
        self.get_charged_state().is_limited.load(Relaxed)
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

    /// Waits until the limits permit a call or `exemption` completes, and charges the call with `size` bytes in either case.
    pub(crate) async fn wait_for_limits(
        self: &Arc<Self>,
        runtime: &Runtime,
        size: u64,
        exemption: impl Future<Output = ()>,
    ) -> LimitCharge {
        let (_wait, start_time) = (Wait::begin(DelayCause::Queue), runtime.get_boot_time());
        let (state, exemption) = (self.get_charged_state(), pin!(exemption));
        let exemption = exemption.shared();
        for (index, amount) in [(CALLS, 1), (BYTES, size)].into_iter().filter(|(_, amount)| *amount > 0) {
            let wait = async {
                // A job that starts or resumes waits for the debt of its user's earlier jobs.
                if let Some(user) = &state.user
                    && state.counters.lock().limiters[index].charged_amount == 0
                {
                    user.wait_for_tokens(runtime, index, 0).await;
                }
                state.wait_for_tokens(runtime, index, amount).await;
            };
            tokio::select! {
                biased;
                () = wait => {}
                () = exemption.clone() => state.counters.lock().limiters[index].charge_amount(amount, runtime.get_boot_time()),
            }
        }
        let duration = runtime.get_boot_time() - start_time;
        self.counters.lock().change_statistics(|statistics| statistics.throttled_time += duration);
        LimitCharge(Some(state.clone()))
    }

    /// Waits until the limiter at `index` has no debt, and charges it with `amount`.
    async fn wait_for_tokens(&self, runtime: &Runtime, index: usize, amount: u64) {
        if self.counters.lock().limiters[index].rate == 0 {
            return;
        }
        let _turn = self.queues[index].lock().await;
        while let Some(delay) = self.try_charge_amount(index, amount, runtime.get_boot_time()) {
            self.mark_active();
            runtime.sleep(delay).await;
        }
    }

    /// Returns the time until the next attempt if the bucket is empty.
    fn try_charge_amount(&self, index: usize, amount: u64, now: BootTime) -> Option<Duration> {
        let limiter = &mut self.counters.lock().limiters[index];
        let delay = (limiter.bucket.get_ready_time() - now).min(RATE_POLL_INTERVAL);
        if delay.is_zero() {
            limiter.charge_amount(amount, now);
            return None;
        }
        limiter.empty_time += delay;
        Some(delay)
    }

    /// Returns `None` if the leader of `term` lacks nothing.
    pub(super) fn take_usage(&self, term: u64, now: BootTime) -> Option<JobUsage> {
        let counters = &mut *self.counters.lock();
        let is_active = self.is_active.swap(false, SeqCst);
        let was_idle = self.is_idle.swap(!is_active, SeqCst);
        if let Some(user) = self.user.as_ref().filter(|_| !is_active) {
            // The job may have ended without paying for its last calls.
            for (own, shared) in counters.limiters.iter_mut().zip(&mut user.counters.lock().limiters) {
                shared.charge_amount(own.take_new_debt(now), now);
            }
        }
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
        self.has_allotment.store(true, SeqCst);
    }
}
