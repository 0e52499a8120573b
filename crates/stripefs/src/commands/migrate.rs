//! `stripefs migrate`.

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgMatches, Args};
use stripefs_client::Administration;
use stripefs_layout::{ComponentChange, MIB, MigrationId};
use stripefs_protocol::metadata::{CancelMigration, GetMigrations, MigrationPhase, MigrationReport};

use super::components::ComponentArguments;
use super::connection::{ClusterSelector, retry_query};
use super::location::{FailureCounter, FileAccess, Location};
use super::migration::{convert_to_json, get_phase_name};
use super::setstripe::PlacementArguments;
use crate::output::{ProgressUnit, create_progress_bar, escape_text, print_json, print_line};
use crate::signals::{Interrupted, StopSignals};
use crate::size::{format_size, parse_size_with_unit};

/// Move files to other servers, or restripe them, while programs keep using them; Ctrl-C aborts
#[derive(Args)]
#[command(after_help = "Examples:
  stripefs migrate /mnt/scratch/checkpoint
  stripefs migrate -o 8-15 -W 200 /mnt/scratch/checkpoint
  stripefs migrate -c 16 -S 1M /mnt/scratch/checkpoint
  stripefs migrate -p flash stripefs:/run7/checkpoint")]
pub struct MigrateArguments {
    #[command(flatten)]
    placement: PlacementArguments,
    #[command(flatten)]
    components: ComponentArguments,
    /// Limit the background copy, in MiB/s unless it has a suffix
    #[arg(short = 'W', long, value_name = "RATE", value_parser = parse_bandwidth)]
    bandwidth_limit: Option<u64>,
    /// Print one line of JSON for each migration
    #[arg(long)]
    json: bool,
    /// A path under a mount, or stripefs:/PATH
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<Location>,
}

fn parse_bandwidth(text: &str) -> Result<u64> {
    let bandwidth = parse_size_with_unit(text, MIB)?;
    ensure!(bandwidth > 0, "the rate must be above 0");
    Ok(bandwidth)
}

/// Returns the report of a migration that has finished or aborted.
async fn wait_for_migration(
    administration: &Administration,
    id: MigrationId,
    report_progress: impl Fn(&MigrationReport),
) -> Result<MigrationReport> {
    loop {
        let reports =
            retry_query(async || administration.call(GetMigrations { ids: vec![id], waits: true }).await);
        let report = reports.await?.pop().with_context(|| format!("migration {id} does not exist"))?;
        if matches!(report.phase, MigrationPhase::Finished | MigrationPhase::Aborted { .. }) {
            return Ok(report);
        }
        report_progress(&report);
    }
}

impl MigrateArguments {
    async fn migrate_file(
        &self,
        access: &FileAccess,
        location: &Location,
        changes: Option<Vec<ComponentChange>>,
        signals: &mut StopSignals,
    ) -> Result<()> {
        let file = tokio::select! {
            biased;
            () = signals.wait_for_signal() => bail!(Interrupted),
            file = access.get_file_id(location) => file?,
        };
        let administration = access.get_client().await?.get_administration();
        let (placement, limit) = (self.placement.get_placement(), self.bandwidth_limit);
        let id = match changes {
            Some(changes) => administration.start_restripe(file, changes, placement, limit).await?,
            None => administration.start_migration(file, placement, limit).await?,
        };
        let progress = create_progress_bar(format!("migration {id}"), ProgressUnit::Bytes, 0);
        let report_progress = |report: &MigrationReport| {
            if report.total_bytes > 0 {
                progress.set_length(report.total_bytes);
            }
            progress.set_position(report.copied_bytes);
            progress.set_message(format!("{} {}", get_phase_name(&report.phase), location.format_argument()));
        };
        let report = tokio::select! {
                    report = wait_for_migration(&administration, id, report_progress) => report?,
                    () = signals.wait_for_signal() => {
                        let outcome = match administration.call(CancelMigration { id }).await.map(|report| report.phase) {
                            Ok(MigrationPhase::Aborted { .. }) => "was aborted, and the file keeps its layout".into(),
                            Ok(MigrationPhase::Filling) => "had already swapped the layout, and continues to fill it".into(),
        Ok(_) => "had already swapped the layout".into(),
                            Err(error) => format!("may continue, because {error}"),
                        };
                        return Err(Interrupted).context(format!("migration {id} {outcome}"));
                    }
                };
        progress.finish_and_clear();
        if self.json {
            print_json(&convert_to_json(&report, location.get_argument().to_string_lossy().into()))?;
        }
        match &report.phase {
            MigrationPhase::Aborted { reason } => {
                bail!("migration {id} was aborted: {}", escape_text(reason))
            }
            _ if self.json => Ok(()),
            _ => print_line(format_args!(
                "{}: copied {} in {:.1} s, generation {} -> {}",
                location.format_argument(),
                format_size(report.copied_bytes),
                progress.elapsed().as_secs_f64(),
                report.old_generation,
                report.new_generation.unwrap_or(report.old_generation),
            )),
        }
    }

    pub async fn run(self, selector: &ClusterSelector, matches: &ArgMatches) -> Result<()> {
        let changes = self.components.list_changes(matches)?;
        let access = FileAccess::new(selector, &self.paths);
        let mut signals = StopSignals::install()?;
        let mut failures = FailureCounter::default();
        for location in &self.paths {
            failures.record_result(
                location,
                self.migrate_file(&access, location, changes.clone(), &mut signals).await,
            )?;
        }
        failures.get_result()
    }
}
