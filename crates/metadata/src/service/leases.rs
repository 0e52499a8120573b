//! Grants read leases, and makes conflicting changes wait for them.

use std::hash::BuildHasher;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use serde::de::DeserializeOwned;
use stripefs_layout::{BootTime, FileId, SessionId};
use stripefs_protocol::metadata::*;
use stripefs_protocol::timing::{LEASE_DURATION, LEASE_POLL_INTERVAL};
use tokio::sync::RwLock;

use super::Leader;
use crate::failure::{Failure, Result};
use crate::namespace::imports::ImportChange;
use crate::namespace::{self, LeaseCandidate};
use crate::session::{Exemption, LeaseTable};
use crate::state::Change;
use crate::{LeaseDefect, MetadataOptions};

const NAME_LOCK_COUNT: usize = 8192;
const GRACE_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct Leases {
    pub table: Mutex<LeaseTable>,
    /// The leases of earlier leaders have expired by then.
    pub grace_end: BootTime,
    /// Selected by a name's hash. A removal excludes other changes of the name, so that it removes the file
    /// whose leases it has recalled.
    name_locks: Vec<RwLock<()>>,
    pub defect: Option<LeaseDefect>,
}

impl Leases {
    pub fn new(term: u64, options: &MetadataOptions, now: BootTime) -> Self {
        Self {
            table: Mutex::new(LeaseTable::new(term)),
            grace_end: now + LEASE_DURATION,
            name_locks: (0..NAME_LOCK_COUNT).map(|_| RwLock::default()).collect(),
            defect: options.lease_defect.filter(|_| cfg!(feature = "fault-injection")),
        }
    }
}

/// What a command changes of the things that clients cache.
#[derive(Default)]
pub(super) struct Conflicts {
    files: Vec<FileId>,
    names: Vec<(FileId, Name)>,
    removes_names: bool,
    /// Identifies a change for which a client may have suspended its leases.
    request: Option<RequestId>,
}

impl Conflicts {
    /// Has no wildcard arm, so that a new command cannot bypass the leases.
    pub fn from_change(change: &Change) -> Option<Self> {
        let (file, names) = match change {
            Change::Create(Create { parent, name, .. }) | Change::Unlink(Unlink { parent, name, .. })
            | Change::RemoveEntry(Unlink { parent, name, .. }, ..)
            | Change::RemoveDirectory(Unlink { parent, name, .. }, _) => {
                (None, vec![(*parent, name.clone())])
            }
            Change::Link(Link { file, parent, name, .. }) => (Some(*file), vec![(*parent, name.clone())]),
            Change::Rename(request) | Change::RenameOverClosedFile(request, _)
            | Change::ReplaceDirectory(request, _) => {
                let Rename { old_parent, old_name, new_parent, new_name, .. } = request;
                (None, vec![(*old_parent, old_name.clone()), (*new_parent, new_name.clone())])
            }
            Change::SetAttributes(SetAttributes { file, .. })
            | Change::SetExtendedAttribute(SetExtendedAttribute { file, .. })
            | Change::SetAcl(SetExtendedAttribute { file, .. })
            | Change::SetStriping(SetStriping { file, .. })
            // Its swap can complete an append, and waits for no client.
            | Change::StartMigration(StartMigration { file, restriping: Some(_), .. }) => (Some(*file), Vec::new()),
            Change::Import(ImportChange::Publish(_, parent, name)) => (None, vec![(*parent, name.clone())]),
            // No path leads to an unpublished tree.
            Change::Import(_) => return None,
            Change::ResetTimes(request) => (Some(request.file), Vec::new()),
            Change::PurgeFiles(_, batch) => (None, batch.iter().map(|(parent, name, _)| (*parent, name.clone())).collect()),
            // Its files have no leases, as they have no names.
            Change::Undelete(Undelete { directory, entries, .. }) => {
                (None, entries.iter().map(|(_, name)| (*directory, name.clone())).collect())
            }
            Change::BeginTerm { .. }
            | Change::FinalizeUpgrade
            | Change::StartMigration(_)
            | Change::PauseMigrations(_)
            | Change::SetJobLimits(_)
            | Change::SetCopyCount(_)
            | Change::StartArchiveAction(_)
            | Change::SetFileLock { .. }
            | Change::OpenSession { .. }
            | Change::EndSession(_)
            | Change::ReleaseSessionLocks(_)
            | Change::EvictSession(_)
            | Change::RecordSilences(_)
            | Change::SetQuota(_)
            | Change::CountQuotaUsage { .. }
            | Change::CountLinkedFiles { .. }
            | Change::CountOrphans { .. }
            | Change::RecordStoredBytes(_)
            // An orphan gets no lease.
            | Change::DeleteOrphans(_)
            | Change::TrashOrphans(_)
            | Change::EvictTrash(_)
            | Change::EvictFiles(..)
            | Change::DeleteOrphanInodes(_)
            | Change::DiscardListedTrash(..)
            | Change::SetTrashRetention(_)
            // A recall would discard the caches of a job that has just begun to read.
            | Change::RecordAccessTimes(_)
            | Change::AddPolicy(_)
            | Change::RemovePolicy(_)
            | Change::RunPolicy(_)
            | Change::QueuePolicyActions(..)
            | Change::FinishPolicyRun(..)
            | Change::DiscardTrash(_)
            | Change::RetainFiles(_)
            | Change::ReleaseFiles(_)
            | Change::SweepRetentions | Change::UpdateOpenFiles(_) | Change::AdvanceSweepTimer(_) | Change::FenceWriters(_)
            | Change::EndLockWait(_)
            | Change::RecordClock(_)
            | Change::RecordServerCredential(..)
            | Change::SweepClients { .. } => return None,
        };
        let mut files = Vec::from_iter(file.into_iter().chain(names.iter().map(|(parent, _)| *parent)));
        if matches!(change, Change::Undelete(_) | Change::PurgeFiles(..)) {
            files.dedup();
        }
        Some(Self {
            files,
            names,
            removes_names: matches!(
                change,
                Change::Unlink(_)
                    | Change::Rename(_)
                    | Change::PurgeFiles(..)
                    | Change::RenameOverClosedFile(..)
                    | Change::RemoveDirectory(..)
                    | Change::RemoveEntry(..)
                    | Change::ReplaceDirectory(..)
            ),
            request: change.get_request_id(),
        })
    }
}

/// Request tasks are never cancelled, so a change that begins here also ends.
impl Leader {
    pub async fn renew_leases(&self, request: RenewLeases) -> Result<LeaseRenewal> {
        let table = &self.leases.table;
        // A holder with recalls is likely to get more, for which a change then waits.
        let has_recalls = table.lock().acknowledge_recalls(&request);
        // A client without a usable cache gets its answer at once.
        let is_held = request
            .holder
            .is_some_and(|holder| table.lock().is_unexpired(holder, self.runtime.get_boot_time()));
        // The client times its leases from the send, so any later leader starts its wait after that.
        match (request.is_idle, is_held && !has_recalls) {
            (true, _) => {}
            (false, true) => self.confirm_term_lazily().await?,
            (false, false) => self.confirm_term().await?,
        }
        self.check_session(request.session).await?;
        if !request.is_idle {
            self.end_silence(request.session).await?;
        }
        let holder = table.lock().extend_leases(&request, self.runtime.get_boot_time());
        let recall =
            table.lock().wait_for_recall(holder).filter(|_| is_held && request.holder == Some(holder));
        if let Some(recall) = recall {
            self.runtime.run_with_timeout(LEASE_POLL_INTERVAL, recall).await.unwrap_or_default();
        }
        let renewal = table.lock().answer_renewal(holder);
        Ok(renewal.ok_or_else(|| MetadataError::Unavailable("the lease holder was removed".into()))?)
    }

    pub async fn lease_files(&self, LeaseFiles { holder, query }: LeaseFiles) -> Result<LeasedFiles> {
        if holder.leader_term != self.term {
            self.confirm_term().await?;
        }
        let start_time = self.runtime.get_boot_time();
        let directory = query.get_directory();
        let (queried_file, ignores_cooldown) = match query {
            LeaseQuery::Attributes(GetAttributes { file }) => (Some(file), false),
            LeaseQuery::Data(file) => (Some(file), true),
            _ => (directory, false),
        };
        let result = if matches!(query, LeaseQuery::Directory(_) | LeaseQuery::Listing(_)) {
            self.read_applied_state(move |view| namespace::list_lease_candidates(view, &query)).await
        } else {
            self.read_applied_rows(move |view| namespace::list_lease_candidates(view, &query)).await
        };
        let (is_current, result) = {
            let (mut table, now) = (self.leases.table.lock(), self.runtime.get_boot_time());
            let candidates = result.as_ref().map_or(&[][..], |(candidates, _)| candidates);
            let mut files =
                candidates.iter().map(|candidate| candidate.file.attributes.file).chain(queried_file);
            let is_current = files.all(|file| table.is_unchanged(file, start_time, now))
                && candidates.iter().all(|candidate| !candidate.may_be_restriped);
            let mut grant_lease = |file| {
                (ignores_cooldown || !table.is_in_cooldown(file, now))
                    && table.grant_lease(holder, file, start_time, now)
            };
            let result = result.map(|(candidates, page)| LeasedFiles {
                page,
                is_directory_leased: directory.is_some_and(&mut grant_lease),
                files: candidates
                    .into_iter()
                    .map(|candidate| grant_candidate(candidate, &mut grant_lease))
                    .collect(),
            });
            (is_current, result)
        };
        // A later leader may have committed a change that this one has proposed, or a restripe's swap.
        if !is_current {
            self.confirm_term().await?;
        }
        match queried_file.filter(|_| directory.is_none()) {
            Some(file) => self.fall_back_to_replaced_file(file, result, |file| Some(file.into_reply())),
            None => result,
        }
    }

    /// Waits until no lease of an earlier leader can be used.
    async fn wait_for_grace_period(&self) {
        while self.runtime.get_boot_time() < self.leases.grace_end
            && self.with_sessions(|table| table.has_session_of_earlier_term())
            && self.leases.defect != Some(LeaseDefect::SkipGracePeriod)
        {
            self.runtime.sleep(GRACE_POLL_INTERVAL).await;
        }
    }

    pub async fn wait_for_recalls(&self, files: &[FileId], exemption: Option<Exemption>) {
        loop {
            let recall = self.leases.table.lock().recall_and_watch_leases(files, exemption);
            let Some((deadline, release)) = recall else { return };
            let timeout = deadline - self.runtime.get_boot_time();
            if timeout.is_zero() || self.leases.defect == Some(LeaseDefect::SkipRecallWait) {
                return;
            }
            self.runtime.run_with_timeout(timeout, release).await.unwrap_or_default();
        }
    }

    /// Precedes the reply with `grant`. Nobody writes without a capability for an unsealed generation, so the
    /// unseal itself need not wait for a client.
    pub async fn prepare_writer(&self, session: SessionId, grant: &LayoutGrant) {
        let files = [grant.capability.file];
        self.leases.table.lock().begin_change(&files);
        // The writer's first write would recall a new lease.
        self.leases.table.lock().require_cooldown(grant.capability.file);
        if !grant.is_sealed {
            self.wait_for_grace_period().await;
            self.wait_for_recalls(&files, Some(Exemption::Writer(session))).await;
        }
        self.leases.table.lock().end_change(&files, self.runtime.get_boot_time());
    }

    /// Commits `change` once no client can use a lease that conflicts with it.
    pub async fn commit_after_recalls<T: DeserializeOwned>(
        &self,
        change: Change,
        conflicts: Conflicts,
    ) -> Result<T> {
        let Conflicts { mut files, names, removes_names, request } = conflicts;
        self.wait_for_grace_period().await;
        let mut lock_indexes: Vec<_> =
            names.iter().map(|name| FxBuildHasher.hash_one(name) as usize % NAME_LOCK_COUNT).collect();
        lock_indexes.sort_unstable();
        lock_indexes.dedup();
        let (mut shared_guards, mut exclusive_guards) = (Vec::new(), Vec::new());
        for index in lock_indexes {
            if removes_names {
                exclusive_guards.push(self.leases.name_locks[index].write().await);
            } else {
                shared_guards.push(self.leases.name_locks[index].read().await);
            }
        }
        if removes_names {
            files.extend(namespace::directory::find_named_files(&*self.store.get_view(), &names)?);
        }
        self.leases.table.lock().begin_change(&files);
        self.wait_for_recalls(&files, request.map(Exemption::Request)).await;
        let remembered_file = match &change {
            Change::Rename(request)
            | Change::RenameOverClosedFile(request, _)
            | Change::ReplaceDirectory(request, _) => {
                self.remember_replaced_file(request.new_parent, &request.new_name)
            }
            _ => None,
        };
        let changed_file =
            if let Change::SetAttributes(request) = &change { Some(request.file) } else { None };
        let result = match change {
            Change::PurgeFiles(identity, batch) => Box::pin(self.propose_purge(identity, batch)).await,
            change => self.propose_change(change).await,
        };
        // The rename may have failed or left the file another name, and a change may have overtaken it.
        let is_linked = |file: &FileId| namespace::get_inode(&*self.store.get_view(), *file).is_ok();
        if let Some(file) = remembered_file.filter(is_linked).or(changed_file.filter(|_| result.is_ok())) {
            self.forget_replaced_file(file);
        }
        // A command without a result may still commit, so its files get no more leases in this term.
        if !matches!(result, Err(Failure::Store(_) | Failure::Refused(MetadataError::NotLeader { .. }))) {
            self.leases.table.lock().end_change(&files, self.runtime.get_boot_time());
        }
        result
    }
}

fn grant_candidate(candidate: LeaseCandidate, grant_lease: impl FnOnce(FileId) -> bool) -> LeasedFile {
    let is_leased = candidate.can_be_leased() && grant_lease(candidate.file.attributes.file);
    LeasedFile { is_leased, ..candidate.file }
}
