//! Finds stripefs mounts in the kernel's mount table, which answers even if a mount's process does not.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::mount::{UnmountFlags, unmount};
pub use stripefs_fuse::mount_table::MountEntry;
use stripefs_fuse::mount_table::{self, OWN_MOUNT_TABLE};

/// Returns the stripefs mounts of this process.
pub fn list_mounts() -> Result<Vec<MountEntry>> {
    mount_table::list_mounts(OWN_MOUNT_TABLE.as_ref())
        .with_context(|| format!("cannot read {OWN_MOUNT_TABLE}"))
}

/// Returns the stripefs mount that contains `path`.
pub fn find_mount(path: &Path) -> Result<MountEntry> {
    let id = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID)?.stx_mnt_id;
    list_mounts()?.into_iter().find(|entry| entry.id == id).context("not in a stripefs mount")
}

/// Returns the mount point of the file system, of any type, that contains `path`.
pub fn find_mount_point(path: &Path) -> std::io::Result<PathBuf> {
    let get_mount_id = |path: &Path| {
        Ok::<_, std::io::Error>(statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID)?.stx_mnt_id)
    };
    let mut path = path.canonicalize()?;
    let id = get_mount_id(&path)?;
    while let Some(parent) = path.parent()
        && get_mount_id(parent)? == id
    {
        path.pop();
    }
    Ok(path)
}

/// `path` must be canonical.
pub fn is_mount_point(path: &Path) -> Result<bool> {
    Ok(list_mounts()?.iter().any(|entry| entry.mount_point == path))
}

/// Detaches the stripefs mounts at the canonical `mount_point`, even if they are busy or dead.
pub fn detach_mounts(mount_point: &Path) -> Result<()> {
    while is_mount_point(mount_point)? {
        if rustix::process::geteuid().is_root() {
            unmount(mount_point, UnmountFlags::DETACH)
                .with_context(|| format!("cannot unmount {mount_point:?}"))?;
        } else {
            let status = Command::new("fusermount3").args(["-u", "-z", "--"]).arg(mount_point).status();
            ensure!(status.context("cannot run fusermount3")?.success(), "cannot unmount {mount_point:?}");
        }
    }
    Ok(())
}
