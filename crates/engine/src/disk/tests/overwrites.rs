//! A hard disk overwrites prewritten and dead segments, because an append costs it a commit of metadata.

use stripefs_layout::MIB;
use stripefs_protocol::metadata::DiskLabel;

use super::simulated_disk::Event;
use super::*;
use crate::disk::log::segments::MAX_POOL_SIZE;
use crate::disk::space::preallocation::SPARE_SEGMENT_NAME;
use crate::disk::space::prewrite::PeriodLoad;

/// Gives segments of 1 MiB.
const OPTIONS: DiskOptions = DiskOptions { capacity_bytes: Some(256 << 20), write_cache_bytes: None };
const SEGMENT_BYTES: u64 = 1 << 20;
const RECORD_BYTES: u64 = 10_000;

struct HardDiskTarget {
    disk: Arc<SimulatedDisk>,
    store: DiskStore,
    sequence: u64,
}

impl HardDiskTarget {
    fn new() -> Self {
        Self::with_threshold(u64::MAX)
    }

    fn with_threshold(saturated_flush_bytes: u64) -> Self {
        let disk = Arc::<SimulatedDisk>::default();
        let mut engine = Engine::recover_state(disk.open_directory(), &OPTIONS).unwrap();
        assume_hard_disk(&mut engine);
        engine.limits.saturated_flush_bytes = Some(saturated_flush_bytes);
        let store = DiskStore::start_log(engine).unwrap();
        create_replica(&store, REPLICA);
        Self { disk, store, sequence: 0 }
    }

    fn sum_file_sizes(&self, prefix: &str) -> u64 {
        self.disk.lock_state().image.list_files(prefix).iter().map(|(_, content)| content.len() as u64).sum()
    }

    /// Writes about `segment_count` segments, and returns by how much that has extended the log's files.
    fn write_segments(&mut self, segment_count: u64) -> u64 {
        let old_bytes = self.sum_file_sizes("segment");
        for _ in 0..segment_count * SEGMENT_BYTES / RECORD_BYTES.next_multiple_of(4096) {
            self.sequence += 1;
            let start = self.sequence * RECORD_BYTES;
            write_range(&self.store, REPLICA, self.sequence, start..start + RECORD_BYTES);
        }
        self.sum_file_sizes("segment") - old_bytes
    }

    fn recreate_replica(&mut self) {
        apply_change(&self.store, REPLICA, Change::Delete).unwrap();
        create_replica(&self.store, REPLICA);
        self.sequence = 0;
        reclaim_all_space(&self.store);
    }

    fn check_account(&self) {
        self.store.engine.write_checkpoint().unwrap();
        let zero_count = self.store.engine.pipeline.count_appended_zeros();
        let space = self.store.engine.space.lock();
        assert_eq!((self.sum_file_sizes("segment") - zero_count) as i64, space.log_bytes + space.pool_bytes);
    }
}

#[test]
fn an_idle_hard_disk_fills_its_pool_and_then_writes_without_an_append() {
    let mut target = HardDiskTarget::new();
    assert!(target.write_segments(4) > 0);
    let engine = target.store.engine.clone();
    wait_until("the pool is full", || {
        engine.prewrite_if_due(true).unwrap();
        engine.pool.get_segment_count() == MAX_POOL_SIZE
    });
    assert!(!engine.prewrite_if_due(true).unwrap());
    reclaim_all_space(&target.store);
    assert_eq!(engine.pool.get_segment_count(), MAX_POOL_SIZE);
    // The head is first filled to the end of its zeros, which only its last batch may exceed.
    assert!(target.write_segments(1) < RECORD_BYTES.next_multiple_of(4096));
    assert_eq!(target.write_segments(5), 0);
    target.check_account();
}

#[test]
fn small_flushes_after_an_append_overwrite_its_zeros_also_in_a_direct_segment() {
    for saturated_flush_bytes in [u64::MAX, 0] {
        let mut target = HardDiskTarget::with_threshold(saturated_flush_bytes);
        target.write_segments(1);
        let mut file_sizes = Vec::new();
        for sequence in target.sequence + 1..=target.sequence + 100 {
            write_range(&target.store, REPLICA, sequence, 0..RECORD_BYTES);
            file_sizes.push(target.sum_file_sizes("segment"));
        }
        file_sizes.dedup();
        assert!(file_sizes.len() < 10, "{file_sizes:?}");
        assert_eq!(target.disk.lock_state().direct_file_count > 0, saturated_flush_bytes == 0);
        target.check_account();
    }
}

#[test]
fn an_idle_hard_disk_does_not_compact_the_unwritten_rest_of_its_head() {
    let target = HardDiskTarget::new();
    target.store.engine.prewrite_zeros(SEGMENT_BYTES).unwrap();
    write_range(&target.store, REPLICA, 1, 0..RECORD_BYTES);
    reclaim_all_space(&target.store);
    assert_eq!(target.sum_file_sizes("segment-1"), 0);
}

#[test]
fn a_dedicated_hard_disk_overwrites_all_its_dead_segments() {
    let mut target = HardDiskTarget::new();
    target.write_segments(3 * MAX_POOL_SIZE);
    let available_bytes = target.store.get_usage().available_bytes;
    target.recreate_replica();
    assert!(target.store.get_usage().available_bytes > available_bytes + 2 * MAX_POOL_SIZE * SEGMENT_BYTES);
    for _ in 0..2 * MAX_POOL_SIZE {
        assert_eq!(target.write_segments(1), 0);
        while target.store.engine.reclaim_space(false).unwrap() {}
    }
    target.check_account();
}

#[test]
fn a_hard_disk_that_holds_other_files_deletes_its_dead_segments() {
    let mut target = HardDiskTarget::new();
    target.disk.lock_state().foreign_bytes = 1 << 38;
    target.write_segments(3 * MAX_POOL_SIZE);
    target.recreate_replica();
    assert!(target.sum_file_sizes("segment") < (MAX_POOL_SIZE + 3) * SEGMENT_BYTES);
}

#[test]
fn one_fast_append_corrects_a_calibration_that_met_a_busy_disk() {
    let disk = Arc::<SimulatedDisk>::default();
    let mut engine = Engine::recover_state(disk.open_directory(), &OPTIONS).unwrap();
    assume_hard_disk(&mut engine);
    engine.limits.min_slow_flush_duration = Duration::MAX;
    let store = DiskStore::start_log(engine).unwrap();
    store.engine.prewrite_zeros(SEGMENT_BYTES / 2).unwrap();
    create_replica(&store, REPLICA);
    assert!(!store.engine.prefers_overwrites() && !store.engine.prewrite_if_due(true).unwrap());
    assert!(disk.lock_state().image.list_files(SPARE_SEGMENT_NAME).is_empty());
}

#[test]
fn a_full_file_system_ends_prewriting_and_does_not_block_the_log() {
    let mut target = HardDiskTarget::new();
    target.disk.lock_state().is_full = true;
    target.store.engine.prewrite_zeros(SEGMENT_BYTES).unwrap();
    target.disk.lock_state().is_full = false;
    assert!(target.write_segments(1) > 0);
    target.check_account();
}

/// Returns the load after `period_count` periods, each with the given counts and sizes of flushes.
fn repeat_period(flushes: &[(u64, u64)], period_count: usize, has_waiting_reads: bool) -> PeriodLoad {
    let mut load = PeriodLoad::default();
    for &(flush_count, flush_bytes) in flushes {
        (0..flush_count).for_each(|_| load.add_flush(HARD_DISK_COSTS, flush_bytes));
    }
    (0..period_count)
        .fold(PeriodLoad::default(), |previous, _| load.close_period(previous, has_waiting_reads))
}

fn compute_zeros(load: PeriodLoad, prepared_bytes: u64) -> u64 {
    load.compute_prewrite_bytes(HARD_DISK_COSTS, 64 * MIB, prepared_bytes)
}

#[test]
fn only_a_log_of_small_flushes_gets_zeros_and_only_for_a_bounded_time() {
    let small_flushes = [(30, MIB)];
    for load in [
        repeat_period(&small_flushes, 2, false),
        repeat_period(&small_flushes, 3, true),
        repeat_period(&[], 3, false),
        repeat_period(&[(4, 25 * MIB)], 3, false),
    ] {
        assert_eq!(compute_zeros(load, 0), 0, "{load:?}");
    }
    assert_eq!(compute_zeros(repeat_period(&small_flushes, 3, false), 0), 62_500_000);
    assert_eq!(compute_zeros(repeat_period(&small_flushes, 3, false), 256 * MIB), 0);
    assert!((MIB..8 * MIB).contains(&compute_zeros(repeat_period(&[(50, 12 << 10)], 3, false), 0)));
}

#[test]
fn the_flushes_of_references_do_not_make_a_log_of_large_flushes_get_zeros() {
    assert_eq!(compute_zeros(repeat_period(&[(6, 5 * MIB), (12, 4096)], 3, false), 0), 0);
}

#[test]
fn uneven_periods_get_similar_amounts_of_zeros_and_never_exhaust_them() {
    let (mut load, mut prepared_bytes) = (repeat_period(&[(25, MIB)], 20, false), 128 * MIB);
    for (index, flush_count) in [20, 30].into_iter().cycle().take(40).enumerate() {
        load = repeat_period(&[(flush_count, MIB)], 1, false).close_period(load, false);
        prepared_bytes -= load.flushed_bytes;
        let zero_count = compute_zeros(load, prepared_bytes);
        assert!(prepared_bytes >= 64 * MIB, "index = {index}, prepared_bytes = {prepared_bytes}");
        assert!(
            index < 20 || (22 * MIB..28 * MIB).contains(&zero_count),
            "index = {index}, zero_count = {zero_count}"
        );
        prepared_bytes += zero_count;
    }
}

#[test]
fn a_label_takes_one_flush_unless_a_power_loss_could_tear_it() {
    let target = HardDiskTarget::new();
    let count_flushes = |incarnations| {
        target.disk.lock_state().events = Some(Vec::new());
        target.store.write_label(DiskLabel { incarnations, ..DiskLabel::default() }).unwrap();
        let events = target.disk.lock_state().events.take().unwrap();
        events.iter().filter(|event| matches!(event, Event::FlushData { .. })).count()
    };
    let flush_counts = [vec![1], vec![2], vec![u64::MAX; 64], vec![3], vec![4]].map(count_flushes);
    assert_eq!(flush_counts, [2, 1, 2, 2, 1]);
}
