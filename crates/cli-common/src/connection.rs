//! Selects the cluster that a command addresses, and connects to it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use stripefs_client::{Administration, Client};
use stripefs_local::{Launcher, LocalCluster};
use stripefs_node::configuration::Configuration;
use stripefs_rpc::Role;
use stripefs_terminal::output::print_diagnostic;

const CLUSTER_VARIABLE: &str = "STRIPEFS_CLUSTER";
pub const DEFAULT_DIRECTORY: &str = "/etc/stripefs";
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub struct ClusterSelector {
    flag: Option<PathBuf>,
    variable: Option<PathBuf>,
}

impl ClusterSelector {
    pub fn new(flag: Option<PathBuf>) -> Self {
        let variable = std::env::var_os(CLUSTER_VARIABLE).filter(|value| !value.is_empty());
        Self { flag, variable: variable.map(PathBuf::from) }
    }

    /// Prefers `directory` to the environment and the default, but not to `--cluster`.
    pub fn prefer_directory(&self, directory: Option<&Path>) -> Self {
        let flag = self.flag.as_deref().or(directory).map(PathBuf::from);
        Self { flag, variable: self.variable.clone() }
    }

    /// Returns the directory only if the user has named one.
    pub fn get_explicit_path(&self) -> Option<&Path> {
        self.flag.as_deref().or(self.variable.as_deref())
    }

    pub fn get_path(&self) -> &Path {
        self.get_explicit_path().unwrap_or(Path::new(DEFAULT_DIRECTORY))
    }

    pub fn get_directory(&self) -> PathBuf {
        let path = self.get_path();
        if path.is_file() { Path::new(".").join(path).with_file_name("") } else { path.to_owned() }
    }

    pub fn load_configuration(&self) -> Result<Configuration> {
        let result = Configuration::load(self.get_path());
        if self.get_explicit_path().is_none() && !self.get_path().exists() {
            return result
                .context(format!("no cluster is selected; pass --cluster DIR or set {CLUSTER_VARIABLE}"));
        }
        result
    }

    pub fn open_local_cluster(&self) -> Result<LocalCluster> {
        LocalCluster::open(&self.get_directory(), Launcher::for_daemons()?)
    }

    /// Returns `None` for a cluster that spans machines.
    pub fn find_local_cluster(&self) -> Result<Option<LocalCluster>> {
        LocalCluster::is_cluster_directory(&self.get_directory())
            .then(|| self.open_local_cluster())
            .transpose()
    }

    /// The metadata service refuses other roles too, but cannot name the credential.
    pub fn check_administrator(&self) -> Result<()> {
        let configuration = self.load_configuration()?;
        let (path, role) = (&configuration.credential, configuration.load_credential()?.get_role());
        ensure!(
            role == Role::Administrator,
            "this command needs an administrator's credential, but {path:?} has the role {role:?}; pass --cluster DIR or set {CLUSTER_VARIABLE}"
        );
        Ok(())
    }

    pub async fn connect_administration(&self) -> Result<Administration> {
        self.check_administrator()?;
        Ok(self.connect_client().await?.get_administration())
    }

    pub async fn connect_client(&self) -> Result<Client> {
        Ok(Client::connect(&self.load_configuration()?.get_client_options()?).await?)
    }
}

/// Repeats `query` while the metadata service is unreachable, so that a long wait outlasts an outage.
pub async fn retry_query<T>(query: impl AsyncFn() -> stripefs_client::Result<T>) -> Result<T> {
    let mut has_reported = false;
    loop {
        match query().await {
            Err(error) if error.is_retryable() => {
                if !std::mem::replace(&mut has_reported, true) {
                    print_diagnostic(format_args!("stripefs: {error}; still waiting"));
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result => return Ok(result?),
        }
    }
}
