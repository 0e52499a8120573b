//! The rolling restart of docs/operator/operations.md.

use std::os::unix::fs::FileExt;
use std::thread;
use std::time::{Duration, Instant};

use stripefs_local::NodeKind;

use crate::fixture::{CommandRunner, TestCluster, assert_contains};
use crate::workload::{KIB, assert_content, generate_data};

const RANK_COUNT: usize = 4;
const RECORD_SIZE: usize = 47 * KIB;
const RECORDS_PER_RANK: usize = 32;

#[test]
fn checkpoint_sees_no_error_while_every_node_restarts() {
    let cluster = TestCluster::start(3, 2);
    let idle = cluster.create_striped_file("idle", "-c 3 -S 64K", 512 * KIB);
    cluster.run_command("setstripe -c 3 -S 64K mnt/0/checkpoint");
    let nodes =
        [NodeKind::Metadata, NodeKind::Storage].map(|kind| cluster.list_nodes(kind).unwrap()).concat();
    let mut expected = vec![0; RANK_COUNT * RECORDS_PER_RANK * RECORD_SIZE];
    thread::scope(|scope| {
        let administrator = scope.spawn(|| {
            cluster.run_command("wait");
            for &node in &nodes {
                let process_id = cluster.find_process_id(node).unwrap();
                if node.kind == NodeKind::Storage {
                    cluster.run_command(&format!("server ok-to-stop {node}"));
                }
                cluster.run_command(&format!("cluster stop {node}"));
                cluster.run_command(&format!("cluster start {node}"));
                cluster.run_command("wait");
                assert_ne!(cluster.find_process_id(node).unwrap(), process_id);
            }
        });
        let files = [0, 1].map(|mount_index| cluster.open_file(mount_index, "checkpoint"));
        let mut longest_stall = Duration::ZERO;
        for step in (0..).take_while(|_| !administrator.is_finished()) {
            let start = step % RECORDS_PER_RANK * RANK_COUNT * RECORD_SIZE;
            let data = generate_data(step as u64, RANK_COUNT * RECORD_SIZE);
            let start_time = Instant::now();
            thread::scope(|scope| {
                for (rank, record) in data.chunks(RECORD_SIZE).enumerate() {
                    let (writer, reader) = (&files[rank % 2], &files[1 - rank % 2]);
                    scope.spawn(move || {
                        let (offset, mut actual) =
                            ((start + rank * RECORD_SIZE) as u64, vec![0; RECORD_SIZE]);
                        writer.write_all_at(record, offset).unwrap();
                        reader.read_exact_at(&mut actual, offset).unwrap();
                        assert!(actual == record, "rank {rank} read another record in step {step}");
                    });
                }
            });
            longest_stall = longest_stall.max(start_time.elapsed());
            expected[start..start + data.len()].copy_from_slice(&data);
            std::fs::write(cluster.get_path(step % 2, format!("step-{}", step % 16)), "done").unwrap();
            thread::sleep(Duration::from_millis(10));
        }
        println!("the longest step took {longest_stall:?}");
    });
    assert_content(&cluster.open_file(1, "checkpoint"), &expected);
    assert_content(&cluster.open_file(1, "idle"), &idle);
    cluster.run_command("fsck");
    cluster.run_command("mirror verify mnt/0");
}

#[test]
fn wait_fails_for_a_node_that_has_only_just_stopped() {
    let cluster = TestCluster::start(2, 0);
    cluster.run_command("wait");
    cluster.run_command("cluster kill storage-1");
    assert_contains(&cluster.run_failing_command("wait --timeout 0"), "storage-1 is down");
}

#[test]
fn server_that_is_stopped_counts_as_down_before_its_silence_is_noticed() {
    let cluster = TestCluster::start(3, 1);
    let expected = cluster.create_striped_file("file", "-c 3 -S 64K", 512 * KIB);
    cluster.run_command("cluster stop storage-1");
    assert_eq!(cluster.query_json("server list")[1]["is_up"], false);
    assert_content(&cluster.open_file(0, "file"), &expected);
    cluster.run_command("cluster start storage-1");
    cluster.run_command("wait");
}

#[test]
fn quiescence_needs_the_seal_and_the_deletion_of_files() {
    let cluster = TestCluster::start(2, 1);
    let find_pending_work = || cluster.run_failing_command("wait --quiescent --timeout 0");
    let writer = cluster.open_file(0, "file");
    writer.write_all_at(b"data", 0).unwrap();
    cluster.run_command("wait");
    assert_contains(&find_pending_work(), "is not sealed");
    cluster.delete_file("file");
    assert_contains(&find_pending_work(), "is not deleted");
    drop(writer);
    cluster.wait_until_quiescent();
    assert_eq!(cluster.sum_target_field("stored_replica_count"), [0, 0]);
}
