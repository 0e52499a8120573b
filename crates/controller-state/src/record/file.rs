//! The record of one regular file's data.

use std::borrow::Cow;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_layout::{FileId, Generation, Layout, MigrationId, ObjectId, Placement, Striping, Timestamp};
use stripefs_protocol::metadata::MigrationPhase;
use stripefs_protocol::object::GenerationChange;

use super::{BackingRecord, MigrationIntent, ObjectRecord, StripingRecord};
use crate::record::archive::ArchiveRecord;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SealState {
    Unsealed,
    /// No client gets the layout until the objects have reported their sizes and times.
    Sealing,
    Sealed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningMigration {
    pub id: MigrationId,
    pub intent: MigrationIntent,
    /// How often failed destinations were replaced.
    pub retry_count: u8,
    pub swap_generation: Option<Generation>,
}

/// What is reported about a migration, from its request until some time after its end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationRecord {
    pub file: FileId,
    pub intent: MigrationIntent,
    pub phase: MigrationPhase,
    /// Set at the swap.
    pub moved_bytes: u64,
    pub old_generation: Generation,
    pub new_generation: Option<Generation>,
    pub swap_time: Option<Timestamp>,
    pub end_time: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRecord {
    /// Increases with each change that invalidates a plan of the reconciler.
    pub revision: u64,
    #[serde(
        serialize_with = "StripingRecord::encode_record",
        deserialize_with = "StripingRecord::decode_record"
    )]
    pub striping: StripingRecord,
    pub generation: Generation,
    /// The last generation that every object must commit before a client gets the layout.
    pub barrier_generation: Generation,
    /// Every object has committed this generation.
    pub confirmed_generation: Generation,
    /// The changes with an effect that are above `confirmed_generation` or that a lost object lacks, in ascending order.
    pub pending_changes: Vec<GenerationChange>,
    pub seal_state: SealState,
    pub size: u64,
    pub stored_bytes: u64,
    pub modification_time: Timestamp,
    pub change_time: Timestamp,
    /// Sorted by ID, which within a component is the stripe order. Includes frozen objects.
    pub objects: Vec<ObjectRecord>,
    pub backing: Option<BackingRecord>,
    pub migration: Option<RunningMigration>,
    pub queued_migrations: Vec<MigrationId>,
    pub archive: ArchiveRecord,
}

impl FileRecord {
    pub fn new(striping: &Striping, now: Timestamp) -> Self {
        let mut record = Self {
            revision: 0,
            striping: StripingRecord::default(),
            generation: Generation(1),
            barrier_generation: Generation(1),
            confirmed_generation: Generation(1),
            pending_changes: Vec::new(),
            seal_state: SealState::Sealed,
            size: 0,
            stored_bytes: 0,
            modification_time: now,
            change_time: now,
            objects: Vec::new(),
            backing: None,
            migration: None,
            queued_migrations: Vec::new(),
            archive: ArchiveRecord::default(),
        };
        record.set_striping(striping.clone());
        record
    }

    pub fn get_striping(&self) -> Cow<'_, Striping> {
        self.striping.requested.as_ref().map_or_else(Cow::default, Cow::Borrowed)
    }

    /// Returns the constraints for new data, in order of preference. The file's own come first, because an abort would
    /// leave the data where it is, and because a migration's destinations must not decide whether writes proceed.
    pub fn list_placements(&self) -> Vec<Placement> {
        let own = self.get_striping().placement.clone();
        let requested = Some(self.get_placement()).filter(|requested| *requested != own);
        [own].into_iter().chain(requested).collect()
    }

    /// Returns the constraints for destinations: the running migration's if it has any, else the file's.
    pub fn get_placement(&self) -> Placement {
        let requested = self.migration.as_ref().and_then(|migration| migration.intent.get_placement());
        let stored = self.striping.requested.as_ref().map(|striping| &striping.placement);
        requested.or(stored).cloned().unwrap_or_default()
    }

    pub fn get_layout(&self) -> Layout {
        let mut layout = Layout::new(&self.get_striping());
        for object in self.list_current_objects() {
            layout.components[usize::from(object.component_index)].objects.push(object.id);
        }
        layout
    }

    /// Returns the indexes of the components that overlap `range` and have no objects.
    pub fn list_unallocated_components(&self, range: &Range<u64>) -> Vec<u16> {
        let components = (0..).zip(self.get_layout().components).filter(|(_, component)| {
            component.objects.is_empty()
                && component.range.start.max(range.start) < component.range.end.min(range.end)
        });
        components.map(|(index, _)| index).collect()
    }

    pub fn is_writable(&self, range: &Range<u64>) -> bool {
        self.seal_state == SealState::Unsealed && self.list_unallocated_components(range).is_empty()
    }

    pub fn find_object(&self, id: ObjectId) -> Option<&ObjectRecord> {
        self.objects.get(self.objects.binary_search_by_key(&id, |object| object.id).ok()?)
    }

    pub fn find_object_mut(&mut self, id: ObjectId) -> Option<&mut ObjectRecord> {
        let index = self.objects.binary_search_by_key(&id, |object| object.id).ok()?;
        self.objects.get_mut(index)
    }

    /// Starts a generation that takes effect once every object has committed it.
    pub fn start_barrier(&mut self, truncate_offset: Option<u64>, clears_modification_time: bool) {
        self.generation = self.generation.get_next();
        self.barrier_generation = self.generation;
        if truncate_offset.is_some() || clears_modification_time {
            self.add_pending_change(truncate_offset, clears_modification_time);
        }
        if let Some((backing, offset)) = self.backing.as_mut().zip(truncate_offset) {
            backing.length = backing.length.min(offset);
        }
        if self.seal_state == SealState::Sealed {
            self.seal_state = SealState::Sealing;
        }
    }

    /// Gives an effect to the generation that the running command has started without one.
    pub(crate) fn add_pending_change(
        &mut self,
        truncate_offset: Option<u64>,
        clears_modification_time: bool,
    ) {
        let generation = self.generation;
        self.pending_changes.push(GenerationChange {
            generation,
            truncate_offset,
            clears_modification_time,
            backing_length: None,
        });
    }

    pub fn confirm_generation(&mut self, generation: Generation) {
        self.confirmed_generation = self.confirmed_generation.max(generation);
        self.pending_changes.retain(|change| change.generation > generation);
    }

    /// Keeps what the lost objects lack, since their disks may return. The last change clears their times.
    pub fn confirm_partial_generation(&mut self, generation: Generation) {
        self.confirmed_generation = self.confirmed_generation.max(generation);
        let last_change = self.pending_changes.pop();
        self.pending_changes.retain(|change| {
            change.generation > generation || change.truncate_offset.or(change.backing_length).is_some()
        });
        self.pending_changes.extend(last_change);
    }

    /// Returns whether clients may get the layout, given that every object has committed `committed`.
    pub fn is_in_effect(&self, committed: Generation) -> bool {
        self.seal_state != SealState::Sealing
            && self.confirmed_generation.max(committed) >= self.barrier_generation
    }

    /// Returns whether cluster version 4 confirms generations without the lost objects. Later versions always do.
    pub fn can_omit_lost_objects(&self) -> bool {
        self.seal_state == SealState::Sealed
            && self
                .pending_changes
                .iter()
                .all(|change| change.truncate_offset.or(change.backing_length).is_none())
    }

    /// Returns whether no object's history can grow in the current generation.
    pub fn is_immutable(&self) -> bool {
        self.seal_state == SealState::Sealed
            && self.confirmed_generation == self.generation
            && self.get_recode().is_none()
            && (self.backing.is_none() || self.list_current_objects().next().is_none())
    }

    /// Returns what a `Configure` for `object` must carry. The last entry is the resulting generation.
    pub fn list_generation_changes(&self, object: &ObjectRecord) -> Vec<GenerationChange> {
        let (mut changes, generation) = if object.freeze.is_some() {
            (Vec::new(), self.generation)
        } else {
            (self.pending_changes.clone(), self.generation)
        };
        if changes.last().is_none_or(|change| change.generation < generation) {
            changes.push(GenerationChange { generation, ..GenerationChange::default() });
        }
        changes
    }

    pub fn is_damaged(&self) -> bool {
        self.objects.iter().any(|object| !object.damage.is_empty())
    }

    /// Returns whether a new leader must find the file. Queued migrations have their own index.
    pub fn has_outstanding_work(&self) -> bool {
        !self.is_immutable()
            || self.migration.is_some()
            || self.has_backing_work()
            || self.has_retired_groups()
            || self
                .objects
                .iter()
                .any(|object| object.has_outstanding_work(self.get_object_copy_count(object)))
            || self.list_shards().any(|(_, shard)| !shard.is_idle())
    }
}
