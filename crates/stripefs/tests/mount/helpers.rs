//! The programs that mount(8), umount(8) and systemd run for a mount.

use std::fs;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::thread;

use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use stripefs_local::{NodeKind, NodeName};
use stripefs_node::configuration::Configuration;

use crate::fixture::{CommandRunner, EXECUTABLE, expect_success, isolate_descriptors};
use crate::mappings::{assert_each_page_has, store_to_each_page};
use crate::support::*;
use crate::system_calls::*;
use crate::threads::{get_wait_reason, spawn_blocked_thread};

fn build_helper_command(name: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.arg0(name);
    command
}

/// A child process would otherwise close its copies of the test's descriptors, and so wait for the mount.
pub fn run_with_own_descriptors(test: impl Fn() + Sync) {
    run_in_parallel(1, |_| {
        // SAFETY: this thread is new, and has no descriptors yet.
        unsafe { isolate_descriptors() };
        test();
    });
}

#[test]
fn remount_changes_the_read_only_flag_and_refuses_other_changes() {
    let cluster = start_cluster(1);
    let mount = ExtraMount::start(&cluster, "ro");
    let remount = |options: &str| {
        let options = format!("{options},remount,user_id=0,group_id=0,default_permissions,allow_other");
        let mut command = build_helper_command("mount.fuse.stripefs");
        command.arg("stripefs").arg(mount.get_path()).args(["-o", &options]).output().unwrap()
    };
    let get_error = |options| {
        let output = remount(options);
        assert_eq!(output.status.code(), Some(32));
        String::from_utf8(output.stderr).unwrap()
    };
    run_with_own_descriptors(|| {
        let path = mount.get_path().join("file");
        assert_eq!(get_errno(fs::write(&path, "first")), libc::EROFS);
        expect_success(remount("rw"));
        let file = open_file(&path);
        assert!(get_error("ro").contains("busy"));
        drop(file);
        fs::write(&path, "second").unwrap();
        assert!(get_error("ro,soft").contains("cannot change"));
        expect_success(remount("ro"));
        assert_eq!(get_errno(fs::write(&path, "third")), libc::EROFS);
        assert_eq!(fs::read(&path).unwrap(), b"second");
    });
}

#[test]
fn remount_changes_only_the_requested_flags() {
    use rustix::fs::StatVfsMountFlags as Flags;
    let cluster = start_cluster(1);
    let mount = ExtraMount::start(&cluster, "suid,dev");
    let source = cluster.get_node_directory(NodeName { kind: NodeKind::Mount, index: 0 });
    let mut configuration = Configuration::read(&source).unwrap();
    configuration.mount.options = vec!["ro".into(), "noexec".into()];
    configuration.save(&source).unwrap();
    let remount = |options: &str| {
        let mut command = build_helper_command("mount.fuse.stripefs");
        let status = command.arg(&source).arg(mount.get_path()).args(["-o", options]).status().unwrap();
        let flags = rustix::fs::statvfs(mount.get_path()).unwrap().f_flag;
        (status.success(), flags & (Flags::RDONLY | Flags::NOSUID | Flags::NODEV | Flags::NOEXEC))
    };
    // Without a line in fstab, mount(8) passes the kernel's options with the changes, and never `suid`, `dev` or `exec`.
    let kernel_options = "remount,noatime,user_id=0,group_id=0,default_permissions,allow_other";
    assert_eq!(remount(&format!("ro,{kernel_options}")), (true, Flags::RDONLY));
    assert_eq!(remount(&format!("ro,nodev,{kernel_options}")), (true, Flags::RDONLY | Flags::NODEV));
    // With a line that lacks `ro`, it adds `rw`.
    assert_eq!(remount("rw,remount,nosuid"), (false, Flags::RDONLY | Flags::NODEV));
    assert_eq!(remount("ro,remount"), (true, Flags::RDONLY | Flags::NOSUID | Flags::NODEV | Flags::NOEXEC));
}

#[test]
fn umount_waits_for_deferred_pages() {
    let cluster = start_cluster(1);
    let mount = ExtraMount::start(&cluster, "rw");
    run_with_own_descriptors(|| {
        fs::write(cluster.get_path(0, "file"), vec![1; MIB]).unwrap();
        let mapping = Mapping::new(&open_file(&mount.get_path().join("file")), MIB);
        mapping.exclude_from_forks();
        store_to_each_page(&mapping, MIB, 2);
        let pause = pause_storage_servers(&cluster);
        send_signal(mount.find_child_id("stripefs-worker"), libc::SIGKILL);
        wait_until("all pages are dropped", || mapping.count_cached_pages() == 0);
        drop(mapping);
        let mut helper = build_helper_command("umount.fuse.stripefs").arg(mount.get_path()).spawn().unwrap();
        wait_until("the helper waits for the worker", || {
            assert_eq!(helper.try_wait().unwrap(), None);
            get_wait_reason(helper.id() as i32, libc::SYS_getxattr).is_some()
        });
        assert!(!stripefs_node::mount_table::is_mount_point(mount.get_path()).unwrap());
        // A worker that did not wait would answer within this time.
        thread::sleep(std::time::Duration::from_secs(1));
        assert_eq!(helper.try_wait().unwrap(), None);
        drop(pause);
        assert!(helper.wait().unwrap().success());
    });
    drop(mount);
    assert_each_page_has(&cluster.open_file(0, "file"), 2);
}

#[test]
fn umount_needs_no_metadata_leader() {
    let cluster = start_cluster(1);
    let mount = ExtraMount::start(&cluster, "rw");
    for node in cluster.list_nodes(NodeKind::Metadata).unwrap() {
        cluster.run_command(&format!("cluster kill {node}"));
    }
    // The mount answers from its cache until its lease ends.
    wait_until("a stat of the mount point waits", || {
        let mut command = Command::new("timeout");
        let status = command.args(["-s", "KILL", "1", "stat"]).arg(mount.get_path()).output().unwrap().status;
        !status.success()
    });
    let mut helper = build_helper_command("umount.fuse.stripefs").arg(mount.get_path()).spawn().unwrap();
    wait_until("the helper exits", || helper.try_wait().unwrap().is_some());
    assert!(helper.wait().unwrap().success());
    assert!(!stripefs_node::mount_table::is_mount_point(mount.get_path()).unwrap());
}

/// Gives this thread and its children a mount namespace with the kernel's control files of FUSE.
fn mount_connections_directory() {
    const PATH: &str = "/sys/fs/fuse/connections";
    // SAFETY: this unshares only the mounts, the working directory and the umask.
    assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNS) }, 0);
    let propagation =
        rustix::mount::MountPropagationFlags::DOWNSTREAM | rustix::mount::MountPropagationFlags::REC;
    rustix::mount::mount_change("/", propagation).unwrap();
    // It fails with `EBUSY` where the system has mounted them.
    _ = rustix::mount::mount("fusectl", PATH, "fusectl", rustix::mount::MountFlags::empty(), None);
}

#[test]
fn stop_command_fails_a_call_that_waits_for_a_killed_cleaner() {
    let cluster = start_cluster(1);
    let runtime_directory = cluster.get_directory().to_str().unwrap();
    run_with_own_descriptors(|| {
        mount_connections_directory();
        let variable = format!("RUNTIME_DIRECTORY={runtime_directory}");
        let mount = ExtraMount::start_with_wrapper(&cluster, "rw", &["env", &variable]);
        let ids = [
            mount.find_child_id("stripefs-clean"),
            mount.get_process_id(),
            mount.find_child_id("stripefs-worker"),
        ];
        let [cleaner, supervisor, worker] =
            ids.map(|id| pidfd_open(Pid::from_raw(id as i32).unwrap(), PidfdFlags::empty()).unwrap());
        // Whether a blocked invalidation keeps the killed cleaner's device open is a race. This copy always does.
        let _device = pidfd_getfd(&cleaner, libc::STDOUT_FILENO, PidfdGetfdFlags::empty()).unwrap();
        for process in [cleaner, supervisor, worker] {
            // The worker can exit with its supervisor.
            _ = rustix::process::pidfd_send_signal(&process, rustix::process::Signal::KILL);
            rustix::event::poll(
                &mut [rustix::event::PollFd::new(&process, rustix::event::PollFlags::IN)],
                None,
            )
            .unwrap();
        }
        let path = mount.get_path().to_owned();
        let caller = spawn_blocked_thread(libc::SYS_statfs, move || rustix::fs::statfs(path).is_err());
        let mut command = Command::new(EXECUTABLE);
        command.args(["mount", "--abort-connections"]).env("RUNTIME_DIRECTORY", runtime_directory);
        expect_success(command.output().unwrap());
        wait_until("the call ends", || caller.handle.is_finished());
        assert!(caller.handle.join().unwrap());
    });
}
