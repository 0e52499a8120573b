//! Durations that more than one kind of node must agree on.

use std::time::Duration;

/// Leases and write deadlines are safe while any two boot clocks differ in rate by less than this.
pub const MAX_CLOCK_RATE_ERROR: f64 = 0.05;
/// The interval between a storage server's heartbeats.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A peer that sends nothing for this long, while it owes an answer, is unreachable.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(1000);
/// A poll shows no sign of life for this long. After that `SILENCE_TIMEOUT` applies to it.
pub const POLL_QUIET_DURATION: Duration = Duration::from_millis(1250);
/// How long after it is sent or extended a write attempt can still get a version.
pub const WRITE_ATTEMPT_LIFETIME: Duration = Duration::from_secs(4);
/// The interval at which a waiting client extends an attempt's deadline. The rest of the lifetime is left for that to arrive.
pub const DEADLINE_EXTENSION_INTERVAL: Duration = Duration::from_millis(1500);
/// The library returns a retryable error once data has been unreachable for this long.
pub const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a write waits while the controller still expects to make room for it.
pub const NO_SPACE_TIMEOUT: Duration = Duration::from_secs(4);
/// A session expires when one leader has not heard from it for this long.
pub const SESSION_TIMEOUT: Duration = Duration::from_secs(30);
/// The longest time for which the leader holds a session renewal that has nothing to report.
pub const SESSION_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long after a renewal a change waits for a client that does not return its read leases.
pub const LEASE_DURATION: Duration = Duration::from_millis(1500);
/// The longest time for which the leader holds a renewal of read leases that has no recall to report.
pub const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(400);
/// The interval at which clients and storage servers ask for the addresses of the metadata replicas.
pub const MEMBERSHIP_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// The interval at which a mount's worker shows its supervisor that it runs.
pub const WORKER_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A mount's supervisor replaces a worker that is silent for this long, so that the next one can invalidate the
/// kernel's caches while writers still wait for them.
pub const WORKER_SILENCE_TIMEOUT: Duration = Duration::from_millis(800);
/// How long after a renewal a change waits for a mount that does not acknowledge the recall of a page lease.
pub const PAGE_LEASE_DURATION: Duration = Duration::from_millis(3500);
/// A mount starts to invalidate this long before its page lease expires.
pub const PAGE_LEASE_MARGIN: Duration = Duration::from_millis(750);
/// Replaces `SESSION_POLL_INTERVAL` while a client uses page leases of the leader.
pub const PAGE_LEASE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The interval at which the subscriptions of a page lease are extended.
pub const SUBSCRIPTION_INTERVAL: Duration = Duration::from_millis(400);
/// The leader answers a truncate after this wait for page leases. Its client then waits for the rest of them, beside
/// those at coordinators.
pub const TRUNCATE_RECALL_TIMEOUT: Duration = Duration::from_millis(250);
/// A heartbeat is late if its round trip and its timer's delay together take this long.
pub const HEARTBEAT_DELAY_THRESHOLD: Duration = Duration::from_millis(100);

/// The primary of a read-only write set serves reads for this long after the start of a heartbeat that the leader has accepted.
pub const READ_ONLY_LEASE: Duration = Duration::from_secs(8);

/// How often a storage server reports its version until the upgrade is finalized.
pub const SERVER_VERSION_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the least that any other clock advances while one clock advances by `duration`.
pub fn shorten_by_rate_error(duration: Duration) -> Duration {
    duration.mul_f64(1.0 - MAX_CLOCK_RATE_ERROR)
}

/// Two estimates of the cluster clock that differ by more than this show a step.
pub const CLOCK_TOLERANCE: Duration = Duration::from_millis(20);
