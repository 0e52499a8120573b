//! Finds stripefs mounts in the kernel's mount table, which answers even if a mount's process does not.

use std::ffi::OsString;
use std::fs;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::mount::{UnmountFlags, unmount};

const FILE_SYSTEM_TYPE: &[u8] = b"fuse.stripefs";

#[derive(Debug, PartialEq)]
pub struct MountEntry {
    id: u64,
    pub mount_point: PathBuf,
}

/// Decodes the octal escapes with which the kernel writes white space and backslashes.
fn decode_field(field: &[u8]) -> Vec<u8> {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut decoded = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(<[u8]>::split_first_chunk::<3>) {
        decoded.push(digits.iter().fold(0, |value, digit| (value << 3) | (digit & 7)));
        decoded.extend(rest);
    }
    decoded
}

/// Parses a line in the format of proc_pid_mountinfo(5). Returns `None` for other file systems.
fn parse_entry(line: &[u8]) -> Option<MountEntry> {
    let mut fields = line.split(|&byte| byte == b' ');
    let id = str::from_utf8(fields.next()?).ok()?.parse().ok()?;
    let mount_point = OsString::from_vec(decode_field(fields.nth(3)?)).into();
    let file_system_type = fields.skip_while(|field| *field != b"-").nth(1)?;
    (file_system_type == FILE_SYSTEM_TYPE).then_some(MountEntry { id, mount_point })
}

fn list_mounts() -> Result<Vec<MountEntry>> {
    let table = fs::read("/proc/self/mountinfo").context("cannot read /proc/self/mountinfo")?;
    Ok(table.split(|&byte| byte == b'\n').filter_map(parse_entry).collect())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_in_mount_points_are_decoded() {
        let line = br"41 22 0:39 / /a\040b\134c rw shared:7 - fuse.stripefs /etc/stripefs rw";
        let expected = MountEntry { id: 41, mount_point: "/a b\\c".into() };
        assert_eq!(parse_entry(line), Some(expected));
        assert_eq!(parse_entry(b"23 22 0:21 / /run rw - tmpfs tmpfs rw"), None);
    }
}
