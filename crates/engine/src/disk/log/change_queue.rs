//! The changes that wait for the write stage.
//!
//! A few replicas with deep queues can saturate a disk. In one FIFO queue, each step of every other call would
//! wait for all of their data. So half of a saturated disk serves the oldest change, and half serves the replica
//! with the least queued data. The changes of one replica keep their order.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use stripefs_layout::{MIB, ReplicaId};

use super::batch::Operation;
use super::blob::BlobData;
use crate::Completion;

/// A queue of this size is too short to be worth sorting.
const MAX_UNSORTED_BYTES: u64 = 4 * MIB;
/// What a change costs in addition to its file data.
const CHANGE_OVERHEAD_BYTES: u64 = 1024;

pub struct QueuedOperation {
    pub replica: ReplicaId,
    pub operation: Operation<BlobData>,
    pub data_bytes: u64,
    pub completion: Completion,
}

impl QueuedOperation {
    fn get_cost(&self) -> u64 {
        self.data_bytes + CHANGE_OVERHEAD_BYTES
    }
}

/// One replica's sorted changes, with their numbers.
#[derive(Default)]
struct Backlog {
    changes: VecDeque<(u64, QueuedOperation)>,
    cost: u64,
}

#[derive(Default)]
pub struct ChangeQueue {
    /// Older than all changes in `backlogs`.
    unsorted: VecDeque<QueuedOperation>,
    unsorted_cost: u64,
    backlogs: FxHashMap<ReplicaId, Backlog>,
    /// The replicas in `backlogs`, by the number of their first change.
    by_age: BTreeMap<u64, ReplicaId>,
    by_cost: BTreeSet<(u64, ReplicaId)>,
    next_number: u64,
    /// The cost of the changes that were taken by age, less that of those taken by cost.
    age_excess: i64,
}

impl ChangeQueue {
    pub fn is_empty(&self) -> bool {
        self.unsorted.is_empty() && self.backlogs.is_empty()
    }

    pub fn push_back(&mut self, change: QueuedOperation) {
        let (replica, cost) = (change.replica, change.get_cost());
        if self.backlogs.is_empty() && self.unsorted_cost < MAX_UNSORTED_BYTES {
            self.unsorted_cost += cost;
            return self.unsorted.push_back(change);
        }
        let backlog = self.backlogs.entry(replica).or_default();
        if backlog.changes.is_empty() {
            self.by_age.insert(self.next_number, replica);
        }
        self.by_cost.remove(&(backlog.cost, replica));
        backlog.cost += cost;
        self.by_cost.insert((backlog.cost, replica));
        backlog.changes.push_back((self.next_number, change));
        self.next_number += 1;
    }

    fn select_replica(&self) -> Option<&ReplicaId> {
        if self.age_excess < 0 {
            self.by_age.values().next()
        } else {
            self.by_cost.first().map(|(_, replica)| replica)
        }
    }

    /// Returns the change that [`Self::pop_front`] would.
    pub fn front(&self) -> Option<&QueuedOperation> {
        self.unsorted.front().or_else(|| Some(&self.backlogs[self.select_replica()?].changes.front()?.1))
    }

    pub fn pop_front(&mut self) -> Option<QueuedOperation> {
        if let Some(change) = self.unsorted.pop_front() {
            self.unsorted_cost -= change.get_cost();
            return Some(change);
        }
        let replica = *self.select_replica()?;
        let backlog = self.backlogs.get_mut(&replica)?;
        let (number, change) = backlog.changes.pop_front()?;
        let cost = change.get_cost();
        self.by_age.remove(&number);
        self.by_cost.remove(&(backlog.cost, replica));
        backlog.cost -= cost;
        if let Some((next_number, _)) = backlog.changes.front() {
            self.by_age.insert(*next_number, replica);
            self.by_cost.insert((backlog.cost, replica));
        } else {
            self.backlogs.remove(&replica);
        }
        self.age_excess += if self.age_excess < 0 { cost as i64 } else { -(cost as i64) };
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
    fn a_short_backlog_does_not_wait_for_the_longer_ones_of_other_replicas() {
        let mut queue = ChangeQueue::default();
        (0..96).for_each(|index| push_change(&mut queue, 1 + index % 6, MIB));
        (0..6).for_each(|_| push_change(&mut queue, 0, MIB));
        let changes = std::iter::from_fn(|| queue.pop_front()).take(4 + 2 * 6);
        assert_eq!(changes.filter(|change| change.replica.0 == 0).count(), 6);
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
