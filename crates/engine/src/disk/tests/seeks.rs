//! The seeks that reads count.

use super::*;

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
