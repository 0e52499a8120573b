//! Runs one node in the foreground.

mod counter_record;
mod learned_settings;
mod metadata;
pub mod metadata_restore;
mod mount;
mod restored_tier;
mod storage;

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
pub use metadata::{format_metadata_replica, run_metadata_replica};
pub use mount::{CLEANER_NAME, FUSE_UNAVAILABLE_MESSAGE, abort_connections, run_cleaner, run_mount};
pub use storage::run_storage_server;
use stripefs_rpc::{Credential, Role};
use stripefs_runtime::Runtime;
use stripefs_terminal::signals::StopSignals;

use crate::configuration::{Configuration, ProcessSettings, resolve_address};
use crate::kind::NodeKind;
use crate::monitoring::logging::start_logging;
use crate::monitoring::metrics::MetricsEndpoint;
use crate::pid_file::PidFile;

const MAX_DEFAULT_THREAD_COUNT: usize = 16;
const MEMORY_RELEASE_INTERVAL: Duration = Duration::from_secs(5);

pub fn get_default_thread_count() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get).min(MAX_DEFAULT_THREAD_COUNT)
}

/// What every kind of node gets from its process.
struct NodeContext {
    runtime: Runtime,
    metrics: Arc<MetricsEndpoint>,
    signals: StopSignals,
    pid_file: Option<PidFile>,
}

impl NodeContext {
    fn report_ready(&self) -> Result<()> {
        self.pid_file.iter().try_for_each(PidFile::report_ready).context("cannot write pid_file")?;
        report_ready_to_supervisor();
        Ok(())
    }

    /// Returns `None` if a signal arrives first.
    async fn run_until_signal<T>(&mut self, task: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            output = task => Some(output),
            () = self.signals.wait_for_signal() => {
                tracing::info!("stopping on a signal");
                None
            }
        }
    }
}

/// Tells systemd or `mount.stripefs`, if one of them has started this process.
fn report_ready_to_supervisor() {
    if let Err(error) = sd_notify::notify(&[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "cannot write to $NOTIFY_SOCKET");
    }
}

fn get_thread_count(settings: &ProcessSettings) -> usize {
    settings.thread_count.map_or_else(get_default_thread_count, NonZeroUsize::get)
}

fn build_tokio_runtime(kind: NodeKind, settings: &ProcessSettings) -> io::Result<tokio::runtime::Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if matches!(kind, NodeKind::Storage | NodeKind::Mount) {
        // Each target limits its own threads. With a common limit, backlogged disks would starve the others.
        // In a mount, blocked notifications would starve the call that releases them.
        builder.max_blocking_threads(u32::MAX as usize);
    }
    builder.worker_threads(get_thread_count(settings)).enable_all().build()
}

/// The allocator returns free pages to the kernel only during later calls, which an idle node does not make.
async fn release_free_memory() {
    loop {
        tokio::time::sleep(MEMORY_RELEASE_INTERVAL).await;
        drop(tokio::task::spawn_blocking(|| mimalloc::collect(false)).await);
    }
}

fn run_node(
    kind: NodeKind,
    settings: &ProcessSettings,
    node: impl AsyncFnOnce(&mut NodeContext) -> Result<()>,
) -> Result<()> {
    // A task that panics leaves protocol state half changed, whereas the protocol tolerates a crash.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        report_panic(information);
        std::process::abort();
    }));
    let pid_file = settings.pid_file.as_deref().map(PidFile::lock).transpose()?;
    let log_counters = start_logging(settings)?;
    let tokio = build_tokio_runtime(kind, settings)?;
    let runtime = Runtime::from_tokio(tokio.handle().clone());
    tokio.spawn(log_counters.clone().run_refills());
    let metrics = tokio.block_on(MetricsEndpoint::start(settings.metrics_address, kind, log_counters))?;
    let mut context = NodeContext {
        runtime,
        metrics,
        signals: tokio.block_on(async { StopSignals::install() })?,
        pid_file,
    };
    tokio.spawn(release_free_memory());
    let result = tokio.block_on(node(&mut context));
    // Everything acknowledged is durable, so a node stops as in a crash, without waiting for its tasks.
    // The PID file stays locked until the process is gone.
    std::mem::forget((tokio, context));
    result
}

/// Resolves the address at which a node listens, and which it reports to other nodes.
pub fn resolve_own_address(name: &str, configuration: &Configuration) -> Result<SocketAddr> {
    let address = resolve_address(name)?;
    // Debian maps a machine's own name to 127.0.1.1.
    ensure!(
        !address.ip().is_loopback()
            || configuration.resolve_metadata_addresses()?.iter().all(|peer| peer.ip().is_loopback()),
        "address {name:?} resolves to {address}, which other machines cannot reach; correct /etc/hosts"
    );
    Ok(address)
}

fn load_server_credential(configuration: &Configuration) -> Result<Credential> {
    let credential = configuration.load_credential()?;
    let (path, role) = (&configuration.credential, credential.get_role());
    ensure!(
        role == Role::Server,
        "credential {path:?} has the role {role:?}; issue one with `--role server`"
    );
    Ok(credential)
}

/// Makes the files that this process creates accessible only to its own user.
fn restrict_new_files() {
    rustix::process::umask(0o077.into());
}

fn restrict_directory(directory: &std::path::Path) -> Result<()> {
    rustix::fs::chmod(directory, 0o700.into())
        .with_context(|| format!("cannot set the mode of {directory:?} to 0700"))
}

#[cfg(test)]
mod tests {
    use std::sync::{RwLock, mpsc};

    use super::*;

    #[test]
    fn backlogged_disks_leave_a_storage_server_threads_for_its_other_disks() {
        // Twelve disks with all their 48 threads exceed tokio's default of 512.
        const BLOCKED_READ_COUNT: usize = 12 * 48;
        let tokio = build_tokio_runtime(NodeKind::Storage, &ProcessSettings::default()).unwrap();
        let (disks, (sender, receiver)) = (Arc::new(RwLock::new(())), mpsc::channel());
        let _backlog = disks.write().unwrap();
        for _ in 0..BLOCKED_READ_COUNT {
            let disks = disks.clone();
            tokio.spawn_blocking(move || drop(disks.read()));
        }
        tokio.spawn_blocking(move || sender.send(()));
        receiver.recv_timeout(Duration::from_secs(60)).unwrap();
    }
}
