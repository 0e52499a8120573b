use stripefs_controller_state::record::rebalance::Quotas;
use stripefs_layout::{GIB, ReplicaId, TargetId};
use stripefs_protocol::metadata::{PlanRebalance, TargetPlan, TargetUsage};

use super::fixture::Fixture;
use crate::balance::{plan_balance, plan_low_space_rebalance, plan_reservation_moves};
use crate::cluster::USAGE_DELAY_TICKS;
use crate::space::Reservations;

/// Each target is its capacity, its stored and its available GiB.
fn create_fixture(targets: &[[u64; 3]]) -> Fixture {
    let mut fixture = Fixture::new(targets.len() as u32);
    for (target, usage) in fixture.cluster.targets.values_mut().zip(targets) {
        let [capacity_bytes, stored_bytes, available_bytes] = usage.map(|size| size * GIB);
        target.usage = TargetUsage { capacity_bytes, stored_bytes, available_bytes, replica_count: 0 };
    }
    fixture
}

fn plan_targets(targets: &[[u64; 3]]) -> Vec<TargetPlan> {
    plan_balance(&create_fixture(targets).cluster, &PlanRebalance { pool: None, threshold_percent: 5 })
}

fn list_planned_sizes(plans: Vec<TargetPlan>) -> Vec<u64> {
    plans.iter().map(|plan| (plan.planned_bytes + GIB / 2) / GIB).collect()
}

#[test]
fn shares_follow_capacity_as_far_as_space_is_available() {
    let plan_sizes = |targets: &[_]| list_planned_sizes(plan_targets(targets));
    assert_eq!(plan_sizes(&[[100, 60, 40], [200, 0, 200]]), [20, 40]);
    assert_eq!(plan_sizes(&[[900, 9, 500], [900, 0, 500], [900, 0, 500]]), [3, 3, 3], "one file system");
    assert_eq!(plan_sizes(&[[100, 89, 11], [100, 0, 10], [100, 0, 100]]), [40, 9, 40], "other users' data");
    assert_eq!(plan_sizes(&[[100, 51, 49], [100, 49, 51]]), [51, 49], "within the threshold");
}

#[test]
fn a_low_space_rebalance_needs_a_full_target_and_another_with_free_space() {
    let plan_sizes =
        |targets: &[_]| list_planned_sizes(plan_low_space_rebalance(&create_fixture(targets).cluster));
    assert_eq!(plan_sizes(&[[100, 95, 5], [100, 85, 15], [100, 0, 100]]), [80, 85, 80]);
    assert_eq!(plan_sizes(&[[100, 95, 5], [100, 77, 23]]), [86, 86], "the mean is below 20%");
    assert_eq!(plan_sizes(&[[100, 95, 5], [100, 91, 9]]), [], "all are nearly full");
    assert_eq!(plan_sizes(&[[100, 89, 11], [100, 0, 100]]), []);
    assert_eq!(plan_sizes(&[[100, 95, 5], [100, 0, 5]]), [], "one file system");
}

#[test]
fn selected_replicas_are_evenly_spaced_and_never_overshoot() {
    let select_indexes = |sizes: &[u64]| {
        let mut quotas = Quotas::new(&plan_targets(&[[300, 8, 292], [100, 0, 100]]));
        let source = quotas.sources.get_mut(&TargetId(0)).unwrap();
        let mut indexes = Vec::new();
        for (index, size) in (0..).zip(sizes) {
            if source.consider_replica(ReplicaId(index), size * GIB) {
                source.select_replica(size * GIB);
                indexes.push(index);
            }
        }
        indexes
    };
    assert_eq!(select_indexes(&[1; 8]), [1, 5]);
    assert_eq!(select_indexes(&[6, 1, 1]), [1, 2]);
    assert_eq!(select_indexes(&[8]), []);
}

#[test]
fn the_first_replicas_leave_a_target_whose_reservations_exceed_its_space() {
    let mut cluster = create_fixture(&[[100, 90, 10], [100, 60, 40]]).cluster;
    let mut reserve_space = |size| {
        let mut reservations = Reservations::default();
        reservations.add_unwritten_bytes(TargetId(0), size * GIB);
        cluster.replace_reservations(&Reservations::default(), &reservations);
        plan_reservation_moves(&cluster)
    };
    assert_eq!(reserve_space(10), Quotas::default());
    let mut quotas = reserve_space(1);
    assert_eq!(Vec::from_iter(quotas.destinations), [(TargetId(1), 39 * GIB)]);
    let source = quotas.sources.get_mut(&TargetId(0)).unwrap();
    assert!(source.consider_replica(ReplicaId(1), 30 * GIB));
    source.select_replica(30 * GIB);
    assert!(!source.consider_replica(ReplicaId(2), GIB));
}

#[test]
fn copied_bytes_occupy_their_target_until_heartbeats_can_have_reported_them() {
    let (mut fixture, mut reservations) = (create_fixture(&[[100, 60, 40]]), Reservations::default());
    reservations.add_unwritten_bytes(TargetId(0), 30 * GIB);
    fixture.cluster.replace_reservations(&Reservations::default(), &reservations);
    fixture.cluster.replace_reservations(&reservations, &Reservations::default());
    assert_eq!(fixture.cluster.get_space(TargetId(0)).get_copy_limit(), 9 * GIB);
    (0..USAGE_DELAY_TICKS).for_each(|_| fixture.cluster.advance_tick());
    assert_eq!(fixture.cluster.get_space(TargetId(0)).get_copy_limit(), 39 * GIB);
}
