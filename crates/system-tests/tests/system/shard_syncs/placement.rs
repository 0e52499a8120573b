//! A migration's placement applies to all data at its swap, and to none before.

use stripefs_layout::StripingChange;
use stripefs_protocol::metadata::{
    CancelMigration, CheckServerStop, MigrationCause, PauseMigrations, StopBlocker,
};

use super::*;

fn select_pool(name: &str) -> Placement {
    Placement { pool: Some(name.into()), ..Placement::default() }
}

/// The first `old_count` servers are in pool `old`, and the others in `new`. `shared_count` failure domains have a
/// server of each pool.
async fn start_pools(old_count: u8, new_count: u8, shared_count: u8) -> Setup {
    let mut options = MetadataOptions::default();
    (options.controller.coding.min_fragment_length, options.controller.coding.inline_length) =
        (8 * KIB as u32, 4 * UNIT);
    let cluster = Cluster::start_sized(old_count + new_count, options, |host, options| {
        let is_old = host <= old_count;
        options.pool = Some(if is_old { "old" } else { "new" }.into());
        options.failure_domain = format!("rack-{}", if is_old { host } else { host - shared_count });
    })
    .await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    Setup { cluster, client }
}

/// Returns a file in pool `old` that gets its second component and its group when it grows.
async fn create_short_file(setup: &Setup) -> CodedFile {
    let mut striping =
        Striping { placement: select_pool("old"), ..Striping::new(UNIT, StripeCount::AtMost(2)) };
    striping.components.push(striping.components[0].clone());
    striping.components[0].end = 4 * UNIT;
    let options = OpenOptions { striping: Some(striping), ..OpenOptions::for_creating(0o644) };
    let file = setup.client.open_path(ROOT, "/file", &options).await.unwrap();
    CodedFile { file, values: Mutex::new(vec![0; UNIT_COUNT as usize]) }
}

async fn write_units(file: &CodedFile, indexes: std::ops::Range<u64>) {
    for index in indexes {
        file.write_unit(index, index as u8 + 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn data_that_is_allocated_during_a_migration_ends_in_the_pool_of_its_outcome() {
    for is_cancelled in [true, false] {
        let setup = start_pools(6, 6, 0).await;
        let file = create_short_file(&setup).await;
        write_units(&file, 0..4).await;
        let id = setup.start_migration(&file, select_pool("new"), Some(UNIT)).await;
        wait_until("it copies", async || setup.get_report(id).await.phase == MigrationPhase::Copying).await;
        write_units(&file, 4..UNIT_COUNT).await;
        if is_cancelled {
            setup.client.get_administration().call(CancelMigration { id }).await.unwrap();
        }
        assert_eq!(setup.wait_for_migration(id).await == MigrationPhase::Finished, !is_cancelled);
        setup.wait_until_empty(&Vec::from_iter(if is_cancelled { 6..12 } else { 0..6 })).await;
        assert!(setup.count_shard_bytes(0..12) > 0);
        file.assert_content().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_grows_and_fails_over_while_its_migration_has_lost_a_destination() {
    let setup = start_pools(4, 2, 0).await;
    let file = create_short_file(&setup).await;
    write_units(&file, 0..4).await;
    let id = setup.start_migration(&file, select_pool("new"), Some(100)).await;
    wait_until("it copies", async || setup.get_report(id).await.phase == MigrationPhase::Copying).await;
    let source = (0..4).find(|&index| setup.cluster.disks[index].get_usage().replica_count > 0).unwrap();
    [source, 4, 5].into_iter().for_each(|index| drop(setup.disconnect_server(index)));
    write_units(&file, 0..UNIT_COUNT).await;
    file.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn a_file_of_a_retired_pool_uses_the_other_servers_but_no_migration_into_it_succeeds() {
    let setup = start_pools(2, 5, 0).await;
    let file = create_short_file(&setup).await;
    setup.destroy_servers(&[0, 1]).await;
    write_units(&file, 0..UNIT_COUNT).await;
    file.assert_content().await;
    assert_eq!(setup.get_status().await.data.unavailable_pools, ["old"]);
    let id = setup.start_migration(&file, select_pool("old"), None).await;
    assert!(matches!(setup.wait_for_migration(id).await, MigrationPhase::Aborted { .. }));
}

#[tokio::test(start_paused = true)]
async fn a_file_fails_over_and_is_rebuilt_after_its_pool_was_renamed() {
    let mut setup = start_pools(7, 0, 0).await;
    let file = create_short_file(&setup).await;
    write_units(&file, 0..UNIT_COUNT).await;
    for index in 0..7 {
        let disk = setup.cluster.disks[index].take_snapshot();
        setup.cluster.restart_server_with(index, disk, |_, options| options.pool = Some("new".into())).await;
        setup.wait_until_redundant().await;
    }
    let servers = Vec::from_iter(setup.list_shard_servers());
    setup.destroy_servers(&servers[..1]).await;
    file.write_during(setup.wait_until_redundant()).await;
    setup.assert_redundancy(&file, [servers[1]]).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_file_inherits_a_renamed_pool_but_cannot_request_it() {
    let mut setup = start_pools(3, 0, 0).await;
    let striping = Some(Striping { placement: select_pool("old"), ..Striping::default() });
    setup.client.set_striping(ROOT, FileId::ROOT, striping.clone()).await.unwrap();
    for index in 0..3 {
        let disk = setup.cluster.disks[index].take_snapshot();
        setup.cluster.restart_server_with(index, disk, |_, options| options.pool = Some("new".into())).await;
    }
    let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
    assert!(setup.client.open_path(ROOT, "/file", &options).await.is_err());
    let file = setup.client.open_path(ROOT, "/file", &OpenOptions::for_creating(0o644)).await.unwrap();
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    assert_eq!(read_runs(&file).await, [(1, UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn a_file_of_a_renamed_pool_gets_another_copy() {
    let mut setup = start_pools(3, 0, 0).await;
    let striping = Some(Striping { placement: select_pool("old"), ..Striping::default() });
    let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
    let file = setup.client.open_path(ROOT, "/file", &options).await.unwrap();
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    for index in 0..3 {
        let disk = setup.cluster.disks[index].take_snapshot();
        setup.cluster.restart_server_with(index, disk, |_, options| options.pool = Some("new".into())).await;
    }
    sleep_seconds(20).await;
    let file = file.get_id();
    let request =
        |id| stripefs_protocol::metadata::SetCopyCount { id, file, old_copy_count: 2, copy_count: 3 };
    setup.client.get_administration().call_with_id(request).await.unwrap();
    sleep_seconds(20).await;
    let Ok(StripingReport::File { objects, .. }) = setup.client.get_striping(file).await else {
        panic!("the file has no layout")
    };
    assert_eq!(objects[0].replicas.iter().filter(|replica| replica.is_complete).count(), 3);
}

#[tokio::test(start_paused = true)]
async fn every_shard_finds_a_destination_in_a_pool_that_shares_failure_domains() {
    let setup = start_pools(6, 6, 3).await;
    for index in 0..8 {
        let file = setup.create_named_file(&format!("/{index}"), Coding::Automatic, select_pool("old")).await;
        let id = setup.start_migration(&file, select_pool("new"), None).await;
        assert_eq!(setup.wait_for_migration(id).await, MigrationPhase::Finished);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restripe_aborts_instead_of_using_a_server_outside_its_list() {
    let setup = Setup::start(6).await;
    let file = setup.create_named_file("/file", Coding::Disabled, create_placement(0..3)).await;
    drop(setup.disconnect_server(5));
    sleep_seconds(5).await;
    let (administration, change) = (setup.client.get_administration(), StripingChange::default());
    let id = administration.start_conversion(file.file.get_id(), change, create_placement(4..6), None).await;
    let phase = setup.wait_for_migration(id.unwrap()).await;
    assert!(matches!(&phase, MigrationPhase::Aborted { reason } if reason.contains("listed")), "{phase:?}");
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_drain_aborts_its_queued_repacks() {
    let setup = Setup::start_with(6, |options| options.controller.target_slot_count = 1).await;
    let mut files = Vec::new();
    for index in 0..4 {
        files.push(
            setup.create_named_file(&format!("/{index}"), Coding::Automatic, Placement::default()).await,
        );
    }
    setup.cluster.change_durations.iter().for_each(|duration| *duration.lock() = Duration::from_millis(20));
    setup.set_state([0], ServerState::Draining).await;
    wait_until("repacks are queued", async || setup.get_status().await.data.queued_migration_count >= 3)
        .await;
    setup.set_state([0], ServerState::Active).await;
    let mut aborted_count = 0;
    for id in (1..=3).map(MigrationId) {
        assert_eq!(setup.get_report(id).await.cause, MigrationCause::Drain);
        aborted_count += usize::from(setup.wait_for_migration(id).await != MigrationPhase::Finished);
    }
    assert!(aborted_count >= 2, "{aborted_count}");
}

#[tokio::test(start_paused = true)]
async fn a_migration_finishes_although_its_file_gains_many_components() {
    let setup = start_pools(3, 3, 0).await;
    let mut striping =
        Striping { placement: select_pool("old"), ..Striping::new(UNIT, StripeCount::AtMost(1)) };
    striping.components = vec![striping.components[0].clone(); 12];
    (0..11).for_each(|index| striping.components[index].end = (40 + index as u64) * UNIT);
    let options = OpenOptions { striping: Some(striping), ..OpenOptions::for_creating(0o644) };
    let file = setup.client.open_path(ROOT, "/file", &options).await.unwrap();
    let file = CodedFile { file, values: Mutex::new(vec![0; UNIT_COUNT as usize]) };
    write_units(&file, 0..40).await;
    let id = setup.start_migration(&file, select_pool("new"), Some(UNIT)).await;
    for index in 40..UNIT_COUNT {
        sleep_seconds(1).await;
        write_units(&file, index..index + 1).await;
    }
    assert_eq!(setup.wait_for_migration(id).await, MigrationPhase::Finished);
    setup.wait_until_empty(&[0, 1, 2]).await;
    file.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn a_single_copy_leaves_a_pool_that_has_no_second_server() {
    for is_sealed in [false, true] {
        let setup = start_pools(2, 3, 0).await;
        let mut file = setup.create_named_file("/file", Coding::Disabled, select_pool("old")).await;
        if is_sealed {
            file = setup.seal_file(file).await;
        }
        setup.destroy_servers(&[1]).await;
        sleep_seconds(5).await;
        file.assert_content().await;
        let id = setup.start_migration(&file, select_pool("new"), None).await;
        assert_eq!(setup.wait_for_migration(id).await, MigrationPhase::Finished);
        setup.wait_until_empty(&[0]).await;
        setup.assert_redundancy(&file, 2..5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restripe_onto_a_server_that_has_just_died_keeps_the_file_readable() {
    let setup = start_pools(2, 2, 0).await;
    let file = setup.create_named_file("/file", Coding::Disabled, select_pool("old")).await;
    let connect = setup.disconnect_server(3);
    let (administration, change) = (setup.client.get_administration(), StripingChange::default());
    let id =
        administration.start_conversion(file.file.get_id(), change, select_pool("new"), None).await.unwrap();
    sleep_seconds(10).await;
    assert_eq!(setup.get_report(id).await.phase, MigrationPhase::Filling);
    file.assert_content().await;
    connect();
    assert_eq!(setup.wait_for_migration(id).await, MigrationPhase::Finished);
    setup.wait_until_empty(&[0, 1]).await;
    setup.assert_redundancy(&file, 2..4).await;
}

#[tokio::test(start_paused = true)]
async fn new_files_of_a_pool_are_written_while_its_last_server_drains() {
    let setup = start_pools(2, 3, 0).await;
    setup.create_named_file("/remaining", Coding::Disabled, create_placement([0, 2])).await;
    let pause = |id| PauseMigrations { id, ids: None, is_paused: true };
    setup.client.get_administration().call_with_id(pause).await.unwrap();
    let file = create_short_file(&setup).await;
    setup.set_state(0..2, ServerState::Draining).await;
    sleep_seconds(5).await;
    write_units(&file, 0..UNIT_COUNT).await;
    file.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn an_empty_file_does_not_move_to_a_pool_in_which_it_cannot_be_written() {
    let geometry = Geometry { data_count: 2, parity_count: 2 };
    for (new_count, coding) in [(2, Coding::Fixed(geometry)), (1, Coding::Automatic)] {
        let setup = start_pools(5, new_count, 0).await;
        let striping = Some(Striping {
            placement: select_pool("old"),
            coding,
            copy_count: new_count + 1,
            ..Striping::default()
        });
        let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
        let file = setup.client.open_path(ROOT, "/file", &options).await.unwrap();
        let file = CodedFile { file, values: Mutex::new(vec![0]) };
        let phase =
            setup.wait_for_migration(setup.start_migration(&file, select_pool("new"), None).await).await;
        assert!(
            matches!(&phase, MigrationPhase::Aborted { reason } if reason.contains("failure domains")),
            "{phase:?}"
        );
        file.write_unit(0, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_migration_enters_a_pool_with_too_few_domains_for_the_copies_or_the_code() {
    let code = Coding::Fixed(Geometry { data_count: 2, parity_count: 2 });
    for (coding, copy_count, is_written, is_restripe, required_count) in [
        (Coding::Disabled, 3, true, true, 3),
        (Coding::Disabled, 3, false, false, 3),
        (Coding::Automatic, 2, false, true, 2),
        (code, 3, false, true, 4),
    ] {
        for new_count in [required_count - 1, required_count] {
            let setup = start_pools(4, new_count, 0).await;
            let striping =
                Some(Striping { placement: select_pool("old"), coding, copy_count, ..Striping::default() });
            let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
            let file = setup.client.open_path(ROOT, "/file", &options).await.unwrap();
            let file = CodedFile { file, values: Mutex::new(vec![0]) };
            if is_written {
                file.write_unit(0, 1).await;
            }
            let id = if is_restripe {
                let (administration, change) = (setup.client.get_administration(), StripingChange::default());
                administration
                    .start_conversion(file.file.get_id(), change, select_pool("new"), None)
                    .await
                    .unwrap()
            } else {
                setup.start_migration(&file, select_pool("new"), None).await
            };
            let phase = setup.wait_for_migration(id).await;
            let is_refused =
                matches!(&phase, MigrationPhase::Aborted { reason } if reason.contains("failure domains"));
            assert!(
                if new_count < required_count { is_refused } else { phase == MigrationPhase::Finished },
                "{phase:?}"
            );
            file.write_unit(0, 2).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_stop_is_refused_if_it_blocks_the_first_writes_in_a_pool() {
    for (new_count, expects_refusal) in [(1, false), (2, true), (3, false)] {
        let setup = start_pools(4, new_count, 0).await;
        let request = CheckServerStop { servers: vec![stripefs_layout::ServerId(4)], after: None };
        let check = setup.client.get_administration().call(request).await.unwrap();
        let expected = expects_refusal.then_some((FileId::ROOT, StopBlocker::TooFewDomainsForNewObjects));
        assert_eq!(check.blockers, Vec::from_iter(expected));
    }
}
