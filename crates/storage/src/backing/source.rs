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
use super::{FetchWindow, SharedRoutes};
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

pub(super) fn open_source(
    target: &Arc<Target>,
    source: &BackingSource,
    routes: &SharedRoutes,
) -> Arc<dyn Source> {
    match source {
        BackingSource::Archive(copy, peers) => {
            Arc::new(ArchiveSource { node: target.node.clone(), copy: *copy, peers: peers.clone() })
        }
        BackingSource::Objects(layout) => {
            Arc::new(FrozenSource::new(target.clone(), layout.clone(), routes.clone()))
        }
    }
}
