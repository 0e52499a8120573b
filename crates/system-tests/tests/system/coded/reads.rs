//! Reads of codewords whose fragments are late, unreachable, lost or freed.

use std::time::Duration;

use stripefs_client::OpenOptions;
use stripefs_engine::{Change, ShardChange, Store};
use stripefs_protocol::storage::StorageRequest;
use tokio::time::Instant;

use super::{CodedFile, count_requests};
use crate::fixture::*;
use crate::worker::INFINITE_DELAY;

/// Returns a function that deletes the first `count` fragments of the codeword that is now at offset 0.
async fn prepare_deletion(test: &CodedFile, count: usize) -> impl FnOnce() {
    let ((_, object, slice), mut deletions) = (test.list_references().await.remove(0), Vec::new());
    for (key, placement) in slice.reference.list_fragments(object).take(count) {
        deletions
            .push((test.get_shard(placement.shard).await, Change::Shard(ShardChange::Delete(vec![key]))));
    }
    move || {
        for (route, change) in deletions {
            test.get_disk(&route).submit_change(route.location.replica, change, Box::new(Result::unwrap));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reads_decode_beside_any_two_unreachable_or_late_shards() {
    let test = CodedFile::start(7, 2).await;
    let (data, shards) = (test.write_units(1, 6).await, test.list_shards().await);
    for (refusing, late) in
        shards.iter().flat_map(|first| shards.iter().map(|second| (first.location, second.location)))
    {
        let (reader, link) = test.cluster.open_file().await;
        link.set_interceptor(move |request| match request {
            Request::Storage(StorageRequest::ReadFragment(read)) if read.location == refusing => {
                Fault::Refuse
            }
            Request::Storage(StorageRequest::ReadFragment(read)) if read.location == late => {
                Fault::Delay(INFINITE_DELAY)
            }
            _ => Fault::None,
        });
        for range in [5..9, 0..data.len(), 16_000..50_000] {
            let start_time = Instant::now();
            assert!(reader.read_at(range.start as u64, range.len()).await == Ok(data.slice(range)));
            assert!(start_time.elapsed() < Duration::from_secs(5));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_whose_fragments_were_freed_starts_again_without_the_metadata_service() {
    let test = CodedFile::start(6, 1).await;
    test.write_units(1, 1).await;
    let (reader, link) = test.cluster.open_file().await;
    link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::ReadFragment(_)) => Fault::Delay(Duration::from_secs(2)),
        Request::Storage(_) => Fault::None,
        Request::Metadata(_) => Fault::Refuse,
    });
    let overwrite = async {
        sleep_seconds(1).await;
        let delete_fragments = prepare_deletion(&test, 5).await;
        let data = test.write_units(2, 1).await;
        delete_fragments();
        data
    };
    let (result, expected) = tokio::join!(reader.read_at(0, UNIT as usize), overwrite);
    assert!(result.unwrap() == expected);
}

#[tokio::test(start_paused = true)]
async fn only_the_bytes_of_a_codeword_with_too_few_fragments_fail() {
    let test = CodedFile::start(6, 1).await;
    let data = test.write_units(1, 2).await;
    let delete_fragments = prepare_deletion(&test, 2).await;
    delete_fragments();
    sleep_seconds(1).await;
    assert_eq!(test.file.read_at(0, 10).await.unwrap_err().get_errno(), libc::EIO);
    assert!(test.file.read_at(UNIT / 2, usize::MAX).await.unwrap() == data[UNIT as usize / 2..]);
}

#[tokio::test(start_paused = true)]
async fn too_many_unreachable_shards_give_a_retryable_error() {
    let test = CodedFile::start(6, 1).await;
    let data = test.write_units(1, 1).await;
    test.link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::ReadFragment(_)) => Fault::Refuse,
        _ => Fault::None,
    });
    assert!(test.file.read_at(0, 10).await.unwrap_err().is_retryable());
    test.link.clear_interceptor();
    assert_eq!(test.file.read_at(0, 10).await, Ok(data.slice(..10)));
}

#[tokio::test(start_paused = true)]
async fn small_reads_of_a_sealed_file_use_cached_references_until_a_write() {
    let test = CodedFile::start(6, 1).await;
    let data = test.write_units(1, 100).await;
    test.file.close().await.unwrap();
    sleep_seconds(60).await;
    let (client, link) = test.cluster.start_mount();
    client.enable_cache();
    let reader = client.open_path(ROOT, "/file", &OpenOptions::for_reading()).await.unwrap();
    let take_read_count = count_requests(&link, |request| matches!(request, StorageRequest::Read(_)));
    for (unit_offset, has_object_reads) in [(10_000, true), (30_000, false)] {
        for offset in (0..100).map(|unit| unit * UNIT as usize + unit_offset) {
            assert_eq!(reader.read_at(offset as u64, 10).await, Ok(data.slice(offset..offset + 10)));
        }
        assert_eq!(take_read_count() > 0, has_object_reads);
    }
    test.cluster.open_file().await.0.write_at(50_000, create_data(9, 10)).await.unwrap();
    assert_eq!(reader.read_at(50_000, 10).await, Ok(create_data(9, 10)));
    sleep_seconds(60).await;
    for _ in 0..3 {
        assert_eq!(reader.read_at(50_000, 10).await, Ok(create_data(9, 10)));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_cost_of_a_read_is_bounded_after_strided_overwrites() {
    use stripefs_protocol::storage::{ObjectAccess, Read};

    const OVERWRITE_COUNT: usize = 2000;
    let setup = CodedFile::start(6, 1).await;
    let mut expected = setup.write_units(1, 1).await.to_vec();
    for offset in (0..OVERWRITE_COUNT).map(|index| 4 * index + 1) {
        setup.file.write_at(offset as u64, create_data(7, 2)).await.unwrap();
        expected[offset..offset + 2].fill(7);
    }
    let count_reads =
        super::count_requests(&setup.link, |request| matches!(request, StorageRequest::ReadFragment(_)));
    assert!(setup.file.read_at(0, UNIT as usize).await.unwrap() == expected);

    let grant = setup.get_grant().await;
    let (primary, epoch) = (grant.routes[0].primary, grant.routes[0].epoch);
    let access = ObjectAccess {
        target: primary.target,
        replica: primary.replica,
        epoch,
        capability: grant.capability,
    };
    let transport: std::sync::Arc<dyn stripefs_rpc::Transport> = setup.link.clone();
    let read = Read { access, range: 0..UNIT, is_leased: false };
    let response = transport.call(primary.address, stripefs_rpc::Lane::Control, read).await.unwrap();
    let header_size = stripefs_protocol::Frame::encode(&response).header.len();
    assert_eq!(response.references.len(), OVERWRITE_COUNT + 1);
    assert_eq!((count_reads(), header_size / OVERWRITE_COUNT), (4, 2));
}
