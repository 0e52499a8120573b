//! Denies a call the CPU after each reply of a mount. The kernel changes a file's cached size and pages only when the
//! caller runs again.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, setrlimit};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_setaffinity};

const PRIORITY: i32 = 1;
/// Several changes of another mount fit into it.
const TIME_SLICE: Duration = Duration::from_millis(400);
/// A call can have several requests. The limit keeps the delay far below the stall limit, also in an outage.
const MAX_DELAY: Duration = Duration::from_millis(1200);

/// Binds this thread and the threads that it creates to one CPU, on which they run until they sleep or yield.
fn enter_real_time_class() -> io::Result<()> {
    let (allowed_cpus, mut cpus) = (sched_getaffinity(None)?, CpuSet::new());
    (0..CpuSet::MAX_CPU).rfind(|&cpu| allowed_cpus.is_set(cpu)).into_iter().for_each(|cpu| cpus.set(cpu));
    sched_setaffinity(None, &cpus)?;
    // SAFETY: `sched_param` is plain data.
    let mut parameters: libc::sched_param = unsafe { std::mem::zeroed() };
    parameters.sched_priority = PRIORITY;
    // SAFETY: `parameters` outlives the call.
    match unsafe { libc::pthread_setschedparam(libc::pthread_self(), libc::SCHED_FIFO, &parameters) } {
        0 => Ok(()),
        errno => Err(io::Error::from_raw_os_error(errno)),
    }
}

/// Must precede a change of the user. Fails unless this process and its children can use [`run_preempted_call`].
pub fn enable_preemption() -> Result<()> {
    ensure!(sched_getaffinity(None)?.count() >= 2, "--preempt-callers needs two CPUs");
    let priority = Some(PRIORITY as u64);
    // Without this limit, only a privileged process passes the next check.
    _ = setrlimit(Resource::Rtprio, Rlimit { current: priority, maximum: priority });
    run_preempted_call(|| Ok(())).context("--preempt-callers needs the right to use SCHED_FIFO")
}

/// Returns whether the thread waits for a request that only precedes a change. Only root can read its stack.
fn is_in_preliminary_request(thread: Pid) -> bool {
    let stack =
        fs::read_to_string(format!("/proc/self/task/{}/stack", thread.as_raw_pid())).unwrap_or_default();
    ["xattr", "getattr"].iter().any(|name| stack.contains(name))
}

/// Runs `call` beside a busy thread of the same real-time priority, which gets the CPU whenever `call` sleeps.
pub fn run_preempted_call<T: Send>(call: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    let (has_returned, deadline) = (&AtomicBool::new(false), Instant::now() + MAX_DELAY);
    let occupy_cpu = move |caller| {
        while !has_returned.load(Ordering::Relaxed) && Instant::now() < deadline {
            if !is_in_preliminary_request(caller) {
                let slice_end = deadline.min(Instant::now() + TIME_SLICE);
                while Instant::now() < slice_end {}
            }
            thread::yield_now();
        }
    };
    thread::scope(|scope| {
        let caller = scope.spawn(move || {
            enter_real_time_class()?;
            let caller = gettid();
            scope.spawn(move || occupy_cpu(caller));
            let result = call();
            has_returned.store(true, Ordering::Relaxed);
            result
        });
        caller.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
