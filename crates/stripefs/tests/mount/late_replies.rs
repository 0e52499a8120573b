//! Calls whose thread applies its reply late or never, and replies that change no size.

use std::ffi::CString;
use std::fs::{File, Permissions};
use std::io::{IoSlice, Write};
use std::num::NonZero;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::ptr::null_mut;
use std::time::Duration;

use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use rustix::io::{ReadWriteFlags, pwritev2};
use rustix::process::{Resource, Rlimit, setrlimit};
use stripefs_local::NodeName;
use stripefs_protocol::timing::PAGE_LEASE_DURATION;

use crate::held_truncates::{run_during_preempted_call, run_during_preemption, set_real_time_priority};
use crate::mappings::{PAGE_SIZE, create_file, run_beside};
use crate::support::*;
use crate::system_calls::*;
use crate::threads::ChildProcess;
use crate::workers::{MOUNT, REPLACE, inject_fault};

/// Most replies are sent by then. A slower one gives the same results.
const REPLY_DELAY: Duration = Duration::from_millis(150);

fn append_with_flag(file: &File, data: &[u8]) {
    assert_eq!(pwritev2(file, &[IoSlice::new(data)], 0, ReadWriteFlags::APPEND), Ok(data.len()));
}

fn truncate_path(path: &Path, size: usize) {
    let path = CString::new(path.as_os_str().as_encoded_bytes()).unwrap();
    // SAFETY: `path` ends with a null byte.
    assert_eq!(unsafe { libc::truncate(path.as_ptr(), size as i64) }, 0);
}

/// The kernel raises its size only after the last request of a call. The second one waits for a page of its buffer.
#[test]
fn write_between_two_requests_hides_no_remote_write() {
    let cluster = start_cluster(3);
    let (source, local) = (cluster.open_file(2, "source"), cluster.open_file(0, "file"));
    source.write_all_at(&[1], 0).unwrap();
    // SAFETY: the call creates a new mapping.
    let source_page =
        unsafe { libc::mmap(null_mut(), 1, libc::PROT_READ, libc::MAP_PRIVATE, source.as_raw_fd(), 0) };
    assert_ne!(source_page, libc::MAP_FAILED);
    let (local_mapping, data) = (Mapping::new(&local, PAGE_SIZE), vec![1_u8; 16 * MIB]);
    let buffers = [(data.as_ptr(), data.len()), (source_page.cast_const().cast(), 1)];
    let buffers = buffers.map(|(start, length)| (start.expose_provenance(), length));
    cluster.pause_node(NodeName::for_mount(2)).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let vectors =
                buffers.map(|(address, iov_len)| libc::iovec { iov_base: address as *mut _, iov_len });
            // SAFETY: both buffers outlive the call.
            assert!(unsafe { libc::pwritev(local.as_raw_fd(), vectors.as_ptr(), 2, MIB as i64) } > 0);
        });
        let result = std::panic::catch_unwind(|| {
            wait_until("the kernel has the size of the first request", || {
                get_cached_size(&local) > MIB as u64
            });
            cluster.open_file(1, "file").write_all_at(b"remote", 0).unwrap();
            // The kernel would end the write-back of `munmap` at its old size.
            local_mapping.store_byte(6, b'!');
            drop(local_mapping);
            read_with_sendfile(&local, 0, 6)
        });
        cluster.resume_node(NodeName::for_mount(2)).unwrap();
        assert_eq!(result.unwrap(), b"remote");
    });
    // SAFETY: the write has returned.
    unsafe { libc::munmap(source_page, 1) };
    local.sync_all().unwrap();
    assert_eq!(read_content(&local)[..7], *b"remote!");
}

/// The kernel raises no size if any request of an asynchronous call fails.
#[test]
fn append_after_a_failed_asynchronous_write_overwrites_nothing() {
    let cluster = start_cluster(2);
    for name in ('a'..='h').map(String::from) {
        let local = cluster.open_file(0, &name);
        let direct = open_with_flags(&cluster.get_path(0, &name), libc::O_WRONLY | libc::O_DIRECT);
        local.write_all_at(&[1], 0).unwrap();
        let offset = stripefs_layout::MAX_FILE_SIZE - 24 * MIB as u64 - MIB as u64 / 2;
        assert_eq!(get_errno(write_asynchronously(&direct, offset, Some(&vec![1; 32 * MIB]))), libc::EFBIG);
        let remote = cluster.open_file(1, &name);
        remote.write_all_at(b"remote", 1).unwrap();
        append_with_flag(&local, b"local");
        assert_eq!(read_with_sendfile(&remote, 1, 6), b"remote", "file {name}");
    }
}

#[test]
fn late_reply_to_a_chmod_undoes_no_remote_extension() {
    for is_open in [false, true] {
        let cluster = start_cluster(2);
        let (path, remote) = (cluster.get_path(0, "file"), cluster.open_file(1, "file"));
        remote.write_all_at(b"old", 0).unwrap();
        // The call must send no lookup, because that would wait for the paused servers in its place.
        let descriptor = open_with_flags(&path, if is_open { libc::O_RDWR } else { libc::O_PATH });
        let link = format!("/proc/self/fd/{}", descriptor.as_raw_fd());
        let change_mode = move || rustix::fs::chmod(link, 0o600.into()).unwrap();
        let local = run_during_preempted_call(&cluster, (libc::SYS_fchmodat, change_mode), || {
            let is_changed = |permissions: Permissions| permissions.mode() & 0o777 == 0o600;
            wait_until("the mode is changed", || is_changed(remote.metadata().unwrap().permissions()));
            std::thread::sleep(REPLY_DELAY);
            remote.write_all_at(b"remote", 3).unwrap();
            open_file(&path)
        });
        assert_eq!(read_with_sendfile(&local, 0, 100), b"oldremote", "is_open={is_open}");
    }
}

/// A remote extension and a store to it precede the return of `fchmod`, unless they wait for it.
fn check_store_during_long_preemption(replaces_worker: bool) {
    let cluster = start_cluster(2);
    let [local, remote] = create_file(&cluster, 2);
    let (mapping, changed_file) = (Mapping::new(&local, PAGE_SIZE), local.try_clone().unwrap());
    assert_eq!(mapping.load_byte(0), 1);
    let change_mode = move || {
        set_real_time_priority();
        rustix::fs::fchmod(changed_file, 0o600.into()).unwrap()
    };
    run_during_preemption(&cluster, 2 * PAGE_LEASE_DURATION, (libc::SYS_fchmod, change_mode), || {
        wait_until("the mode is changed", || {
            remote.metadata().unwrap().permissions().mode() & 0o777 == 0o600
        });
        std::thread::sleep(REPLY_DELAY);
        if replaces_worker {
            inject_fault(&cluster, REPLACE);
        }
        remote.write_all_at(&[2; 2], 3).unwrap();
        std::thread::sleep(6 * REPLY_DELAY);
        mapping.store_byte(4, 3);
    });
    // This waits for the update.
    assert_eq!(local.metadata().unwrap().len(), 5);
    mapping.sync_pages();
    assert_eq!(read_content(&remote), [1, 1, 0, 2, 3]);
}

#[test]
fn reply_to_a_chmod_after_the_lease_discards_no_store_and_zeroes_no_remote_write() {
    check_store_during_long_preemption(false);
}

#[test]
fn reply_to_a_chmod_after_the_next_workers_lease_discards_no_store() {
    check_store_during_long_preemption(true);
}

#[test]
fn late_reply_to_a_punch_zeroes_no_later_remote_write() {
    let cluster = start_cluster(2);
    let [local, remote] = [0, 1].map(|mount_index| cluster.open_file(mount_index, "file"));
    local.write_all_at(&[1; 4], 0).unwrap();
    let (mapping, punched_file) = (Mapping::new(&local, PAGE_SIZE), local.try_clone().unwrap());
    let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    // The kernel caches its probe of the capabilities, so the next call's first request is the punch.
    fallocate(&local, mode, 3, 1).unwrap();
    assert_eq!(mapping.load_byte(0), 1);
    let punch = move || fallocate(&punched_file, mode, 1, 1).unwrap();
    run_during_preempted_call(&cluster, (libc::SYS_fallocate, punch), || {
        wait_until("the byte is punched", || read_content(&remote)[1] == 0);
        std::thread::sleep(REPLY_DELAY);
        remote.write_all_at(&[2], 1).unwrap();
        assert_eq!(mapping.load_byte(1), 2);
    });
    mapping.store_byte(0, 3);
    mapping.sync_pages();
    assert_eq!(read_content(&remote), [3, 2, 1, 0]);
}

/// Either order of the truncates is correct, but the mapping must agree with the file.
#[test]
fn truncate_drops_its_pages_if_another_mount_restores_the_size() {
    let directory = SharedDirectory::create();
    run_in_parallel(4, |rank| {
        let local = open_file(&directory.get_path(0, &rank.to_string()));
        let mapping = Mapping::new(&local, PAGE_SIZE);
        let path = directory.get_path(1, &rank.to_string());
        for round in 0..50 {
            local.write_all_at(&[1; PAGE_SIZE], 0).unwrap();
            assert_eq!(mapping.load_byte(0), 1);
            std::thread::scope(|scope| {
                scope.spawn(|| (0..2).for_each(|_| truncate_path(&path, PAGE_SIZE)));
                local.set_len(1).unwrap();
                assert_eq!(mapping.load_byte(1), 0, "round {round}");
            });
        }
    });
}

#[test]
fn allocation_hides_no_remote_write_after_the_old_size() {
    let directory = SharedDirectory::create();
    let (path, remote) = (directory.get_path(0, "file"), open_file(&directory.get_path(1, "file")));
    let (reader, allocator) = (File::open(&path).unwrap(), open_with_flags(&path, libc::O_WRONLY));
    let race_calls = || {
        for round in 0..200 {
            remote.set_len(1).unwrap();
            std::thread::scope(|scope| {
                scope.spawn(|| fallocate(&allocator, FallocateFlags::empty(), 0, 9000).unwrap());
                std::thread::sleep(Duration::from_micros(round % 50 * 40));
                remote.write_all_at(&[2], 3).unwrap();
            });
            assert_eq!(read_with_sendfile(&reader, 0, 4), [0, 0, 0, 2], "round {round}");
        }
    };
    let read_page = || fadvise(&reader, 0, NonZero::new(1), Advice::WillNeed).unwrap();
    run_beside(read_page, race_calls);
}

#[test]
fn page_fault_beside_two_mounts_truncates_returns() {
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    remote.write_all_at(&[1; 3000], 0).unwrap();
    let mapping = Mapping::new(&local, PAGE_SIZE);
    let truncate_file = || {
        for round in 0..100 {
            remote.write_all_at(&[1; 3000], 0).unwrap();
            std::thread::scope(|scope| {
                let truncate = scope.spawn(|| local.set_len(2000).unwrap());
                std::thread::sleep(Duration::from_micros(100 * round));
                remote.set_len(1000).unwrap();
                wait_until("the truncate returns", || truncate.is_finished());
            });
        }
    };
    run_beside(|| assert_eq!(mapping.load_byte(0), 1), truncate_file);
}

#[test]
fn allocation_respects_the_file_size_limit_if_the_size_is_inflated() {
    let directory = SharedDirectory::create();
    let path = directory.get_path(0, "file");
    let file = open_file(&path);
    let _second_file = std::thread::scope(|scope| scope.spawn(|| open_file(&path)).join().unwrap());
    wait_until("the size is inflated", || is_inflated(&file));
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    let _child = ChildProcess::start(|| {
        // SAFETY: the call has no preconditions.
        unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
        setrlimit(Resource::Fsize, Rlimit { current: Some(100), maximum: Some(100) }).unwrap();
        let result = fallocate(&file, FallocateFlags::empty(), 0, 101);
        writer.write_all(&[u8::from(result == Err(rustix::io::Errno::FBIG))]).unwrap();
    });
    let mut is_refused = [0];
    std::io::Read::read_exact(&mut reader, &mut is_refused).unwrap();
    assert_eq!((is_refused, file.metadata().unwrap().len()), ([1], 0));
}

#[test]
fn read_ahead_through_a_write_only_descriptor_blocks_no_append() {
    let cluster = start_cluster(1);
    let (file, worker_id) =
        (open_for_appending(&cluster.get_path(0, "file")), cluster.get_worker_id(MOUNT).unwrap());
    let append_records = || {
        for _ in 0..500 {
            (&file).write_all(&[1; 100]).unwrap();
            assert_eq!(cluster.get_worker_id(MOUNT).unwrap(), worker_id);
        }
    };
    run_beside(|| fadvise(&file, 0, None, Advice::WillNeed).unwrap(), append_records);
}

/// The rename holds the inode lock while it waits for a paused mount that has cached the directory.
#[test]
fn mapping_has_a_remote_write_after_a_punch_during_a_slow_rename() {
    let cluster = start_cluster(3);
    std::fs::create_dir(cluster.get_path(0, "target")).unwrap();
    let local = cluster.open_file(0, "file");
    local.write_all_at(&[1; 4], 0).unwrap();
    let mapping = Mapping::new(&local, PAGE_SIZE);
    fallocate(&local, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, 2).unwrap();
    // A lock call within this time would hide the defect.
    std::thread::sleep(6 * REPLY_DELAY);
    let remote = cluster.open_file(1, "file");
    remote.write_all_at(&[2], 0).unwrap();
    for _ in 0..10 {
        assert!(!cluster.get_path(2, "target/file").exists());
        assert_eq!(std::fs::read_dir(cluster.get_path(2, "target")).unwrap().count(), 0);
        std::thread::sleep(REPLY_DELAY / 3);
    }
    cluster.pause_node(NodeName::for_mount(2)).unwrap();
    let byte = std::thread::scope(|scope| {
        scope.spawn(|| {
            std::fs::rename(cluster.get_path(0, "file"), cluster.get_path(0, "target/file")).unwrap()
        });
        std::thread::sleep(REPLY_DELAY);
        mapping.load_byte(0)
    });
    cluster.resume_node(NodeName::for_mount(2)).unwrap();
    assert_eq!(byte, 2);
}

/// The first field of the record of a reply.
#[derive(serde::Serialize, serde::Deserialize)]
struct AnsweredFile(u64);

impl stripefs_handover::Persistent for AnsweredFile {
    const KIND: stripefs_handover::RecordKind = stripefs_handover::RecordKind::UnappliedReply;
}

#[test]
fn worker_keeps_one_reply_for_a_thread_that_changes_many_closed_files() {
    let cluster = start_cluster(1);
    let change_mode = |name: String| {
        let path = cluster.get_path(0, &name);
        rustix::fs::mknodat(rustix::fs::CWD, &path, rustix::fs::FileType::RegularFile, 0o644.into(), 0)
            .unwrap();
        // This keeps the inode in the kernel.
        let descriptor = open_with_flags(&path, libc::O_PATH);
        rustix::fs::chmod(&path, 0o600.into()).unwrap();
        descriptor
    };
    let _descriptors = Vec::from_iter(('a'..='t').map(String::from).map(change_mode));
    let entries = std::fs::read_dir(format!("/proc/{}/fd", cluster.get_worker_id(MOUNT).unwrap())).unwrap();
    let is_state = |path: &std::path::PathBuf| {
        path.read_link().is_ok_and(|target| target.to_string_lossy().contains("stripefs-state"))
    };
    let path = entries.map(|entry| entry.unwrap().path()).find(is_state).unwrap();
    let observer = stripefs_handover::Observer(File::open(path).unwrap());
    assert_eq!(observer.read_values::<AnsweredFile>(64).unwrap().len(), 1);
}
