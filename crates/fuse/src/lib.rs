//! The FUSE mount: a thin layer on the client library.
//!
//! [`mount_file_system`] starts a mount, and [`control`] queries one from any process without a credential.
//! `docs/semantics.md` lists the behaviour that programs see.
//!
//! A request passes through `dispatch` (FUSE arguments), `request` (tasks and interrupts), `operations`
//! (library calls) and `reply`. `kernel_inode` handles the size and the pages that the kernel caches
//! despite direct I/O.

mod accounting;
pub mod control;
mod convert;
mod descriptor;
mod dispatch;
mod freshness;
mod handles;
mod inode_table;
mod kernel_inode;
mod mount;
mod operations;
mod options;
mod process;
mod reply;
mod request;
mod session_threads;
mod short_reads;
mod size_changes;
mod system_call;
mod task;
mod truncate_origin;

pub use accounting::RequestMetrics;
pub use mount::{Mount, MountError, mount_file_system};
pub use options::{MountOptions, UnknownMountOption};
