//! Detects servers that send heartbeats but accept no connection, as behind a firewall.

use std::net::SocketAddr;

use stripefs_layout::{Epoch, ServerId};

use super::{ClusterMap, Server};

const MAX_FAILED_PROBE_COUNT: u32 = 2;

impl Server {
    pub(super) fn awaits_first_probe(&self) -> bool {
        !self.has_answered_probe && self.failed_probe_count < MAX_FAILED_PROBE_COUNT
    }

    pub(super) fn answers_probes(&self) -> bool {
        self.has_answered_probe && self.failed_probe_count < MAX_FAILED_PROBE_COUNT
    }
}

impl ClusterMap {
    /// Returns a server that has answered its last probe.
    pub fn choose_probed_server(&self, excluded_addresses: &[SocketAddr], seed: u64) -> Option<SocketAddr> {
        let mut others = self.servers.values().filter(|server| {
            !excluded_addresses.contains(&server.record.address)
                && server.has_answered_probe
                && server.failed_probe_count == 0
                && !self.is_suspect(server)
        });
        let index = seed.checked_rem(others.clone().count() as u64)?;
        others.nth(index as usize).map(|server| server.record.address)
    }

    /// Records the result of a call to the process with `registration`.
    pub fn record_probe(&mut self, id: ServerId, registration: Epoch, is_answered: bool) {
        let Some(server) = self.servers.get(&id).filter(|server| server.record.registration == registration)
        else {
            return;
        };
        // Silence has its own detection, and a server that returns from it must not wait for a probe.
        // One heartbeat may have been in flight when its process ended.
        let is_silent = self.is_suspect(server)
            || (server.failed_probe_count > 0 && server.heartbeat_count <= server.probed_heartbeat_count + 1);
        let failed_count = match (is_answered, is_silent || server.heartbeat_count == 0) {
            (true, _) => 0,
            (false, true) => return,
            (false, false) => server.failed_probe_count.saturating_add(1),
        };
        let is_blocked = failed_count >= MAX_FAILED_PROBE_COUNT
            && (server.is_port_blocked || self.are_most_probes_answered());
        let server = &mut self.servers[&id];
        (server.failed_probe_count, server.probed_heartbeat_count) = (failed_count, server.heartbeat_count);
        server.has_answered_probe |= is_answered;
        if !std::mem::replace(&mut server.is_port_blocked, is_blocked) && is_blocked {
            tracing::warn!(
                server = %id, name = ?server.record.name, address = %server.record.address,
                "storage server counts as down: it sends heartbeats, but its address answers no call"
            );
        }
    }

    /// Otherwise the fault more likely is the leader's.
    fn are_most_probes_answered(&self) -> bool {
        let live = self.servers.values().filter(|server| !self.is_suspect(server));
        2 * live.clone().filter(|server| server.failed_probe_count > 0).count() <= live.count()
    }
}
