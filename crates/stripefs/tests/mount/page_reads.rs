//! Reads of a file's last page, which wait for the kernel's size while other calls wait for that page.

use std::fs::{File, Permissions};
use std::io::{IoSlice, Write};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::thread;
use std::time::Duration;

use rustix::io::{ReadWriteFlags, pwritev2};
use stripefs_protocol::timing::PAGE_LEASE_DURATION;

use crate::fixture::CommandRunner;
use crate::mappings::run_beside;
use crate::support::*;
use crate::system_calls::*;

const PAGE_SIZE: usize = 4096;
/// No call changes the bytes before this offset, which is within the second page.
const MIN_SIZE: usize = PAGE_SIZE + 1000;

fn create_file(path: &std::path::Path) -> File {
    let file = open_file(path);
    file.write_all_at(&generate_data(1, MIN_SIZE), 0).unwrap();
    file
}

fn assert_mapped_content(mapping: &Mapping) {
    let content = mapping.try_read(PAGE_SIZE..MIN_SIZE).expect("a page fault inside the file has failed");
    assert!(content == generate_data(1, MIN_SIZE)[PAGE_SIZE..]);
}

/// After its reply, a truncate waits for the pages that are being read, and the kernel accepts no lower size meanwhile.
#[test]
fn page_read_succeeds_after_an_outage_beside_a_truncate() {
    const FILE_COUNT: usize = 24;
    let cluster = start_cluster(1);
    let files =
        Vec::from_iter((0..FILE_COUNT).map(|index| create_file(&cluster.get_path(0, index.to_string()))));
    thread::scope(|scope| {
        let outage = scope.spawn(|| {
            thread::sleep(Duration::from_millis(500));
            let _pause = pause_storage_servers(&cluster);
            thread::sleep(PAGE_LEASE_DURATION);
        });
        run_in_parallel(2 * FILE_COUNT, |rank| {
            let file = &files[rank / 2];
            let mapping = Mapping::new(file, MIN_SIZE);
            mapping.disable_read_ahead();
            for round in (0..).take_while(|_| !outage.is_finished()) {
                match rank % 4 {
                    0 | 2 => file.set_len((MIN_SIZE + round % 2) as u64).unwrap(),
                    1 => assert_mapped_content(&mapping),
                    _ => {
                        let length = read_with_sendfile(file, 0, 2 * PAGE_SIZE).len();
                        assert!(
                            (MIN_SIZE..=MIN_SIZE + 1).contains(&length),
                            "sendfile copied {length} bytes"
                        );
                    }
                }
                thread::sleep(Duration::from_micros(200));
            }
        });
    });
}

/// The read makes the mount restore the true size, and the reply to a running append inflates it again.
#[test]
fn page_read_succeeds_beside_appends_at_an_inflated_size() {
    let directory = SharedDirectory::create();
    run_in_parallel(4, |rank| {
        for round in 0..30 {
            let name = format!("{rank}-{round}");
            let remote = create_file(&directory.get_path(1, &name));
            // The opens of two threads inflate the size.
            let open_locally = || open_file(&directory.get_path(0, &name));
            let files =
                [open_locally(), thread::scope(|scope| scope.spawn(open_locally).join().unwrap()), remote];
            let mapping = Mapping::new(&files[0], MIN_SIZE);
            mapping.disable_read_ahead();
            run_in_parallel(files.len() + 1, |index| {
                for _ in 0..3 {
                    thread::sleep(Duration::from_micros((index as u64 + 1) * round * 37 % 1000));
                    match files.get(index) {
                        Some(file) => assert_eq!(
                            pwritev2(file, &[IoSlice::new(b"tail")], 0, ReadWriteFlags::APPEND),
                            Ok(4)
                        ),
                        None => assert_mapped_content(&mapping),
                    }
                }
            });
            assert_eq!(read_with_sendfile(&files[0], MIN_SIZE as u64, PAGE_SIZE), b"tail".repeat(9));
        }
    });
}

/// `O_CREAT` locks the root directory during its lookup, and the mount's first call on itself needs that lock.
#[test]
fn opens_in_the_root_directory_end_while_the_size_is_first_inflated() {
    const FILE_COUNT: usize = 12;
    let cluster = start_cluster(2);
    let get_path =
        |mount_index, index: usize| cluster.get_path(mount_index, (index % FILE_COUNT).to_string());
    let _remote_files = Vec::from_iter((0..FILE_COUNT).map(|index| create_file(&get_path(1, index))));
    // The opens queue at the directory's lock until the servers resume.
    let pause = pause_storage_servers(&cluster);
    let paths = (0..5 * FILE_COUNT).map(|index| get_path(0, index / 5));
    let open_and_read = |path: std::path::PathBuf| {
        let file = open_file(&path);
        assert_mapped_content(&Mapping::new(&file, MIN_SIZE));
        file
    };
    let openers = Vec::from_iter(paths.map(|path| thread::spawn(move || open_and_read(path))));
    drop(pause);
    wait_until("all opens have returned", || openers.iter().all(|opener| opener.is_finished()));
    openers.into_iter().for_each(|opener| drop(opener.join().unwrap()));
}

fn release_file(cluster: &TestCluster) {
    for command in ["archive", "release"] {
        cluster.run_command(&format!("{command} stripefs:/file"));
    }
}

#[test]
fn attribute_changes_do_not_restore_a_file_with_an_open_page_reader() {
    let cluster = start_cluster(2);
    let path = cluster.get_path(0, "file");
    drop(create_file(&path));
    let reader = File::open(cluster.get_path(1, "file")).unwrap();
    read_with_sendfile(&reader, 0, 1);
    release_file(&cluster);
    std::fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    assert_eq!(reader.metadata().unwrap().permissions().mode() & 0o777, 0o640);
    open_file(&path).set_len(100).unwrap();
    assert_eq!(reader.metadata().unwrap().len(), 100);
    assert_eq!(cluster.query_json("archive-state stripefs:/file")["residency"], "released");
}

#[test]
fn stat_returns_while_a_page_read_waits_for_the_tier() {
    check_stat_beside_blocked_page_read(4);
}

#[test]
fn stat_after_a_truncate_returns_while_a_page_read_waits_for_the_tier() {
    check_stat_beside_blocked_page_read(2);
}

/// Another mount changes the mode of a file of 4 bytes, or else truncates it to `size`.
fn check_stat_beside_blocked_page_read(size: usize) {
    let cluster = start_cluster(2);
    let [remote_path, path] = [0, 1].map(|mount_index| cluster.get_path(mount_index, "file"));
    std::fs::write(&remote_path, b"data").unwrap();
    release_file(&cluster);
    let hidden_directory = cluster.get_tier_directory().with_extension("hidden");
    std::fs::rename(cluster.get_tier_directory(), &hidden_directory).unwrap();
    let file = File::open(&path).unwrap();
    let reader = thread::spawn(move || read_with_sendfile(&file, 0, 4));
    wait_until("the page read has started the restore", || {
        cluster.query_json("archive-state stripefs:/file")["residency"] != "released"
    });
    match size {
        4 => std::fs::set_permissions(&remote_path, Permissions::from_mode(0o640)).unwrap(),
        _ => File::options().write(true).open(&remote_path).unwrap().set_len(size as u64).unwrap(),
    }
    let get_status =
        |path| std::fs::metadata(path).map(|status| (status.permissions(), status.len())).unwrap();
    let (expected, stat) = (get_status(remote_path), thread::spawn(move || get_status(path)));
    wait_until("stat has returned", || stat.is_finished());
    std::fs::rename(hidden_directory, cluster.get_tier_directory()).unwrap();
    assert_eq!((stat.join().unwrap(), reader.join().unwrap()), (expected, b"data"[..size].to_vec()));
}

/// Returns what `sendfile` copies up to the end of the file, or `None` after `EINTR`, with which the mount refuses to end a file early.
fn try_sendfile(file: &File) -> Option<Vec<u8>> {
    let (copy, mut offset) = (tempfile::tempfile().unwrap(), 0);
    loop {
        match rustix::fs::sendfile(&copy, file, Some(&mut offset), MIB) {
            Err(rustix::io::Errno::INTR) => return None,
            Ok(0) => return Some(read_content(&copy)),
            result => _ = result.unwrap(),
        }
    }
}

/// Like [`try_sendfile`] for a file that no call changes any more, so that `EINTR` must end.
fn wait_for_sendfile(file: &File) -> Vec<u8> {
    let mut copy = None;
    wait_until("sendfile succeeds", || {
        copy = try_sendfile(file);
        copy.is_some()
    });
    copy.unwrap()
}

/// The reply to the extension raises the kernel's size, also if the truncate was recalled before it.
#[test]
fn sendfile_returns_no_zeros_after_a_truncate_has_overtaken_an_extension() {
    const SIZE: u64 = MIN_SIZE as u64 + 2000;
    let extensions: [fn(&File); 2] = [
        |file| rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, SIZE).unwrap(),
        |file| file.write_all_at(&[1], SIZE - 1).unwrap(),
    ];
    let directory = SharedDirectory::create();
    run_in_parallel(8, |rank| {
        for round in 0..40 {
            let name = format!("{rank}-{round}");
            let remote = create_file(&directory.get_path(1, &name));
            let file = open_file(&directory.get_path(0, &name));
            // An appender keeps the size from being inflated.
            let _appender = open_for_appending(&directory.get_path(0, &name));
            let copy = thread::scope(|scope| {
                let extension = scope.spawn(|| extensions[rank % 2](&file));
                let truncate = scope.spawn(|| {
                    thread::sleep(Duration::from_micros(round * 250));
                    remote.set_len(MIN_SIZE as u64 - 100).unwrap()
                });
                // This caches the last page.
                while rank / 2 % 2 == 0 && !extension.is_finished() {
                    try_sendfile(&file);
                }
                (extension.join().unwrap(), truncate.join().unwrap(), wait_for_sendfile(&file)).2
            });
            let length = remote.metadata().unwrap().len() as usize;
            assert_eq!(copy.len(), length, "file {name}");
        }
    });
}

#[test]
fn sendfile_returns_no_zeros_during_a_remote_truncate() {
    let directory = SharedDirectory::create();
    let remote = create_file(&directory.get_path(1, "file"));
    let file = open_with_flags(&directory.get_path(0, "file"), libc::O_RDONLY);
    let appender = open_for_appending(&directory.get_path(0, "file"));
    for round in 0..50 {
        (&appender).write_all(&[1; 2 * PAGE_SIZE]).unwrap();
        // The kernel zeroes a page that is in the pipe already, as on a local file system. So no page is cut.
        run_beside(
            || {
                assert_eq!(
                    try_sendfile(&file).unwrap_or_default().iter().position(|byte| *byte == 0),
                    None,
                    "round {round}"
                )
            },
            || remote.set_len(PAGE_SIZE as u64).unwrap(),
        );
        assert!(wait_for_sendfile(&file) == read_content(&remote), "round {round}");
    }
}
