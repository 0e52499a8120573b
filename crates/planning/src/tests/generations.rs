use stripefs_controller_state::command::file::{FileChange, ObjectTotals};
use stripefs_controller_state::record::tables::{FILES, PENDING_FILES};
use stripefs_controller_state::{
    FileSummary, delete_file, get_file_summary, set_modification_time, set_striping, truncate_file,
};
use stripefs_layout::{Generation, MAX_FILE_SIZE, Striping, Timestamp};
use stripefs_protocol::metadata::FileError;

use super::fixture::*;

fn truncate_to(fixture: &mut Fixture, size: u64) -> Generation {
    fixture.run_transaction(move |transaction| truncate_file(transaction, FILE, size, NOW)).unwrap();
    fixture.get_record().generation
}

fn get_summary(fixture: &Fixture) -> FileSummary {
    get_file_summary(&fixture.view, FILE).unwrap().unwrap()
}

fn is_pending(fixture: &Fixture) -> bool {
    PENDING_FILES.get_row(&fixture.view, &FILE).unwrap().is_some()
}

fn list_changes(fixture: &Fixture) -> Vec<(Generation, Option<u64>)> {
    let changes = fixture.get_record().list_generation_changes(&fixture.get_object());
    changes.iter().map(|change| (change.generation, change.truncate_offset)).collect()
}

#[test]
fn each_truncate_is_sent_under_its_own_generation_until_all_objects_have_it() {
    let mut fixture = Fixture::with_file(4, 2);
    let (first, second) = (truncate_to(&mut fixture, 10), truncate_to(&mut fixture, 500));
    fixture
        .update_file(FileChange::PrepareWrite { components: Vec::new(), uses_draining_servers: false })
        .unwrap();
    let last = second.get_next();
    assert_eq!(list_changes(&fixture), [(first, Some(10)), (second, Some(500)), (last, None)]);
    assert!(!fixture.get_record().is_in_effect(second));

    fixture
        .update_file(FileChange::ConfirmGeneration { generation: first, totals: ObjectTotals::default() })
        .unwrap();
    assert_eq!(list_changes(&fixture), [(second, Some(500)), (last, None)]);
    fixture.confirm_generation(0);
    assert_eq!(list_changes(&fixture), [(last, None)]);
    assert!(fixture.get_record().is_in_effect(Generation(0)));
}

#[test]
fn sizes_from_before_a_truncate_do_not_seal_the_file() {
    let mut fixture = Fixture::with_file(4, 2);
    fixture.update_file(FileChange::BeginSeal).unwrap();
    let generation = fixture.get_record().generation;
    truncate_to(&mut fixture, 10);
    let totals = ObjectTotals { size: 1000, ..ObjectTotals::default() };
    fixture.update_file(FileChange::ConfirmGeneration { generation, totals }).unwrap();
    assert_eq!((get_summary(&fixture).size, get_summary(&fixture).is_exact), (10, false));
    fixture.confirm_generation(4);
    assert_eq!((get_summary(&fixture).size, get_summary(&fixture).is_exact), (10, true));
    assert!(!is_pending(&fixture));
}

#[test]
fn an_explicit_time_on_a_sealed_file_clears_the_times_of_its_objects() {
    let mut fixture = Fixture::with_file(4, 1);
    fixture.seal_file(1000);
    let time = Timestamp { seconds: 5, nanoseconds: 0 };
    fixture.run_transaction(move |transaction| set_modification_time(transaction, FILE, time, NOW)).unwrap();
    assert!(is_pending(&fixture) && fixture.get_record().pending_changes[0].clears_modification_time);
    fixture.confirm_generation(1000);
    let summary = get_summary(&fixture);
    assert_eq!((summary.size, summary.modification_time, summary.is_exact), (1000, time, true));
}

#[test]
fn a_file_without_objects_is_small_and_needs_no_reconciler() {
    let mut fixture = Fixture::new(2);
    fixture.create_file(Striping::default());
    truncate_to(&mut fixture, 77);
    assert_eq!((get_summary(&fixture).size, get_summary(&fixture).is_exact), (77, true));
    assert!(!is_pending(&fixture));
    assert!(stripefs_consensus::encode_value(&fixture.get_record()).len() <= 32);
    let result =
        fixture.run_transaction(|transaction| truncate_file(transaction, FILE, MAX_FILE_SIZE + 1, NOW));
    assert_eq!(result, Err(FileError::FileTooLarge.into()));
}

#[test]
fn a_repeated_command_has_no_effect() {
    let mut fixture = Fixture::with_file(4, 1);
    let command = fixture.build_update(FileChange::BeginSeal);
    fixture.apply_command(&command).unwrap();
    let record = fixture.get_record();
    assert!(fixture.apply_command(&command).is_err());
    assert_eq!(fixture.get_record(), record);
}

#[test]
fn the_striping_of_a_written_file_cannot_change() {
    let mut fixture = Fixture::with_file(4, 1);
    assert!(
        fixture.run_transaction(|transaction| set_striping(transaction, FILE, &Striping::default())).is_err()
    );
}

#[test]
fn deletion_retires_every_replica() {
    let mut fixture = Fixture::with_file(4, 3);
    fixture.run_transaction(|transaction| delete_file(transaction, FILE, NOW)).unwrap();
    assert_eq!(FILES.get_row(&fixture.view, &FILE), Ok(None));
    let counters = fixture.get_counters();
    assert_eq!((counters.object_count, counters.retired_replica_count), (0, 6));
    assert!(!is_pending(&fixture));
}
