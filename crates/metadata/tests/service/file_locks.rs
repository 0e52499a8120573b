//! Cluster-wide `fcntl` and `flock` locks.

use std::ops::Range;

use stripefs_layout::SessionId;
use stripefs_protocol::metadata::LockKind::{Exclusive, Shared, Unlock};
use stripefs_protocol::metadata::*;
use stripefs_protocol::timing::{SESSION_TIMEOUT, WRITE_ATTEMPT_LIFETIME};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

fn build_lock(session: SessionId, kind: LockKind, range: Range<u64>) -> FileLock {
    FileLock { session, owner: 1, pid: 1, family: LockFamily::Fcntl, kind, range }
}

fn build_flock(session: SessionId, kind: LockKind) -> FileLock {
    FileLock { family: LockFamily::Flock, ..build_lock(session, kind, 0..u64::MAX) }
}

fn set_lock(fixture: &Fixture, lock: FileLock) -> impl Future<Output = Result<()>> + use<> {
    fixture.call(SetFileLock { id: fixture.allocate_id(), file: ROOT, lock, waits: false })
}

fn wait_for_lock(fixture: &Fixture, lock: FileLock) -> impl Future<Output = Result<()>> + use<> {
    fixture.call(SetFileLock { id: fixture.allocate_id(), file: ROOT, lock, waits: true })
}

async fn open_sessions(fixture: &Fixture) -> [SessionId; 3] {
    [fixture.open_session(1).await, fixture.open_session(2).await, fixture.open_session(3).await]
}

#[tokio::test(start_paused = true)]
async fn locks_conflict_within_their_family_and_survive_a_leader_change() {
    let fixture = Fixture::start();
    let [first, second, _] = open_sessions(&fixture).await;
    set_lock(&fixture, build_lock(first, Exclusive, 0..100)).await.unwrap();
    set_lock(&fixture, build_lock(first, Shared, 40..60)).await.unwrap();
    fixture.change_leader();
    set_lock(&fixture, build_flock(second, Exclusive)).await.unwrap();
    set_lock(&fixture, build_lock(second, Shared, 40..60)).await.unwrap();
    assert_refused(set_lock(&fixture, build_lock(second, Shared, 40..61)).await, FileError::WouldBlock);
    let conflict = fixture.call(TestFileLock { file: ROOT, lock: build_lock(second, Shared, 50..200) }).await;
    assert_eq!(conflict.unwrap(), Some(build_lock(first, Exclusive, 60..100)));
    fixture.call(CloseSession { session: first }).await.unwrap();
    set_lock(&fixture, build_lock(second, Exclusive, 0..100)).await.unwrap();
    assert_eq!(
        set_lock(&fixture, build_lock(first, Shared, 200..201)).await,
        Err(MetadataError::SessionExpired(first))
    );
}

#[tokio::test(start_paused = true)]
async fn waiters_are_woken_at_once_in_the_order_of_their_first_request() {
    let fixture = Fixture::start();
    let [holder, early, late] = open_sessions(&fixture).await;
    set_lock(&fixture, build_lock(holder, Exclusive, 0..1)).await.unwrap();
    let timed_out = wait_for_lock(&fixture, build_lock(early, Exclusive, 0..1));
    sleep(SECOND * 3 / 4).await;
    let late_result = wait_for_lock(&fixture, build_lock(late, Exclusive, 0..1));
    assert_refused(timed_out.await, FileError::WouldBlock);
    let early_result = wait_for_lock(&fixture, build_lock(early, Exclusive, 0..1));
    sleep(SECOND / 10).await;

    let start = Instant::now();
    set_lock(&fixture, build_lock(holder, Unlock, 0..1)).await.unwrap();
    early_result.await.unwrap();
    set_lock(&fixture, build_lock(early, Unlock, 0..1)).await.unwrap();
    late_result.await.unwrap();
    assert!(start.elapsed().is_zero());
}

#[tokio::test(start_paused = true)]
async fn a_successor_in_the_same_session_keeps_the_position_of_a_waiter() {
    let fixture = Fixture::start();
    let [holder, early, late] = open_sessions(&fixture).await;
    set_lock(&fixture, build_flock(holder, Exclusive)).await.unwrap();
    let id = RequestId { client: stripefs_layout::ClientId(1000), number: 0, watermark: 0 };
    let predecessor_result =
        fixture.call(SetFileLock { id, file: ROOT, lock: build_flock(early, Exclusive), waits: true });
    let grants = std::cell::RefCell::new(Vec::new());
    let take_lock = async |session, delay| {
        sleep(delay).await;
        for _ in 0..10 {
            if wait_for_lock(&fixture, build_flock(session, Exclusive)).await.is_ok() {
                grants.borrow_mut().push(session);
                return set_lock(&fixture, build_flock(session, Unlock)).await.unwrap();
            }
        }
    };
    let release_lock = async {
        sleep(SECOND / 8).await;
        // The successor cancels that request with an empty change, whose result both then return.
        fixture
            .call(SetFileLock { id, file: ROOT, lock: build_lock(early, Unlock, 0..1), waits: false })
            .await
            .unwrap();
        predecessor_result.await.unwrap();
        sleep(SECOND * 5 / 2).await;
        set_lock(&fixture, build_flock(holder, Unlock)).await.unwrap();
    };
    futures::join!(take_lock(late, SECOND / 10), take_lock(early, SECOND / 5), release_lock);
    assert_eq!(grants.into_inner(), [early, late]);
}

#[tokio::test(start_paused = true)]
async fn a_duplicate_of_a_timed_out_request_takes_no_lock() {
    let fixture = Fixture::start();
    let [holder, waiter, _] = open_sessions(&fixture).await;
    set_lock(&fixture, build_lock(holder, Exclusive, 0..1)).await.unwrap();
    let request = SetFileLock {
        id: fixture.allocate_id(),
        file: ROOT,
        lock: build_lock(waiter, Shared, 0..1),
        waits: true,
    };
    assert_refused(fixture.call(request.clone()).await, FileError::WouldBlock);
    set_lock(&fixture, build_lock(holder, Unlock, 0..1)).await.unwrap();
    assert_refused(fixture.call(request).await, FileError::WouldBlock);
    set_lock(&fixture, build_lock(holder, Exclusive, 0..1)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_request_that_closes_a_cycle_fails_with_deadlock() {
    let fixture = Fixture::start();
    let sessions = open_sessions(&fixture).await;
    let build_byte_lock = |index: usize, offset| build_lock(sessions[index], Exclusive, offset..offset + 1);
    for index in 0..3 {
        set_lock(&fixture, build_byte_lock(index, index as u64)).await.unwrap();
    }
    let first_result = wait_for_lock(&fixture, build_byte_lock(0, 1));
    let second_result = wait_for_lock(&fixture, build_byte_lock(1, 2));
    sleep(SECOND / 10).await;
    assert_refused(wait_for_lock(&fixture, build_byte_lock(2, 0)).await, FileError::Deadlock);
    set_lock(&fixture, build_lock(sessions[2], Unlock, 0..3)).await.unwrap();
    second_result.await.unwrap();
    assert_refused(first_result.await, FileError::WouldBlock);
}

#[tokio::test(start_paused = true)]
async fn waits_that_never_form_a_cycle_at_one_time_are_no_deadlock() {
    let fixture = Fixture::start();
    let sessions = [&open_sessions(&fixture).await[..], &[fixture.open_session(4).await]].concat();
    let build_byte_lock = |index: usize, offset| build_lock(sessions[index], Exclusive, offset..offset + 1);
    for index in 0..3 {
        set_lock(&fixture, build_byte_lock(index, index as u64)).await.unwrap();
    }
    let _second_result = wait_for_lock(&fixture, build_byte_lock(1, 2));
    sleep(SECOND / 100).await;
    fixture.environment.set_blocking_delay(SECOND / 10);
    let first_result = wait_for_lock(&fixture, build_byte_lock(0, 1));
    // After the first step of the search, byte 1 passes to a session that waits for nothing.
    sleep(SECOND * 15 / 100).await;
    let _unlock_result = set_lock(&fixture, build_lock(sessions[1], Unlock, 1..2));
    sleep(SECOND / 100).await;
    let lock_result = set_lock(&fixture, build_byte_lock(3, 1));
    sleep(SECOND / 100).await;
    assert_refused(wait_for_lock(&fixture, build_byte_lock(2, 0)).await, FileError::WouldBlock);
    lock_result.await.unwrap();
    assert_refused(first_result.await, FileError::WouldBlock);
}

#[tokio::test(start_paused = true)]
async fn two_flock_readers_can_both_upgrade() {
    let fixture = Fixture::start();
    let [first, second, _] = open_sessions(&fixture).await;
    set_lock(&fixture, build_flock(first, Shared)).await.unwrap();
    set_lock(&fixture, build_flock(second, Shared)).await.unwrap();
    let upgrade = async |session| {
        wait_for_lock(&fixture, build_flock(session, Exclusive)).await.unwrap();
        set_lock(&fixture, build_flock(session, Unlock)).await.unwrap();
    };
    let start = Instant::now();
    futures::join!(upgrade(first), upgrade(second));
    assert!(start.elapsed().is_zero());
}

#[tokio::test(start_paused = true)]
async fn an_expired_holder_keeps_its_lock_until_its_last_write_has_timed_out() {
    let fixture = Fixture::start();
    let [holder, waiter, _] = open_sessions(&fixture).await;
    set_lock(&fixture, build_lock(holder, Exclusive, 0..1)).await.unwrap();
    let start = Instant::now();
    while let Err(error) = wait_for_lock(&fixture, build_lock(waiter, Exclusive, 0..1)).await {
        assert_eq!(error, FileError::WouldBlock.into());
        assert!(start.elapsed() < SESSION_TIMEOUT + 2 * WRITE_ATTEMPT_LIFETIME);
        fixture.reassert_locks(waiter, &[]).await.unwrap();
    }
    assert!(start.elapsed() > SESSION_TIMEOUT + WRITE_ATTEMPT_LIFETIME);
}

#[tokio::test(start_paused = true)]
async fn a_waiter_is_not_overtaken_between_two_of_its_requests() {
    let fixture = Fixture::start();
    let [holder, early, late] = open_sessions(&fixture).await;
    set_lock(&fixture, build_flock(holder, Exclusive)).await.unwrap();
    let timed_out = wait_for_lock(&fixture, build_flock(early, Exclusive));
    sleep(SECOND / 100).await;
    let late_result = wait_for_lock(&fixture, build_flock(late, Exclusive));
    assert_refused(timed_out.await, FileError::WouldBlock);
    set_lock(&fixture, build_flock(holder, Unlock)).await.unwrap();
    assert_refused(late_result.await, FileError::WouldBlock);
    wait_for_lock(&fixture, build_flock(early, Exclusive)).await.unwrap();

    // `late` does not ask again, and loses its position.
    set_lock(&fixture, build_flock(early, Unlock)).await.unwrap();
    sleep(SECOND / 2).await;
    wait_for_lock(&fixture, build_flock(holder, Exclusive)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn thousands_of_waiters_for_the_last_of_many_locks_do_not_occupy_the_leader() {
    let fixture = Fixture::start();
    let [holder, waiter, _] = open_sessions(&fixture).await;
    for offset in (0..=32_000).step_by(2) {
        set_lock(&fixture, build_lock(holder, Exclusive, offset..offset + 1)).await.unwrap();
    }
    let start_time = std::time::Instant::now();
    let waits = (2..4000).map(|owner| {
        let id = RequestId { client: stripefs_layout::ClientId(owner), number: 0, watermark: 0 };
        let lock = FileLock { owner, ..build_lock(waiter, Exclusive, 32_000..32_001) };
        fixture.call(SetFileLock { id, file: ROOT, lock, waits: true })
    });
    for result in futures::future::join_all(waits).await {
        assert_refused(result, FileError::WouldBlock);
    }
    // This takes a fraction of a second. Comparing all waiters with all locks for each request takes minutes.
    assert!(start_time.elapsed() < 30 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn many_locks_are_released_in_steps_after_which_no_leader_renews_their_session() {
    let fixture = Fixture::start();
    let [holder, other, _] = open_sessions(&fixture).await;
    let mut files = Vec::new();
    for index in 0..3 {
        let file = fixture.create_file(ROOT, &index.to_string()).await;
        for offset in 0..4096 {
            let lock = build_lock(holder, Exclusive, 2 * offset..2 * offset + 1);
            fixture.call(SetFileLock { id: fixture.allocate_id(), file, lock, waits: false }).await.unwrap();
        }
        files.push(file);
    }
    let count_locked_files = async || {
        let tests = files
            .iter()
            .map(|&file| fixture.call(TestFileLock { file, lock: build_lock(other, Shared, 0..1) }));
        futures::future::try_join_all(tests).await.unwrap().iter().flatten().count()
    };
    fixture.cluster.set_commit_latency(SECOND);
    let _close = fixture.call(CloseSession { session: holder });
    sleep(SECOND * 3 / 2).await;
    fixture.cluster.set_commit_latency(Default::default());
    fixture.change_leader();
    assert!(matches!(count_locked_files().await, 1..=2));
    assert_eq!(fixture.reassert_locks(holder, &[]).await.err(), Some(MetadataError::SessionExpired(holder)));
    for _ in 0..60 {
        fixture.reassert_locks(other, &[]).await.unwrap();
        sleep(SECOND).await;
    }
    assert_eq!(count_locked_files().await, 0);
}
