//! Disks and metadata that are rolled back within one heartbeat.

use std::sync::Arc;
use std::time::Duration;

use stripefs_client::*;
use stripefs_consensus::{LeaderChange, MemoryView};
use stripefs_engine::{MemoryStore, Store};
use stripefs_layout::ServerId;
use stripefs_protocol::metadata::{CheckServerStop, DiskHealth, StopBlocker, Suspension};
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

/// Afterwards the storage servers learn no position, and report no disk counter.
fn refuse_heartbeats(cluster: &Cluster) {
    for link in &cluster.server_links {
        link.set_interceptor(|request| match request {
            Request::Metadata(_) => Fault::Refuse,
            Request::Storage(_) => Fault::None,
        });
    }
}

fn roll_back_metadata(cluster: &Cluster, snapshot: MemoryView) {
    cluster.consensus.set_leader(None, LeaderChange::default());
    cluster.consensus.replace_state(snapshot);
    cluster.consensus.set_leader(Some(0), LeaderChange::default());
    cluster.server_links.iter().for_each(|link| link.clear_interceptor());
}

async fn is_rollback_detected(client: &Client) -> bool {
    sleep_seconds(5).await;
    let status = client.get_administration().get_status().await.unwrap();
    matches!(status.data.suspension, Some(Suspension::RolledBack(_)))
}

fn count_stored_bytes(disk: &MemoryStore) -> u64 {
    disk.list_replicas(None, usize::MAX).unwrap().iter().map(|replica| replica.stored_bytes).sum()
}

#[tokio::test(start_paused = true)]
async fn a_copy_catches_up_without_use_after_a_rollback_loses_its_seal() {
    let mut options = stripefs_metadata::MetadataOptions::default();
    options.controller.seal_delay = Duration::ZERO;
    let mut cluster = Cluster::start_with(options, |_, _| {}).await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    sleep_seconds(1).await;
    let [_, rolled_back] = find_servers(&client, &file).await;
    refuse_heartbeats(&cluster);
    let snapshots: Vec<_> = cluster.disks.iter().map(|disk| disk.take_snapshot()).collect();
    file.write_at(0, create_data(2, 20)).await.unwrap();
    drop(file);
    client.close().await.unwrap();
    sleep(Duration::from_millis(400)).await;
    roll_back_server(&mut cluster, rolled_back, &snapshots).await;
    sleep_seconds(10).await;
    assert_eq!(count_stored_bytes(&cluster.disks[rolled_back]), 20);
}

#[tokio::test(start_paused = true)]
async fn a_metadata_rollback_that_loses_a_truncate_is_detected_without_a_position() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    sleep_seconds(1).await;
    refuse_heartbeats(&cluster);
    let snapshot = cluster.consensus.take_snapshot();
    file.set_size(5).await.unwrap();
    roll_back_metadata(&cluster, snapshot);
    assert!(is_rollback_detected(&client).await);
}

#[tokio::test(start_paused = true)]
async fn a_disk_records_a_deletion_in_its_label_first() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    let disk = &cluster.disks[find_servers(&client, &file).await[1]];
    drop(file);
    sleep_seconds(60).await;
    let previous_epoch = disk.get_label().last_epoch;
    client.unlink_file(ROOT, FileId::ROOT, b"file").await.unwrap();
    empty_trash(&client).await;
    while count_stored_bytes(disk) > 0 {
        sleep(Duration::from_millis(1)).await;
    }
    assert!(disk.get_label().last_epoch > previous_epoch);
}

#[tokio::test(start_paused = true)]
async fn old_metadata_reuses_no_id_of_silent_servers_and_deletes_nothing_on_them() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    refuse_heartbeats(&cluster);
    let snapshot = cluster.consensus.take_snapshot();
    let lost_file = open_striped(&client, 1).await;
    lost_file.write_at(0, create_data(1, 10)).await.unwrap();
    let silent_servers = find_servers(&client, &lost_file).await;
    let connections = silent_servers.map(|index| disconnect_server(&cluster, index));
    roll_back_metadata(&cluster, snapshot);
    sleep_seconds(10).await;

    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let new_file = open_striped(&client, 1).await;
    new_file.write_at(0, create_data(2, 20)).await.unwrap();
    assert_ne!(new_file.get_id(), lost_file.get_id());
    let replicas = cluster.disks.iter().flat_map(|disk| disk.list_replicas(None, usize::MAX).unwrap());
    let ids: std::collections::BTreeSet<_> = replicas.map(|stored| stored.replica).collect();
    assert_eq!(ids.len(), 4);

    connections.into_iter().for_each(|connect| connect());
    assert!(is_rollback_detected(&client).await);
    sleep_seconds(60).await;
    assert_eq!(silent_servers.map(|index| cluster.disks[index].get_usage().replica_count), [1, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_stop_is_refused_if_a_new_leader_could_not_verify_its_state() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let list_blockers = async |server_count| {
        let request = CheckServerStop { servers: (0..server_count).map(ServerId).collect(), after: None };
        client.get_administration().call(request).await.unwrap().blockers
    };
    let expected = [(FileId::ROOT, StopBlocker::TooFewWitnesses)];
    assert_eq!(list_blockers(2).await, []);
    assert_eq!(list_blockers(3).await, expected);
    drop(disconnect_server(&cluster, 3));
    sleep_seconds(3).await;
    assert_eq!(list_blockers(2).await, expected);
}

#[tokio::test(start_paused = true)]
async fn the_epoch_in_the_label_of_another_cluster_is_no_evidence_of_a_rollback() {
    let mut cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    // A reused disk has this state between its first registration and the next write of its label.
    let disk = cluster.disks[0].take_snapshot();
    let mut label = disk.get_label();
    label.metadata_position.as_mut().unwrap().cluster ^= 1;
    label.last_epoch.0 += 1 << 40;
    disk.write_label(label).unwrap();
    timeout(CALL_TIMEOUT, cluster.restart_server(0, disk)).await.unwrap();
    assert_eq!(client.get_administration().get_status().await.unwrap().data.suspension, None);
}

#[tokio::test(start_paused = true)]
async fn a_referenced_disk_that_has_joined_a_later_restore_proves_a_rollback() {
    for is_referenced in [false, true] {
        let mut cluster = Cluster::start().await;
        let (client, _) = cluster.start_client(WaitPolicy::Timeout);
        let (file, mut server) = (open_striped(&client, 1).await, 0);
        if is_referenced {
            file.write_at(0, create_data(1, 10)).await.unwrap();
            [server, _] = find_servers(&client, &file).await;
        }
        let disk = cluster.disks[server].take_snapshot();
        let mut label = disk.get_label();
        let position = label.metadata_position.as_mut().unwrap();
        (position.cluster, position.timeline) = (!position.cluster, !position.timeline);
        label.last_epoch.0 += 1 << 20;
        label.restore_hints.ancestry.add_restore(label.last_epoch, Default::default());
        disk.write_label(label).unwrap();
        assert_eq!(cluster.try_restart_server(server, disk, |_, _| {}).await.is_err(), is_referenced);
        assert_eq!(is_rollback_detected(&client).await, is_referenced);
    }
}
