//! The replicas of one target that are in memory: loading, creating, unloading and deleting them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use stripefs_engine::{Change, ShardChange, Store, StoreError};
use stripefs_flow::{CreditPool, SpeedMeter};
use stripefs_layout::{BootTime, Epoch, ReplicaId, TargetId};
use stripefs_protocol::coding::ShardIdentity;
use stripefs_protocol::metadata::{DiskHealth, TargetRegistration};
use stripefs_protocol::object::{ObjectIdentity, ReplicaLocation};
use stripefs_protocol::storage::StorageError;
use stripefs_replication::{Conditions, ReplicaState, TICK_INTERVAL};
use tokio::sync::oneshot;

use crate::copy::VersionIndexes;
use crate::damage::DamageList;
use crate::driver::Driver;
use crate::io_class::{READ_WINDOW, WRITE_WINDOW};
use crate::link_check::LinkChecks;
use crate::node::Node;
use crate::node_meter::{READ_BACKLOG_THRESHOLD, WRITE_BACKLOG_THRESHOLD};
use crate::read_queue::{LISTING_THREAD_COUNT, READ_THREAD_COUNT, ReadQueue};
use crate::scrub::ScrubProgress;
use crate::shards::{CorruptFragments, DeadParts, SyncTable};
use crate::space::{RepairReservations, TargetBudgets};
use crate::traffic::TrafficCounters;

/// A deleted ID is remembered this long. After that only its epoch is, which makes the controller renew
/// any permission to create a replica that is equally old.
const TOMBSTONE_TTL: Duration = Duration::from_secs(60);

/// With more loaded replicas, which take a few KiB each, the idle timeout is at most `HIGH_WATERMARK_IDLE_TIMEOUT`.
const LOADED_REPLICA_HIGH_WATERMARK: usize = 16_384;
const HIGH_WATERMARK_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

/// The controller's permission to create a replica, and the epoch at which it gave it.
pub(crate) type Creation = (ObjectIdentity, Epoch);
type Action = Box<dyn FnOnce(Result<&mut Driver, StorageError>) + Send>;

pub(crate) enum SlotState {
    /// The actions wait, in order of arrival, for the store to be read.
    Loading(Vec<(Option<Creation>, Action)>),
    Loaded(Box<Driver>),
    /// The slot has left the table, so a lookup must start again.
    Removed,
}

/// Lock a slot before the table, never after it.
pub(crate) type Slot = Arc<Mutex<SlotState>>;

#[derive(Default)]
struct ReplicaTable {
    slots: FxHashMap<ReplicaId, Slot>,
    deleted: FxHashSet<ReplicaId>,
    /// The durable deletions in `deleted`, oldest first.
    deletions: VecDeque<(BootTime, Epoch, Vec<ReplicaId>)>,
    /// A lower epoch may belong to a replica whose deletion is forgotten.
    lowest_creation_epoch: Epoch,
}

/// An application's read that has started.
pub(crate) struct ReadMeasurement {
    number: u64,
    start_time: BootTime,
}

pub(crate) struct Target {
    pub id: TargetId,
    pub rollback_epoch: Epoch,
    pub store: Arc<dyn Store>,
    pub reads: Arc<ReadQueue>,
    pub listing_reads: Arc<ReadQueue>,
    pub node: Arc<Node>,
    pub write_credits: Arc<CreditPool>,
    pub read_credits: Arc<CreditPool>,
    /// The file data that has become durable since the server started.
    pub written_bytes: AtomicU64,
    /// The file data that is not durable yet.
    pub queued_bytes: AtomicU64,
    pub traffic: TrafficCounters,
    pub damage: DamageList,
    pub scrub: ScrubProgress,
    pub corrupt_fragments: CorruptFragments,
    pub dead_parts: DeadParts,
    pub syncs: SyncTable,
    pub listings: crate::references::ListingTable,
    pub link_checks: LinkChecks,
    pub write_meter: SpeedMeter,
    pub read_meter: SpeedMeter,
    pub version_indexes: Arc<VersionIndexes>,
    pub budgets: TargetBudgets,
    pub repairs: RepairReservations,
    /// Held while the label is written, so that older evidence cannot replace newer evidence.
    pub label_lock: tokio::sync::Mutex<()>,
    table: RwLock<ReplicaTable>,
    /// The slots whose replica has asked for the next tick.
    pub ticking: Mutex<Vec<Slot>>,
}

impl Target {
    pub fn new(node: Arc<Node>, registration: TargetRegistration, store: Arc<dyn Store>) -> Self {
        let table = ReplicaTable { lowest_creation_epoch: node.registration, ..ReplicaTable::default() };
        let TargetRegistration { target: id, rollback_epoch } = registration;
        Self {
            id,
            label_lock: Default::default(),
            rollback_epoch,
            store,
            reads: ReadQueue::new(node.runtime.clone(), READ_THREAD_COUNT),
            listing_reads: ReadQueue::new(node.runtime.clone(), LISTING_THREAD_COUNT),
            write_credits: CreditPool::new(node.runtime.clone(), WRITE_WINDOW),
            read_credits: CreditPool::new(node.runtime.clone(), READ_WINDOW),
            node,
            written_bytes: AtomicU64::new(0),
            queued_bytes: AtomicU64::new(0),
            traffic: TrafficCounters::default(),
            damage: DamageList::default(),
            scrub: ScrubProgress::default(),
            corrupt_fragments: CorruptFragments::default(),
            dead_parts: DeadParts::default(),
            syncs: SyncTable::default(),
            listings: Default::default(),
            link_checks: LinkChecks::default(),
            write_meter: SpeedMeter::new(WRITE_BACKLOG_THRESHOLD),
            version_indexes: Arc::default(),
            read_meter: SpeedMeter::new(READ_BACKLOG_THRESHOLD),
            budgets: TargetBudgets::default(),
            repairs: RepairReservations::default(),
            table: RwLock::new(table),
            ticking: Mutex::default(),
        }
    }

    pub fn get_location(&self, replica: ReplicaId) -> ReplicaLocation {
        ReplicaLocation { replica, target: self.id, address: self.node.options.address }
    }

    /// Returns the space for everything but the running repairs.
    pub fn get_unreserved_bytes(&self) -> u64 {
        self.store.get_usage().available_bytes.saturating_sub(self.repairs.get_total_bytes())
    }

    /// Fails unless the `required_bytes` that a copy to `replica` still lacks fit, so that a copy that cannot end does
    /// not fill the target. A repair also reserves that space, whereas a migration yields it to clients.
    pub fn check_copy_space(
        &self,
        replica: ReplicaId,
        required_bytes: u64,
        is_repair: bool,
    ) -> Result<(), StorageError> {
        let has_free_space = if is_repair {
            let (available_bytes, now) =
                (self.store.get_usage().available_bytes, self.node.runtime.get_boot_time());
            self.repairs.reserve_space(replica, required_bytes, available_bytes, now)
        } else {
            required_bytes <= self.get_unreserved_bytes()
        };
        if has_free_space { Ok(()) } else { Err(StorageError::NoSpace) }
    }

    pub fn is_full(&self) -> bool {
        self.get_unreserved_bytes() == 0
    }

    /// Returns whether less than one in `divisor` bytes of the capacity is free.
    pub fn has_less_space_than(&self, divisor: u64) -> bool {
        self.get_unreserved_bytes() <= self.store.get_usage().capacity_bytes / divisor
    }

    pub fn get_conditions(&self) -> Conditions {
        Conditions { now: self.node.runtime.get_boot_time(), is_full: self.is_full() }
    }

    pub fn convert_error(&self, error: StoreError) -> StorageError {
        match error {
            StoreError::MissingReplica(replica) => StorageError::MissingReplica(replica),
            StoreError::Corrupt { range, .. } => StorageError::DataLost(range),
            StoreError::MissingFragment => StorageError::MissingFragment,
            StoreError::FragmentFenced { fence } => StorageError::FragmentFenced { fence },
            StoreError::ForeignShard { .. } => StorageError::PermissionDenied,
            StoreError::Failed(_) => StorageError::TargetOffline(self.id),
        }
    }

    /// Runs `read` on a thread that may block.
    pub async fn read_store<R: Send + 'static>(
        &self,
        read: impl FnOnce(&dyn Store) -> R + Send + 'static,
    ) -> R {
        let (store, (sender, receiver)) = (self.store.clone(), oneshot::channel());
        self.reads.submit_read(move || drop(sender.send(read(&*store))));
        match receiver.await {
            Ok(result) => result,
            // The server is stopping, and is about to drop this task too.
            Err(_) => std::future::pending().await,
        }
    }

    /// Runs an application's `read` on this thread, and counts it.
    pub fn measure_read<T, E>(
        &self,
        read: impl FnOnce() -> Result<T, E>,
        get_size: impl FnOnce(&T) -> u64,
    ) -> Result<T, E> {
        let measurement = self.start_read_measurement();
        let result = read();
        self.finish_read_measurement(measurement, result.as_ref().map_or(0, get_size));
        result
    }

    pub fn start_read_measurement(&self) -> ReadMeasurement {
        let start_time = self.node.runtime.get_boot_time();
        ReadMeasurement { number: self.read_meter.start_request(start_time), start_time }
    }

    pub fn finish_read_measurement(
        &self,
        ReadMeasurement { number, start_time }: ReadMeasurement,
        size: u64,
    ) {
        let latency = self.node.runtime.get_boot_time() - start_time;
        self.read_meter.finish_request(number, size, start_time + latency);
        self.record_application_use(start_time + latency);
        self.traffic.reads.record_request(size, latency);
    }

    /// Runs `action` on the replica, at once if it is loaded. Actions on one replica keep their order.
    pub fn run_action(
        self: &Arc<Self>,
        replica: ReplicaId,
        creation: Option<Creation>,
        action: impl FnOnce(Result<&mut Driver, StorageError>) + Send + 'static,
    ) {
        loop {
            let slot = match self.find_slot(replica) {
                Ok(slot) => slot,
                Err(error) => return action(Err(error)),
            };
            match &mut *slot.lock() {
                SlotState::Loaded(driver) => return driver.run_action(|driver| action(Ok(driver))),
                SlotState::Loading(actions) => {
                    actions.push((creation, Box::new(action)));
                    if actions.len() == 1 {
                        let (target, slot) = (self.clone(), slot.clone());
                        // A task starts the read, because a runtime may run it on this thread, under the lock.
                        self.node.runtime.spawn(async move {
                            let result = target.read_store(move |store| store.load_replica(replica)).await;
                            target.finish_loading(replica, &slot, result);
                        });
                    }
                    return;
                }
                SlotState::Removed => {}
            }
        }
    }

    /// Returns the result of `action`, which is queued before this function returns.
    pub fn query_replica<R: Send + 'static, A: FnOnce(&mut Driver) -> R + Send + 'static>(
        self: &Arc<Self>,
        replica: ReplicaId,
        creation: Option<Creation>,
        action: A,
    ) -> impl Future<Output = Result<R, StorageError>> + Send + use<R, A> {
        let (sender, receiver) = oneshot::channel();
        self.run_action(replica, creation, move |driver| drop(sender.send(driver.map(action))));
        async move { receiver.await.unwrap_or(Err(StorageError::MissingReplica(replica))) }
    }

    fn find_slot(&self, replica: ReplicaId) -> Result<Slot, StorageError> {
        if self.store.get_health() == DiskHealth::Failed {
            return Err(StorageError::TargetOffline(self.id));
        }
        if let Some(slot) = self.table.read().slots.get(&replica) {
            return Ok(slot.clone());
        }
        let mut table = self.table.write();
        if table.deleted.contains(&replica) {
            return Err(StorageError::MissingReplica(replica));
        }
        Ok(table
            .slots
            .entry(replica)
            .or_insert_with(|| Arc::new(Mutex::new(SlotState::Loading(Vec::new()))))
            .clone())
    }

    fn finish_loading(
        self: &Arc<Self>,
        replica: ReplicaId,
        slot: &Slot,
        result: Result<ReplicaState, StoreError>,
    ) {
        let mut guard = slot.lock();
        // A deletion has refused the actions already.
        let SlotState::Loading(actions) = &mut *guard else { return };
        let actions = std::mem::take(actions);
        let state = match result {
            Err(StoreError::MissingReplica(_)) => self.create_replica(replica, &actions),
            result => result.map_err(|error| self.convert_error(error)),
        };
        let mut driver = state.map(|state| Box::new(Driver::new(self.clone(), slot, replica, state)));
        for (_, action) in actions {
            match &mut driver {
                Ok(driver) => driver.run_action(|driver| action(Ok(driver))),
                Err(error) => action(Err(error.clone())),
            }
        }
        match driver {
            Ok(driver) => *guard = SlotState::Loaded(driver),
            Err(_) => self.remove_slot(replica, &mut guard),
        }
    }

    fn create_replica(
        &self,
        replica: ReplicaId,
        actions: &[(Option<Creation>, Action)],
    ) -> Result<ReplicaState, StorageError> {
        let creation = actions.iter().filter_map(|(creation, _)| *creation).max_by_key(|(_, epoch)| *epoch);
        let (identity, epoch) = creation.ok_or(StorageError::MissingReplica(replica))?;
        if epoch < self.table.read().lowest_creation_epoch {
            return Err(StorageError::EpochTooOld(self.id));
        }
        self.node.seen_metadata.record_replica(replica);
        // A failure also fails the replica's next record, which is what its caller waits for.
        self.store.submit_change(replica, Change::Create(identity), Box::new(drop));
        Ok(ReplicaState::new(identity))
    }

    /// Queues the creation of a shard that the controller referenced at `epoch`, and returns its completion.
    pub fn create_shard(
        self: &Arc<Self>,
        replica: ReplicaId,
        identity: ShardIdentity,
        epoch: Epoch,
    ) -> Result<impl Future<Output = Result<(), StorageError>> + Send + use<>, StorageError> {
        // A deletion that this check misses is submitted after the creation.
        let table = self.table.read();
        if table.deleted.contains(&replica) {
            return Err(StorageError::MissingReplica(replica));
        }
        if epoch < table.lowest_creation_epoch {
            return Err(StorageError::EpochTooOld(self.id));
        }
        self.node.seen_metadata.record_replica(replica);
        Ok(self.apply_shard_change(replica, ShardChange::Create(identity)))
    }

    /// Takes a slot out of the table, and refuses everything that waits for it.
    pub fn remove_slot(&self, replica: ReplicaId, state: &mut SlotState) {
        match std::mem::replace(state, SlotState::Removed) {
            SlotState::Loading(actions) => {
                actions
                    .into_iter()
                    .for_each(|(_, action)| action(Err(StorageError::MissingReplica(replica))));
            }
            SlotState::Loaded(mut driver) => {
                driver.run_action(|driver| driver.replica.step_down());
                driver.records.release_all(self, replica);
            }
            SlotState::Removed => return,
        }
        self.table.write().slots.remove(&replica);
    }

    /// Breaks the reference cycles between a stopped target and its loaded replicas.
    pub fn drop_replicas(&self) {
        self.reads.drop_reads();
        self.listing_reads.drop_reads();
        let _slots =
            (std::mem::take(&mut self.table.write().slots), std::mem::take(&mut *self.ticking.lock()));
    }

    pub async fn delete_replicas(&self, replicas: Vec<ReplicaId>, epoch: Epoch) -> Result<(), StorageError> {
        let mut completions = Vec::with_capacity(replicas.len());
        self.table.write().deleted.extend(&replicas);
        for &replica in &replicas {
            self.node.read_only_lease.forget_replica(replica);
            let slot = self.table.read().slots.get(&replica).cloned();
            slot.into_iter().for_each(|slot| self.remove_slot(replica, &mut slot.lock()));
            let (sender, receiver) = oneshot::channel();
            self.store.submit_change(
                replica,
                Change::Delete,
                Box::new(move |result| drop(sender.send(result))),
            );
            completions.push(receiver);
        }
        for completion in completions {
            completion
                .await
                .map_err(|_| StorageError::TargetOffline(self.id))?
                .map_err(|error| self.convert_error(error))?;
        }
        self.table.write().deletions.push_back((self.node.runtime.get_boot_time(), epoch, replicas));
        Ok(())
    }

    pub async fn find_absent_replicas(
        &self,
        replicas: Vec<ReplicaId>,
    ) -> Result<Vec<ReplicaId>, StorageError> {
        let find = move |store: &dyn Store| {
            let mut absent = Vec::new();
            for replica in replicas {
                match store.get_replica_info(replica) {
                    Err(StoreError::MissingReplica(_)) => absent.push(replica),
                    result => drop(result?),
                }
            }
            Ok(absent)
        };
        self.read_store(find).await.map_err(|error| self.convert_error(error))
    }

    /// Delivers ticks, unloads idle replicas and forgets old deletions.
    pub async fn run_timers(&self) {
        let runtime = &self.node.runtime;
        let mut last_sweep = runtime.get_boot_time();
        loop {
            runtime.sleep(TICK_INTERVAL).await;
            let ticking = std::mem::take(&mut *self.ticking.lock());
            for slot in ticking {
                if let SlotState::Loaded(driver) = &mut *slot.lock() {
                    driver.handle_tick();
                }
            }
            let now = runtime.get_boot_time();
            self.adapt_read_window();
            let (seek_count, read_bytes) = self.store.take_sorted_read_totals();
            self.write_meter.record_competing_work(seek_count, read_bytes);
            self.read_meter.record_seeks(self.store.take_seek_count());
            self.repairs.expire_reservations(now);
            self.node.full_targets.record_state(self.id, self.is_full());
            self.syncs.discard_abandoned_syncs(now);
            self.listings.discard_unused_indexes(now);
            let mut idle_timeout = self.node.options.idle_timeout;
            if self.table.read().slots.len() > LOADED_REPLICA_HIGH_WATERMARK {
                idle_timeout = idle_timeout.min(HIGH_WATERMARK_IDLE_TIMEOUT);
            }
            if now - last_sweep >= idle_timeout / 2 {
                last_sweep = now;
                self.unload_idle_replicas(now, idle_timeout);
                self.forget_deletions(now);
            }
        }
    }

    fn unload_idle_replicas(&self, now: BootTime, idle_timeout: Duration) {
        let slots: Vec<_> =
            self.table.read().slots.iter().map(|(replica, slot)| (*replica, slot.clone())).collect();
        for (replica, slot) in slots {
            let mut state = slot.lock();
            if matches!(&*state, SlotState::Loaded(driver) if driver.can_unload(now, idle_timeout)) {
                self.remove_slot(replica, &mut state);
            }
        }
    }

    fn forget_deletions(&self, now: BootTime) {
        let table = &mut *self.table.write();
        while let Some((_, epoch, replicas)) =
            table.deletions.pop_front_if(|(time, ..)| now - *time > TOMBSTONE_TTL)
        {
            table.lowest_creation_epoch = table.lowest_creation_epoch.max(epoch);
            replicas.iter().for_each(|replica| _ = table.deleted.remove(replica));
        }
    }
}
