//! Requests that go through a replica's state machine: checking them first, and finishing them afterwards.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use stripefs_engine::ReplicaInfo;
use stripefs_layout::{
    BootTime, ClientId, Epoch, Generation, MAX_FILE_SIZE, MAX_STRIPE_SIZE, ReplicaId, ShardId,
};
use stripefs_protocol::Frame;
use stripefs_protocol::coding::ListReferences;
use stripefs_protocol::history::{Data, WriteId};
use stripefs_protocol::page_lease::{
    CheckOverwrites, Footprint, ListOverwrites, Subscribe, Subscribed, Unsubscribe, WithdrawOverwrite,
};
use stripefs_protocol::storage::{
    Configure, ExtendDeadline, MapObject, MapResponse, Mutate, MutateResponse, ObjectAccess, ObjectStatus,
    Operation, StatObject, StatResponse, StorageError,
};
use stripefs_protocol::timing::WRITE_ATTEMPT_LIFETIME;
use stripefs_replication::{Reply, Request, RequestKind};
use stripefs_rpc::Responder;
use tokio::sync::oneshot;

use crate::backing::complete_map;
use crate::client_read::ClientRead;
use crate::driver::Driver;
use crate::holes::list_holes;
use crate::references::{list_references, list_shard_references};
use crate::target::Target;
use crate::uncommitted::UncommittedState;

const MAX_MAPPED_RANGE_COUNT: usize = 1024;
/// How often a delayed overwrite checks whether its range is still reserved.
const RESERVATION_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// What a request still needs once the state machine has answered it.
pub(crate) enum Continuation {
    /// `None` for a fill or a recode.
    Mutate(Option<ClientChange>),
    Subscribe(Box<Subscribe>),
    Unsubscribe(Box<Unsubscribe>),
    ListOverwrites(Box<ListOverwrites>),
    CheckOverwrites(Box<CheckOverwrites>),
    WithdrawOverwrite(WriteId),
    Read(Arc<ClientRead>),
    Map(Box<MapObject>),
    /// From this offset, with a fragment on this shard.
    ListReferences(u64, Option<ShardId>),
    Stat,
    Configure {
        max_history_bytes: u64,
    },
}

pub(crate) struct ClientChange {
    pub client: ClientId,
    pub footprint: Footprint,
    /// The client's write number.
    pub number: u64,
    pub arrival_time: BootTime,
    /// `Some` for a write or a punch.
    pub overwritten_range: Option<Range<u64>>,
    /// It overwrites data, and its client has not recalled other clients' dirty pages.
    pub needs_write_back: bool,
    /// It overwrites data, although a holder of dirty pages has not acknowledged their recall.
    pub fences_write_backs: bool,
    pub is_uncompared_write_back: bool,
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
        Operation::Write { offset, data }
        | Operation::WriteBack { offset, data, .. }
        | Operation::CopyOverflow { offset, data, .. } => (*offset, data),
        // The primary lets an append cross the unit's end only if it does so at `minimum_offset`.
        Operation::Append { minimum_offset, unit_end, data, .. } => {
            let overflows = minimum_offset.saturating_add(data.get_length()) > *unit_end;
            (if overflows { *unit_end } else { unit_end - data.get_length() }, data)
        }
        Operation::Punch { range } | Operation::WatchRange { range } => {
            return check_range(range, MAX_FILE_SIZE);
        }
        Operation::WriteReference { offset, slice, .. } => {
            if !slice.is_valid()
                || slice.range.is_empty()
                || u64::from(slice.reference.length) > MAX_STRIPE_SIZE
            {
                return Err(StorageError::InvalidRequest(format!(
                    "a reference needs data and parity fragments on distinct shards, at most {MAX_STRIPE_SIZE} bytes, \
                     and a non-empty range within them"
                )));
            }
            return check_range(&(*offset..offset.saturating_add(slice.get_length())), MAX_STRIPE_SIZE);
        }
        Operation::CheckSpace => return Ok(()),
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
        self.pass_to_replica(access, kind, token, false);
    }

    /// The capability's signature and mode must have been checked.
    pub(crate) fn extend_deadline(self: &Arc<Self>, mut call: ExtendDeadline, responder: Responder) {
        let clock = self.node.get_clock();
        // Bounds how long the replica keeps the extension.
        call.deadline.time = call.deadline.time.min(clock.time + WRITE_ATTEMPT_LIFETIME);
        self.run_action(call.access.replica, None, move |driver| match driver {
            Ok(driver) if driver.replica.get_state().identity.file == call.access.capability.file => {
                driver.replica.extend_deadline(&call);
                responder.respond::<ExtendDeadline>(Ok(clock));
            }
            Ok(_) => respond_with_error(responder, StorageError::PermissionDenied),
            Err(error) => respond_with_error(responder, error),
        });
    }

    /// Returns the answer to a mutation that this server has created.
    pub(crate) async fn submit_local_request(
        self: &Arc<Self>,
        replica: ReplicaId,
        (route_epoch, generation): (Epoch, Generation),
        kind: RequestKind,
    ) -> Result<(), StorageError> {
        let (sender, receiver) = oneshot::channel::<Frame>();
        let responder = Responder::new(move |reply| drop(sender.send(reply)));
        self.run_action(replica, None, move |driver| match driver {
            Ok(driver) => {
                let token = Token { responder, continuation: Continuation::Mutate(None) };
                driver
                    .replica
                    .handle_request(driver.conditions, Request { token, route_epoch, generation, kind });
            }
            Err(error) => respond_with_error(responder, error),
        });
        let reply = receiver.await.ok().and_then(|reply| reply.decode::<Result<MutateResponse, _>>().ok());
        reply.unwrap_or(Err(StorageError::NotReady)).map(drop)
    }

    fn pass_to_replica(
        self: &Arc<Self>,
        access: ObjectAccess,
        kind: RequestKind,
        token: Token,
        is_charged: bool,
    ) {
        let target = self.clone();
        self.run_action(access.replica, None, move |driver| match driver {
            Ok(driver) if driver.replica.get_state().identity.file == access.capability.file => {
                let check = match &kind {
                    RequestKind::Mutate(mutation) if !is_charged => {
                        driver.charge_operation(&mutation.operation)
                    }
                    _ => None,
                };
                let mut kind = match (kind, check) {
                    (RequestKind::Mutate(mut mutation), Some(check)) => {
                        return driver.target.node.runtime.spawn(async move {
                            check.mark_mutation(&mut mutation).await;
                            target.pass_to_replica(access, RequestKind::Mutate(mutation), token, true);
                        });
                    }
                    (kind, _) => kind,
                };
                let epoch = driver.replica.get_state().fenced_epoch;
                if !matches!(kind, RequestKind::Mutate(_))
                    && target.node.read_only_lease.has_expired(driver.id, epoch, driver.conditions.now)
                {
                    return respond_with_error(token.responder, StorageError::NotReady);
                }
                // `map_data` refuses it unless the replica knows the range of each version that it lacks.
                if matches!(token.continuation, Continuation::Map(_))
                    && !driver.replica.get_state().is_complete()
                    && driver.backing.is_none()
                {
                    kind = RequestKind::ReadAttributes;
                }
                if let Continuation::Read(read) = &token.continuation {
                    if read.is_leased {
                        let may_lack_recodes = driver.replica.may_lack_recodes(access.epoch);
                        return read.start_leased_read(&target, may_lack_recodes, token.responder);
                    }
                    read.start_early_read(&target);
                    // It may have the whole range in versions after those that it lacks, whose sources may never return.
                    if !driver.replica.get_state().is_complete()
                        && driver.backing.is_none()
                        && !read.needs_complete_replica.load(std::sync::atomic::Ordering::Relaxed)
                    {
                        kind = RequestKind::ReadAttributes;
                    }
                }
                if let Continuation::Subscribe(call) = &token.continuation
                    && access.capability.generation >= driver.replica.get_generation()
                {
                    driver.subscriptions.add_subscriber(call, driver.conditions.now);
                }
                if let Continuation::Unsubscribe(call) = &token.continuation {
                    driver.subscriptions.remove_holder(call);
                }
                if let Continuation::WithdrawOverwrite(id) = token.continuation {
                    driver.subscriptions.running_overwrites.end_overwrite((id.client, id.number), false);
                    return token.responder.respond::<WithdrawOverwrite>(Ok(()));
                }
                if let Continuation::Mutate(Some(change)) = &token.continuation
                    && driver.subscriptions.must_delay_change(change, driver.conditions.now)
                {
                    return driver.target.node.runtime.spawn(async move {
                        target.node.runtime.sleep(RESERVATION_POLL_INTERVAL).await;
                        target.pass_to_replica(access, kind, token, true);
                    });
                }
                if let (Continuation::Mutate(Some(change)), RequestKind::Mutate(mutation)) =
                    (&token.continuation, &kind)
                    && let Err(error) = driver.subscriptions.admit_change(change, driver.conditions.now)
                {
                    driver.replica.record_refusal(mutation);
                    return respond_with_error(token.responder, error);
                }
                if matches!(kind, RequestKind::Mutate(_)) {
                    driver.apply_full_targets();
                }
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
    pub fn finish_request(self, driver: &mut Driver, result: Result<Reply, StorageError>) {
        let Self { responder, continuation } = self;
        let (target, replica, now) = (&driver.target, driver.id, driver.conditions.now);
        if let Continuation::Mutate(Some(change)) = &continuation {
            let is_repeated = matches!(result, Err(StorageError::StaleGeneration { .. }));
            driver
                .subscriptions
                .running_overwrites
                .end_overwrite((change.client, change.number), is_repeated);
        }
        let (continuation, mut reply) = match (continuation, result) {
            (Continuation::Mutate(change), Ok(Reply::Mutated { offset })) => {
                if let Some(ClientChange {
                    client, footprint, overwritten_range, fences_write_backs, ..
                }) = change
                {
                    let (range, _) = footprint.get_effect(offset);
                    driver.subscriptions.record_change(client, range.clone(), now);
                    if overwritten_range.is_some() {
                        driver.subscriptions.overwrites.record_overwrite(
                            client,
                            range,
                            fences_write_backs,
                            now,
                        );
                    }
                }
                let clock = target.node.get_clock();
                let has_shared_overwrites = now < driver.overwrite_report_end;
                let subscriptions = driver.subscriptions.list_unexpired(now);
                let response = MutateResponse { offset, clock, has_shared_overwrites, subscriptions };
                return responder.respond::<Mutate>(Ok(response));
            }
            (Continuation::Subscribe(call), Ok(Reply::Readable { attributes, .. })) => {
                let state = driver.replica.get_state();
                let create_log_id = || target.node.runtime.get_random();
                let (cursor, changed_ranges) = driver.subscriptions.list_changes(
                    state.activated_epoch,
                    &state.committed,
                    &call,
                    create_log_id,
                );
                return responder.respond::<Subscribe>(Ok(Subscribed { attributes, cursor, changed_ranges }));
            }
            (Continuation::Unsubscribe(_), Ok(_)) => return responder.respond::<Unsubscribe>(Ok(())),
            (Continuation::ListOverwrites(call), Ok(_)) => {
                let overwrites = driver.subscriptions.overwrites.list_overwrites(&call, now);
                return responder.respond::<ListOverwrites>(Ok(overwrites));
            }
            (Continuation::CheckOverwrites(call), Ok(_)) => {
                let is_overwritten = driver.subscriptions.running_overwrites.check_overwrites(&call, now);
                return responder.respond::<CheckOverwrites>(Ok(is_overwritten));
            }
            (continuation, Ok(reply)) => (continuation, reply),
            (_, Err(error)) => return respond_with_error(responder, error),
        };
        let uncommitted = match &mut reply {
            Reply::Readable { attributes, required, uncommitted, begins_backing } => {
                uncommitted.take().map(|extents| UncommittedState {
                    base: *required,
                    extents,
                    attributes: attributes.clone(),
                    begins_backing: *begins_backing,
                })
            }
            _ => None,
        };
        if let (Continuation::Read(read), Reply::Readable { required, .. }) = (&continuation, &reply) {
            return read.handle_confirmation(target, *required, uncommitted, responder);
        }
        let (target, subscriptions) = (target.clone(), driver.subscriptions.list_unexpired(now));
        // One thread reads and replies, which saves a hop back to a task.
        let is_shard_listing = matches!(continuation, Continuation::ListReferences(_, Some(_)));
        let queue = if is_shard_listing { &target.listing_reads } else { &target.reads };
        queue.clone().submit_read(move || {
            let store = &*target.store;
            let get_info = || store.get_replica_info(replica).map_err(|error| target.convert_error(error));
            match (continuation, reply) {
                (Continuation::Map(call), _) => {
                    let target = target.clone();
                    target.node.runtime.clone().spawn(async move {
                        responder.respond::<MapObject>(map_data(target, replica, *call, uncommitted).await)
                    })
                }
                (Continuation::ListReferences(offset, shard), Reply::Readable { attributes, .. }) => {
                    responder.respond::<ListReferences>(match shard {
                        Some(shard) => {
                            list_shard_references(&target, (replica, attributes.generation), shard, offset)
                        }
                        None => list_references(&target, replica, offset),
                    })
                }
                (_, Reply::Readable { attributes, .. }) => {
                    let result = get_info().map(|info| StatResponse {
                        subscriptions,
                        attributes,
                        stored_bytes: info.owned_bytes,
                        written_bytes: info.written_bytes,
                    });
                    responder.respond::<StatObject>(result);
                }
                (
                    Continuation::Configure { max_history_bytes },
                    Reply::Configured { committed, attributes, complete_replicas, writes, unsaved_history },
                ) => {
                    let create_status = |info: ReplicaInfo| ObjectStatus {
                        committed,
                        attributes,
                        stored_bytes: info.owned_bytes,
                        written_bytes: info.written_bytes,
                        coded_bytes: info.coded_bytes,
                        complete_replicas,
                        unsaved_history: unsaved_history
                            .filter(|history| history.count_tail_bytes() <= max_history_bytes),
                        // A freed object could not tell the writers of its successors about these subscribers.
                        writes: writes
                            .filter(|_| subscriptions.is_empty())
                            .and_then(|writes| Some((writes, list_holes(store, replica, &info)?))),
                    };
                    responder.respond::<Configure>(get_info().map(create_status));
                }
                (_, Reply::Mutated { .. } | Reply::Configured { .. }) => {}
            }
        });
    }
}

/// A truncate can commit between a map's confirmation and its access to the store. The client must not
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

async fn map_data(
    target: Arc<Target>,
    replica: ReplicaId,
    MapObject { access, range, erased_since }: MapObject,
    uncommitted: Option<UncommittedState>,
) -> Result<MapResponse, StorageError> {
    let (checked_target, start) = (target.clone(), range.start);
    let base = uncommitted.as_ref().map(|state| state.base);
    let local_map = target.read_store(move |store| {
        let convert_error = |error| checked_target.convert_error(error);
        let mut info = store.get_replica_info(replica).map_err(convert_error)?;
        info.covered.insert_set(&info.damaged_versions);
        if !info.covered.contains_prefix(info.committed.last)
            || base.is_some_and(|base| base != info.committed.last)
        {
            return Err(StorageError::NotReady);
        }
        let page = store.map_range(replica, range, MAX_MAPPED_RANGE_COUNT).map_err(convert_error)?;
        check_generation(&checked_target, replica, access.capability.generation)
            .map(|()| (info.attributes.backed_range, page))
    });
    let (backed_range, (mut runs, end)) = local_map.await?;
    for run in &mut runs {
        run.is_tombstone &= erased_since.is_none_or(|sequence| run.sequence <= sequence);
    }
    let backed_range =
        uncommitted.as_ref().and_then(UncommittedState::get_new_backed_range).unwrap_or(backed_range);
    let map = complete_map(&target, replica, start..end, runs, backed_range).await?;
    Ok(match uncommitted {
        Some(state) => state.apply_to_map(start, map),
        None => map,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_append_may_end_at_the_maximum_file_size() {
        for (distance, is_valid) in [(3, true), (2, true), (1, false)] {
            let append = Operation::Append {
                minimum_offset: MAX_FILE_SIZE - distance,
                is_exact: false,
                unit_end: MAX_FILE_SIZE,
                data: stripefs_protocol::Payload::new(vec![1; 2].into()),
            };
            assert_eq!(check_operation(&append).is_ok(), is_valid, "distance {distance}");
        }
    }
}
