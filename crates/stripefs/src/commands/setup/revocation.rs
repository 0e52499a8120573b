//! `stripefs credential revoke`.

use anyhow::{Context, Result, ensure};
use clap::Args;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_protocol::metadata::{
    ClusterStatus, GetCredentialName, ListRevokedNames, ServerState, SetRevocation,
};
use stripefs_protocol::timing::{MEMBERSHIP_POLL_INTERVAL, SILENCE_TIMEOUT};
use stripefs_rpc::{Credential, Lane, TlsTransport, Transport};
use stripefs_terminal::host_list::expand_name;
use stripefs_terminal::output::{escape_text, print_json, print_line};

/// Make every node refuse the credentials with these names; without any, list the revoked names
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs credential revoke c17
  stripefs credential revoke --undo c17")]
pub struct RevokeArguments {
    /// Accept the credentials again
    #[arg(long, requires = "names")]
    undo: bool,
    /// Print the revoked names as JSON
    #[arg(long)]
    json: bool,
    /// A name, or a host list such as c[10-19]
    #[arg(value_name = "NAME")]
    names: Vec<String>,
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

impl RevokeArguments {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_administration().await?;
        let mut names = Vec::new();
        for name in self.names {
            names.extend(expand_name(&name)?);
        }
        if !names.is_empty() {
            if !self.undo {
                let credential = selector.load_configuration()?.load_credential()?;
                check_names(&names, &administration.get_status().await?, &credential).await?;
            }
            administration.call(SetRevocation { names, is_revoked: !self.undo }).await?;
            // Afterwards every node that reaches the leader has the new set.
            tokio::time::sleep(MEMBERSHIP_POLL_INTERVAL + SILENCE_TIMEOUT).await;
        }
        let revoked = administration.call(ListRevokedNames).await?;
        if self.json {
            return print_json(&revoked);
        }
        revoked.iter().try_for_each(|name| print_line(format_args!("revoked: {}", escape_text(name))))
    }
}
