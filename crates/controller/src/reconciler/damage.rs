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

impl DamageState {
    pub fn add_range(&mut self, range: Range<u64>) {
        if !range.is_empty()
            && self.reported_ranges.len() < MAX_DAMAGED_RANGE_COUNT
            && !self.reported_ranges.contains(&range)
        {
            self.reported_ranges.push(range);
        }
    }

    pub fn record_probe(&mut self, range: Range<u64>, is_intact: bool) {
        self.probe_count -= 1;
        if is_intact {
            self.reported_ranges.retain(|reported| *reported != range);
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
            damage
                .reported_ranges
                .retain(|range| !recorded.contains(range) && recorded.len() < MAX_DAMAGED_RANGE_COUNT);
            for range in &damage.intact_ranges {
                step.change_object(object, ObjectChange::ClearDamage(range.clone()));
            }
            for range in &damage.reported_ranges {
                tracing::error!(file = %step.file, object = %object.id, ?range, "bytes have no intact copy");
                step.change_object(object, ObjectChange::AddDamage(range.clone()));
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
                let read = Read {
                    is_leased: false,
                    access,
                    range: range.start..range.end.min(range.start.saturating_add(MAX_STRIPE_SIZE)),
                };
                let (object, groups) = (object.id, describe_groups(step.cluster, step.record));
                step.start_call(move |controller| {
                    let reply = controller.call_storage(primary.address, Lane::Background, read);
                    let shards = ShardClient::new(controller.runtime.clone(), controller.transport.clone());
                    async move {
                        let access = ShardAccess {
                            is_overwrite: false,
                            object,
                            groups: &groups,
                            capability: None,
                            priority: Some(CopyPriority::Repair),
                        };
                        let is_intact = match reply.await {
                            Ok(response) => {
                                shards.read_response(access, range.start, &response).await.is_ok()
                            }
                            Err(_) => false,
                        };
                        Event::DamageProbe { object, range, is_intact }
                    }
                });
                damage.probe_count += 1;
            }
        }
    }
}
