//! Adds, loses and removes the flash directories of running servers.

use std::fs;
use std::path::Path;

use stripefs_local::NodeName;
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

    cluster.kill_node(node).unwrap();
    fs::rename(&flash, &unmounted).unwrap();
    assert!(cluster.start_node(node).and_then(|()| cluster.wait_until_ready(node)).is_err());
    assert_contains(&fs::read_to_string(cluster.get_log_path(node)).unwrap(), "delete the file needs-flash");
    fs::rename(&unmounted, &flash).unwrap();
    start_server(&cluster, node);
    wait_until("the journal is active again", || marker.exists());
    write_and_verify();

    cluster.kill_node(node).unwrap();
    fs::remove_dir_all(&flash).unwrap();
    fs::remove_file(&marker).unwrap();
    start_server(&cluster, node);
    wait_until("the loss is reported", || {
        cluster.list_health_codes().iter().any(|code| code == "FLASH_FAILED")
    });
    write_and_verify();

    fs::create_dir(&flash).unwrap();
    restart_with_flash(&cluster, node, Some(&flash));
    wait_until("the new journal is active", || marker.exists());
    restart_with_flash(&cluster, node, None);
    write_and_verify();
}
