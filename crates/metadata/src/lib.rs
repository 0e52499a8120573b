//! The metadata service: namespace, sessions and locks.
//!
//! | Module | Job |
//! |---|---|
//! | `service` | Answers requests on the leader, and runs its background tasks |
//! | `session` | The leader's memory: leases, layout locks and lock queues |
//! | `state` | Commands, and the rows that they change on every replica |
//! | `namespace` | The POSIX rules for those rows, the trash, and what a policy selects |
//! | `quota` | Usage, limits, and the allowances of writers |
//! | `restore` | Builds a new cluster's state from a backup |

mod failure;
mod limits;
mod namespace;
mod options;
mod quota;
pub mod restore;
mod service;
mod session;
mod state;
#[cfg(feature = "synthetic")]
pub mod synthetic;

pub use options::{
    BackupSchedule, DEFAULT_TRASH_RETENTION, LeaseDefect, MetadataOptions, RootDirectory, TrashDefect,
};
pub use service::MetadataService;
pub use state::MetadataStateMachine;
pub use stripefs_controller::ControllerOptions;
#[cfg(feature = "fault-injection")]
pub use stripefs_controller::RollbackDefect;
#[cfg(feature = "fault-injection")]
pub use stripefs_controller_state::command::timeline::get_last_mark;
pub use stripefs_controller_state::list_revoked_names;
