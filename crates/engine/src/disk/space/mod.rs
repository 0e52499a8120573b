//! Accounting and reclamation of disk space.

pub(super) mod account;
pub(super) mod compaction;
pub(super) mod holes;
pub(super) mod preallocation;
pub(super) mod prewrite;
pub(super) mod reclamation;
pub(super) mod reserved_file;
pub(super) mod usage;
