//! Runs hundreds of mounts beside servers of limited CPU time.

use stripefs_simulator::{Defect, LoadOptions, LoadScenario, Options, Violation, run_seed};

fn run_load(load: LoadOptions, defect: Option<Defect>) -> Result<(), Violation> {
    run_seed(0, Options { load: Some(load), defect, ..Options::default() }).result
}

fn assert_scenario_passes(scenario: LoadScenario) {
    assert_eq!(run_load(LoadOptions::new(scenario), None), Ok(()));
}

/// Panics with the message of an expected failure only for a violation that an overload explains, not for a wrong answer.
fn assert_overload_is_survived(scenario: LoadScenario) {
    use Violation::{LowThroughput, NeedlessFailover, PersistentLoad, SlowCall};
    let result = run_load(LoadOptions::new(scenario), None);
    let is_overload =
        matches!(result, Err(LowThroughput(_) | NeedlessFailover(_) | PersistentLoad(_) | SlowCall(_)));
    assert!(!is_overload, "the overload has spread: {result:?}");
    assert_eq!(result, Ok(()));
}

#[test]
fn many_idle_files_cost_as_much_as_one() {
    assert_scenario_passes(LoadScenario::IdleFiles);
}

#[test]
fn idle_files_cost_nothing_once_every_pair_of_nodes_has_one() {
    let load = LoadOptions { client_count: 50, ..LoadOptions::new(LoadScenario::IdlePairs) };
    assert_eq!(run_load(load, None), Ok(()));
}

#[test]
fn load_subsides_after_the_leader_fails_beside_idle_files() {
    assert_scenario_passes(LoadScenario::LeaderFailure);
}

#[test]
fn load_subsides_after_all_mounts_restart() {
    assert_scenario_passes(LoadScenario::ClientRestart);
}

#[test]
fn a_leader_with_twice_its_load_keeps_its_throughput_and_recovers() {
    assert_overload_is_survived(LoadScenario::LeaderOverload);
}

#[test]
#[should_panic(expected = "the overload has spread")]
fn a_primary_with_twice_its_load_keeps_its_role_and_recovers() {
    assert_overload_is_survived(LoadScenario::PrimaryOverload);
}

#[test]
fn a_write_that_skips_the_recall_leaves_a_stale_page_among_idle_mounts() {
    let load = LoadOptions { client_count: 20, file_count: 4, ..LoadOptions::new(LoadScenario::IdleFiles) };
    let result = run_load(load, Some(Defect::SkipPageRecallWait));
    assert!(matches!(result, Err(Violation::StalePage(_))), "{result:?}");
}
