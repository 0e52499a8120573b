//! The record of one replica of an object.

use serde::{Deserialize, Serialize};
use stripefs_layout::{ReplicaId, TargetId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A member, or a standby that may become one again.
    Copy,
    /// A member that a migration moves away.
    Source,
    /// Takes the position of the member `source` at the swap.
    Destination { source: ReplicaId },
    /// Never joins a write set again. It is kept to copy from until the write set is complete.
    Abandoned { was_source: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredReplica", into = "StoredReplica")]
pub struct Replica {
    pub id: ReplicaId,
    pub target: TargetId,
    pub role: Role,
    /// The controller has not seen the replica exist, so it may be created.
    pub is_new: bool,
    /// A member that holds every committed version, unless its disk was rolled back after the object's epoch.
    pub is_complete: bool,
    /// Stands in for a failed replica, and has never been complete.
    pub is_replacement: bool,
}

impl Replica {
    pub fn new(id: ReplicaId, target: TargetId) -> Self {
        Self { id, target, role: Role::Copy, is_new: true, is_complete: false, is_replacement: false }
    }

    /// Returns the member whose position a migration destination takes.
    pub fn get_source(&self) -> Option<ReplicaId> {
        if let Role::Destination { source } = self.role { Some(source) } else { None }
    }

    pub fn is_destination(&self) -> bool {
        self.get_source().is_some()
    }

    /// Returns whether a migration moves, or has moved, this replica away.
    pub fn is_leaving(&self) -> bool {
        matches!(self.role, Role::Source | Role::Abandoned { was_source: true })
    }

    pub fn is_abandoned(&self) -> bool {
        matches!(self.role, Role::Abandoned { .. })
    }
}

/// The form of format version 1, which has a field for each role.
#[derive(Serialize, Deserialize)]
struct StoredReplica {
    id: ReplicaId,
    target: TargetId,
    is_new: bool,
    is_complete: bool,
    is_replacement: bool,
    is_abandoned: bool,
    is_leaving: bool,
    replaces: Option<ReplicaId>,
}

impl From<Replica> for StoredReplica {
    fn from(replica: Replica) -> Self {
        let Replica { id, target, is_new, is_complete, is_replacement, .. } = replica;
        let (is_abandoned, is_leaving, replaces) =
            (replica.is_abandoned(), replica.is_leaving(), replica.get_source());
        Self { id, target, is_new, is_complete, is_replacement, is_abandoned, is_leaving, replaces }
    }
}

impl From<StoredReplica> for Replica {
    fn from(stored: StoredReplica) -> Self {
        let StoredReplica { id, target, is_new, is_complete, is_replacement, .. } = stored;
        let role = match stored.replaces {
            Some(source) => Role::Destination { source },
            None if stored.is_abandoned => Role::Abandoned { was_source: stored.is_leaving },
            None if stored.is_leaving => Role::Source,
            None => Role::Copy,
        };
        Self { id, target, role, is_new, is_complete, is_replacement }
    }
}

#[cfg(test)]
mod tests {
    use stripefs_consensus::{decode_value, encode_value};

    use super::*;

    #[test]
    fn each_role_has_the_flags_of_version_1() {
        let cases: [(&[u8], _); 5] = [
            (&[0, 0, 0], Role::Copy),
            (&[0, 1, 0], Role::Source),
            (&[0, 0, 1, 9], Role::Destination { source: ReplicaId(9) }),
            (&[1, 0, 0], Role::Abandoned { was_source: false }),
            (&[1, 1, 0], Role::Abandoned { was_source: true }),
        ];
        for (flags, role) in cases {
            let bytes = [&[5, 2, 1, 0, 0], flags].concat();
            let expected = Replica { role, ..Replica::new(ReplicaId(5), TargetId(2)) };
            assert_eq!(encode_value(&expected), bytes);
            assert_eq!(decode_value(&bytes), Ok(expected));
        }
    }
}
