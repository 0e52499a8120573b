//! Keeps a request from waiting for an `mmap` that waits for that request.
//!
//! Reading a process's memory or its list of mappings takes the lock of its address space. The first shared `mmap` of
//! an open file holds that lock until the file's parallel writes have returned (`fuse_file_cached_io_open`).

use std::pin::pin;
use std::time::Duration;

use super::system_call::SystemCall;
use super::{Thread, run_blocking};

/// How often a running inspection is checked for that dependency.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Runs `inspect`, which may block on the address space of `thread`. Returns `None` if an `mmap` may hold its lock.
pub(super) async fn inspect_address_space<T: Send + 'static>(
    thread: Thread,
    inspect: impl FnOnce() -> Option<T> + Send + 'static,
) -> Option<T> {
    let mut inspection = pin!(run_blocking(inspect));
    loop {
        match tokio::time::timeout(CHECK_INTERVAL, &mut inspection).await {
            Ok(result) => return result,
            Err(_) if has_blocked_mmap(thread).await => return None,
            Err(_) => {}
        }
    }
}

/// Returns whether a thread in the process of `thread` sleeps in the `mmap` of a shared file mapping.
async fn has_blocked_mmap(thread: Thread) -> bool {
    let entries = thread.find_path("task").and_then(|path| path.read_dir().ok()).into_iter().flatten();
    let threads = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()).map(Thread);
    let blocked_threads: Vec<_> =
        threads.filter(|other| matches!(other.read_state(), Some(('D', _)))).collect();
    for other in blocked_threads {
        if SystemCall::read(other, Duration::ZERO).await == Some(SystemCall::SharedMap) {
            return true;
        }
    }
    false
}
