//! Files whose copies are all on rolled-back or lost disks.

use std::sync::Arc;
use std::time::Duration;

use stripefs_client::*;
use stripefs_engine::MemoryStore;
use tokio::time::{sleep, timeout};

use super::power_loss::{create_file, select_servers};
use crate::coded::CodedFile;
use crate::fixture::*;

/// Far above any wait for a failover, in virtual time.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

fn take_snapshots(cluster: &Cluster) -> Vec<Arc<MemoryStore>> {
    cluster.disks.iter().map(|disk| disk.take_snapshot()).collect()
}

/// Returns the disks as they are now, and then makes a heartbeat report a later change on each.
async fn take_outdated_snapshots(cluster: &Cluster, client: &Client) -> Vec<Arc<MemoryStore>> {
    cluster.disks.iter().for_each(|disk| disk.flush_commits());
    let snapshots = take_snapshots(cluster);
    let server_count = cluster.disks.len() as u32;
    for index in 0..server_count {
        create_file(client, &format!("/new-{index}"), [index, (index + 1) % server_count], 10).await;
    }
    sleep_seconds(2).await;
    snapshots
}

async fn restart_all_servers(cluster: &mut Cluster, disks: Vec<Arc<MemoryStore>>) {
    (1..=disks.len()).for_each(|host| cluster.stop_server(get_address(host as u8)));
    for (index, disk) in disks.into_iter().enumerate() {
        cluster.restart_server(index, disk).await;
    }
}

/// Returns `None` if the file is reported as damaged.
async fn read_path(cluster: &Cluster, path: &str) -> Option<Bytes> {
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let read = async {
        client.open_path(ROOT, path, &OpenOptions::for_reading()).await?.read_at(0, usize::MAX).await
    };
    timeout(CALL_TIMEOUT, read).await.expect("the read returns").ok()
}

#[tokio::test(start_paused = true)]
async fn a_closed_file_survives_the_rollback_of_all_disks_or_of_its_last_one() {
    for (server_count, loses_disk) in [(2, false), (2, true), (4, false), (4, true)] {
        let mut cluster = Cluster::start_sized(server_count, Default::default(), |_, _| {}).await;
        let (client, _) = cluster.start_client(WaitPolicy::Forever);
        create_file(&client, "/file", [0, 1], 10).await.close().await.unwrap();
        sleep_seconds(60).await;
        let mut disks = take_outdated_snapshots(&cluster, &client).await;
        if loses_disk {
            disks[0] = MemoryStore::new(100);
        }
        restart_all_servers(&mut cluster, disks).await;
        assert_eq!(read_path(&cluster, "/file").await, Some(create_data(1, 10)));
        assert_eq!(read_path(&cluster, "/new-0").await, None);

        let file = open_striped(&client, 1).await;
        timeout(CALL_TIMEOUT, file.write_at(5, create_data(2, 10))).await.unwrap().unwrap();
        assert_eq!(read_runs(&file).await, [(1, 5), (2, 10)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_coded_file_survives_the_rollback_of_all_disks() {
    let mut test = CodedFile::start(6, 1).await;
    let data = test.write_units(1, 6).await;
    test.file.close().await.unwrap();
    sleep_seconds(600).await;
    let disks = take_outdated_snapshots(&test.cluster, &test.client).await;
    restart_all_servers(&mut test.cluster, disks).await;
    assert_eq!(read_path(&test.cluster, "/file").await, Some(data));
}

#[tokio::test(start_paused = true)]
async fn a_lost_object_does_not_keep_intact_ones_degraded() {
    let mut cluster = Cluster::start_sized(2, Default::default(), |_, _| {}).await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    create_file(&client, "/file", [0, 1], 10).await.close().await.unwrap();
    sleep_seconds(60).await;
    let disks = take_outdated_snapshots(&cluster, &client).await;
    restart_all_servers(&mut cluster, disks).await;
    sleep_seconds(60).await;
    let data = client.get_administration().get_status().await.unwrap().data;
    assert_eq!((data.damaged_files.len(), data.degraded_object_count), (2, 0));
}

/// Changes `/file` in each way that a disk can forget, and saves the disks after each step.
async fn record_history(cluster: &Cluster, step_count: usize) -> (Vec<Vec<Arc<MemoryStore>>>, Bytes) {
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let mut snapshots = vec![take_snapshots(cluster)];
    let mut file = create_file(&client, "/file", [0, 1], 10).await;
    let (id, administration) = (file.get_id(), client.get_administration());
    for step_index in 0..step_count {
        snapshots.push(take_snapshots(cluster));
        match step_index {
            0 | 4 | 9 => file.close().await.unwrap(),
            1 | 5 | 7 | 10 | 12 | 14 => sleep_seconds(6).await,
            2 | 8 => {
                file = client.open_path(ROOT, "/file", &OpenOptions::for_creating(0o644)).await.unwrap();
                file.write_at(0, create_data(step_index as u8, 4)).await.unwrap();
            }
            3 => file.write_at(2, create_data(3, 4)).await.unwrap(),
            6 => {
                let changes = AttributeChanges { size: Some(7), ..AttributeChanges::default() };
                client.set_attributes(ROOT, id, changes, false).await.unwrap();
            }
            11 => drop(administration.start_migration(id, select_servers([1, 2]), None).await.unwrap()),
            _ => {
                let placement = select_servers([2, 3]);
                administration
                    .start_conversion(id, StripingChange::default(), placement, None)
                    .await
                    .unwrap();
            }
        }
        sleep(Duration::from_millis(10)).await;
        cluster.disks.iter().for_each(|disk| disk.flush_commits());
    }
    let content = read_path(cluster, "/file").await.unwrap();
    snapshots.push(take_outdated_snapshots(cluster, &client).await);
    (snapshots, content)
}

#[tokio::test(start_paused = true)]
async fn no_rollback_of_all_disks_gives_old_bytes() {
    let (mut intact_count, mut damaged_count) = (0, 0);
    for step_count in [2, 4, 6, 7, 8, 9, 11, 12, 13, 14, 15] {
        for (snapshot_index, skew) in (step_count - 2..step_count + 2).zip([0, 0, 1, 1]) {
            let mut cluster = Cluster::start().await;
            let (snapshots, expected) = record_history(&cluster, step_count).await;
            // Every second disk goes back further.
            let select_disk =
                |index: usize| snapshots[snapshot_index.saturating_sub(index % 2 * skew)][index].clone();
            restart_all_servers(&mut cluster, (0..snapshots[0].len()).map(select_disk).collect()).await;
            match read_path(&cluster, "/file").await {
                Some(content) => {
                    assert_eq!(
                        content, expected,
                        "snapshot {snapshot_index} of {step_count} steps, skew {skew}"
                    );
                    intact_count += 1;
                }
                None => damaged_count += 1,
            }
            cluster.stop_all_nodes();
        }
    }
    assert!(intact_count > 0 && damaged_count > 0);
}

#[tokio::test(start_paused = true)]
async fn a_file_whose_creation_all_disks_have_lost_unnoticed_is_reported_as_damaged() {
    for loses_disk in [false, true] {
        let mut cluster = Cluster::start().await;
        let (client, _) = cluster.start_client(WaitPolicy::Forever);
        for link in &cluster.server_links {
            link.set_interceptor(|request| match request {
                Request::Metadata(_) => Fault::Refuse,
                Request::Storage(_) => Fault::None,
            });
        }
        let mut disks = take_snapshots(&cluster);
        let file = create_file(&client, "/file", [0, 1], 10).await;
        // The controller records the activation meanwhile.
        sleep(Duration::from_millis(150)).await;
        if loses_disk {
            disks[0] = MemoryStore::new(100);
        }
        restart_all_servers(&mut cluster, disks).await;
        for _ in 0..2 {
            assert_eq!(read_path(&cluster, "/file").await, None);
            sleep_seconds(30).await;
            let status = client.get_administration().get_status().await.unwrap();
            assert_eq!(status.data.damaged_files.len(), 1);
            let disks = take_snapshots(&cluster);
            restart_all_servers(&mut cluster, disks).await;
        }
        drop(file);
        timeout(CALL_TIMEOUT, client.unlink_file(ROOT, FileId::ROOT, b"file")).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the open file is damaged")]
async fn an_idle_open_file_survives_the_rollback_of_all_disks() {
    let mut cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let _file = create_file(&client, "/file", [0, 1], 10).await;
    sleep_seconds(60).await;
    let disks = take_outdated_snapshots(&cluster, &client).await;
    restart_all_servers(&mut cluster, disks).await;
    assert_eq!(read_path(&cluster, "/file").await.expect("the open file is damaged"), create_data(1, 10));
}

const SEALED_PATHS: [&str; 4] = ["/file-0", "/file-1", "/file-2", "/file-3"];

/// Rolls all disks back, so that only server 1 has `SEALED_PATHS` with their seal, and restarts the servers in `order`.
/// Until the other servers count as down, the first registration starts epochs that are never activated.
async fn roll_back_unevenly(order: [usize; 3], interval_ms: u64, has_unsealed_replica: bool) -> Cluster {
    println!("order {order:?}, interval {interval_ms} ms, unsealed replica {has_unsealed_replica}");
    let mut cluster = Cluster::start_sized(3, Default::default(), |_, _| {}).await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let mut disks = take_snapshots(&cluster);
    for (index, path) in (0..).zip(SEALED_PATHS) {
        create_file(&client, path, [index % 2, 1 - index % 2], 10).await.close().await.unwrap();
    }
    if has_unsealed_replica {
        disks = take_snapshots(&cluster);
    }
    sleep_seconds(60).await;
    disks[1] = take_outdated_snapshots(&cluster, &client).await.remove(1);
    (1..=3).for_each(|host| cluster.stop_server(get_address(host)));
    for index in order {
        cluster.restart_server(index, disks[index].clone()).await;
        sleep(Duration::from_millis(interval_ms)).await;
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_read_returns_if_only_one_rolled_back_disk_has_the_sealed_file() {
    for (order, interval_ms) in [([0, 2, 1], 2000), ([0, 2, 1], 500), ([0, 1, 2], 2000), ([1, 0, 2], 2000)] {
        for has_unsealed_replica in [false, true] {
            let mut cluster = roll_back_unevenly(order, interval_ms, has_unsealed_replica).await;
            for _ in 0..2 {
                for path in SEALED_PATHS {
                    let content = read_path(&cluster, path).await;
                    assert!(content.is_none_or(|content| content == create_data(1, 10)), "{path}");
                }
                let disks = take_snapshots(&cluster);
                restart_all_servers(&mut cluster, disks).await;
            }
            cluster.stop_all_nodes();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sealed_file_survives_on_the_rolled_back_disk_that_returns_last() {
    let cluster = roll_back_unevenly([0, 2, 1], 2000, false).await;
    for path in SEALED_PATHS {
        assert_eq!(read_path(&cluster, path).await.expect("the sealed file is damaged"), create_data(1, 10));
    }
}

#[tokio::test(start_paused = true)]
async fn a_closed_file_survives_the_rollback_of_all_disks_after_a_write_that_reached_none() {
    let mut cluster = Cluster::start_sized(2, Default::default(), |_, _| {}).await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    create_file(&client, "/file", [0, 1], 10).await.close().await.unwrap();
    sleep_seconds(60).await;
    let disks = take_outdated_snapshots(&cluster, &client).await;
    (1..=2).for_each(|host| cluster.stop_server(get_address(host)));
    sleep_seconds(4).await;
    // The write stores the bytes that the file has, so the expected content does not depend on its outcome.
    let write = async { open_striped(&client, 1).await.write_at(0, create_data(1, 10)).await };
    assert!(timeout(Duration::from_secs(5), write).await.is_err());
    restart_all_servers(&mut cluster, disks).await;
    assert_eq!(read_path(&cluster, "/file").await.expect("the closed file is damaged"), create_data(1, 10));
}

#[tokio::test(start_paused = true)]
async fn a_closed_file_survives_the_rollback_of_all_disks_after_a_request_for_a_restripe() {
    let mut cluster = Cluster::start_sized(2, Default::default(), |_, _| {}).await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = create_file(&client, "/file", [0, 1], 10).await;
    file.close().await.unwrap();
    sleep_seconds(60).await;
    let disks = take_outdated_snapshots(&cluster, &client).await;
    (1..=2).for_each(|host| cluster.stop_server(get_address(host)));
    sleep_seconds(1).await;
    let (administration, change) = (client.get_administration(), StripingChange::default());
    administration.start_conversion(file.get_id(), change, select_servers([0, 1]), None).await.unwrap();
    sleep_seconds(10).await;
    restart_all_servers(&mut cluster, disks).await;
    assert_eq!(read_path(&cluster, "/file").await, Some(create_data(1, 10)));
}

#[tokio::test(start_paused = true)]
async fn a_closed_coded_file_survives_the_rollback_of_two_disks_after_a_long_outage() {
    let mut test = CodedFile::start(6, 1).await;
    let data = test.write_units(1, 6).await;
    test.file.close().await.unwrap();
    sleep_seconds(600).await;
    let Ok(StripingReport::File { objects, .. }) = test.client.get_striping(test.file.get_id()).await else {
        panic!("the file has no layout")
    };
    let disks = take_outdated_snapshots(&test.cluster, &test.client).await;
    objects[0].replicas.iter().for_each(|replica| test.cluster.stop_server(replica.location.address));
    sleep_seconds(600).await;
    for index in objects[0].replicas.iter().map(|replica| replica.server.0 as usize) {
        test.cluster.restart_server(index, disks[index].clone()).await;
    }
    assert_eq!(read_path(&test.cluster, "/file").await, Some(data));
}
