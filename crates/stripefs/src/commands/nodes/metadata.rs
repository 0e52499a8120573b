//! `stripefs metadata`.

use std::net::SocketAddr;

use anyhow::{Context, Result, bail};
use clap::Subcommand;
use stripefs_cli_common::connection::{ClusterSelector, retry_query};
use stripefs_client::Administration;
use stripefs_local::NodeKind;
use stripefs_node::configuration::{MetadataSettings, ProcessSettings, resolve_address};
use stripefs_node::daemon::{format_metadata_replica, run_metadata_replica};
use stripefs_protocol::metadata::{ChangeMetadataMembership, ListMetadataAddresses, MetadataReplicaStatus};
use stripefs_protocol::timing::{MEMBERSHIP_POLL_INTERVAL, SILENCE_TIMEOUT};
use stripefs_terminal::output::print_line;

use super::metadata_backup::{BackupArguments, RestoreArguments};
use crate::commands::runtime::run_async;

#[derive(Subcommand)]
pub enum MetadataCommand {
    /// Format the disk of one of a new cluster's initial replicas; never use it on a replacement disk
    #[command(
        after_help = "Example:\n  stripefs metadata format --address m0:7400 --directory /srv/metadata"
    )]
    Format(MetadataSettings),
    /// Run a metadata replica in the foreground
    #[command(after_help = "Example:\n  stripefs metadata run --address m0:7400 --directory /srv/metadata")]
    Run {
        #[command(flatten)]
        metadata: MetadataSettings,
        /// Assert that this disk was not rolled back, and start without asking the other replicas
        #[arg(long)]
        override_startup_probe: bool,
        #[command(flatten)]
        process: ProcessSettings,
    },
    /// Make a running replica with an empty disk a member, once it has caught up
    #[command(after_help = "Example:\n  stripefs metadata add m3:7400")]
    Add {
        /// The replica's address; without it, a local cluster starts a new replica
        #[arg(value_name = "HOST:PORT")]
        address: Option<String>,
    },
    /// Remove a replica from the membership
    #[command(after_help = "Example:\n  stripefs metadata remove m0:7400")]
    Remove {
        /// The replica's ID or address, or meta-N in a local cluster
        replica: String,
    },
    Backup(BackupArguments),
    Restore(RestoreArguments),
}

/// Records the members in the administrator's directory, which passes them on with each new credential.
async fn record_addresses(selector: &ClusterSelector, administration: &Administration) -> Result<()> {
    let addresses = retry_query(async || administration.call(ListMetadataAddresses).await).await?;
    let file = selector.load_configuration()?.get_address_file();
    file.save_addresses(&addresses)
        .with_context(|| format!("the membership has changed, but {:?} cannot be written", file.0))
}

async fn add_replica(selector: &ClusterSelector, address: Option<String>) -> Result<()> {
    let administration = selector.connect_administration().await?;
    administration.get_status().await?;
    let address = match address {
        Some(address) => address,
        None => {
            let cluster = selector.find_local_cluster()?.context("the argument HOST:PORT is missing")?;
            cluster.get_address(cluster.add_metadata_replica()?)?
        }
    };
    let change = ChangeMetadataMembership::Add { address: resolve_address(&address)? };
    retry_query(async || administration.call(change.clone()).await).await?;
    record_addresses(selector, &administration).await?;
    // Afterwards every running node knows the new replica, so any of the others may be removed.
    tokio::time::sleep(MEMBERSHIP_POLL_INTERVAL + SILENCE_TIMEOUT).await;
    print_line(format_args!("added the metadata replica at {address}"))
}

/// A replacement shares its address with the member that it replaces, until it has caught up.
fn find_replica<'a>(
    replicas: &'a [MetadataReplicaStatus],
    name: &str,
    address: Option<SocketAddr>,
) -> Result<&'a MetadataReplicaStatus> {
    let is_match =
        |replica: &&MetadataReplicaStatus| Some(replica.address) == address || replica.id.to_string() == name;
    match replicas.iter().filter(is_match).collect::<Vec<_>>()[..] {
        [] => bail!("metadata replica {name:?} is not a member"),
        [replica] => Ok(replica),
        ref matches => {
            let descriptions: Vec<_> = matches
                .iter()
                .map(|replica| {
                    format!("{} ({})", replica.id, if replica.is_reachable { "up" } else { "down" })
                })
                .collect();
            bail!(
                "several metadata replicas have the address of {name:?}; give one ID: {}",
                descriptions.join(", ")
            )
        }
    }
}

async fn remove_replica(selector: &ClusterSelector, name: &str) -> Result<()> {
    let administration = selector.connect_administration().await?;
    let replicas = administration.get_status().await?.metadata_replicas;
    let cluster = selector.find_local_cluster()?;
    let address = match (&cluster, name.parse()) {
        (Some(cluster), Ok(node)) => Some(resolve_address(&cluster.get_address(node)?)?),
        _ => name.contains(':').then(|| resolve_address(name)).transpose()?,
    };
    let replica = find_replica(&replicas, name, address)?;
    let change = ChangeMetadataMembership::Remove { id: replica.id };
    retry_query(async || administration.call(change.clone()).await).await?;
    let is_address_in_use =
        replicas.iter().any(|other| other.address == replica.address && other.id != replica.id);
    if let Some(cluster) = cluster.filter(|_| !is_address_in_use) {
        for node in cluster.list_nodes(NodeKind::Metadata)? {
            if cluster.get_address(node)? == replica.address.to_string() {
                cluster.retire_node(node)?;
            }
        }
    }
    record_addresses(selector, &administration).await?;
    print_line(format_args!("removed the metadata replica at {}", replica.address))
}

impl MetadataCommand {
    pub fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        match self {
            Self::Format(metadata) => {
                let mut configuration = selector.load_configuration()?;
                configuration.metadata.apply_overrides(metadata);
                format_metadata_replica(&configuration)
            }
            Self::Run { metadata, override_startup_probe, process } => {
                let mut configuration = selector.load_configuration()?;
                configuration.metadata.apply_overrides(metadata);
                configuration.process.apply_overrides(process);
                run_metadata_replica(&configuration, override_startup_probe)
            }
            Self::Backup(arguments) => run_async(arguments.run_command(selector)),
            Self::Restore(arguments) => run_async(arguments.run_command(selector)),
            Self::Add { address } => run_async(add_replica(selector, address)),
            Self::Remove { replica } => run_async(remove_replica(selector, &replica)),
        }
    }
}

#[cfg(test)]
mod tests {
    use stripefs_layout::MetadataNodeId;

    use super::*;

    #[test]
    fn an_address_of_two_replicas_selects_neither() {
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        let replicas = [(1, true), (2, false)].map(|(id, is_reachable)| MetadataReplicaStatus {
            id: MetadataNodeId(id),
            address,
            is_leader: false,
            is_voter: !is_reachable,
            is_reachable,
            lag: 0,
        });
        let error = find_replica(&replicas, "127.0.0.1:1", Some(address)).unwrap_err();
        assert!(error.to_string().ends_with("1 (up), 2 (down)"), "{error}");
        assert_eq!(find_replica(&replicas, "2", None).unwrap().id, MetadataNodeId(2));
    }
}
