//! Connects the calls of a sync with its tasks, and paces their transfers.
//!
//! The tasks outlive a call, so that transfers stay in flight between calls. They pause when no call follows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_engine::{FragmentWriter, ShardChange};
use stripefs_flow::{Flow, TokenBucket};
use stripefs_layout::{BootTime, Generation, KIB, MIB, ObjectId, ReplicaId};
use stripefs_protocol::Payload;
use stripefs_protocol::coding::{FragmentKey, SyncShard, SyncStatus};
use stripefs_protocol::history::Data;
use stripefs_protocol::storage::{CopyPriority, StorageError};
use stripefs_runtime::Runtime;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

use super::pace::CopyPace;
use super::scan::ObjectScan;
use super::sweep::{ReferencedKeys, SharedSweep};
use super::task::sync_objects;
use crate::target::Target;

/// Transfers start for this long after the end of a call, which covers the round trip to the next one.
const GRACE_DURATION: Duration = Duration::from_millis(250);
/// A sync without calls is discarded after this. A later one lists again, and skips the stored fragments.
const RETENTION: Duration = Duration::from_secs(60);
const MAX_CONCURRENT_SCAN_COUNT: usize = 16;
/// Limits the bytes that one sync has requested and not yet flushed.
const MAX_WINDOW_BYTES: u64 = 32 * MIB;
/// A migration that is ahead of its [`CopyPace`] has at most this many transfers.
const MAX_EARLY_TRANSFER_COUNT: u64 = 2;
/// Beyond this the older keys are forgotten, which costs only requests for fragments that are gone.
const MAX_FREED_KEY_COUNT: usize = 1 << 16;
/// A smaller transfer counts as this much, which bounds the number of transfers.
const MIN_TRANSFER_BYTES: u64 = 64 * KIB;
/// Credit from a delay of up to this is kept, so that the average rate reaches the bandwidth limit.
const BURST_DURATION: Duration = Duration::from_millis(100);

/// The syncs of one target, by their location.
#[derive(Default)]
pub(crate) struct SyncTable(Mutex<BTreeMap<ReplicaId, Arc<ShardSync>>>);

/// Fragments that could be neither copied nor decoded. They may have been freed, or their shards may have moved.
pub(super) struct SuspectedLoss {
    /// The oldest generation whose routes were used.
    pub generation: Generation,
    pub keys: BTreeSet<FragmentKey>,
}

/// How one attempt to sync an object has ended.
pub(super) enum Outcome {
    /// With the file ranges that are lost.
    Synced(Vec<Range<u64>>),
    /// These file ranges need a disk that is absent or reports damage, so the sources must stay. With no range,
    /// only overwritten bytes do.
    Unreadable(Vec<Range<u64>>),
    ListingFailed,
    /// Some fragments need shards that do not answer.
    Blocked,
    LossSuspected(SuspectedLoss),
    Interrupted,
    /// The location has failed.
    Failed(StorageError),
}

#[derive(Default)]
struct Attempt {
    missing_bytes: u64,
    outcome: Option<Outcome>,
}

struct State {
    call: Arc<SyncShard>,
    /// No listing or transfer starts after this.
    pause_time: BootTime,
    is_discarded: bool,
    /// An attempt leaves with the reply that reports its outcome.
    attempts: BTreeMap<ObjectId, Attempt>,
    /// Those that a reply has followed.
    suspected_losses: BTreeMap<ObjectId, SuspectedLoss>,
    shared_sweep: SharedSweep,
    /// Since the last reply.
    copied_bytes: u64,
    bandwidth: TokenBucket,
    pace: CopyPace,
    /// The fragments that were overwritten after a listing may have found them missing.
    freed_keys: BTreeSet<FragmentKey>,
}

impl State {
    fn count_missing_bytes(&self) -> u64 {
        self.attempts.values().map(|attempt| attempt.missing_bytes).sum()
    }

    fn is_idle(&self) -> bool {
        self.attempts.values().all(|attempt| attempt.outcome.is_some())
    }
}

/// One location's sync for one fence.
pub(super) struct ShardSync {
    pub replica: ReplicaId,
    pub fence: Generation,
    pub scan_slots: Semaphore,
    window_bytes: u64,
    /// Has one permit for each of `window_bytes`.
    window: Semaphore,
    state: Mutex<State>,
    /// Signals a call, the end of the last attempt, or that the sync is discarded.
    change: Notify,
}

impl SyncTable {
    /// Notes a program's write of `size` bytes to `replica`. Returns by how many bytes its copy lags behind the writes.
    pub(in crate::shards) fn record_write(
        &self,
        replica: ReplicaId,
        size: u64,
        is_overwrite: bool,
        runtime: &Runtime,
    ) -> u64 {
        let Some(sync) = self.0.lock().get(&replica).cloned() else { return 0 };
        let lag_bytes = sync.state.lock().pace.record_write(size, is_overwrite, runtime.get_boot_time());
        // A copy that is paused or limited gains nothing if the writers avoid it.
        let is_window_full = (sync.window.available_permits() as u64) < size;
        if is_window_full { lag_bytes } else { 0 }
    }

    /// Notes that no object refers to `keys` any longer.
    pub(in crate::shards) fn record_frees(&self, replica: ReplicaId, keys: &[FragmentKey]) {
        let Some(sync) = self.0.lock().get(&replica).cloned() else { return };
        let freed_keys = &mut sync.state.lock().freed_keys;
        if freed_keys.len() >= MAX_FREED_KEY_COUNT {
            freed_keys.clear();
        }
        freed_keys.extend(keys.iter().filter(|key| key.stamp < sync.fence));
    }

    pub(super) async fn serve_call(
        &self,
        target: &Arc<Target>,
        replica: ReplicaId,
        fence: Generation,
        call: SyncShard,
    ) -> Result<SyncStatus, StorageError> {
        let duration = call.duration.min(RETENTION);
        let sync = self.register_call(target, replica, fence, Arc::new(SyncShard { duration, ..call }))?;
        _ = target.node.runtime.run_with_timeout(duration, sync.wait_until_idle()).await;
        self.collect_outcomes(&sync)
    }

    /// Resumes or replaces the sync of `replica`, and starts a task for the objects of `call` that have none.
    fn register_call(
        &self,
        target: &Arc<Target>,
        replica: ReplicaId,
        fence: Generation,
        call: Arc<SyncShard>,
    ) -> Result<Arc<ShardSync>, StorageError> {
        let mut syncs = self.0.lock();
        match syncs.get(&replica) {
            Some(sync) if sync.fence > fence => {
                return Err(StorageError::FragmentFenced { fence: sync.fence });
            }
            // The caller of a first call knows nothing about earlier listings, so they do not count.
            Some(sync) if sync.fence < fence || call.create.is_some() => {
                sync.discard_state(&mut sync.state.lock());
                syncs.remove(&replica);
            }
            _ => {}
        }
        let create_sync = || Arc::new(ShardSync::new(target, replica, fence, call.clone()));
        let sync = syncs.entry(replica).or_insert_with(create_sync).clone();
        let (mut state, mut scans) = (sync.state.lock(), Vec::new());
        state.pause_time = target.node.runtime.get_boot_time() + call.duration + GRACE_DURATION;
        for object in call.objects.iter().map(|route| route.object) {
            if !state.attempts.contains_key(&object) {
                // This call was sent after the reply, so its routes were still current when the reads failed.
                let loss = state.suspected_losses.remove(&object);
                let loss = loss.filter(|loss| loss.generation == call.capability.generation);
                scans.push(ObjectScan::new(object, loss.map(|loss| loss.keys).unwrap_or_default()));
                state.attempts.insert(object, Attempt::default());
            }
        }
        if call.bandwidth_limit > state.call.bandwidth_limit {
            state.bandwidth = TokenBucket::default();
        }
        state.call = call;
        drop((state, syncs));
        if !scans.is_empty() {
            target.node.runtime.spawn(sync_objects(target.clone(), sync.clone(), scans));
        }
        sync.change.notify_waiters();
        Ok(sync)
    }

    fn collect_outcomes(&self, sync: &ShardSync) -> Result<SyncStatus, StorageError> {
        let (mut syncs, state) = (self.0.lock(), &mut *sync.state.lock());
        let (copied_bytes, missing_bytes) =
            (std::mem::take(&mut state.copied_bytes), state.count_missing_bytes());
        let (mut status, mut failure) =
            (SyncStatus { copied_bytes, missing_bytes, ..SyncStatus::default() }, None);
        for (object, attempt) in state.attempts.extract_if(.., |_, attempt| attempt.outcome.is_some()) {
            status
                .synced_objects
                .extend(matches!(attempt.outcome, Some(Outcome::Synced(_))).then_some(object));
            match attempt.outcome {
                Some(Outcome::Unreadable(ranges)) if ranges.is_empty() => {
                    status.undecodable_objects.push(object)
                }
                Some(Outcome::Synced(lost_ranges) | Outcome::Unreadable(lost_ranges)) => {
                    status.lost_ranges.extend(lost_ranges.into_iter().map(|range| (object, range)));
                }
                Some(Outcome::ListingFailed) => status.unavailable_objects.push(object),
                Some(Outcome::LossSuspected(loss)) => _ = state.suspected_losses.insert(object, loss),
                Some(Outcome::Failed(error)) => failure = Some(error),
                Some(Outcome::Blocked | Outcome::Interrupted) | None => {}
            }
        }
        status.lacks_listings = !state.shared_sweep.is_done;
        let has_ended = failure.is_some()
            || (state.attempts.is_empty()
                && state.suspected_losses.is_empty()
                && !state.shared_sweep.awaits_listings());
        if has_ended && !state.is_discarded {
            sync.discard_state(state);
            syncs.remove(&sync.replica);
        }
        failure.map_or(Ok(status), Err)
    }

    /// Returns whether a call to sync `replica` is being served.
    pub fn is_running(&self, replica: ReplicaId, now: BootTime) -> bool {
        self.0.lock().get(&replica).is_some_and(|sync| now <= sync.state.lock().pause_time)
    }

    pub fn discard_abandoned_syncs(&self, now: BootTime) {
        for (_, sync) in
            self.0.lock().extract_if(.., |_, sync| now > sync.state.lock().pause_time + RETENTION)
        {
            sync.discard_state(&mut sync.state.lock());
        }
    }
}

impl ShardSync {
    fn new(target: &Target, replica: ReplicaId, fence: Generation, call: Arc<SyncShard>) -> Self {
        let window_bytes = target.node.link.get_max_prefetch_bytes().min(MAX_WINDOW_BYTES);
        let state = State {
            call,
            pause_time: BootTime::default(),
            is_discarded: false,
            attempts: BTreeMap::new(),
            suspected_losses: BTreeMap::new(),
            shared_sweep: SharedSweep::default(),
            copied_bytes: 0,
            bandwidth: TokenBucket::default(),
            pace: CopyPace::new(window_bytes),
            freed_keys: BTreeSet::new(),
        };
        Self {
            replica,
            fence,
            scan_slots: Semaphore::new(MAX_CONCURRENT_SCAN_COUNT),
            window_bytes,
            window: Semaphore::new(window_bytes as usize),
            state: Mutex::new(state),
            change: Notify::new(),
        }
    }

    fn discard_state(&self, state: &mut State) {
        state.is_discarded = true;
        self.change.notify_waiters();
    }

    async fn wait_until_idle(&self) {
        loop {
            let change = self.change.notified();
            if self.state.lock().is_idle() {
                return;
            }
            change.await;
        }
    }

    /// Waits while the sync is paused, and returns the latest call if that names `object`.
    pub async fn wait_for_call(&self, target: &Target, object: ObjectId) -> Result<Arc<SyncShard>, Outcome> {
        loop {
            let change = self.change.notified();
            {
                let state = self.state.lock();
                if state.is_discarded || state.call.objects.iter().all(|route| route.object != object) {
                    return Err(Outcome::Interrupted);
                }
                if target.node.runtime.get_boot_time() <= state.pause_time {
                    return Ok(state.call.clone());
                }
            }
            change.await;
        }
    }

    /// Waits until a fragment of `size` bytes may be fetched, which holds `buffer_bytes` of the window.
    pub async fn admit_transfer(
        &self,
        target: &Target,
        object: ObjectId,
        size: u64,
        buffer_bytes: u64,
    ) -> Result<(Arc<SyncShard>, SemaphorePermit<'_>), Outcome> {
        let runtime = &target.node.runtime;
        let is_early = {
            let mut state = self.state.lock();
            state.pace.record_transfer(size, runtime.get_boot_time())
                && state.call.priority >= CopyPriority::Drain
        };
        let buffer_bytes = if is_early {
            buffer_bytes.max(self.window_bytes / MAX_EARLY_TRANSFER_COUNT)
        } else {
            buffer_bytes
        };
        let permit_count = buffer_bytes.max(MIN_TRANSFER_BYTES).min(self.window_bytes) as u32;
        let permit = self.window.acquire_many(permit_count).await.map_err(|_| Outcome::Interrupted)?;
        let call = loop {
            let call = self.wait_for_call(target, object).await?;
            let delay = {
                let (now, mut state) = (runtime.get_boot_time(), self.state.lock());
                let Some(limit) = call.bandwidth_limit else { break call };
                let time = state.bandwidth.get_ready_time();
                if time <= now {
                    state.bandwidth.charge_bytes(size, limit, now, BURST_DURATION);
                    break call;
                }
                time - now
            };
            // The next call may change the limit.
            runtime.sleep(delay.min(GRACE_DURATION)).await;
        };
        let is_repair = matches!(call.priority, CopyPriority::Repair | CopyPriority::Restore);
        let missing_bytes = self.state.lock().count_missing_bytes();
        target.check_copy_space(self.replica, missing_bytes, is_repair).map_err(Outcome::Failed)?;
        Ok((call, permit))
    }

    /// See [`SharedSweep::add_listing`].
    pub fn add_shared_listing(&self, object: ObjectId, keys: ReferencedKeys) -> Option<ReferencedKeys> {
        let state = &mut *self.state.lock();
        state.shared_sweep.add_listing(object, keys, &state.call.referring_objects)
    }

    pub fn finish_shared_sweep(&self) {
        self.state.lock().shared_sweep.is_done = true;
    }

    /// Returns whether the fragment `key`, of `size` bytes, was freed. Then `object` no longer counts it as missing.
    pub fn skip_freed_fragment(&self, (object, key): (ObjectId, FragmentKey), size: u64) -> bool {
        let mut state = self.state.lock();
        let is_freed = state.freed_keys.contains(&key);
        if is_freed {
            state.attempts.entry(object).and_modify(|attempt| attempt.missing_bytes -= size);
        }
        is_freed
    }

    pub fn add_missing_bytes(&self, object: ObjectId, size: u64) {
        self.state.lock().attempts.entry(object).and_modify(|attempt| attempt.missing_bytes += size);
    }

    /// A discarded sync stores nothing, since its successor would not sweep it.
    pub async fn store_fragment(
        &self,
        target: &Arc<Target>,
        (object, key): (ObjectId, FragmentKey),
        data: Payload,
    ) -> Result<(), Outcome> {
        let (size, put) = (data.get_length(), ShardChange::Put { key, writer: FragmentWriter::Sync, data });
        let flow = Flow::new(self.state.lock().call.priority, self.replica.0);
        let credit = target.write_credits.acquire_credit(flow, size).await;
        let flush = {
            let state = self.state.lock();
            (!state.is_discarded).then(|| target.apply_shard_change(self.replica, put))
        };
        flush.ok_or(Outcome::Interrupted)?.await.map_err(Outcome::Failed)?;
        credit.complete_request();
        let mut state = self.state.lock();
        state.copied_bytes += size;
        state.attempts.entry(object).and_modify(|attempt| attempt.missing_bytes -= size);
        Ok(())
    }

    pub fn finish_attempt(&self, target: &Target, object: ObjectId, outcome: Outcome) {
        let mut state = self.state.lock();
        state.attempts.entry(object).and_modify(|attempt| {
            attempt.missing_bytes *= u64::from(!matches!(outcome, Outcome::Synced(_)));
            attempt.outcome = Some(outcome);
        });
        if state.is_idle() {
            target.repairs.release_space(self.replica);
            self.change.notify_waiters();
        }
    }
}
