//! Which files a policy selects. The scan and the command share this.

use std::collections::BTreeSet;

use stripefs_consensus::View;
use stripefs_controller_state::get_cluster_version;
use stripefs_controller_state::record::archive::ArchiveJob;
use stripefs_controller_state::record::tables::{FILES, MIGRATIONS};
use stripefs_controller_state::record::{FileRecord, SealState};
use stripefs_layout::{FileId, TargetId, Timestamp};
use stripefs_protocol::metadata::*;

use super::last_use::UseHistory;
use super::{Policy, ROOT_USER};
use crate::failure::Result;
use crate::namespace::find::{list_pool_targets, list_targets};
use crate::namespace::imports::find_publication_time;
use crate::namespace::{Inode, find_files};
use crate::state::service_clock::compute_cutoff;
use crate::state::tables::INODES;

pub(crate) struct Selector<'a> {
    policy: &'a Policy,
    /// A file whose last use is earlier has the rule's age.
    cutoff_seconds: i64,
    history: UseHistory<'a>,
    /// Selects as a command of cluster version 5 must.
    is_version_5: bool,
    source_targets: Option<BTreeSet<TargetId>>,
    destination_targets: BTreeSet<TargetId>,
}

impl<'a> Selector<'a> {
    pub fn new(view: &dyn View, policy: &'a Policy, now: Timestamp) -> Result<Self> {
        let age_seconds = policy.rule.age_seconds;
        // Only a purge does harm if it is early.
        let cutoff_seconds = if policy.rule.action == PolicyAction::Purge {
            compute_cutoff(view, now, age_seconds)?
        } else {
            now.seconds.saturating_sub(age_seconds.into())
        };
        Ok(Self {
            policy,
            cutoff_seconds,
            history: UseHistory::new(view, policy, now)?,
            is_version_5: false,
            source_targets: policy
                .rule
                .pool
                .as_ref()
                .map(|pool| list_pool_targets(view, pool))
                .transpose()?,
            destination_targets: match &policy.rule.action {
                PolicyAction::Migrate { destination_pool } => list_pool_targets(view, destination_pool)?,
                _ => BTreeSet::new(),
            },
        })
    }

    pub(super) fn for_command(view: &dyn View, policy: &'a Policy, now: Timestamp) -> Result<Self> {
        Ok(Self { is_version_5: !get_cluster_version(view)?.is_current(), ..Self::new(view, policy, now)? })
    }

    /// Returns the rows of `file` if it meets the conditions that do not depend on the action or the time.
    fn load_matching_file(
        &self,
        view: &dyn View,
        name: &Name,
        file: FileId,
    ) -> Result<Option<(Inode, FileRecord)>> {
        let rule = &self.policy.rule;
        let matches = if self.is_version_5 { matches_pattern_bytes } else { matches_pattern };
        if rule.name_pattern.as_ref().is_some_and(|pattern| !matches(&pattern.0, &name.0)) {
            return Ok(None);
        }
        Ok(INODES.get_row(view, &file)?.zip(FILES.get_row(view, &file)?).filter(|(inode, record)| {
            let has_target =
                |targets: &BTreeSet<_>| list_targets(record).any(|target| targets.contains(&target));
            record.seal_state == SealState::Sealed
                && rule.uid.is_none_or(|uid| uid == inode.uid)
                && rule.size.as_ref().is_none_or(|range| range.contains(&record.size))
                && self.source_targets.as_ref().is_none_or(has_target)
        }))
    }

    fn has_age(&self, last_use_seconds: i64) -> bool {
        // Times are rounded down, so only an earlier second proves the age.
        self.policy.rule.age_seconds == 0 || last_use_seconds < self.cutoff_seconds
    }

    fn select_rows(
        &mut self,
        view: &dyn View,
        parent: FileId,
        name: &Name,
        inode: &Inode,
        record: &FileRecord,
    ) -> Result<Option<PolicyCandidate>> {
        let needs_action = match self.policy.rule.action {
            PolicyAction::Purge => true,
            PolicyAction::Archive => {
                record.get_clean_copy().is_none() && record.size > 0 && !record.is_released()
            }
            PolicyAction::Release { .. } => record.get_clean_copy().is_some() && !record.is_released(),
            PolicyAction::Migrate { .. } => {
                !record.is_released()
                    && list_targets(record).any(|target| !self.destination_targets.contains(&target))
            }
        };
        let is_idle =
            record.queued_migrations.is_empty() && record.migration.is_none() && record.get_fill().is_none();
        let Some(arrival_seconds) = self.history.find_arrival_seconds(view, parent)? else { return Ok(None) };
        let last_use = if self.is_version_5 {
            self.history.compute_version_5_last_use(inode, record)
        } else {
            self.history.compute_last_use(view, (inode, record), arrival_seconds)?
        };
        let mut is_selected = needs_action && is_idle && self.has_age(last_use.max_seconds);
        // An imported file has the change time of its first pass, which can precede the publication by weeks.
        if is_selected && self.policy.rule.action == PolicyAction::Purge {
            is_selected =
                find_publication_time(view, inode.file)?.is_none_or(|time| self.has_age(time.seconds));
        }
        Ok(is_selected.then(|| PolicyCandidate {
            parent,
            name: name.clone(),
            file: inode.file,
            bytes: record.stored_bytes,
            freed_bytes: 0,
            last_use_seconds: last_use.recorded_seconds,
        }))
    }

    pub(super) fn select_file(
        &mut self,
        view: &dyn View,
        parent: FileId,
        name: &Name,
        file: FileId,
    ) -> Result<Option<PolicyCandidate>> {
        let rows = self.load_matching_file(view, name, file)?;
        rows.map_or(Ok(None), |(inode, record)| self.select_rows(view, parent, name, &inode, &record))
    }

    /// `count_freed_bytes` returns what a release of a file frees.
    pub fn scan_page(
        &mut self,
        view: &dyn View,
        cursor: Option<SearchCursor>,
        count_freed_bytes: impl Fn(&FileRecord) -> u64,
    ) -> Result<PolicyPage> {
        let filter = FileFilter { kind: Some(FileKind::Regular), ..FileFilter::default() };
        let request = FindFiles { user: ROOT_USER.clone(), root: self.policy.rule.directory, cursor, filter };
        let is_release = matches!(self.policy.rule.action, PolicyAction::Release { .. });
        let (mut page, mut ancestors) = (PolicyPage::default(), Vec::new());
        for entry in find_files(view, &request, &FilterExtension::default())? {
            ancestors.truncate(entry.depth.into());
            if let SubtreeStatus::Incomplete(cursor) = entry.subtree {
                page.cursors.push(cursor);
            }
            if let Some(&parent) = ancestors.last().filter(|_| entry.is_match == Some(true))
                && let Some((inode, record)) = self.load_matching_file(view, &entry.name, entry.file)?
            {
                let count_bytes = || if is_release { count_freed_bytes(&record) } else { 0 };
                if let Some(candidate) = self.select_rows(view, parent, &entry.name, &inode, &record)? {
                    page.candidates.push(PolicyCandidate { freed_bytes: count_bytes(), ..candidate });
                } else if is_release && has_queued_release(view, &record)? {
                    page.queued_bytes = page.queued_bytes.saturating_add(count_bytes());
                }
            }
            ancestors.push(entry.file);
        }
        Ok(page)
    }
}

fn has_queued_release(view: &dyn View, record: &FileRecord) -> Result<bool> {
    let Some(id) = record.queued_migrations.last() else { return Ok(false) };
    Ok(MIGRATIONS
        .get_row(view, id)?
        .is_some_and(|report| report.intent.get_archive_job() == Some(&ArchiveJob::Release)))
}
