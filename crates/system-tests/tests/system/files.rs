//! Content, size and attributes, as a second client sees them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use stripefs_client::*;
use stripefs_layout::{MAX_FILE_SIZE, MIB};
use stripefs_protocol::metadata::MetadataRequest;
use stripefs_protocol::storage::StorageRequest;
use tokio::time::sleep;

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn random_operations_from_two_clients_match_a_reference() {
    let cluster = Cluster::start().await;
    let mut striping = Striping::new(UNIT, StripeCount::AtMost(3));
    for (index, (end, count)) in [(2 * UNIT, 1), (6 * UNIT, 2)].into_iter().enumerate() {
        let mut component = Striping::new(UNIT, StripeCount::AtMost(count)).components.remove(0);
        component.end = end;
        striping.components.insert(index, component);
    }
    let options = OpenOptions { striping: Some(striping), ..OpenOptions::for_creating(0o644) };
    let mut state = 1_u64;
    let mut draw = |limit: u64| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (state >> 33) % limit
    };
    for file_index in 0..20 {
        let mut files = Vec::new();
        for _ in 0..2 {
            let (client, _) = cluster.start_client(WaitPolicy::Timeout);
            files.push(client.open_path(ROOT, format!("/{file_index}"), &options).await.unwrap());
        }
        let mut expected = Vec::<u8>::new();
        for value in 1..=60 {
            let file = &files[draw(2) as usize];
            // Multiples of a quarter unit often hit a boundary.
            let (offset, length) = (draw(48) * UNIT / 4 + draw(2), (1 + draw(16)) * UNIT / 4);
            let (start, end) = (offset as usize, (offset + length) as usize);
            let existing = start.min(expected.len())..end.min(expected.len());
            match draw(8) {
                0 => {
                    file.write_at(offset, create_data(value, length)).await.unwrap();
                    expected.resize(expected.len().max(end), 0);
                    expected[start..end].fill(value);
                }
                1 => {
                    assert_eq!(file.append_data(create_data(value, length)).await, Ok(expected.len() as u64));
                    expected.resize(expected.len() + length as usize, value);
                }
                2 => {
                    file.set_size(offset).await.unwrap();
                    expected.resize(start, 0);
                }
                3 => {
                    file.punch_hole(offset..offset + length).await.unwrap();
                    expected[existing].fill(0);
                }
                4 => {
                    file.allocate_range(offset..offset + length, true).await.unwrap();
                    expected.resize(expected.len().max(end), 0);
                }
                5 => assert_eq!(file.get_attributes().await.unwrap().size, expected.len() as u64),
                _ => {
                    let data = file.read_at(offset, length as usize).await.unwrap();
                    assert_eq!(list_runs(&data), list_runs(&expected[existing]));
                }
            }
        }
        assert_eq!(read_runs(&files[0]).await, list_runs(&expected));
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_read_is_repeated_before_it_becomes_a_hole() {
    let cluster = Cluster::start().await;
    let ((writer, _), (reader, link)) = (cluster.open_file().await, cluster.open_file().await);
    writer.write_at(0, create_data(1, 10)).await.unwrap();
    assert_eq!(reader.get_size().await, Ok(10));
    link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::StatObject(_)) => Fault::Delay(Duration::from_millis(200)),
        _ => Fault::None,
    });
    let write = async {
        sleep(Duration::from_millis(50)).await;
        writer.write_at(10, create_data(2, UNIT - 10)).await.unwrap();
        writer.write_at(UNIT, create_data(3, 1)).await.unwrap();
    };
    let (data, ()) = tokio::join!(reader.read_at(0, UNIT as usize), write);
    assert_eq!(list_runs(&data.unwrap()), [(1, 10), (2, UNIT - 10)]);
}

#[tokio::test(start_paused = true)]
async fn a_read_across_a_truncate_has_no_zeros() {
    let cluster = Cluster::start().await;
    let ((writer, _), (reader, link)) = (cluster.open_file().await, cluster.open_file().await);
    writer.write_at(0, create_data(1, 3 * UNIT)).await.unwrap();
    assert_eq!(reader.get_size().await, Ok(3 * UNIT));
    link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::Read(read)) if read.range.start == UNIT => {
            Fault::Delay(Duration::from_millis(300))
        }
        _ => Fault::None,
    });
    let truncate = async {
        sleep(Duration::from_millis(50)).await;
        writer.set_size(UNIT + 5).await.unwrap();
    };
    assert_eq!(tokio::join!(read_runs(&reader), truncate).0, [(1, UNIT + 5)]);
}

#[tokio::test(start_paused = true)]
async fn a_cached_empty_or_sealed_layout_hides_no_write() {
    let cluster = Cluster::start().await;
    let (client, link) = cluster.start_client(WaitPolicy::Timeout);
    client.create_path(ROOT, "/file", 0o644, NewFile::Regular { striping: None }).await.unwrap();
    let reader = client.open_path(ROOT, "/file", &OpenOptions::for_reading()).await.unwrap();
    // No revocation reaches the reader.
    link.set_interceptor(|request| match request {
        Request::Metadata(MetadataRequest::Session(_)) => Fault::Delay(Duration::from_secs(9)),
        _ => Fault::None,
    });
    for offset in [0, 100, 9 * MIB] {
        let generation = reader.get_generation();
        let (writer, _) = cluster.open_file().await;
        writer.write_at(offset, create_data(7, 10)).await.unwrap();
        assert_eq!(reader.read_at(offset, 50).await, Ok(create_data(7, 10)));
        assert!(reader.get_generation() > generation);
        let before = writer.get_attributes().await.unwrap();
        writer.close().await.unwrap();
        cluster.wait_until_quiescent().await;
        assert_eq!(reader.get_size().await, Ok(offset + 10));
        assert!(reader.get_generation() > writer.get_generation(), "the file is not sealed");
        assert_eq!(reader.get_attributes().await, Ok(before));
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_calls_share_layout_and_size_queries() {
    let cluster = Cluster::start().await;
    let ((other, _), (file, link)) = (cluster.open_file().await, cluster.open_file().await);
    let counts = Arc::new([AtomicUsize::new(0), AtomicUsize::new(0)]);
    let counters = counts.clone();
    link.set_interceptor(move |request| {
        match request {
            Request::Metadata(MetadataRequest::Layout(_)) => counters[0].fetch_add(1, Ordering::Relaxed),
            Request::Storage(StorageRequest::StatObject(_) | StorageRequest::ReadClock(_)) => {
                counters[1].fetch_add(1, Ordering::Relaxed)
            }
            _ => 0,
        };
        Fault::None
    });
    for _ in 0..2 {
        try_join_all((0..512).map(|index| file.write_at(index * 1000, create_data(1, 1000)))).await.unwrap();
        assert_eq!(try_join_all((0..512).map(|_| file.get_size())).await, Ok(vec![512_000; 512]));
        other.set_size(0).await.unwrap();
    }
    let counts = counts.each_ref().map(|count| count.load(Ordering::Relaxed));
    assert!(counts[0] <= 8 && counts[1] <= 20, "layout and storage query counts are {counts:?}");
}

#[tokio::test(start_paused = true)]
async fn seeks_find_data_and_holes_across_stripes() {
    let cluster = Cluster::start().await;
    let (file, _) = cluster.open_file().await;
    file.set_size(20 * UNIT).await.unwrap();
    assert_eq!((file.seek_data(0).await, file.seek_hole(5).await), (Ok(None), Ok(Some(5))));
    file.write_at(4 * UNIT + 7, create_data(1, 5 * UNIT)).await.unwrap();
    file.punch_hole(6 * UNIT..7 * UNIT + 1).await.unwrap();
    assert_eq!(file.seek_data(0).await, Ok(Some(4 * UNIT + 7)));
    assert_eq!(file.seek_hole(4 * UNIT + 7).await, Ok(Some(6 * UNIT)));
    assert_eq!(file.seek_data(6 * UNIT).await, Ok(Some(7 * UNIT + 1)));
    assert_eq!(file.seek_hole(8 * UNIT).await, Ok(Some(9 * UNIT + 7)));
    assert_eq!((file.seek_data(10 * UNIT).await, file.seek_hole(20 * UNIT).await), (Ok(None), Ok(None)));
}

#[tokio::test(start_paused = true)]
async fn bad_arguments_are_refused_and_leave_the_handle_usable() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 3).await;
    for offset in [MAX_FILE_SIZE, u64::MAX] {
        assert_eq!(file.write_at(offset, create_data(1, 1)).await, Err(FileError::FileTooLarge.into()));
        assert_eq!(file.read_at(offset, 10).await, Ok(Bytes::new()));
    }
    let length = MAX_APPEND_SIZE + 1;
    assert_eq!(file.append_data(create_data(0, length)).await, Err(Error::AppendTooLarge(length)));
    file.write_at(MAX_FILE_SIZE - 1, create_data(1, 1)).await.unwrap();
    let reader = client.open_path(ROOT, "/file", &OpenOptions::for_reading()).await.unwrap();
    assert_eq!(reader.write_at(0, create_data(1, 1)).await, Err(Error::NotWritable));
    assert_eq!(file.close().await, Ok(()));
    assert_eq!(file.read_at(0, 1).await, Err(Error::Closed));
    assert_eq!(reader.read_at(MAX_FILE_SIZE - 2, 10).await.unwrap(), [0, 1].as_slice());
    client.close().await.unwrap();
    assert_eq!(reader.read_at(0, 1).await, Err(Error::Closed));
}

#[tokio::test(start_paused = true)]
async fn a_stat_beside_a_restripe_has_the_change_time_of_the_last_write() {
    let cluster = Cluster::start().await;
    let (file, _) = cluster.open_file().await;
    sleep_seconds(1).await;
    file.write_at(0, create_data(1, 10)).await.unwrap();
    let (client, link) = cluster.start_client(WaitPolicy::Forever);
    link.set_interceptor(|request| match request {
        Request::Metadata(stripefs_protocol::metadata::MetadataRequest::Layout(_)) => {
            Fault::Delay(std::time::Duration::from_secs(15))
        }
        _ => Fault::None,
    });
    let (attributes, close_result) = tokio::join!(client.get_attributes(file.get_id()), async {
        sleep_seconds(1).await;
        let change = StripingChange { copy_count: Some(3), ..StripingChange::default() };
        let administration = client.get_administration();
        administration.start_conversion(file.get_id(), change, Placement::default(), None).await.unwrap();
        file.close().await
    });
    close_result.unwrap();
    let attributes = attributes.unwrap();
    assert!(attributes.modification_time > attributes.creation_time);
    assert_eq!(attributes.change_time, attributes.modification_time);
}

#[tokio::test(start_paused = true)]
async fn a_write_replaces_a_modification_time_in_the_future() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 3).await;
    let future_time = stripefs_layout::Timestamp { seconds: 1 << 32, nanoseconds: 0 };
    let changes =
        AttributeChanges { modification_time: Some(TimeChange::At(future_time)), ..Default::default() };
    file.write_at(0, create_data(1, 2 * UNIT)).await.unwrap();
    assert_eq!(file.set_attributes(ROOT, changes).await.unwrap().modification_time, future_time);
    file.write_at(0, create_data(2, 1)).await.unwrap();
    let write_time = file.get_attributes().await.unwrap().modification_time;
    assert!(write_time < future_time);
    file.close().await.unwrap();
    // The file is sealed meanwhile.
    sleep_seconds(120).await;
    assert_eq!(client.get_attributes(file.get_id()).await.unwrap().modification_time, write_time);
}

#[tokio::test(start_paused = true)]
async fn an_allocation_that_keeps_the_size_finds_a_new_set_user_id_bit() {
    let cluster = Cluster::start().await;
    let ((other, _), (file, link)) = (cluster.open_file().await, cluster.open_file().await);
    file.write_at(0, create_data(1, 10)).await.unwrap();
    // The refresh that follows the revocation has not returned when the allocation starts.
    link.set_interceptor(|request| match request {
        Request::Metadata(MetadataRequest::Layout(_)) => Fault::Delay(Duration::from_millis(500)),
        _ => Fault::None,
    });
    other.set_attributes(ROOT, AttributeChanges { mode: Some(0o4755), ..Default::default() }).await.unwrap();
    assert!(!file.may_have_privileges());
    file.allocate_range(0..10, false).await.unwrap();
    assert!(file.may_have_privileges());

    link.set_interceptor(|request| match request {
        Request::Metadata(_) => Fault::Refuse,
        Request::Storage(_) => Fault::None,
    });
    file.allocate_range(0..5 * UNIT, false).await.unwrap();
    assert_eq!(other.get_size().await, Ok(10));
}

#[tokio::test(start_paused = true)]
async fn a_write_replaces_the_time_of_a_sealed_file_after_the_clock_steps_back() {
    let cluster = Cluster::start().await;
    cluster.environment.set_wall_offset(3600);
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let file = open_striped(&client, 3).await;
    file.write_at(0, create_data(1, 2 * UNIT)).await.unwrap();
    let future_time = file.get_attributes().await.unwrap().modification_time;
    file.close().await.unwrap();
    cluster.environment.set_wall_offset(0);
    // The file is sealed meanwhile.
    sleep_seconds(120).await;

    let file = open_striped(&client, 3).await;
    assert_eq!(file.get_attributes().await.unwrap().modification_time, future_time);
    file.write_at(0, create_data(2, 1)).await.unwrap();
    let write_time = file.get_attributes().await.unwrap().modification_time;
    assert!((120..130).contains(&write_time.seconds), "{write_time:?}");
    file.close().await.unwrap();
    sleep_seconds(120).await;
    assert_eq!(client.get_attributes(file.get_id()).await.unwrap().modification_time, write_time);
}

#[tokio::test(start_paused = true)]
async fn holes_are_not_counted_once_an_incomplete_primary_has_caught_up() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_mount();
    let file = open_striped(&client, 1).await;
    file.write_at(MIB, create_data(1, 4096)).await.unwrap();
    let mut connections = Vec::new();
    for replica in crate::scrub::get_replicas(&client, &file).await {
        connections.push(cluster.disconnect_server(replica.location.address));
        file.write_at(0, create_data(2, 4096)).await.unwrap();
    }
    file.close().await.unwrap();
    sleep_seconds(120).await;
    assert!(client.get_attributes(file.get_id()).await.unwrap().stored_bytes >= 8192);
    connections.into_iter().for_each(|connect| connect());
    sleep_seconds(30).await;
    assert_eq!(client.get_attributes(file.get_id()).await.unwrap().stored_bytes, 8192);
}

#[tokio::test(start_paused = true)]
async fn flock_locks_with_disjoint_ranges_conflict() {
    let cluster = Cluster::start().await;
    let ((first, _), (second, _)) = (cluster.open_file().await, cluster.open_file().await);
    let build_request =
        |kind, range| LockRequest { owner: 1, pid: 1, family: LockFamily::Flock, kind, range };
    first.set_lock(build_request(LockKind::Exclusive, 0..10)).await.unwrap();
    let request = build_request(LockKind::Exclusive, 10..20);
    assert_eq!(second.set_lock(request.clone()).await, Err(FileError::WouldBlock.into()));
    first.set_lock(build_request(LockKind::Unlock, 30..40)).await.unwrap();
    assert_eq!(second.set_lock(request).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn each_unprivileged_change_of_the_content_clears_set_id_bits() {
    let cluster = Cluster::start().await;
    let ((client, _), (root_file, _)) =
        (cluster.start_client(WaitPolicy::Timeout), cluster.open_file().await);
    let set_mode = async |mode| {
        root_file
            .set_attributes(ROOT, AttributeChanges { mode: Some(mode), ..Default::default() })
            .await
            .unwrap();
    };
    set_mode(0o777).await;
    // The user ID, the group ID, the mode before a change, and the expected mode after it.
    for (uid, gid, mode, expected_mode) in [
        (1000, 1000, 0o6777, 0o777),
        (1000, 1000, 0o2666, 0o666),
        (1000, 0, 0o2666, 0o2666),
        (0, 0, 0o6777, 0o6777),
    ] {
        let user = User { uid, gid, supplementary_groups: Vec::new() };
        let file = client.open_file(&user, root_file.get_id(), 6).await.unwrap();
        for call_index in 0..5 {
            set_mode(mode).await;
            match call_index {
                0 => file.punch_hole(100 * UNIT..101 * UNIT).await.unwrap(),
                1 => file.write_at(0, create_data(1, 10)).await.unwrap(),
                2 => _ = file.append_data(create_data(1, 10)).await.unwrap(),
                3 => file.punch_hole(0..5).await.unwrap(),
                _ => file.allocate_range(0..10, false).await.unwrap(),
            }
            let actual_mode = root_file.get_attributes().await.unwrap().mode;
            assert_eq!(
                actual_mode, expected_mode,
                "uid={uid} gid={gid} mode={mode:o} call_index={call_index}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_handle_that_was_opened_without_read_permission_cannot_read() {
    let cluster = Cluster::start().await;
    let ((client, _), (root_file, _)) =
        (cluster.start_client(WaitPolicy::Timeout), cluster.open_file().await);
    root_file
        .set_attributes(ROOT, AttributeChanges { mode: Some(0o622), ..Default::default() })
        .await
        .unwrap();
    root_file.write_at(0, create_data(1, 10)).await.unwrap();
    let user = User { uid: 1000, gid: 1000, supplementary_groups: Vec::new() };
    for mask in [0, 2] {
        let file = client.open_file(&user, root_file.get_id(), mask).await.unwrap();
        assert_eq!(file.read_at(0, 10).await, Err(FileError::AccessDenied.into()), "mask={mask}");
        assert_eq!(file.append_data(create_data(2, 10)).await.is_ok(), mask == 2);
    }
    assert_eq!(read_runs(&root_file).await, [(1, 10), (2, 10)]);
}

#[tokio::test(start_paused = true)]
async fn alternating_users_who_keep_a_set_group_id_bit_write_without_the_leader() {
    let cluster = Cluster::start().await;
    let ((client, link), (root_file, _)) =
        (cluster.start_client(WaitPolicy::Timeout), cluster.open_file().await);
    let changes = AttributeChanges { mode: Some(0o2666), ..Default::default() };
    root_file.set_attributes(ROOT, changes).await.unwrap();
    let mut files = Vec::new();
    for uid in [1000, 0] {
        let user = User { uid, gid: 0, supplementary_groups: Vec::new() };
        files.push(client.open_file(&user, root_file.get_id(), 6).await.unwrap());
    }
    for file in files.iter().chain(&files) {
        file.write_at(0, create_data(1, 10)).await.unwrap();
    }
    link.set_interceptor(|request| match request {
        Request::Metadata(_) => Fault::Refuse,
        Request::Storage(_) => Fault::None,
    });
    for file in &files {
        assert_eq!(file.write_at(0, create_data(2, 10)).await, Ok(()));
    }
    assert_eq!(root_file.get_attributes().await.unwrap().mode, 0o2666);
}
