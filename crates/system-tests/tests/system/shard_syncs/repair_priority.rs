//! No paused, limited or stuck copy holds up a repair.

use stripefs_layout::StripingChange;
use stripefs_protocol::metadata::{ArchiveAction, CancelMigration, PauseMigrations, Residency};
use stripefs_protocol::storage::StorageRequest;

use super::*;

/// A copy at this rate outlasts every timeout of these tests.
const LOW_BANDWIDTH_LIMIT: Option<u64> = Some(100);

impl Setup {
    async fn pause_migrations(&self, ids: Option<Vec<MigrationId>>) {
        let build_request = |id| PauseMigrations { id, ids: ids.clone(), is_paused: true };
        self.client.get_administration().call_with_id(build_request).await.unwrap();
    }

    /// Returns the servers of the shards that have no source.
    async fn list_stationary_servers(&self, file: &CodedFile) -> Vec<usize> {
        let Ok(StripingReport::File { groups, .. }) = self.client.get_striping(file.file.get_id()).await
        else {
            panic!("file {} has no layout", file.file.get_id())
        };
        let shards = groups[0].shards.iter().filter(|shard| shard.sources.is_empty());
        shards.map(|shard| shard.server.0 as usize).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_aborts_a_migration_that_occupies_the_free_failure_domains() {
    for (server_count, is_paused) in [(7, false), (8, false), (8, true)] {
        let setup = Setup::start(server_count).await;
        let file = setup.seal_file(setup.create_file([]).await).await;
        let id = setup.start_migration(&file, Placement::default(), LOW_BANDWIDTH_LIMIT).await;
        sleep_seconds(2).await;
        if is_paused {
            setup.pause_migrations(Some(vec![id])).await;
        }
        let (servers, start_time) = (setup.list_stationary_servers(&file).await, Instant::now());
        setup.destroy_servers(&servers[..1]).await;
        setup.wait_until_redundant().await;
        assert!(start_time.elapsed() < Duration::from_secs(10), "{:?}", start_time.elapsed());
        let phase = setup.wait_for_migration(id).await;
        assert!(
            matches!(&phase, MigrationPhase::Aborted { reason } if reason.contains("repair")),
            "{phase:?}"
        );
        setup.destroy_servers(&servers[1..2]).await;
        file.assert_content().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_with_a_free_failure_domain_leaves_the_migration_running() {
    let setup = Setup::start(13).await;
    let file = setup.seal_file(setup.create_file([]).await).await;
    let servers = setup.list_stationary_servers(&file).await;
    let id = setup.start_migration(&file, Placement::default(), LOW_BANDWIDTH_LIMIT).await;
    sleep_seconds(2).await;
    setup.destroy_servers(&[(0..13).find(|server| !servers.contains(server)).unwrap()]).await;
    setup.wait_until_redundant().await;
    assert_eq!(setup.get_report(id).await.phase, MigrationPhase::Copying);
}

#[tokio::test(start_paused = true)]
async fn a_paused_migration_returns_the_shard_of_its_only_destination_when_that_is_lost() {
    let setup = Setup::start(7).await;
    let file = setup.create_file([]).await;
    let servers = setup.list_stationary_servers(&file).await;
    let id = setup.start_migration(&file, Placement::default(), LOW_BANDWIDTH_LIMIT).await;
    sleep_seconds(2).await;
    setup.pause_migrations(Some(vec![id])).await;
    file.write_during(sleep_seconds(1)).await;
    setup.destroy_servers(&[(0..7).find(|server| !servers.contains(server)).unwrap()]).await;
    setup.wait_until_redundant().await;
    setup.destroy_servers(&servers[..1]).await;
    file.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn a_pause_of_all_migrations_does_not_hold_the_repack_that_repairs_a_file() {
    let setup = Setup::start(6).await;
    let file = setup.seal_file(setup.create_file([]).await).await;
    setup.pause_migrations(None).await;
    setup.destroy_servers(&[0]).await;
    setup.wait_until_redundant().await;
    setup.destroy_servers(&[1]).await;
    file.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn a_fill_that_a_repair_waits_for_ignores_its_limit_and_pause() {
    for is_paused in [false, true] {
        let setup = Setup::start(6).await;
        let file = setup.seal_file(setup.create_file([]).await).await;
        let (administration, change) = (setup.client.get_administration(), StripingChange::default());
        let id = administration
            .start_conversion(file.file.get_id(), change, Placement::default(), LOW_BANDWIDTH_LIMIT)
            .await
            .unwrap();
        wait_until("the fill runs", async || setup.get_report(id).await.phase == MigrationPhase::Filling)
            .await;
        if is_paused {
            setup.pause_migrations(Some(vec![id])).await;
        }
        setup.destroy_servers(&[0]).await;
        setup.wait_until_redundant().await;
        setup.destroy_servers(&[1]).await;
        file.assert_content().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_fill_that_fails_holds_no_slot_that_the_repair_of_another_file_needs() {
    let setup = Setup::start_with(7, |options| options.controller.target_slot_count = 1).await;
    let mut files = Vec::new();
    for (path, servers) in [("/lost-0", 0..6), ("/lost-1", 0..6), ("/lost-2", 0..6), ("/recoverable", 1..7)] {
        let file = setup.create_named_file(path, Coding::Automatic, create_placement(servers)).await;
        files.push(setup.seal_file(file).await);
    }
    let servers = super::repair::choose_unpaired_servers(&setup, &files[0]).await;
    setup.destroy_servers(&servers).await;
    wait_until("the recoverable file has left the lost server", async || {
        !setup.list_stationary_servers(&files[3]).await.contains(&servers[1])
    })
    .await;
    drop(setup.disconnect_server(6));
    files[3].assert_content().await;
}

pub(super) async fn create_released_file(setup: &Setup, path: &str) -> CodedFile {
    let file = setup.create_named_file(path, Coding::Automatic, Placement::default()).await;
    let administration = setup.client.get_administration();
    for action in [ArchiveAction::Archive, ArchiveAction::Release] {
        let id = administration.start_archive_action(file.file.get_id(), action, None).await.unwrap();
        assert_eq!(setup.wait_for_migration(id).await, MigrationPhase::Finished);
    }
    file
}

#[tokio::test(start_paused = true)]
async fn a_limited_restore_holds_up_neither_another_restore_nor_a_drain() {
    let setup = Setup::start_with(6, |options| options.controller.target_slot_count = 1).await;
    let limited = create_released_file(&setup, "/limited").await;
    let unlimited = create_released_file(&setup, "/unlimited").await;
    let others = [create_released_file(&setup, "/0").await, create_released_file(&setup, "/1").await];
    for file in others.iter().chain([&limited]) {
        setup.client.start_restore(file.file.get_id(), LOW_BANDWIDTH_LIMIT).await.unwrap();
    }
    sleep_seconds(2).await;
    setup.client.start_restore(unlimited.file.get_id(), None).await.unwrap();
    let is_online = async |file: &CodedFile| {
        setup.client.get_archive_state(file.file.get_id()).await.unwrap().residency == Residency::Online
    };
    wait_until("the unlimited restore ends", async || is_online(&unlimited).await).await;
    assert!(!is_online(&limited).await);
    setup.set_state([0], ServerState::Draining).await;
    setup.wait_until_empty(&[0]).await;
    limited.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn a_shared_failure_domain_is_reported_until_the_fragments_have_left_it() {
    let mut setup = Setup::start(7).await;
    let file = setup.seal_file(setup.create_file(0..6).await).await;
    setup.cluster.server_links[6].set_interceptor(|request| match request {
        Request::Storage(StorageRequest::ListReferences(_)) => Fault::Refuse,
        _ => Fault::None,
    });
    let disk = setup.cluster.disks[0].take_snapshot();
    setup.cluster.restart_server_with(0, disk, |_, options| options.failure_domain = "server-2".into()).await;
    sleep_seconds(30).await;
    assert_eq!(setup.get_status().await.data.shared_domain_servers, [ServerId(0)]);
    setup.cluster.server_links[6].clear_interceptor();
    wait_until("the report ends", async || setup.get_status().await.data.shared_domain_servers.is_empty())
        .await;
    setup.destroy_servers(&[0, 1]).await;
    file.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn a_destination_that_replaces_a_lost_copy_forgets_the_limit_of_its_migration() {
    let setup = Setup::start(3).await;
    let file = setup.create_named_file("/file", Coding::Disabled, Placement::default()).await;
    setup.start_migration(&file, Placement::default(), Some(1)).await;
    sleep_seconds(2).await;
    let Ok(StripingReport::File { objects, .. }) = setup.client.get_striping(file.file.get_id()).await else {
        panic!("the file has no layout")
    };
    let start_time = Instant::now();
    setup.destroy_servers(&[objects[0].replicas[0].server.0 as usize]).await;
    setup.wait_until_redundant().await;
    assert!(start_time.elapsed() < Duration::from_secs(10), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_move_back_to_a_lost_server_does_not_hold_up_a_repack() {
    for is_removed in [true, false] {
        let setup =
            Setup::start_with(7, |options| options.controller.repair_grace_period = Duration::from_secs(20))
                .await;
        let file = setup.seal_file(setup.create_file(0..6).await).await;
        let id = setup.start_migration(&file, create_placement(1..7), LOW_BANDWIDTH_LIMIT).await;
        sleep_seconds(2).await;
        // If the origin were found down first, the shard would return to the destination and end the migration.
        drop(setup.disconnect_server(6));
        wait_until("the destination is down", async || !setup.get_status().await.servers[6].is_up).await;
        drop(setup.disconnect_server(0));
        setup.client.get_administration().call(CancelMigration { id }).await.unwrap();
        sleep_seconds(5).await;
        let report = setup.get_report(id).await;
        assert!(matches!(report.phase, MigrationPhase::Reverting { .. }), "{report:?}");
        if is_removed {
            setup.set_state([0, 6], ServerState::Removed).await;
        }
        assert!(matches!(setup.wait_for_migration(id).await, MigrationPhase::Aborted { .. }));
        setup.wait_until_redundant().await;
        setup.destroy_servers(&[1]).await;
        file.assert_content().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_with_a_paused_fill_is_readable_without_a_leader() {
    let setup = Setup::start(7).await;
    let file = setup.seal_file(setup.create_file([]).await).await;
    let administration = setup.client.get_administration();
    let (change, placement) = (StripingChange::default(), Placement::default());
    let id = administration.start_conversion(file.file.get_id(), change, placement, Some(1)).await.unwrap();
    sleep_seconds(2).await;
    setup.pause_migrations(Some(vec![id])).await;
    file.file.read_at(0, 1).await.unwrap();
    sleep_seconds(300).await;
    assert_eq!(setup.get_report(id).await.phase, MigrationPhase::Filling);
    setup.cluster.consensus.set_leader(None, Default::default());
    tokio::time::timeout(Duration::from_secs(5), file.assert_content()).await.expect("the read waits");
}
