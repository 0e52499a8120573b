//! One step of a copy: the source reads extents, and the destination imports them.

use std::ops::Range;
use std::sync::Arc;

use stripefs_engine::{ReadSource, Store, StoreError};
use stripefs_flow::{Credit, Flow};
use stripefs_layout::{MAX_STRIPE_SIZE, MIB, ReplicaId, subtract_ranges};
use stripefs_protocol::coding::Content;
use stripefs_protocol::history::{Data, Extent};
use stripefs_protocol::storage::{CopyPriority, Fetch, FetchResponse, StorageError};
use stripefs_protocol::{Payload, VersionSet};
use stripefs_rpc::{CallError, Lane};

use super::VersionIndexes;
use crate::client_requests::check_range;
use crate::io_class::Direction;
use crate::repair::repair_range;
use crate::target::Target;

const MAX_FETCH_BYTES: u64 = 16 * MIB;

pub(crate) fn count_data_bytes(extents: &[Extent]) -> u64 {
    extents.iter().filter_map(|extent| extent.data.as_ref()).map(Content::get_encoded_size).sum()
}

pub(super) fn verify_extents(extents: &[Extent]) -> Result<(), StorageError> {
    let is_intact = |extent: &Extent| {
        let length = extent.range.end.checked_sub(extent.range.start);
        length.is_some()
            && extent
                .data
                .as_ref()
                .is_none_or(|data| Some(data.get_length()) == length && data.is_valid() && !data.is_damaged())
    };
    if extents.iter().all(is_intact) { Ok(()) } else { Err(StorageError::ChecksumMismatch) }
}

/// Lowers the size of `fetch` to a chunk of `target`, and returns its flow.
fn limit_fetch(target: &Target, fetch: &mut Fetch) -> Flow {
    fetch.max_bytes = fetch.max_bytes.min(target.get_chunk_bytes(fetch.priority.into()));
    Flow::new(fetch.priority, fetch.source.replica.0)
}

pub(crate) async fn serve_fetch(
    target: Arc<Target>,
    mut fetch: Fetch,
) -> Result<FetchResponse, StorageError> {
    let (replica, committed, subscriber) = (fetch.source.replica, fetch.committed.clone(), fetch.subscriber);
    // Subscribing comes before reading, so each version is either forwarded or among those read.
    let preparation = target.query_replica(replica, None, move |driver| {
        driver.replica.handle_committed_prefix(&committed);
        let skipped_bytes = subscriber
            .map_or(0, |subscriber| driver.subscribers.renew_subscription(subscriber, driver.conditions.now));
        // A serving primary always has records in flight, and none that the caller needs.
        (
            driver.replica.get_state().get_last_sequence(),
            skipped_bytes,
            (!driver.replica.is_serving()).then(|| driver.wait_until_flushed()),
        )
    });
    let (last_sequence, skipped_bytes, flush) = preparation.await?;
    if let Some(flush) = flush {
        flush.await?;
    }
    // A repair's own fetch starts no immediate repair, or two corrupt copies would call each other forever.
    let is_scan = fetch.range.end == u64::MAX || fetch.priority != CopyPriority::Blocking;
    let flow = limit_fetch(&target, &mut fetch);
    let credit = if fetch.versions.is_empty() {
        None
    } else {
        Some(target.read_credits.acquire_credit(flow, fetch.max_bytes).await)
    };
    let indexes = target.version_indexes.clone();
    let response = target.read_store(move |store| read_response(store, &indexes, &fetch)).await;
    let response = response.map_err(|error| target.convert_error(error))?;
    credit.into_iter().for_each(Credit::complete_request);
    if response.corrupt.is_some() {
        target.damage.add_replica(replica);
    }
    if let Some((sequence, range)) = response.corrupt.clone().filter(|_| is_scan) {
        let target = target.clone();
        // The result reaches the controller as a report.
        target
            .node
            .runtime
            .clone()
            .spawn(async move { _ = repair_range(&target, replica, sequence, range).await });
    }
    let size = count_data_bytes(&response.extents);
    target.node.link.wait_for_transfer(Direction::Send, flow, size).await;
    Ok(FetchResponse { last_sequence, skipped_bytes, ..response })
}

fn read_response(
    store: &dyn Store,
    indexes: &VersionIndexes,
    fetch: &Fetch,
) -> Result<FetchResponse, StoreError> {
    let replica = fetch.source.replica;
    let info = store.get_replica_info(replica)?;
    let mut range = fetch.range.clone();
    let (extents, end, corrupt) = loop {
        if fetch.versions.is_empty() || range.is_empty() {
            break (Vec::new(), range.end, None);
        }
        match indexes.read_extents(
            store,
            ReadSource::from(fetch.priority),
            replica,
            &fetch.versions,
            range.clone(),
            fetch.max_bytes.min(MAX_FETCH_BYTES),
        ) {
            Ok((extents, end)) => break (extents, end, None),
            // The intact bytes before a corrupt block go first.
            Err(StoreError::Corrupt { range: corrupt, .. })
                if corrupt.start > range.start && corrupt.start < range.end =>
            {
                range.end = corrupt.start;
            }
            Err(StoreError::Corrupt { range: corrupt, sequence }) => {
                break (Vec::new(), corrupt.end.clamp(range.start + 1, range.end), Some((sequence, corrupt)));
            }
            Err(error) => return Err(error),
        }
    };
    let is_corrupt_fill = match &corrupt {
        Some((sequence, range)) => {
            let (runs, _) = store.map_range(replica, range.clone(), usize::MAX)?;
            runs.iter().any(|run| run.sequence == *sequence && run.is_fill)
        }
        None => false,
    };
    Ok(FetchResponse {
        damaged_versions: info.damaged_versions,
        is_corrupt_fill,
        extents,
        end,
        corrupt,
        covered: info.covered,
        committed: info.committed,
        stored_bytes: info.stored_bytes,
        last_sequence: Default::default(),
        skipped_bytes: 0,
        band_length: store.find_band_length(replica, end),
    })
}

/// Calls the source, and verifies what it returns.
pub(crate) async fn fetch_extents(target: &Target, mut fetch: Fetch) -> Result<FetchResponse, StorageError> {
    let flow = limit_fetch(target, &mut fetch);
    let (source, committed) = (fetch.source, fetch.committed.clone());
    let lane = if fetch.priority == CopyPriority::Blocking {
        Lane::Data(source.replica.0)
    } else {
        Lane::Background
    };
    let response =
        target.node.transport.call(source.address, lane, fetch).await.map_err(|error| match error {
            CallError::Rpc(_) => StorageError::MemberUnreachable(source),
            CallError::Service(error) => error,
        })?;
    if response.committed.conflicts_with(&committed) {
        return Err(StorageError::MissingReplica(source.replica));
    }
    verify_extents(&response.extents)?;
    let size = count_data_bytes(&response.extents);
    target.node.link.wait_for_transfer(Direction::Receive, flow, size).await;
    Ok(response)
}

/// Returns extents that mark the corrupt range of `response` as lost, except where `replica` has that version already.
pub(super) async fn create_corrupt_extents(
    target: &Target,
    replica: ReplicaId,
    response: &FetchResponse,
) -> Result<Vec<Extent>, StorageError> {
    let Some((sequence, range)) = response.corrupt.clone() else { return Ok(Vec::new()) };
    check_range(&range, MAX_STRIPE_SIZE)?;
    let mapped_range = range.clone();
    let runs = match target.read_store(move |store| store.map_range(replica, mapped_range, usize::MAX)).await
    {
        Ok((runs, _)) => runs,
        Err(error) => return Err(target.convert_error(error)),
    };
    let stored_ranges = runs.into_iter().filter(|run| run.sequence == sequence).map(|run| run.range);
    let create_extent = |range: Range<u64>| {
        let data = Payload::new_damaged((range.end - range.start) as usize);
        Extent { sequence, is_fill: response.is_corrupt_fill, range, data: Some(data.into()) }
    };
    Ok(subtract_ranges(range, stored_ranges.collect()).into_iter().map(create_extent).collect())
}

/// Queues an import, and returns a future that completes when it is durable.
pub(crate) fn import_extents(
    target: &Arc<Target>,
    replica: ReplicaId,
    extents: Vec<Extent>,
    versions: VersionSet,
    credit: Option<Credit>,
) -> impl Future<Output = Result<(), StorageError>> + Send + use<> {
    let import = target.query_replica(replica, None, move |driver| {
        driver.replica.handle_import(extents, versions);
        driver.import_credit = credit;
        let flush = driver.wait_until_flushed();
        driver.import_credit = None;
        flush
    });
    async move { import.await?.await }
}
