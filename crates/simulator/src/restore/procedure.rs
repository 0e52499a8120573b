//! Destroys the metadata, and restores it as `stripefs metadata restore` does.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_archive::Archive;
use stripefs_consensus::{LeaderChange, MemoryView, StoreError, Transaction, View};
use stripefs_controller_state::get_cluster_version;
use stripefs_layout::{ClusterVersion, FileId};
use stripefs_metadata::restore::{
    AbsentServers, InventoryService, Obstacle, Restore, RestoredFile, StagedState,
};
use stripefs_protocol::Frame;
use stripefs_protocol::backup::BackupId;
use stripefs_protocol::inventory::{InventoryPart, ReportInventory};
use stripefs_protocol::metadata::{MetadataRequest, ServerRequest};
use stripefs_rpc::{Peer, Responder, Service};

use super::POLL_INTERVAL;
use crate::cluster::Cluster;
use crate::platform::Host;
use crate::scenario::PROGRESS_TIMEOUT;
use crate::upgrade::check_tables;
use crate::{Defect, Violation};

#[derive(Clone)]
pub(super) struct Backup {
    pub id: BackupId,
    pub state: MemoryView,
}

struct MemoryState(Mutex<MemoryView>);

impl StagedState for MemoryState {
    fn get_view(&self) -> Arc<dyn View> {
        Arc::new(self.0.lock().clone())
    }

    fn update_rows<T, E: From<StoreError>>(
        &self,
        update: impl FnOnce(&mut dyn Transaction) -> Result<T, E>,
    ) -> Result<T, E> {
        self.0.lock().update_rows(update)
    }
}

struct InventoryFilter {
    service: Arc<dyn Service>,
    /// Replaces that of the disks, because a disk in memory always has the current format.
    disk_version: ClusterVersion,
    skips_indexes: bool,
}

impl Service for InventoryFilter {
    fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder) {
        let mut request: MetadataRequest =
            request.decode().expect("only metadata requests reach this address");
        if let MetadataRequest::Server(ServerRequest::ReportInventory(ReportInventory { part, .. })) =
            &mut request
        {
            match part {
                InventoryPart::Start(version) => *version = self.disk_version,
                InventoryPart::Indexes(pages) if self.skips_indexes => pages.clear(),
                _ => {}
            }
        }
        self.service.clone().handle_call(peer, Frame::encode(&request), responder);
    }

    fn handle_message(self: Arc<Self>, _: &Peer, _: Frame) {}
}

fn convert_error(error: impl std::fmt::Display) -> Violation {
    Violation::UnexpectedError(format!("the restore of the metadata: {error}"))
}

impl Cluster {
    pub(super) fn crash_all_hosts(&self) {
        self.list_servers().into_iter().chain([Host::Administrator]).for_each(|host| self.crash_host(host));
        self.consensus.set_leader(None, LeaderChange::default());
    }

    /// Starts the storage servers that are not `absent`, restores `backup`, and starts the metadata replicas.
    pub(super) async fn restore_metadata(
        self: &Arc<Self>,
        backup: Backup,
        absent: AbsentServers,
        has_lost_tier: bool,
    ) -> Result<BTreeMap<FileId, RestoredFile>, Violation> {
        let is_present = |index: &usize| !absent.lost.contains(&self.machines.lock()[*index].name);
        (0..self.storage_count).filter(is_present).for_each(|index| self.start_storage(index));
        let backup_version = get_cluster_version(&backup.state).map_err(convert_error)?;
        let disk_version = get_cluster_version(&*self.consensus.get_view()).map_err(convert_error)?;
        let process = self.executor.start_process("restore");
        let (runtime, restore) = (process.get_runtime(), Restore::new(MemoryState(Mutex::new(backup.state))));
        restore.pin_backup(backup.id).map_err(convert_error)?;
        let service = InventoryService::new(runtime.clone(), restore, absent).map_err(convert_error)?;
        let skips_indexes = self.defect == Some(Defect::SkipIndexListing);
        let listener = Arc::new(InventoryFilter { service: service.clone(), disk_version, skips_indexes });
        self.network.start_listener(Host::Metadata(0), &process, listener);
        let deadline = self.executor.get_time() + PROGRESS_TIMEOUT;
        let (mut restore, reports) = loop {
            match service.finish_collection() {
                Ok(collected) => break collected,
                Err(Obstacle::Wait(_)) if self.executor.get_time() < deadline => {
                    self.executor.sleep(POLL_INTERVAL).await
                }
                Err(Obstacle::Wait(reason) | Obstacle::Refusal(reason)) => return Err(convert_error(reason)),
            }
        };
        if let Some(other) = restore.find_superseding_backup(&reports).map_err(convert_error)? {
            return Err(convert_error(format_args!("{} counts as abandoned in favor of {other}", backup.id)));
        }
        let tier = restore
            .get_tier()
            .map_err(convert_error)?
            .expect("every backup follows the tier's configuration");
        if has_lost_tier {
            restore.omit_tier();
        } else if self.defect != Some(Defect::SkipTierListing) {
            let archive = Archive::new(Arc::new(self.tier.clone()), tier.archive);
            let listing = restore.list_copies(&runtime, &archive, Some(tier.revision), true, |warning| {
                tracing::warn!(warning)
            });
            restore = listing.await.map_err(convert_error)?;
        }
        let mut files = BTreeMap::new();
        let restored = restore.finish_restore(&runtime, reports, |file| _ = files.insert(file.file, file));
        self.consensus.replace_state(restored.map_err(convert_error)?.state.0.into_inner());
        if self.is_finalized() != backup_version.max(disk_version).is_current() {
            return Err(Violation::WrongRestore(format!(
                "the backup had the cluster version {backup_version}"
            )));
        } else if !self.is_finalized() {
            check_tables(&*self.consensus.get_view())?;
        }
        self.recorder.count_event("restored version", format_args!("{backup_version}, {disk_version}"));
        process.crash();
        (0..self.metadata_count).for_each(|index| self.start_metadata(index));
        Ok(files)
    }
}
