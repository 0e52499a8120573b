//! Separates a refused request from a failed disk, which must stop a replica that applies a command.

use stripefs_consensus::{ConsensusError, StoreError};
use stripefs_controller_state::UpdateError;
use stripefs_layout::StripingError;
use stripefs_protocol::metadata::{FileError, MetadataError};

#[derive(Debug)]
pub(crate) enum Failure {
    Refused(MetadataError),
    Store(StoreError),
}

pub(crate) type Result<T, E = Failure> = std::result::Result<T, E>;

/// Fails with `error` unless `condition` holds.
pub(crate) fn require_condition(condition: bool, error: FileError) -> Result<()> {
    if condition { Ok(()) } else { Err(error.into()) }
}

impl From<MetadataError> for Failure {
    fn from(error: MetadataError) -> Self {
        Self::Refused(error)
    }
}

impl From<FileError> for Failure {
    fn from(error: FileError) -> Self {
        Self::Refused(error.into())
    }
}

impl From<StripingError> for Failure {
    fn from(error: StripingError) -> Self {
        Self::Refused(error.into())
    }
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

impl From<ConsensusError> for Failure {
    fn from(error: ConsensusError) -> Self {
        match error {
            ConsensusError::NotLeader { leader } => MetadataError::NotLeader { leader }.into(),
            ConsensusError::InvalidMembership(reason) => MetadataError::InvalidRequest(reason).into(),
            ConsensusError::Store(error) => error.into(),
        }
    }
}

impl From<Failure> for MetadataError {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Refused(error) => error,
            Failure::Store(error) => Self::StoreFailed(error.0),
        }
    }
}

impl From<UpdateError> for Failure {
    fn from(error: UpdateError) -> Self {
        match error {
            UpdateError::Store(error) => error.into(),
            UpdateError::Refused(error) => error.into(),
        }
    }
}
