//! Lets another process continue this client's session, handles, locks and calls, even after a kill.
//!
//! The successor has a new client ID and empty caches. It uses the old ID only to repeat what was in flight.

mod journal;
mod page_leases;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
pub use journal::Journal;
pub(crate) use journal::{ChangeKind, MutationKind, MutationRecord, MutationStep, list_recovered_mutations};
use journal::{ChangeRecord, RecoveredMutation, Steps};
use page_leases::PageLeaseRecord;
pub use page_leases::RecoveredPageLeases;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stripefs_handover::{Persistent, Record, RecordKind, Store, StoreError};
use stripefs_layout::{BootTime, FileId, SessionId};
use stripefs_protocol::metadata::{FileLock, LockFamily, LockKind, RequestId, SetFileLock};
use stripefs_protocol::page_lease::HolderId;

use crate::context::Context;
use crate::file::HandleRecord;
use crate::open_file::{LockTableRecord, OpenFile};
use crate::session::Session;
use crate::{Client, File};

/// A call that is not repeated within this time has ended: it was answered, or its caller was killed.
const RECOVERED_CALL_LIFETIME: Duration = Duration::from_secs(30);
const RECOVERED_CALL_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Above the number of every real request.
const FENCE_NUMBER: u64 = u64::MAX / 2;

#[derive(Serialize, Deserialize)]
struct SessionRecord {
    id: SessionId,
    lease_end: BootTime,
}

impl Persistent for SessionRecord {
    const KIND: RecordKind = RecordKind::Session;
}

pub(crate) struct Handover {
    store: Store,
    session: Mutex<Option<Record<SessionRecord>>>,
    page_leases: Mutex<BTreeMap<HolderId, Record<PageLeaseRecord>>>,
    /// The predecessor's calls that have not been repeated, by their ID.
    recovered_calls: Mutex<BTreeMap<u64, Steps>>,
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

    /// Uses up `id` with a change that has no effect, unless the leader has already applied another one.
    async fn send_empty_change(self: &Arc<Self>, id: RequestId) {
        let build_call = |session| {
            let (family, kind) = (LockFamily::Fcntl, LockKind::Unlock);
            let lock = FileLock { session, owner: 0, pid: 0, family, kind, range: 0..1 };
            SetFileLock { id, file: FileId::ROOT, lock, waits: false }
        };
        if let Err(error) = self.retry_without_timeout(|| self.call_in_session(build_call)).await {
            tracing::debug!(%error, ?id, "the leader has refused the cancellation of a request");
        }
    }

    /// Returns whether an attempt of the predecessor can still change `file`, and no call has taken it over.
    fn has_orphaned_attempt(&self, file: FileId) -> bool {
        let (Some(handover), now) = (self.handover.get(), self.runtime.get_boot_time()) else { return false };
        let calls = handover.recovered_calls.lock();
        let mut records = calls.values().flat_map(|steps| &steps.recovered_mutations).map(|step| &step.value);
        records.any(|record| record.capability.file == file && record.is_pending(now))
    }

    /// Keeps this client from releasing a lock on `file` before `change` has ended.
    fn delay_unlocks(&self, file: FileId, change: impl Future<Output = ()> + Send + 'static) {
        // A change that is dropped continues in the background, and lock requests wait for it.
        futures::FutureExt::now_or_never(self.run_to_completion(file, change));
    }

    /// Returns the predecessor's handles.
    fn recover_files(self: &Arc<Self>, store: &Store) -> Result<Vec<File>, StoreError> {
        let (handles, lock_tables) =
            (store.take_records::<HandleRecord>()?, store.take_records::<LockTableRecord>()?);
        let files = handles.into_iter().map(|(record, value)| File::recover(self, record, value)).collect();
        for (record, value) in lock_tables {
            if let Some(file) = self.find_open_file(value.file) {
                file.recover_locks(record, value);
            }
        }
        Ok(files)
    }

    pub(crate) fn find_open_file(&self, file: FileId) -> Option<Arc<OpenFile>> {
        self.sessions.layout_locks.lock().get_file(file)
    }

    fn recover_calls(self: &Arc<Self>, handover: &Handover) -> Result<(), StoreError> {
        let mut calls = BTreeMap::<u64, Steps>::new();
        for (record, value) in handover.store.take_records::<ChangeRecord>()? {
            if value.kind == ChangeKind::SetFileLock {
                let context = self.clone();
                self.delay_unlocks(value.file, async move {
                    context.send_empty_change(value.id).await;
                    drop(record);
                });
            } else {
                calls.entry(value.call).or_default().add_recovered_change(record, value);
            }
        }
        let mut files = BTreeMap::new();
        for (record, value) in handover.store.take_records::<MutationRecord>()? {
            let Some(file) = self.find_open_file(value.capability.file) else { continue };
            let step = RecoveredMutation {
                record,
                value,
                file: Arc::downgrade(&file),
                _layout_hold: file.hold_frozen_objects(),
            };
            calls.entry(step.value.call).or_default().recovered_mutations.push(step);
            files.insert(file.id, self.clone());
        }
        *handover.recovered_calls.lock() = calls;
        for (file, context) in files {
            self.delay_unlocks(file, async move {
                while context.has_orphaned_attempt(file) {
                    context.runtime.sleep(RECOVERED_CALL_POLL_INTERVAL).await;
                }
            });
        }
        Ok(())
    }
}

impl Client {
    /// Continues from the state in `store`, and keeps this client's state there. It must precede every call that
    /// needs a session, and sends nothing that needs an answer.
    ///
    /// Returns the predecessor's handles, which [`File::get_handle_number`] identifies. The session is not renewed
    /// until [`Self::resume_session`].
    #[doc(hidden)]
    pub fn recover_state(&self, store: &Store) -> Result<Vec<File>, StoreError> {
        let context = &self.context;
        let (record, session) = store.take_records::<SessionRecord>()?.pop().unzip();
        if let Some(SessionRecord { id, lease_end }) = session {
            *context.sessions.recovered.lock() =
                Some(context.sessions.set_current(Session::recover(id, lease_end)));
        }
        let page_leases = store.take_records::<PageLeaseRecord>()?.into_iter();
        let handover = context.handover.get_or_init(|| Handover {
            store: store.clone(),
            session: Mutex::new(record),
            page_leases: Mutex::new(page_leases.map(|(record, value)| (value.holder, record)).collect()),
            recovered_calls: Mutex::default(),
        });
        let files = context.recover_files(store)?;
        context.recover_calls(handover)?;
        let client = self.clone();
        context.runtime.spawn(async move {
            client.context.runtime.sleep(RECOVERED_CALL_LIFETIME).await;
            drop(client.take_recovered_calls());
        });
        Ok(files)
    }

    fn take_recovered_calls(&self) -> BTreeMap<u64, Steps> {
        let handover = self.context.handover.get();
        handover.map(|handover| std::mem::take(&mut *handover.recovered_calls.lock())).unwrap_or_default()
    }

    /// Starts to renew the predecessor's session, and tells the leader which layout locks it still needs.
    #[doc(hidden)]
    pub fn resume_session(&self) {
        self.context.resume_session();
    }

    /// Returns once none of the predecessor's calls can take effect any more. None may be repeated.
    #[doc(hidden)]
    pub async fn cancel_recovered_calls(&self) {
        let (context, Some(handover)) = (&self.context, self.context.handover.get()) else { return };
        let (mut clients, mut cancellations) = (std::collections::BTreeSet::new(), Vec::new());
        let (mut truncated_files, mut appended_files) = (Vec::new(), BTreeMap::new());
        for steps in handover.recovered_calls.lock().values() {
            truncated_files.extend(steps.list_truncated_files());
            let appends = steps
                .recovered_mutations
                .iter()
                .filter(|step| matches!(step.value.kind, MutationKind::Append { .. }));
            appended_files.extend(appends.filter_map(|step| step.file.upgrade()).map(|file| (file.id, file)));
            clients.extend(steps.list_change_ids().map(|id| id.client));
            cancellations.extend(steps.recovered_mutations.iter().map(RecoveredMutation::cancel));
        }
        // The leader refuses every request below a client's watermark.
        let fences = clients.into_iter().map(|client| {
            context.send_empty_change(RequestId { client, number: FENCE_NUMBER, watermark: FENCE_NUMBER })
        });
        futures::join!(join_all(fences), join_all(cancellations));
        // What was applied must be whole and visible before its call fails.
        let truncates = truncated_files.into_iter().map(|file| async move {
            // The leader may have committed it only. The objects apply it before they answer this query.
            _ = context.retry_without_timeout(|| self.get_attributes(file)).await;
            OpenFile::publish_truncate(context, file, BootTime::default()).await;
        });
        futures::join!(
            join_all(truncates),
            join_all(appended_files.values().map(OpenFile::finish_recovered_append))
        );
        drop(self.take_recovered_calls());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_keep_their_encoding() {
        stripefs_schema::Schema::default()
            .add_root::<SessionRecord>("Session")
            .add_root::<HandleRecord>("ClientHandle")
            .add_root::<LockTableRecord>("FileLocks")
            .add_root::<ChangeRecord>("MetadataChange")
            .add_root::<MutationRecord>("ObjectMutation")
            .add_root::<PageLeaseRecord>("PageLease")
            .assert_matches_file(concat!(env!("CARGO_MANIFEST_DIR"), "/handover.schema"));
    }
}
