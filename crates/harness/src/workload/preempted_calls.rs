//! A call gets no CPU after its reply. Meanwhile another mount changes the file, and the caller's mount reads it.

use std::thread;
use std::time::{Duration, Instant};

use libc::{O_PATH, O_RDWR};
use rand::RngExt;
use stripefs_layout::KIB;

use super::caller::MODE_CHANGE_NAME;
use super::kernel_cache::READ_FLAGS;
use super::worker::{CallResult, CallerHandle, TestFile, Worker};
use crate::cell::CELL_SIZE;
use crate::history::Interface::{self, Mapping, Sendfile, SystemCall};
use crate::history::Operation;

/// The preempted caller, the reader on its mount, and the remote writer.
pub const CALLER_COUNT: usize = 3;
const MAX_INITIAL_SIZE: u64 = 12 * KIB;
const MAX_CHANGE_LENGTH: u64 = 8 * KIB;
const MAX_FILE_SIZE: u64 = 2 * MAX_INITIAL_SIZE + MAX_CHANGE_LENGTH;

/// Returns a write, truncate or punch for a file that initially has `size` bytes.
fn choose_change(worker: &mut Worker, size: u64) -> Operation {
    let (id, length) = (worker.workload.allocate_number(), worker.choose_length(MAX_CHANGE_LENGTH));
    let offset = worker.random.random_range(0..=size / CELL_SIZE) * CELL_SIZE;
    match worker.random.random_range(0..6) {
        0 => Operation::Truncate { size: offset },
        1 => Operation::Truncate { size: size + length },
        2 => Operation::Punch { offset, length },
        3 => Operation::Write { id, offset, length },
        _ => Operation::Write { id, offset: size + offset, length },
    }
}

fn read_file(worker: &mut Worker, reader: &mut CallerHandle, interfaces: &[Interface]) -> CallResult {
    interfaces.iter().try_for_each(|&interface| {
        let operation = Operation::Read { offset: 0, length: MAX_FILE_SIZE, runs: Vec::new() };
        worker.run_operation(reader, interface, operation)
    })
}

/// `remote` belongs to another mount than `mount_index`.
fn run_calls(
    worker: &mut Worker,
    file: &TestFile,
    mount_index: usize,
    remote: &mut CallerHandle,
) -> CallResult {
    let size = worker.random.random_range(1..=MAX_INITIAL_SIZE / CELL_SIZE) * CELL_SIZE;
    let id = worker.workload.allocate_number();
    worker.run_operation(remote, SystemCall, Operation::Write { id, offset: 0, length: size })?;
    let changes_mode = worker.random.random_bool(0.4);
    // A mount knows less about a file that it does not have open.
    let is_closed = changes_mode && worker.random.random_bool(0.7);
    let operation =
        if changes_mode { Operation::Other(MODE_CHANGE_NAME.into()) } else { choose_change(worker, size) };
    let mut local_worker = Worker::new(worker.workload, worker.random.random());
    local_worker.rate_limit = None;
    let run_local_call = move || {
        let flags = if is_closed { O_PATH } else { O_RDWR };
        local_worker.use_caller(file, mount_index, flags, |worker, local| {
            local.is_preempted = true;
            worker.run_operation(local, SystemCall, operation)
        })
    };
    let wait_for_next_change =
        |worker: &mut Worker| thread::sleep(Duration::from_millis(worker.random.random_range(20..120)));
    thread::scope(|scope| {
        let (mut run_local_call, mut local_thread) = (Some(run_local_call), None);
        if is_closed {
            local_thread = run_local_call.take().map(|call| scope.spawn(call));
            wait_for_next_change(worker);
            let change = choose_change(worker, size);
            worker.run_operation(remote, SystemCall, change)?;
        }
        let flags = worker.choose_item(&READ_FLAGS);
        worker.use_caller(file, mount_index, flags, |worker, reader| {
            let mut interfaces: &[_] = &[Sendfile, Mapping];
            read_file(worker, reader, interfaces)?;
            let local_thread = local_thread.or_else(|| run_local_call.map(|call| scope.spawn(call)));
            wait_for_next_change(worker);
            // A change after the call's return could repair the kernel's cache.
            while local_thread.as_ref().is_some_and(|thread| !thread.is_finished()) {
                let change = choose_change(worker, size);
                // By docs/user/semantics.md, `sendfile` can fail beside a change that a truncate has overtaken.
                if !changes_mode && matches!(change, Operation::Truncate { .. }) {
                    interfaces = &[Mapping];
                }
                if !is_closed {
                    worker.run_operation(remote, SystemCall, change)?;
                }
                read_file(worker, reader, interfaces)?;
                wait_for_next_change(worker);
            }
            read_file(worker, reader, &[Sendfile, Mapping])
        })
    })
}

/// Runs one round.
pub fn change_beside_preempted_call(worker: &mut Worker) {
    // The file is small, and the limit would count the final read's whole buffer.
    worker.rate_limit = None;
    let (file, mount_index) = (worker.create_file("preempted"), worker.choose_mount());
    let start_time = Instant::now();
    let run_round =
        |worker: &mut Worker, remote: &mut CallerHandle| run_calls(worker, &file, mount_index, remote);
    if worker.use_caller(&file, mount_index + 1, O_RDWR, run_round).is_ok() {
        worker.report_progress("preempted calls");
    }
    worker.read_whole_file(&file);
    worker.remove_file(&file);
    // The other scenarios get the CPU for at least half of the time.
    worker.workload.wait_until(start_time.elapsed(), || false);
}
