//! Backups of the metadata. `docs/internals/storage-format.md` has their format.

use std::net::SocketAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Payload;

/// The time of a backup's snapshot, in milliseconds since the Unix epoch, raised above that of the previous backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BackupId(pub u64);

/// The name of the backup's directory.
impl std::fmt::Display for BackupId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}{}", Self::NAME_PREFIX, self.0)
    }
}

impl BackupId {
    const NAME_PREFIX: &str = "metadata-backup-";

    pub fn parse_name(name: &str) -> Option<Self> {
        name.strip_prefix(Self::NAME_PREFIX)?.parse().ok().map(Self)
    }
}

/// Completes a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupManifest {
    pub backup: BackupId,
    /// As in the cluster's credentials.
    pub cluster_id: String,
    /// The CRC-32C of each part.
    pub part_checksums: Vec<u32>,
    /// Of the cluster's replicas. Format version 1 lacks them.
    #[serde(default)]
    pub metadata_addresses: Vec<SocketAddr>,
}

/// Returns the next rows of a snapshot that the leader holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadBackupPart {
    /// `None` takes a new snapshot.
    pub backup: Option<BackupId>,
    pub after: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupPart {
    pub backup: BackupId,
    pub rows: Payload,
    /// `None` if no row is left.
    pub last_key: Option<Bytes>,
    pub metadata_addresses: Vec<SocketAddr>,
}

/// Idempotent. Each write is read back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BackupAction {
    WritePart {
        backup: BackupId,
        index: u64,
        rows: Payload,
    },
    WriteManifest(BackupManifest),
    /// Deletes everything that is older than this many complete backups, except `pinned`.
    Prune {
        retained_count: u32,
        pinned: Vec<BackupId>,
    },
}

/// Makes the leader apply an action to the archive tier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreBackup(pub BackupAction);

/// Gives all later backups higher IDs than those in their destination, which a restored cluster does not know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecordExistingBackups {
    InTier,
    UpTo(BackupId),
}

/// Makes a storage server apply an action to the archive tier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AccessBackups {
    pub tier_revision: u64,
    pub action: BackupAction,
}

/// Returns the newest complete backup in the archive tier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindNewestBackup {
    pub tier_revision: u64,
}

/// Passes every part of one snapshot, and then its manifest, to `store`.
pub async fn copy_backup<E, R: Future<Output = Result<BackupPart, E>>, S: Future<Output = Result<(), E>>>(
    cluster_id: String,
    read_part: impl Fn(ReadBackupPart) -> R,
    store: impl Fn(BackupAction) -> S,
) -> Result<BackupId, E> {
    let (mut request, mut part_checksums) = (ReadBackupPart::default(), Vec::new());
    loop {
        let BackupPart { backup, rows, last_key, metadata_addresses } = read_part(request).await?;
        let Some(after) = last_key else {
            let manifest = BackupManifest { backup, cluster_id, part_checksums, metadata_addresses };
            store(BackupAction::WriteManifest(manifest)).await?;
            return Ok(backup);
        };
        let index = part_checksums.len() as u64;
        part_checksums.push(rows.checksum);
        store(BackupAction::WritePart { backup, index, rows }).await?;
        request = ReadBackupPart { backup: Some(backup), after };
    }
}
