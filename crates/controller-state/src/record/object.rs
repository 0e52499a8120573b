//! The record of one object: its replicas and its configuration.

use serde::{Deserialize, Serialize};
use stripefs_layout::{Epoch, FileId, ObjectId, ReplicaId, Stripe, Timestamp};
use stripefs_protocol::metadata::ServerState;
use stripefs_protocol::object::ObjectIdentity;

use super::{Damage, Freeze, ObjectHealth, Replica, ServerRecord, TargetRecord};

/// Format version 1 has a Boolean here, which encodes like the first two variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessMode {
    ReadWrite,
    /// Too small to take writes. It commits nothing, and began in a sealed generation, so the earlier write sets
    /// hold the same history.
    Sealed,
    /// Too small to take writes. It commits nothing, but serves a tail that the other copies may lack.
    Provisional,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteSet {
    pub epoch: Epoch,
    /// The first is the primary.
    pub members: Vec<ReplicaId>,
    pub mode: AccessMode,
}

impl WriteSet {
    pub fn is_read_only(&self) -> bool {
        self.mode != AccessMode::ReadWrite
    }

    /// Returns whether a later epoch must fence this write set, given the records of its `members`.
    pub fn needs_fence<'a>(
        &self,
        mut members: impl Iterator<Item = (&'a TargetRecord, &'a ServerRecord)>,
    ) -> bool {
        match self.mode {
            AccessMode::ReadWrite => true,
            // A registration or the loss of a disk has stopped its reads.
            AccessMode::Sealed => {
                members.all(|(target, server)| server.registration <= self.epoch && !target.is_lost)
            }
            // Reads have seen its tail, which the history must include as long as any disk has it.
            AccessMode::Provisional => members.any(|(target, server)| {
                !target.is_lost && server.state != ServerState::Removed && target.rollback_epoch <= self.epoch
            }),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRecord {
    pub id: ObjectId,
    pub component_index: u16,
    pub stripe_index: u16,
    pub stripe: Stripe,
    /// Members, migration destinations and standby replicas.
    pub replicas: Vec<Replica>,
    pub write_set: WriteSet,
    pub is_activated: bool,
    /// The write sets that an activation must fence.
    pub prior_write_sets: Vec<WriteSet>,
    /// When the oldest replacement joined the write set.
    pub failover_time: Option<Timestamp>,
    #[serde(rename = "damaged_ranges")]
    pub damage: Damage,
    pub freeze: Option<Freeze>,
}

impl ObjectRecord {
    pub fn get_epoch(&self) -> Epoch {
        self.write_set.epoch
    }

    pub fn get_identity(&self, file: FileId) -> ObjectIdentity {
        ObjectIdentity {
            object: self.id,
            file,
            component_index: self.component_index,
            stripe_index: self.stripe_index,
            stripe: self.stripe,
        }
    }

    pub fn find_replica(&self, id: ReplicaId) -> Option<&Replica> {
        self.replicas.iter().find(|replica| replica.id == id)
    }

    pub fn find_replica_mut(&mut self, id: ReplicaId) -> Option<&mut Replica> {
        self.replicas.iter_mut().find(|replica| replica.id == id)
    }

    pub fn is_member(&self, id: ReplicaId) -> bool {
        self.write_set.members.contains(&id)
    }

    pub fn get_primary(&self) -> &Replica {
        self.list_members().next().expect("commands never leave a write set empty")
    }

    pub fn list_replicas<'a>(&'a self, write_set: &'a WriteSet) -> impl Iterator<Item = &'a Replica> {
        write_set.members.iter().filter_map(|&id| self.find_replica(id))
    }

    /// Returns the write set, the primary first.
    pub fn list_members(&self) -> impl Iterator<Item = &Replica> {
        self.list_replicas(&self.write_set)
    }

    /// Returns the members that count toward the copy count: all but mirrored migration destinations.
    pub fn list_copies(&self) -> impl Iterator<Item = &Replica> {
        self.list_members().filter(|replica| !replica.is_destination())
    }

    pub fn list_destinations(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.iter().filter(|replica| replica.is_destination())
    }

    pub fn find_destination(&self, source: ReplicaId) -> Option<&Replica> {
        self.replicas.iter().find(|replica| replica.get_source() == Some(source))
    }

    /// Returns the replicas that have left the write set, or no longer are destinations.
    pub fn list_standbys(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.iter().filter(|replica| !replica.is_destination() && !self.is_member(replica.id))
    }

    /// A saved history is needed until a full write set has activated a later epoch.
    pub fn may_have_saved_history(&self) -> bool {
        self.write_set.mode == AccessMode::Provisional || !self.prior_write_sets.is_empty()
    }

    pub fn is_lost(&self) -> bool {
        self.damage.health == ObjectHealth::Lost
    }

    pub fn is_degraded(&self, copy_count: u8) -> bool {
        self.list_copies().filter(|replica| replica.is_complete).count() < copy_count.into()
    }

    pub fn has_outstanding_work(&self, copy_count: u8) -> bool {
        !self.is_activated
            || self.is_degraded(copy_count)
            || self.replicas.len() > copy_count.into()
            || !self.damage.is_empty()
    }

    /// Makes `write_set` current, and keeps the previous one for its activation to fence.
    pub fn start_epoch(&mut self, write_set: WriteSet) {
        let previous = std::mem::replace(&mut self.write_set, write_set);
        // A fenced member of an earlier subset also fences `previous`, and is reliable for its later epoch.
        let is_implied = self.prior_write_sets.iter().any(|prior| {
            (!prior.is_read_only() || prior.mode == previous.mode)
                && prior.members.iter().all(|member| previous.members.contains(member))
        });
        if !is_implied {
            self.prior_write_sets.push(previous);
        }
        (self.is_activated, self.damage.health) = (false, ObjectHealth::Intact);
        for replica in &mut self.replicas {
            replica.is_complete &= self.write_set.members.contains(&replica.id);
        }
    }
}
