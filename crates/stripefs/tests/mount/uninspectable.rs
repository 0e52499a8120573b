//! A mount that cannot read its callers in `/proc` refuses what it could get wrong.

use std::fs::{self, File};
use std::io::IoSlice;
use std::os::unix::fs::FileExt;

use rustix::io::{Errno, ReadWriteFlags, pwritev2};

use crate::support::*;
use crate::system_calls::*;

#[test]
fn open_is_refused_by_default_while_io_uring_is_enabled() {
    let cluster = start_cluster(1);
    fs::write(cluster.get_path(0, "file"), "data").unwrap();
    let mount = ExtraMount::start_in_namespace(&cluster, "rw");
    for name in ["file", "new"] {
        assert_eq!(get_errno(File::create(mount.get_path().join(name))), libc::EPERM);
    }
    assert_eq!(fs::metadata(mount.get_path().join("file")).unwrap().len(), 4);
    assert!(!cluster.get_path(0, "new").exists());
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
