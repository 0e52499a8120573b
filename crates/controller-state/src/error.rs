//! Why a command fails.

use stripefs_consensus::StoreError;
use stripefs_layout::StripingError;
use stripefs_protocol::metadata::{FileError, MetadataError};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    /// Must stop the replica.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The caller must roll the command back.
    #[error(transparent)]
    Refused(#[from] MetadataError),
}

impl From<FileError> for UpdateError {
    fn from(error: FileError) -> Self {
        Self::Refused(error.into())
    }
}

impl From<StripingError> for UpdateError {
    fn from(error: StripingError) -> Self {
        Self::Refused(error.into())
    }
}

impl UpdateError {
    /// Returns the refusal of a command that was planned from an older state.
    pub(crate) fn from_conflict(condition: &str) -> Self {
        Self::Refused(MetadataError::Unavailable(format!("the plan is out of date: {condition}")))
    }
}

pub(crate) fn check_condition(holds: bool, violation: &str) -> Result<(), UpdateError> {
    if holds { Ok(()) } else { Err(UpdateError::from_conflict(violation)) }
}
