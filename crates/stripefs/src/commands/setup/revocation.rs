//! `stripefs credential revoke`.

use std::collections::BTreeSet;
use std::net::IpAddr;

use anyhow::{Context, Result, ensure};
use clap::Args;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_client::Administration;
use stripefs_protocol::metadata::{
    ClusterStatus, GetCredentialName, ListClients, ListRevokedNames, ServerState, SetRevocation,
};
use stripefs_protocol::timing::{MEMBERSHIP_POLL_INTERVAL, SILENCE_TIMEOUT};
use stripefs_rpc::{Credential, Lane, TlsTransport, Transport};
use stripefs_terminal::host_list::expand_name;
use stripefs_terminal::output::{escape_text, print_diagnostic, print_json, print_line};

use super::credential::MAX_NAME_LENGTH;

/// Make every node refuse the credentials with these names; without any, list the revoked names
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs credential revoke c17
  stripefs credential revoke --undo c17")]
pub struct RevokeArguments {
    /// Accept the credentials again
    #[arg(long, requires = "selection")]
    undo: bool,
    /// Print the revoked names as JSON
    #[arg(long)]
    json: bool,
    /// A name, or a host list such as c[10-19]
    #[arg(value_name = "NAME", group = "selection")]
    names: Vec<String>,
    /// One name as given to `credential issue --name`, which is never read as a list
    #[arg(long = "name", value_name = "NAME", group = "selection")]
    literal_name: Option<String>,
}

/// Refuses a name that the cluster depends on. Without a quorum, a revocation could not be undone.
async fn check_names(names: &[String], status: &ClusterStatus, credential: &Credential) -> Result<()> {
    let is_listed = |name: &str| names.iter().any(|listed| listed == name);
    let own_name = credential.get_name();
    ensure!(
        !is_listed(own_name),
        "{own_name:?} is this command's own credential; use another administrator's"
    );
    for server in status.servers.iter().filter(|server| server.state != ServerState::Removed) {
        ensure!(!is_listed(&server.name), "{:?} is a storage server; run `server remove` first", server.name);
    }
    let transport: &dyn Transport = &*TlsTransport::new(credential);
    for address in status.metadata_replicas.iter().map(|replica| replica.address) {
        let name = transport.call(address, Lane::Control, GetCredentialName).await.with_context(|| {
            format!("cannot get the name of the metadata replica at {address}; start or remove it first")
        })?;
        ensure!(!is_listed(&name), "{name:?} is a metadata replica; run `metadata remove {address}` first");
    }
    Ok(())
}

/// Returns what remains of a name without its case and its domain.
fn normalize_host(name: &str) -> String {
    let host =
        name.split_once('.').filter(|_| name.parse::<IpAddr>().is_err()).map_or(name, |(host, _)| host);
    host.trim().to_lowercase()
}

/// Returns the names in use that keep their access, although they resemble one of `unused_names`.
fn find_similar_names<'a>(
    unused_names: &[&String],
    used_names: impl Iterator<Item = &'a String>,
) -> Vec<&'a String> {
    let hosts = BTreeSet::from_iter(unused_names.iter().map(|name| normalize_host(name)));
    used_names.filter(|name| hosts.contains(&normalize_host(name))).collect()
}

async fn set_revocation(administration: &Administration, names: Vec<String>, is_revoked: bool) -> Result<()> {
    administration.call(SetRevocation { names, is_revoked }).await?;
    // Afterwards every node that reaches the leader has the new set.
    tokio::time::sleep(MEMBERSHIP_POLL_INTERVAL + SILENCE_TIMEOUT).await;
    Ok(())
}

/// Several lines are the content of a host file.
fn has_ambiguous_separator(argument: &str) -> bool {
    !argument.contains('\n') && argument.contains([' ', '\t', '#'])
}

fn may_be_list_or_name(argument: &str) -> bool {
    argument.len() <= MAX_NAME_LENGTH && argument.contains(['[', ',']) && !argument.contains('\n')
}

impl RevokeArguments {
    /// Expands the host lists. `credential issue --name` accepts any text, and the cluster does not know which credentials
    /// exist. So a list also stands for the name with its text, and for nothing else if `is_literal` holds.
    fn list_names(&self, is_literal: impl Fn(&String) -> bool) -> Result<Vec<String>> {
        let mut names = Vec::from_iter(self.literal_name.clone());
        for argument in &self.names {
            if is_literal(argument) {
                names.push(argument.clone());
                continue;
            }
            ensure!(
                !has_ambiguous_separator(argument),
                "{argument:?} may be one name or a list; separate hosts with commas and no spaces, or pass one name with --name"
            );
            names.extend(expand_name(argument)?);
            names.extend(may_be_list_or_name(argument).then(|| argument.clone()));
        }
        Ok(names)
    }

    async fn undo_revocation(&self, administration: &Administration) -> Result<()> {
        let revoked = BTreeSet::from_iter(administration.call(ListRevokedNames).await?);
        // Only the revocation of a list leaves both its text and all of several hosts.
        let is_revoked_list = |name: &String| {
            may_be_list_or_name(name)
                && !has_ambiguous_separator(name)
                && expand_name(name)
                    .is_ok_and(|hosts| hosts.len() > 1 && hosts.iter().all(|host| revoked.contains(host)))
        };
        let names = self.list_names(|name| revoked.contains(name) && !is_revoked_list(name))?;
        for name in self
            .names
            .iter()
            .filter(|name| may_be_list_or_name(name) && revoked.contains(*name) && !is_revoked_list(name))
        {
            print_diagnostic(format_args!(
                "{name:?} is taken for one name; repeat the command to accept the hosts of that list"
            ));
        }
        let other_names = Vec::from_iter(
            names.iter().filter(|name| !revoked.contains(*name) && !may_be_list_or_name(name)),
        );
        if !other_names.is_empty() {
            print_diagnostic(format_args!("these names were not revoked: {other_names:?}"));
        }
        set_revocation(administration, names, false).await
    }

    /// The cluster does not know which credentials exist, so only the sessions can show a misspelled name.
    async fn revoke_names(&self, administration: &Administration, credential: &Credential) -> Result<()> {
        let clients = administration.call(ListClients { sessions: None }).await?;
        let mut used_names = BTreeSet::from_iter(clients.into_iter().map(|client| client.credential_name));
        let names = self.list_names(|name| used_names.contains(name))?;
        let status = administration.get_status().await?;
        check_names(&names, &status, credential).await?;
        set_revocation(administration, names.clone(), true).await?;

        let unused_names = Vec::from_iter(names.iter().filter(|name| {
            !used_names.contains(*name) && (self.literal_name.is_some() || !may_be_list_or_name(name))
        }));
        if !unused_names.is_empty() {
            print_diagnostic(format_args!(
                "no session has these names, so check their spelling: {unused_names:?}"
            ));
        }
        let servers = status.servers.into_iter().filter(|server| server.state != ServerState::Removed);
        used_names.extend(servers.map(|server| server.name));
        let revoked = BTreeSet::from_iter(administration.call(ListRevokedNames).await?);
        let similar_names = find_similar_names(&unused_names, used_names.difference(&revoked));
        ensure!(
            similar_names.is_empty(),
            "the names are revoked as given, but these differ in case or domain and keep their access: {similar_names:?}"
        );
        Ok(())
    }

    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_administration().await?;
        if self.undo {
            self.undo_revocation(&administration).await?;
        } else if !self.names.is_empty() || self.literal_name.is_some() {
            self.revoke_names(&administration, &selector.load_configuration()?.load_credential()?).await?;
        }
        let revoked = administration.call(ListRevokedNames).await?;
        if self.json {
            return print_json(&revoked);
        }
        revoked.iter().try_for_each(|name| print_line(format_args!("revoked: {}", escape_text(name))))
    }
}
