//! The public handle of a replica, and its start-up and shutdown.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::{EntryPayload, Instant as _, SnapshotPolicy};
use parking_lot::Mutex;
use stripefs_layout::MetadataNodeId;
use stripefs_protocol::metadata::{ChangeMetadataMembership, MetadataReplicaStatus};
use stripefs_rpc::{Service, Transport};
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;

use super::leadership::{Leadership, Proposal, get_lag, hand_over_leadership, is_reachable};
use super::network::Network;
use super::node::{Node, Storage};
use super::service::{IncomingTransfer, Router};
use super::state::StateHandle;
use super::{Entry, LeaderId, LogId, MAX_COMMAND_SIZE, Raft};
use crate::{ConsensusError, ReplicatedStore, StateMachine, StoreError, View};

const PROBE_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A replica that is behind its probe repeats the probe when no leader has contacted it for this long.
const PROBE_REFRESH_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct RaftOptions {
    pub directory: PathBuf,
    /// Addresses that the start-up probe asks besides the members that the directory lists.
    pub seed_addresses: Vec<SocketAddr>,
    /// Starts after one probe, even if too few replicas answer it. This recovers a cluster whose other
    /// replicas are lost. It is off because it can lose committed changes if this disk was rolled back
    /// (journal/metadata-store.md).
    pub override_startup_probe: bool,
    /// The log is compacted after this many entries, and keeps as many for lagging replicas.
    pub snapshot_entry_count: u64,
}

impl RaftOptions {
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            seed_addresses: Vec::new(),
            override_startup_probe: false,
            snapshot_entry_count: 10_000,
        }
    }

    fn create_config(&self) -> Result<openraft::Config, StoreError> {
        let config = openraft::Config {
            // A follower campaigns after the maximum plus a random timeout: 750 to 1,000 ms.
            election_timeout_min: 250,
            election_timeout_max: 500,
            heartbeat_interval: 50,
            install_snapshot_timeout: u32::MAX.into(),
            snapshot_policy: SnapshotPolicy::LogsSinceLast(self.snapshot_entry_count),
            max_in_snapshot_log_to_keep: self.snapshot_entry_count,
            // A slow state machine must not block heartbeats. Proposals have their own limit.
            enable_unbounded_state_machine_buffer: Some(true),
            enable_pre_vote: Some(true),
            // The start-up probe makes a follower's rollback safe.
            allow_log_reversion: Some(true),
            enable_leader_restore: Some(false),
            ..Default::default()
        };
        config.validate().map_err(|error| StoreError(format!("invalid Raft options: {error}")))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Running,
    Stopping { transfer_leadership: bool },
    Stopped,
}

pub(super) struct Replica {
    pub(super) node: Arc<Node>,
    /// Set once the start-up probe has completed.
    pub(super) raft: OnceLock<Raft>,
    pub(super) leadership: watch::Sender<Option<Arc<Leadership>>>,
    pub(super) incoming_transfer: tokio::sync::Mutex<Option<IncomingTransfer>>,
    pub(super) runtime: tokio::runtime::Handle,
    wait_reason: Mutex<Option<String>>,
    phase: watch::Sender<Phase>,
}

impl Replica {
    pub(super) fn is_stopped(&self) -> bool {
        matches!(*self.phase.borrow(), Phase::Stopped | Phase::Stopping { transfer_leadership: false })
    }

    /// Returns the error of a call that needs the leader.
    pub(super) fn create_error(&self) -> ConsensusError {
        let leader = self.raft.get().filter(|_| !self.is_stopped()).and_then(|raft| {
            let receiver = raft.server_metrics();
            let metrics = receiver.borrow_watched();
            metrics
                .membership_config
                .get_node(&metrics.current_leader.filter(|id| *id != metrics.id)?)
                .copied()
        });
        ConsensusError::NotLeader { leader }
    }

    async fn run(
        self: Arc<Self>,
        options: RaftOptions,
        config: openraft::Config,
        state_machine: Arc<dyn StateMachine>,
    ) {
        let directory = &self.node.storage.directory;
        let (mut phase, mut failure) = (self.phase.subscribe(), directory.failure.subscribe());
        tokio::select! {
            Err(error) = self.run_raft(&options, config, state_machine) => directory.report_failure(error.0),
            _ = failure.wait_for(Option::is_some) => {}
            _ = phase.wait_for(|phase| *phase != Phase::Running) => {}
        }
        self.leadership.send_replace(None);
        if let Some(raft) = self.raft.get() {
            if *self.phase.borrow() == (Phase::Stopping { transfer_leadership: true }) {
                hand_over_leadership(raft).await;
            }
            drop(raft.shutdown().await);
        }
        self.phase.send_replace(Phase::Stopped);
    }

    /// Returns only with an error.
    async fn run_raft(
        &self,
        options: &RaftOptions,
        config: openraft::Config,
        state_machine: Arc<dyn StateMachine>,
    ) -> Result<(), StoreError> {
        let Storage { log, state, .. } = &self.node.storage;
        if self.node.storage.get_last_log_id().is_some() {
            self.wait_for_probe(options).await?;
        } else {
            tracing::info!(
                node_id = self.node.id,
                "this metadata replica is empty; it joins if it has a member's address, or when it is added"
            );
        }
        let state = StateHandle { state: state.clone(), state_machine };
        let raft =
            Raft::new(self.node.id, Arc::new(config), Network(self.node.clone()), log.clone(), state).await;
        let raft = raft.map_err(|error| StoreError(error.to_string()))?;
        let raft = self.raft.get_or_init(|| raft);
        tokio::select! {
            never = self.run_terms(raft) => never,
            never = self.expire_transfers() => never,
            Err(error) = self.refresh_probe(raft, options) => Err(error),
            error = wait_for_fatal_error(raft) => Err(error),
        }
    }

    async fn wait_for_probe(&self, options: &RaftOptions) -> Result<(), StoreError> {
        loop {
            let outcome = self.node.run_probe(&options.seed_addresses).await?;
            let missing: Vec<_> = outcome.missing.values().collect();
            if outcome.is_complete || options.override_startup_probe {
                if !outcome.is_complete {
                    tracing::warn!(?missing, "overriding the start-up probe");
                }
                if outcome.membership.get_node(&self.node.id).is_none() {
                    tracing::warn!(
                        "this replica is not a member; to add it, restart it with an empty directory"
                    );
                }
                self.node.adopt_probed_vote(&outcome).await?;
                self.node.adopt_probed_log_id(&outcome);
                *self.wait_reason.lock() = None;
                return Ok(());
            }
            let reason = format!(
                "waiting for the metadata replicas at {missing:?}, to verify that this disk was not rolled back; \
                 if they are lost and this disk is current, restart with --override-startup-probe"
            );
            if self.wait_reason.lock().replace(reason.clone()).as_ref() != Some(&reason) {
                tracing::warn!("{reason}");
            }
            sleep(PROBE_RETRY_DELAY).await;
        }
    }

    /// Repeats the probe while the log is behind it, in case no replica holds the probed entry any more.
    async fn refresh_probe(&self, raft: &Raft, options: &RaftOptions) -> Result<(), StoreError> {
        loop {
            sleep(PROBE_REFRESH_INTERVAL).await;
            if self.node.get_required_log_id().is_none() {
                return Ok(());
            }
            let last_contact = raft.server_metrics().borrow_watched().last_leader_contact;
            if last_contact.is_none_or(|time| time.elapsed() > PROBE_REFRESH_INTERVAL) {
                let outcome = self.node.run_probe(&options.seed_addresses).await?;
                if outcome.is_complete {
                    self.node.adopt_probed_log_id(&outcome);
                }
            }
        }
    }

    /// Passes a reply channel to `submit`, which queues it for the current term.
    fn call_leader<T: Send + 'static>(
        self: &Arc<Self>,
        submit: impl FnOnce(&Leadership, oneshot::Sender<T>),
    ) -> BoxFuture<'static, Result<T, ConsensusError>> {
        let (sender, receiver) = oneshot::channel();
        let term = self.leadership.borrow().as_ref().map(|leadership| {
            submit(leadership, sender);
            leadership.term
        });
        let replica = self.clone();
        async move {
            if let Ok(reply) = receiver.await {
                return Ok(reply);
            }
            // The caller must not see the term continue after `NotLeader`.
            if term.is_some() {
                replica.wait_for_leader_change(term).await;
            }
            Err(replica.create_error())
        }
        .boxed()
    }

    fn wait_for_leader_change(&self, known_term: Option<u64>) -> BoxFuture<'static, ()> {
        // The sender keeps the channel open, so a stopped replica waits forever for a term.
        let sender = self.leadership.clone();
        async move {
            let mut receiver = sender.subscribe();
            drop(
                receiver
                    .wait_for(|leadership| {
                        leadership.as_ref().map(|leadership| leadership.term) != known_term
                    })
                    .await,
            );
        }
        .boxed()
    }
}

async fn wait_for_fatal_error(raft: &Raft) -> StoreError {
    // Unlike the full metrics, these do not change with every entry.
    let mut receiver = raft.server_metrics();
    while receiver.changed().await.is_ok() {}
    let running_state = raft.metrics().borrow_watched().running_state.clone();
    StoreError(running_state.map_or_else(|error| error.to_string(), |()| "the Raft task ended".into()))
}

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
                storage
                    .log
                    .update_hard_state(|state| state.node_id = Some(rand::random::<u64>() >> 11))
                    .await?;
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
            drop(leadership.proposals.send(Proposal { command: command.into(), reply }))
        })
    }

    fn confirm_leadership(&self) -> BoxFuture<'static, Result<u64, ConsensusError>> {
        self.0.call_leader(|leadership, reply| drop(leadership.confirmations.send(reply)))
    }

    fn get_view(&self) -> Arc<dyn View> {
        self.0.node.storage.state.get_view()
    }

    fn get_leader_term(&self) -> Result<u64, ConsensusError> {
        let term = self.0.leadership.borrow().as_ref().map(|leadership| leadership.term);
        term.ok_or_else(|| self.0.create_error())
    }

    fn wait_for_leader_change(&self, known_term: Option<u64>) -> BoxFuture<'static, ()> {
        self.0.wait_for_leader_change(known_term)
    }

    fn transfer_leadership(&self) -> BoxFuture<'static, ()> {
        let replica = self.0.clone();
        async move {
            if let Some(raft) = replica.raft.get() {
                hand_over_leadership(raft).await;
            }
        }
        .boxed()
    }

    /// Only the leader knows which other replicas are reachable and how far they lag.
    fn list_replicas(&self) -> Vec<MetadataReplicaStatus> {
        let metrics = self.0.raft.get().map(|raft| raft.metrics().borrow_watched().clone());
        let membership = self.0.node.storage.get_membership();
        let create_status = |(&id, &address)| MetadataReplicaStatus {
            id: MetadataNodeId(id),
            address,
            is_leader: metrics.as_ref().is_some_and(|metrics| metrics.current_leader == Some(id)),
            is_voter: membership.voter_ids().any(|voter| voter == id),
            is_reachable: metrics.as_ref().is_some_and(|metrics| is_reachable(metrics, id)),
            lag: metrics.as_ref().map_or(0, |metrics| get_lag(metrics, id)),
        };
        membership.nodes().map(create_status).collect()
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
