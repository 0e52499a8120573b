//! A node's disk as an XFS file system on a loop device, which can fill up, stall, fail and lose power.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::fs::FallocateFlags;

/// The image is sparse, and the file system discards what it frees.
const IMAGE_SIZE: u64 = 4 << 30;
const BLOCK_SIZE: u64 = 4096;
const FILLER_NAME: &str = "filler";
const FIFREEZE: u32 = 0xc004_5877;
const FITHAW: u32 = 0xc004_5878;
const XFS_IOC_GOINGDOWN: u32 = 0x8004_587d;
const XFS_FSOP_GOING_FLAGS_NOLOGFLUSH: u32 = 2;

pub struct DiskImage {
    image: PathBuf,
    mount_point: PathBuf,
}

fn run_tool(program: &str, flags: &[&str], paths: &[&dyn AsRef<OsStr>]) -> Result<()> {
    let mut command = Command::new(program);
    let status = command.args(flags).args(paths).status().with_context(|| format!("cannot run {program}"))?;
    ensure!(status.success(), "{command:?} failed: {status}");
    Ok(())
}

/// Copies the content of `source` into the directory `destination`, which is created if it is missing.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    run_tool("cp", &["-aT"], &[&source, &destination])?;
    // A later power loss must not drop files that their node had flushed.
    Ok(rustix::fs::syncfs(File::open(destination)?)?)
}

impl DiskImage {
    /// Mounts a new image over `directory`, with the same content.
    pub fn create(directory: &Path) -> Result<Self> {
        let (image, content) = (directory.with_extension("image"), directory.with_extension("copy"));
        File::create_new(&image)?.set_len(IMAGE_SIZE)?;
        run_tool("mkfs.xfs", &["-q"], &[&image])?;
        fs::rename(directory, &content)?;
        fs::create_dir(directory)?;
        let disk = Self { image, mount_point: directory.into() };
        disk.mount_image()?;
        copy_directory(&content, directory)?;
        fs::remove_dir_all(content)?;
        Ok(disk)
    }

    fn mount_image(&self) -> Result<()> {
        run_tool("mount", &["-o", "loop,discard"], &[&self.image, &self.mount_point])
    }

    /// No process may use the disk.
    pub fn unmount_image(&self) -> Result<()> {
        run_tool("umount", &[], &[&self.mount_point])
    }

    /// Recovers from [`Self::shut_down`]. No process may use the disk.
    pub fn remount_image(&self) -> Result<()> {
        self.unmount_image()?;
        self.mount_image()
    }

    fn send_ioctl(&self, request: u32, mut argument: u32) -> Result<()> {
        let directory = File::open(&self.mount_point)?;
        // SAFETY: each of the requests accesses at most one 32-bit integer.
        let result = unsafe { libc::ioctl(directory.as_raw_fd(), request as _, &raw mut argument) };
        ensure!(result == 0, "ioctl {request:#x} on {:?}: {}", self.mount_point, io::Error::last_os_error());
        Ok(())
    }

    /// Drops all changes that are not flushed, and makes every later call fail.
    pub fn shut_down(&self) -> Result<()> {
        self.send_ioctl(XFS_IOC_GOINGDOWN, XFS_FSOP_GOING_FLAGS_NOLOGFLUSH)
    }

    /// Writes to a frozen disk block.
    pub fn set_frozen(&self, is_frozen: bool) -> Result<()> {
        self.send_ioctl(if is_frozen { FIFREEZE } else { FITHAW }, 0)
    }

    /// Allocates the free space, except for `kept_bytes`, to a file beside the targets.
    pub fn fill_free_space(&self, kept_bytes: u64) -> Result<()> {
        let filler = File::options().create(true).append(true).open(self.mount_point.join(FILLER_NAME))?;
        let mut length = IMAGE_SIZE / 2;
        while length >= BLOCK_SIZE {
            match rustix::fs::fallocate(&filler, FallocateFlags::empty(), filler.metadata()?.len(), length) {
                Err(rustix::io::Errno::NOSPC) => length /= 2,
                result => result?,
            }
        }
        Ok(filler.set_len(filler.metadata()?.len().saturating_sub(kept_bytes))?)
    }

    pub fn remove_filler(&self) -> Result<()> {
        Ok(fs::remove_file(self.mount_point.join(FILLER_NAME))?)
    }
}
