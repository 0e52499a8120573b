//! Failed and stuck writes and flushes.

use std::sync::mpsc::{self, Receiver};

use rand::SeedableRng;
use rand::rngs::StdRng;
use stripefs_protocol::metadata::DiskHealth;

use super::simulated_disk::DiskState;
use super::*;

const OTHER_REPLICA: ReplicaId = ReplicaId(8);

fn check_permanent_failure(set_fault: fn(&mut DiskState, bool)) {
    let disk = Arc::<SimulatedDisk>::default();
    let store = open_without_maintenance(&disk).unwrap();
    create_replica(&store, REPLICA);
    write_range(&store, REPLICA, 1, 0..100);
    let identity = store.get_identity();
    for is_faulty in [true, false] {
        set_fault(&mut disk.lock_state(), is_faulty);
        let result = apply_change(&store, REPLICA, Change::Apply(Record::Fence(Epoch(2))));
        assert!(matches!(result, Err(StoreError::Failed(_))));
        assert!(matches!(store.read_range(REPLICA, 0..100), Err(StoreError::Failed(_))));
        assert_eq!((store.get_health(), store.get_identity()), (DiskHealth::Failed, identity));
    }
    drop(store);
    let store = open_without_maintenance(&disk).unwrap();
    store.commit_entries(REPLICA, Sequence(1));
    assert_eq!(store.read_range(REPLICA, 0..100).unwrap().data, create_payload(1, 100));
}

#[test]
fn a_failed_flush_fails_the_target_until_it_is_reopened() {
    check_permanent_failure(|state, is_faulty| state.fails_flushes = is_faulty);
}

#[test]
fn a_failed_write_fails_the_target_until_it_is_reopened() {
    check_permanent_failure(|state, is_faulty| state.fails_writes = is_faulty);
}

#[test]
fn a_restart_does_not_trust_the_cached_data_of_a_failed_flush() {
    let disk = Arc::<SimulatedDisk>::default();
    let store = open_without_maintenance(&disk).unwrap();
    create_replica(&store, REPLICA);
    disk.lock_state().fails_flushes = true;
    let mutation = Mutation::Write { offset: 0, data: create_payload(1, 100).into() };
    apply_change(&store, REPLICA, create_append(1, mutation)).unwrap_err();
    drop(store);
    disk.lock_state().fails_flushes = false;
    let recovered_state = open_without_maintenance(&disk).unwrap().load_replica(REPLICA).unwrap();

    let image = disk.lock_state().image.lose_power(&mut StdRng::seed_from_u64(0), 0.0);
    let store = open_without_maintenance(&SimulatedDisk::from_image(image)).unwrap();
    assert_eq!(store.load_replica(REPLICA).unwrap(), recovered_state);
}

#[test]
fn a_stuck_flush_is_reported_and_blocks_no_caller() {
    let disk = Arc::<SimulatedDisk>::default();
    let store = open_without_maintenance(&disk).unwrap();
    create_replica(&store, REPLICA);
    let mutation = Mutation::Write { offset: 0, data: create_payload(1, 100).into() };
    apply_change(&store, REPLICA, create_append(1, mutation)).unwrap();

    let gate = disk.flush_gate.write();
    let (completion, receiver) = create_completion();
    store.submit_change(REPLICA, Change::Delete, completion);
    assert_eq!(store.get_health(), DiskHealth::Healthy);
    wait_until("the target is stalled", || store.get_health() == DiskHealth::Stalled);
    store.commit_entries(REPLICA, Sequence(1));
    assert_eq!(store.read_range(REPLICA, 0..100).unwrap().data, create_payload(1, 100));
    assert!(receiver.try_recv().is_err());

    drop(gate);
    receiver.recv().unwrap().unwrap();
    assert_eq!(store.get_health(), DiskHealth::Healthy);
}

#[test]
fn a_completion_may_drop_the_last_reference_to_the_store() {
    let directory = tempfile::tempdir().unwrap();
    let store = DiskStore::open(directory.path(), DiskOptions::default()).unwrap();
    let (sender, receiver) = mpsc::channel::<Arc<DiskStore>>();
    let completion = Box::new(move |_| drop(receiver.recv()));
    store.submit_change(REPLICA, Change::Create(ObjectIdentity::default()), completion);
    sender.send(store).unwrap();
    wait_until("the directory is unlocked", || {
        DiskStore::open(directory.path(), DiskOptions::default()).is_ok()
    });
}

#[test]
fn a_write_to_a_full_file_system_waits_while_reads_continue() {
    let (disk, store) = corruption::create_store(1);
    disk.lock_state().is_full = true;
    let (completion, receiver) = create_completion();
    store.submit_change(REPLICA, Change::Apply(Record::Fence(Epoch(2))), completion);
    wait_until("the target is not healthy", || store.get_health() != DiskHealth::Healthy);
    assert_eq!(store.get_health(), DiskHealth::Stalled);
    assert_eq!(store.read_range(REPLICA, 0..100).unwrap().data, create_payload(1, 100));

    disk.lock_state().is_full = false;
    receiver.recv().unwrap().unwrap();
    assert_eq!(store.get_health(), DiskHealth::Healthy);

    // The wait must not keep a server from stopping.
    disk.lock_state().is_full = true;
    store.submit_change(REPLICA, Change::Delete, Box::new(drop));
    drop(store);
}

#[test]
fn a_deletion_on_a_full_file_system_uses_the_reserved_space() {
    let (disk, mut store) = corruption::create_store(1);
    store.start_maintenance().unwrap();
    disk.lock_state().is_full = true;
    apply_change(&store, REPLICA, Change::Delete).unwrap();
    assert_eq!(store.get_health(), DiskHealth::Healthy);
}

/// Returns a store whose file system has no space above the floor, and the result of a write to `REPLICA` that waits.
fn create_store_with_blocked_write() -> (Arc<SimulatedDisk>, DiskStore, Receiver<Result<(), StoreError>>) {
    let (disk, mut store) = corruption::create_store(1);
    store.start_maintenance().unwrap();
    create_replica(&store, OTHER_REPLICA);
    disk.lock_state().foreign_bytes = (1 << 40) - (1 << 20);
    wait_until("the target is full", || store.engine.lacks_space(1 << 20));
    let (completion, receiver) = create_completion();
    let write = Mutation::Write { offset: 0, data: create_payload(2, 1 << 20).into() };
    store.submit_change(REPLICA, create_append(2, write), completion);
    (disk, store, receiver)
}

#[test]
fn a_write_that_would_fill_the_file_system_blocks_only_its_replica() {
    let (disk, store, write_result) = create_store_with_blocked_write();
    let (completion, fence_result) = create_completion();
    store.submit_change(REPLICA, Change::Apply(Record::Fence(Epoch(2))), completion);
    apply_change(&store, OTHER_REPLICA, Change::Delete).unwrap();
    wait_until("the target is stalled", || store.get_health() == DiskHealth::Stalled);
    assert!(write_result.try_recv().is_err() && fence_result.try_recv().is_err());

    disk.lock_state().foreign_bytes = 0;
    fence_result.recv().unwrap().unwrap();
    write_result.try_recv().unwrap().unwrap();
    wait_until("the target is healthy", || store.get_health() == DiskHealth::Healthy);
}

#[test]
fn a_deletion_cancels_the_blocked_writes_of_its_replica() {
    let (_disk, store, write_result) = create_store_with_blocked_write();
    apply_change(&store, REPLICA, Change::Delete).unwrap();
    assert!(matches!(write_result.try_recv(), Ok(Err(StoreError::MissingReplica(REPLICA)))));
    assert!(matches!(store.get_replica_info(REPLICA), Err(StoreError::MissingReplica(REPLICA))));
    assert_eq!(store.engine.pipeline.get_queued_bytes(), 0);
}

#[test]
fn a_stop_writes_no_change_of_a_blocked_replica() {
    let (disk, store, write_result) = create_store_with_blocked_write();
    store.submit_change(REPLICA, create_append(3, Mutation::Extend { size: 1 << 30 }), Box::new(drop));
    drop(store);
    assert!(matches!(write_result.try_recv(), Ok(Err(StoreError::Failed(_)))));
    let state = open_without_maintenance(&disk).unwrap().load_replica(REPLICA).unwrap();
    assert_eq!(state.get_last_sequence(), Sequence(1));
}

#[test]
fn a_target_starts_and_deletes_on_a_full_file_system() {
    let (disk, mut store) = corruption::create_store(1);
    store.start_maintenance().unwrap();
    drop(store);
    disk.lock_state().is_full = true;
    let store = open_without_maintenance(&disk).unwrap();
    assert_eq!(store.read_range(REPLICA, 0..100).unwrap().data, create_payload(1, 100));
    disk.lock_state().is_full = true;
    apply_change(&store, REPLICA, Change::Delete).unwrap();
}

#[test]
fn a_stuck_read_is_reported() {
    let (disk, store) = corruption::create_store(1);
    thread::scope(|scope| {
        let _gate = disk.read_gate.write();
        scope.spawn(|| store.read_range(REPLICA, 0..100).unwrap());
        wait_until("the target is stalled", || store.get_health() == DiskHealth::Stalled);
    });
    assert_eq!(store.get_health(), DiskHealth::Healthy);
}
