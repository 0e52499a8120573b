//! Each truncate starts a generation, and so makes the calls in flight start again.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stripefs_client::*;
use stripefs_layout::MAX_FILE_SIZE;
use stripefs_protocol::Frame;
use stripefs_protocol::metadata::{HoldGeneration, MetadataRequest, SessionRequest};
use stripefs_protocol::storage::StorageRequest;
use stripefs_rpc::{Peer, Responder, Service};
use tokio::time::Instant;

use crate::fixture::*;

const DELAY: Duration = Duration::from_millis(200);

struct DelayedService(Arc<dyn Service>);

impl Service for DelayedService {
    fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder) {
        let (service, peer) = (self.0.clone(), peer.clone());
        tokio::spawn(async move {
            tokio::time::sleep(DELAY).await;
            service.handle_call(&peer, request, responder);
        });
    }

    fn handle_message(self: Arc<Self>, peer: &Peer, message: Frame) {
        let (service, peer) = (self.0.clone(), peer.clone());
        tokio::spawn(async move {
            tokio::time::sleep(DELAY).await;
            service.handle_message(&peer, message);
        });
    }
}

/// Repeats `call` for 40 s, and returns its longest duration.
async fn measure_slowest_call(call: impl AsyncFn()) -> Duration {
    let (end, mut slowest) = (Instant::now() + Duration::from_secs(40), Duration::ZERO);
    while Instant::now() < end {
        let start = Instant::now();
        call().await;
        slowest = slowest.max(start.elapsed());
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    slowest
}

#[tokio::test(start_paused = true)]
async fn truncates_starve_no_call_that_needs_a_slow_server() {
    for (slow_count, truncater_count) in [(1, 1), (1, 3), (2, 1), (2, 3), (4, 1), (4, 3)] {
        let cluster = Cluster::start().await;
        let (client, _) = cluster.start_client(WaitPolicy::Forever);
        let file = open_striped(&client, 4).await;
        file.write_at(0, create_data(1, 4 * UNIT - 9)).await.unwrap();
        let index = Cell::new(0);
        cluster.replace_services(|service| {
            let is_slow = index.replace(index.get() + 1) < slow_count;
            Some(if is_slow { Arc::new(DelayedService(service)) } else { service })
        });
        let run_truncater = async |index: u32| {
            let file = cluster.open_file().await.0;
            tokio::time::sleep(index * DELAY / 3).await;
            measure_slowest_call(async || file.set_size(4 * UNIT - 9).await.unwrap()).await
        };
        let read_range = async |offset, length, expected_length| {
            assert_eq!(file.read_at(offset, length).await.unwrap(), create_data(1, expected_length));
        };
        let (truncates, read, last_read, write) = tokio::join!(
            join_all((0..truncater_count).map(run_truncater)),
            measure_slowest_call(|| read_range(0, 3 * UNIT as usize, 3 * UNIT)),
            measure_slowest_call(|| read_range(4 * UNIT - 10, 100, 1)),
            measure_slowest_call(async || file.write_at(0, create_data(1, 4 * UNIT - 9)).await.unwrap()),
        );
        let durations = [&[read, last_read, write][..], &truncates].concat();
        assert!(
            durations.iter().all(|duration| duration.as_secs() < if slow_count < 4 { 3 } else { 4 }),
            "{slow_count} slow servers, {truncater_count} truncaters: {durations:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn truncates_and_migrations_starve_no_client_on_a_delayed_link() {
    for is_migration in [false, true] {
        let cluster = Cluster::start().await;
        let [(client, _), (slow_client, link)] = [(); 2].map(|()| cluster.start_client(WaitPolicy::Forever));
        let (file, slow_file) = (open_striped(&client, 1).await, open_striped(&slow_client, 1).await);
        slow_file.write_at(0, create_data(1, 10)).await.unwrap();
        link.set_interceptor(|_| Fault::Delay(2 * DELAY));
        let start_generation = async || {
            let generation = file.get_generation();
            if is_migration {
                client
                    .get_administration()
                    .start_migration(file.get_id(), Placement::default(), None)
                    .await
                    .unwrap();
            } else {
                file.set_size(10).await.unwrap();
            }
            while file.get_generation() == generation {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        let durations = tokio::join!(
            measure_slowest_call(start_generation),
            measure_slowest_call(async || assert_eq!(
                slow_file.read_at(0, 1).await.unwrap(),
                create_data(1, 1)
            )),
            measure_slowest_call(async || slow_file.write_at(0, create_data(1, 1)).await.unwrap()),
        );
        assert!(durations.0.max(durations.1).max(durations.2) < Duration::from_secs(5), "{durations:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_append_across_many_stripe_units_keeps_its_progress_in_a_new_generation() {
    let cluster = Cluster::start().await;
    let ((file, _), (other, _)) = (cluster.open_file().await, cluster.open_file().await);
    let touch_file = async || {
        let changes = AttributeChanges { modification_time: Some(TimeChange::Now), ..Default::default() };
        other.set_attributes(ROOT, changes).await.unwrap();
        tokio::time::sleep(DELAY / 2).await;
    };
    tokio::select! {
        _ = measure_slowest_call(touch_file) => panic!("the append has not ended"),
        result = file.append_data(create_data(1, 256 * UNIT)) => assert_eq!(result, Ok(0)),
    }
    assert_eq!(read_runs(&other).await, [(1, 256 * UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn a_seek_keeps_its_progress_in_a_new_generation() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Forever);
    let mut striping = Striping::new(UNIT, StripeCount::AtMost(1));
    for end in (1..4).rev() {
        striping.components.insert(0, striping.components[0].clone());
        striping.components[0].end = end * UNIT;
    }
    let options = OpenOptions { striping: Some(striping), ..OpenOptions::for_creating(0o644) };
    let file = client.open_path(ROOT, "/file", &options).await.unwrap();
    file.write_at(0, create_data(1, 4 * UNIT - 9)).await.unwrap();
    file.set_size(5 * UNIT).await.unwrap();
    let other = cluster.open_file().await.0;
    link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::MapObject(_)) => Fault::DelayReply(DELAY),
        Request::Metadata(MetadataRequest::Session(SessionRequest::HoldGeneration(_))) => {
            Fault::Delay(1000 * DELAY)
        }
        _ => Fault::None,
    });
    let truncate_file = async || {
        other.set_size(5 * UNIT).await.unwrap();
        tokio::time::sleep(2 * DELAY).await;
    };
    tokio::select! {
        _ = measure_slowest_call(truncate_file) => panic!("the seek has not ended"),
        result = file.seek_hole(1) => assert_eq!(result, Ok(Some(4 * UNIT - 9))),
    }
}

#[tokio::test(start_paused = true)]
async fn a_restripe_waits_for_the_hold_of_a_slow_client() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let (file, administration) = (open_striped(&client, 1).await, client.get_administration());
    file.write_at(0, create_data(1, 10)).await.unwrap();
    let (generation, start_time, duration) = (file.get_generation(), Instant::now(), Duration::from_secs(2));
    administration.call(HoldGeneration { file: file.get_id(), duration }).await.unwrap();
    let change = ComponentChange { end: MAX_FILE_SIZE, stripe_size: Some(2 * UNIT), stripe_count: None };
    administration.start_restripe(file.get_id(), vec![change], Placement::default(), None).await.unwrap();
    while file.get_generation() == generation {
        tokio::time::sleep(DELAY).await;
    }
    assert!(start_time.elapsed() >= duration, "{:?}", start_time.elapsed());
}
