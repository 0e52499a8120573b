//! The storage servers' reports to a restore of the metadata.

use std::sync::Arc;
use std::time::Duration;

use stripefs_engine::MemoryStore;
use stripefs_metadata::restore::{AbsentServers, InventoryService, Obstacle, Restore};
use stripefs_protocol::Frame;
use stripefs_protocol::inventory::{InventoryPart, ReportInventory};
use stripefs_protocol::metadata::{DiskHealth, MetadataRequest, ServerRequest};
use stripefs_rpc::{Peer, Responder, Service};
use stripefs_runtime::{Runtime, VirtualEnvironment};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn a_disk_that_cannot_be_listed_is_named_and_can_be_omitted() {
    let (mut cluster, directory) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let absent = AbsentServers { lost: ["server-1".into()].into(), ..AbsentServers::default() };
    let service = InventoryService::new(
        Runtime::new(VirtualEnvironment::new()),
        Restore::create(directory.path()).unwrap(),
        absent,
    )
    .unwrap();
    cluster.server_links.iter().for_each(|link| link.set_interceptor(|_| Fault::Refuse));
    cluster.replace_services(|_| Some(service.clone()));
    let disk = MemoryStore::new(1);
    disk.set_health(DiskHealth::Failed);
    // No server can register during a restore.
    tokio::time::timeout(Duration::from_secs(10), cluster.restart_server(0, disk)).await.unwrap_err();
    match service.finish_collection() {
        Ok((_, reports)) => assert_eq!(Vec::from_iter(reports.list_unusable_disks()), [("server-1", 1)]),
        Err(Obstacle::Wait(reason) | Obstacle::Refusal(reason)) => {
            panic!("the restore still waits: {reason:?}")
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_asks_for_the_upgrade_of_a_server_that_lists_no_indexes() {
    /// Answers the parts that earlier releases never send.
    struct IndexFilter(Arc<InventoryService>);

    impl Service for IndexFilter {
        fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder) {
            match request.clone().decode() {
                Ok(MetadataRequest::Server(ServerRequest::ReportInventory(ReportInventory {
                    part: InventoryPart::Start(_) | InventoryPart::Indexes(_),
                    ..
                }))) => responder.respond::<ReportInventory>(Ok(())),
                _ => self.0.clone().handle_call(peer, request, responder),
            }
        }

        fn handle_message(self: Arc<Self>, _: &Peer, _: Frame) {}
    }

    let (mut cluster, directory) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let (runtime, restore) =
        (Runtime::new(VirtualEnvironment::new()), Restore::create(directory.path()).unwrap());
    let service = InventoryService::new(runtime, restore, AbsentServers::default()).unwrap();
    cluster.server_links.iter().for_each(|link| link.set_interceptor(|_| Fault::Refuse));
    cluster.replace_services(|_| Some(Arc::new(IndexFilter(service.clone()))));
    let restart = cluster.restart_server(0, MemoryStore::new(1));
    tokio::time::timeout(Duration::from_secs(10), restart).await.unwrap_err();
    let Err(Obstacle::Wait(reason)) = service.finish_collection() else {
        panic!("the restore does not wait")
    };
    assert!(reason.contains(r#"["server-1"] run an earlier release"#), "{reason}");
}
