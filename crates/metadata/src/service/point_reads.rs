//! Chooses the thread for a read of a few rows.
//!
//! From memory such a read costs less than a hop to another thread. From the disk, a few of them would occupy all
//! of the service's threads, and delay heartbeats and renewals.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use stripefs_runtime::Runtime;

/// A read that takes longer has probably waited for the disk.
const SLOW_READ_DURATION: Duration = Duration::from_micros(300);
/// After a slow read, this many must be fast before reads run on the caller's thread again.
const OFFLOADED_READ_COUNT: u32 = 16;

#[derive(Default)]
pub(super) struct PointReads {
    remaining_offload_count: AtomicU32,
}

impl PointReads {
    pub fn is_offloading(&self) -> bool {
        self.remaining_offload_count.load(Relaxed) > 0
    }

    pub async fn run_read<T: Send + 'static>(
        &self,
        runtime: &Runtime,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let measure_read = move |runtime: &Runtime| {
            let start_time = runtime.get_boot_time();
            (read(), runtime.get_boot_time() - start_time)
        };
        let (result, duration) = if !self.is_offloading() {
            measure_read(runtime)
        } else {
            let clock = runtime.clone();
            runtime.run_blocking(move || measure_read(&clock)).await
        };
        if duration >= SLOW_READ_DURATION {
            self.remaining_offload_count.store(OFFLOADED_READ_COUNT, Relaxed);
        } else {
            _ = self.remaining_offload_count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1));
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[tokio::test]
    async fn reads_leave_the_callers_thread_after_a_slow_one_until_they_are_fast_again() {
        let (reads, runtime) =
            (PointReads::default(), Runtime::from_tokio(tokio::runtime::Handle::current()));
        let is_inline = async |delay| {
            let read = move || (thread::sleep(delay), thread::current().id()).1;
            reads.run_read(&runtime, read).await == thread::current().id()
        };
        assert!(is_inline(SLOW_READ_DURATION).await);
        let mut offloaded_count = 0;
        while !is_inline(Duration::ZERO).await {
            offloaded_count += 1;
        }
        assert!(offloaded_count >= OFFLOADED_READ_COUNT);
    }
}
