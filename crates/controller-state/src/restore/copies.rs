//! Orders a file's newest archive copy against its newest record, by generations and IDs. Users set the times.

use std::cmp::Ordering;

use stripefs_layout::Timestamp;

use super::decision::CopyState;
use super::{FileEvidence, FoundCopy};
use crate::record::archive::StoredCopy;
use crate::record::{BackingRecord, FileRecord, SourceRecord};

pub(super) struct NewestCopy<'a> {
    pub found: &'a FoundCopy,
    /// Dirty if the record does not know it, because nothing proves that its upload succeeded.
    pub stored: StoredCopy,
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
        Some(Self { found, stored })
    }

    /// `modification_time` is that of the record's content.
    pub fn assess_state(&self, record: &FileRecord, modification_time: Timestamp) -> CopyState {
        let id = self.found.id;
        let last_known = record.archive.stored.map(|stored| stored.copy.id).max(record.get_backing_copy());
        let archived_time =
            self.found.manifest.as_ref().map(|(_, description)| description.modification_time);
        match self.found.get_generation().map(|generation| generation.cmp(&record.generation)) {
            Some(Ordering::Greater) => CopyState::Newer,
            _ if record.is_released() && record.get_backing_copy() == Some(id) => CopyState::Backing,
            _ if !self.stored.is_dirty => CopyState::Same,
            _ if Some(id) <= last_known => CopyState::Older,
            Some(Ordering::Less) => CopyState::Older,
            Some(Ordering::Equal) => CopyState::Same,
            // Times order nothing, but the same one to the nanosecond identifies the version that was archived.
            None if archived_time == Some(modification_time) => CopyState::Same,
            None => CopyState::Unordered,
        }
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
