//! The FUSE mount: a thin layer on the client library.
//!
//! A supervisor process holds the [`Mount`], and one [`Worker`] process after another serves it. [`control`]
//! queries a mount from any process without a credential.
//! `docs/user/semantics.md` lists the behaviour that programs see.
//!
//! A request passes through `dispatch` (FUSE arguments), `request` (tasks and interrupts), `operations`
//! (library calls) and `reply`. `kernel_inode` handles the size and the pages that the kernel caches
//! despite direct I/O, and `inspection` reads from `/proc` what a request omits.

mod abandoned_pages;
mod accounting;
pub mod control;
mod convert;
mod device;
mod dispatch;
mod handles;
mod inspection;
mod isolated_thread;
mod kernel_inode;
mod lock_waits;
mod mount;
pub mod mount_table;
mod notification_thread;
mod operations;
mod options;
mod reply;
mod request;
mod request_buffers;
mod ring_entries;
mod ring_position;
mod session_threads;
mod task;
mod worker;

pub use abandoned_pages::drop_abandoned_pages;
pub use accounting::RequestMetrics;
pub use device::KernelFeatures;
pub use mount::{Mount, MountError};
pub use options::{MountOptions, UnknownMountOption};
pub use worker::{Devices, Predecessor, Worker};
