//! Restricts a session and its leases to the credential that opened it.
//!
//! Session IDs are consecutive. Without this rule any client could release another's locks while that one still
//! writes under them, which even an administrator's eviction does not do.

use stripefs_layout::SessionId;
use stripefs_protocol::metadata::*;

use super::Leader;
use crate::failure::Result;

/// Returns the session and the lease holder in whose name `request` acts.
fn get_actors(request: &MetadataRequest) -> (Option<SessionId>, Option<LeaseHolder>) {
    use MetadataRequest::{
        Administration, Deadline, Layout, Lease, Namespace, Relay, Server, Session, Version,
    };
    let get_opening_session = |create: &Create| create.open.map(|(session, _)| session);
    match request {
        Namespace(NamespaceRequest::Open(open)) => (Some(open.session), open.holder),
        Namespace(NamespaceRequest::Create(create)) => (get_opening_session(create), None),
        Namespace(NamespaceRequest::SetAttributes(request)) => (request.lock_session, None),
        Layout(
            LayoutRequest::GetLayout(request) | LayoutRequest::RenewLayout(RenewLayout { request, .. }),
        ) => (request.session, None),
        Session(
            SessionRequest::RenewSession(RenewSession { session, .. })
            | SessionRequest::AcquirePageLease(AcquirePageLease { session, .. })
            | SessionRequest::RequestAllowance(RequestAllowance { session, .. })
            | SessionRequest::CloseSession(CloseSession { session })
            | SessionRequest::AcknowledgePageRecalls(AcknowledgePageRecalls { session, .. })
            | SessionRequest::WakePoll(WakePoll { session })
            | SessionRequest::ReportActivity(ReportActivity { session, .. })
            | SessionRequest::ReportJobs(ReportJobs { session, .. })
            | SessionRequest::ReportSlowCalls(ReportSlowCalls { session, .. })
            | SessionRequest::SetFileLock(SetFileLock { lock: FileLock { session, .. }, .. }),
        ) => (Some(*session), None),
        // The limits demand that all of its parts name one session.
        Session(SessionRequest::PollSession(poll)) => {
            (Some(poll.renewal.session), poll.leases.as_ref().and_then(|leases| leases.holder))
        }
        Lease(LeaseRequest::RenewLeases(request)) => (Some(request.session), request.holder),
        Lease(LeaseRequest::LeaseFiles(request)) => (None, Some(request.holder)),
        Lease(LeaseRequest::ChangeLeasedFiles(ChangeLeasedFiles { holder, change, .. })) => match change {
            NamespaceChange::Create(create) => (get_opening_session(create), Some(*holder)),
            NamespaceChange::SetAttributes(request) => (request.lock_session, Some(*holder)),
            NamespaceChange::Unlink(_)
            | NamespaceChange::Rename(_)
            | NamespaceChange::RemoveDirectory(..)
            | NamespaceChange::RemoveEntry(..)
            | NamespaceChange::ReplaceDirectory(..) => (None, Some(*holder)),
        },
        Version(VersionRequest::ReportClientVersion(report)) => (Some(report.session), None),
        Version(_) | Namespace(_) | Layout(_) | Session(_) | Lease(_) | Server(_) | Administration(_)
        | Relay(_) | Deadline(_) => (None, None),
    }
}

impl Leader {
    /// For the sender, another credential's session is like one that has ended.
    pub fn check_ownership(&self, credential_name: &str, request: &MetadataRequest) -> Result<()> {
        let (session, holder) = get_actors(request);
        let holder_session = holder.and_then(|holder| self.leases.table.lock().get_session(holder));
        let is_foreign = |session: &SessionId| {
            self.with_sessions(|table| table.has_other_owner(*session, credential_name))
        };
        match session.into_iter().chain(holder_session.filter(|id| Some(*id) != session)).find(is_foreign) {
            Some(session) => Err(MetadataError::SessionExpired(session).into()),
            None => Ok(()),
        }
    }
}
