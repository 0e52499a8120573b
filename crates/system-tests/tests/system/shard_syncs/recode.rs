//! Rebuilds that rewrite a file in place, because no failure domain can take its lost shard.

use stripefs_protocol::metadata::{ArchiveAction, Residency};
use stripefs_protocol::storage::{CopyPriority, StorageRequest};

use super::repair_priority::create_released_file;
use super::*;

/// What the shards of one file store at 3+1.
const NARROW_BYTES: u64 = UNIT_COUNT * UNIT.div_ceil(3) * 4;

impl Setup {
    /// Returns six servers, on which a file with the default code has a shard each.
    async fn start_narrow() -> (Self, CodedFile) {
        let setup = Self::start_with(6, |_| {}).await;
        let file = setup.create_named_file("/file", Coding::Automatic, Placement::default()).await;
        (setup, file)
    }

    fn delay_server_fragments(&self, delay: Duration) {
        for link in &self.cluster.server_links {
            link.set_interceptor(move |request| match request {
                Request::Storage(StorageRequest::PutFragment(_)) => Fault::Delay(delay),
                _ => Fault::None,
            });
        }
    }

    async fn list_object_ids(&self, file: &CodedFile) -> Vec<ObjectId> {
        let report = self.client.get_striping(file.file.get_id()).await.unwrap();
        let StripingReport::File { layout, .. } = report else { panic!("not a file: {report:?}") };
        layout.list_objects().collect()
    }

    async fn run_archive_action(&self, file: &CodedFile, action: ArchiveAction) {
        let id =
            self.client.get_administration().start_archive_action(file.file.get_id(), action, None).await;
        assert_eq!(self.wait_for_migration(id.unwrap()).await, MigrationPhase::Finished);
    }
}

#[tokio::test(start_paused = true)]
async fn a_recode_keeps_the_objects_the_attributes_the_holes_and_the_archive_copy() {
    let (setup, file) = Setup::start_narrow().await;
    file.file.punch_hole(UNIT..2 * UNIT).await.unwrap();
    file.values.lock()[1] = 0;
    let file = setup.seal_file(file).await;
    setup.run_archive_action(&file, ArchiveAction::Archive).await;
    let get_state =
        async || (setup.list_object_ids(&file).await, setup.client.get_attributes(file.file.get_id()).await);
    let expected = get_state().await;
    setup.destroy_servers(&[0]).await;
    setup.wait_until_redundant().await;
    sleep_seconds(30).await;
    assert_eq!(get_state().await, expected);
    assert_eq!(setup.count_shard_bytes(1..6), NARROW_BYTES / UNIT_COUNT * (UNIT_COUNT - 1));
    setup.assert_redundancy(&file, 1..6).await;
    setup.run_archive_action(&file, ArchiveAction::Release).await;
}

#[tokio::test(start_paused = true)]
async fn a_recode_ends_and_loses_no_write_although_each_of_its_ranges_keeps_changing() {
    let (setup, file) = Setup::start_narrow().await;
    let mut content = file.file.read_at(0, usize::MAX).await.unwrap().to_vec();
    setup.delay_server_fragments(Duration::from_millis(200));
    setup.destroy_servers(&[0]).await;
    let is_running = std::cell::Cell::new(true);
    let writes = async {
        // Each round writes another byte, so no later one hides a lost write.
        for round in (0..UNIT).take_while(|_| is_running.get()) {
            let offsets = (0..UNIT_COUNT).map(|index| index * UNIT + round);
            offsets.clone().for_each(|offset| content[offset as usize] = 0xff);
            let writes = offsets.map(|offset| file.file.write_at(offset, create_data(0xff, 1)));
            futures::future::try_join_all(writes).await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::join!(async { (setup.wait_until_redundant().await, is_running.set(false)) }, writes);
    setup.destroy_servers(&[1]).await;
    assert!(file.file.read_at(0, usize::MAX).await.unwrap() == content);
}

#[tokio::test(start_paused = true)]
async fn readers_and_an_upload_of_a_sealed_file_continue_while_its_codewords_are_freed() {
    let (setup, file) = Setup::start_narrow().await;
    let file = setup.seal_file(file).await;
    let (reader, link) = setup.cluster.start_client(WaitPolicy::Timeout);
    reader.enable_cache();
    link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::ReadFragment(_)) => Fault::Delay(Duration::from_millis(100)),
        _ => Fault::None,
    });
    // The upload's reads outlast the recode of their codewords, and the frees.
    for link in &setup.cluster.server_links {
        link.set_interceptor(|request| match request {
            Request::Storage(StorageRequest::ReadFragment(call))
                if call.priority == Some(CopyPriority::Rebalance) =>
            {
                Fault::Delay(Duration::from_secs(10))
            }
            _ => Fault::None,
        });
    }
    let reads = async {
        let handle = reader.open_file(ROOT, file.file.get_id(), libc::R_OK as u8).await.unwrap();
        for (count, index) in (0..3 * UNIT_COUNT).map(|count| (count / UNIT_COUNT, count % UNIT_COUNT)) {
            let data = handle.read_at(index * UNIT + count * UNIT / 4, 100).await.unwrap();
            assert_eq!(list_runs(&data), [(index as u8 + 1, 100)]);
        }
    };
    let objects = setup.list_object_ids(&file).await;
    let refuse_recodes_from = |first: ObjectId| {
        setup.cluster.metadata_link.as_ref().unwrap().set_interceptor(move |request| match request {
            Request::Storage(StorageRequest::RecodeSelection(call)) if call.recode.object >= first => {
                Fault::Refuse
            }
            _ => Fault::None,
        })
    };
    refuse_recodes_from(objects[0]);
    setup.destroy_servers(&[0]).await;
    sleep_seconds(5).await;
    let repair = async {
        sleep_seconds(1).await;
        // The last object keeps the retired group, whose shards then report the freed fragments as missing.
        refuse_recodes_from(objects[2]);
        sleep_seconds(30).await;
        setup
            .cluster
            .server_links
            .iter()
            .chain(&setup.cluster.metadata_link)
            .for_each(|link| link.clear_interceptor());
        setup.wait_until_redundant().await;
    };
    tokio::join!(reads, repair, setup.run_archive_action(&file, ArchiveAction::Archive));
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_cannot_end_does_not_hold_up_the_rebuild_of_new_writes() {
    let setup = Setup::start(6).await;
    let id = create_released_file(&setup, "/file").await.file.get_id();
    setup.cluster.tier.with_objects(|objects| objects.retain(|key, _| !key.ends_with("/1")));
    let (file, range) =
        (setup.client.open_file(ROOT, id, 6).await.unwrap(), UNIT_COUNT * UNIT..(UNIT_COUNT + 8) * UNIT);
    file.write_at(range.start, create_data(7, 8 * UNIT)).await.unwrap();
    setup.destroy_servers(&[0]).await;
    setup.wait_until_redundant().await;
    assert_ne!(setup.client.get_archive_state(id).await.unwrap().residency, Residency::Online);
    setup.destroy_servers(&[1]).await;
    assert_eq!(list_runs(&file.read_at(range.start, usize::MAX).await.unwrap()), [(7, 8 * UNIT)]);
}

#[tokio::test(start_paused = true)]
async fn a_recode_survives_a_new_leader_and_the_loss_of_a_further_server() {
    let (setup, file) = Setup::start_narrow().await;
    let file = setup.seal_file(file).await;
    setup.delay_server_fragments(Duration::from_secs(2));
    setup.set_state([0], ServerState::Draining).await;
    sleep_seconds(2).await;
    assert_eq!(setup.get_status().await.data.running_migration_count, 1);
    setup.cluster.restart_metadata();
    setup.destroy_servers(&[1]).await;
    setup.wait_until_empty(&[0]).await;
    setup.wait_until_redundant().await;
    setup.assert_redundancy(&file, 2..6).await;
}
