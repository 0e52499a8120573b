//! The choice of codes, and the life of coding groups from allocation to deletion.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::file::{FileChange, UpdateFile};
use stripefs_controller_state::command::shard::{FinishedSync, ShardChange};
use stripefs_controller_state::record::{MigrationIntent, MigrationKind, RepackCause, SyncReason};
use stripefs_controller_state::{delete_file, truncate_file};
use stripefs_layout::{Coding, Geometry, KIB, MIB, Placement, ServerId, StripeCount, Striping, TargetId};
use stripefs_protocol::metadata::{MetadataError, ServerState};

use super::fixture::*;
use crate::allocation::plan_write;
use crate::groups::{SHARED_WRITER_COUNT, choose_geometry, get_growth_threshold};
use crate::restripe::plan_restripe;

pub const LARGE_WRITE: Range<u64> = 64 * MIB..65 * MIB;

pub fn create_fixture(server_count: u32, striping: Striping) -> Fixture {
    let mut fixture = Fixture::new(server_count);
    fixture.cluster.coding.codes_by_default = true;
    fixture.create_file(striping);
    fixture
}

fn build_write_command(fixture: &Fixture, range: Range<u64>, seed: u64) -> Command {
    let record = fixture.get_record();
    let changes = plan_write(&fixture.cluster, &record, (&[range], SHARED_WRITER_COUNT), 2, seed).unwrap();
    Command::UpdateFile(UpdateFile { file: FILE, revision: record.revision, now: NOW, changes })
}

pub fn prepare_write(fixture: &mut Fixture, range: Range<u64>) {
    fixture.apply_command(&build_write_command(fixture, range, 1)).unwrap();
}

fn list_group_sizes(fixture: &Fixture) -> Vec<usize> {
    fixture.get_record().striping.groups.iter().map(|group| group.shards.len()).collect()
}

fn list_sync_reasons(fixture: &Fixture) -> BTreeSet<Option<SyncReason>> {
    fixture.get_record().list_shards().map(|(_, shard)| shard.sync).collect()
}

pub fn finish_syncs(fixture: &mut Fixture) {
    for (_, shard) in fixture.get_record().list_shards().filter(|(_, shard)| shard.sync.is_some()) {
        let sync = FinishedSync { shard: shard.id, fence: shard.fence, stored_bytes: 0, durable_counter: 0 };
        fixture.update_file(FileChange::Shards(ShardChange::Finish(sync))).unwrap();
    }
}

#[test]
fn the_default_code_follows_the_failure_domains_and_targets() {
    let choose_code = |mut fixture: Fixture, servers: Range<u32>, replaces_groups| {
        fixture.cluster.coding.codes_by_default = true;
        let placement = Placement { servers: servers.map(ServerId).collect(), ..Placement::default() };
        let geometry = choose_geometry(&fixture.cluster, Coding::Automatic, &placement, replaces_groups);
        geometry.map_or("copies".into(), |geometry| geometry.to_string())
    };
    let codes = [5, 6, 15, 16].map(|count| choose_code(Fixture::new(count), 0..0, false));
    assert_eq!(codes, ["copies", "4+1", "4+1", "8+2"]);
    let codes = [5, 7, 8, 11, 12].map(|count| choose_code(Fixture::with_racks(count), 0..0, false));
    assert_eq!(codes, ["copies", "4+1", "4+2", "7+2", "8+2"]);
    assert_eq!([5, 6].map(|count| choose_code(Fixture::new(16), 0..count, false)), ["copies", "4+1"]);
    assert_eq!([3, 4, 5].map(|count| choose_code(Fixture::new(count), 0..0, true)), ["copies", "2+1", "3+1"]);
}

#[test]
fn a_repack_in_a_shrunken_pool_keeps_both_parities_of_a_default_code() {
    let mut fixture = create_fixture(16, Striping::default());
    prepare_write(&mut fixture, LARGE_WRITE);
    let kind = MigrationKind::Repack { cause: RepackCause::Drain, placement: Placement::default() };
    let intent = MigrationIntent::new(kind, None);
    for (active_count, expected_code) in [(15, "8+2"), (7, "4+2"), (6, "3+2"), (4, "2+2"), (3, "2+2")] {
        (active_count..16).for_each(|index| fixture.set_server_state(TargetId(index), ServerState::Draining));
        let result = plan_restripe(
            &fixture.cluster,
            (&fixture.get_record(), &Default::default()),
            &intent,
            (8 * MIB, 8 * MIB),
            2,
            1,
        );
        let Ok((_, plan)) = result else { panic!("no repack on {active_count} servers") };
        assert_eq!(plan.groups.geometry.unwrap().to_string(), expected_code);
        assert_eq!(plan.groups.groups.is_empty(), active_count == 3);
        let write_sets = plan.components.iter().flat_map(|(_, write_sets)| write_sets);
        assert_eq!(BTreeSet::from_iter(write_sets.map(Vec::len)), [3].into());
    }
}

#[test]
fn only_a_large_write_after_the_inline_length_allocates_groups() {
    let mut fixture = create_fixture(16, Striping::new(MIB, StripeCount::AtMost(4)));
    for range in [0..4 * MIB, 8 * MIB..8 * MIB + 47_008] {
        prepare_write(&mut fixture, range);
        assert_eq!(list_group_sizes(&fixture), []);
    }
    assert_eq!(fixture.list_member_targets().len(), 3, "inline data survives as many failures as 8+2");
    let barrier_generation = fixture.get_record().barrier_generation;
    prepare_write(&mut fixture, LARGE_WRITE);
    assert_eq!(list_group_sizes(&fixture), [11]);
    assert_eq!(fixture.get_record().barrier_generation, barrier_generation);
}

#[test]
fn a_file_has_one_group_until_it_outgrows_that_and_then_covers_the_servers_evenly() {
    let mut fixture = create_fixture(8, Striping::default());
    for range in [4 * MIB..5 * MIB, 63 * MIB..64 * MIB, 70 * MIB..70 * MIB + 47_008] {
        prepare_write(&mut fixture, range);
        assert_eq!(list_group_sizes(&fixture), [6]);
    }
    prepare_write(&mut fixture, LARGE_WRITE);
    let record = fixture.get_record();
    let count_shards =
        |index| record.list_shards().filter(|(_, shard)| shard.location.target == TargetId(index)).count();
    assert_eq!(Vec::from_iter((0..8).map(count_shards)), [3; 8]);
    assert!(get_growth_threshold(&fixture.cluster, &record, SHARED_WRITER_COUNT).is_none());
}

#[test]
fn objects_and_groups_are_allocated_in_one_generation() {
    let mut fixture = create_fixture(8, Striping::default());
    let generation = fixture.get_record().generation;
    prepare_write(&mut fixture, LARGE_WRITE);
    assert_eq!(
        (fixture.get_record().generation, list_group_sizes(&fixture)),
        (generation.get_next(), vec![6; 4])
    );
}

#[test]
fn whole_copies_and_small_stripe_units_get_no_groups() {
    for striping in [
        Striping { coding: Coding::Disabled, ..Striping::default() },
        Striping { copy_count: 3, ..Striping::default() },
        Striping::new(128 * KIB, StripeCount::All),
    ] {
        let mut fixture = create_fixture(8, striping);
        prepare_write(&mut fixture, LARGE_WRITE);
        assert_eq!(list_group_sizes(&fixture), []);
    }
}

#[test]
fn groups_have_distinct_failure_domains_and_cover_the_servers_evenly() {
    for (seed, server_count) in (0..).zip([6, 7, 8, 8, 10, 12, 12, 16, 25, 60]) {
        let mut fixture = create_fixture(server_count, Striping::default());
        fixture.apply_command(&build_write_command(&fixture, LARGE_WRITE, seed)).unwrap();
        let mut counts = BTreeMap::<_, u32>::new();
        for group in fixture.get_record().striping.groups {
            let targets: BTreeSet<_> = group.shards.iter().map(|shard| shard.location.target).collect();
            assert_eq!(targets.len(), group.geometry.get_shard_count());
            targets.into_iter().for_each(|target| *counts.entry(target).or_default() += 1);
        }
        assert!(counts.len() as u32 >= server_count.min(32), "{counts:?}");
        assert!(counts.values().max().unwrap() - counts.values().min().unwrap() <= 1, "{counts:?}");
    }
}

#[test]
fn an_outage_costs_new_groups_their_spare_and_then_defers_them() {
    for (down_count, expected_sizes) in [(1, vec![5]), (2, vec![])] {
        let mut fixture = create_fixture(6, Striping::default());
        fixture.set_down_targets(&Vec::from_iter((0..down_count).map(TargetId)));
        prepare_write(&mut fixture, LARGE_WRITE);
        assert_eq!(fixture.get_record().striping.geometry, Some(Geometry { data_count: 4, parity_count: 1 }));
        assert_eq!(list_group_sizes(&fixture), expected_sizes);
        fixture.set_down_targets(&[]);
        prepare_write(&mut fixture, LARGE_WRITE);
        assert_eq!(list_group_sizes(&fixture).len(), 1);
    }
}

#[test]
fn groups_that_were_planned_before_a_drain_are_refused() {
    let mut fixture = create_fixture(6, Striping::new(MIB, StripeCount::AtMost(1)));
    prepare_write(&mut fixture, 0..1);
    let command = build_write_command(&fixture, LARGE_WRITE, 1);
    fixture.set_server_state(TargetId(3), ServerState::Draining);
    assert!(matches!(fixture.apply_command(&command), Err(MetadataError::Unavailable(_))));
}

#[test]
fn a_seal_and_a_truncate_each_sweep_the_shards_and_a_deletion_retires_them() {
    let mut fixture = create_fixture(6, Striping::new(MIB, StripeCount::AtMost(1)));
    prepare_write(&mut fixture, LARGE_WRITE);
    fixture.activate_objects();
    finish_syncs(&mut fixture);
    fixture.seal_file(LARGE_WRITE.end);
    assert_eq!(list_sync_reasons(&fixture), [Some(SyncReason::Sweep)].into());
    finish_syncs(&mut fixture);
    assert!(!fixture.get_record().has_outstanding_work());

    fixture.run_transaction(|transaction| truncate_file(transaction, FILE, 0, NOW)).unwrap();
    assert_eq!(list_sync_reasons(&fixture), [Some(SyncReason::Sweep)].into());
    let record = fixture.get_record();
    assert!(record.list_shards().all(|(_, shard)| shard.fence == record.barrier_generation));

    fixture.run_transaction(|transaction| delete_file(transaction, FILE, NOW)).unwrap();
    assert_eq!((fixture.list_retired_replicas().len(), fixture.get_counters().object_count), (2 + 6, 0));
}

#[test]
fn a_file_with_two_parities_takes_no_writes_on_two_copies() {
    let coding = Coding::Fixed(Geometry { data_count: 2, parity_count: 2 });
    let mut fixture = create_fixture(4, Striping { coding, copy_count: 3, ..Striping::default() });
    prepare_write(&mut fixture, 0..1);
    fixture.activate_objects();
    let survivors = fixture.list_member_targets()[..2].to_vec();
    fixture.fail_over(&Vec::from_iter((0..4).map(TargetId).filter(|target| !survivors.contains(target))));
    assert_eq!(fixture.list_member_targets(), survivors);
    assert!(fixture.get_object().write_set.is_read_only());
    let allocation =
        plan_write(&fixture.cluster, &fixture.get_record(), (&[LARGE_WRITE], SHARED_WRITER_COUNT), 2, 1);
    assert!(matches!(allocation, Err(MetadataError::Unavailable(_))), "{allocation:?}");
}
