//! The health of the stored data.

use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, ServerId};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DataStatus {
    /// Includes the coding groups that are read.
    pub object_count: u64,
    /// Objects with fewer complete and reachable replicas in the write set than their copy count, and coding groups
    /// with a shard that is offline or may lack fragments.
    pub degraded_object_count: u64,
    /// Those of them whose repair needs bytes that have no intact copy.
    pub unrepairable_object_count: u64,
    /// Why one of them has recently found no destination for its repair.
    pub repair_blocker: Option<String>,
    /// Replicas that await deletion.
    pub retired_replica_count: u64,
    pub queued_migration_count: u64,
    pub running_migration_count: u64,
    pub are_migrations_paused: bool,
    /// Why the leader serves no client.
    pub suspension: Option<super::Suspension>,
    /// The servers with a new failure domain that holds another copy of some of their objects.
    pub shared_domain_servers: Vec<ServerId>,
    /// `shared_domain_servers` may be incomplete.
    pub has_pending_domain_check: bool,
    /// The pools that have little more than their headroom left.
    pub nearly_full_pools: Vec<Option<String>>,
    /// A recent write found too few servers in these.
    pub unavailable_pools: Vec<String>,
    /// See [`UnreadableCause::Damaged`].
    pub damaged_file_count: u64,
    /// The first of them.
    pub damaged_files: Vec<FileId>,
    /// Files whose restore needs an archive object that cannot be read.
    pub failed_restore_count: u64,
    /// See [`UnreadableCause::Unavailable`].
    pub unavailable_file_count: u64,
    /// The first of them.
    pub unavailable_files: Vec<FileId>,
    /// The servers that hold the copies which the unavailable files lack.
    pub needed_servers: Vec<ServerId>,
    /// So many replicas are offline that counting takes longer than a request. The counts of degraded objects
    /// and of files are from the previous pass, or lower bounds during the first.
    pub are_counts_outdated: bool,
}

impl DataStatus {
    pub const MAX_LISTED_FILE_COUNT: usize = 100;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UnreadableCause {
    /// Some bytes have no intact copy, so reads of them fail.
    Damaged,
    /// All copies of some bytes are offline, or more shards of a group than it has parities, so reads of them wait.
    Unavailable,
}

/// Returns one page of the files, in ascending order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListUnreadableFiles {
    pub cause: UnreadableCause,
    pub after: Option<FileId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FilePage {
    /// May be empty although pages follow.
    pub files: Vec<FileId>,
    /// The next request's `after`. `None` in the last page.
    pub next: Option<FileId>,
}

impl FilePage {
    pub const MAX_FILE_COUNT: usize = 1024;
}
