//! The flags that describe a run.

use anyhow::{Result, bail, ensure};
use clap::{Args, value_parser};
use serde::{Deserialize, Serialize};
use stripefs_layout::{MAX_STRIPE_COUNT, MAX_STRIPE_SIZE};
use stripefs_terminal::size::parse_size;

use crate::scenarios::Scenario;

pub const MAX_COUNT: u64 = 1_000_000;
const MAX_SECONDS: u64 = 7 * 24 * 3600;

/// The flags on which all parts must agree.
#[derive(Args, Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// What to run, in this order [default: all that the credential permits]
    #[arg(long = "scenario", value_name = "NAME,...", value_delimiter = ',')]
    pub scenarios: Vec<Scenario>,
    /// The length of each timed phase
    #[arg(long, value_name = "SECONDS", default_value = "3", value_parser = value_parser!(u64).range(1..=MAX_SECONDS))]
    pub duration: u64,
    /// Simulated clients, each with its own session and connections
    #[arg(long = "clients", value_name = "COUNT", default_value = "64", value_parser = value_parser!(u64).range(2..=MAX_COUNT))]
    pub client_count: u64,
    /// The mean number of calls that a simulated client makes per second
    #[arg(long = "rate", value_name = "COUNT", default_value = "1", value_parser = value_parser!(u64).range(1..=MAX_COUNT))]
    pub call_rate: u64,
    /// Writers of the shared file; in `queue`, clients that make calls without pause
    #[arg(long = "writers", value_name = "COUNT", default_value = "16", value_parser = value_parser!(u64).range(1..=MAX_COUNT))]
    pub writer_count: u64,
    /// The largest size of the writers' file
    #[arg(long, default_value = "1G", value_parser = parse_size)]
    pub size: u64,
    /// The size of each of their writes
    #[arg(long, value_name = "SIZE", default_value = "1M", value_parser = parse_record_size)]
    pub record_size: u64,
    /// The stripe count of the shared file in `checkpoint`, `open` and `swap`
    #[arg(long, value_name = "COUNT", default_value = "32", value_parser = value_parser!(u32).range(1..=i64::from(MAX_STRIPE_COUNT)))]
    pub stripe_count: u32,
    /// Drain these servers during `checkpoint`, and leave them drained
    #[arg(long = "drain", value_name = "SERVER")]
    pub drained_servers: Vec<String>,
    /// Files that `queue` migrates
    #[arg(long = "files", value_name = "COUNT", default_value = "200", value_parser = value_parser!(u64).range(1..=50_000))]
    pub file_count: u64,
    /// The size of each of those files
    #[arg(long, value_name = "SIZE", default_value = "1M", value_parser = parse_record_size)]
    pub file_size: u64,
    /// In `network`, the last COUNT parts only receive; start those on the storage machines [default: all send and receive]
    #[arg(long = "receivers", value_name = "COUNT", value_parser = value_parser!(u64).range(1..))]
    pub receiver_count: Option<u64>,
    /// The TCP port on which `network` receives [default: any free port]
    #[arg(long)]
    pub port: Option<u16>,
    /// The longest wait for the other parts, a drain, or any other step
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = value_parser!(u64).range(1..=MAX_SECONDS))]
    pub timeout: u64,
}

fn parse_record_size(text: &str) -> Result<u64> {
    let size = parse_size(text)?;
    ensure!((1..=MAX_STRIPE_SIZE).contains(&size), "the size must be between 1 and {MAX_STRIPE_SIZE} bytes");
    Ok(size)
}

impl Settings {
    pub fn select_scenarios(&self, is_administrator: bool, part_count: u64) -> Result<Vec<Scenario>> {
        let is_permitted = |scenario: &Scenario| is_administrator || !scenario.needs_administrator();
        let scenarios = match self.scenarios.as_slice() {
            [] => Scenario::list_defaults(part_count).filter(is_permitted).collect(),
            scenarios => scenarios.to_vec(),
        };
        if let Some(scenario) = scenarios.iter().find(|scenario| !is_permitted(scenario)) {
            bail!("scenario {} needs an administrator's credential in part 0", scenario.get_name());
        }
        if !self.drained_servers.is_empty() {
            ensure!(is_administrator, "--drain needs an administrator's credential in part 0");
            ensure!(scenarios.contains(&Scenario::Checkpoint), "--drain needs the scenario checkpoint");
        }
        Ok(scenarios)
    }
}
