//! Makes the workers of a tokio runtime poll for events before they sleep.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::RawFd;
use std::sync::{Arc, OnceLock};

use stripefs_runtime::polling::{begin_wait, end_wait};
use tokio::runtime::{Builder, Handle, Runtime};

fn list_epoll_descriptors() -> BTreeSet<RawFd> {
    let entries = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    entries
        .filter(|entry| {
            entry.path().read_link().is_ok_and(|target| target.as_os_str() == "anon_inode:[eventpoll]")
        })
        .filter_map(|entry| entry.file_name().to_str()?.parse().ok())
        .collect()
}

/// Leaves the events to the runtime's own `epoll_wait`.
fn has_events(descriptor: RawFd) -> bool {
    let mut request = libc::pollfd { fd: descriptor, events: libc::POLLIN, revents: 0 };
    // SAFETY: the call writes only to `request`.
    unsafe { libc::poll(&mut request, 1, 0) != 0 }
}

/// tokio does not expose its epoll descriptor, so this looks for a new one. Without one, the workers do not poll.
pub(super) fn build_polling_runtime(mut builder: Builder) -> io::Result<Runtime> {
    let descriptor = Arc::new(OnceLock::new());
    let shared_descriptor = descriptor.clone();
    builder.on_thread_unpark(end_wait).on_thread_park(move || {
        if let Some((permit, &descriptor)) = begin_wait().zip(shared_descriptor.get()) {
            // No other worker is woken for a new task while this one has not parked.
            let metrics = Handle::current().metrics();
            permit.poll_until(|| metrics.global_queue_depth() > 0 || has_events(descriptor));
        }
    });
    let (old_descriptors, runtime) = (list_epoll_descriptors(), builder.build()?);
    if let Some(&new_descriptor) = list_epoll_descriptors().difference(&old_descriptors).next() {
        descriptor.get_or_init(|| new_descriptor);
    }
    Ok(runtime)
}
