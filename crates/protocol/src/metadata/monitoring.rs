//! What nodes report about their load, and how administrators query it and the clients.
//!
//! Every node reports to the leader only, which keeps the latest report of each in memory.

use std::net::SocketAddr;
use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stripefs_layout::{BootTime, FileId, ServerId, SessionId};

use super::{FileLock, LayoutLock};

/// The interval between the reports of a server, and of a client that is not idle.
pub const REPORT_INTERVAL: Duration = Duration::from_secs(2);

/// Completed calls of programs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub read_count: u64,
    pub write_count: u64,
    /// Every call other than a read or a write.
    pub metadata_count: u64,
}

impl Activity {
    pub fn to_array(self) -> [u64; 5] {
        [self.read_bytes, self.written_bytes, self.read_count, self.write_count, self.metadata_count]
    }

    pub fn from_array(values: [u64; 5]) -> Self {
        let [read_bytes, written_bytes, read_count, write_count, metadata_count] = values;
        Self { read_bytes, written_bytes, read_count, write_count, metadata_count }
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.read_bytes.saturating_add(self.written_bytes)
    }

    pub fn get_call_count(&self) -> u64 {
        self.read_count.saturating_add(self.write_count).saturating_add(self.metadata_count)
    }
}

impl AddAssign for Activity {
    fn add_assign(&mut self, other: Self) {
        let (first, second) = (self.to_array(), other.to_array());
        *self = Self::from_array(std::array::from_fn(|index| first[index].saturating_add(second[index])));
    }
}

/// What an [`Activity`] is attributed to. `None` is unknown, or the sum of those that did not fit a report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ActivitySource {
    pub uid: Option<u32>,
    /// A Slurm job ID.
    pub job: Option<u32>,
    pub file: Option<FileId>,
}

/// Replaces the session's previous report. It is not repeated if it is lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportActivity {
    pub session: SessionId,
    pub duration: Duration,
    pub rows: Vec<(ActivitySource, Activity)>,
}

impl ReportActivity {
    pub const MAX_ROW_COUNT: usize = 129;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ActivityGrouping {
    Client,
    User,
    File,
    Job,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ActivityOrder {
    Bytes,
    Calls,
}

/// Returns the `limit` busiest groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetActivity {
    pub grouping: ActivityGrouping,
    pub order: ActivityOrder,
    pub limit: u16,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActivityGroup {
    /// A session ID, user ID, file ID or job ID. `None` has what is attributed to none.
    pub id: Option<u64>,
    /// The user, if the group has only one.
    pub uid: Option<u32>,
    pub client_count: u32,
    /// Per second.
    pub rate: Activity,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ActivitySummary {
    /// Per second, including the groups beyond the limit.
    pub total_rate: Activity,
    pub active_client_count: u64,
    pub group_count: u64,
    pub groups: Vec<ActivityGroup>,
}

/// What a call of a program has waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum DelayCause {
    /// Flow control, a connection, or a batch or a read-ahead of the same client.
    #[error("queue")]
    Queue,
    /// A request to a storage server is unanswered, or was in the network.
    #[error("server")]
    Server,
    /// A storage server has held a request, for its own disk or for the other copies.
    #[error("disk")]
    Disk,
    /// The time after a refusal or a lost connection, including the wait for a failover.
    #[error("retry")]
    Retry,
    /// The grant, renewal or recall of a lease.
    #[error("lease")]
    Lease,
    #[error("metadata")]
    Metadata,
    /// Anything else, such as the client's CPU, its kernel or its other calls on the file.
    #[error("client")]
    Client,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelayPart {
    pub cause: DelayCause,
    /// The name of a storage server, or its address if the client has never reached it.
    pub server: Option<String>,
    pub duration: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowCall {
    /// A later report of the same call replaces this one.
    pub number: u64,
    pub name: String,
    pub file: Option<FileId>,
    pub duration: Duration,
    /// It had not returned when it was reported.
    pub is_waiting: bool,
    /// The longest first.
    pub parts: Vec<DelayPart>,
}

impl SlowCall {
    pub const MAX_PART_COUNT: usize = 6;

    pub fn format_parts(&self) -> String {
        let format_part = |DelayPart { cause, server, duration }: &DelayPart| match server {
            Some(server) => format!("{cause} {:.2} s ({server})", duration.as_secs_f64()),
            None => format!("{cause} {:.2} s", duration.as_secs_f64()),
        };
        Vec::from_iter(self.parts.iter().map(format_part)).join(", ")
    }
}

/// The session's slowest calls since its last report. It is not repeated if it is lost. Needs version 5.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportSlowCalls {
    pub session: SessionId,
    pub calls: Vec<SlowCall>,
}

impl ReportSlowCalls {
    pub const MAX_CALL_COUNT: usize = 8;
}

/// Returns the slowest calls that were reported within [`Self::MAX_AGE`], the slowest first. Needs version 5.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSlowCalls {
    pub limit: u16,
}

impl GetSlowCalls {
    pub const MAX_AGE: Duration = Duration::from_secs(60);
}

/// The file data that a storage server's targets have handled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub read_bytes: u64,
    pub read_count: u64,
    /// The time that the reads spent in the store.
    pub read_time: Duration,
    /// Writes of programs, counted on every copy.
    pub written_bytes: u64,
    pub write_count: u64,
    /// The time until the writes were durable.
    pub write_time: Duration,
    /// Stored for migrations, repairs and restores.
    pub copied_bytes: u64,
}

/// A process's connections to other nodes, and its totals since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkUsage {
    pub connection_count: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub sent_message_count: u64,
    pub received_message_count: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessUsage {
    pub cpu_time: Duration,
    pub resident_bytes: u64,
    pub descriptor_count: u64,
    pub network: NetworkUsage,
}

/// The totals of a storage server or a metadata replica since its process started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportNode {
    /// That of its credential.
    pub name: String,
    pub address: SocketAddr,
    /// `None` for a metadata replica.
    pub server: Option<ServerId>,
    /// The node's own clock.
    pub time: BootTime,
    pub process: ProcessUsage,
    pub traffic: Traffic,
}

/// Returns the nodes that have reported recently.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListNodes;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub latest: ReportNode,
    pub previous: Option<ReportNode>,
}

impl NodeStatus {
    /// Returns the increase per second of a counter between the two reports, or 0 if the node has restarted.
    pub fn compute_rate(&self, get_counter: fn(&Traffic) -> u64) -> u64 {
        let previous = self.previous.as_ref().filter(|previous| previous.time < self.latest.time);
        previous.map_or(0, |previous| {
            let increase = get_counter(&self.latest.traffic).saturating_sub(get_counter(&previous.traffic));
            (increase as f64 / (self.latest.time - previous.time).as_secs_f64()).round() as u64
        })
    }
}

/// Identifies a client to administrators. The client reports it, and nothing verifies it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientDescription {
    pub host_name: String,
    /// `None` for a program that uses the library.
    pub mount_point: Option<String>,
    pub pid: u32,
}

/// Returns the clients with the given sessions, or all of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListClients {
    pub sessions: Option<Vec<SessionId>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionState {
    Active,
    /// It has missed several renewals.
    Silent,
    /// It has not yet reported its layout locks to this leader.
    Recovering,
    /// It gets no further lease. Its locks remain until its last write has timed out.
    Expired,
    /// Like `Expired`, at an administrator's request.
    Evicted,
    /// It has ended, but its open files are kept for its client's return. Only a list of all sessions has these.
    Retained,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClientStatus {
    pub session: SessionId,
    /// Verified, unlike `description`.
    pub credential_name: String,
    pub description: ClientDescription,
    pub state: SessionState,
    /// The time since its last lease.
    pub silence: Duration,
    pub layout_lock_count: u64,
    /// Files on which it has `fcntl` or `flock` locks.
    pub locked_file_count: u64,
}

/// Returns the locks that match both filters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLocks {
    pub sessions: Option<Vec<SessionId>>,
    pub file: Option<FileId>,
}

impl ListLocks {
    /// The limit for each kind of lock.
    pub const MAX_LISTED_COUNT: usize = 20_000;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LockList {
    pub file_locks: Vec<(FileId, FileLock)>,
    pub layout_locks: Vec<(FileId, SessionId, LayoutLock)>,
    pub is_truncated: bool,
}

/// Refuses the session any further lease, so that it ends like one that expires. Succeeds if it has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EvictSession {
    pub session: SessionId,
}

/// Returns a part of the list of unfinished migrations, which has the running ones first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListMigrations {
    pub offset: u32,
    pub limit: u16,
}
