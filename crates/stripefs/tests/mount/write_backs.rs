//! When stores through mappings are written back, and their order against later changes.

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use rustix::fs::{FallocateFlags, fallocate};
use stripefs_local::{ClusterOptions, ServerOptions};

use crate::mappings::*;
use crate::support::*;
use crate::system_calls::*;
use crate::workers::{KILL, MOUNT, inject_fault, run_with_cluster};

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

#[test]
fn extending_truncates_keep_remote_writes_to_a_dirty_last_page() {
    const STEP_SIZE: usize = 16;
    let directory = SharedDirectory::create();
    let [file, remote] = directory.open_on_both_mounts("file");
    file.write_all_at(&[1; STEP_SIZE], 0).unwrap();
    let (mapping, offsets) = (Mapping::new(&file, PAGE_SIZE), Mutex::new(BTreeSet::new()));
    let store_counter = || {
        mapping.store_byte(0, mapping.load_byte(0).wrapping_add(1));
        std::thread::sleep(Duration::from_micros(200));
    };
    let write_last_byte = || {
        let offset = remote.metadata().unwrap().len() - 1;
        if offsets.lock().unwrap().insert(offset as usize) {
            remote.write_all_at(&[2], offset).unwrap();
        }
    };
    let extend_file =
        || (STEP_SIZE..PAGE_SIZE).step_by(STEP_SIZE).for_each(|size| file.set_len(size as u64).unwrap());
    run_beside(store_counter, || run_beside(write_last_byte, extend_file));
    mapping.sync_pages();
    let content = read_content(&remote);
    assert_eq!(offsets.into_inner().unwrap().into_iter().find(|offset| content[*offset] != 2), None);
}

#[test]
fn store_of_zero_after_an_extending_truncate_replaces_a_remote_write() {
    let directory = SharedDirectory::create();
    let [file, remote] = directory.open_on_both_mounts("file");
    remote.write_all_at(&[1], 0).unwrap();
    let mapping = Mapping::new(&file, PAGE_SIZE);
    file.set_len(3).unwrap();
    remote.write_all_at(&[2, 2], 1).unwrap();
    mapping.store_byte(1, 0);
    mapping.sync_pages();
    assert_eq!(read_content(&remote), [1, 0, 2]);
}

/// With a timeout for each group of running write-backs, these would take over 160 s.
#[test]
fn queued_write_backs_of_a_soft_mount_share_a_timeout() {
    const LENGTH: usize = 16 * MIB;
    run_with_cluster("soft", |cluster| {
        let [file, _] = create_file(cluster, LENGTH);
        let mapping = Mapping::new(&file, LENGTH);
        (0..LENGTH).step_by(2 * PAGE_SIZE).for_each(|offset| mapping.store_byte(offset, 2));
        let _pause = pause_storage_servers(cluster);
        let sync = std::thread::spawn(move || file.sync_all());
        wait_until("the sync has failed", || sync.is_finished());
        // The kernel reports `EIO` for any failed write-back that was not deferred.
        assert!(matches!(get_errno(sync.join().unwrap()), libc::EIO | libc::EAGAIN));
    });
}

#[test]
fn copy_file_range_keeps_the_first_store_to_other_bytes_of_its_pages() {
    let directory = SharedDirectory::create();
    let [source, _] = directory.open_on_both_mounts("source");
    source.write_all_at(&[9; 100], 0).unwrap();
    for index in 0..60 {
        let path = directory.get_path(0, &index.to_string());
        let destination = open_with_flags(&path, libc::O_CREAT | [libc::O_RDWR, libc::O_WRONLY][index % 2]);
        destination.write_all_at(&[0; PAGE_SIZE], 0).unwrap();
        let copy_bytes = || {
            let result =
                rustix::fs::copy_file_range(&source, Some(&mut 0), &destination, Some(&mut 500), 100);
            assert_eq!(result, Ok(100));
        };
        run_beside(copy_bytes, || Mapping::new(&open_file(&path), PAGE_SIZE).store_byte(0, 1));
        assert_eq!(std::fs::read(&path).unwrap()[0], 1, "file {index} has lost its store");
    }
}

/// The call holds the inode lock, and the kernel accepts no attributes meanwhile.
#[test]
fn long_copy_file_range_returns_a_short_count() {
    const LENGTH: usize = 100 * MIB;
    let server = ServerOptions { bandwidth_limit: Some("16".parse().unwrap()), ..ServerOptions::default() };
    let cluster = TestCluster::create(&ClusterOptions { server, ..ClusterOptions::default() });
    cluster.start().unwrap();
    let [source, destination] = ["source", "destination"].map(|name| cluster.open_file(0, name));
    source.set_len(LENGTH as u64).unwrap();
    let length = rustix::fs::copy_file_range(&source, None, &destination, None, LENGTH).unwrap();
    assert!((1..LENGTH).contains(&length), "length={length}");
}

/// Stores `value` through a mapping, releases its handle in a storage outage, and syncs through a new handle.
fn sync_after_store_in_outage(cluster: &TestCluster, value: u8) -> std::io::Result<()> {
    let [file, remote] = create_file(cluster, PAGE_SIZE);
    // The lease moves to the storage servers.
    remote.write_all_at(&[1], 0).unwrap();
    let mapping = Mapping::new(&file, PAGE_SIZE);
    drop(file);
    let reader = open_with_flags(&cluster.get_path(0, "file"), libc::O_RDONLY);
    mapping.store_byte(0, value);
    let pause = pause_storage_servers(cluster);
    wait_until("the page is dropped", || mapping.count_cached_pages() == 0);
    // A `close` waits until the deferred page has failed.
    drop((mapping, reader, pause));
    inject_fault(cluster, KILL);
    wait_until("the file is readable", || std::fs::read(cluster.get_path(0, "file")).is_ok());
    let file = open_with_flags(&cluster.get_path(0, "file"), libc::O_WRONLY);
    let result = file.sync_all();
    file.sync_all().unwrap();
    result
}

#[test]
fn failure_of_a_deferred_page_is_reported_after_its_handle_is_released() {
    run_with_cluster("soft", |cluster| {
        // The kernel or a recall can write the page back before the outage. Only then may the sync succeed.
        let failure = (2..6).find_map(|value| {
            let result = sync_after_store_in_outage(cluster, value);
            if result.is_ok() {
                let content = std::fs::read(cluster.get_path(1, "file")).unwrap();
                assert_eq!(content[0], value, "the store is lost without an error");
            }
            result.err()
        });
        assert_eq!(failure.expect("no page was deferred").raw_os_error(), Some(libc::EIO));
    });
}

#[test]
fn store_of_zero_after_an_extending_truncate_replaces_an_earlier_store() {
    let directory = SharedDirectory::create();
    std::fs::write(directory.get_path(0, "file"), [1]).unwrap();
    let file = open_file(&directory.get_path(0, "file"));
    let mapping = Mapping::new(&file, PAGE_SIZE);
    // A later request of the same thread would show that the truncate has returned.
    run_in_parallel(1, |_| file.set_len(2).unwrap());
    for value in [2, 0] {
        mapping.store_byte(1, value);
        drop(file.try_clone().unwrap());
    }
    assert_eq!(std::fs::read(directory.get_path(1, "file")).unwrap(), [1, 0]);
}
