//! Reads the file system from which a tree is imported. Every call may block.

#[cfg(feature = "testing")]
mod memory;
mod posix;
mod verified;

use std::ffi::OsStr;
use std::fmt::Debug;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

#[cfg(feature = "testing")]
pub use memory::{MemoryFile, MemoryTree};
pub use posix::PosixTree;
use stripefs_layout::Timestamp;
use stripefs_protocol::import::{SourceInode, SourcePath, SourceVersion};
use stripefs_protocol::metadata::Name;
pub use verified::{ReadError, VerifiedFile};

pub struct Description {
    pub inode: SourceInode,
    pub access_time: Timestamp,
    /// Some file systems have none, such as NFS.
    pub birth_time: Option<std::time::SystemTime>,
    /// Inode numbers are unique only within one device.
    pub device: u64,
    /// A bind mount can have the device of its parent.
    pub is_mount_point: bool,
}

/// No call follows a symbolic link below the root.
pub trait SourceTree: Debug + Send + Sync {
    fn open_directory(&self, path: &SourcePath) -> io::Result<Box<dyn OpenDirectory>>;

    fn open_file(&self, path: &SourcePath) -> io::Result<Box<dyn OpenFile>>;
}

/// Stays the same directory, whatever takes its path.
pub trait OpenDirectory: Send + Sync {
    fn describe_directory(&self) -> io::Result<Description>;

    fn list_names(&self, max_count: usize) -> io::Result<Vec<Name>>;

    /// All attributes are those of one file, even if another takes `name` meanwhile.
    fn describe_entry(&self, name: &Name) -> io::Result<Description>;
}

pub trait OpenFile: Send + Sync {
    fn get_version(&self) -> io::Result<SourceVersion>;

    /// Returns the first data at or after `offset`, which is not empty.
    fn find_data(&self, offset: u64) -> io::Result<Option<std::ops::Range<u64>>>;

    fn read_exact(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}

pub fn get_absolute_path(path: &SourcePath) -> PathBuf {
    let root = Path::new(OsStr::from_bytes(&path.root));
    if path.relative.is_empty() { root.into() } else { root.join(OsStr::from_bytes(&path.relative)) }
}
