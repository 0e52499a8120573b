//! When stores through mappings are written back, and their order against later changes.

use std::os::unix::fs::FileExt;
use std::time::{Duration, SystemTime};

use rustix::fs::{FallocateFlags, fallocate};

use crate::mappings::*;
use crate::support::*;
use crate::system_calls::*;
use crate::workers::{MOUNT, run_with_cluster};

#[test]
fn munmap_returns_after_its_pages_are_stored() {
    const LENGTH: usize = 8 * MIB;
    run_with_cluster("defaults", |cluster| {
        let [file, remote] = create_file(cluster, LENGTH);
        let (mapping, offsets) = (Mapping::new(&file, LENGTH), (0..LENGTH).step_by(2 * PAGE_SIZE));
        offsets.clone().for_each(|offset| mapping.store_byte(offset, 2));
        // Each `mmap` makes the kernel write back and drop the pages one by one.
        drop((Mapping::new(&file, PAGE_SIZE), mapping));
        for offset in offsets.rev() {
            let mut stored = [0];
            remote.read_exact_at(&mut stored, offset as u64).unwrap();
            assert_eq!(stored, [2], "offset={offset}");
        }
    });
}

#[test]
fn invalidation_writes_back_many_pages_in_each_request() {
    const LENGTH: usize = 24 * MIB;
    run_with_cluster("defaults", |cluster| {
        let [file, remote] = create_file(cluster, LENGTH);
        let mapping = Mapping::new(&file, LENGTH);
        store_to_each_page(&mapping, LENGTH, 2);
        // The worker reads each request with one call.
        let count_read_calls = || {
            let path = format!("/proc/{}/io", cluster.get_worker_id(MOUNT).unwrap());
            let text = std::fs::read_to_string(path).unwrap();
            text.lines().find_map(|line| line.strip_prefix("syscr: ")).unwrap().parse::<usize>().unwrap()
        };
        let initial_count = count_read_calls();
        let _second_mapping = Mapping::new(&file, PAGE_SIZE);
        let call_count = count_read_calls() - initial_count;
        assert!(call_count < LENGTH / PAGE_SIZE / 2, "the worker has made {call_count} read calls");
        assert_each_page_has(&remote, 2);
    });
}

#[test]
fn older_stores_keep_a_modification_time_that_was_set() {
    run_with_cluster("defaults", |cluster| {
        let [file, remote] = create_file(cluster, 2 * MIB);
        let expected = SystemTime::UNIX_EPOCH + Duration::from_secs(1000);
        for (value, keeps_mapping) in [(2, false), (3, true)] {
            let mapping = Mapping::new(&file, 2 * MIB);
            (0..2 * MIB).step_by(2 * PAGE_SIZE).for_each(|offset| mapping.store_byte(offset, value));
            let _mapping = keeps_mapping.then_some(mapping);
            file.set_modified(expected).unwrap();
            file.sync_all().unwrap();
            assert_eq!(
                remote.metadata().unwrap().modified().unwrap(),
                expected,
                "keeps_mapping={keeps_mapping}"
            );
        }
    });
}

/// The default layout has no object at that offset until the remote change.
#[test]
fn remote_changes_of_an_unwritten_component_replace_older_stores() {
    const LENGTH: usize = 2048 * MIB;
    const OFFSET: usize = LENGTH - PAGE_SIZE;
    let directory = SharedDirectory::create();
    // A holder's periodic subscription can reach the new object first, so each case runs several times.
    for index in 0..12 {
        let (has_objects, expected) = (index % 2 == 0, index / 2 % 2);
        let [file, remote] = directory.open_on_both_mounts(&index.to_string());
        file.set_len(LENGTH as u64).unwrap();
        if has_objects {
            remote.write_all_at(&[1], 0).unwrap();
        }
        let mapping = Mapping::new(&file, LENGTH);
        mapping.store_byte(OFFSET, 2);
        if expected == 0 {
            let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fallocate(&remote, mode, OFFSET as u64, 1).unwrap();
        } else {
            remote.write_all_at(&[expected], OFFSET as u64).unwrap();
        }
        let (mapped_byte, mut stored) = (mapping.load_byte(OFFSET), [9]);
        mapping.sync_pages();
        remote.read_exact_at(&mut stored, OFFSET as u64).unwrap();
        assert_eq!([mapped_byte, stored[0]], [expected; 2], "has_objects={has_objects}");
    }
}
