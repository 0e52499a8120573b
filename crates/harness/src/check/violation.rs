//! What a check reports.

use crate::history::Time;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ViolationKind {
    /// Bytes that no write produced.
    Corrupt,
    /// A write's bytes at another offset or in another file.
    Misplaced,
    /// Zeros or the end of the file in place of an acknowledged write.
    Zeros,
    /// Bytes that an acknowledged mutation had replaced before the read began.
    Stale,
    /// No order of the calls in one stripe unit explains the reads, as with a torn write.
    NotLinearizable,
    WrongSize,
    /// An AIO or `io_uring` read returned the end of the file, although an earlier call on its mount had seen a running write there.
    NonmonotonicEnd,
    LostAppend,
    /// A scenario found a wrong result by itself.
    Mismatch,
    Error,
    Stall,
    /// Many failovers that no fault explains.
    FailoverStorm,
    /// The history is too incomplete or too concurrent to prove anything.
    Inconclusive,
}

#[derive(Debug)]
pub struct Violation {
    pub kind: ViolationKind,
    pub time: Time,
    pub description: String,
}
