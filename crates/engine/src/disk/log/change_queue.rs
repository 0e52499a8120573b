//! The changes that wait for the write stage.
//!
//! A few replicas with deep queues can saturate a disk. In one FIFO queue, each step of every other call would
//! wait for all of their data. So the changes of replicas with little queued data have their own queue, and
//! the two queues get equal shares of the disk. The changes of one replica keep their order.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use stripefs_layout::{MIB, ReplicaId};

use super::batch::Operation;
use super::blob::BlobData;
use crate::Completion;

/// The most file data that one replica has in the sparse queue.
const MAX_SPARSE_BYTES: u64 = 2 * MIB;
/// What a change costs in addition to its file data.
const CHANGE_OVERHEAD_BYTES: u64 = 1024;

pub struct QueuedOperation {
    pub replica: ReplicaId,
    pub operation: Operation<BlobData>,
    pub data_bytes: u64,
    pub completion: Completion,
}

/// The cost of one replica's changes in each queue.
#[derive(Default)]
struct ReplicaBacklog {
    sparse_bytes: u64,
    bulk_bytes: u64,
}

#[derive(Default)]
pub struct ChangeQueue {
    sparse: VecDeque<QueuedOperation>,
    bulk: VecDeque<QueuedOperation>,
    backlogs: FxHashMap<ReplicaId, ReplicaBacklog>,
    /// How many more bytes were taken from `sparse` than from `bulk`, since one of them was empty.
    sparse_excess_bytes: i64,
}

impl ChangeQueue {
    pub fn is_empty(&self) -> bool {
        self.backlogs.is_empty()
    }

    pub fn push_back(&mut self, change: QueuedOperation) {
        let backlog = self.backlogs.entry(change.replica).or_default();
        let cost = change.data_bytes + CHANGE_OVERHEAD_BYTES;
        if backlog.bulk_bytes == 0 && backlog.sparse_bytes + change.data_bytes <= MAX_SPARSE_BYTES {
            backlog.sparse_bytes += cost;
            self.sparse.push_back(change);
        } else {
            backlog.bulk_bytes += cost;
            self.bulk.push_back(change);
        }
    }

    /// A replica's changes in `sparse` are older than those in `bulk`.
    fn is_bulk_next(&self) -> bool {
        self.bulk.front().is_some_and(|change| {
            self.sparse.is_empty()
                || (self.sparse_excess_bytes > 0 && self.backlogs[&change.replica].sparse_bytes == 0)
        })
    }

    /// Returns the change that [`Self::pop_front`] would.
    pub fn front(&self) -> Option<&QueuedOperation> {
        if self.is_bulk_next() { self.bulk.front() } else { self.sparse.front() }
    }

    pub fn pop_front(&mut self) -> Option<QueuedOperation> {
        let is_bulk = self.is_bulk_next();
        let change = if is_bulk { self.bulk.pop_front() } else { self.sparse.pop_front() }?;
        let cost = change.data_bytes + CHANGE_OVERHEAD_BYTES;
        if let Entry::Occupied(mut entry) = self.backlogs.entry(change.replica) {
            let backlog = entry.get_mut();
            *(if is_bulk { &mut backlog.bulk_bytes } else { &mut backlog.sparse_bytes }) -= cost;
            if backlog.bulk_bytes + backlog.sparse_bytes == 0 {
                entry.remove();
            }
        }
        self.sparse_excess_bytes += if is_bulk { -(cost as i64) } else { cost as i64 };
        if self.sparse.is_empty() || self.bulk.is_empty() {
            self.sparse_excess_bytes = 0;
        }
        Some(change)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn push_change(queue: &mut ChangeQueue, replica: u64, data_bytes: u64) {
        let (replica, operation) = (ReplicaId(replica), Operation::Delete);
        queue.push_back(QueuedOperation { replica, operation, data_bytes, completion: Box::new(drop) });
    }

    #[test]
    fn a_lone_change_does_not_wait_for_the_backlog_of_another_replica() {
        let mut queue = ChangeQueue::default();
        (0..100).for_each(|_| push_change(&mut queue, 1, MIB));
        push_change(&mut queue, 2, MIB);
        let index = std::iter::from_fn(|| queue.pop_front()).position(|change| change.replica.0 == 2);
        assert!(index.is_some_and(|index| index <= 2), "the change was at index {index:?}");
    }

    #[test]
    fn a_backlog_gets_half_of_the_disk_beside_many_lone_changes() {
        let mut queue = ChangeQueue::default();
        (0..100).for_each(|_| push_change(&mut queue, 0, MIB));
        (1..=100).for_each(|replica| push_change(&mut queue, replica, MIB));
        let changes = std::iter::from_fn(|| queue.pop_front()).take(100);
        let backlog_count = changes.filter(|change| change.replica.0 == 0).count();
        assert!((49..=52).contains(&backlog_count), "{backlog_count} of 100 changes were from the backlog");
    }

    #[test]
    fn the_changes_of_each_replica_keep_their_order() {
        let (mut queue, mut random) = (ChangeQueue::default(), StdRng::seed_from_u64(1));
        let mut expected_sizes: [VecDeque<u64>; 8] = Default::default();
        for _ in 0..100_000 {
            if random.random() {
                let (replica, size) = (random.random_range(0..8), random.random_range(0..3 * MIB) >> 1);
                expected_sizes[replica].push_back(size);
                push_change(&mut queue, replica as u64, size);
            } else if let Some(next_size) = queue.front().map(|change| change.data_bytes) {
                let change = queue.pop_front().unwrap();
                assert_eq!(change.data_bytes, next_size);
                assert_eq!(expected_sizes[change.replica.0 as usize].pop_front(), Some(next_size));
            }
            assert_eq!(queue.is_empty(), expected_sizes.iter().all(VecDeque::is_empty));
        }
    }
}
