//! One term as leader: batches proposals and confirmations until the replica is deposed or resigns.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::errors::{ClientWriteError, ForwardReason};
use openraft::raft::WriteOption;
use openraft::{Instant as _, LinearizerOption, ReadPolicy};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::replica::Replica;
use super::stalled_followers::StalledFollowers;
use super::{BATCH_SIZE, CommandBatch, LeaderId, Metrics, NodeId, Raft};

/// A leader resigns when no quorum has answered a heartbeat for this long. By then the followers have
/// started an election.
const QUORUM_TIMEOUT: Duration = Duration::from_millis(1200);
/// Replaces `QUORUM_TIMEOUT` for a new leader, whose followers must first flush its vote.
const FIRST_QUORUM_TIMEOUT: Duration = Duration::from_secs(10);
/// A leader resigns when its own log lacks an entry that a quorum of its followers has had for this long. They
/// commit without it, but each query that misses its cache would wait for its disk. It also resigns when one query
/// or command has waited this long for its disk.
const OWN_DISK_TIMEOUT: Duration = Duration::from_secs(2);
/// A leader that has asked for a transfer does not campaign for this long. It would win with an entry that its fault has kept
/// from the others.
const ABSTENTION_DURATION: Duration = Duration::from_millis(2500);
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// Further proposals wait with their callers, and are withdrawn if those are dropped.
const MAX_QUEUED_PROPOSAL_COUNT: usize = 8192;

pub(super) struct Proposal {
    pub(super) command: Bytes,
    pub(super) reply: oneshot::Sender<Vec<u8>>,
}

/// The end of the term drops all pending replies.
pub(super) struct Leadership {
    pub(super) term: u64,
    pub(super) proposals: mpsc::Sender<Proposal>,
    pub(super) confirmations: mpsc::UnboundedSender<oneshot::Sender<u64>>,
    /// Held while a membership change is planned and committed.
    pub(super) membership_lock: Mutex<()>,
    pub(super) stalled_followers: parking_lot::Mutex<StalledFollowers>,
}

pub(super) fn get_own_leader_id(metrics: &Metrics) -> Option<LeaderId> {
    let leader_id = metrics.vote.leader_id;
    (metrics.state.is_leader() && metrics.vote.committed && leader_id.node_id == metrics.id)
        .then_some(leader_id)
}

pub(super) fn is_reachable(metrics: &Metrics, node_id: NodeId) -> bool {
    let last_reply = metrics.heartbeat.as_ref().and_then(|times| *times.get(&node_id)?);
    node_id == metrics.id || last_reply.is_some_and(|time| time.elapsed() < QUORUM_TIMEOUT)
}

/// Returns whether a quorum would answer without the leader.
fn has_follower_quorum(metrics: &Metrics) -> bool {
    let voters = || metrics.membership_config.voter_ids();
    voters().filter(|id| *id != metrics.id && is_reachable(metrics, *id)).count() > voters().count() / 2
}

/// Returns the number of the leader's entries that `node_id` has flushed.
pub(super) fn count_matched_entries(metrics: &Metrics, node_id: NodeId) -> Option<u64> {
    let log_id = metrics.replication.as_ref()?.get(&node_id).and_then(|log_id| *log_id);
    Some(log_id.map_or(0, |log_id| log_id.index + 1))
}

/// Returns the number of entries that a quorum has flushed without the leader.
fn count_follower_quorum_entries(metrics: &Metrics) -> Option<u64> {
    let voters = || metrics.membership_config.voter_ids();
    let followers = voters().filter(|id| *id != metrics.id);
    let mut counts: Vec<_> = followers.filter_map(|id| count_matched_entries(metrics, id)).collect();
    counts.sort_unstable_by_key(|count| std::cmp::Reverse(*count));
    counts.get(voters().count() / 2).copied()
}

/// Returns the number of the leader's entries that `node_id` has not acknowledged.
pub(super) fn get_lag(metrics: &Metrics, node_id: NodeId) -> u64 {
    let entry_count = metrics.last_log_index.map_or(0, |index| index + 1);
    count_matched_entries(metrics, node_id).map_or(0, |count| entry_count.saturating_sub(count))
}

/// Stops heartbeats and asks the best other voter to take over. Returns false if there is none.
pub(super) async fn transfer_leadership(raft: &Raft) -> bool {
    let metrics = raft.metrics().borrow_watched().clone();
    let others = metrics.membership_config.voter_ids().filter(|id| *id != metrics.id);
    let last_reply = |id: &NodeId| metrics.heartbeat.as_ref().and_then(|times| *times.get(id)?);
    let rank = |id: &NodeId| {
        (!is_reachable(&metrics, *id), get_lag(&metrics, *id), std::cmp::Reverse(last_reply(id)))
    };
    if has_follower_quorum(&metrics) {
        let raft = raft.clone();
        raft.runtime_config().elect(false);
        tokio::spawn(async move {
            sleep(ABSTENTION_DURATION).await;
            raft.runtime_config().elect(true);
        });
    }
    match others.min_by_key(rank) {
        Some(successor) => raft.trigger().transfer_leader(successor).await.is_ok(),
        None => false,
    }
}

impl Replica {
    pub(super) async fn run_terms(&self, raft: &Raft) -> ! {
        let mut metrics = raft.metrics();
        loop {
            let leader_id = get_own_leader_id(&metrics.borrow_watched());
            let Some(leader_id) = leader_id.filter(|id| Some(*id) > *self.node.resigned_leader_id.lock())
            else {
                if metrics.changed().await.is_err() {
                    std::future::pending::<()>().await;
                }
                continue;
            };
            let reason = tokio::select! {
                reason = self.wait_for_term_end(raft, leader_id) => reason,
                reason = self.serve_term(raft, leader_id) => reason,
            };
            tracing::info!(%leader_id, reason, "this metadata replica no longer leads");
            self.leadership.send_replace(None);
            self.node.resign_leadership(leader_id);
            // A leader that openraft has not deposed would keep its followers from electing another.
            if get_own_leader_id(&metrics.borrow_watched()) == Some(leader_id) {
                transfer_leadership(raft).await;
            }
        }
    }

    async fn wait_for_term_end(&self, raft: &Raft, leader_id: LeaderId) -> &'static str {
        let start_time = Instant::now();
        let receiver = raft.metrics();
        // An entry count that the followers reached before this replica, and when.
        let mut awaited_flush: Option<(u64, Instant)> = None;
        loop {
            {
                let metrics = receiver.borrow_watched();
                if get_own_leader_id(&metrics) != Some(leader_id) {
                    return "another replica started an election";
                }
                if *self.node.resigned_leader_id.lock() >= Some(leader_id) {
                    return "a restarted replica fenced it";
                }
                if let Some(leadership) = &*self.leadership.borrow() {
                    leadership.stalled_followers.lock().record_progress(&metrics);
                }
                let is_sole_voter = metrics.membership_config.voter_ids().eq([metrics.id]);
                let has_quorum = match metrics.last_quorum_acked {
                    Some(time) if self.leadership.borrow().is_some() => time.elapsed() < QUORUM_TIMEOUT,
                    Some(time) => time.elapsed() < FIRST_QUORUM_TIMEOUT,
                    None => start_time.elapsed() < FIRST_QUORUM_TIMEOUT,
                };
                if !has_quorum && !is_sole_voter {
                    return "no quorum answers";
                }
                let own_count = count_matched_entries(&metrics, metrics.id).unwrap_or(u64::MAX);
                awaited_flush = awaited_flush
                    .or_else(|| Some((count_follower_quorum_entries(&metrics)?, Instant::now())))
                    .filter(|(count, _)| *count > own_count);
                if awaited_flush.is_some_and(|(_, time)| time.elapsed() >= OWN_DISK_TIMEOUT) {
                    return "its disk lags behind the followers'";
                }
                if self.node.storage.directory.waits.measure_longest_wait() >= OWN_DISK_TIMEOUT
                    && has_follower_quorum(&metrics)
                {
                    return "its disk does not answer";
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn serve_term(&self, raft: &Raft, leader_id: LeaderId) -> &'static str {
        let is_applied =
            |metrics: &Metrics| metrics.last_applied.is_some_and(|log_id| log_id.leader_id == leader_id);
        let wait_result = raft.wait(None).metrics(is_applied, "apply the term's first entry").await;
        let progress = self.node.storage.state.get_view().progress.clone();
        if wait_result.is_err() || progress.log_id.is_none_or(|log_id| log_id.leader_id != leader_id) {
            return "its first entry was superseded";
        }
        let term = progress.leader_count;
        let (proposals, proposal_receiver) = mpsc::channel(MAX_QUEUED_PROPOSAL_COUNT);
        let (confirmations, confirmation_receiver) = mpsc::unbounded_channel();
        let leadership = Arc::new(Leadership {
            term,
            proposals,
            confirmations,
            membership_lock: Mutex::default(),
            stalled_followers: Default::default(),
        });
        self.leadership.send_replace(Some(leadership.clone()));
        tracing::info!(%leader_id, term, "this metadata replica leads");
        tokio::select! {
            _ = commit_proposals(raft, leader_id, proposal_receiver) => "a proposal failed",
            _ = confirm_term(raft, leader_id, term, confirmation_receiver) => "a confirmation failed",
            () = self.wait_until_unreachable(raft) => "its followers cannot call it",
            never = self.maintain_membership(raft, &leadership) => never,
        }
    }
}

/// Keeps one entry in flight, so that a lone proposal never waits and concurrent ones share an entry.
async fn commit_proposals(
    raft: &Raft,
    leader_id: LeaderId,
    mut proposals: mpsc::Receiver<Proposal>,
) -> Option<()> {
    loop {
        let (mut commands, mut senders, mut size) = (Vec::new(), Vec::new(), 0);
        let mut next = Some(proposals.recv().await?);
        while let Some(proposal) = next {
            size += proposal.command.len() + 1;
            commands.push(proposal.command);
            senders.push(proposal.reply);
            next = if size < BATCH_SIZE { proposals.try_recv().ok() } else { None };
        }
        let replies = loop {
            let option = WriteOption::expect_leader(leader_id);
            let mut results = raft.client_write_many([CommandBatch(commands.clone())], option).await.ok()?;
            match results.next().await?.ok()? {
                Ok(written) => break written.response,
                // The entry was not appended, and the quorum may yet answer within `QUORUM_TIMEOUT`.
                Err(ClientWriteError::ForwardToLeader(error))
                    if error.reason == ForwardReason::LeaseExpired =>
                {
                    sleep(POLL_INTERVAL).await;
                }
                Err(_) => return None,
            }
        };
        senders.into_iter().zip(replies).for_each(|(sender, reply)| drop(sender.send(reply)));
    }
}

async fn confirm_term(
    raft: &Raft,
    leader_id: LeaderId,
    term: u64,
    mut requests: mpsc::UnboundedReceiver<oneshot::Sender<u64>>,
) -> Option<()> {
    let mut senders = Vec::new();
    // A request joins only a round that starts after it.
    while requests.recv_many(&mut senders, usize::MAX).await > 0 {
        let option = LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(FIRST_QUORUM_TIMEOUT);
        let read_log_id = raft.ensure_linearizable(option).await.ok()?;
        if *read_log_id.committed_leader_id() != leader_id {
            return None;
        }
        for sender in senders.drain(..) {
            sender.send(term).ok();
        }
    }
    None
}

/// Waits until another replica leads, if this one leads and has a successor.
pub(super) async fn transfer_leadership_and_wait(raft: &Raft) {
    if raft.is_leader() && transfer_leadership(raft).await {
        let has_successor = |metrics: &Metrics| metrics.current_leader.is_some_and(|id| id != metrics.id);
        drop(
            timeout(2 * QUORUM_TIMEOUT, raft.wait(None).metrics(has_successor, "transfer leadership")).await,
        );
    }
}
