//! Runs calls on several clients, and reports their latency and the nodes' CPU time and memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use stripefs_client::Client;
use stripefs_local::{LocalCluster, NodeKind};
use tokio::task::JoinSet;

const CLIENT_COUNT: usize = 16;

pub struct Meter {
    pub cluster: LocalCluster,
    pub clients: Vec<Client>,
}

pub fn round_figure(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

pub fn describe_latencies(mut latencies: Vec<Duration>) -> Value {
    latencies.sort_unstable();
    let [median, p99, maximum] = [50, 99, 100].map(|percent| {
        let latency = latencies.get(latencies.len().saturating_sub(1) * percent / 100);
        latency.map(|latency| round_figure(latency.as_secs_f64() * 1000.0))
    });
    json!({ "count": latencies.len(), "median_ms": median, "p99_ms": p99, "maximum_ms": maximum })
}

impl Meter {
    pub async fn connect(cluster: LocalCluster) -> Result<Self> {
        let options = cluster.get_client_options()?;
        let clients =
            futures::future::try_join_all((0..CLIENT_COUNT).map(|_| Client::connect(&options))).await?;
        Ok(Self { cluster, clients })
    }

    /// Returns the field that `parse` finds in `/proc/PID/NAME`, for each running node of `kind`.
    fn read_processes(&self, kind: NodeKind, name: &str, parse: fn(&str) -> Option<u64>) -> Result<Vec<u64>> {
        let mut values = Vec::new();
        for node in self.cluster.list_nodes(kind)? {
            if let Some(id) = self.cluster.find_process_id(node)? {
                let text = std::fs::read_to_string(format!("/proc/{id}/{name}"))?;
                values.push(parse(&text).with_context(|| format!("cannot parse /proc/{id}/{name}"))?);
            }
        }
        Ok(values)
    }

    /// Returns microseconds for each metadata replica, and for all storage servers together.
    pub fn read_cpu_times(&self) -> Result<Vec<u64>> {
        let parse = |text: &str| {
            let fields = text.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
            fields.map(|ticks| Some(ticks.parse::<u64>().ok()? * 10_000)).sum()
        };
        let mut times = self.read_processes(NodeKind::Metadata, "stat", parse)?;
        times.push(self.read_processes(NodeKind::Storage, "stat", parse)?.iter().sum());
        Ok(times)
    }

    /// Returns the CPU microseconds per call since `start_times` were read.
    pub fn describe_cpu_times(&self, start_times: Vec<u64>, call_count: u64) -> Result<Value> {
        let times = self.read_cpu_times()?.into_iter().zip(start_times);
        let mut times: Vec<_> =
            times.map(|(end, start)| end.saturating_sub(start) / call_count.max(1)).collect();
        let storage = times.pop();
        Ok(json!({ "leader": times.iter().max(), "follower": times.iter().min(), "storage": storage }))
    }

    /// Returns the anonymous resident MiB of each metadata replica.
    pub fn measure_memory(&self) -> Result<Vec<u64>> {
        self.read_processes(NodeKind::Metadata, "status", |text| {
            let field =
                text.lines().find_map(|line| line.strip_prefix("RssAnon:")?.split_whitespace().next());
            Some(field?.parse::<u64>().ok()? / 1024)
        })
    }

    /// Runs `call` with the indexes from 0, until `duration` or `call_limit` is reached. Prints the report, and
    /// returns the number of calls.
    pub async fn measure_calls<F: Future<Output = Result<()>> + Send>(
        &self,
        phase: &str,
        concurrency: usize,
        (duration, call_limit): (Duration, u64),
        call: impl Fn(Client, u64) -> F + Clone + Send + 'static,
    ) -> Result<u64> {
        let (start_time, cpu_times) = (Instant::now(), self.read_cpu_times()?);
        let (next_index, mut tasks) = (Arc::new(AtomicU64::new(0)), JoinSet::new());
        for client in self.clients.iter().cycle().take(concurrency) {
            let (client, next_index, call) = (client.clone(), next_index.clone(), call.clone());
            tasks.spawn(async move {
                let mut latencies = Vec::new();
                while start_time.elapsed() < duration
                    && let index = next_index.fetch_add(1, Ordering::Relaxed)
                    && index < call_limit
                {
                    let call_time = Instant::now();
                    let result = call(client.clone(), index);
                    result.await?;
                    latencies.push(call_time.elapsed());
                }
                anyhow::Ok(latencies)
            });
        }
        let latencies = tasks.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat();
        let call_count = latencies.len() as u64;
        let report = json!({
            "phase": phase,
            "concurrency": concurrency,
            "calls_s": (call_count as f64 / start_time.elapsed().as_secs_f64()).round(),
            "cpu_us": self.describe_cpu_times(cpu_times, call_count)?,
            "latency": describe_latencies(latencies),
            "memory_mib": self.measure_memory()?.iter().max(),
        });
        println!("{report}");
        Ok(call_count)
    }
}
