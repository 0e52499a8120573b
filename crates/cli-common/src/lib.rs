//! Arguments and helpers that several commands share.

pub mod budget;
pub mod components;
pub mod connection;
pub mod failure;
pub mod location;
pub mod named_file;
pub mod owner;
pub mod path_list;
pub mod progress;
pub mod redundancy;
pub mod server_list;
mod trash;
