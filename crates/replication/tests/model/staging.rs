//! One staged write of a 2+1 codeword: its client, its shards, and a primary that asks them.

use std::sync::Arc;

use stripefs_layout::{Generation, ReplicaId, ShardId};
use stripefs_protocol::coding::{CodewordId, FragmentPlacement, Reference, ReferenceSlice};
use stripefs_protocol::defect::CodingDefect;
use stripefs_protocol::history::Mutation;
use stripefs_protocol::staging::StagedWrite;
use stripefs_protocol::storage::Operation;
use stripefs_replication::{
    Conditions, FragmentState, Verdict, WriteDecision, WriteOutcome, judge_staged_write,
};

use crate::node::{NodeIndex, Token};
use crate::system::System;

pub const STAGED_VALUE: u8 = 2;
const DATA_COUNT: usize = 2;
const FRAGMENT_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StagingAction {
    Stage(NodeIndex),
    StoreFragment,
    EndWindow,
    /// The client's decision arrives.
    Decide(NodeIndex),
    /// One shard, if any, gives this answer whatever it holds.
    QueryShards(NodeIndex, Option<(usize, FragmentState)>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Staging {
    /// The shards are interchangeable, so the first ones have their fragments.
    stored_count: usize,
    has_window_ended: bool,
    /// All fragments were durable within the window.
    is_counted: bool,
    has_reply: bool,
    /// The client has sent another attempt.
    pub is_abandoned: bool,
    is_acknowledged: bool,
}

/// The ID has the value, and tells whether a primary has stored this codeword.
fn create_slice(is_reencoded: bool) -> ReferenceSlice {
    let mut codeword = CodewordId([STAGED_VALUE; 16]);
    codeword.0[1] = is_reencoded.into();
    let create_placement =
        |index| FragmentPlacement { shard: ShardId(index), stamp: Generation(0), checksum: 0 };
    let fragments = (0..FRAGMENT_COUNT as u64).map(create_placement).collect();
    let reference =
        Reference { codeword, is_shared: false, data_count: DATA_COUNT as u8, length: 1, fragments };
    ReferenceSlice { reference: Arc::new(reference), range: 0..1 }
}

impl System {
    fn awaits_decision(&self, index: NodeIndex) -> bool {
        let (replica, state) = (&self.nodes[index].replica, self.nodes[index].replica.get_state());
        state.tail.iter().any(|entry| replica.awaits_decision(state.activated_epoch, entry.version.sequence))
    }

    pub fn list_staging_actions(&self) -> Vec<StagingAction> {
        let Some(staging) = self.staging else {
            return vec![StagingAction::Stage(0)];
        };
        let mut actions = Vec::new();
        actions.extend((staging.stored_count < FRAGMENT_COUNT).then_some(StagingAction::StoreFragment));
        actions.extend((!staging.has_window_ended).then_some(StagingAction::EndWindow));
        for index in (0..self.nodes.len()).filter(|index| self.awaits_decision(*index)) {
            let has_decision = staging.is_acknowledged || (staging.has_window_ended && !staging.is_counted);
            actions.extend(has_decision.then_some(StagingAction::Decide(index)));
            if staging.has_window_ended {
                // An absent first fragment stands for a disk that was rolled back unnoticed.
                let faults =
                    [(0, FragmentState::Absent), (0, FragmentState::Silent), (2, FragmentState::Silent)];
                let faults = faults.map(Some).into_iter().chain([None]);
                actions.extend(faults.map(|fault| StagingAction::QueryShards(index, fault)));
            }
        }
        actions
    }

    pub fn apply_staging_action(&mut self, action: StagingAction) {
        let staging = self.staging.get_or_insert_default();
        match action {
            StagingAction::Stage(index) => {
                let write = StagedWrite {
                    offset: 0,
                    slice: create_slice(false),
                    replicas: vec![ReplicaId(0); FRAGMENT_COUNT],
                };
                self.send_mutation(index, Token::Stage, STAGED_VALUE, Operation::StageWrite(Box::new(write)));
            }
            StagingAction::StoreFragment => {
                staging.stored_count += 1;
                staging.is_counted = staging.stored_count == FRAGMENT_COUNT
                    && (!staging.has_window_ended || CodingDefect::IgnoreStagingWindow.is_injected());
                self.acknowledge_staged_write();
            }
            StagingAction::EndWindow => staging.has_window_ended = true,
            StagingAction::Decide(index) => {
                let outcome =
                    if staging.is_acknowledged { WriteOutcome::Committed } else { WriteOutcome::Aborted };
                self.send_decision(index, outcome);
            }
            StagingAction::QueryShards(index, fault) => {
                let mut states = [FragmentState::Absent; FRAGMENT_COUNT];
                states[..staging.stored_count].fill(FragmentState::Present);
                fault.into_iter().for_each(|(shard, state)| states[shard] = state);
                let outcome = match judge_staged_write(&states, DATA_COUNT, FRAGMENT_COUNT) {
                    Verdict::Commit => WriteOutcome::Committed,
                    Verdict::Reencode => WriteOutcome::Reencoded(create_slice(true)),
                    Verdict::Abort => WriteOutcome::Aborted,
                    Verdict::Wait => panic!("one faulty shard must not delay the decision: {states:?}"),
                };
                self.send_decision(index, outcome);
            }
        }
    }

    fn send_decision(&mut self, index: NodeIndex, outcome: WriteOutcome) {
        let decision = WriteDecision { codeword: create_slice(false).reference.codeword, outcome };
        self.update_node(index, |node| node.replica.handle_decision(Conditions::default(), decision));
    }

    pub fn handle_staging_reply(&mut self) {
        self.staging.get_or_insert_default().has_reply = true;
        self.acknowledge_staged_write();
    }

    fn acknowledge_staged_write(&mut self) {
        let staging = self.staging.get_or_insert_default();
        if staging.has_reply && staging.is_counted && !staging.is_abandoned {
            staging.is_acknowledged = true;
            self.record_acknowledgement(STAGED_VALUE, 2);
        }
    }

    /// Returns whether no replica has a decision that names a fragment which does not exist.
    pub fn has_referenced_fragments(&self) -> bool {
        let planned = Some(create_slice(false));
        let mut entries = self.nodes.iter().flat_map(|node| &node.replica.get_state().tail);
        self.staging.is_some_and(|staging| staging.stored_count == FRAGMENT_COUNT)
            || !entries.any(
                |entry| matches!(&entry.mutation, Mutation::DecideWrite { slice, .. } if *slice == planned),
            )
    }

    /// Returns whether a later write was acknowledged while the staged one was uncommitted.
    pub fn has_passed_staged_write(&self) -> bool {
        self.acknowledged_value > STAGED_VALUE
            && self.nodes.iter().all(|node| node.visible.get_committed_value() < STAGED_VALUE)
    }
}
