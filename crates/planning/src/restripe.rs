//! Places the new objects of a restripe.

use stripefs_controller_state::migration::restripe::RestripePlan;
use stripefs_controller_state::record::rebalance::scale_bytes;
use stripefs_controller_state::record::{FileRecord, MigrationIntent};
use stripefs_layout::{Layout, TargetId, intersect_ranges};
use stripefs_protocol::metadata::MetadataError;

use crate::allocation::{has_draining_target, plan_filled_component};
use crate::cluster::ClusterMap;
use crate::hash::hash_pair;
use crate::space::Reservations;

/// A component's index, and the write set of each of its objects.
pub type ComponentPlan = (u16, Vec<Vec<TargetId>>);

#[derive(Debug, PartialEq, Eq)]
pub enum RestripeBlocker {
    /// The new objects may fit once the running copies and deletions have ended.
    AwaitsSpace,
    Abort(String),
}

/// Places the components of the first `size` bytes of `record`, of which `stored_bytes` are data, and returns the
/// space that their fill needs.
pub fn plan_fill(
    cluster: &ClusterMap,
    record: &FileRecord,
    (size, stored_bytes): (u64, u64),
    min_copies: u8,
    seed: u64,
) -> Result<(Vec<ComponentPlan>, Reservations), MetadataError> {
    let (mut components, mut planned) = (Vec::new(), Reservations::default());
    for (index, component) in (0..).zip(Layout::new(&record.get_striping()).components) {
        let range = intersect_ranges(&component.range, &(0..size));
        if range.is_empty() {
            break;
        }
        let data_bytes = scale_bytes(stored_bytes, range.end - range.start, size);
        let seed = hash_pair(seed, index.into());
        components.push((
            index,
            plan_filled_component(cluster, record, (index, data_bytes), min_copies, seed, &mut planned)?,
        ));
    }
    Ok((components, planned))
}

/// A restripe cannot be undone after its swap, so it must fit on the chosen targets beside all other reservations.
pub fn plan_restripe(
    cluster: &ClusterMap,
    record: &FileRecord,
    intent: &MigrationIntent,
    sizes: (u64, u64),
    min_copies: u8,
    seed: u64,
) -> Result<(RestripePlan, Reservations), RestripeBlocker> {
    use RestripeBlocker::{Abort, AwaitsSpace};
    let striping =
        intent.change_striping(&record.get_striping()).map_err(|error| Abort(error.to_string()))?;
    let new_record = FileRecord::new(&striping, record.change_time);
    let sizes = if record.objects.is_empty() { (0, 0) } else { sizes };
    let (components, planned) = plan_fill(cluster, &new_record, sizes, min_copies, seed)
        .map_err(|error| Abort(format!("the new objects cannot be placed: {error}")))?;
    if has_draining_target(cluster, &components) {
        return Err(Abort("the new objects cannot be placed: too few storage servers are active".into()));
    }
    for (target, required_bytes) in planned.list_unwritten_bytes() {
        let space = cluster.get_space(target);
        if !space.has_room(required_bytes) {
            let limit_bytes = space.get_copy_limit();
            let reason = format!(
                "the new objects need {required_bytes} bytes on target {target}, which has {limit_bytes}"
            );
            return Err(if cluster.expects_release(target) { AwaitsSpace } else { Abort(reason) });
        }
    }
    // Only the pool that the file leaves gets its space back, so another one must not give its headroom.
    let mut incoming = Reservations::default();
    for (target, required_bytes) in planned.list_unwritten_bytes() {
        if !record.objects.iter().any(|object| cluster.is_same_pool(object.get_primary().target, target)) {
            incoming.add_unwritten_bytes(target, required_bytes);
        }
    }
    if !cluster.has_spare_bytes(&incoming) {
        return Err(Abort("the new objects do not fit in their pool".into()));
    }
    Ok((RestripePlan { striping, components }, planned))
}
