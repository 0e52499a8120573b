//! Syncs a set of objects in batches.
//!
//! The objects' fragments alternate in the source's log, so each batch has those of all objects, in that order. A
//! window of them is in flight, and the store's group commit flushes those that arrive together.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use stripefs_coding::ReadError;
use stripefs_layout::ObjectId;
use stripefs_protocol::coding::{MAX_LOCATED_KEY_COUNT, SyncShard};
use tokio::sync::SemaphorePermit;

use super::fetch::FragmentFetcher;
use super::progress::{Outcome, ShardSync};
use super::scan::{MissingFragment, ObjectScan};
use crate::shards::corruption::record_lost_fragment;
use crate::target::Target;

/// Their references take about 25 MiB at 8+2. Each object can exceed its share by one page.
const FRAGMENTS_PER_BATCH: usize = 1 << 16;

pub(super) async fn sync_objects(target: Arc<Target>, sync: Arc<ShardSync>, mut scans: Vec<ObjectScan>) {
    let (target, sync, fetcher) = (&target, &*sync, &FragmentFetcher::new(&target.node));
    while !scans.is_empty() {
        let limit = FRAGMENTS_PER_BATCH.div_ceil(scans.len());
        let results = join_all(scans.drain(..).map(|scan| continue_scan(target, sync, scan, limit))).await;
        let (mut fragments, batch) = (Vec::new(), Batch { target, sync, fetcher, scans: Mutex::default() });
        for (scan, missing) in results.into_iter().flatten() {
            batch.scans.lock().insert(scan.object, scan);
            fragments.extend(missing);
        }
        batch.fetch_fragments(fragments).await;
        for (object, scan) in batch.scans.into_inner() {
            if scan.has_ended() {
                sync.finish_attempt(target, object, scan.into_outcome());
            } else {
                scans.push(scan);
            }
        }
    }
}

/// Returns `scan` with its next missing fragments, or else finishes its attempt.
async fn continue_scan(
    target: &Arc<Target>,
    sync: &ShardSync,
    mut scan: ObjectScan,
    limit: usize,
) -> Option<(ObjectScan, Vec<MissingFragment>)> {
    let object = scan.object;
    let outcome = match scan.find_missing_fragments(target, sync, limit).await {
        Ok(missing) if missing.is_empty() => scan.into_outcome(),
        Ok(missing) => return Some((scan, missing)),
        Err(outcome) => outcome,
    };
    sync.finish_attempt(target, object, outcome);
    None
}

struct Batch<'a> {
    target: &'a Arc<Target>,
    sync: &'a ShardSync,
    fetcher: &'a FragmentFetcher<'a>,
    scans: Mutex<BTreeMap<ObjectId, ObjectScan>>,
}

struct Transfer<'a> {
    fragment: MissingFragment,
    call: Arc<SyncShard>,
    prefers_copy: bool,
    _window: SemaphorePermit<'a>,
}

impl Batch<'_> {
    /// Several objects can list one shared fragment. It is fetched for the first, and for the next only if that fails.
    async fn fetch_fragments(&self, mut fragments: Vec<MissingFragment>) {
        while !fragments.is_empty() {
            let mut keys = BTreeSet::new();
            let (distinct, mut repeated): (_, Vec<_>) =
                fragments.drain(..).partition(|fragment| keys.insert(fragment.key));
            self.fetch_distinct_fragments(distinct).await;
            while !repeated.is_empty() {
                let page = repeated.split_off(repeated.len().saturating_sub(MAX_LOCATED_KEY_COUNT));
                let keys = page.iter().map(|fragment| fragment.key).collect();
                // After an error all count as missing, and storing them reports it.
                let mut offsets =
                    self.target.locate_intact_fragments(self.sync.replica, keys).await.into_iter().flatten();
                fragments.extend(page.into_iter().filter(|_| offsets.next().flatten().is_none()));
            }
        }
    }

    async fn fetch_distinct_fragments(&self, mut fragments: Vec<MissingFragment>) {
        fragments
            .iter()
            .for_each(|fragment| self.sync.add_missing_bytes(fragment.object, fragment.get_size()));
        let Some(first) = fragments.first() else { return };
        if let Ok(call) = self.sync.wait_for_call(self.target, first.object).await {
            fragments = self.fetcher.sort_by_log_order(&call, fragments).await;
        }
        let transfers = stream::iter(fragments).filter_map(|fragment| self.admit_transfer(fragment));
        transfers.for_each_concurrent(None, |transfer| self.run_transfer(transfer)).await;
    }

    /// Returns `None` if the attempt of the fragment's object has ended.
    async fn admit_transfer(&self, fragment: MissingFragment) -> Option<Transfer<'_>> {
        let (object, size) = (fragment.object, fragment.get_size());
        if self.scans.lock().get(&object)?.early_outcome.is_some()
            || self.sync.skip_freed_fragment((object, fragment.key), size)
        {
            return None;
        }
        let admission = async {
            let prefers_copy = self.fetcher.has_source(&*self.sync.wait_for_call(self.target, object).await?);
            let buffer_bytes = if prefers_copy { size } else { fragment.reference.length.into() };
            let (call, _window) = self.sync.admit_transfer(self.target, object, size, buffer_bytes).await?;
            Ok(Transfer { fragment, call, prefers_copy, _window })
        };
        admission.await.map_err(|outcome| self.end_attempt(object, outcome)).ok()
    }

    async fn run_transfer(&self, transfer: Transfer<'_>) {
        let Transfer { mut fragment, call, prefers_copy, _window } = transfer;
        let (object, key) = (fragment.object, fragment.key);
        match self.fetcher.fetch_fragment(&call, &fragment, prefers_copy).await {
            Ok(data) => {
                if let Err(outcome) = self.sync.store_fragment(self.target, (object, key), data).await {
                    self.end_attempt(object, outcome);
                }
            }
            Err(error) => {
                if error == ReadError::Unreadable {
                    self.fetcher.remove_readable_slices(&call, &mut fragment).await;
                }
                if error != ReadError::Unavailable {
                    record_lost_fragment(self.target, self.sync.replica, key).await;
                }
                let record_error = |scan: &mut ObjectScan| {
                    scan.record_fetch_error(fragment, error, call.capability.generation)
                };
                self.scans.lock().entry(object).and_modify(record_error);
            }
        }
    }

    fn end_attempt(&self, object: ObjectId, outcome: Outcome) {
        self.scans.lock().entry(object).and_modify(|scan| _ = scan.early_outcome.get_or_insert(outcome));
    }
}
