//! Reads the bytes of segments. What the disk cannot read becomes zeros, which then fail their checksum.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use rustix::io::Errno;

use super::device_windows::DeviceWindows;
use super::read_history::ReadHistory;
use super::segments::get_segment_name;
use crate::disk::damage::{DamageLog, is_transient_error};
use crate::disk::files::{Directory, File};

/// The unit in which the kernel, and most disks, fail to read.
pub const PAGE_BYTES: u64 = 4096;
/// From this size on, one request keeps the disk busy by itself, and the page cache only slows it. It includes
/// the shortest whole fragments.
const MIN_DIRECT_READ_BYTES: u64 = 120 << 10;

/// Keeps the last segment open.
pub struct SegmentReader<'a> {
    directory: &'a dyn Directory,
    damage: &'a DamageLog,
    history: Option<&'a ReadHistory>,
    segment: Option<(u64, Arc<dyn File>)>,
    /// Shorter reads always use the page cache.
    pub min_direct_bytes: u64,
    /// Large reads use the page cache too.
    pub is_buffered: bool,
    /// All reads come from the device. The kernel first writes the dirty pages of their ranges.
    pub bypasses_cache: bool,
    /// Serves those reads, if it can.
    pub windows: Option<&'a DeviceWindows>,
    /// Zeros have replaced some bytes. The disk may still have them.
    pub has_failed_read: bool,
}

/// Returns whether `read` has appended to `buffer`. If it finds damage instead, `buffer` is unchanged.
fn try_read(
    segment: u64,
    offsets: &Range<u64>,
    buffer: &mut Vec<u8>,
    read: impl FnOnce(u64, usize, &mut Vec<u8>) -> io::Result<()>,
) -> io::Result<bool> {
    let buffer_length = buffer.len();
    let Err(error) = read(offsets.start, (offsets.end - offsets.start) as usize, buffer) else {
        return Ok(true);
    };
    tracing::warn!(file = get_segment_name(segment), ?offsets, %error, "cannot read from a segment");
    buffer.truncate(buffer_length);
    if is_transient_error(&error) { Err(error) } else { Ok(false) }
}

impl<'a> SegmentReader<'a> {
    pub(in crate::disk) fn new(
        directory: &'a dyn Directory,
        damage: &'a DamageLog,
        history: Option<&'a ReadHistory>,
    ) -> Self {
        Self {
            directory,
            damage,
            history,
            segment: None,
            min_direct_bytes: MIN_DIRECT_READ_BYTES,
            is_buffered: false,
            bypasses_cache: false,
            windows: None,
            has_failed_read: false,
        }
    }

    /// Returns `None`, and records the damage, if the file does not open.
    fn open_segment(&mut self, segment: u64) -> io::Result<Option<Arc<dyn File>>> {
        if self.segment.as_ref().is_none_or(|(open, _)| *open != segment) {
            let name = get_segment_name(segment);
            match self.directory.open_file(&name).and_then(|file| Ok(file.ok_or(ErrorKind::NotFound)?)) {
                Ok(file) => self.segment = Some((segment, file)),
                Err(error) => {
                    tracing::error!(file = name, %error, "cannot open a segment");
                    if is_transient_error(&error) {
                        return Err(error);
                    }
                    self.damage.probe_disk(self.directory)?;
                    self.damage.record_unreadable_file(segment, 0);
                    return Ok(None);
                }
            }
        }
        Ok(self.segment.as_ref().map(|(_, file)| file.clone()))
    }

    pub fn can_open_segment(&mut self, segment: u64) -> bool {
        matches!(self.open_segment(segment), Ok(Some(_)))
    }

    pub fn get_segment_length(&mut self, segment: u64) -> Option<u64> {
        self.open_segment(segment).ok()??.get_length().ok()
    }

    /// See [`File::probe_cache_miss`].
    pub fn probe_cache_miss(&mut self, segment: u64, offset: u64) -> bool {
        !self.damage.has_unreadable_page(segment)
            && matches!(self.open_segment(segment), Ok(Some(file)) if file.probe_cache_miss(offset))
    }

    /// Starts to read `offsets` into the page cache.
    pub fn prefetch_range(&mut self, segment: u64, offsets: Range<u64>) {
        if !self.bypasses_cache
            && !self.damage.has_unreadable_page(segment)
            && let Ok(Some(file)) = self.open_segment(segment)
        {
            file.prefetch_range(offsets.start, offsets.end - offsets.start);
        }
    }

    /// Returns whether a read of `offsets` should bypass the page cache: it is large, uncached, and not a repetition.
    pub fn choose_direct_read(&mut self, segment: u64, offsets: &Range<u64>) -> bool {
        if self.bypasses_cache {
            return true;
        }
        // The first and the last page can be cached for an adjacent blob.
        offsets.end - offsets.start >= self.min_direct_bytes
            && !self.is_buffered
            && self.probe_cache_miss(segment, offsets.start.midpoint(offsets.end))
            && !self.history.is_some_and(|history| history.record_read(segment, offsets.start))
    }

    /// Appends the bytes at `offsets` to `buffer`, and fails only with a transient error or if the whole disk
    /// is unreadable.
    pub fn read_into(
        &mut self,
        segment: u64,
        offsets: Range<u64>,
        is_direct: bool,
        buffer: &mut Vec<u8>,
    ) -> io::Result<()> {
        let buffer_end = buffer.len() + (offsets.end - offsets.start) as usize;
        let Some(file) = self.open_segment(segment)? else {
            self.has_failed_read = true;
            buffer.resize(buffer_end, 0);
            return Ok(());
        };
        let read_uncached = |offset, length, buffer: &mut Vec<u8>| {
            match self.directory.read_direct(&get_segment_name(segment), offset, length, buffer) {
                // The file system has no direct I/O.
                Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => {
                    file.read_into(offset, length, buffer)
                }
                result => result,
            }
        };
        let read_window = |window: Range<u64>| {
            let (length, mut bytes) =
                (window.end.min(file.get_length().ok()?).checked_sub(window.start)?, Vec::new());
            read_uncached(window.start, length as usize, &mut bytes).ok().map(|()| bytes)
        };
        if let Some(windows) = self.windows.filter(|_| !self.damage.has_unreadable_page(segment))
            && windows.read_into(segment, &offsets, buffer, read_window)
        {
            return Ok(());
        }
        let read_range = |offset, length, buffer: &mut Vec<u8>| {
            let is_large = length as u64 >= self.min_direct_bytes;
            // Read-ahead and large folios would reach a bad sector from intact pages.
            if self.damage.has_unreadable_page(segment) || is_direct || self.bypasses_cache {
                return read_uncached(offset, length, buffer);
            }
            if is_large {
                file.prefetch_range(offset, length as u64);
            }
            file.read_into(offset, length, buffer)
        };
        if !self.damage.has_recent_failure(segment, &offsets)
            && try_read(segment, &offsets, buffer, read_range)?
        {
            return Ok(());
        }
        for page_index in offsets.start / PAGE_BYTES..offsets.end.div_ceil(PAGE_BYTES) {
            let part =
                offsets.start.max(page_index * PAGE_BYTES)..offsets.end.min((page_index + 1) * PAGE_BYTES);
            if self.damage.has_recent_failure(segment, &part) {
                self.has_failed_read = true;
            } else if !try_read(segment, &part, buffer, read_uncached)? {
                self.damage.probe_disk(self.directory)?;
                self.damage.record_unreadable_page(segment, page_index);
                self.has_failed_read = true;
            }
            buffer.resize(buffer_end - (offsets.end - part.end) as usize, 0);
        }
        Ok(())
    }
}
