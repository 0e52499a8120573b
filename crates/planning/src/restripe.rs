//! Places the new objects of a restripe.

use std::collections::BTreeMap;

use stripefs_controller_state::migration::restripe::RestripePlan;
use stripefs_controller_state::record::{FileRecord, MigrationIntent};
use stripefs_layout::{Layout, Placement, TargetId, intersect_ranges};

use crate::allocation::plan_component;
use crate::cluster::ClusterMap;
use crate::hash::hash_pair;

/// Places the components of the first `size` bytes, of which `stored_bytes` are data. The error is the reason
/// to abort. A restripe cannot be undone after its swap, so it must fit on the chosen targets.
pub fn plan_restripe(
    cluster: &ClusterMap,
    record: &FileRecord,
    intent: &MigrationIntent,
    (size, stored_bytes): (u64, u64),
    min_copies: u8,
    seed: u64,
) -> Result<RestripePlan, String> {
    let changes = intent.restriping.as_deref().unwrap_or_default();
    let mut striping = record.get_striping().change_components(changes).map_err(|error| error.to_string())?;
    if intent.placement != Placement::default() {
        striping.placement = intent.placement.clone();
    }
    let new_record = FileRecord::new(&striping, record.change_time);
    let (mut components, mut required_bytes) = (Vec::new(), BTreeMap::<TargetId, u64>::new());
    for (index, component) in (0..).zip(Layout::new(&striping).components) {
        let range = intersect_ranges(&component.range, &(0..size));
        if range.is_empty() || record.objects.is_empty() {
            break;
        }
        let write_sets =
            plan_component(cluster, &new_record, index, min_copies, hash_pair(seed, index.into()))
                .map_err(|error| format!("the new objects cannot be placed: {error}"))?;
        let data_bytes = u128::from(stored_bytes) * u128::from(range.end - range.start) / u128::from(size);
        for &target in write_sets.iter().flatten() {
            *required_bytes.entry(target).or_default() += data_bytes as u64 / write_sets.len() as u64;
        }
        components.push((index, write_sets));
    }
    for (target, required) in required_bytes {
        let available = cluster.get_target(target).usage.available_bytes;
        if cluster.is_draining(target) {
            return Err("the new objects cannot be placed: too few storage servers are active".into());
        } else if available < required {
            return Err(format!(
                "the new objects need {required} bytes on target {target}, which has {available}"
            ));
        }
    }
    Ok(RestripePlan { striping, components })
}
