//! Durations that more than one kind of node must agree on, or on which the stall limit or a lease depends. The build
//! fails unless they have the relations at the end of this file.

use std::time::Duration;

/// A migration or a single failure stalls a call for less than this.
pub const STALL_LIMIT: Duration = Duration::from_secs(5);
/// Leases and write deadlines are safe while any two boot clocks differ in rate by less than this.
pub const MAX_CLOCK_RATE_ERROR: f64 = 0.05;
/// The interval between a storage server's heartbeats.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A peer that sends nothing for this long, while it owes an answer, is unreachable.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(1000);
/// A metadata replica starts an election after between half of this and this, once its leader's lease of the same length has ended.
pub const MAX_ELECTION_TIMEOUT: Duration = Duration::from_millis(500);
/// A poll shows no sign of life for this long. After that `SILENCE_TIMEOUT` applies to it.
pub const POLL_QUIET_DURATION: Duration = Duration::from_millis(1250);

/// The leader refuses a request that has not started by then, so no backlog outlasts its cause by more than this.
pub const MAX_LEADER_QUEUE_TIME: Duration = STALL_LIMIT.checked_div(2).unwrap();
/// How long after it is sent or extended a write attempt can still get a version.
pub const WRITE_ATTEMPT_LIFETIME: Duration = Duration::from_secs(4);
/// The interval at which a waiting client extends an attempt's deadline. The rest of the lifetime is left for that to arrive.
pub const DEADLINE_EXTENSION_INTERVAL: Duration = Duration::from_millis(1500);
/// The library returns a retryable error once data has been unreachable for this long.
pub const UNREACHABLE_TIMEOUT: Duration = STALL_LIMIT;
/// How long a write waits while the controller still expects to make room for it.
pub const NO_SPACE_TIMEOUT: Duration = Duration::from_secs(4);
/// A session expires when one leader has not heard from it for this long.
pub const SESSION_TIMEOUT: Duration = Duration::from_secs(30);
/// The longest time for which the leader holds a session renewal that has nothing to report.
pub const SESSION_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long after a renewal a change waits for a client that does not return its read leases.
pub const LEASE_DURATION: Duration = Duration::from_millis(1500);
/// A client asks for the reply to its poll this long before its read leases expire.
pub const LEASE_RENEWAL_MARGIN: Duration = Duration::from_millis(600);
/// The longest time for which the leader holds a separate renewal of read leases that has no recall to report.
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
/// Replaces `SESSION_POLL_INTERVAL` for a separate renewal of a client that uses page leases of the leader.
pub const PAGE_LEASE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The interval at which the subscriptions of a page lease are extended.
pub const SUBSCRIPTION_INTERVAL: Duration = Duration::from_millis(400);
/// The leader answers a truncate after this wait for page leases. Its client then waits for the rest of them, beside
/// those at coordinators.
pub const TRUNCATE_RECALL_TIMEOUT: Duration = Duration::from_millis(250);
/// A call gets a keepalive at the first tick after this. More of them would add load to a busy server.
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(350);
/// On a congested link, one of many connections can lose four retransmissions in a row. Failing its calls would send their
/// data again, and blame a healthy peer.
pub const CONGESTION_TIMEOUT: Duration = Duration::from_millis(3500);
/// How much later than the leader's hold time a renewal may return before it is overdue.
pub const RENEWAL_SLACK: Duration = Duration::from_millis(300);
/// A holder subscribes by itself once the shared subscriptions would protect it for less than this.
pub const SHARED_SUBSCRIPTION_RESERVE: Duration = Duration::from_millis(1250);
/// Well below the time for which other mounts wait past the end of a lease.
pub const LOST_LEASE_TIMEOUT: Duration = Duration::from_millis(250);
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
/// A client relies on its estimate of the cluster clock for this long after a renewal's reply. The previous release's
/// writers wait only 2 s after a step.
pub const CLOCK_ESTIMATE_LIFETIME: Duration = Duration::from_millis(1500);
/// The same from the renewal's request, because the reply may have been delayed since before a step.
pub const CLOCK_REQUEST_LIFETIME: Duration = Duration::from_millis(2300);
/// This long after a step of the cluster clock, no client relies on an estimate from before it.
pub const CLOCK_STEP_DURATION: Duration = Duration::from_millis(2500);

/// Fails the build unless the sum of `parts` is below `limit`, also if the two are measured on different clocks.
const fn assert_fits(parts: &[Duration], limit: Duration) {
    let (mut sum, mut index) = (0.0, 0);
    while index < parts.len() {
        sum += parts[index].as_secs_f64();
        index += 1;
    }
    assert!(sum < limit.as_secs_f64() * (1.0 - MAX_CLOCK_RATE_ERROR), "the sum of parts exceeds limit");
}

const _: () = {
    // A live peer is not taken for a silent one, even if a heartbeat or a keepalive is late by a whole interval.
    assert_fits(&[HEARTBEAT_INTERVAL, HEARTBEAT_INTERVAL, HEARTBEAT_DELAY_THRESHOLD], SILENCE_TIMEOUT);
    assert_fits(&[KEEPALIVE_INTERVAL, KEEPALIVE_INTERVAL], SILENCE_TIMEOUT);
    assert_fits(&[WORKER_HEARTBEAT_INTERVAL, WORKER_HEARTBEAT_INTERVAL], WORKER_SILENCE_TIMEOUT);
    // An idle renewal returns before its connection is checked.
    assert_fits(&[SESSION_POLL_INTERVAL], POLL_QUIET_DURATION);
    // An estimate of the cluster clock outlasts an idle renewal, and ends before the wait that follows a step.
    assert_fits(&[SESSION_POLL_INTERVAL, RENEWAL_SLACK], CLOCK_ESTIMATE_LIFETIME);
    assert_fits(&[SESSION_POLL_INTERVAL, SESSION_POLL_INTERVAL], CLOCK_REQUEST_LIFETIME);
    assert_fits(&[CLOCK_REQUEST_LIFETIME], CLOCK_STEP_DURATION);

    // What a call waits for after a single failure. The first is a machine with the leader and a storage server.
    assert_fits(&[SILENCE_TIMEOUT, MAX_ELECTION_TIMEOUT, MAX_ELECTION_TIMEOUT, SILENCE_TIMEOUT], STALL_LIMIT);
    assert_fits(&[MAX_ELECTION_TIMEOUT, MAX_ELECTION_TIMEOUT, LEASE_DURATION], STALL_LIMIT);
    assert_fits(&[MAX_ELECTION_TIMEOUT, MAX_ELECTION_TIMEOUT, PAGE_LEASE_DURATION], STALL_LIMIT);
    assert_fits(&[MAX_ELECTION_TIMEOUT, MAX_ELECTION_TIMEOUT, CLOCK_STEP_DURATION], STALL_LIMIT);
    assert_fits(&[SILENCE_TIMEOUT, PAGE_LEASE_DURATION], STALL_LIMIT);
    assert_fits(&[SILENCE_TIMEOUT, CONGESTION_TIMEOUT], STALL_LIMIT);
    assert_fits(&[WRITE_ATTEMPT_LIFETIME], STALL_LIMIT);
    assert_fits(&[NO_SPACE_TIMEOUT], STALL_LIMIT);

    // A holder renews in time. A lease counts from the end of the last poll, so it must cover one.
    assert_fits(&[crate::metadata::LIMITED_REPORT_INTERVAL, LEASE_RENEWAL_MARGIN], LEASE_DURATION);
    assert_fits(&[SESSION_POLL_INTERVAL, RENEWAL_SLACK, PAGE_LEASE_MARGIN], PAGE_LEASE_DURATION);
    assert_fits(&[SESSION_POLL_INTERVAL, WORKER_SILENCE_TIMEOUT, PAGE_LEASE_MARGIN], PAGE_LEASE_DURATION);
    // With separate renewals it counts from the request, so it must cover two.
    assert_fits(&[LEASE_POLL_INTERVAL, LEASE_POLL_INTERVAL], LEASE_DURATION);
    assert_fits(
        &[PAGE_LEASE_POLL_INTERVAL, PAGE_LEASE_POLL_INTERVAL, RENEWAL_SLACK, PAGE_LEASE_MARGIN],
        PAGE_LEASE_DURATION,
    );
    assert_fits(
        &[SUBSCRIPTION_INTERVAL, SHARED_SUBSCRIPTION_RESERVE, PAGE_LEASE_MARGIN],
        PAGE_LEASE_DURATION,
    );
    assert_fits(&[DEADLINE_EXTENSION_INTERVAL, DEADLINE_EXTENSION_INTERVAL], WRITE_ATTEMPT_LIFETIME);
    // A single failure ends neither a session nor the lease of a read-only primary.
    assert_fits(&[SESSION_POLL_INTERVAL, SESSION_POLL_INTERVAL, STALL_LIMIT], SESSION_TIMEOUT);
    assert_fits(&[HEARTBEAT_INTERVAL, STALL_LIMIT], READ_ONLY_LEASE);

    // A mount drops its pages while writers still wait for it, also if its worker hangs just before a renewal.
    assert_fits(&[LOST_LEASE_TIMEOUT], PAGE_LEASE_MARGIN);
    assert_fits(
        &[PAGE_LEASE_POLL_INTERVAL, PAGE_LEASE_POLL_INTERVAL, WORKER_SILENCE_TIMEOUT, PAGE_LEASE_MARGIN],
        PAGE_LEASE_DURATION,
    );
};
