//! The administrator's directory, which holds a cluster's authority and issues its credentials.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use stripefs_rpc::{Authority, Credential, Role};

use crate::configuration::{CONFIGURATION_FILE_NAME, Configuration, validate_address};

const AUTHORITY_FILE_NAME: &str = "authority.pem";
pub const CREDENTIAL_FILE_NAME: &str = "credential.pem";
pub const FILE_NAMES: [&str; 3] = [CONFIGURATION_FILE_NAME, CREDENTIAL_FILE_NAME, AUTHORITY_FILE_NAME];

/// Creates `directory`, and refuses to overwrite the files of a cluster or node in it.
fn prepare_directory(directory: &Path) -> Result<()> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
    for path in FILE_NAMES.map(|name| directory.join(name)) {
        ensure!(!fs::exists(&path)?, "{path:?} already exists");
    }
    Ok(())
}

/// Writes a new authority, an administrator credential and a configuration into `directory`. Returns false,
/// and changes nothing, if it already holds a cluster with these addresses.
pub fn create_cluster_directory(directory: &Path, metadata_addresses: Vec<String>) -> Result<bool> {
    metadata_addresses.iter().try_for_each(|address| validate_address(address))?;
    let replica_count = metadata_addresses.len();
    ensure!(matches!(replica_count, 3 | 5), "the metadata replica count is {replica_count}; expected 3 or 5");
    ensure!(
        BTreeSet::from_iter(&metadata_addresses).len() == replica_count,
        "the metadata addresses {metadata_addresses:?} contain a duplicate"
    );
    if FILE_NAMES.iter().all(|name| directory.join(name).exists()) {
        let existing = Configuration::read(directory)?.metadata_addresses;
        ensure!(
            existing == metadata_addresses,
            "a cluster with the metadata addresses {existing:?} already exists in {directory:?}"
        );
        return Ok(false);
    }
    prepare_directory(directory)?;
    let authority = Authority::generate()?;
    authority.save(directory.join(AUTHORITY_FILE_NAME))?;
    authority
        .issue_credential(Role::Administrator, "administrator")?
        .save(directory.join(CREDENTIAL_FILE_NAME))?;
    Configuration::new(metadata_addresses, CREDENTIAL_FILE_NAME).save(directory)?;
    Ok(true)
}

/// Writes `credential` into `directory`. Returns false, and keeps the existing one, if that has the same
/// cluster, role and name. Refuses to replace any other.
pub fn install_credential(credential: &Credential, directory: &Path) -> Result<bool> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
    let path = directory.join(CREDENTIAL_FILE_NAME);
    if !fs::exists(&path)? {
        credential.save(path)?;
        return Ok(true);
    }
    let existing = Credential::load(&path)?;
    ensure!(
        existing.get_cluster_id() == credential.get_cluster_id(),
        "{path:?} already exists, and belongs to another cluster"
    );
    let (role, name) = (existing.get_role(), existing.get_name());
    ensure!(
        (role, name) == (credential.get_role(), credential.get_name()),
        "{path:?} already exists, with the role {role:?} and the name {name:?}; use another directory"
    );
    Ok(false)
}

/// Issues the credentials of the cluster in one directory.
pub struct Issuer {
    authority: Authority,
    cluster: Configuration,
}

impl Issuer {
    pub fn open(cluster_directory: &Path) -> Result<Self> {
        let cluster = Configuration::load(cluster_directory)?;
        let authority = Authority::load(cluster_directory.join(AUTHORITY_FILE_NAME))
            .context("only the directory that `cluster create` wrote can issue credentials")?;
        Ok(Self { authority, cluster })
    }

    /// Writes a credential and a configuration into `output_directory`, unless it has them. Returns whether
    /// the credential is new.
    pub fn issue_credential(&self, role: Role, name: &str, output_directory: &Path) -> Result<bool> {
        let is_new = install_credential(&self.authority.issue_credential(role, name)?, output_directory)?;
        if !fs::exists(output_directory.join(CONFIGURATION_FILE_NAME))? {
            Configuration::new(self.cluster.metadata_addresses.clone(), CREDENTIAL_FILE_NAME)
                .save(output_directory)?;
        }
        self.cluster.copy_address_file(output_directory)?;
        Ok(is_new)
    }
}
