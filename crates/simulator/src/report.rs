//! The result of a run.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;

use crate::platform::Executor;

/// A broken guarantee. Offsets and sizes in the text count cells of 8 KiB.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("not linearizable: {0}")]
    NotLinearizable(String),
    #[error("wrong size: {0}")]
    WrongSize(String),
    #[error("a mount caches what a returned change has replaced: {0}")]
    StalePage(String),
    #[error("stale metadata: {0}")]
    StaleMetadata(String),
    #[error("a lock did not exclude another writer: {0}")]
    LockNotExclusive(String),
    #[error("torn data: {0}")]
    TornData(String),
    #[error("acknowledged before it was durable on enough servers: {0}")]
    NotDurable(String),
    #[error("a live reference lacks fragments: {0}")]
    LostFragments(String),
    #[error("a migration changed the attributes: {0}")]
    AttributesChanged(String),
    #[error("wrong file time: {0}")]
    WrongTime(String),
    #[error("a release left a damaged copy as the only one: {0}")]
    DamagedRelease(String),
    #[error("wrong status: {0}")]
    WrongStatus(String),
    #[error("acknowledged data is unreadable on a full cluster: {0}")]
    UnreadableWhenFull(String),
    #[error("storage server {0} took data after its drain had finished")]
    DrainedServerHasData(String),
    #[error("a write failed after a deletion had returned space: {0}")]
    FullAfterDeletion(String),
    #[error("a clone has replaced the running server {0}")]
    CloneAdmitted(String),
    #[error("a restore of the metadata is wrong: {0}")]
    WrongRestore(String),
    #[error("an imported file is wrong: {0}")]
    WrongImport(String),
    #[error("the trash is wrong: {0}")]
    WrongTrash(String),
    #[error("a purge has taken a file that was in use: {0}")]
    WrongPurge(String),
    #[error("unexpected error: {0}")]
    UnexpectedError(String),
    #[error("a single fault stalled a call for over 5 s: {0}")]
    SlowCall(String),
    #[error("the cost of idle files grows with their number: {0}")]
    IdleCost(String),
    #[error("the load stays up after its trigger has ended: {0}")]
    PersistentLoad(String),
    #[error("an overloaded server completes under 80% of its peak: {0}")]
    LowThroughput(String),
    #[error("a running server has lost its role: {0}")]
    NeedlessFailover(String),
    #[error("no progress without faults: {0}")]
    NoProgress(String),
    #[error("the replicas do not converge: {0}")]
    Divergence(String),
    #[error("panic: {0}")]
    Panic(String),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub seed: u64,
    pub result: Result<(), Violation>,
    /// A hash of every scheduling decision, request and client result.
    pub digest: u64,
    pub simulated_time: Duration,
    /// The longest client call while only one fault at a time was injected.
    pub slowest_call: Duration,
    /// How often each kind of call, fault and outcome occurred.
    pub counters: BTreeMap<String, u64>,
}

#[derive(Default)]
pub(crate) struct Recorder {
    result: OnceLock<Result<(), Violation>>,
    slowest_call: Mutex<Duration>,
    counters: Mutex<BTreeMap<String, u64>>,
}

impl Recorder {
    /// Only the first result counts.
    pub fn finish_run(&self, result: Result<(), Violation>) {
        let _ = self.result.set(result);
    }

    pub fn report_violation(&self, violation: Violation) {
        self.finish_run(Err(violation));
    }

    pub fn is_finished(&self) -> bool {
        self.result.get().is_some()
    }

    pub fn count_event(&self, category: &str, kind: impl Debug) {
        self.add_count(format!("{category} {kind:?}"), 1);
    }

    pub fn add_count(&self, name: String, count: u64) {
        *self.counters.lock().entry(name).or_default() += count;
    }

    pub fn record_call_duration(&self, duration: Duration) {
        let mut slowest_call = self.slowest_call.lock();
        *slowest_call = duration.max(*slowest_call);
    }

    pub fn create_report(&self, seed: u64, executor: &Executor) -> Report {
        Report {
            seed,
            result: self.result.get().cloned().expect("the run has finished"),
            digest: executor.get_digest(),
            simulated_time: executor.get_time(),
            slowest_call: *self.slowest_call.lock(),
            counters: self.counters.lock().clone(),
        }
    }
}
