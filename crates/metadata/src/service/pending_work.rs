//! Tells whether the cluster is quiescent: whether its state would change without another client call.

use serde::Serialize;
use serde::de::DeserializeOwned;
use stripefs_consensus::{Key, Table, View};
use stripefs_controller_state::record::tables::{
    IMPORT_PROGRESS, PENDING_FILES, PENDING_MANIFESTS, RETIRED_COPIES, RETIRED_REPLICAS,
};

use crate::failure::Result;
use crate::state::tables::{ORPHANS, UNCOUNTED_DIRECTORIES};

fn find_first_key<K: Key, V: Serialize + DeserializeOwned>(
    view: &dyn View,
    table: Table<K, V>,
) -> Result<Option<K>> {
    Ok(table.scan_rows(view, &(), None, 1)?.pop().map(|(key, _)| key))
}

/// Periodic scans, and records that only await their expiry, are no pending work.
pub(super) fn find_pending_work(view: &dyn View) -> Result<Option<String>> {
    let descriptions = [
        find_first_key(view, ORPHANS)?.map(|file| format!("the unlinked file {file} is not deleted")),
        find_first_key(view, PENDING_FILES)?
            .map(|file| format!("file {file} is not sealed, or is being moved or repaired")),
        find_first_key(view, RETIRED_REPLICAS)?
            .map(|(target, replica)| format!("replica {replica} on target {target} is not deleted")),
        find_first_key(view, RETIRED_COPIES)?.map(|copy| format!("archive copy {copy} is not deleted")),
        find_first_key(view, PENDING_MANIFESTS)?
            .map(|file| format!("the archive manifest of file {file} is outdated")),
        IMPORT_PROGRESS
            .scan_rows(view, &(), None, usize::MAX)?
            .into_iter()
            .find(|(_, progress)| progress.is_filling())
            .map(|(import, _)| format!("import {import} is not filled")),
        find_first_key(view, UNCOUNTED_DIRECTORIES)?
            .map(|directory| format!("no quota has counted directory {directory}")),
    ];
    Ok(descriptions.into_iter().flatten().next())
}
