//! The controller's replicated state. Every metadata replica runs this code when it applies a command, so it
//! must be deterministic: it has no clock, random source, task or connection.
//!
//! | Module | Job |
//! |---|---|
//! | [`record`] | The records, and the indexes that follow from them |
//! | [`command`] | The changes of those records |
//! | [`migration`] | The change of each migration phase |
//! | [`restore`] | Rebuilds the records of a backup from what the targets hold |
//!
//! Each command is conditional on the state that it was planned from, so a repeated proposal or one from a
//! deposed leader is harmless.

pub mod command;
mod error;
pub mod migration;
pub mod record;
pub mod restore;
#[cfg(feature = "synthetic")]
pub mod synthetic;
#[cfg(test)]
mod tests;
pub mod version;

pub use command::archive::start_archive_action;
pub use command::copies::set_copy_count;
pub use command::manifests::queue_manifest_update;
pub use command::namespace::*;
pub use command::pause::pause_migrations;
pub use command::revocation::list_revoked_names;
pub use command::{FIRST_COMMAND_TAG, apply_command};
pub use error::UpdateError;
pub use migration::abort::cancel_file_migrations;
pub use migration::queue::start_migration;
pub use version::get_cluster_version;
