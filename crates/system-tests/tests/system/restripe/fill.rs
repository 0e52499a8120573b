//! Files between the swap and the end of the fill.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use stripefs_client::*;
use stripefs_engine::Store;
use stripefs_layout::{MIB, ServerId};
use stripefs_protocol::metadata::{CancelMigration, MigrationPhase, ServerState, SetServerState};
use stripefs_protocol::storage::StorageRequest;
use tokio::time::Instant;

use super::{STOPPED, Setup};
use crate::fixture::*;

/// Returns the offsets at which data and holes start, alternately.
async fn list_boundaries(file: &File) -> Vec<u64> {
    let mut boundaries = Vec::new();
    while let Some(start) = file.seek_data(boundaries.last().copied().unwrap_or(0)).await.unwrap() {
        boundaries.extend([start, file.seek_hole(start).await.unwrap().unwrap()]);
    }
    boundaries
}

fn sum_stored_bytes(cluster: &Cluster) -> u64 {
    cluster.disks.iter().map(|disk| disk.get_usage().stored_bytes).sum()
}

#[tokio::test(start_paused = true)]
async fn a_restripe_changes_nothing_that_stat_seek_or_read_reports() {
    let setup = Setup::start(8).await;
    let file = &setup.file;
    file.set_size(7 * UNIT - 5).await.unwrap();
    // The overflow is stored twice, and counts once.
    file.append_data(create_data(1, UNIT + 5)).await.unwrap();
    file.punch_hole(UNIT + 7..3 * UNIT + 9).await.unwrap();
    file.write_at(20 * UNIT + 1, create_data(2, 5)).await.unwrap();
    file.set_size(30 * UNIT).await.unwrap();
    let observe = async || (file.get_attributes().await.unwrap(), list_boundaries(file).await);
    let (expected, expected_runs) = (observe().await, read_runs(file).await);
    assert_eq!(expected.1, [0, UNIT + 7, 3 * UNIT + 9, 8 * UNIT, 20 * UNIT + 1, 20 * UNIT + 6]);
    let stored_bytes = sum_stored_bytes(&setup.cluster);

    let id = setup.swap_objects(Some(UNIT / 4)).await;
    assert_eq!(observe().await, expected);
    assert_eq!(sum_stored_bytes(&setup.cluster), stored_bytes, "a seek must fill nothing");
    assert_eq!(file.read_at(UNIT, 8).await.unwrap(), [1, 1, 1, 1, 1, 1, 1, 0][..]);
    setup.wait_for_end(id).await;
    assert_eq!((observe().await, read_runs(file).await), (expected, expected_runs));
    wait_until("the old replicas are deleted", async || {
        sum_stored_bytes(&setup.cluster) == 2 * (6 * UNIT + 3)
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_fill_over_a_limited_link_does_not_stall_reads() {
    let cluster =
        Cluster::start_with(Default::default(), |_, server| server.bandwidth_limit = NonZeroU64::new(MIB))
            .await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 3).await;
    for index in 0..128 {
        file.write_at(index * UNIT, create_data(1, UNIT)).await.unwrap();
    }
    let setup = Setup { cluster, client, file };
    let id = setup.queue_restripe(&[(None, 4, 1)], None).await;
    while setup.get_phase(id).await != MigrationPhase::Finished {
        let start_time = Instant::now();
        assert_eq!(setup.file.read_at(127 * UNIT, 8).await.unwrap(), [1; 8][..]);
        assert!(start_time.elapsed() < Duration::from_secs(2), "a read took {:?}", start_time.elapsed());
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_fill_to_a_slow_backup_does_not_stall_writes() {
    let cluster = Cluster::start_with(Default::default(), |host, server| {
        server.bandwidth_limit = NonZeroU64::new(if host == 4 { MIB } else { 0 })
    })
    .await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let mut striping = Striping::new(UNIT, StripeCount::AtMost(1));
    striping.copy_count = 4;
    striping.placement.first_server = Some(ServerId(0));
    let options = OpenOptions { striping: Some(striping), ..OpenOptions::for_creating(0o644) };
    let file = Arc::new(client.open_path(ROOT, "/file", &options).await.unwrap());
    for index in 0..256 {
        file.write_at(index * UNIT, create_data(1, UNIT)).await.unwrap();
    }
    let setup = Setup { cluster, client, file };
    let id = setup.queue_restripe(&[(None, 4, 1)], None).await;
    while setup.get_phase(id).await != MigrationPhase::Finished {
        let start_time = Instant::now();
        setup.file.write_at(0, create_data(2, 8)).await.unwrap();
        assert!(start_time.elapsed() < Duration::from_secs(1), "a write took {:?}", start_time.elapsed());
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(read_runs(&setup.file).await, [(2, 8), (1, 256 * UNIT - 8)]);
}

#[tokio::test(start_paused = true)]
async fn a_closed_file_keeps_its_attributes() {
    let setup = Setup::start(8).await;
    setup.file.close().await.unwrap();
    sleep_seconds(10).await;
    let get_attributes = async || setup.client.get_attributes(setup.file.get_id()).await.unwrap();
    let expected = get_attributes().await;
    let id = setup.swap_objects(Some(UNIT)).await;
    sleep_seconds(1).await;
    assert_eq!(get_attributes().await, expected);
    setup.wait_for_end(id).await;
    assert_eq!(get_attributes().await, expected);
}

#[tokio::test(start_paused = true)]
async fn writes_punches_and_truncates_win_over_a_fill_that_arrives_later() {
    let setup = Setup::start(12).await;
    for link in &setup.cluster.server_links {
        link.set_interceptor(|request| match request {
            Request::Storage(StorageRequest::Fetch(_)) => Fault::Delay(Duration::from_secs(3)),
            _ => Fault::None,
        });
    }
    let id = setup.queue_restripe(&[(Some(4), 2, 2), (None, 1, 3)], None).await;
    sleep_seconds(1).await;
    assert_eq!(setup.get_phase(id).await, MigrationPhase::Filling);
    let file = &setup.file;
    file.write_at(5, create_data(2, 10)).await.unwrap();
    file.punch_hole(20..UNIT).await.unwrap();
    file.set_size(3 * UNIT).await.unwrap();
    file.write_at(10 * UNIT, create_data(3, 1)).await.unwrap();
    let expected = [(1, 5), (2, 10), (1, 5), (0, UNIT - 20), (1, 2 * UNIT), (0, 7 * UNIT), (3, 1)];
    assert_eq!(read_runs(file).await, expected);
    setup.wait_for_end(id).await;
    assert_eq!(read_runs(file).await, expected);
}

#[tokio::test(start_paused = true)]
async fn a_component_that_is_allocated_during_the_fill_shows_no_truncated_bytes() {
    let setup = Setup::start(12).await;
    setup.file.set_size(UNIT).await.unwrap();
    setup.queue_restripe(&[(Some(2), 2, 2), (None, 1, 3)], STOPPED).await;
    sleep_seconds(1).await;
    setup.file.set_size(5).await.unwrap();
    setup.file.write_at(10 * UNIT, create_data(3, 1)).await.unwrap();
    assert_eq!(read_runs(&setup.file).await, [(1, 5), (0, 10 * UNIT - 5), (3, 1)]);
}

#[tokio::test(start_paused = true)]
async fn readers_wait_for_a_slow_source_and_each_range_is_fetched_once() {
    let setup = Setup::start(12).await;
    let first_replicas: BTreeSet<_> =
        setup.list_objects().await.iter().map(|object| object.replicas[0].location).collect();
    let fetched_bytes = Arc::new(AtomicU64::new(0));
    for link in &setup.cluster.server_links {
        let (fetched_bytes, first_replicas) = (fetched_bytes.clone(), first_replicas.clone());
        link.set_interceptor(move |request| match request {
            Request::Storage(StorageRequest::Fetch(fetch)) if first_replicas.contains(&fetch.source) => {
                fetched_bytes.fetch_add(fetch.range.end - fetch.range.start, Ordering::Relaxed);
                Fault::Delay(Duration::from_secs(8))
            }
            Request::Storage(StorageRequest::Fetch(_)) => Fault::Refuse,
            _ => Fault::None,
        });
    }
    setup.swap_objects(STOPPED).await;
    let readers = join_all((0..8).map(|_| setup.cluster.open_file())).await;
    for _ in 0..2 {
        let contents = join_all(readers.iter().map(|(file, _)| read_runs(file))).await;
        assert!(contents.iter().all(|runs| runs == &[(1, 12 * UNIT)]));
    }
    assert_eq!(fetched_bytes.load(Ordering::Relaxed), 12 * UNIT);
}

#[tokio::test(start_paused = true)]
async fn sequential_reads_fill_ahead_of_the_reader() {
    let setup = Setup::start(64).await;
    setup.swap_objects(STOPPED).await;
    for unit_index in 0..16 {
        assert_eq!(setup.file.read_at(unit_index * UNIT, UNIT as usize).await, Ok(create_data(1, UNIT)));
    }
    sleep_seconds(1).await;
    let filled_unit_count = sum_stored_bytes(&setup.cluster) / UNIT / 2 - 64;
    assert!((17..64).contains(&filled_unit_count), "{filled_unit_count} units are filled");
}

#[tokio::test(start_paused = true)]
async fn reads_succeed_on_a_full_cluster_and_after_the_primary_was_unloaded() {
    let setup = Setup::start(12).await;
    let id = setup.swap_objects(Some(UNIT)).await;
    setup.cluster.disks.iter().for_each(|disk| disk.set_capacity(0));
    for _ in 0..2 {
        assert_eq!(read_runs(&setup.file).await, [(1, 12 * UNIT)]);
        sleep_seconds(30).await;
    }
    assert_eq!(setup.get_phase(id).await, MigrationPhase::Filling);
    setup.cluster.disks.iter().for_each(|disk| disk.set_capacity(1 << 30));
    setup.wait_for_end(id).await;
    assert_eq!(read_runs(&setup.file).await, [(1, 12 * UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn a_restripe_that_does_not_fit_aborts_with_the_old_layout() {
    let setup = Setup::start(64).await;
    let objects = setup.list_objects().await;
    setup.cluster.disks.iter().for_each(|disk| disk.set_capacity(disk.get_usage().stored_bytes + 32 * UNIT));
    sleep_seconds(1).await;
    let id = setup.queue_restripe(&[(None, 1, 1)], None).await;
    sleep_seconds(1).await;
    let phase = setup.get_phase(id).await;
    assert!(
        matches!(&phase, MigrationPhase::Aborted { reason } if reason.contains("need 4194304 bytes")),
        "{phase:?}"
    );
    assert_eq!(setup.list_objects().await, objects);
    setup.file.write_at(0, create_data(2, 1)).await.unwrap();
    assert_eq!(read_runs(&setup.file).await, [(2, 1), (1, 64 * UNIT - 1)]);
}

#[tokio::test(start_paused = true)]
async fn bytes_without_an_intact_source_give_an_error_until_they_are_overwritten() {
    let setup = Setup::start(2).await;
    let objects = setup.list_objects().await;
    let corrupt_replica = |object_index: usize, replica_index: usize| {
        let replica = &objects[object_index].replicas[replica_index];
        let range = object_index as u64 * UNIT..object_index as u64 * UNIT + 10;
        assert!(
            setup.cluster.disks[replica.server.0 as usize].corrupt_range(replica.location.replica, range)
        );
    };
    sleep_seconds(1).await;
    [(0, 0), (1, 0), (1, 1)].into_iter().for_each(|(object, replica)| corrupt_replica(object, replica));
    let id = setup.swap_objects(None).await;
    assert_eq!(setup.file.read_at(0, UNIT as usize).await, Ok(create_data(1, UNIT)));
    let error = setup.file.read_at(UNIT, 10).await.unwrap_err();
    assert!(error.to_string().contains(&format!("no replica of object {}", objects[1].object)), "{error}");
    sleep_seconds(5).await;
    let status = setup.client.get_administration().get_status().await.unwrap();
    assert_eq!(status.data.damaged_files, [setup.file.get_id()]);
    setup.file.write_at(UNIT, create_data(2, 10)).await.unwrap();
    setup.wait_for_end(id).await;
    assert_eq!(read_runs(&setup.file).await, [(1, UNIT), (2, 10), (1, UNIT - 10)]);
}

#[tokio::test(start_paused = true)]
async fn incomplete_replicas_of_an_old_object_are_read_only_together() {
    let setup = Setup::start(1).await;
    let [primary, backup] = [0, 1].map(async |index| setup.list_objects().await[0].replicas[index].location);
    let (primary, backup) = (primary.await, backup.await);
    let reconnect_backup = setup.cluster.disconnect_server(backup.address);
    setup.file.write_at(5, create_data(2, 10)).await.unwrap();
    setup.file.punch_hole(20..30).await.unwrap();
    setup.swap_objects(STOPPED).await;
    for link in &setup.cluster.server_links {
        // No reader reaches the only complete replica, and no other replica catches up.
        link.set_interceptor(move |request| match request {
            Request::Storage(StorageRequest::Fetch(fetch))
                if fetch.source == primary || fetch.range.end == u64::MAX =>
            {
                Fault::Refuse
            }
            Request::Storage(StorageRequest::MapReplica(map)) if map.source == primary => Fault::Refuse,
            _ => Fault::None,
        });
    }
    assert!(setup.file.read_at(0, 100).await.is_err_and(|error| error.is_retryable()));
    assert!(setup.file.seek_data(0).await.is_err_and(|error| error.is_retryable()));
    reconnect_backup();
    assert_eq!(list_boundaries(&setup.file).await, [0, 20, 30, UNIT]);
    assert_eq!(read_runs(&setup.file).await, [(1, 5), (2, 10), (1, 5), (0, 10), (1, UNIT - 30)]);
}

#[tokio::test(start_paused = true)]
async fn a_drain_moves_old_and_new_objects_during_the_fill() {
    let setup = Setup::start(12).await;
    let id = setup.swap_objects(STOPPED).await;
    let servers = vec![ServerId(0), ServerId(1)];
    let administration = setup.client.get_administration();
    administration.call(SetServerState { servers, state: ServerState::Draining }).await.unwrap();
    let is_drained = async || setup.cluster.disks[..2].iter().all(|disk| disk.get_usage().replica_count == 0);
    wait_until("the servers are drained", is_drained).await;
    assert_eq!(setup.get_phase(id).await, MigrationPhase::Filling);
    assert_eq!(read_runs(&setup.file).await, [(1, 12 * UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn a_second_restripe_waits_and_only_it_can_be_cancelled() {
    let setup = Setup::start(12).await;
    let first = setup.swap_objects(Some(UNIT)).await;
    let second = setup.queue_restripe(&[(None, 1, 4)], None).await;
    let third = setup.queue_restripe(&[(None, 4, 1)], None).await;
    sleep_seconds(1).await;
    let cancel =
        async |id| setup.client.get_administration().call(CancelMigration { id }).await.unwrap().phase;
    assert_eq!(cancel(first).await, MigrationPhase::Filling);
    assert!(matches!(cancel(second).await, MigrationPhase::Aborted { .. }));
    setup.wait_for_end(third).await;
    assert_eq!(setup.get_phase(first).await, MigrationPhase::Finished);
    wait_until("only the last object is left", async || setup.list_objects().await.len() == 1).await;
    assert_eq!(read_runs(&setup.file).await, [(1, 12 * UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn an_unlinked_file_is_readable_until_it_is_closed_and_then_leaves_no_replica() {
    let setup = Setup::start(12).await;
    let id = setup.swap_objects(STOPPED).await;
    setup.client.unlink_file(ROOT, FileId::ROOT, b"file").await.unwrap();
    empty_trash(&setup.client).await;
    sleep_seconds(5).await;
    assert_eq!(setup.file.read_at(UNIT, 10).await, Ok(create_data(1, 10)));
    let Setup { cluster, client, file } = setup;
    drop(file);
    let is_empty = async || cluster.disks.iter().all(|disk| disk.get_usage().replica_count == 0);
    wait_until("all replicas are deleted", is_empty).await;
    let report = client.get_administration().call(CancelMigration { id }).await.unwrap();
    assert_eq!(report.phase, MigrationPhase::Aborted { reason: "the file was deleted".into() });
}

#[tokio::test(start_paused = true)]
async fn a_slow_read_outlasts_generations_that_truncate_nothing() {
    let setup = Setup::start(4).await;
    setup.swap_objects(STOPPED).await;
    for link in &setup.cluster.server_links {
        link.set_interceptor(|request| match request {
            Request::Storage(StorageRequest::Fetch(_)) => Fault::Delay(Duration::from_secs(1)),
            _ => Fault::None,
        });
    }
    let ((reader, link), read_count) = (setup.cluster.open_file().await, Arc::new(AtomicU64::new(0)));
    let counter = read_count.clone();
    link.set_interceptor(move |request| {
        counter.fetch_add(
            matches!(request, Request::Storage(StorageRequest::Read(_))).into(),
            Ordering::Relaxed,
        );
        Fault::None
    });
    let change_generation = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        let changes = AttributeChanges { modification_time: Some(TimeChange::Now), ..Default::default() };
        setup.file.set_attributes(ROOT, changes).await.unwrap();
    };
    let (data, ()) = tokio::join!(reader.read_at(0, 8), change_generation);
    assert_eq!((data.unwrap(), read_count.load(Ordering::Relaxed)), (create_data(1, 8), 1));
}

#[tokio::test(start_paused = true)]
async fn writes_during_a_fill_add_to_the_unfilled_bytes() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 2).await;
    file.write_at(2 * UNIT, create_data(1, 40 * UNIT)).await.unwrap();
    let (administration, change) = (client.get_administration(), StripingChange::default());
    administration.start_conversion(file.get_id(), change, Placement::default(), Some(1)).await.unwrap();
    sleep_seconds(2).await;
    // Over data, across the end, and past it. The hole must not make an overwrite count.
    for (unit_index, expected_count) in [(10, 40), (41, 41), (50, 43)] {
        file.write_at(unit_index * UNIT, create_data(2, 2 * UNIT)).await.unwrap();
        assert_eq!(client.stat_path(ROOT, "/file").await.unwrap().stored_bytes, expected_count * UNIT);
    }
    drop(file);
    sleep_seconds(60).await;
    assert_eq!(client.stat_path(ROOT, "/file").await.unwrap().stored_bytes, 43 * UNIT);
}

#[tokio::test(start_paused = true)]
async fn hole_writes_punches_and_truncates_count_exactly_during_a_fill() {
    for is_sealed in [false, true] {
        let cluster = Cluster::start().await;
        let (client, _) = cluster.start_client(WaitPolicy::Forever);
        let mut file = open_striped(&client, 2).await;
        let (id, mut content) = (file.get_id(), vec![0; 100 * UNIT as usize]);
        let mut change_units = async |file: &File, units: std::ops::Range<u64>, seed| {
            let range = units.start * UNIT..units.end * UNIT;
            let part = &mut content[range.start as usize..range.end as usize];
            if let Some(seed) = seed {
                let data = create_data(seed, range.end - range.start);
                part.copy_from_slice(&data);
                file.write_at(range.start, data).await.unwrap();
            } else {
                part.fill(0);
                file.punch_hole(range).await.unwrap();
            }
        };
        change_units(&file, 0..40, Some(1)).await;
        change_units(&file, 80..100, Some(2)).await;
        let (administration, change) = (client.get_administration(), StripingChange::default());
        let migration =
            administration.start_conversion(id, change, Placement::default(), Some(1)).await.unwrap();
        let count_units = async || client.stat_path(ROOT, "/file").await.unwrap().stored_bytes / UNIT;
        // This read fills bytes before the map marks them.
        tokio::time::sleep(Duration::from_millis(300)).await;
        file.read_at(20 * UNIT, 1).await.unwrap();
        sleep_seconds(2).await;
        for (units, seed, expected_count) in
            [(50..52, Some(3), 62), (38..42, Some(4), 64), (10..30, None, 44), (60..85, None, 39)]
        {
            change_units(&file, units, seed).await;
            if is_sealed {
                file.close().await.unwrap();
                sleep_seconds(30).await;
                file = client.open_file(ROOT, id, 6).await.unwrap().into();
            }
            assert_eq!(count_units().await, expected_count, "is_sealed={is_sealed}");
        }
        file.set_size(90 * UNIT).await.unwrap();
        assert_eq!(count_units().await, 29);
        let report = administration
            .call(stripefs_protocol::metadata::GetMigrations { ids: vec![migration], waits: false })
            .await
            .unwrap();
        assert_eq!(report[0].phase, MigrationPhase::Filling);
        assert!(file.read_at(0, content.len()).await.unwrap() == content[..90 * UNIT as usize]);
        sleep_seconds(2).await;
        assert_eq!(count_units().await, 29);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restriped_file_that_was_moved_and_punched_reports_only_its_data() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 2).await;
    file.write_at(0, create_data(1, 8 * UNIT)).await.unwrap();
    let (administration, change) = (client.get_administration(), StripingChange::default());
    administration.start_conversion(file.get_id(), change, Placement::default(), None).await.unwrap();
    sleep_seconds(10).await;
    file.write_at(0, create_data(2, 8 * UNIT)).await.unwrap();
    administration.start_migration(file.get_id(), Placement::default(), None).await.unwrap();
    sleep_seconds(10).await;
    file.punch_hole(0..6 * UNIT).await.unwrap();
    assert_eq!(client.stat_path(ROOT, "/file").await.unwrap().stored_bytes, 2 * UNIT);
}

#[tokio::test(start_paused = true)]
async fn the_end_of_a_fill_invalidates_the_cached_stored_bytes() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    client.enable_cache();
    let file = open_striped(&client, 2).await;
    file.write_at(60 * UNIT, create_data(1, 40 * UNIT)).await.unwrap();
    let (administration, change) = (client.get_administration(), StripingChange::default());
    administration
        .start_conversion(file.get_id(), change, Placement::default(), Some(UNIT / 4))
        .await
        .unwrap();
    sleep_seconds(2).await;
    file.write_at(0, create_data(2, 8 * UNIT)).await.unwrap();
    drop(file);
    let mut unit_counts = Vec::new();
    for _ in 0..400 {
        unit_counts.push(client.stat_path(ROOT, "/file").await.unwrap().stored_bytes / UNIT);
        sleep_seconds(1).await;
    }
    assert_eq!(unit_counts.last(), Some(&48), "{unit_counts:?}");
}
