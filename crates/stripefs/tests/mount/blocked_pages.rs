//! Pages that an invalidation cannot drop yet delay no other page.

use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use rustix::fs::{Advice, fadvise};

use crate::mappings::*;
use crate::reply_trap::{READ_OPCODE, kill_worker_before_request};
use crate::support::*;
use crate::system_calls::*;
use crate::threads::{ChildProcess, spawn_blocked_thread};
use crate::workers::{REPLACE, inject_fault, run_with_cluster};

const DIRTY_OFFSETS: [usize; 3] = [0, PAGE_SIZE, 100 * PAGE_SIZE];

fn load_each_page(mapping: &Mapping) {
    (0..MIB).step_by(PAGE_SIZE).for_each(|offset| assert_eq!(mapping.load_byte(offset), 1));
}

fn wait_until_clean_pages_are_dropped(mapping: &Mapping) {
    wait_until("only dirty pages remain", || mapping.count_cached_pages() <= DIRTY_OFFSETS.len());
}

#[test]
fn stopped_mount_drops_the_pages_after_dirty_ones() {
    run_with_cluster("defaults", |cluster| {
        let [reader, file] = create_file(cluster, MIB);
        let mapping = Mapping::new(&file, MIB);
        load_each_page(&mapping);
        DIRTY_OFFSETS.into_iter().for_each(|offset| mapping.store_byte(offset, 2));
        cluster.pause_node(REMOTE_MOUNT).unwrap();
        let result = std::panic::catch_unwind(|| wait_until_clean_pages_are_dropped(&mapping));
        cluster.resume_node(REMOTE_MOUNT).unwrap();
        result.unwrap();
        mapping.sync_pages();
        assert_eq!(DIRTY_OFFSETS.map(|offset| read_content(&reader)[offset]), [2; 3]);
    });
}

#[test]
fn lost_lease_drops_the_pages_after_dirty_ones_during_a_truncate() {
    run_with_cluster("defaults", |cluster| {
        let [reader, file] = create_file(cluster, 2 * MIB);
        let mapping = Mapping::new(&file, MIB);
        load_each_page(&mapping);
        let pause = pause_storage_servers(cluster);
        let truncate = spawn_blocked_thread(libc::SYS_ftruncate, move || file.set_len(MIB as u64));
        // Earlier stores would be written back before the kernel sends the truncate.
        std::thread::sleep(Duration::from_millis(300));
        // A store waits if the lease has ended already.
        std::thread::scope(|scope| {
            let _pause = pause;
            scope.spawn(|| DIRTY_OFFSETS.into_iter().for_each(|offset| mapping.store_byte(offset, 2)));
            wait_until_clean_pages_are_dropped(&mapping);
        });
        truncate.handle.join().unwrap().unwrap();
        mapping.sync_pages();
        assert_eq!(DIRTY_OFFSETS.map(|offset| read_content(&reader)[offset]), [2; 3]);
    });
}

/// Each read blocks one thread of the sweep, and waits for a refresh of the size that needs another thread.
#[test]
fn blocked_invalidations_leave_a_thread_for_the_refresh() {
    /// Above the default size of Tokio's blocking pool.
    const READ_COUNT: usize = 600;
    run_with_cluster("defaults", |cluster| {
        let [_writer, file] = create_file(cluster, READ_COUNT * PAGE_SIZE).map(Arc::new);
        let pause = pause_storage_servers(cluster);
        let readers = Vec::from_iter((0..READ_COUNT).map(|index| {
            let (file, length) = (file.clone(), std::num::NonZero::new(PAGE_SIZE as u64));
            std::thread::spawn(move || fadvise(&file, (index * PAGE_SIZE) as u64, length, Advice::WillNeed))
        }));
        wait_until("the lease is lost", || is_inflated(&file));
        drop(pause);
        wait_until("all pages are read", || readers.iter().all(|reader| reader.is_finished()));
        assert!(read_with_sendfile(&file, 0, READ_COUNT * PAGE_SIZE) == vec![1; READ_COUNT * PAGE_SIZE]);
    });
}

/// The refresh waits for those reads, and until it ends the kernel cannot get a later size.
#[test]
fn reads_that_block_a_refresh_end_in_a_second_outage() {
    check_reads_in_second_outage(false);
}

#[test]
fn reads_that_block_a_refresh_end_after_a_later_reader_is_killed() {
    check_reads_in_second_outage(true);
}

/// Closes each of `files` after a process was killed during a page read through it.
fn kill_page_readers(files: Vec<std::fs::File>) {
    let start_reader = |file| {
        let read_page =
            || fadvise(file, PAGE_SIZE as u64, std::num::NonZero::new(1), Advice::WillNeed).unwrap();
        ChildProcess::start_blocked(libc::SYS_fadvise64, read_page)
    };
    let readers = Vec::from_iter(files.iter().map(start_reader));
    std::thread::scope(|scope| {
        readers.into_iter().for_each(|reader| _ = scope.spawn(|| reader.kill_and_wait()))
    });
}

fn check_reads_in_second_outage(kills_readers: bool) {
    run_with_cluster("defaults", |cluster| {
        let files = Vec::from_iter((0..32).map(|index| {
            let [writer, reader] =
                [0, 1].map(|mount_index| cluster.open_file(mount_index, &index.to_string()));
            writer.write_all_at(&[1; 100], 0).unwrap();
            (writer, Arc::new(reader))
        }));
        let other_files = Vec::from_iter(
            (0..files.len()).filter(|_| kills_readers).map(|index| cluster.open_file(1, &index.to_string())),
        );
        let pause = pause_storage_servers(cluster);
        let readers = Vec::from_iter(files.iter().map(|(_, file)| {
            let file = file.clone();
            std::thread::spawn(move || fadvise(&file, 0, std::num::NonZero::new(1), Advice::WillNeed))
        }));
        let are_all_inflated = || files.iter().all(|(_, file)| is_inflated(file));
        wait_until("all leases are lost", are_all_inflated);
        kill_page_readers(other_files);
        drop(pause);
        wait_until("a refresh has lowered a size", || (0..20_000).any(|_| !are_all_inflated()));
        let pause = pause_storage_servers(cluster);
        let refreshed =
            Vec::from_iter(files.iter().zip(&readers).filter(|((_, file), _)| !is_inflated(file)));
        wait_until("the reads of the refreshed files end", || {
            refreshed.iter().all(|(_, reader)| reader.is_finished())
        });
        drop(pause);
        readers.into_iter().for_each(|reader| reader.join().unwrap().unwrap());
    });
}

/// The probe ends the inflation. The call of that refresh waits for the page, and zeroes it after its worker has ended.
#[test]
fn refresh_of_a_killed_worker_zeroes_no_remote_write() {
    let cluster = start_cluster(2);
    let [local, remote] = create_file(&cluster, 2);
    let _second_file =
        std::thread::scope(|scope| scope.spawn(|| cluster.open_file(0, "file")).join().unwrap());
    wait_until("the size is inflated", || is_inflated(&local));
    let mapping = Mapping::new(&local, PAGE_SIZE);
    std::thread::scope(|scope| {
        let extend_file = || {
            wait_until("the refresh has set the size", || {
                rustix::fs::fgetxattr(&local, "security.capability", &mut [0; 64]).unwrap_err();
                get_cached_size(&local) == 2
            });
            scope.spawn(|| remote.write_all_at(&[2; 2], 2).unwrap());
            wait_until("the write is stored", || read_content(&remote).len() == 4);
        };
        kill_worker_before_request(&cluster, READ_OPCODE, extend_file, || mapping.store_byte(0, 3));
    });
    mapping.sync_pages();
    assert_eq!(read_content(&remote), [3, 1, 2, 2]);
}

#[test]
fn workers_that_end_during_their_first_update_drop_the_pages() {
    run_with_cluster("defaults", |cluster| {
        let [file, _remote] = create_file(cluster, PAGE_SIZE);
        let mapping = Mapping::new(&file, PAGE_SIZE);
        assert_eq!(mapping.load_byte(0), 1);
        let _pause = pause_storage_servers(cluster);
        wait_until("the page is dropped", || {
            inject_fault(cluster, REPLACE);
            mapping.count_cached_pages() == 0
        });
    });
}
