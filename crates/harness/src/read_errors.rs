//! Makes the reads of a server's segments fail, while their bytes stay intact and writes succeed.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, FromRawFd};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::injector::SEGMENT_NAME_PREFIX;

const POLL_INTERVAL: Duration = Duration::from_micros(200);

fn watch_reads(directories: &[PathBuf]) -> Result<File> {
    let flags = libc::FAN_CLASS_CONTENT | libc::FAN_CLOEXEC | libc::FAN_NONBLOCK;
    // SAFETY: the call takes no pointer.
    let descriptor = unsafe { libc::fanotify_init(flags, (libc::O_RDONLY | libc::O_CLOEXEC) as u32) };
    ensure!(descriptor >= 0, "fanotify_init failed: {}", io::Error::last_os_error());
    // SAFETY: nothing else owns the descriptor.
    let group = unsafe { File::from_raw_fd(descriptor) };
    for path in directories {
        let (directory, mask) = (File::open(path)?, libc::FAN_ACCESS_PERM | libc::FAN_EVENT_ON_CHILD);
        // SAFETY: a null path selects the directory itself.
        let result = unsafe {
            libc::fanotify_mark(descriptor, libc::FAN_MARK_ADD, mask, directory.as_raw_fd(), std::ptr::null())
        };
        ensure!(result == 0, "fanotify_mark failed for {path:?}: {}", io::Error::last_os_error());
    }
    Ok(group)
}

/// Denies each read of a segment in the target `directories` for `duration`. Needs root.
pub fn deny_segment_reads(directories: &[PathBuf], duration: Duration) -> Result<()> {
    let (mut group, deadline) = (watch_reads(directories)?, Instant::now() + duration);
    let mut event = [0; size_of::<libc::fanotify_event_metadata>()];
    while Instant::now() < deadline {
        match group.read_exact(&mut event) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                thread::sleep(POLL_INTERVAL);
                continue;
            }
            result => result?,
        }
        // SAFETY: the kernel has written this structure, with a new descriptor of the accessed file.
        let file = unsafe {
            File::from_raw_fd(event.as_ptr().cast::<libc::fanotify_event_metadata>().read_unaligned().fd)
        };
        let path = fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        let is_segment =
            path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(SEGMENT_NAME_PREFIX));
        let response = if is_segment { libc::FAN_DENY } else { libc::FAN_ALLOW };
        group.write_all([file.as_raw_fd().to_ne_bytes(), response.to_ne_bytes()].as_flattened())?;
    }
    Ok(())
}
