//! Limits on the bytes and files of users, groups and directory trees.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, SessionId};

use super::{Name, RequestId, User};

/// A client gives up an allowance once it has renewed its session this long after the request, so that idle writers
/// hold none. An outage of the metadata service thus ends no allowance.
pub const ALLOWANCE_DURATION: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum QuotaSubject {
    User(u32),
    Group(u32),
    /// Everything below this directory.
    Tree(FileId),
}

/// A limit that is `None` keeps its value, and 0 removes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetQuota {
    pub id: RequestId,
    pub subject: QuotaSubject,
    pub limit_bytes: Option<u64>,
    pub limit_file_count: Option<u64>,
}

/// Reports `subject`, or else every subject that has files or limits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListQuotas {
    pub subject: Option<QuotaSubject>,
}

/// Reports the trees that contain `file` or start there, and the quotas of `user` and of that user's groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetQuotas {
    pub user: User,
    pub file: FileId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuotaStatus {
    pub subject: QuotaSubject,
    /// Of a tree.
    pub path: Option<Name>,
    pub used_bytes: u64,
    pub limit_bytes: Option<u64>,
    pub file_count: u64,
    pub limit_file_count: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QuotaReport {
    /// Empty until the cluster's first quota is set.
    pub quotas: Vec<QuotaStatus>,
    /// The usage still lacks some files that existed when a quota was set.
    pub is_counting: bool,
}

/// An allowance also ends when its client learns of a greater revision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QuotaRevision {
    pub leader_term: u64,
    pub number: u64,
    /// If false, writes need no allowance.
    pub has_limits: bool,
}

/// Asks for the permission to write `write_bytes` to `file`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RequestAllowance {
    pub session: SessionId,
    pub file: FileId,
    pub write_bytes: u64,
    /// `write_bytes` may include overwritten bytes. Unless it is granted, the client asks again without them.
    pub may_overwrite: bool,
    /// Ends the session's allowance for later writes to the file, and asks for a new one of up to this size.
    pub allowance_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuotaDecision {
    /// The allowance is `u64::MAX` for a file without a limit on its bytes.
    Granted {
        allowance_bytes: u64,
    },
    Exceeded,
    /// The write fits once some unlinked files are closed. The leader learns of a close with a delay.
    AwaitingDeletion,
    /// Whether the write fits depends on a file that is unreachable. Without `may_overwrite`, that is an error.
    AwaitingMeasurement,
}
