//! Kills a mount's worker between a request's last effect and its reply.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::mpsc;
use std::thread;

use crate::support::TestCluster;
use crate::workers::MOUNT;

/// The size of `fuse_out_header`, whose second field is the negated errno.
const REPLY_HEADER_SIZE: u32 = 16;
const PTRACE_GET_SYSCALL_INFO: libc::c_long = 0x420e;
const PTRACE_SYSCALL_INFO_ENTRY: u64 = 1;

fn call_ptrace(request: libc::c_long, thread_id: i32, address: usize, data: usize) {
    // SAFETY: the only request that writes to this process gets a buffer and its size.
    // A thread can exit at any time, so a failure is ignored.
    unsafe { libc::syscall(libc::SYS_ptrace, request, thread_id, address, data) };
}

/// Returns whether the stopped thread is entering a `writev` of a FUSE reply with `errno`.
fn is_sending_reply(memory: &File, thread_id: i32, errno: i32) -> bool {
    // `ptrace_syscall_info`: the kind of stop, two registers, the call's number and its arguments.
    let mut info = [0u64; 11];
    call_ptrace(
        PTRACE_GET_SYSCALL_INFO,
        thread_id,
        size_of_val(&info),
        info.as_mut_ptr().expose_provenance(),
    );
    let read_word = |address| {
        let mut bytes = [0; 8];
        memory.read_exact_at(&mut bytes, address).ok().map(|()| u64::from_le_bytes(bytes))
    };
    let expected_header = u64::from(REPLY_HEADER_SIZE) | u64::from((-errno).cast_unsigned()) << 32;
    (info[0] & 0xff, info[3]) == (PTRACE_SYSCALL_INFO_ENTRY, libc::SYS_writev as u64)
        && read_word(info[5]).and_then(read_word) == Some(expected_header)
}

/// Returns whether it has killed the worker. It returns once the worker has ended.
fn trace_worker(process_id: i32, errno: i32, on_attach: impl FnOnce()) -> bool {
    let memory = File::open(format!("/proc/{process_id}/mem")).unwrap();
    for entry in fs::read_dir(format!("/proc/{process_id}/task")).unwrap() {
        let thread_id = entry.unwrap().file_name().to_str().unwrap().parse().unwrap();
        call_ptrace(libc::PTRACE_SEIZE as _, thread_id, 0, libc::PTRACE_O_TRACESYSGOOD as usize);
        call_ptrace(libc::PTRACE_INTERRUPT as _, thread_id, 0, 0);
    }
    on_attach();
    let (mut status, mut is_killed) = (0, false);
    // SAFETY: `status` is valid. `__WNOTHREAD` leaves the children of other threads alone.
    while let thread_id @ 1.. = unsafe { libc::waitpid(-1, &mut status, libc::__WALL | libc::__WNOTHREAD) } {
        if !is_killed && is_sending_reply(&memory, thread_id, errno) {
            // SAFETY: the call has no preconditions.
            is_killed = unsafe { libc::kill(process_id, libc::SIGKILL) } == 0;
        } else if !is_killed {
            let signal = libc::WSTOPSIG(status) & 0x7f;
            let delivered_signal = if signal == libc::SIGTRAP { 0 } else { signal };
            call_ptrace(libc::PTRACE_SYSCALL as _, thread_id, 0, delivered_signal as usize);
        }
    }
    is_killed
}

/// Runs `call`, and kills the first mount's worker when that is about to reply with `errno`.
pub fn kill_worker_before_reply<T>(cluster: &TestCluster, errno: i32, call: impl FnOnce() -> T) -> T {
    let process_id = cluster.get_worker_id(MOUNT).unwrap();
    let (sender, receiver) = mpsc::channel();
    let tracer = thread::spawn(move || {
        // `/proc/PID/mem` belongs to the real user.
        // SAFETY: the call has no preconditions.
        unsafe { libc::setfsuid(libc::geteuid()) };
        trace_worker(process_id, errno, || sender.send(()).unwrap())
    });
    receiver.recv().unwrap();
    let result = call();
    crate::support::wait_until("the worker is killed", || tracer.is_finished());
    assert!(tracer.join().unwrap());
    result
}
