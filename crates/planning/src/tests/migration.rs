use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::migration::begin::create_drain_intent;
use stripefs_controller_state::record::MigrationRecord;
use stripefs_controller_state::record::tables::{MIGRATIONS, RETIRED_REPLICAS, TargetCounts};
use stripefs_controller_state::{delete_file, start_migration};
use stripefs_layout::{ClientId, MigrationId, Placement, ServerId, TargetId};
use stripefs_protocol::metadata::{MetadataError, MigrationPhase, RequestId, ServerState, StartMigration};

use super::fixture::*;
use super::placement::count_targets;
use crate::moves::{MovePlan, plan_moves, plan_swap};

impl Fixture {
    fn queue_migration(&mut self, servers: &[TargetId]) -> MigrationId {
        let placement = Placement {
            servers: servers.iter().map(|target| ServerId(target.0)).collect(),
            ..Placement::default()
        };
        let id = RequestId { client: ClientId(1), number: 1, watermark: 1 };
        let request = StartMigration { id, file: FILE, restriping: None, placement, bandwidth_limit: None };
        self.run_transaction(move |transaction| start_migration(transaction, &request).map(drop)).unwrap();
        self.get_counters().last_migration
    }

    fn get_report(&self, id: MigrationId) -> MigrationRecord {
        MIGRATIONS.get_row(&self.view, &id).unwrap().unwrap()
    }

    fn plan_moves(&self, id: Option<MigrationId>) -> MovePlan {
        let intent = id.map_or_else(create_drain_intent, |id| self.get_report(id).intent);
        plan_moves(&self.cluster, &self.get_record(), &intent, &Default::default(), 1, &[])
    }

    fn change_migration(&mut self, change: MigrationChange) -> Result<(), MetadataError> {
        self.update_file(FileChange::Migration(change))
    }

    fn begin_migration(&mut self, queued: Option<MigrationId>) -> Result<(), MetadataError> {
        self.change_migration(MigrationChange::Begin { queued, moves: self.plan_moves(queued).moves })
    }

    fn mirror_destinations(&mut self) {
        self.change_migration(MigrationChange::Mirror(Vec::new())).unwrap();
        self.activate_objects();
        self.complete_members();
    }

    fn build_swap(&self) -> MigrationChange {
        MigrationChange::Swap { objects: plan_swap(&self.cluster, &self.get_record()), moved_bytes: 0 }
    }

    fn finish_migration(&mut self) {
        self.mirror_destinations();
        self.change_migration(self.build_swap()).unwrap();
        self.activate_objects();
        self.confirm_generation(0);
    }

    fn cancel_migration(&mut self, id: MigrationId) {
        self.apply_command(&Command::CancelMigration { id, now: NOW }).unwrap();
    }
}

fn start_copying(server_count: u32) -> (Fixture, MigrationId) {
    let mut fixture = Fixture::with_file(server_count, 1);
    let id = fixture.queue_migration(&[]);
    fixture.begin_migration(Some(id)).unwrap();
    (fixture, id)
}

#[test]
fn sources_are_freed_only_after_the_swap_is_active_and_older_locks_are_gone() {
    let (mut fixture, id) = start_copying(4);
    let (sources, old_generation) = (fixture.get_object().write_set.members, fixture.get_record().generation);
    assert_eq!(fixture.get_report(id).phase, MigrationPhase::Copying);
    fixture.mirror_destinations();
    assert_eq!(fixture.get_report(id).phase, MigrationPhase::Mirroring);
    fixture.change_migration(fixture.build_swap()).unwrap();
    assert_eq!(
        (fixture.get_report(id).phase, fixture.list_retired_replicas()),
        (MigrationPhase::Activating, vec![])
    );
    assert!(fixture.get_record().is_in_effect(old_generation));

    fixture.activate_objects();
    fixture.confirm_generation(0);
    assert_eq!(
        (fixture.get_report(id).phase, fixture.list_retired_replicas()),
        (MigrationPhase::Finished, sources)
    );
    for (_, retired) in RETIRED_REPLICAS.scan_rows(&fixture.view, &(), None, 10).unwrap() {
        assert_eq!(retired.swap, Some((FILE, old_generation.get_next())));
    }
}

#[test]
fn a_swap_needs_complete_mirrors_in_the_current_epoch() {
    let (mut fixture, _) = start_copying(6);
    assert!(
        fixture.change_migration(fixture.build_swap()).is_err(),
        "the destinations are outside the write set"
    );
    fixture.mirror_destinations();
    let (swap, targets) = (fixture.build_swap(), fixture.list_member_targets());
    fixture.register_server(build_registration(targets[2].0, 1, 9)).unwrap();
    assert!(fixture.change_migration(swap.clone()).is_err(), "a destination was rolled back");
    fixture.fail_over(&[]);
    fixture.activate_objects();
    fixture.complete_members();
    assert!(fixture.change_migration(swap).is_err(), "the epoch has changed");
    assert_eq!(fixture.change_migration(fixture.build_swap()), Ok(()));
}

#[test]
fn exactly_one_of_swap_and_abort_wins() {
    let (mut fixture, id) = start_copying(4);
    let targets = fixture.list_member_targets();
    fixture.mirror_destinations();
    let swap = fixture.build_swap();
    fixture.cancel_migration(id);
    assert!(fixture.change_migration(swap).is_err());
    assert_eq!((fixture.list_member_targets(), fixture.list_retired_replicas()), (targets, vec![]));
    fixture.activate_objects();
    assert_eq!(fixture.list_retired_replicas().len(), 2);

    let id = fixture.queue_migration(&[]);
    fixture.begin_migration(Some(id)).unwrap();
    fixture.mirror_destinations();
    fixture.change_migration(fixture.build_swap()).unwrap();
    fixture.cancel_migration(id);
    assert_eq!(fixture.get_report(id).phase, MigrationPhase::Activating);
}

#[test]
fn a_file_that_is_queued_twice_and_moves_back_keeps_its_live_replicas() {
    let mut fixture = Fixture::with_file(4, 1);
    let mut targets = fixture.list_member_targets();
    let (away, back) = (fixture.queue_migration(&[]), fixture.queue_migration(&targets));
    assert_eq!(fixture.plan_moves(Some(back)).moves, [], "the file is already on those servers");
    fixture.begin_migration(Some(away)).unwrap();
    assert!(fixture.begin_migration(Some(back)).is_err());
    fixture.finish_migration();
    fixture.begin_migration(Some(back)).unwrap();
    fixture.finish_migration();

    let mut final_targets = fixture.list_member_targets();
    targets.sort();
    final_targets.sort();
    assert_eq!(final_targets, targets);
    let (retired, members) = (fixture.list_retired_replicas(), fixture.get_object().write_set.members);
    assert!(retired.len() == 4 && members.iter().all(|member| !retired.contains(member)));
}

#[test]
fn a_destination_takes_over_from_its_failed_source() {
    let (mut fixture, id) = start_copying(4);
    let object = fixture.get_object();
    let destination = object.find_destination(object.get_primary().id).unwrap().id;
    fixture.fail_over(&[object.get_primary().target]);
    assert_eq!(fixture.get_object().write_set.members, [object.write_set.members[1], destination]);
    fixture.finish_migration();
    assert_eq!(fixture.get_report(id).phase, MigrationPhase::Finished);
    assert_eq!(fixture.list_retired_replicas(), object.write_set.members);
}

#[test]
fn a_failed_mirror_leaves_the_write_set_and_is_placed_again() {
    let (mut fixture, id) = start_copying(5);
    fixture.mirror_destinations();
    let targets = fixture.list_member_targets();
    fixture.fail_over(&[targets[3]]);
    fixture.activate_objects();
    assert_eq!(fixture.list_member_targets(), targets[..3]);
    assert!(fixture.change_migration(fixture.build_swap()).is_err());
    fixture
        .change_migration(MigrationChange::ReplaceDestinations(fixture.plan_moves(Some(id)).moves))
        .unwrap();
    fixture.finish_migration();
    let spare = TargetId(10 - targets.iter().map(|target| target.0).sum::<u32>());
    assert_eq!(count_targets(fixture.list_member_targets()), count_targets([targets[2], spare]));
}

#[test]
fn a_drain_moves_only_what_it_must_and_keeps_the_file_spread() {
    let mut fixture = Fixture::with_file(8, 8);
    let drained = [TargetId(0), TargetId(1)];
    drained.into_iter().for_each(|target| fixture.set_server_state(target, ServerState::Draining));
    assert_eq!(fixture.plan_moves(None).moves.len(), 4);
    fixture.begin_migration(None).unwrap();
    fixture.finish_migration();
    for target in drained {
        assert_eq!(TargetCounts::load(&fixture.view, target).unwrap().referenced_replica_count, 0);
    }
    let objects = fixture.get_record().objects;
    let replica_counts =
        count_targets(objects.iter().flat_map(|object| &object.replicas).map(|replica| replica.target));
    let primary_counts = count_targets(objects.iter().map(|object| object.get_primary().target));
    assert_eq!((replica_counts.values().max(), primary_counts.values().max()), (Some(&3), Some(&2)));
}

#[test]
fn a_drain_without_a_spare_domain_is_blocked() {
    let mut fixture = Fixture::with_file(2, 1);
    fixture.set_server_state(TargetId(0), ServerState::Draining);
    let plan = fixture.plan_moves(None);
    assert_eq!((plan.moves, plan.blocked_targets), (vec![], vec![TargetId(0)]));
}

#[test]
fn deletion_aborts_all_migrations_and_leaks_no_destination() {
    let (mut fixture, running) = start_copying(4);
    let queued = fixture.queue_migration(&[]);
    fixture.run_transaction(|transaction| delete_file(transaction, FILE, NOW)).unwrap();
    assert!(
        [running, queued]
            .iter()
            .all(|&id| matches!(fixture.get_report(id).phase, MigrationPhase::Aborted { .. }))
    );
    let counters = fixture.get_counters();
    assert_eq!(
        (counters.queued_migration_count, counters.running_migration_count, counters.retired_replica_count),
        (0, 0, 4)
    );
}

#[test]
fn a_source_that_failed_with_its_destination_does_not_return() {
    let (mut fixture, _) = start_copying(6);
    let object = fixture.get_object();
    let source = object.get_primary();
    fixture.fail_over(&[source.target, object.find_destination(source.id).unwrap().target]);
    fixture.activate_objects();
    fixture.set_down_targets(&[]);
    assert_eq!(fixture.plan_reconfiguration(&Default::default()), None);
    fixture.finish_migration();
    assert!(fixture.list_retired_replicas().contains(&source.id));
}

#[test]
fn a_swap_without_a_mirror_needs_the_sealed_generation_and_keeps_the_sources_until_it_is_complete() {
    let (mut fixture, _) = start_copying(4);
    let build_swap = |fixture: &Fixture| MigrationChange::SwapSealed {
        generation: fixture.get_record().generation,
        objects: plan_swap(&fixture.cluster, &fixture.get_record()),
        moved_bytes: 0,
    };
    assert!(fixture.change_migration(build_swap(&fixture)).is_err(), "the file is not sealed");
    fixture.seal_file(1);
    let outdated_swap = build_swap(&fixture);
    fixture.seal_file(2);
    assert!(fixture.change_migration(outdated_swap).is_err(), "the file was sealed again");
    fixture.change_migration(build_swap(&fixture)).unwrap();

    let activation = stripefs_controller_state::command::object::ObjectChange::RecordActivation {
        complete_replicas: Vec::new(),
    };
    fixture.change_object(&fixture.get_object(), activation).unwrap();
    assert_eq!(fixture.list_retired_replicas(), []);
    fixture.complete_members();
    assert_eq!(fixture.list_retired_replicas().len(), 2);
}
