//! Primaries that send their heartbeats, but are too busy to answer a client.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use stripefs_client::*;
use stripefs_protocol::metadata::{LayoutRequest, MetadataRequest};
use stripefs_protocol::timing::STALL_LIMIT;
use tokio::time::timeout;

use crate::fixture::*;

const OVERLOAD_DURATION: Duration = Duration::from_secs(120);

async fn fetch_object(client: &Client, file: &File) -> stripefs_protocol::metadata::ObjectReport {
    let Ok(StripingReport::File { mut objects, .. }) = client.get_striping(file.get_id()).await else {
        panic!("no file layout")
    };
    objects.remove(0)
}

#[tokio::test(start_paused = true)]
async fn role_swaps_and_reports_become_rare_while_they_do_not_help() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    let first_epoch = fetch_object(&client, &file).await.epoch;

    let refresh_count = Arc::new(AtomicU32::new(0));
    let counter = refresh_count.clone();
    link.set_interceptor(move |request| match request {
        Request::Storage(_) => Fault::Refuse,
        Request::Metadata(request) => {
            let is_refresh = matches!(request, MetadataRequest::Layout(LayoutRequest::RenewLayout(_)));
            counter.fetch_add(is_refresh.into(), Relaxed);
            Fault::None
        }
    });
    assert!(timeout(OVERLOAD_DURATION, file.read_at(0, 1)).await.is_err());
    let report_count = refresh_count.load(Relaxed);
    assert!(report_count < 2 * OVERLOAD_DURATION.as_secs() as u32, "report_count = {report_count}");
    let swap_count = fetch_object(&client, &file).await.epoch.0 - first_epoch.0;
    assert!((2..=8).contains(&swap_count), "swap_count = {swap_count}");

    // A later fault does not wait for the back-off.
    link.clear_interceptor();
    tokio::time::sleep(STALL_LIMIT).await;
    *link.silent_address.lock() = Some(fetch_object(&client, &file).await.replicas[0].location.address);
    timeout(STALL_LIMIT / 2, file.write_at(0, create_data(2, UNIT))).await.unwrap().unwrap();
}
