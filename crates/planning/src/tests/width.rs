//! The number of objects and shards that a file with the default striping gets.

use std::collections::BTreeSet;
use std::ops::Range;

use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::file::{FileChange, UpdateFile};
use stripefs_layout::{GIB, KIB, MIB, StripeCount, Striping, TargetId};
use stripefs_protocol::metadata::{RegisterServer, Speed};

use super::fixture::*;
use super::groups::create_fixture;
use crate::allocation::plan_write;
use crate::groups::get_growth_threshold;

/// Returns the file's object count and shard count.
fn prepare_write(fixture: &mut Fixture, range: Range<u64>, writer_count: usize) -> (usize, usize) {
    let record = fixture.get_record();
    let changes = plan_write(&fixture.cluster, &record, (&[range], writer_count), 2, 1).unwrap();
    let command = UpdateFile { file: FILE, revision: record.revision, now: NOW, changes };
    fixture.apply_command(&Command::UpdateFile(command)).unwrap();
    let record = fixture.get_record();
    (record.objects.len(), record.list_shards().count())
}

fn create_dense_fixture(server_count: u32, disk_count: u32) -> Fixture {
    let mut fixture = create_fixture(0, Striping::default());
    for index in 0..server_count {
        let disks =
            (0..disk_count).flat_map(|disk| build_registration(index * disk_count + disk, 0, 10).disks);
        fixture
            .register_server(RegisterServer { disks: disks.collect(), ..build_registration(index, 0, 10) })
            .unwrap();
    }
    fixture
}

fn count_shard_targets(fixture: &Fixture) -> usize {
    BTreeSet::from_iter(fixture.get_record().list_shards().map(|(_, shard)| shard.location.target)).len()
}

#[test]
fn a_file_with_one_writer_widens_in_steps() {
    for (write_length, expected) in
        [(MIB, [(1, 0), (1, 11), (2, 11), (34, 33)]), (8 * KIB, [(1, 0), (2, 0), (9, 0), (41, 0)])]
    {
        let mut fixture = create_fixture(40, Striping::default());
        let widths = [0, 4, 36, 260]
            .map(|start| prepare_write(&mut fixture, start * MIB..start * MIB + write_length, 1));
        assert_eq!(widths, expected);
    }
}

#[test]
fn a_second_writer_a_large_size_or_a_distant_write_gives_the_full_width() {
    for (writer_count, size, start) in [(2, 0, 64 * MIB), (1, GIB, 64 * MIB), (1, 0, GIB)] {
        let mut fixture = create_fixture(40, Striping::default());
        assert_eq!(prepare_write(&mut fixture, 0..4 * KIB, 1), (1, 0));
        fixture.activate_objects();
        fixture.seal_file(size);
        assert_eq!(prepare_write(&mut fixture, start..start + MIB, writer_count), (33, 33));
        assert_eq!(fixture.get_record().get_striping().components, Striping::default().components);
    }
}

#[test]
fn an_explicit_striping_keeps_its_width() {
    for writer_count in [1, 512] {
        let striping = Striping::new(4 * MIB, StripeCount::AtMost(32));
        let mut fixture = create_fixture(80, striping.clone());
        assert_eq!(prepare_write(&mut fixture, 0..MIB, writer_count), (32, 0));
        assert_eq!(prepare_write(&mut fixture, 64 * MIB..65 * MIB, writer_count), (32, 33));
        assert_eq!(*fixture.get_record().get_striping(), striping);
    }
}

#[test]
fn a_component_with_objects_is_not_replaced() {
    let mut fixture = create_fixture(8, Striping::default());
    prepare_write(&mut fixture, 0..MIB, 1);
    assert!(fixture.update_file(FileChange::SetComponents(Striping::default().components)).is_err());
}

#[test]
fn the_shards_of_a_shared_file_follow_its_writers_onto_distinct_disks() {
    for (server_count, disk_count, expected) in
        [(6, 12, [36, 72, 72]), (6, 60, [36, 360, 360]), (60, 200, [33, 506, 1023])]
    {
        let mut fixture = create_dense_fixture(server_count, disk_count);
        for (writer_count, expected) in [8, 512, 8192].into_iter().zip(expected) {
            assert_eq!(prepare_write(&mut fixture, GIB..GIB + MIB, writer_count), (32, expected));
            assert_eq!(count_shard_targets(&fixture), expected);
            let record_length = stripefs_consensus::encode_value(&fixture.get_record()).len();
            assert!(record_length < 2500 + 20 * expected, "{record_length} bytes for {expected} shards");
            assert_eq!(get_growth_threshold(&fixture.cluster, &fixture.get_record(), writer_count), None);
        }
    }
}

#[test]
fn writers_get_about_one_shard_each_and_more_on_slow_disks() {
    for (rate, expected) in [(2 * GIB, 55), (256 * MIB, 55), (128 * MIB, 121), (32 * MIB, 253)] {
        let mut fixture = create_dense_fixture(300, 1);
        let speed = Speed { rate: Some(rate), is_backlogged: false };
        fixture.speeds.extend((0..300).map(|index| (TargetId(index), [speed; 2])));
        fixture.advance_ticks(1);
        assert_eq!(prepare_write(&mut fixture, GIB..GIB + MIB, 64).1, expected);
    }
}
