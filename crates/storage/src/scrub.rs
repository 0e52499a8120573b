//! Reads all stored data slowly, to find corruption while another copy is still intact.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use stripefs_engine::StoreError;
use stripefs_flow::{Class, Flow, TokenBucket};
use stripefs_layout::{BootTime, MIB, ReplicaId, Sequence};
use stripefs_protocol::VersionSet;
use stripefs_protocol::metadata::Problem;
use stripefs_protocol::storage::StorageError;
use stripefs_protocol::verification::{ScrubCodewords, VerificationDepth, VerifyCodewords};
use stripefs_rpc::MetadataClient;

use crate::copy::{VersionBands, count_data_bytes};
use crate::damage::{run_file_checks, run_repairs};
use crate::repair::repair_range;
use crate::shards::report_corrupt_fragment;
use crate::target::Target;

const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(30);
const REPLICAS_PER_PAGE: usize = 256;
/// Each read counts as at least this, so that many small replicas do not saturate the disk with seeks.
const MIN_READ_COST_BYTES: u64 = MIB / 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pace {
    Scrub,
    /// The range is known to be damaged.
    Repair,
}

pub(crate) async fn run_scrub(target: Arc<Target>, metadata: MetadataClient) {
    futures::future::join3(run_passes(&target, &metadata), run_file_checks(&target), run_repairs(&target))
        .await;
}

async fn run_passes(target: &Arc<Target>, metadata: &MetadataClient) {
    let (runtime, options) = (&target.node.runtime, &target.node.options);
    // The first pass starts at a random replica, so that frequent restarts leave none unchecked.
    let mut skipped_count =
        runtime.get_random().checked_rem(target.store.get_usage().replica_count).unwrap_or(0);
    loop {
        runtime.sleep(options.scrub_interval).await;
        let mut after = None;
        while let Ok(page) =
            target.read_store(move |store| store.list_replicas(after, REPLICAS_PER_PAGE)).await
            && !page.is_empty()
        {
            for stored in page {
                after = Some(stored.replica);
                match skipped_count.checked_sub(1) {
                    Some(remaining_count) => skipped_count = remaining_count,
                    None => {
                        scrub_range(target, stored.replica, 0..u64::MAX, Pace::Scrub).await;
                        scrub_codewords(target, metadata, stored.replica).await;
                    }
                }
            }
        }
    }
}

/// An entry can be repaired only once it has committed, and an idle object needs a new epoch for that.
async fn check_tail(target: &Arc<Target>, replica: ReplicaId) {
    if let Ok(state) = target.read_store(move |store| store.load_replica(replica)).await
        && target.damage.add_damaged_entries(replica, &state.tail)
    {
        target.node.problems.add_report(state.identity, state.fenced_epoch, Problem::EpochTooOld);
    }
}

/// Verifies and repairs `range` and the tail. What stays damaged is added to the target's damage list.
pub(crate) async fn scrub_range(target: &Arc<Target>, replica: ReplicaId, mut range: Range<u64>, pace: Pace) {
    check_tail(target, replica).await;
    let class = if pace == Pace::Scrub { Class::Scrub } else { Class::Repair };
    let mut band = VersionSet::from_prefix(Sequence(u64::MAX));
    // With the offset at which each of them starts.
    let mut later_bands: Option<(VersionBands, u64)> = None;
    while !range.is_empty() {
        let (versions, indexes) = (band.clone(), target.version_indexes.clone());
        let can_split = later_bands.is_none() && pace == Pace::Scrub;
        let (max_bytes, remaining) = (target.get_chunk_bytes(class).min(MIB), range.clone());
        let credit = target.read_credits.acquire_credit(Flow::new(class, 0), max_bytes).await;
        let start_time = target.node.runtime.get_boot_time();
        let result = target.read_store(move |store| {
            let (extents, end) = indexes.read_extents(store, replica, &versions, remaining, max_bytes)?;
            credit.complete_request();
            let bands = match can_split.then(|| store.find_band_length(replica, end)).flatten() {
                Some(length) => {
                    Some(VersionBands::new(versions, length, store.get_replica_info(replica)?.committed.last))
                }
                None => None,
            };
            Ok((count_data_bytes(&extents), end, bands))
        });
        let (size, end) = match result.await {
            Ok((size, end, bands)) => {
                if let Some(mut bands) = bands {
                    band = bands.next().unwrap_or_default();
                    later_bands = Some((bands, end));
                }
                target.corrupt_fragments.forget_offsets(replica, range.start..end);
                (size, end)
            }
            Err(StoreError::Corrupt { range: corrupt, .. })
                if report_corrupt_fragment(target, replica, corrupt.clone()).await =>
            {
                target.corrupt_fragments.forget_offsets(replica, range.start..corrupt.start);
                (0, corrupt.end)
            }
            Err(StoreError::Corrupt { range: corrupt, sequence }) => {
                let result = repair_range(target, replica, sequence, corrupt.clone()).await;
                if pace == Pace::Repair && result == Err(StorageError::NotReady) {
                    // Each further range would wait for the same unreachable member.
                    return target.damage.add_range(replica, range);
                }
                (0, corrupt.end)
            }
            Err(StoreError::Failed(_)) if pace == Pace::Repair => {
                return target.damage.add_range(replica, range);
            }
            Err(_) => return target.corrupt_fragments.forget_offsets(replica, 0..u64::MAX),
        };
        range.start = end.max(range.start + 1);
        if range.is_empty()
            && let Some((bands, start)) = &mut later_bands
            && let Some(next_band) = bands.next()
        {
            (band, range.start) = (next_band, *start);
        }
        if pace == Pace::Scrub {
            wait_for_scrub_rate(target, size, start_time).await;
        }
    }
}

/// Waits until the scrub may continue after a read of `size` bytes that began at `start_time`.
async fn wait_for_scrub_rate(target: &Target, size: u64, start_time: BootTime) {
    let (node, mut bucket) = (&target.node, TokenBucket::default());
    bucket.charge_bytes(size.max(MIN_READ_COST_BYTES), node.options.scrub_rate, start_time, Duration::ZERO);
    node.runtime.sleep(bucket.get_ready_time() - node.runtime.get_boot_time()).await;
}

/// Follows the references of a primary, since no shard can tell that it lacks a fragment. The calls go through the
/// controller, which has the current routes and starts the repairs.
async fn scrub_codewords(target: &Target, metadata: &MetadataClient, replica: ReplicaId) -> Option<()> {
    let identity = target.read_store(move |store| {
        store.get_replica_info(replica).ok().filter(|info| info.coded_bytes > 0)?;
        let state = store.load_replica(replica).ok()?;
        (state.write_set.first()?.location.replica == replica).then_some(state.identity)
    });
    let (identity, mut offset) = (identity.await?, 0);
    loop {
        let (file, object, start_time) =
            (identity.file, identity.object, target.node.runtime.get_boot_time());
        let request =
            ScrubCodewords(VerifyCodewords { file, object, offset, depth: VerificationDepth::ContentOnce });
        let check = metadata.call(request, Some(VERIFICATION_TIMEOUT)).await.ok()??;
        if let Some((range, defect)) = check.defects.first() {
            tracing::warn!(%file, %object, ?range, %defect, defect_count = check.defects.len(), "a codeword is damaged");
        }
        wait_for_scrub_rate(target, check.checked_bytes, start_time).await;
        offset = check.next_offset?;
    }
}
