use std::time::Duration;

use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::lineage::AdmitServer;
use stripefs_controller_state::command::membership::{HeartbeatSample, Register};
use stripefs_layout::{Epoch, ReplicaId, TargetId};
use stripefs_protocol::metadata::{MetadataError, RegisterServer, ServerState};

use super::fixture::*;
use crate::cluster::ClusterMap;

const FIRST: TargetId = TargetId(0);

fn get_rollback_epoch(fixture: &Fixture) -> Epoch {
    fixture.cluster.get_target(FIRST).record.rollback_epoch
}

#[test]
fn a_counter_below_the_recorded_or_observed_one_is_a_rollback() {
    let mut fixture = Fixture::new(1);
    let registration = fixture.cluster.get_registration(FIRST);
    let sample = HeartbeatSample { target: FIRST, registration, durable_counter: 20, usage: USAGE };
    fixture.apply_command(&Command::RecordHeartbeats(vec![sample.clone()])).unwrap();
    fixture.register_server(build_registration(0, 1, 19)).unwrap();
    let rollback_epoch = fixture.cluster.get_registration(FIRST);
    assert_eq!(get_rollback_epoch(&fixture), rollback_epoch);

    fixture.apply_command(&Command::RecordHeartbeats(vec![sample])).unwrap();
    fixture.register_server(build_registration(0, 2, 19)).unwrap();
    assert_eq!(
        get_rollback_epoch(&fixture),
        rollback_epoch,
        "a sample of an earlier process counts for nothing"
    );

    let previous_registration = fixture.cluster.get_registration(FIRST);
    let request = RegisterServer { previous_registration, ..build_registration(0, 3, 25) };
    let register = Register { request, observed_counters: vec![26] };
    fixture.apply_command(&Command::RegisterServer(register)).unwrap();
    assert_eq!(get_rollback_epoch(&fixture), fixture.cluster.get_registration(FIRST));
}

#[test]
fn a_disk_that_failed_before_it_was_labelled_is_not_displaced_at_the_next_start() {
    // Each start is an incarnation and the disk's label. The disk fails in incarnations 1 and 3.
    let starts = [(1, vec![]), (2, vec![2]), (3, vec![2]), (4, vec![2, 4]), (5, vec![2, 5])];
    let mut fixture = Fixture::new(1);
    for (incarnation, label) in starts {
        assert_eq!(get_rollback_epoch(&fixture), Epoch(0), "before incarnation {incarnation}");
        let previous_registration = fixture.cluster.get_registration(FIRST);
        let request = RegisterServer { previous_registration, ..build_registration(0, incarnation, 50) };
        let register = Register { request, observed_counters: vec![0] };
        let command = AdmitServer { register, disk_incarnations: vec![label], final_counters: Vec::new() };
        fixture.apply_command(&Command::AdmitServer(command)).unwrap();
    }
    // Incarnation 4 did label another copy of the disk.
    assert_eq!(get_rollback_epoch(&fixture), fixture.cluster.get_registration(FIRST));
}

#[test]
fn a_repeated_or_delayed_registration_changes_nothing() {
    let mut fixture = Fixture::new(1);
    fixture.register_server(build_registration(0, 1, 50)).unwrap();
    let counters = fixture.get_counters();
    assert_eq!(fixture.register_server(build_registration(0, 1, 50)), Ok(()));
    assert!(fixture.register_server(build_registration(0, 0, 10)).is_err());
    assert_eq!(fixture.get_counters(), counters);
}

#[test]
fn a_delayed_request_of_a_process_that_never_registered_changes_nothing() {
    let mut fixture = Fixture::new(1);
    let known_registrations = [Epoch::default(), fixture.cluster.get_registration(FIRST)];
    fixture.register_server(build_registration(0, 2, 50)).unwrap();
    let (current, counters) = (fixture.cluster.get_registration(FIRST), fixture.get_counters());
    for previous_registration in known_registrations {
        let delayed = RegisterServer { previous_registration, ..build_registration(0, 1, 10) };
        assert_eq!(fixture.apply_registration(delayed), Err(MetadataError::StaleRegistration { current }));
    }
    assert_eq!(fixture.get_counters(), counters);
}

#[test]
fn an_empty_disk_is_a_new_target_and_the_old_one_may_return() {
    let mut fixture = Fixture::new(1);
    let mut registration = build_registration(0, 1, 0);
    registration.disks[0].0.disk = 99;
    fixture.register_server(registration).unwrap();
    assert_eq!([FIRST, TargetId(1)].map(|target| fixture.cluster.needs_repair(target)), [true, false]);
    fixture.register_server(build_registration(0, 2, 10)).unwrap();
    assert_eq!([FIRST, TargetId(1)].map(|target| fixture.cluster.needs_repair(target)), [false, true]);
    assert_eq!(get_rollback_epoch(&fixture), Epoch(0));
}

#[test]
fn foreign_disks_and_removed_servers_are_refused() {
    let mut fixture = Fixture::new(2);
    let mut registration = build_registration(5, 0, 10);
    registration.disks[0].1.replica_count = 1;
    assert!(
        fixture.register_server(registration.clone()).unwrap_err().to_string().contains("another cluster")
    );
    registration.disks[0].0.disk = 1;
    assert!(
        fixture
            .register_server(registration)
            .unwrap_err()
            .to_string()
            .contains("belongs to storage server 1")
    );
    fixture.set_server_state(FIRST, ServerState::Removed);
    assert!(
        fixture.register_server(build_registration(0, 1, 10)).unwrap_err().to_string().contains("removed")
    );
    assert_eq!(fixture.cluster.servers.len(), 2);
}

#[test]
fn one_silent_server_is_down_after_a_second_but_many_are_not() {
    let mut fixture = Fixture::new(5);
    fixture.silent_targets = vec![FIRST];
    fixture.advance_ticks(9);
    assert!(fixture.cluster.is_available(FIRST));
    fixture.advance_ticks(2);
    assert!(!fixture.cluster.is_available(FIRST) && !fixture.cluster.needs_repair(FIRST));
    fixture.advance_ticks(600);
    assert!(fixture.cluster.needs_repair(FIRST));

    fixture.silent_targets = (0..4).map(TargetId).collect();
    fixture.advance_ticks(30);
    assert!(fixture.cluster.is_available(TargetId(1)));
    fixture.advance_ticks(30);
    assert!(!fixture.cluster.is_available(TargetId(1)));
}

#[test]
fn a_silent_rack_is_down_after_a_second_but_scattered_silence_is_taken_for_overload() {
    for (stride, expects_available) in [(1, false), (4, true)] {
        let mut fixture = Fixture::with_racks(5);
        fixture.silent_targets = (0..20).map(|index| TargetId(index * stride)).collect();
        fixture.advance_ticks(30);
        assert_eq!(fixture.cluster.is_available(FIRST), expects_available);
    }
}

#[test]
fn a_new_leader_waits_little_for_a_server_once_most_have_found_it() {
    let mut fixture = Fixture::new(5);
    let (servers, targets) = (&fixture.cluster.servers, &fixture.cluster.targets);
    let servers = servers.iter().map(|(&id, server)| (id, server.record.clone())).collect();
    let targets = targets.iter().map(|(&id, target)| (id, target.record.clone())).collect();
    let revision = fixture.cluster.membership_revision;
    fixture.cluster = ClusterMap::new(Duration::from_secs(60));
    fixture.cluster.update_membership(revision, servers, targets);
    fixture.silent_targets = vec![FIRST];
    fixture.advance_ticks(15);
    assert!(fixture.cluster.is_available(FIRST));
    fixture.advance_ticks(3);
    assert!(!fixture.cluster.is_available(FIRST));
}

#[test]
fn constant_changes_wake_many_reconcilers_less_often() {
    for (reconciler_count, expected_count) in [(100, 50), (10_000, 5)] {
        let mut fixture = Fixture::new(2);
        let announcements = (0..50).filter(|_| {
            fixture.advance_ticks(1);
            fixture.cluster.has_unannounced_change = true;
            fixture.cluster.begin_announcement(reconciler_count)
        });
        assert_eq!(announcements.count(), expected_count);
    }
}

#[test]
fn only_a_disk_that_stalls_alone_is_unavailable() {
    for (stalled_count, expects_available) in [(1, false), (2, true)] {
        let mut fixture = Fixture::new(5);
        fixture.stalled_targets = (0..stalled_count).map(TargetId).collect();
        fixture.advance_ticks(10);
        assert_eq!(fixture.cluster.is_available(FIRST), expects_available);
    }
}

#[test]
fn a_disk_that_is_out_of_use_does_not_hide_the_next_stall() {
    let mut fixture = Fixture::new(6);
    for target in [0, 1].map(TargetId) {
        fixture.stalled_targets.push(target);
        fixture.advance_ticks(10);
        assert!(!fixture.cluster.is_available(target));
        fixture.advance_ticks(100);
    }
}

#[test]
fn disks_that_stay_stalled_together_are_unavailable_unless_most_disks_are() {
    for (stalled_count, expects_available) in [(2, false), (4, true)] {
        let mut fixture = Fixture::new(6);
        fixture.stalled_targets = (0..stalled_count).map(TargetId).collect();
        fixture.advance_ticks(25);
        assert_eq!(fixture.cluster.is_available(FIRST), expects_available);
    }
}

#[test]
fn only_an_unreferenced_replica_of_this_cluster_is_an_orphan() {
    let mut fixture = Fixture::with_file(2, 1);
    let replicas = fixture.get_object().replicas;
    let candidates = [replicas[0].id, replicas[1].id, ReplicaId(1000)].map(|replica| (FILE, replica));
    fixture
        .apply_command(&Command::RetireOrphans { target: replicas[0].target, replicas: candidates.into() })
        .unwrap();
    assert_eq!(fixture.list_retired_replicas(), [replicas[1].id]);
}

#[test]
fn a_link_to_a_server_that_a_new_leader_has_not_heard_does_not_count_as_failed() {
    let (known, second) = (Fixture::new(4).cluster, TargetId(1));
    let mut cluster = ClusterMap::new(Duration::ZERO);
    (cluster.servers, cluster.targets) = (known.servers, known.targets);
    cluster.record_link_failure(FIRST, second);
    assert_eq!(cluster.count_failed_links(FIRST), 1);
    let server = cluster.get_server_id(second);
    cluster.servers[&server].last_heartbeat_tick = None;
    assert_eq!(cluster.count_failed_links(FIRST), 0);
}

#[test]
fn the_stalled_disks_of_one_server_are_unavailable_even_if_they_are_most_disks() {
    for (server_count, expects_available) in [(3, false), (1, true)] {
        let mut fixture = Fixture::new(server_count);
        let mut registration = build_registration(0, 1, 10);
        registration.disks.extend((10..13).flat_map(|disk| build_registration(disk, 0, 0).disks));
        fixture.register_server(registration).unwrap();
        fixture.stalled_targets = (server_count..server_count + 3).map(TargetId).chain([FIRST]).collect();
        fixture.advance_ticks(25);
        assert_eq!(fixture.cluster.is_available(FIRST), expects_available);
    }
}
