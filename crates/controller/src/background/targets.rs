//! Work that covers a whole target: drain, repair, the check after a rollback, deletion and orphan collection.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::record::TargetCheck;
use stripefs_controller_state::record::tables::{
    Counters, FILES, LAST_RETAINED_REPLICA, RETIRED_REPLICAS, TARGET_REPLICAS, TargetCounts,
};
use stripefs_layout::{BootTime, Epoch, ReplicaId, TargetId};
use stripefs_planning::cluster::ClusterMap;
use stripefs_planning::shards::list_needed_targets;
use stripefs_protocol::defect::CodingDefect;
use stripefs_protocol::metadata::MetadataError;
use stripefs_protocol::storage::{DeleteReplicas, ListReplicas};
use stripefs_rpc::Lane;
use tokio::sync::Semaphore;

use super::scan::Scanner;
use super::target_checks::run_target_check;
use super::{PAGE_SIZE, log_failure};
use crate::Controller;
use crate::reconciler::Demand;
use crate::replica_index::list_unreferenced_replicas;

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(200);
const MIN_RESCAN_DELAY: Duration = Duration::from_millis(250);
const MAX_RESCAN_DELAY: Duration = Duration::from_secs(5);
/// Only the leader that has retired a replica knows its size. This covers any deficit.
const UNKNOWN_RETIRED_BYTES: u64 = 1 << 48;
/// A new leader searches all targets for orphans. Their first pages must not all cross its link, and fill its memory, at once.
const MAX_ORPHAN_PAGE_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    Evacuate,
    CheckRollback,
    Check(TargetCheck),
    DeleteRetired,
    CollectOrphans,
    RecordDrainSize,
}

#[derive(Clone, Default)]
struct Schedule {
    running_jobs: BTreeSet<(TargetId, Job)>,
    /// The registration and the time of each target's last complete orphan collection.
    orphan_collections: BTreeMap<TargetId, (Epoch, BootTime)>,
}

/// Runs each job that a target needs in a task of its own, so that a slow target delays no other.
pub async fn supervise_targets(controller: Arc<Controller>) {
    let schedule = Arc::new(Mutex::new(Schedule::default()));
    let page_permits = Arc::new(Semaphore::new(MAX_ORPHAN_PAGE_COUNT));
    log_failure("count earlier retired replicas", count_earlier_retirements(&controller).await);
    loop {
        let topology_change = controller.topology_change.notified();
        let jobs = list_jobs(&controller, &schedule).await;
        for (target, job) in log_failure("list target jobs", jobs).unwrap_or_default() {
            if schedule.lock().running_jobs.insert((target, job)) {
                controller.spawn_task(|controller| {
                    run_job(controller, schedule.clone(), page_permits.clone(), target, job)
                });
            }
        }
        _ = controller.runtime.run_with_timeout(SUPERVISION_INTERVAL, topology_change).await;
    }
}

/// Seeks once for each target in the result, and never for another.
fn list_targets_with_retirements(
    view: &dyn View,
    counters: &Counters,
) -> Result<BTreeSet<TargetId>, StoreError> {
    let mut targets = BTreeSet::new();
    let mut after = None;
    while counters.retired_replica_count > 0
        && let Some(((target, _), _)) = RETIRED_REPLICAS.scan_rows(view, &(), after.as_ref(), 1)?.pop()
    {
        targets.insert(target);
        after = Some((target, ReplicaId(u64::MAX)));
    }
    Ok(targets)
}

/// Adds the retired replicas of earlier leaders to the pending frees.
async fn count_earlier_retirements(controller: &Arc<Controller>) -> Result<(), MetadataError> {
    let reader = controller.clone();
    controller
        .read_state_in_background(move |view, counters| {
            for target in list_targets_with_retirements(view, &counters)? {
                reader.cluster.write().add_retired_bytes(target, UNKNOWN_RETIRED_BYTES);
            }
            Ok(())
        })
        .await
}

async fn list_jobs(
    controller: &Arc<Controller>,
    schedule: &Arc<Mutex<Schedule>>,
) -> Result<Vec<(TargetId, Job)>, MetadataError> {
    let now = controller.runtime.get_boot_time();
    let (reader, schedule) = (controller.clone(), schedule.clone());
    controller
        .read_state_in_background(move |view, counters| {
            // A scan over deleted rows can take too long to hold a lock, so the rows are read first.
            let retiring_targets = list_targets_with_retirements(view, &counters)?;
            let is_evacuated = |cluster: &ClusterMap, id| cluster.is_draining(id) || cluster.needs_repair(id);
            let (evacuated_targets, servers) = {
                let cluster = reader.cluster.read();
                let targets = cluster.targets.keys().copied().filter(|&id| is_evacuated(&cluster, id));
                let servers = cluster.servers.iter().map(|(&id, server)| (id, server.record.name.clone()));
                (Vec::from_iter(targets), Vec::from_iter(servers))
            };
            let mut replica_counts = BTreeMap::new();
            for id in evacuated_targets {
                replica_counts.insert(id, TargetCounts::load(view, id)?.referenced_replica_count);
            }
            let (mut agreeing_servers, mut unrecorded_drains) = (BTreeSet::new(), BTreeSet::new());
            for (id, name) in servers {
                agreeing_servers.extend(reader.has_server_agreed(&name).then_some(id));
                unrecorded_drains.extend(reader.plan_drain_record(id).map(|_| id));
            }
            let schedule = schedule.lock().clone();
            let cluster = reader.cluster.read();
            let (mut jobs, mut evacuation_counts) = (Vec::new(), Vec::new());
            for (&id, target) in &cluster.targets {
                let evacuation_count =
                    replica_counts.get(&id).copied().filter(|_| is_evacuated(&cluster, id));
                evacuation_counts.push((id, evacuation_count));
                let needs_evacuation =
                    needs_evacuation(&cluster, &counters, id) && evacuation_count > Some(0);
                let has_agreed = agreeing_servers.contains(&target.record.server);
                // A full target is stalled or slow until its deletions end the wait of its writes.
                let is_full = cluster.is_reachable(id) && target.usage.available_bytes == 0;
                let needs_deletion = !schedule.running_jobs.contains(&(id, Job::DeleteRetired))
                    && ((has_agreed && (cluster.is_available(id) || is_full)) || cluster.is_lost(id))
                    && (cluster.get_retired_bytes(id) > 0 || retiring_targets.contains(&id));
                let needs_collection = has_agreed
                    && cluster.is_stable(id)
                    && schedule.orphan_collections.get(&id).is_none_or(|&(registration, time)| {
                        registration < cluster.get_registration(id)
                            || now - time > reader.options.orphan_scan_interval
                    });
                let needs = [
                    (Job::Evacuate, needs_evacuation),
                    (Job::CheckRollback, target.record.needs_rollback_check),
                    (Job::DeleteRetired, needs_deletion),
                    (Job::CollectOrphans, needs_collection),
                    (Job::RecordDrainSize, unrecorded_drains.contains(&target.record.server)),
                ];
                jobs.extend(target.lineage.pending_checks.iter().map(|&check| (id, Job::Check(check))));
                jobs.extend(needs.into_iter().filter(|(_, is_needed)| *is_needed).map(|(job, _)| (id, job)));
            }
            drop(cluster);
            reader.measure_drains(view, &evacuation_counts)?;
            let mut cluster = reader.cluster.write();
            evacuation_counts.into_iter().for_each(|(id, count)| cluster.record_evacuation_count(id, count));
            Ok(jobs)
        })
        .await
}

async fn run_job(
    controller: Arc<Controller>,
    schedule: Arc<Mutex<Schedule>>,
    page_permits: Arc<Semaphore>,
    target: TargetId,
    job: Job,
) {
    let start_time = controller.runtime.get_boot_time();
    let registration = controller.cluster.read().get_registration(target);
    let result = match job {
        Job::Evacuate => evacuate_target(&controller, target).await,
        Job::CheckRollback => check_rollback(&controller, target).await,
        Job::Check(check) => run_target_check(&controller, target, check).await,
        Job::DeleteRetired => delete_retired_replicas(&controller, target).await,
        Job::CollectOrphans => collect_orphans(&controller, &page_permits, target).await,
        Job::RecordDrainSize => record_drain_size(&controller, target).await,
    };
    let has_succeeded = log_failure(&format!("{job:?} on target {target}"), result).is_some();
    if has_succeeded && job == Job::CollectOrphans {
        schedule.lock().orphan_collections.insert(target, (registration, start_time));
    }
    // Work that cannot finish now is repeated with a bounded share of the leader's time.
    let duration = controller.runtime.get_boot_time() - start_time;
    controller.runtime.sleep((4 * duration).clamp(MIN_RESCAN_DELAY, MAX_RESCAN_DELAY)).await;
    schedule.lock().running_jobs.remove(&(target, job));
}

/// Starts the reconciler of each file on the target, which migrates or repairs it as the target requires.
async fn evacuate_target(controller: &Arc<Controller>, target: TargetId) -> Result<(), MetadataError> {
    // These files add data to the target until they move, and the scan would reach them last.
    for file in controller.list_busy_files(target) {
        controller.submit_demands(file, [Demand::Scan], None);
    }
    let scanner = Scanner::new(controller.clone());
    let mut cursor = None;
    let scan =
        scanner.visit_files(TARGET_REPLICAS, target, &mut cursor, |_, &(_, (file, _)), ()| Ok(Some(file)));
    let cancellation = async {
        while controller
            .read_state(|_, counters| Ok(needs_evacuation(&controller.cluster.read(), &counters, target)))?
        {
            controller.runtime.sleep(SUPERVISION_INTERVAL).await;
        }
        Ok(())
    };
    tokio::select! {
        biased;
        result = cancellation => result,
        result = scan => result.map(drop),
    }
}

async fn record_drain_size(controller: &Controller, target: TargetId) -> Result<(), MetadataError> {
    let server = controller.cluster.read().get_server_id(target);
    let Some(command) = controller.plan_drain_record(server) else { return Ok(()) };
    controller.propose_command(&command).await
}

fn needs_evacuation(cluster: &ClusterMap, counters: &Counters, target: TargetId) -> bool {
    (cluster.is_draining(target) && !counters.are_migrations_paused) || cluster.needs_repair(target)
}

/// Gives each write set with a rolled-back target a new epoch, whose activation finds out what it lacks, and
/// each shard there a sync. A lost object can get neither, and its file has outstanding work anyway.
async fn check_rollback(controller: &Arc<Controller>, target: TargetId) -> Result<(), MetadataError> {
    let rollback_epoch = controller.cluster.read().get_target(target).record.rollback_epoch;
    let select_file = move |view: &dyn View, &(_, (file, replica)): &(TargetId, (_, _)), _: &()| {
        let record = FILES.get_row(view, &file)?;
        let record = record.filter(|record| !record.objects.iter().any(|object| object.is_lost()));
        let mut objects = record.iter().flat_map(|record| &record.objects);
        let mut shards = record.iter().flat_map(|record| record.list_live_shards());
        let is_affected = objects
            .any(|object| object.is_member(replica) && object.get_epoch() < rollback_epoch)
            || shards.any(|(_, shard)| {
                shard.epoch < rollback_epoch
                    && list_needed_targets(shard).any(|needed| needed == target)
                    && !CodingDefect::SkipRestartSync.is_injected()
            });
        Ok(is_affected.then_some(file))
    };
    if Scanner::new(controller.clone()).visit_files(TARGET_REPLICAS, target, &mut None, select_file).await?
        == 0
    {
        controller.propose_command(&Command::FinishRollbackCheck { target, rollback_epoch }).await?;
    }
    Ok(())
}

fn get_address(controller: &Controller, target: TargetId) -> std::net::SocketAddr {
    controller.cluster.read().get_server(target).record.address
}

fn convert_call_error(error: impl std::fmt::Display) -> MetadataError {
    MetadataError::Unavailable(error.to_string())
}

async fn delete_retired_replicas(
    controller: &Arc<Controller>,
    target: TargetId,
) -> Result<(), MetadataError> {
    let (mut cursor, retired_bytes) = (None, controller.cluster.read().get_retired_bytes(target));
    loop {
        let mut rows = controller
            .read_state_in_background(move |view, _| {
                RETIRED_REPLICAS.scan_rows(view, &target, cursor.as_ref(), PAGE_SIZE)
            })
            .await?;
        let Some(&(last_key, _)) = rows.last() else {
            controller.cluster.write().record_deletion(target, retired_bytes);
            return Ok(());
        };
        cursor = Some(last_key);
        rows.retain(|(_, retired)| {
            retired.swap.is_none_or(|(file, generation)| !controller.locks.has_older_lock(file, generation))
        });
        let Some(epoch) = rows.iter().map(|(_, retired)| retired.epoch).max() else { continue };
        let replicas: Vec<_> = rows.iter().map(|((_, replica), _)| *replica).collect();
        // If a lost disk returns, its replicas are collected as orphans.
        if !controller.cluster.read().is_lost(target) {
            let call = DeleteReplicas { target, replicas: replicas.clone(), epoch };
            controller
                .call_storage(get_address(controller, target), Lane::Control, call)
                .await
                .map_err(convert_call_error)?;
        }
        controller.propose_command(&Command::ForgetRetiredReplicas { target, replicas }).await?;
    }
}

/// The command checks each candidate again, so a stale view cannot delete a replica.
async fn collect_orphans(
    controller: &Arc<Controller>,
    page_permits: &Semaphore,
    target: TargetId,
) -> Result<(), MetadataError> {
    // The next collection checks later replicas, so that this one ends however fast they are created.
    let (mut after, last_replica) = (None, controller.read_state(|_, counters| Ok(counters.last_replica))?);
    while after < Some(last_replica) {
        let _permit = page_permits.acquire().await;
        let listing = controller.call_storage(
            get_address(controller, target),
            Lane::Background,
            ListReplicas { target, after },
        );
        let page = listing.await.map_err(convert_call_error)?;
        let Some(last) = page.last() else { return Ok(()) };
        after = Some(last.replica);
        let guard = controller.orphan_check_lock.lock().await;
        let start_time = controller.runtime.get_boot_time();
        let replicas = controller
            .read_state_in_background(move |view, _| {
                let last_retained = LAST_RETAINED_REPLICA.get_row(view, &())?;
                let keys = page.iter().map(|stored| (stored.identity.file, stored.replica));
                list_unreferenced_replicas(
                    view,
                    target,
                    keys.filter(|key| Some(key.1) > last_retained).collect(),
                )
            })
            .await?;
        // A new leader checks every replica of the cluster, so all targets together get a fifth of one core.
        let duration = controller.runtime.get_boot_time() - start_time;
        controller.runtime.sleep((4 * duration).min(MIN_RESCAN_DELAY)).await;
        drop(guard);
        if !replicas.is_empty() {
            controller.propose_command(&Command::RetireOrphans { target, replicas }).await?;
        }
    }
    Ok(())
}
