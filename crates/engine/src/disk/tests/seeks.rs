//! The seeks that reads count.

use super::*;
use crate::disk::log::blob::BlobReader;

#[test]
fn records_need_a_seek_each_only_if_others_lie_between_them() {
    const RECORD_BYTES: u64 = 47_008;
    for (is_interleaved, expected_count) in [(false, 1), (true, 3)] {
        let (_disk, store) = super::corruption::create_store(0);
        create_replica(&store, ReplicaId(8));
        for index in 0..3 {
            write_range(&store, REPLICA, index + 1, index * 1000..(index + 1) * 1000);
            if is_interleaved {
                write_range(
                    &store,
                    ReplicaId(8),
                    index + 1,
                    index * RECORD_BYTES..(index + 1) * RECORD_BYTES,
                );
            }
        }
        store.read_range(REPLICA, 0..3000).unwrap();
        assert_eq!(store.take_seek_count(), expected_count);
    }
}

#[test]
fn an_uncached_blob_takes_one_direct_read_and_is_cached_by_its_second_read() {
    const RECORD_BYTES: u64 = 200_001;
    let disk = Arc::<SimulatedDisk>::default();
    let store = open_without_maintenance(&disk).unwrap();
    create_replica(&store, REPLICA);
    write_range(&store, REPLICA, 1, 0..RECORD_BYTES);
    let runs: Vec<_> = store.engine.scan_runs(REPLICA, 0..RECORD_BYTES).map(Result::unwrap).collect();
    let count_reads = || {
        disk.lock_state().read_count = 0;
        disk.lock_state().direct_read_count = 0;
        let (mut reader, mut data) = (BlobReader(store.engine.create_segment_reader()), Vec::new());
        reader.append_run(&runs[0], runs[0].get_bytes().unwrap(), &mut data).unwrap();
        assert!(data == create_payload(1, RECORD_BYTES as usize).data);
        let state = disk.lock_state();
        (state.read_count, state.direct_read_count)
    };
    assert_eq!([count_reads(), count_reads()], [(1, 1), (2, 0)]);
}

#[test]
fn an_erasure_that_waits_for_the_index_delays_no_other_replica() {
    const OTHER: ReplicaId = ReplicaId(8);
    const RECORD_COUNT: u64 = 1000;
    let (disk, store) = corruption::create_store(0);
    create_replica(&store, OTHER);
    (1..=RECORD_COUNT).for_each(|sequence| write_range(&store, REPLICA, sequence, sequence..sequence + 1));
    drop(store);
    let store = open_without_maintenance(&disk).unwrap();
    assert!([REPLICA, OTHER].into_iter().all(|replica| store.get_replica_info(replica).is_ok()));

    let fence = Change::Apply(Record::Fence(Epoch(2)));
    thread::scope(|scope| {
        let gate = disk.read_gate.write();
        scope.spawn(|| {
            let punch = create_append(RECORD_COUNT + 1, Mutation::Punch { range: 0..u64::MAX });
            apply_change(&store, REPLICA, punch).unwrap();
            store.commit_entries(REPLICA, Sequence(RECORD_COUNT + 1));
            assert_eq!(store.get_replica_info(REPLICA).unwrap().stored_bytes, 0);
        });
        // Time for the punch to reach the index. If it takes longer, the assertions still hold.
        thread::sleep(Duration::from_millis(500));
        let (completion, receiver) = create_completion();
        store.submit_change(OTHER, fence, completion);
        receiver.recv_timeout(Duration::from_secs(20)).unwrap().unwrap();
        drop(gate);
    });
}
