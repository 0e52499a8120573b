//! Threads that extend one file run in parallel, and the inflated size behind that stays invisible.

use std::fs::File;
use std::io::{IoSlice, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use rustix::fs::SeekFrom::Hole;
use rustix::io::ReadWriteFlags;

use crate::support::*;
use crate::system_calls::*;
use crate::threads::*;

/// Two threads write `CONTENT`, after which the kernel's size of the file is inflated.
const CONTENT: &[u8] = b"abc\0\0\0\0\0\0\0xyz";

fn write_from_two_threads(file: &File) {
    file.write_all_at(&CONTENT[..3], 0).unwrap();
    run_in_parallel(1, |_| file.write_all_at(&CONTENT[10..], 10).unwrap());
}

fn create_inflated_file(directory: &SharedDirectory, name: &str) -> File {
    let file = open_file(&directory.get_path(0, name));
    write_from_two_threads(&file);
    wait_until("the size is inflated", || is_inflated(&file));
    file
}

/// The size stays inflated while both descriptors are open.
fn create_empty_inflated_file(directory: &SharedDirectory, name: &str) -> [File; 2] {
    let path = directory.get_path(0, name);
    let files = [open_file(&path), thread::scope(|scope| scope.spawn(|| open_file(&path)).join().unwrap())];
    wait_until("the size is inflated", || is_inflated(&files[0]));
    files
}

#[test]
fn extending_writes_reach_the_mount_in_parallel() {
    const WRITER_COUNT: usize = 64;
    let cluster = start_cluster(1);
    let files = ["parallel", "serial"].map(|name| Arc::new(open_file(&cluster.get_path(0, name))));
    // An append handle disables the inflation, which shows that this test detects serialized writers.
    let _appender = open_for_appending(&cluster.get_path(0, "serial"));
    let _reader = File::open(cluster.get_path(0, "parallel")).unwrap();
    files.iter().for_each(|file| write_from_two_threads(file));
    wait_until("the size is inflated", || is_inflated(&files[0]));

    let pause = pause_storage_servers(&cluster);
    let writers = files.each_ref().map(|file| {
        Vec::from_iter((1..=WRITER_COUNT).map(|rank| {
            let (file, data) = (file.clone(), generate_data(rank, 1000));
            spawn_blocked_thread(libc::SYS_pwrite64, move || file.write_all_at(&data, rank as u64 * 1000))
        }))
    });
    let count_sent_requests = |writers: &[BlockedThread<_>]| {
        let reasons = writers.iter().map(|writer| get_wait_reason(writer.id, libc::SYS_pwrite64));
        reasons.filter(|reason| *reason == Some(WaitReason::Reply)).count()
    };
    wait_until("all requests are sent", || count_sent_requests(&writers[0]) == WRITER_COUNT);
    assert_eq!(count_sent_requests(&writers[1]), 1);
    drop(pause);

    writers.into_iter().flatten().for_each(|writer| writer.handle.join().unwrap().unwrap());
    let expected: Vec<u8> = (1..=WRITER_COUNT).flat_map(|rank| generate_data(rank, 1000)).collect();
    assert!(files.iter().all(|file| read_content(file)[1000..] == expected));
}

#[test]
fn first_writes_after_a_barrier_reach_the_mount_in_parallel() {
    const WRITER_COUNT: usize = 32;
    let cluster = start_cluster(1);
    let path = cluster.get_path(0, "file");
    let open_on_new_thread = |_| thread::scope(|scope| scope.spawn(|| open_file(&path)).join().unwrap());
    let files = Vec::from_iter((0..WRITER_COUNT).map(open_on_new_thread));
    assert_eq!(files[1].metadata().unwrap().len(), 0);

    let pause = pause_storage_servers(&cluster);
    let writers = Vec::from_iter(files.into_iter().enumerate().map(|(rank, file)| {
        spawn_blocked_thread(libc::SYS_pwrite64, move || file.write_all_at(&[rank as u8], rank as u64))
    }));
    wait_until("all requests are sent", || {
        writers.iter().all(|writer| get_wait_reason(writer.id, libc::SYS_pwrite64) == Some(WaitReason::Reply))
    });
    drop(pause);
    writers.into_iter().for_each(|writer| writer.handle.join().unwrap().unwrap());
    assert_eq!(std::fs::read(&path).unwrap(), Vec::from_iter(0..WRITER_COUNT as u8));
}

#[test]
fn appender_ends_the_inflation_until_it_closes_and_a_reader_does_not() {
    let directory = SharedDirectory::create();
    let file = create_inflated_file(&directory, "file");
    let reader = File::open(directory.get_path(0, "file")).unwrap();
    assert!(is_inflated(&reader));
    assert_eq!(
        (reader.metadata().unwrap().len(), read_content(&reader)),
        (CONTENT.len() as u64, CONTENT.into())
    );
    let appender = open_for_appending(&directory.get_path(0, "file"));
    assert_eq!(get_cached_size(&reader), CONTENT.len() as u64);
    open_file(&directory.get_path(1, "file")).write_all_at(b"x", 99).unwrap();
    assert_eq!(get_cached_size(&reader), 100);
    drop(appender);
    wait_until("the size is inflated again", || is_inflated(&file));
}

#[test]
fn inflation_resumes_once_no_mapping_has_pages() {
    let directory = SharedDirectory::create();
    let [file, _second_file] = create_empty_inflated_file(&directory, "file");
    file.write_all_at(CONTENT, 0).unwrap();
    let open_and_map = || Mapping::new(&open_file(&directory.get_path(0, "file")), CONTENT.len());
    let mapping = open_and_map();
    assert_eq!((mapping.load_byte(0), get_cached_size(&file)), (CONTENT[0], CONTENT.len() as u64));
    drop(mapping);
    wait_until("the size is inflated again", || is_inflated(&file));
    open_file(&directory.get_path(1, "file")).write_all_at(b"A", 0).unwrap();
    assert_eq!(read_with_sendfile(&file, 0, MIB), [b"A", &CONTENT[1..]].concat());
}

#[test]
fn single_writer_and_overwriters_keep_the_true_size() {
    let directory = SharedDirectory::create();
    let file = open_file(&directory.get_path(0, "file"));
    [0, 100, 50].into_iter().for_each(|offset| file.write_all_at(b"x", offset).unwrap());
    assert_eq!(get_cached_size(&file), 101);
    let overwritten = open_file(&directory.get_path(1, "file"));
    write_from_two_threads(&overwritten);
    assert_eq!(get_cached_size(&overwritten), 101);
}

#[test]
fn inflated_size_is_invisible_to_readers() {
    let directory = SharedDirectory::create();
    let create_file = |name| create_inflated_file(&directory, name);
    let size = CONTENT.len() as u64;
    assert_eq!(read_content(&create_file("read")), CONTENT);
    assert_eq!(read_asynchronously(&create_file("aio"), 0..100), CONTENT);
    assert_eq!(read_with_sendfile(&create_file("sendfile"), 0, MIB), CONTENT);
    assert_eq!(read_with_sendfile(&create_file("sendfile past the end"), 50_000, MIB), b"");
    assert_eq!(create_file("stat").metadata().unwrap().len(), size);
    assert_eq!(create_file("end").seek(SeekFrom::End(0)).unwrap(), size);
    assert_eq!(rustix::fs::seek(create_file("hole"), Hole(10)).unwrap(), size);
    let copy = open_file(&directory.get_path(0, "copy"));
    assert_eq!(rustix::fs::copy_file_range(create_file("source"), None, &copy, None, MIB), Ok(CONTENT.len()));
    assert_eq!(read_content(&copy), CONTENT);
}

#[test]
fn inflated_size_is_invisible_to_appenders_and_mappings() {
    let directory = SharedDirectory::create();
    let appended = [CONTENT, b"!"].concat();

    let file = create_inflated_file(&directory, "append");
    let mut appender = open_for_appending(&directory.get_path(0, "append"));
    appender.write_all(b"!").unwrap();
    assert_eq!(appender.stream_position().unwrap(), appended.len() as u64);
    assert_eq!(read_content(&file), appended);

    let file = create_inflated_file(&directory, "pwritev2");
    assert_eq!(rustix::io::pwritev2(&file, &[IoSlice::new(b"!")], 0, ReadWriteFlags::APPEND), Ok(1));
    assert_eq!(read_content(&file), appended);
    assert_eq!(get_errno(file.write_at(b"!", 1 << 60)), libc::EFBIG);

    let file = create_inflated_file(&directory, "mapping");
    let mapping = Mapping::new(&file, CONTENT.len());
    mapping.store_byte(0, b'A');
    mapping.sync_pages();
    assert_eq!(read_content(&file), [b"A", &CONTENT[1..]].concat());
}

/// Runs `probe` while four threads write ascending records. It gets a lower bound of the size.
fn probe_during_extension(file: &File, probe: impl FnOnce(&dyn Fn() -> u64)) {
    probe_during_extension_to(file, u64::MAX, probe);
}

/// The threads write no record past `max_offset`.
fn probe_during_extension_to(file: &File, max_offset: u64, probe: impl FnOnce(&dyn Fn() -> u64)) {
    let (next_offset, written_end, is_stopped) =
        (AtomicU64::new(0), AtomicU64::new(0), AtomicBool::new(false));
    let extend_file = || {
        while !is_stopped.load(Ordering::SeqCst)
            && let offset = next_offset.fetch_add(100, Ordering::SeqCst)
            && offset <= max_offset
        {
            file.write_all_at(&[1; 50], offset).unwrap();
            written_end.fetch_max(offset + 50, Ordering::SeqCst);
        }
    };
    thread::scope(|scope| {
        (0..4).for_each(|_| drop(scope.spawn(extend_file)));
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            wait_until("the size is inflated", || is_inflated(file));
            probe(&|| written_end.load(Ordering::SeqCst));
        }));
        is_stopped.store(true, Ordering::SeqCst);
        result.unwrap();
    });
}

#[test]
fn inflated_size_is_invisible_while_writers_run() {
    const MAX_SIZE: u64 = 64 * MIB as u64;
    let directory = SharedDirectory::create();
    let mut file = &open_file(&directory.get_path(0, "sizes"));
    probe_during_extension(file, |get_written_end| {
        for _ in 0..50 {
            let min_size = get_written_end();
            assert!((min_size..MAX_SIZE).contains(&file.metadata().unwrap().len()));
            let min_size = get_written_end();
            assert!((min_size..MAX_SIZE).contains(&file.seek(SeekFrom::End(0)).unwrap()));
        }
    });
    for round in 0..3 {
        let file = create_inflated_file(&directory, &format!("sendfile-{round}"));
        file.write_all_at(b"end", MAX_SIZE).unwrap();
        probe_during_extension(&file, |_| {
            assert_eq!(read_with_sendfile(&file, MAX_SIZE, MIB).len(), 3, "sendfile passed the end");
        });
        let path = directory.get_path(0, &format!("append-{round}"));
        probe_during_extension(&open_file(&path), |get_written_end| {
            let (min_size, mut appender) = (get_written_end(), open_for_appending(&path));
            appender.write_all(b"!").unwrap();
            assert!((min_size..MAX_SIZE).contains(&appender.stream_position().unwrap()));
        });
    }
}

#[test]
fn burst_of_opens_keeps_the_inflated_size_invisible() {
    const MAX_SIZE: u64 = 64 * MIB as u64;
    let directory = SharedDirectory::create();
    let path = directory.get_path(0, "file");
    probe_during_extension(&open_file(&path), |get_written_end| {
        let min_size = get_written_end();
        run_in_parallel(8, |_| {
            for _ in 0..10 {
                let mut file = open_file(&path);
                assert!((min_size..MAX_SIZE).contains(&file.seek(SeekFrom::End(0)).unwrap()));
                assert!((min_size..MAX_SIZE).contains(&file.metadata().unwrap().len()));
            }
        });
    });
}

#[test]
fn sendfile_returns_only_written_bytes_while_threads_extend_the_last_pages() {
    let directory = SharedDirectory::create();
    // The size is restored before any page is read, and not by a short read, whose reply can be discarded.
    let file = create_inflated_file(&directory, "large");
    file.write_all_at(b"end", 64 * MIB as u64).unwrap();
    assert_eq!(read_with_sendfile(&file, 0, 3), b"abc");
    assert_eq!(get_cached_size(&file), 64 * MIB as u64 + 3);

    for round in 0..15 {
        let [file, _second_file] = create_empty_inflated_file(&directory, &round.to_string());
        let mut copy = Vec::new();
        let mut size = 0;
        // `sendfile` can follow the writers, so they stop before its length does.
        probe_during_extension_to(&file, MIB as u64 / 16, |_| {
            copy = read_with_sendfile(&file, 0, MIB);
            size = file.metadata().unwrap().len();
        });
        assert!(copy.len() as u64 <= size, "round {round}: {} bytes of {size}", copy.len());
        // A record that is still in flight is a hole, but a file always ends with a record.
        assert_eq!(copy.last().filter(|byte| **byte != 1), None, "round {round}: {} bytes", copy.len());
    }
}

/// The kernel zeroes the last page after a lowered size only when the read that waits for that size unlocks it.
#[test]
fn last_page_keeps_the_writes_that_commit_while_the_inflation_ends() {
    let directory = SharedDirectory::create();
    let run_round = |name: String| {
        let [file, _second_file] = create_empty_inflated_file(&directory, &name);
        let next_offset = AtomicU64::new(0);
        let write_record =
            || file.write_all_at(&[1; 50], next_offset.fetch_add(100, Ordering::SeqCst)).unwrap();
        let extend_file = || {
            while is_inflated(&file) {
                write_record();
            }
            (0..2).for_each(|_| write_record());
        };
        thread::scope(|scope| {
            let writers = [(); 4].map(|()| scope.spawn(extend_file));
            wait_until("a write has returned", || next_offset.load(Ordering::SeqCst) > 400);
            while !writers.iter().all(|writer| writer.is_finished()) {
                let copy = read_with_sendfile(&file, 0, 64 * MIB);
                assert_eq!(copy.last().filter(|byte| **byte != 1), None, "file {name}: {} bytes", copy.len());
            }
        });
    };
    run_in_parallel(12, |index| (0..40).for_each(|round| run_round(format!("{index}-{round}"))));
}

#[test]
fn only_offsets_from_an_inflated_size_append() {
    let directory = SharedDirectory::create();
    let mut file = create_inflated_file(&directory, "file");
    rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::APPEND).unwrap();
    file.write_all(b"first").unwrap();
    rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::empty()).unwrap();
    file.write_all(b"second").unwrap();
    let source = open_file(&directory.get_path(0, "source"));
    source.write_all_at(b"third", 0).unwrap();
    assert_eq!(rustix::fs::copy_file_range(&source, None, &file, None, 100), Ok(5));
    assert_eq!(get_errno(file.write_at(b"x", i64::MAX as u64 - 1)), libc::EFBIG);
    let expected = [CONTENT, b"firstsecondthird"].concat();
    assert_eq!((file.metadata().unwrap().len(), read_content(&file)), (expected.len() as u64, expected));
}

#[test]
fn first_page_read_ends_the_inflation_beside_changes_of_the_root_directory() {
    let directory = SharedDirectory::create();
    let path = directory.cluster.get_path(0, format!("{}-sibling", directory.name));
    thread::scope(|scope| {
        let read_files = || {
            for round in 0..30 {
                assert_eq!(
                    read_with_sendfile(&create_inflated_file(&directory, &round.to_string()), 0, MIB),
                    CONTENT
                );
            }
        };
        let reader = scope.spawn(read_files);
        while !reader.is_finished() {
            std::fs::create_dir(&path).unwrap();
            std::fs::remove_dir(&path).unwrap();
        }
    });
}

#[test]
fn lock_relative_to_the_end_ignores_the_inflated_size() {
    let directory = SharedDirectory::create();
    let file = create_inflated_file(&directory, "file");
    let lock = libc::flock {
        l_type: libc::F_WRLCK as i16,
        l_whence: libc::SEEK_END as i16,
        l_start: -3,
        l_len: 5,
        l_pid: 0,
    };
    // SAFETY: `F_SETLK` takes a pointer to `flock`.
    assert_eq!(unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETLK, &lock) }, 0);
    let remote = open_file(&directory.get_path(1, "file"));
    let conflict = control_lock(&remote, libc::F_GETLK, libc::F_WRLCK, 0..100).unwrap();
    assert_eq!(
        (conflict.l_type, conflict.l_start, conflict.l_len),
        (lock.l_type, CONTENT.len() as i64 - 3, 5)
    );
}

#[test]
fn only_locks_relative_to_the_end_are_converted_from_an_inflated_size() {
    let directory = SharedDirectory::create();
    let file = create_inflated_file(&directory, "file");
    let (remote, size) = (open_file(&directory.get_path(1, "file")), CONTENT.len() as i64);
    for (whence, l_start, l_len, expected) in [
        (libc::SEEK_SET, 0x4aaa << 48, 1, (0x4aaa << 48, 1)),
        (libc::SEEK_SET, 1, 0x4aaa << 48, (1, 0x4aaa << 48)),
        (libc::SEEK_END, 1 << 50, -1, (size + (1 << 50) - 1, 1)),
        (libc::SEEK_END, 0, 1 << 50, (size, 1 << 50)),
        (libc::SEEK_END, 0, 0, (size, 0)),
    ] {
        let lock =
            libc::flock { l_type: libc::F_WRLCK as i16, l_whence: whence as i16, l_start, l_len, l_pid: 0 };
        // SAFETY: `F_OFD_SETLK` takes a pointer to `flock`.
        assert_eq!(unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &lock) }, 0);
        let conflict = control_lock(&remote, libc::F_GETLK, libc::F_WRLCK, 0..0).unwrap();
        assert_eq!((conflict.l_start, conflict.l_len), expected);
        control_lock(&file, libc::F_OFD_SETLK, libc::F_UNLCK, 0..0).unwrap();
    }
}

#[test]
fn writers_on_many_mounts_inflate_and_see_each_others_records() {
    const MOUNT_COUNT: usize = 10;
    let cluster = start_cluster(MOUNT_COUNT);
    let files = Vec::from_iter((0..MOUNT_COUNT).map(|rank| open_file(&cluster.get_path(rank, "file"))));
    assert!(!is_inflated(&files[1]) && is_inflated(&files[MOUNT_COUNT - 1]));
    let expected = generate_data(1, MOUNT_COUNT);
    run_in_parallel(MOUNT_COUNT, |rank| {
        files[rank].write_all_at(&expected[rank..=rank], rank as u64).unwrap()
    });
    for file in &files {
        assert_eq!(read_asynchronously(file, 0..4096), expected);
        assert_eq!(file.metadata().unwrap().len(), MOUNT_COUNT as u64);
        assert_eq!(read_with_sendfile(file, 0, MIB), expected);
    }
}

#[test]
fn explicit_offset_at_the_inflated_size_is_too_large() {
    let directory = SharedDirectory::create();
    let file = open_file(&directory.get_path(0, "file"));
    assert_eq!(get_errno(file.write_at(b"data", (0x4aaa << 48) - 1)), libc::EFBIG);
    assert_eq!(read_content(&file), b"");
}
