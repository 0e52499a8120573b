//! The records of storage servers and their disks.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, View};
use stripefs_layout::{Epoch, Placement, ServerId, TargetId};
use stripefs_protocol::metadata::{ServerState, SlowdownBudget, TargetUsage};

use super::tables::{SERVERS, TARGETS};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServerRecord {
    pub name: String,
    pub address: SocketAddr,
    pub failure_domain: String,
    pub pool: Option<String>,
    pub state: ServerState,
    /// Replaces the default while the server drains.
    pub drain_budget: Option<SlowdownBudget>,
    /// The server takes part in no lower epoch.
    pub registration: Epoch,
    /// The most recent processes that registered, the current one last.
    pub incarnations: Vec<u64>,
    /// The configured directories that the server could not open when it started.
    pub omitted_targets: Vec<String>,
}

impl ServerRecord {
    /// A restore of the metadata gives this name to a removed server that stands for no machine.
    pub const PLACEHOLDER_NAME: &str = "(lost)";

    /// Returns whether `placement` includes this server, which has `id`.
    pub fn is_within(&self, id: ServerId, placement: &Placement) -> bool {
        (placement.servers.is_empty() || placement.servers.contains(&id))
            && (placement.pool.is_none() || placement.pool == self.pool)
    }

    pub fn is_placeholder(&self) -> bool {
        self.state == ServerState::Removed && self.name == Self::PLACEHOLDER_NAME
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TargetRecord {
    pub server: ServerId,
    pub disk: u128,
    /// A disk that registers with a lower counter was rolled back.
    pub durable_counter: u64,
    pub usage: TargetUsage,
    pub rollback_epoch: Epoch,
    /// Some write set with this target may still have an epoch below `rollback_epoch`.
    pub needs_rollback_check: bool,
    /// Its server last registered without this disk, or an administrator has declared it lost since.
    pub is_lost: bool,
}

/// A target's record together with its server's.
pub struct TargetMembership {
    pub target: TargetRecord,
    pub server: ServerRecord,
}

impl TargetMembership {
    pub fn load(view: &dyn View, id: TargetId) -> Result<Self, StoreError> {
        let describe_absence = || StoreError(format!("target {id} or its server has no record"));
        let target = TARGETS.get_row(view, &id)?.ok_or_else(describe_absence)?;
        let server = SERVERS.get_row(view, &target.server)?.ok_or_else(describe_absence)?;
        Ok(Self { target, server })
    }

    pub fn is_lost(&self) -> bool {
        self.target.is_lost || self.server.state == ServerState::Removed
    }

    pub fn accepts_replicas(&self, allows_draining: bool) -> bool {
        let state = self.server.state;
        !self.target.is_lost
            && (state == ServerState::Active || (allows_draining && state == ServerState::Draining))
    }

    /// Returns whether what the target reported in `epoch` still holds. A restart, also without the disk,
    /// and the removal of the server each raise the registration.
    pub fn is_unchanged_since(&self, epoch: Epoch) -> bool {
        self.server.registration <= epoch
    }
}
