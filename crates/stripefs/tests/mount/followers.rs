//! Calls that end at the kernel's size see another mount's growth at once, through a descriptor opened earlier.

use std::fs::{self, File, Permissions};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::thread;

use rustix::fs::OFlags;

use crate::support::*;
use crate::system_calls::*;

/// Extends the file three times, and reads each new byte through `reader` with another call.
fn assert_growth_is_visible(directory: &SharedDirectory, writer: &File, reader: &File) {
    let size = writer.metadata().unwrap().len();
    writer.write_all_at(b"a", size).unwrap();
    assert_eq!(read_asynchronously(reader, size..size + 100), b"a");
    writer.write_all_at(b"b", size + 1).unwrap();
    assert_eq!(read_with_ring(reader, size + 1..size + 100), b"b");
    let copy = open_file(&directory.get_path(1, "copy"));
    writer.write_all_at(b"c", size + 2).unwrap();
    assert_eq!(rustix::fs::copy_file_range(reader, Some(&mut (size + 2)), &copy, None, 100), Ok(1));
    assert_eq!(read_content(&copy), b"c");
}

fn open_direct(path: &Path) -> File {
    File::options().read(true).write(true).create(true).custom_flags(libc::O_DIRECT).open(path).unwrap()
}

#[test]
fn read_only_and_direct_descriptors_see_remote_growth() {
    let directory = SharedDirectory::create();
    let get_path = |mount_index, name| directory.get_path(mount_index, name);
    let pairs = [
        (open_file(&get_path(0, "read-only")), File::open(get_path(1, "read-only")).unwrap()),
        (open_file(&get_path(0, "opened")), open_direct(&get_path(1, "opened"))),
        {
            let creator = open_direct(&get_path(1, "created"));
            (open_file(&get_path(0, "created")), creator)
        },
    ];
    for (writer, reader) in &pairs {
        assert_growth_is_visible(&directory, writer, reader);
        assert_eq!(reader.metadata().unwrap().len(), 3);
        assert_eq!(rustix::io::ioctl_fionread(reader), Ok(3));
        assert_growth_is_visible(&directory, writer, reader);
        assert_eq!((&*reader).seek(SeekFrom::End(0)).unwrap(), 6);
        assert_eq!(read_content(reader), b"abcabc");
        assert_growth_is_visible(&directory, writer, reader);
    }
}

#[test]
fn leased_file_keeps_its_true_size_until_another_mount_writes() {
    let directory = SharedDirectory::create();
    fs::write(directory.get_path(0, "file"), "data").unwrap();
    let mut reader = None;
    wait_until("an open finds a lease", || {
        // The previous handle is closed by now, and small reads ask for the seal.
        let file = File::open(directory.get_path(1, "file")).unwrap();
        (0..8).for_each(|_| assert_eq!(file.read_at(&mut [0], 0).unwrap(), 1));
        reader = Some(file).filter(|file| !is_inflated(file));
        reader.is_some()
    });
    assert_growth_is_visible(&directory, &open_file(&directory.get_path(0, "file")), &reader.unwrap());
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
        wait_until("the size is inflated again", || is_inflated(&reader));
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
fn redirected_output_keeps_its_position_beside_a_reader() {
    let directory = SharedDirectory::create();
    let path = directory.get_path(1, "file");
    // A writer on the other mount prevents leases.
    let _writer = open_file(&directory.get_path(0, "file"));
    let reader = File::open(&path).unwrap();
    let mut output = File::create(&path).unwrap();
    output.write_all(b"first").unwrap();
    append_with_temporary_flag(&output, b"second");
    assert_eq!(output.stream_position().unwrap(), 11);
    drop(output);
    wait_until("the size is inflated again", || is_inflated(&reader));
}

/// The mount finds no descriptor of such a reader, so it could not correct the size for `lseek(SEEK_END)`.
#[test]
fn file_that_is_opened_as_by_overlayfs_keeps_its_true_size() {
    let directory = SharedDirectory::create();
    let _writer = open_file(&directory.get_path(0, "file"));
    let path = directory.get_path(1, "file");
    let reader = File::options().read(true).custom_flags(libc::O_NOATIME).open(path).unwrap();
    reader.metadata().unwrap();
    assert!(!is_inflated(&reader));
}

#[test]
fn only_offsets_from_an_inflated_size_append() {
    let directory = SharedDirectory::create();
    let [_writer, output] = directory.open_on_both_mounts("file");
    let reader = File::open(directory.get_path(1, "file")).unwrap();
    wait_until("the size is inflated", || is_inflated(&reader));
    append_with_temporary_flag(&output, b"first");
    let source = open_file(&directory.get_path(1, "source"));
    source.write_all_at(b"second", 0).unwrap();
    assert_eq!(rustix::fs::copy_file_range(&source, None, &output, None, 100), Ok(6));
    assert_eq!(get_errno(output.write_at(b"x", i64::MAX as u64 - 1)), libc::EFBIG);
    assert_eq!(read_content(&reader), b"firstsecond");
}

#[test]
fn inflation_for_readers_is_invisible_to_concurrent_calls() {
    let directory = SharedDirectory::create();
    let path = directory.get_path(1, "file");
    // A writer on the other mount prevents leases.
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
