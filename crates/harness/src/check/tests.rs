//! Each check accepts a legal history, and rejects one that differs in a single result.

use super::ViolationKind::*;
use super::*;
use crate::cell::{Content, Run, WriteId, encode_cell};
use crate::history::Time;

const UNIT: u64 = 64;
const SECOND: Time = 1_000_000_000;

fn build_call(start: Time, end: Time, operation: Operation) -> Call {
    Call { start, end, mount_index: 0, file: 1, interface: Interface::SystemCall, operation, errno: None }
}

fn build_write(start: Time, end: Time, id: WriteId, offset: u64, length: u64) -> Call {
    build_call(start, end, Operation::Write { id, offset, length })
}

/// Reads two units from offset 0.
fn build_read(start: Time, end: Time, runs: &[(u64, Content)]) -> Call {
    let runs = runs.iter().map(|&(length, content)| Run { length, content }).collect();
    build_call(start, end, Operation::Read { offset: 0, length: 2 * UNIT, runs })
}

fn build_content(id: WriteId, origin: i64) -> Content {
    Content::Written { id, origin }
}

fn list_violations_under(faults: &[Fault], calls: &[Call]) -> Vec<ViolationKind> {
    list_violations_after(Vec::new(), faults, calls)
}

fn list_violations_after(mut events: Vec<Event>, faults: &[Fault], calls: &[Call]) -> Vec<ViolationKind> {
    events.push(Event::FileDeclared { file: 1, path: "file".into(), stripe_size: UNIT });
    events.extend(calls.iter().cloned().map(Event::Call).chain([Event::Finished]));
    let report = check_history(&History { unix_origin: 0.0, events }, faults);
    let mut kinds: Vec<_> = report.violations.iter().map(|violation| violation.kind).collect();
    kinds.dedup();
    kinds
}

fn list_violations(calls: &[Call]) -> Vec<ViolationKind> {
    list_violations_under(&[], calls)
}

#[test]
fn a_read_must_return_the_last_acknowledged_write() {
    let check_read = |runs: &[_]| {
        list_violations(&[build_write(1, 2, 1, 0, 32), build_write(3, 4, 2, 0, 32), build_read(5, 6, runs)])
    };
    assert_eq!(check_read(&[(32, build_content(2, 0))]), []);
    assert_eq!(check_read(&[(32, build_content(1, 0))]), [Stale]);
    assert_eq!(check_read(&[(32, Content::Zeros)]), [Zeros]);
    assert_eq!(check_read(&[(16, build_content(2, 0))]), [Zeros, WrongSize]);
    assert_eq!(check_read(&[(32, Content::Corrupt(1))]), [Corrupt]);
    assert_eq!(check_read(&[(32, build_content(2, 16))]), [Misplaced]);
    assert_eq!(check_read(&[(32, Content::OtherFile(2))]), [Misplaced]);
}

#[test]
fn a_write_is_atomic_only_within_a_stripe_unit() {
    let check_split = |offset| {
        let read =
            build_read(4, 5, &[(offset, build_content(2, 0)), (2 * UNIT - offset, build_content(1, 0))]);
        list_violations(&[build_write(1, 2, 1, 0, 2 * UNIT), build_write(3, 6, 2, 0, 2 * UNIT), read])
    };
    assert_eq!(check_split(UNIT), []);
    assert_eq!(check_split(32), [NotLinearizable]);
}

#[test]
fn a_read_of_many_pending_disjoint_writes_is_checked_for_atomicity() {
    let check_read = |torn_length| {
        let mut calls = vec![build_write(1, 2, 100, 0, 2 * UNIT)];
        calls.extend((0..30).map(|index| build_write(3, 10 + index, index as WriteId + 1, 2 * index, 2)));
        calls.push(build_write(3, 60, 31, 60, 4));
        let mut runs = Vec::from_iter((1..=30).map(|id| (2, build_content(id, 2 * (i64::from(id) - 1)))));
        runs.extend([
            (torn_length, build_content(31, 60)),
            (2 * UNIT - 60 - torn_length, build_content(100, 0)),
        ]);
        calls.push(build_read(4, 50, &runs));
        list_violations(&calls)
    };
    assert_eq!(check_read(4), []);
    assert_eq!(check_read(2), [NotLinearizable]);
}

#[test]
fn reads_must_agree_on_the_order_of_concurrent_writes() {
    let check_reads = |ids: [WriteId; 3]| {
        let mut calls = vec![build_write(1, 20, 1, 0, 32), build_write(1, 20, 2, 0, 32)];
        calls.extend(
            [2, 4, 6]
                .into_iter()
                .zip(ids)
                .map(|(time, id)| build_read(time, time + 1, &[(32, build_content(id, 0))])),
        );
        list_violations(&calls)
    };
    assert_eq!(check_reads([2, 1, 1]), []);
    assert_eq!(check_reads([1, 1, 2]), []);
    assert_eq!(check_reads([1, 2, 1]), [NotLinearizable]);
}

#[test]
fn the_size_must_follow_writes_and_truncates() {
    let check_sizes = |during, after| {
        list_violations(&[
            build_write(1, 2, 1, 0, 96),
            build_call(3, 6, Operation::Truncate { size: 32 }),
            build_call(4, 5, Operation::Stat { size: during }),
            build_call(7, 8, Operation::Stat { size: after }),
        ])
    };
    assert_eq!(check_sizes(96, 32), []);
    assert_eq!(check_sizes(32, 32), []);
    assert_eq!(check_sizes(16, 32), [WrongSize]);
    assert_eq!(check_sizes(96, 96), [WrongSize]);
}

#[test]
fn erased_bytes_must_not_return() {
    for erasure in [Operation::Truncate { size: 0 }, Operation::Punch { offset: 0, length: 32 }] {
        let check_read = |content| {
            let read = build_read(7, 8, &[(32, content), (16, build_content(2, 32))]);
            list_violations(&[
                build_write(1, 2, 1, 0, 32),
                build_call(3, 4, erasure.clone()),
                build_write(5, 6, 2, 32, 16),
                read,
            ])
        };
        assert_eq!(check_read(Content::Zeros), []);
        assert_eq!(check_read(build_content(1, 0)), [Stale]);
    }
}

#[test]
fn appends_must_appear_once_in_order_and_without_gaps() {
    let check_read = |runs: &[_]| {
        let build_append = |time, id| build_call(time, time + 1, Operation::Append { id, length: 16 });
        list_violations(&[build_append(1, 1), build_append(3, 2), build_read(5, 6, runs)])
    };
    let (first, second) = ((16, build_content(1, 0)), (16, build_content(2, 16)));
    assert_eq!(check_read(&[first, second]), []);
    assert_eq!(check_read(&[first]), [LostAppend]);
    assert_eq!(check_read(&[first, second, (16, build_content(2, 32))]), [Misplaced]);
    assert_eq!(check_read(&[(16, build_content(2, 0)), (16, build_content(1, 16))]), [WrongSize]);
    assert_eq!(check_read(&[first, (16, Content::Zeros), (16, build_content(2, 32))]), [Zeros]);
}

#[test]
fn a_failed_write_is_excused_by_a_killed_mount_and_must_not_apply_late() {
    let faults = [Fault { end: 1.0, killed_mounts: vec![0], ..Fault::default() }];
    let write = Call { errno: Some(libc::ENOTCONN), ..build_write(1, 2, 1, 0, 32) };
    let build_calls = |time| {
        [
            write.clone(),
            build_read(time, time + 1, &[]),
            build_read(time + 2, time + 3, &[(32, build_content(1, 0))]),
        ]
    };
    assert_eq!(list_violations_under(&faults, &build_calls(SECOND)), []);
    assert_eq!(list_violations_under(&faults, &build_calls(9 * SECOND)), [NotLinearizable]);
    assert_eq!(list_violations(&build_calls(SECOND)), [NotLinearizable, Error]);
}

#[test]
fn only_an_outage_excuses_a_stall() {
    let check_stall = |is_outage, seconds| {
        let faults = [Fault { start: 1.0, end: 10.0, is_outage, ..Fault::default() }];
        list_violations_under(&faults, &[build_write(0, seconds * SECOND, 1, 0, 32)])
    };
    assert_eq!(check_stall(false, 4), []);
    assert_eq!(check_stall(false, 6), [Stall]);
    assert_eq!(check_stall(true, 12), []);
    assert_eq!(check_stall(true, 41), [Stall]);
}

#[test]
fn an_outage_does_not_excuse_the_stall_before_it() {
    let check_stall = |start_seconds| {
        let faults = [Fault { start: 10.0, end: 11.0, is_outage: true, ..Fault::default() }];
        list_violations_under(&faults, &[build_write(start_seconds * SECOND, 12 * SECOND, 1, 0, 32)])
    };
    assert_eq!(check_stall(6), []);
    assert_eq!(check_stall(4), [Stall]);
}

#[test]
fn a_soft_mount_fails_only_in_an_outage_and_a_failed_write_never_applies_later() {
    let check_write = |is_outage, failure_seconds, calls: &[Call]| {
        let write =
            Call { errno: Some(libc::EAGAIN), ..build_write(SECOND, failure_seconds * SECOND, 1, 0, 32) };
        let faults = [Fault { start: 1.0, end: 20.0, is_outage, ..Fault::default() }];
        list_violations_after(vec![Event::SoftMount(0)], &faults, &[&[write], calls].concat())
    };
    let old_read = |seconds| build_read(seconds * SECOND, seconds * SECOND, &[]);
    let new_read = |seconds| build_read(seconds * SECOND, seconds * SECOND, &[(32, build_content(1, 0))]);
    assert_eq!(check_write(true, 7, &[old_read(8), old_read(9)]), []);
    assert_eq!(check_write(true, 7, &[old_read(6), new_read(8)]), []);
    assert_eq!(check_write(true, 7, &[old_read(8), new_read(9)]), [NotLinearizable]);
    assert_eq!(check_write(true, 2, &[]), [Error]);
    assert_eq!(check_write(false, 7, &[]), [Error, Stall]);
    assert_eq!(check_write(true, 7, &[build_read(8 * SECOND, 21 * SECOND, &[])]), [Stall]);
}

#[test]
fn a_lost_session_excuses_only_errors_on_locked_or_unlinked_files() {
    let check_write = |file, mount_index| {
        let faults = [Fault { end: 1.0, expired_mounts: vec![mount_index], ..Fault::default() }];
        let write = Call { errno: Some(libc::EIO), ..build_write(1, 2, 1, 0, 32) };
        list_violations_after(vec![Event::SessionFile(file)], &faults, &[write])
    };
    assert_eq!(check_write(1, 0), []);
    assert_eq!(check_write(2, 0), [Error]);
    assert_eq!(check_write(1, 1), [Error]);
}

#[test]
fn hidden_data_excuses_only_eio_during_the_fault() {
    let faults = [Fault { end: 5.0, is_outage: true, hides_data: true, ..Fault::default() }];
    let build_failure = |errno, time| Call { errno: Some(errno), ..build_write(time, time + 1, 1, 0, 32) };
    assert_eq!(list_violations_under(&faults, &[build_failure(libc::EIO, 1)]), []);
    assert_eq!(list_violations_under(&faults, &[build_failure(libc::ENOSPC, 1)]), [Error]);
    assert_eq!(list_violations_under(&faults, &[build_failure(libc::EIO, 6 * SECOND)]), [Error]);
    let late_write =
        [build_failure(libc::EIO, 1), build_read(3, 4, &[]), build_read(5, 6, &[(32, build_content(1, 0))])];
    assert_eq!(list_violations_under(&faults, &late_write), [NotLinearizable]);
    let check_mapped_read = |runs| {
        let read = use_interface(Interface::Mapping, build_read(5, 6, runs));
        list_violations_under(&faults, &[build_write(1, 2, 1, 0, 32), build_write(3, 4, 2, 0, 32), read])
    };
    let old_runs = [(32, build_content(1, 0))];
    assert_eq!(check_mapped_read(&old_runs), [Stale]);
    assert_eq!(check_mapped_read(&[]), []);
}

#[test]
fn the_locks_of_a_dead_client_must_be_released() {
    let check_wait = |seconds| {
        let faults = [Fault { start: 10.0, end: 20.0, killed_mounts: vec![1], ..Fault::default() }];
        list_violations_under(&faults, &[build_call(0, seconds * SECOND, Operation::WaitForLock)])
    };
    assert_eq!(check_wait(100), []);
    assert_eq!(check_wait(120), [Stall]);
}

#[test]
fn frequent_failovers_without_a_fault_are_a_storm() {
    let check_failovers = |interval_seconds, faults: &[Fault]| {
        let build_event =
            |index: u64| Event::Failover { time: index * interval_seconds * SECOND, node: String::new() };
        list_violations_after((0..7).map(build_event).collect(), faults, &[])
    };
    assert_eq!(check_failovers(1, &[]), [FailoverStorm]);
    assert_eq!(check_failovers(20, &[]), []);
    assert_eq!(check_failovers(1, &[Fault::default()]), []);
}

#[test]
fn a_mismatch_and_an_unfinished_workload_are_violations() {
    let events = vec![Event::Mismatch { time: 0, description: String::new() }];
    let report = check_history(&History { unix_origin: 0.0, events }, &[]);
    assert_eq!(
        Vec::from_iter(report.violations.iter().map(|violation| violation.kind)),
        [Mismatch, Inconclusive]
    );
}

fn use_interface(interface: Interface, call: Call) -> Call {
    Call { interface, ..call }
}

#[test]
fn a_page_read_must_return_the_last_acknowledged_write() {
    let check_read = |runs: &[_]| {
        let read = use_interface(Interface::Sendfile, build_read(5, 6, runs));
        list_violations(&[
            build_write(1, 2, 1, 0, 32),
            build_write(3, 4, 2, 0, 32),
            read,
            build_write(7, 8, 3, 0, 32),
        ])
    };
    assert_eq!(check_read(&[(32, build_content(2, 0))]), []);
    assert_eq!(check_read(&[(16, build_content(2, 0)), (16, build_content(1, 0))]), [Stale]);
    assert_eq!(check_read(&[(32, build_content(3, 0))]), [Stale]);
    assert_eq!(check_read(&[(32, Content::Zeros)]), [Zeros]);
    assert_eq!(check_read(&[(16, build_content(2, 0))]), [WrongSize]);
    assert_eq!(check_read(&[(32, build_content(2, 0)), (16, Content::Zeros)]), [WrongSize]);
    assert_eq!(check_read(&[(32, Content::Corrupt(1))]), [Corrupt]);
    assert_eq!(check_read(&[(32, build_content(2, 16))]), [Misplaced]);
    assert_eq!(check_read(&[(32, Content::OtherFile(2))]), [Misplaced]);
}

#[test]
fn only_a_page_read_may_see_a_part_of_a_running_write() {
    let mix = encode_cell(1, 1, 0) >> 64 << 64 | encode_cell(1, 2, 0) << 64 >> 64;
    let check_read = |interface, time, first_cell| {
        let read = build_read(time, time + 1, &[(16, first_cell), (16, build_content(2, 0))]);
        list_violations(&[
            build_write(1, 2, 1, 0, 32),
            build_write(3, 6, 2, 0, 32),
            use_interface(interface, read),
        ])
    };
    assert_eq!(check_read(Interface::Sendfile, 4, build_content(1, 0)), []);
    assert_eq!(check_read(Interface::Sendfile, 4, Content::Corrupt(mix)), []);
    assert_eq!(check_read(Interface::Sendfile, 7, Content::Corrupt(mix)), [Corrupt]);
    for interface in [Interface::Aio, Interface::IoUring] {
        assert_eq!(check_read(interface, 4, build_content(1, 0)), [NotLinearizable]);
        assert_eq!(check_read(interface, 4, Content::Corrupt(mix)), [Corrupt]);
    }
}

#[test]
fn a_mapping_must_follow_extensions_and_erasures() {
    let check_read = |operation, runs: &[_]| {
        let read = use_interface(Interface::Mapping, build_read(5, 6, runs));
        list_violations(&[build_write(1, 2, 1, 0, 32), build_call(3, 4, operation), read])
    };
    let old_page = [(32, build_content(1, 0)), (96, Content::Zeros)];
    let zero_page = [(128, Content::Zeros)];
    assert_eq!(check_read(Operation::Truncate { size: 32 }, &old_page), []);
    assert_eq!(check_read(Operation::Truncate { size: 32 }, &[]), [WrongSize]);
    assert_eq!(check_read(Operation::Truncate { size: 16 }, &old_page), [Stale]);
    assert_eq!(check_read(Operation::Truncate { size: 0 }, &[]), []);
    assert_eq!(check_read(Operation::Truncate { size: 0 }, &zero_page), [WrongSize]);
    assert_eq!(check_read(Operation::Punch { offset: 0, length: 32 }, &zero_page), []);
    assert_eq!(check_read(Operation::Punch { offset: 0, length: 32 }, &old_page), [Stale]);
    assert_eq!(check_read(Operation::Write { id: 2, offset: 32, length: 16 }, &old_page), [Zeros]);
}

#[test]
fn a_store_to_a_mapping_must_keep_the_other_bytes_of_its_page() {
    let check_read = |runs: &[_]| {
        let build_store = |id, offset| use_interface(Interface::Mapping, build_write(3, 4, id, offset, 16));
        list_violations(&[
            build_write(1, 2, 1, 0, 32),
            build_store(2, 0),
            build_store(3, 16),
            build_read(5, 6, runs),
        ])
    };
    assert_eq!(check_read(&[(16, build_content(2, 0)), (16, build_content(3, 16))]), []);
    assert_eq!(check_read(&[(16, build_content(2, 0)), (16, build_content(1, 0))]), [Stale]);
}

#[test]
fn only_a_stopped_or_killed_supervisor_excuses_a_stale_cache() {
    let check_read = |interface, fault: &Fault, seconds| {
        let read = use_interface(interface, build_read(seconds * SECOND, seconds * SECOND, &[]));
        !list_violations_under(std::slice::from_ref(fault), &[build_write(1, 2, 1, 0, 32), read]).is_empty()
    };
    let worker_fault = Fault { start: 1.0, end: 5.0, ..Fault::default() };
    let stop = Fault { stopped_mounts: vec![0], ..worker_fault.clone() };
    let kill = Fault { killed_mounts: vec![0], ..worker_fault.clone() };
    let other_stop = Fault { stopped_mounts: vec![1], ..worker_fault.clone() };
    for interface in [Interface::Mapping, Interface::Sendfile, Interface::Aio, Interface::IoUring] {
        let is_rejected =
            [&stop, &kill, &worker_fault, &other_stop].map(|fault| check_read(interface, fault, 3));
        assert_eq!(is_rejected, [false, false, true, true]);
        assert!(check_read(interface, &stop, 8));
    }
    assert!(check_read(Interface::SystemCall, &stop, 3));
}

#[test]
fn an_asynchronous_read_must_not_end_before_bytes_that_its_mount_has_seen() {
    let check_read = |interface, mount_index, time| {
        let first_read = build_read(4, 5, &[(32, build_content(1, 0))]);
        let empty_read = Call { interface, mount_index, ..build_read(time, time, &[]) };
        list_violations(&[build_write(1, 8, 1, 0, 32), first_read, empty_read])
    };
    assert_eq!(check_read(Interface::Aio, 0, 2), []);
    assert_eq!(check_read(Interface::Aio, 0, 6), [NonmonotonicEnd]);
    assert_eq!(check_read(Interface::Aio, 1, 6), []);
    assert_eq!(check_read(Interface::Sendfile, 0, 6), []);
    assert_eq!(check_read(Interface::IoUring, 1, 9), [WrongSize]);
}
