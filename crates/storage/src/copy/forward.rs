//! Sends new writes to a migration destination without delaying them, so that its backlog does not grow.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use stripefs_flow::{Class, Flow};
use stripefs_layout::{BootTime, MIB};
use stripefs_protocol::VersionSet;
use stripefs_protocol::history::Extent;
use stripefs_protocol::object::ReplicaLocation;
use stripefs_protocol::storage::{Forward, StorageError};
use stripefs_replication::ReplicaState;
use stripefs_rpc::Lane;

use super::fetch::{count_data_bytes, import_extents, verify_extents};
use crate::driver::Driver;
use crate::io_class::Direction;
use crate::target::Target;

/// A subscription ends unless a fetch renews it within this time.
const SUBSCRIPTION_LIFETIME: Duration = Duration::from_secs(3);
const MAX_IN_FLIGHT_BYTES: u64 = 32 * MIB;
/// Counted for each call, so that small writes cannot queue without bound either.
const CALL_OVERHEAD_BYTES: u64 = 4096;

#[derive(Default)]
struct Counters {
    in_flight_bytes: AtomicU64,
    skipped_bytes: AtomicU64,
}

struct Subscriber {
    location: ReplicaLocation,
    expiry: BootTime,
    /// Set from an overflow until the queue is half empty, so that the skipped versions form few intervals.
    is_overflowing: bool,
    counters: Arc<Counters>,
}

#[derive(Default)]
pub(crate) struct Subscribers(Vec<Subscriber>);

impl Subscribers {
    /// Returns the bytes that were not forwarded since the previous renewal.
    pub fn renew_subscription(&mut self, location: ReplicaLocation, now: BootTime) -> u64 {
        let expiry = now + SUBSCRIPTION_LIFETIME;
        match self.0.iter_mut().find(|subscriber| subscriber.location == location) {
            Some(subscriber) => {
                subscriber.expiry = expiry;
                subscriber.counters.skipped_bytes.swap(0, Ordering::Relaxed)
            }
            None => {
                self.0.push(Subscriber { location, expiry, is_overflowing: false, counters: Arc::default() });
                0
            }
        }
    }

    pub fn forward_extents(
        &mut self,
        target: &Target,
        state: &ReplicaState,
        versions: VersionSet,
        extents: Vec<Extent>,
    ) {
        let node = &target.node;
        self.0.retain(|subscriber| {
            subscriber.expiry > node.runtime.get_boot_time()
                && state.write_set.iter().all(|member| member.location.replica != subscriber.location.replica)
        });
        for subscriber in &mut self.0 {
            let (counters, size) = (subscriber.counters.clone(), count_data_bytes(&extents));
            let limit = if subscriber.is_overflowing { MAX_IN_FLIGHT_BYTES / 2 } else { MAX_IN_FLIGHT_BYTES };
            subscriber.is_overflowing = counters.in_flight_bytes.load(Ordering::Relaxed) > limit;
            if subscriber.is_overflowing {
                counters.skipped_bytes.fetch_add(size, Ordering::Relaxed);
                continue;
            }
            counters.in_flight_bytes.fetch_add(size + CALL_OVERHEAD_BYTES, Ordering::Relaxed);
            let flow = Flow::new(Class::Forward, subscriber.location.replica.0);
            let forward = Forward {
                destination: subscriber.location,
                extents: extents.clone(),
                versions: versions.clone(),
            };
            let (runtime, transport) = (node.runtime.clone(), node.transport.clone());
            node.link.queue_transfer(Direction::Send, flow, size, move || {
                let reply = transport.call(forward.destination.address, Lane::Background, forward);
                runtime.spawn(async move {
                    if reply.await.is_err() {
                        counters.skipped_bytes.fetch_add(size, Ordering::Relaxed);
                    }
                    counters.in_flight_bytes.fetch_sub(size + CALL_OVERHEAD_BYTES, Ordering::Relaxed);
                });
            });
        }
    }
}

pub(crate) async fn store_forwarded(target: Arc<Target>, forward: Forward) -> Result<(), StorageError> {
    let Forward { destination, extents, versions } = forward;
    verify_extents(&extents)?;
    if target.is_full() {
        return Err(StorageError::NoSpace);
    }
    let size = count_data_bytes(&extents);
    target.record_application_use(target.node.runtime.get_boot_time());
    let flow = Flow::new(Class::Forward, destination.replica.0);
    target.node.link.wait_for_transfer(Direction::Receive, flow, size).await;
    let credit = target.write_credits.acquire_credit(flow, size).await;
    import_extents(&target, destination.replica, extents, versions, Some(credit)).await?;
    let count_bytes = move |driver: &mut Driver| {
        driver.catch_up.iter().for_each(|progress| progress.count_forwarded_bytes(size));
    };
    target.query_replica(destination.replica, None, count_bytes).await
}
