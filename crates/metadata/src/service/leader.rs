//! The state of one leadership term, and its access to the store.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use stripefs_consensus::{ReplicatedStore, StoreError, View, decode_value};
use stripefs_controller::{Controller, LayoutLocks};
use stripefs_controller_state::command::copies::check_domain_count;
use stripefs_controller_state::list_revoked_names;
use stripefs_controller_state::record::FileOwner;
use stripefs_flow::{CreditPool, Flow, Rounds, Window};
use stripefs_layout::{
    BootTime, ClusterVersion, Coding, DEFAULT_COPY_COUNT, FileId, Generation, SessionId, Timestamp,
};
use stripefs_protocol::CapabilityKey;
use stripefs_protocol::metadata::{Create, MetadataError, NewFile, SetStriping};
use stripefs_rpc::Transport;
use stripefs_runtime::Runtime;

use super::Replica;
use super::access_times::{AccessTimes, load_resolution};
use super::backups::Snapshots;
use super::barrier_pauses::BarrierPauses;
use super::clock::ClusterClock;
use super::deadlines::Deadlines;
use super::leases::{Conflicts, Leases};
use super::point_reads::PointReads;
use super::quotas::Quotas;
use super::read_bursts::ReadBursts;
use super::removed_files::RemovedFiles;
use super::request_queue::RequestQueue;
use super::shared_sizes::SharedSizes;
use super::trash::{Trash, publish_pool_bytes};
use super::truncate_gates::TruncateGates;
use super::upgrade::ServerVersions;
use crate::failure::{Failure, Result};
use crate::namespace::imports::ImportChange;
use crate::session::{JobTable, LockWaiters, ReportTable, SessionTable};
use crate::state::tables::{OPEN_FILES, RETAINED_FILES, SESSIONS};
use crate::state::{Change, Command, Reply, check_schema};

const LAZY_CONFIRMATION_INTERVAL: Duration = Duration::from_millis(25);
/// What a client's change counts as, or each row of a bulk change.
const PROPOSAL_COST: u64 = 1 << 20;
/// Further changes of clients wait in a fair queue, so that they delay neither a failover nor a less busy client.
const MAX_CLIENT_PROPOSAL_COUNT: u64 = 2048;

/// The rows of the bulk changes in progress, which take about 50 ms to apply.
const MAX_BULK_ROW_COUNT: u64 = 1024;

pub(super) struct Leader {
    pub runtime: Runtime,
    pub store: Arc<dyn ReplicatedStore>,
    pub transport: Arc<dyn Transport>,
    pub term: u64,
    pub clock: ClusterClock,
    pub start_time: BootTime,
    /// The [`BootTime`] at which the latest successful confirmation of the term began.
    confirmation_time: AtomicU64,
    pub membership_digest: AtomicU64,
    pub server_versions: ServerVersions,
    pub capability_key: CapabilityKey,
    pub controller: Arc<Controller>,
    sessions: Arc<SharedSessions>,
    pub lock_waiters: Mutex<LockWaiters>,
    /// Held by the one search for a deadlock that reads all conflicting locks.
    pub full_deadlock_search: tokio::sync::Mutex<()>,
    pub barrier_pauses: Arc<BarrierPauses>,
    pub leases: Arc<Leases>,
    pub deadlines: Deadlines,
    pub open_file_commits: Rounds<(), MetadataError>,
    pub quotas: Quotas,
    pub snapshots: Snapshots,
    pub removed_files: Mutex<RemovedFiles>,
    /// The imports that are being removed, and whose trees were found to have no written file.
    pub removable_imports: Mutex<BTreeSet<FileId>>,
    pub shared_sizes: SharedSizes,
    pub trash: Trash,
    pub access_times: AccessTimes,
    pub truncate_gates: TruncateGates,
    pub read_bursts: Mutex<ReadBursts>,
    point_reads: PointReads,
    proposal_credits: Arc<CreditPool>,
    bulk_credits: Arc<CreditPool>,
    pub(super) request_queue: RequestQueue,
    pub reports: Mutex<ReportTable>,
    pub jobs: Mutex<JobTable>,
    /// The credential names that were revoked when the term began.
    pub initial_revoked_names: BTreeSet<String>,
}

/// The controller's view of the sessions. It may hold its own locks during these calls, so nothing calls
/// the controller with this mutex held.
struct SharedSessions {
    runtime: Runtime,
    table: Mutex<SessionTable>,
    leases: Arc<Leases>,
    barrier_pauses: Arc<BarrierPauses>,
}

impl LayoutLocks for SharedSessions {
    fn revoke_locks(&self, file: FileId, generation: Generation) {
        self.table.lock().revoke_locks(file, generation);
    }

    fn has_older_lock(&self, file: FileId, generation: Generation) -> bool {
        let table = self.table.lock();
        table.may_have_unknown_lock(file)
            || table.locks.get_oldest_generation(file).is_some_and(|held| held < generation)
    }

    fn confirm_open_files(&self, files: Vec<FileId>) -> futures::future::BoxFuture<'_, Vec<FileId>> {
        Box::pin(super::removed_files::confirm_open_files(&self.table, &self.runtime, files))
    }

    fn find_silent_holder(&self, file: FileId, time: BootTime) -> Option<SessionId> {
        self.table.lock().find_silent_holder(file, time)
    }

    fn get_generation_hold_end(&self, file: FileId) -> BootTime {
        self.barrier_pauses.get_hold_end(file).unwrap_or_default()
    }

    fn hold_generation(&self, file: FileId, duration: Duration) {
        self.barrier_pauses.hold_generation(file, duration, self.runtime.get_boot_time());
    }

    fn has_writers(&self, file: FileId) -> bool {
        let table = self.table.lock();
        table.may_have_unknown_writers() || table.locks.has_active_writer(file)
    }

    fn estimate_writer_count(&self, file: FileId) -> Option<usize> {
        let table = self.table.lock();
        (!table.may_have_unknown_writers()).then(|| table.locks.estimate_writer_count(file))
    }

    fn recall_read_leases(&self, file: FileId) -> bool {
        let (files, now) = ([file], self.runtime.get_boot_time());
        let is_in_grace_period =
            now < self.leases.grace_end && self.table.lock().has_session_of_earlier_term();
        let mut leases = self.leases.table.lock();
        // The change refuses a lease to a query that has read the file before its migration was queued.
        leases.begin_change(&files);
        let end_time = leases.recall_leases(&files, None);
        leases.end_change(&files, now);
        end_time <= now && !is_in_grace_period
    }
}

async fn commit_command<T: DeserializeOwned>(
    store: &dyn ReplicatedStore,
    version: ClusterVersion,
    command: Command,
    boot_time: BootTime,
) -> Result<T> {
    let reply: Reply =
        decode_value(&store.propose_command(command.encode_command(version, boot_time)?).await?)?;
    Ok(decode_value(&reply?)?)
}

/// Returns the sender and the row count of a change of which a client sends many large ones at once.
fn describe_bulk_change(change: &Change) -> Option<(u64, usize)> {
    match change {
        Change::Undelete(request) => Some((request.id.client.0, request.entries.len())),
        Change::DiscardTrash(request) | Change::DiscardListedTrash(request, _) => {
            Some((request.id.client.0, request.files.len()))
        }
        Change::Import(ImportChange::Update(update)) => {
            Some((update.pass.import.0, update.entries.len() + update.removed_names.len()))
        }
        _ => None,
    }
}

fn get_owner(view: &dyn View, file: FileId) -> Result<Option<(FileOwner, u16, Timestamp)>, StoreError> {
    let inode = match crate::namespace::find_inode(view, file)? {
        None => crate::namespace::trash::find_trashed_inode(view, file)?,
        inode => inode,
    };
    Ok(inode.map(|inode| {
        (FileOwner { uid: inode.uid, gid: inode.gid }, inode.get_mode_without_acl(), inode.change_time)
    }))
}

/// Returns the last multiple of `interval` up to `time`.
pub(super) fn round_down_time(time: BootTime, interval: Duration) -> BootTime {
    let nanoseconds = (time - BootTime::default()).as_nanos();
    BootTime::default() + Duration::from_nanos((nanoseconds - nanoseconds % interval.as_nanos()) as u64)
}

pub(crate) fn generate_key(runtime: &Runtime) -> CapabilityKey {
    let mut key = [0; 32];
    key.as_chunks_mut().0.fill_with(|| runtime.get_random().to_le_bytes());
    CapabilityKey(key)
}

impl Leader {
    pub async fn start(replica: &Replica, term: u64) -> Result<Arc<Self>> {
        let Replica { runtime, transport, store, options, .. } = replica;
        let view = store.get_view();
        // The view has all commands of earlier terms, so only a new cluster has no version.
        let version = match runtime.run_blocking(move || check_schema(&*view)).await? {
            None if options.starts_unfinalized => ClusterVersion::PREVIOUS,
            None => ClusterVersion::CURRENT,
            Some(stored_version) => stored_version.max(ClusterVersion(4)),
        };
        let clock = replica.clock_observer.continue_clock(runtime, store).await;
        let change = Change::BeginTerm { root: options.root_directory, new_key: generate_key(runtime) };
        let key: CapabilityKey = commit_command(
            &**store,
            version,
            Command { term, time: clock.get_time(), change },
            runtime.get_boot_time(),
        )
        .await?;
        // Older data rises by the previous release's own command, which replicas of that release apply alike.
        if version < ClusterVersion::PREVIOUS {
            let command = Command { term, time: clock.get_time(), change: Change::FinalizeUpgrade };
            commit_command::<()>(&**store, ClusterVersion::PREVIOUS, command, runtime.get_boot_time())
                .await?;
        }

        // No command of an earlier term applies from here on, so this view has every inherited session.
        let view = store.get_view();
        let rows = runtime.run_blocking(move || SESSIONS.scan_rows(&*view, &(), None, usize::MAX)).await?;
        let view = store.get_view();
        let initial_revoked_names = runtime.run_blocking(move || list_revoked_names(&*view)).await?;
        let view = store.get_view();
        let has_limits = runtime.run_blocking(move || crate::quota::has_limits(&*view)).await?;
        let view = store.get_view();
        let retentions =
            runtime.run_blocking(move || RETAINED_FILES.scan_rows(&*view, &(), None, usize::MAX)).await?;
        let view = store.get_view();
        let open_files =
            runtime.run_blocking(move || OPEN_FILES.scan_rows(&*view, &(), None, usize::MAX)).await?;
        let view = store.get_view();
        let resolution_seconds = runtime.run_blocking(move || load_resolution(&*view)).await?;
        let mut table = SessionTable::new(term, rows, runtime.get_boot_time());
        retentions.into_iter().for_each(|(session, files)| table.set_retained_files(session, Some(files)));
        open_files.into_iter().for_each(|((session, _), files)| table.load_open_files(session, files));
        let leases = Arc::new(Leases::new(term, options, runtime.get_boot_time()));
        let barrier_pauses = Arc::<BarrierPauses>::default();
        let sessions = Arc::new(SharedSessions {
            runtime: runtime.clone(),
            table: Mutex::new(table),
            leases: leases.clone(),
            barrier_pauses: barrier_pauses.clone(),
        });
        let controller = Controller::start(
            runtime.clone(),
            transport.clone(),
            store.clone(),
            sessions.clone(),
            (get_owner, crate::namespace::trash::is_in_trash),
            key.clone(),
            options.controller.clone(),
        )?;
        let (view, publisher) = (store.get_view(), controller.clone());
        runtime
            .run_blocking(move || publish_pool_bytes(&*view, &publisher))
            .await
            .inspect_err(|_| controller.stop())?;
        let (runtime, store) = (runtime.clone(), store.clone());
        Ok(Arc::new(Self {
            quotas: Quotas::new(term, has_limits, runtime.get_boot_time()),
            proposal_credits: CreditPool::new(
                runtime.clone(),
                Window::with_fixed_size(MAX_CLIENT_PROPOSAL_COUNT * PROPOSAL_COST),
            ),
            bulk_credits: CreditPool::new(
                runtime.clone(),
                Window::with_fixed_size(MAX_BULK_ROW_COUNT * PROPOSAL_COST),
            ),
            request_queue: replica.request_queue.clone(),
            start_time: runtime.get_boot_time(),
            confirmation_time: AtomicU64::new(0),
            membership_digest: AtomicU64::new(0),
            server_versions: ServerVersions::default(),
            transport: transport.clone(),
            runtime,
            store,
            term,
            clock,
            capability_key: key,
            controller,
            sessions,
            lock_waiters: Mutex::default(),
            full_deadlock_search: Default::default(),
            barrier_pauses,
            removable_imports: Mutex::default(),
            shared_sizes: SharedSizes::default(),
            truncate_gates: TruncateGates::default(),
            read_bursts: Mutex::default(),
            point_reads: PointReads::default(),
            reports: Mutex::default(),
            jobs: Mutex::default(),
            leases,
            deadlines: Deadlines::default(),
            open_file_commits: Rounds::default(),
            snapshots: Snapshots::default(),
            removed_files: Mutex::default(),
            access_times: AccessTimes::new(resolution_seconds),
            trash: Trash::new(options),
            initial_revoked_names,
        }))
    }

    /// Fails if the applied state revokes the credential `name`.
    pub async fn check_revocation(&self, name: Arc<str>) -> Result<()> {
        self.read_applied_rows(move |view| {
            if list_revoked_names(view)?.contains(&*name) {
                Err(MetadataError::Revoked.into())
            } else {
                Ok(())
            }
        })
        .await
    }

    /// Calls `function` with the session table locked, then reports the files that lost their last writer.
    /// See [`LayoutLocks::confirm_open_files`].
    pub async fn confirm_open_files(&self, files: Vec<FileId>) -> Vec<FileId> {
        self.sessions.confirm_open_files(files).await
    }

    pub fn with_sessions<T>(&self, function: impl FnOnce(&mut SessionTable) -> T) -> T {
        let mut table = self.sessions.table.lock();
        let result = function(&mut table);
        let files = table.locks.take_files_without_writer();
        drop(table);
        files.into_iter().for_each(|file| self.controller.notify_last_writer_left(file));
        result
    }

    /// Runs before the proposal, because the commands in an older log must keep their effect.
    async fn check_domain_count(&self, change: &Change) -> Result<()> {
        let (Change::Create(Create { new_file: NewFile::Regular { striping: Some(striping) }, .. })
        | Change::SetStriping(SetStriping { striping: Some(striping), .. })) = change
        else {
            return Ok(());
        };
        let is_default =
            striping.copy_count <= DEFAULT_COPY_COUNT && !matches!(striping.coding, Coding::Fixed(_));
        if is_default || striping.validate().is_err() {
            return Ok(());
        }
        let striping = striping.clone();
        self.read_state(move |view| Ok(check_domain_count(view, &striping)?)).await
    }

    pub async fn commit_change<T: DeserializeOwned>(&self, change: Change) -> Result<T> {
        self.check_domain_count(&change).await?;
        // This precedes the locks on names, which other changes need.
        let _credit = match describe_bulk_change(&change) {
            Some((sender, row_count)) => {
                let cost = row_count.max(1) as u64 * PROPOSAL_COST;
                Some(Box::pin(self.bulk_credits.acquire_credit(Flow::for_client(sender, 0), cost)).await)
            }
            None => None,
        };
        match Conflicts::from_change(&change) {
            Some(conflicts) => self.commit_after_recalls(change, conflicts).await,
            None => self.propose_change(change).await,
        }
    }

    /// Commits `change` without regard to read leases.
    pub async fn propose_change<T: DeserializeOwned>(&self, change: Change) -> Result<T> {
        self.commit_in_version(self.controller.get_cluster_version(), change).await
    }

    pub async fn commit_in_version<T: DeserializeOwned>(
        &self,
        version: ClusterVersion,
        change: Change,
    ) -> Result<T> {
        let id = change.get_request_id();
        let _credit = match id {
            Some(id) => Some(
                self.proposal_credits.acquire_credit(Flow::for_client(id.client.0, 0), PROPOSAL_COST).await,
            ),
            None => None,
        };
        let mut time = self.clock.get_time();
        if id.is_some() && self.clock.has_unannounced_step() {
            Box::pin(self.announce_steps()).await;
            time = self.clock.get_time();
        }
        let command = Command { term: self.term, time, change };
        let commit = commit_command(&*self.store, version, command, self.runtime.get_boot_time());
        let result = self.propose_before_deadline(id, commit).await;
        self.controller.notify_state_changed();
        result
    }

    pub async fn confirm_term(&self) -> Result<()> {
        let start_time = self.runtime.get_boot_time();
        if self.store.confirm_leadership().await? != self.term {
            return Err(Failure::Refused(MetadataError::NotLeader { leader: None }));
        }
        self.confirmation_time.fetch_max(start_time.0, Ordering::SeqCst);
        Ok(())
    }

    /// Returns a time at which no later leader had been elected.
    pub fn get_confirmation_time(&self) -> BootTime {
        BootTime(self.confirmation_time.load(Ordering::SeqCst))
    }

    /// Like `confirm_term`, for a request that is about to be held anyway. All that arrive within one interval
    /// share a round, which bounds the rounds that idle clients cause.
    pub async fn confirm_term_lazily(&self) -> Result<()> {
        let now = self.runtime.get_boot_time();
        self.runtime
            .sleep(round_down_time(now + LAZY_CONFIRMATION_INTERVAL, LAZY_CONFIRMATION_INTERVAL) - now)
            .await;
        self.confirm_term().await
    }

    /// Reads the applied state. The result is linearizable only after `confirm_term` or `commit_change`.
    pub async fn read_applied_state<T: Send + 'static>(
        &self,
        read: impl FnOnce(&dyn View) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (store, _credit) = (self.store.clone(), self.request_queue.add_work());
        self.runtime.run_blocking(move || read(&*store.get_view())).await
    }

    /// Like [`Self::read_applied_state`], for a few rows.
    pub async fn read_applied_rows<T: Send + 'static>(
        &self,
        read: impl FnOnce(&dyn View) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let store = self.store.clone();
        let _credit = self.point_reads.is_offloading().then(|| self.request_queue.add_work());
        self.point_reads.run_read(&self.runtime, move || read(&*store.get_view())).await
    }

    /// Runs `read` to its end beside a confirmation of the term, without which its result is discarded. The result
    /// is linearizable: no later leader had been elected before the call, and this one answers a change only after
    /// it has applied it.
    pub async fn run_with_confirmation<T>(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        let (confirmation, result) = futures::future::join(self.confirm_term(), read).await;
        confirmation.and(result)
    }

    /// Reads a few rows of a state that includes every change answered before the call.
    pub async fn read_state<T: Send + 'static>(
        &self,
        read: impl FnOnce(&dyn View) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_with_confirmation(self.read_applied_rows(read)).await
    }
}
