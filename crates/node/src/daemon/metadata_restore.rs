//! Restores the first metadata replica from a backup, the storage servers and the archive tier.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use stripefs_archive::{Archive, Backup, BackupDirectory, Manifest, Tier, open_tier};
use stripefs_layout::{ArchiveCopyId, FileId};
pub use stripefs_metadata::restore::{AbsentServers, FileOutcome, RestoredFile};
use stripefs_metadata::restore::{FoundCopy, InventoryService, Restore, ServerReports};
use stripefs_protocol::archive::{AccessKeys, ArchiveError, ArchiveId, TierLocation};
use stripefs_protocol::metadata::CheckLeader;
use stripefs_rpc::{CallError, Credential, Lane, Listener, TlsTransport, Transport};
use stripefs_runtime::Runtime;
use stripefs_terminal::output::{escape_text, join_items, print_diagnostic};
use tokio::task::block_in_place;

use super::metadata::{get_address, get_mounted_directory};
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
    pub absent: AbsentServers,
}

/// Returns the addresses of the other replicas. Only one replica may be restored, or there would be two clusters.
async fn check_replicas(
    configuration: &Configuration,
    credential: &Credential,
    address: SocketAddr,
) -> Result<Vec<SocketAddr>> {
    let names = &configuration.metadata_addresses;
    let mut addresses: Vec<_> = names.iter().map(|name| resolve_address(name)).collect::<Result<_>>()?;
    ensure!(
        addresses.first() == Some(&address),
        "{address} is not the first of metadata_addresses {names:?}; restore only that replica, and start the others empty"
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

/// Returns the newest complete backup of the cluster, and the archive that holds it, if one does.
async fn find_backup(tier: Arc<dyn Tier>, cluster_id: &str) -> Result<(Backup, Option<ArchiveId>)> {
    let mut candidates = vec![(None, Backup::new(tier.clone(), String::new()), None)];
    let archives = Archive::list_archives(&tier).await?;
    for archive in archives.iter().map(|archive| Some(archive.get_id())).chain([None]) {
        let directory =
            BackupDirectory::new(tier.clone(), archive.map(|id| id.to_string()).unwrap_or_default());
        candidates
            .extend(directory.find_newest_backup().await?.map(|(id, backup)| (Some(id), backup, archive)));
    }
    candidates.sort_by_key(|(id, ..)| std::cmp::Reverse(*id));
    let mut reason = "it has no complete metadata backup".to_owned();
    for (_, backup, archive) in candidates {
        match backup.read_manifest().await? {
            Some(manifest) if manifest.cluster_id == cluster_id => return Ok((backup, archive)),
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

async fn import_backup(restore: &mut Restore, backup: &Backup) -> Result<()> {
    let manifest = backup.read_manifest().await?.context("the backup was deleted")?;
    print_diagnostic(format_args!("reading {}", manifest.backup));
    let reads = (0..).zip(manifest.part_checksums).map(|(index, checksum)| backup.read_part(index, checksum));
    let mut parts = stream::iter(reads).buffered(CONCURRENT_READ_COUNT);
    while let Some(part) = parts.try_next().await? {
        block_in_place(|| restore.import_part(&part))?;
    }
    Ok(())
}

/// Returns the copy and its file, or `None` if its upload has not finished.
async fn describe_copy(
    restore: &Restore,
    archive: &Archive,
    id: ArchiveCopyId,
) -> Result<Option<(Option<FileId>, FoundCopy)>> {
    let undescribed = FoundCopy { id, manifest: None, data_bytes: 0 };
    if let Some(file) = restore.find_archived_file(id)? {
        return Ok(Some((Some(file), undescribed)));
    }
    match archive.open_copy(id).await {
        Ok(reader) => {
            let Manifest { copy, description, chunks } = reader.get_manifest().clone();
            let run_bytes = chunks.iter().map(|run| {
                run.count * u64::from(run.table.map_or(copy.chunk_size, |table| table.data_length))
            });
            let data_bytes = run_bytes.sum::<u64>().min(copy.size);
            Ok(Some((
                Some(description.file),
                FoundCopy { id, manifest: Some((copy, description)), data_bytes },
            )))
        }
        Err(ArchiveError::Missing { .. }) => Ok(None),
        Err(error @ ArchiveError::Corrupt { .. }) => {
            print_diagnostic(format_args!("stripefs: {error}; the copy stays in the tier without a file"));
            Ok(Some((None, undescribed)))
        }
        Err(error) => Err(error.into()),
    }
}

/// `source_archive` is the archive in which the backup was found.
async fn add_tier_copies(
    restore: &Restore,
    options: &RestoreOptions,
    source_archive: Option<ArchiveId>,
) -> Result<()> {
    let Some(mut tier) = restore.get_tier()? else {
        print_diagnostic(
            "the backup has no archive tier; if one was configured later, restore from that tier instead",
        );
        return Ok(());
    };
    let source = Some(&options.source).filter(|_| source_archive == Some(tier.archive));
    if let TierLocation::S3 { keys, .. } = &mut tier.location {
        *keys = match (&options.tier_keys, source) {
            (Some(keys), _) | (None, Some(TierLocation::S3 { keys, .. })) => keys.clone(),
            _ => anyhow::bail!("a backup has no access keys; pass those of the S3 tier with --tier-keys"),
        };
        block_in_place(|| restore.set_tier_location(tier.location.clone()))?;
    }
    // This machine may have a directory tier at another path than the storage servers.
    let archive = Archive::new(open_tier(source.unwrap_or(&tier.location))?, tier.archive);
    archive.check_marker().await?;
    for group in archive.list_groups().await? {
        let reads =
            stream::iter(archive.list_copies(group).await?).map(|id| describe_copy(restore, &archive, id));
        let copies: Vec<_> = reads.buffered(CONCURRENT_READ_COUNT).try_collect().await?;
        block_in_place(|| restore.add_copies(copies.into_iter().flatten().collect()))?;
    }
    Ok(())
}

async fn wait_for_inventories(service: &InventoryService) -> (Restore, ServerReports) {
    let mut printed_reason = String::new();
    loop {
        match block_in_place(|| service.finish_collection()) {
            Ok(collected) => return collected,
            Err(reason) if reason.is_empty() || reason == printed_reason => {}
            Err(reason) => {
                print_diagnostic(format_args!("waiting: {reason}"));
                printed_reason = reason;
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Passes each regular file to `report_file`.
/// Returns whether the lost disks may have held all changes of a file. It changes nothing outside of its directory.
pub async fn restore_metadata(
    configuration: &Configuration,
    options: RestoreOptions,

    report_file: impl FnMut(RestoredFile),
) -> Result<bool> {
    let (address, directory) = (get_address(configuration)?, get_mounted_directory(configuration)?);
    let credential = load_server_credential(configuration)?;
    let other_addresses = check_replicas(configuration, &credential, address).await?;
    let mut restore =
        create_restore(directory).with_context(|| format!("cannot restore into {directory:?}"))?;
    let read_backup = async {
        let (backup, archive) = find_backup(open_tier(&options.source)?, credential.get_cluster_id()).await?;
        import_backup(&mut restore, &backup).await.map(|()| archive)
    };
    let source_archive =
        read_backup.await.with_context(|| format!("cannot restore from {}", options.source))?;
    add_tier_copies(&restore, &options, source_archive).await.context("cannot list the archive tier")?;

    let runtime = Runtime::from_tokio(tokio::runtime::Handle::current());
    let service = InventoryService::new(runtime.clone(), restore, options.absent)?;
    let listener =
        Listener::bind(address, &credential).with_context(|| format!("cannot listen on {address}"))?;
    runtime.spawn(listener.serve(service.clone()));

    let (restore, reports) = wait_for_inventories(&service).await;
    print_diagnostic(format_args!(
        "rebuilding the layouts from {}",
        join_items(reports.list_names().map(escape_text), ", ")
    ));
    Ok(block_in_place(|| {
        restore.finish_restore(&runtime, reports, (address, &other_addresses), report_file)
    })?)
}
