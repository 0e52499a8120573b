//! The round trips of the calls that MPI-IO libraries add to a program's writes.

use std::sync::Arc;
use std::time::Duration;

use stripefs_client::*;
use tokio::time::Instant;

use crate::fixture::*;

/// Much longer than the round trips between the servers.
const ROUND_TRIP: Duration = Duration::from_millis(100);

fn delay_replies(link: &Link) {
    link.set_interceptor(|_| Fault::DelayReply(ROUND_TRIP));
}

async fn count_round_trips<T>(call: impl Future<Output = T>) -> (T, u128) {
    let start_time = Instant::now();
    (call.await, start_time.elapsed().as_millis() / ROUND_TRIP.as_millis())
}

/// Returns two clients' handles of a file of `UNIT + 10` bytes that both have written, and the first one's link.
async fn open_shared_file(cluster: &Cluster) -> (Arc<File>, Arc<File>, Arc<Link>) {
    let ((file, link), (other, _)) = (cluster.open_file().await, cluster.open_file().await);
    other.write_at(0, create_data(1, UNIT)).await.unwrap();
    file.write_at(UNIT, create_data(2, 10)).await.unwrap();
    (file, other, link)
}

#[tokio::test(start_paused = true)]
async fn reads_past_the_end_of_a_growing_file_take_one_round_trip() {
    let cluster = Cluster::start().await;
    let (file, other, link) = open_shared_file(&cluster).await;
    assert_eq!(file.read_at(UNIT + 10, 10).await.unwrap(), "");
    delay_replies(&link);
    for size in (2..7).map(|index| index * UNIT + 10) {
        other.write_at(size - 10, create_data(3, 10)).await.unwrap();
        for offset in [size, size + UNIT] {
            assert_eq!(count_round_trips(file.read_at(offset, 10)).await, (Ok(Bytes::new()), 1));
        }
    }
    // Another object has the end, so only a second read proves the hole.
    other.write_at(8 * UNIT, create_data(4, 10)).await.unwrap();
    assert_eq!(count_round_trips(file.read_at(7 * UNIT, 10)).await, (Ok(create_data(0, 10)), 2));
    other.write_at(9 * UNIT, create_data(5, 10)).await.unwrap();
    assert_eq!(count_round_trips(file.read_at(9 * UNIT, 10)).await, (Ok(create_data(5, 10)), 1));
}

#[tokio::test(start_paused = true)]
async fn a_lock_and_an_unlock_take_one_round_trip_each() {
    let cluster = Cluster::start().await;
    let (file, _other, link) = open_shared_file(&cluster).await;
    delay_replies(&link);
    let lock = LockRequest {
        owner: 1,
        pid: 1,
        family: LockFamily::Fcntl,
        kind: LockKind::Exclusive,
        range: 0..UNIT,
    };
    assert_eq!(
        count_round_trips(file.wait_for_lock(lock.clone(), std::future::pending())).await,
        (Ok(()), 1)
    );
    assert_eq!(
        count_round_trips(file.set_lock(LockRequest { kind: LockKind::Unlock, ..lock })).await,
        (Ok(()), 1)
    );
}

#[tokio::test(start_paused = true)]
async fn a_truncate_to_the_same_size_changes_the_times_but_not_the_generation() {
    let cluster = Cluster::start().await;
    let (file, other, _) = open_shared_file(&cluster).await;
    let (before, generation) = (other.get_attributes().await.unwrap(), other.get_generation());
    for size in [0, UNIT, UNIT + 11] {
        assert!(!file.truncate_to_same_size(size).await, "size {size}");
    }
    assert_eq!(other.get_attributes().await.unwrap(), before);
    assert!(file.truncate_to_same_size(UNIT + 10).await);
    let after = other.get_attributes().await.unwrap();
    assert!(after.modification_time > before.modification_time && after.change_time > before.change_time);
    assert_eq!((read_runs(&other).await, other.get_generation()), (vec![(1, UNIT), (2, 10)], generation));
    // Only another client knows the new size.
    other.write_at(2 * UNIT, create_data(3, 10)).await.unwrap();
    assert!(!file.truncate_to_same_size(UNIT + 10).await);
}

#[tokio::test(start_paused = true)]
async fn a_truncate_that_must_clear_a_set_id_bit_goes_to_the_leader() {
    let cluster = Cluster::start().await;
    let (file, other, _) = open_shared_file(&cluster).await;
    other.set_attributes(ROOT, AttributeChanges { mode: Some(0o4755), ..Default::default() }).await.unwrap();
    assert!(!file.truncate_to_same_size(UNIT + 10).await);
}

#[tokio::test(start_paused = true)]
async fn a_truncate_of_a_new_file_to_zero_changes_the_times_but_not_the_generation() {
    let cluster = Cluster::start().await;
    let (file, _) = cluster.open_file().await;
    let (before, generation) = (file.get_attributes().await.unwrap(), file.get_generation());
    file.set_size(0).await.unwrap();
    let (other, _) = cluster.open_file().await;
    assert_eq!(other.get_generation(), generation);
    assert!(other.get_attributes().await.unwrap().modification_time > before.modification_time);
    file.set_size(10).await.unwrap();
    assert_eq!(read_runs(&other).await, [(0, 10)]);
}
