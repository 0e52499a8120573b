//! Histories that the checkers must accept or reject.

use std::ops::Range;

use crate::Violation;
use crate::history::{Cell, Event, Operation, decode_cells, encode_cells};
use crate::platform::Time;

fn check_history(events: &[Event]) -> Result<(), Violation> {
    super::check_history(Default::default(), events)
}

fn create_event(seconds: Range<u64>, operation: Operation) -> Event {
    Event {
        operation,
        start: Time::from_secs(seconds.start),
        end: Time::from_secs(seconds.end),
        has_succeeded: true,
        has_returned: true,
    }
}

fn create_write(seconds: Range<u64>, offset: usize, cells: Range<Cell>) -> Event {
    create_event(seconds, Operation::Write { offset, cells })
}

fn create_read(seconds: Range<u64>, range: Range<usize>, cells: &[Cell]) -> Event {
    create_event(seconds, Operation::Read { range, cells: cells.to_vec() })
}

fn create_append(seconds: Range<u64>, offset: usize, cells: Range<Cell>) -> Event {
    create_event(seconds, Operation::Append { offset: Some(offset), cells })
}

fn is_not_linearizable(events: &[Event]) -> bool {
    matches!(check_history(events), Err(Violation::NotLinearizable(_)))
}

fn has_wrong_size(events: &[Event]) -> bool {
    matches!(check_history(events), Err(Violation::WrongSize(_)))
}

#[test]
fn a_read_sees_the_old_or_the_new_data_only_during_the_write() {
    let create_history = |seconds, cell| {
        [create_write(1..2, 0, 1..2), create_write(3..6, 0, 2..3), create_read(seconds, 0..1, &[cell])]
    };
    assert_eq!(check_history(&create_history(4..5, 1)), Ok(()));
    assert_eq!(check_history(&create_history(4..5, 2)), Ok(()));
    assert!(is_not_linearizable(&create_history(7..8, 1)));
    assert!(is_not_linearizable(&create_history(4..5, 0)));
}

#[test]
fn a_later_read_cannot_return_older_data() {
    let reads = [create_read(4..5, 0..1, &[2]), create_read(6..7, 0..1, &[1])];
    assert!(is_not_linearizable(
        &[[create_write(1..2, 0, 1..2), create_write(3..9, 0, 2..3)], reads].concat()
    ));
}

#[test]
fn a_write_is_atomic_only_within_a_stripe_unit() {
    let create_history = |offset| {
        [
            create_write(1..2, offset, 1..3),
            create_write(3..6, offset, 3..5),
            create_read(4..5, offset..offset + 2, &[1, 4]),
        ]
    };
    assert!(is_not_linearizable(&create_history(0)));
    assert_eq!(check_history(&create_history(7)), Ok(()));
}

#[test]
fn a_failed_write_takes_effect_before_its_error_or_never() {
    let create_history = |first, second| {
        let failed = Event { has_succeeded: false, ..create_write(3..4, 0, 2..3) };
        [
            create_write(1..2, 0, 1..2),
            failed,
            create_read(5..6, 0..1, &[first]),
            create_read(7..8, 0..1, &[second]),
        ]
    };
    assert_eq!(check_history(&create_history(1, 1)), Ok(()));
    assert_eq!(check_history(&create_history(2, 2)), Ok(()));
    assert!(is_not_linearizable(&create_history(1, 2)));
}

#[test]
fn a_hole_that_never_existed_is_rejected() {
    assert!(is_not_linearizable(&[
        create_read(1..6, 0..1, &[0]),
        create_write(2..3, 0, 1..2),
        create_write(4..5, 8, 2..3)
    ]));
}

#[test]
fn only_a_truncate_lowers_the_size() {
    let mut events = vec![create_write(1..2, 8, 1..2), create_event(5..6, Operation::GetSize { size: 3 })];
    assert!(has_wrong_size(&events));
    events.push(create_event(3..4, Operation::Truncate { size: 3 }));
    assert_eq!(check_history(&events), Ok(()));
    events.push(create_event(7..8, Operation::GetSize { size: 9 }));
    assert!(has_wrong_size(&events));
}

#[test]
fn appends_leave_no_overlap_and_no_gap() {
    let create_history = |offset| [create_append(1..4, 0, 1..3), create_append(2..3, offset, 3..4)];
    assert_eq!(check_history(&create_history(2)), Ok(()));
    assert!(has_wrong_size(&create_history(1)));
    assert!(has_wrong_size(&create_history(3)));
}

#[test]
fn a_torn_cell_is_detected() {
    let mut data = encode_cells(1..3).to_vec();
    assert_eq!(decode_cells(&data), Some(vec![1, 2]));
    data[100] = 0;
    assert_eq!(decode_cells(&data), None);
}

#[test]
fn an_overflow_does_not_overwrite_a_concurrent_write() {
    let create_history = |cell| {
        let append = create_append(3..6, 7, 11..13);
        [
            create_write(1..2, 0, 1..8),
            append,
            create_write(4..5, 8, 20..21),
            create_read(7..8, 7..9, &[11, cell]),
        ]
    };
    assert_eq!(check_history(&create_history(20)), Ok(()));
    assert!(is_not_linearizable(&create_history(12)));
}

#[test]
fn a_failed_append_is_whole_or_absent_unless_its_client_crashed() {
    let create_history = |has_returned, cells: &[Cell]| {
        let append = create_event(3..4, Operation::Append { offset: None, cells: 11..13 });
        let append = Event { has_succeeded: false, has_returned, ..append };
        [create_write(1..2, 0, 1..8), append, create_read(5..6, 7..9, cells)]
    };
    assert_eq!(check_history(&create_history(true, &[])), Ok(()));
    assert_eq!(check_history(&create_history(true, &[11, 12])), Ok(()));
    assert_eq!(check_history(&create_history(false, &[11])), Ok(()));
    assert!(is_not_linearizable(&create_history(true, &[11])));
}

#[test]
fn an_unacknowledged_write_that_was_read_must_not_vanish() {
    let events = [
        create_write(1..2, 0, 1..2),
        Event { has_succeeded: false, ..create_write(3..6, 0, 2..4) },
        create_read(7..8, 0..2, &[2, 3]),
        create_read(11..12, 0..2, &[1]),
    ];
    assert!(check_history(&events[..3]).is_ok() && check_history(&events).is_err());
}

#[test]
fn forty_concurrent_writes_are_checked() {
    let mut events = Vec::from_iter((0..40).map(|index| {
        let first_cell = 10 * (index as Cell + 1);
        create_write(0..100 + index as u64, index % 4, first_cell..first_cell + 4)
    }));
    events.push(create_read(200..201, 0..7, &[10, 11, 12, 13, 23, 33, 43]));
    check_history(&events).unwrap();
    // The writes of 10 and 20 would each have to follow the other.
    events[40] = create_read(200..201, 0..7, &[10, 20, 12, 13, 23, 33, 43]);
    assert!(is_not_linearizable(&events));
}

#[test]
fn a_read_of_the_highest_value_matches_no_unobserved_write() {
    assert!(is_not_linearizable(&[create_write(0..1, 0, 1..2), create_read(2..3, 0..1, &[Cell::MAX])]));
}
