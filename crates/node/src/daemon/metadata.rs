//! The metadata replica's process.

use std::fs;
use std::mem::ManuallyDrop;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{getegid, geteuid};
use stripefs_consensus::{RaftOptions, RaftStore, ReplicatedStore};
use stripefs_layout::MetadataNodeId;
use stripefs_metadata::{
    BackupSchedule, MetadataOptions, MetadataService, MetadataStateMachine, RootDirectory, list_revoked_names,
};
use stripefs_protocol::Frame;
use stripefs_protocol::archive::TierLocation;
use stripefs_protocol::metadata::MetadataError;
use stripefs_rpc::{Listener, MetadataClient, RevocationFilter, TlsTransport};
use stripefs_runtime::Runtime;
use tokio::sync::Notify;

use super::{
    build_tokio_runtime, get_thread_count, load_server_credential, resolve_own_address, restrict_directory,
    restrict_new_files, run_node,
};
use crate::configuration::{Configuration, resolve_address};
use crate::disk_record::{DiskRecord, record_directories};
use crate::kind::NodeKind;
use crate::monitoring::node_metrics::add_metadata_metrics;
use crate::monitoring::{log_cluster_events, send_node_reports};

/// Bounds the transfer of leadership, which saves the other replicas an election timeout.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
const REVOCATION_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The pause after a resignation for lack of descriptors doubles within this range, because all replicas may lack them.
const RESIGNATION_PAUSES: RangeInclusive<Duration> = Duration::from_secs(5)..=Duration::from_secs(600);

/// A migration takes about 2 ms of the leader's CPU time, so this is a fifth of each thread.
const BUSY_MIGRATION_RATE_PER_THREAD: u32 = 100;
/// Commands are applied by one thread, which migrations above this rate would take from the clients.
const MAX_BUSY_MIGRATION_RATE: u32 = 800;
/// Enough reads to keep a disk busy. Without a limit, a burst of requests starts 512 threads.
const READ_THREAD_COUNT: usize = 32;
const DEFAULT_BACKUP_INTERVAL_SECONDS: u32 = 3600;
const DEFAULT_BACKUP_COUNT: u32 = 24;

pub(super) fn get_address(configuration: &Configuration) -> Result<SocketAddr> {
    let address =
        configuration.metadata.address.as_ref().context("--address or metadata.address is missing")?;
    resolve_own_address(address, configuration)
}

fn get_directory(configuration: &Configuration) -> Result<&Path> {
    configuration.metadata.directory.as_deref().context("--directory or metadata.directory is missing")
}

pub(super) fn get_mounted_directory(configuration: &Configuration) -> Result<&Path> {
    let directory = get_directory(configuration)?;
    DiskRecord::load(configuration.get_directory())?
        .check_mounted(directory)
        .with_context(|| format!("cannot use directory {directory:?}"))?;
    ensure!(directory.is_dir(), "directory {directory:?} does not exist");
    Ok(directory)
}

/// Makes the directory one of a new cluster's initial replicas, which are `metadata_addresses` in order.
pub fn format_metadata_replica(configuration: &Configuration) -> Result<()> {
    let (address, directory) = (get_address(configuration)?, get_directory(configuration)?);
    let names = &configuration.metadata_addresses;
    let resolve_member = |(id, name): (u64, &String)| Ok((MetadataNodeId(id), resolve_address(name)?));
    let members: Vec<_> = (1..).zip(names).map(resolve_member).collect::<Result<_>>()?;
    let (id, _) = members.iter().find(|(_, member_address)| *member_address == address).with_context(|| {
        format!("{address} is not in metadata_addresses {names:?}; a later replica needs `metadata add` instead")
    })?;
    fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
    Ok(RaftStore::format(directory, *id, &members)?)
}

/// Each replica uses its own state, so that a follower refuses a revoked peer's Raft messages too.
async fn follow_revocations(
    store: Arc<RaftStore>,
    filter: Arc<RevocationFilter>,
    transport: Arc<TlsTransport>,
) {
    loop {
        let view = store.get_view();
        if let Ok(Ok(names)) = tokio::task::spawn_blocking(move || list_revoked_names(&*view)).await {
            transport.set_revoked_names(&names);
            filter.set_revoked_names(names);
        }
        tokio::time::sleep(REVOCATION_POLL_INTERVAL).await;
    }
}

/// Followers send each other nothing until an election, which should not wait for their handshakes.
async fn maintain_replica_connections(runtime: Runtime, transport: Arc<TlsTransport>, store: Arc<RaftStore>) {
    let addresses = store.list_replicas().into_iter().map(|replica| replica.address).collect();
    MetadataClient::new(runtime, transport, addresses).maintain_connections().await
}

/// Raft's connections are established, so it would keep a leader that no further node can connect to.
async fn resign_after_listener_stalls(store: Arc<RaftStore>, stall_signal: Arc<Notify>) {
    let mut pause = *RESIGNATION_PAUSES.start();
    loop {
        stall_signal.notified().await;
        if store.get_leader_term().is_ok() {
            tracing::warn!("transferring the leadership, because this replica cannot accept connections");
            store.transfer_leadership().await;
            tokio::time::sleep(pause).await;
            pause = (2 * pause).min(*RESIGNATION_PAUSES.end());
        }
    }
}

pub fn run_metadata_replica(configuration: &Configuration, override_startup_probe: bool) -> Result<()> {
    let (address, directory) = (get_address(configuration)?, get_mounted_directory(configuration)?);
    let credential = load_server_credential(configuration)?;
    let seed_addresses = configuration.resolve_metadata_addresses()?;
    let raft_options = RaftOptions {
        address: Some(address),
        seed_addresses,
        override_startup_probe,
        ..RaftOptions::new(directory)
    };
    let squashes_root = configuration.metadata.squash_root.unwrap_or(true);
    let mut options = MetadataOptions {
        squashes_root,
        credential_name: credential.get_name().into(),
        // A user who starts a cluster without being root can then write to it.
        root_directory: RootDirectory {
            uid: geteuid().as_raw(),
            gid: getegid().as_raw(),
            // With root squashed, no client could otherwise create the first file.
            mode: if squashes_root { 0o1777 } else { 0o755 },
        },
        ..MetadataOptions::default()
    };
    let thread_count = get_thread_count(&configuration.process);
    options.controller.busy_migration_rate =
        BUSY_MIGRATION_RATE_PER_THREAD.saturating_mul(thread_count as u32).min(MAX_BUSY_MIGRATION_RATE);
    if let Some(seconds) = configuration.metadata.hot_file_timeout_seconds {
        options.controller.hot_file_timeout = std::time::Duration::from_secs(seconds.into());
    }
    if let Some(seconds) = configuration.metadata.repack_age_seconds {
        options.controller.repack_age = std::time::Duration::from_secs(seconds.into());
    }
    options.trash_retention =
        configuration.metadata.trash_retention_seconds.map(|seconds| Duration::from_secs(seconds.into()));
    options.controller.placement_seed = configuration.metadata.placement_seed.map(u64::from);
    let backup_seconds =
        configuration.metadata.backup_interval_seconds.unwrap_or(DEFAULT_BACKUP_INTERVAL_SECONDS);
    options.backup_schedule = (backup_seconds > 0).then(|| BackupSchedule {
        interval: Duration::from_secs(backup_seconds.into()),
        retained_count: configuration.metadata.backup_count.map_or(DEFAULT_BACKUP_COUNT, Into::into),
        cluster_id: credential.get_cluster_id().into(),
    });
    if let Some(path) = &configuration.metadata.default_tier {
        // Each replica's path must be the same. If the directory is missing, the storage servers report it.
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        options.controller.default_tier = Some(TierLocation::Directory { path });
    }
    // The state holds the cluster's capability key and the archive tier's access keys.
    restrict_new_files();
    restrict_directory(directory)?;
    // The service's reads block on the disk. On the same threads as Raft they would delay its heartbeats.
    // Like the main runtime, this one lasts until the process exits.
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(thread_count).max_blocking_threads(READ_THREAD_COUNT).enable_all();
    let service_tokio = ManuallyDrop::new(builder.build()?);
    // Thousands of clients' connections must delay neither Raft, nor wait for the service with their keepalives.
    let client_tokio = ManuallyDrop::new(build_tokio_runtime(NodeKind::Metadata, &configuration.process)?);
    let service_runtime = Runtime::from_tokio(service_tokio.handle().clone());
    run_node(NodeKind::Metadata, &configuration.process, async |context| {
        record_directories(configuration.get_directory(), [directory].into_iter());
        let listener =
            Listener::bind(address, &credential).with_context(|| format!("cannot listen on {address}"))?;
        let transport = TlsTransport::new(&credential);
        let start = RaftStore::start(raft_options, Arc::new(MetadataStateMachine), transport.clone());
        let Some(store) = context.run_until_signal(start).await.transpose()? else { return Ok(()) };
        // This replica names the leader, whatever has become of the configured ones.
        let reporter = MetadataClient::new(context.runtime.clone(), transport.clone(), vec![address]);
        let service = MetadataService::start(service_runtime, transport.clone(), store.clone(), options);
        context.runtime.spawn(maintain_replica_connections(
            context.runtime.clone(),
            transport.clone(),
            store.clone(),
        ));
        let refusal = Frame::encode(&Err::<(), _>(MetadataError::Revoked));
        let filter = RevocationFilter::new(store.create_service(service.clone()), refusal);
        context.runtime.spawn(follow_revocations(store.clone(), filter.clone(), transport));
        context.runtime.spawn(resign_after_listener_stalls(store.clone(), listener.get_stall_signal()));
        context.runtime.spawn(listener.serve_with_client_runtime(filter, client_tokio.handle().clone()));
        context.runtime.spawn(send_node_reports(
            context.runtime.clone(),
            reporter,
            (credential.get_name().into(), address),
            None,
        ));
        context.runtime.spawn(log_cluster_events(service.clone()));
        context.metrics.set_source(move |scrape| {
            let service = service.clone();
            async move { add_metadata_metrics(&scrape, &service).await }
        });
        tracing::info!(%address, "the metadata replica is listening");
        context.report_ready()?;
        if let Some(error) = context.run_until_signal(store.wait_for_failure()).await {
            return Err(error.into());
        }
        let _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, store.shutdown()).await;
        Ok(())
    })
}
