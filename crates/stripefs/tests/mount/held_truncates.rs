//! Stores through a mapping while a truncate has its reply and has not returned.

use std::os::unix::fs::FileExt;
use std::sync::mpsc::{TryRecvError, channel};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use crate::mappings::PAGE_SIZE;
use crate::support::*;
use crate::system_calls::*;
use crate::threads::spawn_blocked_thread;

const MAX_HOLD_DURATION: Duration = Duration::from_millis(900);

fn bind_current_thread(cpu: usize) {
    // SAFETY: an empty set is all zeros, and the size is that of `cpus`.
    unsafe {
        let mut cpus: libc::cpu_set_t = std::mem::zeroed();
        libc::CPU_SET(cpu, &mut cpus);
        assert_eq!(libc::sched_setaffinity(0, size_of_val(&cpus), &cpus), 0);
    }
}

/// The kernel reserves some time for ordinary threads, but none for a second thread with this priority.
pub fn set_real_time_priority() {
    // SAFETY: the pointer is valid for the call.
    let result =
        unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &libc::sched_param { sched_priority: 1 }) };
    assert_eq!(result, 0);
}

/// Runs `during_call` while a real-time thread occupies the CPU of `call`, from before its reply on. That ends after
/// [`MAX_HOLD_DURATION`], because `during_call` may wait for `call`.
pub fn run_during_preempted_call<T>(
    cluster: &TestCluster,
    call: (i64, impl FnOnce() + Send + 'static),
    during_call: impl FnOnce() -> T,
) -> T {
    run_during_preemption(cluster, MAX_HOLD_DURATION, call, during_call)
}

/// Like [`run_during_preempted_call`], for up to `max_duration`.
pub fn run_during_preemption<T>(
    cluster: &TestCluster,
    max_duration: Duration,
    (system_call, call): (i64, impl FnOnce() + Send + 'static),
    during_call: impl FnOnce() -> T,
) -> T {
    // Two of these on one CPU would prolong each other.
    static PREEMPTION: Mutex<()> = Mutex::new(());
    let _guard = PREEMPTION.lock().unwrap_or_else(PoisonError::into_inner);
    // SAFETY: the call has no arguments.
    let cpu = unsafe { libc::sched_getcpu() } as usize;
    let pause = pause_storage_servers(cluster);
    let caller = spawn_blocked_thread(system_call, move || {
        bind_current_thread(cpu);
        call()
    });
    // The call's first request can be a probe.
    std::thread::sleep(Duration::from_millis(100));
    let (end_sender, end_receiver) = channel::<()>();
    let occupant = std::thread::spawn(move || {
        bind_current_thread(cpu);
        set_real_time_priority();
        let start_time = Instant::now();
        while end_receiver.try_recv() == Err(TryRecvError::Empty) && start_time.elapsed() < max_duration {}
    });
    drop(pause);
    let result = during_call();
    drop(end_sender);
    occupant.join().unwrap();
    caller.handle.join().unwrap();
    result
}

/// If the calls outlast the preemption, the expected result is the same.
#[test]
fn store_of_zero_during_an_extending_truncate_replaces_a_remote_write() {
    let cluster = start_cluster(2);
    let file = cluster.open_file(0, "file");
    file.write_all_at(&[1], 0).unwrap();
    let (mapping, truncated_file) = (Mapping::new(&file, PAGE_SIZE), file.try_clone().unwrap());
    assert_eq!(mapping.load_byte(0), 1);
    let truncate = move || truncated_file.set_len(3).unwrap();
    let remote = run_during_preempted_call(&cluster, (libc::SYS_ftruncate, truncate), || {
        // A recall before the reply would raise the kernel's size.
        std::thread::sleep(Duration::from_millis(150));
        let remote = cluster.open_file(1, "file");
        wait_until("the file is extended", || remote.metadata().unwrap().len() == 3);
        remote.write_all_at(&[2, 2], 1).unwrap();
        assert_eq!(mapping.load_byte(1), 2);
        mapping.store_byte(1, 0);
        remote
    });
    mapping.sync_pages();
    assert_eq!(read_content(&remote), [1, 0, 2]);
}
