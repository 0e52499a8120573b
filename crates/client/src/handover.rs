//! Records this client's session, page leases and lock requests in shared memory, for [`crate::recovery`].

use std::collections::BTreeMap;
use std::net::SocketAddr;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stripefs_call_journal::{ChangeKind, ChangeRecord, RecoveredCalls};
use stripefs_handover::{Persistent, Record, RecordKind, Store};
use stripefs_layout::{BootTime, FileId, SessionId};
use stripefs_protocol::Capability;
use stripefs_protocol::metadata::RequestId;
use stripefs_protocol::page_lease::{CoordinatorId, HolderDigest, HolderId, ReleasePageLease};
use stripefs_rpc::Lane;

use crate::context::Context;
use crate::numbers::InFlightNumber;
use crate::session::Session;

#[derive(Serialize, Deserialize)]
pub(crate) struct SessionRecord {
    pub(crate) id: SessionId,
    pub(crate) lease_end: BootTime,
}

impl Persistent for SessionRecord {
    const KIND: RecordKind = RecordKind::Session;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PageLeaseRecord {
    pub(crate) coordinator: SocketAddr,
    pub(crate) capability: Capability,
    pub(crate) holder: HolderId,
}

impl Persistent for PageLeaseRecord {
    const KIND: RecordKind = RecordKind::PageLease;
}

pub(crate) struct Handover {
    pub(crate) store: Store,
    pub(crate) session: Mutex<Option<Record<SessionRecord>>>,
    pub(crate) page_leases: Mutex<BTreeMap<HolderId, Record<PageLeaseRecord>>>,
    pub(crate) recovered_calls: Mutex<RecoveredCalls>,
}

impl Context {
    /// Stores `value` in `record`, if this client can have a successor.
    pub(crate) fn write_record<T: Persistent>(
        &self,
        record: &mut Option<Record<T>>,
        value: impl FnOnce() -> T,
    ) {
        match (self.handover.get(), &mut *record) {
            (Some(_), Some(record)) => record.update(&value()),
            (Some(handover), None) => *record = Some(handover.store.insert(&value())),
            (None, _) => {}
        }
    }

    pub(crate) fn record_session(&self, session: &Session) {
        if let Some(handover) = self.handover.get().filter(|_| !session.has_ended()) {
            let create_record = || SessionRecord { id: session.id, lease_end: session.get_lease_end() };
            self.write_record(&mut handover.session.lock(), create_record);
        }
    }

    /// Makes a successor cancel the lock request `id`, until the result is dropped. Repeating a lock request is
    /// harmless, but a late one could undo a newer one.
    pub(crate) fn record_lock_request(&self, id: RequestId, file: FileId) -> Option<Record<ChangeRecord>> {
        let record = ChangeRecord { call: 0, kind: ChangeKind::SetFileLock, file, id };
        self.handover.get().map(|handover| handover.store.insert(&record))
    }

    /// Like [`Self::allocate_request_id`], but within a journal it returns the predecessor's ID for the same
    /// change, and the journal holds the number.
    pub(crate) fn allocate_change_id(
        &self,
        kind: ChangeKind,
        file: FileId,
    ) -> (RequestId, Option<InFlightNumber>) {
        stripefs_call_journal::allocate_change_id(kind, file, || self.allocate_request_id())
    }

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
