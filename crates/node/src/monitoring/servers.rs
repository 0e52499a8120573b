//! The state and the space of storage servers, as commands, metrics and the status page report them.

use std::collections::BTreeSet;

use serde::Serialize;
use stripefs_protocol::metadata::{DiskHealth, ServerState, ServerStatus, SlowCause, TargetStatus};
use stripefs_terminal::output::join_items;

pub fn sum_targets(server: &ServerStatus, get_value: fn(&TargetStatus) -> u64) -> u64 {
    server.targets.iter().map(get_value).sum()
}

/// Returns the number of replicas on `server` that a layout or a migration still needs.
pub fn count_replicas(server: &ServerStatus) -> u64 {
    sum_targets(server, |target| target.referenced_replica_count)
}

pub fn get_state_name(server: &ServerStatus) -> &'static str {
    match server.state {
        ServerState::Active => "active",
        ServerState::Draining if count_replicas(server) == 0 => "drained",
        ServerState::Draining => "draining",
        ServerState::Removed => "removed",
    }
}

/// Returns false for a server that is drained or removed and holds no needed replica, which may be switched off.
pub fn is_server_needed(server: &ServerStatus) -> bool {
    server.state == ServerState::Active || count_replicas(server) > 0
}

/// The sum of some targets, with every copy counted.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Space {
    pub capacity_bytes: u64,
    pub stored_bytes: u64,
    /// Also of targets that take no new data.
    pub free_bytes: u64,
    /// What new data can use now.
    pub available_bytes: u64,
    pub replica_count: u64,
}

impl Space {
    pub fn add_target(mut self, server: &ServerStatus, target: &TargetStatus) -> Self {
        let takes_data =
            server.is_up && server.state == ServerState::Active && target.health != DiskHealth::Failed;
        self.capacity_bytes += target.usage.capacity_bytes;
        self.stored_bytes += target.usage.stored_bytes;
        self.free_bytes += target.usage.available_bytes;
        self.available_bytes += if takes_data { target.usage.available_bytes } else { 0 };
        self.replica_count += target.referenced_replica_count;
        self
    }

    pub fn sum_servers<'a>(servers: impl IntoIterator<Item = &'a ServerStatus>) -> Self {
        list_targets(servers).fold(Self::default(), |sum, (server, target)| sum.add_target(server, target))
    }

    /// Includes the reserve, and whatever else shares the disks' file systems.
    pub fn get_used_percent(&self) -> u64 {
        let used_bytes = u128::from(self.capacity_bytes.saturating_sub(self.free_bytes));
        (100 * used_bytes).div_ceil(self.capacity_bytes.max(1).into()) as u64
    }
}

pub fn list_targets<'a>(
    servers: impl IntoIterator<Item = &'a ServerStatus>,
) -> impl Iterator<Item = (&'a ServerStatus, &'a TargetStatus)> {
    let servers = servers.into_iter().filter(|server| server.state != ServerState::Removed);
    servers.flat_map(|server| server.targets.iter().map(move |target| (server, target)))
}

/// Returns what is slow about `server`, if any of its targets is avoided.
pub fn describe_slowness(server: &ServerStatus) -> Option<String> {
    let causes = server.targets.iter().filter_map(|target| match target.slow_cause? {
        cause @ SlowCause::Server => Some(cause.to_string()),
        cause => Some(format!("{cause} of target {}", target.id)),
    });
    Some(join_items(BTreeSet::from_iter(causes), ", ")).filter(|causes| !causes.is_empty())
}
