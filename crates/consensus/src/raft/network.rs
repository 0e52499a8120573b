//! Sends openraft's requests over the transport.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::{BoxFuture, ready};
use futures::stream::{BoxStream, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, stream_append_sequential};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use openraft::{LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use stripefs_rpc::Lane;
use tokio::sync::Notify;

use super::compaction::COMPACTION_SIZE;
use super::message::{RaftRequest, Refusal, Request};
use super::node::{Node, Storage};
use super::state::{Checkpoint, SnapshotData};
use super::{NodeId, Types, Vote};

impl From<Refusal> for RPCError<Types> {
    fn from(refusal: Refusal) -> Self {
        Self::Unreachable(Unreachable::new(&refusal))
    }
}

pub(super) struct Network(pub(super) Arc<Node>);

impl RaftNetworkFactory<Types> for Network {
    type Network = Connection;

    async fn new_client(&mut self, target: NodeId, address: &SocketAddr) -> Connection {
        Connection { node: self.0.clone(), target, address: *address }
    }
}

#[derive(Default)]
struct TransferProgress {
    sent_size: AtomicUsize,
    chunk_sent: Notify,
}

pub(super) struct Connection {
    node: Arc<Node>,
    target: NodeId,
    address: SocketAddr,
}

impl Connection {
    async fn call_target<T: DeserializeOwned>(&self, lane: Lane, request: RaftRequest) -> Result<T, Refusal> {
        let vote = request.get_vote();
        let address = self.node.get_address(self.target, self.address);
        let result =
            self.node.call_replica(address, lane, Request::Raft { target: self.target, request }).await;
        if vote.committed && matches!(result, Err(Refusal::Fenced)) {
            self.node.resign_leadership(vote.leader_id);
        }
        result
    }

    fn check_candidacy(&self) -> Result<(), Refusal> {
        match self.node.get_required_log_id() {
            Some(log_id) => Err(Refusal::Unavailable(format!("the local log is behind entry {log_id}"))),
            None => Ok(()),
        }
    }

    /// Keeps the entries that the receiver of a snapshot is about to need, from its first answer until the log is much
    /// larger than what it has received.
    async fn delay_compaction(&self, progress: &TransferProgress) -> ! {
        let Storage { log, state, .. } = &self.node.storage;
        progress.chunk_sent.notified().await;
        let transfer_token = state.transfer_token.clone();
        log.wait_for_growth(0, || 4 * COMPACTION_SIZE + progress.sent_size.load(Relaxed)).await;
        drop(transfer_token);
        std::future::pending().await
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        checkpoint: Arc<Checkpoint>,
        progress: &TransferProgress,
    ) -> Result<SnapshotResponse<Types>, Refusal> {
        let transfer_id = rand::random();
        let create_request = |index, chunk| RaftRequest::Snapshot { vote, transfer_id, index, chunk };
        let (mut index, mut chunks) = (0, checkpoint.start_reading());
        loop {
            let chunk = chunks
                .recv()
                .await
                .ok_or_else(|| Refusal::from_cause("the snapshot's reader has stopped"))?;
            let Some(chunk) = chunk.map_err(Refusal::from_cause)? else {
                return self.call_target(Lane::Background, create_request(index, None)).await;
            };
            let size = chunk.1.data.len();
            self.call_target::<()>(Lane::Background, create_request(index, Some(chunk))).await?;
            progress.sent_size.fetch_add(size, Relaxed);
            progress.chunk_sent.notify_one();
            index += 1;
        }
    }
}

impl RaftNetworkV2<Types> for Connection {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let lane = if request.entries.is_empty() { Lane::Control } else { Lane::Data(0) };
        let log = &self.node.storage.log;
        let result: StreamAppendResult<Types> = tokio::select! {
            biased;
            result = self.call_target(lane, RaftRequest::Append(request)) => result?,
            // openraft purges no entry that an unanswered request is followed by.
            () = log.wait_for_growth(log.get_last_log_id().next_index(), || COMPACTION_SIZE) => {
                return Err(Refusal::from_cause("the log has outgrown an unanswered request").into());
            }
        };
        Ok(result.map_err(Into::into))
    }

    /// Omits the requests that only announce a commit, because the next entry would wait for their round trip. That
    /// entry or the next heartbeat announces it too.
    fn stream_append<'s, S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static>(
        &'s mut self,
        requests: S,
        option: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>>
    {
        let mut has_sent_entries = false;
        let is_needed = move |request: &AppendEntriesRequest<Types>| {
            has_sent_entries |= !request.entries.is_empty();
            ready(!has_sent_entries || !request.entries.is_empty())
        };
        stream_append_sequential(self, requests.filter(is_needed), option)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.check_candidacy()?;
        Ok(self.call_target(Lane::Control, RaftRequest::Vote(request)).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.check_candidacy()?;
        if self.node.storage.log.is_election_paused() {
            return Err(Refusal::from_cause("the previous election may still complete").into());
        }
        Ok(self.call_target(Lane::Control, RaftRequest::PreVote(request)).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call_target(Lane::Control, RaftRequest::TransferLeader(request)).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, SnapshotData>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let convert_error = |refusal| StreamingError::Unreachable(Unreachable::new(&refusal));
        let SnapshotData::Local(checkpoint) = snapshot.snapshot else {
            return Err(convert_error(Refusal::from_cause("the snapshot is not installed")));
        };
        let progress = TransferProgress::default();
        tokio::select! {
            closed = cancel => Err(closed.into()),
            never = self.delay_compaction(&progress) => never,
            result = self.send_snapshot(vote, checkpoint, &progress) => result.map_err(convert_error),
        }
    }
}
