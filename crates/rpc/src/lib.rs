//! Calls and messages between nodes over mutual TLS.
//!
//! Services use only the [`Transport`] and [`Service`] traits, which the simulator implements too. In
//! production a [`TlsTransport`] sends and a [`Listener`] receives, each with a [`Credential`] from the
//! cluster's [`Authority`]. A [`MetadataClient`] finds the metadata leader over any transport.

mod credential;
mod membership;
mod metadata_client;
mod revocation;
mod tls;
mod transport;

pub use credential::{Authority, Credential, CredentialError};
pub use membership::{AddressFile, follow_membership};
pub use metadata_client::MetadataClient;
pub use revocation::{RevocationFilter, follow_revoked_servers};
pub use tls::{
    Listener, MAX_CLIENT_FRAME_SIZE, MAX_FRAME_SIZE, MAX_HEADER_SIZE, SendGroup, TlsTransport,
    TransportOptions, batch_sends, get_network_usage,
};
#[cfg(any(test, feature = "testing"))]
pub use transport::EchoService;
pub use transport::{
    CallError, Lane, Peer, ReplyTiming, Responder, Role, RpcError, Service, Transfer, Transport,
};
