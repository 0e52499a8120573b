//! Session expiry, layout locks and open files that are unlinked.

use stripefs_consensus::LeaderChange;
use stripefs_layout::{ClientId, FileId, SessionId};
use stripefs_protocol::AccessMode;
use stripefs_protocol::metadata::*;
use stripefs_protocol::timing::{LEASE_DURATION, PAGE_LEASE_DURATION, SESSION_TIMEOUT};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

/// Returns the update that reasserts the new lock.
async fn open_file(fixture: &Fixture, session: SessionId, file: FileId, mask: u8) -> LayoutLockUpdate {
    let grant =
        fixture.call(Open { user: build_user(0), session, file, mask, holder: None }).await.unwrap().grant;
    let mode = if mask & 2 == 0 { AccessMode::Read } else { AccessMode::ReadWrite };
    let lock = LayoutLock { generation: grant.capability.generation, mode };
    LayoutLockUpdate { file, lock: Some(lock), page_lease: None }
}

async fn renew_session(
    fixture: &Fixture,
    session: SessionId,
    previous: &Renewal,
    updates: &[LayoutLockUpdate],
) -> Renewal {
    fixture
        .call(RenewSession {
            session,
            acknowledged: previous.id,
            updates: updates.to_vec(),
            uses_page_leases: false,
            successor: None,
        })
        .await
        .unwrap()
}

async fn is_deleted_soon(fixture: &Fixture, file: FileId) -> bool {
    sleep(4 * SECOND).await;
    fixture.get_attributes(file).await.err() == Some(FileError::StaleHandle.into())
}

async fn truncate_file(fixture: &Fixture, file: FileId, size: u64) {
    let changes = AttributeChanges { size: Some(size), ..Default::default() };
    fixture.set_attributes(&build_user(0), file, changes).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_session_expires_only_after_silence_under_a_working_leader() {
    let fixture = Fixture::start();
    let session = fixture.open_session(1).await;
    assert_eq!(fixture.open_session(1).await, session, "a retry opens no second session");
    sleep(SESSION_TIMEOUT - SECOND).await;
    fixture.reassert_locks(session, &[]).await.unwrap();

    fixture.pause_replicas(600);
    sleep(SECOND).await;
    fixture.reassert_locks(session, &[]).await.unwrap();

    fixture.cluster.set_leader(None, LeaderChange { keep_stale_leader: true, ..Default::default() });
    let renewal = RenewSession {
        session,
        acknowledged: None,
        updates: Vec::new(),
        uses_page_leases: false,
        successor: None,
    };
    let result = fixture.call_replica(0, stripefs_rpc::Role::Client, renewal).await;
    assert!(matches!(result, Err(MetadataError::NotLeader { .. })), "a deposed leader extends no lease");
    sleep(3 * SESSION_TIMEOUT).await;
    fixture.change_leader();
    sleep(SESSION_TIMEOUT - SECOND).await;
    fixture.reassert_locks(session, &[]).await.unwrap();

    sleep(SESSION_TIMEOUT + SECOND).await;
    assert_eq!(
        fixture.reassert_locks(session, &[]).await.unwrap_err(),
        MetadataError::SessionExpired(session)
    );
    assert_ne!(fixture.open_session(1).await, session);
}

#[tokio::test(start_paused = true)]
async fn leader_changes_keep_no_silent_session_alive_and_shorten_no_lease() {
    let fixture = Fixture::start();
    let (silent, renewed) = (fixture.open_session(1).await, fixture.open_session(2).await);
    for _ in 0..3 {
        for _ in 0..2 {
            sleep(13 * SECOND).await;
            fixture.change_leader();
        }
        fixture.reassert_locks(renewed, &[]).await.unwrap();
        fixture.change_leader();
    }
    assert_eq!(fixture.reassert_locks(silent, &[]).await.unwrap_err(), MetadataError::SessionExpired(silent));
}

#[tokio::test(start_paused = true)]
async fn an_unlinked_file_stays_until_its_last_holder_leaves() {
    let fixture = Fixture::start();
    let file = fixture.create_file(ROOT, "file").await;
    let (first, second) = (fixture.open_session(1).await, fixture.open_session(2).await);
    open_file(&fixture, first, file, 4).await;
    open_file(&fixture, second, file, 6).await;
    fixture.unlink_file(ROOT, "file").await;
    fixture.call(CloseSession { session: first }).await.unwrap();
    assert!(!is_deleted_soon(&fixture, file).await);
    assert_eq!(fixture.get_attributes(file).await.unwrap().link_count, 0);
    sleep(SESSION_TIMEOUT).await;
    assert!(!is_deleted_soon(&fixture, file).await);
    assert_eq!(fixture.call(GetStatus).await.unwrap().session_count, 0);
    fixture.call(CloseSession { session: second }).await.unwrap();
    assert!(is_deleted_soon(&fixture, file).await);
}

/// Returns a session that is not renewed, and an unlinked file that it has open.
async fn open_unlinked_file(fixture: &Fixture) -> (SessionId, FileId) {
    let (file, session) = (fixture.create_file(ROOT, "file").await, fixture.open_session(1).await);
    open_file(fixture, session, file, 4).await;
    fixture.unlink_file(ROOT, "file").await;
    (session, file)
}

#[tokio::test(start_paused = true)]
async fn the_open_files_of_an_expired_session_survive_leader_changes_until_its_eviction() {
    for change_seconds in [0, 10, 50] {
        let fixture = Fixture::start();
        let (session, file) = open_unlinked_file(&fixture).await;
        sleep(change_seconds * SECOND).await;
        fixture.change_leader();
        sleep(2 * SESSION_TIMEOUT).await;
        assert!(!is_deleted_soon(&fixture, file).await, "the leader changed after {change_seconds} s");
        assert_eq!(fixture.call(ListClients { sessions: None }).await.unwrap()[0].layout_lock_count, 1);
        fixture.call(EvictSession { session }).await.unwrap();
        assert!(is_deleted_soon(&fixture, file).await);
        assert!(fixture.call(ListClients { sessions: None }).await.unwrap().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_deletes_nothing_until_every_live_session_has_reasserted() {
    let fixture = Fixture::start();
    let (held, unused) = (fixture.create_file(ROOT, "held").await, fixture.create_file(ROOT, "unused").await);
    let session = fixture.open_session(1).await;
    let old_renewal = fixture.reassert_locks(session, &[]).await.unwrap();
    let lock = open_file(&fixture, session, held, 4).await;
    fixture.unlink_file(ROOT, "held").await;
    fixture.change_leader();
    fixture.unlink_file(ROOT, "unused").await;
    assert_eq!(renew_session(&fixture, session, &old_renewal, &[]).await.id, None);
    assert!(!is_deleted_soon(&fixture, unused).await);

    let renewal = fixture.reassert_locks(session, &[lock]).await.unwrap();
    assert!(is_deleted_soon(&fixture, unused).await);
    assert!(!is_deleted_soon(&fixture, held).await);
    renew_session(
        &fixture,
        session,
        &renewal,
        &[LayoutLockUpdate { file: held, lock: None, page_lease: None }],
    )
    .await;
    assert!(is_deleted_soon(&fixture, held).await);
}

#[tokio::test(start_paused = true)]
async fn a_silent_session_keeps_only_its_own_files_under_a_new_leader() {
    let fixture = Fixture::start();
    let (held, unused) = (fixture.create_file(ROOT, "held").await, fixture.create_file(ROOT, "unused").await);
    let session = fixture.open_session(1).await;
    fixture.reassert_locks(session, &[]).await.unwrap();
    open_file(&fixture, session, held, 4).await;
    fixture.change_leader();
    fixture.unlink_file(ROOT, "held").await;
    fixture.unlink_file(ROOT, "unused").await;
    sleep(4 * SECOND).await;
    assert!(is_deleted_soon(&fixture, unused).await);
    assert!(!is_deleted_soon(&fixture, held).await);

    fixture.reassert_locks(session, &[]).await.unwrap();
    assert!(is_deleted_soon(&fixture, held).await);
}

#[tokio::test(start_paused = true)]
async fn a_release_that_a_grant_overtook_is_ignored_and_requested_again() {
    let fixture = Fixture::start();
    let (file, session) = (fixture.create_file(ROOT, "file").await, fixture.open_session(1).await);
    let renewal = fixture.reassert_locks(session, &[]).await.unwrap();
    open_file(&fixture, session, file, 4).await;
    fixture.unlink_file(ROOT, "file").await;
    let release = [LayoutLockUpdate { file, lock: None, page_lease: None }];
    let renewal = renew_session(&fixture, session, &renewal, &release).await;
    assert_eq!(renewal.unsettled_files, [file]);
    assert!(!is_deleted_soon(&fixture, file).await);
    assert_eq!(renew_session(&fixture, session, &renewal, &release).await.unsettled_files, []);
    assert!(is_deleted_soon(&fixture, file).await);
}

#[tokio::test(start_paused = true)]
async fn an_open_that_races_with_deletion_fails_or_keeps_the_file() {
    let mut outcomes = std::collections::BTreeSet::new();
    for delay in (0..800).step_by(20) {
        let fixture = Fixture::start();
        let (file, session) = (fixture.create_file(ROOT, "file").await, fixture.open_session(1).await);
        fixture.cluster.set_commit_latency(SECOND / 10);
        fixture.unlink_file(ROOT, "file").await;
        sleep(SECOND * delay / 1000).await;
        let is_refused =
            fixture.call(Open { user: build_user(0), session, file, mask: 4, holder: None }).await.is_err();
        assert_eq!(is_deleted_soon(&fixture, file).await, is_refused, "delay {delay} ms");
        outcomes.insert(is_refused);
    }
    assert_eq!(outcomes.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_revocation_arrives_at_once_and_is_repeated_until_the_lock_catches_up() {
    let fixture = Fixture::start();
    let (file, session) = (fixture.create_file(ROOT, "file").await, fixture.open_session(1).await);
    let old_lock = open_file(&fixture, session, file, 4).await;
    let renewal = fixture.reassert_locks(session, &[]).await.unwrap();
    let start = Instant::now();
    let poll = fixture.call(RenewSession {
        session,
        acknowledged: renewal.id,
        updates: Vec::new(),
        uses_page_leases: false,
        successor: None,
    });
    truncate_file(&fixture, file, 10).await;
    let renewal = poll.await.unwrap();
    assert!(start.elapsed() < SECOND / 2);
    let [(_, generation)] = renewal.revocations[..] else { panic!("expected one revocation: {renewal:?}") };
    assert!(generation > old_lock.lock.unwrap().generation);
    let renewal = renew_session(&fixture, session, &renewal, &[]).await;
    assert_eq!(renewal.revocations, [(file, generation)]);
    let new_lock = LayoutLockUpdate {
        file,
        lock: Some(LayoutLock { generation, mode: AccessMode::Read }),
        page_lease: None,
    };
    assert_eq!(renew_session(&fixture, session, &renewal, &[new_lock]).await.revocations, []);

    fixture.change_leader();
    assert_eq!(fixture.reassert_locks(session, &[old_lock]).await.unwrap().revocations, [(file, generation)]);
}

#[tokio::test(start_paused = true)]
async fn a_writable_layout_needs_a_session_that_opened_the_file_for_writing() {
    let fixture = Fixture::start();
    let (file, session) = (fixture.create_file(ROOT, "file").await, fixture.open_session(1).await);
    let get_layout = |session| {
        fixture.call(GetLayout {
            session,
            file,
            mode: AccessMode::ReadWrite,
            write_range: None,
            failures: Vec::new(),
        })
    };
    assert_refused(
        fixture.call(Open { user: build_user(5), session, file, mask: 2, holder: None }).await,
        FileError::AccessDenied,
    );
    assert_refused(get_layout(None).await, FileError::AccessDenied);

    let read_lock = open_file(&fixture, session, file, 4).await;
    let renewal = fixture.reassert_locks(session, &[]).await.unwrap();
    let attempt = get_layout(Some(session));
    let renewal = renew_session(&fixture, session, &renewal, &[]).await;
    assert_eq!(renewal.unsettled_files, [file]);
    renew_session(&fixture, session, &renewal, &[read_lock]).await;
    assert_refused(attempt.await, FileError::AccessDenied);

    open_file(&fixture, session, file, 2).await;
    get_layout(Some(session)).await.unwrap();
    fixture.change_leader();
    get_layout(Some(session)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_eviction_survives_a_leader_change_and_keeps_the_locks_for_a_whole_lease() {
    let fixture = Fixture::start();
    let (session, file) = (fixture.open_session(1).await, fixture.create_file(FileId::ROOT, "file").await);
    let update = open_file(&fixture, session, file, 6).await;
    let (family, kind) = (LockFamily::Flock, LockKind::Exclusive);
    let lock = FileLock { session, owner: 1, pid: 2, family, kind, range: 0..u64::MAX };
    fixture
        .call(SetFileLock { id: fixture.allocate_id(), file, lock: lock.clone(), waits: false })
        .await
        .unwrap();
    let lease_start = Instant::now();
    fixture.reassert_locks(session, &[update]).await.unwrap();
    for (sessions, file_filter) in [(None, None), (Some(vec![session]), None), (None, Some(file))] {
        let locks = fixture.call(ListLocks { sessions, file: file_filter }).await.unwrap();
        assert_eq!(locks.file_locks, [(file, lock.clone())]);
        assert_eq!(locks.layout_locks, [(file, session, update.lock.unwrap())]);
    }

    fixture.call(EvictSession { session }).await.unwrap();
    sleep(10 * SECOND).await;
    fixture.change_leader();
    while !fixture.call(ListLocks { sessions: None, file: None }).await.unwrap().file_locks.is_empty() {
        let result = fixture.reassert_locks(session, &[update]).await;
        assert_eq!(result.unwrap_err(), MetadataError::SessionExpired(session));
        sleep(SECOND / 4).await;
    }
    assert!((35..40).contains(&lease_start.elapsed().as_secs()), "{:?}", lease_start.elapsed());
    fixture.call(EvictSession { session }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_waits_only_for_what_remains_of_a_dead_mounts_page_leases() {
    for silence in [0, 1, 2, 4, 7, 20].map(|seconds| seconds * SECOND) {
        let fixture = Fixture::start();
        let file = fixture.create_file(ROOT, "file").await;
        let description = ClientDescription { mount_point: Some("/mnt".into()), ..Default::default() };
        let mount = fixture.call(OpenSession { client: ClientId(1), description }).await.unwrap();
        let lease_end = Instant::now() + PAGE_LEASE_DURATION;
        fixture.reassert_locks(mount, &[]).await.unwrap();
        sleep(silence).await;
        fixture.change_leader();
        let start_time = Instant::now();
        fixture.call(WaitForPageRecalls { session: None, file }).await.unwrap();
        assert!(Instant::now() >= lease_end, "the lease has not expired after a silence of {silence:?}");
        let duration = start_time.elapsed();
        assert!(
            silence < PAGE_LEASE_DURATION || duration < SECOND,
            "{duration:?} after a silence of {silence:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_lease_is_recalled_while_the_recall_of_an_older_one_is_unacknowledged() {
    let fixture = Fixture::start();
    let file = fixture.create_file(ROOT, "file").await;
    let description = ClientDescription { mount_point: Some("/mnt".into()), ..Default::default() };
    let session = fixture.call(OpenSession { client: ClientId(1), description }).await.unwrap();
    let mut renewal = fixture.reassert_locks(session, &[]).await.unwrap();
    assert!(fixture.call(AcquirePageLease { session, file, permit: None }).await.unwrap().has_page_lease);
    // The mount's own truncate leaves its first lease in place.
    truncate_file(&fixture, file, 10).await;
    let grant = fixture.call(AcquirePageLease { session, file, permit: None }).await.unwrap();
    assert!(grant.has_page_lease);
    // A truncate of a file without objects starts a generation only if it changes the size.
    let first_generation = grant.capability.generation;
    for (generation, size) in [(first_generation, 20), (first_generation.get_next(), 30)] {
        fixture.call(WaitForPageRecalls { session: None, file }).await.unwrap();
        renewal = renew_session(&fixture, session, &renewal, &[]).await;
        assert_eq!(renewal.page_recalls, [(file, generation)]);
        truncate_file(&fixture, file, size).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_waits_for_the_read_leases_of_a_session_unless_it_was_silent() {
    for renews_leases in [false, true] {
        let fixture = Fixture::start();
        let session = fixture.open_session(1).await;
        let mut lease_end = Instant::now();
        for _ in 0..5 {
            sleep(SECOND).await;
            if renews_leases {
                lease_end = Instant::now() + LEASE_DURATION;
                fixture
                    .call(RenewLeases { session, holder: None, recall_count: 0, is_idle: false })
                    .await
                    .unwrap();
            }
        }
        fixture.change_leader();
        let start_time = Instant::now();
        fixture.create_file(ROOT, "file").await;
        assert!(Instant::now() >= lease_end);
        assert_eq!(start_time.elapsed() < SECOND, !renews_leases);
    }
}

#[tokio::test(start_paused = true)]
async fn a_deposed_leader_answers_a_waiting_request_at_once() {
    let fixture = Fixture::start();
    let file = fixture.create_file(ROOT, "file").await;
    let description = ClientDescription { mount_point: Some("/mnt".into()), ..Default::default() };
    fixture.call(OpenSession { client: ClientId(1), description }).await.unwrap();
    fixture.change_leader();
    let leader_index = fixture.cluster.get_leader_index().unwrap();
    let depose_leader = async {
        sleep(SECOND / 2).await;
        fixture.change_leader();
        Instant::now()
    };
    let (result, deposition_time) = tokio::join!(
        fixture.call_replica(
            leader_index,
            stripefs_rpc::Role::Client,
            WaitForPageRecalls { session: None, file }
        ),
        depose_leader
    );
    assert!(matches!(result, Err(MetadataError::NotLeader { .. })), "{result:?}");
    assert!(deposition_time.elapsed() < SECOND / 10, "{:?}", deposition_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn the_client_is_asked_about_a_lock_that_a_late_request_has_taken() {
    for is_open in [false, true] {
        let fixture = Fixture::start();
        let (file, session) = (fixture.create_file(ROOT, "file").await, fixture.open_session(1).await);
        let mut renewal = fixture.reassert_locks(session, &[]).await.unwrap();
        if is_open {
            open_file(&fixture, session, file, 4).await;
        } else {
            let (session, mode) = (Some(session), AccessMode::Read);
            fixture
                .call(GetLayout { session, file, mode, write_range: None, failures: Vec::new() })
                .await
                .unwrap();
        }
        fixture.unlink_file(ROOT, "file").await;
        for _ in 0..4 {
            let build_release = |&file| LayoutLockUpdate { file, lock: None, page_lease: None };
            let updates: Vec<_> = renewal.unsettled_files.iter().map(build_release).collect();
            renewal = renew_session(&fixture, session, &renewal, &updates).await;
        }
        assert!(is_deleted_soon(&fixture, file).await);
    }
}

#[tokio::test(start_paused = true)]
async fn orphans_are_retained_until_the_last_session_with_unknown_locks_is_released() {
    let fixture = Fixture::start();
    let file = fixture.create_file(ROOT, "file").await;
    let (dead, paused) = (fixture.open_session(1).await, fixture.open_session(2).await);
    open_file(&fixture, paused, file, 4).await;
    fixture.change_leader();
    sleep(10 * SECOND).await;
    fixture.unlink_file(ROOT, "file").await;
    sleep(SESSION_TIMEOUT).await;
    fixture.call(EvictSession { session: dead }).await.unwrap();
    assert!(!is_deleted_soon(&fixture, file).await);
    fixture.change_leader();
    assert!(!is_deleted_soon(&fixture, file).await);
    fixture.call(CloseSession { session: paused }).await.unwrap();
    assert!(is_deleted_soon(&fixture, file).await);
}

#[tokio::test(start_paused = true)]
async fn a_session_that_is_silent_from_a_leader_change_retains_exactly_its_open_files() {
    let fixture = Fixture::start();
    let session = fixture.open_session(1).await;
    let create = fixture.build_create(ROOT, "created", NewFile::Regular { striping: None });
    let create = Create { open: Some((session, AccessMode::ReadWrite)), ..create };
    let created = fixture.call(create).await.unwrap().attributes.file;
    let unused = fixture.create_file(ROOT, "unused").await;
    let opened = fixture.create_file(ROOT, "opened").await;
    open_file(&fixture, session, opened, 4).await;
    fixture.change_leader();
    fixture.unlink_file(ROOT, "unused").await;
    sleep(2 * SESSION_TIMEOUT).await;
    fixture.unlink_file(ROOT, "created").await;
    let mut deletions =
        vec![is_deleted_soon(&fixture, unused).await, is_deleted_soon(&fixture, created).await];
    fixture.change_leader();
    fixture.unlink_file(ROOT, "opened").await;
    deletions.push(is_deleted_soon(&fixture, opened).await);
    assert_eq!(deletions, [true, false, false]);
    fixture.call(CloseSession { session }).await.unwrap();
    assert!(is_deleted_soon(&fixture, created).await && is_deleted_soon(&fixture, opened).await);
}

#[tokio::test(start_paused = true)]
async fn a_successor_session_retains_its_files_from_the_close_of_the_expired_one() {
    let fixture = Fixture::start();
    let (file, expired) = (fixture.create_file(ROOT, "file").await, fixture.open_session(1).await);
    let lock = open_file(&fixture, expired, file, 4).await;
    fixture.unlink_file(ROOT, "file").await;
    sleep(2 * SESSION_TIMEOUT).await;
    fixture.reassert_locks(fixture.open_session(1).await, &[lock]).await.unwrap();
    fixture.call(CloseSession { session: expired }).await.unwrap();
    fixture.change_leader();
    sleep(2 * SESSION_TIMEOUT).await;
    assert!(!is_deleted_soon(&fixture, file).await);
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_opens_retains_neither_closed_nor_unopened_files() {
    for closes_files in [false, true] {
        let fixture = Fixture::start();
        let session = fixture.open_session(1).await;
        let mut locks = Vec::new();
        for index in 0..200 {
            let file = fixture.create_file(ROOT, &index.to_string()).await;
            locks.push(open_file(&fixture, session, file, 4).await);
        }
        let unopened = fixture.create_file(ROOT, "unopened").await;
        let releases: Vec<_> =
            locks[..199].iter().map(|&update| LayoutLockUpdate { lock: None, ..update }).collect();
        let mut renewal = fixture.reassert_locks(session, &locks).await.unwrap();
        let end_time = Instant::now() + 5 * SECOND;
        while closes_files && Instant::now() < end_time {
            renewal = renew_session(&fixture, session, &renewal, &releases).await;
        }
        fixture.change_leader();
        sleep(2 * SESSION_TIMEOUT).await;
        for index in [0, 198, 199] {
            fixture.unlink_file(ROOT, &index.to_string()).await;
        }
        fixture.unlink_file(ROOT, "unopened").await;
        assert!(is_deleted_soon(&fixture, unopened).await);
        for index in [0, 198, 199] {
            let is_deleted = is_deleted_soon(&fixture, locks[index].file).await;
            assert_eq!(is_deleted, closes_files && index < 199, "index={index} closes_files={closes_files}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_retention_lasts_a_day_although_no_term_lasts_an_hour() {
    let fixture = Fixture::start();
    let (_, file) = open_unlinked_file(&fixture).await;
    for (term_count, is_deleted) in [(47, false), (6, true)] {
        for _ in 0..term_count {
            sleep(1810 * SECOND).await;
            fixture.change_leader();
        }
        assert_eq!(is_deleted_soon(&fixture, file).await, is_deleted);
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_session_ends_although_every_term_is_shorter_than_its_grace_period() {
    let fixture = Fixture::start();
    fixture.open_session(1).await;
    for _ in 0..15 {
        sleep(4 * SECOND).await;
        fixture.change_leader();
    }
    assert_eq!(fixture.call(GetStatus).await.unwrap().session_count, 0);
}

#[tokio::test(start_paused = true)]
async fn the_close_of_an_evicted_session_survives_a_leader_change() {
    let fixture = Fixture::start();
    let (session, file) = open_unlinked_file(&fixture).await;
    fixture.call(EvictSession { session }).await.unwrap();
    fixture.call(CloseSession { session }).await.unwrap();
    fixture.change_leader();
    sleep(2 * SESSION_TIMEOUT).await;
    assert!(is_deleted_soon(&fixture, file).await);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_deposed_before_or_during_a_poll_extends_no_lease() {
    for lease_defect in [None, Some(stripefs_metadata::LeaseDefect::SkipPollConfirmation)] {
        for is_deposed_during_hold in [false, true] {
            let options = stripefs_metadata::MetadataOptions { lease_defect, ..Default::default() };
            let fixture = Fixture::start_with_options(options);
            let session = fixture.open_session(1).await;
            let mut poll = crate::overload::build_poll(session);
            poll.renewal.acknowledged = fixture.reassert_locks(session, &[]).await.unwrap().id;
            poll.max_hold = SECOND;
            let depose_leader = async {
                if is_deposed_during_hold {
                    sleep(SECOND / 2).await;
                }
                fixture
                    .cluster
                    .set_leader(None, LeaderChange { keep_stale_leader: true, ..Default::default() });
            };
            let ((), result) = tokio::join!(biased; depose_leader, async {
                fixture.call_replica(0, stripefs_rpc::Role::Client, poll).await
            });
            match lease_defect.filter(|_| cfg!(feature = "fault-injection")) {
                None => assert!(matches!(result, Err(MetadataError::NotLeader { .. })), "{result:?}"),
                Some(_) => assert!(result.is_ok_and(|reply| reply.has_timed_out)),
            }
        }
    }
}
