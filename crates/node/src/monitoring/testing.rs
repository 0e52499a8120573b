//! Input for the tests of what presents a cluster's status.

use stripefs_layout::{ServerId, TargetId};
use stripefs_protocol::metadata::{
    ClusterStatus, DataStatus, DiskHealth, ServerState, ServerStatus, TargetStatus, TargetUsage,
};

/// Returns the status of a healthy cluster whose servers have one target each.
pub fn create_status(server_count: u32) -> ClusterStatus {
    let create_server = |index| ServerStatus {
        id: ServerId(index),
        name: format!("s{index}"),
        address: ([127, 0, 0, 1], 1).into(),
        failure_domain: format!("rack{index}"),
        pool: None,
        state: ServerState::Active,
        is_up: true,
        targets: vec![TargetStatus {
            id: TargetId(index),
            health: DiskHealth::Healthy,
            slow_cause: None,
            has_damage: false,
            has_repairable_damage: false,
            usage: TargetUsage { capacity_bytes: 1000, available_bytes: 500, ..Default::default() },
            referenced_replica_count: 0,
        }],
        omitted_targets: Vec::new(),
        drain_blocker: None,
        drain_progress: None,
    };
    ClusterStatus {
        tier: None,
        metadata_replicas: Vec::new(),
        servers: (0..server_count).map(create_server).collect(),
        data: DataStatus::default(),
        file_count: 0,
        session_count: 0,
    }
}
