//! State that has gone back in time, or exists twice, never gives a wrong answer.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use stripefs_local::{NodeKind, NodeName, ServerOptions};
use stripefs_node::configuration::Configuration;

use crate::fixture::{
    CommandRunner, TestCluster, assert_contains, expect_success, list_all_nodes, wait_until,
};
use crate::workload::{MIB, assert_content, generate_data};

fn replace_directory(source: &Path, destination: &Path) {
    _ = fs::remove_dir_all(destination);
    expect_success(Command::new("cp").arg("-a").args([source, destination]).output().unwrap());
}

/// Returns the size of each file under `directory`.
fn list_files(directory: &Path) -> Vec<(PathBuf, u64)> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let describe_path = |path: PathBuf| match fs::metadata(&path).unwrap() {
        status if status.is_dir() => list_files(&path),
        status => vec![(path, status.len())],
    };
    let mut files: Vec<_> = paths.flat_map(describe_path).collect();
    files.sort();
    files
}

impl TestCluster {
    fn get_backup_directory(&self, node: NodeName, backup_name: &str) -> PathBuf {
        self.get_directory().join(format!("{backup_name}-{node}"))
    }

    fn back_up_nodes(&self, nodes: &[NodeName], backup_name: &str) {
        for &node in nodes {
            replace_directory(&self.get_data_directory(node), &self.get_backup_directory(node, backup_name));
        }
    }

    fn restore_nodes(&self, nodes: &[NodeName], backup_name: &str) {
        for &node in nodes {
            replace_directory(&self.get_backup_directory(node, backup_name), &self.get_data_directory(node));
        }
    }

    fn launch_nodes(&self, nodes: &[NodeName]) {
        nodes.iter().for_each(|&node| self.start_node(node).unwrap());
    }

    fn restart_nodes(&self, nodes: &[NodeName]) {
        self.kill_nodes(nodes).unwrap();
        self.launch_nodes(nodes);
        nodes.iter().for_each(|&node| self.wait_until_ready(node).unwrap());
    }

    fn change_configuration(&self, node: NodeName, change: impl FnOnce(&mut Configuration)) {
        let directory = self.get_node_directory(node);
        let mut configuration = Configuration::read(&directory).unwrap();
        change(&mut configuration);
        configuration.save(&directory).unwrap();
    }

    fn wait_for_health_code(&self, code: &str) {
        wait_until(code, || {
            let output = self.build_command("status").output().unwrap();
            String::from_utf8_lossy(&output.stdout).contains(code)
        });
    }

    /// Returns a stopped node that has the name of `original`, another address, and the disks of a backup.
    fn create_clone(&self, original: NodeName, backup_name: &str) -> NodeName {
        let clone = self.add_servers(1, &ServerOptions::default()).unwrap()[0];
        self.kill_node(clone).unwrap();
        self.run_command(&format!("server drain {clone}"));
        replace_directory(&self.get_backup_directory(original, backup_name), &self.get_data_directory(clone));
        self.change_configuration(clone, |configuration| {
            configuration.server.name = Some(original.to_string());
            configuration.server.failure_domain = Some(original.to_string());
        });
        clone
    }
}

#[test]
fn rolled_back_metadata_serves_nothing_until_the_newest_is_put_back() {
    let cluster = TestCluster::start(3, 1);
    let [replicas, servers] =
        [NodeKind::Metadata, NodeKind::Storage].map(|kind| cluster.list_nodes(kind).unwrap());
    let older = cluster.create_striped_file("older", "-c 2", MIB);
    cluster.stop().unwrap();
    cluster.back_up_nodes(&replicas, "old");
    cluster.start().unwrap();
    let newer = cluster.create_striped_file("newer", "-c 2", 2 * MIB);
    cluster.stop().unwrap();
    cluster.back_up_nodes(&replicas, "new");

    cluster.restore_nodes(&replicas, "old");
    cluster.launch_nodes(&replicas);
    cluster.wait_for_health_code("METADATA_UNVERIFIED");
    assert_contains(&cluster.run_failing_command("cluster up"), "the metadata was rolled back");
    cluster.wait_for_health_code("METADATA_ROLLED_BACK");
    assert_contains(&cluster.run_failing_command("migration list"), "has seen changes that it lacks");
    // A new leader knows it without any storage server.
    cluster.kill_nodes(&servers).unwrap();
    cluster.restart_nodes(&replicas);
    cluster.wait_for_health_code("METADATA_ROLLED_BACK");

    cluster.stop().unwrap();
    cluster.restore_nodes(&replicas, "new");
    cluster.start().unwrap();
    assert_content(&cluster.open_file(0, "older"), &older);
    assert_content(&cluster.open_file(0, "newer"), &newer);
}

#[test]
fn running_servers_detect_a_rollback_that_lost_only_a_name() {
    let cluster = TestCluster::start(2, 1);
    let replicas = cluster.list_nodes(NodeKind::Metadata).unwrap();
    cluster.kill_nodes(&replicas).unwrap();
    cluster.back_up_nodes(&replicas, "old");
    cluster.launch_nodes(&replicas);
    fs::create_dir(cluster.get_path(0, "directory")).unwrap();
    cluster.run_command("wait");
    cluster.kill_nodes(&replicas).unwrap();
    cluster.restore_nodes(&replicas, "old");
    cluster.launch_nodes(&replicas);
    cluster.wait_for_health_code("METADATA_ROLLED_BACK");
}

#[test]
fn tier_proves_a_rollback_of_all_disks_and_keeps_its_copies() {
    let cluster = TestCluster::start(2, 1);
    let mut nodes = list_all_nodes(&cluster);
    nodes.retain(|node| node.kind != NodeKind::Mount);
    cluster.create_striped_file("file", "-c 1", MIB);
    wait_until("the tier is configured", || !cluster.query_json("status")["tier"].is_null());
    cluster.stop().unwrap();
    cluster.back_up_nodes(&nodes, "old");
    cluster.start().unwrap();
    cluster.create_striped_file("released", "-c 1", 2 * MIB);
    cluster.run_command("archive mnt/0/released");
    cluster.run_command("release mnt/0/released");
    cluster.stop().unwrap();
    let objects = list_files(&cluster.get_tier_directory());

    cluster.restore_nodes(&nodes, "old");
    // A storage server that registers after the discovery exits.
    nodes.iter().for_each(|&node| _ = cluster.start_node(node));
    cluster.wait_for_health_code("the archive tier has copy 1");
    assert_eq!(list_files(&cluster.get_tier_directory()), objects);
}

#[test]
fn clones_of_running_servers_are_refused_and_displaced_originals_return() {
    let cluster = TestCluster::start(2, 2);
    let originals = cluster.list_nodes(NodeKind::Storage).unwrap();
    cluster.create_striped_file("file", "-c 1", MIB);
    cluster.kill_nodes(&originals).unwrap();
    cluster.back_up_nodes(&originals, "old");
    cluster.restart_nodes(&originals);
    let expected = generate_data(7, MIB);
    cluster.open_file(0, "file").write_all_at(&expected, 0).unwrap();
    let clones: Vec<_> = originals.iter().map(|&original| cluster.create_clone(original, "old")).collect();

    for &clone in &clones {
        let result = cluster.start_node(clone).and_then(|()| cluster.wait_until_ready(clone));
        assert!(result.is_err());
        assert_contains(&fs::read_to_string(cluster.get_log_path(clone)).unwrap(), "is running at");
    }
    assert_content(&cluster.open_file(0, "file"), &expected);

    // Nothing tells them from a move of the servers while the originals are down.
    cluster.kill_nodes(&originals).unwrap();
    cluster.restart_nodes(&clones);
    // The first mount has the right bytes in its cache if the file was sealed before its last read.
    assert_eq!(fs::read(cluster.get_path(1, "file")).unwrap_err().raw_os_error(), Some(libc::EIO));
    cluster.kill_nodes(&clones).unwrap();
    cluster.restart_nodes(&originals);
    assert_content(&cluster.open_file(0, "file"), &expected);
    wait_until("the cluster is healthy", || cluster.list_health_codes().is_empty());
}

/// The rollback stays unnoticed, because no heartbeat reaches a leader between the backup and the restart.
fn roll_back_one_copy_and_stop_the_other(forgets_counter: bool) {
    let cluster = TestCluster::start(3, 1);
    let replicas = cluster.list_nodes(NodeKind::Metadata).unwrap();
    let [rolled_back, stopped] = [0, 1].map(NodeName::for_storage);
    cluster.create_striped_file("file", "-c 1 -o 0,1", MIB);
    let file = cluster.open_file(0, "file");
    file.write_all_at(b"old", 0).unwrap();
    cluster.kill_nodes(&replicas).unwrap();
    cluster.pause_node(rolled_back).unwrap();
    cluster.back_up_nodes(&[rolled_back], "old");
    cluster.resume_node(rolled_back).unwrap();
    file.write_all_at(b"new", 0).unwrap();
    cluster.kill_nodes(&[rolled_back, stopped]).unwrap();
    cluster.restore_nodes(&[rolled_back], "old");
    if forgets_counter {
        delete_counter_records(&cluster.get_data_directory(rolled_back));
    }
    cluster.launch_nodes(&replicas);
    cluster.restart_nodes(&[rolled_back]);

    let (sender, receiver) = mpsc::channel();
    let reader = thread::spawn(move || {
        let mut data = [0; 3];
        sender.send(file.read_exact_at(&mut data, 0).map(|()| data).unwrap()).unwrap();
    });
    assert_eq!(receiver.recv_timeout(Duration::from_secs(6)), Err(mpsc::RecvTimeoutError::Timeout));
    cluster.restart_nodes(&[stopped]);
    assert_eq!(&receiver.recv().unwrap(), b"new");
    reader.join().unwrap();
}

/// Deletes what a reboot would, for the targets under `directory`.
fn delete_counter_records(directory: &Path) {
    let records = format!("/dev/shm/stripefs-counters-{}", rustix::process::geteuid().as_raw());
    for path in fs::read_dir(records).unwrap().map(|entry| entry.unwrap().path()) {
        let content = fs::read(&path).unwrap_or_default();
        if String::from_utf8_lossy(&content).contains(directory.to_str().unwrap()) {
            fs::remove_file(path).unwrap();
        }
    }
}

#[test]
fn read_waits_for_the_other_copy_after_a_rollback_within_one_heartbeat() {
    roll_back_one_copy_and_stop_the_other(false);
}

#[test]
fn read_waits_for_the_other_copy_after_a_reboot_with_such_a_rollback() {
    roll_back_one_copy_and_stop_the_other(true);
}

#[test]
fn intact_copy_serves_alone_after_a_crash_and_after_a_reboot_with_a_sealed_file() {
    let cluster = TestCluster::start(3, 1);
    let [restarted, stopped] = [0, 1].map(NodeName::for_storage);
    let sealed = cluster.create_striped_file("sealed", "-c 1 -o 0,1", MIB);
    cluster.run_command("archive mnt/0/sealed");
    let unsealed = cluster.create_striped_file("unsealed", "-c 1 -o 0,1", MIB);
    let file = cluster.open_file(0, "unsealed");
    cluster.kill_nodes(&[restarted, stopped]).unwrap();
    cluster.restart_nodes(&[restarted]);
    assert_content(&file, &unsealed);

    cluster.kill_node(restarted).unwrap();
    delete_counter_records(&cluster.get_data_directory(restarted));
    cluster.restart_nodes(&[restarted]);
    assert_content(&cluster.open_file(0, "sealed"), &sealed);
}

#[test]
fn changed_failure_domain_is_reported_and_repaired() {
    change_failure_domain(true);
}

#[test]
fn changed_failure_domain_of_an_unsealed_file_is_reported_and_repaired() {
    change_failure_domain(false);
}

fn change_failure_domain(is_sealed: bool) {
    let cluster = TestCluster::start(3, 1);
    let expected = cluster.create_striped_file("file", "-c 1 -o 0,1", MIB);
    if is_sealed {
        cluster.run_command("archive mnt/0/file");
    }
    let [moved, spare] = [1, 2].map(NodeName::for_storage);
    cluster.kill_node(spare).unwrap();
    cluster.wait_for_health_code("SERVER_DOWN");
    cluster.kill_node(moved).unwrap();
    cluster.wait_for_health_code("TOO_FEW_FAILURE_DOMAINS");
    cluster.change_configuration(moved, |configuration| {
        configuration.server.failure_domain = Some("storage-0".into());
    });
    cluster.restart_nodes(&[moved]);
    wait_until("the missing redundancy is reported", || {
        let status = String::from_utf8(cluster.build_command("status").output().unwrap().stdout).unwrap();
        // A seal during the outage drops the absent copy, so that no two share a domain.
        status.contains("FAILURE_DOMAIN_SHARED") || (!is_sealed && status.contains("DATA_DEGRADED"))
    });
    cluster.restart_nodes(&[spare]);
    cluster.run_command("wait");
    assert!(cluster.list_health_codes().is_empty());
    assert!(cluster.list_file_servers("file").contains(&2));
    assert_content(&cluster.open_file(0, "file"), &expected);
}

#[test]
fn copy_count_above_the_failure_domain_count_is_refused() {
    let cluster = TestCluster::start(3, 1);
    fs::create_dir(cluster.get_path(0, "directory")).unwrap();
    fs::write(cluster.get_path(0, "empty"), "").unwrap();
    for name in ["new", "empty", "directory"] {
        let error = cluster.run_failing_command(&format!("setstripe -N 4 stripefs:/{name}"));
        assert_contains(&error, "4 copies need as many failure domains, and the file may use 3");
    }
    assert_contains(
        &cluster.run_failing_command("setstripe -N 4 mnt/0/new"),
        "4 copies need as many failure domains",
    );
    assert!(!cluster.get_path(0, "new").exists());
    cluster.run_command("setstripe -N 3 mnt/0/new");
}
