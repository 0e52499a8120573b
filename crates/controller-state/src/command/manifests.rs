//! The queue of files whose manifests lack a change. The command that makes the change adds its file, so no leader
//! change loses one.

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction};
use stripefs_layout::{ArchiveCopyId, FileId};
use stripefs_protocol::archive::FileDescription;

use crate::UpdateError;
use crate::record::FileUpdate;
use crate::record::tables::{
    ARCHIVE_COPIES, FILES, MANIFEST_BACKFILL_CURSOR, MANIFEST_CHANGE_COUNT, PENDING_MANIFESTS,
};

const BACKFILL_BATCH_SIZE: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PendingManifest {
    /// Shows whether the file has changed again during an update.
    pub change_count: u64,
    /// Of an `archive` request whose path is not stored yet.
    pub description: Option<FileDescription>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ManifestQueueChange {
    Enable,
    Add(FileId, Option<FileDescription>),
    /// Each file's manifest has the changes up to this count.
    Finish(Vec<(FileId, u64)>),
    /// The first `length` bytes of `copy` have `stored_bytes` of data.
    RecordBackedBytes {
        file: FileId,
        copy: ArchiveCopyId,
        length: u64,
        stored_bytes: u64,
    },
    /// Queues the next files that had a copy before `Enable`, or before a move of the tier.
    ContinueBackfill,
}

fn count_change(transaction: &mut dyn Transaction) -> Result<u64, StoreError> {
    let count = MANIFEST_CHANGE_COUNT.get_row(transaction, &())?.unwrap_or(0) + 1;
    MANIFEST_CHANGE_COUNT.put_row(transaction, &(), &count);
    Ok(count)
}

fn add_file(
    transaction: &mut dyn Transaction,
    file: FileId,
    description: Option<FileDescription>,
) -> Result<(), StoreError> {
    let mut pending = PENDING_MANIFESTS.get_row(transaction, &file)?.unwrap_or_default();
    pending.change_count = count_change(transaction)?;
    pending.description = description.or(pending.description);
    PENDING_MANIFESTS.put_row(transaction, &file, &pending);
    Ok(())
}

/// Queues the files of one batch of the copies after `cursor`. Earlier versions never updated a manifest.
fn backfill_queue(
    transaction: &mut dyn Transaction,
    cursor: Option<ArchiveCopyId>,
) -> Result<(), StoreError> {
    let rows = ARCHIVE_COPIES.scan_rows(transaction, &(), cursor.as_ref(), BACKFILL_BATCH_SIZE)?;
    match rows.last() {
        Some((copy, _)) => MANIFEST_BACKFILL_CURSOR.put_row(transaction, &(), copy),
        None => MANIFEST_BACKFILL_CURSOR.delete_row(transaction, &()),
    }
    for (_, file) in rows {
        // The label of a restore's branch would hide the original history from a repeated restore.
        if FILES.get_row(transaction, &file)?.is_some_and(|record| record.generation.get_branch() == 0) {
            add_file(transaction, file, None)?;
        }
    }
    Ok(())
}

/// Follows a change of the attributes or the striping of `file`, which need not be a regular file. Returns
/// whether it has queued the file.
pub fn queue_manifest_update(
    transaction: &mut dyn Transaction,
    file: FileId,
    changes_permissions: bool,
) -> Result<bool, StoreError> {
    if MANIFEST_CHANGE_COUNT.get_row(transaction, &())?.is_some()
        && let Some(record) = FILES.get_row(transaction, &file)?
        && (record.archive.stored.is_some() || record.archive.upload.is_some())
        // The objects of an online file store its label.
        && (changes_permissions || record.list_current_objects().next().is_none())
    {
        add_file(transaction, file, None)?;
        return Ok(true);
    }
    Ok(false)
}

pub fn apply_change(
    transaction: &mut dyn Transaction,
    change: ManifestQueueChange,
) -> Result<(), UpdateError> {
    match change {
        ManifestQueueChange::Enable => {
            if count_change(transaction)? == 1 {
                backfill_queue(transaction, None)?;
            }
        }
        ManifestQueueChange::ContinueBackfill => {
            if let Some(cursor) = MANIFEST_BACKFILL_CURSOR.get_row(transaction, &())? {
                backfill_queue(transaction, Some(cursor))?;
            }
        }
        ManifestQueueChange::Add(file, description) => add_file(transaction, file, description)?,
        ManifestQueueChange::Finish(files) => {
            for (file, change_count) in files {
                if PENDING_MANIFESTS
                    .get_row(transaction, &file)?
                    .is_some_and(|row| row.change_count == change_count)
                {
                    PENDING_MANIFESTS.delete_row(transaction, &file);
                }
            }
        }
        ManifestQueueChange::RecordBackedBytes { file, copy, length, stored_bytes } => {
            let mut update = FileUpdate::load(transaction, file)?;
            let is_current = update.record.is_released() && update.record.get_backing_copy() == Some(copy);
            if let Some(backing) =
                update.record.backing.as_mut().filter(|backing| is_current && backing.length == length)
            {
                (backing.stored_bytes, update.record.stored_bytes) = (stored_bytes, stored_bytes);
                update.store_record()?;
            }
        }
    }
    Ok(())
}
