//! Group commit in three stages: write, flush, and apply with completion.
//!
//! At most one thread runs each stage, which keeps the order, and any thread may run any stage. Under load
//! the stages overlap, unless a flush takes less time than a handover. A lone change passes through all three
//! on one thread.

mod blocked_changes;
mod slow_flush;

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use stripefs_flow::MAX_SMALL_BYTES;
use stripefs_layout::{ReplicaId, Sequence};
use stripefs_replication::Record;

use super::batch::{Operation, Operations, write_watermark};
use super::blob::{BlobData, compute_blob_size};
use super::change_queue::ChangeQueue;
use super::writer::{LogWriter, WrittenBatch};
use crate::disk::Engine;
use crate::disk::calibration::MIN_SLOW_FLUSH_DURATION;
use crate::disk::space::compaction::create_completion;
use crate::{Completion, StoreError};

pub const STAGE_COUNT: usize = 3;
/// Bounds the batches, and so the segments, that a crash can leave unflushed.
pub const MAX_WRITTEN_BATCH_COUNT: usize = 64;
pub const MAX_BATCH_BYTES: u64 = 2 << 20;
pub const MAX_BATCH_OPERATION_COUNT: usize = 2048;
/// The most data that one flush covers, unless the disk's costs demand more.
const DEFAULT_FLUSH_BYTES: u64 = 32 << 20;
/// Enough for a reference to 10 fragments.
const ESTIMATED_OPERATION_BYTES: u64 = 256;
/// The batches that only the start of a flush may write.
const GATHERED_BATCH_COUNT: usize = 4;
/// During a flush, less data than this waits for more, because each batch is padded.
const MIN_EARLY_BATCH_BYTES: u64 = 32 << 10;
/// The longest time without a flush while a change waits for admission.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Waking a thread for the next batch costs more than waiting for a shorter flush. See `journal/write-path.md`.
const MIN_OVERLAPPED_FLUSH_DURATION: Duration = Duration::from_micros(50);
/// An apply stage that takes longer may be waiting for the disk, which only a write or flush would reveal.
const MIN_OVERLAPPED_APPLY_DURATION: Duration = Duration::from_millis(5);

pub struct QueuedOperation {
    pub replica: ReplicaId,
    pub operation: Operation<BlobData>,
    pub data_bytes: u64,
    pub completion: Completion,
}

struct PendingBatch {
    written: Result<WrittenBatch, StoreError>,
    /// One for each of the last operations. The commits and relocations before them have none.
    completions: Vec<Completion>,
}

#[derive(Default)]
struct PipelineState {
    changes: ChangeQueue,
    /// Each queue begins with a change that lacks space.
    blocked: BTreeMap<ReplicaId, VecDeque<QueuedOperation>>,
    /// Since when `blocked` has had changes, none of which could proceed.
    block_start: Option<Instant>,
    /// Separate from `changes`, which can wait for the space that these operations release.
    /// Each group goes into one batch, so it is atomic.
    maintenance: VecDeque<(Operations<BlobData>, Completion)>,
    /// The file data in `changes` and `blocked`.
    queued_bytes: u64,
    unlogged_commits: BTreeMap<ReplicaId, Sequence>,
    first_commit_time: Option<Instant>,
    /// Requests a batch even if no operation is queued.
    is_batch_requested: bool,
    is_seal_requested: bool,
    /// `None` while a thread runs the write stage.
    writer: Option<LogWriter>,
    write_start: Option<Instant>,
    written: Vec<PendingBatch>,
    written_bytes: u64,
    /// Of the running flush
    flushing_bytes: u64,
    /// What the disk transfers in its flush interval.
    flush_bytes: u64,
    /// The thread that is about to flush runs the write stage.
    is_gathering: bool,
    /// A [`DiskReservation`] waits for the running flush, and goes before the next.
    is_disk_requested: bool,
    flush_start: Option<Instant>,
    last_flush_end: Option<Instant>,
    last_flush_duration: Duration,
    /// The last flush has extended a file.
    was_append: bool,
    flushed: Vec<PendingBatch>,
    apply_start: Option<Instant>,
    /// A thread has been notified, and none has selected a stage since.
    is_thread_waking: bool,
    last_change_time: Option<Instant>,
    is_stopping: bool,
}

#[derive(Clone, Copy)]
enum Stage {
    Write,
    Flush,
    Apply,
}

fn get_max_batch_bytes(engine: &Engine) -> u64 {
    MAX_BATCH_BYTES.min(engine.limits.segment_bytes / 4)
}

impl PipelineState {
    fn list_written_batches(&self, start_index: usize) -> impl Iterator<Item = &WrittenBatch> {
        self.written[start_index..].iter().filter_map(|batch| batch.written.as_ref().ok())
    }

    fn is_change_admitted(&self, engine: &Engine) -> bool {
        self.changes.peek_item().is_some_and(|change| {
            !self.is_blocked(engine, change) && (self.is_stopping || engine.admit_change(change.data_bytes))
        })
    }

    fn is_flush_full(&self) -> bool {
        self.written_bytes >= self.flush_bytes.max(DEFAULT_FLUSH_BYTES)
    }

    /// A flush that waited for space in the flash journal would delay the small changes too.
    fn is_journal_full(&self, engine: &Engine) -> bool {
        let change_bytes = self.changes.peek_item().map_or(0, |change| change.data_bytes);
        engine.is_journal_full(
            self.flushing_bytes + self.written_bytes + get_max_batch_bytes(engine) + change_bytes,
        )
    }

    /// Small changes, such as references, also join a full flush.
    fn can_take_change(&self, engine: &Engine) -> bool {
        self.is_change_admitted(engine)
            && (!(self.is_flush_full() || self.is_journal_full(engine))
                || self.changes.peek_item().is_some_and(|change| change.data_bytes <= MAX_SMALL_BYTES))
    }

    fn has_operations(&self, engine: &Engine) -> bool {
        self.is_batch_requested || !self.maintenance.is_empty() || self.can_take_change(engine)
    }

    /// Returns whether the changes wait for the start of their flush, which writes them replica by replica.
    fn groups_changes(&self) -> bool {
        self.last_flush_duration >= MIN_SLOW_FLUSH_DURATION && self.changes.is_mixed()
    }

    fn can_write(&self) -> bool {
        // Early batches grow geometrically, so that their count does not limit a flush.
        let min_early_bytes = (self.written_bytes / 4).clamp(MIN_EARLY_BATCH_BYTES, MAX_BATCH_BYTES);
        self.writer.is_some()
            && !self.is_gathering
            && self.written.len() < MAX_WRITTEN_BATCH_COUNT - GATHERED_BATCH_COUNT
            && !self.is_flush_full()
            && (self.flush_start.is_none()
                || (self.queued_bytes >= min_early_bytes && !self.groups_changes()))
    }

    /// Returns whether the caller must wake a thread for a stage that is ready. If not, a thread that is running
    /// or waking selects that stage later.
    fn claim_wakeup(&mut self) -> bool {
        let is_idle = self.writer.is_some() && self.flush_start.is_none() && self.apply_start.is_none();
        let needs_thread = is_idle
            || self.last_flush_duration >= MIN_OVERLAPPED_FLUSH_DURATION
            || self.apply_start.is_some_and(|start| start.elapsed() >= MIN_OVERLAPPED_APPLY_DURATION);
        needs_thread && !mem::replace(&mut self.is_thread_waking, true)
    }

    fn select_stage(&self, engine: &Engine) -> Option<Stage> {
        if self.flush_start.is_none() && !self.is_disk_requested && !self.written.is_empty() {
            return Some(Stage::Flush);
        }
        if self.apply_start.is_none() && !self.flushed.is_empty() {
            return Some(Stage::Apply);
        }
        (self.can_write() && self.has_operations(engine)).then_some(Stage::Write)
    }

    /// The batch ends early if that keeps it within `overwritable_bytes`.
    fn take_changes(&mut self, engine: &Engine, overwritable_bytes: Option<u64>) -> Vec<QueuedOperation> {
        let max_bytes = get_max_batch_bytes(engine);
        if self.groups_changes() {
            let flush_bytes = self.flush_bytes.max(DEFAULT_FLUSH_BYTES);
            self.changes.group_items(flush_bytes.saturating_sub(self.written_bytes));
        }
        let mut operations = Vec::new();
        let mut batch_bytes = 0;
        while batch_bytes < max_bytes
            && operations.len() < MAX_BATCH_OPERATION_COUNT
            && self.can_take_change(engine)
            && self.changes.peek_item().zip(overwritable_bytes).is_none_or(|(change, limit)| {
                let overhead_bytes = (operations.len() as u64 + 1) * ESTIMATED_OPERATION_BYTES;
                operations.is_empty()
                    || compute_blob_size(batch_bytes + change.data_bytes) + overhead_bytes <= limit
            })
            && let Some(change) = self.changes.pop_item()
        {
            batch_bytes += change.data_bytes;
            operations.push(change);
        }
        self.queued_bytes -= batch_bytes;

        operations
    }
}

pub struct Pipeline {
    state: Mutex<PipelineState>,
    has_work: Condvar,
    write_end: Condvar,
    flush_end: Condvar,
}

/// Takes the place of a flush, so that the holder's writes and those of the log do not alternate.
pub struct DiskReservation<'a>(&'a Pipeline);

impl Drop for DiskReservation<'_> {
    fn drop(&mut self) {
        self.0.end_flush(&mut self.0.state.lock());
        self.0.has_work.notify_one();
    }
}

type StateGuard<'a> = MutexGuard<'a, PipelineState>;

impl Pipeline {
    pub fn new(writer: LogWriter) -> Self {
        let state = PipelineState { writer: Some(writer), ..PipelineState::default() };
        Self {
            state: Mutex::new(state),
            has_work: Condvar::new(),
            write_end: Condvar::new(),
            flush_end: Condvar::new(),
        }
    }

    pub fn submit_change(&self, change: QueuedOperation) {
        let now = Instant::now();
        let mut state = self.state.lock();
        if change.data_bytes > 0 {
            state.queued_bytes += change.data_bytes;
            state.last_change_time = Some(now);
        }
        state.changes.push_item(change);
        let needs_wakeup = state.can_write() && state.claim_wakeup();
        drop(state);
        if needs_wakeup {
            self.has_work.notify_one();
        }
    }

    /// Returns the channel that gets the result once `operations`, which must not be empty, are applied.
    pub fn submit_maintenance(&self, operations: Operations<BlobData>) -> Receiver<Result<(), StoreError>> {
        let (completion, receiver) = create_completion();
        self.state.lock().maintenance.push_back((operations, completion));
        self.has_work.notify_one();
        receiver
    }

    /// Logs the commit with the next batch.
    pub fn defer_commit(&self, replica: ReplicaId, last: Sequence) {
        let mut state = self.state.lock();
        state.first_commit_time.get_or_insert_with(Instant::now);
        let unlogged = state.unlogged_commits.entry(replica).or_default();
        *unlogged = last.max(*unlogged);
    }

    /// Requests a batch if a commit has been unlogged for `min_age`.
    pub fn log_commits(&self, min_age: Duration) {
        let mut state = self.state.lock();
        if state.first_commit_time.is_some_and(|time| time.elapsed() >= min_age) {
            state.is_batch_requested = true;
            self.has_work.notify_one();
        }
    }

    /// Starts a new segment, so that the head can be reclaimed. The result arrives once that is durable.
    pub fn seal_segment(&self) -> Receiver<Result<(), StoreError>> {
        self.state.lock().is_seal_requested = true;
        // Committing up to sequence zero changes nothing.
        self.submit_maintenance(vec![(ReplicaId::default(), Operation::Apply(Record::Commit(Sequence(0))))])
    }

    /// Must be called when [`Engine::admit_change`] may have a new answer.
    pub fn recheck_admission(&self) {
        let state = self.state.lock();
        if !state.changes.is_empty() || !state.blocked.is_empty() {
            self.has_work.notify_one();
        }
    }

    /// Makes the threads exit once all submitted changes are complete.
    pub fn request_stop(&self) {
        self.log_commits(Duration::ZERO);
        self.state.lock().is_stopping = true;
        self.has_work.notify_all();
    }

    pub fn get_queued_bytes(&self) -> u64 {
        self.state.lock().queued_bytes
    }

    pub fn has_short_flushes(&self) -> bool {
        self.state.lock().last_flush_duration < MIN_OVERLAPPED_FLUSH_DURATION
    }

    /// Only one thread may call this.
    pub fn reserve_disk(&self) -> DiskReservation<'_> {
        let mut state = self.state.lock();
        state.is_disk_requested = true;
        self.flush_end.wait_while(&mut state, |state| state.flush_start.is_some());
        (state.is_disk_requested, state.flush_start) = (false, Some(Instant::now()));
        DiskReservation(self)
    }

    fn end_flush(&self, state: &mut PipelineState) {
        (state.flush_start, state.last_flush_end) = (None, Some(Instant::now()));
        self.flush_end.notify_one();
    }

    pub fn is_flushing(&self) -> bool {
        self.state.lock().flush_start.is_some()
    }

    #[cfg(test)]
    pub fn is_write_stage_idle(&self, engine: &Engine) -> bool {
        let state = self.state.lock();
        state.writer.is_some() && !(state.can_write() && state.has_operations(engine))
    }

    #[cfg(test)]
    pub fn count_appended_zeros(&self) -> u64 {
        self.state.lock().writer.as_ref().map_or(0, LogWriter::count_appended_zeros)
    }

    /// Returns whether no file data was submitted during the last `duration`.
    pub fn is_idle_for(&self, duration: Duration) -> bool {
        self.state.lock().last_change_time.is_none_or(|time| time.elapsed() >= duration)
    }

    /// Returns whether a write or flush has been running for `timeout`, or a change has lacked space as long.
    pub fn is_stalled_for(&self, timeout: Duration) -> bool {
        let state = self.state.lock();
        let start_times = [state.write_start, state.flush_start, state.block_start];
        start_times.iter().flatten().any(|start| start.elapsed() >= timeout)
    }

    pub fn run_stages(&self, engine: &Engine) {
        let mut state = self.state.lock();
        loop {
            state.is_thread_waking = false;
            state.update_blocked_changes(engine);
            match state.select_stage(engine) {
                Some(Stage::Write) => self.run_write_stage(engine, &mut state),
                Some(Stage::Flush) => self.run_flush_stage(engine, &mut state),
                Some(Stage::Apply) => self.run_apply_stage(engine, &mut state),
                // The threads that still run a stage finish the remaining work.
                None if state.is_stopping => return blocked_changes::fail_blocked_changes(state),
                // Both stages are free, so the first change is not admitted.
                None if !state.changes.is_empty()
                    && state.writer.is_some()
                    && !state.is_disk_requested
                    && !state.is_journal_full(engine)
                    && state.flush_start.is_none() =>
                {
                    self.probe_disk_if_due(engine, &mut state)
                }
                None => self.has_work.wait(&mut state),
            }
        }
    }

    /// Makes [`Self::is_stalled_for`] detect a stuck disk while changes wait for compaction or a checkpoint,
    /// whose duration alone proves nothing. Waits for work if a flush has ended within `PROBE_INTERVAL`.
    fn probe_disk_if_due(&self, engine: &Engine, state: &mut StateGuard<'_>) {
        let now = Instant::now();
        if let Some(deadline) =
            state.last_flush_end.map(|end| end + PROBE_INTERVAL).filter(|time| now < *time)
        {
            self.has_work.wait_until(state, deadline);
            return;
        }
        state.flush_start = Some(now);
        let probe_disk = || {
            write_watermark(&*engine.watermark, engine.nonce, engine.destager.get_disk_counter())?;
            engine.watermark.flush_data()
        };
        // A failure admits the changes, which then get the error.
        _ = self.run_unlocked(engine, state, || engine.run_critical_io(probe_disk));
        self.end_flush(state);
    }

    /// Runs `work` without the lock, after waking a thread for any other stage that should overlap it.
    fn run_unlocked<T>(&self, engine: &Engine, state: &mut StateGuard<'_>, work: impl FnOnce() -> T) -> T {
        let needs_wakeup = state.select_stage(engine).is_some() && state.claim_wakeup();
        MutexGuard::unlocked(state, || {
            if needs_wakeup {
                self.has_work.notify_one();
            }
            work()
        })
    }

    fn run_write_stage(&self, engine: &Engine, state: &mut StateGuard<'_>) {
        let Some(mut writer) = state.writer.take() else { return };
        if mem::take(&mut state.is_seal_requested) {
            writer.seal_segment();
        }
        (state.is_batch_requested, state.first_commit_time) = (false, None);
        state.write_start = Some(Instant::now());
        let commits = mem::take(&mut state.unlogged_commits);
        let (maintenance, queued) = (
            state.maintenance.pop_front(),
            state.take_changes(
                engine,
                writer.get_overwritable_bytes().filter(|_| engine.prefers_overwrites()),
            ),
        );
        let batch = self.run_unlocked(engine, state, || {
            let mut operations: Vec<_> =
                commits.into_iter().map(|(id, last)| (id, Operation::Apply(Record::Commit(last)))).collect();
            let mut completions = Vec::with_capacity(queued.len() + 1);
            if let Some((group, completion)) = maintenance {
                operations.extend(group);
                completions.push(completion);
            }
            for queued in queued {
                operations.push((queued.replica, queued.operation));
                completions.push(queued.completion);
            }
            let written = engine.run_critical_io(|| writer.write_batch(engine, operations));
            PendingBatch { written, completions }
        });
        state.written_bytes += batch.written.as_ref().map_or(0, |written| written.batch.header.length);
        state.written.push(batch);
        (state.writer, state.write_start) = (Some(writer), None);
        self.write_end.notify_one();
    }

    fn run_flush_stage(&self, engine: &Engine, state: &mut StateGuard<'_>) {
        state.flush_start = Some(Instant::now());
        // The changes that arrive during the reads' slice join this flush. With flash, only a destage needs a turn.
        let turn = (engine.scheduler.is_seek_bound() && !engine.flash.is_active())
            .then(|| self.run_unlocked(engine, state, || engine.scheduler.start_write_turn()));
        if state.last_flush_duration >= engine.limits.min_slow_flush_duration {
            self.prepare_slow_flush(engine, state);
        }
        let (mut batches, costs) = (mem::take(&mut state.written), engine.get_disk_costs());
        state.flushing_bytes = mem::take(&mut state.written_bytes);
        state.flush_bytes = costs.compute_transfer_bytes(costs.compute_flush_interval());
        state.changes.sorts_short_queue = state.flush_bytes > 0;
        state.last_flush_duration = self.run_unlocked(engine, state, || {
            // Excludes the time that waking another thread takes.
            let start_time = Instant::now();
            let written: Vec<_> = batches.iter().filter_map(|batch| batch.written.as_ref().ok()).collect();
            let result = engine.run_critical_io(|| engine.flush_batches(&written));
            engine.record_flush(&written, start_time.elapsed());
            if let Err(error) = result {
                batches.iter_mut().for_each(|batch| batch.written = Err(error.clone()));
            }
            start_time.elapsed()
        });
        drop(turn);
        state.flushing_bytes = 0;
        state.flushed.append(&mut batches);
        self.end_flush(state);
    }

    fn run_apply_stage(&self, engine: &Engine, state: &mut StateGuard<'_>) {
        let batches = mem::take(&mut state.flushed);
        state.apply_start = Some(Instant::now());
        self.run_unlocked(engine, state, || {
            for PendingBatch { written, completions } in batches {
                match written.and_then(|written| engine.run_critical_io(|| engine.apply_batch(written.batch)))
                {
                    Ok(mut results) => {
                        let results = results.drain(results.len() - completions.len()..);
                        let mut calls = completions.into_iter().zip(results);
                        let scope = engine.completion_scope.get().copied().unwrap_or(|work| work());
                        scope(&mut || calls.by_ref().for_each(|(complete, result)| complete(result)));
                    }
                    Err(error) => completions.into_iter().for_each(|complete| complete(Err(error.clone()))),
                }
            }
        });
        state.apply_start = None;
    }
}
