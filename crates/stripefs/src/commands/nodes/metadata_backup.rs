//! `stripefs metadata backup` and `stripefs metadata restore`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use serde_json::json;
use stripefs_archive::{BackupDirectory, open_tier};
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::failure::ExitStatus;
use stripefs_local::NodeKind;
use stripefs_node::configuration::MetadataSettings;
use stripefs_node::daemon::metadata_restore::{
    AbsentServers, FileOutcome, RestoreOptions, RestoredFile, restore_metadata,
};
use stripefs_protocol::archive::TierLocation;
use stripefs_protocol::backup::{BackupAction, RecordExistingBackups, StoreBackup, copy_backup};
use stripefs_terminal::host_list::parse_host_list;
use stripefs_terminal::output::{escape_text, join_items, print_diagnostic, print_json, print_line};

use crate::commands::archiving::tier::location::{TierArguments, load_keys};

const CLUSTER_TIER_NAME: &str = "tier";
const EXIT_INCOMPLETE: u8 = 3;

/// Write a consistent, verified backup of the metadata while the cluster runs
///
/// Each backup is a new directory, metadata-backup-TIME. With an archive tier, the leader also writes one there every hour.
#[derive(Args)]
#[command(
    mut_arg("tier", |argument| argument.value_name("DESTINATION").help("A directory, s3://BUCKET/PREFIX, or the word `tier` for the archive tier")),
    after_help = "Examples:
  stripefs metadata backup /backup/stripefs
  stripefs metadata backup tier"
)]
pub struct BackupArguments {
    #[command(flatten)]
    destination: TierArguments,
}

impl BackupArguments {
    /// Returns `None` for the cluster's tier, which this machine may not reach.
    fn open_destination(&self) -> Result<Option<BackupDirectory>> {
        if self.destination.tier == CLUSTER_TIER_NAME {
            return Ok(None);
        }
        let location = self.destination.load_location()?;
        // A backup has every user's file names and extended attributes.
        rustix::process::umask(0o077.into());
        if let TierLocation::Directory { path, .. } = &location {
            std::fs::create_dir_all(path).with_context(|| format!("cannot create {path:?}"))?;
        }
        Ok(Some(BackupDirectory::new(open_tier(&location)?, String::new())))
    }

    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let administration = &selector.connect_administration().await?;
        let cluster_id = &selector.load_configuration()?.load_credential()?.get_cluster_id().to_owned();
        let directory = &self.open_destination()?;
        let read_part = |request| async move { anyhow::Ok(administration.call(request).await?) };
        let store = |action| async move {
            match directory {
                Some(directory) => {
                    if let BackupAction::WritePart { backup, index: 0, .. } = action {
                        directory.claim_backup(backup, cluster_id).await?;
                    }
                    Ok(directory.apply_action(action).await?)
                }
                None => Ok(administration.call(StoreBackup(action)).await?),
            }
        };
        let destination = escape_text(&self.destination.tier);
        let write_backup = async {
            let existing = match directory {
                Some(directory) => {
                    directory.find_highest_id(cluster_id).await?.map(RecordExistingBackups::UpTo)
                }
                None => Some(RecordExistingBackups::InTier),
            };
            if let Some(request) = existing {
                administration.call(request).await?;
            }
            copy_backup(cluster_id.clone(), read_part, store).await
        };
        let backup = write_backup.await.with_context(|| format!("cannot write a backup to {destination}"))?;
        print_line(format_args!("wrote and verified {backup} in {destination}"))
    }
}

/// Rebuild the metadata from a backup and the storage servers, after all metadata disks were lost
///
/// Stop the mounts and the metadata replicas, and restart every storage server. Run this on the first machine of
/// metadata_addresses, with an empty directory. Then start all replicas; the others need empty directories.
///
/// Files get their current content. Those that are newer than the backup, or that are damaged or may be outdated, go to
/// /lost+found/UID. Each is listed, as is each file whose data was deleted. The exit status is 3 if data may be lost.
#[derive(Args)]
#[command(
    mut_arg("tier", |argument| argument.value_name("SOURCE").help("A backup, or a directory or tier whose newest backup is used; also s3://BUCKET/PREFIX")),
    after_help = "Examples:
  stripefs metadata restore /backup/stripefs
  stripefs metadata restore /mnt/archive --removed s[4-7] --lost s9"
)]
pub struct RestoreArguments {
    #[command(flatten)]
    source: TierArguments,
    /// The access keys of the cluster's S3 tier, as for --keys, unless SOURCE is that tier
    #[arg(long, value_name = "FILE")]
    tier_keys: Option<PathBuf>,
    /// The cluster's tier, if it has moved since the backup or has another path on this machine
    #[arg(long = "tier", value_name = "TIER")]
    current_tier: Option<String>,
    /// The S3 service of --tier [default: --endpoint]
    #[arg(long, value_name = "URL", requires = "current_tier")]
    tier_endpoint: Option<String>,
    /// The S3 region of --tier [default: --region]
    #[arg(long, value_name = "NAME", requires = "current_tier")]
    tier_region: Option<String>,
    /// Restore without the tier, and list its released files as damaged
    #[arg(long, conflicts_with = "current_tier")]
    lost_tier: bool,
    /// The metadata replicas, this one first [default: metadata_addresses]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    replicas: Vec<String>,
    /// Servers that were drained or removed after the backup, by name
    #[arg(long, value_name = "SERVERS")]
    removed: Vec<String>,
    /// Servers that are lost with their data, or have lost a disk, by name
    #[arg(long, value_name = "SERVERS")]
    lost: Vec<String>,
    /// The address of this replica [default: metadata.address]
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// The empty directory of this replica [default: metadata.directory]
    #[arg(long, value_name = "DIR")]
    directory: Option<PathBuf>,
    /// Print one JSON object for each listed file, and then a summary
    #[arg(long)]
    json: bool,
}

fn parse_names(lists: &[String]) -> Result<BTreeSet<String>> {
    let lists: Vec<_> = lists.iter().map(|list| parse_host_list(list)).collect::<Result<_>>()?;
    Ok(lists.into_iter().flatten().collect())
}

fn get_state_name(file: &RestoredFile) -> &'static str {
    match file.outcome {
        FileOutcome::Unchanged | FileOutcome::Rebuilt if file.new_path.is_some() => "new",
        FileOutcome::Unchanged => "unchanged",
        FileOutcome::Rebuilt => "rebuilt",
        FileOutcome::Deleted => "deleted",
        FileOutcome::Outdated => "outdated",
        FileOutcome::Damaged => "damaged",
    }
}

fn print_file(file: &RestoredFile, is_json: bool) -> Result<()> {
    let (state, paths) = (get_state_name(file), [&file.old_path, &file.new_path]);
    if is_json {
        let [old_path, path] = paths.map(|path| path.as_deref().map(String::from_utf8_lossy));
        return print_json(&json!({"state": state, "file": file.file, "old_path": old_path, "path": path}));
    }
    print_line(format_args!(
        "{state} file {}: {}",
        file.file,
        join_items(paths.into_iter().flatten().map(escape_text), " -> ")
    ))
}

impl RestoreArguments {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let cluster = selector.find_local_cluster()?;
        let replicas = cluster.as_ref().map(|cluster| cluster.list_nodes(NodeKind::Metadata)).transpose()?;
        let first_replica = cluster
            .as_ref()
            .zip(replicas.unwrap_or_default().first())
            .map(|(cluster, node)| cluster.get_node_directory(*node));
        let mut configuration = match first_replica {
            Some(directory) => ClusterSelector::new(Some(directory)).load_configuration()?,
            None => selector.load_configuration()?,
        };
        configuration.metadata.apply_overrides(MetadataSettings {
            address: self.address,
            directory: self.directory,
            ..MetadataSettings::default()
        });
        let absent = AbsentServers { lost: parse_names(&self.lost)?, removed: parse_names(&self.removed)? };
        let tier = self.current_tier.map(|tier| {
            self.source.derive_arguments(tier, self.tier_endpoint, self.tier_region, self.tier_keys.clone())
        });
        let tier = tier.map(|tier| tier.load_location().context("cannot use --tier")).transpose()?;
        let tier_keys = self
            .tier_keys
            .filter(|_| !matches!(tier, Some(TierLocation::S3WithKeyFile { .. })))
            .map(|path| load_keys(&path).with_context(|| format!("cannot use --tier-keys {path:?}")));
        let options = RestoreOptions {
            source: self.source.load_location()?,
            tier_keys: tier_keys.transpose()?,
            tier,
            is_tier_lost: self.lost_tier,
            replicas: self.replicas,
            absent,
        };

        let (mut counts, mut print_result, mut has_lost_data) = (BTreeMap::<_, u64>::new(), Ok(()), false);
        let report_file = |file: RestoredFile| {
            *counts.entry(get_state_name(&file)).or_default() += 1;
            has_lost_data |= matches!(file.outcome, FileOutcome::Outdated | FileOutcome::Damaged);
            let has_same_path = file.new_path.is_none()
                && matches!(file.outcome, FileOutcome::Unchanged | FileOutcome::Rebuilt);
            if !has_same_path && print_result.is_ok() {
                print_result = print_file(&file, self.json);
            }
        };

        let losses = restore_metadata(&configuration, options, report_file).await?;
        if losses.has_unread_copies {
            print_diagnostic(
                "stripefs: not all archive copies were read; a file that is newer than the backup and was released to one is not listed",
            );
        }
        if losses.is_backup_abandoned {
            print_diagnostic(
                "stripefs: a later restore had replaced this backup's cluster; a file may lack the changes since then and not be listed",
            );
        }
        if losses.has_lost_domains {
            print_diagnostic(
                "stripefs: several failure domains are lost; a file that is newer than the backup and was only there is not listed",
            );
        }
        print_diagnostic(
            "the metadata is restored; start this replica, and the others with empty directories",
        );
        print_result?;
        if self.json {
            let counts =
                BTreeMap::from_iter(counts.iter().map(|(state, count)| (format!("{state}_count"), count)));
            print_json(&json!({"summary": counts}))?;
        } else {
            let states = counts.iter().map(|(state, count)| format!(", {count} {state}"));
            print_line(format_args!(
                "{} regular files{}",
                counts.values().sum::<u64>(),
                join_items(states, "")
            ))?;
        }
        has_lost_data |= losses.has_lost_domains || losses.has_unread_copies || losses.is_backup_abandoned;
        if has_lost_data { Err(ExitStatus(EXIT_INCOMPLETE).into()) } else { Ok(()) }
    }
}
