//! Rebuilds the records of a file's objects and shards from their replicas. The ordinary reconfiguration and syncs
//! then select each history and complete each copy.

use std::collections::BTreeMap;

use stripefs_consensus::StoreError;
use stripefs_layout::{Generation, Layout, ObjectId, ReplicaId, ShardId, Stripe, TargetId};
use stripefs_protocol::VersionSet;
use stripefs_protocol::inventory::{ExtentVersion, InventoryContent, ObjectInventory};

use super::FileEvidence;
use super::decision::ObjectState;
use super::loss::DiskLoss;
use crate::record::{
    AccessMode, BackingRecord, ComponentObjects, FileRecord, FileUpdate, Freeze, ObjectRecord, Replica, Role,
    ShardLocation, ShardRecord, SourceRecord, SyncReason, WriteSet,
};

/// One object of a label, and its replicas.
pub(super) struct FoundObject<'a> {
    pub component: ComponentObjects,
    stripe_index: u16,
    /// The one with the newest history first.
    pub replicas: Vec<(ReplicaId, TargetId, &'a ObjectInventory)>,
    /// An earlier restore has continued an older history than that of a replica which is now back.
    pub has_forked: bool,
}

fn includes_commits(history: &ObjectInventory, other: &ObjectInventory) -> bool {
    let [epoch, other_epoch] =
        [history, other].map(|found| found.committed.epoch_starts.get_epoch(other.committed.last));
    other.committed.last <= history.last_sequence
        && epoch.zip(other_epoch).is_none_or(|(epoch, other)| epoch == other)
}

/// Sorted by their starts. Each has the highest end up to it.
struct Overwrites<'a>(Vec<(&'a ExtentVersion, u64)>);

impl<'a> Overwrites<'a> {
    fn new(mut extents: Vec<&'a ExtentVersion>) -> Self {
        extents.sort_by_key(|extent| extent.range.start);
        let add_max_end = |max_end: &mut u64, extent: &'a ExtentVersion| {
            *max_end = extent.range.end.max(*max_end);
            Some((extent, *max_end))
        };
        Self(extents.into_iter().scan(0, add_max_end).collect())
    }

    /// Returns whether later versions have all bytes of `extent`.
    fn has_replaced(&self, ExtentVersion { range, sequence }: &ExtentVersion) -> bool {
        let mut offset = range.start;
        for (other, _) in &self.0[self.0.partition_point(|(_, max_end)| *max_end <= range.start)..] {
            if other.range.start > offset || offset >= range.end {
                break;
            } else if other.sequence > *sequence {
                offset = offset.max(other.range.end);
            }
        }
        offset >= range.end
    }
}

/// Returns the objects of `components`, in ascending order of their IDs.
pub(super) fn find_objects<'a>(
    components: &[ComponentObjects],
    evidence: &'a FileEvidence,
) -> Vec<FoundObject<'a>> {
    let mut objects = BTreeMap::new();
    for &component in components {
        for stripe_index in 0..component.object_count {
            let object = FoundObject { component, stripe_index, replicas: Vec::new(), has_forked: false };
            objects.insert(object.get_id(), object);
        }
    }
    for replica @ (_, _, inventory) in evidence.list_object_replicas() {
        objects.entry(inventory.object).and_modify(|object| object.replicas.push(replica));
    }
    for object in objects.values_mut() {
        object
            .replicas
            .sort_by_key(|(_, _, found)| std::cmp::Reverse((found.activated_epoch, found.last_sequence)));
        if let Some(&(_, _, newest)) = object.replicas.first() {
            // Without a reference, such a replica is not deleted.
            object.has_forked =
                object.replicas.extract_if(.., |(_, _, found)| !includes_commits(newest, found)).count() > 0;
        }
    }
    objects.into_values().collect()
}

impl FoundObject<'_> {
    pub fn get_id(&self) -> ObjectId {
        ObjectId(self.component.first_object.0.saturating_add(self.stripe_index.into()))
    }

    pub fn is_frozen(&self) -> bool {
        self.component.freeze_generation.is_some()
    }

    /// Returns `None` if no replica has ever been a member.
    pub fn get_newest_history(&self) -> Option<&ObjectInventory> {
        self.replicas
            .first()
            .map(|(_, _, inventory)| *inventory)
            .filter(|inventory| !inventory.write_set.is_empty())
    }

    /// Returns whether the object has existed, or may have, and no replica has its history.
    fn is_missing(&self, loss: &DiskLoss) -> bool {
        self.get_newest_history().is_none() && (!self.component.is_new || loss.can_hide_objects)
    }

    /// Returns whether the history has versions that no replica holds.
    fn lacks_versions(&self) -> bool {
        let mut covered = VersionSet::default();
        self.replicas.iter().for_each(|(_, _, inventory)| covered.insert_set(&inventory.covered));
        self.get_newest_history().is_some_and(|newest| !covered.contains_prefix(newest.last_sequence))
    }

    /// Returns whether the history has live bytes in an undecodable codeword.
    fn lacks_fragments(&self, evidence: &FileEvidence) -> bool {
        let newest = self.get_newest_history();
        // The newest complete replica has every earlier version, so the replicas after it add nothing.
        let complete_index = self.replicas.iter().position(|(_, _, found)| found.is_complete);
        let replicas = &self.replicas[..complete_index.map_or(self.replicas.len(), |index| index + 1)];
        let overwrites = replicas.iter().flat_map(|(replica, _, found)| {
            // The tail of a former member counts as far as the newest history has kept it.
            let is_in_history = move |extent: &&ExtentVersion| {
                newest.is_some_and(|newest| {
                    let epoch = newest.committed.epoch_starts.get_epoch(extent.sequence);
                    found.activated_epoch == newest.activated_epoch
                        || (extent.sequence <= newest.committed.last && epoch == Some(found.activated_epoch))
                })
            };
            evidence.overwrites.get(replica).into_iter().flatten().filter(is_in_history)
        });
        let overwrites = Overwrites::new(overwrites.collect());
        let extents = replicas.iter().filter_map(|(replica, ..)| evidence.undecodable_extents.get(replica));
        extents.flatten().any(|extent| !overwrites.has_replaced(extent))
    }

    fn is_incomplete(&self, evidence: &FileEvidence, loss: &DiskLoss) -> bool {
        self.is_missing(loss) || self.lacks_versions() || self.lacks_fragments(evidence)
    }

    /// Returns whether the replicas have all data of the object's last write set.
    pub fn is_intact(&self, evidence: &FileEvidence, loss: &DiskLoss) -> bool {
        !self.is_incomplete(evidence, loss) && !self.may_be_outdated(evidence, loss)
    }

    /// `record` is the file's newest.
    pub fn assess_state(&self, record: &FileRecord, evidence: &FileEvidence, loss: &DiskLoss) -> ObjectState {
        if self.is_incomplete(evidence, loss) {
            ObjectState::Incomplete
        } else if self.may_be_outdated(evidence, loss) {
            ObjectState::Superseded
        } else if self.list_absent_members(evidence).next().is_none() {
            let is_bypassed = self.list_members().any(|(_, target)| loss.is_bypassed(*target));
            if is_bypassed { ObjectState::Bypassed } else { ObjectState::Current }
        } else if self.is_older_than(record.confirmed_generation) && !self.is_omitted_by_branch(record) {
            ObjectState::Superseded
        } else if self.is_older_than(record.generation) {
            ObjectState::Lagging
        } else {
            ObjectState::Degraded
        }
    }

    /// Returns whether a later write set may have existed. It would have fenced a member of the newest one that was
    /// found, and a member is deleted only after it has left. One lost failure domain cannot hide a write set.
    fn may_be_outdated(&self, evidence: &FileEvidence, loss: &DiskLoss) -> bool {
        // Until an epoch has committed an entry, its activation may not have created every member.
        let may_be_activating = self.get_newest_history().is_some_and(|newest| {
            let last_epoch = newest.committed.epoch_starts.get_epoch(newest.committed.last);
            // The members of the earlier epoch are not deleted before that.
            let has_earlier_members = last_epoch.is_none() || self.replicas.len() > 1 || loss.has_lost_domain;
            last_epoch < Some(newest.activated_epoch) && has_earlier_members
        });
        let is_explained =
            |target| loss.may_be_lost(target) || (may_be_activating && loss.has_reported(target));
        self.has_forked
            || self.list_absent_members(evidence).any(|target| loss.can_hide_objects || !is_explained(target))
    }

    fn list_members(&self) -> impl Iterator<Item = &(ReplicaId, TargetId)> {
        self.get_newest_history().into_iter().flat_map(|newest| &newest.write_set)
    }

    /// Returns the target of each member of the newest write set that was not found.
    fn list_absent_members(&self, evidence: &FileEvidence) -> impl Iterator<Item = TargetId> {
        self.list_members().filter(|(replica, _)| !evidence.has_replica(*replica)).map(|(_, target)| *target)
    }

    /// Returns whether the history ends in an earlier generation. That of a new object has none yet.
    fn is_older_than(&self, generation: Generation) -> bool {
        self.get_newest_history()
            .is_some_and(|newest| (Generation(1)..generation).contains(&newest.generation))
    }

    /// Returns whether an earlier restore has lacked the object, so that its cluster confirmed generations without it.
    /// Had it continued the object, then one lost failure domain could not hide that write set.
    fn is_omitted_by_branch(&self, record: &FileRecord) -> bool {
        let branch = record.confirmed_generation.get_branch();
        record.can_omit_lost_objects()
            && self.get_newest_history().is_some_and(|newest| newest.generation.get_branch() < branch)
    }

    /// Returns the replicas and the write set. Each replica that has activated the newest epoch has every
    /// acknowledged mutation in its history, so the next epoch may fence any of them.
    fn build_replicas(&self, newest: &ObjectInventory) -> (Vec<Replica>, Vec<ReplicaId>) {
        let (mut replicas, mut members) = (Vec::new(), Vec::new());
        for &(id, target, inventory) in &self.replicas {
            let is_member = inventory.activated_epoch == newest.activated_epoch;
            let may_return = newest.write_set.iter().any(|(member, _)| *member == id);
            let role =
                if is_member || may_return { Role::Copy } else { Role::Abandoned { was_source: false } };
            let is_complete = is_member && inventory.is_complete;
            replicas.push(Replica { role, is_new: false, is_complete, ..Replica::new(id, target) });
            members.extend(is_member.then_some(id));
        }
        (replicas, members)
    }
}

/// Adds `objects` to the record of `update`, which has none.
pub(super) fn add_objects(
    update: &mut FileUpdate,
    objects: &[FoundObject],
    loss: &DiskLoss,
) -> Result<(), StoreError> {
    let (epoch, mut current_layout) =
        (update.counters.allocate_epoch(), Layout::new(&update.record.get_striping()));
    let present_target = objects.iter().find_map(|object| Some(object.replicas.first()?.1));
    for object in objects {
        let ComponentObjects { component_index, object_count, freeze_generation, .. } = object.component;
        let (id, stripe_index, newest) = (object.get_id(), object.stripe_index, object.get_newest_history());
        let (replicas, members) = newest.map(|newest| object.build_replicas(newest)).unwrap_or_else(|| {
            let target = present_target.filter(|_| !object.is_missing(loss));
            // A new replica may be created empty, also by a later restore, so a lost object must not have one.
            let is_new = target.is_some();
            let target = target.unwrap_or_else(|| loss.use_placeholder_target(update.transaction));
            let replica = update.counters.allocate_replica();
            (vec![Replica { is_new, is_complete: true, ..Replica::new(replica, target) }], vec![replica])
        });
        let layout = match &mut update.record.backing {
            Some(BackingRecord { source: SourceRecord::Objects { layout, .. }, .. })
                if object.is_frozen() =>
            {
                layout
            }
            _ => &mut current_layout,
        };
        let component = layout.components.get_mut(usize::from(component_index)).ok_or_else(|| {
            StoreError(format!("the label of file {} lacks component {component_index}", update.file))
        })?;
        component.objects.push(id);
        let stripe = Stripe::new(component, stripe_index, object_count);
        let sequence = newest.map(|newest| newest.last_sequence).unwrap_or_default();
        update.record.objects.push(ObjectRecord {
            id,
            component_index,
            stripe_index,
            stripe,
            replicas,
            write_set: WriteSet { epoch, members, mode: AccessMode::ReadWrite },
            is_activated: false,
            prior_write_sets: Vec::new(),
            failover_time: None,
            damage: Default::default(),
            freeze: freeze_generation.map(|generation| Freeze { generation, sequence }),
        });
    }
    Ok(())
}

/// Gives the groups of `update` the shards in `groups`.
pub(super) fn add_shards(
    update: &mut FileUpdate,
    groups: &[(ShardId, u8)],
    evidence: &FileEvidence,
    loss: &DiskLoss,
) {
    let mut found = BTreeMap::<_, (Vec<_>, u64)>::new();
    for (target, entry) in &evidence.replicas {
        if let InventoryContent::Shard(shard) = entry.content {
            let (locations, stored_bytes) = found.entry(shard).or_default();
            locations.push(ShardLocation { replica: entry.replica, target: *target });
            *stored_bytes = entry.stored_bytes.max(*stored_bytes);
        }
    }
    let (fence, epoch) = (update.record.generation, update.counters.last_epoch);
    let has_frozen_objects = update.record.get_freeze_generation().is_some();
    for (group, &(first_shard, shard_count)) in update.record.striping.groups.iter_mut().zip(groups) {
        // The store of the record drops such a group.
        if group.is_frozen && !has_frozen_objects {
            continue;
        }
        for id in (first_shard.0..=u64::MAX).take(shard_count.into()).map(ShardId) {
            // Any location will do, because a sync copies what it lacks from the sources.
            let (mut sources, stored_bytes) = found.remove(&id).unwrap_or_default();
            let location = sources.pop().unwrap_or_else(|| {
                let target = loss.use_placeholder_target(update.transaction);
                ShardLocation { replica: update.counters.allocate_replica(), target }
            });
            let sync = Some(SyncReason::Check);
            group.shards.push(ShardRecord {
                id,
                location,
                sources,
                fence,
                epoch,
                sync,
                movement: None,
                stored_bytes,
            });
        }
    }
}
