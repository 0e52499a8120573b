//! The library's error type and its errno values.

use std::io;

use stripefs_layout::{FileId, MAX_STRIPE_SIZE, ObjectId};
use stripefs_protocol::metadata::{FileError, MetadataError};
use stripefs_protocol::storage::StorageError;
use stripefs_rpc::{CallError, RpcError};

/// The longest append. It is stored as one record.
pub const MAX_APPEND_SIZE: u64 = MAX_STRIPE_SIZE;

/// The result of every call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
#[non_exhaustive]
pub enum Error {
    /// A refusal that POSIX defines.
    #[error(transparent)]
    File(#[from] FileError),
    /// The data or the metadata service stayed unreachable; see [`crate::WaitPolicy`]. A write or a metadata
    /// change was applied earlier or never is.
    #[error("{subject} is unreachable: {reason}")]
    Unreachable { subject: String, reason: String },
    /// Any other refusal by the metadata service.
    #[error(transparent)]
    Metadata(MetadataError),
    #[error("object {object} of file {file}: {error}")]
    Storage { file: FileId, object: ObjectId, error: StorageError },
    /// A server refused the credential or the wire version, or sent a malformed reply.
    #[error(transparent)]
    Rpc(RpcError),
    #[error("{0}")]
    Credential(String),
    #[error("an append of {0} bytes exceeds the limit of {limit} bytes", limit = MAX_APPEND_SIZE)]
    AppendTooLarge(u64),
    #[error("only a client with a mount point can hold a page lease on a file without objects")]
    NotMounted,
    #[error("the file is not open for writing")]
    NotWritable,
    #[error("the file handle or its client is closed")]
    Closed,
    #[error(
        "the locks on file {0} were lost because the session expired or was evicted; close the file and open it again"
    )]
    LockLost(FileId),
    #[error("an earlier write on this file handle failed: {0}")]
    EarlierWriteFailed(Box<Error>),
    #[error(
        "the outcome of a write to object {object} of file {file} is unknown: a restripe or a release has replaced the object, which was then lost, or freed over a day ago"
    )]
    ObjectFreed { file: FileId, object: ObjectId },
    #[error("the wait for the lock was cancelled")]
    Cancelled,
    #[error(
        "stores through a mapping of file {0} were discarded: another client has written the same bytes while this mount was unresponsive"
    )]
    StoresOverwritten(FileId),
    /// An error that a mount's previous worker has recorded.
    #[error("{message}")]
    Recovered { errno: i32, message: String },
}

impl Error {
    /// Returns whether the same call may succeed later without any other change.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Unreachable { .. } | Self::Cancelled)
    }

    /// Returns whether a size query has failed because an object, or the uncopied overflow of an append, is lost.
    #[doc(hidden)]
    pub fn is_file_end_lost(&self) -> bool {
        matches!(
            self,
            Self::Metadata(MetadataError::ObjectLost { .. })
                | Self::Storage { error: StorageError::DataLost(_), .. }
        )
    }

    /// Returns the value that a mount reports for this error.
    pub fn get_errno(&self) -> i32 {
        match self {
            Self::File(error) => get_file_errno(*error),
            Self::Unreachable { .. } => libc::EAGAIN,
            Self::Metadata(error) => get_metadata_errno(error),
            Self::Storage { error, .. } => get_storage_errno(error),
            Self::Rpc(_) | Self::LockLost(_) | Self::ObjectFreed { .. } | Self::StoresOverwritten(_) => {
                libc::EIO
            }
            Self::Credential(_) => libc::EACCES,
            Self::AppendTooLarge(_) | Self::NotMounted => libc::EINVAL,
            Self::NotWritable | Self::Closed => libc::EBADF,
            // Repeating the sync or close cannot bring the data back.
            Self::EarlierWriteFailed(error) if error.is_retryable() => libc::EIO,
            Self::EarlierWriteFailed(error) => error.get_errno(),
            Self::Cancelled => libc::EINTR,
            Self::Recovered { errno, .. } => *errno,
        }
    }
}

fn get_file_errno(error: FileError) -> i32 {
    match error {
        FileError::NotFound => libc::ENOENT,
        FileError::StaleHandle => libc::ESTALE,
        FileError::AlreadyExists => libc::EEXIST,
        FileError::NotDirectory => libc::ENOTDIR,
        FileError::IsDirectory => libc::EISDIR,
        FileError::NotEmpty => libc::ENOTEMPTY,
        FileError::AccessDenied => libc::EACCES,
        FileError::NotPermitted => libc::EPERM,
        FileError::NameTooLong => libc::ENAMETOOLONG,
        FileError::InvalidArgument => libc::EINVAL,
        FileError::TooManyLinks => libc::EMLINK,
        FileError::SymbolicLinkLoop => libc::ELOOP,
        FileError::FileTooLarge => libc::EFBIG,
        FileError::NoSpace => libc::ENOSPC,
        FileError::NoAttribute => libc::ENODATA,
        FileError::AttributeTooLarge => libc::E2BIG,
        FileError::Unsupported => libc::EOPNOTSUPP,
        FileError::WouldBlock => libc::EAGAIN,
        FileError::Deadlock => libc::EDEADLK,
        FileError::TooManyLocks => libc::ENOLCK,
        FileError::QuotaExceeded => libc::EDQUOT,
        FileError::CrossesQuotaTrees => libc::EXDEV,
    }
}

fn get_metadata_errno(error: &MetadataError) -> i32 {
    match error {
        MetadataError::File(error) => get_file_errno(*error),
        MetadataError::NotLeader { .. }
        | MetadataError::Suspended(_)
        | MetadataError::Unavailable(_)
        | MetadataError::DeadlineExpired(_) => libc::EAGAIN,
        MetadataError::SessionExpired(_)
        | MetadataError::ObjectLost { .. }
        | MetadataError::StoreFailed(_) => libc::EIO,
        MetadataError::AwaitingDeletion => libc::ENOSPC,
        MetadataError::RoleDenied => libc::EPERM,
        MetadataError::Revoked => libc::EACCES,
        MetadataError::Striping(_)
        | MetadataError::UnknownServer(_)
        | MetadataError::StaleRegistration { .. }
        | MetadataError::UnknownMigration(_)
        | MetadataError::InvalidRequest(_) => libc::EINVAL,
    }
}

fn get_storage_errno(error: &StorageError) -> i32 {
    match error {
        StorageError::NoSpace => libc::ENOSPC,
        StorageError::PermissionDenied => libc::EACCES,
        StorageError::InvalidRequest(_) => libc::EINVAL,
        _ => libc::EIO,
    }
}

impl From<MetadataError> for Error {
    fn from(error: MetadataError) -> Self {
        match error {
            MetadataError::File(error) => Self::File(error),
            error => Self::Metadata(error),
        }
    }
}

impl From<CallError<MetadataError>> for Error {
    fn from(error: CallError<MetadataError>) -> Self {
        match error {
            CallError::Rpc(RpcError::ConnectFailed { .. } | RpcError::ConnectionLost { .. })
            | CallError::Service(
                MetadataError::NotLeader { .. } | MetadataError::Suspended(_) | MetadataError::Unavailable(_),
            ) => Self::Unreachable { subject: "the metadata service".into(), reason: error.to_string() },
            CallError::Rpc(error) => Self::Rpc(error),
            CallError::Service(error) => error.into(),
        }
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        Self::new(Self::from_raw_os_error(error.get_errno()).kind(), error)
    }
}
