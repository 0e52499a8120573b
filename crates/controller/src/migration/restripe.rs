//! Plans a file's new objects, and swaps them in with the old ones as their backing.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_layout::{
    Generation, Layout, MigrationId, ObjectId, Placement, Sequence, Striping, TargetId, intersect_ranges,
};

use super::backing::{freeze_objects, start_fill};
use super::update_report;
use crate::UpdateError;
use crate::cluster::ClusterMap;
use crate::command::check_condition;
use crate::planning::allocation::plan_component;
use crate::planning::placement::hash_pair;
use crate::state::{BackingRecord, FileRecord, FileUpdate, MigrationIntent, SealState, SourceRecord};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestripePlan {
    pub striping: Striping,
    pub components: Vec<(u16, Vec<Vec<TargetId>>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restripe {
    pub id: MigrationId,
    /// The sealed generation, in which the objects reported `sequences` and `overflow`.
    pub generation: Generation,
    pub sequences: Vec<(ObjectId, Sequence)>,
    /// An append that is stored but not copied. The swap completes it, as the next appender would.
    pub overflow: Option<(ObjectId, Range<u64>)>,
    pub plan: RestripePlan,
    /// Saves the file's writers a generation change.
    pub unseals: bool,
}

impl RestripePlan {
    pub fn list_targets(&self) -> impl Iterator<Item = TargetId> + '_ {
        self.components.iter().flat_map(|(_, write_sets)| write_sets.iter().flatten().copied())
    }
}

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

pub(super) fn swap_objects(update: &mut FileUpdate, restripe: Restripe) -> Result<(), UpdateError> {
    let Restripe { id, generation, sequences, overflow, plan, unseals } = restripe;
    check_condition(update.record.generation == generation, "the file has a new generation")?;
    let layout = update.record.get_layout();
    freeze_objects(update, &sequences)?;
    let record = &mut update.record;
    record.size = overflow.as_ref().map_or(record.size, |(_, range)| range.end);
    record.set_striping(plan.striping);
    record.backing = Some(BackingRecord {
        source: SourceRecord::Objects { layout, overflow },
        length: record.size,
        stored_bytes: record.stored_bytes,
        migration: None,
    });
    // Its writers would change the file without another command, so an unseal invalidates a copy.
    if unseals && record.get_clean_copy().is_none() {
        record.seal_state = SealState::Unsealed;
    }
    update_report(update, id, |report| report.old_generation = generation)?;
    start_fill(update, id, plan.components, false)
}
