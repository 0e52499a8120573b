//! Overload costs only the time that the bytes in flight need: nothing is sent twice, and nothing fails over.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stripefs_client::*;
use stripefs_layout::{KIB, MIB, ServerId};
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::metadata::{GetMigrations, MigrationPhase};
use stripefs_protocol::storage::{Mutate, Operation, StorageRequest};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

const LOAD_DURATION: Duration = Duration::from_secs(15);

/// A client whose requests with file data share one FIFO uplink.
struct Job {
    client: Client,
    file: File,
    sent_bytes: Arc<Mutex<u64>>,
}

#[derive(Debug)]
struct Outcome {
    /// In MiB/s.
    rate: f64,
    slowest_call: Duration,
    sent_bytes_per_byte: f64,
}

async fn create_file(client: &Client, path: &str, servers: &[u32]) -> File {
    let mut striping = Striping::new(MIB, StripeCount::AtMost(servers.len() as u32));
    striping.placement.servers = servers.iter().copied().map(ServerId).collect();
    let options = OpenOptions { striping: Some(striping), ..OpenOptions::for_creating(0o644) };
    let file = client.open_path(ROOT, path, &options).await.unwrap();
    file.write_at(0, create_data(1, 4 * MIB)).await.unwrap();
    file
}

impl Job {
    /// `uplink_rate` is in MiB/s.
    async fn start(cluster: &Cluster, uplink_rate: u64) -> Self {
        let (client, link) = cluster.start_client(WaitPolicy::Timeout);
        let file = create_file(&client, "/checkpoint", &[0, 1, 2, 3]).await;
        let (sent_bytes, mut idle_time) = (Arc::new(Mutex::new(0)), Instant::now());
        let (counter, file_id) = (sent_bytes.clone(), file.get_id());
        link.set_interceptor(move |request| match request {
            Request::Storage(StorageRequest::Mutate(Mutate {
                access,
                operation: Operation::Write { data, .. },
                ..
            })) => {
                if access.capability.file == file_id {
                    *counter.lock() += data.data.len() as u64;
                }
                let transfer_time =
                    Duration::from_secs_f64(data.data.len() as f64 / (uplink_rate * MIB) as f64);
                idle_time = idle_time.max(Instant::now()) + transfer_time;
                Fault::Delay(idle_time - Instant::now())
            }
            _ => Fault::None,
        });
        Self { client, file, sent_bytes }
    }

    async fn run_writers(&self, writer_count: u64) -> Outcome {
        let (start_time, data) = (Instant::now(), create_data(2, MIB));
        let writers = (0..writer_count).map(|index| repeat_write(&self.file, index % 4 * MIB, data.clone()));
        let durations = join_all(writers).await.concat();
        assert_eq!(read_runs(&self.file).await, [(2, 4 * MIB)]);
        Outcome {
            rate: durations.len() as f64 / start_time.elapsed().as_secs_f64(),
            sent_bytes_per_byte: *self.sent_bytes.lock() as f64 / (durations.len() as u64 * MIB) as f64,
            slowest_call: durations.into_iter().max().unwrap(),
        }
    }

    async fn list_replicas(&self) -> Vec<stripefs_layout::ReplicaId> {
        let Ok(StripingReport::File { objects, .. }) = self.client.get_striping(self.file.get_id()).await
        else {
            panic!("the file has no layout")
        };
        objects.iter().flat_map(|object| &object.replicas).map(|replica| replica.location.replica).collect()
    }
}

/// Returns the duration of each call.
async fn repeat_write(file: &File, offset: u64, data: Bytes) -> Vec<Duration> {
    let (end_time, mut durations) = (Instant::now() + LOAD_DURATION, Vec::new());
    while Instant::now() < end_time {
        let start_time = Instant::now();
        file.write_at(offset, data.clone()).await.unwrap();
        durations.push(start_time.elapsed());
    }
    durations
}

fn set_change_duration(cluster: &Cluster, milliseconds: u64) {
    cluster
        .change_durations
        .iter()
        .for_each(|duration| *duration.lock() = Duration::from_millis(milliseconds));
}

#[tokio::test(start_paused = true)]
async fn saturating_writers_send_each_byte_once_and_delay_a_light_job_little() {
    let cluster = Cluster::start().await;
    let job = Job::start(&cluster, 10_000).await;
    let (light_file, replicas) =
        (create_file(&job.client, "/light", &[0, 1]).await, job.list_replicas().await);
    // Two copies on four disks give 100 MiB/s, so a write waits longer than an attempt lives.
    set_change_duration(&cluster, 20);
    let (outcome, mut light_durations) =
        tokio::join!(job.run_writers(512), repeat_write(&light_file, 0, create_data(3, 4 * KIB)));
    light_durations.sort();
    let light_duration = light_durations[light_durations.len() * 9 / 10];
    assert!(outcome.rate > 80.0 && outcome.sent_bytes_per_byte <= 1.05, "{outcome:?}");
    assert!(outcome.slowest_call.as_secs_f64() < 1.5 * 512.0 / outcome.rate, "{outcome:?}");
    assert!(light_duration < Duration::from_millis(150), "{light_duration:?}");
    assert_eq!(job.list_replicas().await, replicas);
}

#[tokio::test(start_paused = true)]
async fn a_slow_client_gets_its_link_and_causes_no_failover() {
    const UPLINK_RATE: u64 = 18;
    let cluster = Cluster::start().await;
    let job = Job::start(&cluster, UPLINK_RATE).await;
    let replicas = job.list_replicas().await;
    let outcome = job.run_writers(128).await;
    assert!(outcome.rate > 0.9 * UPLINK_RATE as f64 && outcome.sent_bytes_per_byte <= 1.05, "{outcome:?}");
    assert!(outcome.slowest_call.as_secs() < 2 * 128 / UPLINK_RATE, "{outcome:?}");
    assert_eq!(job.list_replicas().await, replicas);
}

#[tokio::test(start_paused = true)]
async fn a_new_generation_voids_only_the_writes_that_have_credit() {
    let cluster = Cluster::start().await;
    let job = Job::start(&cluster, 18).await;
    let change_generation = async {
        sleep_seconds(8).await;
        job.file.set_size(4 * MIB).await.unwrap();
    };
    let (outcome, ()) = tokio::join!(job.run_writers(256), change_generation);
    assert!(outcome.sent_bytes_per_byte > 1.0 && outcome.sent_bytes_per_byte <= 1.05, "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_server_leaves_its_client_credit_for_the_others() {
    let cluster = Cluster::start_with(MetadataOptions::default(), |host, options| {
        options.bandwidth_limit = NonZeroU64::new(if host == 4 { 10 } else { 100 } * MIB);
    });
    let cluster = cluster.await;
    let job = Job::start(&cluster, 10_000).await;
    let other_file = create_file(&job.client, "/other", &[0, 1]).await;
    let (outcome, durations) =
        tokio::join!(job.run_writers(128), repeat_write(&other_file, 0, create_data(3, MIB)));
    let slowest_call = durations.into_iter().max().unwrap();
    assert!(outcome.sent_bytes_per_byte <= 1.05, "{outcome:?}");
    assert!(slowest_call < Duration::from_millis(500), "{slowest_call:?}");
}

#[tokio::test(start_paused = true)]
async fn a_migration_of_the_lowest_priority_ends_on_saturated_disks() {
    let cluster = Cluster::start().await;
    let job = Job::start(&cluster, 10_000).await;
    let (file, administration) =
        (create_file(&job.client, "/idle", &[0, 1]).await, job.client.get_administration());
    set_change_duration(&cluster, 20);
    let migrate = async {
        sleep_seconds(2).await;
        let placement = Placement { servers: vec![ServerId(2), ServerId(3)], ..Placement::default() };
        let id = administration.start_migration(file.get_id(), placement, None).await.unwrap();
        sleep(LOAD_DURATION / 3).await;
        administration.call(GetMigrations { ids: vec![id], waits: false }).await.unwrap().remove(0)
    };
    let (_, report) = tokio::join!(job.run_writers(512), migrate);
    assert_eq!(report.phase, MigrationPhase::Finished, "{report:?}");
    assert_eq!(read_runs(&file).await, [(1, 4 * MIB)]);
}

#[tokio::test(start_paused = true)]
async fn writes_that_wait_for_the_credit_of_a_silent_server_time_out_together() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    let Ok(StripingReport::File { objects, .. }) = client.get_striping(file.get_id()).await else {
        panic!("the file has no layout")
    };
    *link.silent_address.lock() = Some(objects[0].replicas[0].location.address);
    link.set_interceptor(
        |request| if let Request::Metadata(_) = request { Fault::Refuse } else { Fault::None },
    );
    let (start_time, data) = (Instant::now(), create_data(2, UNIT));
    let results = join_all((0..1000).map(|_| file.write_at(0, data.clone()))).await;
    assert!(results.into_iter().all(|result| result.is_err_and(|error| error.is_retryable())));
    assert!(start_time.elapsed() < Duration::from_secs(8), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_not_polled_blocks_no_other_call() {
    use futures::FutureExt;

    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    // This call searches for the leader.
    let mut first_call = client.stat_path(ROOT, "/").boxed();
    assert!(first_call.as_mut().now_or_never().is_none());
    let file = open_striped(&client, 3).await;
    file.write_at(0, create_data(1, 3 * UNIT)).await.unwrap();
    // These lead a shared query of the size, and take all send credit.
    let mut calls = vec![file.get_size().map(|result| result.map(drop)).boxed()];
    let data = create_data(2, 16 * UNIT);
    calls.extend((0..128).map(|_| file.write_at(0, data.clone()).boxed()));
    assert!(calls.iter_mut().all(|call| call.now_or_never().is_none()));
    let other_calls = async {
        file.write_at(16 * UNIT, data.clone()).await.unwrap();
        assert_eq!(file.get_size().await, Ok(32 * UNIT));
    };
    let result = tokio::time::timeout(std::time::Duration::from_secs(60), other_calls).await;
    assert!(result.is_ok(), "a call waits for one that is not polled");
    for call in calls {
        call.await.unwrap();
    }
    first_call.await.unwrap();
}
