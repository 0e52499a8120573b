//! Configures the archive tier, and queues its copies for deletion.

use serde::{Deserialize, Serialize};
use stripefs_consensus::Transaction;
use stripefs_layout::ArchiveCopyId;

use crate::UpdateError;
use crate::error::check_condition;
use crate::record::archive::{ArchiveCounters, TierRecord};
use crate::record::tables::{ARCHIVE_COPIES, LAST_RETAINED_COPY, RETIRED_COPIES, TIER};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetTier {
    pub record: TierRecord,
    /// The location was not checked for existing copies.
    pub requires_no_copies: bool,
}

pub fn set_tier(transaction: &mut dyn Transaction, command: SetTier) -> Result<(), UpdateError> {
    let revision = TIER.get_row(transaction, &())?.map_or(0, |record| record.configuration.revision);
    check_condition(command.record.configuration.revision == revision + 1, "the tier has changed")?;
    let has_copies = !ARCHIVE_COPIES.scan_rows(transaction, &(), None, 1)?.is_empty();
    check_condition(!(has_copies && command.requires_no_copies), "the tier has its first copy")?;
    TIER.put_row(transaction, &(), &command.record);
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
    copies.iter().for_each(|copy| RETIRED_COPIES.delete_row(transaction, copy));
    Ok(())
}
