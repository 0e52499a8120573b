//! Feeds a rebalance's moves into the migration queue, and starts one when a target is filling up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use stripefs_consensus::{StoreError, View};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::rebalance::{RebalanceChange, find_queued_rebalance, load_status};
use stripefs_controller_state::record::rebalance::{PlannedMove, Quotas};
use stripefs_controller_state::record::tables::*;
use stripefs_flow::Backoff;
use stripefs_layout::{BootTime, FileId, MigrationId, TargetId};
use stripefs_planning::balance::{plan_low_space_rebalance, plan_move, plan_reservation_moves};
use stripefs_planning::hash::hash_pair;
use stripefs_protocol::metadata::{MetadataError, RebalanceStatus};
use stripefs_protocol::storage::{CopyPriority, ListReplicas, StoredReplica};
use stripefs_protocol::timing::HEARTBEAT_INTERVAL;
use stripefs_rpc::Lane;

use super::{PAGE_SIZE, log_failure};
use crate::Controller;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Planning pauses at this many unfinished migrations, so that the plan stays close to the cluster's state.
const MAX_UNFINISHED_COUNT: u64 = 10_000;
/// How many targets one round lists. Their moves of one file become one migration.
const SOURCES_PER_ROUND: usize = 16;
/// Bounds the time for which one command occupies the state machine.
const MOVES_PER_COMMAND: usize = 64;
const LOW_SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// An automatic rebalance that could move nothing is repeated after this long.
const LOW_SPACE_RETRY_DELAY: Duration = Duration::from_secs(300);
/// Spaces out the attempts to make room for one target's reservations.
const RESERVATION_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), LOW_SPACE_RETRY_DELAY);
/// How long the end of a rebalance waits for the deletion of its sources.
const DELETION_TIMEOUT: Duration = Duration::from_secs(10);

/// The number of recent attempts to make room for each target's reservations, and the earliest time of the next.
#[derive(Default)]
struct ReservationAttempts(BTreeMap<TargetId, (u32, BootTime)>);

impl ReservationAttempts {
    /// Returns the quotas of the targets that are due, except for those of the running rebalance.
    fn plan_due_moves(&mut self, controller: &Controller) -> Result<Option<Quotas>, MetadataError> {
        let now = controller.runtime.get_boot_time();
        self.0.retain(|_, (count, time)| now < *time + RESERVATION_BACKOFF.get_delay(*count));
        let mut quotas = plan_reservation_moves(&controller.cluster.read());
        quotas.sources.retain(|target, _| self.0.get(target).is_none_or(|&(_, time)| now >= time));
        if quotas.sources.is_empty() {
            return Ok(None);
        }
        controller.read_state(|view, counters| {
            let (_, current_quotas) = REBALANCE_QUOTAS.get_row(view, &())?.unwrap_or_default();
            quotas.sources.retain(|target, _| !current_quotas.sources.contains_key(target));
            Ok((!quotas.sources.is_empty() && !counters.are_migrations_paused).then_some(quotas))
        })
    }

    /// Starts or extends a rebalance at once, because clients' writes fill those targets meanwhile.
    async fn start_due_moves(&mut self, controller: &Controller) -> Result<(), MetadataError> {
        let Some(quotas) = self.plan_due_moves(controller)? else { return Ok(()) };
        for &target in quotas.sources.keys() {
            let (count, time) = self.0.entry(target).or_default();
            *time = controller.runtime.get_boot_time() + RESERVATION_BACKOFF.get_delay(*count);
            *count = count.saturating_add(1);
        }
        tracing::warn!(targets = ?quotas.sources.keys(), "moving data off targets that lack space for a repair");
        add_automatic_quotas(controller, quotas).await
    }
}

pub async fn run_rebalances(controller: Arc<Controller>) {
    let mut next_low_space_check = controller.runtime.get_boot_time() + LOW_SPACE_CHECK_INTERVAL;
    let (mut relief_times, mut attempts) = (BTreeMap::new(), ReservationAttempts::default());
    loop {
        let result =
            advance_rebalance(&controller, &mut next_low_space_check, &mut relief_times, &mut attempts).await;
        if log_failure("rebalance", result) != Some(true) {
            controller.runtime.sleep(POLL_INTERVAL).await;
        }
    }
}

impl Controller {
    pub(crate) async fn change_rebalance(&self, change: RebalanceChange) -> Result<(), MetadataError> {
        self.propose_command(&Command::ChangeRebalance(change)).await
    }
}

/// Returns whether more work is ready at once.
async fn advance_rebalance(
    controller: &Arc<Controller>,
    next_low_space_check: &mut BootTime,
    relief_times: &mut BTreeMap<TargetId, BootTime>,
    attempts: &mut ReservationAttempts,
) -> Result<bool, MetadataError> {
    attempts.start_due_moves(controller).await?;
    let now = controller.runtime.get_boot_time();
    if now >= *next_low_space_check {
        *next_low_space_check = now + LOW_SPACE_CHECK_INTERVAL;
        relieve_full_targets(controller, relief_times).await?;
    }
    let status = controller.read_state(|view, _| load_status(view))?;
    if !status.is_running {
        return Ok(false);
    }
    let (revision, quotas) =
        controller.read_state(|view, _| REBALANCE_QUOTAS.get_row(view, &()))?.unwrap_or_default();
    if !quotas.sources.is_empty() {
        return Ok(status.unfinished_migration_count < MAX_UNFINISHED_COUNT
            && queue_round(controller, revision, quotas).await?);
    } else if status.unfinished_migration_count == 0 {
        let due_moves = async {
            while status.is_cancelled || attempts.plan_due_moves(controller)?.is_none() {
                controller.runtime.sleep(POLL_INTERVAL).await;
            }
            Ok(true)
        };
        tokio::select! {
            biased;
            result = wait_for_current_usage(controller) => result?,
            result = due_moves => return result,
        }
        controller.change_rebalance(RebalanceChange::End { number: status.number }).await?;
        if status.is_cancelled || (status.is_automatic && status.moved_bytes == 0) {
            *next_low_space_check = controller.runtime.get_boot_time() + LOW_SPACE_RETRY_DELAY;
        }
    } else if status.is_cancelled {
        let ids = controller.read_state_in_background(|view, _| list_migrations(view)).await?;
        for ids in ids.chunks(MOVES_PER_COMMAND) {
            try_join_all(ids.iter().map(|&id| controller.cancel_migration(id))).await?;
        }
    }
    Ok(false)
}

/// Starts a rebalance for the targets that are filling up, or adds them to the running one, which may last for days.
/// `relief_times` has the last attempt for each target.
async fn relieve_full_targets(
    controller: &Arc<Controller>,
    relief_times: &mut BTreeMap<TargetId, BootTime>,
) -> Result<(), MetadataError> {
    let (status, (_, current_quotas)) = load_rebalance(controller)?;
    let now = controller.runtime.get_boot_time();
    relief_times.retain(|_, time| status.is_running && now - *time < LOW_SPACE_RETRY_DELAY);
    let mut quotas = Quotas::new(&plan_low_space_rebalance(&controller.cluster.read()));
    quotas.sources.retain(|id, _| !relief_times.contains_key(id) && !current_quotas.sources.contains_key(id));
    relief_times.extend(quotas.sources.keys().map(|&target| (target, now)));
    if status.is_running && !quotas.sources.is_empty() {
        // Their usage does not show yet what is about to leave.
        let relieved = controller.read_state_in_background(|view, _| list_relieved_targets(view)).await?;
        quotas.sources.retain(|target, _| !relieved.contains(target));
    }
    if quotas.sources.is_empty() {
        return Ok(());
    }
    tracing::warn!(targets = ?quotas.sources.keys(), "moving data off targets that are filling up");
    add_automatic_quotas(controller, quotas).await
}

/// Returns the status, and the quotas with their revision.
fn load_rebalance(controller: &Controller) -> Result<(RebalanceStatus, (u64, Quotas)), MetadataError> {
    controller.read_state(|view, _| {
        Ok((load_status(view)?, REBALANCE_QUOTAS.get_row(view, &())?.unwrap_or_default()))
    })
}

async fn add_automatic_quotas(controller: &Controller, quotas: Quotas) -> Result<(), MetadataError> {
    let (status, (revision, _)) = load_rebalance(controller)?;
    let change = if status.is_running {
        RebalanceChange::Extend { revision, quotas }
    } else {
        RebalanceChange::Start { previous_number: status.number, quotas, is_automatic: true }
    };
    controller.change_rebalance(change).await
}

/// Returns the sources of the rebalance's moves that wait for no other migration of their file.
fn list_relieved_targets(view: &dyn View) -> Result<BTreeSet<TargetId>, StoreError> {
    let mut targets = BTreeSet::new();
    for id in list_migrations(view)? {
        let Some(report) = MIGRATIONS.get_row(view, &id)? else { continue };
        let Some(record) = FILES.get_row(view, &report.file)? else { continue };
        let running = record.migration.as_ref().map(|migration| migration.id);
        if running.or(record.queued_migrations.first().copied()) != Some(id)
            || record.has_backing_work()
            || record.get_recode().is_some()
        {
            continue;
        }
        let copies = record.objects.iter().flat_map(|object| object.list_copies());
        let locations = record.list_shards().flat_map(|(_, shard)| shard.list_locations());
        let replica_targets: BTreeMap<_, _> = copies
            .map(|copy| (copy.id, copy.target))
            .chain(locations.map(|location| (location.replica, location.target)))
            .collect();
        let moves = report.intent.get_planned_moves().iter();
        targets.extend(moves.filter_map(|planned| replica_targets.get(&planned.source)));
    }
    Ok(targets)
}

/// Returns the unfinished migrations of the rebalance.
fn list_migrations(view: &dyn View) -> Result<Vec<MigrationId>, StoreError> {
    let mut ids = Vec::new();
    let mut add_migration = |id| {
        ids.extend(
            MIGRATIONS
                .get_row(view, &id)?
                .filter(|report| !report.intent.get_planned_moves().is_empty())
                .map(|_| id),
        );
        Ok::<_, StoreError>(())
    };
    let mut cursor = None;
    loop {
        let rows = QUEUED_MIGRATIONS.scan_rows(
            view,
            &(CopyPriority::Rebalance as u8),
            cursor.as_ref(),
            PAGE_SIZE,
        )?;
        let Some(&(last_key, _)) = rows.last() else { break };
        cursor = Some(last_key);
        rows.into_iter().try_for_each(|((_, id), _)| add_migration(id))?;
    }
    RUNNING_MIGRATIONS
        .scan_rows(view, &(), None, usize::MAX)?
        .into_iter()
        .try_for_each(|(id, _)| add_migration(id))?;
    Ok(ids)
}

/// Waits until the reported usage excludes the replicas that have moved, or the next plan would move more.
async fn wait_for_current_usage(controller: &Controller) -> Result<(), MetadataError> {
    let deadline = controller.runtime.get_boot_time() + DELETION_TIMEOUT;
    while controller.read_state(|_, counters| Ok(counters.retired_replica_count))? > 0
        && controller.runtime.get_boot_time() < deadline
    {
        controller.runtime.sleep(POLL_INTERVAL).await;
    }
    controller.runtime.sleep(2 * HEARTBEAT_INTERVAL).await;
    Ok(())
}

/// Queues the moves of the next page of some sources, and returns whether any of them answered.
async fn queue_round(
    controller: &Arc<Controller>,
    mut revision: u64,
    mut quotas: Quotas,
) -> Result<bool, MetadataError> {
    let source_count = quotas.sources.len();
    let mut sources = Vec::new();
    {
        let cluster = controller.cluster.read();
        quotas.sources.retain(|&target, _| !cluster.is_draining(target) && !cluster.needs_repair(target));
        let reachable = quotas.sources.iter().filter(|(target, _)| cluster.is_reachable(**target));
        sources.extend(
            reachable
                .map(|(&target, source)| (source.cursor, target, cluster.get_server(target).record.address)),
        );
    }
    sources.sort();
    let listings = sources.into_iter().take(SOURCES_PER_ROUND).map(async |(after, target, address)| {
        let page = controller.call_storage(address, Lane::Background, ListReplicas { target, after }).await;
        page.ok().map(|page| (target, page))
    });
    let pages: Vec<_> = join_all(listings).await.into_iter().flatten().collect();
    if pages.is_empty() && quotas.sources.len() == source_count {
        return Ok(false);
    }
    // Beyond the end of one page, that source's replicas of the same files are still unknown.
    let last_replica = pages.iter().filter_map(|(_, page)| Some(page.last()?.replica)).min();
    let mut replicas = Vec::new();
    for (target, page) in pages {
        if page.is_empty() {
            quotas.sources.remove(&target);
        }
        replicas.extend(
            page.into_iter()
                .filter(|stored| Some(stored.replica) <= last_replica)
                .map(|stored| (target, stored)),
        );
    }
    replicas.sort_by_key(|(_, stored)| stored.replica);
    let mut replicas = replicas.into_iter();
    loop {
        let planner = controller.clone();
        let plan = controller.read_state_in_background(move |view, _| {
            let moves = plan_command(&planner, view, &mut quotas, &mut replicas)?;
            Ok((moves, quotas, replicas))
        });
        let moves;
        (moves, quotas, replicas) = plan.await?;
        controller
            .change_rebalance(RebalanceChange::Queue { revision, quotas: quotas.clone(), moves })
            .await?;
        controller.queue_change.notify_waiters();
        revision += 1;
        if replicas.len() == 0 {
            return Ok(true);
        }
    }
}

/// Consumes `replicas` until one command is full.
fn plan_command(
    controller: &Controller,
    view: &dyn View,
    quotas: &mut Quotas,
    replicas: &mut impl Iterator<Item = (TargetId, StoredReplica)>,
) -> Result<Vec<(FileId, Vec<PlannedMove>)>, StoreError> {
    let mut moves = BTreeMap::<FileId, Vec<PlannedMove>>::new();
    for (target, StoredReplica { replica, identity, stored_bytes }) in replicas {
        if !quotas
            .sources
            .get_mut(&target)
            .is_some_and(|source| source.consider_replica(replica, stored_bytes))
        {
            continue;
        }
        let Some(record) = controller.find_usable_record(view, identity.file)? else { continue };
        let queued = find_queued_rebalance(view, &record)?;
        let mut earlier_moves =
            queued.map(|(_, report)| report.intent.get_planned_moves().to_vec()).unwrap_or_default();
        earlier_moves.extend(moves.get(&identity.file).into_iter().flatten());
        let (cluster, seed) = (controller.cluster.read(), hash_pair(0, replica.0));
        if let Some(planned) =
            plan_move(quotas, &cluster, &record, &earlier_moves, (replica, stored_bytes), seed)
        {
            quotas.sources.entry(target).and_modify(|source| source.select_replica(stored_bytes));
            moves.entry(identity.file).or_default().push(planned);
        }
        if moves.len() == MOVES_PER_COMMAND {
            break;
        }
    }
    Ok(moves.into_iter().collect())
}
