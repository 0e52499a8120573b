//! Finds members whose address has changed. The membership cannot record that before there is a leader.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use futures::future::join_all;

use super::message::ProbeReply;
use super::node::Node;
use super::{Membership, NodeId};

/// A reply, and the address that it came from.
pub(super) type LocatedReply = (SocketAddr, ProbeReply);

impl Node {
    /// `recorded` is the address of `node_id` in a membership or a fence.
    pub(super) fn get_address(&self, node_id: NodeId, recorded: SocketAddr) -> SocketAddr {
        self.moved_members.lock().get(&node_id).copied().unwrap_or(recorded)
    }

    /// A member that still answers at its known address has not moved: the other process runs on a copy of its disk.
    pub(super) fn record_addresses(&self, membership: &Membership, replies: &[LocatedReply]) {
        for (&node_id, &recorded) in membership.nodes() {
            let known = self.get_address(node_id, recorded);
            let replies = replies.iter().filter(|(_, reply)| reply.node_id == node_id);
            let address = replies.map(|(address, _)| *address).min_by_key(|address| *address != known);
            if let Some(address) = address.filter(|address| *address != known) {
                tracing::info!(node_id, old_address = %known, %address, "a metadata replica has a new address");
                self.moved_members.lock().insert(node_id, address);
            }
        }
    }

    pub(super) async fn send_probes(
        &self,
        addresses: impl IntoIterator<Item = SocketAddr>,
        fenced: &BTreeMap<NodeId, SocketAddr>,
    ) -> Vec<LocatedReply> {
        let mut probes = Vec::new();
        for address in addresses {
            probes.push(async move { Some((address, self.send_probe(address, fenced.clone()).await.ok()?)) });
        }
        join_all(probes).await.into_iter().flatten().collect()
    }

    /// Checks the `address` that the member `node_id` has named as its own.
    pub(super) async fn locate_member(&self, node_id: NodeId, address: SocketAddr) {
        let membership = self.storage.get_membership();
        let known = membership.get_node(&node_id).map(|recorded| self.get_address(node_id, *recorded));
        if let Some(known) = known.filter(|known| *known != address) {
            let mut replies = self.send_probes([known, address], &BTreeMap::new()).await;
            replies.retain(|(_, reply)| reply.node_id == node_id);
            self.record_addresses(&membership, &replies);
        }
    }
}
