//! Requests about the archive tier and the files in it.

use serde::{Deserialize, Serialize};
use stripefs_layout::{ArchiveCopyId, FileId, MigrationId};

use super::RequestId;
use crate::archive::{ArchiveId, TierLocation};

/// Sets the cluster's tier, once every storage server that is up has read the archive's marker there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfigureTier {
    pub location: TierLocation,
    /// Accepts a location without the cluster's archive although copies exist, which are then missing.
    pub abandons_copies: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TierStatus {
    pub location: String,
    pub archive: ArchiveId,
    pub totals: ArchiveTotals,
    /// The first files whose copy is missing or corrupt, each with the error.
    pub failed_restores: Vec<(FileId, String)>,
    /// Why requests to the tier keep failing.
    pub outage: Option<String>,
    /// Why the periodic metadata backup that is due has not been written.
    pub backup_error: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveTotals {
    /// Files that have a copy, dirty or not.
    pub archived_file_count: u64,
    pub archiving_file_count: u64,
    pub released_file_count: u64,
    pub released_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveAction {
    /// Copies the file to the tier. Aborts if the file changes meanwhile.
    Archive,
    /// Frees the file's objects. Aborts unless a verified copy matches the file's content.
    Release,
}

/// Queues a migration behind the file's earlier ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartArchiveAction {
    pub id: RequestId,
    pub file: FileId,
    pub action: ArchiveAction,
    /// Bytes per second.
    pub bandwidth_limit: Option<u64>,
}

/// Gives a released file objects that are backed by its copy. Does nothing for an online file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreFile {
    pub file: FileId,
    /// Bytes per second of the background fill.
    pub bandwidth_limit: Option<u64>,
    /// Not caused by a read. A running restore then gets `bandwidth_limit` too, and retries its failures.
    pub is_explicit: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetArchiveState {
    pub file: FileId,
}

/// Where a file's data is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Residency {
    Online,
    Released,
    Restoring {
        migration: MigrationId,
        restored_bytes: u64,
        wait_reason: Option<String>,
        /// Names an archive object that is missing or corrupt.
        error: Option<String>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyState {
    pub id: ArchiveCopyId,
    /// The file may have changed since it was archived.
    pub is_dirty: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveState {
    pub residency: Residency,
    pub copy: Option<CopyState>,
    /// The migration that is uploading a new copy.
    pub upload: Option<MigrationId>,
    /// The file's data when it was last sealed, wherever it is.
    pub stored_bytes: u64,
}
