//! What one mount writes, another sees at once.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Command;
use std::sync::Barrier;
use std::thread;

use crate::support::*;
use crate::system_calls::*;

#[test]
fn reads_and_sizes_follow_remote_writes_without_fsync_or_close() {
    let directory = SharedDirectory::create();
    let [writer, mut reader] = directory.open_on_both_mounts("file");
    let mut expected = Vec::new();
    // Unaligned records that cross stripe units and leave holes.
    for (seed, offset) in [0, 100, 4 * MIB - 5000, 9 * MIB, 3 * MIB].into_iter().enumerate() {
        let data = generate_data(seed, 47_008);
        writer.write_all_at(&data, offset as u64).unwrap();
        expected.resize(expected.len().max(offset + data.len()), 0);
        expected[offset..][..data.len()].copy_from_slice(&data);
        assert!(read_content(&reader) == expected, "content differs after the write at {offset}");
        assert_eq!(reader.seek(SeekFrom::End(0)).unwrap(), expected.len() as u64);
        assert_eq!(reader.metadata().unwrap().len(), expected.len() as u64);
    }
    writer.set_len(150).unwrap();
    assert_eq!(read_content(&reader), expected[..150]);
    let metadata = reader.metadata().unwrap();
    assert_eq!((metadata.len(), metadata.blksize()), (150, MIB as u64));
    assert!(metadata.blocks() > 0);
    File::create(directory.get_path(0, "file")).unwrap();
    assert_eq!(read_content(&reader), b"");
}

#[test]
fn names_follow_remote_changes() {
    let directory = SharedDirectory::create();
    let get_path = |mount_index, name| directory.get_path(mount_index, name);
    assert!(!get_path(1, "old").exists());
    fs::write(get_path(0, "old"), "first").unwrap();
    let first = open_file(&get_path(1, "old"));
    fs::write(get_path(0, "new"), "second").unwrap();
    fs::rename(get_path(0, "new"), get_path(0, "old")).unwrap();
    assert_eq!(fs::read(get_path(1, "old")).unwrap(), b"second");
    first.write_all_at(b"F", 0).unwrap();
    assert_eq!(read_content(&first), b"First");
    assert_eq!(first.metadata().unwrap().nlink(), 0);
    fs::remove_file(get_path(0, "old")).unwrap();
    assert!(!get_path(1, "old").exists());
}

#[test]
fn open_never_fails_while_another_mount_replaces_the_file() {
    let directory = SharedDirectory::create();
    let replace_file = || {
        fs::write(directory.get_path(0, "new"), "content").unwrap();
        fs::rename(directory.get_path(0, "new"), directory.get_path(0, "current")).unwrap();
    };
    replace_file();
    thread::scope(|scope| {
        let replacer = scope.spawn(|| (0..40).for_each(|_| replace_file()));
        while !replacer.is_finished() {
            assert_eq!(fs::read(directory.get_path(1, "current")).unwrap(), b"content");
        }
    });
}

#[test]
fn concurrent_creators_open_the_same_file() {
    let directory = SharedDirectory::create();
    let barrier = Barrier::new(8);
    for round in 0..5 {
        let name = round.to_string();
        run_in_parallel(8, |rank| {
            barrier.wait();
            open_file(&directory.get_path(rank % 2, &name)).write_all_at(&[rank as u8], rank as u64).unwrap();
        });
        assert_eq!(fs::read(directory.get_path(0, &name)).unwrap(), [0, 1, 2, 3, 4, 5, 6, 7]);
    }
}

#[test]
fn appends_from_two_mounts_are_atomic() {
    const RECORD_SIZE: usize = 47_008;
    let directory = SharedDirectory::create();
    run_in_parallel(4, |rank| {
        let mut file = open_for_appending(&directory.get_path(rank % 2, "log"));
        for index in 0..30 {
            assert_eq!(file.write(&[(rank * 30 + index) as u8; RECORD_SIZE]).unwrap(), RECORD_SIZE);
        }
    });
    let content = fs::read(directory.get_path(0, "log")).unwrap();
    assert_eq!(content.len(), 120 * RECORD_SIZE);
    let mut numbers: Vec<_> = content.chunks(RECORD_SIZE).map(|record| record[0]).collect();
    assert!(content.chunks(RECORD_SIZE).all(|record| record.iter().all(|byte| *byte == record[0])));
    // A stable sort by rank leaves each rank's records in the order of the file.
    numbers.sort_by_key(|number| number / 30);
    assert_eq!(numbers, Vec::from_iter(0..120));
}

#[test]
fn cached_size_and_pages_follow_local_and_remote_changes() {
    let directory = SharedDirectory::create();
    let [writer, reader] = directory.open_on_both_mounts("file");
    let assert_cached_content = |file: &File, expected: &[u8]| {
        assert_eq!(read_asynchronously(file, 0..100), expected);
        assert_eq!(read_with_sendfile(file, 0, 100), expected);
    };
    writer.write_all_at(b"one", 0).unwrap();
    assert_cached_content(&open_file(&directory.get_path(1, "file")), b"one");
    writer.write_all_at(b"two", 0).unwrap();
    assert_cached_content(&reader, b"two");
    let mut appender = open_for_appending(&directory.get_path(1, "file"));
    writer.write_all_at(b" three", 3).unwrap();
    appender.write_all(b" four").unwrap();
    assert_cached_content(&reader, b"two three four");
}

#[test]
fn lock_publishes_and_refreshes_mapped_pages() {
    let directory = SharedDirectory::create();
    let files = directory.open_on_both_mounts("file");
    files[0].write_all_at(&[0; 10], 0).unwrap();
    files[1].metadata().unwrap();
    let mappings = files.each_ref().map(|file| Mapping::new(file, 8192));
    for turn in 0..6 {
        let (file, mapping) = (&files[turn % 2], &mappings[turn % 2]);
        control_lock(file, libc::F_SETLKW, libc::F_WRLCK, 0..1).unwrap();
        assert_eq!(mapping.load_byte(0), turn as u8);
        mapping.store_byte(0, turn as u8 + 1);
        control_lock(file, libc::F_SETLK, libc::F_UNLCK, 0..1).unwrap();
    }
    files[0].write_all_at(b"end", 5000).unwrap();
    control_lock(&files[1], libc::F_SETLKW, libc::F_RDLCK, 0..1).unwrap();
    assert_eq!(read_asynchronously(&files[1], 5000..6000), b"end");
    assert_eq!(mappings[1].load_byte(5002), b'd');
}

#[test]
fn write_back_of_a_mapping_does_not_undo_a_remote_truncate() {
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    local.write_all_at(&[1; 4000], 0).unwrap();
    let mapping = Mapping::new(&local, 4000);
    mapping.store_byte(0, 2);
    remote.set_len(3).unwrap();
    mapping.sync_pages();
    assert_eq!(read_content(&remote), [2, 1, 1]);
}

#[test]
fn asynchronous_write_from_a_bad_buffer_does_not_truncate_remote_data() {
    let directory = SharedDirectory::create();
    let writes: [fn(&File) -> std::io::Result<usize>; 3] = [
        |file| write_asynchronously(file, 0, None),
        |file| write_bad_buffer_with_ring(file, 0, false),
        |file| write_bad_buffer_with_ring(file, 0, true),
    ];
    // Each of these makes the kernel probe the file's capabilities, as `ftruncate` does.
    let preparations: [fn(&File); 4] = [
        |_| {},
        |file| file.set_len(1).unwrap(),
        |file| std::os::unix::fs::fchown(file, Some(rustix::fs::fstat(file).unwrap().st_uid), None).unwrap(),
        |file| rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, 1).unwrap(),
    ];
    for (index, (prepare, write)) in
        preparations.into_iter().flat_map(|prepare| writes.map(|write| (prepare, write))).enumerate()
    {
        let [local, remote] = directory.open_on_both_mounts(&index.to_string());
        prepare(&local);
        remote.write_all_at(b"remote data", 0).unwrap();
        assert_eq!(get_errno(write(&local)), libc::EFAULT);
        assert_eq!(read_content(&remote), b"remote data", "case {index}");
    }
}

#[test]
fn ftruncate_to_the_stale_cached_size_takes_effect() {
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    remote.write_all_at(b"remote data", 0).unwrap();
    local.set_len(0).unwrap();
    assert_eq!(read_content(&remote), b"");
    rustix::fs::fallocate(&local, rustix::fs::FallocateFlags::empty(), 0, 6).unwrap();
    remote.write_all_at(b"remote data", 0).unwrap();
    local.set_len(6).unwrap();
    assert_eq!(read_content(&remote), b"remote");
}

#[test]
fn cached_size_and_pages_follow_remote_writes_without_any_call() {
    let directory = SharedDirectory::create();
    let [writer, mapped] = directory.open_on_both_mounts("mapped");
    writer.write_all_at(b"old", 0).unwrap();
    let mapping = Mapping::new(&mapped, 8192);
    assert_eq!(mapping.load_byte(0), b'o');
    writer.write_all_at(b"new", 0).unwrap();
    assert_eq!(mapping.load_byte(0), b'n');
    writer.write_all_at(b" end", 3).unwrap();
    assert_eq!(read_with_sendfile(&mapped, 0, 100), b"new end");
    writer.write_all_at(b"page", 4096).unwrap();
    assert_eq!(mapping.load_byte(4096), b'p');
    writer.set_len(1).unwrap();
    assert_eq!((mapping.load_byte(1), read_with_sendfile(&mapped, 0, 100)), (0, b"n".to_vec()));
}

#[test]
fn store_through_a_mapping_keeps_remote_writes_to_the_same_page() {
    let directory = SharedDirectory::create();
    let files = directory.open_on_both_mounts("file");
    files[0].set_len(300).unwrap();
    let mappings = files.each_ref().map(|file| Mapping::new(file, 300));
    // Each mount stores to every third byte, and writes fill the rest.
    run_in_parallel(3, |rank| {
        for offset in (rank..300).step_by(3) {
            match mappings.get(rank) {
                Some(mapping) => mapping.store_byte(offset, rank as u8 + 1),
                None => files[offset % 2].write_all_at(&[3], offset as u64).unwrap(),
            }
            if offset % 10 == 0 {
                mappings[rank % 2].sync_pages();
            }
        }
    });
    mappings.iter().for_each(Mapping::sync_pages);
    let expected = [1, 2, 3].repeat(100);
    assert_eq!(read_content(&files[0]), expected);
    for mapping in &mappings {
        assert_eq!(Vec::from_iter((0..300).map(|offset| mapping.load_byte(offset))), expected);
    }
}

/// The kernel cannot lower its size while its own truncate waits for a third mount.
#[test]
fn sendfile_ends_at_a_remote_truncate_while_a_local_one_waits() {
    const SIZE: usize = 40_000;
    let cluster = start_cluster(3);
    let files = [0, 1, 2].map(|mount_index| cluster.open_file(mount_index, "file"));
    let truncated_file = cluster.open_file(0, "file");
    let _reader = File::open(cluster.get_path(0, "file")).unwrap();
    for round in 0..40 {
        files[1].write_all_at(&[1; SIZE], 0).unwrap();
        let is_paused = round == 0;
        let paused_mount = stripefs_local::NodeName::for_mount(2);
        if is_paused {
            cluster.pause_node(paused_mount).unwrap();
        }
        thread::scope(|scope| {
            scope.spawn(|| truncated_file.set_len(16).unwrap());
            let remote_truncate = scope.spawn(|| files[1].set_len(16).unwrap());
            loop {
                let is_truncated = remote_truncate.is_finished();
                let content = read_with_sendfile(&files[0], 0, SIZE);
                if is_truncated {
                    break assert_eq!(content, [1; 16], "round {round}");
                }
            }
        });
        if is_paused {
            cluster.resume_node(paused_mount).unwrap();
        }
    }
}

#[test]
fn unwritten_store_does_not_replace_a_later_remote_write() {
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    local.write_all_at(b"....", 0).unwrap();
    let mapping = Mapping::new(&local, 4);
    (0..2).for_each(|offset| mapping.store_byte(offset, b's'));
    remote.write_all_at(b"ww", 1).unwrap();
    mapping.sync_pages();
    assert_eq!(read_content(&remote), b"sww.");
}

#[test]
fn mapping_stays_exact_and_current_across_a_killed_worker() {
    let cluster = start_cluster(2);
    let [local, remote] = [0, 1].map(|mount_index| open_file(&cluster.get_path(mount_index, "file")));
    local.write_all_at(b"....", 0).unwrap();
    let mapping = Mapping::new(&local, 4);
    mapping.store_byte(0, b's');
    cluster.kill_worker(stripefs_local::NodeName::for_mount(0)).unwrap();
    remote.write_all_at(b"www", 2).unwrap();
    assert_eq!((mapping.load_byte(2), get_cached_size(&local)), (b'w', 5));
    mapping.sync_pages();
    assert_eq!(read_content(&remote), b"s.www");
}

#[test]
fn seek_to_the_end_is_current_beside_concurrent_stats() {
    let directory = SharedDirectory::create();
    let [writer, reader] = directory.open_on_both_mounts("file");
    thread::scope(|scope| {
        let seek_after_changes = || {
            for round in 1..=300 {
                let size = if round % 10 == 0 { 1 } else { round };
                if size == 1 { writer.set_len(1) } else { writer.write_all_at(b"x", size - 1) }.unwrap();
                assert_eq!((&reader).seek(SeekFrom::End(0)).unwrap(), size);
            }
        };
        let seeker = scope.spawn(seek_after_changes);
        run_in_parallel(4, |_| {
            while !seeker.is_finished() {
                reader.metadata().unwrap();
            }
        });
    });
}

#[test]
fn refresh_never_overwrites_a_store_through_a_mapping() {
    let directory = SharedDirectory::create();
    let file = open_file(&directory.get_path(0, "file"));
    let mapping = Mapping::new(&file, 4096);
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for size in 1..=200 {
                file.set_len(size as u64).unwrap();
                mapping.store_byte(size - 1, 1);
            }
        });
        // Each lock refreshes the cache.
        run_in_parallel(4, |_| {
            while !writer.is_finished() {
                control_lock(&file, libc::F_SETLK, libc::F_RDLCK, 0..1).unwrap();
            }
        });
    });
    mapping.sync_pages();
    assert_eq!(read_content(&file), [1; 200]);
}

#[test]
fn first_lock_refreshes_the_cached_size() {
    let directory = SharedDirectory::create();
    let [writer, reader] = directory.open_on_both_mounts("file");
    writer.write_all_at(b"data", 0).unwrap();
    control_lock(&reader, libc::F_SETLKW, libc::F_WRLCK, 0..1).unwrap();
    assert_eq!(read_with_sendfile(&reader, 0, 100), b"data");
}

#[test]
fn copy_continues_past_the_cached_size() {
    let directory = SharedDirectory::create();
    fs::write(directory.get_path(0, "file"), "old").unwrap();
    let [writer, source] = directory.open_on_both_mounts("file");
    let destination = open_file(&directory.get_path(1, "copy"));
    writer.write_all_at(b"new and longer", 0).unwrap();
    while rustix::fs::copy_file_range(&source, None, &destination, None, 100).unwrap() > 0 {}
    assert_eq!(read_content(&destination), b"new and longer");
}

#[test]
fn open_refreshes_the_cached_size_beside_local_writes() {
    let directory = SharedDirectory::create();
    let [remote, local] = directory.open_on_both_mounts("file");
    local.write_all_at(b"x", 0).unwrap();
    let (path, copy_path) = (directory.get_path(1, "file"), directory.get_path(1, "copy"));
    thread::scope(|scope| {
        let copy_after_changes = || {
            for size in 2..30 {
                remote.write_all_at(b"x", size as u64 - 1).unwrap();
                if size % 2 == 0 {
                    assert!(Command::new("cp").args([&path, &copy_path]).status().unwrap().success());
                    assert_eq!(fs::read(&copy_path).unwrap(), vec![b'x'; size]);
                } else {
                    assert_eq!(read_with_sendfile(&File::open(&path).unwrap(), 0, 100), vec![b'x'; size]);
                }
            }
        };
        let copier = scope.spawn(copy_after_changes);
        run_in_parallel(4, |_| {
            while !copier.is_finished() {
                local.write_all_at(b"x", 0).unwrap();
            }
        });
    });
}

#[test]
fn first_fstat_of_a_created_file_sees_a_remote_write() {
    let directory = SharedDirectory::create();
    let [creator, writer] = directory.open_on_both_mounts("file");
    writer.write_all_at(b"data", 0).unwrap();
    assert_eq!(creator.metadata().unwrap().len(), 4);
}
