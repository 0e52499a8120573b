//! Benchmarks of the metadata service. Each prints one line of JSON per phase, and fails on a wrong answer.
//!
//! `docs/operator/scaling.md` has the results of `load` and `scale`, and `docs/operator/performance.md` those of `calls`.

mod calls;
mod load;
mod meter;
mod population;
mod scale;
mod stub_servers;

use anyhow::Result;
use clap::{Parser, Subcommand};
use stripefs_local::Launcher;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    scenario: Scenario,
}

#[derive(Subcommand)]
enum Scenario {
    Calls(calls::Calls),
    Load(load::Load),
    Scale(scale::Scale),
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { scenario } = Arguments::parse();
    let launcher = Launcher::for_tools()?;
    match scenario {
        Scenario::Calls(scenario) => scenario.run_scenario(launcher).await,
        Scenario::Load(scenario) => scenario.run_scenario(launcher),
        Scenario::Scale(scenario) => scenario.run_scenario(launcher).await,
    }
}
