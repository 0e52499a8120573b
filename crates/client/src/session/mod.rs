//! The client's lease on the metadata service: opened on demand, renewed in the background, and replaced
//! after an expiry.

mod layout_locks;
mod page_leases;
mod poll;
mod version;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

pub(crate) use layout_locks::{LayoutLockReference, LayoutLockTable, SharedFile};
pub(crate) use page_leases::{GrantTicket, LeaderLease};
use parking_lot::Mutex;
pub(crate) use poll::is_report_due;
use stripefs_flow::Rounds;
use stripefs_layout::{BootTime, SessionId};
use stripefs_protocol::Call;
use stripefs_protocol::metadata::{CloseSession, MetadataError, OpenSession, QuotaRevision};
use stripefs_protocol::timing::{
    SESSION_POLL_INTERVAL, SESSION_TIMEOUT, UNREACHABLE_TIMEOUT, shorten_by_rate_error,
};
use tokio::sync::Notify;

use crate::context::Context;
use crate::{Error, Result};

/// Lets layout lock updates accumulate, and bounds the rate of renewals that the leader answers at once.
const RENEWAL_DELAY: Duration = Duration::from_millis(20);

pub(crate) struct Session {
    pub(crate) id: SessionId,
    /// The [`BootTime`] before which the metadata service cannot have expired the session.
    lease_end: AtomicU64,
    has_ended: AtomicBool,
    /// A leader has accepted a list of all layout locks.
    has_asserted_locks: AtomicBool,
}

impl Session {
    pub(crate) fn new(id: SessionId, send_time: BootTime) -> Self {
        let session = Self::recover(id, BootTime::default());
        session.extend_lease(send_time);
        session
    }

    /// Returns a session that a predecessor has opened.
    pub(crate) fn recover(id: SessionId, lease_end: BootTime) -> Self {
        let (has_ended, has_asserted_locks) = Default::default();
        Self { id, lease_end: AtomicU64::new(lease_end.0), has_ended, has_asserted_locks }
    }

    /// `start_time` derives from when the answered request was sent, because its reply may have been delayed.
    fn extend_lease(&self, start_time: BootTime) {
        self.lease_end.store((start_time + shorten_by_rate_error(SESSION_TIMEOUT)).0, Ordering::SeqCst);
    }

    pub(crate) fn get_lease_end(&self) -> BootTime {
        BootTime(self.lease_end.load(Ordering::SeqCst))
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::SeqCst)
    }

    pub(crate) fn mark_ended(&self) {
        self.has_ended.store(true, Ordering::SeqCst);
    }
}

#[derive(Default)]
pub(crate) struct Sessions {
    current: Mutex<Option<Arc<Session>>>,
    /// A predecessor's session, until its renewals are resumed.
    pub(crate) recovered: Mutex<Option<Arc<Session>>>,
    version_link: version::VersionLink,
    openings: Rounds<Arc<Session>, Error>,
    pub(crate) layout_locks: Mutex<LayoutLockTable>,
    /// A writer waits for the next renewal, which acknowledges the recall of a page lease.
    recall_acknowledged: Notify,
    /// The same event, for the task that sends the acknowledgement ahead of that renewal.
    recall_finished: Notify,
    quota_revision: parking_lot::RwLock<QuotaRevision>,
}

impl Sessions {
    fn notify_finished_recall(&self) {
        self.recall_acknowledged.notify_one();
        self.recall_finished.notify_one();
    }

    pub(crate) fn get_quota_revision(&self) -> QuotaRevision {
        *self.quota_revision.read()
    }

    pub(crate) fn record_quota_revision(&self, revision: QuotaRevision) {
        let mut known = self.quota_revision.write();
        *known = revision.max(*known);
    }

    pub(crate) fn get_current(&self) -> Option<Arc<Session>> {
        self.current.lock().clone().filter(|session| !session.has_ended())
    }

    pub(crate) fn set_current(&self, session: Session) -> Arc<Session> {
        self.current.lock().insert(Arc::new(session)).clone()
    }
}

/// Returns whether `result` says that `session` has expired, and if so marks it.
pub(crate) fn detect_expiry<T>(session: &Session, result: &Result<T>) -> bool {
    let has_expired = matches!(result, Err(Error::Metadata(MetadataError::SessionExpired(_))));
    if has_expired {
        session.mark_ended();
    }
    has_expired
}

impl Context {
    /// Returns the current session, or opens one.
    pub(crate) async fn get_session(self: &Arc<Self>) -> Result<Arc<Session>> {
        if let Some(session) = self.sessions.get_current() {
            return Ok(session);
        }
        self.join_shared_query(|| self.clone().join_opening_round()).await
    }

    async fn join_opening_round(self: Arc<Self>) -> Result<Arc<Session>> {
        let opening = async {
            if let Some(session) = self.sessions.get_current() {
                return Ok(session);
            }
            let send_time = self.runtime.get_boot_time();
            let call = OpenSession { client: self.id, description: self.options.description.clone() };
            let session = Session::new(self.call_metadata(call).await?, send_time);
            tracing::info!(session = %session.id, "opened a session");
            self.record_session(&session);
            let session = self.sessions.set_current(session);
            self.runtime.spawn(self.clone().maintain_session(session.clone()));
            Ok(session)
        };
        self.sessions.openings.run(opening).await
    }

    /// Starts to renew a recovered session.
    pub(crate) fn resume_session(self: &Arc<Self>) {
        if let Some(session) = self.sessions.recovered.lock().take() {
            self.runtime.spawn(self.clone().maintain_session(session));
        }
    }

    /// Sends the call that `build_call` builds, again under a new session if the current one has expired.
    pub(crate) async fn call_in_session<C: Call<Error = MetadataError>>(
        self: &Arc<Self>,
        build_call: impl Fn(SessionId) -> C,
    ) -> Result<C::Response> {
        self.run_in_session(|session| self.call_metadata(build_call(session))).await
    }

    pub(crate) async fn run_in_session<T, F: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        call: impl Fn(SessionId) -> F,
    ) -> Result<T> {
        loop {
            let session = self.get_session().await?;
            let result = call(session.id).await;
            if !detect_expiry(&session, &result) {
                return result;
            }
        }
    }

    pub(crate) async fn close_session(&self) -> Result<()> {
        self.complete_irrevocable_changes().await;
        self.is_closed.store(true, Ordering::SeqCst);
        self.cache.release_retained_opens(BootTime(u64::MAX));
        let session = self.sessions.current.lock().clone().inspect(|session| session.mark_ended());
        // The next holder of the session's locks must not be overwritten.
        self.wait_for_all_changes().await;
        let Some(session) = session else { return Ok(()) };
        Box::pin(self.send_last_job_report(&session)).await;
        self.send_close(&session).await?;
        // Until here, a repeated or concurrent close finds the session and sends its own request.
        self.sessions.current.lock().take_if(|current| Arc::ptr_eq(current, &session));
        Ok(())
    }

    /// The leader keeps the open files of an expired session until this request.
    async fn send_close(&self, session: &Session) -> Result<()> {
        let result =
            self.call_metadata_once(CloseSession { session: session.id }, Some(UNREACHABLE_TIMEOUT)).await;
        if detect_expiry(session, &result) { Ok(()) } else { result }
    }

    /// Boxed, because this task and [`Self::get_session`] start each other.
    fn maintain_session(self: Arc<Self>, session: Arc<Session>) -> futures::future::BoxFuture<'static, ()> {
        Box::pin(async move {
            tokio::select! {
                biased;
                () = poll::Poller::new(&self, &session).run_until_end() => {}
                never = self.report_activated_jobs(&session) => never,
                never = self.report_version(&session) => never,
                never = self.metadata.maintain_connections() => never,
            }
            // The open files need their layout locks again, or an unlink would free them.
            while self.check_open().is_ok()
                && !self.sessions.layout_locks.lock().is_empty()
                && self.get_session().await.is_err()
            {
                self.runtime.sleep(UNREACHABLE_TIMEOUT).await;
            }
            while self.check_open().is_ok() {
                let successor = self.sessions.get_current();
                if self.sessions.layout_locks.lock().is_empty()
                    || successor.is_some_and(|session| session.has_asserted_locks.load(Ordering::SeqCst))
                {
                    match self.send_close(&session).await {
                        // Only this task remains once the user has dropped every handle.
                        Err(error) if error.is_retryable() && Arc::strong_count(&self) > 1 => {
                            self.runtime.sleep(SESSION_POLL_INTERVAL).await;
                        }
                        Err(error) => {
                            return tracing::warn!(session = %session.id, %error, "cannot close the expired session, whose open files are kept for a day");
                        }
                        Ok(()) => return,
                    }
                }
                self.runtime.sleep(RENEWAL_DELAY).await;
            }
        })
    }
}
