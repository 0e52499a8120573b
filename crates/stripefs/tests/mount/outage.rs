//! Calls whose data is unreachable.

use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};
use std::sync::Arc;

use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::CommandRunner;
use crate::support::*;
use crate::system_calls::*;
use crate::threads::*;

#[test]
fn default_mount_waits_through_signals_but_a_process_can_be_killed() {
    let cluster = start_cluster(1);
    let [surviving, killed] = ["surviving", "killed"].map(|name| {
        let path = cluster.get_path(0, name);
        std::fs::write(&path, "old").unwrap();
        Arc::new(open_file(&path))
    });
    let pause = pause_storage_servers(&cluster);

    let file = surviving.clone();
    let writer = spawn_blocked_thread(libc::SYS_pwrite64, move || file.write_at(b"new", 0));
    interrupt_thread(writer.id);

    let mut command = Command::new("dd");
    command
        .args(["if=/dev/zero", "bs=3", "count=1"])
        .stdout(killed.try_clone().unwrap())
        .stderr(Stdio::null());
    let mut child = command.spawn().unwrap();
    let wait_for_reason = |reason| {
        wait_until("dd waits", || get_wait_reason(child.id() as i32, libc::SYS_write) == Some(reason));
    };
    wait_for_reason(WaitReason::Reply);
    // `dd` handles this signal. The kernel reports no further one to the mount.
    kill_process(Pid::from_child(&child), Signal::USR1).unwrap();
    wait_for_reason(WaitReason::Uninterruptible);
    child.kill().unwrap();
    wait_until("dd exits", || child.try_wait().unwrap().is_some());
    assert_eq!(child.wait().unwrap().signal(), Some(libc::SIGKILL));
    // The kill took longer than the timeout of a soft mount.
    assert!(!writer.handle.is_finished());

    drop(pause);
    assert_eq!(writer.handle.join().unwrap().unwrap(), 3);
    assert_eq!(read_content(&surviving), b"new");
    assert_eq!(read_content(&killed), b"old", "a write took effect after its process had exited");
}

#[test]
fn failed_write_on_a_soft_mount_fails_fsync_and_close_and_truncates_nothing() {
    let cluster = start_cluster(1);
    let soft_mount = ExtraMount::start(&cluster, "soft");
    crate::support::run_in_parallel(1, |_| {
        // Beside the ring of a concurrent test, the write would fail with `ETIMEDOUT`.
        // SAFETY: this thread is new, and has no descriptors yet.
        unsafe { crate::fixture::isolate_descriptors() };
        let local = open_file(&soft_mount.get_path().join("file"));
        let remote = open_file(&cluster.get_path(0, "file"));
        remote.write_all_at(b"remote data", 0).unwrap();

        let pause = pause_storage_servers(&cluster);
        // The write ends past the kernel's stale size of 0.
        assert_eq!(get_errno(write_asynchronously(&local, 100, Some(b"lost"))), libc::EAGAIN);
        drop(pause);

        assert_eq!(read_content(&remote), b"remote data");
        assert_eq!(get_errno(local.sync_all()), libc::EIO);
        let descriptor = std::os::fd::IntoRawFd::into_raw_fd(local);
        // SAFETY: the test owns the descriptor, and closes it once.
        assert_eq!(unsafe { libc::close(descriptor) }, -1);
        assert_eq!(io::Error::last_os_error().raw_os_error(), Some(libc::EIO));
        remote.sync_all().unwrap();
    });
}

#[test]
fn two_mounts_append_in_turns_without_the_metadata_service() {
    crate::workers::run_with_mounts(2, "defaults", |cluster| {
        let readers = [0, 1].map(|index| cluster.open_file(index, "file"));
        let appenders = readers.each_ref().map(|reader| {
            open_for_appending(format!("/proc/thread-self/fd/{}", reader.as_raw_fd()).as_ref())
        });
        let append_in_turns = move || {
            (appenders.iter().zip([b"a", b"b"]))
                .for_each(|(mut appender, data)| appender.write_all(data).unwrap())
        };
        (0..2).for_each(|_| append_in_turns());
        let replicas = cluster.list_nodes(stripefs_local::NodeKind::Metadata).unwrap();
        replicas.iter().for_each(|node| cluster.pause_node(*node).unwrap());
        let caller = std::thread::spawn(move || {
            append_in_turns();
            (readers.each_ref().map(read_content), (readers, append_in_turns))
        });
        wait_until("the appends and reads return", || caller.is_finished());
        replicas.iter().for_each(|node| cluster.resume_node(*node).unwrap());
        assert_eq!(caller.join().unwrap().0, [b"ababab"; 2]);
    });
}

#[test]
fn seek_to_the_end_needs_no_metadata_replica() {
    crate::workers::run_with_mounts(1, "defaults", |cluster| {
        // The size of this file is never inflated, which only the metadata service could undo.
        let file = open_for_appending(&cluster.get_path(0, "file"));
        file.write_all_at(b"data", 0).unwrap();
        let replicas = cluster.list_nodes(stripefs_local::NodeKind::Metadata).unwrap();
        replicas.iter().for_each(|node| cluster.pause_node(*node).unwrap());
        // The mount answers from its cached attributes until their lease has expired.
        std::thread::sleep(stripefs_protocol::timing::LEASE_DURATION);
        let seeker =
            std::thread::spawn(move || (rustix::fs::seek(&file, rustix::fs::SeekFrom::End(0)), file));
        wait_until("the seek returns", || seeker.is_finished());
        replicas.iter().for_each(|node| cluster.resume_node(*node).unwrap());
        assert_eq!(seeker.join().unwrap().0, Ok(4));
    });
}

#[test]
fn a_file_that_loses_an_object_while_it_is_open_keeps_its_intact_stripes() {
    const UNIT: usize = 64 << 10;
    let cluster = TestCluster::start(4, 2);
    cluster.run_command("setstripe -c 2 -S 64K stripefs:/file");
    let (writer, data) = (open_file(&cluster.get_path(0, "file")), generate_data(1, 2 * UNIT + 10));
    writer.write_all_at(&data, 0).unwrap();
    writer.sync_all().unwrap();
    let report: serde_json::Value =
        serde_json::from_str(&cluster.run_command("getstripe --json stripefs:/file")).unwrap();
    let replicas = &report["components"][0]["objects"][1]["replicas"];
    cluster
        .run_command(&format!("server remove --force {},{}", replicas[0]["server"], replicas[1]["server"]));
    wait_until("the loss is recorded", || {
        let status: serde_json::Value =
            serde_json::from_slice(&cluster.build_command("status --json").output().unwrap().stdout).unwrap();
        status.to_string().contains("DATA_DAMAGED")
    });

    let check_reads = |mount_index| {
        let file = std::fs::File::open(cluster.get_path(mount_index, "file")).unwrap();
        let read_range = |offset: usize| {
            let mut buffer = vec![0; UNIT];
            let length = file.read_at(&mut buffer, offset as u64).map_err(|error| error.raw_os_error())?;
            Ok(buffer[..length].to_vec())
        };
        // The kernel must not end this call at the lower bound. The writer's mount may still know the end by its lease.
        if mount_index == 1 {
            let (_reader, pipe) = io::pipe().unwrap();
            let result = rustix::fs::sendfile(&pipe, &file, Some(&mut (3 * UNIT as u64)), 1);
            assert_eq!(result, Err(rustix::io::Errno::IO));
        }
        let metadata = file.metadata().unwrap();
        assert_eq!(metadata.len(), data.len() as u64);
        assert!(metadata.blocks() * 512 >= metadata.len(), "the lost bytes count as a hole");
        assert!(read_range(0) == Ok(data[..UNIT].to_vec()));
        assert_eq!(read_range(2 * UNIT), Ok(data[2 * UNIT..].to_vec()));
        for offset in [UNIT, data.len()] {
            assert_eq!(read_range(offset), Err(Some(libc::EIO)));
        }
    };
    check_reads(1);
    drop(writer);
    check_reads(0);
}
