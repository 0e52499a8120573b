//! The loads and faults that a run can go through.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rustix::process::Signal;
use serde_json::{Value, json};
use stripefs_client::{OpenOptions, get_current_user};
use stripefs_layout::{FileId, MigrationId, Placement, Timestamp};
use stripefs_protocol::metadata::{
    GetLayoutLocks, GetMigrations, MigrationPhase, MigrationReport, ServerState, SetServerState,
};
use tokio::time::sleep;

use crate::clients::{BLOCK_SIZE, Operation, Order};
use crate::testbed::{Testbed, Worker, send_order};

const QUEUED_FILE_COUNT: usize = 5000;
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Step {
    /// All clients open one 32-stripe file at once
    Open,
    /// All clients read from it at once
    Read,
    /// All clients lock a range of it at once
    Lock,
    /// All clients create and write a file in one directory at once
    Create,
    Idle,
    /// Each client writes to the shared file and queries a directory once a second
    Load,
    /// One client creates and writes 5,000 files
    Files,
    /// Migrate the shared file while one group of clients is paused
    Swap,
    /// The same, but the other clients make no calls
    IdleSwap,
    /// Create and migrate 5,000 files
    Queue,
    KillLeader,
    /// Kill the leader of idle clients, and time the next create
    IdleKillLeader,
    /// Kill the leader, and stop a rack for good
    KillLeaderAndRack,
    /// Stop a rack for 5 s
    PauseRack,
    /// Add a rack, and drain one
    Drain,
}

impl Testbed {
    pub async fn run_step(&mut self, step: Step) -> Result<Value> {
        match step {
            Step::Open => drop(send_order(&mut self.groups, Order::RunOnce(Operation::Open)).await?),
            Step::Read => drop(send_order(&mut self.groups, Order::RunOnce(Operation::Read)).await?),
            Step::Create => drop(send_order(&mut self.groups, Order::RunOnce(Operation::Create)).await?),
            Step::Lock => drop(send_order(&mut self.groups, Order::RunOnce(Operation::Lock)).await?),
            Step::Idle => sleep(3 * SECOND).await,
            Step::Load => {
                self.start_load().await?;
                sleep(3 * SECOND).await;
            }
            Step::Files => drop(self.create_files().await?),
            Step::Swap => {
                send_order(&mut self.groups, Order::Repeat(Operation::Read, SECOND)).await?;
                return self.swap_shared_file().await;
            }
            Step::IdleSwap => return self.swap_shared_file().await,
            Step::Queue => return self.migrate_many_files().await,
            Step::KillLeader | Step::KillLeaderAndRack => {
                self.start_load().await?;
                let leader = self.find_leader().await?;
                self.cluster.pause_node(leader)?;
                if matches!(step, Step::KillLeaderAndRack) {
                    self.racks[1].send_signal(Signal::STOP)?;
                }
                // A dead machine sends no reset, so the process only ends afterwards.
                sleep(6 * SECOND).await;
                self.cluster.kill_node(leader)?;
            }
            Step::IdleKillLeader => {
                let (leader, start_time) = (self.find_leader().await?, Instant::now());
                self.cluster.kill_node(leader)?;
                self.create_file().await?;
                return Ok(json!({ "first_write_ms": start_time.elapsed().as_millis() }));
            }
            Step::PauseRack => {
                self.start_load().await?;
                self.racks[2].send_signal(Signal::STOP)?;
                sleep(5 * SECOND).await;
                self.racks[2].send_signal(Signal::CONT)?;
                sleep(2 * SECOND).await;
            }
            Step::Drain => return self.replace_rack().await,
        }
        Ok(Value::Null)
    }

    async fn start_load(&mut self) -> Result<()> {
        send_order(&mut self.groups, Order::Repeat(Operation::Write, SECOND)).await?;
        send_order(&mut self.groups, Order::Repeat(Operation::Stat, SECOND)).await?;
        sleep(SECOND).await;
        Ok(())
    }

    async fn start_migration(&self, file: FileId) -> Result<MigrationId> {
        Ok(self.client.get_administration().start_migration(file, Placement::default(), None).await?)
    }

    async fn fetch_report(&self, id: MigrationId) -> Result<MigrationReport> {
        loop {
            let request = GetMigrations { ids: vec![id], waits: true };
            let report = self.client.get_administration().call(request).await?.remove(0);
            if report.phase.has_ended() {
                ensure!(report.phase == MigrationPhase::Finished, "a migration has aborted: {report:?}");
                return Ok(report);
            }
        }
    }

    async fn swap_shared_file(&mut self) -> Result<Value> {
        self.groups[0].send_signal(Signal::STOP)?;
        let id = self.start_migration(self.shared_file.get_id()).await?;
        let report = self.fetch_report(id).await?;
        sleep(3 * SECOND).await;
        let locks = self.client.get_administration().call(GetLayoutLocks { file: report.file }).await?;
        let get_delay = |time: Option<Timestamp>| {
            Some(SystemTime::from(time?).duration_since(report.swap_time?.into()).ok()?.as_millis())
        };
        self.groups[0].send_signal(Signal::CONT)?;
        Ok(json!({
            "refusal_ms": get_delay(report.end_time),
            "revocation_ms": get_delay(locks.last_revocation_time),
            "outdated_holders": locks.outdated_holder_count,
        }))
    }

    async fn create_file(&self) -> Result<FileId> {
        let (path, options) = (format!("/{:x}", rand::random::<u64>()), OpenOptions::for_creating(0o644));
        let file = self.client.open_path(&get_current_user(), path, &options).await?;
        file.write_at(0, vec![1; BLOCK_SIZE as usize].into()).await?;
        Ok(file.get_id())
    }

    async fn create_files(&self) -> Result<Vec<FileId>> {
        stream::iter(0..QUEUED_FILE_COUNT)
            .map(|_| self.create_file())
            .buffer_unordered(256)
            .try_collect()
            .await
    }

    async fn migrate_many_files(&mut self) -> Result<Value> {
        let start_time = Instant::now();
        let files = self.create_files().await?;
        let create_ms = start_time.elapsed().as_millis();

        self.start_load().await?;
        let (this, start_time, start_cpu_time) =
            (&*self, Instant::now(), self.measure_leader_cpu_time().await?);
        let starts = stream::iter(files).map(|file| this.start_migration(file));
        let ids: Vec<_> = starts.buffered(1024).try_collect().await?;

        stream::iter(ids).map(|id| this.fetch_report(id)).buffered(16).try_collect::<Vec<_>>().await?;
        let (duration, cpu_time) =
            (start_time.elapsed(), self.measure_leader_cpu_time().await? - start_cpu_time);
        Ok(json!({
            "create_ms": create_ms,
            "migrate_ms": duration.as_millis(),
            "migrate_cpu_percent": (cpu_time.div_duration_f64(duration) * 100.0) as u64,
        }))
    }

    async fn replace_rack(&mut self) -> Result<Value> {
        self.start_load().await?;
        let mut rack = Worker::start("--rack", self.racks.len())?;
        rack.read_answer().await?;
        self.racks.push(rack);
        let administration = self.client.get_administration();
        let list_servers = async || {
            let servers = administration.get_status().await?.servers.into_iter();
            anyhow::Ok(servers.filter(|server| server.failure_domain == "rack-0"))
        };
        let servers = list_servers().await?.map(|server| server.id).collect();
        let count_replicas = async || {
            let targets = list_servers().await?.flat_map(|server| server.targets);
            anyhow::Ok(targets.map(|target| target.referenced_replica_count).sum::<u64>())
        };
        let (replica_count, start_time) = (count_replicas().await?, Instant::now());
        administration.call(SetServerState { servers, state: ServerState::Draining }).await?;
        while count_replicas().await? > 0 {
            sleep(SECOND / 10).await;
        }
        Ok(json!({ "replicas": replica_count, "drain_ms": start_time.elapsed().as_millis() }))
    }
}
