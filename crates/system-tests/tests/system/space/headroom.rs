//! Only failover, repair and drains keep a part of the headroom.

use stripefs_protocol::metadata::SetCopyCount;

use super::*;

impl Setup {
    /// Returns closed files of `size` bytes each.
    pub(super) async fn write_files(&self, file_count: u64, stripe_count: u32, size: u64) -> Vec<FileId> {
        let mut ids = Vec::new();
        for index in 0..file_count {
            let file = self.create_file(&format!("file-{index}"), stripe_count, &[]).await;
            write_records(&file, size).await.unwrap();
            file.close().await.unwrap();
            ids.push(file.get_id());
        }
        sleep_seconds(20).await;
        ids
    }

    fn sum_stored_bytes(&self, servers: std::ops::Range<usize>) -> u64 {
        self.list_stored_bytes()[servers].iter().sum()
    }

    async fn change_stripe_size(&self, file: FileId, stripe_size: u64) -> MigrationPhase {
        let change =
            ComponentChange { end: MAX_FILE_SIZE, stripe_size: Some(stripe_size), stripe_count: None };
        let administration = self.client.get_administration();
        let id = administration.start_restripe(file, vec![change], Placement::default(), None).await.unwrap();
        self.wait_for_migration(id).await
    }
}

#[tokio::test(start_paused = true)]
async fn partial_overwrites_of_codewords_succeed_and_return_the_headroom() {
    // The shorter writes stay inline. The longer ones are narrow codewords, and free none of the old ones.
    for (length, stride) in [(UNIT / 8, UNIT / 8), (UNIT / 4, UNIT / 2)] {
        let (setup, size) = (Setup::start([32; 7]).await, 4 * MIB);
        for id in setup.write_files(36, 7, size).await.into_iter().take(12) {
            let file = setup.client.open_file(ROOT, id, 6).await.unwrap();
            for offset in (0..size).step_by(stride as usize) {
                let data = create_data(get_record_value(offset / RECORD_BYTES), length);
                assert_eq!(file.write_at(offset, data).await, Ok(()), "length {length}");
            }
            assert_records(&file, size).await;
            file.close().await.unwrap();
        }
        sleep_seconds(60).await;
        assert!(setup.sum_stored_bytes(0..7) < 198 * MIB, "length {length}: {:?}", setup.list_stored_bytes());
    }
}

/// Writes the same records again in short calls, each of which stores whole copies.
async fn overwrite_inline(file: &File, size: u64) {
    for offset in (0..size).step_by(UNIT as usize / 8) {
        let data = create_data(get_record_value(offset / RECORD_BYTES), UNIT / 8);
        assert_eq!(file.write_at(offset, data).await, Ok(()), "offset {offset}");
    }
    assert_records(file, size).await;
}

#[tokio::test(start_paused = true)]
async fn small_overwrites_of_a_file_that_is_larger_than_the_free_space_succeed() {
    let (setup, size) = (Setup::start([16; 7]).await, 64 * MIB);
    let id = setup.write_files(1, 7, size).await[0];
    overwrite_inline(&setup.client.open_file(ROOT, id, 6).await.unwrap(), size).await;
}

#[tokio::test(start_paused = true)]
async fn small_overwrites_succeed_while_a_server_is_stopped() {
    let (setup, size) = (Setup::start([16; 7]).await, 3 * MIB);
    let ids = setup.write_files(setup.get_available_bytes().await * 89 / 100 / size, 7, size).await;
    assert_eq!(setup.list_stop_blockers(0).await, []);
    setup.stop_server(0).await;
    for id in ids {
        let file = setup.client.open_file(ROOT, id, 6).await.unwrap();
        overwrite_inline(&file, size).await;
        file.close().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_larger_than_the_free_space_is_rebuilt_with_a_narrower_code() {
    let setup = Setup::start([16; 6]).await;
    let size = setup.get_available_bytes().await * 95 / 100 / RECORD_BYTES * RECORD_BYTES;
    let id = setup.write_files(1, 6, size).await[0];
    setup.stop_server(0).await;
    sleep_seconds(400).await;
    assert_eq!(setup.count_degraded_objects().await, 0, "{:?}", setup.list_stored_bytes());
    setup.stop_server(1).await;
    assert_records(&setup.client.open_file(ROOT, id, 4).await.unwrap(), size).await;
}

#[tokio::test(start_paused = true)]
async fn a_nearly_full_pool_rebuilds_a_server_with_a_narrower_code_or_on_smaller_servers() {
    for (setup, percent) in
        [(Setup::start([32; 6]).await, 95), (Setup::start([48, 48, 16, 16, 16, 16, 16, 16]).await, 85)]
    {
        let file_count = setup.get_available_bytes().await * percent / 100 / (2 * MIB);
        setup.write_files(file_count, 1, 2 * MIB).await;
        setup.stop_server(0).await;
        sleep_seconds(400).await;
        assert_eq!(setup.count_degraded_objects().await, 0, "{:?}", setup.list_stored_bytes());
    }
}

#[tokio::test(start_paused = true)]
async fn further_copies_are_refused_unless_they_fit_below_the_headroom() {
    let setup = Setup::start([32; 4]).await;
    let (files, administration) =
        (setup.write_files(10, 2, 4 * MIB).await, setup.client.get_administration());
    let add_copy = async |&file: &FileId| {
        administration.call_with_id(|id| SetCopyCount { id, file, old_copy_count: 2, copy_count: 3 }).await
    };
    let errors =
        Vec::from_iter(join_all(files.iter().map(add_copy)).await.into_iter().filter_map(Result::err));
    assert_eq!(errors.len(), 6, "{errors:?}");
    assert!(errors.iter().all(|error| error.to_string().contains("headroom")), "{errors:?}");
    sleep_seconds(20).await;
    assert_eq!((setup.sum_stored_bytes(0..4), setup.count_degraded_objects().await), (96 * MIB, 0));
}

#[tokio::test(start_paused = true)]
async fn a_restripe_needs_spare_bytes_only_for_what_it_adds() {
    let setup = Setup::start([32; 4]).await;
    let (files, administration) =
        (setup.write_files(10, 2, 4 * MIB).await, setup.client.get_administration());
    let add_copy = async |&file: &FileId| {
        let change = stripefs_layout::StripingChange { copy_count: Some(3), ..Default::default() };
        let id = administration.start_conversion(file, change, Placement::default(), None).await.unwrap();
        setup.wait_for_migration(id).await
    };
    let phases = join_all(files.iter().map(add_copy)).await;
    assert_eq!(phases.iter().filter(|phase| **phase == MigrationPhase::Finished).count(), 4, "{phases:?}");
    sleep_seconds(20).await;
    assert_eq!((setup.sum_stored_bytes(0..4), setup.get_available_bytes().await), (96 * MIB, 0));
    assert_eq!(setup.change_stripe_size(files[0], 2 * UNIT).await, MigrationPhase::Finished);
}

#[tokio::test(start_paused = true)]
async fn fragments_of_files_without_a_pool_leave_the_headroom_of_a_small_pool() {
    let setup = Setup::start_with_pools([8, 8, 8, 64, 64, 64, 64], 3).await;
    let files = setup.write_files(8, 4, 8 * MIB).await;
    assert!(setup.sum_stored_bytes(0..3) < 18 * MIB, "{:?}", setup.list_stored_bytes());
    for id in files {
        assert_records(&setup.client.open_file(ROOT, id, 4).await.unwrap(), 8 * MIB).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_leaves_a_pool_that_has_only_its_headroom_left() {
    let setup = Setup::start_with_pools([64, 64, 64, 128, 128], 3).await;
    write_records(&*setup.create_file("resident", 3, &[0, 1, 2]).await, 62 * MIB).await.unwrap();
    sleep_seconds(5).await;
    let placement =
        Placement { servers: vec![ServerId(0), ServerId(3)], first_server: Some(ServerId(3)), pool: None };
    let striping = Some(Striping { placement, ..Striping::new(UNIT, StripeCount::AtMost(1)) });
    let options = OpenOptions { striping, ..OpenOptions::for_creating(0o644) };
    let file = setup.client.open_path(ROOT, "/file", &options).await.unwrap();
    write_records(&file, 10 * MIB).await.unwrap();
    sleep_seconds(20).await;
    assert!(setup.sum_stored_bytes(0..3) < 130 * MIB, "{:?}", setup.list_stored_bytes());
    assert_records(&file, 10 * MIB).await;
}

#[tokio::test(start_paused = true)]
async fn a_file_that_outgrows_its_list_of_servers_stays_in_their_pool() {
    let setup = Setup::start_with_pools([16, 16, 16, 128, 128, 128], 3).await;
    let file = setup.create_file("file", 3, &[0, 1, 2]).await;
    let size = write_until_full(&file).await;
    sleep_seconds(20).await;
    assert_eq!(setup.sum_stored_bytes(3..6), 0, "{:?}", setup.list_stored_bytes());
    assert_records(&file, size).await;
}

#[tokio::test(start_paused = true)]
async fn overwrites_do_not_wait_again_and_again_for_small_targets_that_stay_full() {
    let setup = Setup::start([4, 4, 4, 64, 64, 64]).await;
    let file = setup.create_file("file", 1, &[3, 4, 5, 0, 1, 2]).await;
    write_records(&file, 36 * MIB).await.unwrap();
    let mut wait_time = Duration::ZERO;
    for index in 0..160 {
        // Only the first MiBs have fragments on the small targets, so most of these writes free none there.
        let (offset, start_time) = (index * UNIT + if index % 8 == 0 { 0 } else { 24 * MIB }, Instant::now());
        file.write_at(offset, create_data(1, UNIT)).await.unwrap();
        wait_time += start_time.elapsed();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(wait_time < Duration::from_secs(3), "{wait_time:?}");
}

#[tokio::test(start_paused = true)]
async fn a_running_drain_leaves_the_size_of_its_pool_unchanged() {
    let setup = Setup::start([16; 6]).await;
    setup.write_files(1, 6, 8 * MIB).await;
    let expected_bytes = setup.client.get_capacity().await.unwrap().total_bytes;
    setup.cluster.change_durations.iter().for_each(|duration| *duration.lock() = Duration::from_millis(200));
    setup.drain_servers(&[0]).await;
    sleep_seconds(1).await;
    assert!(setup.list_stored_bytes()[0] > 0);
    assert_eq!(setup.client.get_capacity().await.unwrap().total_bytes, expected_bytes);
}

/// Returns open files and their size. After a stop of server 0, three objects need a replica on the last two servers, each
/// of which has space for one.
async fn fill_pairs_of_servers() -> (Setup, Vec<Arc<File>>, u64) {
    let (setup, size, mut files) = (Setup::start([64; 4]).await, 55 * RECORD_BYTES, Vec::new());
    for (index, capacities) in [[64, 64, 0, 0], [0, 0, 64, 64]].into_iter().cycle().take(6).enumerate() {
        setup.set_capacities(capacities).await;
        files.push(setup.create_file(&format!("file-{index}"), 1, &[]).await);
        write_records(&files[index], RECORD_BYTES).await.unwrap();
    }
    setup.set_capacities([64; 4]).await;
    for file in &files {
        write_records(file, size).await.unwrap();
    }
    sleep_seconds(10).await;
    assert_eq!(setup.list_stop_blockers(0).await, [StopBlocker::NoSpace]);
    (setup, files, size)
}

/// Its assertion shows a known issue. The pause stands for a move that is slower than the overwrites.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "error: NoSpace")]
async fn overwrites_succeed_before_other_replicas_have_moved() {
    let (setup, files, size) = fill_pairs_of_servers().await;
    let pause = |id| stripefs_protocol::metadata::PauseMigrations { id, ids: None, is_paused: true };
    setup.client.get_administration().call_with_id(pause).await.unwrap();
    setup.stop_server(0).await;
    for file in &files {
        assert_eq!(write_records(file, size).await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn other_replicas_move_if_a_replacement_fits_on_no_target() {
    let (setup, files, size) = fill_pairs_of_servers().await;
    setup.stop_server(0).await;
    sleep_seconds(400).await;
    for file in &files {
        assert_eq!(write_records(file, size).await, Ok(()), "{:?}", setup.list_stored_bytes());
    }
    assert_eq!(setup.count_degraded_objects().await, 0, "{:?}", setup.list_stored_bytes());
}

#[tokio::test(start_paused = true)]
async fn the_status_names_a_rebuild_that_lacks_space() {
    for setup in [Setup::start([16; 3]).await, Setup::start([16; 6]).await] {
        write_until_full(&*setup.create_file("file", 6, &[]).await).await;
        setup.stop_server(0).await;
        sleep_seconds(400).await;
        let status = setup.client.get_administration().get_status().await.unwrap().data;
        assert!(
            status.repair_blocker.as_ref().is_some_and(|reason| reason.contains("cannot be rebuilt")),
            "{status:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn writes_to_the_holes_of_a_restriped_file_end_at_the_headroom() {
    let setup = Setup::start([16; 4]).await;
    let file = setup.create_file("file", 4, &[]).await;
    write_records(&file, MIB).await.unwrap();
    file.write_at(64 * MIB, create_data(1, UNIT)).await.unwrap();
    let change = ComponentChange { end: MAX_FILE_SIZE, stripe_size: Some(2 * UNIT), stripe_count: None };
    let administration = setup.client.get_administration();
    administration
        .start_restripe(file.get_id(), vec![change], Placement::default(), Some(UNIT))
        .await
        .unwrap();
    sleep_seconds(2).await;
    let size = write_until_full(&file).await;
    assert!((22 * MIB..26 * MIB).contains(&size), "{size}");
}

#[tokio::test(start_paused = true)]
async fn the_first_write_to_a_released_file_needs_the_space_of_its_restore() {
    let setup = Setup::start([16; 4]).await;
    let id = setup.write_files(1, 4, 4 * MIB).await[0];
    for action in [ArchiveAction::Archive, ArchiveAction::Release] {
        let job = setup.client.get_administration().start_archive_action(id, action, None).await.unwrap();
        assert_eq!(setup.wait_for_migration(job).await, MigrationPhase::Finished);
    }
    sleep_seconds(30).await;
    let filler = setup.create_file("filler", 4, &[]).await;
    write_until_full(&filler).await;
    filler.close().await.expect_err("a close reports the refused write");
    sleep_seconds(5).await;
    let stored_bytes = setup.list_stored_bytes();
    let file = setup.client.open_file(ROOT, id, 6).await.unwrap();
    assert_eq!(write_records(&file, 4 * MIB).await, Err(FileError::NoSpace.into()));
    assert_eq!(setup.list_stored_bytes(), stored_bytes, "the write has taken headroom");
    assert_records(&file, 4 * MIB).await;
    setup.client.unlink_file(ROOT, FileId::ROOT, b"filler").await.unwrap();
    write_records(&file, 4 * MIB).await.unwrap();
    assert_records(&file, 4 * MIB).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_writers_without_a_pool_continue_once_a_small_pool_is_full() {
    let setup = Setup::start_with_pools([8, 8, 8, 128, 128], 3).await;
    let write_file = async |index| {
        let file = setup.create_file(&format!("file-{index}"), 5, &[]).await;
        for offset in (0..8 * MIB).step_by(UNIT as usize) {
            assert_eq!(file.write_at(offset, create_data(1, UNIT)).await, Ok(()));
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    setup.cluster.change_durations.iter().for_each(|duration| *duration.lock() = Duration::from_millis(2));
    join_all((0..8).map(write_file)).await;
}

#[tokio::test(start_paused = true)]
async fn overwrites_keep_their_code_in_a_full_pool_beside_one_with_space() {
    let setup = Setup::start_with_pools([64, 8, 8, 8, 8, 8, 8, 8], 1).await;
    let file = setup.create_file("file", 8, &[]).await;
    let size = write_until_full(&file).await;
    sleep_seconds(5).await;
    let old_bytes = setup.sum_stored_bytes(0..8);
    write_records(&file, size).await.unwrap();
    sleep_seconds(5).await;
    assert!(
        setup.sum_stored_bytes(0..8) < old_bytes + 4 * MIB,
        "{old_bytes}: {:?}",
        setup.list_stored_bytes()
    );
}

/// Returns whether the stop of a server was approved. Has its own runtime, because a cluster's tasks run until that ends.
#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn check_stop_of_coded_pool<const N: usize>(file_count: u64, stripe_count: u32, percent: u64) -> bool {
    let setup = Setup::start([16; N]).await;
    let size = setup.get_available_bytes().await * percent / 100 / file_count;
    setup.write_files(file_count, stripe_count, size / RECORD_BYTES * RECORD_BYTES).await;
    if !setup.list_stop_blockers(0).await.is_empty() {
        return false;
    }
    setup.stop_server(0).await;
    sleep_seconds(400).await;
    assert_eq!(setup.count_degraded_objects().await, 0, "{N} servers, {file_count} files, {percent}%");
    true
}

#[test]
fn a_stop_is_approved_only_if_the_rebuild_of_whole_shards_ends() {
    assert!(check_stop_of_coded_pool::<6>(1, 8, 95));
    assert!(check_stop_of_coded_pool::<8>(3, 8, 86));
    check_stop_of_coded_pool::<8>(1, 8, 86);
    check_stop_of_coded_pool::<7>(1, 8, 95);
    check_stop_of_coded_pool::<8>(3, 1, 90);
}

#[tokio::test(start_paused = true)]
async fn small_open_files_do_not_change_the_approval_of_a_stop() {
    let setup = Setup::start([60; 3]).await;
    setup.write_files(16, 1, 3 * MIB).await;
    let mut files = Vec::new();
    for index in 0..300 {
        files.push(setup.create_file(&format!("log-{index}"), 1, &[]).await);
        files[index].write_at(0, create_data(1, 100)).await.unwrap();
    }
    sleep_seconds(1).await;
    for server in 0..3 {
        assert_eq!(setup.list_stop_blockers(server).await, [], "server = {server}");
    }
}
