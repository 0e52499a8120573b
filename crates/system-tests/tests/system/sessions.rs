//! File locks, layout locks and session expiry.

use std::future::pending;
use std::time::Duration;

use stripefs_client::*;
use stripefs_protocol::metadata::{
    ActivityGrouping, ActivityOrder, EvictSession, GetActivity, ListClients, MetadataRequest, SessionRequest,
    SessionState,
};
use stripefs_protocol::storage::StorageRequest;
use tokio::time::{Instant, timeout};

use crate::fixture::*;

fn create_lock(kind: LockKind) -> LockRequest {
    LockRequest { owner: 1, pid: 1, family: LockFamily::Fcntl, kind, range: 0..100 }
}

fn refuse_metadata(request: &Request) -> Fault {
    if matches!(request, Request::Metadata(_)) { Fault::Refuse } else { Fault::None }
}

#[tokio::test(start_paused = true)]
async fn a_lock_excludes_others_until_its_handle_is_closed_or_dropped() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let (other, _) = cluster.open_file().await;
    for closes in [true, false] {
        let file = open_striped(&client, 3).await;
        file.set_lock(create_lock(LockKind::Exclusive)).await.unwrap();
        let shared = create_lock(LockKind::Shared);
        assert_eq!(other.set_lock(shared.clone()).await, Err(FileError::WouldBlock.into()));
        assert_eq!(
            other.test_lock(shared.clone()).await.unwrap().map(|lock| lock.kind),
            Some(LockKind::Exclusive)
        );
        assert_eq!(other.wait_for_lock(shared.clone(), sleep_seconds(8)).await, Err(Error::Cancelled));
        if closes {
            file.close().await.unwrap();
        }
        drop(file);
        assert_eq!(timeout(Duration::from_secs(1), other.wait_for_lock(shared, pending())).await, Ok(Ok(())));
        other.release_locks(1, LockFamily::Fcntl).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_is_cut_off_stops_writing_before_its_lock_moves() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Timeout);
    let (holder, (successor, _)) = (open_striped(&client, 3).await, cluster.open_file().await);
    holder.write_at(0, create_data(1, 10)).await.unwrap();
    holder.set_lock(create_lock(LockKind::Exclusive)).await.unwrap();
    link.set_interceptor(refuse_metadata);
    let start = Instant::now();
    let write_until_error = async {
        let mut last_success = Duration::ZERO;
        loop {
            match holder.write_at(0, create_data(1, 10)).await {
                Ok(()) => last_success = start.elapsed(),
                Err(error) => return (last_success, error),
            }
            sleep_seconds(1).await;
        }
    };
    let take_over = async {
        successor.wait_for_lock(create_lock(LockKind::Exclusive), pending()).await.unwrap();
        successor.write_at(0, create_data(2, 10)).await.unwrap();
        sleep_seconds(10).await;
        link.clear_interceptor();
    };
    let ((last_success, error), ()) = tokio::join!(write_until_error, take_over);
    assert!((25..30).contains(&last_success.as_secs()), "the last write succeeded at {last_success:?}");
    assert_eq!(error, Error::LockLost(holder.get_id()));
    assert_eq!(holder.append_data(create_data(1, 1)).await, Err(error));
    assert_eq!(read_runs(&holder).await, [(2, 10)]);
    assert_eq!(open_striped(&client, 3).await.write_at(0, create_data(3, 1)).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_waiting_truncate_fails_once_its_lock_has_moved() {
    for uses_handle in [true, false] {
        let cluster = Cluster::start().await;
        let (client, link) = cluster.start_client(WaitPolicy::Forever);
        let (holder, (successor, _)) = (open_striped(&client, 3).await, cluster.open_file().await);
        holder.set_lock(create_lock(LockKind::Exclusive)).await.unwrap();
        link.set_interceptor(refuse_metadata);
        let truncate = async {
            let changes = AttributeChanges { size: Some(0), ..Default::default() };
            if uses_handle {
                holder.set_size(0).await
            } else {
                client.set_attributes(ROOT, holder.get_id(), changes, false).await.map(drop)
            }
        };
        let take_over = async {
            successor.wait_for_lock(create_lock(LockKind::Exclusive), pending()).await.unwrap();
            successor.write_at(0, create_data(2, 10)).await.unwrap();
            link.clear_interceptor();
        };
        let (result, ()) = tokio::join!(truncate, take_over);
        assert_eq!(read_runs(&successor).await, [(2, 10)]);
        assert_eq!(result, Err(Error::LockLost(holder.get_id())));
    }
}

#[tokio::test(start_paused = true)]
async fn an_open_file_without_locks_survives_an_expiry_and_an_unlink() {
    let cluster = Cluster::start().await;
    let (file, link) = cluster.open_file().await;
    let (other, _) = cluster.start_client(WaitPolicy::Timeout);
    file.write_at(0, create_data(1, 10)).await.unwrap();
    file.set_lock(create_lock(LockKind::Exclusive)).await.unwrap();
    file.set_lock(create_lock(LockKind::Unlock)).await.unwrap();
    link.set_interceptor(refuse_metadata);
    sleep_seconds(90).await;
    link.clear_interceptor();
    file.write_at(10, create_data(2, 10)).await.unwrap();
    other.remove_path(ROOT, "/file").await.unwrap();
    sleep_seconds(90).await;
    assert_eq!(read_runs(&file).await, [(1, 10), (2, 10)]);

    file.close().await.unwrap();
    sleep_seconds(5).await;
    assert_eq!(other.get_attributes(file.get_id()).await, Err(FileError::StaleHandle.into()));
}

#[tokio::test(start_paused = true)]
async fn a_truncate_by_path_fails_until_the_handle_of_a_lost_lock_is_closed() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Forever);
    let (holder, (successor, _)) = (open_striped(&client, 3).await, cluster.open_file().await);
    let _handle_without_locks = open_striped(&client, 3).await;
    holder.set_lock(create_lock(LockKind::Exclusive)).await.unwrap();
    link.set_interceptor(refuse_metadata);
    successor.wait_for_lock(create_lock(LockKind::Exclusive), pending()).await.unwrap();
    successor.write_at(0, create_data(2, 10)).await.unwrap();
    link.clear_interceptor();
    sleep_seconds(5).await;

    let (file, changes) = (holder.get_id(), AttributeChanges { size: Some(0), ..Default::default() });
    let options = OpenOptions { truncates: true, ..OpenOptions::for_creating(0o644) };
    assert_eq!(client.set_attributes(ROOT, file, changes.clone(), false).await, Err(Error::LockLost(file)));
    assert_eq!(client.open_path(ROOT, "/file", &options).await.err(), Some(Error::LockLost(file)));
    assert_eq!(read_runs(&successor).await, [(2, 10)]);
    holder.close().await.unwrap();
    assert_eq!(client.set_attributes(ROOT, file, changes, false).await.unwrap().size, 0);
}

#[tokio::test(start_paused = true)]
async fn an_open_file_survives_an_unlink_before_or_after_its_session_expires() {
    for unlink_seconds in [0, 60] {
        let cluster = Cluster::start().await;
        let (file, link) = cluster.open_file().await;
        let (other, _) = cluster.start_client(WaitPolicy::Timeout);
        file.write_at(0, create_data(1, 10)).await.unwrap();
        link.set_interceptor(refuse_metadata);
        sleep_seconds(unlink_seconds).await;
        other.remove_path(ROOT, "/file").await.unwrap();
        sleep_seconds(60).await;
        link.clear_interceptor();
        sleep_seconds(15).await;
        assert_eq!(read_runs(&file).await, [(1, 10)]);

        file.close().await.unwrap();
        sleep_seconds(5).await;
        assert_eq!(other.get_attributes(file.get_id()).await, Err(FileError::StaleHandle.into()));
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_client_lets_a_migration_free_the_old_replicas() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 1).await;
    file.write_at(0, create_data(1, UNIT)).await.unwrap();
    let generation = file.get_generation();
    let administration = client.get_administration();
    administration.start_migration(file.get_id(), Placement::default(), None).await.unwrap();
    sleep_seconds(15).await;
    assert!(file.get_generation() > generation);
    assert_eq!(administration.get_status().await.unwrap().data.retired_replica_count, 0);
    assert_eq!(read_runs(&file).await, [(1, UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn dropping_the_last_handle_closes_the_session() {
    let cluster = Cluster::start().await;
    let administration = cluster.start_client(WaitPolicy::Timeout).0.get_administration();
    let (file, _) = cluster.open_file().await;
    sleep_seconds(60).await;
    assert_eq!(administration.get_status().await.unwrap().session_count, 1);
    drop(file);
    sleep_seconds(2).await;
    assert_eq!(administration.get_status().await.unwrap().session_count, 0);
}

/// The holder keeps writing, and its last write is delayed in the network until just before its deadline.
async fn evict_writing_holder(is_cut_off: bool) {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Timeout);
    let (holder, (successor, _)) = (open_striped(&client, 3).await, cluster.open_file().await);
    let administration = cluster.start_client(WaitPolicy::Timeout).0.get_administration();
    holder.write_at(0, create_data(1, 10)).await.unwrap();
    holder.set_lock(create_lock(LockKind::Exclusive)).await.unwrap();
    let session = client.open_session().await.unwrap();
    link.set_interceptor(move |request| match request {
        Request::Metadata(_) if is_cut_off => Fault::Refuse,
        Request::Storage(StorageRequest::Mutate(_)) => Fault::Delay(Duration::from_millis(1500)),
        _ => Fault::None,
    });
    let write_until_error = async {
        loop {
            if let Err(error) = holder.write_at(0, create_data(1, 10)).await {
                return error;
            }
        }
    };
    let take_over = async {
        administration.call(EvictSession { session }).await.unwrap();
        let list_clients = || administration.call(ListClients { sessions: Some(vec![session]) });
        assert_eq!(list_clients().await.unwrap()[0].state, SessionState::Evicted);
        successor.wait_for_lock(create_lock(LockKind::Exclusive), pending()).await.unwrap();
        successor.write_at(0, create_data(2, 10)).await.unwrap();
        assert!(list_clients().await.unwrap().is_empty());
        sleep_seconds(10).await;
        link.clear_interceptor();
    };
    let (error, ()) = tokio::join!(write_until_error, take_over);
    assert_eq!(error, Error::LockLost(holder.get_id()));
    assert_eq!(holder.check_locks(), Err(error));
    assert_eq!(read_runs(&holder).await, [(2, 10)]);
    assert_eq!(open_striped(&client, 3).await.write_at(0, create_data(3, 1)).await, Ok(()));
    assert_ne!(client.open_session().await.unwrap(), session);
}

#[tokio::test(start_paused = true)]
async fn an_evicted_holder_keeps_its_lock_until_its_writes_cannot_land() {
    evict_writing_holder(false).await;
    evict_writing_holder(true).await;
}

#[tokio::test(start_paused = true)]
async fn an_evicted_client_keeps_its_unlocked_handles_and_unlinked_files() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 3).await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    client.remove_path(ROOT, "/file").await.unwrap();
    let session = client.open_session().await.unwrap();
    client.get_administration().call(EvictSession { session }).await.unwrap();
    sleep_seconds(90).await;
    file.write_at(10, create_data(2, 10)).await.unwrap();
    assert_eq!(read_runs(&file).await, [(1, 10), (2, 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_client_reports_its_rate_and_stops_reporting_when_it_is_idle() {
    let cluster = Cluster::start().await;
    let (file, link) = cluster.open_file().await;
    let administration = cluster.start_client(WaitPolicy::Timeout).0.get_administration();
    let request = GetActivity { grouping: ActivityGrouping::File, order: ActivityOrder::Bytes, limit: 1 };
    let mut ticker = tokio::time::interval(Duration::from_millis(100));
    for _ in 0..70 {
        ticker.tick().await;
        file.write_at(0, create_data(1, 1000)).await.unwrap();
    }
    let group = administration.call(request.clone()).await.unwrap().groups.remove(0);
    assert_eq!((group.id, group.rate.write_count), (Some(file.get_id().0), 10));
    assert!((9500..=10_500).contains(&group.rate.written_bytes), "{group:?}");

    sleep_seconds(5).await;
    assert_eq!(administration.call(request).await.unwrap().group_count, 0);
    let (sender, reports) = std::sync::mpsc::channel();
    link.set_interceptor(move |request| {
        if let Request::Metadata(MetadataRequest::Session(SessionRequest::PollSession(poll))) = request {
            poll.reports.activity.iter().for_each(|report| sender.send(report.clone()).unwrap());
        }
        Fault::None
    });
    sleep_seconds(60).await;
    assert_eq!(reports.try_iter().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_a_lock_can_be_cancelled_in_a_metadata_outage() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Forever);
    let (waiter, (holder, _)) = (open_striped(&client, 3).await, cluster.open_file().await);
    holder.set_lock(create_lock(LockKind::Exclusive)).await.unwrap();
    let cancellation = async {
        sleep_seconds(2).await;
        link.set_interceptor(refuse_metadata);
        sleep_seconds(10).await;
    };
    let wait = waiter.wait_for_lock(create_lock(LockKind::Exclusive), cancellation);
    assert_eq!(timeout(Duration::from_secs(14), wait).await, Ok(Err(Error::Cancelled)));
    holder.set_lock(create_lock(LockKind::Unlock)).await.unwrap();
    link.clear_interceptor();
    sleep_seconds(5).await;
    holder.set_lock(create_lock(LockKind::Exclusive)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn only_a_lost_exclusive_lock_of_its_own_user_fails_a_truncate_by_path() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let (reader, former_holder) = (open_striped(&client, 3).await, open_striped(&client, 3).await);
    let (file, other_user) = (reader.get_id(), User { uid: 2000, ..ROOT.clone() });
    let other_holder = client.open_file(&other_user, file, 4).await.unwrap();
    former_holder.set_lock(create_lock(LockKind::Exclusive)).await.unwrap();
    former_holder.set_lock(create_lock(LockKind::Unlock)).await.unwrap();
    reader.set_lock(create_lock(LockKind::Shared)).await.unwrap();
    other_holder
        .set_lock(LockRequest { owner: 2, range: 200..300, ..create_lock(LockKind::Exclusive) })
        .await
        .unwrap();
    let session = client.open_session().await.unwrap();
    client.get_administration().call(EvictSession { session }).await.unwrap();
    sleep_seconds(5).await;

    assert_eq!(reader.check_locks(), Err(Error::LockLost(file)));
    let changes = AttributeChanges { size: Some(1), ..Default::default() };
    assert_eq!(client.set_attributes(ROOT, file, changes, false).await.unwrap().size, 1);
}

#[tokio::test(start_paused = true)]
async fn a_failed_close_of_an_expired_session_is_repeated() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Timeout);
    let (other, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 3).await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    link.set_interceptor(refuse_metadata);
    other.remove_path(ROOT, "/file").await.unwrap();
    sleep_seconds(60).await;
    link.set_interceptor(|request| match request {
        Request::Metadata(MetadataRequest::Session(SessionRequest::CloseSession(_))) => Fault::Refuse,
        _ => Fault::None,
    });
    sleep_seconds(30).await;
    file.close().await.unwrap();
    sleep_seconds(15).await;
    assert_eq!(other.get_attributes(file.get_id()).await.unwrap().size, 10);

    link.clear_interceptor();
    sleep_seconds(15).await;
    assert_eq!(other.get_attributes(file.get_id()).await, Err(FileError::StaleHandle.into()));
}

#[tokio::test(start_paused = true)]
async fn a_close_releases_only_the_ranges_of_its_handle() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let (other, _) = cluster.open_file().await;
    let locks = [0..10, 20..30].map(|range| LockRequest { range, ..create_lock(LockKind::Exclusive) });
    for (first_index, second_index) in [(1, 0), (0, 1)] {
        let files = [open_striped(&client, 3).await, open_striped(&client, 3).await];
        for (file, lock) in files.iter().zip(&locks) {
            file.set_lock(lock.clone()).await.unwrap();
        }
        let is_locked = async |index: usize| other.test_lock(locks[index].clone()).await.unwrap().is_some();
        files[first_index].close().await.unwrap();
        assert_eq!((is_locked(first_index).await, is_locked(second_index).await), (false, true));
        files[second_index].close().await.unwrap();
        assert!(!is_locked(second_index).await);
    }
}
