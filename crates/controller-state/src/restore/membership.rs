//! Makes the records of servers and disks match those that have reported to a restore.

use std::collections::{BTreeMap, BTreeSet};

use stripefs_consensus::Transaction;
use stripefs_layout::{DEFAULT_COPY_COUNT, Epoch, ServerId, TargetId};
use stripefs_protocol::metadata::{JoinCluster, MetadataError, RegisterServer, ServerState};

use crate::UpdateError;
use crate::record::tables::{COUNTERS, Counters, SERVERS, TARGET_LINEAGES, TARGETS};
use crate::record::{DiskRun, FileRecord, ServerRecord, TargetCheck, TargetRecord};

/// The servers that a restore does not wait for, by name.
#[derive(Clone, Debug, Default)]
pub struct AbsentServers {
    /// They, or some of their disks, were lost with their data.
    pub lost: BTreeSet<String>,
    /// They hold no data that any file needs.
    pub removed: BTreeSet<String>,
}

#[derive(Default)]
pub struct RestoredDisks {
    /// By the ID of each disk that has reported.
    pub targets: BTreeMap<u128, TargetId>,
    /// The failure domains in which a disk with data is missing.
    pub lost_domain_count: usize,
    pub(super) server_count: u32,
    /// The targets of the backup that have reported.
    pub(super) present_targets: BTreeSet<TargetId>,
    /// Holds whatever no disk has. It exists only if a record names it.
    pub(super) placeholder_target: TargetId,
    pub(super) placeholder_server: ServerId,
}

fn create_target(server: ServerId, disk: u128) -> TargetRecord {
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

/// What the missing disks mean for one file.
pub(super) struct DiskLoss<'a> {
    disks: &'a RestoredDisks,
    /// A whole write set of the file may be on them.
    pub can_hide_objects: bool,
}

impl RestoredDisks {
    /// Returns whether a whole write set of some file may be on the missing disks.
    pub fn can_hide_objects(&self) -> bool {
        self.lost_domain_count >= DEFAULT_COPY_COUNT.into()
    }

    pub(super) fn assess_loss(&self, record: &FileRecord) -> DiskLoss<'_> {
        let has_frozen_objects = record.are_frozen_objects_read();
        let copy_count = if has_frozen_objects {
            DEFAULT_COPY_COUNT
        } else {
            record.get_min_copy_count(DEFAULT_COPY_COUNT)
        };
        DiskLoss { disks: self, can_hide_objects: self.lost_domain_count >= copy_count.into() }
    }
}

impl DiskLoss<'_> {
    /// `target` is an ID of the earlier cluster, which matches the restored one only for the backup's targets.
    pub fn may_be_lost(&self, target: TargetId) -> bool {
        self.disks.lost_domain_count > 0 && !self.disks.present_targets.contains(&target)
    }

    pub fn use_placeholder_target(&self, transaction: &mut dyn Transaction) -> TargetId {
        let &RestoredDisks { placeholder_target, placeholder_server, .. } = self.disks;
        TARGETS.put_row(transaction, &placeholder_target, &create_target(placeholder_server, 0));
        placeholder_target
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

/// Returns the server `name`, after adding it as a removed one if it is new.
fn find_or_add_server(servers: &mut Vec<ServerRecord>, name: &str) -> usize {
    servers.iter().position(|server| server.name == name).unwrap_or_else(|| {
        servers.push(ServerRecord {
            name: name.into(),
            address: ([0, 0, 0, 0], 0).into(),
            failure_domain: name.into(),
            pool: None,
            state: ServerState::Removed,
            drain_budget: None,
            registration: Epoch::default(),
            incarnations: Vec::new(),
            omitted_targets: Vec::new(),
        });
        servers.len() - 1
    })
}

/// The new servers among `reports` get their IDs in that order. Every other server counts as removed.
pub fn restore_membership(
    transaction: &mut dyn Transaction,
    reports: &[JoinCluster],
    absent: &AbsentServers,
) -> Result<RestoredDisks, UpdateError> {
    // IDs are consecutive, so they index these lists.
    let (_, mut servers): (Vec<_>, Vec<_>) =
        SERVERS.scan_rows(transaction, &(), None, usize::MAX)?.into_iter().unzip();
    let (_, mut targets): (Vec<_>, Vec<_>) =
        TARGETS.scan_rows(transaction, &(), None, usize::MAX)?.into_iter().unzip();
    let (mut disks, mut lost_domains) = (RestoredDisks::default(), BTreeSet::new());
    for JoinCluster { server: report, disks: labels, .. } in reports {
        let RegisterServer { name, address, failure_domain, pool, .. } = report.clone();
        let index = find_or_add_server(&mut servers, &name);
        let (server_id, server) = (ServerId(index as u32), &mut servers[index]);
        (server.address, server.failure_domain, server.pool) = (address, failure_domain, pool);
        if server.state == ServerState::Removed {
            server.state = ServerState::Active;
        }
        for (&(identity, usage), label) in report.disks.iter().zip(labels) {
            let known_index = targets.iter().position(|target| target.disk == identity.disk);
            let id = TargetId(known_index.unwrap_or(targets.len()) as u32);
            match known_index {
                Some(_) => _ = disks.present_targets.insert(id),
                None => targets.push(create_target(server_id, identity.disk)),
            }
            let target = &mut targets[id.0 as usize];
            if target.server != server_id || disks.targets.insert(identity.disk, id).is_some() {
                let (disk, owner) = (identity.disk, target.server);
                let reason = format!(
                    "storage server {name:?} has a copy of disk {disk:032x} of storage server {owner}"
                );
                return Err(MetadataError::InvalidRequest(reason).into());
            }
            (target.usage, target.is_lost) = (usage, false);
            adopt_last_run(
                transaction,
                (id, target),
                label.incarnations.last().copied(),
                server.registration,
            )?;
        }
    }
    absent.lost.iter().chain(&absent.removed).for_each(|name| _ = find_or_add_server(&mut servers, name));
    for (id, server) in (0..).map(ServerId).zip(&mut servers) {
        let report = reports.iter().find(|report| report.server.name == server.name);
        if absent.lost.contains(&server.name) {
            lost_domains.insert(server.failure_domain.clone());
            disks.placeholder_server = id;
        }
        if report.is_none() {
            server.state = ServerState::Removed;
            disks.placeholder_server = id;
        }
        SERVERS.put_row(transaction, &id, server);
    }
    for (id, target) in (0..).map(TargetId).zip(&mut targets) {
        if !disks.targets.contains_key(&target.disk) {
            // The disk may be newer than this state. If it returns, it is unknown, and so is refused with its data.
            (target.disk, target.is_lost) = (0, true);
        }
        TARGETS.put_row(transaction, &id, target);
    }
    let mut counters = Counters::load(transaction)?;
    counters.membership_revision += 1;
    COUNTERS.put_row(transaction, &(), &counters);
    let (server_count, placeholder_target) = (servers.len() as u32, TargetId(targets.len() as u32));
    Ok(RestoredDisks { lost_domain_count: lost_domains.len(), server_count, placeholder_target, ..disks })
}
