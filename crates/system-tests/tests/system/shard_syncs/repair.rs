//! Repairs, restart fences and sweeps of shards.

use stripefs_protocol::metadata::DiskHealth;
use stripefs_protocol::storage::StorageRequest;

use super::*;

#[tokio::test(start_paused = true)]
async fn the_shards_of_a_server_that_stays_down_are_rebuilt_on_many_others() {
    let setup =
        Setup::start_with(12, |options| options.controller.repair_grace_period = Duration::from_secs(30))
            .await;
    let mut files = Vec::new();
    while list_shards(&setup.cluster.disks[0]).len() < 8 {
        let path = format!("/{}", files.len());
        files.push(setup.create_named_file(&path, Coding::Automatic, Placement::default()).await);
    }
    let list_bytes = || Vec::from_iter((1..12).map(|index| setup.count_shard_bytes([index])));
    let initial_bytes = list_bytes();
    drop(setup.disconnect_server(0));
    sleep_seconds(20).await;
    assert_eq!(list_bytes(), initial_bytes);
    setup.wait_until_redundant().await;
    assert_eq!(setup.count_shard_bytes(1..12), files.len() as u64 * CODED_BYTES);
    assert!(list_bytes().iter().zip(initial_bytes).filter(|(bytes, initial)| *bytes > initial).count() >= 4);
    drop(setup.disconnect_server(1));
    for file in &files {
        file.assert_content().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_least_protected_file_is_repaired_before_those_that_were_found_earlier() {
    let setup = Setup::start_with(9, |options| options.controller.target_slot_count = 1).await;
    let coding = Coding::Fixed(Geometry { data_count: 3, parity_count: 2 });
    let mut files = Vec::new();
    for index in 0..8 {
        let placement = create_placement(if index < 7 { 1..7 } else { 0..6 });
        files.push(setup.create_named_file(&format!("/{index}"), coding, placement).await);
    }
    setup.set_state([8], ServerState::Draining).await;
    *setup.cluster.change_durations[7].lock() = Duration::from_millis(2);
    setup.destroy_servers(&[0, 1]).await;
    let list_started_files = || {
        let shards = list_shards(&setup.cluster.disks[7]).into_iter();
        Vec::from_iter(shards.filter(|(_, stored_bytes)| *stored_bytes > 0).map(|(file, _)| file))
    };
    wait_until("the last file's repair runs", async || {
        list_started_files().contains(&files[7].file.get_id())
    })
    .await;
    assert!(list_started_files().len() <= 3, "{:?}", list_started_files());
    setup.wait_until_redundant().await;
    assert_eq!(list_started_files().len(), 8);
}

#[tokio::test(start_paused = true)]
async fn a_restarted_server_regains_the_fragments_that_its_disk_has_lost() {
    for is_rollback_known in [false, true] {
        let mut setup = Setup::start(6).await;
        let mut file = setup.create_file([]).await;
        sleep_seconds(1).await;
        if !is_rollback_known {
            setup.cluster.server_links[0].set_interceptor(|request| match request {
                Request::Metadata(_) => Fault::Refuse,
                Request::Storage(_) => Fault::None,
            });
        }
        let snapshot = setup.cluster.disks[0].take_snapshot();
        for index in 0..10 {
            file.write_unit(index, 200).await;
        }
        if is_rollback_known {
            file = setup.seal_file(file).await;
        }
        setup.cluster.restart_server(0, snapshot).await;
        setup.wait_until_redundant().await;
        setup.assert_redundancy(&file, 1..6).await;
    }
}

#[tokio::test(start_paused = true)]
async fn sweeps_free_the_fragments_that_nothing_refers_to() {
    let setup =
        Setup::start_with(6, |options| options.controller.sweep_interval = Duration::from_secs(100)).await;
    for link in &setup.cluster.server_links {
        link.set_interceptor(|request| match request {
            Request::Storage(StorageRequest::FreeFragments(_)) => Fault::Refuse,
            _ => Fault::None,
        });
    }
    let file = setup.create_file([]).await;
    file.write_during(sleep_seconds(2)).await;
    sleep_seconds(60).await;
    assert!(setup.count_shard_bytes(0..6) > CODED_BYTES);
    // The first sweep only ends the generation of the garbage.
    sleep_seconds(150).await;
    assert_eq!(setup.count_shard_bytes(0..6), CODED_BYTES);
    file.write_during(sleep_seconds(2)).await;
    let file = setup.seal_file(file).await;
    assert_eq!(setup.count_shard_bytes(0..6), CODED_BYTES);
    setup.assert_redundancy(&file, 0..6).await;
}

#[tokio::test(start_paused = true)]
async fn a_shard_leaves_a_failure_domain_that_another_of_its_group_has_joined() {
    let mut setup = Setup::start(7).await;
    let file = setup.create_file(0..6).await;
    let file = setup.seal_file(file).await;
    let disk = setup.cluster.disks[0].take_snapshot();
    setup.cluster.restart_server_with(0, disk, |_, options| options.failure_domain = "server-2".into()).await;
    wait_until("the shard has moved", async || {
        let servers = setup.list_shard_servers();
        servers.contains(&6) && servers.len() == 6
    })
    .await;
    setup.wait_until_redundant().await;
    setup.destroy_servers(&[0, 1]).await;
    file.assert_content().await;
}

/// Returns two servers of the first six that do not hold both copies of any object.
pub(super) async fn choose_unpaired_servers(setup: &Setup, file: &CodedFile) -> [usize; 2] {
    let Ok(StripingReport::File { objects, .. }) = setup.client.get_striping(file.file.get_id()).await else {
        panic!("file {} has no layout", file.file.get_id())
    };
    let is_unpaired = |pair: &[usize; 2]| {
        objects
            .iter()
            .all(|object| object.replicas.iter().any(|replica| !pair.contains(&(replica.server.0 as usize))))
    };
    (1..6).map(|index| [0, index]).find(is_unpaired).unwrap()
}

#[tokio::test(start_paused = true)]
async fn codewords_with_too_few_fragments_are_listed_as_lost_until_they_are_overwritten() {
    let setup = Setup::start(8).await;
    let file = setup.create_file(0..6).await;
    setup.destroy_servers(&choose_unpaired_servers(&setup, &file).await).await;
    sleep_seconds(10).await;
    for _ in 0..30 {
        assert_eq!(setup.get_status().await.data.damaged_files, [file.file.get_id()]);
        sleep_seconds(1).await;
    }
    assert_eq!(file.file.read_at(0, usize::MAX).await.unwrap_err().get_errno(), libc::EIO);
    for index in 0..UNIT_COUNT {
        file.write_unit(index, 200).await;
    }
    wait_until("no file is damaged", async || setup.get_status().await.data.damaged_files.is_empty()).await;
    file.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn a_repair_that_lacks_fragments_keeps_the_failed_disks_and_ends_when_one_returns() {
    let mut setup = Setup::start(8).await;
    let file = setup.create_file(0..6).await;
    let file = setup.seal_file(file).await;
    let failed = choose_unpaired_servers(&setup, &file).await;
    let disk = setup.cluster.disks[0].take_snapshot();
    for index in failed {
        setup.cluster.disks[index].set_health(DiskHealth::Failed);
    }
    setup.cluster.restart_server(0, MemoryStore::new(100)).await;
    setup.destroy_servers(&failed[1..]).await;
    sleep_seconds(60).await;
    assert_eq!(setup.get_status().await.data.damaged_files, [file.file.get_id()]);
    setup.cluster.restart_server(0, disk).await;
    setup.wait_until_redundant().await;
    wait_until("no file is damaged", async || setup.get_status().await.data.damaged_files.is_empty()).await;
    setup.assert_redundancy(&file, (0..8).filter(|&index| index != failed[1])).await;
}

#[tokio::test(start_paused = true)]
async fn corrupt_fragments_are_rebuilt_after_a_read_has_found_one() {
    let setup = Setup::start(6).await;
    let file = setup.create_file([]).await;
    let file = setup.seal_file(file).await;
    let disk = &setup.cluster.disks[0];
    let mut replicas = disk.list_replicas(None, usize::MAX).unwrap().into_iter().map(|stored| stored.replica);
    let location = replicas.find(|&replica| disk.get_shard_info(replica).is_ok()).unwrap();
    let fragments = disk.list_fragments(location, None, None, usize::MAX).unwrap();
    let fragment = fragments.iter().find(|fragment| fragment.key.index == 0).unwrap();
    assert!(disk.corrupt_range(location, fragment.offsets.clone()));
    file.assert_content().await;
    wait_until("the fragment is intact", async || disk.read_fragment(location, fragment.key, 0..1).is_ok())
        .await;
    setup.assert_redundancy(&file, 1..6).await;
}

#[tokio::test(start_paused = true)]
async fn a_file_is_repacked_if_no_domain_can_take_a_lost_shard() {
    let setup = Setup::start(6).await;
    let file = setup.create_named_file("/file", Coding::Automatic, Placement::default()).await;
    setup.destroy_servers(&[5]).await;
    file.write_during(setup.wait_until_redundant()).await;
    setup.assert_redundancy(&file, 0..5).await;
}

#[tokio::test(start_paused = true)]
async fn leader_changes_do_not_restart_the_delay_of_a_rebuild() {
    let setup = Setup::start(7).await;
    let file = setup.seal_file(setup.create_file(0..6).await).await;
    let change_leaders = async |minute_count| {
        for _ in 0..minute_count {
            sleep_seconds(60).await;
            setup.cluster.consensus.set_leader(Some(0), Default::default());
        }
    };
    // An outage that has ended does not count toward the next one.
    let connect = setup.disconnect_server(0);
    change_leaders(4).await;
    connect();
    change_leaders(1).await;
    drop(setup.disconnect_server(0));
    change_leaders(4).await;
    assert_eq!(setup.count_shard_bytes([6]), 0);
    change_leaders(2).await;
    assert!(setup.count_shard_bytes([6]) > 0);
    setup.destroy_servers(&[1]).await;
    file.assert_content().await;
}

#[tokio::test(start_paused = true)]
async fn a_server_that_sends_heartbeats_but_answers_no_call_counts_as_down() {
    let setup = Setup::start(8).await;
    let file = setup.seal_file(setup.create_file(0..6).await).await;
    let connect = setup.disconnect_server(7);
    let unblock = setup.cluster.block_port(get_address(7), false);
    sleep_seconds(2).await;
    // The blocked server is the only possible destination now.
    setup.destroy_servers(&[0]).await;
    sleep_seconds(3).await;
    assert!(!setup.get_status().await.servers[6].is_up);
    connect();
    setup.wait_until_redundant().await;
    setup.assert_redundancy(&file, [1]).await;
    unblock();
    wait_until("the server is up", async || setup.get_status().await.servers[6].is_up).await;
}

#[tokio::test(start_paused = true)]
async fn a_crash_loop_does_not_restart_the_delay_of_a_rebuild() {
    // A server that stays up between its crashes gets the whole delay each time.
    for (uptime_seconds, expects_rebuild) in [(1, true), (40, false)] {
        let mut setup =
            Setup::start_with(7, |options| options.controller.repair_grace_period = Duration::from_secs(20))
                .await;
        let _file = setup.seal_file(setup.create_file(0..6).await).await;
        for _ in 0..5 {
            drop(setup.disconnect_server(0));
            sleep_seconds(8).await;
            setup.cluster.restart_server(0, setup.cluster.disks[0].recover_from_crash(0)).await;
            sleep_seconds(uptime_seconds).await;
        }
        assert_eq!(setup.count_shard_bytes([6]) > 0, expects_rebuild);
    }
}

#[tokio::test(start_paused = true)]
async fn short_returns_without_a_restart_do_not_restart_the_delay_of_a_rebuild() {
    for (uptime_seconds, expects_rebuild) in [(2, true), (40, false)] {
        let setup =
            Setup::start_with(7, |options| options.controller.repair_grace_period = Duration::from_secs(20))
                .await;
        let _file = setup.seal_file(setup.create_file(0..6).await).await;
        for _ in 0..5 {
            let reconnect = setup.disconnect_server(0);
            sleep_seconds(8).await;
            reconnect();
            sleep_seconds(uptime_seconds).await;
        }
        assert_eq!(setup.count_shard_bytes([6]) > 0, expects_rebuild);
    }
}

#[tokio::test(start_paused = true)]
async fn the_optional_repack_of_a_file_with_a_lost_object_leaves_the_queue() {
    let setup = Setup::start_with(8, |options| {
        (options.controller.repack_age, options.controller.min_repack_bytes) = (Duration::from_secs(10), UNIT)
    })
    .await;
    let set_pause = async |is_paused| {
        let request = |id| stripefs_protocol::metadata::PauseMigrations { id, ids: None, is_paused };
        setup.client.get_administration().call_with_id(request).await.unwrap();
    };
    set_pause(true).await;
    let file = setup.create_file(0..6).await;
    for index in 0..UNIT_COUNT {
        file.file.write_at(index * UNIT + 1, create_data(index as u8 + 1, UNIT - 1)).await.unwrap();
    }
    let file = setup.seal_file(file).await;
    assert_eq!(setup.get_status().await.data.queued_migration_count, 1);
    let Ok(StripingReport::File { objects, .. }) = setup.client.get_striping(file.file.get_id()).await else {
        panic!("the file has no layout")
    };
    let servers = Vec::from_iter(objects[0].replicas.iter().map(|replica| replica.server.0 as usize));
    setup.destroy_servers(&servers).await;
    sleep_seconds(20).await;
    set_pause(false).await;
    wait_until("the queue is empty", async || setup.get_status().await.data.queued_migration_count == 0)
        .await;
}

#[tokio::test(start_paused = true)]
async fn frequent_truncates_starve_no_rebuild() {
    // With six servers, the rebuild is a recode.
    for server_count in [7, 6] {
        let setup = Setup::start(server_count).await;
        let file = setup.create_named_file("/file", Coding::Automatic, create_placement(0..6)).await;
        for link in &setup.cluster.server_links {
            link.set_interceptor(|request| match request {
                Request::Storage(StorageRequest::ReadFragment(_)) => Fault::Delay(Duration::from_millis(50)),
                _ => Fault::None,
            });
        }
        setup.destroy_servers(&[0]).await;
        let run_truncates = async {
            loop {
                let start_time = Instant::now();
                file.file.set_size(UNIT_COUNT * UNIT).await.unwrap();
                assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
                sleep(Duration::from_millis(30)).await;
            }
        };
        tokio::select! {
            () = setup.wait_until_redundant() => {}
            _ = run_truncates => {}
        }
        setup.assert_redundancy(&file, 1..server_count.into()).await;
    }
}
