//! Applies namespace changes without the service, so that a benchmark can build a large state.

use stripefs_consensus::{StoreError, Transaction};
pub use stripefs_controller::synthetic::*;
use stripefs_layout::{FileId, Timestamp};
use stripefs_protocol::CapabilityKey;
use stripefs_protocol::metadata::{Create, MetadataError};

use crate::state::begin_term;
use crate::state::tables::update_counters;
use crate::{RootDirectory, namespace};

pub fn create_root(
    transaction: &mut dyn Transaction,
    root: RootDirectory,
    key: CapabilityKey,
    now: Timestamp,
) -> Result<(), MetadataError> {
    Ok(begin_term(transaction, root, key, now).map(drop)?)
}

pub fn create_file(
    transaction: &mut dyn Transaction,
    request: &Create,
    now: Timestamp,
) -> Result<FileId, MetadataError> {
    Ok(namespace::create_file(transaction, request, now)?.file)
}

/// Declares that the files with IDs up to `last_file` exist.
pub fn set_last_file(transaction: &mut dyn Transaction, last_file: FileId) -> Result<(), StoreError> {
    update_counters(transaction, |counters| {
        (counters.last_file, counters.file_count) = (last_file, last_file.0)
    })
    .map(drop)
}
