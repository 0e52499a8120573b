//! Explores every interleaving of small reconfiguration scenarios, on the production state machine.
//!
//! Messages are delivered in any order or never, each record is flushed at any time, and the controller
//! takes the scenario's next step at any time. Timers only retransmit and report, so the model has none.

mod node;
mod system;

use node::{Node, NodeIndex};
use stateright::{Checker, HasDiscoveries, Model, Property};
use stripefs_replication::Defect;
use system::System;

/// A decision of the controller. The first node of a write set is its primary.
#[derive(Clone, Copy)]
enum Step {
    Reconfigure(&'static [NodeIndex]),
    /// Moves the object to these nodes once they are complete, and frees the others once it is active.
    Swap(&'static [NodeIndex]),
}

#[derive(Clone, Copy, Default)]
struct Scenario {
    node_count: usize,
    steps: &'static [Step],
    max_attempt_count: u8,
    max_read_count: u8,
    /// The node that may restart once, and whether its disk is then rolled back to empty.
    restart: Option<(NodeIndex, bool)>,
    defect: Option<Defect>,
    skips_swap_epoch_check: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Deliver(usize),
    Flush(NodeIndex),
    Write(NodeIndex),
    Read(NodeIndex),
    Restart(NodeIndex, bool),
    CatchUp { destination: NodeIndex, source: NodeIndex },
    ReportReady,
    TakeStep,
}

fn list_members(system: &System) -> impl Iterator<Item = NodeIndex> + '_ {
    system.configuration.write_set.iter().map(|member| member.location.replica.0 as usize)
}

impl Scenario {
    fn find_swap(&self) -> Option<&'static [NodeIndex]> {
        self.steps.iter().find_map(|step| if let Step::Swap(nodes) = step { Some(*nodes) } else { None })
    }

    fn can_take_step(&self, system: &System) -> bool {
        match self.steps.get(system.step_count) {
            Some(Step::Reconfigure(_)) => true,
            Some(Step::Swap(_)) if self.skips_swap_epoch_check => system.ready_epoch.is_some(),
            Some(Step::Swap(_)) => system.ready_epoch == Some(system.configuration.epoch),
            None => false,
        }
    }

    /// Returns whether the nodes that were not freed still hold the last acknowledged value.
    fn has_acknowledged_value(&self, system: &System) -> bool {
        let has_freed = system.step_count == self.steps.len() && system.is_activated;
        let is_kept = |index: &NodeIndex| {
            self.find_swap().filter(|_| has_freed).is_none_or(|kept| kept.contains(index))
        };
        (0..self.node_count)
            .filter(is_kept)
            .any(|index| system.nodes[index].durable.get_highest_value() >= system.acknowledged_value)
    }
}

impl Model for Scenario {
    type State = System;
    type Action = Action;

    fn init_states(&self) -> Vec<System> {
        vec![System::new(self.node_count, self.defect)]
    }

    fn actions(&self, system: &System, actions: &mut Vec<Action>) {
        actions.extend((0..system.network.len()).map(Action::Deliver));
        for (index, node) in system.nodes.iter().enumerate() {
            actions.extend((!node.unflushed.is_empty()).then_some(Action::Flush(index)));
            // Clients may hold any old route, so each node that believes that it leads gets requests.
            let state = node.replica.get_state();
            if state.activated_epoch == state.fenced_epoch
                && state.write_set.first().is_some_and(|first| first.location == node.options.location)
            {
                actions
                    .extend((system.attempt_count < self.max_attempt_count).then_some(Action::Write(index)));
                actions.extend(
                    (system.read_count < self.max_read_count && system.read_floor.is_none())
                        .then_some(Action::Read(index)),
                );
            }
        }
        for destination in
            list_members(system).filter(|index| !system.nodes[*index].replica.get_state().is_complete())
        {
            let sources = (0..self.node_count).filter(|source| *source != destination);
            actions.extend(sources.map(|source| Action::CatchUp { destination, source }));
        }
        let is_complete = |index: &NodeIndex| {
            system.nodes[*index].replica.get_complete_epoch() == Some(system.configuration.epoch)
        };
        if system.ready_epoch.is_none() && self.find_swap().is_some_and(|nodes| nodes.iter().all(is_complete))
        {
            actions.push(Action::ReportReady);
        }
        actions.extend(
            self.restart
                .filter(|_| system.crash_count == 0)
                .map(|(index, rolls_back)| Action::Restart(index, rolls_back)),
        );
        actions.extend(self.can_take_step(system).then_some(Action::TakeStep));
    }

    fn next_state(&self, system: &System, action: Action) -> Option<System> {
        let mut next = system.clone();
        match action {
            Action::Deliver(message_index) => next.deliver_message(message_index),
            Action::Flush(index) => next.update_node(index, Node::flush_record),
            Action::Write(index) => next.send_write(index),
            Action::Read(index) => next.send_read(index),
            Action::Restart(index, rolls_back) => next.restart_node(index, rolls_back),
            Action::CatchUp { destination, source } => {
                next.update_node(destination, |node| node.import_from(&system.nodes[source].visible));
            }
            Action::ReportReady => next.ready_epoch = Some(system.configuration.epoch),
            Action::TakeStep => {
                let (Step::Reconfigure(write_set) | Step::Swap(write_set)) = self.steps[system.step_count];
                next.step_count += 1;
                next.reconfigure_object(write_set);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("clients see a linearizable, durable register", |_, system: &System| {
                system.violation.is_none()
            }),
            Property::always("the acknowledged value is kept", Self::has_acknowledged_value),
            Property::sometimes(
                "a write is acknowledged and the last step activates",
                |scenario: &Self, system: &System| {
                    system.step_count == scenario.steps.len()
                        && system.is_activated
                        && system.acknowledged_value > 1
                },
            ),
        ]
    }
}

fn explore_scenario(scenario: Scenario) -> impl Checker<Scenario> {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    scenario.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
}

fn assert_safe(scenario: Scenario) {
    let checker = explore_scenario(scenario);
    println!("{} unique states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_unsafe(scenario: Scenario, property: &'static str) {
    explore_scenario(scenario).assert_any_discovery(property);
}

fn create_scenario(node_count: usize, steps: &'static [Step]) -> Scenario {
    Scenario { node_count, steps, max_attempt_count: 1, max_read_count: 1, ..Scenario::default() }
}

const FAILOVER: &[Step] = &[Step::Reconfigure(&[1, 2])];
const FAILOVER_BEFORE_SWAP: &[Step] =
    &[Step::Reconfigure(&[0, 2]), Step::Reconfigure(&[0, 1]), Step::Swap(&[2])];

#[test]
fn a_failover_keeps_reads_fresh_and_retries_unique() {
    assert_safe(Scenario { max_attempt_count: 3, max_read_count: 2, ..create_scenario(3, FAILOVER) });
}

#[test]
fn a_restarted_primary_assigns_no_version_twice() {
    let scenario = create_scenario(2, &[Step::Reconfigure(&[0, 1]), Step::Reconfigure(&[1, 0])]);
    assert_safe(Scenario { max_attempt_count: 2, restart: Some((0, false)), ..scenario });
}

#[test]
fn a_returning_replica_drops_its_divergent_tail_and_serves_with_the_replacement() {
    assert_safe(create_scenario(3, &[Step::Reconfigure(&[1, 2]), Step::Reconfigure(&[0, 2])]));
}

#[test]
fn a_primary_with_the_newest_history_but_not_the_old_data_serves_no_hole() {
    assert_safe(create_scenario(4, &[Step::Reconfigure(&[0, 2]), Step::Reconfigure(&[2, 3])]));
}

#[test]
fn a_rolled_back_disk_does_not_count_as_fenced() {
    assert_safe(Scenario { restart: Some((1, true)), ..create_scenario(3, FAILOVER) });
}

#[test]
fn a_swap_to_a_disjoint_set_stops_the_old_primary() {
    assert_safe(create_scenario(3, &[Step::Reconfigure(&[0, 1, 2]), Step::Swap(&[2])]));
}

#[test]
fn a_swap_after_a_failover_loses_data_only_without_the_epoch_check() {
    let scenario = Scenario { max_read_count: 0, ..create_scenario(3, FAILOVER_BEFORE_SWAP) };
    explore_scenario(scenario).assert_no_discovery("the acknowledged value is kept");
    assert_unsafe(Scenario { skips_swap_epoch_check: true, ..scenario }, "the acknowledged value is kept");
}

#[test]
fn each_defect_is_found() {
    let scenario = create_scenario(3, &[Step::Reconfigure(&[2])]);
    assert_safe(scenario);
    for defect in [Defect::SkipFence, Defect::SkipReadConfirmation, Defect::AcknowledgeBeforeFlush] {
        assert_unsafe(
            Scenario { defect: Some(defect), ..scenario },
            "clients see a linearizable, durable register",
        );
    }
}
