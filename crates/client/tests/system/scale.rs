//! What many clients cost the metadata leader, in messages and in virtual time.

use std::time::{Duration, SystemTime};

use futures::future::join_all;
use stripefs_client::*;
use stripefs_layout::Placement;
use stripefs_protocol::metadata::{GetLayoutLocks, GetMigrations, LayoutRequest, MetadataRequest};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn a_swap_waits_for_no_holder_and_live_holders_acknowledge_it_within_a_few_round_trips() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let writer = open_striped(&client, 1).await;
    writer.write_at(0, create_data(1, 10)).await.unwrap();
    let holders = join_all((0..100).map(|_| cluster.open_file())).await;
    for (index, (_, link)) in holders.iter().enumerate() {
        link.set_interceptor(move |request| match request {
            _ if index < 10 => Fault::Delay(Duration::from_secs(8)),
            // As on a busy leader, the next renewal overtakes the new layout.
            Request::Metadata(MetadataRequest::Layout(LayoutRequest::GetLayout(_))) => {
                Fault::Delay(Duration::from_millis(50))
            }
            _ => Fault::None,
        });
    }
    sleep_seconds(2).await;
    let (administration, file) = (client.get_administration(), writer.get_id());
    let id = administration.start_migration(file, Placement::default(), None).await.unwrap();
    sleep_seconds(3).await;
    let report = administration.call(GetMigrations { ids: vec![id], waits: false }).await.unwrap().remove(0);
    let locks = administration.call(GetLayoutLocks { file }).await.unwrap();
    assert_eq!((locks.holder_count, locks.outdated_holder_count), (101, 10));
    let get_delay = |time: Option<Timestamp>| {
        SystemTime::from(time.unwrap()).duration_since(report.swap_time.unwrap().into()).unwrap()
    };
    assert!(get_delay(report.end_time) < Duration::from_millis(50), "{report:?}");
    assert!(get_delay(locks.last_revocation_time) < Duration::from_millis(200), "{locks:?} {report:?}");

    writer.write_at(0, create_data(2, 10)).await.unwrap();
    for (file, link) in &holders {
        link.clear_interceptor();
        assert_eq!(read_runs(file).await, [(2, 10)]);
    }
}
