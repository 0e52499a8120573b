//! The calls beyond reading and writing.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, FileTimes};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::process::Command;
use std::time::{Duration, SystemTime};

use rustix::fs::{CWD, FallocateFlags, RenameFlags, SeekFrom, XattrFlags};
use stripefs_client::{FileId, StripeCount, Striping, StripingReport};
use stripefs_fuse::control;

use crate::support::*;
use crate::system_calls::get_errno;

#[test]
fn links_renames_and_times_reach_another_mount() {
    let directory = SharedDirectory::create();
    let (local, remote) = (|name| directory.get_path(0, name), |name| directory.get_path(1, name));
    let rename = |old, new, flags| rustix::fs::renameat_with(CWD, local(old), CWD, local(new), flags);
    fs::write(local("a"), "first").unwrap();
    fs::write(local("b"), "second").unwrap();
    assert_eq!(get_errno(rename("a", "b", RenameFlags::NOREPLACE)), libc::EEXIST);
    assert_eq!(get_errno(rename("a", "b", RenameFlags::WHITEOUT)), libc::EINVAL);
    rename("a", "b", RenameFlags::EXCHANGE).unwrap();
    fs::hard_link(local("a"), local("hard")).unwrap();
    symlink("hard", local("soft")).unwrap();
    let time = SystemTime::UNIX_EPOCH + Duration::new(1_000_000_000, 123_456_789);
    open_file(&local("a")).set_times(FileTimes::new().set_modified(time)).unwrap();

    assert_eq!(fs::read(remote("soft")).unwrap(), b"second");
    assert_eq!(fs::read(remote("b")).unwrap(), b"first");
    let metadata = fs::metadata(remote("hard")).unwrap();
    assert_eq!((metadata.nlink(), metadata.modified().unwrap()), (2, time));
    assert!(metadata.created().unwrap() > time);
    assert_eq!(get_errno(fs::remove_dir(remote(""))), libc::ENOTEMPTY);
    assert_eq!(get_errno(File::create(remote(&"x".repeat(256)))), libc::ENAMETOOLONG);
}

#[test]
fn listing_returns_each_entry_of_several_pages_once() {
    let directory = SharedDirectory::create();
    let get_name =
        |index: usize| OsStr::from_bytes(&[b"\xff\n", index.to_string().as_bytes()].concat()).to_owned();
    // The kernel serializes changes of one directory, so the links go through both mounts.
    fs::write(directory.get_path(0, "").join(get_name(0)), "").unwrap();
    run_in_parallel(2, |mount_index| {
        let path = directory.get_path(mount_index, "");
        for index in (1 + mount_index..=1100).step_by(2) {
            fs::hard_link(path.join(get_name(0)), path.join(get_name(index))).unwrap();
        }
    });
    let names: Vec<OsString> =
        fs::read_dir(directory.get_path(1, "")).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    assert_eq!(names.len(), 1101);
    assert_eq!(BTreeSet::from_iter(names), (0..=1100).map(get_name).collect());
}

#[test]
fn extended_attributes_round_trip() {
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    let set_attribute = |name, flags| rustix::fs::fsetxattr(&local, name, b"kelvin", flags);
    assert_eq!(get_errno(set_attribute("user.unit", XattrFlags::REPLACE)), libc::ENODATA);
    set_attribute("user.unit", XattrFlags::CREATE).unwrap();
    assert_eq!(get_errno(set_attribute("user.unit", XattrFlags::CREATE)), libc::EEXIST);
    assert_eq!(get_errno(set_attribute("system.stripefs.striping.0", XattrFlags::empty())), libc::EINVAL);
    let mut buffer = [0; 64];
    assert_eq!(get_errno(rustix::fs::fgetxattr(&remote, "user.unit", &mut buffer[..5])), libc::ERANGE);
    let length = rustix::fs::fgetxattr(&remote, "user.unit", &mut buffer).unwrap();
    assert_eq!(&buffer[..length], b"kelvin");
    let length = rustix::fs::flistxattr(&remote, &mut buffer).unwrap();
    assert_eq!(&buffer[..length], b"user.unit\0");
    rustix::fs::fremovexattr(&remote, "user.unit").unwrap();
    assert_eq!(get_errno(rustix::fs::fgetxattr(&local, "user.unit", &mut buffer)), libc::ENODATA);
}

#[test]
fn holes_are_allocated_punched_and_found() {
    const UNIT: u64 = MIB as u64;
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    let allocate = |flags, offset, length| rustix::fs::fallocate(&local, flags, offset, length).unwrap();
    local.write_all_at(&vec![1; 6 * MIB], 0).unwrap();
    allocate(FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, UNIT, 4 * UNIT);
    assert_eq!(rustix::fs::seek(&remote, SeekFrom::Hole(0)), Ok(UNIT));
    assert_eq!(rustix::fs::seek(&remote, SeekFrom::Data(UNIT)), Ok(5 * UNIT));
    assert_eq!(get_errno(rustix::fs::seek(&remote, SeekFrom::Data(6 * UNIT))), libc::ENXIO);
    allocate(FallocateFlags::ZERO_RANGE, 6 * UNIT - 1, UNIT + 1);
    allocate(FallocateFlags::KEEP_SIZE, 0, 20 * UNIT);
    allocate(FallocateFlags::empty(), 0, 2 * UNIT);
    let expected = [vec![1; MIB], vec![0; 4 * MIB], vec![1; MIB - 1], vec![0; MIB + 1]].concat();
    assert!(read_content(&remote) == expected);
    fs::copy(directory.get_path(1, "file"), directory.get_path(1, "copy")).unwrap();
    assert!(fs::read(directory.get_path(0, "copy")).unwrap() == expected);
    let capacity = rustix::fs::fstatvfs(&remote).unwrap();
    assert!((1..=capacity.f_blocks).contains(&capacity.f_bavail));
}

/// The kernel reads the program's headers twice, which looks like a ring whose position has not advanced.
#[test]
fn executable_runs_for_a_process_with_an_unreadable_ring() {
    let directory = SharedDirectory::create();
    fs::copy("/bin/sh", directory.get_path(0, "sh")).unwrap();
    let (_ring, path) = (io_uring::IoUring::new(4).unwrap(), directory.get_path(1, "sh"));
    run_in_parallel(1, |_| {
        // SAFETY: this thread is new, and has no descriptors yet.
        unsafe { crate::fixture::isolate_descriptors() };
        assert_eq!(Command::new(&path).args(["-c", "exit 7"]).status().unwrap().code(), Some(7));
    });
}

#[test]
fn executable_runs_from_the_mount() {
    let directory = SharedDirectory::create();
    fs::copy("/bin/sh", directory.get_path(0, "sh")).unwrap();
    let status = Command::new(directory.get_path(1, "sh")).args(["-c", "exit 7"]).status().unwrap();
    assert_eq!(status.code(), Some(7));
}

#[test]
fn striping_is_read_and_set_through_the_mount() {
    let directory = SharedDirectory::create();
    let striping = Striping::new(MIB as u64, StripeCount::AtMost(2));
    control::set_striping(&directory.get_path(0, ""), Some(&striping)).unwrap();
    let path = directory.get_path(1, "file");
    fs::write(&path, "data").unwrap();
    let report = control::get_striping(&path).unwrap();
    assert!(
        matches!(&report, StripingReport::File { striping: actual, objects, .. } if *actual == striping && objects.len() == 2),
        "{report:?}"
    );
    let identity = control::get_file_identity(&path).unwrap();
    assert_eq!(identity.file, FileId(fs::metadata(&path).unwrap().ino()));
}

#[test]
fn read_only_mount_refuses_changes_and_exits_after_umount() {
    let directory = SharedDirectory::create();
    fs::write(directory.get_path(0, "file"), "data").unwrap();
    let mount = ExtraMount::start(&directory.cluster, "ro");
    let path = mount.get_path().join(&directory.name).join("file");
    assert_eq!(fs::read(&path).unwrap(), b"data");
    assert_eq!(get_errno(File::create(&path)), libc::EROFS);
    assert_eq!(get_errno(fs::remove_file(&path)), libc::EROFS);
    assert!(mount.unmount_externally().success());
}

/// `STRIPEFS_ENTRY_COUNT` raises the count. The library creates the entries, because the kernel lets a mount
/// change a directory only one entry at a time.
#[test]
fn large_directory_lists_each_entry_once() {
    use futures::{StreamExt, TryStreamExt, stream};
    use stripefs_client::{Client, NewFile, get_current_user};

    use crate::security::load_client_options;

    let entry_count = std::env::var("STRIPEFS_ENTRY_COUNT").map_or(5000, |text| text.parse().unwrap());
    let directory = SharedDirectory::create();
    let options = load_client_options(directory.cluster.get_directory());
    let create_entries = async {
        let (client, user) = (Client::connect(&options).await?, get_current_user());
        let parent = client.resolve_path(&user, &directory.name).await?;
        let create_entry = async |index: u32| {
            client
                .create_entry(
                    &user,
                    parent,
                    index.to_string().as_bytes(),
                    0o644,
                    NewFile::Regular { striping: None },
                )
                .await
                .map(drop)
        };
        stream::iter(0..entry_count).map(create_entry).buffered(2048).try_collect::<()>().await
    };
    crate::security::run_future(create_entries).unwrap();
    let parse_name = |entry: std::io::Result<std::fs::DirEntry>| {
        entry.unwrap().file_name().to_str().unwrap().parse().unwrap()
    };
    let mut indexes: Vec<u32> =
        std::fs::read_dir(directory.get_path(1, "")).unwrap().map(parse_name).collect();
    indexes.sort_unstable();
    assert!(indexes.into_iter().eq(0..entry_count));
    std::fs::remove_file(directory.get_path(1, &(entry_count / 2).to_string())).unwrap();
    assert!(!directory.get_path(0, &(entry_count / 2).to_string()).exists());
}
