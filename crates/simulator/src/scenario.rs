//! The phases of a run. Each round runs clients under faults, heals the cluster and checks it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::try_join_all;
use stripefs_client::{Client, Error, FileId, Striping, WaitPolicy};
use stripefs_protocol::metadata::{
    ArchiveAction, Attributes, ClientStatus, GetAttributes, ListClients, MigrationPhase, ServerState,
    SessionState,
};

use crate::administration::Administrator;
use crate::administration::import::ImportRound;
use crate::checks::{
    apply_access_time_reset, check_convergence, check_damaged_release, check_file_times, check_history,
    check_outage_status, monitor_fragments,
};
use crate::cluster::Cluster;
use crate::faults::{Fault, FaultInjector};
use crate::object_loss::LossRound;
use crate::overload::{LINK_RATE, saturate_links};
use crate::platform::{Executor, Host};
use crate::report::Recorder;
use crate::space::{FillRound, limit_capacities};
use crate::workload::eviction::LockedCounter;
use crate::workload::namespace::TestDirectory;
use crate::workload::purge::check_purge;
use crate::workload::trash::{RecoverableFile, RemovedTree};
use crate::workload::{CallKind, READ_WRITE_MASK, ROOT_USER, Workload};
use crate::{Options, Violation};

/// How long a cluster without faults may take for any step. It exceeds the sum of the longest waits: for
/// a session to expire after a leader change, and for the repair grace period.
pub(crate) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(180);
/// Copying a file of several MiB at the lowest bandwidth limit takes minutes, and such migrations queue.
const MIGRATION_TIMEOUT: Duration = Duration::from_secs(3600);
/// Observations of caches can all overlap, and the checker limits the number of concurrent calls.
const OBSERVATIONS_PER_CHECK: usize = 48;
/// The cluster clock follows a corrected wall clock or a new leader within this time.
const CLOCK_STEP_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) fn start_scenario(executor: &Arc<Executor>, recorder: &Arc<Recorder>, options: Options) {
    let cluster = Cluster::start(executor, recorder, options);
    let client = cluster.start_client(Host::Administrator, WaitPolicy::Forever);
    let process = cluster.get_process(Host::Administrator);
    cluster.elect_leader();
    process.spawn_task(cluster.clone().run_elections());
    let scenario = Scenario { workload: Workload::new(cluster.clone()), cluster, client, options };
    process.spawn_task(async move {
        let result = tokio::select! {
            biased;
            result = scenario.run_rounds() => result,
            violation = monitor_fragments(&scenario.cluster, &scenario.client) => Err(violation),
        };
        scenario.cluster.recorder.finish_run(result);
    });
}

struct Scenario {
    cluster: Arc<Cluster>,
    workload: Arc<Workload>,
    /// The administrator's.
    client: Client,
    options: Options,
}

impl Scenario {
    async fn run_rounds(&self) -> Result<(), Violation> {
        let mut administrator =
            Administrator { workload: &self.workload, client: &self.client, migrations: Vec::new() };
        let random = self.cluster.get_random();
        self.require_success("the cluster to start", async {
            while administrator.list_servers(ServerState::Active).await?.len() < self.cluster.storage_count {
                self.cluster.executor.sleep(POLL_INTERVAL).await;
            }
            if self.cluster.max_lost_disk_count > 1 {
                let striping = self.cluster.protect_striping(Striping::default());
                self.client.set_striping(&ROOT_USER, FileId::ROOT, Some(striping)).await?;
            }
            for _ in 0..random.draw_number(1..=3) {
                self.workload.create_file(&self.client).await?;
            }
            let directory = TestDirectory::create(&self.client).await?;
            self.workload.directory.get_or_init(|| directory);
            Ok(())
        })
        .await?;

        for _ in 0..*random.choose_item(&[1, 1, 2]) {
            self.run_faults(&mut administrator).await?;
            // A wrong answer is the more useful report, even if the cluster also fails to recover.
            let recovery = self.check_recovery(&mut administrator).await;
            self.check_histories()?;
            recovery?;
            let finalization = self.cluster.finalize_upgrade(&self.client, Duration::ZERO, || true);
            self.cluster.require_progress("the finalization", PROGRESS_TIMEOUT, finalization).await??;
        }

        for report in self.cluster.list_started_repacks() {
            let outcome = if report.phase == MigrationPhase::Finished { "Finished" } else { "Aborted" };
            self.cluster.recorder.count_event("repack", format_args!("{outcome}"));
        }
        if random.draw_bool(0.2) || self.options.fills_cluster {
            let mut round = FillRound { cluster: &self.cluster, administrator: &mut administrator };
            self.cluster
                .require_progress("the cluster to fill up and empty", MIGRATION_TIMEOUT, round.run_round())
                .await??;
            self.wait_for_migrations(&mut administrator).await?;
            // The round can restart a primary, which announces its last commit only once a request activates it.
            self.require_success("reads and writes", self.workload.access_files(&self.client)).await?;
        }
        if random.draw_bool(0.3) {
            self.check_repack(&mut administrator).await?;
        }
        // A step back of the cluster clock would reset the times of the idle checks' files.
        self.cluster.executor.sleep(CLOCK_STEP_TIMEOUT).await;
        self.check_idle_migration(&mut administrator).await?;
        self.check_idle_release(&mut administrator).await?;
        if random.draw_bool(0.5) {
            let check = check_damaged_release(&mut administrator, self.workload.choose_file().id);
            self.cluster
                .require_progress("the release of a damaged copy", MIGRATION_TIMEOUT, check)
                .await??;
            self.require_success("reads and writes", self.workload.access_files(&self.client)).await?;
        }
        if random.draw_bool(0.3) {
            self.wait_for_convergence().await?;
            let check = check_outage_status(&self.workload, &self.client);
            self.cluster.require_progress("the status of an outage", PROGRESS_TIMEOUT, check).await??;
            self.require_success("reads and writes", self.workload.access_files(&self.client)).await?;
        }
        if random.draw_bool(0.25) || self.options.fault == Some(Fault::ClockStep) {
            let check = check_file_times(&self.cluster, &self.client);
            self.cluster.require_progress("the changes of file times", 2 * PROGRESS_TIMEOUT, check).await??;
        }
        self.check_histories()?;
        for file in self.workload.list_linked_files() {
            file.is_unlinked.store(true, Relaxed);
            self.require_success(
                "an unlink",
                self.client.unlink_file(&ROOT_USER, FileId::ROOT, file.name.as_bytes()),
            )
            .await?;
        }
        self.wait_for_convergence().await?;
        if random.draw_bool(0.4) {
            LossRound { cluster: &self.cluster, client: &self.client }.run_round().await?;
            self.wait_for_convergence().await?;
        }
        Ok(())
    }

    async fn run_faults(&self, administrator: &mut Administrator<'_>) -> Result<(), Violation> {
        let (cluster, workload, random) = (&self.cluster, &self.workload, self.cluster.get_random());
        let is_single_fault = cluster.is_overloaded
            || (random.draw_bool(0.3) && self.options.fault.is_none() && !self.options.sweeps_frequently);
        tracing::warn!(is_single_fault, "a round starts");
        workload.is_single_fault.store(is_single_fault, Relaxed);
        workload.is_stopping.store(false, Relaxed);
        // An eviction is a fault of its own.
        let counter = if !is_single_fault && random.draw_bool(0.3) {
            Some(self.require_success("a create", LockedCounter::create(&self.client)).await?)
        } else {
            None
        };
        workload.counter.lock().clone_from(&counter);
        let recoverable_files =
            self.require_success("a create", RecoverableFile::create_files(&self.client)).await?;
        let removed_tree = self.require_success("a create", RemovedTree::create(&self.client)).await?;
        (0..cluster.client_count).for_each(|index| workload.start_client(index));

        let injector = FaultInjector::new(workload, &self.client, self.options.fault);
        let deadline = cluster.executor.get_time() + random.draw_duration(5000.0..20_000.0);
        let faults = async {
            let concurrency = if is_single_fault { 1 } else { random.draw_number(1..=4) };
            try_join_all((0..concurrency).map(|_| injector.inject_faults(deadline))).await?;
            tracing::warn!("all faults have ended");
            self.wait_for_retention_releases().await?;
            workload.is_stopping.store(true, Relaxed);
            Ok(())
        };
        let changes = workload
            .directory
            .get()
            .expect("the directory was created at the start")
            .run_writer(workload, &self.client);
        let undeletes =
            try_join_all(recoverable_files.iter().map(|file| file.run_cycles(workload, &self.client)));
        let undeletes = futures::future::try_join(undeletes, removed_tree.run_cycles(workload, &self.client));
        let runs_purge = !recoverable_files.is_empty() && random.draw_bool(0.3);
        let purge = async { if runs_purge { check_purge(workload, &self.client).await } else { Ok(()) } };
        let changes = futures::future::try_join3(changes, undeletes, purge);
        let evictions = async {
            let Some(counter) = counter else { return Ok(()) };
            let result = counter
                .evict_holders(workload, &self.client)
                .and_then(|()| LockedCounter::delete(&self.client))
                .await;
            result.map_err(|error| Violation::UnexpectedError(format!("an eviction: {error:?}")))
        };
        let limits = async {
            if cluster.is_overloaded {
                (0..cluster.storage_count)
                    .for_each(|index| cluster.network.set_link_rate(Host::Storage(index), Some(LINK_RATE)));
                let result = saturate_links(workload, &self.client).await;
                result
                    .map_err(|error| Violation::UnexpectedError(format!("a saturating call: {error:?}")))?;
            } else if !is_single_fault && (random.draw_bool(0.15) || self.options.fills_cluster) {
                limit_capacities(workload).await;
            }
            Ok(())
        };
        let is_running = || !workload.is_stopping.load(Relaxed);
        let finalization =
            cluster.finalize_upgrade(&self.client, random.draw_duration(1000.0..40_000.0), is_running);
        let import = async {
            if !cluster.is_overloaded && random.draw_bool(0.25) {
                ImportRound { workload, client: &self.client }.run_round().await?;
            }
            Ok(())
        };
        let limits = futures::future::try_join3(limits, finalization, import);
        let round =
            futures::future::try_join5(faults, administrator.run_commands(), changes, evictions, limits);
        cluster.require_progress("the administrator's commands", 3 * PROGRESS_TIMEOUT, round).await?.map(drop)
    }

    /// Checks that each running client releases the files that are retained for its expired sessions.
    async fn wait_for_retention_releases(&self) -> Result<(), Violation> {
        let administration = self.client.get_administration();
        let is_unreleased = |client: &ClientStatus| {
            client.state == SessionState::Retained && !self.cluster.has_client_ended(&client.description)
        };
        let releases = async {
            while administration.call(ListClients { sessions: None }).await?.iter().any(is_unreleased) {
                self.cluster.executor.sleep(POLL_INTERVAL).await;
            }
            Ok(())
        };
        self.require_success("running clients to release their retained sessions", releases).await
    }

    async fn check_recovery(&self, administrator: &mut Administrator<'_>) -> Result<(), Violation> {
        let workers = async {
            while self.workload.has_workers() {
                self.cluster.executor.sleep(POLL_INTERVAL).await;
            }
        };
        self.cluster.require_progress("the clients' calls", PROGRESS_TIMEOUT, workers).await?;
        (0..self.cluster.client_count).for_each(|index| self.cluster.crash_host(Host::Client(index)));
        self.wait_for_migrations(administrator).await?;
        self.require_success("reads and writes", self.workload.access_files(&self.client)).await?;
        self.wait_for_convergence().await
    }

    /// Checks that a repack frees the overwritten parts of codewords.
    async fn check_repack(&self, administrator: &mut Administrator<'_>) -> Result<(), Violation> {
        let file = self.workload.choose_file().id;
        let list_objects = || {
            Vec::from_iter(
                self.cluster.list_file_records()[&file].list_current_objects().map(|object| object.id),
            )
        };
        let old_objects = list_objects();
        self.require_success("a repack to be queued", administrator.start_repack(file)).await?;
        self.wait_for_migrations(administrator).await?;
        // A drain can leave too few failure domains for the file's code.
        if list_objects() == old_objects {
            return Ok(());
        }
        self.wait_for_convergence().await?;
        let Some(coded) = self.cluster.list_coded_files().into_iter().find(|coded| coded.id == file) else {
            return Ok(());
        };
        self.cluster.recorder.count_event("space", format_args!("Repack"));
        coded.check_packing().map_err(Violation::Divergence)
    }

    /// Waits for the end of an automatic repack, because the stored bytes omit what was written during its fill.
    async fn fetch_idle_attributes(&self, file: FileId) -> Result<Attributes, Violation> {
        let attributes = async {
            while self.cluster.list_file_records()[&file].are_frozen_objects_read() {
                self.cluster.executor.sleep(POLL_INTERVAL).await;
            }
            self.fetch_attributes(file).await
        };
        self.require_success("a stat", attributes).await
    }

    /// Takes the access time from the leader, because its updates recall no lease.
    async fn fetch_attributes(&self, file: FileId) -> Result<Attributes, Error> {
        let attributes = self.client.get_attributes(file).await?;
        let stored = self.client.get_administration().call(GetAttributes { file }).await?;
        Ok(Attributes { access_time: stored.access_time, ..attributes })
    }

    /// Checks that a migration changes nothing that `stat` or `read` reports.
    async fn check_idle_migration(&self, administrator: &mut Administrator<'_>) -> Result<(), Violation> {
        let file = self.workload.choose_file();
        // A restripe would complete the overflow of a crashed client's append, as this append does.
        self.require_success("an append", async {
            let handle = self.client.open_file(&ROOT_USER, file.id, READ_WRITE_MASK).await?;
            self.workload.run_call(&self.client, &handle, &file, CallKind::Append).await?;
            handle.close().await
        })
        .await?;
        let file = file.id;
        let start_time = self.cluster.get_leader_time();
        let before = self.fetch_idle_attributes(file).await?;
        if self.cluster.get_random().draw_bool(0.5) {
            self.require_success("a migration to be queued", administrator.start_migration(file)).await?;
        } else {
            self.require_success("a restripe to be queued", administrator.start_restripe(file)).await?;
        }
        self.wait_for_migrations(administrator).await?;
        let after = self.require_success("a stat", self.fetch_attributes(file)).await?;
        if apply_access_time_reset(&before, &after, start_time..self.cluster.get_leader_time()) != after {
            return Err(Violation::AttributesChanged(format!("from {before:?} to {after:?}")));
        }
        self.require_success("reads and writes", self.workload.access_files(&self.client)).await
    }

    /// Checks that archive, release and restore change nothing that `stat` or `read` reports.
    async fn check_idle_release(&self, administrator: &mut Administrator<'_>) -> Result<(), Violation> {
        let file = self.workload.choose_file().id;
        let start_time = self.cluster.get_leader_time();
        let before = self.fetch_idle_attributes(file).await?;
        for action in [ArchiveAction::Archive, ArchiveAction::Release] {
            self.require_success("a job to be queued", administrator.queue_archive_action(file, action))
                .await?;
        }
        self.wait_for_migrations(administrator).await?;
        self.require_success("a state query", administrator.record_residency(file)).await?;
        let after = self.require_success("a stat", self.fetch_attributes(file)).await?;
        // The stored bytes include the overflows of appends, which can exceed the size of a released file.
        let clamp = |attributes: &Attributes| Attributes {
            stored_bytes: attributes.stored_bytes.min(attributes.size),
            ..attributes.clone()
        };
        let expected = apply_access_time_reset(&before, &after, start_time..self.cluster.get_leader_time());
        if clamp(&expected) != clamp(&after) {
            return Err(Violation::AttributesChanged(format!("from {before:?} to {after:?} by a release")));
        }
        self.require_success("reads and writes", self.workload.access_files(&self.client)).await
    }

    async fn wait_for_migrations(&self, administrator: &mut Administrator<'_>) -> Result<(), Violation> {
        let result = self
            .cluster
            .require_progress("the migrations", MIGRATION_TIMEOUT, administrator.wait_for_migrations())
            .await?;
        result.map_err(|error| {
            Violation::UnexpectedError(format!("while waiting for the migrations: {error:?}"))
        })
    }

    fn check_histories(&self) -> Result<(), Violation> {
        self.workload.files.lock().iter().try_for_each(|file| {
            let (events, observations) = (file.events.lock(), file.cache_observations.lock());
            check_history(file.id, &events)?;
            let mut groups = observations.chunks(OBSERVATIONS_PER_CHECK);
            groups
                .try_for_each(|group| check_history(file.id, &[&events[..], group].concat()))
                .map_err(|violation| Violation::StalePage(violation.to_string()))
        })
    }

    async fn wait_for_convergence(&self) -> Result<(), Violation> {
        let mut reason = "the metadata service does not answer".to_owned();
        let has_ended = |client: &_| self.cluster.has_client_ended(client);
        let convergence = async {
            while let Err(current_reason) = check_convergence(&self.workload, &self.client).await {
                reason = current_reason;
                // The open files of a crashed client would otherwise stay for a day.
                _ = self.client.get_administration().evict_retained_sessions(has_ended).await;
                self.cluster.executor.sleep(POLL_INTERVAL).await;
            }
        };
        let result = self.cluster.require_progress("convergence", PROGRESS_TIMEOUT, convergence).await;
        self.cluster.lost_disk_count.store(0, Relaxed);
        self.cluster.has_omitted_disk.store(false, Relaxed);
        result.map_err(|_| Violation::Divergence(reason))
    }

    async fn require_success<T>(
        &self,
        description: &str,
        step: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Violation> {
        let result = self.cluster.require_progress(description, PROGRESS_TIMEOUT, step).await?;
        result.map_err(|error| {
            Violation::UnexpectedError(format!("while waiting for {description}: {error:?}"))
        })
    }
}
