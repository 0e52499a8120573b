//! Compares two replicas of an object while it is being written.
//!
//! Each byte carries the version that wrote it, and a committed version never changes. So replicas must agree
//! wherever they show the same version, and one that covers a version cannot show an older one in its range.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use stripefs_layout::{MIB, Sequence};
use stripefs_protocol::VersionSet;
use stripefs_protocol::coding::Content;
use stripefs_protocol::history::{Data, Extent};

use stripefs_protocol::metadata::{Comparison, Discrepancy};
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::storage::{CompareReplicas, Fetch, FetchResponse, StorageError};

use crate::copy::{fetch_extents, serve_fetch};
use crate::target::Target;

const CHUNK_BYTES: u64 = 4 * MIB;
const CALL_DURATION: Duration = Duration::from_millis(250);

pub(crate) async fn compare_replicas(
    target: Arc<Target>,
    call: CompareReplicas,
) -> Result<Comparison, StorageError> {
    let runtime = &target.node.runtime;
    let deadline = runtime.get_boot_time() + CALL_DURATION;
    let mut comparison = Comparison { end: call.offset, ..Comparison::default() };
    loop {
        let start = comparison.end;
        let build_fetch = |source: ReplicaLocation, committed| Fetch {
            source,
            versions: VersionSet::from_prefix(Sequence(u64::MAX)),
            range: start..u64::MAX,
            committed,
            subscriber: None,
            priority: target.node.get_verification_priority(),
            max_bytes: CHUNK_BYTES,
        };
        let local = serve_fetch(target.clone(), build_fetch(call.local, Default::default())).await?;
        // The primary's prefix lets the other member commit its tail, which `Fetch` would not return.
        let remote = fetch_extents(&target, build_fetch(call.remote, local.committed.clone())).await?;
        comparison.end = local.end.min(remote.end);
        compare_chunks([&local, &remote], start..comparison.end, &mut comparison);
        for (location, response) in [(call.local, local), (call.remote, remote)] {
            if let Some((_, range)) = response.corrupt.filter(|(_, range)| range.start < comparison.end) {
                comparison.discrepancy = Some(Discrepancy::Corrupt { replica: location.replica, range });
            }
        }
        if comparison.end == u64::MAX
            || comparison.discrepancy.is_some()
            || runtime.get_boot_time() >= deadline
        {
            return Ok(comparison);
        }
    }
}

/// Returns the extent that contains `offset`, if any, and the offset at which that answer changes.
fn find_extent(extents: &[Extent], offset: u64) -> (Option<&Extent>, u64) {
    match extents.get(extents.partition_point(|extent| extent.range.end <= offset)) {
        Some(extent) if extent.range.start <= offset => (Some(extent), extent.range.end),
        next => (None, next.map_or(u64::MAX, |extent| extent.range.start)),
    }
}

fn select_content(extent: Option<&Extent>, range: &Range<u64>) -> Option<Content> {
    let Extent { range: Range { start, .. }, data, .. } = extent?;
    Some(data.as_ref()?.select_part(range.start - start..range.end - start))
}

/// Adds `range`, for which both responses are complete, to `comparison`, and keeps its first difference.
fn compare_chunks(responses: [&FetchResponse; 2], range: Range<u64>, comparison: &mut Comparison) {
    let mut offset = range.start;
    while offset < range.end {
        let [(first, first_end), (second, second_end)] =
            responses.map(|response| find_extent(&response.extents, offset));
        let piece = offset..first_end.min(second_end).min(range.end);
        offset = piece.end;
        let [first_content, second_content] = [first, second].map(|extent| select_content(extent, &piece));
        let length = first_content.as_ref().or(second_content.as_ref()).map_or(0, Data::get_length);
        let [first_version, second_version] =
            [first, second].map(|extent| extent.map(Extent::get_precedence));
        let older = responses[usize::from(first_version > second_version)];
        // A catch-up covers a version without its bytes if a later one has overwritten them at the source. That
        // later one can still be in this replica's tail.
        let must_hold =
            |version| older.covered.contains(version) && older.last_sequence <= older.committed.last;
        if first_content == second_content {
            comparison.equal_bytes += length;
        } else if first_version == second_version
            || first_version.max(second_version).is_some_and(|(_, newest)| must_hold(newest))
        {
            comparison.discrepancy.get_or_insert(Discrepancy::Different(piece));
        } else {
            comparison.skipped_bytes += length;
        }
    }
}

#[cfg(test)]
mod tests {
    use stripefs_protocol::Payload;

    use super::*;

    /// Each extent is a version, an offset and its bytes; `-` stands for a tombstone's.
    type Replica<'a> = (u64, &'a [(u64, u64, &'static str)]);

    fn compare_replicas(replicas: [Replica; 2]) -> (u64, u64, Option<Discrepancy>) {
        let [first, second] = replicas.map(|(covered, extents)| FetchResponse {
            damaged_versions: VersionSet::default(),
            is_corrupt_fill: false,
            extents: Vec::from_iter(extents.iter().map(|&(sequence, offset, text)| Extent {
                sequence: Sequence(sequence),
                is_fill: false,
                range: offset..offset + text.len() as u64,
                data: (!text.starts_with('-')).then(|| Payload::new(text.into()).into()),
            })),
            end: u64::MAX,
            corrupt: None,
            covered: VersionSet::from_prefix(Sequence(covered)),
            committed: Default::default(),
            last_sequence: Default::default(),
            stored_bytes: 0,
            skipped_bytes: 0,
            band_length: None,
        });
        let [forward, backward] = [[&first, &second], [&second, &first]].map(|responses| {
            let mut comparison = Comparison::default();
            compare_chunks(responses, 0..u64::MAX, &mut comparison);
            comparison
        });
        assert_eq!(forward, backward);
        (forward.equal_bytes, forward.skipped_bytes, forward.discrepancy)
    }

    #[test]
    fn a_write_that_one_replica_has_not_committed_is_skipped() {
        let old: Replica = (1, &[(1, 0, "abcdef")]);
        assert_eq!(compare_replicas([old, (1, &[(1, 0, "ab"), (1, 2, "cdef")])]), (6, 0, None));
        let newer: Replica = (4, &[(1, 0, "ab"), (2, 2, "XY"), (3, 4, "--"), (4, 9, "Z")]);
        assert_eq!(compare_replicas([old, newer]), (2, 5, None));
    }

    #[test]
    fn a_covered_version_may_be_absent_while_its_overwrite_is_uncommitted() {
        let range = 0..2;
        let data = Some(Payload::new("ab".into()).into());
        let extents = vec![Extent { sequence: Sequence(1), is_fill: false, range: range.clone(), data }];
        let mut caught_up =
            FetchResponse { covered: VersionSet::from_prefix(Sequence(1)), ..Default::default() };
        caught_up.committed.last = Sequence(1);
        let other = FetchResponse { extents, ..caught_up.clone() };
        for (last_sequence, expected) in [(1, Some(Discrepancy::Different(range.clone()))), (2, None)] {
            let mut comparison = Comparison::default();
            caught_up.last_sequence = Sequence(last_sequence);
            compare_chunks([&caught_up, &other], range.clone(), &mut comparison);
            assert_eq!(comparison.discrepancy, expected);
        }
    }

    #[test]
    fn different_bytes_a_lost_write_and_a_lost_truncate_are_found() {
        let good: Replica = (3, &[(1, 0, "ab"), (2, 2, "XY"), (3, 4, "--")]);
        let cases: [(Replica, _); 4] = [
            ((3, &[(1, 0, "aB"), (2, 2, "XY"), (3, 4, "--")]), 0..2),
            ((3, &[(1, 0, "abcd"), (3, 4, "--")]), 2..4),
            ((3, &[(1, 0, "ab"), (3, 4, "--")]), 2..4),
            ((3, &[(1, 0, "ab"), (2, 2, "XY"), (1, 4, "ef")]), 4..6),
        ];
        for (bad, expected) in cases {
            assert_eq!(compare_replicas([good, bad]).2, Some(Discrepancy::Different(expected)));
        }
    }
}
