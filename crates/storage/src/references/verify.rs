//! Follows an object's references to their fragments, for the scrub, `fsck` and `mirror verify`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use stripefs_coding::{ReadError, ShardAccess};
use stripefs_engine::{Store, StoreError};
use stripefs_flow::Flow;
use stripefs_layout::{MIB, ReplicaId, ShardId};
use stripefs_protocol::coding::{CodingGroup, Reference, ReferenceSlice, ShardRoute};
use stripefs_protocol::history::{Data, Entry};
use stripefs_protocol::storage::{CopyPriority, StorageError};
use stripefs_protocol::verification::{
    CodewordCheck, CodewordDefect, ListReplicaSlices, RestoreFragment, SharedSlice, SharedSlicePage,
    VerificationDepth, VerifyReferences,
};
use stripefs_rpc::Lane;

use super::{Absence, find_absent_keys, has_live_bytes, list_references};
use crate::io_class::Direction;
use crate::node::Node;
use crate::target::Target;

const PRIORITY: CopyPriority = CopyPriority::Rebalance;
/// A call reads no further batch after this time, or after this many bytes.
const CALL_DURATION: Duration = Duration::from_millis(250);
const MAX_CALL_BYTES: u64 = 64 * MIB;
/// The codewords of a batch are read at once.
const BATCH_BYTES: u64 = 8 * MIB;

struct Codeword {
    /// Its first live part.
    range: Range<u64>,
    reference: Arc<Reference>,
    needs_read: bool,
    surplus_shard: Option<ShardId>,
    /// As of a time before the other checks.
    surplus_defect: Option<CodewordDefect>,
    defects: BTreeSet<CodewordDefect>,
}

pub(crate) async fn verify_references(
    target: Arc<Target>,
    call: VerifyReferences,
) -> Result<CodewordCheck, StorageError> {
    let (node, owner, replica) = (&target.node, target.clone(), call.primary.replica);
    let page = target.read_store(move |_| list_references(&owner, replica, call.offset)).await?;
    let (mut codewords, mut ids, mut next_offset) = (Vec::new(), BTreeSet::new(), page.next_offset);
    for (offset, slice) in
        page.slices.iter().filter(|(_, slice)| ids.insert(slice.reference.codeword) || slice.range.start == 0)
    {
        let range = *offset..offset + slice.get_length();
        let needs_read = call.depth != VerificationDepth::ContentOnce
            || !slice.reference.is_shared
            || slice.range.start == 0;
        let surplus_shard = find_surplus_shard(&call.groups, &slice.reference);
        codewords.push(Codeword {
            range,
            needs_read,
            surplus_shard,
            surplus_defect: None,
            reference: slice.reference.clone(),
            defects: BTreeSet::new(),
        });
    }
    // First, because a surplus is freed when the last regular fragment arrives.
    for (index, defect) in find_absent_fragments(node, &call, &codewords, true).await {
        codewords[index].surplus_defect = Some(defect);
    }
    if call.depth != VerificationDepth::Existence {
        let max_count = if call.depth == VerificationDepth::SingleCodeword { 1 } else { usize::MAX };
        let candidate_count = codewords.len().min(max_count);
        let count = check_contents(node, &call, &mut codewords[..candidate_count]).await;
        next_offset = codewords.drain(count..).next().map(|codeword| codeword.range.start).or(next_offset);
    }
    for (index, defect) in find_absent_fragments(node, &call, &codewords, false).await {
        codewords[index].defects.insert(defect);
    }
    codewords.iter_mut().for_each(Codeword::excuse_late_fragment);
    let slices = page.slices.iter().filter(|(offset, _)| next_offset.is_none_or(|end| *offset < end));
    let checked_bytes = slices.map(|(_, slice)| slice.get_length()).sum();
    let defects = target.read_store(move |store| list_live_defects(store, replica, codewords));
    let defects = defects.await.map_err(|error| target.convert_error(error))?;
    Ok(CodewordCheck { next_offset, checked_bytes, defects })
}

pub(crate) async fn list_shared_slices(
    target: Arc<Target>,
    ListReplicaSlices { primary, object, offset }: ListReplicaSlices,
) -> Result<SharedSlicePage, StorageError> {
    let owner = target.clone();
    let page = target.read_store(move |_| list_references(&owner, primary.replica, offset)).await?;
    let slices =
        page.slices.into_iter().filter(|(_, slice)| slice.reference.is_shared).map(|(offset, slice)| {
            SharedSlice { codeword: slice.reference.codeword, offset, has_first_byte: slice.range.start == 0 }
        });
    Ok(SharedSlicePage { object, slices: slices.collect(), next_offset: page.next_offset })
}

/// Omits the codewords that may have been overwritten and freed: since the listing, or by an entry of the tail,
/// which an earlier primary may have committed.
fn list_live_defects(
    store: &dyn Store,
    replica: ReplicaId,
    mut codewords: Vec<Codeword>,
) -> Result<Vec<(Range<u64>, CodewordDefect)>, StoreError> {
    codewords.retain(|codeword| !codeword.defects.is_empty());
    if codewords.is_empty() {
        return Ok(Vec::new());
    }
    let (tail, mut defects) = (store.load_replica(replica)?.tail, Vec::new());
    let overwrites: Vec<_> = tail
        .iter()
        .filter_map(Entry::get_extent)
        .filter(|extent| !extent.is_fill)
        .map(|extent| extent.range)
        .collect();
    for Codeword { range, reference, defects: found, .. } in codewords {
        let span = range.start..range.start + u64::from(reference.length);
        let is_overwritten = overwrites.iter().any(|other| other.start < span.end && span.start < other.end);
        if !is_overwritten && has_live_bytes(store, replica, reference.codeword, span)? {
            defects.extend(found.into_iter().map(|defect| (range.clone(), defect)));
        }
    }
    Ok(defects)
}

fn find_surplus_shard(groups: &[CodingGroup], reference: &Reference) -> Option<ShardId> {
    let last = *reference.fragments.last()?;
    let group = groups.iter().find(|group| group.shards.iter().any(|route| route.shard == last.shard))?;
    (reference.fragments.len() > group.count_required_fragments(reference)).then_some(last.shard)
}

/// Looks for the surplus fragments of `codewords`, or else for the regular ones. Returns the index of each one's codeword
/// that is at none of its shard's locations.
async fn find_absent_fragments(
    node: &Node,
    call: &VerifyReferences,
    codewords: &[Codeword],
    is_surplus: bool,
) -> Vec<(usize, CodewordDefect)> {
    let search_shard = async |route: &ShardRoute| {
        let find_key = |(index, codeword): (usize, &Codeword)| {
            let key = codeword.reference.find_key(call.object, route.shard)?;
            ((codeword.surplus_shard == Some(route.shard)) == is_surplus).then_some((key, index))
        };
        let indexes: BTreeMap<_, _> = codewords.iter().enumerate().filter_map(find_key).collect();
        let (keys, absence) = find_absent_keys(node, route, indexes.keys().copied().collect()).await;
        let defect = match absence {
            Absence::Confirmed => CodewordDefect::MissingFragment(route.shard),
            Absence::Unknown => CodewordDefect::UnreachableShard(route.shard),
        };
        Vec::from_iter(keys.iter().map(|key| (indexes[key], defect)))
    };
    let mut lookups = Vec::new();
    for route in call.groups.iter().flat_map(|group| &group.shards) {
        lookups.push(search_shard(route));
    }
    join_all(lookups).await.into_iter().flatten().collect()
}

impl Codeword {
    /// A codeword whose surplus stands in for its one missing fragment has its full redundancy. That fragment is in flight, or
    /// the next sweep decodes it.
    fn excuse_late_fragment(&mut self) {
        let lacks_one = self.defects.len() == 1
            && matches!(self.defects.first(), Some(CodewordDefect::MissingFragment(_)));
        if lacks_one
            && self.surplus_shard.is_some()
            && !matches!(self.surplus_defect, Some(CodewordDefect::MissingFragment(_)))
        {
            self.defects = self.surplus_defect.into_iter().collect();
        }
    }
}

/// Reads the first of `codewords`, and returns their count.
async fn check_contents(node: &Node, call: &VerifyReferences, codewords: &mut [Codeword]) -> usize {
    let priority = Some(node.get_verification_priority());
    let access = ShardAccess {
        object: call.object,
        groups: &call.groups,
        capability: None,
        priority,
        is_overwrite: false,
    };
    let (deadline, mut count, mut size) = (node.runtime.get_boot_time() + CALL_DURATION, 0, 0);
    while count < codewords.len()
        && size < MAX_CALL_BYTES
        && (count == 0 || node.runtime.get_boot_time() < deadline)
    {
        let (start, limit) = (count, size + BATCH_BYTES);
        while count < codewords.len() && size < limit {
            size += if codewords[count].needs_read { codewords[count].reference.length.into() } else { 0 };
            count += 1;
        }
        let batch = codewords[start..count].iter_mut().filter(|codeword| codeword.needs_read);
        join_all(batch.map(|codeword| check_content(node, access, codeword))).await;
    }
    count
}

async fn check_content(
    node: &Node,
    access: ShardAccess<'_>,
    Codeword { reference, defects, surplus_shard, .. }: &mut Codeword,
) {
    let size = u64::from(reference.get_fragment_length()) * reference.fragments.len() as u64;
    node.link.wait_for_transfer(Direction::Receive, Flow::new(PRIORITY, access.object.0), size).await;
    match node.shard_client.verify_codeword(access, reference).await {
        Ok(failures) => {
            for (index, error) in failures {
                let shard = reference.fragments[usize::from(index)].shard;
                if *surplus_shard == Some(shard) {
                    continue;
                } else if error != ReadError::Unavailable {
                    defects.insert(CodewordDefect::MissingFragment(shard));
                    restore_fragment(node, access, reference, index).await;
                } else {
                    defects.insert(CodewordDefect::UnreachableShard(shard));
                }
            }
        }
        Err(ReadError::Unreadable) => _ = defects.insert(CodewordDefect::Undecodable),
        Err(ReadError::Missing) => {
            let slice = ReferenceSlice { reference: reference.clone(), range: 0..reference.length };
            defects.insert(match node.shard_client.read_slice(access, &slice).await {
                Ok(_) => CodewordDefect::WrongParity,
                Err(_) => CodewordDefect::Undecodable,
            });
        }
        Err(ReadError::Unavailable) => _ = defects.insert(CodewordDefect::Unavailable),
    }
}

/// A sync replaces only the fragments that are absent or fail their block checksums, and not one that differs from
/// its reference in any other way.
async fn restore_fragment(
    node: &Node,
    access: ShardAccess<'_>,
    reference: &Reference,
    index: u8,
) -> Option<()> {
    let (key, placement) = reference.list_fragments(access.object).nth(index.into())?;
    let route =
        access.groups.iter().flat_map(|group| &group.shards).find(|route| route.shard == placement.shard);
    let location = route.filter(|route| !route.is_lost)?.location;
    let data = node.shard_client.rebuild_fragment(access, reference, index).await.ok()?;
    node.transport
        .call(location.address, Lane::Background, RestoreFragment { location, key, data })
        .await
        .ok()
}

#[cfg(test)]
mod tests {
    use stripefs_engine::{Change, MemoryStore};
    use stripefs_layout::{Epoch, Sequence, Version};
    use stripefs_protocol::coding::Content;
    use stripefs_protocol::history::Mutation;
    use stripefs_replication::Record;

    use super::*;

    /// Commits an undecodable codeword of 100 bytes, and leaves a punch of `punched` in the tail.
    fn count_defects(punched: Range<u64>) -> usize {
        let (store, replica) = (MemoryStore::new(1), ReplicaId(1));
        let reference = Arc::new(Reference {
            codeword: Default::default(),
            is_shared: false,
            data_count: 2,
            length: 100,
            fragments: Vec::new(),
        });
        let data = Content::Reference(ReferenceSlice { reference: reference.clone(), range: 0..100 });
        store.submit_change(replica, Change::Create(Default::default()), Box::new(Result::unwrap));
        for (sequence, mutation) in
            [(1, Mutation::Write { offset: 0, data }), (2, Mutation::Punch { range: punched })]
        {
            let version = Version { epoch: Epoch::default(), sequence: Sequence(sequence) };
            let entry = Entry { version, write_id: None, modification_time: None, mutation };
            store.submit_change(replica, Change::Apply(Record::Append(entry)), Box::new(Result::unwrap));
        }
        store.flush_changes(usize::MAX);
        store.commit_entries(replica, Sequence(1));
        let codeword = Codeword {
            needs_read: true,
            surplus_shard: None,
            surplus_defect: None,
            range: 0..100,
            reference,
            defects: [CodewordDefect::Undecodable].into(),
        };
        list_live_defects(&*store, replica, vec![codeword]).unwrap().len()
    }

    #[test]
    fn a_codeword_that_the_tail_overwrites_may_have_been_freed() {
        assert_eq!([0..100, 100..200].map(count_defects), [0, 1]);
    }
}
