//! A journal on flash, which confirms the log's batches before the disk has flushed them. See `journal/flash.md`.
//!
//! Batches are written to the disk's page cache as always. A flush copies them to the journal, and a later *destage*
//! flushes many of them at once. The disk alone is always a valid older state of the target: its checkpoints, its watermark
//! and its batch headers refer only to destaged batches.

mod binding;
mod destage;
mod journal;

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stripefs_protocol::flash::{FlashState, FlashStatus};
use stripefs_protocol::metadata::DiskLabel;

use self::binding::{Binding, create_marker, remove_marker};
pub use self::binding::{
    FlashDevice, FlashOptions, MARKER_NAME, MountCheck, needs_flash, recover_from_flash,
};
pub use self::destage::{Destager, MAX_UNDESTAGED_SEGMENT_COUNT};
use self::journal::{Journal, LogRange};
use super::Engine;
use super::calibration::MIN_SLOW_FLUSH_DURATION;
use super::log::writer::WrittenBatch;
use super::maintenance::Signal;

/// The journal holds at most what the disk writes in this time, since a flush that bypasses it waits for all of that.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(1);
/// Bounds what a lost flash device takes with it.
const MAX_DESTAGE_DELAY: Duration = Duration::from_secs(1);
const MAX_LABEL_DELAY: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// A flash device that was slower than the disk is bypassed for this many times as long as it took.
const SLOW_FLASH_PAUSE_FACTOR: u32 = 8;
/// A destage starts once its transfer takes this many times as long as its fixed cost.
const MIN_DESTAGE_LATENCY_FACTOR: u32 = 2;
/// Large changes leave this fraction of the journal to small ones.
const SMALL_SHARE_DIVISOR: u64 = 16;

struct Attachment {
    binding: Binding,
    /// `Some` while a slow device is bypassed. The disk has no marker meanwhile.
    pause_end: Option<Instant>,
    /// When the label on the disk fell behind the one on flash.
    label_change_time: Option<Instant>,
}

pub(super) struct Flash {
    pub device: Option<FlashDevice>,
    /// Locked during each write to flash, and before the destager's lock.
    attachment: Mutex<Option<Attachment>>,
    /// The target is stopping. Changes under the lock of `attachment`.
    is_detached: AtomicBool,
    /// The last batch whose flush has started. Changes under the lock of `attachment`.
    started_counter: AtomicU64,
    /// The calibration has found that the disk's flushes are short, so its costs are zero.
    pub is_disk_fast: AtomicBool,
    status: Mutex<FlashStatus>,
    pub signal: Signal,
}

impl Flash {
    pub fn new(device: Option<FlashDevice>) -> Self {
        Self {
            device,
            attachment: Mutex::default(),
            is_detached: AtomicBool::new(false),
            started_counter: AtomicU64::new(0),
            is_disk_fast: AtomicBool::new(false),
            status: Mutex::default(),
            signal: Signal::default(),
        }
    }

    pub fn is_active(&self) -> bool {
        self.device.is_some() && self.status.lock().state == FlashState::Active
    }

    fn record_failure(&self, disk: u128, error: &io::Error) {
        let previous = std::mem::replace(&mut self.status.lock().state, FlashState::Failed);
        if previous != FlashState::Failed {
            tracing::error!(disk, %error, "the flash directory has failed; the target continues without it");
        }
    }
}

fn list_ranges<'a>(batches: &[&'a WrittenBatch]) -> Vec<(LogRange, &'a WrittenBatch)> {
    let groups = batches.chunk_by(|left, right| left.batch.position.segment == right.batch.position.segment);
    let create_range = |group: &[&'a WrittenBatch]| {
        let length = group.iter().map(|written| written.batch.header.length).sum();
        let segment_checksums = (group[0].segment_checksums.0, group[group.len() - 1].segment_checksums.1);
        (LogRange { start: group[0].batch.position, length, segment_checksums }, group[0])
    };
    groups.map(create_range).collect()
}

impl Engine {
    pub fn get_flash_status(&self) -> Option<FlashStatus> {
        self.flash.device.as_ref()?;
        let pending_bytes = self.destager.get_pending_bytes();
        Some(FlashStatus { pending_bytes, ..*self.flash.status.lock() })
    }

    /// Must precede the creation of the marker.
    fn update_binding(&self, binding: &mut Binding) -> io::Result<()> {
        let counter =
            self.flash.started_counter.load(Ordering::Relaxed).max(self.destager.get_disk_counter());
        binding.write_counter(counter, false)?;
        binding.write_label(&self.label.get_label())
    }

    /// Starts to use the flash device. Fails only with an error of the disk.
    pub fn attach_flash(&self) -> io::Result<()> {
        let Some(device) = &self.flash.device else { return Ok(()) };
        let binding = Binding::create_files(device, self.disk, self.nonce);
        let mut attachment = self.flash.attachment.lock();
        match binding.and_then(|mut binding| self.update_binding(&mut binding).map(|()| binding)) {
            Ok(binding) if self.flash.is_detached.load(Ordering::Relaxed) => binding.remove_files(),
            Ok(binding) => {
                create_marker(&*self.directory)?;
                let mut status = self.flash.status.lock();
                (status.state, status.capacity_bytes) = (FlashState::Active, binding.journal.capacity_bytes);
                tracing::info!(disk = self.disk, status.capacity_bytes, "using a journal on flash");
                *attachment = Some(Attachment { binding, pause_end: None, label_change_time: None });
            }
            Err(error) => self.flash.record_failure(self.disk, &error),
        }
        Ok(())
    }

    /// Makes the disk complete by itself.
    fn release_marker(&self) -> io::Result<()> {
        self.destage_batches(u64::MAX)?;
        self.label.save_label()?;
        remove_marker(&*self.directory)
    }

    fn release_attachment(&self, attachment: &mut Option<Attachment>) -> io::Result<()> {
        let Some(Attachment { binding, .. }) = attachment.take() else { return Ok(()) };
        self.release_marker()?;
        binding.remove_files();
        Ok(())
    }

    /// Sends all later flushes to the disk. A failed target keeps its journal for the next start.
    pub fn detach_flash(&self) {
        let mut attachment = self.flash.attachment.lock();
        self.flash.is_detached.store(true, Ordering::Relaxed);
        _ = self.run_critical_io(|| self.release_attachment(&mut attachment));
    }

    /// Nothing is lost, since the page cache has all that the journal has.
    fn abandon_flash(&self, attachment: &mut Option<Attachment>, error: &io::Error) -> io::Result<()> {
        // Under the lock, so that no label goes to the disk alone while the marker may remain.
        let result = self.run_critical_io(|| self.release_attachment(attachment));
        self.flash.record_failure(self.disk, error);
        result.map_err(io::Error::other)
    }

    /// Returns how many bytes of the journal may wait for a destage.
    fn compute_backlog_limit(&self) -> u64 {
        let capacity_bytes = self.flash.status.lock().capacity_bytes;
        match self.get_disk_costs().compute_transfer_bytes(MAX_BACKLOG_DURATION) {
            0 => capacity_bytes,
            bytes => bytes.min(capacity_bytes),
        }
    }

    /// An idle disk starts early, since it cannot regain that time. Its destages grow by themselves under load.
    fn is_destage_due(&self) -> bool {
        let (costs, half_bytes) = (self.get_disk_costs(), self.compute_backlog_limit() / 2);
        let min_bytes = match costs.compute_transfer_bytes(costs.append_latency * MIN_DESTAGE_LATENCY_FACTOR)
        {
            0 => half_bytes,
            bytes => bytes.min(half_bytes),
        };
        self.destager.is_destage_due(min_bytes, MAX_DESTAGE_DELAY)
    }

    /// Returns whether large changes should wait for the running destage, if the log has `unflushed_bytes`.
    pub fn is_journal_full(&self, unflushed_bytes: u64) -> bool {
        self.flash.is_active() && {
            let limit_bytes = self.compute_backlog_limit();
            self.destager.is_space_pending(unflushed_bytes, limit_bytes - limit_bytes / SMALL_SHARE_DIVISOR)
        }
    }

    /// Makes `batches`, which end with the batch `counter`, durable on flash, unless it returns `false`.
    pub fn journal_batches(&self, batches: &[&WrittenBatch], counter: u64) -> io::Result<bool> {
        if self.flash.device.is_none() {
            return Ok(false);
        }
        let mut guard = self.flash.attachment.lock();
        self.flash.started_counter.store(counter, Ordering::Relaxed);
        let Some(Attachment { binding, pause_end, .. }) = &mut *guard else {
            return Ok(false);
        };
        let (ranges, costs) = (list_ranges(batches), self.get_disk_costs());
        let log_bytes: u64 = ranges.iter().map(|(range, _)| range.length).sum();
        if pause_end.is_some_and(|time| Instant::now() < time) {
            self.flash.status.lock().bypassed_bytes += log_bytes;
            return Ok(false);
        } else if pause_end.take().is_some() {
            if let Err(error) = self.update_binding(binding) {
                return self.abandon_flash(&mut guard, &error).map(|()| false);
            }
            create_marker(&*self.directory)?;
        }

        let journal = &mut binding.journal;
        let required_bytes = Journal::compute_required_bytes(ranges.iter().map(|(range, _)| range));
        let limit_bytes = self.compute_backlog_limit();
        // The disk spends little more on such a flush than on its transfer, so flash would only wear.
        let is_large =
            (1..=log_bytes).contains(&costs.compute_transfer_bytes(costs.compute_flush_interval() / 2));
        let is_journaled = !is_large
            && !batches.iter().any(|written| written.file.is_direct())
            && self.destager.wait_for_space(required_bytes, limit_bytes);

        let (start_time, previous_bytes) = (Instant::now(), journal.appended_bytes);
        let disk_counter = self.destager.get_disk_counter();
        let append_range = |(range, written): &(LogRange, &WrittenBatch)| {
            journal.append_range(range, disk_counter, |offset, length, buffer| {
                written.file.read_into(offset, length, buffer)
            })
        };
        let result = if is_journaled {
            ranges.iter().try_for_each(append_range).and_then(|()| journal.flush_records())
        } else {
            Ok(())
        };
        // Its own flush, after the records': only that order tells their corruption from a torn write.
        if let Err(error) = result.and_then(|()| binding.write_counter(counter, is_journaled)) {
            return self.abandon_flash(&mut guard, &error).map(|()| false);
        }
        let duration = start_time.elapsed();
        if is_journaled {
            self.flash.status.lock().written_bytes += log_bytes;
            self.destager.add_batches(batches, binding.journal.appended_bytes - previous_bytes);
        } else {
            self.flash.status.lock().bypassed_bytes += log_bytes;
        }
        let excess_duration = duration.saturating_sub(costs.append_latency.max(MIN_SLOW_FLUSH_DURATION));
        let flash_bytes = if is_journaled { log_bytes } else { 0 };
        let is_disk_faster = self.flash.is_disk_fast.load(Ordering::Relaxed)
            || costs.compute_transfer_bytes(excess_duration) >= flash_bytes;
        if !excess_duration.is_zero() && is_disk_faster {
            *pause_end = Some(Instant::now() + SLOW_FLASH_PAUSE_FACTOR * duration);
            self.release_marker()?;
        } else if self.is_destage_due() {
            self.flash.signal.notify_thread();
        }
        Ok(is_journaled)
    }

    /// With flash, the disk gets the label within `MAX_LABEL_DELAY`, and at once if it lists another process.
    pub fn write_label(&self, label: DiskLabel) -> io::Result<()> {
        if self.flash.device.is_none() {
            return self.label.write_label(label);
        }
        let mut guard = self.flash.attachment.lock();
        self.check_health().map_err(io::Error::other)?;
        if let Some(attachment) = guard.as_mut().filter(|attachment| attachment.pause_end.is_none()) {
            match attachment.binding.write_label(&label) {
                Ok(()) if label.incarnations == self.label.get_label().incarnations => {
                    attachment.label_change_time.get_or_insert_with(Instant::now);
                    self.label.set_label(label);
                    return Ok(());
                }
                Ok(()) => {}
                Err(error) => self.abandon_flash(&mut guard, &error)?,
            }
        }
        self.label.write_label(label)
    }

    fn destage_label(&self) -> io::Result<()> {
        // A flash device that hangs must not keep the batches from the disk.
        let take_change = |attachment: &mut Attachment| {
            attachment.label_change_time.take_if(|time| time.elapsed() >= MAX_LABEL_DELAY)
        };
        let change_time = self.flash.attachment.try_lock().and_then(|mut guard| take_change(guard.as_mut()?));
        change_time.map_or(Ok(()), |_| self.label.save_label())
    }

    /// Makes no attempt to attach the flash device before `attempt_time`.
    pub fn run_flash_tick(&self, attempt_time: &mut Instant) -> io::Result<()> {
        if self.flash.is_active() {
            if self.is_destage_due() {
                self.destage_batches(u64::MAX)?;
                self.flash.signal.notify_thread();
            }
            *attempt_time = Instant::now() + RETRY_INTERVAL;
            return self.destage_label();
        }
        // A clone that is refused must not replace the journal.
        let may_attach = !self.is_reclamation_deferred.load(Ordering::Acquire);
        if may_attach && Instant::now() >= *attempt_time {
            self.attach_flash()?;
            *attempt_time = Instant::now() + RETRY_INTERVAL;
        }
        Ok(())
    }

    pub fn run_destages(&self) {
        let mut attempt_time = Instant::now();
        while self.flash.signal.wait_for_tick()
            && self.run_critical_io(|| self.run_flash_tick(&mut attempt_time)).is_ok()
        {}
    }
}
