//! `stripefs join`.

use std::fs;
use std::net::UdpSocket;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_node::cluster_directory::{CREDENTIAL_FILE_NAME, install_credential};
use stripefs_node::configuration::{
    CONFIGURATION_FILE_NAME, Configuration, DEFAULT_METADATA_PORT, DEFAULT_SERVER_PORT, MetadataSettings,
    MountSettings, ProcessSettings, ServerSettings,
};
use stripefs_node::daemon::{format_metadata_replica, resolve_own_address};
use stripefs_node::disk_record::DiskRecord;
use stripefs_node::mount_table::find_mount_point;
use stripefs_rpc::{Credential, Role};
use stripefs_terminal::output::{escape_path, print_line};

// A variable that is set for one command must not become a key.
#[derive(Args)]
#[command(mut_arg("log_filter", |argument| argument.env(None)))]
pub struct JoinArguments {
    /// This machine's directory from `credential issue`; without it, change the installed configuration
    #[arg(long = "from", value_name = "DIR")]
    issued_directory: Option<PathBuf>,
    /// Permit a target or metadata directory on the root file system
    #[arg(long)]
    allow_root_file_system: bool,
    /// Permit leaving out a configured target or metadata directory that holds data
    #[arg(long)]
    abandon_data: bool,
    #[command(flatten)]
    process: ProcessSettings,
}

#[derive(Subcommand)]
pub enum JoinCommand {
    /// Configure this machine as a metadata replica
    #[command(after_help = "Examples:
  stripefs join metadata --from ./issued/m0 --directory /srv/metadata --new-cluster
  stripefs join metadata --from ./issued/m5 --directory /srv/metadata    # then `metadata add m5:7400`")]
    Metadata {
        /// Format the directory as one of a new cluster's initial replicas, unless this machine already has
        #[arg(long)]
        new_cluster: bool,
        #[command(flatten)]
        metadata: MetadataSettings,
        #[command(flatten)]
        join: JoinArguments,
    },
    /// Configure this machine as a storage server
    #[command(
        after_help = "Example:\n  stripefs join server --from ./issued/s7 --target /srv/disk0 /srv/disk1 --failure-domain rack3"
    )]
    Server {
        #[command(flatten)]
        server: ServerSettings,
        /// Remove the flash directory from the configuration; the server must then stop cleanly once
        #[arg(long, conflicts_with_all = ["flash_directory", "flash_capacity_bytes"])]
        no_flash: bool,
        #[command(flatten)]
        join: JoinArguments,
    },
    /// Configure this machine as a client
    #[command(after_help = "Example:\n  stripefs join client --from ./issued/compute /mnt/scratch")]
    Client {
        #[command(flatten)]
        mount: MountSettings,
        #[command(flatten)]
        join: JoinArguments,
    },
}

/// The configuration that is being built. Nothing is written until all of it is checked.
struct Installation {
    directory: PathBuf,
    configuration: Configuration,
    credential: Credential,
    issued: Option<Configuration>,
    allows_root_file_system: bool,
    abandons_data: bool,
}

impl Installation {
    fn prepare(selector: &ClusterSelector, arguments: JoinArguments, roles: &[Role]) -> Result<Self> {
        let directory = std::path::absolute(selector.get_directory())?;
        let issued = arguments.issued_directory.as_deref().map(Configuration::load).transpose()?;
        let mut configuration = if fs::exists(directory.join(CONFIGURATION_FILE_NAME))? {
            Configuration::load(&directory)?
        } else {
            let issued = issued
                .as_ref()
                .with_context(|| format!("--from is missing, and {directory:?} has no configuration"))?;
            Configuration::new(issued.metadata_addresses.clone(), directory.join(CREDENTIAL_FILE_NAME))
        };
        configuration.process.apply_overrides(arguments.process);
        let source = issued.as_ref().unwrap_or(&configuration);
        let credential = source.load_credential()?;
        let (path, role) = (&source.credential, credential.get_role());
        ensure!(roles.contains(&role), "credential {path:?} has the role {role:?}; expected {:?}", roles[0]);
        let (allows_root_file_system, abandons_data) =
            (arguments.allow_root_file_system, arguments.abandon_data);
        Ok(Self { directory, configuration, credential, issued, allows_root_file_system, abandons_data })
    }

    /// Fails unless the address is one of this machine's, so that a mix-up of credentials is found now.
    fn check_address(&self, name: &str) -> Result<()> {
        let advice = "pass --address HOST:PORT";
        let ip = resolve_own_address(name, &self.configuration).context(advice)?.ip();
        let socket = UdpSocket::bind((ip, 0));
        socket.map(drop).with_context(|| format!("{name:?} ({ip}) is no address of this machine; {advice}"))
    }

    /// Checks only directories that are new to the configuration, so that a failed disk blocks no change.
    fn check_new_disk(&self, path: &Path) -> Result<()> {
        ensure!(path.is_dir(), "{path:?} is not an existing directory");
        ensure!(
            self.allows_root_file_system || find_mount_point(path)? != Path::new("/"),
            "{path:?} is on the root file system; mount its disk, or pass --allow-root-file-system"
        );
        Ok(())
    }

    /// Whoever adds a disk easily names only that one, and the node would then start without its data.
    fn check_removed_disk(&self, path: &Path) -> Result<()> {
        let mut entries = fs::read_dir(path).into_iter().flatten().flatten();
        ensure!(
            self.abandons_data || entries.all(|entry| entry.file_name() == "lost+found"),
            "{path:?} holds data, and would no longer be used; list it too, or pass --abandon-data"
        );
        Ok(())
    }

    /// `previous_disks` and `disks` are the node's data directories before and after the change.
    fn install(&mut self, previous_disks: &[PathBuf], disks: &[PathBuf]) -> Result<()> {
        let added: Vec<_> = disks.iter().filter(|path| !previous_disks.contains(path)).collect();
        let removed: Vec<_> = previous_disks.iter().filter(|path| !disks.contains(path)).collect();
        added.iter().try_for_each(|path| self.check_new_disk(path))?;
        removed.iter().try_for_each(|path| self.check_removed_disk(path))?;
        if let Some(issued) = &self.issued {
            install_credential(&self.credential, &self.directory)?;
            self.configuration.credential = self.directory.join(CREDENTIAL_FILE_NAME);
            issued.copy_address_file(&self.directory)?;
        }
        DiskRecord::update(&self.directory, |record| {
            removed.iter().for_each(|path| record.forget_directory(path));
            added.iter().for_each(|path| record.record_directory(path));
        })?;
        // An unchanged file keeps its comments.
        if !Configuration::load(&self.directory)
            .is_ok_and(|saved| saved.has_same_settings(&self.configuration))
        {
            self.configuration.save(&self.directory)?;
        }
        Ok(())
    }

    fn print_next_step(&self, unit: &str, command: &str) -> Result<()> {
        let directory = escape_path(&self.directory);
        print_line(format_args!("configured {directory}/{CONFIGURATION_FILE_NAME}"))?;
        if self.directory == Path::new(stripefs_cli_common::connection::DEFAULT_DIRECTORY) {
            print_line(format_args!("next: systemctl enable --now {unit}    # or: stripefs {command}"))
        } else {
            print_line(format_args!("next: stripefs --cluster {directory} {command}"))
        }
    }
}

fn join_metadata(mut installation: Installation, settings: MetadataSettings, is_new: bool) -> Result<()> {
    let (configuration, name) = (&mut installation.configuration, installation.credential.get_name());
    let previous = configuration.metadata.directory.clone();
    configuration.metadata.apply_overrides(settings);
    configuration.resolve_paths(Path::new("."))?;
    let has_own_name = |address: &&String| address.rsplit_once(':').is_some_and(|(host, _)| host == name);
    let listed = configuration.metadata_addresses.iter().find(has_own_name).cloned();
    let default_address = listed.unwrap_or_else(|| format!("{name}:{DEFAULT_METADATA_PORT}"));
    let address = configuration.metadata.address.get_or_insert(default_address).clone();
    let directory = configuration.metadata.directory.clone().context("--directory is missing")?;
    configuration.validate_settings()?;
    installation.check_address(&address)?;
    installation.install(previous.as_slice(), std::slice::from_ref(&directory))?;
    let record = DiskRecord::load(&installation.directory)?;
    if is_new && !record.has_formatted_metadata {
        record.check_mounted(&directory).with_context(|| format!("cannot format {directory:?}"))?;
        format_metadata_replica(&installation.configuration)?;
        DiskRecord::update(&installation.directory, |record| record.has_formatted_metadata = true)?;
    }
    installation.print_next_step("stripefs-metadata", "metadata run")
}

fn join_server(mut installation: Installation, settings: ServerSettings, removes_flash: bool) -> Result<()> {
    let (configuration, name) = (&mut installation.configuration, installation.credential.get_name());
    let previous = configuration.server.targets.clone();
    let sets_flash = settings.flash_directory.is_some();
    configuration.server.apply_overrides(settings);
    configuration.resolve_paths(Path::new("."))?;
    let server = &mut configuration.server;
    if removes_flash {
        (server.flash_directory, server.flash_capacity_bytes) = (None, None);
    }
    let flash_directory = server.flash_directory.clone();
    ensure!(
        flash_directory.is_some() || server.flash_capacity_bytes.is_none(),
        "--flash-directory is missing"
    );
    let address = server.address.get_or_insert_with(|| format!("{name}:{DEFAULT_SERVER_PORT}")).clone();
    let targets = server.targets.clone();
    ensure!(!targets.is_empty(), "--target is missing");
    configuration.validate_settings()?;
    installation.check_address(&address)?;
    let flash_directory = flash_directory.filter(|_| sets_flash);
    flash_directory.iter().try_for_each(|path| installation.check_new_disk(path))?;
    installation.install(&previous, &targets)?;
    DiskRecord::update(&installation.directory, |record| {
        flash_directory.iter().for_each(|path| record.record_directory(path))
    })?;
    installation.print_next_step("stripefs-server", "server run")
}

fn join_client(mut installation: Installation, settings: MountSettings) -> Result<()> {
    let configuration = &mut installation.configuration;
    configuration.mount.apply_overrides(settings);
    configuration.resolve_paths(Path::new("."))?;
    configuration.validate_settings()?;
    let mount_point = configuration.mount.mount_point.clone();
    installation.install(&[], &[])?;
    match mount_point {
        Some(path) => {
            fs::create_dir_all(&path).with_context(|| format!("cannot create {path:?}"))?;
            installation.print_next_step("stripefs-mount", "mount")
        }
        None => print_line(format_args!(
            "configured; the line for /etc/fstab is: {} MOUNT_POINT stripefs _netdev 0 0",
            escape_path(&installation.directory)
        )),
    }
}

impl JoinCommand {
    pub fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        match self {
            Self::Metadata { new_cluster, metadata, join } => {
                join_metadata(Installation::prepare(selector, join, &[Role::Server])?, metadata, new_cluster)
            }
            Self::Server { server, no_flash, join } => {
                join_server(Installation::prepare(selector, join, &[Role::Server])?, server, no_flash)
            }
            Self::Client { mount, join } => join_client(
                Installation::prepare(selector, join, &[Role::Client, Role::Administrator])?,
                mount,
            ),
        }
    }
}
