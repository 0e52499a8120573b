//! Inspects the target directories before a storage server opens them.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use rustix::fs::{Advice, fadvise};
use stripefs_engine::SUPERBLOCK_NAME;

/// Exceeds the time in which a hard disk spins up.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(20);

fn probe_disk(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()?;
    let mut superblock = File::open(directory.join(SUPERBLOCK_NAME))?;
    fadvise(&superblock, 0, None, Advice::DontNeed)?;
    superblock.read_exact(&mut [0])
}

/// Returns the `directories` whose disk neither completes nor fails a flush and a read within `timeout`.
pub fn list_hung_targets(directories: &[PathBuf], timeout: Duration) -> Vec<PathBuf> {
    let (sender, receiver) = mpsc::channel();
    let (deadline, mut pending) = (Instant::now() + timeout, directories.to_vec());
    for directory in pending.clone() {
        let sender = sender.clone();
        std::thread::spawn(move || {
            // Opening the target reports an error.
            _ = probe_disk(&directory);
            _ = sender.send(directory);
        });
    }
    drop(sender);
    while let Ok(probed) = receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
        pending.retain(|directory| *directory != probed);
    }
    pending
}

/// Returns how many of `directories` are on the file system of `directory`.
pub fn count_sharing_targets(directories: &[PathBuf], directory: &Path) -> u64 {
    let find_device = |directory: &Path| Some(std::fs::metadata(directory).ok()?.dev());
    directories.iter().filter(|other| find_device(other) == find_device(directory)).count() as u64
}

#[cfg(test)]
mod tests {
    use rustix::fs::{CWD, Mode, mkfifoat};

    use super::*;

    #[test]
    fn only_a_target_that_does_not_answer_is_hung() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let paths = directories.each_ref().map(|directory| directory.path().to_owned());
        // Opening a FIFO blocks like a hung disk.
        mkfifoat(CWD, paths[1].join(SUPERBLOCK_NAME), Mode::RWXU).unwrap();
        assert_eq!(list_hung_targets(&paths, PROBE_TIMEOUT / 2), paths[1..]);
    }

    #[test]
    fn targets_share_only_their_own_file_system() {
        let paths = [std::env::temp_dir(), std::env::temp_dir().join("."), "/proc".into()];
        assert_eq!(paths.each_ref().map(|path| count_sharing_targets(&paths, path)), [2, 2, 1]);
    }
}
