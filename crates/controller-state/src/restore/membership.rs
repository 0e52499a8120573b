//! Makes the records of servers and disks match those that have reported to a restore.

use std::collections::{BTreeMap, BTreeSet};

use stripefs_consensus::Transaction;
use stripefs_layout::{Epoch, ServerId, TargetId};
use stripefs_protocol::inventory::{MembershipSummary, RestoreHints, ServerContent};
use stripefs_protocol::metadata::{JoinCluster, MetadataError, RegisterServer, ServerState};

use super::RestoredDisks;
use crate::UpdateError;
use crate::record::tables::{COUNTERS, Counters, SERVERS, TARGET_COUNTS, TARGET_LINEAGES, TARGETS};
use crate::record::{DiskRun, ServerRecord, TargetCheck, TargetRecord};

/// The servers that a restore does not wait for, by name.
#[derive(Clone, Debug, Default)]
pub struct AbsentServers {
    /// They, or some of their disks, were lost with their data.
    pub lost: BTreeSet<String>,
    /// They were drained or removed since the backup.
    pub removed: BTreeSet<String>,
}

pub struct ServerReport {
    pub request: JoinCluster,
    /// In the order of the request's disks.
    pub hints: Vec<RestoreHints>,
    /// They count as absent.
    pub unusable_disks: BTreeSet<u128>,
}

pub fn find_newest_membership<'a>(
    reports: impl IntoIterator<Item = &'a ServerReport>,
) -> Option<&'a MembershipSummary> {
    let hints = reports.into_iter().flat_map(|report| &report.hints);
    // Within one epoch, servers only gain references.
    hints
        .filter_map(|hints| hints.membership.as_ref())
        .max_by_key(|summary| (summary.epoch, &summary.servers))
}

pub(super) fn create_target(server: ServerId, disk: u128) -> TargetRecord {
    let (usage, rollback_epoch) = Default::default();
    TargetRecord {
        server,
        disk,
        durable_counter: 0,
        usage,
        rollback_epoch,
        needs_rollback_check: false,
        is_lost: true,
    }
}

/// The disk's last process becomes its only known run, so that its registration finds no rollback.
fn adopt_last_run(
    transaction: &mut dyn Transaction,
    (id, target): (TargetId, &TargetRecord),
    incarnation: Option<u64>,
    registration: Epoch,
) -> Result<(), UpdateError> {
    let mut lineage = TARGET_LINEAGES.get_row(transaction, &id)?.unwrap_or_default();
    let retained_epochs = lineage.runs.pop().map(|run| run.retained_epochs).unwrap_or_default();
    let rollback_epoch = target.rollback_epoch;
    let create_run =
        |incarnation| DiskRun { incarnation, registration, end_counter: 0, rollback_epoch, retained_epochs };
    lineage.runs = Vec::from_iter(incarnation.map(create_run));
    // A rebuilt write set can have both the source and the destination of a move.
    lineage.add_check(TargetCheck::FailureDomain);
    TARGET_LINEAGES.put_row(transaction, &id, &lineage);
    Ok(())
}

pub(super) fn create_server(name: &str) -> ServerRecord {
    ServerRecord {
        name: name.into(),
        address: ([0, 0, 0, 0], 0).into(),
        failure_domain: name.into(),
        pool: None,
        state: ServerState::Removed,
        drain_budget: None,
        registration: Epoch::default(),
        incarnations: Vec::new(),
        omitted_targets: Vec::new(),
    }
}

/// Records by their ID. `None` is an ID of the earlier cluster whose owner is unknown.
struct Slots<T>(Vec<Option<T>>);

impl<T> Slots<T> {
    /// Exceeds the IDs of any cluster, and bounds the memory that a label can claim.
    const MAX_COUNT: u32 = 1 << 20;

    fn new<K>(rows: Vec<(K, T)>, used_count: u32) -> Self {
        let mut slots = Vec::from_iter(rows.into_iter().map(|(_, row)| Some(row)));
        slots.resize_with(slots.len().max(used_count.min(Self::MAX_COUNT) as usize), || None);
        Self(slots)
    }

    fn list_unknown_ids(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.0).filter(|(_, slot)| slot.is_none()).map(|(id, _)| id)
    }

    /// Returns the record that `matches`. Without one, `new` gets `earlier_id` if that is free, and else an unused ID.
    fn find_or_insert(
        &mut self,
        matches: impl Fn(&T) -> bool,
        earlier_id: Option<u32>,
        new: T,
    ) -> (u32, &mut T) {
        let known_index = self.0.iter().position(|slot| slot.as_ref().is_some_and(&matches));
        let earlier_index =
            earlier_id.map(|id| id as usize).filter(|&index| matches!(self.0.get(index), Some(None)));
        let index = known_index.or(earlier_index).unwrap_or_else(|| {
            self.0.push(None);
            self.0.len() - 1
        });
        (index as u32, self.0[index].get_or_insert(new))
    }
}

struct Membership {
    servers: Slots<ServerRecord>,
    targets: Slots<TargetRecord>,
    /// According to the backup.
    referenced_targets: BTreeSet<TargetId>,
    disks: RestoredDisks,
}

impl Membership {
    fn add_report(
        &mut self,
        transaction: &mut dyn Transaction,
        report: &ServerReport,
    ) -> Result<(), UpdateError> {
        let RegisterServer { name, address, failure_domain, pool, disks, .. } = report.request.server.clone();
        let earlier_id = report.hints.iter().find_map(|hints| Some(hints.ids?.0.0));
        let (id, server) =
            self.servers.find_or_insert(|server| server.name == name, earlier_id, create_server(&name));
        let server_id = ServerId(id);
        (server.address, server.failure_domain, server.pool) = (address, failure_domain, pool);
        if server.state == ServerState::Removed {
            server.state = ServerState::Active;
        }
        for (((identity, usage), label), hints) in
            disks.into_iter().zip(&report.request.disks).zip(&report.hints)
        {
            let (disk, earlier_id) = (identity.disk, hints.ids.map(|(_, target)| target.0));
            if report.unusable_disks.contains(&disk) {
                continue;
            }
            let is_known = self.targets.0.iter().flatten().any(|target| target.disk == disk);
            let (id, target) = self.targets.find_or_insert(
                |target| target.disk == disk,
                earlier_id,
                create_target(server_id, disk),
            );
            if is_known || earlier_id == Some(id) {
                self.disks.present_targets.insert(TargetId(id));
            }
            if target.server != server_id || self.disks.targets.insert(disk, TargetId(id)).is_some() {
                let owner = target.server;
                let reason = format!(
                    "storage server {name:?} has a copy of disk {disk:032x} of storage server {owner}"
                );
                return Err(MetadataError::InvalidRequest(reason).into());
            }
            (target.usage, target.is_lost) = (usage, false);
            let incarnation = label.incarnations.last().copied();
            adopt_last_run(transaction, (TargetId(id), target), incarnation, server.registration)?;
        }
        Ok(())
    }

    /// Returns whether `server` lacks disks, but none with data. A target whose owner is unknown may be one of them.
    fn lacks_only_rebuilt_targets(&self, server: ServerId, summary: &MembershipSummary) -> bool {
        let targets = (0..).map(TargetId).zip(&self.targets.0).filter(|(id, target)| {
            !self.disks.present_targets.contains(id)
                && target.as_ref().is_none_or(|target| target.server == server)
        });
        let absent_targets = Vec::from_iter(targets.map(|(id, _)| id));
        !absent_targets.is_empty() && absent_targets.into_iter().all(|id| summary.is_target_rebuilt(id))
    }

    /// Runs after all reports are added.
    fn find_bypassed_targets(&self, reports: &[ServerReport]) -> BTreeSet<TargetId> {
        let disks = reports.iter().flat_map(|report| report.request.server.disks.iter().zip(&report.hints));
        let last_restore = disks.clone().filter_map(|(_, hints)| hints.ancestry.get_last_restore()).max();
        let summary = find_newest_membership(reports);
        let targets = disks.filter_map(|((identity, _), hints)| {
            let target = *self.disks.targets.get(&identity.disk)?;
            let is_rebuilt = summary.is_some_and(|summary| summary.is_target_rebuilt(target));
            (is_rebuilt || hints.ancestry.get_last_restore() < last_restore).then_some(target)
        });
        targets.collect()
    }

    /// Renames the outdated domains of absent servers, because a repeated restore reads the summary of this state.
    fn separate_absent_domains(&mut self, reports: &[ServerReport], summary: &MembershipSummary) {
        let mut last_domains = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, server) in (0..).map(ServerId).zip(&self.servers.0) {
            let Some(server) = server else { continue };
            last_domains.entry(server.failure_domain.clone()).or_default().insert(summary.get_domain(id));
        }
        for (id, server) in (0..).map(ServerId).zip(&mut self.servers.0) {
            if let Some(server) = server
                && last_domains[&server.failure_domain].len() > 1
                && reports.iter().all(|report| report.request.server.name != server.name)
            {
                server.failure_domain = format!("{}.{}", server.failure_domain, summary.get_domain(id));
            }
        }
    }

    /// Runs after all reports are added, while the absent servers and targets have their records of the backup.
    fn count_losses(&mut self, reports: &[ServerReport], absent: &AbsentServers) {
        let summary = find_newest_membership(reports);
        let get_content = |id: u32| summary.and_then(|summary| summary.servers.get(id as usize).copied());
        // Two servers may hold a whole write set unless they shared a domain both at the backup and at the loss.
        let get_domain = |id: u32, server: &ServerRecord| {
            (server.failure_domain.clone(), summary.map(|summary| summary.get_domain(ServerId(id))))
        };
        let mut unrepaired_servers = BTreeSet::new();
        for (id, target) in (0..).map(TargetId).zip(&self.targets.0) {
            let Some(target) = target else { continue };
            let Some(Some(server)) = self.servers.0.get(target.server.0 as usize) else { continue };
            if target.disk == 0 {
                self.disks.earlier_placeholders.insert(id);
            } else if (target.is_lost || server.state == ServerState::Removed)
                && self.referenced_targets.contains(&id)
                && get_content(target.server.0).is_none_or(|content| content == ServerContent::Lost)
            {
                self.disks.earlier_losses.insert(id, get_domain(target.server.0, server));
                unrepaired_servers.insert(target.server.0);
            }
        }
        let (mut lost_domains, mut unknown_count, mut unknown_names) =
            (BTreeSet::new(), 0, absent.lost.clone());
        for (id, server) in (0..).zip(&self.servers.0) {
            // A server that was removed before its data was rebuilt is as lost as one that has failed.
            let had_data = get_content(id) >= Some(ServerContent::Referenced);
            let Some(server) = server else {
                unknown_count += usize::from(had_data);
                continue;
            };
            let has_reported = reports.iter().any(|report| report.request.server.name == server.name);
            let has_lost_data = get_content(id) == Some(ServerContent::Lost) || (had_data && !has_reported);
            let is_complete = has_reported
                && summary.is_some_and(|summary| self.lacks_only_rebuilt_targets(ServerId(id), summary));
            if (unknown_names.remove(&server.name) && !is_complete)
                || (has_lost_data && !unrepaired_servers.contains(&id))
            {
                lost_domains.insert(get_domain(id, server));
            }
        }
        self.disks.earlier_losses.retain(|_, domain| !lost_domains.contains(domain));
        self.disks.lost_domain_count = lost_domains.len() + unknown_count.max(unknown_names.len());
    }
}

/// Servers and targets keep the IDs on their disks. Those without one get unused IDs in the order of `reports`. Every
/// other server counts as removed.
pub fn restore_membership(
    transaction: &mut dyn Transaction,
    reports: &[ServerReport],
    absent: &AbsentServers,
) -> Result<RestoredDisks, UpdateError> {
    let summary = find_newest_membership(reports);
    let (mut server_count, mut target_count) = summary.map_or((0, 0), |summary| {
        (summary.server_count.max(summary.servers.len() as u32), summary.target_count)
    });
    for (server, target) in reports.iter().flat_map(|report| &report.hints).filter_map(|hints| hints.ids) {
        (server_count, target_count) =
            (server_count.max(server.get_next().0), target_count.max(target.get_next().0));
    }
    let counts = TARGET_COUNTS.scan_rows(transaction, &(), None, usize::MAX)?.into_iter();
    let mut membership = Membership {
        servers: Slots::new(SERVERS.scan_rows(transaction, &(), None, usize::MAX)?, server_count),
        targets: Slots::new(TARGETS.scan_rows(transaction, &(), None, usize::MAX)?, target_count),
        referenced_targets: counts
            .filter(|(_, counts)| counts.referenced_replica_count > 0)
            .map(|(id, _)| id)
            .collect(),
        disks: RestoredDisks::default(),
    };
    reports.iter().try_for_each(|report| membership.add_report(transaction, report))?;
    membership.count_losses(reports, absent);
    membership.disks.bypassed_targets = membership.find_bypassed_targets(reports);
    let restores =
        reports.iter().flat_map(|report| &report.hints).filter_map(|hints| hints.ancestry.get_last_restore());
    membership.disks.last_restore_epoch = restores.map(|(epoch, _)| epoch).max().unwrap_or_default();
    let is_empty = |target| summary.is_some_and(|summary| summary.is_target_rebuilt(target));
    let targets = (0..membership.targets.0.len() as u32).map(TargetId);
    let absent_targets = Vec::from_iter(targets.filter(|id| !membership.disks.present_targets.contains(id)));
    // The summaries of version 4 do not show a placeholder as empty.
    membership.disks.has_all_targets = absent_targets.len() <= 1 || absent_targets.into_iter().all(is_empty);
    if let Some(summary) = summary {
        membership.separate_absent_domains(reports, summary);
    }

    let Membership { mut servers, targets, mut disks, .. } = membership;
    for name in absent.lost.iter().chain(&absent.removed) {
        // Which removed server has which of these IDs makes no difference.
        let unknown_id = servers.list_unknown_ids().next();
        servers.find_or_insert(|server| server.name == *name, unknown_id, create_server(name));
    }
    disks.server_count = servers.0.len() as u32;
    (disks.placeholder_server, disks.placeholder_target) =
        (ServerId(disks.server_count), TargetId(targets.0.len() as u32));
    for (id, server) in (0..).map(ServerId).zip(servers.0) {
        let mut server = server.unwrap_or_else(|| create_server(ServerRecord::PLACEHOLDER_NAME));
        if reports.iter().all(|report| report.request.server.name != server.name) {
            server.state = ServerState::Removed;
        }
        if server.is_placeholder() {
            disks.placeholder_server = id;
        }
        SERVERS.put_row(transaction, &id, &server);
    }
    for (id, target) in (0..).map(TargetId).zip(targets.0) {
        // Nothing references or shows an unknown target. Its record only keeps its ID from being reused.
        // The targets of the placeholder server stay empty in later summaries.
        let is_placeholder = is_empty(id) && disks.placeholder_server.0 < disks.server_count;
        let server = if is_placeholder { disks.placeholder_server } else { ServerId::default() };
        let mut target = target.unwrap_or_else(|| create_target(server, 0));
        if !disks.targets.contains_key(&target.disk) {
            // The disk may be newer than this state. If it returns, it is unknown, and so is refused with its data.
            (target.disk, target.is_lost) = (0, true);
        }
        TARGETS.put_row(transaction, &id, &target);
    }
    let mut counters = Counters::load(transaction)?;
    counters.membership_revision += 1;
    COUNTERS.put_row(transaction, &(), &counters);
    Ok(disks)
}
