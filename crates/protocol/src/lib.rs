//! Messages between stripefs nodes, and their encoding.
//!
//! | Module | Sender | Receiver |
//! |---|---|---|
//! | [`storage`] | clients, the controller, storage servers | storage servers |
//! | [`peer`] | replicas | other replicas of the same object |
//! | [`metadata`] | clients, administrators, storage servers | the metadata leader |

pub mod archive;
pub mod backing;
mod call;
mod capability;
mod codec;
pub mod history;
pub mod metadata;
pub mod object;
mod payload;
pub mod peer;
pub mod storage;
pub mod timing;
mod version_set;

pub use call::Call;
pub use capability::{AccessMode, Capability, CapabilityKey};
pub use codec::{DecodeError, Frame};
pub use payload::{Payload, compute_checksum};
pub use version_set::VersionSet;

/// The version of all messages. Peers exchange the range of versions that they support when they connect.
pub const WIRE_VERSION: u16 = 1;
