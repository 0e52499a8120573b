//! Many files' seals, sweeps and failovers take turns.

use std::sync::Arc;

use futures::future::join_all;
use stripefs_protocol::storage::StorageRequest;
use stripefs_protocol::timing::STALL_LIMIT;

use super::*;

const FILE_COUNT: usize = 100;
/// Without admission, their failovers exceed the calls that the slots permit.
const FAILOVER_FILE_COUNT: usize = 300;
const SERVER_COUNT: u8 = 6;
/// The servers take this long for each measured call, so all that start within it are concurrent.
const CALL_DELAY: Duration = Duration::from_millis(200);

/// The start times of the calls of one kind.
#[derive(Clone, Default)]
struct CallLog(Arc<Mutex<Vec<Instant>>>);

impl CallLog {
    fn delay_calls(&self, link: &Link, is_selected: fn(&StorageRequest) -> bool) {
        let times = self.0.clone();
        link.set_interceptor(move |request| match request {
            Request::Storage(request) if is_selected(request) => {
                times.lock().push(Instant::now());
                Fault::Delay(CALL_DELAY)
            }
            _ => Fault::None,
        });
    }

    fn count_calls(&self) -> usize {
        self.0.lock().len()
    }

    fn compute_max_concurrency(&self) -> usize {
        let times = self.0.lock();
        let count_concurrent =
            |index: usize| times[index..].partition_point(|time| *time < times[index] + CALL_DELAY);
        (0..times.len()).map(count_concurrent).max().unwrap_or(0)
    }
}

fn is_configure(request: &StorageRequest) -> bool {
    matches!(request, StorageRequest::Configure(_))
}

/// Each file has three objects and `SERVER_COUNT` shards.
async fn create_open_files(file_count: usize, slot_count: u16) -> (Setup, Vec<File>) {
    let setup =
        Setup::start_with(SERVER_COUNT, |options| options.controller.target_slot_count = slot_count).await;
    let mut files = Vec::new();
    for index in 0..file_count {
        let striping =
            Striping { coding: Coding::Fixed(GEOMETRY), ..Striping::new(UNIT, StripeCount::AtMost(3)) };
        let options = OpenOptions { striping: Some(striping), ..OpenOptions::for_creating(0o644) };
        let file = setup.client.open_path(ROOT, &format!("/{index}"), &options).await.unwrap();
        file.write_at(0, create_data(1, 3 * UNIT)).await.unwrap();
        files.push(file);
    }
    sleep_seconds(2).await;
    (setup, files)
}

#[tokio::test(start_paused = true)]
async fn files_that_are_closed_together_are_sealed_and_swept_a_few_at_a_time() {
    let (setup, files) = create_open_files(FILE_COUNT, 1).await;
    let (configurations, listings) = (CallLog::default(), CallLog::default());
    configurations.delay_calls(setup.cluster.metadata_link.as_ref().unwrap(), is_configure);
    for link in &setup.cluster.server_links {
        listings.delay_calls(link, |request| matches!(request, StorageRequest::ListReferences(_)));
    }
    join_all(files.into_iter().map(async |file| file.close().await.unwrap())).await;
    let listings_per_file = 3 * usize::from(SERVER_COUNT);
    wait_until("all files are swept", async || listings.count_calls() >= FILE_COUNT * listings_per_file)
        .await;
    // A slot has 16 calls, and work that has waited long may double that.
    let counts = [configurations.compute_max_concurrency(), listings.compute_max_concurrency()];
    assert!(counts[0] <= FILE_COUNT * 3 / 2 && counts[1] <= FILE_COUNT * listings_per_file / 8, "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn idle_files_fail_over_a_few_at_a_time_and_then_need_few_calls() {
    // The second count limits nothing.
    for (slot_count, expects_limit) in [(1, true), (100, false)] {
        let (setup, _files) = create_open_files(FAILOVER_FILE_COUNT, slot_count).await;
        let configurations = CallLog::default();
        configurations.delay_calls(setup.cluster.metadata_link.as_ref().unwrap(), is_configure);
        drop(setup.disconnect_server(0));
        sleep_seconds(60).await;
        let call_count = configurations.compute_max_concurrency();
        // A slot has 16 calls, and work that has waited long may double that.
        assert_eq!(
            call_count <= 32 * usize::from(SERVER_COUNT),
            expects_limit,
            "{call_count} concurrent calls"
        );

        let start_count = configurations.count_calls();
        sleep_seconds(30).await;
        let call_count = configurations.count_calls() - start_count;
        assert!(call_count <= 2 * FAILOVER_FILE_COUNT, "idle files needed {call_count} calls in 30 s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_does_not_wait_for_the_failovers_of_idle_files() {
    let (setup, files) = create_open_files(FAILOVER_FILE_COUNT, 1).await;
    // Some of them have a replica on the failed server, and a failover that waits for a slot.
    let written_files = Vec::from_iter(files.iter().step_by(20));
    let written_ids = Vec::from_iter(written_files.iter().map(|file| file.get_id()));
    // The idle files keep their slots for longer than a write may take.
    setup.cluster.metadata_link.as_ref().unwrap().set_interceptor(move |request| match request {
        Request::Storage(StorageRequest::Configure(call))
            if !written_ids.contains(&call.configuration.identity.file) =>
        {
            Fault::Delay(4 * STALL_LIMIT)
        }
        _ => Fault::None,
    });
    drop(setup.disconnect_server(0));
    sleep_seconds(3).await;
    let start_time = Instant::now();
    join_all(
        written_files.iter().map(async |file| file.write_at(0, create_data(2, 3 * UNIT)).await.unwrap()),
    )
    .await;
    assert!(start_time.elapsed() < STALL_LIMIT, "the writes took {:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn the_shards_of_a_wide_file_are_swept_a_few_at_a_time() {
    let (setup, shard_count) = (Setup::start(48).await, 48);
    let striping =
        Striping { coding: Coding::Fixed(GEOMETRY), ..Striping::new(UNIT, StripeCount::AtMost(48)) };
    let options = OpenOptions { striping: Some(striping), ..OpenOptions::for_creating(0o644) };
    let file = setup.client.open_path(ROOT, "/file", &options).await.unwrap();
    file.write_at(0, create_data(1, 48 * UNIT)).await.unwrap();
    sleep_seconds(2).await;
    assert_eq!(setup.list_shard_servers().len(), shard_count);
    let listings = CallLog::default();
    for link in &setup.cluster.server_links {
        listings.delay_calls(link, |request| matches!(request, StorageRequest::ListReferences(_)));
    }
    file.close().await.unwrap();
    drop(file);
    // A server may list its own object without a call.
    wait_until("all shards are swept", async || listings.count_calls() >= shard_count * 47).await;
    let call_count = listings.compute_max_concurrency();
    // Each of 16 shards lists 16 objects at once.
    assert!(call_count <= 16 * 16, "{call_count} concurrent listings");
}
