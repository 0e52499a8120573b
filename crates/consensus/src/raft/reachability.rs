//! Finds a leader that nobody can call, or only with small packets. Raft would keep it, because a leader opens its
//! connections itself, and its heartbeats are small.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::watch::WatchReceiver;
use stripefs_rpc::Lane;

use super::Raft;
use super::message::Request;
use super::node::Node;
use super::replica::Replica;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Permits two retransmissions, because a burst of clients can fill the backlog.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
/// Exceeds a jumbo frame.
static ECHO_PAYLOAD: [u8; 10_000] = [0; _];

impl Node {
    /// Returns whether the replica at `address` accepts connections, and packets of any size pass to it and back.
    pub(super) async fn check_link(&self, address: SocketAddr) -> bool {
        let request = Request::Echo(Bytes::from_static(&ECHO_PAYLOAD));
        self.call_replica::<Bytes>(address, Lane::Control, request).await.is_ok()
            && self.check_port(address).await
    }

    async fn check_port(&self, address: SocketAddr) -> bool {
        tokio::time::timeout(CONNECT_TIMEOUT, self.transport.probe_port(address)).await == Ok(true)
    }
}

impl Replica {
    /// Returns once a majority of the voters has failed to call this replica, although it can call them.
    pub(super) async fn wait_until_unreachable(&self, raft: &Raft) {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let (node, membership) = (&self.node, raft.metrics().borrow_watched().membership_config.clone());
            let Some(address) = node.address.or(membership.get_node(&node.id).copied()) else { continue };
            let voters: Vec<_> = membership.voter_ids().collect();
            let mut replies = FuturesUnordered::new();
            for (&id, &recorded_address) in membership.nodes() {
                if id != node.id && voters.contains(&id) {
                    let follower_address = node.get_address(id, recorded_address);
                    // Keeps the connection for log entries open, because no new one may be possible later.
                    let sender = node.clone();
                    self.runtime.spawn(async move {
                        sender
                            .call_replica::<Bytes>(
                                follower_address,
                                Lane::Data(0),
                                Request::Echo(Bytes::new()),
                            )
                            .await
                    });
                    replies.push(async move {
                        let reply = node.call_replica::<bool>(
                            follower_address,
                            Lane::Control,
                            Request::CallBack { address },
                        );
                        // A follower that accepts no connection either would be no better leader.
                        matches!(reply.await, Ok(false)) && node.check_port(follower_address).await
                    });
                }
            }
            let mut failure_count = 0;
            while let Some(has_failed) = replies.next().await {
                failure_count += usize::from(has_failed);
                if failure_count > voters.len() / 2 {
                    return;
                }
            }
        }
    }
}
