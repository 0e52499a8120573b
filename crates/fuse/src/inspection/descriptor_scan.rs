//! Finds a thread's `io_uring` instances, which takes a system call for each of its descriptors.
//!
//! Concurrent requests of one thread share a scan, and occupy one blocking thread.

use std::sync::{Arc, LazyLock, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{Thread, ring, run_blocking};

/// The start time and the result of a thread's latest scan.
type SharedScan = tokio::sync::Mutex<Option<(Instant, Vec<i32>)>>;

/// The threads that are being inspected, by their ID.
static SCANS: LazyLock<Mutex<FxHashMap<u32, Weak<SharedScan>>>> = LazyLock::new(Mutex::default);

fn acquire_scan(thread: Thread) -> Arc<SharedScan> {
    let mut scans = SCANS.lock();
    scans.get(&thread.0).and_then(Weak::upgrade).unwrap_or_else(|| {
        let scan = Arc::default();
        scans.retain(|_, scan| scan.strong_count() > 0);
        scans.insert(thread.0, Arc::downgrade(&scan));
        scan
    })
}

/// Runs `inspect`, which may block, with the ring descriptors from a scan that begins after this call.
pub(super) async fn inspect_rings<T: Send + 'static>(
    thread: Thread,
    inspect: impl FnOnce(&[i32]) -> Option<T> + Send + 'static,
) -> Option<T> {
    let call_time = Instant::now();
    let mut scan = acquire_scan(thread).lock_owned().await;
    run_blocking(move || {
        scan.take_if(|(start_time, _)| *start_time <= call_time);
        let list_rings =
            || thread.list_descriptors().filter(|descriptor| ring::is_ring(thread, *descriptor)).collect();
        inspect(&scan.get_or_insert_with(|| (Instant::now(), list_rings())).1)
    })
    .await
}
