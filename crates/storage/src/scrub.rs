//! Reads all stored data slowly, to find corruption while another copy is still intact.

use std::sync::Arc;
use std::time::Duration;

use stripefs_engine::StoreError;
use stripefs_layout::{MIB, ReplicaId, Sequence};
use stripefs_protocol::VersionSet;

use crate::copy::count_data_bytes;
use crate::io_class::IoClass;
use crate::repair::repair_range;
use crate::target::Target;

const REPLICAS_PER_PAGE: usize = 256;
/// Each read counts as at least this, so that many small replicas do not saturate the disk with seeks.
const MIN_READ_COST_BYTES: u64 = MIB / 16;

pub(crate) async fn run_scrub(target: Arc<Target>) {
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
                    None => scrub_replica(&target, stored.replica).await,
                }
            }
        }
    }
}

async fn scrub_replica(target: &Arc<Target>, replica: ReplicaId) {
    let mut offset = 0;
    while offset < u64::MAX {
        let grant = target.scheduler.admit_chunk(IoClass::Scrub, MIB).await;
        let max_bytes = grant.get_size();
        let result = target.read_store(move |store| {
            let (extents, end) = store.read_extents(
                replica,
                &VersionSet::from_prefix(Sequence(u64::MAX)),
                offset..u64::MAX,
                max_bytes,
            )?;
            Ok((count_data_bytes(&extents), end))
        });
        let (size, end) = match result.await {
            Ok(chunk) => chunk,
            Err(StoreError::Corrupt { range, sequence }) => {
                // A failure has been reported, or is tried again in the next pass.
                _ = repair_range(target, replica, sequence, range.clone()).await;
                (0, range.end)
            }
            Err(StoreError::MissingReplica(_) | StoreError::Failed(_)) => return,
        };
        grant.record_usage(size);
        offset = end.max(offset + 1);
        let seconds = size.max(MIN_READ_COST_BYTES) as f64 / target.node.options.scrub_rate.max(1) as f64;
        target.node.runtime.sleep(Duration::from_secs_f64(seconds)).await;
    }
}
