//! Sessions, layout locks and file locks.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_layout::{ClientId, ClusterVersion, FileId, Generation, SessionId};

use super::{
    ClientDescription, FileLock, GetJob, LayoutLock, MetadataError, MetadataRequest, ReportActivity,
    ReportJobs, ReportSlowCalls, RequestAllowance, RequestId,
};
use crate::define_requests;
use crate::timing::{PAGE_LEASE_POLL_INTERVAL, SESSION_POLL_INTERVAL};

define_requests! {
    SessionRequest within MetadataRequest::Session, MetadataError {
        CheckLeader => (),
        WaitForLeadership => (),
        ListMetadataAddresses => Vec<std::net::SocketAddr>,
        OpenSession => SessionId,
        RenewSession => Renewal,
        CloseSession => (),
        SetFileLock => (),
        TestFileLock => Option<FileLock>,
        ReportActivity => (),
        AcquirePageLease => super::LayoutGrant,
        WaitForPageRecalls => (),
        RequestAllowance => super::QuotaDecision,
        HoldGeneration => (),
        ReportSlowCalls => (),
        ReportJobs => Vec<super::JobAllotment>,
        GetJob => super::JobReport,
        PollSession => PollReply,
        WakePoll => (),
        AcknowledgePageRecalls => (),
    }
}

/// Succeeds on the replica that believes it is the leader. Every role may send it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckLeader;

/// Like [`CheckLeader`], but a replica that does not lead holds it briefly, in case it wins an election.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForLeadership;

/// Returns the addresses of all metadata replicas, in ascending order. Every role may send it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListMetadataAddresses;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenSession {
    pub client: ClientId,
    pub description: ClientDescription,
}

/// The lock that a client now needs on a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayoutLockUpdate {
    pub file: FileId,
    /// `None` releases it.
    pub lock: Option<LayoutLock>,
    /// The generation in which the oldest page lease that the client holds on the file was granted.
    pub page_lease: Option<Generation>,
}

/// Extends the lease, updates layout locks, and waits briefly for revocations.
///
/// A client has one renewal in flight at a time. A grant can overtake an update that was sent before it,
/// so the leader ignores an update to a lock that it granted after it answered `acknowledged`, and lists
/// that file in [`Renewal::unsettled_files`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewSession {
    pub session: SessionId,
    /// The last renewal that the client received. `None` means that `updates` lists all of its locks.
    pub acknowledged: Option<RenewalId>,
    pub updates: Vec<LayoutLockUpdate>,
    /// Shortens the wait to `PAGE_LEASE_POLL_INTERVAL`, except within a [`PollSession`].
    pub uses_page_leases: bool,
    /// The session's client, if that can be a successor of the one that has opened it.
    pub successor: Option<ClientId>,
}

impl RenewSession {
    /// Returns the longest time for which the leader holds this as a request of its own.
    pub fn get_max_hold(&self) -> Duration {
        if self.uses_page_leases { PAGE_LEASE_POLL_INTERVAL } else { SESSION_POLL_INTERVAL }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenewalId {
    pub leader_term: u64,
    pub number: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Renewal {
    /// `None` from a leader that does not know this client's locks: the client must reassert all.
    pub id: Option<RenewalId>,
    /// Files whose layout is now at this generation, above the client's lock.
    pub revocations: Vec<(FileId, Generation)>,
    /// Files whose update was ignored. The client sends its current lock on each again.
    pub unsettled_files: Vec<FileId>,
    /// The page leases from before each generation are not extended. Repeated until an update leaves them out.
    pub page_recalls: Vec<(FileId, Generation)>,
    pub quota_revision: super::QuotaRevision,
    /// The leader's, which the times of writes follow.
    pub wall_time: Option<stripefs_layout::Timestamp>,
}

/// Combines a client's periodic requests. The leader holds it until it has a recall or a revocation for the client.
/// The previous release answers it with `InvalidRequest`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollSession {
    pub renewal: RenewSession,
    pub leases: Option<super::RenewLeases>,
    pub reports: SessionReports,
    /// The leader limits it to `SESSION_POLL_INTERVAL`, and replies up to 50 ms sooner or later.
    pub max_hold: Duration,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SessionReports {
    pub activity: Option<ReportActivity>,
    pub slow_calls: Option<ReportSlowCalls>,
    pub jobs: Option<ReportJobs>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PollReply {
    pub renewal: Renewal,
    pub leases: Option<super::LeaseRenewal>,
    /// One for each row of [`SessionReports::jobs`].
    pub allotments: Vec<super::JobAllotment>,
    /// The session and all leases count from this long after the request's arrival.
    pub lease_offset: Duration,
    /// The leader had no reason for an early reply.
    pub has_timed_out: bool,
    pub cluster_version: ClusterVersion,
    /// Changes with the replies to [`ListMetadataAddresses`] and `ListRevokedNames`.
    pub membership_digest: u64,
    /// The clients whose requests have recently waited in the leader's queue.
    pub waiting_client_count: u32,
}

/// Ends the hold of the session's [`PollSession`], or of its next one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WakePoll {
    pub session: SessionId,
}

/// Ends the writers' wait for these of [`Renewal::page_recalls`], sooner than the next renewal can. The client uses no
/// lease from before each generation, and never will, so the request may be delayed or repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcknowledgePageRecalls {
    pub session: SessionId,
    pub recalls: Vec<(FileId, Generation)>,
}

/// Returns the layout for reading, with a page lease if the leader can grant one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AcquirePageLease {
    pub session: SessionId,
    pub file: FileId,
    pub permit: Option<crate::OpenPermit>,
}

/// Answered once no session but `session` can use a page lease of the leader from an earlier generation of `file`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitForPageRecalls {
    pub session: Option<SessionId>,
    pub file: FileId,
}

/// Postpones the truncates, time changes and swaps of `file` for `duration`, up to a limit, because they follow each
/// other faster than the sender can finish a call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldGeneration {
    pub file: FileId,
    pub duration: Duration,
}

/// Releases all of the session's locks or, if it has expired, the open files that are retained for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseSession {
    pub session: SessionId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetFileLock {
    pub id: RequestId,
    pub file: FileId,
    pub lock: FileLock,
    /// Waits up to a second for conflicting locks. After `WouldBlock` the client asks again.
    pub waits: bool,
}

/// Returns a lock that conflicts with `lock`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TestFileLock {
    pub file: FileId,
    pub lock: FileLock,
}
