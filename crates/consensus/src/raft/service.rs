//! Answers the requests of other replicas, on the port of the metadata service.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use openraft::LogIdOptionExt;
use openraft::raft::StreamAppendResult;
use serde::Serialize;
use stripefs_protocol::Frame;
use stripefs_rpc::{Peer, Responder, Role, Service};

use super::message::{MARKER, RaftRequest, Refusal, Request, VERSION};
use super::replica::Replica;
use super::state::{FileChunk, SnapshotData, SnapshotReceiver};
use super::{Metrics, Raft, Types, Vote};

/// A follower accepts no entry while it has more committed bytes than this to apply.
const MAX_BACKLOG_SIZE: usize = 256 << 10;
/// A snapshot transfer that makes no progress for this long is abandoned.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct IncomingTransfer {
    id: u64,
    next_index: u64,
    last_chunk_time: Instant,
    receiver: SnapshotReceiver,
}

pub(super) struct Router {
    pub(super) replica: Weak<Replica>,
    pub(super) inner: Arc<dyn Service>,
}

impl Service for Router {
    fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder) {
        if peer.role != Role::Server || request.header.first() != Some(&MARKER) {
            return self.inner.clone().handle_call(peer, request, responder);
        }
        if let Some(replica) = self.replica.upgrade() {
            replica.runtime.clone().spawn(async move {
                let reply = replica.handle_frame(request).await;
                responder.respond_with_frame(
                    reply.unwrap_or_else(|refusal| Frame::encode(&Err::<(), _>(refusal))),
                );
            });
        }
    }

    fn handle_message(self: Arc<Self>, peer: &Peer, message: Frame) {
        self.inner.clone().handle_message(peer, message);
    }
}

fn encode_reply(result: Result<impl Serialize, impl std::fmt::Display>) -> Result<Frame, Refusal> {
    Ok(Frame::encode(&Ok::<_, Refusal>(result.map_err(Refusal::from_cause)?)))
}

impl Replica {
    async fn handle_frame(self: Arc<Self>, frame: Frame) -> Result<Frame, Refusal> {
        if frame.header.get(1) != Some(&VERSION) {
            return Err(Refusal::UnsupportedVersion { supported: VERSION });
        }
        if self.is_stopped() {
            return Err(Refusal::from_cause("the replica has stopped"));
        }
        let (_, _, request): (u8, u8, Request) = frame.decode().map_err(Refusal::from_cause)?;
        let node = self.node.clone();
        match request {
            Request::Probe { sender, sender_address, fenced } => {
                let reply = encode_reply(node.answer_probe(&fenced).await);
                self.runtime.spawn(async move {
                    if let Some(address) = sender_address {
                        node.locate_member(sender, address).await;
                    }
                    node.resolve_fence(sender).await
                });
                reply
            }
            Request::CallBack { address } => {
                Ok(Frame::encode(&Ok::<_, Refusal>(node.check_link(address).await)))
            }
            Request::Echo(payload) => Ok(Frame::encode(&Ok::<_, Refusal>(payload))),
            Request::Raft { target, .. } if target != node.id => Err(Refusal::WrongTarget(node.id)),
            Request::Raft { request, .. } => {
                let raft = self.raft.get().ok_or_else(|| Refusal::from_cause("the replica is starting"))?;
                let leader_id = request.get_vote().leader_id;
                node.resolve_fence(leader_id.node_id).await;
                node.check_fence(leader_id)?;
                let reply = self.handle_raft_request(raft, request).await?;
                // The probe that set a fence meanwhile may have missed this request's effect.
                node.check_fence(leader_id)?;
                Ok(reply)
            }
        }
    }

    async fn handle_raft_request(&self, raft: &Raft, request: RaftRequest) -> Result<Frame, Refusal> {
        match request {
            RaftRequest::Vote(request) | RaftRequest::PreVote(request)
                if request.last_log_id < self.node.get_required_log_id() =>
            {
                Err(Refusal::from_cause(
                    "the candidate lacks entries that this replica may have acknowledged",
                ))
            }
            RaftRequest::Vote(request) => encode_reply(raft.vote(request).await),
            RaftRequest::PreVote(request) => encode_reply(raft.pre_vote(request).await),
            RaftRequest::Append(mut request) => {
                // openraft remembers a commit of entries that it lacks. If the probe's override then drops
                // them, it would take their replacements for committed.
                let last_sent = request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id);
                let is_consecutive = request.prev_log_id <= self.node.storage.get_last_log_id();
                request.leader_commit = request.leader_commit.min(last_sent).filter(|_| is_consecutive);
                if !request.entries.is_empty() {
                    self.wait_for_apply(raft).await?;
                }
                let result = raft.append_entries(request).await;
                encode_reply(result.map(|result| -> StreamAppendResult<Types> { result.map_err(Into::into) }))
            }
            RaftRequest::TransferLeader(request) => encode_reply(raft.handle_transfer_leader(request).await),
            RaftRequest::Snapshot { vote, transfer_id, index, chunk } => {
                self.receive_snapshot_chunk(raft, vote, transfer_id, index, chunk).await
            }
        }
    }

    /// Keeps the log from running ahead of the state. A replica that is slow to apply then lags in its log
    /// too, so it is neither promoted nor elected while it would need a long time to start serving.
    async fn wait_for_apply(&self, raft: &Raft) -> Result<(), Refusal> {
        let is_current = |metrics: &Metrics| {
            let backlog = metrics.last_applied.next_index()..metrics.local_committed.next_index();
            !self.node.storage.log.exceeds_size(backlog, MAX_BACKLOG_SIZE)
        };
        raft.wait(None)
            .metrics(is_current, "apply committed entries")
            .await
            .map(drop)
            .map_err(Refusal::from_cause)
    }

    async fn receive_snapshot_chunk(
        &self,
        raft: &Raft,
        vote: Vote,
        transfer_id: u64,
        index: u64,
        chunk: Option<FileChunk>,
    ) -> Result<Frame, Refusal> {
        if self
            .node
            .storage
            .log
            .read_hard_state(|state| state.vote)
            .is_some_and(|own| own.leader_id > vote.leader_id)
        {
            return Err(Refusal::from_cause("the snapshot's sender is no longer the leader"));
        }
        let mut slot = self.incoming_transfer.lock().await;
        let receiver = if index == 0 {
            SnapshotReceiver::start(self.node.storage.state.clone())
        } else {
            let transfer =
                slot.take_if(|transfer| (transfer.id, transfer.next_index) == (transfer_id, index));
            transfer.ok_or_else(|| Refusal::from_cause("the snapshot transfer was abandoned"))?.receiver
        };
        let write_error = "cannot store the snapshot";
        match chunk {
            Some(chunk) => {
                let result = receiver.write_chunk(chunk).await.ok_or(write_error);
                let last_chunk_time = Instant::now();
                *slot = Some(IncomingTransfer {
                    id: transfer_id,
                    next_index: index + 1,
                    last_chunk_time,
                    receiver,
                });
                encode_reply(result)
            }
            None => {
                let staged =
                    receiver.finish_snapshot().await.ok_or_else(|| Refusal::from_cause(write_error))?;
                let snapshot = SnapshotData::Received(staged).into_snapshot();
                encode_reply(raft.install_full_snapshot(vote, snapshot).await)
            }
        }
    }

    pub(super) async fn expire_transfers(&self) -> ! {
        loop {
            tokio::time::sleep(TRANSFER_TIMEOUT).await;
            let mut slot = self.incoming_transfer.lock().await;
            slot.take_if(|transfer| transfer.last_chunk_time.elapsed() > TRANSFER_TIMEOUT);
        }
    }
}
