//! The staged writes in a primary's tail, and the rule that decides one without its client.

use std::collections::BTreeMap;

use stripefs_layout::{BootTime, Sequence};
use stripefs_protocol::coding::{CodewordId, ReferenceSlice};
use stripefs_protocol::defect::CodingDefect;
use stripefs_protocol::history::{Entry, Mutation, WriteId};
use stripefs_protocol::timing::STAGING_PROOF_DELAY;

use crate::Output;
use crate::local::LocalReplica;

/// What the planned location of one fragment has answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FragmentState {
    Present,
    Absent,
    /// The location has not answered.
    Silent,
    /// The location is lost or was rolled back, so it may have had the fragment.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Commit,
    /// The data is decodable, but may lack redundancy. A new codeword of it is committed.
    Reencode,
    Abort,
    Wait,
}

/// Decides a staged write whose client needs `required_count` fragments, from queries that began after its proof time.
///
/// One absent fragment is no reason to abort, since its disk may have been rolled back unnoticed. `data_count` is the
/// number of present fragments from which the data can be read.
pub fn judge_staged_write(states: &[FragmentState], data_count: usize, required_count: usize) -> Verdict {
    let count_state = |expected| states.iter().filter(|state| **state == expected).count();
    let present_count = count_state(FragmentState::Present);
    let is_unacknowledged = states.len() - count_state(FragmentState::Absent) < required_count;
    if present_count >= required_count || CodingDefect::CommitStagedWriteBlindly.is_injected() {
        Verdict::Commit
    } else if CodingDefect::AbortWithoutProof.is_injected() {
        Verdict::Abort
    } else if present_count >= data_count {
        Verdict::Reencode
    } else if is_unacknowledged {
        Verdict::Abort
    } else if states.contains(&FragmentState::Silent) {
        Verdict::Wait
    } else {
        // More disks are lost than the code survives. Reads fail until they return, and never get older bytes.
        Verdict::Commit
    }
}

/// A decision that has no version yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct WriteDecision {
    /// That of the staged write.
    pub codeword: CodewordId,
    pub outcome: WriteOutcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum WriteOutcome {
    Committed,
    /// Committed with another codeword of the same data.
    Reencoded(ReferenceSlice),
    Aborted,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Stage {
    id: Option<WriteId>,
    slice: ReferenceSlice,
    decision: Option<Sequence>,
    /// The client counts no fragment that becomes durable after this.
    proof_time: BootTime,
    /// When to ask the shards. `None` once the driver was told to.
    query_time: Option<BootTime>,
}

/// The uncommitted staged writes, by sequence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Stages(BTreeMap<Sequence, Stage>);

impl Stages {
    /// The decision of an inherited write may have gone to the previous primary, so the shards are asked at once.
    pub fn record_entry(&mut self, entry: &Entry, now: BootTime, is_inherited: bool) {
        match &entry.mutation {
            Mutation::StageWrite(write) => {
                let proof_time = now + STAGING_PROOF_DELAY;
                let query_time = Some(if is_inherited { now } else { proof_time });
                let (id, slice) = (entry.write_id, write.slice.clone());
                self.0.insert(
                    entry.version.sequence,
                    Stage { id, slice, decision: None, proof_time, query_time },
                );
            }
            Mutation::DecideWrite { sequence, .. } => {
                if let Some(stage) = self.0.get_mut(sequence) {
                    stage.decision.get_or_insert(entry.version.sequence);
                }
            }
            _ => {}
        }
    }

    pub fn remove_committed(&mut self, committed: Sequence) {
        while let Some(first) = self.0.first_entry().filter(|first| *first.key() <= committed) {
            first.remove();
        }
    }

    fn list_undecided(&self) -> impl Iterator<Item = (Sequence, &Stage)> {
        self.0
            .iter()
            .filter(|(_, stage)| stage.decision.is_none())
            .map(|(sequence, stage)| (*sequence, stage))
    }

    pub fn has_undecided(&self) -> bool {
        self.list_undecided().next().is_some()
    }

    pub fn contains_write(&self, id: WriteId) -> bool {
        self.0.values().any(|stage| stage.id.is_some_and(|other| other.is_same_write(id)))
    }

    pub fn find_undecided_write(&self, id: WriteId) -> Option<Sequence> {
        let mut stages = self.list_undecided();
        stages
            .find(|(_, stage)| stage.id.is_some_and(|other| other.is_same_write(id)))
            .map(|(sequence, _)| sequence)
    }

    /// Returns the entry for `decision`, unless its write is decided already.
    pub fn create_mutation(&self, decision: WriteDecision) -> Option<Mutation> {
        let (sequence, stage) =
            self.list_undecided().find(|(_, stage)| stage.slice.reference.codeword == decision.codeword)?;
        let slice = match decision.outcome {
            WriteOutcome::Committed => Some(stage.slice.clone()),
            WriteOutcome::Reencoded(slice) => Some(slice),
            WriteOutcome::Aborted => None,
        };
        Some(Mutation::DecideWrite { sequence, slice })
    }

    pub fn is_undecided(&self, sequence: Sequence) -> bool {
        self.0.get(&sequence).is_some_and(|stage| stage.decision.is_none())
    }

    /// Returns the last version that may commit, given that the whole write set has those up to `durable`.
    pub fn limit_commit(&self, durable: Sequence) -> Sequence {
        let is_final = |stage: &Stage| {
            stage.decision.is_some_and(|decision| {
                decision <= durable || CodingDefect::CommitBeforeDecisionIsDurable.is_injected()
            })
        };
        let blocking = self.0.iter().find(|(_, stage)| !is_final(stage));
        blocking.map_or(durable, |(sequence, _)| durable.min(Sequence(sequence.0.saturating_sub(1))))
    }

    /// Tells the driver once about each write whose decision is overdue.
    pub fn request_queries<T>(&mut self, local: &mut LocalReplica<T>) {
        for (sequence, stage) in self.0.iter_mut().filter(|(_, stage)| stage.decision.is_none()) {
            if stage.query_time.take_if(|time| *time <= local.conditions.now).is_some()
                && let Some(Entry { version, mutation: Mutation::StageWrite(write), .. }) =
                    local.state.find_entry(*sequence)
            {
                let (version, write, proof_time) = (*version, write.clone(), stage.proof_time);
                local.outputs.push_back(Output::QueryShards { version, write, proof_time });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use FragmentState::{Absent, Present, Silent, Unknown};

    use super::*;

    #[test]
    fn a_write_is_aborted_only_if_it_is_undecodable_and_cannot_have_been_acknowledged() {
        for (states, expected) in [
            (&[Present, Present, Present][..], Verdict::Commit),
            (&[Present, Present, Silent], Verdict::Reencode),
            (&[Present, Present, Absent], Verdict::Reencode),
            (&[Present, Silent, Absent], Verdict::Abort),
            (&[Present, Silent, Unknown], Verdict::Wait),
            (&[Present, Unknown, Unknown], Verdict::Commit),
            // With a surplus fragment.
            (&[Present, Present, Absent, Present], Verdict::Commit),
            (&[Present, Silent, Silent, Absent], Verdict::Wait),
            (&[Present, Silent, Absent, Absent], Verdict::Abort),
        ] {
            assert_eq!(judge_staged_write(states, 2, 3), expected, "{states:?}");
        }
    }
}
