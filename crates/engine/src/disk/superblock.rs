//! The file that marks a directory as a target, with its format version and disk ID.

use std::io;

use stripefs_protocol::compute_checksum;

use super::OpenError;
use super::files::Directory;
use super::index::{INDEX_NAME, Index};

pub(super) const FORMAT_VERSION: u32 = 1;
pub(super) const SUPERBLOCK_NAME: &str = "stripefs-target";
/// Exists only during formatting, and tells an interrupted format from a foreign directory.
const TEMPORARY_NAME: &str = "stripefs-target.new";
const MAGIC: &[u8; 8] = b"stripefs";
const SUPERBLOCK_BYTES: usize = 32;

fn encode_superblock(disk: u128) -> Vec<u8> {
    let mut bytes = [MAGIC.as_slice(), &FORMAT_VERSION.to_le_bytes(), &disk.to_le_bytes()].concat();
    bytes.extend(compute_checksum(&bytes).to_le_bytes());
    bytes
}

fn decode_superblock(bytes: &[u8]) -> Result<u128, OpenError> {
    let corruption = || OpenError::Corrupt(format!("{SUPERBLOCK_NAME} does not match its checksum"));
    let (version, rest) =
        bytes.strip_prefix(MAGIC).and_then(|rest| rest.split_first_chunk()).ok_or_else(corruption)?;
    let version = u32::from_le_bytes(*version);
    if version != FORMAT_VERSION {
        return Err(OpenError::UnsupportedVersion { version });
    }
    let disk = rest.first_chunk().map(|disk| u128::from_le_bytes(*disk));
    disk.filter(|disk| encode_superblock(*disk) == bytes).ok_or_else(corruption)
}

/// Returns the disk ID, after formatting `directory` if it is empty.
pub(super) fn load_disk_id(directory: &dyn Directory) -> Result<u128, OpenError> {
    if let Some(file) = directory.open_file(SUPERBLOCK_NAME)? {
        let length = file.get_length()?.min(SUPERBLOCK_BYTES as u64);
        return decode_superblock(&file.read_bytes(0, length as usize)?);
    }
    let names = directory.list_names(4)?;
    let is_interrupted = names.iter().any(|name| name == TEMPORARY_NAME);
    let is_permitted =
        |name: &str| name == "lost+found" || name == TEMPORARY_NAME || (is_interrupted && name == INDEX_NAME);
    match names.iter().find(|name| !is_permitted(name)) {
        Some(name) => Err(OpenError::ForeignDirectory { name: name.clone() }),
        None => Ok(format_directory(directory)?),
    }
}

fn format_directory(directory: &dyn Directory) -> io::Result<u128> {
    let disk = rand::random();
    let file = directory.create_file(TEMPORARY_NAME)?;
    file.write_bytes(0, &encode_superblock(disk))?;
    file.flush_data()?;
    directory.remove_file(INDEX_NAME)?;
    directory.flush_names()?;
    Index::format_file(directory.create_file(INDEX_NAME)?)?;
    directory.flush_names()?;
    directory.rename_file(TEMPORARY_NAME, SUPERBLOCK_NAME)?;
    directory.flush_names()?;
    Ok(disk)
}
