//! The process around a metadata replica, a storage server or a mount: configuration, start-up and monitoring.

pub mod cluster_directory;
pub mod configuration;
pub mod daemon;
pub mod disk_record;
mod kind;
pub mod monitoring;
pub mod mount_table;
pub mod pid_file;

pub use kind::NodeKind;
