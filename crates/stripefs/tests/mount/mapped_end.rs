//! A file grows while a program stores to its last page. Since Linux 6.17, a write-back zeroes that page after the
//! kernel's size.

use std::os::unix::fs::FileExt;
use std::thread;

use crate::support::*;
use crate::system_calls::*;

const RECORD_SIZE: usize = 8;
const FILE_SIZE: usize = 4000;

fn extend_beside_stores(writer_index: usize) {
    let directory = SharedDirectory::create();
    let files = directory.open_on_both_mounts("file");
    let expected = generate_data(1, FILE_SIZE);
    files[0].write_all_at(&expected[..RECORD_SIZE], 0).unwrap();
    let assert_cached_content = |min_length: usize| {
        let content = read_with_sendfile(&files[0], 0, FILE_SIZE);
        assert!(content.len() >= min_length, "{} of {min_length} bytes", content.len());
        let wrong_offset = (1..content.len()).find(|offset| content[*offset] != expected[*offset]);
        assert_eq!(wrong_offset, None, "in {} bytes, after a write up to {min_length}", content.len());
    };
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for offset in (RECORD_SIZE..FILE_SIZE).step_by(RECORD_SIZE) {
                files[writer_index].write_all_at(&expected[offset..][..RECORD_SIZE], offset as u64).unwrap();
                assert_cached_content(offset + RECORD_SIZE);
            }
        });
        let mapping = Mapping::new(&files[0], FILE_SIZE);
        // Storing the same byte dirties the page, and makes its write-back immediate.
        while !writer.is_finished() {
            mapping.store_byte(0, expected[0]);
            start_write_back(&files[0]);
            assert_cached_content(0);
        }
    });
    assert!(read_content(&files[1]) == expected, "a write-back has erased bytes");
}

fn start_write_back(file: &std::fs::File) {
    use std::os::fd::AsRawFd;
    // SAFETY: the call has no preconditions.
    assert_eq!(unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) }, 0);
}

#[test]
fn write_back_keeps_the_bytes_of_a_remote_extension() {
    extend_beside_stores(1);
}

#[test]
fn write_back_keeps_the_bytes_of_a_local_extension() {
    extend_beside_stores(0);
}

#[test]
fn chmod_keeps_the_bytes_of_a_remote_extension() {
    let directory = SharedDirectory::create();
    let [local, remote] = directory.open_on_both_mounts("file");
    let expected = generate_data(1, FILE_SIZE / 2);
    local.write_all_at(&expected[..RECORD_SIZE], 0).unwrap();
    let mapping = Mapping::new(&local, RECORD_SIZE);
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for (index, record) in expected.chunks(RECORD_SIZE).enumerate().skip(1) {
                remote.write_all_at(record, (index * RECORD_SIZE) as u64).unwrap();
            }
        });
        run_in_parallel(2, |rank| {
            while !writer.is_finished() {
                match rank {
                    0 => mapping.store_byte(0, mapping.load_byte(0).wrapping_add(1)),
                    _ => rustix::fs::fchmod(&local, 0o644.into()).unwrap(),
                }
                thread::sleep(std::time::Duration::from_millis(1));
            }
        });
    });
    mapping.sync_pages();
    assert!(read_content(&remote)[1..] == expected[1..], "a write-back has erased bytes");
}
