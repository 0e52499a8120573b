//! Kills a mount's worker between a request's last effect and its reply, or stops a thread that has read a request.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use crate::support::TestCluster;
use crate::workers::MOUNT;

/// The size of `fuse_out_header`, whose second field is the negated errno.
const REPLY_HEADER_SIZE: u32 = 16;
const PTRACE_GET_SYSCALL_INFO: libc::c_long = 0x420e;
const PTRACE_SYSCALL_INFO_ENTRY: u64 = 1;
pub const RMDIR_OPCODE: u64 = 11;
pub const RENAME_OPCODE: u64 = 12;
pub const READ_OPCODE: u64 = 15;
const RELEASE_OPCODE: u64 = 18;
const RELEASE_DELAY: Duration = Duration::from_secs(1);
const KILL_TIMEOUT: Duration = Duration::from_secs(120);

fn call_ptrace(request: libc::c_long, thread_id: i32, address: usize, data: usize) {
    // SAFETY: the only request that writes to this process gets a buffer and its size.
    // A thread can exit at any time, so a failure is ignored.
    unsafe { libc::syscall(libc::SYS_ptrace, request, thread_id, address, data) };
}

/// Returns `ptrace_syscall_info`: the kind of stop, two registers, the call's number and its arguments.
fn get_call_info(thread_id: i32) -> [u64; 11] {
    let mut info = [0u64; 11];
    call_ptrace(
        PTRACE_GET_SYSCALL_INFO,
        thread_id,
        size_of_val(&info),
        info.as_mut_ptr().expose_provenance(),
    );
    info
}

fn read_word(memory: &File, address: u64) -> Option<u64> {
    let mut bytes = [0; 8];
    memory.read_exact_at(&mut bytes, address).ok().map(|()| u64::from_le_bytes(bytes))
}

/// Stops all threads of the process, and returns its memory.
fn attach_process(process_id: i32) -> File {
    // `/proc/PID/mem` belongs to the real user.
    // SAFETY: the call has no preconditions.
    unsafe { libc::setfsuid(libc::geteuid()) };
    let memory = File::open(format!("/proc/{process_id}/mem")).unwrap();
    let threads = Vec::from_iter(fs::read_dir(format!("/proc/{process_id}/task")).unwrap().flatten());
    for entry in &threads {
        let thread_id = entry.file_name().to_str().unwrap().parse().unwrap();
        call_ptrace(libc::PTRACE_SEIZE as _, thread_id, 0, libc::PTRACE_O_TRACESYSGOOD as usize);
        call_ptrace(libc::PTRACE_INTERRUPT as _, thread_id, 0, 0);
    }
    // A thread that has not left its interrupted `read` yet could return a request from it, whose entry no stop reports.
    let is_running = |entry: &fs::DirEntry| {
        let status = fs::read_to_string(entry.path().join("status")).unwrap_or_default();
        let has_line = |line: &str| status.contains(line);
        (has_line("\nState:\tR") || has_line("\nState:\tS")) && !has_line("\nTracerPid:\t0\n")
    };
    while threads.iter().any(is_running) {
        thread::sleep(Duration::from_micros(100));
    }
    memory
}

fn resume_thread(thread_id: i32, status: i32) {
    let signal = libc::WSTOPSIG(status) & 0x7f;
    let delivered_signal = if signal == libc::SIGTRAP { 0 } else { signal };
    call_ptrace(libc::PTRACE_SYSCALL as _, thread_id, 0, delivered_signal as usize);
}

/// Returns whether the stopped thread is entering a `writev` of a FUSE reply with `errno`.
fn is_sending_reply(memory: &File, thread_id: i32, errno: i32) -> bool {
    let (info, read_word) = (get_call_info(thread_id), |address| read_word(memory, address));
    let expected_header = u64::from(REPLY_HEADER_SIZE) | u64::from((-errno).cast_unsigned()) << 32;
    (info[0] & 0xff, info[3]) == (PTRACE_SYSCALL_INFO_ENTRY, libc::SYS_writev as u64)
        && read_word(info[5]).and_then(read_word) == Some(expected_header)
}

/// Returns whether it has killed the worker. It returns once the worker has ended.
fn trace_worker(process_id: i32, errno: i32, on_attach: impl FnOnce()) -> bool {
    let memory = attach_process(process_id);
    on_attach();
    let (mut status, mut is_killed) = (0, false);
    // SAFETY: `status` is valid. `__WNOTHREAD` leaves the children of other threads alone.
    while let thread_id @ 1.. = unsafe { libc::waitpid(-1, &mut status, libc::__WALL | libc::__WNOTHREAD) } {
        if !is_killed && is_sending_reply(&memory, thread_id, errno) {
            // SAFETY: the call has no preconditions.
            is_killed = unsafe { libc::kill(process_id, libc::SIGKILL) } == 0;
        } else if !is_killed {
            resume_thread(thread_id, status);
        }
    }
    is_killed
}

/// Runs `call`, and kills the first mount's worker when that is about to reply with `errno`.
pub fn kill_worker_before_reply<T>(cluster: &TestCluster, errno: i32, call: impl FnOnce() -> T) -> T {
    let process_id = cluster.get_worker_id(MOUNT).unwrap();
    let (sender, receiver) = mpsc::channel();
    let tracer = thread::spawn(move || trace_worker(process_id, errno, || sender.send(()).unwrap()));
    receiver.recv().unwrap();
    let result = call();
    crate::support::wait_until("the worker is killed", || tracer.is_finished());
    assert!(tracer.join().unwrap());
    result
}

/// Calls `notify` once it has attached, and again once a thread has read a request with `opcode`. That thread stays stopped until
/// `duration` has passed and the calling thread's exit detaches it, or until the worker ends. Returns whether
/// the worker still runs.
fn stop_request_thread(process_id: i32, opcode: u64, duration: Duration, notify: impl Fn()) -> bool {
    let (memory, mut read_buffers) = (attach_process(process_id), HashMap::new());
    notify();
    let (mut status, mut deadline) = (0, None);
    while deadline.is_none_or(|deadline| Instant::now() < deadline) {
        // SAFETY: `status` is valid.
        let thread_id =
            unsafe { libc::waitpid(-1, &mut status, libc::__WALL | libc::__WNOTHREAD | libc::WNOHANG) };
        if thread_id < 0 {
            return false;
        }
        if thread_id == 0 {
            thread::sleep(Duration::from_micros(100));
            continue;
        }
        let info = get_call_info(thread_id);
        if (info[0] & 0xff, info[3]) == (PTRACE_SYSCALL_INFO_ENTRY, libc::SYS_read as u64) {
            read_buffers.insert(thread_id, info[5]);
        } else if let Some(address) = read_buffers.remove(&thread_id)
            // `fuse_in_header` begins with the length, which the call has returned, and the opcode.
            && read_word(&memory, address) == Some(info[3] | opcode << 32)
            && deadline.is_none()
        {
            deadline = Some(Instant::now() + duration);
            notify();
            continue;
        }
        resume_thread(thread_id, status);
    }
    true
}

/// Closes `file` of the first mount, and runs `call` while the thread that has read the release is stopped.
pub fn run_during_release<T>(cluster: &TestCluster, file: File, call: impl FnOnce() -> T) -> T {
    let process_id = cluster.get_worker_id(MOUNT).unwrap();
    let (sender, receiver) = mpsc::channel();
    let tracer = thread::spawn(move || {
        stop_request_thread(process_id, RELEASE_OPCODE, RELEASE_DELAY, || sender.send(()).unwrap())
    });
    receiver.recv().unwrap();
    drop(file);
    receiver.recv().unwrap();
    let result = call();
    assert!(tracer.join().unwrap(), "the worker has exited");
    result
}

/// Runs `call`. Once the first mount's worker has read its request with `opcode`, runs `action` and kills that worker.
pub fn kill_worker_before_request<T: Send>(
    cluster: &TestCluster,
    opcode: u64,
    action: impl FnOnce(),
    call: impl FnOnce() -> T + Send,
) -> T {
    let process_id = cluster.get_worker_id(MOUNT).unwrap();
    let (sender, receiver) = mpsc::channel();
    let tracer = thread::spawn(move || {
        stop_request_thread(process_id, opcode, KILL_TIMEOUT, || sender.send(()).unwrap())
    });
    receiver.recv().unwrap();
    thread::scope(|scope| {
        let caller = scope.spawn(call);
        receiver.recv().unwrap();
        action();
        // SAFETY: the call has no preconditions.
        unsafe { libc::kill(process_id, libc::SIGKILL) };
        assert!(!tracer.join().unwrap(), "the worker still runs");
        caller.join().unwrap()
    })
}
