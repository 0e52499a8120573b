//! `io_uring` requests return each byte once, and advance the file position.

use std::fs::{self, File};
use std::io::{Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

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
fn write_at_the_position_that_the_kernel_splits_is_refused() {
    let directory = SharedDirectory::create();
    let mut file = open_file(&directory.get_path(0, "file"));
    let result = write_with_ring(&file, POSITION, &generate_data(0, 9 * MIB), 0);
    assert_eq!(get_errno(result), libc::EOPNOTSUPP);
    assert_eq!((file.stream_position().unwrap(), read_content(&file)), (0, Vec::new()));
}
