//! Deterministic changes of the replicated state.

pub mod archive;
mod budget;
pub mod copies;
pub mod file;
pub mod lineage;
pub mod manifests;
pub mod membership;
pub mod namespace;
pub mod object;
pub mod pause;
pub mod rebalance;
pub(crate) mod retirement;
pub mod revocation;
pub mod saved_history;
pub mod shard;
pub mod tier;
pub mod timeline;

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction, decode_value, encode_value};
use stripefs_layout::{
    ArchiveCopyId, ClusterVersion, Epoch, FileId, MigrationId, ReplicaId, ServerId, TargetId, Timestamp,
};
use stripefs_protocol::metadata::{MetadataError, SetRevocation, SetServerState, SetSlowdownBudget};

use crate::record::TargetCheck;
use crate::version::ReleasedVariants;
use crate::{UpdateError, migration};

/// Commands whose first byte is at least this belong to [`apply_command`]. The byte is the format version.
pub const FIRST_COMMAND_TAG: u8 = 128;
/// Of cluster version 5. Versions 3 and 4 share the tag below it.
const PREVIOUS_COMMAND_TAG: u8 = FIRST_COMMAND_TAG + 3;
/// A replica of the previous release stops at this tag, instead of applying the command by its own rules.
const COMMAND_TAG: u8 = PREVIOUS_COMMAND_TAG + 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    UpdateFile(file::UpdateFile),
    /// Only the log of format version 1 has it.
    RegisterServer(membership::Register),
    SetServerState(SetServerState),
    RecordHeartbeats(Vec<membership::HeartbeatSample>),
    FinishRollbackCheck {
        target: TargetId,
        rollback_epoch: Epoch,
    },
    RetireOrphans {
        target: TargetId,
        replicas: Vec<(FileId, ReplicaId)>,
    },
    ForgetRetiredReplicas {
        target: TargetId,
        replicas: Vec<ReplicaId>,
    },
    ChangeRebalance(rebalance::RebalanceChange),
    SetSlowdownBudget(SetSlowdownBudget),
    CancelMigration {
        id: MigrationId,
        now: Timestamp,
    },
    ForgetMigrations(Vec<(u64, MigrationId)>),
    SetTier(Box<tier::SetTier>),
    AdvanceJob(archive::AdvanceJob),
    ResumeRestore {
        file: FileId,
        migration: MigrationId,
        limit: Option<u64>,
    },
    RetireCopies(Vec<ArchiveCopyId>),
    ForgetCopies(Vec<ArchiveCopyId>),
    SetRevocation(SetRevocation),
    AdmitServer(lineage::AdmitServer),
    FinishTargetCheck {
        target: TargetId,
        registration: Epoch,
        check: TargetCheck,
    },
    AdvanceTimeline(u64),
    RecordRollback(timeline::Witness),
    BeginTimeline(u64),
    RecordDrainSize {
        server: ServerId,
        total_bytes: u64,
    },
    SaveHistory(saved_history::HistoryPart),
    RecordOutages(Vec<(TargetId, Epoch, std::time::Duration)>),
    /// The server is still opening some targets, so those that it omits count as down instead of lost.
    AdmitPartialServer(lineage::AdmitServer),
    ChangeManifestQueue(manifests::ManifestQueueChange),
    RecordBackup(stripefs_protocol::backup::BackupId),
    /// Like `SetTier`, for a location that lacks the existing copies.
    AbandonCopies(Box<tier::SetTier>),
    InvalidateAbandonedCopies,
    /// The process with this registration does not serve the target.
    DeclareTargetLost {
        target: TargetId,
        registration: Epoch,
    },
    /// No repetition of the last metadata restore will follow.
    EndRestoreRetention,
}

impl Command {
    /// Encodes the command for a finalized cluster.
    pub fn encode_command(&self) -> Vec<u8> {
        encode_value(&(COMMAND_TAG, self))
    }

    /// Fails if the nodes of a cluster with `version` could not decode the command.
    pub fn encode_for_version(&self, version: ClusterVersion) -> Result<Vec<u8>, MetadataError> {
        static RELEASED_VARIANTS: LazyLock<ReleasedVariants> =
            LazyLock::new(|| ReleasedVariants::parse_schema(include_str!("../../state.v5.schema")));
        RELEASED_VARIANTS.check_command(self, version)?;
        Ok(if version.is_current() {
            self.encode_command()
        } else {
            encode_value(&(PREVIOUS_COMMAND_TAG, self))
        })
    }
}

/// Applies one of the controller's commands, and returns an encoded `Result<(), MetadataError>`.
pub fn apply_command(transaction: &mut dyn Transaction, command: &[u8]) -> Result<Vec<u8>, StoreError> {
    let Some((FIRST_COMMAND_TAG..=COMMAND_TAG, body)) = command.split_first() else {
        let version = command.first();
        return Err(StoreError(format!(
            "controller command format {version:?} is not in {FIRST_COMMAND_TAG}..={COMMAND_TAG}"
        )));
    };
    let result = match decode_value(body)? {
        Command::UpdateFile(update) => file::update_file(transaction, update),
        Command::RegisterServer(register) => membership::register_server(transaction, register),
        Command::AdmitServer(command) => lineage::admit_server(transaction, command),
        Command::AdmitPartialServer(command) => lineage::admit_partial_server(transaction, command),
        Command::FinishTargetCheck { target, registration, check } => {
            lineage::finish_target_check(transaction, target, registration, check)
        }
        Command::DeclareTargetLost { target, registration } => {
            membership::declare_target_lost(transaction, target, registration)
        }
        Command::SaveHistory(part) => saved_history::save_part(transaction, part),
        Command::BeginTimeline(id) => timeline::begin_timeline(transaction, id),
        Command::AdvanceTimeline(id) => timeline::advance_timeline(transaction, id),
        Command::RecordRollback(witness) => timeline::record_rollback(transaction, &witness),
        Command::SetServerState(request) => membership::set_server_state(transaction, &request),
        Command::RecordDrainSize { server, total_bytes } => {
            membership::record_drain_size(transaction, server, total_bytes)
        }
        Command::RecordOutages(outages) => {
            crate::record::tables::TARGET_OUTAGES.put_row(transaction, &(), &outages);
            Ok(())
        }
        Command::EndRestoreRetention => {
            crate::record::tables::LAST_RETAINED_REPLICA.delete_row(transaction, &());
            Ok(())
        }
        Command::RecordHeartbeats(samples) => membership::record_heartbeats(transaction, &samples),
        Command::FinishRollbackCheck { target, rollback_epoch } => {
            membership::finish_rollback_check(transaction, target, rollback_epoch)
        }
        Command::RetireOrphans { target, replicas } => {
            retirement::retire_orphans(transaction, target, &replicas)
        }
        Command::ForgetRetiredReplicas { target, replicas } => {
            retirement::forget_replicas(transaction, target, &replicas)
        }
        Command::ChangeRebalance(change) => rebalance::apply_change(transaction, change),
        Command::SetSlowdownBudget(request) => budget::set_slowdown_budget(transaction, &request),
        Command::CancelMigration { id, now } => migration::abort::cancel_migration(transaction, id, now),
        Command::AdvanceJob(command) => archive::advance_job(transaction, command),
        Command::ResumeRestore { file, migration, limit } => {
            archive::resume_restore(transaction, file, migration, limit)
        }
        Command::RetireCopies(copies) => tier::retire_copies(transaction, &copies),
        Command::ForgetCopies(copies) => tier::forget_copies(transaction, &copies),
        Command::SetRevocation(request) => revocation::set_revocation(transaction, request),
        Command::ChangeManifestQueue(change) => manifests::apply_change(transaction, change),
        Command::SetTier(command) => tier::set_tier(transaction, *command),
        Command::RecordBackup(backup) => tier::record_backup(transaction, backup),
        Command::AbandonCopies(command) => tier::abandon_copies(transaction, *command),
        Command::InvalidateAbandonedCopies => tier::invalidate_abandoned_copies(transaction),
        Command::ForgetMigrations(keys) => migration::queue::forget_migrations(transaction, &keys),
    };
    let reply = match result {
        Ok(()) => Ok(()),
        Err(UpdateError::Store(error)) => return Err(error),
        Err(UpdateError::Refused(error)) => {
            transaction.roll_back_command();
            Err(error)
        }
    };
    Ok(encode_value(&reply))
}
