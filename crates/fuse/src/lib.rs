//! The FUSE mount: a thin layer on the client library.
//!
//! A supervisor process holds the [`Mount`], and one [`Worker`] process after another serves it. [`control`]
//! queries a mount from any process without a credential.
//! `docs/semantics.md` lists the behaviour that programs see.
//!
//! A request passes through `dispatch` (FUSE arguments), `request` (tasks and interrupts), `operations`
//! (library calls) and `reply`. `kernel_inode` handles the size and the pages that the kernel caches
//! despite direct I/O.

mod accounting;
pub mod control;
mod convert;
mod descriptor;
mod device;
mod dispatch;
mod freshness;
mod handles;
mod inode_table;
mod kernel_inode;
mod lock_waits;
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
mod worker;

pub use accounting::RequestMetrics;
pub use device::KernelFeatures;
pub use mount::{Mount, MountError};
pub use options::{MountOptions, UnknownMountOption};
pub use worker::{Devices, Predecessor, Worker};
