//! Admits background work on one target. Applications never wait here: they only report what they did.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use stripefs_layout::{BootTime, FileId, KIB, MIB, ReplicaId};
use stripefs_protocol::storage::CopyPriority;
use stripefs_replication::TICK_INTERVAL;
use stripefs_runtime::Runtime;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

use super::feedback::{FLOOR_RATE, Feedback, Sample};
use super::link::WaitTotal;

const CLASS_COUNT: usize = 7;
const MIN_CHUNK_BYTES: u64 = 64 * KIB;
const IDLE_CHUNK_BYTES: u64 = 4 * MIB;
const MAX_CHUNK_BYTES: u64 = 8 * MIB;
/// Beside applications, a chunk is at least this many seconds of the spare rate.
const CHUNK_SECONDS: f64 = 0.005;
const MAX_CONCURRENCY: u64 = 8;
/// How long the chunks that one object fetches before they are read may occupy a limited link.
const MAX_PREFETCH_SECONDS: f64 = 0.25;
/// A shorter read of a backed object still fetches and replicates this much.
const MIN_UPLOAD_READ_BYTES: u64 = 256 * KIB;
/// A class saves up for this many chunks.
const BURST_CHUNK_COUNT: u64 = 4;
/// The part of the spare capacity that a class gets while a higher one runs.
const YIELD_FACTOR: f64 = 0.125;
/// A class runs for this long after its last chunk.
const ACTIVITY_DURATION: Duration = Duration::from_millis(300);
/// The further bytes that a copy other than a drain may move for each forwarded byte.
const FORWARD_RATIO: f64 = 0.5;
/// A drain's ratio for the writes to the files that it moves. Their writers already pay for a third copy, and
/// an overwrite spares the drain that range.
const DRAINED_FILE_RATIO: f64 = 0.1;
/// The further bytes that a drain may copy for each byte by which its sources grow. Those bytes spare it
/// nothing, so their third copy is a pure loss until the file has moved.
const DRAINED_GROWTH_RATIO: f64 = 4.0;
/// While writes wait longer than this for the disk, that ratio falls in proportion, because the copy's share
/// of the disk multiplies their wait.
const FULL_GROWTH_RATIO_LATENCY: Duration = Duration::from_millis(250);
const MIN_DRAINED_GROWTH_RATIO: f64 = 1.0;
/// A file counts as being drained for this long after its last chunk.
const DRAINED_FILE_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IoClass {
    Copy(CopyPriority),
    Scrub,
}

impl IoClass {
    fn get_index(self) -> usize {
        match self {
            Self::Copy(priority) => priority as usize,
            Self::Scrub => CLASS_COUNT - 1,
        }
    }

    /// Returns the bytes that the class may move for each application byte, however high the latency is.
    /// `journal/io-classes.md` compares other values.
    fn get_guaranteed_ratio(self) -> f64 {
        match self {
            Self::Copy(CopyPriority::Blocking | CopyPriority::Forced) => f64::INFINITY,
            Self::Copy(CopyPriority::Repair | CopyPriority::Restore | CopyPriority::Drain) => 0.5,
            Self::Copy(CopyPriority::Rebalance) => 0.1,
            Self::Scrub => 0.0,
        }
    }

    fn compute_guaranteed_rate(self, feedback: &Feedback) -> f64 {
        let (ratio, application_rate) = (self.get_guaranteed_ratio(), feedback.application_rate.max(1.0));
        match self {
            Self::Copy(CopyPriority::Drain) => {
                let drained_file_rate = feedback.drained_file_rate.min(application_rate);
                ratio * (application_rate - drained_file_rate)
                    + DRAINED_FILE_RATIO * drained_file_rate
                    + compute_growth_ratio(feedback.disk_latency) * feedback.drained_growth_rate
            }
            // Forwarding lasts as long as the copy does, so a slower copy costs applications more in total.
            Self::Copy(_) => ratio * application_rate + FORWARD_RATIO * feedback.forward_rate,
            Self::Scrub => 0.0,
        }
    }
}

fn compute_growth_ratio(disk_latency: Duration) -> f64 {
    let factor = FULL_GROWTH_RATIO_LATENCY.div_duration_f64(disk_latency.max(FULL_GROWTH_RATIO_LATENCY));
    (DRAINED_GROWTH_RATIO * factor).max(MIN_DRAINED_GROWTH_RATIO)
}

/// A token bucket. A chunk may start while the balance is not negative.
#[derive(Default)]
struct Bucket {
    balance: f64,
    refill_time: BootTime,
    active_until: BootTime,
    /// How many seconds the last chunk took, which includes queues that the server cannot see.
    chunk_latency: f64,
}

#[derive(Default)]
struct State {
    feedback: Feedback,
    buckets: [Bucket; CLASS_COUNT],
    background_bytes: u64,
    tick_time: BootTime,
    link_wait: WaitTotal,
}

#[derive(Default)]
struct DrainedFile {
    fetch_time: BootTime,
    is_written: AtomicBool,
    /// The most that each source has stored.
    source_bytes: FxHashMap<ReplicaId, u64>,
}

#[derive(Default)]
struct ClassQueue {
    /// Held by the first waiter. It is fair, so the copies of one class take turns.
    turn: tokio::sync::Mutex<()>,
    refund: Notify,
}

pub(crate) struct IoScheduler {
    runtime: Runtime,
    max_chunk_bytes: u64,
    max_prefetch_bytes: u64,
    /// Has one permit for each of `max_prefetch_bytes`.
    upload_read_bytes: Semaphore,
    state: Mutex<State>,
    queues: [ClassQueue; CLASS_COUNT],
    /// The files that a drain moves from or to this target.
    drained_files: RwLock<FxHashMap<FileId, DrainedFile>>,
    // The applications' totals since the last tick.
    application_bytes: AtomicU64,
    forwarded_bytes: AtomicU64,
    drained_file_bytes: AtomicU64,
    drained_growth_bytes: AtomicU64,
    request_count: AtomicU64,
    latency_nanoseconds: AtomicU64,
}

impl IoScheduler {
    pub fn new(runtime: Runtime, link_rate: Option<NonZeroU64>) -> Arc<Self> {
        let max_prefetch_bytes =
            link_rate.map_or(u32::MAX, |rate| (rate.get() as f64 * MAX_PREFETCH_SECONDS).ceil() as u32);
        Arc::new(Self {
            // A chunk occupies the link for at most 100 ms.
            max_chunk_bytes: link_rate
                .map_or(u64::MAX, |rate| rate.get() / 10)
                .clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES),
            max_prefetch_bytes: max_prefetch_bytes.into(),
            upload_read_bytes: Semaphore::new(max_prefetch_bytes as usize),
            state: Mutex::new(State { tick_time: runtime.get_boot_time(), ..State::default() }),
            runtime,
            queues: Default::default(),
            application_bytes: AtomicU64::new(0),
            forwarded_bytes: AtomicU64::new(0),
            drained_file_bytes: AtomicU64::new(0),
            drained_growth_bytes: AtomicU64::new(0),
            drained_files: RwLock::default(),
            request_count: AtomicU64::new(0),
            latency_nanoseconds: AtomicU64::new(0),
        })
    }

    /// Returns the limit on one object's fill or read-ahead bytes in flight. Fills are replicated through the
    /// link's application queue, so replies and activations wait behind all of them.
    pub fn get_max_prefetch_bytes(&self) -> u64 {
        self.max_prefetch_bytes
    }

    /// Waits until an upload may read `size` bytes. Primaries serve that read as an application's, so
    /// unbounded reads would fault a whole backed object in at once.
    pub async fn acquire_upload_permit(&self, size: u64) -> Option<SemaphorePermit<'_>> {
        let permit_count = size.max(MIN_UPLOAD_READ_BYTES).min(self.max_prefetch_bytes);
        self.upload_read_bytes.acquire_many(permit_count as u32).await.ok()
    }

    /// Counts an application's read or write that has spent `latency` on this target's disk.
    pub fn record_request(&self, size: u64, latency: Duration) {
        self.application_bytes.fetch_add(size, Ordering::Relaxed);
        self.request_count.fetch_add(1, Ordering::Relaxed);
        self.latency_nanoseconds.fetch_add(latency.as_nanos() as u64, Ordering::Relaxed);
    }

    /// Counts a forwarded write, which no application waits for, but which moves at an application's rate.
    pub fn record_forward(&self, file: FileId, size: u64) {
        self.record_file_write(file, size);
        self.forwarded_bytes.fetch_add(size, Ordering::Relaxed);
        self.application_bytes.fetch_add(size, Ordering::Relaxed);
    }

    /// Attributes to `file` the bytes of a write that is also counted as a request or a forward.
    pub fn record_file_write(&self, file: FileId, size: u64) {
        if let Some(file) = self.drained_files.read().get(&file) {
            file.is_written.store(true, Ordering::Relaxed);
            self.drained_file_bytes.fetch_add(size, Ordering::Relaxed);
        }
    }

    /// Notes a fetch for a drain of `file`, from or to this target, that found `stored_bytes` in `source`.
    pub fn record_drain_fetch(&self, file: FileId, source: ReplicaId, stored_bytes: u64) {
        let (time, mut files) = (self.runtime.get_boot_time(), self.drained_files.write());
        let file = files.entry(file).or_default();
        file.fetch_time = time;
        let highest_bytes = file.source_bytes.entry(source).or_insert(stored_bytes);
        self.drained_growth_bytes.fetch_add(stored_bytes.saturating_sub(*highest_bytes), Ordering::Relaxed);
        *highest_bytes = stored_bytes.max(*highest_bytes);
    }

    pub fn handle_tick(&self, link_wait: WaitTotal) {
        let (now, state) = (self.runtime.get_boot_time(), &mut *self.state.lock());
        self.drained_files.write().retain(|_, file| now - file.fetch_time < DRAINED_FILE_DURATION);
        // No overwrite advances the drain of an idle file, which therefore keeps the full ratio.
        let are_all_written =
            self.drained_files.read().values().all(|file| file.is_written.load(Ordering::Relaxed));
        let drained_file_bytes = self.drained_file_bytes.swap(0, Ordering::Relaxed);
        let request_count = self.request_count.swap(0, Ordering::Relaxed);
        let disk_latency = self.latency_nanoseconds.swap(0, Ordering::Relaxed).checked_div(request_count);
        let link_latency = link_wait.compute_mean_since(std::mem::replace(&mut state.link_wait, link_wait));
        state.feedback.record_sample(Sample {
            duration: now - std::mem::replace(&mut state.tick_time, now),
            application_bytes: self.application_bytes.swap(0, Ordering::Relaxed),
            forwarded_bytes: self.forwarded_bytes.swap(0, Ordering::Relaxed),
            drained_file_bytes: if are_all_written { drained_file_bytes } else { 0 },
            drained_growth_bytes: self.drained_growth_bytes.swap(0, Ordering::Relaxed),
            disk_latency: disk_latency.map(Duration::from_nanos),
            link_latency,
            background_bytes: std::mem::take(&mut state.background_bytes),
        });
    }

    /// Returns how many chunks a copy must fetch at once to reach its guaranteed rate through long queues.
    pub fn get_concurrency(&self, class: IoClass) -> u64 {
        let state = self.state.lock();
        // Doubled, because a round waits for its slowest fetch, and some of its ranges are short.
        let size = 2.0
            * class.compute_guaranteed_rate(&state.feedback)
            * state.buckets[class.get_index()].chunk_latency;
        if size.is_finite() {
            (size as u64).div_ceil(self.max_chunk_bytes).clamp(1, MAX_CONCURRENCY)
        } else {
            1
        }
    }

    /// Returns how many bytes a copy must keep in the disk's queue to reach its guaranteed rate.
    pub fn get_import_window(&self, class: IoClass) -> u64 {
        let feedback = &self.state.lock().feedback;
        let size = class.compute_guaranteed_rate(feedback) * feedback.application_latency;
        if size.is_finite() { (size as u64).min(MAX_CONCURRENCY * self.max_chunk_bytes) } else { 0 }
    }

    /// Waits until `class` may read or write a chunk of up to `max_bytes`.
    pub async fn admit_chunk(self: &Arc<Self>, class: IoClass, max_bytes: u64) -> Grant {
        let queue = &self.queues[class.get_index()];
        let _turn = queue.turn.lock().await;
        loop {
            match self.try_to_admit(class, max_bytes) {
                Ok(size) => {
                    let start_time = self.runtime.get_boot_time();
                    return Grant { scheduler: self.clone(), class, size, used_size: 0, start_time };
                }
                Err(delay) => _ = self.runtime.run_with_timeout(delay, queue.refund.notified()).await,
            }
        }
    }

    /// Waits until `class` may move `size` bytes, for a transfer that cannot be split.
    pub async fn admit_bytes(self: &Arc<Self>, class: IoClass, mut size: u64) {
        while size > 0 {
            let grant = self.admit_chunk(class, size).await;
            let admitted_size = grant.get_size();
            grant.record_usage(admitted_size);
            size -= admitted_size;
        }
    }

    /// Returns the size of the chunk, or when to try again.
    fn try_to_admit(&self, class: IoClass, max_bytes: u64) -> Result<u64, Duration> {
        let (now, state) = (self.runtime.get_boot_time(), &mut *self.state.lock());
        let Feedback { spare_rate, application_latency, .. } = state.feedback;
        let is_outranked = state.buckets[..class.get_index()].iter().any(|bucket| bucket.active_until > now);
        let factor = if is_outranked { YIELD_FACTOR } else { 1.0 };
        let guaranteed_rate = class.compute_guaranteed_rate(&state.feedback);
        let rate = (spare_rate * factor).max(guaranteed_rate).max(FLOOR_RATE);
        let bucket = &mut state.buckets[class.get_index()];
        // A copy has few fetches in flight, so the chunk's size sets its share of a queue.
        let spare_size = if spare_rate.is_finite() {
            spare_rate * bucket.chunk_latency.max(CHUNK_SECONDS)
        } else {
            IDLE_CHUNK_BYTES.min(self.max_chunk_bytes) as f64
        };
        let latency = bucket.chunk_latency.max(application_latency / 2.0).max(CHUNK_SECONDS);
        let chunk_size = ((spare_size * factor).max(guaranteed_rate * latency) as u64)
            .clamp(MIN_CHUNK_BYTES, self.max_chunk_bytes);
        let chunk_size = chunk_size - chunk_size % MIN_CHUNK_BYTES;
        let elapsed = now - std::mem::replace(&mut bucket.refill_time, now);
        let income = if rate.is_finite() { rate * elapsed.as_secs_f64() } else { rate };
        bucket.balance = (bucket.balance + income).min((BURST_CHUNK_COUNT * chunk_size) as f64);
        bucket.active_until = now + ACTIVITY_DURATION;
        if bucket.balance < 0.0 {
            let delay = Duration::from_secs_f64(-bucket.balance / rate);
            return Err(delay.clamp(Duration::from_millis(1), TICK_INTERVAL));
        }
        let size = chunk_size.min(max_bytes);
        bucket.balance -= size as f64;
        Ok(size)
    }
}

/// The permission to move one chunk. Dropping it refunds the bytes that were not used.
pub(crate) struct Grant {
    scheduler: Arc<IoScheduler>,
    class: IoClass,
    size: u64,
    used_size: u64,
    start_time: BootTime,
}

impl Grant {
    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn record_usage(mut self, size: u64) {
        self.used_size = size;
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        let (index, mut state) = (self.class.get_index(), self.scheduler.state.lock());
        state.buckets[index].balance += self.size as f64 - self.used_size as f64;
        state.background_bytes += self.used_size;
        if self.used_size > 0 {
            state.buckets[index].chunk_latency =
                (self.scheduler.runtime.get_boot_time() - self.start_time).as_secs_f64();
        }
        drop(state);
        if self.used_size < self.size {
            self.scheduler.queues[index].refund.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a drain's guaranteed bytes per byte written to `file`. Files 1 to `drained_count` are being
    /// drained, and the source of file 1 grows by `growth_bytes`.
    fn measure_guarantee(file: FileId, drained_count: u64, growth_bytes: u64, latency_ms: u64) -> f64 {
        let scheduler = IoScheduler::new(Runtime::from_tokio(tokio::runtime::Handle::current()), None);
        (1..=drained_count).for_each(|id| scheduler.record_drain_fetch(FileId(id), ReplicaId(id), 100 * MIB));
        scheduler.record_request(MIB, Duration::from_millis(latency_ms));
        scheduler.record_file_write(file, MIB);
        scheduler.record_drain_fetch(FileId(1), ReplicaId(1), 100 * MIB + growth_bytes);
        scheduler.handle_tick(WaitTotal::default());
        let feedback = &scheduler.state.lock().feedback;
        let rate = IoClass::Copy(CopyPriority::Drain).compute_guaranteed_rate(feedback);
        (10.0 * rate / feedback.application_rate).round() / 10.0
    }

    #[tokio::test]
    async fn a_drain_is_slower_behind_overwrites_of_its_file_and_faster_while_that_grows() {
        assert_eq!(measure_guarantee(FileId(2), 1, 0, 1), 0.5);
        assert_eq!(measure_guarantee(FileId(1), 2, 0, 1), 0.5);
        assert_eq!(measure_guarantee(FileId(1), 1, 0, 1), 0.1);
        // After one tick, the smoothed growth has reached half of the smoothed application rate.
        assert_eq!(measure_guarantee(FileId(1), 1, MIB, 1), 2.1);
    }

    #[tokio::test]
    async fn the_drain_of_a_growing_file_yields_to_writes_that_wait_long_for_the_disk() {
        let guarantees =
            [250, 500, 1000, 4000].map(|latency_ms| measure_guarantee(FileId(1), 1, MIB, latency_ms));
        assert_eq!(guarantees, [2.1, 1.1, 0.6, 0.6]);
    }
}
