//! Fragments: their checks, their index, their corruption and their space.

use std::sync::atomic::{AtomicBool, Ordering};

use rand::RngExt;
use rand::rngs::StdRng;
use stripefs_layout::{FileId, Generation, ObjectId};
use stripefs_protocol::coding::{CodewordId, FragmentKey, ShardIdentity};

use super::workload::{Workload, read_contents};
use super::*;
use crate::{FragmentWriter, MemoryStore, ShardChange, ShardInfo, StoredFragment};

const FILE: FileId = FileId(3);
const WHOLE_FRAGMENT: Range<u32> = 0..u32::MAX;

pub type ShardContents = (ShardInfo, Vec<(StoredFragment, Payload)>);

/// Returns `None` if `replica` is not a shard.
pub fn read_shard(store: &dyn Store, replica: ReplicaId) -> Result<Option<ShardContents>, StoreError> {
    let info = match store.get_shard_info(replica) {
        Err(StoreError::MissingReplica(_)) => return Ok(None),
        result => result?,
    };
    let fragments = store.list_fragments(replica, None, None, usize::MAX)?;
    assert_eq!(info.stored_bytes, fragments.iter().map(StoredFragment::get_length).sum::<u64>());
    let read_data = |fragment: StoredFragment| {
        store.read_fragment(replica, fragment.key, WHOLE_FRAGMENT).map(|data| (fragment, data))
    };
    Ok(Some((info, fragments.into_iter().map(read_data).collect::<Result<_, _>>()?)))
}

fn create_key(number: u64) -> FragmentKey {
    let codeword =
        CodewordId(u128::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835).to_le_bytes());
    FragmentKey {
        object: ObjectId(number % 3),
        codeword,
        index: number as u8 % 5,
        stamp: Generation(number % 4),
    }
}

fn build_creation() -> Change {
    Change::Shard(ShardChange::Create(ShardIdentity { file: FILE, ..ShardIdentity::default() }))
}

fn build_put(number: u64, length: usize, writer: FragmentWriter) -> Change {
    Change::Shard(ShardChange::Put { key: create_key(number), writer, data: create_payload(number, length) })
}

fn build_deletion(numbers: impl IntoIterator<Item = u64>) -> Change {
    Change::Shard(ShardChange::Delete(numbers.into_iter().map(create_key).collect()))
}

pub fn create_random_change(random: &mut StdRng, shard_exists: bool) -> Change {
    let number = random.random_range(0..16);
    let length = [1, 4096, 9001, 25_000][random.random_range(0..4)];
    match random.random_range(0..50) {
        0 => Change::Delete,
        1 => build_creation(),
        10.. if !shard_exists => build_creation(),
        2 | 3 => Change::Shard(ShardChange::RaiseFence(Generation(number % 3))),
        4 => build_put(number, length, FragmentWriter::Client(FileId(FILE.0 + 1))),
        5..18 => build_deletion([number, number / 2]),
        18..26 => build_put(number, length, FragmentWriter::Sync),
        _ => build_put(number, length, FragmentWriter::Client(FILE)),
    }
}

fn create_store() -> (Arc<SimulatedDisk>, DiskStore) {
    let disk = Arc::<SimulatedDisk>::default();
    let store = open_without_maintenance(&disk).unwrap();
    apply_change(&store, REPLICA, build_creation()).unwrap();
    (disk, store)
}

fn put_fragments(store: &dyn Store, numbers: Range<u64>, length: usize) {
    for number in numbers {
        store.submit_change(
            REPLICA,
            build_put(number, length, FragmentWriter::Sync),
            Box::new(Result::unwrap),
        );
    }
    apply_change(store, REPLICA, build_deletion([])).unwrap();
}

fn list_keys(store: &dyn Store, object: Option<ObjectId>, page_size: usize) -> Vec<FragmentKey> {
    let mut keys = Vec::new();
    loop {
        let page = store.list_fragments(REPLICA, object, keys.last().copied(), page_size).unwrap();
        keys.extend(page.iter().map(|fragment| fragment.key));
        if page.len() < page_size {
            return keys;
        }
    }
}

fn sum_segment_sizes(disk: &SimulatedDisk) -> usize {
    disk.lock_state().image.list_files("segment").iter().map(|(_, content)| content.len()).sum()
}

#[test]
fn random_changes_of_shards_and_objects_match_the_model_across_checkpoints_compactions_and_restarts() {
    for seed in 0..4 {
        let mut workload = Workload { has_shards: true, ..Workload::new(seed, MemoryStore::new(0)) };
        let disk = Arc::<SimulatedDisk>::default();
        let mut store = open_without_maintenance(&disk).unwrap();
        for _ in 0..400 {
            workload.run_changes(&store);
            match workload.random.random_range(0..40) {
                0..5 => store.engine.write_checkpoint().unwrap(),
                5..10 => drop(store.engine.reclaim_space(false).unwrap()),
                10..13 => reclaim_all_space(&store),
                13 => {
                    drop(store);
                    store = open_without_maintenance(&disk).unwrap();
                }
                _ => assert_eq!(read_contents(&store).unwrap(), read_contents(&*workload.model).unwrap()),
            }
        }
        for listing in store.list_replicas(None, usize::MAX).unwrap() {
            apply_change(&store, listing.replica, Change::Delete).unwrap();
        }
        reclaim_all_space(&store);
        assert!(disk.lock_state().image.list_files("segment").len() <= 1, "seed {seed} leaks segments");
    }
}

#[test]
fn a_put_is_checked_against_the_file_and_the_fence_that_survive_a_crash() {
    let (disk, store) = create_store();
    for fence in [2, 1] {
        apply_change(&store, REPLICA, Change::Shard(ShardChange::RaiseFence(Generation(fence)))).unwrap();
    }
    create_replica(&store, ReplicaId(8));
    let store = open_without_maintenance(&disk.copy_disk()).unwrap();
    let put = |replica, number, writer| apply_change(&store, replica, build_put(number, 5000, writer));
    for writer in [FragmentWriter::Client(FILE), FragmentWriter::Server] {
        assert!(matches!(put(REPLICA, 1, writer), Err(StoreError::FragmentFenced { fence: Generation(2) })));
        put(REPLICA, 2, writer).unwrap();
    }
    assert!(matches!(
        put(REPLICA, 3, FragmentWriter::Client(FileId(4))),
        Err(StoreError::ForeignShard { .. })
    ));
    for replica in [ReplicaId(8), ReplicaId(9)] {
        assert!(matches!(put(replica, 3, FragmentWriter::Sync), Err(StoreError::MissingReplica(_))));
    }
    assert_eq!(list_keys(&store, None, 10), [create_key(2)]);
    put(REPLICA, 1, FragmentWriter::Sync).unwrap();
    assert_eq!(store.get_usage().stored_bytes, 10_000);
    for (range, expected) in [(100..4200, 100..4200), (4999..6000, 4999..5000), (7000..8000, 0..0)] {
        let data = store.read_fragment(REPLICA, create_key(1), range).unwrap().data;
        assert_eq!(data, create_payload(1, 5000).data[expected]);
    }
    assert!(matches!(store.read_fragment(REPLICA, create_key(3), 0..1), Err(StoreError::MissingFragment)));
}

#[test]
fn a_listing_merges_the_index_with_newer_changes_beyond_the_window_size() {
    let (_disk, store) = create_store();
    put_fragments(&store, 0..1500, 1);
    store.engine.write_checkpoint().unwrap();
    put_fragments(&store, 1400..2500, 2);
    let is_kept = |number: &u64| number.is_multiple_of(7) || (1000..2000).contains(number);
    apply_change(&store, REPLICA, build_deletion((0..2500).filter(|number| !is_kept(number)))).unwrap();
    for object in [None, Some(ObjectId(1))] {
        let keys = (0..2500).filter(is_kept).map(create_key);
        let mut expected: Vec<_> =
            keys.filter(|key| object.is_none_or(|object| key.object == object)).collect();
        expected.sort();
        for page_size in [100, 256, usize::MAX] {
            assert_eq!(list_keys(&store, object, page_size), expected);
        }
    }
}

#[test]
fn deleted_fragments_leave_no_rows_and_release_their_space() {
    let (disk, store) = create_store();
    put_fragments(&store, 0..200, 10_000);
    store.engine.write_checkpoint().unwrap();
    apply_change(&store, REPLICA, build_deletion((0..200).filter(|number| number % 4 != 0))).unwrap();
    reclaim_all_space(&store);
    assert!(sum_segment_sizes(&disk) < 600_000, "{}", sum_segment_sizes(&disk));
    assert_eq!(store.map_range(REPLICA, 0..u64::MAX, 1000).unwrap().0.len(), 50);
    for number in (0..200).step_by(4) {
        let data = store.read_fragment(REPLICA, create_key(number), WHOLE_FRAGMENT).unwrap();
        assert_eq!(data, create_payload(number, 10_000));
    }

    // The rows take several checkpoints, and a crash interrupts them.
    let map_id = store.engine.inspect_shard(REPLICA, |_, shard| shard.map_id).unwrap();
    apply_change(&store, REPLICA, Change::Delete).unwrap();
    let count_keys = |store: &DiskStore| {
        let index = store.engine.index.get_snapshot();
        (0..200).filter_map(|number| index.find_fragment(map_id, create_key(number)).unwrap()).count()
    };
    while count_keys(&store) == 50 {
        store.engine.write_checkpoint().unwrap();
    }
    assert!(count_keys(&store) > 0);
    let disk = disk.copy_disk();
    let store = open_without_maintenance(&disk).unwrap();
    reclaim_all_space(&store);
    assert_eq!(count_keys(&store), 0);
    assert!(store.engine.index.get_snapshot().load_shard(map_id).unwrap().is_none());
    assert!(sum_segment_sizes(&disk) < 20_000);
}

#[test]
fn a_flipped_bit_costs_one_block_of_a_fragment_across_compaction_until_it_is_replaced() {
    let (disk, store) = create_store();
    put_fragments(&store, 1..6, 10_000);
    let (name, offset) = disk.lock_state().image.find_bytes(&create_payload(2, 64).data);
    disk.lock_state().image.flip_bit(&name, offset + 5000);
    apply_change(&store, REPLICA, build_deletion([1, 3, 4, 5])).unwrap();
    reclaim_all_space(&store);
    assert!(disk.lock_state().image.list_files(&name).is_empty());
    assert_eq!(store.find_damaged_ranges(false).unwrap().0[&REPLICA], 10_000..20_000);

    let read = |range| store.read_fragment(REPLICA, create_key(2), range);
    assert!(
        matches!(read(WHOLE_FRAGMENT), Err(StoreError::Corrupt { range, .. }) if range == (14_096..18_192))
    );
    assert_eq!(read(8192..10_000).unwrap().data, create_payload(2, 10_000).data[8192..]);
    put_fragments(&store, 2..3, 10_000);
    assert_eq!(read(WHOLE_FRAGMENT).unwrap(), create_payload(2, 10_000));
    assert_eq!(store.get_usage().stored_bytes, 10_000);
}

#[test]
fn a_fragment_stays_readable_while_it_is_replaced_checkpointed_and_compacted() {
    let (_disk, mut store) = create_store();
    store.start_maintenance().unwrap();
    put_fragments(&store, 0..4, 5000);
    let is_finished = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            for number in (0..4).cycle().take_while(|_| !is_finished.load(Ordering::Relaxed)) {
                let data = store.read_fragment(REPLICA, create_key(number), WHOLE_FRAGMENT).unwrap();
                assert_eq!(data, create_payload(number, 5000));
                assert_eq!(list_keys(&store, None, 10).len(), 4);
            }
        });
        let writer = scope.spawn(|| (0..1000).for_each(|_| put_fragments(&store, 1..4, 5000))).join();
        is_finished.store(true, Ordering::Relaxed);
        writer.unwrap();
    });
}

#[test]
fn a_scheduled_read_needs_no_thread_and_sees_a_deletion_during_its_wait() {
    let store = open_without_maintenance(&Arc::default()).unwrap();
    apply_change(&store, REPLICA, build_creation()).unwrap();
    for number in 0..2 {
        apply_change(&store, REPLICA, build_put(number, 40_000, FragmentWriter::Sync)).unwrap();
    }
    let schedule_read = |number| store.schedule_fragment_read(REPLICA, create_key(number), WHOLE_FRAGMENT);
    assert!(schedule_read(0).is_none());
    store.engine.scheduler.force_scheduling();
    let mut pending = vec![schedule_read(0).unwrap()];
    // The first one's load may cover it.
    pending.extend(schedule_read(1));
    apply_change(&store, REPLICA, build_deletion([1])).unwrap();
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    for mut read in pending {
        wait_until("the read has its turn", || read.as_mut().poll(&mut context).is_ready());
    }
    let read_fragment = |number| store.read_fragment(REPLICA, create_key(number), WHOLE_FRAGMENT);
    assert!(read_fragment(0).unwrap().data == create_payload(0, 40_000).data);
    assert!(matches!(read_fragment(1), Err(StoreError::MissingFragment)));
}
