//! The archive tier: a directory or an S3 bucket that holds copies of files.
//!
//! A [`Tier`] stores objects. An [`Archive`] is one cluster's part of a tier, in the format of
//! `docs/operator/archive.md`, and a [`CopyReader`] reads ranges of one copy. All but [`open_tier`] follow the rules
//! of the deterministic simulator.

mod archive;
mod backups;
mod blocks;
mod chunk;
mod copies;
mod manifest;
mod reader;
mod tier;
mod updates;

pub use archive::{Archive, COPIES_PER_GROUP};
pub use backups::{Backup, BackupDirectory};
pub use chunk::{MAX_CHUNK_SIZE, get_chunk_range};
pub use manifest::Manifest;
pub use reader::CopyReader;
pub use tier::keys::KeyFile;
#[cfg(any(test, feature = "testing"))]
pub use tier::memory::{MemoryTier, TierFaults};
pub use tier::opener::TierOpener;
pub use tier::store::open_tier;
pub use tier::{Listing, Tier};

pub type Result<T> = std::result::Result<T, stripefs_protocol::archive::ArchiveError>;
