//! The two background threads: one writes checkpoints, the other reclaims and preallocates space.

use std::io;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::{Condvar, Mutex};

use super::Engine;
use super::log::segments::get_segment_name;

/// Also the longest time for which a commit stays unlogged, apart from the flush interval of a slow disk.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A target is idle once it has received no file data for this long.
const IDLE_DELAY: Duration = Duration::from_secs(1);
/// Finds a disk that fails or hangs while no request reads it, as if it holds only backups.
const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(5);
const BUSY_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);
const IDLE_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
struct SignalState {
    is_notified: bool,
    is_stopping: bool,
}

/// Wakes one background thread before its next tick.
#[derive(Default)]
pub(super) struct Signal {
    state: Mutex<SignalState>,
    condition: Condvar,
}

impl Signal {
    pub fn notify_thread(&self) {
        self.state.lock().is_notified = true;
        self.condition.notify_one();
    }

    pub fn request_stop(&self) {
        self.state.lock().is_stopping = true;
        self.condition.notify_one();
    }

    /// Returns `false` if the thread must exit.
    pub fn wait_for_tick(&self) -> bool {
        let mut state = self.state.lock();
        if !state.is_notified && !state.is_stopping {
            // The ticks of all targets coincide, and with them the periodic work that delays writes.
            let phase =
                SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() % TICK_INTERVAL.as_nanos();
            self.condition.wait_for(&mut state, TICK_INTERVAL - Duration::from_nanos(phase as u64));
        }
        state.is_notified = false;
        !state.is_stopping
    }
}

/// Later batches prove that earlier ones were flushed. Once the log pauses, the watermark must prove it for the last
/// ones, or their corruption would look like a torn write after a power loss.
pub(super) struct WatermarkFlusher {
    flushed_counter: u64,
    observed_counter: u64,
    observation_time: Instant,
}

impl WatermarkFlusher {
    pub fn new(counter: u64) -> Self {
        Self { flushed_counter: counter, observed_counter: counter, observation_time: Instant::now() }
    }

    pub fn flush_if_paused(&mut self, engine: &Engine) -> io::Result<()> {
        let counter = engine.get_durable_counter();
        if counter != self.observed_counter {
            (self.observed_counter, self.observation_time) = (counter, Instant::now());
        } else if counter != self.flushed_counter
            && counter <= engine.destager.get_disk_counter()
            && self.observation_time.elapsed() >= TICK_INTERVAL
            && !engine.pipeline.is_flushing()
        {
            engine.watermark.flush_data()?;
            self.flushed_counter = counter;
        }
        Ok(())
    }
}

impl Engine {
    pub fn refresh_file_system_usage(&self) -> io::Result<()> {
        let buffered_bytes = self.write_buffers.buffered_bytes.load(Ordering::Relaxed);
        let mut usage = self.directory.get_usage()?;
        usage.free_bytes = usage.free_bytes.saturating_sub(buffered_bytes);
        self.space.lock().update_file_system(usage);
        Ok(())
    }

    pub fn run_checkpoints(&self) {
        let mut first_cached_segment = self.ledger.lock().totals.position.segment;
        let mut watermark = WatermarkFlusher::new(self.get_durable_counter());
        let mut run_tick = || {
            watermark.flush_if_paused(self)?;
            self.evict_old_segments(&mut first_cached_segment)?;
            self.run_checkpoint_tick()
        };
        while self.checkpoint_signal.wait_for_tick() && self.run_critical_io(&mut run_tick).is_ok() {}
    }

    /// Makes a long stream of writes reuse the same memory, where Linux would fill all of it.
    fn evict_old_segments(&self, first_cached_segment: &mut u64) -> io::Result<()> {
        let head = self.ledger.lock().totals.position.segment;
        while *first_cached_segment < head.saturating_sub(self.limits.cached_segment_count) {
            // A file that does not open is damage, which its readers report.
            if let Ok(Some(file)) = self.directory.open_file(&get_segment_name(*first_cached_segment)) {
                file.evict_cache()?;
            }
            *first_cached_segment += 1;
        }
        Ok(())
    }

    fn run_checkpoint_tick(&self) -> io::Result<()> {
        self.refresh_file_system_usage()?;
        // A flush for commits alone would delay a hard disk's next change, whose batch takes them along.
        self.pipeline.log_commits(self.get_disk_costs().compute_flush_interval());
        let is_idle = self.pipeline.is_idle_for(IDLE_DELAY);
        if is_idle {
            self.write_buffers.free_pages.lock().clear();
        }
        let interval = if is_idle { IDLE_CHECKPOINT_INTERVAL } else { BUSY_CHECKPOINT_INTERVAL };
        let ledger = self.ledger.lock();
        let is_due = self.is_checkpoint_due(&ledger.changes)
            || ledger.changes.first_change_time.is_some_and(|time| time.elapsed() >= interval);
        drop(ledger);
        if is_due {
            self.write_checkpoint()?;
            self.reclamation_signal.notify_thread();
        }
        Ok(())
    }

    pub fn run_reclamation(&self) {
        let (mut read_time, mut probe_time) = (None, Instant::now());
        let mut is_calibrated = false;
        while self.reclamation_signal.wait_for_tick() {
            // After an error the disk counts as fast. The log reports any error that persists.
            is_calibrated = is_calibrated || self.calibrate_disk().unwrap_or(true);
            if self.is_reclamation_deferred.load(Ordering::Acquire) {
                continue;
            }
            if self.damage.is_disk_unreadable() || probe_time.elapsed() >= DISK_PROBE_INTERVAL {
                probe_time = Instant::now();
                // Without the reserved file, a full file system only makes changes wait sooner.
                _ = self.damage.probe_disk(&*self.directory).and_then(|()| self.allocate_reserved_files());
            }
            if self.damage.is_disk_unreadable() && self.check_health().is_ok() {
                continue;
            }
            if self.has_read.swap(false, Ordering::Relaxed) {
                read_time = Some(Instant::now());
            }
            // Optional compaction and deletion would take the disk from a restart that reads the checkpoint.
            let is_idle = self.pipeline.is_idle_for(IDLE_DELAY)
                && read_time.is_none_or(|time| time.elapsed() >= IDLE_DELAY);
            // The reclamation below deletes an idle target's pool, and also ends after a failure.
            if self.is_preallocation_requested.swap(false, Ordering::Relaxed)
                && !is_idle
                && matches!(self.run_critical_io(|| self.preallocate_segment()), Ok(true))
            {
                self.is_preallocation_requested.store(true, Ordering::Relaxed);
                self.reclamation_signal.notify_thread();
            }
            // Dead segments fill the pool first, since they need no zeros.
            match self.run_critical_io(|| Ok(self.reclaim_space(is_idle)? | self.prewrite_if_due(is_idle)?)) {
                Ok(true) => self.reclamation_signal.notify_thread(),
                Ok(false) => {}
                Err(_) => break,
            }
        }
        // Changes that wait for space must now get their error.
        self.pipeline.recheck_admission();
    }
}
