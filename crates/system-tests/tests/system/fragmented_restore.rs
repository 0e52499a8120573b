//! A restore of many small extents, each of which costs a disk as much as a write.

use std::time::Duration;

use futures::future::try_join_all;
use stripefs_client::*;
use stripefs_protocol::metadata::{ArchiveAction, GetMigrations, MigrationPhase, Residency};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

const EXTENT_COUNT: u64 = 20_000;
const EXTENT_INTERVAL: u64 = 16;
const CHANGE_DURATION: Duration = Duration::from_millis(1);

#[tokio::test(start_paused = true)]
async fn reads_and_writes_do_not_wait_for_the_fills_of_a_fragmented_file() {
    let cluster = Cluster::start().await;
    let client = cluster.start_client(WaitPolicy::Forever).0;
    let file = open_striped(&client, 1).await;
    for batch in (0..EXTENT_COUNT).collect::<Vec<_>>().chunks(100) {
        let writes = batch.iter().map(|index| file.write_at(index * EXTENT_INTERVAL, create_data(1, 8)));
        try_join_all(writes).await.unwrap();
    }
    let mut expected = file.read_at(0, usize::MAX).await.unwrap().to_vec();
    let administration = client.get_administration();
    for action in [ArchiveAction::Archive, ArchiveAction::Release] {
        let id = administration.start_archive_action(file.get_id(), action, None).await.unwrap();
        sleep_seconds(10).await;
        let reports = administration.call(GetMigrations { ids: vec![id], waits: true }).await.unwrap();
        assert_eq!(reports[0].phase, MigrationPhase::Finished);
    }

    cluster.change_durations.iter().for_each(|duration| *duration.lock() = CHANGE_DURATION);
    let mut write_count = 0;
    while client.get_archive_state(file.get_id()).await.unwrap().residency != Residency::Online {
        let start_time = Instant::now();
        assert!(file.read_at(0, usize::MAX).await.unwrap() == expected);
        write_count += 1;
        let offset = write_count * 997 % expected.len();
        file.write_at(offset as u64, create_data(2, 1)).await.unwrap();
        expected[offset] = 2;
        assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
        // Storing each extent once takes 20 s.
        assert!(write_count < 30, "the restore stores extents repeatedly");
        sleep(Duration::from_secs(1)).await;
    }
    assert!(write_count > 5, "the fill took only {write_count} writes");
    assert!(file.read_at(0, usize::MAX).await.unwrap() == expected);
}
