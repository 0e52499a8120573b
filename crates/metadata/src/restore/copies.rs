//! Lists the copies in the archive tier, and finds out which ones the listing can lack.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use futures::{StreamExt, TryStreamExt, stream};
use stripefs_archive::{Archive, COPIES_PER_GROUP, CopyReader, Manifest};
use stripefs_consensus::{StoreError, Transaction, View};
use stripefs_controller_state::record::archive::ArchiveCounters;
use stripefs_controller_state::record::tables::{ARCHIVE_COPIES, FILES};
use stripefs_controller_state::restore::FoundCopy;
use stripefs_layout::{ArchiveCopyId, FileId};
use stripefs_protocol::archive::ArchiveError;
use stripefs_runtime::Runtime;

use super::{EvidenceRow, Restore, StagedState};

const CONCURRENT_READ_COUNT: usize = 32;
/// Uploads end out of order, and failed or replaced ones leave gaps between the IDs.
const NEWEST_COPY_COUNT: u64 = 64;

#[derive(Debug, thiserror::Error)]
pub enum ListingError {
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Returns the file of which the backup has `copy` as a complete copy.
fn find_archived_file(view: &dyn View, copy: ArchiveCopyId) -> Result<Option<FileId>, StoreError> {
    let Some(file) = ARCHIVE_COPIES.get_row(view, &copy)? else { return Ok(None) };
    let record = FILES.get_row(view, &file)?;
    Ok(record
        .filter(|record| record.archive.upload.is_none_or(|upload| upload.copy.id != copy))
        .map(|_| file))
}

/// Returns whether the backup has a complete copy with a higher ID than `copy`.
fn has_later_copy(view: &dyn View, mut copy: ArchiveCopyId) -> Result<bool, StoreError> {
    while let Some((later_copy, _)) = ARCHIVE_COPIES.scan_rows(view, &(), Some(&copy), 1)?.pop() {
        if find_archived_file(view, later_copy)?.is_some() {
            return Ok(true);
        }
        copy = later_copy;
    }
    Ok(false)
}

/// Returns the bytes of data in the first `length` bytes of the copy.
async fn count_data_bytes(reader: &CopyReader, length: u64) -> Result<u64, ArchiveError> {
    let (mut offset, mut data_bytes) = (0, 0);
    while offset < length {
        let (ranges, end) = reader.map_data(offset..length, usize::MAX).await?;
        data_bytes += ranges.iter().map(|range| range.end - range.start).sum::<u64>();
        offset = end;
    }
    Ok(data_bytes)
}

/// Returns the copy and its file, or `None` if its upload has not finished.
async fn describe_copy(
    view: &dyn View,
    archive: &Archive,
    id: ArchiveCopyId,
    report_warning: &(impl Fn(String) + Sync),
) -> Result<Option<(Option<FileId>, FoundCopy)>, ListingError> {
    let error = match archive.open_copy_with_readable_updates(id).await {
        Ok((reader, update_labels, update_error)) => {
            let Manifest { copy, description, label, chunks } = reader.get_manifest().clone();
            let run_bytes = chunks.iter().map(|run| {
                let chunk_bytes = run.table.map_or(copy.chunk_size, |table| table.data_length);
                (run.count * u64::from(chunk_bytes))
                    .min(copy.size.saturating_sub(run.first * u64::from(copy.chunk_size)))
            });
            let (file, mut data_bytes) = (description.file, run_bytes.sum::<u64>().min(copy.size));
            if let Some(label) = label.as_ref().filter(|label| label.valid_length < copy.size) {
                // An unreadable chunk must not prevent the restore, and the total is an upper bound.
                data_bytes = count_data_bytes(&reader, label.valid_length).await.unwrap_or(data_bytes);
            }
            if let Some(error) = &update_error {
                report_warning(format!("{error}; file {file} may get an earlier size, owner or striping"));
            }
            let found = FoundCopy {
                id,
                manifest: Some((copy, description)),
                label,
                update_labels,
                has_unreadable_update: update_error.is_some(),
                data_bytes,
            };
            return Ok(Some((Some(file), found)));
        }
        Err(error) => error,
    };
    let file = find_archived_file(view, id)?;
    match (&error, file) {
        (ArchiveError::Unavailable(_), _) => return Err(error.into()),
        (_, Some(file)) => report_warning(format!("{error}; file {file} keeps the copy")),
        (ArchiveError::Missing { .. }, None) if !archive.was_copy_complete(id).await? => return Ok(None),
        (_, None) => report_warning(format!("{error}; the copy stays in the tier without a file")),
    }
    Ok(Some((
        file,
        FoundCopy {
            id,
            manifest: None,
            label: None,
            update_labels: Vec::new(),
            has_unreadable_update: false,
            data_bytes: 0,
        },
    )))
}

/// Fails if a copy of the backup in `range` exists, although `listed_copies` lacks it. Its file would count as deleted.
async fn check_unlisted_copies(
    view: &dyn View,
    archive: &Archive,
    range: RangeInclusive<ArchiveCopyId>,
    listed_copies: &[ArchiveCopyId],
) -> Result<(), ListingError> {
    let listed_copies = BTreeSet::from_iter(listed_copies);
    let mut after = ArchiveCopyId(range.start().0.saturating_sub(1));
    loop {
        let rows = ARCHIVE_COPIES.scan_rows_between(view, &after, range.end(), COPIES_PER_GROUP as usize)?;
        let Some(&(last, _)) = rows.last() else { return Ok(()) };
        after = last;
        let copies = rows.into_iter().map(|(copy, _)| copy);
        check_absence(archive, copies.filter(|copy| !listed_copies.contains(copy)).collect()).await?;
    }
}

/// Fails if the listing lags. It then omits the newest copies, whose IDs are near the last known one.
async fn check_newest_copies(
    archive: &Archive,
    last_backup_copy: ArchiveCopyId,
    last_listed_copies: &BTreeSet<ArchiveCopyId>,
) -> Result<(), ArchiveError> {
    let last_id = last_listed_copies.last().map_or(last_backup_copy, |&copy| copy.max(last_backup_copy)).0;
    let ids = last_id.saturating_sub(NEWEST_COPY_COUNT)..=last_id.saturating_add(NEWEST_COPY_COUNT);
    let copies =
        ids.map(ArchiveCopyId).filter(|copy| *copy > last_backup_copy && !last_listed_copies.contains(copy));
    check_absence(archive, copies.collect()).await
}

async fn check_absence(archive: &Archive, unlisted_copies: Vec<ArchiveCopyId>) -> Result<(), ArchiveError> {
    let check_copy = async |copy| match archive.open_copy(copy).await {
        Err(ArchiveError::Missing { .. }) => Ok(()),
        Err(error @ ArchiveError::Unavailable(_)) => Err(error),
        _ => Err(ArchiveError::Unavailable(format!("its listing omits copy {copy}, which exists"))),
    };
    stream::iter(unlisted_copies).map(check_copy).buffered(CONCURRENT_READ_COUNT).try_collect().await
}

/// Returns the last copy that may be a file's newest, and has no known file. Such a copy is never deleted.
fn store_copies(
    transaction: &mut dyn Transaction,
    copies: Vec<(Option<FileId>, FoundCopy)>,
) -> Result<Option<ArchiveCopyId>, StoreError> {
    let (last_copy, mut unassigned_copy) = (ArchiveCounters::load(transaction)?.last_copy, None);
    for (file, copy) in copies {
        let known_file = ARCHIVE_COPIES.get_row(transaction, &copy.id)?;
        match file {
            // It was retired before the backup.
            _ if copy.id <= last_copy && known_file.is_none() => {}
            Some(file) => EvidenceRow::Copy(Box::new(copy)).put_row(transaction, file),
            None => {
                // Otherwise an earlier restore has listed its possible files.
                unassigned_copy =
                    unassigned_copy.max((known_file != Some(FileId::default())).then_some(copy.id));
                ARCHIVE_COPIES.put_row(transaction, &copy.id, &FileId::default());
            }
        }
    }
    Ok(unassigned_copy)
}

impl<S: StagedState> Restore<S> {
    /// Takes the place of [`Self::list_copies`].
    pub fn omit_tier(&mut self) {
        (self.tier_loss.last_hidden_copy, self.has_unread_copies) = (ArchiveCopyId(u64::MAX), true);
    }

    async fn load_abandoned_copies(
        &mut self,
        archive: &Archive,
        backup_revision: Option<u64>,
        report_warning: impl Fn(String),
    ) -> Result<(), ArchiveError> {
        match archive.read_abandoned_copies().await {
            Ok(Some(abandoned)) if Some(abandoned.tier_revision) > backup_revision => {
                report_warning("the tier's copies were abandoned after this backup".into());
                (self.tier_loss.last_hidden_copy, self.has_unread_copies) = (abandoned.last_copy, true);
            }
            Ok(Some(abandoned)) => self.tier_loss.last_abandoned_copy = abandoned.last_copy,
            Ok(None) => {}
            Err(error @ ArchiveError::Unavailable(_)) => return Err(error),
            Err(error) => {
                report_warning(format!("{error}; each missing copy counts as abandoned"));
                self.omit_tier();
            }
        }
        Ok(())
    }

    /// Records the copies in `archive`. `backup_revision` is that of the backup's tier. Without
    /// `is_recorded_location`, `archive` may be the destination of a move that no disk has recorded yet.
    pub async fn list_copies(
        mut self,
        runtime: &Runtime,
        archive: &Archive,
        backup_revision: Option<u64>,
        is_recorded_location: bool,
        report_warning: impl Fn(String) + Sync,
    ) -> Result<Self, ListingError> {
        archive.check_marker().await?;
        self.load_abandoned_copies(archive, backup_revision, &report_warning).await?;
        // A release waits for the deletion of the file's previous copy. But 0.5.0 did not, and a mirror can bring that copy
        // back. A later backup knows that it is replaced.
        let may_have_replaced_copies = !is_recorded_location
            || self.get_tier()?.map(|tier| tier.revision) != backup_revision
            || !stripefs_controller_state::get_cluster_version(&*self.state.get_view())?.is_current();
        let last_backup_copy = ArchiveCounters::load(&*self.state.get_view())?.last_copy;
        let (mut first_unchecked_copy, mut last_listed_copies) = (ArchiveCopyId::default(), BTreeSet::new());
        for group in archive.list_groups().await? {
            let (view, listed_copies) = (self.state.get_view(), archive.list_copies(group).await?);
            if let Some(&last_copy) = listed_copies.iter().max() {
                check_unlisted_copies(&*view, archive, first_unchecked_copy..=last_copy, &listed_copies)
                    .await?;
                first_unchecked_copy = first_unchecked_copy.max(ArchiveCopyId(last_copy.0.saturating_add(1)));
                last_listed_copies.extend(&listed_copies);
                last_listed_copies = last_listed_copies
                    .split_off(&ArchiveCopyId(last_copy.0.saturating_sub(NEWEST_COPY_COUNT)));
            }
            let reads =
                stream::iter(listed_copies).map(|id| describe_copy(&*view, archive, id, &report_warning));
            let copies: Vec<_> = reads.buffered(CONCURRENT_READ_COUNT).try_collect().await?;
            let copies = copies.into_iter().flatten().collect();
            self = runtime.run_blocking(move || self.add_copies(copies, may_have_replaced_copies)).await?;
        }
        check_unlisted_copies(
            &*self.state.get_view(),
            archive,
            first_unchecked_copy..=ArchiveCopyId(u64::MAX),
            &[],
        )
        .await?;
        check_newest_copies(archive, last_backup_copy, &last_listed_copies).await?;
        let last_listed_copy = last_listed_copies.last().copied().unwrap_or_default();
        if !is_recorded_location && has_later_copy(&*self.state.get_view(), last_listed_copy)? {
            report_warning(
                "the tier lacks the backup's newest copy, like a mirror that is older; its files may be outdated".into(),
            );
            self.omit_tier();
        }
        Ok(self)
    }

    fn add_copies(
        mut self,
        copies: Vec<(Option<FileId>, FoundCopy)>,
        may_have_replaced_copies: bool,
    ) -> Result<Self, StoreError> {
        let highest_ids = self.highest_ids.get_mut();
        for (file, copy) in &copies {
            highest_ids.copy = highest_ids.copy.max(copy.id);
            highest_ids.file = highest_ids.file.max(file.unwrap_or_default());
            self.has_unread_copies |= file.is_none() || copy.has_unreadable_update;
        }
        if let Some(copy) = self.state.update_rows(|transaction| store_copies(transaction, copies))? {
            self.tier_loss.has_unassigned_copy = true;
            if may_have_replaced_copies {
                self.tier_loss.last_replacing_copy = self.tier_loss.last_replacing_copy.max(copy);
            }
        }
        Ok(self)
    }
}
