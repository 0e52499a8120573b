//! What a machine remembers about its disks, beside its configuration.
//!
//! An empty directory is either a new disk, or the mount point of one that is not mounted. Only the file
//! system on which the directory was last seen tells them apart.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::configuration::write_file_atomically;
use crate::mount_table::find_mount_point;

pub const DISK_RECORD_FILE_NAME: &str = "disks.toml";
const FORMAT_VERSION: u32 = 1;
/// The files that mark a target and a metadata directory.
const MARKER_NAMES: [&str; 2] = ["stripefs-target", "format"];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiskRecord {
    version: u32,
    /// This machine was one of a new cluster's replicas, so an empty metadata directory is a replacement.
    pub has_formatted_metadata: bool,
    /// The mount point of the file system of each target, flash and metadata directory.
    mount_points: BTreeMap<PathBuf, PathBuf>,
}

#[derive(Debug, thiserror::Error)]
#[error("its disk is not mounted at {0:?}")]
pub struct DiskNotMounted(PathBuf);

#[derive(Deserialize)]
struct Header {
    version: u32,
}

impl DiskRecord {
    pub fn load(configuration_directory: &Path) -> Result<Self> {
        let path = configuration_directory.join(DISK_RECORD_FILE_NAME);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let mount_points = BTreeMap::new();
                return Ok(Self { version: FORMAT_VERSION, has_formatted_metadata: false, mount_points });
            }
            result => result.with_context(|| format!("cannot read {path:?}"))?,
        };
        let describe_error = || format!("invalid content in {path:?}");
        // Checked first, because a later version may have keys that this one does not know.
        let Header { version } = toml::from_str(&text).with_context(describe_error)?;
        ensure!(version == FORMAT_VERSION, "{path:?} has version {version}; expected {FORMAT_VERSION}");
        toml::from_str(&text).with_context(describe_error)
    }

    /// Applies `change` under a lock, because several nodes may share one configuration.
    pub fn update(configuration_directory: &Path, change: impl FnOnce(&mut Self)) -> Result<()> {
        let lock = File::open(configuration_directory)?;
        lock.lock()?;
        let previous = Self::load(configuration_directory)?;
        let mut record = previous.clone();
        change(&mut record);
        if record == previous {
            return Ok(());
        }
        let path = configuration_directory.join(DISK_RECORD_FILE_NAME);
        write_file_atomically(&path, &toml::to_string(&record)?)
    }

    /// Fails if `directory` holds no target or replica, and lies below a former mount point that now has no file system.
    pub fn check_mounted(&self, directory: &Path) -> Result<(), DiskNotMounted> {
        let recorded = std::path::absolute(directory).ok().and_then(|path| self.mount_points.get(&path));
        let Some(recorded) = recorded else { return Ok(()) };
        let has_content = MARKER_NAMES.iter().any(|name| directory.join(name).exists());
        if has_content || find_mount_point(recorded).is_ok_and(|current| current == *recorded) {
            return Ok(());
        }
        Err(DiskNotMounted(recorded.clone()))
    }

    pub fn record_directory(&mut self, directory: &Path) {
        let entry = std::path::absolute(directory).ok().zip(find_mount_point(directory).ok());
        self.mount_points.extend(entry);
    }

    pub fn forget_directory(&mut self, directory: &Path) {
        self.mount_points.remove(directory);
    }
}

/// Records the directories that a node uses. A read-only configuration does not keep the node from running.
pub fn record_directories<'a>(configuration_directory: &Path, directories: impl Iterator<Item = &'a Path>) {
    let change = |record: &mut DiskRecord| directories.for_each(|path| record.record_directory(path));
    if let Err(error) = DiskRecord::update(configuration_directory, change) {
        let error = format!("{error:#}");
        tracing::warn!(error, "cannot record the mount points, so an unmounted disk will not be detected");
    }
}

/// Fails if the device on which `flash_directory` was last seen is not mounted, and otherwise records its device.
pub fn check_flash_mount(configuration_directory: &Path, flash_directory: &Path) -> io::Result<()> {
    let record = DiskRecord::load(configuration_directory).map_err(io::Error::other)?;
    record.check_mounted(flash_directory).map_err(|error| {
        io::Error::other(format!(
            "cannot use {flash_directory:?}: {error}; mount it, or accept another with `join server --flash-directory`"
        ))
    })?;
    record_directories(configuration_directory, [flash_directory].into_iter());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_foreign_file_does_not_make_a_disk_count_as_mounted() {
        let directory = tempfile::tempdir().unwrap();
        let (path, mut record) = (directory.path(), DiskRecord::load(directory.path()).unwrap());
        record.mount_points.insert(path.into(), path.into());
        fs::write(path.join("NOT_MOUNTED"), "").unwrap();
        assert!(record.check_mounted(path).is_err());
        fs::write(path.join("stripefs-target"), "").unwrap();
        assert!(record.check_mounted(path).is_ok());
    }

    #[test]
    fn a_later_version_is_named_although_its_keys_are_unknown() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(DISK_RECORD_FILE_NAME), "version = 2\nnew_key = 1\n").unwrap();
        assert!(DiskRecord::load(directory.path()).unwrap_err().to_string().contains("has version 2"));
    }
}
