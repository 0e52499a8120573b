//! Aborts the FUSE connections of a mount whose supervisor and cleaner were both killed.
//!
//! A killed process keeps its device while its invalidation waits for a locked page, and no process is left to answer
//! the read that has locked the page. So systemd runs [`abort_connections`] after the supervisor has ended.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::cleaner::CLEANUP_DURATION;

const CONNECTIONS_DIRECTORY: &str = "/sys/fs/fuse/connections";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// systemd creates the directory for the unit, and removes it when that stops.
fn find_record_path() -> Option<PathBuf> {
    Some(Path::new(&std::env::var_os("RUNTIME_DIRECTORY")?).join("connections"))
}

/// Returns a line of the record. Another mount can reuse the connection's `name`, but gets another inode number.
fn describe_connection(name: &str) -> io::Result<String> {
    Ok(format!("{name} {}", fs::metadata(Path::new(CONNECTIONS_DIRECTORY).join(name))?.ino()))
}

/// Records the connections of the file systems with these major and minor numbers, if systemd runs the mount.
pub fn record_connections(device_numbers: &[(u32, u32)]) {
    let Some(path) = find_record_path() else { return };
    // The kernel names a connection by its internal encoding of the device.
    let lines =
        device_numbers.iter().map(|(major, minor)| describe_connection(&(major << 20 | minor).to_string()));
    if let Err(error) =
        lines.collect::<io::Result<Vec<_>>>().and_then(|lines| fs::write(&path, lines.join("\n")))
    {
        tracing::warn!(?path, "cannot record the mount's entries of {CONNECTIONS_DIRECTORY}: {error}");
    }
}

/// Returns once no request of the recorded connections waits. An abort would keep a running cleaner from dropping
/// pages, so it comes only when that cleaner would have exited.
pub fn abort_connections() -> Result<()> {
    let path = find_record_path().context("RUNTIME_DIRECTORY is not set")?;
    let record = match fs::read_to_string(&path) {
        // The supervisor has not mounted anything.
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result.with_context(|| format!("cannot read {path:?}"))?,
    };
    let find_blocked_connection = |line: &str| {
        let (name, _) = line.split_once(' ')?;
        let directory = Path::new(CONNECTIONS_DIRECTORY).join(name);
        let has_requests = fs::read_to_string(directory.join("waiting")).ok()?.trim() != "0";
        (has_requests && describe_connection(name).ok()? == line).then_some(directory)
    };
    let deadline = Instant::now() + CLEANUP_DURATION;
    while record.lines().find_map(find_blocked_connection).is_some() && Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
    }
    record.lines().filter_map(find_blocked_connection).try_for_each(|directory| {
        fs::write(directory.join("abort"), "1").with_context(|| format!("cannot abort {directory:?}"))
    })
}
