//! The `stripefs` program: nodes, administrator commands and local clusters.
//!
//! Tests and fault harnesses drive real processes through [`local::LocalCluster`].

pub mod cluster_directory;
pub mod commands;
pub mod configuration;
mod disk_record;
mod host_list;
pub mod local;
mod monitoring;
pub mod mount_table;
mod node;
mod output;
mod pid_file;
mod signals;
mod size;
pub mod workload;

pub use node::CLEANER_NAME;
