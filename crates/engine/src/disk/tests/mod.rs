//! Tests of [`DiskStore`] against [`crate::MemoryStore`] as the model.

mod corruption;
mod crashes;
mod direct_writes;
mod directory;
mod evidence;
mod failures;
mod flash;
mod formats;
mod holes;
mod index_pages;
mod model;
mod overwrites;
mod scheduled_reads;
mod seeks;
mod shards;
mod simulated_disk;
mod slow_flushes;
mod space;
mod unfilled;
mod unreadable;
mod workload;

use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use stripefs_layout::{Epoch, ReplicaId, Sequence, Version};
use stripefs_protocol::Payload;
use stripefs_protocol::history::{Entry, Mutation};
use stripefs_protocol::object::ObjectIdentity;
use stripefs_replication::Record;

use self::simulated_disk::SimulatedDisk;
use super::space::compaction::create_completion;
use super::{DiskOptions, DiskStore, Engine, OpenError};
use crate::{Change, DiskCosts, Store, StoreError};

const REPLICA: ReplicaId = ReplicaId(7);
/// Gives the smallest segments.
const SMALL_CAPACITY: DiskOptions = DiskOptions { capacity_bytes: Some(8 << 20), write_cache_bytes: None };

/// Gives the tests' workloads segments of both kinds.
const SATURATED_FLUSH_BYTES: u64 = 12 << 10;

/// Opens a store that writes checkpoints and reclaims space only when the test says so.
fn open_without_maintenance(disk: &Arc<SimulatedDisk>) -> Result<DiskStore, OpenError> {
    open_with_threshold(disk, SATURATED_FLUSH_BYTES)
}

fn open_with_threshold(
    disk: &Arc<SimulatedDisk>,
    saturated_flush_bytes: u64,
) -> Result<DiskStore, OpenError> {
    let mut engine = Engine::recover_state(disk.open_directory(), &SMALL_CAPACITY)?;
    engine.limits.saturated_flush_bytes = Some(saturated_flush_bytes);
    Ok(DiskStore::start_log(engine)?)
}

const HARD_DISK_COSTS: DiskCosts = DiskCosts {
    append_latency: Duration::from_millis(32),
    overwrite_latency: Duration::from_millis(8),
    bytes_per_second: 250_000_000,
};

/// Makes the engine treat its disk as a hard disk, however fast it is.
fn assume_hard_disk(engine: &mut Engine) {
    *engine.disk_costs.get_mut() = HARD_DISK_COSTS;
    engine.limits.min_slow_flush_duration = Duration::ZERO;
}

fn reclaim_all_space(store: &DiskStore) {
    store.engine.apply_pending_commits().unwrap();
    store.engine.write_checkpoint().unwrap();
    while store.engine.reclaim_space(true).unwrap() {}
}

fn apply_change(store: &dyn Store, replica: ReplicaId, change: Change) -> Result<(), StoreError> {
    let (completion, receiver) = create_completion();
    store.submit_change(replica, change, completion);
    receiver.recv().unwrap()
}

fn create_replica(store: &dyn Store, replica: ReplicaId) {
    apply_change(store, replica, Change::Create(ObjectIdentity::default())).unwrap();
}

/// Returns bytes that are unique to `seed`, in every 8-byte word.
fn create_payload(seed: u64, length: usize) -> Payload {
    let words =
        (0..length.div_ceil(8) as u64).map(|index| (seed << 24 | index).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let mut bytes = words.map(u64::to_le_bytes).collect::<Vec<_>>().into_flattened();
    bytes.truncate(length);
    Payload::new(bytes.into())
}

fn create_append(sequence: u64, mutation: Mutation) -> Change {
    let version = Version { epoch: Epoch(1), sequence: Sequence(sequence) };
    Change::Apply(Record::Append(Entry { version, write_id: None, modification_time: None, mutation }))
}

/// Writes and commits `create_payload(sequence, ..)` at `range`.
fn write_range(store: &dyn Store, replica: ReplicaId, sequence: u64, range: Range<u64>) {
    let data = create_payload(sequence, (range.end - range.start) as usize);
    apply_change(
        store,
        replica,
        create_append(sequence, Mutation::Write { offset: range.start, data: data.into() }),
    )
    .unwrap();
    store.commit_entries(replica, Sequence(sequence));
}

fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        thread::sleep(Duration::from_millis(10));
    }
}
