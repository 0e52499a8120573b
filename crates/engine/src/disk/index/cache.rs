//! The replicas in memory: all that changed since the last checkpoint, and a bounded number of others.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use stripefs_layout::ReplicaId;
use stripefs_protocol::storage::StoredReplica;

use super::Index;
use super::replica::{Replica, ReplicaRow};

/// After this many insertions, the slots that were not used since the previous eviction are dropped.
const EVICTION_INTERVAL: usize = 4096;
const LIST_PAGE_SIZE: usize = 1024;

#[derive(Default)]
pub struct Slot {
    is_loaded: bool,
    /// `None` if the replica does not exist.
    replica: Option<Replica>,
}

impl Slot {
    pub fn load_replica(&mut self, index: &Index, id: ReplicaId) -> io::Result<&mut Option<Replica>> {
        if !self.is_loaded {
            let index = index.get_snapshot();
            self.replica = index.get_replica(id)?.map(Replica::from_row);
            if let Some(replica) = &mut self.replica {
                replica.shard = index.load_shard(replica.row.map_id)?;
            }
            self.is_loaded = true;
        }
        Ok(&mut self.replica)
    }
}

/// A slot is not evicted while a reference to it exists outside the cache.
pub type SharedSlot = Arc<Mutex<Slot>>;

struct CacheEntry {
    slot: SharedSlot,
    is_used: bool,
}

#[derive(Default)]
struct CacheState {
    entries: BTreeMap<ReplicaId, CacheEntry>,
    insertion_count: usize,
}

#[derive(Default)]
pub struct ReplicaCache(Mutex<CacheState>);

fn describe_replica(replica: ReplicaId, row: &ReplicaRow) -> StoredReplica {
    StoredReplica { replica, identity: row.state.identity, stored_bytes: row.stored_bytes }
}

impl ReplicaCache {
    pub fn get_slot(&self, id: ReplicaId) -> SharedSlot {
        let mut state = self.0.lock();
        if let Some(entry) = state.entries.get_mut(&id) {
            entry.is_used = true;
            return entry.slot.clone();
        }
        state.insertion_count += 1;
        if state.insertion_count >= EVICTION_INTERVAL.max(state.entries.len() / 4) {
            state.insertion_count = 0;
            state
                .entries
                .retain(|_, entry| std::mem::take(&mut entry.is_used) || Arc::strong_count(&entry.slot) > 1);
        }
        let slot = SharedSlot::default();
        state.entries.insert(id, CacheEntry { slot: slot.clone(), is_used: true });
        slot
    }

    /// Merges the cache with the index, without loading the listed replicas into the cache.
    pub fn list_replicas(
        &self,
        index: &Index,
        after: Option<ReplicaId>,
        limit: usize,
    ) -> io::Result<Vec<StoredReplica>> {
        let mut replicas = Vec::new();
        let mut next = after.map_or(Some(0), |after| after.0.checked_add(1));
        while let Some(first) = next.map(ReplicaId).filter(|_| replicas.len() < limit) {
            let page_size = LIST_PAGE_SIZE.min(limit);
            // The slots come first: one that is evicted before this is in the snapshot taken after it.
            let slots: Vec<_> = {
                let state = self.0.lock();
                state
                    .entries
                    .range(first..)
                    .take(page_size)
                    .map(|(id, entry)| (*id, entry.slot.clone()))
                    .collect()
            };
            let rows = index.get_snapshot().list_replicas(first, page_size)?;
            let page_ends =
                [slots.get(page_size - 1).map(|slot| slot.0), rows.get(page_size - 1).map(|row| row.0)];
            let last = page_ends.into_iter().flatten().min().unwrap_or(ReplicaId(u64::MAX));

            let mut page: BTreeMap<_, _> =
                rows.iter().map(|(id, row)| (*id, describe_replica(*id, row))).collect();
            for (id, slot) in slots {
                match slot.lock().load_replica(index, id)? {
                    Some(replica) => page.insert(id, describe_replica(id, &replica.row)),
                    None => page.remove(&id),
                };
            }
            replicas.extend(page.into_values().take_while(|stored| stored.replica <= last));
            next = last.0.checked_add(1);
        }
        replicas.truncate(limit);
        Ok(replicas)
    }
}
