//! What a target can prove about its age.

use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};

use rand::SeedableRng;
use rand::rngs::StdRng;
use stripefs_protocol::backup::BackupId;
use stripefs_protocol::inventory::{MembershipSummary, ServerContent};
use stripefs_protocol::metadata::DiskLabel;

use super::*;
use crate::disk::slot_file;

#[test]
fn compaction_does_not_raise_the_counter_before_the_registration() {
    const RECORD_BYTES: u64 = 8000;
    let directory = tempfile::tempdir().unwrap();
    let open_store = || DiskStore::open_unregistered(directory.path(), SMALL_CAPACITY).unwrap();
    let store = open_store();
    create_replica(&*store, REPLICA);
    // The second pass leaves half of each earlier segment as garbage.
    for (sequence, index) in (1..).zip((0..200).chain((0..200).step_by(2))) {
        write_range(&*store, REPLICA, sequence, index * RECORD_BYTES..(index + 1) * RECORD_BYTES);
    }
    drop(store);

    let store = open_store();
    let recovered = store.get_identity();
    thread::sleep(Duration::from_secs(3));
    assert_eq!(store.get_identity(), recovered);
    store.start_reclamation();
    wait_until("compaction raises the counter", || store.get_identity() != recovered);
}

#[test]
fn the_observer_has_the_counter_before_a_change_completes() {
    let store = open_without_maintenance(&Arc::default()).unwrap();
    let observed = Arc::new(AtomicU64::new(0));
    let counter = observed.clone();
    store.set_flush_observer(move |durable_counter| counter.store(durable_counter, Ordering::SeqCst));
    create_replica(&store, REPLICA);
    assert_eq!((observed.load(Ordering::SeqCst), store.get_identity().durable_counter), (1, 1));
}

#[test]
fn the_label_survives_a_restart_and_one_corrupt_block() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || DiskStore::open(directory.path(), SMALL_CAPACITY).unwrap();
    let label = DiskLabel { incarnations: vec![u64::MAX; 32], ..DiskLabel::default() };
    let store = open_store();
    let identity = store.get_identity();
    store.write_label(label.clone()).unwrap();
    assert_eq!(store.get_identity(), identity);
    drop(store);

    let file = std::fs::File::options().write(true).open(directory.path().join("label")).unwrap();
    file.write_all_at(b"corrupt", 100).unwrap();
    assert_eq!(open_store().get_label(), label);
    file.write_all_at(b"corrupt", 4196).unwrap();
    assert_eq!(open_store().get_label(), DiskLabel::default());
}

#[test]
fn a_long_label_survives_two_torn_writes() {
    for torn_offset in [600, 4096 + 600] {
        let disk = Arc::<SimulatedDisk>::default();
        let file = slot_file::create_file(&*disk.open_directory(), "label").unwrap();
        slot_file::write_value(&*file, &vec![1_u8; 2000]).unwrap();
        file.write_bytes(torn_offset, b"torn").and_then(|()| file.flush_data()).unwrap();
        let mut image = disk.lock_state().image.clone();
        disk.lock_state().events = Some(Vec::new());
        slot_file::write_value(&*file, &vec![2_u8; 2000]).unwrap();
        for event in disk.lock_state().events.take().unwrap() {
            image.apply_event(&event);
            for seed in 0..8 {
                let crashed =
                    SimulatedDisk::from_image(image.lose_power(&mut StdRng::seed_from_u64(seed), 0.5));
                let file = crashed.open_directory().create_file("label").unwrap();
                assert!(slot_file::read_value::<Vec<u8>>(&*file).is_some(), "torn_offset={torn_offset}");
            }
        }
    }
}

#[test]
fn a_label_with_the_longest_lists_fits_in_its_block() {
    let directory = tempfile::tempdir().unwrap();
    let store = DiskStore::open(directory.path(), SMALL_CAPACITY).unwrap();
    // A label has at most 32 incarnations. The others take more bytes than its optional fields of fixed size.
    let mut label = DiskLabel { incarnations: vec![u64::MAX; 64], ..DiskLabel::default() };
    (0..100).for_each(|_| {
        label.restore_hints.ancestry.add_restore(stripefs_layout::Epoch(u64::MAX), BackupId(u64::MAX))
    });
    for server_count in [1, 500, 1500, MembershipSummary::MAX_SERVER_COUNT] {
        let mut summary = MembershipSummary {
            servers: vec![ServerContent::Lost; server_count],
            domains: vec![server_count as u16; server_count],
            rebuilt_targets: vec![u8::MAX; 4096],
            ..MembershipSummary::default()
        };
        summary.truncate_lists();
        label.restore_hints.membership = Some(summary);
        store.write_label(label.clone()).unwrap();
    }
}

#[test]
fn the_largest_scrub_marks_survive_a_restart_and_their_loss_does_not_fail_the_target() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || DiskStore::open(directory.path(), SMALL_CAPACITY).unwrap();
    let marks =
        [crate::ScrubMark { start: crate::ScrubPosition::MAX, time: i64::MIN }; crate::ScrubMark::MAX_COUNT];
    assert_eq!(open_store().load_scrub_marks(), []);
    open_store().save_scrub_marks(&marks).unwrap();
    assert_eq!(open_store().load_scrub_marks(), marks);

    let path = directory.path().join("scrub");
    std::fs::remove_file(&path).unwrap();
    std::fs::create_dir(&path).unwrap();
    let store = open_store();
    assert!(store.save_scrub_marks(&marks).is_err() && store.load_scrub_marks().is_empty());
    assert!(store.list_replicas(None, 1).is_ok());
}
