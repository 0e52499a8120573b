//! Finds the archive tier for a restore of the metadata, and lists its copies.

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use stripefs_archive::{Archive, BackupDirectory, CopyReader, Manifest, open_tier};
use stripefs_layout::{ArchiveCopyId, FileId};
use stripefs_metadata::restore::{FoundCopy, Restore};
use stripefs_protocol::archive::{ArchiveError, TierConfiguration, TierIdentity, TierLocation};
use stripefs_terminal::output::print_diagnostic;
use tokio::task::block_in_place;

use super::metadata_restore::{CONCURRENT_READ_COUNT, RestoreOptions};

/// Returns the bytes of data in the first `length` bytes of the copy.
async fn count_data_bytes(reader: &CopyReader, length: u64) -> Result<u64, ArchiveError> {
    let (mut offset, mut data_bytes) = (0, 0);
    while offset < length {
        let (ranges, end) = reader.map_data(offset..length, usize::MAX).await?;
        data_bytes += ranges.iter().map(|range| range.end - range.start).sum::<u64>();
        offset = end;
    }
    Ok(data_bytes)
}

/// Returns the copy and its file, or `None` if its upload has not finished.
async fn describe_copy(
    restore: &Restore,
    archive: &Archive,
    id: ArchiveCopyId,
) -> Result<Option<(Option<FileId>, FoundCopy)>> {
    let error = match archive.open_copy_with_readable_updates(id).await {
        Ok((reader, update_labels, update_error)) => {
            let Manifest { copy, description, label, chunks } = reader.get_manifest().clone();
            let run_bytes = chunks.iter().map(|run| {
                let chunk_bytes = run.table.map_or(copy.chunk_size, |table| table.data_length);
                (run.count * u64::from(chunk_bytes))
                    .min(copy.size.saturating_sub(run.first * u64::from(copy.chunk_size)))
            });
            let (file, mut data_bytes) = (description.file, run_bytes.sum::<u64>().min(copy.size));
            if let Some(label) = label.as_ref().filter(|label| label.valid_length < copy.size) {
                // An unreadable chunk must not prevent the restore, and the total is an upper bound.
                data_bytes = count_data_bytes(&reader, label.valid_length).await.unwrap_or(data_bytes);
            }
            if let Some(error) = &update_error {
                print_diagnostic(format_args!(
                    "stripefs: {error}; file {file} may get an earlier size, owner or striping"
                ));
            }
            let found = FoundCopy {
                id,
                manifest: Some((copy, description)),
                label,
                update_labels,
                has_unreadable_update: update_error.is_some(),
                data_bytes,
            };
            return Ok(Some((Some(file), found)));
        }
        Err(error) => error,
    };
    let file = restore.find_archived_file(id)?;
    match (&error, file) {
        (ArchiveError::Unavailable(_), _) => return Err(error.into()),
        (_, Some(file)) => print_diagnostic(format_args!("stripefs: {error}; file {file} keeps the copy")),
        (ArchiveError::Missing { .. }, None) => return Ok(None),
        (_, None) => {
            print_diagnostic(format_args!("stripefs: {error}; the copy stays in the tier without a file"))
        }
    }
    Ok(Some((
        file,
        FoundCopy {
            id,
            manifest: None,
            label: None,
            update_labels: Vec::new(),
            has_unreadable_update: false,
            data_bytes: 0,
        },
    )))
}

/// Returns the tier of the backup, with its access keys unless another option makes them needless.
pub(super) fn load_backup_tier(
    restore: &Restore,
    options: &RestoreOptions,
) -> Result<Option<TierConfiguration>> {
    let mut tier = restore.get_tier()?;
    if let Some(TierConfiguration { location: TierLocation::S3 { keys, endpoint, .. }, .. }) = &mut tier {
        match (&options.tier_keys, &options.source) {
            (Some(given), _) => *keys = given.clone(),
            (None, TierLocation::S3 { keys: given, endpoint: source, .. }) if source == endpoint => {
                *keys = given.clone()
            }
            _ if options.is_tier_lost || options.tier.is_some() => {}
            _ => bail!("a backup has no access keys; pass those of the S3 tier with --tier-keys"),
        }
    }
    Ok(tier)
}

/// Returns the configuration that the storage servers know as `last_used`.
fn select_tier(
    backup_tier: Option<TierConfiguration>,
    last_used: Option<TierIdentity>,
    options: &RestoreOptions,
) -> Result<Option<TierConfiguration>> {
    let backup_revision = backup_tier.as_ref().map(|tier| tier.revision);
    let Some(last_used) = last_used.filter(|tier| Some(tier.revision) > backup_revision) else {
        return Ok(backup_tier);
    };
    let backup_location = backup_tier.as_ref().map(|tier| &tier.location);
    let mut candidates = options.tier.iter().chain(backup_location).chain([&options.source]);
    let location = candidates.find(|location| location.compute_checksum() == last_used.location_checksum);
    let location = match location.or(options.tier.as_ref()) {
        None if options.is_tier_lost => backup_location,
        None => bail!("the archive tier got another location after this backup; name it with --tier"),
        location => location,
    };
    let TierIdentity { revision, archive, .. } = last_used;
    Ok(location.cloned().map(|location| TierConfiguration { revision, archive, location }))
}

/// For a tier that neither the backup nor a disk records, as before format version 4. Clusters can share a tier, and
/// only the backups in an archive name its cluster.
async fn discover_tier(location: &TierLocation, cluster_id: &str) -> Result<TierConfiguration> {
    let (tier, mut archives) = (open_tier(location)?, Vec::new());
    for archive in Archive::list_archives(&tier).await? {
        let directory = BackupDirectory::new(tier.clone(), archive.get_id().to_string());
        if let Some((id, backup)) = directory.find_newest_backup().await?
            && backup.read_manifest().await?.is_some_and(|manifest| manifest.cluster_id == cluster_id)
        {
            archives.push((id, archive.get_id()));
        }
    }
    let (_, archive) = archives.into_iter().max().context("it has no metadata backup of this cluster")?;
    Ok(TierConfiguration { revision: 1, archive, location: location.clone() })
}

/// Tells `restore` which copies `archive` can lack although their files exist.
async fn load_abandoned_copies(
    restore: &mut Restore,
    archive: &Archive,
    backup_revision: Option<u64>,
) -> Result<()> {
    match archive.read_abandoned_copies().await {
        Ok(Some(abandoned)) if Some(abandoned.tier_revision) > backup_revision => {
            print_diagnostic("stripefs: the tier's copies were abandoned after this backup");
            restore.is_tier_lost = true;
        }
        Ok(abandoned) => restore.last_abandoned_copy = abandoned.map(|abandoned| abandoned.last_copy),
        Err(error @ ArchiveError::Unavailable(_)) => return Err(error.into()),
        Err(error) => {
            print_diagnostic(format_args!("stripefs: {error}; each missing copy counts as abandoned"));
            restore.is_tier_lost = true;
        }
    }
    Ok(())
}

/// Returns whether every copy's file and updates are known. `backup_revision` is that of the backup's tier.
async fn list_copies(
    restore: &mut Restore,
    tier: &TierConfiguration,
    location: &TierLocation,
    backup_revision: Option<u64>,
) -> Result<bool> {
    let archive = Archive::new(open_tier(location)?, tier.archive);
    archive.check_marker().await?;
    load_abandoned_copies(restore, &archive, backup_revision).await?;
    let mut is_complete = !restore.is_tier_lost;
    for group in archive.list_groups().await? {
        let reads =
            stream::iter(archive.list_copies(group).await?).map(|id| describe_copy(restore, &archive, id));
        let copies: Vec<_> = reads.buffered(CONCURRENT_READ_COUNT).try_collect().await?;
        is_complete &=
            copies.iter().flatten().all(|(file, copy)| file.is_some() && !copy.has_unreadable_update);
        block_in_place(|| restore.add_copies(copies.into_iter().flatten().collect()))?;
    }
    Ok(is_complete)
}

/// Returns false if the tier may have a copy that no file gets. The backup's source is never listed in place of the
/// tier, because a mirror has the same marker and lacks the latest copies.
pub(super) async fn restore_tier(
    restore: &mut Restore,
    backup_tier: Option<TierConfiguration>,
    last_used: Option<TierIdentity>,
    options: &RestoreOptions,
    cluster_id: &str,
) -> Result<bool> {
    restore.is_tier_lost = options.is_tier_lost;
    let backup_revision = backup_tier.as_ref().map(|tier| tier.revision);
    let mut tier = select_tier(backup_tier, last_used, options)?;
    if let (None, Some(location)) = (&tier, &options.tier) {
        let describe_failure = || {
            format!("no tier is recorded in the backup or on a disk, and --tier {location} cannot be used")
        };
        tier = Some(discover_tier(location, cluster_id).await.with_context(describe_failure)?);
    }
    let Some(tier) = tier else {
        print_diagnostic("the restored cluster has no archive tier");
        return Ok(!options.is_tier_lost);
    };
    block_in_place(|| restore.set_tier(tier.clone()))?;
    if options.is_tier_lost {
        return Ok(false);
    }
    // This machine may have a directory tier at another path than the storage servers.
    let location = options.tier.as_ref().unwrap_or(&tier.location);
    list_copies(restore, &tier, location, backup_revision).await.with_context(|| {
        format!(
            "cannot list the archive tier at {location} (--tier names another path, and --lost-tier omits it)"
        )
    })
}
