//! The file that holds a target's [`DiskLabel`].

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_protocol::compute_checksum;
use stripefs_protocol::metadata::DiskLabel;

use super::files::{Directory, File};

const LABEL_NAME: &str = "label";
/// The label is stored twice, each time in a block of its own, so a torn write or a bad sector leaves one.
const SLOT_BYTES: usize = 4096;
const SLOT_COUNT: usize = 2;
const CHECKSUM_BYTES: usize = 4;

pub(super) struct LabelFile {
    /// Its lock orders the writes.
    file: Mutex<Arc<dyn File>>,
    label: Mutex<DiskLabel>,
}

fn read_slot(file: &dyn File, index: usize) -> Option<DiskLabel> {
    let slot = file.read_bytes((index * SLOT_BYTES) as u64, SLOT_BYTES).ok()?;
    let (checksum, body) = slot.split_first_chunk::<CHECKSUM_BYTES>()?;
    postcard::from_bytes(body).ok().filter(|_| compute_checksum(body) == u32::from_le_bytes(*checksum))
}

impl LabelFile {
    /// A label that is absent or unreadable is empty.
    pub fn open(directory: &dyn Directory) -> io::Result<Self> {
        let file = directory.create_file(LABEL_NAME)?;
        directory.flush_names()?;
        let label = (0..SLOT_COUNT).find_map(|index| read_slot(&*file, index)).unwrap_or_default();
        Ok(Self { file: Mutex::new(file), label: Mutex::new(label) })
    }

    pub fn get_label(&self) -> DiskLabel {
        self.label.lock().clone()
    }

    pub fn write_label(&self, label: DiskLabel) -> io::Result<()> {
        let mut slot = vec![0; SLOT_BYTES];
        let (checksum, body) = slot.split_at_mut(CHECKSUM_BYTES);
        postcard::to_slice(&label, body).map_err(io::Error::other)?;
        checksum.copy_from_slice(&compute_checksum(body).to_le_bytes());
        let file = self.file.lock();
        for index in 0..SLOT_COUNT {
            file.write_bytes((index * SLOT_BYTES) as u64, &slot)?;
            file.flush_data()?;
        }
        *self.label.lock() = label;
        Ok(())
    }
}
