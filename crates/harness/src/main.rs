//! The fault harness for real processes and mounts. docs/internals/testing.md describes its use.

mod administrator;
mod cell;
mod check;
mod disk_image;
mod fault;
mod history;
mod injector;
mod lifecycle;
mod local_run;
mod read_errors;
mod user;
mod workload;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

use crate::administrator::Administrator;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Record client calls while nodes fail, and check them against the guarantees
#[derive(Parser)]
enum Command {
    Run(local_run::RunArguments),
    Workload(workload::WorkloadArguments),
    Lifecycle(lifecycle::LifecycleArguments),
    /// The child process of a workload
    #[command(hide = true)]
    Caller,
    /// Check a workload's history, and print the stall of each kind of fault
    Check {
        history: PathBuf,
        /// One JSON object per fault, with kind, start and end (Unix seconds), and optionally target,
        /// is_outage, hides_data, paused_mounts, stopped_mounts, killed_mounts and expired_mounts
        #[arg(long, value_name = "FILE")]
        faults: Option<PathBuf>,
    },
    /// Require full redundancy and a clean fsck, remove the workloads' files, and require that the cluster stores nothing
    Settle {
        /// An administrator's directory
        #[arg(long, value_name = "DIR")]
        cluster: PathBuf,
        mount_point: PathBuf,
    },
}

fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Run(arguments) => arguments.run_command(),
        Command::Workload(arguments) => arguments.run_command(),
        Command::Lifecycle(arguments) => arguments.run_command(),
        Command::Caller => workload::serve_requests(),
        Command::Check { history, faults } => check::check_files(&history, faults.as_deref()),
        Command::Settle { cluster, mount_point } => {
            Administrator::connect(&cluster)?.settle_cluster(&mount_point)
        }
    }
}

fn main() -> ExitCode {
    match run_command(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("stripefs-harness: {error:#}");
            ExitCode::FAILURE
        }
    }
}
