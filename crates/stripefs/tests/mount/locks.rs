//! `fcntl` and `flock` locks across mounts.

use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use libc::{EAGAIN, F_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_RDLCK, F_SETLK, F_SETLKW, F_UNLCK, F_WRLCK};
use rustix::fs::{FlockOperation, flock};
use stripefs_local::{ClusterOptions, NodeKind, ServerOptions};

use crate::fixture::CommandRunner;
use crate::reply_trap::run_during_release;
use crate::support::*;
use crate::system_calls::*;
use crate::threads::*;

#[test]
fn byte_range_locks_conflict_until_any_descriptor_is_closed() {
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    control_lock(&local, F_SETLK, F_WRLCK, 10..20).unwrap();
    assert_eq!(get_errno(control_lock(&remote, F_SETLK, F_RDLCK, 19..30)), EAGAIN);
    control_lock(&remote, F_SETLK, F_WRLCK, 20..30).unwrap();
    let conflict = control_lock(&remote, F_GETLK, F_RDLCK, 0..0).unwrap();
    assert_eq!((conflict.l_type.into(), conflict.l_start, conflict.l_len), (F_WRLCK, 10, 10));
    flock(&remote, FlockOperation::NonBlockingLockExclusive).expect("the families are independent");

    drop(open_file(&directory.get_path(0, "file")));
    assert_eq!(i32::from(control_lock(&remote, F_GETLK, F_WRLCK, 0..0).unwrap().l_type), F_UNLCK);
}

#[test]
fn description_locks_last_until_the_last_descriptor_is_closed() {
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    flock(&local, FlockOperation::LockExclusive).unwrap();
    control_lock(&local, F_OFD_SETLK, F_WRLCK, 0..0).unwrap();
    drop(local.try_clone().unwrap());
    for other in [&remote, &open_file(&directory.get_path(0, "file"))] {
        assert_eq!(get_errno(flock(other, FlockOperation::NonBlockingLockShared)), EAGAIN);
        assert_eq!(get_errno(control_lock(other, F_OFD_SETLK, F_RDLCK, 5..6)), EAGAIN);
    }
    drop(local);
    flock(&remote, FlockOperation::LockShared).unwrap();
    control_lock(&remote, F_OFD_SETLKW, F_RDLCK, 5..6).unwrap();
}

#[test]
fn locked_updates_from_two_mounts_lose_nothing() {
    let directory = SharedDirectory::create();
    std::fs::write(directory.get_path(0, "counter"), [0]).unwrap();
    run_in_parallel(4, |rank| {
        let file = open_file(&directory.get_path(rank % 2, "counter"));
        for _ in 0..15 {
            control_lock(&file, F_OFD_SETLKW, F_WRLCK, 0..1).unwrap();
            file.write_all_at(&[read_content(&file)[0] + 1], 0).unwrap();
            control_lock(&file, F_OFD_SETLK, F_UNLCK, 0..1).unwrap();
        }
    });
    assert_eq!(std::fs::read(directory.get_path(0, "counter")).unwrap(), [60]);
}

#[test]
fn signal_ends_a_lock_wait_without_the_lock() {
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    control_lock(&local, F_SETLK, F_WRLCK, 0..1).unwrap();
    let waiter = spawn_blocked_thread(libc::SYS_fcntl, move || {
        (control_lock(&remote, F_SETLKW, F_WRLCK, 0..1), remote)
    });
    interrupt_thread(waiter.id);
    let (result, _remote) = waiter.handle.join().unwrap();
    assert_eq!(get_errno(result), libc::EINTR);
    control_lock(&local, F_SETLK, F_UNLCK, 0..1).unwrap();
    control_lock(&local, F_SETLK, F_WRLCK, 0..1).unwrap();
}

#[test]
fn locks_and_their_waiters_survive_a_leader_change() {
    let cluster = start_cluster(2);
    let [local, remote] = [0, 1].map(|mount_index| cluster.open_file(mount_index, "file"));
    control_lock(&local, F_OFD_SETLK, F_WRLCK, 0..10).unwrap();
    flock(&local, FlockOperation::LockExclusive).unwrap();
    let waiting_file = cluster.open_file(1, "file");
    let waiter = spawn_blocked_thread(libc::SYS_fcntl, move || {
        control_lock(&waiting_file, F_OFD_SETLKW, F_WRLCK, 0..1)
    });

    let status = cluster.query_json("status");
    let replicas = status["metadata_replicas"].as_array().unwrap();
    let address =
        replicas.iter().find(|replica| replica["role"] == "leader").unwrap()["address"].as_str().unwrap();
    let nodes = cluster.list_nodes(NodeKind::Metadata).unwrap();
    let leader = nodes.into_iter().find(|node| cluster.get_address(*node).unwrap() == address).unwrap();
    cluster.kill_nodes(&[leader]).unwrap();

    assert_eq!(get_errno(control_lock(&remote, F_OFD_SETLK, F_RDLCK, 9..20)), EAGAIN);
    assert_eq!(get_errno(flock(&remote, FlockOperation::NonBlockingLockShared)), EAGAIN);
    local.write_all_at(b"holder", 0).unwrap();
    assert!(!waiter.handle.is_finished());
    drop(local);
    waiter.handle.join().unwrap().unwrap();
    flock(&remote, FlockOperation::LockShared).unwrap();
}

#[test]
fn paused_holder_is_fenced_once_its_session_has_expired() {
    let cluster = start_cluster(2);
    let paused_mount = cluster.list_nodes(NodeKind::Mount).unwrap()[0];
    run_in_parallel(1, |_| {
        // SAFETY: this thread is new, and has no descriptors yet.
        unsafe { crate::fixture::isolate_descriptors() };
        let [holder, successor] = [0, 1].map(|mount_index| cluster.open_file(mount_index, "file"));
        control_lock(&holder, F_OFD_SETLK, F_WRLCK, 0..0).unwrap();
        holder.write_all_at(b"first", 0).unwrap();
        cluster.pause_node(paused_mount).unwrap();
        // This write starts under the lock, and reaches the mount after the lock is lost.
        let writer = spawn_blocked_thread(libc::SYS_pwrite64, move || (holder.write_at(b"stale", 0), holder));
        control_lock(&successor, F_OFD_SETLKW, F_WRLCK, 0..0).unwrap();
        successor.write_all_at(b"fresh", 0).unwrap();
        cluster.resume_node(paused_mount).unwrap();

        let (result, holder) = writer.handle.join().unwrap();
        assert_eq!(get_errno(result), libc::EIO);
        assert_eq!(get_errno(holder.set_len(0)), libc::EIO);
        assert_eq!(get_errno(holder.sync_all()), libc::EIO);
        assert_eq!(read_content(&successor), b"fresh");
        drop(holder);
        cluster.open_file(0, "file").write_all_at(b"F", 0).unwrap();
    });
}

#[test]
fn a_request_that_overtakes_a_release_finds_no_conflict() {
    crate::workers::run_with_cluster("defaults", |cluster| {
        let [first, second, other] = [(); 3].map(|()| cluster.open_file(0, "file"));
        flock(&first, FlockOperation::LockExclusive).unwrap();
        run_during_release(cluster, first, || flock(&other, FlockOperation::NonBlockingLockExclusive))
            .unwrap();
        control_lock(&second, F_OFD_SETLK, F_WRLCK, 0..1).unwrap();
        let conflict = run_during_release(cluster, second, || control_lock(&other, F_GETLK, F_WRLCK, 0..1));
        assert_eq!(i32::from(conflict.unwrap().l_type), F_UNLCK);
    });
}

#[test]
fn release_of_a_closed_descriptor_keeps_a_later_lock() {
    crate::workers::run_with_cluster("defaults", |cluster| {
        let [local, remote] = [0, 1].map(|mount_index| cluster.open_file(mount_index, "file"));
        control_lock(&remote, F_OFD_SETLK, F_WRLCK, 0..1).unwrap();
        let waiter = spawn_blocked_thread(libc::SYS_fcntl, move || {
            control_lock(&local, F_SETLKW, F_WRLCK, 0..1).map(|_| local)
        });
        let second_file = cluster.open_file(0, "file");
        flock(&second_file, FlockOperation::LockExclusive).unwrap();
        let mapping = Mapping::new(&second_file, 1);
        drop(second_file);
        control_lock(&remote, F_OFD_SETLK, F_UNLCK, 0..1).unwrap();
        let local = waiter.handle.join().unwrap().unwrap();
        drop(mapping);
        // The first call returns once the release has begun, and the second waits for its end.
        flock(&remote, FlockOperation::LockExclusive).unwrap();
        control_lock(&local, F_GETLK, F_WRLCK, 0..1).unwrap();
        assert_eq!(get_errno(control_lock(&remote, F_OFD_SETLK, F_WRLCK, 0..1)), EAGAIN);
    });
}

#[test]
fn lock_of_a_process_that_is_killed_beside_deferred_pages_is_released_after_them() {
    use crate::mappings::{PAGE_SIZE, create_file};
    crate::workers::run_with_cluster("defaults", |cluster| {
        let [file, remote] = create_file(cluster, PAGE_SIZE).map(Arc::new);
        let (mut command, inherited_file) = (std::process::Command::new("cat"), file.clone());
        let lock_file = move || {
            rustix::io::fcntl_setfd(&inherited_file, rustix::io::FdFlags::empty())?;
            control_lock(&inherited_file, F_SETLK, F_WRLCK, 0..1).map(drop)
        };
        // SAFETY: `lock_file` makes only system calls.
        let mut child =
            unsafe { command.pre_exec(lock_file) }.stdin(std::process::Stdio::piped()).spawn().unwrap();
        assert_eq!(get_errno(control_lock(&remote, F_SETLK, F_WRLCK, 0..1)), EAGAIN);
        // The lease moves to the storage servers.
        remote.write_all_at(&[1], 0).unwrap();
        let mapping = Mapping::new(&file, PAGE_SIZE);
        mapping.store_byte(0, 2);
        let pause = pause_storage_servers(cluster);
        wait_until("the page is dropped", || mapping.count_cached_pages() == 0);
        child.kill().unwrap();
        wait_until("the killed child exits", || child.try_wait().unwrap().is_some());
        drop(pause);
        wait_until("the lock is released", || control_lock(&remote, F_SETLK, F_WRLCK, 0..1).is_ok());
        assert_eq!(read_content(&remote)[0], 2);
    });
}

#[test]
fn signal_ends_a_lock_wait_behind_a_release_in_a_metadata_outage() {
    crate::workers::run_with_mounts(1, "defaults", |cluster| {
        let [holder, file] = [0, 0].map(|mount_index| cluster.open_file(mount_index, "file"));
        control_lock(&holder, F_SETLK, F_WRLCK, 0..1).unwrap();
        // This conflicts with the wait, even if a replica answers once more after its SIGSTOP.
        control_lock(&file, F_OFD_SETLK, F_WRLCK, 1..2).unwrap();
        let replicas = cluster.list_nodes(NodeKind::Metadata).unwrap();
        replicas.iter().for_each(|node| cluster.pause_node(*node).unwrap());
        // After its timeout, the `close` leaves the release running.
        drop(holder);
        let waiter = spawn_blocked_thread(libc::SYS_fcntl, move || {
            (control_lock(&file, F_SETLKW, F_WRLCK, 0..2), file)
        });
        interrupt_thread(waiter.id);
        wait_until("the wait ends", || waiter.handle.is_finished());
        replicas.iter().for_each(|node| cluster.resume_node(*node).unwrap());
        assert_eq!(get_errno(waiter.handle.join().unwrap().0), libc::EINTR);
    });
}

#[test]
fn signal_ends_the_wait_for_a_shared_lock_in_a_storage_outage() {
    crate::workers::run_with_mounts(1, "defaults", |cluster| {
        let [file, locked_file] = [0, 0].map(|mount_index| cluster.open_file(mount_index, "file"));
        file.write_all_at(&[1; MIB], 0).unwrap();
        let mapping = Mapping::new(&file, MIB);
        mapping.store_byte(0, 2);
        let pause = pause_storage_servers(cluster);
        let waiter = spawn_blocked_thread(libc::SYS_flock, move || {
            (flock(&locked_file, FlockOperation::LockShared), locked_file)
        });
        interrupt_thread(waiter.id);
        wait_until("the wait ends", || waiter.handle.is_finished());
        drop(pause);
        assert_eq!(get_errno(waiter.handle.join().unwrap().0), libc::EINTR);
    });
}

#[test]
fn signal_does_not_restart_the_write_back_before_a_shared_lock() {
    const LENGTH: usize = 40 * MIB;
    let server = ServerOptions { bandwidth_limit: Some("16".parse().unwrap()), ..ServerOptions::default() };
    let cluster = TestCluster::create(&ClusterOptions { server, ..ClusterOptions::default() });
    cluster.start().unwrap();
    run_in_parallel(1, |_| {
        // SAFETY: this thread is new, and has no descriptors yet.
        unsafe { crate::fixture::isolate_descriptors() };
        let file = cluster.open_file(0, "file");
        file.set_len(LENGTH as u64).unwrap();
        let (mapping, thread_id) = (Mapping::new(&file, LENGTH), rustix::thread::gettid().as_raw_pid());
        // An overloaded machine can cause an outage, in which the signal does end an attempt.
        wait_until("the lock is granted", || {
            crate::mappings::store_to_each_page(&mapping, LENGTH, mapping.load_byte(0).wrapping_add(1));
            std::thread::scope(|scope| {
                let (_sender, receiver) = mpsc::channel::<()>();
                scope.spawn(move || {
                    while receiver.recv_timeout(Duration::from_millis(50)) == Err(RecvTimeoutError::Timeout) {
                        interrupt_thread(thread_id);
                    }
                });
                flock(&file, FlockOperation::LockShared).is_ok()
            })
        });
    });
}
