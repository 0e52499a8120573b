//! Failed and stuck writes and flushes.

use std::sync::mpsc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use stripefs_protocol::metadata::DiskHealth;

use super::simulated_disk::DiskState;
use super::*;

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
