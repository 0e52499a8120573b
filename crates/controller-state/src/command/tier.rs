//! Configures the archive tier, orders the backups, and queues copies for deletion.

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction};
use stripefs_layout::ArchiveCopyId;
use stripefs_protocol::backup::BackupId;

use crate::UpdateError;
use crate::error::check_condition;
use crate::record::FileUpdate;
use crate::record::archive::{ArchiveCounters, TierRecord};
use crate::record::tables::{
    ABANDONED_COPIES, ARCHIVE_COPIES, FILE_UNREFERENCED_COPIES, FILES, HAS_ABANDONED_TIER, LAST_BACKUP,
    LAST_RETAINED_COPY, MANIFEST_BACKFILL_CURSOR, RETIRED_COPIES, TIER, UNREFERENCED_COPIES,
};

const INVALIDATION_BATCH_SIZE: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetTier {
    pub record: TierRecord,
    /// The location was not checked for existing copies.
    pub requires_no_copies: bool,
}

pub fn set_tier(transaction: &mut dyn Transaction, command: SetTier) -> Result<(), UpdateError> {
    let previous = TIER.get_row(transaction, &())?.map(|record| record.configuration);
    let revision = previous.as_ref().map_or(0, |previous| previous.revision);
    check_condition(command.record.configuration.revision == revision + 1, "the tier has changed")?;
    let has_copies = !ARCHIVE_COPIES.scan_rows(transaction, &(), None, 1)?.is_empty();
    check_condition(!(has_copies && command.requires_no_copies), "the tier has its first copy")?;
    TIER.put_row(transaction, &(), &command.record);
    // Truncates and changes of the owner update the old location up to this command.
    let checksum = command.record.configuration.location.compute_checksum();
    if has_copies
        && previous.is_some_and(|previous| previous.location.compute_checksum() != checksum)
        && crate::get_cluster_version(transaction)?.is_current()
    {
        MANIFEST_BACKFILL_CURSOR.put_row(transaction, &(), &ArchiveCopyId::default());
    }
    Ok(())
}

pub fn record_abandonment(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    if crate::get_cluster_version(transaction)? >= stripefs_layout::ClusterVersion(5) {
        HAS_ABANDONED_TIER.put_row(transaction, &(), &());
    }
    Ok(())
}

pub fn abandon_copies(transaction: &mut dyn Transaction, command: SetTier) -> Result<(), UpdateError> {
    set_tier(transaction, command)?;
    record_abandonment(transaction)?;
    let last_copy = ArchiveCounters::load(transaction)?.last_copy;
    ABANDONED_COPIES.put_row(transaction, &(), &(ArchiveCopyId::default(), last_copy));
    invalidate_abandoned_copies(transaction)
}

/// Makes one batch dirty, as a failed verification would. A copy that backs its file stays as it is, for its return.
pub fn invalidate_abandoned_copies(transaction: &mut dyn Transaction) -> Result<(), UpdateError> {
    let Some((cursor, last_copy)) = ABANDONED_COPIES.get_row(transaction, &())? else { return Ok(()) };
    let mut rows = ARCHIVE_COPIES.scan_rows(transaction, &(), Some(&cursor), INVALIDATION_BATCH_SIZE)?;
    rows.retain(|(copy, _)| *copy <= last_copy);
    match rows.last() {
        Some((copy, _)) => ABANDONED_COPIES.put_row(transaction, &(), &(*copy, last_copy)),
        None => ABANDONED_COPIES.delete_row(transaction, &()),
    }
    for (copy, file) in rows {
        if FILES.get_row(transaction, &file)?.is_none_or(|record| record.get_backing_copy().is_some()) {
            continue;
        }
        let mut update = FileUpdate::load(transaction, file)?;
        if let Some(stored) = update.record.archive.stored.as_mut().filter(|stored| stored.copy.id == copy) {
            stored.is_dirty = true;
            update.store_record()?;
        }
    }
    Ok(())
}

pub fn record_backup(transaction: &mut dyn Transaction, backup: BackupId) -> Result<(), UpdateError> {
    let last_backup = LAST_BACKUP.get_row(transaction, &())?.unwrap_or_default();
    LAST_BACKUP.put_row(transaction, &(), &backup.max(last_backup));
    Ok(())
}

/// A copy is referenced before its first object is written, and never again after its retirement, so this
/// check cannot race with an upload.
pub fn retire_copies(transaction: &mut dyn Transaction, copies: &[ArchiveCopyId]) -> Result<(), UpdateError> {
    let last_copy = ArchiveCounters::load(transaction)?.last_copy;
    let last_retained = LAST_RETAINED_COPY.get_row(transaction, &())?;
    for copy in copies.iter().filter(|copy| Some(**copy) > last_retained) {
        if *copy <= last_copy && ARCHIVE_COPIES.get_row(transaction, copy)?.is_none() {
            RETIRED_COPIES.put_row(transaction, copy, &());
        }
    }
    Ok(())
}

pub fn forget_copies(transaction: &mut dyn Transaction, copies: &[ArchiveCopyId]) -> Result<(), UpdateError> {
    for copy in copies {
        RETIRED_COPIES.delete_row(transaction, copy);
        if let Some(file) = UNREFERENCED_COPIES.get_row(transaction, copy)? {
            UNREFERENCED_COPIES.delete_row(transaction, copy);
            FILE_UNREFERENCED_COPIES.delete_row(transaction, &(file, *copy));
        }
    }
    Ok(())
}
