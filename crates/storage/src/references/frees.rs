//! Frees the fragments of a codeword some seconds after its last live byte is overwritten, punched or truncated.
//!
//! Any step may fail or be lost, since a sweep deletes what remains.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use stripefs_engine::{OverwrittenCodeword, Store, StoreError};
use stripefs_layout::{ObjectId, ReplicaId};
use stripefs_protocol::coding::{
    CodewordId, CodingGroup, DeadPart, FreeFragments, Reference, ReferenceSlice, SHARED_OWNER,
};
use stripefs_protocol::defect::CodingDefect;
use stripefs_protocol::metadata::Problem;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_rpc::Lane;

use super::has_live_bytes;
use crate::driver::Driver;
use crate::node::Node;
use crate::target::Target;

const SPACE_CHECKS_PER_ROUND: u32 = 8;
const KEYS_PER_CALL: usize = 1024;
const MAX_CONCURRENT_CALL_COUNT: usize = 64;
/// A shard on a stalled disk must not delay the frees of the others.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long writers are told that a shared codeword was overwritten. It spans more than a round.
const OVERWRITE_REPORT_DURATION: Duration = Duration::from_secs(3);

/// By ID and part.
type Codewords = BTreeMap<(CodewordId, u32, u32), OverwrittenCodeword>;
type KeysByLocation = BTreeMap<ReplicaId, (ReplicaLocation, Vec<DeadPart>)>;

fn get_key(codeword: &OverwrittenCodeword) -> (CodewordId, u32, u32) {
    (codeword.reference.codeword, codeword.part.start, codeword.part.end)
}

pub(crate) async fn run_frees(target: Arc<Target>) {
    let mut due = BTreeMap::new();
    loop {
        wait_for_round(&target).await;
        let mut recent = BTreeMap::<ReplicaId, Codewords>::new();
        for (replica, codeword) in target.store.take_overwritten_codewords() {
            recent.entry(replica).or_default().insert(get_key(&codeword), codeword);
        }
        for (&replica, codewords) in &recent {
            let shared: Vec<_> =
                codewords.values().filter(|codeword| codeword.reference.is_shared).cloned().collect();
            let has_shared_overwrites = !shared.is_empty()
                && target.read_store(move |store| has_dead_part(store, replica, &shared)).await;
            target.run_action(replica, None, move |driver| {
                let Ok(driver) = driver else { return };
                if has_shared_overwrites {
                    driver.overwrite_report_end = driver.conditions.now + OVERWRITE_REPORT_DURATION;
                }
                request_missing_groups(driver);
            });
        }
        let mut keys = KeysByLocation::new();
        for (replica, codewords) in std::mem::replace(&mut due, recent) {
            let query = target.query_replica(replica, None, |driver| {
                is_primary(driver)
                    .then(|| (driver.replica.get_state().identity.object, driver.groups.clone()))
            });
            if let Ok(Some((object, groups))) = query.await
                && let Ok(dead) =
                    target.read_store(move |store| select_dead_codewords(store, replica, codewords)).await
            {
                let parts = dead.iter().map(|codeword| (&*codeword.reference, codeword.part.clone()));
                add_fragments(&mut keys, object, &groups, parts);
            }
        }
        send_frees(&target.node, keys).await;
    }
}

/// Overwrites in a full pool take their space from the frees, so those do not wait for readers.
async fn wait_for_round(target: &Target) {
    for _ in 0..SPACE_CHECKS_PER_ROUND {
        target.node.runtime.sleep(target.node.options.free_delay / SPACE_CHECKS_PER_ROUND).await;
        if target.budgets.is_exhausted() || target.has_less_space_than(8) {
            return;
        }
    }
}

/// A deposed primary counts too. This only keeps the members from sending each free several times.
fn is_primary(driver: &Driver) -> bool {
    driver.replica.get_state().write_set.first().is_some_and(|member| member.location.replica == driver.id)
}

/// A primary that is loaded again serves its epoch without a `Configure`.
fn request_missing_groups(driver: &mut Driver) {
    if is_primary(driver) && driver.groups.is_empty() {
        let state = driver.replica.get_state();
        driver.target.node.problems.add_report(state.identity, state.activated_epoch, Problem::NotReady);
    }
}

/// A copy can import an extent that the replica has already, which the store also lists as overwritten.
fn has_dead_part(store: &dyn Store, replica: ReplicaId, codewords: &[OverwrittenCodeword]) -> bool {
    codewords.iter().any(|codeword| {
        matches!(
            has_live_bytes(store, replica, codeword.reference.codeword, codeword.range.clone()),
            Ok(false)
        )
    })
}

/// Only one version refers to a codeword's part, and a replica that covers it holds all of its live bytes. So a part
/// that such a replica lacks is never referenced again.
fn select_dead_codewords(
    store: &dyn Store,
    replica: ReplicaId,
    codewords: Codewords,
) -> Result<Vec<OverwrittenCodeword>, StoreError> {
    let (covered, mut dead) = (store.get_replica_info(replica)?.covered, Vec::new());
    for codeword in codewords.into_values().filter(|codeword| covered.contains(codeword.sequence)) {
        if !has_live_bytes(store, replica, codeword.reference.codeword, codeword.range.clone())?
            || CodingDefect::FreeLiveCodeword.is_injected()
        {
            dead.push(codeword);
        }
    }
    Ok(dead)
}

/// Frees bytes that no committed extent refers to, and none will. A slice of an unshared codeword frees all of it.
pub(crate) async fn free_slices(
    node: &Node,
    object: ObjectId,
    groups: &[CodingGroup],
    dead: &[ReferenceSlice],
) {
    let mut keys = KeysByLocation::new();
    add_fragments(
        &mut keys,
        object,
        groups,
        dead.iter().map(|slice| (&*slice.reference, slice.range.clone())),
    );
    send_frees(node, keys).await;
}

fn add_fragments<'a>(
    keys: &mut KeysByLocation,
    object: ObjectId,
    groups: &[CodingGroup],
    dead_parts: impl IntoIterator<Item = (&'a Reference, Range<u32>)>,
) {
    let routes: BTreeMap<_, _> =
        groups.iter().flat_map(|group| &group.shards).map(|route| (route.shard, route)).collect();
    for (reference, part) in dead_parts {
        for (key, placement) in reference.list_fragments(object) {
            let Some(route) = routes.get(&placement.shard) else { continue };
            // A disk that a restore of the metadata lacked may refer to it, and a recode frees it without any write.
            if key.stamp.get_branch() < route.fence.get_branch() {
                continue;
            }
            for &location in route.sources.iter().chain([&route.location]) {
                let part = DeadPart { key, range: part.clone(), codeword_length: reference.length };
                keys.entry(location.replica).or_insert((location, Vec::new())).1.push(part);
            }
        }
    }
}

async fn send_frees(node: &Node, keys: KeysByLocation) {
    let mut calls = Vec::new();
    for (location, parts) in keys.into_values() {
        for parts in parts.chunks(KEYS_PER_CALL) {
            let (parts, whole): (_, Vec<_>) =
                parts.iter().cloned().partition(|part| part.key.object == SHARED_OWNER);
            calls.push(FreeFragments { location, keys: whole.iter().map(|part| part.key).collect(), parts });
        }
    }
    let send_call = |call: FreeFragments| async move {
        let reply = node.transport.call(call.location.address, Lane::Control, call);
        _ = node.runtime.run_with_timeout(CALL_TIMEOUT, reply).await;
    };
    stream::iter(calls).for_each_concurrent(MAX_CONCURRENT_CALL_COUNT, send_call).await;
}

#[cfg(test)]
mod tests {
    use stripefs_engine::{Change, MemoryStore};
    use stripefs_layout::{Generation, Geometry, Sequence, ShardId, TargetId};
    use stripefs_protocol::VersionSet;
    use stripefs_protocol::coding::{Content, FragmentPlacement, ShardRoute};
    use stripefs_protocol::history::Extent;
    use stripefs_replication::Record;

    use super::*;

    const REPLICA: ReplicaId = ReplicaId(1);

    /// Imports the bytes `stored` of a codeword of 100 bytes at offset 1000, erases `erased`, and counts the dead.
    fn count_dead_codewords(stored: Range<u32>, is_covered: bool, erased: Range<u64>) -> usize {
        let reference = Reference {
            codeword: CodewordId([1; 16]),
            is_shared: false,
            data_count: 2,
            length: 100,
            fragments: Vec::new(),
        };
        let range = 1000 + u64::from(stored.start)..1000 + u64::from(stored.end);
        let data = Some(Content::Reference(ReferenceSlice { reference: reference.into(), range: stored }));
        let extents = vec![
            Extent { sequence: Sequence(1), is_fill: false, range, data },
            Extent { sequence: Sequence(2), is_fill: false, range: erased, data: None },
        ];
        let (store, versions) = (MemoryStore::new(1), VersionSet::from_prefix(Sequence(is_covered.into())));
        for change in
            [Change::Create(Default::default()), Change::Apply(Record::Import { extents, versions })]
        {
            store.submit_change(REPLICA, change, Box::new(Result::unwrap));
        }
        store.flush_changes(usize::MAX);
        let [(_, codeword)] = store.take_overwritten_codewords().try_into().unwrap();
        assert_eq!(codeword.range, 1000..1100);
        select_dead_codewords(&*store, REPLICA, [(get_key(&codeword), codeword)].into()).unwrap().len()
    }

    #[test]
    fn a_codeword_is_dead_only_without_live_bytes_on_a_replica_that_covers_its_version() {
        assert_eq!(count_dead_codewords(0..100, true, 1000..1100), 1);
        assert_eq!(count_dead_codewords(0..100, true, 1000..1099), 0);
        assert_eq!(count_dead_codewords(40..60, true, 1040..1060), 1);
        assert_eq!(count_dead_codewords(40..60, false, 1040..1060), 0);
    }

    #[test]
    fn a_fragment_of_an_earlier_branch_is_not_freed() {
        let count_frees = |stamp, fence| {
            let (shard, address) = (ShardId(1), ([127, 0, 0, 1], 1).into());
            let route = ShardRoute {
                shard,
                location: ReplicaLocation { replica: REPLICA, target: TargetId(0), address },
                sources: Vec::new(),
                fence,
                is_avoided: false,
                has_avoided_source: false,
                is_lost: false,
            };
            let group = CodingGroup {
                geometry: Geometry { data_count: 2, parity_count: 1 },
                shards: vec![route],
                min_fragment_length: 1,
                is_frozen: false,
                spans_pools: false,
            };
            let reference = Reference {
                codeword: CodewordId([1; 16]),
                is_shared: false,
                data_count: 2,
                length: 100,
                fragments: vec![FragmentPlacement { shard, stamp, checksum: 0 }],
            };
            let mut keys = KeysByLocation::new();
            add_fragments(&mut keys, ObjectId(1), &[group], [(&reference, 0..100)]);
            keys.len()
        };
        let (stamp, branch_start) = (Generation(5), Generation(5).get_next_branch_start());
        assert_eq!(count_frees(stamp, stamp.get_next()), 1);
        assert_eq!(count_frees(stamp, branch_start), 0);
        assert_eq!(count_frees(branch_start, branch_start.get_next()), 1);
    }
}
