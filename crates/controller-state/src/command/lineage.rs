//! Decides at a registration whether each disk is the one that its server last used, an older copy, or a
//! displaced original.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stripefs_consensus::Transaction;
use stripefs_layout::{Epoch, TargetId};
use stripefs_protocol::metadata::{DiskIdentity, FinalCounter, MetadataError};

use super::membership::{Register, register_server, store_membership_change};
use crate::UpdateError;
use crate::record::tables::{Counters, SERVERS, TARGET_LINEAGES, TARGETS};
use crate::record::{DiskRun, TargetCheck, TargetLineage};

/// A displaced disk is recognized for this many later starts of its server.
const MAX_RUN_COUNT: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdmitServer {
    pub register: Register,
    /// The incarnations in the label of each disk. A disk that lacks the server's own has failed.
    pub disk_incarnations: Vec<Vec<u64>>,
    pub final_counters: Vec<FinalCounter>,
}

enum Verdict {
    /// The disk has every change of the last run.
    Proven,
    /// It has every change that a heartbeat reported.
    Unproven,
    /// It is as an earlier run left it, and another copy was used since. It remembers these epochs.
    Displaced(Vec<Range<Epoch>>),
    RolledBack,
}

/// `known_counter` is the highest one that heartbeats reported in the last run.
fn judge_disk(
    lineage: &mut TargetLineage,
    identity: DiskIdentity,
    known_counter: u64,
    incarnations: &[u64],
    final_counters: &[FinalCounter],
) -> Verdict {
    let find_final_counter = |run: &DiskRun| {
        let mut counters = final_counters.iter();
        let counter = counters.find(|last| (last.disk, last.incarnation) == (identity.disk, run.incarnation));
        counter.map(|counter| counter.durable_counter)
    };
    // A disk of format version 1 has no runs.
    let Some(last_run) = lineage.runs.last_mut() else {
        return if identity.durable_counter < known_counter {
            Verdict::RolledBack
        } else {
            Verdict::Unproven
        };
    };
    last_run.end_counter = known_counter;
    let Some(index) = lineage.runs.iter().rposition(|run| incarnations.contains(&run.incarnation)) else {
        return Verdict::RolledBack;
    };
    let run = &lineage.runs[index];
    let final_counter = find_final_counter(run);
    if identity.durable_counter < run.end_counter.max(final_counter.unwrap_or_default()) {
        return Verdict::RolledBack;
    }
    match lineage.runs.get(index + 1) {
        Some(next_run) => {
            let epochs = run.rollback_epoch..next_run.registration;
            Verdict::Displaced(run.retained_epochs.iter().cloned().chain([epochs]).collect())
        }
        None if final_counter.is_some() => Verdict::Proven,
        None => Verdict::Unproven,
    }
}

/// Refuses with `StaleRegistration` only if nothing else is wrong, because the server then labels its disks.
pub fn admit_server(transaction: &mut dyn Transaction, command: AdmitServer) -> Result<(), UpdateError> {
    let AdmitServer { mut register, disk_incarnations, final_counters } = command;
    let request = register.request.clone();
    let servers = SERVERS.scan_rows(transaction, &(), None, usize::MAX)?;
    let previous = servers.iter().map(|(_, server)| server).find(|server| server.name == request.name);
    if previous.is_some_and(|server| server.incarnations.contains(&request.incarnation)) {
        return register_server(transaction, register);
    }
    let targets = TARGETS.scan_rows(transaction, &(), None, usize::MAX)?;
    let mut outcomes = Vec::new();
    let disks = request.disks.iter().zip(&disk_incarnations).zip(&mut register.observed_counters);
    for (((identity, _), incarnations), observed_counter) in disks {
        let (mut lineage, mut verdict) = (TargetLineage::default(), Verdict::Proven);
        if let Some((id, target)) = targets.iter().find(|(_, target)| target.disk == identity.disk) {
            lineage = TARGET_LINEAGES.get_row(transaction, id)?.unwrap_or_default();
            let known_counter = target.durable_counter.max(*observed_counter);
            verdict = judge_disk(&mut lineage, *identity, known_counter, incarnations, &final_counters);
            // Format version 1 did not check for a changed failure domain.
            if lineage.runs.is_empty()
                || previous.is_some_and(|server| server.failure_domain != request.failure_domain)
            {
                lineage.add_check(TargetCheck::FailureDomain);
            }
        }
        if matches!(verdict, Verdict::Displaced(_) | Verdict::RolledBack) {
            // No disk has reached this counter, so `register_server` starts a rollback epoch.
            *observed_counter = u64::MAX;
        }
        // A disk that failed before it was labelled stores nothing in this run, which thus extends its last one.
        let incarnation = match verdict {
            Verdict::Proven | Verdict::Unproven if !incarnations.contains(&request.incarnation) => {
                lineage.runs.last().map(|run| run.incarnation)
            }
            _ => Some(request.incarnation),
        };
        outcomes.push((identity.disk, lineage, verdict, incarnation));
    }

    let current = previous.map_or(Epoch::default(), |server| server.registration);
    register.request.previous_registration = current;
    register_server(transaction, register)?;
    if request.previous_registration != current {
        return Err(MetadataError::StaleRegistration { current }.into());
    }

    let registration = Counters::load(transaction)?.last_epoch;
    for (id, target) in TARGETS.scan_rows(transaction, &(), None, usize::MAX)? {
        let Some(index) = outcomes.iter().position(|(disk, ..)| *disk == target.disk) else { continue };
        let (_, mut lineage, verdict, incarnation) = outcomes.swap_remove(index);
        if matches!(verdict, Verdict::Unproven | Verdict::Displaced(_)) {
            lineage.unproven_epoch = registration;
            lineage.add_check(TargetCheck::Restart);
            lineage.add_check(TargetCheck::Generations);
        }
        let retained_epochs = match verdict {
            Verdict::Displaced(epochs) => epochs,
            Verdict::RolledBack => Vec::new(),
            Verdict::Proven | Verdict::Unproven => {
                lineage.runs.last().map(|run| run.retained_epochs.clone()).unwrap_or_default()
            }
        };
        lineage.runs.extend(incarnation.map(|incarnation| DiskRun {
            incarnation,
            registration,
            end_counter: 0,
            rollback_epoch: target.rollback_epoch,
            retained_epochs,
        }));
        lineage.runs.drain(..lineage.runs.len().saturating_sub(MAX_RUN_COUNT));
        TARGET_LINEAGES.put_row(transaction, &id, &lineage);
    }
    Ok(())
}

/// A target that stays omitted is recognized by its last run, which is older than its server's registration.
pub fn admit_partial_server(
    transaction: &mut dyn Transaction,
    command: AdmitServer,
) -> Result<(), UpdateError> {
    let previous_targets = TARGETS.scan_rows(transaction, &(), None, usize::MAX)?;
    admit_server(transaction, command)?;
    for (id, previous) in previous_targets {
        if TARGETS.get_row(transaction, &id)?.is_some_and(|target| target.is_lost)
            && TARGET_LINEAGES.get_row(transaction, &id)?.is_some_and(|lineage| !lineage.runs.is_empty())
        {
            TARGETS.put_row(transaction, &id, &previous);
        }
    }
    Ok(())
}

/// Has no effect if the target has registered again since `registration`.
pub fn finish_target_check(
    transaction: &mut dyn Transaction,
    target: TargetId,
    registration: Epoch,
    check: TargetCheck,
) -> Result<(), UpdateError> {
    let mut lineage = TARGET_LINEAGES.get_row(transaction, &target)?.unwrap_or_default();
    if lineage.runs.last().is_none_or(|run| run.registration <= registration) {
        lineage.pending_checks.retain(|pending| *pending != check);
        TARGET_LINEAGES.put_row(transaction, &target, &lineage);
        let counters = Counters::load(transaction)?;
        store_membership_change(transaction, counters);
    }
    Ok(())
}
