//! The content of the label that each replica of a file's objects stores.

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, View, encode_value};
use stripefs_layout::{FileId, Generation, ObjectId, ShardId, Timestamp};
use stripefs_protocol::inventory::FileLabel;

use super::tables::PROVEN_SIZES;
use super::{BackingRecord, FileRecord, GroupRecord, SealState, SourceRecord};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileOwner {
    pub uid: u32,
    pub gid: u32,
}

/// The objects of one component, which have consecutive IDs in stripe order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ComponentObjects {
    pub component_index: u16,
    pub first_object: ObjectId,
    pub object_count: u16,
    pub freeze_generation: Option<Generation>,
    /// Some object may not have been created yet.
    pub is_new: bool,
}

impl ComponentObjects {
    pub fn get_ids(&self) -> std::ops::Range<ObjectId> {
        self.first_object..ObjectId(self.first_object.0.saturating_add(self.object_count.into()))
    }
}

/// A file's record without the locations of its data. Its size does not depend on the stripe count.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LayoutSummary {
    pub owner: FileOwner,
    /// Shows a restore that servers have joined after its backup.
    pub server_count: u32,
    /// Without objects, shards and migrations, but with its fill. A new recode empties its retired groups.
    pub record: FileRecord,
    pub components: Vec<ComponentObjects>,
    /// The first shard and the shard count of each group.
    pub groups: Vec<(ShardId, u8)>,
}

impl LayoutSummary {
    pub fn new(record: &FileRecord, owner: FileOwner, server_count: u32) -> Self {
        let mut record = FileRecord { migration: None, queued_migrations: Vec::new(), ..record.clone() };
        (record.archive.upload, record.archive.restore_error, record.striping.recode) = (None, None, None);
        if let Some(BackingRecord { source: SourceRecord::Objects { layout, .. }, .. }) = &mut record.backing
        {
            layout.components.iter_mut().for_each(|component| component.objects.clear());
        }
        let objects = std::mem::take(&mut record.objects);
        let components =
            objects.chunk_by(|left, right| right.id == left.id.get_next() && right.stripe_index > 0);
        let components = components.map(|objects| ComponentObjects {
            component_index: objects[0].component_index,
            first_object: objects[0].id,
            object_count: objects.len() as u16,
            freeze_generation: objects[0].freeze.map(|freeze| freeze.generation),
            is_new: objects.iter().any(|object| object.replicas.iter().all(|replica| replica.is_new)),
        });
        let groups = record.striping.groups.iter_mut().map(|group| {
            let shards = std::mem::take(&mut group.shards);
            (shards.first().map(|shard| shard.id).unwrap_or_default(), shards.len() as u8)
        });
        Self { owner, server_count, components: components.collect(), groups: groups.collect(), record }
    }

    /// Adds the groups into which a `later` branch may have recoded the objects that it shares with this label. They are
    /// retired, so that a recode empties them.
    pub fn add_branch_groups(&mut self, later: &Self) {
        for (group, shards) in later.record.striping.groups.iter().zip(&later.groups) {
            let mut referring =
                later.components.iter().filter(|part| part.freeze_generation.is_some() == group.is_frozen);
            let shared = referring
                .find_map(|part| self.components.iter().find(|own| own.first_object == part.first_object));
            if let Some(own) = shared.filter(|_| !self.groups.contains(shards)) {
                let is_frozen = own.freeze_generation.is_some();
                self.record.striping.groups.push(GroupRecord {
                    is_frozen,
                    is_retired: !is_frozen,
                    ..group.clone()
                });
                self.groups.push(*shards);
            }
        }
    }

    /// A repeated restore may have the lost object, and must not take the estimated size of `file` for a lower bound.
    pub fn remove_size_estimate(mut self, view: &dyn View, file: FileId) -> Result<Self, StoreError> {
        if let Some((size, estimated_size)) = PROVEN_SIZES.get_row(view, &file)?
            && self.record.size == estimated_size
        {
            self.record.size = size;
            if self.record.seal_state == SealState::Sealed {
                self.record.seal_state = SealState::Sealing;
            }
        }
        Ok(self)
    }

    /// `change_time` is the inode's, and orders the changes of the owner.
    pub fn encode_label(&self, change_time: Timestamp) -> FileLabel {
        let version = (self.record.generation, self.record.revision, change_time);
        FileLabel { version, content: encode_value(self).into() }
    }
}
