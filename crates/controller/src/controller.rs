//! The state that the controller's tasks share during one leadership term.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use parking_lot::{Mutex, RwLock};
use stripefs_consensus::{ConsensusError, ReplicatedStore, StoreError, View, decode_value};
use stripefs_controller_state::command::Command;
use stripefs_controller_state::record::archive::TierRecord;
use stripefs_controller_state::record::tables::{Counters, SERVERS, TARGET_LINEAGES, TARGETS, TIER};
use stripefs_controller_state::record::{FileOwner, FileRecord};
use stripefs_layout::{
    BootTime, ClusterVersion, FileId, Generation, ServerId, SessionId, TargetId, Timestamp,
};
use stripefs_planning::cluster::ClusterMap;
use stripefs_planning::space::Reservations;
use stripefs_protocol::metadata::{FileError, MetadataError};
use stripefs_protocol::storage::StorageError;
use stripefs_protocol::{Call, CapabilityKey};
use stripefs_rpc::{CallError, Lane, RpcError, Transport};
use stripefs_runtime::Runtime;
use tokio::sync::{Notify, SetOnce};

use crate::conditions::ConditionTable;
use crate::reconciler::{IdleFiles, Mailbox};
use crate::scheduler::drain_progress::DrainMeter;
use crate::scheduler::pacer::Pacer;
use crate::scheduler::slots::TargetSlots;
use crate::verification::Verification;
use crate::{ControllerOptions, background};

/// Every call to a storage server is idempotent, so one that takes longer is repeated.
const STORAGE_CALL_TIMEOUT: Duration = Duration::from_secs(20);

/// The layout locks that clients hold. The methods must not block, or call the controller.
pub trait LayoutLocks: Send + Sync + 'static {
    /// Tells the holders of older locks that `file` is now at `generation`. May be repeated.
    fn revoke_locks(&self, file: FileId, generation: Generation);
    /// Returns whether a client may still hold a lock on `file` that is older than `generation`.
    fn has_older_lock(&self, file: FileId, generation: Generation) -> bool;
    /// Returns a session that may have `file` open, and whose client has not been heard from after `time`.
    fn find_silent_holder(&self, file: FileId, time: BootTime) -> Option<SessionId>;
    /// Returns whether a client holds `file` for writing. This only decides when the file is sealed.
    fn has_writers(&self, file: FileId) -> bool;
    /// Estimates how many programs write `file`, or returns `None` while a new leader has yet to hear from a session.
    fn estimate_writer_count(&self, file: FileId) -> Option<usize>;
    /// Returns those of `files` that a client still has open after this call began. It omits those without an answer.
    fn confirm_open_files(&self, files: Vec<FileId>) -> futures::future::BoxFuture<'_, Vec<FileId>>;
    /// Recalls the read leases on `file`, which must have a queued migration. Returns whether none is left.
    fn recall_read_leases(&self, file: FileId) -> bool;
    /// Returns until when a slow client has asked that `file` keeps its generation.
    fn get_generation_hold_end(&self, file: FileId) -> BootTime;
    /// Delays the truncates of `file` that begin within `duration`, as a slow client can.
    fn hold_generation(&self, file: FileId, duration: Duration);
}

/// Returns a file's owner, its mode without an ACL, and its inode's change time, which only the namespace can read.
pub type OwnerLookup = fn(&dyn View, FileId) -> Result<Option<(FileOwner, u16, Timestamp)>, StoreError>;

/// Returns whether a file is in the trash, and so has no name.
pub type TrashLookup = fn(&dyn View, FileId) -> Result<bool, StoreError>;

pub struct Controller {
    pub(crate) runtime: Runtime,
    pub(crate) transport: Arc<dyn Transport>,
    pub(crate) store: Arc<dyn ReplicatedStore>,
    pub(crate) locks: Arc<dyn LayoutLocks>,
    pub(crate) get_owner: OwnerLookup,
    pub(crate) is_in_trash: TrashLookup,
    pub(crate) capability_key: CapabilityKey,
    pub(crate) options: ControllerOptions,
    /// A copy of the stored row, which may lag behind it.
    pub(crate) cluster_version: RwLock<ClusterVersion>,
    pub(crate) cluster: RwLock<ClusterMap>,
    /// One for each file that has a reconciler.
    pub(crate) mailboxes: Mutex<BTreeMap<FileId, Arc<Mailbox>>>,
    /// When the leader's requests last waited behind many others.
    pub(crate) backlog_time: Mutex<Option<stripefs_layout::BootTime>>,
    pub(crate) idle_files: Mutex<IdleFiles>,
    pub(crate) append_completions: Mutex<BTreeMap<FileId, crate::requests::appends::AppendCompletion>>,
    /// Each file's part of `ClusterMap::reservations`. Lock it after the cluster map.
    pub(crate) unlinked_files: Mutex<BTreeMap<FileId, crate::requests::unlinked_files::UnlinkedFile>>,
    pub(crate) file_reservations: Mutex<BTreeMap<FileId, Reservations>>,
    /// The same for `ClusterMap::busy_targets`.
    pub(crate) file_busy_targets: Mutex<BTreeMap<FileId, BTreeSet<TargetId>>>,
    pub(crate) trash: crate::requests::trash::TrashDemands,
    pub(crate) slots: TargetSlots,
    pub(crate) pacer: Pacer,
    pub(crate) conditions: ConditionTable,
    pub(crate) drain_meters: Mutex<BTreeMap<ServerId, DrainMeter>>,
    pub(crate) topology_change: Notify,
    pub(crate) queue_change: Notify,
    pub(crate) migration_end: Notify,
    /// Held while one page of a target is checked for orphans.
    pub(crate) orphan_check_lock: tokio::sync::Mutex<()>,
    /// Held from the admission of a higher copy count until its replicas have their reservations.
    pub(crate) copy_count_lock: tokio::sync::Mutex<()>,
    /// Held from the check of a new failure domain's spelling until `cluster` has that domain.
    pub(crate) new_domain_lock: tokio::sync::Mutex<()>,
    /// A copy of the stored row, so that a heartbeat reads no disk.
    pub(crate) tier: Mutex<Option<TierRecord>>,
    pub(crate) tier_load: crate::archive::TierLoad,
    pub(crate) manifest_queue_change: Notify,
    pub(crate) membership_summary: Mutex<Option<stripefs_protocol::inventory::MembershipSummary>>,
    pub(crate) history_budget: crate::history_budget::HistoryBudget,
    pub(crate) surveys: background::survey::Surveys,
    /// The files of each target that had two copies in one failure domain at its last check.
    pub(crate) domain_conflicts: Mutex<BTreeMap<TargetId, u64>>,
    pub(crate) verification: Verification,
    /// Set at the end of the term, or when a rollback is found.
    stop_signal: SetOnce<()>,
    term_end: SetOnce<()>,
}

pub(crate) fn convert_store_error(error: StoreError) -> MetadataError {
    MetadataError::StoreFailed(error.0)
}

fn convert_consensus_error(error: ConsensusError) -> MetadataError {
    match error {
        ConsensusError::NotLeader { leader } => MetadataError::NotLeader { leader },
        error => MetadataError::StoreFailed(error.to_string()),
    }
}

impl Controller {
    /// Starts the controller of one leadership term. `store` must have applied all earlier terms.
    pub fn start(
        runtime: Runtime,
        transport: Arc<dyn Transport>,
        store: Arc<dyn ReplicatedStore>,
        locks: Arc<dyn LayoutLocks>,
        (get_owner, is_in_trash): (OwnerLookup, TrashLookup),
        capability_key: CapabilityKey,
        options: ControllerOptions,
    ) -> Result<Arc<Self>, StoreError> {
        let tier = TIER.get_row(&*store.get_view(), &())?;
        let cluster_version = stripefs_controller_state::get_cluster_version(&*store.get_view())?;
        let controller = Arc::new(Self {
            cluster_version: RwLock::new(cluster_version),
            runtime,
            transport,
            store,
            locks,
            get_owner,
            is_in_trash,
            capability_key,
            cluster: RwLock::new(
                ClusterMap::new(options.repair_grace_period)
                    .with_coding(options.coding)
                    .with_defect(options.space_defect),
            ),
            mailboxes: Mutex::default(),
            backlog_time: Mutex::default(),
            idle_files: Mutex::default(),
            append_completions: Mutex::default(),
            unlinked_files: Mutex::default(),
            trash: Default::default(),
            file_reservations: Mutex::default(),
            file_busy_targets: Mutex::default(),
            slots: TargetSlots::new(options.target_slot_count),
            pacer: Pacer::new(options.busy_migration_rate),
            options,
            conditions: ConditionTable::default(),
            drain_meters: Mutex::default(),
            topology_change: Notify::new(),
            queue_change: Notify::new(),
            migration_end: Notify::new(),
            orphan_check_lock: Default::default(),
            copy_count_lock: Default::default(),
            new_domain_lock: Default::default(),
            tier: Mutex::new(tier),
            tier_load: Default::default(),
            manifest_queue_change: Notify::new(),
            membership_summary: Mutex::default(),
            history_budget: Default::default(),
            surveys: Default::default(),
            domain_conflicts: Mutex::default(),
            verification: Verification::default(),
            stop_signal: SetOnce::new(),
            term_end: SetOnce::new(),
        });
        controller.load_rollback_reason().map_err(|error| StoreError(error.to_string()))?;
        background::start_tasks(&controller);
        Ok(controller)
    }

    pub fn get_cluster_version(&self) -> ClusterVersion {
        *self.cluster_version.read()
    }

    /// Opens the gate, once the applied state has the current version.
    pub fn record_finalization(&self) {
        *self.cluster_version.write() = ClusterVersion::CURRENT;
        self.announce_topology_change();
    }

    /// Ends all tasks. Requests that are waiting fail with `NotLeader`.
    pub fn stop(&self) {
        _ = self.term_end.set(());
        self.stop_work();
    }

    /// Like [`Self::stop`], but the monitor keeps running.
    pub(crate) fn stop_work(&self) {
        _ = self.stop_signal.set(());
    }

    pub(crate) async fn run_until_stopped<F: Future>(&self, future: F) -> Result<F::Output, MetadataError> {
        match select(pin!(self.stop_signal.wait()), pin!(future)).await {
            Either::Left(_) => Err(MetadataError::NotLeader { leader: None }),
            Either::Right((output, _)) => Ok(output),
        }
    }

    /// Runs `task`, which must change nothing, for the whole term.
    pub(crate) fn spawn_monitor(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        let controller = self.clone();
        self.runtime.spawn(async move { _ = select(pin!(controller.term_end.wait()), pin!(task)).await });
    }

    /// The task starts once the state is verified.
    pub(crate) fn spawn_task<F>(self: &Arc<Self>, create_task: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        // Each future that wraps the task would otherwise hold its own copy.
        let (controller, task) = (self.clone(), Box::pin(create_task(self.clone())));
        self.runtime.spawn(async move { controller.run_while_verified(task).await });
    }

    /// Returns the applied state, after making sure that the cluster map knows all of its targets.
    fn load_view(&self) -> Result<(Arc<dyn View>, Counters), StoreError> {
        let view = self.store.get_view();
        let counters = Counters::load(&*view)?;
        if self.cluster.read().membership_revision < counters.membership_revision {
            let servers = SERVERS.scan_rows(&*view, &(), None, usize::MAX)?;
            let targets = TARGETS.scan_rows(&*view, &(), None, usize::MAX)?;
            let lineages = TARGET_LINEAGES.scan_rows(&*view, &(), None, usize::MAX)?;
            let mut cluster = self.cluster.write();
            cluster.update_membership(counters.membership_revision, servers, targets);
            cluster.update_lineages(counters.membership_revision, lineages);
        }
        Ok((view, counters))
    }

    /// Runs `read` on one snapshot. The caller must not hold the lock of the cluster map.
    pub(crate) fn read_state<T>(
        &self,
        read: impl FnOnce(&dyn View, Counters) -> Result<T, StoreError>,
    ) -> Result<T, MetadataError> {
        self.load_view().and_then(|(view, counters)| read(&*view, counters)).map_err(convert_store_error)
    }

    /// Like [`Self::read_state`], for a scan or many rows. Those would hold up the tasks that share the thread.
    pub(crate) async fn read_state_in_background<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&dyn View, Counters) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, MetadataError> {
        let controller = self.clone();
        self.runtime.run_blocking(move || controller.read_state(read)).await
    }

    /// Returns a snapshot that may be kept across a wait.
    pub(crate) fn get_view(&self) -> Arc<dyn View> {
        self.store.get_view()
    }

    /// Afterwards the state includes every command that any leader committed before this call.
    pub(crate) async fn confirm_leadership(&self) -> Result<(), MetadataError> {
        self.store.confirm_leadership().await.map(drop).map_err(convert_consensus_error)
    }

    pub(crate) fn load_file(&self, file: FileId) -> Result<FileRecord, MetadataError> {
        self.read_state(|view, _| self.read_record(view, file))?.ok_or(FileError::StaleHandle.into())
    }

    pub(crate) fn propose_command(
        &self,
        command: &Command,
    ) -> impl Future<Output = Result<(), MetadataError>> + Send + use<> {
        let reply = command
            .encode_for_version(self.get_cluster_version())
            .map(|command| self.store.propose_command(command));
        // A new position makes every disk write its label, so an idle cluster must not cause one.
        let change_signal = (!matches!(
            command,
            Command::RecordHeartbeats(_)
                | Command::RecordBackup(_)
                | Command::BeginTimeline(_)
                | Command::AdvanceTimeline(_)
        ))
        .then(|| self.verification.change_signal.clone());
        async move {
            let reply = reply?.await.map_err(convert_consensus_error)?;
            decode_value::<Result<(), MetadataError>>(&reply).map_err(convert_store_error)??;
            change_signal.inspect(|signal| signal.notify_one());
            Ok(())
        }
    }

    pub(crate) fn call_storage<C: Call<Error = StorageError>>(
        &self,
        address: std::net::SocketAddr,
        lane: Lane,
        call: C,
    ) -> impl Future<Output = Result<C::Response, CallError<StorageError>>> + Send + use<C> {
        self.call_storage_with_timeout(address, lane, call, STORAGE_CALL_TIMEOUT)
    }

    pub(crate) fn call_storage_with_timeout<C: Call<Error = StorageError>>(
        &self,
        address: std::net::SocketAddr,
        lane: Lane,
        call: C,
        timeout: Duration,
    ) -> impl Future<Output = Result<C::Response, CallError<StorageError>>> + Send + use<C> {
        let (runtime, reply) = (self.runtime.clone(), self.transport.call(address, lane, call));
        async move {
            let result = runtime.run_with_timeout(timeout, reply).await;
            result.map_err(|error| RpcError::ConnectionLost { address, reason: error.to_string() })?
        }
    }
}
