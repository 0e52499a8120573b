//! Holes release the data of short-lived replicas between that of long-lived ones.

use super::*;
use crate::disk::space::holes::HoleSearch;

/// Gives segments of 1 MiB.
const OPTIONS: DiskOptions = DiskOptions { capacity_bytes: Some(256 << 20), write_cache_bytes: None };
const RECORD_BYTES: u64 = 128 << 10;
const RECORD_COUNT: u64 = 24;

fn get_record_range(sequence: u64) -> Range<u64> {
    sequence * RECORD_BYTES..(sequence + 1) * RECORD_BYTES
}

fn open_store(disk: &Arc<SimulatedDisk>) -> DiskStore {
    DiskStore::start_log(Engine::recover_state(disk.open_directory(), &OPTIONS).unwrap()).unwrap()
}

/// Interleaves the records of the replicas 0 to 2.
fn write_replicas(store: &DiskStore) {
    (0..3).for_each(|replica| create_replica(store, ReplicaId(replica)));
    for sequence in 1..=RECORD_COUNT {
        (0..3)
            .for_each(|replica| write_range(store, ReplicaId(replica), sequence, get_record_range(sequence)));
    }
}

/// Deletes `replica`, and reclaims as a target that is low on space does. Returns the released bytes.
fn delete_and_reclaim(store: &DiskStore, replica: u64) -> i64 {
    let old_bytes = store.engine.space.lock().log_bytes;
    apply_change(store, ReplicaId(replica), Change::Delete).unwrap();
    store.engine.write_checkpoint().unwrap();
    store.engine.space.lock().copied_bytes.insert(u64::MAX, i64::MIN / 4);
    while store.engine.reclaim_space(false).unwrap() {}
    let mut space = store.engine.space.lock();
    space.copied_bytes.remove(&u64::MAX);
    assert_eq!(space.log_bytes, store.engine.index.get_snapshot().checkpoint.log_bytes);
    old_bytes - space.log_bytes
}

fn check_last_replica(store: &DiskStore) {
    for sequence in 1..=RECORD_COUNT {
        let output = store.read_range(ReplicaId(2), get_record_range(sequence)).unwrap();
        assert!(output.data == create_payload(sequence, RECORD_BYTES as usize), "sequence {sequence}");
    }
    assert_eq!(store.find_damaged_ranges(true).unwrap(), crate::DamagedRanges::default());
}

fn has_copies(disk: &SimulatedDisk) -> bool {
    !disk.lock_state().image.list_files("segment-1").is_empty()
}

#[test]
fn successive_deletions_release_their_space_without_a_copy() {
    let disk = Arc::<SimulatedDisk>::default();
    disk.lock_state().supports_holes = true;
    let store = open_store(&disk);
    write_replicas(&store);
    for replica in 0..2 {
        // The head keeps its part.
        assert!(delete_and_reclaim(&store, replica) as u64 > RECORD_COUNT * RECORD_BYTES * 3 / 4);
    }
    assert!(!has_copies(&disk));
    check_last_replica(&store);
    drop(store);
    let store = open_store(&disk);
    check_last_replica(&store);

    // A file with holes would take more space once it is overwritten.
    delete_and_reclaim(&store, 2);
    assert!(disk.lock_state().image.list_files("segment").len() <= 2);
}

#[test]
fn short_holes_of_a_rotational_disk_and_a_file_system_without_holes_are_left_to_compaction() {
    for is_rotational in [false, true] {
        let disk = Arc::<SimulatedDisk>::default();
        disk.lock_state().supports_holes = is_rotational;
        disk.lock_state().is_rotational = is_rotational;
        let store = open_store(&disk);
        write_replicas(&store);
        assert!(delete_and_reclaim(&store, 0) > 0);
        assert!(has_copies(&disk) && disk.lock_state().hole_count == 0);
        check_last_replica(&store);
    }
}

#[test]
fn data_that_only_an_unlogged_commit_has_replaced_survives_a_crash_after_any_event() {
    let disk = Arc::<SimulatedDisk>::default();
    disk.lock_state().supports_holes = true;
    let store = open_store(&disk);
    write_replicas(&store);
    apply_change(&store, ReplicaId(0), Change::Delete).unwrap();
    let (range, sequence) = (get_record_range(1), RECORD_COUNT + 1);
    let mutation =
        Mutation::Write { offset: range.start, data: create_payload(sequence, RECORD_BYTES as usize).into() };
    apply_change(&store, ReplicaId(2), create_append(sequence, mutation)).unwrap();
    store.engine.write_checkpoint().unwrap();
    store.commit_entries(ReplicaId(2), Sequence(sequence));
    store.engine.apply_pending_commits().unwrap();

    let mut image = disk.lock_state().image.clone();
    disk.lock_state().events = Some(Vec::new());
    assert!(store.engine.punch_segments(&mut HoleSearch::default(), [0].into_iter()).unwrap());
    let events = disk.lock_state().events.take().unwrap();
    for event in events {
        image.apply_event(&event);
        let data =
            open_store(&SimulatedDisk::from_image(image.clone())).read_range(ReplicaId(2), range.clone());
        assert!(
            [1, sequence]
                .map(|seed| create_payload(seed, RECORD_BYTES as usize))
                .contains(&data.unwrap().data)
        );
    }
}

#[test]
fn holes_are_punched_before_writes_wait_for_space() {
    let disk = Arc::<SimulatedDisk>::default();
    disk.lock_state().supports_holes = true;
    let store = open_store(&disk);
    write_replicas(&store);
    apply_change(&store, ReplicaId(0), Change::Delete).unwrap();
    store.engine.write_checkpoint().unwrap();
    store.engine.reclaim_space(false).unwrap();
    assert_eq!(disk.lock_state().hole_count, 0);

    let mut space = store.engine.space.lock();
    space.log_bytes += space.get_unreserved_bytes() - (1 << 20);
    space.set_unwritten_bytes(u64::MAX, 8 << 20);
    assert!(!space.is_low());
    drop(space);
    store.engine.reclaim_space(false).unwrap();
    assert!(disk.lock_state().hole_count > 0 && !has_copies(&disk));
    check_last_replica(&store);
}

#[test]
fn a_segment_with_scattered_garbage_is_scanned_again_only_once_that_has_grown() {
    let disk = Arc::<SimulatedDisk>::default();
    disk.lock_state().supports_holes = true;
    // One record is too short for a hole, and two are not.
    let mut engine = Engine::recover_state(disk.open_directory(), &OPTIONS).unwrap();
    engine.limits.min_hole_bytes = RECORD_BYTES * 3 / 2;
    let (store, mut search) = (DiskStore::start_log(engine).unwrap(), HoleSearch::default());
    write_replicas(&store);
    let delete_replica = |replica| {
        apply_change(&store, ReplicaId(replica), Change::Delete).unwrap();
        store.engine.write_checkpoint().unwrap();
    };
    delete_replica(0);
    for expected_scan_count in [6, 7] {
        assert!(!store.engine.punch_segments(&mut search, 0..6).unwrap());
        assert_eq!(search.scan_count, expected_scan_count);
    }
    delete_replica(1);
    assert!(store.engine.punch_segments(&mut search, 0..6).unwrap());
    assert_eq!(search.scan_count, 13);
    check_last_replica(&store);
}
