//! The storage server's process.

mod pending_targets;
mod target_probe;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use stripefs_engine::{DiskOptions, DiskStore, FlashOptions, MountCheck, OpenError, Store, needs_flash};
use stripefs_protocol::Frame;
use stripefs_protocol::metadata::ListRevokedNames;
use stripefs_protocol::storage::StorageError;
use stripefs_protocol::timing::MEMBERSHIP_POLL_INTERVAL;
use stripefs_rpc::{Listener, MetadataClient, RevocationFilter, TlsTransport, follow_membership};
use stripefs_runtime::Runtime;
use stripefs_storage::{StorageOptions, StorageServer};

use self::pending_targets::PendingTargets;
use self::target_probe::{TargetDevice, count_sharing_targets};
use super::counter_record::{CounterRecord, delete_unused_records, list_final_counters};
use super::learned_settings::{load_learned_settings, save_revoked_names};
use super::{
    load_server_credential, report_ready_to_supervisor, resolve_own_address, restrict_directory,
    restrict_new_files, run_node,
};
use crate::configuration::Configuration;
use crate::disk_record::{DiskRecord, check_flash_mount, record_directories};
use crate::kind::NodeKind;
use crate::monitoring::node_metrics::add_storage_metrics;
use crate::monitoring::send_node_reports;

const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(3);
const DETACH_TIMEOUT: Duration = Duration::from_secs(6);

/// Recovers all targets in parallel, and leaves out those whose disk is damaged, unless all are.
///
/// The controller repairs the replicas of a target that is left out, and `status` reports it. Any other
/// error is a mistake of the operator, which must not cost a repair.
fn open_targets(
    devices: Vec<TargetDevice>,
    options: DiskOptions,
    flash: Option<(FlashOptions, MountCheck)>,
    pending: &mut PendingTargets,
) -> Result<Vec<(PathBuf, Arc<DiskStore>)>> {
    let directories = devices.iter().map(|(directory, _)| directory.clone()).collect();
    let results = pending.run_step(directories, move |directory| {
        let target_count = count_sharing_targets(&devices, directory);
        DiskStore::open_with_share(directory, options, target_count, flash.clone())
    });
    let has_intact_target = results.iter().any(|(_, result)| result.is_ok());
    let mut stores: Vec<(PathBuf, Arc<DiskStore>)> = Vec::new();
    for (directory, result) in results {
        match result {
            Err(error @ (OpenError::Corrupt(_) | OpenError::Io(_) | OpenError::MissingFlash(_)))
                if has_intact_target =>
            {
                tracing::error!(?directory, %error, "cannot open a target; starting without it");
            }
            result => {
                stores.push((
                    directory.clone(),
                    result.with_context(|| format!("cannot open target {directory:?}"))?,
                ));
                restrict_directory(&directory)?;
            }
        }
    }
    Ok(stores)
}

fn describe_flash(configuration: &Configuration) -> Option<(FlashOptions, MountCheck)> {
    let options = configuration.get_flash_options()?;
    let (directory, flash_directory) = (configuration.get_directory().to_owned(), options.directory.clone());
    Some((options, Arc::new(move || check_flash_mount(&directory, &flash_directory))))
}

/// Returns the targets whose disk is mounted, and the others with their cause, unless all are unmounted. A
/// server whose disk has died then still serves its other disks, and never formats the empty mount point.
fn partition_targets(
    configuration: &Configuration,
    pending: &mut PendingTargets,
) -> Result<(Vec<TargetDevice>, Vec<anyhow::Error>)> {
    let record = DiskRecord::load(configuration.get_directory())?;
    let check_existence = move |target: &Path| {
        record.check_mounted(target).map(|()| match std::fs::metadata(target) {
            Ok(status) => (status.is_dir(), Some(status.dev())),
            Err(error) => {
                (!matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ENOTDIR | libc::EACCES)), None)
            }
        })
    };
    let (mut mounted, mut errors) = (Vec::new(), Vec::new());
    for (target, result) in pending.run_step(configuration.server.targets.clone(), check_existence) {
        match result {
            Ok((true, device)) => mounted.push((target, device)),
            // Creating it would put the data on the parent's disk when the intended disk is not mounted.
            Ok((false, _)) => bail!("target {target:?} is not an existing directory"),
            Err(error) => {
                errors.push(anyhow::Error::new(error).context(format!("cannot open target {target:?}")))
            }
        }
    }
    if mounted.is_empty() {
        return Err(errors.pop().context("--target or server.targets is missing")?);
    }
    Ok((mounted, errors))
}

/// Reports a refusal as a failed start, but holds up neither `systemctl start` nor the boot during an outage.
async fn wait_for_registration<T>(registration: impl Future<Output = T>) -> T {
    let mut registration = pin!(registration);
    if let Ok(result) = tokio::time::timeout(FIRST_CONTACT_TIMEOUT, &mut registration).await {
        return result;
    }
    tracing::warn!("the metadata service does not answer yet");
    report_ready_to_supervisor();
    registration.await
}

fn list_disk_ids(targets: &[(PathBuf, Arc<DiskStore>)]) -> Vec<u128> {
    targets.iter().map(|(_, disk)| disk.get_identity().disk).collect()
}

/// Records the counter of a registered target from now on.
fn activate_target(disk: &DiskStore, directory: &Path) {
    let incarnation = disk.get_label().incarnations.last().copied().unwrap_or_default();
    match CounterRecord::create(disk.get_identity(), incarnation, directory) {
        Ok(record) => disk.set_flush_observer(move |counter| record.write_counter(counter)),
        Err(error) => {
            tracing::warn!(?directory, %error, "cannot record the counter, so a restart counts as a reboot")
        }
    }
}

/// Lets the targets start again without their flash directory. Fails unless all `configured` ones can.
async fn detach_flash(
    runtime: &Runtime,
    configured: &[PathBuf],
    targets: &[(PathBuf, Arc<DiskStore>)],
) -> Result<()> {
    let tasks = configured.iter().map(async |directory| {
        let store = targets.iter().find(|(opened, _)| opened == directory).map(|(_, store)| store.clone());
        let path = directory.clone();
        let task = runtime.run_blocking(move || {
            store.inspect(|store| store.detach_flash());
            needs_flash(&path)
        });
        tokio::time::timeout(DETACH_TIMEOUT, task).await.unwrap_or(true).then_some(directory)
    });
    let attached = Vec::from_iter(futures::future::join_all(tasks).await.into_iter().flatten());
    ensure!(
        attached.is_empty(),
        "the targets {attached:?} have failed, hang or did not open, and may have changes on flash only; keep the flash directory for their next start"
    );
    Ok(())
}

async fn follow_revocations(
    metadata: MetadataClient,
    filter: Arc<RevocationFilter>,
    transport: Arc<TlsTransport>,
    directory: Arc<Path>,
) {
    let mut saved_names = None;
    loop {
        tokio::time::sleep(MEMBERSHIP_POLL_INTERVAL).await;
        if let Ok(names) = metadata.call(ListRevokedNames, None).await {
            transport.set_revoked_names(&names);
            filter.set_revoked_names(names.clone());
            if saved_names.replace(names.clone()).as_ref() != Some(&names) {
                let directory = directory.clone();
                tokio::task::spawn_blocking(move || save_revoked_names(&directory, &names));
            }
        }
    }
}

/// The allocator disables all huge pages, but direct reads are over twice as fast with them on virtual disks.
/// Linux before 6.18 refuses the call.
fn allow_requested_huge_pages() {
    const PR_THP_DISABLE_EXCEPT_ADVISED: libc::c_ulong = 1 << 1;
    // SAFETY: the call takes no pointer.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1u64, PR_THP_DISABLE_EXCEPT_ADVISED, 0u64, 0u64) };
}

pub fn run_storage_server(configuration: &Configuration) -> Result<()> {
    let settings = &configuration.server;
    let address = settings.address.as_ref().context("--address or server.address is missing")?;
    let address = resolve_own_address(address, configuration)?;
    configuration.validate_settings()?;
    let mut pending = PendingTargets::new()?;
    let (devices, target_errors) = partition_targets(configuration, &mut pending)?;

    // The allocator turns them off for the whole process, which includes the buffers for direct I/O.
    _ = rustix::thread::disable_transparent_huge_pages(false);
    let credential = load_server_credential(configuration)?;
    let name = settings.name.clone().unwrap_or_else(|| credential.get_name().into());
    let mut options = StorageOptions {
        failure_domain: settings.failure_domain.clone().unwrap_or_else(|| address.ip().to_string()),
        bandwidth_limit: settings.bandwidth_limit.map(|limit| limit.0),
        pool: settings.pool.clone(),
        ..StorageOptions::new(name.clone(), address)
    };
    if let Some(day_count) = settings.scrub_period_days {
        options.scrub_period = std::time::Duration::from_hours(24) * day_count.get();
    }
    // Targets and a directory tier hold all users' data without their permissions.
    restrict_new_files();
    allow_requested_huge_pages();
    run_node(NodeKind::Storage, &configuration.process, async |context| {
        let runtime = context.runtime.clone();
        let start = async {
            for error in target_errors {
                tracing::error!("{error:#}; starting without it");
            }
            record_directories(
                configuration.get_directory(),
                devices.iter().map(|(directory, _)| directory.as_path()),
            );
            let disk_options = DiskOptions {
                capacity_bytes: settings.capacity_bytes,
                write_cache_bytes: settings.write_cache_bytes,
            };
            let flash = describe_flash(configuration);
            let open = move || (open_targets(devices, disk_options, flash, &mut pending), pending);
            let (opened, mut pending) = runtime.run_blocking(open).await;
            let mut targets = opened?;
            targets
                .iter()
                .for_each(|(_, disk)| disk.set_completion_scope(stripefs_storage::batch_completions));
            options.learned_settings = load_learned_settings(configuration);
            let listener = Listener::bind(address, &credential)
                .with_context(|| format!("cannot listen on {address}"))?;
            let transport = TlsTransport::new(&credential);
            let metadata_addresses = configuration.resolve_metadata_addresses()?;
            tracing::info!(name, ?metadata_addresses, "registering");
            let metadata = MetadataClient::with_tls(runtime.clone(), transport.clone(), metadata_addresses);
            runtime.spawn(follow_membership(
                metadata.clone(),
                Some(configuration.get_address_file()),
                || true,
            ));
            let register_targets = async {
                loop {
                    for directory in pending.list_directories() {
                        tracing::error!(?directory, "starting without a target until it answers");
                        options.has_pending_targets = true;
                    }
                    options.final_counters = list_final_counters(&list_disk_ids(&targets));
                    let omitted = settings
                        .targets
                        .iter()
                        .filter(|&path| targets.iter().all(|(directory, _)| directory != path));
                    options.omitted_targets =
                        omitted.map(|path| path.to_string_lossy().into_owned()).collect();
                    let stores = targets.iter().map(|(_, disk)| disk.clone() as Arc<dyn Store>).collect();
                    let registration = StorageServer::start(
                        runtime.clone(),
                        transport.clone(),
                        metadata.clone(),
                        options.clone(),
                        stores,
                    );
                    if let Some(result) = pending.run_registration(&mut targets, registration).await {
                        return result;
                    }
                }
            };
            let server = wait_for_registration(register_targets).await?;
            delete_unused_records(&list_disk_ids(&targets), &settings.targets);
            targets.iter().for_each(|(directory, disk)| activate_target(disk, directory));
            for (target, (directory, _)) in server.list_target_ids().into_iter().zip(&targets) {
                tracing::info!(%target, ?directory, "serving a target");
            }
            runtime.spawn(send_node_reports(
                runtime.clone(),
                metadata.clone(),
                (credential.get_name().into(), address),
                Some(server.clone()),
            ));
            let refusal = Frame::encode(&Err::<(), _>(StorageError::PermissionDenied));
            let filter = RevocationFilter::new(server.clone(), refusal);
            filter.set_revoked_names(metadata.call(ListRevokedNames, None).await?);
            runtime.spawn(follow_revocations(
                metadata.clone(),
                filter.clone(),
                transport,
                configuration.get_directory().into(),
            ));
            runtime.spawn(listener.serve(filter));
            // This attaches the flash, so no await may follow: a signal would end the start without `detach_flash`.
            targets.iter().for_each(|(_, disk)| disk.start_reclamation());
            anyhow::Ok((server, metadata, pending, targets))
        };
        let Some((server, metadata, mut pending, targets)) =
            context.run_until_signal(start).await.transpose()?
        else {
            return Ok(());
        };
        let source = server.clone();
        context.metrics.set_source(move |scrape| {
            add_storage_metrics(&scrape, &source);
            async {}
        });
        tracing::info!(name, %address, "the storage server is ready");
        context.report_ready()?;
        let serve = async {
            tokio::select! {
                () = server.wait_for_shutdown() => anyhow!(
                    "server {name:?} was removed from the cluster, or another process has registered under its name"
                ),
                () = pending.wait_for_answers(&server) => {
                    tracing::info!("restarting with the targets that have answered");
                    server.report_stop(&metadata).await;
                    pending.restart_process()
                }
            }
        };
        let error = context.run_until_signal(serve).await;
        if error.is_none() {
            server.report_stop(&metadata).await;
        }
        let detachment = match settings.flash_directory {
            Some(_) => detach_flash(&runtime, &settings.targets, &targets).await,
            None => Ok(()),
        };
        error.map_or(detachment, Err)
    })
}
