//! Reads the index rows of a truncate or punch before it is logged.
//!
//! Its commit visits every row in its range under the ledger's lock. If those rows came from the disk then, no change of any
//! replica would complete meanwhile.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::Ordering;

use parking_lot::{Condvar, Mutex, MutexGuard};
use stripefs_layout::{ReplicaId, Sequence};
use stripefs_protocol::history::Effect;
use stripefs_replication::Record;

use super::Engine;
use super::log::batch::Operation;
use super::log::pipeline::QueuedOperation;

/// The replicas take turns, so that a large erasure does not delay a small one.
const RUNS_PER_TURN: usize = 1024;

/// A change, with the erased ranges whose rows are not read yet.
type HeldChange = (QueuedOperation, Vec<Range<u64>>);

#[derive(Default)]
struct State {
    /// Each begins with an erasure. The replica's later changes follow it, which keeps their order.
    queues: BTreeMap<ReplicaId, VecDeque<HeldChange>>,
    is_stopping: bool,
}

#[derive(Default)]
pub(super) struct ErasureQueue {
    state: Mutex<State>,
    has_work: Condvar,
}

impl ErasureQueue {
    /// Makes [`Engine::run_erasure_reads`] submit the held changes and return.
    pub fn request_stop(&self) {
        self.state.lock().is_stopping = true;
        self.has_work.notify_one();
    }
}

/// Omits the erasures that follow so few versions that they can cover only a few rows.
fn list_erased_ranges(change: &QueuedOperation) -> Vec<Range<u64>> {
    // Each version adds a run, and can split another.
    let may_be_large = |sequence: Sequence| sequence.0 > RUNS_PER_TURN as u64 / 2;
    let entries = match &change.operation {
        Operation::Apply(Record::Append(entry)) => std::slice::from_ref(entry),
        Operation::Apply(Record::Activate(activation)) => &activation.entries,
        Operation::Apply(Record::Import { extents, .. }) => {
            let tombstones =
                extents.iter().filter(|extent| extent.data.is_none() && may_be_large(extent.sequence));
            return tombstones.map(|extent| extent.range.clone()).collect();
        }
        _ => &[],
    };
    let effects = entries
        .iter()
        .filter(|entry| may_be_large(entry.version.sequence))
        .filter_map(|entry| entry.mutation.get_effect());
    effects.filter(|effect| matches!(effect, Effect::Erase(_))).map(|effect| effect.get_range()).collect()
}

impl Engine {
    pub fn submit_change(&self, change: QueuedOperation) {
        let (ranges, mut state) = (list_erased_ranges(&change), self.erasures.state.lock());
        if ranges.is_empty() && !state.queues.contains_key(&change.replica) {
            drop(state);
            return self.pipeline.submit_change(change);
        }
        state.queues.entry(change.replica).or_default().push_back((change, ranges));
        self.erasures.has_work.notify_one();
    }

    pub fn run_erasure_reads(&self) {
        let mut state = self.erasures.state.lock();
        loop {
            if state.queues.is_empty() {
                self.index.reads_ahead.store(false, Ordering::Relaxed);
                if state.is_stopping {
                    return;
                }
                self.erasures.has_work.wait(&mut state);
            }
            for replica in Vec::from_iter(state.queues.keys().copied()) {
                self.advance_erasure(&mut state, replica);
            }
        }
    }

    fn advance_erasure(&self, state: &mut MutexGuard<State>, replica: ReplicaId) {
        let first = state.queues.entry(replica).or_default().front_mut();
        let mut ranges = first.map(|(_, ranges)| std::mem::take(ranges)).unwrap_or_default();
        if state.is_stopping {
            ranges.clear();
        }
        MutexGuard::unlocked(state, || self.read_erased_rows(replica, &mut ranges));
        let queue = state.queues.entry(replica).or_default();
        if let Some((_, remaining)) = queue.front_mut() {
            *remaining = ranges;
        }
        while let Some((change, _)) = queue.pop_front_if(|(_, ranges)| ranges.is_empty()) {
            self.pipeline.submit_change(change);
        }
        if queue.is_empty() {
            state.queues.remove(&replica);
        }
    }

    /// Removes what it has read from `ranges`. After an error it removes the range, since the change then gets that error.
    fn read_erased_rows(&self, replica: ReplicaId, ranges: &mut Vec<Range<u64>>) {
        let mut remaining_count = RUNS_PER_TURN;
        while remaining_count > 0
            && let Some(range) = ranges.pop()
        {
            for run in self.scan_runs(replica, range.clone()).map_while(Result::ok) {
                remaining_count -= 1;
                if remaining_count == 0 {
                    self.index.reads_ahead.store(true, Ordering::Relaxed);
                    return ranges.push(run.range.end..range.end);
                }
            }
            remaining_count -= 1;
        }
    }
}
