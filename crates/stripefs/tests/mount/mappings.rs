//! Stores through mappings beside other calls, faults and replacements of the worker.

use std::fs::{self, File};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::thread;

use io_uring::{IoUring, opcode, types};
use rustix::fs::SeekFrom;
use stripefs_local::{LocalCluster, NodeKind, NodeName};

use crate::fixture::CommandRunner;
use crate::support::*;
use crate::system_calls::*;
use crate::threads::*;
use crate::workers::{KILL, inject_fault, run_with_cluster};

pub const PAGE_SIZE: usize = 4096;
pub const REMOTE_MOUNT: NodeName = NodeName { kind: NodeKind::Mount, index: 1 };

/// Returns a descriptor on each mount of a new file with `length` bytes of 1.
pub fn create_file(cluster: &TestCluster, length: usize) -> [File; 2] {
    let files = [0, 1].map(|mount_index| cluster.open_file(mount_index, "file"));
    files[0].write_all_at(&vec![1; length], 0).unwrap();
    files
}

pub fn store_to_each_page(mapping: &Mapping, length: usize, value: u8) {
    (0..length).step_by(PAGE_SIZE).for_each(|offset| mapping.store_byte(offset, value));
}

pub fn assert_each_page_has(file: &File, value: u8) {
    assert_eq!(read_content(file).chunks(PAGE_SIZE).position(|page| page[..2] != [value, 1]), None);
}

/// Repeats `interference` on another thread while `test` runs.
pub fn run_beside(interference: impl Fn() + Sync, test: impl FnOnce() + Send) {
    thread::scope(|scope| {
        let test = scope.spawn(test);
        while !test.is_finished() {
            interference();
        }
    });
}

#[test]
fn read_into_a_mapping_survives_the_invalidation_of_another_mmap() {
    let directory = SharedDirectory::create();
    let ([input, _], [output, remote]) =
        (directory.open_on_both_mounts("input"), directory.open_on_both_mounts("output"));
    output.set_len(3 * MIB as u64).unwrap();
    let mapping = Mapping::new(&output, 3 * MIB);
    let map_file = || {
        drop(Mapping::new(&output, PAGE_SIZE));
        thread::sleep(std::time::Duration::from_millis(2));
    };
    run_beside(map_file, || {
        for round in 0..4 {
            let expected = generate_data(round, 3 * MIB + 7);
            input.write_all_at(&expected, 0).unwrap();
            assert_eq!(mapping.fill_from_file(&input, 7, 3 * MIB).unwrap(), 3 * MIB);
            mapping.sync_pages();
            assert!(read_content(&remote) == expected[7..], "round {round} has lost pages");
        }
    });
}

#[test]
fn open_keeps_the_pages_of_a_mapping() {
    run_with_cluster("defaults", |cluster| {
        let [file, _] = create_file(cluster, MIB);
        let mapping = Mapping::new(&file, MIB);
        store_to_each_page(&mapping, MIB, 2);
        let _reader = File::open(cluster.get_path(0, "file")).unwrap();
        assert_eq!(mapping.count_cached_pages(), MIB / PAGE_SIZE);
    });
}

#[test]
fn copy_file_range_keeps_stores_to_other_bytes_of_its_pages() {
    let directory = SharedDirectory::create();
    let ([source, _], [file, remote]) =
        (directory.open_on_both_mounts("source"), directory.open_on_both_mounts("file"));
    source.write_all_at(&[9; 100], 0).unwrap();
    file.write_all_at(&[0; PAGE_SIZE], 0).unwrap();
    let mapping = Mapping::new(&file, PAGE_SIZE);
    let copy_bytes = || {
        assert_eq!(rustix::fs::copy_file_range(&source, Some(&mut 0), &file, Some(&mut 500), 100), Ok(100))
    };
    run_beside(copy_bytes, || {
        for value in 1..=u8::MAX {
            mapping.store_byte(0, value);
            mapping.sync_pages();
            assert_eq!(read_content(&remote)[0], value);
        }
    });
}

#[test]
fn seek_finds_an_unsynced_store_in_a_hole() {
    run_with_cluster("defaults", |cluster| {
        let file = cluster.open_file(0, "file");
        file.set_len(MIB as u64).unwrap();
        let mapping = Mapping::new(&file, MIB);
        mapping.store_byte(5 * PAGE_SIZE, 1);
        assert_eq!(rustix::fs::seek(&file, SeekFrom::Data(0)), Ok(5 * PAGE_SIZE as u64));
    });
}

#[test]
fn lock_downgrade_publishes_stores() {
    run_with_cluster("defaults", |cluster| {
        let [file, remote] = create_file(cluster, PAGE_SIZE);
        let mapping = Mapping::new(&file, PAGE_SIZE);
        control_lock(&file, libc::F_OFD_SETLK, libc::F_WRLCK, 0..0).unwrap();
        mapping.store_byte(0, 2);
        control_lock(&file, libc::F_OFD_SETLK, libc::F_RDLCK, 0..0).unwrap();
        assert_each_page_has(&remote, 2);
        assert_eq!(mapping.count_cached_pages(), 1);
    });
}

#[test]
fn killed_write_and_truncate_leave_no_old_pages() {
    run_with_cluster("defaults", |cluster| {
        let [file, remote] = create_file(cluster, PAGE_SIZE);
        let mapping = Mapping::new(&file, PAGE_SIZE);
        let remote_mapping = Mapping::new(&remote, PAGE_SIZE);
        let calls =
            [("printf '\\2' 1<>file", libc::SYS_write), ("exec truncate -s 1 file", libc::SYS_ftruncate)];
        for (script, system_call) in calls {
            remote_mapping.load_byte(0);
            // The shell closes the descriptors of both mounts first, and then waits for a line.
            let mut command = Command::new("sh");
            command.args(["-c", &format!("read line; {script}")]).current_dir(cluster.get_mount_point(0));
            let mut caller = command.stdin(std::process::Stdio::piped()).spawn().unwrap();
            let caller_id = caller.id() as i32;
            wait_until("the shell reads", || get_wait_reason(caller_id, libc::SYS_read).is_some());
            cluster.pause_node(REMOTE_MOUNT).unwrap();
            drop(caller.stdin.take());
            wait_until("the call waits", || get_wait_reason(caller_id, system_call).is_some());
            thread::sleep(std::time::Duration::from_millis(300));
            mapping.load_byte(0);
            caller.kill().unwrap();
            caller.wait().unwrap();
            let cached_content = read_with_sendfile(&file, 0, PAGE_SIZE);
            cluster.resume_node(REMOTE_MOUNT).unwrap();
            assert!(cached_content == read_content(&file), "old pages after `{script}`");
        }
    });
}

#[test]
fn failed_write_back_is_reported_to_every_descriptor() {
    run_with_cluster("defaults", |cluster| {
        fs::create_dir(cluster.get_path(0, "tree")).unwrap();
        cluster.run_command("quota set --bytes 1M mnt/0/tree");
        let files = [0; 2].map(|mount_index| cluster.open_file(mount_index, "tree/file"));
        files[0].set_len(8 * MIB as u64).unwrap();
        let mappings = files.each_ref().map(|file| Mapping::new(file, 8 * MIB));
        (0..8 * MIB).for_each(|offset| mappings[0].store_byte(offset, 1));
        drop(mappings);
        for file in files.into_iter().rev() {
            // SAFETY: the descriptor is owned.
            assert_eq!(unsafe { libc::close(file.into_raw_fd()) }, -1);
        }
    });
}

#[test]
fn store_after_a_lost_lock_fails_although_a_new_descriptor_maps_the_file() {
    run_with_cluster("defaults", |cluster| {
        let [holder, remote] = create_file(cluster, PAGE_SIZE);
        let mapping = Mapping::new(&holder, PAGE_SIZE);
        control_lock(&holder, libc::F_OFD_SETLK, libc::F_WRLCK, 0..0).unwrap();
        let clients: serde_json::Value =
            serde_json::from_str(&cluster.run_command("client list --json")).unwrap();
        let client = clients.as_array().unwrap().iter().find(|client| client["credential_name"] == "mount-0");
        cluster.run_command(&format!(
            "client evict {}",
            client.unwrap()["session"].to_string().trim_matches('"')
        ));
        wait_until("the mount has lost its lock", || holder.set_len(PAGE_SIZE as u64).is_err());
        let successor = cluster.open_file(0, "file");
        let new_mapping = Mapping::new(&successor, PAGE_SIZE);
        mapping.store_byte(0, 2);
        assert_eq!(get_errno(holder.sync_all()), libc::EIO);
        assert_each_page_has(&remote, 1);
        wait_until("the refused store is dropped", || new_mapping.load_byte(0) == 1);
    });
}

/// No write-back can complete, so a mount that answered each page only once it is stored would drop none.
#[test]
fn dirty_pages_are_dropped_in_an_outage_and_stored_by_the_next_worker() {
    const LENGTH: usize = 16 * MIB;
    run_with_cluster("defaults", |cluster| {
        let [file, remote] = create_file(cluster, LENGTH);
        // The lease moves to the storage servers.
        remote.write_all_at(&[1], 0).unwrap();
        let mapping = Mapping::new(&file, LENGTH);
        for (value, kills_first) in [(2, false), (3, true)] {
            store_to_each_page(&mapping, LENGTH, value);
            let pause = pause_storage_servers(cluster);
            // The requests for half of the pages are already waiting when the invalidation starts.
            // SAFETY: the call has no preconditions.
            let result = unsafe {
                libc::sync_file_range(file.as_raw_fd(), 0, LENGTH as i64 / 2, libc::SYNC_FILE_RANGE_WRITE)
            };
            assert_eq!(result, 0);
            if kills_first {
                inject_fault(cluster, LocalCluster::replace_worker);
            }
            wait_until("all pages are dropped", || mapping.count_cached_pages() == 0);
            inject_fault(cluster, KILL);
            drop(pause);
            assert_eq!(mapping.load_byte(LENGTH - PAGE_SIZE), value);
            mapping.sync_pages();
            assert_each_page_has(&remote, value);
        }
    });
}

#[test]
fn sync_waits_for_the_recall_of_a_predecessors_write_back() {
    run_with_cluster("defaults", |cluster| {
        let [file, remote] = create_file(cluster, PAGE_SIZE);
        let mapping = Mapping::new(&file, PAGE_SIZE);
        assert_eq!(read_with_sendfile(&remote, 0, 1), [1]);
        mapping.store_byte(0, 2);
        let pause_time = std::time::Instant::now();
        cluster.pause_node(REMOTE_MOUNT).unwrap();
        // A read writes the page back.
        assert_each_page_has(&file, 2);
        inject_fault(cluster, KILL);
        mapping.sync_pages();
        let duration = pause_time.elapsed();
        cluster.resume_node(REMOTE_MOUNT).unwrap();
        assert!(
            duration > stripefs_protocol::timing::PAGE_LEASE_DURATION / 2,
            "the sync returned after {duration:?}"
        );
    });
}

#[test]
fn asynchronous_writes_to_a_dirty_page_do_not_block_its_write_back() {
    const QUEUE_DEPTH: usize = 512;
    run_with_cluster("defaults", |cluster| {
        let [file, _] = create_file(cluster, PAGE_SIZE);
        let (mapping, (sender, completion)) = (Mapping::new(&file, PAGE_SIZE), std::sync::mpsc::channel());
        let zeros = File::open("/dev/zero").unwrap();
        let write_records = || {
            let mut ring = IoUring::new(QUEUE_DEPTH as u32).unwrap();
            for _ in 0..10 {
                for offset in 1..=QUEUE_DEPTH as u64 {
                    let write =
                        opcode::Write::new(types::Fd(file.as_raw_fd()), b"w".as_ptr(), 1).offset(offset);
                    // SAFETY: the buffer is static.
                    unsafe { ring.submission().push(&write.build()) }.unwrap();
                }
                while ring.completion().len() < QUEUE_DEPTH {
                    _ = ring.submit_and_wait(QUEUE_DEPTH);
                }
                ring.completion().for_each(|entry| assert_eq!(entry.result(), 1));
            }
            sender.send(()).unwrap();
        };
        thread::scope(|scope| {
            scope.spawn(|| run_beside(|| _ = mapping.fill_from_file(&zeros, 0, 1), write_records));
            if completion.recv_timeout(std::time::Duration::from_secs(60)).is_err() {
                // Only this ends the blocked threads.
                cluster.kill_node(NodeName { index: 0, ..REMOTE_MOUNT }).unwrap();
                panic!("the writes have not completed");
            }
        });
        assert_eq!(read_content(&file)[1..=QUEUE_DEPTH], [b'w'; QUEUE_DEPTH]);
    });
}

#[test]
fn stopped_and_killed_mounts_keep_no_pages_after_a_remote_write() {
    run_with_cluster("defaults", |cluster| {
        let [writer, reader] = create_file(cluster, PAGE_SIZE);
        let mapping = Mapping::new(&reader, PAGE_SIZE);
        assert_eq!(mapping.load_byte(0), 1);
        cluster.pause_node(REMOTE_MOUNT).unwrap();
        writer.write_all_at(&[2], 0).unwrap();
        let page_count = mapping.count_cached_pages();
        cluster.resume_node(REMOTE_MOUNT).unwrap();
        assert_eq!((page_count, mapping.load_byte(0)), (0, 2));
        cluster.kill_node(REMOTE_MOUNT).unwrap();
        writer.write_all_at(&[3], 0).unwrap();
        assert_eq!(mapping.count_cached_pages(), 0);
    });
}

/// The kernel sends no write-back during a truncate, so the store is stored before it or after its reply.
#[test]
fn truncate_starts_without_dirty_pages() {
    run_with_cluster("defaults", |cluster| {
        let [file, remote] = create_file(cluster, PAGE_SIZE);
        let mapping = Mapping::new(&file, PAGE_SIZE);
        mapping.store_byte(0, 2);
        // With an unchanged size, the kernel writes nothing back after the reply.
        file.set_len(PAGE_SIZE as u64).unwrap();
        assert_each_page_has(&remote, 2);
    });
}

#[test]
fn unmount_loses_no_deferred_page() {
    run_with_cluster("defaults", |cluster| {
        let [file, remote] = create_file(cluster, MIB);
        let mapping = Mapping::new(&file, MIB);
        drop(file);
        store_to_each_page(&mapping, MIB, 2);
        let pause = pause_storage_servers(cluster);
        inject_fault(cluster, KILL);
        wait_until("all pages are dropped", || mapping.count_cached_pages() == 0);
        drop(mapping);
        rustix::mount::unmount(cluster.get_mount_point(0), rustix::mount::UnmountFlags::DETACH).unwrap();
        // A worker that did not wait would exit within this time.
        thread::sleep(std::time::Duration::from_secs(1));
        drop(pause);
        wait_until("all pages are stored", || {
            read_content(&remote).chunks(PAGE_SIZE).all(|page| page[0] == 2)
        });
    });
}

/// The search for a mapped buffer must not wait until the thread sleeps, which took 1 s for each read.
#[test]
fn mapping_does_not_delay_the_reads_of_a_polling_thread() {
    const READ_COUNT: u64 = 60;
    let directory = SharedDirectory::create();
    let [file, _] = directory.open_on_both_mounts("file");
    file.write_all_at(&[1; PAGE_SIZE], 0).unwrap();
    let (mapping, mut ring) = (Mapping::new(&file, PAGE_SIZE), IoUring::new(1).unwrap());
    assert_eq!(mapping.load_byte(0), 1);
    let start_time = std::time::Instant::now();
    for offset in 1..=READ_COUNT {
        let mut byte = 0_u8;
        let read = opcode::Read::new(types::Fd(file.as_raw_fd()), &raw mut byte, 1).offset(8 * offset);
        // SAFETY: `byte` outlives the request.
        unsafe { ring.submission().push(&read.build()) }.unwrap();
        ring.submit().unwrap();
        let entry = std::iter::repeat_with(|| ring.completion().next()).flatten().next().unwrap();
        assert_eq!((entry.result(), byte), (1, 1));
    }
    let duration = start_time.elapsed();
    assert!(duration.as_secs() < READ_COUNT / 2, "{READ_COUNT} reads took {duration:?}");
}

/// Decoding gigabytes of copies would outlast the lease of their pages.
#[test]
fn new_worker_does_not_load_the_page_copies_into_its_heap() {
    const LENGTH: usize = 96 * MIB;
    run_with_cluster("defaults", |cluster| {
        let measure_peak_heap_size = || {
            inject_fault(cluster, LocalCluster::replace_worker);
            let worker_id = cluster.get_worker_id(crate::workers::MOUNT).unwrap();
            let status = fs::read_to_string(format!("/proc/{worker_id}/status")).unwrap();
            let [peak_size, shared_size, file_size] = ["VmHWM:", "RssShmem:", "RssFile:"].map(|name| {
                let value = status.split_whitespace().skip_while(|field| *field != name).nth(1);
                value.unwrap().parse::<usize>().unwrap() << 10
            });
            peak_size.saturating_sub(shared_size + file_size)
        };
        let [file, _] = create_file(cluster, LENGTH);
        let (initial_size, mapping) = (measure_peak_heap_size(), Mapping::new(&file, LENGTH));
        (0..LENGTH).step_by(PAGE_SIZE).for_each(|offset| assert_eq!(mapping.load_byte(offset), 1));
        let size = measure_peak_heap_size();
        assert!(size < initial_size + LENGTH / 2, "the heap has grown from {initial_size} to {size} bytes");
    });
}

/// The `mmap` holds the lock of the address space until the write has returned, and the new worker inspects its caller.
#[test]
fn write_completes_while_an_mmap_of_its_process_waits_for_it() {
    run_with_cluster("defaults", |cluster| {
        let [file, remote] = create_file(cluster, MIB);
        let source = tempfile::tempfile().unwrap();
        source.write_all_at(&[2; 100], 0).unwrap();
        let pause = pause_storage_servers(cluster);
        let child = ChildProcess::start_blocked(libc::SYS_mmap, || {
            let destination = file.try_clone().unwrap();
            let copy_bytes = move || rustix::fs::sendfile(&destination, &source, None, 100);
            let mapping = Mapping::new(&tempfile::tempfile().unwrap(), PAGE_SIZE);
            let writer = spawn_blocked_thread(libc::SYS_sendfile, copy_bytes);
            // Since Linux 6.17, a reader of the list of mappings waits only for those that are being changed.
            mapping.replace_file(&file);
            assert_eq!(writer.handle.join().unwrap(), Ok(100));
            mapping.store_byte(100, 3);
            mapping.sync_pages();
        });
        inject_fault(cluster, KILL);
        drop(pause);
        wait_until("the child has mapped the file", || read_content(&remote)[99..102] == [2, 3, 1]);
        child.kill_and_wait();
    });
}

/// `writer` sets a flag, and a store on the mount of `local` clears it once `reader` has seen it. Loads fill the page again
/// after each recall.
fn check_store_after_read(local: &File, writer: &File, reader: &File) {
    writer.write_all_at(&[1; 2], 0).unwrap();
    let mapping = Mapping::new(local, PAGE_SIZE);
    let pass_flag = || {
        for round in 0..300 {
            thread::scope(|scope| {
                let write = scope.spawn(|| writer.write_all_at(&[2], 0).unwrap());
                let mut flag = [1];
                while flag != [2] && !write.is_finished() {
                    reader.read_exact_at(&mut flag, 0).unwrap();
                }
                mapping.store_byte(0, 1);
                mapping.sync_pages();
            });
            assert_eq!(read_content(writer), [1; 2], "round {round}");
        }
    };
    run_beside(|| assert_eq!(mapping.load_byte(1), 1), pass_flag);
}

#[test]
fn store_of_the_old_value_after_a_read_of_a_running_write_is_kept() {
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    check_store_after_read(&local, &remote, &local);
}

#[test]
fn store_of_the_old_value_is_kept_after_a_read_on_another_mount() {
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    check_store_after_read(&local, &remote, &remote);
}

#[test]
fn store_of_the_old_value_is_kept_after_another_mount_has_read_a_local_write() {
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    check_store_after_read(&local, &local, &remote);
}
