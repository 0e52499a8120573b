//! Repacks that start by themselves.

use std::time::Duration;

use stripefs_client::*;
use stripefs_layout::{Coding, ServerId};
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::metadata::{ServerState, SetServerState};
use stripefs_protocol::storage::{Mutate, Operation, StorageRequest};
use tokio::time::timeout;

use super::fills::{CLEANUP_SECONDS, SIZE, UNIT_COUNT, create_coding};
use super::{CodedFile, create_pattern};
use crate::fixture::*;

const REPACK_AGE_SECONDS: u64 = 120;
const PACKED_BYTES: u64 = SIZE * 5 / 4;

fn configure_repacks(options: &mut MetadataOptions) {
    options.controller.coding.codes_by_default = true;
    options.controller.repack_age = Duration::from_secs(REPACK_AGE_SECONDS);
    options.controller.min_repack_bytes = UNIT;
}

impl CodedFile {
    async fn close_for_writing(&mut self) {
        self.file = self.client.open_path(ROOT, "/file", &OpenOptions::for_reading()).await.unwrap().into();
    }

    async fn get_first_object(&self) -> ObjectId {
        self.get_grant().await.layout.list_objects().next().unwrap()
    }

    /// Leaves one live byte in each codeword of the previous round.
    async fn overwrite_partly(&self, content: &mut [u8], round: u64) {
        for index in 0..UNIT_COUNT {
            self.overwrite_range(content, round * UNIT_COUNT + index, index * UNIT + round, UNIT - round)
                .await;
        }
    }

    /// Starts a client that is cut off for good at its first request that `is_fatal` accepts.
    async fn open_with_fatal_request(&self, is_fatal: fn(&Operation) -> bool) -> std::sync::Arc<File> {
        let ((file, link), mut is_dead) = (self.cluster.open_file().await, false);
        link.set_interceptor(move |request| {
            is_dead |= matches!(request, Request::Storage(StorageRequest::Mutate(Mutate { operation, .. })) if is_fatal(operation));
            if is_dead { Fault::Refuse } else { Fault::None }
        });
        file
    }

    async fn kill_client_before_its_references(&self) {
        let file = self
            .open_with_fatal_request(|operation| matches!(operation, Operation::WriteReference { .. }))
            .await;
        assert!(
            timeout(Duration::from_secs(1), file.write_at(0, create_pattern(0, 8 * UNIT))).await.is_err()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn partial_overwrites_and_killed_clients_leave_bounded_garbage_and_none_after_the_repack() {
    let (mut setup, mut content) = CodedFile::start_written(create_coding(4, 1), |options| {
        configure_repacks(options);
        options.controller.sweep_interval = Duration::from_secs(10);
    })
    .await;
    let mut peak_bytes = 0;
    for round in 1..=40 {
        setup.overwrite_partly(&mut content, round).await;
        setup.overwrite_range(&mut content, round, round * UNIT / 2, 5000).await;
        setup.kill_client_before_its_references().await;
        peak_bytes = peak_bytes.max(setup.count_stored_bytes());
        // A killed client's layout lock delays the next repack until its session has expired.
        sleep_seconds(20).await;
    }
    // The rounds write 53 times as much. The frozen and the new objects each hold the file and at most three rounds.
    assert!(peak_bytes <= 9 * PACKED_BYTES, "the open file stored {peak_bytes} bytes");
    setup.close_for_writing().await;
    sleep_seconds(2 * REPACK_AGE_SECONDS).await;
    let stored_bytes = setup.count_stored_bytes();
    println!("peak_bytes={peak_bytes} stored_bytes={stored_bytes} packed_bytes={PACKED_BYTES}");
    assert!((PACKED_BYTES..=PACKED_BYTES * 11 / 10).contains(&stored_bytes));
    setup.assert_content(&content).await;
}

#[tokio::test(start_paused = true)]
async fn a_seal_starts_a_repack_only_above_twice_the_expected_bytes() {
    let (mut setup, mut content) = CodedFile::start_written(create_coding(4, 1), configure_repacks).await;
    let first_object = setup.get_first_object().await;
    for index in 0..UNIT_COUNT {
        setup.overwrite_range(&mut content, 2, index * UNIT + UNIT / 4, UNIT * 3 / 4).await;
    }
    setup.close_for_writing().await;
    sleep_seconds(CLEANUP_SECONDS).await;
    assert_eq!(
        (setup.get_first_object().await, setup.count_stored_bytes()),
        (first_object, PACKED_BYTES + SIZE)
    );
    setup.file = open_striped(&setup.client, 3).await;
    for index in 0..UNIT_COUNT {
        setup.overwrite_range(&mut content, 3, index * UNIT + UNIT / 2, UNIT / 2).await;
    }
    setup.close_for_writing().await;
    sleep_seconds(CLEANUP_SECONDS).await;
    assert_eq!(setup.count_stored_bytes(), PACKED_BYTES);
    setup.assert_content(&content).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_file_is_repacked_once_unless_its_user_chose_whole_copies() {
    let cases = [
        (Coding::Automatic, UNIT / 8, 2 * SIZE, PACKED_BYTES),
        (Coding::Automatic, UNIT / 2, SIZE * 3 / 2, PACKED_BYTES),
        (Coding::Automatic, UNIT, PACKED_BYTES, PACKED_BYTES),
        (Coding::Disabled, UNIT, 2 * SIZE, 2 * SIZE),
    ];
    for (coding, record_length, sealed_bytes, old_bytes) in cases {
        let (mut setup, mut content) = CodedFile::start_written(coding, configure_repacks).await;
        for offset in (0..SIZE).step_by(record_length as usize) {
            setup.overwrite_range(&mut content, offset, offset, record_length).await;
        }
        let first_object = setup.get_first_object().await;
        setup.close_for_writing().await;
        sleep_seconds(REPACK_AGE_SECONDS - 10).await;
        assert_eq!(setup.count_stored_bytes(), sealed_bytes, "records of {record_length} bytes");
        let attributes = setup.client.stat_path(ROOT, "/file").await.unwrap();
        sleep_seconds(REPACK_AGE_SECONDS).await;
        assert_eq!(setup.count_stored_bytes(), old_bytes, "records of {record_length} bytes");
        let generation = setup.get_grant().await.capability.generation;
        sleep_seconds(2 * REPACK_AGE_SECONDS).await;
        assert_eq!(setup.get_grant().await.capability.generation, generation, "another repack has run");
        assert_eq!(setup.get_first_object().await, first_object);
        assert_eq!(setup.client.stat_path(ROOT, "/file").await.unwrap(), attributes);
        setup.assert_content(&content).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_cached_size_is_within_the_record_of_a_dead_appender() {
    let (mut setup, _) = CodedFile::start_written(Coding::Automatic, configure_repacks).await;
    setup.file.set_size(0).await.unwrap();
    for _ in 0..UNIT_COUNT {
        setup.file.append_data(create_data(1, UNIT)).await.unwrap();
    }
    let appender =
        setup.open_with_fatal_request(|operation| matches!(operation, Operation::CopyOverflow { .. })).await;
    assert!(timeout(Duration::from_secs(1), appender.append_data(create_data(2, UNIT + 5))).await.is_err());
    setup.close_for_writing().await;
    let (reader, _) = setup.cluster.start_client(WaitPolicy::Timeout);
    reader.enable_cache();
    let mut sizes = Vec::new();
    for _ in 0..2 * REPACK_AGE_SECONDS {
        sizes.push(reader.stat_path(ROOT, "/file").await.unwrap().size);
        sleep_seconds(1).await;
    }
    sizes.dedup();
    assert_eq!(sizes, [SIZE + UNIT + 5]);
}

#[tokio::test(start_paused = true)]
async fn a_drain_narrows_a_chosen_code_until_the_pool_has_grown_again() {
    let (mut setup, content) = CodedFile::start_written(create_coding(4, 1), configure_repacks).await;
    setup.close_for_writing().await;
    for (state, expected_bytes) in
        [(ServerState::Draining, SIZE * 3 / 2), (ServerState::Active, PACKED_BYTES)]
    {
        let request = SetServerState { servers: (0..5).map(ServerId).collect(), state };
        setup.client.get_administration().call(request).await.unwrap();
        sleep_seconds(2 * REPACK_AGE_SECONDS).await;
        assert_eq!((setup.count_coded_bytes().await, setup.count_stored_bytes()), (SIZE, expected_bytes));
        setup.assert_content(&content).await;
    }
}
