//! Sectors and files whose reads fail.

use rustix::io::Errno;
use stripefs_protocol::VersionSet;
use stripefs_protocol::history::Extent;
use stripefs_protocol::metadata::DiskHealth;

use super::corruption::{RECORD_BYTES, create_store, find_record};
use super::*;
use crate::{DamagedRanges, ReadSource};

/// Returns the corrupt ranges of the first record, which has `length` bytes, and verifies all its other bytes.
fn list_corrupt_ranges(store: &DiskStore, length: u64) -> Vec<Range<u64>> {
    let (expected, mut ranges, mut start) = (create_payload(1, length as usize).data, Vec::new(), 0);
    while start < length {
        let corrupt = match store.read_range(REPLICA, start..length) {
            Err(StoreError::Corrupt { range, sequence: Sequence(1) }) => range,
            result => result.map(|_| length..length).unwrap(),
        };
        let intact = store.read_range(REPLICA, start..corrupt.start).unwrap().data.data;
        assert_eq!(intact, expected[start as usize..corrupt.start as usize]);
        start = corrupt.end;
        ranges.extend(Some(corrupt).filter(|range| !range.is_empty()));
    }
    ranges
}

#[test]
fn an_unreadable_sector_costs_the_blocks_in_its_page_and_two_failing_reads() {
    // The larger record is read directly.
    for length in [RECORD_BYTES, 1 << 20] {
        let (disk, store) = create_store(0);
        write_range(&store, REPLICA, 1, 0..length);
        let (name, offset) = find_record(&disk, 1);
        let page = (offset + 1).next_multiple_of(4096);
        disk.lock_state().unreadable_range = Some((name, page + 512..page + 1024));
        for _ in 0..3 {
            assert_eq!(list_corrupt_ranges(&store, length), vec![0..8192; 1]);
        }
        assert_eq!(disk.lock_state().failed_read_count, 2);
    }
}

#[test]
fn an_unreadable_sector_of_checksums_costs_two_failing_reads() {
    let (disk, store) = create_store(0);
    write_range(&store, REPLICA, 1, 0..1 << 20);
    let (name, offset) = find_record(&disk, 1);
    disk.lock_state().unreadable_range = Some((name, offset - 1024..offset - 512));
    for block in 0..256 {
        let result = store.read_range(REPLICA, block * 4096..1 << 20);
        assert!(matches!(result, Err(StoreError::Corrupt { .. })));
    }
    assert_eq!(disk.lock_state().failed_read_count, 2);
}

#[test]
fn an_unreadable_sector_in_the_last_batch_does_not_keep_the_target_from_opening() {
    let (disk, _store) = create_store(1);
    let (disk, (name, offset)) = (disk.copy_disk(), find_record(&disk, 1));
    let page = (offset + 1).next_multiple_of(4096);
    disk.lock_state().unreadable_range = Some((name, page..page + 512));
    let store = open_without_maintenance(&disk).unwrap();
    store.commit_entries(REPLICA, Sequence(1));
    assert_eq!(list_corrupt_ranges(&store, RECORD_BYTES), vec![0..8192; 1]);
}

#[test]
fn an_unreadable_sector_past_the_end_of_the_log_or_in_the_watermark_does_not_keep_the_target_from_opening() {
    let (disk, _store) = create_store(1);
    let (segment, _) = find_record(&disk, 1);
    let end = disk.open_directory().create_file(&segment).unwrap().get_length().unwrap() as usize;
    for (name, offset) in [(segment.as_str(), end), ("watermark", 0)] {
        let disk = disk.copy_disk();
        disk.open_directory().create_file(&segment).unwrap().set_length(end as u64 + 8192).unwrap();
        disk.lock_state().unreadable_range = Some((name.into(), offset..offset + 512));
        let store = open_without_maintenance(&disk).unwrap_or_else(|error| panic!("{name}: {error}"));
        store.commit_entries(REPLICA, Sequence(1));
        assert_eq!(list_corrupt_ranges(&store, RECORD_BYTES), [], "{name}");
    }
}

#[test]
fn an_unreadable_header_of_a_flushed_batch_keeps_the_target_from_opening() {
    let (disk, _store) = create_store(1);
    let (disk, (name, offset)) = (disk.copy_disk(), find_record(&disk, 1));
    let header = offset - offset % 4096;
    disk.lock_state().unreadable_range = Some((name, header..header + 512));
    assert!(matches!(open_without_maintenance(&disk), Err(OpenError::Corrupt(_))));
}

#[test]
fn a_write_back_error_of_the_last_process_does_not_keep_the_target_from_opening() {
    let (disk, _store) = create_store(1);
    let disk = disk.copy_disk();
    disk.lock_state().has_write_back_error = true;
    let store = open_without_maintenance(&disk).unwrap();
    store.commit_entries(REPLICA, Sequence(1));
    assert_eq!(list_corrupt_ranges(&store, RECORD_BYTES), []);
}

#[test]
fn a_verification_finds_an_unreadable_sector_whose_page_is_cached() {
    // The sector has data, or checksums that are read separately.
    let cases = [(0, 20_000), ((2 << 20) - 40_000, -1)];
    for ((start, distance), costs) in
        cases.into_iter().flat_map(|case| [(case, DiskCosts::default()), (case, HARD_DISK_COSTS)])
    {
        let (disk, store) = create_store(0);
        write_range(&store, REPLICA, 1, 0..2 << 20);
        let (name, offset) = find_record(&disk, 1);
        *store.engine.disk_costs.lock() = costs;
        let sector = offset.strict_add_signed(distance);
        let mut state = disk.lock_state();
        (state.unreadable_range, state.caches_unreadable_range) = (Some((name, sector..sector + 1)), true);
        drop(state);
        let versions = VersionSet::from_prefix(Sequence(1));
        let read =
            |source| store.read_extents_from(source, REPLICA, &versions, start..start + 40_000, u64::MAX);
        assert!(read(ReadSource::Cache).is_ok());
        assert!(matches!(read(ReadSource::Device), Err(StoreError::Corrupt { .. })), "start={start}");
    }
}

#[test]
fn the_verification_of_a_hard_disk_reads_ahead_and_accepts_later_writes() {
    let (disk, store) = create_store(0);
    write_range(&store, REPLICA, 1, 0..100);
    // The next batches overwrite these zeros, as in a recycled segment.
    disk.open_directory().create_file(&find_record(&disk, 1).0).unwrap().set_length(1 << 20).unwrap();
    (2..=4).for_each(|sequence| write_range(&store, REPLICA, sequence, sequence * 100..sequence * 100 + 100));
    let count_extents = || {
        *store.engine.disk_costs.lock() = HARD_DISK_COSTS;
        let versions = VersionSet::from_prefix(Sequence(9));
        let result = store.read_extents_from(ReadSource::Device, REPLICA, &versions, 0..1000, u64::MAX);
        *store.engine.disk_costs.lock() = DiskCosts::default();
        result.unwrap().0.len()
    };
    let read_count = disk.lock_state().direct_read_count;
    assert_eq!(count_extents(), 4);
    assert!(disk.lock_state().direct_read_count - read_count < 4);
    write_range(&store, REPLICA, 5, 500..600);
    assert_eq!(count_extents(), 5);
}

/// Returns a store whose first record is in a sealed segment that gives `error`.
fn create_store_with_broken_file(error: Errno) -> (Arc<SimulatedDisk>, DiskStore) {
    let (disk, store) = create_store(1);
    drop(store);
    let store = open_without_maintenance(&disk).unwrap();
    let (name, _) = find_record(&disk, 1);
    disk.lock_state().broken_file = Some((name, error));
    (disk, store)
}

#[test]
fn every_lasting_error_of_a_file_is_damage_that_can_be_repaired() {
    for error in [Errno::UCLEAN, Errno::IO, Errno::ACCESS, Errno::NXIO, Errno::STALE, Errno::REMOTEIO] {
        let (_disk, store) = create_store_with_broken_file(error);
        let expected = DamagedRanges([(REPLICA, 0..RECORD_BYTES)].into());
        assert_eq!(store.find_damaged_ranges(false).unwrap(), DamagedRanges::default());
        assert_eq!(store.find_damaged_ranges(true).unwrap(), expected);
        assert!(matches!(store.read_range(REPLICA, 0..100), Err(StoreError::Corrupt { .. })));
        assert_eq!(store.find_damaged_ranges(false).unwrap(), expected, "one read reports the whole file");

        let data = Some(create_payload(1, RECORD_BYTES as usize).into());
        let extents = vec![Extent { sequence: Sequence(1), is_fill: false, range: 0..RECORD_BYTES, data }];
        let import = Record::Import { extents, versions: VersionSet::default() };
        apply_change(&store, REPLICA, Change::Apply(import)).unwrap();
        reclaim_all_space(&store);
        assert_eq!(list_corrupt_ranges(&store, RECORD_BYTES), []);
        assert_eq!(store.find_damaged_ranges(true).unwrap(), DamagedRanges::default());
        assert_eq!(store.get_health(), DiskHealth::Healthy);
    }
}

#[test]
fn the_log_leaves_a_head_segment_that_does_not_open() {
    let (disk, store) = create_store(1);
    let (name, _) = find_record(&disk, 1);
    disk.lock_state().broken_file = Some((name, Errno::UCLEAN));
    assert!(matches!(store.read_range(REPLICA, 0..100), Err(StoreError::Corrupt { .. })));
    write_range(&store, REPLICA, 2, 0..100);
    assert_eq!(store.read_range(REPLICA, 0..100).unwrap().data, create_payload(2, 100));
}

#[test]
fn a_transient_error_is_not_damage() {
    let (disk, store) = create_store_with_broken_file(Errno::MFILE);
    assert!(matches!(store.read_range(REPLICA, 0..100), Err(StoreError::Failed(_))));
    assert_eq!(store.find_damaged_ranges(true).unwrap(), DamagedRanges::default());
    disk.lock_state().broken_file = None;
    assert_eq!(list_corrupt_ranges(&store, RECORD_BYTES), []);
}

#[test]
fn compaction_keeps_a_file_that_does_not_open_and_reports_corrupt_blocks() {
    let (disk, store) = create_store_with_broken_file(Errno::UCLEAN);
    apply_change(&store, REPLICA, create_append(2, Mutation::Punch { range: 100..u64::MAX })).unwrap();
    store.commit_entries(REPLICA, Sequence(2));
    reclaim_all_space(&store);
    disk.lock_state().broken_file = None;
    assert_eq!(list_corrupt_ranges(&store, 100), []);

    store.find_damaged_ranges(false).unwrap();
    let (name, offset) = find_record(&disk, 1);
    disk.lock_state().image.flip_bit(&name, offset);
    reclaim_all_space(&store);
    assert_eq!(store.find_damaged_ranges(false).unwrap(), DamagedRanges([(REPLICA, 0..100)].into()));
}

#[test]
fn compaction_keeps_a_segment_whose_reads_fail() {
    for is_whole_disk in [false, true] {
        let (disk, store) = create_store(1);
        apply_change(&store, REPLICA, create_append(2, Mutation::Punch { range: 100..u64::MAX })).unwrap();
        store.commit_entries(REPLICA, Sequence(2));
        let (name, offset) = find_record(&disk, 1);
        store.engine.apply_pending_commits().unwrap();
        store.engine.write_checkpoint().unwrap();
        disk.lock_state().unreadable_range = Some((name, offset..offset + 1));
        disk.lock_state().fails_reads = is_whole_disk;
        reclaim_all_space(&store);

        disk.lock_state().unreadable_range = None;
        disk.lock_state().fails_reads = false;
        drop(store);
        assert_eq!(list_corrupt_ranges(&open_without_maintenance(&disk).unwrap(), 100), []);
    }
}

#[test]
fn a_disk_that_fails_all_reads_is_offline_until_it_reads_again() {
    let (disk, mut store) = create_store(1);
    reclaim_all_space(&store);
    disk.lock_state().fails_reads = true;
    let result = store.read_range(REPLICA, 0..100);
    assert!(matches!(result, Err(StoreError::Failed(_))), "{result:?}");
    assert_ne!(store.get_health(), DiskHealth::Healthy);

    disk.lock_state().fails_reads = false;
    store.start_maintenance().unwrap();
    wait_until("the target is healthy", || store.get_health() == DiskHealth::Healthy);
    assert_eq!(list_corrupt_ranges(&store, RECORD_BYTES), []);
    assert_eq!(store.find_damaged_ranges(true).unwrap(), DamagedRanges::default());
}

#[test]
fn the_check_of_all_files_finds_a_truncated_segment() {
    let (disk, store) = create_store(2);
    reclaim_all_space(&store);
    let (name, offset) = find_record(&disk, 2);
    let file = disk.open_directory().open_file(&name).unwrap().unwrap();
    assert_eq!(store.find_damaged_ranges(true).unwrap(), DamagedRanges::default());
    for (length, start) in [(offset as u64 + 100, RECORD_BYTES), (0, 0)] {
        file.set_length(length).unwrap();
        let expected = DamagedRanges([(REPLICA, start..2 * RECORD_BYTES)].into());
        assert_eq!(store.find_damaged_ranges(true).unwrap(), expected);
    }
}

#[test]
fn a_start_does_not_take_an_unreadable_batch_for_a_torn_one() {
    let (disk, _store) = create_store(1);
    let (disk, (name, offset)) = (disk.copy_disk(), find_record(&disk, 1));
    disk.open_directory().remove_file(crate::disk::log::batch::WATERMARK_NAME).unwrap();
    let page = (offset + 1).next_multiple_of(4096);
    disk.lock_state().unreadable_range = Some((name, page..page + 512));
    drop(open_without_maintenance(&disk).unwrap());

    disk.lock_state().unreadable_range = None;
    let store = open_without_maintenance(&disk).unwrap();
    store.commit_entries(REPLICA, Sequence(1));
    assert_eq!(store.read_range(REPLICA, 0..RECORD_BYTES).unwrap().size, RECORD_BYTES);
    assert_eq!(list_corrupt_ranges(&store, RECORD_BYTES), []);
}

#[test]
fn the_index_and_the_watermark_wait_for_a_disk_that_fails_all_reads() {
    for is_write in [false, true] {
        let (disk, store) = create_store(1);
        reclaim_all_space(&store);
        drop(store);
        let store = open_without_maintenance(&disk).unwrap();
        let index = store.engine.directory.open_file("index").unwrap().unwrap();
        if is_write {
            store.get_replica_info(REPLICA).unwrap();
            disk.lock_state().is_uncached = true;
        }
        disk.lock_state().fails_reads = true;
        thread::scope(|scope| {
            let call = scope.spawn(|| match is_write {
                true => write_range(&store, REPLICA, 2, RECORD_BYTES..2 * RECORD_BYTES),
                false => drop(index.read_bytes(0, 1).unwrap()),
            });
            wait_until("the call stalls or ends", || {
                store.get_health() != DiskHealth::Healthy || call.is_finished()
            });
            disk.lock_state().fails_reads = false;
        });
        assert_eq!(list_corrupt_ranges(&store, RECORD_BYTES), []);
    }
}
