//! The history that a new primary selects when a disk has lost the data of an uncommitted entry.

use stripefs_layout::{Epoch, ReplicaId, Sequence, TargetId, Version};
use stripefs_protocol::Payload;
use stripefs_protocol::history::{Entry, Mutation};
use stripefs_protocol::object::{DiskTrust, Member, ObjectConfiguration, PriorWriteSet, ReplicaLocation};
use stripefs_protocol::storage::Configure;
use stripefs_replication::{Conditions, Output, Record, Replica, ReplicaOptions, ReplicaState};

fn get_member(index: usize) -> Member {
    let location = ReplicaLocation {
        replica: ReplicaId(index as u64),
        target: TargetId(0),
        address: ([127, 0, 0, 1], 1).into(),
    };
    Member { location, is_new: false }
}

/// Returns a replica that has stored `tail` in epoch 1, or a new one.
fn create_replica(index: usize, tail: Option<&[Payload]>) -> Replica<()> {
    let mut state = ReplicaState::new(Default::default());
    state.activated_epoch = Epoch(tail.is_some().into());
    state.fenced_epoch = state.activated_epoch;
    for (data, sequence) in tail.into_iter().flatten().zip(1..) {
        let version = Version { epoch: Epoch(1), sequence: Sequence(sequence) };
        let mutation = Mutation::Write { offset: 0, data: data.clone().into() };
        state.apply_record(
            Record::Append(Entry { version, write_id: None, modification_time: None, mutation }),
            drop,
        );
    }
    let location = get_member(index).location;
    Replica::new(
        ReplicaOptions { location, registration: Epoch(2), rollback_epoch: Epoch(0), defect: None },
        state,
    )
}

/// Activates epoch 2 on the two members of epoch 1 and a new replica. Returns the data that the new one gets,
/// with `None` for a placeholder.
fn activate_epoch(tails: [&[Payload]; 2]) -> Vec<Option<Payload>> {
    let mut replicas =
        [create_replica(0, Some(tails[0])), create_replica(1, Some(tails[1])), create_replica(2, None)];
    let configuration = ObjectConfiguration {
        identity: Default::default(),
        epoch: Epoch(2),
        write_set: (0..3).map(get_member).collect(),
        prior_write_sets: vec![PriorWriteSet {
            epoch: Epoch(1),
            trust: vec![DiskTrust::Full; 2],
            is_read_only: false,
            members: (0..2).map(get_member).collect(),
        }],
    };
    let conditions = Conditions::default();
    replicas[0].handle_configure(
        conditions,
        (),
        Configure {
            configuration,
            generation_changes: vec![],
            backing: None,
            groups: Vec::new(),
            is_provisional: false,
            is_history_unsaved: false,
            max_history_bytes: 0,
            is_read_only: false,
            saved_history: None,
            is_frozen: false,
            label: Default::default(),
            last_epoch: Epoch::default(),
        },
    );
    let mut received = Vec::new();
    while let Some((index, output)) = (0..3).find_map(|index| Some((index, replicas[index].poll_output()?))) {
        match output {
            Output::Send(message) => {
                replicas[message.to.replica.0 as usize].handle_message(conditions, message)
            }
            Output::Persist(record) => {
                if let (2, Record::Activate(activation)) = (index, record) {
                    received.extend(
                        activation
                            .entries
                            .iter()
                            .map(|entry| entry.mutation.get_data()?.get_payload().cloned()),
                    );
                }
                replicas[index].handle_durable(conditions);
            }
            _ => {}
        }
    }
    for replica in &replicas {
        let state = replica.get_state();
        assert_eq!(
            (state.activated_epoch, state.get_last_sequence()),
            (Epoch(2), Sequence(received.len() as u64))
        );
    }
    let state = replicas[2].get_state();
    assert_eq!(state.is_complete(), received.iter().all(Option::is_some));
    let mut state = state.clone();
    state.apply_record(Record::Commit(state.get_last_sequence()), drop);
    assert_eq!(state.committed, replicas[0].get_state().committed);
    for (data, sequence) in received.iter().zip(1..) {
        assert_eq!(state.covered.contains(Sequence(sequence)), data.is_some());
    }
    received
}

fn create_payloads() -> [Payload; 3] {
    [Payload::new(vec![1; 8].into()), Payload::new(vec![2; 8].into()), Payload::new_damaged(8)]
}

#[test]
fn each_damaged_entry_is_taken_from_a_tail_that_has_it_intact() {
    let [first, second, damaged] = create_payloads();
    let received = activate_epoch([&[damaged.clone(), second.clone()], &[first.clone(), damaged]]);
    assert_eq!(received, [first, second].map(Some));
}

#[test]
fn a_damaged_entry_that_a_member_never_stored_is_dropped() {
    let [first, second, damaged] = create_payloads();
    let (longer, shorter) = ([first.clone(), damaged, second], [first]);
    assert_eq!(activate_epoch([&longer, &shorter]), shorter.clone().map(Some));
    assert_eq!(activate_epoch([&shorter, &longer]), shorter.clone().map(Some));
}

#[test]
fn a_damaged_entry_that_may_have_been_acknowledged_leaves_a_new_member_incomplete() {
    let [_, second, damaged] = create_payloads();
    let tail = [damaged, second.clone()];
    assert_eq!(activate_epoch([&tail, &tail]), [None, Some(second)]);
    assert_eq!(activate_epoch([&tail[..1], &tail[..1]]), [None]);
}
