//! Receives requests, and follows the store's leadership.

mod access_times;
mod administration;
mod admission;
mod backups;
mod barrier_check;
mod barrier_pauses;
mod clock;
mod deadlines;
mod dispatch;
mod file_locks;
mod file_times;
mod grants;
mod imports;
mod jobs;
mod leader;
mod leases;
mod maintenance;
mod monitoring;
mod orphans;
mod own_changes;
mod ownership;
mod page_leases;
mod pending_work;
mod permits;
mod point_reads;
mod policies;
mod polls;
mod quota_usage;
mod quotas;
mod read_bursts;
mod relay;
mod removed_files;
mod request_queue;
mod retentions;
mod server_credentials;
mod sessions;
mod shared_sizes;
mod trash;
mod trash_retention;
mod truncate_gates;
mod upgrade;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use clock::ClockObserver;
use futures::future::{AbortHandle, abortable, join, poll_immediate, select};
use leader::Leader;
pub(crate) use leader::generate_key;
use parking_lot::Mutex;
use request_queue::{Admission, RequestQueue};
use stripefs_consensus::ReplicatedStore;
use stripefs_flow::Credit;
use stripefs_protocol::Frame;
use stripefs_protocol::metadata::{
    AdministrationRequest, ClusterStatus, MetadataError, MetadataRequest, SessionRequest, VersionRequest,
};
use stripefs_protocol::timing::HEARTBEAT_DELAY_THRESHOLD;
use stripefs_protocol::verification::ReportTargets;
use stripefs_rpc::{Peer, Responder, Service, Transport};
use stripefs_runtime::Runtime;
use tokio::sync::Notify;

use crate::MetadataOptions;
use crate::failure::{Failure, Result};

/// The longest time for which a request waits for something that its client can wait for by asking again.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// Bounds the rate of probes while there is no leader, and the delay of a hint about another replica.
const ELECTION_WAIT: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Answers every `MetadataRequest` while the store leads, and names the leader otherwise.
pub struct MetadataService {
    replica: Arc<Replica>,
    supervisor: AbortHandle,
}

struct Replica {
    runtime: Runtime,
    transport: Arc<dyn Transport>,
    store: Arc<dyn ReplicatedStore>,
    options: MetadataOptions,
    /// The current term's state, or the reason why this replica leads but cannot serve.
    leader: Mutex<Option<Result<Arc<Leader>, MetadataError>>>,
    leader_signal: Notify,
    term_end_signal: Notify,
    clock_observer: ClockObserver,
    request_queue: RequestQueue,
}

/// Stops the term's leader when the term ends or the service stops.
struct TermGuard<'a>(&'a Replica);

impl Drop for TermGuard<'_> {
    fn drop(&mut self) {
        let leader = self.0.leader.lock().take();
        if let Some(Ok(leader)) = leader {
            leader.controller.stop();
        }
        self.0.term_end_signal.notify_waiters();
    }
}

impl MetadataService {
    /// `store` must apply its commands with a [`crate::MetadataStateMachine`].
    pub fn start(
        runtime: Runtime,
        transport: Arc<dyn Transport>,
        store: Arc<dyn ReplicatedStore>,
        options: MetadataOptions,
    ) -> Arc<Self> {
        let (leader, leader_signal, term_end_signal, clock_observer) = Default::default();
        let replica = Arc::new(Replica {
            request_queue: RequestQueue::new(runtime.clone()),
            runtime,
            transport,
            store,
            options,
            leader,
            leader_signal,
            term_end_signal,
            clock_observer,
        });
        let (task, supervisor) = abortable(replica.clone().run_tasks());
        replica.runtime.spawn(async { task.await.unwrap_or_default() });
        Arc::new(Self { replica, supervisor })
    }

    /// Returns the cluster's status for this process's own monitoring. Fails unless this replica leads.
    pub async fn get_status(&self) -> Result<ClusterStatus, MetadataError> {
        let leader = self.replica.get_leader().await?;
        leader.confirm_term().await?;
        Ok(leader.get_status().await?)
    }

    /// Returns the recent reports of the storage servers, if this replica leads.
    pub async fn list_target_reports(&self) -> Result<Vec<ReportTargets>, MetadataError> {
        Ok(self.replica.get_leader().await?.list_target_reports())
    }

    /// Ends the background tasks, as dropping the service does.
    pub fn stop(&self) {
        self.supervisor.abort();
    }
}

impl Drop for MetadataService {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Replica {
    async fn run_tasks(self: Arc<Self>) {
        join(self.follow_leadership(), self.clock_observer.follow_clock(&self.runtime, &self.store)).await;
    }

    async fn follow_leadership(&self) {
        loop {
            let term = self.store.get_leader_term().ok();
            let change = self.store.wait_for_leader_change(term);
            match term {
                Some(term) => drop(select(change, pin!(self.serve_term(term))).await),
                None => change.await,
            }
        }
    }

    /// Runs until it is dropped.
    async fn serve_term(&self, term: u64) {
        let _guard = TermGuard(self);
        let mut logged_error = None;
        loop {
            let result = Leader::start(self, term).await.map_err(MetadataError::from);
            *self.leader.lock() = Some(result.clone());
            self.leader_signal.notify_waiters();
            match result {
                Ok(leader) => {
                    tracing::info!(term, "serving as the metadata leader");
                    let maintenance = leader.run_maintenance(self.options.backup_schedule.as_ref());
                    leader.controller.run_while_verified(maintenance).await;
                    return std::future::pending().await;
                }
                Err(MetadataError::NotLeader { .. }) => {}
                Err(error) if logged_error.as_ref() == Some(&error) => {}
                Err(error) => {
                    tracing::error!(term, %error, "cannot serve as the metadata leader");
                    logged_error = Some(error);
                }
            }
            self.runtime.sleep(RETRY_INTERVAL).await;
        }
    }

    /// Waits briefly if the store leads but the term's state is still loading.
    async fn get_leader(&self) -> Result<Arc<Leader>> {
        let started = self.leader_signal.notified();
        let find_leader = || {
            let term = self.store.get_leader_term()?;
            let leader = self.leader.lock().clone().transpose()?;
            Ok::<_, Failure>(leader.filter(|leader| leader.term == term))
        };
        if let Some(leader) = find_leader()? {
            return Ok(leader);
        }
        self.runtime.run_with_timeout(MAX_WAIT, started).await.unwrap_or_default();
        find_leader()?.ok_or_else(|| MetadataError::NotLeader { leader: None }.into())
    }

    /// The listener's filter learns revocations from the applied state, which a restart sets back to its last
    /// checkpoint. So it may have admitted a name that was revoked before this term.
    async fn get_leader_for_peer(&self, peer: &Peer) -> Result<Arc<Leader>> {
        let leader = self.get_leader().await?;
        if leader.initial_revoked_names.contains(&*peer.name) {
            leader.check_revocation(peer.name.clone()).await?;
        }
        Ok(leader)
    }

    /// Sends the caller to the next leader if a failure of the store has stopped this one.
    fn convert_failure(&self, failure: Failure) -> MetadataError {
        match failure.into() {
            MetadataError::StoreFailed(_) if self.store.get_leader_term().is_err() => {
                MetadataError::NotLeader { leader: None }
            }
            error => error,
        }
    }

    /// An error has the same encoding for every response type.
    fn encode_failure(&self, failure: Failure) -> Frame {
        Frame::encode(&Err::<(), MetadataError>(self.convert_failure(failure)))
    }

    /// Holds `credit` until the request first waits.
    async fn serve_call(&self, peer: &Peer, request: MetadataRequest, responder: Responder, credit: Credit) {
        let (term_end, mut answer) =
            (self.term_end_signal.notified(), pin!(self.answer_request(peer, request)));
        let encode_result =
            |result: Result<Frame>| result.unwrap_or_else(|failure| self.encode_failure(failure));
        if let Some(result) = poll_immediate(&mut answer).await {
            return responder.respond_with_frame(encode_result(result));
        }
        drop(credit);
        tokio::select! {
            biased;
            result = &mut answer => responder.respond_with_frame(encode_result(result)),
            () = term_end => {
                // The next leader would repeat any wait of the request, so the client goes there at once.
                responder.respond_with_frame(self.encode_failure(MetadataError::NotLeader { leader: None }.into()));
                drop(answer.await);
            }
        }
    }

    async fn answer_request(&self, peer: &Peer, request: MetadataRequest) -> Result<Frame> {
        match request {
            MetadataRequest::Relay(request) => self.answer_relay_request(peer, request).await,
            MetadataRequest::Administration(AdministrationRequest::GetCredentialName(_)) => {
                Ok(Frame::encode(&Ok::<_, MetadataError>(&self.options.credential_name)))
            }
            MetadataRequest::Administration(AdministrationRequest::ListAppliedRevocations(_)) => {
                let view = self.store.get_view();
                let names = self.runtime.run_blocking(move || crate::list_revoked_names(&*view)).await?;
                Ok(Frame::encode(&Ok::<_, MetadataError>(names)))
            }
            MetadataRequest::Version(VersionRequest::GetReplicaVersion(_)) => {
                Ok(Frame::encode(&Ok::<_, MetadataError>(stripefs_layout::ClusterVersion::CURRENT)))
            }
            MetadataRequest::Version(VersionRequest::GetReplicaFreeBytes(_)) => {
                Ok(Frame::encode(&Ok::<_, MetadataError>(self.store.measure_free_bytes().await)))
            }
            MetadataRequest::Version(VersionRequest::GetTrashRetention(_)) => {
                Ok(Frame::encode(&Ok::<_, MetadataError>(self.options.get_trash_retention())))
            }
            request => {
                if matches!(request, MetadataRequest::Session(SessionRequest::WaitForLeadership(_))) {
                    let election = self.store.wait_for_leader_change(None);
                    self.runtime.run_with_timeout(ELECTION_WAIT, election).await.unwrap_or_default();
                }
                self.get_leader_for_peer(peer).await?.answer_request(&peer.name, request).await
            }
        }
    }
}

impl Service for MetadataService {
    fn handle_call(self: Arc<Self>, peer: &Peer, request: Frame, responder: Responder) {
        let (replica, peer) = (self.replica.clone(), peer.clone());
        let request = match admission::admit_request(peer.role, request, replica.options.squashes_root) {
            Ok(request) => request,
            Err(error) => return responder.respond_with_frame(replica.encode_failure(error.into())),
        };
        let admission = replica.request_queue.admit_request(&peer, &request);
        let backlog_time =
            (!matches!(admission, Admission::Ready(_))).then(|| replica.runtime.get_boot_time());
        self.replica.runtime.spawn(async move {
            let credit = replica.request_queue.wait_for_credit(admission).await;
            if backlog_time
                .is_some_and(|time| replica.runtime.get_boot_time() - time >= HEARTBEAT_DELAY_THRESHOLD / 2)
                && let Some(Ok(leader)) = &*replica.leader.lock()
            {
                leader.controller.record_backlog();
                replica.request_queue.record_wait(&peer);
            }
            match credit {
                // Its client has given up or repeats it on another connection.
                _ if backlog_time.is_some() && responder.is_abandoned() => {}
                // Boxed, so that a queued request takes little memory.
                Ok(credit) => Box::pin(replica.serve_call(&peer, request, responder, credit)).await,
                Err(error) => responder.respond_with_frame(replica.encode_failure(error.into())),
            }
        });
    }

    fn handle_message(self: Arc<Self>, peer: &Peer, _: Frame) {
        tracing::debug!(peer = ?peer.name, "ignored a one-way message: the metadata service takes only calls");
    }
}
