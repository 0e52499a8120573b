//! A disk with seeded flush latency, which loses unflushed changes in a crash.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefs_engine::{
    Change, Completion, MappedRange, MemoryStore, ReadOutput, ReplicaInfo, ShardInfo, Store, StoreError,
    StoredFragment,
};
use stripefs_layout::{ObjectId, ReplicaId, Sequence};
use stripefs_protocol::coding::FragmentKey;
use stripefs_protocol::history::Extent;
use stripefs_protocol::metadata::{DiskHealth, DiskIdentity, DiskLabel, TargetUsage};
use stripefs_protocol::storage::StoredReplica;
use stripefs_protocol::{Payload, VersionSet};
use stripefs_replication::{Record, ReplicaState};
use tokio::sync::{Notify, oneshot};

use super::{Host, Process, Random};
use crate::history::{Cell, decode_first_cells};

/// How long a flush hangs before the engine reports [`DiskHealth::Stalled`].
const STALL_DETECTION_TIME: Duration = Duration::from_secs(1);
const COMMIT_LOGGING_DELAY: Duration = Duration::from_millis(100);

/// What all disks of the cluster report to the checkers and the fault injector.
#[derive(Default)]
pub(crate) struct DiskObserver {
    /// The servers on which each written cell has been durable.
    copies: Mutex<FxHashMap<Cell, BTreeSet<Host>>>,
    reconfiguration_waiters: Mutex<Vec<oneshot::Sender<Host>>>,
}

impl DiskObserver {
    pub fn count_copies(&self, cell: Cell) -> usize {
        self.copies.lock().get(&cell).map_or(0, BTreeSet::len)
    }

    /// Returns the next server that fences, activates or copies, where a fault is most likely to find a bug.
    pub fn wait_for_reconfiguration(&self) -> oneshot::Receiver<Host> {
        let (sender, receiver) = oneshot::channel();
        self.reconfiguration_waiters.lock().push(sender);
        receiver
    }
}

/// A disk between two crashes of its server.
pub(crate) struct Disk {
    pub store: Arc<MemoryStore>,
    host: Host,
    observer: Arc<DiskObserver>,
    /// The cells in each queued change.
    queued_cells: Mutex<VecDeque<Vec<Cell>>>,
    change_queued: Notify,
    is_stalled: Mutex<bool>,
    /// What each change adds to the duration of a flush.
    change_duration: Mutex<Duration>,
}

impl Disk {
    pub fn new(store: Arc<MemoryStore>, host: Host, observer: Arc<DiskObserver>) -> Arc<Self> {
        let (queued_cells, is_stalled, change_duration) = Default::default();
        Arc::new(Self {
            store,
            host,
            observer,
            queued_cells,
            change_queued: Notify::new(),
            is_stalled,
            change_duration,
        })
    }

    /// Returns the disk as recovery finds it, with a random prefix of the unflushed changes.
    pub fn recover_from_crash(&self, random: &Random) -> Arc<Self> {
        let queued_count = self.store.get_queued_count();
        let kept_count = if random.draw_bool(0.5) { 0 } else { random.draw_number(0..=queued_count) };
        self.log_durable_changes(kept_count);
        Self::new(self.store.recover_from_crash(kept_count), self.host, self.observer.clone())
    }

    pub fn set_stalled(&self, is_stalled: bool) {
        *self.is_stalled.lock() = is_stalled;
    }

    pub fn set_change_duration(&self, duration: Duration) {
        *self.change_duration.lock() = duration;
    }

    pub async fn flush_continuously(self: Arc<Self>, process: Arc<Process>) {
        let (executor, runtime) = (&process.executor, process.get_runtime());
        let max_latency_milliseconds = *executor.random.choose_item(&[0.5, 5.0, 50.0]);
        loop {
            let queued_count = self.store.get_queued_count();
            if queued_count == 0 {
                if runtime
                    .run_with_timeout(COMMIT_LOGGING_DELAY, self.change_queued.notified())
                    .await
                    .is_err()
                {
                    self.store.flush_commits();
                    self.change_queued.notified().await;
                }
                continue;
            }
            let start = executor.get_time();
            executor.sleep(executor.random.draw_duration(0.1..max_latency_milliseconds)).await;
            while *self.is_stalled.lock() {
                if executor.get_time() - start >= STALL_DETECTION_TIME {
                    self.store.set_health(DiskHealth::Stalled);
                }
                executor.sleep(STALL_DETECTION_TIME / 10).await;
            }
            self.store.set_health(DiskHealth::Healthy);
            let mut count = executor.random.draw_number(1..=2 * queued_count).min(queued_count);
            let change_duration = *self.change_duration.lock();
            if !change_duration.is_zero() {
                count = 1;
                executor.sleep(change_duration).await;
            }
            if self.store.get_health() == DiskHealth::Failed {
                self.queued_cells.lock().drain(..count);
            } else {
                self.log_durable_changes(count);
            }
            self.store.flush_changes(count);
        }
    }

    fn log_durable_changes(&self, count: usize) {
        let mut copies = self.observer.copies.lock();
        for cell in self.queued_cells.lock().drain(..count).flatten() {
            copies.entry(cell).or_default().insert(self.host);
        }
    }
}

/// Imports are left out, because only committed data is imported.
fn list_cells(change: &Change) -> Vec<Cell> {
    let entries = match change {
        Change::Apply(Record::Append(entry)) => std::slice::from_ref(entry),
        Change::Apply(Record::Activate(activation)) => &activation.entries,
        _ => &[],
    };
    let payloads = entries.iter().filter_map(|entry| entry.mutation.get_data()?.get_payload());
    payloads.flat_map(|payload: &Payload| decode_first_cells(&payload.data)).collect()
}

impl Store for Disk {
    fn submit_change(&self, replica: ReplicaId, change: Change, completion: Completion) {
        if let Change::Apply(Record::Fence(_) | Record::Activate(_) | Record::Import { .. }) = change {
            self.observer
                .reconfiguration_waiters
                .lock()
                .drain(..)
                .for_each(|waiter| _ = waiter.send(self.host));
        }
        self.queued_cells.lock().push_back(list_cells(&change));
        self.store.submit_change(replica, change, completion);
        self.change_queued.notify_one();
    }

    fn commit_entries(&self, replica: ReplicaId, last: Sequence) {
        self.store.commit_entries(replica, last);
        self.change_queued.notify_one();
    }

    fn load_replica(&self, replica: ReplicaId) -> Result<ReplicaState, StoreError> {
        self.store.load_replica(replica)
    }

    fn get_replica_info(&self, replica: ReplicaId) -> Result<ReplicaInfo, StoreError> {
        self.store.get_replica_info(replica)
    }

    fn read_range(&self, replica: ReplicaId, range: Range<u64>) -> Result<ReadOutput, StoreError> {
        self.store.read_range(replica, range)
    }

    fn read_extents(
        &self,
        replica: ReplicaId,
        versions: &VersionSet,
        range: Range<u64>,
        max_bytes: u64,
    ) -> Result<(Vec<Extent>, u64), StoreError> {
        self.store.read_extents(replica, versions, range, max_bytes)
    }

    fn map_range(
        &self,
        replica: ReplicaId,
        range: Range<u64>,
        limit: usize,
    ) -> Result<(Vec<MappedRange>, u64), StoreError> {
        self.store.map_range(replica, range, limit)
    }

    fn get_shard_info(&self, replica: ReplicaId) -> Result<ShardInfo, StoreError> {
        self.store.get_shard_info(replica)
    }

    fn read_fragment(
        &self,
        replica: ReplicaId,
        key: FragmentKey,
        range: Range<u32>,
    ) -> Result<Payload, StoreError> {
        self.store.read_fragment(replica, key, range)
    }

    fn list_fragments(
        &self,
        replica: ReplicaId,
        object: Option<ObjectId>,
        after: Option<FragmentKey>,
        limit: usize,
    ) -> Result<Vec<StoredFragment>, StoreError> {
        self.store.list_fragments(replica, object, after, limit)
    }

    fn list_replicas(
        &self,
        after: Option<ReplicaId>,
        limit: usize,
    ) -> Result<Vec<StoredReplica>, StoreError> {
        self.store.list_replicas(after, limit)
    }

    fn write_label(&self, label: DiskLabel) -> Result<(), StoreError> {
        self.store.write_label(label)
    }

    fn get_label(&self) -> DiskLabel {
        self.store.get_label()
    }

    fn get_identity(&self) -> DiskIdentity {
        self.store.get_identity()
    }

    fn get_usage(&self) -> TargetUsage {
        self.store.get_usage()
    }

    fn get_health(&self) -> DiskHealth {
        self.store.get_health()
    }
}
