//! Lets another process continue this client's session, handles, locks and calls, even after a kill.
//!
//! The successor has a new client ID and empty caches. It uses the old ID only to repeat what was in flight.

mod page_leases;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
pub use page_leases::RecoveredPageLeases;
use parking_lot::Mutex;
use stripefs_call_journal::{
    CancellationPlan, ChangeKind, ChangeRecord, Journal, MutationRecord, RecoveredCalls,
};
use stripefs_handover::{Store, StoreError};
use stripefs_layout::{BootTime, FileId};
use stripefs_protocol::metadata::{FileLock, LockFamily, LockKind, RequestId, SetFileLock};

use crate::context::Context;
use crate::file::HandleRecord;
use crate::handover::{Handover, PageLeaseRecord, SessionRecord};
use crate::open_file::{LockTableRecord, OpenFile};
use crate::session::Session;
use crate::{Client, File};

/// A call that is not repeated within this time has ended: it was answered, or its caller was killed.
const RECOVERED_CALL_LIFETIME: Duration = Duration::from_secs(30);
const RECOVERED_CALL_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Above the number of every real request.
const FENCE_NUMBER: u64 = u64::MAX / 2;

impl Context {
    /// Uses up `id` with a change that has no effect, unless the leader has already applied another one.
    pub(crate) async fn send_empty_change(self: &Arc<Self>, id: RequestId) {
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
        handover.recovered_calls.lock().has_pending_attempt(file, now)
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

    fn recover_calls(self: &Arc<Self>, handover: &Handover) -> Result<(), StoreError> {
        let mut calls = RecoveredCalls::default();
        for (record, value) in handover.store.take_records::<ChangeRecord>()? {
            if value.kind == ChangeKind::SetFileLock {
                let context = self.clone();
                self.delay_unlocks(value.file, async move {
                    context.send_empty_change(value.id).await;
                    drop(record);
                });
            } else {
                calls.add_change(record, value);
            }
        }
        let mut files = BTreeSet::new();
        for (record, value) in handover.store.take_records::<MutationRecord>()? {
            let Some(file) = self.find_open_file(value.capability.file) else { continue };
            calls.add_mutation(
                (record, value),
                Arc::downgrade(&file) as _,
                Box::new(file.hold_frozen_objects()),
            );
            files.insert(file.id);
        }
        *handover.recovered_calls.lock() = calls;
        for file in files {
            let context = self.clone();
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
        context.meter.jobs.recover_states(store, context.runtime.get_boot_time())?;
        let files = context.recover_files(store)?;
        context.recover_calls(handover)?;
        let client = self.clone();
        context.runtime.spawn(async move {
            client.context.runtime.sleep(RECOVERED_CALL_LIFETIME).await;
            drop(client.take_recovered_calls());
        });
        Ok(files)
    }

    /// Returns the journal of the call with the ID `call`, which has the predecessor's records if it is a
    /// repetition.
    ///
    /// # Panics
    ///
    /// Unless it follows [`Self::recover_state`].
    #[doc(hidden)]
    pub fn open_journal(&self, call: u64, is_repetition: bool) -> Journal {
        let handover = self.context.handover.get().expect("the client has a store");
        handover.recovered_calls.lock().open_journal(&handover.store, call, is_repetition)
    }

    fn take_recovered_calls(&self) -> RecoveredCalls {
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
        let CancellationPlan { clients, cancellations, truncated_files, appended_files } =
            handover.recovered_calls.lock().plan_cancellation();
        let appended_files =
            Vec::from_iter(appended_files.into_iter().filter_map(|file| context.find_open_file(file)));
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
            join_all(appended_files.iter().map(OpenFile::finish_recovered_append))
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
            .add_root::<crate::job::JobRecord>("JobStatistics")
            .assert_matches_file(concat!(env!("CARGO_MANIFEST_DIR"), "/handover.schema"));
    }
}
