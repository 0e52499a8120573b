//! A job whose open files, locks and mappings outlast an upgrade. It checks every byte, and times every call.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, RwLock};
use std::thread;
use std::time::{Duration, Instant};

use libc::{F_OFD_SETLK, F_OFD_SETLKW, F_UNLCK, F_WRLCK};

use super::{MOUNT_COUNT, Release, run_command_of};
use crate::fixture::{TestCluster, isolate_descriptors, wait_until};
use crate::system_calls::{Mapping, control_lock};
use crate::workload::{KIB, MIB, StopGuard, generate_data};

const MAX_CALL_DURATION: Duration = Duration::from_secs(5);
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// Small records are replicated, and large ones beyond the first 4 MiB are coded.
const RECORD_SIZES: [usize; 2] = [47 * KIB, 1700 * KIB];
const PAGE_SIZE: usize = 4 * KIB;

#[derive(Clone, Copy, Debug)]
pub enum Activity {
    Checkpoints,
    Locks,
    Mappings,
    Restores,
    Drains,
}

impl Activity {
    pub const ALL: [Self; 5] = [Self::Checkpoints, Self::Locks, Self::Mappings, Self::Restores, Self::Drains];
    /// Their rounds take less than a second.
    pub const SHORT: [Self; 3] = [Self::Checkpoints, Self::Locks, Self::Mappings];
}

pub struct Job<'a> {
    cluster: &'a TestCluster,
    is_stopped: AtomicBool,
    round_counts: [AtomicU64; Activity::ALL.len()],
    /// Each timed call holds a read lock.
    call_gate: RwLock<()>,
    longest_call: Mutex<(Duration, &'static str)>,
}

/// Runs `administer` beside the job.
pub fn run_beside_job(cluster: &TestCluster, administer: impl FnOnce(&Job)) {
    let job = &Job {
        cluster,
        is_stopped: false.into(),
        round_counts: Default::default(),
        call_gate: RwLock::default(),
        longest_call: Mutex::default(),
    };
    thread::scope(|scope| {
        let _guard = StopGuard(&job.is_stopped);
        for activity in Activity::ALL {
            scope.spawn(move || {
                let _guard = StopGuard(&job.is_stopped);
                // SAFETY: the thread has opened nothing yet.
                unsafe { isolate_descriptors() };
                match activity {
                    Activity::Checkpoints => job.write_checkpoints(),
                    Activity::Locks => job.use_locks(),
                    Activity::Mappings => job.use_mappings(),
                    Activity::Restores => job.restore_files(),
                    Activity::Drains => job.drain_servers(),
                }
            });
        }
        job.wait_for_rounds(&Activity::SHORT);
        administer(job);
    });
    let (duration, call) = *job.longest_call.lock().unwrap();
    println!(
        "the rounds of {:?}: {:?}; the longest call: {call}, {duration:?}",
        Activity::ALL,
        job.round_counts
    );
}

impl Job<'_> {
    /// Waits until each of `activities` has begun and ended a round.
    #[track_caller]
    pub fn wait_for_rounds(&self, activities: &[Activity]) {
        let get_count = |activity: &Activity| self.round_counts[*activity as usize].load(SeqCst);
        for (activity, old_count) in activities.iter().zip(Vec::from_iter(activities.iter().map(get_count))) {
            wait_until(&format!("{activity:?} has ended two rounds"), || {
                assert!(!self.is_stopped.load(SeqCst), "the job has failed");
                get_count(activity) >= old_count + 2
            });
        }
    }

    /// Runs `action` between the job's calls.
    pub fn pause_calls<T>(&self, action: impl FnOnce() -> T) -> T {
        let _guard = self.call_gate.write().unwrap();
        action()
    }

    #[track_caller]
    fn time_call<T>(&self, name: &'static str, call: impl FnOnce() -> T) -> T {
        let _guard = self.call_gate.read().unwrap();
        let start_time = Instant::now();
        let (result, duration) = (call(), start_time.elapsed());
        assert!(duration < MAX_CALL_DURATION, "{name} took {duration:?}");
        let mut longest_call = self.longest_call.lock().unwrap();
        *longest_call = (*longest_call).max((duration, name));
        result
    }

    fn run_rounds(&self, activity: Activity, mut run_round: impl FnMut(u64)) {
        while !self.is_stopped.load(SeqCst) {
            let round_count = &self.round_counts[activity as usize];
            run_round(round_count.load(SeqCst));
            round_count.fetch_add(1, SeqCst);
            thread::sleep(ROUND_INTERVAL);
        }
    }

    fn open_on_all_mounts(&self, name: &str) -> [File; MOUNT_COUNT] {
        std::array::from_fn(|mount_index| {
            self.time_call("open", || self.cluster.open_file(mount_index, name))
        })
    }

    fn write_range(&self, file: &File, offset: usize, data: &[u8]) {
        self.time_call("pwrite", || file.write_all_at(data, offset as u64)).unwrap();
    }

    #[track_caller]
    fn assert_range(&self, file: &File, offset: usize, expected: &[u8]) {
        let mut actual = vec![0; expected.len()];
        self.time_call("pread", || file.read_exact_at(&mut actual, offset as u64)).unwrap();
        assert!(actual == expected, "the {} bytes at offset {offset} differ", expected.len());
    }

    /// Each mount writes interleaved records, and the next mount reads them. Returns the file's content.
    fn write_checkpoint(&self, files: &[File; MOUNT_COUNT], seed: u64) -> Vec<u8> {
        let content = generate_data(seed, MOUNT_COUNT * RECORD_SIZES.iter().sum::<usize>());
        thread::scope(|scope| {
            for rank in 0..MOUNT_COUNT {
                let content = &content;
                scope.spawn(move || {
                    let mut start = 0;
                    for size in RECORD_SIZES {
                        let offset = start + rank * size;
                        self.write_range(&files[rank], offset, &content[offset..][..size]);
                        self.assert_range(
                            &files[(rank + 1) % MOUNT_COUNT],
                            offset,
                            &content[offset..][..size],
                        );
                        start += MOUNT_COUNT * size;
                    }
                    self.time_call("fsync", || files[rank].sync_all()).unwrap();
                });
            }
        });
        content
    }

    /// Overwrites a file that stays open, and replaces another by a rename.
    fn write_checkpoints(&self) {
        let (open_files, mut last_content) = (self.open_on_all_mounts("open-checkpoint"), None::<Vec<u8>>);
        self.run_rounds(Activity::Checkpoints, |round| {
            if round % 2 == 0 {
                self.write_checkpoint(&open_files, round);
                return;
            }
            let get_path = |name| self.cluster.get_path(round as usize % MOUNT_COUNT, name);
            if let Some(content) = &last_content {
                let file = self.time_call("open", || File::open(get_path("checkpoint"))).unwrap();
                assert_eq!(self.time_call("fstat", || file.metadata()).unwrap().len(), content.len() as u64);
                self.assert_range(&file, 0, content);
            }
            let files = self.open_on_all_mounts("checkpoint.new");
            last_content = Some(self.write_checkpoint(&files, round));
            self.time_call("close", || drop(files));
            self.time_call("rename", || fs::rename(get_path("checkpoint.new"), get_path("checkpoint")))
                .unwrap();
        });
    }

    /// Each mount holds one lock throughout, and takes another to increment a counter.
    fn use_locks(&self) {
        let held_files = [0, 1, 2].map(|index| self.open_on_all_mounts(&format!("held-{index}")));
        (0..MOUNT_COUNT).for_each(|index| held_files[index][index].lock().unwrap());
        let counters = self.open_on_all_mounts("counter");
        self.write_range(&counters[0], 0, &0_u64.to_le_bytes());
        self.run_rounds(Activity::Locks, |round| {
            for (index, counter) in counters.iter().enumerate() {
                let next_index = (index + 1) % MOUNT_COUNT;
                let result = self.time_call("flock", || held_files[index][next_index].try_lock());
                assert!(matches!(result, Err(TryLockError::WouldBlock)), "mount {index}: {result:?}");
                // A write fails once its lock is lost.
                self.write_range(&held_files[index][index], 0, b"held");

                let lock_range =
                    |file, command, kind| self.time_call("fcntl", || control_lock(file, command, kind, 0..8));
                lock_range(counter, F_OFD_SETLKW, F_WRLCK).unwrap();
                let error = lock_range(&counters[next_index], F_OFD_SETLK, F_WRLCK).err();
                assert_eq!(error.and_then(|error| error.raw_os_error()), Some(libc::EAGAIN));
                let value = round * MOUNT_COUNT as u64 + index as u64;
                self.assert_range(counter, 0, &value.to_le_bytes());
                self.write_range(counter, 0, &(value + 1).to_le_bytes());
                lock_range(counter, F_OFD_SETLK, F_UNLCK).unwrap();
            }
        });
    }

    /// Each mount stores to its own page, which stays dirty until the next round. All mounts load it.
    fn use_mappings(&self) {
        let files = self.open_on_all_mounts("mapped");
        self.write_range(&files[0], 0, &[0; MOUNT_COUNT * PAGE_SIZE]);
        let mappings = files.each_ref().map(|file| Mapping::new(file, MOUNT_COUNT * PAGE_SIZE));
        self.run_rounds(Activity::Mappings, |round| {
            for (index, writer) in mappings.iter().enumerate() {
                let offset = index * PAGE_SIZE;
                self.time_call("msync", || writer.sync_pages());
                for (file, mapping) in files.iter().zip(&mappings) {
                    let actual = self.time_call("load", || mapping.try_read(offset..offset + 1)).unwrap();
                    assert_eq!(actual, [round as u8], "the store of mount {index} in round {round}");
                    self.assert_range(file, offset, &actual);
                }
                self.time_call("store", || writer.store_byte(offset, (round + 1) as u8));
            }
        });
    }

    /// Releases a file, and reads and overwrites it during its restore. Each release's CLI works on each mount.
    fn restore_files(&self) {
        let mut content = generate_data(0, MIB);
        self.write_range(&self.open_on_all_mounts("archived")[0], 0, &content);
        self.run_rounds(Activity::Restores, |round| {
            let (release, mount_index) = (Release::ALL[round as usize % 2], round as usize % MOUNT_COUNT);
            for command in ["archive", "release", "restore --detach -W 1M"] {
                run_command_of(self.cluster, release, &format!("{command} mnt/{mount_index}/archived"));
            }
            let (files, data) = (self.open_on_all_mounts("archived"), generate_data(round, 100 * KIB));
            self.write_range(&files[mount_index], 500 * KIB, &data);
            content[500 * KIB..][..data.len()].copy_from_slice(&data);
            files.iter().for_each(|file| self.assert_range(file, 0, &content));
        });
    }

    fn drain_servers(&self) {
        self.run_rounds(Activity::Drains, |round| {
            let (release, server) = (Release::ALL[round as usize % 2], round as usize % super::SERVER_COUNT);
            run_command_of(self.cluster, release, &format!("server drain --wait --force {server}"));
            run_command_of(self.cluster, release, &format!("server drain --cancel {server}"));
        });
    }
}
