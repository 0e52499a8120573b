//! The replication and reconfiguration protocol of one object, as a synchronous state machine.
//!
//! A [`Replica`] has no socket, disk or clock. Its driver calls the `handle_*` methods and then performs
//! the [`Output`]s from [`Replica::poll_output`] in order. `docs/internals/protocol.md` gives the safety argument.

mod fencing;
mod interface;
mod local;
mod member;
mod overflow;
mod primary;
mod progress;
mod replica;
mod requests;
mod state;

pub use interface::*;
pub use replica::Replica;
pub use state::{Record, ReplicaState};
