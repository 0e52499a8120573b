//! Calls each server that sends heartbeats, because those do not show that anybody can connect to it.

use std::net::SocketAddr;
use std::sync::Arc;

use stripefs_layout::ServerId;
use stripefs_planning::cluster::TICK_INTERVAL;
use stripefs_protocol::storage::{ProbeServer, ReadClock};
use stripefs_protocol::timing::SILENCE_TIMEOUT;
use stripefs_rpc::Lane;

use crate::Controller;

pub async fn probe_servers(controller: Arc<Controller>) {
    // Servers are only ever appended to the map.
    let mut server_count = 0;
    loop {
        let new_servers: Vec<_> =
            controller.cluster.read().servers.keys().skip(server_count).copied().collect();
        server_count += new_servers.len();
        new_servers.into_iter().for_each(|id| controller.spawn_monitor(probe_server(controller.clone(), id)));
        controller.runtime.sleep(TICK_INTERVAL).await;
    }
}

async fn probe_server(controller: Arc<Controller>, id: ServerId) {
    let find_process = || {
        let cluster = controller.cluster.read();
        let server = cluster.servers.get(&id).filter(|server| !cluster.is_suspect(server))?;
        server.last_heartbeat_tick.map(|_| (server.record.address, server.record.registration))
    };
    loop {
        let Some((address, registration)) = find_process() else {
            controller.runtime.sleep(TICK_INTERVAL).await;
            continue;
        };
        let is_answered = check_address(&controller, address).await;
        controller.cluster.write().record_probe(id, registration, is_answered);
        controller.runtime.sleep(SILENCE_TIMEOUT / 2).await;
    }
}

/// A fault of only the leader's link must not take a server away from the clients that reach it.
async fn check_address(controller: &Controller, address: SocketAddr) -> bool {
    if controller.call_storage(address, Lane::Control, ReadClock).await.is_ok() {
        return true;
    }
    let Some(relay) = controller.choose_peer(&[address]) else { return false };
    controller.call_storage(relay, Lane::Control, ProbeServer { address }).await == Ok(true)
}
