//! Calls that end without an answer leave no torn record, hidden error or lock behind.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;

use libc::{F_OFD_GETLK, F_OFD_SETLK, F_SETLK, F_SETLKW, F_UNLCK, F_WRLCK};
use stripefs_local::NodeKind;

use crate::fixture::CommandRunner;
use crate::support::*;
use crate::system_calls::*;
use crate::threads::*;
use crate::workers::{KILL, MOUNT, REPLACE, inject_fault, run_with_cluster, run_with_mounts};

fn is_locked(file: &File) -> bool {
    control_lock(file, F_OFD_GETLK, F_WRLCK, 0..0).unwrap().l_type != F_UNLCK as i16
}

#[test]
fn close_releases_no_later_lock_after_a_wait_that_a_replacement_has_interrupted() {
    run_with_cluster("defaults", |cluster| {
        let [file, _other_handle, contender] =
            [0, 0, 1].map(|mount_index| cluster.open_file(mount_index, "file"));
        control_lock(&contender, F_OFD_SETLK, F_WRLCK, 0..0).unwrap();
        let waiter = spawn_blocked_thread(libc::SYS_fcntl, move || {
            control_lock(&file, F_SETLKW, F_WRLCK, 0..0).map(|_| file)
        });
        inject_fault(cluster, REPLACE);
        control_lock(&contender, F_OFD_SETLK, F_UNLCK, 0..0).unwrap();
        let mut file = waiter.handle.join().unwrap().unwrap();
        for index in 0..300 {
            file = cluster.open_file(0, "file");
            control_lock(&file, F_SETLK, F_WRLCK, 0..0).unwrap();
            assert!(is_locked(&contender), "lock {index} has vanished");
        }
        drop(file);
    });
}

#[test]
fn close_on_a_soft_mount_releases_its_locks_after_an_outage() {
    run_with_mounts(1, "soft", |cluster| {
        let file = cluster.open_file(0, "file");
        control_lock(&file, F_SETLK, F_WRLCK, 0..0).unwrap();
        let replicas = cluster.list_nodes(NodeKind::Metadata).unwrap();
        let other_file = cluster.open_file(0, "other");
        replicas.iter().for_each(|node| cluster.pause_node(*node).unwrap());
        drop(file.try_clone().unwrap());
        let copy = file.try_clone().unwrap();
        let locker = std::thread::spawn(move || (control_lock(&copy, F_OFD_SETLK, F_WRLCK, 0..0), copy));
        // The first attempt to release the lock fails during this call.
        let result = control_lock(&other_file, F_OFD_GETLK, F_WRLCK, 0..0);
        wait_until("the lock request behind the release fails", || locker.is_finished());
        replicas.iter().for_each(|node| cluster.resume_node(*node).unwrap());
        wait_until("the lock is released", || {
            control_lock(&file, F_OFD_GETLK, F_WRLCK, 0..0).is_ok_and(|lock| lock.l_type == F_UNLCK as i16)
        });
        assert_eq!([result, locker.join().unwrap().0].map(get_errno), [libc::ENOLCK; 2]);
    });
}

#[test]
fn fsync_reports_a_write_that_a_crash_has_aborted() {
    run_with_mounts(1, "noresend", |cluster| {
        let [file, other_file] = ["file", "other"].map(|name| cluster.open_file(0, name));
        for file in [&file, &other_file] {
            file.write_all_at(b"first", 0).unwrap();
        }
        let pause = pause_storage_servers(cluster);
        let writer = spawn_blocked_thread(libc::SYS_pwrite64, move || (file.write_at(b"later", 0), file));
        crate::asynchronous_calls::wait_for_running_request(cluster);
        inject_fault(cluster, KILL);
        let (result, file) = writer.handle.join().unwrap();
        assert_eq!(get_errno(result), libc::ECONNABORTED);
        drop(pause);
        inject_fault(cluster, REPLACE);
        assert_eq!(get_errno(file.sync_all()), libc::EIO);
        other_file.sync_all().unwrap();
    });
}

#[test]
fn append_that_a_crash_has_aborted_is_whole_or_absent() {
    const RECORD_SIZE: usize = 1_000_000;
    run_with_cluster("noresend", |cluster| {
        cluster.run_command("setstripe -c 3 -S 64K mnt/0/log");
        let get_size = || fs::metadata(cluster.get_path(1, "log")).unwrap().len();
        for _ in 0..3 {
            let (mut log, old_size) = (open_for_appending(&cluster.get_path(0, "log")), get_size());
            let (stop_sender, stop_receiver) = std::sync::mpsc::channel();
            let appender = std::thread::spawn(move || {
                while stop_receiver.try_recv().is_err() && log.write(&vec![1; RECORD_SIZE]).is_ok() {}
            });
            wait_until("the log grows", || get_size() > old_size);
            inject_fault(cluster, KILL);
            _ = stop_sender.send(());
            appender.join().unwrap();
            assert_eq!(get_size() % RECORD_SIZE as u64, 0);
        }
    });
}

#[test]
fn resent_truncate_after_a_failed_ring_write_erases_no_append() {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    run_with_cluster("defaults", |cluster| {
        let (local, mut remote) =
            (cluster.open_file(0, "log"), open_for_appending(&cluster.get_path(1, "log")));
        let is_stopped = std::sync::Arc::new(AtomicBool::new(false));
        let [first, second] = [is_stopped.clone(), is_stopped.clone()];
        let writer = std::thread::spawn(move || {
            while !first.load(SeqCst) {
                write_bad_buffer_with_ring(&local, 1 << 30, true).unwrap_err();
            }
        });
        let appender = std::thread::spawn(move || {
            std::iter::from_fn(|| (!second.load(SeqCst)).then(|| remote.write_all(b"a").unwrap())).count()
        });
        (0..10).for_each(|_| inject_fault(cluster, REPLACE));
        is_stopped.store(true, SeqCst);
        writer.join().unwrap();
        assert_eq!(vec![b'a'; appender.join().unwrap()], fs::read(cluster.get_path(1, "log")).unwrap());
    });
}

#[test]
fn crash_without_resending_leaves_no_lock_of_a_closed_file() {
    use rustix::fs::{FlockOperation, flock};
    use rustix::process::{Pid, Signal, kill_process};

    run_with_mounts(1, "noresend", |cluster| {
        let lock_files = || {
            let mappings = std::sync::Mutex::new(Vec::new());
            run_in_parallel(20, |rank| {
                for index in 0..5 {
                    let file = cluster.open_file(0, &format!("{rank}-{index}"));
                    wait_until("the previous lock is released", || {
                        flock(&file, FlockOperation::NonBlockingLockExclusive).is_ok()
                    });
                    // A mapping's end sends `RELEASE` without a `FLUSH`, and waits for no reply.
                    let mapping = Mapping::hold_file(&file);
                    mappings.lock().unwrap().push(mapping);
                }
            });
            mappings.into_inner().unwrap()
        };
        for _ in 0..6 {
            let (mut mappings, worker_id) = (lock_files(), cluster.get_worker_id(MOUNT).unwrap());
            mappings.truncate(50);
            kill_process(Pid::from_raw(worker_id).unwrap(), Signal::KILL).unwrap();
            drop(mappings);
            wait_until("another worker serves the mount", || {
                cluster.get_worker_id(MOUNT).is_ok_and(|id| id != worker_id)
                    && rustix::fs::statfs(cluster.get_mount_point(0)).is_ok()
            });
        }
        lock_files();
    });
}

#[test]
fn close_that_a_crash_has_aborted_releases_its_locks() {
    run_with_cluster("noresend", |cluster| {
        let [file, contender] = [0, 1].map(|mount_index| cluster.open_file(mount_index, "file"));
        file.write_all_at(b"old data", 0).unwrap();
        control_lock(&file, F_SETLK, F_WRLCK, 0..0).unwrap();
        let (copy, pause) = (file.try_clone().unwrap(), pause_storage_servers(cluster));
        let writer = spawn_blocked_thread(libc::SYS_io_uring_enter, move || {
            (write_with_ring(&file, 1, b"new", 0), file)
        });
        crate::asynchronous_calls::wait_for_running_request(cluster);
        // The request waits for the write before it releases the lock.
        let closer = spawn_blocked_thread(libc::SYS_close, move || drop(copy));
        rustix::fs::statfs(cluster.get_mount_point(0)).unwrap();
        inject_fault(cluster, KILL);
        drop(pause);
        closer.handle.join().unwrap();
        wait_until("the lock is released", || !is_locked(&contender));
        drop(writer.handle.join().unwrap());
    });
}

#[test]
fn killed_cleaner_is_replaced() {
    let cluster = start_cluster(1);
    let status =
        fs::read_to_string(format!("/proc/{}/status", cluster.get_worker_id(MOUNT).unwrap())).unwrap();
    let parent_line = status.lines().find(|line| line.starts_with("PPid:")).unwrap();
    let find_cleaner = || {
        fs::read_dir("/proc").unwrap().flatten().find_map(|entry| {
            let status = fs::read_to_string(entry.path().join("status")).ok()?;
            let is_cleaner =
                status.starts_with("Name:\tstripefs-clean") && status.lines().any(|line| line == parent_line);
            rustix::process::Pid::from_raw(entry.file_name().to_str().filter(|_| is_cleaner)?.parse().ok()?)
        })
    };
    wait_until("the cleaner runs", || find_cleaner().is_some());
    let old_id = find_cleaner().unwrap();
    rustix::process::kill_process(old_id, rustix::process::Signal::KILL).unwrap();
    wait_until("another cleaner runs", || find_cleaner().is_some_and(|id| id != old_id));
}
