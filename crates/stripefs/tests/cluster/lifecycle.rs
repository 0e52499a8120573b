//! Starting and stopping clusters and nodes.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Stdio};

use rustix::process::Signal;
use stripefs_local::{ClusterOptions, LocalCluster, NodeName, ServerOptions};

use crate::fixture::{
    ClusterPermit, CommandRunner, TestCluster, assert_contains, build_command, expect_failure,
    expect_success, get_launcher, list_all_nodes, wait_until,
};
use crate::workload::{MIB, assert_content, send_signal};

pub fn is_mounted_below(directory: &Path) -> bool {
    fs::read_to_string("/proc/self/mounts").unwrap().contains(directory.to_str().unwrap())
}

pub fn count_processes_using(directory: &Path) -> usize {
    let processes = fs::read_dir("/proc").unwrap().flatten();
    let commands = processes.filter_map(|process| fs::read_to_string(process.path().join("cmdline")).ok());
    commands.filter(|command| command.contains(directory.to_str().unwrap())).count()
}

#[test]
fn down_keeps_the_data_and_tolerates_dead_and_paused_nodes() {
    let server = ServerOptions { target_count: 2, ..ServerOptions::default() };
    let cluster = TestCluster::start_with_options(&ClusterOptions {
        server_count: 3,
        mount_count: 2,
        server,
        ..Default::default()
    });
    let expected = cluster.create_striped_file("file", "-c -1 -S 64K", MIB);
    assert_eq!(cluster.run_command("getstripe -c mnt/0/file"), "6\n");
    cluster.run_command("cluster kill storage-1 mount-1");
    cluster.run_command("cluster pause meta-2");
    cluster.run_command("cluster down");
    assert_eq!(count_processes_using(cluster.get_directory()), 0);
    assert!(!is_mounted_below(cluster.get_directory()));
    cluster.run_command("cluster down");

    assert_contains(&cluster.run_failing_command("cluster up --servers 2"), "already has 3");
    cluster.run_command("cluster up --mounts 3");
    assert_content(&cluster.open_file(2, "file"), &expected);
}

#[test]
fn start_replaces_a_dead_mount_and_ignores_a_running_node() {
    let cluster = TestCluster::start(2, 1);
    let expected = cluster.create_striped_file("file", "-c 2", MIB);
    let processes = cluster.query_json("cluster list");
    cluster.run_command("cluster start mount-0 storage-0");
    assert_eq!(cluster.query_json("cluster list"), processes);
    cluster.run_command("cluster kill mount-0");
    assert!(fs::read(cluster.get_path(0, "file")).is_err());
    cluster.run_command("cluster start mount-0");
    assert_content(&cluster.open_file(0, "file"), &expected);
    assert_contains(&cluster.run_failing_command("cluster start storage-9"), "no node storage-9");
}

#[test]
fn process_named_by_a_stale_pid_file_is_not_signalled() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::create(directory.path(), get_launcher(), &ClusterOptions::default()).unwrap();
    let mut bystander = ChildGuard(std::process::Command::new("sleep").arg("600").spawn().unwrap());
    for node in list_all_nodes(&cluster) {
        fs::write(cluster.get_node_directory(node).join("pid"), format!("{}\n", bystander.0.id())).unwrap();
    }
    cluster.stop().unwrap();
    cluster.delete().unwrap();
    assert_eq!(bystander.0.try_wait().unwrap(), None);
}

#[test]
fn idle_storage_server_uses_less_than_64_mib() {
    let cluster = TestCluster::start(2, 0);
    let process_id = cluster.find_process_id(NodeName::for_storage(0)).unwrap().unwrap();
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let resident_kib = status.split_once("VmRSS:").unwrap().1.split_whitespace().next().unwrap();
    assert!(resident_kib.parse::<usize>().unwrap() < 64 * 1024, "{resident_kib} KiB are resident");
}

pub struct ChildGuard(pub Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn documented_commands_set_up_a_cluster_node_by_node() {
    let _permit = ClusterPermit::acquire();
    let directory = tempfile::tempdir().unwrap();
    let build = |arguments: String| {
        let mut command = build_command(arguments.split_whitespace());
        command.current_dir(directory.path());
        command
    };
    let run = |arguments: String| expect_success(build(arguments).output().unwrap());
    let spawn = |arguments: String| ChildGuard(build(arguments).stderr(Stdio::null()).spawn().unwrap());
    let subnet = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
    let port = rand::random_range(10_000..32_768);
    let get_address = |index: usize| format!("{subnet}.{}:{port}", index + 1);

    run(format!("cluster create admin --metadata {}", [0, 1, 2].map(get_address).join(",")));
    let mut nodes = Vec::new();
    for index in 0..5 {
        run(format!("--cluster admin credential issue --role server --name n{index} n{index}"));
        fs::create_dir(directory.path().join(format!("disk{index}"))).unwrap();
        let flags = format!("--config n{index}/stripefs.toml --address {}", get_address(index));
        if index < 3 {
            let format = format!("metadata format {flags} --directory disk{index}");
            run(format.clone());
            assert_contains(&expect_failure(build(format).output().unwrap()), &format!("disk{index}"));
            nodes.push(spawn(format!("metadata run {flags} --directory disk{index}")));
        } else {
            nodes.push(spawn(format!("server run {flags} --target disk{index}")));
        }
    }
    wait_until("the cluster is healthy", || {
        build("--cluster admin status".into()).output().unwrap().stdout.starts_with(b"health: ok")
    });

    run("--cluster admin credential issue --role client --name c0 c0".into());
    assert_contains(&expect_failure(build("--cluster c0 server drain 0".into()).output().unwrap()), "role");
    let mount_point = directory.path().join("mnt");
    fs::create_dir(&mount_point).unwrap();
    nodes.push(spawn("--config c0 mount mnt".into()));
    wait_until("the mount exists", || is_mounted_below(&mount_point));
    fs::write(mount_point.join("file"), "content").unwrap();
    assert_eq!(fs::read(mount_point.join("file")).unwrap(), b"content");

    for mut node in nodes.into_iter().rev() {
        send_signal(&node.0, Signal::TERM);
        assert!(node.0.wait().unwrap().success());
    }
    assert!(!is_mounted_below(&mount_point));
}

fn spawn_demo(directory: &Path, flags: &str) -> Child {
    build_command(["demo", "--processes", "4"])
        .args(flags.split_whitespace())
        .env("TMPDIR", directory)
        .spawn()
        .unwrap()
}

#[track_caller]
fn assert_demo_left_nothing(directory: &Path) {
    assert_eq!(fs::read_dir(directory).unwrap().count(), 0);
    assert!(!is_mounted_below(directory));
    wait_until("the demo's processes have exited", || count_processes_using(directory) == 0);
}

#[test]
fn demo_verifies_its_checkpoint_with_and_without_fuse() {
    let _permit = ClusterPermit::acquire();
    for flag in ["", "--no-fuse"] {
        let directory = tempfile::tempdir().unwrap();
        let output = expect_success(
            spawn_demo(directory.path(), &format!("--size 32M {flag}")).wait_with_output().unwrap(),
        );
        assert_contains(&output, &format!("wrong bytes       0 of {}", 32 * MIB));
        assert_eq!(output.contains("client library"), !flag.is_empty(), "{output}");
        assert_demo_left_nothing(directory.path());
    }
}

#[test]
fn interrupted_demo_cleans_up() {
    let _permit = ClusterPermit::acquire();
    for phase in ["Starting", "Draining"] {
        let directory = tempfile::tempdir().unwrap();
        let mut demo = spawn_demo(directory.path(), "--size 128M");
        let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().starts_with(phase)));
        send_signal(&demo, Signal::INT);
        assert_eq!(demo.wait().unwrap().code(), Some(130));
        assert_demo_left_nothing(directory.path());
    }
}
