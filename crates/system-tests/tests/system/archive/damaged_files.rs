//! Migrations of a file with bytes that are corrupt in all copies.

use tokio::time::timeout;

use super::*;

/// Far below the time after which a migration without progress is aborted.
const END_TIMEOUT: Duration = Duration::from_secs(5);

async fn create_damaged_file() -> Fixture {
    let fixture = Fixture::start().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    for disk in &fixture.cluster.disks {
        for stored in stripefs_engine::Store::list_replicas(&**disk, None, usize::MAX).unwrap() {
            disk.corrupt_range(stored.replica, SIZE - 1..SIZE);
        }
    }
    fixture
}

async fn start_drain(fixture: &Fixture) -> ServerId {
    let server = fixture.list_replicas().await[0].0;
    let request = SetServerState { servers: vec![server], state: ServerState::Draining };
    fixture.client.get_administration().call(request).await.unwrap();
    sleep_seconds(5).await;
    server
}

#[tokio::test(start_paused = true)]
async fn a_migration_fails_until_the_lost_bytes_are_overwritten() {
    let fixture = create_damaged_file().await;
    let migrate_file = async || {
        let administration = fixture.client.get_administration();
        let id = administration.start_migration(fixture.file.get_id(), Placement::default(), None).await;
        timeout(END_TIMEOUT, fixture.wait_for_migration(id.unwrap())).await.unwrap()
    };
    let reason = migrate_file().await.unwrap_err();
    assert!(reason.contains("no intact copy"), "{reason}");
    assert_eq!(fixture.file.read_at(0, 1).await, Ok(create_data(1, 1)));

    fixture.file.write_at(SIZE - UNIT, create_data(2, UNIT)).await.unwrap();
    migrate_file().await.unwrap();
    assert_eq!(read_runs(&fixture.file).await, [(1, SIZE - UNIT), (2, UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn a_drain_continues_once_the_lost_bytes_are_overwritten() {
    let fixture = create_damaged_file().await;
    let server = start_drain(&fixture).await;
    fixture.file.write_at(SIZE - UNIT, create_data(2, UNIT)).await.unwrap();
    sleep_seconds(70).await;
    assert!(fixture.list_replicas().await.iter().all(|replica| replica.0 != server));
}

#[tokio::test(start_paused = true)]
async fn the_release_of_a_damaged_file_waits_for_no_drain_or_migration() {
    for is_drain in [true, false] {
        let fixture = create_damaged_file().await;
        if is_drain {
            start_drain(&fixture).await;
        } else {
            let administration = fixture.client.get_administration();
            administration
                .start_migration(fixture.file.get_id(), Placement::default(), Some(UNIT))
                .await
                .unwrap();
            sleep_seconds(1).await;
            assert!(fixture.file.read_at(SIZE - 1, 1).await.is_err());
        }
        timeout(END_TIMEOUT, fixture.run_action(ArchiveAction::Release)).await.unwrap().unwrap();
        assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_release_of_a_damaged_file_waits_for_no_earlier_restripe() {
    let fixture = create_damaged_file().await;
    let (administration, file) = (fixture.client.get_administration(), fixture.file.get_id());
    // The second stays queued behind the fill of the first, which cannot end.
    let mut ids = Vec::new();
    for _ in 0..2 {
        let change = StripingChange::default();
        ids.push(administration.start_conversion(file, change, Placement::default(), None).await.unwrap());
    }
    sleep_seconds(5).await;
    assert!(fixture.file.read_at(SIZE - 1, 1).await.is_err());
    timeout(END_TIMEOUT, fixture.run_action(ArchiveAction::Release)).await.unwrap().unwrap();
    assert!(fixture.wait_for_migration(ids[1]).await.unwrap_err().contains("a release recovers it"));
    assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
}

#[tokio::test(start_paused = true)]
async fn a_time_that_is_set_while_an_object_is_lost_survives_its_return() {
    let mut fixture =
        Fixture::create_file(Cluster::start_sized(2, Default::default(), |_, _| {}).await).await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    sleep_seconds(5).await;
    let disks = [0, 1].map(|index| fixture.cluster.disks[index].take_snapshot());
    for index in 0..2 {
        fixture.cluster.restart_server(index, stripefs_engine::MemoryStore::new(100 + index as u128)).await;
    }
    let expected = stripefs_layout::Timestamp { seconds: 1000, nanoseconds: 0 };
    let changes =
        AttributeChanges { modification_time: Some(TimeChange::At(expected)), ..Default::default() };
    fixture.client.set_attributes(ROOT, fixture.file.get_id(), changes, false).await.unwrap();
    sleep_seconds(5).await;
    for (index, disk) in disks.into_iter().enumerate() {
        fixture.cluster.restart_server(index, disk).await;
    }
    sleep_seconds(20).await;
    // The seal of a restripe asks the objects for their times.
    let (administration, change) = (fixture.client.get_administration(), StripingChange::default());
    let id = administration.start_conversion(fixture.file.get_id(), change, Placement::default(), None).await;
    fixture.wait_for_migration(id.unwrap()).await.unwrap();
    assert_eq!(fixture.client.stat_path(ROOT, "/file").await.unwrap().modification_time, expected);
}
