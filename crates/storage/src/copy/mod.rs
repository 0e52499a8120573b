//! Copies committed data between replicas, for migration, repair and a returning server alike.
//!
//! The destination pulls, so its disk sets the pace. None of this depends on an epoch.

mod catch_up;
mod fetch;
mod forward;
mod log_order;
mod obsolete_versions;
mod ranges;

pub(crate) use catch_up::{CatchUpProgress, run_catch_up};
pub(crate) use fetch::{count_data_bytes, fetch_extents, import_extents, serve_fetch};
pub(crate) use forward::{Subscribers, store_forwarded};
pub(crate) use log_order::{VersionBands, VersionIndexes};
