//! The stored policies, and the commands that change and apply them.

mod last_use;
mod selection;
#[cfg(test)]
mod tests;

use bytes::Bytes;
pub(crate) use last_use::record_move;
pub(crate) use selection::Selector;
use serde::{Deserialize, Serialize};
use stripefs_consensus::{Transaction, View};
use stripefs_controller_state::{
    check_placement, get_cluster_version, start_archive_action, start_migration,
};
use stripefs_layout::{ClientId, FileId, Placement, Timestamp};
use stripefs_protocol::metadata::*;

use super::access_times::compute_resolution;
use super::inode::EntryPosition;
use super::unlink::unlink_entry;
use super::{Inode, PathCache, find_entry, get_inode};
use crate::failure::{Result, require_condition};
use crate::state::tables::{INODES, MOVE_TIMES, POLICIES, PURGED_FILES};

const MAX_POLICY_COUNT: usize = 1024;
/// Bounds the error in the order of a release that has no age.
const RELEASE_RESOLUTION_SECONDS: u32 = 3600;
pub(super) const ROOT_USER: &User = &User { uid: 0, gid: 0, supplementary_groups: Vec::new() };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Policy {
    pub name: String,
    pub rule: PolicyRule,
    /// Also tells it from an earlier policy of the same name.
    pub creation_time: Timestamp,
    pub request_number: u64,
    pub last_run: Option<PolicyRun>,
}

/// Identifies a policy in the commands of one run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RunIdentity {
    pub name: String,
    pub creation_time: Timestamp,
    /// Ages count up to this time, so that a step of the clock during the run selects no further file.
    pub start_time: Timestamp,
}

/// The directory, name and ID of each file.
pub(crate) type PolicyBatch = Vec<(FileId, Name, FileId)>;

impl Policy {
    fn get_idle_seconds(&self, now: Timestamp) -> u64 {
        now.seconds.abs_diff(self.last_run.as_ref().map_or(self.creation_time, |run| run.end_time).seconds)
    }

    pub fn is_requested(&self) -> bool {
        self.request_number > self.last_run.as_ref().map_or(0, |run| run.request_number)
    }

    /// The first run waits too, which leaves the time for a dry run.
    pub fn is_scheduled(&self, now: Timestamp) -> bool {
        self.get_idle_seconds(now) >= self.rule.interval_seconds.into()
            && !self.last_run.as_ref().is_some_and(PolicyRun::is_suspension)
    }

    /// Returns how far an access time may lag for this rule.
    pub fn get_resolution_seconds(&self) -> u32 {
        match (&self.rule.action, self.rule.age_seconds) {
            (PolicyAction::Release { .. }, 0) => RELEASE_RESOLUTION_SECONDS,
            (PolicyAction::Archive, _) | (_, 0) => compute_resolution(None),
            (_, age_seconds) => compute_resolution(Some(age_seconds)),
        }
    }

    fn save_policy(&self, transaction: &mut dyn Transaction) {
        POLICIES.put_row(transaction, &build_key(&self.name), self);
    }
}

fn build_key(name: &str) -> Bytes {
    Bytes::copy_from_slice(name.as_bytes())
}

fn refuse_request<T>(reason: String) -> Result<T> {
    Err(MetadataError::InvalidRequest(reason).into())
}

pub(crate) fn list_policies(view: &dyn View) -> Result<Vec<Policy>> {
    Ok(POLICIES.scan_rows(view, &(), None, usize::MAX)?.into_iter().map(|(_, policy)| policy).collect())
}

pub(crate) fn get_policy(view: &dyn View, name: &str) -> Result<Policy> {
    POLICIES
        .get_row(view, &build_key(name))?
        .map_or_else(|| refuse_request(format!("no policy is named {name:?}")), Ok)
}

impl RunIdentity {
    pub fn get_policy(&self, view: &dyn View) -> Result<Policy> {
        let policy = get_policy(view, &self.name)?;
        if policy.creation_time != self.creation_time {
            return refuse_request(format!("the policy {:?} was replaced", self.name));
        }
        Ok(policy)
    }
}

fn build_placement(pool: &str) -> Placement {
    Placement { pool: Some(pool.into()), ..Placement::default() }
}

pub(crate) fn add_policy(
    transaction: &mut dyn Transaction,
    request: AddPolicy,
    now: Timestamp,
) -> Result<()> {
    let AddPolicy { name, rule, .. } = request;
    require_condition(get_inode(transaction, rule.directory)?.is_directory(), FileError::NotDirectory)?;
    let policies = list_policies(transaction)?;
    match &rule.action {
        _ if policies.iter().any(|policy| policy.name == name) => {
            return refuse_request(format!("a policy named {name:?} exists"));
        }
        _ if policies.len() >= MAX_POLICY_COUNT => {
            return refuse_request(format!("the cluster has {MAX_POLICY_COUNT} policies already"));
        }
        _ if name.is_empty() || rule.interval_seconds == 0 => {
            return refuse_request("a policy needs a name, and an interval above 0".into());
        }
        PolicyAction::Purge if rule.age_seconds == 0 => {
            return refuse_request("a purge needs an age above 0".into());
        }
        PolicyAction::Release { high_percent, low_percent }
            if low_percent > high_percent || *high_percent > 100 =>
        {
            return refuse_request(format!("expected low {low_percent} <= high {high_percent} <= 100"));
        }
        PolicyAction::Migrate { destination_pool } => {
            check_placement(transaction, &build_placement(destination_pool))?
        }
        _ => {}
    }
    if let Some(pool) = &rule.pool {
        check_placement(transaction, &build_placement(pool))?;
    }
    Policy { name, rule, creation_time: now, request_number: 0, last_run: None }.save_policy(transaction);
    Ok(())
}

pub(crate) fn remove_policy(transaction: &mut dyn Transaction, name: &str) -> Result<()> {
    get_policy(transaction, name)?;
    POLICIES.delete_row(transaction, &build_key(name));
    Ok(())
}

pub(crate) fn request_run(transaction: &mut dyn Transaction, name: &str) -> Result<u64> {
    let mut policy = get_policy(transaction, name)?;
    policy.request_number += 1;
    policy.save_policy(transaction);
    Ok(policy.request_number)
}

pub(crate) fn finish_run(
    transaction: &mut dyn Transaction,
    identity: &RunIdentity,
    run: PolicyRun,
) -> Result<()> {
    Policy { last_run: Some(run), ..identity.get_policy(transaction)? }.save_policy(transaction);
    Ok(())
}

/// Keeps each rule from running until it is requested, and returns their names. The backup that has them may precede
/// their removal.
pub(crate) fn suspend_policies(transaction: &mut dyn Transaction, now: Timestamp) -> Result<Vec<String>> {
    let policies = list_policies(transaction)?;
    for policy in &policies {
        let (request_number, error) = (policy.request_number, Some(PolicyRun::SUSPENSION_ERROR.into()));
        let run = PolicyRun { request_number, end_time: now, error, ..PolicyRun::default() };
        Policy { last_run: Some(run), ..policy.clone() }.save_policy(transaction);
    }
    Ok(policies.into_iter().map(|policy| policy.name).collect())
}

/// Fails with `StaleHandle` if a purge has removed the last name of `file`. Nobody had it open then, so the request
/// follows an earlier lookup, which its caller repeats after that error.
pub(crate) fn check_not_purged(view: &dyn View, file: FileId) -> Result<()> {
    let is_purged = PURGED_FILES.get_row(view, &file)?.is_some()
        && INODES.get_row(view, &file)?.is_none_or(|inode| inode.first_link.is_none());
    require_condition(!is_purged, FileError::StaleHandle)
}

/// Deletes the policies' rows about `file`, which has no name.
pub(super) fn forget_file(transaction: &mut dyn Transaction, file: FileId) -> Result<()> {
    // Few files have a row, and the deletion of an absent one would still be written.
    if MOVE_TIMES.get_row(transaction, &file)?.is_some() {
        MOVE_TIMES.delete_row(transaction, &file);
    }
    if PURGED_FILES.get_row(transaction, &file)?.is_some() {
        PURGED_FILES.delete_row(transaction, &file);
    }
    Ok(())
}

/// Removes one name of `file`, and returns whether the run's report counts its bytes.
fn purge_name(
    transaction: &mut dyn Transaction,
    (position, name): (EntryPosition, &Name),
    file: FileId,
    now: Timestamp,
) -> Result<bool> {
    let inode = get_inode(transaction, file)?;
    let (change_time, owner_uid) = (inode.change_time, inode.uid);
    last_use::preserve_move_bound(transaction, position.0)?;
    let is_orphan = unlink_entry(transaction, position, inode, Some((ROOT_USER, name)), now)?.is_some();
    if !get_cluster_version(transaction)?.is_current() {
        return Ok(true);
    } else if is_orphan {
        PURGED_FILES.put_row(transaction, &file, &());
    } else {
        // A new change time would count as a use of the file's other names.
        Inode { change_time, ..get_inode(transaction, file)? }.save_inode(transaction);
        super::trash::record_lost_link(
            transaction,
            (position.0, name),
            ROOT_USER,
            Default::default(),
            owner_uid,
        )?;
    }
    Ok(is_orphan)
}

/// Applies the policy to those files of `batch` that it still selects, and returns them with their bytes. That check
/// is what protects a file that was written, replaced or moved since the scan.
pub(crate) fn apply_policy(
    transaction: &mut dyn Transaction,
    identity: &RunIdentity,
    batch: &PolicyBatch,
    now: Timestamp,
) -> Result<Vec<(FileId, u64)>> {
    let policy = identity.get_policy(transaction)?;
    // After a step back of the clock, `start_time` is in the future, and a file that was just changed would seem old.
    let mut selector = Selector::for_command(transaction, &policy, identity.start_time.min(now))?;
    get_inode(transaction, policy.rule.directory)?;
    let (mut files, mut paths) = (Vec::new(), PathCache::default());
    // The callee needs none, since this command runs once.
    let id = RequestId { client: ClientId(0), number: 0, watermark: 0 };
    for (parent, name, file) in batch {
        let Some(entry) = find_entry(transaction, *parent, name)?.filter(|entry| entry.file == *file) else {
            continue;
        };
        let Some(mut candidate) = selector.select_file(transaction, *parent, name, *file)? else {
            continue;
        };
        let (file, bandwidth_limit) = (*file, None);
        let result = match &policy.rule.action {
            PolicyAction::Purge => {
                if !purge_name(transaction, ((*parent, entry.cookie), name), file, now)? {
                    candidate.bytes = 0;
                }
                Ok(())
            }
            PolicyAction::Migrate { destination_pool } => {
                let placement = build_placement(destination_pool);
                let request = StartMigration { id, file, placement, restriping: None, bandwidth_limit };
                start_migration(transaction, &request).map(drop)
            }
            action => {
                let is_archive = *action == PolicyAction::Archive;
                let action = if is_archive { ArchiveAction::Archive } else { ArchiveAction::Release };
                let description = paths.describe_file(transaction, file, now)?;
                let request = StartArchiveAction { id, file, action, bandwidth_limit };
                start_archive_action(transaction, &request, description).map(drop)
            }
        };
        result?;
        files.push((file, candidate.bytes));
    }
    Ok(files)
}
