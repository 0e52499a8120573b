//! Migrations, drains and rebalances of coded files.

use stripefs_consensus::LeaderChange;
use stripefs_protocol::metadata::{
    CancelMigration, PauseMigrations, PlanRebalance, StartRebalance, WaitReason,
};
use stripefs_protocol::storage::StorageRequest;

use super::*;

/// A whole file takes 15 s at this limit.
const BANDWIDTH_LIMIT: u64 = 4 * UNIT;

async fn set_pause(setup: &Setup, ids: Option<Vec<MigrationId>>, is_paused: bool) {
    let administration = setup.client.get_administration();
    administration.call_with_id(|id| PauseMigrations { id, ids: ids.clone(), is_paused }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_migration_moves_every_shard_while_the_file_is_written() {
    let setup = Setup::start(12).await;
    let file = setup.create_file(0..6).await;
    assert_eq!(setup.count_shard_bytes(0..6), CODED_BYTES);
    let id = setup.start_migration(&file, create_placement(6..12), Some(BANDWIDTH_LIMIT)).await;
    sleep_seconds(5).await;
    let report = setup.get_report(id).await;
    assert_eq!(report.phase, MigrationPhase::Copying);
    assert!((CODED_BYTES / 4..CODED_BYTES / 2).contains(&report.copied_bytes), "{report:?}");
    assert!((CODED_BYTES / 2..CODED_BYTES * 5 / 4).contains(&report.total_bytes), "{report:?}");
    assert_eq!(file.write_during(setup.wait_for_migration(id)).await, MigrationPhase::Finished);
    setup.wait_until_empty(&[0, 1, 2, 3, 4, 5]).await;
    let file = setup.seal_file(file).await;
    assert_eq!(setup.count_shard_bytes(6..12), CODED_BYTES);
    setup.assert_redundancy(&file, 6..12).await;
}

#[tokio::test(start_paused = true)]
async fn a_stopped_writer_delays_neither_a_migration_nor_the_other_writers() {
    const STALL_LIMIT: Duration = Duration::from_secs(5);
    for coding in [Coding::Disabled, Coding::Automatic] {
        let setup = Setup::start(12).await;
        let file = setup.create_named_file("/file", coding, create_placement(0..6)).await;
        let (stopped_file, link) = setup.cluster.open_file().await;
        stopped_file.write_at(0, stopped_file.read_at(0, 1).await.unwrap()).await.unwrap();
        link.set_interceptor(|_| Fault::Delay(Duration::from_secs(3600)));
        let migration = async {
            setup.wait_for_migration(setup.start_migration(&file, create_placement(6..12), None).await).await
        };
        assert_eq!(tokio::time::timeout(3 * STALL_LIMIT, migration).await, Ok(MigrationPhase::Finished));
        tokio::time::timeout(STALL_LIMIT, file.write_unit(0, 99)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_migration_spends_no_bandwidth_on_fragments_that_were_overwritten_after_its_listing() {
    let setup = Setup::start(12).await;
    let file = setup.create_file(0..6).await;
    let id = setup.start_migration(&file, create_placement(6..12), Some(BANDWIDTH_LIMIT)).await;
    sleep_seconds(1).await;
    for index in 0..UNIT_COUNT {
        file.write_unit(index, 200).await;
    }
    sleep_seconds(7).await;
    assert_eq!(setup.get_report(id).await.phase, MigrationPhase::Finished);
    setup.assert_redundancy(&file, 6..12).await;
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_migration_returns_the_fragments_that_were_written_meanwhile() {
    let setup = Setup::start(12).await;
    let file = setup.create_file(0..6).await;
    let id = setup.start_migration(&file, create_placement(6..12), Some(BANDWIDTH_LIMIT)).await;
    file.write_during(sleep_seconds(3)).await;
    let report = setup.client.get_administration().call(CancelMigration { id }).await.unwrap();
    assert!(matches!(report.phase, MigrationPhase::Reverting { .. }), "{report:?}");
    assert!(matches!(setup.wait_for_migration(id).await, MigrationPhase::Aborted { .. }));
    setup.destroy_servers(&[6, 7, 8, 9, 10, 11]).await;
    setup.assert_redundancy(&file, 0..6).await;
}

#[tokio::test(start_paused = true)]
async fn a_paused_migration_copies_no_fragment() {
    let setup = Setup::start(12).await;
    let file = setup.create_file(0..6).await;
    let id = setup.start_migration(&file, create_placement(6..12), Some(BANDWIDTH_LIMIT)).await;
    sleep_seconds(2).await;
    set_pause(&setup, Some(vec![id]), true).await;
    sleep_seconds(2).await;
    let copied_bytes = setup.count_shard_bytes(6..12);
    sleep_seconds(100).await;
    assert_eq!(setup.count_shard_bytes(6..12), copied_bytes);
    assert_eq!(setup.get_report(id).await.wait_reason, Some(WaitReason::Paused));
    set_pause(&setup, Some(vec![id]), false).await;
    assert_eq!(setup.wait_for_migration(id).await, MigrationPhase::Finished);
    file.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn a_migration_replaces_a_failed_destination_and_decodes_for_a_failed_source() {
    for fails_destination in [true, false] {
        let setup = Setup::start(13).await;
        let file = setup.create_file(0..6).await;
        let id = setup.start_migration(&file, create_placement(6..13), Some(BANDWIDTH_LIMIT)).await;
        file.write_during(sleep_seconds(3)).await;
        let failed = if fails_destination { setup.list_shard_servers().pop_last().unwrap() } else { 0 };
        let connect = setup.disconnect_server(failed);
        assert_eq!(file.write_during(setup.wait_for_migration(id)).await, MigrationPhase::Finished);
        connect();
        setup.wait_until_empty(&[0, 1, 2, 3, 4, 5, failed]).await;
        setup.assert_redundancy(&file, 6..13).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_migration_aborts_if_no_server_can_replace_a_failed_destination() {
    let setup = Setup::start(12).await;
    let file = setup.create_file(0..6).await;
    let id = setup.start_migration(&file, create_placement(6..12), Some(BANDWIDTH_LIMIT)).await;
    file.write_during(sleep_seconds(3)).await;
    drop(setup.disconnect_server(11));
    assert!(matches!(setup.wait_for_migration(id).await, MigrationPhase::Aborted { .. }));
    setup.wait_until_empty(&[6, 7, 8, 9, 10]).await;
    setup.assert_redundancy(&file, 0..6).await;
}

#[tokio::test(start_paused = true)]
async fn a_drain_to_as_many_domains_as_shards_moves_them_and_its_servers_stay_empty() {
    let setup = Setup::start(8).await;
    let file = setup.create_file(2..8).await;
    setup.set_state([6, 7], ServerState::Draining).await;
    file.write_during(setup.wait_until_empty(&[6, 7])).await;
    let file = setup.seal_file(file).await;
    assert_eq!(setup.count_shard_bytes(0..6), CODED_BYTES);
    setup.assert_redundancy(&file, 0..6).await;
    setup.destroy_servers(&[0]).await;
    sleep_seconds(30).await;
    assert_eq!([6, 7].map(|index| setup.cluster.disks[index].get_usage().replica_count), [0, 0]);
    file.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn a_drain_is_blocked_until_the_only_free_domain_has_space() {
    let setup = Setup::start(7).await;
    let file = setup.create_file(0..6).await;
    setup.cluster.disks[6].set_capacity(CODED_BYTES / 12);
    sleep_seconds(1).await;
    setup.set_state([0], ServerState::Draining).await;
    sleep_seconds(20).await;
    let blocker = setup.get_status().await.servers.remove(0).drain_blocker;
    assert!(blocker.as_ref().is_some_and(|blocker| blocker.contains("space")), "{blocker:?}");
    assert_eq!(setup.count_shard_bytes([6]), 0);
    setup.cluster.disks[6].set_capacity(100 * CODED_BYTES);
    setup.wait_until_empty(&[0]).await;
    file.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn a_drain_whose_repack_does_not_fit_says_so_and_moves_no_shard() {
    let setup = Setup::start(6).await;
    let file = setup.create_file([]).await;
    setup.cluster.disks.iter().for_each(|disk| disk.set_capacity(CODED_BYTES / 3));
    sleep_seconds(1).await;
    setup.set_state([4, 5], ServerState::Draining).await;
    sleep_seconds(5).await;
    let blocker = setup.get_status().await.servers.remove(5).drain_blocker;
    assert!(blocker.as_ref().is_some_and(|blocker| blocker.contains("fewer failure domains")), "{blocker:?}");
    assert_eq!(setup.count_shard_bytes(0..6), CODED_BYTES);
    file.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn a_drain_to_fewer_domains_than_shards_repacks_the_file() {
    for (coding, remaining_count) in [
        (Coding::Fixed(GEOMETRY), 5),
        (Coding::Fixed(GEOMETRY), 4),
        (Coding::Automatic, 5),
        (Coding::Automatic, 3),
    ] {
        let setup = Setup::start(6).await;
        let file = setup.create_named_file("/file", coding, Placement::default()).await;
        setup.set_state(remaining_count..6, ServerState::Draining).await;
        file.write_during(setup.wait_until_empty(&Vec::from_iter(remaining_count..6))).await;
        setup.wait_until_redundant().await;
        setup.assert_redundancy(&file, 0..remaining_count).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_migration_to_fewer_servers_than_shards_repacks_the_file() {
    let setup = Setup::start(9).await;
    let file = setup.create_named_file("/file", Coding::Automatic, create_placement(0..6)).await;
    let id = setup.start_migration(&file, create_placement(6..9), None).await;
    assert_eq!(file.write_during(setup.wait_for_migration(id)).await, MigrationPhase::Finished);
    setup.wait_until_empty(&[0, 1, 2, 3, 4, 5]).await;
    file.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn a_rebalance_moves_shards_to_empty_servers() {
    let setup = Setup::start(8).await;
    setup.set_state([6, 7], ServerState::Draining).await;
    let mut files = Vec::new();
    for index in 0..16 {
        files.push(
            setup.create_named_file(&format!("/{index}"), Coding::Automatic, Placement::default()).await,
        );
    }
    setup.cluster.disks.iter().for_each(|disk| disk.set_capacity(16 * CODED_BYTES));
    setup.set_state([6, 7], ServerState::Active).await;
    sleep_seconds(2).await;
    let request = StartRebalance(PlanRebalance { pool: None, threshold_percent: 0 });
    setup.client.get_administration().call(request).await.unwrap();
    files[0].write_during(sleep_seconds(2)).await;
    let written_file = setup.seal_file(files.remove(0)).await;
    files.push(written_file);
    let even_bytes = 16 * CODED_BYTES / 8;
    for index in 0..8 {
        let stored_bytes = setup.count_shard_bytes([index]);
        assert!(
            stored_bytes.abs_diff(even_bytes) < even_bytes / 5,
            "server {index} has {stored_bytes} bytes"
        );
    }
    for file in &files {
        file.assert_content().await;
    }
}

#[tokio::test(start_paused = true)]
async fn new_leaders_continue_a_migration_and_its_abort() {
    for is_cancelled in [false, true] {
        let setup = Setup::start(12).await;
        let file = setup.create_file(0..6).await;
        let id = setup.start_migration(&file, create_placement(6..12), Some(BANDWIDTH_LIMIT)).await;
        file.write_during(sleep_seconds(3)).await;
        if is_cancelled {
            setup.client.get_administration().call(CancelMigration { id }).await.unwrap();
        }
        setup.cluster.consensus.set_leader(Some(0), LeaderChange::default());
        assert_eq!(file.write_during(setup.wait_for_migration(id)).await.has_abort_won(), is_cancelled);
        let (freed, kept) = if is_cancelled { (6..12, 0..6) } else { (0..6, 6..12) };
        setup.wait_until_empty(&Vec::from_iter(freed)).await;
        setup.assert_redundancy(&file, kept).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_drain_returns_its_shards() {
    let setup = Setup::start(7).await;
    let file = setup.create_file(0..6).await;
    *setup.cluster.change_durations[6].lock() = Duration::from_millis(10);
    setup.set_state([0], ServerState::Draining).await;
    file.write_during(wait_until("the copy runs", async || setup.count_shard_bytes([6]) > 0)).await;
    setup.set_state([0], ServerState::Active).await;
    file.write_during(setup.wait_until_empty(&[6])).await;
    setup.assert_redundancy(&file, 0..6).await;
}

#[tokio::test(start_paused = true)]
async fn a_repack_ends_although_each_fragment_takes_longer_than_a_generation() {
    let setup = Setup::start(11).await;
    let file = setup.create_named_file("/file", Coding::Automatic, create_placement(0..6)).await;
    for link in &setup.cluster.server_links {
        link.set_interceptor(|request| match request {
            Request::Storage(StorageRequest::PutFragment(_)) => Fault::Delay(Duration::from_millis(500)),
            _ => Fault::None,
        });
    }
    let id = setup.start_migration(&file, create_placement(6..11), None).await;
    wait_until("the migration ends", async || {
        file.file.set_size(UNIT_COUNT * UNIT).await.unwrap();
        sleep(Duration::from_millis(200)).await;
        setup.get_report(id).await.phase == MigrationPhase::Finished
    })
    .await;
    assert!(setup.count_shard_bytes(6..11) >= CODED_BYTES);
    file.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn a_drain_names_the_limited_or_paused_restripe_that_it_waits_for() {
    let setup = Setup::start(6).await;
    let file = setup.seal_file(setup.create_file(0..6).await).await;
    let administration = setup.client.get_administration();
    let change = StripingChange { coding: Some(Coding::Disabled), ..StripingChange::default() };
    let id = administration
        .start_conversion(file.file.get_id(), change, Placement::default(), Some(1))
        .await
        .unwrap();
    wait_until("the fill runs", async || setup.get_report(id).await.phase == MigrationPhase::Filling).await;
    administration
        .call(SetServerState { servers: vec![ServerId(0)], state: ServerState::Draining })
        .await
        .unwrap();
    for state in ["has a bandwidth limit", "is paused"] {
        let expected = format!("migration {id}, which {state}");
        let is_reported = async || {
            setup.get_status().await.servers[0]
                .drain_blocker
                .as_ref()
                .is_some_and(|text| text.ends_with(&expected))
        };
        wait_until("the status names the restripe", is_reported).await;
        set_pause(&setup, Some(vec![id]), true).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_client_keeps_only_the_old_replicas_of_its_own_files_under_a_new_leader() {
    let setup = Setup::start(12).await;
    let unused = setup.create_named_file("/unused", Coding::Fixed(GEOMETRY), create_placement(0..6)).await;
    let held = setup.create_file(0..6).await;
    let (silent_client, link) = setup.cluster.start_client(WaitPolicy::Timeout);
    let _reader = silent_client.open_file(ROOT, held.file.get_id(), libc::R_OK as u8).await.unwrap();
    link.set_interceptor(|_| Fault::Refuse);
    setup.cluster.consensus.set_leader(Some(0), Default::default());
    for file in [&unused, &held] {
        setup.start_migration(file, create_placement(6..12), None).await;
    }
    sleep_seconds(15).await;
    let shards = setup.cluster.disks[..6].iter().flat_map(|disk| list_shards(disk));
    assert_eq!(BTreeSet::from_iter(shards.map(|(file, _)| file)), [held.file.get_id()].into());
    setup.wait_until_empty(&[0, 1, 2, 3, 4, 5]).await;
}
