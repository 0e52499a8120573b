//! A target with a journal on flash. `crashes.rs` has its power losses.

use rand::SeedableRng;
use rand::rngs::StdRng;
use stripefs_protocol::flash::FlashState;
use stripefs_protocol::metadata::{DiskHealth, DiskLabel};

use super::simulated_disk::DiskImage;
use super::*;
use crate::disk::flash::{FlashDevice, MARKER_NAME};
use crate::{DiskCosts, FlashOptions};

/// Leaves a journal of 96 KiB, which the workloads overwrite many times.
const FLASH_BYTES: u64 = 112 << 10;
/// Flushes from 40 KB on bypass the journal, and no write to flash counts as slow.
const DISK_COSTS: DiskCosts = DiskCosts {
    append_latency: Duration::from_secs(3600),
    overwrite_latency: Duration::from_secs(3600),
    bytes_per_second: 320_000,
};

/// Opens a store that does not use `flash` yet.
pub fn recover_with_flash(
    disk: &Arc<SimulatedDisk>,
    flash: &Arc<SimulatedDisk>,
) -> Result<DiskStore, OpenError> {
    let flash = flash.clone();
    let device = FlashDevice {
        check_mount: Arc::new(|| Ok(())),
        open_directory: Box::new(move |_| Ok(flash.open_directory())),
        capacity_bytes: FLASH_BYTES,
    };
    let engine = Engine::recover_with_flash(disk.open_directory(), &SMALL_CAPACITY, Some(device))?;
    *engine.disk_costs.lock() = DISK_COSTS;
    Ok(DiskStore::start_log(engine)?)
}

/// Returns the disk, its flash, and a store with one replica that destages only when it must.
fn create_store() -> (Arc<SimulatedDisk>, Arc<SimulatedDisk>, DiskStore) {
    let disk = SimulatedDisk::from_image(DiskImage::default());
    let flash = disk.connect_flash();
    let store = recover_with_flash(&disk, &flash).unwrap();
    create_replica(&store, REPLICA);
    store.engine.attach_flash().unwrap();
    (disk, flash, store)
}

fn lose_power(disk: &SimulatedDisk) -> Arc<SimulatedDisk> {
    SimulatedDisk::from_image(disk.lock_state().image.lose_power(&mut StdRng::seed_from_u64(0), 0.0))
}

fn has_marker(disk: &Arc<SimulatedDisk>) -> bool {
    disk.open_directory().open_file(MARKER_NAME).unwrap().is_some()
}

fn count_entries(store: &DiskStore) -> u64 {
    let state = store.load_replica(REPLICA).unwrap();
    state.committed.sequence.0 + state.tail.len() as u64
}

#[test]
fn small_changes_complete_while_the_disk_hangs_and_the_target_then_counts_as_stalled() {
    let (disk, _flash, store) = create_store();
    let gate = disk.flush_gate.write();
    write_range(&store, REPLICA, 1, 0..1000);
    thread::scope(|scope| {
        scope.spawn(|| store.engine.destage_batches(u64::MAX).unwrap());
        wait_until("the destage counts as a stall", || store.get_health() == DiskHealth::Stalled);
        write_range(&store, REPLICA, 2, 1000..2000);
        drop(gate);
    });
    assert_eq!(store.get_health(), DiskHealth::Healthy);
    let crashed = lose_power(&disk);
    assert_eq!(count_entries(&recover_with_flash(&crashed, &crashed.connect_flash()).unwrap()), 2);
}

#[test]
fn a_small_change_passes_the_large_ones_that_wait_for_space_in_the_journal() {
    let (disk, _flash, store) = create_store();
    create_replica(&store, ReplicaId(REPLICA.0 + 1));
    (1..=2).for_each(|sequence| write_range(&store, REPLICA, sequence, 0..25_000));
    let (gate, flush_count) = (disk.flush_gate.write(), disk.lock_state().started_flush_count);
    thread::scope(|scope| {
        scope.spawn(|| store.engine.destage_batches(u64::MAX).unwrap());
        wait_until("the destage runs", || disk.lock_state().started_flush_count > flush_count);
        let (completion, large) = create_completion();
        let mutation = Mutation::Write { offset: 0, data: create_payload(3, 30_000).into() };
        store.submit_change(REPLICA, create_append(3, mutation), completion);
        let (completion, small) = create_completion();
        store.submit_change(ReplicaId(REPLICA.0 + 1), Change::Apply(Record::Fence(Epoch(1))), completion);
        let result = small.recv_timeout(Duration::from_secs(30));
        assert!(large.try_recv().is_err());
        drop(gate);
        result.unwrap().unwrap();
        large.recv().unwrap().unwrap();
    });
}

#[test]
fn a_large_flush_bypasses_the_journal_and_releases_it() {
    let (_disk, _flash, store) = create_store();
    write_range(&store, REPLICA, 1, 0..1000);
    let before = store.get_flash_status().unwrap();
    assert!(before.pending_bytes > 0 && before.written_bytes > 0 && before.bypassed_bytes == 0, "{before:?}");
    write_range(&store, REPLICA, 2, 0..50_000);
    let after = store.get_flash_status().unwrap();
    assert_eq!((after.pending_bytes, after.written_bytes), (0, before.written_bytes));
    assert!(after.bypassed_bytes > 50_000);
}

#[test]
fn a_flash_device_that_fails_or_is_full_loses_nothing_and_can_return() {
    for fault_index in 0..3 {
        let (disk, flash, store) = create_store();
        write_range(&store, REPLICA, 1, 0..1000);
        let set_fault = |is_set| {
            let state = &mut *flash.lock_state();
            *[&mut state.fails_writes, &mut state.fails_flushes, &mut state.is_full][fault_index] = is_set;
        };
        set_fault(true);
        write_range(&store, REPLICA, 2, 1000..2000);
        store.engine.attach_flash().unwrap();
        assert_eq!(store.get_flash_status().unwrap().state, FlashState::Failed);
        assert_eq!(store.get_health(), DiskHealth::Healthy);
        assert_eq!(count_entries(&open_without_maintenance(&lose_power(&disk)).unwrap()), 2);

        set_fault(false);
        store.engine.attach_flash().unwrap();
        write_range(&store, REPLICA, 3, 2000..3000);
        assert!(store.get_flash_status().unwrap().pending_bytes > 0);
        let crashed = lose_power(&disk);
        assert_eq!(count_entries(&recover_with_flash(&crashed, &crashed.connect_flash()).unwrap()), 3);
    }
}

#[test]
fn no_change_and_no_label_is_confirmed_from_files_that_were_deleted_on_flash() {
    let label = DiskLabel { last_epoch: Epoch(5), ..DiskLabel::default() };
    for name in ["journal", "identity", "label"] {
        for writes_label in [false, true] {
            let (disk, flash, store) = create_store();
            write_range(&store, REPLICA, 1, 0..1000);
            flash.open_directory().remove_file(name).unwrap();
            if writes_label {
                store.write_label(label.clone()).unwrap();
            } else {
                write_range(&store, REPLICA, 2, 1000..2000);
            }
            assert_eq!(store.get_flash_status().unwrap().state, FlashState::Failed, "name={name}");
            let reopened = open_without_maintenance(&lose_power(&disk)).unwrap();
            assert_eq!(count_entries(&reopened), if writes_label { 1 } else { 2 });
            assert_eq!(reopened.get_label() == label, writes_label);
        }
    }
}

#[test]
fn a_failed_destage_fails_the_target_and_keeps_the_journal() {
    let (disk, _flash, store) = create_store();
    write_range(&store, REPLICA, 1, 0..1000);
    disk.lock_state().fails_flushes = true;
    assert!(store.engine.write_checkpoint().is_err());
    disk.lock_state().fails_flushes = false;
    assert_eq!(store.get_health(), DiskHealth::Failed);
    drop(store);
    for disk in [lose_power(&disk), disk] {
        assert_eq!(count_entries(&recover_with_flash(&disk, &disk.connect_flash()).unwrap()), 1);
    }
}

#[test]
fn a_crashed_target_refuses_any_other_flash_and_still_opens_with_its_own() {
    let (disk, _flash, store) = create_store();
    let (earlier_start, (other_target, ..)) = (disk.copy_disk(), create_store());
    drop(store);
    let store = recover_with_flash(&disk, &disk.connect_flash()).unwrap();
    store.engine.attach_flash().unwrap();
    write_range(&store, REPLICA, 1, 0..1000);
    let (crashed, other_running) = (lose_power(&disk), create_store());
    let truncated = crashed.copy_disk().connect_flash();
    truncated.open_directory().create_file("journal").unwrap().set_length(4096).unwrap();

    assert!(matches!(open_without_maintenance(&crashed), Err(OpenError::MissingFlash(_))));
    for flash in [earlier_start.connect_flash(), other_target.connect_flash(), other_running.1, truncated] {
        assert!(matches!(recover_with_flash(&crashed, &flash), Err(OpenError::MissingFlash(_))));
    }
    let result = recover_with_flash(&earlier_start, &crashed.connect_flash());
    assert!(matches!(result, Err(OpenError::MissingFlash(_))), "the disk is older than the flash");
    assert_eq!(count_entries(&recover_with_flash(&crashed, &crashed.connect_flash()).unwrap()), 1);
}

/// With a bypass, the journal has a gap. Without one it still lacks what compaction has written since the copy.
#[test]
fn an_older_copy_of_the_disk_from_the_same_start_refuses_the_journal() {
    for (length, has_gap) in [(50_000, true), (1000, false)] {
        let (disk, _flash, store) = create_store();
        write_range(&store, REPLICA, 1, 0..1000);
        store.engine.destage_batches(u64::MAX).unwrap();
        let (older_copy, expected_counter) = (disk.copy_disk(), store.get_identity().durable_counter);
        write_range(&store, REPLICA, 2, 0..length);
        store.engine.destage_batches(u64::MAX).unwrap();
        write_range(&store, REPLICA, 3, 0..1000);
        let flash = disk.copy_disk().connect_flash();
        assert!(matches!(recover_with_flash(&older_copy, &flash), Err(OpenError::MissingFlash(_))));
        older_copy.open_directory().remove_file(MARKER_NAME).unwrap();
        let reopened = recover_with_flash(&older_copy, &flash)
            .unwrap_or_else(|error| panic!("has_gap={has_gap}: {error}"));
        let actual = (count_entries(&reopened), reopened.get_identity().durable_counter);
        assert_eq!(actual, (1, expected_counter), "has_gap={has_gap}");
    }
}

#[test]
fn a_damaged_or_zeroed_block_on_flash_refuses_the_start_or_loses_no_change() {
    let (disk, _flash, store) = create_store();
    (1..=3).for_each(|sequence| write_range(&store, REPLICA, sequence, 0..6000));
    let label = DiskLabel { last_epoch: Epoch(5), ..DiskLabel::default() };
    store.write_label(label.clone()).unwrap();
    let journal_bytes = store.get_flash_status().unwrap().pending_bytes;
    let mut cases =
        vec![("label", 0..8192), ("identity", 0..8192), ("label", 0..4096), ("identity", 0..4096)];
    for offset in (0..journal_bytes).step_by(4096) {
        cases.extend([("journal", offset + 9..offset + 10), ("journal", offset..journal_bytes)]);
    }
    for (name, range) in cases {
        let crashed = lose_power(&disk);
        let flash = crashed.connect_flash();
        let file = flash.open_directory().create_file(name).unwrap();
        let original = file.read_bytes(range.start, (range.end - range.start) as usize).unwrap();
        let damaged = if original.len() == 1 { vec![!original[0]] } else { vec![0; original.len()] };
        file.write_bytes(range.start, &damaged).unwrap();
        let reopened = recover_with_flash(&crashed, &flash).unwrap_or_else(|error| {
            assert!(matches!(error, OpenError::MissingFlash(_)), "{name} {range:?}: {error}");
            file.write_bytes(range.start, &original).unwrap();
            recover_with_flash(&crashed, &flash).unwrap()
        });
        assert_eq!((count_entries(&reopened), reopened.get_label()), (3, label.clone()), "{name} {range:?}");
    }
}

#[test]
fn a_flash_device_from_before_the_last_flush_of_the_disk_refuses_the_start() {
    for length in [1000, 50_000] {
        let (disk, _flash, store) = create_store();
        write_range(&store, REPLICA, 1, 0..1000);
        let older_flash = disk.copy_disk().connect_flash();
        write_range(&store, REPLICA, 2, 0..length);
        store.engine.write_checkpoint().unwrap();
        write_range(&store, REPLICA, 3, 0..1000);
        let crashed = lose_power(&disk);
        assert!(matches!(recover_with_flash(&crashed, &older_flash), Err(OpenError::MissingFlash(_))));
        assert_eq!(count_entries(&recover_with_flash(&crashed, &crashed.connect_flash()).unwrap()), 3);
    }
}

#[test]
fn a_target_needs_no_flash_while_it_bypasses_a_slow_device_and_then_uses_it_again() {
    let (disk, flash, store) = create_store();
    *store.engine.disk_costs.lock() = DiskCosts { append_latency: Duration::ZERO, ..DISK_COSTS };
    let mut sequence = 0;
    let mut write_entry = || {
        sequence += 1;
        write_range(&store, REPLICA, sequence, 0..1000);
        sequence
    };
    wait_until("the flash is bypassed", || {
        thread::scope(|scope| {
            let _gate = flash.flush_gate.write();
            scope.spawn(&mut write_entry);
            thread::sleep(Duration::from_millis(20));
        });
        !has_marker(&disk)
    });
    *store.engine.disk_costs.lock() = DISK_COSTS;
    wait_until("the flash is used again", || {
        let expected_count = write_entry();
        let crashed = lose_power(&disk);
        assert_eq!(
            count_entries(&recover_with_flash(&crashed, &crashed.connect_flash()).unwrap()),
            expected_count
        );
        store.get_flash_status().unwrap().pending_bytes > 0 && has_marker(&disk)
    });
}

#[test]
fn a_slow_flash_device_is_bypassed_in_front_of_a_disk_with_short_flushes() {
    let (disk, flash, store) = create_store();
    wait_until("the disk counts as fast", || {
        store.engine.calibrate_disk().unwrap() && store.get_disk_costs() == DiskCosts::default()
    });
    flash.lock_state().flush_duration = Duration::from_millis(10);
    write_range(&store, REPLICA, 1, 0..1000);
    assert!(!has_marker(&disk));
}

#[test]
fn an_unreadable_sector_of_the_journal_refuses_the_start_only_if_the_disk_lacks_its_record() {
    let (disk, _flash, store) = create_store();
    write_range(&store, REPLICA, 1, 0..1000);
    let destaged_bytes = store.get_flash_status().unwrap().pending_bytes as usize;
    store.engine.destage_batches(u64::MAX).unwrap();
    write_range(&store, REPLICA, 2, 1000..2000);
    for (offset, expected_count) in [(0, Some(2)), (4096, Some(2)), (destaged_bytes, None)] {
        let crashed = lose_power(&disk);
        let flash = crashed.connect_flash();
        flash.lock_state().unreadable_range = Some(("journal".into(), offset..offset + 512));
        let entry_count = recover_with_flash(&crashed, &flash).ok().map(|store| count_entries(&store));
        assert_eq!(entry_count, expected_count, "offset={offset}");
    }
}

#[test]
fn a_batch_that_the_page_cache_has_lost_is_not_confirmed_from_the_journal() {
    let (disk, _flash, store) = create_store();
    write_range(&store, REPLICA, 1, 0..1000);
    store.engine.destage_batches(u64::MAX).unwrap();
    let mut state = disk.lock_state();
    (state.reads_zeros, state.fails_flushes) = (true, true);
    drop(state);
    let mutation = Mutation::Write { offset: 0, data: create_payload(2, 1000).into() };
    assert!(apply_change(&store, REPLICA, create_append(2, mutation)).is_err());
    let crashed = lose_power(&disk);
    assert_eq!(count_entries(&recover_with_flash(&crashed, &crashed.connect_flash()).unwrap()), 1);
}

#[test]
fn no_change_is_confirmed_from_a_flash_directory_that_has_left_its_path() {
    let [target, flash] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let options = FlashOptions { directory: flash.path().join("mounted"), capacity_bytes: 1 << 20 };
    std::fs::create_dir(&options.directory).unwrap();
    let device = FlashDevice::new(options.clone(), Arc::new(|| Ok(())));
    let directory = Arc::new(crate::disk::SystemDirectory::lock_path(target.path()).unwrap());
    let store =
        DiskStore::start_log(Engine::recover_with_flash(directory, &SMALL_CAPACITY, Some(device)).unwrap())
            .unwrap();
    *store.engine.disk_costs.lock() = DISK_COSTS;
    store.engine.attach_flash().unwrap();
    create_replica(&store, REPLICA);
    assert!(crate::needs_flash(target.path()));
    std::fs::rename(&options.directory, flash.path().join("moved")).unwrap();
    write_range(&store, REPLICA, 1, 0..1000);
    assert!(!crate::needs_flash(target.path()));
}

#[test]
fn a_stopped_target_needs_no_flash_and_leaves_no_file_there() {
    let (disk, flash, store) = create_store();
    write_range(&store, REPLICA, 1, 0..1000);
    let label = DiskLabel { last_epoch: Epoch(5), ..DiskLabel::default() };
    store.write_label(label.clone()).unwrap();
    drop(store);
    assert_eq!(flash.open_directory().list_names(9).unwrap(), [""; 0]);
    let store = open_without_maintenance(&lose_power(&disk)).unwrap();
    assert_eq!((count_entries(&store), store.get_label()), (1, label));
}

#[test]
fn a_detached_target_keeps_working_and_never_attaches_again() {
    let (disk, _flash, store) = create_store();
    write_range(&store, REPLICA, 1, 0..1000);
    store.detach_flash();
    store.engine.attach_flash().unwrap();
    write_range(&store, REPLICA, 2, 1000..2000);
    assert_eq!(count_entries(&open_without_maintenance(&lose_power(&disk)).unwrap()), 2);
}

#[test]
fn a_label_survives_on_flash_and_a_new_process_is_listed_on_the_disk_at_once() {
    let (disk, _flash, store) = create_store();
    let first = DiskLabel { incarnations: vec![1], ..DiskLabel::default() };
    let second = DiskLabel { last_epoch: Epoch(5), ..first.clone() };
    store.write_label(first.clone()).unwrap();
    store.write_label(second.clone()).unwrap();
    let (intact, without_flash) = (lose_power(&disk), lose_power(&disk));
    assert_eq!(recover_with_flash(&intact, &intact.connect_flash()).unwrap().get_label(), second);
    without_flash.open_directory().remove_file(MARKER_NAME).unwrap();
    assert_eq!(open_without_maintenance(&without_flash).unwrap().get_label(), first);
}

#[test]
fn flash_is_used_only_after_the_registration() {
    let disk = SimulatedDisk::from_image(DiskImage::default());
    let store = recover_with_flash(&disk, &disk.connect_flash()).unwrap();
    store.engine.is_reclamation_deferred.store(true, std::sync::atomic::Ordering::Release);
    store.engine.run_flash_tick(&mut Instant::now()).unwrap();
    assert!(!has_marker(&disk));
    store.start_reclamation();
    store.engine.run_flash_tick(&mut Instant::now()).unwrap();
    assert!(has_marker(&disk));
}
