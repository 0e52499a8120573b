//! Servers that restart without the record of their disk's counter, while the server of the other copy stays down.

use std::sync::Arc;
use std::time::Duration;

use stripefs_client::*;
use stripefs_engine::MemoryStore;
use tokio::time::timeout;

use crate::fixture::*;
use crate::scrub::get_replicas;

/// Far above any wait for a failover, in virtual time.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) fn select_servers(ids: [u32; 2]) -> Placement {
    Placement { servers: ids.map(stripefs_layout::ServerId).into(), ..Placement::default() }
}

/// Creates a file with one object on `servers`.
pub(super) async fn create_file(client: &Client, path: &str, servers: [u32; 2], length: u64) -> File {
    let placement = select_servers(servers);
    let striping = Some(Striping { placement, ..Striping::new(UNIT, StripeCount::AtMost(1)) });
    let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
    let file = client.open_path(ROOT, path, &options).await.unwrap();
    file.write_at(0, create_data(1, length)).await.unwrap();
    file
}

/// Stops the servers 0 and 1, and returns their disks.
fn crash_servers(cluster: &Cluster) -> [Arc<MemoryStore>; 2] {
    [0, 1].map(|index| {
        cluster.stop_server(get_address(index + 1));
        cluster.disks[usize::from(index)].recover_from_crash(0)
    })
}

async fn read_path(cluster: &Cluster, path: &str) -> Option<Vec<(u8, u64)>> {
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let read =
        async { read_runs(&client.open_path(ROOT, path, &OpenOptions::for_reading()).await.unwrap()).await };
    timeout(CALL_TIMEOUT, read).await.ok()
}

#[tokio::test(start_paused = true)]
async fn one_original_disk_suffices_after_both_servers_have_started_with_empty_disks() {
    let mut cluster = Cluster::start_sized(2, Default::default(), |_, _| {}).await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let _file = create_file(&client, "/file", [0, 1], 10).await;
    sleep_seconds(1).await;
    let [original_disk, _] = crash_servers(&cluster);
    for index in [0, 1] {
        cluster.restart_server(index, MemoryStore::new(100 + index as u128)).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    sleep_seconds(10).await;
    cluster.restart_server(0, original_disk).await;
    sleep_seconds(10).await;
    assert_eq!(read_path(&cluster, "/file").await, Some(vec![(1, 10)]));
}

#[tokio::test(start_paused = true)]
async fn only_a_file_that_was_unsealed_at_the_power_loss_waits_for_its_other_copy() {
    let mut cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let closed_file = create_file(&client, "/closed", [0, 1], 10).await.get_id();
    let _open_file = create_file(&client, "/open", [0, 1], 10).await;
    sleep_seconds(60).await;
    cluster.disks[0].flush_commits();
    let [disk, _] = crash_servers(&cluster);
    sleep_seconds(10).await;
    cluster.restart_server(0, disk).await;
    sleep_seconds(10).await;

    let changes = AttributeChanges { size: Some(5), ..AttributeChanges::default() };
    timeout(CALL_TIMEOUT, client.set_attributes(ROOT, closed_file, changes, false)).await.unwrap().unwrap();
    assert_eq!(read_path(&cluster, "/closed").await, Some(vec![(1, 5)]));
    assert_eq!(read_path(&cluster, "/open").await, None);
    assert_eq!(client.get_administration().get_status().await.unwrap().data.unavailable_file_count, 1);
}

#[tokio::test(start_paused = true)]
async fn the_fill_of_a_sealed_file_continues_on_one_restarted_disk() {
    for is_rolled_back in [false, true] {
        let mut cluster = Cluster::start().await;
        let (client, _) = cluster.start_client(WaitPolicy::Forever);
        let id = create_file(&client, "/file", [2, 3], 640 * UNIT).await.get_id();
        sleep_seconds(60).await;
        let administration = client.get_administration();
        let (change, bandwidth_limit) = (StripingChange::default(), Some(160 * UNIT));
        administration.start_conversion(id, change, select_servers([0, 1]), bandwidth_limit).await.unwrap();
        sleep_seconds(1).await;
        // No heartbeat reports the fills that follow the snapshot.
        cluster.server_links[0].set_interceptor(|request| match request {
            Request::Metadata(_) => Fault::Refuse,
            Request::Storage(_) => Fault::None,
        });
        let snapshot = cluster.disks[0].take_snapshot();
        tokio::time::sleep(Duration::from_millis(550)).await;
        let [disk, other_disk] = crash_servers(&cluster);
        sleep_seconds(10).await;
        cluster.restart_server(0, if is_rolled_back { snapshot } else { disk }).await;
        assert_eq!(read_path(&cluster, "/file").await, Some(vec![(1, 640 * UNIT)]));

        // After the rollback, the other copy has commits that the object's history lacks.
        cluster.restart_server(1, other_disk).await;
        let file = open_striped(&client, 1).await;
        timeout(CALL_TIMEOUT, file.write_at(0, create_data(2, UNIT))).await.unwrap().unwrap();
        sleep_seconds(60).await;
        assert_eq!(administration.get_status().await.unwrap().data.degraded_object_count, 0);
        cluster.stop_server(get_replicas(&client, &file).await[0].location.address);
        assert_eq!(read_path(&cluster, "/file").await, Some(vec![(2, UNIT), (1, 639 * UNIT)]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_still_being_opened_is_not_lost() {
    let mut cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let _file = create_file(&client, "/file", [0, 1], 10).await;
    sleep_seconds(1).await;
    let [disk, late_disk] = crash_servers(&cluster);
    for index in [0, 1] {
        let other_disk = MemoryStore::new(100 + index as u128);
        cluster.restart_server_with(index, other_disk, |_, options| options.has_pending_targets = true).await;
    }
    assert_eq!(read_path(&cluster, "/file").await, None);
    assert_eq!(client.get_administration().get_status().await.unwrap().data.damaged_file_count, 0);
    cluster.restart_server(0, disk).await;
    // Only the other disk can prove that this one was not rolled back.
    assert_eq!(read_path(&cluster, "/file").await, None);
    cluster.restart_server(1, late_disk).await;
    assert_eq!(read_path(&cluster, "/file").await, Some(vec![(1, 10)]));
}
