use stripefs_layout::{Geometry, MIB, TargetId};
use stripefs_protocol::metadata::Speed;

use super::fixture::*;
use crate::allocation::plan_component;
use crate::failover::ObjectFailures;
use crate::groups::plan_groups;

const FAST: Speed = Speed { rate: Some(400 * MIB), is_backlogged: false };
const SLOW: Speed = Speed { rate: Some(5 * MIB), is_backlogged: true };

/// Makes `targets` report `speeds` for writes and reads, and all other targets fast writes and no reads.
fn report_speeds(fixture: &mut Fixture, targets: &[TargetId], speeds: [Speed; 2]) {
    let get_speeds = |id| if targets.contains(id) { speeds } else { [FAST, Speed::default()] };
    fixture.speeds = fixture.cluster.targets.keys().map(|id| (*id, get_speeds(id))).collect();
    fixture.advance_ticks(5);
}

#[test]
fn only_a_disk_that_alone_is_backlogged_and_far_slower_is_avoided() {
    let saturated = Speed { rate: Some(150 * MIB), is_backlogged: true };
    let unused = Speed { is_backlogged: false, ..SLOW };
    for (count, speeds, expects_available) in [
        (1, [SLOW, FAST], false),
        (1, [FAST, SLOW], false),
        (1, [saturated; 2], true),
        (1, [unused; 2], true),
        (2, [SLOW; 2], true),
        (6, [SLOW; 2], true),
    ] {
        let mut fixture = Fixture::new(6);
        report_speeds(&mut fixture, &Vec::from_iter((0..count).map(TargetId)), speeds);
        assert_eq!(fixture.cluster.is_available(TargetId(0)), expects_available, "{count} with {speeds:?}");
    }
}

#[test]
fn a_disk_below_half_of_the_others_rate_is_avoided_later_and_without_a_cascade() {
    for (rate, expects_available) in [(210, true), (190, false)] {
        let (mut fixture, speeds) = (Fixture::new(6), [Speed { rate: Some(rate * MIB), ..SLOW }, FAST]);
        report_speeds(&mut fixture, &[TargetId(0)], speeds);
        assert!(fixture.cluster.is_available(TargetId(0)));
        fixture.advance_ticks(10);
        report_speeds(&mut fixture, &[TargetId(1)], speeds);
        fixture.advance_ticks(60);
        assert_eq!([0, 1].map(|id| fixture.cluster.is_available(TargetId(id))), [expects_available, true]);
    }
}

#[test]
fn a_brief_suspicion_of_other_disks_delays_the_avoidance_by_under_a_second() {
    let mut fixture = Fixture::new(8);
    report_speeds(&mut fixture, &[0, 1, 2].map(TargetId), [SLOW, FAST]);
    report_speeds(&mut fixture, &[TargetId(0)], [SLOW, FAST]);
    assert!(fixture.cluster.is_available(TargetId(0)));
    fixture.advance_ticks(6);
    assert!(!fixture.cluster.is_available(TargetId(0)));
}

#[test]
fn a_backlogged_server_is_compared_with_other_saturated_ones() {
    let mut fixture = Fixture::new(60);
    let get_speed = |id| match id {
        0 => SLOW,
        1..5 => Speed { rate: Some(80 * MIB), ..SLOW },
        _ => FAST,
    };
    fixture.node_speeds = (0..60).map(|id| (TargetId(id), get_speed(id))).collect();
    fixture.advance_ticks(50);
    assert_eq!(Vec::from_iter((0..60).filter(|id| !fixture.cluster.is_available(TargetId(*id)))), [0]);
}

#[test]
fn a_slow_disk_gets_new_shards_only_until_its_repair_begins() {
    let mut fixture = Fixture::with_file(6, 1);
    let mut record = fixture.get_record();
    record.striping.geometry = Some(Geometry { data_count: 4, parity_count: 1 });
    report_speeds(&mut fixture, &[TargetId(0)], [SLOW, FAST]);
    for expected_count in [6, 5] {
        let group = plan_groups(&fixture.cluster, &record, MIB, 0, 1).groups.remove(0);
        assert_eq!((group.len(), group.contains(&TargetId(0))), (expected_count, expected_count == 6));
        fixture.advance_ticks(610);
    }
}

#[test]
fn a_disk_stays_out_of_use_for_longer_until_it_has_been_fast_again() {
    let (mut fixture, target) = (Fixture::new(4), TargetId(0));
    let measure_quarantine = |fixture: &mut Fixture| {
        report_speeds(fixture, &[target], [SLOW, FAST]);
        report_speeds(fixture, &[target], [Speed { is_backlogged: false, ..SLOW }, FAST]);
        let mut seconds = 0;
        while !fixture.cluster.is_available(target) {
            fixture.advance_ticks(10);
            seconds += 1;
        }
        fixture.advance_ticks(100);
        seconds
    };
    assert_eq!([(); 5].map(|()| measure_quarantine(&mut fixture)), [10, 40, 160, 640, 640]);
    report_speeds(&mut fixture, &[], [FAST; 2]);
    assert_eq!(measure_quarantine(&mut fixture), 10);
}

#[test]
fn a_slow_disk_is_used_only_if_no_other_can_replace_it() {
    for (server_count, expects_use) in [(2, true), (3, false)] {
        let mut fixture = Fixture::with_file(server_count, 1);
        let slow = fixture.list_member_targets()[0];
        report_speeds(&mut fixture, &[slow], [SLOW, FAST]);
        let write_sets = plan_component(&fixture.cluster, &fixture.get_record(), 0, 2, 1).unwrap();
        assert_eq!(write_sets[0].contains(&slow), expects_use);
        fixture.reconfigure_object(&ObjectFailures { needs_epoch: true, ..ObjectFailures::default() });
        assert_eq!(fixture.list_member_targets().contains(&slow), expects_use);
    }
}

#[test]
fn a_slow_disk_stays_in_a_write_set_whose_other_copy_fails() {
    let mut fixture = Fixture::with_file(4, 1);
    let targets = fixture.list_member_targets();
    report_speeds(&mut fixture, &targets[1..], [SLOW, FAST]);
    fixture.fail_over(&targets[..1]);
    assert_eq!(fixture.list_member_targets()[0], targets[1]);
    assert_eq!(fixture.plan_reconfiguration(&ObjectFailures::default()), None);
}

#[test]
fn a_slow_disk_replaces_a_full_member_only_if_no_other_can() {
    for (server_count, expects_use) in [(3, true), (4, false)] {
        let mut fixture = Fixture::with_file(server_count, 1);
        let members = fixture.list_member_targets();
        let slow = *fixture.cluster.targets.keys().find(|target| !members.contains(target)).unwrap();
        report_speeds(&mut fixture, &[slow], [SLOW, FAST]);
        let full_or_corrupt_replicas = vec![fixture.get_object().get_primary().id];
        fixture.reconfigure_object(&ObjectFailures { full_or_corrupt_replicas, ..ObjectFailures::default() });
        assert!(!fixture.list_member_targets().contains(&members[0]));
        assert_eq!(fixture.list_member_targets().contains(&slow), expects_use);
    }
}

#[test]
fn a_server_that_alone_pauses_repeatedly_is_avoided_within_two_seconds() {
    for (server_count, running_ticks, expects_available) in [(1, 1, false), (1, 30, true), (4, 1, true)] {
        let mut fixture = Fixture::new(6);
        for tick_count in [running_ticks, 3] {
            fixture.silent_targets = (0..server_count).map(TargetId).collect();
            fixture.advance_ticks(7);
            fixture.silent_targets.clear();
            fixture.advance_ticks(tick_count);
        }
        assert_eq!(
            fixture.cluster.is_available(TargetId(0)),
            expects_available,
            "{server_count}, {running_ticks}"
        );
    }
}
