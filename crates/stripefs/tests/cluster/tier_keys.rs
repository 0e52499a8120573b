//! S3 services with temporary keys, or without `DeleteObjects`.

use std::fs;
use std::path::Path;

use stripefs_local::NodeKind;
use stripefs_local::s3_server::{S3Faults, S3Server};

use crate::fixture::{CommandRunner, TestCluster, assert_contains, wait_until};
use crate::workload::{MIB, assert_content};

fn count_manifests(directory: &Path) -> usize {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let paths = paths.filter(|path| !path.to_string_lossy().contains("/metadata-backup-"));
    paths.map(|path| count_manifests(&path) + usize::from(path.ends_with("manifest"))).sum()
}

#[test]
fn servers_follow_temporary_keys_and_delete_without_bulk_requests() {
    let (cluster, server) = (TestCluster::start(2, 1), S3Server::start());
    server.set_faults(S3Faults { lacks_bulk_delete: true, ..S3Faults::default() });
    server.set_session_token("first-session-token");
    server.write_temporary_keys("wrong-session-token");
    let configure = format!("tier configure {}", server.format_arguments());
    let mut outputs = vec![cluster.run_failing_command(&configure)];
    assert_contains(&outputs[0], "ExpiredToken");
    server.write_temporary_keys("first-session-token");
    cluster.run_command(&configure);
    let expected = cluster.create_striped_file("file", "-c 2 -S 1M", 2 * MIB);
    cluster.run_command("archive mnt/0/file");

    server.set_session_token("second-session-token");
    cluster.run_command("release --detach mnt/0/file");
    wait_until("status reports the expired keys", || {
        let output = cluster.build_command("status").output().unwrap();
        outputs.push(String::from_utf8_lossy(&output.stdout).into());
        outputs.last().unwrap().contains("ExpiredToken")
    });
    server.write_temporary_keys("second-session-token");
    wait_until("the file is released", || {
        cluster.run_command("archive-state mnt/0/file").contains("released")
    });
    assert_content(&cluster.open_file(0, "file"), &expected);

    assert_eq!(count_manifests(&server.get_bucket_directory()), 1);
    cluster.delete_file("file");
    wait_until("the copy is deleted", || count_manifests(&server.get_bucket_directory()) == 0);
    for node in
        [NodeKind::Metadata, NodeKind::Storage].into_iter().flat_map(|kind| cluster.list_nodes(kind).unwrap())
    {
        outputs.push(fs::read_to_string(cluster.get_log_path(node)).unwrap());
    }
    assert!(outputs.iter().all(|output| !output.contains("-session-token")));
}
