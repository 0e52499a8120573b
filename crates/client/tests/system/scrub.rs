//! Corruption that no client reads.

use std::time::Duration;

use stripefs_engine::Store;
use stripefs_metadata::MetadataOptions;

use crate::fixture::{Cluster, UNIT, create_data, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn the_scrub_repairs_either_copy_without_a_read() {
    let cluster = Cluster::start_with(MetadataOptions::default(), |_, options| {
        options.scrub_interval = Duration::from_secs(20)
    })
    .await;
    let (file, _) = cluster.open_file().await;
    let data = create_data(1, UNIT);
    file.write_at(0, data.clone()).await.unwrap();
    sleep_seconds(1).await;
    let mut repair_count = 0;
    for disk in &cluster.disks {
        for stored in disk.list_replicas(None, 16).unwrap().iter().filter(|stored| stored.stored_bytes > 0) {
            disk.corrupt_range(stored.replica, 100..200);
            assert!(disk.read_range(stored.replica, 0..UNIT).is_err());
            sleep_seconds(45).await;
            assert_eq!(disk.read_range(stored.replica, 0..UNIT).unwrap().data.data, data);
            repair_count += 1;
        }
    }
    assert_eq!(repair_count, 2);
}
