//! The error of a command that has printed its own diagnostics.

/// The command failed, and has printed why.
#[derive(Debug, thiserror::Error)]
#[error("the command failed")]
pub struct AlreadyReported;
