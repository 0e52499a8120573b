//! Releases a predecessor's page leases once the kernel has dropped what they protect, so that no writer waits
//! for their expiry.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stripefs_handover::{Persistent, Record, RecordKind};
use stripefs_layout::FileId;
use stripefs_protocol::Capability;
use stripefs_protocol::page_lease::{CoordinatorId, HolderDigest, HolderId, ReleasePageLease};
use stripefs_rpc::Lane;

use crate::Client;
use crate::context::Context;
use crate::session::LeaderLease;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct PageLeaseRecord {
    coordinator: SocketAddr,
    capability: Capability,
    pub(super) holder: HolderId,
}

impl Persistent for PageLeaseRecord {
    const KIND: RecordKind = RecordKind::PageLease;
}

impl PageLeaseRecord {
    fn release_lease(&self, context: &Arc<Context>) {
        let Self { coordinator, capability, holder } = *self;
        let (owner, call) = (context.clone(), ReleasePageLease { capability, holder });
        context.runtime.spawn(async move { _ = owner.release_page_lease(coordinator, call).await });
    }
}

impl Context {
    /// Must precede the first request of `holder` to `coordinator`.
    pub(crate) fn record_page_lease(
        &self,
        coordinator: SocketAddr,
        capability: Capability,
        holder: HolderId,
    ) {
        if let Some(handover) = self.handover.get() {
            let record = handover.store.insert(&PageLeaseRecord { coordinator, capability, holder });
            handover.page_leases.lock().insert(holder, record);
        }
    }

    /// Returns the coordinator with its remaining holders, or `None` if it fails and the lease must expire there.
    pub(crate) async fn release_page_lease(
        &self,
        coordinator: SocketAddr,
        call: ReleasePageLease,
    ) -> Option<(CoordinatorId, HolderDigest)> {
        let holder = call.holder;
        let result = self.transport.call(coordinator, Lane::Control, call).await;
        self.handover.get().and_then(|handover| handover.page_leases.lock().remove(&holder));
        result.ok()
    }
}

/// Keeps other clients' changes of a file waiting for the predecessor's page leases. Dropping it releases those.
#[doc(hidden)]
pub struct RecoveredPageLeases {
    context: Arc<Context>,
    _leader_lease: Option<LeaderLease>,
    records: Vec<PageLeaseRecord>,
}

impl Client {
    /// Returns the leases on each of `files`, which are recovered. It must precede [`Self::resume_session`].
    #[doc(hidden)]
    pub fn recover_page_leases(
        &self,
        files: impl Iterator<Item = FileId>,
    ) -> BTreeMap<FileId, RecoveredPageLeases> {
        let context = &self.context;
        let create_leases = |file| RecoveredPageLeases {
            context: context.clone(),
            _leader_lease: LeaderLease::recover(context, file),
            records: Vec::new(),
        };
        let mut leases = BTreeMap::new();
        files.for_each(|file| _ = leases.entry(file).or_insert_with(|| create_leases(file)));
        let records = context
            .handover
            .get()
            .map(|handover| Vec::from_iter(handover.page_leases.lock().values().map(Record::read)));
        for record in records.into_iter().flatten().filter(|record| record.holder.client != context.id) {
            match leases.get_mut(&record.capability.file) {
                Some(leases) => leases.records.push(record),
                None => record.release_lease(context),
            }
        }
        leases
    }
}

impl Drop for RecoveredPageLeases {
    fn drop(&mut self) {
        self.records.iter().for_each(|record| record.release_lease(&self.context));
    }
}
