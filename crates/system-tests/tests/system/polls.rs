//! A client's one periodic call to the metadata leader.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use stripefs_client::*;
use stripefs_protocol::metadata::{MetadataRequest, SessionRequest};
use stripefs_protocol::timing::LEASE_DURATION;
use tokio::time::{Instant, sleep};

use crate::cache::{count_requests, start_clients};
use crate::fixture::*;

/// Has no content.
struct EmptyCache {
    recall_time: Duration,
    last_recall_end: Mutex<Instant>,
}

impl EmptyCache {
    fn new(recall_time: Duration) -> Arc<Self> {
        Arc::new(Self { recall_time, last_recall_end: Mutex::new(Instant::now()) })
    }
}

impl PageCache for EmptyCache {
    fn invalidate(&self, _: PageRecall) -> BoxFuture<'static, ()> {
        *self.last_recall_end.lock() = Instant::now() + self.recall_time;
        Box::pin(sleep(self.recall_time))
    }
}

/// Returns a function that gives the number of calls to the leader since its last call.
fn count_leader_calls(link: &Link) -> impl Fn() -> usize + use<> {
    let count = Arc::new(AtomicUsize::new(0));
    let counter = count.clone();
    link.set_interceptor(move |request| {
        counter.fetch_add(matches!(request, Request::Metadata(_)).into(), Relaxed);
        Fault::None
    });
    move || count.swap(0, Relaxed)
}

async fn open_with_page_lease(client: &Client, path: &str, cache: Arc<EmptyCache>) -> (File, PageLease) {
    let file = client.open_path(ROOT, path, &OpenOptions::for_creating(0o644)).await.unwrap();
    let lease = file.create_page_lease(cache).unwrap();
    lease.acquire(PageLeaseLevel::Size).await.unwrap();
    (file, lease)
}

#[tokio::test(start_paused = true)]
async fn an_active_mount_calls_the_leader_under_one_and_a_half_times_a_second_with_any_number_of_files() {
    for file_count in [1, 100] {
        let cluster = Cluster::start().await;
        let (client, link) = cluster.start_mount();
        client.enable_cache();
        let paths = Vec::from_iter((0..file_count).map(|index| format!("/file-{index}")));
        let _files = join_all(
            paths.iter().map(|path| open_with_page_lease(&client, path, EmptyCache::new(Duration::ZERO))),
        )
        .await;
        let account = client.create_account(1000);
        account.set_job(7);
        let make_calls = async |seconds| {
            for _ in 0..seconds * 10 {
                account.record_metadata_call();
                account.record_metadata_latency(Duration::ZERO);
                client.get_attributes(FileId::ROOT).await.unwrap();
                sleep(Duration::from_millis(100)).await;
            }
        };
        make_calls(10).await;
        let take_call_count = count_leader_calls(&link);
        make_calls(60).await;
        let call_count = take_call_count();
        assert!((60..=80).contains(&call_count), "{call_count} calls in 60 s with {file_count} files");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_invalidation_causes_no_polls_and_its_end_is_acknowledged_at_once() {
    let cluster = Cluster::start().await;
    let ((client, link), (writer, _)) = (cluster.start_mount(), cluster.start_client(WaitPolicy::Timeout));
    client.open_session().await.unwrap();
    sleep_seconds(1).await;
    let cache = EmptyCache::new(Duration::from_millis(600));
    let _file = open_with_page_lease(&client, "/file", cache.clone()).await;
    let file = open_striped(&writer, 3).await;
    sleep_seconds(5).await;
    let (take_call_count, start_time) = (count_leader_calls(&link), Instant::now());
    file.write_at(0, create_data(1, 10)).await.unwrap();
    let (recall_end, call_count) = (*cache.last_recall_end.lock(), take_call_count());
    assert!((start_time..Instant::now()).contains(&recall_end));
    assert!(recall_end.elapsed() < Duration::from_millis(100), "{:?}", recall_end.elapsed());
    assert!(call_count <= 10, "{call_count}");
}

#[tokio::test(start_paused = true)]
async fn the_polls_of_clients_that_one_recall_has_woken_drift_apart() {
    let cluster = Cluster::start().await;
    let clients = Vec::from_iter((0..100).map(|_| cluster.start_client(WaitPolicy::Timeout)));
    for _ in 0..3 {
        for (client, _) in &clients {
            client.enable_cache();
            client.get_attributes(FileId::ROOT).await.unwrap();
        }
        sleep_seconds(1).await;
    }
    open_striped(&cluster.start_client(WaitPolicy::Timeout).0, 1).await;
    sleep_seconds(2).await;
    let counters = Vec::from_iter(clients.iter().map(|(_, link)| count_leader_calls(link)));
    for _ in 0..10 {
        sleep(Duration::from_millis(100)).await;
        let call_count: usize = counters.iter().map(|take_call_count| take_call_count()).sum();
        assert!(call_count <= 35, "{call_count} of 100 clients have polled within 100 ms");
    }
}

/// The client counts its leases from the end of the hold, so the leader must do so too.
#[tokio::test(start_paused = true)]
async fn a_client_that_is_cut_off_at_any_phase_of_its_poll_uses_no_lease_after_a_change() {
    for phase in (0..900).step_by(100) {
        let cluster = Cluster::start().await;
        let (writer, reader, link) = start_clients(&cluster).await;
        let file = reader.resolve_path(ROOT, "/file").await.unwrap();
        sleep(Duration::from_millis(phase)).await;
        reader.get_attributes(file).await.unwrap();
        link.set_interceptor(|_| Fault::Delay(Duration::from_secs(4)));
        sleep(Duration::from_millis(850)).await;
        let start_time = Instant::now();
        writer.rename_path(ROOT, "/file", "/new", RenameMode::Replace).await.unwrap();
        assert!(start_time.elapsed() <= LEASE_DURATION + Duration::from_millis(20));
        assert_eq!(
            reader.resolve_path(ROOT, "/file").await,
            Err(FileError::NotFound.into()),
            "phase {phase}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_keeps_its_leases_under_a_leader_of_the_previous_release_and_polls_its_successor() {
    let cluster = Cluster::start().await;
    let (writer, reader, link) = start_clients(&cluster).await;
    link.set_interceptor(refuse_polls);
    sleep_seconds(40).await;
    let mut counters = Vec::new();
    for name in ["/a", "/b"] {
        for _ in 0..3 {
            assert_eq!(reader.stat_path(ROOT, name).await, Err(FileError::NotFound.into()));
            sleep_seconds(1).await;
        }
        let take_request_count = count_requests(&link);
        assert_eq!(reader.stat_path(ROOT, name).await, Err(FileError::NotFound.into()));
        assert_eq!(take_request_count(), 0);
        let start_time = Instant::now();
        writer.open_path(ROOT, name, &OpenOptions::for_creating(0o644)).await.unwrap();
        assert!(start_time.elapsed() < Duration::from_millis(100));
        reader.stat_path(ROOT, name).await.unwrap();

        let (sender, receiver) = std::sync::mpsc::channel();
        link.set_interceptor(move |request| {
            if let Request::Metadata(MetadataRequest::Session(SessionRequest::PollSession(_))) = request {
                _ = sender.send(());
            }
            Fault::None
        });
        sleep_seconds(3).await;
        counters.push(receiver.try_iter().count());
        cluster.restart_metadata();
    }
    assert!(counters[0] == 0 && counters[1] > 0, "polls in each term: {counters:?}");
}

#[tokio::test(start_paused = true)]
async fn the_first_write_of_a_file_that_many_mounts_have_open_takes_at_most_four_round_trips_to_the_leader() {
    let (cluster, round_trip) = (Cluster::start().await, Duration::from_millis(200));
    let (mounts, mut files) = (Vec::from_iter((0..12).map(|_| cluster.start_mount())), Vec::new());
    for (client, _) in &mounts {
        client.enable_cache();
        client.open_session().await.unwrap();
    }
    sleep_seconds(2).await;
    for (client, _) in &mounts[..8] {
        files.push(open_with_page_lease(client, "/file", EmptyCache::new(Duration::ZERO)).await);
    }
    let writers = join_all(mounts.iter().map(|(client, _)| open_striped(client, 3))).await;
    sleep_seconds(3).await;
    for (_, link) in &mounts {
        link.set_interceptor(move |request| match request {
            Request::Metadata(_) => Fault::Delay(round_trip),
            Request::Storage(_) => Fault::None,
        });
    }
    let start_time = Instant::now();
    let write_record = async |(index, file): (u64, &Arc<File>)| {
        file.write_at(index * UNIT, create_data(1, UNIT)).await.unwrap();
    };
    join_all((0..).zip(&writers).map(write_record)).await;
    assert!(start_time.elapsed() < round_trip * 9 / 2, "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn calls_that_an_overloaded_leader_has_refused_are_repeated_a_few_at_a_time() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_mount();
    client.open_session().await.unwrap();
    cluster.environment.set_blocking_delay(Duration::from_millis(500));
    let take_call_count = count_leader_calls(&link);
    let list_root = async |_| client.read_directory(ROOT, FileId::ROOT, 0, 1, false).await.unwrap();
    let end_overload = async {
        sleep_seconds(10).await;
        cluster.environment.set_blocking_delay(Duration::ZERO);
        Instant::now()
    };
    let (_, end_time) = tokio::join!(join_all((0..2000).map(list_root)), end_overload);
    assert!(end_time.elapsed() < Duration::from_secs(5), "{:?}", end_time.elapsed());
    let call_count = take_call_count();
    assert!(call_count <= 2 * 2000, "{call_count} requests for 2,000 calls");
}
