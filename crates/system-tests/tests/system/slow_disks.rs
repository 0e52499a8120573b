//! Disks and servers that keep completing writes, but slowly.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stripefs_client::*;
use tokio::time::Instant;

use crate::fixture::*;

const WRITER_COUNT: u64 = 32;

async fn start_cluster() -> (Cluster, Client, Arc<File>) {
    start_cluster_with_seed(None).await
}

async fn start_cluster_with_seed(placement_seed: Option<u64>) -> (Cluster, Client, Arc<File>) {
    let mut options = stripefs_metadata::MetadataOptions::default();
    options.controller.placement_seed = placement_seed;
    let cluster = Cluster::start_with(options, |_, _| {}).await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 4).await;
    file.write_at(0, create_data(1, 4 * UNIT)).await.unwrap();
    (cluster, client, file)
}

/// Writes to all stripes for `seconds`, and returns the duration of each call.
async fn run_writers(file: &File, seconds: u64, pause: Duration) -> Vec<Duration> {
    let end = Instant::now() + Duration::from_secs(seconds);
    let run_writer = async |mut unit_index: u64| {
        let mut durations = Vec::new();
        while Instant::now() < end {
            let start = Instant::now();
            unit_index = (unit_index + 1) % 4;
            file.write_at(unit_index * UNIT, create_data(2, 100)).await.unwrap();
            durations.push(start.elapsed());
            tokio::time::sleep(pause).await;
        }
        durations
    };
    join_all((0..WRITER_COUNT).map(run_writer)).await.concat()
}

async fn list_avoided_servers(client: &Client) -> Vec<usize> {
    let servers = client.get_administration().get_status().await.unwrap().servers;
    (0..servers.len()).filter(|&index| servers[index].targets[0].slow_cause.is_some()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_slow_disk_loses_its_traffic_and_returns_once_it_is_fast() {
    let (cluster, client, file) = start_cluster().await;
    let pause = Duration::from_millis(500);
    *cluster.change_durations[1].lock() = Duration::from_millis(250);
    let durations = run_writers(&file, 100, pause).await;
    let slowest = durations.iter().max().unwrap();
    assert!(*slowest < Duration::from_millis(2500), "a write took {slowest:?}");
    // It returns after 10 s and after another 40 s.
    let stall_count = durations.iter().filter(|duration| **duration > Duration::from_secs(1)).count();
    assert!(stall_count as u64 <= 3 * WRITER_COUNT, "{stall_count} writes stalled");
    assert_eq!(list_avoided_servers(&client).await, [1]);

    *cluster.change_durations[1].lock() = Duration::ZERO;
    sleep_seconds(170).await;
    run_writers(&file, 3, pause).await;
    assert!(list_avoided_servers(&client).await.is_empty());
    assert_eq!(client.get_administration().get_status().await.unwrap().data.degraded_object_count, 0);
    assert_eq!(file.read_at(3 * UNIT + 99, 2).await.unwrap(), [2, 1][..]);
}

#[tokio::test(start_paused = true)]
async fn no_degree_of_slowness_and_no_return_of_a_slow_disk_stalls_a_write_for_five_seconds() {
    check_degrees_of_slowness(None).await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_disk_stalls_no_write_in_any_placement() {
    for placement_seed in 1..=7 {
        check_degrees_of_slowness(Some(placement_seed)).await;
    }
}

async fn check_degrees_of_slowness(placement_seed: Option<u64>) {
    // A healthy disk needs 2.4 s for all writes in flight.
    const HEALTHY_DURATION: Duration = Duration::from_millis(75);
    for slowdown in [1.2, 1.8, 2.0, 2.2, 3.0, 3.9, 4.5, 10.0] {
        let (cluster, _client, file) = start_cluster_with_seed(placement_seed).await;
        cluster.change_durations.iter().for_each(|duration| *duration.lock() = HEALTHY_DURATION);
        run_writers(&file, 3, Duration::ZERO).await;
        *cluster.change_durations[1].lock() = HEALTHY_DURATION.mul_f64(slowdown);
        let slowest = run_writers(&file, 70, Duration::ZERO).await.into_iter().max().unwrap();
        assert!(slowest < Duration::from_secs(5), "with a slowdown of {slowdown}, a write took {slowest:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_slowest_of_several_saturated_disks_is_not_failed_over() {
    let (cluster, client, file) = start_cluster().await;
    for (duration, milliseconds) in cluster.change_durations.iter().zip([40, 60, 40, 40]) {
        *duration.lock() = Duration::from_millis(milliseconds);
    }
    let watch_disks = async {
        for _ in 0..60 {
            sleep_seconds(1).await;
            assert!(list_avoided_servers(&client).await.is_empty());
        }
    };
    let (durations, ()) = tokio::join!(run_writers(&file, 60, Duration::ZERO), watch_disks);
    assert!(*durations.iter().max().unwrap() > Duration::from_secs(1), "the disks must have long queues");
}

#[tokio::test(start_paused = true)]
async fn a_write_that_expires_in_a_long_queue_does_not_wait_through_it_again() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, 100)).await.unwrap();
    cluster.change_durations.iter().for_each(|duration| *duration.lock() = Duration::from_millis(16));
    // A fair queue serves each writer every 9.6 s, of which an attempt would wait 5.5 s for its version.
    let (end, data) = (Instant::now() + Duration::from_secs(20), create_data(2, UNIT));
    let run_writer = async |_| {
        let mut slowest = Duration::ZERO;
        while Instant::now() < end {
            let start = Instant::now();
            file.write_at(0, data.clone()).await.unwrap();
            slowest = slowest.max(start.elapsed());
        }
        slowest
    };
    let slowest = join_all((0..600).map(run_writer)).await.into_iter().max().unwrap();
    assert!((9..12).contains(&slowest.as_secs()), "the slowest write took {slowest:?}");
}

#[tokio::test(start_paused = true)]
async fn no_disk_is_failed_over_while_most_are_backlogged() {
    let (cluster, client, file) = start_cluster().await;
    for (duration, milliseconds) in cluster.change_durations.iter().zip([40, 250, 40, 40]) {
        *duration.lock() = Duration::from_millis(milliseconds);
    }
    // These writers never wait for each other, so the faster disks stay backlogged too.
    let writes = join_all((0..160).map(|index| file.write_at(index % 4 * UNIT, create_data(2, 100))));
    let watch_disks = async {
        tokio::time::sleep(Duration::from_millis(2500)).await;
        list_avoided_servers(&client).await
    };
    let (results, avoided_servers) = tokio::join!(writes, watch_disks);
    assert!(results.iter().all(Result::is_ok) && avoided_servers.is_empty(), "{avoided_servers:?}");
}

#[tokio::test(start_paused = true)]
async fn a_server_with_a_slow_link_is_avoided_unless_all_have_one() {
    for (slow_count, expected_servers) in [(1, vec![0]), (4, vec![])] {
        let (cluster, client, file) = start_cluster().await;
        for link in &cluster.server_links[..slow_count] {
            link.set_interceptor(|_| Fault::Delay(Duration::from_millis(200)));
        }
        for _ in 0..10 {
            run_writers(&file, 3, Duration::from_millis(500)).await;
            assert_eq!(list_avoided_servers(&client).await, expected_servers);
        }
        cluster.server_links.iter().for_each(|link| link.clear_interceptor());
        sleep_seconds(12).await;
        assert!(list_avoided_servers(&client).await.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_answers_but_receives_no_data_is_replaced() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(stripefs_client::WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    let [primary, backup] = crate::scrub::get_replicas(&client, &file).await;
    *cluster.server_links[primary.server.0 as usize].blocked_data_addresses.lock() =
        vec![backup.location.address];
    let write = file.write_at(0, create_data(2, UNIT));
    tokio::time::timeout(Duration::from_secs(5), write).await.unwrap().unwrap();
    assert_eq!(read_runs(&file).await, [(2, UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn a_primary_whose_data_reaches_no_other_server_is_replaced_after_one_failure() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(stripefs_client::WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    let [primary, _] = crate::scrub::get_replicas(&client, &file).await;
    let link = &cluster.server_links[primary.server.0 as usize];
    *link.blocked_data_addresses.lock() = (1..=SERVER_COUNT).map(get_address).collect();
    // With the wait for the first probe, that is as long as a real data connection may be silent.
    *link.failure_delay.lock() = Duration::from_millis(2500);
    let write = file.write_at(0, create_data(2, UNIT));
    tokio::time::timeout(Duration::from_secs(5), write).await.unwrap().unwrap();
    assert_eq!(read_runs(&file).await, [(2, UNIT)]);
}
