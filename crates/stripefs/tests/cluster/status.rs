//! The status is true while servers are down, also just after a leader change.

use std::collections::BTreeSet;
use std::fs;

use serde_json::Value;
use stripefs_local::{NodeKind, NodeName};

use crate::fixture::{CommandRunner, TestCluster, assert_contains, wait_until};
use crate::workload::list_items;

/// More than a status lists.
const FILE_COUNT: usize = 130;

/// Creates `/DIRECTORY/0` and so on, each with one object on the two `servers`.
fn create_files(cluster: &TestCluster, directory: &str, servers: &str, count: usize) -> BTreeSet<String> {
    fs::create_dir(cluster.get_path(0, directory)).unwrap();
    cluster.run_command(&format!("setstripe -c 1 -o {servers} mnt/0/{directory}"));
    let names: Vec<_> = (0..count).map(|index| format!("{directory}/{index}")).collect();
    names.iter().for_each(|name| fs::write(cluster.get_path(0, name), name).unwrap());
    names.iter().map(|name| format!("/{name}")).collect()
}

fn list_files(cluster: &TestCluster, state: &str) -> BTreeSet<String> {
    let output = cluster.run_command("status --list-files --json");
    let files: Vec<Value> = output.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(files.iter().all(|file| file["state"] == state), "{output}");
    let paths: BTreeSet<_> = files.iter().map(|file| file["path"].as_str().unwrap().to_owned()).collect();
    assert_eq!(paths.len(), files.len());
    paths
}

fn find_check<'a>(status: &'a Value, code: &str) -> &'a Value {
    let check = list_items(&status["health"]["checks"]).find(|check| check["code"] == code);
    check.unwrap_or_else(|| panic!("expected {code} in {status}"))
}

/// Returns the first status that shows `server_count` servers as down, and has current counts.
fn wait_for_outage(cluster: &TestCluster, server_count: usize) -> Value {
    let mut status = Value::Null;
    // The counts are taken before the list of servers, so one more status must follow the detection.
    for _ in 0..2 {
        wait_until("the servers are down", || {
            status = cluster.query_json("status");
            list_items(&status["servers"]).filter(|server| server["is_up"] == false).count() == server_count
                && status["data"]["are_counts_outdated"] == false
        });
    }
    status
}

#[test]
fn files_whose_copies_are_all_down_are_an_error_and_each_object_counts_once() {
    let cluster = TestCluster::start(4, 1);
    let expected = create_files(&cluster, "unavailable", "0,1", FILE_COUNT);
    create_files(&cluster, "healthy", "2,3", 2 * FILE_COUNT);
    assert_eq!(cluster.run_command("status --list-files"), "");
    cluster.run_command("cluster kill storage-0 storage-1");
    let status = wait_for_outage(&cluster, 2);
    assert_eq!(status["health"]["status"], "error");
    assert_eq!(status["data"]["degraded_object_count"], FILE_COUNT);
    assert_eq!(status["data"]["unavailable_file_count"], FILE_COUNT);
    assert_eq!(status["data"]["needed_servers"], serde_json::json!([0, 1]));
    let summary = find_check(&status, "DATA_UNAVAILABLE")["summary"].as_str().unwrap();
    assert_contains(summary, &format!("{FILE_COUNT} files"));
    assert_contains(summary, "storage-0, storage-1");
    assert!(!cluster.run_command("status").contains("repair is automatic"));
    assert_eq!(list_files(&cluster, "unavailable"), expected);

    cluster.run_command("cluster start storage-1");
    wait_until("one copy is enough", || cluster.query_json("status")["health"]["status"] == "warning");
    assert_eq!(cluster.run_command("status --list-files"), "");
}

#[test]
fn all_damaged_files_are_counted_and_listed() {
    let cluster = TestCluster::start(4, 1);
    let expected = create_files(&cluster, "lost", "0,1", FILE_COUNT);
    create_files(&cluster, "healthy", "2,3", 3);
    cluster.run_command("cluster kill storage-0 storage-1");
    cluster.run_command("server remove --force storage-0 storage-1");
    wait_until("every file is counted", || {
        cluster.query_json("status")["data"]["damaged_file_count"] == FILE_COUNT
    });
    let text = cluster.run_command("status");
    assert_contains(&text, &format!("DATA_DAMAGED: {FILE_COUNT} files"));
    assert_contains(&text, "status --list-files");
    assert_eq!(list_files(&cluster, "damaged"), expected);
}

#[test]
fn a_new_leader_never_counts_a_dead_server_as_up() {
    let cluster = TestCluster::start(4, 1);
    create_files(&cluster, "files", "0,1", 1);
    let replicas = cluster.list_nodes(NodeKind::Metadata).unwrap();
    for command in ["status --json", "server ok-to-stop --json storage-1"] {
        cluster.kill_nodes(&replicas).unwrap();
        cluster.kill_node(NodeName::for_storage(0)).unwrap();
        replicas.iter().for_each(|&replica| cluster.start_node(replica).unwrap());
        let mut answer = Value::Null;
        wait_until("the new leader answers", || {
            let output = cluster.build_command(command).output().unwrap();
            answer = serde_json::from_slice(&output.stdout).unwrap_or_default();
            answer["servers"].is_array() || answer["is_safe"].is_boolean()
        });
        assert!(answer["servers"][0]["is_up"] == false || answer["is_safe"] == false, "{answer}");
    }
}

#[test]
fn the_progress_of_a_drain_advances_within_a_file_and_survives_a_leader_change() {
    let cluster = TestCluster::start(2, 1);
    fs::write(cluster.get_path(0, "deleted"), vec![1; 16 << 20]).unwrap();
    fs::write(cluster.get_path(0, "moved"), vec![1; 16 << 20]).unwrap();
    let get_drain = || cluster.query_json("status")["drain"].clone();
    cluster.run_command("server add --bandwidth-limit 4");
    cluster.run_command("migration pause --all");
    cluster.run_command("server drain storage-0");
    wait_until("the drain is measured", || get_drain()["total_bytes"] == 32 << 20);
    assert_contains(
        &cluster.run_command("status"),
        "drain of storage-0: 0% of 32 MiB moved, 0 B/s, waiting: ",
    );
    cluster.run_command("wait");
    cluster.delete_file("deleted");
    wait_until("half of the data is gone", || get_drain()["moved_percent"] == 50);

    cluster.kill_nodes(&cluster.list_nodes(NodeKind::Metadata).unwrap()).unwrap();
    cluster.start().unwrap();
    wait_until("the new leader has the same share", || get_drain()["moved_percent"] == 50);
    cluster.run_command("migration resume --all");
    wait_until("a part of the file has moved", || {
        let drain = get_drain();
        (51..100).contains(&drain["moved_percent"].as_u64().unwrap()) && drain["remaining_seconds"].is_u64()
    });
    assert_contains(&cluster.run_command("server drain --wait storage-0"), "safe to switch off");
    assert_contains(&cluster.run_command("server list"), "drain of storage-0: safe to switch off");
    cluster.run_command("server drain --cancel storage-0");
    assert_eq!(get_drain(), Value::Null);
}
