//! `stripefs migrate`.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use clap::{ArgMatches, Args};
use futures::future::join_all;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use stripefs_cli_common::budget::BudgetArguments;
use stripefs_cli_common::components::ComponentArguments;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::location::{FailureCounter, FileAccess, Location};
use stripefs_cli_common::path_list::{PathArguments, walk_files};
use stripefs_cli_common::progress::fetch_reports;
use stripefs_cli_common::redundancy::RedundancyArguments;
use stripefs_client::{Administration, Error, FileError};
use stripefs_layout::{FileId, MigrationId, StripingChange};
use stripefs_node::configuration::Bandwidth;
use stripefs_protocol::metadata::{
    ArchiveAction, CancelMigration, DELETED_FILE_REASON, MigrationPhase, MigrationReport,
};
use stripefs_terminal::output::{ProgressUnit, create_progress_bar, escape_text, print_json, print_line};
use stripefs_terminal::signals::{Interrupted, StopSignals};
use stripefs_terminal::size::format_size;

use super::migration::{convert_to_json, show_progress};
use super::setstripe::PlacementArguments;

/// Requests that are sent together share a log entry.
const BATCH_SIZE: usize = 128;
/// Further files are submitted as these finish.
const MAX_UNFINISHED_COUNT: usize = 10_000;
const POLL_INTERVAL_PER_MIGRATION: Duration = Duration::from_micros(100);

/// Move files to other servers, or change their striping or code, while programs keep using them; Ctrl-C aborts
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs migrate /mnt/scratch/checkpoint
  stripefs migrate -o 8-15 -W 200 /mnt/scratch/checkpoint
  stripefs migrate -c 16 -S 1M /mnt/scratch/checkpoint
  stripefs migrate --data-count 8 --parity-count 2 /mnt/scratch/results
  stripefs migrate -p flash stripefs:/run7
  stripefs migrate --detach --files-from paths.txt")]
pub struct MigrateArguments {
    #[command(flatten)]
    placement: PlacementArguments,
    #[command(flatten)]
    components: ComponentArguments,
    #[command(flatten)]
    redundancy: RedundancyArguments,
    /// Rewrite each file in order; one without a requested code or copy count gets its pool's default
    #[arg(long)]
    repack: bool,
    /// Limit each file's background copy, in MiB/s unless it has a suffix
    #[arg(short = 'W', long, value_name = "RATE", value_parser = parse_bandwidth)]
    bandwidth_limit: Option<u64>,
    #[command(flatten)]
    budget: BudgetArguments,
    #[command(flatten)]
    batch: BatchArguments,
}

#[derive(Args)]
pub struct BatchArguments {
    /// Return once the files are queued, and print the IDs of their migrations
    #[arg(long)]
    detach: bool,
    /// Print one line of JSON for each migration
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    paths: PathArguments,
}

/// The migration that a command queues for each file.
pub enum Operation<'a> {
    Migrate(&'a MigrateArguments, Option<StripingChange>),
    /// With its bandwidth limit.
    Archive(ArchiveAction, Option<u64>),
}

pub fn parse_bandwidth(text: &str) -> Result<u64> {
    Ok(text.parse::<Bandwidth>()?.0.get())
}

/// One run of the command.
struct Batch<'a> {
    arguments: &'a BatchArguments,
    operation: &'a Operation<'a>,
    access: &'a FileAccess,
    unfinished: BTreeMap<MigrationId, (Location, Instant)>,
    ended_count: u64,
    failures: FailureCounter,
    progress: ProgressBar,
}

impl Batch<'_> {
    async fn get_administration(&self) -> Result<Administration> {
        Ok(self.access.get_client().await?.get_administration())
    }

    async fn start_migration(&self, file: Result<FileId>) -> Result<MigrationId> {
        let (file, administration) = (file?, self.get_administration().await?);
        let (arguments, changes) = match self.operation {
            Operation::Migrate(arguments, changes) => (arguments, changes),
            &Operation::Archive(action, limit) => {
                return Ok(administration.start_archive_action(file, action, limit).await?);
            }
        };
        let (placement, limit) = (arguments.placement.get_placement(), arguments.bandwidth_limit);
        Ok(match changes.clone() {
            Some(changes) => administration.start_conversion(file, changes, placement, limit).await?,
            None => administration.start_migration(file, placement, limit).await?,
        })
    }

    async fn submit_files(&mut self, files: Vec<(Location, Result<FileId>)>) -> Result<()> {
        let submissions =
            files.into_iter().map(async |(location, file)| (location, self.start_migration(file).await));
        let results = join_all(submissions).await;
        let ids: Vec<_> = results.iter().filter_map(|(_, result)| result.as_ref().ok().copied()).collect();
        for (location, result) in results {
            match result {
                Ok(id) => drop(self.unfinished.insert(id, (location, Instant::now()))),
                Err(error) => self.progress.suspend(|| self.failures.record_result(&location, Err(error)))?,
            }
        }
        if let Operation::Migrate(arguments, _) = self.operation
            && !ids.is_empty()
        {
            arguments.budget.apply_budget(&self.get_administration().await?, ids, Vec::new()).await?;
        }
        Ok(())
    }

    fn print_report(&self, report: &MigrationReport, location: &Location, duration: Duration) -> Result<()> {
        let (id, name) = (report.id, location.format_argument());
        if self.arguments.json {
            print_json(&convert_to_json(report, location.get_argument().to_string_lossy().into()))?;
        }
        match &report.phase {
            MigrationPhase::Aborted { reason } if reason == DELETED_FILE_REASON => {
                Err(Error::File(FileError::StaleHandle)).context(format!("migration {id} was aborted"))
            }
            MigrationPhase::Aborted { reason } => {
                bail!("migration {id} was aborted: {}", escape_text(reason))
            }
            _ if self.arguments.json => Ok(()),
            _ if self.arguments.detach => print_line(format_args!("{id} {name}")),
            _ if let Some(action) = report.archive_action => {
                let verb = if action == ArchiveAction::Archive { "archived" } else { "released" };
                print_line(match report.copied_bytes {
                    0 => format!("{name}: {verb}"),
                    bytes => {
                        format!("{name}: {verb} {} in {:.1} s", format_size(bytes), duration.as_secs_f64())
                    }
                })
            }
            _ if report.total_bytes == 0 && matches!(self.operation, Operation::Migrate(_, None)) => {
                print_line(format_args!(
                    "{name}: nothing was copied: it has no data, or no other server is allowed, up and has space"
                ))
            }
            _ => print_line(format_args!(
                "{name}: copied {} in {:.1} s, generation {} -> {}",
                format_size(report.copied_bytes),
                duration.as_secs_f64(),
                report.old_generation,
                report.new_generation.unwrap_or(report.old_generation),
            )),
        }
    }

    /// Prints and forgets the migrations that need no more waiting.
    async fn collect_reports(&mut self, waits: bool) -> Result<()> {
        let ids = self.unfinished.keys().copied().collect();
        let mut reports = fetch_reports(&self.get_administration().await?, ids, waits).await?;
        let is_detached = self.arguments.detach;
        for report in reports.extract_if(.., |report| report.phase.has_ended() || is_detached) {
            let (location, start_time) =
                self.unfinished.remove(&report.id).context("a report was not requested")?;
            self.ended_count += 1;
            self.progress.clone().suspend(|| {
                let result = self.print_report(&report, &location, start_time.elapsed());
                self.failures.record_result(&location, result)
            })?;
        }
        show_progress(&self.progress, self.ended_count, &reports);
        Ok(())
    }

    async fn wait_for_migrations(&mut self, allowed_count: usize) -> Result<()> {
        while self.unfinished.len() > allowed_count {
            self.collect_reports(!self.arguments.detach).await?;
            tokio::time::sleep(POLL_INTERVAL_PER_MIGRATION * self.unfinished.len() as u32).await;
        }
        Ok(())
    }

    async fn migrate_files(&mut self, locations: Vec<Location>, signals: &mut StopSignals) -> Result<()> {
        let mut batches = pin!(walk_files(self.access, locations).chunks(BATCH_SIZE).fuse());
        let allowed_count = if self.arguments.detach { 0 } else { MAX_UNFINISHED_COUNT };
        loop {
            let next_batch = async {
                self.wait_for_migrations(allowed_count).await?;
                let files = batches.next().await;
                if files.is_none() {
                    self.wait_for_migrations(0).await?;
                }
                anyhow::Ok(files)
            };
            let files = tokio::select! {
                biased;
                () = signals.wait_for_signal() => return Err(self.cancel_migrations().await),
                files = next_batch => files?,
            };
            let Some(files) = files else { return Ok(()) };
            // A signal waits for this, or some migrations would be queued and unknown.
            self.submit_files(files).await?;
        }
    }

    async fn cancel_migrations(&self) -> anyhow::Error {
        let cancel = async |&id| {
            anyhow::Ok(self.get_administration().await?.call(CancelMigration { id }).await?.phase)
        };
        let mut results = stream::iter(self.unfinished.keys()).map(cancel).buffer_unordered(BATCH_SIZE);
        let mut aborted_count = 0;
        let subject = match self.unfinished.keys().collect::<Vec<_>>()[..] {
            [] => return anyhow!(Interrupted),
            [id] => format!("migration {id}"),
            ref ids => format!("{} migrations", ids.len()),
        };
        while let Some(result) = results.next().await {
            match result {
                Ok(phase) => aborted_count += usize::from(phase.has_abort_won()),
                Err(error) => {
                    return anyhow!(Interrupted).context(format!("{subject} may continue, because {error}"));
                }
            }
        }
        anyhow!(Interrupted).context(match (self.unfinished.len(), aborted_count) {
            (_, 0) => format!("{subject} had already swapped the layout, and will finish"),
            (1, _) => format!("{subject} was aborted, and the file keeps its layout"),
            _ => format!("{aborted_count} of {subject} were aborted, and their files keep their layouts"),
        })
    }
}

impl MigrateArguments {
    pub async fn run_command(self, selector: &ClusterSelector, matches: &ArgMatches) -> Result<()> {
        let change = self.redundancy.build_change(self.components.list_changes(matches)?);
        let change = Some(change).filter(|change| self.repack || *change != StripingChange::default());
        self.batch.run_operation(selector, &Operation::Migrate(&self, change)).await
    }
}

impl BatchArguments {
    pub async fn run_operation(&self, selector: &ClusterSelector, operation: &Operation<'_>) -> Result<()> {
        let label = match operation {
            Operation::Migrate(..) => "migrating",
            Operation::Archive(ArchiveAction::Archive, _) => "archiving",
            Operation::Archive(ArchiveAction::Release, _) => "releasing",
        };
        let locations = self.paths.read_locations()?;
        let access = FileAccess::new(selector, &locations);
        access.get_selector().check_administrator()?;
        let mut batch = Batch {
            arguments: self,
            operation,
            access: &access,
            unfinished: BTreeMap::new(),
            ended_count: 0,
            failures: FailureCounter::for_trees(&locations),
            progress: create_progress_bar(label, ProgressUnit::Items, 0),
        };
        batch.migrate_files(locations, &mut StopSignals::install()?).await?;
        batch.failures.get_result()
    }
}
