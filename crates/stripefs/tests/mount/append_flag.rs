//! `RWF_APPEND` writes go to the true end of a file, although their requests lack the flag.

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::unix::fs::FileExt;

use rustix::io::{ReadWriteFlags, pwritev2};

use crate::support::*;
use crate::system_calls::*;

type Append = fn(&File, &[u8]) -> io::Result<usize>;

const APPEND_CALLS: [(&str, Append); 3] = [
    ("pwritev2", |file, data| Ok(pwritev2(file, &[IoSlice::new(data)], 0, ReadWriteFlags::APPEND)?)),
    ("io_submit", append_asynchronously),
    ("io_uring", |file, data| write_with_ring(file, 0, data, libc::RWF_APPEND)),
];

#[test]
fn append_flag_keeps_the_data_of_another_mount() {
    let directory = SharedDirectory::create();
    for (name, append) in APPEND_CALLS {
        let [local, remote] = directory.open_on_both_mounts(name);
        let mut expected = Vec::new();
        // The kernel splits the long record into several requests.
        for (seed, length) in [10, 3 * MIB, 10, 10].into_iter().enumerate() {
            let (remote_data, record) = (generate_data(seed, 100), generate_data(seed + 7, length));
            remote.write_all_at(&remote_data, expected.len() as u64).unwrap();
            assert_eq!(append(&local, &record).unwrap(), length, "{name}");
            expected.extend([remote_data, record].concat());
            assert!(read_content(&remote) == expected, "{name}: content differs after record {seed}");
            if seed == 2 {
                local.metadata().unwrap();
            }
        }
    }
}

#[test]
fn long_append_survives_a_reader_that_opens_the_file_meanwhile() {
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    remote.write_all_at(b"remote", 0).unwrap();
    let record = generate_data(0, 32 * MIB);
    std::thread::scope(|scope| {
        let appender = scope.spawn(|| APPEND_CALLS[0].1(&local, &record).unwrap());
        while remote.metadata().unwrap().len() == 6 && !appender.is_finished() {}
        let _reader = File::open(directory.get_path(0, "file")).unwrap();
        assert_eq!(appender.join().unwrap(), record.len());
    });
    assert!(read_content(&remote) == [b"remote", &record[..]].concat());
}

#[test]
fn concurrent_writes_with_the_append_flag_lose_no_record() {
    let directory = SharedDirectory::create();
    for (name, append) in APPEND_CALLS {
        let files = directory.open_on_both_mounts(name);
        let barrier = std::sync::Barrier::new(4);
        run_in_parallel(4, |rank| {
            barrier.wait();
            (0..20).for_each(|index| {
                assert_eq!(append(&files[rank % 2], &[(rank * 20 + index) as u8]).unwrap(), 1)
            });
        });
        let mut content = read_content(&files[0]);
        content.sort();
        assert_eq!(content, Vec::from_iter(0..80), "{name}");
    }
}

#[test]
fn long_asynchronous_append_keeps_its_order() {
    let directory = SharedDirectory::create();
    let path = directory.get_path(0, "file");
    let (file, mut expected) = (open_for_appending(&path), Vec::new());
    for seed in 0..10 {
        let record = generate_data(seed, 4 * MIB + 10);
        assert_eq!(write_asynchronously(&file, 0, Some(&record)).unwrap(), record.len());
        expected.extend(record);
    }
    assert!(std::fs::read(path).unwrap() == expected);
}

#[test]
fn write_at_the_stale_end_stays_at_its_offset() {
    let directory = SharedDirectory::create();
    let writes: [Append; 4] = [
        |file, data| file.write_at(data, 0),
        |file, data| Ok(pwritev2(file, &[IoSlice::new(data)], 0, ReadWriteFlags::DSYNC)?),
        |file, data| write_asynchronously(file, 0, Some(data)),
        |file, data| write_with_ring(file, 0, data, 0),
    ];
    for (index, write) in writes.into_iter().enumerate() {
        for (remote_offset, expected) in [(0, &b"LOCALe"[..]), (6, b"LOCAL\0remote")] {
            let [local, remote] = directory.open_on_both_mounts(&format!("{index}-{remote_offset}"));
            remote.write_all_at(b"remote", remote_offset).unwrap();
            assert_eq!(write(&local, b"LOCAL").unwrap(), 5);
            assert_eq!(read_content(&remote), expected, "call {index}");
        }
    }
}

#[test]
fn no_append_flag_overrides_an_append_descriptor() {
    let directory = SharedDirectory::create();
    let path = directory.get_path(0, "file");
    std::fs::write(&path, "data").unwrap();
    let flags = ReadWriteFlags::from_bits_retain(libc::RWF_NOAPPEND as u32);
    match pwritev2(open_for_appending(&path), &[IoSlice::new(b"D")], 0, flags) {
        // Before Linux 6.9.
        Err(error) => assert_eq!(error, rustix::io::Errno::OPNOTSUPP),
        Ok(_) => {
            assert_eq!(write_with_ring(&open_for_appending(&path), 1, b"A", libc::RWF_NOAPPEND).unwrap(), 1);
            assert_eq!(std::fs::read(directory.get_path(1, "file")).unwrap(), b"DAta");
        }
    }
}

#[test]
fn asynchronous_overwrite_is_not_taken_for_the_append_that_follows_it() {
    use std::os::fd::AsRawFd;

    use io_uring::{IoUring, opcode, types};

    static OVERWRITE: [u8; 512] = [b'B'; 512];
    let directory = SharedDirectory::create();
    let append =
        |file: &File, data| pwritev2(file, &[IoSlice::new(data)], 0, ReadWriteFlags::APPEND).unwrap();
    let mut ring = IoUring::new(1).unwrap();
    for index in 0..30 {
        let (open_flag, write_flag) =
            if index % 3 == 0 { (libc::O_APPEND, libc::RWF_NOAPPEND) } else { (0, 0) };
        let writer = open_file(&directory.get_path(index % 2, &index.to_string()));
        let file = open_with_flags(
            &directory.get_path(0, &index.to_string()),
            libc::O_RDWR | libc::O_DIRECT | open_flag,
        );
        append(&file, &[b'a'; 512]);
        writer.write_all_at(&[b'b'; 512], 512).unwrap();
        let write = opcode::Write::new(types::Fd(file.as_raw_fd()), OVERWRITE.as_ptr(), 512);
        // SAFETY: the buffer is static.
        unsafe { ring.submission().push(&write.offset(512).rw_flags(write_flag).build()) }.unwrap();
        ring.submit().unwrap();
        append(&file, &[b'c'; 512]);
        wait_until("the overwrite completes", || !ring.completion().is_empty());
        // Linux 6.9 has introduced `RWF_NOAPPEND`.
        let is_refused = ring.completion().next().unwrap().result() == -libc::EOPNOTSUPP && write_flag != 0;
        let blocks = Vec::from_iter(read_content(&writer).into_iter().step_by(512));
        assert_eq!(blocks, if is_refused { b"abc" } else { b"aBc" }, "file {index}");
    }
}
