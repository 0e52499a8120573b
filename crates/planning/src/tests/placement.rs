use std::collections::{BTreeMap, BTreeSet};

use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::record::FileRecord;
use stripefs_layout::{MIB, Placement, ServerId, StripeCount, Striping, TargetId};
use stripefs_protocol::metadata::{FileError, MetadataError, ServerState};

use super::fixture::*;
use crate::allocation::plan_component;
use crate::placement::{Candidates, SCATTER_WIDTH, SEARCH_WIDTH};

fn plan_write_sets(
    fixture: &Fixture,
    stripe_count: u32,
    placement: Placement,
    seed: u64,
) -> Result<Vec<Vec<TargetId>>, MetadataError> {
    let striping = Striping { placement, ..Striping::new(MIB, StripeCount::AtMost(stripe_count)) };
    plan_component(&fixture.cluster, &FileRecord::new(&striping, NOW), 0, fixture.min_copies, seed)
}

pub fn count_targets(targets: impl IntoIterator<Item = TargetId>) -> BTreeMap<TargetId, u32> {
    let mut counts = BTreeMap::new();
    targets.into_iter().for_each(|target| *counts.entry(target).or_default() += 1);
    counts
}

#[test]
fn a_wide_file_has_one_primary_and_one_backup_on_each_server() {
    for server_count in [2, 3, 8, 13, 32] {
        let fixture = Fixture::new(server_count);
        for seed in 0..20 {
            let write_sets = plan_write_sets(&fixture, 32, Placement::default(), seed).unwrap();
            assert_eq!(write_sets.len(), server_count as usize);
            for role_index in 0..2 {
                let counts = count_targets(write_sets.iter().map(|write_set| write_set[role_index]));
                assert_eq!(counts.len(), server_count as usize, "seed {seed}: {write_sets:?}");
            }
        }
    }
}

#[test]
fn replicas_respect_failure_domains_pools_and_server_lists() {
    let mut fixture = Fixture::new(0);
    for index in 0..12 {
        let mut registration = build_registration(index, 0, 0);
        registration.failure_domain = format!("rack-{}", index % 3);
        registration.pool = (index < 6).then(|| "fast".into());
        fixture.register_server(registration).unwrap();
    }
    for seed in 0..50 {
        let pool = Placement { pool: Some("fast".into()), ..Placement::default() };
        for write_set in plan_write_sets(&fixture, 32, pool, seed).unwrap() {
            assert!(write_set[0].0 % 3 != write_set[1].0 % 3 && write_set.iter().all(|target| target.0 < 6));
        }
        let listed = Placement {
            servers: vec![ServerId(7), ServerId(8)],
            first_server: Some(ServerId(8)),
            pool: None,
        };
        let expected = [[8, 7], [7, 8]].map(|write_set| write_set.map(TargetId).to_vec());
        assert_eq!(plan_write_sets(&fixture, 32, listed, seed).unwrap(), expected);
    }
}

#[test]
fn copysets_are_bounded_and_targets_are_weighted_by_free_space() {
    let mut fixture = Fixture::new(40);
    fixture.cluster.targets.get_mut(&TargetId(0)).unwrap().usage.available_bytes /= 10;
    let write_sets: Vec<_> = (0..8000)
        .flat_map(|seed| plan_write_sets(&fixture, 1, Placement::default(), seed).unwrap())
        .collect();
    assert!(write_sets.iter().collect::<BTreeSet<_>>().len() <= 40 * SCATTER_WIDTH);
    let counts = count_targets(write_sets.into_iter().flatten());
    assert!((20..80).contains(&counts[&TargetId(0)]), "{counts:?}");
    assert!(counts.values().skip(1).all(|count| (320..520).contains(count)), "{counts:?}");
}

#[test]
fn allocation_tells_a_full_cluster_from_an_unavailable_one() {
    let mut fixture = Fixture::new(2);
    fixture.set_down_targets(&[TargetId(0)]);
    assert!(matches!(
        plan_write_sets(&fixture, 1, Placement::default(), 0),
        Err(MetadataError::Unavailable(_))
    ));
    fixture.set_down_targets(&[]);
    fixture.cluster.targets.get_mut(&TargetId(0)).unwrap().usage.available_bytes = 0;
    assert_eq!(plan_write_sets(&fixture, 1, Placement::default(), 0), Err(FileError::NoSpace.into()));
}

#[test]
fn an_allocation_that_was_planned_before_a_drain_is_refused() {
    let mut fixture = Fixture::new(3);
    fixture.create_file(Striping::default());
    let write_sets = plan_write_sets(&fixture, 1, Placement::default(), 0).unwrap();
    fixture.set_server_state(write_sets[0][1], ServerState::Draining);
    assert!(
        fixture
            .update_file(FileChange::PrepareWrite {
                components: vec![(0, write_sets)],
                uses_draining_servers: false
            })
            .is_err()
    );
    assert_eq!(fixture.get_record().objects, []);
}

#[test]
fn a_draining_server_gets_new_objects_only_if_writes_would_wait() {
    for (server_count, expects_draining_member) in [(3, false), (2, true)] {
        let mut fixture = Fixture::new(server_count);
        fixture.set_server_state(TargetId(0), ServerState::Draining);
        let write_sets = plan_write_sets(&fixture, 32, Placement::default(), 0).unwrap();
        assert_eq!(write_sets.concat().contains(&TargetId(0)), expects_draining_member);
    }
}

#[test]
fn a_large_cluster_is_used_evenly_with_bounded_copysets_and_a_bounded_search() {
    let fixture = Fixture::with_racks(20);
    let mut write_sets = Vec::new();
    for seed in 0..1000 {
        let file_write_sets = plan_write_sets(&fixture, 32, Placement::default(), seed).unwrap();
        assert_eq!(count_targets(file_write_sets.concat()).len(), 64, "seed {seed}");
        write_sets.extend(file_write_sets);
    }
    assert!(write_sets.iter().all(|write_set| write_set[0].0 / 20 != write_set[1].0 / 20));
    // A backup leaves its copyset only if the file already uses all of its servers.
    let copyset_count = write_sets.iter().collect::<BTreeSet<_>>().len();
    assert!(copyset_count <= 400 * SCATTER_WIDTH + 20, "{copyset_count}");
    let counts = count_targets(write_sets.concat());
    assert!(counts.len() == 400 && counts.values().all(|count| (100..220).contains(count)), "{counts:?}");

    let (placement, visit_count) = (Placement::default(), std::cell::Cell::new(0));
    Candidates::new(&fixture.cluster, &placement, 0, false)
        .choose_target(&[], 0, |_| Some(visit_count.replace(visit_count.get() + 1)));
    assert!(visit_count.get() <= SEARCH_WIDTH + 1);
    let first = Placement { first_server: Some(ServerId(399)), ..Placement::default() };
    assert!((0..20).all(|seed| plan_write_sets(&fixture, 1, first.clone(), seed).unwrap()[0][0].0 == 399));
}
