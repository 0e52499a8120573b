//! The task of one file: collects the inputs of each step, and performs its outputs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, Aborted, BoxFuture, OptionFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::file::{FileChange, UpdateFile};
use stripefs_controller_state::command::pause::find_pause;
use stripefs_controller_state::record::FileRecord;
use stripefs_controller_state::record::tables::MIGRATIONS;
use stripefs_layout::{BootTime, FileId};
use stripefs_planning::cluster::TICK_INTERVAL;
use stripefs_planning::hash::hash_pair;
use stripefs_planning::shard_repairs::needs_relocation;
use stripefs_protocol::metadata::{FileError, MetadataError};
use tokio::sync::OwnedSemaphorePermit;

use super::selection::has_queued_recovery;
use super::{Action, Demand, Event, Mailbox, Reconciler, Step, WorkKind};
use crate::Controller;
use crate::conditions::Condition;
use crate::scheduler::pacer::Pacer;
use crate::scheduler::slots::{SlotPermit, SlotRequest};

/// At this interval a file that is far back in a target's queue gives up its position in a full scan window,
/// so that the scan reaches the files of other targets. Its next pass finds the file again.
const DEFERRAL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_QUEUE_POSITION: usize = 128;

pub(super) enum Completion {
    Event(Event),
    /// Has no permit if the work was deferred.
    Slots(WorkKind, Result<Option<SlotPermit>, Aborted>),
}

/// Dropping it cancels the request, or releases the slots.
enum SlotClaim {
    Request(AbortHandle),
    Permit(#[expect(dead_code, reason = "dropping it releases the slots")] SlotPermit),
}

impl Drop for SlotClaim {
    fn drop(&mut self) {
        if let Self::Request(handle) = self {
            handle.abort();
        }
    }
}

pub(super) struct ReconcilerTask {
    pub controller: Arc<Controller>,
    pub mailbox: Arc<Mailbox>,
    pub reconciler: Reconciler,
    scan_permit: Option<OwnedSemaphorePermit>,
    in_flight: FuturesUnordered<BoxFuture<'static, Completion>>,
    slot_claims: BTreeMap<WorkKind, SlotClaim>,
}

/// Returns when `pacer` admits a step, or a request may wait for it.
async fn wait_for_turn(pacer: &Pacer, mailbox: &Mailbox) {
    let request = async {
        while !mailbox.inbox.lock().demands.iter().any(Demand::may_block_request) {
            mailbox.wake_signal.notified().await;
        }
    };
    tokio::select! {
        biased;
        () = request => {}
        () = pacer.wait_for_step() => {}
    }
}

impl ReconcilerTask {
    pub fn new(
        controller: Arc<Controller>,
        file: FileId,
        mailbox: Arc<Mailbox>,
        scan_permit: Option<OwnedSemaphorePermit>,
    ) -> Self {
        let (runtime, placement_seed) = (&controller.runtime, controller.options.placement_seed);
        let seed = placement_seed.map_or_else(|| runtime.get_random(), |seed| hash_pair(seed, file.0));
        Self {
            reconciler: Reconciler::new(file, seed, runtime.get_boot_time()),
            controller,
            mailbox,
            scan_permit,
            in_flight: FuturesUnordered::new(),
            slot_claims: BTreeMap::new(),
        }
    }

    pub async fn run_until_idle(mut self: Box<Self>) {
        let mut completions = Vec::new();
        loop {
            if !self.reconciler.has_waiting_request {
                wait_for_turn(&self.controller.pacer, &self.mailbox).await;
            }
            let delay = self.run_step(std::mem::take(&mut completions)).unwrap_or_else(|error| {
                if error != FileError::StaleHandle.into() {
                    tracing::error!(file = %self.reconciler.file, %error, "cannot reconcile the file");
                }
                self.in_flight.clear();
                self.reconciler.idle_state = None;
                self.controller.release_reservations(self.reconciler.file);
                self.controller.replace_busy_targets(self.reconciler.file, Default::default(), None);
                self.controller.migration_end.notify_waiters();
                None
            });
            if self.in_flight.is_empty() {
                self.scan_permit = None;
                if (delay.is_none() || self.reconciler.idle_state.is_some()) && self.try_to_end() {
                    return;
                }
            }
            let timer = OptionFuture::from(delay.map(|delay| self.controller.runtime.sleep(delay)));
            tokio::select! {
                biased;
                Some(completion) = self.in_flight.next() => completions.push(completion),
                () = self.mailbox.wake_signal.notified() => {}
                Some(()) = timer => {}
            }
            while let Some(Some(completion)) = self.in_flight.next().now_or_never() {
                completions.push(completion);
            }
        }
    }

    /// Returns false if another submission has arrived.
    fn try_to_end(&mut self) -> bool {
        let mut mailboxes = self.controller.mailboxes.lock();
        if self.mailbox.inbox.lock().last_number > self.reconciler.received_number {
            return false;
        }
        mailboxes.remove(&self.reconciler.file);
        if let Some(state) = self.reconciler.idle_state {
            self.controller.idle_files.lock().insert_file(self.reconciler.file, state);
        }
        drop(mailboxes);
        let progress = &mut self.reconciler.progress;
        (progress.settled_number, progress.has_ended) = (self.reconciler.received_number, true);
        self.mailbox.publish_progress(progress);
        true
    }

    /// Returns the time until the next step, unless that depends on events alone.
    fn run_step(&mut self, completions: Vec<Completion>) -> Result<Option<Duration>, MetadataError> {
        let demands = {
            let mut inbox = self.mailbox.inbox.lock();
            self.reconciler.received_number = inbox.last_number;
            std::mem::take(&mut inbox.demands)
        };
        let (controller, file) = (self.controller.clone(), self.reconciler.file);
        let snapshot = controller.read_state(|view, counters| {
            let Some(record) = controller.read_record(view, file)? else { return Ok(None) };
            let first_queued = match record.queued_migrations.first() {
                Some(id) => MIGRATIONS.get_row(view, id)?.map(|report| (*id, report.intent)),
                None => None,
            };
            let has_queued_recovery = has_queued_recovery(view, &record, counters.are_migrations_paused)?;
            Ok(Some((record.load_seal_end(view, file)?, record, counters, first_queued, has_queued_recovery)))
        });
        let (seal_end, record, counters, first_queued_migration, has_queued_recovery) =
            snapshot?.ok_or(FileError::StaleHandle)?;
        let now = controller.runtime.get_boot_time();
        self.deliver_inputs(&record, completions, demands, now);
        let (reconciler, locks) = (&mut self.reconciler, &*controller.locks);
        let has_writers = reconciler.exchange_lock_state(locks, &record);
        let writer_count = if reconciler.generation.has_write_demands() {
            controller.estimate_writer_count(file)
        } else {
            0
        };
        let has_frozen_lock =
            record.get_freeze_generation().is_some_and(|generation| locks.has_older_lock(file, generation));
        let are_read_leases_recalled =
            reconciler.needs_lease_recall(&record) && locks.recall_read_leases(file);

        let cluster = controller.cluster.read();
        let first_queued_migration = first_queued_migration.filter(|(_, intent)| {
            find_pause(intent, counters.are_migrations_paused).is_none()
                || (intent.is_urgent_repack()
                    && (needs_relocation(&cluster, &record) || reconciler.shards.needs_repack()))
        });
        let mut step = Step {
            options: &controller.options,
            capability_key: &controller.capability_key,
            cluster: &cluster,
            cluster_version: controller.get_cluster_version(),
            file,
            record: &record,
            load_label: &|| controller.load_label(file, &record, cluster.servers.len() as u32),
            last_epoch: counters.last_epoch,
            seal_end,
            first_queued_migration,
            has_queued_recovery,
            are_migrations_paused: counters.are_migrations_paused,
            has_writers,
            writer_count,
            has_frozen_lock,
            are_read_leases_recalled,
            generation_hold_end: locks.get_generation_hold_end(file),
            now,
            wall_time: controller.runtime.get_wall_time(),
            #[cfg(feature = "fault-injection")]
            has_calls_in_flight: !self.in_flight.is_empty(),
            #[cfg(feature = "fault-injection")]
            random: controller
                .options
                .random_back_off_interval
                .map_or(0, |_| controller.runtime.get_random()),
            changes: Vec::new(),
            actions: Vec::new(),
            wake_time: None,
            is_unsettled: false,
        };
        reconciler.plan_step(&mut step);
        let has_partial_append = reconciler.cancel_partial_seal(&mut step);
        let Step { mut changes, actions, mut wake_time, is_unsettled, .. } = step;
        let busy_revision = cluster.busy_targets.revision;
        drop(cluster);

        if has_partial_append {
            controller.start_append_completion(file);
        }
        self.perform_actions(actions, now);
        self.update_busy_targets(&record, has_writers, busy_revision, &mut changes);
        if !self.reconciler.update_reservations(&controller, &self.mailbox, &record, &mut changes) {
            wake_time = Some(now + TICK_INTERVAL);
        }
        self.mailbox.status.lock().clone_from(&self.reconciler.status);
        if !changes.is_empty() {
            self.propose_changes(record.revision, changes);
        }
        self.publish_progress(&record, is_unsettled);
        let keeps_timers = self.reconciler.keeps_timers(&record, now) || !self.in_flight.is_empty();
        Ok(wake_time.filter(|_| keeps_timers).map(|time| time - now))
    }

    fn deliver_inputs(
        &mut self,
        record: &FileRecord,
        completions: Vec<Completion>,
        demands: Vec<Demand>,
        now: BootTime,
    ) {
        let events =
            completions.into_iter().filter_map(|completion| self.receive_completion(completion)).collect();
        self.reconciler.record_inputs(&self.controller.cluster.read(), record, events, demands, now);
        for (first, second) in self.reconciler.link_failures.drain(..) {
            self.controller.cluster.write().record_link_failure(first, second);
        }
    }

    /// Returns `None` for a cancelled request.
    fn receive_completion(&mut self, completion: Completion) -> Option<Event> {
        match completion {
            Completion::Event(event) => Some(event),
            Completion::Slots(kind, result) => {
                let claim = result.ok()?.map(SlotClaim::Permit);
                let is_admitted = claim.is_some();
                self.slot_claims.remove(&kind);
                self.slot_claims.extend(claim.map(|claim| (kind, claim)));
                Some(Event::Admission { kind, is_admitted })
            }
        }
    }

    fn perform_actions(&mut self, actions: Vec<Action>, now: BootTime) {
        // A request must not wait for slots that the same step has released.
        self.drop_released_claims();
        for action in actions {
            match action {
                Action::Call(create_call) => self.in_flight.push(create_call(&self.controller)),
                Action::RequestSlots { kind, request, is_paced, is_deferrable } => {
                    self.request_slots(kind, request, is_paced, is_deferrable)
                }
                Action::TakeSlots { kind, request } => {
                    self.slot_claims
                        .insert(kind, SlotClaim::Permit(self.controller.slots.take_slots(request)));
                }
                Action::ReportCondition(condition, mut reason) => {
                    if matches!(condition, Condition::DrainBlocked(_) | Condition::RepairBlocked) {
                        reason += self.controller.describe_trash_remedy(self.reconciler.file);
                    }
                    self.controller.conditions.report_condition(condition, reason, now)
                }
                Action::RequestTrashSpace(create_plan) => {
                    self.controller.request_trash_space(self.reconciler.file, false, create_plan)
                }
                Action::NotifyMigrationEnd => self.controller.migration_end.notify_waiters(),
            }
        }
        // The step may have withdrawn its own request.
        self.drop_released_claims();
    }

    fn drop_released_claims(&mut self) {
        self.slot_claims.retain(|&kind, _| self.reconciler.admissions.uses_slots(kind));
    }

    /// Waits for the slots, and then for the admission rate if `is_paced`.
    fn request_slots(&mut self, kind: WorkKind, request: SlotRequest, is_paced: bool, is_deferrable: bool) {
        self.slot_claims.remove(&kind);
        let (controller, priority) = (self.controller.clone(), request.priority);
        let mut ticket = controller.slots.request_slots(request);
        if let Some(target) = ticket.busy_target {
            self.reconciler.record_busy_server(kind, controller.cluster.read().get_server_id(target));
        }
        let window =
            self.scan_permit.as_ref().filter(|_| is_deferrable).map(|permit| permit.semaphore().clone());
        let (wait, abort_handle) = abortable(async move {
            let runtime = &controller.runtime;
            let permit = loop {
                if let Ok(permit) =
                    runtime.run_with_timeout(DEFERRAL_INTERVAL, ticket.wait_for_permit()).await
                {
                    break permit;
                } else if window.as_ref().is_some_and(|window| window.available_permits() == 0)
                    && ticket.is_behind(MAX_QUEUE_POSITION)
                {
                    return None;
                }
            };
            if is_paced {
                controller.pacer.wait_for_admission(runtime, priority).await;
            }
            Some(permit)
        });
        self.in_flight.push(wait.map(move |result| Completion::Slots(kind, result)).boxed());
        self.slot_claims.insert(kind, SlotClaim::Request(abort_handle));
    }

    fn propose_changes(&mut self, revision: u64, changes: Vec<FileChange>) {
        let file = self.reconciler.file;
        tracing::debug!(%file, ?changes, "proposing");
        let update = UpdateFile { file, revision, now: self.controller.runtime.get_wall_time(), changes };
        let reply = self.controller.propose_command(&Command::UpdateFile(update));
        self.in_flight.push(reply.map(|result| Completion::Event(Event::Proposal(result))).boxed());
        self.reconciler.is_proposing = true;
    }

    fn publish_progress(&mut self, record: &FileRecord, is_unsettled: bool) {
        let Reconciler { progress, generation, restore, received_number, .. } = &mut self.reconciler;
        if !is_unsettled && !generation.has_write_demands() && restore.demand.is_none() {
            progress.settled_number = *received_number;
        }
        progress.record_version = (record.revision, record.generation);
        self.mailbox.publish_progress(progress);
    }
}
