//! Unprivileged users.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown, fchown};
use std::path::{Path, PathBuf};

use libc::{EACCES, EPERM};
use rustix::fs::{AtFlags, CWD, FileType, OFlags, StatxFlags, XattrFlags};
use stripefs_client::Striping;
use stripefs_fuse::control::{self, ControlError};
use stripefs_protocol::metadata::{ACCESS_ACL_ATTRIBUTE, Residency};

use crate::acl::{NAMED_GROUP, set_group_acl};
use crate::fixture::CommandRunner;
use crate::support::*;
use crate::system_calls::get_errno;
use crate::threads::run_as_user;
use crate::workers::{KILL, inject_fault};

const OWNER: u32 = 5001;
const STRANGER: u32 = 5002;
const GROUP: u32 = 6000;
/// Revision 2 of the format, with `CAP_CHOWN` permitted.
const CAPABILITIES: [u8; 20] = [0, 0, 0, 2, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

fn set_mode(path: impl AsRef<Path>, mode: u32) {
    fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
}

/// Returns the path, on each mount, of a directory like `/tmp`.
fn make_public(directory: &SharedDirectory) -> [PathBuf; 2] {
    set_mode(directory.get_path(0, ""), 0o1777);
    [0, 1].map(|mount_index| directory.get_path(mount_index, ""))
}

#[test]
fn stranger_cannot_reach_the_files_of_another_user() {
    let directory = SharedDirectory::create_as_root();
    let [local, _] = make_public(&directory);
    run_as_user(OWNER, &[], &local, || {
        fs::write("file", "secret").unwrap();
        fs::create_dir("private").unwrap();
        fs::write("private/public", "secret").unwrap();
        set_mode("private/public", 0o666);
        rustix::fs::mknodat(CWD, "fifo", FileType::Fifo, 0o600.into(), 0).unwrap();
        let metadata = fs::metadata("file").unwrap();
        assert_eq!((metadata.uid(), metadata.gid(), metadata.mode() & 0o7777), (OWNER, OWNER, 0o640));
    });
    run_as_user(STRANGER, &[], &local, || {
        assert_eq!(get_errno(File::open("file")), EACCES);
        assert_eq!(get_errno(File::create("file")), EACCES);
        assert_eq!(get_errno(File::open("private/public")), EACCES);
        assert_eq!(get_errno(fs::read_dir("private")), EACCES);
        assert_eq!(get_errno(rustix::fs::open("fifo", OFlags::RDWR, 0.into())), EACCES);
        assert_eq!(get_errno(rustix::fs::setxattr("file", "user.a", b"", XattrFlags::empty())), EACCES);
        assert_eq!(get_errno(fs::remove_file("file")), EPERM);
        assert_eq!(get_errno(fs::set_permissions("file", Permissions::from_mode(0o666))), EPERM);
        assert_eq!(get_errno(chown("file", Some(STRANGER), None)), EPERM);
        let is_denied = |error| matches!(error, ControlError::Io { error, .. } if error.kind() == std::io::ErrorKind::PermissionDenied);
        assert!(is_denied(
            control::set_striping(Path::new("private"), Some(&Striping::default())).unwrap_err()
        ));
        assert!(is_denied(control::get_striping(Path::new("private/public")).unwrap_err()));
    });
    run_as_user(OWNER, &[], &local, || {
        control::set_striping(Path::new("private"), Some(&Striping::default()))
    })
    .unwrap();
}

#[test]
fn supplementary_group_grants_access() {
    let directory = SharedDirectory::create_as_root();
    let [local, remote] = make_public(&directory);
    run_as_user(OWNER, &[GROUP], &local, || {
        fs::write("file", "shared").unwrap();
        chown("file", None, Some(GROUP)).unwrap();
    });
    assert_eq!(run_as_user(STRANGER, &[1, GROUP], &remote, || fs::read("file")).unwrap(), b"shared");
    assert_eq!(get_errno(run_as_user(STRANGER, &[1], &remote, || fs::read("file"))), EACCES);
}

#[test]
fn unprivileged_change_of_content_clears_set_id_bits_and_capabilities() {
    let directory = SharedDirectory::create_as_root();
    let [local, remote] = make_public(&directory);
    let path = local.join("program");
    let changes: [fn(&File); 3] = [
        |file| file.write_all_at(b"x", 0).unwrap(),
        |file| file.set_len(1).unwrap(),
        |file| rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, 10).unwrap(),
    ];
    fs::write(&path, "code").unwrap();
    for (change, mode) in changes.into_iter().flat_map(|change| [(change, 0o6777), (change, 0o777)]) {
        set_mode(&path, mode);
        rustix::fs::setxattr(&path, "security.capability", &CAPABILITIES, XattrFlags::empty()).unwrap();
        run_as_user(STRANGER, &[], &remote, || change(&File::options().write(true).open("program").unwrap()));
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o7777, 0o777);
        assert_eq!(
            get_errno(rustix::fs::getxattr(&path, "security.capability", &mut [0; 64])),
            libc::ENODATA
        );
    }
    set_mode(&path, 0o6777);
    open_file(&path).write_all_at(b"root", 0).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().mode() & 0o7777, 0o6777);
}

#[test]
fn user_without_credential_restores_only_readable_files() {
    let cluster = start_cluster(1);
    for (name, mode) in [("public", 0o644), ("private", 0o600)] {
        fs::write(cluster.get_path(0, name), name).unwrap();
        set_mode(cluster.get_path(0, name), mode);
    }
    cluster.run_command("archive mnt/0");
    cluster.run_command("release mnt/0");
    run_as_user(STRANGER, &[], &cluster.get_mount_point(0), || {
        for (name, is_readable) in [("public", true), ("private", false)] {
            assert_eq!(control::start_restore(name.as_ref(), None).is_ok(), is_readable);
            let residency = control::get_archive_state(name.as_ref()).unwrap().unwrap().residency;
            assert_eq!(residency == Residency::Released, !is_readable);
        }
    });
}

#[test]
fn write_clears_privileges_of_a_file_without_execute_bits_and_those_granted_after_its_open() {
    let directory = SharedDirectory::create_as_root();
    let mounts = make_public(&directory);
    let file = run_as_user(OWNER, &[], &mounts[0], || File::create("program").unwrap());
    let write_file = || run_as_user(OWNER, &[], &mounts[0], || file.write_all_at(b"code", 0).unwrap());
    write_file();
    for path in mounts.iter().map(|mount| mount.join("program")) {
        rustix::fs::setxattr(&path, "security.capability", &CAPABILITIES, XattrFlags::empty()).unwrap();
        write_file();
        assert_eq!(
            get_errno(rustix::fs::getxattr(&path, "security.capability", &mut [0; 64])),
            libc::ENODATA
        );

        let modification_time = fs::metadata(&path).unwrap().modified().unwrap();
        set_mode(&path, 0o4640);
        let metadata = fs::metadata(&path).unwrap();
        assert_eq!((metadata.mode() & 0o7777, metadata.modified().unwrap()), (0o4640, modification_time));
        write_file();
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o7777, 0o640);
    }
}

#[test]
fn user_keeps_writing_in_a_new_generation_without_the_metadata_service() {
    crate::workers::run_with_mounts(1, "defaults", |cluster| {
        let file = cluster.open_file(0, "file");
        file.write_all_at(b"data", 0).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        // This write fetches the new generation's layout.
        run_in_parallel(1, |_| {
            drop(OrdinaryUser::switch_thread());
            file.write_all_at(b"d", 0).unwrap();
        });
        let replicas = cluster.list_nodes(stripefs_local::NodeKind::Metadata).unwrap();
        replicas.iter().for_each(|node| cluster.pause_node(*node).unwrap());
        // A timeout for each write would exceed that of the wait.
        let writer =
            std::thread::spawn(move || (0..100).try_for_each(|_| file.write_all_at(b"D", 0)).map(|()| file));
        wait_until("the writes return", || writer.is_finished());
        replicas.iter().for_each(|node| cluster.resume_node(*node).unwrap());
        assert_eq!(read_content(&writer.join().unwrap().unwrap()), b"Data");
    });
}

#[test]
fn write_by_squashed_root_clears_a_later_set_user_id_bit() {
    let directory = SharedDirectory::create();
    let (file, path) = (open_file(&directory.get_path(0, "program")), directory.get_path(1, "program"));
    run_in_parallel(1, |_| {
        drop(OrdinaryUser::switch_thread());
        for _ in 0..2 {
            set_mode(&path, 0o4755);
            file.write_all_at(b"code", 0).unwrap();
            assert_eq!(fs::metadata(&path).unwrap().mode() & 0o7777, 0o755);
        }
    });
}

#[test]
fn write_to_a_set_user_id_file_waits_for_the_metadata_service() {
    crate::workers::run_with_cluster("defaults", |cluster| {
        let (file, path) = (cluster.open_file(0, "program"), cluster.get_path(1, "program"));
        file.write_all_at(b"code", 0).unwrap();
        set_mode(&path, 0o4755);
        // This fetches the new generation's layout.
        assert_eq!(read_content(&file), b"code");
        let replicas = cluster.list_nodes(stripefs_local::NodeKind::Metadata).unwrap();
        replicas.iter().for_each(|node| cluster.pause_node(*node).unwrap());
        let writer = std::thread::spawn(move || file.write_all_at(b"user", 0).map(|()| file));
        crate::asynchronous_calls::wait_for_running_request(cluster);
        replicas.iter().for_each(|node| cluster.resume_node(*node).unwrap());
        writer.join().unwrap().unwrap();
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o7777, 0o755);
    });
}

#[test]
fn new_set_group_id_bit_keeps_the_modification_time_of_a_concurrent_write() {
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    for index in 0..40 {
        remote.set_modified(std::time::UNIX_EPOCH).unwrap();
        run_in_parallel(2, |rank| match rank {
            0 => local.set_permissions(fs::Permissions::from_mode(0o2775)).unwrap(),
            _ => {
                std::thread::sleep(std::time::Duration::from_micros(100 * index));
                remote.write_all_at(b"data", 0).unwrap();
            }
        });
        assert_ne!(local.metadata().unwrap().mtime(), 0, "round {index}");
    }
}

#[test]
fn read_permission_of_a_directory_is_checked_only_at_its_open() {
    crate::workers::run_with_mounts(1, "defaults", |cluster| {
        let path = cluster.get_path(0, "directory");
        fs::create_dir_all(path.join("entry")).unwrap();
        let entries = fs::read_dir(&path).unwrap();
        set_mode(&path, 0o300);
        crate::workers::inject_fault(cluster, crate::workers::REPLACE);
        assert_eq!(Vec::from_iter(entries.map(|entry| entry.unwrap().file_name())), ["entry"]);
        assert_eq!(get_errno(fs::read_dir(&path)), libc::EACCES);
    });
}

#[test]
fn chown_without_ids_clears_set_id_bits() {
    let directory = SharedDirectory::create();
    let path = directory.get_path(0, "program");
    fs::write(&path, "").unwrap();
    set_mode(&path, 0o6755);
    std::os::unix::fs::chown(&path, None, None).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().mode() & 0o7777, 0o755);
}

#[test]
fn allocation_by_root_keeps_the_set_id_bits_of_a_file_with_a_capability() {
    let directory = SharedDirectory::create_as_root();
    let path = directory.get_path(0, "program");
    let file = open_file(&path);
    file.write_all_at(b"code", 0).unwrap();
    type Change = fn(&File);
    let changes: [(Change, u32); 3] = [
        (|file| rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, 10).unwrap(), 0o6755),
        (
            |file| assert_eq!(rustix::fs::copy_file_range(file, Some(&mut 0), file, Some(&mut 4), 4), Ok(4)),
            0o6755,
        ),
        (|file| rustix::fs::fchown(file, None, None).unwrap(), 0o755),
    ];
    for (change, expected_mode) in changes {
        set_mode(&path, 0o6755);
        rustix::fs::setxattr(&path, "security.capability", &CAPABILITIES, XattrFlags::empty()).unwrap();
        change(&file);
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o7777, expected_mode);
    }
}

/// A request for the file's privileges would wait for the replicas.
#[test]
fn punch_past_the_end_needs_no_metadata_replica() {
    crate::workers::run_with_cluster("defaults", |cluster| {
        let file = cluster.open_file(0, "file");
        file.write_all_at(b"data", 0).unwrap();
        let replicas = cluster.list_nodes(stripefs_local::NodeKind::Metadata).unwrap();
        replicas.iter().for_each(|node| cluster.pause_node(*node).unwrap());
        let mode = rustix::fs::FallocateFlags::PUNCH_HOLE | rustix::fs::FallocateFlags::KEEP_SIZE;
        rustix::fs::fallocate(&file, mode, 4, 10).unwrap();
        replicas.iter().for_each(|node| cluster.resume_node(*node).unwrap());
    });
}

#[test]
fn punch_past_the_end_clears_a_later_set_user_id_bit() {
    let directory = SharedDirectory::create();
    let mode = rustix::fs::FallocateFlags::PUNCH_HOLE | rustix::fs::FallocateFlags::KEEP_SIZE;
    for (name, writer_index) in [("empty", None), ("local", Some(0)), ("remote", Some(1))] {
        let (files, path) = (directory.open_on_both_mounts(name), directory.get_path(1, name));
        if let Some(index) = writer_index {
            files[index].write_all_at(b"code", 0).unwrap();
        }
        for _ in 0..2 {
            set_mode(&path, 0o4755);
            rustix::fs::fallocate(&files[0], mode, 1 << 30, 10).unwrap();
            assert_eq!(fs::metadata(&path).unwrap().mode() & 0o7777, 0o755, "{name}");
        }
    }
}

#[test]
fn stranger_clears_privileges_by_ftruncate_but_not_by_chown() {
    let directory = SharedDirectory::create_as_root();
    let [local, remote] = make_public(&directory);
    let path = remote.join("program");
    fs::write(&path, "code").unwrap();
    set_privileges(&path, 0o6755);
    assert_eq!(get_errno(run_as_user(STRANGER, &[], &local, || chown("program", None, None))), EPERM);
    let file = open_file(&local.join("program"));
    run_as_user(STRANGER, &[], &local, || {
        assert_eq!(get_errno(chown("program", None, None)), EPERM);
        assert_eq!(get_errno(rustix::fs::fchown(File::open("program").unwrap(), None, None)), EPERM);
    });
    assert_eq!(get_privileges(&path), (0o6755, true));
    run_as_user(STRANGER, &[], &local, || file.set_len(1)).unwrap();
    assert_eq!(get_privileges(&path), (0o755, false));
}

/// Returns the mode, and whether the file has a capability.
pub fn get_privileges(path: &Path) -> (u32, bool) {
    let has_capability = rustix::fs::getxattr(path, "security.capability", &mut [0; 64]).is_ok();
    (fs::metadata(path).unwrap().mode() & 0o7777, has_capability)
}

pub fn set_privileges(path: &Path, mode: u32) {
    set_mode(path, mode);
    rustix::fs::setxattr(path, "security.capability", &CAPABILITIES, XattrFlags::empty()).unwrap();
}

#[test]
fn chown_without_ids_clears_the_privileges_of_a_writable_file_only_for_its_owner() {
    let directory = SharedDirectory::create_as_root();
    let [local, remote] = make_public(&directory);
    let path = remote.join("program");
    run_as_user(OWNER, &[], &local, || fs::write("program", "code")).unwrap();
    set_privileges(&path, 0o6777);
    run_as_user(STRANGER, &[], &local, || {
        assert_eq!(get_errno(chown("program", None, None)), EPERM);
        assert_eq!(get_errno(rustix::fs::chownat(CWD, "program", None, None, AtFlags::empty())), EPERM);
        assert_eq!(get_errno(rustix::fs::fchown(open_file("program".as_ref()), None, None)), EPERM);
    });
    assert_eq!(get_privileges(&path), (0o6777, true));
    run_as_user(OWNER, &[], &local, || chown("program", None, None)).unwrap();
    assert_eq!(get_privileges(&path), (0o777, false));
}

#[test]
fn squashed_root_removes_a_capability_only_by_a_change_of_content() {
    let cluster = start_squashing_cluster(1, "defaults");
    let administrator_mount = ExtraMount::start(&cluster, "defaults");
    let (path, squashed_path) =
        (administrator_mount.get_path().join("program"), cluster.get_path(0, "program"));
    fs::write(&path, "code").unwrap();
    let changes: [fn(&Path); 3] = [
        |path| open_file(path).set_len(1).unwrap(),
        |path| rustix::fs::fallocate(open_file(path), rustix::fs::FallocateFlags::empty(), 0, 10).unwrap(),
        |path| drop(open_with_flags(path, libc::O_WRONLY | libc::O_TRUNC)),
    ];
    for change in changes {
        set_privileges(&path, 0o6777);
        assert_eq!(get_errno(rustix::fs::removexattr(&squashed_path, "security.capability")), EPERM);
        assert_eq!(get_errno(chown(&squashed_path, Some(OWNER), None)), EPERM);
        assert_eq!(get_errno(fchown(open_file(&squashed_path), Some(OWNER), None)), EPERM);
        assert_eq!(get_privileges(&path), (0o6777, true));
        change(&squashed_path);
        assert_eq!(get_privileges(&path), (0o777, false));
    }
    set_mode(&path, 0o6777);
    _ = chown(&squashed_path, None, None);
    assert_eq!(get_privileges(&path), (0o6777, false));
}

#[test]
fn only_a_write_from_outside_the_group_clears_a_set_group_id_bit_without_execute_permission() {
    let directory = SharedDirectory::create_as_root();
    let [local, remote] = make_public(&directory);
    for (name, mode) in [("first", 0o2666), ("second", 0o6666)] {
        let path = remote.join(name);
        fs::write(&path, "data").unwrap();
        chown(&path, None, Some(GROUP)).unwrap();
        set_mode(&path, mode);
        let file = open_file(&local.join(name));
        let writers: [(_, &[u32], _); 4] =
            [(0, &[], mode), (OWNER, &[GROUP], 0o2666), (GROUP, &[], 0o2666), (STRANGER, &[], 0o666)];
        for (id, groups, expected_mode) in writers {
            run_as_user(id, groups, &local, || file.write_all_at(b"x", 0)).unwrap();
            assert_eq!(get_privileges(&path), (expected_mode, false), "user {id}");
        }
    }
}

#[test]
fn write_from_outside_the_group_clears_a_later_set_group_id_bit_without_execute_permission() {
    let cluster = start_squashing_cluster(1, "defaults");
    let administrator_mount = ExtraMount::start(&cluster, "defaults");
    let path = administrator_mount.get_path().join("file");
    fs::write(&path, "data").unwrap();
    chown(&path, None, Some(GROUP)).unwrap();
    set_mode(&path, 0o666);
    let file = cluster.open_file(0, "file");
    for outsider_id in [STRANGER, 0] {
        set_mode(&path, 0o2666);
        for (id, expected_mode) in [(GROUP, 0o2666), (outsider_id, 0o666)] {
            run_as_user(id, &[], Path::new("/"), || file.write_all_at(b"x", 0)).unwrap();
            assert_eq!(get_privileges(&path), (expected_mode, false), "user {id}");
        }
    }
}

/// Some kernels keep the entry after any error. Debian's 6.12 in `tests/kernels/run` does not.
#[test]
fn refused_lookup_of_a_squashed_root_keeps_the_working_directory() {
    let cluster = start_squashing_cluster(1, "defaults");
    let administrator_mount = ExtraMount::start(&cluster, "defaults");
    for (name, uid, gid, mode) in
        [("owner", OWNER, 0, 0o700), ("group", 0, OWNER, 0o750), ("acl", 0, 0, 0o700)]
    {
        let (path, job) = (administrator_mount.get_path().join(name), cluster.get_path(0, name).join("job"));
        fs::create_dir_all(path.join("job")).unwrap();
        fs::write(path.join("job/file"), "data").unwrap();
        chown(&path, Some(uid), Some(gid)).unwrap();
        set_mode(&path, mode);
        if name == "acl" {
            set_group_acl(&path, ACCESS_ACL_ATTRIBUTE, 7);
        }
        let directory = run_as_user(OWNER, &[NAMED_GROUP], Path::new("/"), || File::open(&job).unwrap());
        assert_eq!(get_errno(fs::metadata(&job)), EACCES, "{name}");
        assert_eq!(get_errno(fs::read_dir(&job)), EACCES, "{name}");
        assert_eq!(get_errno(fs::read(job.join("file"))), EACCES, "{name}");
        assert_eq!(get_errno(fs::metadata(job.join(".."))), EACCES, "{name}");
        assert_eq!(get_errno(fs::remove_dir(&job)), EACCES, "{name}");
        let link = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&directory));
        assert_eq!(fs::read_link(&link).unwrap(), job, "{name}");
        assert_eq!(run_as_user(0, &[], Path::new(&link), std::env::current_dir).unwrap(), job, "{name}");
    }
}

#[test]
fn squashed_root_cannot_link_a_file_of_a_private_directory() {
    let cluster = start_squashing_cluster(1, "defaults");
    let path = cluster.get_path(0, "home/file");
    let _file = run_as_user(OWNER, &[], Path::new("/"), || {
        fs::create_dir(cluster.get_path(0, "home")).unwrap();
        let file = open_file(&path);
        set_mode(&path, 0o666);
        file
    });
    assert_eq!(get_errno(fs::hard_link(&path, cluster.get_path(0, "link"))), EACCES);
}

/// Creates `job` with mode 0777 in a parent with mode 0700, and opens it so that the kernel keeps its entry.
fn create_private_directory(job: &Path) -> File {
    run_as_user(OWNER, &[], Path::new("/"), || {
        fs::create_dir_all(job).unwrap();
        set_mode(job, 0o777);
        set_mode(job.parent().unwrap(), 0o700);
        File::open(job).unwrap()
    })
}

#[test]
fn refusal_of_a_squashed_root_survives_a_crash_of_the_worker() {
    let cluster = start_squashing_cluster(1, "defaults");
    let job = cluster.get_path(0, "home/job");
    let _directory = create_private_directory(&job);
    std::thread::scope(|scope| {
        let faults = scope.spawn(|| (0..4).for_each(|_| inject_fault(&cluster, KILL)));
        run_in_parallel(6, |_| {
            while !faults.is_finished() {
                assert!(fs::metadata(&job).is_err(), "root has resolved {job:?}");
            }
        });
    });
}

#[test]
fn squashed_root_cannot_use_a_cached_directory_without_an_attribute_request() {
    let cluster = start_squashing_cluster(1, "defaults");
    let job = cluster.get_path(0, "home/job");
    let _directory = create_private_directory(&job);
    for flags in [OFlags::PATH, OFlags::PATH | OFlags::DIRECTORY, OFlags::WRONLY] {
        let result = rustix::fs::open(&job, flags, rustix::fs::Mode::empty());
        assert_eq!(result.err(), Some(rustix::io::Errno::ACCESS), "{flags:?}");
    }
    for (flags, mask) in
        [(AtFlags::STATX_DONT_SYNC, StatxFlags::MODE), (AtFlags::empty(), StatxFlags::empty())]
    {
        let result = rustix::fs::statx(CWD, &job, flags, mask);
        assert_eq!(result.err(), Some(rustix::io::Errno::ACCESS), "{flags:?}, {mask:?}");
    }
    assert_eq!(rustix::fs::listxattr(&job, &mut [0_u8; 64]), Err(rustix::io::Errno::ACCESS));
    assert_eq!(get_errno(fs::create_dir(&job)), EACCES);
}
