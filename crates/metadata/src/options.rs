//! Settings of a metadata replica. Give all replicas of a cluster the same ones.

use serde::{Deserialize, Serialize};
use stripefs_controller::ControllerOptions;

pub const DEFAULT_TRASH_RETENTION: std::time::Duration = std::time::Duration::from_secs(24 * 3600);

#[derive(Clone, Debug, Default)]
pub struct MetadataOptions {
    /// Maps user and group 0 to 65534 (`nobody`) in requests with a client credential. Administrators are
    /// exempt. Root on a client node then cannot `chown` or restore a backup.
    pub squashes_root: bool,
    /// Used once, when the cluster elects its first leader.
    pub root_directory: RootDirectory,
    /// A new cluster starts at the previous release's version, so that tests can run an upgrade with one build.
    pub starts_unfinalized: bool,
    /// The name in this replica's own credential.
    pub credential_name: String,
    pub controller: ControllerOptions,
    /// `None` writes no backups to the archive tier.
    pub backup_schedule: Option<BackupSchedule>,
    /// How long a removed file can be recovered. `None` is [`DEFAULT_TRASH_RETENTION`].
    pub trash_retention: Option<std::time::Duration>,
    /// Has no effect without the feature `fault-injection`.
    pub lease_defect: Option<LeaseDefect>,
    /// Has no effect without the feature `fault-injection`.
    pub trash_defect: Option<TrashDefect>,
}

/// A wrong reason for an eviction. It tests the checkers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrashDefect {
    UseOwnRetention,
    ExpireNonEmptyDirectory,
    EvictDamagedFile,
}

/// A wait for leases to omit, which breaks a guarantee. It tests the checkers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseDefect {
    SkipRecallWait,
    SkipGracePeriod,
    SkipEvictionWait,
    SkipPageRecallWait,
    SkipPollConfirmation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootDirectory {
    pub uid: u32,
    pub gid: u32,
    pub mode: u16,
}

impl Default for RootDirectory {
    fn default() -> Self {
        Self { uid: 0, gid: 0, mode: 0o755 }
    }
}

#[derive(Clone, Debug)]
pub struct BackupSchedule {
    pub interval: std::time::Duration,
    pub retained_count: u32,
    /// As in the cluster's credentials.
    pub cluster_id: String,
}

impl MetadataOptions {
    pub(crate) fn get_trash_retention(&self) -> std::time::Duration {
        self.trash_retention.unwrap_or(DEFAULT_TRASH_RETENTION)
    }
}
