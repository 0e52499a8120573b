//! The replicated state machine.

pub(crate) mod clock;
pub(crate) mod clock_steps;
pub(crate) mod file_locks;
pub(crate) mod job_limits;
pub(crate) mod lock_index;
pub(crate) mod open_files;
pub(crate) mod replies;
pub(crate) mod retentions;
pub(crate) mod service_clock;
pub(crate) mod sessions;
pub(crate) mod tables;

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;

pub(crate) use replies::Reply;
use replies::{RequestState, get_request_state, record_reply};
use serde::{Deserialize, Serialize};
pub(crate) use sessions::SessionRecord;
use stripefs_consensus::{StateMachine, StoreError, Transaction, View, decode_value, encode_value};
use stripefs_controller_state::FIRST_COMMAND_TAG;
use stripefs_controller_state::command::timeline::{MIN_SKIPPED_ID_COUNT, has_timeline};
use stripefs_controller_state::version::{
    CLUSTER_VERSION, ReleasedVariants, get_cluster_version, raise_cluster_version,
};
use stripefs_layout::{BootTime, ClientId, ClusterVersion, FileId, ServerId, SessionId, Timestamp};
use stripefs_protocol::CapabilityKey;
use stripefs_protocol::metadata::{
    AddPolicy, Create, DiscardTrash, FileError, Link, MetadataError, Name, OpenSession, PauseMigrations,
    PolicyRun, RemovalCause, RemovePolicy, Remover, Rename, RequestId, ResetTimes, RunPolicy, SetAttributes,
    SetCopyCount, SetExtendedAttribute, SetFileLock, SetJobLimits, SetQuota, SetStriping, StartArchiveAction,
    StartMigration, Undelete, Unlink,
};
use tables::{CAPABILITY_KEY, LEADER_TERM};

use crate::failure::{Failure, Result};
use crate::namespace::imports::{ImportChange, change_import};
use crate::namespace::{access_times, policy, trash};
use crate::{RootDirectory, namespace, quota};

/// Applies the commands of the metadata service and of the controller.
#[derive(Clone, Copy, Debug, Default)]
pub struct MetadataStateMachine;

#[derive(Serialize, Deserialize)]
pub(crate) struct Command {
    /// The term whose memory the proposer consulted. The command is refused once a later term has begun,
    /// even if the same replica leads again.
    pub term: u64,
    pub time: Timestamp,
    pub change: Change,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    /// Also initializes an empty store. Returns the cluster's capability key.
    BeginTerm {
        root: RootDirectory,
        new_key: CapabilityKey,
    },
    Create(Create),
    Link(Link),
    Unlink(Unlink),
    Rename(Rename),
    SetAttributes(SetAttributes),
    SetExtendedAttribute(SetExtendedAttribute),
    SetStriping(SetStriping),
    StartMigration(StartMigration),
    PauseMigrations(PauseMigrations),
    SetCopyCount(SetCopyCount),
    StartArchiveAction(StartArchiveAction),
    /// Returns a [`LockOutcome`]. A conflict becomes the request's result only if there is a `refusal`.
    SetFileLock {
        request: SetFileLock,
        refusal: Option<FileError>,
    },
    OpenSession {
        request: OpenSession,
        credential_name: String,
    },
    EndSession(SessionId),
    EvictSession(SessionId),
    RecordSilences(Vec<(SessionId, Duration)>),
    DeleteOrphans(Vec<FileId>),
    SweepClients {
        after: Option<ClientId>,
    },
    /// `SetExtendedAttribute` refuses an ACL, as it did in the logs of versions 1 and 2.
    SetAcl(SetExtendedAttribute),
    SetQuota(SetQuota),
    CountQuotaUsage {
        after: FileId,
    },
    RecordStoredBytes(Vec<(FileId, u64)>),
    RetainFiles(retentions::RetainFiles),
    ReleaseFiles(SessionId),
    SweepRetentions,
    /// Makes `WouldBlock` the [`LockOutcome`] of a request, even if its lock is free, because an earlier waiter may be
    /// about to take that.
    EndLockWait(RequestId),
    RecordServerCredential(ServerId, String),
    /// Like `Rename`. If that unlinks the file, which nobody has open, its bytes stop being charged at once.
    RenameOverClosedFile(Rename, FileId),
    /// Replaces `CountQuotaUsage`, which omits a file whose first link is outside all trees.
    CountLinkedFiles {
        after: FileId,
    },
    CountOrphans {
        after: FileId,
    },
    UpdateOpenFiles(Vec<open_files::OpenFileUpdate>),
    /// Adds to the time since the last sweep, and returns whether the next one is due.
    AdvanceSweepTimer(Duration),
    FenceWriters(FileId),
    /// Like `Unlink`, but fails with `StaleHandle` if the directory would still exist afterwards.
    RemoveDirectory(Unlink, FileId),
    /// Like `Rename`, with the condition of `RemoveDirectory`.
    ReplaceDirectory(Rename, FileId),
    ResetTimes(ResetTimes),
    /// Raises the cluster version to the one in the command's first byte.
    FinalizeUpgrade,
    RecordClock(clock::ClockRecord),
    Import(ImportChange),
    SetJobLimits(SetJobLimits),
    /// Returns the files that stay orphans.
    TrashOrphans(Vec<trash::TrashedOrphan>),
    /// Has each file's removal time. Returns the new orphans, as `DiscardTrash` does.
    EvictTrash(Vec<(FileId, Timestamp)>),
    DiscardTrash(DiscardTrash),
    Undelete(Undelete),
    /// Has the access time that each file's new one replaces.
    RecordAccessTimes(Vec<(FileId, Timestamp)>),
    AddPolicy(Box<AddPolicy>),
    RemovePolicy(RemovePolicy),
    RunPolicy(RunPolicy),
    PurgeFiles(policy::RunIdentity, policy::PolicyBatch),
    /// Like `PurgeFiles` for the other actions, which recall no leases.
    QueuePolicyActions(policy::RunIdentity, policy::PolicyBatch),
    FinishPolicyRun(policy::RunIdentity, PolicyRun),
    /// Like `Unlink`, or with a directory like `RemoveDirectory`. The trash records the remover.
    RemoveEntry(Unlink, Option<FileId>, Remover),
    /// Replaces `EvictTrash`, and rechecks the reason.
    EvictFiles(trash::EvictionReason, Vec<(FileId, Timestamp)>),
    /// Like `DiscardTrash`, but skips the files that were removed after this service time.
    DiscardListedTrash(DiscardTrash, Duration),
    /// The first half of `DeleteOrphans`, which leaves only the data.
    DeleteOrphanInodes(Vec<FileId>),
    SetTrashRetention(Duration),
    /// One step before the `EndSession` of a session with many locks. Returns the unlocked files.
    ReleaseSessionLocks(SessionId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LockOutcome {
    Granted,
    /// Unlike an error, this keeps the command's changes: a refused `flock` conversion releases the lock.
    Refused(FileError),
    Waiting,
}

impl Command {
    /// The first byte is the cluster version, as the proposer knows it. From version 5 on, the proposer's `boot_time`
    /// follows the command.
    pub fn encode_command(
        &self,
        version: ClusterVersion,
        boot_time: BootTime,
    ) -> Result<Vec<u8>, MetadataError> {
        static RELEASED_VARIANTS: LazyLock<ReleasedVariants> =
            LazyLock::new(|| ReleasedVariants::parse_schema(include_str!("../../state.v5.schema")));
        RELEASED_VARIANTS.check_command(self, version)?;
        Ok(if version >= ClusterVersion(5) {
            encode_value(&(version, self, boot_time))
        } else {
            encode_value(&(version, self))
        })
    }
}

impl Change {
    /// Other changes only record data that is already stored, so a quota does not refuse them.
    fn is_limited_by_quotas(&self) -> bool {
        match self {
            Self::Create(_) | Self::Undelete(_) => true,
            Self::Rename(request)
            | Self::RenameOverClosedFile(request, _)
            | Self::ReplaceDirectory(request, _) => request.old_parent != request.new_parent,
            Self::SetAttributes(request) => request.changes.uid.is_some() || request.changes.gid.is_some(),
            _ => false,
        }
    }

    fn list_removed_names(&self) -> Vec<(FileId, Name)> {
        match self {
            Self::Unlink(request) | Self::RemoveDirectory(request, _) | Self::RemoveEntry(request, ..) => {
                vec![(request.parent, request.name.clone())]
            }
            Self::Rename(request)
            | Self::RenameOverClosedFile(request, _)
            | Self::ReplaceDirectory(request, _) => {
                vec![
                    (request.old_parent, request.old_name.clone()),
                    (request.new_parent, request.new_name.clone()),
                ]
            }
            Self::PurgeFiles(_, batch) => {
                batch.iter().map(|(parent, name, _)| (*parent, name.clone())).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Returns the file whose change time is set, besides those of the removed names.
    fn get_changed_file(&self) -> Option<FileId> {
        match self {
            Self::Link(Link { file, .. })
            | Self::SetAttributes(SetAttributes { file, .. })
            | Self::SetExtendedAttribute(SetExtendedAttribute { file, .. })
            | Self::SetAcl(SetExtendedAttribute { file, .. })
            | Self::SetStriping(SetStriping { file, .. }) => Some(*file),
            _ => None,
        }
    }

    pub fn get_request_id(&self) -> Option<RequestId> {
        match self {
            Self::Create(Create { id, .. })
            | Self::Link(Link { id, .. })
            | Self::Unlink(Unlink { id, .. })
            | Self::Rename(Rename { id, .. })
            | Self::RemoveDirectory(Unlink { id, .. }, _)
            | Self::ReplaceDirectory(Rename { id, .. }, _)
            | Self::RenameOverClosedFile(Rename { id, .. }, _)
            | Self::SetAttributes(SetAttributes { id, .. })
            | Self::SetExtendedAttribute(SetExtendedAttribute { id, .. })
            | Self::SetAcl(SetExtendedAttribute { id, .. })
            | Self::SetQuota(SetQuota { id, .. })
            | Self::SetJobLimits(SetJobLimits { id, .. })
            | Self::SetStriping(SetStriping { id, .. })
            | Self::StartMigration(StartMigration { id, .. })
            | Self::PauseMigrations(PauseMigrations { id, .. })
            | Self::SetCopyCount(SetCopyCount { id, .. })
            | Self::StartArchiveAction(StartArchiveAction { id, .. })
            | Self::Import(ImportChange::Begin(stripefs_protocol::import::BeginImport { id, .. }))
            | Self::EndLockWait(id)
            | Self::RemovePolicy(RemovePolicy { id, .. })
            | Self::RunPolicy(RunPolicy { id, .. })
            | Self::DiscardTrash(DiscardTrash { id, .. })
            | Self::DiscardListedTrash(DiscardTrash { id, .. }, _)
            | Self::RemoveEntry(Unlink { id, .. }, ..)
            | Self::Undelete(Undelete { id, .. })
            | Self::SetFileLock { request: SetFileLock { id, .. }, .. } => Some(*id),
            Self::AddPolicy(request) => Some(request.id),
            Self::BeginTerm { .. }
            | Self::OpenSession { .. }
            | Self::EndSession(_)
            | Self::ReleaseSessionLocks(_)
            | Self::EvictSession(_)
            | Self::RecordSilences(_)
            | Self::DeleteOrphans(_)
            | Self::TrashOrphans(_)
            | Self::EvictTrash(_)
            | Self::EvictFiles(..)
            | Self::DeleteOrphanInodes(_)
            | Self::SetTrashRetention(_)
            | Self::RecordAccessTimes(_)
            | Self::PurgeFiles(..)
            | Self::QueuePolicyActions(..)
            | Self::FinishPolicyRun(..)
            | Self::CountQuotaUsage { .. }
            | Self::CountLinkedFiles { .. }
            | Self::CountOrphans { .. }
            | Self::RecordStoredBytes(_)
            | Self::RetainFiles(_)
            | Self::ReleaseFiles(_)
            | Self::SweepRetentions
            | Self::FenceWriters(_)
            | Self::ResetTimes(_)
            | Self::RecordClock(_)
            | Self::FinalizeUpgrade
            | Self::Import(_)
            | Self::UpdateOpenFiles(_)
            | Self::AdvanceSweepTimer(_)
            | Self::RecordServerCredential(..)
            | Self::SweepClients { .. } => None,
        }
    }
}

/// Later versions only add commands, tables and variants, so earlier commands and rows decode unchanged.
fn check_schema_version(version: u8) -> Result<(), StoreError> {
    if !(1..=ClusterVersion::CURRENT.0).contains(&version) {
        return Err(StoreError(format!(
            "schema version {version} is not supported; this build supports versions 1 to {}; install the release that the other servers run",
            ClusterVersion::CURRENT
        )));
    }
    Ok(())
}

/// Returns the cluster version, unless the state is empty. Fails if it is later than this build's.
pub(crate) fn check_schema(view: &dyn View) -> Result<Option<ClusterVersion>, StoreError> {
    let version = CLUSTER_VERSION.get_row(view, &())?;
    version.map(|version| check_schema_version(version).map(|()| ClusterVersion(version))).transpose()
}

/// Skips the file and session IDs that clients may hold from changes that an unnoticed rollback has lost. The
/// count depends on `random_key`, so that it differs between two terms that begin from the same state.
fn skip_ids(transaction: &mut dyn Transaction, random_key: &CapabilityKey) -> Result<()> {
    if has_timeline(transaction)? {
        let count = MIN_SKIPPED_ID_COUNT + u64::from(random_key.0[0]) * (MIN_SKIPPED_ID_COUNT / 256);
        tables::update_counters(transaction, |counters| {
            counters.last_file.0 += count;
            counters.last_session.0 += count;
        })?;
    }
    Ok(())
}

pub(crate) fn begin_term(
    transaction: &mut dyn Transaction,
    version: ClusterVersion,
    root: RootDirectory,
    new_key: CapabilityKey,
    now: Timestamp,
) -> Result<CapabilityKey> {
    check_schema(transaction)?;
    raise_cluster_version(transaction, version)?;
    lock_index::migrate_all_locks(transaction)?;
    if let Some(key) = CAPABILITY_KEY.get_row(transaction, &())? {
        skip_ids(transaction, &new_key)?;
        return Ok(key);
    }
    CAPABILITY_KEY.put_row(transaction, &(), &new_key);
    namespace::create_root(transaction, root, now)?;
    Ok(new_key)
}

/// Raises the version of an existing cluster, whose reads have set no access time before version 5.
pub(crate) fn finalize_upgrade(
    transaction: &mut dyn Transaction,
    version: ClusterVersion,
    now: Timestamp,
) -> Result<()> {
    if version >= ClusterVersion(5) && get_cluster_version(transaction)? < ClusterVersion(5) {
        tables::ACCESS_TRACKING_START.put_row(transaction, &(), &now);
    }
    if version.is_current() && !get_cluster_version(transaction)?.is_current() {
        tables::MOVE_TRACKING_START.put_row(transaction, &(), &now);
    }
    Ok(raise_cluster_version(transaction, version)?)
}

fn encode_response<T: Serialize>(result: Result<T, impl Into<Failure>>) -> Result<Bytes> {
    result.map(|response| encode_value(&response).into()).map_err(Into::into)
}

fn check_deleted(view: &dyn View, directory: FileId) -> Result<()> {
    match tables::INODES.get_row(view, &directory)? {
        Some(_) => Err(FileError::StaleHandle.into()),
        None => Ok(()),
    }
}

fn remove_entry(
    transaction: &mut dyn Transaction,
    request: &Unlink,
    expected_directory: Option<FileId>,
    cause: RemovalCause,
    now: Timestamp,
) -> Result<Bytes> {
    let orphan = namespace::unlink_file(transaction, request, cause, now)?;
    expected_directory.map(|directory| check_deleted(transaction, directory)).transpose()?;
    Ok(encode_value(&orphan).into())
}

/// Returns the encoded response, and clears `is_final` if the request is to be tried again.
fn apply_change(
    transaction: &mut dyn Transaction,
    command_version: ClusterVersion,
    change: Change,
    now: Timestamp,
    is_final: &mut bool,
) -> Result<Bytes> {
    match change {
        Change::BeginTerm { root, new_key } => {
            encode_response(begin_term(transaction, command_version, root, new_key, now))
        }
        Change::Create(request) => {
            let attributes = namespace::create_file(transaction, &request, now)?;
            if let Some((session, _)) = request.open
                && get_cluster_version(transaction)? >= ClusterVersion(4)
            {
                let update = open_files::OpenFileUpdate { session, file: attributes.file, is_open: true };
                open_files::update_open_files(transaction, &[update])?;
            }
            Ok(encode_value(&attributes).into())
        }
        Change::Link(request) => encode_response(namespace::link_file(transaction, &request, now)),
        Change::Unlink(request) => remove_entry(transaction, &request, None, RemovalCause::Unknown, now),
        Change::Rename(request) | Change::RenameOverClosedFile(request, _) => {
            encode_response(namespace::rename_file(transaction, &request, now))
        }
        Change::RemoveDirectory(request, directory) => {
            remove_entry(transaction, &request, Some(directory), RemovalCause::Unknown, now)
        }
        Change::RemoveEntry(request, directory, remover) => {
            remove_entry(transaction, &request, directory, RemovalCause::Process(remover), now)
        }
        Change::ReplaceDirectory(request, directory) => {
            let orphan = namespace::rename_file(transaction, &request, now)?;
            encode_response(check_deleted(transaction, directory).map(|()| orphan))
        }
        Change::SetAttributes(request) => {
            if let Some(session) = request.lock_session {
                sessions::get_session(transaction, session)?;
            }
            encode_response(namespace::set_attributes(transaction, &request, now))
        }
        Change::SetExtendedAttribute(request) => {
            encode_response(namespace::set_extended_attribute(transaction, &request, now))
        }
        Change::SetAcl(request) => encode_response(namespace::set_acl(transaction, &request, now)),
        Change::SetJobLimits(request) => encode_response(job_limits::set_limits(transaction, &request)),
        Change::SetQuota(request) => encode_response(quota::set_quota(transaction, &request)),
        Change::CountQuotaUsage { after } => encode_response(quota::count_entries(transaction, after, false)),
        Change::CountLinkedFiles { after } => encode_response(quota::count_entries(transaction, after, true)),
        Change::CountOrphans { after } => encode_response(quota::count_orphans(transaction, after)),
        Change::RecordStoredBytes(measurements) => {
            encode_response(quota::record_measurements(transaction, measurements))
        }
        Change::SetStriping(request) => encode_response(namespace::set_striping(transaction, &request, now)),
        Change::StartMigration(request) => {
            namespace::get_regular_file(transaction, request.file)?;
            if request.placement.pool.is_some() {
                policy::record_move(transaction, request.file, now)?;
            }
            encode_response(stripefs_controller_state::start_migration(transaction, &request))
        }
        Change::PauseMigrations(request) => {
            encode_response(stripefs_controller_state::pause_migrations(transaction, request))
        }
        Change::SetCopyCount(request) => {
            namespace::get_regular_file(transaction, request.file)?;
            encode_response(stripefs_controller_state::set_copy_count(transaction, &request))
        }
        Change::StartArchiveAction(request) => {
            let description = namespace::describe_file(transaction, request.file, now)?;
            encode_response(stripefs_controller_state::start_archive_action(
                transaction,
                &request,
                description,
            ))
        }
        Change::SetFileLock { request, refusal } => {
            let is_granted = file_locks::set_file_lock(transaction, request.file, request.lock)?;
            let conflict = refusal.map_or(LockOutcome::Waiting, LockOutcome::Refused);
            let outcome = if is_granted { LockOutcome::Granted } else { conflict };
            *is_final = outcome != LockOutcome::Waiting;
            Ok(encode_value(&outcome).into())
        }
        Change::OpenSession { request, credential_name } => {
            encode_response(sessions::open_session(transaction, request, credential_name))
        }
        Change::EndSession(session) => encode_response(sessions::end_session(transaction, session)),
        Change::ReleaseSessionLocks(session) => {
            encode_response(sessions::release_locks(transaction, session))
        }
        Change::EvictSession(session) => encode_response(sessions::evict_session(transaction, session)),
        Change::RecordSilences(silences) => encode_response(sessions::record_silences(transaction, silences)),
        Change::DeleteOrphans(files) => encode_response(
            files.into_iter().try_for_each(|file| namespace::delete_orphan(transaction, file, now)),
        ),
        Change::TrashOrphans(orphans) => encode_response(trash::trash_orphans(transaction, orphans, now)),
        Change::EvictTrash(files) => encode_response(trash::evict_without_reason(transaction, &files)),
        Change::EvictFiles(reason, files) => {
            encode_response(trash::evict_files(transaction, &reason, &files))
        }
        Change::DiscardTrash(request) => {
            encode_response(trash::discard_files(transaction, &request, Duration::MAX))
        }
        Change::DiscardListedTrash(request, listing_time) => {
            encode_response(trash::discard_files(transaction, &request, listing_time))
        }
        Change::DeleteOrphanInodes(files) => encode_response(
            files
                .into_iter()
                .try_for_each(|file| namespace::delete_orphan_inode(transaction, file).map(drop)),
        ),
        Change::SetTrashRetention(retention) => {
            tables::TRASH_RETENTION.put_row(transaction, &(), &retention);
            Ok(Bytes::new())
        }
        Change::Undelete(request) => encode_response(trash::undelete_files(transaction, &request, now)),
        Change::RecordAccessTimes(files) => {
            encode_response(access_times::record_access_times(transaction, &files, now))
        }
        Change::AddPolicy(request) => encode_response(policy::add_policy(transaction, *request, now)),
        Change::RemovePolicy(request) => encode_response(policy::remove_policy(transaction, &request.name)),
        Change::RunPolicy(request) => encode_response(policy::request_run(transaction, &request.name)),
        Change::PurgeFiles(identity, batch) | Change::QueuePolicyActions(identity, batch) => {
            encode_response(policy::apply_policy(transaction, &identity, &batch, now))
        }
        Change::FinishPolicyRun(identity, run) => {
            encode_response(policy::finish_run(transaction, &identity, run))
        }
        Change::RetainFiles(request) => encode_response(retentions::retain_files(transaction, request)),
        Change::ReleaseFiles(session) => encode_response(retentions::release_files(transaction, session)),
        Change::UpdateOpenFiles(updates) => {
            encode_response(open_files::update_open_files(transaction, &updates))
        }
        Change::AdvanceSweepTimer(step) => {
            encode_response(retentions::advance_sweep_timer(transaction, step))
        }
        Change::FenceWriters(file) => {
            encode_response(stripefs_controller_state::fence_writers(transaction, file))
        }
        Change::ResetTimes(request) => encode_response(clock::reset_times(transaction, request, now)),
        Change::RecordClock(record) => {
            tables::CLOCK.put_row(transaction, &(), &record);
            Ok(Bytes::new())
        }
        Change::EndLockWait(_) => Ok(encode_value(&LockOutcome::Refused(FileError::WouldBlock)).into()),
        Change::RecordServerCredential(server, name) => {
            tables::SERVER_CREDENTIALS.put_row(transaction, &server, &name);
            Ok(Bytes::new())
        }
        Change::Import(change) => change_import(transaction, change, now),
        Change::FinalizeUpgrade => encode_response(finalize_upgrade(transaction, command_version, now)),
        Change::SweepRetentions => encode_response(retentions::sweep_retentions(transaction)),
        Change::SweepClients { after } => encode_response(replies::sweep_clients(transaction, after)),
    }
}

fn apply_once(
    transaction: &mut dyn Transaction,
    command_version: ClusterVersion,
    Command { term, time, change }: Command,
    boot_time: Option<BootTime>,
) -> Result<Reply> {
    let current_term = LEADER_TERM.get_row(transaction, &())?;
    if matches!(change, Change::BeginTerm { .. }) && current_term <= Some(term) {
        LEADER_TERM.put_row(transaction, &(), &term);
    } else if current_term != Some(term) {
        return Ok(Err(MetadataError::NotLeader { leader: None }));
    }
    let mut new_request = None;
    if let Some(id) = change.get_request_id() {
        match get_request_state(transaction, id)? {
            RequestState::New(record) => new_request = Some((record, id)),
            RequestState::Answered(reply) => return Ok(reply),
        }
    }
    let mut is_final = true;
    if let Some(boot_time) = boot_time {
        service_clock::advance_clock(
            transaction,
            time,
            boot_time,
            matches!(change, Change::BeginTerm { .. }),
        )?;
    }
    if new_request.is_some() || matches!(change, Change::EndSession(_) | Change::ReleaseSessionLocks(_)) {
        clock::advance_record(transaction, time)?;
    }
    let is_limited = change.is_limited_by_quotas();
    let closed_file = if let Change::RenameOverClosedFile(_, file) = change { Some(file) } else { None };
    // The commands of earlier versions must keep their effect.
    let is_version_4 = get_cluster_version(transaction)? >= ClusterVersion(4);
    let names = if is_version_4 { change.list_removed_names() } else { Vec::new() };
    let changed_file = change.get_changed_file().filter(|_| is_version_4);
    let apply = |transaction: &mut dyn Transaction| {
        changed_file.map_or(Ok(()), |file| policy::check_not_purged(transaction, file))?;
        for file in
            namespace::directory::find_named_files(transaction, &names)?.into_iter().chain(changed_file)
        {
            stripefs_controller_state::reset_change_time(transaction, file, time)?;
        }
        quota::keep_charged_links(transaction, &names, |transaction| {
            apply_change(transaction, command_version, change, time, &mut is_final)
        })
    };
    let reply = convert_to_reply(match quota::charge_changed_files(transaction, closed_file, apply) {
        Ok((_, true)) if is_limited => Err(FileError::QuotaExceeded.into()),
        result => result.map(|(response, _)| response),
    })?;
    if reply.is_err() {
        transaction.roll_back_command();
    }
    if let Some((record, id)) = new_request.filter(|_| is_final) {
        record_reply(transaction, record, id, &reply);
    }
    Ok(reply)
}

fn convert_to_reply(result: Result<Bytes>) -> Result<Reply, StoreError> {
    match result {
        Ok(response) => Ok(Ok(response)),
        Err(Failure::Refused(error)) => Ok(Err(error)),
        Err(Failure::Store(error)) => Err(error),
    }
}

impl StateMachine for MetadataStateMachine {
    fn apply_command(
        &self,
        transaction: &mut dyn Transaction,
        command: &[u8],
    ) -> Result<Vec<u8>, StoreError> {
        let (&tag, body) = command.split_first().ok_or_else(|| StoreError("the command is empty".into()))?;
        if tag >= FIRST_COMMAND_TAG {
            let apply = |transaction: &mut dyn Transaction| {
                stripefs_controller_state::apply_command(transaction, command)
            };
            return Ok(quota::charge_changed_files(transaction, None, apply)?.0);
        }
        check_schema_version(tag)?;
        let version = ClusterVersion(tag);
        let (command, boot_time) = if version >= ClusterVersion(5) {
            decode_value(body).map(|(command, boot_time)| (command, Some(boot_time)))?
        } else {
            (decode_value(body)?, None)
        };
        let result = apply_once(transaction, version, command, boot_time).and_then(|reply| Ok(reply?));
        Ok(encode_value(&convert_to_reply(result)?))
    }
}

#[cfg(test)]
mod tests;
