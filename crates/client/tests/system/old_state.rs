//! Disks that are rolled back within one heartbeat.

use std::sync::Arc;
use std::time::Duration;

use stripefs_client::*;
use stripefs_engine::MemoryStore;
use stripefs_protocol::metadata::DiskHealth;
use tokio::time::{sleep, timeout};

use crate::fixture::*;

/// Far above any wait for a failover, in virtual time.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the server indexes of the primary and the backup of the file's first object.
async fn find_servers(client: &Client, file: &File) -> [usize; 2] {
    let Ok(StripingReport::File { objects, .. }) = client.get_striping(file.get_id()).await else {
        panic!("file {} has no layout", file.get_id())
    };
    [0, 1].map(|index| objects[0].replicas[index].location.target.0 as usize)
}

fn disconnect_server(cluster: &Cluster, index: usize) -> Box<dyn FnOnce()> {
    cluster.disconnect_server(get_address(index as u8 + 1))
}

/// Writes `data`, and returns each disk's earlier state, which no heartbeat contradicts yet.
async fn write_unreported(cluster: &Cluster, file: &File, data: Bytes) -> Vec<Arc<MemoryStore>> {
    cluster.server_links.iter().for_each(|link| link.set_interceptor(|_| Fault::Refuse));
    let snapshots = cluster.disks.iter().map(|disk| disk.take_snapshot()).collect();
    file.write_at(0, data).await.unwrap();
    // The controller records the activation meanwhile.
    sleep(Duration::from_millis(150)).await;
    snapshots
}

async fn roll_back_server(cluster: &mut Cluster, index: usize, snapshots: &[Arc<MemoryStore>]) {
    let others = cluster.server_links.iter().enumerate().filter(|(other, _)| *other != index);
    others.for_each(|(_, link)| link.clear_interceptor());
    cluster.restart_server(index, snapshots[index].clone()).await;
}

#[tokio::test(start_paused = true)]
async fn a_read_waits_for_a_failed_disk_after_a_rollback_of_the_other_copy() {
    let mut cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    sleep_seconds(1).await;
    let [failed, rolled_back] = find_servers(&client, &file).await;
    let snapshots = write_unreported(&cluster, &file, create_data(2, 10)).await;
    cluster.disks[failed].set_health(DiskHealth::Failed);
    roll_back_server(&mut cluster, rolled_back, &snapshots).await;
    assert_eq!(timeout(CALL_TIMEOUT, read_runs(&file)).await.ok(), None);
    cluster.restart_server(failed, cluster.disks[failed].recover_from_crash(0)).await;
    assert_eq!(timeout(CALL_TIMEOUT, read_runs(&file)).await.unwrap(), [(2, 10)]);
}

#[tokio::test(start_paused = true)]
async fn an_object_leaves_a_read_only_write_set_whose_replica_a_rollback_has_removed() {
    let mut cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let mut connections = vec![disconnect_server(&cluster, 2), disconnect_server(&cluster, 3)];
    sleep_seconds(10).await;
    let file = open_striped(&client, 1).await;
    let snapshots = write_unreported(&cluster, &file, create_data(1, 10)).await;
    let [primary, rolled_back] = find_servers(&client, &file).await;
    connections.push(disconnect_server(&cluster, primary));
    roll_back_server(&mut cluster, rolled_back, &snapshots).await;
    assert_eq!(timeout(CALL_TIMEOUT, read_runs(&file)).await.ok(), None);
    connections.into_iter().for_each(|connect| connect());
    timeout(CALL_TIMEOUT, file.write_at(10, create_data(2, 10))).await.unwrap().unwrap();
    assert_eq!(read_runs(&file).await, [(1, 10), (2, 10)]);
}
