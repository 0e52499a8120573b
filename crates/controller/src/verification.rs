//! Keeps a leader from acting on metadata that has gone back in time.
//!
//! Raft cannot notice that all of its replicas were restored from older copies. So storage servers keep the last
//! position of the metadata that they have seen, and a new leader serves only once enough of them have shown
//! theirs. It gives out no position before that, so the newest metadata can still be put back.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stripefs_controller_state::command::Command;
use stripefs_controller_state::command::timeline::Witness;
use stripefs_controller_state::record::tables::{ROLLBACK_REASON, TIMELINES};
use stripefs_layout::ServerId;
use stripefs_planning::cluster::{ClusterMap, Server, TICK_INTERVAL};
use stripefs_protocol::metadata::{
    MetadataError, MetadataEvidence, MetadataPosition, ServerState, Suspension,
};
use stripefs_protocol::timing::HEARTBEAT_INTERVAL;
use tokio::sync::{Notify, SetOnce};

use crate::Controller;
use crate::background::log_failure;

/// How long a request waits for the verification before its sender must repeat it.
const VERIFICATION_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Verification {
    /// The names of the servers whose evidence agrees with the state.
    agreeing_servers: Mutex<BTreeSet<String>>,
    agreement_signal: Notify,
    pub(crate) completion: SetOnce<()>,
    rollback_reason: SetOnce<String>,
    position: Mutex<Option<MetadataPosition>>,
    pub(crate) change_signal: Arc<Notify>,
    /// The revision of the tier's configuration with which the tier had no unknown copy.
    pub(crate) tier_revision: Mutex<Option<u64>>,
}

/// Completes the verification, and then gives each change a new position.
pub(crate) async fn run_timeline(controller: Arc<Controller>) {
    let Controller { runtime, verification, .. } = &*controller;
    while !controller.has_enough_witnesses() {
        _ = runtime.run_with_timeout(TICK_INTERVAL, verification.agreement_signal.notified()).await;
    }
    let timeline = runtime.get_random();
    loop {
        let result = log_failure("advance the timeline", controller.advance_timeline(timeline).await);
        runtime.sleep(HEARTBEAT_INTERVAL).await;
        if result.is_some() {
            verification.change_signal.notified().await;
        }
    }
}

/// Half of the servers suffice, and so do all outside of one failure domain, whose loss is a single failure.
pub(crate) fn are_witnesses_sufficient(
    cluster: &ClusterMap,
    is_witness: impl Fn(ServerId, &Server) -> bool,
) -> bool {
    let mut servers = cluster.servers.iter().map(|(&id, server)| (&server.record, is_witness(id, server)));
    let active = servers.clone().filter(|(server, _)| server.state == ServerState::Active);
    let silent = active.clone().filter(|(_, is_witness)| !is_witness);
    let silent_domains: BTreeSet<_> = silent.clone().map(|(server, _)| &server.failure_domain).collect();
    2 * silent.count() <= active.count()
        || (silent_domains.len() == 1 && servers.any(|(_, is_witness)| is_witness))
}

impl Controller {
    fn has_enough_witnesses(&self) -> bool {
        let (cluster, agreeing) = (self.cluster.read(), self.verification.agreeing_servers.lock());
        are_witnesses_sufficient(&cluster, |_, server| agreeing.contains(&server.record.name))
    }

    async fn advance_timeline(&self, timeline: u64) -> Result<(), MetadataError> {
        let command = if self.verification.completion.initialized() {
            Command::AdvanceTimeline(timeline)
        } else {
            Command::BeginTimeline(timeline)
        };
        self.propose_command(&command).await?;
        let mark = self.read_state(|view, _| TIMELINES.get_row(view, &timeline))?.unwrap_or_default();
        let cluster = self.capability_key.derive_cluster_id();
        *self.verification.position.lock() = Some(MetadataPosition { cluster, timeline, mark });
        _ = self.verification.completion.set(());
        Ok(())
    }

    /// Makes the storage servers learn a later position. Call it after a change has committed.
    pub fn notify_state_changed(&self) {
        self.verification.change_signal.notify_one();
    }

    pub(crate) fn get_position(&self) -> Option<MetadataPosition> {
        *self.verification.position.lock()
    }

    /// Stops all tasks if the state records a rollback.
    pub(crate) fn load_rollback_reason(&self) -> Result<(), MetadataError> {
        if let Some(reason) = self.read_state(|view, _| ROLLBACK_REASON.get_row(view, &()))?
            && self.verification.rollback_reason.set(reason.clone()).is_ok()
        {
            tracing::error!(reason, "the metadata was rolled back; serving and deleting nothing");
            self.stop_work();
        }
        Ok(())
    }

    /// Fails if the state is older than `witness`.
    pub(crate) async fn check_witness(&self, witness: Witness) -> Result<(), MetadataError> {
        self.check_rollback()?;
        #[cfg(feature = "fault-injection")]
        if self.options.rollback_defect == Some(crate::RollbackDefect::SkipMetadataCheck) {
            return Ok(());
        }
        if self.read_state(|view, _| witness.find_contradiction(view))?.is_none() {
            return Ok(());
        }
        self.propose_command(&Command::RecordRollback(witness)).await?;
        self.load_rollback_reason()?;
        self.check_rollback()
    }

    /// Evidence from another cluster proves nothing.
    pub(crate) fn is_own_evidence(&self, evidence: &MetadataEvidence) -> bool {
        evidence.position.is_some_and(|position| position.cluster == self.capability_key.derive_cluster_id())
    }

    /// Until then the server must get no epoch of this leader as evidence, which would hide its own.
    pub(crate) fn has_server_agreed(&self, name: &str) -> bool {
        self.verification.agreeing_servers.lock().contains(name)
    }

    pub(crate) fn record_agreement(&self, name: String) {
        self.verification.agreeing_servers.lock().insert(name);
        self.verification.agreement_signal.notify_one();
    }

    pub fn get_suspension(&self) -> Option<Suspension> {
        match self.verification.rollback_reason.get() {
            Some(reason) => Some(Suspension::RolledBack(reason.clone())),
            None => (!self.verification.completion.initialized()).then_some(Suspension::Unverified),
        }
    }

    pub fn check_rollback(&self) -> Result<(), MetadataError> {
        match self.get_suspension() {
            Some(suspension @ Suspension::RolledBack(_)) => Err(MetadataError::Suspended(suspension)),
            _ => Ok(()),
        }
    }

    /// Fails unless the state is known to be current. Waits briefly for the verification.
    pub async fn check_verification(&self) -> Result<(), MetadataError> {
        if self.get_suspension() == Some(Suspension::Unverified) {
            let completion = self.run_until_stopped(self.verification.completion.wait());
            _ = self.runtime.run_with_timeout(VERIFICATION_WAIT, completion).await;
        }
        self.get_suspension().map_or(Ok(()), |suspension| Err(MetadataError::Suspended(suspension)))
    }

    /// Runs `task` from the end of the verification until the term ends or a rollback is found.
    pub async fn run_while_verified(&self, task: impl Future<Output = ()>) {
        let run_task = async {
            self.verification.completion.wait().await;
            task.await;
        };
        _ = self.run_until_stopped(run_task).await;
    }
}
