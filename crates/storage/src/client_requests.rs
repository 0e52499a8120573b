//! Requests that go through a replica's state machine: checking them first, and finishing them afterwards.

use std::ops::Range;
use std::sync::Arc;

use stripefs_engine::StoreError;
use stripefs_layout::{Generation, MAX_FILE_SIZE, MAX_STRIPE_SIZE, ReplicaId};
use stripefs_protocol::history::Data;
use stripefs_protocol::storage::{
    Configure, MapObject, MapResponse, Mutate, MutateResponse, ObjectAccess, ObjectStatus, Operation, Read,
    ReadResponse, StatObject, StatResponse, StorageError,
};
use stripefs_replication::{Reply, Request, RequestKind};
use stripefs_rpc::Responder;

use crate::backing::{FetchedData, complete_map, read_unfilled};
use crate::repair::repair_range;
use crate::target::Target;

const MAX_MAPPED_RANGE_COUNT: usize = 1024;

/// What a request still needs once the state machine has answered it.
pub(crate) enum Continuation {
    Mutate,
    Read(Range<u64>, Generation),
    Map(Range<u64>, Generation),
    Stat,
    Configure,
}

pub(crate) struct Token {
    pub responder: Responder,
    pub continuation: Continuation,
}

/// An error has the same encoding in the reply to every request.
pub(crate) fn respond_with_error(responder: Responder, error: StorageError) {
    responder.respond::<Mutate>(Err(error));
}

pub(crate) fn check_range(range: &Range<u64>, max_length: u64) -> Result<(), StorageError> {
    if range.start <= range.end && range.end <= MAX_FILE_SIZE && range.end - range.start <= max_length {
        return Ok(());
    }
    let reason = format!(
        "range {range:?} is reversed, longer than {max_length} bytes or beyond offset {MAX_FILE_SIZE}"
    );
    Err(StorageError::InvalidRequest(reason))
}

pub(crate) fn check_operation(operation: &Operation) -> Result<(), StorageError> {
    let (offset, data) = match operation {
        Operation::Write { offset, data } | Operation::CopyOverflow { offset, data, .. } => (*offset, data),
        // The append can start as late as the unit's end.
        Operation::Append { unit_end, data, .. } => (*unit_end, data),
        Operation::Punch { range } => return check_range(range, MAX_FILE_SIZE),
        Operation::Extend { size } => return check_range(&(0..*size), MAX_FILE_SIZE),
    };
    check_range(&(offset..offset.saturating_add(data.get_length())), MAX_STRIPE_SIZE)?;
    if data.data.is_empty() {
        return Err(StorageError::InvalidRequest("a write has no data".into()));
    }
    if data.is_intact() { Ok(()) } else { Err(StorageError::ChecksumMismatch) }
}

impl Target {
    /// The capability's signature and mode must have been checked.
    pub(crate) fn submit_request(self: &Arc<Self>, access: ObjectAccess, kind: RequestKind, token: Token) {
        self.run_action(access.replica, None, move |driver| match driver {
            Ok(driver) if driver.replica.get_state().identity.file == access.capability.file => {
                let request = Request {
                    token,
                    route_epoch: access.epoch,
                    generation: access.capability.generation,
                    kind,
                };
                driver.replica.handle_request(driver.conditions, request);
            }
            Ok(_) => respond_with_error(token.responder, StorageError::PermissionDenied),
            Err(error) => respond_with_error(token.responder, error),
        });
    }
}

impl Token {
    pub fn finish_request(
        self,
        target: &Arc<Target>,
        replica: ReplicaId,
        result: Result<Reply, StorageError>,
    ) {
        let Self { responder, continuation } = self;
        let reply = match result {
            Ok(Reply::Mutated { offset }) => {
                return responder
                    .respond::<Mutate>(Ok(MutateResponse { offset, clock: target.node.get_clock() }));
            }
            Ok(reply) => reply,
            Err(error) => return respond_with_error(responder, error),
        };
        let target = target.clone();
        // One thread reads and replies, which saves a hop back to a task.
        target.reads.clone().submit_read(move || {
            let store = &*target.store;
            let get_stored_bytes = || {
                store
                    .get_replica_info(replica)
                    .map(|info| info.owned_bytes)
                    .map_err(|error| target.convert_error(error))
            };
            match (continuation, reply) {
                (Continuation::Read(range, generation), _) => {
                    serve_read(&target, replica, range, generation, None, responder)
                }
                (Continuation::Map(range, generation), _) => {
                    let target = target.clone();
                    target.node.runtime.clone().spawn(async move {
                        responder.respond::<MapObject>(map_data(target, replica, range, generation).await)
                    })
                }
                (_, Reply::Readable(attributes)) => {
                    let result =
                        get_stored_bytes().map(|stored_bytes| StatResponse { attributes, stored_bytes });
                    responder.respond::<StatObject>(result);
                }
                (_, Reply::Configured { committed, attributes, complete_replicas }) => {
                    let create_status = |stored_bytes| ObjectStatus {
                        committed,
                        attributes,
                        stored_bytes,
                        complete_replicas,
                    };
                    responder.respond::<Configure>(get_stored_bytes().map(create_status));
                }
                (_, Reply::Mutated { .. }) => {}
            }
        });
    }
}

/// A truncate can commit between a read's confirmation and its access to the store. The client must not
/// mistake the result for a state of its own generation, in which the size never shrinks.
fn check_generation(target: &Target, replica: ReplicaId, generation: Generation) -> Result<(), StorageError> {
    let current = target
        .store
        .get_replica_info(replica)
        .map_err(|error| target.convert_error(error))?
        .attributes
        .generation;
    if current > generation { Err(StorageError::StaleGeneration { current }) } else { Ok(()) }
}

/// `fetched` is the backing's data, if an earlier try of this read has found unfilled bytes.
fn serve_read(
    target: &Arc<Target>,
    replica: ReplicaId,
    range: Range<u64>,
    generation: Generation,
    fetched: Option<FetchedData>,
    responder: Responder,
) {
    let start_time = target.node.runtime.get_boot_time();
    let result = target.store.read_range(replica, range.clone());
    let size = result.as_ref().map_or(0, |output| output.data.get_length());
    let latency = target.node.runtime.get_boot_time() - start_time;
    target.scheduler.record_request(size, latency);
    target.traffic.reads.record_request(size, latency);
    match result {
        Err(StoreError::Corrupt { range: corrupt_range, sequence }) => {
            let target = target.clone();
            target.node.runtime.clone().spawn(async move {
                match repair_range(&target, replica, sequence, corrupt_range).await {
                    Ok(()) => target.node.runtime.clone().spawn_blocking(move || {
                        serve_read(&target, replica, range, generation, fetched, responder)
                    }),
                    Err(error) => respond_with_error(responder, error),
                }
            });
        }
        // The replica has left and joined the write set since it confirmed the read.
        Ok(output) if !output.is_complete => respond_with_error(responder, StorageError::NotReady),
        Ok(output) if !output.unfilled_ranges.is_empty() && fetched.is_none() => {
            let target = target.clone();
            target.node.runtime.clone().spawn(async move {
                match read_unfilled(&target, replica, output.unfilled_ranges).await {
                    Ok(fetched) => target.node.runtime.clone().spawn_blocking(move || {
                        serve_read(&target, replica, range, generation, Some(fetched), responder)
                    }),
                    Err(error) => respond_with_error(responder, error),
                }
            });
        }
        result => {
            let result = result.map(|output| match fetched {
                Some(fetched) => fetched.complete_read(range.start, output),
                None => ReadResponse { data: output.data, size: output.size },
            });
            let result = result.map_err(|error| target.convert_error(error));
            responder.respond::<Read>(check_generation(target, replica, generation).and(result));
        }
    }
}

async fn map_data(
    target: Arc<Target>,
    replica: ReplicaId,
    range: Range<u64>,
    generation: Generation,
) -> Result<MapResponse, StorageError> {
    let (checked_target, start) = (target.clone(), range.start);
    let local_map = target.read_store(move |store| {
        let convert_error = |error| checked_target.convert_error(error);
        let info = store.get_replica_info(replica).map_err(convert_error)?;
        if !info.covered.contains_prefix(info.committed.last) {
            return Err(StorageError::NotReady);
        }
        let page = store.map_range(replica, range, MAX_MAPPED_RANGE_COUNT).map_err(convert_error)?;
        check_generation(&checked_target, replica, generation).map(|()| (info.attributes.backed_range, page))
    });
    let (backed_range, (runs, end)) = local_map.await?;
    complete_map(&target, replica, start..end, runs, backed_range).await
}
