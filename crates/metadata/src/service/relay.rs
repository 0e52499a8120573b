//! Carries the requests of a node that cannot reach the leader. Raft keeps a leader that reaches its
//! followers, so one failed link would otherwise stall that node for as long as it lasts.

use std::net::SocketAddr;

use bytes::Bytes;
use stripefs_consensus::ConsensusError;
use stripefs_protocol::Frame;
use stripefs_protocol::metadata::{
    HeartbeatResponse, MetadataError, MetadataRequest, RelayRequest, ServerRequest,
};
use stripefs_rpc::{Lane, Peer};

use super::Replica;
use super::admission::{admit_request, decode_request};
use crate::failure::Result;

impl Replica {
    pub(super) async fn answer_relay_request(&self, peer: &Peer, request: RelayRequest) -> Result<Frame> {
        let create_frame = |header: Bytes| Frame { header, attachments: Vec::new() };
        match request {
            RelayRequest::Forward { leader, request } => {
                let request = admit_request(peer.role, create_frame(request), self.options.squashes_root)?;
                self.forward_request(leader, peer, request).await
            }
            RelayRequest::Deliver { sender_name, request } => {
                let leader = self.get_leader_for_peer(peer).await?;
                // The follower's state may be older than the revocation.
                leader.check_revocation(sender_name.as_str().into()).await?;
                match decode_request(create_frame(request))? {
                    // The leader cannot send to this server either, so it does not count as up.
                    MetadataRequest::Server(ServerRequest::Heartbeat(heartbeat)) => {
                        leader.controller.check_heartbeat_evidence(&heartbeat).await?;
                        let (position, is_registered) =
                            leader.controller.record_relayed_heartbeat(&heartbeat);
                        let response = HeartbeatResponse {
                            is_registered,
                            position,
                            tier: None,
                            membership: None,
                            budgets: Default::default(),
                        };
                        Ok(Frame::encode(&Ok::<_, MetadataError>(response)))
                    }
                    request => leader.answer_request(&sender_name, request).await,
                }
            }
        }
    }

    async fn forward_request(
        &self,
        address: SocketAddr,
        sender: &Peer,
        request: MetadataRequest,
    ) -> Result<Frame> {
        match self.store.get_leader_term() {
            Err(ConsensusError::NotLeader { leader }) if leader == Some(address) => {}
            Err(error) => return Err(error.into()),
            Ok(_) => return Err(MetadataError::NotLeader { leader: None }.into()),
        }
        let request = RelayRequest::Deliver {
            sender_name: sender.name.to_string(),
            request: Frame::encode(&request).header,
        };
        // Raft's heartbeats do not queue behind this lane.
        let reply = self.transport.call_frame(
            address,
            Lane::Data(0),
            Frame::encode(&MetadataRequest::Relay(request)),
        );
        reply.await.map_err(|_| MetadataError::NotLeader { leader: None }.into())
    }
}
