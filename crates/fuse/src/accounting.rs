//! Attributes requests to users and Slurm jobs, and measures their duration.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus::{Histogram, HistogramOpts, HistogramVec, IntGauge};
use rustc_hash::FxHashMap;
use stripefs_client::{Account, Client, find_slurm_job};

use crate::inspection::Thread;

/// A thread's job is looked up again after this time, because its ID may have been reused.
const ACCOUNT_LIFETIME: Duration = Duration::from_secs(10);
/// A launcher can call before it joins the job's cgroup or executes the program, and an open file keeps its opener's
/// account. So a thread without a job is looked up again after each of these delays, which cover the account's lifetime.
const RETRY_DELAYS: [Duration; 3] =
    [Duration::from_millis(200), Duration::from_secs(2), Duration::from_secs(8)];
const SHARD_COUNT: usize = 16;
const MAX_ACCOUNT_COUNT_PER_SHARD: usize = 1024;
/// The job of a thread beyond this stays unknown for [`ACCOUNT_LIFETIME`].
const MAX_QUEUED_LOOKUP_COUNT: usize = 4096;
/// In seconds. One bound is the longest stall that a single fault may cause.
const DURATION_BUCKETS: [f64; 12] = [1e-4, 2.5e-4, 1e-3, 2.5e-3, 0.01, 0.025, 0.1, 0.25, 1.0, 2.5, 5.0, 30.0];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequestClass {
    Read,
    /// An attempt that was sent may be applied until its deadline, even if the request is abandoned.
    Write,
    /// It may wait for another program for any time.
    Lock,
    Metadata,
}

/// The Prometheus metrics of a mount's requests.
#[derive(Clone)]
pub struct RequestMetrics {
    pub durations: HistogramVec,
    pub running_count: IntGauge,
}

/// The accounts of recent callers, by thread ID and user ID.
type Shard = FxHashMap<(u32, u32), (Account, Instant)>;

/// Gives each received account the job of its thread. Returns once the sender is dropped.
fn run_job_lookups(receiver: &Receiver<(u32, Account)>) {
    // By the index in `RETRY_DELAYS`, so each queue is ordered by time.
    let mut retries: [VecDeque<(Instant, (u32, Account))>; RETRY_DELAYS.len()] = Default::default();
    loop {
        let next_retry =
            retries.iter().enumerate().filter_map(|(index, queue)| Some((queue.front()?.0, index))).min();
        let timeout =
            next_retry.map_or(Duration::MAX, |(time, _)| time.saturating_duration_since(Instant::now()));
        let (delay_index, (thread_id, account)) = match receiver.recv_timeout(timeout) {
            Ok(lookup) => (0, lookup),
            Err(RecvTimeoutError::Disconnected) => return,
            Err(RecvTimeoutError::Timeout) => {
                let Some((_, index)) = next_retry else { continue };
                let Some((_, lookup)) = retries[index].pop_front() else { continue };
                (index + 1, lookup)
            }
        };
        let Some(directory) = Thread(thread_id).find_directory() else { continue };
        if let Some(job) = find_slurm_job(&directory) {
            account.set_job(job);
        } else if let Some(queue) = retries.get_mut(delay_index)
            && queue.len() < MAX_QUEUED_LOOKUP_COUNT
            && directory.exists()
        {
            queue.push_back((Instant::now() + RETRY_DELAYS[delay_index], (thread_id, account)));
        }
    }
}

pub(crate) struct Accounting {
    client: Client,
    shards: [Mutex<Shard>; SHARD_COUNT],
    job_lookups: SyncSender<(u32, Account)>,
    pub(crate) metrics: RequestMetrics,
    /// By [`RequestClass`].
    durations: [Histogram; 4],
}

impl Accounting {
    pub(crate) fn start(client: Client) -> std::io::Result<Self> {
        let (job_lookups, receiver) = sync_channel::<(u32, Account)>(MAX_QUEUED_LOOKUP_COUNT);
        // A lookup can block until the caller's request is answered, so no request waits for one.
        std::thread::Builder::new().name("job-lookup".into()).spawn(move || run_job_lookups(&receiver))?;
        let options =
            HistogramOpts::new("stripefs_mount_request_duration_seconds", "The time to answer the kernel.");
        let metrics = RequestMetrics {
            durations: HistogramVec::new(options.buckets(DURATION_BUCKETS.into()), &["operation"])
                .expect("the name and the buckets are valid"),
            running_count: IntGauge::new(
                "stripefs_mount_running_requests",
                "Requests that are not answered yet.",
            )
            .expect("the name is valid"),
        };
        let durations =
            ["read", "write", "lock", "metadata"].map(|name| metrics.durations.with_label_values(&[name]));
        Ok(Self { client, shards: Default::default(), job_lookups, metrics, durations })
    }

    pub(crate) fn get_account(&self, thread_id: u32, uid: u32) -> Account {
        let (mut shard, now) = (self.shards[thread_id as usize % SHARD_COUNT].lock(), Instant::now());
        if let Some((account, _)) = shard.get(&(thread_id, uid)).filter(|(_, expiry)| now < *expiry) {
            return account.clone();
        }
        if shard.len() >= MAX_ACCOUNT_COUNT_PER_SHARD {
            shard.clear();
        }
        let account = self.client.create_account(uid);
        shard.insert((thread_id, uid), (account.clone(), now + ACCOUNT_LIFETIME));
        drop(shard);
        _ = self.job_lookups.try_send((thread_id, account.clone()));
        account
    }

    /// Returns the values for [`Self::end_request`]. Open files count their own reads and writes.
    pub(crate) fn begin_request(
        &self,
        class: RequestClass,
        thread_id: u32,
        uid: u32,
    ) -> (Instant, Option<Account>) {
        // The kernel sends a release in the background, without a caller.
        let is_counted =
            matches!(class, RequestClass::Lock | RequestClass::Metadata) && (thread_id, uid) != (0, 0);
        let account =
            is_counted.then(|| self.get_account(thread_id, uid)).inspect(Account::record_metadata_call);
        self.metrics.running_count.inc();
        (Instant::now(), account)
    }

    pub(crate) fn end_request(&self, class: RequestClass, start_time: Instant, account: Option<Account>) {
        let duration = start_time.elapsed();
        self.metrics.running_count.dec();
        self.durations[class as usize].observe(duration.as_secs_f64());
        if let Some(account) = account.filter(|_| class == RequestClass::Metadata) {
            account.record_metadata_latency(duration);
        }
    }
}
