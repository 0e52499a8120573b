//! With one copy in reach and no failure domain for another, only writes wait.

use std::time::Duration;

use stripefs_client::*;
use tokio::time::{sleep, timeout};

use crate::fixture::*;

/// Far above any wait for a failover, in virtual time.
const CALL_TIMEOUT: Duration = Duration::from_secs(20);

async fn list_replica_addresses(client: &Client, file: FileId) -> Vec<std::net::SocketAddr> {
    let Ok(StripingReport::File { objects, .. }) = client.get_striping(file).await else {
        panic!("file {file} has no layout")
    };
    objects[0].replicas.iter().map(|replica| replica.location.address).collect()
}

/// Disconnects every storage server but `survivor`, and returns the functions that connect them again.
fn isolate_survivor(cluster: &Cluster, survivor: std::net::SocketAddr) -> Vec<Box<dyn FnOnce()>> {
    let addresses = (1..=cluster.disks.len() as u8).map(|host| ([127, 0, 0, host], 1).into());
    addresses
        .filter(|address| *address != survivor)
        .map(|address| cluster.disconnect_server(address))
        .collect()
}

#[tokio::test(start_paused = true)]
async fn an_open_file_stays_readable_while_its_writes_wait() {
    for survivor_index in 0..2 {
        let cluster = Cluster::start().await;
        let (client, _) = cluster.start_client(WaitPolicy::Forever);
        let writer = open_striped(&client, 1).await;
        writer.write_at(0, create_data(1, 100)).await.unwrap();
        let survivor = list_replica_addresses(&client, writer.get_id()).await[survivor_index];
        // The backup has not learned yet that this write is committed.
        writer.write_at(50, create_data(2, 100)).await.unwrap();
        let connections = isolate_survivor(&cluster, survivor);
        let other_client = cluster.start_client(WaitPolicy::Forever).0;
        let reads = async {
            let reader = open_striped(&other_client, 1).await;
            assert_eq!(read_runs(&reader).await, [(1, 50), (2, 100)]);
            assert_eq!(reader.seek_hole(0).await, Ok(Some(150)));
            assert_eq!(other_client.stat_path(ROOT, "/file").await.unwrap().size, 150);
            reader
        };
        let reader = timeout(CALL_TIMEOUT, reads).await.unwrap();
        let mut write = std::pin::pin!(writer.write_at(0, create_data(3, 10)));
        assert!(
            timeout(10 * CALL_TIMEOUT, &mut write).await.is_err(),
            "a write was acknowledged on one disk"
        );
        assert_eq!(timeout(CALL_TIMEOUT, read_runs(&reader)).await.unwrap(), [(1, 50), (2, 100)]);
        connections.into_iter().for_each(|connect| connect());
        write.await.unwrap();
        assert_eq!(read_runs(&reader).await, [(3, 10), (1, 40), (2, 100)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_closed_or_truncated_meanwhile_stays_readable() {
    for is_sealed_first in [false, true] {
        let cluster = Cluster::start().await;
        let (client, _) = cluster.start_client(WaitPolicy::Forever);
        let file = open_striped(&client, 1).await;
        file.write_at(0, create_data(1, 100)).await.unwrap();
        file.close().await.unwrap();
        sleep(Duration::from_millis(if is_sealed_first { 10_000 } else { 4500 })).await;
        let survivor = list_replica_addresses(&client, file.get_id()).await[1];
        let connections = isolate_survivor(&cluster, survivor);
        let read_file = async || read_runs(&client.open_file(ROOT, file.get_id(), 4).await.unwrap()).await;
        sleep_seconds(20).await;
        assert_eq!(timeout(CALL_TIMEOUT, read_file()).await.unwrap(), [(1, 100)]);
        for size in [30, 60] {
            let changes = AttributeChanges { size: Some(size), ..AttributeChanges::default() };
            let truncate = client.set_attributes(ROOT, file.get_id(), changes, false);
            assert_eq!(timeout(CALL_TIMEOUT, truncate).await.unwrap().unwrap().size, size);
        }
        assert_eq!(timeout(CALL_TIMEOUT, read_file()).await.unwrap(), [(1, 30), (0, 30)]);
        // The truncates must also reach a copy that returns.
        connections.into_iter().for_each(|connect| connect());
        sleep_seconds(60).await;
        cluster.stop_server(survivor);
        assert_eq!(read_file().await, [(1, 30), (0, 30)]);
    }
}

/// Cuts the server at `index` off in both directions, and returns a function that restores the inbound one.
fn partition_server(cluster: &Cluster, index: usize) -> Box<dyn FnOnce()> {
    cluster.server_links[index].set_interceptor(|_| Fault::Refuse);
    cluster.disconnect_server(get_address(index as u8 + 1))
}

#[tokio::test(start_paused = true)]
async fn an_unacknowledged_write_that_was_read_survives_a_restart_of_the_lone_copy() {
    let mut cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, 100)).await.unwrap();
    let primary = list_replica_addresses(&client, file.get_id()).await[0];
    let (survivors, others): (Vec<_>, Vec<_>) =
        (0..cluster.disks.len()).partition(|&index| get_address(index as u8 + 1) == primary);
    let connections: Vec<_> = others.iter().map(|&index| partition_server(&cluster, index)).collect();
    // Only the primary stores this write, and its client never repeats it.
    assert!(timeout(Duration::from_millis(100), file.write_at(0, create_data(2, 10))).await.is_err());
    sleep_seconds(20).await;
    let expected = [(2, 10), (1, 90)];
    assert_eq!(timeout(CALL_TIMEOUT, read_runs(&file)).await.unwrap(), expected);

    let survivor = survivors[0];
    drop(partition_server(&cluster, survivor));
    sleep_seconds(20).await;
    others.iter().for_each(|&index| cluster.server_links[index].clear_interceptor());
    connections.into_iter().for_each(|connect| connect());
    sleep_seconds(20).await;
    // The server registers, and fails again before any epoch has fenced it.
    cluster.restart_server(survivor, cluster.disks[survivor].recover_from_crash(0)).await;
    let connect_survivor = partition_server(&cluster, survivor);
    assert_eq!(timeout(CALL_TIMEOUT, read_runs(&file)).await.ok(), None);
    cluster.server_links[survivor].clear_interceptor();
    connect_survivor();
    assert_eq!(timeout(CALL_TIMEOUT, read_runs(&file)).await.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn an_unacknowledged_write_that_was_read_survives_the_loss_of_the_lone_copy() {
    // The longer history needs several commands.
    for length in [10, 1 << 20] {
        let mut cluster = Cluster::start().await;
        let (client, _) = cluster.start_client(WaitPolicy::Forever);
        let file = open_striped(&client, 1).await;
        file.write_at(0, create_data(1, length + 90)).await.unwrap();
        let primary = list_replica_addresses(&client, file.get_id()).await[0];
        let mut others = Vec::from_iter(0..cluster.disks.len());
        let survivor =
            others.extract_if(.., |index| get_address(*index as u8 + 1) == primary).next().unwrap();
        let connections =
            Vec::from_iter(others.iter().map(|&index| (index, partition_server(&cluster, index))));
        let write = file.write_at(0, create_data(2, length));
        assert!(timeout(Duration::from_millis(100), write).await.is_err());
        sleep_seconds(20).await;
        let expected = timeout(CALL_TIMEOUT, read_runs(&file)).await.unwrap();
        assert_eq!(expected[0].0, 2);

        drop(partition_server(&cluster, survivor));
        sleep_seconds(20).await;
        for (index, connect) in connections {
            cluster.server_links[index].clear_interceptor();
            connect();
        }
        cluster.restart_server(survivor, stripefs_engine::MemoryStore::new(1 << 30)).await;
        assert_eq!(timeout(CALL_TIMEOUT, read_runs(&file)).await.unwrap(), expected);
        file.write_at(0, create_data(2, 1)).await.unwrap();
        assert_eq!(read_runs(&file).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiting_write_sends_no_data_and_so_holds_no_credit() {
    let cluster = Cluster::start_sized(2, Default::default(), |_, _| {}).await;
    let (client, link) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, 1)).await.unwrap();
    let connect = cluster.disconnect_server(get_address(2));
    let watch_requests = async {
        sleep_seconds(10).await;
        let (sender, mutations) = std::sync::mpsc::channel();
        link.set_interceptor(move |request| {
            if let Request::Storage(stripefs_protocol::storage::StorageRequest::Mutate(_)) = request {
                _ = sender.send(());
            }
            Fault::None
        });
        sleep_seconds(10).await;
        assert_eq!(mutations.try_iter().count(), 0);
        connect();
    };
    tokio::join!(file.write_at(0, create_data(2, UNIT)), watch_requests).0.unwrap();
    assert_eq!(read_runs(&file).await, [(2, UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn a_truncate_to_the_same_size_waits_for_no_second_copy() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, 100)).await.unwrap();
    let _connections = isolate_survivor(&cluster, list_replica_addresses(&client, file.get_id()).await[0]);
    assert_eq!(timeout(CALL_TIMEOUT, file.truncate_to_same_size(100)).await, Ok(false));
    timeout(CALL_TIMEOUT, file.set_size(100)).await.unwrap().unwrap();
}
