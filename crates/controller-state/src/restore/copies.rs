//! Orders a file's newest archive copy against its newest record, by generations and IDs. Users set the times.

use std::cmp::Ordering;

use stripefs_layout::Timestamp;
use stripefs_protocol::archive::CopyLabel;

use super::{FileEvidence, FoundCopy};
use crate::record::archive::StoredCopy;
use crate::record::{BackingRecord, FileRecord, SourceRecord};

pub(super) struct NewestCopy<'a> {
    found: &'a FoundCopy,
    /// Dirty if the record does not know it, because nothing proves that its upload succeeded.
    pub stored: StoredCopy,
    /// Of the copy's content against the record's. `None` for a manifest of format version 1 that the record does
    /// not know: it is newer, unless a write aborted its upload at the last moment.
    pub order: Option<Ordering>,
}

impl<'a> NewestCopy<'a> {
    pub fn find_copy(record: &FileRecord, evidence: &'a FileEvidence) -> Option<Self> {
        let (found, stored) = evidence.copies.iter().rev().find_map(|found| {
            let known = record.archive.stored.filter(|stored| stored.copy.id == found.id);
            Some((
                found,
                known.or(found.manifest.as_ref().map(|&(copy, _)| StoredCopy { copy, is_dirty: true }))?,
            ))
        })?;
        let last_known = record.archive.stored.map(|stored| stored.copy.id).max(record.get_backing_copy());
        let order = match found.get_generation().map(|generation| generation.cmp(&record.generation)) {
            Some(Ordering::Greater) => Some(Ordering::Greater),
            _ if !stored.is_dirty => Some(Ordering::Equal),
            _ if Some(found.id) <= last_known => Some(Ordering::Less),
            order => order,
        };
        Some(Self { found, stored, order })
    }

    pub fn get_label(&self) -> Option<&'a CopyLabel> {
        self.found.label.as_ref()
    }

    pub fn get_modification_time(&self) -> Option<Timestamp> {
        self.found.manifest.as_ref().map(|(_, description)| description.modification_time)
    }

    /// Makes `record`, which has no objects, that of a file that was released to this copy.
    pub fn release_record(&self, record: &mut FileRecord) {
        let (copy, mut length) = (self.stored.copy, self.stored.copy.size);
        if let Some((_, description)) = self.found.manifest.as_ref().filter(|_| self.stored.is_dirty) {
            (record.modification_time, record.stored_bytes) =
                (description.modification_time, self.found.data_bytes);
            record.change_time = record.change_time.max(description.archive_time);
        }
        record.size = copy.size;
        if let Some(label) = self.found.label.as_ref().filter(|label| label.generation >= record.generation) {
            record.set_striping(label.striping.clone());
            (record.size, record.modification_time, length) =
                (label.size, label.modification_time, label.valid_length);
            record.stored_bytes = record.stored_bytes.min(length).min(self.found.data_bytes);
        }
        let (source, stored_bytes) = (SourceRecord::Archive(copy.id), record.stored_bytes);
        record.backing = Some(BackingRecord { source, length, stored_bytes, migration: None });
        record.archive.stored =
            Some(StoredCopy { copy, is_dirty: (length, record.size) != (copy.size, copy.size) });
        record.freeze_groups();
    }
}
