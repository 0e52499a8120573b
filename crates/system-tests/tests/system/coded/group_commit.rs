//! Concurrent small writes share codewords.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use stripefs_engine::{Change, Store};
use stripefs_protocol::coding::{CodewordId, Content};
use stripefs_protocol::history::Extent;
use stripefs_protocol::storage::{Mutate, Operation, StorageRequest};
use stripefs_replication::Record;
use tokio::time::{Instant, timeout};

use super::{CodedFile, count_requests, create_pattern};
use crate::fixture::*;

const RECORD_SIZE: u64 = 5001;
pub const RECORD_COUNT: u64 = 200;

fn is_reference(request: &Request) -> bool {
    matches!(
        request,
        Request::Storage(StorageRequest::Mutate(Mutate { operation: Operation::WriteReference { .. }, .. }))
    )
}

fn create_content(seed: u64) -> Vec<u8> {
    (0..RECORD_COUNT).flat_map(|index| create_pattern(seed + index, RECORD_SIZE)).collect()
}

impl CodedFile {
    async fn write_record(&self, seed: u64, index: u64) {
        self.file.write_at(index * RECORD_SIZE, create_pattern(seed + index, RECORD_SIZE)).await.unwrap();
    }

    /// Writes all records at once, in an order that alternates between the objects.
    pub async fn write_records(&self, seed: u64) {
        join_all((0..RECORD_COUNT).map(|index| self.write_record(seed, index * 17 % RECORD_COUNT))).await;
    }

    /// The first concurrent writes stay inline, and give the file its groups.
    pub async fn start_with_groups() -> Self {
        let test = Self::start(6, 1).await;
        test.write_record(0, 0).await;
        test.write_records(0).await;
        sleep_seconds(1).await;
        assert_eq!(test.list_shards().await.len(), 6);
        test
    }

    async fn list_codewords(&self) -> BTreeSet<CodewordId> {
        self.list_references().await.iter().map(|(.., slice)| slice.reference.codeword).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_records_share_codewords_that_survive_a_server() {
    let test = CodedFile::start_with_groups().await;
    test.write_records(1000).await;
    assert!(test.count_coded_bytes().await > RECORD_COUNT * RECORD_SIZE * 2 / 3);
    assert!(test.list_codewords().await.len() * 10 < test.list_references().await.len());
    test.assert_content(&create_content(1000)).await;
    test.cluster.stop_server(get_address(2));
    test.assert_content(&create_content(1000)).await;
}

#[tokio::test(start_paused = true)]
async fn a_few_writers_are_not_delayed_even_after_a_burst() {
    let test = CodedFile::start_with_groups().await;
    let measure_writes = async |writer_count| {
        let start_time = Instant::now();
        join_all((0..writer_count).map(|index| test.write_record(0, RECORD_COUNT + index))).await;
        start_time.elapsed()
    };
    let round_trip = measure_writes(1).await;
    test.write_records(1000).await;
    assert_eq!(measure_writes(1).await, round_trip);
    // The first batch that is too short ends the batching.
    assert_eq!([measure_writes(4).await, measure_writes(4).await], [2 * round_trip, round_trip]);
}

#[tokio::test(start_paused = true)]
async fn stalled_writes_delay_the_others_only_briefly() {
    let test = CodedFile::start_with_groups().await;
    test.link.set_interceptor(|_| Fault::Delay(Duration::from_secs(2)));
    let mut stalled = Box::pin(test.write_records(1000));
    assert!(timeout(Duration::from_millis(1), &mut stalled).await.is_err());
    test.link.clear_interceptor();
    let writes = async {
        for index in 0..9 {
            test.write_record(0, RECORD_COUNT + index).await;
        }
    };
    timeout(Duration::from_millis(200), writes).await.unwrap();
    stalled.await;
}

#[tokio::test(start_paused = true)]
async fn writers_that_a_slow_object_releases_one_by_one_still_share_codewords() {
    let test = CodedFile::start_with_groups().await;
    let (mut idle_time, coded_count) = (Instant::now(), Arc::new(AtomicU64::new(0)));
    let counter = coded_count.clone();
    test.link.set_interceptor(move |request| match request {
        Request::Storage(StorageRequest::Mutate(Mutate {
            operation: Operation::Write { offset, .. } | Operation::WriteReference { offset, .. },
            ..
        })) if *offset < RECORD_COUNT * RECORD_SIZE => {
            idle_time += Duration::from_millis(12);
            Fault::Delay(idle_time - Instant::now())
        }
        _ => {
            counter.fetch_add(is_reference(request).into(), Ordering::Relaxed);
            Fault::None
        }
    });
    let write_twice = async |index| {
        test.write_record(1000, index).await;
        test.write_record(1000, RECORD_COUNT + index).await;
    };
    let is_in_one_unit = |index: &u64| index * RECORD_SIZE % UNIT + RECORD_SIZE <= UNIT;
    join_all((0..RECORD_COUNT).filter(is_in_one_unit).map(write_twice)).await;
    let coded_count = coded_count.load(Ordering::Relaxed);
    assert!(coded_count > RECORD_COUNT / 2, "{coded_count}");
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_the_shards_refuse_is_written_inline() {
    let test = CodedFile::start_with_groups().await;
    test.link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::PutFragment(_)) => Fault::Refuse,
        _ => Fault::None,
    });
    test.write_records(1000).await;
    assert_eq!(test.count_coded_bytes().await, 0);
    test.assert_content(&create_content(1000)).await;
}

#[tokio::test(start_paused = true)]
async fn writes_whose_codeword_is_swept_before_their_references_arrive_continue_inline() {
    let test = CodedFile::start_with_groups().await;
    test.link.set_interceptor(|request| {
        if is_reference(request) { Fault::Delay(Duration::from_secs(1500)) } else { Fault::None }
    });
    let stored_bytes = test.count_stored_bytes();
    let check_sweep = async {
        sleep_seconds(1).await;
        assert!(test.count_stored_bytes() > stored_bytes);
        test.link.clear_interceptor();
        for _ in 0..140 {
            sleep_seconds(10).await;
            test.write_record(1000, 0).await;
        }
        assert_eq!(test.count_stored_bytes(), stored_bytes);
    };
    tokio::join!(test.write_records(1000), check_sweep);
    test.assert_content(&create_content(1000)).await;
}

#[tokio::test(start_paused = true)]
async fn a_shared_codeword_is_freed_with_its_last_byte_and_overwrites_pause_the_batching() {
    let test = CodedFile::start_with_groups().await;
    test.write_records(1000).await;
    let (offset, _, slice) = test.list_references().await.swap_remove(50);
    test.file.punch_hole(0..offset).await.unwrap();
    test.file.set_size(offset + 1).await.unwrap();
    sleep_seconds(5).await;
    assert_eq!(test.count_stored_bytes(), 5 * u64::from(slice.reference.get_fragment_length()));
    assert_eq!(test.file.read_at(offset, 2).await.unwrap()[..], [create_content(1000)[offset as usize]]);
    test.file.set_size(0).await.unwrap();
    sleep_seconds(6).await;
    assert_eq!(test.count_stored_bytes(), 0);

    let take_put_count =
        count_requests(&test.link, |request| matches!(request, StorageRequest::PutFragment(_)));
    let mut are_coded = Vec::new();
    for seed in 0..6 {
        test.write_records(seed).await;
        are_coded.push(take_put_count() > 0);
        sleep_seconds(1).await;
    }
    assert!(are_coded[0] && !are_coded[5], "{are_coded:?}");
}

/// A migration's copy does that with the extents that were also forwarded.
#[tokio::test(start_paused = true)]
async fn an_extent_that_is_imported_again_does_not_pause_the_batching() {
    let test = CodedFile::start_with_groups().await;
    test.write_records(1000).await;
    let (offset, object, slice) = test.list_references().await.swap_remove(50);
    let primary = test.get_grant().await.routes.iter().find(|route| route.object == object).unwrap().primary;
    let disk = &test.cluster.disks[(1..).position(|host| get_address(host) == primary.address).unwrap()];
    let run = disk.map_range(primary.replica, offset..offset + 1, 1).unwrap().0.remove(0);
    let (range, data) = (offset..offset + slice.range.len() as u64, Some(Content::Reference(slice)));
    let extents = vec![Extent { sequence: run.sequence, is_fill: false, range, data }];
    let change = Change::Apply(Record::Import { extents, versions: Default::default() });
    disk.submit_change(primary.replica, change, Box::new(Result::unwrap));
    disk.flush_changes(usize::MAX);
    let take_put_count =
        count_requests(&test.link, |request| matches!(request, StorageRequest::PutFragment(_)));
    for round in 1..8 {
        join_all((0..RECORD_COUNT).map(|index| test.write_record(0, round * RECORD_COUNT + index))).await;
        assert!(take_put_count() > 0, "round {round} was not batched");
        sleep_seconds(1).await;
    }
}
