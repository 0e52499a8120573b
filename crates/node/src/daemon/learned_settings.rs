//! What a storage server records beside its configuration, so that a restore of the metadata does not undo it.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result};
use stripefs_protocol::inventory::LearnedSettings;

use crate::configuration::{Configuration, write_file_atomically};

/// A JSON array of strings. It exists once a name has been revoked.
const REVOKED_NAMES_FILE_NAME: &str = "revoked-names";

fn load_revoked_names(directory: &Path) -> Result<BTreeSet<String>> {
    let path = directory.join(REVOKED_NAMES_FILE_NAME);
    match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
        result => result
            .and_then(|text| Ok(serde_json::from_slice(&text)?))
            .with_context(|| format!("cannot read {path:?}")),
    }
}

/// A read-only configuration does not keep the server from running.
pub(super) fn save_revoked_names(directory: &Path, names: &BTreeSet<String>) {
    if load_revoked_names(directory).is_ok_and(|saved| saved == *names) {
        return;
    }
    let text = format!("{}\n", serde_json::json!(names));
    if let Err(error) = write_file_atomically(&directory.join(REVOKED_NAMES_FILE_NAME), &text) {
        tracing::warn!(
            error = format!("{error:#}"),
            "cannot record the revoked names for a restore of the metadata"
        );
    }
}

/// The other servers have the same settings, so this omits what it cannot read.
pub(super) fn load_learned_settings(configuration: &Configuration) -> LearnedSettings {
    let names = load_revoked_names(configuration.get_directory());
    LearnedSettings {
        revoked_names: names.inspect_err(|error| tracing::warn!("{error:#}")).unwrap_or_default(),
        metadata_addresses: configuration.get_address_file().load_addresses().unwrap_or_default(),
    }
}
