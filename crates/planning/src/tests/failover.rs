use stripefs_controller_state::command::object::ObjectChange;
use stripefs_controller_state::record::tables::TargetCounts;
use stripefs_controller_state::truncate_file;
use stripefs_layout::TargetId;
use stripefs_protocol::metadata::ServerState;

use super::fixture::*;
use crate::failover::ObjectFailures;

fn create_object(server_count: u32) -> (Fixture, TargetId, TargetId) {
    let fixture = Fixture::with_file(server_count, 1);
    let targets = fixture.list_member_targets();
    (fixture, targets[0], targets[1])
}

#[test]
fn a_failed_replica_is_kept_until_its_replacement_is_complete() {
    let (mut fixture, primary, backup) = create_object(4);
    let original = fixture.get_object();
    assert_eq!(fixture.plan_reconfiguration(&ObjectFailures::default()), None);
    fixture.fail_over(&[primary]);
    let targets = fixture.list_member_targets();
    assert_eq!((targets.len(), targets[0]), (2, backup));
    assert_eq!(fixture.get_object().prior_write_sets, std::slice::from_ref(&original.write_set));
    assert_eq!(fixture.get_counters().degraded_object_count, 1);

    fixture.activate_objects();
    assert_eq!(fixture.list_retired_replicas(), []);
    fixture.complete_members();
    assert_eq!(fixture.list_retired_replicas(), [original.get_primary().id]);
    assert_eq!(TargetCounts::load(&fixture.view, primary).unwrap(), TargetCounts::default());
    assert_eq!(fixture.get_counters().degraded_object_count, 0);
}

#[test]
fn a_standby_that_returns_takes_its_position_back() {
    let (mut fixture, primary, backup) = create_object(4);
    fixture.fail_over(&[backup]);
    fixture.activate_objects();
    let replacement = fixture.get_object().write_set.members[1];
    fixture.fail_over(&[]);
    assert_eq!(fixture.list_member_targets(), [primary, backup]);
    fixture.activate_objects();
    assert_eq!(fixture.plan_reconfiguration(&ObjectFailures::default()), None);
    // The replacement holds the second copy of what the standby missed.
    assert_eq!(fixture.list_retired_replicas(), []);
    fixture.complete_members();
    assert_eq!(fixture.list_retired_replicas(), [replacement]);
}

#[test]
fn a_returned_standby_and_a_replacement_outlive_the_survivor() {
    let (mut fixture, primary, backup) = create_object(4);
    fixture.fail_over(&[backup]);
    let replacement = fixture.list_member_targets()[1];
    fixture.set_down_targets(&[primary, backup]);
    assert_eq!(
        fixture.plan_reconfiguration(&ObjectFailures::default()),
        None,
        "the first write set cannot be fenced"
    );
    fixture.fail_over(&[primary]);
    assert_eq!(fixture.list_member_targets(), [backup, replacement]);
    assert_eq!(fixture.get_object().prior_write_sets.len(), 2);
}

#[test]
fn observations_from_an_older_epoch_are_refused() {
    let (mut fixture, primary, backup) = create_object(4);
    fixture.fail_over(&[backup]);
    let older = fixture.get_object();
    fixture.register_server(build_registration(primary.0, 1, 10)).unwrap();
    fixture.reconfigure_object(&ObjectFailures::default());
    let complete_replicas = older.write_set.members.clone();
    assert!(fixture.change_object(&older, ObjectChange::RecordActivation { complete_replicas }).is_err());
    fixture.activate_objects();
    assert!(
        fixture.change_object(&older, ObjectChange::RecordCompletion(older.write_set.members[1])).is_err()
    );
}

#[test]
fn restarts_need_new_epochs_that_do_not_accumulate() {
    let (mut fixture, primary, backup) = create_object(4);
    let original = fixture.get_object().write_set;
    for incarnation in 1..5 {
        fixture.register_server(build_registration(primary.0, incarnation, 10)).unwrap();
        fixture.reconfigure_object(&ObjectFailures::default());
        assert!(fixture.get_object().get_epoch() > fixture.cluster.get_registration(primary));
    }
    assert_eq!(fixture.list_member_targets(), [primary, backup]);
    assert_eq!(fixture.get_object().prior_write_sets, [original]);
}

#[test]
fn a_rolled_back_replica_is_neither_complete_nor_a_witness() {
    let (mut fixture, primary, backup) = create_object(4);
    fixture.register_server(build_registration(primary.0, 1, 9)).unwrap();
    fixture.set_down_targets(&[backup]);
    assert_eq!(fixture.plan_reconfiguration(&ObjectFailures::default()), None);
    fixture.fail_over(&[]);
    assert_eq!(fixture.list_member_targets(), [backup, primary]);
    assert!(fixture.get_object().is_degraded(2));
}

#[test]
fn a_completion_from_before_a_rollback_retires_nothing() {
    let (mut fixture, _, backup) = create_object(4);
    fixture.fail_over(&[backup]);
    fixture.activate_objects();
    fixture.register_server(build_registration(fixture.list_member_targets()[1].0, 1, 9)).unwrap();
    fixture.complete_members();
    assert_eq!(fixture.list_retired_replicas(), []);
}

#[test]
fn without_a_spare_domain_writes_wait_unless_one_copy_is_allowed() {
    let (mut fixture, primary, backup) = create_object(2);
    fixture.set_down_targets(&[backup]);
    assert!(fixture.plan_reconfiguration(&ObjectFailures::default()).unwrap().is_read_only);
    fixture.min_copies = 1;
    fixture.reconfigure_object(&ObjectFailures::default());
    assert_eq!(fixture.list_member_targets(), [primary]);
    assert!(!fixture.get_object().write_set.is_read_only());
}

#[test]
fn a_sealed_file_stays_readable_on_one_copy_which_no_later_epoch_needs() {
    let (mut fixture, primary, backup) = create_object(2);
    fixture.seal_file(100);
    let (original, sealed_generation) = (fixture.get_object().write_set, fixture.get_record().generation);
    fixture.fail_over(&[backup]);
    fixture.activate_objects();
    assert!(fixture.get_object().write_set.is_read_only());
    fixture.run_transaction(|transaction| truncate_file(transaction, FILE, 0, NOW)).unwrap();
    let changes = fixture.get_record().list_generation_changes(&fixture.get_object());
    assert_eq!(
        (changes.len(), changes[0].generation, changes[0].truncate_offset),
        (1, sealed_generation.get_next(), Some(0))
    );

    // The only member's disk is replaced, and the other copy returns with the whole history.
    let mut registration = build_registration(primary.0, 1, 0);
    registration.disks[0].0.disk = 99;
    fixture.register_server(registration).unwrap();
    fixture.fail_over(&[]);
    assert_eq!(fixture.list_member_targets(), [backup, TargetId(2)]);
    assert_eq!(fixture.get_object().prior_write_sets, [original]);
}

#[test]
fn a_member_behind_a_failed_link_is_replaced_and_stays_out() {
    let (mut fixture, primary, backup) = create_object(4);
    fixture.cluster.record_link_failure(primary, backup);
    let unreachable = vec![fixture.get_object().write_set.members[1]];
    fixture.reconfigure_object(&ObjectFailures { unreachable, ..ObjectFailures::default() });
    fixture.activate_objects();
    assert!(!fixture.list_member_targets().contains(&backup));
    assert_eq!(fixture.plan_reconfiguration(&ObjectFailures::default()), None);
    fixture.advance_ticks(100);
    fixture.reconfigure_object(&ObjectFailures::default());
    assert_eq!(fixture.list_member_targets(), [primary, backup]);
}

#[test]
fn roles_are_swapped_only_with_a_complete_backup() {
    let (mut fixture, primary, backup) = create_object(4);
    let failures = ObjectFailures { needs_other_primary: true, ..ObjectFailures::default() };
    fixture.reconfigure_object(&failures);
    assert_eq!(fixture.list_member_targets(), [backup, primary]);
    fixture.fail_over(&[primary]);
    assert_eq!(fixture.plan_reconfiguration(&failures), None);
}

#[test]
fn a_full_member_is_replaced_only_by_a_target_with_free_space() {
    let (mut fixture, primary, backup) = create_object(3);
    let full_or_corrupt_replicas = vec![fixture.get_object().write_set.members[1]];
    let mut failures = ObjectFailures {
        full_or_corrupt_replicas,
        stored_bytes: USAGE.available_bytes,
        ..ObjectFailures::default()
    };
    assert_eq!(fixture.plan_reconfiguration(&failures), None);
    failures.stored_bytes /= 2;
    fixture.reconfigure_object(&failures);
    assert_eq!(fixture.list_member_targets(), [primary, TargetId(3 - primary.0 - backup.0)]);
}

#[test]
fn a_full_member_is_replaced_by_a_draining_server_or_over_a_retried_link() {
    for is_draining in [false, true] {
        let (mut fixture, primary, backup) = create_object(3);
        let spare = TargetId(3 - primary.0 - backup.0);
        let full_or_corrupt_replicas = vec![fixture.get_object().write_set.members[1]];
        let failures = ObjectFailures { full_or_corrupt_replicas, ..ObjectFailures::default() };
        if is_draining {
            fixture.set_server_state(spare, ServerState::Draining);
        } else {
            fixture.cluster.record_link_failure(primary, spare);
            assert_eq!(fixture.plan_reconfiguration(&failures), None);
            fixture.advance_ticks(20);
        }
        fixture.reconfigure_object(&failures);
        assert_eq!(fixture.list_member_targets(), [primary, spare]);
    }
}

#[test]
fn a_draining_server_takes_a_replacement_only_as_a_last_resort() {
    for (server_count, expects_draining_member) in [(4, false), (3, true)] {
        let (mut fixture, primary, backup) = create_object(server_count);
        let draining = (0..).map(TargetId).find(|target| ![primary, backup].contains(target)).unwrap();
        fixture.set_server_state(draining, ServerState::Draining);
        fixture.fail_over(&[backup]);
        assert_eq!(fixture.list_member_targets().contains(&draining), expects_draining_member);
    }
}

#[test]
fn an_abandoned_replica_is_the_source_after_the_loss_of_a_read_only_write_set() {
    let (mut fixture, primary, backup) = create_object(4);
    fixture.seal_file(100);
    let others: Vec<_> = (0..4).map(TargetId).filter(|&target| target != primary).collect();
    fixture.set_down_targets(&others);
    let missing = vec![fixture.get_object().write_set.members[1]];
    fixture.reconfigure_object(&ObjectFailures { missing, ..ObjectFailures::default() });
    fixture.activate_objects();
    assert_eq!(fixture.list_member_targets(), [primary]);
    fixture.set_server_state(primary, ServerState::Removed);
    fixture.fail_over(&[primary]);
    let object = fixture.get_object();
    assert!(!object.write_set.is_read_only() && object.list_members().all(|member| member.is_replacement));
    assert!(object.list_standbys().any(|standby| standby.target == backup));
}

#[test]
fn a_provisional_write_set_is_fenced_until_its_disk_is_lost() {
    let (mut fixture, primary, backup) = create_object(2);
    let original = fixture.get_object().write_set;
    fixture.fail_over(&[backup]);
    fixture.activate_objects();
    fixture.register_server(build_registration(primary.0, 1, 1000)).unwrap();
    fixture.register_server(build_registration(2, 0, 0)).unwrap();
    fixture.set_down_targets(&[primary]);
    assert_eq!(fixture.plan_reconfiguration(&ObjectFailures::default()), None);

    fixture.set_server_state(primary, ServerState::Removed);
    fixture.fail_over(&[primary]);
    assert_eq!(fixture.list_member_targets(), [backup, TargetId(2)]);
    assert_eq!(fixture.get_object().prior_write_sets, [original]);
}

#[test]
fn a_relayed_heartbeat_extends_the_lease_only_until_the_removal() {
    let (mut fixture, primary, survivor) = create_object(2);
    fixture.fail_over(&[primary]);
    fixture.set_down_targets(&[survivor]);
    fixture.advance_ticks(200);
    let heartbeat = stripefs_protocol::metadata::Heartbeat {
        server: fixture.cluster.get_server_id(survivor),
        registration: fixture.cluster.get_registration(survivor),
        targets: Vec::new(),
        node_speed: Default::default(),
        round_trip: Default::default(),
        leader_delay: Default::default(),
        evidence: Default::default(),
        tier_revision: 0,
    };
    assert!(fixture.cluster.record_relayed_heartbeat(&heartbeat));
    fixture.set_server_state(survivor, ServerState::Removed);
    assert!(!fixture.cluster.record_relayed_heartbeat(&heartbeat));
    for is_expected in [true, true, false] {
        assert_eq!(
            crate::trust::awaits_read_only_lease(&fixture.cluster, &fixture.get_object()),
            is_expected
        );
        fixture.advance_ticks(90);
    }
}

#[test]
fn a_write_set_with_the_same_members_follows_the_minimum_copy_count() {
    let (mut fixture, _, backup) = create_object(2);
    for min_copies in [1, 2, 1] {
        fixture.min_copies = min_copies;
        fixture.fail_over(&[backup]);
        fixture.activate_objects();
        assert_eq!(fixture.get_object().write_set.is_read_only(), min_copies == 2);
    }
}
