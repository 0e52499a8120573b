//! The locks that a session holds.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_layout::{Generation, SessionId};

use crate::AccessMode;

/// Keeps the file's objects of `generation` and later, and the file itself once it is unlinked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayoutLock {
    pub generation: Generation,
    /// A file is not sealed while a client holds it for writing.
    pub mode: AccessMode,
}

/// The two families do not conflict with each other, as on a local file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LockFamily {
    Fcntl,
    Flock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LockKind {
    Shared,
    Exclusive,
    Unlock,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileLock {
    pub session: SessionId,
    /// Distinguishes the processes or open files of one session.
    pub owner: u64,
    pub pid: u32,
    pub family: LockFamily,
    pub kind: LockKind,
    pub range: Range<u64>,
}
