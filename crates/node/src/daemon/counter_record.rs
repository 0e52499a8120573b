//! Keeps each target's durable counter in the machine's memory, where no restore of the disk reaches it.
//!
//! A server that restarts on the same boot proves with it that its disks have all that they acknowledged. A
//! record that is missing only costs that proof.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use stripefs_protocol::metadata::{DiskIdentity, FinalCounter};

const COUNTER_BYTES: usize = 8;

/// A file that holds the counter and then the target's path. Its name has the disk ID and the incarnation.
pub struct CounterRecord {
    /// Locked until the process ends.
    file: File,
    path: PathBuf,
}

/// Returns a directory that only this user can change, on a file system that a reboot empties.
fn open_record_directory() -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let path = PathBuf::from(format!("/dev/shm/stripefs-counters-{user}"));
    _ = DirBuilder::new().mode(0o700).create(&path);
    let status = fs::symlink_metadata(&path)?;
    let is_volatile = rustix::fs::statfs(&path)?.f_type == libc::TMPFS_MAGIC;
    if !status.is_dir() || status.uid() != user || status.mode() & 0o077 != 0 || !is_volatile {
        return Err(io::Error::other(format!("{path:?} is not a private directory on tmpfs")));
    }
    Ok(path)
}

/// Returns the counter and the target's path, unless the record's process still runs.
fn read_record(path: &Path) -> Option<(FinalCounter, PathBuf)> {
    let (disk, incarnation) = path.file_name()?.to_str()?.split_once('-')?;
    let (mut file, mut bytes) = (File::open(path).ok()?, Vec::new());
    file.try_lock_shared().ok()?;
    file.read_to_end(&mut bytes).ok()?;
    let (counter, directory) = bytes.split_first_chunk::<COUNTER_BYTES>()?;
    let counter = FinalCounter {
        disk: u128::from_str_radix(disk, 16).ok()?,
        incarnation: u64::from_str_radix(incarnation, 16).ok()?,
        durable_counter: u64::from_le_bytes(*counter),
    };
    Some((counter, std::ffi::OsStr::from_bytes(directory).into()))
}

fn list_records() -> impl Iterator<Item = (PathBuf, FinalCounter, PathBuf)> {
    let entries = open_record_directory().and_then(fs::read_dir).into_iter().flatten().flatten();
    entries.filter_map(|entry| {
        let (counter, directory) = read_record(&entry.path())?;
        Some((entry.path(), counter, directory))
    })
}

/// Returns the counters with which earlier processes have left `disks`.
pub fn list_final_counters(disks: &[u128]) -> Vec<FinalCounter> {
    list_records().map(|(_, counter, _)| counter).filter(|counter| disks.contains(&counter.disk)).collect()
}

/// Deletes the records that the current registration of `disks` has replaced, and in the background those of deleted
/// targets. A lookup of any other target can hang, so that of the server's own `targets` is not tried.
pub fn delete_unused_records(disks: &[u128], targets: &[PathBuf]) {
    let targets = Vec::from_iter(targets.iter().flat_map(std::path::absolute));
    let mut records = Vec::new();
    for (path, counter, directory) in list_records() {
        if disks.contains(&counter.disk) {
            _ = fs::remove_file(path);
        } else if !targets.contains(&directory) {
            records.push((path, directory));
        }
    }
    delete_in_background(records, |directory| directory.try_exists().is_ok_and(|exists| !exists));
}

/// Deletes each record for whose target's directory `is_missing` holds.
fn delete_in_background(
    records: Vec<(PathBuf, PathBuf)>,
    is_missing: impl Fn(&Path) -> bool + Send + 'static,
) -> JoinHandle<()> {
    std::thread::spawn(move || {
        for (path, _) in records.into_iter().filter(|(_, directory)| is_missing(directory)) {
            _ = fs::remove_file(path);
        }
    })
}

impl CounterRecord {
    /// Must be called before the target in `directory` acknowledges a change.
    pub fn create(identity: DiskIdentity, incarnation: u64, directory: &Path) -> io::Result<Self> {
        let path = open_record_directory()?.join(format!("{:032x}-{incarnation:016x}", identity.disk));
        let file = File::create(&path)?;
        file.lock()?;
        let directory = std::path::absolute(directory)?;
        file.write_all_at(
            &[&identity.durable_counter.to_le_bytes(), directory.as_os_str().as_bytes()].concat(),
            0,
        )?;
        Ok(Self { file, path })
    }

    /// Deletes the record if the write fails, because an outdated counter would be a false proof.
    pub fn write_counter(&self, durable_counter: u64) {
        if self.file.write_all_at(&durable_counter.to_le_bytes(), 0).is_err() {
            _ = fs::remove_file(&self.path);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_lookup_of_a_hung_directory_does_not_block_the_caller() {
        let directory = tempfile::tempdir().unwrap();
        let (record, (sender, receiver)) = (directory.path().join("record"), std::sync::mpsc::channel());
        fs::write(&record, "").unwrap();
        let is_missing = move |_: &Path| receiver.recv_timeout(Duration::from_secs(60)).unwrap();
        let thread = delete_in_background(vec![(record.clone(), "target".into())], is_missing);
        assert!(record.exists());
        sender.send(true).unwrap();
        thread.join().unwrap();
        assert!(!record.exists());
    }
}
