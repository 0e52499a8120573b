//! Pools of coded files that fill up.

mod recode;

use super::*;

impl Setup {
    fn count_stored_bytes(&self) -> u64 {
        self.list_stored_bytes().iter().sum()
    }

    /// Returns which percentage of the offered space `file_count` files get before `ENOSPC`.
    async fn fill_pool(&self, file_count: usize, stripe_count: u32) -> u64 {
        let offered_bytes = self.get_available_bytes().await;
        let fill_file = async |index| {
            let file = self.create_file(&format!("file-{index}"), stripe_count, &[]).await;
            let size = write_until_full(&file).await;
            assert_records(&file, size).await;
            size
        };
        join_all((0..file_count).map(fill_file)).await.iter().sum::<u64>() * 100 / offered_bytes
    }
}

#[tokio::test(start_paused = true)]
async fn large_files_get_the_space_that_is_offered() {
    for (file_count, stripe_count) in [(1, 32), (6, 1)] {
        let percentages = [
            Setup::start([16; 6]).await.fill_pool(file_count, stripe_count).await,
            Setup::start([16; 8]).await.fill_pool(file_count, stripe_count).await,
            Setup::start([8; 16]).await.fill_pool(file_count, stripe_count).await,
            Setup::start([8, 8, 8, 32, 32, 32]).await.fill_pool(file_count, stripe_count).await,
            Setup::start([8, 8, 32, 32, 32, 32, 32, 32]).await.fill_pool(file_count, stripe_count).await,
        ];
        assert!(
            percentages.iter().all(|percent| (90..110).contains(percent)),
            "{file_count} files: {percentages:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_pool_takes_overwrites_and_refused_writes_leave_its_headroom_free() {
    let setup = Setup::start([16; 8]).await;
    let file = setup.create_file("file", 8, &[]).await;
    let size = write_until_full(&file).await;
    write_records(&file, size).await.unwrap();
    sleep_seconds(90).await;
    let expected_bytes = size * 5 / 4;
    assert!(setup.count_stored_bytes() < expected_bytes + 2 * MIB, "{:?}", setup.list_stored_bytes());
    for _ in 0..400 {
        let start_time = Instant::now();
        let error = file.write_at(1 << 30, create_data(1, UNIT)).await.unwrap_err();
        assert_eq!(error.get_errno(), libc::ENOSPC);
        assert!(start_time.elapsed() < Duration::from_secs(1), "{:?}", start_time.elapsed());
    }
    assert!(setup.count_stored_bytes() < expected_bytes + 4 * MIB, "{:?}", setup.list_stored_bytes());
    assert_records(&file, size).await;

    assert!(matches!(file.close().await, Err(Error::EarlierWriteFailed(_))));
    setup.client.unlink_file(ROOT, FileId::ROOT, b"file").await.unwrap();
    sleep_seconds(30).await;
    assert!(setup.cluster.disks.iter().all(|disk| disk.get_usage().replica_count == 0));
    assert_eq!(setup.count_stored_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_headroom_holds_the_rebuilt_shards_of_a_lost_server() {
    for (file_count, stripe_count) in [(3, 8), (4, 8), (12, 1)] {
        let setup = Setup::start([32; 8]).await;
        let size = setup.get_available_bytes().await * 86 / 100 / file_count / RECORD_BYTES * RECORD_BYTES;
        let mut files = Vec::new();
        for index in 0..file_count as usize {
            files.push(setup.create_file(&format!("file-{index}"), stripe_count, &[]).await);
            write_records(&files[index], size).await.unwrap();
        }
        setup.stop_server(0).await;
        sleep_seconds(400).await;
        assert_eq!(
            setup.count_degraded_objects().await,
            0,
            "{file_count} files: {:?}",
            setup.list_stored_bytes()
        );
        for file in &files {
            assert_records(file, size).await;
            assert_eq!(
                write_records(file, size).await,
                Ok(()),
                "{file_count} files: {:?}",
                setup.list_stored_bytes()
            );
        }
        sleep_seconds(10).await;
        let stored_percent = setup.list_stored_bytes()[1..].iter().sum::<u64>() * 100 / (size * file_count);
        assert!(stored_percent <= 130, "{file_count} files store {stored_percent}% of their size");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restripe_leaves_the_offered_space_unchanged_and_a_restore_reserves_its_own() {
    let setup = Setup::start([32; 8]).await;
    let (file, size) = (setup.create_file("file", 8, &[]).await, 22 * MIB);
    let empty_bytes = setup.get_available_bytes().await;
    let assert_used_bytes = async |expected_bytes: u64| {
        let used_bytes = empty_bytes - setup.get_available_bytes().await;
        assert!(
            used_bytes.abs_diff(expected_bytes) < 2 * MIB,
            "{used_bytes}, expected {expected_bytes}: {:?}",
            setup.list_stored_bytes()
        );
    };
    write_records(&file, size).await.unwrap();
    file.close().await.unwrap();
    let (administration, id) = (setup.client.get_administration(), file.get_id());
    let change = ComponentChange { end: MAX_FILE_SIZE, stripe_size: Some(2 * UNIT), stripe_count: None };
    let restripe =
        administration.start_restripe(id, vec![change], Placement::default(), Some(MIB)).await.unwrap();
    for _ in 0..4 {
        sleep_seconds(5).await;
        assert_used_bytes(size).await;
    }
    assert_eq!(setup.wait_for_migration(restripe).await, MigrationPhase::Finished);
    for action in [ArchiveAction::Archive, ArchiveAction::Release] {
        let job = administration.start_archive_action(id, action, None).await.unwrap();
        assert_eq!(setup.wait_for_migration(job).await, MigrationPhase::Finished);
    }
    sleep_seconds(30).await;
    assert_eq!(setup.count_stored_bytes(), 0);
    setup.client.start_restore(id, Some(MIB)).await.unwrap();
    sleep_seconds(5).await;
    assert!(setup.count_stored_bytes() < size);
    assert_used_bytes(size).await;
}

#[tokio::test(start_paused = true)]
async fn the_shards_of_a_deleted_file_are_collected_from_a_disk_that_was_rolled_back() {
    let mut setup = Setup::start([16; 6]).await;
    let file = setup.create_file("file", 1, &[]).await;
    write_records(&file, MIB).await.unwrap();
    let snapshot = setup.cluster.disks[0].take_snapshot();
    assert!(snapshot.get_usage().stored_bytes > 0);
    file.close().await.unwrap();
    setup.client.unlink_file(ROOT, FileId::ROOT, b"file").await.unwrap();
    empty_trash(&setup.client).await;
    sleep_seconds(30).await;
    setup.cluster.restart_server(0, snapshot).await;
    sleep_seconds(30).await;
    assert_eq!(setup.cluster.disks[0].get_usage().replica_count, 0);
}
