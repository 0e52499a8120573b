//! Corruption that no client reads, or that cannot be repaired at once.

use std::time::Duration;

use stripefs_client::{Client, File, OpenOptions, StripeCount, Striping, WaitPolicy};
use stripefs_engine::Store;
use stripefs_layout::ReplicaId;
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::metadata::{
    CheckCursor, CheckServerStop, CheckTarget, Discrepancy, InconsistencyKind, ReplicaReport, StopBlocker,
    StripingReport, VerifyReplica,
};
use stripefs_protocol::storage::StorageRequest;
use stripefs_runtime::Environment;

use crate::fixture::{
    Cluster, Fault, ROOT, Request, UNIT, create_data, open_striped, read_runs, sleep_seconds,
};

/// Returns the primary and the backup of the only object of `file`.
pub async fn get_replicas(client: &Client, file: &File) -> [ReplicaReport; 2] {
    let StripingReport::File { mut objects, .. } = client.get_striping(file.get_id()).await.unwrap() else {
        panic!("expected a file");
    };
    objects.remove(0).replicas.try_into().unwrap()
}

#[tokio::test(start_paused = true)]
async fn the_scrub_repairs_either_copy_without_a_read() {
    let cluster = Cluster::start_with(MetadataOptions::default(), |_, options| {
        options.scrub_interval = Duration::from_secs(20)
    })
    .await;
    let (file, _) = cluster.open_file().await;
    let data = create_data(1, UNIT);
    file.write_at(0, data.clone()).await.unwrap();
    sleep_seconds(1).await;
    let mut repair_count = 0;
    for disk in &cluster.disks {
        for stored in disk.list_replicas(None, 16).unwrap().iter().filter(|stored| stored.stored_bytes > 0) {
            disk.corrupt_range(stored.replica, 100..200);
            assert!(disk.read_range(stored.replica, 0..UNIT).is_err());
            sleep_seconds(45).await;
            assert_eq!(disk.read_range(stored.replica, 0..UNIT).unwrap().data.data, data);
            repair_count += 1;
        }
    }
    assert_eq!(repair_count, 2);
}

#[tokio::test(start_paused = true)]
async fn the_scrub_and_a_comparison_repair_corruption_that_the_page_cache_hides() {
    for (uses_scrub, copy_index) in [(true, 0), (false, 0), (false, 1)] {
        let cluster = Cluster::start_with(MetadataOptions::default(), |_, options| {
            if uses_scrub {
                options.scrub_interval = Duration::from_secs(20)
            }
        })
        .await;
        let (client, _) = cluster.start_client(WaitPolicy::Timeout);
        let file = open_striped(&client, 1).await;
        file.write_at(0, create_data(1, UNIT)).await.unwrap();
        sleep_seconds(1).await;
        let copies = get_replicas(&client, &file).await;
        let (disk, replica) =
            (&cluster.disks[copies[copy_index].server.0 as usize], copies[copy_index].location.replica);
        disk.set_corrupt_data_cached(true);
        disk.corrupt_range(replica, 100..200);
        if !uses_scrub {
            let object = disk.load_replica(replica).unwrap().identity.object;
            let call =
                VerifyReplica { file: file.get_id(), object, replica: copies[1].location.replica, offset: 0 };
            let comparison = client.get_administration().call(call).await.unwrap().unwrap();
            assert_eq!(comparison.discrepancy, Some(Discrepancy::Corrupt { replica, range: 100..200 }));
        }
        sleep_seconds(45).await;
        disk.set_corrupt_data_cached(false);
        assert_eq!(disk.read_range(replica, 0..UNIT).unwrap().data.data, create_data(1, UNIT));
    }
}

#[tokio::test(start_paused = true)]
async fn a_corrupt_tail_entry_costs_only_its_range_until_the_other_copy_returns() {
    let cluster = Cluster::start_with(MetadataOptions::default(), |_, options| {
        options.idle_timeout = Duration::from_millis(200)
    })
    .await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    let [primary, backup] = get_replicas(&client, &file).await;
    file.write_at(UNIT, create_data(2, UNIT)).await.unwrap();
    // The backup has not learned of the last commit, and is unloaded before the failover.
    let connect_primary = cluster.disconnect_server(primary.location.address);
    let (disk, replica) = (&cluster.disks[backup.server.0 as usize], backup.location.replica);
    disk.corrupt_range(replica, UNIT..UNIT + 1);
    assert_eq!(disk.load_replica(replica).unwrap().tail.len(), 1);
    sleep_seconds(5).await;

    assert_eq!(file.read_at(0, UNIT as usize).await, Ok(create_data(1, UNIT)));
    assert!(file.read_at(UNIT, 1).await.is_err());
    connect_primary();
    sleep_seconds(120).await;
    assert_eq!(read_runs(&file).await, [(1, UNIT), (2, UNIT)]);
    for report in get_replicas(&client, &file).await {
        let output =
            cluster.disks[report.server.0 as usize].read_range(report.location.replica, UNIT..2 * UNIT);
        assert_eq!(output.unwrap().data.data, create_data(2, UNIT));
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_repair_is_seen_by_fsck_and_the_stop_check_until_a_retry_succeeds() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let (file, administration) = (open_striped(&client, 1).await, client.get_administration());
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    sleep_seconds(1).await;
    let [primary, backup] = get_replicas(&client, &file).await;
    let list_findings = async || {
        let check =
            CheckTarget { target: primary.location.target, cursor: CheckCursor::START, repairs: false };
        let inconsistencies = administration.call(check).await.unwrap().unwrap().inconsistencies;
        let stop = administration.call(CheckServerStop { servers: vec![backup.server], after: None });
        (inconsistencies.iter().map(|finding| finding.kind).collect::<Vec<_>>(), stop.await.unwrap().blockers)
    };
    assert_eq!(list_findings().await, (vec![], vec![]));

    let (disk, link) =
        (&cluster.disks[primary.server.0 as usize], &cluster.server_links[primary.server.0 as usize]);
    *link.silent_address.lock() = Some(backup.location.address);
    disk.corrupt_range(primary.location.replica, 100..200);
    assert!(tokio::time::timeout(Duration::from_secs(2), file.read_at(0, 200)).await.is_err());
    let expected = (vec![InconsistencyKind::Damaged], vec![(file.get_id(), StopBlocker::LastCopy)]);
    assert_eq!(list_findings().await, expected);

    sleep_seconds(5).await;
    *link.silent_address.lock() = None;
    sleep_seconds(60).await;
    assert_eq!(list_findings().await, (vec![], vec![]));
    assert_eq!(disk.read_range(primary.location.replica, 0..UNIT).unwrap().data.data, create_data(1, UNIT));
}

#[tokio::test(start_paused = true)]
async fn the_only_intact_copy_of_a_tail_entry_is_kept_while_its_server_is_down() {
    let cluster = Cluster::start_with(MetadataOptions::default(), |_, options| {
        options.idle_timeout = Duration::from_millis(200)
    })
    .await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    let [primary, backup] = get_replicas(&client, &file).await;
    file.write_at(UNIT, create_data(2, UNIT)).await.unwrap();
    let connect_primary = cluster.disconnect_server(primary.location.address);
    let (disk, replica) = (&cluster.disks[backup.server.0 as usize], backup.location.replica);
    disk.corrupt_range(replica, UNIT..UNIT + 1);
    assert_eq!(disk.load_replica(replica).unwrap().tail.len(), 1);
    sleep_seconds(5).await;

    // The second read follows the repair delay, after which the replacement copies all that it can.
    for _ in 0..2 {
        let error = file.read_at(UNIT, 1).await.unwrap_err();
        assert!(error.is_retryable(), "{error}");
        sleep_seconds(400).await;
    }
    connect_primary();
    sleep_seconds(120).await;
    assert_eq!(read_runs(&file).await, [(1, UNIT), (2, UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn a_primary_that_cannot_read_its_disk_serves_the_bytes_of_the_backup() {
    for server_count in [2, 4] {
        let cluster = Cluster::start_sized(server_count, MetadataOptions::default(), |_, _| {}).await;
        let (client, _) = cluster.start_client(WaitPolicy::Timeout);
        let file = open_striped(&client, 1).await;
        file.write_at(0, create_data(1, UNIT)).await.unwrap();
        file.write_at(100, create_data(2, 100)).await.unwrap();
        sleep_seconds(1).await;
        let [primary, _] = get_replicas(&client, &file).await;
        cluster.disks[primary.server.0 as usize].set_read_errors(true);

        assert_eq!(read_runs(&file).await, [(1, 100), (2, 100), (1, UNIT - 200)]);
        sleep_seconds(60).await;
        assert_eq!(client.get_administration().get_status().await.unwrap().data.damaged_files, []);
        let is_member = get_replicas(&client, &file).await.iter().any(|copy| copy.server == primary.server);
        assert_eq!(is_member, server_count == 2);
    }
}

#[tokio::test(start_paused = true)]
async fn one_corrupt_block_starts_a_check_of_its_whole_replica() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, 3 * UNIT)).await.unwrap();
    sleep_seconds(1).await;
    let [primary, _] = get_replicas(&client, &file).await;
    let (disk, replica) = (&cluster.disks[primary.server.0 as usize], primary.location.replica);
    (0..3).for_each(|index| _ = disk.corrupt_range(replica, index * UNIT..index * UNIT + 1));
    assert_eq!(file.read_at(UNIT, 1).await, Ok(create_data(1, 1)));
    sleep_seconds(5).await;
    assert!(disk.read_range(replica, 0..3 * UNIT).is_ok());
}

#[tokio::test(start_paused = true)]
async fn fsck_reports_an_object_of_which_only_incomplete_members_remain() {
    let mut cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    sleep_seconds(1).await;
    let [primary, backup] = get_replicas(&client, &file).await;
    cluster.stop_server(primary.location.address);
    file.write_at(UNIT, create_data(2, UNIT)).await.unwrap();
    // The replacement waits for the standby, and so has only the second write.
    cluster.stop_server(backup.location.address);
    for (disk, report) in [(100, backup), (101, primary)] {
        sleep_seconds(5).await;
        cluster.restart_server(report.server.0 as usize, stripefs_engine::MemoryStore::new(disk)).await;
    }
    sleep_seconds(60).await;

    let mut kinds = Vec::new();
    for target in (0..6).map(stripefs_layout::TargetId) {
        let mut next = Some(CheckCursor::START);
        while let Some(cursor) = next {
            let check = CheckTarget { target, cursor, repairs: false };
            let page = client.get_administration().call(check).await.unwrap().unwrap();
            kinds.extend(page.inconsistencies.iter().map(|finding| finding.kind));
            next = page.next;
        }
    }
    assert_eq!(kinds, [InconsistencyKind::Incomplete]);
}

#[tokio::test(start_paused = true)]
async fn a_repair_finds_the_other_copy_at_its_new_address() {
    let configure =
        |_, options: &mut stripefs_storage::StorageOptions| options.scrub_interval = Duration::from_secs(20);
    let mut cluster = Cluster::start_with(MetadataOptions::default(), configure).await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    let [primary, backup] = get_replicas(&client, &file).await;
    file.close().await.unwrap();
    drop(file);
    sleep_seconds(60).await;

    let index = backup.server.0 as usize;
    drop(cluster.disconnect_server(backup.location.address));
    let disk = cluster.disks[index].recover_from_crash(0);
    cluster
        .restart_server_with(index, disk, |_, options| options.address = crate::fixture::get_address(50))
        .await;
    // A primary that can resume its epoch would report the silent member itself.
    let primary_index = primary.server.0 as usize;
    cluster
        .restart_server_with(primary_index, cluster.disks[primary_index].recover_from_crash(0), configure)
        .await;
    *cluster.server_links[primary.server.0 as usize].silent_address.lock() = Some(backup.location.address);
    sleep_seconds(60).await;

    let (disk, replica) = (&cluster.disks[primary.server.0 as usize], primary.location.replica);
    disk.corrupt_range(replica, 100..200);
    sleep_seconds(120).await;
    assert_eq!(disk.read_range(replica, 0..UNIT).unwrap().data.data, create_data(1, UNIT));
}

#[tokio::test(start_paused = true)]
async fn a_primary_that_cannot_read_its_disk_fetches_many_extents_at_once() {
    let cluster = Cluster::start_sized(2, MetadataOptions::default(), |_, _| {}).await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    for offset in 0..2000 {
        file.write_at(offset, create_data(1, 1)).await.unwrap();
    }
    sleep_seconds(1).await;
    cluster.disks[get_replicas(&client, &file).await[0].server.0 as usize].set_read_errors(true);
    assert_eq!(tokio::time::timeout(Duration::from_millis(500), read_runs(&file)).await, Ok(vec![(1, 2000)]));
}

#[tokio::test(start_paused = true)]
async fn lost_bytes_do_not_hide_repairable_damage_from_the_stop_check() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let (file, administration) = (open_striped(&client, 1).await, client.get_administration());
    file.write_at(0, create_data(1, 2 * UNIT)).await.unwrap();
    sleep_seconds(1).await;
    let [primary, backup] = get_replicas(&client, &file).await;
    let corrupt_block = |report: &ReplicaReport, offset: u64| {
        cluster.disks[report.server.0 as usize].corrupt_range(report.location.replica, offset..offset + 1)
    };
    let list_blockers = async || {
        let request = CheckServerStop { servers: vec![backup.server], after: None };
        administration.call(request).await.unwrap().blockers
    };
    corrupt_block(&primary, 0);
    corrupt_block(&backup, 0);
    assert!(file.read_at(0, 1).await.is_err());
    sleep_seconds(60).await;
    assert_eq!(list_blockers().await, []);

    let link = &cluster.server_links[primary.server.0 as usize];
    link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::Fetch(_)) => Fault::Refuse,
        _ => Fault::None,
    });
    corrupt_block(&primary, UNIT);
    assert!(file.read_at(UNIT, 1).await.is_err());
    assert_eq!(list_blockers().await, [(file.get_id(), StopBlocker::LastCopy)]);

    link.clear_interceptor();
    sleep_seconds(60).await;
    assert_eq!(list_blockers().await, []);
}

const SHORT_PERIOD_SECONDS: u64 = 640;

/// At the minimum rate, one `UNIT` would take longer than the period.
fn configure_short_period(_: u8, options: &mut stripefs_storage::StorageOptions) {
    (options.scrub_period, options.min_scrub_rate) = (Duration::from_secs(SHORT_PERIOD_SECONDS), 1);
}

/// Creates a file of `unit_count` units, and returns the disk index and the ID of its primary.
async fn create_file(client: &Client, name: &str, unit_count: u64) -> (usize, ReplicaId) {
    let striping = Some(Striping::new(UNIT, StripeCount::AtMost(1)));
    let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
    let file = client.open_path(ROOT, name, &options).await.unwrap();
    file.write_at(0, create_data(1, unit_count * UNIT)).await.unwrap();
    let [primary, _] = get_replicas(client, &file).await;
    file.close().await.unwrap();
    (primary.server.0 as usize, primary.location.replica)
}

#[tokio::test(start_paused = true)]
async fn old_data_is_verified_in_every_period_beside_new_files_and_a_growing_one() {
    let cluster = Cluster::start_with(MetadataOptions::default(), configure_short_period).await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let (growing_file, mut file_count) = (open_striped(&client, 3).await, 0);
    let (index, replica) = create_file(&client, "/old", 4).await;
    for period_index in 0..3 {
        let range = period_index * UNIT..period_index * UNIT + 1;
        assert!(cluster.disks[index].corrupt_range(replica, range.clone()));
        for _ in 0..SHORT_PERIOD_SECONDS / 20 {
            file_count += 1;
            create_file(&client, &format!("/checkpoint-{file_count}"), 2).await;
            growing_file.write_at(file_count * 3 * UNIT, create_data(2, 3 * UNIT)).await.unwrap();
            sleep_seconds(20).await;
            let now = cluster.environment.get_wall_time().seconds;
            let marks = cluster.disks.iter().flat_map(|disk| disk.load_scrub_marks());
            let max_age = marks.map(|mark| now - mark.time).max().unwrap();
            assert!(
                max_age <= SHORT_PERIOD_SECONDS as i64,
                "after {file_count} files, max_age is {max_age} s"
            );
        }
        assert!(cluster.disks[index].read_range(replica, range).is_ok(), "period {period_index}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_scrub_continues_within_a_replica_after_each_restart() {
    const UNIT_COUNT: u64 = 512;
    let mut cluster = Cluster::start_with(MetadataOptions::default(), configure_short_period).await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let (index, replica) = create_file(&client, "/old", UNIT_COUNT).await;
    sleep_seconds(5).await;
    let last_byte = UNIT_COUNT * UNIT - 1..UNIT_COUNT * UNIT;
    assert!(cluster.disks[index].corrupt_range(replica, last_byte.clone()));
    let mut are_repaired = Vec::new();
    for _ in 0..4 {
        sleep_seconds(SHORT_PERIOD_SECONDS / 4).await;
        are_repaired.push(cluster.disks[index].read_range(replica, last_byte.clone()).is_ok());
        let disk = cluster.disks[index].recover_from_crash(0);
        cluster.restart_server_with(index, disk, configure_short_period).await;
    }
    // The scan takes over half of the period, so no single process has read the whole replica.
    assert!(matches!(are_repaired[..], [false, false, _, true]), "{are_repaired:?}");
}
