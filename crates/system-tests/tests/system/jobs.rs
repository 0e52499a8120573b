//! The shares, limits and statistics of jobs.

use std::future::pending;
use std::num::NonZeroU64;
use std::time::Duration;

use futures::future::join_all;
use stripefs_client::*;
use stripefs_layout::{KIB, MIB};
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::metadata::{JobSubject, SetJobLimits};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

const RECORD_SIZE: u64 = 64 * KIB;
const WARM_UP_DURATION: Duration = Duration::from_secs(3);
const LOAD_DURATION: Duration = Duration::from_secs(10);

struct Rank {
    client: Client,
    link: std::sync::Arc<Link>,
    file: File,
}

impl Rank {
    /// Starts a client of its own, with a file of one record on the first server.
    async fn start(cluster: &Cluster, uid: u32, job: u32, index: usize) -> Self {
        let options = SessionOptions { uid: Some(uid), job: Some(job), ..SessionOptions::default() };
        let (client, link) = cluster.connect_client(options);
        let mut striping = Striping::new(MIB, StripeCount::AtMost(1));
        striping.placement.servers = [0, 1].map(stripefs_layout::ServerId).into_iter().collect();
        let options = OpenOptions { striping: Some(striping), ..OpenOptions::for_creating(0o666) };
        let user = User { uid, ..ROOT.clone() };
        let file = client.open_path(&user, format!("/jobs/{job}-{index}"), &options).await.unwrap();
        file.write_at(0, create_data(1, RECORD_SIZE)).await.unwrap();
        Self { client, link, file }
    }

    /// Returns the records that one thread transfers per second, which pauses for `pause_milliseconds` after each.
    async fn measure_rate(&self, is_write: bool, pause_milliseconds: u64) -> f64 {
        let (start_time, mut count) = (Instant::now() + WARM_UP_DURATION, 0);
        while Instant::now() < start_time + LOAD_DURATION {
            if is_write {
                self.file.write_at(0, create_data(2, RECORD_SIZE)).await.unwrap();
            } else {
                self.file.read_at(0, RECORD_SIZE as usize).await.unwrap();
            }
            count += u32::from(Instant::now() > start_time);
            sleep(Duration::from_millis(pause_milliseconds)).await;
        }
        f64::from(count) / LOAD_DURATION.as_secs_f64()
    }
}

async fn start_cluster(bandwidth_limit: u64) -> Cluster {
    let cluster = Cluster::start_with(MetadataOptions::default(), |_, options| {
        options.bandwidth_limit = NonZeroU64::new(bandwidth_limit);
    })
    .await;
    cluster
        .start_client(WaitPolicy::Timeout)
        .0
        .create_path(ROOT, "/jobs", 0o777, NewFile::Directory)
        .await
        .unwrap();
    cluster
}

async fn set_limits(rank: &Rank, subject: JobSubject, weight: u16, rates: [u64; 2]) {
    let build_call = |id| SetJobLimits { id, subject, weight: Some(weight), rates: rates.map(Some) };
    rank.client.get_administration().call_with_id(build_call).await.unwrap();
}

#[track_caller]
fn assert_near(actual: f64, expected: f64) {
    assert!((actual / expected - 1.0).abs() < 0.1, "actual = {actual}, expected = {expected}");
}

#[tokio::test(start_paused = true)]
async fn a_limit_covers_all_clients_of_a_job_and_outlasts_an_outage() {
    let cluster = start_cluster(0).await;
    let ranks = join_all((0..4).map(|index| Rank::start(&cluster, 5, 7, index))).await;
    let other_rank = Rank::start(&cluster, 5, 8, 0).await;
    set_limits(&other_rank, JobSubject::Job(7), 0, [100 * RECORD_SIZE, 0]).await;
    // Two of the ranks need less than an equal part.
    let measure_rate = async || {
        let rates =
            ranks.iter().zip([2, 2, 100, 200]).map(|(rank, pause)| rank.measure_rate(pause == 2, pause));
        join_all(rates).await.into_iter().sum()
    };
    let (rate, other_rate) = tokio::join!(measure_rate(), other_rank.measure_rate(true, 5));
    assert_near(rate, 100.0);
    assert!(other_rate > 110.0, "other_rate = {other_rate}");

    let block_metadata = |request: &Request| match request {
        Request::Metadata(_) => Fault::Delay(Duration::from_secs(14)),
        _ => Fault::None,
    };
    ranks.iter().for_each(|rank| rank.link.set_interceptor(block_metadata));
    assert_near(measure_rate().await, 100.0);
    ranks.iter().for_each(|rank| rank.link.clear_interceptor());
    cluster.restart_metadata();
    sleep_seconds(5).await;
    assert_near(measure_rate().await, 100.0);

    set_limits(&other_rank, JobSubject::Job(7), 0, [0; 2]).await;
    assert!(measure_rate().await > 300.0);
}

#[tokio::test(start_paused = true)]
async fn a_user_gives_the_calls_that_a_limited_job_leaves_to_another() {
    let cluster = start_cluster(0).await;
    let ranks = join_all([7, 8].map(|job| Rank::start(&cluster, 5, job, 0))).await;
    set_limits(&ranks[0], JobSubject::User(5), 0, [0, 100]).await;
    set_limits(&ranks[0], JobSubject::Job(7), 0, [0, 20]).await;
    let rates = join_all(ranks.iter().map(|rank| rank.measure_rate(true, 1))).await;
    assert_near(rates[0], 20.0);
    assert_near(rates[1], 80.0);
}

/// Returns the client of a mount that knows the limit of 1 MiB/s of the user 5, and that user's account without a job.
async fn start_limited_mount(cluster: &Cluster) -> (Client, Account) {
    set_limits(&Rank::start(cluster, 6, 6, 0).await, JobSubject::User(5), 0, [MIB, 0]).await;
    let (client, _) = cluster.start_mount();
    client.open_session().await.unwrap();
    let account = client.create_account(5);
    account.record_metadata_latency(Duration::ZERO);
    sleep_seconds(1).await;
    (client, account)
}

#[tokio::test(start_paused = true)]
async fn a_call_without_bytes_passes_the_transfers_that_wait_for_a_rate() {
    let cluster = start_cluster(0).await;
    let (client, account) = start_limited_mount(&cluster).await;
    let measure_wait = async |size| {
        let start_time = Instant::now();
        client.wait_for_limits(&account, size, pending()).await;
        start_time.elapsed().as_secs_f64().round()
    };
    client.wait_for_limits(&account, 100 * MIB, pending()).await.refund_bytes(90 * MIB);
    assert_eq!(tokio::join!(measure_wait(1), measure_wait(0)), (10.0, 0.0));
    // An exempted call leaves its debt.
    client.wait_for_limits(&account, 2 * MIB, pending()).await;
    client.wait_for_limits(&account, 3 * MIB, async {}).await;
    assert_eq!(measure_wait(1).await, 5.0);
}

#[tokio::test(start_paused = true)]
async fn consecutive_jobs_share_the_limit_of_their_user() {
    let cluster = start_cluster(0).await;
    let (client, _) = start_limited_mount(&cluster).await;
    // After the longer delay, a job has its own allotment.
    for (first_job, delay_milliseconds) in [(100, 0), (200, 300)] {
        let start_time = Instant::now();
        for job in first_job..first_job + 50 {
            let account = client.create_account(5);
            account.set_job(job);
            sleep(Duration::from_millis(delay_milliseconds)).await;
            for size in [1, 8 * MIB] {
                client.wait_for_limits(&account, size, pending()).await;
            }
        }
        let rate = 400.0 / start_time.elapsed().as_secs_f64();
        assert!((0.7..1.3).contains(&rate), "delay_milliseconds = {delay_milliseconds}: rate = {rate}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_back_does_not_wait_for_a_limit() {
    let cluster = start_cluster(0).await;
    let rank = Rank::start(&cluster, 5, 7, 0).await;
    set_limits(&rank, JobSubject::Job(7), 0, [1, 0]).await;
    let write_back = async {
        sleep_seconds(5).await;
        let (start_time, changed) = (Instant::now(), Vec::from_iter(Some(0..4096)));
        rank.file.write_back(0, create_data(3, 4096), changed, None, Duration::ZERO).await.unwrap();
        assert!(start_time.elapsed() < Duration::from_millis(100), "{:?}", start_time.elapsed());
        // The waiting write must not need the hours that it owes at the old rate.
        set_limits(&rank, JobSubject::Job(7), 0, [20 * RECORD_SIZE, 0]).await;
    };
    let rate = tokio::join!(rank.measure_rate(true, 1), write_back).0;
    assert!((10.0..20.0).contains(&rate), "rate = {rate}");
}

#[tokio::test(start_paused = true)]
async fn jobs_share_saturated_links_by_weight_whatever_their_client_counts() {
    let cluster = start_cluster(100 * RECORD_SIZE).await;
    let large_job = join_all((0..12).map(|index| Rank::start(&cluster, 5, 7, index))).await;
    let small_job = join_all((0..2).map(|index| Rank::start(&cluster, 6, 8, index))).await;
    let measure_job = async |ranks: &[Rank]| -> f64 {
        let threads = ranks.iter().flat_map(|rank| [(); 8].map(|()| rank.measure_rate(false, 0)));
        join_all(threads).await.into_iter().sum()
    };
    let mut primaries = Vec::new();
    for rank in &small_job {
        let Ok(StripingReport::File { objects, .. }) = rank.client.get_striping(rank.file.get_id()).await
        else {
            panic!("the file has no layout")
        };
        primaries.push(objects[0].replicas[0].location.target);
    }
    primaries.dedup();
    for (weight, share) in [(0, 0.5), (300, 0.75)] {
        set_limits(&small_job[0], JobSubject::User(6), weight, [0; 2]).await;
        let (_, rate) = tokio::join!(measure_job(&large_job), measure_job(&small_job));
        assert_near(rate, share * 100.0 * primaries.len() as f64);
    }
}

#[tokio::test(start_paused = true)]
async fn statistics_count_each_call_once_across_leaders_and_only_for_their_user() {
    let cluster = start_cluster(0).await;
    let ranks =
        join_all([5, 5, 6].into_iter().zip(0..).map(|(uid, index)| Rank::start(&cluster, uid, 7, index)))
            .await;
    ranks[0].file.read_at(0, 100).await.unwrap();
    let get_totals = async |uid| {
        let report = ranks[0].client.get_job(7, uid).await.unwrap();
        (report.client_count, report.statistics.sizes.map(|sizes| sizes.sum))
    };
    for _ in 0..2 {
        sleep_seconds(15).await;
        assert_eq!(get_totals(0).await, (3, [100, 3 * RECORD_SIZE]));
        assert_eq!(get_totals(5).await, (2, [100, 2 * RECORD_SIZE]));
        assert_eq!(get_totals(4).await, (0, [0, 0]));
        cluster.restart_metadata();
    }
    sleep_seconds(15).await;
    ranks[2].file.write_at(0, create_data(1, 10)).await.unwrap();
    ranks[2].client.close().await.unwrap();
    assert_eq!(get_totals(6).await, (1, [0, RECORD_SIZE + 10]));
}

#[tokio::test(start_paused = true)]
async fn statistics_survive_the_replacement_of_a_worker_and_of_the_leader() {
    let cluster = Cluster::start().await;
    let mut worker = crate::worker::Worker::start(&cluster).await;
    for write_count in 1..=3 {
        let opener = worker.client.create_account(0);
        opener.set_job(7);
        worker.file.set_opener(&opener);
        // No report includes this write.
        worker.file.write_at(0, create_data(1, 10)).await.unwrap();
        worker.link.set_interceptor(|_| Fault::Refuse);
        worker.kill_during(async |_| pending::<()>().await).await;
        worker = worker.replace(&cluster);
        for _ in 0..2 {
            sleep_seconds(15).await;
            let report = worker.client.get_job(7, 0).await.unwrap();
            assert_eq!((report.client_count, report.statistics.sizes[1].sum), (1, 10 * write_count));
            cluster.restart_metadata();
        }
        sleep_seconds(15).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_poll_does_not_revert_the_statistics_of_a_report_that_has_overtaken_it() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_mount();
    client.open_session().await.unwrap();
    for job in 1..=20 {
        let accounts = [job, 100 + job].map(|job| (client.create_account(0), job));
        let call_count = 30 + u64::from(job);
        accounts[0].0.set_job(job);
        for _ in 0..call_count {
            sleep(Duration::from_millis(100)).await;
            accounts[0].0.record_metadata_latency(Duration::from_micros(1));
        }
        // Its activation reports both jobs.
        accounts[1].0.set_job(accounts[1].1);
        sleep_seconds(6).await;
        let latencies = client.get_job(job, 0).await.unwrap().statistics.latencies;
        assert_eq!(latencies.iter().map(|latencies| latencies.sum).sum::<u64>(), call_count, "job {job}");
    }
}
