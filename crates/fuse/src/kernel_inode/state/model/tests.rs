use super::explore_scenario;
use super::invariants::{INVARIANTS, Invariant};
use super::scenario::Event::{ErrorReply, RemoteCommit, RemoteReturn, Reply, Return, Start, StoredWrite};
use super::scenario::Syscall::{Chmod, Close, Create, Open, SeekToEnd, Stat};
use super::scenario::{Defect, Event, Exception, Fault, RemoteChange, Scenario, Syscall};
use crate::kernel_inode::HandleUse::{self, Read, Write};

const INITIAL_SIZE: u64 = 2000;
const TRUE_SIZE_HANDLES: &[HandleUse] = &[Write, Read];
const INFLATED_SIZE_HANDLES: &[HandleUse] = &[Write, Write, Read];

const WRITE: Syscall = Syscall::Write { offset: INITIAL_SIZE, request_count: 1 };
const LONG_WRITE: Syscall = Syscall::Write { offset: INITIAL_SIZE, request_count: 2 };
const ASYNCHRONOUS_OVERWRITE: Syscall = Syscall::AsynchronousWrite { offset: 1000, request_count: 1 };
const LONG_ASYNCHRONOUS_WRITE: Syscall =
    Syscall::AsynchronousWrite { offset: INITIAL_SIZE, request_count: 2 };
const APPEND: Syscall = Syscall::Append { request_count: 1 };
const LONG_APPEND: Syscall = Syscall::Append { request_count: 2 };
const TRUNCATE: Syscall = Syscall::Truncate { size: 500 };
const EXTENDING_TRUNCATE: Syscall = Syscall::Truncate { size: 3500 };
const ALLOCATE: Syscall = Syscall::Allocate { end: 3000 };
/// The calls with one request, apart from a probe.
const SHORT_CALLS: &[Syscall] =
    &[WRITE, ASYNCHRONOUS_OVERWRITE, APPEND, TRUNCATE, EXTENDING_TRUNCATE, ALLOCATE, Chmod, Stat, SeekToEnd];
const LONG_CALLS: &[Syscall] = &[LONG_WRITE, LONG_ASYNCHRONOUS_WRITE, LONG_APPEND];

/// It extends the file, unless a local call has.
const REMOTE_WRITE: RemoteChange = RemoteChange::Write { end: 2500 };
const REMOTE_TRUNCATE: RemoteChange = RemoteChange::Truncate { size: 700 };

fn create_scenario(
    handles: &[HandleUse],
    programs: &[&[Syscall]],
    remote_changes: &[RemoteChange],
) -> Scenario {
    Scenario {
        initial_size: INITIAL_SIZE,
        initial_handles: handles.to_vec(),
        programs: programs.iter().map(|calls| calls.to_vec()).collect(),
        remote_changes: remote_changes.to_vec(),
        ..Scenario::default()
    }
}

impl Scenario {
    fn with_fault(self, fault: Fault) -> Self {
        Self { fault: Some(fault), ..self }
    }

    fn with_defects(&self, defects: &[Defect]) -> Self {
        Self { defects: defects.to_vec(), ..self.clone() }
    }

    fn with_order(self, events: &[Event]) -> Self {
        Self { required_order: events.to_vec(), ..self }
    }
}

fn assert_invariants_hold(scenario: &Scenario, invariants: &[Invariant]) {
    match explore_scenario(scenario, invariants) {
        Ok(state_count) => println!("{state_count} states in {scenario:?}"),
        Err(counterexample) => panic!("{}", counterexample.description),
    }
}

fn assert_safe(scenario: Scenario) {
    assert_invariants_hold(&scenario, &INVARIANTS);
}

fn assert_violation(scenario: &Scenario, invariant: Invariant) {
    match explore_scenario(scenario, &[invariant]) {
        Ok(state_count) => panic!("{invariant:?} holds in all {state_count} states of {scenario:?}"),
        Err(counterexample) => {
            assert_eq!(counterexample.invariant, Some(invariant), "{}", counterexample.description)
        }
    }
}

/// Asserts that all invariants hold, and that `defect` violates `invariant`.
fn assert_defect_is_found(scenario: &Scenario, defect: Defect, invariant: Invariant) {
    assert_safe(scenario.clone());
    assert_violation(&scenario.with_defects(&[defect]), invariant);
}

/// Asserts that only the measurement keeps `defect` from turning an append into an overwrite.
fn assert_measurement_protects_append(scenario: &Scenario, defect: Defect) {
    assert_defect_is_found(scenario, defect, Invariant::OffsetsContainAppend);
    assert_violation(
        &scenario.with_defects(&[defect, Defect::SkipMeasurement]),
        Invariant::AppendIsInspected,
    );
    assert_invariants_hold(&scenario.with_defects(&[defect]), &[Invariant::AppendIsInspected]);
}

fn assert_each_call_is_safe(
    handles: &[HandleUse],
    calls: &[Syscall],
    remote_changes: &[RemoteChange],
    fault: Option<Fault>,
) {
    for call in calls {
        assert_safe(Scenario { fault, ..create_scenario(handles, &[&[*call]], remote_changes) });
    }
}

fn assert_each_pair_is_safe(handles: &[HandleUse], calls: &[Syscall], remote_changes: &[RemoteChange]) {
    for (index, first_call) in calls.iter().enumerate() {
        for second_call in &calls[index..] {
            assert_safe(create_scenario(handles, &[&[*first_call], &[*second_call]], remote_changes));
        }
    }
}

#[test]
fn each_call_is_safe_beside_a_remote_write() {
    let calls = [SHORT_CALLS, LONG_CALLS].concat();
    assert_each_call_is_safe(TRUE_SIZE_HANDLES, &calls, &[REMOTE_WRITE], Some(Fault::RequestFailure));
    assert_each_call_is_safe(
        TRUE_SIZE_HANDLES,
        SHORT_CALLS,
        &[REMOTE_WRITE],
        Some(Fault::NotificationFailure),
    );
}

#[test]
fn each_call_is_safe_beside_a_remote_truncate() {
    assert_each_call_is_safe(TRUE_SIZE_HANDLES, SHORT_CALLS, &[REMOTE_TRUNCATE], None);
}

#[test]
fn each_call_is_safe_at_the_inflated_size() {
    assert_each_call_is_safe(INFLATED_SIZE_HANDLES, SHORT_CALLS, &[REMOTE_WRITE], None);
}

#[test]
fn each_pair_of_calls_is_safe() {
    assert_each_pair_is_safe(TRUE_SIZE_HANDLES, &[SHORT_CALLS, LONG_CALLS].concat(), &[]);
}

#[test]
fn a_close_and_an_open_are_safe() {
    let reopen = [Close(Read), Stat, Open(Read)];
    assert_safe(create_scenario(&[Read], &[&reopen], &[REMOTE_WRITE, REMOTE_TRUNCATE]));
    assert_safe(create_scenario(&[Read], &[&[Close(Read), Open(Read)], &[TRUNCATE]], &[]));
    assert_safe(create_scenario(INFLATED_SIZE_HANDLES, &[&[WRITE], &[Close(Write)]], &[]));
    assert_safe(create_scenario(
        &[Write, Write],
        &[&[Close(Write), Close(Write), Stat, Open(Read)]],
        &[REMOTE_WRITE],
    ));
}

// Each of the following disables a safeguard. Most have the name and the order of a bug in `journal/bugs`.

#[test]
fn failed_aio_write_makes_append_overwrite() {
    let scenario = create_scenario(TRUE_SIZE_HANDLES, &[&[LONG_ASYNCHRONOUS_WRITE, APPEND]], &[REMOTE_WRITE])
        .with_fault(Fault::RequestFailure)
        .with_order(&[Reply(0), ErrorReply(0), Return(0), RemoteCommit, RemoteReturn, Start(0)]);
    assert_measurement_protects_append(&scenario, Defect::AssumeExtension);
}

#[test]
fn killed_limited_write_makes_append_overwrite_data() {
    let scenario = create_scenario(TRUE_SIZE_HANDLES, &[&[WRITE, APPEND]], &[REMOTE_WRITE])
        .with_fault(Fault::RequestFailure)
        .with_order(&[StoredWrite(0), ErrorReply(0), Return(0), RemoteCommit, RemoteReturn, Start(0)]);
    assert_measurement_protects_append(&scenario, Defect::AssumeExtension);
}

#[test]
fn preempted_chmod_makes_append_overwrite() {
    let scenario = create_scenario(&[], &[&[Chmod], &[Open(Write), APPEND]], &[REMOTE_WRITE]).with_order(&[
        Reply(0),
        RemoteCommit,
        RemoteReturn,
        Start(1),
        Return(1),
        Return(0),
        Start(1),
    ]);
    assert_measurement_protects_append(&scenario, Defect::ForgetClosedFileReply);
}

#[test]
fn preempted_limited_or_waiting_write_hides_synced_write() {
    for (call, event) in [(WRITE, Reply(0)), (WRITE, StoredWrite(0)), (LONG_WRITE, Reply(0))] {
        let scenario = create_scenario(TRUE_SIZE_HANDLES, &[&[call]], &[REMOTE_WRITE]).with_order(&[
            event,
            RemoteCommit,
            RemoteReturn,
        ]);
        assert_defect_is_found(&scenario, Defect::AssumeExtension, Invariant::SizeIncludesReturnedChanges);
    }
}

#[test]
fn racing_fallocate_leaves_its_raise_to_the_caller() {
    let scenario = create_scenario(TRUE_SIZE_HANDLES, &[&[ALLOCATE]], &[REMOTE_WRITE]).with_order(&[
        Reply(0),
        RemoteCommit,
        RemoteReturn,
    ]);
    assert_defect_is_found(&scenario, Defect::AssumeExtension, Invariant::SizeIncludesReturnedChanges);
}

#[test]
fn preempted_append_exposes_bytes_past_end() {
    let scenario = create_scenario(TRUE_SIZE_HANDLES, &[&[APPEND]], &[REMOTE_TRUNCATE]).with_order(&[
        Reply(0),
        RemoteCommit,
        RemoteReturn,
        Return(0),
    ]);
    assert_defect_is_found(
        &scenario,
        Defect::AcknowledgeBeforeExtension,
        Invariant::SizeExcludesTruncatedBytes,
    );
}

#[test]
fn preempted_chmod_lowers_the_size_after_a_recall() {
    let scenario = create_scenario(TRUE_SIZE_HANDLES, &[&[Chmod]], &[REMOTE_WRITE]).with_order(&[
        Reply(0),
        RemoteCommit,
        RemoteReturn,
        Return(0),
    ]);
    assert_defect_is_found(&scenario, Defect::AssumeForcedReply, Invariant::SizeIncludesReturnedChanges);
}

#[test]
fn long_preempted_chmod_discards_stores() {
    let create_lost =
        |call| create_scenario(TRUE_SIZE_HANDLES, &[&[call]], &[REMOTE_WRITE]).with_fault(Fault::LeaseLoss);
    let defect = Defect::InflateBeforeForcedReply;
    assert_defect_is_found(&create_lost(Chmod), defect, Invariant::OnlyTruncateDiscardsPages);
    let truncate = Syscall::Truncate { size: INITIAL_SIZE };
    assert_defect_is_found(&create_lost(truncate), defect, Invariant::PageTruncationIsRecorded);
}

#[test]
fn a_forced_reply_outlives_its_worker() {
    let scenario = create_scenario(TRUE_SIZE_HANDLES, &[&[Chmod]], &[REMOTE_WRITE])
        .with_fault(Fault::WorkerReplacement)
        .with_order(&[Reply(0), Event::WorkerReplacement, RemoteCommit, RemoteReturn, Return(0)]);
    assert_defect_is_found(&scenario, Defect::ForgetReplyRecord, Invariant::SizeIncludesReturnedChanges);
}

#[test]
fn a_failed_notification_is_repeated() {
    let scenario =
        create_scenario(TRUE_SIZE_HANDLES, &[], &[REMOTE_WRITE]).with_fault(Fault::NotificationFailure);
    assert_defect_is_found(&scenario, Defect::IgnoreFailedRaise, Invariant::IdleSizeIsCurrent);
}

#[test]
fn a_late_reply_to_create_undoes_no_update() {
    let scenario = create_scenario(&[Read], &[&[Create(Read)]], &[REMOTE_WRITE]).with_order(&[
        Reply(0),
        RemoteCommit,
        RemoteReturn,
    ]);
    assert_defect_is_found(&scenario, Defect::ForgetCreation, Invariant::SizeIncludesReturnedChanges);
    assert_safe(create_scenario(&[], &[&[Create(Read)]], &[REMOTE_WRITE, REMOTE_TRUNCATE]));
}

#[test]
fn an_open_after_chmod_never_returns_without_the_lock_call() {
    let scenario = create_scenario(&[], &[&[Chmod, Open(Read)]], &[]);
    assert_safe(scenario.clone());
    let result = explore_scenario(&scenario.with_defects(&[Defect::SkipLockCall]), &INVARIANTS);
    assert!(result.is_err_and(|counterexample| counterexample.invariant.is_none()));
}

// The model has found the following bugs.

#[test]
fn chmod_takes_the_lease_before_it_replaces_the_inflated_size() {
    let scenario = Scenario {
        disallowed_exception: Some(Exception::UnleasedForcedReply),
        ..create_scenario(INFLATED_SIZE_HANDLES, &[&[Chmod]], &[REMOTE_WRITE])
    };
    assert_defect_is_found(&scenario, Defect::SkipLeaseBeforeChmod, Invariant::SizeIncludesReturnedChanges);
}

#[test]
fn an_obsolete_inflation_does_not_reach_a_seek() {
    assert_safe(create_scenario(INFLATED_SIZE_HANDLES, &[&[TRUNCATE, SeekToEnd]], &[]));
}

#[test]
fn a_size_change_that_fails_after_its_commit_refreshes_the_size() {
    for call in [TRUNCATE, ALLOCATE] {
        let scenario =
            create_scenario(TRUE_SIZE_HANDLES, &[&[call]], &[REMOTE_WRITE]).with_fault(Fault::RequestFailure);
        assert_defect_is_found(&scenario, Defect::IgnoreInterruptedChange, Invariant::IdleSizeIsCurrent);
    }
}

#[test]
fn an_obsolete_refresh_does_not_undo_an_inflation() {
    let scenario = create_scenario(&[Write, Write], &[&[Chmod]], &[]).with_fault(Fault::RequestFailure);
    assert_defect_is_found(&scenario, Defect::SkipInflationDisplacement, Invariant::IdleSizeIsCurrent);
}

#[test]
fn a_long_append_at_the_inflated_size_can_fail_in_its_second_request() {
    assert_safe(
        create_scenario(INFLATED_SIZE_HANDLES, &[&[LONG_APPEND]], &[]).with_fault(Fault::RequestFailure),
    );
}

#[test]
fn an_extension_without_a_lease_does_not_undo_a_remote_truncate() {
    assert_safe(create_scenario(&[Write], &[&[WRITE]], &[REMOTE_TRUNCATE]).with_fault(Fault::LeaseLoss));
}

#[test]
fn a_measurement_can_span_a_refresh_and_an_inflation() {
    assert_safe(
        create_scenario(INFLATED_SIZE_HANDLES, &[&[ASYNCHRONOUS_OVERWRITE]], &[])
            .with_fault(Fault::WorkerReplacement),
    );
}

#[test]
fn a_remote_extension_between_two_truncates_raises_the_size() {
    assert_safe(create_scenario(TRUE_SIZE_HANDLES, &[&[TRUNCATE, ALLOCATE]], &[REMOTE_WRITE]));
}

#[test]
fn chmod_waits_for_a_raise_that_has_outlasted_its_update() {
    assert_safe(create_scenario(TRUE_SIZE_HANDLES, &[&[TRUNCATE, Chmod]], &[REMOTE_WRITE]));
}

#[test]
fn the_offsets_contain_a_raise_that_follows_a_truncate() {
    assert_safe(create_scenario(TRUE_SIZE_HANDLES, &[&[TRUNCATE, APPEND]], &[REMOTE_WRITE]));
}

// The following bugs are open. Each test fails once its bug is fixed.

/// The reply to `CREATE` takes no lock of the inode, and another forced reply ends the wait for its marker.
#[test]
#[should_panic(expected = "Some(IdleSizeIsCurrent) is violated")]
fn create_of_an_open_file_undoes_no_truncate() {
    let scenario = create_scenario(TRUE_SIZE_HANDLES, &[&[TRUNCATE], &[Create(Read)]], &[]);
    assert_invariants_hold(&scenario, &[Invariant::IdleSizeIsCurrent]);
}

#[test]
#[should_panic(expected = "Some(SizeIncludesReturnedChanges) is violated")]
fn a_remote_write_within_a_running_extension_is_visible() {
    let scenario = create_scenario(TRUE_SIZE_HANDLES, &[&[WRITE]], &[REMOTE_WRITE]);
    assert_safe(Scenario { disallowed_exception: Some(Exception::WriteBeforeEarlyRaise), ..scenario });
}

/// The measurement is no defence if the bounds are wrong, and a raise then gives the kernel the size in them.
#[test]
fn a_raise_before_the_measurement_can_hide_an_append_from_wrong_bounds() {
    let scenario = create_scenario(TRUE_SIZE_HANDLES, &[&[WRITE, APPEND]], &[REMOTE_WRITE])
        .with_fault(Fault::RequestFailure);
    assert_violation(&scenario.with_defects(&[Defect::AssumeExtension]), Invariant::AppendIsInspected);
}

#[test]
fn each_exception_is_reachable() {
    use Invariant::{BoundsContainSize, SizeExcludesTruncatedBytes, SizeIncludesReturnedChanges};
    let create_true = |call, change| create_scenario(TRUE_SIZE_HANDLES, &[&[call]], &[change]);
    let create_inflated = |call| create_scenario(INFLATED_SIZE_HANDLES, &[&[call]], &[REMOTE_WRITE]);
    for (exception, scenario, invariant) in [
        (
            Exception::UnleasedForcedReply,
            create_true(Chmod, REMOTE_WRITE).with_fault(Fault::LeaseLoss),
            SizeIncludesReturnedChanges,
        ),
        (Exception::TruncateBesideExtension, create_true(WRITE, REMOTE_TRUNCATE), SizeExcludesTruncatedBytes),
        (
            Exception::UnleasedTruncate,
            create_true(WRITE, REMOTE_TRUNCATE).with_fault(Fault::LeaseLoss),
            SizeExcludesTruncatedBytes,
        ),
        (
            Exception::ObsoleteRaise,
            create_scenario(TRUE_SIZE_HANDLES, &[&[EXTENDING_TRUNCATE, Stat]], &[REMOTE_TRUNCATE])
                .with_fault(Fault::WorkerReplacement),
            SizeExcludesTruncatedBytes,
        ),
        (
            Exception::DeferredExtension,
            create_true(TRUNCATE, REMOTE_WRITE).with_fault(Fault::WorkerReplacement),
            SizeIncludesReturnedChanges,
        ),
        (
            Exception::LeaseLossDuringInflation,
            create_inflated(TRUNCATE).with_fault(Fault::LeaseLoss),
            SizeIncludesReturnedChanges,
        ),
        (
            Exception::ExtensionOfPreviousWorker,
            create_true(WRITE, REMOTE_TRUNCATE).with_fault(Fault::WorkerReplacement),
            BoundsContainSize,
        ),
        (Exception::OvertakenInflatedAppend, create_inflated(APPEND), SizeExcludesTruncatedBytes),
    ] {
        assert_violation(&Scenario { disallowed_exception: Some(exception), ..scenario }, invariant);
    }
}

// The following take minutes.

fn assert_each_call_is_safe_with_fault(fault: Fault) {
    for handles in [TRUE_SIZE_HANDLES, INFLATED_SIZE_HANDLES] {
        for change in [REMOTE_WRITE, REMOTE_TRUNCATE] {
            assert_each_call_is_safe(handles, SHORT_CALLS, &[change], Some(fault));
        }
    }
}

#[test]
#[ignore = "takes minutes"]
fn each_call_is_safe_with_a_failed_request_or_notification() {
    assert_each_call_is_safe_with_fault(Fault::RequestFailure);
    assert_each_call_is_safe_with_fault(Fault::NotificationFailure);
}

#[test]
#[ignore = "takes minutes"]
fn each_call_is_safe_with_a_lost_lease() {
    assert_each_call_is_safe_with_fault(Fault::LeaseLoss);
}

#[test]
#[ignore = "takes minutes"]
fn each_call_is_safe_with_a_replaced_worker() {
    assert_each_call_is_safe_with_fault(Fault::WorkerReplacement);
}

#[test]
#[ignore = "takes minutes"]
fn two_local_or_two_remote_changes_are_safe() {
    assert_each_pair_is_safe(INFLATED_SIZE_HANDLES, SHORT_CALLS, &[]);
    assert_each_pair_is_safe(TRUE_SIZE_HANDLES, SHORT_CALLS, &[REMOTE_WRITE]);
    for handles in [TRUE_SIZE_HANDLES, INFLATED_SIZE_HANDLES] {
        assert_each_call_is_safe(handles, SHORT_CALLS, &[REMOTE_TRUNCATE, REMOTE_WRITE], None);
        assert_each_call_is_safe(handles, SHORT_CALLS, &[REMOTE_WRITE, REMOTE_TRUNCATE], None);
    }
}
