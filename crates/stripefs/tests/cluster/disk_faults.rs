//! Corrupt, damaged and full disks.

use std::fs;
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use stripefs_local::{ClusterOptions, NodeName, ServerOptions};

use crate::fixture::{CommandRunner, TestCluster, assert_contains, expect_success, wait_until};
use crate::workload::{KIB, MIB, assert_content, generate_data};

/// Inverts the first byte of every occurrence of `pattern` on a server's first target. Returns their count.
pub fn corrupt_pattern(cluster: &TestCluster, server_index: usize, pattern: &[u8]) -> usize {
    let target = cluster.get_data_directory(NodeName::for_storage(server_index)).join("0");
    let mut occurrence_count = 0;
    for path in fs::read_dir(target).unwrap().map(|entry| entry.unwrap().path()) {
        if path.ends_with("start-reserve") {
            continue;
        }
        let Ok(content) = fs::read(&path) else { continue };
        for (offset, _) in content.windows(pattern.len()).enumerate().filter(|(_, window)| *window == pattern)
        {
            let file = fs::OpenOptions::new().write(true).open(&path).unwrap();
            file.write_all_at(&[!pattern[0]], offset as u64).unwrap();
            occurrence_count += 1;
        }
    }
    occurrence_count
}

fn start_cluster(server_count: usize, server: ServerOptions) -> TestCluster {
    TestCluster::start_with_options(&ClusterOptions {
        server_count,
        mount_count: 1,
        server,
        ..ClusterOptions::default()
    })
}

#[test]
fn corrupt_block_is_repaired_until_no_copy_is_intact() {
    const OFFSET: usize = 300 * KIB;
    let cluster = TestCluster::start(2, 1);
    let expected = cluster.create_striped_file("file", "-c 1 -i 0", MIB);
    let (file, pattern) = (cluster.open_file(0, "file"), &expected[OFFSET..OFFSET + 32]);

    assert_eq!(corrupt_pattern(&cluster, 0, pattern), 1);
    assert_content(&file, &expected);
    assert_eq!(corrupt_pattern(&cluster, 0, pattern), 1, "the read has stored an intact block again");
    assert_eq!(corrupt_pattern(&cluster, 1, pattern), 1);
    assert_eq!(file.read_at(&mut [0; 32], OFFSET as u64).unwrap_err().raw_os_error(), Some(libc::EIO));
    let mut intact = vec![0; 64 * KIB];
    file.read_exact_at(&mut intact, 0).unwrap();
    assert!(intact == expected[..64 * KIB]);
    assert_contains(&cluster.run_command("status"), "damaged: /file");

    file.write_all_at(&expected, 0).unwrap();
    assert_content(&file, &expected);
    wait_until("the overwrite clears the damage", || cluster.list_health_codes().is_empty());
}

/// Makes every segment of a server's first target fail to open, with `EISDIR`. It cannot be unlinked either.
fn break_segment_files(cluster: &TestCluster, server_index: usize) {
    let target = cluster.get_data_directory(NodeName::for_storage(server_index)).join("0");
    for entry in fs::read_dir(target).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("segment-") {
            fs::remove_file(entry.path()).unwrap();
            fs::create_dir(entry.path()).unwrap();
        }
    }
}

fn is_successful(cluster: &TestCluster, arguments: &str) -> bool {
    cluster.build_command(arguments).output().unwrap().status.success()
}

#[test]
fn segment_that_does_not_open_is_reported_and_repaired_without_a_read() {
    let cluster = TestCluster::start(2, 1);
    let expected = cluster.create_striped_file("file", "-c 1 -i 0", MIB);
    // The restart ends the segment, so that the repair is written to another.
    for command in ["cluster stop storage-0", "cluster start storage-0", "wait", "cluster kill storage-1"] {
        cluster.run_command(command);
    }
    break_segment_files(&cluster, 0);
    let output = cluster.build_command("fsck storage-0").output().unwrap();
    assert_eq!(output.status.code(), Some(3));
    assert_contains(&String::from_utf8_lossy(&output.stdout), "damaged: replica");
    assert_contains(
        &fs::read_to_string(cluster.get_log_path(NodeName::for_storage(0))).unwrap(),
        "cannot open a segment",
    );

    cluster.run_command("cluster start storage-1");
    wait_until("the replica is repaired", || is_successful(&cluster, "fsck"));
    cluster.run_command("mirror verify mnt/0/file");
    assert_content(&cluster.open_file(0, "file"), &expected);
    cluster.run_command("wait");
    assert_eq!(cluster.list_health_codes(), [""; 0]);
}

#[test]
fn server_starts_without_its_damaged_target() {
    let cluster = start_cluster(2, ServerOptions { target_count: 2, ..ServerOptions::default() });
    let files: Vec<_> = (0..8).map(|index| format!("file-{index}")).collect();
    let contents: Vec<_> =
        files.iter().map(|name| cluster.create_striped_file(name, "-c -1 -S 64K", MIB)).collect();
    cluster.run_command("cluster kill storage-0");
    fs::write(cluster.get_data_directory(NodeName::for_storage(0)).join("1/index"), generate_data(1, MIB))
        .unwrap();
    cluster.run_command("cluster start storage-0");
    let count_targets = || cluster.query_json("status")["servers"][0]["targets"].as_array().unwrap().len();
    wait_until("the damaged target's replicas are rebuilt", || {
        count_targets() == 1 && cluster.list_health_codes() == ["TARGET_FAILED"]
    });
    for (name, expected) in files.iter().zip(&contents) {
        assert_content(&cluster.open_file(0, name), expected);
    }
}

#[test]
fn full_cluster_refuses_writes_and_recovers_after_a_deletion() {
    let cluster =
        start_cluster(3, ServerOptions { capacity_bytes: Some(64 * MIB as u64), ..ServerOptions::default() });
    let kept = cluster.create_striped_file("kept", "-c 3 -S 64K", 4 * MIB);
    let (filler, record) = (cluster.open_file(0, "filler"), generate_data(1, MIB));
    let write_record =
        |index: usize| filler.write_all_at(&record, (index * MIB) as u64).err().map(|error| (index, error));
    let (record_count, error) = (0..192).find_map(write_record).expect("two copies of 192 MiB cannot fit");
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    assert_content(&cluster.open_file(0, "kept"), &kept);
    let mut written = vec![0; record_count * MIB];
    cluster.open_file(0, "filler").read_exact_at(&mut written, 0).unwrap();
    assert!(
        record_count > 32 && written == record.repeat(record_count),
        "{record_count} records were written"
    );

    drop(filler);
    fs::remove_file(cluster.get_path(0, "filler")).unwrap();
    let content = generate_data(2, 16 * MIB);
    wait_until("the space is free again", || fs::write(cluster.get_path(0, "next"), &content).is_ok());
    assert_content(&cluster.open_file(0, "next"), &content);
}

/// Makes every `open` of `path` wait until the result is dropped.
fn block_opens(path: &std::path::Path) -> fs::File {
    let file = fs::File::open(path).unwrap();
    // Without an owner, a waiting `open` sends no signal.
    for (command, argument) in [(libc::F_SETLEASE, libc::F_WRLCK), (libc::F_SETOWN, 0)] {
        // SAFETY: neither command takes a pointer.
        wait_until("the lease is set", || unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } == 0);
    }
    file
}

#[test]
fn server_starts_without_a_hung_target_and_adds_it_once_it_answers() {
    let cluster = start_cluster(2, ServerOptions { target_count: 2, ..ServerOptions::default() });
    let expected = cluster.create_striped_file("file", "-c 4 -S 64K", MIB);
    cluster.run_command("cluster stop storage-0");
    let lease = block_opens(&cluster.get_data_directory(NodeName::for_storage(0)).join("1/stripefs-target"));
    let mut start = cluster.build_command("cluster start storage-0");
    expect_success(start.env("STRIPEFS_TARGET_TIMEOUT_SECONDS", "1").output().unwrap());
    let count_omitted_targets =
        || cluster.query_json("status")["servers"][0]["omitted_targets"].as_array().unwrap().len();
    wait_until("the server has one target", || count_omitted_targets() == 1);

    drop(lease);
    wait_until("the server has all targets", || count_omitted_targets() == 0);
    cluster.run_command("wait");
    assert_content(&cluster.open_file(0, "file"), &expected);
}
