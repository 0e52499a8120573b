//! Replaces bytes that fail their checksum with another replica's.

use std::ops::Range;
use std::sync::Arc;

use stripefs_engine::{ReadSource, StoreError};
use stripefs_layout::{MIB, ReplicaId, Sequence, subtract_ranges};
use stripefs_protocol::coding::Content;
use stripefs_protocol::history::{CommittedPrefix, Extent};
use stripefs_protocol::metadata::Problem;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::storage::{CopyPriority, Fetch, StorageError};
use stripefs_protocol::{Payload, VersionSet};

use crate::copy::{fetch_extents, import_extents};
use crate::target::Target;

/// The first copy can be written to a part of the disk whose damage only its verification reveals.
const COPY_ATTEMPT_COUNT: usize = 2;

/// Succeeds once no corrupt byte of version `sequence` is left in `range`, apart from those of the returned extents. These
/// are another member's intact bytes, which this disk cannot read even after it has stored them again.
///
/// Fails with `NotReady` if a member that may have the bytes is unreachable, and with `DataLost` if none has.
/// The repair is then retried in the background.
pub(crate) async fn repair_range(
    target: &Arc<Target>,
    replica: ReplicaId,
    sequence: Sequence,
    range: Range<u64>,
) -> Result<Vec<Extent>, StorageError> {
    let result = copy_from_members(target, replica, sequence, range.clone()).await;
    match &result {
        Ok(copies) if copies.is_empty() => {}
        Err(StorageError::DataLost(_)) => target.damage.add_lost_range(replica, range),
        _ => target.damage.add_range(replica, range),
    }
    result
}

/// Returns the intact extents of `range` that the first member with an answer has, without storing them.
pub(crate) async fn fetch_copies(
    target: &Arc<Target>,
    replica: ReplicaId,
    range: Range<u64>,
) -> Option<Vec<Extent>> {
    let state = target.query_replica(replica, None, |driver| {
        let state = driver.replica.get_state();
        (state.write_set.clone(), state.get_committed_prefix())
    });
    let (write_set, committed) = state.await.ok()?;
    for member in write_set.iter().filter(|member| member.location.replica != replica) {
        let fetch = Fetch {
            source: member.location,
            versions: VersionSet::from_prefix(committed.last),
            range: range.clone(),
            committed: committed.clone(),
            subscriber: None,
            priority: CopyPriority::Blocking,
            max_bytes: 4 * MIB,
        };
        if let Ok(mut response) = fetch_extents(target, fetch).await {
            response.extents.retain(|extent| {
                extent.data.as_ref().and_then(Content::get_payload).is_some_and(Payload::is_intact)
            });
            return Some(response.extents);
        }
    }
    None
}

async fn has_corrupt_bytes(
    target: &Target,
    replica: ReplicaId,
    versions: VersionSet,
    ranges: Vec<Range<u64>>,
) -> Result<bool, StorageError> {
    let result = target.read_store(move |store| {
        ranges.into_iter().try_for_each(|range| {
            store.read_extents_from(ReadSource::Device, replica, &versions, range, u64::MAX).map(drop)
        })
    });
    match result.await {
        Ok(()) => Ok(false),
        Err(StoreError::Corrupt { .. }) => Ok(true),
        Err(error) => Err(target.convert_error(error)),
    }
}

async fn copy_from_members(
    target: &Arc<Target>,
    replica: ReplicaId,
    sequence: Sequence,
    range: Range<u64>,
) -> Result<Vec<Extent>, StorageError> {
    tracing::warn!(target = %target.id, %replica, %sequence, ?range, "stored bytes do not match their checksum");
    let state = target.query_replica(replica, None, |driver| {
        let state = driver.replica.get_state();
        (state.identity, state.fenced_epoch, state.write_set.clone(), state.get_committed_prefix())
    });
    let (identity, epoch, write_set, committed) = state.await?;
    let versions = VersionSet::from_sequence(sequence);
    let (mut has_answer, mut is_conclusive, mut is_any_unreachable) = (false, false, false);
    for source in
        write_set.iter().map(|member| member.location).filter(|location| location.replica != replica)
    {
        for attempt_number in 1..=COPY_ATTEMPT_COUNT {
            let mut copies = Vec::new();
            let result =
                copy_range(target, replica, source, &committed, &versions, range.clone(), &mut copies).await;
            if !has_corrupt_bytes(target, replica, versions.clone(), vec![range.clone()]).await? {
                tracing::info!(%replica, ?range, source = %source.replica, "repaired corrupt bytes");
                return Ok(Vec::new());
            }
            let uncopied =
                subtract_ranges(range.clone(), copies.iter().map(|copy| copy.range.clone()).collect());
            if attempt_number == COPY_ATTEMPT_COUNT
                && !has_corrupt_bytes(target, replica, versions.clone(), uncopied).await?
            {
                tracing::error!(target = %target.id, %replica, ?range, "repaired bytes are unreadable again");
                target.node.problems.add_report(identity, epoch, Problem::ReplicaCorrupt(replica));
                return Ok(copies);
            }
            // Only an answer, or the absence of the replica, proves that the member lacks the bytes.
            is_any_unreachable |= !matches!(result, Ok(_) | Err(StorageError::MissingReplica(_)));
            let Ok(is_covered) = result else { break };
            (has_answer, is_conclusive) = (true, is_conclusive || is_covered);
        }
    }
    if is_any_unreachable {
        // The stored write set has the addresses of its epoch. If a member has registered since, this starts a new one.
        target.node.problems.add_report(identity, epoch, Problem::NotReady);
        return Err(StorageError::NotReady);
    }
    tracing::error!(file = %identity.file, %replica, ?range, "no other member has an intact copy");
    // Without any answer the write set is outdated, so this replica is a standby or a destination.
    let problem = if has_answer {
        Problem::DataLost { replica, range: range.clone(), is_conclusive }
    } else {
        Problem::ReplicaCorrupt(replica)
    };
    target.node.problems.add_report(identity, epoch, problem);
    Err(StorageError::DataLost(range))
}

/// Returns whether `source` covers `versions`. Appends the fetched extents to `copies`.
async fn copy_range(
    target: &Arc<Target>,
    replica: ReplicaId,
    source: ReplicaLocation,
    committed: &CommittedPrefix,
    versions: &VersionSet,
    mut range: Range<u64>,
    copies: &mut Vec<Extent>,
) -> Result<bool, StorageError> {
    let mut is_covered = true;
    while !range.is_empty() {
        let fetch = Fetch {
            source,
            versions: versions.clone(),
            range: range.clone(),
            committed: committed.clone(),
            subscriber: None,
            priority: CopyPriority::Blocking,
            max_bytes: 4 * MIB,
        };
        let response = fetch_extents(target, fetch).await?;
        is_covered &= versions.compute_difference(&response.covered).is_empty();
        range.start = response.end.max(range.start + 1);
        copies.extend(response.extents.iter().cloned());
        import_extents(target, replica, response.extents, VersionSet::default(), None).await?;
    }
    Ok(is_covered)
}
