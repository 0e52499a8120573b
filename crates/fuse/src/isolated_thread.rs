//! Threads with their own descriptor table, for calls that wait for this mount's replies.
//!
//! If this process were killed, a waiting thread that shared `/dev/fuse` would keep the connection open, and wait forever.

use std::io;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// Each call takes two threads, so a burst of calls would start hundreds that only compete for the CPUs.
static CALL_PERMITS: Semaphore = Semaphore::const_new(32);
/// A call that takes longer waits for a lock or a server, perhaps behind a queued call, so it gives up its permit.
const PERMIT_TIMEOUT: Duration = Duration::from_millis(100);
const SPAWN_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Starts a thread. It blocks while the machine has no process ID or memory for one, because the kernel's cache would
/// stay stale without that thread's work.
pub(crate) fn start_thread<T: Send + 'static>(
    name: &str,
    run: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<Option<T>>> {
    // A failed attempt drops its closure.
    let run = Arc::new(Mutex::new(Some(run)));
    repeat_spawn(|| {
        let run = run.clone();
        std::thread::Builder::new().name(name.into()).spawn(move || {
            let run = run.lock().take();
            run.map(|run| run())
        })
    })
}

fn repeat_spawn<T>(mut spawn: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match spawn() {
            Err(error) if matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::ENOMEM)) => {
                std::thread::sleep(SPAWN_RETRY_INTERVAL)
            }
            result => return result,
        }
    }
}

/// Gives the calling thread its own descriptor table, with only `descriptors`.
pub(crate) fn retain_descriptors<const N: usize>(mut descriptors: [RawFd; N]) -> io::Result<()> {
    descriptors.sort_unstable();
    let mut end = u32::MAX;
    // The highest range is first, because the kernel then copies only the descriptors below it.
    for start in descriptors.into_iter().rev().map(|descriptor| descriptor.unsigned_abs() + 1).chain([0]) {
        if start < end {
            // SAFETY: the descriptors stay open in all other threads, and this one uses none of them.
            let result =
                unsafe { libc::syscall(libc::SYS_close_range, start, end - 1, libc::CLOSE_RANGE_UNSHARE) };
            (result == 0).then_some(()).ok_or_else(io::Error::last_os_error)?;
        }
        end = start.saturating_sub(1);
    }
    Ok(())
}

/// Runs `call` on a new thread that has only `descriptors`.
pub(crate) async fn run_isolated<const N: usize, T: Send + 'static>(
    descriptors: [RawFd; N],
    call: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let permit = CALL_PERMITS.acquire().await;
    // A thread without the runtime's descriptors cannot wake a task.
    let mut task = tokio::task::spawn_blocking(move || {
        let run_call = move || retain_descriptors(descriptors).and_then(|()| call());
        let result = start_thread("fuse-own-call", run_call)?.join().ok().flatten();
        result.ok_or_else(|| io::Error::other("the call panicked"))?
    });
    if let Ok(result) = tokio::time::timeout(PERMIT_TIMEOUT, &mut task).await {
        return result?;
    }
    drop(permit);
    task.await?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thread_starts_once_the_limit_permits_it() {
        for (errno, is_started) in [(libc::EAGAIN, true), (libc::EINVAL, false)] {
            let mut results = vec![Ok(()), Err(io::Error::from_raw_os_error(errno))];
            assert_eq!(repeat_spawn(|| results.pop().unwrap()).is_ok(), is_started);
        }
    }
}
