//! The settings of a replica, and those of openraft that follow from them.

use std::net::SocketAddr;
use std::path::PathBuf;

use openraft::SnapshotPolicy;

use crate::StoreError;
use stripefs_protocol::timing::MAX_ELECTION_TIMEOUT;

#[derive(Clone, Debug)]
pub struct RaftOptions {
    pub directory: PathBuf,
    /// Where this replica listens. With `None`, that must be the address in the membership.
    pub address: Option<SocketAddr>,
    /// Addresses that the start-up probe asks besides the members that the directory lists.
    pub seed_addresses: Vec<SocketAddr>,
    /// Starts after one probe, even if too few replicas answer it. This recovers a cluster whose other
    /// replicas are lost. It is off because it can lose committed changes if this disk was rolled back
    /// (journal/metadata-store.md).
    pub override_startup_probe: bool,
    /// The log is compacted after this many entries, and keeps as many for lagging replicas.
    pub snapshot_entry_count: u64,
}

impl RaftOptions {
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            address: None,
            seed_addresses: Vec::new(),
            override_startup_probe: false,
            snapshot_entry_count: 10_000,
        }
    }

    pub(super) fn create_config(&self) -> Result<openraft::Config, StoreError> {
        let config = openraft::Config {
            // A follower campaigns after the maximum plus a random timeout: 750 to 1,000 ms.
            election_timeout_min: MAX_ELECTION_TIMEOUT.as_millis() as u64 / 2,
            election_timeout_max: MAX_ELECTION_TIMEOUT.as_millis() as u64,
            heartbeat_interval: 50,
            install_snapshot_timeout: u32::MAX.into(),
            snapshot_policy: SnapshotPolicy::LogsSinceLast(self.snapshot_entry_count),
            max_in_snapshot_log_to_keep: self.snapshot_entry_count,
            // A slow state machine must not block heartbeats. Proposals have their own limit.
            enable_unbounded_state_machine_buffer: Some(true),
            enable_pre_vote: Some(true),
            // The start-up probe makes a follower's rollback safe.
            allow_log_reversion: Some(true),
            enable_leader_restore: Some(false),
            ..Default::default()
        };
        config.validate().map_err(|error| StoreError(format!("invalid Raft options: {error}")))
    }
}
