//! Reads the stripefs mounts in the kernel's mount table, which answers even if a mount's process does not.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

pub const OWN_MOUNT_TABLE: &str = "/proc/self/mountinfo";
const FILE_SYSTEM_TYPE: &[u8] = b"fuse.stripefs";

#[derive(Debug, PartialEq)]
pub struct MountEntry {
    pub id: u64,
    /// The major and minor number.
    pub device: (u32, u32),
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
    let (major, minor) = str::from_utf8(fields.nth(1)?).ok()?.split_once(':')?;
    let device = (major.parse().ok()?, minor.parse().ok()?);
    let mount_point = OsString::from_vec(decode_field(fields.nth(1)?)).into();
    let file_system_type = fields.skip_while(|field| *field != b"-").nth(1)?;
    (file_system_type == FILE_SYSTEM_TYPE).then_some(MountEntry { id, device, mount_point })
}

/// `table` is the `mountinfo` file of a process.
pub fn list_mounts(table: &Path) -> std::io::Result<Vec<MountEntry>> {
    Ok(std::fs::read(table)?.split(|&byte| byte == b'\n').filter_map(parse_entry).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escapes_in_mount_points_are_decoded() {
        let line = br"41 22 0:39 / /a\040b\134c rw shared:7 - fuse.stripefs /etc/stripefs rw";
        let expected = MountEntry { id: 41, device: (0, 39), mount_point: "/a b\\c".into() };
        assert_eq!(parse_entry(line), Some(expected));
        assert_eq!(parse_entry(b"23 22 0:21 / /run rw - tmpfs tmpfs rw"), None);
    }
}
