//! The destinations of shards, and the commands that end their moves.

use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::file::FileChange;
use stripefs_controller_state::command::shard::{ShardChange, ShardMove};
use stripefs_controller_state::migration::MigrationChange;
use stripefs_controller_state::migration::begin::create_drain_intent;
use stripefs_controller_state::record::SyncReason;
use stripefs_layout::{MIB, ServerId, StripeCount, Striping, TargetId};
use stripefs_protocol::metadata::{MetadataError, RegisterServer, ServerState, SetServerState};

use super::fixture::*;
use super::groups::{LARGE_WRITE, create_fixture, finish_syncs, prepare_write};
use crate::moves::plan_moves;

/// The file has one group, on all six servers.
fn create_coded_file() -> Fixture {
    let mut fixture = create_fixture(6, Striping::new(MIB, StripeCount::AtMost(1)));
    prepare_write(&mut fixture, LARGE_WRITE);
    finish_syncs(&mut fixture);
    fixture
}

fn swap_migration(fixture: &mut Fixture) -> Result<(), MetadataError> {
    fixture.update_file(FileChange::Migration(MigrationChange::Swap { objects: Vec::new(), moved_bytes: 0 }))
}

#[test]
fn a_shard_that_can_stay_in_its_domain_leaves_the_free_domain_to_another() {
    for kept_domain in ["server-0", "server-1"] {
        let mut fixture = create_coded_file();
        let mut servers = fixture.cluster.servers.values().map(|server| &server.record);
        let failure_domain =
            servers.find(|server| server.name == kept_domain).unwrap().failure_domain.clone();
        fixture.register_server(RegisterServer { failure_domain, ..build_registration(6, 1, 0) }).unwrap();
        fixture.register_server(build_registration(7, 1, 0)).unwrap();
        let request =
            SetServerState { servers: vec![ServerId(0), ServerId(1)], state: ServerState::Draining };
        fixture.apply_command(&Command::SetServerState(request)).unwrap();
        for seed in 0..20 {
            let (record, intent) = (fixture.get_record(), create_drain_intent());
            let plan = plan_moves(&fixture.cluster, &record, &intent, &Default::default(), seed, &[]);
            assert_eq!(plan.shard_moves.len(), 2, "seed {seed}: {plan:?}");
        }
    }
}

#[test]
fn a_swap_needs_a_sync_under_the_current_registration_of_each_destination() {
    let mut fixture = create_coded_file();
    fixture.register_server(build_registration(6, 1, 0)).unwrap();
    let shard = fixture.get_record().striping.groups[0].shards[0].id;
    let begin = MigrationChange::Begin { queued: None, moves: Vec::new() };
    fixture.update_file(FileChange::Migration(begin)).unwrap();
    let moves = vec![ShardMove { shard, destination: TargetId(6) }];
    fixture.update_file(FileChange::Shards(ShardChange::Move(moves))).unwrap();
    assert!(swap_migration(&mut fixture).is_err());
    finish_syncs(&mut fixture);
    fixture.register_server(build_registration(6, 2, 0)).unwrap();
    assert!(swap_migration(&mut fixture).is_err());
    fixture.update_file(FileChange::Shards(ShardChange::Resync(shard, SyncReason::Sweep))).unwrap();
    finish_syncs(&mut fixture);
    assert_eq!(fixture.get_record().find_shard(shard).unwrap().1.sources.len(), 1);
    swap_migration(&mut fixture).unwrap();
    assert_eq!(fixture.get_record().find_shard(shard).unwrap().1.sources, []);
}

#[test]
fn a_sweep_after_a_rollback_checks_all_fragments_of_that_shard() {
    for change in [FileChange::BeginSeal, FileChange::Shards(ShardChange::Sweep)] {
        let mut fixture = create_coded_file();
        fixture.update_file(FileChange::Shards(ShardChange::Sweep)).unwrap();
        fixture.register_server(build_registration(0, 2, 1000)).unwrap();
        fixture.register_server(build_registration(0, 3, 0)).unwrap();
        fixture.update_file(change).unwrap();
        let record = fixture.get_record();
        let degraded = record.list_shards().filter(|(_, shard)| shard.is_degraded());
        let degraded: Vec<_> = degraded.map(|(_, shard)| (shard.location.target, shard.fence)).collect();
        assert_eq!(degraded, [(TargetId(0), record.generation)]);
    }
}
