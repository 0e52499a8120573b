//! `io_uring` and Linux AIO requests, for which the kernel sends no interrupt, in outages and beside exits.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use io_uring::{IoUring, opcode, types};
use libc::{F_OFD_SETLK, F_UNLCK, F_WRLCK, SYS_io_getevents, SYS_io_uring_enter};
use rustix::fs::{FlockOperation, flock};

use crate::support::*;
use crate::system_calls::*;
use crate::threads::*;
use crate::workers::{MOUNT, run_with_cluster, run_with_mounts};

/// Returns once the mount has read a request that it has not answered.
pub fn wait_for_running_request(cluster: &TestCluster) {
    let log = cluster.get_log_path(crate::workers::MOUNT);
    wait_until("the mount waits for the servers", || {
        fs::read_to_string(&log).unwrap().contains("still waiting")
    });
}

/// Closes a forked child's copy of `file`. On Linux 6.1 and 6.12, its exit would wait for other processes' writes to it.
fn close_inherited_file(file: &File) {
    // SAFETY: the child does not use or drop `file` afterwards.
    assert_eq!(unsafe { libc::close(file.as_raw_fd()) }, 0);
}

/// Returns the call in which a Linux AIO request without `O_DIRECT` waits for its reply.
fn get_aio_wait_call() -> i64 {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let version = release.split('.').map_while(|number| number.parse::<u32>().ok());
    if version.take(2).le([6, 12]) { libc::SYS_io_submit } else { SYS_io_getevents }
}

#[test]
fn killed_process_exits_beside_a_waiting_write_of_another_process() {
    run_with_mounts(1, "defaults", |cluster| {
        let file = cluster.open_file(0, "file");
        file.write_all_at(b"old data", 0).unwrap();
        control_lock(&file, F_OFD_SETLK, F_WRLCK, 0..0).unwrap();
        let (copy, pause) = (file.try_clone().unwrap(), pause_storage_servers(cluster));
        let child = ChildProcess::start(|| std::thread::sleep(std::time::Duration::MAX));
        let writer =
            spawn_blocked_thread(SYS_io_uring_enter, move || (write_with_ring(&copy, 1, b"new", 0), copy));
        wait_for_running_request(cluster);
        child.kill_and_wait();
        drop(pause);
        assert_eq!(writer.handle.join().unwrap().0.unwrap(), 3);
    });
}

#[test]
fn ring_write_takes_no_effect_after_its_process_has_exited_or_its_lock_is_released() {
    check_exit_and_unlock(1);
}

#[test]
fn ring_write_at_the_file_position_takes_no_effect_after_its_lock_is_released() {
    check_exit_and_unlock(0);
}

fn check_exit_and_unlock(offset: u64) {
    run_with_cluster("defaults", |cluster| {
        let [killed, unlocked] = ["killed", "unlocked"].map(|name| cluster.open_file(0, name));
        for file in [&killed, &unlocked] {
            file.write_all_at(b"old data", 0).unwrap();
        }
        let contender = cluster.open_file(1, "unlocked");
        flock(&killed, FlockOperation::LockExclusive).unwrap();
        control_lock(&unlocked, F_OFD_SETLK, F_WRLCK, 0..0).unwrap();
        let pause = pause_storage_servers(cluster);
        let child = ChildProcess::start_blocked(SYS_io_uring_enter, || {
            close_inherited_file(&unlocked);
            _ = write_with_ring(&killed, 0, b"new", 0);
        });
        let file = unlocked.try_clone().unwrap();
        let writer =
            spawn_blocked_thread(SYS_io_uring_enter, move || write_with_ring(&file, offset, b"new", 0));
        wait_for_running_request(cluster);
        let unlock =
            std::thread::spawn(move || control_lock(&unlocked, F_OFD_SETLK, F_UNLCK, 0..0).map(|_| unlocked));
        child.kill_and_wait();
        let is_locked = control_lock(&contender, F_OFD_SETLK, F_WRLCK, 0..0).is_err();
        drop((pause, killed));

        // The request keeps its file open, and so locked, until it ends.
        let successor = cluster.open_file(1, "killed");
        flock(&successor, FlockOperation::LockExclusive).unwrap();
        assert_eq!((read_content(&successor), is_locked), (b"old data".into(), true));
        assert_eq!(writer.handle.join().unwrap().unwrap(), 3);
        unlock.join().unwrap().unwrap();
    });
}

/// Starts a process that has the file `data` open only in a ring, and `other_name` with a descriptor. After
/// `inject_fault` the process submits an overwrite, and is killed. Returns the content once that write has ended.
fn kill_registered_writer<T>(
    cluster: &TestCluster,
    other_name: Option<&str>,
    inject_fault: impl FnOnce() -> T,
    end_fault: impl FnOnce(T),
) -> Vec<u8> {
    fs::write(cluster.get_path(0, "data"), "old").unwrap();
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    let child = ChildProcess::start_blocked(libc::SYS_read, || {
        let _other_file = other_name.map(|name| cluster.open_file(0, name));
        let file = open_with_flags(&cluster.get_path(0, "data"), libc::O_WRONLY | libc::O_DIRECT);
        file.write_all_at(b"old", 0).unwrap();
        flock(&file, FlockOperation::LockExclusive).unwrap();
        poll_file(&file);
        let mut ring = IoUring::new(1).unwrap();
        ring.submitter().register_files(&[file.as_raw_fd()]).unwrap();
        drop(file);
        reader.read_exact(&mut [0]).unwrap();
        _ = run_in_ring(&mut ring, opcode::Write::new(types::Fixed(0), b"new".as_ptr(), 3).build());
    });
    let fault = inject_fault();
    writer.write_all(&[0]).unwrap();
    child.wait_until_blocked(SYS_io_uring_enter);
    child.kill_and_wait();
    end_fault(fault);
    // The request keeps its file open, and so locked, until it ends.
    let successor = cluster.open_file(1, "data");
    flock(&successor, FlockOperation::LockExclusive).unwrap();
    read_content(&successor)
}

#[test]
fn exit_waits_for_a_ring_write_to_another_file() {
    run_with_cluster("defaults", |cluster| {
        assert_eq!(
            kill_registered_writer(cluster, Some("log"), || pause_storage_servers(cluster), drop),
            b"old"
        );
    });
}

#[test]
fn ring_write_is_not_sent_after_its_process_has_exited() {
    run_with_cluster("defaults", |cluster| {
        let (pause, resume) =
            (|| cluster.pause_node(MOUNT).unwrap(), |()| cluster.resume_node(MOUNT).unwrap());
        assert_eq!(kill_registered_writer(cluster, None, pause, resume), b"old");
    });
}

#[test]
fn process_with_an_asynchronous_request_can_be_killed_in_an_outage() {
    run_with_mounts(1, "defaults", |cluster| {
        let [extended, overwritten] = ["extended", "overwritten"].map(|name| cluster.open_file(0, name));
        for file in [&extended, &overwritten] {
            file.write_all_at(b"old", 0).unwrap();
        }
        let pause = pause_storage_servers(cluster);
        let children = [
            ChildProcess::start_blocked(SYS_io_uring_enter, || {
                close_inherited_file(&overwritten);
                _ = write_with_ring(&extended, 3, b"new", 0);
            }),
            ChildProcess::start_blocked(get_aio_wait_call(), || {
                _ = write_asynchronously(&overwritten, 0, Some(b"new"))
            }),
        ];
        wait_for_running_request(cluster);
        children.into_iter().for_each(ChildProcess::kill_and_wait);
        drop(pause);
        assert_eq!([&extended, &overwritten].map(read_content), [b"old"; 2]);
    });
}

#[test]
fn ring_requests_on_a_soft_mount_fail_with_an_errno_that_the_kernel_does_not_retry() {
    let cluster = start_cluster(1);
    let mount = ExtraMount::start(&cluster, "soft");
    for name in ["input", "log"] {
        fs::write(cluster.get_path(0, name), "data").unwrap();
    }
    let input = File::open(mount.get_path().join("input")).unwrap();
    let log =
        open_with_flags(&mount.get_path().join("log"), libc::O_WRONLY | libc::O_APPEND | libc::O_DIRECT);
    let _pause = pause_storage_servers(&cluster);
    let threads = [
        std::thread::spawn(move || get_errno(try_read_with_ring(&input, 0, 4))),
        std::thread::spawn(move || get_errno(write_with_ring(&log, 0, b"record", 0))),
    ];
    wait_until("both requests fail", || threads.iter().all(|thread| thread.is_finished()));
    assert_eq!(threads.map(|thread| thread.join().unwrap()), [libc::ETIMEDOUT; 2]);
}

/// Submits `count` Linux AIO reads or writes of the first byte from a thread that exits at once if `exits`. Returns their results.
fn run_aio_batch(file: &File, is_write: bool, count: usize, exits: bool) -> Vec<i64> {
    let (mut context, mut byte, mut events) = (0usize, 0u8, vec![[0i64; 4]; count]);
    // SAFETY: `iocb` is plain data, all pointers outlive the context, and each event has the layout of `io_event`.
    unsafe {
        let mut request: libc::iocb = std::mem::zeroed();
        request.aio_fildes = std::os::fd::AsRawFd::as_raw_fd(file) as u32;
        request.aio_lio_opcode = is_write.into();
        (request.aio_buf, request.aio_nbytes) = (&raw mut byte as u64, 1);
        let requests = vec![&raw mut request as usize; count];
        assert_eq!(libc::syscall(libc::SYS_io_setup, count, &raw mut context), 0);
        let submit = || {
            assert_eq!(libc::syscall(libc::SYS_io_submit, context, count, requests.as_ptr()), count as i64)
        };
        if exits {
            run_in_parallel(1, |_| submit())
        } else {
            submit()
        }
        assert_eq!(
            libc::syscall(SYS_io_getevents, context, count, count, events.as_mut_ptr(), 0usize),
            count as i64
        );
        libc::syscall(libc::SYS_io_destroy, context);
    }
    events.iter().map(|event| event[2]).collect()
}

#[test]
fn requests_of_a_thread_that_has_exited_succeed() {
    let directory = SharedDirectory::create();
    let file = open_file(&directory.get_path(0, "file"));
    file.write_all_at(b"data", 0).unwrap();
    for _ in 0..10 {
        assert_eq!(run_aio_batch(&file, false, 64, true), [1; 64]);
    }
}

#[test]
fn writes_of_exited_threads_outlive_the_opener() {
    const DESCRIPTOR: i32 = 900;
    run_with_mounts(1, "defaults", |cluster| {
        fs::write(cluster.get_path(0, "file"), "data").unwrap();
        let opener = ChildProcess::start_blocked(libc::SYS_clock_nanosleep, || {
            let file = open_with_flags(&cluster.get_path(0, "file"), libc::O_WRONLY | libc::O_DIRECT);
            // SAFETY: the child uses no other descriptor.
            unsafe { libc::dup2(file.as_raw_fd(), DESCRIPTOR) };
            std::thread::sleep(std::time::Duration::MAX);
        });
        let file = opener.copy_descriptor(DESCRIPTOR);
        opener.kill_and_wait();
        for _ in 0..30 {
            assert_eq!(run_aio_batch(&file, true, 1, true), [1]);
        }
    });
}

#[test]
fn concurrent_requests_of_a_thread_with_many_descriptors_occupy_few_threads_of_the_mount() {
    run_with_mounts(1, "defaults", |cluster| {
        let file = cluster.open_file(0, "file");
        file.write_all_at(b"data", 0).unwrap();
        let _descriptors = Vec::from_iter((0..900).map(|_| File::open("/dev/null").unwrap()));
        let threads = format!("/proc/{}/task", cluster.get_worker_id(crate::workers::MOUNT).unwrap());
        let initial_count = fs::read_dir(&threads).unwrap().count();
        assert_eq!(run_aio_batch(&file, false, 512, false), [1; 512]);
        // An idle blocking thread exits after 10 s.
        let count = fs::read_dir(&threads).unwrap().count();
        assert!(count < initial_count + 16, "the mount's thread count rose from {initial_count} to {count}");
    });
}

#[test]
fn unlock_waits_for_no_plain_write() {
    run_with_mounts(1, "defaults", |cluster| {
        let [file, locked] = [0, 0].map(|mount_index| cluster.open_file(mount_index, "file"));
        file.write_all_at(b"old data", 0).unwrap();
        control_lock(&locked, F_OFD_SETLK, F_WRLCK, 4..8).unwrap();
        let pause = pause_storage_servers(cluster);
        let writer = spawn_blocked_thread(libc::SYS_pwrite64, move || file.write_at(b"new", 0));
        rustix::fs::statfs(cluster.get_mount_point(0)).unwrap();
        let unlock =
            std::thread::spawn(move || control_lock(&locked, F_OFD_SETLK, F_UNLCK, 4..8).map(|_| locked));
        wait_until("the unlock returns", || unlock.is_finished());
        drop(pause);
        unlock.join().unwrap().unwrap();
        writer.handle.join().unwrap().unwrap();
    });
}

#[test]
fn write_back_outlives_the_exit_that_has_started_it() {
    run_with_mounts(1, "defaults", |cluster| {
        let file = cluster.open_file(0, "file");
        file.write_all_at(b"old", 0).unwrap();
        let (mut reader, mut writer) = std::io::pipe().unwrap();
        let child = ChildProcess::start_blocked(libc::SYS_read, || {
            let mapping = Mapping::new(&file, 3);
            mapping.store_byte(0, b'O');
            std::mem::forget(mapping);
            _ = std::io::Read::read(&mut reader, &mut [0]);
        });
        let pause = pause_storage_servers(cluster);
        std::io::Write::write_all(&mut writer, &[0]).unwrap();
        wait_for_running_request(cluster);
        drop(pause);
        child.kill_and_wait();
        assert_eq!(read_content(&file), b"Old");
    });
}
