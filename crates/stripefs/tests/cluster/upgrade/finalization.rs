//! What the previous release can and cannot do after the finalization.

use std::fs;

use stripefs_local::{NodeKind, NodeName, ServerOptions};

use super::{Release, find_leader, run_command_of, start_previous_cluster};
use crate::fixture::{CommandRunner, TestCluster, assert_contains, expect_failure, wait_until};
use crate::workload::{MIB, assert_content};

const REMEDY: &str = "install the release that the other servers run";

fn switch_nodes(cluster: &TestCluster, nodes: impl IntoIterator<Item = NodeName>, release: Release) {
    nodes.into_iter().for_each(|node| cluster.switch_executable(node, release.get_executable()).unwrap());
    cluster.run_command("wait --timeout 90");
}

fn upgrade_servers(cluster: &TestCluster) {
    let nodes = [NodeKind::Metadata, NodeKind::Storage].map(|kind| cluster.list_nodes(kind).unwrap());
    switch_nodes(cluster, nodes.concat(), Release::Current);
}

/// Starts `node` with the previous release, and returns its last log line.
fn expect_refusal(cluster: &TestCluster, node: NodeName) -> String {
    cluster.stop_nodes(&[node]).unwrap();
    cluster.install_executable(node, Release::Previous.get_executable()).unwrap();
    // It can exit before the start returns.
    _ = cluster.start_node(node);
    wait_until("the node has exited", || cluster.find_process_id(node).unwrap().is_none());
    fs::read_to_string(cluster.get_log_path(node)).unwrap().lines().last().unwrap().to_owned()
}

#[test]
fn absent_and_downgraded_nodes_are_refused_and_return_with_this_release() {
    let cluster = &start_previous_cluster(4, 1);
    let content = cluster.create_striped_file("file", "-c 3 -S 64K -o 0-2", MIB);
    assert_contains(&cluster.run_failing_command("upgrade finalize"), "upgrade metadata replica");
    assert_contains(&cluster.run_command("upgrade status"), "cluster version: 5 (not finalized)");
    let absent = NodeName::for_storage(3);
    let replicas = cluster.list_nodes(NodeKind::Metadata).unwrap();
    switch_nodes(
        cluster,
        replicas.iter().copied().chain((0..3).map(NodeName::for_storage)),
        Release::Current,
    );
    cluster.kill_node(absent).unwrap();
    assert_contains(&cluster.run_failing_command("upgrade finalize"), &absent.to_string());
    cluster.run_command(&format!("server remove --force {absent}"));
    cluster.run_command("upgrade finalize");

    let new_server = cluster.add_servers(1, &ServerOptions::default()).unwrap()[0];
    let output =
        cluster.build_command_with(Release::Previous.get_executable(), "server add").output().unwrap();
    assert_contains(&expect_failure(output), REMEDY);
    let output =
        cluster.build_command_with(Release::Previous.get_executable(), "metadata add").output().unwrap();
    assert_contains(&expect_failure(output), REMEDY);
    let output = cluster
        .build_command_with(
            Release::Previous.get_executable(),
            &format!("server run --config nodes/{absent}"),
        )
        .output()
        .unwrap();
    assert_contains(&expect_failure(output), REMEDY);

    let leader = find_leader(cluster);
    let follower = replicas.into_iter().find(|&node| node != leader).unwrap();
    for node in [NodeName::for_storage(0), new_server, follower] {
        assert_contains(&expect_refusal(cluster, node), "version 6");
        wait_until("the status names the remedy", || {
            cluster.run_command("upgrade status").contains("start with this release, or remove:")
        });
        assert_content(&cluster.open_file(0, "file"), &content);
        switch_nodes(cluster, [node], Release::Current);
    }
    cluster.run_command("mirror verify mnt/0/file");
    cluster.run_command("fsck");
}

#[test]
fn cli_of_either_release_works_with_a_mount_of_the_other() {
    let cluster = &start_previous_cluster(3, 2);
    switch_nodes(cluster, [NodeName::for_mount(0)], Release::Current);
    for phase in ["mixed", "finalized"] {
        if phase == "finalized" {
            upgrade_servers(cluster);
            cluster.run_command("upgrade finalize");
        }
        for (release, mount_index) in [(Release::Previous, 0), (Release::Current, 1)] {
            let directory = format!("{phase}-{mount_index}");
            let run_command = |arguments: &str, name: &str| {
                run_command_of(cluster, release, &format!("{arguments} mnt/{mount_index}/{directory}/{name}"))
            };
            fs::create_dir(cluster.get_path(mount_index, &directory)).unwrap();
            run_command("setstripe -c 2 -S 64K", "");
            run_command("quota set --files 5", "");
            let path = cluster.get_path(mount_index, &directory).join("file");
            fs::write(&path, phase).unwrap();
            assert_eq!(run_command("getstripe -c", "file"), "2\n");
            for command in ["migrate -c 3", "mirror verify", "archive", "release"] {
                run_command(command, "file");
            }
            assert_contains(&run_command("archive-state", "file"), "released");
            assert_eq!(run_command("getstripe -c", "file"), "3\n");
            assert_contains(&run_command("find", ""), "/file\n");
            assert_eq!(fs::read_to_string(path).unwrap(), phase);
            for command in ["status", "df", "server list", "client list", "migration list", "fsck"] {
                run_command_of(cluster, release, command);
            }
        }
    }
}

#[test]
fn trash_works_under_a_leader_of_the_previous_release() {
    let cluster = &start_previous_cluster(3, 1);
    switch_nodes(cluster, [NodeName::for_mount(0)], Release::Current);
    for directory in ["mnt/0", "stripefs:/"] {
        let is_listed = || cluster.run_command(&format!("trash list {directory}")).contains("/file");
        fs::write(cluster.get_path(0, "file"), "data").unwrap();
        fs::remove_file(cluster.get_path(0, "file")).unwrap();
        wait_until("the file is in the trash", is_listed);
        cluster.run_command(&format!("undelete {directory}/file"));
        assert_eq!(fs::read(cluster.get_path(0, "file")).unwrap(), b"data");
        fs::remove_file(cluster.get_path(0, "file")).unwrap();
        wait_until("the file is in the trash again", is_listed);
        cluster.run_command(&format!("trash empty {directory}"));
        assert!(!is_listed());
    }
}
