//! The calls that write, read and free fragments.
//!
//! An application's write goes from the connection's thread to the store, and is answered by the thread that makes it
//! durable. The store checks the shard's file and fence, so the server keeps no state for a shard.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use stripefs_engine::{FragmentWriter, ReadSource, ShardChange, StoreError};
use stripefs_flow::{Credit, Flow};
use stripefs_layout::{GIB, MAX_STRIPE_SIZE};
use stripefs_protocol::coding::{
    FragmentKey, FreeFragments, FreeSurplusFragment, PutFragment, ReadFragment, ShardLoad,
};
use stripefs_protocol::history::Data;
use stripefs_protocol::storage::{CopyPriority, StorageError};
use stripefs_protocol::verification::RestoreFragment;
use stripefs_protocol::{AccessMode, Capability, CapabilityKey, Payload};
use stripefs_rpc::{Peer, Responder, Role, batch_sends};

use crate::client_requests::{check_range, respond_with_error};
use crate::io_class::Direction;
use crate::target::Target;

/// A server needs no capability, and only a server may name an I/O class.
fn check_access(
    key: &CapabilityKey,
    peer: &Peer,
    capability: Option<&Capability>,
    has_priority: bool,
) -> Result<(), StorageError> {
    let is_permitted = capability.is_none_or(|capability| key.is_signer_of(capability))
        && (peer.role == Role::Server || (capability.is_some() && !has_priority));
    if is_permitted { Ok(()) } else { Err(StorageError::PermissionDenied) }
}

fn permits_write(capability: Capability, key: FragmentKey) -> bool {
    capability.mode == AccessMode::ReadWrite && capability.generation == key.stamp
}

pub(crate) fn check_put(key: &CapabilityKey, peer: &Peer, call: &PutFragment) -> Result<(), StorageError> {
    check_access(key, peer, call.capability.as_ref(), call.priority.is_some())?;
    if !call.capability.is_none_or(|capability| permits_write(capability, call.key)) {
        return Err(StorageError::PermissionDenied);
    }
    check_fragment(&call.data)
}

fn check_fragment(data: &Payload) -> Result<(), StorageError> {
    let length = data.get_length();
    if !(1..=MAX_STRIPE_SIZE).contains(&length) {
        let reason = format!("a fragment has {length} bytes, expected 1 to {MAX_STRIPE_SIZE}");
        return Err(StorageError::InvalidRequest(reason));
    }
    if data.is_intact() { Ok(()) } else { Err(StorageError::ChecksumMismatch) }
}

pub(crate) fn check_read(key: &CapabilityKey, peer: &Peer, call: &ReadFragment) -> Result<(), StorageError> {
    check_access(key, peer, call.capability.as_ref(), call.priority.is_some())?;
    check_range(&(call.range.start.into()..call.range.end.into()), MAX_STRIPE_SIZE)
}

fn choose_flow(client_flow: Flow, priority: Option<CopyPriority>) -> Flow {
    priority.map_or(client_flow, |priority| Flow::new(priority, client_flow.file))
}

/// `call` must have passed [`check_put`].
pub(crate) fn put_fragment(target: &Arc<Target>, client_flow: Flow, call: PutFragment, responder: Responder) {
    let (size, owner) = (call.data.get_length(), target.clone());
    let flow = choose_flow(client_flow, call.priority);
    // A fragment that waits for the link or for credit is load too.
    target.queued_bytes.fetch_add(size, Ordering::Relaxed);
    target.node.link.queue_transfer(Direction::Receive, flow, size, move || {
        owner.write_credits.clone().run_with_credit(flow, size, move |credit| {
            owner.queued_bytes.fetch_sub(size, Ordering::Relaxed);
            store_fragment(&owner, call, credit, responder)
        })
    });
}

impl Target {
    /// Returns the space that applications' fragments leave free. A fragment can go to another shard, but a reference
    /// needs its object's targets.
    pub(crate) fn get_reference_margin(&self) -> u64 {
        (self.store.get_usage().capacity_bytes / 32).min(GIB)
    }
}

fn store_fragment(target: &Arc<Target>, call: PutFragment, credit: Credit, responder: Responder) {
    let PutFragment { location, capability, priority, is_overwrite, spans_pools, key, data } = call;
    let margin_bytes = match priority {
        None => target.get_reference_margin(),
        // A recode frees space, so it continues where applications are refused.
        Some(_) if is_overwrite => target.get_reference_margin() / 2,
        Some(_) => 0,
    };
    // A fill has reserved its space.
    let needs_budget = spans_pools && priority.is_none();
    if target.get_unreserved_bytes() <= margin_bytes
        || (needs_budget && !target.budgets.charge_fragment(data.get_length()))
    {
        return respond_with_error(responder, StorageError::NoSpace);
    }
    let writer =
        capability.map_or(FragmentWriter::Server, |capability| FragmentWriter::Client(capability.file));
    // Writers then prefer other shards, which lets the copy catch up.
    let lag_bytes = match priority {
        None => {
            target.syncs.record_write(location.replica, data.get_length(), is_overwrite, &target.node.runtime)
        }
        Some(_) => 0,
    };
    let change = ShardChange::Put { key, writer, data };
    target.submit_shard_change(location.replica, change, priority.is_none(), move |target, result| {
        credit.complete_request();
        let get_load = |()| ShardLoad {
            queued_bytes: target.queued_bytes.load(Ordering::Relaxed) + lag_bytes,
            available_bytes: target.get_unreserved_bytes(),
        };
        batch_sends(|| responder.respond::<PutFragment>(result.map(get_load)))
    });
}

/// `call` must have passed [`check_read`].
pub(crate) fn read_fragment(
    target: &Arc<Target>,
    client_flow: Flow,
    call: ReadFragment,
    responder: Responder,
) {
    let (target, flow) = (target.clone(), choose_flow(client_flow, call.priority));
    // One thread reads and replies, which saves a hop back to a task. An application's read is hedged instead.
    if call.priority.is_none() {
        return submit_fragment_read(target, flow, call, |result| responder.respond::<ReadFragment>(result));
    }
    let (sender, receiver) = tokio::sync::oneshot::channel();
    submit_fragment_read(target.clone(), flow, call, |result| drop(sender.send(result)));
    target.node.runtime.clone().spawn(async move {
        let read = async { receiver.await.unwrap_or(Err(StorageError::TargetOffline(target.id))) };
        responder.respond::<ReadFragment>(target.run_until_stalled(read).await)
    });
}

fn submit_fragment_read(
    target: Arc<Target>,
    flow: Flow,
    call: ReadFragment,
    send_reply: impl FnOnce(Result<Payload, StorageError>) + Send + 'static,
) {
    target.clone().submit_data_read_with_credit(flow, call.range.len() as u64, move |credit| {
        let measurement = call.priority.is_none().then(|| target.start_read_measurement());
        let source = call.priority.map_or(ReadSource::Cache, ReadSource::from);
        let schedule =
            || target.store.schedule_fragment_read(call.location.replica, call.key, call.range.clone());
        let pending = (source == ReadSource::Cache).then(schedule).flatten();
        let read = move |target: &Target| {
            let result = read_verified_range(target, source, &call);
            if let Some(measurement) = measurement {
                target.finish_read_measurement(measurement, result.as_ref().map_or(0, Payload::get_length));
            }
            match result {
                Ok(data) => {
                    target.node.link.queue_transfer(Direction::Send, flow, data.get_length(), move || {
                        send_reply(Ok(data))
                    })
                }
                Err(error) => send_reply(Err(error)),
            }
            credit.complete_request();
        };
        let Some(pending) = pending else { return read(&target) };
        target.node.runtime.clone().spawn(async move {
            pending.await;
            target.reads.clone().submit_read(move || read(&target));
        });
    });
}

fn read_verified_range(
    target: &Target,
    source: ReadSource,
    call: &ReadFragment,
) -> Result<Payload, StorageError> {
    let (replica, range) = (call.location.replica, call.range.clone());
    if let Some(capability) = call.capability {
        let info = target.store.get_shard_info(replica).map_err(|error| target.convert_error(error))?;
        if info.identity.file != capability.file {
            return Err(StorageError::PermissionDenied);
        }
    }
    match target.store.read_fragment_from(source, replica, call.key, range.clone()) {
        Ok(data) if data.data.len() == range.len() => Ok(data),
        Ok(_) => Err(StorageError::InvalidRequest(format!("range {range:?} ends after the fragment"))),
        Err(StoreError::Corrupt { range: offsets, .. }) => {
            target.damage.add_range(replica, offsets);
            target.damage.add_replica(replica);
            Err(StorageError::DataLost(range.start.into()..range.end.into()))
        }
        Err(error) => Err(target.convert_error(error)),
    }
}

pub(crate) async fn free_fragments(target: Arc<Target>, call: FreeFragments) -> Result<(), StorageError> {
    let (replica, mut keys) = (call.location.replica, call.keys);
    keys.extend(
        call.parts.iter().filter(|part| target.dead_parts.record_part(replica, part)).map(|part| part.key),
    );
    if keys.is_empty() {
        return Ok(());
    }
    target.syncs.record_frees(replica, &keys);
    target.apply_shard_change(replica, ShardChange::Delete(keys)).await
}

/// The capability of `call` must have a valid signature.
pub(crate) async fn free_surplus_fragment(
    target: Arc<Target>,
    FreeSurplusFragment { location, capability, key }: FreeSurplusFragment,
) -> Result<(), StorageError> {
    let info = target.get_shard_info(location.replica).await?;
    if info.identity.file != capability.file || !permits_write(capability, key) {
        return Err(StorageError::PermissionDenied);
    }
    if key.stamp < info.fence {
        return Err(StorageError::FragmentFenced { fence: info.fence });
    }
    target.apply_shard_change(location.replica, ShardChange::Delete(vec![key])).await
}

pub(crate) async fn restore_fragment(target: Arc<Target>, call: RestoreFragment) -> Result<(), StorageError> {
    let RestoreFragment { location, key, data } = call;
    check_fragment(&data)?;
    target.check_copy_space(location.replica, data.get_length(), false)?;
    target
        .apply_shard_change(location.replica, ShardChange::Put { key, writer: FragmentWriter::Sync, data })
        .await
}
