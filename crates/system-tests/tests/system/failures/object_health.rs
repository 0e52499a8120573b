//! A lost object or disk leaves the intact bytes readable, and blocks no recovery.

use std::time::Duration;

use stripefs_client::*;
use stripefs_engine::MemoryStore;
use stripefs_layout::{ServerId, TargetId};
use stripefs_protocol::metadata::{
    CancelMigration, DeclareTargetLost, DiskHealth, ObjectReport, ReplicaRole, ServerState, SetServerState,
};
use tokio::time::timeout;

use super::power_loss::{create_file, select_servers};
use crate::fixture::*;

/// Far above any wait for a failover, in virtual time.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

async fn list_objects(client: &Client, file: FileId) -> Vec<ObjectReport> {
    let Ok(StripingReport::File { objects, .. }) = client.get_striping(file).await else {
        panic!("the file has no layout")
    };
    objects
}

async fn set_server_state(client: &Client, servers: &[ServerId], state: ServerState) {
    client.get_administration().call(SetServerState { servers: servers.into(), state }).await.unwrap();
}

/// Stops the servers of the file's second object, and returns them.
async fn stop_second_object(cluster: &Cluster, client: &Client, file: FileId) -> Vec<ServerId> {
    let objects = list_objects(client, file).await;
    assert!(
        objects[0]
            .replicas
            .iter()
            .all(|own| objects[1].replicas.iter().all(|other| own.server != other.server))
    );
    objects[1].replicas.iter().for_each(|replica| cluster.stop_server(replica.location.address));
    objects[1].replicas.iter().map(|replica| replica.server).collect()
}

async fn open_reader(cluster: &Cluster) -> File {
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let options = OpenOptions::for_reading();
    timeout(CALL_TIMEOUT, client.open_path(ROOT, "/file", &options)).await.expect("the open hangs").unwrap()
}

async fn read_range(file: &File, offset: u64, length: u64) -> std::result::Result<Vec<(u8, u64)>, i32> {
    let result = timeout(CALL_TIMEOUT, file.read_at(offset, length as usize)).await.expect("the read hangs");
    result.map(|data| list_runs(&data)).map_err(|error| error.get_errno())
}

#[tokio::test(start_paused = true)]
async fn an_open_file_keeps_its_intact_stripes_and_has_no_known_end() {
    for closes_before_removal in [false, true] {
        let cluster = Cluster::start().await;
        let (client, _) = cluster.start_client(WaitPolicy::Forever);
        let writer = open_striped(&client, 2).await;
        writer.write_at(0, create_data(1, 2 * UNIT + 10)).await.unwrap();
        let servers = stop_second_object(&cluster, &client, writer.get_id()).await;
        if closes_before_removal {
            writer.close().await.unwrap();
            sleep_seconds(20).await;
        }
        set_server_state(&client, &servers, ServerState::Removed).await;
        for _ in 0..2 {
            sleep_seconds(20).await;
            let reader = open_reader(&cluster).await;
            assert_eq!(read_range(&reader, 0, UNIT).await, Ok(vec![(1, UNIT)]));
            assert_eq!(read_range(&reader, 2 * UNIT, 10).await, Ok(vec![(1, 10)]));
            for (offset, length) in [(UNIT, 1), (2 * UNIT, 11), (2 * UNIT + 10, 1), (4 * UNIT, 1)] {
                assert_eq!(read_range(&reader, offset, length).await, Err(libc::EIO));
            }
            let attributes = reader.get_attributes().await.unwrap();
            assert_eq!((attributes.size, attributes.is_exact), (2 * UNIT + 10, false));
            _ = writer.close().await;
        }
        let writer = open_striped(&client, 2).await;
        assert_eq!(writer.append_data(create_data(2, 1)).await.unwrap_err().get_errno(), libc::EIO);
        assert_eq!(writer.set_size(1).await.unwrap_err().get_errno(), libc::EIO);
        assert_eq!(read_range(&open_reader(&cluster).await, 0, UNIT).await, Ok(vec![(1, UNIT)]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_truncate_of_an_open_file_fails_before_the_loss_of_its_object_is_committed() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let writer = open_striped(&client, 2).await;
    writer.write_at(0, create_data(1, 2 * UNIT + 10)).await.unwrap();
    let servers = stop_second_object(&cluster, &client, writer.get_id()).await;
    set_server_state(&client, &servers, ServerState::Removed).await;
    assert_eq!(writer.set_size(1).await.map(drop).map_err(|error| error.get_errno()), Err(libc::EIO));
    assert_eq!(read_range(&open_reader(&cluster).await, 0, UNIT).await, Ok(vec![(1, UNIT)]));
}

#[tokio::test(start_paused = true)]
async fn the_size_of_a_file_that_may_continue_in_a_lost_object_includes_an_unreadable_byte() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let writer = open_striped(&client, 2).await;
    writer.write_at(0, create_data(1, UNIT + 10)).await.unwrap();
    let servers = stop_second_object(&cluster, &client, writer.get_id()).await;
    set_server_state(&client, &servers, ServerState::Removed).await;
    writer.close().await.unwrap();
    sleep_seconds(20).await;
    let reader = open_reader(&cluster).await;
    assert_eq!(reader.get_attributes().await.unwrap().size, UNIT + 1);
    assert_eq!(read_range(&reader, 0, UNIT + 1).await, Err(libc::EIO));
}

#[tokio::test(start_paused = true)]
async fn a_returned_object_gets_the_truncate_that_took_effect_without_it() {
    let mut cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let writer = open_striped(&client, 2).await;
    writer.write_at(0, create_data(1, 4 * UNIT)).await.unwrap();
    let servers = stop_second_object(&cluster, &client, writer.get_id()).await;
    let disks = Vec::from_iter(servers.iter().map(|id| cluster.disks[id.0 as usize].recover_from_crash(0)));
    let replace_disks = async {
        sleep_seconds(10).await;
        for id in &servers {
            cluster.restart_server(id.0 as usize, MemoryStore::new(100 + u128::from(id.0))).await;
        }
    };
    assert_eq!(tokio::join!(writer.set_size(UNIT + 5), replace_disks).0, Ok(()));
    // A later change must not displace the truncate.
    let changes = AttributeChanges { modification_time: Some(TimeChange::Now), ..Default::default() };
    client.set_attributes(ROOT, writer.get_id(), changes, false).await.unwrap();
    writer.close().await.unwrap();
    sleep_seconds(20).await;
    assert_eq!(read_range(&open_reader(&cluster).await, 0, UNIT).await, Ok(vec![(1, UNIT)]));

    for (id, disk) in servers.iter().zip(disks) {
        cluster.restart_server(id.0 as usize, disk).await;
    }
    sleep_seconds(60).await;
    assert_eq!(read_runs(&open_reader(&cluster).await).await, [(1, UNIT + 5)]);
    assert_eq!(client.get_administration().get_status().await.unwrap().data.damaged_file_count, 0);
}

/// It would hold copy slots until its stall timeout, and the recoveries of other files wait for those.
#[tokio::test(start_paused = true)]
async fn a_migration_of_a_lost_object_ends_at_once() {
    let cluster = Cluster::start_sized(8, Default::default(), |_, _| {}).await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = create_file(&client, "/file", [0, 1], UNIT).await;
    let file_id = file.get_id();
    file.close().await.unwrap();
    sleep_seconds(20).await;
    [1, 2].into_iter().for_each(|index| cluster.stop_server(get_address(index)));
    set_server_state(&client, &[ServerId(0), ServerId(1)], ServerState::Removed).await;
    sleep_seconds(20).await;
    let administration = client.get_administration();
    administration.start_migration(file_id, select_servers([2, 3]), None).await.unwrap();
    sleep_seconds(5).await;
    let data = administration.get_status().await.unwrap().data;
    assert_eq!((data.running_migration_count, data.queued_migration_count), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn lost_bytes_give_an_error_after_an_aborted_migration() {
    let cluster = Cluster::start_sized(8, Default::default(), |_, _| {}).await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = create_file(&client, "/file", [0, 1], UNIT).await;
    sleep_seconds(1).await;
    cluster.stop_server(get_address(1));
    file.write_at(UNIT, create_data(2, UNIT)).await.unwrap();
    cluster.stop_server(get_address(2));
    set_server_state(&client, &[ServerId(0), ServerId(1)], ServerState::Removed).await;
    sleep_seconds(20).await;
    let administration = client.get_administration();
    let placement = Placement { servers: (2..8).map(ServerId).collect(), ..Placement::default() };
    let id = administration.start_migration(file.get_id(), placement, Some(1)).await.unwrap();
    sleep_seconds(2).await;
    administration.call(CancelMigration { id }).await.unwrap();
    sleep_seconds(20).await;
    assert_eq!(administration.get_status().await.unwrap().data.running_migration_count, 0);
    let replicas = list_objects(&client, file.get_id()).await.remove(0).replicas;
    assert!(replicas.iter().any(|replica| replica.role == ReplicaRole::Retiring), "{replicas:?}");

    let reader = open_reader(&cluster).await;
    assert_eq!(read_range(&reader, UNIT, UNIT).await, Ok(vec![(2, UNIT)]));
    assert_eq!(read_range(&reader, 0, 1).await, Err(libc::EIO));
}

#[tokio::test(start_paused = true)]
async fn a_returned_copy_serves_reads_after_the_disk_of_the_lone_copy_has_failed() {
    for is_sealed in [false, true] {
        let mut cluster = Cluster::start_sized(2, Default::default(), |_, _| {}).await;
        let (client, _) = cluster.start_client(WaitPolicy::Forever);
        let file = create_file(&client, "/file", [0, 1], 10).await;
        if is_sealed {
            file.close().await.unwrap();
            sleep_seconds(20).await;
        }
        let connect = cluster.disconnect_server(get_address(2));
        sleep_seconds(5).await;
        assert_eq!(read_range(&open_reader(&cluster).await, 0, 10).await, Ok(vec![(1, 10)]));
        cluster.disks[0].set_health(DiskHealth::Failed);
        sleep_seconds(1).await;
        connect();
        assert_eq!(read_range(&open_reader(&cluster).await, 0, 10).await, Ok(vec![(1, 10)]));

        cluster.restart_server(0, MemoryStore::new(100)).await;
        open_striped(&client, 1).await.write_at(10, create_data(2, 10)).await.unwrap();
        assert_eq!(read_runs(&open_reader(&cluster).await).await, [(1, 10), (2, 10)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_migration_returns_the_destination_that_took_over_from_a_restarted_source() {
    let mut cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = create_file(&client, "/file", [0, 1], 64 * UNIT).await;
    let administration = client.get_administration();
    let id = administration.start_migration(file.get_id(), select_servers([2, 3]), Some(UNIT)).await.unwrap();
    sleep_seconds(2).await;
    let staying = list_objects(&client, file.get_id()).await[0]
        .replicas
        .iter()
        .find(|replica| replica.server.0 == 1)
        .unwrap()
        .location;
    cluster.stop_server(get_address(1));
    file.write_at(0, create_data(2, 1)).await.unwrap();
    cluster.restart_server(0, cluster.disks[0].recover_from_crash(0)).await;
    administration.call(CancelMigration { id }).await.unwrap();
    sleep_seconds(200).await;

    let replicas = list_objects(&client, file.get_id()).await.remove(0).replicas;
    let servers = std::collections::BTreeSet::from_iter(replicas.iter().map(|replica| replica.server.0));
    assert_eq!(servers, [0, 1].into());
    assert!(replicas.iter().any(|replica| replica.location == staying));
    assert_eq!(read_runs(&file).await, [(2, 1), (1, 64 * UNIT - 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_replaced_disk_leaves_the_status_before_the_swap_of_its_shard() {
    let mut cluster = Cluster::start_sized(7, Default::default(), |_, _| {}).await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let select = |ids: std::ops::Range<u32>| Placement {
        servers: ids.map(ServerId).collect(),
        ..Placement::default()
    };
    let coding = stripefs_layout::Coding::Fixed(stripefs_layout::Geometry { data_count: 2, parity_count: 1 });
    let striping =
        Striping { placement: select(0..3), coding, ..Striping::new(1 << 20, StripeCount::AtMost(1)) };
    let options = OpenOptions { striping: Some(striping), ..OpenOptions::for_creating(0o644) };
    let file = client.open_path(ROOT, "/file", &options).await.unwrap();
    file.write_at(0, create_data(1, 16 << 20)).await.unwrap();
    let administration = client.get_administration();
    let id = administration.start_migration(file.get_id(), select(3..7), Some(10_000)).await.unwrap();
    sleep_seconds(2).await;
    cluster.restart_server(0, MemoryStore::new(100)).await;
    sleep_seconds(60).await;

    let status = administration.get_status().await.unwrap();
    assert_eq!(status.data.running_migration_count, 1);
    assert!(status.servers[0].targets.iter().all(|target| target.health == DiskHealth::Healthy));
    administration.call(CancelMigration { id }).await.unwrap();
    sleep_seconds(60).await;
    assert_eq!(read_runs(&file).await, [(1, 16 << 20)]);
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_hangs_after_a_power_loss_blocks_reads_only_until_it_is_declared_lost() {
    let mut cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let _file = create_file(&client, "/file", [0, 1], 10).await;
    sleep_seconds(1).await;
    let [disk, hung_disk] = [0, 1].map(|index| {
        cluster.stop_server(get_address(index + 1));
        cluster.disks[usize::from(index)].recover_from_crash(0)
    });
    cluster.restart_server(0, disk).await;
    cluster
        .restart_server_with(1, MemoryStore::new(100), |_, options| options.has_pending_targets = true)
        .await;
    let reader = open_reader(&cluster).await;
    assert!(timeout(CALL_TIMEOUT, reader.read_at(0, 10)).await.is_err());

    let declare_lost =
        async |id| client.get_administration().call(DeclareTargetLost { target: TargetId(id) }).await;
    for id in [0, 99] {
        assert_eq!(declare_lost(id).await.unwrap_err().get_errno(), libc::EINVAL);
    }
    declare_lost(1).await.unwrap();
    assert_eq!(read_range(&reader, 0, 10).await, Ok(vec![(1, 10)]));
    open_striped(&client, 1).await.write_at(10, create_data(2, 10)).await.unwrap();

    cluster.restart_server(1, hung_disk).await;
    sleep_seconds(30).await;
    assert_eq!(read_runs(&reader).await, [(1, 10), (2, 10)]);
    assert_eq!(client.get_administration().get_status().await.unwrap().data.degraded_object_count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_failed_disk_is_declared_lost_only_after_its_leases() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    cluster.disks[0].set_health(DiskHealth::Failed);
    let failure_time = tokio::time::Instant::now();
    sleep_seconds(1).await;
    while let Err(error) = client.get_administration().call(DeclareTargetLost { target: TargetId(0) }).await {
        assert!(error.is_retryable() && failure_time.elapsed() < CALL_TIMEOUT, "{error}");
    }
    assert!(failure_time.elapsed() > stripefs_protocol::timing::READ_ONLY_LEASE);
    assert!(client.get_administration().get_status().await.unwrap().servers[0].targets.is_empty());
}
