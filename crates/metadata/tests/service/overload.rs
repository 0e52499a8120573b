//! A backlog of one client's requests delays no other client, and ends with its cause.

use std::time::Duration;

use futures::future::join_all;
use stripefs_layout::{FileId, SessionId};
use stripefs_protocol::Frame;
use stripefs_protocol::metadata::*;
use stripefs_rpc::{Peer, Role};
use tokio::time::Instant;

use crate::fixture::*;

const STEP_DURATION: Duration = Duration::from_millis(100);

pub fn build_poll(session: SessionId) -> PollSession {
    let renewal = RenewSession {
        session,
        acknowledged: None,
        updates: Vec::new(),
        uses_page_leases: false,
        successor: None,
    };
    PollSession { renewal, leases: None, reports: SessionReports::default(), max_hold: Duration::ZERO }
}

#[tokio::test(start_paused = true)]
async fn polls_pass_a_backlog_other_clients_take_turns_with_it_and_its_rest_is_refused() {
    let fixture = Fixture::start();
    let session = fixture.open_session(1).await;
    fixture.environment.set_blocking_delay(STEP_DURATION);
    let (user, start_time) = (build_user(0), Instant::now());
    let listing = ReadDirectory {
        user,
        directory: ROOT,
        after: 0,
        max_entry_count: 1,
        includes_attributes: false,
        permit: None,
    };
    let send_listing = |_| {
        let peer = Peer { role: Role::Client, name: "busy".into(), address: get_address(8) };
        fixture.call_as_peer(0, peer, Frame::encode::<MetadataRequest>(&listing.clone().into()))
    };
    let listings = Vec::from_iter((0..5000).map(send_listing));
    fixture.call(build_poll(session)).await.unwrap();
    assert!(start_time.elapsed() < STEP_DURATION / 2, "{:?}", start_time.elapsed());
    fixture.get_attributes(ROOT).await.unwrap();
    assert!(start_time.elapsed() < 2 * STEP_DURATION, "{:?}", start_time.elapsed());

    let replies =
        join_all(listings).await.into_iter().map(|reply| reply.decode::<Result<DirectoryPage>>().unwrap());
    let errors = Vec::from_iter(replies.filter_map(Result::err));
    assert!(errors.iter().all(|error| matches!(error, MetadataError::Unavailable(_))));
    assert!((3000..3600).contains(&errors.len()), "{} listings were refused", errors.len());
    assert!(start_time.elapsed() < 3 * SECOND, "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn few_bulk_changes_are_in_progress_at_once_and_a_small_one_passes_them() {
    let fixture = Fixture::start();
    fixture.create_file(ROOT, "first").await;
    fixture.cluster.set_commit_latency(STEP_DURATION);
    let (files, start_time) = (Vec::from_iter((100..324).map(FileId)), Instant::now());
    let discard_files = async |_| {
        let request = DiscardTrash { id: fixture.allocate_id(), user: build_user(0), files: files.clone() };
        _ = fixture.call(request).await;
        start_time.elapsed()
    };
    let create_file = async {
        fixture.create_file(ROOT, "second").await;
        start_time.elapsed()
    };
    let (durations, create_duration) = futures::join!(join_all((0..40).map(discard_files)), create_file);
    assert!(create_duration < 3 * STEP_DURATION, "{create_duration:?}");
    let earlier_count = durations.iter().filter(|duration| **duration <= create_duration).count();
    assert!(earlier_count <= 10, "{earlier_count} bulk changes were applied before the create");
}

#[tokio::test(start_paused = true)]
async fn a_poll_cannot_carry_a_part_of_another_session() {
    let fixture = Fixture::start();
    let (session, other) = (fixture.open_session(1).await, fixture.open_session(2).await);
    let leases = Some(RenewLeases { session: other, holder: None, recall_count: 0, is_idle: false });
    let result = fixture.call(PollSession { leases, ..build_poll(session) }).await;
    assert!(matches!(result, Err(MetadataError::InvalidRequest(_))), "{result:?}");
}
