//! Commands that show a cluster's health, load and clients.

pub mod client;
pub mod df;
pub mod find;
pub mod fsck;
pub mod status;
pub mod top;
pub mod wait;
pub mod web;
