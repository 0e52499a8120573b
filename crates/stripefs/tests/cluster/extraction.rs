//! `tier extract` writes the right files, only below its output, and for their owners only.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::Path;

use crate::fixture::{CommandRunner, TestCluster, assert_contains, wait_until};

fn format_command(path: &str, output: &Path) -> String {
    format!("tier extract nodes/archive {path} -o {}", output.display())
}

fn archive_tree() -> TestCluster {
    let cluster = TestCluster::start(2, 1);
    fs::create_dir(cluster.get_path(0, "run")).unwrap();
    for name in ["current", "next"] {
        fs::write(cluster.get_path(0, "run").join(name), name).unwrap();
    }
    cluster.run_command("archive mnt/0/run");
    cluster
}

#[test]
fn no_symbolic_link_below_the_output_is_followed() {
    let (cluster, directory) = (archive_tree(), tempfile::tempdir().unwrap());
    let [output, protected] = ["output", "protected"].map(|name| directory.path().join(name));
    [&output, &protected].into_iter().for_each(|path| fs::create_dir(path).unwrap());
    symlink(&protected, output.join("run")).unwrap();
    assert_contains(&cluster.run_failing_command(&format_command("/", &output)), "symbolic link");
    if rustix::process::geteuid().is_root() {
        symlink(&protected, output.join("foreign")).unwrap();
        std::os::unix::fs::lchown(output.join("foreign"), Some(1234), None).unwrap();
        assert_contains(
            &cluster.run_failing_command(&format_command("/", &output.join("foreign"))),
            "user 1234",
        );
    }
    assert_eq!(fs::read_dir(&protected).unwrap().count(), 0);
    cluster.run_command(&format_command("/run", &output.join("run")));
    assert_eq!(fs::read(protected.join("next")).unwrap(), b"next");
}

#[test]
fn new_directories_are_private_and_a_later_chmod_applies() {
    let (cluster, directory) = (archive_tree(), tempfile::tempdir().unwrap());
    let output = directory.path().join("output");
    let get_mode = |name| fs::metadata(output.join(name)).unwrap().mode() & 0o777;
    fs::set_permissions(cluster.get_path(0, "run/next"), fs::Permissions::from_mode(0o400)).unwrap();
    wait_until("the extracted file has the new mode", || {
        _ = fs::remove_dir_all(&output);
        cluster.run_command(&format_command("/", &output));
        assert_eq!([get_mode(""), get_mode("run")], [0o700; 2]);
        get_mode("run/next") == 0o400
    });
}

#[test]
fn each_path_gets_the_file_that_had_it_at_the_last_archive() {
    let (cluster, output) = (archive_tree(), tempfile::tempdir().unwrap());
    for (from, to) in [("run/current", "run/previous"), ("run/next", "run/current")] {
        fs::rename(cluster.get_path(0, from), cluster.get_path(0, to)).unwrap();
    }
    cluster.run_command("archive mnt/0/run");
    cluster.run_command(&format_command("/run", output.path()));
    assert_eq!(fs::read(output.path().join("current")).unwrap(), b"next");
    assert_eq!(fs::read(output.path().join("previous")).unwrap(), b"current");
}

#[test]
fn a_directory_gets_the_path_of_a_file_that_was_archived_earlier() {
    let (cluster, output) = (archive_tree(), tempfile::tempdir().unwrap());
    fs::rename(cluster.get_path(0, "run/next"), cluster.get_path(0, "moved")).unwrap();
    fs::create_dir(cluster.get_path(0, "run/next")).unwrap();
    fs::write(cluster.get_path(0, "run/next/part"), "part").unwrap();
    cluster.run_command("archive mnt/0/run");
    cluster.run_command(&format_command("/run", output.path()));
    assert_eq!(fs::read(output.path().join("next/part")).unwrap(), b"part");
    assert_eq!(fs::read_dir(output.path()).unwrap().count(), 3);
}

#[test]
fn the_mask_of_an_acl_does_not_become_the_permissions_of_the_group() {
    let (cluster, output) = (archive_tree(), tempfile::tempdir().unwrap());
    // The owner, user 1001 and the mask permit reads and writes. The group and the others have no permission.
    let entries = [
        (0x01_u16, 6_u16, u32::MAX),
        (0x02, 6, 1001),
        (0x04, 0, u32::MAX),
        (0x10, 6, u32::MAX),
        (0x20, 0, u32::MAX),
    ];
    let mut acl = 2_u32.to_le_bytes().to_vec();
    for (tag, permissions, id) in entries {
        acl.extend([&tag.to_le_bytes()[..], &permissions.to_le_bytes(), &id.to_le_bytes()].concat());
    }
    let flags = rustix::fs::XattrFlags::empty();
    rustix::fs::setxattr(cluster.get_path(0, "run/next"), "system.posix_acl_access", &acl, flags).unwrap();
    cluster.run_command("archive mnt/0/run");
    cluster.run_command(&format_command("/run", output.path()));
    assert_eq!(fs::metadata(output.path().join("next")).unwrap().mode() & 0o777, 0o600);
}

#[test]
fn the_truncates_of_a_released_file_apply() {
    let (cluster, directory) = (archive_tree(), tempfile::tempdir().unwrap());
    cluster.run_command("release mnt/0/run");
    let (file, output) = (cluster.open_file(0, "run/current"), directory.path().join("output"));
    [3, 5].into_iter().for_each(|size| file.set_len(size).unwrap());
    wait_until("the extracted file has the new content", || {
        _ = fs::remove_dir_all(&output);
        cluster.run_command(&format_command("/run", &output));
        fs::read(output.join("current")).unwrap() == b"cur\0\0"
    });
}
