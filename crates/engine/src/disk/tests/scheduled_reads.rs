//! Reads through the scheduler's thread. Its read-ahead must neither change a result nor report damage.

use super::corruption::{RECORD_BYTES, create_store, find_record};
use super::*;
use crate::DamagedRanges;

fn create_scheduled_store(record_count: u64) -> (Arc<SimulatedDisk>, DiskStore) {
    let (disk, store) = create_store(record_count);
    store.engine.scheduler.force_scheduling();
    (disk, store)
}

/// Returns whether the record `index` is readable. It must then have the content of the write `sequence`.
fn read_record(store: &DiskStore, index: u64, sequence: u64) -> bool {
    match store.read_range(REPLICA, index * RECORD_BYTES..(index + 1) * RECORD_BYTES) {
        Err(StoreError::Corrupt { .. }) => return false,
        result => assert!(result.unwrap().data.data == create_payload(sequence, RECORD_BYTES as usize).data),
    }
    true
}

fn list_unreadable_records(store: &DiskStore, record_count: u64) -> Vec<u64> {
    (0..record_count).filter(|index| !read_record(store, *index, index + 1)).collect()
}

#[test]
fn a_bad_sector_fails_only_its_own_record() {
    let (disk, store) = create_scheduled_store(60);
    let (name, offset) = find_record(&disk, 31);
    disk.lock_state().unreadable_range = Some((name, offset + 8192..offset + 8704));
    assert_eq!(list_unreadable_records(&store, 60), [30]);
}

#[test]
fn a_short_segment_fails_only_the_records_after_its_end() {
    let (disk, store) = create_scheduled_store(60);
    let (name, offset) = find_record(&disk, 31);
    let is_lost = |index: &u64| *index >= 30 && find_record(&disk, index + 1).0 == name;
    let expected: Vec<_> = (0..60).filter(is_lost).collect();
    store.engine.directory.open_file(&name).unwrap().unwrap().set_length(offset as u64 + 100).unwrap();
    assert_eq!(list_unreadable_records(&store, 60), expected);
}

#[test]
fn read_ahead_into_freed_and_recycled_segments_is_no_damage() {
    const RECORD_COUNT: u64 = 60;
    let (_disk, store) = create_scheduled_store(RECORD_COUNT);
    let is_writing = std::sync::atomic::AtomicBool::new(true);
    thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                while is_writing.load(std::sync::atomic::Ordering::Relaxed) {
                    assert!((0..RECORD_COUNT / 2).all(|index| read_record(&store, index, index + 1)));
                }
            });
        }
        for sequence in RECORD_COUNT + 1..5 * RECORD_COUNT {
            let index = RECORD_COUNT / 2 + sequence % (RECORD_COUNT / 2);
            write_range(&store, REPLICA, sequence, index * RECORD_BYTES..(index + 1) * RECORD_BYTES);
            assert!(read_record(&store, index, sequence));
            if sequence % 20 == 0 {
                reclaim_all_space(&store);
            }
        }
        is_writing.store(false, std::sync::atomic::Ordering::Relaxed);
    });
    assert_eq!(store.find_damaged_ranges(true).unwrap(), DamagedRanges::default());
}

#[test]
fn a_stuck_flush_delays_reads_only_until_its_turn_times_out() {
    let (_disk, store) = create_scheduled_store(1);
    let _turn = store.engine.scheduler.start_write_turn();
    assert!(read_record(&store, 0, 1));
}

#[test]
fn a_stuck_read_delays_the_log_only_until_its_turn_times_out() {
    let (disk, store) = create_scheduled_store(1);
    store.get_replica_info(REPLICA).unwrap();
    thread::scope(|scope| {
        let gate = disk.read_gate.write();
        scope.spawn(|| assert!(read_record(&store, 0, 1)));
        // Time for the load to start. If it takes longer, the assertions still hold.
        thread::sleep(Duration::from_millis(100));
        write_range(&store, REPLICA, 2, RECORD_BYTES..2 * RECORD_BYTES);
        drop(gate);
    });
}
