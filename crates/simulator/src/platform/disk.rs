//! A disk with seeded flush latency, which loses unflushed changes in a crash.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_engine::{
    Change, Completion, DiskCosts, MappedRange, MemoryStore, OverwrittenCodeword, PendingRead, ReadOutput,
    ReplicaInfo, ScrubMark, ShardChange, ShardInfo, Store, StoreError, StoredFragment,
};
use stripefs_layout::{ObjectId, ReplicaId, Sequence};
use stripefs_protocol::coding::{Content, FragmentKey};
use stripefs_protocol::history::Extent;
use stripefs_protocol::metadata::{DiskHealth, DiskIdentity, DiskLabel, TargetUsage};
use stripefs_protocol::storage::StoredReplica;
use stripefs_protocol::{Payload, VersionSet};
use stripefs_replication::ReplicaState;
use tokio::sync::Notify;

use super::observer::{DiskObserver, list_contents};
use super::{Host, Process, Random};

/// How long a flush hangs before the engine reports [`DiskHealth::Stalled`].
const STALL_DETECTION_TIME: Duration = Duration::from_secs(1);
const COMMIT_LOGGING_DELAY: Duration = Duration::from_millis(100);

/// A disk between two crashes of its server.
pub(crate) struct Disk {
    pub store: Arc<MemoryStore>,
    pub host: Host,
    observer: Arc<DiskObserver>,
    /// The contents of the entries in each queued change.
    queued_contents: Mutex<VecDeque<Vec<Content>>>,
    change_queued: Notify,
    is_stalled: Mutex<bool>,
    /// What each change adds to the duration of a flush.
    change_duration: Mutex<Duration>,
    costs: Mutex<DiskCosts>,
    process: Mutex<Weak<Process>>,
}

impl Disk {
    pub fn new(store: Arc<MemoryStore>, host: Host, observer: Arc<DiskObserver>) -> Arc<Self> {
        let (queued_contents, is_stalled, change_duration) = Default::default();
        Arc::new(Self {
            store,
            host,
            observer,
            queued_contents,
            change_queued: Notify::new(),
            is_stalled,
            change_duration,
            costs: Mutex::default(),
            process: Mutex::default(),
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
        *self.process.lock() = Arc::downgrade(&process);
        let (executor, runtime) = (&process.executor, process.get_runtime());
        let max_latency_milliseconds = *executor.random.choose_item(&[0.5, 5.0, 50.0]);
        *self.costs.lock() = DiskCosts {
            append_latency: Duration::from_secs_f64(max_latency_milliseconds / 2000.0),
            bytes_per_second: 250_000_000,
            ..DiskCosts::default()
        };
        let is_hard_disk = executor.random.draw_bool(0.5);
        loop {
            let mut queued_count = self.store.get_queued_count();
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
            // Its flush also takes the changes that have arrived meanwhile, and its queue is sorted.
            if is_hard_disk {
                queued_count = self.store.get_queued_count();
                for index in (1..queued_count).rev() {
                    if executor.random.draw_bool(0.7) && self.store.pass_previous_change(index) {
                        self.queued_contents.lock().swap(index - 1, index);
                    }
                }
            }
            let mut count = executor.random.draw_number(1..=2 * queued_count).min(queued_count);
            let change_duration = *self.change_duration.lock();
            if !change_duration.is_zero() {
                count = 1;
                executor.sleep(change_duration).await;
            }
            if self.store.get_health() == DiskHealth::Failed {
                self.queued_contents.lock().drain(..count);
            } else {
                self.log_durable_changes(count);
            }
            self.store.flush_changes(count);
        }
    }

    fn log_durable_changes(&self, count: usize) {
        for content in self.queued_contents.lock().drain(..count).flatten() {
            self.observer.record_durable_content(self.host, content);
        }
    }
}

impl Store for Disk {
    fn submit_change(&self, replica: ReplicaId, change: Change, mut completion: Completion) {
        self.observer.record_submission(self.host, &change);
        // A shard can refuse a fragment, so only its completion shows that it is durable.
        if let Change::Shard(ShardChange::Put { key, data, .. }) = &change {
            let (observer, host, key, data) = (self.observer.clone(), self.host, *key, data.data.clone());
            completion = Box::new(move |result| {
                if result.is_ok() {
                    observer.record_durable_fragment(host, key, data);
                }
                completion(result);
            });
        }
        self.queued_contents.lock().push_back(list_contents(&change));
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

    fn read_range_with_copies(
        &self,
        replica: ReplicaId,
        range: Range<u64>,
        copies: &[Extent],
    ) -> Result<ReadOutput, StoreError> {
        self.store.read_range_with_copies(replica, range, copies)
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

    fn list_runs(
        &self,
        replica: ReplicaId,
        range: Range<u64>,
        limit: usize,
    ) -> Result<(Vec<MappedRange>, u64), StoreError> {
        self.store.list_runs(replica, range, limit)
    }

    fn get_shard_info(&self, replica: ReplicaId) -> Result<ShardInfo, StoreError> {
        self.store.get_shard_info(replica)
    }

    fn locate_fragment(
        &self,
        replica: ReplicaId,
        key: FragmentKey,
    ) -> Result<Option<Range<u64>>, StoreError> {
        self.store.locate_fragment(replica, key)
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

    fn take_overwritten_codewords(&self) -> Vec<(ReplicaId, OverwrittenCodeword)> {
        self.store.take_overwritten_codewords()
    }

    fn write_label(&self, label: DiskLabel) -> Result<(), StoreError> {
        self.store.write_label(label)
    }

    /// A third of the replicas are scanned as on a hard disk.
    fn find_band_length(&self, replica: ReplicaId, _offset: u64) -> Option<u64> {
        let info = self.get_replica_info(replica).ok().filter(|_| replica.0.is_multiple_of(3))?;
        Some(info.committed.last.0 / 3)
    }

    /// A third of the shards are read as on a hard disk, where a fragment can change while its read waits.
    fn schedule_fragment_read(
        &self,
        replica: ReplicaId,
        _: FragmentKey,
        _: Range<u32>,
    ) -> Option<PendingRead> {
        let process = self.process.lock().upgrade().filter(|_| replica.0.is_multiple_of(3))?;
        Some(process.get_runtime().sleep(process.executor.random.draw_duration(0.1..20.0)))
    }

    fn load_scrub_marks(&self) -> Vec<ScrubMark> {
        self.store.load_scrub_marks()
    }

    fn save_scrub_marks(&self, marks: &[ScrubMark]) -> std::io::Result<()> {
        self.store.save_scrub_marks(marks)
    }

    fn get_disk_costs(&self) -> DiskCosts {
        *self.costs.lock()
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
