//! Calls under a quota that wait for the report of a close. Those waits have timeouts, so the tests need virtual time.

use std::time::Duration;

use stripefs_client::*;
use stripefs_protocol::metadata::{QuotaSubject, SetQuota};
use tokio::time::{Instant, sleep};

use crate::fixture::*;

/// Returns a mount's client. The directory `/tree` has a limit of 16 units.
async fn start_limited_cluster() -> (Cluster, Client) {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_mount();
    client.enable_cache();
    let tree = client.create_path(ROOT, "/tree", 0o755, NewFile::Directory).await.unwrap();
    let subject = QuotaSubject::Tree(tree.file);
    let build_call = |id| SetQuota { id, subject, limit_bytes: Some(16 * UNIT), limit_file_count: None };
    client.get_administration().call_with_id(build_call).await.unwrap();
    client.open_session().await.unwrap();
    sleep_seconds(3).await;
    (cluster, client)
}

async fn create_file(client: &Client, path: &str, unit_count: u64) -> File {
    let file = client.open_path(ROOT, path, &OpenOptions::for_creating(0o644)).await.unwrap();
    file.write_at(0, create_data(1, unit_count * UNIT)).await.unwrap();
    file
}

async fn create_orphan(client: &Client, unit_count: u64) -> File {
    let file = create_file(client, "/tree/orphan", unit_count).await;
    client.remove_path(ROOT, "/tree/orphan").await.unwrap();
    file
}

#[tokio::test(start_paused = true)]
async fn a_closed_orphan_refuses_no_write_to_another_orphan() {
    let (_cluster, client) = start_limited_cluster().await;
    let (new_file, old_file) = (create_orphan(&client, 0).await, create_orphan(&client, 15).await);
    let close_old_file = async {
        sleep(Duration::from_millis(300)).await;
        old_file.close().await
    };
    tokio::try_join!(new_file.write_at(0, create_data(1, 4 * UNIT)), close_old_file).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_closed_orphan_refuses_no_rename() {
    let (_cluster, client) = start_limited_cluster().await;
    for path in ["/new", "/tree/file"] {
        create_file(&client, path, 10).await.close().await.unwrap();
    }
    let tree = client.resolve_path(ROOT, "/tree").await.unwrap();
    assert_eq!(client.get_quotas(ROOT, tree).await.unwrap().quotas[0].used_bytes, 10 * UNIT);
    client.remove_path(ROOT, "/tree/file").await.unwrap();
    client.rename_path(ROOT, "/new", "/tree/file", RenameMode::Replace).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_rename_is_not_charged_for_a_destination_that_was_just_closed() {
    let (_cluster, client) = start_limited_cluster().await;
    for path in ["/new", "/tree/file"] {
        create_file(&client, path, 10).await.close().await.unwrap();
    }
    client.rename_path(ROOT, "/new", "/tree/file", RenameMode::Replace).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_write_back_waits_once_for_a_close() {
    // The close is expected for 2 s after the unlink, and the timeout of a write-back is 4 s.
    for steps in [[(5000, 0), (0, 1), (0, 0)], [(3500, 0), (0, 1), (0, 0)]] {
        let (_cluster, client) = start_limited_cluster().await;
        let (orphan, file) =
            (create_orphan(&client, 16).await, create_file(&client, "/tree/sparse", 0).await);
        file.allocate_range(0..UNIT, true).await.unwrap();
        // These runs are charged as one merged range, and after its refusal separately.
        let runs = Vec::from_iter((0..100).map(|index| 2 * index..2 * index + 1));
        let write_back = |milliseconds| {
            file.write_back(0, create_data(2, UNIT), runs.clone(), None, Duration::from_millis(milliseconds))
        };
        for (elapsed_milliseconds, expected_seconds) in steps {
            let start_time = Instant::now();
            let result = write_back(elapsed_milliseconds).await;
            assert!(matches!(result, Err(Error::File(FileError::QuotaExceeded))));
            assert_eq!(start_time.elapsed().as_secs(), expected_seconds, "steps={steps:?}");
        }
        orphan.close().await.unwrap();
        write_back(0).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_call_succeeds_just_after_the_close_on_any_client() {
    for (is_rename, is_same_client) in [(false, false), (false, true), (true, false), (true, true)] {
        let (cluster, client) = start_limited_cluster().await;
        let (other_client, _) = cluster.start_mount();
        create_file(&client, "/new", 1).await.close().await.unwrap();
        let file = create_file(&client, "/tree/file", 0).await;
        let orphan = create_orphan(if is_same_client { &client } else { &other_client }, 16).await;
        sleep_seconds(10).await;
        let add_data = async || match is_rename {
            true => client.rename_path(ROOT, "/new", "/tree/new", RenameMode::Replace).await,
            false => file.write_at(0, create_data(1, UNIT)).await,
        };
        assert_eq!(add_data().await, Err(FileError::QuotaExceeded.into()));
        orphan.close().await.unwrap();
        assert_eq!(add_data().await, Ok(()), "is_rename={is_rename}, is_same_client={is_same_client}");
    }
}

/// The kernel writes back the pages of a file with an `F_SETLEASE` lease one at a time.
#[tokio::test(start_paused = true)]
async fn consecutive_refusals_beside_an_open_orphan_share_one_wait() {
    let (_cluster, client) = start_limited_cluster().await;
    let (_orphan, file) = (create_orphan(&client, 16).await, create_file(&client, "/tree/file", 0).await);
    let start_time = Instant::now();
    for index in 0..8 {
        assert_eq!(
            file.write_at(index * UNIT, create_data(1, UNIT)).await,
            Err(FileError::QuotaExceeded.into())
        );
    }
    assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
}
