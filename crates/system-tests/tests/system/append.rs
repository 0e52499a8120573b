//! Appends from several clients.

use std::time::Duration;

use futures::future::join_all;
use stripefs_client::*;
use stripefs_engine::Store;
use stripefs_protocol::storage::{Mutate, Operation, StorageRequest};
use tokio::time::{sleep, timeout};

use crate::fixture::*;

fn get_operation(request: &Request) -> Option<&Operation> {
    match request {
        Request::Storage(StorageRequest::Mutate(Mutate { operation, .. })) => Some(operation),
        _ => None,
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_records_stay_whole_despite_delays_and_lost_replies() {
    for stripe_count in 1..=3 {
        let cluster = &Cluster::start().await;
        let appenders = (0..6_u64).map(|client_index| async move {
            let (client, link) = cluster.start_client(WaitPolicy::Timeout);
            let file = open_striped(&client, stripe_count).await;
            let mut count = client_index;
            link.set_interceptor(move |request| {
                count += 1;
                match (get_operation(request), count % 7) {
                    (Some(_), 0) => Fault::LoseReply(Duration::from_millis(count % 300)),
                    _ => Fault::Delay(Duration::from_millis(count * count % 23)),
                }
            });
            let mut records = Vec::new();
            for index in 0..30 {
                let value = (1 + client_index * 30 + index) as u8;
                let length = [100, UNIT / 2, UNIT, 3 * UNIT + 1, 9 * UNIT / 2][usize::from(value) % 5];
                records.push((file.append_data(create_data(value, length)).await.unwrap(), value, length));
            }
            records
        });
        let mut records = join_all(appenders).await.concat();
        records.sort_unstable();
        let expected: Vec<_> = records.iter().map(|&(_, value, length)| (value, length)).collect();
        assert_eq!(read_runs(&cluster.open_file().await.0).await, expected);
        assert!(records.is_sorted_by(|left, right| left.0 + left.2 == right.0));
    }
}

#[tokio::test(start_paused = true)]
async fn the_next_appender_finishes_the_record_of_a_dead_client() {
    let cluster = Cluster::start().await;
    let ((first, link), (second, second_link)) = (cluster.open_file().await, cluster.open_file().await);
    link.set_interceptor(|request| match get_operation(request) {
        Some(Operation::CopyOverflow { .. }) => Fault::Delay(Duration::from_secs(2)),
        _ => Fault::None,
    });
    assert!(timeout(Duration::from_secs(1), first.append_data(create_data(1, 4 * UNIT + 5))).await.is_err());
    let (copy_sender, copy_receiver) = std::sync::mpsc::channel();
    second_link.set_interceptor(move |request| {
        if let Some(Operation::CopyOverflow { offset, .. }) = get_operation(request) {
            _ = copy_sender.send(*offset);
        }
        Fault::None
    });
    assert_eq!(second.append_data(create_data(2, 9)).await, Ok(4 * UNIT + 5));
    assert_eq!(copy_receiver.try_iter().min(), Some(UNIT), "the second appender has not copied the overflow");
    second.write_at(UNIT, create_data(3, 1)).await.unwrap();
    // The delayed copy arrives now.
    sleep_seconds(2).await;
    assert_eq!(read_runs(&second).await, [(1, UNIT), (3, 1), (1, 3 * UNIT + 4), (2, 9)]);
}

#[tokio::test(start_paused = true)]
async fn an_appender_that_sees_only_the_middle_of_an_overflow_does_not_split_it() {
    let cluster = Cluster::start().await;
    let ((first, first_link), (second, second_link)) = (cluster.open_file().await, cluster.open_file().await);
    first.append_data(create_data(1, 10)).await.unwrap();
    assert_eq!(second.get_size().await, Ok(10));
    first_link.set_interceptor(|request| match get_operation(request) {
        Some(Operation::CopyOverflow { offset, .. }) if *offset == 2 * UNIT => {
            Fault::Delay(Duration::from_secs(1))
        }
        _ => Fault::None,
    });
    // The first object answers before the long append, and the others after its first copy.
    let mut stat_count = 0;
    second_link.set_interceptor(move |request| {
        let is_stat = matches!(request, Request::Storage(StorageRequest::StatObject(_)));
        stat_count += usize::from(is_stat);
        if is_stat && (2..=3).contains(&stat_count) {
            Fault::Delay(Duration::from_millis(300))
        } else {
            Fault::None
        }
    });
    let long_append = async {
        sleep(Duration::from_millis(50)).await;
        first.append_data(create_data(2, 2 * UNIT)).await
    };
    assert_eq!(tokio::join!(long_append, second.append_data(create_data(3, 5))), (Ok(10), Ok(2 * UNIT + 10)));
    assert_eq!(read_runs(&first).await, [(1, 10), (2, 2 * UNIT), (3, 5)]);
}

#[tokio::test(start_paused = true)]
async fn a_truncate_discards_an_overflow_that_is_being_copied() {
    let cluster = Cluster::start().await;
    let ((first, link), (second, _)) = (cluster.open_file().await, cluster.open_file().await);
    link.set_interceptor(|request| match get_operation(request) {
        Some(Operation::CopyOverflow { .. }) => Fault::Delay(Duration::from_secs(2)),
        _ => Fault::None,
    });
    let truncate = async {
        sleep_seconds(1).await;
        second.set_size(3).await.unwrap();
    };
    assert_eq!(tokio::join!(first.append_data(create_data(1, 2 * UNIT)), truncate).0, Ok(0));
    assert_eq!(read_runs(&second).await, [(1, 3)]);
}

#[tokio::test(start_paused = true)]
async fn an_overflow_is_copied_although_a_write_and_later_appends_have_passed_it() {
    for truncates in [false, true] {
        let cluster = Cluster::start().await;
        let ((first, link), (second, _)) = (cluster.open_file().await, cluster.open_file().await);
        link.set_interceptor(|request| match get_operation(request) {
            Some(Operation::CopyOverflow { .. }) => Fault::Delay(Duration::from_secs(2)),
            _ => Fault::None,
        });
        let later_calls = async {
            sleep_seconds(1).await;
            second.write_at(UNIT + 5, create_data(2, 1)).await.unwrap();
            second.append_data(create_data(3, 3 * UNIT)).await.unwrap();
            second.append_data(create_data(4, 1)).await.unwrap();
            if truncates {
                second.set_size(4 * UNIT + 7).await.unwrap();
            }
        };
        assert_eq!(tokio::join!(first.append_data(create_data(1, UNIT + 5)), later_calls).0, Ok(0));
        assert_eq!(read_runs(&second).await, [(1, UNIT + 5), (2, 1), (3, 3 * UNIT), (4, 1)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_punch_is_atomic_with_an_append_that_extends_its_stripe_unit() {
    let cluster = Cluster::start().await;
    let ((first, link), (second, _)) = (cluster.open_file().await, cluster.open_file().await);
    first.append_data(create_data(1, 10)).await.unwrap();
    link.set_interceptor(|request| match get_operation(request) {
        Some(Operation::Punch { .. }) => Fault::Delay(Duration::from_millis(500)),
        _ => Fault::None,
    });
    let append = async {
        sleep(Duration::from_millis(200)).await;
        second.append_data(create_data(2, 10)).await.unwrap();
        assert_eq!(read_runs(&second).await, [(1, 10), (2, 10)]);
    };
    tokio::join!(first.punch_hole(5..15), append).0.unwrap();
    assert_eq!(read_runs(&second).await, [(1, 5), (0, 10), (2, 5)]);
}

#[tokio::test(start_paused = true)]
async fn a_delayed_append_does_not_overflow_onto_an_append_after_an_extending_write() {
    let cluster = Cluster::start().await;
    let ((first, link), (second, _)) = (cluster.open_file().await, cluster.open_file().await);
    first.append_data(create_data(1, 10)).await.unwrap();
    link.set_interceptor(|request| match get_operation(request) {
        Some(Operation::Append { .. }) => Fault::Delay(Duration::from_millis(400)),
        _ => Fault::None,
    });
    let later_calls = async {
        sleep(Duration::from_millis(100)).await;
        second.write_at(UNIT, create_data(3, 1)).await.unwrap();
        second.append_data(create_data(4, 5)).await
    };
    assert_eq!(
        tokio::join!(first.append_data(create_data(2, UNIT)), later_calls),
        (Ok(UNIT + 6), Ok(UNIT + 1))
    );
    assert_eq!(read_runs(&second).await, [(1, 10), (0, UNIT - 10), (3, 1), (4, 5), (2, UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn one_of_several_conditional_appends_at_the_same_offset_writes() {
    let cluster = &Cluster::start().await;
    let clients = [(); 3].map(|()| cluster.start_client(WaitPolicy::Timeout));
    let mut files = Vec::new();
    for (client, link) in &clients {
        files.push(open_striped(client, 2).await);
        // Each client finds the size before any append arrives.
        link.set_interceptor(|request| {
            Fault::Delay(Duration::from_millis(get_operation(request).map_or(0, |_| 50)))
        });
    }
    let mut expected = Vec::new();
    for length in [100, 2 * UNIT, 100] {
        let offset = files[0].get_size().await.unwrap();
        assert_eq!(files[0].append_data_at(offset + 1, create_data(9, 1)).await, Ok(false));
        let first_value = 10 * expected.len() as u8 + 1;
        let appends = files.iter().zip(first_value..).map(|(file, value)| async move {
            file.append_data_at(offset, create_data(value, length)).await.unwrap().then_some((value, length))
        });
        let records: Vec<_> = join_all(appends).await.into_iter().flatten().collect();
        assert_eq!(records.len(), 1);
        expected.extend(records);
    }
    assert_eq!(read_runs(&files[0]).await, expected);
}

#[tokio::test(start_paused = true)]
async fn an_overflow_is_copied_up_to_the_lowest_of_many_truncates() {
    for kept_length in [5, UNIT + 5, 2 * UNIT] {
        let cluster = Cluster::start().await;
        let ((first, link), (second, _)) = (cluster.open_file().await, cluster.open_file().await);
        first.append_data(create_data(9, 10)).await.unwrap();
        first.set_size(0).await.unwrap();
        link.set_interceptor(|request| match get_operation(request) {
            Some(Operation::CopyOverflow { .. }) => Fault::Refuse,
            _ => Fault::None,
        });
        let truncates = async {
            sleep_seconds(1).await;
            second.set_size(kept_length).await.unwrap();
            for size in 3 * UNIT - 40..=3 * UNIT {
                second.set_size(size).await.unwrap();
            }
            link.clear_interceptor();
        };
        assert_eq!(tokio::join!(first.append_data(create_data(1, 2 * UNIT)), truncates).0, Ok(0));
        assert_eq!(read_runs(&second).await, [(1, kept_length), (0, 3 * UNIT - kept_length)]);
    }
}

#[tokio::test(start_paused = true)]
async fn reads_and_sizes_end_with_a_whole_record() {
    const RECORD_LENGTH: u64 = 5 * UNIT / 2 + 1;
    for stripe_count in 1..=4 {
        let cluster = Cluster::start().await;
        let [(client, _), (observer, link)] = [(); 2].map(|()| cluster.start_client(WaitPolicy::Timeout));
        let (file, observed) = (open_striped(&client, stripe_count).await, open_striped(&observer, 1).await);
        let mut request_count = 0;
        link.set_interceptor(move |_| {
            request_count += 1;
            Fault::Delay(Duration::from_millis(request_count * request_count % 17))
        });
        let append_records = async {
            for index in 0..40 {
                file.append_data(create_data(1, RECORD_LENGTH)).await.unwrap();
                sleep(Duration::from_millis(index % 4 * 9)).await;
            }
        };
        let check_ends = async |call_name: &str| {
            let mut end = 0;
            while end < 40 * RECORD_LENGTH {
                end = match call_name {
                    "read" => end + observed.read_at(end, usize::MAX).await.unwrap().len() as u64,
                    "size" => observed.get_size().await.unwrap(),
                    _ => observed.get_attributes().await.unwrap().size,
                };
                assert_eq!(end % RECORD_LENGTH, 0, "call={call_name} stripe_count={stripe_count} end={end}");
            }
        };
        tokio::join!(append_records, check_ends("read"), check_ends("size"), check_ends("stat"));
    }
}

/// Appends `STALLED_LENGTH` bytes to one byte, through a client whose copies of the overflow never arrive.
async fn start_stalled_append(cluster: &Cluster) -> std::sync::Arc<Link> {
    let (appender, link) = cluster.open_file().await;
    appender.append_data(create_data(1, 1)).await.unwrap();
    link.set_interceptor(|request| match get_operation(request) {
        Some(Operation::CopyOverflow { .. }) => Fault::Refuse,
        _ => Fault::None,
    });
    let append = appender.append_data(create_data(2, STALLED_LENGTH));
    assert!(timeout(Duration::from_millis(100), append).await.is_err());
    link
}

const STALLED_LENGTH: u64 = 4 * UNIT + 5;

#[tokio::test(start_paused = true)]
async fn a_reader_sees_a_stalled_append_wholly() {
    for starts_with_stat in [false, true] {
        let cluster = Cluster::start().await;
        let link = start_stalled_append(&cluster).await;
        let (client, _) = cluster.start_client(WaitPolicy::Timeout);
        if starts_with_stat {
            assert_eq!(client.stat_path(ROOT, "/file").await.unwrap().size, 1 + STALLED_LENGTH);
        }
        let reader = client.open_path(ROOT, "/file", &OpenOptions::for_reading()).await.unwrap();
        assert_eq!(read_runs(&reader).await, [(1, 1), (2, STALLED_LENGTH)]);
        // The appender's own copy must not undo later changes.
        let (writer, _) = cluster.open_file().await;
        writer.write_at(UNIT, create_data(3, 1)).await.unwrap();
        writer.punch_hole(2 * UNIT..3 * UNIT).await.unwrap();
        link.clear_interceptor();
        sleep_seconds(10).await;
        let expected = [(1, 1), (2, UNIT - 1), (3, 1), (2, UNIT - 1), (0, UNIT), (2, UNIT + 6)];
        assert_eq!(read_runs(&reader).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_with_a_corrupt_overflow_can_be_opened_read_and_truncated() {
    let cluster = Cluster::start().await;
    start_stalled_append(&cluster).await.set_interceptor(|_| Fault::Refuse);
    sleep_seconds(1).await;
    for disk in &cluster.disks {
        for stored in disk.list_replicas(None, 16).unwrap().iter().filter(|stored| stored.stored_bytes > 0) {
            disk.corrupt_range(stored.replica, UNIT..UNIT + 1);
        }
    }
    let (client, _) = cluster.start_client(WaitPolicy::Forever);
    let attributes = client.stat_path(ROOT, "/file").await.unwrap();
    assert_eq!((attributes.size, attributes.is_exact), (1 + STALLED_LENGTH, false));
    let file = open_striped(&client, 1).await;
    let data = file.read_at(0, UNIT as usize).await.unwrap();
    assert_eq!(list_runs(&data), [(1, 1), (2, UNIT - 1)]);
    for offset in [UNIT, STALLED_LENGTH] {
        assert_eq!(file.read_at(offset, 1).await.unwrap_err().get_errno(), libc::EIO, "offset={offset}");
    }
    file.set_size(1).await.unwrap();
    assert_eq!(file.append_data(create_data(3, 5)).await, Ok(1));
    assert_eq!(read_runs(&file).await, [(1, 1), (3, 5)]);
}

#[tokio::test(start_paused = true)]
async fn the_seal_after_a_dead_appender_has_its_whole_record() {
    let cluster = Cluster::start().await;
    start_stalled_append(&cluster).await.set_interceptor(|_| Fault::Refuse);
    sleep(2 * stripefs_protocol::timing::SESSION_TIMEOUT).await;
    cluster.wait_until_quiescent().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    let reader = client.open_path(ROOT, "/file", &OpenOptions::for_reading()).await.unwrap();
    assert_eq!(read_runs(&reader).await, [(1, 1), (2, STALLED_LENGTH)]);
}

#[tokio::test(start_paused = true)]
async fn a_reader_without_the_leader_gets_no_size_within_a_stalled_append() {
    let cluster = Cluster::start().await;
    start_stalled_append(&cluster).await;
    let (reader, link) = cluster.open_file().await;
    sleep_seconds(1).await;
    link.set_interceptor(|request| match request {
        Request::Metadata(_) => Fault::Refuse,
        Request::Storage(_) => Fault::None,
    });
    assert!(reader.get_size().await.is_err_and(|error| error.is_retryable()));
    link.clear_interceptor();
    assert_eq!(reader.get_size().await, Ok(1 + STALLED_LENGTH));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the record has a hole")]
async fn a_write_past_a_stalled_append_leaves_no_hole_in_it() {
    let cluster = Cluster::start().await;
    start_stalled_append(&cluster).await;
    let (writer, _) = cluster.open_file().await;
    writer.write_at(1 + STALLED_LENGTH, create_data(3, 1)).await.unwrap();
    assert_eq!(read_runs(&writer).await, [(1, 1), (2, STALLED_LENGTH), (3, 1)], "the record has a hole");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the record has a hole")]
async fn a_truncate_within_a_stalled_append_leaves_no_hole_in_it() {
    let cluster = Cluster::start().await;
    start_stalled_append(&cluster).await;
    let (writer, _) = cluster.open_file().await;
    writer.set_size(2 * UNIT).await.unwrap();
    assert_eq!(read_runs(&writer).await, [(1, 1), (2, 2 * UNIT - 1)], "the record has a hole");
}

#[tokio::test(start_paused = true)]
async fn the_completion_of_a_stalled_append_undoes_no_truncate() {
    for size in [7, UNIT] {
        // The leader starts its copy after 1 s.
        for delay_milliseconds in [900, 999, 1000, 1001, 1002, 1005, 1100] {
            let cluster = Cluster::start().await;
            start_stalled_append(&cluster).await.set_interceptor(|_| Fault::Refuse);
            let ((reader, _), (writer, _)) = (cluster.open_file().await, cluster.open_file().await);
            let truncate = async {
                sleep(Duration::from_millis(delay_milliseconds)).await;
                writer.set_size(size).await.unwrap();
            };
            let case = format!("size={size}, delay_milliseconds={delay_milliseconds}");
            let seen_size = tokio::join!(reader.get_size(), truncate).0.unwrap();
            assert!([size, 1 + STALLED_LENGTH].contains(&seen_size), "{case}, seen_size={seen_size}");
            sleep_seconds(5).await;
            assert_eq!(read_runs(&reader).await, [(1, 1), (2, size - 1)], "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_append_is_completed_despite_the_failure_of_any_server() {
    for host in 1..=4 {
        for restarts_metadata in [false, true] {
            let cluster = Cluster::start().await;
            start_stalled_append(&cluster).await.set_interceptor(|_| Fault::Refuse);
            let (reader, _) = cluster.open_file().await;
            cluster.stop_server(get_address(host));
            if restarts_metadata {
                cluster.restart_metadata();
                sleep_seconds(5).await;
            }
            assert_eq!(
                read_runs(&reader).await,
                [(1, 1), (2, STALLED_LENGTH)],
                "host={host}, restarts_metadata={restarts_metadata}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the size waits for the leader")]
async fn a_size_after_a_stalled_append_needs_no_leader() {
    let cluster = Cluster::start().await;
    start_stalled_append(&cluster).await;
    let (reader, link) = cluster.open_file().await;
    sleep_seconds(1).await;
    link.set_interceptor(|request| match request {
        Request::Metadata(_) => Fault::Refuse,
        Request::Storage(_) => Fault::None,
    });
    let size = reader.get_size().await.expect("the size waits for the leader");
    assert!([1, 1 + STALLED_LENGTH].contains(&size), "size={size}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the record is inside the file")]
async fn a_delayed_append_does_not_fill_a_hole_that_was_read() {
    let cluster = Cluster::start().await;
    let ((appender, link), (writer, _)) = (cluster.open_file().await, cluster.open_file().await);
    appender.write_at(0, create_data(1, 10)).await.unwrap();
    link.set_interceptor(|request| {
        Fault::Delay(Duration::from_millis(get_operation(request).map_or(0, |_| 500)))
    });
    let write_and_read = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        writer.write_at(UNIT, create_data(3, 1)).await.unwrap();
        read_runs(&writer).await
    };
    let (result, runs) = tokio::join!(appender.append_data_at(10, create_data(2, 10)), write_and_read);
    assert_eq!(runs, [(1, 10), (0, UNIT - 10), (3, 1)]);
    assert_eq!(result, Ok(false), "the record is inside the file");
}
