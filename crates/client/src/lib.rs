//! The stripefs client library. The mount and the CLI are thin layers on it.
//!
//! ```no_run
//! use stripefs_client::{Client, ClientOptions, OpenOptions};
//!
//! # async fn run() -> stripefs_client::Result<()> {
//! let options = ClientOptions::new(vec![([127, 0, 0, 1], 7400).into()], "client.pem");
//! let client = Client::connect(&options).await?;
//! let file = client.get_file_system().open_file("/checkpoint", &OpenOptions::for_creating(0o644)).await?;
//! file.write_at(0, "restart data".into()).await?;
//! assert_eq!(file.read_at(8, 100).await?, "data");
//! file.close().await?;
//! client.close().await
//! # }
//! ```
//!
//! [`FileSystem`] addresses files by path, as the user of this process. The methods of [`Client`] address
//! them by [`FileId`] and take the [`User`], for a service that acts for others. Whoever can read the
//! credential is trusted to name that user.
//!
//! Items that this documentation omits serve the mount and the `stripefs` command, and may change in any release.
//!
//! # Guarantees
//!
//! - Nothing is buffered. A write is durable on every copy when it returns, and a read that starts later
//!   sees it from any client.
//! - A call is atomic within one stripe unit. Larger calls that overlap in range and in time may
//!   interleave, unless they hold a file lock.
//! - A migration or a single failure delays a call, but returns no error. See [`WaitPolicy`] for the rest.
//! - A read, a write or [`File::set_lock`] runs from its first poll until it is dropped, even if it is not
//!   polled again. [`File::wait_for_lock`] keeps waiting only while it is polled.
//! - A write that returns an error was applied earlier or never is. A call whose future is dropped may still
//!   take effect, but not after an unlock of its file, [`Client::close`] or [`Client::run_until_cancelled`].

#![warn(missing_docs)]

mod activity;
mod administration;
mod archive;
mod background_call;
mod cache;
mod call_window;
mod client;
mod clock;
mod context;
mod drop_tracking;
mod error;
mod file;
mod file_system;
mod find;
mod handover;
mod job;
mod lease_channel;
mod namespace;
mod numbers;
mod open_file;
mod options;
mod page_lease;
mod path;
mod pending_changes;
mod recovery;
mod retry;
mod server;
mod session;
mod set_attributes;
mod slow_calls;
mod trash;
mod write_clock;

pub use activity::Account;
pub use administration::Administration;
pub use bytes::Bytes;
pub use cache::LeaseListener;
pub use client::Client;
pub use error::{Error, MAX_APPEND_SIZE, Result};
pub use file::File;
pub use file_system::FileSystem;
pub use job::{LimitCharge, find_slurm_job};
pub use open_file::LockRequest;
#[doc(hidden)]
pub use open_file::{PageAge, PageOrigin};
pub use options::{ClientOptions, OpenOptions, SessionOptions, WaitPolicy, get_current_user};
#[doc(hidden)]
pub use page_lease::PageLease;
pub use recovery::RecoveredPageLeases;
#[doc(hidden)]
pub use stripefs_call_journal::Journal;
pub use stripefs_coding::ByteChain;
pub use stripefs_layout::{
    Coding, ComponentChange, FileId, Generation, Geometry, MigrationId, ObjectId, Placement, SessionId,
    StripeCount, Striping, StripingChange, Timestamp,
};
#[doc(hidden)]
pub use stripefs_page_lease::{PageCache, PageRecall};
pub use stripefs_protocol::AccessMode;
pub use stripefs_protocol::metadata::{
    Activity, ArchiveAction, ArchiveCondition, ArchiveState, AttributeChanges, Attributes, Capacity,
    ClientDescription, ClusterStatus, CreationMode, DirectoryEntry, DirectoryPage, ExtendedAttributeChange,
    FileError, FileFilter, FileKind, FileLock, FilterExtension, FindFiles, FoundEntry, LockFamily, LockKind,
    LossReason, LostFile, MetadataError, Name, NewFile, Removal, RemovalCause, RemovalPage, Remover,
    RenameMode, SearchCursor, StripingReport, SubtreeStatus, TimeChange, TrashEntry, TrashPage, TrashQuery,
    User,
};
#[doc(hidden)]
pub use stripefs_protocol::page_lease::PageLeaseLevel;
pub use stripefs_protocol::storage::StorageError;
pub use stripefs_rpc::{AddressFile, RpcError};
