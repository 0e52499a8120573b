//! The entry that a replica stores in place of one whose data no reachable replica has intact.

use serde::{Deserialize, Serialize};

use crate::history::{Data, Mutation};

/// Changes the object's attributes like the mutation that it replaces, but stores no bytes. A replica that commits it
/// does not cover its version, so it is incomplete until it has copied the bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placeholder {
    offset: u64,
    length: u64,
    kind: PlaceholderKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum PlaceholderKind {
    Write,
    Append { unit_end: u64 },
    CopyOverflow,
    Fill,
}

pub(crate) struct DataLength(u64);

impl Data for DataLength {
    fn get_length(&self) -> u64 {
        self.0
    }
}

impl Placeholder {
    /// Returns `None` for a mutation without data.
    pub fn from_mutation<D: Data>(mutation: &Mutation<D>) -> Option<Self> {
        let length = mutation.get_data()?.get_length();
        let kind = match *mutation {
            Mutation::Append { unit_end, .. } => PlaceholderKind::Append { unit_end },
            Mutation::CopyOverflow { .. } => PlaceholderKind::CopyOverflow,
            Mutation::Fill { .. } => PlaceholderKind::Fill,
            _ => PlaceholderKind::Write,
        };
        Some(Self { offset: mutation.get_offset(), length, kind })
    }

    pub(crate) fn get_mutation(&self) -> Mutation<DataLength> {
        let (offset, data) = (self.offset, DataLength(self.length));
        match self.kind {
            PlaceholderKind::Write => Mutation::Write { offset, data },
            PlaceholderKind::Append { unit_end } => Mutation::Append { offset, data, unit_end },
            PlaceholderKind::CopyOverflow => Mutation::CopyOverflow { offset, data },
            PlaceholderKind::Fill => Mutation::Fill { offset, data },
        }
    }
}
