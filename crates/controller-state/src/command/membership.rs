//! Registration of servers and disks, and changes of their state.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stripefs_consensus::{StoreError, Transaction};
use stripefs_layout::{Epoch, ServerId, TargetId};
use stripefs_protocol::metadata::{MetadataError, RegisterServer, ServerState, SetServerState, TargetUsage};

use crate::UpdateError;
use crate::record::tables::*;
use crate::record::{ServerRecord, TargetMembership, TargetRecord};

/// A delayed registration from one of this many earlier processes of a server is recognized.
const MAX_INCARNATION_COUNT: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Register {
    pub request: RegisterServer,
    /// The counter that the leader last heard from each of `request.disks`, which may be ahead of its record.
    pub observed_counters: Vec<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatSample {
    pub target: TargetId,
    pub registration: Epoch,
    pub durable_counter: u64,
    pub usage: TargetUsage,
}

fn refuse_request<T>(reason: String) -> Result<T, UpdateError> {
    Err(MetadataError::InvalidRequest(reason).into())
}

pub(super) fn store_membership_change(transaction: &mut dyn Transaction, mut counters: Counters) {
    counters.membership_revision += 1;
    COUNTERS.put_row(transaction, &(), &counters);
}

pub fn register_server(transaction: &mut dyn Transaction, register: Register) -> Result<(), UpdateError> {
    let Register { request, observed_counters } = register;
    let RegisterServer {
        name,
        incarnation,
        previous_registration,
        address,
        failure_domain,
        pool,
        disks,
        omitted_targets,
    } = request;
    let servers = SERVERS.scan_rows(transaction, &(), None, usize::MAX)?;
    let (server, state, current, mut incarnations) =
        match servers.iter().find(|(_, server)| server.name == name) {
            Some((id, server)) => (*id, server.state, server.registration, server.incarnations.clone()),
            None => (ServerId(servers.len() as u32), ServerState::Active, Epoch::default(), Vec::new()),
        };
    if state == ServerState::Removed {
        let retention = crate::restore::get_retention(transaction)?;
        let advice = if retention.is_some_and(|retention| retention.absent_servers.contains(&server)) {
            "the metadata restore has lacked it, so keep its disks, and repeat that restore with them to recover their data"
        } else {
            "use another name and empty disks"
        };
        return refuse_request(format!("storage server {name:?} was removed; {advice}"));
    } else if incarnations.last() == Some(&incarnation) {
        return Ok(());
    } else if incarnations.contains(&incarnation) {
        return refuse_request(format!("a later process has registered as storage server {name:?}"));
    } else if previous_registration != current {
        return Err(MetadataError::StaleRegistration { current }.into());
    }
    incarnations.push(incarnation);
    incarnations.drain(..incarnations.len().saturating_sub(MAX_INCARNATION_COUNT));
    let mut counters = Counters::load(transaction)?;
    let registration = counters.allocate_epoch();

    let mut targets: BTreeMap<_, _> =
        TARGETS.scan_rows(transaction, &(), None, usize::MAX)?.into_iter().collect();
    targets.values_mut().filter(|target| target.server == server).for_each(|target| target.is_lost = true);
    for ((identity, usage), observed_counter) in disks.into_iter().zip(observed_counters) {
        let disk = identity.disk;
        let known_id = targets.iter().find(|(_, target)| target.disk == disk).map(|(id, _)| *id);
        if known_id.is_none() && usage.replica_count > 0 {
            // Accepting the disk would delete all of its replicas as orphans.
            return refuse_request(format!(
                "disk {disk:032x} holds replicas of another cluster, or was absent from a restore of the metadata"
            ));
        }
        let id = known_id.unwrap_or(TargetId(targets.len() as u32));
        let target = targets.entry(id).or_insert(TargetRecord {
            server,
            disk,
            durable_counter: 0,
            usage,
            rollback_epoch: Epoch::default(),
            needs_rollback_check: false,
            is_lost: true,
        });
        if target.server != server {
            let owner = target.server;
            return refuse_request(format!(
                "disk {disk:032x} belongs to storage server {owner}, not {name:?}"
            ));
        } else if !target.is_lost {
            return refuse_request(format!("disk {disk:032x} is listed twice"));
        }
        if identity.durable_counter < target.durable_counter.max(observed_counter) {
            (target.rollback_epoch, target.needs_rollback_check) = (registration, true);
        }
        (target.durable_counter, target.usage, target.is_lost) = (identity.durable_counter, usage, false);
    }
    for (id, target) in targets.iter().filter(|(_, target)| target.server == server) {
        TARGETS.put_row(transaction, id, target);
    }
    let drain_budget = servers.iter().find(|(id, _)| *id == server).and_then(|(_, old)| old.drain_budget);
    let record = ServerRecord {
        name,
        address,
        failure_domain,
        pool,
        state,
        drain_budget,
        registration,
        incarnations,
        omitted_targets,
    };
    SERVERS.put_row(transaction, &server, &record);
    store_membership_change(transaction, counters);
    Ok(())
}

pub fn set_server_state(
    transaction: &mut dyn Transaction,
    request: &SetServerState,
) -> Result<(), UpdateError> {
    let mut counters = Counters::load(transaction)?;
    for id in &request.servers {
        let mut server = SERVERS.get_row(transaction, id)?.ok_or(MetadataError::UnknownServer(*id))?;
        match (server.state, request.state) {
            (ServerState::Removed, ServerState::Draining) => {
                return refuse_request(format!("storage server {id} was removed, so it cannot be drained"));
            }
            // The running process must exit, even if the removal is undone before its next heartbeat.
            (_, ServerState::Removed) => server.registration = counters.allocate_epoch(),
            _ => {}
        }
        server.state = request.state;
        server.drain_budget.take_if(|_| request.state != ServerState::Draining);
        if request.state != ServerState::Draining {
            DRAIN_SIZES.delete_row(transaction, id);
        }
        SERVERS.put_row(transaction, id, &server);
    }
    store_membership_change(transaction, counters);
    Ok(())
}

pub fn declare_target_lost(
    transaction: &mut dyn Transaction,
    id: TargetId,
    registration: Epoch,
) -> Result<(), UpdateError> {
    let TargetMembership { target, server } = TargetMembership::load(transaction, id)?;
    crate::error::check_condition(
        server.registration == registration,
        "the target's server has registered again",
    )?;
    TARGETS.put_row(transaction, &id, &TargetRecord { is_lost: true, ..target });
    let counters = Counters::load(transaction)?;
    store_membership_change(transaction, counters);
    Ok(())
}

/// Has no effect if the drain was cancelled meanwhile.
pub fn record_drain_size(
    transaction: &mut dyn Transaction,
    id: ServerId,
    total_bytes: u64,
) -> Result<(), UpdateError> {
    if SERVERS.get_row(transaction, &id)?.is_some_and(|server| server.state == ServerState::Draining) {
        DRAIN_SIZES.put_row(transaction, &id, &total_bytes);
    }
    Ok(())
}

pub fn record_heartbeats(
    transaction: &mut dyn Transaction,
    samples: &[HeartbeatSample],
) -> Result<(), UpdateError> {
    let mut registrations = BTreeMap::new();
    for sample in samples {
        let known = TARGETS.get_row(transaction, &sample.target)?;
        let (mut target, registration) = match known
            .and_then(|target| registrations.get(&target.server).map(|&registration| (target, registration)))
        {
            Some(found) => found,
            None => {
                let TargetMembership { target, server } = TargetMembership::load(transaction, sample.target)?;
                registrations.insert(target.server, server.registration);
                (target, server.registration)
            }
        };
        if registration == sample.registration && target.durable_counter <= sample.durable_counter {
            (target.durable_counter, target.usage) = (sample.durable_counter, sample.usage);
            TARGETS.put_row(transaction, &sample.target, &target);
        }
    }
    Ok(())
}

pub fn finish_rollback_check(
    transaction: &mut dyn Transaction,
    id: TargetId,
    rollback_epoch: Epoch,
) -> Result<(), UpdateError> {
    let mut target =
        TARGETS.get_row(transaction, &id)?.ok_or_else(|| StoreError(format!("target {id} has no record")))?;
    target.needs_rollback_check &= target.rollback_epoch != rollback_epoch;
    TARGETS.put_row(transaction, &id, &target);
    let counters = Counters::load(transaction)?;
    store_membership_change(transaction, counters);
    Ok(())
}
