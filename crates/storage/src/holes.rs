//! Lists the holes of a frozen object, which the metadata service keeps once the object is freed.

use stripefs_engine::{ReplicaInfo, Store};
use stripefs_layout::ReplicaId;
use stripefs_protocol::metadata::Holes;

const RUNS_PER_PAGE: usize = 4096;
const MAX_HOLE_COUNT: usize = 16_384;

/// Returns `None` unless the replica is complete and its index readable. Reads the disk.
pub(crate) fn list_holes(store: &dyn Store, replica: ReplicaId, info: &ReplicaInfo) -> Option<Holes> {
    let (attributes, mut holes, mut offset) = (&info.attributes, Holes::default(), 0);
    // An overflow reaches an object as an append, as a copy, or from its backing.
    let end = attributes.append_end.max(attributes.backed_range.end);
    if end > 0 && !info.covered.contains_prefix(info.committed.last) {
        return None;
    }
    while offset < end {
        let (runs, page_end) = store.map_range(replica, offset..end, RUNS_PER_PAGE).ok()?;
        holes
            .ranges
            .extend(runs.into_iter().filter(|run| run.is_tombstone).map(|run| (run.range, run.sequence)));
        if let Some((range, _)) =
            holes.ranges.drain(..holes.ranges.len().saturating_sub(MAX_HOLE_COUNT)).next_back()
        {
            holes.start = range.end;
        }
        offset = page_end;
    }
    Some(holes)
}
