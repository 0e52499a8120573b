//! Releases a predecessor's page leases at storage servers, so that no writer waits for their expiry.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stripefs_handover::{Persistent, Record, RecordKind};
use stripefs_protocol::Capability;
use stripefs_protocol::page_lease::{HolderId, ReleasePageLease};
use stripefs_rpc::Lane;

use crate::context::Context;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct PageLeaseRecord {
    coordinator: SocketAddr,
    capability: Capability,
    pub(super) holder: HolderId,
}

impl Persistent for PageLeaseRecord {
    const KIND: RecordKind = RecordKind::PageLease;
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

    /// Releases the lease in the background. If that fails, the lease expires.
    pub(crate) fn release_page_lease(self: &Arc<Self>, coordinator: SocketAddr, call: ReleasePageLease) {
        let context = self.clone();
        self.runtime.spawn(async move {
            let holder = call.holder;
            _ = context.transport.call(coordinator, Lane::Control, call).await;
            context.handover.get().and_then(|handover| handover.page_leases.lock().remove(&holder));
        });
    }

    pub(super) fn release_recovered_page_leases(self: &Arc<Self>) {
        let Some(handover) = self.handover.get() else { return };
        let records: Vec<_> = handover.page_leases.lock().values().map(Record::read).collect();
        for PageLeaseRecord { coordinator, capability, holder } in records {
            if holder.client != self.id {
                self.release_page_lease(coordinator, ReleasePageLease { capability, holder });
            }
        }
    }
}
