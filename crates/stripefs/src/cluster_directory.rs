//! The administrator's directory, which holds a cluster's authority and issues its credentials.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use stripefs_rpc::{Authority, Role};

use crate::configuration::{CONFIGURATION_FILE_NAME, Configuration, validate_address};

const AUTHORITY_FILE_NAME: &str = "authority.pem";
const CREDENTIAL_FILE_NAME: &str = "credential.pem";
pub(crate) const FILE_NAMES: [&str; 3] = [CONFIGURATION_FILE_NAME, CREDENTIAL_FILE_NAME, AUTHORITY_FILE_NAME];

/// Creates `directory`, and refuses to overwrite the files of a cluster or node in it.
fn prepare_directory(directory: &Path) -> Result<()> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create {directory:?}"))?;
    for path in FILE_NAMES.map(|name| directory.join(name)) {
        ensure!(!fs::exists(&path)?, "{path:?} already exists");
    }
    Ok(())
}

/// Writes a new authority, an administrator credential and a configuration into `directory`.
pub fn create_cluster_directory(directory: &Path, metadata_addresses: Vec<String>) -> Result<()> {
    metadata_addresses.iter().try_for_each(|address| validate_address(address))?;
    let replica_count = metadata_addresses.len();
    ensure!(matches!(replica_count, 3 | 5), "the metadata replica count is {replica_count}; expected 3 or 5");
    ensure!(
        BTreeSet::from_iter(&metadata_addresses).len() == replica_count,
        "the metadata addresses {metadata_addresses:?} contain a duplicate"
    );
    prepare_directory(directory)?;
    let authority = Authority::generate()?;
    authority.save(directory.join(AUTHORITY_FILE_NAME))?;
    authority
        .issue_credential(Role::Administrator, "administrator")?
        .save(directory.join(CREDENTIAL_FILE_NAME))?;
    Configuration::new(metadata_addresses, CREDENTIAL_FILE_NAME).save(directory)
}

/// Writes a new credential into `output_directory`, and returns the configuration to save beside it.
pub fn issue_credential(
    cluster_directory: &Path,
    role: Role,
    name: &str,
    output_directory: &Path,
) -> Result<Configuration> {
    let metadata_addresses = Configuration::read(cluster_directory)?.metadata_addresses;
    let authority = Authority::load(cluster_directory.join(AUTHORITY_FILE_NAME))
        .context("only the directory that `cluster create` wrote can issue credentials")?;
    let credential = authority.issue_credential(role, name)?;
    prepare_directory(output_directory)?;
    credential.save(output_directory.join(CREDENTIAL_FILE_NAME))?;
    Ok(Configuration::new(metadata_addresses, CREDENTIAL_FILE_NAME))
}
