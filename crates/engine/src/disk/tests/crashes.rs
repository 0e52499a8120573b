//! Crashes the engine after every write, flush and change of a name.

use std::sync::atomic::Ordering;

use rand::RngExt;

use super::flash::recover_with_flash;
use super::simulated_disk::{DiskImage, Event, NameChange};
use super::workload::{CompletedChange, ReplicaContents, Workload, read_contents};
use super::*;
use crate::MemoryStore;
use crate::disk::calibration::MIN_SLOW_FLUSH_DURATION;
use crate::disk::flash::MARKER_NAME;
use crate::disk::log::segments::FIRST_COPY_SEGMENT;
use crate::disk::space::preallocation::SPARE_SEGMENT_NAME;

/// What recovery must find once the first `event_count` events have happened.
#[derive(Clone, Copy, Default)]
struct Acknowledgement {
    event_count: usize,
    state_index: usize,
    durable_counter: u64,
}

type State = (Vec<ReplicaContents>, Arc<MemoryStore>);

fn capture_state(model: &MemoryStore) -> State {
    model.flush_commits();
    (read_contents(model).unwrap(), model.take_snapshot())
}

struct History {
    /// The model after each change and each commit, in the order of completion.
    states: Vec<State>,
    acknowledgements: Vec<Acknowledgement>,
    events: Vec<Event>,
}

#[derive(Clone, Copy)]
struct CrashTest {
    seed: u64,
    round_count: usize,
    /// Flushes of the files with this prefix do nothing.
    unflushed_prefix: Option<&'static str>,
    /// Continues from some of the crashes, and crashes again after every event of that run.
    crashes_again: bool,
    preallocates: bool,
    has_shards: bool,
    /// Otherwise the scheduling of the threads decides which segments are direct, if any.
    forces_direct_segments: bool,
    /// Also checks the loss and the rollback of the flash at each crash.
    has_flash: bool,
    /// Prewrites segments beside the changes, and retains dead ones.
    is_hard_disk: bool,
    punches_holes: bool,
    /// The directory is not flushed during prewriting.
    omits_prewrite_name_flushes: bool,
    /// Many changes wait behind slow flushes and destages, so that the queue sorts and groups them.
    has_long_queue: bool,
}

impl CrashTest {
    /// Opening `image` gives the last of `states`. Until that has finished, a power loss may give any of them.
    fn record_history(self, image: DiskImage, mut states: Vec<State>) -> History {
        let disk = SimulatedDisk::from_image(image);
        disk.lock_state().events = Some(Vec::new());
        disk.lock_state().unflushed_prefix = self.unflushed_prefix;
        let flush_duration = if self.has_long_queue { MIN_SLOW_FLUSH_DURATION } else { Duration::ZERO };
        disk.lock_state().flush_duration = flush_duration;
        let threshold = if self.forces_direct_segments { 0 } else { SATURATED_FLUSH_BYTES };
        let store = if self.has_flash {
            let flash = disk.connect_flash();
            flash.lock_state().unflushed_prefix = self.unflushed_prefix;
            flash.lock_state().flush_duration = flush_duration / 2;
            recover_with_flash(&disk, &flash).unwrap()
        } else if self.is_hard_disk || self.punches_holes {
            let mut engine = Engine::recover_state(disk.open_directory(), &SMALL_CAPACITY).unwrap();
            if self.is_hard_disk {
                assume_hard_disk(&mut engine);
            }
            disk.lock_state().supports_holes = self.punches_holes;
            engine.limits.min_hole_bytes = 4096;
            engine.limits.saturated_flush_bytes = Some(threshold);
            DiskStore::start_log(engine).unwrap()
        } else {
            open_with_threshold(&disk, threshold).unwrap()
        };
        let observe_store = {
            let (engine, disk) = (store.engine.clone(), disk.clone());
            move || Acknowledgement {
                durable_counter: engine.durable_counter.load(Ordering::Acquire),
                event_count: disk.lock_state().events.as_ref().unwrap().len(),
                state_index: 0,
            }
        };
        let mut acknowledgements = vec![
            Acknowledgement::default(),
            Acknowledgement { state_index: states.len() - 1, ..observe_store() },
        ];
        let mut workload = Workload::new(self.seed, states.last().unwrap().1.take_snapshot());
        workload.has_shards = self.has_shards;
        if self.has_long_queue {
            workload.change_counts = 8..16;
        }
        let mut has_reordered = false;
        for round in 1..=self.round_count {
            if round as u64 == 1 + self.seed % 2 {
                store.engine.attach_flash().unwrap();
            }
            let completed = thread::scope(|scope| {
                if round % 6 == 0 || self.has_long_queue {
                    scope.spawn(|| store.engine.destage_batches(u64::MAX).unwrap());
                }
                // The pieces do not add up to a segment, and the last rounds use only recycled ones.
                if self.is_hard_disk && round <= self.round_count * 2 / 3 {
                    let prewrite = scope.spawn(|| {
                        disk.lock_state().omits_name_flushes = self.omits_prewrite_name_flushes;
                        store.engine.prewrite_zeros(24 << 10).unwrap();
                        disk.lock_state().omits_name_flushes = false;
                    });
                    if self.omits_prewrite_name_flushes {
                        prewrite.join().unwrap();
                    }
                }
                workload.run_observed_changes(&store, observe_store.clone())
            });
            has_reordered |= !completed.is_sorted_by_key(|change| change.submission_index);
            let model = states.last().unwrap().1.take_snapshot();
            for CompletedChange { replica, change, observation, .. } in completed {
                model.submit_change(replica, change, Box::new(drop));
                model.flush_changes(1);
                acknowledgements.push(Acknowledgement { state_index: states.len(), ..observation });
                states.push(capture_state(&model));
            }
            acknowledgements.push(Acknowledgement { state_index: states.len() - 1, ..observe_store() });
            workload.commit_entries(&store);
            states.push(capture_state(&workload.model));
            if self.preallocates && round % 4 == 1 {
                store.engine.preallocate_segment().unwrap();
            }
            if round % 10 == 0 {
                store.engine.apply_pending_commits().unwrap();
                store.engine.write_checkpoint().unwrap();
                // Busy rounds recycle, and a target that is low on space compacts all that it can.
                store
                    .engine
                    .space
                    .lock()
                    .copied_bytes
                    .insert(u64::MAX, if round % 20 == 0 { i64::MIN / 4 } else { 0 });
                while store.engine.reclaim_space(round % 30 == 0).unwrap() {}
                store.engine.space.lock().copied_bytes.remove(&u64::MAX);
            }
        }
        drop(store);
        assert!(!self.has_long_queue || has_reordered, "changes of different replicas must pass each other");
        assert!(
            !self.forces_direct_segments || disk.lock_state().direct_file_count > 0,
            "the log must have direct segments"
        );
        assert!(!self.punches_holes || disk.lock_state().hole_count > 0, "segments must get holes");
        let events = disk.lock_state().events.take().unwrap();
        History { states, acknowledgements, events }
    }

    /// Returns the recorded events, or the first violation.
    fn check_crashes(self, mut image: DiskImage, states: Vec<State>) -> Result<Vec<Event>, String> {
        let history = self.record_history(image.clone(), states);
        let mut random = Workload::new(self.seed, MemoryStore::new(0)).random;
        let mut old_flash = None;
        for (index, event) in history.events.iter().enumerate() {
            image.apply_event(event);
            let acknowledged =
                history.acknowledgements.iter().rfind(|item| item.event_count <= index + 1).unwrap();
            // `None` is a crash of the process, which keeps the unflushed writes in the cache.
            let probability = [None, Some(0.0), Some(0.5), Some(0.9), Some(0.98)][random.random_range(0..5)];
            let mut crashed =
                probability.map_or(image.clone(), |probability| image.lose_power(&mut random, probability));
            if self.has_flash {
                // Only one of the devices may lose power.
                match random.random_range(0..4) {
                    0 => crashed.flash = image.flash.clone(),
                    1 => crashed.flash = image.lose_power(&mut random, 0.5).flash,
                    _ => {}
                }
                if random.random_bool(0.03) {
                    old_flash = image.flash.clone();
                }
                let mut damaged = crashed.clone();
                damaged.flash = old_flash.clone().filter(|_| random.random());
                // Until the first recovery has finished, a rollback can precede all of `history`.
                if acknowledged.event_count > 0 {
                    check_flash_loss(&history, acknowledged, damaged).map_err(|error| {
                        format!("seed {}, event {index}, without its flash: {error}", self.seed)
                    })?;
                }
            }
            let states = check_recovery(&history, acknowledged, crashed.clone()).map_err(|error| {
                format!("seed {}, event {index}, probability {probability:?}: {error}", self.seed)
            })?;
            let is_large_write = matches!(event, Event::Write { bytes, .. } if bytes.len() > 20_000);
            if self.crashes_again && is_large_write && random.random_bool(0.2) {
                let test = Self {
                    seed: random.random(),
                    round_count: 3,
                    crashes_again: false,
                    has_long_queue: false,
                    ..self
                };
                test.check_crashes(crashed, states.iter().map(|(_, model)| capture_state(model)).collect())?;
            }
        }
        Ok(history.events)
    }
}

/// Returns the states from the acknowledged one up to the recovered one.
fn check_recovery<'a>(
    history: &'a History,
    acknowledged: &Acknowledgement,
    image: DiskImage,
) -> Result<&'a [State], String> {
    let disk = SimulatedDisk::from_image(image);
    let store = recover_with_flash(&disk, &disk.connect_flash()).map_err(|error| error.to_string())?;
    let contents = read_contents(&store).map_err(|error| error.to_string())?;
    let states = &history.states[acknowledged.state_index..];
    let index = states.iter().position(|(expected, _)| *expected == contents);
    let index = index.ok_or("the recovered state lacks an acknowledged change or is not a prefix")?;
    if store.get_identity().durable_counter < acknowledged.durable_counter {
        return Err("durable_counter has decreased".to_owned());
    }
    check_segment_files(&store, &disk)?;
    Ok(&states[..=index])
}

/// The target may return to an earlier state, but its counter must then reveal that.
fn check_flash_loss(
    history: &History,
    acknowledged: &Acknowledgement,
    image: DiskImage,
) -> Result<(), String> {
    let disk = SimulatedDisk::from_image(image);
    let mut result = recover_with_flash(&disk, &disk.connect_flash());
    if let Err(OpenError::MissingFlash(_)) = result {
        disk.open_directory().remove_file(MARKER_NAME).unwrap();
        result = recover_with_flash(&disk, &disk.connect_flash());
    }
    let store = result.map_err(|error| error.to_string())?;
    let contents = read_contents(&store).map_err(|error| error.to_string())?;
    let is_rolled_back = store.get_identity().durable_counter < acknowledged.durable_counter;
    let states = &history.states[if is_rolled_back { 0 } else { acknowledged.state_index }..];
    if states.iter().all(|(expected, _)| *expected != contents) {
        return Err("the recovered state is no prefix, or is older than its counter shows".to_owned());
    }
    check_segment_files(&store, &disk)
}

/// A segment without a row in the index would never be reclaimed.
fn check_segment_files(store: &DiskStore, disk: &SimulatedDisk) -> Result<(), String> {
    let (index, files) = (store.engine.index.get_snapshot(), disk.lock_state().image.list_files("segment"));
    let has_row = |name: &str| {
        index.get_segment_usage(name["segment-".len()..].parse().unwrap()).unwrap().file_bytes > 0
    };
    files
        .iter()
        .find(|(name, _)| !has_row(name))
        .map_or(Ok(()), |(name, _)| Err(format!("{name} has leaked")))
}

const CRASH_TEST: CrashTest = CrashTest {
    seed: 0,
    round_count: 70,
    unflushed_prefix: None,
    crashes_again: true,
    preallocates: false,
    has_shards: false,
    forces_direct_segments: false,
    has_flash: false,
    is_hard_disk: false,
    punches_holes: false,
    omits_prewrite_name_flushes: false,
    has_long_queue: false,
};

#[test]
fn a_crash_after_any_event_leaves_a_prefix_with_every_acknowledged_change() {
    let mut recycled_segments = Vec::<u64>::new();
    for seed in 0..2 {
        let events = CrashTest { seed, ..CRASH_TEST }
            .check_crashes(DiskImage::default(), vec![capture_state(&MemoryStore::new(0))])
            .unwrap();
        for event in events {
            if let Event::ChangeName(NameChange::Rename(_, name)) = event {
                recycled_segments
                    .extend(name.strip_prefix("segment-").map(|number| number.parse::<u64>().unwrap()));
            }
        }
    }
    let is_copy_segment = |segment: &u64| *segment >= FIRST_COPY_SEGMENT;
    assert!(!recycled_segments.iter().all(is_copy_segment), "the log must overwrite recycled segments");
    assert!(recycled_segments.iter().any(is_copy_segment), "compaction must overwrite recycled segments");
}

#[test]
fn a_crash_while_segments_are_direct_loses_no_change() {
    for (seed, has_shards) in [(0, false), (1, true)] {
        let test =
            CrashTest { seed, has_shards, forces_direct_segments: true, crashes_again: false, ..CRASH_TEST };
        test.check_crashes(DiskImage::default(), vec![capture_state(&MemoryStore::new(0))]).unwrap();
    }
}

#[test]
fn a_crash_while_segments_are_preallocated_loses_no_change() {
    let test = CrashTest { seed: 2, round_count: 25, preallocates: true, ..CRASH_TEST };
    let events = test.check_crashes(DiskImage::default(), vec![capture_state(&MemoryStore::new(0))]).unwrap();
    let is_preallocation = |event: &&Event| matches!(event, Event::ChangeName(NameChange::Rename(name, _)) if name == SPARE_SEGMENT_NAME);
    assert!(events.iter().filter(is_preallocation).count() >= 2);
}

#[test]
fn a_crash_while_a_hard_disk_prewrites_and_reuses_segments_loses_no_change() {
    let check_crashes =
        |test: CrashTest| test.check_crashes(DiskImage::default(), vec![capture_state(&MemoryStore::new(0))]);
    let test = CrashTest { seed: 6, is_hard_disk: true, ..CRASH_TEST };
    let direct_test =
        CrashTest { seed: 7, has_shards: true, forces_direct_segments: true, crashes_again: false, ..test };
    for test in [test, direct_test] {
        let events = check_crashes(test).unwrap();
        for prefix in [SPARE_SEGMENT_NAME, "segment-0"] {
            let is_rename = |event: &&Event| matches!(event, Event::ChangeName(NameChange::Rename(name, _)) if name.starts_with(prefix));
            assert!(events.iter().filter(is_rename).count() >= 2, "the pool must get files from {prefix}");
        }
    }
    let test = CrashTest { crashes_again: false, ..test };
    assert!(check_crashes(CrashTest { omits_prewrite_name_flushes: true, ..test }).is_err());
    assert!(check_crashes(CrashTest { unflushed_prefix: Some("segment-0"), ..test }).is_err());
}

#[test]
fn a_crash_while_the_queue_reorders_replicas_loses_no_change() {
    let check_crashes =
        |test: CrashTest| test.check_crashes(DiskImage::default(), vec![capture_state(&MemoryStore::new(0))]);
    let test = CrashTest { round_count: 20, has_long_queue: true, crashes_again: false, ..CRASH_TEST };
    for test in [
        CrashTest { seed: 10, is_hard_disk: true, ..test },
        CrashTest { seed: 11, is_hard_disk: true, has_shards: true, forces_direct_segments: true, ..test },
        CrashTest { seed: 12, has_flash: true, has_shards: true, ..test },
    ] {
        check_crashes(test).unwrap();
        assert!(check_crashes(CrashTest { unflushed_prefix: Some("segment-0"), ..test }).is_err());
    }
}

#[test]
fn a_crash_while_holes_are_punched_loses_no_change() {
    for (seed, has_shards) in [(8, false), (9, true)] {
        let test = CrashTest { seed, has_shards, punches_holes: true, crashes_again: false, ..CRASH_TEST };
        test.check_crashes(DiskImage::default(), vec![capture_state(&MemoryStore::new(0))]).unwrap();
    }
}

#[test]
fn a_crash_after_any_event_keeps_every_acknowledged_change_of_a_shard() {
    let test = CrashTest { seed: 3, round_count: 60, has_shards: true, ..CRASH_TEST };
    let check_crashes =
        |test: CrashTest| test.check_crashes(DiskImage::default(), vec![capture_state(&MemoryStore::new(0))]);
    check_crashes(test).unwrap();
    assert!(check_crashes(CrashTest { unflushed_prefix: Some("segment-0"), ..test }).is_err());
}

#[test]
fn the_crash_check_fails_without_the_flush_of_the_log_or_of_the_copies() {
    for prefix in ["segment-0", "segment-1"] {
        let test = CrashTest { unflushed_prefix: Some(prefix), crashes_again: false, ..CRASH_TEST };
        assert!(test.check_crashes(DiskImage::default(), vec![capture_state(&MemoryStore::new(0))]).is_err());
    }
}

#[test]
fn a_crash_of_the_disk_or_the_flash_loses_no_change_and_a_lost_flash_is_a_visible_rollback() {
    let test = CrashTest { seed: 5, round_count: 60, has_shards: true, has_flash: true, ..CRASH_TEST };
    let events = test.check_crashes(DiskImage::default(), vec![capture_state(&MemoryStore::new(0))]).unwrap();
    let count_flash_bytes = |event: &Event| match event {
        Event::OnFlash(event) if let Event::Write { bytes, .. } = &**event => bytes.len(),
        _ => 0,
    };
    assert!(events.iter().map(count_flash_bytes).sum::<usize>() > 500_000, "the journal must be reused");
    let is_recycling = |event: &Event| matches!(event, Event::ChangeName(NameChange::Rename(name, _)) if name.starts_with("segment-"));
    assert!(events.iter().any(is_recycling), "segments must be reused");
}

#[test]
fn the_crash_check_fails_without_the_flush_of_the_journal_or_of_a_destage() {
    for prefix in ["journal", "segment-0"] {
        let test =
            CrashTest { unflushed_prefix: Some(prefix), has_flash: true, crashes_again: false, ..CRASH_TEST };
        assert!(test.check_crashes(DiskImage::default(), vec![capture_state(&MemoryStore::new(0))]).is_err());
    }
}
