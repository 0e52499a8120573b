//! Quotas of directory trees, users and groups.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::IntoRawFd;
use std::os::unix::fs::{FileExt, chown};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use libc::{EDQUOT, EXDEV};
use rustix::fs::{CWD, FallocateFlags, FlockOperation, RenameFlags, flock, renameat_with};
use stripefs_local::NodeKind;

use crate::fixture::{CommandRunner, assert_contains};
use crate::support::*;
use crate::system_calls::{Mapping, control_lock, get_errno};
use crate::threads::run_as_user;

const USER: u32 = 5001;

/// Returns the used bytes and the file count.
fn get_usage(cluster: &TestCluster, subject: &str) -> [usize; 2] {
    let report = cluster.query_json(&format!("quota show {subject}"));
    ["used_bytes", "file_count"].map(|key| report["quotas"][0][key].as_u64().unwrap() as usize)
}

/// Returns the bytes that were written before `EDQUOT`.
fn fill_quota(mut file: &File, write_size: usize) -> usize {
    let data = vec![1; write_size];
    for write_count in 0..2000 {
        if let result @ Err(_) = file.write_all(&data) {
            assert_eq!(get_errno(result), EDQUOT);
            return write_count * write_size;
        }
    }
    panic!("no write has failed")
}

#[test]
fn byte_limit_counts_only_stored_data() {
    let cluster = start_cluster(2);
    let get_path = |name| cluster.get_path(0, name);
    fs::create_dir(get_path("tree")).unwrap();
    fs::write(get_path("tree/old"), vec![1; 2 * MIB]).unwrap();
    cluster.run_command("quota set --bytes 16M mnt/0/tree");
    assert_eq!(get_usage(&cluster, "mnt/1/tree"), [2 * MIB, 1]);

    cluster.run_command("setstripe -S 1M -c 2 --data-count 2 --parity-count 1 mnt/0/tree/coded");
    let file = cluster.open_file(1, "tree/coded");
    file.set_len(1 << 40).unwrap();
    assert_eq!(fill_quota(&file, MIB / 2), 14 * MIB);
    file.write_all_at(&vec![2; 3 * MIB], 100).unwrap();
    assert_eq!(get_errno(open_for_appending(&get_path("tree/old")).write_all(b"x")), EDQUOT);
    rustix::fs::fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, MIB as u64)
        .unwrap();
    assert_eq!(fill_quota(&file, MIB / 2), MIB);
    for command in
        ["migrate mnt/0/tree", "migrate -c 3 mnt/0/tree", "archive mnt/0/tree/old", "release mnt/0/tree/old"]
    {
        cluster.run_command(command);
        assert_eq!(get_usage(&cluster, "stripefs:/tree"), [16 * MIB, 2], "{command}");
    }
    assert_eq!(fs::read(get_path("tree/old")).unwrap().len(), 2 * MIB);

    file.set_len(12 * MIB as u64).unwrap();
    fs::remove_file(get_path("tree/coded")).unwrap();
    assert_eq!(fill_quota(&file, MIB / 2), 3 * MIB);
    assert_eq!(get_usage(&cluster, "mnt/0/tree"), [16 * MIB, 1]);
    drop(file);
    wait_until("the unlinked file is deleted", || get_usage(&cluster, "mnt/0/tree") == [2 * MIB, 1]);
    // After a stale handle, the leader keeps each unlinked file for longer than a write waits.
    fs::create_dir(get_path("removed")).unwrap();
    let directory = File::open(get_path("removed")).unwrap();
    fs::remove_dir(cluster.get_path(1, "removed")).unwrap();
    assert_eq!(get_errno(directory.metadata()), libc::ESTALE);
    for _ in 0..2 {
        fs::write(get_path("tree/large"), vec![1; 14 * MIB]).unwrap();
        fs::remove_file(get_path("tree/large")).unwrap();
    }
    cluster.run_command("quota set --bytes 0 mnt/0/tree");
    fs::write(get_path("tree/large"), vec![1; 17 * MIB]).unwrap();
}

#[test]
fn concurrent_writers_stay_within_the_overshoot_across_a_leader_change() {
    const WRITE_SIZE: usize = 64 << 10;
    const LIMIT: usize = 32 * MIB;
    let cluster = start_cluster(2);
    let files =
        [0, 1, 2, 3].map(|rank| open_for_appending(&cluster.get_path(rank % 2, format!("{}", rank / 2))));
    files.iter().for_each(|mut file| file.write_all(&vec![1; MIB]).unwrap());
    cluster.run_command("quota set --bytes 1M --user 0");
    for mut file in &files {
        wait_until("the quota applies to the open file", || file.write_all(b"x").is_err());
    }
    cluster.run_command(&format!("quota set --bytes {LIMIT} --user root"));
    (&files[0]).write_all(&vec![1; 16 * MIB]).unwrap();
    cluster.kill_nodes(&cluster.list_nodes(NodeKind::Metadata).unwrap()).unwrap();
    cluster.start().unwrap();
    let total_bytes =
        AtomicUsize::new([0, 2].map(|rank| files[rank].metadata().unwrap().len() as usize).iter().sum());
    run_in_parallel(files.len(), |rank| {
        _ = total_bytes.fetch_add(fill_quota(&files[rank], WRITE_SIZE), Relaxed)
    });
    let total_bytes = total_bytes.into_inner();
    let expected = LIMIT - WRITE_SIZE..=LIMIT + LIMIT / 32 + 2 * files.len() * WRITE_SIZE;
    assert!(expected.contains(&total_bytes), "{total_bytes} is not in {expected:?}");
    assert_eq!(get_usage(&cluster, "--user 0"), [total_bytes, 3]);
}

#[test]
fn charges_follow_renames_and_owners() {
    let cluster = start_cluster(1);
    let get_path = |name| cluster.get_path(0, name);
    assert_contains(&cluster.run_command("quota show"), "no quota is set");
    fs::create_dir_all(get_path("outer/inner")).unwrap();
    fs::create_dir(get_path("outside")).unwrap();
    cluster.run_command("quota set --files 3 mnt/0/outer");
    cluster.run_command("quota set --bytes 1K stripefs:/outer/inner");
    cluster.run_command(&format!("quota set --bytes 1K --files 2 --group {USER}"));
    fs::write(get_path("small"), [1; 1000]).unwrap();
    fs::write(get_path("large"), [1; 2000]).unwrap();
    assert_eq!(get_errno(chown(get_path("large"), None, Some(USER))), EDQUOT);
    assert_eq!(get_errno(fs::rename(get_path("large"), get_path("outer/inner/file"))), EDQUOT);
    assert_eq!(get_errno(fs::rename(get_path("outside"), get_path("outer/moved"))), EXDEV);
    assert_eq!(get_errno(fs::hard_link(get_path("small"), get_path("outer/link"))), EXDEV);
    fs::rename(get_path("small"), get_path("outer/inner/file")).unwrap();
    fs::hard_link(get_path("outer/inner/file"), get_path("outer/inner/link")).unwrap();
    fs::rename(get_path("large"), get_path("outer/large")).unwrap();
    assert_eq!(get_usage(&cluster, "mnt/0/outer"), [3000, 3]);
    assert_eq!(get_errno(fs::create_dir(get_path("outer/inner/fourth"))), EDQUOT);

    chown(get_path("outside"), Some(USER), Some(USER)).unwrap();
    let report = run_as_user(USER, &[], &get_path("outside"), || {
        assert_eq!(fill_quota(&File::create("first").unwrap(), 100), 1000);
        assert_eq!(get_errno(File::create("second")), EDQUOT);
        stripefs_fuse::control::get_quotas(".".as_ref()).unwrap()
    });
    assert_eq!(Vec::from_iter(report.quotas.iter().map(|quota| quota.used_bytes)), [1000]);
    for (arguments, expected) in [
        ("--bytes 1M", "required"),
        ("--user 1", "required"),
        ("--bytes 1M --user 1 mnt/0", "cannot be used with"),
        ("--bytes 1X --user 1", "is not a number"),
        ("--bytes 1M --group no-such-group", "neither a group name"),
        ("--bytes 1M mnt/0/outer/large", "not a directory"),
    ] {
        assert_contains(&cluster.run_failing_command(&format!("quota set {arguments}")), expected);
    }
}

/// Returns a cluster with one mount, whose directory `tree` has a limit of 16 MiB.
fn start_limited_cluster() -> TestCluster {
    let cluster = start_cluster(1);
    fs::create_dir(cluster.get_path(0, "tree")).unwrap();
    cluster.run_command("quota set --bytes 16M mnt/0/tree");
    cluster
}

#[test]
fn an_unavailable_file_does_not_block_writes_under_its_quota() {
    let cluster = start_limited_cluster();
    cluster.run_command("setstripe -c 1 mnt/0/tree/healthy");
    let healthy_file = cluster.open_file(0, "tree/healthy");
    healthy_file.write_all_at(b"x", 0).unwrap();
    let old_server_count = cluster.list_nodes(NodeKind::Storage).unwrap().len();
    cluster.run_command("server add --count 2 --pool flash");
    cluster.run_command("setstripe -p flash mnt/0/tree/unavailable");
    let overwritten_file = cluster.open_file(0, "tree/unavailable");
    (0..20).for_each(|_| overwritten_file.write_all_at(&vec![1; MIB / 2], 0).unwrap());
    cluster.kill_nodes(&cluster.list_nodes(NodeKind::Storage).unwrap()[old_server_count..]).unwrap();
    let writer = std::thread::spawn(move || healthy_file.write_all_at(&vec![1; 7 * MIB], 0));
    wait_until("the write to the healthy file returns", || writer.is_finished());
    writer.join().unwrap().unwrap();
}

#[test]
fn a_write_near_the_limit_is_charged_only_for_its_new_bytes() {
    let cluster = start_limited_cluster();
    let file = cluster.open_file(0, "tree/file");
    let size = 16 * MIB - 1000;
    file.write_all_at(&vec![1; size], 0).unwrap();
    let (offset, flags) = ((size - MIB / 4) as u64, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE);
    rustix::fs::fallocate(&file, flags, offset + 5, 10).unwrap();
    assert_eq!(get_errno(file.write_all_at(&vec![2; MIB / 4 + 1001], offset)), EDQUOT);
    file.write_all_at(&vec![2; MIB / 4 + 1000], offset).unwrap();
    assert_eq!(get_usage(&cluster, "mnt/0/tree"), [16 * MIB, 1]);
}

#[test]
fn a_write_back_is_charged_for_the_holes_that_it_fills() {
    let cluster = start_limited_cluster();
    let file = cluster.open_file(0, "tree/file");
    file.set_len(20 * MIB as u64).unwrap();
    let mapping = Mapping::new(&file, 20 * MIB);
    let result = (0..20).try_for_each(|index| {
        (index * MIB..(index + 1) * MIB).step_by(1024).for_each(|offset| mapping.store_byte(offset, 1));
        file.sync_all()
    });
    // The last stores may fit without the holes between them.
    assert!(result.is_ok() || get_errno(result) == EDQUOT);
    let [used_bytes, _] = get_usage(&cluster, "mnt/0/tree");
    assert!((15 * MIB..=18 * MIB + MIB / 2).contains(&used_bytes), "used_bytes={used_bytes}");
}

#[test]
fn a_reopened_file_follows_the_quota_that_it_entered_while_sealed() {
    let cluster = start_limited_cluster();
    let writer = cluster.open_file(0, "file");
    let _reader = File::open(cluster.get_path(0, "file")).unwrap();
    writer.write_all_at(b"x", 0).unwrap();
    drop(writer);
    // `archive` seals the file. The leader then stops tracking it within a second, and no command shows when.
    cluster.run_command("archive mnt/0/file");
    std::thread::sleep(std::time::Duration::from_millis(1500));
    fs::rename(cluster.get_path(0, "file"), cluster.get_path(0, "tree/file")).unwrap();
    let result = cluster.open_file(0, "tree/file").write_all_at(&vec![1; 40 * MIB], 0);
    assert_eq!(get_errno(result), EDQUOT);
}

#[test]
fn a_full_quota_refuses_the_first_write_of_a_new_worker() {
    let cluster = start_limited_cluster();
    let mut file = &cluster.open_file(0, "tree/file");
    fill_quota(file, MIB / 2);
    for _ in 0..20 {
        cluster.run_command("cluster reload mount-0");
        assert_eq!(get_errno(file.write_all(&vec![1; MIB / 2])), EDQUOT);
    }
}

#[test]
fn a_rename_is_not_charged_for_the_closed_file_that_it_replaces() {
    let cluster = start_limited_cluster();
    let [source, destination] = ["new", "tree/file"].map(|name| cluster.get_path(0, name));
    fs::write(&destination, vec![1; 10 * MIB]).unwrap();
    fs::write(&source, vec![2; 11 * MIB]).unwrap();
    let reader = File::open(&destination).unwrap();
    assert_eq!(get_errno(fs::rename(&source, &destination)), EDQUOT);
    drop(reader);
    wait_until("the rename succeeds after the last close", || fs::rename(&source, &destination).is_ok());
    wait_until("only the new file is charged", || get_usage(&cluster, "mnt/0/tree") == [11 * MIB, 1]);
}

#[test]
fn a_new_tree_is_charged_for_unlinked_files_and_later_links() {
    let cluster = start_cluster(1);
    let get_path = |name| cluster.get_path(0, name);
    fs::create_dir_all(get_path("tree/job")).unwrap();
    fs::write(get_path("outside"), vec![1; MIB]).unwrap();
    fs::hard_link(get_path("outside"), get_path("tree/link")).unwrap();
    let mut scratch_file = &cluster.open_file(0, "tree/job/scratch");
    scratch_file.write_all(&vec![1; 2 * MIB]).unwrap();
    fs::remove_file(get_path("tree/job/scratch")).unwrap();
    cluster.run_command("quota set --bytes 3M mnt/0/tree");
    assert_eq!(get_usage(&cluster, "mnt/0/tree")[1], 2);
    wait_until("both files are charged", || get_usage(&cluster, "mnt/0/tree") == [3 * MIB, 2]);
    wait_until("the quota applies to the unlinked file", || scratch_file.write_all(b"x").is_err());
    fs::remove_file(get_path("tree/link")).unwrap();
    assert_eq!(get_usage(&cluster, "mnt/0/tree"), [scratch_file.metadata().unwrap().len() as usize, 1]);
    assert_eq!(fs::read(get_path("outside")).unwrap().len(), MIB);
}

#[test]
fn mapped_overwrites_between_holes_succeed_at_a_full_quota() {
    let cluster = start_limited_cluster();
    let (file, offsets) = (cluster.open_file(0, "tree/file"), (0..32).map(|index| index * 4096));
    offsets.clone().for_each(|offset| file.write_all_at(&[1], offset as u64).unwrap());
    fill_quota(&cluster.open_file(0, "tree/filler"), 64 << 10);
    let mapping = Mapping::new(&file, 32 * 4096);
    offsets.clone().for_each(|offset| mapping.store_byte(offset, 2));
    mapping.sync_pages();
    let content = read_content(&file);
    assert_eq!(Vec::from_iter(offsets.map(|offset| content[offset])), [2; 32]);
}

#[test]
fn a_rename_counts_the_open_files_of_its_destination() {
    let cluster = start_limited_cluster();
    let [outside, inside] = ["large", "tree/empty"].map(|name| cluster.get_path(0, name));
    fs::write(&outside, vec![1; 10 * MIB]).unwrap();
    fs::write(&inside, []).unwrap();
    let file = cluster.open_file(0, "tree/open");
    for (source, destination, flags) in
        [(&outside, &inside, RenameFlags::empty()), (&inside, &outside, RenameFlags::EXCHANGE)]
    {
        file.set_len(0).unwrap();
        wait_until("the truncate is measured", || get_usage(&cluster, "mnt/0/tree")[0] == 0);
        file.write_all_at(&vec![1; 10 * MIB], 0).unwrap();
        assert_eq!(renameat_with(CWD, source, CWD, destination, flags), Err(rustix::io::Errno::DQUOT));
    }
}

#[test]
fn a_punch_in_a_sealed_file_is_discharged_before_its_close() {
    let cluster = start_cluster(1);
    fs::create_dir(cluster.get_path(0, "tree")).unwrap();
    fs::write(cluster.get_path(0, "tree/old"), vec![1; 10 * MIB]).unwrap();
    // The upload needs a seal, so the leader does not track the file when the quota is set.
    cluster.run_command("archive mnt/0/tree/old");
    cluster.run_command("quota set --bytes 16M mnt/0/tree");
    let file = cluster.open_file(0, "tree/old");
    rustix::fs::fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, 9 * MIB as u64)
        .unwrap();
    fs::write(cluster.get_path(0, "tree/new"), vec![1; 10 * MIB]).unwrap();
    wait_until("both files are measured", || get_usage(&cluster, "mnt/0/tree") == [11 * MIB, 2]);
}

#[test]
fn a_rename_counts_the_writes_during_its_wait_for_a_close() {
    let cluster = start_limited_cluster();
    let [source, destination] = ["new", "tree/file"].map(|name| cluster.get_path(0, name));
    fs::write(&source, vec![1; 10 * MIB]).unwrap();
    let [orphan, output] = ["tree/file", "tree/output"].map(|name| cluster.open_file(0, name));
    orphan.write_all_at(&vec![1; 7 * MIB], 0).unwrap();
    fs::remove_file(&destination).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            // The rename must fail in any order. The delay puts the write after its first measurement.
            std::thread::sleep(std::time::Duration::from_millis(500));
            output.write_all_at(&vec![1; 8 * MIB], 0).unwrap();
            drop(orphan);
        });
        assert_eq!(get_errno(fs::rename(&source, &destination)), EDQUOT);
    });
}

#[test]
fn refused_renames_share_one_wait_for_a_close() {
    let cluster = start_limited_cluster();
    let [source, destination] = ["new", "tree/file"].map(|name| cluster.get_path(0, name));
    fs::write(&source, vec![1; 10 * MIB]).unwrap();
    let file = cluster.open_file(0, "tree/file");
    file.write_all_at(&vec![1; 10 * MIB], 0).unwrap();
    wait_until("a rename is refused before the timeout of 3 s", || {
        let start_time = std::time::Instant::now();
        assert_eq!(get_errno(fs::rename(&source, &destination)), EDQUOT);
        start_time.elapsed().as_secs() < 2
    });
}

/// Returns a sparse file of one page on the first mount, and its mapping.
fn map_file_at_full_quota(cluster: &TestCluster) -> (File, Mapping) {
    cluster.run_command(&format!("quota set --bytes 1K --user {}", OrdinaryUser::ID));
    let [mut filler, file] = ["filler", "file"].map(|name| cluster.open_file(0, name));
    wait_until("the mount knows the quota", || filler.write_all(&[1; 4096]).is_err());
    file.set_len(4096).unwrap();
    let mapping = Mapping::new(&file, 4096);
    (file, mapping)
}

#[test]
fn fsync_reports_a_failed_write_back_after_the_kernel_has_evicted_the_inode() {
    crate::workers::run_with_cluster("defaults", |cluster| {
        let (file, mapping) = map_file_at_full_quota(cluster);
        flock(&file, FlockOperation::LockExclusive).unwrap();
        drop(file);
        (0..4096).for_each(|offset| mapping.store_byte(offset, 1));
        drop(mapping);
        // This waits for the handle's release, until which the kernel keeps the inode.
        flock(cluster.open_file(1, "file"), FlockOperation::LockExclusive).unwrap();
        // A remount evicts the unused inodes.
        rustix::mount::mount_remount(cluster.get_mount_point(0), rustix::mount::MountFlags::NOATIME, "")
            .unwrap();
        let file = cluster.open_file(0, "file");
        assert_eq!(get_errno(file.sync_all()), libc::EIO);
        file.sync_all().unwrap();
    });
}

#[test]
fn fsync_reports_a_failed_write_back_if_the_worker_dies_before_its_reply() {
    crate::workers::run_with_cluster("defaults", |cluster| {
        let (file, mapping) = map_file_at_full_quota(cluster);
        flock(&file, FlockOperation::LockExclusive).unwrap();
        drop(file);
        (0..4096).for_each(|offset| mapping.store_byte(offset, 1));
        drop(mapping);
        // This waits for the handle's release, so no open handle has seen the failure.
        flock(cluster.open_file(1, "file"), FlockOperation::LockExclusive).unwrap();
        let file = cluster.open_file(0, "file");
        let result = crate::reply_trap::kill_worker_before_reply(cluster, libc::EIO, || file.sync_all());
        // Before Linux 6.9 the kernel aborts the call, and the next one reports the failure.
        let is_aborted = result.as_ref().is_err_and(|error| error.raw_os_error() == Some(libc::ECONNABORTED));
        assert_eq!(get_errno(if is_aborted { file.sync_all() } else { result }), libc::EIO);
        file.sync_all().unwrap();
    });
}

#[test]
fn close_that_reports_a_failed_write_back_releases_the_locks() {
    crate::workers::run_with_cluster("defaults", |cluster| {
        let (file, mapping) = map_file_at_full_quota(cluster);
        control_lock(&file, libc::F_SETLK, libc::F_WRLCK, 0..0).unwrap();
        (0..4096).for_each(|offset| mapping.store_byte(offset, 1));
        // SAFETY: the descriptor is owned.
        assert_eq!(unsafe { libc::close(file.into_raw_fd()) }, -1);
        control_lock(&cluster.open_file(1, "file"), libc::F_OFD_SETLK, libc::F_WRLCK, 0..0).unwrap();
    });
}

#[test]
fn fsync_reports_a_failure_of_the_mounts_own_write_back() {
    crate::workers::run_with_mounts(1, "defaults", |cluster| {
        let (file, mapping) = map_file_at_full_quota(cluster);
        drop(file);
        (0..4096).for_each(|offset| mapping.store_byte(offset, 1));
        let reader = File::open(cluster.get_path(0, "file")).unwrap();
        flock(reader, FlockOperation::Unlock).unwrap();
        drop(mapping);
        cluster.open_file(0, "file").sync_all().unwrap_err();
    });
}
