//! The kernel shows no old end of file after the loss of a page lease.

use std::fs::File;
use std::io::{Seek, Write};
use std::os::unix::fs::FileExt;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Instant;

use rustix::fs::{FallocateFlags, SeekFrom};
use stripefs_local::NodeKind;
use stripefs_protocol::timing::PAGE_LEASE_DURATION;

use crate::support::*;
use crate::system_calls::*;
use crate::threads::spawn_blocked_thread;
use crate::workers::{REPLACE, inject_fault, run_with_cluster};

#[test]
fn lost_lease_inflates_the_size_beside_calls_that_hold_the_inode_lock() {
    let calls: [fn(&File); 4] = [
        |file| rustix::fs::fchmod(file, 0o600.into()).unwrap(),
        |file| assert_eq!(rustix::fs::seek(file, SeekFrom::End(0)), Ok(100)),
        |file| rustix::fs::fallocate(file, FallocateFlags::empty(), 0, 200).unwrap(),
        |file| file.set_len(50).unwrap(),
    ];
    run_with_cluster("defaults", |cluster| {
        let files = [0, 1, 2, 3].map(|index| {
            let [writer, file] = [0, 1].map(|mount_index| cluster.open_file(mount_index, &index.to_string()));
            writer.write_all_at(&[1; 100], 0).unwrap();
            assert_eq!(read_with_sendfile(&file, 0, 1000).len(), 100);
            (writer, Arc::new(file))
        });
        let pause = pause_storage_servers(cluster);
        let callers = Vec::from_iter(files.iter().zip(calls).map(|((_, file), call)| {
            let file = file.clone();
            std::thread::spawn(move || call(&file))
        }));
        wait_until("all sizes are inflated", || files.iter().all(|(_, file)| is_inflated(file)));
        let readers = files.each_ref().map(|(_, file)| {
            let file = file.clone();
            std::thread::spawn(move || {
                (read_with_sendfile(&file, 0, 1000).len(), file.metadata().unwrap().len())
            })
        });
        drop(pause);
        callers.into_iter().for_each(|caller| caller.join().unwrap());
        for (((_, file), reader), size) in files.iter().zip(readers).zip([100, 100, 200, 50]) {
            let (length, reported_size) = reader.join().unwrap();
            assert!([100, size].contains(&length), "sendfile copied {length} of {size} bytes");
            assert!([100, size as u64].contains(&reported_size), "st_size is {reported_size}, not {size}");
            assert_eq!(read_with_sendfile(file, 0, 1000).len(), size);
        }
    });
}

/// Another mount's extension returns after that lease. At the old size, an access to it would get `SIGBUS`.
#[test]
fn inherited_lease_ends_like_any_other_if_the_new_worker_reaches_no_server() {
    run_with_cluster("defaults", |cluster| {
        let [file, writer] = [0, 1].map(|mount_index| cluster.open_file(mount_index, "file"));
        writer.write_all_at(&[1; 100], 0).unwrap();
        let mapping = Mapping::new(&file, 100);
        assert_eq!(mapping.load_byte(0), 1);
        let pause = pause_storage_servers(cluster);
        inject_fault(cluster, REPLACE);
        wait_until("the size is inflated", || is_inflated(&file));
        drop(pause);
        wait_until("the size is true", || get_cached_size(&file) == 100);
        assert_eq!(mapping.load_byte(99), 1);
    });
}

/// Each further worker would start the drop of the pages, and the waits for those leases, from the beginning.
#[test]
fn reload_waits_until_the_inherited_leases_are_released_or_have_expired() {
    run_with_cluster("defaults", |cluster| {
        let [_file, writer] = [0, 1].map(|mount_index| cluster.open_file(mount_index, "file"));
        writer.write_all_at(&[1], 0).unwrap();
        let (_pause, start_time) = (pause_storage_servers(cluster), Instant::now());
        inject_fault(cluster, REPLACE);
        inject_fault(cluster, REPLACE);
        assert!(start_time.elapsed() >= PAGE_LEASE_DURATION, "two reloads took {:?}", start_time.elapsed());
    });
}

#[test]
fn first_asynchronous_read_of_an_appended_file_waits_for_the_lease() {
    run_with_cluster("defaults", |cluster| {
        let writer = cluster.open_file(1, "file");
        writer.write_all_at(b"old", 0).unwrap();
        let file = open_with_flags(&cluster.get_path(0, "file"), libc::O_RDWR | libc::O_APPEND);
        let pause = pause_storage_servers(cluster);
        wait_until("the size is inflated", || is_inflated(&file));
        let reader =
            spawn_blocked_thread(libc::SYS_io_getevents, move || (read_asynchronously(&file, 3..6), file));
        drop(pause);
        let (data, mut file) = reader.handle.join().unwrap();
        assert_eq!(data, b"");
        wait_until("the size is true", || get_cached_size(&file) == 3);
        file.write_all(b"new").unwrap();
        assert_eq!(file.stream_position().unwrap(), 6);
    });
}

#[test]
fn page_reads_continue_after_a_lost_lease_without_a_metadata_majority() {
    run_with_cluster("defaults", |cluster| {
        let [file, _writer] = crate::mappings::create_file(cluster, 100);
        assert_eq!(read_with_sendfile(&file, 0, 1000), [1; 100]);
        let replicas = cluster.list_nodes(NodeKind::Metadata).unwrap();
        replicas.iter().for_each(|node| cluster.pause_node(*node).unwrap());
        let pause = pause_storage_servers(cluster);
        wait_until("the size is inflated", || is_inflated(&file));
        drop(pause);
        let reader = std::thread::spawn(move || read_with_sendfile(&file, 0, 1000));
        let result = std::panic::catch_unwind(AssertUnwindSafe(|| {
            wait_until("sendfile returns", || reader.is_finished())
        }));
        replicas.iter().for_each(|node| cluster.resume_node(*node).unwrap());
        result.unwrap();
        assert_eq!(reader.join().unwrap(), [1; 100]);
    });
}
