//! Inspects the target directories before a storage server opens them.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Returns how many of `directories` are on the file system of `directory`.
pub fn count_sharing_targets(directories: &[PathBuf], directory: &Path) -> u64 {
    let find_device = |directory: &Path| Some(std::fs::metadata(directory).ok()?.dev());
    directories.iter().filter(|other| find_device(other) == find_device(directory)).count() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn targets_share_only_their_own_file_system() {
        let paths = [std::env::temp_dir(), std::env::temp_dir().join("."), "/proc".into()];
        assert_eq!(paths.each_ref().map(|path| count_sharing_targets(&paths, path)), [2, 2, 1]);
    }
}
