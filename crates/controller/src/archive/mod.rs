//! The archive tier. `docs/archive.md` describes it.

pub mod tier;

use std::net::SocketAddr;

use stripefs_protocol::metadata::ServerState;

use crate::Controller;

impl Controller {
    /// Returns the names and addresses of the storage servers that send heartbeats.
    fn list_live_servers(&self) -> Vec<(String, SocketAddr)> {
        let cluster = self.cluster.read();
        let servers = cluster.servers.values().filter(|server| {
            server.is_up && !cluster.is_suspect(server) && server.record.state != ServerState::Removed
        });
        servers.map(|server| (server.record.name.clone(), server.record.address)).collect()
    }
}
