//! Scenarios in which threads on several mounts share a file. The checker judges their results.
//! Each function is one round.

use std::fs::File;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use rand::RngExt;
use stripefs_layout::{KIB, MIB};

use super::worker::{CallResult, Handle, TestFile, Worker};
use crate::cell::CELL_SIZE;

pub const ROUND_DURATION: Duration = Duration::from_secs(20);
const RANK_COUNT: usize = 6;
const MAX_RANK_SIZE: u64 = 8 * MIB;
const MAX_RECORD_COUNT: u64 = 400;
const COLD_FILE_COUNT: usize = 48;
const IDLE_FILE_COUNT: usize = 24;

/// Repeats `step` on `thread_count` threads for a round, then reads and removes the file.
fn run_round(
    worker: &mut Worker,
    file: &TestFile,
    (thread_count, flags): (usize, i32),
    step: impl Fn(&mut Worker, &Handle, usize) -> CallResult + Sync,
) {
    let deadline = Instant::now() + ROUND_DURATION;
    worker.run_threads(thread_count, |worker, thread_index| {
        worker.retry_task(|worker| {
            let handle = worker.open_file(file, thread_index, Some(flags))?;
            while Instant::now() < deadline && worker.workload.is_running() {
                step(worker, &handle, thread_index)?;
            }
            Ok(())
        });
    });
    worker.read_whole_file(file);
    worker.remove_file(file);
}

/// Reads across the end of the file, where a hole and a write in progress are hardest to tell apart.
fn read_at_end(worker: &mut Worker, handle: &Handle) -> CallResult {
    let offset = worker.get_size(handle)?.saturating_sub(worker.choose_length(256 * KIB));
    let length = worker.choose_length(MIB);
    worker.read_cells(handle, offset / CELL_SIZE * CELL_SIZE, length).map(drop)
}

/// Ranks write interleaved records to a growing file, fsync, and overwrite it. After each pass every rank
/// verifies another rank's records, which another mount wrote.
pub fn write_checkpoint(worker: &mut Worker) {
    let file = worker.create_file("checkpoint");
    for _ in 0..2 {
        let record_size = [1008, 2880, 47_008, MIB, 3 * MIB + 16][worker.random.random_range(0..5)];
        write_checkpoint_pass(worker, &file, record_size);
        worker.report_progress("checkpoints");
    }
    worker.remove_file(&file);
}

pub fn write_checkpoint_pass(worker: &mut Worker, file: &TestFile, record_size: u64) {
    write_ranks(worker, file, record_size, 1)
}

/// Like [`write_checkpoint_pass`], with each rank replaced by `group_size` ranks on the same mount.
pub fn write_ranks(worker: &mut Worker, file: &TestFile, record_size: u64, group_size: usize) {
    let record_count = (MAX_RANK_SIZE / record_size).min(MAX_RECORD_COUNT) / group_size as u64;
    let rank_count = RANK_COUNT * group_size;
    let list_offsets = |rank: usize| {
        (0..record_count).map(move |index| (index * rank_count as u64 + rank as u64) * record_size)
    };
    let writer_count = AtomicUsize::new(rank_count);
    worker.run_threads(rank_count + 1, |worker, rank| {
        // Paced writes would rarely overlap.
        worker.rate_limit.take_if(|_| group_size > 1 && rank < rank_count);
        let mut offsets = list_offsets(rank).peekable();
        worker.retry_task(|worker| {
            let handle = worker.open_file(file, rank / group_size, (rank < rank_count).then_some(0))?;
            if rank == rank_count {
                while writer_count.load(Ordering::Relaxed) > 0 {
                    read_at_end(worker, &handle)?;
                }
                return Ok(());
            }
            while let Some(&offset) = offsets.peek().filter(|_| worker.workload.is_running()) {
                worker.write_cells(&handle, Some(offset), record_size)?;
                offsets.next();
            }
            worker.call_on_handle(&handle, "fsync", File::sync_all)?;
            writer_count.fetch_sub(1, Ordering::Relaxed);
            Ok(())
        });
    });
    worker.run_threads(rank_count, |worker, rank| {
        worker.retry_task(|worker| {
            let handle = worker.open_file(file, rank / group_size + 1, None)?;
            list_offsets(rank)
                .try_for_each(|offset| worker.read_cells(&handle, offset, record_size).map(drop))
        });
    });
}

/// Three writers and two readers overlap in a small range around the end of a stripe unit.
pub fn overwrite_hot_range(worker: &mut Worker) {
    const HOT_SIZE: u64 = 16 * KIB;
    let file = worker.create_file("hot");
    let start = file.stripe_size - HOT_SIZE / 2;
    run_round(worker, &file, (5, 0), |worker, handle, thread_index| {
        if thread_index >= 3 {
            return worker.read_cells(handle, start, HOT_SIZE).map(drop);
        }
        let [first, last] = [(); 2].map(|()| worker.random.random_range(0..HOT_SIZE / CELL_SIZE) * CELL_SIZE);
        worker.write_cells(handle, Some(start + first.min(last)), first.abs_diff(last) + CELL_SIZE)
    });
}

/// Skewed writes, reads and hole punches of all sizes in a sparse file.
pub fn access_random_ranges(worker: &mut Worker) {
    let file = worker.create_file("random");
    run_round(worker, &file, (3, 0), |worker, handle, _| {
        let (offset, length) = (worker.choose_skewed_offset(24 * MIB), worker.choose_length(3 * MIB));
        match worker.random.random_range(0..100) {
            0..45 => worker.write_cells(handle, Some(offset), length),
            45..90 => worker.read_cells(handle, offset, length).map(drop),
            90..93 => worker.punch_hole(handle, offset, length),
            93..95 => worker.call_on_handle(handle, "fsync", File::sync_all),
            _ => read_at_end(worker, handle),
        }
    });
}

/// Truncates race with extending writes, and with reads at the end of the file.
pub fn truncate_under_writes(worker: &mut Worker) {
    let file = worker.create_file("truncate");
    let size_limit = 3 * file.stripe_size;
    run_round(worker, &file, (3, 0), |worker, handle, _| {
        let offset = worker.random.random_range(0..size_limit / CELL_SIZE) * CELL_SIZE;
        let length = worker.choose_length(128 * KIB);
        match worker.random.random_range(0..100) {
            0..3 => worker.truncate_file(handle, offset),
            3..45 => worker.write_cells(handle, Some(offset), length),
            45..60 => worker.read_cells(handle, offset, length).map(drop),
            _ => read_at_end(worker, handle),
        }
    });
}

/// Three threads append while a fourth follows the end of the file.
pub fn append_records(worker: &mut Worker) {
    let file = worker.create_file("append");
    run_round(worker, &file, (4, libc::O_APPEND), |worker, handle, thread_index| {
        let length = worker.choose_length(4 * KIB);
        if thread_index == 3 { read_at_end(worker, handle) } else { worker.write_cells(handle, None, length) }
    });
}

/// Readers on all mounts cache a sealed file, through open and through new handles. Every few seconds it is
/// written, punched or truncated.
pub fn change_cached_file(worker: &mut Worker) {
    const SIZE_LIMIT: u64 = 6 * MIB;
    let file = worker.create_file("cached");
    let deadline = Instant::now() + 3 * ROUND_DURATION;
    let mount_count = worker.workload.mounts.len();
    worker.run_threads(mount_count + 1, |worker, thread_index| {
        while Instant::now() < deadline && worker.workload.is_running() {
            let _ = if thread_index < mount_count {
                worker.open_file(&file, thread_index, None).and_then(|handle| {
                    let (start, length) =
                        (worker.choose_skewed_offset(SIZE_LIMIT), worker.choose_length(256 * KIB));
                    (0..8).try_for_each(|index| {
                        worker.read_cells(&handle, start + index * length, length).map(drop)
                    })?;
                    read_at_end(worker, &handle)
                })
            } else {
                let mount_index = worker.choose_mount();
                let (offset, length) =
                    (worker.choose_skewed_offset(SIZE_LIMIT), worker.choose_length(SIZE_LIMIT));
                let result = worker.open_file(&file, mount_index, Some(0)).and_then(|handle| {
                    match worker.random.random_range(0..6) {
                        0 => worker.truncate_file(&handle, offset),
                        1 => worker.punch_hole(&handle, 0, length),
                        2 => worker.write_cells(&handle, Some(offset), length),
                        _ => worker.write_cells(&handle, Some(0), offset + MIB),
                    }
                });
                let idle_duration = Duration::from_millis(worker.random.random_range(0..8000));
                worker.workload.wait_until(idle_duration, || false);
                result
            };
        }
    });
    worker.read_whole_file(&file);
    worker.remove_file(&file);
}

/// Files that nothing uses between the start and the end of the run, so only a repair restores their copies.
pub fn keep_idle_files(worker: &mut Worker) {
    let files: Vec<_> = (0..IDLE_FILE_COUNT).map(|_| worker.create_file("idle")).collect();
    for file in &files {
        worker.workload.live_files.lock().remove(&file.number);
        worker.retry_task(|worker| {
            let handle = worker.open_file(file, 0, Some(0))?;
            worker.write_cells(&handle, Some(0), 256 * KIB)
        });
    }
    while worker.workload.is_running() {
        worker.workload.wait_until(ROUND_DURATION, || false);
    }
    files.iter().for_each(|file| worker.read_whole_file(file));
}

/// Files that last for the whole run, and are closed, sealed and idle during most faults.
pub fn revisit_cold_files(worker: &mut Worker) {
    let mut files = Vec::new();
    while worker.workload.is_running() {
        let is_new = files.len() < COLD_FILE_COUNT;
        if is_new {
            files.push(worker.create_file("cold"));
        }
        let skewed_index = (worker.random.random::<f64>().powi(3) * files.len() as f64) as usize;
        let file = &files[if is_new { files.len() - 1 } else { skewed_index }];
        if is_new || worker.random.random_bool(0.2) {
            let mount_index = worker.choose_mount();
            let (offset, length) = (worker.choose_skewed_offset(MIB), worker.choose_length(MIB));
            let _ = worker
                .open_file(file, mount_index, Some(0))
                .and_then(|handle| worker.write_cells(&handle, Some(offset), length));
        } else {
            worker.read_whole_file(file);
        }
    }
    files.iter().for_each(|file| worker.read_whole_file(file));
}
