//! Completes a replica without a source, once no byte of the versions that it lacks is visible any more.

use std::sync::Arc;

use stripefs_engine::{Store, StoreError};
use stripefs_layout::{ReplicaId, Sequence, Stripe};
use stripefs_protocol::VersionSet;
use stripefs_protocol::history::Extent;
use stripefs_protocol::storage::StorageError;

use super::fetch::import_extents;
use crate::target::Target;

const RUNS_PER_PAGE: usize = 1024;

pub(super) async fn cover_obsolete_versions(
    target: &Arc<Target>,
    replica: ReplicaId,
    file_size: u64,
) -> Result<(), StorageError> {
    let stripe =
        target.query_replica(replica, None, |driver| driver.replica.get_state().identity.stripe).await?;
    let search = target.read_store(move |store| find_obsolete_versions(store, replica, file_size, stripe));
    let Some((sequence, size)) = search.await.map_err(|error| target.convert_error(error))? else {
        return Ok(());
    };
    // It stands for any missing truncate, whose bytes a replica that returns may still have.
    let tombstone = Extent { sequence, is_fill: false, range: size..u64::MAX, data: None };
    import_extents(target, replica, vec![tombstone], VersionSet::from_prefix(sequence), None).await
}

/// Returns the last missing version and the size, if each byte of the object is from a later write, punch or truncate.
fn find_obsolete_versions(
    store: &dyn Store,
    replica: ReplicaId,
    file_size: u64,
    stripe: Stripe,
) -> Result<Option<(Sequence, u64)>, StoreError> {
    let info = store.get_replica_info(replica)?;
    let missing = VersionSet::from_prefix(info.committed.last).compute_difference(&info.covered);
    let size = info.attributes.size;
    // An overflow lies outside the stripe, and may not be copied yet.
    let Some(span) = missing.get_span().filter(|_| info.attributes.append_end <= size.max(file_size)) else {
        return Ok(None);
    };
    let has_owned_bytes = |range| stripe.find_owned_range(range).is_some();
    let (mut mapped_end, mut checked_end) = (0, 0);
    while mapped_end < size {
        let (runs, end) = store.map_range(replica, mapped_end..size, RUNS_PER_PAGE)?;
        for run in runs.into_iter().filter(|run| !run.is_fill && run.sequence >= span.end) {
            if has_owned_bytes(checked_end..run.range.start) {
                return Ok(None);
            }
            checked_end = run.range.end;
        }
        if has_owned_bytes(checked_end..end) {
            return Ok(None);
        }
        mapped_end = end;
    }
    Ok(Some((Sequence(span.end.0 - 1), size)))
}
