//! Compares the target directories before a storage server opens them.

use std::path::{Path, PathBuf};

/// A target's directory, and its device if that is known.
pub type TargetDevice = (PathBuf, Option<u64>);

/// Returns how many of `targets` are on the file system of `directory`. It asks none of them, since any could hang.
pub fn count_sharing_targets(targets: &[TargetDevice], directory: &Path) -> u64 {
    let device = targets.iter().find(|(other, _)| other == directory).and_then(|(_, device)| *device);
    targets.iter().filter(|(_, other)| *other == device).count() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn targets_share_only_their_own_file_system() {
        let targets = [("a", 1), ("b", 1), ("c", 2)].map(|(name, device)| (name.into(), Some(device)));
        assert_eq!(targets.each_ref().map(|(path, _)| count_sharing_targets(&targets, path)), [2, 2, 1]);
    }
}
