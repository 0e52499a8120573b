//! The mount's calls on itself work for any owner, without the mount point and without the root directory's lock.

use std::fs::{self, File, Permissions};
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;

use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::mount::{UnmountFlags, unmount};

use crate::support::*;
use crate::system_calls::*;
use crate::threads::spawn_blocked_thread;
use crate::workers::{KILL, MOUNT, PAUSE, inject_fault, run_with_cluster, run_with_mounts};

/// Opens `path` in two threads, and returns once the kernel's size is inflated.
fn open_inflated_file(path: &Path) -> [File; 2] {
    let first = open_file(path);
    first.write_all_at(&[1; 1000], 0).unwrap();
    let second = std::thread::scope(|scope| scope.spawn(|| open_file(path)).join().unwrap());
    wait_until("the size is inflated", || is_inflated(&first));
    [first, second]
}

fn wait_for_exit(process_id: impl std::fmt::Display) {
    wait_until("the worker exits", || !Path::new(&format!("/proc/{process_id}")).exists());
}

#[test]
fn kernel_follows_the_size_and_the_mode_of_a_file_that_root_does_not_own() {
    run_with_cluster("defaults", |cluster| {
        let [local, remote] = [0, 1].map(|mount_index| cluster.open_file(mount_index, "file"));
        assert_ne!(local.metadata().unwrap().uid(), 0);
        // An appender prevents the inflation of the size.
        let _appender = open_for_appending(&cluster.get_path(0, "file"));
        local.write_all_at(&[1; 1000], 0).unwrap();
        remote.set_len(10).unwrap();
        wait_until("the kernel has the lower size", || get_cached_size(&local) == 10);

        (&local).seek(SeekFrom::End(0)).unwrap();
        for mode in [0o4755, 0o700] {
            remote.set_permissions(Permissions::from_mode(mode)).unwrap();
            local.metadata().unwrap();
            let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
            assert_eq!(
                u32::from(statx(&local, "", flags, StatxFlags::MODE).unwrap().stx_mode) & 0o7777,
                mode
            );
        }

        inject_fault(cluster, PAUSE);
        remote.write_all_at(b"remote", 10).unwrap();
        assert_eq!(read_with_sendfile(&local, 10, 100), b"remote");
        assert!(!fs::read_to_string(cluster.get_log_path(MOUNT)).unwrap().contains("cannot refresh"));
    });
}

#[test]
fn detached_mount_restores_true_sizes_and_ends_with_its_last_user() {
    run_with_mounts(1, "defaults", |cluster| {
        fs::create_dir(cluster.get_path(0, "directory")).unwrap();
        std::env::set_current_dir(cluster.get_path(0, "directory")).unwrap();
        let files = open_inflated_file("earlier".as_ref());
        unmount(cluster.get_mount_point(0), UnmountFlags::DETACH).unwrap();
        assert_eq!((&files[0]).seek(SeekFrom::End(0)).unwrap(), 1000);
        wait_until("the size is inflated again", || is_inflated(&files[0]));
        inject_fault(cluster, KILL);
        assert_eq!((&files[0]).seek(SeekFrom::End(0)).unwrap(), 1000);
        drop(files);

        let files = open_inflated_file("later".as_ref());
        assert_eq!((&files[0]).seek(SeekFrom::End(0)).unwrap(), 1000);
        let worker_id = cluster.get_worker_id(MOUNT).unwrap();
        std::env::set_current_dir("/").unwrap();
        drop(files);
        wait_for_exit(worker_id);
    });
}

#[test]
fn mount_without_open_files_is_not_busy() {
    run_with_mounts(1, "defaults", |cluster| {
        drop(open_inflated_file(&cluster.get_path(0, "file")));
        let worker_id = cluster.get_worker_id(MOUNT).unwrap();
        unmount(cluster.get_mount_point(0), UnmountFlags::empty()).unwrap();
        wait_for_exit(worker_id);
    });
}

#[test]
fn links_into_the_root_directory_return_while_another_mount_changes_the_link_count() {
    run_with_cluster("defaults", |cluster| {
        fs::write(cluster.get_path(0, "file"), "data").unwrap();
        let file = File::open(cluster.get_path(0, "file")).unwrap();
        let threads = [(0, "a"), (0, "b"), (1, "c")].map(|(mount_index, prefix)| {
            let root = cluster.get_mount_point(mount_index);
            std::thread::spawn(move || {
                (0..100).try_for_each(|index| {
                    fs::hard_link(root.join("file"), root.join(format!("{prefix}{index}")))
                })
            })
        });
        wait_until("all links exist", || threads.iter().all(|thread| thread.is_finished()));
        assert_eq!(file.metadata().unwrap().nlink(), 301);
    });
}

#[test]
fn unlink_in_the_root_directory_returns_beside_a_seek_that_needs_a_refresh() {
    run_with_cluster("defaults", |cluster| {
        let path = cluster.get_path(0, "file");
        let remote = cluster.open_file(1, "file");
        remote.write_all_at(&[1; 100], 0).unwrap();
        let mut file = File::open(&path).unwrap();
        remote.set_permissions(Permissions::from_mode(0o600)).unwrap();
        let pause = pause_storage_servers(cluster);
        let seek = spawn_blocked_thread(libc::SYS_lseek, move || file.seek(SeekFrom::End(0)));
        let unlink = spawn_blocked_thread(libc::SYS_unlinkat, move || {
            rustix::fs::unlinkat(rustix::fs::CWD, path, AtFlags::empty())
        });
        drop(pause);
        wait_until("both calls return", || seek.handle.is_finished() && unlink.handle.is_finished());
        assert_eq!(seek.handle.join().unwrap().unwrap(), 100);
        unlink.handle.join().unwrap().unwrap();
    });
}

#[test]
fn replacement_with_many_open_files_starts_few_threads_and_restores_every_size() {
    const FILE_COUNT: usize = 600;
    run_with_mounts(1, "defaults", |cluster| {
        let files = std::sync::Mutex::new(Vec::new());
        run_in_parallel(20, |rank| {
            for index in (rank..FILE_COUNT).step_by(20) {
                let file = cluster.open_file(0, &index.to_string());
                files.lock().unwrap().push(file);
            }
        });
        let files = files.into_inner().unwrap();
        inject_fault(cluster, KILL);
        let threads = format!("/proc/{}/task", cluster.get_worker_id(MOUNT).unwrap());
        for mut file in &files {
            assert_eq!(file.seek(SeekFrom::End(0)).unwrap(), 0);
        }
        // An idle blocking thread exits after 10 s.
        let thread_count = fs::read_dir(threads).unwrap().count();
        assert!(thread_count < FILE_COUNT / 2, "the worker has {thread_count} threads");
    });
}

#[test]
fn worker_of_a_detached_mount_is_replaced_without_resending() {
    crate::workers::run_with_mounts(1, "noresend", |cluster| {
        let (root, file) =
            (std::fs::File::open(cluster.get_mount_point(0)).unwrap(), cluster.open_file(0, "file"));
        rustix::mount::unmount(cluster.get_mount_point(0), rustix::mount::UnmountFlags::DETACH).unwrap();
        cluster.replace_worker(crate::workers::MOUNT).unwrap();
        file.write_all_at(b"data", 0).unwrap();
        drop(file);
        // Only a directory of another process leads to the file system now.
        let _child = crate::threads::ChildProcess::start_blocked(libc::SYS_clock_nanosleep, || {
            std::thread::sleep(std::time::Duration::MAX)
        });
        cluster.replace_worker(crate::workers::MOUNT).unwrap();
        assert!(root.metadata().unwrap().is_dir());
    });
}

#[test]
fn worker_of_a_covered_mount_is_replaced_without_resending() {
    use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};

    let cluster = start_squashing_cluster(1, "noresend");
    mount("none", cluster.get_mount_point(0), "tmpfs", MountFlags::empty(), None).unwrap();
    let result = cluster.replace_worker(crate::workers::MOUNT);
    unmount(cluster.get_mount_point(0), UnmountFlags::DETACH).unwrap();
    result.unwrap();
}
