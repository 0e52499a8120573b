//! The runtime of short commands.

use anyhow::Result;

/// Runs a command that needs few threads. Nodes build their own runtime.
pub(super) fn run_async(command: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(command)
}
