//! Which segments bypass the page cache.

use super::*;
use crate::disk::files::SystemDirectory;

#[test]
fn segments_bypass_the_page_cache_only_while_flushes_are_large() {
    let disk = Arc::<SimulatedDisk>::default();
    let store = open_without_maintenance(&disk).unwrap();
    create_replica(&store, REPLICA);
    let mut sequence = 0;
    let mut count_direct_files = |length: u64| {
        let old_count = disk.lock_state().direct_file_count;
        for _ in 0..64 {
            sequence += 1;
            write_range(&store, REPLICA, sequence, 0..length);
            let output = store.read_range(REPLICA, 0..length).unwrap();
            assert_eq!(output.data, create_payload(sequence, length as usize));
        }
        disk.lock_state().direct_file_count - old_count
    };
    assert_eq!(count_direct_files(100), 0);
    assert!(count_direct_files(2 * SATURATED_FLUSH_BYTES) >= 16);
    assert!(count_direct_files(100) <= 2);
    assert_eq!(count_direct_files(100), 0);
}

#[test]
fn large_writes_bypass_the_page_cache_only_if_they_share_flushes() {
    const RECORD_BYTES: u64 = 128 << 10;
    for (concurrency, expects_direct_files) in [(1, false), (8, true)] {
        let disk = Arc::<SimulatedDisk>::default();
        let options = DiskOptions { capacity_bytes: Some(512 << 20), write_cache_bytes: None };
        let store =
            DiskStore::start_log(Engine::recover_state(disk.open_directory(), &options).unwrap()).unwrap();
        create_replica(&store, REPLICA);
        for sequences in Vec::from_iter(1..=64).chunks(concurrency) {
            let gate = disk.flush_gate.write();
            let submit_write = |&sequence| {
                let (data, (completion, receiver)) =
                    (create_payload(sequence, RECORD_BYTES as usize), create_completion());
                let mutation = Mutation::Write { offset: sequence * RECORD_BYTES, data: data.into() };
                store.submit_change(REPLICA, create_append(sequence, mutation), completion);
                receiver
            };
            let receivers: Vec<_> = sequences.iter().map(submit_write).collect();
            drop(gate);
            receivers.iter().for_each(|receiver| receiver.recv().unwrap().unwrap());
        }
        assert_eq!(disk.lock_state().direct_file_count > 0, expects_direct_files);
    }
}

#[test]
fn a_small_target_or_a_configured_cache_gets_no_direct_writes() {
    let allows_direct_writes = |options| {
        let directory = Arc::<SimulatedDisk>::default().open_directory();
        Engine::recover_state(directory, &options).unwrap().limits.saturated_flush_bytes.is_some()
    };
    assert!(allows_direct_writes(DiskOptions::default()));
    assert!(!allows_direct_writes(SMALL_CAPACITY));
    assert!(!allows_direct_writes(DiskOptions { write_cache_bytes: Some(1 << 30), capacity_bytes: None }));
}

/// The kernel checks the alignment, unless the temporary directory has no direct I/O.
#[test]
fn unaligned_writes_that_span_several_huge_pages_survive_a_restart() {
    const RECORD_BYTES: u64 = 2_500_001;
    let directory = tempfile::tempdir().unwrap();
    let options = DiskOptions { capacity_bytes: Some(2 << 30), write_cache_bytes: None };
    let system_directory = Arc::new(SystemDirectory::lock_path(directory.path()).unwrap());
    let mut engine = Engine::recover_state(system_directory, &options).unwrap();
    engine.limits.saturated_flush_bytes = Some(0);
    let store = DiskStore::start_log(engine).unwrap();
    create_replica(&store, REPLICA);
    for sequence in 1..=12 {
        let data = create_payload(sequence, RECORD_BYTES as usize);
        let change =
            create_append(sequence, Mutation::Write { offset: sequence * RECORD_BYTES, data: data.into() });
        store.submit_change(REPLICA, change, Box::new(Result::unwrap));
    }
    apply_change(&store, REPLICA, Change::Apply(Record::Commit(Sequence(12)))).unwrap();
    drop(store);

    let store = DiskStore::open(directory.path(), options).unwrap();
    for sequence in 1..=12 {
        let output = store.read_range(REPLICA, sequence * RECORD_BYTES..(sequence + 1) * RECORD_BYTES);
        assert!(output.unwrap().data == create_payload(sequence, RECORD_BYTES as usize), "{sequence}");
    }
}
