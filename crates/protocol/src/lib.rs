//! Messages between stripefs nodes, and their encoding.
//!
//! | Module | Sender | Receiver |
//! |---|---|---|
//! | [`storage`] | clients, the controller, storage servers | storage servers |
//! | [`peer`] | replicas | other replicas of the same object |
//! | [`metadata`] | clients, administrators, storage servers | the metadata leader |

pub mod archive;
pub mod backing;
pub mod backup;
mod call;
mod capability;
mod codec;
pub mod coding;
mod content;
pub mod defect;
pub mod flash;
pub mod history;
pub mod import;
pub mod inventory;
pub mod lease_channel;
pub mod metadata;
pub mod object;
pub mod page_lease;
mod payload;
pub mod peer;
mod placeholder;
pub mod recode;
mod reference_encoding;
mod slice_encoding;
pub mod storage;
pub mod timing;
pub mod verification;
mod version_set;

pub use call::Call;
use call::define_requests;
pub use capability::{AccessMode, Capability, CapabilityKey, OpenPermit};
pub use codec::{DecodeError, Frame};
pub use payload::{Payload, compute_checksum};
pub use version_set::VersionSet;

/// The version of the framing, which peers compare when they connect. New variants do not raise it: the
/// [`stripefs_layout::ClusterVersion`] decides whether they may be sent.
pub const WIRE_VERSION: u16 = 4;

#[cfg(test)]
mod tests {
    use crate::metadata::*;
    use crate::page_lease::PeerEnvelope;
    use crate::storage::{StorageError, StorageRequest};

    #[test]
    fn messages_keep_their_encoding() {
        let mut schema = stripefs_schema::Schema::default();
        schema
            .add_root::<MetadataRequest>("metadata request")
            .add_root::<Result<(), MetadataError>>("metadata reply");
        schema
            .add_root::<StorageRequest>("storage request")
            .add_root::<Result<(), StorageError>>("storage reply");
        schema.add_root::<crate::metadata::JobShare>("trailer of a storage request");
        schema.add_root::<PeerEnvelope>("message between replicas");
        for add_responses in [
            NamespaceRequest::add_responses,
            SessionRequest::add_responses,
            LayoutRequest::add_responses,
            ServerRequest::add_responses,
            AdministrationRequest::add_responses,
            LeaseRequest::add_responses,
            DeadlineRequest::add_responses,
            VersionRequest::add_responses,
            StorageRequest::add_responses,
        ] {
            add_responses(&mut schema);
        }
        schema.assert_matches_file(concat!(env!("CARGO_MANIFEST_DIR"), "/wire.schema"));
    }
}
