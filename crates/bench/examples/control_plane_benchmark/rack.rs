//! The process of one rack of storage servers.

use std::sync::Arc;

use anyhow::Result;
use stripefs_engine::MemoryStore;
use stripefs_local::NodeName;
use stripefs_node::configuration::Configuration;
use stripefs_rpc::{Listener, MetadataClient, TlsTransport};
use stripefs_runtime::Runtime;
use stripefs_storage::{StorageOptions, StorageServer};
use tokio::sync::Notify;

use crate::Arguments;

fn start_disk() -> Arc<MemoryStore> {
    let (store, signal) = (MemoryStore::new(rand::random()), Arc::new(Notify::new()));
    let (disk, waker) = (store.clone(), signal.clone());
    store.set_wake_callback(move || waker.notify_one());
    tokio::spawn(async move {
        loop {
            signal.notified().await;
            disk.flush_changes(usize::MAX);
        }
    });
    store
}

async fn start_server(
    configuration: &Configuration,
    rack_index: usize,
    index: usize,
    target_count: usize,
) -> Result<()> {
    let credential = configuration.load_credential()?;
    let listener = Listener::bind(([127, 0, 1, 1 + rack_index as u8], 0).into(), &credential)?;
    let (runtime, transport) =
        (Runtime::from_tokio(tokio::runtime::Handle::current()), TlsTransport::new(&credential));
    let metadata =
        MetadataClient::new(runtime.clone(), transport.clone(), configuration.resolve_metadata_addresses()?);
    let options = StorageOptions {
        failure_domain: format!("rack-{rack_index}"),
        ..StorageOptions::new(format!("server-{rack_index}-{index}"), listener.get_address())
    };
    let stores = (0..target_count).map(|_| start_disk() as _).collect();
    let server = StorageServer::start(runtime, transport, metadata, options, stores).await?;
    tokio::spawn(listener.serve(server));
    Ok(())
}

/// Prints a line once all servers have registered, and runs until standard input ends.
pub async fn run_rack(arguments: &Arguments, rack_index: usize) -> Result<()> {
    let configuration =
        Configuration::load(&arguments.directory.join("nodes").join(NodeName::for_storage(0).to_string()))?;
    let starts = (0..arguments.rack_size)
        .map(|index| start_server(&configuration, rack_index, index, arguments.target_count));
    futures::future::try_join_all(starts).await?;
    println!("null");
    tokio::task::spawn_blocking(|| std::io::stdin().lines().count()).await?;
    Ok(())
}
