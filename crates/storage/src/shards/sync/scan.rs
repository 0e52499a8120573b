//! Compares one object's references with a shard's fragments: finds the missing ones, and deletes the unreferenced.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use stripefs_coding::ReadError;
use stripefs_layout::{Generation, ObjectId, merge_ranges};
use stripefs_protocol::coding::{
    FragmentKey, ListReferences, Reference, ReferencePage, ReferenceSlice, SHARED_OWNER, SyncShard,
};
use stripefs_protocol::history::Data;
use stripefs_protocol::storage::{ObjectAccess, StorageError};
use stripefs_rpc::Lane;

use super::progress::{Outcome, ShardSync, SuspectedLoss};
use super::source_repair::repair_sources;
use super::surplus::select_unneeded_keys;
use super::sweep::ReferencedKeys;
use crate::target::Target;

/// Bounds how long a primary with a stalled disk delays the other objects of a batch.
const LISTING_TIMEOUT: Duration = Duration::from_secs(5);
/// The last of them covers all further ones.
const MAX_LOST_RANGE_COUNT: usize = 4096;

pub(super) struct MissingFragment {
    /// The object whose listing has it.
    pub object: ObjectId,
    pub key: FragmentKey,
    pub reference: Arc<Reference>,
    /// The live parts of its codeword, with their file offsets.
    pub slices: Vec<(u64, ReferenceSlice)>,
}

impl MissingFragment {
    pub fn get_size(&self) -> u64 {
        self.reference.get_fragment_length().into()
    }
}

pub(super) struct ObjectScan {
    pub object: ObjectId,
    /// `None` after the last page.
    next_offset: Option<u64>,
    own_keys: ReferencedKeys,
    shared_keys: ReferencedKeys,
    /// These were unrecoverable in the previous attempt, under current routes. No reference below the fence can
    /// appear, so those that this attempt lists were live then.
    previously_missing: BTreeSet<FragmentKey>,
    loss: Option<SuspectedLoss>,
    lost_ranges: Vec<Range<u64>>,
    is_blocked: bool,
    /// A disk may still supply a fragment of `lost_ranges`.
    may_recover: bool,
    /// Ends the attempt before its listing does.
    pub early_outcome: Option<Outcome>,
}

impl ObjectScan {
    pub fn new(object: ObjectId, previously_missing: BTreeSet<FragmentKey>) -> Self {
        Self {
            object,
            next_offset: Some(0),
            own_keys: ReferencedKeys::default(),
            shared_keys: ReferencedKeys::default(),
            previously_missing,
            loss: None,
            lost_ranges: Vec::new(),
            is_blocked: false,
            may_recover: false,
            early_outcome: None,
        }
    }

    /// Continues the listing until at least `limit` fragments are missing. After its end, deletes the garbage.
    pub async fn find_missing_fragments(
        &mut self,
        target: &Arc<Target>,
        sync: &ShardSync,
        limit: usize,
    ) -> Result<Vec<MissingFragment>, Outcome> {
        let _slot = sync.scan_slots.acquire().await;
        let mut missing = Vec::new();
        while let Some(offset) = self.next_offset.filter(|_| missing.len() < limit) {
            let call = sync.wait_for_call(target, self.object).await?;
            let page = self.request_page(target, &call, offset).await.ok_or(Outcome::ListingFailed)?;
            self.next_offset = page.next_offset;
            let mut fenced = self.list_fenced_fragments(page, &call, sync.fence);
            let unneeded = select_unneeded_keys(&target.node, &call, &fenced).await;
            fenced.retain(|key, _| !unneeded.contains(key));
            for key in fenced.keys() {
                let keys =
                    if key.object == SHARED_OWNER { &mut self.shared_keys } else { &mut self.own_keys };
                keys.insert_key(*key);
            }
            let offsets = target.locate_intact_fragments(sync.replica, fenced.keys().copied().collect());
            let fragments = fenced.into_values().zip(offsets.await.map_err(Outcome::Failed)?);
            let mut stored = Vec::new();
            for (fragment, offset) in fragments {
                if offset.is_some() { stored.push(fragment) } else { missing.push(fragment) }
            }
            repair_sources(target, sync, &call, &stored).await;
        }
        if self.next_offset.is_none() {
            self.delete_garbage(target, sync).await.map_err(Outcome::Failed)?;
        }
        Ok(missing)
    }

    async fn request_page(&self, target: &Target, call: &SyncShard, offset: u64) -> Option<ReferencePage> {
        let (node, route) = (&target.node, call.objects.iter().find(|route| route.object == self.object)?);
        let (primary, capability) = (route.primary, call.capability);
        let access =
            ObjectAccess { target: primary.target, replica: primary.replica, epoch: route.epoch, capability };
        let request = ListReferences { access, shard: Some(call.identity.shard), offset };
        // The background lane would queue it behind throttled fragments.
        let reply = node.transport.call(primary.address, Lane::Data(primary.replica.0), request);
        let result = node.runtime.run_with_timeout(LISTING_TIMEOUT, reply).await.ok()?;
        result
            .inspect_err(|error| tracing::debug!(object = %self.object, %error, "cannot list references"))
            .ok()
    }

    /// Returns the shard's fragments in `page` that are below `fence`. The others were written to this location.
    fn list_fenced_fragments(
        &self,
        page: ReferencePage,
        call: &SyncShard,
        fence: Generation,
    ) -> BTreeMap<FragmentKey, MissingFragment> {
        let mut fenced = BTreeMap::new();
        for (offset, slice) in page.slices {
            let Some(key) = slice.reference.find_key(self.object, call.identity.shard) else {
                continue;
            };
            if key.stamp < fence {
                let create_fragment = || MissingFragment {
                    object: self.object,
                    key,
                    reference: slice.reference.clone(),
                    slices: Vec::new(),
                };
                let fragment = fenced.entry(key).or_insert_with(create_fragment);
                fragment.slices.push((offset, slice));
            }
        }
        fenced
    }

    async fn delete_garbage(&mut self, target: &Arc<Target>, sync: &ShardSync) -> Result<(), StorageError> {
        let scope = (sync.replica, sync.fence);
        std::mem::take(&mut self.own_keys).delete_garbage(target, scope, self.object).await?;
        if let Some(keys) = sync.add_shared_listing(self.object, std::mem::take(&mut self.shared_keys)) {
            keys.delete_garbage(target, scope, SHARED_OWNER).await?;
            sync.finish_shared_sweep();
        }
        Ok(())
    }

    /// Notes that `fragment` could not be fetched with the routes of `generation`.
    pub fn record_fetch_error(
        &mut self,
        fragment: MissingFragment,
        error: ReadError,
        generation: Generation,
    ) {
        if error == ReadError::Unavailable {
            return self.is_blocked = true;
        }
        self.may_recover |= error == ReadError::Unreadable;
        let loss = self.loss.get_or_insert(SuspectedLoss { generation, keys: BTreeSet::new() });
        loss.generation = loss.generation.min(generation);
        loss.keys.insert(fragment.key);
        let ranges =
            fragment.slices.iter().map(|(offset, slice)| *offset..offset.saturating_add(slice.get_length()));
        self.lost_ranges.extend(ranges);
    }

    pub fn has_ended(&self) -> bool {
        self.early_outcome.is_some() || self.next_offset.is_none()
    }

    pub fn into_outcome(self) -> Outcome {
        match (self.early_outcome, self.loss) {
            (Some(outcome), _) => outcome,
            _ if self.is_blocked => Outcome::Blocked,
            (_, Some(loss)) if !loss.keys.is_subset(&self.previously_missing) => Outcome::LossSuspected(loss),
            _ => {
                let mut ranges = merge_ranges(self.lost_ranges);
                if let Some(last) = ranges.last().cloned().filter(|_| ranges.len() > MAX_LOST_RANGE_COUNT) {
                    ranges.truncate(MAX_LOST_RANGE_COUNT);
                    ranges[MAX_LOST_RANGE_COUNT - 1].end = last.end;
                }
                if self.may_recover { Outcome::Unreadable(ranges) } else { Outcome::Synced(ranges) }
            }
        }
    }
}
