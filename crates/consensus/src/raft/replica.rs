//! A replica's main task: the start-up probe, Raft, and the shutdown.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use openraft::Instant as _;
use openraft::async_runtime::watch::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;

use super::leadership::{Leadership, transfer_leadership_and_wait};
use super::network::Network;
use super::node::{Node, Storage};
use super::service::IncomingTransfer;
use super::state::StateHandle;
use super::{Raft, RaftOptions};
use crate::{ConsensusError, StateMachine, StoreError};

const PROBE_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A replica that is behind its probe repeats the probe when no leader has contacted it for this long.
const PROBE_REFRESH_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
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
    pub(super) wait_reason: Mutex<Option<String>>,
    pub(super) phase: watch::Sender<Phase>,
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

    pub(super) async fn run(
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
                transfer_leadership_and_wait(raft).await;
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
            never = log.run_compactions(raft) => never,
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
                        "this replica is not a member; unless the leader adds it, restart it with an empty directory"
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
    pub(super) fn call_leader<T: Send + 'static, F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        submit: impl FnOnce(&Leadership, oneshot::Sender<T>) -> F,
    ) -> BoxFuture<'static, Result<T, ConsensusError>> {
        let (sender, receiver) = oneshot::channel();
        let (term, submission) = self
            .leadership
            .borrow()
            .as_ref()
            .map(|leadership| (leadership.term, submit(leadership, sender)))
            .unzip();
        let replica = self.clone();
        async move {
            futures::future::OptionFuture::from(submission).await;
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

    pub(super) fn wait_for_leader_change(&self, known_term: Option<u64>) -> BoxFuture<'static, ()> {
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
