//! A caching client's own changes keep its leases, and another client's end them.

use std::time::Duration;

use stripefs_client::*;
use stripefs_protocol::storage::StorageRequest;
use tokio::time::{Instant, timeout};

use crate::cache::{count_requests, start_clients};
use crate::fixture::*;

async fn create_file(client: &Client, parent: FileId, name: &[u8]) -> File {
    let (file, _) = client.create_file(ROOT, parent, name, 0o644, None, AccessMode::ReadWrite).await.unwrap();
    file.write_at(0, create_data(1, 100)).await.unwrap();
    tokio::time::sleep(Duration::from_millis(1)).await;
    file
}

fn change_mode(mode: u16) -> AttributeChanges {
    AttributeChanges { mode: Some(mode), ..Default::default() }
}

#[tokio::test(start_paused = true)]
async fn copying_a_file_costs_one_request_for_each_change_and_one_for_its_size() {
    let cluster = Cluster::start().await;
    let (other, client, link) = start_clients(&cluster).await;
    let directory = client.create_path(ROOT, "/directory", 0o755, NewFile::Directory).await.unwrap().file;
    let take_count = count_requests(&link);
    for _ in 0..3 {
        let file = create_file(&client, directory, b"temporary").await;
        file.close().await.unwrap();
        let time = Some(TimeChange::At(Timestamp { seconds: 5, nanoseconds: 0 }));
        for changes in
            [AttributeChanges { modification_time: time, ..Default::default() }, change_mode(0o600)]
        {
            let attributes = client.set_attributes(ROOT, file.get_id(), changes, false).await;
            assert_eq!(attributes, other.get_attributes(file.get_id()).await);
        }
        client
            .rename_entry(ROOT, directory, b"temporary", directory, b"copy", RenameMode::Replace)
            .await
            .unwrap();
        for name in [&b"temporary"[..], b"copy"] {
            assert_eq!(
                client.look_up_name(ROOT, directory, name).await,
                other.look_up_name(ROOT, directory, name).await
            );
        }
        assert_eq!(client.get_attributes(directory).await, other.get_attributes(directory).await);
        assert_eq!(take_count(), 5);
    }
}

#[tokio::test(start_paused = true)]
async fn a_creator_sees_its_own_writes_and_those_of_another_client() {
    let cluster = Cluster::start().await;
    let (other, client, _) = start_clients(&cluster).await;
    let file = create_file(&client, FileId::ROOT, b"new").await;
    let other_file = other.open_file(ROOT, file.get_id(), 6).await.unwrap();
    for (size, writer) in (101..).zip([&file, &file, &other_file, &other_file]) {
        assert_eq!(file.get_attributes().await.unwrap().size, size - 1);
        sleep_seconds(1).await;
        writer.append_data(create_data(2, 1)).await.unwrap();
        assert_eq!(file.get_size().await, Ok(size));
        assert_eq!(file.get_attributes().await, other_file.get_attributes().await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_creator_caches_no_size_while_a_dropped_write_can_take_effect() {
    let cluster = Cluster::start().await;
    let (_other, client, link) = start_clients(&cluster).await;
    let file = create_file(&client, FileId::ROOT, b"new").await;
    link.set_interceptor(|request| match request {
        Request::Storage(StorageRequest::Mutate(_)) => Fault::Delay(Duration::from_secs(1)),
        _ => Fault::None,
    });
    timeout(Duration::from_millis(100), file.write_at(100, create_data(2, 1))).await.unwrap_err();
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert_eq!(file.get_attributes().await.unwrap().size, 100);
    sleep_seconds(1).await;
    assert_eq!(file.get_attributes().await.unwrap().size, 101);
}

#[tokio::test(start_paused = true)]
async fn an_own_change_of_the_mode_ends_the_cached_permissions() {
    let cluster = Cluster::start().await;
    let (_other, client, _) = start_clients(&cluster).await;
    let user = &User { uid: 7, gid: 7, supplementary_groups: Vec::new() };
    client.get_attributes(FileId::ROOT).await.unwrap();
    let file = client.look_up_name(user, FileId::ROOT, b"file").await.unwrap().file;
    client.open_file(user, file, 4).await.unwrap();
    client.list_directory(user, FileId::ROOT, false).await.unwrap();
    for file in [file, FileId::ROOT] {
        client.set_attributes(ROOT, file, change_mode(0o700), false).await.unwrap();
    }
    let expected = Some(FileError::AccessDenied.into());
    assert_eq!(client.open_file(user, file, 4).await.err(), expected);
    assert_eq!(client.look_up_name(user, FileId::ROOT, b"file").await.err(), expected);
    assert_eq!(client.list_directory(user, FileId::ROOT, false).await.err(), expected);
}

#[tokio::test(start_paused = true)]
async fn a_change_does_not_wait_for_the_renewal_that_carries_a_deferred_recall() {
    let cluster = Cluster::start().await;
    let (other, client, _) = start_clients(&cluster).await;
    for _ in 0..3 {
        let file = create_file(&client, FileId::ROOT, b"new").await;
        client.unlink_file(ROOT, FileId::ROOT, b"new").await.unwrap();
        let start = Instant::now();
        other.set_attributes(ROOT, file.get_id(), change_mode(0o600), false).await.unwrap();
        assert!(start.elapsed() < Duration::from_millis(100));
        let attributes = file.get_attributes().await.unwrap();
        assert_eq!((attributes.mode, attributes.link_count), (0o600, 0));
    }
}
