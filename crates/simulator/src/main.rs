//! Runs seeds of the deterministic simulator.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::{ArgGroup, Parser};
use stripefs_simulator::{Defect, Fault, LoadOptions, LoadScenario, Options, run_seeds};

/// Simulates a cluster under faults, and checks its guarantees. Exits with status 1 if a seed fails.
#[derive(Parser)]
#[command(group = ArgGroup::new("selection").required(true))]
struct Arguments {
    /// Runs the seeds from START up to but excluding END, on all cores
    #[arg(long, group = "selection", value_name = "START..END", value_parser = parse_range)]
    seeds: Option<Range<u64>>,
    /// Runs one seed
    #[arg(long, group = "selection", value_parser = clap::value_parser!(u64).range(..u64::MAX))]
    seed: Option<u64>,
    /// Prints every call, message and fault of --seed
    #[arg(long, conflicts_with = "seeds")]
    trace: bool,
    /// Prints how often each kind of call and fault occurred
    #[arg(long)]
    counters: bool,
    /// Removes a safety rule, to test the checkers
    #[arg(long, value_parser = Defect::create_parser())]
    defect: Option<Defect>,
    /// Sweeps coded files many times a second, so that fences overtake the writes in flight
    #[arg(long)]
    frequent_sweeps: bool,
    /// Injects only this kind of fault, several at a time
    #[arg(long)]
    fault: Option<Fault>,
    /// Fills the cluster in every seed, instead of in some
    #[arg(long)]
    fill: bool,
    /// Saturates the links, and makes one server at a time slow or dead
    #[arg(long, conflicts_with = "fault")]
    overload: bool,
    /// Loses the metadata, restores backups, and compares every file with a model
    #[arg(long, conflicts_with_all = ["fault", "fill", "overload"])]
    restore: bool,
    /// Restores a backup that precedes the publication of an import, and then repeats or removes that import
    #[arg(long, conflicts_with_all = ["fault", "fill", "overload", "restore"])]
    restore_import: bool,
    /// Runs 200 caching clients beside servers of limited CPU time
    #[arg(long, value_name = "SCENARIO", conflicts_with_all = ["fault", "fill", "overload", "restore", "restore_import"])]
    load: Option<LoadScenario>,
    /// Gives --load 3,000 clients that each hold 100 files of 33 objects
    #[arg(long, requires = "load")]
    full_size: bool,
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let range = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    range
        .filter(|range| !range.is_empty())
        .ok_or("expected START..END with START below END, such as 0..1000".into())
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let seeds = arguments.seeds.or(arguments.seed.map(|seed| seed..seed + 1)).unwrap_or_default();
    let options = Options {
        prints_trace: arguments.trace,
        defect: arguments.defect,
        sweeps_frequently: arguments.frequent_sweeps,
        fault: arguments.fault,
        fills_cluster: arguments.fill,
        is_overloaded: arguments.overload,
        restores_metadata: arguments.restore,
        restores_import: arguments.restore_import,
        load: arguments
            .load
            .map(LoadOptions::new)
            .map(|load| if arguments.full_size { load.with_full_size() } else { load }),
    };
    let (start, seed_count) = (Instant::now(), seeds.end - seeds.start);
    let (mut failure_count, mut simulated_time, mut slowest_call) =
        (0, Duration::ZERO, (Duration::ZERO, seeds.start));
    let mut counters: BTreeMap<String, u64> = BTreeMap::new();
    run_seeds(seeds, options, |report| {
        if let Err(violation) = &report.result {
            failure_count += 1;
            println!("seed {} failed at {:.3?}: {violation}", report.seed, report.simulated_time);
        }
        simulated_time += report.simulated_time;
        slowest_call = slowest_call.max((report.slowest_call, report.seed));
        report.counters.into_iter().for_each(|(name, count)| *counters.entry(name).or_default() += count);
        ControlFlow::Continue(())
    });
    if arguments.counters {
        counters.iter().for_each(|(name, count)| println!("{count:>12} {name}"));
    }
    println!(
        "{failure_count} of {seed_count} seeds failed; simulated {simulated_time:.0?} in {:.1?}; slowest call under a single fault: {:.2?} (seed {})",
        start.elapsed(),
        slowest_call.0,
        slowest_call.1,
    );
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
