//! What all disks of the cluster report to the checkers and the fault injector.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use stripefs_engine::{Change, ShardChange};
use stripefs_layout::{Generation, ShardId};
use stripefs_protocol::coding::{CodewordId, CodingGroup, Content, FragmentKey, Reference};
use stripefs_replication::Record;
use tokio::sync::oneshot;

use super::Host;
use crate::history::{CELL_SIZE, Cell, decode_first_cells};

const MIN_INLINE_COPY_COUNT: usize = 2;

/// Imports are left out, because only committed data is imported.
pub(super) fn list_contents(change: &Change) -> Vec<Content> {
    let entries = match change {
        Change::Apply(Record::Append(entry)) => std::slice::from_ref(entry),
        Change::Apply(Record::Activate(activation)) => &activation.entries,
        _ => &[],
    };
    entries.iter().filter_map(|entry| entry.mutation.get_data()).cloned().collect()
}

/// A host, and how many servers it has had before.
type Server = (Host, u32);
/// A codeword, an index and a stamp.
type FragmentId = (CodewordId, u8, Generation);

/// Returns whether each of `candidates` can get a server of its own, apart from those in `used`.
fn has_distinct_servers(candidates: &[&BTreeSet<Server>], used: &[Server]) -> bool {
    let Some((first, rest)) = candidates.split_first() else { return true };
    first
        .iter()
        .any(|server| !used.contains(server) && has_distinct_servers(rest, &[used, &[*server]].concat()))
}

/// Returns how many of `candidates` can get a server of their own, if that is all of them or all but one.
fn count_distinct_servers(candidates: &[&BTreeSet<Server>]) -> Option<usize> {
    if has_distinct_servers(candidates, &[]) {
        return Some(candidates.len());
    }
    let omit_candidate = |index: usize| [&candidates[..index], &candidates[index + 1..]].concat();
    (0..candidates.len())
        .any(|index| has_distinct_servers(&omit_candidate(index), &[]))
        .then(|| candidates.len() - 1)
}

/// Returns the bytes of the fragment `index` that lie in the first word of a cell. Whole fragments would take gigabytes.
fn extract_cell_bytes(index: u8, data: &[u8]) -> Vec<u8> {
    let start = usize::from(index) * data.len();
    let cell_offsets = (start - start % CELL_SIZE..start + data.len()).step_by(CELL_SIZE);
    let offsets = cell_offsets.flat_map(|offset| offset..offset + size_of::<Cell>());
    offsets.filter_map(|offset| data.get(offset.checked_sub(start)?).copied()).collect()
}

/// Everything that has ever been durable, with the servers on which it was.
#[derive(Default)]
struct DurableData {
    inline_cells: FxHashMap<Cell, BTreeSet<Host>>,
    /// Each reference with the number of its fragments that were durable before it.
    coded_cells: FxHashMap<Cell, Vec<(Arc<Reference>, usize)>>,
    references: FxHashMap<Arc<Reference>, BTreeSet<Host>>,
    /// Of each shard's group, which a reference with a surplus exceeds.
    parity_counts: FxHashMap<ShardId, usize>,
    /// Each with the result of [`extract_cell_bytes`].
    fragments: FxHashMap<FragmentId, (Vec<u8>, BTreeSet<Server>)>,
    /// A replacement is another server, in its own failure domain. This count distinguishes it in `fragments`.
    replacement_counts: BTreeMap<Host, u32>,
}

impl DurableData {
    /// Returns the cells of `reference`, and how many of its fragments have been durable on distinct servers. Returns `None`
    /// if several have not.
    fn list_protected_cells(&self, reference: &Reference) -> Option<(Vec<Cell>, usize)> {
        let fragments = (0..).zip(&reference.fragments);
        let fragments: Vec<_> = fragments
            .map(|(index, placement)| self.fragments.get(&(reference.codeword, index, placement.stamp)))
            .collect::<Option<_>>()?;
        let servers: Vec<_> = fragments.iter().map(|(_, servers)| servers).collect();
        let bytes: Vec<_> = fragments.iter().flat_map(|(bytes, _)| bytes).copied().collect();
        let words = bytes.as_chunks().0.iter().take(reference.length as usize / CELL_SIZE);
        let cells = words.map(|word| Cell::from_le_bytes(*word));
        count_distinct_servers(&servers).map(|count| (cells.collect(), count))
    }

    fn record_reference(&mut self, host: Host, reference: Arc<Reference>) {
        // Only the first copy counts, so that the fragments must be durable before any replica stores the reference.
        if !self.references.contains_key(&reference) {
            let (cells, durable_count) = self.list_protected_cells(&reference).unwrap_or_default();
            for cell in cells {
                self.coded_cells.entry(cell).or_default().push((reference.clone(), durable_count));
            }
        }
        self.references.entry(reference).or_default().insert(host);
    }
}

#[derive(Default)]
pub(crate) struct DiskObserver {
    durable: Mutex<DurableData>,
    reconfiguration_waiters: Mutex<Vec<oneshot::Sender<Host>>>,
}

impl DiskObserver {
    pub fn record_durable_content(&self, host: Host, content: Content) {
        let mut durable = self.durable.lock();
        match content {
            Content::Bytes(payload) => {
                for cell in decode_first_cells(&payload.data) {
                    durable.inline_cells.entry(cell).or_default().insert(host);
                }
            }
            Content::Reference(slice) => durable.record_reference(host, slice.reference),
        }
    }

    pub fn record_replacement(&self, host: Host) {
        *self.durable.lock().replacement_counts.entry(host).or_default() += 1;
    }

    pub fn record_group(&self, group: &CodingGroup) {
        let counts = group.shards.iter().map(|route| (route.shard, group.geometry.parity_count.into()));
        self.durable.lock().parity_counts.extend(counts);
    }

    /// The cells of a late fragment can be protected before any disk has it.
    pub fn record_sent_fragment(&self, key: FragmentKey, data: &[u8]) {
        let mut durable = self.durable.lock();
        let entry = durable.fragments.entry((key.codeword, key.index, key.stamp));
        entry.or_insert_with(|| (extract_cell_bytes(key.index, data), BTreeSet::new()));
    }

    pub fn record_durable_fragment(&self, host: Host, key: FragmentKey, data: Bytes) {
        let mut durable = self.durable.lock();
        let server = (host, durable.replacement_counts.get(&host).copied().unwrap_or(0));
        let entry = durable.fragments.entry((key.codeword, key.index, key.stamp));
        entry.or_insert_with(|| (extract_cell_bytes(key.index, &data), BTreeSet::new())).1.insert(server);
    }

    /// Returns whether `cell` has been durable on two servers, or in k + m fragments of a codeword whose
    /// reference has been durable on m + 1.
    pub fn is_durable(&self, cell: Cell) -> bool {
        let durable = self.durable.lock();
        let has_enough_copies = |(reference, durable_count): &(Arc<Reference>, usize)| {
            let data_count = usize::from(reference.data_count);
            let parity_count = durable.parity_counts.get(&reference.fragments[0].shard).copied();
            let parity_count = parity_count.unwrap_or(reference.fragments.len() - data_count);
            durable.references[reference].len() > parity_count && *durable_count >= data_count + parity_count
        };
        durable.inline_cells.get(&cell).is_some_and(|hosts| hosts.len() >= MIN_INLINE_COPY_COUNT)
            || durable
                .coded_cells
                .get(&cell)
                .is_some_and(|references| references.iter().any(has_enough_copies))
    }

    /// Returns the first reference that has protected `cell`.
    pub fn find_reference(&self, cell: Cell) -> Option<Arc<Reference>> {
        self.durable.lock().coded_cells.get(&cell)?.first().map(|(reference, _)| reference.clone())
    }

    /// Returns the next server that fences, activates or copies, where a fault is most likely to find a bug.
    pub fn wait_for_reconfiguration(&self) -> oneshot::Receiver<Host> {
        let (sender, receiver) = oneshot::channel();
        self.reconfiguration_waiters.lock().push(sender);
        receiver
    }

    pub(super) fn record_submission(&self, host: Host, change: &Change) {
        if let Change::Apply(Record::Fence(_) | Record::Activate(_) | Record::Import { .. })
        | Change::Shard(ShardChange::RaiseFence(_)) = change
        {
            self.reconfiguration_waiters.lock().drain(..).for_each(|waiter| _ = waiter.send(host));
        }
    }
}

#[cfg(test)]
mod tests {
    use stripefs_layout::ObjectId;
    use stripefs_protocol::coding::FragmentPlacement;

    use super::*;

    #[test]
    fn two_fragments_at_one_address_count_only_if_its_server_was_replaced_between_them() {
        let placement = FragmentPlacement { shard: ShardId(1), stamp: Generation(1), checksum: 0 };
        let (codeword, length) = (CodewordId::default(), CELL_SIZE as u32);
        let reference =
            Reference { codeword, is_shared: false, data_count: 1, length, fragments: vec![placement; 2] };
        for is_replaced in [false, true] {
            let (observer, host) = (DiskObserver::default(), Host::Storage(0));
            for (key, _) in reference.list_fragments(ObjectId(1)) {
                observer.record_durable_fragment(host, key, vec![1; CELL_SIZE].into());
                if is_replaced {
                    observer.record_replacement(host);
                }
            }
            let (_, count) = observer.durable.lock().list_protected_cells(&reference).unwrap();
            assert_eq!(count, 1 + usize::from(is_replaced));
        }
    }
}
