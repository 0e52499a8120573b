//! What an administrator does while clients run. To add a command, extend [`Command`], `COMMAND_WEIGHTS`
//! and `run_command`.

pub(crate) mod archive;
pub(crate) mod import;
mod scheduling;

use std::sync::atomic::Ordering::Relaxed;

use stripefs_client::{Client, Error, FileId, Placement};
use stripefs_layout::{
    ComponentChange, KIB, MAX_FILE_SIZE, MigrationId, ServerId, StripeCount, StripingChange,
};
use stripefs_protocol::metadata::{
    ArchiveAction, CancelMigration, GetMigrations, MetadataError, MigrationPhase, ServerState,
    SetServerState, SetSlowdownBudget, SlowdownBudget,
};

use crate::Violation;
use crate::cluster::Cluster;
use crate::history::STRIPE_SIZE;
use crate::workload::{ROOT_USER, Workload};

#[derive(Clone, Copy, Debug)]
enum Command {
    Migrate,
    MigrateAndCancel,
    Restripe,
    RestripeAndCancel,
    /// Rewrites a file with another code, as whole copies, or as it is.
    Convert,
    /// Starts to drain one server, or ends the current drain.
    ToggleDrain,
    ReplaceFile,
    Schedule,
    /// Sets the budget of the last migration and of the current drain.
    SetSlowdownBudget,
    Archive,
    Release,
    ArchiveAndRelease,
    Restore,
}

const COMMAND_WEIGHTS: [(Command, u32); 13] = [
    (Command::Schedule, 12),
    (Command::Archive, 2),
    (Command::Release, 2),
    (Command::ArchiveAndRelease, 14),
    (Command::Restore, 2),
    (Command::Restripe, 8),
    (Command::RestripeAndCancel, 2),
    (Command::Convert, 5),
    (Command::Migrate, 10),
    (Command::MigrateAndCancel, 4),
    (Command::ToggleDrain, 3),
    (Command::ReplaceFile, 1),
    (Command::SetSlowdownBudget, 3),
];

pub(crate) struct Administrator<'a> {
    pub workload: &'a Workload,
    pub client: &'a Client,
    pub migrations: Vec<MigrationId>,
}

impl Administrator<'_> {
    pub async fn run_commands(&mut self) -> Result<(), Violation> {
        let cluster = &self.workload.cluster;
        let weights = cluster.get_random().choose_subset(&COMMAND_WEIGHTS);
        while !self.workload.is_stopping.load(Relaxed) {
            let command = cluster.get_random().choose_weighted(&weights);
            tracing::info!("command {command:?}");
            cluster.recorder.count_event("command", command);
            self.run_command(command)
                .await
                .map_err(|error| Violation::UnexpectedError(format!("{command:?}: {error:?}")))?;
            cluster.sleep_randomly(50.0..4000.0).await;
        }
        Ok(())
    }

    async fn run_command(&mut self, command: Command) -> Result<(), Error> {
        let (cluster, administration) = (&self.workload.cluster, self.client.get_administration());
        match command {
            Command::Migrate => self.start_migration(self.workload.choose_file().id).await.map(drop),
            Command::Restripe => self.start_restripe(self.workload.choose_file().id).await.map(drop),
            Command::Convert => self.start_conversion().await,
            Command::MigrateAndCancel | Command::RestripeAndCancel => {
                let file = self.workload.choose_file().id;
                let id = match command {
                    Command::MigrateAndCancel => self.start_migration(file).await?,
                    _ => self.start_restripe(file).await?,
                };
                let Some(id) = id else { return Ok(()) };
                cluster.sleep_randomly(1.0..1000.0).await;
                administration.call(CancelMigration { id }).await.map(drop)
            }
            Command::ToggleDrain => {
                let request = match self.list_servers(ServerState::Draining).await? {
                    servers if !servers.is_empty() => SetServerState { servers, state: ServerState::Active },
                    _ => {
                        let server =
                            *cluster.get_random().choose_item(&self.list_servers(ServerState::Active).await?);
                        SetServerState { servers: vec![server], state: ServerState::Draining }
                    }
                };
                match administration.call(request).await {
                    // The server was removed meanwhile.
                    Err(Error::Metadata(MetadataError::InvalidRequest(_))) => Ok(()),
                    result => result,
                }
            }
            Command::Schedule => self.run_scheduling_command().await,
            Command::Archive => self
                .queue_archive_action(self.workload.choose_file().id, ArchiveAction::Archive)
                .await
                .map(drop),
            Command::Release => self
                .queue_archive_action(self.workload.choose_file().id, ArchiveAction::Release)
                .await
                .map(drop),
            Command::ArchiveAndRelease => self.archive_and_release().await,
            Command::Restore => self.start_restore().await,
            Command::SetSlowdownBudget => {
                let migrations = self.migrations.last().copied().into_iter().collect();
                let servers = self.list_servers(ServerState::Draining).await?;
                let percent = *cluster.get_random().choose_item(&[0, 50, 100]);
                let budget = SlowdownBudget::try_from(percent).unwrap_or_default();
                administration.call(SetSlowdownBudget { migrations, servers, budget }).await
            }
            Command::ReplaceFile => {
                let file = self.workload.choose_file();
                self.workload.create_file(self.client).await?;
                file.is_unlinked.store(true, Relaxed);
                self.client.unlink_file(&ROOT_USER, FileId::ROOT, file.name.as_bytes()).await
            }
        }
    }

    pub async fn list_servers(&self, state: ServerState) -> Result<Vec<ServerId>, Error> {
        let servers = self.client.get_administration().get_status().await?.servers.into_iter();
        Ok(servers.filter(|server| server.state == state).map(|server| server.id).collect())
    }

    pub async fn start_migration(&mut self, file: FileId) -> Result<Option<MigrationId>, Error> {
        self.queue_migration(file, None).await
    }

    /// Every stripe size is a multiple of the unit within which the checks expect atomic calls.
    pub async fn start_restripe(&mut self, file: FileId) -> Result<Option<MigrationId>, Error> {
        let random = self.workload.cluster.get_random();
        let ends = [2 * STRIPE_SIZE, 4 * STRIPE_SIZE].into_iter().filter(|_| random.draw_bool(0.3));
        let changes = ends.chain([MAX_FILE_SIZE]).map(|end| ComponentChange {
            end,
            stripe_size: Some(STRIPE_SIZE * random.draw_number(1..=if end == MAX_FILE_SIZE { 3 } else { 2 })),
            stripe_count: random.draw_bool(0.8).then(|| StripeCount::AtMost(random.draw_number(1..=3))),
        });
        self.queue_migration(file, Some(Vec::from_iter(changes).into())).await
    }

    pub async fn start_repack(&mut self, file: FileId) -> Result<Option<MigrationId>, Error> {
        self.queue_migration(file, Some(StripingChange::default())).await
    }

    async fn start_conversion(&mut self) -> Result<(), Error> {
        let (cluster, file) = (&self.workload.cluster, self.workload.choose_file());
        if cluster.get_random().draw_bool(0.25) {
            return self.start_repack(file.id).await.map(drop);
        }
        let (coding, copy_count) = cluster.draw_protection();
        file.copy_counts.lock().converted.push(copy_count);
        let change = StripingChange { components: None, coding: Some(coding), copy_count: Some(copy_count) };
        self.queue_migration(file.id, Some(change)).await.map(drop)
    }

    /// Returns `None` if the request is refused, as it is for a file with too many queued migrations.
    async fn queue_migration(
        &mut self,
        file: FileId,
        change: Option<StripingChange>,
    ) -> Result<Option<MigrationId>, Error> {
        let random = self.workload.cluster.get_random();
        let mut placement = Placement::default();
        if random.draw_bool(0.3) {
            placement.servers = self.list_servers(ServerState::Active).await?;
            placement.servers.retain(|_| random.draw_bool(0.7));
        }
        let bandwidth_limit = random.draw_bool(0.3).then(|| random.draw_number(64..1024) * KIB);
        let administration = self.client.get_administration();
        let result = match change {
            Some(change) => administration.start_conversion(file, change, placement, bandwidth_limit).await,
            None => administration.start_migration(file, placement, bandwidth_limit).await,
        };
        match result {
            Ok(id) => {
                self.migrations.push(id);
                Ok(Some(id))
            }
            Err(Error::Metadata(MetadataError::InvalidRequest(_))) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Waits until every migration that was started has finished or is aborted.
    pub async fn wait_for_migrations(&mut self) -> Result<(), Error> {
        while let Some(&id) = self.migrations.last() {
            let reports =
                self.client.get_administration().call(GetMigrations { ids: vec![id], waits: true }).await?;
            let outcome = match reports.first().map(|report| &report.phase) {
                Some(MigrationPhase::Finished) => "Finished",
                Some(MigrationPhase::Aborted { .. }) => "Aborted",
                _ => continue,
            };
            self.workload.cluster.recorder.count_event("migration", format_args!("{outcome}"));
            self.migrations.pop();
        }
        Ok(())
    }
}

/// Removes each server whose machine was replaced. The end of a drain can undo a concurrent removal, so
/// callers repeat this.
pub(crate) async fn remove_replaced_servers(cluster: &Cluster, client: &Client) -> Result<(), Error> {
    let administration = client.get_administration();
    for server in administration.get_status().await?.servers {
        let is_replaced = cluster.machines.lock().iter().all(|machine| machine.name != server.name);
        if is_replaced && server.state != ServerState::Removed {
            administration
                .call(SetServerState { servers: vec![server.id], state: ServerState::Removed })
                .await?;
        }
    }
    Ok(())
}
