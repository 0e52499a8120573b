//! Scenarios whose calls use the kernel's cached pages and size. Each function is one round.
//!
//! Readers keep their files open and never call `fstat`, because `open` and `fstat` could refresh the cache. They use
//! only hard mounts, because a page fault reports a timeout in the same way as the end of the file.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use libc::{O_DIRECT, O_RDONLY, O_RDWR, O_WRONLY};
use rand::RngExt;
use stripefs_layout::KIB;

use super::shared_files::ROUND_DURATION;
use super::worker::{CallResult, CallerHandle, TestFile, Worker};
use crate::cell::CELL_SIZE;
use crate::history::Interface::{self, *};
use crate::history::Operation;

const THREAD_COUNT: usize = 4;
/// Each thread has one file open in each of the three scenarios, and a second one in `pages`.
pub const CALLER_COUNT: usize = 4 * THREAD_COUNT;
const ATOMIC_INTERFACES: [Interface; 3] = [SystemCall, Aio, IoUring];
const READ_INTERFACES: [Interface; 6] = [SystemCall, Aio, IoUring, Sendfile, Mapping, Mapping];
pub const READ_FLAGS: [i32; 4] = [O_RDONLY, O_RDONLY, O_RDWR, O_RDWR | O_DIRECT];
const WRITE_FLAGS: [i32; 3] = [O_WRONLY, O_RDWR, O_RDWR | O_DIRECT];
/// Files that grow stay below this size, and so within a mapping.
const SIZE_LIMIT: u64 = super::interfaces::MAPPING_SIZE / 2;

/// Repeats `step` on all threads for a round, each with an open file, then reads and removes the file.
fn run_round(
    worker: &mut Worker,
    file: &TestFile,
    flag_choices: &[i32],
    step: impl Fn(&mut Worker, &mut CallerHandle, usize) -> CallResult + Sync,
) {
    let deadline = Instant::now() + ROUND_DURATION;
    worker.run_threads(THREAD_COUNT, |worker, thread_index| {
        worker.retry_task(|worker| {
            let flags = worker.choose_item(flag_choices);
            worker.use_caller(file, thread_index, flags, |worker, handle| {
                while Instant::now() < deadline && worker.workload.is_running() {
                    step(worker, handle, thread_index)?;
                }
                Ok(())
            })
        });
    });
    worker.read_whole_file(file);
    worker.remove_file(file);
}

fn read_range(worker: &mut Worker, handle: &mut CallerHandle, offset: u64, length: u64) -> CallResult {
    let interface = worker.choose_item(&READ_INTERFACES);
    worker.run_operation(handle, interface, Operation::Read { offset, length, runs: Vec::new() })
}

/// Reads from `offset` or from shortly before it.
fn read_near(worker: &mut Worker, handle: &mut CallerHandle, offset: u64) -> CallResult {
    let distance = if worker.random.random() { 0 } else { worker.choose_length(16 * KIB) };
    let length = distance + worker.choose_length(32 * KIB);
    read_range(worker, handle, offset.saturating_sub(distance), length)
}

/// Overwrites, extends, punches or truncates the file. Returns the offset at which the change starts.
fn change_file(worker: &mut Worker, handle: &mut CallerHandle, size: &AtomicU64) -> CallResult<u64> {
    let old_size = size.load(Ordering::Relaxed);
    let (id, length) = (worker.workload.allocate_number(), worker.choose_length(32 * KIB));
    let offset = worker.choose_skewed_offset(old_size);
    let (offset, operation) = match worker.random.random_range(0..100) {
        choice if choice < 3 || old_size > SIZE_LIMIT => {
            size.store(offset, Ordering::Relaxed);
            (offset, Operation::Truncate { size: offset })
        }
        3..8 => (offset, Operation::Punch { offset, length }),
        choice => {
            let offset = if choice < 50 { old_size } else { offset };
            size.fetch_max(offset + length, Ordering::Relaxed);
            (offset, Operation::Write { id, offset, length })
        }
    };
    let is_write = matches!(operation, Operation::Write { .. });
    let interface = if is_write { worker.choose_item(&ATOMIC_INTERFACES) } else { SystemCall };
    worker.run_operation(handle, interface, operation).map(|()| offset)
}

/// A thread changes the file on one mount, and at once reads the change on another. In a third of the rounds
/// there is one writer, which pauses long enough for the file to be sealed.
pub fn read_changed_pages(worker: &mut Worker) {
    let file = worker.create_file("pages");
    let writer_count = worker.random.random_range(1..=3);
    // An estimate, which only selects offsets.
    let size = AtomicU64::new(0);
    run_round(worker, &file, &READ_FLAGS, |worker, reader, thread_index| {
        worker.wait_for_rate_limit(0);
        if thread_index >= writer_count {
            let size = size.load(Ordering::Relaxed);
            let offset = if worker.random.random() { size } else { worker.choose_skewed_offset(size) };
            return read_near(worker, reader, offset);
        }
        let flags = worker.choose_item(&WRITE_FLAGS);
        worker.use_caller(&file, thread_index + 1, flags, |worker, writer| {
            (0..worker.random.random_range(1..50)).try_for_each(|_| {
                worker.wait_for_rate_limit(0);
                let offset = change_file(worker, writer, &size)?;
                read_near(worker, reader, offset)
            })
        })?;
        if writer_count == 1 {
            let idle_duration = Duration::from_millis(worker.random.random_range(0..8000));
            worker.workload.wait_until(idle_duration, || false);
        }
        Ok(())
    });
}

/// Threads on different mounts own interleaved records of the same pages. Each changes its records through a mapping or
/// by a write, and reads everyone's. The last thread extends the file from its last mapped page instead.
pub fn store_to_shared_pages(worker: &mut Worker) {
    const OWNER_COUNT: u64 = THREAD_COUNT as u64 - 1;
    const RECORDS_PER_OWNER: u64 = 5;
    let file = worker.create_file("mapped");
    let length = worker.choose_item(&[CELL_SIZE, 208, 1008, 4112]);
    let records_end = OWNER_COUNT * RECORDS_PER_OWNER * length;
    worker.retry_task(|worker| {
        let handle = worker.open_file(&file, 0, Some(0))?;
        worker.truncate_file(&handle, records_end)
    });
    let size = AtomicU64::new(records_end);
    run_round(worker, &file, &[O_RDWR], |worker, handle, thread_index| {
        worker.wait_for_rate_limit(0);
        let id = worker.workload.allocate_number();
        let mut interface = worker.choose_item(&ATOMIC_INTERFACES);
        let (offset, length) = if thread_index as u64 == OWNER_COUNT {
            (size.fetch_add(CELL_SIZE, Ordering::Relaxed).min(SIZE_LIMIT), CELL_SIZE)
        } else {
            if worker.random.random_bool(0.7) {
                interface = Mapping;
            }
            let row_index = worker.random.random_range(0..RECORDS_PER_OWNER);
            ((row_index * OWNER_COUNT + thread_index as u64) * length, length)
        };
        worker.run_operation(handle, interface, Operation::Write { id, offset, length })?;
        read_range(worker, handle, 0, records_end + 8 * KIB)
    });
}

/// Threads append with `RWF_APPEND` through descriptors without `O_APPEND`, and read near the end of the file.
pub fn append_with_flag(worker: &mut Worker) {
    let file = worker.create_file("append-flag");
    // A lower bound of the size.
    let size = AtomicU64::new(0);
    run_round(worker, &file, &[O_RDWR, O_RDWR | O_DIRECT], |worker, handle, thread_index| {
        worker.wait_for_rate_limit(0);
        let old_size = size.load(Ordering::Relaxed).min(SIZE_LIMIT);
        if thread_index > 0 && old_size < SIZE_LIMIT {
            let (id, length) = (worker.workload.allocate_number(), worker.choose_length(KIB));
            let interface = worker.choose_item(&ATOMIC_INTERFACES);
            worker.run_operation(handle, interface, Operation::Append { id, length })?;
            size.fetch_add(length, Ordering::Relaxed);
        }
        read_near(worker, handle, old_size)
    });
}
