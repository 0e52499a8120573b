//! `stripefs import`, from a directory of this machine.

use std::ffi::OsStr;
use std::fs::{self, File, FileTimes, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, lchown, symlink};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{CWD, FileType, SeekFrom, XattrFlags};
use stripefs_client::{Client, ExtendedAttributeChange, User};
use stripefs_protocol::metadata::{ACCESS_ACL_ATTRIBUTE, DEFAULT_ACL_ATTRIBUTE};

use crate::acl::set_group_acl;
use crate::fixture::{CommandRunner, assert_contains, wait_until};
use crate::security::load_client_options;
use crate::support::*;
use crate::system_calls::get_errno;

/// Returns one line for each file at and below `path`, with all that an import keeps.
fn describe_tree(path: &Path) -> Vec<String> {
    let metadata = fs::symlink_metadata(path).unwrap();
    let mut buffer = [0; 1024];
    let length = rustix::fs::llistxattr(path, &mut buffer).unwrap();
    let mut attributes = Vec::from_iter(
        buffer[..length].split(|byte| *byte == 0).filter(|name| !name.is_empty()).map(|name| {
            let mut value = [0; 1024];
            let length = rustix::fs::lgetxattr(path, name, &mut value).unwrap();
            (name, value[..length].to_vec())
        }),
    );
    attributes.sort();
    let links = (!metadata.is_dir())
        .then(|| (metadata.nlink(), metadata.size(), metadata.rdev(), fs::read_link(path).ok()));
    let owner = (metadata.mode(), metadata.uid(), metadata.gid());
    let mut lines = vec![format!("{owner:?} {:?} {links:?} {attributes:?}", metadata.modified().unwrap())];
    for entry in fs::read_dir(path).into_iter().flatten().filter(|_| metadata.is_dir()).map(Result::unwrap) {
        lines.extend(
            describe_tree(&entry.path()).iter().map(|line| format!("{:?}/{line}", entry.file_name())),
        );
    }
    lines.sort();
    lines
}

#[test]
fn an_import_keeps_owners_times_acls_attributes_links_and_holes() {
    let (cluster, source) = (start_cluster(1), tempfile::tempdir().unwrap());
    let get_path = |name: &str| source.path().join(name);
    fs::create_dir(get_path("directory")).unwrap();
    let (large_name, large) = (OsStr::from_bytes(b"directory/\xff\n"), generate_data(1, 9 * MIB));
    fs::write(source.path().join(large_name), &large).unwrap();
    fs::hard_link(source.path().join(large_name), get_path("link")).unwrap();
    let sparse = File::create(get_path("sparse")).unwrap();
    sparse.write_all_at(b"x", 1 << 32).unwrap();
    let access_time = UNIX_EPOCH + Duration::new(5, 6);
    sparse.set_times(FileTimes::new().set_accessed(access_time).set_modified(UNIX_EPOCH)).unwrap();
    fs::write(get_path("removed"), "").unwrap();
    symlink("/absent", get_path("symbolic")).unwrap();
    rustix::fs::mknodat(CWD, get_path("fifo"), FileType::Fifo, 0o640.into(), 0).unwrap();
    let arguments = format!("{} mnt/0/new", source.path().display());
    assert_contains(&cluster.run_command(&format!("import --prepare {arguments}")), "read 8 names");
    let destination = cluster.get_path(0, "new");
    assert!(!destination.exists());

    fs::remove_file(get_path("removed")).unwrap();
    if rustix::process::geteuid().is_root() {
        ["link", "symbolic", "directory"]
            .into_iter()
            .for_each(|name| lchown(get_path(name), Some(5001), Some(5002)).unwrap());
    }
    fs::set_permissions(get_path("link"), Permissions::from_mode(0o6755)).unwrap();
    set_group_acl(&get_path("sparse"), ACCESS_ACL_ATTRIBUTE, 6);
    set_group_acl(&get_path("directory"), DEFAULT_ACL_ATTRIBUTE, 7);
    rustix::fs::setxattr(get_path("link"), "user.run", b"7", XattrFlags::empty()).unwrap();
    assert_contains(&cluster.run_command(&format!("import {arguments}")), "can be retired");
    assert_eq!(fs::metadata(destination.join("sparse")).unwrap().accessed().unwrap(), access_time);
    assert_eq!(describe_tree(&destination), describe_tree(source.path()));
    assert_contains(&cluster.run_command(&format!("import {arguments}")), "can be retired");

    drop(source);
    assert!(fs::read(destination.join("link")).unwrap() == large);
    let sparse = File::open(destination.join("sparse")).unwrap();
    assert_eq!(rustix::fs::seek(&sparse, SeekFrom::Data(0)), Ok(1 << 32));
    let status = cluster.query_json("import --status");
    assert_eq!((&status["state"], &status["destination"]), (&"finished".into(), &"/new".into()));
    cluster.run_command(&format!("import --remove {}", status["id"]));
    assert_eq!(cluster.run_command("import --status --json"), "");
}

#[test]
fn a_changed_source_fails_reads_and_the_command() {
    let (cluster, source) = (start_cluster(1), tempfile::tempdir().unwrap());
    let (path, arguments) =
        (source.path().join("file"), format!("{} stripefs:/new", source.path().display()));
    fs::write(&path, "old").unwrap();
    cluster.run_command("migration pause --all");
    cluster.run_command(&format!("import --detach {arguments}"));
    fs::write(&path, "new").unwrap();
    assert_eq!(get_errno(fs::read(cluster.get_path(0, "new/file"))), libc::EIO);
    cluster.run_command("migration resume --all");
    wait_until("the status has the reason", || {
        cluster.query_json("import --status")["failures"].to_string().contains("has changed since the import")
    });
    assert_contains(
        &cluster.run_failing_command(&format!("import {arguments}")),
        "has changed since the import",
    );
    fs::copy(&path, cluster.get_path(0, "new/file")).unwrap();
    // As `cp -p` does.
    File::open(cluster.get_path(0, "new/file"))
        .unwrap()
        .set_modified(fs::metadata(&path).unwrap().modified().unwrap())
        .unwrap();
    cluster.wait_until_quiescent();
    assert_contains(&cluster.run_command(&format!("import {arguments}")), "can be retired");
    let other_source = format!("import {} stripefs:/new", source.path().parent().unwrap().display());
    assert_contains(&cluster.run_failing_command(&other_source), "exists");
}

#[test]
fn a_repetition_confirms_only_a_destination_that_has_the_source() {
    let (cluster, source) = (start_cluster(1), tempfile::tempdir().unwrap());
    let (command, destination) =
        (format!("import {} mnt/0/new", source.path().display()), cluster.get_path(0, "new"));
    assert_contains(&cluster.run_failing_command(&command), "it is empty");
    fs::create_dir(source.path().join("directory")).unwrap();
    ["changed", "written"]
        .into_iter()
        .for_each(|name| fs::write(source.path().join("directory").join(name), "old").unwrap());
    assert_contains(&cluster.run_command(&command), "can be retired");

    fs::write(destination.join("directory/written"), "newer").unwrap();
    let output = cluster.run_command(&command);
    assert!(output.contains("1 names differ") && !output.contains("retired"), "{output}");
    fs::write(source.path().join("directory/changed"), "new").unwrap();
    assert_contains(&cluster.run_failing_command(&command), "directory/changed: it differs");
    fs::remove_dir_all(destination.join("directory")).unwrap();
    assert_contains(&cluster.run_failing_command(&command), "directory: the destination lacks it");
    fs::remove_dir(&destination).unwrap();
    assert_contains(&cluster.run_command(&command), "can be retired");
    assert_eq!(fs::read_to_string(destination.join("directory/changed")).unwrap(), "new");
}

#[test]
fn a_file_that_changed_between_two_passes_equals_its_source() {
    let (cluster, source) = (start_cluster(1), tempfile::tempdir().unwrap());
    let command = format!("import {} mnt/0/new", source.path().display());
    fs::create_dir(source.path().join("directory")).unwrap();
    fs::write(source.path().join("directory/file"), "old").unwrap();
    cluster.run_command(&format!("{command} --prepare"));
    fs::write(source.path().join("directory/file"), "longer").unwrap();
    fs::write(source.path().join("directory/later"), "new").unwrap();
    for _ in 0..2 {
        assert_contains(&cluster.run_command(&command), "can be retired");
    }
}

#[test]
fn another_file_system_at_the_path_of_the_source_is_refused() {
    use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};

    let (cluster, source) = (start_cluster(1), tempfile::tempdir().unwrap());
    let command = format!("import {} mnt/0/new", source.path().display());
    let mount_source = |name| {
        mount("none", source.path(), "tmpfs", MountFlags::empty(), None).unwrap();
        fs::write(source.path().join(name), name).unwrap();
    };
    mount_source("first");
    cluster.run_command(&format!("{command} --prepare"));
    mount_source("second");
    assert_contains(&cluster.run_failing_command(&command), "is not the directory that import");
    unmount(source.path(), UnmountFlags::DETACH).unwrap();
    cluster.run_command(&command);
    unmount(source.path(), UnmountFlags::DETACH).unwrap();
    assert_eq!(fs::read_to_string(cluster.get_path(0, "new/first")).unwrap(), "first");
}

/// Release 0.5.0 has imported such labels.
#[test]
fn a_stored_security_label_is_not_listed() {
    let directory = SharedDirectory::create();
    let options = load_client_options(directory.cluster.get_directory());
    let store_label = async {
        let (client, user) =
            (Client::connect(&options).await?, User { uid: 0, gid: 0, supplementary_groups: Vec::new() });
        let (file, label) = (
            client.resolve_path(&user, &directory.name).await?,
            ExtendedAttributeChange::Set("label".into()),
        );
        client.set_extended_attribute(&user, file, b"security.selinux", label).await
    };
    tokio::runtime::Runtime::new().unwrap().block_on(store_label).unwrap();
    assert_eq!(rustix::fs::listxattr(directory.cluster.get_path(0, &directory.name), &mut [0; 1024]), Ok(0));
}
