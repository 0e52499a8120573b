//! Dead codewords are freed without a sweep, and live ones are not.

use stripefs_protocol::storage::StorageRequest;

use super::{CodedFile, FRAGMENT_LENGTH, create_pattern};
use crate::fixture::*;

const CODEWORD_BYTES: u64 = 5 * FRAGMENT_LENGTH;
/// Longer than twice the free delay.
const FREE_SECONDS: u64 = 5;

#[tokio::test(start_paused = true)]
async fn a_codeword_is_freed_with_its_last_overwritten_punched_or_truncated_byte() {
    let test = CodedFile::start(6, 1).await;
    let mut expected = test.write_units(1, 4).await.to_vec();
    test.file.punch_hole(0..UNIT - 1).await.unwrap();
    test.file.set_size(3 * UNIT + 1).await.unwrap();
    expected[..UNIT as usize - 1].fill(0);
    sleep_seconds(FREE_SECONDS).await;
    assert_eq!(test.count_stored_bytes(), 4 * CODEWORD_BYTES);
    test.assert_content(&expected[..=3 * UNIT as usize]).await;

    test.file.punch_hole(UNIT - 1..UNIT).await.unwrap();
    test.file.write_at(UNIT, create_pattern(2, UNIT)).await.unwrap();
    test.file.set_size(3 * UNIT).await.unwrap();
    let fences = test.list_shards().await;
    sleep_seconds(FREE_SECONDS).await;
    assert_eq!((test.count_stored_bytes(), test.list_shards().await), (2 * CODEWORD_BYTES, fences));
    let parts =
        [&create_data(0, UNIT), &create_pattern(2, UNIT), &expected[2 * UNIT as usize..3 * UNIT as usize]];
    test.assert_content(&parts.concat()).await;
}

#[tokio::test(start_paused = true)]
async fn a_primary_that_was_unloaded_frees_codewords() {
    let test = CodedFile::start(6, 1).await;
    test.write_units(1, 6).await;
    sleep_seconds(25).await;
    let expected = test.write_units(2, 6).await;
    sleep_seconds(FREE_SECONDS).await;
    assert_eq!(test.count_stored_bytes(), 6 * CODEWORD_BYTES);
    test.assert_content(&expected).await;
}

#[tokio::test(start_paused = true)]
async fn hours_of_overwrites_lost_frees_and_killed_clients_leave_bounded_garbage() {
    const UNIT_COUNT: u64 = 6;
    let test = CodedFile::start(6, 1).await;
    test.write_units(0, UNIT_COUNT).await;
    let references = test.list_references().await;
    let routes = test.get_grant().await.routes;
    let address = routes[0].primary.address;
    let is_affected =
        |object| routes.iter().any(|route| route.object == object && route.primary.address == address);
    let lost_free_count = references.iter().filter(|(_, object, _)| is_affected(*object)).count() as u64;
    let index = (1..).position(|host| get_address(host) == address).unwrap();
    test.cluster.server_links[index].set_interceptor(|request| match request {
        Request::Storage(StorageRequest::FreeFragments(_)) => Fault::Refuse,
        _ => Fault::None,
    });
    let (mut expected, mut hourly_peaks) = (Default::default(), [0; 2]);
    for round in 0..120 {
        expected = test.write_units(round, UNIT_COUNT).await;
        // This client dies between its fragments and their reference.
        let (file, link) = test.cluster.open_file().await;
        link.set_interceptor(|request| match request {
            Request::Storage(StorageRequest::Mutate(_)) => Fault::Refuse,
            _ => Fault::None,
        });
        let (stored_bytes, write) = (test.count_stored_bytes(), file.write_at(0, create_pattern(1000, UNIT)));
        assert!(tokio::time::timeout(std::time::Duration::from_millis(100), write).await.is_err());
        assert!(round > 0 || test.count_stored_bytes() > stored_bytes);
        link.set_interceptor(|_| Fault::Refuse);
        drop(file);
        sleep_seconds(60).await;
        let peak = &mut hourly_peaks[round as usize / 60];
        *peak = test.count_stored_bytes().max(*peak);
    }
    // Each hour writes 420 codewords. The garbage of a round lasts for up to two sweep intervals of 10 rounds.
    let max_bytes = (UNIT_COUNT + 21 * (lost_free_count + 1)) * CODEWORD_BYTES;
    assert!(hourly_peaks.iter().all(|peak| *peak <= max_bytes), "{hourly_peaks:?} exceed {max_bytes}");
    test.file.close().await.unwrap();
    sleep_seconds(300).await;
    assert_eq!(test.count_stored_bytes(), UNIT_COUNT * CODEWORD_BYTES);
    test.assert_content(&expected).await;
}
