//! Stores a file's concurrent small writes as one shared codeword. See `journal/small-records.md`.
//!
//! Each write remains a mutation of its own, which refers to its slice of the codeword. A write waits for a batch only
//! while enough others are running to fill one.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use std::{iter, mem};

use bytes::Bytes;
use stripefs_coding::get_data_count;
use stripefs_layout::BootTime;
use stripefs_protocol::coding::{ReferenceSlice, SHARED_OWNER};
use stripefs_protocol::metadata::DelayCause;
use stripefs_protocol::timing::SILENCE_TIMEOUT;
use stripefs_rpc::SendGroup;
use tokio::sync::oneshot;

use super::OpenFile;
use super::view::LayoutView;
use crate::slow_calls::Wait;

/// Bounds the wait for a batch while the running writes are stalled.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(50);
/// Bounds it, as a multiple, while they end slowly. Inline writes collect at the slowest object, and would stay inline for good
/// if that ended too few of them in one delay to fill a batch.
const MAX_DELAY_COUNT: u32 = 8;
/// A write below this fraction of the shortest codeword, 8 KiB by default, costs little more than its reference.
const MIN_WRITE_DIVISOR: u64 = 32;
/// Batching starts when the running writes would fill this many of the shortest codewords.
const START_CODEWORD_COUNT: u64 = 4;
/// A batch leaves when this fraction of the running bytes waits, so that several overlap.
const BATCH_DIVISOR: u64 = 2;
/// A full batch has fragments of this many times the minimum length.
const MAX_FRAGMENT_FACTOR: u64 = 2;
/// A write that this many batches have passed goes first.
const MAX_SKIPPED_BATCH_COUNT: u64 = 4;
/// How long writes stay inline after a primary has reported overwrites, which leave codewords partly dead.
const OVERWRITE_PAUSE: Duration = Duration::from_secs(10);

/// The lengths of a file's shared codewords.
#[derive(Clone, Copy, Default)]
struct BatchLimits {
    min_bytes: u64,
    max_bytes: u64,
}

#[derive(Default)]
pub(super) struct WriteBatcher {
    limits: BatchLimits,
    /// The admitted writes of the current `period` that have not ended.
    running_bytes: u64,
    /// Rises when a batch times out, so that stalled writes delay only one.
    period: u64,
    is_batching: bool,
    /// Identifies the batch that `waiting` collects.
    batch_number: u64,
    waiting: Vec<WaitingWrite>,
    waiting_bytes: u64,
    pause_end: BootTime,
    is_allocating_groups: bool,
}

/// Counts as running until it is dropped.
pub(super) struct RunningWrite {
    file: Arc<OpenFile>,
    size: u64,
    period: u64,
}

#[derive(Default)]
pub(super) struct Admission {
    pub(super) running: Option<RunningWrite>,
    /// The write's bytes in a codeword whose fragments are durable.
    pub(super) slice: Option<ReferenceSlice>,
    /// Collects the first attempts of the batch's writes.
    pub(super) sends: Option<Arc<SendGroup>>,
}

struct WaitingWrite {
    /// The number of the first batch that could take it.
    first_batch: u64,
    offset: u64,
    data: Bytes,
    sender: oneshot::Sender<Admission>,
}

type Batch = Vec<(WaitingWrite, RunningWrite)>;

impl WriteBatcher {
    fn start_write(&mut self, file: &Arc<OpenFile>, size: u64) -> RunningWrite {
        self.running_bytes += size;
        RunningWrite { file: file.clone(), size, period: self.period }
    }

    fn is_batch_due(&self) -> bool {
        let min_bytes = (self.running_bytes / BATCH_DIVISOR).max(self.limits.min_bytes);
        !self.waiting.is_empty() && (self.running_bytes == 0 || self.waiting_bytes >= min_bytes)
    }

    /// Takes the lowest offsets first. That slows the drift of a strided job's ranks, so a batch has fewer objects.
    fn take_batch(&mut self, file: &Arc<OpenFile>) -> Batch {
        let number = self.batch_number;
        self.waiting
            .sort_by_key(|write| (number < write.first_batch + MAX_SKIPPED_BATCH_COUNT, write.offset));
        let mut size = 0;
        let is_taken = |write: &mut WaitingWrite| {
            let fits = size < self.limits.max_bytes;
            size += if fits { write.data.len() as u64 } else { 0 };
            fits
        };
        let waiting: Vec<_> = self.waiting.extract_if(.., is_taken).collect();
        (self.is_batching, self.batch_number) = (size >= self.limits.min_bytes, number + 1);
        self.waiting_bytes -= size;
        let start_write = |write: WaitingWrite| {
            let running = self.start_write(file, write.data.len() as u64);
            (write, running)
        };
        waiting.into_iter().map(start_write).collect()
    }
}

impl Drop for RunningWrite {
    fn drop(&mut self) {
        self.file.update_batcher(|batcher| {
            batcher.running_bytes -= if batcher.period == self.period { self.size } else { 0 };
        });
    }
}

impl LayoutView {
    /// Returns `None` if the file has no open group.
    fn get_batch_limits(&self) -> Option<BatchLimits> {
        let group = self.groups.iter().find(|group| !group.is_frozen)?;
        let fragment_bytes = u64::from(group.min_fragment_length);
        let max_bytes = MAX_FRAGMENT_FACTOR * u64::from(group.geometry.data_count) * fragment_bytes;
        Some(BatchLimits { min_bytes: 2 * fragment_bytes, max_bytes })
    }
}

impl OpenFile {
    /// Runs `update`, and then starts the batches that are due.
    fn update_batcher<T>(self: &Arc<Self>, update: impl FnOnce(&mut WriteBatcher) -> T) -> T {
        let mut batcher = self.batcher.lock();
        let get_timer_number =
            |batcher: &WriteBatcher| (!batcher.waiting.is_empty()).then_some(batcher.batch_number);
        let (old_number, output) = (get_timer_number(&batcher), update(&mut batcher));
        let batches: Vec<_> =
            iter::from_fn(|| batcher.is_batch_due().then(|| batcher.take_batch(self))).collect();
        let (new_number, running_bytes) = (get_timer_number(&batcher), batcher.running_bytes);
        drop(batcher);
        if let Some(number) = new_number.filter(|_| new_number != old_number) {
            self.context.runtime.spawn(self.expire_batch(number, running_bytes));
        }
        // Tasks, because any of the writes may be cancelled.
        batches.into_iter().for_each(|batch| self.context.runtime.spawn(self.clone().store_batch(batch)));
        output
    }

    pub(super) fn pause_batching(&self) {
        self.batcher.lock().pause_end = self.context.runtime.get_boot_time() + OVERWRITE_PAUSE;
    }

    /// Returns when the write of `data` to `range`, which lies in one stripe unit, may start.
    pub(super) async fn admit_write(
        self: &Arc<Self>,
        view: &LayoutView,
        range: &Range<u64>,
        data: &Bytes,
    ) -> Admission {
        let (size, limits) = (data.len() as u64, view.get_batch_limits());
        let threshold = view.group_threshold.filter(|threshold| threshold.is_reached_by(&(0..range.end)));
        let min_bytes =
            limits.map(|limits| limits.min_bytes).or(threshold.map(|threshold| threshold.min_length));
        let Some(min_bytes) = min_bytes.filter(|min_bytes| {
            (min_bytes / MIN_WRITE_DIVISOR..*min_bytes).contains(&size)
                && view.groups.iter().all(|group| get_data_count(group, data.len()).is_none())
                && !self.is_out_of_space.load(std::sync::atomic::Ordering::Relaxed)
        }) else {
            return Admission::default();
        };
        let (runtime, now) = (&self.context.runtime, self.context.runtime.get_boot_time());
        let result = self.update_batcher(|batcher| {
            if now < batcher.pause_end {
                return Ok(None);
            }
            batcher.is_batching |= batcher.running_bytes >= START_CODEWORD_COUNT * min_bytes;
            if batcher.is_batching
                && threshold.is_some()
                && !mem::replace(&mut batcher.is_allocating_groups, true)
            {
                runtime.spawn(self.clone().allocate_groups(range.end.saturating_sub(min_bytes)..range.end));
            }
            batcher.is_batching &= limits.is_some();
            if let Some(limits) = limits.filter(|_| batcher.is_batching && batcher.running_bytes > 0) {
                let (sender, receiver) = oneshot::channel();
                batcher.waiting.push(WaitingWrite {
                    first_batch: batcher.batch_number,
                    offset: range.start,
                    data: data.clone(),
                    sender,
                });
                (batcher.waiting_bytes, batcher.limits) = (batcher.waiting_bytes + size, limits);
                return Err(receiver);
            }
            Ok(Some(batcher.start_write(self, size)))
        });
        match result {
            Ok(running) => Admission { running, ..Admission::default() },
            Err(receiver) => {
                let _wait = Wait::begin(DelayCause::Queue);
                receiver.await.unwrap_or_default()
            }
        }
    }

    /// Runs in the background, so that the writes continue inline while the metadata service is down.
    async fn allocate_groups(self: Arc<Self>, range: Range<u64>) {
        if !self.fetch_view(Some(range.clone())).await.is_ok_and(|view| view.is_writable(range)) {
            self.context.runtime.sleep(SILENCE_TIMEOUT).await;
        }
        self.batcher.lock().is_allocating_groups = false;
    }

    fn expire_batch(
        self: &Arc<Self>,
        number: u64,
        mut running_bytes: u64,
    ) -> impl Future<Output = ()> + use<> {
        let (file, mut delay) = (Arc::downgrade(self), self.context.runtime.sleep(MAX_BATCH_DELAY));
        async move {
            for delay_count in 1.. {
                delay.await;
                let Some(file) = file.upgrade() else { return };
                let is_waiting = file.update_batcher(|batcher| {
                    if batcher.batch_number != number {
                        return false;
                    }
                    let has_progress =
                        batcher.running_bytes < mem::replace(&mut running_bytes, batcher.running_bytes);
                    let is_waiting = has_progress && delay_count < MAX_DELAY_COUNT;
                    if !is_waiting {
                        (batcher.running_bytes, batcher.period) = (0, batcher.period + 1);
                    }
                    is_waiting
                });
                if !is_waiting {
                    return;
                }
                delay = file.context.runtime.sleep(MAX_BATCH_DELAY);
            }
        }
    }

    async fn store_batch(self: Arc<Self>, mut batch: Batch) {
        // Records that are close in the file are read at about the same time, so they should share a fragment.
        batch.sort_by_key(|(write, _)| write.offset);
        let parts: Vec<_> = batch.iter().map(|(write, _)| &write.data[..]).collect();
        let (codeword, sends, mut offset) =
            (self.store_shared_codeword(&parts).await, Arc::<SendGroup>::default(), 0);
        for (WaitingWrite { sender, .. }, running) in batch {
            let slice = codeword.as_ref().map(|codeword| codeword.select_part(offset..offset + running.size));
            offset += running.size;
            _ = sender.send(Admission { running: Some(running), slice, sends: Some(sends.clone()) });
        }
        // A caller need not poll its write.
        let (unsent, delay) = (Arc::downgrade(&sends), self.context.runtime.sleep(MAX_BATCH_DELAY));
        drop((sends, self));
        delay.await;
        unsent.upgrade().inspect(|sends| sends.write_frames());
    }

    /// Returns `None` if `parts` must be written inline.
    async fn store_shared_codeword(self: &Arc<Self>, parts: &[&[u8]]) -> Option<ReferenceSlice> {
        let (shards, size) = (&self.context.shards, parts.iter().map(|part| part.len()).sum());
        self.get_view().groups.iter().find_map(|group| get_data_count(group, size))?;
        let credit = shards
            .credits
            .acquire_codeword_credit(self.context.create_write_flow(self.id, 0), size as u64)
            .await;
        let view = self.get_view();
        view.is_writable(0..0).then_some(())?;
        let (access, data) = (self.access_shards(&view, SHARED_OWNER), parts.concat().into());
        let mut codeword = None;
        let Some(slice) = shards.store_data(access, view.get_generation(), &data, &mut codeword).await else {
            self.refresh_if_older(SILENCE_TIMEOUT / 2);
            return None;
        };
        shards.credits.complete_codeword(credit, codeword?.get_mean_link_wait());
        Some(slice)
    }
}
