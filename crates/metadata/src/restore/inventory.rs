//! Stands in for the metadata leader, and collects the replicas of each storage server that tries to register.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_consensus::{StateBuilder, StoreError, decode_value};
use stripefs_controller_state::list_revoked_names;
use stripefs_controller_state::record::ServerRecord;
use stripefs_controller_state::record::tables::{Counters, RESTORED_BACKUPS, SERVERS, TARGETS};
use stripefs_controller_state::restore::{ServerReport, find_newest_membership};
use stripefs_layout::{BootTime, ClusterVersion, Epoch, TargetId};
use stripefs_protocol::Frame;
use stripefs_protocol::backup::BackupId;
use stripefs_protocol::inventory::{InventoryEntry, InventoryPart, LearnedSettings, ReportInventory};
use stripefs_protocol::metadata::{
    JoinCluster, MetadataError, MetadataRequest, ServerRequest, ServerState, SessionRequest, Suspension,
};
use stripefs_rpc::{Peer, Responder, Role, Service};
use stripefs_runtime::Runtime;

use super::fragments::store_page;
use super::{AbsentServers, EvidenceRow, Restore, ServerReports, StagedState};
use crate::failure::Result;

/// The backup does not name the servers that joined later. Each running one calls within this time.
const DISCOVERY_PERIOD: Duration = Duration::from_secs(3);
/// A server that sends no part of its inventory for this long counts as one that has not reported.
const PART_TIMEOUT: Duration = Duration::from_secs(20);

pub enum Obstacle {
    /// What the restore waits for, and what the operator can do. The text is empty if it only needs time.
    Wait(String),
    Refusal(String),
}

struct Report {
    server: ServerReport,
    /// `None` until the report is complete.
    settings: Option<LearnedSettings>,
    /// Releases up to 0.4.0 list no indexes, without which nothing proves that coded data is decodable.
    lists_indexes: bool,
    /// Why one of its disks could not be listed.
    listing_error: Option<String>,
    /// Of the last part, or of the server's first call. A server that keeps starting again does not advance it.
    progress_time: BootTime,
    /// The parts of this attempt, and the most of any attempt.
    part_counts: (u64, u64),
    /// The ID that one of its disks had. Servers and their first disks are numbered in the same order.
    first_target: TargetId,
}

struct Collection<S> {
    restore: Restore<S>,
    reports: BTreeMap<String, Report>,
    /// When each server that is still registered with the earlier cluster last called. Clients can write to those.
    heartbeat_times: BTreeMap<Arc<str>, BootTime>,
    discovery_end: BootTime,
    /// The servers with a disk whose data the backup cannot account for.
    returned_servers: BTreeSet<String>,
}

pub struct InventoryService<S = StateBuilder> {
    runtime: Runtime,
    /// The servers of the backup, each with the IDs of its disks.
    servers: Vec<(ServerRecord, Vec<u128>)>,
    known_disks: BTreeSet<u128>,
    backup_epoch: Epoch,
    /// The backup from which this backup's cluster was restored.
    earlier_backup: Option<BackupId>,
    absent: AbsentServers,
    revoked_names: BTreeSet<String>,
    collection: Mutex<Option<Collection<S>>>,
}

fn find_own_target(entry: &InventoryEntry) -> Option<TargetId> {
    let inventory = entry.content.get_object()?;
    inventory.write_set.iter().find(|(replica, _)| *replica == entry.replica).map(|(_, target)| *target)
}

impl<S: StagedState> Collection<S> {
    /// Returns what the server is to do: send its inventory, or wait.
    fn admit_server(
        &mut self,
        request: JoinCluster,
        unusable_disks: BTreeSet<u128>,
        now: BootTime,
    ) -> Suspension {
        let (progress_time, max_part_count) = match self.reports.get(&request.server.name) {
            Some(report) if report.settings.is_none() => (report.progress_time, report.part_counts.1),
            Some(report) if report.server.request.server.incarnation == request.server.incarnation => {
                return Suspension::Unverified;
            }
            Some(_) => (now, 0),
            None => {
                self.discovery_end = now + DISCOVERY_PERIOD;
                (now, 0)
            }
        };
        let name = request.server.name.clone();
        let report = Report {
            server: ServerReport { request, hints: Vec::new(), unusable_disks },
            settings: None,
            lists_indexes: false,
            listing_error: None,
            progress_time,
            part_counts: (0, max_part_count),
            first_target: TargetId(u32::MAX),
        };
        self.reports.insert(name, report);
        Suspension::Restoring
    }

    fn add_part(
        &mut self,
        ReportInventory { incarnation, part }: ReportInventory,
        now: BootTime,
    ) -> Result<()> {
        let report =
            self.reports.values_mut().find(|report| report.server.request.server.incarnation == incarnation);
        let report = report.ok_or(MetadataError::Suspended(Suspension::Restoring))?;
        report.part_counts.0 += 1;
        if report.part_counts.0 > report.part_counts.1 {
            (report.progress_time, report.part_counts.1) = (now, report.part_counts.0);
        }
        let (disk, entries) = match part {
            InventoryPart::Start(version) => {
                self.restore.disk_version =
                    self.restore.disk_version.max(version.min(ClusterVersion::CURRENT));
                report.lists_indexes = true;
                return Ok(());
            }
            InventoryPart::Indexes(pages) => {
                return self.restore.state.update_rows(|transaction| {
                    pages.iter().for_each(|page| store_page(transaction, page));
                    Ok(())
                });
            }
            InventoryPart::Replicas { .. } if !report.lists_indexes => return Ok(()),
            InventoryPart::Replicas { disk, entries } => (disk, entries),
            InventoryPart::Failure { disk, error } => {
                report.server.unusable_disks.insert(disk);
                report.listing_error = Some(format!("disk {disk:032x}: {error}"));
                return Ok(());
            }
            InventoryPart::End { hints, settings } => {
                (report.server.hints, report.settings) = (hints, Some(settings));
                return Ok(());
            }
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

impl<S: StagedState> InventoryService<S> {
    pub fn new(
        runtime: Runtime,
        restore: Restore<S>,
        absent: AbsentServers,
    ) -> Result<Arc<Self>, StoreError> {
        let view = restore.state.get_view();
        let targets = TARGETS.scan_rows(&*view, &(), None, usize::MAX)?;
        let servers = SERVERS.scan_rows(&*view, &(), None, usize::MAX)?.into_iter().map(|(id, server)| {
            let targets = targets.iter().filter(|(_, target)| target.server == id && !target.is_lost);
            (server, targets.map(|(_, target)| target.disk).collect())
        });
        let discovery_end = runtime.get_boot_time() + DISCOVERY_PERIOD;
        let collection = Collection {
            restore,
            reports: BTreeMap::new(),
            heartbeat_times: BTreeMap::new(),
            discovery_end,
            returned_servers: BTreeSet::new(),
        };
        let (revoked_names, collection) = (list_revoked_names(&*view)?, Mutex::new(Some(collection)));
        Ok(Arc::new(Self {
            runtime,
            servers: servers.collect(),
            known_disks: targets.iter().map(|(_, target)| target.disk).collect(),
            backup_epoch: Counters::load(&*view)?.last_epoch,
            // The last is this backup.
            earlier_backup: RESTORED_BACKUPS
                .get_row(&*view, &())?
                .unwrap_or_default()
                .into_iter()
                .nth_back(1),
            absent,
            revoked_names,
            collection,
        }))
    }

    fn is_removed(&self, name: &str) -> bool {
        self.absent.removed.contains(name)
            || self
                .servers
                .iter()
                .any(|(server, _)| server.name == name && server.state == ServerState::Removed)
    }

    /// Returns whether a disk is not mounted or not configured, or an empty one stands in for one of the backup.
    fn lacks_disk(&self, ServerReport { request, hints, .. }: &ServerReport) -> bool {
        let JoinCluster { server: report, disks: labels, .. } = request;
        let mut known = self.servers.iter().filter(|(server, _)| server.name == report.name);
        let is_absent = |disk: &u128| report.disks.iter().all(|(identity, _)| identity.disk != *disk);
        let used_count = labels.iter().filter(|label| label.metadata.position.is_some()).count();
        let labeled_count = hints.iter().filter(|hints| hints.ids.is_some()).count();
        !report.omitted_targets.is_empty()
            || hints.iter().any(|hints| hints.disk_count as usize > used_count.max(labeled_count))
            || (used_count < labels.len() && known.all(|(_, disks)| disks.iter().any(is_absent)))
    }

    /// Returns the disks that were absent from an earlier restore: they are older than the backup, yet unknown to it.
    fn list_returned_disks(&self, request: &JoinCluster) -> BTreeSet<u128> {
        let disks = request.server.disks.iter().zip(&request.disks).filter(|((identity, usage), label)| {
            usage.replica_count > 0
                && !self.known_disks.contains(&identity.disk)
                && (Epoch(1)..=self.backup_epoch).contains(&label.metadata.last_epoch)
        });
        disks.map(|((identity, _), _)| identity.disk).collect()
    }

    fn find_refusal(&self, collection: &Collection<S>) -> Option<String> {
        let names = Some(&collection.returned_servers).filter(|names| !names.is_empty())?;
        let backup =
            self.earlier_backup.map_or("the backup of that restore".into(), |backup| backup.to_string());
        Some(format!(
            "the storage servers {names:?} have disks that were absent from an earlier restore, and this backup is \
             from after it; restore {backup} to use their data, or name them with --lost to continue without it"
        ))
    }

    fn find_wait_reason(&self, collection: &Collection<S>) -> Option<String> {
        let now = self.runtime.get_boot_time();
        let is_alive =
            |report: &Report| report.settings.is_some() || now - report.progress_time < PART_TIMEOUT;
        let reports = BTreeMap::from_iter(collection.reports.iter().filter(|(_, report)| is_alive(report)));
        let running = collection.heartbeat_times.iter().filter(|(_, time)| now - **time < DISCOVERY_PERIOD);
        let running: Vec<_> = running.map(|(name, _)| name).collect();
        if !running.is_empty() {
            return Some(format!(
                "the storage servers {running:?} still serve the earlier cluster; restart them"
            ));
        } else if now < collection.discovery_end {
            return Some(String::new());
        }
        let servers = self.servers.iter().filter(|(server, _)| !server.is_placeholder());
        let names = servers.map(|(server, _)| &server.name).chain(collection.reports.keys());
        let is_awaited = |name: &&String| !self.is_removed(name) && !self.absent.lost.contains(*name);
        let silent = names.clone().filter(is_awaited).filter(|name| !reports.contains_key(name));
        let silent = Vec::from_iter(BTreeSet::from_iter(silent));
        let awaited = reports.iter().filter(|(name, _)| is_awaited(name));
        let partial: Vec<_> = awaited
            .clone()
            .filter(|(_, report)| self.lacks_disk(&report.server))
            .map(|(name, _)| name)
            .collect();
        let failure = awaited.clone().find_map(|(name, report)| Some((name, report.listing_error.as_ref()?)));
        let is_outdated = |report: &Report| report.settings.is_some() && !report.lists_indexes;
        let outdated: Vec<_> = reports.keys().filter(|name| is_outdated(reports[*name])).collect();
        let listing: Vec<_> = reports.keys().filter(|name| reports[*name].settings.is_none()).collect();
        let known: BTreeSet<_> = names
            .chain(reports.keys().copied())
            .chain(&self.absent.lost)
            .chain(&self.absent.removed)
            .collect();
        // The files' labels count the servers too, but a disk need not have a recent one.
        let server_count = find_newest_membership(reports.values().map(|report| &report.server))
            .map_or(collection.restore.highest_ids.lock().server_count, |summary| summary.server_count);
        let unknown_count = (server_count as usize).saturating_sub(known.len());
        let advice = "start them, or name them with --lost or --removed";
        if !outdated.is_empty() {
            Some(format!(
                "the storage servers {outdated:?} run an earlier release than this command; upgrade and restart them"
            ))
        } else if !silent.is_empty() {
            Some(format!("the storage servers {silent:?} have not reported; {advice}"))
        } else if !partial.is_empty() {
            Some(format!(
                "the storage servers {partial:?} lack a disk or have an empty one; restart them with it, or name them with --lost"
            ))
        } else if let Some((name, error)) = failure {
            Some(format!(
                "storage server {name:?} cannot list {error}; repair the disk and restart it, or name it with --lost"
            ))
        } else if !listing.is_empty() {
            Some(format!("the storage servers {listing:?} are listing their replicas"))
        } else {
            (unknown_count > 0).then(|| format!("{unknown_count} of the storage servers that joined after the backup have not reported; {advice}"))
        }
    }

    /// Ends the collection once it is complete.
    pub fn finish_collection(&self) -> Result<(Restore<S>, ServerReports), Obstacle> {
        let mut obstacle = None;
        let collection = self.collection.lock().take_if(|collection| {
            let refusal = self.find_refusal(collection).map(Obstacle::Refusal);
            obstacle = refusal.or_else(|| self.find_wait_reason(collection).map(Obstacle::Wait));
            obstacle.is_none()
        });
        let Collection { restore, reports, .. } =
            collection.ok_or(obstacle.unwrap_or(Obstacle::Wait(String::new())))?;
        let mut reports = Vec::from_iter(reports.into_values());
        reports.sort_by_key(|report| report.first_target);
        let (reports, settings) =
            reports.into_iter().filter_map(|report| Some((report.server, report.settings?))).unzip();
        Ok((restore, ServerReports { reports, settings, absent: self.absent.clone() }))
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
                    return Ok(collection.add_part(report, now)?);
                }
                MetadataRequest::Server(ServerRequest::JoinCluster(request)) => {
                    let (name, returned_disks) = (&request.server.name, self.list_returned_disks(&request));
                    let is_named = self.absent.lost.contains(name) || self.absent.removed.contains(name);
                    if !returned_disks.is_empty() && !is_named {
                        collection.returned_servers.insert(name.clone());
                    }
                    collection.heartbeat_times.remove(&peer.name);
                    if self.is_removed(name) {
                        Suspension::Unverified
                    } else {
                        collection.admit_server(request, returned_disks, now)
                    }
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

impl<S: StagedState> Service for InventoryService<S> {
    fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder) {
        let (runtime, peer) = (self.runtime.clone(), peer.clone());
        self.runtime.clone().spawn(async move {
            let result = runtime.run_blocking(move || self.answer_request(&peer, request)).await;
            responder.respond_with_frame(Frame::encode(&result));
        });
    }

    fn handle_message(self: Arc<Self>, _: &Peer, _: Frame) {}
}
