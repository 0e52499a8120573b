//! A primary whose connections for data fail, while those for control work.

use std::time::Duration;

use stripefs_client::*;
use tokio::time::timeout;

use super::power_loss::{create_file, select_servers};
use crate::fixture::*;
use crate::scrub::get_replicas;

const STALL_LIMIT: Duration = Duration::from_secs(5);

fn block_data_links(cluster: &Cluster, server: stripefs_layout::ServerId) {
    *cluster.server_links[server.0 as usize].blocked_data_addresses.lock() =
        (0..=u8::MAX).map(get_address).collect();
}

#[tokio::test(start_paused = true)]
async fn a_primary_that_sends_no_data_is_replaced_instead_of_its_backup() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    let [primary, backup] = get_replicas(&client, &file).await;
    block_data_links(&cluster, primary.server);
    // Each failed call takes `SILENCE_TIMEOUT`, so this permits only one round.
    let one_round = 2 * stripefs_protocol::timing::SILENCE_TIMEOUT;
    timeout(one_round, file.write_at(0, create_data(2, UNIT))).await.unwrap().unwrap();
    sleep_seconds(10).await;
    let Ok(StripingReport::File { objects, .. }) = client.get_striping(file.get_id()).await else {
        panic!("the file has no layout")
    };
    assert_eq!(objects[0].replicas[0].server, backup.server);
    // The former primary is a standby until the failure of its link is forgotten.
    sleep_seconds(10).await;
    assert_eq!(get_replicas(&client, &file).await[0].server, backup.server);
}

#[tokio::test(start_paused = true)]
async fn the_backup_serves_the_unfilled_bytes_that_the_primary_cannot_fetch() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = create_file(&client, "/file", [2, 3], 640 * UNIT).await;
    let (administration, change) = (client.get_administration(), StripingChange::default());
    administration.start_conversion(file.get_id(), change, select_servers([0, 1]), Some(1)).await.unwrap();
    sleep_seconds(2).await;
    let Ok(StripingReport::File { objects, .. }) = client.get_striping(file.get_id()).await else {
        panic!("the file has no layout")
    };
    let primary = objects.iter().map(|object| object.replicas[0].server).min().unwrap();
    block_data_links(&cluster, primary);
    assert_eq!(timeout(STALL_LIMIT, file.read_at(639 * UNIT, 1)).await.unwrap(), Ok(create_data(1, 1)));
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_refuses_data_connections_is_replaced() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    let [primary, backup] = get_replicas(&client, &file).await;
    let link = &cluster.server_links[primary.server.0 as usize];
    *link.blocked_data_addresses.lock() = vec![backup.location.address];
    *link.failure_delay.lock() = Duration::ZERO;
    timeout(STALL_LIMIT, file.write_at(0, create_data(2, UNIT))).await.unwrap().unwrap();
}
