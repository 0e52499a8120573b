//! A small file that stores one value twice, each time in a block of its own, so a torn write or a bad sector leaves one.

use std::io;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use stripefs_protocol::compute_checksum;

use super::files::{Directory, File};

const SLOT_BYTES: usize = 4096;
const SECTOR_BYTES: usize = 512;
const SLOT_COUNT: usize = 2;
const CHECKSUM_BYTES: usize = 4;

/// Keeps the content of a file that exists.
pub(super) fn create_file(directory: &dyn Directory, name: &str) -> io::Result<Arc<dyn File>> {
    let file = directory.create_file(name)?;
    directory.flush_names()?;
    Ok(file)
}

/// Returns the encoded value of the slot `index`, if that is intact.
fn read_slot(file: &dyn File, index: usize) -> Option<Vec<u8>> {
    let slot = file.read_bytes((index * SLOT_BYTES) as u64, SLOT_BYTES).ok()?;
    let (checksum, body) = slot.split_first_chunk::<CHECKSUM_BYTES>()?;
    (compute_checksum(body) == u32::from_le_bytes(*checksum)).then(|| body.to_vec())
}

/// Returns `None` if no slot is intact.
pub(super) fn read_value<T: DeserializeOwned>(file: &dyn File) -> Option<T> {
    (0..SLOT_COUNT).find_map(|index| postcard::from_bytes(&read_slot(file, index)?).ok())
}

/// The caller orders the writes of a file.
pub(super) fn write_value(file: &dyn File, value: &impl Serialize) -> io::Result<()> {
    let mut slot = vec![0; SLOT_BYTES];
    let (checksum, body) = slot.split_at_mut(CHECKSUM_BYTES);
    postcard::to_slice(value, body).map_err(io::Error::other)?;
    checksum.copy_from_slice(&compute_checksum(body).to_le_bytes());
    // A change of one sector cannot tear a slot, so one flush suffices for both.
    let differs_in_one_sector = |old: Vec<u8>| {
        old.chunks(SLOT_BYTES).all(|old_slot| old_slot[SECTOR_BYTES..] == slot[SECTOR_BYTES..])
    };
    if file.read_bytes(0, SLOT_COUNT * SLOT_BYTES).is_ok_and(differs_in_one_sector) {
        file.write_bytes(0, &slot.repeat(SLOT_COUNT))?;
        return file.flush_data();
    }
    // The slot that `read_value` uses is overwritten last, since the other may be torn.
    for index in if read_slot(file, 0).is_some() { [1, 0] } else { [0, 1] } {
        file.write_bytes((index * SLOT_BYTES) as u64, &slot)?;
        file.flush_data()?;
    }
    Ok(())
}
