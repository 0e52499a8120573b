//! The replication and reconfiguration protocol of one object, as a synchronous state machine.

mod state;

pub use state::{Record, ReplicaState};
