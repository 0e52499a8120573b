//! Tests of the TLS transport and the metadata client, with servers on loopback.

mod authentication;
mod frames;
mod liveness;
mod metadata_client;
mod support;
