//! The credits of a target's disk.

use std::time::Duration;

use stripefs_flow::{Class, Credit, Flow, Window};
use stripefs_layout::{BootTime, KIB, MIB};

use crate::target::Target;

pub(crate) const WRITE_WINDOW: Window = Window {
    size: 16 * MIB,
    min_size: 4 * MIB,
    max_size: 64 * MIB,
    target_latency: Duration::from_millis(100),
};
/// Bounds the memory of a fast array with slow flushes.
const MAX_ADAPTED_WINDOW_BYTES: u64 = 256 * MIB;
pub(crate) const READ_WINDOW: Window = Window {
    size: 64 * MIB,
    min_size: 8 * MIB,
    max_size: 128 * MIB,
    target_latency: Duration::from_millis(200),
};
/// A hard disk gains from sorting many reads, and its scheduler keeps their deadlines.
const SORTED_READ_LATENCY: Duration = Duration::from_secs(1);
const MIN_CHUNK_BYTES: u64 = 64 * KIB;
const MAX_CHUNK_BYTES: u64 = 4 * MIB;
/// How long one chunk may occupy a limited link.
const MAX_CHUNK_DURATION: Duration = Duration::from_millis(100);

impl Target {
    /// Lets the write window hold two flushes of the size that the disk needs: one that runs, and the next.
    pub fn adapt_write_window(&self) {
        let costs = self.store.get_disk_costs();
        let latency = 2 * costs.compute_flush_interval();
        self.write_credits.set_window_limits(
            costs.compute_transfer_bytes(latency).clamp(WRITE_WINDOW.max_size, MAX_ADAPTED_WINDOW_BYTES),
            latency.max(WRITE_WINDOW.target_latency),
        );
    }

    pub fn adapt_read_window(&self) {
        let latency =
            if self.store.is_seek_bound() { SORTED_READ_LATENCY } else { READ_WINDOW.target_latency };
        self.read_credits.set_window_limits(READ_WINDOW.max_size, latency);
    }

    /// Reads and writes share the device, so either kind limits the background work of both.
    pub fn record_application_use(&self, now: BootTime) {
        self.write_credits.record_application_use(now);
        self.read_credits.record_application_use(now);
        self.node.upload_credits.record_application_use(now);
    }

    /// Returns the most that one request of a copy should read or write. Nothing can pass it once it has started.
    pub fn get_chunk_bytes(&self, class: Class) -> u64 {
        let max_bytes = self.node.link.get_bytes_per(MAX_CHUNK_DURATION).min(MAX_CHUNK_BYTES);
        let size = self.write_credits.get_share(class, max_bytes).max(MIN_CHUNK_BYTES);
        size - size % MIN_CHUNK_BYTES
    }

    /// Runs `read`, which reads up to `size` bytes of file data, on a thread that may block.
    pub fn submit_data_read(&self, flow: Flow, size: u64, read: impl FnOnce() + Send + 'static) {
        self.submit_data_read_with_credit(flow, size, move |credit| {
            read();
            credit.complete_request();
        });
    }

    /// The same for a read that may continue on another thread.
    pub fn submit_data_read_with_credit(
        &self,
        flow: Flow,
        size: u64,
        read: impl FnOnce(Credit) + Send + 'static,
    ) {
        let reads = self.reads.clone();
        self.read_credits.run_with_credit(flow, size, move |credit| reads.submit_read(move || read(credit)));
    }
}
