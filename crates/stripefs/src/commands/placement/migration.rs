//! `stripefs migration`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use indicatif::{HumanDuration, ProgressBar};
use serde_json::{Value, json};
use stripefs_cli_common::budget::BudgetArguments;
use stripefs_cli_common::connection::ClusterSelector;
use stripefs_cli_common::named_file::NamedFile;
use stripefs_cli_common::progress::fetch_reports;
use stripefs_client::Administration;
use stripefs_layout::MigrationId;
use stripefs_protocol::metadata::{
    CancelMigration, GetMigrations, MetadataError, MigrationPhase, MigrationReport, PauseMigrations,
};
use stripefs_terminal::output::{
    ProgressUnit, create_progress_bar, escape_text, format_table, print_diagnostic, print_json, print_line,
};
use stripefs_terminal::size::format_size;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct PauseArguments {
    #[arg(value_name = "ID")]
    ids: Vec<u64>,
    /// The whole cluster's drains and migrations, including later ones; repairs and restores never pause
    #[arg(long)]
    all: bool,
}

#[derive(Subcommand)]
pub enum MigrationCommand {
    /// List unfinished migrations, or those with the given IDs
    List {
        #[arg(value_name = "ID")]
        ids: Vec<u64>,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Show one migration's progress, the time that it has left, and why it waits
    Show {
        id: u64,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Stop copying and keep the progress; a migration that already mirrors finishes
    #[command(after_help = "Examples:\n  stripefs migration pause 12 13\n  stripefs migration pause --all")]
    Pause(PauseArguments),
    /// Undo a pause of the same IDs, or of --all
    Resume(PauseArguments),
    /// Change how much migrations may slow down their files' writers
    #[command(
        after_help = "Examples:\n  stripefs migration set --force 12\n  stripefs migration set --slowdown-budget 50 12 13",
        mut_group("BudgetArguments", |group| group.required(true))
    )]
    Set {
        #[command(flatten)]
        budget: BudgetArguments,
        #[arg(required = true, value_name = "ID")]
        ids: Vec<u64>,
    },
    /// Abort migrations; their files keep the old layout
    #[command(after_help = "Example:\n  stripefs migration cancel 12")]
    Cancel {
        #[arg(required = true, value_name = "ID")]
        ids: Vec<u64>,
    },
    /// Wait for the given migrations and fail if one is aborted, or without IDs until none is left
    Wait {
        #[arg(value_name = "ID")]
        ids: Vec<u64>,
    },
}

pub fn get_phase_name(phase: &MigrationPhase) -> &'static str {
    match phase {
        MigrationPhase::Queued => "queued",
        MigrationPhase::Copying => "copying",
        MigrationPhase::Mirroring => "mirroring",
        MigrationPhase::Activating => "activating",
        MigrationPhase::Filling => "filling",
        MigrationPhase::Finished => "finished",
        MigrationPhase::Aborted { .. } => "aborted",
        MigrationPhase::Reverting { .. } => "reverting",
    }
}

fn get_cause_name(report: &MigrationReport) -> String {
    let name = report.archive_action.map_or(format!("{:?}", report.cause), |action| format!("{action:?}"));
    name.to_lowercase()
}

pub fn convert_to_json(report: &MigrationReport, path: Value) -> Value {
    json!({
        "id": report.id,
        "file": report.file,
        "path": path,
        "cause": get_cause_name(report),
    "priority": format!("{:?}", report.priority).to_lowercase(),
        "phase": get_phase_name(&report.phase),
        "abort_reason": if let MigrationPhase::Aborted { reason } = &report.phase { Some(reason) } else { None },
        "wait_reason": report.wait_reason.as_ref().map(ToString::to_string),
        "remaining_seconds": report.time_left.map(|time| time.as_secs_f64()),
        "copied_bytes": report.copied_bytes,
        "total_bytes": report.total_bytes,
        "old_generation": report.old_generation,
        "new_generation": report.new_generation,
    })
}

fn format_bytes(report: &MigrationReport) -> String {
    format!("{} of {}", format_size(report.copied_bytes), format_size(report.total_bytes))
}

/// Returns why the migration waits or was aborted, or else the time that it has left.
fn format_outlook(report: &MigrationReport) -> String {
    match (&report.phase, &report.wait_reason, report.time_left) {
        (MigrationPhase::Aborted { reason } | MigrationPhase::Reverting { reason }, ..) => {
            escape_text(reason)
        }
        (_, Some(reason), _) => format!("waiting: {}", escape_text(reason.to_string())),
        (_, _, Some(time)) => format!("{} left", HumanDuration(time)),
        _ => "-".into(),
    }
}

/// Counts files, and describes the oldest of the `unfinished` migrations that has started.
pub fn show_progress(progress: &ProgressBar, ended_count: u64, unfinished: &[MigrationReport]) {
    progress.set_length(ended_count + unfinished.len() as u64);
    progress.set_position(ended_count);
    if let Some(report) = unfinished.iter().min_by_key(|report| report.phase == MigrationPhase::Queued) {
        let (phase, bytes) = (get_phase_name(&report.phase), format_bytes(report));
        progress.set_message(format!("migration {} {phase} {bytes}, {}", report.id, format_outlook(report)));
    }
}

fn convert_ids(ids: Vec<u64>) -> Vec<MigrationId> {
    ids.into_iter().map(MigrationId).collect()
}

async fn fetch_rows(
    administration: &Administration,
    ids: Vec<u64>,
) -> Result<Vec<(MigrationReport, NamedFile)>> {
    let reports = administration.call(GetMigrations { ids: convert_ids(ids), waits: false }).await?;
    let files =
        NamedFile::look_up_all(administration, reports.iter().map(|report| report.file).collect()).await?;
    Ok(reports.into_iter().zip(files).collect())
}

const COLUMNS: [&str; 6] = ["ID", "CAUSE", "PHASE", "COPIED", "STATUS", "PATH"];

fn format_row((report, file): &(MigrationReport, NamedFile)) -> [String; COLUMNS.len()] {
    let phase = get_phase_name(&report.phase).into();
    [
        report.id.to_string(),
        get_cause_name(report),
        phase,
        format_bytes(report),
        format_outlook(report),
        file.format_path(),
    ]
}

async fn print_migrations(administration: &Administration, ids: Vec<u64>, is_json: bool) -> Result<()> {
    let lists_all = ids.is_empty();
    let rows = fetch_rows(administration, ids).await?;
    if is_json {
        print_json(
            &rows
                .iter()
                .map(|(report, file)| convert_to_json(report, file.get_json_path()))
                .collect::<Vec<_>>(),
        )?;
    } else {
        print_line(format_table(COLUMNS, rows.iter().map(format_row)))?;
    }
    if lists_all && rows.len() == GetMigrations::MAX_LISTED_COUNT {
        let data = administration.get_status().await?.data;
        let total_count = data.running_migration_count + data.queued_migration_count;
        print_diagnostic(format_args!(
            "stripefs: these are the first {} of {total_count} migrations",
            rows.len()
        ));
    }
    Ok(())
}

async fn print_migration(administration: &Administration, id: u64, is_json: bool) -> Result<()> {
    for row in fetch_rows(administration, vec![id]).await? {
        if is_json {
            return print_json(&convert_to_json(&row.0, row.1.get_json_path()));
        }
        for (name, value) in COLUMNS.into_iter().zip(format_row(&row)) {
            print_line(format_args!("{:10}{value}", format!("{}:", name.to_lowercase())))?;
        }
    }
    Ok(())
}

async fn wait_for_migrations(administration: &Administration, mut ids: Vec<MigrationId>) -> Result<()> {
    let progress = create_progress_bar("migrating", ProgressUnit::Items, 0);
    let (lists_all, total_count, mut aborted_count) = (ids.is_empty(), ids.len(), 0);
    loop {
        let mut reports = fetch_reports(administration, ids, true).await?;
        for report in reports.extract_if(.., |report| report.phase.has_ended()) {
            if report.phase != MigrationPhase::Finished {
                aborted_count += 1;
                print_diagnostic(format_args!(
                    "stripefs: migration {} was aborted: {}",
                    report.id,
                    format_outlook(&report)
                ));
            }
        }
        if reports.is_empty() {
            ensure!(aborted_count == 0, "{aborted_count} of {total_count} migrations were aborted");
            return Ok(());
        }
        show_progress(&progress, total_count.saturating_sub(reports.len()) as u64, &reports);
        ids = reports.iter().map(|report| report.id).filter(|_| !lists_all).collect();
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn set_pause(
    administration: &Administration,
    arguments: PauseArguments,
    is_paused: bool,
) -> Result<()> {
    let (verb, ids) = (if is_paused { "paused" } else { "resumed" }, convert_ids(arguments.ids));
    administration
        .call_with_id(|id| PauseMigrations { id, ids: (!arguments.all).then(|| ids.clone()), is_paused })
        .await?;
    if arguments.all {
        return print_line(format_args!("{verb} the cluster's migrations"));
    }
    for MigrationReport { id, phase, .. } in fetch_reports(administration, ids, false).await? {
        if !is_paused
            || matches!(phase, MigrationPhase::Queued | MigrationPhase::Copying | MigrationPhase::Filling)
        {
            print_line(format_args!("{verb} migration {id}"))?;
        } else {
            print_line(format_args!("migration {id} is already {}", get_phase_name(&phase)))?;
        }
    }
    Ok(())
}

impl MigrationCommand {
    pub async fn run_command(self, selector: &ClusterSelector) -> Result<()> {
        let administration = selector.connect_administration().await?;
        match self {
            Self::List { ids, json } => print_migrations(&administration, ids, json).await,
            Self::Show { id, json } => print_migration(&administration, id, json).await,
            Self::Pause(arguments) => set_pause(&administration, arguments, true).await,
            Self::Resume(arguments) => set_pause(&administration, arguments, false).await,
            Self::Set { budget, ids } => {
                budget.apply_budget(&administration, convert_ids(ids), Vec::new()).await
            }
            Self::Wait { ids } => wait_for_migrations(&administration, convert_ids(ids)).await,
            Self::Cancel { ids } => {
                let (mut swapped_ids, mut errors) = (Vec::new(), Vec::new());
                for id in ids {
                    let report = administration.call(CancelMigration { id: MigrationId(id) }).await;
                    if let Err(error @ stripefs_client::Error::Metadata(MetadataError::UnknownMigration(_))) =
                        &report
                    {
                        errors.push(error.to_string());
                        continue;
                    }
                    match report?.phase {
                        MigrationPhase::Aborted { .. } => print_line(format_args!("aborted migration {id}"))?,
                        MigrationPhase::Reverting { .. } => {
                            print_line(format_args!("migration {id} aborts once its shards have moved back"))?
                        }
                        _ => swapped_ids.push(id),
                    }
                }
                if !swapped_ids.is_empty() {
                    errors.push(format!("migrations {swapped_ids:?} have already swapped their layouts"));
                }
                ensure!(errors.is_empty(), errors.join("; "));
                Ok(())
            }
        }
    }
}
