//! Migration benchmarks on a local cluster whose servers have separate bandwidth limits.
//!
//! `cargo run --release -p stripefs-bench --example migration_benchmark -- SCENARIO` prints one line of JSON. It fails on an
//! I/O error or a wrong byte. `docs/operator/performance.md` has the results.

mod bench;
mod drain;
mod hot_file;
mod rebalance;
mod restore;
mod small_files;
mod swap;
mod workload;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// The parent of the cluster's temporary directory
    #[arg(long, global = true, default_value = "/dev/shm")]
    directory: PathBuf,
    #[command(subcommand)]
    scenario: Scenario,
}

#[derive(Subcommand)]
enum Scenario {
    HotFile(hot_file::HotFile),
    SlowDestination(hot_file::SlowDestination),
    Drain(drain::Drain),
    Checkpoint(drain::Checkpoint),
    SwapLatency(swap::SwapLatency),
    Rebalance(rebalance::Rebalance),
    Restore(restore::Restore),
    SmallFiles(small_files::SmallFiles),
}

#[tokio::main]
async fn run_scenario(Arguments { directory, scenario }: Arguments) -> Result<serde_json::Value> {
    match scenario {
        Scenario::HotFile(scenario) => scenario.run_scenario(&directory).await,
        Scenario::SlowDestination(scenario) => scenario.run_scenario(&directory).await,
        Scenario::Checkpoint(scenario) => scenario.run_scenario(&directory).await,
        Scenario::Drain(scenario) => scenario.run_scenario(&directory).await,
        Scenario::Rebalance(scenario) => scenario.run_scenario(&directory).await,
        Scenario::Restore(scenario) => scenario.run_scenario(&directory).await,
        Scenario::SmallFiles(scenario) => scenario.run_scenario(&directory).await,
        Scenario::SwapLatency(scenario) => scenario.run_scenario(&directory).await,
    }
}

fn main() -> Result<()> {
    println!("{}", run_scenario(Arguments::parse())?);
    Ok(())
}
