//! Restores the first metadata replica from a backup, the storage servers and the archive tier.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use stripefs_archive::{Archive, Backup, BackupDirectory, Tier, open_tier};
pub use stripefs_metadata::restore::{AbsentServers, FileOutcome, RestoredFile};
use stripefs_metadata::restore::{InventoryService, Obstacle, Restore, ServerReports};
use stripefs_protocol::archive::{AccessKeys, TierLocation};
use stripefs_protocol::metadata::CheckLeader;
use stripefs_rpc::{CallError, Credential, Lane, Listener, TlsTransport, Transport};
use stripefs_runtime::Runtime;
use stripefs_terminal::output::{escape_text, join_items, print_diagnostic};
use tokio::task::block_in_place;

use super::metadata::{get_address, get_mounted_directory};
use super::restored_tier::{load_backup_tier, restore_tier};
use super::{load_server_credential, restrict_directory, restrict_new_files};
use crate::configuration::{Configuration, resolve_address};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CONCURRENT_READ_COUNT: usize = 32;
/// What a file system, a replica without entries, or an interrupted restore leaves in a directory.
const PERMITTED_NAMES: [&str; 6] = ["lost+found", "format", "format.new", "lock", "log", "state"];

pub struct RestoreOptions {
    /// A backup, a directory of backups, or a tier.
    pub source: TierLocation,
    /// Of an S3 tier that is not `source`.
    pub tier_keys: Option<AccessKeys>,
    /// Where this machine finds the tier, if not at the backup's location.
    pub tier: Option<TierLocation>,
    pub is_tier_lost: bool,
    /// Replaces `metadata_addresses` unless it is empty.
    pub replicas: Vec<String>,
    pub absent: AbsentServers,
}

/// Why files may have lost data without being listed.
pub struct UnlistedLosses {
    /// The lost disks may have held a whole file that is newer than the backup.
    pub has_lost_domains: bool,
    pub has_unread_copies: bool,
    /// The backup's records may outrank the labels of a cluster that was restored later.
    pub is_backup_abandoned: bool,
}

/// Returns the addresses of the other replicas. Only one replica may be restored, or there would be two clusters.
async fn check_replicas(
    names: &[String],
    credential: &Credential,
    address: SocketAddr,
) -> Result<Vec<SocketAddr>> {
    let addresses: Result<Vec<_>> = names.iter().map(|name| resolve_address(name)).collect();
    let mut addresses = addresses.context("cannot find a metadata replica (--replicas names others)")?;
    ensure!(
        addresses.first() == Some(&address),
        "{address} is not the first of metadata_addresses {names:?}; restore only that replica, and start the others \
         empty. If the replicas have changed, name them with --replicas"
    );
    let transport: Arc<dyn Transport> = TlsTransport::new(credential);
    for &address in &addresses {
        let reply = transport.call(address, Lane::Control, CheckLeader).await;
        ensure!(
            matches!(reply, Err(CallError::Rpc(_))),
            "a metadata replica is running at {address}; a restore needs all of them stopped"
        );
    }
    addresses.retain(|other| *other != address);
    Ok(addresses)
}

/// `metadata_addresses` needs no change when a replica is replaced, so it may list retired ones. If `last_known` lacks
/// this replica, the configuration is newer than it.
fn check_last_known_replicas(
    address: SocketAddr,
    other_addresses: &[SocketAddr],
    last_known: &[SocketAddr],
) -> Result<()> {
    let configured = BTreeSet::from_iter(other_addresses.iter().chain([&address]));
    ensure!(
        !last_known.contains(&address) || BTreeSet::from_iter(last_known) == configured,
        "the cluster had the metadata replicas {last_known:?}, which differ from metadata_addresses; \
         name those to restore with --replicas, this one first"
    );
    Ok(())
}

fn create_restore(directory: &Path) -> Result<Restore> {
    for entry in std::fs::read_dir(directory)? {
        let name = entry?.file_name();
        ensure!(
            PERMITTED_NAMES.iter().any(|permitted| name == *permitted),
            "it is not empty, and has {name:?}"
        );
    }
    restrict_new_files();
    restrict_directory(directory)?;
    Ok(Restore::create(directory)?)
}

/// Returns the newest complete backup of the cluster, and whether `tier` is that backup itself.
async fn find_backup(tier: Arc<dyn Tier>, cluster_id: &str) -> Result<(Backup, bool)> {
    let mut candidates = vec![(None, Backup::new(tier.clone(), String::new()))];
    let archives = Archive::list_archives(&tier).await?;
    for archive in archives.iter().map(|archive| Some(archive.get_id())).chain([None]) {
        let directory =
            BackupDirectory::new(tier.clone(), archive.map(|id| id.to_string()).unwrap_or_default());
        candidates.extend(directory.find_newest_backup().await?.map(|(id, backup)| (Some(id), backup)));
    }
    candidates.sort_by_key(|(id, ..)| std::cmp::Reverse(*id));
    let mut reason = "it has no complete metadata backup".to_owned();
    for (id, backup) in candidates {
        match backup.read_manifest().await? {
            Some(manifest) if manifest.cluster_id == cluster_id => return Ok((backup, id.is_none())),
            Some(manifest) => {
                reason = format!(
                    "{} belongs to cluster {:?}, not to {cluster_id:?}",
                    manifest.backup, manifest.cluster_id
                );
            }
            None => {}
        }
    }
    Err(anyhow::Error::msg(reason))
}

/// Returns the metadata replicas at the time of the backup.
async fn import_backup(restore: &mut Restore, backup: &Backup) -> Result<Vec<SocketAddr>> {
    let manifest = backup.read_manifest().await?.context("the backup was deleted")?;
    print_diagnostic(format_args!("reading {}", manifest.backup));
    let reads = (0..).zip(manifest.part_checksums).map(|(index, checksum)| backup.read_part(index, checksum));
    let mut parts = stream::iter(reads).buffered(CONCURRENT_READ_COUNT);
    while let Some(part) = parts.try_next().await? {
        block_in_place(|| restore.import_part(&part))?;
    }
    block_in_place(|| restore.pin_backup(manifest.backup))?;
    Ok(manifest.metadata_addresses)
}

async fn wait_for_inventories(service: &InventoryService) -> Result<(Restore, ServerReports)> {
    let mut printed_reason = String::new();
    loop {
        match block_in_place(|| service.finish_collection()) {
            Ok(collected) => return Ok(collected),
            Err(Obstacle::Refusal(reason)) => bail!(reason),
            Err(Obstacle::Wait(reason)) if reason.is_empty() || reason == printed_reason => {}
            Err(Obstacle::Wait(reason)) => {
                print_diagnostic(format_args!("waiting: {reason}"));
                printed_reason = reason;
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Passes each regular file to `report_file`. It changes nothing outside of its directory.
pub async fn restore_metadata(
    configuration: &Configuration,
    options: RestoreOptions,
    report_file: impl FnMut(RestoredFile),
) -> Result<UnlistedLosses> {
    let (address, directory) = (get_address(configuration)?, get_mounted_directory(configuration)?);
    let credential = load_server_credential(configuration)?;
    let names =
        if options.replicas.is_empty() { &configuration.metadata_addresses } else { &options.replicas };
    let other_addresses = check_replicas(names, &credential, address).await?;
    let mut restore =
        create_restore(directory).with_context(|| format!("cannot restore into {directory:?}"))?;
    let read_backup = async {
        let (backup, is_explicit) =
            find_backup(open_tier(&options.source)?, credential.get_cluster_id()).await?;
        anyhow::Ok((import_backup(&mut restore, &backup).await?, is_explicit))
    };
    let (backup_addresses, is_explicit) =
        read_backup.await.with_context(|| format!("cannot restore from {}", options.source))?;
    let check_addresses = |last_known: &[SocketAddr]| match options.replicas[..] {
        [] => check_last_known_replicas(address, &other_addresses, last_known),
        _ => Ok(()),
    };
    check_addresses(&backup_addresses)?;
    let backup_tier = load_backup_tier(&restore, &options)?;

    let runtime = Runtime::from_tokio(tokio::runtime::Handle::current());
    let service = InventoryService::new(runtime.clone(), restore, options.absent.clone())?;
    let listener =
        Listener::bind(address, &credential).with_context(|| format!("cannot listen on {address}"))?;
    runtime.spawn(listener.serve(service.clone()));

    let (restore, reports) = wait_for_inventories(&service).await?;
    let superseding_backup = restore.find_superseding_backup(&reports)?;
    if let Some(backup) = superseding_backup.filter(|_| !is_explicit) {
        bail!(
            "this backup is from a cluster that a later restore has replaced, and may hide the changes since then; \
             restore {backup} to keep them, or pass this backup's own path as SOURCE to use it anyway"
        );
    }
    reports.list_metadata_addresses().try_for_each(check_addresses)?;
    for (name, disk) in reports.list_unusable_disks() {
        print_diagnostic(format_args!(
            "stripefs: disk {disk:032x} of storage server {name:?} counts as lost; restart the server without it"
        ));
    }
    let cluster_id = credential.get_cluster_id();
    let restore =
        restore_tier(&runtime, restore, backup_tier, reports.find_tier(), &options, cluster_id).await?;
    print_diagnostic(format_args!(
        "rebuilding the layouts from {}",
        join_items(reports.list_names().map(escape_text), ", ")
    ));
    let restored = block_in_place(|| restore.finish_restore(&runtime, reports, report_file))?;
    block_in_place(|| restored.state.found_cluster(address, &other_addresses, restored.term))?;
    if !restored.suspended_policies.is_empty() {
        print_diagnostic(format_args!(
            "stripefs: the backup's policies are suspended, because they may have been removed since; \
             `stripefs policy run NAME` resumes each: {}",
            join_items(restored.suspended_policies.iter().map(escape_text), ", ")
        ));
    }
    Ok(UnlistedLosses {
        has_lost_domains: restored.has_lost_domains,
        has_unread_copies: restored.has_unread_copies,
        is_backup_abandoned: superseding_backup.is_some(),
    })
}
