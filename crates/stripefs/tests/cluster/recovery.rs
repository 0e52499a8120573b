//! Acknowledged data survives killed processes.

use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, thread};

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use stripefs_local::{NodeKind, NodeName};

use crate::fixture::{CommandRunner, TestCluster, assert_contains, list_all_nodes, wait_until};
use crate::workload::{KIB, MIB, assert_content, generate_data, list_items};

#[test]
fn acknowledged_data_survives_sigkill_of_every_process() {
    const WRITER_COUNT: usize = 4;
    const RECORD_SIZE: usize = 150 * KIB + 1;
    let cluster = TestCluster::start(4, 2);
    fs::create_dir(cluster.get_path(0, "directory")).unwrap();
    let idle_content = cluster.create_striped_file("idle", "-c 2 -S 1M -o 0,1", 9 * MIB);
    fs::rename(cluster.get_path(0, "idle"), cluster.get_path(0, "directory/renamed")).unwrap();
    cluster.run_command("setstripe -c 4 -S 64K mnt/0/busy");
    let (mut migration, migration_id) = cluster.start_slow_migration("directory/renamed");

    // No writer calls fsync or close.
    let acknowledged_counts: [AtomicUsize; WRITER_COUNT] = Default::default();
    thread::scope(|scope| {
        for (writer_index, count) in acknowledged_counts.iter().enumerate() {
            let file = cluster.open_file(writer_index % 2, "busy");
            scope.spawn(move || {
                for index in (writer_index..).step_by(WRITER_COUNT) {
                    let data = generate_data(index as u64, RECORD_SIZE);
                    if file.write_all_at(&data, (index * RECORD_SIZE) as u64).is_err() {
                        break;
                    }
                    count.fetch_add(1, Ordering::SeqCst);
                }
            });
        }
        wait_until("all writers progress", || {
            acknowledged_counts.iter().all(|count| count.load(Ordering::SeqCst) >= 20)
        });
        cluster.kill_nodes(&list_all_nodes(&cluster)).unwrap();
    });
    migration.kill().unwrap();
    migration.wait().unwrap();

    cluster.run_command("cluster up");
    let file = cluster.open_file(1, "busy");
    let mut record = vec![0; RECORD_SIZE];
    for (writer_index, count) in acknowledged_counts.into_iter().enumerate() {
        for index in (writer_index..).step_by(WRITER_COUNT).take(count.into_inner()) {
            file.read_exact_at(&mut record, (index * RECORD_SIZE) as u64).unwrap();
            assert!(record == generate_data(index as u64, RECORD_SIZE), "record {index} differs");
        }
    }
    assert_content(&cluster.open_file(1, "directory/renamed"), &idle_content);
    assert_eq!(cluster.query_json("migration list")[0]["id"], migration_id);
}

#[test]
fn lost_server_is_reported_removed_and_its_copies_rebuilt() {
    let cluster = TestCluster::start(4, 1);
    let expected = cluster.create_striped_file("file", "-c 4 -S 64K", 2 * MIB);
    assert_contains(&cluster.run_failing_command("server remove 0"), "drain it first");
    cluster.run_command("cluster kill storage-0");
    wait_until("the server is reported", || cluster.list_health_codes().contains(&"SERVER_DOWN".into()));
    cluster.run_command("server remove storage-0");
    wait_until("the copies are rebuilt", || {
        !cluster.list_file_servers("file").contains(&0) && cluster.list_health_codes().is_empty()
    });
    cluster.run_command("cluster up");
    assert_eq!(cluster.find_process_id(NodeName::for_storage(0)).unwrap(), None);
    cluster.run_command("cluster kill storage-1");
    assert_content(&cluster.open_file(0, "file"), &expected);
}

#[test]
fn down_server_is_not_removed_while_another_disk_of_its_files_is_lost() {
    let cluster = TestCluster::start(3, 1);
    let expected = cluster.create_striped_file("file", "-c 1 -o 0,1", MIB);
    cluster.run_command("cluster kill storage-0 storage-1");
    let target = cluster.get_data_directory(NodeName::for_storage(1)).join("0");
    fs::remove_dir_all(&target).unwrap();
    fs::create_dir(&target).unwrap();
    cluster.run_command("cluster start storage-1");
    cluster.wait_until_ready(NodeName::for_storage(1)).unwrap();
    wait_until("the server is down", || cluster.query_json("server list")[0]["is_up"] == false);
    assert_contains(
        &cluster.run_failing_command("server remove storage-0"),
        "/file: no other available server",
    );
    cluster.run_command("cluster start storage-0");
    assert_content(&cluster.open_file(0, "file"), &expected);
}

#[test]
fn calls_on_a_file_without_any_copy_fail_and_it_can_be_deleted() {
    let cluster = TestCluster::start(4, 2);
    cluster.create_striped_file("file", "-c 1", MIB);
    let (handle, path) = (cluster.open_file(0, "file"), cluster.get_path(1, "file"));
    handle.write_all_at(b"unsealed", MIB as u64).unwrap();
    let servers = cluster.list_file_servers("file");
    let names: Vec<_> = servers.iter().map(|server| format!("storage-{server}")).collect();
    cluster.run_command(&format!("cluster kill {}", names.join(" ")));
    cluster.run_command(&format!("server remove --force {}", names.join(" ")));
    let results = [
        handle.read_exact_at(&mut [0], 0),
        handle.write_all_at(b"x", 0),
        std::fs::read(&path).map(drop),
        handle.set_len(1),
    ];
    assert_eq!(results.map(|result| result.map_err(|error| error.raw_os_error())), [Err(Some(libc::EIO)); 4]);
    // The size is unknown, so it includes one unreadable byte. A size of zero would pass for an intact file.
    wait_until("the loss is committed", || {
        let result =
            std::fs::metadata(&path).map(|metadata| metadata.len()).map_err(|error| error.raw_os_error());
        assert!(matches!(result, Ok(1) | Err(Some(libc::EIO))), "stat returned {result:?}");
        result.is_ok()
    });
    assert_eq!(std::fs::metadata(&path).unwrap().len(), 1);
    assert_eq!(std::fs::read(&path).unwrap_err().raw_os_error(), Some(libc::EIO));
    wait_until("the file is reported", || cluster.list_health_codes().contains(&"DATA_DAMAGED".into()));
    assert_contains(&cluster.run_command("status"), "/file");
    drop(handle);
    std::fs::remove_file(&path).unwrap();
    wait_until("the report ends", || cluster.list_health_codes().is_empty());
}

#[test]
fn metadata_replica_is_replaced_online() {
    let cluster = TestCluster::start(2, 1);
    let expected = cluster.create_striped_file("file", "-c 2", MIB);
    cluster.run_command("cluster kill meta-0");
    wait_until("the replica is reported", || cluster.list_health_codes() == ["METADATA_REPLICA_DOWN"]);
    cluster.run_command("metadata remove meta-0");
    let start_time = std::time::Instant::now();
    cluster.run_command("metadata add");
    let poll_interval = stripefs_protocol::timing::MEMBERSHIP_POLL_INTERVAL;
    assert!(start_time.elapsed() > poll_interval, "the nodes may not have polled the new address");
    let status = cluster.query_json("status");
    let mut addresses: Vec<_> = list_items(&status["metadata_replicas"])
        .map(|replica| replica["address"].as_str().unwrap())
        .collect();
    let mut expected_addresses =
        [1, 2, 3].map(|index| cluster.get_address(NodeName::for_metadata(index)).unwrap());
    addresses.sort();
    expected_addresses.sort();
    assert_eq!(addresses, expected_addresses);

    // The new replica is now part of every majority.
    cluster.run_command("cluster kill meta-1");
    fs::rename(cluster.get_path(0, "file"), cluster.get_path(0, "renamed")).unwrap();
    assert_content(&cluster.open_file(0, "renamed"), &expected);
}

#[test]
fn a_leader_that_cannot_accept_connections_is_replaced() {
    let cluster = TestCluster::start(2, 0);
    let find_leader_address = || {
        let output = cluster.build_command("status --json").output().unwrap();
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).ok()?;
        let leader =
            status["metadata_replicas"].as_array()?.iter().find(|replica| replica["role"] == "leader")?;
        Some(leader["address"].as_str()?.to_owned())
    };
    let address = find_leader_address().unwrap();
    let mut replicas = cluster.list_nodes(NodeKind::Metadata).unwrap().into_iter();
    let leader = replicas.find(|&node| cluster.get_address(node).unwrap() == address).unwrap();
    let process_id = Pid::from_raw(cluster.find_process_id(leader).unwrap().unwrap()).unwrap();
    prlimit(Some(process_id), Resource::Nofile, Rlimit { current: Some(8), maximum: Some(8) }).unwrap();
    wait_until("another replica leads", || find_leader_address().is_some_and(|current| current != address));
}
