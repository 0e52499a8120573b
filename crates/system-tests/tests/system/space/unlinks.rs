//! Writes in a full pool just after an unlink, or another call that frees space.

use stripefs_protocol::metadata::SetCopyCount;

use super::*;

/// Returns the file "old", which fills the pool, and a file that has objects only if `has_objects`.
async fn fill_pool(setup: &Setup, has_objects: bool) -> [Arc<File>; 2] {
    let old = setup.create_file("old", 4, &[]).await;
    let written = setup.create_file("written", 1, &[]).await;
    written.write_at(0, create_data(1, 1)).await.unwrap();
    let mut size = write_until_full(&old).await;
    // The first refusal can precede the last report of the usage.
    sleep_seconds(5).await;
    while old.write_at(size, create_data(1, RECORD_BYTES)).await.is_ok() {
        size += RECORD_BYTES;
    }
    sleep_seconds(15).await;
    [old, if has_objects { written } else { setup.create_file("new", 1, &[]).await }]
}

async fn measure_refusal(file: &File) -> Duration {
    let start_time = Instant::now();
    assert_eq!(write_records(file, 4 * MIB).await.unwrap_err().get_errno(), libc::ENOSPC);
    start_time.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_for_the_space_of_an_unlinked_file() {
    for (is_coded, has_objects) in [(false, false), (false, true), (true, false), (true, true)] {
        let setup = if is_coded { Setup::start([16; 6]).await } else { Setup::start([16; 4]).await };
        let [old, new] = fill_pool(&setup, has_objects).await;
        setup.client.unlink_file(ROOT, FileId::ROOT, b"old").await.unwrap();
        let close = async {
            sleep_seconds(1).await;
            old.close().await
        };
        let (result, _) = tokio::join!(write_records(&new, 4 * MIB), close);
        assert_eq!(result, Ok(()), "is_coded={is_coded}, has_objects={has_objects}");
    }
}

#[tokio::test(start_paused = true)]
async fn unlinks_of_files_that_stay_open_delay_enospc_only_until_its_timeout() {
    for has_objects in [false, true] {
        let setup = Setup::start([16; 4]).await;
        let names = Vec::from_iter((0..10).map(|index| format!("file-{index}")));
        let files = join_all(names.iter().map(|name| setup.create_file(name, 1, &[]))).await;
        for file in &files {
            file.write_at(0, create_data(1, 1)).await.unwrap();
        }
        let [_old, new] = fill_pool(&setup, has_objects).await;
        let unlink_files = async {
            for name in &names {
                setup.client.unlink_file(ROOT, FileId::ROOT, name.as_bytes()).await.unwrap();
                sleep_seconds(1).await;
            }
        };
        let delayed_refusal = async {
            sleep_seconds(1).await;
            // A mount serializes appends and the batches of a write-back, so one call can wait for several refusals.
            measure_refusal(&new).await + measure_refusal(&new).await + measure_refusal(&new).await
        };
        let ((), duration) = tokio::join!(unlink_files, delayed_refusal);
        assert!(duration < Duration::from_secs(5), "has_objects={has_objects}: {duration:?}");
        sleep_seconds(4).await;
        assert!(measure_refusal(&new).await < Duration::from_secs(1), "has_objects={has_objects}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_for_the_second_of_two_unlinks() {
    let setup = Setup::start([16; 4]).await;
    let [old, new] = fill_pool(&setup, false).await;
    setup.client.unlink_file(ROOT, FileId::ROOT, b"written").await.unwrap();
    sleep_seconds(4).await;
    setup.client.unlink_file(ROOT, FileId::ROOT, b"old").await.unwrap();
    let close = async {
        sleep_seconds(1).await;
        old.close().await
    };
    let (result, _) = tokio::join!(write_records(&new, 4 * MIB), close);
    assert_eq!(result, Ok(()), "the write has not waited for the deletion");
}

#[tokio::test(start_paused = true)]
async fn frequent_deletions_delay_consecutive_refusals_only_once() {
    let setup = Setup::start([16; 4]).await;
    let names = Vec::from_iter((0..50).map(|index| format!("file-{index}")));
    for name in &names {
        let file = setup.create_file(name, 1, &[]).await;
        file.write_at(0, create_data(1, 1)).await.unwrap();
        file.close().await.unwrap();
    }
    let [_old, new] = fill_pool(&setup, true).await;
    let unlink_files = async {
        for name in &names {
            setup.client.unlink_file(ROOT, FileId::ROOT, name.as_bytes()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
    };
    let refusals = async { measure_refusal(&new).await + measure_refusal(&new).await };
    let ((), duration) = tokio::join!(unlink_files, refusals);
    assert!(duration < Duration::from_secs(5), "the waits for deletions have added up to {duration:?}");
}

#[tokio::test(start_paused = true)]
async fn an_unlinked_file_delays_enospc_only_once_it_is_closed() {
    for has_objects in [false, true] {
        let setup = Setup::start([16; 4]).await;
        let [old, new] = fill_pool(&setup, has_objects).await;
        setup.client.unlink_file(ROOT, FileId::ROOT, b"old").await.unwrap();
        sleep_seconds(60).await;
        assert!(measure_refusal(&new).await < Duration::from_secs(1), "has_objects={has_objects}");
        old.close().await.expect_err("a close reports the refused write");
        assert_eq!(write_records(&new, 4 * MIB).await, Ok(()), "has_objects={has_objects}");
    }
}

/// Returns a closed file of 4 MiB with `copy_count` copies, and an open one. Their pool is full, and each change of a disk takes
/// `change_duration`.
async fn fill_pool_beside_file(
    setup: &Setup,
    copy_count: u8,
    change_duration: Duration,
) -> (FileId, Arc<File>) {
    let file = setup.write_files(1, 4, 4 * MIB).await[0];
    set_copy_count(setup, file, 2, copy_count).await;
    sleep_seconds(30).await;
    let [_, new] = fill_pool(setup, true).await;
    measure_refusal(&new).await;
    setup.cluster.change_durations.iter().for_each(|duration| *duration.lock() = change_duration);
    (file, new)
}

async fn set_copy_count(setup: &Setup, file: FileId, old_copy_count: u8, copy_count: u8) {
    let create_request = |id| SetCopyCount { id, file, old_copy_count, copy_count };
    setup.client.get_administration().call_with_id(create_request).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_for_the_space_of_dropped_copies() {
    let setup = Setup::start([16; 4]).await;
    let (file, new) = fill_pool_beside_file(&setup, 4, Duration::from_millis(200)).await;
    set_copy_count(&setup, file, 4, 2).await;
    assert_eq!(new.write_at(8 * MIB, create_data(1, RECORD_BYTES)).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_for_the_deletions_of_an_earlier_leader() {
    let setup = Setup::start([16; 4]).await;
    let (_, new) = fill_pool_beside_file(&setup, 2, Duration::from_millis(700)).await;
    setup.client.unlink_file(ROOT, FileId::ROOT, b"file-0").await.unwrap();
    // The replicas are retired by then, and the slow disks still have them.
    tokio::time::sleep(Duration::from_millis(300)).await;
    setup.cluster.consensus.set_leader(None, Default::default());
    tokio::time::sleep(Duration::from_millis(10)).await;
    setup.cluster.consensus.set_leader(Some(0), Default::default());
    assert_eq!(new.write_at(8 * MIB, create_data(1, RECORD_BYTES)).await, Ok(()));
}

/// Its assertion shows a known issue.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "NoSpace")]
async fn a_write_waits_for_a_file_that_was_unlinked_just_before_a_leader_change() {
    let setup = Setup::start([16; 4]).await;
    let (_, new) = fill_pool_beside_file(&setup, 2, Duration::from_millis(700)).await;
    setup.client.unlink_file(ROOT, FileId::ROOT, b"file-0").await.unwrap();
    setup.cluster.consensus.set_leader(None, Default::default());
    tokio::time::sleep(Duration::from_millis(10)).await;
    setup.cluster.consensus.set_leader(Some(0), Default::default());
    assert_eq!(new.write_at(8 * MIB, create_data(1, RECORD_BYTES)).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_for_the_space_of_a_truncate() {
    for is_sealed in [false, true] {
        let setup = Setup::start([16; 4]).await;
        let [mut old, new] = fill_pool(&setup, true).await;
        if is_sealed {
            old.close().await.expect_err("a close reports the refused write");
            sleep_seconds(30).await;
            old = setup.client.open_file(ROOT, old.get_id(), 6).await.unwrap().into();
        }
        old.set_size(100 * MIB).await.unwrap();
        assert!(measure_refusal(&new).await < Duration::from_secs(1), "is_sealed={is_sealed}");
        old.set_size(MIB).await.unwrap();
        assert_eq!(write_records(&new, 4 * MIB).await, Ok(()), "is_sealed={is_sealed}");
    }
}
