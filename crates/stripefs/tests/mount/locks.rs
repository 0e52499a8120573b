//! `fcntl` and `flock` locks across mounts.

use std::os::unix::fs::FileExt;

use libc::{EAGAIN, F_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_RDLCK, F_SETLK, F_SETLKW, F_UNLCK, F_WRLCK};
use rustix::fs::{FlockOperation, flock};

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
