//! Rebalancing, pauses, lists of files, copies and the checks before a server is stopped.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::Value;
use stripefs_local::{ClusterOptions, NodeKind, NodeName, ServerOptions};

use crate::fixture::{CommandRunner, TestCluster, assert_contains, wait_until};
use crate::workload::{KIB, MIB, assert_content, generate_data, list_items};

/// Writes the files `directory/0`, `directory/1` and so on.
fn create_files(cluster: &TestCluster, directory: &str, file_count: u64, length: usize) {
    fs::create_dir_all(cluster.get_path(0, directory)).unwrap();
    for index in 0..file_count {
        fs::write(cluster.get_path(0, format!("{directory}/{index}")), generate_data(index, length)).unwrap();
    }
}

fn assert_files(cluster: &TestCluster, directory: &str, file_count: u64, length: usize) {
    for index in 0..file_count {
        let file = fs::File::open(cluster.get_path(0, format!("{directory}/{index}"))).unwrap();
        assert_content(&file, &generate_data(index, length));
    }
    cluster.run_command(&format!("mirror verify mnt/0/{directory}"));
}

fn list_target_field(cluster: &TestCluster, field: &str) -> Vec<u64> {
    let servers = cluster.query_json("server list");
    let targets = list_items(&servers).flat_map(|server| list_items(&server["targets"]));
    targets.map(|target| target[field].as_u64().unwrap()).collect()
}

fn wait_for_stored_bytes(cluster: &TestCluster, expected: usize) {
    wait_until("the usage is current", || {
        list_target_field(cluster, "stored_bytes").iter().sum::<u64>() == expected as u64
    });
}

/// Runs `action` while a thread overwrites, extends and truncates `name`, and then checks its content.
fn run_under_writes(cluster: &TestCluster, name: &str, mut content: Vec<u8>, action: impl FnOnce()) {
    let (file, is_stopped) = (cluster.open_file(0, name), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for seed in (0..).take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
                let (offset, data) = (seed * 47_008 % (2 * MIB), generate_data(seed as u64, 20 * KIB));
                file.write_all_at(&data, offset as u64).unwrap();
                content.resize(content.len().max(offset + data.len()), 0);
                content[offset..][..data.len()].copy_from_slice(&data);
                if seed % 50 == 49 {
                    file.set_len(MIB as u64).unwrap();
                    content.resize(MIB, 0);
                }
            }
        });
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(action));
        is_stopped.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    assert_content(&file, &content);
}

#[test]
fn a_rebalance_follows_its_plan_across_a_restart_and_stays_within_pools() {
    let (file_count, length) = (48, 256 * KIB);
    // The plan needs equal capacities, and targets without one divide their file system's.
    let server = ServerOptions { capacity_bytes: Some(1 << 30), ..ServerOptions::default() };
    let cluster = TestCluster::start_with_options(&ClusterOptions {
        server_count: 2,
        mount_count: 1,
        server,
        ..ClusterOptions::default()
    });
    create_files(&cluster, "data", file_count, length);
    cluster.run_command("server add --targets 2 --capacity 1G");
    cluster.run_command("server add --pool flash");
    wait_for_stored_bytes(&cluster, 24 * MIB);
    let plan = cluster.query_json("rebalance --dry-run");
    let planned = list_items(&plan["targets"]).map(|target| target["planned_bytes"].as_u64().unwrap() >> 20);
    assert_eq!(
        (planned.collect::<Vec<_>>(), &plan["moving_bytes"]),
        (vec![6, 6, 6, 6, 0], &Value::from(12 * MIB))
    );
    assert_eq!(list_target_field(&cluster, "referenced_replica_count"), [48, 48, 0, 0, 0]);

    cluster.run_command("migration pause --all");
    cluster.run_command("rebalance");
    wait_until("the moves are queued", || {
        cluster.query_json("migration list")[0]["wait_reason"] == "all migrations are paused"
    });
    assert_contains(&cluster.run_failing_command("rebalance"), "still running");
    cluster.stop().unwrap();
    cluster.start().unwrap();
    cluster.run_command("migration resume --all");
    let status = cluster.query_json("rebalance --status --wait");
    assert_eq!((&status["aborted_migration_count"], &status["is_running"]), (&0.into(), &false.into()));
    assert!(status["moved_bytes"].as_u64().unwrap() <= 12 * MIB as u64, "{status}");
    let counts = list_target_field(&cluster, "referenced_replica_count");
    assert!(counts[..4].iter().all(|count| count.abs_diff(24) <= 1) && counts[4] == 0, "{counts:?}");
    assert_contains(&cluster.run_command("rebalance --wait"), "balanced");
    assert_files(&cluster, "data", file_count, length);
}

#[test]
fn data_leaves_a_target_that_is_filling_up() {
    let server = ServerOptions { capacity_bytes: Some(384 << 20), ..ServerOptions::default() };
    let cluster = TestCluster::start_with_options(&ClusterOptions {
        server_count: 2,
        server,
        ..ClusterOptions::default()
    });
    let length = 4 * MIB;
    let file_count = (list_target_field(&cluster, "available_bytes")[0] >> 22) - 6;
    create_files(&cluster, "data", file_count, length);
    assert_eq!(cluster.query_json("rebalance --status")["number"], 0);
    cluster.run_command("server add --count 2 --capacity 1G");
    wait_until("the targets have free space again", || {
        list_target_field(&cluster, "available_bytes").iter().all(|&bytes| bytes > 60 << 20)
    });
    assert_eq!(cluster.query_json("rebalance --status --wait")["is_automatic"], true);
    assert_files(&cluster, "data", file_count, length);
}

#[test]
fn migrate_takes_trees_and_lists_and_continues_after_errors() {
    let cluster = TestCluster::start(2, 1);
    create_files(&cluster, "tree/inner", 150, KIB);
    create_files(&cluster, "listed", 3, KIB);
    std::os::unix::fs::symlink("../listed/2", cluster.get_path(0, "tree/link")).unwrap();
    cluster.run_command("server add --count 2 --pool flash");
    let list = "\u{feff}mnt/0/listed/0\r\n\r\nmnt/0/missing\r\nstripefs:/tree\r\nmnt/0/tree/inner/7\r\nmnt/0/listed/1";
    fs::write(cluster.get_directory().join("list"), list).unwrap();
    let output = cluster.build_command("migrate -p flash --json --files-from list").output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert_contains(&String::from_utf8_lossy(&output.stderr), "mnt/0/missing");
    let reports: Vec<Value> = output
        .stdout
        .split_inclusive(|&byte| byte == b'\n')
        .map(|line| serde_json::from_slice(line).unwrap())
        .collect();
    assert!(
        reports.len() == 152 && reports.iter().all(|report| report["phase"] == "finished"),
        "{reports:?}"
    );
    assert_eq!(list_target_field(&cluster, "referenced_replica_count"), [1, 1, 152, 152]);

    fs::rename(cluster.get_path(0, "listed/2"), cluster.get_path(0, "line\nbreak")).unwrap();
    fs::write(cluster.get_directory().join("list"), "mnt/0/line\nbreak\0").unwrap();
    assert_contains(&cluster.run_failing_command("migrate --files-from list"), "pass -0");
    assert_eq!(
        cluster.run_command("migrate -p flash --detach -0 --files-from list"),
        "153 mnt/0/line\\nbreak\n"
    );
    cluster.run_command("migration wait");
    assert_eq!(list_target_field(&cluster, "referenced_replica_count"), [0, 0, 153, 153]);
    assert_files(&cluster, "tree/inner", 150, KIB);
}

#[test]
fn a_paused_migration_keeps_its_progress_and_says_why_files_wait() {
    let cluster = TestCluster::start(4, 1);
    let content = cluster.create_striped_file("file", "-c 1", 16 * MIB);
    let first = cluster.query_json("migrate --detach -W 4 mnt/0/file")["id"].clone();
    let show = |id: &Value| cluster.query_json(&format!("migration show {id}"));
    wait_until("the time left is estimated", || show(&first)["remaining_seconds"].as_f64() > Some(0.0));
    cluster.run_command(&format!("migration pause {first}"));
    let second = cluster.query_json("migrate --detach mnt/0/file");
    assert_eq!(second["wait_reason"], format!("migration {first} of the same file runs first"));
    assert_contains(&cluster.run_command("migration list"), "waiting: it is paused");
    std::thread::sleep(std::time::Duration::from_secs(2));
    let copied_bytes = show(&first)["copied_bytes"].clone();
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert!(show(&first)["copied_bytes"] == copied_bytes && copied_bytes.as_u64() > Some(0));

    cluster.run_command(&format!("migration cancel {}", second["id"]));
    assert_contains(&cluster.run_failing_command(&format!("migration wait {}", second["id"])), "cancelled");
    fs::rename(cluster.get_path(0, "file"), cluster.get_path(0, "renamed")).unwrap();
    assert_eq!(show(&first)["path"], "/renamed");
    run_under_writes(&cluster, "renamed", content, || {
        cluster.run_command(&format!("migration resume {first}"));
        cluster.run_command(&format!("migration wait {first}"));
    });
}

#[test]
fn copies_are_added_compared_and_dropped_under_writes() {
    let cluster = TestCluster::start(4, 1);
    fs::create_dir(cluster.get_path(0, "run")).unwrap();
    cluster.run_command("setstripe -E 512K -c 1 -S 64K -E eof -c 3 -S 128K mnt/0/run");
    let count_copies =
        || cluster.list_object_servers("run/file").iter().map(BTreeSet::len).collect::<Vec<_>>();
    let content = generate_data(1, 2 * MIB);
    fs::write(cluster.get_path(0, "run/file"), &content).unwrap();
    run_under_writes(&cluster, "run/file", content, || {
        assert_contains(&cluster.run_failing_command("mirror extend -N 3 mnt/0/run/file"), "failure domains");
        cluster.run_command("mirror extend -N 2 mnt/0/run/file");
        assert_eq!(count_copies(), [4; 4]);
        let report = cluster.query_json("mirror verify mnt/0/run");
        assert!(report["equal_bytes"].as_u64() > Some(MIB as u64) && report["mirror_count"] == 4, "{report}");
        cluster.run_command("mirror split -N 2 mnt/0/run/file");
        assert_eq!(count_copies(), [2; 4]);
        assert_contains(&cluster.run_failing_command("mirror split mnt/0/run/file"), "2 must remain");
    });
    wait_until("the dropped copies are freed", || {
        list_target_field(&cluster, "stored_replica_count").iter().sum::<u64>() == 8
    });
}

/// Inverts the first byte of `pattern` on server 1.
fn corrupt_second_copy(cluster: &TestCluster, pattern: &[u8]) {
    let mut directories = vec![cluster.get_data_directory(NodeName { kind: NodeKind::Storage, index: 1 })];
    let mut corrupted_count = 0;
    while let Some(path) = directories.pop() {
        if path.is_dir() {
            directories.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else if let Some(offset) =
            fs::read(&path).unwrap().windows(pattern.len()).position(|bytes| bytes == pattern)
        {
            fs::File::options()
                .write(true)
                .open(path)
                .unwrap()
                .write_all_at(&[!pattern[0]], offset as u64)
                .unwrap();
            corrupted_count += 1;
        }
    }
    assert_eq!(corrupted_count, 1);
}

#[test]
fn verify_continues_after_a_corrupt_block() {
    let cluster = TestCluster::start(2, 1);
    let content = cluster.create_striped_file("file", "-c 1", MIB);
    for offset in [5000, 900_000] {
        corrupt_second_copy(&cluster, &content[offset..offset + 32]);
    }
    assert_contains(&cluster.run_failing_command("mirror verify mnt/0/file"), "2 ranges");
}

#[test]
fn verify_expects_the_old_copy_count_of_frozen_objects() {
    let cluster = TestCluster::start(3, 1);
    cluster.create_striped_file("file", "-c 1", 2 * MIB);
    cluster.run_command("migrate -N 3 -W 1K --detach mnt/0/file");
    wait_until("the conversion has swapped", || cluster.list_object_servers("file")[0].len() == 3);
    cluster.run_command("wait");
    cluster.run_command("mirror verify mnt/0/file");
}

#[test]
fn verify_reports_a_corrupt_copy() {
    let cluster = TestCluster::start(2, 1);
    let content = cluster.create_striped_file("file", "-c 1", MIB);
    cluster.run_command("mirror verify mnt/0/file");
    corrupt_second_copy(&cluster, &content[5000..5032]);
    assert_contains(
        &cluster.run_failing_command("mirror verify mnt/0/file"),
        "on server 1 do not match their checksum",
    );
    wait_until("the copy is repaired", || {
        cluster.build_command("mirror verify mnt/0/file").output().unwrap().status.success()
    });
    assert_content(&cluster.open_file(0, "file"), &content);
}

#[test]
fn stop_and_destroy_checks_follow_the_copies() {
    let cluster = TestCluster::start(2, 1);
    create_files(&cluster, "data", 3, KIB);
    let check = |arguments: &str| {
        let output = cluster.build_command(&format!("server {arguments}")).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        assert_eq!(output.status.success(), !text.starts_with("not "), "{text}");
        text
    };
    assert_contains(&check("ok-to-stop 0"), "/data/2: too few other failure domains");
    cluster.run_command("server add --count 2 --failure-domain rack");
    assert_eq!(check("ok-to-stop 0"), "ok to stop\n");
    assert_contains(&check("ok-to-stop 0-1"), "/data/0: no other available server has a complete copy");
    assert_contains(&check("safe-to-destroy 0"), "holds 3 replicas");
    assert_contains(&check("safe-to-destroy 2"), "drain it first");

    cluster.run_command("server add");
    cluster.run_command("server drain --wait 0-1");
    assert_eq!(check("safe-to-destroy 0-1"), "safe to destroy\n");
    assert_eq!(check("ok-to-stop 2"), "ok to stop\n");
    // Only one other server is active, and the drained ones take no data.
    assert_contains(&check("ok-to-stop 2-3"), "too few other failure domains");
    cluster.run_command("cluster kill storage-0 storage-1 storage-4");
    wait_until("the last copies are known", || check("ok-to-stop 2-3").contains("no other available server"));
    cluster.run_command("cluster start storage-4");
    assert_content(&fs::File::open(cluster.get_path(0, "data/1")).unwrap(), &generate_data(1, KIB));
}

#[test]
fn cancelling_a_drain_aborts_its_running_migrations() {
    let cluster = TestCluster::start(2, 1);
    let content = cluster.create_striped_file("file", "-c 1", 64 * MIB);
    cluster.run_command("server add --bandwidth-limit 1");
    cluster.run_command("server drain 0");
    wait_until("the drain copies", || cluster.query_json("migration list")[0]["phase"] == "copying");
    cluster.run_command("server drain --cancel 0");
    assert_contains(&cluster.run_failing_command("migration wait 1"), "the drain was cancelled");
    cluster.wait_until_quiescent();
    assert_eq!(list_target_field(&cluster, "stored_replica_count"), [1, 1, 0]);
    assert_content(&cluster.open_file(0, "file"), &content);
}
