use std::process::{Command, Stdio};
use std::time::Duration;

use serde::Deserialize;

use super::*;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Value {
    key: usize,
    data: Vec<u8>,
}

impl Persistent for Value {
    const KIND: RecordKind = RecordKind::PageCopy;
}

/// Both the length and every byte follow from `version`.
fn create_value(key: usize, version: u8) -> Value {
    Value { key, data: vec![version; 1 + 3 * usize::from(version)] }
}

fn recover_store(memory: impl AsFd) -> Store {
    Store::recover(SharedMemory::open(memory.as_fd().try_clone_to_owned().unwrap()).unwrap()).unwrap()
}

fn open_store(memory: impl AsFd) -> Store {
    let store = recover_store(memory);
    store.finish_recovery();
    store
}

/// Returns the values in order of their keys, like a process that fails during its recovery.
fn read_values(memory: &SharedMemory) -> Vec<Value> {
    let records = recover_store(memory).take_records::<Value>().unwrap();
    let mut values: Vec<_> = records.into_iter().map(|(_, value)| value).collect();
    values.sort_by_key(|value| value.key);
    values
}

#[test]
fn a_successor_finds_the_latest_value_of_each_record_that_was_not_dropped() {
    let memory = SharedMemory::create().unwrap();
    let store = open_store(&memory);
    let mut records: Vec<_> = (0..3).map(|key| store.insert(&create_value(key, 0))).collect();
    records[2].update(&create_value(2, 200));
    assert_eq!(records[2].read(), create_value(2, 200));
    records.remove(1);
    std::mem::forget(records);
    assert_eq!(read_values(&memory), [create_value(0, 0), create_value(2, 200)]);
}

#[test]
fn deleting_records_returns_their_memory() {
    let memory = SharedMemory::create().unwrap();
    let store = open_store(&memory);
    let get_allocated_size = || rustix::fs::fstat(&memory).unwrap().st_blocks as usize * 512;
    for _ in 0..2 {
        let records: Vec<_> =
            (0..10_000).map(|key| store.insert(&Value { key, data: vec![1; 4096] })).collect();
        assert!((10_000 * 4096..10_000 * 4800).contains(&get_allocated_size()));
        drop(records);
        assert!(get_allocated_size() <= 4 << 20);
    }
    assert_eq!(rustix::fs::fstat(&memory).unwrap().st_size as usize, 4 * SEGMENT_SIZE);
}

#[test]
fn another_format_version_is_refused() {
    let memory = SharedMemory::create().unwrap();
    for other_version in [1, 2, FORMAT_VERSION + 1] {
        memory.get_header().format_version.store(other_version, Ordering::SeqCst);
        let result = SharedMemory::open(memory.as_fd().try_clone_to_owned().unwrap());
        assert!(matches!(result, Err(StoreError::UnknownVersion(version)) if version == other_version));
    }
}

#[test]
fn a_kill_during_updates_leaves_one_whole_value_of_each_record() {
    const CHILD_VARIABLE: &str = "STRIPEFS_TEST_UPDATES_RECORDS";
    const RECORD_COUNT: usize = 8;
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let store = open_store(io::stdin());
        let mut records = store.take_records::<Value>().unwrap();
        for version in (0..=u8::MAX).cycle() {
            records.iter_mut().for_each(|(record, value)| record.update(&create_value(value.key, version)));
            store.get_header().heartbeat_count.fetch_add(1, Ordering::SeqCst);
        }
    }
    let memory = SharedMemory::create().unwrap();
    let store = open_store(&memory);
    (0..RECORD_COUNT).for_each(|key| std::mem::forget(store.insert(&create_value(key, 0))));
    let get_heartbeat_count = || memory.get_header().heartbeat_count.load(Ordering::SeqCst);
    for _ in 0..200 {
        let initial_count = get_heartbeat_count();
        let mut child = Command::new(std::env::current_exe().unwrap())
            .arg("a_kill_during_updates")
            .env(CHILD_VARIABLE, "1")
            .stdin(memory.as_fd().try_clone_to_owned().unwrap())
            .stdout(Stdio::null())
            .spawn()
            .unwrap();
        while get_heartbeat_count() == initial_count {
            assert_eq!(child.try_wait().unwrap(), None);
            std::thread::sleep(Duration::from_micros(200));
        }
        child.kill().unwrap();
        child.wait().unwrap();
        let values = read_values(&memory);
        assert_eq!(values.len(), RECORD_COUNT);
        for (key, value) in values.iter().enumerate() {
            assert_eq!(*value, create_value(key, value.data[0]));
        }
    }
}
