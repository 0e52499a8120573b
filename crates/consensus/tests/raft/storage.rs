//! Snapshots, log compaction and the replica's directory.

use std::collections::BTreeMap;

use bytes::Bytes;
use stripefs_consensus::{RaftStore, ReplicatedStore};
use stripefs_layout::MetadataNodeId;

use crate::cluster::{Cluster, get_address, wait_until};

fn read_rows(store: &RaftStore) -> Vec<(Bytes, Bytes)> {
    store.get_view().scan_range(&[]..&[u8::MAX, u8::MAX], usize::MAX).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lagging_replica_installs_a_snapshot_despite_an_interrupted_transfer() {
    let mut cluster = Cluster::format(3).await;
    cluster.options.snapshot_entry_count = 4;
    cluster.start_replicas(0..3).await;
    let [leader, follower, _] = cluster.wait_for_roles().await;
    for _ in 0..10 {
        cluster.commit_command("deleted=x").await;
    }
    cluster.wait_for_value("deleted", &"x".repeat(10)).await;
    cluster.crash_replicas([follower]).await;
    cluster.commit_command("deleted").await;
    for index in 0..80 {
        cluster.commit_command(&format!("key{index}={}", "x".repeat(256 << 10))).await;
    }
    let first_segment = cluster.get_directory(leader).join("log/000000000000");
    wait_until("the log is compacted", || (!first_segment.exists()).then_some(())).await;

    cluster.network.lock().snapshot_call_limit = Some(5);
    cluster.start_replicas([follower]).await;
    wait_until("the transfer stalls", || {
        (cluster.network.lock().snapshot_calls == [follower; 5]).then_some(())
    })
    .await;
    cluster.crash_replicas([follower]).await;
    cluster.start_replicas([follower]).await;
    assert!(read_rows(&cluster.stores[&follower]).iter().all(|(key, _)| key == "deleted"));
    cluster.network.lock().snapshot_call_limit = None;
    cluster.commit_command("last=yes").await;
    cluster.wait_for_value("last", "yes").await;
    let expected = read_rows(&cluster.stores[&leader]);
    assert_eq!(expected.len(), 81);
    assert!(read_rows(&cluster.stores[&follower]) == expected);

    cluster.crash_replicas([follower]).await;
    cluster.start_replicas([follower]).await;
    cluster.wait_for_value("last", "yes").await;
    assert!(read_rows(&cluster.stores[&follower]) == expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_state_matches_a_model_across_checkpoints_and_restarts() {
    let mut cluster = Cluster::format(1).await;
    cluster.options.snapshot_entry_count = 7;
    let mut model = BTreeMap::<String, String>::new();
    let mut random = 1u64;
    for _ in 0..6 {
        cluster.start_replicas([0]).await;
        let mut views = Vec::new();
        for _ in 0..100 {
            random = random.wrapping_mul(6364136223846793005).wrapping_add(1);
            let key = format!("key{}", (random >> 32) % 24);
            if random >> 62 == 0 {
                cluster.commit_command(&key).await;
                model.remove(&key);
            } else {
                cluster.commit_command(&format!("{key}=x")).await;
                model.entry(key).or_default().push('x');
            }
            views.push((cluster.stores[&0].get_view(), model.clone()));
        }
        for (view, expected) in views {
            let rows = view.scan_range(b"key"..b"kez", usize::MAX).unwrap();
            assert!(
                rows.into_iter()
                    .eq(expected.clone().into_iter().map(|(key, value)| (key.into(), value.into())))
            );
            for key in (0..24).map(|index| format!("key{index}")) {
                assert_eq!(view.get_value(key.as_bytes()), Ok(expected.get(&key).cloned().map(Bytes::from)));
            }
        }
        cluster.crash_replicas([0]).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_locked_formatted_or_unknown_directory_is_refused() {
    let mut cluster = Cluster::start(1).await;
    let directory = cluster.get_directory(0);
    let error = cluster.open_store(0).await.err().unwrap();
    assert!(error.0.contains("holds the directory's lock"), "{error}");
    cluster.crash_replicas([0]).await;
    let error =
        RaftStore::format(&directory, MetadataNodeId(1), &[(MetadataNodeId(1), get_address(0))]).unwrap_err();
    assert!(error.0.contains("already holds"), "{error}");
    std::fs::write(directory.join("format"), "stripefs-metadata 2\n").unwrap();
    let error = cluster.open_store(0).await.err().unwrap();
    assert!(error.0.contains("unsupported format \"stripefs-metadata 2\""), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_state_machine_error_stops_the_replica() {
    let cluster = Cluster::start(1).await;
    let store = &cluster.stores[&cluster.wait_for_leader().await];
    assert!(store.propose_command(Vec::new()).await.is_err());
    let error = store.wait_for_failure().await;
    assert!(error.0.contains("empty command"), "{error}");
    assert!(store.get_leader_term().is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_log_write_error_stops_the_replica() {
    let cluster = Cluster::start(1).await;
    let store = &cluster.stores[&cluster.wait_for_leader().await];
    // The second log file cannot be created.
    std::fs::create_dir(cluster.get_directory(0).join("log/000000000001")).unwrap();
    let mut committed_count = 0;
    while store.propose_command(vec![b'x'; 1 << 20]).await.is_ok() {
        committed_count += 1;
        assert!(committed_count <= 16);
    }
    let error = store.wait_for_failure().await;
    assert!(error.0.contains("cannot write the log"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_query_that_reads_a_corrupt_block_stops_the_replica() {
    for is_scan in [false, true] {
        let mut cluster = Cluster::format(1).await;
        cluster.options.snapshot_entry_count = 8;
        cluster.start_replicas([0]).await;
        // The value fills the table's first block, which a start does not read.
        cluster
            .commit_command(&format!("a={}", (0..5000).map(|number| number.to_string()).collect::<String>()))
            .await;
        let tables = cluster.get_directory(0).join("state/0/tables");
        while std::fs::read_dir(&tables).unwrap().count() == 0 {
            cluster.commit_command("z=x").await;
        }
        cluster.crash_replicas([0]).await;
        let table = std::fs::read_dir(&tables).unwrap().map(|entry| entry.unwrap().path()).min().unwrap();
        let mut content = std::fs::read(&table).unwrap();
        content[1000] ^= 1;
        std::fs::write(&table, content).unwrap();

        cluster.start_replicas([0]).await;
        let store = &cluster.stores[&cluster.wait_for_leader().await];
        let view = store.get_view();
        let error = if is_scan { view.scan_range(b"a"..b"b", 1).err() } else { view.get_value(b"a").err() };
        assert!(error.is_some());
        assert!(store.get_leader_term().is_err(), "the replica still leads");
        assert!(store.wait_for_failure().await.0.contains("cannot access the state"));
    }
}
