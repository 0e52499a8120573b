//! What the planners of replica moves and of shard moves share.

use stripefs_controller_state::command::shard::ShardMove;
use stripefs_controller_state::migration::begin::Move;
use stripefs_controller_state::record::{FileRecord, MigrationIntent};
use stripefs_layout::TargetId;

use crate::cluster::ClusterMap;
use crate::object_sizes::ObjectSizes;
use crate::space::Reservations;

#[derive(Clone, Debug, Default)]
pub struct MovePlan {
    pub moves: Vec<Move>,
    pub shard_moves: Vec<ShardMove>,
    /// The targets of the replicas that must move and have no destination.
    pub blocked_targets: Vec<TargetId>,
    /// A replica without a destination may get one once the running copies and deletions have ended.
    pub awaits_space: bool,
}

impl MovePlan {
    pub fn has_moves(&self) -> bool {
        !(self.moves.is_empty() && self.shard_moves.is_empty())
    }
}

impl ObjectSizes {
    pub fn reserve_move(&self, reservations: &mut Reservations, record: &FileRecord, planned: &Move) {
        let Some(object) = record.find_object(planned.object) else { return };
        let required_bytes = self.get_required_bytes(record, object);
        reservations.add_unwritten_bytes(planned.destination, required_bytes);
        if let Some(source) = object.find_replica(planned.source) {
            reservations.add_releasable_bytes(source.target, required_bytes);
        }
    }

    pub fn reserve_shard_move(
        &self,
        reservations: &mut Reservations,
        record: &FileRecord,
        planned: &ShardMove,
    ) {
        if let Some((group, shard)) = record.find_shard(planned.shard) {
            let required_bytes = self.get_shard_bytes(record, group, shard);
            reservations.add_unwritten_bytes(planned.destination, required_bytes);
            reservations.add_releasable_bytes(shard.location.target, required_bytes);
        }
    }
}

/// Returns whether `intent` has a placement that excludes `target`.
pub(crate) fn is_misplaced(cluster: &ClusterMap, intent: &MigrationIntent, target: TargetId) -> bool {
    let (id, server) = (cluster.get_server_id(target), &cluster.get_server(target).record);
    intent.get_placement().is_some_and(|placement| !server.is_within(id, placement))
}
