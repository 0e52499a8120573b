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
    /// Inode numbers are unique only within one device.
    pub device: u64,
}

pub trait SourceTree: Debug + Send + Sync {
    fn list_names(&self, directory: &SourcePath) -> io::Result<Vec<Name>>;

    /// Follows no symbolic link at the end of `path`.
    fn describe_file(&self, path: &SourcePath) -> io::Result<Description>;

    /// Follows no symbolic link below the root.
    fn open_file(&self, path: &SourcePath) -> io::Result<Box<dyn OpenFile>>;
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
