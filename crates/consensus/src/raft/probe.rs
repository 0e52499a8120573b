//! Keeps a replica whose disk was rolled back from contradicting the votes and acknowledgements that it has lost.
//!
//! A restarted replica cannot tell whether its disk is current, so it asks enough other replicas to meet
//! every quorum that it was part of. That finds completed quorums only. A leader or candidate that does
//! not answer could still complete one with a forgotten acknowledgement, so the replicas that do answer
//! fence it: they refuse it until it starts a new election.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use stripefs_rpc::Lane;

use super::addresses::LocatedReply;
use super::log::Fence;
use super::message::{ProbeReply, Refusal, Request};
use super::node::Node;
use super::{LeaderId, LogId, Membership, NodeId, Vote};

/// Covers a flush on a saturated disk. The transport detects a silent peer sooner.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct ProbeOutcome {
    leader_id: Option<LeaderId>,
    last_log_id: Option<LogId>,
    pub(super) membership: Membership,
    /// The voters that did not answer.
    pub(super) missing: BTreeMap<NodeId, SocketAddr>,
    /// Whether a majority of the other voters answered.
    pub(super) is_complete: bool,
}

impl Node {
    pub(super) async fn send_probe(
        &self,
        address: SocketAddr,
        fenced: BTreeMap<NodeId, SocketAddr>,
    ) -> Result<ProbeReply, Refusal> {
        let request = Request::Probe { sender: self.id, sender_address: self.address, fenced };
        let reply = self.call_replica(address, Lane::Control, request);
        tokio::time::timeout(PROBE_TIMEOUT, reply).await.map_err(Refusal::from_cause)?
    }

    pub(super) async fn answer_probe(&self, fenced: &BTreeMap<NodeId, SocketAddr>) -> io::Result<ProbeReply> {
        if !fenced.is_empty() {
            let nonce = rand::random();
            let fences = fenced.iter().map(|(&id, &address)| (id, Fence::Unresolved { address, nonce }));
            self.storage.log.update_hard_state(|state| state.fences.extend(fences)).await?;
        }
        Ok(self.create_probe_reply())
    }

    /// Probes the other replicas, and fences the missing ones if the rest suffice.
    pub(super) async fn run_probe(&self, seed_addresses: &[SocketAddr]) -> io::Result<ProbeOutcome> {
        let mut fenced = BTreeMap::new();
        loop {
            let outcome = self.run_probe_round(seed_addresses, &fenced).await?;
            if !outcome.is_complete || outcome.missing.keys().all(|id| fenced.contains_key(id)) {
                return Ok(outcome);
            }
            fenced.extend(outcome.missing);
        }
    }

    async fn run_probe_round(
        &self,
        seed_addresses: &[SocketAddr],
        fenced: &BTreeMap<NodeId, SocketAddr>,
    ) -> io::Result<ProbeOutcome> {
        let own_reply = self.answer_probe(fenced).await?;
        let own_address = self.address.or(own_reply.membership.get_node(&self.id).copied());
        let mut replies = Vec::from_iter(own_address.map(|address| (address, own_reply.clone())));
        let mut skipped: BTreeSet<_> = fenced.values().copied().collect();
        // A member may have moved to the address of a missing one.
        for (_, address) in self.moved_members.lock().iter().filter(|(id, _)| !fenced.contains_key(id)) {
            skipped.remove(address);
        }
        skipped.extend(own_address);
        loop {
            // The local membership may be rolled back too, so the most complete log supplies it.
            let latest = replies
                .iter()
                .map(|(_, reply)| reply)
                .chain([&own_reply])
                .max_by_key(|reply| reply.last_log_id);
            let latest = latest.unwrap_or(&own_reply);
            let members = latest
                .membership
                .nodes()
                .flat_map(|(&id, &address)| [address, self.get_address(id, address)]);
            let addresses: Vec<_> = members
                .chain(seed_addresses.iter().copied())
                .filter(|address| skipped.insert(*address))
                .collect();
            if addresses.is_empty() {
                self.record_addresses(&latest.membership, &replies);
                return Ok(self.summarize_replies(&replies, latest));
            }
            replies.extend(self.send_probes(addresses, fenced).await);
        }
    }

    fn summarize_replies(&self, replies: &[LocatedReply], latest: &ProbeReply) -> ProbeOutcome {
        let membership = latest.membership.clone();
        let has_answered =
            |id: &NodeId| *id == self.id || replies.iter().any(|(_, reply)| reply.node_id == *id);
        let is_complete = membership.get_joint_config().iter().all(|voters| {
            let others = || voters.iter().filter(|id| **id != self.id);
            others().count() == 0 || 2 * others().filter(|id| has_answered(id)).count() > others().count()
        });
        let missing = membership.voter_ids().filter(|id| !has_answered(id));
        ProbeOutcome {
            leader_id: replies.iter().filter_map(|(_, reply)| Some(reply.vote?.leader_id)).max(),
            last_log_id: latest.last_log_id,
            missing: missing
                .filter_map(|id| Some((id, self.get_address(id, *membership.get_node(&id)?))))
                .collect(),
            is_complete,
            membership,
        }
    }

    /// Must complete before Raft starts.
    pub(super) async fn adopt_probed_vote(&self, outcome: &ProbeOutcome) -> io::Result<()> {
        let update = self.storage.log.update_hard_state(|state| {
            if outcome.leader_id > state.vote.map(|vote| vote.leader_id) {
                state.vote = outcome.leader_id.map(|leader_id| Vote { leader_id, committed: false });
            }
        });
        update.await
    }

    /// A later outcome may lower the log ID: the entry was uncommitted and its only holder has lost it.
    pub(super) fn adopt_probed_log_id(&self, outcome: &ProbeOutcome) {
        *self.probed_log_id.lock() = outcome.last_log_id;
    }

    /// Returns the log ID that a candidate needs for this replica's vote, while its own log is behind it.
    pub(super) fn get_required_log_id(&self) -> Option<LogId> {
        let mut probed = self.probed_log_id.lock();
        probed.take_if(|probed| self.storage.get_last_log_id() >= Some(*probed));
        *probed
    }

    pub(super) fn check_fence(&self, leader_id: LeaderId) -> Result<(), Refusal> {
        match self.get_fence(leader_id.node_id) {
            Some(Fence::Resolved(last_fenced)) if Some(leader_id) > last_fenced => Ok(()),
            Some(_) => Err(Refusal::Fenced),
            None => Ok(()),
        }
    }

    /// Limits an unresolved fence against `node_id` to the elections that the replica has started so far.
    pub(super) async fn resolve_fence(&self, node_id: NodeId) {
        if let Some(fence @ Fence::Unresolved { address, .. }) = self.get_fence(node_id)
            && let Ok(reply) = self.send_probe(self.get_address(node_id, address), BTreeMap::new()).await
            && reply.node_id == node_id
        {
            drop(self.storage.log.update_hard_state(|state| {
                if let Some(current) = state.fences.get_mut(&node_id).filter(|current| **current == fence) {
                    *current = Fence::Resolved(reply.vote.map(|vote| vote.leader_id));
                }
            }));
        }
    }

    fn get_fence(&self, node_id: NodeId) -> Option<Fence> {
        self.storage.log.read_hard_state(|state| state.fences.get(&node_id).copied())
    }
}
