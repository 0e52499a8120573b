//! Targets of unequal sizes that fill up.

use std::io::ErrorKind;
use std::os::unix::fs::FileExt;

use stripefs_local::{ClusterOptions, ServerOptions};

use crate::fixture::{CommandRunner, TestCluster, assert_contains, wait_until};
use crate::workload::{MIB, generate_data};

fn start_cluster(server_count: usize, capacity_mib: u64) -> TestCluster {
    let server = ServerOptions { capacity_bytes: Some(capacity_mib << 20), ..ServerOptions::default() };
    TestCluster::start_with_options(&ClusterOptions {
        server_count,
        mount_count: 1,
        server,
        ..ClusterOptions::default()
    })
}

#[test]
fn one_file_reaches_85_percent_of_the_space_that_unequal_targets_offer() {
    let cluster = start_cluster(2, 64);
    cluster.run_command("server add --count 3 --capacity 256M");
    let statistics = rustix::fs::statvfs(cluster.get_mount_point(0)).unwrap();
    let offered_bytes = statistics.f_bavail * statistics.f_frsize;
    let report = cluster.query_json("df");
    assert!(report["usable_bytes"].as_u64().unwrap().abs_diff(offered_bytes) < MIB as u64, "{report}");
    assert!(report["headroom_bytes"].as_u64() > Some(200 << 20), "{report}");

    let (file, record) = (cluster.open_file(0, "file"), generate_data(1, MIB));
    let write_record = |index: u64| file.write_all_at(&record, index << 20).err().map(|error| (index, error));
    let (record_count, error) = (0..512).find_map(write_record).expect("two copies of 512 MiB cannot fit");
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    assert!(record_count << 20 >= offered_bytes * 85 / 100, "{record_count} MiB of {offered_bytes} bytes");
    let mut actual = vec![0; MIB];
    for index in 0..record_count {
        file.read_exact_at(&mut actual, index << 20).unwrap();
        assert!(actual == record, "record {index} differs");
    }
}

#[test]
fn a_rebalance_that_cannot_move_its_data_fails() {
    let cluster = start_cluster(2, 64);
    cluster.create_striped_file("file", "-c 1 -o 0,1", 16 * MIB);
    cluster.run_command("server add --count 2 --capacity 64M");
    wait_until("the file is counted", || cluster.sum_target_field("stored_bytes")[..2] == [16 << 20; 2]);
    assert_contains(
        &cluster.run_failing_command("rebalance --wait"),
        "16 MiB remain above their targets' shares",
    );
}
