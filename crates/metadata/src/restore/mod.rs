//! Builds a new cluster's state from a backup, and from what the targets and the tier hold now.
//!
//! The steps are [`Restore::import_part`] for each part, [`InventoryService`], [`Restore::list_copies`]
//! and [`Restore::finish_restore`]. The methods of [`Restore`] that are not `async` block on the disk.

mod copies;
mod files;
mod fragments;
mod inventory;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
pub use copies::ListingError;
pub use files::RestoredFile;
use files::{EVIDENCE, EvidenceRow, FileRestorer};
use fragments::INDEX_PAGES;
pub use inventory::{InventoryService, Obstacle};
use parking_lot::Mutex;
use stripefs_consensus::{StateBuilder, StoreError, Transaction, View, decode_row_page};
use stripefs_controller_state::command::tier::record_abandonment;
use stripefs_controller_state::record::archive::TierRecord;
use stripefs_controller_state::record::tables::{
    Counters, LAST_BACKUP, RESTORE_ANCESTRY, RESTORE_BOUNDS, RESTORED_BACKUPS, RETIRED_COPIES, REVOKED_NAMES,
    TIER,
};
pub use stripefs_controller_state::restore::{AbsentServers, FileOutcome};
use stripefs_controller_state::restore::{
    HighestIds, MIN_SKIPPED_ID_COUNT, ServerReport, TierLoss, restore_membership,
};
use stripefs_layout::ClusterVersion;
use stripefs_protocol::CapabilityKey;
use stripefs_protocol::archive::{TierConfiguration, TierIdentity};
use stripefs_protocol::backup::BackupId;
use stripefs_protocol::inventory::LearnedSettings;
use stripefs_protocol::metadata::MetadataError;
use stripefs_runtime::Runtime;

use crate::failure::Result;
use crate::namespace::policy::suspend_policies;
use crate::quota::charge_changed_files;
use crate::service::generate_key;
use crate::state::check_schema;
use crate::state::sessions::end_session;
use crate::state::tables::{ACCESS_TRACKING_START, CAPABILITY_KEY, LEADER_TERM, SESSIONS, update_counters};

const ROWS_PER_TRANSACTION: usize = 4096;

/// The rows of a restore, which no replica has yet.
pub trait StagedState: Send + Sync + 'static {
    fn get_view(&self) -> Arc<dyn View>;

    /// Applies the changes of `update` unless it fails.
    fn update_rows<T, E: From<StoreError>>(
        &self,
        update: impl FnOnce(&mut dyn Transaction) -> Result<T, E>,
    ) -> Result<T, E>;
}

impl StagedState for StateBuilder {
    fn get_view(&self) -> Arc<dyn View> {
        self.get_view()
    }

    fn update_rows<T, E: From<StoreError>>(
        &self,
        update: impl FnOnce(&mut dyn Transaction) -> Result<T, E>,
    ) -> Result<T, E> {
        self.update_rows(update)
    }
}

pub struct Restore<S = StateBuilder> {
    state: S,
    last_key: Bytes,
    highest_ids: Mutex<HighestIds>,
    tier_loss: TierLoss,
    /// The highest of the disks that have reported. They raise it only after the finalization.
    disk_version: ClusterVersion,
    has_unread_copies: bool,
}

pub struct RestoredState<S> {
    pub state: S,
    /// Exceeds every term of the earlier cluster.
    pub term: u64,
    /// The missing disks may have held a whole file that is newer than the backup.
    pub has_lost_domains: bool,
    /// The tier may have, or have had, a copy or an update that no file got.
    pub has_unread_copies: bool,
    pub suspended_policies: Vec<String>,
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
        Ok(Self::new(StateBuilder::create(directory)?))
    }
}

impl<S: StagedState> Restore<S> {
    /// `state` is empty, or has the rows of a backup.
    pub fn new(state: S) -> Self {
        let (last_key, highest_ids, tier_loss, disk_version) = Default::default();
        Self { state, last_key, highest_ids, tier_loss, disk_version, has_unread_copies: false }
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

    /// Returns the version that the restored cluster gets.
    pub fn get_cluster_version(&self) -> Result<ClusterVersion, StoreError> {
        Ok(stripefs_controller_state::get_cluster_version(&*self.state.get_view())?.max(self.disk_version))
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

    /// Rebuilds every file and passes it to `report_file`. The cluster version is that of the backup or of the
    /// disks, whichever is higher, because a finalization cannot be undone.
    pub fn finish_restore(
        self,
        runtime: &Runtime,
        ServerReports { reports, settings, absent }: ServerReports,
        mut report_file: impl FnMut(RestoredFile),
    ) -> Result<RestoredState<S>, MetadataError> {
        let (state, mut highest_ids, now) =
            (self.state, self.highest_ids.into_inner(), runtime.get_wall_time());
        let labels = reports.iter().flat_map(|report| &report.request.disks);
        highest_ids.epoch = labels.map(|label| label.metadata.last_epoch).fold(highest_ids.epoch, Ord::max);
        // A later restore counts the earlier ones by this gap, so it leaves room for the IDs that leaders skip.
        let skipped_count = MIN_SKIPPED_ID_COUNT + runtime.get_random() % (MIN_SKIPPED_ID_COUNT / 16);
        let (mut restorer, term) = state.update_rows(|transaction| -> Result<_> {
            crate::state::finalize_upgrade(transaction, self.disk_version, now)?;
            let mut disks = restore_membership(transaction, &reports, &absent)?;
            disks.tier_loss = self.tier_loss;
            if self.tier_loss.last_hidden_copy != Default::default() {
                record_abandonment(transaction)?;
            }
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
        debug_assert!(
            INDEX_PAGES.scan_rows(&*state.get_view(), &(), None, 1).is_ok_and(|rows| rows.is_empty())
        );
        let suspended_policies = state.update_rows(|transaction| {
            // The reads, changes and moves since the backup have left no trace. Earlier versions get this row with version 5.
            if stripefs_controller_state::get_cluster_version(transaction)? >= ClusterVersion(5) {
                ACCESS_TRACKING_START.put_row(transaction, &(), &now);
            }
            suspend_policies(transaction, now)
        })?;
        let has_lost_domains = restorer.disks.can_hide_objects();
        Ok(RestoredState {
            state,
            term,
            has_lost_domains,
            has_unread_copies: self.has_unread_copies,
            suspended_policies,
        })
    }
}
