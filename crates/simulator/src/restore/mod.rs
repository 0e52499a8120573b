//! The phases of a run with `--restore`. Each round changes files and takes backups, loses the metadata with up to two
//! servers or the tier, restores a backup, and compares every file with its model.

mod changes;
mod import;
mod model;
mod policies;
mod procedure;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use stripefs_archive::TierFaults;
use stripefs_client::{Client, Error, FileError, WaitPolicy};
use stripefs_controller_state::record::tables::{FILES, PENDING_MANIFESTS, TIER};
use stripefs_layout::FileId;
use stripefs_metadata::restore::{AbsentServers, FileOutcome};
use stripefs_protocol::backup::BackupId;
use stripefs_protocol::metadata::ServerState;

use self::changes::{SharedFile, Writer, create_file, read_file, unlink_path};
use self::model::{Loss, is_intact};
use self::policies::Policies;
use self::procedure::Backup;
use crate::administration::archive::HEALTHY_TIER;
use crate::cluster::{Cluster, StorageMachine};
use crate::platform::{Executor, Host};
use crate::report::Recorder;
use crate::scenario::PROGRESS_TIMEOUT;
use crate::{Options, Violation};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Within this time, every disk's label has the leader's summary of the servers.
const LABEL_DELAY: Duration = Duration::from_secs(5);
const READABLE_STATE: &str = "a state in memory is readable";

pub(crate) fn start_scenario(executor: &Arc<Executor>, recorder: &Arc<Recorder>, options: Options) {
    let (cluster, process) =
        (Cluster::start(executor, recorder, options), executor.start_process("operator"));
    // A manifest that a crash leaves corrupt rightly makes a restore list files.
    cluster.tier.set_faults(TierFaults { write_corruption_percent: 0, ..HEALTHY_TIER });
    process.spawn_task(cluster.clone().run_elections());
    let client = Arc::new(cluster.start_client(Host::Administrator, WaitPolicy::Forever));
    let (files, backups, removed_names, policies) = Default::default();
    let mut scenario = Scenario { cluster, client, files, backups, removed_names, policies };
    process.spawn_task(async move {
        let result = if options.restores_import {
            scenario.run_import_round().await
        } else {
            scenario.run_rounds().await
        };
        scenario.cluster.recorder.finish_run(result);
    });
}

struct Scenario {
    cluster: Arc<Cluster>,
    client: Arc<Client>,
    files: Vec<SharedFile>,
    /// That of the last restore, and the later ones.
    backups: Vec<Backup>,
    /// The servers that earlier rounds have lost.
    removed_names: BTreeSet<String>,
    policies: Option<Arc<Policies>>,
}

impl Scenario {
    async fn run_rounds(&mut self) -> Result<(), Violation> {
        let cluster = self.cluster.clone();
        let random = cluster.get_random();
        for round in 0..random.draw_number(1..=3) {
            self.wait_for_redundancy().await?;
            self.add_files().await?;
            if self.backups.is_empty() {
                if random.draw_bool(0.4) {
                    let creation = Policies::create(&cluster, &self.client);
                    let policies = self.require_success("the creation of the policies", creation).await?;
                    self.policies.insert(policies).start_steps(&self.client, None);
                }
                self.take_backup();
            }
            if random.draw_bool(0.4) {
                let finalization = cluster.finalize_upgrade(&self.client, Duration::ZERO, || true);
                cluster.require_progress("the finalization", PROGRESS_TIMEOUT, finalization).await??;
            }
            self.change_files().await?;
            let backup = random.choose_item(&self.backups).clone();
            self.backups = vec![backup.clone()];
            if random.draw_bool(0.5) {
                let server_count = random.draw_number(0..=2);
                let loss = Loss { server_count, has_lost_tier: server_count < 2 || random.draw_bool(0.2) };
                self.restore_and_check(&backup, loss).await?;
                cluster.sleep_randomly(100.0..20_000.0).await;
                cluster.crash_all_hosts();
                // The servers and the tier return for a repeated restore.
                self.restore_and_check(&backup, Loss::default()).await?;
            } else {
                let loss = Loss { server_count: random.draw_number(0..=1), has_lost_tier: false };
                for index in self.restore_and_check(&backup, loss).await? {
                    self.replace_machine(index, format!("storage-{index}-{round}"));
                }
            }
        }
        self.wait_for_redundancy().await
    }

    async fn require_success<T>(
        &self,
        description: &str,
        step: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Violation> {
        let result = self.cluster.require_progress(description, PROGRESS_TIMEOUT, step).await?;
        result.map_err(|error| Violation::UnexpectedError(format!("{description}: {error:?}")))
    }

    async fn wait_for_redundancy(&self) -> Result<(), Violation> {
        let cluster = &self.cluster;
        self.require_success("full redundancy", async {
            loop {
                let status = self.client.get_administration().get_status().await?;
                let servers = status
                    .servers
                    .iter()
                    .filter(|server| server.state == ServerState::Active && server.is_up);
                if servers.count() == cluster.storage_count
                    && status.data.degraded_object_count == 0
                    && !status.data.are_counts_outdated
                    && TIER.get_row(&*cluster.consensus.get_view(), &()).expect(READABLE_STATE).is_some()
                {
                    cluster.executor.sleep(LABEL_DELAY).await;
                    return Ok(());
                }
                cluster.executor.sleep(POLL_INTERVAL).await;
            }
        })
        .await
    }

    async fn add_files(&mut self) -> Result<(), Violation> {
        for _ in 0..self.cluster.get_random().draw_number(1..=3) {
            let file = self.require_success("a create", create_file(&self.cluster, &self.client)).await?;
            self.start_writer(&file);
            self.files.push(file);
        }
        Ok(())
    }

    fn start_writer(&self, file: &SharedFile) {
        let writer =
            Writer { cluster: self.cluster.clone(), client: self.client.clone(), file: file.clone() };
        self.cluster.get_process(Host::Administrator).spawn_task(async move {
            if let Err(error) = writer.change_file().await {
                let description = format!("a change of file {}: {error:?}", writer.file.lock().id);
                writer.cluster.recorder.report_violation(Violation::UnexpectedError(description));
            }
        });
    }

    fn take_backup(&mut self) {
        let id = BackupId(self.cluster.executor.get_time().as_millis() as u64);
        tracing::warn!("took {id}");
        self.backups.push(Backup { id, state: self.cluster.consensus.take_snapshot() });
    }

    /// Ends with a crash of all hosts, at a random moment of the changes.
    async fn change_files(&mut self) -> Result<(), Violation> {
        let cluster = self.cluster.clone();
        let random = cluster.get_random();
        let changes = async {
            for _ in 0..random.draw_number(1..=6) {
                cluster.sleep_randomly(200.0..10_000.0).await;
                match random.draw_number(0..4) {
                    0 => self.add_files().await?,
                    1 => {}
                    _ => self.take_backup(),
                }
            }
            cluster.sleep_randomly(1.0..10_000.0).await;
            Ok(())
        };
        tokio::select! {
            biased;
            result = changes => result?,
            never = interrupt_servers(&cluster) => match never {},
        }
        cluster.crash_all_hosts();
        let (view, records) = (cluster.consensus.get_view(), cluster.list_file_records());
        for mut file in self.files.iter().map(|file| file.lock()) {
            let is_queued = PENDING_MANIFESTS.get_row(&*view, &file.id).expect(READABLE_STATE).is_some();
            if !is_queued && records.get(&file.id).is_some_and(|record| record.archive.stored.is_some()) {
                // The manifest has every truncate.
                file.earlier_contents.clear();
            }
        }
        Ok(())
    }

    fn draw_server_indexes(&self, count: usize) -> BTreeSet<usize> {
        let mut indexes = BTreeSet::new();
        while indexes.len() < count {
            indexes.insert(self.cluster.get_random().draw_number(0..self.cluster.storage_count));
        }
        indexes
    }

    fn list_server_names(&self, indexes: &BTreeSet<usize>) -> BTreeSet<String> {
        indexes.iter().map(|index| self.cluster.machines.lock()[*index].name.clone()).collect()
    }

    fn restart_client(&mut self) {
        self.client = Arc::new(self.cluster.start_client(Host::Administrator, WaitPolicy::Forever));
    }

    /// Returns the indexes of the lost servers.
    async fn restore_and_check(&mut self, backup: &Backup, loss: Loss) -> Result<BTreeSet<usize>, Violation> {
        let (cluster, lost_indexes) = (self.cluster.clone(), self.draw_server_indexes(loss.server_count));
        let lost = self.list_server_names(&lost_indexes);
        tracing::warn!(?loss, ?lost_indexes, "restoring {}", backup.id);
        let absent = AbsentServers { lost, removed: self.removed_names.clone() };
        let start_time = cluster.executor.get_time();
        let restored_files = cluster.restore_metadata(backup.clone(), absent, loss.has_lost_tier).await?;
        let outcomes = BTreeMap::from_iter(restored_files.iter().map(|(id, file)| (*id, file.outcome)));
        tracing::warn!(?outcomes, "restored");
        self.restart_client();
        // A lost server can hide that a replica is stale: see `stale_replica_revives_unlinked_file`.
        if loss.server_count == 0 {
            self.check_unlinked_files(backup, &outcomes, loss).await?;
        }
        self.files.retain(|file| !file.lock().is_unlinked);
        for file in &self.files {
            let model = file.lock().clone();
            let is_in_backup = FILES.get_row(&backup.state, &model.id).expect(READABLE_STATE).is_some();
            let outcome = outcomes.get(&model.id).copied();
            let category = if loss.exceeds_redundancy() { "restored beside a loss:" } else { "restored:" };
            cluster.recorder.count_event(category, outcome);
            model.check_outcome(outcome, is_in_backup, loss).map_err(Violation::WrongRestore)?;
            let Some(outcome) = outcome.filter(|outcome| *outcome != FileOutcome::Deleted) else { continue };
            file.lock().was_doubtful |= !is_intact(outcome);
            let description = format!("a read of file {}, which is {outcome:?} after {loss:?}", model.id);
            let read =
                cluster.require_progress(&description, PROGRESS_TIMEOUT, read_file(&self.client, model.id));
            let result = read.await?;
            let is_exact = result.as_ref().is_ok_and(|content| model.check_content(content).is_ok());
            file.lock().has_two_histories |= loss.server_count > 1 && !is_exact;
            match result {
                Err(_) if outcome == FileOutcome::Damaged => {}
                Err(error) => return Err(Violation::WrongRestore(format!("{description}: {error:?}"))),
                Ok(_) if !is_intact(outcome) && loss.exceeds_redundancy() => {}
                Ok(content) => {
                    if is_intact(outcome) || !model.has_two_histories {
                        model.check_content(&content).map_err(Violation::WrongRestore)?;
                    }
                    if !loss.exceeds_redundancy() {
                        file.lock().settle_content(content);
                    }
                }
            }
        }
        if !loss.exceeds_redundancy() {
            self.files.retain(|file| {
                outcomes.get(&file.lock().id).is_some_and(|outcome| *outcome != FileOutcome::Damaged)
            });
            // The remains of a partly deleted file would count as degraded.
            for file in restored_files.values().filter(|file| file.outcome == FileOutcome::Damaged) {
                let Some(path) = &file.new_path else { continue };
                self.require_success("an unlink", unlink_path(&self.client, path)).await?;
            }
            self.files.iter().for_each(|file| self.start_writer(file));
            self.policies.iter().for_each(|policies| policies.start_steps(&self.client, Some(start_time)));
        }
        Ok(lost_indexes)
    }

    /// A restore may bring an unlinked file back. Unless it lists the file, that has its last content, or has no
    /// data as in `backup`.
    async fn check_unlinked_files(
        &self,
        backup: &Backup,
        outcomes: &BTreeMap<FileId, FileOutcome>,
        loss: Loss,
    ) -> Result<(), Violation> {
        for mut model in self.files.iter().map(|file| file.lock().clone()) {
            if model.is_unlinked && outcomes.get(&model.id).copied().is_some_and(is_intact) {
                let record = FILES.get_row(&backup.state, &model.id).expect(READABLE_STATE);
                let empty_record =
                    record.filter(|record| record.objects.is_empty() && record.backing.is_none());
                model.earlier_contents.extend(empty_record.map(|record| vec![0; record.size as usize]));
                let description = format!("a read of the unlinked file {} after {loss:?}", model.id);
                let read = read_file(&self.client, model.id);
                let result = match self.cluster.require_progress(&description, PROGRESS_TIMEOUT, read).await?
                {
                    // The backup has the unlink.
                    Err(Error::File(FileError::StaleHandle)) => Ok(()),
                    Err(error) => Err(format!("{error:?}")),
                    Ok(content) => model.check_content(&content),
                };
                result.map_err(|error| Violation::WrongRestore(format!("{description}: {error}")))?;
            }
        }
        Ok(())
    }

    fn replace_machine(&mut self, index: usize, name: String) {
        let machine = StorageMachine { name, disks: vec![self.cluster.create_disk(index)] };
        self.removed_names.insert(std::mem::replace(&mut self.cluster.machines.lock()[index], machine).name);
        self.cluster.start_storage(index);
    }
}

/// Keeps one server at a time down, so that it has leftovers of what was moved, released or deleted meanwhile.
async fn interrupt_servers(cluster: &Arc<Cluster>) -> Infallible {
    loop {
        cluster.sleep_randomly(500.0..60_000.0).await;
        let index = cluster.get_random().draw_number(0..cluster.storage_count);
        tracing::warn!("Storage({index}) crashes");
        cluster.crash_host(Host::Storage(index));
        cluster.sleep_randomly(500.0..60_000.0).await;
        cluster.start_storage(index);
    }
}
