//! Calls that depend on what the previous worker knew about their file.

use std::fs::File;
use std::io::IoSlice;
use std::os::unix::fs::FileExt;

use libc::{F_SETLK, F_WRLCK};
use rustix::io::{ReadWriteFlags, pwritev2};
use stripefs_local::{NodeKind, NodeName};

use crate::support::*;
use crate::system_calls::*;
use crate::threads::*;
use crate::workers::{KILL, inject_fault, run_under_faults, run_with_cluster, run_with_mounts};

#[test]
fn append_whose_offset_precedes_the_worker_keeps_the_append_of_another_mount() {
    run_with_mounts(3, "defaults", |cluster| {
        let [local, remote] = [0, 1].map(|mount_index| cluster.open_file(mount_index, "log"));
        let source = cluster.open_file(2, "source");
        source.write_all_at(b"local.", 0).unwrap();
        // The kernel reads the size, and then waits for this buffer's page before it sends the request.
        let buffer = Mapping::new(&source, 6);
        let source_mount = NodeName { kind: NodeKind::Mount, index: 2 };
        cluster.pause_node(source_mount).unwrap();
        let append =
            |file: &File, data: &[u8]| pwritev2(file, &[IoSlice::new(data)], 0, ReadWriteFlags::APPEND);
        // SAFETY: nothing changes the mapped file.
        let appender =
            spawn_blocked_thread(libc::SYS_pwritev2, move || append(&local, unsafe { buffer.as_slice() }));
        inject_fault(cluster, KILL);
        assert_eq!(append(&remote, b"other."), Ok(6));
        assert_eq!(std::fs::metadata(cluster.get_path(0, "log")).unwrap().len(), 6);
        // This worker has never seen the append's offset as the size.
        inject_fault(cluster, KILL);
        assert_eq!(std::fs::metadata(cluster.get_path(0, "log")).unwrap().len(), 6);
        cluster.resume_node(source_mount).unwrap();
        assert_eq!(appender.handle.join().unwrap(), Ok(6));
        assert_eq!(read_content(&remote), b"other.local.");
    });
}

#[test]
fn resent_requests_of_a_long_asynchronous_append_keep_their_order() {
    run_with_cluster("defaults", |cluster| {
        let (file, record) = (cluster.open_file(0, "log"), generate_data(1, 16 * MIB));
        file.write_all_at(b"first", 0).unwrap();
        let (expected, pause) = ([b"first", &record[..]].concat(), pause_storage_servers(cluster));
        let appender =
            spawn_blocked_thread(libc::SYS_io_submit, move || append_asynchronously(&file, &record));
        rustix::fs::statfs(cluster.get_mount_point(0)).unwrap();
        inject_fault(cluster, KILL);
        drop(pause);
        assert_eq!(appender.handle.join().unwrap().unwrap(), 16 * MIB);
        assert!(read_content(&cluster.open_file(1, "log")) == expected);
    });
}

#[test]
fn close_of_any_descriptor_releases_an_inherited_lock() {
    run_with_cluster("defaults", |cluster| {
        let [holder, other, contender] = [0, 0, 1].map(|mount_index| cluster.open_file(mount_index, "file"));
        control_lock(&holder, F_SETLK, F_WRLCK, 0..1).unwrap();
        inject_fault(cluster, KILL);
        drop(other);
        control_lock(&contender, F_SETLK, F_WRLCK, 0..1).unwrap();
    });
}

#[test]
fn ring_writes_at_the_position_follow_each_other() {
    let cluster = &start_cluster(2);
    let file = File::create(cluster.get_path(0, "file")).unwrap();
    let write =
        |number: u64| assert_eq!(write_with_ring(&file, u64::MAX, &number.to_le_bytes(), 0).unwrap(), 8);
    let counts = run_under_faults(&[&write], 20, |_| inject_fault(cluster, KILL));
    let expected = Vec::from_iter((0..counts[0]).flat_map(u64::to_le_bytes));
    assert!(read_content(&cluster.open_file(1, "file")) == expected);
}
