//! The order in which queued changes enter the log.
//!
//! A file's data dies at once. If it lies in long runs, its deletion can punch holes that a hard disk reuses with few
//! seeks, where compaction would copy the other files' data. See `journal/aged-pools.md`.

use std::collections::VecDeque;

use stripefs_flow::{Class, FairQueue, Flow, MAX_SMALL_BYTES};
use stripefs_layout::ReplicaId;

use super::pipeline::{MAX_BATCH_BYTES, QueuedOperation};

/// After this much data of one replica, the others count as idle. It is about one flush of a hard disk.
const MAX_MIXED_RUN_BYTES: u64 = 32 << 20;

#[derive(Default)]
pub struct ChangeQueue {
    /// Goes before `fair`.
    grouped: VecDeque<QueuedOperation>,
    /// Each replica is a flow. The storage server has already admitted the changes by class and client.
    fair: FairQueue<QueuedOperation, MAX_BATCH_BYTES>,
    /// A slow disk holds large changes back, and small ones must pass them.
    pub sorts_short_queue: bool,
    /// Of the last large change that was pushed.
    last_pushed_replica: Option<ReplicaId>,
    /// What that replica may still push before the load ceases to be mixed.
    remaining_mixed_bytes: u64,
    last_grouped_replica: ReplicaId,
}

impl ChangeQueue {
    pub fn is_empty(&self) -> bool {
        self.grouped.is_empty() && self.fair.is_empty()
    }

    pub fn push_item(&mut self, change: QueuedOperation) {
        self.remaining_mixed_bytes = self.remaining_mixed_bytes.saturating_sub(change.data_bytes);
        if change.data_bytes > MAX_SMALL_BYTES
            && self.last_pushed_replica.replace(change.replica).is_some_and(|last| last != change.replica)
        {
            self.remaining_mixed_bytes = MAX_MIXED_RUN_BYTES;
        }
        let push_item =
            if self.sorts_short_queue { FairQueue::push_sorted_item } else { FairQueue::push_item };
        push_item(&mut self.fair, Flow::new(Class::Application, change.replica.0), change.data_bytes, change);
    }

    pub fn peek_item(&self) -> Option<&QueuedOperation> {
        self.grouped.front().or_else(|| self.fair.peek_item())
    }

    pub fn pop_item(&mut self) -> Option<QueuedOperation> {
        self.grouped.pop_front().or_else(|| self.fair.pop_item())
    }

    /// Makes `changes`, which were popped in this order, the next ones.
    pub fn restore_items(&mut self, changes: VecDeque<QueuedOperation>) {
        changes.into_iter().rev().for_each(|change| self.grouped.push_front(change));
    }

    /// Returns whether the order of arrival would interleave the large changes of several replicas.
    pub fn is_mixed(&self) -> bool {
        self.remaining_mixed_bytes > 0
    }

    pub fn has_grouped_items(&self) -> bool {
        !self.grouped.is_empty()
    }

    /// Groups the next `max_bytes` by replica, unless earlier groups remain. Each replica's changes keep their order.
    pub fn group_items(&mut self, max_bytes: u64) {
        if self.has_grouped_items() {
            return;
        }
        let mut grouped_bytes = 0;
        while grouped_bytes < max_bytes
            && let Some(change) = self.fair.pop_item()
        {
            grouped_bytes += change.data_bytes;
            self.grouped.push_back(change);
        }
        // The first group continues the last run.
        let first = self.last_grouped_replica;
        self.grouped.make_contiguous().sort_by_key(|change| (change.replica != first, change.replica));
        let last = self.grouped.iter().rfind(|change| change.data_bytes > MAX_SMALL_BYTES);
        self.last_grouped_replica = last.map_or(first, |change| change.replica);
    }
}
