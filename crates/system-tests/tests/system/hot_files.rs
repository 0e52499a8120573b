//! Migrations of a file under continuous writes, between servers with bandwidth limits.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use stripefs_client::*;
use stripefs_layout::{MIB, MigrationId, ServerId};
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::metadata::*;
use tokio::task::JoinHandle;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use crate::fixture::*;

const BLOCK_SIZE: u64 = 4 * UNIT;
const BLOCK_COUNT: u64 = 160;
/// Seconds for one copy of the file at 4 MiB/s.
const COPY_SECONDS: u64 = 10;
const OLD_SERVERS: [ServerId; 2] = [ServerId(0), ServerId(1)];

struct Scenario {
    administration: Administration,
    file: Arc<File>,
}

impl Scenario {
    /// Fills a file on the first two servers. The rates are in MiB/s.
    async fn start(old_rate: u64, new_rate: u64, options: MetadataOptions) -> Self {
        Self::start_with_rates([old_rate, old_rate, new_rate, new_rate], options).await
    }

    async fn start_with_rates(rates: [u64; 4], options: MetadataOptions) -> Self {
        let cluster = Cluster::start_with(options, move |host, options| {
            options.bandwidth_limit = NonZeroU64::new(rates[host as usize - 1] * MIB);
        });
        Self::fill_file(&cluster.await).await
    }

    async fn fill_file(cluster: &Cluster) -> Self {
        let client = cluster.start_client(WaitPolicy::Timeout).0;
        let mut striping = Striping::new(MIB, StripeCount::AtMost(1));
        striping.placement.servers = OLD_SERVERS.into();
        let options = OpenOptions { striping: Some(striping), ..OpenOptions::for_creating(0o644) };
        let file = Arc::new(client.open_path(ROOT, "/file", &options).await.unwrap());
        for index in 0..BLOCK_COUNT {
            file.write_at(index * BLOCK_SIZE, create_data(1, BLOCK_SIZE)).await.unwrap();
        }
        Self { administration: client.get_administration(), file }
    }

    /// Overwrites the first quarter of the file at up to `rate` MiB/s.
    fn start_writer(&self, rate: u64) -> Writer {
        let (file, is_stopped) = (self.file.clone(), Arc::new(AtomicBool::new(false)));
        let stop_flag = is_stopped.clone();
        let task = tokio::spawn(async move {
            let mut ticker = interval(Duration::from_secs_f64(BLOCK_SIZE as f64 / (rate * MIB) as f64));
            ticker.set_missed_tick_behavior(MissedTickBehavior::Skip);
            let (mut values, mut count, start_time) = (vec![1; BLOCK_COUNT as usize], 0, Instant::now());
            while !stop_flag.load(Ordering::Relaxed) {
                ticker.tick().await;
                let (index, value) = (count * 7 % (BLOCK_COUNT / 4), (count % 251) as u8);
                file.write_at(index * BLOCK_SIZE, create_data(value, BLOCK_SIZE)).await.unwrap();
                (values[index as usize], count) = (value, count + 1);
            }
            (values, (count * BLOCK_SIZE) as f64 / MIB as f64 / start_time.elapsed().as_secs_f64())
        });
        Writer { is_stopped, task }
    }

    async fn start_migration(&self, bandwidth_limit: Option<u64>) -> MigrationId {
        let placement = Placement { servers: vec![ServerId(2), ServerId(3)], ..Placement::default() };
        self.administration.start_migration(self.file.get_id(), placement, bandwidth_limit).await.unwrap()
    }

    async fn get_report(&self, id: MigrationId) -> MigrationReport {
        self.administration.call(GetMigrations { ids: vec![id], waits: false }).await.unwrap().remove(0)
    }

    async fn wait_for_end(&self, id: MigrationId, timeout_seconds: u64) -> MigrationPhase {
        let deadline = Instant::now() + Duration::from_secs(timeout_seconds);
        loop {
            let report = self.get_report(id).await;
            if report.phase.has_ended() {
                return report.phase;
            }
            assert!(Instant::now() < deadline, "after {timeout_seconds} s: {report:?}");
            sleep(Duration::from_millis(100)).await;
        }
    }

    async fn force_completion(&self, migrations: Vec<MigrationId>, servers: Vec<ServerId>) {
        let request = SetSlowdownBudget { migrations, servers, budget: SlowdownBudget::UNLIMITED };
        self.administration.call(request).await.unwrap();
    }

    async fn check_content(&self, values: &[u8]) {
        let expected: Vec<u8> = values.iter().flat_map(|&value| create_data(value, BLOCK_SIZE)).collect();
        assert_eq!(read_runs(&self.file).await, list_runs(&expected));
    }
}

struct Writer {
    is_stopped: Arc<AtomicBool>,
    task: JoinHandle<(Vec<u8>, f64)>,
}

impl Writer {
    /// Returns the value of each block, and the mean MiB/s.
    async fn stop(self) -> (Vec<u8>, f64) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.task.await.unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn writes_faster_than_the_copy_do_not_prolong_it() {
    let scenario = Scenario::start(64, 64, MetadataOptions::default()).await;
    let writer = scenario.start_writer(8);
    let id = scenario.start_migration(Some(4 * MIB)).await;
    assert_eq!(scenario.wait_for_end(id, COPY_SECONDS + 1).await, MigrationPhase::Finished);
    scenario.check_content(&writer.stop().await.0).await;
}

#[tokio::test(start_paused = true)]
async fn slow_destination_backs_off_and_finishes_when_the_writes_pause() {
    let scenario = Scenario::start(64, 4, MetadataOptions::default()).await;
    let writer = scenario.start_writer(8);
    let id = scenario.start_migration(None).await;
    sleep_seconds(10).await;
    let report = scenario.get_report(id).await;
    assert!(
        matches!(report.wait_reason, Some(WaitReason::HotFile { slowdown_percent: 40..=60, .. })),
        "{report:?}"
    );
    assert!(report.copied_bytes > 0 && report.phase == MigrationPhase::Copying, "{report:?}");
    let (values, rate) = writer.stop().await;
    assert!(rate > 7.5, "the writer got {rate} MiB/s");
    assert_eq!(scenario.wait_for_end(id, 2 * COPY_SECONDS).await, MigrationPhase::Finished);
    scenario.check_content(&values).await;
}

#[tokio::test(start_paused = true)]
async fn backed_off_migration_finishes_under_the_writes_once_it_is_forced() {
    let scenario = Scenario::start(64, 4, MetadataOptions::default()).await;
    let writer = scenario.start_writer(8);
    let id = scenario.start_migration(None).await;
    sleep_seconds(10).await;
    scenario.force_completion(vec![id], Vec::new()).await;
    assert_eq!(scenario.wait_for_end(id, COPY_SECONDS * 5 / 2).await, MigrationPhase::Finished);
    scenario.check_content(&writer.stop().await.0).await;
}

#[tokio::test(start_paused = true)]
async fn mirror_that_exceeds_the_budget_is_left() {
    let scenario = Scenario::start(64, 4, MetadataOptions::default()).await;
    let writer = scenario.start_writer(8);
    let id = scenario.start_migration(None).await;
    scenario.force_completion(vec![id], Vec::new()).await;
    sleep_seconds(4).await;
    assert_eq!(scenario.get_report(id).await.phase, MigrationPhase::Mirroring);
    let request =
        SetSlowdownBudget { migrations: vec![id], servers: Vec::new(), budget: SlowdownBudget::default() };
    scenario.administration.call(request).await.unwrap();
    sleep_seconds(5).await;
    let report = scenario.get_report(id).await;
    assert!(report.phase == MigrationPhase::Copying && report.wait_reason.is_some(), "{report:?}");
    let values = writer.stop().await.0;
    assert_eq!(scenario.wait_for_end(id, 2 * COPY_SECONDS).await, MigrationPhase::Finished);
    scenario.check_content(&values).await;
}

#[tokio::test(start_paused = true)]
async fn backed_off_migration_aborts_at_its_deadline() {
    let mut options = MetadataOptions::default();
    options.controller.hot_file_timeout = Duration::from_secs(5);
    let scenario = Scenario::start(64, 4, options).await;
    let writer = scenario.start_writer(8);
    let phase = scenario.wait_for_end(scenario.start_migration(None).await, 12).await;
    assert!(matches!(&phase, MigrationPhase::Aborted { reason } if reason.contains("too slow")), "{phase:?}");
    scenario.check_content(&writer.stop().await.0).await;
}

#[tokio::test(start_paused = true)]
async fn drain_says_why_it_waits_and_can_be_forced() {
    let scenario = Scenario::start(64, 4, MetadataOptions::default()).await;
    let writer = scenario.start_writer(8);
    let servers = vec![OLD_SERVERS[0]];
    let get_server = async || scenario.administration.get_status().await.unwrap().servers.remove(0);
    scenario
        .administration
        .call(SetServerState { servers: servers.clone(), state: ServerState::Draining })
        .await
        .unwrap();
    sleep_seconds(10).await;
    let blocker = get_server().await.drain_blocker;
    assert!(blocker.as_ref().is_some_and(|text| text.contains("slowdown budget is 20%")), "{blocker:?}");
    scenario.force_completion(Vec::new(), servers).await;
    sleep_seconds(COPY_SECONDS * 5 / 2).await;
    assert_eq!(get_server().await.targets[0].referenced_replica_count, 0);
    scenario.check_content(&writer.stop().await.0).await;
}

#[tokio::test(start_paused = true)]
async fn writer_that_saturates_equal_servers_does_not_starve_a_drain() {
    let scenario = Scenario::start(4, 4, MetadataOptions::default()).await;
    let writer = scenario.start_writer(64);
    let request = SetServerState { servers: OLD_SERVERS.into(), state: ServerState::Draining };
    scenario.administration.call(request).await.unwrap();
    sleep_seconds(2).await;
    // Idle, the primary's link would send both copies in twice `COPY_SECONDS`.
    assert_eq!(scenario.wait_for_end(MigrationId(1), 10 * COPY_SECONDS).await, MigrationPhase::Finished);
    scenario.check_content(&writer.stop().await.0).await;
}

#[tokio::test(start_paused = true)]
async fn drain_replaces_a_slow_destination_if_a_faster_one_exists() {
    let mut back_off_count = 0;
    // Placement prefers the same server in both runs.
    for rates in [[64, 64, 4, 64], [64, 64, 64, 4]] {
        let scenario = Scenario::start_with_rates(rates, MetadataOptions::default()).await;
        let writer = scenario.start_writer(8);
        let request = SetServerState { servers: vec![OLD_SERVERS[0]], state: ServerState::Draining };
        scenario.administration.call(request).await.unwrap();
        sleep_seconds(10).await;
        let report = scenario.get_report(MigrationId(1)).await;
        back_off_count += u32::from(matches!(report.wait_reason, Some(WaitReason::HotFile { .. })));
        assert_eq!(scenario.wait_for_end(MigrationId(1), 30).await, MigrationPhase::Finished);
        scenario.check_content(&writer.stop().await.0).await;
    }
    assert_eq!(back_off_count, 1);
}

#[tokio::test(start_paused = true)]
async fn a_queued_migration_waits_for_a_restarting_destination_but_not_for_a_dead_one() {
    for returns in [true, false] {
        let cluster = Cluster::start().await;
        let scenario = Scenario::fill_file(&cluster).await;
        let servers = scenario.administration.get_status().await.unwrap().servers;
        let reconnect = cluster.disconnect_server(servers[3].address);
        sleep_seconds(2).await;
        let id = scenario.start_migration(None).await;
        sleep_seconds(5).await;
        if returns {
            reconnect();
        }
        assert_eq!(scenario.wait_for_end(id, 30).await == MigrationPhase::Finished, returns);
    }
}

#[tokio::test(start_paused = true)]
async fn retries_do_not_mirror_to_a_destination_that_still_lags() {
    let scenario = Scenario::start(64, 4, MetadataOptions::default()).await;
    let write_blocks = async {
        loop {
            let write = scenario.file.write_at(0, create_data(2, BLOCK_SIZE));
            tokio::join!(write, sleep(Duration::from_millis(30))).0.unwrap();
        }
    };
    let watch_phases = async {
        let id = scenario.start_migration(None).await;
        sleep_seconds(10).await;
        assert!(matches!(scenario.get_report(id).await.wait_reason, Some(WaitReason::HotFile { .. })));
        // Each pass over so few bytes ends before three rounds have been measured.
        scenario.file.set_size(BLOCK_SIZE).await.unwrap();
        for _ in 0..600 {
            assert_eq!(scenario.get_report(id).await.phase, MigrationPhase::Copying);
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = write_blocks => {}
        () = watch_phases => {}
    }
}
