//! What the targets and the tier hold of one file, and the IDs that they have seen.

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, decode_value};
use stripefs_layout::{ArchiveCopyId, Epoch, FileId, ObjectId, ReplicaId, TargetId};
use stripefs_protocol::archive::{ArchiveCopy, FileDescription};
use stripefs_protocol::inventory::{InventoryContent, InventoryEntry, ObjectInventory};

use crate::record::archive::ArchiveCounters;
use crate::record::tables::{ARCHIVE_COUNTERS, COUNTERS, Counters, LAST_RETAINED_REPLICA};
use crate::record::{FileOwner, LayoutSummary};

/// A complete copy in the tier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundCopy {
    pub id: ArchiveCopyId,
    /// `None` if the backup describes the copy.
    pub manifest: Option<(ArchiveCopy, FileDescription)>,
    /// Without holes, according to `manifest`.
    pub data_bytes: u64,
}

#[derive(Default)]
pub struct FileEvidence {
    /// In ascending order of the replica ID.
    pub replicas: Vec<(TargetId, InventoryEntry)>,
    /// In ascending order of the ID.
    pub copies: Vec<FoundCopy>,
}

impl FileEvidence {
    pub(super) fn list_object_replicas(
        &self,
    ) -> impl Iterator<Item = (ReplicaId, TargetId, &ObjectInventory)> {
        self.replicas.iter().filter_map(|(target, entry)| match &entry.content {
            InventoryContent::Object(inventory) => Some((entry.replica, *target, &**inventory)),
            InventoryContent::Shard(_) => None,
        })
    }

    pub(super) fn has_replica(&self, replica: ReplicaId) -> bool {
        self.replicas.binary_search_by_key(&replica, |(_, entry)| entry.replica).is_ok()
    }

    pub(super) fn has_copy(&self, id: ArchiveCopyId) -> bool {
        self.copies.iter().any(|copy| copy.id == id)
    }

    pub(super) fn decode_newest_label(&self) -> Result<Option<LayoutSummary>, StoreError> {
        let labels = self.list_object_replicas().map(|(_, _, inventory)| &inventory.label);
        let newest = labels.filter(|label| !label.content.is_empty()).max_by_key(|label| label.version);
        newest.map(|label| decode_value(&label.content)).transpose()
    }

    pub fn find_owner(&self) -> Result<Option<FileOwner>, StoreError> {
        let archived = self.copies.iter().rev().find_map(|copy| copy.manifest.as_ref());
        let archived = archived.map(|&(_, FileDescription { uid, gid, .. })| FileOwner { uid, gid });
        Ok(self.decode_newest_label()?.map(|summary| summary.owner).or(archived))
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct HighestIds {
    pub file: FileId,
    pub epoch: Epoch,
    pub object: ObjectId,
    pub replica: ReplicaId,
    pub copy: ArchiveCopyId,
    pub server_count: u32,
}

impl HighestIds {
    pub fn add_entry(&mut self, entry: &InventoryEntry) {
        (self.file, self.replica) = (self.file.max(entry.file), self.replica.max(entry.replica));
        if let InventoryContent::Object(inventory) = &entry.content {
            (self.epoch, self.object) =
                (self.epoch.max(inventory.fenced_epoch), self.object.max(inventory.object));
            let summary = decode_value::<LayoutSummary>(&inventory.label.content);
            self.server_count = self.server_count.max(summary.map_or(0, |summary| summary.server_count));
        }
    }

    /// Raises the controller's counters above these IDs by `skipped_count`, which covers what has left no trace.
    pub fn raise_counters(
        &self,
        transaction: &mut dyn Transaction,
        skipped_count: u64,
    ) -> Result<(), StoreError> {
        let (mut counters, mut archive) = (Counters::load(transaction)?, ArchiveCounters::load(transaction)?);
        // Every server knows a recent epoch, and each leader has skipped as many objects and replicas as epochs.
        let skipped_count = skipped_count.saturating_add(self.epoch.0.saturating_sub(counters.last_epoch.0));
        for (last_id, highest_id) in [
            (&mut counters.last_epoch.0, self.epoch.0),
            (&mut counters.last_object.0, self.object.0),
            (&mut counters.last_replica.0, self.replica.0),
            (&mut counters.last_migration.0, 0),
            (&mut archive.last_copy.0, self.copy.0),
        ] {
            *last_id = highest_id.max(*last_id).saturating_add(skipped_count);
        }
        COUNTERS.put_row(transaction, &(), &counters);
        ARCHIVE_COUNTERS.put_row(transaction, &(), &archive);
        LAST_RETAINED_REPLICA.put_row(transaction, &(), &self.replica);
        Ok(())
    }
}
