//! Path resolution and directory listings.

use std::sync::Arc;

use futures::future::try_join_all;
use stripefs_client::*;
use stripefs_protocol::metadata::{LayoutRequest, MetadataRequest};
use stripefs_protocol::{CapabilityKey, Frame};
use stripefs_rpc::{Peer, Responder, Service};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn paths_follow_symbolic_links() {
    let cluster = Cluster::start().await;
    let (client, _) = cluster.start_client(WaitPolicy::Timeout);
    client.create_path(ROOT, "/run/", 0o755, NewFile::Directory).await.unwrap();
    for (path, target) in [("/latest", "run"), ("/run/output", "/latest/../run/data"), ("/loop", "loop")] {
        client.create_path(ROOT, path, 0o777, NewFile::SymbolicLink { target: target.into() }).await.unwrap();
    }
    let file = client.open_path(ROOT, "latest//output", &OpenOptions::for_creating(0o644)).await.unwrap();
    assert_eq!(client.resolve_path(ROOT, "/run/data").await, Ok(file.get_id()));
    assert_eq!(client.resolve_path(ROOT, "/").await, Ok(FileId::ROOT));
    for (path, expected) in [
        ("", FileError::NotFound),
        ("/missing/data", FileError::NotFound),
        ("/loop", FileError::SymbolicLinkLoop),
        ("/run/data/", FileError::NotDirectory),
        ("/run/data/more", FileError::NotDirectory),
    ] {
        assert_eq!(client.resolve_path(ROOT, path).await, Err(expected.into()), "{path:?}");
    }
    let renamed = client.rename_path(ROOT, "/run/data", "/missing/", RenameMode::Replace).await;
    assert_eq!(renamed, Err(FileError::NotDirectory.into()));
    client.remove_path(ROOT, "/latest").await.unwrap();
    assert_eq!(client.remove_path(ROOT, "/run").await, Err(FileError::NotEmpty.into()));
}

#[tokio::test(start_paused = true)]
async fn a_listing_has_the_exact_sizes_of_files_with_writers() {
    let cluster = Cluster::start().await;
    let ((writer, _), (reader, _)) =
        (cluster.start_client(WaitPolicy::Timeout), cluster.start_client(WaitPolicy::Timeout));
    let create_file = async |size: u64| {
        let file = writer.open_path(ROOT, format!("/{size}"), &OpenOptions::for_creating(0o644)).await?;
        file.write_at(0, create_data(1, size)).await.map(|()| file)
    };
    let _files = try_join_all((0..1100).map(create_file)).await.unwrap();
    let entries = reader.list_directory(ROOT, FileId::ROOT, true).await.unwrap();
    assert_eq!(entries.len(), 1100);
    for entry in entries {
        assert_eq!(entry.name.0, entry.attributes.unwrap().size.to_string());
    }
}

#[tokio::test(start_paused = true)]
async fn calls_by_path_survive_the_replacement_of_a_directory() {
    for call_index in 0..7 {
        let cluster = Cluster::start().await;
        let ((client, link), (other, _)) =
            (cluster.start_client(WaitPolicy::Timeout), cluster.start_client(WaitPolicy::Timeout));
        let (reader, writer) = (client.get_file_system(), other.get_file_system());
        for path in ["/current", "/next"] {
            other.create_path(ROOT, path, 0o777, NewFile::Directory).await.unwrap();
        }
        other.create_path(ROOT, "/next/entry", 0o777, NewFile::Directory).await.unwrap();
        // With a known leader, the next request is the lookup of `/current`, which the replacement follows.
        reader.get_attributes("/").await.unwrap();
        link.set_interceptor(|_| Fault::DelayReply(std::time::Duration::from_millis(200)));
        let replacement = async {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            other.rename_path(ROOT, "/next", "/current", RenameMode::Replace).await.unwrap();
        };
        let call = async {
            match call_index {
                0 => reader.list_directory("/current").await.map(drop),
                1 => reader.get_striping("/current").await.map(drop),
                2 => reader.get_attributes("/current/entry").await.map(drop),
                3 => reader.open_file("/current/file", &OpenOptions::for_creating(0o644)).await.map(drop),
                4 => reader.create_directory("/current/directory", 0o777).await.map(drop),
                5 => reader.rename_entry("/current/entry", "/current/renamed", RenameMode::Replace).await,
                _ => reader.remove_entry("/current/entry").await,
            }
        };
        assert_eq!(tokio::join!(call, replacement).0, Ok(()), "call_index={call_index}");
        assert_eq!(writer.get_attributes("/next").await, Err(FileError::NotFound.into()));
    }
}

/// Makes the leader refuse each permit, as a metadata restore does by replacing the key.
struct PermitInvalidator {
    service: Arc<dyn Service>,
}

impl Service for PermitInvalidator {
    fn handle_call(self: Arc<Self>, peer: &Peer, frame: Frame, responder: Responder) {
        let frame = match frame.clone().decode() {
            Ok(MetadataRequest::Layout(LayoutRequest::RenewLayout(mut call))) => {
                let (key, file) = (CapabilityKey([0; 32]), call.request.file);
                call.permit = call.permit.map(|permit| key.sign_permit(file, permit.get_mode()));
                Frame::encode(&MetadataRequest::Layout(LayoutRequest::RenewLayout(call)))
            }
            _ => frame,
        };
        self.service.clone().handle_call(peer, frame, responder);
    }

    fn handle_message(self: Arc<Self>, peer: &Peer, message: Frame) {
        self.service.clone().handle_message(peer, message);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stat_by_path_succeeds_beside_a_handle_with_an_invalid_permit() {
    let cluster = Cluster::start().await;
    let ((client, _), (writer, _)) =
        (cluster.start_client(WaitPolicy::Timeout), cluster.start_client(WaitPolicy::Timeout));
    let options = OpenOptions::for_creating(0o644);
    let written_file = writer.open_path(ROOT, "/log", &options).await.unwrap();
    let _stale_file = client.open_path(ROOT, "/log", &options).await.unwrap();
    written_file.write_at(0, create_data(1, 100)).await.unwrap();
    cluster.replace_services(|service| Some(Arc::new(PermitInvalidator { service })));
    // The stale handle cannot fetch the layout of the generation that this starts.
    written_file.set_size(50).await.unwrap();
    let queries = async {
        assert_eq!(client.stat_path(ROOT, "/log").await.unwrap().size, 50);
        assert_eq!(client.look_up_name(ROOT, FileId::ROOT, b"log").await.unwrap().size, 50);
    };
    tokio::time::timeout(std::time::Duration::from_secs(20), queries).await.unwrap();
}
