//! Wraps a target's directory, so that every call counts toward its health and none fails for lack of space.
//! Calls whose error would fail the target also wait while the whole disk is unreadable.

use std::collections::BTreeSet;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::io::Errno;

use super::damage::read_probe_sectors;
use super::files::{Directory, File, FileSystemUsage};
use super::index::INDEX_NAME;
use super::log::batch::WATERMARK_NAME;
use super::space::reserved_file::ReservedFile;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct CallMonitor {
    /// The start time and the number of each running call.
    running_calls: Mutex<BTreeSet<(Instant, u64)>>,
    call_count: AtomicU64,
    pub reserved_file: ReservedFile,
    /// False during a start and a stop, and once the target has failed.
    pub waits_for_disk: AtomicBool,
}

impl CallMonitor {
    /// Returns whether a call has been running for `timeout`.
    pub fn is_stalled_for(&self, timeout: Duration) -> bool {
        self.running_calls.lock().first().is_some_and(|(start_time, _)| start_time.elapsed() >= timeout)
    }

    fn measure_call<T>(&self, call: impl FnOnce() -> T) -> T {
        let key = (Instant::now(), self.call_count.fetch_add(1, Ordering::Relaxed));
        self.running_calls.lock().insert(key);
        let output = call();
        self.running_calls.lock().remove(&key);
        output
    }

    /// Repeats `call` after `EIO` until it has also failed right after a successful probe of `directory`.
    fn retry_while_unreadable<T>(
        &self,
        directory: Option<&dyn Directory>,
        mut call: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let mut was_readable = false;
        loop {
            let result = call();
            let may_recover =
                result.as_ref().is_err_and(|error| Errno::from_io_error(error) == Some(Errno::IO))
                    && !was_readable
                    && self.waits_for_disk.load(Ordering::Relaxed);
            let Some(directory) = directory.filter(|_| may_recover) else { return result };
            std::thread::sleep(RETRY_INTERVAL);
            was_readable = read_probe_sectors(directory).is_ok();
        }
    }

    /// `write` must be idempotent.
    fn measure_write<T>(&self, write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        self.measure_call(|| self.reserved_file.retry_while_full(write))
    }
}

/// The calls whose duration grows with a file's size, such as a flush, are not measured. The log measures its own flushes.
pub(super) struct Monitored<T: ?Sized> {
    pub inner: Arc<T>,
    pub monitor: Arc<CallMonitor>,
    /// Set for the index, because redb is unusable after an error, and for the watermark. Both get writes of less than a
    /// page, for which the kernel must read the page.
    pub probed_directory: Option<Arc<dyn Directory>>,
}

impl Monitored<dyn Directory> {
    fn wrap_file(&self, name: &str, inner: Arc<dyn File>) -> Arc<dyn File> {
        let probed_directory = [INDEX_NAME, WATERMARK_NAME].contains(&name).then(|| self.inner.clone());
        Arc::new(Monitored { inner, monitor: self.monitor.clone(), probed_directory })
    }
}

impl Directory for Monitored<dyn Directory> {
    fn open_file(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        Ok(self.monitor.measure_call(|| self.inner.open_file(name))?.map(|file| self.wrap_file(name, file)))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(name, self.monitor.measure_write(|| self.inner.create_file(name))?))
    }

    fn open_direct_file(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        Ok(self
            .monitor
            .measure_call(|| self.inner.open_direct_file(name))?
            .map(|file| self.wrap_file(name, file)))
    }

    fn read_direct(&self, name: &str, offset: u64, length: usize, buffer: &mut Vec<u8>) -> io::Result<()> {
        self.monitor.measure_call(|| self.inner.read_direct(name, offset, length, buffer))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.monitor.measure_write(|| self.inner.rename_file(old_name, new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.monitor.reserved_file.retry_while_full(|| self.inner.remove_file(name))
    }

    fn flush_names(&self) -> io::Result<()> {
        self.inner.flush_names()
    }

    fn list_names(&self, limit: usize) -> io::Result<Vec<String>> {
        self.monitor.measure_call(|| self.inner.list_names(limit))
    }

    fn is_rotational(&self) -> bool {
        self.inner.is_rotational()
    }

    fn get_usage(&self) -> io::Result<FileSystemUsage> {
        self.monitor.measure_call(|| self.inner.get_usage())
    }
}

impl File for Monitored<dyn File> {
    fn read_into(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> io::Result<()> {
        let buffer_length = buffer.len();
        let read = || {
            buffer.truncate(buffer_length);
            self.inner.read_into(offset, length, buffer)
        };
        self.monitor
            .measure_call(|| self.monitor.retry_while_unreadable(self.probed_directory.as_deref(), read))
    }

    fn write_slices(&self, offset: u64, slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        // A partial write advances the slices.
        let write = || self.inner.write_slices(offset, &mut slices.to_vec());
        self.monitor
            .measure_write(|| self.monitor.retry_while_unreadable(self.probed_directory.as_deref(), write))
    }

    fn write_zeros(&self, range: Range<u64>) -> io::Result<()> {
        self.inner.write_zeros(range)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.monitor.measure_call(|| self.inner.get_length())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.monitor.reserved_file.retry_while_full(|| self.inner.set_length(length))
    }

    fn allocate_bytes(&self, length: u64) -> io::Result<()> {
        self.inner.allocate_bytes(length)
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        self.inner.punch_hole(range)
    }

    /// Not repeated: after a failed flush the kernel reports the lost pages as clean.
    fn flush_data(&self) -> io::Result<()> {
        self.inner.flush_data()
    }

    fn write_back_pages(&self) -> io::Result<()> {
        self.inner.write_back_pages()
    }

    fn prefetch_range(&self, offset: u64, length: u64) {
        self.monitor.measure_call(|| self.inner.prefetch_range(offset, length))
    }

    fn probe_cache_miss(&self, offset: u64) -> bool {
        self.inner.probe_cache_miss(offset)
    }

    fn evict_cache(&self) -> io::Result<()> {
        self.inner.evict_cache()
    }
}
