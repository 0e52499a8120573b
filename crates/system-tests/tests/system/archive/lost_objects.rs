//! Changes of a closed file that has lost all copies of one object.

use stripefs_layout::Timestamp;
use stripefs_protocol::metadata::ReplicaReport;

use super::*;

/// Returns the replicas of an object that does not have the same servers as the first.
async fn close_file(fixture: &Fixture) -> Vec<ReplicaReport> {
    fixture.file.close().await.unwrap();
    sleep_seconds(20).await;
    let Ok(StripingReport::File { objects, .. }) = fixture.client.get_striping(fixture.file.get_id()).await
    else {
        panic!("the file has no layout")
    };
    let surviving_server = objects[0].replicas[0].server;
    let mut replica_sets = objects.into_iter().map(|object| object.replicas);
    replica_sets.find(|replicas| replicas.iter().all(|replica| replica.server != surviving_server)).unwrap()
}

async fn remove_servers(fixture: &Fixture, replicas: &[ReplicaReport]) {
    let servers = replicas.iter().map(|replica| replica.server).collect();
    let request = SetServerState { servers, state: ServerState::Removed };
    fixture.client.get_administration().call(request).await.unwrap();
    sleep_seconds(20).await;
}

async fn set_time(fixture: &Fixture, user: &User) -> Result<()> {
    let modification_time = Some(TimeChange::At(Timestamp { seconds: 1000, nanoseconds: 0 }));
    let changes = AttributeChanges { modification_time, ..Default::default() };
    fixture.client.set_attributes(user, fixture.file.get_id(), changes, false).await.map(drop)
}

async fn set_size(fixture: &Fixture, size: u64) -> Result<()> {
    let changes = AttributeChanges { size: Some(size), ..Default::default() };
    fixture.client.set_attributes(ROOT, fixture.file.get_id(), changes, false).await.map(drop)
}

async fn write_first_byte(fixture: &Fixture) -> Result<()> {
    open_striped(&fixture.client, 3).await.write_at(0, create_data(2, 1)).await
}

async fn open_reader(fixture: &Fixture) -> File {
    let (client, _) = fixture.cluster.start_client(WaitPolicy::Timeout);
    client.open_path(ROOT, "/file", &OpenOptions::for_reading()).await.unwrap()
}

async fn assert_failure_has_no_effect(is_archived: bool, change: impl AsyncFn(&Fixture) -> Result<()>) {
    for precedes_removal in [false, true] {
        let fixture = Fixture::start().await;
        if is_archived {
            fixture.run_action(ArchiveAction::Archive).await.unwrap();
        }
        let replicas = close_file(&fixture).await;
        let expected = fixture.client.stat_path(ROOT, "/file").await.unwrap();
        replicas.iter().for_each(|replica| fixture.cluster.stop_server(replica.location.address));
        sleep_seconds(10).await;
        let early_change = async {
            if precedes_removal {
                change(&fixture).await.unwrap_err();
            }
        };
        let removal = async {
            sleep_seconds(10).await;
            remove_servers(&fixture, &replicas).await;
        };
        tokio::join!(early_change, removal);
        assert_eq!(change(&fixture).await.unwrap_err().get_errno(), libc::EIO);
        sleep_seconds(20).await;

        assert_eq!(fixture.client.stat_path(ROOT, "/file").await, Ok(expected));
        assert_eq!(open_reader(&fixture).await.read_at(0, 1).await, Ok(create_data(1, 1)));
        if is_archived {
            fixture.run_action(ArchiveAction::Release).await.unwrap();
            write_first_byte(&fixture).await.unwrap();
            assert_eq!(read_runs(&open_reader(&fixture).await).await, [(2, 1), (1, SIZE - 1)]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_time_change_leaves_the_other_objects_readable() {
    assert_failure_has_no_effect(false, async |fixture| {
        let other_user = User { uid: 2000, ..ROOT.clone() };
        assert_eq!(set_time(fixture, &other_user).await.unwrap_err().get_errno(), libc::EPERM);
        set_time(fixture, ROOT).await
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_failed_write_keeps_the_other_objects_and_the_archive_copy() {
    for is_archived in [false, true] {
        assert_failure_has_no_effect(is_archived, write_first_byte).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_truncate_keeps_the_other_objects_and_the_archive_copy() {
    for (is_archived, size) in [(false, 0), (true, 1), (true, SIZE)] {
        assert_failure_has_no_effect(is_archived, async |fixture| set_size(fixture, size).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn changes_wait_for_an_unreachable_object_without_blocking_reads_of_the_others() {
    let mut fixture = Fixture::start().await;
    let replicas = close_file(&fixture).await;
    fixture.client = fixture.cluster.start_client(WaitPolicy::Forever).0;
    let disconnect = |replica: &ReplicaReport| fixture.cluster.disconnect_server(replica.location.address);
    let reconnections: Vec<_> = replicas.iter().map(disconnect).collect();
    sleep_seconds(10).await;
    let end_outage = async {
        sleep_seconds(5).await;
        assert_eq!(open_reader(&fixture).await.read_at(0, 1).await, Ok(create_data(1, 1)));
        reconnections.into_iter().for_each(|reconnect| reconnect());
        Ok(())
    };
    tokio::try_join!(
        set_time(&fixture, ROOT),
        set_size(&fixture, 10),
        write_first_byte(&fixture),
        end_outage
    )
    .unwrap();
    assert_eq!(read_runs(&open_reader(&fixture).await).await, [(2, 1), (1, 9)]);
}

#[tokio::test(start_paused = true)]
async fn only_a_truncate_to_zero_changes_a_file_whose_fill_has_lost_its_source() {
    let fixture = Fixture::start().await;
    let replicas = close_file(&fixture).await;
    let servers = (0..4).map(ServerId).filter(|id| replicas.iter().all(|replica| replica.server != *id));
    let placement = Placement { servers: servers.collect(), ..Placement::default() };
    let (administration, change) = (fixture.client.get_administration(), StripingChange::default());
    administration.start_conversion(fixture.file.get_id(), change, placement, Some(1)).await.unwrap();
    sleep_seconds(2).await;
    replicas.iter().for_each(|replica| fixture.cluster.stop_server(replica.location.address));
    remove_servers(&fixture, &replicas).await;

    assert_eq!(set_time(&fixture, ROOT).await.unwrap_err().get_errno(), libc::EIO);
    assert_eq!(open_reader(&fixture).await.read_at(0, 1).await, Ok(create_data(1, 1)));
    // The call can fail before the fill has ended.
    _ = set_size(&fixture, 0).await;
    sleep_seconds(60).await;
    write_first_byte(&fixture).await.unwrap();
    assert_eq!(read_runs(&open_reader(&fixture).await).await, [(2, 1)]);
}

#[tokio::test(start_paused = true)]
async fn a_time_change_in_an_outage_leaves_the_other_objects_of_an_archived_file_readable() {
    let fixture = Fixture::start().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    close_file(&fixture)
        .await
        .iter()
        .for_each(|replica| fixture.cluster.stop_server(replica.location.address));
    sleep_seconds(10).await;
    set_time(&fixture, ROOT).await.unwrap_err();
    assert_eq!(open_reader(&fixture).await.read_at(0, 1).await, Ok(create_data(1, 1)));
}

#[tokio::test(start_paused = true)]
async fn the_restripe_of_a_file_with_a_lost_object_aborts_and_blocks_no_release() {
    let fixture = Fixture::start().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    let replicas = close_file(&fixture).await;
    replicas.iter().for_each(|replica| fixture.cluster.stop_server(replica.location.address));
    sleep_seconds(10).await;
    let (administration, change) = (fixture.client.get_administration(), StripingChange::default());
    let id = administration.start_conversion(fixture.file.get_id(), change, Placement::default(), None).await;
    remove_servers(&fixture, &replicas).await;
    let reason = fixture.wait_for_migration(id.unwrap()).await.unwrap_err();
    assert!(reason.contains("no intact copy"), "{reason}");
    fixture.run_action(ArchiveAction::Release).await.unwrap();
    assert_eq!(read_runs(&open_reader(&fixture).await).await, [(1, SIZE)]);
}

#[tokio::test(start_paused = true)]
async fn a_migration_that_has_swapped_without_a_lost_object_blocks_no_release() {
    let fixture = Fixture::start().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    let replicas = close_file(&fixture).await;
    replicas.iter().for_each(|replica| fixture.cluster.stop_server(replica.location.address));
    sleep_seconds(10).await;
    let administration = fixture.client.get_administration();
    for _ in 0..2 {
        administration.start_migration(fixture.file.get_id(), Placement::default(), None).await.unwrap();
    }
    sleep_seconds(10).await;
    remove_servers(&fixture, &replicas).await;
    let release = tokio::time::timeout(Duration::from_secs(60), fixture.run_action(ArchiveAction::Release));
    release.await.expect("the release waits").unwrap();
    assert_eq!(read_runs(&open_reader(&fixture).await).await, [(1, SIZE)]);
}

/// The seal after the fill lacks the answer of the short stripe, and ends with the totals of the archive copy.
#[tokio::test(start_paused = true)]
async fn replicas_that_are_rolled_back_into_a_finished_fill_are_reported_as_damaged() {
    const STRIPE_SIZE: u64 = 16 << 20;
    let cluster = Cluster::start().await;
    let client = cluster.start_client(WaitPolicy::Timeout).0;
    let striping = Some(Striping::new(STRIPE_SIZE, StripeCount::AtMost(2)));
    let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
    let file = std::sync::Arc::new(client.open_path(ROOT, "/file", &options).await.unwrap());
    file.write_at(0, create_data(1, STRIPE_SIZE + 10)).await.unwrap();
    file.close().await.unwrap();
    let mut fixture = Fixture { cluster, client, file };
    fixture.archive_and_release().await;
    let id = fixture.file.get_id();
    fixture.client.start_restore(id, Some(2 << 20)).await.unwrap();
    sleep_seconds(1).await;
    let Ok(StripingReport::File { objects, .. }) = fixture.client.get_striping(id).await else {
        panic!("the file has no layout")
    };
    let (long_replicas, short_replicas) = (&objects[0].replicas, &objects[1].replicas);
    assert!(long_replicas.iter().all(|long| short_replicas.iter().all(|short| short.server != long.server)));
    let disks = Vec::from_iter(fixture.cluster.disks.iter().map(|disk| disk.take_snapshot()));
    sleep_seconds(3).await;
    assert_ne!(fixture.get_residency().await, Residency::Online);
    let block_leader = |replica: &ReplicaReport| fixture.cluster.block_port(replica.location.address, true);
    let reconnections = Vec::from_iter(short_replicas.iter().map(block_leader));
    sleep_seconds(10).await;
    assert_eq!(fixture.get_residency().await, Residency::Online);

    long_replicas.iter().for_each(|replica| fixture.cluster.stop_server(replica.location.address));
    for index in long_replicas.iter().map(|replica| replica.server.0 as usize) {
        fixture.cluster.restart_server(index, disks[index].clone()).await;
    }
    sleep_seconds(4).await;
    reconnections.into_iter().for_each(|reconnect| reconnect());
    sleep_seconds(20).await;
    let status = fixture.client.get_administration().get_status().await.unwrap();
    assert_eq!(status.data.damaged_files.len(), 1);
    let error = open_reader(&fixture).await.read_at(STRIPE_SIZE - 1, 1).await.unwrap_err();
    assert_eq!(error.get_errno(), libc::EIO);
}
