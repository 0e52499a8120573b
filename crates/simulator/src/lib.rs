//! A deterministic simulator of a whole cluster.
//!
//! The production storage server, controller, metadata service and client run unchanged on simulated
//! clocks, networks and disks. One seed decides the cluster's shape, the workload, the faults and every
//! scheduling choice, so it replays one run exactly.
//!
//! | Module | Job |
//! |---|---|
//! | `platform` | The executor, the network and the disks |
//! | `cluster`, `election` | The servers, and a model of Raft's elections |
//! | `workload`, `administration`, `coding` | What clients and administrators do |
//! | `faults`, `object_loss`, `old_state` | What goes wrong |
//! | `space` | Disks that fill up |
//! | `upgrade` | The finalization of an upgrade |
//! | `scenario` | The phases of a run |
//! | `restore` | The phases and the model of a run that restores the metadata |
//! | `load` | Runs with hundreds of clients, and servers of limited CPU time |
//! | `history`, `checks` | What clients saw, and whether it is allowed |

mod administration;
mod checks;
mod cluster;
mod coding;
mod defect;
mod election;
mod faults;
mod hidden_disks;
mod history;
mod load;
mod object_loss;
mod old_state;
mod overload;
mod platform;
mod previous_leases;
mod report;
mod restore;
mod scenario;
mod space;
mod upgrade;
mod workload;

use std::ops::{ControlFlow, Range};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

pub use defect::Defect;
pub use faults::Fault;
pub use load::{LoadOptions, LoadScenario};
use parking_lot::Mutex;
pub use report::{Report, Violation};
use stripefs_protocol::defect::INJECTED_DEFECT;

use crate::platform::{Executor, create_trace_subscriber};
use crate::report::Recorder;

/// The scenario is one future, whose frames exceed the default of 2 MiB in a release build.
const STACK_BYTES: usize = 16 << 20;
/// Ends a run whose tasks are busy for all of a long timeout.
const MAX_POLLS_PER_RUN: u64 = 30_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Prints every call, message and fault to standard output.
    pub prints_trace: bool,
    pub defect: Option<Defect>,
    /// Sweeps coded files many times a second, so that fences overtake the writes and fills in flight.
    pub sweeps_frequently: bool,
    /// Injects only this kind of fault, several at a time.
    pub fault: Option<Fault>,
    /// Fills the cluster in every seed, instead of in some.
    pub fills_cluster: bool,
    /// Saturates the links, and makes one server at a time slow or dead.
    pub is_overloaded: bool,
    /// Loses and restores the metadata, instead of the usual rounds.
    pub restores_metadata: bool,
    /// Restores a backup that precedes the publication of an import, instead of the usual rounds.
    pub restores_import: bool,
    /// Runs many clients beside servers of limited CPU time, instead of the usual rounds.
    pub load: Option<LoadOptions>,
}

/// Runs one seed on a thread of its own.
pub fn run_seed(seed: u64, options: Options) -> Report {
    run_seed_on_thread(seed, options, Arc::default())
}

fn run_seed_on_thread(seed: u64, options: Options, is_cancelled: Arc<AtomicBool>) -> Report {
    // The thread's name puts the seed into the message of a panic.
    let thread = std::thread::Builder::new()
        .name(format!("seed {seed}"))
        .stack_size(STACK_BYTES)
        .spawn(move || run_seed_until_cancelled(seed, options, &is_cancelled));
    thread.expect("cannot start a thread").join().expect("run_seed catches panics")
}

/// The report means nothing once `is_cancelled` is set.
fn run_seed_until_cancelled(seed: u64, options: Options, is_cancelled: &AtomicBool) -> Report {
    INJECTED_DEFECT.set(options.defect.and_then(Defect::get_coding_defect));
    let (executor, recorder) = (Executor::new(seed), Arc::new(Recorder::default()));
    let _subscriber =
        options.prints_trace.then(|| tracing::subscriber::set_default(create_trace_subscriber(&executor)));
    let result = catch_unwind(AssertUnwindSafe(|| {
        let start_scenario = if options.restores_metadata || options.restores_import {
            restore::start_scenario
        } else if options.load.is_some() {
            load::start_scenario
        } else {
            scenario::start_scenario
        };
        start_scenario(&executor, &recorder, options);
        let size_factor = options.load.map_or(1, |load| (load.client_count * load.file_count).div_ceil(2000));
        executor
            .run_until(MAX_POLLS_PER_RUN * size_factor as u64, || {
                recorder.is_finished() || is_cancelled.load(Ordering::Relaxed)
            })
            .map_err(|reason| Violation::NoProgress(reason.into()))
    }));
    let result = result.unwrap_or_else(|payload| {
        let message =
            payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
        Err(Violation::Panic(message.unwrap_or_default().to_owned()))
    });
    recorder.finish_run(result);
    let report = recorder.create_report(seed, &executor);
    executor.shut_down();
    report
}

/// Runs `seeds` on all cores, until `handle_report` breaks. Reports arrive in no fixed order.
pub fn run_seeds(
    seeds: Range<u64>,
    options: Options,
    handle_report: impl FnMut(Report) -> ControlFlow<()> + Send,
) {
    let (seeds, handle_report) = (Mutex::new(seeds), Mutex::new(handle_report));
    let is_cancelled = Arc::new(AtomicBool::new(false));
    let take_seed = || seeds.lock().next().filter(|_| !is_cancelled.load(Ordering::Relaxed));
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let report = run_seed_on_thread(seed, options, is_cancelled.clone());
                    if !is_cancelled.load(Ordering::Relaxed) && handle_report.lock()(report).is_break() {
                        is_cancelled.store(true, Ordering::Relaxed);
                    }
                }
            });
        }
    });
}
