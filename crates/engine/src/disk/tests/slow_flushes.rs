//! How the log uses a disk whose flushes are slow.

use super::simulated_disk::Event;
use super::*;
use crate::DiskCosts;
use crate::disk::calibration::MIN_SLOW_FLUSH_DURATION;
use crate::disk::space::preallocation::SPARE_SEGMENT_NAME;

const LARGE_CAPACITY: DiskOptions = DiskOptions { capacity_bytes: None, write_cache_bytes: None };

/// Submits writes of `lengths` during one slow flush, each after the log has written what it can, and returns the
/// number of further flushes that they take.
fn count_flushes(lengths: &[u64]) -> usize {
    let disk = Arc::<SimulatedDisk>::default();
    let store =
        DiskStore::start_log(Engine::recover_state(disk.open_directory(), &LARGE_CAPACITY).unwrap()).unwrap();
    disk.lock_state().flush_duration = MIN_SLOW_FLUSH_DURATION;
    create_replica(&store, REPLICA);
    disk.lock_state().events = Some(Vec::new());
    let (gate, started_flush_count) = (disk.flush_gate.write(), disk.lock_state().started_flush_count);
    store.submit_change(REPLICA, Change::Apply(Record::Fence(Epoch(1))), Box::new(Result::unwrap));
    wait_until("a flush runs", || disk.lock_state().started_flush_count > started_flush_count);
    let submit_write = |(&length, sequence): (&u64, u64)| {
        let (completion, receiver) = create_completion();
        let mutation = Mutation::Write { offset: 0, data: create_payload(sequence, length as usize).into() };
        store.submit_change(REPLICA, create_append(sequence, mutation), completion);
        wait_until("the write stage is idle", || store.engine.pipeline.is_write_stage_idle(&store.engine));
        receiver
    };
    let receivers: Vec<_> = lengths.iter().zip(1..).map(submit_write).collect();
    drop(gate);
    receivers.iter().for_each(|receiver| receiver.recv().unwrap().unwrap());
    let events = disk.lock_state().events.take().unwrap();
    events.iter().filter(|event| matches!(event, Event::FlushData { .. })).count() - 1
}

#[test]
fn a_small_change_joins_the_next_flush_even_if_that_is_full() {
    assert_eq!(count_flushes(&[64 << 10, 100]), 1);
    assert_eq!(count_flushes(&[33 << 20, 100]), 1);
    assert_eq!(count_flushes(&[33 << 20, 64 << 10]), 2);
}

#[test]
fn the_limit_on_written_batches_does_not_split_a_flush_of_many_writes() {
    assert_eq!(count_flushes(&[40 << 10; 100]), 1);
}

#[test]
fn a_change_that_arrives_during_the_transfer_of_a_flush_joins_that_flush() {
    let disk = Arc::<SimulatedDisk>::default();
    // After a flush of a few microseconds, the second change would wake no thread for the write stage.
    disk.lock_state().flush_duration = Duration::from_millis(1);
    let mut engine = Engine::recover_state(disk.open_directory(), &LARGE_CAPACITY).unwrap();
    assume_hard_disk(&mut engine);
    let store = DiskStore::start_log(engine).unwrap();
    create_replica(&store, REPLICA);
    let submit_write = |sequence| {
        let (completion, receiver) = create_completion();
        let mutation = Mutation::Write { offset: 0, data: create_payload(sequence, 2 << 20).into() };
        store.submit_change(REPLICA, create_append(sequence, mutation), completion);
        receiver
    };
    let (gate, flush_count) = (disk.write_back_gate.write(), disk.lock_state().started_flush_count);
    disk.lock_state().started_write_back_count = 0;
    let first = submit_write(1);
    wait_until("the transfer runs", || disk.lock_state().started_write_back_count > 0);
    let second = submit_write(2);
    wait_until("the write stage is idle", || store.engine.pipeline.is_write_stage_idle(&store.engine));
    drop(gate);
    [first, second].iter().for_each(|receiver| receiver.recv().unwrap().unwrap());
    assert_eq!(disk.lock_state().started_flush_count - flush_count, 1);
}

#[test]
fn a_commit_gets_a_flush_of_its_own_only_at_its_maximum_age() {
    let disk = Arc::<SimulatedDisk>::default();
    let store = open_without_maintenance(&disk).unwrap();
    create_replica(&store, REPLICA);
    let counter = store.get_identity().durable_counter;
    store.commit_entries(REPLICA, Sequence(0));
    store.engine.pipeline.log_commits(Duration::MAX);
    wait_until("the write stage is idle", || store.engine.pipeline.is_write_stage_idle(&store.engine));
    apply_change(&store, REPLICA, Change::Apply(Record::Fence(Epoch(1)))).unwrap();
    assert_eq!(store.get_identity().durable_counter, counter + 1);
    store.commit_entries(REPLICA, Sequence(0));
    store.engine.pipeline.log_commits(Duration::ZERO);
    wait_until("the commit is logged", || store.get_identity().durable_counter == counter + 2);
}

#[test]
fn calibration_measures_slow_flushes_and_leaves_no_file() {
    let disk = Arc::<SimulatedDisk>::default();
    let store = open_without_maintenance(&disk).unwrap();
    let flush_duration = 2 * MIN_SLOW_FLUSH_DURATION;
    disk.lock_state().flush_duration = flush_duration;
    assert!(store.engine.calibrate_disk().unwrap());
    let DiskCosts { append_latency, overwrite_latency, bytes_per_second } = store.get_disk_costs();
    assert!(append_latency >= flush_duration && overwrite_latency >= flush_duration && bytes_per_second > 0);

    // A full file system must not block the thread that reclaims space.
    disk.lock_state().is_full = true;
    store.engine.calibrate_disk().unwrap_err();
    assert!(disk.lock_state().image.list_files(SPARE_SEGMENT_NAME).is_empty());
}

#[test]
fn interleaved_writes_of_several_replicas_are_logged_in_one_run_each() {
    let disk = Arc::<SimulatedDisk>::default();
    let store =
        DiskStore::start_log(Engine::recover_state(disk.open_directory(), &LARGE_CAPACITY).unwrap()).unwrap();
    disk.lock_state().flush_duration = MIN_SLOW_FLUSH_DURATION;
    (0..3).for_each(|replica| create_replica(&store, ReplicaId(replica)));
    let (gate, started_flush_count) = (disk.flush_gate.write(), disk.lock_state().started_flush_count);
    store.submit_change(ReplicaId(0), Change::Apply(Record::Fence(Epoch(1))), Box::new(Result::unwrap));
    wait_until("a flush runs", || disk.lock_state().started_flush_count > started_flush_count);
    let (length, mut receivers) = (256 << 10, Vec::new());
    for (sequence, replica) in (1..=8).flat_map(|sequence| (0..3).map(move |replica| (sequence, replica))) {
        let (completion, receiver) = create_completion();
        let data = create_payload(sequence, length as usize).into();
        let change = create_append(sequence, Mutation::Write { offset: sequence * length, data });
        store.submit_change(ReplicaId(replica), change, completion);
        receivers.push(receiver);
    }
    drop(gate);
    receivers.iter().for_each(|receiver| receiver.recv().unwrap().unwrap());
    store.engine.write_checkpoint().unwrap();
    let mut owners = store.engine.index.get_snapshot().list_blob_owners(0).unwrap();
    owners.sort_by_key(|owner| owner.blob_offset);
    assert_eq!(owners.len(), 24);
    // The first write can precede the arrival of the second.
    assert!(owners.chunk_by(|left, right| left.replica == right.replica).count() <= 4);
}
