//! `stripefs bench`: runs that pass, and each kind of failure that it must detect.

use std::os::unix::fs::FileExt;
use std::process::{Child, Output};
use std::time::Duration;
use std::{fs, thread};

use serde_json::Value;
use stripefs_local::NodeName;

use crate::fixture::{
    CommandRunner, TestCluster, assert_contains, expect_failure, expect_success, wait_until,
};

const SMALL_LOAD: &str = "--clients 6 --writers 3 --size 3M --record-size 47001 --files 5 --file-size 5K";

fn start_part(cluster: &TestCluster, arguments: &str) -> Child {
    cluster.build_command(&format!("bench {SMALL_LOAD} {arguments}")).spawn().unwrap()
}

fn wait_for_part(part: Child) -> Output {
    part.wait_with_output().unwrap()
}

fn parse_result(output: &Output) -> Value {
    serde_json::from_slice(&output.stdout).unwrap_or_else(|error| panic!("{error}: {output:?}"))
}

fn wait_for_size(cluster: &TestCluster, path: &str, size: u64) {
    let has_size = || fs::metadata(cluster.get_path(0, path)).is_ok_and(|metadata| metadata.len() >= size);
    wait_until("the file is written", has_size);
}

#[test]
fn two_parts_run_every_scenario_and_merge_one_result() {
    let cluster = TestCluster::start(5, 2);
    let flags = "--name run --count 2 --duration 1 --stripe-count 2 --drain 1 --json";
    let parts = [0, 1].map(|index| start_part(&cluster, &format!("mnt/{index} --index {index} {flags}")));
    let [first, second] = parts.map(wait_for_part);
    assert_eq!(expect_success(second), "");
    let result = parse_result(&first);
    expect_success(first);
    let scenarios = result["scenarios"].as_array().unwrap();
    let get_scenario = |name| scenarios.iter().find(|scenario| scenario["scenario"] == name).unwrap();
    let get_figure = |scenario, name: &str| get_scenario(scenario)["figures"][name].as_f64().unwrap();
    let sum_calls = |scenario, name: &str, field: &str| -> u64 {
        let calls = get_scenario(scenario)["calls"].as_array().unwrap().iter();
        calls.filter(|call| call["call"] == name).map(|call| call[field].as_u64().unwrap()).sum()
    };
    for scenario in ["bandwidth", "checkpoint"] {
        let written_size = sum_calls(scenario, "checkpoint write", "bytes");
        assert!(written_size > 0);
        assert_eq!(sum_calls(scenario, "checkpoint read", "bytes"), written_size);
    }
    assert!(get_figure("network", "two_copies_bytes_per_second") > 0.0);
    assert_eq!(sum_calls("open", "open", "count"), 6);
    assert!(get_figure("swap", "stale_requests") >= 1.0);
    assert_eq!(get_figure("queue", "migrated_files"), 5.0);
    assert_eq!(get_figure("idle", "storage_requests_per_client_per_second"), 0.0);
    let nodes = scenarios.iter().flat_map(|scenario| scenario["nodes"].as_array().unwrap());
    assert!(
        nodes
            .filter(|node| node["role"] == "leader")
            .any(|node| node["max"]["connection_count"].as_u64() >= Some(5))
    );
    cluster.run_command("server safe-to-destroy 1");
    assert_eq!(fs::read_dir(cluster.get_mount_point(0)).unwrap().count(), 0);
}

#[test]
fn a_changed_byte_fails_the_run() {
    let cluster = TestCluster::start(2, 1);
    let part = start_part(&cluster, "stripefs:/ --name run --scenario open --duration 4 --json");
    let path = "stripefs-bench-run/0-open/shared";
    wait_for_size(&cluster, path, 6 << 14);
    let (file, mut byte, offset) = (cluster.open_file(0, path), [0], (6 << 14) - 1);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
    let output = wait_for_part(part);
    let scenario = &parse_result(&output)["scenarios"][0];
    // The client reads its record twice, and the change may come before the first read.
    assert!(matches!(scenario["wrong_byte_count"].as_u64(), Some(1 | 2)), "{scenario}");
    assert_contains(&expect_failure(output), "files remain in stripefs:/stripefs-bench-run");
}

#[test]
fn an_outage_fails_the_run_with_stalls_and_errors() {
    let cluster = TestCluster::start(2, 1);
    let part = start_part(&cluster, "mnt/0 --name run --scenario checkpoint --duration 5 --rate 20 --json");
    wait_for_size(&cluster, "stripefs-bench-run/0-checkpoint/checkpoint", 1);
    let servers = [0, 1].map(NodeName::for_storage);
    cluster.kill_nodes(&servers).unwrap();
    thread::sleep(Duration::from_secs(7));
    cluster.start().unwrap();
    let output = wait_for_part(part);
    let scenario = &parse_result(&output)["scenarios"][0];
    assert!(
        scenario["stall_count"].as_u64() > Some(0) && scenario["error_count"].as_u64() > Some(0),
        "{scenario}"
    );
    assert_eq!(scenario["wrong_byte_count"], 0);
    expect_failure(output);
}

#[test]
fn launch_mistakes_are_named() {
    let cluster = TestCluster::start(2, 0);
    let start =
        |arguments: &str| start_part(&cluster, &format!("stripefs:/ --scenario idle --count 2 {arguments}"));
    let expect_error = |part, expected| assert_contains(&expect_failure(wait_for_part(part)), expected);
    expect_error(start(""), "needs a --name");
    expect_error(start("--name a --index 2"), "--index 2 is not below --count 2");
    expect_error(start("--name a --timeout 3"), "did not arrive within --timeout 3: 1");
    expect_error(start("--name a --index 1"), "part 0 failed");
    for part in [start("--name b"), start("--name b")] {
        expect_error(part, "two parts have index 0");
    }
    for part in [start("--name c --duration 9"), start("--name c --index 1")] {
        expect_error(part, "different flags");
    }
}
