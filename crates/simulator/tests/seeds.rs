//! Runs a fixed set of seeds, and shows that the checkers notice each missing safety rule.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use stripefs_protocol::defect::CodingDefect;
use stripefs_simulator::{Defect, Fault, Options, Violation, run_seed, run_seeds};

#[test]
fn the_fixed_seeds_keep_every_guarantee() {
    let (mut failures, mut event_kinds) = (Vec::new(), BTreeSet::new());
    run_seeds(0..200, Options::default(), |report| {
        failures.extend(report.result.err().map(|violation| format!("seed {}: {violation}", report.seed)));
        event_kinds.extend(report.counters.into_keys());
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for kind in [
        "migration Finished",
        "migration Aborted",
        "fault EmptyDisk",
        "fault SlowLink",
        "mutation Cancelled",
        "lock Lost",
        "coded write 4+1",
        "coded write 2+2",
        "command Convert",
        "degraded codeword after lost disks: 2",
        "space Repack",
        "repack Finished",
        "fault ClockStep",
        "time Advanced",
        "time Changed",
        "object loss Recovery",
        "import ChangedSource",
        "import Finished",
        "upgrade Blocked",
        "upgrade Finalized",
        "expected error in Write",
    ] {
        assert!(event_kinds.contains(kind), "no seed had the event {kind:?}");
    }
}

#[test]
fn a_seed_replays_one_run_exactly() {
    let reports: Vec<_> = (0..10).map(|seed| run_seed(seed, Options::default())).collect();
    run_seeds(0..10, Options::default(), |report| {
        assert_eq!(report, reports[report.seed as usize]);
        ControlFlow::Continue(())
    });
    assert_eq!(reports.iter().map(|report| report.digest).collect::<BTreeSet<_>>().len(), reports.len());
}

/// Searches for a seed, because any change of the production code changes what each seed does.
fn assert_defect_is_found(defect: Defect, fault: Option<Fault>, is_expected: fn(&Violation) -> bool) {
    search_for_defect(defect, Options { fault, ..Options::default() }, is_expected);
}

fn search_for_defect(defect: Defect, options: Options, is_expected: fn(&Violation) -> bool) {
    let mut is_found = false;
    run_seeds(0..20_000, Options { defect: Some(defect), ..options }, |report| {
        is_found = is_found
            || report.result.as_ref().is_err_and(is_expected)
                && run_seed(report.seed, options).result.is_ok();
        if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    assert!(is_found, "no seed found {defect:?}");
}

#[test]
fn every_restore_of_the_metadata_matches_the_model() {
    let (mut failures, mut event_kinds) = (Vec::new(), BTreeSet::new());
    run_seeds(0..60, Options { restores_metadata: true, ..Options::default() }, |report| {
        failures.extend(report.result.err().map(|violation| format!("seed {}: {violation}", report.seed)));
        event_kinds.extend(report.counters.into_keys());
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    for kind in [
        "restored version 5, 5",
        "restored version 5, 6",
        "restored: Some(Unchanged)",
        "restored: Some(Rebuilt)",
        "restored beside a loss: Some(Damaged)",
        "purge Checked",
        "tier moved: true",
    ] {
        assert!(event_kinds.contains(kind), "no seed had the event {kind:?}");
    }
}

#[test]
fn no_file_of_a_restored_import_disappears_or_reverts() {
    let (mut failures, mut event_kinds) = (Vec::new(), BTreeSet::new());
    run_seeds(0..100, Options { restores_import: true, ..Options::default() }, |report| {
        failures.extend(report.result.err().map(|violation| format!("seed {}: {violation}", report.seed)));
        event_kinds.extend(report.counters.into_keys());
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    let events = [
        "Kept",
        "Doubtful",
        "Undeleted",
        "UnmountedPass",
        "UnreadablePass",
        "Removal",
        "PublicationWithoutPass",
    ];
    for kind in events.map(|event| format!("restored import {event}")) {
        assert!(event_kinds.contains(&kind), "no seed had the event {kind:?}");
    }
}

#[test]
fn a_restore_that_skips_the_tier_or_the_indexes_reports_a_file_wrongly() {
    for defect in [Defect::SkipTierListing, Defect::SkipIndexListing] {
        let options = Options { restores_metadata: true, ..Options::default() };
        search_for_defect(defect, options, |violation| matches!(violation, Violation::WrongRestore(_)));
    }
}

fn is_wrong_answer(violation: &Violation) -> bool {
    matches!(violation, Violation::NotLinearizable(_) | Violation::WrongSize(_))
}

#[test]
fn a_missing_fence_gives_a_wrong_answer() {
    assert_defect_is_found(Defect::SkipFence, Some(Fault::StaleRoute), is_wrong_answer);
}

#[test]
fn a_missing_read_confirmation_gives_a_wrong_answer() {
    assert_defect_is_found(Defect::SkipReadConfirmation, Some(Fault::StaleRoute), is_wrong_answer);
}

#[test]
fn a_missing_flush_is_found_when_the_write_returns() {
    assert_defect_is_found(Defect::AcknowledgeBeforeFlush, None, |violation| {
        matches!(violation, Violation::NotDurable(_))
    });
}

#[test]
fn a_swap_without_the_epoch_check_gives_a_wrong_answer() {
    assert_defect_is_found(Defect::SkipSwapEpochCheck, None, is_wrong_answer);
}

#[test]
fn a_file_with_work_and_without_a_timer_is_found() {
    assert_defect_is_found(
        Defect::SkipSealTimer,
        None,
        |violation| matches!(violation, Violation::Panic(message) if message.contains("no call, timer or reason")),
    );
}

#[test]
fn an_import_of_changed_bytes_is_found() {
    assert_defect_is_found(Defect::HideSourceChange, None, |violation| {
        matches!(violation, Violation::WrongImport(_))
    });
}

fn is_stale_metadata(violation: &Violation) -> bool {
    matches!(violation, Violation::StaleMetadata(_))
}

#[test]
fn a_change_that_does_not_wait_for_leases_gives_stale_data_and_metadata() {
    assert_defect_is_found(Defect::SkipLeaseRecallWait, Some(Fault::StaleRoute), is_stale_metadata);
    assert_defect_is_found(Defect::SkipLeaseRecallWait, Some(Fault::StaleRoute), is_wrong_answer);
}

#[test]
fn a_new_leader_that_does_not_wait_for_old_leases_gives_stale_metadata() {
    assert_defect_is_found(Defect::SkipLeaseGracePeriod, Some(Fault::LeaderChange), is_stale_metadata);
}

#[test]
fn an_eviction_that_releases_locks_at_once_lets_two_holders_write() {
    assert_defect_is_found(Defect::SkipEvictionWait, Some(Fault::StaleRoute), |violation| {
        matches!(violation, Violation::LockNotExclusive(_))
    });
}

#[test]
fn a_release_that_reads_no_chunk_leaves_a_damaged_copy_as_the_only_one() {
    assert_defect_is_found(Defect::SkipChunkVerification, None, |violation| {
        matches!(violation, Violation::DamagedRelease(_))
    });
}

#[test]
fn a_status_without_the_survey_or_the_discovery_is_wrong() {
    for defect in [Defect::SkipOutageSurvey, Defect::SkipServerDiscovery] {
        assert_defect_is_found(defect, None, |violation| matches!(violation, Violation::WrongStatus(_)));
    }
}

fn assert_space_defect_is_found(defect: Defect, is_expected: fn(&Violation) -> bool) {
    search_for_defect(defect, Options { fills_cluster: true, ..Options::default() }, is_expected);
}

#[test]
fn replacing_the_last_complete_member_makes_a_full_cluster_unreadable() {
    assert_space_defect_is_found(Defect::ReplaceLastCompleteMember, |violation| {
        matches!(violation, Violation::UnreadableWhenFull(_))
    });
}

#[test]
fn a_drained_server_that_takes_data_is_found() {
    assert_space_defect_is_found(Defect::UseDrainedTargets, |violation| {
        matches!(violation, Violation::DrainedServerHasData(_))
    });
}

#[test]
fn a_pool_that_ignores_deletions_is_found() {
    assert_space_defect_is_found(Defect::KeepPoolFull, |violation| {
        matches!(violation, Violation::FullAfterDeletion(_))
    });
}

fn is_stale_page(violation: &Violation) -> bool {
    matches!(violation, Violation::StalePage(_))
}

#[test]
fn a_change_that_does_not_wait_for_page_leases_leaves_stale_pages() {
    assert_defect_is_found(Defect::SkipLeaderPageRecallWait, None, is_stale_page);
    assert_defect_is_found(Defect::SkipPageRecallWait, None, is_stale_page);
}

#[test]
fn a_primary_that_forgets_subscriptions_leaves_stale_pages() {
    assert_defect_is_found(Defect::SkipSubscriptionHandover, None, is_stale_page);
}

#[test]
fn a_cancellation_with_a_fixed_wait_lets_a_write_land_later() {
    assert_defect_is_found(Defect::FixedCancellationWait, Some(Fault::LeaderChange), is_wrong_answer);
}

#[test]
fn metadata_that_ignores_newer_disks_gives_wrong_answers() {
    assert_defect_is_found(Defect::SkipMetadataCheck, Some(Fault::RolledBackMetadata), is_stale_metadata);
}

#[test]
fn a_missing_clone_check_evicts_a_running_server() {
    assert_defect_is_found(Defect::SkipCloneCheck, None, |violation| {
        matches!(violation, Violation::CloneAdmitted(_))
    });
}

#[test]
fn relying_on_a_restarted_disk_alone_gives_a_wrong_answer() {
    assert_defect_is_found(Defect::TrustRestartedDisk, Some(Fault::UnnoticedRollback), is_wrong_answer);
}

fn is_lost_fragment(violation: &Violation) -> bool {
    match violation {
        Violation::UnexpectedError(error) => error.contains("DataLost"),
        other => matches!(other, Violation::LostFragments(_)),
    }
}

#[test]
fn a_reference_that_precedes_its_fragments_is_found_when_the_write_returns() {
    assert_defect_is_found(Defect::Coding(CodingDefect::SendReferenceEarly), None, |violation| {
        matches!(violation, Violation::NotDurable(_))
    });
}

#[test]
fn a_fence_that_writers_do_not_obey_loses_fragments() {
    assert_defect_is_found(Defect::Coding(CodingDefect::KeepGeneration), None, is_lost_fragment);
    assert_defect_is_found(Defect::Coding(CodingDefect::KeepFencedFragments), None, is_lost_fragment);
}

#[test]
fn a_listing_from_an_incomplete_primary_loses_fragments() {
    assert_defect_is_found(
        Defect::Coding(CodingDefect::ListWhileIncomplete),
        Some(Fault::Crash),
        is_lost_fragment,
    );
}

#[test]
fn a_sweep_or_a_free_that_deletes_too_much_loses_fragments() {
    assert_defect_is_found(Defect::Coding(CodingDefect::SweepAboveFence), None, is_lost_fragment);
    assert_defect_is_found(Defect::Coding(CodingDefect::FreeLiveCodeword), None, is_lost_fragment);
    assert_defect_is_found(Defect::Coding(CodingDefect::SweepSharedCodeword), None, is_lost_fragment);
    assert_defect_is_found(Defect::Coding(CodingDefect::FreeSharedCodeword), None, is_lost_fragment);
    assert_defect_is_found(Defect::Coding(CodingDefect::FreeSurplusEarly), None, is_lost_fragment);
}

#[test]
fn a_location_that_is_dropped_without_a_whole_sync_loses_fragments() {
    for defect in [
        Defect::Coding(CodingDefect::FinishPartialSync),
        Defect::Coding(CodingDefect::KeepSyncProgress),
        Defect::Coding(CodingDefect::SkipFrozenObjects),
        Defect::Coding(CodingDefect::AbortWithoutReturn),
    ] {
        assert_defect_is_found(defect, None, is_lost_fragment);
    }
}

#[test]
fn a_read_that_believes_a_missing_fragment_gives_zeros_or_an_error() {
    assert_defect_is_found(Defect::Coding(CodingDefect::ReadMissingAsHole), None, is_wrong_answer);
    assert_defect_is_found(Defect::Coding(CodingDefect::FailReadAtOnce), None, is_lost_fragment);
}

#[test]
fn a_sweep_that_deletes_nothing_leaves_garbage() {
    assert_defect_is_found(
        Defect::Coding(CodingDefect::SkipSweep),
        None,
        |violation| matches!(violation, Violation::Divergence(reason) if reason.contains("garbage")),
    );
}

#[test]
fn a_fill_or_a_listing_that_ignores_the_fence_loses_fragments() {
    for (defect, fault) in [
        (Defect::Coding(CodingDefect::AcceptFencedFill), Fault::SlowDisk),
        (Defect::Coding(CodingDefect::ListBeforeFence), Fault::DelayedConfiguration),
    ] {
        let options = Options { fault: Some(fault), sweeps_frequently: true, ..Options::default() };
        search_for_defect(defect, options, is_lost_fragment);
    }
}

#[test]
fn a_recode_that_ignores_a_write_or_an_object_loses_data() {
    assert_defect_is_found(Defect::Coding(CodingDefect::RecodeChangedRange), None, is_wrong_answer);
    assert_defect_is_found(Defect::Coding(CodingDefect::FinishPartialRecode), None, is_lost_fragment);
}

#[test]
fn a_restart_without_a_sync_hides_lost_fragments_from_the_status() {
    assert_defect_is_found(
        Defect::Coding(CodingDefect::SkipRestartSync),
        Some(Fault::RolledBackDisk),
        |violation| matches!(violation, Violation::WrongStatus(_)),
    );
}

#[test]
fn disks_that_are_unreadable_or_omitted_for_a_while_lose_nothing() {
    let mut failures = Vec::new();
    for fault in [Fault::ReadErrors, Fault::OmittedDisk] {
        run_seeds(0..30, Options { fault: Some(fault), ..Options::default() }, |report| {
            let describe_violation = |violation| format!("{fault:?}, seed {}: {violation}", report.seed);
            failures.extend(report.result.err().map(describe_violation));
            ControlFlow::Continue(())
        });
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_running_client_that_leaks_its_retained_session_is_found() {
    assert_defect_is_found(
        Defect::SkipSessionClose,
        None,
        |violation| matches!(violation, Violation::NoProgress(reason) if reason.contains("retained sessions")),
    );
}

#[test]
fn an_eviction_from_the_trash_without_a_valid_reason_is_found() {
    for (defect, fault) in [
        (Defect::UseOwnRetention, Some(Fault::LeaderChange)),
        (Defect::ExpireNonEmptyDirectory, None),
        (Defect::EvictDamagedFile, Some(Fault::OmittedDisk)),
    ] {
        assert_defect_is_found(defect, fault, |violation| matches!(violation, Violation::WrongTrash(_)));
    }
}
