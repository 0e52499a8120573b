//! Loads the control plane on one machine, by default with 400 storage servers and 3,000 clients.
//!
//! The metadata replicas are ordinary processes. Each rack of storage servers, with disks in memory, and each
//! group of clients is one process with one thread. All connections use TLS.
//!
//! `cargo run --release -p stripefs-bench --example control_plane_benchmark -- STEP...` prints one line of JSON for each step.
//! `journal/control-plane-scale.md` has the results.

mod clients;
mod rack;
mod steps;
mod testbed;

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// The cluster's directory. Its logs remain there.
    #[arg(long, default_value = "/dev/shm/control-plane-benchmark")]
    directory: PathBuf,
    #[arg(long, default_value_t = 20)]
    rack_count: usize,
    /// Storage servers in each rack
    #[arg(long, default_value_t = 20)]
    rack_size: usize,
    /// Targets in each storage server
    #[arg(long, default_value_t = 1)]
    target_count: usize,
    /// Groups of 100 clients
    #[arg(long, default_value_t = 30)]
    group_count: usize,
    #[arg(long, default_value_t = 5)]
    replica_count: usize,
    /// The `thread_count` of each metadata replica
    #[arg(long, default_value = "4")]
    thread_count: std::num::NonZeroUsize,
    /// The CPUs that only the metadata replicas use. Otherwise the leader competes with a process for each rack and group.
    #[arg(long, default_value_t = 0)]
    replica_cpu_count: usize,
    /// Make the clients cache under read leases and get page leases, as mounts do
    #[arg(long)]
    cache: bool,
    /// Be the rack with this index
    #[arg(long, hide = true)]
    rack: Option<usize>,
    /// Be the client group with this index
    #[arg(long, hide = true)]
    group: Option<usize>,
    steps: Vec<steps::Step>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if arguments.rack.or(arguments.group).is_some() {
        // The kernel shares the CPUs among sessions, so a worker then gets as much as a replica.
        rustix::process::setsid()?;
        rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    }
    if let Some(index) = arguments.rack {
        return rack::run_rack(&arguments, index).await;
    } else if let Some(index) = arguments.group {
        return clients::run_group(&arguments.directory, index, arguments.cache).await;
    }
    let mut testbed = testbed::Testbed::start(&arguments).await?;
    for &step in &arguments.steps {
        println!("{}", testbed.measure_step(step).await?);
    }
    Ok(())
}
