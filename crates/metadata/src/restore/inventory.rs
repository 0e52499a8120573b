//! Stands in for the metadata leader, and collects the replicas of each storage server that tries to register.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_consensus::{StoreError, decode_value};
use stripefs_controller_state::list_revoked_names;
use stripefs_controller_state::record::ServerRecord;
use stripefs_controller_state::record::tables::{SERVERS, TARGETS};
use stripefs_layout::{BootTime, TargetId};
use stripefs_protocol::Frame;
use stripefs_protocol::inventory::{InventoryContent, InventoryEntry, ReportInventory};
use stripefs_protocol::metadata::{
    JoinCluster, MetadataError, MetadataRequest, ServerRequest, ServerState, SessionRequest, Suspension,
};
use stripefs_rpc::{Peer, Responder, Role, Service};
use stripefs_runtime::Runtime;

use super::{AbsentServers, EvidenceRow, Restore, ServerReports};
use crate::failure::Result;

/// The backup does not name the servers that joined later. Each running one calls within this time.
const DISCOVERY_PERIOD: Duration = Duration::from_secs(3);

struct Report {
    request: JoinCluster,
    is_complete: bool,
    /// The ID that one of its disks had. Servers and their first disks are numbered in the same order.
    first_target: TargetId,
}

struct Collection {
    restore: Restore,
    reports: BTreeMap<String, Report>,
    /// When each server that is still registered with the earlier cluster last called. Clients can write to those.
    heartbeat_times: BTreeMap<Arc<str>, BootTime>,
    discovery_end: BootTime,
}

pub struct InventoryService {
    runtime: Runtime,
    /// The servers of the backup, each with the IDs of its disks.
    servers: Vec<(ServerRecord, Vec<u128>)>,
    absent: AbsentServers,
    revoked_names: BTreeSet<String>,
    collection: Mutex<Option<Collection>>,
}

fn find_own_target(entry: &InventoryEntry) -> Option<TargetId> {
    let InventoryContent::Object(inventory) = &entry.content else { return None };
    inventory.write_set.iter().find(|(replica, _)| *replica == entry.replica).map(|(_, target)| *target)
}

impl Collection {
    /// Returns what the server is to do: send its inventory, or wait.
    fn admit_server(&mut self, request: JoinCluster, now: BootTime) -> Suspension {
        let is_reported = |report: &Report| {
            report.is_complete && report.request.server.incarnation == request.server.incarnation
        };
        if self.reports.get(&request.server.name).is_some_and(is_reported) {
            return Suspension::Unverified;
        }
        let (name, first_target) = (request.server.name.clone(), TargetId(u32::MAX));
        self.reports.insert(name, Report { request, is_complete: false, first_target });
        self.discovery_end = now + DISCOVERY_PERIOD;
        Suspension::Restoring
    }

    fn add_page(&mut self, ReportInventory { incarnation, page }: ReportInventory) -> Result<()> {
        let report =
            self.reports.values_mut().find(|report| report.request.server.incarnation == incarnation);
        let report = report.ok_or(MetadataError::Suspended(Suspension::Restoring))?;
        let Some((disk, entries)) = page else {
            report.is_complete = true;
            return Ok(());
        };
        let entries: Vec<InventoryEntry> = decode_value(&entries)?;
        report.first_target = entries.iter().filter_map(find_own_target).fold(report.first_target, Ord::min);
        self.restore.state.update_rows(|transaction| {
            for entry in entries {
                self.restore.highest_ids.lock().add_entry(&entry);
                let file = entry.file;
                EvidenceRow::Replica { disk, entry }.put_row(transaction, file);
            }
            Ok(())
        })
    }
}

impl InventoryService {
    pub fn new(runtime: Runtime, restore: Restore, absent: AbsentServers) -> Result<Arc<Self>, StoreError> {
        let view = restore.state.get_view();
        let targets = TARGETS.scan_rows(&*view, &(), None, usize::MAX)?;
        let servers = SERVERS.scan_rows(&*view, &(), None, usize::MAX)?.into_iter().map(|(id, server)| {
            let targets = targets.iter().filter(|(_, target)| target.server == id && !target.is_lost);
            (server, targets.map(|(_, target)| target.disk).collect())
        });
        let discovery_end = runtime.get_boot_time() + DISCOVERY_PERIOD;
        let collection =
            Collection { restore, reports: BTreeMap::new(), heartbeat_times: BTreeMap::new(), discovery_end };
        let (revoked_names, collection) = (list_revoked_names(&*view)?, Mutex::new(Some(collection)));
        Ok(Arc::new(Self { runtime, servers: servers.collect(), absent, revoked_names, collection }))
    }

    fn is_removed(&self, name: &str) -> bool {
        self.absent.removed.contains(name)
            || self
                .servers
                .iter()
                .any(|(server, _)| server.name == name && server.state == ServerState::Removed)
    }

    /// Returns whether a disk is not mounted, or an empty one stands in for one of the backup.
    fn lacks_disk(&self, JoinCluster { server: report, disks: labels, .. }: &JoinCluster) -> bool {
        let known = self.servers.iter().filter(|(server, _)| server.name == report.name);
        let is_absent = |disk: &u128| report.disks.iter().all(|(identity, _)| identity.disk != *disk);
        let has_unused_disk = labels.iter().any(|label| label.metadata.position.is_none());
        !report.omitted_targets.is_empty()
            || (has_unused_disk && known.clone().all(|(_, disks)| disks.iter().any(is_absent)))
    }

    /// Returns what the restore waits for, and what the operator can do. The text is empty if it only needs time.
    fn find_obstacle(&self, collection: &Collection) -> Option<String> {
        let (now, reports) = (self.runtime.get_boot_time(), &collection.reports);
        let running = collection.heartbeat_times.iter().filter(|(_, time)| now - **time < DISCOVERY_PERIOD);
        let running: Vec<_> = running.map(|(name, _)| name).collect();
        if !running.is_empty() {
            return Some(format!(
                "the storage servers {running:?} still serve the earlier cluster; restart them"
            ));
        } else if now < collection.discovery_end {
            return Some(String::new());
        }
        let names = self.servers.iter().map(|(server, _)| &server.name);
        let is_awaited = |name: &&String| !self.is_removed(name) && !self.absent.lost.contains(*name);
        let silent: Vec<_> =
            names.clone().filter(is_awaited).filter(|name| !reports.contains_key(*name)).collect();
        let partial: Vec<_> = reports
            .keys()
            .filter(is_awaited)
            .filter(|name| self.lacks_disk(&reports[*name].request))
            .collect();
        let listing: Vec<_> = reports.keys().filter(|name| !reports[*name].is_complete).collect();
        let known: BTreeSet<_> =
            names.chain(reports.keys()).chain(&self.absent.lost).chain(&self.absent.removed).collect();
        let unknown_count =
            (collection.restore.highest_ids.lock().server_count as usize).saturating_sub(known.len());
        let advice = "start them, or name them with --lost or --removed";
        if !silent.is_empty() {
            Some(format!("the storage servers {silent:?} have not reported; {advice}"))
        } else if !partial.is_empty() {
            Some(format!(
                "the storage servers {partial:?} lack a disk or have an empty one; restart them with it, or name them with --lost"
            ))
        } else if !listing.is_empty() {
            Some(format!("the storage servers {listing:?} are listing their replicas"))
        } else {
            (unknown_count > 0).then(|| format!("{unknown_count} of the storage servers that joined after the backup have not reported; {advice}"))
        }
    }

    /// Ends the collection once it is complete. Otherwise returns the reason to wait, which may be empty.
    pub fn finish_collection(&self) -> Result<(Restore, ServerReports), String> {
        let mut obstacle = None;
        let collection = self.collection.lock().take_if(|collection| {
            obstacle = self.find_obstacle(collection);
            obstacle.is_none()
        });
        let Collection { restore, reports, .. } = collection.ok_or(obstacle.unwrap_or_default())?;
        let mut reports = Vec::from_iter(reports.into_values());
        reports.sort_by_key(|report| report.first_target);
        let reports = reports.into_iter().map(|report| report.request).collect();
        Ok((restore, ServerReports { reports, absent: self.absent.clone() }))
    }

    fn answer_request(&self, peer: &Peer, request: Frame) -> Result<(), MetadataError> {
        let (mut collection, now) = (self.collection.lock(), self.runtime.get_boot_time());
        let is_server = peer.role == Role::Server && !self.revoked_names.contains(&*peer.name);
        let collection =
            collection.as_mut().filter(|_| is_server).ok_or(MetadataError::NotLeader { leader: None })?;
        let suspension =
            match request.decode().map_err(|error| MetadataError::InvalidRequest(error.to_string()))? {
                MetadataRequest::Session(
                    SessionRequest::CheckLeader(_) | SessionRequest::WaitForLeadership(_),
                ) => return Ok(()),
                MetadataRequest::Server(ServerRequest::ReportInventory(report)) => {
                    return Ok(collection.add_page(report)?);
                }
                MetadataRequest::Server(ServerRequest::JoinCluster(request))
                    if !self.is_removed(&request.server.name) =>
                {
                    collection.heartbeat_times.remove(&peer.name);
                    collection.admit_server(request, now)
                }
                MetadataRequest::Server(ServerRequest::Heartbeat(_)) => {
                    collection.heartbeat_times.insert(peer.name.clone(), now);
                    Suspension::Restoring
                }
                _ => Suspension::Unverified,
            };
        Err(MetadataError::Suspended(suspension))
    }
}

impl Service for InventoryService {
    fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder) {
        let (runtime, peer) = (self.runtime.clone(), peer.clone());
        self.runtime.clone().spawn(async move {
            let result = runtime.run_blocking(move || self.answer_request(&peer, request)).await;
            responder.respond_with_frame(Frame::encode(&result));
        });
    }

    fn handle_message(self: Arc<Self>, _: &Peer, _: Frame) {}
}
