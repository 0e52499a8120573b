//! Capacity limits and reclamation, with the background threads running.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use stripefs_protocol::metadata::DiskHealth;

use super::*;
use crate::disk::space::preallocation::SPARE_SEGMENT_NAME;

const CAPACITY_BYTES: u64 = 32 << 20;
const RECORD_BYTES: u64 = 32_000;

fn open_store() -> (Arc<SimulatedDisk>, DiskStore) {
    let disk = Arc::<SimulatedDisk>::default();
    let options = DiskOptions { capacity_bytes: Some(CAPACITY_BYTES), ..DiskOptions::default() };
    let mut store =
        DiskStore::start_log(Engine::recover_state(disk.open_directory(), &options).unwrap()).unwrap();
    store.start_maintenance().unwrap();
    (disk, store)
}

fn sum_file_sizes(disk: &SimulatedDisk, prefix: &str) -> u64 {
    disk.lock_state().image.list_files(prefix).iter().map(|(_, content)| content.len() as u64).sum()
}

fn get_record_range(index: u64) -> Range<u64> {
    index * RECORD_BYTES..(index + 1) * RECORD_BYTES
}

#[test]
fn a_full_target_reports_no_space_and_gets_it_back_after_a_punch_and_a_deletion() {
    let (disk, store) = open_store();
    create_replica(&store, REPLICA);
    let mut count = 0;
    while store.get_usage().available_bytes > 0 {
        write_range(&store, REPLICA, count + 1, get_record_range(count));
        count += 1;
    }
    assert!(count * RECORD_BYTES > CAPACITY_BYTES * 88 / 100, "full after {count} records");
    assert!(sum_file_sizes(&disk, "") <= CAPACITY_BYTES);

    // No segment dies by itself, so this needs compaction.
    let mut sequence = count;
    for index in (0..count).step_by(2) {
        sequence += 1;
        apply_change(
            &store,
            REPLICA,
            create_append(sequence, Mutation::Punch { range: get_record_range(index) }),
        )
        .unwrap();
    }
    store.commit_entries(REPLICA, Sequence(sequence));
    wait_until("the punched space is released", || {
        sum_file_sizes(&disk, "segment") < CAPACITY_BYTES * 55 / 100
    });
    for index in (1..count).step_by(2) {
        let output = store.read_range(REPLICA, get_record_range(index)).unwrap();
        assert_eq!(output.data, create_payload(index + 1, RECORD_BYTES as usize));
    }

    apply_change(&store, REPLICA, Change::Delete).unwrap();
    wait_until("the deleted space is released", || sum_file_sizes(&disk, "segment") < 100_000);
    assert!(store.get_usage().available_bytes > CAPACITY_BYTES * 9 / 10);
    let log_bytes = store.engine.space.lock().log_bytes;
    wait_until("the account matches the files", || log_bytes as u64 >= sum_file_sizes(&disk, "segment"));
}

#[test]
fn random_overwrites_at_85_percent_stay_within_the_capacity_and_concurrent_reads_stay_right() {
    let (disk, store) = open_store();
    create_replica(&store, REPLICA);
    let count = CAPACITY_BYTES * 85 / 100 / RECORD_BYTES;
    let sequences: Vec<_> = (1..=count).map(AtomicU64::new).collect();
    (0..count).for_each(|index| write_range(&store, REPLICA, index + 1, get_record_range(index)));
    let is_finished = AtomicBool::new(false);
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut random = StdRng::seed_from_u64(1);
            for sequence in count + 1..3 * count {
                let index = random.random_range(0..count);
                assert!(store.get_usage().available_bytes > 0, "{:?}", store.engine.space.lock());
                write_range(&store, REPLICA, sequence, get_record_range(index));
                sequences[index as usize].store(sequence, Ordering::SeqCst);
                let total_bytes = sum_file_sizes(&disk, "");
                assert!(total_bytes <= CAPACITY_BYTES, "{total_bytes}: {:?}", store.engine.space.lock());
            }
        });
        scope.spawn(|| {
            for index in (0..count).cycle().take_while(|_| !is_finished.load(Ordering::SeqCst)) {
                let first = sequences[index as usize].load(Ordering::SeqCst);
                let data = store.read_range(REPLICA, get_record_range(index)).unwrap().data;
                let last = store.get_replica_info(REPLICA).unwrap().committed.last.0;
                let sequence =
                    (first..=last).find(|sequence| data.data.starts_with(&create_payload(*sequence, 8).data));
                assert_eq!(
                    data,
                    create_payload(sequence.expect("the read is current"), RECORD_BYTES as usize)
                );
            }
        });
        let result = writer.join();
        is_finished.store(true, Ordering::SeqCst);
        result.unwrap();
    });
}

/// Fills `store`, and returns a write of 16 segments that needs compaction first.
fn prepare_write_that_needs_compaction(store: &DiskStore) -> Change {
    create_replica(store, REPLICA);
    // A fifth of each record is overwritten: too little for compaction unless space is low.
    let (mut sequence, mut end) = (0, 0);
    while store.engine.space.lock().get_unreserved_bytes() > 1 << 20 {
        sequence += 1;
        write_range(store, REPLICA, sequence, end..end + RECORD_BYTES);
        end += RECORD_BYTES * 4 / 5;
    }
    // This batch logs the last commit, so that no later one is pending.
    apply_change(store, REPLICA, Change::Apply(Record::Fence(Epoch(1)))).unwrap();
    let data = create_payload(0, 2 << 20);
    assert!(store.get_usage().available_bytes > 2 * data.data.len() as u64);
    create_append(sequence + 1, Mutation::Write { offset: end, data: data.into() })
}

#[test]
fn a_write_that_exceeds_the_writable_space_by_many_segments_completes() {
    let (_disk, store) = open_store();
    let (completion, receiver) = create_completion();
    store.submit_change(REPLICA, prepare_write_that_needs_compaction(&store), completion);
    receiver.recv_timeout(Duration::from_secs(30)).expect("the write completes").unwrap();
    assert!(store.engine.space.lock().log_bytes < CAPACITY_BYTES as i64);
}

#[test]
fn a_stuck_disk_is_reported_while_writes_wait_for_compaction() {
    let (disk, store) = open_store();
    let change = prepare_write_that_needs_compaction(&store);
    let gate = disk.flush_gate.write();
    let (completion, receiver) = create_completion();
    store.submit_change(REPLICA, change, completion);
    wait_until("the target is stalled", || store.get_health() == DiskHealth::Stalled);
    drop(gate);
    receiver.recv().unwrap().unwrap();
    assert_eq!(store.get_health(), DiskHealth::Healthy);
}

#[test]
fn reclamation_waits_for_a_read_that_has_looked_up_the_segment() {
    let disk = Arc::<SimulatedDisk>::default();
    let store = open_without_maintenance(&disk).unwrap();
    create_replica(&store, REPLICA);
    write_range(&store, REPLICA, 1, 0..100_000);
    let pin = store.engine.read_epoch.pin_segments();
    apply_change(&store, REPLICA, Change::Delete).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| reclaim_all_space(&store));
        thread::sleep(Duration::from_millis(200));
        assert!(sum_file_sizes(&disk, "segment") > 100_000);
        drop(pin);
    });
    assert!(sum_file_sizes(&disk, "segment") < 100_000);
}

#[test]
fn compaction_of_tiny_extents_terminates() {
    let disk = Arc::<SimulatedDisk>::default();
    let store = open_without_maintenance(&disk).unwrap();
    create_replica(&store, REPLICA);
    for sequence in 1..=3000 {
        write_range(&store, REPLICA, sequence, sequence..sequence + 1);
        if sequence % 1000 == 0 {
            reclaim_all_space(&store);
        }
    }
    let log_bytes = sum_file_sizes(&disk, "segment");
    assert!(log_bytes < 400_000, "{log_bytes}");
    assert_eq!(store.get_replica_info(REPLICA).unwrap().stored_bytes, 3000);
}

#[test]
fn a_large_replica_is_deleted_over_several_checkpoints_and_across_a_crash_during_compaction() {
    const KEPT_REPLICA: ReplicaId = ReplicaId(8);
    let disk = Arc::<SimulatedDisk>::default();
    let store = open_without_maintenance(&disk).unwrap();
    for replica in [REPLICA, KEPT_REPLICA] {
        create_replica(&store, replica);
    }
    for sequence in 1..=200 {
        for replica in [REPLICA, KEPT_REPLICA] {
            write_range(&store, replica, sequence, sequence * 100..sequence * 100 + 100);
        }
    }
    let expected = store.read_range(KEPT_REPLICA, 0..u64::MAX).unwrap().data;
    apply_change(&store, REPLICA, Change::Delete).unwrap();
    store.engine.write_checkpoint().unwrap();
    assert!((0..5).all(|_| store.engine.reclaim_space(true).unwrap()));
    let checkpoint = store.engine.index.get_snapshot().checkpoint;
    assert!(
        checkpoint.deleted_map_count == 1 && (1..20_000).contains(&checkpoint.deleted_bytes),
        "{checkpoint:?}"
    );

    let disk = disk.copy_disk();
    let store = open_without_maintenance(&disk).unwrap();
    reclaim_all_space(&store);
    let checkpoint = store.engine.index.get_snapshot().checkpoint;
    assert_eq!((checkpoint.deleted_map_count, checkpoint.deleted_bytes), (0, 0));
    assert_eq!(store.read_range(KEPT_REPLICA, 0..u64::MAX).unwrap().data, expected);
    apply_change(&store, KEPT_REPLICA, Change::Delete).unwrap();
    reclaim_all_space(&store);
    assert!(sum_file_sizes(&disk, "segment") < 20_000);
}

#[test]
fn optional_compaction_waits_until_reads_have_ended() {
    let (disk, store) = open_store();
    create_replica(&store, REPLICA);
    let mut sequence = 0;
    let is_finished = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                store.read_range(REPLICA, 0..1).unwrap();
                thread::sleep(Duration::from_millis(1));
            }
        });
        for index in (0..64).chain((0..64).step_by(2)) {
            sequence += 1;
            write_range(&store, REPLICA, sequence, get_record_range(index));
        }
        thread::sleep(Duration::from_secs(2));
        is_finished.store(true, Ordering::Relaxed);
    });
    assert_eq!(sum_file_sizes(&disk, "segment-1"), 0);
    wait_until("the segments are compacted", || sum_file_sizes(&disk, "segment-1") > 0);
}

#[test]
fn preallocated_segments_are_accounted_and_an_idle_or_restarted_target_releases_them() {
    let disk = Arc::<SimulatedDisk>::default();
    let store = open_without_maintenance(&disk).unwrap();
    create_replica(&store, REPLICA);
    let check_space = |expected_pool_count: i64| {
        let space = store.engine.space.lock();
        assert_eq!(space.pool_bytes, expected_pool_count * store.engine.limits.segment_bytes as i64);
        assert_eq!(sum_file_sizes(&disk, "segment") as i64, space.log_bytes + space.pool_bytes);
    };
    while store.engine.preallocate_segment().unwrap() {}
    check_space(2);
    (0..4).for_each(|index| write_range(&store, REPLICA, index + 1, get_record_range(index)));
    store.engine.write_checkpoint().unwrap();
    check_space(1);
    reclaim_all_space(&store);
    check_space(0);

    store.engine.directory.create_file(SPARE_SEGMENT_NAME).unwrap().allocate_bytes(100).unwrap();
    drop(store);
    let _store = open_without_maintenance(&disk).unwrap();
    assert_eq!(sum_file_sizes(&disk, SPARE_SEGMENT_NAME), 0);
}

#[test]
fn a_target_that_becomes_idle_stops_preallocating() {
    let (disk, store) = open_store();
    store.engine.is_preallocation_requested.store(true, Ordering::Relaxed);
    wait_until("the target has no segment and no request for one in 100 samples", || {
        (0..100).all(|_| {
            thread::sleep(Duration::from_millis(1));
            !store.engine.is_preallocation_requested.load(Ordering::Relaxed)
                && sum_file_sizes(&disk, "segment") == 0
        })
    });
}
