//! Deletes the fragments below a sync's fence to which no object refers.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::mem;
use std::sync::Arc;

use rustc_hash::{FxBuildHasher, FxHashSet};
use stripefs_engine::ShardChange;
use stripefs_layout::{Generation, ObjectId, ReplicaId};
use stripefs_protocol::coding::FragmentKey;
use stripefs_protocol::defect::CodingDefect;
use stripefs_protocol::storage::StorageError;

use crate::target::Target;

const KEYS_PER_PAGE: usize = 4096;

/// The hashes of keys, which take a fifth of the memory. A collision only keeps garbage.
#[derive(Default)]
pub(super) struct ReferencedKeys(FxHashSet<u64>);

impl ReferencedKeys {
    pub fn insert_key(&mut self, key: FragmentKey) {
        self.0.insert(FxBuildHasher.hash_one(key));
    }

    /// A reference to a fragment at or above the fence may still be on its way. One to a fragment of an earlier
    /// branch may be on a disk that a restore of the metadata lacked.
    fn is_garbage(&self, key: &FragmentKey, fence: Generation) -> bool {
        (key.stamp < fence || CodingDefect::SweepAboveFence.is_injected())
            && key.stamp.get_branch() >= fence.get_branch()
            && !self.0.contains(&FxBuildHasher.hash_one(key))
    }

    /// Deletes the other fragments of `owner` whose stamp is below `fence`.
    pub async fn delete_garbage(
        self,
        target: &Arc<Target>,
        (replica, fence): (ReplicaId, Generation),
        owner: ObjectId,
    ) -> Result<(), StorageError> {
        let is_garbage = |key: &FragmentKey| self.is_garbage(key, fence);
        let mut after = None;
        loop {
            let page = target
                .read_store(move |store| store.list_fragments(replica, Some(owner), after, KEYS_PER_PAGE));
            let page = page.await.map_err(|error| target.convert_error(error))?;
            let keys: Vec<_> = page.iter().map(|fragment| fragment.key).filter(is_garbage).collect();
            if !keys.is_empty() && !CodingDefect::SkipSweep.is_injected() {
                target.apply_shard_change(replica, ShardChange::Delete(keys)).await?;
            }
            let Some(last) = page.get(KEYS_PER_PAGE - 1) else { return Ok(()) };
            after = Some(last.key);
        }
    }
}

/// A fragment of a shared codeword is garbage only if the listings of all objects under one fence lack it.
#[derive(Default)]
pub(super) struct SharedSweep {
    listed_objects: BTreeSet<ObjectId>,
    referenced: ReferencedKeys,
    pub is_done: bool,
}

impl SharedSweep {
    /// Adds the complete listing of `object`. Returns the referenced keys once all of `objects` are listed.
    pub fn add_listing(
        &mut self,
        object: ObjectId,
        keys: ReferencedKeys,
        objects: &[ObjectId],
    ) -> Option<ReferencedKeys> {
        if self.is_done {
            return None;
        }
        self.listed_objects.insert(object);
        self.referenced.0.extend(keys.0);
        let is_complete =
            objects.contains(&object) && objects.iter().all(|object| self.listed_objects.contains(object));
        (is_complete || CodingDefect::SweepSharedCodeword.is_injected()).then(|| mem::take(self).referenced)
    }

    pub fn awaits_listings(&self) -> bool {
        !self.is_done && !self.listed_objects.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fragment_from_before_a_doubtful_restore_is_no_garbage() {
        let (earlier, later) = (Generation(5), Generation(5).get_next_branch_start());
        let is_garbage = |stamp, fence| {
            ReferencedKeys::default().is_garbage(&FragmentKey { stamp, ..FragmentKey::default() }, fence)
        };
        assert!(is_garbage(earlier, earlier.get_next()) && is_garbage(later, later.get_next()));
        assert!(!is_garbage(earlier, later.get_next()));
    }
}
