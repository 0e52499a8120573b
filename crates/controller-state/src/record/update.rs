//! The only path by which a file record changes. It keeps every index and count consistent.

use std::collections::{BTreeMap, BTreeSet};

use stripefs_consensus::{StoreError, Table, Transaction, View};
use stripefs_layout::{Epoch, FileId, Generation, ObjectId, ReplicaId, TargetId};
use stripefs_protocol::metadata::{FileError, MetadataError};

use super::import::ImportEntry;
use super::tables::*;
use super::{FileRecord, SealState, ShardLocation, ShardRecord};
use crate::UpdateError;
use crate::command::saved_history::replace_history;
use crate::command::shard::update_groups;
use crate::command::timeline::has_timeline;
use crate::record::archive::{ArchiveEntries, remove_unreferenced_copies};
use crate::restore::is_shard_retained;

/// What the indexes hold about one file.
#[derive(Default)]
struct IndexEntries {
    /// The value tells whether the deletion waits for older layout locks, as after a migration.
    replicas: BTreeMap<(TargetId, ReplicaId), bool>,
    shard_replicas: BTreeSet<ReplicaId>,
    healthy_members: BTreeSet<(TargetId, ReplicaId)>,
    /// The objects that may have a saved history.
    unsettled_objects: BTreeSet<ObjectId>,
    generation: Generation,
    object_count: u64,
    degraded_object_count: u64,
    /// See [`FileRecord::refuses_writes`].
    is_sealed: bool,
    has_fill: bool,
    is_pending: bool,
    is_damaged: bool,
    archive: ArchiveEntries,
    import: ImportEntry,
}

impl IndexEntries {
    fn new(record: &FileRecord) -> Self {
        let mut entries = Self {
            generation: record.generation,
            object_count: record.objects.len() as u64,
            is_sealed: record.refuses_writes(),
            has_fill: record.get_fill().is_some(),
            is_pending: record.has_outstanding_work(),
            is_damaged: record.is_damaged(),
            archive: ArchiveEntries::new(record),
            import: ImportEntry::new(record),
            ..Self::default()
        };
        for object in &record.objects {
            entries.unsettled_objects.extend(object.may_have_saved_history().then_some(object.id));
            let replicas = object.replicas.iter();
            entries
                .replicas
                .extend(replicas.map(|replica| ((replica.target, replica.id), replica.is_leaving())));
            if object.is_degraded(record.get_object_copy_count(object)) {
                entries.degraded_object_count += 1;
            } else {
                entries
                    .healthy_members
                    .extend(object.list_copies().map(|replica| (replica.target, replica.id)));
            }
        }
        entries.add_groups(record);
        entries
    }

    /// A group that is read counts like an object, and each location of a shard like a replica.
    fn add_groups(&mut self, record: &FileRecord) {
        let get_key = |location: &ShardLocation| (location.target, location.replica);
        for group in &record.striping.groups {
            for location in group.shards.iter().flat_map(ShardRecord::list_locations) {
                self.shard_replicas.insert(location.replica);
                self.replicas.insert(get_key(&location), true);
            }
            if group.is_frozen && !record.are_frozen_objects_read() {
                continue;
            }
            self.object_count += 1;
            if group.is_degraded() {
                self.degraded_object_count += 1;
            } else {
                self.healthy_members
                    .extend(group.shards.iter().flat_map(ShardRecord::list_needed_locations).map(get_key));
            }
        }
    }
}

impl FileRecord {
    /// A recode counts as a writer, because a disk that has lost its versions refers to freed codewords.
    fn refuses_writes(&self) -> bool {
        self.seal_state == SealState::Sealed && self.get_recode().is_none()
    }

    /// Returns the last epoch up to which no client has written since the file was last sealed, or zero if that is unknown.
    pub fn load_seal_end(&self, view: &dyn View, file: FileId) -> Result<Epoch, StoreError> {
        if self.refuses_writes() {
            return Ok(Epoch(u64::MAX));
        }
        Ok(SEAL_ENDS.get_row(view, &file)?.unwrap_or_default())
    }
}

/// Refuses a command that would corrupt a record, because a panic would stop every replica. Version 4 accepts the command.
/// So does this version if the stored record has a violation too, since that file could otherwise never change again.
pub(super) fn refuse_violation(view: &dyn View, file: FileId, violation: &str) -> Result<(), UpdateError> {
    let is_stored_record_valid =
        FILES.get_row(view, &file)?.is_none_or(|stored| stored.check_invariants().is_ok());
    if is_stored_record_valid && crate::get_cluster_version(view)? >= stripefs_layout::ClusterVersion(5) {
        let reason = format!("the command would violate an invariant of file {file}: {violation}");
        return Err(MetadataError::Unavailable(reason).into());
    }
    Ok(())
}

/// A file record that a command is changing. Dropping it discards the changes to the record and counters.
pub struct FileUpdate<'a> {
    pub transaction: &'a mut dyn Transaction,
    pub file: FileId,
    pub record: FileRecord,
    pub counters: Counters,
    previous: IndexEntries,
    previous_generation: Generation,
}

impl<'a> FileUpdate<'a> {
    pub fn load(transaction: &'a mut dyn Transaction, file: FileId) -> Result<Self, UpdateError> {
        let record = FILES.get_row(transaction, &file)?.ok_or(FileError::StaleHandle)?;
        let counters = Counters::load(transaction)?;
        Ok(Self {
            transaction,
            file,
            previous: IndexEntries::new(&record),
            previous_generation: record.generation,
            record,
            counters,
        })
    }

    /// Returns a generation that no client or object has seen. All changes of one command share it.
    pub fn raise_generation(&mut self) -> Generation {
        self.record.generation = self.record.generation.max(self.previous_generation.get_next());
        self.record.generation
    }

    pub fn store_record(mut self) -> Result<(), UpdateError> {
        update_groups(&mut self)?;
        let record = &mut self.record;
        if record.objects.is_empty() {
            record.confirm_generation(record.generation);
            if record.seal_state == SealState::Sealing {
                record.seal_state = SealState::Sealed;
            }
        }
        record.invalidate_copies();
        if let Err(violation) = record.check_invariants() {
            if cfg!(any(debug_assertions, feature = "fault-injection")) {
                panic!("file {} violates an invariant: {violation}: {record:?}", self.file);
            }
            refuse_violation(self.transaction, self.file, &violation)?;
        }
        // The objects' servers learn the last epoch with the generation, and so can refute a state without it.
        if record.generation != self.previous.generation
            && !record.objects.is_empty()
            && has_timeline(self.transaction)?
        {
            self.counters.allocate_epoch();
        }
        FILES.put_row(self.transaction, &self.file, record);
        let entries = IndexEntries::new(record);
        // Without the backing, a disk that has lost fills could not repeat them.
        let has_fill_ended = self.previous.has_fill && !entries.has_fill;
        if has_fill_ended || (entries.is_sealed && !self.previous.is_sealed) {
            self.delete_seal_end()?;
        } else if self.previous.is_sealed && !entries.is_sealed && self.previous.object_count > 0 {
            SEAL_ENDS.put_row(self.transaction, &self.file, &self.counters.last_epoch);
        }
        Ok(self.update_indexes(&entries, true)?)
    }

    fn delete_seal_end(&mut self) -> Result<(), StoreError> {
        if SEAL_ENDS.get_row(self.transaction, &self.file)?.is_some() {
            SEAL_ENDS.delete_row(self.transaction, &self.file);
        }
        Ok(())
    }

    /// Call it when the record's size ceases to be the estimate of a restore.
    pub fn delete_proven_size(&mut self) -> Result<(), StoreError> {
        if PROVEN_SIZES.get_row(self.transaction, &self.file)?.is_some() {
            PROVEN_SIZES.delete_row(self.transaction, &self.file);
        }
        Ok(())
    }

    pub fn delete_record(mut self) -> Result<(), StoreError> {
        self.delete_proven_size()?;
        self.delete_seal_end()?;
        FILES.delete_row(self.transaction, &self.file);
        remove_unreferenced_copies(self.transaction, self.file)?;
        super::freed::remove_absent_holders(self.transaction, self.file, |_| true)?;
        self.update_indexes(&IndexEntries::default(), false)
    }

    /// Queues each replica that the record no longer references for deletion.
    fn update_indexes(self, current: &IndexEntries, is_file_kept: bool) -> Result<(), StoreError> {
        let Self { transaction, file, record, mut counters, previous, .. } = self;
        current.archive.update_indexes(transaction, file, &previous.archive)?;
        current.import.update_index(transaction, file, previous.import)?;
        for &object in previous.unsettled_objects.difference(&current.unsettled_objects) {
            replace_history(transaction, object, None)?;
        }
        let mut deltas = BTreeMap::<TargetId, (i64, i64)>::new();
        for &(target, replica) in current.replicas.keys().filter(|key| !previous.replicas.contains_key(key)) {
            TARGET_REPLICAS.put_row(transaction, &(target, (file, replica)), &());
            deltas.entry(target).or_default().0 += 1;
        }
        let mut deletion_epoch = None;
        for (&(target, replica), &is_leaving) in &previous.replicas {
            if !current.replicas.contains_key(&(target, replica)) {
                TARGET_REPLICAS.delete_row(transaction, &(target, (file, replica)));
                deltas.entry(target).or_default().0 -= 1;
                if is_file_kept
                    && previous.shard_replicas.contains(&replica)
                    && is_shard_retained(transaction, record.generation, replica)?
                {
                    continue;
                }
                let epoch = *deletion_epoch.get_or_insert_with(|| counters.allocate_epoch());
                let swap = (is_leaving && is_file_kept).then_some((file, record.generation));
                RETIRED_REPLICAS.put_row(transaction, &(target, replica), &RetiredReplica { epoch, swap });
                counters.retired_replica_count += 1;
            }
        }
        for &(target, _) in current.healthy_members.difference(&previous.healthy_members) {
            deltas.entry(target).or_default().1 += 1;
        }
        for &(target, _) in previous.healthy_members.difference(&current.healthy_members) {
            deltas.entry(target).or_default().1 -= 1;
        }
        for (target, (referenced_delta, healthy_delta)) in deltas {
            let mut counts = TargetCounts::load(transaction, target)?;
            counts.referenced_replica_count =
                counts.referenced_replica_count.saturating_add_signed(referenced_delta);
            counts.healthy_member_count = counts.healthy_member_count.saturating_add_signed(healthy_delta);
            TARGET_COUNTS.put_row(transaction, &target, &counts);
        }

        let mut update_flag = |table: Table<FileId, ()>, was_set, is_set| match (was_set, is_set) {
            (false, true) => table.put_row(transaction, &file, &()),
            (true, false) => table.delete_row(transaction, &file),
            _ => {}
        };
        update_flag(PENDING_FILES, previous.is_pending, current.is_pending);
        update_flag(DAMAGED_FILES, previous.is_damaged, current.is_damaged);
        // An invalid stored record may differ from what was counted.
        counters.object_count =
            (counters.object_count + current.object_count).saturating_sub(previous.object_count);
        counters.degraded_object_count = (counters.degraded_object_count + current.degraded_object_count)
            .saturating_sub(previous.degraded_object_count);
        COUNTERS.put_row(transaction, &(), &counters);
        Ok(())
    }
}
