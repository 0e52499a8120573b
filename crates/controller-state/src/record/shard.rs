//! The records of a file's coding groups and their shards.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use stripefs_layout::{
    DEFAULT_COPY_COUNT, Epoch, Generation, Geometry, ReplicaId, ShardId, Striping, TargetId,
};

use super::rebalance::scale_bytes;
use super::{FileRecord, ObjectRecord, RunningMigration, SealState, TargetLineage, TargetRecord};

/// A shard's fragments on one target. It is indexed, retired and deleted like an object's replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLocation {
    pub replica: ReplicaId,
    pub target: TargetId,
}

/// Why a shard must be synced, in ascending order of urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SyncReason {
    /// The location may not exist yet. No fragment is below its fence.
    Creation,
    /// The location may hold garbage.
    Sweep,
    /// The sources hold fragments that the location lacks.
    Move,
    /// A disk of the shard may have lost fragments.
    Check,
    /// A disk of the shard has failed.
    Repair,
}

/// A shard's part in the file's running migration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Movement {
    /// The sources stay until the swap, because an abort returns to `origin`.
    Forward { origin: ShardLocation },
    /// The migration was aborted, and ends once the origin has the fragments that were written meanwhile.
    Back,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRecord {
    pub id: ShardId,
    /// Takes the new fragments.
    pub location: ShardLocation,
    /// Earlier locations, the oldest first.
    pub sources: Vec<ShardLocation>,
    /// Each sync has a higher one than the last.
    pub fence: Generation,
    /// The cluster's last epoch when the fence was raised. A later registration voids what the sync has found.
    pub epoch: Epoch,
    /// `None` if the location holds every referenced fragment.
    pub sync: Option<SyncReason>,
    pub movement: Option<Movement>,
    /// At the end of the last sync.
    pub stored_bytes: u64,
}

impl ShardRecord {
    pub fn list_locations(&self) -> impl Iterator<Item = ShardLocation> + '_ {
        [self.location].into_iter().chain(self.sources.iter().copied())
    }

    /// Returns the locations that may hold the only instance of a fragment.
    pub fn list_needed_locations(&self) -> impl Iterator<Item = &ShardLocation> + Clone {
        [&self.location].into_iter().chain(self.sources.iter().filter(|_| self.sync.is_some()))
    }

    /// The previous location becomes the newest source.
    pub fn set_location(&mut self, location: ShardLocation) {
        self.sources.push(std::mem::replace(&mut self.location, location));
        self.sources.retain(|source| *source != location);
    }

    /// Returns whether a referenced fragment may be at none of the locations.
    pub fn is_degraded(&self) -> bool {
        self.sync >= Some(SyncReason::Check)
    }

    pub fn is_idle(&self) -> bool {
        self.sync.is_none() && self.movement.is_none()
    }

    /// Returns whether the running migration has backed off, so that the origin takes the new fragments again.
    pub fn is_move_suspended(&self) -> bool {
        self.get_origin() == Some(self.location)
    }

    /// Returns the location that the running migration moves the shard to.
    pub fn get_destination(&self) -> Option<ShardLocation> {
        if self.get_origin()? == self.location { self.sources.last().copied() } else { Some(self.location) }
    }

    /// Returns the location that the running migration moves the shard away from.
    pub fn get_origin(&self) -> Option<ShardLocation> {
        if let Some(Movement::Forward { origin }) = self.movement { Some(origin) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupRecord {
    pub geometry: Geometry,
    /// With consecutive IDs.
    pub shards: Vec<ShardRecord>,
    /// Belongs to the frozen objects, and is freed with the last of them.
    pub is_frozen: bool,
    /// The last generation in which fragments may have been written, or have become garbage.
    pub last_write_generation: Generation,
    /// Belongs to the current objects, but a recode replaces it. [`StoredStripingRecord::Recoded`] stores this.
    #[serde(skip)]
    pub is_retired: bool,
}

impl GroupRecord {
    /// Returns whether the group takes new codewords.
    pub fn is_open(&self) -> bool {
        !self.is_frozen && !self.is_retired
    }

    pub fn is_degraded(&self) -> bool {
        self.shards.iter().any(ShardRecord::is_degraded)
    }

    /// Returns whether a sync has covered every write to `shard`.
    pub fn is_swept(&self, shard: &ShardRecord) -> bool {
        shard.is_idle() && shard.fence > self.last_write_generation
    }

    /// Returns whether `target` may have been rolled back since the fence of `shard` was raised. The end of a sync
    /// records the disk's counter, so only a later write can be lost without a trace.
    pub fn may_have_lost_fragments(
        &self,
        shard: &ShardRecord,
        target: &TargetRecord,
        lineage: &TargetLineage,
    ) -> bool {
        target.rollback_epoch > shard.epoch || (!self.is_swept(shard) && lineage.unproven_epoch > shard.epoch)
    }
}

/// The striping that was requested for a file, and the code that was chosen for it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripingRecord {
    /// `None` is the default striping.
    pub(super) requested: Option<Striping>,
    /// Of the current objects. It is chosen with the first of them, because it decides their copy count.
    pub geometry: Option<Geometry>,
    pub groups: Vec<GroupRecord>,
    /// A recode has begun since the last write, and has not ended incomplete. In version 5, a fill sets this too.
    pub is_packed: bool,
    /// The part of the file's `stored_bytes` that references hold.
    pub coded_bytes: u64,
    /// The copy count of the frozen objects, if that of the current ones has changed since the freeze.
    pub frozen_copy_count: Option<u8>,
    /// The repack that runs in place. Its `swap_generation` refuses further rewrites. [`StoredStripingRecord::Recoded`]
    /// stores this.
    #[serde(skip)]
    pub recode: Option<RunningMigration>,
}

/// Format version 1 has an `Option<Striping>`, which encodes like the first two variants.
#[derive(Serialize, Deserialize)]
enum StoredStripingRecord<'a> {
    Default,
    Requested(Cow<'a, Striping>),
    Coded(Cow<'a, StripingRecord>),
    /// Adds the fields that format version 4 lacks.
    Recoded {
        record: Cow<'a, StripingRecord>,
        recode: Option<Box<RunningMigration>>,
        are_groups_retired: Vec<bool>,
    },
}

impl StripingRecord {
    pub(super) fn encode_record<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_coded = self.geometry.is_some() || !self.groups.is_empty() || self.frozen_copy_count.is_some();
        let stored = match &self.requested {
            _ if self.recode.is_some() || self.groups.iter().any(|group| group.is_retired) => {
                StoredStripingRecord::Recoded {
                    record: Cow::Borrowed(self),
                    recode: self.recode.clone().map(Box::new),
                    are_groups_retired: self.groups.iter().map(|group| group.is_retired).collect(),
                }
            }
            _ if is_coded => StoredStripingRecord::Coded(Cow::Borrowed(self)),
            Some(striping) => StoredStripingRecord::Requested(Cow::Borrowed(striping)),
            None => StoredStripingRecord::Default,
        };
        stored.serialize(serializer)
    }

    pub(super) fn decode_record<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match StoredStripingRecord::deserialize(deserializer)? {
            StoredStripingRecord::Default => Self::default(),
            StoredStripingRecord::Requested(striping) => {
                Self { requested: Some(striping.into_owned()), ..Self::default() }
            }
            StoredStripingRecord::Coded(record) => record.into_owned(),
            StoredStripingRecord::Recoded { record, recode, are_groups_retired } => {
                let mut record = Self { recode: recode.map(|recode| *recode), ..record.into_owned() };
                record
                    .groups
                    .iter_mut()
                    .zip(are_groups_retired)
                    .for_each(|(group, is_retired)| group.is_retired = is_retired);
                record
            }
        })
    }
}

/// Returns the bytes of the fragments that `data_bytes` are coded to.
pub fn compute_coded_size(geometry: Geometry, data_bytes: u64) -> u64 {
    scale_bytes(data_bytes, geometry.get_fragment_count() as u64, geometry.data_count.into())
}

impl FileRecord {
    pub fn list_shards(&self) -> impl Iterator<Item = (&GroupRecord, &ShardRecord)> + Clone {
        self.striping.groups.iter().flat_map(|group| group.shards.iter().map(move |shard| (group, shard)))
    }

    pub fn list_shards_mut(&mut self) -> impl Iterator<Item = &mut ShardRecord> {
        self.striping.groups.iter_mut().flat_map(|group| &mut group.shards)
    }

    pub fn find_shard(&self, id: ShardId) -> Option<(&GroupRecord, &ShardRecord)> {
        self.list_shards().find(|(_, shard)| shard.id == id)
    }

    /// Returns the groups of the frozen objects, or of the current ones.
    pub fn list_groups(&self, is_frozen: bool) -> impl Iterator<Item = &GroupRecord> + Clone {
        self.striping.groups.iter().filter(move |group| group.is_frozen == is_frozen)
    }

    pub fn list_open_groups(&self) -> impl Iterator<Item = &GroupRecord> + Clone {
        self.striping.groups.iter().filter(|group| group.is_open())
    }

    pub fn has_retired_groups(&self) -> bool {
        self.striping.groups.iter().any(|group| group.is_retired)
    }

    pub fn get_recode(&self) -> Option<&RunningMigration> {
        self.striping.recode.as_ref()
    }

    /// Returns whether a recode is running, and every object refuses its further rewrites.
    pub fn is_recode_closed(&self) -> bool {
        let generation = self.get_recode().and_then(|recode| recode.swap_generation);
        generation.is_some_and(|generation| generation <= self.confirmed_generation)
    }

    /// Returns the objects that may refer to fragments in `group`.
    pub fn list_referring_objects(
        &self,
        group: &GroupRecord,
    ) -> impl Iterator<Item = &ObjectRecord> + use<'_> {
        let is_frozen = group.is_frozen;
        self.objects.iter().filter(move |object| object.freeze.is_some() == is_frozen)
    }

    /// Returns the shards that are read. The others belong to frozen objects that only wait to be freed.
    pub fn list_live_shards(&self) -> impl Iterator<Item = (&GroupRecord, &ShardRecord)> + Clone {
        let are_frozen_objects_read = self.are_frozen_objects_read();
        self.list_shards().filter(move |(group, _)| !group.is_frozen || are_frozen_objects_read)
    }

    /// Returns each shard that the running migration moves, with its origin.
    pub fn list_moving_shards(&self) -> impl Iterator<Item = (&ShardRecord, ShardLocation)> + Clone {
        self.list_shards().filter_map(|(_, shard)| Some((shard, shard.get_origin()?)))
    }

    /// Returns whether a destination of the running migration lacks fragments.
    pub fn is_copying_shards(&self) -> bool {
        self.list_live_shards().any(|(_, shard)| {
            (shard.get_origin().is_some() && shard.sync.is_some()) || shard.is_move_suspended()
        })
    }

    /// Returns whether the running migration only moves its shards back.
    pub fn is_aborting(&self) -> bool {
        self.list_live_shards().any(|(_, shard)| shard.movement == Some(Movement::Back))
    }

    /// Returns whether clients, a fill or a recode may write fragments in the current generation.
    pub fn takes_fragments(&self) -> bool {
        self.seal_state == SealState::Unsealed || self.get_fill().is_some() || self.get_recode().is_some()
    }

    /// Returns the copy count of the current objects. References must survive as many failures as their fragments.
    pub fn get_copy_count(&self) -> u8 {
        let requested =
            self.striping.requested.as_ref().map_or(DEFAULT_COPY_COUNT, |striping| striping.copy_count);
        self.striping
            .geometry
            .map_or(requested, |geometry| requested.max(geometry.parity_count.saturating_add(1)))
    }

    /// Returns the smallest write set that takes the file's writes, given the cluster's `min_copies`. An acknowledged
    /// write must survive as many failures as the code, unless the cluster accepts writes on one disk.
    pub fn get_min_copy_count(&self, min_copies: u8) -> u8 {
        let geometry = self.striping.geometry.filter(|_| min_copies > 1);
        geometry.map_or(min_copies, |geometry| min_copies.max(geometry.parity_count.saturating_add(1)))
    }

    pub fn get_object_copy_count(&self, object: &ObjectRecord) -> u8 {
        object.freeze.and(self.striping.frozen_copy_count).unwrap_or_else(|| self.get_copy_count())
    }

    /// Frozen objects keep their copy count, because their references keep their code.
    fn change_striping(&mut self, change: impl FnOnce(&mut StripingRecord)) {
        let copy_count = self.get_copy_count();
        change(&mut self.striping);
        if self.get_copy_count() != copy_count && self.get_freeze_generation().is_some() {
            self.striping.frozen_copy_count.get_or_insert(copy_count);
        }
    }

    pub fn set_striping(&mut self, requested: Striping) {
        self.change_striping(|striping| {
            striping.requested = Some(requested).filter(|requested| *requested != Striping::default())
        });
    }

    pub fn set_geometry(&mut self, geometry: Option<Geometry>) {
        self.change_striping(|striping| striping.geometry = geometry);
    }

    /// Call this once all objects are frozen.
    pub fn freeze_groups(&mut self) {
        self.striping.groups.iter_mut().for_each(|group| (group.is_frozen, group.is_retired) = (true, false));
        self.set_geometry(None);
    }

    pub fn are_frozen_objects_read(&self) -> bool {
        self.get_fill().is_some() && !self.has_external_backing()
    }

    /// Returns the file bytes that the last syncs found in the frozen groups, or the current ones.
    pub fn estimate_coded_bytes(&self, is_frozen: bool) -> u64 {
        let estimate_group = |group: &GroupRecord| {
            let stored_bytes =
                group.shards.iter().map(|shard| shard.stored_bytes).fold(0, u64::saturating_add);
            scale_bytes(
                stored_bytes,
                group.geometry.data_count.into(),
                group.geometry.get_fragment_count() as u64,
            )
        };
        self.list_groups(is_frozen).map(estimate_group).fold(0, u64::saturating_add)
    }
}
