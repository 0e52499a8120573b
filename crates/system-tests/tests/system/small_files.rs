//! The requests and waits that small files and directory trees need.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use stripefs_client::*;
use stripefs_protocol::metadata::MetadataRequest;

use crate::cache::{count_requests, start_clients};
use crate::fixture::*;

const FILE_SIZE: u64 = 3901;

async fn create_small_file(client: &Client, path: &str) -> File {
    let file = client.open_path(ROOT, path, &OpenOptions::for_creating(0o644)).await.unwrap();
    file.write_at(0, create_data(1, FILE_SIZE)).await.unwrap();
    file
}

async fn is_sealed(client: &Client, name: &str) -> bool {
    client.look_up_inexact(ROOT, FileId::ROOT, name.as_bytes()).await.unwrap().is_exact
}

#[tokio::test(start_paused = true)]
async fn an_idle_file_is_sealed_one_delay_after_its_last_close_also_under_a_new_leader() {
    for restarts_leader in [false, true] {
        let cluster = Cluster::start().await;
        let (client, _) = cluster.start_client(WaitPolicy::Timeout);
        let (open_file, closed_file) =
            (create_small_file(&client, "/open").await, create_small_file(&client, "/closed").await);
        sleep_seconds(30).await;
        closed_file.close().await.unwrap();
        if restarts_leader {
            cluster.restart_metadata();
        }
        sleep_seconds(4).await;
        assert!(!is_sealed(&client, "closed").await);
        sleep_seconds(if restarts_leader { 12 } else { 3 }).await;
        assert!(is_sealed(&client, "closed").await && !is_sealed(&client, "open").await);
        open_file.close().await.unwrap();
        sleep_seconds(7).await;
        assert!(is_sealed(&client, "open").await);
    }
}

#[tokio::test(start_paused = true)]
async fn the_seal_of_a_closed_file_needs_no_request_from_its_creator() {
    let cluster = Cluster::start().await;
    let (observer, client, link) = start_clients(&cluster).await;
    create_small_file(&client, "/small").await.close().await.unwrap();
    sleep_seconds(1).await;
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    link.set_interceptor(move |request| {
        let is_counted = matches!(request, Request::Metadata(MetadataRequest::Layout(_)));
        counter.fetch_add(is_counted.into(), Ordering::Relaxed);
        Fault::None
    });
    sleep_seconds(8).await;
    assert!(is_sealed(&observer, "small").await);
    assert_eq!(request_count.load(Ordering::Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn a_scan_of_a_tree_needs_two_requests_per_directory() {
    const DIRECTORY_COUNT: usize = 8;
    let cluster = Cluster::start().await;
    let (writer, reader, link) = start_clients(&cluster).await;
    for index in 0..DIRECTORY_COUNT {
        writer.create_path(ROOT, format!("/{index}"), 0o755, NewFile::Directory).await.unwrap();
        for name in ["a", "b", "c"] {
            let new_file = NewFile::Regular { striping: None };
            writer.create_path(ROOT, format!("/{index}/{name}"), 0o644, new_file).await.unwrap();
        }
    }
    sleep_seconds(2).await;
    let scan_directory = async |directory| {
        let mut children = Vec::new();
        for entry in reader.list_directory(ROOT, directory, false).await.unwrap() {
            children.push(reader.look_up_name(ROOT, directory, &entry.name.0).await.unwrap());
        }
        children
    };
    let children = scan_directory(FileId::ROOT).await;
    let take_count = count_requests(&link);
    for child in children.iter().filter(|child| child.kind == FileKind::Directory) {
        let first_page = stripefs_protocol::metadata::ReadDirectory {
            user: ROOT.clone(),
            directory: child.file,
            after: 0,
            max_entry_count: 1024,
            includes_attributes: false,
            permit: None,
        };
        assert!(reader.open_directory(first_page).await.unwrap().is_some());
        assert_eq!(scan_directory(child.file).await.len(), 3);
    }
    assert_eq!(take_count(), 2 * DIRECTORY_COUNT);
}
