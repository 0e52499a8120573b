//! Scenarios that move the other scenarios' files, as an administrator does. Each function is one round.

use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use rand::RngExt;
use rand::seq::IteratorRandom;
use stripefs_client::{Administration, Error};
use stripefs_layout::{
    ComponentChange, FileId, MAX_FILE_SIZE, MIB, MigrationId, Placement, StripeCount, StripingChange,
};
use stripefs_protocol::metadata::{
    ArchiveAction, CancelMigration, CancelRebalance, Discrepancy, GetMigrations, GetRebalance, GetStriping,
    MigrationPhase, PauseMigrations, PlanRebalance, ServerState, SetCopyCount, SetServerState,
    SetSlowdownBudget, SlowdownBudget, StartRebalance, StripingReport, VerifyReplica,
};

use super::LiveFile;
use super::worker::Worker;
use crate::administrator::Administrator;

const ROUND_DELAY: Duration = Duration::from_millis(200);
const MIGRATION_TIMEOUT: Duration = Duration::from_secs(180);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
const REBALANCE_INTERVAL: Duration = Duration::from_secs(5);
const DRAIN_INTERVAL: Duration = Duration::from_secs(10);

/// Counts how a round ended. A request may be refused, for example if its file has just been unlinked.
fn run_round(
    worker: &mut Worker,
    subject: &str,
    round: impl FnOnce(&mut Worker, &Administrator) -> Result<&'static str, Error>,
) {
    thread::sleep(ROUND_DELAY);
    if let Some(administrator) = &worker.workload.administrator {
        let outcome = round(worker, administrator).unwrap_or("refused or unanswered");
        worker.report_progress(&format!("{subject} {outcome}"));
    }
}

/// Starts a migration of a random file with `start`, and waits for its end. Half of the migrations get a
/// bandwidth limit, a quarter are forced, and a quarter are cancelled.
fn run_migration(
    worker: &mut Worker,
    subject: &str,
    start: impl AsyncFnOnce(&Administration, LiveFile, Option<u64>) -> Result<MigrationId, Error>,
) {
    run_round(worker, subject, |worker, administrator| {
        // Most files are cold ones, which are the oldest.
        let candidate_count = if worker.random.random() { 8 } else { usize::MAX };
        let file = worker
            .workload
            .live_files
            .lock()
            .values()
            .rev()
            .take(candidate_count)
            .copied()
            .choose(&mut worker.random);
        let Some(file) = file else { return Ok("skipped") };
        let bandwidth_limit = worker.random.random_bool(0.5).then_some(16 * MIB);
        let id = administrator.block_on(start(&administrator.requests, file, bandwidth_limit))?;
        if worker.random.random_bool(0.25) {
            let budget = SlowdownBudget::UNLIMITED;
            administrator.call(SetSlowdownBudget { migrations: vec![id], servers: Vec::new(), budget })?;
        }
        if worker.random.random_bool(0.25) {
            thread::sleep(Duration::from_micros(1 << worker.random.random_range(8..20)));
            administrator.call(CancelMigration { id })?;
        }
        let deadline = Instant::now() + MIGRATION_TIMEOUT;
        while worker.workload.is_running() {
            match administrator
                .call(GetMigrations { ids: vec![id], waits: true })?
                .pop()
                .map(|report| report.phase)
            {
                Some(MigrationPhase::Finished) => return Ok("finished"),
                Some(MigrationPhase::Aborted { .. }) => return Ok("aborted"),
                phase if Instant::now() > deadline => {
                    worker.report_mismatch(format!(
                        "migration {id} is in phase {phase:?} after {MIGRATION_TIMEOUT:?}"
                    ));
                    break;
                }
                _ => {}
            }
        }
        Ok("left running")
    });
}

pub fn migrate_file(worker: &mut Worker) {
    run_migration(worker, "migrations", async |requests, file, bandwidth_limit| {
        requests.start_migration(file.id, Placement::default(), bandwidth_limit).await
    });
}

/// The new stripe size is a multiple of the first one, so the units that the checker knows stay atomic.
pub fn restripe_file(worker: &mut Worker) {
    let (factor, stripe_count) = (worker.random.random_range(1..=3), worker.random.random_range(1..=4));
    run_migration(worker, "restripes", async |requests, file, bandwidth_limit| {
        let change = ComponentChange {
            end: MAX_FILE_SIZE,
            stripe_size: Some(file.stripe_size * factor),
            stripe_count: Some(StripeCount::AtMost(stripe_count)),
        };
        requests.start_restripe(file.id, vec![change], Placement::default(), bandwidth_limit).await
    });
}

/// Gives a file another code, or whole copies.
pub fn convert_file(worker: &mut Worker) {
    let (coding, copy_count) = (worker.choose_coding(0.3), worker.workload.protection.get_copy_count());
    run_migration(worker, "conversions", async |requests, file, bandwidth_limit| {
        let change = StripingChange { components: None, coding: Some(coding), copy_count: Some(copy_count) };
        requests.start_conversion(file.id, change, Placement::default(), bandwidth_limit).await
    });
}

/// Archives and releases a file, which its next reader restores. Both abort if the file is written meanwhile.
pub fn release_file(worker: &mut Worker) {
    run_migration(worker, "releases", async |requests, file, bandwidth_limit| {
        requests.start_archive_action(file.id, ArchiveAction::Archive, bandwidth_limit).await?;
        requests.start_archive_action(file.id, ArchiveAction::Release, None).await
    });
}

/// Drains a random server as a coded checkpoint begins, and returns it to service when it is empty or the drain times out.
pub fn drain_server(worker: &mut Worker) {
    run_round(worker, "drains", |worker, administrator| {
        let servers = administrator
            .get_status()?
            .servers
            .into_iter()
            .filter(|server| server.state == ServerState::Active);
        let Some(id) = servers.map(|server| server.id).choose(&mut worker.random) else {
            return Ok("skipped");
        };
        let set_state = |state| loop {
            match administrator.call(SetServerState { servers: vec![id], state }) {
                Err(error) if error.is_retryable() => {}
                result => return result,
            }
        };
        let get_pass_count = || worker.workload.coded_pass_count.load(Ordering::Relaxed);
        let pass_count = get_pass_count();
        worker.workload.wait_until(DRAIN_INTERVAL / 2, || get_pass_count() > pass_count);
        set_state(ServerState::Draining)?;
        worker.workload.drain_count.fetch_add(1, Ordering::Relaxed);
        let is_drained = worker.workload.wait_until(DRAIN_TIMEOUT, || {
            administrator.get_status().is_ok_and(|status| {
                let mut targets =
                    status.servers.iter().filter(|server| server.id == id).flat_map(|server| &server.targets);
                targets.all(|target| target.referenced_replica_count == 0)
            })
        });
        set_state(ServerState::Active)?;
        worker.workload.wait_until(DRAIN_INTERVAL / 2, || false);
        Ok(if is_drained { "finished" } else { "cancelled" })
    });
}

/// Rebalances with the lowest threshold, and pauses all migrations for a moment of it. A quarter are cancelled.
pub fn rebalance_targets(worker: &mut Worker) {
    run_round(worker, "rebalances", |worker, administrator| {
        let request = PlanRebalance { pool: None, threshold_percent: 0 };
        let number = administrator.call(StartRebalance(request))?.number;
        for is_paused in [true, false] {
            thread::sleep(Duration::from_millis(worker.random.random_range(1..500)));
            let pause = |id| PauseMigrations { id, ids: None, is_paused };
            while administrator
                .block_on(administrator.requests.call_with_id(pause))
                .is_err_and(|error| error.is_retryable())
            {}
        }
        if worker.random.random_bool(0.25) {
            administrator.call(CancelRebalance { number })?;
        }
        let has_ended = || administrator.call(GetRebalance).is_ok_and(|status| !status.is_running);
        let has_ended = worker.workload.wait_until(MIGRATION_TIMEOUT, has_ended);
        if !has_ended && worker.workload.is_running() {
            worker.report_mismatch(format!("rebalance {number} still runs after {MIGRATION_TIMEOUT:?}"));
        }
        worker.workload.wait_until(REBALANCE_INTERVAL, || false);
        Ok(if has_ended { "ended" } else { "left running" })
    });
}

/// Gives a random file one more copy, compares its copies, and drops one again.
pub fn mirror_file(worker: &mut Worker) {
    run_round(worker, "mirrors", |worker, administrator| {
        let file = worker.workload.live_files.lock().values().map(|file| file.id).choose(&mut worker.random);
        let Some(file) = file else { return Ok("skipped") };
        let set_copy_count = |old_copy_count, copy_count| {
            let request = |id| SetCopyCount { id, file, old_copy_count, copy_count };
            administrator.block_on(administrator.requests.call_with_id(request))
        };
        let copy_count = worker.workload.protection.get_copy_count();
        // If this fails because an earlier round left the extra copy, it is dropped below.
        let extension = set_copy_count(copy_count, copy_count + 1);
        thread::sleep(Duration::from_millis(worker.random.random_range(1..1000)));
        let comparison = compare_copies(worker, administrator, file);
        set_copy_count(copy_count + 1, copy_count)
            .and(extension)
            .and(comparison)
            .map(|()| "added, compared and dropped")
    });
}

fn compare_copies(worker: &mut Worker, administrator: &Administrator, file: FileId) -> Result<(), Error> {
    let StripingReport::File { objects, .. } = administrator.call(GetStriping { file })? else {
        return Ok(());
    };
    for object in &objects {
        for replica in object.replicas.iter().map(|replica| replica.location.replica) {
            let comparison =
                administrator.call(VerifyReplica { file, object: object.object, replica, offset: 0 })?;
            if let Some(Discrepancy::Different(range)) =
                comparison.and_then(|comparison| comparison.discrepancy)
            {
                worker.report_mismatch(format!(
                    "bytes {range:?} of replica {replica} differ from the primary's"
                ));
            }
        }
    }
    Ok(())
}
