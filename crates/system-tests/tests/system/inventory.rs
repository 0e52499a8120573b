//! The storage servers' reports to a restore of the metadata.

use std::time::Duration;

use stripefs_engine::MemoryStore;
use stripefs_metadata::restore::{AbsentServers, InventoryService, Obstacle, Restore};
use stripefs_protocol::metadata::DiskHealth;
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
