//! Explores every interleaving of a few calls on one file's size, on the production [`super::CacheState`].
//!
//! Any thread, task or timeout runs next, so each caller can be delayed for any time after its reply. The file has no
//! pages. `journal/kernel-size-model.md` lists what is transcribed and what is omitted.

mod callers;
mod fingerprint;
mod invariants;
mod remote;
mod requests;
mod scenario;
mod system;
mod tests;
mod updates;

use std::hash::{Hash, Hasher};

use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use stateright::{Checker, Model, Path, Property};

use self::fingerprint::compute_fingerprint;
use self::invariants::Invariant;
use self::scenario::{Fault, Scenario};
use self::system::System;

const PROPERTY_NAME: &str = "the invariants hold";

/// A number is a thread's index.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    RunCaller(usize),
    RefuseTruncate(usize),
    RunRemoteChange,
    RunUpdate,
    TimeOutUpdate,
    ExpireProbes,
    RunRefreshCall,
    ResolveLockCall,
    RunLockCall,
    FailRequest(usize),
    FailCommit(usize),
    FailEarlyRaise(usize),
    FailUpdateNotification,
    LoseLease,
    ReplaceWorker,
}

impl Action {
    fn find_fault(self) -> Option<Fault> {
        match self {
            Self::FailRequest(_) | Self::FailCommit(_) => Some(Fault::RequestFailure),
            Self::FailEarlyRaise(_) | Self::FailUpdateNotification => Some(Fault::NotificationFailure),
            Self::LoseLease => Some(Fault::LeaseLoss),
            Self::ReplaceWorker => Some(Fault::WorkerReplacement),
            _ => None,
        }
    }
}

/// The explored states by their fingerprints. Polling makes cycles, so a deadlock is no state without successors.
#[derive(Default)]
struct StateGraph {
    /// It omits the transitions by faults.
    predecessors: FxHashMap<u64, Vec<u64>>,
    finished_states: Vec<u64>,
}

impl StateGraph {
    /// Returns the states from which all calls can return and the mount can become idle.
    fn find_live_states(mut self) -> FxHashSet<u64> {
        let (mut live_states, mut pending_states) = (FxHashSet::default(), self.finished_states);
        while let Some(state) = pending_states.pop() {
            live_states.insert(state);
            pending_states.extend(self.predecessors.remove(&state).unwrap_or_default());
        }
        live_states
    }
}

#[derive(Clone, Debug, PartialEq)]
struct State {
    system: System,
    fingerprint: u64,
}

impl State {
    fn new(system: System) -> Self {
        Self { fingerprint: compute_fingerprint(&system), system }
    }
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.fingerprint.hash(hasher);
    }
}

struct SizeModel {
    scenario: Scenario,
    invariants: Vec<Invariant>,
    graph: Mutex<StateGraph>,
    /// If it is known, each other state counts as a violation.
    live_states: Option<FxHashSet<u64>>,
}

impl SizeModel {
    fn find_violation(&self, system: &System) -> Option<Invariant> {
        let mut invariants = self.invariants.iter().copied();
        (self.scenario.defects.is_empty() || system.matched_event_count == self.scenario.required_order.len())
            .then(|| invariants.find(|invariant| !system.satisfies_invariant(&self.scenario, *invariant)))?
    }
}

impl Model for SizeModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(System::new(&self.scenario))]
    }

    fn actions(&self, State { system, .. }: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for index in 0..system.callers.len() {
            actions.extend([
                RunCaller(index),
                RefuseTruncate(index),
                FailRequest(index),
                FailCommit(index),
                FailEarlyRaise(index),
            ]);
        }
        actions.extend([RunRemoteChange, RunUpdate, TimeOutUpdate, ExpireProbes, RunRefreshCall]);
        actions.extend([ResolveLockCall, RunLockCall, FailUpdateNotification, LoseLease, ReplaceWorker]);
        let possible_fault = self.scenario.fault.filter(|_| !system.has_had_fault);
        actions.retain(|action| action.find_fault().is_none_or(|fault| Some(fault) == possible_fault));
    }

    fn next_state(&self, State { system, fingerprint }: &State, action: Action) -> Option<State> {
        let (scenario, is_fault) = (&self.scenario, action.find_fault().is_some());
        let mut next = System { violation: None, ..system.clone() };
        match action {
            Action::RunCaller(index) => next.run_caller(scenario, index),
            Action::RefuseTruncate(index) => next.refuse_truncate(scenario, index),
            Action::RunRemoteChange => next.run_remote_change(scenario),
            Action::RunUpdate => next.run_update(scenario),
            Action::TimeOutUpdate => next.time_out_update(scenario),
            Action::ExpireProbes => next.expire_probes(),
            Action::RunRefreshCall => next.run_refresh_call(),
            Action::ResolveLockCall => next.resolve_lock_call(),
            Action::RunLockCall => next.run_lock_call(),
            Action::FailRequest(index) => next.fail_request(scenario, index),
            Action::FailCommit(index) => next.fail_commit(scenario, index),
            Action::FailEarlyRaise(index) => next.fail_early_raise(scenario, index),
            Action::FailUpdateNotification => next.fail_update_notification(scenario),
            Action::LoseLease => next.lose_lease(scenario),
            Action::ReplaceWorker => next.replace_worker(scenario),
        }?;
        next.has_had_fault |= is_fault;
        next.end_action(scenario);
        let (mut graph, next) = (self.graph.lock(), State::new(next));
        graph.predecessors.entry(next.fingerprint).or_default().extend((!is_fault).then_some(*fingerprint));
        graph.finished_states.extend(next.system.is_finished(scenario).then_some(next.fingerprint));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROPERTY_NAME, |model: &Self, State { system, fingerprint }: &State| {
            model.find_violation(system).is_none()
                && model.live_states.as_ref().is_none_or(|states| states.contains(fingerprint))
        })]
    }
}

/// A shortest path to a violation.
struct Counterexample {
    /// It is `None` if the path ends in a state from which some call or step can never end.
    invariant: Option<Invariant>,
    description: String,
}

fn describe_path(model: &SizeModel, path: Path<State, Action>) -> Counterexample {
    let invariant = model.find_violation(&path.last_state().system);
    let mut description = format!("{invariant:?} is violated in {:?}\n", model.scenario);
    for (State { system, .. }, action) in path.clone().into_vec() {
        let System { kernel, file_size, is_leased, update, refresh_call, lock_call, remote, .. } = &system;
        let phases = Vec::from_iter(system.callers.iter().map(|caller| &caller.phase));
        description += &format!(
            "  kernel {}, file {file_size}, bounds {:?}, lease {is_leased}, {update:?} {refresh_call:?} {lock_call:?} \
             {remote:?} {phases:?}\n{action:?}\n",
            kernel.size,
            system.state.get_size(),
        );
    }
    description += &format!("{:?}", path.last_state());
    Counterexample { invariant, description }
}

/// Returns the number of states, unless one violates one of `invariants` or has no path to the scenario's end.
fn explore_scenario(scenario: &Scenario, invariants: &[Invariant]) -> Result<usize, Counterexample> {
    let run_checker = |live_states| {
        let (scenario, invariants) = (scenario.clone(), invariants.to_vec());
        let model = SizeModel { scenario, invariants, graph: Mutex::default(), live_states };
        let checker = model.checker().spawn_bfs().join();
        match checker.discovery(PROPERTY_NAME) {
            Some(path) => Err(describe_path(checker.model(), path)),
            None => Ok((checker.unique_state_count(), std::mem::take(&mut *checker.model().graph.lock()))),
        }
    };
    let (state_count, graph) = run_checker(None)?;
    let live_states = graph.find_live_states();
    if live_states.len() < state_count {
        run_checker(Some(live_states))?;
    }
    Ok(state_count)
}
