//! Conversions, restripes and restores of coded files.

use std::time::Duration;

use stripefs_client::*;
use stripefs_layout::{Coding, Geometry, MAX_FILE_SIZE};
use stripefs_metadata::MetadataOptions;
use stripefs_protocol::metadata::{ArchiveAction, GetMigrations, MigrationPhase};
use stripefs_protocol::storage::StorageRequest;
use tokio::time::sleep;

use super::{CodedFile, FRAGMENT_LENGTH, create_pattern};
use crate::fixture::*;

pub const UNIT_COUNT: u64 = 24;
pub const SIZE: u64 = UNIT_COUNT * UNIT;
/// Covers a seal, a sweep and the deletion of frozen objects.
pub const CLEANUP_SECONDS: u64 = 30;
/// A bandwidth limit at which the background fill copies nothing.
const STOPPED: Option<u64> = Some(1);

pub fn create_coding(data_count: u8, parity_count: u8) -> Coding {
    Coding::Fixed(Geometry { data_count, parity_count })
}

impl CodedFile {
    /// Returns a file of `SIZE` bytes on eight servers, with its content.
    pub async fn start_written(
        coding: Coding,
        configure: impl FnOnce(&mut MetadataOptions),
    ) -> (Self, Vec<u8>) {
        let mut options = MetadataOptions::default();
        options.controller.coding.min_fragment_length = FRAGMENT_LENGTH as u32;
        options.controller.coding.inline_length = 0;
        configure(&mut options);
        let cluster = Cluster::start_sized(8, options, |_, _| {}).await;
        let (client, link) = cluster.start_client(WaitPolicy::Timeout);
        let striping = Some(Striping { coding, ..Striping::new(UNIT, StripeCount::AtMost(3)) });
        let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
        let (file, data) =
            (client.open_path(ROOT, "/file", &options).await.unwrap(), create_pattern(1, SIZE));
        file.write_at(0, data.clone()).await.unwrap();
        (Self { cluster, client, link, file: file.into() }, data.into())
    }

    async fn start_conversion(&self, change: StripingChange, limit: Option<u64>) -> MigrationId {
        let administration = self.client.get_administration();
        administration
            .start_conversion(self.file.get_id(), change, Placement::default(), limit)
            .await
            .unwrap()
    }

    async fn wait_for_fill(&self, id: MigrationId) {
        for _ in 0..120 {
            let request = GetMigrations { ids: vec![id], waits: true };
            let phase = self.client.get_administration().call(request).await.unwrap().remove(0).phase;
            if phase.has_ended() {
                return assert_eq!(phase, MigrationPhase::Finished);
            }
        }
        panic!("migration {id} does not end");
    }

    async fn run_archive_action(&self, action: ArchiveAction) {
        let administration = self.client.get_administration();
        self.wait_for_fill(
            administration.start_archive_action(self.file.get_id(), action, None).await.unwrap(),
        )
        .await;
    }

    pub async fn overwrite_range(&self, content: &mut [u8], seed: u64, offset: u64, length: u64) {
        let data = create_pattern(seed, length);
        content[offset as usize..][..data.len()].copy_from_slice(&data);
        self.file.write_at(offset, data).await.unwrap();
    }

    fn intercept_server_fragments(&self, create_fault: fn() -> Fault) {
        for link in &self.cluster.server_links {
            link.set_interceptor(move |request| match request {
                Request::Storage(StorageRequest::PutFragment(_)) => create_fault(),
                _ => Fault::None,
            });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_converts_between_copies_and_codes_under_a_writer() {
    let (setup, mut content) = CodedFile::start_written(Coding::Disabled, |_| {}).await;
    let conversions = [
        (create_coding(4, 1), None, SIZE * 5 / 4),
        (create_coding(4, 2), None, SIZE * 6 / 4),
        (create_coding(2, 2), None, SIZE * 2),
        (Coding::Disabled, Some(3), SIZE * 3),
    ];
    for (seed, (coding, copy_count, expected_bytes)) in (2..).zip(conversions) {
        let change = StripingChange { components: None, coding: Some(coding), copy_count };
        let id = setup.start_conversion(change, Some(SIZE / 2)).await;
        for index in 0..10 {
            setup.overwrite_range(&mut content, 10 * seed + index, index * 7 % UNIT_COUNT * UNIT, UNIT).await;
            sleep(Duration::from_millis(150)).await;
        }
        setup.wait_for_fill(id).await;
        sleep_seconds(CLEANUP_SECONDS).await;
        setup.assert_content(&content).await;
        assert_eq!(setup.count_coded_bytes().await, if coding == Coding::Disabled { 0 } else { SIZE });
        assert_eq!(setup.count_stored_bytes(), expected_bytes, "{coding:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restripe_decodes_partly_overwritten_codewords_without_one_server() {
    let (setup, mut content) = CodedFile::start_written(create_coding(4, 1), |_| {}).await;
    for index in 0..UNIT_COUNT - 1 {
        setup.overwrite_range(&mut content, 2, index * UNIT + 1000 * index, 100).await;
        setup.overwrite_range(&mut content, 3, index * UNIT + UNIT / 3, index % 2 * UNIT / 2).await;
    }
    setup.file.punch_hole(5000..9000).await.unwrap();
    content[5000..9000].fill(0);
    let shard = setup.list_shards().await.remove(0);
    let component = ComponentChange { end: MAX_FILE_SIZE, stripe_size: Some(4 * UNIT), stripe_count: None };
    setup.start_conversion(vec![component].into(), STOPPED).await;
    sleep_seconds(2).await;
    setup.cluster.stop_server(shard.location.address);
    setup.assert_content(&content).await;
    assert!(setup.get_grant().await.groups.iter().any(|group| group.is_frozen));
}

#[tokio::test(start_paused = true)]
async fn a_lost_codeword_of_a_frozen_object_fails_only_its_reads() {
    let (setup, content) = CodedFile::start_written(create_coding(4, 1), |_| {}).await;
    let (_, object, slice) = setup.list_references().await.remove(0);
    setup.start_conversion(StripingChange::default(), STOPPED).await;
    sleep_seconds(2).await;
    for (key, placement) in slice.reference.list_fragments(object).take(2) {
        let location = setup.get_shard(placement.shard).await.location;
        let transport: std::sync::Arc<dyn stripefs_rpc::Transport> = setup.cluster.server_links[0].clone();
        let call = stripefs_protocol::coding::FreeFragments { parts: Vec::new(), location, keys: vec![key] };
        transport.call(location.address, stripefs_rpc::Lane::Control, call).await.unwrap();
    }
    let error = setup.file.read_at(0, UNIT as usize).await.unwrap_err();
    assert!(error.to_string().contains("too few intact fragments"), "{error}");
    assert!(setup.file.read_at(UNIT, usize::MAX).await.unwrap() == content[UNIT as usize..]);
}

#[tokio::test(start_paused = true)]
async fn a_fill_commits_no_reference_to_fragments_that_a_sweep_has_deleted() {
    let (setup, content) = CodedFile::start_written(create_coding(4, 1), |options| {
        options.controller.sweep_interval = Duration::from_secs(1);
    })
    .await;
    setup.intercept_server_fragments(|| Fault::DelayReply(Duration::from_secs(10)));
    let id = setup.start_conversion(StripingChange::default(), None).await;
    sleep_seconds(15).await;
    setup.intercept_server_fragments(|| Fault::None);
    setup.wait_for_fill(id).await;
    setup.assert_content(&content).await;
    assert_eq!(setup.count_coded_bytes().await, SIZE);
}

#[tokio::test(start_paused = true)]
async fn a_fill_waits_for_unreachable_shards_and_then_stores_whole_copies() {
    for (outage_seconds, expected_coded_bytes) in [(2, SIZE), (60, 0)] {
        let (setup, content) = CodedFile::start_written(create_coding(4, 1), |_| {}).await;
        setup.intercept_server_fragments(|| Fault::Refuse);
        let id = setup.start_conversion(StripingChange::default(), None).await;
        sleep_seconds(outage_seconds).await;
        setup.intercept_server_fragments(|| Fault::None);
        setup.wait_for_fill(id).await;
        setup.assert_content(&content).await;
        assert_eq!(setup.count_coded_bytes().await, expected_coded_bytes);
    }
}

#[tokio::test(start_paused = true)]
async fn a_release_frees_the_shards_and_a_restore_codes_the_file_again() {
    let (setup, mut content) = CodedFile::start_written(create_coding(4, 1), |_| {}).await;
    setup.overwrite_range(&mut content, 2, UNIT + 7, 100).await;
    let connect = setup.cluster.disconnect_server(setup.list_shards().await[0].location.address);
    setup.run_archive_action(ArchiveAction::Archive).await;
    connect();
    setup.run_archive_action(ArchiveAction::Release).await;
    sleep_seconds(CLEANUP_SECONDS).await;
    assert_eq!(setup.count_stored_bytes(), 0);
    assert!(setup.list_shards().await.is_empty());
    tokio::join!(setup.assert_content(&content), setup.assert_content(&content));
    sleep_seconds(CLEANUP_SECONDS).await;
    assert_eq!((setup.count_coded_bytes().await, setup.count_stored_bytes()), (SIZE, SIZE * 5 / 4));
    setup.assert_content(&content).await;
}

#[tokio::test(start_paused = true)]
async fn a_fill_ends_although_its_fragments_take_longer_than_the_sweep_interval() {
    for interval in [500, 20].map(Duration::from_millis) {
        let (setup, content) = CodedFile::start_written(Coding::Disabled, |options| {
            options.controller.sweep_interval = interval
        })
        .await;
        setup.intercept_server_fragments(|| Fault::Delay(Duration::from_secs(1)));
        let change = StripingChange { coding: Some(create_coding(4, 1)), ..StripingChange::default() };
        setup.wait_for_fill(setup.start_conversion(change, None).await).await;
        assert_eq!(setup.count_coded_bytes().await, SIZE);
        setup.assert_content(&content).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_fill_reads_again_from_disks_that_have_returned() {
    let (mut setup, content) = CodedFile::start_written(create_coding(4, 1), |_| {}).await;
    let mut indexes = Vec::new();
    for placement in &setup.list_references().await[0].2.reference.fragments {
        indexes.push(setup.get_server_index(&setup.get_shard(placement.shard).await));
    }
    setup.start_conversion(StripingChange::default(), STOPPED).await;
    sleep_seconds(2).await;
    let StripingReport::File { objects, layout, .. } =
        setup.client.get_striping(setup.file.get_id()).await.unwrap()
    else {
        panic!("expected a file");
    };
    // The backed object gets no new epoch, and the frozen one keeps a copy.
    let first = layout.get_unit(0).unwrap().object.unwrap();
    let backed = objects.iter().find(|object| object.object == first).unwrap();
    let needed = backed.replicas.iter().chain(&objects[0].replicas[..1]);
    indexes.retain(|index| needed.clone().all(|replica| replica.server.0 as usize != *index));
    let disks =
        Vec::from_iter(indexes[..2].iter().map(|&index| (index, setup.cluster.disks[index].take_snapshot())));
    for (index, _) in &disks {
        let empty_disk = stripefs_engine::MemoryStore::new(100 + *index as u128);
        empty_disk.set_capacity(0);
        setup.cluster.restart_server(*index, empty_disk).await;
    }
    sleep_seconds(20).await;
    _ = setup.file.read_at(0, usize::MAX).await;
    for (index, disk) in disks {
        setup.cluster.restart_server(index, disk).await;
    }
    sleep_seconds(1).await;
    setup.assert_content(&content).await;
}

#[tokio::test(start_paused = true)]
async fn reads_during_a_fill_avoid_a_silent_frozen_replica() {
    let (setup, content) = CodedFile::start_written(Coding::Disabled, |_| {}).await;
    let mut content = content.to_vec();
    content.extend(create_pattern(5, 90 * UNIT));
    setup.file.write_at(0, content.clone().into()).await.unwrap();
    let address = setup.get_grant().await.routes[0].primary.address;
    setup.start_conversion(StripingChange::default(), STOPPED).await;
    sleep_seconds(2).await;
    for link in &setup.cluster.server_links {
        link.set_interceptor(move |request| match request {
            Request::Storage(StorageRequest::Fetch(call)) if call.source.address == address => {
                Fault::Delay(Duration::from_secs(600))
            }
            _ => Fault::None,
        });
    }
    let start_time = tokio::time::Instant::now();
    // In descending order, which defeats the read-ahead.
    for (index, expected) in content.chunks(UNIT as usize).enumerate().rev() {
        assert!(setup.file.read_at(index as u64 * UNIT, expected.len()).await.unwrap() == expected);
    }
    assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
}
