//! The mount's two processes: a supervisor that holds the connection to the kernel, and a worker that serves it.

mod channel;
mod cleaner;
mod connections;
mod supervisor;
mod worker;
mod worker_process;

use anyhow::Result;
pub use cleaner::{CLEANER_NAME, run_cleaner};
pub use connections::abort_connections;
use worker_process::WORKER_NAME;

use crate::configuration::Configuration;

/// Starts the error of a mount that fails because this machine or user has no FUSE.
pub const FUSE_UNAVAILABLE_MESSAGE: &str = "FUSE is unavailable";

pub fn run_mount(configuration: &Configuration) -> Result<()> {
    if std::env::args_os().next().is_some_and(|name| name.as_encoded_bytes() == WORKER_NAME.to_bytes()) {
        worker::run_worker(configuration)
    } else {
        supervisor::run_supervisor(configuration)
    }
}
