//! Serves and fills backed objects. `docs/internals/protocol.md` describes them.
//!
//! Everything here runs on the primary, which stays loaded until it is filled. The object's history records
//! which bytes are still in the backing.

mod archived;
mod chunks;
mod coded;
mod detached;
mod fill;
mod frozen;
mod frozen_replicas;
mod imported;
mod read;
mod source;
mod unfilled;
mod window;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

pub(crate) use chunks::list_chunks;
pub(crate) use coded::compute_codeword_bytes;
pub(crate) use fill::run_fill;
pub(crate) use frozen::serve_replica_map;
pub(crate) use imported::{ImportLimits, probe_source};
use parking_lot::Mutex;
pub(crate) use read::{FetchedData, complete_map, read_unfilled};
use stripefs_engine::{ReplicaInfo, Store, StoreError};
use stripefs_layout::{Generation, ObjectId, ReplicaId, Stripe, intersect_ranges};
use stripefs_protocol::backing::{Backing, BackingSource};
use stripefs_protocol::metadata::Problem;
use stripefs_protocol::storage::{Configure, MapResponse, StorageError};
pub(crate) use unfilled::map_backing;
pub(crate) use window::FetchWindow;

use self::coded::ShardRoutes;
use self::detached::DetachedRequests;
use self::source::{Pieces, Source, open_source};
use crate::driver::Driver;
use crate::target::Target;

type SharedRoutes = Arc<Mutex<Arc<ShardRoutes>>>;

/// What a loaded primary keeps about its backing.
pub(crate) struct BackedObject {
    target: Arc<Target>,
    replica: ReplicaId,
    id: ObjectId,
    stripe: Stripe,
    /// From the last `FillObject` call.
    permits_inline: AtomicBool,
    /// Bounds the backed range while the change that sets it is uncommitted.
    uncommitted_end: AtomicU64,
    /// At the last read, no fill could commit.
    is_provisional: AtomicBool,
    /// Of the highest generation so far. The source shares them.
    routes: SharedRoutes,
    /// See [`list_chunks`].
    chunk_bytes: u64,
    source: Mutex<(BackingSource, Arc<dyn Source>)>,
    chunks: Mutex<chunks::ChunkTable>,
    /// One for each fill that is queued or uncommitted.
    fill_slots: tokio::sync::Semaphore,
    source_maps: DetachedRequests<MapResponse>,
    /// Of the parts of chunks whose other bytes are lost.
    source_reads: DetachedRequests<Pieces>,
    read_streams: Mutex<read::ReadStreams>,
    /// Locked for the duration of a `FillObject` call.
    fill_cursor: tokio::sync::Mutex<fill::FillCursor>,
}

impl Driver {
    /// Only the leader can describe a backing again, and reads must not depend on it. A restart needs it anyway.
    pub fn needs_backing(&self) -> bool {
        let backed_range = &self.replica.get_state().committed.attributes.backed_range;
        self.backing
            .as_ref()
            .is_some_and(|backing| Arc::strong_count(backing) > 1 || !backed_range.is_empty())
    }

    /// Takes over the backing of a `Configure` call. The replicas of a source can move between two calls.
    pub fn update_backing(&mut self, target: &Arc<Target>, configure: &mut Configure) {
        let Some(Backing { stripe, source }) = configure.backing.take().map(|backing| *backing) else {
            // A delayed call can precede the one that made the object backed.
            self.backing.take_if(|_| self.replica.get_state().committed.attributes.backed_range.is_empty());
            return;
        };
        let generation =
            configure.generation_changes.last().map(|change| change.generation).unwrap_or_default();
        let routes = Arc::new(ShardRoutes { generation, groups: configure.groups.clone() });
        match &self.backing {
            Some(object) if generation < object.routes.lock().generation => {}
            Some(object) => {
                *object.routes.lock() = routes;
                let mut current = object.source.lock();
                if current.0 != source {
                    *current = (source.clone(), open_source(target, &source, &object.routes));
                }
            }
            None => {
                let codeword_bytes = compute_codeword_bytes(&routes.groups);
                let routes = Arc::new(Mutex::new(routes));
                let opened = open_source(target, &source, &routes);
                self.backing = Some(Arc::new(BackedObject {
                    target: target.clone(),
                    replica: self.id,
                    id: configure.configuration.identity.object,
                    stripe,
                    permits_inline: AtomicBool::new(false),
                    uncommitted_end: AtomicU64::new(0),
                    is_provisional: AtomicBool::new(false),
                    routes,
                    chunk_bytes: opened.get_chunk_bytes().max(codeword_bytes),
                    source: Mutex::new((source, opened)),
                    chunks: Mutex::default(),
                    fill_slots: tokio::sync::Semaphore::new(chunks::MAX_RUNNING_FILL_COUNT),
                    source_maps: DetachedRequests::new(),
                    source_reads: DetachedRequests::new(),
                    read_streams: Mutex::default(),
                    fill_cursor: tokio::sync::Mutex::default(),
                }));
            }
        }
    }
}

/// Runs `action` on the replica's backing. `NotReady` also asks the controller to describe it again.
async fn access_backing<T, F: Future<Output = Result<T, StorageError>>>(
    target: &Arc<Target>,
    replica: ReplicaId,
    action: impl FnOnce(Arc<BackedObject>) -> F,
) -> Result<T, StorageError> {
    let query = target.query_replica(replica, None, |driver| {
        let state = driver.replica.get_state();
        (driver.backing.clone(), state.identity, state.fenced_epoch)
    });
    let (object, identity, epoch) = query.await?;
    let result = match object {
        Some(object) => action(object).await,
        None => Err(StorageError::NotReady),
    };
    if let Err(StorageError::NotReady) = result {
        target.node.problems.add_report(identity, epoch, Problem::NotReady);
    }
    result
}

impl BackedObject {
    fn get_source(&self) -> Arc<dyn Source> {
        self.source.lock().1.clone()
    }

    /// Fails instead of waiting for a silent tier. `request` must continue elsewhere when it is dropped.
    async fn wait_for_source<T>(
        &self,
        request: impl Future<Output = Result<T, StorageError>>,
    ) -> Result<T, StorageError> {
        match self.get_source().get_window() {
            Some(window) => window.wait_for_fetch(request).await?,
            None => request.await,
        }
    }

    async fn map_source(self: &Arc<Self>, range: Range<u64>) -> Result<MapResponse, StorageError> {
        let (object, mapped_range) = (self.clone(), range.clone());
        let request = async move { object.get_source().map_data(&object.stripe, mapped_range).await };
        match self.get_source().get_window() {
            Some(window) => self.source_maps.join_request(&self.target.node, window, range, request).await,
            None => request.await,
        }
    }
}

/// Returns the parts of `range` within `ranges`, which are disjoint and ascending.
fn list_overlaps(ranges: &[Range<u64>], range: Range<u64>) -> impl Iterator<Item = Range<u64>> + '_ {
    let later = &ranges[ranges.partition_point(|other| other.end <= range.start)..];
    later.iter().map(move |other| intersect_ranges(other, &range)).take_while(|part| !part.is_empty())
}

/// Fails before `generation`, in which the object becomes backed, because `backed_range` is empty until then too.
async fn get_backed_info(
    target: &Target,
    replica: ReplicaId,
    generation: Generation,
) -> Result<ReplicaInfo, StorageError> {
    let info = read_replica(target, move |store| store.get_replica_info(replica)).await?;
    if info.attributes.generation < generation { Err(StorageError::NotReady) } else { Ok(info) }
}

async fn read_replica<T: Send + 'static>(
    target: &Target,
    read: impl FnOnce(&dyn Store) -> Result<T, StoreError> + Send + 'static,
) -> Result<T, StorageError> {
    target.read_store(read).await.map_err(|error| target.convert_error(error))
}
