//! Calls and messages between nodes over mutual TLS.
//!
//! Services use only the [`Transport`] and [`Service`] traits, which the simulator implements too.

mod transport;

pub use transport::{CallError, Lane, Peer, Responder, Role, RpcError, Service, Transport};
