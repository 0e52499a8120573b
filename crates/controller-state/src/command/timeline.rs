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

pub fn get_last_mark(view: &dyn View) -> Result<u64, StoreError> {
    Ok(LAST_MARK.get_row(view, &())?.unwrap_or_default())
}

pub fn advance_timeline(transaction: &mut dyn Transaction, timeline: u64) -> Result<(), UpdateError> {
    let mark = get_last_mark(transaction)? + 1;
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

#[cfg(test)]
mod tests {
    use stripefs_consensus::{MemoryView, StateMachine};
    use stripefs_layout::ReplicaId;
    use stripefs_protocol::metadata::MetadataPosition;

    use super::*;
    use crate::command::{Command, apply_command};

    struct Machine;

    impl StateMachine for Machine {
        fn apply_command(
            &self,
            transaction: &mut dyn Transaction,
            command: &[u8],
        ) -> Result<Vec<u8>, StoreError> {
            apply_command(transaction, command)
        }
    }

    /// Applies one mark for each of `timelines`, and returns whether `evidence` then proves a rollback.
    fn is_rollback_recorded(timelines: &[u64], evidence: MetadataEvidence) -> bool {
        let mut view = MemoryView::default();
        let report = Command::RecordRollback(Witness::Server { name: "server".into(), evidence });
        for command in timelines.iter().copied().map(Command::AdvanceTimeline).chain([report]) {
            view.apply_command(&Machine, &command.encode_command()).unwrap();
        }
        ROLLBACK_REASON.get_row(&view, &()).unwrap().is_some()
    }

    #[test]
    fn restored_state_cannot_catch_up_with_a_position() {
        let position = Some(MetadataPosition { cluster: 0, timeline: 7, mark: 2 });
        let evidence = MetadataEvidence { position, ..MetadataEvidence::default() };
        assert!(!is_rollback_recorded(&[7, 7, 8], evidence));
        assert!(is_rollback_recorded(&[7, 8, 8, 8], evidence));
        assert!(is_rollback_recorded(&[8, 8, 8], evidence));
    }

    #[test]
    fn an_unallocated_replica_proves_a_rollback_without_a_position() {
        assert!(!is_rollback_recorded(&[7], MetadataEvidence::default()));
        assert!(is_rollback_recorded(&[7], MetadataEvidence { position: None, last_replica: ReplicaId(1) }));
    }
}
