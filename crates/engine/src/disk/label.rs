//! The file that holds a target's [`DiskLabel`].

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_protocol::metadata::DiskLabel;

use super::files::{Directory, File};
use super::slot_file;

pub(super) const LABEL_NAME: &str = "label";

pub(super) struct LabelFile {
    /// Its lock orders the writes.
    file: Mutex<Arc<dyn File>>,
    label: Mutex<DiskLabel>,
}

impl LabelFile {
    /// A label that is absent or unreadable is empty.
    pub fn open(directory: &dyn Directory) -> io::Result<Self> {
        let file = slot_file::create_file(directory, LABEL_NAME)?;
        let label = slot_file::read_value(&*file).unwrap_or_default();
        Ok(Self { file: Mutex::new(file), label: Mutex::new(label) })
    }

    pub fn get_label(&self) -> DiskLabel {
        self.label.lock().clone()
    }

    /// For a label that is durable on flash.
    pub fn set_label(&self, label: DiskLabel) {
        *self.label.lock() = label;
    }

    /// Writes the last label that was set.
    pub fn save_label(&self) -> io::Result<()> {
        let file = self.file.lock();
        slot_file::write_value(&**file, &self.get_label())
    }

    pub fn write_label(&self, label: DiskLabel) -> io::Result<()> {
        let file = self.file.lock();
        slot_file::write_value(&**file, &label)?;
        *self.label.lock() = label;
        Ok(())
    }
}
