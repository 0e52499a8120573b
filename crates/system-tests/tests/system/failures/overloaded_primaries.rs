//! Primaries that send their heartbeats, but are too busy to answer a client.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use stripefs_client::*;
use stripefs_protocol::metadata::{LayoutRequest, MetadataRequest};
use stripefs_protocol::timing::STALL_LIMIT;
use tokio::time::{Instant, timeout};

use crate::fixture::*;

const OVERLOAD_DURATION: Duration = Duration::from_secs(36);

async fn fetch_object(client: &Client, file: &File) -> stripefs_protocol::metadata::ObjectReport {
    let Ok(StripingReport::File { mut objects, .. }) = client.get_striping(file.get_id()).await else {
        panic!("no file layout")
    };
    objects.remove(0)
}

#[tokio::test(start_paused = true)]
async fn role_swaps_and_reports_become_rare_while_they_do_not_help() {
    const CLIENT_COUNT: u32 = 400;
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    let first_epoch = fetch_object(&client, &file).await.epoch;

    let refresh_count = Arc::new(AtomicU32::new(0));
    let reads = (0..CLIENT_COUNT).map(async |_| {
        let ((reader, link), counter) = (cluster.start_client(WaitPolicy::Forever), refresh_count.clone());
        let file = reader.open_file(ROOT, file.get_id(), libc::R_OK as u8).await.unwrap();
        link.set_interceptor(move |request| match request {
            Request::Storage(_) => Fault::Refuse,
            Request::Metadata(request) => {
                let is_refresh = matches!(request, MetadataRequest::Layout(LayoutRequest::RenewLayout(_)));
                counter.fetch_add(is_refresh.into(), Relaxed);
                Fault::None
            }
        });
        assert!(timeout(OVERLOAD_DURATION, file.read_at(0, 1)).await.is_err());
    });
    futures::future::join_all(reads).await;
    let report_rate = refresh_count.load(Relaxed) / CLIENT_COUNT / OVERLOAD_DURATION.as_secs() as u32;
    assert!(report_rate < 2, "report_rate = {report_rate}");
    let swap_count = fetch_object(&client, &file).await.epoch.0 - first_epoch.0;
    assert!((2..=6).contains(&swap_count), "swap_count = {swap_count}");

    // A later fault does not wait for the back-off.
    tokio::time::sleep(STALL_LIMIT).await;
    *link.silent_address.lock() = Some(fetch_object(&client, &file).await.replicas[0].location.address);
    timeout(STALL_LIMIT / 2, file.write_at(0, create_data(2, UNIT))).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_outage_ends_except_for_its_primary_waits_for_no_back_off() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    super::refuse_storage_requests(&link);
    let mut write = std::pin::pin!(file.write_at(0, create_data(2, UNIT)));
    assert!(timeout(OVERLOAD_DURATION, &mut write).await.is_err());
    *link.silent_address.lock() = Some(fetch_object(&client, &file).await.replicas[0].location.address);
    link.clear_interceptor();
    timeout(STALL_LIMIT, write).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_primary_that_the_handshakes_of_its_new_clients_slow_down_stays() {
    const HANDSHAKE_DURATION: Duration = Duration::from_secs(3);
    let cluster = Cluster::start_sized(60, Default::default(), |_, _| {}).await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    let (mut primaries, end_time) = (Vec::new(), Instant::now() + OVERLOAD_DURATION);
    while Instant::now() < end_time {
        timeout(STALL_LIMIT, file.write_at(0, create_data(1, UNIT))).await.unwrap().unwrap();
        let primary = fetch_object(&client, &file).await.replicas[0].server;
        if primaries.last() != Some(&primary) {
            let idle_time = Instant::now() + HANDSHAKE_DURATION;
            cluster.server_links[primary.0 as usize].set_interceptor(move |_| {
                match Instant::now() < idle_time {
                    true => Fault::Delay(Duration::from_millis(200)),
                    false => Fault::None,
                }
            });
            primaries.push(primary);
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(primaries.len(), 2, "primaries = {primaries:?}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_successor_of_an_unreachable_primary_is_replaced() {
    let cluster = Cluster::start_sized(60, Default::default(), |_, _| {}).await;
    let (client, link) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    *link.silent_address.lock() = Some(fetch_object(&client, &file).await.replicas[0].location.address);
    file.write_at(0, create_data(2, UNIT)).await.unwrap();
    *link.silent_address.lock() = None;

    slow_down_primary_until_replaced(&cluster, &client, &file).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "is still the primary")]
async fn a_slow_successor_of_a_slow_primary_is_replaced() {
    let cluster = Cluster::start_sized(60, Default::default(), |_, _| {}).await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    let first_replacement = slow_down_primary_until_replaced(&cluster, &client, &file);
    timeout(STALL_LIMIT - Duration::from_secs(1), first_replacement).await.unwrap();
    slow_down_primary_until_replaced(&cluster, &client, &file).await;
}

async fn slow_down_primary_until_replaced(cluster: &Cluster, client: &Client, file: &File) {
    let primary = fetch_object(client, file).await.replicas[0].server;
    cluster.server_links[primary.0 as usize].set_interceptor(|_| Fault::Delay(Duration::from_millis(200)));
    let end_time = Instant::now() + STALL_LIMIT;
    while fetch_object(client, file).await.replicas[0].server == primary {
        assert!(Instant::now() < end_time, "server {primary} is still the primary");
        file.write_at(0, create_data(3, UNIT)).await.unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
