//! An append that crosses a stripe unit's end is applied wholly or not at all, and overwrites nothing.

use std::time::Duration;

use stripefs_client::*;
use stripefs_engine::Store;
use stripefs_protocol::storage::{Mutate, Operation, StorageRequest};

use crate::fixture::*;

fn get_operation(request: &Request) -> Option<&Operation> {
    match request {
        Request::Storage(StorageRequest::Mutate(Mutate { operation, .. })) => Some(operation),
        _ => None,
    }
}

fn set_disks_full(disks: &[std::sync::Arc<stripefs_engine::MemoryStore>]) {
    disks.iter().for_each(|disk| disk.set_capacity(disk.get_usage().stored_bytes));
}

#[tokio::test(start_paused = true)]
async fn an_append_is_whole_although_the_disks_fill_up_after_its_first_part() {
    let cluster = Cluster::start().await;
    let ((file, link), disks) = (cluster.open_file().await, cluster.disks.clone());
    file.append_data(create_data(1, 10)).await.unwrap();
    link.set_interceptor(move |request| {
        if let Some(Operation::CopyOverflow { .. }) = get_operation(request) {
            set_disks_full(&disks);
        }
        Fault::None
    });
    assert_eq!(file.append_data(create_data(2, 3 * UNIT)).await, Ok(10));
    assert_eq!(file.append_data(create_data(3, 3 * UNIT)).await.unwrap_err().get_errno(), libc::ENOSPC);
    assert_eq!(read_runs(&file).await, [(1, 10), (2, 3 * UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn an_append_is_whole_when_it_returns_during_or_after_an_outage() {
    for (loses_reply, is_cancelled) in [(false, false), (false, true), (true, false), (true, true)] {
        let cluster = Cluster::start().await;
        let ((client, link), (other, _)) =
            (cluster.start_client(WaitPolicy::Timeout), cluster.open_file().await);
        let file = open_striped(&client, 3).await;
        file.append_data(create_data(1, 10)).await.unwrap();
        let mut is_cut_off = false;
        link.set_interceptor(move |request| match get_operation(request) {
            Some(_) if is_cut_off => Fault::Refuse,
            Some(Operation::Append { .. }) => {
                is_cut_off = true;
                if loses_reply { Fault::LoseReply(Duration::ZERO) } else { Fault::None }
            }
            _ => Fault::None,
        });
        let append = async {
            let cancellation = sleep_seconds(if is_cancelled { 1 } else { 100 });
            let result =
                client.run_until_cancelled(file.append_data(create_data(2, 2 * UNIT)), cancellation).await;
            assert_eq!(result, (!is_cancelled).then_some(Ok(10)));
            assert_eq!(read_runs(&other).await, [(1, 10), (2, 2 * UNIT)]);
        };
        tokio::join!(append, async {
            sleep_seconds(20).await;
            link.clear_interceptor();
        });
    }
}

#[tokio::test(start_paused = true)]
async fn an_overflow_does_not_overwrite_concurrent_writes() {
    let cluster = Cluster::start().await;
    let ((first, link), (second, _)) = (cluster.open_file().await, cluster.open_file().await);
    link.set_interceptor(|request| match get_operation(request) {
        Some(Operation::CopyOverflow { .. }) => Fault::Delay(Duration::from_secs(2)),
        _ => Fault::None,
    });
    let writes = async {
        sleep_seconds(1).await;
        second.write_at(UNIT + 10, create_data(0, 10)).await.unwrap();
        // The appender has mapped the holes by now, and is copying the first.
        sleep_seconds(2).await;
        second.write_at(UNIT + 2, create_data(3, 2)).await.unwrap();
        second.write_at(UNIT + 30, create_data(4, 10)).await.unwrap();
    };
    assert_eq!(tokio::join!(first.append_data(create_data(1, UNIT + 100)), writes).0, Ok(0));
    let expected = [(1, UNIT + 2), (3, 2), (1, 6), (0, 10), (1, 10), (4, 10), (1, 60)];
    assert_eq!(read_runs(&second).await, expected);
}
