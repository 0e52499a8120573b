//! Retries, deadlines and timeouts.

mod data_links;
mod invalid_records;
mod lost_history;
mod object_health;
mod overloaded_primaries;
mod power_loss;
mod read_only_write_sets;
mod rollbacks;

use std::time::Duration;

use stripefs_client::*;
use stripefs_protocol::metadata::{MetadataRequest, NamespaceRequest};
use stripefs_protocol::storage::StorageRequest;
use tokio::time::Instant;

use crate::fixture::*;

pub fn assert_timed_out<T>(result: Result<T>, start: Instant) {
    assert!(result.is_err_and(|error| error.is_retryable()));
    let elapsed = start.elapsed();
    assert!((4900..6000).contains(&elapsed.as_millis()), "the error came after {elapsed:?}");
}

pub fn refuse_storage_requests(link: &Link) {
    link.set_interceptor(|request| match request {
        Request::Storage(_) => Fault::Refuse,
        Request::Metadata(_) => Fault::None,
    });
}

/// Runs `call` at each second of an outage of `link`, which it ends after 12 s. Only those of the last 5 s may succeed, and they must.
pub async fn assert_separate_timeouts<T>(link: &Link, call: impl AsyncFn() -> Result<T>) {
    let calls = [0, 1, 2, 3, 4, 5, 6, 8, 9, 10, 11].map(async |second| {
        sleep_seconds(second).await;
        let start = Instant::now();
        match call().await {
            result if second < 7 => assert_timed_out(result, start),
            result => assert_eq!(result.err(), None),
        }
    });
    tokio::join!(futures::future::join_all(calls), async {
        sleep_seconds(12).await;
        link.clear_interceptor();
    });
}

fn is_mutation(request: &Request) -> bool {
    matches!(request, Request::Storage(StorageRequest::Mutate(_)))
}

#[tokio::test(start_paused = true)]
async fn another_program_at_a_storage_servers_address_is_an_outage() {
    let cluster = Cluster::start().await;
    let (file, link) = cluster.open_file().await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    link.set_interceptor(|request| match request {
        Request::Storage(_) => Fault::ForeignPeer,
        Request::Metadata(_) => Fault::None,
    });
    assert_separate_timeouts(&link, async || file.read_at(0, 10).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_retry_after_a_lost_reply_does_not_overwrite_newer_data() {
    let cluster = Cluster::start().await;
    let ((first, link), (second, _)) = (cluster.open_file().await, cluster.open_file().await);
    first.write_at(0, create_data(1, 10)).await.unwrap();
    let mut faults = vec![Fault::Delay(Duration::from_secs(2)), Fault::LoseReply(Duration::ZERO)];
    link.set_interceptor(move |request| faults.pop_if(|_| is_mutation(request)).unwrap_or(Fault::None));
    let overwrite = async {
        sleep_seconds(1).await;
        assert_eq!(read_runs(&second).await, [(2, 10)]);
        second.write_at(0, create_data(3, 10)).await
    };
    assert_eq!(tokio::join!(first.write_at(0, create_data(2, 10)), overwrite), (Ok(()), Ok(())));
    assert_eq!(read_runs(&first).await, [(3, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_failed_write_never_lands_later_and_fails_sync_and_close() {
    let cluster = Cluster::start().await;
    let ((first, link), (second, _)) = (cluster.open_file().await, cluster.open_file().await);
    first.write_at(0, create_data(1, 10)).await.unwrap();
    let start = Instant::now();
    // Every attempt arrives just after the error.
    let (release, arrival) = (start + Duration::from_secs(6), Duration::from_millis(1));
    link.set_interceptor(move |request| {
        if is_mutation(request) { Fault::LoseReply(release - Instant::now() + arrival) } else { Fault::None }
    });
    assert_timed_out(first.write_at(0, create_data(2, 10)).await, start);
    sleep_seconds(3).await;
    assert_eq!(read_runs(&second).await, [(1, 10)]);
    assert_eq!(first.sync_data().await.unwrap_err().get_errno(), libc::EIO);
    assert!(matches!(first.close().await, Err(Error::EarlierWriteFailed(_))));
    assert_eq!(second.close().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn queueing_at_a_live_server_gives_no_error() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 3).await;
    link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::Mutate(_) | StorageRequest::Read(_))
        | Request::Metadata(MetadataRequest::Namespace(NamespaceRequest::Create(_))) => {
            Fault::Delay(Duration::from_secs(8))
        }
        _ => Fault::None,
    });
    file.write_at(0, create_data(1, 10)).await.unwrap();
    assert_eq!(file.read_at(0, 10).await, Ok(create_data(1, 10)));
    client.create_path(ROOT, "/directory", 0o755, NewFile::Directory).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn io_continues_through_a_metadata_outage_and_namespace_calls_time_out() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 3).await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    let mut faults = vec![Fault::Refuse, Fault::LoseReply(Duration::ZERO)];
    link.set_interceptor(move |request| match request {
        Request::Metadata(_) => Fault::Refuse,
        Request::Storage(_) => faults.pop().unwrap_or(Fault::None),
    });
    let start = Instant::now();
    file.write_at(10, create_data(2, 3 * UNIT)).await.unwrap();
    assert_eq!(read_runs(&file).await, [(1, 10), (2, 3 * UNIT)]);
    assert!(start.elapsed() < Duration::from_secs(1));
    let start = Instant::now();
    assert_timed_out(client.stat_path(ROOT, "/file").await, start);
}

#[tokio::test(start_paused = true)]
async fn a_waiting_client_outlasts_a_long_outage() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Forever);
    let file = open_striped(&client, 3).await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    link.set_interceptor(|_| Fault::Refuse);
    let heal = async {
        sleep_seconds(120).await;
        link.clear_interceptor();
    };
    let (write, stat, ()) =
        tokio::join!(file.write_at(5, create_data(2, UNIT)), client.stat_path(ROOT, "/"), heal);
    assert_eq!((write, stat.map(drop)), (Ok(()), Ok(())));
    assert_eq!(read_runs(&file).await, [(1, 5), (2, UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_a_primary_delays_calls_without_an_error() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let (file, (reader, _)) = (open_striped(&client, 3).await, cluster.open_file().await);
    file.write_at(0, create_data(1, 3 * UNIT)).await.unwrap();
    let Ok(StripingReport::File { objects, .. }) = client.get_striping(file.get_id()).await else {
        panic!("no file layout")
    };
    cluster.stop_server(objects[0].replicas[0].location.address);
    let start = Instant::now();
    file.write_at(1, create_data(2, 3 * UNIT)).await.unwrap();
    assert_eq!(read_runs(&reader).await, [(1, 1), (2, 3 * UNIT)]);
    assert!(start.elapsed() < Duration::from_secs(5), "the stall was {:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn data_is_not_reported_as_lost_when_its_servers_return() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    let Ok(StripingReport::File { objects, .. }) = client.get_striping(file.get_id()).await else {
        panic!("no file layout")
    };
    // An activation would carry the first write while it is in the backup's tail.
    file.write_at(10, create_data(2, 10)).await.unwrap();
    // Two failovers leave a write set that lacks the first write, and has no source for it.
    let mut reconnections = Vec::new();
    for replica in &objects[0].replicas {
        reconnections.push(cluster.disconnect_server(replica.location.address));
        file.write_at(10, create_data(2, 10)).await.unwrap();
    }
    assert!(file.read_at(0, 20).await.unwrap_err().is_retryable());
    reconnections.into_iter().for_each(|reconnect| reconnect());
    for _ in 0..500 {
        let status = client.get_administration().get_status().await.unwrap();
        assert_eq!(status.data.damaged_files, []);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(read_runs(&file).await, [(1, 10), (2, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_failed_link_costs_one_timeout_for_all_files() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Timeout);
    let options = OpenOptions {
        striping: Some(Striping::new(UNIT, StripeCount::All)),
        ..OpenOptions::for_creating(0o644)
    };
    let mut files = Vec::new();
    for index in 0..4 {
        let file = client.open_path(ROOT, format!("/{index}"), &options).await.unwrap();
        file.write_at(0, create_data(1, 8 * UNIT)).await.unwrap();
        files.push(file);
    }
    let Ok(StripingReport::File { objects, .. }) = client.get_striping(files[0].get_id()).await else {
        panic!("no file layout")
    };
    *link.silent_address.lock() = Some(objects[0].replicas[0].location.address);
    let start = Instant::now();
    for file in &files {
        file.write_at(0, create_data(2, 8 * UNIT)).await.unwrap();
        assert_eq!(read_runs(file).await, [(2, 8 * UNIT)]);
    }
    assert!(start.elapsed() < Duration::from_secs(3), "the stall was {:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_metadata_change_with_a_lost_reply_takes_effect_once() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Timeout);
    let mut loses_reply = false;
    link.set_interceptor(move |request| {
        let is_change = matches!(
            request,
            Request::Metadata(MetadataRequest::Namespace(
                NamespaceRequest::Create(_) | NamespaceRequest::Unlink(_)
            ))
        );
        loses_reply ^= is_change;
        if is_change && loses_reply { Fault::LoseReply(Duration::ZERO) } else { Fault::None }
    });
    let options = OpenOptions { is_exclusive: true, ..OpenOptions::for_creating(0o644) };
    client.open_path(ROOT, "/file", &options).await.unwrap();
    assert_eq!(client.remove_path(ROOT, "/file").await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_truncate_does_not_fail_while_it_can_still_erase_later_writes() {
    let cluster = Cluster::start().await;
    let (file, link) = cluster.open_file().await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    let mut first_fault = Some(Fault::LoseReply(Duration::from_secs(12)));
    link.set_interceptor(move |request| match request {
        Request::Metadata(MetadataRequest::Namespace(NamespaceRequest::SetAttributes(_))) => {
            first_fault.take().unwrap_or(Fault::Refuse)
        }
        Request::Metadata(_) => Fault::Refuse,
        Request::Storage(_) => Fault::None,
    });
    let calls = async {
        let result = file.set_size(3).await;
        file.write_at(3, create_data(2, 5)).await.unwrap();
        result
    };
    let heal = async {
        sleep_seconds(10).await;
        link.clear_interceptor();
        // The first attempt arrives now.
        sleep_seconds(5).await;
    };
    let (result, ()) = tokio::join!(calls, heal);
    assert_eq!(read_runs(&file).await, [(1, 3), (2, 5)]);
    assert_eq!(result, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_generation_change_does_not_restart_the_timeout() {
    let cluster = Cluster::start().await;
    let ((file, link), (other, _)) = (cluster.open_file().await, cluster.open_file().await);
    file.write_at(0, create_data(1, 8 * UNIT)).await.unwrap();
    refuse_storage_requests(&link);
    let start = Instant::now();
    let truncates = async {
        for count in 1..8 {
            sleep_seconds(2).await;
            other.set_size(8 * UNIT - count).await.unwrap();
        }
        link.clear_interceptor();
    };
    tokio::join!(
        truncates,
        async { assert_timed_out(file.read_at(0, 100).await, start) },
        async { assert_timed_out(file.read_at(0, 8 * UNIT as usize).await, start) },
        async { assert_timed_out(file.get_size().await, start) },
        async { assert_timed_out(file.seek_hole(0).await, start) },
        async { assert_timed_out(file.write_at(0, create_data(2, 10)).await, start) },
        async { assert_timed_out(file.append_data(create_data(2, 10)).await, start) },
    );
}

#[tokio::test(start_paused = true)]
async fn a_call_that_joins_a_shared_query_has_its_own_timeout() {
    let cluster = Cluster::start().await;
    let (file, link) = cluster.open_file().await;
    link.set_interceptor(|_| Fault::Refuse);
    assert_separate_timeouts(&link, async || file.write_at(0, create_data(1, 3 * UNIT)).await).await;
    refuse_storage_requests(&link);
    assert_separate_timeouts(&link, async || file.get_size().await).await;
}
