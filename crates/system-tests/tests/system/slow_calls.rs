//! Slow calls reach the leader with the cause of their delay.

use std::time::Duration;

use stripefs_client::*;
use stripefs_protocol::metadata::{DelayCause, GetSlowCalls, MetadataRequest, SlowCall};
use stripefs_protocol::storage::StorageRequest;
use tokio::time::{Instant, timeout};

use crate::fixture::*;

const DELAY: Duration = Duration::from_millis(1500);

async fn fetch_slow_calls(cluster: &Cluster) -> Vec<SlowCall> {
    let administration = cluster.start_client(WaitPolicy::Timeout).0.get_administration();
    let calls = administration.call(GetSlowCalls { limit: 10 }).await.unwrap();
    calls.into_iter().map(|(_, call)| call).collect()
}

/// Returns the only slow call, once its end has been reported.
async fn fetch_only_call(cluster: &Cluster) -> SlowCall {
    sleep_seconds(3).await;
    let [call] = fetch_slow_calls(cluster).await.try_into().unwrap();
    assert!(!call.is_waiting, "{call:?}");
    call
}

#[tokio::test(start_paused = true)]
async fn a_slow_write_names_its_server_and_is_forgotten_after_a_minute() {
    let cluster = Cluster::start().await;
    let (file, link) = cluster.open_file().await;
    file.write_at(0, create_data(1, 3 * UNIT)).await.unwrap();
    sleep_seconds(3).await;
    assert_eq!(fetch_slow_calls(&cluster).await, []);

    let mut write_count = 0;
    link.set_interceptor(move |request| match request {
        Request::Storage(StorageRequest::Mutate(_)) => {
            write_count += 1;
            if write_count == 2 { Fault::DelayReply(DELAY) } else { Fault::None }
        }
        _ => Fault::None,
    });
    file.write_at(0, create_data(2, 3 * UNIT)).await.unwrap();
    let call = fetch_only_call(&cluster).await;
    assert_eq!((&*call.name, call.file), ("write_at", Some(file.get_id())));
    let [part] = &call.parts[..] else { panic!("expected one part in {call:?}") };
    assert!(part.cause == DelayCause::Server && part.server.is_some(), "{call:?}");
    assert!(part.duration > DELAY * 9 / 10 && part.duration <= call.duration, "{call:?}");
    sleep_seconds(60).await;
    assert_eq!(fetch_slow_calls(&cluster).await, []);
}

#[tokio::test(start_paused = true)]
async fn a_call_is_reported_while_it_waits_for_the_leader() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Timeout);
    client.open_session().await.unwrap();
    link.set_interceptor(|request| match request {
        Request::Metadata(MetadataRequest::Namespace(_)) => Fault::DelayReply(Duration::from_secs(10)),
        _ => Fault::None,
    });
    let mut call = Box::pin(client.get_attributes(FileId::ROOT));
    assert!(timeout(Duration::from_secs(5), &mut call).await.is_err());
    let [waiting] = fetch_slow_calls(&cluster).await.try_into().unwrap();
    assert_eq!((waiting.is_waiting, waiting.parts[0].cause), (true, DelayCause::Metadata));
    call.await.unwrap();
    assert_eq!(fetch_only_call(&cluster).await.duration.as_secs(), 10);
}

#[tokio::test(start_paused = true)]
async fn the_pauses_between_refused_attempts_count_as_retries() {
    let cluster = Cluster::start().await;
    let (file, link) = cluster.open_file().await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    let end_time = Instant::now() + DELAY;
    link.set_interceptor(move |request| match request {
        Request::Storage(_) if Instant::now() < end_time => Fault::Refuse,
        _ => Fault::None,
    });
    file.read_at(0, 10).await.unwrap();
    assert_eq!(fetch_only_call(&cluster).await.parts[0].cause, DelayCause::Retry);
}
