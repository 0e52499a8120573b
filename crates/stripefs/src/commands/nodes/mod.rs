//! Commands that run, add and remove nodes.

pub mod metadata;
mod metadata_backup;
pub mod mount;
pub mod mount_helper;
pub mod server;
pub mod server_checks;
pub mod unmount_helper;
pub mod upgrade;
