//! `stripefs credential`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Subcommand, ValueEnum};
use stripefs_rpc::Role;

use super::connection::ClusterSelector;
use crate::cluster_directory::issue_credential;
use crate::output::{escape_path, print_line};

#[derive(Clone, Copy, ValueEnum)]
pub enum RoleArgument {
    /// A metadata replica or storage server
    Server,
    /// A mount, or a program that uses the library
    Client,
    /// A user of the administrator commands
    Administrator,
}

#[derive(Subcommand)]
pub enum CredentialCommand {
    /// Write a credential and a configuration, to be copied to /etc/stripefs on one machine
    #[command(
        after_help = "Example:\n  stripefs --cluster ./admin credential issue --role server --name s7 ./s7"
    )]
    Issue {
        /// What the holder may do
        #[arg(long)]
        role: RoleArgument,
        /// The holder's name, which is also a storage server's default name
        #[arg(long)]
        name: String,
        /// Receives credential.pem and stripefs.toml
        #[arg(value_name = "OUTPUT_DIR")]
        output_directory: PathBuf,
    },
}

impl CredentialCommand {
    pub fn run(self, selector: &ClusterSelector) -> Result<()> {
        let Self::Issue { role, name, output_directory } = self;
        let role = match role {
            RoleArgument::Server => Role::Server,
            RoleArgument::Client => Role::Client,
            RoleArgument::Administrator => Role::Administrator,
        };
        issue_credential(&selector.get_directory(), role, &name, &output_directory)?
            .save(&output_directory)?;
        print_line(format_args!("wrote the credential of {name} to {}", escape_path(&output_directory)))
    }
}
