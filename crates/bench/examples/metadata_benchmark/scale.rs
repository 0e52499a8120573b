//! Measures a loaded cluster: real metadata replicas and clients, and 400 stub storage servers.

use std::path::PathBuf;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::{try_join, try_join_all};
use serde_json::{Value, json};
use stripefs_client::{Client, get_current_user};
use stripefs_layout::{ServerId, TargetId};
use stripefs_local::{Launcher, LocalCluster, NodeKind, NodeName};
use stripefs_protocol::metadata::{
    CheckCursor, CheckServerStop, CheckTarget, ClusterStatus, ListReferringPrimaries, MetadataReplicaStatus,
    ServerState, SetServerState,
};

use crate::calls::{create_directory, create_file, measure_changes};
use crate::meter::{Meter, describe_latencies, round_figure};
use crate::population::{Population, SERVER_COUNT, get_name, get_parent};
use crate::stub_servers::start_stub_servers;

const CONCURRENCY: usize = 512;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Phase {
    /// Lookups of uniformly random loaded files
    Lookups,
    /// Creates, lookups of the new files, and unlinks
    Changes,
    Status,
    /// What `server ok-to-stop` asks about one server
    StopCheck,
    /// What `fsck` asks about one target
    Fsck,
    /// The pass of `fsck` over all files, which replaces the third pass of each target
    FsckFiles,
    /// Until a server's first replica has moved, and then the drain's rate
    Drain,
    /// Kills and restarts a follower
    Restart,
    /// Kills and restarts the leader
    Failover,
    /// Replaces a follower's disk with an empty one, which needs space for another copy of the state
    CatchUp,
}

/// Measures the cluster that `load` has created
#[derive(clap::Args)]
pub struct Scale {
    directory: PathBuf,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "stop-check,fsck,fsck-files,lookups,changes,status,drain,restart,failover,catch-up"
    )]
    phases: Vec<Phase>,
    /// The duration of each measurement of a rate
    #[arg(long, default_value_t = 10)]
    seconds: u64,
}

struct Run {
    meter: Meter,
    population: Population,
    duration: Duration,
}

async fn look_up_random_file(client: &Client, population: &Population) -> Result<()> {
    let number = rand::random_range(0..population.get_file_count());
    let attributes =
        client.look_up_name(&get_current_user(), get_parent(number), get_name(number).as_bytes()).await?;
    let expected = (population.get_file_id(number), population.get_size(number));
    ensure!((attributes.file, attributes.size) == expected, "file number {number} has {attributes:?}");
    Ok(())
}

fn get_seconds(start_time: Instant) -> f64 {
    round_figure(start_time.elapsed().as_secs_f64())
}

impl Run {
    async fn wait_for_status<T>(&self, find: impl Fn(ClusterStatus) -> Option<T>) -> Result<T> {
        loop {
            if let Some(found) = find(self.meter.clients[0].get_administration().get_status().await?) {
                return Ok(found);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn find_replica(&self, is_leader: bool) -> Result<(NodeName, MetadataReplicaStatus)> {
        let find = |status: ClusterStatus| {
            status.metadata_replicas.into_iter().find(|replica| replica.is_leader == is_leader)
        };
        let (replica, cluster) = (self.wait_for_status(find).await?, &self.meter.cluster);
        let mut nodes = cluster.list_nodes(NodeKind::Metadata)?.into_iter();
        let node = nodes.find(|&node| {
            cluster.get_address(node).is_ok_and(|address| address == replica.address.to_string())
        });
        Ok((node.context("the replica is no local node")?, replica))
    }

    /// Runs `event` while each client looks up and creates files in turn, and reports their calls with it.
    async fn observe_event(&self, phase: Phase, event: impl Future<Output = Result<Value>>) -> Result<()> {
        let has_ended = AtomicBool::new(false);
        let run_client = async |client: &Client| {
            let (directory, mut latencies) = (create_directory(client).await?, Vec::new());
            while !has_ended.load(Ordering::Relaxed) {
                let start_time = Instant::now();
                match latencies.len() as u64 {
                    index if index % 2 == 0 => look_up_random_file(client, &self.population).await?,
                    index => create_file(client, directory, index, false).await?,
                }
                latencies.push(start_time.elapsed());
            }
            anyhow::Ok(latencies)
        };
        let event = pin!(async {
            tokio::time::sleep(10 * POLL_INTERVAL).await;
            event.await.inspect(|_| has_ended.store(true, Ordering::Relaxed))
        });
        let (result, latencies) =
            try_join(event, try_join_all(self.meter.clients.iter().map(run_client))).await?;
        let report = json!({
            "phase": format!("{phase:?}"),
            "result": result,
            "concurrent_calls": describe_latencies(latencies.concat()),
            "memory_mib": self.meter.measure_memory()?,
        });
        println!("{report}");
        Ok(())
    }

    async fn measure_status(&self) -> Result<Value> {
        let mut latencies = Vec::new();
        for _ in 0..100 {
            let start_time = Instant::now();
            let file_count = self.wait_for_status(|status| Some(status.file_count)).await?;
            latencies.push(start_time.elapsed());
            ensure!(file_count > self.population.get_file_count(), "the status has {file_count} files");
        }
        Ok(describe_latencies(latencies))
    }

    async fn measure_stop_check(&self) -> Result<Value> {
        let administration = self.meter.clients[0].get_administration();
        let (mut request, start_time) =
            (CheckServerStop { servers: vec![ServerId(0)], after: None }, Instant::now());
        loop {
            let page = administration.call(request.clone()).await?;
            ensure!(page.blockers.is_empty(), "the stop is blocked by {:?}", page.blockers.first());
            request.after = page.next;
            if request.after.is_none() {
                return Ok(json!({ "duration_s": get_seconds(start_time) }));
            }
        }
    }

    async fn measure_fsck(&self) -> Result<Value> {
        let administration = self.meter.clients[0].get_administration();
        let (mut next, mut seconds, mut replica_count) = (Some(CheckCursor::START), [0.0; 3], 0);
        while let Some(cursor) = next {
            let (request, start_time) =
                (CheckTarget { target: TargetId(1), cursor, repairs: false }, Instant::now());
            let page = administration.call(request).await?.map_err(anyhow::Error::msg)?;
            ensure!(page.inconsistencies.is_empty(), "fsck has found {:?}", page.inconsistencies.first());
            let pass_index = match cursor {
                CheckCursor::Referenced { .. } => 0,
                CheckCursor::Stored { .. } => 1,
                CheckCursor::Fragments { .. } => 2,
            };
            seconds[pass_index] += start_time.elapsed().as_secs_f64();
            replica_count += if pass_index == 0 { page.replica_count } else { 0 };
            next = page.next;
        }
        Ok(json!({ "replica_count": replica_count, "pass_s": seconds.map(round_figure) }))
    }

    async fn measure_file_pass(&self) -> Result<Value> {
        let administration = self.meter.clients[0].get_administration();
        let (mut after, start_time) = (None, Instant::now());
        while let Some(next) = administration.call(ListReferringPrimaries { after }).await?.next {
            after = Some(next);
        }
        Ok(json!({ "duration_s": get_seconds(start_time) }))
    }

    async fn measure_drain(&self) -> Result<Value> {
        let server = ServerId(rand::random_range(0..SERVER_COUNT));
        let count_replicas = |status: ClusterStatus| {
            let server = status.servers.into_iter().find(|status| status.id == server)?;
            Some(server.targets.first()?.referenced_replica_count)
        };
        let set_state = async |state| {
            self.meter.clients[0]
                .get_administration()
                .call(SetServerState { servers: vec![server], state })
                .await
        };
        let (replica_count, start_time) = (self.wait_for_status(count_replicas).await?, Instant::now());
        set_state(ServerState::Draining).await?;
        let command_seconds = start_time.elapsed().as_secs_f64();
        self.wait_for_status(|status| count_replicas(status).filter(|count| *count < replica_count)).await?;
        let first_move_seconds = start_time.elapsed().as_secs_f64();
        tokio::time::sleep(self.duration).await;
        let moved_count = replica_count - self.wait_for_status(count_replicas).await?;
        let rate = moved_count as f64 / start_time.elapsed().as_secs_f64();
        set_state(ServerState::Active).await?;
        Ok(json!({
            "replica_count": replica_count,
            "command_ms": round_figure(command_seconds * 1000.0),
            "first_move_ms": round_figure(first_move_seconds * 1000.0),
            "moved_replicas_s": rate.round(),
        }))
    }

    /// Kills a replica, and restarts it. Returns the time from then until it votes and has caught up.
    async fn measure_restart(&self, is_leader: bool, empties_disk: bool) -> Result<Value> {
        let ((node, old), cluster) = (self.find_replica(is_leader).await?, self.meter.cluster.clone());
        let stop_replica = move || {
            cluster.kill_node(node)?;
            if empties_disk {
                std::fs::remove_dir_all(cluster.get_data_directory(node))?;
                std::fs::create_dir(cluster.get_data_directory(node))?;
            }
            anyhow::Ok(cluster)
        };
        let cluster = tokio::task::spawn_blocking(stop_replica).await??;
        let is_down = |replica: &MetadataReplicaStatus| replica.id == old.id && !replica.is_reachable;
        self.wait_for_status(|status| status.metadata_replicas.iter().any(is_down).then_some(())).await?;
        let start_time = Instant::now();
        tokio::task::spawn_blocking(move || cluster.start_node(node)).await??;
        let is_ready = |replica: &MetadataReplicaStatus| {
            replica.address == old.address && replica.is_voter && replica.is_reachable && replica.lag <= 8
        };
        self.wait_for_status(|status| status.metadata_replicas.iter().any(is_ready).then_some(())).await?;
        Ok(json!({ "ready_s": get_seconds(start_time) }))
    }

    async fn run_phase(&self, phase: Phase) -> Result<()> {
        let population = self.population;
        match phase {
            Phase::Lookups => {
                let call = move |client, _| async move { look_up_random_file(&client, &population).await };
                self.meter.measure_calls("random lookup", 1, (self.duration / 10, u64::MAX), call).await?;
                self.meter
                    .measure_calls("random lookup", CONCURRENCY, (self.duration, u64::MAX), call)
                    .await
                    .map(drop)
            }
            Phase::Changes => measure_changes(&self.meter, CONCURRENCY, self.duration).await,
            Phase::Status => self.observe_event(phase, self.measure_status()).await,
            Phase::StopCheck => self.observe_event(phase, self.measure_stop_check()).await,
            Phase::Fsck => self.observe_event(phase, self.measure_fsck()).await,
            Phase::FsckFiles => self.observe_event(phase, self.measure_file_pass()).await,
            Phase::Drain => self.observe_event(phase, self.measure_drain()).await,
            Phase::Restart => self.observe_event(phase, self.measure_restart(false, false)).await,
            Phase::Failover => self.observe_event(phase, self.measure_restart(true, false)).await,
            Phase::CatchUp => self.observe_event(phase, self.measure_restart(false, true)).await,
        }
    }
}

impl Scale {
    pub async fn run_scenario(self, launcher: Launcher) -> Result<()> {
        let (population, cluster) =
            (Population::load(&self.directory)?, LocalCluster::open(&self.directory, launcher)?);
        let start_time = Instant::now();
        cluster.list_nodes(NodeKind::Metadata)?.into_iter().try_for_each(|node| cluster.start_node(node))?;
        // The leader serves nothing until enough servers have confirmed its state.
        start_stub_servers(&cluster, &population).await?;
        let meter = Meter::connect(cluster).await?;
        look_up_random_file(&meter.clients[0], &population).await?;
        let first_answer_seconds = get_seconds(start_time);
        let memory = meter.measure_memory()?;
        println!(
            "{}",
            json!({ "phase": "start", "first_answer_s": first_answer_seconds, "memory_mib": memory })
        );
        let run = Run { meter, population, duration: Duration::from_secs(self.seconds) };
        for phase in self.phases {
            run.run_phase(phase).await?;
        }
        try_join_all(run.meter.clients.iter().map(Client::close)).await?;
        run.meter.cluster.stop()
    }
}
