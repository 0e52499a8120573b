//! The interface to the bytes behind a backed object.

use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use stripefs_layout::{MIB, Stripe};
use stripefs_protocol::Payload;
use stripefs_protocol::backing::BackingSource;
use stripefs_protocol::storage::{CopyPriority, MapResponse, StorageError};

use super::archived::ArchiveSource;
use super::frozen::FrozenSource;
use super::imported::ImportedSource;
use super::{FetchWindow, SharedRoutes};
use crate::archive::MAX_MAPPED_RANGE_COUNT;
use crate::target::Target;

/// Verified, non-empty, disjoint pieces of data with their file offsets, in ascending order.
pub(super) type Pieces = Vec<(u64, Payload)>;

/// The content of a file at one instant. All offsets are file offsets.
///
/// A call may take any time while it makes progress. It fails with `NotReady` or `Archive` if the source is unreachable,
/// which makes readers retry, and with `BackingLost` if the bytes are gone.
pub(super) trait Source: Send + Sync {
    /// Lists the first ranges within `range` that hold data and belong to `stripe`. The list ends after
    /// `range.start`, and at or before `range.end`.
    fn map_data<'a>(
        &'a self,
        stripe: &'a Stripe,
        range: Range<u64>,
    ) -> BoxFuture<'a, Result<MapResponse, StorageError>>;

    /// Returns the data within `range`, and leaves out its holes. A reader waits for `Blocking`.
    fn read_data(
        &self,
        range: Range<u64>,
        priority: CopyPriority,
    ) -> BoxFuture<'_, Result<Pieces, StorageError>>;

    /// Returns the least size of a chunk. The smallest read waits for a whole one.
    fn get_chunk_bytes(&self) -> u64 {
        MIB
    }

    /// Returns the limit of a source that cannot put `Blocking` reads first itself.
    fn get_window(&self) -> Option<Arc<FetchWindow>> {
        None
    }
}

/// Implements [`Source::map_data`] with `map_file`, which lists the data of all stripes.
pub(super) async fn map_stripe<F: Future<Output = Result<MapResponse, StorageError>>>(
    stripe: &Stripe,
    range: Range<u64>,
    map_file: impl FnOnce(Range<u64>) -> F,
) -> Result<MapResponse, StorageError> {
    let Some(first) = stripe.find_owned_range(range.clone()) else {
        return Ok(MapResponse { data_ranges: Vec::new(), end: range.end });
    };
    let MapResponse { data_ranges: file_ranges, end } = map_file(first.start..range.end).await?;
    let mut owned_ranges = file_ranges.into_iter().flat_map(|data| stripe.list_owned_ranges(data));
    let data_ranges = owned_ranges.by_ref().take(MAX_MAPPED_RANGE_COUNT).collect();
    Ok(MapResponse { data_ranges, end: owned_ranges.next().map_or(end, |next| next.start) })
}

pub(super) fn open_source(
    target: &Arc<Target>,
    source: &BackingSource,
    routes: &SharedRoutes,
) -> Arc<dyn Source> {
    match source {
        BackingSource::Archive(copy, peers) => {
            Arc::new(ArchiveSource { node: target.node.clone(), copy: *copy, peers: peers.clone() })
        }
        BackingSource::Import(file) => Arc::new(ImportedSource::new(target.node.clone(), (**file).clone())),
        BackingSource::Objects(layout) => {
            Arc::new(FrozenSource::new(target.clone(), layout.clone(), routes.clone()))
        }
    }
}
