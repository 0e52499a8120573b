//! Staged writes, whose references become durable beside their fragments.

use std::sync::Arc;
use std::time::Duration;

use stripefs_client::*;
use stripefs_engine::{MemoryStore, Store};
use stripefs_protocol::history::Mutation;
use stripefs_protocol::storage::{Mutate, Operation, StorageRequest};
use stripefs_protocol::timing::{STAGING_PROOF_DELAY, STAGING_WINDOW};
use tokio::time::{Instant, sleep};

use super::{CodedFile, count_requests, create_pattern};
use crate::fixture::*;
use crate::worker::INFINITE_DELAY;

fn is_staged(request: &StorageRequest) -> bool {
    matches!(request, StorageRequest::Mutate(Mutate { operation: Operation::StageWrite(_), .. }))
}

/// Returns a file with one codeword, whose writer stages its next write.
async fn start_file(server_count: u8, parity_count: u8) -> (CodedFile, Bytes) {
    let test = CodedFile::start(server_count, parity_count).await;
    let data = test.write_units(1, 1).await;
    sleep_seconds(2).await;
    let take_staged_count = count_requests(&test.link, is_staged);
    test.file.write_at(0, data.clone()).await.unwrap();
    assert_eq!(take_staged_count(), 1);
    sleep_seconds(1).await;
    (test, data)
}

/// Lets only staged writes and the fragments below `stored_count` reach the storage servers.
fn lose_writer(link: &Link, stored_count: u8) {
    link.set_interceptor(move |request| match request {
        Request::Storage(request) if is_staged(request) => Fault::None,
        Request::Storage(StorageRequest::PutFragment(call)) if call.key.index < stored_count => Fault::None,
        Request::Storage(_) => Fault::Delay(INFINITE_DELAY),
        Request::Metadata(_) => Fault::None,
    });
}

/// Starts a write of the first unit whose writer stops after `stored_count` fragments.
async fn abandon_write(test: &CodedFile, stored_count: u8) {
    lose_writer(&test.link, stored_count);
    let write = test.file.write_at(0, create_pattern(2, UNIT));
    assert!(tokio::time::timeout(Duration::from_millis(30), write).await.is_err());
    let has_staged_write = |disk: &&Arc<MemoryStore>| {
        let replicas = disk.list_replicas(None, usize::MAX).unwrap().into_iter();
        let mut entries =
            replicas.filter_map(|stored| disk.load_replica(stored.replica).ok()).flat_map(|state| state.tail);
        entries.any(|entry| matches!(entry.mutation, Mutation::StageWrite(_)))
    };
    assert_eq!(test.cluster.disks.iter().filter(has_staged_write).count(), 2);
}

async fn assert_full_redundancy(test: &CodedFile) {
    for (_, object, slice) in test.list_references().await {
        for (key, placement) in slice.reference.list_fragments(object) {
            let route = test.get_shard(placement.shard).await;
            let offsets = test.get_disk(&route).locate_fragment(route.location.replica, key);
            assert!(offsets.unwrap().is_some(), "{key:?} is missing");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_takes_one_round_trip() {
    let (test, _) = start_file(6, 1).await;
    let delay = Duration::from_millis(50);
    test.link.set_interceptor(move |_| Fault::DelayReply(delay));
    let (data, start_time) = (create_pattern(2, UNIT), Instant::now());
    test.file.write_at(0, data.clone()).await.unwrap();
    assert!(start_time.elapsed() < 2 * delay, "{:?}", start_time.elapsed());
    test.assert_content(&data).await;
}

#[tokio::test(start_paused = true)]
async fn an_acknowledged_write_survives_its_writer_and_any_servers_that_its_code_does() {
    for (server_count, parity_count) in [(6, 1), (7, 2)] {
        for first_index in 0..server_count {
            let (test, _) = start_file(server_count, parity_count).await;
            lose_writer(&test.link, u8::MAX);
            let data = create_pattern(2, UNIT);
            test.file.write_at(0, data.clone()).await.unwrap();
            for index in first_index..first_index + parity_count {
                test.cluster.stop_server(get_address(index % server_count + 1));
            }
            let start_time = Instant::now();
            test.assert_content(&data).await;
            assert!(start_time.elapsed() < Duration::from_secs(5));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_acknowledged_write_waits_for_shards_that_are_all_down() {
    let (mut test, _) = start_file(6, 1).await;
    lose_writer(&test.link, u8::MAX);
    let data = create_pattern(2, UNIT);
    test.file.write_at(0, data.clone()).await.unwrap();
    (1..=6).for_each(|host| test.cluster.stop_server(get_address(host)));
    for index in 0..6 {
        sleep_seconds(3).await;
        test.cluster.restart_server(index, test.cluster.disks[index].clone()).await;
    }
    test.assert_content(&data).await;
}

#[tokio::test(start_paused = true)]
async fn the_write_of_a_dead_writer_is_aborted_or_gets_full_redundancy() {
    for stored_count in 0..5 {
        let (test, old_data) = start_file(6, 1).await;
        abandon_write(&test, stored_count).await;
        test.assert_content(&if stored_count < 4 { old_data } else { create_pattern(2, UNIT) }).await;
        test.link.clear_interceptor();
        assert_full_redundancy(&test).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_writer_delays_no_write_and_replaces_none_that_is_later() {
    let (test, _) = start_file(6, 1).await;
    let (other, _) = test.cluster.open_file().await;
    other.write_at(0, create_pattern(1, UNIT)).await.unwrap();
    abandon_write(&test, 4).await;
    let start_time = Instant::now();
    other.write_at(0, create_pattern(3, UNIT / 2)).await.unwrap();
    other.write_at(UNIT - 10, create_data(7, 10)).await.unwrap();
    assert!(start_time.elapsed() < STAGING_PROOF_DELAY / 4, "{:?}", start_time.elapsed());
    let middle = create_pattern(2, UNIT).slice(UNIT as usize / 2..UNIT as usize - 10);
    test.assert_content(&[create_pattern(3, UNIT / 2), middle, create_data(7, 10)].concat()).await;
}

#[tokio::test(start_paused = true)]
async fn the_size_and_a_truncate_follow_the_decision() {
    for (stored_count, expected_size) in [(3, 100), (4, UNIT)] {
        let (test, _) = start_file(6, 1).await;
        let (other, _) = test.cluster.open_file().await;
        test.file.set_size(100).await.unwrap();
        test.file.write_at(0, create_data(7, 100)).await.unwrap();
        abandon_write(&test, stored_count).await;
        assert_eq!(other.seek_hole(0).await, Ok(Some(expected_size)));
    }
    for (stored_count, expected_seed) in [(3, 1), (4, 2)] {
        let (test, _) = start_file(6, 1).await;
        let (other, _) = test.cluster.open_file().await;
        abandon_write(&test, stored_count).await;
        other.set_size(100).await.unwrap();
        test.assert_content(&create_pattern(expected_seed, 100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_whose_fragments_are_late_is_not_acknowledged_by_its_aborted_attempt() {
    let (test, _) = start_file(6, 1).await;
    test.link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::PutFragment(_)) => Fault::Delay(STAGING_WINDOW * 3),
        Request::Storage(StorageRequest::DecideWrite(_)) => Fault::Refuse,
        _ => Fault::None,
    });
    let data = create_pattern(2, UNIT);
    test.file.write_at(0, data.clone()).await.unwrap();
    test.assert_content(&data).await;
}

#[tokio::test(start_paused = true)]
async fn a_read_that_has_waited_pauses_the_staging() {
    let (test, data) = start_file(6, 1).await;
    lose_writer(&test.link, u8::MAX);
    test.file.write_at(0, data.clone()).await.unwrap();
    test.assert_content(&data).await;
    let take_staged_count = count_requests(&test.link, is_staged);
    for _ in 0..10 {
        test.file.write_at(0, data.clone()).await.unwrap();
    }
    assert_eq!(take_staged_count(), 1);
    sleep(Duration::from_millis(1100)).await;
    for _ in 0..10 {
        test.file.write_at(0, data.clone()).await.unwrap();
    }
    assert_eq!(take_staged_count(), 10);
}
