//! A mount's worker is killed, paused or replaced while programs use the mount.

use std::cell::OnceCell;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, symlink};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use libc::{EAGAIN, F_OFD_SETLK, F_OFD_SETLKW, F_RDLCK, F_SETLK, F_UNLCK, F_WRLCK};
use rustix::fs::{FallocateFlags, FlockOperation, flock};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, Signal, kill_process, pidfd_getfd, pidfd_open};
use stripefs_local::{Launcher, LocalCluster, NodeKind, NodeName};

use crate::fixture::{CommandRunner, get_launcher, isolate_descriptors};
use crate::support::*;
use crate::system_calls::*;
use crate::threads::*;

pub const MOUNT: NodeName = NodeName { kind: NodeKind::Mount, index: 0 };
const PAGE_SIZE: usize = 4096;

type Fault = fn(&LocalCluster, NodeName) -> anyhow::Result<()>;
pub const KILL: Fault = LocalCluster::kill_worker;
pub const PAUSE: Fault = LocalCluster::pause_worker;
pub const REPLACE: Fault = LocalCluster::replace_worker;

/// Runs `test` on a cluster with two mounts, of which the first has `options`.
pub fn run_with_cluster(options: &str, test: impl Fn(&TestCluster) + Sync) {
    run_with_mounts(2, options, test);
}

pub fn run_with_mounts(mount_count: usize, options: &str, test: impl Fn(&TestCluster) + Sync) {
    let cluster = start_squashing_cluster(mount_count, options);
    run_in_parallel(1, |_| {
        // SAFETY: this thread is new, and has no descriptors yet. `CLONE_FS` unshares its working directory.
        unsafe {
            isolate_descriptors();
            assert_eq!(libc::unshare(libc::CLONE_FS), 0);
        }
        let _user = OrdinaryUser::switch_thread();
        test(&cluster);
    });
}

/// Returns once another worker serves the mount.
pub fn inject_fault(cluster: &TestCluster, fault: Fault) {
    let old_id = cluster.get_worker_id(MOUNT).unwrap();
    fault(cluster, MOUNT).unwrap();
    wait_until("another worker runs", || cluster.get_worker_id(MOUNT).unwrap() != old_id);
    rustix::fs::statfs(cluster.get_mount_point(0)).unwrap();
}

fn check_open_state_survives(cluster: &TestCluster, faults: &[Fault]) {
    let names: Vec<_> = (0..300).map(|index| format!("{index:0>200}")).collect();
    fs::create_dir(cluster.get_path(0, "directory")).unwrap();
    std::env::set_current_dir(cluster.get_path(0, "directory")).unwrap();
    names.iter().for_each(|name| drop(File::create(name).unwrap()));
    let mut entries =
        fs::read_dir(".").unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let mut listed_names = vec![entries.next().unwrap()];

    let (unlinked, data) = (cluster.open_file(0, "unlinked"), generate_data(1, 3 * MIB));
    unlinked.write_all_at(&data, 0).unwrap();
    fs::remove_file(cluster.get_path(1, "unlinked")).unwrap();
    let mapped = cluster.open_file(0, "mapped");
    mapped.write_all_at(&[1; 2 * PAGE_SIZE], 0).unwrap();
    let mapping = Mapping::new(&mapped, 2 * PAGE_SIZE);
    drop(mapped);
    mapping.store_byte(0, 7);
    let [holder, contender] = [0, 1].map(|mount_index| cluster.open_file(mount_index, "locked"));
    control_lock(&holder, F_SETLK, F_WRLCK, 0..10).unwrap();
    flock(&holder, FlockOperation::LockExclusive).unwrap();
    let list_sessions = || {
        let clients = cluster.query_json("client list");
        Vec::from_iter(clients.as_array().unwrap().iter().map(|client| client["session"].as_u64().unwrap()))
    };
    let sessions = list_sessions();

    for &fault in faults {
        inject_fault(cluster, fault);
        assert_eq!(get_errno(control_lock(&contender, F_SETLK, F_RDLCK, 9..10)), EAGAIN);
        assert_eq!(get_errno(flock(&contender, FlockOperation::NonBlockingLockShared)), EAGAIN);
    }

    assert_eq!(list_sessions(), sessions);
    listed_names.extend(entries);
    listed_names.sort();
    assert_eq!(listed_names, names);
    fs::write("relative", "new").unwrap();
    assert_eq!(fs::read(cluster.get_path(1, "directory/relative")).unwrap(), b"new");
    std::env::set_current_dir("/").unwrap();
    assert!(read_content(&unlinked) == data);
    unlinked.write_all_at(b"more", data.len() as u64).unwrap();
    mapping.store_byte(PAGE_SIZE, mapping.load_byte(0) + 1);
    mapping.sync_pages();
    let content = fs::read(cluster.get_path(1, "mapped")).unwrap();
    assert_eq!([content[0], content[1], content[PAGE_SIZE]], [7, 1, 8]);
    holder.write_all_at(b"holder", 0).unwrap();
    control_lock(&holder, F_SETLK, F_UNLCK, 0..5).unwrap();
    control_lock(&contender, F_SETLK, F_WRLCK, 0..5).unwrap();
    drop(holder);
    control_lock(&contender, F_SETLK, F_WRLCK, 0..10).unwrap();
    flock(&contender, FlockOperation::LockExclusive).unwrap();
}

#[test]
fn descriptors_mappings_locks_and_directories_survive_each_kind_of_replacement() {
    run_with_cluster("defaults", |cluster| check_open_state_survives(cluster, &[KILL, REPLACE, PAUSE, KILL]));
}

#[test]
fn descriptors_mappings_locks_and_directories_survive_without_resending() {
    run_with_cluster("noresend", |cluster| {
        check_open_state_survives(cluster, &[REPLACE, KILL, PAUSE, REPLACE])
    });
}

fn check_lock_waits_survive(cluster: &TestCluster, faults: &[Fault]) {
    let holder = cluster.open_file(1, "file");
    control_lock(&holder, F_OFD_SETLK, F_WRLCK, 0..0).unwrap();
    flock(&holder, FlockOperation::LockExclusive).unwrap();
    let [interrupted, granted] = [0..5, 5..9].map(|range| {
        let file = cluster.open_file(0, "file");
        spawn_blocked_thread(libc::SYS_fcntl, move || {
            control_lock(&file, F_OFD_SETLKW, F_WRLCK, range).map(|_| file)
        })
    });
    let file = cluster.open_file(0, "file");
    let shared = spawn_blocked_thread(libc::SYS_flock, move || {
        flock(&file, FlockOperation::LockShared).map(|()| file)
    });
    faults.iter().for_each(|&fault| inject_fault(cluster, fault));
    interrupt_thread(interrupted.id);
    assert_eq!(get_errno(interrupted.handle.join().unwrap()), libc::EINTR);
    assert!(!granted.handle.is_finished() && !shared.handle.is_finished());
    drop(holder);
    let _files = (granted.handle.join().unwrap().unwrap(), shared.handle.join().unwrap().unwrap());
    let contender = cluster.open_file(1, "file");
    control_lock(&contender, F_OFD_SETLK, F_WRLCK, 0..5).unwrap();
    assert_eq!(get_errno(control_lock(&contender, F_OFD_SETLK, F_RDLCK, 8..9)), EAGAIN);
    flock(&contender, FlockOperation::NonBlockingLockShared).unwrap();
    assert_eq!(get_errno(flock(&contender, FlockOperation::NonBlockingLockExclusive)), EAGAIN);
}

#[test]
fn waits_for_locks_continue_and_stay_interruptible() {
    run_with_cluster("defaults", |cluster| check_lock_waits_survive(cluster, &[KILL, REPLACE]));
}

#[test]
fn waits_for_locks_continue_through_planned_replacements_without_resending() {
    run_with_cluster("noresend", |cluster| check_lock_waits_survive(cluster, &[REPLACE, REPLACE]));
}

/// Stops the workloads when it is dropped, also by a panic.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

/// Calls each of `steps` with 0, 1, 2 and so on, on its own thread, while `inject` runs `fault_count` times. All
/// make progress before and after each fault. Returns the number of calls of each step.
pub fn run_under_faults(
    steps: &[&(dyn Fn(u64) + Sync)],
    fault_count: usize,
    inject: impl Fn(usize),
) -> Vec<u64> {
    let (is_stopped, counts) =
        (AtomicBool::new(false), Vec::from_iter(steps.iter().map(|_| AtomicU64::new(0))));
    let wait_for_progress = || {
        let initial_counts: Vec<_> = counts.iter().map(|count| count.load(SeqCst)).collect();
        wait_until("every workload has made progress", || {
            is_stopped.load(SeqCst)
                || counts.iter().zip(&initial_counts).all(|(count, initial)| count.load(SeqCst) > initial + 1)
        });
    };
    thread::scope(|scope| {
        let _stop = StopGuard(&is_stopped);
        for (step, count) in steps.iter().zip(&counts) {
            scope.spawn(|| {
                let _stop = StopGuard(&is_stopped);
                while !is_stopped.load(SeqCst) {
                    step(count.load(SeqCst));
                    count.fetch_add(1, SeqCst);
                }
            });
        }
        for index in (0..fault_count).take_while(|_| !is_stopped.load(SeqCst)) {
            wait_for_progress();
            inject(index);
        }
        wait_for_progress();
    });
    counts.into_iter().map(AtomicU64::into_inner).collect()
}

/// Runs `change`. As soon as `is_visible` shows its effect, `undo` runs, so a repeated change would come last.
fn race_with_undo(change: impl FnOnce(), is_visible: impl Fn() -> bool + Send, undo: impl FnOnce() + Send) {
    let has_returned = AtomicBool::new(false);
    thread::scope(|scope| {
        let _stop = StopGuard(&has_returned);
        let has_returned = &has_returned;
        scope.spawn(move || {
            while !is_visible() && !has_returned.load(SeqCst) {}
            undo();
        });
        change();
    });
}

/// Most records cross the end of a stripe unit of 64 KiB.
fn create_record(number: u64) -> Vec<u8> {
    generate_data(number as usize, 1 + number as usize * 7919 % 100_000)
}

#[track_caller]
fn assert_has_each_record_once(file: &File, record_count: u64) {
    let expected: Vec<_> = (0..record_count).flat_map(create_record).collect();
    let content = read_content(file);
    assert!(content == expected, "the file has {} bytes, and {} are expected", content.len(), expected.len());
}

fn check_changes_take_effect_once(cluster: &TestCluster, faults: &[Fault]) {
    cluster.run_command("setstripe -c 3 -S 64K mnt/0/log");
    let log = open_for_appending(&cluster.get_path(0, "log"));
    let append = |number| (&log).write_all(&create_record(number)).unwrap();

    // Each call fails if it is applied twice.
    let change_names = |number| {
        let [directory, first, second, link] =
            ["", "first", "second", "link"].map(|name| cluster.get_path(0, format!("{number}/{name}")));
        fs::create_dir(&directory).unwrap();
        File::create_new(&first).unwrap();
        fs::rename(&first, &second).unwrap();
        fs::hard_link(&second, &link).unwrap();
        symlink("target", &first).unwrap();
        [first, second, link].iter().for_each(|path| fs::remove_file(path).unwrap());
        fs::remove_dir(directory).unwrap();
    };

    let open_pair = |name| (File::create(cluster.get_path(0, name)).unwrap(), cluster.open_file(1, name));
    let (writer, overwriter) = open_pair("written");
    let write = |_| {
        race_with_undo(
            || writer.write_all_at(b"first", 0).unwrap(),
            || read_content(&overwriter) == b"first",
            || overwriter.write_all_at(b"later", 0).unwrap(),
        );
        assert_eq!(read_content(&overwriter), b"later");
    };
    let (truncater, extender) = open_pair("truncated");
    extender.write_all_at(b"later", 0).unwrap();
    let truncate = |_| {
        race_with_undo(
            || truncater.set_len(0).unwrap(),
            || read_content(&extender).is_empty(),
            || extender.write_all_at(b"later", 0).unwrap(),
        );
        assert_eq!(read_content(&extender), b"later");
    };

    let [locker, contender] = [0, 1].map(|mount_index| cluster.open_file(mount_index, "locked"));
    let lock = |_| {
        control_lock(&locker, F_OFD_SETLK, F_WRLCK, 0..1).unwrap();
        assert_eq!(get_errno(control_lock(&contender, F_OFD_SETLK, F_RDLCK, 0..1)), EAGAIN);
        control_lock(&locker, F_OFD_SETLK, F_UNLCK, 0..1).unwrap();
    };

    let steps: [&(dyn Fn(u64) + Sync); 5] = [&append, &change_names, &write, &truncate, &lock];
    let counts = run_under_faults(&steps, faults.len(), |index| inject_fault(cluster, faults[index]));
    assert_has_each_record_once(&cluster.open_file(1, "log"), counts[0]);
}

#[test]
fn every_change_takes_effect_once_although_the_kernel_resends_it() {
    run_with_cluster("defaults", |cluster| {
        check_changes_take_effect_once(cluster, &[KILL, KILL, REPLACE, KILL, KILL, PAUSE].repeat(5));
    });
}

#[test]
fn planned_replacements_fail_no_call_without_resending() {
    run_with_cluster("noresend", |cluster| check_changes_take_effect_once(cluster, &[REPLACE; 10]));
}

#[test]
fn resent_append_takes_effect_once_after_a_restripe() {
    thread_local! {
        static LOG: OnceCell<File> = const { OnceCell::new() };
    }
    run_with_cluster("defaults", |cluster| {
        cluster.run_command("setstripe -c 3 -S 64K mnt/0/log");
        let open_log = || {
            // SAFETY: the workload's thread has no descriptors yet. The commands below must not inherit this one.
            unsafe { isolate_descriptors() };
            open_for_appending(&cluster.get_path(0, "log"))
        };
        let append =
            |number| LOG.with(|log| log.get_or_init(open_log).write_all(&create_record(number)).unwrap());
        let counts = run_under_faults(&[&append], 4, |index| {
            cluster.pause_node(MOUNT).unwrap();
            // The migration does not end while the paused mount keeps the old objects.
            let stripe_count = 2 + index % 2;
            cluster.run_command(&format!("migrate --detach -c {stripe_count} -S 64K stripefs:/log"));
            wait_until("the layout is swapped", || {
                cluster.query_json("getstripe stripefs:/log")["components"][0]["stripe_count"] == stripe_count
            });
            cluster.kill_worker(MOUNT).unwrap();
            cluster.resume_node(MOUNT).unwrap();
        });
        assert_has_each_record_once(&cluster.open_file(1, "log"), counts[0]);
    });
}

#[test]
fn crash_without_resending_fails_the_calls_in_flight_and_keeps_the_descriptors() {
    run_with_cluster("noresend", |cluster| {
        let file = File::create(cluster.get_path(0, "file")).unwrap();
        file.write_all_at(b"first", 0).unwrap();
        let pause = pause_storage_servers(cluster);
        let writer = spawn_blocked_thread(libc::SYS_pwrite64, move || (file.write_at(b"stale", 0), file));
        // The kernel queues requests in order, so the worker has then read the write.
        rustix::fs::statfs(cluster.get_mount_point(0)).unwrap();
        inject_fault(cluster, KILL);
        let (result, file) = writer.handle.join().unwrap();
        assert_eq!(get_errno(result), libc::ECONNABORTED);
        drop(pause);
        assert_eq!(fs::read(cluster.get_path(1, "file")).unwrap(), b"first");
        file.write_all_at(b"later", 0).unwrap();
        assert_eq!(fs::read(cluster.get_path(1, "file")).unwrap(), b"later");
    });
}

#[test]
fn kills_during_the_first_requests_of_a_worker_fail_no_write() {
    run_with_cluster("defaults", |cluster| {
        let (file, data) = (File::create(cluster.get_path(0, "file")).unwrap(), generate_data(1, MIB));
        file.set_len(MIB as u64).unwrap();
        let write = |_| file.write_all_at(&data, 0).unwrap();
        let steps: [&(dyn Fn(u64) + Sync); 4] = [&write; 4];
        run_under_faults(&steps, 1, |_| {
            for index in 0..60 {
                let old_id = cluster.get_worker_id(MOUNT).unwrap();
                while find_thread_state(old_id, "fuser-0").is_none()
                    && cluster.get_worker_id(MOUNT).unwrap() == old_id
                {}
                thread::sleep(Duration::from_micros(100 * index));
                _ = kill_process(Pid::from_raw(old_id).unwrap(), Signal::KILL);
                while cluster.get_worker_id(MOUNT).unwrap() == old_id {}
            }
        });
    });
}

/// Returns the lowest state letter of the threads of `process_id` that have this `name`. That of a blocked one is D.
fn find_thread_state(process_id: i32, name: &str) -> Option<char> {
    let threads = fs::read_dir(format!("/proc/{process_id}/task")).ok()?.flatten();
    let statuses = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
    statuses.filter_map(|status| status.split_once(&format!("({name}) "))?.1.chars().next()).min()
}

#[test]
fn kill_of_a_mount_during_an_invalidation_that_waits_for_a_read_leaves_no_caller_waiting() {
    run_with_cluster("noresend", |cluster| {
        let file = cluster.open_file(0, "file");
        file.write_all_at(b"data", 0).unwrap();
        let _pause = pause_storage_servers(cluster);
        let reader = spawn_blocked_thread(libc::SYS_sendfile, move || {
            let _ = rustix::fs::sendfile(tempfile::tempfile().unwrap(), &file, Some(&mut 0), 4);
        });
        let worker_id = cluster.get_worker_id(MOUNT).unwrap();
        cluster
            .list_nodes(NodeKind::Metadata)
            .unwrap()
            .into_iter()
            .for_each(|node| cluster.pause_node(node).unwrap());
        // The lease expires, and the read has locked the page.
        wait_until("an invalidation is blocked", || find_thread_state(worker_id, "fuse-notify") == Some('D'));
        cluster.kill_node(MOUNT).unwrap();
        reader.handle.join().unwrap();
    });
}

/// The read is still in the kernel's queue, so the closing of the worker's device does not fail it.
#[test]
fn kill_of_a_mount_fails_its_calls_although_a_device_stays_open() {
    run_with_cluster("defaults", |cluster| {
        let file = cluster.open_file(0, "file");
        file.write_all_at(b"data", 0).unwrap();
        // These copies stand for the device of a blocked invalidation.
        let worker_id = cluster.get_worker_id(MOUNT).unwrap();
        let worker = pidfd_open(Pid::from_raw(worker_id).unwrap(), PidfdFlags::empty()).unwrap();
        let descriptors = fs::read_dir(format!("/proc/{worker_id}/fd")).unwrap().flatten();
        let devices: Vec<_> = descriptors
            .filter(|entry| fs::read_link(entry.path()).is_ok_and(|target| target.as_os_str() == "/dev/fuse"))
            .map(|entry| entry.file_name().to_str().unwrap().parse().unwrap())
            .map(|number| pidfd_getfd(&worker, number, PidfdGetfdFlags::empty()).unwrap())
            .collect();
        assert!(!devices.is_empty());
        cluster.pause_node(MOUNT).unwrap();
        let reader = spawn_blocked_thread(libc::SYS_pread64, move || file.read_at(&mut [0; 4], 0));
        cluster.kill_node(MOUNT).unwrap();
        wait_until("the read returns", || reader.handle.is_finished());
        assert_eq!(get_errno(reader.handle.join().unwrap()), libc::ENOTCONN);
    });
}

#[test]
fn resent_hole_punch_and_page_read_do_not_wait_for_each_other() {
    run_with_cluster("defaults", |cluster| {
        let [file, read_file, punched_file] =
            [0; 3].map(|mount_index| cluster.open_file(mount_index, "file"));
        file.write_all_at(b"data", 0).unwrap();
        let pause = pause_storage_servers(cluster);
        let reader = spawn_blocked_thread(libc::SYS_sendfile, move || read_with_sendfile(&read_file, 0, 4));
        let puncher = spawn_blocked_thread(libc::SYS_fallocate, move || {
            rustix::fs::fallocate(&punched_file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, 2)
        });
        inject_fault(cluster, KILL);
        drop(pause);
        wait_until("both calls return", || puncher.handle.is_finished() && reader.handle.is_finished());
        puncher.handle.join().unwrap().unwrap();
        assert_eq!(read_with_sendfile(&file, 0, 4), b"\0\0ta");
    });
}

#[test]
fn page_reads_and_truncates_end_although_the_worker_is_killed() {
    run_with_cluster("defaults", |cluster| {
        let files = [0, 0, 0, 1].map(|mount_index| cluster.open_file(mount_index, "file"));
        let is_stopped = std::sync::atomic::AtomicBool::new(false);
        let repeat_call = |rank: usize| {
            for round in (0..).take_while(|_| !is_stopped.load(std::sync::atomic::Ordering::SeqCst)) {
                match rank {
                    0 | 1 => assert!(read_with_sendfile(&files[rank], 0, MIB).iter().all(|byte| *byte <= 1)),
                    2 => files[2].set_len(round % 3 * 5000).unwrap(),
                    _ => files[3].write_all_at(&[1; 100], round % 7 * 4000).unwrap(),
                }
            }
        };
        thread::scope(|scope| {
            let callers = [0, 1, 2, 3].map(|rank| scope.spawn(move || repeat_call(rank)));
            for _ in 0..6 {
                inject_fault(cluster, KILL);
                files[0].metadata().unwrap();
            }
            is_stopped.store(true, std::sync::atomic::Ordering::SeqCst);
            wait_until("all calls return", || callers.iter().all(|caller| caller.is_finished()));
        });
    });
}

#[test]
fn mappings_stay_coherent_across_each_kind_of_replacement() {
    run_with_cluster("defaults", |cluster| {
        let [local, remote] = [0, 1].map(|mount_index| cluster.open_file(mount_index, "file"));
        local.write_all_at(&[0; PAGE_SIZE], 0).unwrap();
        let mapping = Mapping::new(&local, PAGE_SIZE);
        for (value, fault) in (1..).zip([PAUSE, KILL, REPLACE].repeat(3)) {
            mapping.store_byte(0, value);
            let old_id = cluster.get_worker_id(MOUNT).unwrap();
            fault(cluster, MOUNT).unwrap();
            remote.write_all_at(&[value], 1).unwrap();
            assert_eq!([mapping.load_byte(0), mapping.load_byte(1)], [value, value]);
            mapping.store_byte(2, value);
            mapping.sync_pages();
            assert_eq!(read_content(&remote)[..3], [value; 3]);
            wait_until("another worker runs", || cluster.get_worker_id(MOUNT).unwrap() != old_id);
        }
    });
}

#[test]
fn failed_write_is_still_reported_by_the_next_worker() {
    run_with_cluster("soft", |cluster| {
        let file = File::create(cluster.get_path(0, "file")).unwrap();
        file.write_all_at(b"first", 0).unwrap();
        let pause = pause_storage_servers(cluster);
        assert_eq!(get_errno(file.write_at(b"later", 0)), EAGAIN);
        drop(pause);
        inject_fault(cluster, KILL);
        assert_eq!(get_errno(file.sync_all()), libc::EIO);
    });
}

#[test]
fn hangup_starts_the_installed_binary_and_a_broken_one_leaves_the_worker_running() {
    run_with_cluster("defaults", |cluster| {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let [installed, old, new] = ["stripefs", "old", "new"].map(|name| directory.path().join(name));
        [&old, &new].iter().for_each(|path| fs::hard_link(get_launcher().executable, path).unwrap());
        let install = |target: &std::path::Path| {
            _ = fs::remove_file(&installed);
            symlink(target, &installed).unwrap();
        };
        let get_executable =
            || fs::read_link(format!("/proc/{}/exe", cluster.get_worker_id(MOUNT).unwrap())).unwrap();
        install(&old);
        cluster.stop_nodes(&[MOUNT]).unwrap();
        let launcher = Launcher { executable: installed.clone(), ..get_launcher() };
        LocalCluster::open(cluster.get_directory(), launcher).unwrap().start_node(MOUNT).unwrap();
        let (file, worker_id) = (cluster.open_file(0, "file"), cluster.get_worker_id(MOUNT).unwrap());

        install("/bin/false".as_ref());
        // The package's `postinst` signals the worker.
        kill_process(Pid::from_raw(worker_id).unwrap(), Signal::HUP).unwrap();
        wait_until("the replacement has failed", || {
            fs::read_to_string(cluster.get_log_path(MOUNT)).unwrap().contains("the worker is not replaced")
        });
        assert_eq!(cluster.get_worker_id(MOUNT).unwrap(), worker_id);
        inject_fault(cluster, KILL);
        assert_eq!(get_executable(), old);

        install(&new);
        cluster.run_command("cluster reload mount-0");
        file.write_all_at(b"data", 0).unwrap();
        assert_eq!(get_executable(), new);
    });
}
