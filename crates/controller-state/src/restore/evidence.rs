//! What the targets and the tier hold of one file, and the IDs that they have seen.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, decode_value};
use stripefs_layout::{ArchiveCopyId, Epoch, FileId, Generation, ObjectId, ReplicaId, TargetId};
use stripefs_protocol::archive::{ArchiveCopy, CopyLabel, FileDescription};
use stripefs_protocol::inventory::{ExtentVersion, InventoryEntry, ObjectInventory};

use super::MIN_SKIPPED_ID_COUNT;
use crate::record::archive::ArchiveCounters;
use crate::record::tables::{
    ARCHIVE_COUNTERS, COUNTERS, Counters, LAST_RETAINED_COPY, LAST_RETAINED_REPLICA,
};
use crate::record::{FileOwner, FileRecord, LayoutSummary};

/// A complete copy in the tier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundCopy {
    pub id: ArchiveCopyId,
    /// `None` if it is unreadable, so that only a record can describe the copy.
    pub manifest: Option<(ArchiveCopy, FileDescription)>,
    pub label: Option<CopyLabel>,
    /// The labels of all readable updates, which include the last one of each earlier branch.
    pub update_labels: Vec<CopyLabel>,
    /// `manifest` and `label` may lack later changes.
    pub has_unreadable_update: bool,
    /// Without holes, according to `manifest`, up to the valid length in `label`.
    pub data_bytes: u64,
}

impl FoundCopy {
    pub(super) fn get_generation(&self) -> Option<Generation> {
        self.label.as_ref().map(|label| label.generation)
    }
}

#[derive(Clone, Default)]
pub struct FileEvidence {
    /// In ascending order of the replica ID.
    pub replicas: Vec<(TargetId, InventoryEntry)>,
    /// In ascending order of the ID.
    pub copies: Vec<FoundCopy>,
    /// The extents whose codeword has too few fragments on the shards in `replicas`.
    pub undecodable_extents: BTreeMap<ReplicaId, Vec<ExtentVersion>>,
    /// What may have replaced those. Another replica may have committed it, and freed the codeword.
    pub overwrites: BTreeMap<ReplicaId, Vec<ExtentVersion>>,
}

impl FileEvidence {
    pub(super) fn list_object_replicas(
        &self,
    ) -> impl Iterator<Item = (ReplicaId, TargetId, &ObjectInventory)> {
        self.replicas
            .iter()
            .filter_map(|(target, entry)| Some((entry.replica, *target, entry.content.get_object()?)))
    }

    pub fn has_replica(&self, replica: ReplicaId) -> bool {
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

    /// Returns the newest label, if that is newer than `backup`.
    pub(super) fn find_later_label(&self, backup: &FileRecord) -> Result<Option<LayoutSummary>, StoreError> {
        let get_version = |record: &FileRecord| (record.generation, record.revision);
        Ok(self.decode_newest_label()?.filter(|summary| get_version(&summary.record) > get_version(backup)))
    }

    pub(super) fn find_last_generation(&self) -> Generation {
        let labels = self.list_object_replicas().map(|(_, _, inventory)| inventory.label.version.0);
        labels.chain(self.copies.iter().filter_map(FoundCopy::get_generation)).max().unwrap_or_default()
    }

    pub fn find_owner(&self) -> Result<Option<FileOwner>, StoreError> {
        let labeled =
            self.decode_newest_label()?.map(|summary| (Some(summary.record.generation), summary.owner));
        let archived = self.copies.iter().filter_map(|copy| {
            let &(_, FileDescription { uid, gid, .. }) = copy.manifest.as_ref()?;
            Some((copy.get_generation(), FileOwner { uid, gid }))
        });
        let newest = labeled.into_iter().chain(archived).max_by_key(|(generation, _)| *generation);
        Ok(newest.map(|(_, owner)| owner))
    }
}

/// The IDs between a backup's counters and those of the restored cluster.
pub struct IdGap {
    /// By the leaders and restores since the backup.
    earlier_skipped_count: u64,
    skipped_count: u64,
}

impl IdGap {
    /// `highest_id` includes earlier skips. Adding them to it would double the counter in each repeated restore.
    pub fn raise_id(&self, backup_id: u64, highest_id: u64) -> u64 {
        backup_id
            .saturating_add(self.earlier_skipped_count)
            .max(highest_id)
            .saturating_add(self.skipped_count)
    }

    pub fn get_max_earlier_restore_count(&self) -> u64 {
        self.earlier_skipped_count / MIN_SKIPPED_ID_COUNT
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
        if let Some(inventory) = entry.content.get_object() {
            (self.epoch, self.object) =
                (self.epoch.max(inventory.fenced_epoch), self.object.max(inventory.object));
            let summary = decode_value::<LayoutSummary>(&inventory.label.content);
            self.server_count = self.server_count.max(summary.map_or(0, |summary| summary.server_count));
        }
    }

    /// Raises the controller's counters above these IDs by `skipped_count`, which covers what has left no trace.
    /// Returns the gap for the other counters.
    pub fn raise_counters(
        &self,
        transaction: &mut dyn Transaction,
        skipped_count: u64,
    ) -> Result<IdGap, StoreError> {
        let (mut counters, mut archive) = (Counters::load(transaction)?, ArchiveCounters::load(transaction)?);
        // Every server knows a recent epoch, and each leader has skipped as many objects and replicas as epochs.
        let earlier_skipped_count = self.epoch.0.saturating_sub(counters.last_epoch.0);
        let gap = IdGap { earlier_skipped_count, skipped_count };
        for (last_id, highest_id) in [
            (&mut counters.last_epoch.0, self.epoch.0),
            (&mut counters.last_object.0, self.object.0),
            (&mut counters.last_replica.0, self.replica.0),
            (&mut counters.last_migration.0, 0),
            (&mut archive.last_copy.0, self.copy.0),
        ] {
            *last_id = gap.raise_id(*last_id, highest_id);
        }
        COUNTERS.put_row(transaction, &(), &counters);
        ARCHIVE_COUNTERS.put_row(transaction, &(), &archive);
        LAST_RETAINED_COPY.put_row(transaction, &(), &archive.last_copy);
        LAST_RETAINED_REPLICA.put_row(transaction, &(), &self.replica);
        Ok(gap)
    }
}
