//! The file that marks a directory as a target, with its format version and disk ID.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use stripefs_layout::ClusterVersion;
use stripefs_protocol::compute_checksum;

use super::OpenError;
use super::files::Directory;
use super::index::{INDEX_NAME, Index};

pub(super) const FORMAT_VERSION: u32 = ClusterVersion::CURRENT.0 as u32;
/// What a target has until its server learns of the finalization, so that the previous release still opens it.
pub(super) const PREVIOUS_FORMAT_VERSION: u32 = ClusterVersion::PREVIOUS.0 as u32;
pub(super) const SUPERBLOCK_NAME: &str = "stripefs-target";
/// Exists only during formatting or an upgrade, and tells an interrupted format from a foreign directory.
const TEMPORARY_NAME: &str = "stripefs-target.new";
const MAGIC: &[u8; 8] = b"stripefs";
const SUPERBLOCK_BYTES: usize = 32;

pub(super) fn encode_superblock(version: u32, disk: u128) -> Vec<u8> {
    let mut bytes = [MAGIC.as_slice(), &version.to_le_bytes(), &disk.to_le_bytes()].concat();
    bytes.extend(compute_checksum(&bytes).to_le_bytes());
    bytes
}

/// Returns the format version and the disk ID.
fn decode_superblock(bytes: &[u8]) -> Result<(u32, u128), OpenError> {
    let corruption = || OpenError::Corrupt(format!("{SUPERBLOCK_NAME} does not match its checksum"));
    let (version, rest) =
        bytes.strip_prefix(MAGIC).and_then(|rest| rest.split_first_chunk()).ok_or_else(corruption)?;
    let version = u32::from_le_bytes(*version);
    let disk = rest.first_chunk().map(|disk| u128::from_le_bytes(*disk));
    // If the checksum is that of a known version, only the version field is corrupt.
    let is_known =
        |known| known == version || disk.is_some_and(|disk| encode_superblock(known, disk).ends_with(rest));
    if !(1..=FORMAT_VERSION).any(is_known) {
        return Err(OpenError::UnsupportedVersion { version });
    }
    Ok((version, disk.filter(|disk| encode_superblock(version, *disk) == bytes).ok_or_else(corruption)?))
}

pub(super) struct Superblock {
    pub disk: u128,
    is_current: AtomicBool,
}

impl Superblock {
    pub fn load_or_format(directory: &dyn Directory) -> Result<Self, OpenError> {
        let (version, disk) = load_superblock(directory)?;
        Ok(Self { disk, is_current: AtomicBool::new(version == FORMAT_VERSION) })
    }

    pub fn get_version(&self) -> ClusterVersion {
        if self.is_current.load(Ordering::Acquire) {
            ClusterVersion::CURRENT
        } else {
            ClusterVersion::PREVIOUS
        }
    }

    /// Overwrites one sector, which is atomic and needs no free space.
    pub fn raise_version(&self, directory: &dyn Directory) -> io::Result<()> {
        let file = directory.open_file(SUPERBLOCK_NAME)?.ok_or(io::ErrorKind::NotFound)?;
        file.write_bytes(0, &encode_superblock(FORMAT_VERSION, self.disk))?;
        file.flush_data()?;
        self.is_current.store(true, Ordering::Release);
        Ok(())
    }
}

/// Returns the format version and the disk ID, after formatting `directory` if it is empty.
fn load_superblock(directory: &dyn Directory) -> Result<(u32, u128), OpenError> {
    if let Some(file) = directory.open_file(SUPERBLOCK_NAME)? {
        let length = file.get_length()?.min(SUPERBLOCK_BYTES as u64);
        let (version, disk) = decode_superblock(&file.read_bytes(0, length as usize)?)?;
        if version < PREVIOUS_FORMAT_VERSION {
            // Before any other write, so that an older program refuses what it could not decode.
            write_temporary_superblock(directory, disk)?;
            install_superblock(directory)?;
        }
        return Ok((version, disk));
    }
    let has_file = |name| matches!(directory.open_file(name), Ok(Some(_)));
    if has_file(INDEX_NAME) && has_file(super::log::batch::WATERMARK_NAME) {
        return Err(OpenError::Corrupt(format!("{SUPERBLOCK_NAME} is missing")));
    }
    let names = directory.list_names(4)?;
    let is_interrupted = names.iter().any(|name| name == TEMPORARY_NAME);
    let is_permitted =
        |name: &str| name == "lost+found" || name == TEMPORARY_NAME || (is_interrupted && name == INDEX_NAME);
    match names.iter().find(|name| !is_permitted(name)) {
        Some(name) => Err(OpenError::ForeignDirectory { name: name.clone() }),
        None => Ok((PREVIOUS_FORMAT_VERSION, format_directory(directory)?)),
    }
}

fn format_directory(directory: &dyn Directory) -> io::Result<u128> {
    let disk = rand::random();
    write_temporary_superblock(directory, disk)?;
    directory.remove_file(INDEX_NAME)?;
    directory.flush_names()?;
    Index::format_file(directory.create_file(INDEX_NAME)?)?;
    directory.flush_names()?;
    install_superblock(directory)?;
    Ok(disk)
}

fn write_temporary_superblock(directory: &dyn Directory, disk: u128) -> io::Result<()> {
    let file = directory.create_file(TEMPORARY_NAME)?;
    file.write_bytes(0, &encode_superblock(PREVIOUS_FORMAT_VERSION, disk))?;
    file.flush_data()
}

fn install_superblock(directory: &dyn Directory) -> io::Result<()> {
    directory.rename_file(TEMPORARY_NAME, SUPERBLOCK_NAME)?;
    directory.flush_names()
}
