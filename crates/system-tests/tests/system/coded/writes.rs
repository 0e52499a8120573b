//! Coded writes, and the inline writes that replace them.

use std::time::Duration;

use stripefs_client::*;
use stripefs_engine::{Change, ShardChange, Store};
use stripefs_protocol::storage::{Mutate, Operation, StorageRequest};
use tokio::time::{Instant, sleep};

use super::{CodedFile, FRAGMENT_LENGTH, count_requests, create_pattern};
use crate::fixture::*;
use crate::worker::{INFINITE_DELAY, Worker};

fn is_put(request: &StorageRequest) -> bool {
    matches!(request, StorageRequest::PutFragment(_))
}

fn is_reference(request: &StorageRequest) -> bool {
    matches!(request, StorageRequest::Mutate(Mutate { operation: Operation::WriteReference { .. }, .. }))
}

fn inject_faults(
    link: &Link,
    is_selected: fn(&StorageRequest) -> bool,
    faults: impl IntoIterator<Item = Fault, IntoIter: Send + 'static>,
) {
    let mut faults = faults.into_iter();
    link.set_interceptor(move |request| match request {
        Request::Storage(request) if is_selected(request) => faults.next().unwrap_or(Fault::None),
        _ => Fault::None,
    });
}

#[tokio::test(start_paused = true)]
async fn large_writes_store_only_their_data_and_parity() {
    for parity_count in [1, 2] {
        let test = CodedFile::start(8, parity_count).await;
        let data = test.write_units(1, 20).await;
        let expected_bytes = 20 * (4 + u64::from(parity_count)) * FRAGMENT_LENGTH;
        assert!((expected_bytes..expected_bytes + UNIT).contains(&test.count_stored_bytes()));
        test.assert_content(&data).await;
    }
}

#[tokio::test(start_paused = true)]
async fn small_writes_punches_truncates_and_appends_change_parts_of_codewords() {
    let test = CodedFile::start(6, 1).await;
    let (mut expected, file, unit) = (test.write_units(1, 4).await.to_vec(), &test.file, UNIT as usize);
    for (offset, length) in [(100, 1), (UNIT - 5, 10), (UNIT + 7, 2 * FRAGMENT_LENGTH + 1), (UNIT / 2, UNIT)]
    {
        let data = create_pattern(offset, length);
        expected[offset as usize..][..data.len()].copy_from_slice(&data);
        file.write_at(offset, data).await.unwrap();
    }
    file.punch_hole(2 * UNIT + 3..3 * UNIT + 9).await.unwrap();
    expected[2 * unit + 3..3 * unit + 9].fill(0);
    file.set_size(4 * UNIT - 1000).await.unwrap();
    file.set_size(4 * UNIT - 500).await.unwrap();
    file.append_data(create_data(7, 10)).await.unwrap();
    expected.splice(4 * unit - 1000.., [0; 500].into_iter().chain([7; 10]));
    test.assert_content(&expected).await;
    assert_eq!(file.seek_hole(0).await, Ok(Some(2 * UNIT + 3)));
    assert_eq!(file.seek_data(2 * UNIT + 3).await, Ok(Some(3 * UNIT + 9)));
}

/// The kernel splits a write from an unaligned buffer in this way.
#[tokio::test(start_paused = true)]
async fn a_write_that_lacks_its_last_16_bytes_keeps_its_code() {
    let (test, data) = (CodedFile::start(6, 1).await, create_pattern(1, UNIT));
    let (take_put_count, split_offset) = (count_requests(&test.link, is_put), UNIT as usize - 16);
    test.file.write_at(0, data.slice(..split_offset)).await.unwrap();
    test.file.write_at(UNIT - 16, data.slice(split_offset..)).await.unwrap();
    assert_eq!(take_put_count(), 5);
    let take_read_count = count_requests(&test.link, |_| true);
    assert_eq!((test.file.read_at(0, UNIT as usize).await, take_read_count()), (Ok(data), 1 + 4));
}

#[tokio::test(start_paused = true)]
async fn a_write_back_is_coded_and_does_not_extend_the_file() {
    let (test, data) = (CodedFile::start(6, 1).await, create_pattern(1, 3 * UNIT));
    test.file.set_size(2 * UNIT).await.unwrap();
    test.file
        .write_back(0, data.clone(), Vec::from_iter(Some(0..data.len())), None, Duration::ZERO)
        .await
        .unwrap();
    assert_eq!(test.count_coded_bytes().await, 2 * UNIT);
    test.assert_content(&data[..2 * UNIT as usize]).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_that_reaches_no_shard_stays_inline() {
    let (test, data) = (CodedFile::start(6, 1).await, create_pattern(2, 3 * UNIT));
    test.write_units(1, 3).await;
    inject_faults(&test.link, is_put, std::iter::repeat_with(|| Fault::Refuse));
    test.file.write_at(0, data.clone()).await.unwrap();
    assert_eq!(test.count_coded_bytes().await, 0);
    test.assert_content(&data).await;
}

#[tokio::test(start_paused = true)]
async fn writes_stay_coded_beside_a_stopped_server_or_a_stalled_disk() {
    for (index, is_stalled) in (0..6).flat_map(|index| [(index, false), (index, true)]) {
        let (test, data) = (CodedFile::start(6, 1).await, create_pattern(2, 12 * UNIT));
        test.write_units(1, 1).await;
        match is_stalled {
            true => *test.cluster.change_durations[index].lock() = INFINITE_DELAY,
            false => test.cluster.stop_server(get_address(index as u8 + 1)),
        }
        let is_inline =
            |request: &StorageRequest| matches!(request, StorageRequest::Mutate(_)) && !is_reference(request);
        let (take_inline_count, start_time) = (count_requests(&test.link, is_inline), Instant::now());
        test.file.write_at(0, data.clone()).await.unwrap();
        assert!(start_time.elapsed() < Duration::from_secs(5));
        assert_eq!(take_inline_count(), 0);
        test.assert_content(&data).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_retry_sends_no_fragment_again_and_takes_effect_once() {
    let test = CodedFile::start(6, 1).await;
    let (writer, link) = test.cluster.open_file().await;
    let mut faults = vec![Fault::Delay(Duration::from_secs(2)), Fault::LoseReply(Duration::ZERO)];
    link.set_interceptor(move |request| match request {
        Request::Storage(request) if is_reference(request) => faults.pop().unwrap_or(Fault::None),
        Request::Storage(request) if is_put(request) && faults.len() < 2 => {
            panic!("a fragment was sent again")
        }
        _ => Fault::None,
    });
    let overwrite = async {
        sleep_seconds(1).await;
        test.assert_content(&create_pattern(1, UNIT)).await;
        test.write_units(2, 1).await
    };
    let (result, expected) = tokio::join!(writer.write_at(0, create_pattern(1, UNIT)), overwrite);
    assert_eq!(result, Ok(()));
    test.assert_content(&expected).await;
}

#[tokio::test(start_paused = true)]
async fn the_next_worker_applies_a_coded_write_once() {
    for (fault, expected_seed) in [(Fault::DelayReply(INFINITE_DELAY), 2), (Fault::Delay(INFINITE_DELAY), 1)]
    {
        let test = CodedFile::start(6, 1).await;
        let worker = Worker::start(&test.cluster).await;
        let write = async |file: &File| file.write_at(0, create_pattern(1, UNIT)).await;
        worker.inject_faults([fault].into_iter());
        worker.kill_during(write).await;
        test.write_units(2, 1).await;
        worker.replace(&test.cluster).repeat_call(write).await.unwrap();
        assert_eq!(test.count_coded_bytes().await, UNIT);
        test.assert_content(&create_pattern(expected_seed, UNIT)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_cancelled_before_its_reference_returns_at_once_without_effect() {
    let test = CodedFile::start(6, 1).await;
    let data = test.write_units(1, 1).await;
    inject_faults(&test.link, is_put, std::iter::repeat_with(|| Fault::Delay(Duration::from_secs(1))));
    let (write, start_time) = (test.file.write_at(0, create_pattern(2, UNIT)), Instant::now());
    assert_eq!(test.client.run_until_cancelled(write, sleep(Duration::from_millis(100))).await, None);
    assert_eq!(start_time.elapsed(), Duration::from_millis(100));
    sleep_seconds(5).await;
    test.assert_content(&data).await;
}

#[tokio::test(start_paused = true)]
async fn full_disks_refuse_a_large_write_and_keep_the_old_data() {
    let test = CodedFile::start(6, 1).await;
    let data = test.write_units(1, 6).await;
    test.cluster.disks.iter().for_each(|disk| disk.set_capacity(disk.get_usage().stored_bytes));
    let result = test.file.write_at(6 * UNIT, create_pattern(2, UNIT)).await;
    assert_eq!(result.unwrap_err().get_errno(), libc::ENOSPC);
    test.assert_content(&data).await;
}

#[tokio::test(start_paused = true)]
async fn fragments_that_a_sync_has_deleted_before_their_reference_are_sent_again() {
    let mut test = CodedFile::start(6, 1).await;
    test.write_units(1, 1).await;
    let (client, link) = test.cluster.start_client(WaitPolicy::Forever);
    let writer = open_striped(&client, 3).await;
    let mut is_cut_off = false;
    link.set_interceptor(move |request| {
        is_cut_off |= matches!(request, Request::Storage(request) if is_reference(request));
        if is_cut_off { Fault::Refuse } else { Fault::None }
    });
    // Each registration raises the fences of its server's shards, and syncs them.
    let restarts = async {
        for index in 0..6 {
            sleep_seconds(4).await;
            test.cluster.restart_server(index, test.cluster.disks[index].clone()).await;
        }
        sleep_seconds(4).await;
        link.clear_interceptor();
    };
    assert_eq!(tokio::join!(writer.write_at(0, create_pattern(2, UNIT)), restarts).0, Ok(()));
    test.assert_content(&create_pattern(2, UNIT)).await;
    assert_eq!(test.count_coded_bytes().await, UNIT);
}

#[tokio::test(start_paused = true)]
async fn a_code_needs_a_failure_domain_for_each_fragment_but_none_for_the_spare() {
    let test = CodedFile::start(5, 1).await;
    let data = test.write_units(1, 2).await;
    assert_eq!(test.list_shards().await.len(), 5);
    test.assert_content(&data).await;

    let coding = stripefs_layout::Coding::Fixed(stripefs_layout::Geometry { data_count: 5, parity_count: 1 });
    let options = OpenOptions {
        striping: Some(Striping { coding, ..Striping::default() }),
        ..OpenOptions::for_creating(0o644)
    };
    let error = test.client.open_path(ROOT, "/wide", &options).await.err().unwrap();
    assert!(
        error.to_string().contains("code 5+1 needs 6 failure domains, and the file may use 5"),
        "{error}"
    );
}

#[tokio::test(start_paused = true)]
async fn fenced_fragments_lead_to_the_new_layout_and_not_to_an_inline_write() {
    let coded = CodedFile::start(6, 1).await;
    coded.write_units(1, 3).await;
    let (other, _) = coded.cluster.open_file().await;
    let (routes, generation) = (coded.list_shards().await, coded.file.get_generation());
    coded.link.set_interceptor(|request| match request {
        Request::Metadata(_) => Fault::Delay(Duration::from_millis(500)),
        Request::Storage(StorageRequest::Mutate(Mutate { operation: Operation::Write { .. }, .. })) => {
            panic!("the data was sent inline")
        }
        Request::Storage(_) => Fault::None,
    });
    other.set_size(UNIT).await.unwrap();
    for route in routes {
        let fence = Change::Shard(ShardChange::RaiseFence(generation.get_next()));
        coded.get_disk(&route).submit_change(route.location.replica, fence, Box::new(Result::unwrap));
    }
    assert_eq!(coded.file.get_generation(), generation);
    let data = create_pattern(2, UNIT);
    coded.file.write_at(0, data.clone()).await.unwrap();
    assert!(other.read_at(0, data.len()).await.unwrap() == data);
}
