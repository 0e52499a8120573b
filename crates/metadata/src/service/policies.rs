//! Runs the policies, and answers the requests about them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc;
use futures::future::{BoxFuture, join};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use stripefs_consensus::View;
use stripefs_controller_state::record::tables::Counters;
use stripefs_layout::{FileId, KIB, Timestamp};
use stripefs_protocol::metadata::*;

use super::Leader;
use super::access_times::load_resolution;
use super::trash::is_orphan;
use crate::failure::{Failure, Result};
use crate::namespace::depth::{MAX_WALK_DEPTH, is_too_deep};
use crate::namespace::policy::{Policy, PolicyBatch, RunIdentity, Selector, get_policy, list_policies};
use crate::namespace::{PathCache, get_path};
use crate::state::Change;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Limits all scans together to a fifth of one core.
const PAUSE_FACTOR: u32 = 4;
const BATCH_SIZE: usize = 256;
/// A run waits while the cluster has more, so that an administrator's migration is not queued behind a whole tree.
const MAX_QUEUED_MIGRATION_COUNT: u64 = 4096;

/// The leader checks this outside apply, because earlier releases have stored such rules.
fn check_conditions(rule: &PolicyRule) -> Result<()> {
    // 0.5.0 has stored a size without a sign as `find` reads it: `2G` as the second GiB, and `0.5G` as 0 to 512 MiB. Only
    // its alignment tells the latter from a size with a minus sign.
    let has_sign = |size: &RangeInclusive<u64>| {
        *size.end() == u64::MAX || (*size.start() == 0 && (size.end() + 1).is_multiple_of(KIB))
    };
    if let Some(size) = rule.size.as_ref().filter(|size| size.start() != size.end() && !has_sign(size))
        && rule.action == PolicyAction::Purge
    {
        let reason = format!(
            "its size selects every file of {} to {} bytes, as one without a sign did in 0.5.0; add it with + before \
             the size, or with - before a multiple of 1K",
            size.start(),
            size.end()
        );
        return Err(MetadataError::InvalidRequest(reason).into());
    }
    let result = rule.name_pattern.as_ref().map_or(Ok(()), |pattern| check_pattern(&pattern.0));
    Ok(result.map_err(|error| MetadataError::InvalidRequest(format!("invalid name pattern: {error}")))?)
}

impl Leader {
    /// Commits `change`, which adds or removes a policy.
    pub async fn change_policies(&self, change: Change) -> Result<()> {
        if let Change::AddPolicy(request) = &change {
            check_conditions(&request.rule)?;
        }
        let _guard = self.access_times.resolution_lock.lock().await;
        // A new rule relies on every open from its commit on.
        self.access_times.set_resolution(1);
        let result = self.commit_change(change).await;
        self.access_times.set_resolution(self.read_applied_state(load_resolution).await?);
        result
    }

    pub async fn list_policies(&self) -> Result<Vec<PolicyStatus>> {
        self.read_applied_state(move |view| {
            let describe_policy = |policy: Policy| {
                let path = get_path(view, policy.rule.directory)?;
                Ok(PolicyStatus { name: policy.name, rule: policy.rule, path, last_run: policy.last_run })
            };
            list_policies(view)?.into_iter().map(describe_policy).collect()
        })
        .await
    }

    /// Returns what a release must free, or `None` for another action.
    fn compute_required_bytes(&self, rule: &PolicyRule) -> Option<u64> {
        let PolicyAction::Release { high_percent, low_percent } = rule.action else { return None };
        let (used_bytes, total_bytes) =
            self.controller.get_pool_usage(rule.pool.as_ref()).unwrap_or_default();
        let get_watermark = |percent| total_bytes / 100 * u64::from(percent);
        let is_high = used_bytes >= get_watermark(high_percent);
        Some(if is_high { used_bytes.saturating_sub(get_watermark(low_percent)) } else { 0 })
    }

    /// Omits the files that are in use. Returns `None` for a cursor beyond the depth limit, since each page reads all ancestors.
    async fn scan_page(
        &self,
        policy: &Policy,
        now: Timestamp,
        cursor: Option<SearchCursor>,
    ) -> Result<Option<PolicyPage>> {
        check_conditions(&policy.rule)?;
        let (policy, controller) = (policy.clone(), self.controller.clone());
        let scan = move |view: &dyn View| {
            if cursor
                .map_or(Ok(false), |cursor| is_too_deep(view, cursor.directory, policy.rule.directory))?
            {
                return Ok(None);
            }
            let count_bytes = |record: &_| controller.count_pool_bytes(record, policy.rule.pool.as_ref());
            Selector::new(view, &policy, now)?.scan_page(view, cursor, count_bytes).map(Some)
        };
        let Some(mut page) = self.read_applied_state(scan).await? else { return Ok(None) };
        self.with_sessions(|table| {
            page.candidates.retain(|candidate| !table.locks.is_locked(candidate.file))
        });
        Ok(Some(page))
    }

    pub async fn preview_policy(
        &self,
        PreviewPolicy { name, cursor }: PreviewPolicy,
    ) -> Result<PolicyPreview> {
        let policy = self.read_applied_rows(move |view| get_policy(view, &name)).await?;
        let page = self.scan_page(&policy, self.clock.get_time(), cursor).await?.unwrap_or_default();
        let required_bytes = self.compute_required_bytes(&policy.rule);
        self.read_applied_state(move |view| {
            let (mut cache, mut paths) = (PathCache::default(), Vec::new());
            for PolicyCandidate { parent, name, .. } in &page.candidates {
                let length_limit = GetPaths::LENGTH_LIMIT.saturating_sub(name.0.len());
                let directory = cache.get_path_suffix(view, *parent, length_limit)?.unwrap_or_default();
                paths.push(
                    [directory.strip_suffix(b"/").unwrap_or(&directory), b"/", &name.0].concat().into(),
                );
            }
            Ok(PolicyPreview { page, paths, required_bytes })
        })
        .await
    }

    /// Proposes the purge of those files of `batch` that nobody uses, and holds back their opens until it is applied.
    /// The caller has recalled the leases, so that an open during that wait keeps its file.
    pub async fn propose_purge<T: DeserializeOwned>(
        &self,
        identity: RunIdentity,
        mut batch: PolicyBatch,
    ) -> Result<T> {
        let mut files = BTreeSet::from_iter(batch.iter().map(|&(.., file)| file));
        self.with_sessions(|table| {
            files.retain(|&file| table.is_recovered() && table.locks.begin_purge(file))
        });
        // An open that has ended before the fence is either pending here, or in the file's access time.
        batch.retain(|(.., file)| files.contains(file) && !self.access_times.is_pending(*file));
        let result = self.propose_change(Change::PurgeFiles(identity, batch)).await;
        self.with_sessions(|table| table.locks.end_purge(&files));
        result
    }

    /// Returns the file of each name that was removed, with the bytes of those that have no name left.
    async fn purge_files(&self, identity: &RunIdentity, batch: PolicyBatch) -> Result<Vec<(FileId, u64)>> {
        while !self.with_sessions(|table| table.is_recovered()) {
            self.runtime.sleep(POLL_INTERVAL).await;
        }
        let purged_files: Vec<(FileId, u64)> =
            self.commit_change(Change::PurgeFiles(identity.clone(), batch)).await?;
        let (files, view) =
            (BTreeSet::from_iter(purged_files.iter().map(|&(file, _)| file)), self.store.get_view());
        files.into_iter().filter(|&file| is_orphan(&*view, file)).for_each(|file| self.release_orphan(file));
        Ok(purged_files)
    }

    /// Returns the files that got a migration, with their bytes.
    async fn queue_actions(&self, identity: &RunIdentity, batch: PolicyBatch) -> Result<Vec<(FileId, u64)>> {
        let count_migrations = || {
            let identity = identity.clone();
            self.read_applied_rows(move |view| {
                identity.get_policy(view)?;
                Ok(Counters::load(view)?.queued_migration_count)
            })
        };
        while count_migrations().await? >= MAX_QUEUED_MIGRATION_COUNT {
            self.runtime.sleep(POLL_INTERVAL).await;
        }
        for _ in &batch {
            self.controller.wait_for_queueing().await;
        }
        let files: Vec<(FileId, u64)> =
            self.commit_change(Change::QueuePolicyActions(identity.clone(), batch)).await?;
        files.iter().for_each(|&(file, _)| self.controller.notify_file_changed(file));
        Ok(files)
    }

    async fn apply_action(
        &self,
        policy: &Policy,
        identity: &RunIdentity,
        candidates: &[PolicyCandidate],
        run: &mut PolicyRun,
    ) -> Result<()> {
        for batch in candidates.chunks(BATCH_SIZE) {
            let batch = batch
                .iter()
                .map(|candidate| (candidate.parent, candidate.name.clone(), candidate.file))
                .collect();
            let files = match policy.rule.action {
                PolicyAction::Purge => self.purge_files(identity, batch).await?,
                _ => self.queue_actions(identity, batch).await?,
            };
            run.file_count += files.len() as u64;
            run.bytes = files.iter().map(|&(_, bytes)| bytes).fold(run.bytes, u64::saturating_add);
        }
        Ok(())
    }

    async fn scan_tree(
        &self,
        policy: &Policy,
        identity: &RunIdentity,
        scan_lock: &tokio::sync::Mutex<()>,
        run: &mut PolicyRun,
    ) -> Result<()> {
        // Version 5 records neither the rename of a directory nor which files a purge has removed.
        if policy.rule.action == PolicyAction::Purge && !self.controller.get_cluster_version().is_current() {
            return Err(MetadataError::from_pending_finalization("a purge").into());
        }
        let required_bytes = self.compute_required_bytes(&policy.rule);
        let mut selection = required_bytes.map(ReleaseSelection::new);
        let mut cursors = Vec::from_iter((required_bytes != Some(0)).then_some(None));
        while let Some(cursor) = cursors.pop() {
            let guard = scan_lock.lock().await;
            let (start_time, current_identity) = (self.runtime.get_boot_time(), identity.clone());
            self.read_applied_rows(move |view| current_identity.get_policy(view)).await?;
            let page = self.scan_page(policy, identity.start_time, cursor).await?;
            self.runtime.sleep(PAUSE_FACTOR * (self.runtime.get_boot_time() - start_time)).await;
            drop(guard);
            let Some(page) = page else {
                let directory = cursor.map_or(policy.rule.directory, |cursor| cursor.directory);
                run.error = Some(format!(
                    "it has skipped the directory with ID {directory}, which is more than {MAX_WALK_DEPTH} levels deep"
                ));
                continue;
            };
            cursors.extend(page.cursors.iter().copied().map(Some));
            match &mut selection {
                Some(selection) => selection.add_page(page),
                None => self.apply_action(policy, identity, &page.candidates, run).await?,
            }
        }
        let candidates = selection.map(ReleaseSelection::into_candidates).unwrap_or_default();
        self.apply_action(policy, identity, &candidates, run).await
    }

    /// A new leader starts an unfinished run again, which selects only the files that still need the action.
    async fn run_policy(&self, policy: &Policy, scan_lock: &tokio::sync::Mutex<()>) -> Result<()> {
        let Policy { name, creation_time, request_number, .. } = policy.clone();
        let identity = RunIdentity { name, creation_time, start_time: self.clock.get_time() };
        let mut run = PolicyRun { request_number, ..PolicyRun::default() };
        match self.scan_tree(policy, &identity, scan_lock, &mut run).await {
            Err(Failure::Refused(error)) if !matches!(error, MetadataError::NotLeader { .. }) => {
                run.error = Some(error.to_string());
            }
            result => result?,
        }
        run.end_time = self.clock.get_time();
        tracing::info!(policy = policy.name, run.file_count, run.bytes, run.error, "a policy has run");
        self.commit_change(Change::FinishPolicyRun(identity, run)).await
    }

    async fn list_due_policies(&self) -> Vec<Policy> {
        let read_policies = || self.read_applied_state(list_policies);
        let mut policies = self.retry_until_success("policy list", read_policies).await;
        policies.retain(|policy| {
            let is_scheduled = policy.is_scheduled(self.clock.get_time());
            policy.is_requested() || (is_scheduled && self.compute_required_bytes(&policy.rule) != Some(0))
        });
        if policies.is_empty() || self.controller.check_verification().await.is_ok() {
            policies
        } else {
            Vec::new()
        }
    }

    async fn schedule_policies(&self) {
        let (running_names, scan_lock) = (Mutex::new(BTreeSet::new()), tokio::sync::Mutex::new(()));
        let (running_names, scan_lock) = (&running_names, &scan_lock);
        let (sender, runs) = mpsc::unbounded::<BoxFuture<'_, ()>>();
        let start_runs = async move {
            loop {
                self.runtime.sleep(POLL_INTERVAL).await;
                // A run that ends during the read must not seem due.
                let skipped_names: BTreeSet<String> = running_names.lock().clone();
                for policy in self.list_due_policies().await {
                    if !skipped_names.contains(&policy.name)
                        && running_names.lock().insert(policy.name.clone())
                    {
                        _ = sender.unbounded_send(Box::pin(async move {
                            if let Err(error) =
                                self.run_policy(&policy, scan_lock).await.map_err(MetadataError::from)
                            {
                                tracing::info!(policy = policy.name, %error, "a run of a policy has stopped");
                            }
                            running_names.lock().remove(&policy.name);
                        }));
                    }
                }
            }
        };
        join(start_runs, drive_runs(runs)).await;
    }

    /// Runs until it is dropped.
    pub fn run_policies(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.schedule_policies())
    }
}

fn drive_runs<'a>(runs: mpsc::UnboundedReceiver<BoxFuture<'a, ()>>) -> BoxFuture<'a, ()> {
    Box::pin(runs.for_each_concurrent(None, |run| run))
}
