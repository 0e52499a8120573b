//! Layouts, targets, placement, failover and migration. Runs on the metadata leader.
//!
//! | Module | Job |
//! |---|---|
//! | `state` | The replicated records, and the indexes that follow from them |
//! | `command` | Deterministic changes of those records |
//! | `cluster` | What the leader knows about servers, disks and links |
//! | `planning` | Pure functions that choose targets and write sets |
//! | `migration` | The plan and the change of each migration phase |
//! | `archive` | The tier, and the jobs that archive, release and restore files |
//! | `scheduler` | Slots, the admission rate, pauses and rebalancing |
//! | `reconciler` | One task per file with work outstanding |
//! | `background` | Tasks that detect failures, find files by index, and delete replicas |
//! | `requests` | The methods of [`Controller`] that answer requests |
//!
//! Each command is conditional on the state that it was planned from, so a repeated proposal or one from a
//! deposed leader is harmless. Storage servers only get configurations that are committed.

mod archive;
mod background;
mod cluster;
mod command;
mod controller;
mod migration;
mod options;
mod planning;
mod reconciler;
mod requests;
mod scheduler;
mod slow_disks;
mod state;
#[cfg(feature = "synthetic")]
pub mod synthetic;
#[cfg(test)]
mod tests;

pub use archive::requests::start_archive_action;
pub use command::copies::set_copy_count;
pub use command::namespace::*;
pub use command::revocation::list_revoked_names;
pub use command::{FIRST_COMMAND_TAG, UpdateError, apply_command};
pub use controller::{Controller, LayoutLocks};
pub use migration::queue::start_migration;
pub use options::ControllerOptions;
pub use scheduler::pause::pause_migrations;
