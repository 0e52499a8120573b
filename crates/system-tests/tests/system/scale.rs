//! What many clients cost the metadata leader, in messages and in virtual time.

use std::time::{Duration, SystemTime};

use futures::future::join_all;
use stripefs_client::*;
use stripefs_layout::Placement;
use stripefs_protocol::metadata::{GetLayoutLocks, GetMigrations, LayoutRequest, MetadataRequest};
use stripefs_protocol::storage::StorageRequest;

use crate::fixture::*;
use crate::worker::Worker;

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
            Request::Metadata(MetadataRequest::Layout(LayoutRequest::RenewLayout(_))) => {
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

/// Its last assertion shows a known issue. The failure of any other one fails the test.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the forgotten write has failed with EIO")]
async fn a_write_is_not_repeated_after_its_object_has_forgotten_it() {
    let cluster = Cluster::start().await;
    // The second result gives the outcome of a write whose reply is lost.
    let start_unanswered_write = async || {
        // Unlike the library, a mount does not repeat a write while that is not polled.
        let (client, link) = cluster.start_mount();
        let file = open_striped(&client, 1).await;
        file.write_at(0, create_data(1, 1)).await.unwrap();
        let mut faults = vec![Fault::LoseReply(std::time::Duration::ZERO)];
        link.set_interceptor(move |request| match request {
            Request::Storage(_) => faults.pop().unwrap_or(Fault::None),
            Request::Metadata(_) => Fault::None,
        });
        let mut write = Box::pin(async move { file.write_at(0, create_data(2, 1)).await });
        assert!(tokio::time::timeout(std::time::Duration::from_millis(50), &mut write).await.is_err());
        (client, write)
    };
    let (client, early_write) = start_unanswered_write().await;
    write_from_new_clients(&cluster, 8192).await;
    let (_, late_write) = start_unanswered_write().await;
    write_from_new_clients(&cluster, 8300).await;
    let (_, recent_write) = start_unanswered_write().await;
    write_from_new_clients(&cluster, 1).await;

    let results =
        (early_write.await, recent_write.await, late_write.await.map_err(|error| error.get_errno()));
    assert_eq!(read_runs(&*open_striped(&client, 1).await).await, [(1, 1)]);
    assert_eq!((results.0, results.1), (Ok(()), Ok(())));
    assert_ne!(results.2, Err(libc::EIO), "the forgotten write has failed with EIO");
}

#[tokio::test(start_paused = true)]
async fn the_writers_before_a_write_do_not_make_its_repetition_fail() {
    let cluster = Cluster::start().await;
    write_from_new_clients(&cluster, 8200).await;
    let (idle_file, link) = cluster.open_file().await;
    idle_file.write_at(0, create_data(1, 1)).await.unwrap();
    write_from_new_clients(&cluster, 8300).await;

    let mut faults = vec![Fault::LoseReply(Duration::ZERO)];
    link.set_interceptor(move |request| match request {
        Request::Storage(StorageRequest::Mutate(_)) => faults.pop().unwrap_or(Fault::None),
        _ => Fault::None,
    });
    let mut results = vec![idle_file.write_at(0, create_data(2, 1)).await];
    // The worker is killed before or after the object has refused its attempt without a sequence.
    for delivered_count in [0, 1] {
        let write_byte = async |file: &File| file.write_at(1 + delivered_count, create_data(2, 1)).await;
        let worker = Worker::start(&cluster).await;
        worker.inject_faults((0..delivered_count).map(|_| Fault::None));
        worker.kill_during(write_byte).await;
        results.push(worker.replace(&cluster).repeat_call(write_byte).await);
    }
    assert_eq!(results, [Ok(()), Ok(()), Ok(())]);
    assert_eq!(read_runs(&idle_file).await, [(2, 3)]);
}

async fn write_from_new_clients(cluster: &Cluster, client_count: usize) {
    for _ in 0..client_count {
        let (client, _) = cluster.start_client(WaitPolicy::Forever);
        open_striped(&client, 1).await.write_at(0, create_data(1, 1)).await.unwrap();
        client.close().await.unwrap();
    }
}
