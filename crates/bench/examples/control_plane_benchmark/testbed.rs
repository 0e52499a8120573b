//! The processes of one run, and what each step costs them.

use std::fs;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde_json::{Value, json};
use stripefs_client::{Client, File, OpenOptions, StripeCount, Striping, get_current_user};
use stripefs_local::{ClusterOptions, Launcher, LocalCluster, NodeKind, NodeName};
use stripefs_node::configuration::Configuration;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use crate::Arguments;
use crate::clients::{Order, SHARED_PATH, STRIPE_COUNT, STRIPE_SIZE, Totals};
use crate::steps::Step;

/// A rack or a group of clients.
pub struct Worker {
    process: Child,
    output: Lines<BufReader<ChildStdout>>,
}

impl Worker {
    /// `role_option` is `--rack` or `--group`. The worker also gets all arguments of this process.
    pub fn start(role_option: &str, index: usize) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args([role_option, &index.to_string()]).args(std::env::args_os().skip(1));
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let output = BufReader::new(process.stdout.take().context("no output")?).lines();
        Ok(Self { process, output })
    }

    pub async fn read_answer(&mut self) -> Result<Option<Totals>> {
        Ok(serde_json::from_str(&self.output.next_line().await?.context("a worker has exited")?)?)
    }

    fn get_process_id(&self) -> Result<u32> {
        self.process.id().context("a worker has exited")
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let id = self.process.id().and_then(|id| Pid::from_raw(id as i32));
        Ok(kill_process(id.context("a worker has exited")?, signal)?)
    }
}

pub async fn send_order(groups: &mut [Worker], order: Order) -> Result<Totals> {
    let line = serde_json::to_string(&order)? + "\n";
    for group in groups.iter_mut() {
        group.process.stdin.as_mut().context("no input")?.write_all(line.as_bytes()).await?;
    }
    let mut sum = Totals::default();
    for group in groups {
        let totals = group.read_answer().await?.unwrap_or_default();
        sum.call_count += totals.call_count;
        sum.slowest_call = sum.slowest_call.max(totals.slowest_call);
        sum.error_count += totals.error_count;
        sum.last_error = totals.last_error.or(sum.last_error);
    }
    Ok(sum)
}

fn read_cpu_time(process_id: impl std::fmt::Display) -> Result<Duration> {
    let text = fs::read_to_string(format!("/proc/{process_id}/stat"))?;
    let ticks = text.split(' ').skip(13).take(2).map(str::parse::<u64>).sum::<Result<u64, _>>()?;
    Ok(Duration::from_millis(ticks * 10))
}

fn sum_cpu_times(workers: &[Worker]) -> Result<Duration> {
    workers.iter().map(|worker| read_cpu_time(worker.get_process_id()?)).sum()
}

fn count_descriptors(process_id: impl std::fmt::Display) -> Result<usize> {
    Ok(fs::read_dir(format!("/proc/{process_id}/fd"))?.count())
}

/// Dropping it kills the processes and deletes their data.
pub struct Testbed {
    pub cluster: LocalCluster,
    pub client: Client,
    pub shared_file: File,
    pub racks: Vec<Worker>,
    pub groups: Vec<Worker>,
}

impl Testbed {
    pub async fn start(arguments: &Arguments) -> Result<Self> {
        fs::create_dir(&arguments.directory)
            .with_context(|| format!("cannot create {:?}", arguments.directory))?;
        let launcher = Launcher::for_tools()?;
        // These two servers only lend their credential to the racks.
        let options = ClusterOptions {
            metadata_replica_count: arguments.replica_count,
            server_count: 2,
            mount_count: 0,
            ..Default::default()
        };
        let cluster = LocalCluster::create(&arguments.directory, launcher, &options)?;
        let (mut replica_cpus, mut other_cpus) = (CpuSet::new(), sched_getaffinity(None)?);
        let cpus = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&cpu| other_cpus.is_set(cpu)));
        for &cpu in cpus.iter().take(arguments.replica_cpu_count) {
            replica_cpus.set(cpu);
            other_cpus.unset(cpu);
        }
        // Each process inherits the affinity that this thread has at its start.
        sched_setaffinity(None, if arguments.replica_cpu_count > 0 { &replica_cpus } else { &other_cpus })?;
        for node in cluster.list_nodes(NodeKind::Metadata)? {
            let directory = cluster.get_node_directory(node);
            let mut configuration = Configuration::read(&directory)?;
            configuration.process.thread_count = Some(arguments.thread_count);
            configuration.save(&directory)?;
            cluster.start_node(node)?;
        }
        sched_setaffinity(None, &other_cpus)?;
        let (mut racks, mut groups) = (Vec::new(), Vec::new());
        for index in 0..arguments.rack_count {
            racks.push(Worker::start("--rack", index)?);
        }
        for index in 0..arguments.group_count {
            groups.push(Worker::start("--group", index)?);
        }
        for worker in racks.iter_mut().chain(&mut groups) {
            worker.read_answer().await?;
        }
        let client = Client::connect(&cluster.get_client_options()?).await?;
        let options = OpenOptions {
            striping: Some(Striping::new(STRIPE_SIZE, StripeCount::AtMost(STRIPE_COUNT as u32))),
            ..OpenOptions::for_creating(0o644)
        };
        let shared_file = client.open_path(&get_current_user(), SHARED_PATH, &options).await?;
        shared_file.write_at(0, vec![1; (STRIPE_COUNT * STRIPE_SIZE) as usize].into()).await?;
        Ok(Self { cluster, client, shared_file, racks, groups })
    }

    pub async fn find_leader(&self) -> Result<NodeName> {
        let replicas = self.client.get_administration().get_status().await?.metadata_replicas;
        let index = replicas.iter().position(|replica| replica.is_leader);
        Ok(NodeName::for_metadata(index.context("no replica leads")?))
    }

    /// Returns each metadata replica's CPU time, which is zero if it has been killed.
    fn measure_cpu_times(&self) -> Result<Vec<Duration>> {
        let measure_node = |node| {
            let Some(id) = self.cluster.find_process_id(node)? else { return Ok(Duration::ZERO) };
            read_cpu_time(id)
        };
        self.cluster.list_nodes(NodeKind::Metadata)?.into_iter().map(measure_node).collect()
    }

    pub async fn measure_leader_cpu_time(&self) -> Result<Duration> {
        let leader = self.find_leader().await?;
        Ok(self.measure_cpu_times()?[leader.index])
    }

    fn count_log_lines(&self, text: &str) -> Result<usize> {
        let count_lines =
            |node| Ok(fs::read_to_string(self.cluster.get_log_path(node))?.matches(text).count());
        self.cluster.list_nodes(NodeKind::Metadata)?.into_iter().map(count_lines).sum()
    }

    /// The three counts of events are since the start of the run.
    pub async fn measure_step(&mut self, step: Step) -> Result<Value> {
        let (start_time, start_cpu_times) = (Instant::now(), self.measure_cpu_times()?);
        let start_worker_times = [sum_cpu_times(&self.racks)?, sum_cpu_times(&self.groups)?];
        let result = self.run_step(step).await?;
        let worker_times = [sum_cpu_times(&self.racks)?, sum_cpu_times(&self.groups)?];
        let (duration, cpu_times) = (start_time.elapsed(), self.measure_cpu_times()?);
        let get_percentage = |(end, start): (Duration, Duration)| {
            (end.saturating_sub(start).div_duration_f64(duration) * 100.0) as u64
        };
        let cpu_percentages: Vec<_> =
            std::iter::zip(cpu_times, start_cpu_times).map(get_percentage).collect();
        let worker_percentages: Vec<_> =
            std::iter::zip(worker_times, start_worker_times).map(get_percentage).collect();
        let rack_descriptors = self.racks.iter().map(|rack| count_descriptors(rack.get_process_id()?));
        let max_rack_descriptor_count = rack_descriptors.collect::<Result<Vec<_>>>()?.into_iter().max();
        let totals = send_order(&mut self.groups, Order::Report).await?;
        let status_time = Instant::now();
        let leader = self.find_leader().await?;
        let status_ms = status_time.elapsed().as_millis();
        let process_id = self.cluster.find_process_id(leader)?.context("the leader has exited")?;
        let process = format!("/proc/{process_id}");
        let memory = fs::read_to_string(format!("{process}/statm"))?;
        let page_count: u64 = memory.split(' ').nth(1).context("statm has no second field")?.parse()?;
        Ok(json!({
            "a_step": format!("{step:?}"),
            "ms": duration.as_millis(),
            "result": result,
            "calls": totals.call_count,
            "slowest_ms": totals.slowest_call.as_millis(),
            "errors": (totals.error_count, totals.last_error),
            "cpu_percent": cpu_percentages,
            "racks_and_groups_cpu_percent": worker_percentages,
            "rack_descriptors": max_rack_descriptor_count,
            "leader": {
                "process_id": process_id.to_string(),
                "mib": page_count / 256,
                "descriptors": count_descriptors(process_id)?,
                "threads": fs::read_dir(format!("{process}/task"))?.count(),
            },
            "status_ms": status_ms,
            "terms": self.count_log_lines("this metadata replica leads")?,
            "servers_down": self.count_log_lines("storage server is down")?,
            "sessions_expired": self.count_log_lines("expired session")?,
        }))
    }
}

impl Drop for Testbed {
    fn drop(&mut self) {
        if let Err(error) = self.cluster.delete() {
            eprintln!("cannot delete the cluster: {error:#}");
        }
    }
}
