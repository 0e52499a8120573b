//! Archived files beside a tier that is slow, silent or damaged, and beside servers that are down.

use std::sync::Arc;

use stripefs_archive::{Archive, MemoryTier, Tier, TierOpener};
use stripefs_protocol::archive::TierLocation;
use stripefs_protocol::metadata::ConfigureTier;
use stripefs_rpc::{Lane, Transport};
use stripefs_runtime::{Runtime, VirtualEnvironment};
use tokio::time::timeout;

use super::*;

const SILENT_TIER: TierFaults = TierFaults { max_delay: Duration::from_secs(1_000_000), ..SLOW_TIER };

impl Fixture {
    pub(super) async fn list_replicas(&self) -> Vec<(ServerId, std::net::SocketAddr)> {
        let Ok(StripingReport::File { objects, .. }) = self.client.get_striping(self.file.get_id()).await
        else {
            panic!("the file has no layout")
        };
        objects[0].replicas.iter().map(|replica| (replica.server, replica.location.address)).collect()
    }

    /// Returns a released file whose restore has met a silent tier.
    async fn start_silent_restore() -> Self {
        let fixture = Self::start().await;
        fixture.archive_and_release().await;
        fixture.cluster.tier.set_faults(SILENT_TIER);
        assert!(fixture.file.read_at(0, 1).await.unwrap_err().is_retryable());
        fixture
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_tier_fails_a_seek_and_each_fill_call_and_shows_in_the_status() {
    let fixture = Fixture::start_silent_restore().await;
    // The leader abandons a call after 20 s, and learns of an outage only from a reply.
    sleep_seconds(10).await;
    assert!(fixture.client.get_administration().get_status().await.unwrap().tier.unwrap().outage.is_some());
    let seek = timeout(Duration::from_secs(7), fixture.file.seek_hole(0)).await;
    assert!(seek.unwrap().unwrap_err().is_retryable());
}

#[tokio::test(start_paused = true)]
async fn unanswered_requests_are_repeated_at_once_for_a_new_tier_and_else_after_a_while() {
    for configures in [true, false] {
        let fixture = Fixture::start_silent_restore().await;
        fixture.cluster.tier.set_faults(TierFaults::default());
        if configures {
            let location = TierLocation::Directory { path: "/moved".into() };
            let request = ConfigureTier { location, abandons_copies: false };
            fixture.client.get_administration().call(request).await.unwrap();
        } else {
            sleep_seconds(30).await;
        }
        assert_eq!(timeout(Duration::from_secs(2), read_runs(&fixture.file)).await.unwrap(), [(1, SIZE)]);
    }
}

/// A read holds memory on its server and a part of its client's window until it is answered.
#[tokio::test(start_paused = true)]
async fn a_large_read_is_not_held_while_the_tier_is_slow() {
    let fixture = Fixture::start().await;
    fixture.archive_and_release().await;
    fixture.client.start_restore(fixture.file.get_id(), Some(1)).await.unwrap();
    sleep_seconds(5).await;
    fixture.cluster.tier.set_faults(SLOW_TIER);
    let ((reader, link), (sender, reads)) = (fixture.cluster.open_file().await, std::sync::mpsc::channel());
    link.set_interceptor(move |request| {
        if let Request::Storage(StorageRequest::Read(read)) = request {
            sender.send(read.clone()).unwrap();
        }
        Fault::None
    });
    assert_eq!(list_runs(&reader.read_at(3 * UNIT, UNIT as usize).await.unwrap()), [(1, UNIT)]);
    let mut read = reads.recv().unwrap();
    assert!(reads.try_iter().count() < 6);

    fixture.cluster.tier.set_faults(SILENT_TIER);
    read.range = 30 * UNIT..31 * UNIT;
    let (transport, address): (Arc<dyn Transport>, _) = (link, get_address(read.access.target.0 as u8 + 1));
    let reply = timeout(Duration::from_millis(100), transport.call(address, Lane::Control, read)).await;
    let error = reply.unwrap().unwrap_err().to_string();
    assert!(error.contains("archive tier"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_restore_ends_once_a_lost_chunk_with_holes_is_overwritten() {
    let fixture = Fixture::start().await;
    fixture.file.punch_hole(5 * UNIT + 10..5 * UNIT + 20).await.unwrap();
    fixture.archive_and_release().await;
    fixture.cluster.tier.with_objects(|objects| objects.retain(|key, _| !key.contains("/5.")));
    assert_eq!(fixture.file.seek_data(0).await, Ok(Some(0)));
    sleep_seconds(10).await;
    fixture.file.write_at(5 * UNIT, create_data(2, UNIT)).await.unwrap();
    sleep_seconds(30).await;
    assert_eq!(fixture.get_residency().await, Residency::Online);
    assert_eq!(read_runs(&fixture.file).await, [(1, 5 * UNIT), (2, UNIT), (1, SIZE - 6 * UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_fails_its_verification_stays_until_a_new_one_is_complete() {
    let fixture = Fixture::start().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    let mut keys = fixture.list_objects();
    fixture.cluster.tier.with_objects(|objects| objects.remove(&keys.remove(0)));
    assert!(fixture.run_action(ArchiveAction::Release).await.unwrap_err().contains("is missing"));
    sleep_seconds(60).await;
    assert_eq!(fixture.list_objects(), keys);
    fixture.archive_and_release().await;
    sleep_seconds(60).await;
    assert!(!fixture.list_objects().contains(&keys[0]));
}

#[tokio::test(start_paused = true)]
async fn a_release_is_refused_while_removed_servers_still_serve_the_file() {
    let fixture = Fixture::start().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    let servers = fixture.list_replicas().await.into_iter().map(|(server, _)| server).collect();
    let request = SetServerState { servers, state: ServerState::Removed };
    fixture.client.get_administration().call(request).await.unwrap();
    let error = fixture.run_action(ArchiveAction::Release).await.unwrap_err();
    assert!(error.contains("still serves the file"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_release_is_refused_until_a_client_that_may_reach_the_removed_servers_returns_or_is_evicted() {
    for is_evicted in [false, true] {
        let fixture = Fixture::start().await;
        fixture.run_action(ArchiveAction::Archive).await.unwrap();
        let (reader, link) = fixture.cluster.open_file().await;
        assert_eq!(read_runs(&reader).await, [(1, SIZE)]);
        link.set_interceptor(|request| match request {
            Request::Metadata(_) => Fault::Refuse,
            Request::Storage(_) => Fault::None,
        });
        // The leader cannot tell these servers from ones that are cut off together with the reader.
        let (servers, addresses): (Vec<_>, Vec<_>) = fixture.list_replicas().await.into_iter().unzip();
        addresses.into_iter().for_each(|address| fixture.cluster.stop_server(address));
        sleep_seconds(5).await;
        let administration = fixture.client.get_administration();
        administration.call(SetServerState { servers, state: ServerState::Removed }).await.unwrap();
        for session_state in ["silent", "retained"] {
            let error = fixture.run_action(ArchiveAction::Release).await.expect_err(session_state);
            assert!(error.contains("has the file open and does not answer"), "{session_state}: {error}");
            sleep_seconds(60).await;
        }
        if is_evicted {
            administration.evict_retained_sessions(|_| true).await.unwrap();
        } else {
            link.clear_interceptor();
            sleep_seconds(10).await;
        }
        fixture.run_action(ArchiveAction::Release).await.unwrap();
        assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_release_ends_a_restripe_whose_source_is_damaged() {
    let fixture = Fixture::start().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    for disk in &fixture.cluster.disks {
        for stored in stripefs_engine::Store::list_replicas(&**disk, None, usize::MAX).unwrap() {
            disk.corrupt_range(stored.replica, 100..200);
        }
    }
    let (administration, change) = (fixture.client.get_administration(), StripingChange::default());
    administration.start_conversion(fixture.file.get_id(), change, Placement::default(), None).await.unwrap();
    sleep_seconds(10).await;
    assert!(fixture.file.read_at(100, 1).await.is_err());

    fixture.run_action(ArchiveAction::Release).await.unwrap();
    assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
    sleep_seconds(60).await;
    let status = administration.get_status().await.unwrap().data;
    assert_eq!((status.object_count, status.damaged_file_count, status.running_migration_count), (3, 0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_release_recovers_an_archived_file_whose_servers_are_lost() {
    let fixture = Fixture::start().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    let (servers, addresses): (Vec<_>, Vec<_>) = fixture.list_replicas().await.into_iter().unzip();
    addresses.into_iter().for_each(|address| fixture.cluster.stop_server(address));
    sleep_seconds(10).await;
    let request = SetServerState { servers, state: ServerState::Removed };
    fixture.client.get_administration().call(request).await.unwrap();
    fixture.run_action(ArchiveAction::Release).await.unwrap();
    assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
}

#[tokio::test(start_paused = true)]
async fn a_released_file_is_readable_with_one_server_while_its_writes_wait() {
    let fixture = Fixture::start().await;
    fixture.archive_and_release().await;
    sleep_seconds(10).await;
    let connections = [1, 2, 3].map(|host| fixture.cluster.disconnect_server(get_address(host)));
    sleep_seconds(10).await;
    let writer = open_striped(&fixture.cluster.start_client(WaitPolicy::Forever).0, 3).await;
    let mut write = std::pin::pin!(writer.write_at(0, create_data(2, 10)));
    assert!(
        timeout(Duration::from_secs(60), &mut write).await.is_err(),
        "a write was acknowledged on one disk"
    );
    assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
    connections.into_iter().for_each(|connect| connect());
    write.await.unwrap();
    sleep_seconds(60).await;
    assert_eq!(fixture.get_residency().await, Residency::Online);
    fixture.cluster.stop_server(get_address(4));
    assert_eq!(read_runs(&fixture.file).await, [(2, 10), (1, SIZE - 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_new_time_keeps_the_copy_clean_without_a_spare_domain() {
    let fixture = Fixture::create_file(Cluster::start_sized(2, Default::default(), |_, _| {}).await).await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    let connect = fixture.cluster.disconnect_server(get_address(1));
    sleep_seconds(10).await;
    let changes =
        AttributeChanges { modification_time: Some(TimeChange::Now), ..AttributeChanges::default() };
    fixture.client.set_attributes(ROOT, fixture.file.get_id(), changes, false).await.unwrap();
    assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
    connect();
    sleep_seconds(10).await;
    fixture.run_action(ArchiveAction::Release).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_released_file_is_readable_after_its_pool_has_shrunk_or_is_retired() {
    for removed_count in [2, 4] {
        let assign_pool = |host, options: &mut stripefs_storage::StorageOptions| {
            options.pool = (host <= 4).then(|| "old".into())
        };
        let fixture =
            Fixture::create_file(Cluster::start_sized(6, Default::default(), assign_pool).await).await;
        fixture.archive_and_release().await;
        sleep_seconds(10).await;
        let striping = Striping {
            placement: Placement { pool: Some("old".into()), ..Placement::default() },
            coding: Coding::Fixed(Geometry { data_count: 2, parity_count: 2 }),
            copy_count: 3,
            ..Striping::default()
        };
        fixture.client.set_striping(ROOT, fixture.file.get_id(), Some(striping)).await.unwrap();
        let request = SetServerState {
            servers: (0..removed_count).map(ServerId).collect(),
            state: ServerState::Removed,
        };
        fixture.client.get_administration().call(request).await.unwrap();
        sleep_seconds(10).await;
        assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
        fixture.file.write_at(0, create_data(2, 1)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_released_file_is_readable_although_one_server_lacks_the_tier() {
    let mut fixture = Fixture::start().await;
    fixture.archive_and_release().await;
    sleep_seconds(10).await;
    let striping = Striping::new(UNIT, StripeCount::All);
    fixture.client.set_striping(ROOT, fixture.file.get_id(), Some(striping)).await.unwrap();
    let broken_tier = MemoryTier::new(Runtime::new(VirtualEnvironment::new()));
    broken_tier.set_faults(TierFaults { error_percent: 100, ..TierFaults::default() });
    let opener = TierOpener::from_tier(Arc::new(broken_tier));
    let disk = fixture.cluster.disks[0].take_snapshot();
    fixture.cluster.restart_server_with(0, disk, |_, options| options.tier_opener = opener.clone()).await;
    sleep_seconds(10).await;
    assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
    sleep_seconds(10).await;
    assert_eq!(fixture.get_residency().await, Residency::Online);
}

#[tokio::test(start_paused = true)]
async fn a_full_tier_prevents_neither_a_verification_nor_a_release() {
    let fixture = Fixture::start().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    fixture.cluster.tier.set_full(true);
    let changes =
        AttributeChanges { modification_time: Some(TimeChange::Now), ..AttributeChanges::default() };
    fixture.client.set_attributes(ROOT, fixture.file.get_id(), changes, false).await.unwrap();
    fixture.archive_and_release().await;
    fixture.cluster.tier.set_full(false);
    sleep_seconds(5).await;
    assert!(fixture.list_objects().iter().any(|key| key.ends_with("/update")));
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_is_placed_on_a_server_that_has_just_died_serves_reads() {
    let fixture = Fixture::create_file(Cluster::start_sized(2, Default::default(), |_, _| {}).await).await;
    // Far more chunks than may wait to be stored.
    fixture.file.write_at(SIZE + UNIT, create_data(2, 20 * SIZE)).await.unwrap();
    fixture.archive_and_release().await;
    sleep_seconds(10).await;
    let connect = fixture.cluster.disconnect_server(get_address(1));
    assert_eq!(fixture.file.read_at(0, 1).await.unwrap(), create_data(1, 1));
    assert_eq!(fixture.file.seek_hole(0).await, Ok(Some(SIZE)));
    assert_eq!(read_runs(&fixture.file).await, [(1, SIZE), (0, UNIT), (2, 20 * SIZE)]);
    fixture.file.set_size(100).await.unwrap();
    fixture.file.set_size(SIZE).await.unwrap();
    assert_eq!(read_runs(&fixture.file).await, [(1, 100), (0, SIZE - 100)]);
    connect();
    sleep_seconds(60).await;
    assert_eq!(fixture.get_residency().await, Residency::Online);
    assert_eq!(read_runs(&fixture.file).await, [(1, 100), (0, SIZE - 100)]);
}

#[tokio::test(start_paused = true)]
async fn a_released_file_survives_the_loss_of_the_only_server_that_has_read_it() {
    let fixture = Fixture::start().await;
    fixture.archive_and_release().await;
    sleep_seconds(10).await;
    let connections = [1, 2, 3].map(|host| fixture.cluster.disconnect_server(get_address(host)));
    sleep_seconds(10).await;
    assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
    fixture.cluster.stop_server(get_address(4));
    connections.into_iter().for_each(|connect| connect());
    let request = SetServerState { servers: vec![ServerId(3)], state: ServerState::Removed };
    fixture.client.get_administration().call(request).await.unwrap();
    sleep_seconds(60).await;
    assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
    assert_eq!(fixture.get_residency().await, Residency::Online);
}

const FAILED_TIER: TierFaults = TierFaults { max_delay: Duration::ZERO, error_percent: 100, ..SLOW_TIER };
const HUNG_TIER: TierFaults = TierFaults { max_delay: Duration::from_secs(10_000_000), ..SLOW_TIER };

impl Fixture {
    /// Restarts the first `server_count` servers with a tier of their own that has `faults`.
    async fn break_tier_on_servers(&mut self, server_count: usize, faults: TierFaults) {
        let broken_tier = MemoryTier::new(Runtime::new(VirtualEnvironment::new()));
        broken_tier.set_faults(faults);
        let opener = TierOpener::from_tier(Arc::new(broken_tier));
        for index in 0..server_count {
            let disk = self.cluster.disks[index].take_snapshot();
            self.cluster
                .restart_server_with(index, disk, |_, options| options.tier_opener = opener.clone())
                .await;
            sleep_seconds(10).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_released_file_is_readable_if_only_one_server_reaches_the_tier() {
    for (faults, is_paused) in [(FAILED_TIER, false), (FAILED_TIER, true), (HUNG_TIER, false)] {
        let mut fixture = Fixture::start().await;
        fixture.archive_and_release().await;
        sleep_seconds(10).await;
        fixture.break_tier_on_servers(fixture.cluster.disks.len() - 1, faults).await;
        let pause = |id| PauseMigrations { id, ids: None, is_paused };
        fixture.client.get_administration().call_with_id(pause).await.unwrap();
        assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
        sleep_seconds(20).await;
        assert!(is_paused || fixture.get_residency().await == Residency::Online);
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_and_verifications_pass_a_server_whose_tier_hangs() {
    let mut fixture = Fixture::start().await;
    sleep_seconds(10).await;
    fixture.break_tier_on_servers(1, HUNG_TIER).await;
    timeout(Duration::from_secs(30), fixture.archive_and_release())
        .await
        .expect("no call waits for that server");
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_completes_the_manifest_updates_of_its_predecessor() {
    let fixture = Fixture::start().await;
    fixture.archive_and_release().await;
    fixture.cluster.tier.set_faults(FAILED_TIER);
    let changes = AttributeChanges { mode: Some(0o600), uid: Some(7), ..AttributeChanges::default() };
    fixture.client.set_attributes(ROOT, fixture.file.get_id(), changes, false).await.unwrap();
    fixture.file.set_size(UNIT).await.unwrap();
    fixture.cluster.consensus.set_leader(None, Default::default());
    sleep_seconds(1).await;
    fixture.cluster.consensus.set_leader(Some(0), Default::default());
    sleep_seconds(10).await;
    fixture.cluster.tier.set_faults(TierFaults::default());
    sleep_seconds(10).await;
    let tier: Arc<dyn Tier> = Arc::new(fixture.cluster.tier.clone());
    let archive = Archive::list_archives(&tier).await.unwrap().remove(0);
    let copy = archive.list_copies(archive.list_groups().await.unwrap()[0]).await.unwrap()[0];
    let manifest = archive.open_updated_copy(copy).await.unwrap().get_manifest().clone();
    let (description, label) = (manifest.description, manifest.label.unwrap());
    assert_eq!((description.mode & 0o777, description.uid, label.size), (0o600, 7, UNIT));
}

#[tokio::test(start_paused = true)]
async fn a_truncate_of_a_sparse_released_file_frees_the_bytes_that_it_removes() {
    let fixture = Fixture::start().await;
    fixture.file.write_at(3 * SIZE, create_data(1, SIZE)).await.unwrap();
    fixture.archive_and_release().await;
    fixture.file.set_size(3 * SIZE + UNIT).await.unwrap();
    sleep_seconds(10).await;
    let attributes = fixture.client.look_up_name(ROOT, FileId::ROOT, b"file").await.unwrap();
    assert_eq!(attributes.stored_bytes, SIZE + UNIT);
}

#[tokio::test(start_paused = true)]
async fn a_release_recovers_a_lost_object_after_a_new_generation() {
    let fixture = Fixture::start().await;
    fixture.run_action(ArchiveAction::Archive).await.unwrap();
    let (servers, addresses): (Vec<_>, Vec<_>) = fixture.list_replicas().await.into_iter().unzip();
    addresses.into_iter().for_each(|address| fixture.cluster.stop_server(address));
    sleep_seconds(10).await;
    let request = SetServerState { servers, state: ServerState::Removed };
    fixture.client.get_administration().call(request).await.unwrap();
    let changes =
        AttributeChanges { modification_time: Some(TimeChange::Now), ..AttributeChanges::default() };
    fixture.client.set_attributes(ROOT, fixture.file.get_id(), changes, false).await.unwrap();
    fixture.run_action(ArchiveAction::Release).await.unwrap();
    assert_eq!(read_runs(&fixture.file).await, [(1, SIZE)]);
}
