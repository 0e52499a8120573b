//! Finds a thread's `io_uring` instances, which takes a system call for each of its descriptors.
//!
//! Concurrent requests of one thread share a scan, and occupy one blocking thread.

use std::sync::{Arc, LazyLock, Weak};
use std::time::Instant;

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Thread, get_identity, inspect_address_space, ring};

/// What a process has set up for asynchronous requests.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct AsynchronousInterfaces {
    pub(crate) has_ring: bool,
    pub(crate) has_ring_without_descriptor: bool,
    pub(crate) has_aio_context: bool,
}

struct Scan {
    start_time: Instant,
    rings: Vec<i32>,
    interfaces: Option<AsynchronousInterfaces>,
}

/// A thread's latest scan.
type SharedScan = tokio::sync::Mutex<Option<Scan>>;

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

/// Runs `inspect`, which may block, with a scan that begins after this call.
async fn inspect_scan<T: Send + 'static>(
    thread: Thread,
    inspect: impl FnOnce(&mut Scan) -> Option<T> + Send + 'static,
) -> Option<T> {
    let call_time = Instant::now();
    let mut shared_scan = acquire_scan(thread).lock_owned().await;
    // An abandoned inspection must not keep the lock from the next request of the same call.
    let scan = shared_scan.take().filter(|scan| scan.start_time > call_time);
    let (result, scan) = inspect_address_space(thread, move || {
        let mut scan = scan.unwrap_or_else(|| Scan {
            start_time: Instant::now(),
            rings: thread
                .list_descriptors()
                .filter(|descriptor| ring::is_ring(thread, *descriptor))
                .collect(),
            interfaces: None,
        });
        Some((inspect(&mut scan), scan))
    })
    .await?;
    *shared_scan = Some(scan);
    result
}

/// Runs `inspect`, which may block, with the thread's ring descriptors.
pub(super) async fn inspect_rings<T: Send + 'static>(
    thread: Thread,
    inspect: impl FnOnce(&[i32]) -> Option<T> + Send + 'static,
) -> Option<T> {
    inspect_scan(thread, |scan| inspect(&scan.rings)).await
}

pub(super) async fn find_interfaces(thread: Thread) -> Option<AsynchronousInterfaces> {
    inspect_scan(thread, move |scan| {
        if scan.interfaces.is_none() {
            let mappings = std::fs::read(thread.find_path("maps")?).ok()?;
            let mappings = String::from_utf8_lossy(&mappings);
            let find_inode =
                |descriptor| Some(get_identity(&thread.find_path(&format!("fd/{descriptor}"))?).ok()?.1.0);
            let inodes = FxHashSet::from_iter(scan.rings.iter().copied().filter_map(find_inode));
            let has_ring_without_descriptor = mappings
                .lines()
                .filter(|line| line.ends_with(" anon_inode:[io_uring]"))
                .filter_map(|line| line.split(' ').nth(4)?.parse().ok())
                .any(|inode: u64| !inodes.contains(&inode));
            scan.interfaces = Some(AsynchronousInterfaces {
                has_ring: !scan.rings.is_empty() || has_ring_without_descriptor,
                has_ring_without_descriptor,
                has_aio_context: mappings.contains(" /[aio]"),
            });
        }
        scan.interfaces
    })
    .await
}
