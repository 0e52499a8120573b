//! Schedules a disk that is bound by seeks: sorts and merges its reads, reads ahead, and alternates with the log.
//!
//! One thread loads ranges into the page cache, and each request then reads and verifies its own bytes. So the scheduler
//! decides only when a read happens, never what it returns. `journal/disk-scheduler.md` has the measurements.

mod costs;
mod queue;
mod read_ahead;
mod seek_detector;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use self::queue::{Load, ReadQueue, SLICE_DURATION, TURN_TIMEOUT};
pub(super) use self::read_ahead::WINDOW_BYTES;
pub(super) use self::seek_detector::ReadMode;
use self::seek_detector::SeekDetector;
use super::Engine;
use super::files::File;
use super::log::segments::{FIRST_COPY_SEGMENT, get_segment_name};
use crate::PendingRead;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct SegmentRange {
    pub segment: u64,
    pub offsets: Range<u64>,
}

impl SegmentRange {
    fn get_start(&self) -> (u64, u64) {
        (self.segment, self.offsets.start)
    }

    fn get_size(&self) -> u64 {
        self.offsets.end - self.offsets.start
    }

    fn contains(&self, other: &Self) -> bool {
        self.segment == other.segment
            && self.offsets.start <= other.offsets.start
            && other.offsets.end <= self.offsets.end
    }
}

struct State {
    detector: SeekDetector,
    queue: ReadQueue,
    /// Of the requests for which no thread waits.
    wakers: BTreeMap<u64, Waker>,
    /// The seeks and the bytes of the completed loads.
    load_totals: (u64, u64),
    is_stopping: bool,
}

impl State {
    fn is_waiting(&self, request: u64) -> bool {
        self.queue.is_waiting(request) && !self.is_stopping
    }
}

pub(super) struct DiskScheduler {
    state: Arc<Mutex<State>>,
    /// Mirrors [`SeekDetector::has_been_seek_bound`], so that flash takes no lock for a flush or a small read.
    is_seek_bound: AtomicBool,
    has_work: Condvar,
    /// Signals that requests were released, or that a measured read has ended.
    can_read: Condvar,
    can_write: Condvar,
}

/// No load starts until this is dropped.
pub(super) struct WriteTurn<'a>(&'a DiskScheduler);

impl Drop for WriteTurn<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.queue.finish_write_turn();
        self.0.notify_loader(&state);
    }
}

impl DiskScheduler {
    pub fn new(segment_bytes: u64) -> Self {
        let (detector, queue) = (SeekDetector::default(), ReadQueue::new(segment_bytes));
        Self {
            state: Arc::new(Mutex::new(State {
                detector,
                queue,
                wakers: BTreeMap::new(),
                load_totals: (0, 0),
                is_stopping: false,
            })),
            is_seek_bound: AtomicBool::new(false),
            has_work: Condvar::new(),
            can_read: Condvar::new(),
            can_write: Condvar::new(),
        }
    }

    pub fn is_seek_bound(&self) -> bool {
        self.is_seek_bound.load(Ordering::Relaxed)
    }

    #[cfg(test)]
    pub fn force_scheduling(&self) {
        let (detector, mut now) = (&mut self.state.lock().detector, Instant::now());
        *detector = SeekDetector::default();
        while detector.get_mode(now) == ReadMode::Sampled && detector.try_start_read(now) {
            now += Duration::from_secs(60);
            detector.finish_read(true, now);
        }
        self.is_seek_bound.store(true, Ordering::Relaxed);
    }

    pub fn take_load_totals(&self) -> (u64, u64) {
        std::mem::take(&mut self.state.lock().load_totals)
    }

    pub fn has_waiting_reads(&self) -> bool {
        self.state.lock().queue.has_waiting_ranges()
    }

    pub fn get_read_mode(&self) -> ReadMode {
        self.state.lock().detector.get_mode(Instant::now())
    }

    /// Returns whether the caller must pass its read to [`Self::measure_read`]. If not, the mode may have changed.
    pub fn join_sample(&self, is_cached: bool) -> bool {
        let mut state = self.state.lock();
        if is_cached {
            state.detector.record_cached_read(Instant::now());
            return false;
        }
        while state.detector.get_mode(Instant::now()) == ReadMode::Sampled {
            if state.detector.try_start_read(Instant::now()) {
                return true;
            }
            // The measured reads may be stuck on a bad sector.
            if self.can_read.wait_for(&mut state, TURN_TIMEOUT).timed_out() {
                break;
            }
        }
        false
    }

    pub fn measure_read<T>(&self, has_slow_flushes: bool, read: impl FnOnce() -> T) -> T {
        let output = read();
        let detector = &mut self.state.lock().detector;
        detector.finish_read(has_slow_flushes, Instant::now());
        self.is_seek_bound.store(detector.has_been_seek_bound(), Ordering::Relaxed);
        self.can_read.notify_all();
        output
    }

    /// Waits until the disk has been asked for each of `ranges` that is not cached.
    pub fn wait_for_ranges(&self, ranges: Vec<(SegmentRange, bool)>, is_large: bool) {
        let mut state = self.state.lock();
        let request = state.queue.add_request(ranges, is_large, Instant::now());
        self.notify_loader(&state);
        self.can_read.wait_while(&mut state, |state| state.is_waiting(request));
    }

    /// Like [`Self::wait_for_ranges`], without blocking. Returns `None` if there is nothing to wait for.
    pub fn queue_ranges(&self, ranges: Vec<(SegmentRange, bool)>, is_large: bool) -> Option<PendingRead> {
        let mut state = self.state.lock();
        let request = state.queue.add_request(ranges, is_large, Instant::now());
        self.notify_loader(&state);
        let state = state.is_waiting(request).then(|| self.state.clone())?;
        Some(Box::pin(poll_fn(move |context| {
            let mut state = state.lock();
            if !state.is_waiting(request) {
                return Poll::Ready(());
            }
            state.wakers.insert(request, context.waker().clone());
            Poll::Pending
        })))
    }

    fn wake_released_requests(&self, state: &mut MutexGuard<'_, State>) {
        let State { queue, wakers, is_stopping, .. } = &mut **state;
        let released: Vec<_> =
            wakers.extract_if(.., |request, _| *is_stopping || !queue.is_waiting(*request)).collect();
        MutexGuard::unlocked(state, || {
            self.can_read.notify_all();
            released.into_iter().for_each(|(_, waker)| waker.wake());
        });
    }

    fn notify_loader(&self, state: &State) {
        if state.queue.has_waiting_ranges() {
            self.has_work.notify_one();
        }
    }

    /// Waits for the end of the reads' slice. Only one thread at a time may wait for a turn or hold one.
    pub fn start_write_turn(&self) -> WriteTurn<'_> {
        let mut state = self.state.lock();
        state.queue.request_write_turn();
        self.can_write.wait_while_for(&mut state, |state| !state.queue.can_start_write_turn(), TURN_TIMEOUT);
        state.queue.start_write_turn(Instant::now());
        WriteTurn(self)
    }

    /// Makes [`Engine::run_scheduled_loads`] return. Later reads go to the disk at once.
    pub fn request_stop(&self) {
        let mut state = self.state.lock();
        state.is_stopping = true;
        self.has_work.notify_one();
        self.wake_released_requests(&mut state);
    }
}

/// A load that the kernel has queued.
struct SubmittedLoad {
    file: Arc<dyn File>,
    offsets: Range<u64>,
    needs_seek: bool,
    submission_time: Instant,
}

impl SubmittedLoad {
    /// Returns how long the first byte and then the last have taken. The disk was busy with earlier loads until `idle_time`.
    fn wait_for_completion(&self, idle_time: Instant) -> Option<(Duration, Duration)> {
        // The requests that need these bytes get the error themselves.
        self.file.read_bytes(self.offsets.start, 1).ok()?;
        let first_byte_time = Instant::now();
        self.file.read_bytes(self.offsets.end - 1, 1).ok()?;
        Some((first_byte_time - idle_time.max(self.submission_time), first_byte_time.elapsed()))
    }
}

impl Engine {
    /// Returns `None` if there is nothing to wait for.
    fn submit_load(&self, load: &Load) -> Option<SubmittedLoad> {
        let SegmentRange { segment, mut offsets } = load.range.clone();
        if self.damage.has_unreadable_page(segment) {
            return None;
        }
        // Read-ahead may name a segment that was freed or does not exist yet, which is no damage.
        let file = self.directory.open_file(&get_segment_name(segment)).ok()??;
        let log_end = self.ledger.lock().totals.position;
        // The log may be overwriting the rest of a recycled file.
        if (log_end.segment..FIRST_COPY_SEGMENT).contains(&segment) {
            let written_end = if segment == log_end.segment { log_end.offset } else { 0 };
            offsets.end = offsets.end.min(written_end.max(load.required_end));
        }
        offsets.end = offsets.end.min(file.get_length().ok()?);
        if offsets.is_empty() {
            return None;
        }
        // A load that is partly cached would distort the costs.
        let needs_seek = load.needs_seek && file.probe_cache_miss(offsets.start);
        let is_needed =
            load.required_end > offsets.start || file.probe_cache_miss(offsets.start.midpoint(offsets.end));
        let submission_time = Instant::now();
        file.prefetch_range(offsets.start, offsets.end - offsets.start);
        is_needed.then_some(SubmittedLoad { file, offsets, needs_seek, submission_time })
    }

    pub fn run_scheduled_loads(&self) {
        let (scheduler, mut submitted, mut idle_time) = (&self.scheduler, VecDeque::new(), Instant::now());
        let mut state = scheduler.state.lock();
        while !state.is_stopping {
            if let Some(load) = state.queue.start_load(Instant::now()) {
                submitted.push_back(MutexGuard::unlocked(&mut state, || self.submit_load(&load)));
                state.queue.release_requests(&load);
                scheduler.wake_released_requests(&mut state);
            } else if let Some(load) = submitted.pop_front() {
                if let Some(load) = load
                    && let Some((seek_duration, transfer_duration)) =
                        MutexGuard::unlocked(&mut state, || load.wait_for_completion(idle_time))
                {
                    let size = load.offsets.end - load.offsets.start;
                    state.load_totals.0 += u64::from(load.needs_seek);
                    state.load_totals.1 += size;
                    if load.needs_seek {
                        state.queue.costs.record_seek(seek_duration);
                    }
                    state.queue.costs.record_transfer(size, transfer_duration);
                }
                state.queue.finish_load();
                idle_time = Instant::now();
                scheduler.can_write.notify_one();
            } else if state.queue.has_waiting_ranges() {
                // The log's turn may time out.
                scheduler.has_work.wait_for(&mut state, SLICE_DURATION);
            } else {
                scheduler.has_work.wait(&mut state);
            }
        }
    }
}
