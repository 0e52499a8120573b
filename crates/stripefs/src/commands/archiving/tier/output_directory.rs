//! Opens the directories that `tier extract` writes to. It often runs as root, in a tree that other users can change.

use std::ffi::OsStr;
use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{FileType, Mode, OFlags, fstat, mkdirat, open, openat, readlinkat};
use rustix::io::Errno;
use rustix::process::geteuid;

/// As in the kernel's own lookup.
const MAX_LINK_COUNT: u32 = 40;
const LOOKUP_FLAGS: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

pub struct OutputDirectory(OwnedFd);

impl OutputDirectory {
    /// Creates the missing directories of `path` with mode 0700, because the tier does not have the original modes. It
    /// follows a symbolic link only within `trusted_prefix`, and only if root or the caller owns it.
    pub fn create_path(path: &Path, trusted_prefix: &Path) -> Result<Self> {
        let (prefix, rest) =
            path.strip_prefix(trusted_prefix).map_or((path, Path::new("")), |rest| (trusted_prefix, rest));
        let mut remaining_link_count = MAX_LINK_COUNT;
        Self(open(".", LOOKUP_FLAGS, Mode::empty())?)
            .enter_path(prefix, &mut remaining_link_count)?
            .enter_path(rest, &mut 0)
    }

    /// Returns a path that leads to this directory, whatever is renamed meanwhile.
    pub fn get_path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }

    pub fn flush_names(&self) -> Result<()> {
        Ok(File::open(self.get_path())?.sync_all()?)
    }

    fn enter_path(self, path: &Path, remaining_link_count: &mut u32) -> Result<Self> {
        path.iter().try_fold(self, |directory, name| {
            directory.enter_name(name, remaining_link_count).with_context(|| format!("cannot enter {name:?}"))
        })
    }

    fn enter_name(self, name: &OsStr, remaining_link_count: &mut u32) -> Result<Self> {
        let open_entry = || openat(&self.0, name, LOOKUP_FLAGS, Mode::empty());
        let entry = match open_entry() {
            Err(Errno::NOENT) => match mkdirat(&self.0, name, Mode::RWXU) {
                Ok(()) | Err(Errno::EXIST) => open_entry(),
                Err(error) => Err(error),
            },
            result => result,
        }?;
        let status = fstat(&entry)?;
        match FileType::from_raw_mode(status.st_mode) {
            FileType::Directory => Ok(Self(entry)),
            FileType::Symlink => {
                ensure!(
                    [0, geteuid().as_raw()].contains(&status.st_uid),
                    "it is a symbolic link of user {}",
                    status.st_uid
                );
                *remaining_link_count =
                    remaining_link_count.checked_sub(1).context("it is a symbolic link")?;
                let target = readlinkat(&entry, "", Vec::new())?;
                self.enter_path(Path::new(OsStr::from_bytes(target.as_bytes())), remaining_link_count)
            }
            _ => bail!("it is not a directory"),
        }
    }
}
