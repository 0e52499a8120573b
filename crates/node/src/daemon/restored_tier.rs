//! Finds the archive tier for a restore of the metadata.

use anyhow::{Context, Result, bail, ensure};
use stripefs_archive::{Archive, BackupDirectory, open_tier};
use stripefs_metadata::restore::Restore;
use stripefs_protocol::archive::{TierConfiguration, TierIdentity, TierLocation};
use stripefs_protocol::timing::UNREACHABLE_TIMEOUT;
use stripefs_runtime::Runtime;
use stripefs_terminal::output::print_diagnostic;
use tokio::task::block_in_place;

use super::metadata_restore::RestoreOptions;

/// Stands for a location that only a checksum records. No marker is there, so nothing uses it, and a repeated restore
/// asks for the true one.
const UNKNOWN_TIER_PATH: &str = "/(lost)";
/// `tier configure` checks the copies and adds one to the revision. This step marks a move that only a restore has made.
const UNCHECKED_MOVE_STEP: u64 = 1 << 32;

/// Returns the tier of the backup, with its access keys unless another option makes them needless.
pub(super) fn load_backup_tier(
    restore: &Restore,
    options: &RestoreOptions,
) -> Result<Option<TierConfiguration>> {
    let mut tier = restore.get_tier()?;
    // A key file in the backup is the servers' own, and this machine's serves only for the listing.
    if let (Some(tier), Some(given @ TierLocation::S3WithKeyFile { .. })) = (&mut tier, &options.tier)
        && matches!(tier.location, TierLocation::S3 { .. })
        && given.compute_checksum() == tier.location.compute_checksum()
    {
        tier.location = given.clone();
    }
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

/// Returns the configuration that the storage servers know as `moved_tier`, or without that the backup's.
fn select_tier(
    backup_tier: Option<TierConfiguration>,
    moved_tier: Option<TierIdentity>,
    options: &RestoreOptions,
) -> Result<Option<TierConfiguration>> {
    let Some(last_used) = moved_tier else { return Ok(backup_tier) };
    let unknown_location = TierLocation::Directory { path: UNKNOWN_TIER_PATH.into() };
    let backup_location = backup_tier.as_ref().map(|tier| &tier.location);
    let mut candidates = options.tier.iter().chain(backup_location).chain([&options.source]);
    let location = candidates.find(|location| location.compute_checksum() == last_used.location_checksum);
    let location = match location.or(options.tier.as_ref()) {
        None if options.is_tier_lost => &unknown_location,
        None => bail!("the archive tier got another location after this backup; name it with --tier"),
        Some(location) => location,
    };
    let TierIdentity { revision, archive, .. } = last_used;
    Ok(Some(TierConfiguration { revision, archive, location: location.clone() }))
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

fn get_bucket(location: &TierLocation) -> Option<(&str, &str)> {
    match location {
        TierLocation::Directory { .. } => None,
        TierLocation::S3 { bucket, prefix, .. } | TierLocation::S3WithKeyFile { bucket, prefix, .. } => {
            Some((bucket, prefix))
        }
    }
}

fn resolve_location(location: &TierLocation) -> TierLocation {
    match location {
        TierLocation::Directory { path } => {
            TierLocation::Directory { path: path.canonicalize().unwrap_or_else(|_| path.clone()) }
        }
        location => location.clone(),
    }
}

fn is_same_location(first: &TierLocation, second: &TierLocation) -> bool {
    resolve_location(first).compute_checksum() == resolve_location(second).compute_checksum()
}

/// Returns false if `given` may be this machine's path or endpoint for `tier`.
async fn has_moved(runtime: &Runtime, tier: &TierConfiguration, given: &TierLocation) -> bool {
    let Some(bucket) = get_bucket(given) else { return false };
    if get_bucket(&tier.location) != Some(bucket) {
        return true;
    }
    let Ok(archive) = open_tier(&tier.location).map(|store| Archive::new(store, tier.archive)) else {
        return false;
    };
    runtime.run_with_timeout(UNREACHABLE_TIMEOUT, archive.is_absent()).await.unwrap_or(false)
}

/// Configures the tier of `restore`, and lists its copies. The backup's source is never listed in place of the tier,
/// because a mirror has the same marker and lacks the latest copies.
pub(super) async fn restore_tier(
    runtime: &Runtime,
    mut restore: Restore,
    backup_tier: Option<TierConfiguration>,
    last_used: Option<TierIdentity>,
    options: &RestoreOptions,
    cluster_id: &str,
) -> Result<Restore> {
    if options.is_tier_lost {
        restore.omit_tier();
    }
    let backup_revision = backup_tier.as_ref().map(|tier| tier.revision);
    let moved_tier = last_used.filter(|tier| Some(tier.revision) > backup_revision);
    let backup_location = backup_tier.as_ref().map(|tier| &tier.location);
    let is_backup_location =
        options.tier.as_ref().zip(backup_location).map(|(given, old)| is_same_location(given, old));
    let new_checksum = moved_tier
        .map(|tier| tier.location_checksum)
        .filter(|checksum| Some(*checksum) != backup_location.map(TierLocation::compute_checksum));
    let is_recorded = match (&options.tier, new_checksum) {
        (Some(given), Some(checksum)) => {
            let is_recorded =
                [given, &resolve_location(given)].map(TierLocation::compute_checksum).contains(&checksum);
            // A repetition must be able to correct the location that an earlier restore was given.
            let is_moved_by_restore = moved_tier.map(|tier| tier.revision)
                == backup_revision.map(|revision| revision.saturating_add(UNCHECKED_MOVE_STEP));
            ensure!(
                is_recorded
                    || is_backup_location != Some(true)
                    || options.is_tier_lost
                    || is_moved_by_restore,
                "the archive tier has left {given} since this backup; name its new location with --tier, or add \
                 --lost-tier if that is lost"
            );
            is_recorded
        }
        _ => is_backup_location != Some(false),
    };
    let mut tier = select_tier(backup_tier, moved_tier, options)?;
    if let (None, Some(location)) = (&tier, &options.tier) {
        let describe_failure = || {
            format!("no tier is recorded in the backup or on a disk, and --tier {location} cannot be used")
        };
        tier = Some(discover_tier(location, cluster_id).await.with_context(describe_failure)?);
    }
    let Some(mut tier) = tier else {
        print_diagnostic("the restored cluster has no archive tier");
        return Ok(restore);
    };
    if let Some(given) = &options.tier
        && given.compute_checksum() != tier.location.compute_checksum()
    {
        if has_moved(runtime, &tier, given).await {
            (tier.revision, tier.location) =
                (tier.revision.saturating_add(UNCHECKED_MOVE_STEP), given.clone());
        } else {
            print_diagnostic(format_args!(
                "if the tier has moved to {given}, run `stripefs tier configure` once the cluster is up"
            ));
        }
    }
    print_diagnostic(format_args!("the restored cluster's archive tier is {}", tier.location));
    block_in_place(|| restore.set_tier(tier.clone()))?;
    if options.is_tier_lost {
        return Ok(restore);
    }
    // This machine may have a directory tier at another path than the storage servers.
    let location = options.tier.as_ref().unwrap_or(&tier.location);
    let list_copies = async {
        let archive = Archive::new(open_tier(location)?, tier.archive);
        let print_warning = |warning| print_diagnostic(format_args!("stripefs: {warning}"));
        anyhow::Ok(restore.list_copies(runtime, &archive, backup_revision, is_recorded, print_warning).await?)
    };
    list_copies.await.with_context(|| {
        format!(
            "cannot list the archive tier at {location} (--tier names another path, and --lost-tier omits it)"
        )
    })
}
