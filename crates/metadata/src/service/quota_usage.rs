//! Brings the recorded usage up to date: counts existing files, and measures unsealed ones on their targets.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join_all, join3};
use futures::{StreamExt, stream};
use stripefs_consensus::View;
use stripefs_controller_state::get_file_summary;
use stripefs_controller_state::record::tables::PENDING_FILES;
use stripefs_layout::FileId;
use stripefs_protocol::metadata::{
    ALLOWANCE_DURATION, QuotaSubject, Rename, RenameMode, SetAttributes, Undelete,
};
use stripefs_protocol::timing::SESSION_POLL_INTERVAL;

use super::Leader;
use super::quotas::exceeds_limit;
use crate::failure::Result;
use crate::namespace::directory::find_named_files;
use crate::namespace::find_inode;
use crate::namespace::trash::find_trashed_inode;
use crate::quota::{
    QuotaRecord, UsageSample, get_file_usage, has_limits, list_charged_orphans, list_entry_trees,
    list_subjects,
};
use crate::state::Change;
use crate::state::tables::{ORPHAN_PARENTS, UNCOUNTED_DIRECTORIES};

const MEASUREMENT_BATCH_SIZE: usize = 1024;
/// By then a client has sent a renewal after the end of its allowance, and has the reply.
const ALLOWANCE_TIMEOUT: Duration =
    ALLOWANCE_DURATION.saturating_add(SESSION_POLL_INTERVAL.saturating_mul(3));
/// Bounds the wait of a rename or a change of the owner for closes.
const CLOSE_TIMEOUT: Duration = SESSION_POLL_INTERVAL.saturating_mul(3);
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
const SEAL_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What a command is about to charge to further subjects.
#[derive(Clone, Copy)]
enum Transfer {
    File(FileId),
    Bytes(u64),
}

/// Returns what the undelete of `files` into `directory` adds to each subject.
fn sum_undeleted_bytes(
    view: &dyn View,
    directory: FileId,
    files: &[FileId],
) -> Result<BTreeMap<QuotaSubject, u64>> {
    let (trees, mut sums) =
        (list_entry_trees(view, directory)?.unwrap_or_default(), BTreeMap::<_, u64>::new());
    for &file in files {
        let inode = find_trashed_inode(view, file)?
            .map_or_else(|| find_inode(view, file), |inode| Ok(Some(inode)))?;
        let Some((inode, summary)) = inode.zip(get_file_summary(view, file)?) else { continue };
        let (old_subjects, charged_bytes) = (list_subjects(view, file)?, get_file_usage(view, file)?.bytes);
        let owners = [QuotaSubject::User(inode.uid), QuotaSubject::Group(inode.gid)];
        for subject in trees.iter().copied().map(QuotaSubject::Tree).chain(owners) {
            let old_bytes = if old_subjects.contains(&subject) { charged_bytes } else { 0 };
            let sum = sums.entry(subject).or_default();
            *sum = sum.saturating_add(summary.stored_bytes.max(charged_bytes) - old_bytes);
        }
    }
    Ok(sums)
}

fn is_unsealed(view: &dyn View, file: FileId) -> Result<bool> {
    Ok(get_file_summary(view, file)?.is_some_and(|summary| !summary.is_exact))
}

impl Leader {
    /// Records what `files` store at some time during this call. Returns false if one was unreachable.
    pub async fn measure_files(&self, files: impl IntoIterator<Item = FileId>) -> Result<bool> {
        let (files, table) = (Vec::from_iter(files), &self.quotas.table);
        let (initial_count, mut is_complete) = (table.lock().measurement_count, true);
        for batch in files.chunks(MEASUREMENT_BATCH_SIZE) {
            let _guard = self.quotas.measurement_lock.lock().await;
            let batch: Vec<_> = {
                let mut table = table.lock();
                table.measurement_count += 1;
                let files = batch.iter().filter(|&&file| !table.is_measured_since(file, initial_count));
                files.map(|&file| (file, table.get_unmeasured_bytes(file))).collect()
            };
            let results =
                join_all(batch.iter().map(|&(file, _)| self.controller.measure_stored_bytes(file))).await;
            is_complete &= !results.contains(&None);
            let get_sample = |file| {
                let UsageSample { start, stored_bytes } = table.lock().get_sample(file)?;
                Some(((file, start.unmeasured_bytes), stored_bytes))
            };
            let measured =
                Vec::from_iter(batch.into_iter().zip(results).filter_map(|(start @ (file, _), bytes)| {
                    bytes.map(|bytes| (start, bytes)).or_else(|| get_sample(file))
                }));
            if !measured.is_empty() {
                let change = Change::RecordStoredBytes(
                    measured.iter().map(|&((file, _), bytes)| (file, bytes)).collect(),
                );
                self.commit_change::<()>(change).await?;
                let mut table = table.lock();
                measured.into_iter().for_each(|((file, unmeasured_bytes), _)| {
                    table.record_measurement(file, unmeasured_bytes)
                });
            }
        }
        Ok(is_complete)
    }

    /// Stops charging `subjects` for unlinked files that nobody has open, and returns whether there were any. A
    /// retention or a change of the leader delays their deletion by seconds.
    pub async fn discharge_closed_orphans(&self, subjects: Vec<QuotaSubject>) -> Result<bool> {
        let mut files =
            self.read_applied_state(move |view| Ok(list_charged_orphans(view, &subjects)?)).await?;
        files.retain(|&file| self.is_closed(file));
        for batch in files.chunks(MEASUREMENT_BATCH_SIZE) {
            batch.iter().for_each(|&file| self.quotas.table.lock().remove_file(file));
            self.commit_change::<()>(Change::RecordStoredBytes(
                batch.iter().map(|&file| (file, 0)).collect(),
            ))
            .await?;
        }
        Ok(!files.is_empty())
    }

    /// Returns those of `other_file` and the unlinked files of `subjects` that stay open.
    pub async fn list_held_files(
        &self,
        subjects: Vec<QuotaSubject>,
        other_file: Option<FileId>,
    ) -> Result<Vec<FileId>> {
        let mut files =
            self.read_applied_state(move |view| Ok(list_charged_orphans(view, &subjects)?)).await?;
        files.extend(other_file);
        Ok(self.controller.list_held_files(files).await)
    }

    /// Returns for each of `quotas` the bytes of its unlinked files apart from `held_files`.
    pub async fn count_pending_frees(
        &self,
        quotas: &[QuotaRecord],
        held_files: Vec<FileId>,
    ) -> Result<Vec<u64>> {
        let mut frees =
            Vec::from_iter(quotas.iter().map(|quota| (quota.subject, quota.usage.unlinked_bytes)));
        let count_bytes = move |view: &dyn View| {
            for file in held_files {
                let (subjects, held_bytes) =
                    (list_subjects(view, file)?, get_file_usage(view, file)?.unlinked_bytes);
                for (_, bytes) in frees.iter_mut().filter(|(subject, _)| subjects.contains(subject)) {
                    *bytes = bytes.saturating_sub(held_bytes);
                }
            }
            Ok(frees.into_iter().map(|(_, bytes)| bytes).collect())
        };
        self.read_applied_state(count_bytes).await
    }

    fn is_closed(&self, file: FileId) -> bool {
        self.with_sessions(|table| !table.may_have_unknown_writers() && !table.locks.is_locked(file))
    }

    /// Precedes a command that moves `transfer` to `subjects`. If their limits may refuse it, this measures their open files
    /// and waits for the reports of earlier closes.
    async fn prepare_transfer(
        &self,
        transfer: Transfer,
        subjects: Vec<QuotaSubject>,
        replaced_file: Option<FileId>,
    ) -> Result<()> {
        let load_quotas = |mut subjects: Vec<QuotaSubject>| {
            self.read_applied_rows(move |view| {
                let (old_subjects, bytes) = match transfer {
                    Transfer::File(file) => (list_subjects(view, file)?, get_file_usage(view, file)?.bytes),
                    Transfer::Bytes(bytes) => (Vec::new(), bytes),
                };
                subjects.retain(|subject| !old_subjects.contains(subject));
                let quotas = subjects.into_iter().map(|subject| Ok(QuotaRecord::load_record(view, subject)?));
                Ok((quotas.collect::<Result<Vec<_>>>()?, bytes))
            })
        };
        let deadline = self.runtime.get_boot_time() + CLOSE_TIMEOUT;
        let (mut quotas, bytes) = load_quotas(subjects).await?;
        quotas.retain(|quota| {
            let unmeasured_bytes = self.quotas.table.lock().sum_unmeasured_bytes(quota.subject);
            bytes > 0 && exceeds_limit(quota, 0, bytes.saturating_add(unmeasured_bytes))
        });
        if quotas.is_empty() {
            return Ok(());
        }
        let subjects = Vec::from_iter(quotas.iter().map(|quota| quota.subject));
        let measure_open_files = || {
            let files = self.quotas.table.lock().list_files(Some(&subjects));
            self.measure_files(files)
        };
        measure_open_files().await?;
        let (mut has_waited, mut held_files) = (false, Vec::new());
        loop {
            let is_replaced_file_open = replaced_file.is_some_and(|file| !self.is_closed(file));
            self.discharge_closed_orphans(subjects.clone()).await?;
            let (quotas, bytes) = load_quotas(subjects.clone()).await?;
            let get_replaced_bytes = move |view: &dyn View| {
                replaced_file.map_or(Ok(0), |file| Ok(get_file_usage(view, file)?.bytes))
            };
            let replaced_bytes = self.read_applied_rows(get_replaced_bytes).await?;
            let freed_bytes = if is_replaced_file_open { 0 } else { replaced_bytes };
            let pending_frees = self.count_pending_frees(&quotas, held_files.clone()).await?;
            let is_replaced_file_held = replaced_file.is_some_and(|file| held_files.contains(&file));
            let closable_bytes = if is_replaced_file_held { freed_bytes } else { replaced_bytes };
            let depends_on_closes = quotas.iter().any(|quota| exceeds_limit(quota, freed_bytes, bytes))
                && !quotas.iter().zip(pending_frees).any(|(quota, pending_bytes)| {
                    exceeds_limit(quota, pending_bytes.saturating_add(closable_bytes), bytes)
                });
            if !depends_on_closes || self.runtime.get_boot_time() >= deadline {
                break;
            }
            if !std::mem::replace(&mut has_waited, true) {
                // Under a lease, a client keeps a file open after its close.
                self.wait_for_recalls(replaced_file.as_slice(), None).await;
            }
            held_files = self.list_held_files(subjects.clone(), replaced_file).await?;
        }
        if has_waited {
            measure_open_files().await?;
        }
        Ok(())
    }

    /// Returns the command for `request`, once the limits of the destination apply to recent writes and closes too.
    pub async fn prepare_rename(&self, request: Rename) -> Result<Change> {
        let Rename { old_parent, new_parent, .. } = request;
        if old_parent == new_parent || !self.quotas.get_revision().has_limits {
            return Ok(Change::Rename(request));
        }
        let names = [(old_parent, request.old_name.clone()), (new_parent, request.new_name.clone())];
        let read = move |view: &dyn View| {
            let mut new_trees = list_entry_trees(view, new_parent)?.unwrap_or_default();
            let old_trees = list_entry_trees(view, old_parent)?.unwrap_or_default();
            new_trees.retain(|tree| !old_trees.contains(tree));
            Ok((
                find_named_files(view, &names[..1])?.pop(),
                find_named_files(view, &names[1..])?.pop(),
                old_trees,
                new_trees,
            ))
        };
        let (source, destination, old_trees, new_trees) = self.read_applied_rows(read).await?;
        let is_tracked = |&file: &FileId| self.quotas.table.lock().get_subjects(file).is_some();
        self.measure_files(Vec::from_iter(source.into_iter().chain(destination).filter(is_tracked))).await?;
        if let Some(file) = destination.filter(|_| request.mode == RenameMode::Exchange) {
            self.prepare_transfer(
                Transfer::File(file),
                old_trees.into_iter().map(QuotaSubject::Tree).collect(),
                None,
            )
            .await?;
        }
        let Some(source) = source.filter(|_| !new_trees.is_empty()) else {
            return Ok(Change::Rename(request));
        };
        let replaced_file = destination.filter(|_| request.mode == RenameMode::Replace);
        self.prepare_transfer(
            Transfer::File(source),
            new_trees.into_iter().map(QuotaSubject::Tree).collect(),
            replaced_file,
        )
        .await?;
        Ok(match destination.filter(|&file| self.is_closed(file)) {
            Some(file) => Change::RenameOverClosedFile(request, file),
            None => Change::Rename(request),
        })
    }

    /// Like [`Self::prepare_rename`], for files that return from the trash.
    pub async fn prepare_undelete(&self, Undelete { directory, entries, .. }: &Undelete) -> Result<()> {
        if !self.quotas.get_revision().has_limits {
            return Ok(());
        }
        let (directory, files) = (*directory, Vec::from_iter(entries.iter().map(|&(file, _)| file)));
        // The command charges the bytes in each record, which only a seal updates.
        let deadline = self.runtime.get_boot_time() + CLOSE_TIMEOUT;
        for &file in &files {
            let awaits_seal = move |view: &dyn View| {
                Ok(is_unsealed(view, file)? && find_trashed_inode(view, file)?.is_some())
            };
            while self.runtime.get_boot_time() < deadline && self.read_applied_rows(awaits_seal).await? {
                self.controller.request_seal(file);
                self.runtime.sleep(SEAL_POLL_INTERVAL).await;
            }
        }
        let sums = self.read_applied_state(move |view| sum_undeleted_bytes(view, directory, &files)).await?;
        for (subject, bytes) in sums {
            self.prepare_transfer(Transfer::Bytes(bytes), vec![subject], None).await?;
        }
        Ok(())
    }

    /// Like [`Self::prepare_rename`], for a new owner or group.
    pub async fn measure_transferred_file(
        &self,
        SetAttributes { file, changes, .. }: &SetAttributes,
    ) -> Result<()> {
        let owners = [changes.uid.map(QuotaSubject::User), changes.gid.map(QuotaSubject::Group)];
        let lacks_owner = |subjects: &[_]| owners.iter().flatten().any(|owner| !subjects.contains(owner));
        if self.quotas.table.lock().get_subjects(*file).is_some_and(lacks_owner) {
            self.measure_files([*file]).await?;
        }
        if owners != [None; 2] && self.quotas.get_revision().has_limits {
            self.prepare_transfer(Transfer::File(*file), owners.into_iter().flatten().collect(), None)
                .await?;
        }
        Ok(())
    }

    /// Runs until it is dropped.
    pub async fn maintain_quotas(&self) {
        loop {
            let count_files = async {
                let deadline = *self.quotas.survey_deadline.lock();
                if deadline.is_some() {
                    self.retry_until_success("quota survey", || self.survey_unsealed_files()).await;
                    self.quotas.survey_deadline.lock().take_if(|current| Some(*current) == deadline);
                }
                self.retry_until_success("quota count", || self.count_existing_files()).await;
            };
            let review_files = async {
                while self.quotas.get_revision().has_limits
                    || !self.quotas.table.lock().list_files(None).is_empty()
                {
                    self.runtime.sleep(REVIEW_INTERVAL).await;
                    self.retry_until_success("quota review", || self.review_written_files()).await;
                }
            };
            let run_tasks = async {
                join3(count_files, review_files, self.sample_written_files()).await;
            };
            // The tasks resume from the rows and the table, so a new limit need not wait for an earlier count.
            tokio::select! {
                biased;
                () = self.quotas.limits_changed.notified() => {}
                () = run_tasks => {}
            }
        }
    }

    /// Runs until it is dropped.
    async fn sample_written_files(&self) {
        let table = &self.quotas.table;
        let sample_file = |file| async move {
            let start = table.lock().begin_sample(file);
            if let Some(start) = start
                && let Some(stored_bytes) = self.controller.measure_stored_bytes(file).await
            {
                table.lock().record_sample(file, UsageSample { start, stored_bytes });
            }
        };
        loop {
            self.quotas.samples_requested.notified().await;
            let subjects = Vec::from_iter(std::mem::take(&mut *self.quotas.unsampled_subjects.lock()));
            let files = table.lock().list_files(Some(&subjects));
            stream::iter(files).for_each_concurrent(MEASUREMENT_BATCH_SIZE, sample_file).await;
        }
    }

    async fn count_existing_files(&self) -> Result<()> {
        let has_work = |view: &dyn View| Ok(!UNCOUNTED_DIRECTORIES.scan_rows(view, &(), None, 1)?.is_empty());
        while self.read_applied_state(has_work).await? {
            self.commit_count_steps(|after| Change::CountLinkedFiles { after }).await?;
        }
        let has_orphans = |view: &dyn View| {
            Ok(has_limits(view)? && !ORPHAN_PARENTS.scan_rows(view, &(), None, 1)?.is_empty())
        };
        if self.read_applied_state(has_orphans).await? {
            self.commit_count_steps(|after| Change::CountOrphans { after }).await?;
        }
        Ok(())
    }

    async fn commit_count_steps(&self, create_step: fn(FileId) -> Change) -> Result<()> {
        let mut cursor = Some(FileId::default());
        while let Some(after) = cursor {
            cursor = self.commit_change(create_step(after)).await?;
        }
        Ok(())
    }

    /// Finds the files that were written under an earlier leader, or before any quota was set.
    async fn survey_unsealed_files(&self) -> Result<()> {
        let mut cursor = Some(FileId::default());
        while let Some(after) = cursor.filter(|_| self.quotas.get_revision().has_limits) {
            let read_page = move |view: &dyn View| {
                let (mut files, mut last_file) = (Vec::new(), None);
                for (file, ()) in PENDING_FILES.scan_rows(view, &(), Some(&after), MEASUREMENT_BATCH_SIZE)? {
                    if is_unsealed(view, file)? {
                        files.push((file, list_subjects(view, file)?));
                    }
                    last_file = Some(file);
                }
                Ok((files, last_file))
            };
            let page;
            (page, cursor) = self.read_applied_state(read_page).await?;
            let files = Vec::from_iter(page.iter().map(|(file, _)| *file));
            page.into_iter().for_each(|(file, subjects)| self.quotas.track_file(file, subjects));
            self.measure_files(files).await?;
        }
        Ok(())
    }

    /// Follows the new subjects of tracked files, and forgets those that are sealed or deleted.
    async fn review_written_files(&self) -> Result<()> {
        let files = Vec::from_iter(self.quotas.table.lock().list_files(None));
        for batch in files.chunks(MEASUREMENT_BATCH_SIZE).map(<[FileId]>::to_vec) {
            let read = move |view: &dyn View| {
                let read_file = |file| Ok((file, list_subjects(view, file)?, is_unsealed(view, file)?));
                batch.into_iter().map(read_file).collect::<Result<Vec<_>>>()
            };
            for (file, subjects, is_unsealed) in self.read_applied_state(read).await? {
                if self
                    .with_sessions(|table| table.may_have_unknown_writers() || table.locks.has_writer(file))
                {
                    self.quotas.track_file(file, subjects);
                    let now = self.runtime.get_boot_time();
                    self.quotas.table.lock().end_allowances(file, |_, time| now - time > ALLOWANCE_TIMEOUT);
                } else if is_unsealed {
                    let mut table = self.quotas.table.lock();
                    table.end_allowances(file, |_, _| true);
                    table.set_subjects(file, subjects);
                } else {
                    self.quotas.table.lock().remove_file(file);
                }
            }
        }
        Ok(())
    }
}
