//! A mount that cannot read its callers in `/proc` refuses what it could get wrong.

use std::fs::{self, File};
use std::io::IoSlice;
use std::os::unix::fs::{FileExt, chown};

use rustix::io::{Errno, ReadWriteFlags, pwritev2};

use crate::permissions::{get_privileges, set_privileges};
use crate::support::*;
use crate::system_calls::*;
use crate::threads::run_as_user;

#[test]
fn process_outside_the_pid_namespace_is_refused_by_default() {
    let cluster = start_cluster(1);
    fs::write(cluster.get_path(0, "file"), "data").unwrap();
    let mount = ExtraMount::start_in_namespace(&cluster, "rw");
    for name in ["file", "new"] {
        assert_eq!(get_errno(File::create(mount.get_path().join(name))), libc::EPERM);
    }
    assert_eq!(fs::metadata(cluster.get_path(0, "file")).unwrap().len(), 4);
    assert!(!cluster.get_path(0, "new").exists());
    assert_eq!(
        get_errno(fs::rename(mount.get_path().join("file"), mount.get_path().join("new"))),
        libc::EPERM
    );
}

#[test]
fn admitted_caller_never_overwrites_or_truncates_remote_data() {
    let cluster = start_cluster(1);
    let mount = ExtraMount::start_in_namespace(&cluster, "allow_uninspectable");
    let files = [open_file(&mount.get_path().join("file")), open_file(&cluster.get_path(0, "file"))];
    let [local, remote] = &files;
    remote.write_all_at(b"remote", 0).unwrap();
    local.write_all_at(b"R", 0).unwrap();
    assert_eq!(get_errno(write_asynchronously(local, 6, None)), libc::EFAULT);
    assert_eq!(read_content(remote), b"Remote");
    local.set_len(0).unwrap();

    run_in_parallel(2, |rank| {
        for index in 0..100 {
            let record = [(rank * 100 + index) as u8];
            loop {
                match pwritev2(&files[rank], &[IoSlice::new(&record)], 0, ReadWriteFlags::APPEND) {
                    Err(Errno::AGAIN) if rank == 0 => {}
                    result => break assert_eq!(result, Ok(1)),
                }
            }
        }
    });
    let mut content = read_content(remote);
    content.sort();
    assert_eq!(content, Vec::from_iter(0..200));
}

/// Some kernels keep the entry after any error. Debian's 6.12 in `tests/kernels/run` does not.
#[test]
fn refused_process_detaches_no_submount() {
    let cluster = start_cluster(1);
    fs::create_dir_all(cluster.get_path(0, "job/scratch")).unwrap();
    let mount = ExtraMount::start_in_namespace(&cluster, "rw");
    let (submount, supervisor_id) = (mount.get_path().join("job/scratch"), mount.find_child_id("stripefs"));
    let arguments = format!("--target {supervisor_id} --pid mount -t tmpfs none");
    assert!(
        std::process::Command::new("nsenter")
            .args(arguments.split(' '))
            .arg(&submount)
            .status()
            .unwrap()
            .success()
    );
    let errno = get_errno(fs::metadata(mount.get_path().join("job/file")));
    let mounts = fs::read_to_string("/proc/thread-self/mountinfo").unwrap();
    assert!(mounts.contains(submount.to_str().unwrap()), "{mounts}");
    assert_eq!(errno, libc::ENOMEM);
}

#[test]
fn high_lock_of_an_admitted_caller_is_literal_or_refused() {
    const OFFSET: i64 = 0x4aaa << 48;
    let cluster = start_cluster(1);
    let mount = ExtraMount::start_in_namespace(&cluster, "allow_uninspectable");
    let (local, remote) = (open_file(&mount.get_path().join("file")), cluster.open_file(0, "file"));
    let lock_byte = |file, offset| control_lock(file, libc::F_OFD_SETLK, libc::F_WRLCK, offset..offset + 1);
    lock_byte(&local, OFFSET).unwrap();
    assert_eq!(get_errno(lock_byte(&remote, OFFSET)), libc::EAGAIN);

    // The next worker cannot know whether the kernel has had an inflated size.
    let worker_id = mount.find_child_id("stripefs-worker");
    send_signal(worker_id, libc::SIGKILL);
    assert_eq!(get_errno(lock_byte(&local, OFFSET + 1)), libc::ENOLCK);
    lock_byte(&local, 0).unwrap();
}

#[test]
fn admitted_caller_clears_privileges_of_another_user_only_by_a_change_of_content() {
    const STRANGER: u32 = 5002;
    let cluster = start_cluster(1);
    let (mount, path) =
        (ExtraMount::start_in_namespace(&cluster, "allow_uninspectable"), cluster.get_path(0, "program"));
    fs::write(&path, "code").unwrap();
    let changes: [fn(&File); 3] = [
        |file| file.write_all_at(b"x", 0).unwrap(),
        |file| file.set_len(1).unwrap(),
        |file| rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, 10).unwrap(),
    ];
    for change in changes {
        set_privileges(&path, 0o6777);
        let file = open_file(&mount.get_path().join("program"));
        _ = run_as_user(STRANGER, &[], mount.get_path(), || chown("program", None, None));
        assert_eq!(get_privileges(&path), (0o6777, true));
        run_as_user(STRANGER, &[], mount.get_path(), || change(&file));
        assert_eq!(get_privileges(&path), (0o777, false));
    }
}
