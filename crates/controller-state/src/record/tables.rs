//! The controller's tables, which use the tags from 128.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Table, View};
use stripefs_layout::{
    ArchiveCopyId, Epoch, FileId, Generation, MigrationId, ObjectId, ReplicaId, ServerId, SessionId, TargetId,
};
use stripefs_protocol::archive::ChunkRun;
use stripefs_protocol::import::ImportId;
use stripefs_protocol::metadata::RebalanceStatus;

use super::{FileRecord, MigrationRecord, ServerRecord, TargetRecord};
use crate::command::saved_history::HistoryId;
use crate::record::archive::{ArchiveCounters, TierRecord};
use crate::record::freed::FreedObject;
use crate::record::rebalance::Quotas;

pub const COUNTERS: Table<(), Counters> = Table::new(128);
pub const FILES: Table<FileId, FileRecord> = Table::new(129);
/// The files for which [`FileRecord::has_outstanding_work`] holds.
pub const PENDING_FILES: Table<FileId, ()> = Table::new(130);
pub const DAMAGED_FILES: Table<FileId, ()> = Table::new(131);
pub const SERVERS: Table<ServerId, ServerRecord> = Table::new(132);
pub const TARGETS: Table<TargetId, TargetRecord> = Table::new(133);
/// Every replica that a file record references.
pub const TARGET_REPLICAS: Table<(TargetId, (FileId, ReplicaId)), ()> = Table::new(134);
pub const TARGET_COUNTS: Table<TargetId, TargetCounts> = Table::new(135);
pub const RETIRED_REPLICAS: Table<(TargetId, ReplicaId), RetiredReplica> = Table::new(136);
pub const MIGRATIONS: Table<MigrationId, MigrationRecord> = Table::new(137);
/// Keyed by the priority first.
pub const QUEUED_MIGRATIONS: Table<(u8, MigrationId), FileId> = Table::new(138);
pub const RUNNING_MIGRATIONS: Table<MigrationId, FileId> = Table::new(139);
/// Keyed by the wall time of the end, in seconds.
pub const ENDED_MIGRATIONS: Table<(u64, MigrationId), ()> = Table::new(140);
/// The most bytes that each draining server has had left to move.
pub const DRAIN_SIZES: Table<ServerId, u64> = Table::new(147);
/// How long each unavailable target has been so, with its server's registration.
pub const TARGET_OUTAGES: Table<(), Vec<(TargetId, Epoch, std::time::Duration)>> = Table::new(148);
pub const REVOKED_NAMES: Table<(), std::collections::BTreeSet<String>> = Table::new(149);
pub const REBALANCE_STATUS: Table<(), RebalanceStatus> = Table::new(150);
/// With a revision that each change increases.
pub const REBALANCE_QUOTAS: Table<(), (u64, Quotas)> = Table::new(151);
pub const FREED_OBJECTS: Table<(FileId, ObjectId), FreedObject> = Table::new(158);
/// Keyed by the wall time at which the object was freed, in seconds.
pub const FREED_OBJECT_TIMES: Table<(u64, (FileId, ObjectId)), ()> = Table::new(159);
/// The sessions that have expired with the file open, and whose client has neither returned nor been evicted.
pub const ABSENT_HOLDERS: Table<FileId, BTreeSet<SessionId>> = Table::new(237);

pub const TIER: Table<(), TierRecord> = Table::new(160);
/// Every copy that a file record references.
pub const ARCHIVE_COPIES: Table<ArchiveCopyId, FileId> = Table::new(161);
pub const RETIRED_COPIES: Table<ArchiveCopyId, ()> = Table::new(162);
/// The file of each copy that is retired, or that a metadata restore has left in the tier. Empty before version 5.
pub const UNREFERENCED_COPIES: Table<ArchiveCopyId, FileId> = Table::new(241);
/// The inverse of `UNREFERENCED_COPIES`.
pub const FILE_UNREFERENCED_COPIES: Table<(FileId, ArchiveCopyId), ()> = Table::new(242);
pub const ARCHIVE_COUNTERS: Table<(), ArchiveCounters> = Table::new(163);
/// The verified chunks of each unfinished upload, in pages by their first index.
pub const UPLOADED_CHUNKS: Table<(ArchiveCopyId, u64), Vec<ChunkRun>> = Table::new(164);
pub const FAILED_RESTORES: Table<FileId, String> = Table::new(165);
/// Counts all changes of manifests. Until it exists, no change of a file adds to `PENDING_MANIFESTS`, as in the logs of earlier versions.
pub const MANIFEST_CHANGE_COUNT: Table<(), u64> = Table::new(166);
pub const PENDING_MANIFESTS: Table<FileId, crate::command::manifests::PendingManifest> = Table::new(167);
/// The files of the copies after this one have yet to be queued, because an earlier version may have changed them.
pub const MANIFEST_BACKFILL_CURSOR: Table<(), ArchiveCopyId> = Table::new(168);

pub const TARGET_LINEAGES: Table<TargetId, super::TargetLineage> = Table::new(170);
/// The last mark of each leader's timeline.
pub const TIMELINES: Table<u64, u64> = Table::new(171);
pub const LAST_MARK: Table<(), u64> = Table::new(172);
/// Exists once something has proved to be newer than this state. Nothing deletes it.
pub const ROLLBACK_REASON: Table<(), String> = Table::new(173);
/// The IDs that were skipped at the start of the most recent timelines.
pub const SKIPPED_IDS: Table<(), Vec<crate::command::timeline::SkippedIds>> = Table::new(174);

/// The complete history in `SAVED_HISTORY_PARTS`.
pub const SAVED_HISTORIES: Table<ObjectId, HistoryId> = Table::new(186);
pub const SAVED_HISTORY_PARTS: Table<(ObjectId, (HistoryId, u32)), Vec<u8>> = Table::new(187);
/// For a file that is not sealed, the cluster's last epoch when it ceased to be. No command's result depends on it, and a
/// missing row only makes a restarted disk wait for another copy.
pub const SEAL_ENDS: Table<FileId, Epoch> = Table::new(188);

/// A restore has found replicas up to this ID. Only an administrator deletes those that no record references.
pub const LAST_RETAINED_REPLICA: Table<(), ReplicaId> = Table::new(190);
/// The same for archive copies, including those that the restore has not seen.
pub const LAST_RETAINED_COPY: Table<(), ArchiveCopyId> = Table::new(195);
/// The backups from which this state was restored. A repeated restore needs them, so they are not pruned.
pub const RESTORED_BACKUPS: Table<(), Vec<stripefs_protocol::backup::BackupId>> = Table::new(196);
/// Each disk stores it, so that a restore recognizes the backup of a cluster that was abandoned.
pub const RESTORE_ANCESTRY: Table<(), stripefs_protocol::inventory::RestoreAncestry> = Table::new(197);
/// For a damaged file whose size a restore has raised to include a lost byte, the size before and after that.
pub const PROVEN_SIZES: Table<FileId, (u64, u64)> = Table::new(198);
/// Of the last restore: the highest epoch that it has seen, and the first target ID after those that reported to it.
pub const RESTORE_BOUNDS: Table<(), (Epoch, TargetId)> = Table::new(210);
/// Orders the backups, whatever the wall clock does.
pub const LAST_BACKUP: Table<(), stripefs_protocol::backup::BackupId> = Table::new(211);
/// The copies after the first ID, up to the second, were abandoned with their tier and may still be clean.
pub const ABANDONED_COPIES: Table<(), (ArchiveCopyId, ArchiveCopyId)> = Table::new(212);
/// Has its row once a location of the tier was abandoned, so that a later location may be that one.
pub const HAS_ABANDONED_TIER: Table<(), ()> = Table::new(221);

/// The files that are backed by the source of each import.
pub const IMPORTED_FILES: Table<(ImportId, FileId), ()> = Table::new(253);
pub const IMPORT_PROGRESS: Table<ImportId, super::import::ImportProgress> = Table::new(254);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Numbers configurations, registrations and deletions.
    pub last_epoch: Epoch,
    pub last_object: ObjectId,
    pub last_replica: ReplicaId,
    pub last_migration: MigrationId,
    /// Increases when a server or target record changes, other than by heartbeats.
    pub membership_revision: u64,
    pub object_count: u64,
    pub degraded_object_count: u64,
    pub retired_replica_count: u64,
    pub queued_migration_count: u64,
    pub running_migration_count: u64,
    pub are_migrations_paused: bool,
}

impl Counters {
    pub fn load(view: &dyn View) -> Result<Self, StoreError> {
        Ok(COUNTERS.get_row(view, &())?.unwrap_or_default())
    }

    pub fn allocate_epoch(&mut self) -> Epoch {
        self.last_epoch = self.last_epoch.get_next();
        self.last_epoch
    }

    pub fn allocate_object(&mut self) -> ObjectId {
        self.last_object = self.last_object.get_next();
        self.last_object
    }

    pub fn allocate_replica(&mut self) -> ReplicaId {
        self.last_replica = self.last_replica.get_next();
        self.last_replica
    }

    pub fn allocate_migration(&mut self) -> MigrationId {
        self.last_migration = self.last_migration.get_next();
        self.last_migration
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TargetCounts {
    pub referenced_replica_count: u64,
    /// Members of objects that are not degraded. Those objects are degraded while the target is offline.
    pub healthy_member_count: u64,
}

impl TargetCounts {
    pub fn load(view: &dyn View, target: TargetId) -> Result<Self, StoreError> {
        Ok(TARGET_COUNTS.get_row(view, &target)?.unwrap_or_default())
    }
}

/// A replica that awaits deletion. No record references it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetiredReplica {
    /// Above every epoch that permitted the replica's creation.
    pub epoch: Epoch,
    /// The deletion waits until no layout lock on this file is older than this generation.
    pub swap: Option<(FileId, Generation)>,
}
