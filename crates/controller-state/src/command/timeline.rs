//! The positions that the metadata has passed, and the record that something has seen a later state.

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_layout::ArchiveCopyId;
use stripefs_protocol::metadata::MetadataEvidence;

use crate::UpdateError;
use crate::record::archive::ArchiveCounters;
use crate::record::tables::{Counters, LAST_MARK, ROLLBACK_REASON, TIMELINES};

/// Something that exists only if the metadata has been in a certain state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Witness {
    Server { name: String, evidence: MetadataEvidence },
    ArchiveCopy(ArchiveCopyId),
}

impl Witness {
    /// Returns the reason why `view` is older than the witness, if it is.
    pub fn find_contradiction(&self, view: &dyn View) -> Result<Option<String>, StoreError> {
        match self {
            Self::Server { name, evidence } => {
                if let Some(position) = evidence.position
                    && TIMELINES.get_row(view, &position.timeline)?.is_none_or(|mark| mark < position.mark)
                {
                    return Ok(Some(format!("storage server {name:?} has seen changes that it lacks")));
                }
                let (stored, allocated) = (evidence.last_replica, Counters::load(view)?.last_replica);
                Ok((stored > allocated).then(|| {
                    format!(
                        "storage server {name:?} has replica {stored}, but its last replica is {allocated}"
                    )
                }))
            }
            Self::ArchiveCopy(stored) => {
                let allocated = ArchiveCounters::load(view)?.last_copy;
                Ok((*stored > allocated)
                    .then(|| format!("the archive tier has copy {stored}, but its last copy is {allocated}")))
            }
        }
    }
}

pub fn advance_timeline(transaction: &mut dyn Transaction, timeline: u64) -> Result<(), UpdateError> {
    let mark = LAST_MARK.get_row(transaction, &())?.unwrap_or_default() + 1;
    LAST_MARK.put_row(transaction, &(), &mark);
    TIMELINES.put_row(transaction, &timeline, &mark);
    Ok(())
}

/// Checks `witness` again, because a deposed leader's view is older than its witnesses too.
pub fn record_rollback(transaction: &mut dyn Transaction, witness: &Witness) -> Result<(), UpdateError> {
    if ROLLBACK_REASON.get_row(transaction, &())?.is_none()
        && let Some(reason) = witness.find_contradiction(transaction)?
    {
        ROLLBACK_REASON.put_row(transaction, &(), &reason);
    }
    Ok(())
}
