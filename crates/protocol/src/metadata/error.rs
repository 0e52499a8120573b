//! Errors of the metadata service.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stripefs_layout::{Epoch, FileId, MigrationId, ObjectId, ServerId, SessionId, StripingError};

use crate::storage::ServerClock;

/// A refusal that POSIX defines. Each variant has one errno.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error, Serialize, Deserialize)]
pub enum FileError {
    #[error("no such file or directory")]
    NotFound,
    #[error("the file has been deleted")]
    StaleHandle,
    #[error("the file exists")]
    AlreadyExists,
    #[error("not a directory")]
    NotDirectory,
    #[error("is a directory")]
    IsDirectory,
    #[error("the directory is not empty")]
    NotEmpty,
    #[error("permission denied")]
    AccessDenied,
    #[error("operation not permitted")]
    NotPermitted,
    #[error("the name is too long")]
    NameTooLong,
    #[error("invalid argument")]
    InvalidArgument,
    #[error("too many hard links")]
    TooManyLinks,
    #[error("too many levels of symbolic links")]
    SymbolicLinkLoop,
    #[error("the file is too large")]
    FileTooLarge,
    #[error("no space is left in the cluster")]
    NoSpace,
    #[error("no such extended attribute")]
    NoAttribute,
    #[error("the extended attribute is too large")]
    AttributeTooLarge,
    #[error("operation not supported")]
    Unsupported,
    #[error("the range is locked")]
    WouldBlock,
    #[error("waiting for the lock would deadlock")]
    Deadlock,
    #[error("too many locks")]
    TooManyLocks,
    #[error("a quota is exceeded")]
    QuotaExceeded,
    #[error("the directories are in different quota trees")]
    CrossesQuotaTrees,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum MetadataError {
    /// The request may or may not have taken effect. Every request is safe to repeat.
    #[error("this metadata replica is not the leader")]
    NotLeader { leader: Option<SocketAddr> },
    /// The request waits for storage servers. Repeat it.
    #[error("the file's objects are not available yet: {0}")]
    Unavailable(String),
    #[error("every copy of object {object} of file {file} is on a lost disk")]
    ObjectLost { file: FileId, object: ObjectId },
    #[error("session {0} has expired")]
    SessionExpired(SessionId),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Striping(#[from] StripingError),
    #[error("this credential's role may not send the request")]
    RoleDenied,
    #[error("storage server {0} does not exist")]
    UnknownServer(ServerId),
    #[error("migration {0} does not exist")]
    UnknownMigration(MigrationId),
    #[error("invalid request: {0}")]
    InvalidRequest(String),
    #[error("the metadata store failed: {0}")]
    StoreFailed(String),
    /// Repeat `RegisterServer` with `current` as its `previous_registration`.
    #[error("previous_registration differs from the server's registration in epoch {current}")]
    StaleRegistration { current: Epoch },
    #[error("this credential has been revoked")]
    Revoked,
    /// Repeat the request with a later deadline. This has the leader's clock.
    #[error("the change was not proposed before its deadline")]
    DeadlineExpired(ServerClock),
    /// The request had no effect. Repeat it.
    #[error("the metadata service is suspended, because {0}")]
    Suspended(super::Suspension),
    /// Repeat the request for up to `NO_SPACE_TIMEOUT`, and then treat this as [`FileError::NoSpace`].
    #[error("no space is left until an unlinked file is deleted")]
    AwaitingDeletion,
}

/// The reason in [`MetadataError::Unavailable`] for a request that the leader has not started. The clients of the
/// previous release could not decode a new variant.
pub const OVERLOAD_REASON: &str = "the metadata leader is overloaded";
