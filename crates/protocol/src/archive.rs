//! The archive tier's settings, and the descriptions of the copies in it. `docs/operator/archive.md` has the format.

use std::fmt;
use std::path::PathBuf;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stripefs_layout::{ArchiveCopyId, FileId, Generation, ObjectId, Striping, Timestamp};

use crate::metadata::LayoutGrant;
use crate::storage::StorageError;

/// One cluster's directory in a tier, chosen at random so that clusters can share a bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ArchiveId(pub u128);

impl fmt::Display for ArchiveId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

/// Only the metadata service and storage servers hold these.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccessKeys {
    pub access_key_id: String,
    pub secret_access_key: String,
}

impl fmt::Debug for AccessKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("AccessKeys(redacted)")
    }
}

/// A directory's path is followed by reserved fields, which releases up to 0.2.0 may have set.
mod directory_encoding {
    use std::path::{Path, PathBuf};

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    type Reserved = (Option<u64>, u64, u32);

    pub fn serialize<S: Serializer>(path: &Path, serializer: S) -> Result<S::Ok, S::Error> {
        (path, Reserved::default()).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PathBuf, D::Error> {
        <(PathBuf, Reserved)>::deserialize(deserializer).map(|(path, _)| path)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TierLocation {
    /// Every storage server has the same file system at `path`.
    Directory {
        #[serde(with = "directory_encoding")]
        path: PathBuf,
    },
    S3 {
        endpoint: String,
        region: String,
        bucket: String,
        prefix: String,
        keys: AccessKeys,
    },
    /// Each machine reads the keys from its own `key_path`, and follows changes of that file. Needs version 5.
    S3WithKeyFile {
        endpoint: String,
        region: String,
        bucket: String,
        prefix: String,
        key_path: PathBuf,
    },
}

impl fmt::Display for TierLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory { path, .. } => path.display().fmt(formatter),
            Self::S3 { endpoint, bucket, prefix, .. }
            | Self::S3WithKeyFile { endpoint, bucket, prefix, .. } => {
                write!(formatter, "s3://{bucket}/{prefix} at {endpoint}")
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TierConfiguration {
    /// Increases with each change of `location`.
    pub revision: u64,
    pub archive: ArchiveId,
    pub location: TierLocation,
}

impl TierLocation {
    /// The access keys do not change it.
    pub fn compute_checksum(&self) -> u32 {
        crate::compute_checksum(self.to_string().as_bytes())
    }
}

/// A [`TierConfiguration`] of a fixed size and without secrets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TierIdentity {
    pub revision: u64,
    pub archive: ArchiveId,
    pub location_checksum: u32,
}

impl TierConfiguration {
    pub fn get_identity(&self) -> TierIdentity {
        let location_checksum = self.location.compute_checksum();
        TierIdentity { revision: self.revision, archive: self.archive, location_checksum }
    }
}

/// One version of one file's content in the tier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ArchiveCopy {
    pub id: ArchiveCopyId,
    /// The size of the file.
    pub size: u64,
    /// Chunk `i` holds the file's data from offset `i * chunk_size`.
    pub chunk_size: u32,
}

/// Describes the extent table at the start of a chunk that has holes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtentTable {
    pub extent_count: u32,
    pub data_length: u32,
    pub checksum: u32,
}

/// `count` consecutive chunks with data, which all have the same holes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkRun {
    pub first: u64,
    pub count: u64,
    /// `None` if the chunks have no holes.
    pub table: Option<ExtentTable>,
}

impl ChunkRun {
    /// Adds this run, which starts after the last of `runs`, and merges the two if possible.
    pub fn append_to(self, runs: &mut Vec<Self>) {
        match runs.last_mut() {
            Some(last) if last.first + last.count == self.first && last.table == self.table => {
                last.count += self.count
            }
            _ => runs.push(self),
        }
    }
}

/// What identifies a copy's file when no cluster is running.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileDescription {
    pub file: FileId,
    /// Empty if the file was unlinked.
    pub path: Bytes,
    pub uid: u32,
    pub gid: u32,
    pub mode: u16,
    pub modification_time: Timestamp,
    pub archive_time: Timestamp,
}

/// The file in a generation in which the copy had all of its data. A file without objects has no other label.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyLabel {
    pub generation: Generation,
    pub striping: Striping,
    pub size: u64,
    /// The copy's bytes from this offset were truncated.
    pub valid_length: u64,
    pub modification_time: Timestamp,
}

/// What has changed about a file since its manifest was written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestUpdate {
    /// Of the inode. It orders updates with equal versions.
    pub change_time: Timestamp,
    pub uid: u32,
    pub gid: u32,
    pub mode: u16,
    /// The path and the time of a repeated `archive`.
    pub archived_as: Option<(Bytes, Timestamp)>,
    /// `None` if the file has data that the copy lacks.
    pub label: Option<CopyLabel>,
    /// Orders `uid`, `gid` and `mode`.
    #[serde(default)]
    pub version: ManifestVersion,
    /// Orders `archived_as`.
    #[serde(default)]
    pub path_version: ManifestVersion,
}

/// The cluster's last epoch, and the count of all changes of manifests. Unlike a clock, it never goes back.
pub type ManifestVersion = (stripefs_layout::Epoch, u64);

#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error, Serialize, Deserialize)]
pub enum ArchiveError {
    /// The same request may succeed later.
    #[error("the archive tier is unavailable: {0}")]
    Unavailable(String),
    #[error("archive object {key} is missing")]
    Missing { key: String },
    #[error("archive object {key} is corrupt: {reason}")]
    Corrupt { key: String, reason: String },
    #[error("archive object {key} has format version {version}, which this build does not support")]
    UnknownVersion { key: String, version: u32 },
    /// The object may be intact, but no request succeeds until an administrator acts.
    #[error(
        "archive object {key} is in a storage class that cannot be read, such as Glacier \
         (InvalidObjectState); restore it in the bucket first"
    )]
    ColdStorage { key: String },
    /// Answers a large read, which would hold memory and credit while it waits. A read of this one byte does wait, and
    /// the caller then repeats its own.
    #[error("the byte at {offset} is being fetched from the archive tier")]
    Fetching { offset: u64 },
    #[error("{directory} holds another metadata backup; repeat the backup to get a new ID")]
    BackupExists { directory: String },
}

/// Checks that a storage server can use a tier that is not configured yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeTier {
    pub tier: TierConfiguration,
    pub writes_marker: bool,
}

/// Like a [`ProbeTier`] that writes the marker, but first stores `abandoned` in the tier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeReplacementTier {
    pub tier: TierConfiguration,
    pub abandoned: AbandonedCopies,
}

/// Returns those of `copies` whose manifest or chunks are missing, corrupt or cold in `tier`, which need not be the configured one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindIncompleteCopies {
    pub tier: TierConfiguration,
    pub copies: Vec<ArchiveCopyId>,
}

impl FindIncompleteCopies {
    /// A server checks all of them at once.
    pub const MAX_COPY_COUNT: usize = 32;
}

/// Returns the first of `copies` of which `old` has a part that `new` lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindOmittedCopy {
    pub old: TierConfiguration,
    pub new: TierConfiguration,
    /// At most [`FindIncompleteCopies::MAX_COPY_COUNT`] are checked at once.
    pub copies: Vec<ArchiveCopyId>,
}

/// The last `tier configure --abandon-copies`. The new location stores it, because a backup can be older.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbandonedCopies {
    /// The first revision without them.
    pub tier_revision: u64,
    pub last_copy: ArchiveCopyId,
}

/// Copies one chunk of a sealed file to the tier. Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadChunk {
    pub tier_revision: u64,
    pub copy: ArchiveCopy,
    pub index: u64,
    /// The objects refuse its generation once the file is unsealed, so no later write reaches the copy.
    pub grant: LayoutGrant,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UploadOutcome {
    Stored(ChunkRun),
    /// The file has no data from the chunk's start up to `end`.
    Hole {
        end: u64,
    },
    /// `error` is `MemberUnreachable` if the primary did not answer.
    SourceFailed {
        object: ObjectId,
        error: StorageError,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TierAction {
    /// Reads the first chunk of the run, and checks every block.
    VerifyChunk(ArchiveCopy, ChunkRun),
    WriteManifest(ArchiveCopy, FileDescription, Box<CopyLabel>, Vec<ChunkRun>),
    /// Checks the manifest, and the presence and size of each chunk.
    CheckCopy(ArchiveCopyId),
    DeleteCopy(ArchiveCopyId),
    UpdateManifest(ArchiveCopyId, Box<ManifestUpdate>),
    /// The same, but only if the manifest has another label.
    UpdateLabel(ArchiveCopyId, Box<ManifestUpdate>),
    /// Shows whether the server reaches the tier.
    CheckMarker,
}

/// Idempotent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AccessTier {
    pub tier_revision: u64,
    pub action: TierAction,
}

/// Returns the chunks with data that the manifest of `copy` lists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListChunks {
    pub tier_revision: u64,
    pub copy: ArchiveCopy,
}

/// Returns the first ranges of `copy` within `range` that hold data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapCopy {
    pub tier_revision: u64,
    pub copy: ArchiveCopyId,
    pub range: std::ops::Range<u64>,
}

/// Returns the verified data of `copy` within `range`, by file offset, for a server that does not reach the tier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCopy {
    pub tier_revision: u64,
    pub copy: ArchiveCopyId,
    pub range: std::ops::Range<u64>,
}

/// Returns one page of the tier's copies from `start`, complete or not, in ascending order. An empty page is
/// the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListCopies {
    pub tier_revision: u64,
    pub start: ArchiveCopyId,
}
