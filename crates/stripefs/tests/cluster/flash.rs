//! Adds, loses and removes the flash directories of running servers.

use std::fs;
use std::path::Path;

use stripefs_local::{ClusterOptions, NodeName, ServerOptions};
use stripefs_node::configuration::Configuration;

use crate::fixture::{CommandRunner, TestCluster, assert_contains, wait_until};
use crate::workload::{MIB, assert_content};

fn start_server(cluster: &TestCluster, node: NodeName) {
    cluster.start_node(node).unwrap();
    cluster.wait_until_ready(node).unwrap();
}

fn restart_with_flash(cluster: &TestCluster, node: NodeName, flash_directory: Option<&Path>) {
    let directory = cluster.get_node_directory(node);
    let mut configuration = Configuration::read(&directory).unwrap();
    configuration.server.flash_directory = flash_directory.map(Path::to_owned);
    configuration.server.flash_capacity_bytes = flash_directory.map(|_| 4 * MIB as u64);
    configuration.save(&directory).unwrap();
    cluster.stop_nodes(&[node]).unwrap();
    start_server(cluster, node);
}

/// Writes until the first target of `node` has `needs-flash`. A flush that a busy machine delays removes that file until a
/// later flush.
fn wait_for_marker(cluster: &TestCluster, node: NodeName) {
    wait_until("the journal is in use", || {
        fs::write(cluster.get_path(0, "probe"), "x").unwrap();
        has_marker(cluster, node)
    });
}

fn has_marker(cluster: &TestCluster, node: NodeName) -> bool {
    cluster.get_data_directory(node).join("0/needs-flash").exists()
}

fn kill_with_marker(cluster: &TestCluster, node: NodeName) {
    wait_until("a crash leaves the marker", || {
        start_server(cluster, node);
        wait_for_marker(cluster, node);
        cluster.kill_node(node).unwrap();
        has_marker(cluster, node)
    });
}

#[test]
fn flash_is_added_lost_and_removed_without_a_wrong_answer() {
    let (cluster, node) = (TestCluster::start(2, 1), NodeName::for_storage(0));
    let [flash, unmounted] = ["flash", "unmounted"].map(|name| cluster.get_node_directory(node).join(name));
    let marker = cluster.get_data_directory(node).join("0/needs-flash");
    let mut contents = Vec::new();
    let mut write_and_verify = || {
        contents.push(cluster.create_striped_file(&format!("file-{}", contents.len()), "-c 1 -i 0", MIB));
        for (index, expected) in contents.iter().enumerate() {
            assert_content(&cluster.open_file(0, &format!("file-{index}")), expected);
        }
    };
    write_and_verify();

    fs::create_dir(&flash).unwrap();
    restart_with_flash(&cluster, node, Some(&flash));
    wait_until("the journal is active", || cluster.query_json("status")["flash"]["active_target_count"] == 1);
    assert_contains(&cluster.run_command("status"), "flash: active on 1 of 1 targets");
    write_and_verify();

    kill_with_marker(&cluster, node);
    fs::rename(&flash, &unmounted).unwrap();
    assert!(cluster.start_node(node).and_then(|()| cluster.wait_until_ready(node)).is_err());
    assert_contains(&fs::read_to_string(cluster.get_log_path(node)).unwrap(), "delete the file needs-flash");
    fs::rename(&unmounted, &flash).unwrap();
    start_server(&cluster, node);
    wait_for_marker(&cluster, node);
    write_and_verify();

    kill_with_marker(&cluster, node);
    fs::remove_dir_all(&flash).unwrap();
    fs::remove_file(&marker).unwrap();
    start_server(&cluster, node);
    wait_until("the loss is reported", || {
        cluster.list_health_codes().iter().any(|code| code == "FLASH_FAILED")
    });
    write_and_verify();

    fs::create_dir(&flash).unwrap();
    restart_with_flash(&cluster, node, Some(&flash));
    wait_for_marker(&cluster, node);
    restart_with_flash(&cluster, node, None);
    write_and_verify();
}

#[test]
fn a_flash_directory_whose_device_is_not_mounted_counts_as_absent() {
    let (cluster, node) = (TestCluster::start(2, 1), NodeName::for_storage(0));
    let [flash, record_path] =
        ["flash", "disks.toml"].map(|name| cluster.get_node_directory(node).join(name));
    fs::create_dir(&flash).unwrap();
    restart_with_flash(&cluster, node, Some(&flash));
    wait_for_marker(&cluster, node);
    cluster.stop_nodes(&[node]).unwrap();

    // As if the directory had been a mount point at that start.
    let (record, key) = (fs::read_to_string(&record_path).unwrap(), format!("{flash:?} = "));
    let line = record.lines().find(|line| line.starts_with(&key)).expect("the mount point is recorded");
    fs::write(&record_path, record.replace(line, &format!("{key}{flash:?}"))).unwrap();
    fs::remove_dir_all(&flash).and_then(|()| fs::create_dir(&flash)).unwrap();
    start_server(&cluster, node);
    wait_until("the absence is reported", || {
        cluster.list_health_codes().iter().any(|code| code == "FLASH_FAILED")
    });
    assert_eq!(fs::read_dir(&flash).unwrap().count(), 0);
}

#[test]
fn a_stop_fails_while_a_target_still_needs_its_flash() {
    let server = ServerOptions { target_count: 2, ..ServerOptions::default() };
    let options = ClusterOptions { server_count: 2, mount_count: 0, server, ..ClusterOptions::default() };
    let (cluster, node) = (TestCluster::start_with_options(&options), NodeName::for_storage(0));
    let flash = cluster.get_node_directory(node).join("flash");
    fs::create_dir(&flash).unwrap();
    restart_with_flash(&cluster, node, Some(&flash));
    cluster.stop_nodes(&[node]).unwrap();
    let read_log = || fs::read_to_string(cluster.get_log_path(node)).unwrap();
    assert!(!read_log().contains("keep the flash directory"));

    fs::write(cluster.get_data_directory(node).join("0/needs-flash"), "").unwrap();
    start_server(&cluster, node);
    assert_contains(&cluster.run_command("status"), "flash directory that is absent");
    cluster.stop_nodes(&[node]).unwrap();
    assert_contains(&read_log(), "keep the flash directory");
}
