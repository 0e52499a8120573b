//! The records in shared memory. The client's `handover.schema` describes their encoding.

use serde::{Deserialize, Serialize};
use stripefs_handover::{Persistent, RecordKind};
use stripefs_layout::{BootTime, FileId, ObjectId, Sequence, Stripe, Version};
use stripefs_protocol::Capability;
use stripefs_protocol::history::{Data, WriteId};
use stripefs_protocol::metadata::RequestId;
use stripefs_protocol::storage::Operation;

/// A call makes changes of one kind to one file one after another, so only the last needs a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeKind {
    Create,
    Link,
    Unlink,
    Rename,
    SetAttributes,
    Truncate,
    SetExtendedAttribute,
    SetStriping,
    /// It belongs to no call, and a successor cancels it.
    SetFileLock,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ChangeRecord {
    pub call: u64,
    pub kind: ChangeKind,
    pub file: FileId,
    pub id: RequestId,
}

impl Persistent for ChangeRecord {
    const KIND: RecordKind = RecordKind::MetadataChange;
}

/// An [`Operation`] without its data, which the repeated call supplies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MutationKind {
    Write { offset: u64, length: u64 },
    Append { minimum_offset: u64, is_exact: bool, unit_end: u64, length: u64 },
    CopyOverflow { offset: u64, length: u64, is_appender: bool },
    Punch { offset: u64, end: u64 },
    Extend { size: u64 },
    CheckSpace,
    WriteBack { offset: u64, length: u64, read_version: Option<Version> },
    WatchRange { offset: u64 },
}

impl From<&Operation> for MutationKind {
    fn from(operation: &Operation) -> Self {
        match *operation {
            Operation::Write { offset, ref data } => Self::Write { offset, length: data.get_length() },
            // A repeated call may choose the other form for the same bytes.
            Operation::WriteReference { offset, ref slice, .. } => {
                Self::Write { offset, length: slice.get_length() }
            }
            Operation::Append { minimum_offset, is_exact, unit_end, ref data, .. } => {
                Self::Append { minimum_offset, is_exact, unit_end, length: data.get_length() }
            }
            Operation::CopyOverflow { offset, ref data, is_appender, .. } => {
                Self::CopyOverflow { offset, length: data.get_length(), is_appender }
            }
            Operation::Punch { ref range } => Self::Punch { offset: range.start, end: range.end },
            Operation::Extend { size } => Self::Extend { size },
            Operation::CheckSpace => Self::CheckSpace,
            Operation::WriteBack { offset, ref data, read_version, .. } => {
                Self::WriteBack { offset, length: data.get_length(), read_version }
            }
            Operation::WatchRange { ref range } => Self::WatchRange { offset: range.start },
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct MutationRecord {
    pub call: u64,
    pub object: ObjectId,
    /// That of `object`, which no layout has after a restripe.
    pub stripe: Option<Stripe>,
    pub kind: MutationKind,
    pub id: WriteId,
    /// That of the last attempt.
    pub capability: Capability,
    /// That of the last attempt, which holds for the earlier ones too.
    pub prior_sequence: Option<Sequence>,
    /// The latest of all attempts.
    pub expiry: BootTime,
    pub applied_offset: Option<u64>,
}

impl Persistent for MutationRecord {
    const KIND: RecordKind = RecordKind::ObjectMutation;
}

impl MutationRecord {
    /// Returns whether an attempt may still be applied.
    pub fn is_pending(&self, now: BootTime) -> bool {
        self.applied_offset.is_none() && now <= self.expiry
    }
}
