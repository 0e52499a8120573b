//! Calls that end at the kernel's size see another mount's growth at once, through a descriptor opened earlier.

use std::fs::{self, File, Permissions};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use rustix::fs::OFlags;
use stripefs_protocol::timing::PAGE_LEASE_DURATION;

use crate::support::*;
use crate::system_calls::*;

/// Extends the file three times, and reads each new byte through `reader` with another call.
fn assert_growth_is_visible(directory: &SharedDirectory, writer: &File, reader: &File) {
    let size = writer.metadata().unwrap().len();
    writer.write_all_at(b"a", size).unwrap();
    assert_eq!(read_asynchronously(reader, size..size + 100), b"a");
    writer.write_all_at(b"b", size + 1).unwrap();
    assert_eq!(get_cached_size(reader), size + 2, "{reader:?} with {:?}", rustix::fs::fcntl_getfl(reader));
    assert_eq!(read_with_ring(reader, size + 1..size + 100), b"b");
    let copy = open_file(&directory.get_path(1, "copy"));
    writer.write_all_at(b"c", size + 2).unwrap();
    assert_eq!(rustix::fs::copy_file_range(reader, Some(&mut (size + 2)), &copy, None, 100), Ok(1));
    assert_eq!(read_content(&copy), b"c");
}

#[test]
fn every_descriptor_sees_remote_growth_and_truncation() {
    let directory = SharedDirectory::create();
    let flags = [
        libc::O_RDONLY,
        libc::O_NOATIME,
        libc::O_RDWR,
        libc::O_RDWR | libc::O_DIRECT,
        libc::O_RDWR | libc::O_APPEND,
    ];
    for flags in flags {
        let name = flags.to_string();
        let writer = open_file(&directory.get_path(0, &name));
        let reader = open_with_flags(&directory.get_path(1, &name), flags);
        assert_growth_is_visible(&directory, &writer, &reader);
        assert_eq!((get_cached_size(&reader), rustix::io::ioctl_fionread(&reader)), (3, Ok(3)));
        reader.set_permissions(Permissions::from_mode(0o600)).unwrap();
        assert_growth_is_visible(&directory, &writer, &reader);
        writer.set_len(2).unwrap();
        assert_eq!(get_cached_size(&reader), 2);
        assert_eq!((&reader).seek(SeekFrom::End(0)).unwrap(), 2);
        assert_growth_is_visible(&directory, &writer, &reader);
        assert_eq!(read_content(&reader), b"ababc");
    }
}

#[test]
fn creator_and_reader_of_a_finished_file_see_remote_growth() {
    let directory = SharedDirectory::create();
    let creator = open_file(&directory.get_path(1, "created"));
    assert_growth_is_visible(&directory, &open_file(&directory.get_path(0, "created")), &creator);
    fs::write(directory.get_path(0, "finished"), "data").unwrap();
    let reader = File::open(directory.get_path(1, "finished")).unwrap();
    // Small reads ask for the seal.
    (0..64).for_each(|_| assert_eq!(reader.read_at(&mut [0], 0).unwrap(), 1));
    assert_growth_is_visible(&directory, &open_file(&directory.get_path(0, "finished")), &reader);
}

#[test]
fn followed_file_keeps_its_permissions_and_local_positions() {
    let directory = SharedDirectory::create();
    let (path, writer) = (directory.get_path(1, "file"), open_file(&directory.get_path(0, "file")));
    let reader = File::open(&path).unwrap();
    open_file(&path).write_all_at(b"local", 0).unwrap();
    assert_eq!(rustix::io::ioctl_fionread(&reader), Ok(5));
    let mut appender = open_for_appending(&path);
    appender.write_all(b"!").unwrap();
    assert_eq!(appender.stream_position().unwrap(), 6);
    drop(appender);
    for mode in [0o755, 0o644] {
        assert_growth_is_visible(&directory, &writer, &reader);
        writer.set_permissions(Permissions::from_mode(mode)).unwrap();
        assert_eq!(rustix::fs::access(&path, rustix::fs::Access::EXEC_OK).is_ok(), mode == 0o755);
    }
}

/// Appends as `make` does to its standard output.
fn append_with_temporary_flag(mut file: &File, data: &[u8]) {
    rustix::fs::fcntl_setfl(file, OFlags::APPEND).unwrap();
    file.write_all(data).unwrap();
    rustix::fs::fcntl_setfl(file, OFlags::empty()).unwrap();
}

#[test]
fn position_after_an_append_follows_remote_changes() {
    let directory = SharedDirectory::create();
    let path = directory.get_path(1, "file");
    let (remote, _reader) = (open_file(&directory.get_path(0, "file")), File::open(&path).unwrap());
    let mut output = File::create(&path).unwrap();
    for remote_size in [5, 100, 2] {
        remote.set_len(remote_size).unwrap();
        append_with_temporary_flag(&output, b"record");
        assert_eq!(output.stream_position().unwrap(), remote_size + 6);
    }
}

/// Each mount's threads truncate to ever smaller sizes, so a size may never exceed one that was seen before.
#[test]
fn sizes_are_linearizable_while_both_mounts_truncate() {
    const FIRST_SIZE: u64 = 100_000;
    let directory = SharedDirectory::create();
    open_file(&directory.get_path(0, "file")).set_len(FIRST_SIZE).unwrap();
    let (max_size, next_size) = (AtomicU64::new(FIRST_SIZE), std::sync::Mutex::new(FIRST_SIZE));
    run_in_parallel(12, |rank| {
        let file = open_file(&directory.get_path(rank % 2, "file"));
        while max_size.load(Ordering::SeqCst) > FIRST_SIZE - 150 {
            if rank < 4 {
                let mut size = next_size.lock().unwrap();
                *size -= 1;
                file.set_len(*size).unwrap();
                max_size.fetch_min(*size, Ordering::SeqCst);
            } else if rank < 6 {
                // This changes no size, but the kernel answers `fstat` from its cache meanwhile.
                rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, 1).unwrap();
            }
            let (bound, size) = (max_size.load(Ordering::SeqCst), file.metadata().unwrap().len());
            assert!(size <= bound, "fstat returned {size} after the size had been {bound}");
            max_size.fetch_min(size, Ordering::SeqCst);
        }
    });
}

#[test]
fn bytes_that_a_call_has_revealed_are_within_the_kernels_size() {
    let directory = SharedDirectory::create();
    let writer = open_file(&directory.get_path(0, "file"));
    let reader = File::open(directory.get_path(1, "file")).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| (0..300).for_each(|offset| writer.write_all_at(b"x", offset).unwrap()));
        for offset in 0..300 {
            let is_revealed = || match offset % 2 {
                0 => reader.read_at(&mut [0], offset).unwrap() == 1,
                _ => reader.metadata().unwrap().len() > offset,
            };
            while !is_revealed() {}
            assert!(get_cached_size(&reader) > offset, "the kernel ends the file at {offset}");
        }
    });
}

/// The kernel does not raise its size for an asynchronous write that was within the size at its submission.
#[test]
fn asynchronous_write_extends_a_file_that_is_truncated_meanwhile() {
    let directory = SharedDirectory::create();
    let files = directory.open_on_both_mounts("file");
    let writer = open_with_flags(&directory.get_path(0, "file"), libc::O_RDWR | libc::O_DIRECT);
    // An appender keeps the size from being inflated.
    let _appender = open_for_appending(&directory.get_path(0, "file"));
    for round in 0..100 {
        files[0].set_len(4096).unwrap();
        thread::scope(|scope| {
            let truncate = scope.spawn(|| files[round % 2].set_len(0).unwrap());
            while !truncate.is_finished() {
                assert_eq!(write_with_ring(&writer, 0, &[1; 100], 0).unwrap(), 100);
                if get_cached_size(&files[0]) == 0 {
                    assert_eq!(files[1].metadata().unwrap().len(), 0, "round {round}");
                }
            }
        });
    }
}

/// The outage expires the leases while some updates of the size wait for a page that a read has locked.
#[test]
fn page_reads_of_growing_files_continue_after_a_storage_outage() {
    const FILE_COUNT: usize = 16;
    let cluster = start_cluster(2);
    let open_on_both_mounts =
        |index: usize| [0, 1].map(|mount_index| cluster.open_file(mount_index, &index.to_string()));
    let files = Vec::from_iter((0..FILE_COUNT).map(open_on_both_mounts));
    let (sizes, is_stopping) = (<[AtomicU64; FILE_COUNT]>::default(), AtomicBool::new(false));
    let wait_for_growth = || {
        for size in &sizes {
            let expected_size = size.load(Ordering::SeqCst) + 5;
            while size.load(Ordering::SeqCst) < expected_size {
                thread::sleep(Duration::from_millis(10));
            }
        }
    };
    thread::scope(|scope| {
        let is_running = || !is_stopping.load(Ordering::SeqCst);
        for ([writer, reader], size) in files.iter().zip(&sizes) {
            scope.spawn(move || {
                while is_running() {
                    writer.write_all_at(b"x", size.load(Ordering::SeqCst)).unwrap();
                    size.fetch_add(1, Ordering::SeqCst);
                }
            });
            scope.spawn(move || {
                while is_running() {
                    let data = read_with_sendfile(reader, 0, MIB);
                    assert!(data.iter().all(|byte| *byte == b'x'), "{data:?}");
                }
            });
        }
        for _ in 0..2 {
            wait_for_growth();
            let _pause = pause_storage_servers(&cluster);
            thread::sleep(PAGE_LEASE_DURATION);
        }
        wait_for_growth();
        is_stopping.store(true, Ordering::SeqCst);
    });
    for ([_, reader], size) in files.iter().zip(&sizes) {
        assert_eq!(read_with_sendfile(reader, 0, MIB).len() as u64, size.load(Ordering::SeqCst));
    }
}

#[test]
fn terminal_queries_fail_without_a_log_entry() {
    let directory = SharedDirectory::create();
    let file = open_file(&directory.get_path(0, "file"));
    let mut window = [0u16; 4];
    // SAFETY: the request fills a `winsize`, which has four 16-bit fields.
    let result =
        unsafe { libc::ioctl(std::os::fd::AsRawFd::as_raw_fd(&file), libc::TIOCGWINSZ, &raw mut window) };
    assert_eq!((result, std::io::Error::last_os_error().raw_os_error()), (-1, Some(libc::ENOTTY)));
    let log =
        fs::read_to_string(directory.cluster.get_log_path(stripefs_local::NodeName::for_mount(0))).unwrap();
    assert!(!log.contains("Not Implemented"), "{log}");
}

#[test]
fn sizes_are_true_beside_concurrent_opens() {
    let directory = SharedDirectory::create();
    let path = directory.get_path(1, "file");
    let _writer = open_file(&directory.get_path(0, "file"));
    thread::scope(|scope| {
        let append_and_read = || {
            for size in 1..=100 {
                let mut appender = open_for_appending(&path);
                appender.write_all(b"x").unwrap();
                assert_eq!(appender.stream_position().unwrap(), size);
                drop(appender);
                let mut reader = File::open(&path).unwrap();
                for _ in 0..3 {
                    assert_eq!(reader.metadata().unwrap().len(), size);
                    assert_eq!(reader.seek(SeekFrom::End(0)).unwrap(), size);
                }
                if size % 25 == 0 {
                    assert_eq!(read_with_sendfile(&reader, 0, MIB).len() as u64, size);
                }
            }
        };
        let prober = scope.spawn(append_and_read);
        run_in_parallel(3, |_| {
            while !prober.is_finished() {
                File::open(&path).unwrap().metadata().unwrap();
            }
        });
    });
}
