//! Runs with hundreds of clients and servers of limited CPU time. They check that idle files cost nothing, and that load
//! ends with its trigger.

mod holders;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use stripefs_client::{FileId, WaitPolicy};
use stripefs_controller_state::record::SealState;
use stripefs_protocol::metadata::ServerState;

use self::holders::{Holders, convert_error};
use crate::cluster::Cluster;
use crate::platform::{Executor, Host, Time, Usage};
use crate::report::Recorder;
use crate::workload::ROOT_USER;
use crate::{Options, Violation};

const FULL_CLIENT_COUNT: usize = 3000;
/// The few storage servers of a small run hold the files of many.
const STORAGE_SPEEDUP: u32 = 4;
const MAX_IDLE_GROWTH: f64 = 1.25;
/// The calls in the background differ between the two measurements.
const MAX_RESIDUAL_LOAD: f64 = 1.5;
const MIN_OVERLOAD_THROUGHPUT: f64 = 0.8;
/// A multiple of the intervals of the background calls, and of the clients' periodic calls to the leader but the probe.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(5);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(5);
const PEAK_DURATION: Duration = Duration::from_secs(2);
/// The concurrent calls that measure the peak cover their round trips, and queue for about 0.1 s.
const CLIENTS_PER_PEAK_CALL: usize = 2;
/// The backlog then takes 4 s at the peak rate.
const OVERLOAD_DURATION: Duration = Duration::from_secs(4);
const RUN_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LoadScenario {
    /// Compares the idle cost of one file for each client with that of all files
    IdleFiles,
    /// Compares the idle cost of half of the files with that of all, which a cost for each pair of nodes passes
    IdlePairs,
    /// Crashes the leader beside idle open files
    LeaderFailure,
    /// Restarts all clients at once
    ClientRestart,
    /// Sends the leader twice the queries that it can serve
    LeaderOverload,
    /// Sends a primary twice the reads that it can serve
    PrimaryOverload,
}

#[derive(Clone, Copy, Debug)]
pub struct LoadOptions {
    pub scenario: LoadScenario,
    pub client_count: usize,
    pub storage_count: usize,
    /// Each client holds all files.
    pub file_count: usize,
    pub object_count: u32,
    /// One of this many files stays unsealed, starting with the first.
    pub unsealed_interval: usize,
}

impl LoadOptions {
    /// Returns a size that takes a few seconds.
    pub fn new(scenario: LoadScenario) -> Self {
        let (file_count, unsealed_interval) = match scenario {
            LoadScenario::IdleFiles => (16, 2),
            LoadScenario::IdlePairs => (48, 2),
            LoadScenario::ClientRestart => (8, 2),
            _ => (8, 4),
        };
        Self { scenario, client_count: 200, storage_count: 8, file_count, object_count: 8, unsealed_interval }
    }

    pub fn with_full_size(self) -> Self {
        Self {
            client_count: FULL_CLIENT_COUNT,
            storage_count: 40,
            file_count: 100,
            object_count: 33,
            unsealed_interval: 2,
            ..self
        }
    }

    /// Returns the multiple of each cost with which `client_count` clients load `host` as `FULL_CLIENT_COUNT` would.
    pub(crate) fn get_cost_factor(&self, host: Host) -> u32 {
        let factor = FULL_CLIENT_COUNT.div_ceil(self.client_count) as u32;
        match (self.scenario, host) {
            // These compare costs, which a saturated CPU would hide.
            (LoadScenario::IdleFiles | LoadScenario::IdlePairs, _) => 1,
            (_, Host::Storage(_)) => factor.div_ceil(STORAGE_SPEEDUP),
            _ => factor,
        }
    }
}

/// The usage of the metadata replicas and of the storage servers, with their names.
type TierUsages = [(&'static str, Usage); 2];

/// Returns a description of each figure in `after` that exceeds `limit` times the one in `before`.
fn list_excesses(before: &TierUsages, after: &TierUsages, limit: f64) -> Vec<String> {
    let mut excesses = Vec::new();
    for ((tier, before), (_, after)) in before.iter().zip(after) {
        for ((name, before), (_, after)) in list_figures(before).into_iter().zip(list_figures(after)) {
            if after as f64 > before as f64 * limit {
                excesses.push(format!("{tier} {name} from {before} to {after}"));
            }
        }
    }
    excesses
}

fn list_figures(usage: &Usage) -> [(&'static str, u64); 3] {
    let microseconds = usage.cpu_time.as_micros() as u64;
    [("messages/s", usage.message_count), ("bytes/s", usage.header_bytes), ("CPU µs/s", microseconds)]
        .map(|(name, total)| (name, total / MEASUREMENT_DURATION.as_secs()))
}

pub(crate) fn start_scenario(executor: &Arc<Executor>, recorder: &Arc<Recorder>, options: Options) {
    let load = options.load.expect("the caller has checked options.load");
    let cluster = Cluster::start(executor, recorder, options);
    let writer = cluster.start_client(Host::Administrator, WaitPolicy::Forever);
    let process = cluster.get_process(Host::Administrator);
    // A new leader would otherwise step the cluster clock, which is a second trigger.
    cluster.align_metadata_clocks(0.0);
    cluster.elect_leader();
    process.spawn_task(cluster.clone().run_elections());
    process.spawn_task(async move {
        let run = async {
            let administration = writer.get_administration();
            loop {
                let servers = administration.get_status().await.map_err(convert_error)?.servers;
                if servers.iter().filter(|server| server.state == ServerState::Active).count()
                    == load.storage_count
                {
                    break;
                }
                cluster.executor.sleep(POLL_INTERVAL).await;
            }
            let holders = Holders::create(&cluster, &writer, load).await?;
            LoadRun { cluster: &cluster, holders: &holders, load }.run_scenario().await
        };
        cluster.recorder.finish_run(cluster.require_progress("the run", RUN_TIMEOUT, run).await.flatten());
    });
}

struct LoadRun<'a> {
    cluster: &'a Cluster,
    holders: &'a Holders,
    load: LoadOptions,
}

impl LoadRun<'_> {
    async fn run_scenario(&self) -> Result<(), Violation> {
        self.wait_for_seals().await;
        self.holders.restart_clients();
        match self.load.scenario {
            LoadScenario::IdleFiles => self.check_idle_cost(1).await,
            LoadScenario::IdlePairs => self.check_idle_cost(self.load.file_count / 2).await,
            _ => {
                let run = async {
                    self.holders.open_files_gradually(self.load.file_count).await?;
                    tokio::select! {
                        biased;
                        violation = self.holders.run_background_calls() => Err(violation),
                        result = self.check_recovery() => result,
                    }
                };
                tokio::select! {
                    biased;
                    violation = self.detect_failover() => Err(violation),
                    result = run => result,
                }
            }
        }
    }

    async fn wait_for_seals(&self) {
        let has_expected_states = || {
            let records = self.cluster.list_file_records();
            self.holders.files.iter().all(|file| {
                assert_eq!(
                    records[&file.id].objects.len(),
                    self.load.object_count as usize,
                    "file {}",
                    file.id
                );
                (records[&file.id].seal_state == SealState::Sealed) == file.writer.is_none()
            })
        };
        while !has_expected_states() {
            self.cluster.executor.sleep(10 * POLL_INTERVAL).await;
        }
    }

    /// Waits for `RECOVERY_TIMEOUT`, and then measures for `MEASUREMENT_DURATION`.
    async fn measure_usage(&self, phase: &str) -> TierUsages {
        let cluster = self.cluster;
        let get_usage = |host| cluster.get_process(host).get_usage();
        let get_usages = || -> [Usage; 2] {
            [
                (0..cluster.metadata_count).map(Host::Metadata).map(get_usage).sum(),
                (0..cluster.storage_count).map(Host::Storage).map(get_usage).sum(),
            ]
        };
        cluster.executor.sleep(RECOVERY_TIMEOUT).await;
        tracing::warn!("the measurement {phase} starts");
        let start = get_usages();
        cluster.executor.sleep(MEASUREMENT_DURATION).await;
        let end = get_usages();
        let usages = [("leader", end[0] - start[0]), ("servers", end[1] - start[1])];
        for (tier, usage) in &usages {
            for (name, value) in list_figures(usage) {
                cluster.recorder.add_count(format!("{tier} {name} {phase}"), value);
            }
        }
        usages
    }

    async fn check_idle_cost(&self, first_file_count: usize) -> Result<(), Violation> {
        let file_count = self.load.file_count;
        self.holders.open_files_gradually(first_file_count).await?;
        let before = self.measure_usage(&format!("with file_count={first_file_count}")).await;
        self.holders.open_files_gradually(file_count).await?;
        let after = self.measure_usage(&format!("with file_count={file_count}")).await;
        *self.holders.recovery_deadline.lock() = Time::ZERO;
        let excesses = list_excesses(&before, &after, MAX_IDLE_GROWTH);
        let writes = self.holders.change_unsealed_files().await;
        // A wrong answer is the more useful report.
        if excesses.is_empty() || matches!(writes, Err(Violation::StalePage(_))) {
            return writes;
        }
        Err(Violation::IdleCost(format!(
            "from {first_file_count} to {file_count} files: {}",
            excesses.join(", ")
        )))
    }

    async fn check_recovery(&self) -> Result<(), Violation> {
        let (cluster, holders) = (self.cluster, self.holders);
        let before = self.measure_usage("before the trigger").await;
        tracing::warn!("the trigger starts");
        match self.load.scenario {
            LoadScenario::LeaderFailure => {
                cluster.crash_host(cluster.get_leader());
                while cluster.consensus.get_leader_index().is_none() {
                    cluster.executor.sleep(POLL_INTERVAL).await;
                }
                self.end_trigger();
            }
            LoadScenario::ClientRestart => {
                holders.restart_clients();
                self.end_trigger();
                holders.open_files(self.load.file_count, cluster.client_count).await?;
            }
            _ => self.run_overload().await?,
        }
        let after = self.measure_usage("after the trigger").await;
        let excesses = list_excesses(&before, &after, MAX_RESIDUAL_LOAD);
        if excesses.is_empty() { Ok(()) } else { Err(Violation::PersistentLoad(excesses.join(", "))) }
    }

    fn end_trigger(&self) {
        tracing::warn!("the trigger ends");
        *self.holders.recovery_deadline.lock() = self.cluster.executor.get_time() + RECOVERY_TIMEOUT;
    }

    /// Returns once a running leader or primary has lost its role.
    async fn detect_failover(&self) -> Violation {
        let cluster = self.cluster;
        let list_write_sets = || {
            let objects = cluster.list_file_records().into_values().flat_map(|record| record.objects);
            Vec::from_iter(objects.map(|object| (object.id, object.write_set)))
        };
        let (write_sets, mut leader) = (list_write_sets(), cluster.get_leader());
        loop {
            cluster.executor.sleep(5 * POLL_INTERVAL).await;
            if let Some(current) = cluster.consensus.get_leader_index().map(Host::Metadata) {
                if current != leader && cluster.get_process(leader).is_running() {
                    return Violation::NeedlessFailover(format!("from {leader:?} to {current:?}"));
                }
                leader = current;
            }
            if let Some((old, new)) = write_sets.iter().zip(list_write_sets()).find(|(old, new)| *old != new)
            {
                return Violation::NeedlessFailover(format!("from {old:?} to {new:?}"));
            }
        }
    }

    async fn run_overloading_call(&self, call_index: usize) -> Result<(), Violation> {
        let holder = self.holders.get_holder(call_index);
        if self.load.scenario == LoadScenario::PrimaryOverload {
            return self.holders.read_first_file(&holder).await;
        }
        // No client caches this query.
        self.holders
            .run_call("a query", holder.client.list_ancestors(&ROOT_USER, FileId::ROOT))
            .await
            .map(drop)
    }

    /// Runs a call for each of `call_indexes`, and returns how many have ended by `end_time`.
    async fn count_completions(
        &self,
        call_indexes: BoxStream<'_, usize>,
        concurrency: usize,
        end_time: Time,
    ) -> Result<u64, Violation> {
        let completion_count = AtomicU64::new(0);
        let run_call = async |call_index| {
            self.run_overloading_call(call_index).await?;
            completion_count.fetch_add(u64::from(self.cluster.executor.get_time() <= end_time), Relaxed);
            Ok(())
        };
        call_indexes.map(run_call).buffer_unordered(concurrency).try_collect::<()>().await?;
        Ok(completion_count.into_inner())
    }

    async fn run_overload(&self) -> Result<(), Violation> {
        let (executor, recorder) = (&self.cluster.executor, &self.cluster.recorder);
        let end_time = executor.get_time() + PEAK_DURATION;
        let calls = stream::iter((0..).take_while(|_| executor.get_time() < end_time));
        let concurrency = self.load.client_count / CLIENTS_PER_PEAK_CALL;
        let peak_rate =
            self.count_completions(calls.boxed(), concurrency, end_time).await? / PEAK_DURATION.as_secs();
        recorder.add_count("calls/s at the peak".into(), peak_rate);

        let (start_time, call_count) = (executor.get_time(), 2 * peak_rate * OVERLOAD_DURATION.as_secs());
        let end_time = start_time + OVERLOAD_DURATION;
        let calls = stream::iter(0..call_count as usize).then(move |call_index| async move {
            let call_time = start_time + OVERLOAD_DURATION.mul_f64(call_index as f64 / call_count as f64);
            executor.sleep(call_time.saturating_sub(executor.get_time())).await;
            if call_index + 1 == call_count as usize {
                self.end_trigger();
            }
            call_index
        });
        let rate =
            self.count_completions(calls.boxed(), usize::MAX, end_time).await? / OVERLOAD_DURATION.as_secs();
        recorder.add_count("calls/s in the overload".into(), rate);
        if (rate as f64) < peak_rate as f64 * MIN_OVERLOAD_THROUGHPUT {
            return Err(Violation::LowThroughput(format!("{rate} calls/s, with a peak of {peak_rate}")));
        }
        Ok(())
    }
}
