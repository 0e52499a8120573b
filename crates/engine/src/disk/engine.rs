//! The state that the threads of one [`super::DiskStore`] share, and its recovery.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stripefs_layout::{ReplicaId, Sequence};

use super::calibration::MIN_SLOW_FLUSH_DURATION;
use super::damage::DamageLog;
use super::erasures::ErasureQueue;
use super::files::{Directory, File};
use super::flash::{Destager, Flash, FlashDevice, recover_from_flash};
use super::huge_page::HUGE_PAGE_BYTES;
use super::index::Index;
use super::index::cache::ReplicaCache;
use super::index::ledger::{IndexChanges, Ledger};
use super::label::LabelFile;
use super::log::batch::WATERMARK_NAME;
use super::log::device_windows::DeviceWindows;
use super::log::pipeline::Pipeline;
use super::log::read_history::ReadHistory;
use super::log::recovery::{remove_unreadable_watermark, remove_unused_segments, replay_log};
use super::log::segment_file::BufferPool;
use super::log::segments::SegmentPool;
use super::log::writer::LogWriter;
use super::maintenance::Signal;
use super::monitored_files::{CallMonitor, Monitored};
use super::scheduler::DiskScheduler;
use super::space::account::SpaceAccount;
use super::space::holes::{MIN_FLASH_HOLE_BYTES, MIN_ROTATIONAL_HOLE_BYTES};
use super::space::prewrite::PrewriteState;
use super::space::reclamation::{ReadEpoch, Reclamation};
use super::superblock::Superblock;
use super::{DiskOptions, OpenError};
use crate::overwrites::OverwriteLog;
use crate::{DiskCosts, StoreError};

const MIN_SEGMENT_BYTES: u64 = 64 << 10;
const MAX_SEGMENT_BYTES: u64 = 64 << 20;
/// A small target has smaller segments, which keeps its reserve at about 3%.
const MIN_SEGMENT_COUNT: u64 = 256;
const DEFAULT_WRITE_CACHE_BYTES: u64 = 1 << 30;
/// One writer of 1 MiB stays below this, and so do a hundred of 47 KB on 8 targets.
const SATURATED_FLUSH_BYTES: u64 = 2 << 20;
const CHECKPOINT_OPERATION_COUNT: u64 = 32_768;
const CHECKPOINT_LOG_BYTES: u64 = 2 << 30;
/// A checkpoint takes a hard disk about as long as a full flush. So overwrites cause one for this many flushes at most.
const CHECKPOINT_FLUSH_COUNT: u32 = 10;
/// Changes wait when checkpoints lag this far behind, which bounds memory and replay.
const MAX_UNINDEXED_OPERATION_COUNT: u64 = 4 * CHECKPOINT_OPERATION_COUNT;

/// Must call its argument exactly once.
pub type CompletionScope = fn(&mut dyn FnMut());

pub(super) struct Limits {
    /// A segment ends with the batch that crosses this size.
    pub segment_bytes: u64,
    /// The number of log segments that stay in the page cache after they were written.
    pub cached_segment_count: u64,
    /// A log segment bypasses the page cache if the mean flush of the previous one covered this much. With `None`, none does.
    pub saturated_flush_bytes: Option<u64>,
    /// A shorter flush of the log shows that the disk needs no special treatment.
    pub min_slow_flush_duration: Duration,
    /// A shorter dead range is left to compaction.
    pub min_hole_bytes: u64,
}

impl Limits {
    /// Bounds the duration of a checkpoint after a large replica was deleted: 16,384 on a large target.
    pub fn get_deleted_row_limit(&self) -> usize {
        (self.segment_bytes / 4096) as usize
    }
}

/// The lock order is `reclamation`, `checkpoint_lock`, `ledger`, a replica's slot or `pipeline`, then any other.
pub(super) struct Engine {
    pub disk: u128,
    pub superblock: Superblock,
    pub nonce: u64,
    pub limits: Limits,
    pub disk_costs: Mutex<DiskCosts>,
    pub pipeline: Pipeline,
    pub erasures: ErasureQueue,
    pub pool: SegmentPool,
    pub write_buffers: Arc<BufferPool>,
    pub is_preallocation_requested: AtomicBool,
    pub prewrite_state: Mutex<PrewriteState>,
    pub watermark: Arc<dyn File>,
    pub durable_counter: AtomicU64,
    pub destager: Destager,
    pub flash: Flash,
    pub label: LabelFile,
    /// Gets each new durable counter before the changes complete.
    pub flush_observer: OnceLock<Box<dyn Fn(u64) + Send + Sync>>,
    pub completion_scope: OnceLock<CompletionScope>,
    /// Compaction writes batches, which would let an old copy of the disk catch up with the expected counter.
    pub is_reclamation_deferred: AtomicBool,
    pub pending_commits: Mutex<BTreeMap<ReplicaId, Sequence>>,
    pub ledger: Mutex<Ledger>,
    pub unindexed_operation_count: AtomicU64,
    pub cache: ReplicaCache,
    pub index: Index,
    pub checkpoint_lock: Mutex<()>,
    pub space: Mutex<SpaceAccount>,
    pub reclamation: Mutex<Reclamation>,
    pub read_epoch: ReadEpoch,
    pub read_history: ReadHistory,
    pub device_windows: DeviceWindows,
    pub scheduler: DiskScheduler,
    pub damage: DamageLog,
    pub monitor: Arc<CallMonitor>,
    pub overwrites: Mutex<OverwriteLog>,
    /// An application has read since the reclamation thread last cleared this.
    pub has_read: AtomicBool,
    pub seek_count: AtomicU64,
    pub checkpoint_signal: Signal,
    pub reclamation_signal: Signal,
    failure: OnceLock<Arc<io::Error>>,
    pub unmonitored_directory: Arc<dyn Directory>,
    /// Last, so that the directory stays locked until the index is closed.
    pub directory: Arc<dyn Directory>,
}

impl Engine {
    pub fn raise_format_version(&self) -> Result<(), StoreError> {
        if self.superblock.get_version().is_current() {
            return Ok(());
        }
        self.run_critical_io(|| self.superblock.raise_version(&*self.directory))
    }

    #[cfg(test)]
    pub fn recover_state(directory: Arc<dyn Directory>, options: &DiskOptions) -> Result<Self, OpenError> {
        Self::recover_with_flash(directory, options, None)
    }

    pub fn recover_with_flash(
        directory: Arc<dyn Directory>,
        options: &DiskOptions,
        flash: Option<FlashDevice>,
    ) -> Result<Self, OpenError> {
        let monitor = Arc::<CallMonitor>::default();
        monitor.reserved_file.open_start_file(&*directory);
        let unmonitored_directory = directory.clone();
        let directory: Arc<dyn Directory> =
            Arc::new(Monitored { inner: directory, monitor: monitor.clone(), probed_directory: None });
        let superblock = Superblock::load_or_format(&*directory)?;
        let index = Index::open_in_directory(&*directory)?;
        let checkpoint = index.get_snapshot().checkpoint;
        remove_unreadable_watermark(&*directory)?;
        recover_from_flash(flash.as_ref(), &*directory, superblock.disk, &checkpoint)?;
        let capacity_bytes =
            options.capacity_bytes.unwrap_or(u64::MAX).min(directory.get_usage()?.total_bytes);
        let segment_bytes = (capacity_bytes / MIN_SEGMENT_COUNT).clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
        let mut space = SpaceAccount::new(options.capacity_bytes, segment_bytes);
        (space.stored_bytes, space.replica_count) = (checkpoint.stored_bytes, checkpoint.replica_count);
        space.garbage_bytes = checkpoint.garbage_bytes + checkpoint.deleted_bytes;

        // Each segment takes at least one huge page.
        let allows_direct_writes =
            segment_bytes >= HUGE_PAGE_BYTES as u64 && options.write_cache_bytes.is_none();
        let nonce = rand::random();
        let mut engine = Self {
            disk: superblock.disk,
            superblock,
            nonce,
            limits: Limits {
                segment_bytes,
                cached_segment_count: options
                    .write_cache_bytes
                    .unwrap_or(DEFAULT_WRITE_CACHE_BYTES)
                    .div_ceil(segment_bytes),

                saturated_flush_bytes: allows_direct_writes.then_some(SATURATED_FLUSH_BYTES),
                min_slow_flush_duration: MIN_SLOW_FLUSH_DURATION,
                min_hole_bytes: if directory.is_rotational() {
                    MIN_ROTATIONAL_HOLE_BYTES
                } else {
                    MIN_FLASH_HOLE_BYTES
                },
            },
            disk_costs: Mutex::default(),
            pipeline: Pipeline::new(LogWriter::new(nonce, checkpoint.counter)),
            pool: SegmentPool::new(directory.clone(), checkpoint.position.segment),
            erasures: ErasureQueue::default(),
            write_buffers: Arc::default(),
            is_preallocation_requested: AtomicBool::new(false),
            prewrite_state: Mutex::default(),
            watermark: directory.create_file(WATERMARK_NAME)?,
            durable_counter: AtomicU64::new(0),
            destager: Destager::default(),
            flash: Flash::new(flash),
            label: LabelFile::open(&*directory)?,
            flush_observer: OnceLock::new(),
            completion_scope: OnceLock::new(),
            is_reclamation_deferred: AtomicBool::new(false),
            pending_commits: Mutex::default(),
            ledger: Mutex::new(Ledger { totals: checkpoint, changes: IndexChanges::default() }),
            unindexed_operation_count: AtomicU64::new(0),
            cache: ReplicaCache::default(),
            index,
            checkpoint_lock: Mutex::default(),
            space: Mutex::new(space),
            reclamation: Mutex::new(Reclamation::new(checkpoint.copy_position.segment)),
            read_epoch: ReadEpoch::default(),
            damage: DamageLog::default(),
            monitor,
            overwrites: Mutex::default(),
            read_history: ReadHistory::default(),
            device_windows: DeviceWindows::default(),
            scheduler: DiskScheduler::new(segment_bytes),
            has_read: AtomicBool::new(false),
            seek_count: AtomicU64::new(0),
            checkpoint_signal: Signal::default(),
            reclamation_signal: Signal::default(),
            failure: OnceLock::new(),
            unmonitored_directory,
            directory,
        };
        replay_log(&*engine.directory, &engine.damage, &checkpoint, |batch| {
            engine.apply_batch(batch).map(drop)
        })?;
        engine.restart_log()?;
        Ok(engine)
    }

    /// Continues the log in a new segment with a new nonce, so that no remains of a torn batch can verify.
    fn restart_log(&mut self) -> io::Result<()> {
        let Ledger { totals, changes } = self.ledger.get_mut();
        totals.nonce = self.nonce;
        totals.position = totals.position.get_unused_segment();
        totals.copy_position = totals.copy_position.get_unused_segment();
        remove_unused_segments(&*self.directory, totals)?;
        self.reclamation = Mutex::new(Reclamation::new(totals.copy_position.segment));
        changes.first_change_time = Some(Instant::now());
        self.pipeline = Pipeline::new(LogWriter::new(self.nonce, totals.counter));
        self.pool = SegmentPool::new(self.directory.clone(), totals.position.segment);
        self.durable_counter = AtomicU64::new(totals.counter);
        self.destager.disk_counter = AtomicU64::new(totals.counter);
        self.write_checkpoint()?;
        // The bit that selects one of the index's two commits has no checksum, and only the new nonce finds later batches.
        self.ledger.get_mut().changes.first_change_time = Some(Instant::now());
        self.write_checkpoint()?;
        self.space.get_mut().log_bytes = self.index.get_snapshot().checkpoint.log_bytes;
        self.refresh_file_system_usage()
    }

    pub fn is_checkpoint_due(&self, changes: &IndexChanges) -> bool {
        let costs = self.get_disk_costs();
        let min_released_bytes = costs
            .compute_transfer_bytes(CHECKPOINT_FLUSH_COUNT * costs.compute_flush_interval())
            .max(2 * self.limits.segment_bytes);
        changes.is_checkpoint_requested
            || changes.operation_count >= CHECKPOINT_OPERATION_COUNT
            || changes.log_bytes >= CHECKPOINT_LOG_BYTES
            || changes.usage.released_bytes >= min_released_bytes as i64
    }

    pub fn get_durable_counter(&self) -> u64 {
        self.durable_counter.load(Ordering::Acquire)
    }

    pub fn check_health(&self) -> Result<(), StoreError> {
        self.failure.get().map_or(Ok(()), |error| Err(StoreError::Failed(error.clone())))
    }

    /// Runs `operation` unless the target has failed, and fails the target for good if it fails. A retry
    /// would prove nothing: after a failed flush the kernel reports the lost pages as clean.
    pub fn run_critical_io<T>(&self, operation: impl FnOnce() -> io::Result<T>) -> Result<T, StoreError> {
        self.check_health()?;
        operation().map_err(|error| {
            let failure = self.failure.get_or_init(|| {
                tracing::error!(disk = self.disk, %error, "the target has failed");
                self.monitor.waits_for_disk.store(false, Ordering::Relaxed);
                Arc::new(error)
            });
            StoreError::Failed(failure.clone())
        })
    }

    /// Returns whether a change with `data_bytes` of file data must wait until a deletion or another program frees space.
    pub fn lacks_space(&self, data_bytes: u64) -> bool {
        data_bytes > 0 && !self.space.lock().can_store_data(data_bytes) && self.failure.get().is_none()
    }

    /// Returns whether a change with `data_bytes` of file data may be written now. If not, a background
    /// thread is working on the cause.
    pub fn admit_change(&self, data_bytes: u64) -> bool {
        if self.failure.get().is_some() {
            return true;
        }
        if data_bytes > 0 && !self.space.lock().admit_data(data_bytes) {
            self.reclamation_signal.notify_thread();
            return false;
        }
        self.unindexed_operation_count.load(Ordering::Relaxed) < MAX_UNINDEXED_OPERATION_COUNT
    }
}
