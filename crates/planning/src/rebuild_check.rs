//! Plans the rebuilds that the loss of some targets would need, to tell beforehand whether their shards fit.

use std::collections::BTreeSet;

use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_controller_state::record::{FileRecord, GroupRecord, RepackCause, ShardRecord};
use stripefs_layout::TargetId;

use crate::cluster::ClusterMap;
use crate::object_sizes::ObjectSizes;
use crate::placement::Candidates;
use crate::recode::{needs_narrower_groups, plan_recode};
use crate::shard_moves::{ShardPlanner, list_peer_targets};
use crate::space::Reservations;

pub struct RebuildCheck<'a> {
    /// Has `stopped` as lost, and the reservations of the files that were checked so far.
    cluster: ClusterMap,
    stopped: &'a BTreeSet<TargetId>,
}

/// Returns the shards of `record` that the loss of `stopped` would rebuild or recode.
pub fn list_stopped_shards<'a>(
    record: &'a FileRecord,
    stopped: &'a BTreeSet<TargetId>,
) -> impl Iterator<Item = (&'a GroupRecord, &'a ShardRecord)> {
    record.list_shards().filter(|(group, shard)| group.is_open() && stopped.contains(&shard.location.target))
}

impl<'a> RebuildCheck<'a> {
    pub fn new(cluster: &ClusterMap, stopped: &'a BTreeSet<TargetId>) -> Self {
        Self { cluster: cluster.assume_loss(stopped), stopped }
    }

    /// Reserves the space that the rebuild of the shards of `record` takes. Returns false if it lacks that space.
    pub fn reserve_rebuild(&mut self, record: &FileRecord, seed: u64) -> bool {
        let (cluster, sizes, placement) =
            (&self.cluster, self.estimate_sizes(record), record.get_placement());
        let mut planner = ShardPlanner::new(cluster, record, &sizes, &placement, seed);
        let mut reservations = Reservations::default();
        for (group, shard) in list_stopped_shards(record, self.stopped) {
            if let Some(planned) = planner.choose_destination(group, shard, |_, _| true) {
                reservations
                    .add_unwritten_bytes(planned.destination, sizes.get_shard_bytes(record, group, shard));
            } else if needs_narrower_groups(cluster, record) {
                let Ok(plan) = plan_recode(cluster, (record, &sizes), RepackCause::Repair, record.size, seed)
                else {
                    return false;
                };
                reservations = plan.reservations;
                break;
            } else {
                // Space is not the obstacle while each free failure domain is down.
                let domains =
                    list_peer_targets(cluster, group, shard).into_iter().map(|peer| cluster.get_domain(peer));
                let (domains, candidates) =
                    (BTreeSet::from_iter(domains), Candidates::new(cluster, &placement, 0, false));
                let mut eligible = cluster.ring.iter().filter(|&&target| candidates.is_eligible(target));
                if eligible.any(|&target| !domains.contains(&cluster.get_domain(target))) {
                    return false;
                }
            }
        }
        self.cluster.reservations.add_reservations(&reservations);
        true
    }

    /// The record of an unsealed file has no current size. Its last sweep and the mean of the stopped targets' replicas
    /// stand in for it.
    fn estimate_sizes(&self, record: &FileRecord) -> ObjectSizes {
        let mut sizes = ObjectSizes::default();
        if record.is_immutable() {
            return sizes;
        }
        let estimate_file_bytes = |(group, shard): (&GroupRecord, &ShardRecord)| {
            let usage = self.cluster.get_space(shard.location.target).usage;
            let shard_count: usize = record.list_open_groups().map(|group| group.shards.len()).sum();
            let stored_bytes =
                (usage.stored_bytes / usage.replica_count.max(1)).saturating_mul(shard_count as u64);
            scale_bytes(
                stored_bytes,
                group.geometry.data_count.into(),
                group.geometry.get_fragment_count() as u64,
            )
        };
        let estimates = list_stopped_shards(record, self.stopped).map(estimate_file_bytes);
        let coded_bytes = estimates.fold(record.estimate_coded_bytes(false), u64::max);
        let object_bytes = coded_bytes / record.list_current_objects().count().max(1) as u64;
        for object in record.list_current_objects() {
            sizes.record_measurement(object.id, object_bytes, object_bytes);
        }
        sizes
    }
}
