//! The tasks of the metadata leader that allocate, fail over, repair, migrate and archive objects.
//!
//! | Module | Job |
//! |---|---|
//! | `reconciler` | One task per file with work outstanding |
//! | `background` | Tasks that detect failures, find files by index, and delete replicas |
//! | `archive` | The tier, and the jobs that archive, release and restore files |
//! | `scheduler` | Slots and the admission rate |
//! | `conditions` | The blockers and outages that `status` reports |
//! | `verification` | Detects that the metadata was rolled back |
//! | `requests` | The methods of [`Controller`] that answer requests |
//!
//! They plan with `stripefs_planning`, and propose the commands of `stripefs_controller_state`. Storage servers
//! only get configurations that are committed.

mod archive;
mod background;
mod barrier_check;
mod barrier_pause;
mod conditions;
mod controller;
mod history_budget;
mod options;
mod reconciler;
mod replica_index;
mod requests;
mod routes;
mod scheduler;
mod stored_records;
mod verification;

pub use barrier_check::BarrierCause;
pub use barrier_pause::compute_barrier_pause;
pub use controller::{Controller, LayoutLocks, OwnerLookup, TrashLookup};
pub use options::ControllerOptions;
#[cfg(feature = "fault-injection")]
pub use options::RollbackDefect;
pub use requests::trash::TrashCharge;
pub use stripefs_planning::groups::CodingPolicy;
