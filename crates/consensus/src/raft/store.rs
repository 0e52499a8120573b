//! The public handle of a replica.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use futures::future::BoxFuture;
use openraft::EntryPayload;
use openraft::async_runtime::watch::WatchReceiver;
use parking_lot::Mutex;
use stripefs_layout::MetadataNodeId;
use stripefs_protocol::metadata::{ChangeMetadataMembership, MetadataReplicaStatus};
use stripefs_rpc::{Service, Transport};
use tokio::sync::watch;

use super::leadership::{Proposal, get_lag, is_reachable, transfer_leadership_and_wait};
use super::node::{Node, Storage, generate_node_id};
use super::replica::{Phase, Replica};
use super::service::Router;
use super::{Entry, LeaderId, LogId, MAX_COMMAND_SIZE, RaftOptions};
use crate::{ConsensusError, ReplicatedStore, StateMachine, StoreError, View};

/// One metadata replica. Dropping it stops the replica without a leadership transfer.
pub struct RaftStore(Arc<Replica>);

impl RaftStore {
    /// Prepares `directory` as the replica `node_id` of a new cluster. Call it once for each of `members`,
    /// with the same list. Refuses a directory that already holds a replica.
    pub fn format(
        directory: &Path,
        node_id: MetadataNodeId,
        members: &[(MetadataNodeId, SocketAddr)],
    ) -> Result<(), StoreError> {
        let nodes: BTreeMap<_, _> = members.iter().map(|(id, address)| (id.0, *address)).collect();
        if !nodes.contains_key(&node_id.0) || nodes.values().collect::<BTreeSet<_>>().len() != members.len() {
            return Err(StoreError(format!(
                "members {members:?} must have distinct IDs and addresses, and include {node_id}"
            )));
        }
        let membership = openraft::Membership::new(vec![nodes.keys().copied().collect()], nodes);
        let payload = EntryPayload::Membership(membership.map_err(|error| StoreError(error.to_string()))?);
        let entry = Entry { log_id: LogId::new(LeaderId { term: 0, node_id: 0 }, 0), payload };
        let format = || {
            let storage = Storage::open(directory)?;
            let result = if storage.get_last_log_id().is_some() {
                Err(std::io::Error::other("the directory already holds a metadata replica"))
            } else {
                futures::executor::block_on(tokio::task::unconstrained(
                    storage.log.initialize(node_id.0, entry),
                ))
            };
            storage.close();
            result.map_err(StoreError::from)
        };
        format().map_err(|error| StoreError(format!("cannot format {directory:?}: {}", error.0)))
    }

    /// Opens the directory and starts the replica in the background, on the current tokio runtime. Serve
    /// [`Self::create_service`] next: the replica may wait for the others before it takes part.
    ///
    /// An empty directory never founds a cluster. It becomes a replica with a new ID, which the leader
    /// adds when it finds it at a member's address or when an administrator asks.
    pub async fn start(
        options: RaftOptions,
        state_machine: Arc<dyn StateMachine>,
        transport: Arc<dyn Transport>,
    ) -> Result<Arc<Self>, StoreError> {
        let config = options.create_config()?;
        let open = async {
            let path = options.directory.clone();
            let storage = tokio::task::spawn_blocking(move || Storage::open(&path))
                .await
                .map_err(std::io::Error::from)??;
            // An empty log may have been rolled back from one that voted, so its ID is not reused.
            if storage.get_last_log_id().is_none() {
                storage.log.update_hard_state(|state| state.node_id = Some(generate_node_id())).await?;
            }
            let id = storage.log.read_hard_state(|state| state.node_id);
            Ok((
                id.ok_or_else(|| StoreError("it has a state but no log; empty it to rejoin".into()))?,
                storage,
            ))
        };
        let (id, storage) = open.await.map_err(|error: StoreError| {
            StoreError(format!("cannot open {:?}: {}", options.directory, error.0))
        })?;
        let node = Node {
            id,
            address: options.address,
            moved_members: Mutex::default(),
            storage,
            transport,
            probed_log_id: Mutex::default(),
            resigned_leader_id: Mutex::default(),
        };
        let replica = Arc::new(Replica {
            node: Arc::new(node),
            raft: OnceLock::new(),
            leadership: watch::Sender::new(None),
            incoming_transfer: Default::default(),
            runtime: tokio::runtime::Handle::current(),
            wait_reason: Mutex::default(),
            phase: watch::Sender::new(Phase::Running),
        });
        tokio::spawn(replica.clone().run(options, config, state_machine));
        Ok(Arc::new(Self(replica)))
    }

    /// Returns a service that answers other replicas and passes every other frame to `inner`.
    pub fn create_service(&self, inner: Arc<dyn Service>) -> Arc<dyn Service> {
        Arc::new(Router { replica: Arc::downgrade(&self.0), inner })
    }

    pub fn get_node_id(&self) -> MetadataNodeId {
        MetadataNodeId(self.0.node.id)
    }

    /// Returns why the replica has not started Raft yet, and what the operator can do.
    pub fn get_wait_reason(&self) -> Option<String> {
        self.0.wait_reason.lock().clone()
    }

    /// Completes when a disk error or a state machine error has stopped the replica.
    pub async fn wait_for_failure(&self) -> StoreError {
        let mut receiver = self.0.node.storage.directory.failure.subscribe();
        loop {
            if let Some(failure) = receiver.borrow_and_update().clone() {
                return failure;
            }
            receiver.changed().await.ok();
        }
    }

    /// Transfers leadership and stops. Keep serving until it returns. The directory stays locked until
    /// the store is dropped.
    pub async fn shutdown(&self) {
        self.request_stop(true);
        drop(self.0.phase.subscribe().wait_for(|phase| *phase == Phase::Stopped).await);
    }

    fn request_stop(&self, transfer_leadership: bool) {
        self.0.phase.send_modify(|phase| {
            if *phase == Phase::Running {
                *phase = Phase::Stopping { transfer_leadership };
            }
        });
    }
}

impl Drop for RaftStore {
    fn drop(&mut self) {
        self.request_stop(false);
    }
}

impl ReplicatedStore for RaftStore {
    fn propose_command(&self, command: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, ConsensusError>> {
        if command.len() > MAX_COMMAND_SIZE {
            let error =
                StoreError(format!("a command of {} bytes exceeds {MAX_COMMAND_SIZE} bytes", command.len()));
            return futures::future::err(error.into()).boxed();
        }
        self.0.call_leader(|leadership, reply| {
            let refusal = leadership.proposals.try_send(Proposal { command: command.into(), reply }).err();
            let waiting = refusal.map(|refusal| (leadership.proposals.clone(), refusal.into_inner()));
            async move {
                if let Some((proposals, proposal)) = waiting {
                    _ = proposals.send(proposal).await;
                }
            }
        })
    }

    fn confirm_leadership(&self) -> BoxFuture<'static, Result<u64, ConsensusError>> {
        self.0.call_leader(|leadership, reply| {
            _ = leadership.confirmations.send(reply);
            std::future::ready(())
        })
    }

    fn get_view(&self) -> Arc<dyn View> {
        self.0.node.storage.state.get_view()
    }

    fn get_leader_term(&self) -> Result<u64, ConsensusError> {
        let term = self.0.leadership.borrow().as_ref().map(|leadership| leadership.term);
        // The replica's task ends the term too, but the caller of a failed read must see that at once.
        let has_failed = self.0.node.storage.directory.check_failure().is_err();
        term.filter(|_| !has_failed).ok_or_else(|| self.0.create_error())
    }

    fn wait_for_leader_change(&self, known_term: Option<u64>) -> BoxFuture<'static, ()> {
        self.0.wait_for_leader_change(known_term)
    }

    fn transfer_leadership(&self) -> BoxFuture<'static, ()> {
        let replica = self.0.clone();
        async move {
            if let Some(raft) = replica.raft.get() {
                transfer_leadership_and_wait(raft).await;
            }
        }
        .boxed()
    }

    /// Only the leader knows which other replicas are reachable and how far they lag.
    fn list_replicas(&self) -> Vec<MetadataReplicaStatus> {
        let metrics = self.0.raft.get().map(|raft| raft.metrics().borrow_watched().clone());
        let membership = self.0.node.storage.get_membership();
        let leadership = self.0.leadership.borrow().clone();
        let is_stalled =
            |id| leadership.as_ref().is_some_and(|term| term.stalled_followers.lock().is_stalled(id));
        let create_status = |(&id, &address)| MetadataReplicaStatus {
            id: MetadataNodeId(id),
            address,
            is_leader: metrics.as_ref().is_some_and(|metrics| metrics.current_leader == Some(id)),
            is_voter: membership.voter_ids().any(|voter| voter == id),
            is_reachable: metrics.as_ref().is_some_and(|metrics| is_reachable(metrics, id))
                && !is_stalled(id),
            lag: metrics.as_ref().map_or(0, |metrics| get_lag(metrics, id)),
        };
        membership.nodes().map(create_status).collect()
    }

    fn measure_free_bytes(&self) -> BoxFuture<'static, Option<u64>> {
        let directory = self.0.node.storage.directory.clone();
        self.0
            .runtime
            .spawn_blocking(move || directory.measure_free_bytes())
            .map(|result| result.ok()?)
            .boxed()
    }

    fn change_membership(
        &self,
        change: ChangeMetadataMembership,
    ) -> BoxFuture<'static, Result<(), ConsensusError>> {
        let replica = self.0.clone();
        async move {
            let leadership = replica.leadership.borrow().clone();
            let (raft, leadership) =
                replica.raft.get().zip(leadership).ok_or_else(|| replica.create_error())?;
            let apply_change = async {
                match change {
                    ChangeMetadataMembership::Add { address } => {
                        replica.add_replica(raft, &leadership, address).await
                    }
                    ChangeMetadataMembership::Remove { id } => {
                        replica.remove_replica(raft, &leadership, id.0).await
                    }
                }
            };
            tokio::select! {
                biased;
                result = apply_change => result,
                () = replica.wait_for_leader_change(Some(leadership.term)) => Err(replica.create_error()),
            }
        }
        .boxed()
    }
}
