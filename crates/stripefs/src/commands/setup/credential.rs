//! `stripefs credential`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand, ValueEnum};
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_node::cluster_directory::Issuer;
use stripefs_rpc::Role;
use stripefs_terminal::host_list::parse_host_list;
use stripefs_terminal::output::{ProgressUnit, create_progress_bar, escape_path, escape_text, print_line};

use super::revocation::RevokeArguments;

pub const MAX_NAME_LENGTH: usize = 255;

#[derive(Clone, Copy, ValueEnum)]
pub enum RoleArgument {
    /// A metadata replica or storage server
    Server,
    /// A mount, or a program that uses the library
    Client,
    /// A user of the administrator commands
    Administrator,
}

impl From<RoleArgument> for Role {
    fn from(role: RoleArgument) -> Self {
        match role {
            RoleArgument::Server => Self::Server,
            RoleArgument::Client => Self::Client,
            RoleArgument::Administrator => Self::Administrator,
        }
    }
}

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct HolderArguments {
    /// One holder's name, which is also a storage server's default name
    #[arg(long)]
    name: Option<String>,
    /// Host names, such as m0,s[000-399]
    #[arg(long, value_name = "LIST")]
    hosts: Vec<String>,
    /// A file with such lists; - is standard input
    #[arg(long, value_name = "FILE")]
    hosts_from: Option<PathBuf>,
}

impl HolderArguments {
    fn list_names(&self) -> Result<Vec<String>> {
        if let Some(name) = &self.name {
            ensure!(
                (1..=MAX_NAME_LENGTH).contains(&name.len()),
                "--name has {} bytes; expected 1 to {MAX_NAME_LENGTH}",
                name.len()
            );
            return Ok(vec![name.clone()]);
        }
        let hosts = match &self.hosts_from {
            Some(path) => {
                let text = match path.to_str() {
                    Some("-") => std::io::read_to_string(std::io::stdin()),
                    _ => std::fs::read_to_string(path),
                };
                let hosts = text.map_err(Into::into).and_then(|text| parse_host_list(&text));
                hosts.with_context(|| format!("cannot read the host list {path:?}"))?
            }
            None => parse_host_list(&self.hosts.join("\n"))?,
        };
        if let Some(host) = hosts.iter().find(|host| host.contains(':')) {
            anyhow::bail!("host {host:?} contains a colon; list host names without ports");
        }
        Ok(hosts)
    }
}

#[derive(Subcommand)]
pub enum CredentialCommand {
    /// Write each machine's credential and configuration, for `stripefs join`; existing ones are kept
    #[command(after_help = "Examples:
  stripefs --cluster ./admin credential issue --role server --hosts m[0-4],s[000-399] ./issued
  stripefs --cluster ./admin credential issue --role client --name compute ./issued/compute")]
    Issue {
        /// What the holder may do
        #[arg(long)]
        role: RoleArgument,
        #[command(flatten)]
        holders: HolderArguments,
        /// Receives credential.pem and stripefs.toml; with a host list, in a subdirectory for each host
        #[arg(value_name = "OUTPUT_DIR")]
        output_directory: PathBuf,
    },
    Revoke(RevokeArguments),
}

impl CredentialCommand {
    pub fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let (role, holders, output_directory) = match self {
            Self::Issue { role, holders, output_directory } => (role, holders, output_directory),
            Self::Revoke(arguments) => {
                return crate::commands::runtime::run_async(arguments.run_command(selector));
            }
        };
        let (names, issuer) = (holders.list_names()?, Issuer::open(&selector.get_directory())?);
        let output = escape_path(&output_directory);
        if let Some(name) = &holders.name {
            let is_new = issuer.issue_credential(role.into(), name, &output_directory)?;
            let verb = if is_new { "wrote" } else { "kept" };
            return print_line(format_args!("{verb} the credential of {} in {output}", escape_text(name)));
        }
        let progress = create_progress_bar("issuing", ProgressUnit::Items, names.len() as u64);
        let mut new_count = 0;
        for name in &names {
            new_count +=
                usize::from(issuer.issue_credential(role.into(), name, &output_directory.join(name))?);
            progress.inc(1);
        }
        progress.finish_and_clear();
        print_line(format_args!(
            "wrote {new_count} and kept {} credentials, from {output}/{} to {output}/{}",
            names.len() - new_count,
            names[0],
            names[names.len() - 1]
        ))
    }
}
