//! What a file's record holds about its copies, and the indexes that follow from it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_layout::{ArchiveCopyId, FileId, MigrationId};
use stripefs_protocol::archive::{ArchiveCopy, CopyLabel, FileDescription, TierConfiguration};
use stripefs_protocol::metadata::{ArchiveAction, ArchiveTotals};

use crate::record::tables::{
    ARCHIVE_COPIES, ARCHIVE_COUNTERS, FAILED_RESTORES, FILE_UNREFERENCED_COPIES, FILES, RETIRED_COPIES,
    UNREFERENCED_COPIES, UPLOADED_CHUNKS,
};
use crate::record::{FileRecord, RunningMigration, SealState, SourceRecord};

/// A migration that runs as one task while it is first in its file's queue, so a drain runs beside it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveJob {
    Archive(Box<FileDescription>),
    Release,
}

impl ArchiveJob {
    pub fn get_action(&self) -> ArchiveAction {
        match self {
            Self::Archive(_) => ArchiveAction::Archive,
            Self::Release => ArchiveAction::Release,
        }
    }
}

/// A complete and verified copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredCopy {
    pub copy: ArchiveCopy,
    /// The file may have changed since.
    pub is_dirty: bool,
}

/// An incomplete copy of the file's current content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    pub migration: MigrationId,
    pub copy: ArchiveCopy,
    /// Every earlier chunk is a hole, or is verified and in `UPLOADED_CHUNKS`.
    pub next_index: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveRecord {
    pub stored: Option<StoredCopy>,
    pub upload: Option<Upload>,
    /// Why the running restore cannot finish.
    pub restore_error: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveCounters {
    pub last_copy: ArchiveCopyId,
    pub totals: ArchiveTotals,
}

impl ArchiveCounters {
    pub fn load(view: &dyn View) -> Result<Self, StoreError> {
        Ok(ARCHIVE_COUNTERS.get_row(view, &())?.unwrap_or_default())
    }
}

impl FileRecord {
    /// Returns the copy that matches the file's content.
    pub fn get_clean_copy(&self) -> Option<ArchiveCopy> {
        self.archive.stored.filter(|stored| !stored.is_dirty).map(|stored| stored.copy)
    }

    /// Returns the copy that has the only instance of some of the file's bytes.
    pub fn get_backing_copy(&self) -> Option<ArchiveCopyId> {
        match self.backing.as_ref()?.source {
            SourceRecord::Archive(copy) => Some(copy),
            SourceRecord::Objects { .. } | SourceRecord::Import(_) => None,
        }
    }

    /// Returns whether the backing is outside the storage servers.
    pub fn has_external_backing(&self) -> bool {
        self.backing.as_ref().is_some_and(|backing| !matches!(backing.source, SourceRecord::Objects { .. }))
    }

    pub fn get_restore(&self) -> Option<&RunningMigration> {
        self.get_fill().filter(|_| self.has_external_backing())
    }

    /// Returns whether the file's layout has no objects although the file has data.
    pub fn is_released(&self) -> bool {
        self.has_external_backing() && self.get_fill().is_none()
    }

    /// Describes a file whose copy is clean, or that has only been truncated since its release.
    pub fn build_copy_label(&self, is_truncated: bool) -> CopyLabel {
        let backed_length = self.backing.as_ref().map_or(0, |backing| backing.length);
        CopyLabel {
            generation: self.generation,
            striping: self.get_striping().into_owned(),
            size: self.size,
            valid_length: if is_truncated { backed_length } else { self.size },
            modification_time: self.modification_time,
        }
    }

    /// Runs before every store of the record. A sealed file changes only by an unseal or by a new size, so
    /// this sees every change of its content, whatever command makes it, and no move of its data.
    pub fn invalidate_copies(&mut self) {
        let (is_unsealed, size) = (self.seal_state == SealState::Unsealed, self.size);
        let has_changed = |copy: ArchiveCopy| is_unsealed || copy.size != size;
        if let Some(stored) = &mut self.archive.stored {
            stored.is_dirty |= has_changed(stored.copy);
        }
        let queue = &self.queued_migrations;
        self.archive.upload.take_if(|upload| has_changed(upload.copy) || !queue.contains(&upload.migration));
        if self.is_released() {
            self.backing.take_if(|backing| backing.length == 0);
        }
        if self.get_fill().is_none() {
            self.archive.restore_error = None;
        }
    }
}

/// Makes the deletion of `file` wait for that of `copy`, which its record does not reference.
pub(crate) fn index_unreferenced_copy(
    transaction: &mut dyn Transaction,
    file: FileId,
    copy: ArchiveCopyId,
) -> Result<(), StoreError> {
    if crate::get_cluster_version(transaction)? >= stripefs_layout::ClusterVersion(5) {
        UNREFERENCED_COPIES.put_row(transaction, &copy, &file);
        FILE_UNREFERENCED_COPIES.put_row(transaction, &(file, copy), &());
    }
    Ok(())
}

/// Follows the deletion of the record of `file`.
pub(crate) fn remove_unreferenced_copies(
    transaction: &mut dyn Transaction,
    file: FileId,
) -> Result<(), StoreError> {
    for (key @ (_, copy), ()) in FILE_UNREFERENCED_COPIES.scan_rows(transaction, &file, None, usize::MAX)? {
        UNREFERENCED_COPIES.delete_row(transaction, &copy);
        FILE_UNREFERENCED_COPIES.delete_row(transaction, &key);
    }
    Ok(())
}

/// Returns the copies that the tier may hold of `file`, and that may lack its last content.
pub fn list_stale_copies(view: &dyn View, file: FileId) -> Result<Vec<ArchiveCopyId>, StoreError> {
    let Some(record) = FILES.get_row(view, &file)? else { return Ok(Vec::new()) };
    let dirty_copy = record.archive.stored.filter(|stored| stored.is_dirty).map(|stored| stored.copy.id);
    let rows = FILE_UNREFERENCED_COPIES.scan_rows(view, &file, None, usize::MAX)?;
    Ok(rows.into_iter().map(|((_, copy), ())| copy).chain(dirty_copy).collect())
}

/// What the indexes hold about one file.
#[derive(Default, PartialEq, Eq)]
pub struct ArchiveEntries {
    copies: BTreeSet<ArchiveCopyId>,
    upload: Option<ArchiveCopyId>,
    restore_error: Option<String>,
    totals: ArchiveTotals,
}

impl ArchiveEntries {
    pub fn new(record: &FileRecord) -> Self {
        let ArchiveRecord { stored, upload, restore_error } = &record.archive;
        let upload = upload.map(|upload| upload.copy.id);
        let copies = [stored.map(|stored| stored.copy.id), upload, record.get_backing_copy()];
        let is_released = record.is_released() && record.get_backing_copy().is_some();
        let totals = ArchiveTotals {
            archived_file_count: stored.is_some().into(),
            released_file_count: is_released.into(),
            released_bytes: if is_released { record.get_backed_bytes() } else { 0 },
            archiving_file_count: upload.is_some().into(),
        };
        Self {
            copies: copies.into_iter().flatten().collect(),
            upload,
            restore_error: restore_error.clone(),
            totals,
        }
    }

    /// Queues each copy that the file no longer references for deletion.
    pub fn update_indexes(
        &self,
        transaction: &mut dyn Transaction,
        file: FileId,
        previous: &Self,
    ) -> Result<(), StoreError> {
        if self == previous {
            return Ok(());
        }
        for copy in self.copies.difference(&previous.copies) {
            ARCHIVE_COPIES.put_row(transaction, copy, &file);
        }
        for copy in previous.copies.difference(&self.copies) {
            ARCHIVE_COPIES.delete_row(transaction, copy);
            RETIRED_COPIES.put_row(transaction, copy, &());
            index_unreferenced_copy(transaction, file, *copy)?;
        }
        if let Some(copy) = previous.upload.filter(|_| self.upload != previous.upload) {
            for (key, _) in UPLOADED_CHUNKS.scan_rows(transaction, &copy, None, usize::MAX)? {
                UPLOADED_CHUNKS.delete_row(transaction, &key);
            }
        }
        match (&self.restore_error, &previous.restore_error) {
            (Some(error), _) => FAILED_RESTORES.put_row(transaction, &file, error),
            (None, Some(_)) => FAILED_RESTORES.delete_row(transaction, &file),
            (None, None) => {}
        }
        let mut counters = ArchiveCounters::load(transaction)?;
        let (totals, new, old) = (&mut counters.totals, &self.totals, &previous.totals);
        let adjust = |total: &mut u64, new: u64, old: u64| *total = total.wrapping_add(new).wrapping_sub(old);
        adjust(&mut totals.archived_file_count, new.archived_file_count, old.archived_file_count);
        adjust(&mut totals.released_file_count, new.released_file_count, old.released_file_count);
        adjust(&mut totals.released_bytes, new.released_bytes, old.released_bytes);
        adjust(&mut totals.archiving_file_count, new.archiving_file_count, old.archiving_file_count);
        ARCHIVE_COUNTERS.put_row(transaction, &(), &counters);
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TierRecord {
    pub configuration: TierConfiguration,
    /// Follows the controller's default tier, until an administrator configures another.
    pub is_default: bool,
}
