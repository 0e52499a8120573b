//! The positions that the metadata has passed, and the record that something has seen a later state.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_layout::{ArchiveCopyId, Epoch, ReplicaId};
use stripefs_protocol::metadata::MetadataEvidence;

use crate::UpdateError;
use crate::record::archive::ArchiveCounters;
use crate::record::tables::{COUNTERS, Counters, LAST_MARK, ROLLBACK_REASON, SKIPPED_IDS, TIMELINES};

/// Exceeds the IDs of one kind that a leader allocates before the storage servers have its next position.
pub const MIN_SKIPPED_ID_COUNT: u64 = 1 << 20;
/// Two timelines that start from the same state differ by a random count below this.
const SKIPPED_ID_VARIATION: u64 = 1 << 32;
const MAX_SKIPPED_RANGE_COUNT: usize = 1024;

/// A server can hold one of these only if a rollback has lost its allocation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SkippedIds {
    replicas: RangeInclusive<ReplicaId>,
    epochs: RangeInclusive<Epoch>,
}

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
                let (replica, epoch) = (evidence.last_replica, evidence.last_epoch);
                let counters = Counters::load(view)?;
                let skipped = SKIPPED_IDS.get_row(view, &())?.unwrap_or_default();
                let id = if replica > counters.last_replica
                    || skipped.iter().any(|ids| ids.replicas.contains(&replica))
                {
                    format!("replica {replica}")
                } else if epoch > counters.last_epoch || skipped.iter().any(|ids| ids.epochs.contains(&epoch))
                {
                    format!("epoch {epoch}")
                } else {
                    return Ok(None);
                };
                Ok(Some(format!("storage server {name:?} has {id}, which it has not allocated")))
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

/// Returns whether a leader has served this state in format version 2. The log of version 1 precedes that.
pub fn has_timeline(view: &dyn View) -> Result<bool, StoreError> {
    Ok(get_last_mark(view)? > 0)
}

/// Skips the IDs that the previous leader may have allocated in changes that an unnoticed rollback has lost.
pub fn begin_timeline(transaction: &mut dyn Transaction, timeline: u64) -> Result<(), UpdateError> {
    if has_timeline(transaction)? {
        let count = MIN_SKIPPED_ID_COUNT + timeline % SKIPPED_ID_VARIATION;
        let mut counters = Counters::load(transaction)?;
        let (first_replica, first_epoch) = (counters.last_replica.get_next(), counters.last_epoch.get_next());
        for last_id in [&mut counters.last_replica.0, &mut counters.last_epoch.0, &mut counters.last_object.0]
        {
            *last_id = last_id.saturating_add(count);
        }
        let mut skipped = SKIPPED_IDS.get_row(transaction, &())?.unwrap_or_default();
        skipped.push(SkippedIds {
            replicas: first_replica..=counters.last_replica,
            epochs: first_epoch..=counters.last_epoch,
        });
        // Servers get the last epoch as evidence, so it must not be a skipped one.
        counters.allocate_epoch();
        skipped.drain(..skipped.len().saturating_sub(MAX_SKIPPED_RANGE_COUNT));
        SKIPPED_IDS.put_row(transaction, &(), &skipped);
        COUNTERS.put_row(transaction, &(), &counters);
    }
    advance_timeline(transaction, timeline)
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
    fn a_skipped_epoch_proves_a_rollback_and_the_last_epoch_does_not() {
        let mut view = MemoryView::default();
        for timeline in [7, 8] {
            view.apply_command(&Machine, &Command::BeginTimeline(timeline).encode_command()).unwrap();
        }
        let is_contradiction = |last_epoch| {
            let evidence = MetadataEvidence { last_epoch, ..MetadataEvidence::default() };
            Witness::Server { name: "server".into(), evidence }.find_contradiction(&view).unwrap().is_some()
        };
        assert!(is_contradiction(Epoch(1)));
        assert!(!is_contradiction(Counters::load(&view).unwrap().last_epoch));
    }

    #[test]
    fn an_unallocated_replica_proves_a_rollback_without_a_position() {
        assert!(!is_rollback_recorded(&[7], MetadataEvidence::default()));
        assert!(is_rollback_recorded(
            &[7],
            MetadataEvidence { last_replica: ReplicaId(1), ..MetadataEvidence::default() }
        ));
    }
}
