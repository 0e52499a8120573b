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
