//! Wraps a target's directory, so that every call counts toward its health and none fails for lack of space.

use std::collections::BTreeSet;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::files::{Directory, File, FileSystemUsage};
use super::space::reserved_file::ReservedFile;

#[derive(Default)]
pub(super) struct CallMonitor {
    /// The start time and the number of each running call.
    running_calls: Mutex<BTreeSet<(Instant, u64)>>,
    call_count: AtomicU64,
    pub reserved_file: ReservedFile,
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

    /// `write` must be idempotent.
    fn measure_write<T>(&self, write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        self.measure_call(|| self.reserved_file.retry_while_full(write))
    }
}

/// The calls whose duration grows with a file's size, such as a flush, are not measured. The log measures its own flushes.
pub(super) struct Monitored<T: ?Sized> {
    pub inner: Arc<T>,
    pub monitor: Arc<CallMonitor>,
}

impl Monitored<dyn Directory> {
    fn wrap_file(&self, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Monitored { inner, monitor: self.monitor.clone() })
    }
}

impl Directory for Monitored<dyn Directory> {
    fn open_file(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        Ok(self.monitor.measure_call(|| self.inner.open_file(name))?.map(|file| self.wrap_file(file)))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.monitor.measure_write(|| self.inner.create_file(name))?))
    }

    fn open_direct_file(&self, name: &str) -> io::Result<Option<Arc<dyn File>>> {
        Ok(self.monitor.measure_call(|| self.inner.open_direct_file(name))?.map(|file| self.wrap_file(file)))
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

    fn get_usage(&self) -> io::Result<FileSystemUsage> {
        self.monitor.measure_call(|| self.inner.get_usage())
    }
}

impl File for Monitored<dyn File> {
    fn read_into(&self, offset: u64, length: usize, buffer: &mut Vec<u8>) -> io::Result<()> {
        self.monitor.measure_call(|| self.inner.read_into(offset, length, buffer))
    }

    fn write_slices(&self, offset: u64, slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        // A partial write advances the slices.
        self.monitor.measure_write(|| self.inner.write_slices(offset, &mut slices.to_vec()))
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

    /// Not repeated: after a failed flush the kernel reports the lost pages as clean.
    fn flush_data(&self) -> io::Result<()> {
        self.inner.flush_data()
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
