//! What a replica makes of a staged write whose decision it lacks, or has from a history that was dropped.

use std::sync::Arc;

use stripefs_layout::{Epoch, Generation, ReplicaId, Sequence, TargetId, Version};
use stripefs_protocol::coding::{Reference, ReferenceSlice};
use stripefs_protocol::history::{Entry, Mutation};
use stripefs_protocol::object::{GenerationChange, ReplicaLocation};
use stripefs_protocol::peer::{Activation, MemberMessage, PeerBody, PeerMessage, PrimaryMessage};
use stripefs_protocol::staging::StagedWrite;
use stripefs_replication::{Conditions, Output, Record, Replica, ReplicaOptions, ReplicaState};

const LENGTH: u32 = 8;

fn create_slice() -> ReferenceSlice {
    let reference = Reference {
        codeword: Default::default(),
        is_shared: false,
        data_count: 2,
        length: LENGTH,
        fragments: Vec::new(),
    };
    ReferenceSlice { reference: Arc::new(reference), range: 0..LENGTH }
}

fn create_decision(is_committed: bool) -> Mutation {
    Mutation::DecideWrite { sequence: Sequence(1), slice: is_committed.then(create_slice) }
}

/// Returns a replica whose tail has a staged write of epoch 1, and then `mutations` with their epochs.
fn create_state(mutations: &[(u64, Mutation)]) -> ReplicaState {
    let write = StagedWrite { offset: 0, slice: create_slice(), replicas: Vec::new() };
    let staged = (1, Mutation::StageWrite(Box::new(write)));
    let mut state = ReplicaState::new(Default::default());
    for ((epoch, mutation), sequence) in [&staged].into_iter().chain(mutations).cloned().zip(1..) {
        let version = Version { epoch: Epoch(epoch), sequence: Sequence(sequence) };
        state.apply_record(
            Record::Append(Entry { version, write_id: None, modification_time: None, mutation }),
            drop,
        );
    }
    state
}

#[test]
fn only_a_decision_of_the_committed_history_commits_a_staged_write() {
    let mut history = create_state(&[(2, create_decision(false))]);
    history.apply_record(Record::Commit(Sequence(2)), |_| panic!("an aborted write has no extent"));
    assert_eq!(history.committed.attributes.size, 0);
    let activation = Activation {
        epoch: Epoch(3),
        write_set: Vec::new(),
        epoch_starts: history.epoch_starts.clone(),
        committed: history.committed.clone(),
        retained: Sequence(1),
        entries: Vec::new(),
    };
    for mutations in [&[(1, create_decision(true))][..], &[]] {
        let mut state = create_state(mutations);
        state.apply_record(Record::Resolve(history.get_committed_prefix()), |_| {
            panic!("the write was aborted")
        });
        assert_eq!(state.committed.sequence, Sequence(0));
        state.apply_record(Record::Activate(Box::new(activation.clone())), |_| {
            panic!("the write was aborted")
        });
        assert_eq!((&state.committed, state.tail.len(), state.is_complete()), (&history.committed, 0, false));
    }
}

#[test]
fn a_decision_takes_effect_at_the_version_of_its_staged_write() {
    let (mut state, mut extents) = (create_state(&[(1, create_decision(true))]), Vec::new());
    state.apply_record(Record::Commit(Sequence(2)), |extent| extents.push((extent.sequence, extent.range)));
    assert_eq!(extents, [(Sequence(1), 0..LENGTH.into())]);
    assert_eq!(state.committed.attributes.size, LENGTH.into());
}

/// The generation of a seal proves that a restarted disk has the whole history.
#[test]
fn a_generation_counts_only_with_the_decisions_of_the_writes_before_it() {
    let change =
        Mutation::ChangeGeneration(GenerationChange { generation: Generation(7), ..Default::default() });
    let mutations = [(1, change), (1, create_decision(true))];
    for (entry_count, expected) in [(1, Generation(0)), (2, Generation(7))] {
        let location = ReplicaLocation {
            replica: ReplicaId(1),
            target: TargetId(0),
            address: ([127, 0, 0, 1], 1).into(),
        };
        let options =
            ReplicaOptions { location, registration: Epoch(2), rollback_epoch: Epoch(0), defect: None };
        let mut replica = Replica::<()>::new(options, create_state(&mutations[..entry_count]));
        let body =
            PeerBody::ToMember(PrimaryMessage::Fence { create: None, primary_position: Default::default() });
        replica.handle_message(
            Conditions::default(),
            PeerMessage { from: location, to: location, epoch: Epoch(2), body },
        );
        let generation = std::iter::from_fn(|| replica.poll_output()).find_map(|output| match output {
            Output::Send(PeerMessage {
                body: PeerBody::ToPrimary(MemberMessage::Fenced(summary)), ..
            }) => Some(summary.last_generation),
            _ => None,
        });
        assert_eq!(generation, Some(expected));
    }
}
