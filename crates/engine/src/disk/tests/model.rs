//! Random operations, compared with the model.

use rand::RngExt;
use stripefs_protocol::VersionSet;
use stripefs_protocol::coding::Content;
use stripefs_protocol::history::Extent;

use super::workload::{Workload, create_reference, read_all_extents, read_contents, resolve_read};
use super::*;
use crate::MemoryStore;

fn map_bytes(store: &dyn Store, replica: ReplicaId, mut range: Range<u64>) -> Vec<(u64, bool)> {
    let mut bytes = Vec::new();
    while !range.is_empty() {
        let (page, end) = store.map_range(replica, range.clone(), 2).unwrap();
        bytes
            .extend(page.into_iter().flat_map(|run| run.range.map(move |offset| (offset, run.is_tombstone))));
        range.start = end;
    }
    bytes
}

fn compare_random_reads(workload: &mut Workload, store: &dyn Store) {
    let (replica, range, model) =
        (workload.choose_replica(), workload.choose_range(), workload.model.clone());
    let Ok(info) = model.get_replica_info(replica) else {
        assert!(matches!(store.read_range(replica, range), Err(StoreError::MissingReplica(_))));
        return;
    };
    assert_eq!(format!("{:?}", store.get_replica_info(replica).unwrap()), format!("{info:?}"));
    let versions = VersionSet::from_prefix(Sequence(workload.random.random_range(0..=info.committed.last.0)));
    let [actual, expected] = [store, &*model].map(|store| {
        let output = store.read_range(replica, range.clone()).unwrap();
        let extents = read_all_extents(store, replica, &versions, range.clone()).unwrap();
        let listing = store.list_replicas(Some(replica), 2).unwrap();
        (
            output.data.clone(),
            output.size,
            resolve_read(range.start, output),
            extents,
            listing,
            map_bytes(store, replica, range.clone()),
        )
    });
    assert!(actual == expected, "reads of {range:?} differ");
}

#[test]
fn random_operations_match_the_model_across_checkpoints_compactions_and_restarts() {
    for seed in 0..6 {
        let mut workload = Workload::new(seed, MemoryStore::new(0));
        let disk = Arc::<SimulatedDisk>::default();
        let mut store = open_without_maintenance(&disk).unwrap();
        for _ in 0..400 {
            workload.run_changes(&store);
            workload.commit_entries(&store);
            match workload.random.random_range(0..60) {
                0..5 => store.engine.write_checkpoint().unwrap(),
                5..10 => drop(store.engine.reclaim_space(false).unwrap()),
                10..13 => reclaim_all_space(&store),
                13 => {
                    drop(store);
                    store = open_without_maintenance(&disk).unwrap();
                }
                14..20 => {
                    assert_eq!(read_contents(&store).unwrap(), read_contents(&*workload.model).unwrap())
                }
                _ => compare_random_reads(&mut workload, &store),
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
fn random_operations_match_the_model_during_concurrent_maintenance() {
    let directory = tempfile::tempdir().unwrap();
    let mut workload = Workload::new(100, MemoryStore::new(0));
    for _ in 0..2 {
        let store = DiskStore::open(directory.path(), SMALL_CAPACITY).unwrap();
        assert_eq!(read_contents(&*store).unwrap(), read_contents(&*workload.model).unwrap());
        for _ in 0..200 {
            workload.run_changes(&*store);
            workload.commit_entries(&*store);
            compare_random_reads(&mut workload, &*store);
        }
    }
}

/// The model shares the extent map with the engine, so this checks that map against a plain array.
#[test]
fn each_byte_keeps_the_last_extent_with_the_highest_sequence() {
    let mut workload = Workload::new(0, MemoryStore::new(0));
    let store = open_without_maintenance(&Arc::default()).unwrap();
    create_replica(&store, REPLICA);
    apply_change(&store, REPLICA, create_append(1, Mutation::Extend { size: 200 })).unwrap();
    store.commit_entries(REPLICA, Sequence(1));
    let mut expected = [(0, 0); 200];
    for step in 0..1000 {
        let start = workload.random.random_range(0..200);
        let range = start..workload.random.random_range(start..=200.min(start + 40));
        let sequence = step / 10 + workload.random.random_range(1..5);
        let data = workload.random.random_bool(0.8).then(|| create_payload(step, range.len()));
        let reference =
            (step % 3 == 0).then(|| Content::Reference(create_reference(step as u32, range.len() as u32)));
        for (index, byte) in
            expected[range.clone()].iter_mut().enumerate().filter(|(_, byte)| byte.0 <= sequence)
        {
            *byte = (sequence, data.as_ref().map_or(0, |data| data.data[index]));
        }
        let extents = vec![Extent {
            sequence: Sequence(sequence),
            is_fill: false,
            range: range.start as u64..range.end as u64,
            data: data.map(|payload| reference.unwrap_or(payload.into())),
        }];
        apply_change(
            &store,
            REPLICA,
            Change::Apply(Record::Import { extents, versions: VersionSet::default() }),
        )
        .unwrap();
        if step % 7 == 0 {
            store.engine.write_checkpoint().unwrap();
        }
        assert_eq!(
            resolve_read(0, store.read_range(REPLICA, 0..200).unwrap()).data,
            expected.map(|byte| byte.1).as_slice()
        );
    }
}

#[test]
fn listing_and_scanning_return_everything_beyond_the_cache_and_window_sizes() {
    let store = open_without_maintenance(&Arc::default()).unwrap();
    for id in 0..20_000 {
        store.submit_change(
            ReplicaId(id),
            Change::Create(ObjectIdentity::default()),
            Box::new(Result::unwrap),
        );
        if id % 3000 == 0 {
            create_replica(&store, REPLICA);
            store.engine.write_checkpoint().unwrap();
        }
    }
    for id in (0..20_000).step_by(2) {
        store.submit_change(ReplicaId(id), Change::Delete, Box::new(Result::unwrap));
    }
    for sequence in 1..=700 {
        write_range(&store, REPLICA, sequence, sequence * 10..sequence * 10 + 5);
    }
    let listed = store.list_replicas(None, usize::MAX).unwrap().into_iter().map(|listing| listing.replica.0);
    assert!(listed.eq((1..20_000).step_by(2)));
    let (runs, end) = store.map_range(REPLICA, 0..u64::MAX, 1000).unwrap();
    assert!(runs.into_iter().map(|run| run.range).eq((1..=700).map(|index| index * 10..index * 10 + 5)));
    assert_eq!(end, u64::MAX);
}

#[test]
fn a_record_of_64_mib_survives_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let store = DiskStore::open(directory.path(), DiskOptions::default()).unwrap();
    create_replica(&*store, REPLICA);
    write_range(&*store, REPLICA, 1, 1..1 + (64 << 20));
    drop(store);
    let store = DiskStore::open(directory.path(), DiskOptions::default()).unwrap();
    assert_eq!(store.read_range(REPLICA, 1..u64::MAX).unwrap().data, create_payload(1, 64 << 20));
}
