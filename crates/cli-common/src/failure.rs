//! The errors of a command that has printed its own diagnostics.

/// The command failed, and has printed why.
#[derive(Debug, thiserror::Error)]
#[error("the command failed")]
pub struct AlreadyReported;

/// The command has printed its result, for which it documents this status.
#[derive(Debug, thiserror::Error)]
#[error("exit status {0}")]
pub struct ExitStatus(pub u8);
