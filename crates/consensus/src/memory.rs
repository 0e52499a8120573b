//! A deterministic [`ReplicatedStore`] for tests and the simulator, in which the caller elects the leader.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use stripefs_layout::MetadataNodeId;
use stripefs_protocol::metadata::{ChangeMetadataMembership, MetadataReplicaStatus};
use stripefs_runtime::Runtime;
use tokio::sync::oneshot;

use crate::overlay::{Changes, Overlay};
use crate::{ConsensusError, ReplicatedStore, StateMachine, StoreError, Transaction, View};

/// A state in memory. A clone is a constant-time snapshot.
#[derive(Clone, Default)]
pub struct MemoryView(rpds::RedBlackTreeMapSync<Bytes, Bytes>);

impl MemoryView {
    /// Applies one command atomically and returns its reply.
    pub fn apply_command(
        &mut self,
        state_machine: &dyn StateMachine,
        command: &[u8],
    ) -> Result<Vec<u8>, StoreError> {
        let mut overlay = Overlay::new(self);
        let reply = overlay.apply_command(state_machine, command)?;
        self.apply_changes(overlay.into_changes());
        Ok(reply)
    }

    /// Applies the changes of `update` unless it fails.
    pub fn update_rows<T, E>(
        &mut self,
        update: impl FnOnce(&mut dyn Transaction) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut overlay = Overlay::new(self);
        let output = update(&mut overlay)?;
        self.apply_changes(overlay.into_changes());
        Ok(output)
    }

    pub(crate) fn apply_changes(&mut self, changes: Changes) {
        for (key, value) in changes {
            match value {
                Some(value) => self.0.insert_mut(Bytes::copy_from_slice(&key), value),
                None => drop(self.0.remove_mut(&key[..])),
            }
        }
    }
}

impl View for MemoryView {
    fn get_value(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        Ok(self.0.get(key).cloned())
    }

    fn scan_range(&self, range: Range<&[u8]>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let rows = self.0.range::<[u8], _>((Bound::Included(range.start), Bound::Excluded(range.end)));
        Ok(rows.take(limit).map(|(key, value)| (key.clone(), value.clone())).collect())
    }
}

/// What happens to the previous leader in [`MemoryCluster::set_leader`].
#[derive(Clone, Copy, Debug, Default)]
pub struct LeaderChange {
    /// Its pending proposals commit, although they fail with `NotLeader`.
    pub commit_pending_proposals: bool,
    /// It keeps its term and its last view until [`MemoryCluster::notify_stale_leader`]. Its proposals
    /// and confirmations fail.
    pub keep_stale_leader: bool,
}

struct Proposal {
    command: Vec<u8>,
    reply: oneshot::Sender<Result<Vec<u8>, ConsensusError>>,
}

struct Replica {
    address: SocketAddr,
    is_member: bool,
    /// The term in which the replica believes that it leads.
    leader_term: Option<u64>,
    stale_view: Option<MemoryView>,
    free_bytes: Option<u64>,
    leader_change_waiters: Vec<oneshot::Sender<()>>,
}

impl Replica {
    fn new(address: SocketAddr) -> Self {
        Self {
            address,
            is_member: true,
            leader_term: None,
            stale_view: None,
            free_bytes: None,
            leader_change_waiters: Vec::new(),
        }
    }

    fn set_leader_term(&mut self, term: Option<u64>) {
        self.leader_term = term;
        self.stale_view = None;
        self.leader_change_waiters.clear();
    }
}

#[derive(Default)]
struct ClusterState {
    view: MemoryView,
    replicas: Vec<Replica>,
    leader_index: Option<usize>,
    term: u64,
    commit_latency: Duration,
    next_sequence: u64,
    pending_proposals: BTreeMap<u64, Proposal>,
}

impl ClusterState {
    fn create_not_leader_error(&self) -> ConsensusError {
        ConsensusError::NotLeader { leader: self.leader_index.map(|index| self.replicas[index].address) }
    }

    /// Returns the member that follows `index` cyclically.
    fn find_successor(&self, index: usize) -> Option<usize> {
        let members =
            (0..self.replicas.len()).filter(|other| *other != index && self.replicas[*other].is_member);
        members.min_by_key(|other| other.wrapping_sub(index))
    }

    fn check_leader(&self, replica_index: usize) -> Result<u64, ConsensusError> {
        if self.leader_index == Some(replica_index) {
            Ok(self.term)
        } else {
            Err(self.create_not_leader_error())
        }
    }
}

/// The state that all replicas of a [`MemoryStore`] share. It survives a replica's restart.
pub struct MemoryCluster {
    state_machine: Arc<dyn StateMachine>,
    state: Mutex<ClusterState>,
}

impl MemoryCluster {
    /// Creates one replica per address, with no leader. A replica's ID is its index plus one.
    pub fn new(state_machine: Arc<dyn StateMachine>, addresses: &[SocketAddr]) -> Arc<Self> {
        let replicas = addresses.iter().copied().map(Replica::new).collect();
        Arc::new(Self { state_machine, state: Mutex::new(ClusterState { replicas, ..Default::default() }) })
    }

    /// Returns a handle for the replica at `replica_index`, whose timers and tasks run on `runtime`.
    pub fn open_store(self: &Arc<Self>, replica_index: usize, runtime: Runtime) -> Arc<MemoryStore> {
        Arc::new(MemoryStore { cluster: self.clone(), replica_index, runtime })
    }

    /// Starts a new term, even if `leader_index` is the current leader.
    pub fn set_leader(&self, leader_index: Option<usize>, change: LeaderChange) {
        let state = &mut *self.state.lock();
        if let Some(index) = std::mem::replace(&mut state.leader_index, leader_index) {
            if change.keep_stale_leader {
                state.replicas[index].stale_view = Some(state.view.clone());
            } else {
                state.replicas[index].set_leader_term(None);
            }
        }
        for proposal in std::mem::take(&mut state.pending_proposals).into_values() {
            let mut error = state.create_not_leader_error();
            if change.commit_pending_proposals
                && let Err(cause) = state.view.apply_command(&*self.state_machine, &proposal.command)
            {
                error = cause.into();
            }
            drop(proposal.reply.send(Err(error)));
        }
        state.term += 1;
        if let Some(index) = leader_index {
            state.replicas[index].set_leader_term(Some(state.term));
        }
    }

    /// Tells the replica at `replica_index` that it was deposed, if it still believes that it leads.
    pub fn notify_stale_leader(&self, replica_index: usize) {
        let replica = &mut self.state.lock().replicas[replica_index];
        if replica.stale_view.is_some() {
            replica.set_leader_term(None);
        }
    }

    pub fn get_leader_index(&self) -> Option<usize> {
        self.state.lock().leader_index
    }

    /// Sets the duration of later proposals and leadership confirmations. The default is zero.
    pub fn set_commit_latency(&self, latency: Duration) {
        self.state.lock().commit_latency = latency;
    }

    /// Sets the free space that the replica at `replica_index` reports. By default it is unknown.
    pub fn set_free_bytes(&self, replica_index: usize, free_bytes: u64) {
        self.state.lock().replicas[replica_index].free_bytes = Some(free_bytes);
    }

    /// Returns the committed state.
    pub fn get_view(&self) -> Arc<dyn View> {
        Arc::new(self.state.lock().view.clone())
    }

    pub fn take_snapshot(&self) -> MemoryView {
        self.state.lock().view.clone()
    }

    /// Restores all replicas from `snapshot`, and returns their previous state. There must be no leader.
    pub fn replace_state(&self, snapshot: MemoryView) -> MemoryView {
        std::mem::replace(&mut self.state.lock().view, snapshot)
    }

    /// Commits in proposal order, even if the latency changed between two proposals.
    fn commit_proposals(&self, last_sequence: u64) {
        let state = &mut *self.state.lock();
        while let Some(entry) = state.pending_proposals.first_entry()
            && *entry.key() <= last_sequence
        {
            let proposal = entry.remove();
            let result = state.view.apply_command(&*self.state_machine, &proposal.command);
            drop(proposal.reply.send(result.map_err(Into::into)));
        }
    }
}

/// One replica of a [`MemoryCluster`].
pub struct MemoryStore {
    cluster: Arc<MemoryCluster>,
    replica_index: usize,
    runtime: Runtime,
}

impl MemoryStore {
    /// Returns the leader of a new cluster that has one replica.
    pub fn new(runtime: Runtime, state_machine: Arc<dyn StateMachine>) -> Arc<Self> {
        let cluster = MemoryCluster::new(state_machine, &[SocketAddr::from(([127, 0, 0, 1], 0))]);
        cluster.set_leader(Some(0), LeaderChange::default());
        cluster.open_store(0, runtime)
    }

    fn sleep_unless_zero(&self, latency: Duration) -> BoxFuture<'static, ()> {
        if latency.is_zero() { ready(()).boxed() } else { self.runtime.sleep(latency) }
    }
}

impl ReplicatedStore for MemoryStore {
    fn propose_command(&self, command: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, ConsensusError>> {
        let mut state = self.cluster.state.lock();
        if let Err(error) = state.check_leader(self.replica_index) {
            return ready(Err(error)).boxed();
        }
        let (reply, receiver) = oneshot::channel();
        let (sequence, latency) = (state.next_sequence, state.commit_latency);
        state.next_sequence += 1;
        state.pending_proposals.insert(sequence, Proposal { command, reply });
        drop(state);
        let cluster = self.cluster.clone();
        self.runtime.spawn(self.sleep_unless_zero(latency).map(move |()| cluster.commit_proposals(sequence)));
        receiver.map(|result| result.unwrap_or(Err(ConsensusError::NotLeader { leader: None }))).boxed()
    }

    fn confirm_leadership(&self) -> BoxFuture<'static, Result<u64, ConsensusError>> {
        // The quorum answers at the call and the reply takes the latency, so the caller can be deposed
        // before it sees a successful confirmation, as with Raft.
        let (result, latency) = {
            let state = self.cluster.state.lock();
            (state.check_leader(self.replica_index), state.commit_latency)
        };
        self.sleep_unless_zero(latency).map(|()| result).boxed()
    }

    fn get_view(&self) -> Arc<dyn View> {
        let state = self.cluster.state.lock();
        Arc::new(state.replicas[self.replica_index].stale_view.as_ref().unwrap_or(&state.view).clone())
    }

    fn get_leader_term(&self) -> Result<u64, ConsensusError> {
        let state = self.cluster.state.lock();
        state.replicas[self.replica_index].leader_term.ok_or_else(|| state.create_not_leader_error())
    }

    fn wait_for_leader_change(&self, known_term: Option<u64>) -> BoxFuture<'static, ()> {
        let replica = &mut self.cluster.state.lock().replicas[self.replica_index];
        let (sender, receiver) = oneshot::channel();
        if replica.leader_term == known_term {
            replica.leader_change_waiters.retain(|waiter| !waiter.is_closed());
            replica.leader_change_waiters.push(sender);
        }
        receiver.map(drop).boxed()
    }

    fn transfer_leadership(&self) -> BoxFuture<'static, ()> {
        let state = self.cluster.state.lock();
        let successor =
            state.check_leader(self.replica_index).ok().and(state.find_successor(self.replica_index));
        drop(state);
        if successor.is_some() {
            self.cluster.set_leader(successor, LeaderChange::default());
        }
        ready(()).boxed()
    }

    fn list_replicas(&self) -> Vec<MetadataReplicaStatus> {
        let state = self.cluster.state.lock();
        let members = state.replicas.iter().enumerate().filter(|(_, replica)| replica.is_member);
        members
            .map(|(index, replica)| MetadataReplicaStatus {
                id: MetadataNodeId(index as u64 + 1),
                address: replica.address,
                is_leader: state.leader_index == Some(index),
                is_voter: true,
                is_reachable: true,
                lag: 0,
            })
            .collect()
    }

    fn measure_free_bytes(&self) -> BoxFuture<'static, Option<u64>> {
        ready(self.cluster.state.lock().replicas[self.replica_index].free_bytes).boxed()
    }

    fn change_membership(
        &self,
        change: ChangeMetadataMembership,
    ) -> BoxFuture<'static, Result<(), ConsensusError>> {
        ready(self.apply_membership_change(change)).boxed()
    }
}

impl MemoryStore {
    fn apply_membership_change(&self, change: ChangeMetadataMembership) -> Result<(), ConsensusError> {
        let mut state = self.cluster.state.lock();
        state.check_leader(self.replica_index)?;
        match change {
            ChangeMetadataMembership::Add { address } => {
                if !state.replicas.iter().any(|replica| replica.is_member && replica.address == address) {
                    state.replicas.push(Replica::new(address));
                }
            }
            ChangeMetadataMembership::Remove { id } => {
                let index = id.0.wrapping_sub(1) as usize;
                let successor = state.find_successor(index).ok_or_else(|| {
                    ConsensusError::InvalidMembership(format!("replica {id} is the last voter"))
                })?;
                if let Some(replica) = state.replicas.get_mut(index) {
                    replica.is_member = false;
                }
                drop(state);
                if index == self.replica_index {
                    self.cluster.set_leader(Some(successor), LeaderChange::default());
                }
            }
        }
        Ok(())
    }
}
