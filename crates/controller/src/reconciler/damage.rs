//! Keeps the list of bytes that have no intact copy.

use std::ops::Range;

use stripefs_coding::{ShardAccess, ShardClient};
use stripefs_controller_state::command::object::{MAX_DAMAGED_RANGE_COUNT, ObjectChange};
use stripefs_controller_state::record::ObjectRecord;
use stripefs_layout::MAX_STRIPE_SIZE;
use stripefs_planning::cluster::TICK_INTERVAL;
use stripefs_protocol::AccessMode;
use stripefs_protocol::storage::{CopyPriority, ObjectAccess, Read};
use stripefs_rpc::Lane;

use super::{Event, Reconciler, Step};
use crate::routes::describe_groups;

#[derive(Default)]
pub struct DamageState {
    reported_ranges: Vec<Range<u64>>,
    intact_ranges: Vec<Range<u64>>,
    pub needs_probe: bool,
    /// The write set has no intact copy of some bytes, so a standby's must be copied at once.
    pub needs_standby: bool,
    probe_count: usize,
    is_final_probe_requested: bool,
}

/// Adds `range` to `ranges`. A full list widens its highest range, so that no damage is forgotten.
fn cover_range(ranges: &mut Vec<Range<u64>>, range: &Range<u64>) {
    if ranges.contains(range) {
        return;
    } else if ranges.len() < MAX_DAMAGED_RANGE_COUNT {
        return ranges.push(range.clone());
    }
    let is_covered = ranges.iter().any(|other| other.start <= range.start && range.end <= other.end);
    if !is_covered && let Some(highest) = ranges.iter_mut().max_by_key(|other| other.end) {
        *highest = highest.start.min(range.start)..highest.end.max(range.end);
    }
}

impl DamageState {
    pub fn add_range(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.intact_ranges.retain(|intact| *intact != range);
            cover_range(&mut self.reported_ranges, &range);
        }
    }

    pub fn record_probe(&mut self, range: Range<u64>, intact_end: u64) {
        self.probe_count -= 1;
        if intact_end > range.start {
            self.reported_ranges.retain(|reported| *reported != range);
            // The next probe need not read the intact part again.
            self.add_range(intact_end..range.end);
            self.intact_ranges.push(range);
        }
    }
}

impl Reconciler {
    /// Records `range` as damaged, unless an incomplete member may still get it from a standby.
    pub(super) fn handle_data_loss(&mut self, object: &ObjectRecord, range: Range<u64>, is_conclusive: bool) {
        let tracker = self.get_tracker(object);
        if is_conclusive || tracker.copies.values().any(|copy| copy.lacks_intact_source) {
            tracker.damage.add_range(range);
        } else {
            tracker.damage.needs_standby = true;
        }
    }

    pub(super) fn plan_damage_changes(&mut self, step: &mut Step) {
        for object in &step.record.objects {
            let (damage, recorded) = (&mut self.get_tracker(object).damage, &object.damage.ranges);
            damage.intact_ranges.retain(|range| recorded.contains(range));
            let mut ranges = recorded.clone();
            ranges.retain(|range| !damage.intact_ranges.contains(range));
            damage.reported_ranges.iter().for_each(|range| cover_range(&mut ranges, range));
            // A running probe may have passed a reported range, and then clears the one that covers it.
            if ranges == *recorded && damage.probe_count == 0 {
                damage.reported_ranges.clear();
            }
            for range in recorded.iter().filter(|range| !ranges.contains(range)) {
                step.change_object(object, ObjectChange::ClearDamage(range.clone()));
            }
            for range in ranges.into_iter().filter(|range| !recorded.contains(range)) {
                tracing::error!(file = %step.file, object = %object.id, ?range, "bytes have no intact copy");
                step.change_object(object, ObjectChange::AddDamage(range));
            }
        }
    }

    /// Returns whether the damage that an absent source has left in a filled import is yet to be probed. `status` would
    /// report a file that ends its import with that.
    pub(super) fn awaits_final_probe(&mut self, step: &mut Step) -> bool {
        let (record, mut is_waiting) = (step.record, false);
        let is_imported = record.get_imported_source().is_some();
        for object in record.objects.iter().filter(|object| is_imported && !object.damage.is_empty()) {
            let damage = &mut self.get_tracker(object).damage;
            if !damage.is_final_probe_requested && damage.probe_count == 0 {
                (damage.is_final_probe_requested, damage.needs_probe) = (true, true);
            }
            is_waiting |= damage.needs_probe || damage.probe_count > 0;
        }
        is_waiting && !step.is_due(step.now + TICK_INTERVAL)
    }

    /// Reads each damaged range as a client would, to find out whether it was repaired or overwritten.
    pub(super) fn start_damage_probes(&mut self, step: &mut Step) {
        for object in &step.record.objects {
            let damage = &mut self.get_tracker(object).damage;
            if !std::mem::take(&mut damage.needs_probe) || damage.probe_count > 0 {
                continue;
            }
            for range in object.damage.ranges.iter().cloned() {
                let primary = step.cluster.get_location(object.get_primary());
                let key = step.capability_key;
                let capability = key.sign_capability(step.file, step.record.generation, AccessMode::Read);
                let access = ObjectAccess {
                    target: primary.target,
                    replica: primary.replica,
                    epoch: object.get_epoch(),
                    capability,
                };
                let (object, groups) = (object.id, describe_groups(step.cluster, step.record));
                step.start_call(move |controller| {
                    let controller = controller.clone();
                    let shards = ShardClient::new(controller.runtime.clone(), controller.transport.clone());
                    async move {
                        let mut intact_end = range.start;
                        while intact_end < range.end {
                            let part = intact_end..range.end.min(intact_end.saturating_add(MAX_STRIPE_SIZE));
                            let read = Read { is_leased: false, access, range: part.clone() };
                            let reply = controller.call_storage(primary.address, Lane::Background, read);
                            let Ok(response) = reply.await else { break };
                            let shard_access = ShardAccess {
                                is_overwrite: false,
                                object,
                                groups: &groups,
                                capability: None,
                                priority: Some(CopyPriority::Repair),
                            };
                            if shards.read_response(shard_access, part.start, &response).await.is_err() {
                                break;
                            }
                            intact_end = if response.size <= part.end { range.end } else { part.end };
                        }
                        Event::DamageProbe { object, range, intact_end }
                    }
                });
                damage.probe_count += 1;
            }
        }
    }
}
