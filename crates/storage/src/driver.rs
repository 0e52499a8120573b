//! Performs the outputs of one replica's state machine.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_flow::Credit;
use stripefs_layout::{BootTime, ReplicaId};
use stripefs_protocol::coding::CodingGroup;
use stripefs_protocol::inventory::FileLabel;
use stripefs_protocol::storage::StorageError;
use stripefs_replication::{Conditions, Output, Record, Replica, ReplicaOptions, ReplicaState};
use tokio::sync::oneshot;

use crate::backing::BackedObject;
use crate::client_requests::Token;
use crate::completions::{FinishedRecord, finish_record};
use crate::copy::{CatchUpProgress, Subscribers};
use crate::io_class::{CodedWriteMeter, QueuedRecord, RecordLoad, RecordQueue};
use crate::page_leases::Subscriptions;
use crate::target::{Slot, SlotState, Target};

/// A loaded replica.
pub(crate) struct Driver {
    pub id: ReplicaId,
    pub replica: Replica<Token>,
    /// As of the start of the current action.
    pub conditions: Conditions,
    pub subscribers: Subscribers,
    pub subscriptions: Subscriptions,
    /// Shared with the running `CatchUp` call, and kept so that the next one resumes its pass.
    pub catch_up: Option<Arc<CatchUpProgress>>,
    /// Shared with the running reads and fills.
    pub backing: Option<Arc<BackedObject>>,
    /// From the last `Configure` since the replica was loaded.
    pub groups: Vec<CodingGroup>,
    /// The newest one that has arrived since the replica was loaded.
    pub label: FileLabel,
    /// Until then, replies report that shared codewords were overwritten.
    pub overwrite_report_end: BootTime,
    pub next_expansion_report: BootTime,
    /// The file data that has become durable since the replica was loaded.
    pub written_bytes: u64,
    pub coded_writes: CodedWriteMeter,
    pub target: Arc<Target>,
    pub records: RecordQueue,
    /// For the import that the current action submits.
    pub import_credit: Option<Credit>,
    slot: Weak<Mutex<SlotState>>,
    submitted_count: u64,
    durable_count: u64,
    /// Each waits until `durable_count` reaches its number.
    flush_waiters: VecDeque<(u64, oneshot::Sender<()>)>,
    /// Each is held until `durable_count` reaches its number.
    message_credits: VecDeque<(u64, Credit)>,
    is_ticking: bool,
    last_use: BootTime,
}

impl Driver {
    pub fn new(target: Arc<Target>, slot: &Slot, id: ReplicaId, state: ReplicaState) -> Self {
        let options = ReplicaOptions {
            location: target.get_location(id),
            registration: target.node.registration,
            rollback_epoch: target.rollback_epoch,
            defect: target.node.options.defect,
        };
        target.damage.add_damaged_entries(id, &state.tail);
        Self {
            id,
            replica: Replica::new(options, state),
            conditions: Conditions::default(),
            subscribers: Subscribers::default(),
            subscriptions: Subscriptions::new(
                &target.node.options,
                target.node.registration,
                target.node.start_time,
            ),
            catch_up: None,
            backing: None,
            groups: Vec::new(),
            label: FileLabel::default(),
            overwrite_report_end: BootTime::default(),
            next_expansion_report: BootTime::default(),
            written_bytes: 0,
            coded_writes: CodedWriteMeter::new(target.node.runtime.get_boot_time()),
            target,
            records: RecordQueue::default(),
            import_credit: None,
            slot: Arc::downgrade(slot),
            submitted_count: 0,
            durable_count: 0,
            flush_waiters: VecDeque::new(),
            message_credits: VecDeque::new(),
            is_ticking: false,
            last_use: BootTime::default(),
        }
    }

    /// Runs `action`, and then everything that it has made the state machine ask for.
    pub fn run_action(&mut self, action: impl FnOnce(&mut Self)) {
        // The clock is read under the lock, so no version is assigned after the time that a deadline saw.
        self.conditions = self.target.get_conditions();
        self.last_use = self.conditions.now;
        action(self);
        self.perform_outputs();
    }

    /// A tick is not a use, so a replica that only retries in vain is unloaded.
    pub fn handle_tick(&mut self) {
        self.is_ticking = false;
        self.conditions = self.target.get_conditions();
        self.replica.handle_tick(self.conditions);
        self.perform_outputs();
    }

    pub fn can_unload(&self, now: BootTime, idle_timeout: Duration) -> bool {
        now - self.last_use >= idle_timeout
            && self.replica.can_unload()
            && self.subscriptions.overwrites.can_unload(now)
            && self.subscriptions.list_unexpired(now).is_empty()
            && !self.needs_backing()
            && self.catch_up.as_ref().is_none_or(|progress| progress.can_discard(now))
    }

    /// Completes when all records so far are durable and visible in the store.
    pub fn wait_until_flushed(&mut self) -> impl Future<Output = Result<(), StorageError>> + Send + use<> {
        self.perform_outputs();
        let (sender, receiver) = oneshot::channel();
        self.flush_waiters.push_back((self.submitted_count, sender));
        self.wake_flush_waiters();
        let replica = self.id;
        async move { receiver.await.map_err(|_| StorageError::MissingReplica(replica)) }
    }

    /// Keeps `credit` until all records so far are durable. Their commit would be too late: it follows later messages.
    pub fn hold_until_flushed(&mut self, credit: Credit) {
        self.perform_outputs();
        self.message_credits.push_back((self.submitted_count, credit));
        self.wake_flush_waiters();
    }

    fn wake_flush_waiters(&mut self) {
        while self.message_credits.pop_front_if(|(count, _)| *count <= self.durable_count).is_some() {}
        while let Some((_, sender)) =
            self.flush_waiters.pop_front_if(|(count, _)| *count <= self.durable_count)
        {
            _ = sender.send(());
        }
    }

    fn perform_outputs(&mut self) {
        self.subscriptions.report_state(self.replica.get_state());
        while let Some(output) = self.replica.poll_output() {
            match output {
                Output::Persist(record) => self.submit_record(record),
                Output::Commit { last, versions, extents } => {
                    self.target.store.commit_entries(self.id, last);
                    self.subscribers.forward_extents(
                        &self.target,
                        self.replica.get_state(),
                        versions,
                        extents,
                    );
                }
                Output::Send(message) => {
                    let handover = self.subscriptions.create_handover(&message, self.conditions.now);
                    let label = self.select_label(&message);
                    self.check_data_link(&message);
                    self.target.node.send_message(message, handover, label)
                }
                Output::Reply(token, result) => token.finish_request(self, result),
                Output::Report(epoch, problem) => {
                    self.target.node.problems.add_report(self.replica.get_state().identity, epoch, problem);
                }
            }
        }
        if !self.is_ticking && self.replica.needs_ticks() {
            self.is_ticking = true;
            self.target.ticking.lock().extend(self.slot.upgrade());
        }
    }

    fn submit_record(&mut self, record: Record) {
        if let Record::Activate(activation) = &record {
            self.target.damage.add_damaged_entries(self.id, &activation.entries);
        }
        self.subscriptions.report_record(&record);
        self.submitted_count += 1;
        let slot = self.slot.clone();
        let load = RecordLoad::new(&record, self.conditions.now);
        // The store keeps the completion, so a strong reference would be a cycle.
        let target = Arc::downgrade(&self.target);
        let number = self.target.write_meter.start_request(self.conditions.now);
        self.target.queued_bytes.fetch_add(load.size, Ordering::Relaxed);
        let completion = move |result| {
            if let Some(target) = target.upgrade() {
                target.queued_bytes.fetch_sub(load.size, Ordering::Relaxed);
                target.write_meter.finish_request(number, load.size, target.node.runtime.get_boot_time());
            }
            finish_record(FinishedRecord { slot, result: Result::map(result, |()| load) })
        };
        let record = QueuedRecord {
            number: self.submitted_count,
            record,
            size: load.size,
            completion: Box::new(completion),
        };
        self.records.submit_record(&self.target, self.id, record, self.import_credit.take());
    }

    pub fn handle_durable_records(&mut self, loads: impl Iterator<Item = RecordLoad>) {
        self.run_action(|driver| {
            for load in loads {
                driver.durable_count += 1;
                driver.written_bytes += load.record_completion(&driver.target, driver.conditions.now);
                driver.coded_writes.record_write(load.coded_size, driver.conditions.now);
                driver.replica.handle_durable(driver.conditions);
            }
            // A waiter expects the commits of the earlier records in the store.
            driver.perform_outputs();
            driver.wake_flush_waiters();
        });
    }
}
