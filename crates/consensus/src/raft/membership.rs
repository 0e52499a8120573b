//! Adds, replaces and removes replicas. The membership itself records all progress, so a new leader
//! continues where the previous one stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures::future::join_all;
use openraft::ChangeMembers;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::errors::{ClientWriteError, RaftError};
use tokio::time::sleep;

use super::leadership::{Leadership, POLL_INTERVAL, count_matched_entries, get_lag, is_reachable};
use super::message::ProbeReply;
use super::replica::Replica;
use super::{CommandBatch, Metrics, NodeId, Raft};
use crate::ConsensusError;

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);
/// A learner that lacks at most this many entries becomes a voter.
const MAX_PROMOTION_LAG: u64 = 16;
/// `Add` gives up on a learner that is unreachable for this long.
const LEARNER_TIMEOUT: Duration = Duration::from_secs(10);
/// A change is refused unless a majority of the resulting voters flushes a new entry within this time.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(4);

fn get_metrics(raft: &Raft) -> Metrics {
    raft.metrics().borrow_watched().clone()
}

fn is_voter(metrics: &Metrics, node_id: NodeId) -> bool {
    metrics.membership_config.voter_ids().any(|id| id == node_id)
}

/// Returns whether the replica is empty, or has an earlier state of this log. A restore from a backup starts another
/// log, in which every member has a new ID.
fn can_replace_member(metrics: &Metrics, reply: &ProbeReply) -> bool {
    reply.last_log_id.is_none()
        || (reply.last_log_id <= metrics.last_applied
            && reply.membership.nodes().any(|(id, _)| metrics.membership_config.get_node(id).is_some()))
}

impl Replica {
    pub(super) async fn maintain_membership(&self, raft: &Raft, leadership: &Leadership) -> ! {
        loop {
            if let Err(error) = self.advance_membership(raft, leadership).await {
                tracing::debug!(%error, "cannot advance the metadata membership");
            }
            sleep(MAINTENANCE_INTERVAL).await;
        }
    }

    /// Records new addresses, promotes learners, and adds each replica that has taken over a member's address.
    async fn advance_membership(&self, raft: &Raft, leadership: &Leadership) -> Result<(), ConsensusError> {
        let metrics = get_metrics(raft);
        let unreachable = metrics.membership_config.nodes().filter(|(id, _)| !is_reachable(&metrics, **id));
        let probes = unreachable.map(|(id, address)| async move {
            (*id, *address, self.node.send_probe(*address, BTreeMap::new()).await)
        });
        let replies = join_all(probes).await;
        let _guard = self.lock_membership(raft, leadership).await?;
        self.commit_new_addresses(raft).await?;
        for (member_id, address, reply) in replies {
            if let Ok(reply) = reply
                && can_replace_member(&metrics, &reply)
                && get_metrics(raft).membership_config.get_node(&member_id) == Some(&address)
            {
                self.add_learner(raft, reply.node_id, address).await?;
            }
        }
        let metrics = get_metrics(raft);
        let membership = metrics.membership_config.membership();
        let has_caught_up = |id: &NodeId| {
            let matched = metrics.replication.as_ref().and_then(|replication| *replication.get(id)?);
            matched.is_some() && is_reachable(&metrics, *id) && get_lag(&metrics, *id) <= MAX_PROMOTION_LAG
        };
        if let Some(learner) = membership.non_write_voter_ids().find(has_caught_up) {
            let kept =
                membership.voter_ids().filter(|id| membership.get_node(id) != membership.get_node(&learner));
            self.set_voters(raft, kept.chain([learner]).collect()).await?;
        }
        Ok(())
    }

    async fn commit_new_addresses(&self, raft: &Raft) -> Result<(), ConsensusError> {
        let membership = get_metrics(raft).membership_config;
        let mut moved = self.node.moved_members.lock().clone();
        moved.retain(|id, address| membership.get_node(id).is_some_and(|recorded| recorded != address));
        if moved.is_empty() {
            return Ok(());
        }
        // Each message names its target's ID, so a wrong address cannot make one replica count as two.
        self.commit_change(raft, ChangeMembers::SetNodes(moved)).await
    }

    pub(super) async fn add_replica(
        &self,
        raft: &Raft,
        leadership: &Leadership,
        address: SocketAddr,
    ) -> Result<(), ConsensusError> {
        let refuse =
            |reason: String| ConsensusError::InvalidMembership(format!("the replica at {address} {reason}"));
        let reply = self.node.send_probe(address, BTreeMap::new()).await;
        let reply = reply.map_err(|error| refuse(format!("does not answer: {error}")))?;
        let guard = self.lock_membership(raft, leadership).await?;
        match get_metrics(raft).membership_config.get_node(&reply.node_id) {
            Some(known) if *known == address => {}
            Some(known) => return Err(refuse(format!("is already a member at {known}"))),
            None if reply.last_log_id.is_some() => {
                return Err(refuse("is not empty; restart it with an empty directory".into()));
            }
            None => self.add_learner(raft, reply.node_id, address).await?,
        }
        drop(guard);
        let mut last_contact = Instant::now();
        loop {
            let metrics = get_metrics(raft);
            if metrics
                .committed_membership_config
                .get_joint_config()
                .iter()
                .all(|voters| voters.contains(&reply.node_id))
            {
                return Ok(());
            } else if is_reachable(&metrics, reply.node_id) {
                last_contact = Instant::now();
            } else if last_contact.elapsed() > LEARNER_TIMEOUT {
                return Err(refuse("became unreachable before it caught up".into()));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub(super) async fn remove_replica(
        &self,
        raft: &Raft,
        leadership: &Leadership,
        node_id: NodeId,
    ) -> Result<(), ConsensusError> {
        let _guard = self.lock_membership(raft, leadership).await?;
        let metrics = get_metrics(raft);
        let membership = &metrics.membership_config;
        if let Some(address) = membership.get_node(&node_id) {
            if is_voter(&metrics, node_id) {
                self.set_voters(raft, membership.voter_ids().filter(|id| *id != node_id).collect()).await?;
            } else {
                self.commit_change(raft, ChangeMembers::RemoveNodes([node_id].into())).await?;
            }
            tracing::info!(node_id, %address, "removed a metadata replica");
        }
        Ok(())
    }

    /// Also completes a change that an earlier leader or a cancelled call left in its joint phase.
    async fn lock_membership<'a>(
        &self,
        raft: &Raft,
        leadership: &'a Leadership,
    ) -> Result<tokio::sync::MutexGuard<'a, ()>, ConsensusError> {
        let guard = leadership.membership_lock.lock().await;
        self.wait_for_committed_membership(raft).await?;
        if let [_, voters] = get_metrics(raft).membership_config.get_joint_config().as_slice() {
            self.commit_change(raft, ChangeMembers::ReplaceAllVoters(voters.clone())).await?;
        }
        Ok(guard)
    }

    /// Afterwards the metrics show the current membership.
    async fn wait_for_committed_membership(&self, raft: &Raft) -> Result<(), ConsensusError> {
        let log_id = raft.with_raft_state(|state| *state.membership_state.effective().log_id()).await;
        let log_id = log_id.map_err(|_| self.create_error())?;
        let is_committed = |metrics: &Metrics| *metrics.committed_membership_config.log_id() >= log_id;
        raft.wait(None)
            .metrics(is_committed, "commit the membership")
            .await
            .map(drop)
            .map_err(|_| self.create_error())
    }

    async fn add_learner(
        &self,
        raft: &Raft,
        node_id: NodeId,
        address: SocketAddr,
    ) -> Result<(), ConsensusError> {
        let metrics = get_metrics(raft);
        let membership = metrics.membership_config.membership();
        match membership.get_node(&node_id) {
            Some(known) if *known != address => return Ok(()),
            Some(_) => {}
            None => {
                tracing::info!(node_id, %address, "adding a metadata replica as a learner");
                self.commit_change(raft, ChangeMembers::AddNodes([(node_id, address)].into())).await?;
            }
        }
        // Nodes and backups record the members' addresses, so the removal follows the addition.
        let is_replaced = |id: &NodeId| *id != node_id && membership.get_node(id) == Some(&address);
        let replaced: BTreeSet<_> = membership.non_write_voter_ids().filter(is_replaced).collect();
        if !replaced.is_empty() {
            self.commit_change(raft, ChangeMembers::RemoveNodes(replaced)).await?;
        }
        Ok(())
    }

    async fn set_voters(&self, raft: &Raft, voters: BTreeSet<NodeId>) -> Result<(), ConsensusError> {
        // Heartbeat times can be a timeout old, and a change without a quorum cannot be undone.
        let membership = get_metrics(raft).membership_config;
        let probes =
            membership.nodes().filter(|(id, _)| voters.contains(id)).map(|(id, address)| async move {
                *id == self.node.id
                    || self
                        .node
                        .send_probe(*address, BTreeMap::new())
                        .await
                        .is_ok_and(|reply| reply.node_id == *id)
            });
        let answered_count = join_all(probes).await.into_iter().filter(|has_answered| *has_answered).count();
        if 2 * answered_count <= voters.len() {
            return Err(ConsensusError::InvalidMembership(format!(
                "only {answered_count} of the {} remaining voters answer, which is no quorum",
                voters.len()
            )));
        }
        self.check_flushes(raft, &voters).await?;
        tracing::info!(?voters, "changing the metadata voters");
        self.commit_change(raft, ChangeMembers::ReplaceAllVoters(voters)).await
    }

    /// A replica with a hung disk still answers probes.
    async fn check_flushes(&self, raft: &Raft, voters: &BTreeSet<NodeId>) -> Result<(), ConsensusError> {
        let written = raft.client_write(CommandBatch(Vec::new())).await.map_err(|_| self.create_error())?;
        let has_quorum = |metrics: &Metrics| {
            let has_flushed =
                |id: &&NodeId| count_matched_entries(metrics, **id) > Some(written.log_id.index);
            2 * voters.iter().filter(has_flushed).count() > voters.len()
        };
        raft.wait(Some(FLUSH_TIMEOUT)).metrics(has_quorum, "flush an entry").await.map(drop).map_err(|_| {
            ConsensusError::InvalidMembership(format!(
                "no quorum of the {} remaining voters has flushed a log entry within {FLUSH_TIMEOUT:?}",
                voters.len()
            ))
        })
    }

    async fn commit_change(
        &self,
        raft: &Raft,
        change: ChangeMembers<NodeId, SocketAddr>,
    ) -> Result<(), ConsensusError> {
        match raft.change_membership(change, false).await {
            Ok(_) => self.wait_for_committed_membership(raft).await,
            Err(RaftError::APIError(ClientWriteError::ChangeMembershipError(error))) => {
                Err(ConsensusError::InvalidMembership(error.to_string()))
            }
            Err(_) => Err(self.create_error()),
        }
    }
}
