//! The limits of what a write set of one may serve.

use std::time::Duration;

use futures::future::join_all;
use stripefs_client::*;
use stripefs_layout::{MIB, ServerId};
use stripefs_protocol::metadata::{ServerState, SetServerState};
use tokio::time::timeout;

use crate::fixture::*;
use crate::scrub::get_replicas;

/// Far above any wait for a failover, in virtual time.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

#[tokio::test(start_paused = true)]
async fn a_removed_server_serves_no_read_after_a_later_write() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let writer = open_striped(&client, 1).await;
    writer.write_at(0, create_data(1, 10)).await.unwrap();
    let reader = open_striped(&cluster.start_client(WaitPolicy::Forever).0, 1).await;
    let survivor = get_replicas(&client, &writer).await[0].server;
    let others = (0..4).filter(|&index| ServerId(index.into()) != survivor);
    let connections: Vec<_> =
        others.map(|index: u8| cluster.disconnect_server(get_address(index + 1))).collect();
    assert_eq!(read_runs(&reader).await, [(1, 10)]);

    cluster.server_links[survivor.0 as usize].set_interceptor(|_| Fault::Refuse);
    let connect_survivor = cluster.disconnect_server(get_address(survivor.0 as u8 + 1));
    sleep_seconds(2).await;
    connections.into_iter().for_each(|connect| connect());
    let removal = SetServerState { servers: vec![survivor], state: ServerState::Removed };
    client.get_administration().call(removal).await.unwrap();
    timeout(CALL_TIMEOUT, writer.write_at(0, create_data(2, 10))).await.unwrap().unwrap();
    connect_survivor();
    assert_eq!(timeout(CALL_TIMEOUT, read_runs(&reader)).await.unwrap(), [(2, 10)]);
}

#[tokio::test(start_paused = true)]
async fn reads_wait_for_the_histories_that_exceed_the_limit() {
    // Eight tails fit the limit of 128 MiB.
    check_reads_of_nine_large_tails(1024 * MIB, 8).await;
}

#[tokio::test(start_paused = true)]
async fn a_larger_metadata_disk_saves_more_histories() {
    check_reads_of_nine_large_tails(2048 * MIB, 9).await;
}

async fn check_reads_of_nine_large_tails(metadata_free_bytes: u64, expected_readable_count: usize) {
    const TAIL_BYTES: u64 = 15 * MIB;
    let cluster = Cluster::start_sized(2, Default::default(), |_, _| {}).await;
    cluster.consensus.set_free_bytes(0, metadata_free_bytes);
    let mut files = Vec::new();
    for index in 0..9 {
        let striping = Some(Striping::new(16 * MIB, StripeCount::AtMost(1)));
        let (path, options) =
            (format!("/{index}"), OpenOptions { striping, ..OpenOptions::for_creating(0o644) });
        let open_file = async || {
            cluster.start_client(WaitPolicy::Forever).0.open_path(ROOT, &path, &options).await.unwrap()
        };
        let writer = open_file().await;
        writer.write_at(0, create_data(1, 1)).await.unwrap();
        files.push((writer, open_file().await));
    }
    sleep_seconds(1).await;
    // This disk acknowledges none of the writes before its server is cut off.
    *cluster.change_durations[1].lock() = Duration::from_secs(1);
    let data = create_data(2, TAIL_BYTES);
    let writes = join_all(files.iter().map(|(writer, _)| writer.write_at(0, data.clone())));
    let count_readable_files = async || {
        let reads = files.iter().map(|(_, reader)| timeout(CALL_TIMEOUT, reader.read_at(0, 1)));
        join_all(reads).await.into_iter().flatten().flatten().count()
    };
    let outage = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        let connect = cluster.disconnect_server(get_address(2));
        *cluster.change_durations[1].lock() = Duration::ZERO;
        assert_eq!(count_readable_files().await, expected_readable_count);
        connect();
    };
    assert!(tokio::join!(writes, outage).0.iter().all(Result::is_ok));
    assert_eq!(count_readable_files().await, 9);
}

#[tokio::test(start_paused = true)]
async fn a_whole_write_set_serves_reads_while_no_node_reaches_the_metadata_service_for_minutes() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 3).await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    for link in cluster.server_links.iter().chain([&link]) {
        link.set_interceptor(|request| match request {
            Request::Metadata(_) => Fault::Refuse,
            Request::Storage(_) => Fault::None,
        });
    }
    let _connect = cluster.disconnect_server(get_address(METADATA_HOST));
    sleep_seconds(300).await;
    assert_eq!(file.read_at(0, 10).await, Ok(create_data(1, 10)));
}
