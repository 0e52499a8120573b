//! POSIX access control lists. The metadata service's tests compare their rules with those of Linux.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;

use rustix::fs::{CWD, FileType, OFlags, XattrFlags};
use stripefs_protocol::metadata::{ACCESS_ACL_ATTRIBUTE, DEFAULT_ACL_ATTRIBUTE};

use crate::support::*;
use crate::threads::run_as_user;

const USER: u32 = 5001;
const OWNING_GROUP: u32 = 6000;
pub const NAMED_GROUP: u32 = 6001;

/// Gives `permissions` to the owner, to `NAMED_GROUP` and to the mask, and none to anybody else.
pub fn set_group_acl(path: &Path, name: &[u8], permissions: u8) {
    let entries = [(1, permissions), (4, 0), (8, permissions), (16, permissions), (32, 0)];
    let entries = entries.map(|(tag, permissions)| [[tag, 0, permissions, 0], NAMED_GROUP.to_le_bytes()]);
    let value = [&[2, 0, 0, 0], entries.as_flattened().as_flattened()].concat();
    rustix::fs::setxattr(path, name, &value, XattrFlags::empty()).unwrap();
}

fn get_mode(path: impl AsRef<Path>) -> u32 {
    fs::metadata(path).unwrap().mode() & 0o7777
}

#[test]
fn another_mount_enforces_each_change_of_an_acl_at_once() {
    let directory = SharedDirectory::create_as_root();
    // Only the kernel checks the permissions of a FIFO.
    for (name, file_type) in [("file", FileType::RegularFile), ("fifo", FileType::Fifo)] {
        let path = directory.get_path(0, name);
        rustix::fs::mknodat(CWD, &path, file_type, 0o600.into(), 0).unwrap();
        chown(&path, None, Some(OWNING_GROUP)).unwrap();
        let list_writing_groups = || {
            let open_for_writing =
                || rustix::fs::open(name, OFlags::RDWR | OFlags::CLOEXEC, 0.into()).is_ok();
            let can_write =
                |group: &u32| run_as_user(USER, &[*group], &directory.get_path(1, ""), open_for_writing);
            Vec::from_iter([OWNING_GROUP, NAMED_GROUP].into_iter().filter(can_write))
        };
        assert!(list_writing_groups().is_empty());
        set_group_acl(&path, ACCESS_ACL_ATTRIBUTE, 6);
        assert_eq!((get_mode(&path), list_writing_groups()), (0o660, vec![NAMED_GROUP]));
        fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        assert!(list_writing_groups().is_empty());
        fs::set_permissions(&path, Permissions::from_mode(0o660)).unwrap();
        assert_eq!(list_writing_groups(), [NAMED_GROUP]);
        rustix::fs::removexattr(&path, ACCESS_ACL_ATTRIBUTE).unwrap();
        assert_eq!(list_writing_groups(), [OWNING_GROUP]);
    }
}

#[test]
fn default_acl_is_inherited_and_replaces_the_umask() {
    let directory = SharedDirectory::create_as_root();
    let path = directory.get_path(0, "");
    fs::set_permissions(&path, Permissions::from_mode(0o777)).unwrap();
    let create_tree = |name: &str| {
        run_as_user(USER, &[], &directory.get_path(1, ""), || {
            fs::create_dir(name).unwrap();
            File::create(format!("{name}/file")).unwrap();
            [get_mode(name), get_mode(format!("{name}/file"))]
        })
    };
    assert_eq!(create_tree("masked"), [0o750, 0o640]);
    set_group_acl(&path, DEFAULT_ACL_ATTRIBUTE, 7);
    assert_eq!(create_tree("inherited"), [0o770, 0o660]);
    let can_write =
        |group| run_as_user(USER + 1, &[group], &path, || fs::write("inherited/file", "x").is_ok());
    assert_eq!([USER, NAMED_GROUP].map(can_write), [false, true]);
}

#[test]
fn descriptor_returns_the_acl_that_another_mount_has_set() {
    let directory = SharedDirectory::create();
    fs::write(directory.get_path(0, "file"), "").unwrap();
    rustix::fs::mknodat(CWD, directory.get_path(0, "fifo"), FileType::Fifo, 0o600.into(), 0).unwrap();
    for (name, attribute) in [
        ("file", ACCESS_ACL_ATTRIBUTE),
        ("fifo", ACCESS_ACL_ATTRIBUTE),
        ("", ACCESS_ACL_ATTRIBUTE),
        ("", DEFAULT_ACL_ATTRIBUTE),
    ] {
        let file = open_with_flags(&directory.get_path(0, name), libc::O_RDONLY | libc::O_NONBLOCK);
        for permissions in [5, 7] {
            set_group_acl(&directory.get_path(1, name), attribute, permissions);
            let mut value = [0; 64];
            rustix::fs::fgetxattr(&file, attribute, &mut value).unwrap();
            assert_eq!(value[6], permissions, "{name:?}");
        }
    }
}

#[test]
fn permission_check_uses_the_new_mode_beside_invalidations() {
    let directory = SharedDirectory::create_as_root();
    fs::write(directory.get_path(0, "file"), "").unwrap();
    fs::create_dir(directory.get_path(0, "directory")).unwrap();
    for (name, stays_open) in [("file", true), ("file", false), ("directory", true), ("directory", false)] {
        let open_entry = || File::open(directory.get_path(0, name)).unwrap();
        let file = stays_open.then(open_entry);
        std::thread::scope(|scope| {
            let checker = scope.spawn(|| {
                for mode in [0o700, 0o755].repeat(50) {
                    fs::set_permissions(directory.get_path(1, name), Permissions::from_mode(mode)).unwrap();
                    let is_readable = || rustix::fs::access(name, rustix::fs::Access::READ_OK).is_ok();
                    assert_eq!(
                        run_as_user(USER, &[], &directory.get_path(0, ""), is_readable),
                        mode == 0o755,
                        "{name}"
                    );
                }
            });
            run_in_parallel(2, |_| {
                while !checker.is_finished() {
                    match &file {
                        Some(file) => _ = rustix::fs::fgetxattr(file, ACCESS_ACL_ATTRIBUTE, &mut [0; 64]),
                        None => drop(open_entry()),
                    }
                }
            });
        });
    }
}

#[test]
fn write_clears_a_set_group_id_bit_that_an_acl_has_made_effective() {
    let directory = SharedDirectory::create();
    let (mut file, path) = (open_file(&directory.get_path(0, "program")), directory.get_path(1, "program"));
    fs::set_permissions(&path, Permissions::from_mode(0o2666)).unwrap();
    file.write_all(b"old").unwrap();
    set_group_acl(&path, ACCESS_ACL_ATTRIBUTE, 7);
    file.write_all(b"new").unwrap();
    assert_eq!(get_mode(&path), 0o770);
}

#[test]
fn permission_check_uses_the_new_mode_on_the_mount_of_an_ordinary_user() {
    let cluster = start_cluster(1);
    let mount = ExtraMount::start_as_user(&cluster, USER);
    fs::set_permissions(cluster.get_directory(), Permissions::from_mode(0o755)).unwrap();
    fs::create_dir_all(cluster.get_path(0, "parent/directory")).unwrap();
    rustix::fs::mknodat(CWD, cluster.get_path(0, "parent/fifo"), FileType::Fifo, 0o755.into(), 0).unwrap();
    for name in ["parent/directory", "parent/fifo"] {
        let (path, root) = (mount.get_path().join(name), Path::new("/"));
        let file = run_as_user(USER, &[], root, || open_with_flags(&path, libc::O_RDONLY | libc::O_NONBLOCK));
        std::thread::scope(|scope| {
            let checker = scope.spawn(|| {
                for mode in [0o700, 0o755].repeat(50) {
                    fs::set_permissions(cluster.get_path(0, name), Permissions::from_mode(mode)).unwrap();
                    let is_readable = || rustix::fs::access(&path, rustix::fs::Access::READ_OK).is_ok();
                    assert_eq!(run_as_user(USER, &[], root, is_readable), mode == 0o755, "{name}");
                }
            });
            // Each request for the ACL invalidates the inode.
            run_in_parallel(2, |_| {
                run_as_user(USER, &[], root, || {
                    while !checker.is_finished() {
                        _ = rustix::fs::fgetxattr(&file, ACCESS_ACL_ATTRIBUTE, &mut [0; 64]);
                    }
                });
            });
        });
    }
}
