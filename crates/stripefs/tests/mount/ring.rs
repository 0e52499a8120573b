//! `io_uring` requests return each byte once, and advance the file position.

use std::fs::{self, File};
use std::io::{Read, Seek, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use io_uring::{IoUring, opcode, squeue, types};

use crate::support::*;
use crate::system_calls::*;

/// The offset with which an entry uses the file position.
const POSITION: u64 = u64::MAX;

fn open_direct(path: &Path) -> File {
    open_with_flags(path, libc::O_RDWR | libc::O_CREAT | libc::O_DIRECT)
}

#[test]
fn ring_read_past_the_end_returns_each_byte_once() {
    let directory = SharedDirectory::create();
    for (index, size) in [1, 5000, MIB, 2 * MIB + 77].into_iter().enumerate() {
        let (name, content) = (index.to_string(), generate_data(index, size));
        fs::write(directory.get_path(0, &name), &content).unwrap();
        let path = directory.get_path(1, &name);
        for open in [open_file, open_direct, |path: &Path| File::open(path).unwrap()] {
            let file = open(&path);
            for excess in [1, size, 3 * MIB] {
                let data = read_with_ring(&file, 0..(size + excess) as u64);
                assert!(data == content, "{} of {size} bytes with {excess} more requested", data.len());
            }
            // A plain read with the offset and length of a continuation.
            assert_eq!(file.read_at(&mut vec![0; 2 * size], 0).unwrap(), size);
            assert_eq!(file.read_at(&mut vec![0; size], 0).unwrap(), size);
        }
    }
}

#[test]
fn writes_at_the_position_follow_each_other() {
    let directory = SharedDirectory::create();
    for (name, open) in [("plain", open_file as fn(&Path) -> File), ("direct", open_direct)] {
        let (mut file, mut expected) = (open(&directory.get_path(0, name)), Vec::new());
        for (seed, length) in [10, 5000, 10, 10, MIB / 2, 1, 77].into_iter().cycle().take(40).enumerate() {
            let data = generate_data(seed, length);
            match seed % 5 {
                4 => file.write_all(&data).unwrap(),
                _ => assert_eq!(write_with_ring(&file, POSITION, &data, 0).unwrap(), length),
            }
            expected.extend(data);
            if seed % 7 == 0 {
                assert_eq!(file.stream_position().unwrap(), expected.len() as u64, "{name}");
            }
        }
        file.rewind().unwrap();
        for data in [b"one", b"two"] {
            assert_eq!(write_with_ring(&file, POSITION, data, 0).unwrap(), 3);
        }
        expected[..6].copy_from_slice(b"onetwo");
        assert!(fs::read(directory.get_path(1, name)).unwrap() == expected, "{name}");
    }
}

#[test]
fn reads_at_the_position_follow_each_other() {
    let directory = SharedDirectory::create();
    let content = generate_data(0, 5 * MIB);
    fs::write(directory.get_path(0, "file"), &content).unwrap();
    let mut file = File::open(directory.get_path(1, "file")).unwrap();
    for _ in 0..2 {
        let mut copy = Vec::new();
        for length in [10, 10, 3 * MIB, 5000] {
            copy.extend(try_read_with_ring(&file, POSITION, length).unwrap());
            assert_eq!(read_with_ring(&file, 0..10), content[..10]);
        }
        file.read_to_end(&mut copy).unwrap();
        assert!(copy == content);
        assert_eq!(try_read_with_ring(&file, POSITION, 10).unwrap(), b"");
        file.rewind().unwrap();
    }
}

#[test]
fn write_at_the_position_that_the_kernel_splits_is_whole_or_refused() {
    let directory = SharedDirectory::create();
    let mut file = open_file(&directory.get_path(0, "file"));
    let data = generate_data(0, 9 * MIB);
    let expected = match write_with_ring(&file, POSITION, &data, 0) {
        // Linux 6.1 and 6.12 advance the position themselves.
        Ok(length) if length == data.len() => data,
        result => {
            assert_eq!(get_errno(result), libc::EOPNOTSUPP);
            Vec::new()
        }
    };
    assert_eq!(file.stream_position().unwrap(), expected.len() as u64);
    assert!(read_content(&file) == expected);
}

fn build_write(file: &File, offset: u64, data: &'static [u8]) -> opcode::Write {
    opcode::Write::new(types::Fd(file.as_raw_fd()), data.as_ptr(), data.len() as u32).offset(offset)
}

/// Submits `requests` as slots become free, and returns their results in the order of completion.
fn run_batch(ring: &mut IoUring, requests: &[squeue::Entry]) -> Vec<i32> {
    for chunk in requests.chunks(ring.params().sq_entries() as usize) {
        // SAFETY: the buffers are static.
        unsafe { ring.submission().push_multiple(chunk) }.unwrap();
        ring.submit().unwrap();
    }
    while ring.completion().len() < requests.len() {
        _ = ring.submit_and_wait(requests.len());
    }
    ring.completion().map(|entry| entry.result()).collect()
}

#[test]
fn completed_entry_moves_no_write_with_an_explicit_offset() {
    let directory = SharedDirectory::create();
    let mut ring = IoUring::new(8).unwrap();
    let overwrites: [fn(&File) -> std::io::Result<usize>; 3] = [
        |file| write_with_ring(file, 0, b"BBBB", 0),
        |file| write_asynchronously(file, 0, Some(b"BBBB")),
        |file| {
            let (reader, mut writer) = std::io::pipe()?;
            writer.write_all(b"BBBB")?;
            // SAFETY: the offset outlives the call.
            Ok(unsafe {
                libc::splice(reader.as_raw_fd(), std::ptr::null_mut(), file.as_raw_fd(), &mut 0, 4, 0)
            } as usize)
        },
    ];
    for (index, overwrite) in overwrites.into_iter().enumerate() {
        let file = open_file(&directory.get_path(0, &index.to_string()));
        // The file has the descriptor number of the previous one, whose entry is still in the ring.
        run_in_ring(&mut ring, build_write(&file, POSITION, b"AAAA").build()).unwrap();
        assert_eq!((overwrite(&file).unwrap(), read_content(&file)), (4, b"BBBB".into()), "case {index}");
    }
}

#[test]
fn batch_of_writes_at_the_position_keeps_its_order() {
    let directory = SharedDirectory::create();
    let (file, mut ring) = (open_file(&directory.get_path(0, "file")), IoUring::new(8).unwrap());
    let requests = [b"one", b"two", b"six"]
        .map(|data| build_write(&file, POSITION, data).build().flags(squeue::Flags::IO_LINK));
    for _ in 0..10 {
        assert_eq!(run_batch(&mut ring, &requests), [3; 3]);
    }
    assert_eq!(read_content(&file), b"onetwosix".repeat(10));
}

#[test]
fn reused_slot_neither_loses_a_write_at_the_position_nor_fails_explicit_offsets() {
    let directory = SharedDirectory::create();
    let mut ring = IoUring::new(4).unwrap();
    for index in 0..10 {
        let mut file = open_file(&directory.get_path(0, &index.to_string()));
        let mut requests = vec![opcode::Nop::new().build(); 8];
        requests[0] = build_write(&file, POSITION, b"header ").build();
        assert_eq!(run_batch(&mut ring, &requests).iter().sum::<i32>(), 7);
        match file.write(b"body") {
            Ok(_) => assert_eq!(read_content(&file), b"header body"),
            result => {
                assert_eq!((get_errno(result), read_content(&file)), (libc::EOPNOTSUPP, b"header ".into()))
            }
        }
    }
    let file = open_file(&directory.get_path(0, "table"));
    let requests = Vec::from_iter((0..8).map(|index| build_write(&file, 4 * index, b"data").build()));
    for _ in 0..20 {
        assert_eq!(run_batch(&mut ring, &requests), [4; 8]);
        assert_eq!(file.read_at(&mut [0; 4], 0).unwrap(), 4);
    }
}

#[test]
fn write_overwrites_no_unreadable_entry_that_resembles_one_with_an_explicit_offset() {
    crate::workers::run_with_mounts(1, "defaults", |cluster| {
        for has_explicit_offsets in [false, true] {
            let path = cluster.get_path(0, has_explicit_offsets.to_string());
            fs::write(&path, "........").unwrap();
            let (mut file, mut ring) =
                (open_with_flags(&path, libc::O_WRONLY | libc::O_DIRECT), IoUring::new(1).unwrap());
            poll_file(&file);
            if has_explicit_offsets {
                run_in_ring(&mut ring, build_write(&file, 7, b".").build()).unwrap();
            }
            // The mount finds the slot reused, and the thread in another call.
            cluster.pause_node(crate::workers::MOUNT).unwrap();
            for request in [build_write(&file, POSITION, b"head").build(), opcode::Nop::new().build()] {
                // SAFETY: the buffer is static.
                unsafe { ring.submission().push(&request) }.unwrap();
                ring.submit().unwrap();
            }
            cluster.resume_node(crate::workers::MOUNT).unwrap();
            wait_until("both requests complete", || ring.completion().len() == 2);
            assert_eq!(ring.completion().map(|entry| entry.result()).sum::<i32>(), 4);
            assert_eq!(get_errno(file.write(b"body")), libc::EOPNOTSUPP);
            assert_eq!(fs::read(&path).unwrap(), b"head....");
        }
    });
}

/// Runs `test` in a child process that has none of the rings of the concurrent tests.
fn run_without_other_rings(test: impl FnOnce()) {
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    let _child = crate::threads::ChildProcess::start(move || {
        let mappings = fs::read_to_string("/proc/self/maps").unwrap();
        for line in mappings.lines().filter(|line| line.ends_with("[io_uring]")) {
            let mut bounds = line.split(['-', ' ']).map(|text| usize::from_str_radix(text, 16).unwrap());
            let (start, end) = (bounds.next().unwrap(), bounds.next().unwrap());
            // SAFETY: the child lacks the threads that use these mappings.
            unsafe { rustix::mm::munmap(start as *mut _, end - start) }.unwrap();
        }
        test();
        writer.write_all(&[0]).unwrap();
    });
    reader.read_exact(&mut [0]).expect("the child has panicked");
}

#[test]
fn idle_ring_neither_fails_a_call_after_linux_aio_nor_hides_a_ring_without_a_descriptor() {
    crate::workers::run_with_mounts(1, "defaults", |cluster| {
        fs::write(cluster.get_path(0, "file"), "old").unwrap();
        let write_twice = || {
            let mut file = open_direct(&cluster.get_path(0, "file"));
            write_asynchronously(&file, 0, Some(b"new")).unwrap();
            assert_eq!(read_asynchronously(&file, 0..3), b"new");
            file.read_exact(&mut [0; 3]).unwrap();
            file.rewind().unwrap();
            file.write_all(b"old").unwrap();
        };
        run_without_other_rings(|| {
            let _idle_ring = IoUring::new(1).unwrap();
            (0..5).for_each(|_| write_twice());
            for _ in 0..5 {
                let (mut file, mut ring) =
                    (open_direct(&cluster.get_path(0, "file")), IoUring::new(2).unwrap());
                let (reader, mut writer) = std::io::pipe().unwrap();
                let wait = opcode::PollAdd::new(types::Fd(reader.as_raw_fd()), libc::POLLIN as u32).build();
                let requests =
                    [wait.flags(squeue::Flags::IO_LINK), build_write(&file, POSITION, b"new").build()];
                // SAFETY: the buffer is static, and the ring is not dropped. Its mappings keep it alive.
                unsafe {
                    ring.submission().push_multiple(&requests).unwrap();
                    ring.submit().unwrap();
                    libc::close(ring.as_raw_fd());
                }
                let mut ring = std::mem::ManuallyDrop::new(ring);
                writer.write_all(&[0]).unwrap();
                wait_until("both requests complete", || ring.completion().len() == 2);
                assert_eq!(get_errno(file.write(b"old")), libc::EOPNOTSUPP);
            }
        });
    });
}

#[test]
fn first_ring_write_between_plain_writes_advances_the_position() {
    let directory = SharedDirectory::create();
    let mut file = open_direct(&directory.get_path(0, "file"));
    file.write_all(b"first").unwrap();
    assert_eq!(write_with_ring(&file, POSITION, b"ring", 0).unwrap(), 4);
    file.write_all(b"end").unwrap();
    assert_eq!(read_content(&file), b"firstringend");
}

#[test]
fn ring_truncate_changes_the_size() {
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    local.write_all_at(&[1; 100], 0).unwrap();
    for size in [10, 1000, 0] {
        let request = opcode::Ftruncate::new(types::Fd(local.as_raw_fd()), size).build();
        run_in_ring(&mut IoUring::new(1).unwrap(), request).unwrap();
        assert_eq!(remote.metadata().unwrap().len(), size);
    }
}

#[test]
fn resent_ring_truncate_changes_the_size() {
    crate::workers::run_with_mounts(1, "defaults", |cluster| {
        let file = cluster.open_file(0, "file");
        file.write_all_at(&[1; 100], 0).unwrap();
        let pause = pause_storage_servers(cluster);
        let truncater = std::thread::spawn(move || {
            let request = opcode::Ftruncate::new(types::Fd(file.as_raw_fd()), 10).build();
            run_in_ring(&mut IoUring::new(1).unwrap(), request).map(|_| file)
        });
        crate::asynchronous_calls::wait_for_running_request(cluster);
        crate::workers::inject_fault(cluster, crate::workers::REPLACE);
        drop(pause);
        assert_eq!(read_content(&truncater.join().unwrap().unwrap()), [1; 10]);
    });
}

#[test]
fn linked_append_overwrites_no_record_of_another_mount_while_its_thread_sleeps() {
    let directory = SharedDirectory::create();
    let (mut file, mut ring) = (open_direct(&directory.get_path(0, "log")), IoUring::new(8).unwrap());
    file.write_all(b"h").unwrap();
    let mut remote = open_for_appending(&directory.get_path(1, "log"));
    let appender = std::thread::spawn(move || (0..100).for_each(|_| remote.write_all(b"b").unwrap()));
    let (mut header, mut append_count) = (0, 0);
    while append_count < 100 && !appender.is_finished() {
        let read = opcode::Read::new(types::Fd(file.as_raw_fd()), &raw mut header, 1).build();
        let requests = [
            read.flags(squeue::Flags::IO_LINK),
            build_write(&file, 0, b"a").rw_flags(libc::RWF_APPEND).build(),
        ];
        // SAFETY: the buffers outlive the requests.
        unsafe { ring.submission().push_multiple(&requests) }.unwrap();
        ring.submit().unwrap();
        while ring.completion().len() < 2 {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        assert_eq!(Vec::from_iter(ring.completion().map(|entry| entry.result())), [1, 1]);
        append_count += 1;
    }
    appender.join().unwrap();
    assert_eq!(read_content(&file).len(), 101 + append_count);
}

#[test]
fn append_is_not_taken_for_a_vectored_write_at_a_lower_offset() {
    let directory = SharedDirectory::create();
    for entry_count in [1, 8] {
        let paths = [0, 1].map(|mount_index| directory.get_path(mount_index, &entry_count.to_string()));
        let (mut file, mut ring) = (open_file(&paths[0]), IoUring::new(entry_count).unwrap());
        file.write_all(b"h").unwrap();
        let mut remote = open_for_appending(&paths[1]);
        let appender = std::thread::spawn(move || (0..100).for_each(|_| remote.write_all(b"b").unwrap()));
        let header = [std::io::IoSlice::new(b"h")];
        let requests = [
            build_write(&file, 0, b"a").rw_flags(libc::RWF_APPEND).build(),
            opcode::Writev::new(types::Fd(file.as_raw_fd()), header.as_ptr().cast(), 1).build(),
        ];
        while !appender.is_finished() {
            let is_expected = |result: &i32| [1, -libc::EAGAIN].contains(result);
            let results = run_batch(&mut ring, &requests);
            assert!(
                results.iter().all(is_expected) && results.contains(&1),
                "{results:?} with {entry_count} entries"
            );
        }
        appender.join().unwrap();
        assert_eq!(read_content(&file).iter().filter(|byte| **byte == b'b').count(), 100);
    }
}

#[test]
fn vectored_write_whose_array_is_reused_is_not_taken_for_a_completed_append() {
    let directory = SharedDirectory::create();
    let data = generate_data(0, 2 * MIB);
    for index in 0..30 {
        let (file, mut ring) =
            (open_file(&directory.get_path(0, &index.to_string())), IoUring::new(8).unwrap());
        run_in_ring(&mut ring, build_write(&file, 0, b"h").rw_flags(libc::RWF_APPEND).build()).unwrap();
        let mut buffer = libc::iovec { iov_base: data.as_ptr().cast_mut().cast(), iov_len: data.len() };
        let write = opcode::Writev::new(types::Fd(file.as_raw_fd()), &raw const buffer, 1).offset(1);
        // SAFETY: the data outlives the request, and the submission copies the array.
        unsafe {
            ring.submission().push(&write.build()).unwrap();
            ring.submit().unwrap();
            (&raw mut buffer.iov_len).write_volatile(0);
        }
        while ring.completion().is_empty() {
            _ = ring.submit_and_wait(1);
        }
        assert!(read_content(&file)[1..] == data, "file {index}");
    }
}

#[test]
fn read_at_the_end_of_the_file_affects_no_later_read() {
    let directory = SharedDirectory::create();
    let (mut file, mut ring) = (open_direct(&directory.get_path(0, "file")), IoUring::new(8).unwrap());
    run_in_ring(&mut ring, build_write(&file, POSITION, b"data").build()).unwrap();
    assert_eq!(file.stream_position().unwrap(), 4);
    let mut read_at = |offset| {
        let mut buffer = [0; 4];
        let read = opcode::Read::new(types::Fd(file.as_raw_fd()), buffer.as_mut_ptr(), 4).offset(offset);
        run_in_ring(&mut ring, read.build()).unwrap()
    };
    assert_eq!(read_at(POSITION), 0);
    assert_eq!(read_with_sendfile(&file, 0, 4), b"data");
    assert_eq!(read_at(0), 4);
}

#[test]
fn vectored_entry_hides_no_request_past_its_buffers() {
    let directory = SharedDirectory::create();
    let (mut file, mut ring) = (open_file(&directory.get_path(0, "file")), IoUring::new(8).unwrap());
    let descriptor = types::Fd(file.as_raw_fd());
    let header = [std::io::IoSlice::new(b"HEAD")];
    let build_header_write =
        |offset| opcode::Writev::new(descriptor, header.as_ptr().cast(), 1).offset(offset).build();
    let mut run_in_order = |first: squeue::Entry, second| {
        assert_eq!(run_batch(&mut ring, &[first.flags(squeue::Flags::IO_LINK), second]), [3, 4]);
    };
    file.write_all(b"head").unwrap();
    run_in_order(build_write(&file, POSITION, b"one").build(), build_header_write(0));
    file.write_all(b"two").unwrap();
    assert_eq!(read_content(&file), b"HEADonetwo");

    run_in_order(build_write(&file, 14, b"end").build(), build_header_write(POSITION));
    assert_eq!((file.stream_position().unwrap(), read_content(&file)), (14, b"HEADonetwoHEADend".into()));

    file.seek(std::io::SeekFrom::Start(4)).unwrap();
    let (mut record, mut header) = ([0; 3], [0; 4]);
    let buffers = [std::io::IoSliceMut::new(&mut header)];
    run_in_order(
        opcode::Read::new(descriptor, record.as_mut_ptr(), 3).offset(POSITION).build(),
        opcode::Readv::new(descriptor, buffers.as_ptr().cast(), 1).build(),
    );
    assert_eq!((&header, &record, file.stream_position().unwrap()), (b"HEAD", b"one", 7));
}
