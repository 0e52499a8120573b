//! What the engine knows of unreadable parts of its disk, and the replicas that they affect.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{io, mem};

use parking_lot::{Mutex, RwLock};
use rustix::io::Errno;
use stripefs_layout::ReplicaId;

use super::Engine;
use super::files::Directory;
use super::index::INDEX_NAME;
use super::index::pages::locate_page;
use super::log::blob::compute_blob_size;
use super::log::segment_reader::{PAGE_BYTES, SegmentReader};
use super::log::segments::FIRST_COPY_SEGMENT;
use super::superblock::SUPERBLOCK_NAME;
use crate::DamagedRanges;

/// A failing read can occupy a disk for seconds. A page is read again after this, because the cause may have
/// been a cable or a controller.
pub(super) const PAGE_RETRY_INTERVAL: Duration = Duration::from_secs(60);
const MAX_UNREADABLE_PAGE_COUNT: usize = 65_536;
const SEGMENTS_PER_SNAPSHOT: usize = 1024;

/// Returns whether `error` comes from a shortage in this process or machine.
pub(super) fn is_transient_error(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::NOMEM | Errno::MFILE | Errno::NFILE | Errno::NOBUFS | Errno::AGAIN | Errno::INTR)
    )
}

/// Fails if the disk reads neither of two sectors that every target has.
pub(super) fn read_probe_sectors(directory: &dyn Directory) -> io::Result<()> {
    let read_sector = |name, offset| match directory.read_direct(name, offset, 1, &mut Vec::new()) {
        // These errors do not come from the disk. The first means that the file system has no direct I/O.
        Err(error)
            if matches!(Errno::from_io_error(&error), Some(Errno::INVAL | Errno::NOENT))
                || is_transient_error(&error) =>
        {
            Ok(())
        }
        result => result,
    };
    read_sector(SUPERBLOCK_NAME, 0).or_else(|_| read_sector(INDEX_NAME, locate_page(0)))
}

#[derive(Default)]
pub(super) struct DamageLog {
    /// The time of the last failed read of each (segment, page index).
    unreadable_pages: RwLock<BTreeMap<(u64, u64), Instant>>,
    /// For each segment, the offsets that cover what has failed since the last `find_damaged_ranges`.
    unreported_segments: Mutex<BTreeMap<u64, Range<u64>>>,
    unreported_ranges: Mutex<DamagedRanges>,
    /// Follows the last segment of the log that did not open.
    first_writable_segment: AtomicU64,
    is_disk_unreadable: AtomicBool,
}

impl DamageLog {
    pub fn is_disk_unreadable(&self) -> bool {
        self.is_disk_unreadable.load(Ordering::Relaxed)
    }

    /// Fails if the whole disk is unreadable. Its other read errors then prove no damage.
    pub fn probe_disk(&self, directory: &dyn Directory) -> io::Result<()> {
        let result = read_probe_sectors(directory);
        match (&result, self.is_disk_unreadable.swap(result.is_err(), Ordering::Relaxed)) {
            (Err(error), false) => {
                tracing::error!(%error, "a disk fails all reads; its target counts as stalled")
            }
            (Ok(()), true) => tracing::info!("a disk is readable again"),
            _ => {}
        }
        result
    }

    pub fn has_unreadable_page(&self, segment: u64) -> bool {
        self.unreadable_pages.read().range((segment, 0)..=(segment, u64::MAX)).next().is_some()
    }

    pub fn has_recent_failure(&self, segment: u64, offsets: &Range<u64>) -> bool {
        let pages = (segment, offsets.start / PAGE_BYTES)..(segment, offsets.end.div_ceil(PAGE_BYTES));
        self.unreadable_pages.read().range(pages).any(|(_, time)| time.elapsed() < PAGE_RETRY_INTERVAL)
    }

    pub fn record_unreadable_page(&self, segment: u64, page_index: u64) {
        let mut pages = self.unreadable_pages.write();
        if pages.len() >= MAX_UNREADABLE_PAGE_COUNT {
            pages.pop_first();
        }
        pages.insert((segment, page_index), Instant::now());
        self.record_unreadable_offsets(segment, page_index * PAGE_BYTES..(page_index + 1) * PAGE_BYTES);
    }

    /// Records that nothing from `offset` on is readable.
    pub fn record_unreadable_file(&self, segment: u64, offset: u64) {
        if segment < FIRST_COPY_SEGMENT {
            self.first_writable_segment.fetch_max(segment + 1, Ordering::Relaxed);
        }
        self.record_unreadable_offsets(segment, offset..u64::MAX);
    }

    /// Writes to the head's open descriptor still succeed once its name does not open, but nothing could read them.
    pub fn is_log_segment_writable(&self, segment: u64) -> bool {
        segment >= self.first_writable_segment.load(Ordering::Relaxed)
    }

    fn record_unreadable_offsets(&self, segment: u64, offsets: Range<u64>) {
        let mut segments = self.unreported_segments.lock();
        let known = segments.entry(segment).or_insert(offsets.clone());
        *known = known.start.min(offsets.start)..known.end.max(offsets.end);
    }

    pub fn record_damaged_range(&self, replica: ReplicaId, range: Range<u64>) {
        self.unreported_ranges.lock().add_range(replica, range);
    }
}

impl Engine {
    pub fn create_segment_reader(&self) -> SegmentReader<'_> {
        SegmentReader::new(&*self.directory, &self.damage, Some(&self.read_history))
    }

    /// Records the live segments whose file does not open or is too short.
    fn check_segment_files(&self) -> io::Result<()> {
        let mut first_segment = 0;
        loop {
            let _pin = self.read_epoch.pin_segments();
            let segments = self.index.get_snapshot().list_segments(first_segment, SEGMENTS_PER_SNAPSHOT)?;
            let Some((last_segment, _)) = segments.last() else { return Ok(()) };
            first_segment = last_segment + 1;
            for (segment, usage) in segments.iter().filter(|(_, usage)| usage.live_bytes > 0) {
                let length = self.create_segment_reader().get_segment_length(*segment);
                if let Some(length) = length.filter(|length| *length < usage.file_bytes as u64) {
                    tracing::error!(segment, length, expected = usage.file_bytes, "a segment is too short");
                    self.damage.record_unreadable_file(*segment, length);
                }
            }
        }
    }

    /// See [`crate::Store::find_damaged_ranges`].
    pub fn find_damaged_ranges(&self, checks_files: bool) -> io::Result<DamagedRanges> {
        if checks_files {
            self.check_segment_files()?;
        }
        let mut ranges = mem::take(&mut *self.damage.unreported_ranges.lock());
        let segments = mem::take(&mut *self.damage.unreported_segments.lock());
        for (segment, offsets) in segments {
            let mut parts = Vec::new();
            for owner in self.index.get_snapshot().list_blob_owners(segment)? {
                let blob_end = owner.blob_offset + compute_blob_size(owner.length);
                if owner.blob_offset < offsets.end && offsets.start < blob_end {
                    self.find_live_parts(segment, &owner, &mut parts)?;
                }
            }
            parts.iter().for_each(|part| ranges.add_range(part.replica, part.get_file_range()));
        }
        Ok(ranges)
    }
}
