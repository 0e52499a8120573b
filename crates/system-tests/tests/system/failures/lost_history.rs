//! Objects whose complete copies are all removed.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use stripefs_client::*;
use stripefs_engine::MemoryStore;
use stripefs_protocol::metadata::{MetadataRequest, ReplicaReport, ServerState, SetServerState};
use stripefs_protocol::storage::StorageRequest;

use crate::fixture::*;
use crate::scrub::get_replicas;

async fn destroy_servers(cluster: &Cluster, client: &Client, replicas: &[ReplicaReport]) {
    replicas.iter().for_each(|replica| cluster.stop_server(replica.location.address));
    let servers = replicas.iter().map(|replica| replica.server).collect();
    client.get_administration().call(SetServerState { servers, state: ServerState::Removed }).await.unwrap();
    sleep_seconds(20).await;
}

async fn assert_lost(file: &File, offset: u64) {
    let result = tokio::time::timeout(Duration::from_secs(5), file.read_at(offset, 1)).await;
    assert_eq!(result.expect("the read hangs").unwrap_err().get_errno(), libc::EIO);
}

#[tokio::test(start_paused = true)]
async fn an_incomplete_replacement_serves_the_new_bytes_and_fails_the_others() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    sleep_seconds(1).await;
    let replicas = get_replicas(&client, &file).await;
    cluster.stop_server(replicas[0].location.address);
    file.write_at(UNIT, create_data(2, UNIT)).await.unwrap();
    destroy_servers(&cluster, &client, &replicas).await;

    assert_lost(&file, 0).await;
    assert_eq!(file.read_at(UNIT, UNIT as usize).await, Ok(create_data(2, UNIT)));

    file.set_size(0).await.unwrap();
    file.write_at(10, create_data(3, 10)).await.unwrap();
    assert_eq!(read_runs(&file).await, [(0, 10), (3, 10)]);
    sleep_seconds(30).await;
    let status = client.get_administration().get_status().await.unwrap().data;
    assert_eq!((status.damaged_files, status.degraded_object_count), (vec![], 0));
}

#[tokio::test(start_paused = true)]
async fn the_unfilled_bytes_of_a_lost_frozen_object_give_an_error() {
    for has_replacement in [false, true] {
        let cluster = Cluster::start().await;
        let (client, _) = cluster.start_client(WaitPolicy::Forever);
        let file = open_striped(&client, 1).await;
        file.write_at(0, create_data(1, 40 * UNIT)).await.unwrap();
        let replicas = get_replicas(&client, &file).await;
        let servers = (0..4)
            .map(stripefs_layout::ServerId)
            .filter(|id| replicas.iter().all(|replica| replica.server != *id));
        let placement = Placement { servers: servers.collect(), ..Placement::default() };
        let administration = client.get_administration();
        administration
            .start_conversion(file.get_id(), StripingChange::default(), placement, Some(1))
            .await
            .unwrap();
        sleep_seconds(2).await;
        if has_replacement {
            cluster.stop_server(replicas[0].location.address);
            sleep_seconds(10).await;
        }
        destroy_servers(&cluster, &client, &replicas).await;

        assert_lost(&file, 39 * UNIT).await;
        file.write_at(0, create_data(2, 40 * UNIT)).await.unwrap();
        assert_eq!(read_runs(&file).await, [(2, 40 * UNIT)]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_object_is_complete_once_all_of_its_lost_bytes_are_overwritten() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, 2 * UNIT)).await.unwrap();
    sleep_seconds(1).await;
    let replicas = get_replicas(&client, &file).await;
    cluster.stop_server(replicas[0].location.address);
    file.write_at(0, create_data(2, 1)).await.unwrap();
    destroy_servers(&cluster, &client, &replicas).await;

    for (offset, length, expected_count) in [(0, 2 * UNIT - 1, 1), (2 * UNIT - 1, 1, 0)] {
        file.write_at(offset, create_data(3, length)).await.unwrap();
        sleep_seconds(60).await;
        let status = client.get_administration().get_status().await.unwrap().data;
        assert_eq!(
            (status.damaged_file_count, status.degraded_object_count),
            (expected_count, expected_count)
        );
    }
    assert_eq!(read_runs(&file).await, [(3, 2 * UNIT)]);
}

/// Returns a file of 8 units whose rebuild has found a corrupt byte in the last, and the server index of that copy.
async fn rebuild_from_corrupt_copy(cluster: &mut Cluster, client: &Client) -> (std::sync::Arc<File>, usize) {
    let file = open_striped(client, 1).await;
    for index in 0..8 {
        file.write_at(index * UNIT, create_data(1, UNIT)).await.unwrap();
    }
    sleep_seconds(1).await;
    let [corrupt, lost] = get_replicas(client, &file).await;
    let index = corrupt.server.0 as usize;
    cluster.disks[index].corrupt_range(corrupt.location.replica, 8 * UNIT - 1..8 * UNIT);
    cluster.restart_server(lost.server.0 as usize, MemoryStore::new(100)).await;
    sleep_seconds(20).await;
    (file, index)
}

#[tokio::test(start_paused = true)]
async fn a_rebuilt_copy_serves_all_but_the_corrupt_bytes_of_its_source() {
    let mut cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Forever);
    let (file, mut index) = rebuild_from_corrupt_copy(&mut cluster, &client).await;
    // The second round reads a copy of the rebuilt copy.
    for disk_id in [101, 102] {
        cluster.restart_server(index, MemoryStore::new(disk_id)).await;
        sleep_seconds(20).await;
        let intact_length = 8 * UNIT - 1;
        assert_eq!(
            file.read_at(0, intact_length as usize).await.map(|data| list_runs(&data)),
            Ok(vec![(1, intact_length)])
        );
        assert_eq!(file.seek_hole(0).await, Ok(Some(8 * UNIT)));
        assert_lost(&file, intact_length).await;
        let other_file = open_striped(&cluster.start_client(WaitPolicy::Forever).0, 1).await;
        // The write is sent before the new generation, and arrives after it.
        link.set_interceptor(|request| match request {
            Request::Storage(StorageRequest::Mutate(_)) => Fault::Delay(Duration::from_millis(100)),
            Request::Storage(_) => Fault::None,
            Request::Metadata(_) => Fault::Delay(Duration::from_millis(300)),
        });
        let results = tokio::join!(file.write_at(0, create_data(1, 1)), other_file.set_size(8 * UNIT));
        assert_eq!((results.0.err(), results.1.err()), (None, None));
        link.clear_interceptor();
        let Ok(StripingReport::File { objects, .. }) = client.get_striping(file.get_id()).await else {
            panic!("the file has no layout")
        };
        index = objects[0].replicas[0].server.0 as usize;
    }
    file.write_at(8 * UNIT - 1, create_data(1, 1)).await.unwrap();
    sleep_seconds(60).await;
    let status = client.get_administration().get_status().await.unwrap().data;
    assert_eq!((status.damaged_file_count, status.degraded_object_count), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn reads_of_a_damaged_object_wait_while_its_restarted_primary_catches_up() {
    let mut cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let (file, index) = rebuild_from_corrupt_copy(&mut cluster, &client).await;
    cluster.stop_server(get_address(index as u8 + 1));
    file.write_at(8 * UNIT, create_data(2, 64 * UNIT)).await.unwrap();
    let disk = cluster.disks[index].recover_from_crash(0);
    cluster
        .restart_server_with(index, disk, |_, options| options.bandwidth_limit = (8 * UNIT).try_into().ok())
        .await;
    sleep_seconds(2).await;
    for _ in 0..20 {
        assert_eq!(file.read_at(0, 1).await, Ok(create_data(1, 1)));
        sleep_seconds(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_a_replacement_ends_the_wait_for_the_standby() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    cluster.stop_server(get_replicas(&client, &file).await[1].location.address);
    file.write_at(UNIT, create_data(2, UNIT)).await.unwrap();
    let Ok(StripingReport::File { objects, .. }) = client.get_striping(file.get_id()).await else {
        panic!("the file has no layout")
    };
    destroy_servers(&cluster, &client, &objects[0].replicas[1..2]).await;
    assert_eq!(client.get_administration().get_status().await.unwrap().data.degraded_object_count, 0);
}

#[tokio::test(start_paused = true)]
async fn the_copied_overflow_of_an_append_does_not_keep_an_overwritten_object_damaged() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let placement = super::power_loss::select_servers([0, 1]);
    let striping = Some(Striping { placement, ..Striping::new(UNIT, StripeCount::AtMost(2)) });
    let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
    let file = client.open_path(ROOT, "/file", &options).await.unwrap();
    file.write_at(0, create_data(1, UNIT - 1)).await.unwrap();
    file.append_data(create_data(1, 2)).await.unwrap();
    let replicas = get_replicas(&client, &file).await;
    cluster.stop_server(replicas[0].location.address);
    file.write_at(UNIT - 1, create_data(2, 2)).await.unwrap();
    destroy_servers(&cluster, &client, &replicas).await;
    assert_lost(&file, 0).await;

    file.write_at(0, create_data(3, UNIT + 1)).await.unwrap();
    file.close().await.unwrap();
    sleep_seconds(120).await;
    let status = client.get_administration().get_status().await.unwrap().data;
    assert_eq!((status.damaged_file_count, status.degraded_object_count), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_rebuilt_frozen_copy_supplies_all_but_the_corrupt_bytes_of_its_source() {
    let mut cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = super::power_loss::create_file(&client, "/file", [0, 1], 640 * UNIT).await;
    let [corrupt, lost] = get_replicas(&client, &file).await;
    let (change, placement) = (StripingChange::default(), super::power_loss::select_servers([2, 3]));
    client.get_administration().start_conversion(file.get_id(), change, placement, Some(1)).await.unwrap();
    sleep_seconds(2).await;
    cluster.disks[corrupt.server.0 as usize].corrupt_range(corrupt.location.replica, 639 * UNIT..640 * UNIT);
    for (report, index) in [(lost, 100), (corrupt, 400)] {
        cluster.restart_server(report.server.0 as usize, MemoryStore::new(index.into())).await;
        sleep_seconds(20).await;
        assert_lost(&file, 639 * UNIT).await;
        assert_eq!(file.read_at(index * UNIT, 1).await, Ok(create_data(1, 1)));
    }
}

#[tokio::test(start_paused = true)]
async fn the_intact_bytes_of_partial_copies_survive_a_reset_and_a_failover() {
    let mut cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Forever);
    let (file, index) = rebuild_from_corrupt_copy(&mut cluster, &client).await;
    cluster.restart_server(index, MemoryStore::new(101)).await;
    sleep_seconds(20).await;
    assert_lost(&file, 8 * UNIT - 1).await;

    let mut faults = vec![Fault::LoseReply(Duration::ZERO)];
    link.set_interceptor(move |request| match request {
        Request::Storage(StorageRequest::Mutate(_)) => faults.pop().unwrap_or(Fault::None),
        _ => Fault::None,
    });
    assert_eq!(file.write_at(0, create_data(2, 1)).await, Ok(()));

    let Ok(StripingReport::File { objects, .. }) = client.get_striping(file.get_id()).await else {
        panic!("the file has no layout")
    };
    cluster.stop_server(objects[0].replicas[0].location.address);
    let results = tokio::join!(file.read_at(UNIT, 1), file.write_at(0, create_data(3, 1)));
    assert_eq!(results, (Ok(create_data(1, 1)), Ok(())));
}

#[tokio::test(start_paused = true)]
async fn a_read_during_a_fill_repairs_a_corrupt_frozen_copy() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = super::power_loss::create_file(&client, "/file", [0, 1], 640 * UNIT).await;
    let [corrupt, _] = get_replicas(&client, &file).await;
    let (change, placement) = (StripingChange::default(), super::power_loss::select_servers([2, 3]));
    client.get_administration().start_conversion(file.get_id(), change, placement, Some(1)).await.unwrap();
    sleep_seconds(2).await;
    let (disk, range) = (&cluster.disks[corrupt.server.0 as usize], 639 * UNIT..640 * UNIT);
    disk.corrupt_range(corrupt.location.replica, range.clone());

    assert_eq!(file.read_at(range.start, 1).await, Ok(create_data(1, 1)));
    sleep_seconds(10).await;
    let output = stripefs_engine::Store::read_range(&**disk, corrupt.location.replica, range).unwrap();
    assert_eq!(output.data.data, create_data(1, UNIT));
}

#[tokio::test(start_paused = true)]
async fn the_restripe_of_partial_copies_is_aborted() {
    let mut cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let (file, index) = rebuild_from_corrupt_copy(&mut cluster, &client).await;
    cluster.restart_server(index, MemoryStore::new(101)).await;
    sleep_seconds(20).await;
    let (administration, change) = (client.get_administration(), StripingChange::default());
    administration.start_conversion(file.get_id(), change, Placement::default(), None).await.unwrap();
    sleep_seconds(5).await;
    let status = administration.get_status().await.unwrap().data;
    assert_eq!((status.queued_migration_count, status.running_migration_count), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn lost_bytes_give_an_error_after_the_removal_of_a_partial_copy_without_a_spare() {
    let mut cluster = Cluster::start_sized(2, Default::default(), |_, _| {}).await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let (file, index) = rebuild_from_corrupt_copy(&mut cluster, &client).await;
    cluster.restart_server(index, MemoryStore::new(101)).await;
    sleep_seconds(20).await;
    file.write_at(0, create_data(1, 1)).await.unwrap();
    let Ok(StripingReport::File { objects, .. }) = client.get_striping(file.get_id()).await else {
        panic!("the file has no layout")
    };
    destroy_servers(&cluster, &client, &objects[0].replicas[1..2]).await;
    assert_lost(&file, 8 * UNIT - 1).await;
}

struct EmptyPageCache;

impl PageCache for EmptyPageCache {
    fn invalidate(&self, _: PageRecall) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }
}

#[tokio::test(start_paused = true)]
async fn the_page_lease_of_a_sealed_file_with_a_lost_object_waits_for_a_slow_leader() {
    let cluster = Cluster::start().await;
    create_file_with_lost_object(&cluster).await;
    let (mount, link) = cluster.start_mount();
    let file = mount.open_path(ROOT, "/file", &OpenOptions::for_reading()).await.unwrap();
    let lease = file.create_page_lease(Arc::new(EmptyPageCache)).unwrap();
    // The lease that came with the open expires.
    link.set_interceptor(|_| Fault::Refuse);
    sleep_seconds(10).await;
    link.set_interceptor(|request| match request {
        Request::Metadata(MetadataRequest::Session(_)) => Fault::Delay(Duration::from_millis(600)),
        _ => Fault::None,
    });
    lease.acquire(PageLeaseLevel::Size).await.unwrap();
    assert_eq!(lease.get_size().await, Ok(UNIT + 10));
}

#[tokio::test(start_paused = true)]
async fn a_page_lease_that_needs_an_unreachable_leader_times_out() {
    let cluster = Cluster::start().await;
    create_file_with_lost_object(&cluster).await;
    for path in ["/file", "/empty"] {
        let (mount, link) = cluster.start_mount_with(WaitPolicy::Timeout);
        let options =
            if path == "/file" { OpenOptions::for_reading() } else { OpenOptions::for_creating(0o644) };
        let file = mount.open_path(ROOT, path, &options).await.unwrap();
        let lease = file.create_page_lease(Arc::new(EmptyPageCache)).unwrap();
        lease.acquire(PageLeaseLevel::Size).await.unwrap();
        link.set_interceptor(|_| Fault::Refuse);
        sleep_seconds(20).await;
        let result = tokio::time::timeout(Duration::from_secs(8), lease.acquire(PageLeaseLevel::Pages)).await;
        assert!(result.expect("the call hangs").unwrap_err().is_retryable());
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_finds_the_end_of_a_sealed_file_whose_first_object_is_lost() {
    let cluster = Cluster::start().await;
    let client = create_file_with_lost_object(&cluster).await;
    let file = client.open_path(ROOT, "/file", &OpenOptions::for_reading()).await.unwrap();
    assert_lost(&file, 0).await;
    assert_eq!(file.read_at(UNIT, UNIT as usize).await, Ok(create_data(1, 10)));
    assert_eq!(file.read_at(UNIT + 10, 1).await, Ok(Bytes::new()));
    assert_eq!(file.get_size().await, Ok(UNIT + 10));
}

/// The sealed file has lost the first of its two objects. The second has 10 bytes.
async fn create_file_with_lost_object(cluster: &Cluster) -> Client {
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 2).await;
    file.write_at(0, create_data(1, UNIT + 10)).await.unwrap();
    let replicas = get_replicas(&client, &file).await;
    file.close().await.unwrap();
    sleep_seconds(60).await;
    destroy_servers(cluster, &client, &replicas[..2]).await;
    client
}

#[tokio::test(start_paused = true)]
async fn a_partial_copy_serves_its_intact_bytes_without_a_spare() {
    assert_partial_copy_serves_reads(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_partial_copy_serves_reads_while_its_damaged_source_is_down() {
    assert_partial_copy_serves_reads(false).await;
}

#[tokio::test(start_paused = true)]
async fn an_incomplete_copy_does_not_block_the_return_of_its_damaged_source() {
    let mut cluster = Cluster::start_sized(2, Default::default(), |_, _| {}).await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let (file, index) = rebuild_from_corrupt_copy(&mut cluster, &client).await;
    let connect_source = cluster.disconnect_server(get_address(index as u8 + 1));
    sleep_seconds(10).await;
    cluster.stop_server(get_address(2 - index as u8));
    sleep_seconds(10).await;
    connect_source();
    sleep_seconds(10).await;
    assert_eq!(file.read_at(0, 1).await, Ok(create_data(1, 1)));
}

async fn assert_partial_copy_serves_reads(is_source_replaced: bool) {
    for is_sealed in [false, true] {
        let mut cluster = Cluster::start_sized(2, Default::default(), |_, _| {}).await;
        let (client, _) = cluster.start_client(WaitPolicy::Forever);
        let (writer, index) = rebuild_from_corrupt_copy(&mut cluster, &client).await;
        if is_source_replaced {
            cluster.restart_server(index, MemoryStore::new(101)).await;
            sleep_seconds(20).await;
        }
        writer.write_at(0, create_data(2, 1)).await.unwrap();
        if is_sealed {
            writer.close().await.unwrap();
            sleep_seconds(20).await;
        }
        let connect = cluster.disconnect_server(get_address(index as u8 + 1));
        sleep_seconds(5).await;
        let (reader, _) = cluster.start_client(WaitPolicy::Timeout);
        let file = reader.open_path(ROOT, "/file", &OpenOptions::for_reading()).await.unwrap();
        let read_intact_bytes =
            async || file.read_at(0, 1 + UNIT as usize).await.map(|data| list_runs(&data));
        assert_eq!(read_intact_bytes().await, Ok(vec![(2, 1), (1, UNIT)]));
        assert!(file.read_at(8 * UNIT - 1, 1).await.is_err());

        connect();
        sleep_seconds(20).await;
        assert_eq!(read_intact_bytes().await, Ok(vec![(2, 1), (1, UNIT)]));
        open_striped(&reader, 1).await.write_at(8 * UNIT - 1, create_data(1, 1)).await.unwrap();
        assert_eq!(read_runs(&file).await, [(2, 1), (1, 8 * UNIT - 1)]);
    }
}

#[tokio::test(start_paused = true)]
async fn lost_bytes_give_an_error_after_the_loss_of_the_source_of_an_unfinished_rebuild() {
    let mut cluster = Cluster::start().await;
    for index in 2..4 {
        let (disk, limit) = (cluster.disks[index].recover_from_crash(0), (16 * UNIT).try_into().ok());
        cluster.restart_server_with(index, disk, |_, options| options.bandwidth_limit = limit).await;
    }
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = super::power_loss::create_file(&client, "/file", [0, 1], 640 * UNIT).await;
    let replicas = get_replicas(&client, &file).await;
    destroy_servers(&cluster, &client, &replicas[1..]).await;
    let copied_bytes: u64 =
        cluster.disks[2..].iter().map(|disk| stripefs_engine::Store::get_usage(&**disk).stored_bytes).sum();
    assert!((1..639 * UNIT).contains(&copied_bytes), "copied_bytes is {copied_bytes}");
    destroy_servers(&cluster, &client, &replicas[..1]).await;

    assert_lost(&file, 639 * UNIT).await;
    assert_eq!(client.get_administration().get_status().await.unwrap().data.damaged_file_count, 1);
}
