//! Builds a new cluster's state from a backup, and from what the targets and the tier hold now.
//!
//! The steps are [`Restore::import_part`] for each part, [`InventoryService`], [`Restore::add_copies`]
//! and [`Restore::finish_restore`]. All methods of [`Restore`] block on the disk.

mod files;
mod inventory;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;

use bytes::Bytes;
pub use files::RestoredFile;
use files::{EVIDENCE, EvidenceRow, FileRestorer};
pub use inventory::{InventoryService, Obstacle};
use parking_lot::Mutex;
use stripefs_consensus::{StateBuilder, StoreError, Transaction, View, decode_row_page};
use stripefs_controller_state::record::archive::{ArchiveCounters, TierRecord};
use stripefs_controller_state::record::tables::{
    ARCHIVE_COPIES, Counters, FILES, LAST_BACKUP, RESTORE_ANCESTRY, RESTORE_BOUNDS, RESTORED_BACKUPS,
    RETIRED_COPIES, REVOKED_NAMES, TIER,
};
pub use stripefs_controller_state::restore::{AbsentServers, FileOutcome, FoundCopy};
use stripefs_controller_state::restore::{
    HighestIds, MIN_SKIPPED_ID_COUNT, ServerReport, restore_membership,
};
use stripefs_layout::{ArchiveCopyId, FileId};
use stripefs_protocol::CapabilityKey;
use stripefs_protocol::archive::{TierConfiguration, TierIdentity};
use stripefs_protocol::backup::BackupId;
use stripefs_protocol::inventory::LearnedSettings;
use stripefs_protocol::metadata::MetadataError;
use stripefs_runtime::Runtime;

use crate::failure::{Failure, Result};
use crate::quota::charge_changed_files;
use crate::service::generate_key;
use crate::state::check_schema;
use crate::state::sessions::end_session;
use crate::state::tables::{CAPABILITY_KEY, LEADER_TERM, SESSIONS, update_counters};

const ROWS_PER_TRANSACTION: usize = 4096;

pub struct Restore {
    state: StateBuilder,
    last_key: Bytes,
    highest_ids: Mutex<HighestIds>,
    /// The tier could not be listed, or its copies were abandoned after the backup.
    pub is_tier_lost: bool,
    pub last_abandoned_copy: Option<ArchiveCopyId>,
}

/// The storage servers that have reported, and those that will not.
pub struct ServerReports {
    reports: Vec<ServerReport>,
    settings: Vec<LearnedSettings>,
    absent: AbsentServers,
}

impl ServerReports {
    pub fn list_names(&self) -> impl Iterator<Item = &str> {
        self.reports.iter().map(|report| report.request.server.name.as_str())
    }

    /// Returns each disk that a server has, but that the restore does not use, with the server's name.
    pub fn list_unusable_disks(&self) -> impl Iterator<Item = (&str, u128)> {
        self.reports.iter().flat_map(|report| {
            report.unusable_disks.iter().map(|disk| (report.request.server.name.as_str(), *disk))
        })
    }

    /// Returns the last tier that any of the servers has used.
    pub fn find_tier(&self) -> Option<TierIdentity> {
        self.reports.iter().flat_map(|report| &report.hints).filter_map(|hints| hints.tier).max()
    }

    /// Returns the metadata replicas that each server last knew of.
    pub fn list_metadata_addresses(&self) -> impl Iterator<Item = &[SocketAddr]> {
        self.settings.iter().map(|settings| &settings.metadata_addresses[..])
    }
}

/// Returns whether any was left. The listing may have missed the newer copy, or the file, that made one look unneeded.
fn cancel_copy_deletions(transaction: &mut dyn Transaction) -> Result<bool> {
    let rows = RETIRED_COPIES.scan_rows(transaction, &(), None, ROWS_PER_TRANSACTION)?;
    rows.iter().for_each(|(copy, ())| RETIRED_COPIES.delete_row(transaction, copy));
    Ok(!rows.is_empty())
}

/// A name that any server knows as revoked stays so, because nothing orders their lists.
fn add_revocations(transaction: &mut dyn Transaction, settings: &[LearnedSettings]) -> Result<()> {
    let mut names: BTreeSet<_> = REVOKED_NAMES.get_row(transaction, &())?.unwrap_or_default();
    names.extend(settings.iter().flat_map(|settings| &settings.revoked_names).cloned());
    REVOKED_NAMES.put_row(transaction, &(), &names);
    Ok(())
}

/// Returns the backup that is being restored.
fn get_backup_id(view: &dyn View) -> Result<BackupId, StoreError> {
    Ok(RESTORED_BACKUPS.get_row(view, &())?.unwrap_or_default().pop().unwrap_or_default())
}

/// Call it after the counters are raised.
fn extend_ancestry(transaction: &mut dyn Transaction) -> Result<()> {
    let backup = get_backup_id(transaction)?;
    let mut ancestry = RESTORE_ANCESTRY.get_row(transaction, &())?.unwrap_or_default();
    ancestry.add_restore(Counters::load(transaction)?.last_epoch, backup);
    RESTORE_ANCESTRY.put_row(transaction, &(), &ancestry);
    Ok(())
}

/// Ends every session. With the new `key`, no capability or position of the earlier cluster is valid.
fn reset_clients(transaction: &mut dyn Transaction, key: &CapabilityKey) -> Result<()> {
    CAPABILITY_KEY.put_row(transaction, &(), key);
    let sessions = SESSIONS.scan_rows(transaction, &(), None, usize::MAX)?;
    sessions.into_iter().try_for_each(|(session, _)| end_session(transaction, session).map(drop))
}

impl Restore {
    /// Refuses a directory that is in use or holds a replica.
    pub fn create(directory: &Path) -> Result<Self, StoreError> {
        Ok(Self {
            state: StateBuilder::create(directory)?,
            last_key: Bytes::new(),
            highest_ids: Mutex::default(),
            is_tier_lost: false,
            last_abandoned_copy: None,
        })
    }

    /// The parts must be imported in order.
    pub fn import_part(&mut self, part: &[u8]) -> Result<(), StoreError> {
        let rows = decode_row_page(part, &mut self.last_key)?;
        self.state.update_rows(|transaction| {
            rows.into_iter().for_each(|(key, value)| transaction.put_value(key.into(), value.into()));
            check_schema(transaction).map(drop)
        })
    }

    /// Keeps the restored cluster from pruning `backup`. Call it after the last part.
    pub fn pin_backup(&self, backup: BackupId) -> Result<(), StoreError> {
        self.state.update_rows(|transaction| {
            let mut backups = RESTORED_BACKUPS.get_row(transaction, &())?.unwrap_or_default();
            backups.push(backup);
            RESTORED_BACKUPS.put_row(transaction, &(), &backups);
            LAST_BACKUP.put_row(transaction, &(), &backup);
            Ok(())
        })
    }

    /// If a later restore has abandoned this backup's state, returns the backup from which the disks' cluster was restored.
    pub fn find_superseding_backup(&self, reports: &ServerReports) -> Result<Option<BackupId>, StoreError> {
        let view = self.state.get_view();
        let (ancestry, backup) =
            (RESTORE_ANCESTRY.get_row(&*view, &())?.unwrap_or_default(), get_backup_id(&*view)?);
        let hints = reports.reports.iter().flat_map(|report| &report.hints);
        let newest = hints.map(|hints| &hints.ancestry).max_by_key(|ancestry| ancestry.get_last_restore());
        Ok(newest
            .filter(|newest| newest.has_abandoned(&ancestry, backup))
            .and_then(|newest| Some(newest.get_last_restore()?.1)))
    }

    /// The access keys of an S3 tier are empty until [`Self::set_tier`].
    pub fn get_tier(&self) -> Result<Option<TierConfiguration>, StoreError> {
        Ok(TIER.get_row(&*self.state.get_view(), &())?.map(|record| record.configuration))
    }

    pub fn set_tier(&self, configuration: TierConfiguration) -> Result<(), StoreError> {
        self.state.update_rows(|transaction| {
            let is_default = TIER.get_row(transaction, &())?.is_some_and(|record| {
                record.is_default && record.configuration.location == configuration.location
            });
            TIER.put_row(transaction, &(), &TierRecord { configuration, is_default });
            Ok(())
        })
    }

    /// Returns the file of which the backup has `copy` as a complete copy.
    pub fn find_archived_file(&self, copy: ArchiveCopyId) -> Result<Option<FileId>, StoreError> {
        let view = self.state.get_view();
        let Some(file) = ARCHIVE_COPIES.get_row(&*view, &copy)? else { return Ok(None) };
        let record = FILES.get_row(&*view, &file)?;
        Ok(record
            .filter(|record| record.archive.upload.is_none_or(|upload| upload.copy.id != copy))
            .map(|_| file))
    }

    /// Records copies in the tier. One whose file is unknown is never deleted.
    pub fn add_copies(&self, copies: Vec<(Option<FileId>, FoundCopy)>) -> Result<(), StoreError> {
        self.state.update_rows(|transaction| {
            let (last_copy, mut highest_ids) =
                (ArchiveCounters::load(transaction)?.last_copy, self.highest_ids.lock());
            for (file, copy) in copies {
                highest_ids.copy = highest_ids.copy.max(copy.id);
                highest_ids.file = highest_ids.file.max(file.unwrap_or_default());
                let is_retired =
                    copy.id <= last_copy && ARCHIVE_COPIES.get_row(transaction, &copy.id)?.is_none();
                match file {
                    _ if is_retired => {}
                    Some(file) => EvidenceRow::Copy(Box::new(copy)).put_row(transaction, file),
                    None => ARCHIVE_COPIES.put_row(transaction, &copy.id, &FileId::default()),
                }
            }
            Ok(())
        })
    }

    /// Rebuilds every file and passes it to `report_file`. Then makes the directory that of the replica at
    /// `address`, which the others join. Returns whether missing disks may have held all of a file's changes.
    pub fn finish_restore(
        self,
        runtime: &Runtime,
        ServerReports { reports, settings, absent }: ServerReports,
        (address, other_addresses): (SocketAddr, &[SocketAddr]),
        mut report_file: impl FnMut(RestoredFile),
    ) -> Result<bool, MetadataError> {
        let (state, mut highest_ids, now) =
            (self.state, self.highest_ids.into_inner(), runtime.get_wall_time());
        let labels = reports.iter().flat_map(|report| &report.request.disks);
        highest_ids.epoch = labels.map(|label| label.metadata.last_epoch).fold(highest_ids.epoch, Ord::max);
        let skipped_count = MIN_SKIPPED_ID_COUNT + runtime.get_random() % MIN_SKIPPED_ID_COUNT;
        let (mut restorer, term) = state.update_rows(|transaction| -> Result<_> {
            let mut disks = restore_membership(transaction, &reports, &absent)?;
            disks.is_tier_lost = self.is_tier_lost;
            disks.last_abandoned_copy = self.last_abandoned_copy;
            add_revocations(transaction, &settings)?;
            let mut restorer = FileRestorer::new(transaction, disks, now)?;
            let last_epoch = highest_ids.epoch.max(Counters::load(transaction)?.last_epoch);
            RESTORE_BOUNDS.put_row(transaction, &(), &(last_epoch, restorer.disks.placeholder_target));
            let gap = highest_ids.raise_counters(transaction, skipped_count)?;
            restorer.disks.earlier_restore_count = gap.get_max_earlier_restore_count();
            extend_ancestry(transaction)?;
            update_counters(transaction, |counters| {
                counters.last_file.0 = gap.raise_id(counters.last_file.0, highest_ids.file.0);
                counters.last_session.0 = gap.raise_id(counters.last_session.0, 0);
            })?;
            reset_clients(transaction, &generate_key(runtime))?;
            // No cluster has had a leader for each second since 1970.
            let term = LEADER_TERM.get_row(transaction, &())?.max(now.seconds.try_into().ok());
            Ok((restorer, term.unwrap_or_default()))
        })?;
        while let (Some(files), _) = state.update_rows(|transaction| {
            charge_changed_files(transaction, None, |transaction| restorer.restore_next_files(transaction))
        })? {
            files.into_iter().for_each(&mut report_file);
        }
        while state.update_rows(|transaction| cancel_copy_deletions(transaction))? {}
        debug_assert!(EVIDENCE.scan_rows(&*state.get_view(), &(), None, 1).is_ok_and(|rows| rows.is_empty()));
        state.found_cluster(address, other_addresses, term).map_err(Failure::from)?;
        Ok(restorer.disks.can_hide_objects())
    }
}
