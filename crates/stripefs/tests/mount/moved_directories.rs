//! Directories that another mount has renamed.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::sync::Mutex;
use std::time::Duration;

use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::reply_trap::{RENAME_OPCODE, RMDIR_OPCODE, kill_worker_before_request};
use crate::support::{SharedDirectory, pause_storage_servers, run_in_parallel, wait_until};
use crate::threads::{WaitReason, get_wait_reason, run_as_user, spawn_blocked_thread};
use crate::workers::{REPLACE, inject_fault, run_with_cluster, run_with_mounts};

#[test]
fn directory_is_renamed_from_the_name_that_another_mount_has_given_it() {
    run_with_cluster("defaults", |cluster| {
        for path in ["queued/job", "running", "done"] {
            fs::create_dir_all(cluster.get_path(0, path)).unwrap();
        }
        let move_job = |mount_index, parents: [&str; 2]| {
            let [old_path, new_path] =
                parents.map(|parent| cluster.get_path(mount_index, parent).join("job"));
            fs::rename(old_path, new_path).unwrap();
        };
        move_job(1, ["queued", "running"]);
        move_job(0, ["running", "done"]);
        inject_fault(cluster, REPLACE);
        move_job(1, ["done", "queued"]);
        move_job(0, ["queued", "done"]);
        assert!(cluster.get_path(1, "done/job").is_dir());
    });
}

#[test]
fn parent_of_the_working_directory_follows_a_rename_on_another_mount() {
    run_with_cluster("defaults", |cluster| {
        for parent in ["old", "new/nested"] {
            fs::create_dir_all(cluster.get_path(1, parent)).unwrap();
            fs::write(cluster.get_path(1, parent).join("name"), parent).unwrap();
        }
        fs::create_dir(cluster.get_path(1, "old/job")).unwrap();
        std::env::set_current_dir(cluster.get_path(0, "old/job")).unwrap();
        assert_eq!(fs::read_to_string("../name").unwrap(), "old");
        fs::rename(cluster.get_path(1, "old/job"), cluster.get_path(1, "new/nested/moved")).unwrap();
        assert_eq!(fs::read_to_string("../name").unwrap(), "new/nested");
        assert!(std::env::current_dir().unwrap().ends_with("new/nested/moved"));
    });
}

#[test]
fn working_directory_follows_a_rename_within_its_parent() {
    run_with_cluster("defaults", |cluster| {
        fs::create_dir(cluster.get_path(1, "first")).unwrap();
        std::env::set_current_dir(cluster.get_path(0, "first")).unwrap();
        for (old_name, new_name, resolves_old_name) in [("first", "second", false), ("second", "third", true)]
        {
            fs::rename(cluster.get_path(1, old_name), cluster.get_path(1, new_name)).unwrap();
            fs::create_dir(cluster.get_path(1, old_name)).unwrap();
            // That lookup makes the kernel unhash the entry of the working directory.
            assert!(!resolves_old_name || cluster.get_path(0, old_name).is_dir());
            assert!(!fs::exists("missing").unwrap());
            assert_eq!(std::env::current_dir().unwrap().file_name().unwrap(), new_name);
        }
    });
}

#[test]
fn directory_opens_while_another_mount_replaces_it() {
    let directory = SharedDirectory::create();
    fs::create_dir(directory.get_path(1, "entry")).unwrap();
    let replace_entry = |rank: usize| {
        for _ in 0..50 {
            let path = directory.get_path(1, &rank.to_string());
            fs::create_dir(&path).unwrap();
            fs::rename(path, directory.get_path(1, "entry")).unwrap();
        }
    };
    std::thread::scope(|scope| {
        let replacer = scope.spawn(|| run_in_parallel(4, replace_entry));
        while !replacer.is_finished() {
            fs::File::open(directory.get_path(0, "entry")).unwrap();
        }
    });
}

#[test]
fn one_of_two_concurrent_renames_of_a_name_succeeds() {
    let directory = SharedDirectory::create();
    for index in 0..200 {
        let names = [format!("job-{index}"), format!("claimed-{index}")];
        let path = directory.get_path(0, &names[0]);
        if index % 2 == 0 { fs::create_dir(path) } else { std::os::unix::fs::symlink("target", path) }
            .unwrap();
        let errors = Mutex::new(Vec::new());
        run_in_parallel(2, |rank| {
            // The delay varies the order of the requests.
            std::thread::sleep(Duration::from_micros(rank as u64 * index * 15));
            let result = fs::rename(directory.get_path(rank, &names[0]), directory.get_path(rank, &names[1]));
            errors.lock().unwrap().extend(result.err().map(|error| error.kind()));
        });
        assert_eq!(errors.into_inner().unwrap(), [ErrorKind::NotFound], "{names:?}");
    }
}

#[test]
fn removal_beside_a_remote_exchange_keeps_the_other_directory_usable() {
    let directory = SharedDirectory::create();
    for index in 0..100 {
        let get_path = |mount_index, name| directory.get_path(mount_index, &format!("{name}-{index}"));
        for name in ["spool", "other", "source"] {
            fs::create_dir(get_path(0, name)).unwrap();
        }
        fs::create_dir(get_path(0, "spool").join("entry")).unwrap();
        let _cached_inode = fs::File::open(get_path(0, "spool")).unwrap();
        run_in_parallel(2, |rank| {
            let path = get_path(rank, "spool");
            if rank == 1 {
                return renameat_with(CWD, path, CWD, get_path(1, "other"), RenameFlags::EXCHANGE).unwrap();
            }
            // The delay varies the order of the requests.
            std::thread::sleep(Duration::from_micros(index * 20));
            let result =
                if index % 2 == 0 { fs::remove_dir(path) } else { fs::rename(get_path(0, "source"), path) };
            let error = result.err().map(|error| error.kind());
            assert!(matches!(error, None | Some(ErrorKind::DirectoryNotEmpty)), "{error:?}");
        });
        assert!(get_path(0, "other").join("entry").is_dir(), "index={index}");
    }
}

#[test]
fn removal_by_a_new_worker_after_a_remote_exchange_keeps_the_other_directory_usable() {
    run_with_cluster("defaults", |cluster| {
        for opcode in [RMDIR_OPCODE, RENAME_OPCODE] {
            let get_path = |mount_index, name| cluster.get_path(mount_index, format!("{name}-{opcode}"));
            for name in ["spool", "other", "source"] {
                fs::create_dir(get_path(0, name)).unwrap();
            }
            fs::create_dir(get_path(0, "spool").join("entry")).unwrap();
            let _cached_inode = fs::File::open(get_path(0, "spool")).unwrap();
            let exchange = || {
                renameat_with(CWD, get_path(1, "spool"), CWD, get_path(1, "other"), RenameFlags::EXCHANGE)
                    .unwrap()
            };
            let remove = || match opcode {
                RMDIR_OPCODE => fs::remove_dir(get_path(0, "spool")),
                _ => fs::rename(get_path(0, "source"), get_path(0, "spool")),
            };
            kill_worker_before_request(cluster, opcode, exchange, remove).unwrap();
            assert!(get_path(0, "other").join("entry").is_dir(), "opcode={opcode}");
        }
    });
}

#[test]
fn parent_follows_a_remote_rename_that_undoes_a_local_one() {
    let directory = SharedDirectory::create();
    for name in ["queue", "queue/job", "running"] {
        fs::create_dir(directory.get_path(1, name)).unwrap();
    }
    let job = fs::File::open(directory.get_path(0, "queue/job")).unwrap();
    fs::rename(directory.get_path(0, "queue/job"), directory.get_path(0, "running/job")).unwrap();
    fs::rename(directory.get_path(1, "running/job"), directory.get_path(1, "queue/job")).unwrap();
    rustix::fs::mkdirat(&job, "../result", 0o755.into()).unwrap();
    assert!(directory.get_path(1, "queue/result").exists());
}

#[test]
fn rename_between_hard_links_succeeds_beside_remote_mode_changes() {
    let directory = SharedDirectory::create();
    let [first, second] = ["first", "second"].map(|name| directory.get_path(0, name));
    fs::write(&first, "").unwrap();
    fs::hard_link(&first, &second).unwrap();
    let remote_file = fs::File::open(directory.get_path(1, "first")).unwrap();
    std::thread::scope(|scope| {
        let renamer = scope.spawn(|| (0..300).for_each(|_| fs::rename(&first, &second).unwrap()));
        while !renamer.is_finished() {
            rustix::fs::fchmod(&remote_file, 0o600.into()).unwrap();
        }
    });
    assert!(first.exists() && second.exists());
}

#[test]
fn open_directories_are_exchanged_after_a_remote_exchange() {
    let directory = SharedDirectory::create();
    let names = ["first/job", "second/job"];
    let _descriptors = names.map(|name| {
        fs::create_dir_all(directory.get_path(0, name)).unwrap();
        fs::File::open(directory.get_path(0, name)).unwrap()
    });
    fs::create_dir(directory.get_path(1, "first/job/entry")).unwrap();
    for mount_index in [1, 0, 1, 0] {
        let [first, second] = names.map(|name| directory.get_path(mount_index, name));
        renameat_with(CWD, first, CWD, second, RenameFlags::EXCHANGE).unwrap();
    }
    assert!(directory.get_path(1, "first/job/entry").is_dir());
}

#[test]
fn parent_follows_a_rename_into_a_directory_without_permissions() {
    let directory = SharedDirectory::create();
    for (mode, expected) in [(0o300, Ok(())), (0o000, Err(rustix::io::Errno::ACCESS))] {
        fs::create_dir(directory.get_path(1, "job")).unwrap();
        let job = fs::File::open(directory.get_path(0, "job")).unwrap();
        let parent = directory.get_path(1, &format!("parent-{mode:o}"));
        fs::create_dir(&parent).unwrap();
        fs::rename(directory.get_path(1, "job"), parent.join("job")).unwrap();
        fs::set_permissions(&parent, fs::Permissions::from_mode(mode)).unwrap();
        assert_eq!(rustix::fs::mkdirat(&job, "../result", 0o755.into()), expected);
        assert!(!directory.get_path(1, "result").exists());
    }
}

#[test]
fn parent_follows_a_rename_after_a_stat_by_a_user_without_search_permission() {
    let directory = SharedDirectory::create();
    for name in ["old", "old/job", "new"] {
        fs::create_dir(directory.get_path(1, name)).unwrap();
    }
    fs::set_permissions(directory.get_path(1, "old/job"), fs::Permissions::from_mode(0o700)).unwrap();
    let job = fs::File::open(directory.get_path(0, "old/job")).unwrap();
    fs::rename(directory.get_path(1, "old/job"), directory.get_path(1, "new/job")).unwrap();
    run_as_user(5002, &[], "/".as_ref(), || job.metadata()).unwrap();
    rustix::fs::mkdirat(&job, "../result", 0o755.into()).unwrap();
    assert!(directory.get_path(1, "new/result").exists());
}

#[test]
fn pending_move_does_not_revert_a_later_local_rename() {
    run_with_mounts(1, "defaults", |cluster| {
        let home = cluster.get_path(0, "home");
        fs::create_dir(&home).unwrap();
        fs::set_permissions(&home, fs::Permissions::from_mode(0o777)).unwrap();
        inject_fault(cluster, REPLACE);
        run_as_user(5001, &[], &home, || {
            let home = fs::File::open(".").unwrap();
            // The mount, as a squashed root, cannot search this directory.
            fs::create_dir("private").unwrap();
            // In a new worker this leaves a pending move, until the next attribute request of this thread.
            fs::create_dir("private/staging").unwrap();
            // The other thread shares the working directory.
            run_in_parallel(1, |_| {
                fs::rename("private/staging", "private/final").unwrap();
                std::env::set_current_dir("private/final").unwrap();
            });
            home.metadata().unwrap();
            assert_eq!(std::env::current_dir().unwrap().file_name().unwrap(), "final");
        });
    });
}

#[test]
fn directories_follow_a_rename_out_of_a_locked_parent() {
    run_with_cluster("defaults", |cluster| {
        for path in ["old/job", "new"] {
            fs::create_dir_all(cluster.get_path(0, path)).unwrap();
        }
        let job = fs::File::open(cluster.get_path(0, "old/job")).unwrap();
        let file = cluster.open_file(1, "old/file");
        std::os::unix::fs::FileExt::write_all_at(&file, b"data", 0).unwrap();
        let pause = pause_storage_servers(cluster);
        // One call holds the lock of `old` while its lookup waits for the file's size. The other waits for that lock.
        let removers = [(); 2].map(|()| {
            let path = cluster.get_path(0, "old/file");
            spawn_blocked_thread(libc::SYS_unlinkat, move || {
                rustix::fs::unlinkat(CWD, path, rustix::fs::AtFlags::empty())
            })
        });
        wait_until("a call waits for the parent's lock", || {
            removers.iter().any(|remover| {
                get_wait_reason(remover.id, libc::SYS_unlinkat) == Some(WaitReason::Uninterruptible)
            })
        });
        fs::rename(cluster.get_path(1, "old/job"), cluster.get_path(1, "new/job")).unwrap();
        job.metadata().unwrap();
        drop(pause);
        removers.into_iter().for_each(|remover| _ = remover.handle.join().unwrap());
        rustix::fs::mkdirat(&job, "../result", 0o755.into()).unwrap();
        assert!(cluster.get_path(1, "new/result").exists());
    });
}
