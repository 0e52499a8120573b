//! Read leases: the requests that they save, and the time that they cost a change.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use stripefs_client::*;
use stripefs_protocol::metadata::{LeaseRequest, MetadataRequest, NamespaceRequest, SessionRequest};
use stripefs_protocol::storage::StorageRequest;
use stripefs_protocol::timing::{LEASE_DURATION, SESSION_TIMEOUT};
use tokio::time::Instant;

use crate::failures::{assert_separate_timeouts, refuse_storage_requests};
use crate::fixture::*;

const UNIT_COUNT: u8 = 6;

/// Returns a function that gives the number of requests since its last call, without renewals.
pub fn count_requests(link: &Link) -> impl Fn() -> usize + use<> {
    let count = Arc::new(AtomicUsize::new(0));
    let counter = count.clone();
    link.set_interceptor(move |request| {
        let is_counted = matches!(
            request,
            Request::Storage(StorageRequest::Read(_) | StorageRequest::StatObject(_))
                | Request::Metadata(
                    MetadataRequest::Namespace(_)
                        | MetadataRequest::Lease(
                            LeaseRequest::LeaseFiles(_) | LeaseRequest::ChangeLeasedFiles(_)
                        )
                )
        );
        counter.fetch_add(is_counted.into(), Ordering::Relaxed);
        Fault::None
    });
    move || count.swap(0, Ordering::Relaxed)
}

/// Writes `/file` through one client, and returns it and a caching client once the file is sealed.
pub async fn start_clients(cluster: &Cluster) -> (Client, Client, Arc<Link>) {
    let ((writer, _), (reader, link)) =
        (cluster.start_client(WaitPolicy::Timeout), cluster.start_client(WaitPolicy::Timeout));
    let file = open_striped(&writer, 3).await;
    for index in 0..UNIT_COUNT {
        file.write_at(u64::from(index) * UNIT, create_data(index + 1, UNIT)).await.unwrap();
    }
    file.close().await.unwrap();
    reader.enable_cache();
    reader.get_attributes(FileId::ROOT).await.unwrap();
    sleep_seconds(10).await;
    (writer, reader, link)
}

async fn open_and_read(client: &Client) -> File {
    let file = client.open_path(ROOT, "/file", &OpenOptions::for_reading()).await.unwrap();
    assert_eq!(file.read_at(0, 1).await.unwrap(), create_data(1, 1));
    file
}

#[tokio::test(start_paused = true)]
async fn an_idle_client_renews_rarely_delays_no_change_and_keeps_what_has_not_changed() {
    let cluster = Cluster::start().await;
    let (writer, reader, link) = start_clients(&cluster).await;
    let (file, kept) = (open_and_read(&reader).await, reader.get_attributes(FileId::ROOT).await.unwrap());
    sleep_seconds(20).await;
    let renewal_count = Arc::new(AtomicUsize::new(0));
    let counter = renewal_count.clone();
    link.set_interceptor(move |request| {
        let is_renewal = matches!(request, Request::Metadata(_));
        counter.fetch_add(is_renewal.into(), Ordering::Relaxed);
        Fault::None
    });
    sleep_seconds(60).await;
    // The session's own renewals and the connection's probes take 66 of these.
    assert!(renewal_count.load(Ordering::Relaxed) <= 66, "{renewal_count:?}");

    let start = Instant::now();
    open_striped(&writer, 3).await.write_at(0, create_data(9, 1)).await.unwrap();
    assert!(start.elapsed() < Duration::from_millis(100));
    assert_eq!(file.read_at(0, 1).await.unwrap(), create_data(9, 1));
    tokio::time::sleep(Duration::from_millis(20)).await;
    let take_request_count = count_requests(&link);
    assert_eq!(reader.get_attributes(FileId::ROOT).await, Ok(kept));
    assert_eq!(take_request_count(), 0);
}

async fn time_first_write(client: &Client) -> Duration {
    let (file, start) = (open_striped(client, 3).await, Instant::now());
    file.write_at(0, create_data(9, 1)).await.unwrap();
    start.elapsed()
}

#[tokio::test(start_paused = true)]
async fn small_reads_fetch_each_stripe_unit_once() {
    let cluster = Cluster::start().await;
    let (_writer, reader, link) = start_clients(&cluster).await;
    let file = reader.open_path(ROOT, "/file", &OpenOptions::for_reading()).await.unwrap();
    let take_count = count_requests(&link);
    for expected_count in [UNIT_COUNT.into(), 0] {
        let mut content = Vec::new();
        for offset in (0..u64::from(UNIT_COUNT) * UNIT + 5000).step_by(1000) {
            content.extend(file.read_at(offset, 1000).await.unwrap());
        }
        assert_eq!(list_runs(&content), (1..=UNIT_COUNT).map(|value| (value, UNIT)).collect::<Vec<_>>());
        assert_eq!(take_count(), expected_count);
        sleep_seconds(60).await;
        // The first call of an idle client bypasses the cache, and revives it.
        reader.get_attributes(FileId::ROOT).await.unwrap();
        sleep_seconds(1).await;
        assert_eq!(take_count(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_listing_needs_a_few_requests_per_page() {
    let cluster = Cluster::start().await;
    let (writer, reader, link) = start_clients(&cluster).await;
    for index in 0..200 {
        writer
            .create_path(ROOT, format!("/{index}"), 0o644, NewFile::Regular { striping: None })
            .await
            .unwrap();
    }
    sleep_seconds(2).await;
    let take_count = count_requests(&link);
    for expected_count in [4, 0] {
        for entry in reader.list_directory(ROOT, FileId::ROOT, false).await.unwrap() {
            assert_eq!(
                reader.look_up_name(ROOT, FileId::ROOT, &entry.name.0).await.unwrap().file,
                entry.file
            );
            assert_eq!(reader.get_attributes(entry.file).await.unwrap().mode, 0o644);
        }
        assert_eq!(take_count(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_one_round_trip_for_a_live_or_closed_holder() {
    for closes in [false, true] {
        let cluster = Cluster::start().await;
        let (writer, reader, _) = start_clients(&cluster).await;
        let file = open_and_read(&reader).await;
        if closes {
            reader.close().await.unwrap();
        }
        assert!(time_first_write(&writer).await < Duration::from_millis(100));
        assert_eq!(file.read_at(0, 1).await, if closes { Err(Error::Closed) } else { Ok(create_data(9, 1)) });
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_out_the_lease_of_a_holder_that_is_cut_off() {
    let cluster = Cluster::start().await;
    let (writer, reader, link) = start_clients(&cluster).await;
    let file = open_and_read(&reader).await;
    link.set_interceptor(|request| match request {
        Request::Metadata(
            MetadataRequest::Lease(_) | MetadataRequest::Session(SessionRequest::PollSession(_)),
        ) => Fault::Refuse,
        _ => Fault::None,
    });
    // The poll that the leader holds has returned by then.
    tokio::time::sleep(LEASE_DURATION * 3 / 5).await;
    assert!((LEASE_DURATION / 4..LEASE_DURATION).contains(&time_first_write(&writer).await));
    assert_eq!(file.read_at(0, 1).await.unwrap(), create_data(9, 1));
    link.clear_interceptor();
    sleep_seconds(2).await;
    assert_eq!(file.read_at(0, 1).await.unwrap(), create_data(9, 1));
}

#[tokio::test(start_paused = true)]
async fn own_creates_and_unlinks_cost_one_request_each() {
    let cluster = Cluster::start().await;
    let (writer, client, link) = start_clients(&cluster).await;
    let directory = client.create_path(ROOT, "/directory", 0o755, NewFile::Directory).await.unwrap().file;
    sleep_seconds(2).await;
    assert_eq!(client.stat_path(ROOT, "/directory/0").await, Err(FileError::NotFound.into()));
    let take_count = count_requests(&link);
    for index in 0..10 {
        client.create_path(ROOT, format!("/directory/{index}"), 0o755, NewFile::Directory).await.unwrap();
        assert_eq!(client.get_attributes(directory).await.unwrap().link_count, index + 3);
    }
    assert_eq!(take_count(), 10);
    sleep_seconds(1).await;
    for index in 0..5 {
        client.remove_path(ROOT, format!("/directory/{index}")).await.unwrap();
        assert_eq!(
            client.stat_path(ROOT, format!("/directory/{index}")).await,
            Err(FileError::NotFound.into())
        );
    }
    assert_eq!(take_count(), 5);
    writer.create_path(ROOT, "/directory/0", 0o700, NewFile::Directory).await.unwrap();
    assert_eq!(client.stat_path(ROOT, "/directory/0").await.unwrap().mode, 0o700);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_open_needs_no_request_and_still_keeps_an_unlinked_file() {
    let cluster = Cluster::start().await;
    let (writer, reader, link) = start_clients(&cluster).await;
    open_and_read(&reader).await.close().await.unwrap();
    sleep_seconds(3).await;
    let take_count = count_requests(&link);
    let file = open_and_read(&reader).await;
    assert_eq!(take_count(), 0);
    writer.remove_path(ROOT, "/file").await.unwrap();
    sleep_seconds(60).await;
    assert_eq!(file.read_at(0, 1).await.unwrap(), create_data(1, 1));
    file.close().await.unwrap();
    sleep_seconds(5).await;
    assert_eq!(writer.get_attributes(file.get_id()).await, Err(FileError::StaleHandle.into()));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_open_checks_the_user_and_a_changed_mode() {
    let cluster = Cluster::start().await;
    let (writer, reader, _) = start_clients(&cluster).await;
    let file = open_and_read(&reader).await.get_id();
    let user = User { uid: 7, gid: 7, supplementary_groups: Vec::new() };
    reader.open_file(&user, file, 4).await.unwrap();
    let changes = AttributeChanges { mode: Some(0o600), ..Default::default() };
    writer.set_attributes(ROOT, file, changes, false).await.unwrap();
    sleep_seconds(2).await;
    open_and_read(&reader).await;
    assert_eq!(reader.open_file(&user, file, 4).await.err(), Some(FileError::AccessDenied.into()));
}

#[tokio::test(start_paused = true)]
async fn small_reads_of_a_file_that_was_just_closed_are_cached() {
    let cluster = Cluster::start().await;
    let (writer, reader, link) = start_clients(&cluster).await;
    time_first_write(&writer).await;
    let file = reader.open_path(ROOT, "/file", &OpenOptions::for_reading()).await.unwrap();
    let take_count = count_requests(&link);
    for offset in 0..1000 {
        assert_eq!(file.read_at(offset, 1).await.unwrap(), create_data(if offset == 0 { 9 } else { 1 }, 1));
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert!(take_count() < 100);
}

#[tokio::test(start_paused = true)]
async fn repeated_reads_through_a_writable_handle_are_cached_until_it_writes() {
    const LENGTH: usize = 32 << 10;
    let cluster = Cluster::start().await;
    let (writer, reader, link) = start_clients(&cluster).await;
    let file = reader.open_path(ROOT, "/file", &OpenOptions::for_writing()).await.unwrap();
    time_first_write(&writer).await;
    let expected = file.read_at(0, LENGTH).await.unwrap();
    let take_count = count_requests(&link);
    for _ in 0..1000 {
        assert_eq!(file.read_at(0, LENGTH).await.unwrap(), expected);
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert!(take_count() < 300);
    file.write_at(0, create_data(7, 1)).await.unwrap();
    assert_eq!(file.read_at(0, 1).await.unwrap(), create_data(7, 1));
}

#[tokio::test(start_paused = true)]
async fn only_the_first_read_under_each_lease_is_confirmed() {
    let cluster = Cluster::start().await;
    let (writer, reader, link) = start_clients(&cluster).await;
    let file = reader.open_path(ROOT, "/file", &OpenOptions::for_reading()).await.unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    link.set_interceptor(move |request| {
        if let Request::Storage(StorageRequest::Read(read)) = request {
            sender.send(read.is_leased).unwrap();
        }
        Fault::None
    });
    for first_value in [1, 9] {
        // This takes a lease, but leaves the handle with the generation from before the write.
        reader.stat_path(ROOT, "/file").await.unwrap();
        assert_eq!(file.read_at(0, 1).await.unwrap(), create_data(first_value, 1));
        assert_eq!(receiver.try_recv(), Ok(false));
        for index in [4, 2] {
            _ = receiver.try_iter().count();
            assert_eq!(file.read_at(u64::from(index) * UNIT, 1).await.unwrap(), create_data(index + 1, 1));
        }
        assert_eq!(receiver.try_iter().collect::<Vec<_>>(), [true]);
        time_first_write(&writer).await;
        // The file is sealed by then, and the cache is not idle yet, so the next lookup takes a lease.
        sleep_seconds(10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn consecutive_recalls_wait_for_no_timer() {
    let cluster = Cluster::start().await;
    let (writer, reader, _) = start_clients(&cluster).await;
    let paths: Vec<_> = (0..50).map(|index| format!("/{index}")).collect();
    for path in &paths {
        writer.create_path(ROOT, path, 0o755, NewFile::Directory).await.unwrap();
    }
    let mut durations = Vec::new();
    for is_leased in [false, true] {
        sleep_seconds(2).await;
        let mut files = Vec::new();
        for path in &paths {
            files.push(if is_leased { &reader } else { &writer }.resolve_path(ROOT, path).await.unwrap());
        }
        let start = Instant::now();
        for file in files {
            let changes = AttributeChanges { mode: Some(0o700), ..Default::default() };
            writer.set_attributes(ROOT, file, changes, false).await.unwrap();
        }
        durations.push(start.elapsed());
    }
    assert!(durations[1] < durations[0] + Duration::from_millis(300), "{durations:?}");
}

#[tokio::test(start_paused = true)]
async fn a_create_that_is_repeated_in_a_new_session_does_not_cache_a_renamed_entry() {
    let cluster = Cluster::start().await;
    let ((writer, _), (client, link)) =
        (cluster.start_client(WaitPolicy::Timeout), cluster.start_client(WaitPolicy::Forever));
    // Only separate renewals can keep the read leases while the session's fail.
    link.set_interceptor(refuse_polls);
    client.enable_cache();
    client.open_session().await.unwrap();
    sleep_seconds(2).await;
    client.get_attributes(FileId::ROOT).await.unwrap();
    // The first attempt commits, and the second arrives after its session has expired.
    let mut faults = [Fault::LoseReply(Duration::ZERO), Fault::Delay(Duration::from_secs(50))].into_iter();
    let outage_end = Instant::now() + Duration::from_secs(40);
    link.set_interceptor(move |request| match request {
        Request::Metadata(MetadataRequest::Lease(LeaseRequest::ChangeLeasedFiles(_))) => {
            faults.next().unwrap_or(Fault::None)
        }
        Request::Metadata(MetadataRequest::Session(SessionRequest::RenewSession(_)))
            if Instant::now() < outage_end =>
        {
            Fault::Refuse
        }
        request => refuse_polls(request),
    });
    let create = client.create_file(ROOT, FileId::ROOT, b"old", 0o644, None, AccessMode::Read);
    let rename_and_lease = async {
        sleep_seconds(5).await;
        writer.rename_path(ROOT, "/old", "/new", RenameMode::Replace).await.unwrap();
        for _ in 0..44 {
            sleep_seconds(1).await;
            client.get_attributes(FileId::ROOT).await.unwrap();
            assert_eq!(client.stat_path(ROOT, "/missing").await, Err(FileError::NotFound.into()));
        }
    };
    let (file, _) = futures::join!(create, rename_and_lease).0.unwrap();
    assert_eq!(client.resolve_path(ROOT, "/new").await, Ok(file.get_id()));
    assert_eq!(client.resolve_path(ROOT, "/old").await, Err(FileError::NotFound.into()));
}

/// A new leader may have the client's list of locks already, and would then free the file after an unlink.
#[tokio::test(start_paused = true)]
async fn an_open_needs_the_quorum_while_a_list_of_all_layout_locks_is_unanswered() {
    let cluster = Cluster::start().await;
    let (_writer, reader, link) = start_clients(&cluster).await;
    let file = reader.resolve_path(ROOT, "/file").await.unwrap();
    // Only separate renewals can keep the read leases while the session's are lost.
    for (uid, loses_renewal_replies) in (1..).zip([false, true, false, false, true, false]) {
        let uses_polls = uid <= 3;
        let (sender, receiver) = std::sync::mpsc::channel();
        link.set_interceptor(move |request| match request {
            Request::Metadata(MetadataRequest::Namespace(NamespaceRequest::Open(open))) => {
                sender.send(open.holder.is_none()).unwrap();
                Fault::None
            }
            Request::Metadata(MetadataRequest::Session(SessionRequest::RenewSession(_)))
                if loses_renewal_replies =>
            {
                Fault::DelayReply(SESSION_TIMEOUT)
            }
            Request::Metadata(MetadataRequest::Session(SessionRequest::PollSession(_))) if uses_polls => {
                if loses_renewal_replies {
                    Fault::DelayReply(SESSION_TIMEOUT)
                } else {
                    Fault::None
                }
            }
            request => refuse_polls(request),
        });
        for _ in 0..13 {
            sleep_seconds(1).await;
            reader.get_attributes(file).await.unwrap();
        }
        let user = User { uid, gid: uid, supplementary_groups: Vec::new() };
        reader.open_file(&user, file, 4).await.unwrap();
        assert_eq!(receiver.try_recv(), Ok(loses_renewal_replies), "uid {uid}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_that_joins_a_fetch_has_its_own_timeout() {
    let cluster = Cluster::start().await;
    let (_writer, reader, link) = start_clients(&cluster).await;
    let file = open_and_read(&reader).await;
    refuse_storage_requests(&link);
    assert_separate_timeouts(&link, async || file.read_at(3 * UNIT, 100).await).await;
}

#[tokio::test(start_paused = true)]
async fn strided_records_are_read_ahead_until_a_write_changes_them() {
    const RECORD_SIZE: u64 = 20_000;
    let cluster = Cluster::start().await;
    let (writer, reader, _) = start_clients(&cluster).await;
    let file = open_and_read(&reader).await;
    let read_record = async |index: u8, value| {
        let start_time = Instant::now();
        let data = file.read_at(u64::from(index) * UNIT + 9, RECORD_SIZE as usize).await.unwrap();
        assert_eq!(data, create_data(value, RECORD_SIZE));
        let is_cached = start_time.elapsed().is_zero();
        tokio::time::sleep(Duration::from_millis(50)).await;
        is_cached
    };
    for (index, is_cached) in [(1, false), (2, false), (3, false), (4, true)] {
        assert_eq!(read_record(index, index + 1).await, is_cached, "record {index}");
    }
    open_striped(&writer, 3).await.write_at(5 * UNIT, create_data(77, UNIT)).await.unwrap();
    read_record(5, 77).await;
}

#[tokio::test(start_paused = true)]
async fn the_only_writer_reads_its_blocks_and_the_end_of_the_file_without_requests() {
    const LENGTH: u64 = 700;
    let cluster = Cluster::start().await;
    let (writer, editor, link) = start_clients(&cluster).await;
    editor.stat_path(ROOT, "/file").await.unwrap();
    let options = OpenOptions::for_writing();
    let (file, second_file) = (
        editor.open_path(ROOT, "/file", &options).await.unwrap(),
        editor.open_path(ROOT, "/file", &options).await.unwrap(),
    );
    let size = u64::from(UNIT_COUNT) * UNIT;
    let mut expected = file.read_at(0, size as usize).await.unwrap().to_vec();
    let take_count = count_requests(&link);
    // The writes leave gaps, and the second half extends the file.
    for index in 0..200 {
        let offset = (size + index * LENGTH - 100 * LENGTH) as usize;
        let (data, end) = (create_data(index as u8, LENGTH / 2), offset + LENGTH as usize / 2);
        file.write_at(offset as u64, data.clone()).await.unwrap();
        expected.resize(expected.len().max(end), 0);
        expected[offset..end].copy_from_slice(&data);
        let content = file.read_at(offset as u64 - 1000, 3000).await.unwrap();
        assert!(content == expected[offset - 1000..expected.len().min(offset + 2000)], "at {offset}");
        assert_eq!(file.read_at(index, 1).await.unwrap(), expected[index as usize..][..1]);
    }
    assert!(take_count() < 30);
    let offset = expected.len() as u64;
    let remote_file = writer.open_path(ROOT, "/file", &options).await.unwrap();
    for (value, other_file) in [(1, second_file), (2, remote_file)] {
        other_file.write_at(offset, create_data(value, value.into())).await.unwrap();
        assert_eq!(file.read_at(offset, 9).await.unwrap(), create_data(value, value.into()));
    }
}

#[tokio::test(start_paused = true)]
async fn the_leader_queries_the_size_for_many_clients() {
    let cluster = Cluster::start().await;
    let (writer, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&writer, 3).await;
    let readers = Vec::from_iter((0..12).map(|_| cluster.start_client(WaitPolicy::Timeout)));
    for (reader, _) in &readers {
        reader.enable_cache();
        reader.get_attributes(FileId::ROOT).await.unwrap();
    }
    sleep_seconds(1).await;
    for (index, (reader, link)) in (0..).zip(&readers) {
        file.write_at(index * UNIT, create_data(1, 1)).await.unwrap();
        let (expected, take_count) = (file.get_attributes().await.unwrap(), count_requests(link));
        assert_eq!(expected.size, index * UNIT + 1);
        assert_eq!(reader.get_attributes(file.get_id()).await.unwrap(), expected);
        assert_eq!(take_count() == 1, index >= 8, "reader {index}");
    }
}

#[tokio::test(start_paused = true)]
async fn many_readers_of_a_small_file_use_its_backup_unless_that_fails() {
    let cluster = Cluster::start().await;
    let file = open_striped(&cluster.start_client(WaitPolicy::Timeout).0, 1).await;
    file.write_at(0, create_data(1, 1)).await.unwrap();
    file.close().await.unwrap();
    let readers = Vec::from_iter((0..8).map(|_| cluster.start_client(WaitPolicy::Timeout)));
    for (reader, _) in &readers {
        reader.enable_cache();
        reader.get_attributes(FileId::ROOT).await.unwrap();
    }
    sleep_seconds(10).await;
    let (sender, receiver) = std::sync::mpsc::channel();
    for (index, (reader, link)) in readers.iter().enumerate() {
        let sender = sender.clone();
        link.set_interceptor(move |request| match request {
            Request::Storage(StorageRequest::Read(read)) if read.is_leased && index >= 6 => Fault::Refuse,
            Request::Storage(StorageRequest::Read(read)) => {
                sender.send(read.access.replica).unwrap();
                Fault::None
            }
            _ => Fault::None,
        });
        reader.stat_path(ROOT, "/file").await.unwrap();
        open_and_read(reader).await;
    }
    let replicas = Vec::from_iter(receiver.try_iter());
    assert_eq!(replicas.len(), readers.len());
    assert_eq!(replicas.iter().filter(|replica| **replica != replicas[0]).count(), 2);
}
