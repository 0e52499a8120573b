//! The files that are backed by the source of an import, and their index.

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction};
use stripefs_layout::{FileId, MAX_FILE_SIZE};
use stripefs_protocol::import::{ImportId, ImportTotals, SourceFile};
use stripefs_protocol::metadata::FileError;

use super::tables::{IMPORT_PROGRESS, IMPORTED_FILES};
use super::{BackingRecord, FileRecord, FileUpdate, SourceRecord};
use crate::UpdateError;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ImportProgress {
    /// The rows in `IMPORTED_FILES`.
    pub remaining: ImportTotals,
    /// What remained at the publication. The fills start then, because the source may change until then.
    pub published: Option<ImportTotals>,
}

impl ImportProgress {
    pub fn is_filling(&self) -> bool {
        self.published.is_some() && self.remaining.file_count > 0
    }
}

impl FileRecord {
    pub fn get_imported_source(&self) -> Option<&SourceFile> {
        match &self.backing.as_ref()?.source {
            SourceRecord::Import(source) => Some(source),
            SourceRecord::Objects { .. } | SourceRecord::Archive(_) => None,
        }
    }

    /// Returns whether the source of an import has all of the file's content. An unpublished file lacks that property
    /// if a metadata restore has undone its publication, and has found its objects or its archive copy.
    pub fn is_unwritten_import(&self) -> bool {
        // An empty file has no backing.
        let source_size = self.get_imported_source().map_or(0, |source| source.version.size);
        let backed_length = self.backing.as_ref().map_or(0, |backing| backing.length);
        self.objects.is_empty()
            && self.archive.stored.is_none()
            && [self.size, backed_length] == [source_size; 2]
    }
}

/// Makes `file`, which has no objects, a released file with the content of `source`.
pub fn set_imported_source(
    transaction: &mut dyn Transaction,
    file: FileId,
    source: SourceFile,
    stored_bytes: u64,
) -> Result<(), UpdateError> {
    let (mut update, length) = (FileUpdate::load(transaction, file)?, source.version.size);
    if length > MAX_FILE_SIZE {
        return Err(FileError::FileTooLarge.into());
    } else if !update.record.objects.is_empty() {
        return Ok(());
    }
    let (record, stored_bytes) = (&mut update.record, stored_bytes.min(length));
    (record.size, record.stored_bytes) = (length, stored_bytes);
    record.modification_time = source.version.modification_time;
    let source = SourceRecord::Import(Box::new(source));
    record.backing = Some(BackingRecord { source, length, stored_bytes, migration: None });
    update.store_record()
}

/// What the index holds about one file: its import, and the length of its backing.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct ImportEntry(Option<(ImportId, u64)>);

impl ImportEntry {
    pub fn new(record: &FileRecord) -> Self {
        let length = record.backing.as_ref().map(|backing| backing.length);
        Self(record.get_imported_source().map(|source| source.import).zip(length))
    }

    pub fn update_index(
        self,
        transaction: &mut dyn Transaction,
        file: FileId,
        previous: Self,
    ) -> Result<(), StoreError> {
        if self == previous {
            return Ok(());
        }
        for (Self(entry), sign) in [(previous, -1), (self, 1)] {
            let Some((import, length)) = entry else { continue };
            let mut progress = IMPORT_PROGRESS.get_row(transaction, &import)?.unwrap_or_default();
            let ImportTotals { file_count, bytes } = &mut progress.remaining;
            *file_count = file_count.wrapping_add_signed(sign);
            *bytes = bytes.wrapping_add_signed(sign * length as i64);
            IMPORT_PROGRESS.put_row(transaction, &import, &progress);
            if sign > 0 {
                IMPORTED_FILES.put_row(transaction, &(import, file), &());
            } else {
                IMPORTED_FILES.delete_row(transaction, &(import, file));
            }
        }
        Ok(())
    }
}
