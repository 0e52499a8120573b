//! What `DiskStore::open` accepts and refuses.

use std::fs;

use super::*;
use crate::disk::superblock::{FORMAT_VERSION, PREVIOUS_FORMAT_VERSION, SUPERBLOCK_NAME, encode_superblock};

#[test]
fn a_target_is_locked_while_it_is_open_and_keeps_its_identity() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("new/target");
    let store = DiskStore::open(&directory, DiskOptions::default()).unwrap();
    create_replica(&*store, REPLICA);
    let identity = store.get_identity();
    assert!(identity.durable_counter > 0);
    assert!(matches!(DiskStore::open(&directory, DiskOptions::default()), Err(OpenError::Locked)));
    drop(store);
    assert_eq!(DiskStore::open(&directory, DiskOptions::default()).unwrap().get_identity(), identity);
}

#[test]
fn a_foreign_directory_is_refused_and_left_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("index");
    fs::write(&path, "foreign").unwrap();
    let result = DiskStore::open(directory.path(), DiskOptions::default());
    assert!(matches!(result, Err(OpenError::ForeignDirectory { name }) if name == "index"));
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    assert_eq!(fs::read_to_string(&path).unwrap(), "foreign");

    fs::remove_file(path).unwrap();
    fs::create_dir(directory.path().join("lost+found")).unwrap();
    DiskStore::open(directory.path(), DiskOptions::default()).unwrap();
}

#[test]
fn an_unknown_version_or_a_corrupt_superblock_is_refused() {
    let disk = Arc::<SimulatedDisk>::default();
    drop(open_without_maintenance(&disk).unwrap());
    disk.lock_state().image.flip_bit(SUPERBLOCK_NAME, 20);
    assert!(matches!(open_without_maintenance(&disk), Err(OpenError::Corrupt(_))));
    disk.lock_state().image.flip_bit(SUPERBLOCK_NAME, 8);
    assert!(
        matches!(open_without_maintenance(&disk), Err(OpenError::UnsupportedVersion { version }) if version == PREVIOUS_FORMAT_VERSION ^ 0x10)
    );
}

#[test]
fn a_version_1_target_keeps_its_disk_id_and_gets_the_current_version_only_on_request() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || DiskStore::open(directory.path(), DiskOptions::default()).unwrap();
    let disk = open_store().get_identity().disk;
    let path = directory.path().join(SUPERBLOCK_NAME);
    fs::write(&path, encode_superblock(1, disk)).unwrap();
    assert_eq!(open_store().get_identity().disk, disk);
    assert_eq!(fs::read(&path).unwrap(), encode_superblock(PREVIOUS_FORMAT_VERSION, disk));
    assert!(!open_store().get_format_version().is_current());
    open_store().raise_format_version().unwrap();
    assert!(open_store().get_format_version().is_current());
    assert_eq!(fs::read(path).unwrap(), encode_superblock(FORMAT_VERSION, disk));
}

#[test]
fn a_missing_or_empty_index_is_refused() {
    let disk = Arc::<SimulatedDisk>::default();
    create_replica(&open_without_maintenance(&disk).unwrap(), REPLICA);
    disk.open_directory().remove_file("index").unwrap();
    assert!(open_without_maintenance(&disk).is_err());
    disk.open_directory().create_file("index").unwrap();
    assert!(open_without_maintenance(&disk).is_err());
}

#[test]
fn a_flipped_version_or_a_missing_superblock_is_corruption() {
    let (disk, store) = corruption::create_store(1);
    drop(store);
    disk.lock_state().image.flip_bit(SUPERBLOCK_NAME, 8);
    assert!(matches!(open_without_maintenance(&disk), Err(OpenError::Corrupt(_))));
    disk.open_directory().remove_file(SUPERBLOCK_NAME).unwrap();
    assert!(matches!(open_without_maintenance(&disk), Err(OpenError::Corrupt(_))));
}

#[test]
fn no_flipped_bit_in_the_header_of_the_index_causes_a_panic() {
    let (disk, store) = corruption::create_store(1);
    reclaim_all_space(&store);
    let crashed_disk = disk.copy_disk();
    drop(store);
    for (disk, bit_index) in
        (0..8 * 32).flat_map(|index| [(disk.copy_disk(), index), (crashed_disk.copy_disk(), index)])
    {
        let (file, offset) =
            (disk.open_directory().open_file("index").unwrap().unwrap(), 8192 + bit_index / 8);
        file.write_bytes(offset, &[file.read_bytes(offset, 1).unwrap()[0] ^ (1 << (bit_index % 8))]).unwrap();
        // Bit 72 selects the previous checkpoint, which after a crash looks like an interrupted commit.
        if let Ok(store) = open_without_maintenance(&disk)
            && bit_index != 72
        {
            let output = store.read_range(REPLICA, 0..100);
            assert_eq!(output.unwrap().data, create_payload(1, 100), "bit {bit_index}");
        }
    }
}

#[test]
fn the_previous_checkpoint_finds_the_batches_after_a_restart() {
    let (disk, store) = corruption::create_store(0);
    drop(store);
    let store = open_without_maintenance(&disk).unwrap();
    write_range(&store, REPLICA, 1, 0..100);
    let disk = disk.copy_disk();
    let (file, flags_offset) = (disk.open_directory().open_file("index").unwrap().unwrap(), 8192 + 9);
    file.write_bytes(flags_offset, &[file.read_bytes(flags_offset, 1).unwrap()[0] ^ 1]).unwrap();

    let store = open_without_maintenance(&disk).unwrap();
    store.commit_entries(REPLICA, Sequence(1));
    assert_eq!(store.read_range(REPLICA, 0..100).unwrap().data, create_payload(1, 100));
}
