//! Registers a server, and keeps the evidence on its disks with which the leader detects old state.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use stripefs_engine::{Store, StoreError};
use stripefs_layout::{Epoch, Generation, ReplicaId, ServerId};
use stripefs_protocol::inventory::{MembershipSummary, RestoreAncestry, RestoreHints};
use stripefs_protocol::metadata::{
    DiskEvidence, DiskLabel, JoinCluster, MetadataError, MetadataEvidence, MetadataPosition, RegisterServer,
    Registration, Suspension,
};
use stripefs_protocol::timing::HEARTBEAT_INTERVAL;
use stripefs_rpc::{CallError, MetadataClient};
use stripefs_runtime::Runtime;

use crate::StorageOptions;
use crate::inventory::send_inventory;
use crate::target::Target;
use crate::version::VersionLink;

/// A process that ends between labelling and registering leaves an entry that the leader does not know.
const MAX_INCARNATION_COUNT: usize = 32;

/// The latest state of the metadata that this server has seen.
pub(crate) struct SeenMetadata {
    evidence: Mutex<MetadataEvidence>,
    membership: Mutex<Option<MembershipSummary>>,
    server: ServerId,
    disk_count: u32,
    ancestry: RestoreAncestry,
}

impl SeenMetadata {
    pub fn get_evidence(&self) -> MetadataEvidence {
        *self.evidence.lock()
    }

    /// Ignores the older position of a deposed leader.
    pub fn record_position(&self, position: MetadataPosition) {
        let known = &mut self.evidence.lock().position;
        if known.is_none_or(|known| known.cluster == position.cluster && known.mark < position.mark) {
            *known = Some(position);
        }
    }

    pub fn record_membership(&self, membership: &MembershipSummary) {
        let mut known = self.membership.lock();
        if known.as_ref().is_none_or(|known| known.epoch <= membership.epoch) {
            *known = Some(membership.clone());
        }
    }

    pub fn record_replica(&self, replica: ReplicaId) {
        let last_replica = &mut self.evidence.lock().last_replica;
        *last_replica = replica.max(*last_replica);
    }

    pub fn record_epoch(&self, epoch: Epoch) {
        let last_epoch = &mut self.evidence.lock().last_epoch;
        *last_epoch = epoch.max(*last_epoch);
    }
}

/// Returns the highest ID by bisection, or zero if `store` has no replica.
fn find_last_replica(store: &dyn Store) -> Result<ReplicaId, StoreError> {
    let (mut lowest, mut highest) = (0, u64::MAX);
    while lowest < highest {
        let middle = lowest + (highest - lowest) / 2;
        match store.list_replicas(Some(ReplicaId(middle)), 1)?.first() {
            Some(stored) => lowest = stored.replica.0,
            None => highest = middle,
        }
    }
    Ok(ReplicaId(lowest))
}

/// A failure has failed the target, which its heartbeats then report.
async fn update_label(
    runtime: &Runtime,
    store: &Arc<dyn Store>,
    change: impl FnOnce(&mut DiskLabel) + Send + 'static,
) {
    let store = store.clone();
    let write_label = move || {
        let mut label = store.get_label();
        change(&mut label);
        store.write_label(label)
    };
    _ = runtime.run_blocking(write_label).await;
}

/// Waits while the metadata service is unreachable or unverified. Fails if it was rolled back.
pub(crate) async fn register_server(
    runtime: &Runtime,
    metadata: &MetadataClient,
    options: &StorageOptions,
    stores: &[Arc<dyn Store>],
) -> Result<(Registration, SeenMetadata, VersionLink), CallError<MetadataError>> {
    let collect_evidence = |store: &Arc<dyn Store>| {
        let store = store.clone();
        runtime.run_blocking(move || {
            let DiskLabel { incarnations, metadata_position: position, last_epoch, restore_hints } =
                store.get_label();
            let last_replica = find_last_replica(&*store).unwrap_or_default();
            DiskEvidence {
                incarnations,
                metadata: MetadataEvidence { position, last_replica, last_epoch },
                ancestry: restore_hints.ancestry,
            }
        })
    };
    let incarnation = runtime.get_random();
    let mut request = JoinCluster {
        server: RegisterServer {
            name: options.name.clone(),
            incarnation,
            // No registration has this epoch, so the first request only asks whether the server would be accepted.
            previous_registration: Epoch(u64::MAX),
            address: options.address,
            failure_domain: options.failure_domain.clone(),
            pool: options.pool.clone(),
            omitted_targets: options.omitted_targets.clone(),
            disks: stores.iter().map(|store| (store.get_identity(), store.get_usage())).collect(),
        },
        disks: join_all(stores.iter().map(collect_evidence)).await,
        final_counters: options.final_counters.clone(),
        has_pending_targets: options.has_pending_targets,
    };
    let add_incarnation = move |label: &mut DiskLabel| {
        label.incarnations.retain(|known| *known != incarnation);
        label.incarnations.push(incarnation);
        label.incarnations.drain(..label.incarnations.len().saturating_sub(MAX_INCARNATION_COUNT));
    };
    let mut has_warned = false;
    let version_link = VersionLink::new(incarnation);
    let registration = loop {
        let reported_to = version_link.send_report(metadata, None).await;
        match metadata.call(request.clone(), None).await {
            // A leader without the report takes this server for one of the previous release.
            Err(CallError::Service(MetadataError::InvalidRequest(_)))
                if version_link.send_report(metadata, None).await != reported_to => {}
            Err(CallError::Service(MetadataError::StaleRegistration { current })) => {
                // Labelled first, and reported again because that can fail, so that the leader never expects an
                // incarnation that the disk lacks.
                join_all(stores.iter().map(|store| update_label(runtime, store, add_incarnation))).await;
                for (disk, store) in request.disks.iter_mut().zip(stores) {
                    disk.incarnations = store.get_label().incarnations;
                }
                request.server.previous_registration = current;
            }
            Err(CallError::Service(MetadataError::Suspended(suspension @ Suspension::Unverified))) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!("cannot register yet, because {suspension}");
                }
                runtime.sleep(HEARTBEAT_INTERVAL).await;
            }
            Err(CallError::Service(MetadataError::Suspended(Suspension::Restoring))) => {
                if let Err(error) =
                    send_inventory(runtime, metadata, incarnation, stores, &options.learned_settings).await
                {
                    tracing::warn!(%error, "cannot list the replicas for the restore of the metadata");
                    runtime.sleep(HEARTBEAT_INTERVAL).await;
                }
            }
            result => break result?,
        }
    };
    let last_replica = request.disks.iter().map(|disk| disk.metadata.last_replica).max().unwrap_or_default();
    let evidence =
        MetadataEvidence { position: registration.position, last_replica, last_epoch: registration.epoch };
    let seen_metadata = SeenMetadata {
        evidence: Mutex::new(evidence),
        membership: Mutex::default(),
        server: registration.server,
        disk_count: stores.len() as u32,
        ancestry: registration.ancestry.clone(),
    };
    Ok((registration, seen_metadata, version_link))
}

/// Copies the server's evidence to the label of `target`, if that has other values.
pub(crate) async fn store_evidence(target: &Target) {
    let _guard = target.label_lock.lock().await;
    let (seen, label) = (&target.node.seen_metadata, target.store.get_label());
    let MetadataEvidence { position, last_epoch, .. } = seen.get_evidence();
    let hints = RestoreHints {
        ids: Some((seen.server, target.id)),
        disk_count: seen.disk_count,
        membership: seen.membership.lock().clone().or_else(|| label.restore_hints.membership.clone()),
        tier: target.node.archive.get_identity().or(label.restore_hints.tier),
        ancestry: seen.ancestry.clone(),
    };
    if (label.metadata_position, label.last_epoch, &label.restore_hints) != (position, last_epoch, &hints) {
        let change = move |label: &mut DiskLabel| {
            (label.metadata_position, label.last_epoch, label.restore_hints) = (position, last_epoch, hints)
        };
        update_label(&target.node.runtime, &target.store, change).await;
    }
}

/// One task per target keeps a slow disk from delaying the others.
pub(crate) async fn maintain_label(target: Arc<Target>) {
    loop {
        store_evidence(&target).await;
        // All disks write their labels at the same times, so a write that needs several of them is delayed only once.
        let phase =
            u128::from(target.node.runtime.get_wall_time().nanoseconds) % HEARTBEAT_INTERVAL.as_nanos();
        target.node.runtime.sleep(HEARTBEAT_INTERVAL - Duration::from_nanos(phase as u64)).await;
    }
}

pub(crate) fn find_outdated_replicas(
    store: &dyn Store,
    replicas: &[(ReplicaId, Generation)],
) -> Result<BTreeSet<ReplicaId>, StoreError> {
    let mut outdated = BTreeSet::new();
    for &(replica, generation) in replicas {
        match store.get_replica_info(replica) {
            Ok(info)
                if info.attributes.generation >= generation
                    && info.covered.contains_prefix(info.committed.last) => {}
            Ok(_) | Err(StoreError::MissingReplica(_)) => _ = outdated.insert(replica),
            Err(error) => return Err(error),
        }
    }
    Ok(outdated)
}
